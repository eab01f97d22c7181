//! One incremental update of the topology, in three phases.
//!
//! 1. Store the records, and undo the pops that depend on changed placements.
//! 2. Walk up from each directory whose parent changed. While the walk finds a cycle, pop its newest placement.
//! 3. Count the changed directories in their new parents, and then remove them from the counts of their old ones.
//!
//! The parent graph can have cycles until phase 2 ends. A directory is therefore *detached* from its parent before it
//! changes, and visibility propagates only in phase 3, along attached edges. Because counts rise before they fall, it stops
//! at the first ancestor whose visibility does not change.
//!
//! An update leaves the unions as they are, and reports how they change.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};
use std::iter;
use std::num::NonZeroU64;

use pandofs_runtime::codec;
use pandofs_runtime::{HashMap, HashSet, probe};
use smallvec::SmallVec;

use super::child_index::PlacementKey;
use super::nodes::{Liveness, PREFETCH_COUNT, SHORT_WALK_LENGTH, coarsen_time};
use super::pop_log::Member;
use super::regrouping::Regrouping;
use super::{PlacementChange, RecordSummary, StateChange, Topology, TopologyChanges, UnionChange, unite_claim};
use crate::{Claim, ClaimChange, DirectoryRecord, DirectoryState, Inode, Placement, PlacementTimestamp};

pub(super) struct Update<'a> {
    topology: &'a mut Topology,
    /// The state and member claim that each affected directory had before the update, if the effects are requested.
    snapshots: Option<BTreeMap<Inode, (DirectoryState, Option<Claim>)>>,
    detached: Vec<Inode>,
    /// The parent that still counts each detached directory that was visible.
    former_parents: Vec<Inode>,
    /// Every cycle contains one of these directories.
    reparented: Vec<Inode>,
    /// The directories on the long walks that have reached the root. No pop changes those.
    acyclic: HashSet<Inode>,
    /// As in [`TopologyChanges`], if the effects are requested.
    ancestors: Vec<Inode>,
    parents: Vec<Inode>,
    /// The most directories that the search for changed unions may reach.
    pub visit_limit: usize,
}

/// What a node keeps of a record. The default value stands for no record.
#[derive(Default)]
pub(super) struct PackedRecord {
    encoded: Box<[u8]>,
    liveness: Liveness,
    newest_edge: Edge,
    placed_at: u32,
}

/// The parent and the key of a placement.
type Edge = (Option<NonZeroU64>, PlacementKey);

fn get_edge(placement: Option<&Placement>) -> Edge {
    placement.map(|each| (NonZeroU64::new(each.location.parent.0), PlacementKey::new(each))).unwrap_or_default()
}

impl PackedRecord {
    fn new(encoded: &[u8], summary: &RecordSummary) -> Self {
        let (time, parent) = summary.placements.last().copied().unwrap_or_default();
        let (newest_edge, placed_at) = ((NonZeroU64::new(parent.0), summary.key), coarsen_time(time));
        Self { encoded: encoded.into(), liveness: summary.liveness, newest_edge, placed_at }
    }

    fn from_encoded(encoded: &[u8]) -> Self {
        Self::new(encoded, &RecordSummary::decode(encoded))
    }

    /// Copies the record of `inode`, and decodes it only if its newest placement is popped.
    pub fn from_topology(topology: &Topology, inode: Inode) -> Self {
        let packed = if topology.is_popped(inode) {
            topology.get_encoded_record(inode).map(Self::from_encoded)
        } else {
            topology.nodes.get(inode).map(|node| Self {
                encoded: node.encoded_record.clone(),
                liveness: node.liveness,
                newest_edge: (node.parent, node.key),
                placed_at: node.placed_at,
            })
        };
        packed.unwrap_or_default()
    }

    fn decode_placements(&self) -> Vec<Placement> {
        let decode = || codec::decode::<DirectoryRecord>(&self.encoded).expect("the topology encoded this record");
        if self.encoded.is_empty() { Vec::new() } else { decode().placements }
    }
}

/// A cycle while its placements are popped.
#[derive(Default)]
struct Cycle {
    /// The timestamp of each member's placement.
    timestamps: HashMap<Inode, Option<PlacementTimestamp>>,
    by_age: BTreeSet<(Option<PlacementTimestamp>, Inode)>,
    /// Each directory that has been a member, with its pop count when it first was.
    participants: BTreeMap<Inode, usize>,
}

impl Cycle {
    fn add_member(&mut self, topology: &Topology, inode: Inode) {
        let timestamp = topology.get_placement(inode).map(|placement| placement.timestamp);
        self.timestamps.insert(inode, timestamp);
        self.by_age.insert((timestamp, inode));
        self.participants.entry(inode).or_insert_with(|| topology.get_pop_count(inode));
    }

