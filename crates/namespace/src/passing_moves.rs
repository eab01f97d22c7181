//! Lets a local move and a merge that needs the path change lock of its directory run at the same time, whichever has started first.
//!
//! That lock keeps the directories above a [departure](crate::merge) from gaining a barrier until the merge commits. A move that gains
//! none, as nearly all do, needs no exclusion. It *passes*: it only gives the merge the locks of its new ancestors. It cannot pass if the
//! merge changes the barriers above either parent, or has logged its `Prepare` without one of those locks.
//!
//! A move that finds the lock free leaves it free. A merge that then takes the lock makes the same test, and waits for the move if it fails.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use pandofs_crdt::{BarrierSets, Inode, SearchAccess, Topology};
use pandofs_runtime::{count, probe};
use pandofs_storage::Table;
use pandofs_store::{JobAborted, JobStep, LockMode, LockSet, PendingValues};

use crate::application::NodeState;
use crate::locks::{DIRECTORY_LOCK_KIND, get_barrier_change_lock, get_directory_lock, get_path_change_lock};
use crate::pending_moves::find_possible_ancestor;
use crate::rows::{RowKey, decode_stored};

#[derive(Default)]
pub(crate) struct PassingMoves {
    /// Includes the directory of each move in flight that lacks its path change lock.
    directories: RefCell<BTreeSet<Inode>>,
    /// The length of `directories` after the ended moves were last removed.
    retained_count: Cell<usize>,
}

impl PassingMoves {
    /// Whether the move of `directory` into `target` may commit without its path change lock. It must state its pending parent.
    pub fn try_add_move(
        &self,
        tree: (&Topology, &Table),
        pending: &mut PendingValues,
        directory: Inode,
        target: Inode,
    ) -> bool {
        if pending.is_locked(get_path_change_lock(directory)) {
            if !self.try_pass(tree, pending, directory, target) {
                return false;
            }
            probe!("namespace.move_passed_merge");
            count!("calls.passed_merge");
        }
        if self.directories.borrow().len() > 2 * self.retained_count.get() {
            self.remove_ended_moves(pending);
        }
        self.directories.borrow_mut().insert(directory);
        true
    }

    fn remove_ended_moves(&self, pending: &PendingValues) {
        let directories = &mut *self.directories.borrow_mut();
        directories.retain(|&directory| find_pending_parent(pending, directory).is_some());
        self.retained_count.set(directories.len());
    }

    fn try_pass(
        &self,
        (topology, table): (&Topology, &Table),
        pending: &mut PendingValues,
        directory: Inode,
        target: Inode,
    ) -> bool {
        if !pending.try_lock_for_job(get_path_change_lock(directory)) {
            return false;
        }
        let new_ancestors = RefCell::new(Vec::new());
        let is_unchanged = |start| {
            let is_changed = |ancestor, _| {
                let members = topology.get_members(&ancestor);
                new_ancestors.borrow_mut().extend(members.iter().filter(|_| start == target).copied());
                members.iter().any(|&member| pending.is_locked(get_barrier_change_lock(member)))
            };
            find_possible_ancestor(topology, start, |lock| pending.get_value(lock), is_changed) == Ok(None)
        };
        if !is_unchanged(directory) || !is_unchanged(target) {
            return false;
        }
        // The lock of a new ancestor does not exclude a move of that one which is in flight.
        let (new_ancestors, directories) = (new_ancestors.take(), self.directories.borrow());
        let moved_ancestors = new_ancestors.iter().filter(|ancestor| directories.contains(ancestor));
        let moves = moved_ancestors.filter_map(|&ancestor| Some((ancestor, find_pending_parent(pending, ancestor)?)));
        let gains_no_barrier = |(directory, target)| {
            topology.get_parent(directory).is_some_and(|source| !can_exclude_more(topology, table, target, source))
        };
        moves.chain([(directory, target)]).all(gains_no_barrier)
            && new_ancestors.iter().all(|&each| pending.try_lock_for_job(get_path_change_lock(each)))
    }
}

/// The destination of the local move of `directory` that is in flight.
fn find_pending_parent(pending: &PendingValues, directory: Inode) -> Option<Inode> {
    let lock = get_directory_lock(directory);
    Some(Inode(pending.get_value(lock).ok()?.filter(|_| !pending.is_held_by_job(lock))?.get()))
}

/// Gives the job `locks`, which can be path change and barrier change locks. Each move of a directory whose path change lock it holds
/// has then ended or passed.
pub(crate) async fn lock_paths(state: &NodeState, step: &mut JobStep, locks: LockSet) -> Result<(), JobAborted> {
    step.request_locks(locks)?;
    // The moves of an earlier leader have no pending parent.
    let inherited = step.list_pending_values().into_iter();
    for (lock, _) in inherited.filter(|(lock, parent)| lock.get_kind() == DIRECTORY_LOCK_KIND && parent.is_none()) {
        step.request_lock(lock, LockMode::Shared)?;
    }
    step.wait_for_locks().await?;
    let moves = &state.passing_moves;
    step.access_pending_values(|pending| moves.remove_ended_moves(pending));
    let is_locked = |&directory: &Inode| step.holds_lock(get_path_change_lock(directory), LockMode::Shared);
    let directories = Vec::from_iter(moves.directories.borrow().iter().copied().filter(is_locked));
    for directory in directories {
        step.yield_if_due().await?;
        state.topology.catch_up(step).await?;
        let must_wait = step.access_pending_values(|pending| {
            let tree = (&*state.topology.borrow(), step.get_table());
            find_pending_parent(pending, directory).map(|target| !moves.try_pass(tree, pending, directory, target))
        });
        probe!("namespace.merge_passed_move" if must_wait == Some(false));
        if must_wait == Some(true) {
            probe!("namespace.merge_waited_for_move");
            count!("merges.awaited_moves");
            step.request_lock(get_directory_lock(directory), LockMode::Shared)?;
        }
    }
    step.wait_for_locks().await.map(drop)
}

/// Whether a user who can reach the entries of `right` can be unable to reach those of `left`, in the committed tree.
fn can_exclude_more(topology: &Topology, table: &Table, left: Inode, right: Inode) -> bool {
    let read_access = |&member: &Inode| {
        table
            .get(&RowKey::SearchAccess(member).encode_inline())
            .map_or(SearchAccess::Unknown, |value| decode_stored(&value))
    };
    let read_directory = |directory| {
        let parent = topology.get_parent(directory)?;
        Some((parent, SearchAccess::combine_members(topology.get_members(&directory).iter().map(read_access))))
    };
    let mut sets = BarrierSets::default();
    let [left, right] = [left, right].map(|directory| sets.find_set(directory, read_directory));
    sets.can_exclude_more(left, right)
}
