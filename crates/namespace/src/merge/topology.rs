//! The steps of a merge on the topology shard.
//!
//! The event loop only publishes locks. Computations on the [copy for jobs](crate::topology_worker) do the rest, on other threads unless the
//! cut is small. The topology itself changes once, when the rows commit.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;

use pandofs_crdt::{
    Change, ClaimChange, DirectoryChange, DirectoryRecord, DirectoryState, Inode, MergeEffects, Operation,
    PREFETCH_COUNT, PathChange, RecordUpdate, Relocation, Timestamp, Topology, UnionChange,
};
use pandofs_runtime::codec::encode;
use pandofs_runtime::{HashMap, HashSet, probe};
use pandofs_store::{JobAborted, JobStep, LockMode, LockSet, RemoteOperations, WriteBatch};
use pandofs_transport::ShardId;

use super::evaluation::Evaluation;
use super::exposure::OperationContexts;
use super::message::{DecodedCut, Message, Outbox, decode_messages};
use super::move_log::append_moves;
use super::undone_moves::list_reports;
use crate::application::{MAX_UNPRUNED_PLACEMENTS, NodeState};
use crate::collection::directories::Collection;
use crate::locks::get_directory_lock;
use crate::rows::{Counts, HeaderDelta};
use crate::topology_worker::JobTopology;
use crate::writes::{write_counts, write_directory, write_union};

fn list_changes(operations: &[Operation]) -> impl Iterator<Item = (&Operation, &DirectoryChange)> {
    operations.iter().filter_map(|operation| match &operation.change {
        Change::Directory(change) => Some((operation, change)),
        _ => None,
    })
}

pub(super) async fn purge_directories(
    state: &NodeState,
    step: &mut JobStep,
    collection: &mut Collection,
) -> Result<(), JobAborted> {
    for (shard, purged) in collection.purge_records(state, step).await? {
        step.send(shard, encode(&Message { purged, ..Message::default() }));
    }
    Ok(())
}

pub(super) fn schedule_next_step(step: &mut JobStep) {
    step.send(ShardId::TOPOLOGY, encode(&Message::default()));
}

/// The part of step 0 that depends on no state.
#[derive(Default)]
pub(super) struct Plan {
    /// Its operations are sorted by inode, and for each in causal order.
    cut: DecodedCut,
    /// Sorted.
    inodes: Arc<[Inode]>,
    locks: LockSet,
}

impl Plan {
    pub fn new(items: &[RemoteOperations]) -> Result<Self, JobAborted> {
        let mut cut = DecodedCut::new(items)?;
        cut.operations.sort_by_cached_key(|operation| operation.inode);
        let mut inodes = Vec::from_iter(list_changes(&cut.operations).map(|(operation, _)| operation.inode));
        inodes.dedup();
        Ok(Self { locks: create_directory_locks(&inodes), cut, inodes: inodes.into() })
    }

    pub fn list_directories(&self) -> Arc<[Inode]> {
        self.inodes.clone()
    }
}

/// The directory records that a cut changes, all locked, and their effects.
#[derive(Default)]
pub(super) struct Draft {
    /// Sorted by inode.
    updates: Vec<RecordUpdate>,
    effects: MergeEffects,
    pub races: Races,
}

/// What step 1 needs of the operations to check them for [exposure](super::exposure).
#[derive(Default)]
pub(super) struct Races {
    pub lost_moves: Vec<Relocation>,
    /// The departures, and the placements that have made another lose or have lost.
    pub path_changes: Vec<PathChange>,
    /// The reports of undone moves, each with the parent in which its site shows the directory.
    pub reports: Vec<(PathChange, Inode)>,
    /// Step 1 finds them: see [`super::undone_moves`].
    pub restorations: Vec<Relocation>,
}

impl Draft {
    pub fn get_cycle_relocations(&self) -> &[Relocation] {
        &self.effects.relocations
    }

    pub fn list_relocations(&self) -> impl Iterator<Item = &Relocation> {
        self.races.lost_moves.iter().chain(&self.effects.relocations).chain(&self.races.restorations)
    }

    pub fn get_effects(&self) -> &MergeEffects {
        &self.effects
    }

    /// Whether the record of `inode` has a placement by the operation at `timestamp`, once the draft is applied to `topology`.
    pub fn has_placement(&self, topology: &Topology, inode: Inode, timestamp: Timestamp) -> bool {
        let has_placement = |record: &DirectoryRecord| {
            record.placements.iter().any(|each| each.timestamp.get_operation_timestamp() == timestamp)
        };
        match self.find_index(inode) {
            Some(index) => has_placement(&self.updates[index].record),
            None => topology.get_record(inode).as_ref().is_some_and(has_placement),
        }
    }

    /// The parent of `inode` once the draft is applied to the committed `topology`.
    pub fn get_merged_parent(&self, topology: &Topology, inode: Inode) -> Option<Inode> {
        let parents = &self.effects.parents;
        match (parents.binary_search_by_key(&inode, |(inode, _)| *inode), self.find_index(inode)) {
            (Ok(index), _) => Some(parents[index].1),
            (Err(_), Some(index)) => Some(self.updates[index].record.placements.last()?.location.parent),
            (Err(_), None) => topology.get_parent(inode),
        }
    }

