//! Steps 0 to 2 of a merge on the topology shard.

use pandofs_crdt::{
    Change, DirectoryChange, DirectoryRecord, DirectoryState, DiscardedMove, Inode, Operation, TopologyChanges,
};
use pandofs_runtime::{HashMap, HashSet, probe};
use pandofs_store::{JobAborted, JobStep, LockMode};

use super::message::{Outbox, take_messages};
use super::move_log::append_moves;
use crate::application::NodeState;
use crate::locks::{get_directory_lock, get_token_lock};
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

/// The directory records that a cut changes, all locked, and their effects.
#[derive(Default)]
pub(super) struct Draft {
    /// Sorted by inode.
    records: Vec<(Inode, DirectoryRecord)>,
    new_directories: Vec<Inode>,
    effects: (TopologyChanges, Vec<DiscardedMove>),
}

/// Runs while the data shards update their entries. Their reports seldom change the result.
pub(super) async fn draft_records(
    state: &NodeState,
    step: &mut JobStep,
    operations: &[Operation],
) -> Result<Draft, JobAborted> {
    for (operation, _) in list_changes(operations) {
        step.yield_if_due().await?;
        step.request_lock(get_directory_lock(operation.inode), LockMode::Exclusive)?;
    }
    step.wait_for_locks().await?;
    let (mut records, mut new_directories) = (HashMap::default(), Vec::new());
    for (operation, change) in list_changes(operations) {
        step.yield_if_due().await?;
        let record = records.entry(operation.inode).or_insert_with(|| load_record(state, operation.inode));
        new_directories.extend(record.placements.is_empty().then_some(operation.inode));
        record.apply_change(operation.stamp.timestamp, change);
    }
    lock_ancestors(state, step, &records).await?;
    let mut records = Vec::from_iter(records);
    records.sort_unstable_by_key(|&(inode, _)| inode);
    let effects = evaluate_records(state, step, &records).await?;
    Ok(Draft { records, new_directories, effects })
}

fn load_record(state: &NodeState, inode: Inode) -> DirectoryRecord {
    state.topology.borrow().get_record(inode).unwrap_or_default()
}

/// Records which partitions of the directories without a token have files.
async fn apply_reports(state: &NodeState, step: &mut JobStep, draft: &mut Draft) -> Result<(), JobAborted> {
    let mut has_changed = false;
    for (sender, message) in take_messages(step) {
        for (directory, has_files) in message.reports {
            step.lock(get_directory_lock(directory), LockMode::Exclusive).await?;
            let index = draft.records.binary_search_by_key(&directory, |&(inode, _)| inode).unwrap_or_else(|index| {
                draft.records.insert(index, (directory, load_record(state, directory)));
                index
            });
            let record = &mut draft.records[index].1;
            let index = state.shards.list_partition_shards(directory, true).position(|shard| shard == sender);
            let bit = 1 << index.expect("a report comes from a partition");
            if record.tokens.is_empty() && has_files != (record.file_partitions & bit != 0) {
                record.file_partitions ^= bit;
                has_changed = true;
            }
        }
    }
    if has_changed {
        draft.effects = evaluate_records(state, step, &draft.records).await?;
    }
    Ok(())
}

pub(super) async fn write_records(
    state: &NodeState,
    step: &mut JobStep,
    mut draft: Draft,
    outbox: &mut Outbox<'_>,
) -> Result<(), JobAborted> {
    apply_reports(state, step, &mut draft).await?;
    let Draft { records, mut new_directories, effects: (changes, discarded_moves) } = draft;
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
    for (inode, _) in records.iter().filter(|(_, record)| record.tokens.is_empty()) {
        step.request_lock(get_token_lock(*inode), LockMode::Exclusive)?;
    }
    step.wait_for_locks().await?;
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
