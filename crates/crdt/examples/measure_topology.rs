//! Measures the topology's memory per directory and its cost per move. See `journal/move-rule.md`.
//!
//! Usage: `cargo run --release -p pandofs-crdt --example measure_topology [DIRECTORY_COUNT]`

use std::time::{Duration, Instant};

use pandofs_crdt::testing::evaluate_merge;
use pandofs_crdt::{
    Creation, DirectoryChange, DirectoryRecord, Inode, Location, Ownership, Placement, PlacementTimestamp, Timestamp,
    Topology,
};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

const MERGE_COUNT: u64 = 100;
const MERGE_SIZE: u64 = 1000;
const UNION_COUNT: u64 = 10_000;
const MOVE_COUNT: u32 = 200_000;
const HOT_DIRECTORY_COUNT: u64 = 100;
/// A stack is pruned when it exceeds this, with a horizon of `UNSTABLE_MOVE_COUNT` moves ago.
const MAX_UNPRUNED_PLACEMENTS: usize = 8;
const UNSTABLE_MOVE_COUNT: u64 = 400;

struct Workload {
    rng: Pcg64,
    topology: Topology,
    time: u64,
}

/// Inodes and times are as long, when encoded, as those of a real cluster.
fn get_inode(index: u64) -> Inode {
    if index == 0 { Inode::ROOT } else { Inode((index % 4096) << 51 | index) }
}

fn read_resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("/proc is mounted");
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).expect("status has VmRSS");
    line.trim_end_matches("kB").trim().parse::<u64>().expect("VmRSS is a number") * 1024
}

impl Workload {
    fn build_record(&mut self, inode: Inode, parent: Inode) -> DirectoryRecord {
        self.build_named_record(inode, Location::new(parent, format!("dir-{:08}", self.time % 100_000_000)))
    }

    fn build_named_record(&mut self, inode: Inode, location: Location) -> DirectoryRecord {
        self.time += 1;
        let base = Timestamp { time: self.time, ..Timestamp::default() };
        let mut record = self.topology.get_record(inode).unwrap_or_default();
        let class = Ownership { uid: 1000, gid: 1000, mode: 0o755 }.into();
        let creation = record.placements.is_empty().then_some(Creation { timestamp: base, class, changed_class: None });
        let placement =
            Some(Placement { timestamp: PlacementTimestamp { base, pin: None }, location, creation, claimed_at: None });
        let change =
            DirectoryChange { observed_tokens: record.tokens.clone(), adds_token: true, placement, retracted: None };
        record.apply_change(base, &change);
        if record.placements.len() > MAX_UNPRUNED_PLACEMENTS {
            self.topology.prune_placements(inode, &mut record, self.time - UNSTABLE_MOVE_COUNT);
        }
        record
    }

    /// Evaluates and sets `MERGE_SIZE` new directories at a time, as a merge does. Without `can_unite` they are not indexed.
    fn measure_mkdirs(&mut self, parent_count: u64, can_unite: bool) {
        let mut duration = Duration::ZERO;
        for _ in 0..MERGE_COUNT {
            let first_index = self.topology.get_directory_count() as u64 + 1;
            let mut batch = Vec::from_iter((first_index..first_index + MERGE_SIZE).map(|index| {
                let parent = get_inode(self.rng.random_range(0..parent_count));
                let mut record = self.build_record(get_inode(index), parent);
                record.placements[0].creation.take_if(|_| !can_unite);
                (get_inode(index), record)
            }));
            batch.sort_by_key(|&(inode, _)| inode);
            let started_at = Instant::now();
            evaluate_merge(&mut self.topology, &batch);
            self.topology.load_records(batch.iter().map(|(inode, record)| (*inode, Some(record))));
            duration += started_at.elapsed();
        }
        println!("mkdir, can unite {can_unite}: evaluate and set {:?}", duration / (MERGE_COUNT * MERGE_SIZE) as u32);
    }