    /// [`Self::get_merged_parent`] of each directory that the draft changes or reaches.
    pub fn list_merged_parents(&self) -> impl Iterator<Item = (Inode, Inode)> {
        let parents = &self.effects.parents;
        let is_reached = |inode| parents.binary_search_by_key(&inode, |(inode, _)| *inode).is_ok();
        let others = self.updates.iter().filter(move |update| !is_reached(update.inode));
        let others = others.filter_map(|update| Some((update.inode, update.record.placements.last()?.location.parent)));
        others.chain(parents.iter().copied())
    }

    pub fn is_empty(&self) -> bool {
        self.updates.is_empty()
    }

    /// Whether the cut creates the directory `inode`.
    pub fn is_new(&self, inode: Inode) -> bool {
        self.find_index(inode).is_some_and(|index| self.updates[index].is_new())
    }

    fn find_index(&self, inode: Inode) -> Option<usize> {
        self.updates.binary_search_by_key(&inode, |update| update.inode).ok()
    }

    fn get_record(&mut self, inode: Inode) -> &mut DirectoryRecord {
        let index = self.find_index(inode).expect("the record is loaded");
        &mut self.updates[index].record
    }
}

fn create_directory_locks(inodes: &[Inode]) -> LockSet {
    inodes.iter().map(|&inode| (get_directory_lock(inode), LockMode::Exclusive)).collect()
}

/// The job must hold the directory locks of `inodes`.
fn read_records(topology: &Topology, inodes: &[Inode]) -> Vec<RecordUpdate> {
    let mut updates = Vec::with_capacity(inodes.len());
    for inodes in inodes.chunks(PREFETCH_COUNT) {
        topology.prefetch_records(inodes);
        updates.extend(
            inodes.iter().map(|&inode| RecordUpdate::new(inode, topology.get_record(inode).unwrap_or_default())),
        );
    }
    updates
}

/// Sends the effects that the cut has unless a report changes them, which needs a race with the removal of a directory.
pub(super) async fn apply_operations(state: &NodeState, step: &mut JobStep, plan: Plan) -> Result<Draft, JobAborted> {
    let Plan { cut: DecodedCut { operations, headers, contexts }, inodes, locks } = plan;
    let mut outbox = Outbox::with_headers(state, ShardId::TOPOLOGY, headers);
    step.lock_set(locks).await?;
    let apply = move |copy: &mut JobTopology| {
        let mut races = Races { reports: list_reports(&operations, &contexts), ..Races::default() };
        let updates =
            apply_changes(read_records(&copy.topology, &inodes), &operations, &contexts, &mut races, &mut outbox);
        (Evaluation::new(updates), races, outbox)
    };
    let (evaluation, races, mut outbox) = state.topology_worker.run_computation(step, apply).await?;
    let batch = evaluation.run(state, step).await?;
    let route = move || {
        let (updates, effects) = batch.collect_effects();
        replace_changes(&MergeEffects::default(), &effects, &mut outbox);
        (Draft { updates, effects, races }, outbox.encode_messages())
    };
    let (draft, messages) = step.run_computation(route).await?;
    step.send_all(messages);
    schedule_next_step(step);
    Ok(draft)
}

/// `operations` are in the order of `updates`.
fn apply_changes(
    mut updates: Vec<RecordUpdate>,
    operations: &[Operation],
    contexts: &OperationContexts,
    races: &mut Races,
    outbox: &mut Outbox,
) -> Vec<RecordUpdate> {
    let mut changes = list_changes(operations).peekable();
    for update in &mut updates {
        while let Some((operation, change)) = changes.next_if(|(operation, _)| operation.inode == update.inode) {
            let (inode, timestamp) = (update.inode, operation.stamp.timestamp);
            let (context, lost_count) = (contexts.get(&(inode, timestamp)), races.lost_moves.len());
            update.record.merge_change(inode, timestamp, change, context, &mut races.lost_moves);
            let create_race =
                || PathChange { directory: inode, former_parent: None, timestamp, context: context.cloned() };
            let change_count = races.path_changes.len();
            races
                .path_changes
                .extend(context.into_iter().flat_map(|each| PathChange::list_from_operation(operation, each)));
            if races.path_changes.len() == change_count && races.lost_moves.len() > lost_count {
                races.path_changes.push(create_race());
            }
            if change.can_remove_last_token() {
                outbox.add_announcement(update.inode);
            }
        }
        // A directory that the cut both creates and removes has no change of state, but needs its `Inactive` row.
        if update.is_new() {
            outbox.add_header_delta(update.inode, HeaderDelta::from_state(DirectoryState::Deleted));
        }
    }
    updates
}

