//! Steps 0 and 2 of a merge on the topology shard.

use std::mem;
use std::num::NonZeroU64;

use pandofs_crdt::{
    Change, ClaimChange, DirectoryChange, DirectoryRecord, DirectoryState, DiscardedMove, Inode, Location, Operation,
    PlacementChange, TopologyChanges, UnionChange,
};
use pandofs_runtime::codec::encode;
use pandofs_runtime::{HashMap, HashSet, probe};
use pandofs_store::{JobAborted, JobStep, LockMode, WriteBatch};
use pandofs_transport::ShardId;

use super::message::{DecodedCut, Message, Outbox, decode_messages};
use super::move_log::append_moves;
use crate::application::NodeState;
use crate::locks::{DIRECTORY_LOCK_KIND, get_creation_lock, get_directory_lock, get_token_lock};
use crate::retention::DisplacementLog;
use crate::rows::{Counts, HeaderDelta};
use crate::writes::{write_counts, write_directory, write_union};

fn list_changes(operations: &[Operation]) -> impl Iterator<Item = (&Operation, &DirectoryChange)> {
    operations.iter().filter_map(|operation| match &operation.change {
        Change::Directory(change) => Some((operation, change)),
        _ => None,
    })
}

pub(super) fn schedule_next_step(step: &mut JobStep) {
    step.send(ShardId::TOPOLOGY, encode(&Message::default()));
}

/// The directory records that a cut changes, all locked, and their effects.
#[derive(Default)]
pub(super) struct Draft {
    /// Sorted by inode.
    records: Vec<(Inode, DirectoryRecord)>,
    new_directories: Vec<Inode>,
    effects: (TopologyChanges, Vec<DiscardedMove>),
}

/// Sends the effects that the cut has unless a report changes them, which needs a race with the removal of a directory.
pub(super) async fn apply_operations(
    state: &NodeState,
    step: &mut JobStep,
    cut: DecodedCut,
) -> Result<Draft, JobAborted> {
    let (operations, mut outbox) = (cut.operations, Outbox::with_headers(state, ShardId::TOPOLOGY, cut.headers));
    let draft = draft_records(state, step, &operations).await?;
    let route = move || {
        for (operation, _) in list_changes(&operations).filter(|(_, change)| change.can_remove_last_token()) {
            outbox.add_announcement(operation.inode);
        }
        // A directory that the cut both creates and removes has no change of state, but needs its `Inactive` row.
        for &inode in &draft.new_directories {
            outbox.add_header_delta(inode, HeaderDelta::from_state(DirectoryState::Deleted));
        }
        replace_changes(&TopologyChanges::default(), &draft.effects.0, &mut outbox);
        (draft, outbox.encode_messages())
    };
    let (draft, messages) = step.run_computation(route).await?;
    step.send_all(messages);
    schedule_next_step(step);
    Ok(draft)
}

/// Sends what turns the effects of `sent` into those of `actual`. Both are relative to the committed state.
fn replace_changes(sent: &TopologyChanges, actual: &TopologyChanges, outbox: &mut Outbox) {
    let get_claim_inode = |change: &ClaimChange| change.get_claim().inode;
    for change in list_difference(&sent.claims, &actual.claims, get_claim_inode) {
        outbox.add_claim_change(match change.clone() {
            ClaimChange::Add(claim) => ClaimChange::Remove(claim),
            ClaimChange::Remove(claim) => ClaimChange::Add(claim),
        });
    }
    for change in list_difference(&actual.claims, &sent.claims, get_claim_inode) {
        outbox.add_claim_change(change.clone());
    }
    // Of two states for one header, the outbox keeps the later.
    for change in list_difference(&sent.states, &actual.states, |change| change.inode) {
        outbox.add_header_delta(change.inode, HeaderDelta::from_state(change.before));
    }
    for change in list_difference(&actual.states, &sent.states, |change| change.inode) {
        outbox.add_header_delta(change.inode, HeaderDelta::from_state(change.after));
    }
}

/// The elements of `left` that `right` lacks. `right` is sorted by inode.
fn list_difference<'a, T: PartialEq>(
    left: &'a [T],
    right: &[T],
    get_inode: fn(&T) -> Inode,
) -> impl Iterator<Item = &'a T> {
    debug_assert!(right.is_sorted_by_key(get_inode));
    left.iter().filter(move |&element| {
        let start = right.partition_point(|other| get_inode(other) < get_inode(element));
        !right[start..].iter().take_while(|other| get_inode(other) == get_inode(element)).any(|other| other == element)
    })
}