    /// Unites two trees with equal names, and then renames one.
    fn measure_separation(&mut self) {
        let first_indexes = [1, 1 + UNION_COUNT].map(|offset| self.topology.get_directory_count() as u64 + offset);
        for first_index in first_indexes {
            let batch = Vec::from_iter((0..UNION_COUNT).map(|offset| {
                let parent = if offset == 0 { Inode::ROOT } else { get_inode(first_index + (offset - 1) / 10) };
                let inode = get_inode(first_index + offset);
                (inode, self.build_named_record(inode, Location::new(parent, offset.to_string())))
            }));
            self.topology.set_records(&batch);
        }
        let inode = get_inode(first_indexes[0]);
        let (batch, started_at) = ([(inode, self.build_record(inode, Inode::ROOT))], Instant::now());
        let member_count = evaluate_merge(&mut self.topology, &batch).0.unions.len();
        println!("separation of {} unions: evaluate {:?}", member_count / 2, started_at.elapsed());
    }

    /// Runs the moves that `choose_move` returns as (directory index, parent index), without rejecting cycles.
    fn measure_moves(&mut self, title: &str, choose_move: impl Fn(&mut Pcg64) -> (u64, u64)) {
        let mut durations = [Duration::ZERO; 3];
        let (mut cycle_count, mut total_depth) = (0, 0);
        for _ in 0..MOVE_COUNT {
            let (index, parent_index) = choose_move(&mut self.rng);
            let (inode, started_at) = (get_inode(index), Instant::now());
            let batch = [(inode, self.build_record(inode, get_inode(parent_index)))];
            let built_at = Instant::now();
            // Each move takes one of the two paths, so that neither warms the cache for the other.
            let is_leader = self.time.is_multiple_of(2);
            if is_leader {
                cycle_count += evaluate_merge(&mut self.topology, &batch)
                    .0
                    .discarded_moves
                    .iter()
                    .filter(|each| each.is_popped)
                    .count() as u32;
            }
            self.topology.set_record(inode, Some(&batch[0].1));
            durations[1 + usize::from(is_leader)] += 2 * built_at.elapsed();
            durations[0] += built_at - started_at;
            total_depth += self.topology.list_ancestors(inode).count();
        }
        let [build, follower, leader] = durations.map(|duration| duration / MOVE_COUNT);
        println!(
            "{title}: read, apply and prune {build:?}; set {follower:?}; evaluate and set {leader:?}; \
             mean depth {}; {}% involve cycles",
            total_depth / MOVE_COUNT as usize,
            200 * cycle_count / MOVE_COUNT
        );
    }
}

fn main() {
    let directory_count: u64 =
        std::env::args().nth(1).map_or(1_000_000, |text| text.parse().expect("DIRECTORY_COUNT is a number"));
    let mut workload = Workload { rng: Pcg64::seed_from_u64(1), topology: Topology::default(), time: 1 << 60 };
    let (initial_bytes, mut longest_insert) = (read_resident_bytes(), Duration::ZERO);
    for index in 1..=directory_count {
        let (inode, parent) = (get_inode(index), get_inode(workload.rng.random_range(0..index)));
        let (record, started_at) = (workload.build_record(inode, parent), Instant::now());
        workload.topology.set_record(inode, Some(&record));
        longest_insert = longest_insert.max(started_at.elapsed());
    }
    let bytes_per_directory = (read_resident_bytes() - initial_bytes) / directory_count;
    println!("{directory_count} directories: {bytes_per_directory} bytes each; longest insert {longest_insert:?}");

    [false, true, false, true].into_iter().for_each(|can_unite| workload.measure_mkdirs(directory_count, can_unite));
    workload.measure_separation();
    workload.measure_moves("uniform", |rng| {
        let index = rng.random_range(1..=directory_count);
        (index, rng.random_range(0..index))
    });
    workload.measure_moves("hot set", |rng| {
        let hot_indexes = directory_count - HOT_DIRECTORY_COUNT..directory_count;
        let parent_indexes = if rng.random_bool(0.9) { hot_indexes.clone() } else { 0..hot_indexes.start };
        (rng.random_range(hot_indexes), rng.random_range(parent_indexes))
    });
}
