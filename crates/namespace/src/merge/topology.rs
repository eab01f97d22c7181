//! The steps of a merge on the topology shard.
//!
//! The event loop only publishes locks. Computations on the [copy for jobs](crate::topology_worker) do the rest, on other threads unless the
//! cut is small. Only the search for dependent records is serial. Ranges of inodes are decoded, applied and routed side by side.
//! The topology itself changes once, when the rows commit.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;
use std::{iter, mem};

use bytes::Bytes;
use pandofs_crdt::{
    Change, ClaimChange, DirectoryChange, DirectoryRecord, DirectoryState, Inode, MergeEffects, Operation,
    PREFETCH_COUNT, PathChange, RecordUpdate, Relocation, Timestamp, Topology, UnionChange,
};
use pandofs_runtime::{HashMap, HashSet, count, probe};
use pandofs_store::{ComputePool, JobAborted, JobStep, LockMode, LockSet, RemoteOperations, WriteBatch};
use pandofs_transport::ShardId;

use super::evaluation::{Evaluation, acquire_exclusions, create_exclusions};
use super::exposure::OperationContexts;
use super::message::{DecodedCut, Message, Outbox, decode_messages};
use super::move_log::append_moves;
use super::undone_moves::list_reports;
use crate::application::{MAX_UNPRUNED_PLACEMENTS, NodeState};
use crate::collection::directories::Collection;
use crate::locks::get_directory_lock;
use crate::rows::{Counts, HeaderDelta};
use crate::stream::peek_inode;
use crate::writes::{write_counts, write_directory, write_union};

/// A topology node should have this many cores beside those of its event loop and its log.
const MAX_PART_COUNT: usize = 6;
/// A cut gets this many parts for each [`crate::NamespaceOptions::max_inline_regrouping_count`] operations.
const PARTS_PER_VISIT_LIMIT: usize = 4;
const SAMPLE_COUNT: usize = 512;

type InodeRange = (Bound<Inode>, Bound<Inode>);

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
        step.send(shard, Message { purged, ..Message::default() }.encode());
    }
    Ok(())
}

pub(super) fn schedule_next_step(step: &mut JobStep) {
    step.send(ShardId::TOPOLOGY, Message::default().encode());
}

/// The part of step 0 that depends on no state.
#[derive(Default)]
pub(super) struct Plan {
    /// For ascending ranges of inodes. The operations of each are sorted by inode, and for each in causal order.
    parts: Vec<(InodeRange, DecodedCut)>,
    /// Sorted.
    inodes: Arc<[Inode]>,
    locks: LockSet,
}

impl Plan {
    pub async fn create(
        state: &NodeState,
        items: Vec<RemoteOperations>,
        pool: &ComputePool,
    ) -> Result<Self, JobAborted> {
        let (ranges, items) = (divide_inodes(state, &items), Arc::new(items));
        let is_divided = ranges.len() > 1;
        let computations = ranges.into_iter().map(Some).chain(is_divided.then_some(None)).map(|range| {
            let items = items.clone();
            move || {
                let mut plan = if range.is_none() || !is_divided { Self::from_inodes(&items) } else { Self::default() };
                if let Some(range) = range {
                    let mut part = DecodedCut::new(items.iter().filter(|item| range.contains(&get_inode(item))))?;
                    part.operations.sort_by_cached_key(|operation| operation.inode);
                    plan.parts.push((range, part));
                }
                Ok(plan)
            }
        });
        let computations = Vec::from_iter(computations);
        // The last worker thread frees them.
        drop(items);
        let mut plans =
            pool.run_computations(computations).await.into_iter().collect::<Result<Vec<_>, JobAborted>>()?;
        let parts = plans.iter_mut().flat_map(|plan| mem::take(&mut plan.parts)).collect();
        Ok(Self { parts, ..plans.pop().expect("there is a range") })
    }

    fn from_inodes(items: &[RemoteOperations]) -> Self {
        let mut inodes = Vec::from_iter(items.iter().map(get_inode));
        inodes.sort_unstable();
        inodes.dedup();
        Self { parts: Vec::new(), locks: create_directory_locks(&inodes), inodes: inodes.into() }
    }