/// Sends what turns the effects of `sent` into those of `actual`. Both are relative to the committed state.
fn replace_changes(sent: &MergeEffects, actual: &MergeEffects, outbox: &mut Outbox) {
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

/// Step 1, during which the other shards assign names. Step 2 writes a record again if a report changes it.
pub(super) async fn write_records(
    state: &NodeState,
    step: &mut JobStep,
    mut draft: Draft,
) -> Result<Draft, JobAborted> {
    let timestamp = step.generate_timestamp();
    let horizon = state.get_stable_timestamps(ShardId::TOPOLOGY).horizon;
    let encode_records = move |copy: &mut JobTopology| {
        let mut writes = WriteBatch::default();
        for RecordUpdate { inode, record, .. } in &mut draft.updates {
            record.changed_at = timestamp;
            if record.placements.len() > MAX_UNPRUNED_PLACEMENTS {
                copy.topology.prune_placements(*inode, record, horizon);
            }
            write_directory(*inode, record, &mut |write| writes.push(write));
        }
        (draft, writes)
    };
    let (draft, writes) = state.topology_worker.run_computation(step, encode_records).await?;
    step.write_all(writes);
    Ok(draft)
}

/// Records which partitions of the directories without a token have files, and corrects the effects that were sent.
async fn apply_reports(state: &NodeState, step: &mut JobStep, draft: &mut Draft) -> Result<(), JobAborted> {
    let messages: Vec<_> = decode_messages(mem::take(&mut step.messages)).collect();
    let reports =
        messages.iter().flat_map(|(sender, message)| message.reports.iter().map(move |each| (*sender, *each)));
    let reported = reports.clone().map(|(_, (inode, _))| inode);
    let mut rewritten = BTreeSet::from_iter(reported.filter(|&inode| draft.find_index(inode).is_none()));
    if !rewritten.is_empty() {
        let absent = Vec::from_iter(rewritten.iter().copied());
        step.lock_set(create_directory_locks(&absent)).await?;
        draft.updates.extend(
            state.topology_worker.run_computation(step, move |copy| read_records(&copy.topology, &absent)).await?,
        );
        draft.updates.sort_by_key(|update| update.inode);
    }
    let mut has_changed = false;
    for (sender, (directory, has_files)) in reports {
        step.yield_if_due().await?;
        let record = draft.get_record(directory);
        let index = state.shards.list_partition_shards(directory, true).position(|shard| shard == sender);
        let bit = 1 << index.expect("a report comes from a partition");
        if record.tokens.is_empty() && has_files != (record.file_partitions & bit != 0) {
            record.file_partitions ^= bit;
            has_changed = true;
            rewritten.insert(directory);
        }
    }
    if has_changed {
        correct_effects(state, step, draft).await?;
    }
    for inode in rewritten {
        step.yield_if_due().await?;
        let record = draft.get_record(inode);
        state.prepare_directory(inode, record, step.generate_timestamp());
        write_directory(inode, record, &mut |write| step.write(write));
    }
    Ok(())
}

async fn correct_effects(state: &NodeState, step: &mut JobStep, draft: &mut Draft) -> Result<(), JobAborted> {
    probe!("namespace.topology_effects_corrected");
    let (Draft { updates, effects: sent, .. }, mut outbox) = (mem::take(draft), Outbox::new(state, ShardId::TOPOLOGY));
    let batch = step.run_computation(|| Evaluation::new(updates)).await?.run(state, step).await?;
    let route = move || {
        let (updates, effects) = batch.collect_effects();
        replace_changes(&sent, &effects, &mut outbox);
        (updates, effects, outbox.encode_messages())
    };
    let messages;
    (draft.updates, draft.effects, messages) = step.run_computation(route).await?;
    step.send_all(messages);
    Ok(())
}

/// The directories that step 3 splits.
#[derive(Default)]
pub(super) struct Splits {
    pub members: HashSet<Inode>,
    /// The records that the merge writes of those.
    pub records: HashMap<Inode, DirectoryRecord>,
}

/// Step 2.
pub(super) async fn finish_draft(
    state: &NodeState,
    step: &mut JobStep,
    mut draft: Draft,
) -> Result<Splits, JobAborted> {
    apply_reports(state, step, &mut draft).await?;
    append_moves(step, mem::take(&mut draft.effects.discarded_moves)).await?;
    let (mut outbox, mut splits) = (Outbox::new(state, ShardId::TOPOLOGY), Splits::default());
    for &UnionChange { inode, ref after, .. } in &draft.effects.unions {
        step.yield_if_due().await?;
        write_union(ShardId::TOPOLOGY, inode, after.as_deref(), &mut |write| step.write(write));
        if outbox.add_union(inode, after.as_deref()) {
            splits.members.insert(inode);
            splits.records.extend(draft.find_index(inode).map(|index| (inode, draft.updates[index].record.clone())));
        }
    }
    step.send_all(outbox.encode_messages());
    let new_record_count = draft.updates.iter().filter(|update| update.is_new()).count();
    write_counts(Counts::from_state_changes(new_record_count, &draft.effects.states), &mut |write| step.write(write));
    step.drop_in_background(draft);
    Ok(splits)
}
