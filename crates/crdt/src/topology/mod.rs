//! The directory tree: the effective placement and the visibility of every directory.
//!
//! The topology is a pure function of the records set in it, whatever their order and batching. Restoring the previous
//! records therefore rolls a batch back, and a directory whose parent is not loaded yet is just the top of a subtree.
//!
//! The unions are a function of the records too, but are stored with them: a change can reach any number of nested
//! unions, so it is computed once, when a batch is evaluated, and [set](Topology::set_union) when that commits.

mod batch;
mod child_index;
mod nodes;
mod pop_log;
mod regrouping;
mod stable;
mod summary;
mod update;

use std::borrow::Borrow;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use pandofs_runtime::{HashMap, codec};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use self::batch::{MergeBatch, MergeEffects, RecordUpdate};
use self::child_index::PlacementKey;
use self::nodes::NodeMap;
pub use self::nodes::PREFETCH_COUNT;
use self::pop_log::PopLog;
use self::stable::StableResolution;
pub use self::summary::RecordSummary;
use self::update::{PackedRecord, Update};
use crate::{
    Claim, ClaimChange, Creation, DirectoryRecord, DirectoryState, DiscardedMove, FileKind, Inode, LinkId, Location,
    Name, Placement, Timestamp, Union,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateChange {
    pub inode: Inode,
    pub before: DirectoryState,
    pub after: DirectoryState,
}

/// A change of the union that `inode` is a member of.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnionChange {
    pub inode: Inode,
    pub before: Option<Arc<Union>>,
    pub after: Option<Arc<Union>>,
}

/// The new placement of a visible directory, which can be a join or belong to any member of a union.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PlacementChange {
    pub inode: Inode,
    pub location: Location,
    /// Whether the effects depend on the directories that `mkdir` has given this name, in any member of the parent.
    pub can_unite: bool,
}

/// The effects of a batch of records, sorted by inode.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TopologyChanges {
    pub claims: Vec<ClaimChange>,
    pub states: Vec<StateChange>,
    pub unions: Vec<UnionChange>,
    pub placements: Vec<PlacementChange>,
    /// The directories whose placement the search for cycles has read, other than `written`. A move of one of them
    /// changes the effects only if it closes a cycle.
    pub ancestors: Vec<Inode>,
    /// The directories whose keep token the effects depend on, other than `written`.
    pub parents: Vec<Inode>,
    /// The directories whose record, placement, visibility or union the batch can change, and the members of the cycles that it
    /// breaks. Two batches have the same effects in either order if neither writes a directory in a list of the other.
    pub written: Vec<Inode>,
}

/// A user's move that cycle popping undid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndoneMove {
    pub inode: Inode,
    pub timestamp: Timestamp,
    pub destination: Location,
}

#[derive(Default)]
pub struct Topology {
    nodes: NodeMap,
    /// The number of popped placements of each directory that has any.
    pop_counts: HashMap<Inode, usize>,
    pop_log: PopLog,
    stable_resolution: Mutex<StableResolution>,
    /// By member.
    unions: HashMap<Inode, Arc<Union>>,
}

/// The claim that a directory at `placement` would have if it were in no union.
fn create_claim(inode: Inode, placement: Placement, is_revived: bool) -> Claim {
    let (link_id, kind, timestamp) = (LinkId::Initial, FileKind::Directory, placement.get_claim_timestamp());
    Claim { inode, link_id, kind, location: placement.location, timestamp, is_revived, copy_of: None, handle: None }
}

/// Turns the `claim` that a directory would have alone into the one that it has as a member of `union`.
fn unite_claim(
    claim: Option<Claim>,
    union: Option<&Arc<Union>>,
    get_state: impl Fn(Inode) -> DirectoryState,
) -> Option<Claim> {
    let Some(union) = union else { return claim };
    let is_revived = union.members.iter().all(|&member| get_state(member) == DirectoryState::Revived);
    let claim = claim.filter(|claim| claim.inode == union.get_representative())?;
    Some(Claim { is_revived, handle: Some(union.handle), ..claim })
}

