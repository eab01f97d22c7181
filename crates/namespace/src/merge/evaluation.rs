//! The evaluation of a merge's directory records on the topology leader, under the locks that keep its result valid.

use std::mem;

use pandofs_crdt::{DirectoryRecord, Inode, Location, MergeBatch, RecordUpdate, Topology, TopologyChanges};
use pandofs_runtime::{HashSet, count, probe};
use pandofs_store::{JobAborted, JobStep, LockId, LockMode, LockSet, Write, WriteBatch};

use crate::application::NodeState;
use crate::locks::{get_creation_lock, get_directory_lock, get_token_lock};
use crate::pending_moves::{add_pending_parents, is_move_opposed, request_opposed_moves};
use crate::rows::{RowKey, decode_stored};

/// The unit of [`crate::NamespaceOptions::max_inline_regrouping_count`].
const RECORDS_PER_VISIT_LIMIT: usize = 1024;

/// What excludes the local calls that could change the effects of `updates`, if those are independent.
pub(super) fn create_exclusions(updates: &[RecordUpdate]) -> LockSet {
    let mut locks = Vec::with_capacity(2 * updates.len());
    for update in updates {
        let own_token = update.record.tokens.is_empty().then(|| get_token_lock(update.inode));
        let creation = update.get_unitable_location().map(|each| get_creation_lock(each.parent, &each.name));
        locks.extend(own_token.into_iter().chain(creation).map(|lock| (lock, LockMode::Exclusive)));
        locks.extend(update.list_parents().map(|parent| (get_token_lock(parent), LockMode::Shared)));
    }
    let moves = updates.iter().filter_map(|update| Some((update.inode, update.get_new_parent()?)));
    add_pending_parents(LockSet::from_iter(locks), moves)
}

/// Returns once the job holds the locks of `sets`, and no local move opposes its pending parents.
pub(super) async fn acquire_exclusions(
    state: &NodeState,
    step: &mut JobStep,
    sets: Vec<LockSet>,
) -> Result<(), JobAborted> {
    let has_moves = sets.iter().any(LockSet::has_pending_values);
    step.lock_sets(sets).await?;
    if has_moves {
        request_opposed_moves(&state.topology, step).await?;
    }
    step.wait_for_locks().await.map(drop)
}

pub(super) struct Evaluation {
    /// The first computation moves them into `batch`.
    parts: Vec<Vec<RecordUpdate>>,
    batch: Option<MergeBatch>,
    /// Those that the job has yet to acquire.
    exclusions: LockSet,
    /// What the evaluations of the dependent records have asked for.
    dependent_locks: HashSet<(LockId, bool)>,
    dependent_moves: Vec<(Inode, Inode)>,
}

impl Evaluation {
    /// The job must hold the directory locks and the [exclusions](create_exclusions) of `parts`, which are sorted by inode.
    pub fn new(parts: Vec<Vec<RecordUpdate>>) -> Self {
        let (batch, exclusions, dependent_locks, dependent_moves) = Default::default();
        Self { parts, batch, exclusions, dependent_locks, dependent_moves }
    }

    /// Returns once no local call can invalidate the effects of the batch. The locks of the dependent records are known only after
    /// their evaluation. If a local call has needed one of them meanwhile, the evaluation is repeated, now under those locks.
    pub async fn run(mut self, state: &NodeState, step: &mut JobStep) -> Result<MergeBatch, JobAborted> {
        let record_count: usize = self.parts.iter().map(Vec::len).sum();
        let mut visit_limit = state.get_max_inline_regrouping_count() * (1 + record_count / RECORDS_PER_VISIT_LIMIT);
        loop {
            let commits = state.topology_worker.record_commits();
            let evaluation = state.topology_worker.run_evaluation(step, move |topology| {
                let written_count = self.evaluate_records(topology, visit_limit);
                (self, written_count)
            });
            let written_count;
            (self, written_count) = evaluation.await?;
            let Some(written_count) = written_count else {
                probe!("namespace.topology_evaluated_on_thread");
                step.offload_computations()?;
                visit_limit = usize::MAX;
                continue;
            };
            count!("merges.topology_dependent_records", written_count);
            if self.exclusions.is_empty() {
                break;
            }
            acquire_exclusions(state, step, vec![mem::take(&mut self.exclusions)]).await?;
            if are_unrelated(state, step, commits.take_transactions()).await? {
                break;
            }
            probe!("namespace.topology_evaluated_again");
        }
        Ok(self.batch.expect("a computation has created the batch"))
    }

