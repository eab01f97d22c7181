//! Adds the hard links and conflict copies of a shard of format 1, 2 or 3 to its [`Counts`], which had only records.
//!
//! The leader counts them in a snapshot, and commits the difference to that snapshot's count. It commutes with the deltas of calls.

use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_crdt::Inode;
use pandofs_storage::{KeyRange, ScanLimit, Table, TableSnapshot};
use pandofs_store::{LockId, Row, Store, StoreError, WriteBatch};
use pandofs_transport::ShardId;

use crate::application::NodeState;
use crate::file::{RowSource, complete_record};
use crate::locks::RECOUNT_LOCK;
use crate::rows::{Counts, RowKey, decode_stored};
use crate::writes::write_counts;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// What is read without yielding.
const PAGE_LIMIT: ScanLimit = ScanLimit { row_count: 256, byte_count: 256 << 10 };

impl RowSource for &TableSnapshot {
    type Error = Infallible;

    fn get_row(&mut self, _: LockId, key: &[u8]) -> Result<Option<Bytes>, Infallible> {
        Ok(self.get(key))
    }

    fn scan_rows(&mut self, _: LockId, prefix: &[u8]) -> Result<Vec<Row>, Infallible> {
        Ok(self.scan(&KeyRange::with_prefix(prefix), ScanLimit::UNLIMITED))
    }
}

fn decode_counts(value: Option<Bytes>) -> Counts {
    value.map(|value| decode_stored(&value)).unwrap_or_default()
}

/// Runs while this node leads the data shard `shard`. A transaction that an earlier release has prepared can commit after a recount.
pub(crate) async fn complete_counts(state: Rc<NodeState>, store: Rc<Store>, shard: ShardId) {
    loop {
        if needs_recount(&state.get_table(shard))
            && let Err(error) = recount_names(&store, shard).await
        {
            tracing::debug!("the recount of {shard} failed, and is repeated: {error}");
        }
        store.router.runtime.sleep(CHECK_INTERVAL).await;
    }
}

pub(crate) fn needs_recount(table: &Table) -> bool {
    decode_counts(table.get(&RowKey::Counts.encode())).needs_recount == Some(true)
}

async fn recount_names(store: &Store, shard: ShardId) -> Result<(), StoreError> {
    let start = RowKey::File(Inode(0)).encode();
    let end = RowKey::Expiry { changed_at: 0, inode: Inode(0) }.encode();
    let id = store.reads.create_snapshot(shard, KeyRange::new(start.clone(), end)).await?;
    let stored =
        decode_counts(store.reads.read_snapshot(shard, id, |snapshot| snapshot.get(&RowKey::Counts.encode()))?);
    let (mut rest, mut extra_name_count) =
        (Some(KeyRange::new(start, RowKey::Inactive(Inode(0)).encode())), -stored.extra_name_count);
    while let Some(range) = rest {
        rest = store.reads.read_snapshot(shard, id, |snapshot| {
            let rows = snapshot.scan(&range, PAGE_LIMIT);
            extra_name_count += rows.iter().map(|row| count_extra_names(snapshot, row)).sum::<i64>();
            rows.last().map(|(key, _)| range.start_after(key))
        })?;
        store.router.runtime.yield_now().await;
    }
    store.reads.close_snapshot(shard, id);
    let transaction = store.transactions.begin_shard_transaction(shard).await?;
    // An earlier attempt whose outcome was unknown can hold the lock, or have committed since the snapshot.
    if !transaction.try_lock(RECOUNT_LOCK)? || !needs_recount(transaction.get_table()) {
        return Err(StoreError::Aborted);
    }
    let mut writes = WriteBatch::default();
    write_counts(Counts { extra_name_count, needs_recount: Some(false), ..Counts::default() }, &mut |write| {
        writes.push(write)
    });
    transaction.commit(writes).await
}

fn count_extra_names(mut snapshot: &TableSnapshot, (key, value): &Row) -> i64 {
    match RowKey::decode(key) {
        Some(RowKey::File(inode)) => {
            let Ok(record) = complete_record(inode, value, &mut snapshot);
            record.get_link_count() as i64 - 1
        }
        key => i64::from(matches!(key, Some(RowKey::Alias(_)))),
    }
}
