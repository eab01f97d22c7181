//! The attachments of one size class that a fetcher has read from an inbox, and that the site does not hold yet.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use bytes::Bytes;
use pandofs_data_sync::{MissingVersions, RecoveryPoint, VersionKey, VersionLedger};
use pandofs_runtime::HashMap;

use super::{Attachment, Subject};

/// A queue takes no further segment of the inbox beyond this estimate of its memory use.
const MAX_WEIGHT: usize = 8 << 20;
/// Includes the task that fetches the entry.
const ENTRY_WEIGHT: usize = 2048;
/// Exceeds the size of an item, to also bound the row reads for one entry.
const ITEM_WEIGHT: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum EntryKey {
    Subject(u64),
    /// An attachment without a subject, by a serial number.
    Single(u64),
}

#[derive(Clone, Copy)]
pub(super) struct PendingItem {
    pub timestamp: u64,
    pub byte_count: u64,
    pub related_id: Option<u64>,
    /// Whether its version can have the timestamp of an earlier operation, from whose subject it has moved.
    pub can_be_moved: bool,
    /// It keeps the points incomplete whose commit timestamps are below this, from the position `timestamp` on.
    pub needed_before: u64,
    /// The commit timestamp from which the rows have lacked its version, or [`u64::MAX`].
    pub removed_at: u64,
    /// No site can supply it for the points whose commit timestamps are below this.
    pub unobtainable_before: u64,
    pub is_fetched: bool,
    /// Whether the origin has answered that it does not hold the version.
    pub is_freed: bool,
}

/// The pending versions of one subject. One task fetches for all of them.
pub(super) struct Entry {
    /// Sorted by timestamp, and not empty.
    pub items: VecDeque<PendingItem>,
    /// The attachment of the last item.
    pub newest: Attachment,
}

impl Entry {
    pub fn get_first_timestamp(&self) -> u64 {
        self.items[0].timestamp
    }

    pub fn get_last_timestamp(&self) -> u64 {
        self.items[self.items.len() - 1].timestamp
    }

    fn get_weight(&self) -> usize {
        ENTRY_WEIGHT + self.newest.descriptor.len() + self.items.len() * ITEM_WEIGHT
    }
}

#[derive(Default)]
pub(super) struct Queue {
    /// The queue has been given the items of the inbox up to here.
    pub scanned: u64,
    /// The scan continues once the site has merged the inbox up to here.
    pub awaited_merge: u64,
    /// Its scan runs ahead of `scanned`, to find the replacements behind a backlog.
    pub ledger: VersionLedger,
    /// The result of [`VersionLedger::lacks_ended_version`] at the last report.
    pub lacks_ended_version: bool,
    /// Whether a point lacked several deleted versions with possible successors at the last report.
    pub lacks_temporary_files: bool,
    /// The entries whose running plans can have missed a related subject.
    pub invalid_plans: BTreeSet<EntryKey>,
    entries: HashMap<EntryKey, Entry>,
    first_timestamps: BTreeSet<(u64, EntryKey)>,
    weight: usize,
    single_count: u64,
}

impl Queue {
    pub fn is_full(&self) -> bool {
        self.weight >= MAX_WEIGHT
    }

    /// No attachment of this queue's class is pending up to the result.
    pub fn get_complete_timestamp(&self) -> u64 {
        self.first_timestamps.first().map_or(self.scanned, |(timestamp, _)| timestamp - 1)
    }

    /// Those of this queue's class. An item counts until its version is fetched, or the rows as of `point` were found to lack it.
    pub fn find_missing_versions(&self, point: RecoveryPoint) -> MissingVersions {
        let keys = self.first_timestamps.iter().take_while(|(timestamp, _)| *timestamp <= point.position);
        let items = keys.flat_map(|(_, key)| &self.entries[key].items);
        let mut missing = MissingVersions::default();
        for item in items.filter(|item| item.timestamp <= point.position && point.timestamp < item.needed_before) {
            let is_unobtainable = point.timestamp < item.unobtainable_before;
            missing.has_unobtainable |= is_unobtainable;
            missing.has_freed |= is_unobtainable && item.is_freed;
            missing.has_pending |= !(is_unobtainable && item.is_freed);
        }
        // The scan of a queue that is full of freed versions continues only when their point is given up.
        missing.has_pending |= self.scanned < point.position && !(missing.has_freed && self.is_full());
        missing
    }

    pub fn get_item_mut(&mut self, key: EntryKey, item_index: usize) -> &mut PendingItem {
        &mut self.entries.get_mut(&key).expect("the entry exists").items[item_index]
    }

    pub fn record_fetch(&mut self, key: VersionKey) {
        self.ledger.record_fetch(key);
        self.update_items(key.subject, key.position..=key.position, |item| {
            (item.is_fetched, item.needed_before) = (true, 0)
        });
    }

    /// Records that no site can supply the versions of `subject` at `positions` for the points before the commit timestamp `before`.
    pub fn record_unobtainable(&mut self, subject: u64, positions: RangeInclusive<u64>, before: u64, is_freed: bool) {
        self.update_items(subject, positions, |item| (item.unobtainable_before, item.is_freed) = (before, is_freed));
    }

