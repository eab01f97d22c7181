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
use pandofs_store::{JobAborted, JobStep, LockId, LockMode, LockSet};

use crate::locks::{DIRECTORY_LOCK_KIND, get_directory_lock};
use crate::topology_mirror::TopologyMirror;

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

/// Makes `locks` state the new parent of each directory of `moves`. The job must hold the locks of those exclusively.
pub(crate) fn add_pending_parents(locks: LockSet, moves: impl IntoIterator<Item = (Inode, Inode)>) -> LockSet {
    let create_value =
        |(directory, parent): (Inode, Inode)| Some((get_directory_lock(directory), NonZeroU64::new(parent.0)?));
    locks.with_pending_values(moves.into_iter().filter_map(create_value))
}

/// Whether a move of the directory of `lock` into `parent` can close a cycle with the pending parents.
pub(crate) async fn is_move_opposed(
    mirror: &TopologyMirror,
    step: &mut JobStep,
    lock: LockId,
    parent: Inode,
) -> Result<bool, JobAborted> {
    loop {
        let find_ancestor = |topology: &Topology, is_match: &dyn Fn(Inode) -> bool| {
            let get_pending_value = |lock| Ok::<_, Infallible>(step.get_pending_value(lock));
            let Ok(ancestor) = find_possible_ancestor(topology, parent, get_pending_value, |each, _| is_match(each));
            ancestor
        };
        if let Some(topology) = mirror.try_borrow_paths(find_ancestor) {
            return Ok(find_ancestor(&topology, &|ancestor| get_directory_lock(ancestor) == lock).is_some());
        }
        mirror.catch_up(step).await?;
    }
}

/// Requests the lock of each local move that can close a cycle with the job's pending parents, or whose parent is unknown.
pub(crate) async fn request_opposed_moves(mirror: &TopologyMirror, step: &mut JobStep) -> Result<(), JobAborted> {
    for (lock, parent) in
        step.list_pending_values().into_iter().filter(|(lock, _)| lock.get_kind() == DIRECTORY_LOCK_KIND)
    {
        let is_opposed = match parent {
            Some(parent) => is_move_opposed(mirror, step, lock, Inode(parent.get())).await?,
            None => true,
        };
        if is_opposed {
            probe!("namespace.merge_opposes_pending_move");
            step.request_lock(lock, LockMode::Shared)?;
        }
    }
    Ok(())
}
