//! Step 0 of a merge on a data shard. Each file record is locked, read and written once, whatever its operation count.
//!
//! A file is purged only when nothing can revive it, but an open handle can still change it. Such an
//! operation is ignored where the record is purged, and has no visible effect where it is not.

use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use pandofs_crdt::{
    AccessRegister, Change, ClaimChange, DiscardedMove, FileChange, FileRecord, Inode, Operation, PathChange,
    PinTarget, diff_claims,
};
use pandofs_runtime::hash::mix_bits;
use pandofs_storage::KeyRange;
use pandofs_store::{
    ComputePool, JobAborted, JobStep, LockId, LockMode, LockSet, RemoteOperations, Row, Speculation, WriteBatch,
};
use pandofs_transport::ShardId;

use super::NotPrefetched;
use super::exposure::{FileRelocations, OperationContexts};
use super::file_drafts::Drafts;
use super::inherited_access::merge_inherited_access;
use super::message::{DecodedCut, HeaderDeltas, Outbox};
use super::move_log::{append_moves, describe_conflict_copy};
use crate::application::NodeState;
use crate::file::{RangeSource, RowSource, load_partial_record};
use crate::lineage::Lineage;
use crate::locks::get_file_lock;
use crate::overflow::Selection;
use crate::rows::RowKey;
use crate::snapshots::former_names::TrackedState;
use crate::stream::peek_inode;
use crate::touches::{TouchAnnotations, TouchLog};
use crate::writes::{FileSummary, FileTotals, write_file};

pub(super) async fn plan_operations(items: Vec<RemoteOperations>, pool: &ComputePool) -> Result<Vec<Plan>, JobAborted> {
    let parts = split_by_record(items, pool.get_part_count()).into_iter().map(|items| move || Plan::new(items));
    pool.run_computations(parts).await.into_iter().collect()
}

/// Runs on one thread at a time.
pub(super) async fn draft_plans(
    state: &NodeState,
    shard: ShardId,
    plans: &mut Vec<Plan>,
    speculation: Speculation,
    pool: &ComputePool,
) {
    let horizon = state.get_stable_timestamps(shard).horizon;
    let parts = Vec::from_iter(mem::take(plans).into_iter().map(|plan| (plan.create_relocations(state, shard), plan)));
    let draft_plan = move |(relocations, mut plan): (FileRelocations, Plan)| {
        let create_output = || Output::new(speculation.get_timestamp(), horizon, relocations.clone());
        plan.drafts = Drafts::create(&plan.operations, create_output, &speculation);
        Plan { draft_relocations: Some(relocations), ..plan }
    };
    *plans = pool.run_computations([move || parts.into_iter().map(draft_plan).collect()]).await.remove(0);
}

/// Leaves each plan with its valid drafts, and with the operations on all other records. The job must hold the locks of all.
async fn validate_drafts(
    step: &mut JobStep,
    mut parts: Vec<(Plan, FileRelocations)>,
) -> Result<Vec<(Plan, FileRelocations)>, JobAborted> {
    let released = step.take_released_locks().map(Arc::new);
    for (plan, relocations) in &mut parts {
        if released.is_none() || plan.draft_relocations.take().is_none_or(|each| !each.has_same_state(relocations)) {
            step.drop_in_background(mem::take(&mut plan.drafts));
        }
    }
    let Some(released) = released.filter(|_| parts.iter().any(|(plan, _)| !plan.drafts.is_empty())) else {
        return Ok(parts);
    };
    let validations = parts.into_iter().map(|(mut plan, relocations)| {
        let released = released.clone();
        move || {
            plan.drafts.validate(&released, &mut plan.operations);
            (Plan { keys: list_keys(&plan.operations), ..plan }, relocations)
        }
    });
    step.run_computations(validations).await
}

