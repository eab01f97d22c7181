//! The identity of a request that may be retried.

use serde::{Deserialize, Serialize};

use crate::ShardId;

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