impl Topology {
    /// A topology of one directory below live `parents`. A change of `record` within `parents` has the same effects here
    /// as in the whole topology, if the directory is on no cycle before or after, and is removed only without children.
    pub fn create_excerpt(
        inode: Inode,
        record: Option<&DirectoryRecord>,
        parents: impl Iterator<Item = Inode>,
    ) -> Self {
        let live_record = DirectoryRecord { tokens: vec![Timestamp::default()], ..DirectoryRecord::default() };
        let records = parents.map(|parent| (parent, Some(&live_record))).chain([(inode, record)]);
        let mut excerpt = Self::default();
        excerpt.load_records(records);
        excerpt
    }

    /// Sets or removes `records` without computing the effects: for loading, in any order, and for committed rows. One
    /// call visits each ancestor once.
    pub fn load_records(&mut self, records: impl IntoIterator<Item = (Inode, Option<impl Borrow<DirectoryRecord>>)>) {
        Update::new(self, false).apply_records(records);
    }

    /// Like [`load_records`](Self::load_records), for encoded records. `observe` gets each record before and after.
    ///
    /// `is_complete` promises that no earlier record has one of the new directories as its parent. Each cycle through a new
    /// directory with one placement then also has a move of this call, so only moves are checked.
    pub fn load_rows(
        &mut self,
        rows: impl IntoIterator<Item = (Inode, Option<impl AsRef<[u8]>>)>,
        is_complete: bool,
        observe: impl FnMut(Inode, Option<&RecordSummary>, Option<&RecordSummary>),
    ) {
        Update::new(self, false).load_rows(rows, is_complete, Some(observe));
    }

    /// Like [`load_rows`](Self::load_rows), but does not decode the previous records.
    pub fn set_rows(&mut self, rows: impl IntoIterator<Item = (Inode, Option<impl AsRef<[u8]>>)>, is_complete: bool) {
        Update::new(self, false).load_rows(
            rows,
            is_complete,
            None::<fn(Inode, Option<&RecordSummary>, Option<&RecordSummary>)>,
        );
    }

    /// Like [`load_records`](Self::load_records), for one record.
    pub fn set_record(&mut self, inode: Inode, record: Option<&DirectoryRecord>) {
        self.load_records([(inode, record)]);
    }

    /// Sets what a [`UnionChange`] has reported for `member`.
    pub fn set_union(&mut self, member: Inode, union: Option<Arc<Union>>) {
        match union {
            Some(union) => self.unions.insert(member, union),
            None => self.unions.remove(&member),
        };
    }

    /// Sets a batch of records and the unions that follow from it, and returns its effects.
    pub fn set_records(&mut self, records: &[(Inode, DirectoryRecord)]) -> TopologyChanges {
        let changes = self.apply_records(records, usize::MAX).expect("the search has no limit");
        changes.unions.iter().for_each(|change| self.set_union(change.inode, change.after.clone()));
        changes
    }

    fn apply_records(&mut self, records: &[(Inode, DirectoryRecord)], visit_limit: usize) -> Option<TopologyChanges> {
        let mut update = Update::new(self, true);
        update.visit_limit = visit_limit;
        update.apply_records(records.iter().map(|(inode, record)| (*inode, Some(record))))
    }

    /// The effects that [`set_records`](Self::set_records) would have. Leaves the topology unchanged.
    pub fn evaluate_records(&mut self, records: &[(Inode, DirectoryRecord)]) -> TopologyChanges {
        self.inspect_records(records, usize::MAX, |_, changes| changes).expect("the search has no limit")
    }

    /// The moves that `records` have discarded, and possibly earlier ones of the directories in their `changes`.
    fn list_batch_discarded_moves(
        &self,
        records: &[(Inode, DirectoryRecord)],
        changes: &TopologyChanges,
    ) -> Vec<DiscardedMove> {
        let changed = changes.placements.iter().map(|change| change.inode);
        let popped = changed.chain(records.iter().map(|(inode, _)| *inode)).filter(|&inode| self.is_popped(inode));
        let contested = records.iter().filter(|(_, record)| record.tokens.len() > 1).map(|(inode, _)| *inode);
        let inodes = BTreeSet::from_iter(popped.chain(contested));
        inodes.into_iter().flat_map(|inode| self.list_discarded_moves(inode)).collect()
    }

    /// Runs `inspect` with `records` set, and then restores the previous ones. `None` if the search for changed unions
    /// reaches more than `visit_limit` directories.
    fn inspect_records<T>(
        &mut self,
        records: &[(Inode, DirectoryRecord)],
        visit_limit: usize,
        inspect: impl FnOnce(&Self, TopologyChanges) -> T,
    ) -> Option<T> {
        let previous: Vec<_> =
            records.iter().map(|(inode, _)| (*inode, PackedRecord::from_topology(self, *inode))).collect();
        let result = self.apply_records(records, visit_limit).map(|changes| inspect(self, changes));
        Update::new(self, false).restore_records(previous);
        result
    }

