//! The steps in the topology are in proportion to the directories of a deep tree, not to their square.

use pandofs_crdt::testing::{NODE_READ_COUNT, evaluate_merge};
use pandofs_crdt::*;

use crate::topology::add_placement;

const DEPTH: u64 = 20_000;
/// The inodes of the chain, from the top down. Each is the parent of the next.
const CHAIN: std::ops::RangeInclusive<u64> = 2..=DEPTH + 1;
const BOTTOM: Inode = Inode(*CHAIN.end());
/// Newer than every `mkdir`.
const MOVE_TIME: u64 = 10 * DEPTH;
const MAX_STEPS_PER_DIRECTORY: u64 = 200;

type Records = Vec<(Inode, DirectoryRecord)>;

fn create_record(parent: u64, time: u64) -> DirectoryRecord {
    let mut record = DirectoryRecord { tokens: vec![Timestamp::default()], ..DirectoryRecord::default() };
    add_placement(&mut record, parent, time);
    record
}

fn create_chain() -> Records {
    CHAIN.map(|inode| (Inode(inode), create_record(inode - 1, inode))).collect()
}

fn load_topology(records: &Records) -> Topology {
    let mut topology = Topology::default();
    topology.load_records(records.iter().map(|(inode, record)| (*inode, Some(record))));
    topology
}

#[track_caller]
fn assert_linear<T>(run: impl FnOnce() -> T) -> T {
    NODE_READ_COUNT.set(0);
    let result = run();
    let step_count = NODE_READ_COUNT.get() / DEPTH;
    assert!(step_count <= MAX_STEPS_PER_DIRECTORY, "{step_count} steps per directory");
    result
}

#[test]
fn loading_is_linear_in_either_order() {
    let mut records = create_chain();
    for _ in 0..2 {
        assert_eq!(assert_linear(|| load_topology(&records)).list_ancestors(BOTTOM).count() as u64, DEPTH);
        records.reverse();
    }
}

#[test]
fn pruning_every_directory_is_linear_in_either_order() {
    let mut records = create_chain();
    records.iter_mut().for_each(|(inode, record)| add_placement(record, inode.0 - 1, MOVE_TIME));
    for _ in 0..2 {
        let topology = load_topology(&records);
        assert_linear(|| {
            for (inode, mut record) in records.clone() {
                topology.prune_placements(inode, &mut record, MOVE_TIME + 1);
                assert_eq!(record.placements.len(), 1);
            }
        });
        records.reverse();
    }
}

#[test]
fn removing_a_revived_chain_is_linear() {
    let mut records = create_chain();
    records.iter_mut().filter(|(inode, _)| *inode != BOTTOM).for_each(|(_, record)| record.tokens.clear());
    let mut topology = load_topology(&records);
    assert_linear(|| {
        for pair in records.windows(2).rev() {
            let [mut parent, mut child] = [pair[0].clone(), pair[1].clone()];
            parent.1.tokens = vec![Timestamp::default()];
            child.1.tokens.clear();
            let batch = [child, parent];
            assert_eq!(topology.evaluate_records(&batch).states.len(), 2);
            assert!(topology.set_records(&batch).written.len() <= 3);
        }
    });
}

/// Applies `changed` to `base`, prunes all records, and returns the number of undone moves.
#[track_caller]
fn count_undone_moves(base: &Records, changed: &Records) -> u64 {
    let mut topology = load_topology(base);
    assert_linear(|| evaluate_merge(&mut topology, changed));
    assert_linear(|| topology.set_records(changed));
    assert_linear(|| {
        for (inode, mut record) in changed.clone() {
            topology.prune_placements(inode, &mut record, u64::MAX);
        }
    });
    topology.list_undone_moves().len() as u64
}

#[test]
fn popping_many_cycles_on_one_path_is_linear() {
    let base = create_chain();
    let mut changed = Records::from_iter(base.iter().step_by(2).cloned());
    changed.iter_mut().for_each(|(inode, record)| add_placement(record, inode.0 + 1, MOVE_TIME));
    assert_eq!(count_undone_moves(&base, &changed), DEPTH / 2);
}

/// One site moves the top of the chain below its bottom. The other then moves each directory into a new one beside it.
#[test]
fn popping_one_long_cycle_many_times_is_linear() {
    let (mut base, mut changed) = (create_chain(), create_chain());
    add_placement(&mut changed[0].1, BOTTOM.0, MOVE_TIME);
    for (inode, record) in &mut changed[1..] {
        base.push((Inode(inode.0 + DEPTH), create_record(inode.0 - 1, inode.0 + DEPTH)));
        add_placement(record, inode.0 + DEPTH, MOVE_TIME + inode.0);
    }
    assert_eq!(count_undone_moves(&base, &changed), DEPTH);
}
