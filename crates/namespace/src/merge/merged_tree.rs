//! The parents and the barriers of the directories once a merge has committed, as far as the topology shard knows them.

use std::sync::Arc;
use std::{iter, slice};

use pandofs_crdt::{BarrierSetId, BarrierSets, DirectoryState, Inode, SearchAccess, Timestamp, Union};
use pandofs_runtime::{HashMap, HashSet};

use super::topology::Draft;
use crate::topology_worker::JobTopology;

#[derive(Default)]
pub(super) struct MergedTree {
    /// Of the directories that the draft has.
    parents: HashMap<Inode, Inode>,
    /// These replace the stored rows. `None` for a directory whose access the cut changes.
    accesses: HashMap<Inode, Option<SearchAccess>>,
    /// The visible directories whose access was needed and is not stored.
    missing: HashSet<Inode>,
    sets: BarrierSets,
}

impl MergedTree {
    pub fn new(draft: &Draft) -> Self {
        Self { parents: draft.list_merged_parents().collect(), ..Self::default() }
    }

    pub fn get_parent(&self, copy: &JobTopology, directory: Inode) -> Option<Inode> {
        self.parents.get(&directory).copied().or_else(|| copy.topology.get_parent(directory))
    }

    /// Starts with `directory`.
    pub fn list_ancestors(&self, copy: &JobTopology, directory: Inode) -> impl Iterator<Item = Inode> {
        iter::successors(Some(directory), |&each| self.get_parent(copy, each))
    }

    /// Returns whether that is a change. [`Self::clear_cache`] makes it take effect.
    pub fn set_access(&mut self, directory: Inode, access: Option<SearchAccess>) -> bool {
        self.accesses.insert(directory, access) != Some(access)
    }

    pub fn clear_cache(&mut self) {
        self.sets = BarrierSets::default();
    }

    /// The access that `members` give their union.
    pub fn combine_members(&self, copy: &JobTopology, members: &[Inode]) -> SearchAccess {
        let get_access = |&member| get_access(&self.accesses, copy, member).unwrap_or(SearchAccess::Unknown);
        SearchAccess::combine_members(members.iter().map(get_access))
    }

    /// Whether a user who can reach the entries of `target` can be unable to reach those of `source`.
    pub fn can_exclude_more(&mut self, copy: &JobTopology, source: Inode, target: Inode) -> bool {
        let source = self.find_set(copy, source);
        source != BarrierSetId::default() && {
            let target = self.find_set(copy, target);
            self.sets.can_exclude_more(source, target)
        }
    }

    pub fn list_missing_accesses(&self) -> impl Iterator<Item = Inode> {
        self.missing.iter().copied()
    }

    fn find_set(&mut self, copy: &JobTopology, directory: Inode) -> BarrierSetId {
        let Self { parents, accesses, missing, sets } = self;
        sets.find_set(directory, |directory| {
            let parent = parents.get(&directory).copied().or_else(|| copy.topology.get_parent(directory))?;
            let read_access = |&member: &Inode| {
                get_access(accesses, copy, member).unwrap_or_else(|| {
                    // The job can have purged a deleted directory, whose row would then remain.
                    missing.extend((copy.topology.get_state(member) != DirectoryState::Deleted).then_some(member));
                    SearchAccess::Unknown
                })
            };
            Some((parent, SearchAccess::combine_members(copy.topology.get_members(&directory).iter().map(read_access))))
        })
    }
}

/// The unions once a merge has committed.
pub(super) struct MergedUnions {
    /// By member, for those that the draft changes.
    changes: HashMap<Inode, Option<Arc<Union>>>,
    /// Of the members that the cut creates.
    creations: HashMap<Inode, Timestamp>,
}

impl MergedUnions {
    pub fn new(draft: &Draft) -> Self {
        let changes = draft.get_effects().unions.iter();
        Self {
            changes: changes.clone().map(|change| (change.inode, change.after.clone())).collect(),
            creations: changes.filter_map(|change| Some((change.inode, draft.find_creation(change.inode)?))).collect(),
        }
    }

    pub fn get_members<'a>(&'a self, copy: &'a JobTopology, directory: &'a Inode) -> &'a [Inode] {
        match self.changes.get(directory) {
            Some(union) => union.as_ref().map_or(slice::from_ref(directory), |union| &union.members),
            None => copy.topology.get_members(directory),
        }
    }

    /// The `mkdir` of `member`, unless that has been renamed.
    pub fn find_creation(&self, copy: &JobTopology, member: Inode) -> Option<Timestamp> {
        let stored = copy.topology.get_placement(member).and_then(|placement| placement.creation);
        stored.map(|creation| creation.timestamp).or_else(|| self.creations.get(&member).copied())
    }
}

fn get_access(
    accesses: &HashMap<Inode, Option<SearchAccess>>,
    copy: &JobTopology,
    directory: Inode,
) -> Option<SearchAccess> {
    accesses.get(&directory).copied().unwrap_or_else(|| copy.search_accesses.get_access(directory))
}
