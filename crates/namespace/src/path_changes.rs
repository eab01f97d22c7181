//! The [`PathChange`]s with which an unmerged operation can race, as `PathChange` rows of the topology shard.
//!
//! The transaction that makes or merges a change writes its row. A local one holds the path change lock of its directory,
//! unless it [passes a merge](crate::passing_moves).
//! A local change of who can search a directory, or of its owner or group, also leaves a [`FormerAccess`] row.
//! Each replica indexes the rows in memory, and the leader deletes them once they are stable.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::rc::Rc;
use std::time::Duration;

use pandofs_crdt::{Inode, Ownership, PathChange, Timestamp};
use pandofs_storage::ScanLimit;
use pandofs_store::{CutOrigin, Interrupt, LockMode, Store, Transaction, VersionVector, Write, WriteBatch};
use pandofs_transport::{ShardId, SiteId};
use serde::{Deserialize, Serialize};

use crate::application::NodeState;
use crate::locks::{DEPARTURE_LOCK, get_path_change_lock};
use crate::rows::{RowKey, decode_stored, ranges};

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

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct PathChangeKey {
    pub timestamp: Timestamp,
    pub directory: Inode,
    pub former_parent: Option<Inode>,
}

impl PathChangeKey {
    pub fn new(&PathChange { timestamp, directory, former_parent, .. }: &PathChange) -> Self {
        Self { timestamp, directory, former_parent }
    }
}

impl From<PathChangeKey> for PathChange {
    fn from(PathChangeKey { timestamp, directory, former_parent }: PathChangeKey) -> Self {
        Self { timestamp, directory, former_parent, context: None }
    }
}

/// The value of a row: what the last search of a merge has found.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CheckState {
    /// No search has seen the change, so the directory can have gained a barrier.
    Unchecked,
    /// The former parent can exclude a user whom the parent admits.
    Exposing,
    Harmless,
}

impl CheckState {
    pub fn from_result(is_exposing: bool) -> Self {
        if is_exposing { Self::Exposing } else { Self::Harmless }
    }

    fn encode(self) -> &'static [u8] {
        match self {
            Self::Unchecked => &[],
            Self::Exposing => &[0, 1],
            Self::Harmless => &[0, 2],
        }
    }

    pub fn decode(value: &[u8]) -> Option<Self> {
        [Self::Harmless, Self::Unchecked, Self::Exposing].into_iter().find(|each| each.encode() == value)
    }
}

pub(crate) fn write_path_change(key: PathChangeKey, check_state: CheckState, write: &mut impl FnMut(Write<&[u8]>)) {
    let PathChangeKey { timestamp, directory, former_parent } = key;
    let key = RowKey::PathChange { timestamp, directory, former_parent }.encode_inline();
    write(Write::Put { key: &key, value: check_state.encode() });
}

/// What a site that has not merged a change of a directory's access sees.
#[derive(Clone, Serialize, Deserialize)]
pub struct FormerAccess {
    pub ownership: Ownership,
    /// Whether the change can let further users search the directory.
    pub is_opening: bool,
    /// `ownership` without the restrictions.
    pub assigned: Ownership,
    /// See [`pandofs_crdt::AccessRegister::list_unstable_calls`].
    pub unstable_calls: Box<[Timestamp]>,
}

/// Whether one of `origins` can have yet to observe a stored change.
pub(crate) fn has_unobserved_changes(state: &NodeState, origins: &[CutOrigin]) -> bool {
    let site = state.create_stamp(0).timestamp.origin;
    let Some(time) = origins.iter().map(|each| each.get_observed_time(site, each.after)).min() else { return false };
    let has_row = |range| !state.get_table(ShardId::TOPOLOGY).scan(range, ScanLimit::with_row_count(1)).is_empty();
    ranges::list_path_change_ranges(time.saturating_add(1), u64::MAX).iter().any(has_row)
}

/// Of one site's changes with one directory and former parent, it lists only the newest: an operation that has observed that one has
/// observed the others.
#[derive(Default)]
pub(crate) struct PathChangeIndex {
    /// By directory and former parent.
    changes: BTreeMap<((Inode, Option<Inode>), SiteId), Timestamp>,
    /// By former parent and directory.
    departures: BTreeMap<((Inode, Inode), SiteId), Timestamp>,
    /// All rows that are [`CheckState::Unchecked`].
    unchecked: BTreeSet<PathChangeKey>,
    /// All rows that are [`CheckState::Exposing`], by their site.
    exposing: BTreeMap<SiteId, BTreeSet<PathChangeKey>>,
    /// By directory and time.
    former_accesses: BTreeMap<(Inode, u64), (Timestamp, FormerAccess)>,
    /// That of the newest [`FormerAccess::is_opening`], even if its row is purged.
    last_opening_time: u64,
}

