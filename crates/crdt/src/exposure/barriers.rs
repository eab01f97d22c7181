//! Decides which relocations would give further users access.
//!
//! A *barrier* is the ownership of a directory that some users cannot search. A relocation is harmless if the barriers of the target
//! and its ancestors exclude everybody whom those of a source exclude. Nodes do not know the members of a group. So the owner of a
//! barrier counts as a member of any group that another one admits, and so does the owner of an inode without [`FOREIGN_WRITER_BIT`].

use std::collections::BTreeMap;

use pandofs_runtime::HashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Relocation;
use crate::access::ROOT_UID;
use crate::{Inode, Ownership, RestrictionScope, Restrictions};

/// In the mode of a relocated inode: another user than its owner can have written its content, so the owner may have had no access.
pub const FOREIGN_WRITER_BIT: u32 = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Barrier {
    uid: u32,
    gid: u32,
    admits_group: bool,
    admits_others: bool,
}

pub(super) type Barriers = SmallVec<[Barrier; 2]>;

impl Barrier {
    /// `None` if everybody can search a directory with this ownership.
    pub(super) fn from_ownership(Ownership { uid, gid, mode }: Ownership) -> Option<Self> {
        let (admits_group, admits_others) = (mode & 0o010 != 0, mode & 0o001 != 0);
        (!admits_group || !admits_others).then_some(Self { uid, gid, admits_group, admits_others })
    }

    /// An owner counts as a member of the group. The result implies the same barriers, and no further one implies it.
    pub(super) fn remove_redundant_owner(self) -> Self {
        Self { uid: if self.admits_group { u32::MAX } else { self.uid }, ..self }
    }

    /// Whether everybody who passes this barrier also passes `other`.
    pub(super) fn implies_barrier(self, other: Self) -> bool {
        let is_group_admitted = self.gid == other.gid && other.admits_group;
        (self.uid == other.uid || self.uid == ROOT_UID || is_group_admitted)
            && (!self.admits_group || is_group_admitted)
            && (!self.admits_others || other.admits_others && self.gid == other.gid)
    }

    /// The restriction that replaces this barrier for an inode with `ownership`.
    pub(super) fn get_equivalent_scope(self, ownership: Ownership) -> RestrictionScope {
        let is_member = (self.admits_group || self.admits_others) && ownership.mode & FOREIGN_WRITER_BIT == 0;
        if !is_member && ![self.uid, ROOT_UID].contains(&ownership.uid) {
            RestrictionScope::Owner
        } else if self.admits_group && ownership.gid == self.gid {
            RestrictionScope::Others
        } else {
            RestrictionScope::Group
        }
    }
}

/// Whether some user cannot search a directory with `ownership`.
pub fn is_barrier(ownership: Ownership) -> bool {
    Barrier::from_ownership(ownership).is_some()
}

/// Whether some user can search a directory with the ownership `before`, but not with `after`.
pub fn is_narrowing(before: Ownership, after: Ownership) -> bool {
    let is_implied = |after| Barrier::from_ownership(before).is_some_and(|before| before.implies_barrier(after));
    Barrier::from_ownership(after).is_some_and(|after| !is_implied(after))
}

/// The distinct barriers of directories and their ancestors. Each directory is visited once.
struct PathBarriers<'a> {
    parents: &'a HashMap<Inode, Inode>,
    ownerships: &'a HashMap<Inode, Ownership>,
    cache: HashMap<Inode, Barriers>,
}

