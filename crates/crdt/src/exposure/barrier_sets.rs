//! Compares the barriers above two directories without their headers, so that a merge skips the moves that cannot expose anything.

use pandofs_runtime::HashMap;
use serde::{Deserialize, Serialize};

use super::barriers::{Barrier, Barriers};
use crate::{AccessRegister, Inode};

/// Who can search one directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SearchAccess {
    Open,
    Limited(Barrier),
    /// The directory counts as a barrier that no other one implies.
    Unknown,
}

impl SearchAccess {
    /// Members of a union that have equal results give the union that access.
    pub fn from_register(register: &AccessRegister) -> Self {
        match Barrier::from_ownership(register.get_value()) {
            _ if register.depends_on_union() => Self::Unknown,
            Some(barrier) => Self::Limited(barrier.remove_redundant_owner()),
            None => Self::Open,
        }
    }

    pub fn combine_members(members: impl Iterator<Item = Self>) -> Self {
        members.reduce(|left, right| if left == right { left } else { Self::Unknown }).unwrap_or(Self::Unknown)
    }
}

/// The barriers of a directory and its ancestors.
#[derive(Clone, Default)]
struct BarrierSet {
    known: Barriers,
    /// The lowest directory with [`SearchAccess::Unknown`], which stands for those above it too.
    unknown: Option<Inode>,
}

impl BarrierSet {
    fn implies_barrier(&self, barrier: Barrier) -> bool {
        self.known.iter().any(|each| each.implies_barrier(barrier))
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct BarrierSetId(u32);

/// A cache for one tree. A directory that adds nothing shares the set of its parent.
pub struct BarrierSets {
    ids: HashMap<Inode, BarrierSetId>,
    sets: Vec<BarrierSet>,
    path: Vec<(Inode, SearchAccess)>,
}

impl Default for BarrierSets {
    fn default() -> Self {
        Self { ids: HashMap::default(), sets: vec![BarrierSet::default()], path: Vec::new() }
    }
}

impl BarrierSets {
    /// `read_directory` returns the parent and the access of a directory, or `None` for the root and for a purged one.
    pub fn find_set(
        &mut self,
        mut directory: Inode,
        mut read_directory: impl FnMut(Inode) -> Option<(Inode, SearchAccess)>,
    ) -> BarrierSetId {
        let mut id = loop {
            if let Some(&id) = self.ids.get(&directory) {
                break id;
            }
            let Some((parent, access)) = read_directory(directory) else { break BarrierSetId::default() };
            self.path.push((directory, access));
            directory = parent;
        };
        while let Some((directory, access)) = self.path.pop() {
            let set = &self.sets[id.0 as usize];
            let extended = match access {
                SearchAccess::Unknown => Some(BarrierSet { unknown: Some(directory), ..set.clone() }),
                SearchAccess::Limited(barrier) if !set.implies_barrier(barrier) => {
                    Some(BarrierSet { known: set.known.iter().copied().chain([barrier]).collect(), ..*set })
                }
                _ => None,
            };
            if let Some(extended) = extended {
                id = BarrierSetId(self.sets.len() as u32);
                self.sets.push(extended);
            }
            self.ids.insert(directory, id);
        }
        id
    }

    /// Whether `source` can exclude a user whom `target` admits.
    pub fn can_exclude_more(&self, source: BarrierSetId, target: BarrierSetId) -> bool {
        let [source_set, target_set] = [source, target].map(|id| &self.sets[id.0 as usize]);
        source != target
            && (source_set.unknown.is_some_and(|unknown| target_set.unknown != Some(unknown))
                || !source_set.known.iter().all(|&barrier| target_set.implies_barrier(barrier)))
    }
}