    pub fn get_record(&self, inode: Inode) -> Option<DirectoryRecord> {
        Some(codec::decode(self.get_encoded_record(inode)?).expect("the topology holds encoded records"))
    }

    pub fn get_encoded_record(&self, inode: Inode) -> Option<&[u8]> {
        self.nodes.get(inode).filter(|node| node.has_record()).map(|node| &*node.encoded_record)
    }

    /// Makes the next reads of the records of up to [`PREFETCH_COUNT`] `inodes` faster.
    pub fn prefetch_records(&self, inodes: &[Inode]) {
        self.nodes.prefetch_records(inodes.iter().copied());
    }

    /// Like [`Self::prefetch_records`], also for walks from them.
    pub fn prefetch_ancestors(&self, inodes: &[Inode]) {
        self.prefetch_records(inodes);
        self.nodes.prefetch_ancestors(inodes.iter().copied());
    }

    /// Like [`Self::prefetch_records`], for the parents and the visible children of `inodes`.
    pub fn prefetch_children(&self, inodes: &[Inode]) {
        self.nodes.prefetch_parents(inodes.iter().copied());
    }

    pub fn get_state(&self, inode: Inode) -> DirectoryState {
        match self.nodes.get(inode) {
            _ if inode == Inode::ROOT => DirectoryState::Live,
            Some(node) if node.has_token() => DirectoryState::Live,
            Some(node) if node.has_record() && node.is_visible() => DirectoryState::Revived,
            _ => DirectoryState::Deleted,
        }
    }

    pub fn get_union(&self, member: Inode) -> Option<&Arc<Union>> {
        self.unions.get(&member)
    }

    /// The members of the union of `inode`, or else only `inode`.
    pub fn get_members<'a>(&'a self, inode: &'a Inode) -> &'a [Inode] {
        self.get_union(*inode).map_or(std::slice::from_ref(inode), |union| &union.members)
    }

    pub fn get_representative(&self, inode: Inode) -> Inode {
        self.get_members(&inode)[0]
    }

    /// The inode that lookups return for the directory `inode`.
    pub fn get_handle(&self, inode: Inode) -> Inode {
        self.get_union(inode).map_or(inode, |union| union.handle)
    }

    /// The directory whose placement names `inode`: its representative, also if it was deleted after it joined one.
    pub fn find_named_member(&self, mut inode: Inode) -> Inode {
        while let Some(node) = self.nodes.get(inode).filter(|node| node.key == PlacementKey::JOIN) {
            inode = node.get_parent().expect("a join has a parent");
        }
        self.get_representative(inode)
    }

    /// The claim of a visible directory other than the root, or of its union.
    pub fn get_claim(&self, inode: Inode) -> Option<Claim> {
        let claim = self.get_member_claim(self.get_representative(inode));
        unite_claim(claim, self.get_union(inode), |member| self.get_state(member))
    }

    /// The claim that a visible directory would have if it were in no union.
    fn get_member_claim(&self, inode: Inode) -> Option<Claim> {
        let is_revived = match self.get_state(inode) {
            DirectoryState::Deleted => return None,
            state => state == DirectoryState::Revived,
        };
        Some(create_claim(inode, self.get_placement(inode)?, is_revived))
    }

    /// The newest placement that survives cycle popping.
    pub fn get_placement(&self, inode: Inode) -> Option<Placement> {
        let (mut placement, name) = self.decode_placement(inode)?;
        placement.location.name = Name::copy_from_slice(name);
        Some(placement)
    }

    /// Like [`Self::get_placement`], with the name apart, which saves an allocation.
    fn decode_placement(&self, inode: Inode) -> Option<(Placement, &[u8])> {
        summary::decode_placement(self.get_encoded_record(inode)?, self.get_pop_count(inode))
    }

    fn get_creation(&self, inode: Inode) -> Option<Creation> {
        self.decode_placement(inode)?.0.creation
    }

    pub fn get_parent(&self, inode: Inode) -> Option<Inode> {
        self.nodes.get(inode)?.get_parent()
    }

