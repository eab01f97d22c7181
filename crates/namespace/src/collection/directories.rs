//! Purges deleted directories, and prunes the placements that refer to former parents.
//!
//! Each job in which the topology shard takes part does some of both, so a busy site needs no job for it. In step 0 that
//! shard deletes records, and in step 1 the others delete their headers. Nothing here waits for a directory's lock.
//!
//! A merge does not read these writes. It need not, because collection changes no result of a later merge.

use std::collections::{BTreeMap, VecDeque};

use pandofs_crdt::{DirectoryRecord, Inode, PREFETCH_COUNT};
use pandofs_runtime::{HashMap, HashSet, probe};
use pandofs_store::{JobAborted, JobStep, LockMode, Write};
use pandofs_transport::ShardId;

use super::DIRECTORY_GRACE_GENERATIONS;
use crate::application::NodeState;
use crate::locks::{get_directory_lock, get_header_lock};
use crate::rows::{Counts, RowKey};
use crate::writes::{write_counts, write_directory};

/// One job purges and prunes this many more records than have become garbage since the previous one. So collection keeps up
/// with any load, however seldom it runs, and an old backlog goes in small jobs: each replica applies one without yielding.
const MIN_BATCH_SIZE: usize = 512;
const MAX_BATCH_SIZE: usize = 1 << 15;
/// The records that one poll tries to prune.
const PROBE_COUNT: usize = 32;

pub(crate) fn has_due_work(state: &NodeState) -> bool {
    if state.topology.has_deferred_rows() {
        return false;
    }
    let horizon = state.get_stable_timestamps(ShardId::TOPOLOGY).horizon;
    let prunable = state.topology.borrow_index().list_prunable(horizon, PROBE_COUNT);
    !list_purgeable(state, 1).is_empty()
        || prunable.into_iter().any(|inode| prune_record(state, inode, horizon).is_some())
}

fn get_purgeable_timestamp(state: &NodeState) -> u64 {
    state.get_stable_timestamps(ShardId::TOPOLOGY).get_unchanged_before(DIRECTORY_GRACE_GENERATIONS)
}

/// The parents that can be purged together with `inode`. `dropped_counts` has the references that the job has removed.
fn list_released_parents(state: &NodeState, inode: Inode, dropped_counts: &mut HashMap<Inode, u32>) -> Vec<Inode> {
    let placements = state.topology.borrow().get_record(inode).unwrap_or_default().placements;
    let is_released = |&parent: &Inode| {
        let count = dropped_counts.entry(parent).or_default();
        *count += 1;
        state.topology.borrow_index().becomes_purgeable(parent, *count, get_purgeable_timestamp(state))
            && !state.leases.borrow().has_lease(parent)
    };
    placements.iter().map(|placement| placement.location.parent).filter(is_released).collect()
}

fn list_purgeable(state: &NodeState, limit: usize) -> Vec<Inode> {
    let through = get_purgeable_timestamp(state);
    let leases = state.leases.borrow();
    if !state.store.upgrade().is_some_and(|store| leases.has_all_parent_leases(&store)) {
        return Vec::new();
    }
    state
        .topology
        .borrow_index()
        .list_purgeable(through)
        .filter(|&inode| !leases.has_lease(inode))
        .take(limit)
        .collect()
}

/// The record of `inode` without the placements that can never be effective. If it has none, its pruning is deferred.
fn prune_record(state: &NodeState, inode: Inode, horizon: u64) -> Option<DirectoryRecord> {
    let topology = state.topology.borrow();
    let mut record = topology.get_record(inode)?;
    let placement_count = record.placements.len();
    topology.prune_placements(inode, &mut record, horizon);
    if record.placements.len() == placement_count {
        state.topology.borrow_index().defer_pruning(inode, horizon);
        return None;
    }
    Some(record)
}

/// The collection of one job, on the topology shard.
#[derive(Default)]
pub(crate) struct Collection {
    batch_size: usize,
    /// Those whose records the job writes otherwise.
    excluded: HashSet<Inode>,
}

