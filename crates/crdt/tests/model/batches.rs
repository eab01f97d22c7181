//! A merge's evaluation, which treats most records as independent, against that of all records together.

use std::collections::BTreeMap;

use pandofs_crdt::testing::evaluate_merge;
use pandofs_crdt::*;
use pandofs_runtime::codec::encode;
use pandofs_runtime_sim::select_seeds;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

/// Sets `records`. Returns their changes, and the number of those that a merge finds independent.
pub fn merge_records(topology: &mut Topology, records: &[(Inode, DirectoryRecord)]) -> (TopologyChanges, usize) {
    let (effects, written) = evaluate_merge(topology, records);
    let changes = topology.set_records(records);
    assert_eq!(
        (&effects.claims, &effects.states, &effects.unions),
        (&changes.claims, &changes.states, &changes.unions)
    );
    for discarded in records.iter().flat_map(|(inode, _)| topology.list_discarded_moves(*inode)) {
        let is_raced = discarded.is_popped || topology.get_record(discarded.inode).unwrap().tokens.len() > 1;
        assert!(!is_raced || effects.discarded_moves.contains(&discarded), "{discarded:?} is not reported");
    }
    (changes, records.iter().filter(|(inode, _)| !written.contains(inode)).count())
}

#[derive(Default)]
struct Tree {
    topology: Topology,
    /// It loads the rows of each merge, in slices.
    replica: Topology,
    /// The changes of the next merge.
    records: BTreeMap<Inode, DirectoryRecord>,
    time: u64,
    directory_count: u64,
}

impl Tree {
    fn list_inodes(&self) -> impl DoubleEndedIterator<Item = Inode> + use<> {
        (2..=self.directory_count + 1).map(Inode)
    }

    fn load_record(&mut self, inode: Inode) -> &mut DirectoryRecord {
        self.records.entry(inode).or_insert_with(|| self.topology.get_record(inode).unwrap_or_default())
    }

    fn place_directory(&mut self, inode: Inode, location: Location, mode: Option<u32>) {
        self.time += 1;
        let base = Timestamp { time: self.time, ..Timestamp::default() };
        let class = mode.map(|mode| Ownership { uid: 1, gid: 1, mode }.into());
        let creation = class.map(|class| Creation { timestamp: base, class, changed_class: None });
        let placement =
            Placement { timestamp: PlacementTimestamp { base, pin: None }, location, creation, claimed_at: None };
        let record = self.load_record(inode);
        record.placements.push(placement);
        (record.tokens, record.file_partitions) = (vec![base], 0);
    }

    fn make_directory(&mut self, parent: Inode, name: &str, mode: u32) -> Inode {
        self.directory_count += 1;
        let inode = Inode(self.directory_count + 1);
        self.place_directory(inode, Location::new(parent, name.to_owned()), Some(mode));
        inode
    }

    fn remove_directory(&mut self, inode: Inode) {
        self.load_record(inode).tokens.clear();
    }

    /// Returns the numbers of independent records and of all.
    fn merge(&mut self) -> (usize, usize) {
        let records = Vec::from_iter(std::mem::take(&mut self.records));
        let (_, independent_count) = merge_records(&mut self.topology, &records);
        for rows in records.chunks(1 + self.time as usize % 4).rev() {
            let rows = rows.iter().map(|(inode, record)| (*inode, Some(encode(record))));
            self.replica.load_rows(rows.clone(), rows.len() == records.len(), |_, _, _| {});
        }
        let mut restarted = Topology::default();
        let rows = self.list_inodes().rev().map(|inode| (inode, self.topology.get_encoded_record(inode)));
        restarted.load_rows(rows, true, |_, _, _| {});
        for inode in self.list_inodes() {
            let describe =
                |each: &Topology| (each.get_state(inode), each.get_parent(inode), each.has_visible_child(inode));
            assert_eq!([&self.replica, &restarted].map(describe), [describe(&self.topology); 2]);
        }
        (independent_count, records.len())
    }

    /// The changes ignore each other, as those of different sites do.
    fn change_randomly(&mut self, rng: &mut Pcg64, name_count: u32) {
        let [inode, parent] = [2, 1].map(|first| Inode(rng.random_range(first..=self.directory_count + 1)));
        let name = rng.random_range(0..name_count).to_string();
        match rng.random_range(0..20) {
            0..6 => _ = self.make_directory(parent, &name, if rng.random_bool(0.8) { 0o755 } else { 0o700 }),
            6..13 => self.place_directory(inode, Location::new(parent, name), None),
            13..17 => self.remove_directory(inode),
            17 => {
                let is_below = |each: &Inode| self.topology.list_ancestors(*each).any(|ancestor| ancestor == inode);
                let subtree = Vec::from_iter(self.list_inodes().filter(is_below));
                subtree.into_iter().for_each(|each| self.remove_directory(each));
            }
            18 => {
                let record = self.load_record(inode);
                record.file_partitions = u32::from(record.tokens.is_empty() && record.file_partitions == 0);
            }
            _ => self.load_record(inode).tokens = vec![Timestamp::default()],
        }
    }
}

#[test]
fn random_batches_have_the_effects_of_a_joint_evaluation() {
    let (mut independent_count, mut record_count) = (0, 0);
    for seed in select_seeds(0..1500) {
        let (mut rng, mut tree) = (Pcg64::seed_from_u64(seed), Tree::default());
        let (name_count, max_change_count) = (rng.random_range(1..8), rng.random_range(2..12));
        tree.make_directory(Inode::ROOT, "0", 0o755);
        for _ in 0..20 {
            (0..rng.random_range(1..=max_change_count)).for_each(|_| tree.change_randomly(&mut rng, name_count));
            let counts = tree.merge();
            (independent_count, record_count) = (independent_count + counts.0, record_count + counts.1);
        }
    }
    assert!(
        (record_count / 10..record_count * 9 / 10).contains(&independent_count),
        "{independent_count} of {record_count}"
    );
}

#[test]
fn creating_moving_and_replacing_whole_trees_is_independent() {
    let mut tree = Tree::default();
    let create_chain = |tree: &mut Tree| {
        let mut chain = vec![tree.make_directory(Inode::ROOT, "build", 0o755)];
        (0..9).for_each(|index| chain.push(tree.make_directory(chain[index], "d", 0o755)));
        chain
    };
    let first = create_chain(&mut tree);
    assert_eq!(tree.merge(), (10, 10));
    first.into_iter().for_each(|inode| tree.remove_directory(inode));
    let second = create_chain(&mut tree);
    assert_eq!(tree.merge(), (20, 20));
    tree.place_directory(second[1], Location::new(Inode::ROOT, "moved"), None);
    tree.place_directory(second[0], Location::new(second[9], "inverted"), None);
    assert_eq!(tree.merge(), (2, 2));
}

#[test]
fn cycle_makes_only_its_members_dependent() {
    let mut tree = Tree::default();
    let [first, second, third] = ["a", "b", "c"].map(|name| tree.make_directory(Inode::ROOT, name, 0o755));
    tree.merge();
    for (inode, parent) in [(first, second), (second, first), (third, first)] {
        tree.place_directory(inode, Location::new(parent, inode.to_string()), None);
    }
    assert_eq!(tree.merge(), (1, 3));
    assert_eq!(tree.topology.list_undone_moves().len(), 1);
}
