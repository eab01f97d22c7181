//! Deletes each `VacatedName` row once its rename is stable, so that no racing write can arrive any more. A row stays while
//! its shard has a `RacedName` row of its file.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_crdt::VacatedName;
use pandofs_protocol::NameHash;
use pandofs_storage::ScanLimit;
use pandofs_store::{Store, StoreError, Write, WriteBatch};
use pandofs_transport::ShardId;

use crate::application::NodeState;
use crate::locks::get_group_lock;
use crate::rows::{RowKey, decode_stored, ranges};

const PASS_INTERVAL: Duration = Duration::from_secs(1);
const BATCH_LIMIT: ScanLimit = ScanLimit { row_count: 1024, byte_count: 1 << 20 };

/// Runs while this node leads `shard`.
pub(crate) async fn purge_vacated_names(state: Rc<NodeState>, store: Rc<Store>, shard: ShardId) {
    let (runtime, table, mut previous_horizon) = (&store.router.runtime, state.get_table(shard), 0);
    loop {
        runtime.sleep(PASS_INTERVAL).await;
        let (horizon, mut range) = (state.get_stable_timestamps(shard).horizon, ranges::get_vacated_range(None));
        let (has_raced_names, mut has_kept_row) = (state.has_raced_names(shard), false);
        let mut is_raced = |value: &[u8]| {
            let is_raced = has_raced_names
                && table.get(&RowKey::RacedName(decode_stored::<VacatedName>(value).inode).encode()).is_some();
            has_kept_row |= is_raced;
            is_raced
        };
        while horizon != previous_horizon
            && let rows = table.scan(&range, BATCH_LIMIT)
            && let Some((last_key, _)) = rows.last()
        {
            range = range.start_after(last_key);
            let keys = Vec::from_iter(
                rows.into_iter().filter(|(_, value)| is_stable(value, horizon) && !is_raced(value)).map(|(key, _)| key),
            );
            if !keys.is_empty() && delete_rows(&store, shard, keys, horizon).await.is_err() {
                break;
            }
            runtime.yield_now().await;
        }
        previous_horizon = if has_kept_row { 0 } else { horizon };
    }
}

fn is_stable(value: &[u8], horizon: u64) -> bool {
    decode_stored::<VacatedName>(value).renamed_at.time < horizon
}

/// A row that is locked stays for a later pass.
async fn delete_rows(store: &Store, shard: ShardId, keys: Vec<Bytes>, horizon: u64) -> Result<(), StoreError> {
    let (transaction, mut writes) = (store.transactions.begin_shard_transaction(shard).await?, WriteBatch::default());
    for key in keys {
        if let Some(RowKey::VacatedName(location)) = RowKey::decode(&key)
            && transaction.try_lock(get_group_lock(location.parent, NameHash::compute(&location.name)))?
            && transaction.get_table().get(&key).is_some_and(|value| is_stable(&value, horizon))
        {
            writes.push(Write::Delete { key });
        }
    }
    transaction.commit(writes).await
}