impl Collection {
    /// `changed` are the directories of the job's cut.
    pub async fn start(state: &NodeState, step: &mut JobStep, changed: &[Inode]) -> Result<Self, JobAborted> {
        state.topology.catch_up(step).await?;
        let batch_size = MIN_BATCH_SIZE + state.topology.borrow_index().take_new_garbage_count();
        Ok(Self { batch_size: batch_size.min(MAX_BATCH_SIZE), excluded: changed.iter().copied().collect() })
    }

    /// Returns the arguments of [`delete_partitions`] for each data shard.
    pub fn purge_records(
        &mut self,
        state: &NodeState,
        step: &mut JobStep,
    ) -> Result<BTreeMap<ShardId, Vec<Inode>>, JobAborted> {
        let (mut partitions, mut counts) = (BTreeMap::<_, Vec<_>>::new(), Counts::default());
        let (mut pending, mut dropped_counts) =
            (VecDeque::from(list_purgeable(state, self.batch_size)), HashMap::default());
        for _ in 0..self.batch_size {
            let Some(inode) = pending.pop_front() else { break };
            if !self.try_claim_record(step, inode)? {
                continue;
            }
            probe!("namespace.directory_purged");
            pending.extend(list_released_parents(state, inode, &mut dropped_counts));
            step.write(Write::Delete { key: RowKey::Directory(inode).encode_inline() });
            counts.tombstone_count -= 1;
            let home = state.shards.get_home_shard(inode).0;
            let mut shards = home..=home;
            if state.is_split(ShardId::TOPOLOGY, inode) {
                step.write(Write::Delete { key: RowKey::Split(inode).encode_inline() });
                shards = 1..=state.shards.get_data_shard_count();
            }
            shards.for_each(|shard| partitions.entry(ShardId(shard)).or_default().push(inode));
        }
        write_counts(counts, &mut |write| step.write(write));
        Ok(partitions)
    }

    /// During a backlog, most pruning is left for later: a record is also pruned when it grows.
    pub async fn prune_records(mut self, state: &NodeState, step: &mut JobStep) -> Result<(), JobAborted> {
        let horizon = state.get_stable_timestamps(ShardId::TOPOLOGY).horizon;
        let limit = if step.has_backlog { MIN_BATCH_SIZE } else { self.batch_size };
        let prunable = state.topology.borrow_index().list_prunable(horizon, limit);
        for inodes in prunable.chunks(PREFETCH_COUNT) {
            step.yield_if_slice_ended().await?;
            state.topology.borrow().prefetch_ancestors(inodes);
            for &inode in inodes {
                if let Some(record) = prune_record(state, inode, horizon)
                    && self.try_claim_record(step, inode)?
                {
                    probe!("namespace.placements_pruned");
                    let record = DirectoryRecord { changed_at: step.generate_timestamp(), ..record };
                    write_directory(inode, &record, &mut |write| step.write(write));
                }
            }
        }
        Ok(())
    }

    fn try_claim_record(&mut self, step: &mut JobStep, inode: Inode) -> Result<bool, JobAborted> {
        Ok(self.excluded.insert(inode) && step.try_lock(get_directory_lock(inode), LockMode::Exclusive)?)
    }
}

pub(crate) async fn delete_partitions(
    state: &NodeState,
    shard: ShardId,
    step: &mut JobStep,
    directories: &[Inode],
) -> Result<(), JobAborted> {
    step.lock_all(directories.iter().map(|&directory| (get_header_lock(directory), LockMode::Exclusive))).await?;
    for &directory in directories {
        let is_split = state.is_split(shard, directory);
        if state.shards.list_partition_shards(directory, is_split).any(|partition| partition == shard) {
            step.write(Write::Delete { key: RowKey::Header(directory).encode() });
            step.write(Write::Delete { key: RowKey::Inactive(directory).encode() });
            step.write(Write::Delete { key: RowKey::DirectoryRevival(directory).encode() });
            step.write(Write::Delete { key: RowKey::RemovedDirectory(directory).encode() });
            step.write(Write::Delete { key: RowKey::AccessRace(directory).encode() });
        }
        if is_split {
            step.write(Write::Delete { key: RowKey::Split(directory).encode() });
        }
    }
    Ok(())
}
