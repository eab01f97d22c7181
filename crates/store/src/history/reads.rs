//! Reads of one shard as of a timestamp, on its leader.

use std::time::Duration;

use bytes::Bytes;
use pandofs_storage::{HistoryPage, KeyRange, ScanLimit, Table};
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use crate::shard::leader::Leader;
use crate::{Reads, StoreError};

/// A running job does not end the wait by an event: the polls raise the timestamp that it holds.
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A read gives up on pending transactions after this time, by which its caller has gone.
const PENDING_TIMEOUT: Duration = Duration::from_secs(15);

/// The rows with history of one shard, after exactly the transactions up to a timestamp.
pub struct RowsAsOf<'a> {
    table: &'a Table,
    timestamp: u64,
}

/// What has become of a row after a timestamp.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LaterValues {
    pub live: Option<Bytes>,
    /// See [`Table::list_deleted_values`].
    pub deleted: Vec<Bytes>,
}

impl RowsAsOf<'_> {
    pub fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.table.get_as_of(key, self.timestamp)
    }

    /// The present value of the row, without the prepared transactions.
    pub fn get_live(&self, key: &[u8]) -> Option<Bytes> {
        self.table.get(key)
    }

    /// The present value of a row that [`Self::get`] finds, or its last one if it has been deleted since.
    pub fn get_latest(&self, key: &[u8]) -> Option<Bytes> {
        self.get_live(key).or_else(|| self.table.get_last_value(key))
    }

    /// The result has deleted values only while it has fewer than `max_count` values in all.
    pub fn get_later_values(&self, key: &[u8], max_count: usize) -> LaterValues {
        let live = self.get_live(key);
        let max_count = max_count.saturating_sub(live.is_some().into());
        LaterValues { live, deleted: self.table.list_deleted_values(key, self.timestamp, max_count) }
    }

    /// `limit` bounds the history rows that are read, of which the page can have fewer.
    pub fn scan(&self, range: &KeyRange, limit: ScanLimit) -> HistoryPage {
        self.table.scan_as_of(range, self.timestamp, limit)
    }
}

impl Reads {
    /// Runs `body` on the rows of `shard`, which this node must lead, as of `timestamp`. That must not be in the future.
    pub async fn read_as_of<T>(
        &self,
        shard: ShardId,
        timestamp: u64,
        body: impl FnOnce(&RowsAsOf) -> T,
    ) -> Result<T, StoreError> {
        let leader = self.shards.get_leader(shard)?;
        if timestamp > self.shards.get_history_horizon(shard) {
            leader.close_timestamp(timestamp).await?;
        }
        if !self.shards.get_retention(shard).contains(timestamp) {
            return Err(StoreError::HistoryExpired);
        }
        Ok(body(&RowsAsOf { table: &leader.table, timestamp }))
    }
}

impl Leader {
    /// Waits until this replica has applied every transaction up to `timestamp` that will ever commit on the shard.
    pub(super) async fn close_timestamp(&self, timestamp: u64) -> Result<(), StoreError> {
        if timestamp > self.clock.generate_timestamp() {
            return Err(StoreError::InvalidRequest);
        }
        self.fence_timestamp(timestamp).await?;
        let deadline = self.runtime.get_monotonic_time() + PENDING_TIMEOUT;
        while self.find_closed_timestamp(timestamp) < timestamp {
            if self.runtime.get_monotonic_time() >= deadline {
                return Err(StoreError::Aborted);
            }
            self.runtime.sleep(POLL_INTERVAL).await;
        }
        self.check_active()
    }
}
