//! Local calls, with exactly their POSIX effect.
//!
//! The bare operations of a call can have side effects: removing the winner of a clash promotes the loser, and a move
//! can reactivate a popped one. The planner drafts the call and derives its effects. It *pins* each entry that would
//! leave its visible location, and drafts again until none does. A pin records the location that the user sees, with
//! operations that lose to every concurrent call. A call that touches no conflict needs one draft and no pins.

mod call;
mod directories;
mod draft;
mod files;
mod reader;
mod small_map;

use std::collections::BTreeMap;

pub use self::call::{Call, CallContext, FileUpdate, Plan, PlanError, TopologyLock, View};
use self::draft::{Draft, NO_PARENTS, TouchedParents};
use self::reader::{PlanResult, Reader};
use crate::{Change, Claim, Entry, EntryChange, EntrySource, FileChange, Inode, Location, RecordPart};

/// Plans `call` against `view`, without changing it.
pub fn plan_call<V: View>(view: &mut V, context: &CallContext<'_>, call: &Call) -> Result<Plan, PlanError<V::Error>> {
    let mut reader = Reader::new(view);
    let intent = Intent::read(&mut reader, call)?;
    if let (Some(source), Some(replaced)) = (&intent.source, &intent.replaced)
        && source.claim.inode == replaced.claim.inode
    {
        return Ok(Plan::default());
    }
    let mut pins = BTreeMap::new();
    let operands = intent.source.iter().chain(&intent.replaced);
    for entry in operands.filter(|entry| entry.claim.is_revived || entry.claim.copy_of.is_some()) {
        add_pin(&mut reader, &mut pins, entry)?;
    }
    loop {
        let mut draft = Draft::new(&mut reader, context);
        for (location, entry) in &pins {
            draft.keep_parent(location)?;
            if entry.claim.is_directory() { draft.pin_directory(entry)? } else { draft.pin_file(entry)? }
        }
        for (location, _) in intent.list_expected_inodes() {
            draft.keep_parent(location)?;
        }
        draft.emit_call(call, &intent)?;
        let effects = draft.evaluate_effects()?;
        let Some(inode) = intent.find_side_effect(&effects.entries) else {
            return Ok(draft.into_plan(effects));
        };
        let pin_count = pins.len();
        for entry in intent.list_displaced_entries(&effects.entries) {
            add_pin(&mut reader, &mut pins, entry)?;
        }
        if pins.len() == pin_count {
            return Err(PlanError::Inconsistent(inode));
        }
    }
}

/// Pinning a conflict copy also pins its file if that is revived, because the detached version may be what revives it.
fn add_pin<V: View>(
    reader: &mut Reader<'_, V>,
    pins: &mut BTreeMap<Location, Entry>,
    entry: &Entry,
) -> PlanResult<(), V> {
    if let Some(owner) = entry.claim.copy_of
        && let Some(owner_entry) = reader.find_unplaced_entry(owner)?
    {
        pins.insert(owner_entry.get_location(), owner_entry);
    }
    pins.insert(entry.get_location(), entry.clone());
    Ok(())
}

/// The operands of a call, and the effect that POSIX prescribes for it.
#[derive(Default)]
struct Intent<'a> {
    /// The entry that the call acts on. For a call that names an inode, only if it must be pinned first.
    source: Option<Entry>,
    replaced: Option<Entry>,
    removed_location: Option<&'a Location>,
    added_location: Option<(&'a Location, Inode)>,
    /// A file that is written concurrently with its visible version, so that its conflict copies change.
    forked_file: Option<Inode>,
}

impl<'a> Intent<'a> {
    fn read<V: View>(reader: &mut Reader<'_, V>, call: &'a Call) -> PlanResult<Self, V> {
        let mut intent = Self::default();
        match call {
            Call::MakeDirectory { location, inode, .. } | Call::CreateFile { location, inode, .. } => {
                reader.declare_absent_file(*inode)?;
                intent.added_location = Some((location, *inode));
            }
            Call::WriteFile { inode, base, .. } => {
                intent.source = reader.find_unplaced_entry(*inode)?;
                if base.is_some() {
                    reader.read_file_part(*inode, RecordPart::Versions)?;
                }
                if let (Some(base), Some(record)) = (base, reader.read_file(*inode)?) {
                    let base_content = record.get_version(*base).map(|version| &version.content);
                    let head_content = record.get_head_version().map(|version| &version.content);
                    intent.forked_file = (base_content != head_content).then_some(*inode);
                }
            }
            Call::SetFileAttributes { inode, .. } => {
                intent.source = reader.find_unplaced_entry(*inode)?.filter(|entry| entry.claim.copy_of.is_some());
            }
            Call::SetDirectoryAttributes { .. } | Call::PinDirectory { .. } => {}
            Call::LinkFile { inode, target } => {
                intent.source = reader.find_unplaced_entry(*inode)?;
                intent.added_location = Some((target, *inode));
            }
            Call::RemoveEntry { location } => {
                intent.source = Some(reader.read_entry(location)?.ok_or(PlanError::NotFound)?);
                intent.removed_location = Some(location);
            }
            Call::RenameEntry { source, target } => {
                let entry = reader.read_entry(source)?.ok_or(PlanError::NotFound)?;
                intent.removed_location = Some(source);
                intent.added_location = Some((target, entry.claim.inode));
                intent.source = Some(entry);
            }
        }
        if let Some((location, _)) = intent.added_location {
            intent.replaced = reader.read_entry(location)?;
        }
        match call {
            Call::RenameEntry { .. } => Ok(intent),
            _ if intent.replaced.is_some() => Err(PlanError::AlreadyExists),
            _ => Ok(intent),
        }
    }

