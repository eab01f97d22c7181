//! The unions that an update has changed.
//!
//! Visible directories are members of one union if their parents are, and their placements have equal names and access
//! classes; a join adds a directory to the union of its parent. The parent graph is acyclic, so unions form a tree.
//!
//! A union is always resolved from the placements of its ancestors, never from the stored unions, so the order of the
//! search does not matter. The stored unions only limit the search to what can have changed.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use pandofs_runtime::{HashMap, HashSet, probe};

use super::Topology;
use super::child_index::PlacementKey;
use crate::{Creation, DirectoryState, Inode, Union};

pub(super) struct Regrouping<'a> {
    /// It has the new records and the previous unions.
    topology: &'a Topology,
    /// The new members of the union of each resolved directory, oldest first. They can be just that directory.
    members: HashMap<Inode, Rc<[Inode]>>,
}

impl<'a> Regrouping<'a> {
    pub fn new(topology: &'a Topology) -> Self {
        Self { topology, members: HashMap::default() }
    }

    /// The new union of each previous and new member of the unions that the `changed` directories can affect. `None`
    /// if the search reaches more than `visit_limit` directories.
    pub fn find_unions(
        mut self,
        changed: impl Iterator<Item = Inode>,
        was_visible: impl Fn(Inode) -> bool,
        visit_limit: usize,
    ) -> Option<BTreeMap<Inode, Option<Arc<Union>>>> {
        let topology = self.topology;
        let mut pending = Vec::from_iter(changed.filter(|&inode| self.may_be_member(inode)));
        let (mut unions, mut visited) = (BTreeMap::new(), HashSet::default());
        while let Some(inode) = pending.pop() {
            if !visited.insert(inode) {
                continue;
            } else if visited.len() > visit_limit {
                return None;
            }
            // Whether a changed class is in effect depends on other directories, which must count as written.
            if topology.get_creation(inode).is_some_and(|each| each.changed_class.is_some()) {
                pending.extend(topology.list_siblings(inode));
            }
            let (before, after) = (topology.get_members(&inode), self.resolve_members(inode));
            if before.len() == 1 && after.len() == 1 {
                continue;
            }
            pending.extend(before.iter().chain(&*after));
            if !unions.contains_key(&inode) {
                let union = (after.len() > 1).then(|| Arc::new(self.create_union(&after, &was_visible)));
                unions.extend(after.iter().map(|&member| (member, union.clone())));
            }
            // The children of two directories that unite or separate are compared from the side that has fewer.
            let get_size = |inode: Inode| (topology.nodes.get(inode).map(|node| node.visible_child_count), inode);
            let mut partners =
                before.iter().chain(&*after).filter(|other| before.contains(other) != after.contains(other));
            probe!("crdt.directories_united" if after.iter().any(|member| !before.contains(member)));
            probe!("crdt.union_separated" if before.iter().any(|&other| self.has_left(other, inode, &after)));
            if partners.any(|&other| get_size(inode) < get_size(other)) {
                pending.extend(topology.nodes.list_children(inode, PlacementKey::NAMES));
            }
        }
        Some(unions)
    }

    fn has_left(&self, other: Inode, inode: Inode, members: &[Inode]) -> bool {
        self.is_visible(other) && self.is_visible(inode) && !members.contains(&other)
    }

    /// If this is false, `inode` is in a union only if that of its parent or of another member has changed.
    fn may_be_member(&self, inode: Inode) -> bool {
        self.topology.unions.contains_key(&inode)
            || self.get_edge(inode).is_some_and(|(parent, key)| {
                key == PlacementKey::JOIN
                    || self.list_children(self.topology.get_members(&parent), key).any(|other| other != inode)
            })
    }

    fn create_union(&self, members: &[Inode], was_visible: impl Fn(Inode) -> bool) -> Union {
        let was_handle = |&member: &Inode| {
            self.topology.get_union(member).map_or_else(|| was_visible(member), |union| union.handle == member)
        };
        // Two handles meet when a popped move returns a directory to the name of its replacement, which is newer.
        let handle = members.iter().copied().rfind(was_handle).unwrap_or(members[0]);
        Union { members: members.to_vec(), handle }
    }

    fn resolve_members(&mut self, inode: Inode) -> Rc<[Inode]> {
        let (mut unresolved, mut next) = (Vec::new(), Some(inode));
        while let Some(ancestor) = next.filter(|ancestor| !self.members.contains_key(ancestor)) {
            unresolved.push(ancestor);
            next = self.get_edge(ancestor).map(|(parent, _)| parent);
        }
        while let Some(ancestor) = unresolved.pop() {
            if !self.members.contains_key(&ancestor) {
                let members: Rc<[Inode]> = self.list_members(ancestor).into();
                self.members.extend(members.iter().map(|&member| (member, members.clone())));
            }
        }
        self.members[&inode].clone()
    }

    /// `inode` has a name, and its parent is resolved.
    fn list_members(&self, inode: Inode) -> Vec<Inode> {
        let (topology, mut members) = (self.topology, vec![inode]);
        if let Some((parent, key)) = self.get_edge(inode) {
            members.extend(self.list_children(&self.members[&parent], key).filter(|&other| other != inode));
            if members.len() > 1 {
                self.retain_class(&mut members);
            }
        }
        let mut index = 0;
        while let Some(&member) = members.get(index) {
            members.extend(self.list_children(&[member], PlacementKey::JOIN));
            index += 1;
        }
        // A member without a creation was renamed. The others have joined it, so it is the oldest.
        let get_age = |inode| topology.get_creation(inode).map(|each| each.timestamp);
        members.sort_by_cached_key(|&member| (get_age(member), member));
        members
    }

    /// Keeps the `candidates` that have the name and the effective class of the first.
    fn retain_class(&self, candidates: &mut Vec<Inode>) {
        let placements =
            Vec::from_iter(candidates.iter().filter_map(|&each| Some((each, self.topology.decode_placement(each)?))));
        let named = placements.iter().filter(|(_, (_, name))| *name == placements[0].1.1);
        let creations = Vec::from_iter(named.filter_map(|(inode, (each, _))| Some((*inode, each.creation?))));
        let get_class = |creation: &Creation| {
            let mut peers =
                creations.iter().filter(|(_, other)| other.class == creation.class && !other.is_separated());
            let is_changed =
                creation.is_separated() || peers.all(|(_, other)| other.changed_class == creation.changed_class);
            creation.changed_class.filter(|_| is_changed).unwrap_or(creation.class).remove_mark()
        };
        let members = creations.iter().filter(|(_, each)| get_class(each) == get_class(&creations[0].1));
        probe!("crdt.changed_classes_united" if members.clone().any(|(_, each)| each.class != creations[0].1.class));
        *candidates = members.map(|(inode, _)| *inode).collect();
    }

    /// The visible children of `parents` that have `key`.
    fn list_children(&self, parents: &[Inode], key: PlacementKey) -> impl Iterator<Item = Inode> {
        parents.iter().flat_map(move |&parent| self.topology.nodes.list_children(parent, key..=key))
    }

    /// The parent and key of `inode`, if its union depends on that of its parent.
    fn get_edge(&self, inode: Inode) -> Option<(Inode, PlacementKey)> {
        let node = self.topology.nodes.get(inode).filter(|node| node.is_visible() && node.key != PlacementKey::NONE)?;
        Some((node.get_parent()?, node.key))
    }

    fn is_visible(&self, inode: Inode) -> bool {
        self.topology.get_state(inode) != DirectoryState::Deleted
    }
}