    fn update_items(&mut self, subject: u64, positions: RangeInclusive<u64>, update: impl FnMut(&mut PendingItem)) {
        let items = self.entries.get_mut(&EntryKey::Subject(subject)).into_iter().flat_map(|entry| &mut entry.items);
        items.filter(|item| positions.contains(&item.timestamp)).for_each(update);
    }

    pub fn get_entry(&self, key: EntryKey) -> &Entry {
        &self.entries[&key]
    }

    pub fn find_entry(&self, key: EntryKey) -> Option<&Entry> {
        self.entries.get(&key)
    }

    /// Returns the key of the entry, if it is new.
    pub fn add_item(&mut self, timestamp: u64, subject: Option<Subject>, attachment: Attachment) -> Option<EntryKey> {
        self.single_count += u64::from(subject.is_none());
        let key = subject.map_or(EntryKey::Single(self.single_count), |subject| EntryKey::Subject(subject.id));
        let mut items = self.take_entry(key).map(|entry| entry.items).unwrap_or_default();
        let is_new = items.is_empty();
        let related_id = subject.and_then(|subject| subject.related_id);
        items.push_back(PendingItem {
            timestamp,
            byte_count: attachment.byte_count,
            related_id,
            can_be_moved: related_id.is_none(),
            needed_before: u64::MAX,
            removed_at: u64::MAX,
            unobtainable_before: 0,
            is_fetched: false,
            is_freed: false,
        });
        // A slice would keep the whole inbox row in memory.
        let newest = Attachment { descriptor: Bytes::copy_from_slice(&attachment.descriptor), ..attachment };
        self.insert_entry(key, Entry { items, newest });
        is_new.then_some(key)
    }

    /// Whether the origin has replaced the version of `key` with `timestamp`.
    pub fn is_replaced(&self, key: EntryKey, timestamp: u64) -> bool {
        let EntryKey::Subject(id) = key else { return false };
        self.ledger.is_ended_by_origin(VersionKey { position: timestamp, subject: id })
    }

    /// Returns whether an entry has an item with `timestamp` and `related_id` that has kept all later points incomplete.
    pub fn invalidate_plan(&mut self, timestamp: u64, related_id: u64) -> bool {
        let is_match = |item: &PendingItem| {
            (item.timestamp, item.related_id, item.removed_at) == (timestamp, Some(related_id), u64::MAX)
        };
        let key = self.entries.iter().find(|(_, entry)| entry.items.iter().any(is_match)).map(|(key, _)| *key);
        self.invalid_plans.extend(key);
        key.is_some()
    }

    /// Removes the items of `key` up to the timestamp `through`. Returns whether it has later ones.
    pub fn complete_items(&mut self, key: EntryKey, through: u64) -> bool {
        let Some(mut entry) = self.take_entry(key) else { return false };
        entry.items.drain(..entry.items.partition_point(|item| item.timestamp <= through));
        if let EntryKey::Subject(id) = key {
            self.ledger.remove_versions(id, 0..=through.min(self.scanned));
        }
        let has_items = !entry.items.is_empty();
        if has_items {
            self.insert_entry(key, entry);
        }
        has_items
    }

    /// Forgets the related subjects of the items of `key` up to the timestamp `through`, except for `kept_ids`.
    pub fn retain_related_ids(&mut self, key: EntryKey, through: u64, kept_ids: &[u64]) {
        let items = self.entries.get_mut(&key).into_iter().flat_map(|entry| &mut entry.items);
        for item in items.take_while(|item| item.timestamp <= through) {
            item.related_id.take_if(|id| !kept_ids.contains(id));
        }
    }

    fn take_entry(&mut self, key: EntryKey) -> Option<Entry> {
        let entry = self.entries.remove(&key)?;
        self.first_timestamps.remove(&(entry.get_first_timestamp(), key));
        self.weight -= entry.get_weight();
        Some(entry)
    }

    fn insert_entry(&mut self, key: EntryKey, entry: Entry) {
        self.first_timestamps.insert((entry.get_first_timestamp(), key));
        self.weight += entry.get_weight();
        self.entries.insert(key, entry);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_version(queue: &mut Queue, timestamp: u64, id: u64) -> Option<EntryKey> {
        queue.scanned = timestamp;
        let attachment = Attachment { descriptor: Bytes::new(), byte_count: 1, superseded: None };
        queue.add_item(timestamp, Some(Subject { id, related_id: None }), attachment)
    }

    #[test]
    fn complete_timestamp_stays_below_the_oldest_pending_item() {
        let mut queue = Queue::default();
        let [first, second] = [(10, 1), (20, 2)].map(|(timestamp, id)| add_version(&mut queue, timestamp, id).unwrap());
        assert_eq!(add_version(&mut queue, 30, 1), None);
        assert!(!queue.complete_items(second, 20));
        assert_eq!(queue.get_complete_timestamp(), 9);
        assert!(queue.complete_items(first, 25));
        assert_eq!(queue.get_complete_timestamp(), 29);
        assert!(!queue.complete_items(first, 30));
        assert_eq!((queue.get_complete_timestamp(), queue.weight), (30, 0));
    }
}
