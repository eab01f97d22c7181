//! The rows of the topology shard in which owners retain history.

use std::ops::RangeInclusive;

use pandofs_runtime::codec::encode;
use pandofs_storage::{KeyRange, Retention, ScanLimit, Table};
use pandofs_transport::{ShardId, SiteId};
use serde::{Deserialize, Serialize};

use crate::shard::leader::Leader;
use crate::shard::rows::{RETENTION_OWNER_PREFIX, decode_stored};
use crate::{Row, Store, StoreError, Write};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RetentionOwner {
    /// The recovery points of one origin.
    Recovery(SiteId),
    /// What remains of a retired site.
    Retirement(SiteId),
    /// The snapshot with this id.
    Snapshot(u64),
}

impl RetentionOwner {
    /// Pins the state at the addition of `site`, until that has fetched its import. It is stored as a snapshot that the catalog
    /// lacks, so that release 0.4.0 keeps it too.
    pub fn from_added_site(site: SiteId) -> Self {
        Self::Snapshot(u64::MAX - u64::from(site.0))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetainedHistory {
    /// The commit timestamps as of which the rows stay readable.
    pub ranges: Vec<RangeInclusive<u64>>,
    /// Further such timestamps, at which the application also keeps the data that the rows refer to.
    pub pins: Vec<u64>,
}

impl RetainedHistory {
    /// For the window of a retired site, the timestamp of its snapshot once its recovery has ended. A full site keeps that data too.
    pub fn find_closed_pin(&self) -> Option<u64> {
        self.pins.first().copied().filter(|_| self.ranges.iter().all(|range| *range.end() < u64::MAX))
    }

    fn iter_ranges(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        self.ranges.iter().cloned().chain(self.pins.iter().map(|&pin| pin..=pin))
    }
}

/// The write to the topology shard that replaces what `owner` retains. It is effective for the timestamps that the owner has
/// retained so far, and for those from [`super::HORIZON_DELAY`] before its transaction on. Others can have expired for good.
pub fn create_retention_write(owner: RetentionOwner, retained: &RetainedHistory) -> Write {
    let key = [RETENTION_OWNER_PREFIX, &encode(&owner)].concat().into();
    if *retained == RetainedHistory::default() {
        Write::Delete { key }
    } else {
        Write::Put { key, value: encode(retained) }
    }
}

/// The rows of all owners.
pub fn get_retention_range() -> KeyRange {
    KeyRange::with_prefix(RETENTION_OWNER_PREFIX)
}

pub fn decode_retention_row((key, value): &Row) -> (RetentionOwner, RetainedHistory) {
    (decode_stored(&key[RETENTION_OWNER_PREFIX.len()..]), decode_stored(value))
}

pub(super) fn list_retentions(table: &Table) -> Vec<(RetentionOwner, RetainedHistory)> {
    table.scan(&get_retention_range(), ScanLimit::UNLIMITED).iter().map(decode_retention_row).collect()
}

/// What the owners in `table` retain, and all timestamps from `horizon` on.
pub(super) fn compute_retention(table: &Table, horizon: u64) -> Retention {
    Retention::new(horizon, list_retentions(table).iter().flat_map(|(_, retained)| retained.iter_ranges()))
}

impl Store {
    /// `leader` is that of the topology shard.
    pub(super) async fn set_retention(
        &self,
        leader: &Leader,
        owner: RetentionOwner,
        retained: &RetainedHistory,
    ) -> Result<(), StoreError> {
        let _guard = leader.retention_lock.lock().await;
        let transaction = self.transactions.begin_shard_transaction(ShardId::TOPOLOGY).await?;
        leader.check_active()?;
        let current = self.shards.get_retention(ShardId::TOPOLOGY);
        if !retained.iter_ranges().all(|range| current.contains_range(&range)) {
            return Err(StoreError::HistoryExpired);
        }
        transaction.commit([create_retention_write(owner, retained)].into_iter().collect()).await
    }
}
