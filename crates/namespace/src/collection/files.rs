//! Purges the records of deleted files, in the order of their `Expiry` rows.

use pandofs_crdt::Inode;
use pandofs_engine::{ScanLimit, Table};
use pandofs_runtime::probe;
use pandofs_store::{JobAborted, JobStep, LockMode, Row, Write};
use pandofs_transport::ShardId;

use super::FILE_GRACE_GENERATIONS;
use crate::application::NodeState;
use crate::file::complete_record;
use crate::locks::get_file_lock;
use crate::rows::{RowKey, decode_stored, ranges};
use crate::writes::{FileSummary, FileTotals, delete_file, write_file};

/// The files that one job purges on all shards together. A job follows each merge, so at least 8 run per second.
const SITE_BATCH_SIZE: usize = 8192;
const MIN_SHARD_BATCH_SIZE: usize = 256;
/// A shard applies its batch without yielding.
const MAX_SHARD_BATCH_SIZE: usize = 2048;

pub(crate) fn has_due_work(state: &NodeState, shard: ShardId, table: &Table) -> bool {
    !scan_due_rows(state, shard, table, 1).is_empty()
}

fn scan_due_rows(state: &NodeState, shard: ShardId, table: &Table, row_count: usize) -> Vec<Row> {
    let through = state.get_stable_timestamps(shard).get_unchanged_before(FILE_GRACE_GENERATIONS);
    table.scan(&ranges::get_expiry_range(through), ScanLimit { row_count, byte_count: row_count * 32 })
}

pub(crate) async fn purge_files(state: &NodeState, shard: ShardId, step: &mut JobStep) -> Result<(), JobAborted> {
    let batch_size = SITE_BATCH_SIZE / usize::from(state.shards.get_data_shard_count());
    let batch_size = batch_size.clamp(MIN_SHARD_BATCH_SIZE, MAX_SHARD_BATCH_SIZE);
    let mut files = Vec::new();
    for (key, value) in scan_due_rows(state, shard, step.get_table(), batch_size) {
        let Some(RowKey::Expiry { changed_at, .. }) = RowKey::decode(&key) else {
            panic!("the key {key:?} is not that of an `Expiry` row");
        };
        step.write(Write::Delete { key });
        files.extend(decode_stored::<Vec<Inode>>(&value).into_iter().map(|inode| (inode, changed_at)));
        if files.len() >= batch_size {
            break;
        }
    }
    files.sort_unstable();
    for &(inode, _) in &files {
        step.lock(get_file_lock(inode), LockMode::Exclusive).await?;
    }
    let (mut totals, now) = (FileTotals::new(step.generate_timestamp()), state.get_monotonic_time());
    let values = step.read_rows(files.iter().map(|&(inode, _)| RowKey::Tombstone(inode).encode()).collect()).await?;
    for ((inode, changed_at), value) in files.into_iter().zip(values) {
        step.yield_if_due().await?;
        let Ok(record) = value.map(|value| complete_record(inode, &value, &mut step.get_table())).transpose();
        // A later change has its own `Expiry` row.
        let Some(record) = record.filter(|record| record.changed_at == changed_at) else { continue };
        let (summary, write) = (FileSummary::new(&record), &mut |write: Write<&[u8]>| step.write(write));
        if state.leases.borrow_mut().has_lease(inode, now) {
            write_file(inode, Some(summary), &record, &mut totals, write);
        } else {
            probe!("namespace.file_purged");
            delete_file(inode, &summary, &mut totals, write);
        }
    }
    totals.write_rows(&mut |write| step.write(write));
    Ok(())
}
