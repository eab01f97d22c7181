//! The evaluation of a merge, which leaves the topology unchanged.
//!
//! Most records of a merge are *independent*: before and after it, the directory is at its newest placement, is visible
//! exactly if it has a token, and is in no union. The effects of such a record follow from the record alone, on any thread.
//! The topology is only read, to check these conditions. The *dependent* records, which race with something, are applied
//! to the topology and undone. That is exact without the independent ones, as long as it reaches none of them.
//!
//! Records whose conditions rest on each other form a *group*, such as the directories of a tree that the merge creates or
//! removes. A group is dependent as a whole.

use pandofs_runtime::{HashMap, count, probe};

use super::child_index::PlacementKey;
use super::{PREFETCH_COUNT, StateChange, Topology, TopologyChanges, UnionChange, create_claim};
use crate::{ClaimChange, DirectoryRecord, DirectoryState, DiscardedMove, Inode, Location, Placement, Relocation};

/// Each evaluation of the dependent records can reach further ones. After this many, or once they have taken half as many
/// records as the batch has, all records are dependent.
const MAX_PARTIAL_EVALUATIONS: usize = 4;

/// The parent and the key of a placement.
type Edge = (Inode, PlacementKey);

/// A record that a merge changes.
pub struct RecordUpdate {
    pub inode: Inode,
    pub record: DirectoryRecord,
    /// The newest committed placement.
    previous_placement: Option<Placement>,
    had_token: bool,
    had_files: bool,
    /// As of the last evaluation.
    is_independent: bool,
}

impl RecordUpdate {
    /// `record` is the committed record of `inode`, to which the caller then applies its changes.
    pub fn new(inode: Inode, record: DirectoryRecord) -> Self {
        let (had_token, had_files) = (!record.tokens.is_empty(), record.file_partitions != 0);
        let previous_placement = record.placements.last().cloned();
        Self { inode, previous_placement, had_token, had_files, record, is_independent: false }
    }

    pub fn is_new(&self) -> bool {
        self.previous_placement.is_none()
    }

    /// The parent of the newest placement, if that is not the committed one.
    pub fn get_new_parent(&self) -> Option<Inode> {
        let [before, after] = self.get_placements().map(|placement| Some(placement?.location.parent));
        after.filter(|_| after != before)
    }

    /// The parents whose keep token the effects depend on, if the record is independent.
    pub fn list_parents(&self) -> impl Iterator<Item = Inode> {
        self.get_live_placements().into_iter().flatten().map(|placement| placement.location.parent)
    }

    /// The new location, if the effects depend on the directories that `mkdir` has given this name.
    pub fn get_unitable_location(&self) -> Option<&Location> {
        let [_, after] = self.get_live_placements();
        after.filter(|placement| PlacementKey::new(placement) != PlacementKey::NONE).map(|each| &each.location)
    }

    /// The change of state, if the record is independent.
    pub fn find_state_change(&self) -> Option<StateChange> {
        let get_state = |placement: Option<_>| placement.map_or(DirectoryState::Deleted, |_| DirectoryState::Live);
        let [before, after] = self.get_live_placements().map(get_state);
        (self.is_independent && before != after).then_some(StateChange { inode: self.inode, before, after })
    }

    /// The changes of the claim, if the record is independent.
    pub fn list_claim_changes(&self) -> impl Iterator<Item = ClaimChange> + use<> {
        let placements = if self.is_independent { self.get_live_placements() } else { [None; 2] };
        let claims = placements.map(|placement| Some(create_claim(self.inode, placement?.clone(), false)));
        let [before, after] = if claims[0] == claims[1] { [None, None] } else { claims };
        before.map(ClaimChange::Remove).into_iter().chain(after.map(ClaimChange::Add))
    }

    fn has_token(&self) -> bool {
        !self.record.tokens.is_empty()
    }

    /// Before and after the merge.
    fn get_placements(&self) -> [Option<&Placement>; 2] {
        [self.previous_placement.as_ref(), self.record.placements.last()]
    }

    fn get_live_placements(&self) -> [Option<&Placement>; 2] {
        let [before, after] = self.get_placements();
        [before.filter(|_| self.had_token), after.filter(|_| self.has_token())]
    }

    /// Whether the record alone shows a race.
    fn has_race(&self) -> bool {
        self.had_files
            || self.record.file_partitions != 0
            || self.record.tokens.len() > 1
            || self.record.placements.is_empty()
            || self.get_placements().into_iter().flatten().any(Placement::is_join)
    }
}

