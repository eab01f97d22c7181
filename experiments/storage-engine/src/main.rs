//! Usage: `cargo run --release -- DESIGN LIVE_FILE_COUNT|leader|follower FILE_COUNT NEW_DIRECTORY`
//!
//! `DESIGN` is `lsm`, `batch`, `direct`, or for RocksDB with ingestion and each [`Tuning`] `ingest`, `prefix`, `resident`,
//! `reuse` or `fast`.
//!
//! Creates `FILE_COUNT` files, and unlinks the oldest one whenever more than `LIVE_FILE_COUNT` exist. A create reads
//! 2 rows and writes 3; an unlink reads 3 and writes 3. Every read is checked. With `leader` or `follower`, it runs
//! `FILE_COUNT` operations of the workload in `apply` instead. The build needs libclang. It compiles RocksDB,
//! unless `ROCKSDB_LIB_DIR` names a directory with version 11.8 of the library.

mod alternatives;
mod apply;
mod layered;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alternatives::MemtableEngine;
use bytes::Bytes;
use layered::LayeredRows;
use pandofs_rocksdb::{RocksDbEngine, RocksDbOptions, Tuning};
use pandofs_runtime_host::HostDisk;
use pandofs_storage::{LsmEngine, LsmOptions};
use pandofs_transport::ShardId;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARD_COUNT: u64 = 12;
const DIRECTORY_COUNT: u64 = 1024;
const FILES_PER_BATCH: u64 = 64;

trait Rows {
    fn get_row(&self, shard: ShardId, key: &[u8]) -> Option<Bytes>;

    /// Overwrites `header`, and inserts or deletes `rows`.
    fn write_rows(&self, shard: ShardId, header: (&[u8], &[u8]), rows: [(&[u8], Option<&[u8]>); 2]);

    fn run_maintenance(&self) {}
}

fn compute_hash(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb).rotate_left(31)
}

/// `words` in big-endian order, followed by zeros.
fn build_bytes<const LENGTH: usize>(words: &[u64]) -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    bytes.chunks_exact_mut(8).zip(words).for_each(|(chunk, word)| chunk.copy_from_slice(&word.to_be_bytes()));
    bytes
}

fn change_file(rows: &dyn Rows, file: u64, is_create: bool, file_counts: &mut [u64]) {
    let hash = compute_hash(file);
    // The product of two uniform values skews the load toward the first directories.
    let directory = (hash % DIRECTORY_COUNT) * ((hash >> 16) % DIRECTORY_COUNT) / DIRECTORY_COUNT;
    let shard = ShardId((directory % SHARD_COUNT) as u16);
    let header_key = build_bytes::<10>(&[1 << 56 | directory]);
    let entry_key = build_bytes::<33>(&[2 << 56 | directory, hash, file]);
    let record_key = build_bytes::<10>(&[3 << 56 | file]);
    let entry = build_bytes::<48>(&[file, hash, !hash]);
    let record = build_bytes::<140>(&[1, 2, 3, 4, 5, 6, 7, 8].map(|index| compute_hash(hash ^ index)));

    let file_count = &mut file_counts[directory as usize];
    let header = rows.get_row(shard, &header_key);
    assert_eq!(header.as_deref().unwrap_or(&[0; 64]), build_bytes::<64>(&[*file_count]));
    assert_eq!(rows.get_row(shard, &entry_key).as_deref(), (!is_create).then_some(&entry[..]));
    if is_create {
        *file_count += 1;
    } else {
        assert_eq!(rows.get_row(shard, &record_key).as_deref(), Some(&record[..]));
        *file_count -= 1;
    }
    let changes = [(&entry_key[..], is_create.then_some(&entry[..])), (&record_key, is_create.then_some(&record))];
    rows.write_rows(shard, (&header_key, &build_bytes::<64>(&[*file_count])), changes);
}

/// User and system time, from a `stat` file of procfs.
fn read_cpu_seconds(path: &str) -> f64 {
    let stat = std::fs::read_to_string(path).unwrap();
    stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum()
}

fn run_workload(rows: &dyn Rows, live_file_count: u64, file_count: u64) {
    let mut file_counts = vec![0; DIRECTORY_COUNT as usize];
    let start = Instant::now();
    let (mut batch_start, mut longest_batch) = (start, Duration::ZERO);
    for file in 0..file_count {
        change_file(rows, file, true, &mut file_counts);
        if let Some(oldest_file) = file.checked_sub(live_file_count) {
            change_file(rows, oldest_file, false, &mut file_counts);
        }
        if file % FILES_PER_BATCH == 0 {
            rows.run_maintenance();
            longest_batch = longest_batch.max(std::mem::replace(&mut batch_start, Instant::now()).elapsed());
        }
    }
    let call_count = (file_count + file_count.saturating_sub(live_file_count)) as f64;
    print!(
        "{:.0}k calls/s, CPU per call {:.2} us (event loop {:.2} us), longest batch {longest_batch:.0?}",
        call_count / start.elapsed().as_secs_f64() / 1e3,
        read_cpu_seconds("/proc/self/stat") / call_count * 1e6,
        read_cpu_seconds("/proc/thread-self/stat") / call_count * 1e6,
    );
}

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [design, live_file_count, file_count, directory] = arguments.as_slice() else {
        panic!("expected the arguments DESIGN LIVE_FILE_COUNT|leader|follower FILE_COUNT NEW_DIRECTORY");
    };
    let run = |rows: &dyn Rows| run_workload(rows, live_file_count.parse().unwrap(), file_count.parse().unwrap());
    let directory = Path::new(directory);
    let open_rocksdb = |tuning| {
        let options = RocksDbOptions { tuning, ..RocksDbOptions::default() };
        LayeredRows::new(Arc::new(RocksDbEngine::open(directory, &options).unwrap()))
    };
    let rows = match design.as_str() {
        "lsm" => LayeredRows::new(Arc::new(
            LsmEngine::open(HostDisk::open(directory).unwrap(), &LsmOptions::default()).unwrap(),
        )),
        "ingest" => open_rocksdb(Tuning::WholeKeys),
        "prefix" => open_rocksdb(Tuning::Prefixes),
        "resident" => open_rocksdb(Tuning::ResidentFilters),
        "reuse" => open_rocksdb(Tuning::ReusedIterator),
        "fast" => open_rocksdb(Tuning::FastBlocks),
        "batch" => LayeredRows::new(Arc::new(MemtableEngine::open(directory))),
        "direct" => {
            run(&MemtableEngine::open(directory));
            return println!();
        }
        _ => panic!("unknown design {design}"),
    };
    match live_file_count.as_str() {
        role @ ("leader" | "follower") => apply::run_workload(&rows, role == "leader", file_count.parse().unwrap()),
        _ => run(&rows),
    }
    println!(", median checkpoint {:.0?}", rows.get_median_checkpoint_duration());
    rows.wait_for_checkpoint();
}