    pub fn list_directories(&self) -> Arc<[Inode]> {
        self.inodes.clone()
    }
}

/// The decoding of an invalid item fails in any part.
fn get_inode(item: &RemoteOperations) -> Inode {
    peek_inode(item).unwrap_or_default()
}

/// Ranges that cover all inodes, and have about equally many `items`.
fn divide_inodes(state: &NodeState, items: &[RemoteOperations]) -> Vec<InodeRange> {
    let part_count =
        (PARTS_PER_VISIT_LIMIT * items.len() / state.get_max_inline_regrouping_count()).clamp(1, MAX_PART_COUNT);
    let sampled = items.iter().step_by(1 + items.len() / SAMPLE_COUNT).take_while(|_| part_count > 1);
    let mut samples = Vec::from_iter(sampled.map(get_inode));
    samples.sort_unstable();
    let limits = (1..part_count).map(|index| samples[index * samples.len() / part_count]);
    let starts = iter::once(Bound::Unbounded).chain(limits.clone().map(Bound::Included));
    starts.zip(limits.map(Bound::Excluded).chain([Bound::Unbounded])).collect()
}

/// The directory records that a cut changes, all locked, and their effects.
#[derive(Default)]
pub(super) struct Draft {
    /// Sorted by inode.
    updates: Vec<RecordUpdate>,
    /// Those of the dependent records.
    effects: MergeEffects,
    pub races: Races,
    /// The encoded `updates`, for step 1.
    rows: WriteBatch,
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

impl Races {
    fn append(&mut self, other: Self) {
        self.lost_moves.extend(other.lost_moves);
        self.path_changes.extend(other.path_changes);
        self.reports.extend(other.reports);
    }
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

    /// The `mkdir` of `inode`, if the cut changes its record.
    pub fn find_creation(&self, inode: Inode) -> Option<Timestamp> {
        Some(self.updates[self.find_index(inode)?].record.placements.last()?.creation?.timestamp)
    }

    /// Sends the effects on the directories of `range`.
    fn route_effects(&self, range: InodeRange, mut outbox: Outbox) -> Vec<(ShardId, Bytes)> {
        let (updates, MergeEffects { claims, states, .. }) =
            (select_range(&self.updates, range, |each| each.inode), &self.effects);
        let claims = select_range(claims, range, |change| change.get_claim().inode).iter().cloned();
        claims
            .chain(updates.iter().flat_map(RecordUpdate::list_claim_changes))
            .for_each(|each| outbox.add_claim_change(each));
        let states = select_range(states, range, |change| change.inode).iter().copied();
        for change in states.chain(updates.iter().filter_map(RecordUpdate::find_state_change)) {
            outbox.add_header_delta(change.inode, HeaderDelta::from_state(change.after));
        }
        outbox.encode_messages()
    }

    fn encode_records(&self, range: InodeRange, topology: &Topology, horizon: u64) -> WriteBatch {
        let mut writes = WriteBatch::default();
        for RecordUpdate { inode, record, .. } in select_range(&self.updates, range, |update| update.inode) {
            let mut record = Cow::Borrowed(record);
            if record.placements.len() > MAX_UNPRUNED_PLACEMENTS {
                topology.prune_placements(*inode, record.to_mut(), horizon);
            }
            write_directory(*inode, &record, &mut |write| writes.push(write));
        }
        writes
    }

    /// Step 1, during which the other shards assign names. Step 2 writes a record again if a report changes it.
    /// Returns the rows.
    pub fn write_records(&mut self, step: &mut JobStep) -> WriteBatch {
        step.write_all(self.rows.clone());
        mem::take(&mut self.rows)
    }

    fn find_index(&self, inode: Inode) -> Option<usize> {
        self.updates.binary_search_by_key(&inode, |update| update.inode).ok()
    }

