//! The [`PathChange`]s with which an unmerged operation can race, as `PathChange` rows of the topology shard.
//!
//! The transaction that makes or merges a change writes its row. A local one holds the path change lock of its directory.
//! Each replica indexes the rows in memory, and the leader deletes them once they are stable.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use pandofs_crdt::{Inode, PathChange, Timestamp};
use pandofs_storage::ScanLimit;
use pandofs_store::{Interrupt, LockMode, Store, Transaction, Write, WriteBatch};
use pandofs_transport::{ShardId, SiteId};

use crate::application::NodeState;
use crate::locks::{DEPARTURE_LOCK, get_path_change_lock};
use crate::rows::{RowKey, ranges};

const PURGE_INTERVAL: Duration = Duration::from_secs(1);
const PAGE_LIMIT: ScanLimit = ScanLimit { row_count: 2048, byte_count: 1 << 20 };

pub(crate) fn lock_path_change(
    transaction: &mut Transaction,
    directory: Inode,
    is_departure: bool,
) -> Result<(), Interrupt> {
    let own_lock = transaction.lock(ShardId::TOPOLOGY, get_path_change_lock(directory), LockMode::Exclusive);
    if is_departure {
        transaction.lock(ShardId::TOPOLOGY, DEPARTURE_LOCK, LockMode::Shared).and(own_lock)
    } else {
        own_lock
    }
}

pub(crate) fn write_path_change(change: &PathChange, write: &mut impl FnMut(Write<&[u8]>)) {
    let &PathChange { timestamp, directory, former_parent, .. } = change;
    write(Write::Put { key: &RowKey::PathChange { timestamp, directory, former_parent }.encode_inline(), value: &[] });
}

/// It has only the newest of one site's changes: an operation that has observed that one has observed the others.
#[derive(Default)]
pub(crate) struct PathChangeIndex {
    changes: BTreeMap<(Inode, SiteId), Timestamp>,
    /// By former parent and directory.
    departures: BTreeMap<((Inode, Inode), SiteId), Timestamp>,
}

impl PathChangeIndex {
    pub fn mirror_row(&mut self, key: &RowKey, is_present: bool) {
        let &RowKey::PathChange { timestamp, directory, former_parent } = key else { return };
        update_newest(&mut self.changes, directory, timestamp, is_present);
        if let Some(parent) = former_parent {
            update_newest(&mut self.departures, (parent, directory), timestamp, is_present);
        }
    }

    /// The result does not tell departures from narrowings.
    pub fn list_changes(&self, directory: Inode) -> impl Iterator<Item = PathChange> {
        let range = self.changes.range((directory, SiteId(0))..=(directory, SiteId(u16::MAX)));
        range.map(move |(_, &timestamp)| PathChange { directory, former_parent: None, timestamp, context: None })
    }

    /// The departures from `parent`, or with `None` all of them.
    pub fn list_departures(&self, parent: Option<Inode>) -> impl Iterator<Item = PathChange> {
        let (first, last) = (Inode(0), Inode(u64::MAX));
        let range = ((parent.unwrap_or(first), first), SiteId(0))..=((parent.unwrap_or(last), last), SiteId(u16::MAX));
        self.departures.range(range).map(|(&((parent, directory), _), &timestamp)| PathChange {
            directory,
            former_parent: Some(parent),
            timestamp,
            context: None,
        })
    }

    pub fn list_departure_timestamps(&self, parent: Inode, directory: Inode) -> impl Iterator<Item = Timestamp> {
        let key = (parent, directory);
        self.departures.range((key, SiteId(0))..=(key, SiteId(u16::MAX))).map(|(_, &timestamp)| timestamp)
    }

    pub fn get_departure_count(&self) -> usize {
        self.departures.len()
    }
}

fn update_newest<K: Ord>(
    newest: &mut BTreeMap<(K, SiteId), Timestamp>,
    key: K,
    timestamp: Timestamp,
    is_present: bool,
) {
    let key = (key, timestamp.origin);
    if is_present {
        newest.entry(key).and_modify(|stored| *stored = timestamp.max(*stored)).or_insert(timestamp);
    } else if newest.get(&key) == Some(&timestamp) {
        newest.remove(&key);
    }
}

/// Runs while this node leads the topology shard. Every unmerged operation has observed the changes below the horizon.
pub(crate) async fn purge_path_changes(state: Rc<NodeState>, store: Rc<Store>) {
    let table = state.get_table(ShardId::TOPOLOGY);
    loop {
        store.router.runtime.sleep(PURGE_INTERVAL).await;
        let mut range = ranges::get_path_change_range(state.get_stable_timestamps(ShardId::TOPOLOGY).horizon);
        while let rows = table.scan(&range, PAGE_LIMIT)
            && let Some((last_key, _)) = rows.last()
            && let Ok(transaction) = store.transactions.begin_shard_transaction(ShardId::TOPOLOGY).await
        {
            range = range.start_after(last_key);
            let mut writes = WriteBatch::default();
            rows.into_iter().for_each(|(key, _)| writes.push(Write::Delete { key }));
            if transaction.commit(writes).await.is_err() {
                break;
            }
        }
    }
}