/// What the checks read of a [`RecordUpdate`].
struct Transition {
    inode: Inode,
    /// Before and after the merge, if the directory has a token then.
    edges: [Option<Edge>; 2],
    parent: Option<Inode>,
    /// A cycle through a new directory with one placement also has a move of the batch.
    can_close_cycle: bool,
    /// The records of the batch that have a token and this parent before the merge, if this one is not live throughout.
    previous_child_count: u32,
    /// The index of another member of the group, or this one's for its root.
    group: u32,
    /// Valid for the root of a group.
    is_dependent: bool,
}

/// What the dependent records of a merge change in the tree, sorted by inode.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct MergeEffects {
    pub claims: Vec<ClaimChange>,
    pub states: Vec<StateChange>,
    pub unions: Vec<UnionChange>,
    /// The moves that the merge discards, and possibly earlier ones of the directories that it changes.
    pub discarded_moves: Vec<DiscardedMove>,
    /// Those by the placements that the merge pops.
    pub relocations: Vec<Relocation>,
    /// The directories that are popped after the merge, on a cycle that it changes.
    pub popped: Vec<Inode>,
    /// The parent of each directory that the dependent records reach. Any other changed record is at its newest placement.
    pub parents: Vec<(Inode, Inode)>,
}

impl MergeEffects {
    /// Adds the effects of the independent ones among `updates`.
    pub fn add_independent_effects(&mut self, updates: &[RecordUpdate]) {
        self.claims.extend(updates.iter().flat_map(RecordUpdate::list_claim_changes));
        self.claims.sort_by_key(|change| change.get_claim().inode);
        self.states.extend(updates.iter().filter_map(RecordUpdate::find_state_change));
        self.states.sort_by_key(|change| change.inode);
    }
}

/// The caller [checks](Self::check_next_records) all records, [evaluates](Self::evaluate_dependent_records) the dependent
/// ones, and [finishes](Self::finish). Between these calls, the topology can change in ways that
/// close no cycle and leave alone what [`RecordUpdate`] and [`TopologyChanges`] list.
pub struct MergeBatch {
    updates: Vec<RecordUpdate>,
    transitions: Vec<Transition>,
    indexes: HashMap<Inode, usize>,
    checked_count: usize,
    /// A member of the group that has each edge on which directories can unite.
    unitable_edges: HashMap<Edge, usize>,
    /// The latest walk that has reached each directory, by its start.
    walks: HashMap<Inode, Inode>,
    dependent_changes: TopologyChanges,
    discarded_moves: Vec<DiscardedMove>,
    relocations: Vec<Relocation>,
    popped: Vec<Inode>,
    parents: Vec<(Inode, Inode)>,
}

impl MergeBatch {
    /// `updates` must be sorted by inode.
    pub fn new(updates: Vec<RecordUpdate>) -> Self {
        let create_transition = |(update, group): (&RecordUpdate, u32)| Transition {
            inode: update.inode,
            edges: update.get_live_placements().map(|each| Some((each?.location.parent, PlacementKey::new(each?)))),
            parent: update.record.placements.last().map(|placement| placement.location.parent),
            can_close_cycle: update.get_new_parent().is_some()
                && !(update.is_new() && update.record.placements.len() == 1),
            previous_child_count: 0,
            group,
            is_dependent: update.has_race(),
        };
        let mut batch = Self {
            transitions: updates.iter().zip(0..).map(create_transition).collect(),
            indexes: updates.iter().map(|update| update.inode).zip(0..).collect(),
            checked_count: 0,
            unitable_edges: HashMap::default(),
            walks: HashMap::with_capacity_and_hasher(2 * updates.len(), Default::default()),
            dependent_changes: TopologyChanges::default(),
            discarded_moves: Vec::new(),
            relocations: Vec::new(),
            popped: Vec::new(),
            parents: Vec::new(),
            updates,
        };
        batch.group_by_parents();
        batch.group_by_edges();
        batch
    }

    /// Finds out which of the next few records are independent, unless a dependent one reaches them. Returns whether any
    /// records remain.
    pub fn check_next_records(&mut self, topology: &Topology) -> bool {
        let indexes = self.checked_count..self.transitions.len().min(self.checked_count + PREFETCH_COUNT);
        let transitions = self.transitions[indexes.clone()].iter();
        let edges = transitions.clone().flat_map(|transition| transition.edges).flatten();
        topology.nodes.prefetch_parents(edges.map(|(parent, _)| parent));
        topology
            .nodes
            .prefetch_ancestors(transitions.filter(|each| each.can_close_cycle).filter_map(|each| each.parent));
        self.checked_count = indexes.end;
        indexes.for_each(|index| self.check_record(topology, index));
        self.checked_count < self.transitions.len()
    }

