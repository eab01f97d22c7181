//! Checks the state of a site after each of its commits.
//!
//! The shards of a site apply a transaction at different times, so no instant shows a whole commit. But the store
//! promises that its transactions are serializable in timestamp order. This module applies the recorded writes in that
//! order and checks each state. Each snapshot that a client has read must equal the state at its timestamp, which ties
//! the replayed states to the real ones. So must each read of the history rows.

use bytes::Bytes;
use pandofs_crdt::{Entry, FileRecord, Inode, Location};
use pandofs_fsck::SiteChecker;
use pandofs_namespace::rows::{HISTORY_TAGS, RowKey, combine_deltas};
use pandofs_runtime::codec::decode;
use pandofs_runtime::{HashMap, HashSet};
use pandofs_store::Write;
use pandofs_transport::{Layout, ShardId, SiteId};

use crate::recorder::{Rows, SiteHistory};
use crate::workload::Ledgers;

#[derive(Default)]
struct SiteState {
    site: SiteId,
    rows: Rows,
    /// Decoded from `rows`: the entries of each directory, and the size of each visible file.
    entries: HashMap<Inode, HashMap<(ShardId, Bytes), Inode>>,
    sizes: HashMap<Inode, u64>,
    /// The inodes whose record was removed by a commit.
    purged_inodes: HashSet<Inode>,
}

/// Returns the number of states that it has checked.
pub fn check_history(layout: &Layout, history: SiteHistory, ledgers: &Ledgers) -> u64 {
    let SiteHistory { site, mut transactions, mut snapshots, mut history_reads } = history;
    history_reads.sort_by_key(|(timestamp, _)| *timestamp);
    let mut history_reads = history_reads.into_iter().peekable();
    snapshots.sort_by_key(|(timestamp, _)| *timestamp);
    // Collection continues after the final snapshot, and the run can end when only some shards have applied a job.
    let (final_timestamp, _) = snapshots.last().expect("each site has a final snapshot");
    transactions.retain(|(timestamp, _), _| timestamp <= final_timestamp);
    let (mut snapshots, state_count) = (snapshots.into_iter().peekable(), transactions.len() as u64);
    let (mut state, mut positions) = (SiteState { site, ..SiteState::default() }, ledgers.create_positions());
    for ((timestamp, _), parts) in transactions {
        while let Some(snapshot) = snapshots.next_if(|(snapshot_timestamp, _)| *snapshot_timestamp < timestamp) {
            state.compare_rows("snapshot", snapshot, |_| true);
        }
        while let Some(read) = history_reads.next_if(|(read_timestamp, _)| *read_timestamp < timestamp) {
            state.compare_history(read);
        }
        let context = format!("{site:?} after its commit at {timestamp}");
        for (shard, writes) in parts {
            state.apply_writes(shard, writes, &context);
        }
        state.check_tree(layout, &context);
        ledgers.check_site_state(&mut positions, |directory| state.list_files(directory), &context);
    }
    snapshots.for_each(|snapshot| state.compare_rows("snapshot", snapshot, |_| true));
    history_reads.for_each(|read| state.compare_history(read));
    state_count
}

impl SiteState {
    fn apply_writes(&mut self, shard: ShardId, writes: Vec<Write>, context: &str) {
        let mut deleted_inodes = Vec::new();
        for write in writes {
            let key = (shard, write.get_key().clone());
            let (row_key, previous) = (RowKey::decode(&key.1), self.rows.remove(&key));
            let value = match write {
                Write::Insert { .. } if previous.is_some() => panic!("{context}: the inserted row {row_key:?} existed"),
                Write::Insert { value, .. } | Write::Put { value, .. } => Some(value),
                Write::Delete { .. } => None,
                Write::Delta { key, delta } => combine_deltas(&key, previous.as_deref(), &[&delta]),
            };
            if let Some(RowKey::File(inode) | RowKey::Tombstone(inode) | RowKey::Directory(inode)) = row_key {
                let is_purged = value.is_some() && self.purged_inodes.contains(&inode);
                assert!(!is_purged, "{context}: an operation has changed inode {inode} after it was purged");
                deleted_inodes.extend((previous.is_some() && value.is_none()).then_some(inode));
            }
            match row_key {
                Some(RowKey::Entry(location)) => self.update_entry(shard, location, value.as_deref()),
                Some(RowKey::File(inode)) => self.update_size(inode, value.as_deref()),
                _ => {}
            }
            self.rows.extend(value.map(|value| (key, value)));
        }
        for inode in deleted_inodes {
            let keys = [RowKey::File(inode), RowKey::Tombstone(inode), RowKey::Directory(inode)];
            if !keys.iter().any(|key| self.rows.contains_key(&(shard, key.encode()))) {
                self.purged_inodes.insert(inode);
            }
        }
    }

    fn update_entry(&mut self, shard: ShardId, location: Location, value: Option<&[u8]>) {
        let entries = self.entries.entry(location.parent).or_default();
        let key = (shard, Bytes::copy_from_slice(&location.name));
        entries.remove(&key);
        let entry = value.map(|value| Entry::decode_value(location, value).expect("an entry row decodes"));
        entries.extend(entry.map(|entry| (key, entry.claim.inode)));
    }

    fn update_size(&mut self, inode: Inode, value: Option<&[u8]>) {
        let record: Option<FileRecord> = value.map(|value| decode(value).expect("a file row decodes"));
        self.sizes.remove(&inode);
        self.sizes.extend(record.and_then(|record| Some((inode, record.get_head_version()?.content.size))));
    }

    /// The names in `directory`, which has only files, with their sizes.
    fn list_files(&self, directory: Inode) -> Vec<(Bytes, u64)> {
        let entries = self.entries.get(&directory).into_iter().flatten();
        entries.map(|((_, name), inode)| (name.clone(), self.sizes[inode])).collect()
    }

    fn check_tree(&self, layout: &Layout, context: &str) {
        let mut checker = SiteChecker::new(layout);
        self.rows.iter().for_each(|((shard, key), value)| checker.add_row(*shard, key, value));
        let violations = checker.finish(self.site).violations;
        assert!(violations.is_empty(), "{context}: fsck reports {violations:?}");
    }

    fn compare_history(&self, read: (u64, Rows)) {
        self.compare_rows("history", read, |key| HISTORY_TAGS.contains_key(key));
    }

    fn compare_rows(&self, source: &str, (timestamp, rows): (u64, Rows), is_included: impl Fn(&[u8]) -> bool) {
        let mut keys = self.rows.keys().filter(|(_, key)| is_included(key)).chain(rows.keys());
        if let Some(key @ (shard, key_bytes)) = keys.find(|key| self.rows.get(key) != rows.get(key)) {
            panic!(
                "the {source} of {:?} at {timestamp} has {:?} for {:?} on {shard}, but the commits give {:?}",
                self.site,
                rows.get(key),
                RowKey::decode(key_bytes),
                self.rows.get(key)
            );
        }
    }
}