impl PathChangeIndex {
    pub fn mirror_row(&mut self, key: &RowKey, value: Option<&[u8]>) {
        if let &RowKey::FormerAccess { timestamp, directory } = key {
            match value.map(decode_stored::<FormerAccess>) {
                Some(access) => {
                    self.last_opening_time =
                        self.last_opening_time.max(if access.is_opening { timestamp.time } else { 0 });
                    self.former_accesses.insert((directory, timestamp.time), (timestamp, access));
                }
                None => drop(self.former_accesses.remove(&(directory, timestamp.time))),
            }
        }
        let &RowKey::PathChange { timestamp, directory, former_parent } = key else { return };
        update_newest(&mut self.changes, (directory, former_parent), timestamp, value.is_some());
        if let Some(parent) = former_parent {
            update_newest(&mut self.departures, (parent, directory), timestamp, value.is_some());
        }
        let key = PathChangeKey { timestamp, directory, former_parent };
        let check_state = value.map(|value| CheckState::decode(value).expect("the value is a check state"));
        let exposing = self.exposing.entry(timestamp.origin).or_default();
        for (keys, member_state) in [(&mut self.unchecked, CheckState::Unchecked), (exposing, CheckState::Exposing)] {
            _ = if check_state == Some(member_state) { keys.insert(key) } else { keys.remove(&key) };
        }
    }

    /// The local changes of the access of `directory` after `time`, oldest first, each with the access before it.
    pub fn list_former_accesses(
        &self,
        directory: Inode,
        time: u64,
    ) -> impl Iterator<Item = &(Timestamp, FormerAccess)> {
        let range = (Bound::Excluded((directory, time)), Bound::Included((directory, u64::MAX)));
        self.former_accesses.range(range).map(|(_, row)| row)
    }

    /// The time of the newest opening of `site`, which is the local one, among the changes of access and the checked departures.
    pub fn get_last_opening_time(&self, site: SiteId) -> u64 {
        let departure = self.exposing.get(&site).and_then(BTreeSet::last);
        departure.map_or(0, |key| key.timestamp.time).max(self.last_opening_time)
    }

    pub fn list_changes(&self, directory: Inode) -> impl Iterator<Item = PathChangeKey> {
        let range = ((directory, None), SiteId(0))..=((directory, Some(Inode(u64::MAX))), SiteId(u16::MAX));
        let changes = self.changes.range(range);
        changes.map(|(&((directory, former_parent), _), &timestamp)| PathChangeKey {
            timestamp,
            directory,
            former_parent,
        })
    }

    /// The departures from `parent`, or with `None` all of them.
    pub fn list_departures(&self, parent: Option<Inode>) -> impl Iterator<Item = PathChangeKey> {
        let (first, last) = (Inode(0), Inode(u64::MAX));
        let range = ((parent.unwrap_or(first), first), SiteId(0))..=((parent.unwrap_or(last), last), SiteId(u16::MAX));
        self.departures.range(range).map(|(&((parent, directory), _), &timestamp)| PathChangeKey {
            timestamp,
            directory,
            former_parent: Some(parent),
        })
    }

    pub fn list_departure_timestamps(&self, parent: Inode, directory: Inode) -> impl Iterator<Item = Timestamp> {
        let key = (parent, directory);
        self.departures.range((key, SiteId(0))..=(key, SiteId(u16::MAX))).map(|(_, &timestamp)| timestamp)
    }

    pub fn get_departure_count(&self) -> usize {
        self.departures.len()
    }

    pub fn get_unchecked_count(&self) -> usize {
        self.unchecked.len()
    }

    pub fn list_unchecked(&self) -> impl Iterator<Item = PathChangeKey> {
        self.unchecked.iter().copied()
    }

    /// The [`CheckState::Exposing`] rows after the time that `observed` has for their site.
    pub fn list_exposing(&self, observed: &VersionVector) -> impl Iterator<Item = PathChangeKey> {
        let list_keys = move |(&site, keys)| {
            BTreeSet::iter(keys)
                .rev()
                .copied()
                .take_while(move |key: &PathChangeKey| key.timestamp.time > observed.get(site))
        };
        self.exposing.iter().flat_map(list_keys)
    }

    /// The number of rows that are not [`CheckState::Harmless`].
    pub fn get_marked_count(&self) -> usize {
        self.unchecked.len() + self.exposing.values().map(BTreeSet::len).sum::<usize>()
    }

    pub fn get_check_state(&self, key: PathChangeKey) -> CheckState {
        let is_exposing = self.exposing.get(&key.timestamp.origin).is_some_and(|keys| keys.contains(&key));
        if self.unchecked.contains(&key) { CheckState::Unchecked } else { CheckState::from_result(is_exposing) }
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
        for mut range in ranges::list_path_change_ranges(0, state.get_stable_timestamps(ShardId::TOPOLOGY).horizon) {
            while let rows = table.scan(&range, PAGE_LIMIT)
                && let Some((last_key, _)) = rows.last()
                && let Ok(transaction) = store.transactions.begin_shard_transaction(ShardId::TOPOLOGY).await
            {
                range = range.start_after(last_key);
                let mut writes = WriteBatch::default();
                rows.into_iter().for_each(|(key, _)| writes.push(Write::Delete { key }));
                if transaction.commit_after_job(writes).await.is_err() {
                    break;
                }
            }
        }
    }
}
