//! Lets a local move pass a merge that holds the path change lock of its directory.
//!
//! That lock keeps the directories above a [departure](crate::merge) from gaining a barrier until the merge commits. A move that gains
//! none, as nearly all do, needs no exclusion. It only gives the merge the locks of its new ancestors. It must wait as usual if the merge
//! changes the barriers above either parent, or has logged its `Prepare` without one of those locks.

use std::cell::RefCell;

use pandofs_crdt::{BarrierSets, Inode, SearchAccess, Topology};
use pandofs_runtime::{count, probe};
use pandofs_storage::Table;
use pandofs_store::{JobAborted, JobStep, LockMode, PendingValues};

use crate::locks::{DIRECTORY_LOCK_KIND, get_barrier_change_lock, get_directory_lock, get_path_change_lock};
use crate::pending_moves::find_possible_ancestor;
use crate::rows::{RowKey, decode_stored};

/// The directories of those moves that can still be in flight.
#[derive(Default)]
pub(crate) struct PassingMoves(RefCell<Vec<Inode>>);

impl PassingMoves {
    /// Whether the move of `directory` into `target` may commit without its path change lock. It must state its pending parent.
    pub fn try_pass(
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
        let can_pass = is_unchanged(directory)
            && is_unchanged(target)
            && topology.get_parent(directory).is_some_and(|source| !can_exclude_more(topology, table, target, source))
            && new_ancestors.take().into_iter().all(|each| pending.try_lock_for_job(get_path_change_lock(each)));
        if can_pass {
            probe!("namespace.move_passed_merge");
            count!("calls.passed_merge");
            self.0.borrow_mut().push(directory);
        }
        can_pass
    }

    /// Returns once the moves that have passed a merge so far have ended. Those of an earlier leader have no pending parent.
    pub async fn wait_for_moves(&self, step: &mut JobStep) -> Result<(), JobAborted> {
        self.0.borrow_mut().retain(|&directory| step.get_pending_value(get_directory_lock(directory)).is_some());
        let inherited = step.list_pending_values().into_iter();
        let inherited = inherited.filter(|(lock, parent)| lock.get_kind() == DIRECTORY_LOCK_KIND && parent.is_none());
        let mut locks = Vec::from_iter(inherited.map(|(lock, _)| lock));
        locks.extend(self.0.borrow().iter().map(|&directory| get_directory_lock(directory)));
        step.lock_all(locks.into_iter().map(|lock| (lock, LockMode::Shared))).await
    }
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
