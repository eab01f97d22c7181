//! A lower bound for the serial part of a site that shards its directory records: a map of parents that rejects cycles.
//!
//! Usage: `cargo run --release -- DIRECTORY_COUNT`

use std::time::Instant;

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;
use rustc_hash::FxHashMap;

/// Each level has twice as many directories as the one above, as in the `metadata` benchmark.
const LEVEL_COUNT: usize = 11;
const OPERATION_COUNT: usize = 2_000_000;
/// One move in this many goes into its own directory.
const MOVES_PER_CYCLE: usize = 1000;
const ROOT: u64 = 1;

enum Operation {
    Create {
        inode: u64,
        parent: u64,
    },
    Move {
        inode: u64,
        parent: u64,
    },
    /// The shard of the record handles it alone.
    Remove,
}

struct ParentMap {
    indexes: FxHashMap<u64, u32>,
    /// The root has index 0.
    parents: Vec<u32>,
    rejected_count: usize,
}

impl ParentMap {
    fn apply_operation(&mut self, operation: &Operation) {
        match operation {
            Operation::Create { inode, parent } => {
                self.parents.push(self.indexes[parent]);
                self.indexes.insert(*inode, self.parents.len() as u32 - 1);
            }
            Operation::Move { inode, parent } => {
                let (index, parent_index) = (self.indexes[inode], self.indexes[parent]);
                let mut ancestor = parent_index;
                while ancestor != 0 && ancestor != index {
                    ancestor = self.parents[ancestor as usize];
                }
                match ancestor {
                    0 => self.parents[index as usize] = parent_index,
                    _ => self.rejected_count += 1,
                }
            }
            Operation::Remove => {}
        }
    }
}

fn main() {
    let directory_count: usize = std::env::args().nth(1).and_then(|text| text.parse().ok()).expect("DIRECTORY_COUNT");
    let mut rng = Pcg64::seed_from_u64(1);
    let mut map = ParentMap { indexes: [(ROOT, 0)].into_iter().collect(), parents: vec![0], rejected_count: 0 };
    let draw_inode = |rng: &mut Pcg64, inodes: &[u64]| inodes[rng.random_range(0..inodes.len())];
    let mut levels = vec![vec![ROOT]];
    for level in 0..LEVEL_COUNT {
        let level_size = (directory_count << level).div_ceil((1 << LEVEL_COUNT) - 1);
        let inodes = Vec::from_iter((0..level_size).map(|_| rng.random()));
        for &inode in &inodes {
            map.apply_operation(&Operation::Create { inode, parent: draw_inode(&mut rng, &levels[level]) });
        }
        levels.push(inodes);
    }

    let mut cycle_count = 0;
    let operations = Vec::from_iter((0..OPERATION_COUNT).map(|_| match rng.random_range(0..100) {
        0..50 => {
            let level = rng.random_range(2..1usize << LEVEL_COUNT).ilog2() as usize + 1;
            let (inode, is_cyclic) = (draw_inode(&mut rng, &levels[level]), rng.random_range(0..MOVES_PER_CYCLE) == 0);
            cycle_count += usize::from(is_cyclic);
            Operation::Move { inode, parent: if is_cyclic { inode } else { draw_inode(&mut rng, &levels[level - 1]) } }
        }
        50..79 => Operation::Create { inode: rng.random(), parent: draw_inode(&mut rng, &levels[LEVEL_COUNT]) },
        _ => Operation::Remove,
    }));
    let start = Instant::now();
    operations.iter().for_each(|operation| map.apply_operation(operation));
    let time = start.elapsed() / OPERATION_COUNT as u32;
    assert_eq!(map.rejected_count, cycle_count);
    println!("{directory_count} directories: {time:?} per operation");
}
