//! Steps 0 and 2 of a merge on the topology shard.

use pandofs_crdt::{
    Change, DirectoryChange, DirectoryRecord, DirectoryState, DiscardedMove, Inode, Operation, TopologyChanges,
};
use pandofs_runtime::{HashMap, HashSet, probe};
use pandofs_store::{JobAborted, JobStep, LockMode};

use super::message::{Outbox, take_messages};
use super::move_log::append_moves;
use crate::application::NodeState;
use crate::locks::get_directory_lock;
use crate::rows::{Counts, HeaderDelta};
use crate::writes::{write_counts, write_directory};

fn list_changes(operations: &[Operation]) -> impl Iterator<Item = (&Operation, &DirectoryChange)> {
    operations.iter().filter_map(|operation| match &operation.change {
        Change::Directory(change) => Some((operation, change)),
        _ => None,
    })
}

pub(super) fn announce_directories(operations: &[Operation], outbox: &mut Outbox<'_>) {
    for (operation, _) in list_changes(operations).filter(|(_, change)| change.can_remove_last_token()) {
        outbox.add_announcement(operation.inode);
    }
}

pub(super) async fn apply_operations(
    state: &NodeState,
    step: &mut JobStep,
    operations: &[Operation],
    outbox: &mut Outbox<'_>,
) -> Result<(), JobAborted> {
    let messages: Vec<_> = take_messages(step).collect();
    let reported = messages.iter().flat_map(|(_, message)| &message.reports).map(|&(directory, _)| directory);
    for inode in list_changes(operations).map(|(operation, _)| operation.inode).chain(reported) {
        step.yield_if_due().await?;
        step.request_lock(get_directory_lock(inode), LockMode::Exclusive)?;
    }
    step.wait_for_locks().await?;
    let mut records: HashMap<Inode, DirectoryRecord> = HashMap::default();
    let load_record = |inode| state.topology.borrow().get_record(inode).unwrap_or_default();
    let mut new_directories = Vec::new();
    for (operation, change) in list_changes(operations) {
        step.yield_if_due().await?;
        let record = records.entry(operation.inode).or_insert_with(|| load_record(operation.inode));
        new_directories.extend(record.placements.is_empty().then_some(operation.inode));
        record.apply_change(operation.stamp.timestamp, change);
    }
    for (sender, message) in messages {
        for (directory, has_files) in message.reports {
            let record = records.entry(directory).or_insert_with(|| load_record(directory));
            let index = state.shards.list_partition_shards(directory, true).position(|shard| shard == sender);
            let bit = 1 << index.expect("a report comes from a partition");
            if record.tokens.is_empty() {
                record.file_partitions = record.file_partitions & !bit | if has_files { bit } else { 0 };
            }
        }
    }
    lock_ancestors(state, step, &records).await?;
    let records: Vec<_> = records.into_iter().collect();
    let (changes, discarded_moves) = evaluate_records(state, step, &records).await?;
    append_moves(step, discarded_moves).await?;
    for (inode, mut record) in records {
        step.yield_if_due().await?;
        state.prepare_directory(inode, &mut record, step.generate_timestamp());
        write_directory(inode, &record, &mut |write| step.write(write));
    }
    write_counts(Counts::from_state_changes(new_directories.len(), &changes.states), &mut |write| step.write(write));
    // A directory that the cut both creates and removes has no change of state, but needs its `Inactive` row.
    new_directories.retain(|inode| changes.states.binary_search_by_key(inode, |change| change.inode).is_err());
    for inode in new_directories {
        outbox.add_header_delta(inode, HeaderDelta::from_state(DirectoryState::Deleted));
    }
    for change in changes.states {
        outbox.add_header_delta(change.inode, HeaderDelta::from_state(change.after));
    }
    changes.claims.into_iter().for_each(|change| outbox.add_claim_change(change));
    Ok(())
}

/// Takes the locks that the evaluation of `records` needs unless it finds a cycle, so that it is seldom repeated.
async fn lock_ancestors(
    state: &NodeState,
    step: &mut JobStep,
    records: &HashMap<Inode, DirectoryRecord>,
) -> Result<(), JobAborted> {
    let get_parent = |inode| state.topology.borrow().get_parent(inode);
    let get_new_parent = |record: &DirectoryRecord| Some(record.placements.last()?.location.parent);
    let mut walked = HashSet::from_iter([Inode::ROOT]);
    for (&inode, record) in records {
        step.yield_if_due().await?;
        let (parent, mut next) = (get_parent(inode), get_new_parent(record));
        if let Some(parent) = parent.or(next) {
            step.request_lock(get_directory_lock(parent), LockMode::Shared)?;
        }
        if parent.is_none() || parent == next {
            continue;
        }
        while let Some(ancestor) = next.filter(|&ancestor| walked.insert(ancestor)) {
            step.request_lock(get_directory_lock(ancestor), LockMode::Shared)?;
            next = records.get(&ancestor).map_or_else(|| get_parent(ancestor), get_new_parent);
        }
    }
    step.wait_for_locks().await.map(drop)
}

/// Returns once an evaluation has all its locks without waiting, so that no local call can invalidate it.
async fn evaluate_records(
    state: &NodeState,
    step: &mut JobStep,
    records: &[(Inode, DirectoryRecord)],
) -> Result<(TopologyChanges, Vec<DiscardedMove>), JobAborted> {
    loop {
        let (changes, discarded_moves) = state.topology.borrow_mut().evaluate_merge(records);
        let exclusive = changes.written.iter().map(|&inode| (get_directory_lock(inode), LockMode::Exclusive));
        let shared = changes.read.iter().map(|&inode| (get_directory_lock(inode), LockMode::Shared));
        exclusive.chain(shared).try_for_each(|(lock, mode)| step.request_lock(lock, mode))?;
        if !step.wait_for_locks().await? {
            return Ok((changes, discarded_moves));
        }
        probe!("namespace.topology_evaluated_again");
    }
}
