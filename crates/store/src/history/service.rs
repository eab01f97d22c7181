//! The calls by which another process reads and retains the history of a site.

use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_runtime::codec::{decode, encode};
use pandofs_storage::{HistoryPage, KeyRange, Retention, RowState, ScanLimit};
use pandofs_transport::{Service, ShardId, ShardRouter, SiteId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::owners::list_retentions;
use super::{LaterValues, RetainedHistory, RetentionOwner, RowsAsOf};
use crate::shard::leader::Leader;
use crate::{Row, SnapshotError, Store, StoreError};

/// Small enough for an administrator behind a slow link.
const PAGE: ScanLimit = ScanLimit { row_count: 2048, byte_count: 256 << 10 };
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
pub(crate) enum HistoryRequest {
    /// The reply has the values of the first keys.
    Get {
        keys: Vec<Bytes>,
        timestamp: u64,
    },
    Scan {
        range: KeyRange,
        timestamp: u64,
    },
    ListStates {
        key: Bytes,
        timestamps: RangeInclusive<u64>,
    },
    ListRetentions,
    SetRetention(RetentionOwner, RetainedHistory),
    /// From the topology leader.
    LimitRetention(Retention),
    /// The reply is for the first keys. It needs protocol version 5.
    GetLater {
        keys: Vec<Bytes>,
        timestamp: u64,
        max_count: usize,
    },
}

impl Store {
    /// Returns the encoded result of `request`.
    pub(crate) async fn serve_history(&self, leader: &Leader, request: HistoryRequest) -> Result<Bytes, StoreError> {
        let shard = leader.shard;
        match request {
            HistoryRequest::Get { keys, timestamp } => {
                let count_bytes = |value: &Option<Bytes>| value.as_ref().map_or(0, Bytes::len);
                self.reads
                    .read_as_of(shard, timestamp, |rows| encode(&fill_page(&keys, |key| rows.get(key), count_bytes)))
                    .await
            }
            HistoryRequest::GetLater { keys, timestamp, max_count } => {
                let count_bytes =
                    |values: &LaterValues| values.live.iter().chain(&values.deleted).map(Bytes::len).sum();
                let read_page =
                    |rows: &RowsAsOf| fill_page(&keys, |key| rows.get_later_values(key, max_count), count_bytes);
                self.reads.wait_for_acknowledged(shard).await?;
                self.reads.read_as_of(shard, timestamp, |rows| encode(&read_page(rows))).await
            }
            HistoryRequest::Scan { range, timestamp } => {
                self.reads.read_as_of(shard, timestamp, |rows| encode(&rows.scan(&range, PAGE))).await
            }
            HistoryRequest::ListStates { key, timestamps } => {
                let (start, end) = (*timestamps.start(), leader.clock.generate_timestamp().min(*timestamps.end()));
                leader.close_timestamp(end).await?;
                let retention = self.shards.get_retention(shard);
                Ok(encode(&leader.table.list_row_history(&key, start.min(end)..=end, &retention, PAGE)))
            }
            HistoryRequest::ListRetentions => {
                self.reads.wait_for_acknowledged(shard).await?;
                Ok(encode(&list_retentions(&leader.table)))
            }
            HistoryRequest::SetRetention(owner, retained) if shard == ShardId::TOPOLOGY => {
                self.set_retention(leader, owner, &retained).await.map(|()| Bytes::new())
            }
            HistoryRequest::LimitRetention(retention)
                if retention.get_horizon() <= leader.clock.generate_timestamp() =>
            {
                Ok(encode(&self.shards.limit_retention(leader, &retention).await?))
            }
            HistoryRequest::SetRetention(..) | HistoryRequest::LimitRetention(_) => Err(StoreError::InvalidRequest),
        }
    }
}

/// The values of as many of `keys` as fill a page.
fn fill_page<T>(keys: &[Bytes], read: impl Fn(&[u8]) -> T, count_bytes: impl Fn(&T) -> usize) -> Vec<T> {
    let mut byte_count = 0;
    let get_value = |key: &Bytes| {
        let value = (byte_count < PAGE.byte_count).then(|| read(key))?;
        byte_count += count_bytes(&value);
        Some(value)
    };
    keys.iter().take(PAGE.row_count).map_while(get_value).collect()
}

/// The history of one site, for a node of that site or an administrator. A read as of a timestamp that is not retained fails with
/// [`StoreError::HistoryExpired`].
#[derive(Clone)]
pub struct SiteHistory {
    router: Rc<ShardRouter>,
    site: SiteId,
    timeout: Duration,
}

impl SiteHistory {
    pub fn new(router: &Rc<ShardRouter>, site: SiteId) -> Self {
        Self { router: router.clone(), site, timeout: CALL_TIMEOUT }
    }

    /// Limits the time for which each request is retried.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    pub async fn get_as_of(&self, shard: ShardId, key: Bytes, timestamp: u64) -> Result<Option<Bytes>, SnapshotError> {
        Ok(self.get_many_as_of(shard, vec![key], timestamp).await?.pop().flatten())
    }

    /// The value of each of `keys`.
    pub async fn get_many_as_of(
        &self,
        shard: ShardId,
        keys: Vec<Bytes>,
        timestamp: u64,
    ) -> Result<Vec<Option<Bytes>>, SnapshotError> {
        self.fetch_pages(shard, keys, |keys| HistoryRequest::Get { keys, timestamp }).await
    }

    /// [`RowsAsOf::get_later_values`] for each of `keys`, after all commits that `shard` has acknowledged. During a rolling
    /// upgrade, the result has only the live values.
    pub async fn get_later_values(
        &self,
        shard: ShardId,
        keys: Vec<Bytes>,
        timestamp: u64,
        max_count: usize,
    ) -> Result<Vec<LaterValues>, SnapshotError> {
        if !self.router.network.get_protocol_gate().is_open() {
            // The reply raises the clock above the commit timestamps of that shard.
            let query = self.router.call_leader::<_, ()>(self.site, shard, Service::Leadership, &(), self.timeout);
            query.await.map_err(|_| SnapshotError { shard, cause: StoreError::TimedOut })?;
            let values = self.get_many_as_of(shard, keys, self.router.clock.generate_timestamp()).await?;
            return Ok(values.into_iter().map(|live| LaterValues { live, deleted: Vec::new() }).collect());
        }
        self.fetch_pages(shard, keys, |keys| HistoryRequest::GetLater { keys, timestamp, max_count }).await
    }

    async fn fetch_pages<T: DeserializeOwned>(
        &self,
        shard: ShardId,
        keys: Vec<Bytes>,
        create_request: impl Fn(Vec<Bytes>) -> HistoryRequest,
    ) -> Result<Vec<T>, SnapshotError> {
        let mut values = Vec::new();
        while values.len() < keys.len() {
            let keys = keys[values.len()..].iter().take(PAGE.row_count).cloned().collect();
            values.append(&mut self.send_request(shard, create_request(keys)).await?);
        }
        Ok(values)
    }

    /// The first rows of `range`. The result is empty only if there are none.
    pub async fn scan_as_of(&self, shard: ShardId, range: KeyRange, timestamp: u64) -> Result<Vec<Row>, SnapshotError> {
        let mut page = HistoryPage { rows: Vec::new(), remainder: Some(range) };
        while let Some(range) = page.remainder.take().filter(|_| page.rows.is_empty()) {
            page = self.send_request(shard, HistoryRequest::Scan { range, timestamp }).await?;
        }
        Ok(page.rows)
    }

    /// The states of the row `key` that were current at one of `timestamps`, newest first. Those that were current at no retained
    /// timestamp can be missing.
    pub async fn list_row_history(
        &self,
        shard: ShardId,
        key: Bytes,
        mut timestamps: RangeInclusive<u64>,
    ) -> Result<Vec<RowState>, SnapshotError> {
        let (mut states, start) = (Vec::new(), *timestamps.start());
        loop {
            let request = HistoryRequest::ListStates { key: key.clone(), timestamps };
            let page: Vec<RowState> = self.send_request(shard, request).await?;
            let byte_count: usize = page.iter().flat_map(|state| &state.value).map(Bytes::len).sum();
            let is_full = page.len() >= PAGE.row_count || byte_count >= PAGE.byte_count;
            states.extend(page);
            match states.last() {
                Some(oldest) if is_full && oldest.timestamp > start => timestamps = start..=oldest.timestamp - 1,
                _ => return Ok(states),
            }
        }
    }

    pub async fn list_retentions(&self) -> Result<Vec<(RetentionOwner, RetainedHistory)>, SnapshotError> {
        self.send_request(ShardId::TOPOLOGY, HistoryRequest::ListRetentions).await
    }

    /// Replaces what `owner` retains. Fails without an effect if one of the timestamps has expired.
    pub async fn set_retention(&self, owner: RetentionOwner, retained: RetainedHistory) -> Result<(), SnapshotError> {
        self.send_request(ShardId::TOPOLOGY, HistoryRequest::SetRetention(owner, retained)).await
    }

    /// See [`crate::Shards::limit_retention`].
    pub(super) async fn limit_retention(&self, shard: ShardId, retention: &Retention) -> Result<bool, SnapshotError> {
        self.send_request(shard, HistoryRequest::LimitRetention(retention.clone())).await
    }

    async fn send_request<T: DeserializeOwned>(
        &self,
        shard: ShardId,
        request: HistoryRequest,
    ) -> Result<T, SnapshotError> {
        let (Self { router, site, timeout }, service) = (self, Service::RowHistory);
        let reply = router.call_with_retries(*site, shard, service, &request, ATTEMPT_TIMEOUT.min(*timeout), *timeout);
        let reply: Result<Bytes, StoreError> = reply.await.unwrap_or(Err(StoreError::TimedOut));
        let result = reply.and_then(|bytes| decode(&bytes).map_err(|_| StoreError::InvalidRequest));
        result.map_err(|cause| SnapshotError { shard, cause })
    }
}