async fn draft_records(state: &NodeState, step: &mut JobStep, operations: &[Operation]) -> Result<Draft, JobAborted> {
    lock_expected_directories(state, step, operations).await?;
    let (mut records, mut new_directories) = (HashMap::default(), Vec::new());
    let mut displacements = DisplacementLog::default();
    for (operation, change) in list_changes(operations) {
        step.yield_if_due().await?;
        let record = records.entry(operation.inode).or_insert_with(|| load_record(state, operation.inode));
        new_directories.extend(record.placements.is_empty().then_some(operation.inode));
        displacements.observe_directory_change(record, operation, change);
        record.apply_change(operation.stamp.timestamp, change);
    }
    displacements.write_rows(step);
    let mut records = Vec::from_iter(records);
    records.sort_unstable_by_key(|&(inode, _)| inode);
    let effects = evaluate_records(state, step, &records).await?;
    Ok(Draft { records, new_directories, effects })
}

fn load_record(state: &NodeState, inode: Inode) -> DirectoryRecord {
    state.topology.borrow().get_record(inode).unwrap_or_default()
}

/// Records which partitions of the directories without a token have files, and corrects the effects that were sent.
async fn apply_reports(state: &NodeState, step: &mut JobStep, draft: &mut Draft) -> Result<(), JobAborted> {
    let messages: Vec<_> = decode_messages(mem::take(&mut step.messages)).collect();
    let reports =
        messages.iter().flat_map(|(sender, message)| message.reports.iter().map(move |each| (*sender, *each)));
    step.lock_all(reports.clone().map(|(_, (inode, _))| (get_directory_lock(inode), LockMode::Exclusive))).await?;
    let is_absent = |inode: &Inode| draft.records.binary_search_by_key(inode, |&(inode, _)| inode).is_err();
    let absent = HashSet::from_iter(reports.clone().map(|(_, (inode, _))| inode).filter(is_absent));
    draft.records.extend(absent.into_iter().map(|inode| (inode, load_record(state, inode))));
    draft.records.sort_by_key(|&(inode, _)| inode);
    let mut has_changed = false;
    for (sender, (directory, has_files)) in reports {
        step.yield_if_due().await?;
        let index = draft.records.binary_search_by_key(&directory, |&(inode, _)| inode).expect("the record is loaded");
        let record = &mut draft.records[index].1;
        let index = state.shards.list_partition_shards(directory, true).position(|shard| shard == sender);
        let bit = 1 << index.expect("a report comes from a partition");
        if record.tokens.is_empty() && has_files != (record.file_partitions & bit != 0) {
            record.file_partitions ^= bit;
            has_changed = true;
        }
    }
    if has_changed {
        probe!("namespace.topology_effects_corrected");
        let effects = evaluate_records(state, step, &draft.records).await?;
        let mut outbox = Outbox::new(state, ShardId::TOPOLOGY);
        replace_changes(&draft.effects.0, &effects.0, &mut outbox);
        step.send_all(outbox.encode_messages());
        draft.effects = effects;
    }
    Ok(())
}

/// Returns the new records of the directories that the next step splits.
pub(super) async fn write_records(
    state: &NodeState,
    step: &mut JobStep,
    mut draft: Draft,
) -> Result<HashMap<Inode, DirectoryRecord>, JobAborted> {
    apply_reports(state, step, &mut draft).await?;
    append_moves(step, mem::take(&mut draft.effects.1)).await?;
    let timestamp = step.generate_timestamp();
    for (inode, record) in &mut draft.records {
        step.yield_if_due().await?;
        state.prepare_directory(*inode, record, timestamp);
    }
    let (mut outbox, mut split_records) = (Outbox::new(state, ShardId::TOPOLOGY), HashMap::default());
    for UnionChange { inode, after, .. } in &draft.effects.0.unions {
        step.yield_if_due().await?;
        if outbox.add_union(*inode, after.as_deref()) {
            let index = draft.records.binary_search_by_key(inode, |&(inode, _)| inode);
            split_records.extend(index.map(|index| draft.records[index].clone()));
        }
    }
    step.send_all(outbox.encode_messages());
    let writes = step.run_computation(move || encode_draft(draft)).await?;
    step.write_all(writes);
    Ok(split_records)
}