    /// `inode` and its ancestors, without the root.
    pub fn list_ancestors(&self, inode: Inode) -> impl Iterator<Item = Inode> {
        self.nodes.list_ancestors(inode)
    }

    /// Like [`Self::list_ancestors`], once each popped one is pinned. The pin of a member joins its representative.
    pub(crate) fn list_pinned_ancestors(&self, inode: Inode) -> Vec<Inode> {
        let (mut ancestors, mut next_start) = (Vec::new(), Some(inode));
        while let Some(start) = next_start {
            let is_joined =
                |&ancestor: &Inode| self.is_popped(ancestor) && self.get_representative(ancestor) != ancestor;
            let joined = self.list_ancestors(start).inspect(|&ancestor| ancestors.push(ancestor)).find(is_joined);
            next_start = joined.map(|member| self.get_representative(member));
        }
        ancestors
    }

    /// Whether the newest placement of `inode` is popped.
    pub fn is_popped(&self, inode: Inode) -> bool {
        self.pop_counts.contains_key(&inode)
    }

    /// Whether `inode` is on a cycle that popping has broken, so that moving it can reactivate a placement.
    pub fn is_cycle_member(&self, inode: Inode) -> bool {
        self.pop_log.has_member(inode)
    }

    /// Whether a visible directory outside the union of `inode` may have been created under its name.
    pub(crate) fn has_name_clash(&self, inode: Inode) -> bool {
        self.list_siblings(inode).any(|other| !self.get_members(&inode).contains(&other))
    }

    /// The other visible directories in the union of the parent of `inode` that have its [`PlacementKey`].
    fn list_siblings(&self, inode: Inode) -> impl Iterator<Item = Inode> {
        let node = self.nodes.get(inode).filter(|node| node.key != PlacementKey::NONE);
        let edge = node.and_then(|node| Some((node.get_parent()?, node.key)));
        let siblings = edge.into_iter().flat_map(move |(parent, key)| {
            let members = SmallVec::<[Inode; 2]>::from(self.get_members(&parent));
            members.into_iter().flat_map(move |member| self.nodes.list_children(member, key..=key))
        });
        siblings.filter(move |&other| other != inode)
    }

    pub fn list_visible_children(&self, inode: Inode) -> impl Iterator<Item = Inode> {
        self.nodes.list_children(inode, PlacementKey::ALL)
    }

    pub fn has_visible_child(&self, inode: Inode) -> bool {
        self.nodes.get(inode).is_some_and(|node| node.visible_child_count > 0)
    }

    /// Sorted.
    pub fn list_popped_directories(&self) -> Vec<Inode> {
        let mut inodes = Vec::from_iter(self.pop_counts.keys().copied());
        inodes.sort_unstable();
        inodes
    }

    /// Whether `inode` has a popped placement inside a deleted directory, which it keeps from being purged.
    pub fn is_obstructing(&self, inode: Inode) -> bool {
        let placements = self.get_record(inode).into_iter().flat_map(|record| record.placements).rev();
        let mut popped = placements.take(self.pop_counts.get(&inode).copied().unwrap_or(0));
        popped.any(|each| self.get_state(each.location.parent) == DirectoryState::Deleted)
    }

    /// The newest popped move of each visible directory, sorted by inode. Popped pins are not moves.
    pub fn list_undone_moves(&self) -> Vec<UndoneMove> {
        let find_move = |(&inode, &pop_count): (&Inode, &usize)| {
            let mut popped = self.get_record(inode)?.placements.into_iter().rev().take(pop_count);
            let Placement { timestamp, location, .. } = popped.find(|placement| placement.timestamp.pin.is_none())?;
            Some(UndoneMove { inode, timestamp: timestamp.base, destination: location })
        };
        let visible = self.pop_counts.iter().filter(|(inode, _)| self.get_state(**inode) != DirectoryState::Deleted);
        let mut moves: Vec<_> = visible.filter_map(find_move).collect();
        moves.sort_unstable_by_key(|undone_move| undone_move.inode);
        moves
    }

    /// Includes deleted directories, and while loading, the missing parents of visible ones.
    pub fn get_directory_count(&self) -> usize {
        self.nodes.get_node_count()
    }

    pub(crate) fn get_pop_count(&self, inode: Inode) -> usize {
        self.pop_counts.get(&inode).copied().unwrap_or(0)
    }
}