/// Returns the writes of the step, because a later one can restrict a file.
pub(super) async fn apply_plans(
    state: &NodeState,
    shard: ShardId,
    step: &mut JobStep,
    mut plans: Vec<Plan>,
) -> Result<WriteBatch, JobAborted> {
    step.lock_sets(plans.iter_mut().map(|plan| mem::take(&mut plan.locks))).await?;
    let narrowings = Vec::from_iter(plans.iter_mut().flat_map(|plan| mem::take(&mut plan.narrowings)));
    let touch_annotations =
        TouchAnnotations::combine(state, plans.iter_mut().map(|plan| mem::take(&mut plan.touch_annotations)));
    let (timestamp, horizon) = (step.generate_timestamp(), state.get_stable_timestamps(shard).horizon);
    let relocations = Vec::from_iter(plans.iter().map(|plan| plan.create_relocations(state, shard)));
    let parts = validate_drafts(step, plans.into_iter().zip(relocations).collect()).await?;
    let parts = parts.into_iter().map(|(Plan { operations, keys, headers, drafts, .. }, relocations)| {
        let (mut outbox, mut output) =
            (Outbox::with_headers(state, shard, headers), Output::new(timestamp, horizon, relocations));
        (keys, move |values| {
            let send = &mut |change| outbox.add_claim_change(change);
            let (deferred, drafted) = (output.apply_prefetched(&operations, values, send), drafts.into_outputs(send));
            (deferred, output, drafted, outbox.encode_messages())
        })
    });
    let (mut outbox, mut discarded_moves) = (Outbox::new(state, shard), Vec::new());
    let (mut writes, mut inherited_access) = (WriteBatch::default(), Vec::new());
    if !narrowings.is_empty() {
        outbox.get_message(ShardId::TOPOLOGY).narrowings = narrowings;
    }
    let mut outputs = Vec::new();
    for (deferred, mut output, drafted, messages) in step.compute_from_rows(parts).await? {
        for operations in group_by_record(&deferred) {
            step.yield_if_due().await?;
            let load = || load_record(operations, &mut step.get_table());
            let Ok(stored) = if needs_read(operations) { load() } else { Ok(None) };
            output.apply_record(stored, operations, &mut |change| outbox.add_claim_change(change));
        }
        step.send_all(messages);
        outputs.extend(drafted.into_iter().chain([output]));
    }
    for mut output in outputs {
        step.yield_if_slice_ended().await?;
        step.lock_all(output.changed_copies.into_iter().map(|copy| (get_file_lock(copy), LockMode::Exclusive))).await?;
        output.totals.write_rows(&mut |write| output.writes.push(write));
        writes.append(output.writes);
        for (owner, copy) in output.pinned_copies {
            Lineage::inherit_row(owner, copy, step.get_table()).into_iter().for_each(|write| writes.push(write));
        }
        inherited_access.extend(output.inherited_access);
        output.touches.write_rows(step, &touch_annotations);
        output.relocations.send_relocations(state, step, &mut outbox).await?;
        discarded_moves.extend(output.discarded_moves);
    }
    writes.append(merge_inherited_access(step, inherited_access, &writes).await?);
    step.write_all(writes.clone());
    step.send_all(outbox.encode_messages());
    append_moves(step, discarded_moves).await.map(|()| writes)
}

/// Divides `items` between threads. Those of one record stay together and in order.
fn split_by_record(items: Vec<RemoteOperations>, part_count: usize) -> Vec<Vec<RemoteOperations>> {
    if part_count == 1 {
        return vec![items];
    }
    let mut parts = vec![Vec::new(); part_count];
    for item in items {
        let hash = peek_inode(&item).map_or(0, |inode| mix_bits(inode.0));
        parts[hash as usize % part_count].push(item);
    }
    parts
}

pub(super) struct Plan {
    /// Those on files, sorted by inode, and for each in causal order.
    operations: Vec<Operation>,
    locks: LockSet,
    /// The `File` row of each record that [`needs_read`].
    keys: Vec<Bytes>,
    headers: HeaderDeltas,
    contexts: Arc<OperationContexts>,
    narrowings: Vec<PathChange>,
    touch_annotations: TouchAnnotations,
    drafts: Drafts,
    /// What the outputs of `drafts` have started with.
    draft_relocations: Option<FileRelocations>,
}

impl Plan {
    fn new(mut items: Vec<RemoteOperations>) -> Result<Self, JobAborted> {
        // Items are smaller than operations, and the allocations of the operations then have the order in which they are read.
        items.sort_by_cached_key(peek_inode);
        let cut = DecodedCut::new(&items)?;
        let (narrowings, DecodedCut { mut operations, headers, contexts, touch_annotations, .. }) =
            (cut.list_narrowings(), cut);
        operations.retain(|operation| matches!(operation.change, Change::File(_)));
        let locks = Vec::from_iter(group_by_record(&operations).map(|operations| get_file_lock(operations[0].inode)));
        let locks = locks.into_iter().map(|lock| (lock, LockMode::Exclusive)).collect();
        let (keys, contexts, drafts) = (list_keys(&operations), Arc::new(contexts), Drafts::default());
        Ok(Self {
            operations,
            locks,
            keys,
            headers,
            contexts,
            narrowings,
            touch_annotations,
            drafts,
            draft_relocations: None,
        })
    }

    fn create_relocations(&self, state: &NodeState, shard: ShardId) -> FileRelocations {
        FileRelocations::new(state, shard, &self.operations, self.contexts.clone())
    }
}

fn list_keys(operations: &[Operation]) -> Vec<Bytes> {
    let existing = group_by_record(operations).filter(|operations| needs_read(operations));
    existing.map(|operations| RowKey::File(operations[0].inode).encode()).collect()
}

pub(super) fn group_by_record(operations: &[Operation]) -> impl Iterator<Item = &[Operation]> {
    operations.chunk_by(|left, right| left.inode == right.inode)
}

fn needs_read(operations: &[Operation]) -> bool {
    !matches!(operations[0].change, Change::File(FileChange::Create { .. }))
}

/// The record that `operations` change, with the rows that they need.
fn load_record<S: RangeSource>(operations: &[Operation], source: &mut S) -> Result<Option<FileRecord>, S::Error> {
    let inode = operations[0].inode;
    let mut record = load_partial_record(inode, source)?;
    if let Some(record) = record.as_mut().filter(|record| record.is_partial()) {
        record.add_rows(Selection::from_operations(record, operations).read_rows(inode, record, source)?);
    }
    Ok(record)
}