    fn check_record(&mut self, topology: &Topology, index: usize) {
        let transition @ &Transition { inode, edges, can_close_cycle, .. } = &self.transitions[index];
        let has_no_other_children = || {
            let child_count = topology.nodes.get(inode).map_or(0, |node| node.visible_child_count);
            child_count == if edges[0].is_some() { transition.previous_child_count } else { 0 }
        };
        let is_independent = !topology.is_cycle_member(inode)
            && topology.get_union(inode).is_none()
            && (edges.iter().all(Option::is_some) || has_no_other_children())
            && edges.into_iter().flatten().all(|edge| self.is_edge_independent(topology, edge));
        if !is_independent {
            self.mark_dependent(index);
        } else if can_close_cycle {
            self.mark_cycle(topology, inode);
        }
    }

    /// Returns the changes of the dependent records. It can be repeated after the topology has changed.
    pub fn evaluate_dependent_records(&mut self, topology: &mut Topology) -> &TopologyChanges {
        self.try_evaluate_dependent_records(topology, usize::MAX).expect("the search has no limit")
    }

    /// Like [`Self::evaluate_dependent_records`], but gives up if the search for changed unions reaches more than
    /// `visit_limit` directories. One record can unite or separate trees of any size.
    pub fn try_evaluate_dependent_records(
        &mut self,
        topology: &mut Topology,
        visit_limit: usize,
    ) -> Option<&TopologyChanges> {
        let mut evaluated_count = 0;
        for evaluation_count in 1.. {
            let indexes = Vec::from_iter((0..self.updates.len()).filter(|&index| self.is_dependent(index)));
            evaluated_count += indexes.len();
            count!("merges.topology_evaluated_records", indexes.len());
            let updates = indexes.into_iter().map(|index| &self.updates[index]);
            let records = Vec::from_iter(updates.map(|update| (update.inode, update.record.clone())));
            let has_grown = topology.inspect_records(&records, visit_limit, |topology, changes| {
                self.discarded_moves = topology.list_batch_discarded_moves(&records, &changes);
                let written = changes.written.iter().copied();
                self.parents = written.clone().filter_map(|inode| Some((inode, topology.get_parent(inode)?))).collect();
                self.popped = written.clone().filter(|&inode| topology.is_popped(inode)).collect();
                self.relocations = written.flat_map(|inode| topology.list_pop_relocations(inode)).collect();
                let has_grown = self.mark_reached_records(topology, &changes);
                self.dependent_changes = changes;
                has_grown
            })?;
            if !has_grown {
                break;
            }
            probe!("crdt.dependent_records_evaluated_again");
            if evaluation_count == MAX_PARTIAL_EVALUATIONS || 2 * evaluated_count > self.updates.len() {
                self.transitions.iter_mut().for_each(|transition| transition.is_dependent = true);
            }
        }
        for index in 0..self.updates.len() {
            self.updates[index].is_independent = !self.is_dependent(index);
        }
        self.relocations.retain(|each| !topology.list_pop_relocations(each.inode).contains(each));
        Some(&self.dependent_changes)
    }

    /// The result has the effects of the dependent records. Each independent one [lists](RecordUpdate::list_claim_changes) its own.
    pub fn finish(self) -> (Vec<RecordUpdate>, MergeEffects) {
        let TopologyChanges { claims, states, unions, .. } = self.dependent_changes;
        let Self { updates, discarded_moves, relocations, popped, parents, .. } = self;
        (updates, MergeEffects { claims, states, unions, discarded_moves, relocations, popped, parents })
    }

    /// Groups each directory with those of its parents that lack a token before or after the merge.
    fn group_by_parents(&mut self) {
        for index in 0..self.transitions.len() {
            for (edge, is_previous) in self.transitions[index].edges.into_iter().zip([true, false]) {
                let Some(&parent_index) = edge.and_then(|(parent, _)| self.indexes.get(&parent)) else { continue };
                let parent = &mut self.transitions[parent_index];
                let [had_token, has_token] = parent.edges.map(|edge| edge.is_some());
                if !(had_token && has_token) {
                    parent.previous_child_count += u32::from(is_previous);
                    self.join_groups(index, parent_index);
                    if !(if is_previous { had_token } else { has_token }) {
                        self.mark_dependent(index);
                    }
                }
            }
        }
    }

    /// Groups the directories that have one unitable edge. They are dependent if they have it at the same time.
    fn group_by_edges(&mut self) {
        for side in [0, 1] {
            let mut holders = HashMap::default();
            for index in 0..self.transitions.len() {
                let edge = self.transitions[index].edges[side].filter(|&(_, key)| key != PlacementKey::NONE);
                let Some(edge) = edge else { continue };
                let other_index = *self.unitable_edges.entry(edge).or_insert(index);
                self.join_groups(index, other_index);
                if holders.insert(edge, index).is_some() {
                    self.mark_dependent(index);
                }
            }
        }
    }

