//! The entries of a locked name group, as a merge has changed them so far.

use std::collections::BTreeMap;

use bytes::Bytes;
use pandofs_crdt::{ClaimChange, Entry, EntrySource, GroupEntries, Location, Name, NameGroup};
use pandofs_protocol::NameHash;
use pandofs_runtime::{HashMap, HashSet, probe};
use pandofs_store::{Row, Write, WriteBatch};

use super::NotPrefetched;
use crate::rows::{RowKey, decode_entry, decode_name_group, ranges};

pub(super) type GroupedChange = (NameGroup, ClaimChange);

/// The committed entry at the literal name of a claim change.
#[derive(Clone)]
pub(super) enum StoredEntry {
    Row(Option<Bytes>),
    /// In a group without a conflict, a claim that is removed is that entry, which saves reading it.
    RemovedClaim,
}

/// The uncommitted entries of one name group. `None` is a removed entry.
type GroupOverlay = BTreeMap<Name, Option<Entry>>;

#[derive(Default)]
pub(super) struct Overlay(HashMap<NameGroup, GroupOverlay>);

impl Overlay {
    /// Keeps those of `writes` that change an entry in a group of `changes`.
    pub fn new(writes: &WriteBatch, changes: &[GroupedChange]) -> Self {
        let mut overlay = Self::default();
        if writes.is_empty() {
            return overlay;
        }
        let prefixes: HashSet<_> = changes.iter().map(|&(group, _)| encode_group_prefix(group)).collect();
        let prefix_length = prefixes.iter().next().map_or(0, Vec::len);
        let has_prefix = |key: &[u8]| key.get(..prefix_length).is_some_and(|prefix| prefixes.contains(prefix));
        for write in writes.iter().filter(|write| has_prefix(write.get_key())) {
            let Some(RowKey::Entry(location)) = RowKey::decode(write.get_key()) else { continue };
            probe!("namespace.name_group_merged_twice");
            let entry = match write {
                Write::Insert { value, .. } | Write::Put { value, .. } => Some(decode_entry(location.clone(), value)),
                Write::Delete { .. } | Write::Delta { .. } => None,
            };
            overlay.0.entry(location.get_group()).or_default().insert(location.name, entry);
        }
        overlay
    }

    pub fn get_group(&self, group: NameGroup) -> Option<&GroupOverlay> {
        self.0.get(&group)
    }
}

pub(super) struct MergedEntries<'a> {
    /// The committed rows of the whole group, if they were read.
    pub rows: Option<&'a [Row]>,
    pub overlay: Option<&'a GroupOverlay>,
    /// Sorted by name.
    pub changes: &'a [GroupedChange],
    /// One for each of `changes`.
    pub stored: &'a [StoredEntry],
}

impl EntrySource for MergedEntries<'_> {
    type Error = NotPrefetched;

    fn read_entry(&mut self, location: &Location) -> Result<Option<Entry>, NotPrefetched> {
        if let Some(entry) = self.overlay.and_then(|overlay| overlay.get(&location.name)) {
            return Ok(entry.clone());
        }
        let index = self.changes.partition_point(|(_, change)| change.get_claim().location.name < location.name);
        let claim = self.changes[index].1.get_claim();
        debug_assert_eq!(claim.location, *location, "only the names of changed claims are read");
        Ok(match &self.stored[index] {
            StoredEntry::Row(value) => value.as_ref().map(|value| decode_entry(location.clone(), value)),
            StoredEntry::RemovedClaim => {
                Some(Entry { name: location.name.clone(), claim: claim.clone(), is_contested: false })
            }
        })
    }

    fn read_name_group(&mut self, group: NameGroup) -> Result<GroupEntries, NotPrefetched> {
        let mut entries = decode_name_group(group, self.rows.ok_or(NotPrefetched)?);
        if let Some(overlay) = self.overlay {
            entries.retain(|entry| !overlay.contains_key(&entry.name));
            entries.extend(overlay.values().flatten().cloned());
        }
        Ok(GroupEntries::All(entries))
    }
}

/// All prefixes have the same length.
fn encode_group_prefix(group: NameGroup) -> Vec<u8> {
    ranges::get_group_prefix(group.parent, NameHash::from_stem_hash(group.hash))
}
