//! The reads of one call. Each entry and record is read from the view once, however many drafts the call needs.

use std::collections::hash_map;

use pandofs_runtime::HashMap;

use super::{PlanError, View};
use crate::{Claim, Entry, EntrySource, FileRecord, Inode, Location, NameGroup, Topology};

pub(super) type PlanResult<T, V> = Result<T, PlanError<<V as EntrySource>::Error>>;

pub(super) struct Reader<'a, V> {
    pub view: &'a mut V,
    entries: HashMap<Location, Option<Entry>>,
    groups: HashMap<NameGroup, Vec<Entry>>,
    files: HashMap<Inode, Option<FileRecord>>,
}

impl<'a, V: View> Reader<'a, V> {
    pub fn new(view: &'a mut V) -> Self {
        Self { view, entries: HashMap::default(), groups: HashMap::default(), files: HashMap::default() }
    }

    pub fn read_file(&mut self, inode: Inode) -> Result<Option<&FileRecord>, V::Error> {
        Ok(get_or_read(self.files.entry(inode), || self.view.read_file(inode))?.as_ref())
    }

    /// Declares that the newly allocated `inode` has no record, which saves reading it.
    pub fn declare_absent_file(&mut self, inode: Inode) {
        self.files.insert(inode, None);
    }

    /// Removes a record that has been read from the cache.
    pub fn take_file(&mut self, inode: Inode) -> Option<FileRecord> {
        self.files.remove(&inode).flatten()
    }

    /// The entry that holds `claim`, under its literal name or a generated one.
    pub fn find_entry(&mut self, claim: &Claim) -> PlanResult<Entry, V> {
        if let Some(entry) = self.read_entry(&claim.location)?.filter(|entry| entry.claim == *claim) {
            return Ok(entry);
        }
        let entry = self.read_cached_group(claim.location.get_group())?.iter().find(|entry| entry.claim == *claim);
        entry.cloned().ok_or(PlanError::Inconsistent(claim.inode))
    }

    /// The entry of `inode` if it is a revived file or a conflict copy, which have no placement. Fails if `inode` is
    /// not a visible file.
    pub fn find_unplaced_entry(&mut self, inode: Inode) -> PlanResult<Option<Entry>, V> {
        let claims = match self.read_file(inode)? {
            Some(record) if !record.links.is_empty() => return Ok(None),
            Some(record) => record.list_claims(inode),
            None => {
                let owner = self.view.read_copy_owner(inode)?.ok_or(PlanError::NotFound)?;
                self.read_file(owner)?.ok_or(PlanError::NotFound)?.list_claims(owner)
            }
        };
        let claim = claims.iter().find(|claim| claim.inode == inode).ok_or(PlanError::NotFound)?;
        self.find_entry(claim).map(Some)
    }

    pub fn read_topology<T>(&mut self, read: impl FnOnce(&Topology) -> T) -> Result<T, V::Error> {
        self.view.access_topology(|topology| read(topology))
    }

    fn read_cached_group(&mut self, group: NameGroup) -> Result<&Vec<Entry>, V::Error> {
        get_or_read(self.groups.entry(group), || self.view.read_name_group(group))
    }
}

impl<V: View> EntrySource for Reader<'_, V> {
    type Error = V::Error;

    fn read_entry(&mut self, location: &Location) -> Result<Option<Entry>, V::Error> {
        get_or_read(self.entries.entry(location.clone()), || self.view.read_entry(location)).cloned()
    }

    fn read_name_group(&mut self, group: NameGroup) -> Result<Vec<Entry>, V::Error> {
        self.read_cached_group(group).cloned()
    }
}

fn get_or_read<'a, K, T, E>(slot: hash_map::Entry<'a, K, T>, read: impl FnOnce() -> Result<T, E>) -> Result<&'a T, E> {
    Ok(match slot {
        hash_map::Entry::Occupied(slot) => slot.into_mut(),
        hash_map::Entry::Vacant(slot) => slot.insert(read()?),
    })
}