    fn remove_member(&mut self, inode: Inode) {
        let timestamp = self.timestamps.remove(&inode).expect("the directory is on the cycle");
        self.by_age.remove(&(timestamp, inode));
    }
}

impl<'a> Update<'a> {
    pub fn new(topology: &'a mut Topology, reports_effects: bool) -> Self {
        let snapshots = reports_effects.then(BTreeMap::new);
        Self {
            topology,
            snapshots,
            detached: Vec::new(),
            former_parents: Vec::new(),
            reparented: Vec::new(),
            acyclic: HashSet::default(),
            ancestors: Vec::new(),
            parents: Vec::new(),
            visit_limit: usize::MAX,
        }
    }

    /// `None` if the effects exceed [`Self::visit_limit`]. The records are applied in either case.
    pub fn apply_records(
        mut self,
        records: impl IntoIterator<Item = (Inode, Option<impl Borrow<DirectoryRecord>>)>,
    ) -> Option<TopologyChanges> {
        for (inode, record) in records {
            let record = record.as_ref().map(Borrow::borrow);
            let packed = record.map(|record| PackedRecord::from_encoded(&codec::encode_inline(record)));
            let had_record = self.store_record(inode, packed.unwrap_or_default());
            // A cycle through a new directory also has a move of this batch, unless the records are being loaded.
            if self.snapshots.is_some() && !had_record && record.is_some_and(|record| record.placements.len() == 1) {
                self.reparented.pop_if(|reparented| *reparented == inode);
            }
        }
        self.finish_update()
    }

    pub fn load_rows(
        mut self,
        rows: impl IntoIterator<Item = (Inode, Option<impl AsRef<[u8]>>)>,
        is_complete: bool,
        mut observe: Option<impl FnMut(Inode, Option<&RecordSummary>, Option<&RecordSummary>)>,
    ) {
        let mut rows = rows.into_iter().peekable();
        let mut chunk = SmallVec::<[_; 1]>::new();
        while rows.peek().is_some() {
            chunk.extend(rows.by_ref().take(PREFETCH_COUNT).map(|(inode, encoded)| {
                (inode, encoded.as_ref().map(|encoded| RecordSummary::decode(encoded.as_ref())), encoded)
            }));
            let nodes = &self.topology.nodes;
            let previous = nodes.prefetch_records(chunk.iter().map(|(inode, ..)| *inode));
            let parents = chunk.iter().filter_map(|(_, summary, _)| Some(summary.as_ref()?.placements.last()?.1));
            nodes.prefetch_parents(previous.into_iter().filter_map(|node| node.get_parent()).chain(parents));
            for (inode, after, encoded) in chunk.drain(..) {
                let before = self.topology.get_encoded_record(inode);
                if let Some(observe) = &mut observe {
                    observe(inode, before.map(RecordSummary::decode).as_ref(), after.as_ref());
                }
                let is_new = before.is_none() && after.as_ref().is_some_and(|each| each.placements.len() == 1);
                let packed = encoded.zip(after).map(|(encoded, after)| PackedRecord::new(encoded.as_ref(), &after));
                self.store_record(inode, packed.unwrap_or_default());
                self.reparented.pop_if(|reparented| is_complete && is_new && *reparented == inode);
                self.settle_node();
            }
        }
        self.finish_update();
    }

    /// Does phase 3 for the last record while its nodes are in the cache, if no change of visibility can propagate.
    fn settle_node(&mut self) {
        let nodes = &self.topology.nodes;
        let is_settled = |parent: Inode| {
            parent == Inode::ROOT || nodes.get(parent).is_some_and(|node| node.liveness != Liveness::None)
        };
        let inode = self.detached.pop_if(|inode| self.topology.get_parent(*inode).is_none_or(is_settled));
        let former_parent = self.former_parents.pop_if(|parent| is_settled(*parent));
        inode.into_iter().for_each(|inode| self.attach_node(inode));
        former_parent.into_iter().for_each(|parent| self.add_visible_children(parent, -1));
    }

    pub fn restore_records(mut self, records: Vec<(Inode, PackedRecord)>) {
        records.into_iter().for_each(|(inode, record)| _ = self.store_record(inode, record));
        self.finish_update();
    }