    fn list_expected_inodes(&self) -> impl Iterator<Item = (&'a Location, Option<Inode>)> {
        let removed = self.removed_location.map(|location| (location, None));
        removed.into_iter().chain(self.added_location.map(|(location, inode)| (location, Some(inode))))
    }

    fn get_checked_inode(&self, entry: &Option<Entry>) -> Option<Inode> {
        let claim = &entry.as_ref()?.claim;
        (self.forked_file.is_none() || claim.copy_of != self.forked_file).then_some(claim.inode)
    }

    /// The changes of an inode at locations that the call does not name.
    fn list_unexpected_changes<'c>(&self, changes: &'c [EntryChange]) -> impl Iterator<Item = &'c EntryChange> {
        changes.iter().filter(|change| {
            self.get_checked_inode(&change.before) != self.get_checked_inode(&change.after)
                && self.list_expected_inodes().all(|(location, _)| *location != change.location)
        })
    }

    fn list_displaced_entries<'c>(&self, changes: &'c [EntryChange]) -> impl Iterator<Item = &'c Entry> {
        let displacements = self.list_unexpected_changes(changes);
        displacements.filter_map(|change| self.get_checked_inode(&change.before).and(change.before.as_ref()))
    }

    /// A directory in which `changes` differ from the prescribed effect, if any.
    fn find_side_effect(&self, changes: &[EntryChange]) -> Option<Inode> {
        let is_missing = |(location, inode): &(&Location, Option<Inode>)| {
            !changes
                .iter()
                .any(|change| change.location == **location && self.get_checked_inode(&change.after) == *inode)
        };
        let unexpected = self.list_unexpected_changes(changes).next().map(|change| &change.location);
        let location = unexpected.or_else(|| Some(self.list_expected_inodes().find(is_missing)?.0))?;
        Some(location.parent)
    }
}

impl<V: View> Draft<'_, '_, V> {
    fn emit_call(&mut self, call: &Call, intent: &Intent<'_>) -> PlanResult<(), V> {
        let get_source = || intent.source.as_ref().map(|entry| &entry.claim).ok_or(PlanError::NotFound);
        match call {
            Call::MakeDirectory { location, inode, ownership } => self.make_directory(*inode, location, *ownership),
            &Call::CreateFile { ref location, inode, kind, device_number, ownership, ref content } => {
                let (parent, location, content) = (location.parent, location.clone(), content.clone());
                let change = FileChange::Create { kind, device_number, ownership, location, content };
                self.emit_operation(inode, [Some(parent), None], Change::File(change))
            }
            Call::WriteFile { inode, base, content, mtime, copy_inode, attributes } => {
                self.write_file(*inode, *base, content, *mtime, *copy_inode)?;
                attributes.as_ref().map_or(Ok(()), |update| self.set_file_attributes(*inode, update))
            }
            Call::SetFileAttributes { inode, update } => self.set_file_attributes(*inode, update),
            Call::SetDirectoryAttributes { inode, update } => {
                self.emit_operation(*inode, NO_PARENTS, Change::DirectoryAttributes(update.clone()))
            }
            Call::PinDirectory { inode } => self.pin_popped_ancestors(None, *inode),
            Call::LinkFile { inode, target } => self.link_file(*inode, target),
            Call::RemoveEntry { location } => self.remove_entry(get_source()?, [Some(location.parent), None]),
            Call::RenameEntry { source, target } => {
                let (claim, replaced) = (get_source()?, intent.replaced.as_ref().map(|entry| &entry.claim));
                let parents = [Some(source.parent), Some(target.parent).filter(|parent| *parent != source.parent)];
                if let Some(replaced) = replaced {
                    self.remove_entry(replaced, NO_PARENTS)?;
                }
                if claim.is_directory() {
                    self.move_directory(claim.inode, target, parents)
                } else {
                    self.move_file(claim, target, replaced, parents)
                }
            }
        }
    }

    fn remove_entry(&mut self, claim: &Claim, parents: TouchedParents) -> PlanResult<(), V> {
        if claim.is_directory() {
            self.remove_directory(claim.inode, parents)
        } else {
            self.unlink_file(claim, parents)
        }
    }
}
