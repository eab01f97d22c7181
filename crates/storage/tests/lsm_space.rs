//! Deletions on a disk that has little space left.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use pandofs_runtime_sim::SimulatedDisk;
use pandofs_storage::testing::TestRuntime;
use pandofs_storage::{Database, KeyRange, LsmEngine, LsmOptions, ScanLimit};
use pandofs_types::ShardId;

const CAPACITY_BYTES: u64 = 1 << 40;

struct Node {
    disk: SimulatedDisk,
    runtime: Rc<TestRuntime>,
    database: Rc<Database>,
    shard_count: u16,
}

/// The result does not compress.
fn generate_bytes(seed: u64, length: usize) -> Vec<u8> {
    let mut state = seed;
    Vec::from_iter((0..length).map(|_| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 56) as u8
    }))
}

fn build_key(index: u64) -> Vec<u8> {
    [vec![1], generate_bytes(index, 24)].concat()
}

impl Node {
    /// Each shard has `row_count` rows.
    fn create(shard_count: u16, row_count: u64, value_bytes: usize) -> Self {
        let (disk, runtime) = (SimulatedDisk::new(0), TestRuntime::new());
        disk.set_capacity(CAPACITY_BYTES);
        let options = LsmOptions { uses_compaction_threads: false, ..LsmOptions::default() };
        let database = Database::new(runtime.clone(), Arc::new(LsmEngine::open(disk.to_shared(), &options).unwrap()));
        for table in (0..shard_count).map(|shard| database.get_table(ShardId(shard))) {
            (0..row_count).for_each(|index| table.insert(build_key(index), generate_bytes(!index, value_bytes)));
        }
        runtime.run_to_completion(database.write_checkpoint()).unwrap();
        Self { disk, runtime, database, shard_count }
    }

    fn get_used_bytes(&self) -> u64 {
        let usage = self.disk.to_shared().get_usage().unwrap();
        usage.total_bytes - usage.available_bytes
    }

    fn set_available_bytes(&self, byte_count: u64) {
        self.disk.set_capacity(self.get_used_bytes() + byte_count);
    }

    /// Writes a checkpoint after each `step_row_count` rows of all shards.
    fn delete_rows(&self, indexes: Range<u64>, step_row_count: u64) {
        for index in indexes {
            (0..self.shard_count).for_each(|shard| self.database.get_table(ShardId(shard)).delete(build_key(index)));
            if (index + 1) % step_row_count == 0 {
                let result = self.runtime.run_to_completion(self.database.write_checkpoint());
                result.unwrap_or_else(|error| panic!("the checkpoint at index {index} failed: {error}"));
            }
        }
    }

    fn count_rows(&self) -> usize {
        self.database.get_table(ShardId(0)).scan(&KeyRange::all(), ScanLimit::UNLIMITED).len()
    }
}

/// The tombstone of a small row is nearly as large as the row.
#[test]
fn required_space_suffices_to_delete_all_rows() {
    for (shard_count, row_count, value_bytes) in [(1, 2000, 4000), (1, 20_000, 8), (12, 10_000, 8)] {
        let node = Node::create(shard_count, row_count, value_bytes);
        let used_bytes = node.get_used_bytes();
        node.set_available_bytes(node.database.get_merge_space().required_bytes + used_bytes / 16);
        node.delete_rows(0..row_count, row_count / 50);
        assert_eq!((node.count_rows(), node.database.get_merge_space().claimed_bytes), (0, 0));
        assert!(node.get_used_bytes() < used_bytes / 10, "{} of {used_bytes} bytes remain", node.get_used_bytes());
    }
}

#[test]
fn merge_that_does_not_fit_delays_no_other_merge_and_starts_once_it_fits() {
    let node = Node::create(1, 2000, 4000);
    let used_bytes = node.get_used_bytes();
    node.set_available_bytes(used_bytes / 5);
    node.delete_rows(0..1600, 10);
    let file_count = node.disk.to_shared().list_files().unwrap().len();
    assert!(file_count < 30 && node.get_used_bytes() > used_bytes, "file_count={file_count}");
    assert_eq!(node.count_rows(), 400);
    node.delete_rows(1600..1800, 10);
    assert!(node.get_used_bytes() < used_bytes / 5, "{} of {used_bytes} bytes remain", node.get_used_bytes());
    assert_eq!(node.count_rows(), 200);
}