    /// Phases 2 and 3.
    fn finish_update(mut self) -> Option<TopologyChanges> {
        for walk_count in 0.. {
            if walk_count % PREFETCH_COUNT == 0 && self.reparented.len() > 1 && self.acyclic.is_empty() {
                self.topology.nodes.prefetch_ancestors(self.reparented.iter().rev().take(PREFETCH_COUNT).copied());
            }
            let Some(start) = self.reparented.pop() else { break };
            let mut step_count = 0;
            let count_step = |_| {
                step_count += 1;
                true
            };
            if let Some(member) = self.find_cycle_member(start, count_step) {
                self.break_cycle(member);
            } else if step_count > SHORT_WALK_LENGTH && !self.reparented.is_empty() {
                self.topology.list_ancestors(start).skip(1).find(|&inode| !self.acyclic.insert(inode));
            }
        }
        while let Some(inode) = self.detached.pop() {
            self.attach_node(inode);
        }
        while let Some(parent) = self.former_parents.pop() {
            self.add_visible_children(parent, -1);
        }
        self.collect_effects()
    }

    /// Returns whether `inode` had a record.
    fn store_record(&mut self, inode: Inode, record: PackedRecord) -> bool {
        self.detach_node(inode);
        let has_changed = |previous: DirectoryRecord| previous.placements != record.decode_placements();
        if self.topology.pop_log.has_member(inode) && self.topology.get_record(inode).is_none_or(has_changed) {
            for Member { inode, pop_count } in self.topology.pop_log.undo_pops(inode) {
                probe!("crdt.pop_undone");
                self.set_pop_count(inode, pop_count.min(self.topology.get_pop_count(inode)));
            }
        }
        let node = self.topology.nodes.get_or_insert(inode);
        let had_record = node.has_record();
        (node.encoded_record, node.liveness, node.placed_at) = (record.encoded, record.liveness, record.placed_at);
        let is_popped = self.topology.is_popped(inode);
        self.set_edge(
            inode,
            if is_popped { get_edge(self.topology.get_placement(inode).as_ref()) } else { record.newest_edge },
        );
        had_record
    }

    fn set_pop_count(&mut self, inode: Inode, pop_count: usize) {
        self.detach_node(inode);
        match pop_count {
            0 => self.topology.pop_counts.remove(&inode),
            _ => self.topology.pop_counts.insert(inode, pop_count),
        };
        self.set_edge(inode, get_edge(self.topology.get_placement(inode).as_ref()));
    }

    fn set_edge(&mut self, inode: Inode, (parent, key): Edge) {
        let node = self.topology.nodes.get_or_insert(inode);
        node.key = key;
        if node.parent != parent {
            node.parent = parent;
            self.reparented.push(inode);
        }
    }

    /// A member of the cycle that the walk up from `start` enters, if any. Brent's algorithm needs no memory. The walk ends
    /// at an ancestor for which `visit` returns false.
    fn find_cycle_member(&mut self, start: Inode, mut visit: impl FnMut(Inode) -> bool) -> Option<Inode> {
        let mut checkpoint = start;
        for (inode, step_count) in self.topology.list_ancestors(start).skip(1).zip(1u64..) {
            if self.snapshots.is_some() {
                self.ancestors.push(inode);
            }
            if self.acyclic.contains(&inode) || !visit(inode) {
                break;
            }
            if inode == checkpoint {
                return Some(inode);
            }
            if step_count.is_power_of_two() {
                checkpoint = inode;
            }
        }
        None
    }

    /// Pops the newest placement of the cycle of `start`, for as long as the popped directory leads back into that cycle.
    /// A `mkdir` is older than every placement inside its directory, so a directory's last placement is never popped.
    fn break_cycle(&mut self, start: Inode) {
        let mut cycle = Cycle::default();
        let others = self.topology.list_ancestors(start).skip(1).take_while(|inode| *inode != start);
        iter::once(start).chain(others).for_each(|inode| cycle.add_member(self.topology, inode));
        loop {
            probe!("crdt.cycle_popped");
            let &(_, newest) = cycle.by_age.last().expect("a cycle has a member");
            let former_parent = self.topology.get_parent(newest).expect("a member of a cycle has a parent");
            probe!("crdt.join_popped" if self.topology.get_placement(newest).is_some_and(|each| each.is_join()));
            self.set_pop_count(newest, self.topology.get_pop_count(newest) + 1);
            let mut path = Vec::new();
            self.find_cycle_member(newest, |inode| {
                path.push(inode);
                !cycle.timestamps.contains_key(&inode)
            });
            let Some(junction) = path.pop().filter(|inode| cycle.timestamps.contains_key(inode)) else { break };
            let bypassed = self.topology.list_ancestors(former_parent).take_while(|inode| *inode != junction);
            bypassed.chain([newest]).for_each(|inode| cycle.remove_member(inode));
            path.into_iter().chain([newest]).for_each(|inode| cycle.add_member(self.topology, inode));
        }
        let members =
            Vec::from_iter(cycle.participants.into_iter().map(|(inode, pop_count)| Member { inode, pop_count }));
        members.iter().for_each(|member| self.take_snapshot(member.inode));
        let is_popped = |member: &Member| self.topology.get_pop_count(member.inode) > member.pop_count;
        let popped = members.iter().copied().filter(is_popped).collect();
        self.topology.pop_log.record_pop(popped, members);
    }

