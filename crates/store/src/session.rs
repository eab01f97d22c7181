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

use bytes::Bytes;
use pandofs_runtime::codec::encode;
use pandofs_storage::{ScanLimit, Table};
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use crate::command::Command;
use crate::leader::Leader;
use crate::rows::{SESSION_BOUND_KEY, decode_stored, encode_session_key, get_session_range, load_or_default};
use crate::{Interrupt, LockId, LockMode, Store, StoreError, Transaction, Write};

/// In nanoseconds.
const MAX_START_LEAD: u64 = 3600 * 1_000_000_000;
const EXPIRY_PAGE: ScanLimit = ScanLimit { row_count: 256, byte_count: 256 << 10 };

/// Identifies a request. All its attempts, including those that follow a redirect, must carry an equal value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestId {
    /// Drawn at random when the client starts.
    pub client: u64,
    /// A slot has one request in flight at a time. Reuse slots: each one costs a row.
    pub slot: u32,
    /// Increases with each request of the slot.
    pub sequence: u64,
    /// Where the outcome is recorded: the shard to which the first attempt is sent.
    pub shard: ShardId,
    /// The sender's time before the first attempt. It can be ahead of the nodes' clocks.
    pub started_at: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Session {
    pub sequence: u64,
    /// When the row was written. At least the `started_at` of each request of the slot that has run.
    timestamp: u64,
    pub reply: Bytes,
}

impl RequestId {
    pub(crate) fn load_session(&self, transaction: &mut Transaction) -> Result<Option<Session>, Interrupt> {
        let (lock, key) = (LockId::for_session(self.client, self.slot), encode_session_key(self.client, self.slot));
        Ok(transaction.get(self.shard, lock, LockMode::Exclusive, &key)?.map(|value| decode_stored(&value)))
    }

    pub(crate) fn is_too_far_ahead(&self, transaction: &Transaction) -> bool {
        self.started_at.saturating_sub(transaction.timestamp) > MAX_START_LEAD
    }

    /// Checks a request whose slot has no row.
    pub(crate) fn is_expired(&self, transaction: &mut Transaction) -> Result<bool, Interrupt> {
        let lock = LockId::for_session(self.client, self.slot);
        let bound = transaction.get(self.shard, lock, LockMode::Exclusive, SESSION_BOUND_KEY)?;
        Ok(bound.is_some_and(|bound| self.started_at <= decode_stored(&bound)))
    }

    pub(crate) fn record_reply(&self, transaction: &mut Transaction, reply: Bytes) {
        let value =
            encode(&Session { sequence: self.sequence, timestamp: transaction.timestamp.max(self.started_at), reply });
        transaction
            .write(self.shard, Write::Put { key: &encode_session_key(self.client, self.slot)[..], value: &value });
    }
}

impl Store {
    pub(crate) async fn expire_sessions(self: Rc<Self>, leader: Rc<Leader>) {
        let retention = self.options.session_retention;
        loop {
            leader.runtime.sleep(retention / 4).await;
            let bound = self.router.clock.generate_timestamp().saturating_sub(retention.as_nanos() as u64);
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