    fn get_record(&mut self, inode: Inode) -> &mut DirectoryRecord {
        let index = self.find_index(inode).expect("the record is loaded");
        &mut self.updates[index].record
    }
}

/// `elements` are sorted by inode.
fn select_range<T>(elements: &[T], (start, end): InodeRange, get_inode: fn(&T) -> Inode) -> &[T] {
    let start = elements.partition_point(|each| !(start, Bound::Unbounded).contains(&get_inode(each)));
    &elements[start..elements.partition_point(|each| (Bound::Unbounded, end).contains(&get_inode(each)))]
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
    step.lock_set(plan.locks).await?;
    let mut take_time = state.topology_worker.start_timer();
    let changed_at = step.generate_timestamp();
    let readers =
        plan.parts.into_iter().map(|(range, DecodedCut { operations, headers, contexts, contextless_changes, .. })| {
            let mut outbox = Outbox::with_headers(state, ShardId::TOPOLOGY, headers);
            move |topology: &Topology| {
                let mut races = Races {
                    reports: list_reports(&operations, &contexts),
                    path_changes: contextless_changes,
                    ..Races::default()
                };
                let mut inodes = Vec::from_iter(list_changes(&operations).map(|(operation, _)| operation.inode));
                inodes.dedup();
                let mut updates =
                    apply_changes(read_records(topology, &inodes), &operations, &contexts, &mut races, &mut outbox);
                updates.iter_mut().for_each(|update| update.record.changed_at = changed_at);
                (create_exclusions(&updates), (updates, (races, (range, outbox))))
            }
        });
    let outputs = state.topology_worker.run_readers(step, Vec::from_iter(readers)).await?;
    let (exclusions, (parts, (races, outboxes))): (_, (Vec<Vec<_>>, (Vec<_>, Vec<_>))) = outputs.into_iter().unzip();
    count!("merges.topology_phases.apply_us", time: take_time());
    acquire_exclusions(state, step, exclusions).await?;
    count!("merges.topology_phases.exclude_us", time: take_time());
    let (updates, effects) = Evaluation::new(parts).run(state, step).await?.finish();
    count!("merges.topology_phases.evaluate_us", time: take_time());

    let draft = Arc::new(Draft { updates, effects, ..Draft::default() });
    let horizon = state.get_stable_timestamps(ShardId::TOPOLOGY).horizon;
    let readers = outboxes.into_iter().map(|(range, outbox)| {
        let draft = draft.clone();
        move |topology: &Topology| (draft.route_effects(range, outbox), draft.encode_records(range, topology, horizon))
    });
    let outputs = state.topology_worker.run_readers(step, Vec::from_iter(readers)).await?;
    let mut draft = Arc::into_inner(draft).expect("the computations have ended");
    for ((messages, rows), races) in outputs.into_iter().zip(races) {
        step.send_all(messages);
        draft.rows.append(rows);
        draft.races.append(races);
    }
    count!("merges.topology_phases.route_us", time: take_time());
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
            let create_race = || PathChange {
                directory: inode,
                former_parent: None,
                timestamp,
                context: Some(context.cloned().unwrap_or_default()),
            };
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
            state.topology_worker.run_computation(step, move |copy| read_records(copy.topology, &absent)).await?,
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
    let (Draft { updates, effects: mut sent, .. }, mut outbox) =
        (mem::take(draft), Outbox::new(state, ShardId::TOPOLOGY));
    let list_sent = move || {
        sent.add_independent_effects(&updates);
        (create_exclusions(&updates), updates, sent)
    };
    let (exclusions, updates, sent) = step.run_computation(list_sent).await?;
    acquire_exclusions(state, step, vec![exclusions]).await?;
    let (updates, effects) = Evaluation::new(vec![updates]).run(state, step).await?.finish();
    let route = move || {
        let mut actual =
            MergeEffects { claims: effects.claims.clone(), states: effects.states.clone(), ..MergeEffects::default() };
        actual.add_independent_effects(&updates);
        replace_changes(&sent, &actual, &mut outbox);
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
    draft.effects.states.extend(draft.updates.iter().filter_map(RecordUpdate::find_state_change));
    write_counts(Counts::from_state_changes(new_record_count, &draft.effects.states), &mut |write| step.write(write));
    step.drop_in_background(draft);
    Ok(splits)
}
