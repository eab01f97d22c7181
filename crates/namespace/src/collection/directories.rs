//! Purges deleted directories, and prunes the placements that refer to former parents.
//!
//! In step 0 the topology shard changes the records. In step 1 the other shards delete the headers and split markers.

use std::collections::BTreeMap;

use pandofs_crdt::{DirectoryRecord, Inode, PREFETCH_COUNT};
use pandofs_runtime::codec::encode;
use pandofs_runtime::{HashSet, probe};
use pandofs_store::{JobAborted, JobStep, LockMode, Write};
use pandofs_transport::ShardId;

use super::DIRECTORY_GRACE_GENERATIONS;
use crate::application::NodeState;
use crate::locks::{get_directory_lock, get_header_lock};
use crate::maintenance::Message;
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

fn list_purgeable(state: &NodeState, limit: usize) -> Vec<Inode> {
    let through = state.get_stable_timestamps(ShardId::TOPOLOGY).get_unchanged_before(DIRECTORY_GRACE_GENERATIONS);
    state.topology.borrow_index().list_purgeable(through, limit)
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

pub(crate) async fn collect_directories(state: &NodeState, step: &mut JobStep) -> Result<(), JobAborted> {
    state.topology.catch_up(step).await?;
    let batch_size = MAX_BATCH_SIZE.min(MIN_BATCH_SIZE + state.topology.borrow_index().take_new_garbage_count());
    let candidates = HashSet::from_iter(list_purgeable(state, batch_size));
    let horizon = state.get_stable_timestamps(ShardId::TOPOLOGY).horizon;
    let prunable = state.topology.borrow_index().list_prunable(horizon, batch_size);
    step.lock_all(candidates.iter().chain(&prunable).map(|&inode| (get_directory_lock(inode), LockMode::Exclusive)))
        .await?;
    // A call that held one of the locks can have changed the directory, or referred to it.
    let mut purged = list_purgeable(state, batch_size);
    purged.retain(|inode| candidates.contains(inode));
    let mut messages: BTreeMap<ShardId, Vec<Inode>> = BTreeMap::new();
    for &inode in &purged {
        probe!("namespace.directory_purged");
        step.write(Write::Delete { key: RowKey::Directory(inode).encode() });
        let home = state.shards.get_home_shard(inode).0;
        let shards = if state.is_split(ShardId::TOPOLOGY, inode) {
            0..=state.shards.get_data_shard_count()
        } else {
            home..=home
        };
        shards.for_each(|shard| messages.entry(ShardId(shard)).or_default().push(inode));
    }
    messages.into_iter().for_each(|(shard, inodes)| step.send(shard, encode(&Message::PurgeDirectories(inodes))));
    write_counts(Counts { visible_count: 0, tombstone_count: -(purged.len() as i64) }, &mut |write| step.write(write));

    let purged = HashSet::from_iter(purged);
    for (index, &inode) in prunable.iter().enumerate() {
        if index % PREFETCH_COUNT == 0 {
            step.yield_if_slice_ended().await?;
            state.topology.borrow().prefetch_ancestors(&prunable[index..prunable.len().min(index + PREFETCH_COUNT)]);
        }
        if !purged.contains(&inode)
            && let Some(record) = prune_record(state, inode, horizon)
        {
            probe!("namespace.placements_pruned");
            let record = DirectoryRecord { changed_at: step.generate_timestamp(), ..record };
            write_directory(inode, &record, &mut |write| step.write(write));
        }
    }
    Ok(())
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
            step.write(Write::Delete { key: RowKey::AccessRace(directory).encode() });
        }
        if is_split {
            step.write(Write::Delete { key: RowKey::Split(directory).encode() });
        }
    }
    Ok(())
}
