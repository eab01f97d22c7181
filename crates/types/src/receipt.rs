//! What a client carries from one shard to the next.

use serde::{Deserialize, Serialize};

use crate::ShardId;

/// Proves that `shard` has committed a transaction at `timestamp`. Only that shard can create or verify it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitReceipt {
    pub shard: ShardId,
    /// The first timestamp of the leader that has issued it.
    pub term_start: u64,
    pub timestamp: u64,
    pub tag: [u8; 8],
}

impl CommitReceipt {
    /// A receipt replaces those with the same key and a lower timestamp. That of a later term can follow a loss of commits.
    pub fn get_key(&self) -> (ShardId, u64) {
        (self.shard, self.term_start)
    }
}
