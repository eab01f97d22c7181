//! Exactly-once execution of retried requests.
//!
//! Each slot of a client has one row per shard, with the sequence and reply of its last request. The row is written in
//! the request's own transaction, so it exists exactly if the request took effect.

use bytes::Bytes;
use pandofs_runtime::codec::encode;
use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use crate::rows::{decode_stored, encode_session_key};
use crate::{Interrupt, LockId, LockMode, Transaction, Write};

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
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Session {
    pub sequence: u64,
    /// When the row was written, so that rows of departed clients can be found.
    timestamp: u64,
    pub reply: Bytes,
}

impl RequestId {
    pub(crate) fn load_session(&self, transaction: &mut Transaction) -> Result<Option<Session>, Interrupt> {
        let (lock, key) = (LockId::for_session(self.client, self.slot), encode_session_key(self.client, self.slot));
        Ok(transaction.get(self.shard, lock, LockMode::Exclusive, &key)?.map(|value| decode_stored(&value)))
    }

    pub(crate) fn record_reply(&self, transaction: &mut Transaction, reply: Bytes) {
        let value = encode(&Session { sequence: self.sequence, timestamp: transaction.timestamp, reply });
        transaction.write(self.shard, Write::Put { key: encode_session_key(self.client, self.slot), value });
    }
}
