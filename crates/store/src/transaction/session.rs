//! Exactly-once execution of retried requests.
//!
//! Each slot of a client has one row per shard, with the sequence and reply of its last request. The row is written in
//! the request's own transaction, so it exists exactly if the request took effect.
//!
//! A row that has not changed for [`crate::StoreOptions::session_retention`] is deleted, and the shard's *session bound*
//! is raised to the row's timestamp. A request without a row is refused if it started at or before the bound, so a
//! delayed duplicate never runs twice, whatever the clocks show. A request that claims to start more than an hour
//! ahead of the node's clock is refused too, because its row would not expire.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_runtime::codec::encode;
use pandofs_storage::{ScanLimit, Table};
use pandofs_types::RequestId;
use serde::{Deserialize, Serialize};

use super::TransactionManager;
use crate::shard::command::Command;
use crate::shard::leader::Leader;
use crate::shard::rows::{SESSION_BOUND_KEY, decode_stored, encode_session_key, get_session_range, load_or_default};
use crate::{Interrupt, LockId, LockMode, StoreError, Transaction, Write};

/// In nanoseconds.
const MAX_START_LEAD: u64 = 3600 * 1_000_000_000;
const MAX_EXPIRY_INTERVAL: Duration = Duration::from_secs(3600);
const EXPIRY_PAGE: ScanLimit = ScanLimit { row_count: 256, byte_count: 256 << 10 };

#[derive(Serialize, Deserialize)]
pub(crate) struct Session {
    pub sequence: u64,
    /// When the row was written. At least the `started_at` of each request of the slot that has run.
    timestamp: u64,
    pub reply: Bytes,
}

impl Transaction<'_> {
    pub(crate) fn load_session(&mut self, request: RequestId) -> Result<Option<Session>, Interrupt> {
        let row = self.get_session_row(request, &encode_session_key(request.client, request.slot))?;
        Ok(row.map(|value| decode_stored(&value)))
    }

    pub(crate) fn is_too_far_ahead(&self, request: RequestId) -> bool {
        request.started_at.saturating_sub(self.timestamp) > MAX_START_LEAD
    }

    /// Checks a request whose slot has no row.
    pub(crate) fn is_expired(&mut self, request: RequestId) -> Result<bool, Interrupt> {
        let bound = self.get_session_row(request, SESSION_BOUND_KEY)?;
        Ok(bound.is_some_and(|bound| request.started_at <= decode_stored(&bound)))
    }

    pub(crate) fn record_reply(&mut self, request: RequestId, reply: Bytes) {
        let session = Session { sequence: request.sequence, timestamp: self.timestamp.max(request.started_at), reply };
        let key = encode_session_key(request.client, request.slot);
        self.write(request.shard, Write::Put { key: &key[..], value: &encode(&session) });
    }

    fn get_session_row(&mut self, request: RequestId, key: &[u8]) -> Result<Option<Bytes>, Interrupt> {
        self.get(request.shard, LockId::for_session(request.client, request.slot), LockMode::Exclusive, key)
    }
}

impl TransactionManager {
    pub(crate) async fn expire_sessions(self: Rc<Self>, leader: Rc<Leader>) {
        let retention = self.shards.options.session_retention;
        loop {
            leader.runtime.sleep(MAX_EXPIRY_INTERVAL.min(retention / 4)).await;
            let bound = self.shards.router.clock.generate_timestamp().saturating_sub(retention.as_nanos() as u64);
            if propose_expiry(&leader, bound).await.is_err() {
                return;
            }
        }
    }
}

async fn propose_expiry(leader: &Leader, bound: u64) -> Result<(), StoreError> {
    let mut range = get_session_range();
    loop {
        let rows = leader.table.scan(&range, EXPIRY_PAGE);
        let Some((last_key, _)) = rows.last() else { return Ok(()) };
        range = range.start_after(last_key);
        let sessions = rows.into_iter().map(|(key, value)| (key, decode_stored::<Session>(&value).timestamp));
        let expired: Vec<_> = sessions.filter(|&(_, timestamp)| timestamp <= bound).collect();
        if !expired.is_empty() {
            leader.propose(Command::DeleteSessions(expired)).await?;
        }
        leader.runtime.yield_now().await;
    }
}

/// Deletes each of `sessions` whose row still has the given timestamp.
pub(crate) fn delete_sessions(table: &Table, sessions: &[(Bytes, u64)]) {
    let mut bound: u64 = load_or_default(table, SESSION_BOUND_KEY);
    for (key, timestamp) in sessions {
        bound = bound.max(*timestamp);
        if table.get(key).is_some_and(|value| decode_stored::<Session>(&value).timestamp == *timestamp) {
            table.delete(key);
        }
    }
    table.put(SESSION_BOUND_KEY, encode(&bound));
}
