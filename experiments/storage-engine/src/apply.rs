//! The rows of the `metadata` workload, as one node of a site of three applies them.
//!
//! 55% of the operations create a file and 45% unlink a random one, whose tombstone is purged 50,000 unlinks later. A
//! fifth go to three large directories, and the others to 100,000 with a Zipf distribution. An operation writes 5.8 rows
//! on average. A leader first reads the header and the name group, and for an unlink the file. Every read is checked.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pandofs_storage::{KeyRange, ScanLimit, Table};

use crate::layered::LayeredRows;
use crate::{Rows, SHARD_COUNT, build_bytes, compute_hash, read_cpu_seconds};

const DIRECTORY_COUNT: u64 = 100_000;
const TOMBSTONE_COUNT: usize = 50_000;
const OPERATIONS_PER_BATCH: u64 = 64;

fn read_count(value: Option<&[u8]>) -> u64 {
    value.map_or(0, |value| u64::from_be_bytes(*value.first_chunk().unwrap()))
}

fn combine_deltas(_: &[u8], value: Option<&[u8]>, deltas: &[&[u8]]) -> Option<Bytes> {
    let count = deltas.iter().fold(read_count(value), |count, delta| count.wrapping_add(read_count(Some(delta))));
    Some(Bytes::copy_from_slice(&build_bytes::<80>(&[count, compute_hash(count), compute_hash(!count)])))
}

fn build_key<const LENGTH: usize>(tag: u8, id: u64, suffix: &[u8]) -> [u8; LENGTH] {
    let mut key = [tag; LENGTH];
    key[1..9].copy_from_slice(&id.to_be_bytes());
    key[9..].copy_from_slice(suffix);
    key
}

/// The directory of `file`, and its shard.
fn locate_file(file: u64) -> (u64, usize) {
    let hash = compute_hash(!file);
    if hash % 5 == 0 {
        return ((hash >> 8) % 3, ((hash >> 16) % SHARD_COUNT) as usize);
    }
    let directory = 2 + (DIRECTORY_COUNT as f32).powf((hash >> 40) as f32 / (1 << 24) as f32) as u64;
    (directory, (directory % SHARD_COUNT) as usize)
}

/// The top bits of an inode are its site.
fn get_inode(file: u64) -> u64 {
    (file % 5) << 56 | file
}

fn change_file(table: &Table, file: u64, deleted_at: Option<u64>, is_leader: bool) {
    let (directory, hash, inode) = (locate_file(file).0, compute_hash(file), get_inode(file));
    let (header_key, file_key) = (build_key::<10>(4, directory, &[0]), build_key::<9>(1, inode, &[]));
    let mut entry_key = build_key::<30>(4, directory, &[1; 21]);
    entry_key[10..].copy_from_slice(&build_bytes::<20>(&[hash, file]));
    let record = build_bytes::<96>(&[1, 2, 3, 4, 5, 6].map(|index| compute_hash(hash ^ index)));
    if is_leader {
        assert!(deleted_at.is_none() || read_count(table.get(&header_key).as_deref()) > 0);
        assert!(deleted_at.is_some() || read_count(table.get(&header_key).as_deref()) < 1 << 32);
        let group = table.scan(&KeyRange::with_prefix(&entry_key[..15]), ScanLimit::UNLIMITED);
        assert_eq!(group.iter().any(|(key, _)| **key == entry_key), deleted_at.is_some());
        assert!(deleted_at.is_none() || table.get(&file_key).as_deref() == Some(&record[..]));
    }
    match deleted_at {
        None => {
            table.insert(file_key, record);
            table.insert(entry_key, build_bytes::<24>(&[inode, !hash]));
        }
        Some(time) => {
            table.delete(file_key);
            table.delete(entry_key);
            table.insert(build_key::<9>(2, inode, &[]), record);
            table.insert(build_key::<17>(10, time, &inode.to_be_bytes()), []);
        }
    }
    let delta = build_bytes::<24>(&[if deleted_at.is_some() { u64::MAX } else { 1 }, hash]);
    table.add_delta(header_key, delta);
    table.add_delta([8], &delta[..8]);
}

pub fn run_workload(rows: &LayeredRows, is_leader: bool, operation_count: u64) {
    rows.tables.iter().for_each(|table| table.set_delta_combiner(combine_deltas));
    let get_table = |file| &rows.tables[locate_file(file).1];
    let (mut live_files, mut tombstones) = (Vec::new(), VecDeque::new());
    let (mut batch_start, mut longest_batch) = (Instant::now(), Duration::ZERO);
    for index in 0..operation_count {
        let random = compute_hash(index ^ 1 << 63);
        if random % 100 < 55 || live_files.is_empty() {
            change_file(get_table(index), index, None, is_leader);
            live_files.push(index);
        } else {
            let file = live_files.swap_remove((random >> 8) as usize % live_files.len());
            change_file(get_table(file), file, Some(index), is_leader);
            tombstones.push_back((file, index));
        }
        if tombstones.len() > TOMBSTONE_COUNT {
            let (file, time) = tombstones.pop_front().unwrap();
            get_table(file).delete(build_key::<9>(2, get_inode(file), &[]));
            get_table(file).delete(build_key::<17>(10, time, &get_inode(file).to_be_bytes()));
        }
        if index % OPERATIONS_PER_BATCH == 0 {
            longest_batch = longest_batch.max(batch_start.elapsed());
            rows.run_maintenance();
            batch_start = Instant::now();
        }
    }
    rows.wait_for_checkpoint();
    let [total, event_loop] =
        ["/proc/self/stat", "/proc/thread-self/stat"].map(|path| read_cpu_seconds(path) / operation_count as f64 * 1e6);
    let counters = std::fs::read_to_string("/proc/self/io").unwrap();
    let written_bytes: u64 = counters.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap();
    print!(
        "per operation: event loop {event_loop:.2} us, background {:.2} us, {} bytes written; longest batch {longest_batch:.0?}",
        total - event_loop,
        written_bytes / operation_count,
    );
}
