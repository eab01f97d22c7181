//! Keeps moves that are in flight at one site from closing a cycle together, without locks on their ancestors.
//!
//! Each move, local or merged, states its new parent as the pending value of its directory's lock. The *possible ancestors*
//! of a directory are those on any path of committed and pending parents. A local move is accepted only if its directory is
//! not a possible ancestor of its destination, and a merge repeats that test for the local moves in flight once it has stated
//! its own parents. So a local move is on no cycle, whichever of them commit, and a merge waits only for one that opposes it.
//!
//! A call that the topology leader coordinates states nothing, and locks the ancestors of its destination instead.

use std::convert::Infallible;
use std::num::NonZeroU64;

use pandofs_crdt::{Inode, Topology};
use pandofs_runtime::{HashSet, probe};
use pandofs_store::{JobAborted, JobStep, LockId, LockMode};

use crate::locks::{DIRECTORY_LOCK_KIND, get_directory_lock};

/// The first of `start` and its possible ancestors that `is_match`, which also gets the number of steps since `start` or the
/// last pending parent.
pub(crate) fn find_possible_ancestor<E>(
    topology: &Topology,
    start: Inode,
    get_pending_value: impl Fn(LockId) -> Result<Option<NonZeroU64>, E>,
    is_match: impl Fn(Inode, usize) -> bool,
) -> Result<Option<Inode>, E> {
    let (mut next_start, mut starts, mut pending_parents) = (Some(start), Vec::new(), HashSet::default());
    while let Some(start) = next_start {
        for (ancestor, depth) in topology.list_ancestors(start).zip(1..) {
            if is_match(ancestor, depth) {
                return Ok(Some(ancestor));
            }
            let parent = get_pending_value(get_directory_lock(ancestor))?;
            starts.extend(parent.map(|parent| Inode(parent.get())).filter(|&parent| pending_parents.insert(parent)));
        }
        next_start = starts.pop();
    }
    Ok(None)
}

/// The job must hold the lock of `directory` exclusively.
pub(crate) fn set_pending_parent(step: &mut JobStep, directory: Inode, parent: Inode) {
    step.set_pending_value(get_directory_lock(directory), NonZeroU64::new(parent.0));
}

/// Whether a move of the directory of `lock` into `parent` can close a cycle with the pending parents.
pub(crate) fn is_move_opposed(topology: &Topology, step: &JobStep, lock: LockId, parent: Inode) -> bool {
    let get_pending_value = |lock| Ok::<_, Infallible>(step.get_pending_value(lock));
    let is_moved = |ancestor, _| get_directory_lock(ancestor) == lock;
    find_possible_ancestor(topology, parent, get_pending_value, is_moved) != Ok(None)
}

/// Requests the lock of each local move that can close a cycle with the job's pending parents, or whose parent is unknown.
pub(crate) fn request_opposed_moves(topology: &Topology, step: &mut JobStep) -> Result<(), JobAborted> {
    for (lock, parent) in step.list_pending_values() {
        let is_opposed = |parent: NonZeroU64| is_move_opposed(topology, step, lock, Inode(parent.get()));
        if lock.get_kind() == DIRECTORY_LOCK_KIND && parent.is_none_or(is_opposed) {
            probe!("namespace.merge_opposes_pending_move");
            step.request_lock(lock, LockMode::Shared)?;
        }
    }
    Ok(())
}