fn encode_draft(Draft { records, new_directories, effects: (changes, _) }: Draft) -> WriteBatch {
    let mut writes = WriteBatch::default();
    for (inode, record) in records {
        write_directory(inode, &record, &mut |write| writes.push(write));
    }
    for UnionChange { inode, after, .. } in &changes.unions {
        write_union(ShardId::TOPOLOGY, *inode, after.as_deref(), &mut |write| writes.push(write));
    }
    write_counts(Counts::from_state_changes(new_directories.len(), &changes.states), &mut |write| writes.push(write));
    writes
}

/// Takes the locks that the evaluation needs unless it finds a cycle, so that it is seldom repeated. A wait lasts a whole
/// local call, so there is only one: the walks also follow the moves of the calls that are waited for.
async fn lock_expected_directories(
    state: &NodeState,
    step: &mut JobStep,
    operations: &[Operation],
) -> Result<(), JobAborted> {
    let get_parent = |inode| state.topology.borrow().get_parent(inode);
    let get_pending_parent = |step: &JobStep, lock| step.get_pending_value(lock).map(|parent| Inode(parent.get()));
    let (mut parents, mut ancestors) = (Vec::new(), Vec::new());
    for (&Operation { inode, .. }, change) in list_changes(operations) {
        step.yield_if_due().await?;
        let (lock, parent) = (get_directory_lock(inode), get_parent(inode));
        step.request_lock(lock, LockMode::Exclusive)?;
        if change.can_remove_last_token() {
            step.request_lock(get_token_lock(inode), LockMode::Exclusive)?;
        }
        let new_parent = change.placement.as_ref().map(|placement| placement.location.parent);
        parents.extend([parent, new_parent, get_pending_parent(step, lock)].into_iter().flatten());
        ancestors.extend(parent.and(new_parent).filter(|_| parent != new_parent));
    }
    for parent in parents {
        step.yield_if_due().await?;
        step.request_lock(get_token_lock(parent), LockMode::Shared)?;
    }
    let mut walked = HashSet::from_iter([Inode::ROOT]);
    while let Some(ancestor) = ancestors.pop() {
        if walked.insert(ancestor) {
            step.yield_if_due().await?;
            let lock = get_directory_lock(ancestor);
            step.request_lock(lock, LockMode::Shared)?;
            ancestors.extend(get_parent(ancestor).into_iter().chain(get_pending_parent(step, lock)));
        }
    }
    step.wait_for_locks().await.map(drop)
}

/// Returns once an evaluation has all its locks without waiting, so that no local call can invalidate it. The locks on
/// ancestors are then released: from now on, each local move checks its own path against the new parents.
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
        let tokens = changes.parents.iter().map(|&inode| (get_token_lock(inode), LockMode::Shared));
        let shared = changes.ancestors.iter().map(|&inode| (get_directory_lock(inode), LockMode::Shared));
        exclusive.chain(tokens).chain(shared).try_for_each(|(lock, mode)| step.request_lock(lock, mode))?;
        request_union_locks(state, step, &changes)?;
        if !step.wait_for_locks().await? {
            for PlacementChange { inode, location, .. } in &changes.placements {
                step.set_pending_value(get_directory_lock(*inode), NonZeroU64::new(location.parent.0));
            }
            step.release_shared_locks(DIRECTORY_LOCK_KIND)?;
            return Ok((changes, discarded_moves));
        }
        probe!("namespace.topology_evaluated_again");
    }
}

/// Excludes each local `mkdir` that would unite with a directory of `changes`: one of its name, in any member of its
/// parent's union, and any in a directory whose union changes.
fn request_union_locks(state: &NodeState, step: &mut JobStep, changes: &TopologyChanges) -> Result<(), JobAborted> {
    let topology = state.topology.borrow();
    let locations = changes.placements.iter().filter(|change| change.can_unite).map(|change| &change.location);
    let creations = locations.flat_map(|Location { parent, name }| {
        topology.get_members(parent).iter().map(|&member| get_creation_lock(member, name))
    });
    let tokens = changes.unions.iter().map(|change| get_token_lock(change.inode));
    creations.chain(tokens).try_for_each(|lock| step.request_lock(lock, LockMode::Exclusive))
}
