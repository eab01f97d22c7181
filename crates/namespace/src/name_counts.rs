//! Completes the counters of a shard of format 1, 2 or 3, which had no `Usage` rows, and in its [`Counts`] only records.
//!
//! The leader counts the files in a snapshot, and commits the difference to that snapshot's count. It commutes with the deltas of calls.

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
use crate::filesets::counters::{Charge, Charges};
use crate::locks::RECOUNT_LOCK;
use crate::overflow::load_versions;
use crate::rows::{Counts, RowKey, decode_stored, ranges};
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
    let end = ranges::get_policy_range().start;
    let id = store.reads.create_snapshot(shard, KeyRange::new(start.clone(), end)).await?;
    let stored =
        decode_counts(store.reads.read_snapshot(shard, id, |snapshot| snapshot.get(&RowKey::Counts.encode()))?);
    let (mut rest, mut extra_name_count) =
        (Some(KeyRange::new(start, RowKey::Inactive(Inode(0)).encode())), -stored.extra_name_count);
    let (mut charges, mut usage_range) = (Charges::default(), Some(ranges::get_usage_range(None)));
    while let Some(range) = rest.or_else(|| usage_range.take()) {
        rest = store.reads.read_snapshot(shard, id, |snapshot| {
            let rows = snapshot.scan(&range, PAGE_LIMIT);
            extra_name_count += rows.iter().map(|row| count_row(snapshot, row, &mut charges)).sum::<i64>();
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
    charges.write_rows(&mut |write| writes.push(write));
    transaction.commit(writes).await
}

/// Returns the extra names of the row. Adds the usage of a file to `charges`, and subtracts the stored usage.
fn count_row(mut snapshot: &TableSnapshot, (key, value): &Row, charges: &mut Charges) -> i64 {
    match RowKey::decode(key) {
        Some(RowKey::File(inode)) => {
            let Ok(mut record) = complete_record(inode, value, &mut snapshot);
            let Ok(()) = load_versions(inode, &mut record, &mut snapshot);
            charges.add_charge(Charge::from_record(&record));
            record.get_link_count() as i64 - 1
        }
        Some(RowKey::Usage { fileset, uid }) => {
            charges.add_charge(-Charge { fileset, uid, usage: decode_stored(value) });
            0
        }
        key => i64::from(matches!(key, Some(RowKey::Alias(_)))),
    }
}
