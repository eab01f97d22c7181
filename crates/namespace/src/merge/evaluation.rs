//! The evaluation of a merge's directory records on the topology leader, under the locks that keep its result valid.

use pandofs_crdt::{DirectoryRecord, Inode, Location, MergeBatch, RecordUpdate, Topology, TopologyChanges};
use pandofs_runtime::{count, probe};
use pandofs_store::{JobAborted, JobStep, LockId, LockMode};

use crate::application::NodeState;
use crate::locks::{get_creation_lock, get_directory_lock, get_token_lock};
use crate::pending_moves::{is_move_opposed, request_opposed_moves, set_pending_parent};

/// The unit of [`crate::NamespaceOptions::max_inline_regrouping_count`].
const RECORDS_PER_VISIT_LIMIT: usize = 1024;

/// Creating it is a computation.
pub(super) struct Evaluation {
    batch: MergeBatch,
    record_count: usize,
    /// Those that independent records need, besides their own.
    locks: Vec<(LockId, LockMode)>,
    /// Each directory that gets another parent, and that parent.
    moves: Vec<(Inode, Inode)>,
}

impl Evaluation {
    /// The job must hold the directory locks of `updates`, which are sorted by inode.
    pub fn new(updates: Vec<RecordUpdate>) -> Self {
        let (mut locks, mut moves) = (Vec::new(), Vec::new());
        for update in &updates {
            let own_token = update.record.tokens.is_empty().then(|| get_token_lock(update.inode));
            let creation = update.get_unitable_location().map(|each| get_creation_lock(each.parent, &each.name));
            locks.extend(own_token.into_iter().chain(creation).map(|lock| (lock, LockMode::Exclusive)));
            locks.extend(update.list_parents().map(|parent| (get_token_lock(parent), LockMode::Shared)));
            moves.extend(update.get_new_parent().map(|parent| (update.inode, parent)));
        }
        Self { record_count: updates.len(), batch: MergeBatch::new(updates), locks, moves }
    }

    /// Returns once no local call can invalidate the effects of the batch.
    pub async fn run(self, state: &NodeState, step: &mut JobStep) -> Result<MergeBatch, JobAborted> {
        let Self { mut batch, record_count, locks, moves } = self;
        state.topology.catch_up(step).await?;
        for (inode, parent) in moves {
            step.yield_if_due().await?;
            set_pending_parent(step, inode, parent);
        }
        request_opposed_moves(&state.topology.borrow(), step)?;
        step.lock_all(locks).await?;
        while batch.check_next_records(&state.topology.borrow()) {
            step.yield_if_slice_ended().await?;
        }
        let visit_limit = state.get_max_inline_regrouping_count() * (1 + record_count / RECORDS_PER_VISIT_LIMIT);
        loop {
            if !try_evaluate_inline(&mut batch, &mut state.topology.borrow_mut(), step, visit_limit)? {
                return evaluate_on_thread(batch, state, step).await;
            }
            // The holder of a contended lock can change the result.
            if !step.wait_for_locks().await? {
                return Ok(batch);
            }
            probe!("namespace.topology_evaluated_again");
        }
    }
}

/// Evaluates the dependent records and requests their locks, unless that reaches more than `visit_limit` directories.
fn try_evaluate_inline(
    batch: &mut MergeBatch,
    topology: &mut Topology,
    step: &mut JobStep,
    visit_limit: usize,
) -> Result<bool, JobAborted> {
    let Some(changes) = batch.try_evaluate_dependent_records(topology, visit_limit) else { return Ok(false) };
    count!("merges.topology_dependent_records", changes.written.len());
    list_locks(topology, changes).into_iter().try_for_each(|(lock, mode)| step.request_lock(lock, mode))?;
    if !step.has_requested_locks() {
        announce_moves(topology, step, list_moves(changes))?;
    }
    Ok(true)
}

/// Evaluates the dependent records and takes their locks, while the event loop serves local calls. If one of those has needed
/// such a lock meanwhile, the evaluation is repeated, now under the locks.
async fn evaluate_on_thread(
    mut batch: MergeBatch,
    state: &NodeState,
    step: &mut JobStep,
) -> Result<MergeBatch, JobAborted> {
    probe!("namespace.topology_evaluated_on_thread");
    step.offload_computations()?;
    loop {
        state.topology.catch_up(step).await?;
        let detached = state.topology.detach_topology();
        let shared = detached.shared.clone();
        let evaluate = move |topology: &mut Topology| {
            let changes = batch.evaluate_dependent_records(topology);
            (list_locks(topology, changes), list_moves(changes), batch)
        };
        let (locks, moves);
        (locks, moves, batch) = step.run_computation(move || shared.access_topology(evaluate)).await??;
        step.lock_all(locks).await?;
        let Some(committed) = detached.attach_topology() else { continue };
        let is_valid = {
            let topology = state.topology.borrow();
            announce_moves(&topology, step, moves)?;
            committed.iter().all(|(inode, record)| is_unrelated(&topology, step, *inode, record))
        };
        if !step.wait_for_locks().await? && is_valid {
            return Ok(batch);
        }
    }
}

/// Whether the local call that has written `record` could also have run under the job's present locks and pending parents.
fn is_unrelated(topology: &Topology, step: &JobStep, inode: Inode, record: &DirectoryRecord) -> bool {
    let mut locations = record.placements.iter().rev().take(2).map(|placement| &placement.location);
    let Some(Location { parent, name }) = locations.clone().next() else { return false };
    let own_token = (record.tokens.is_empty() || record.placements.len() == 1).then(|| get_token_lock(inode));
    let mut exclusive = [get_directory_lock(inode), get_creation_lock(*parent, name)].into_iter().chain(own_token);
    !(exclusive.any(|lock| step.holds_lock(lock, LockMode::Shared))
        || locations.any(|location| step.holds_lock(get_token_lock(location.parent), LockMode::Exclusive))
        || is_move_opposed(topology, step, get_directory_lock(inode), *parent))
}

fn list_moves(changes: &TopologyChanges) -> Vec<(Inode, Inode)> {
    changes.placements.iter().map(|change| (change.inode, change.location.parent)).collect()
}

/// States the new parents of `moves`, and requests the locks of the local moves that oppose them.
fn announce_moves(topology: &Topology, step: &mut JobStep, moves: Vec<(Inode, Inode)>) -> Result<(), JobAborted> {
    moves.iter().for_each(|&(inode, parent)| set_pending_parent(step, inode, parent));
    if moves.is_empty() { Ok(()) } else { request_opposed_moves(topology, step) }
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
