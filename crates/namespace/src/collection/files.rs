//! Purges the records of deleted files, in the order of their `Expiry` rows.
//!
//! The leader of each data shard does this in transactions of its own, one after the other for as long as files are due.
//! So the rate grows with the shards, and does not depend on the merges.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_crdt::Inode;
use pandofs_runtime::codec::encode;
use pandofs_runtime::{HashMap, HashSet, probe};
use pandofs_storage::{KeyRange, ScanLimit, Table};
use pandofs_store::{Store, StoreError, Write, WriteBatch};
use pandofs_transport::ShardId;

use super::FILE_GRACE_GENERATIONS;
use super::leases::{ParentLeases, are_leases_restored};
use super::purge_log::{PurgeLogRow, trim_purge_log};
use crate::application::NodeState;
use crate::file::{File, complete_record};
use crate::locks::get_file_lock;
use crate::rows::{RowKey, decode_stored, ranges};
use crate::touches::{describe_purge, record_purges};
use crate::writes::{FileSummary, FileTotals, delete_file};

const PASS_INTERVAL: Duration = Duration::from_millis(400);
/// The files of one transaction. Each replica applies them without yielding.
const MAX_BATCH_SIZE: usize = 1024;
/// The size of an `Expiry` row with one file.
const EXPIRY_BYTES_PER_FILE: usize = 32;

struct ExpiryRow {
    key: Bytes,
    changed_at: u64,
    inodes: Vec<Inode>,
}

/// Runs while this node leads `shard`.
pub(crate) async fn purge_files(state: Rc<NodeState>, store: Rc<Store>, shard: ShardId) {
    let (runtime, table, mut batch_size) = (&store.router.runtime, state.get_table(shard), MAX_BATCH_SIZE);
    let (mut parent_leases, mut parents) = (ParentLeases::default(), HashMap::default());
    let (mut is_complete, mut last_trimmed_key) = (false, None);
    loop {
        runtime.sleep(PASS_INTERVAL).await;
        state.leases.borrow_mut().prune_sets(&store);
        let mut is_full_pass = are_leases_restored(&store, shard);
        let through = state.get_stable_timestamps(shard).get_unchanged_before(FILE_GRACE_GENERATIONS);
        let mut range = ranges::get_expiry_range(through);
        while let rows = scan_batch(&table, &range, batch_size)
            && let Some(last) = rows.last()
        {
            range = range.start_after(&last.key);
            if purge_batch(&state, &store, shard, rows, &mut parents).await.is_err() {
                // On a slow disk, the locks can expire while a large batch is read.
                batch_size = batch_size.div_ceil(4);
                is_full_pass = false;
                break;
            }
            batch_size = MAX_BATCH_SIZE.min(2 * batch_size);
            runtime.yield_now().await;
        }
        is_complete |= is_full_pass && through > 0;
        let mut directories = state.leases.borrow().list_directories(shard);
        directories.retain(|&inode| inode != Inode::ROOT && state.topology.borrow().get_claim(inode).is_none());
        directories.extend(parents.values());
        parent_leases.replace_directories(&store, shard, directories, is_complete).await;
        trim_purge_log(&store, shard, &table, &mut last_trimmed_key).await;
    }
}

/// The first rows of `range`, up to the one with which they have `file_count` files.
fn scan_batch(table: &Table, range: &KeyRange, mut file_count: usize) -> Vec<ExpiryRow> {
    let limit = ScanLimit { row_count: file_count, byte_count: file_count * EXPIRY_BYTES_PER_FILE };
    let mut rows = Vec::new();
    for (key, value) in table.scan(range, limit) {
        let Some(RowKey::Expiry { changed_at, .. }) = RowKey::decode(&key) else {
            panic!("the key {key:?} is not that of an `Expiry` row");
        };
        let inodes: Vec<Inode> = decode_stored(&value);
        file_count = file_count.saturating_sub(inodes.len());
        rows.push(ExpiryRow { key, changed_at, inodes });
        if file_count == 0 {
            break;
        }
    }
    rows
}

/// A file that is locked or has a lease stays in its row, for a later pass. `parents` has the last parent of each
/// such file, until it is purged or visible again.
async fn purge_batch(
    state: &NodeState,
    store: &Store,
    shard: ShardId,
    rows: Vec<ExpiryRow>,
    parents: &mut HashMap<Inode, Inode>,
) -> Result<(), StoreError> {
    let transaction = store.transactions.begin_shard_transaction(shard).await?;
    let (mut table, is_restored) = (transaction.get_table(), are_leases_restored(store, shard));
    let has_lease = |inode: &Inode| state.leases.borrow().has_lease(*inode);
    let mut files = Vec::new();
    for row in &rows {
        for inode in row.inodes.iter().filter(|inode| is_restored || has_lease(inode)) {
            let is_locked = !has_lease(inode) && transaction.try_lock(get_file_lock(*inode))?;
            files.push((*inode, row.changed_at, is_locked));
        }
    }
    files.sort_unstable();
    let mut read = table.start_batch_read(files.len());
    files.iter().for_each(|&(inode, ..)| read.add_key(RowKey::Tombstone(inode).encode()));
    let (mut writes, mut totals, mut finished) = (WriteBatch::default(), FileTotals::default(), HashSet::default());
    let (mut log_row, mut purges) = (PurgeLogRow::default(), Vec::new());
    for ((inode, changed_at, is_locked), value) in files.into_iter().zip(read.finish().await) {
        let Ok(record) = value.map(|value| complete_record(inode, &value, &mut table)).transpose();
        if record.as_ref().is_none_or(|record| record.changed_at == changed_at) {
            parents.remove(&inode);
        }
        // A later change has its own `Expiry` row.
        if let Some(record) = record.filter(|record| record.changed_at == changed_at) {
            // The handles of a predecessor continue in this file.
            if !is_locked || record.predecessors.iter().any(has_lease) {
                probe!("namespace.purge_deferred");
                let Ok(location) = File { inode, record, is_copy: false }.load_location(store.site, &mut table);
                parents.extend((location.parent != Inode::ROOT).then_some((inode, location.parent)));
                continue;
            }
            probe!("namespace.file_purged");
            delete_file(inode, &FileSummary::new(&record), &mut totals, &mut |write| writes.push(write));
            // Few files have this row, and each replica would have to store and compact a deletion.
            let key = &RowKey::Lineage(inode).encode_inline()[..];
            if table.get(key).is_some() {
                writes.push(Write::Delete { key });
            }
            purges.extend(describe_purge(inode, &record));
            log_row.add_file(inode, record, store.site, table);
        }
        finished.insert((inode, changed_at));
    }
    if finished.is_empty() {
        return Ok(());
    }
    for ExpiryRow { key, changed_at, inodes } in rows {
        let deferred = Vec::from_iter(inodes.iter().filter(|&&inode| !finished.contains(&(inode, changed_at))));
        if deferred.is_empty() {
            writes.push(Write::Delete { key });
        } else if deferred.len() < inodes.len() {
            writes.push(Write::Put { key, value: encode(&deferred) });
        }
    }
    log_row.write_row(store, &mut writes);
    record_purges(store, &purges, &mut writes);
    totals.write_rows(&mut |write| writes.push(write));
    transaction.commit(writes).await
}