    fn detach_node(&mut self, inode: Inode) {
        self.take_snapshot(inode);
        self.detached.push(inode);
        if let Some(node) = self.topology.nodes.get_mut(inode).filter(|node| node.is_attached) {
            node.is_attached = false;
            if let Some(parent) = node.get_parent().filter(|_| node.is_visible()) {
                self.former_parents.push(parent);
                let key = node.key;
                self.topology.nodes.index_child(parent, key, inode, false);
            }
        }
    }

    fn attach_node(&mut self, inode: Inode) {
        if let Some(node) = self.topology.nodes.get_mut(inode).filter(|node| !node.is_attached) {
            node.is_attached = true;
            if let Some(parent) = node.get_parent().filter(|_| node.is_visible()) {
                let key = node.key;
                self.topology.nodes.index_child(parent, key, inode, true);
                self.add_visible_children(parent, 1);
            }
            self.topology.nodes.remove_if_unused(inode);
        }
    }

    /// Adds `delta`, 1 or -1, to the count of `inode`, and to the parent's count of each node whose visibility changes.
    fn add_visible_children(&mut self, mut inode: Inode, delta: i32) {
        while inode != Inode::ROOT {
            let node = self.topology.nodes.get_or_insert(inode);
            // Without a token, the visibility depends on all children.
            if self.snapshots.is_some() {
                if node.has_token() { self.parents.push(inode) } else { self.take_snapshot(inode) }
            }
            let node = self.topology.nodes.get_or_insert(inode);
            let count = node.visible_child_count.checked_add_signed(delta).expect("an attached child is counted");
            if node.liveness != Liveness::None || count.min(node.visible_child_count) > 0 {
                node.visible_child_count = count;
                return;
            }
            let (parent, key) = (node.get_parent().filter(|_| node.is_attached), node.key);
            node.visible_child_count = count;
            self.topology.nodes.remove_if_unused(inode);
            let Some(parent) = parent else { return };
            self.topology.nodes.index_child(parent, key, inode, delta > 0);
            inode = parent;
        }
    }

    fn take_snapshot(&mut self, inode: Inode) {
        if let Some(snapshots) = &mut self.snapshots {
            snapshots
                .entry(inode)
                .or_insert_with(|| (self.topology.get_state(inode), self.topology.get_member_claim(inode)));
        }
    }

    fn collect_effects(mut self) -> Option<TopologyChanges> {
        let Some(snapshots) = &self.snapshots else { return Some(TopologyChanges::default()) };
        let was_visible = |inode| snapshots.get(&inode).is_none_or(|(state, _)| *state != DirectoryState::Deleted);
        let unions =
            Regrouping::new(self.topology).find_unions(snapshots.keys().copied(), was_visible, self.visit_limit)?;
        unions.keys().for_each(|&member| self.take_snapshot(member));
        let (topology, snapshots) = (&*self.topology, self.snapshots.unwrap_or_default());
        for inodes in [&mut self.ancestors, &mut self.parents] {
            inodes.sort_unstable();
            inodes.dedup();
            inodes.retain(|inode| !snapshots.contains_key(inode));
        }
        let mut changes =
            TopologyChanges { ancestors: self.ancestors, parents: self.parents, ..TopologyChanges::default() };
        let previous_states = BTreeMap::from_iter(unions.keys().map(|&member| (member, snapshots[&member].0)));
        for (inode, (before, mut previous_claim)) in snapshots {
            changes.written.push(inode);
            let (after, mut claim) = (topology.get_state(inode), topology.get_member_claim(inode));
            if before != after {
                probe!("crdt.directory_revived" if after == DirectoryState::Revived);
                changes.states.push(StateChange { inode, before, after });
            }
            if let Some(claim) = claim.as_ref().filter(|_| claim != previous_claim) {
                let can_unite = topology.nodes.get(inode).is_some_and(|node| PlacementKey::NAMES.contains(&node.key));
                changes.placements.push(PlacementChange { inode, location: claim.location.clone(), can_unite });
            }
            if let Some(union) = unions.get(&inode) {
                let previous_union = topology.get_union(inode);
                previous_claim = unite_claim(previous_claim, previous_union, |member| previous_states[&member]);
                claim = unite_claim(claim, union.as_ref(), |member| topology.get_state(member));
                if previous_union != union.as_ref() {
                    changes.unions.push(UnionChange { inode, before: previous_union.cloned(), after: union.clone() });
                }
            }
            if previous_claim != claim {
                changes.claims.extend(previous_claim.map(ClaimChange::Remove));
                changes.claims.extend(claim.map(ClaimChange::Add));
            }
        }
        Some(changes)
    }
}
