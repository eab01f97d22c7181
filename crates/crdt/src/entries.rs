//! Name assignment: from the claims of a name group to its directory entries.
//!
//! Every claim has exactly one entry, which stores the claim. A group's entries are therefore all that is needed to
//! reassign its names.

use std::borrow::Borrow;
use std::collections::BTreeMap;

use pandofs_runtime::codec::{self, DecodeError, InlineValue};
use pandofs_runtime::{HashMap, HashSet, probe};
use serde::{Deserialize, Serialize};

use crate::related_entries::read_related_entries;
use crate::{Claim, ClaimChange, FileKind, Location, Name, NameGroup, format_conflict_name, is_plain_name};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The visible name.
    pub name: Name,
    pub claim: Claim,
    /// Another claim has the same literal name. The links that replacements revive do not count.
    pub is_contested: bool,
}

impl Entry {
    pub fn get_location(&self) -> Location {
        Location::new(self.claim.location.parent, self.name.clone())
    }

    /// Whether the entry has a generated name: it lost a name clash, or is a conflict copy.
    pub fn has_generated_name(&self) -> bool {
        self.name != self.claim.location.name
    }

    /// Whether the entry is listed as a conflict.
    pub fn is_conflict(&self) -> bool {
        self.has_generated_name() || self.claim.is_revived
    }

    /// Encodes everything but the visible location, which the key of a row holds.
    pub fn encode_value(&self) -> InlineValue {
        let Claim { inode, link_id, kind, location, timestamp, is_revived, copy_of, handle } = &self.claim;
        // Only a file can be a copy, and only a directory a union, so the two share a field.
        let other = copy_of.or(*handle);
        let literal_name = self.has_generated_name().then_some(&location.name);
        codec::encode_inline(&(inode, link_id, kind, literal_name, timestamp, is_revived, other, self.is_contested))
    }

    /// The inverse of [`encode_value`](Self::encode_value), for the entry visible at `location`.
    pub fn decode_value(location: Location, value: &[u8]) -> Result<Self, DecodeError> {
        let (inode, link_id, kind, literal_name, timestamp, is_revived, other, is_contested) = codec::decode(value)?;
        let (copy_of, handle) = if kind == FileKind::Directory { (None, other) } else { (other, None) };
        let Location { parent, name } = location;
        let location = Location::new(parent, Option::<Name>::unwrap_or_else(literal_name, || name.clone()));
        Ok(Self {
            name,
            claim: Claim { inode, link_id, kind, location, timestamp, is_revived, copy_of, handle },
            is_contested,
        })
    }
}

/// A change of the entry visible at `location`. `before` and `after` differ.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EntryChange {
    pub location: Location,
    pub before: Option<Entry>,
    pub after: Option<Entry>,
}

/// Entries of one name group, in any order.
#[derive(Clone, Debug)]
pub enum GroupEntries {
    All(Vec<Entry>),
    /// At least those that have a generated name, or whose name another member of the union has too.
    Conflicting(Vec<Entry>),
}

/// Stored entries. Both methods read for update: they lock the name group.
pub trait EntrySource {
    type Error;

    /// The entry whose visible name is `location`.
    fn read_entry(&mut self, location: &Location) -> Result<Option<Entry>, Self::Error>;

    fn read_name_group(&mut self, group: NameGroup) -> Result<GroupEntries, Self::Error>;
}

/// Gives each of the `claims` of one name group a unique name. `site_names` is indexed by site id.
///
/// Literal names are assigned first, so a generated name never displaces one.
pub fn assign_names(mut claims: Vec<Claim>, site_names: &[String]) -> Vec<Entry> {
    claims.sort_unstable_by_key(Claim::get_priority);
    let mut claim_counts: HashMap<Name, usize> = HashMap::default();
    for claim in &claims {
        *claim_counts.entry(claim.location.name.clone()).or_default() += usize::from(!claim.is_replacement());
    }
    let mut used_names = HashSet::default();
    let (winners, losers): (Vec<_>, Vec<_>) =
        claims.into_iter().partition(|claim| !claim.needs_suffix() && used_names.insert(claim.location.name.clone()));
    let create_entry = |name, claim: Claim| Entry {
        name,
        is_contested: !claim.is_replacement() && claim_counts[&claim.location.name] > 1,
        claim,
    };
    let mut entries: Vec<_> =
        winners.into_iter().map(|claim| create_entry(claim.location.name.clone(), claim)).collect();
    // The copies of one file have equal suffixes, so each continues from the ordinal of the previous one.
    let mut ordinals = HashMap::default();
    for claim in losers {
        probe!("crdt.name_clash_lost" if claim.copy_of.is_none());
        probe!("crdt.conflict_copy_named" if claim.copy_of.is_some());
        let (site_name, inode) = (get_site_name(&claim, site_names), claim.get_suffix_inode());
        let name = (ordinals.entry((claim.location.name.clone(), site_name, inode)).or_insert(1..))
            .map(|ordinal| format_conflict_name(&claim.location.name, site_name, inode, ordinal))
            .find(|name| used_names.insert(name.clone()))
            .expect("a group has fewer names than there are ordinals");
        entries.push(create_entry(name, claim));
    }
    entries
}