impl PathBarriers<'_> {
    fn list_barriers(&mut self, directory: Inode) -> Barriers {
        let (mut path, mut next) = (Vec::new(), Some(directory));
        while let Some(directory) = next.filter(|each| !self.cache.contains_key(each)) {
            self.cache.insert(directory, Barriers::new());
            path.push(directory);
            next = self.parents.get(&directory).copied();
        }
        let mut barriers = next.map(|known| self.cache[&known].clone()).unwrap_or_default();
        for directory in path.into_iter().rev() {
            let barrier = self.ownerships.get(&directory).copied().and_then(Barrier::from_ownership);
            barriers.extend(barrier.filter(|barrier| !barriers.contains(barrier)));
            self.cache.insert(directory, barriers.clone());
        }
        barriers
    }

    fn find_required_scope(&mut self, relocation: &Relocation) -> Option<RestrictionScope> {
        let (ownership, remaining) = (*self.ownerships.get(&relocation.inode)?, self.list_barriers(relocation.target));
        let is_missing = |barrier: &Barrier| !remaining.iter().any(|each| each.implies_barrier(*barrier));
        let find_scope = |&source: &Inode| {
            let missing = self.list_barriers(source).into_iter().filter(is_missing);
            missing.map(|barrier| barrier.get_equivalent_scope(ownership)).max()
        };
        relocation.sources.iter().map(find_scope).min()?
    }
}

/// The restrictions that `relocations` require. `parents` leads from their directories to the root of the merged tree, and
/// `ownerships` covers those paths and the relocated inodes. A purged directory is in neither. The restrictions are applied to it.
pub fn compute_restrictions(
    relocations: &[Relocation],
    parents: &HashMap<Inode, Inode>,
    ownerships: &mut HashMap<Inode, Ownership>,
) -> BTreeMap<Inode, Restrictions> {
    let mut restrictions: BTreeMap<Inode, Restrictions> = BTreeMap::new();
    // A restricted directory is a barrier for what the same merge takes out of it.
    loop {
        let mut paths = PathBarriers { parents, ownerships, cache: HashMap::default() };
        let scopes =
            Vec::from_iter(relocations.iter().filter_map(|each| Some((each, paths.find_required_scope(each)?))));
        let mut has_changed = false;
        for (Relocation { inode, causes, .. }, scope) in scopes {
            restrictions.entry(*inode).or_default().add_restriction(scope, causes);
            let restricted = scope.restrict_ownership(ownerships[inode]);
            has_changed |= ownerships.insert(*inode, restricted) != Some(restricted);
        }
        if !has_changed {
            return restrictions;
        }
    }
}

#[cfg(test)]
mod tests {
    use RestrictionScope::{Group, Others, Owner};
    use smallvec::smallvec;

    use super::*;
    use crate::Timestamp;

    /// For a file of user 1 and group 10. The arguments are the uid, gid and mode of each directory.
    fn find_scope(source: (u32, u32, u32), target: (u32, u32, u32)) -> Option<RestrictionScope> {
        let ownerships = [source, target, (1, 10, 0o664)].map(|(uid, gid, mode)| Ownership { uid, gid, mode });
        let (sources, causes) = (smallvec![Inode(2)], smallvec![Timestamp::default()]);
        let relocation = Relocation { inode: Inode(4), sources, target: Inode(3), causes };
        let mut ownerships = (2..).map(Inode).zip(ownerships).collect();
        Some(
            compute_restrictions(&[relocation], &HashMap::default(), &mut ownerships)
                .get(&Inode(4))?
                .find_effective()?
                .0,
        )
    }

    #[test]
    fn a_restriction_excludes_those_whom_only_the_source_excludes() {
        assert_eq!(find_scope((2, 20, 0o755), (3, 30, 0o777)), None);
        assert_eq!(find_scope((1, 10, 0o700), (1, 20, 0o700)), None);
        assert_eq!(find_scope((2, 10, 0o770), (3, 10, 0o750)), None);
        assert_eq!(find_scope((2, 10, 0o770), (2, 20, 0o770)), Some(Others));
        assert_eq!(find_scope((2, 20, 0o770), (2, 20, 0o775)), Some(Group));
        assert_eq!(find_scope((1, 10, 0o700), (1, 10, 0o750)), Some(Group));
        assert_eq!(find_scope((1, 10, 0o700), (2, 10, 0o700)), Some(Group));
        assert_eq!(find_scope((1, 10, 0o705), (1, 10, 0o755)), Some(Group));
        assert_eq!(find_scope((2, 10, 0o700), (1, 10, 0o755)), Some(Owner));
    }
}