    /// The batch has compared its own directories with each other.
    fn is_edge_independent(&self, topology: &Topology, (parent, key): Edge) -> bool {
        let is_in_batch = |inode| self.indexes.contains_key(&inode);
        (topology.get_state(parent) == DirectoryState::Live || is_in_batch(parent))
            && topology.get_union(parent).is_none()
            && (key == PlacementKey::NONE || topology.nodes.list_children(parent, key..=key).all(is_in_batch))
    }

    /// Marks the independent records that `changes` affect or depend on. `topology` has the dependent records. Returns
    /// whether there was any.
    fn mark_reached_records(&mut self, topology: &Topology, changes: &TopologyChanges) -> bool {
        let find_index = |inode: &Inode| self.indexes.get(inode).copied();
        let mut reached = Vec::from_iter(changes.written.iter().filter_map(find_index));
        let parents = changes.parents.iter().filter_map(find_index);
        reached.extend(parents.filter(|&index| self.transitions[index].edges[1].is_none()));
        let nodes = changes.written.iter().filter_map(|&inode| topology.nodes.get(inode));
        let edges = nodes.filter(|node| node.is_visible()).filter_map(|node| Some((node.get_parent()?, node.key)));
        reached.extend(edges.filter_map(|edge| self.unitable_edges.get(&edge)));
        if !changes.unions.is_empty() {
            let is_regrouped =
                |(parent, _): &Edge| changes.unions.binary_search_by_key(parent, |each| each.inode).is_ok();
            let has_regrouped_parent =
                |&index: &usize| self.transitions[index].edges.iter().flatten().any(is_regrouped);
            reached.extend((0..self.transitions.len()).filter(has_regrouped_parent));
        }
        let mut has_grown = false;
        reached.into_iter().for_each(|index| has_grown |= self.mark_dependent(index));
        // The walks of `check_record` have found every cycle without a written directory, and `topology` has none of its own.
        if (0..self.updates.len())
            .any(|index| self.updates[index].get_new_parent().is_some() && !self.is_dependent(index))
        {
            self.walks.clear();
            changes.written.iter().for_each(|&inode| has_grown |= self.mark_cycle(topology, inode));
        }
        has_grown
    }

    /// Walks up from `start`, and marks the records on the cycle that the walk enters, if any. Returns whether there was one.
    fn mark_cycle(&mut self, topology: &Topology, start: Inode) -> bool {
        let mut next = Some(start);
        while let Some(inode) = next.filter(|&inode| inode != Inode::ROOT) {
            match self.walks.insert(inode, start) {
                None => next = self.get_parent(topology, inode),
                Some(walk) if walk == start => return self.mark_members(topology, inode),
                Some(_) => break,
            }
        }
        false
    }

    fn mark_members(&mut self, topology: &Topology, start: Inode) -> bool {
        let (mut indexes, mut next) = (Vec::new(), Some(start));
        while let Some(member) = next {
            indexes.extend(self.indexes.get(&member));
            next = self.get_parent(topology, member).filter(|&parent| parent != start);
        }
        indexes.into_iter().fold(false, |has_grown, index| self.mark_dependent(index) | has_grown)
    }

    /// The parent of `inode` once the independent records are applied to `topology`.
    fn get_parent(&mut self, topology: &Topology, inode: Inode) -> Option<Inode> {
        match self.indexes.get(&inode).copied() {
            Some(index) if !self.is_dependent(index) => self.transitions[index].parent,
            _ => topology.get_parent(inode),
        }
    }

    fn is_dependent(&mut self, index: usize) -> bool {
        let root = self.find_root(index);
        self.transitions[root].is_dependent
    }

    /// Returns whether the record was independent.
    fn mark_dependent(&mut self, index: usize) -> bool {
        let root = self.find_root(index);
        !std::mem::replace(&mut self.transitions[root].is_dependent, true)
    }

    fn join_groups(&mut self, left: usize, right: usize) {
        let (left, right) = (self.find_root(left), self.find_root(right));
        self.transitions[right].is_dependent |= self.transitions[left].is_dependent;
        self.transitions[left].group = right as u32;
    }

    /// Union-find with path halving.
    fn find_root(&mut self, mut index: usize) -> usize {
        while self.transitions[index].group as usize != index {
            let grandparent = self.transitions[self.transitions[index].group as usize].group;
            self.transitions[index].group = grandparent;
            index = grandparent as usize;
        }
        index
    }
}