/// Like [`load_record`], if that needs at most the `File` row, which `read_row` returns.
pub(super) fn read_record(
    operations: &[Operation],
    read_row: impl FnOnce() -> Option<Bytes>,
) -> Result<Option<FileRecord>, NotPrefetched> {
    if needs_read(operations) { load_record(operations, &mut PrefetchedRow(read_row())) } else { Ok(None) }
}

/// The value of a record's `File` row, which is the first that [`load_record`] reads.
struct PrefetchedRow(Option<Bytes>);

impl RowSource for PrefetchedRow {
    type Error = NotPrefetched;

    fn get_row(&mut self, _: LockId, _: &[u8]) -> Result<Option<Bytes>, NotPrefetched> {
        self.0.take().ok_or(NotPrefetched).map(Some)
    }

    fn scan_rows(&mut self, _: LockId, _: &[u8]) -> Result<Vec<Row>, NotPrefetched> {
        Err(NotPrefetched)
    }
}

impl RangeSource for PrefetchedRow {
    fn scan_first_rows(&mut self, _: LockId, _: KeyRange, _: usize) -> Result<Vec<Row>, NotPrefetched> {
        Err(NotPrefetched)
    }
}

pub(super) struct Output {
    /// Extended attributes that were removed before this timestamp are forgotten.
    xattr_horizon: u64,
    writes: WriteBatch,
    totals: FileTotals,
    changed_copies: Vec<Inode>,
    /// Each file and conflict copy that is detached from it for the first time.
    pinned_copies: Vec<(Inode, Inode)>,
    discarded_moves: Vec<DiscardedMove>,
    touches: TouchLog,
    inherited_access: Vec<(Inode, AccessRegister)>,
    relocations: FileRelocations,
    /// Empty between records.
    claim_changes: Vec<ClaimChange>,
}

impl Output {
    fn new(timestamp: u64, xattr_horizon: u64, relocations: FileRelocations) -> Self {
        let (writes, changed_copies, discarded_moves, inherited_access, claim_changes) = Default::default();
        let totals = FileTotals::new(timestamp);
        Self {
            xattr_horizon,
            writes,
            totals,
            changed_copies,
            pinned_copies: Vec::new(),
            discarded_moves,
            touches: TouchLog::default(),
            inherited_access,
            relocations,
            claim_changes,
        }
    }

    /// Returns the operations of the records that need more than `values`: a tombstone, or version rows.
    fn apply_prefetched(
        &mut self,
        operations: &[Operation],
        values: Vec<Option<Bytes>>,
        send: &mut impl FnMut(ClaimChange),
    ) -> Vec<Operation> {
        let (mut values, mut deferred) = (values.into_iter(), Vec::new());
        for operations in group_by_record(operations) {
            match read_record(operations, || values.next().expect("the row was read")) {
                Ok(stored) => self.apply_record(stored, operations, send),
                Err(NotPrefetched) => deferred.extend_from_slice(operations),
            }
        }
        deferred
    }

    pub fn apply_record(
        &mut self,
        stored: Option<FileRecord>,
        operations: &[Operation],
        send: &mut impl FnMut(ClaimChange),
    ) {
        let inode = operations[0].inode;
        let creates_record = matches!(
            operations[0].change,
            Change::File(FileChange::Create { .. } | FileChange::Pin { target: PinTarget::Copy(_), .. })
        );
        if stored.is_none() && !creates_record {
            return;
        }
        let summary = stored.as_ref().map(FileSummary::new);
        let old_claims = stored.as_ref().map(|record| record.list_claims(inode)).unwrap_or_default();
        let (mut record, mut has_move) = (stored.unwrap_or_default(), false);
        for operation in operations {
            let Change::File(change) = &operation.change else { continue };
            if let FileChange::DetachCopy { copy, .. } = change
                && record.attributes.ownership.get_detached_copies().binary_search(copy).is_err()
            {
                self.pinned_copies.push((inode, *copy));
            }
            self.touches.record_endings(&record, operation);
            self.inherited_access.extend(record.list_inherited_access(operation.stamp.timestamp, change));
            let tracked = TrackedState::new(&record);
            self.relocations.apply_operation(&mut record, operation);
            tracked.write_losses(&record, operation.stamp.timestamp, &mut |write| self.writes.push(write));
            self.touches.record_write(&record, operation);
            has_move |= matches!(change, FileChange::Link { .. });
        }
        if has_move {
            self.discarded_moves.extend(record.list_discarded_moves(inode));
        }
        self.discarded_moves.extend(describe_conflict_copy(&operations[0]));
        record.attributes.prune_removed_xattrs(self.xattr_horizon);
        let copies = write_file(inode, summary, &record, &mut self.totals, &mut |write| self.writes.push(write));
        self.changed_copies.extend(copies);
        diff_claims(old_claims, record.list_claims(inode), &mut self.claim_changes);
        self.claim_changes.drain(..).for_each(send);
    }
}