pub(crate) fn get_site_name<'a>(claim: &Claim, site_names: &'a [String]) -> &'a str {
    site_names.get(claim.timestamp.origin.to_index()).map_or("unknown", String::as_str)
}

/// The changes to the entries of `source` that follow from `claim_changes`, sorted by name group.
///
/// `claim_changes` holds at most one diff of each record, in any order. Uncontested plain names cost one
/// [`read_entry`](EntrySource::read_entry) each; any other change reads its whole group.
pub fn update_entries<S: EntrySource>(
    source: &mut S,
    claim_changes: &[ClaimChange],
    site_names: &[String],
) -> Result<Vec<EntryChange>, S::Error> {
    let mut changes = Vec::from_iter(claim_changes.iter().map(|change| (get_location(change).get_group(), change)));
    sort_claim_changes(&mut changes);
    let mut entry_changes = Vec::with_capacity(changes.len());
    for group_changes in changes.chunk_by(|left, right| left.0 == right.0) {
        update_group(source, group_changes, site_names, &mut entry_changes)?;
    }
    Ok(entry_changes)
}

/// Each change is paired with its name group. Sorts by group and literal name, with the removals of each name first.
pub fn sort_claim_changes<C: Borrow<ClaimChange>>(changes: &mut [(NameGroup, C)]) {
    fn get_rank(change: &ClaimChange) -> (&Name, bool) {
        (&change.get_claim().location.name, matches!(change, ClaimChange::Add(_)))
    }
    // This moves each of the large elements at most twice.
    changes.sort_by_cached_key(|&(group, _)| group);
    for group_changes in changes.chunk_by_mut(|left, right| left.0 == right.0) {
        group_changes.sort_unstable_by(|left, right| get_rank(left.1.borrow()).cmp(&get_rank(right.1.borrow())));
    }
}

fn get_location(change: &impl Borrow<ClaimChange>) -> &Location {
    &change.borrow().get_claim().location
}

/// Like [`update_entries`], for the `changes` of one group in the order of [`sort_claim_changes`].
pub fn update_group<S: EntrySource>(
    source: &mut S,
    changes: &[(NameGroup, impl Borrow<ClaimChange>)],
    site_names: &[String],
    entry_changes: &mut Vec<EntryChange>,
) -> Result<(), S::Error> {
    let previous_length = entry_changes.len();
    if !update_uncontested_names(source, changes, entry_changes)? {
        entry_changes.truncate(previous_length);
        let claims = Vec::from_iter(changes.iter().map(|(_, change)| change.borrow().get_claim()));
        let Location { parent, name } = &claims[0].location;
        reassign_group(
            read_related_entries(source, &[*parent], name, &claims, site_names)?,
            changes,
            site_names,
            entry_changes,
        );
    }
    Ok(())
}

/// The fast path. Returns false unless every name is plain and has at most one claim, both before and after.
fn update_uncontested_names<S: EntrySource>(
    source: &mut S,
    changes: &[(NameGroup, impl Borrow<ClaimChange>)],
    entry_changes: &mut Vec<EntryChange>,
) -> Result<bool, S::Error> {
    for name_changes in changes.chunk_by(|left, right| get_location(&left.1) == get_location(&right.1)) {
        let location = get_location(&name_changes[0].1);
        if !is_plain_name(&location.name) {
            return Ok(false);
        }
        let before = source.read_entry(location)?;
        if before.as_ref().is_some_and(|entry| entry.is_contested) {
            return Ok(false);
        }
        let mut holder = before.as_ref().map(|entry| &entry.claim);
        for (_, change) in name_changes {
            holder = match change.borrow() {
                ClaimChange::Remove(claim) if holder == Some(claim) => None,
                ClaimChange::Add(claim) if holder.is_none() && !claim.needs_suffix() => Some(claim),
                _ => return Ok(false),
            };
        }
        let after =
            holder.map(|claim| Entry { name: location.name.clone(), claim: claim.clone(), is_contested: false });
        if before != after {
            entry_changes.push(EntryChange { location: location.clone(), before, after });
        }
    }
    Ok(true)
}

fn reassign_group(
    entries: Vec<Entry>,
    changes: &[(NameGroup, impl Borrow<ClaimChange>)],
    site_names: &[String],
    entry_changes: &mut Vec<EntryChange>,
) {
    let mut removed = HashSet::default();
    let mut claims = Vec::new();
    for (_, change) in changes {
        match change.borrow() {
            ClaimChange::Remove(claim) => drop(removed.insert((claim.inode, claim.link_id))),
            ClaimChange::Add(claim) => claims.push(claim.clone()),
        }
    }
    let existing = entries.iter().map(|entry| &entry.claim);
    claims.extend(existing.filter(|claim| !removed.contains(&(claim.inode, claim.link_id))).cloned());

    let mut transitions: BTreeMap<Location, (Option<Entry>, Option<Entry>)> =
        entries.into_iter().map(|entry| (entry.get_location(), (Some(entry), None))).collect();
    for entry in assign_names(claims, site_names) {
        let transition = transitions.entry(entry.get_location()).or_default();
        transition.1 = Some(entry);
    }
    let changed = transitions.into_iter().filter(|(_, (before, after))| before != after);
    entry_changes.extend(changed.map(|(location, (before, after))| EntryChange { location, before, after }));
}