    /// Sets the exclusions that the dependent records need and the job lacks. Returns the number of directories that those records
    /// change, or `None` if they reach more than `visit_limit`.
    fn evaluate_records(&mut self, topology: &mut Topology, visit_limit: usize) -> Option<usize> {
        let batch = self.batch.get_or_insert_with(|| {
            let mut updates = Vec::with_capacity(self.parts.iter().map(Vec::len).sum());
            mem::take(&mut self.parts).into_iter().for_each(|part| updates.extend(part));
            MergeBatch::new(updates)
        });
        while batch.check_next_records(topology) {}
        let changes = batch.try_evaluate_dependent_records(topology, visit_limit)?;
        let is_new =
            |&(lock, mode): &(LockId, LockMode)| self.dependent_locks.insert((lock, mode == LockMode::Exclusive));
        self.exclusions = list_locks(topology, changes).into_iter().filter(is_new).collect();
        let moves = Vec::from_iter(changes.placements.iter().map(|change| (change.inode, change.location.parent)));
        if moves != self.dependent_moves {
            self.exclusions = add_pending_parents(mem::take(&mut self.exclusions), moves.iter().copied());
            self.dependent_moves = moves;
        }
        Some(changes.written.len())
    }
}

/// Whether the local `transactions` could also have run under the job's present locks and pending parents.
async fn are_unrelated(
    state: &NodeState,
    step: &mut JobStep,
    transactions: Vec<WriteBatch>,
) -> Result<bool, JobAborted> {
    for writes in transactions {
        let mut rows = writes.iter().map(|write| (RowKey::decode(write.get_key()), write));
        let mut rows =
            rows.by_ref().filter(|(key, _)| !matches!(key, Some(RowKey::PathChange { .. } | RowKey::SearchAccess(_))));
        match (rows.next(), rows.next()) {
            (None, _) => {}
            (Some((Some(RowKey::Directory(inode)), Write::Put { value, .. })), None) => {
                step.yield_if_due().await?;
                if !is_unrelated(state, step, inode, &decode_stored(value)).await? {
                    return Ok(false);
                }
            }
            _ => return Ok(false),
        }
    }
    Ok(true)
}

/// Whether the local call that has written `record` could also have run under the job's present locks and pending parents.
async fn is_unrelated(
    state: &NodeState,
    step: &mut JobStep,
    inode: Inode,
    record: &DirectoryRecord,
) -> Result<bool, JobAborted> {
    let mut locations = record.placements.iter().rev().take(2).map(|placement| &placement.location);
    let Some(Location { parent, name }) = locations.clone().next() else { return Ok(false) };
    let own_token = (record.tokens.is_empty() || record.placements.len() == 1).then(|| get_token_lock(inode));
    let mut exclusive = [get_directory_lock(inode), get_creation_lock(*parent, name)].into_iter().chain(own_token);
    Ok(!(exclusive.any(|lock| step.holds_lock(lock, LockMode::Shared))
        || locations.any(|location| step.holds_lock(get_token_lock(location.parent), LockMode::Exclusive))
        || is_move_opposed(&state.topology, step, get_directory_lock(inode), *parent).await?))
}

/// The locks that keep `changes` valid.
fn list_locks(topology: &Topology, changes: &TopologyChanges) -> Vec<(LockId, LockMode)> {
    let exclusive = changes.written.iter().map(|&inode| (get_directory_lock(inode), LockMode::Exclusive));
    let tokens = changes.parents.iter().map(|&inode| (get_token_lock(inode), LockMode::Shared));
    let unions = list_union_locks(topology, changes).map(|lock| (lock, LockMode::Exclusive));
    exclusive.chain(tokens).chain(unions).collect()
}

/// They exclude each local `mkdir` that would unite with a directory of `changes`: one of its name, in any member of its
/// parent's union, and any in a directory whose union changes.
fn list_union_locks<'a>(topology: &'a Topology, changes: &'a TopologyChanges) -> impl Iterator<Item = LockId> {
    let locations = changes.placements.iter().filter(|change| change.can_unite).map(|change| &change.location);
    let creations = locations.flat_map(|Location { parent, name }| {
        topology.get_members(parent).iter().map(|&member| get_creation_lock(member, name))
    });
    creations.chain(changes.unions.iter().map(|change| get_token_lock(change.inode)))
}
