//! Decides what content must lose if it has raced an *opening*: a call after which further users can reach a directory above it.

use pandofs_runtime::HashMap;
use serde::{Deserialize, Serialize};

use super::Parents;
use super::barriers::Barrier;
use crate::{Change, FileChange, Inode, Operation, OperationContext, Ownership, RestrictionScope, Timestamp};

/// An operation that writes a file, or that brings a file or directory into another directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ContentChange {
    pub inode: Inode,
    pub timestamp: Timestamp,
    /// The directories in which its site had the inode afterwards. Empty for a new hard link, which does not state the others.
    pub sources: Parents,
    /// For a move.
    pub former_parent: Option<Inode>,
    /// The directories that have the inode after the merge.
    pub targets: Parents,
}

impl ContentChange {
    /// The result has no `targets`.
    pub fn from_operation(operation: &Operation, context: Option<&OperationContext>) -> Option<Self> {
        let (sources, former_parent) = match (&operation.change, operation.touched_parents) {
            (Change::File(FileChange::Create { location, .. }), _) => (Parents::from([location.parent]), None),
            (Change::File(FileChange::Write { .. }), _) => (context?.parents.clone(), None),
            (Change::File(FileChange::Link { observed, .. }), _) if observed.is_empty() => (Parents::new(), None),
            (Change::File(FileChange::Link { .. }) | Change::Directory(_), [Some(source), Some(target)]) => {
                (Parents::from([target]), Some(source))
            }
            _ => return None,
        };
        let (inode, timestamp) = (operation.inode, operation.stamp.timestamp);
        Some(Self { inode, timestamp, sources, former_parent, targets: Parents::new() })
    }
}

/// The directories that can have been barriers above some directory, as a site has seen them.
#[derive(Clone, Default)]
pub struct PathView {
    /// Each has its ownership, unless that is the one of the merged tree.
    pub directories: Vec<(Inode, Option<Ownership>)>,
    /// The newest change of the path that the site had not merged.
    pub unobserved_change: Option<Timestamp>,
}

impl PathView {
    fn list_barriers(&self, ownerships: &HashMap<Inode, Ownership>) -> impl Iterator<Item = (Inode, Barrier)> {
        self.directories.iter().filter_map(|&(directory, ownership)| {
            Some((directory, Barrier::from_ownership(ownership.or_else(|| ownerships.get(&directory).copied())?)?))
        })
    }

    /// The barriers that no directory of `merged` replaces.
    fn list_removed_barriers(&self, merged: &Self, ownerships: &HashMap<Inode, Ownership>) -> Vec<(Inode, Barrier)> {
        let is_replaced = |barrier| merged.list_barriers(ownerships).any(|(_, each)| each.implies_barrier(barrier));
        self.list_barriers(ownerships).filter(|&(_, barrier)| !is_replaced(barrier)).collect()
    }

    /// The highest directory of this path whose barrier `merged` lacks. The path must have no branches.
    pub fn find_highest_opened(&self, merged: &Self, ownerships: &HashMap<Inode, Ownership>) -> Option<Inode> {
        Some(self.list_removed_barriers(merged, ownerships).last()?.0)
    }

    /// The least restriction by which a directory of `merged` with `ownership` replaces all barriers of this path.
    pub fn find_closing_scope(
        &self,
        merged: &Self,
        ownership: Ownership,
        ownerships: &HashMap<Inode, Ownership>,
    ) -> Option<RestrictionScope> {
        let removed = self.list_removed_barriers(merged, ownerships);
        [RestrictionScope::Others, RestrictionScope::Group, RestrictionScope::Owner].into_iter().find(|scope| {
            let closed = Barrier::from_ownership(scope.restrict_ownership(ownership));
            closed.is_some_and(|closed| removed.iter().all(|&(_, barrier)| closed.implies_barrier(barrier)))
        })
    }
}

/// The restriction that `change` requires, with its causes. `get_view` returns the path of a directory, as the site of `change` has seen
/// it if its second argument is true, and otherwise in the merged tree. `ownerships` covers those paths and the inode of `change`.
pub fn find_opening_restriction<'a>(
    change: &ContentChange,
    get_view: impl Fn(Inode, bool) -> &'a PathView,
    ownerships: &HashMap<Inode, Ownership>,
) -> Option<(RestrictionScope, [Timestamp; 2])> {
    let ownership = *ownerships.get(&change.inode)?;
    let opening = change.sources.iter().filter_map(|&source| get_view(source, true).unobserved_change).max()?;
    let list_removed =
        |source, target| get_view(source, true).list_removed_barriers(get_view(target, false), ownerships);
    // Without the move, the opening would have published the same content.
    let exempt = change.former_parent.map(|parent| list_removed(parent, parent)).unwrap_or_default();
    let find_scope = |source, target| {
        let removed = list_removed(source, target).into_iter().filter(|each| !exempt.contains(each));
        removed.map(|(_, barrier)| barrier.get_equivalent_scope(ownership)).max()
    };
    let find_target_scope = |&target: &Inode| change.sources.iter().map(|&source| find_scope(source, target)).min()?;
    Some((change.targets.iter().filter_map(find_target_scope).max()?, [change.timestamp, opening]))
}
