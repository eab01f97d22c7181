//! The evaluation of a merge's directory records on the topology leader, under the locks that keep its result valid.

use pandofs_crdt::{Inode, Location, MergeBatch, RecordUpdate, Topology, TopologyChanges};
use pandofs_runtime::{count, probe};
use pandofs_store::{JobAborted, JobStep, LockId, LockMode};

use crate::application::NodeState;
use crate::locks::{get_creation_lock, get_directory_lock, get_token_lock};
use crate::pending_moves::{request_opposed_moves, set_pending_parent};

/// Creating it is a computation.
pub(super) struct Evaluation {
    batch: MergeBatch,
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
        Self { batch: MergeBatch::new(updates), locks, moves }
    }

    /// Returns once no local call can invalidate the effects of the batch.
    pub async fn run(self, state: &NodeState, step: &mut JobStep) -> Result<MergeBatch, JobAborted> {
        let Self { mut batch, locks, moves } = self;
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
        while evaluate_dependent_records(&mut batch, &mut state.topology.borrow_mut(), step)? {
            probe!("namespace.topology_evaluated_again");
            step.wait_for_locks().await?;
        }
        Ok(batch)
    }
}

/// Returns whether the job has to wait for a lock, whose holder can change the result.
fn evaluate_dependent_records(
    batch: &mut MergeBatch,
    topology: &mut Topology,
    step: &mut JobStep,
) -> Result<bool, JobAborted> {
    let changes = batch.evaluate_dependent_records(topology);
    count!("merges.topology_dependent_records", changes.written.len());
    let exclusive = changes.written.iter().map(|&inode| (get_directory_lock(inode), LockMode::Exclusive));
    let tokens = changes.parents.iter().map(|&inode| (get_token_lock(inode), LockMode::Shared));
    exclusive.chain(tokens).try_for_each(|(lock, mode)| step.request_lock(lock, mode))?;
    request_union_locks(topology, step, changes)?;
    if !step.has_requested_locks() && !changes.placements.is_empty() {
        changes.placements.iter().for_each(|change| set_pending_parent(step, change.inode, change.location.parent));
        request_opposed_moves(topology, step)?;
    }
    Ok(step.has_requested_locks())
}

/// Excludes each local `mkdir` that would unite with a directory of `changes`: one of its name, in any member of its
/// parent's union, and any in a directory whose union changes.
fn request_union_locks(topology: &Topology, step: &mut JobStep, changes: &TopologyChanges) -> Result<(), JobAborted> {
    let locations = changes.placements.iter().filter(|change| change.can_unite).map(|change| &change.location);
    let creations = locations.flat_map(|Location { parent, name }| {
        topology.get_members(parent).iter().map(|&member| get_creation_lock(member, name))
    });
    let tokens = changes.unions.iter().map(|change| get_token_lock(change.inode));
    creations.chain(tokens).try_for_each(|lock| step.request_lock(lock, LockMode::Exclusive))
}
