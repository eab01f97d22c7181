//! Leases that keep the record of a deleted file while a handle of it is open.
//!
//! A client has one set of inodes on each shard. An open adds to it, and a renewal replaces it. The sets live in
//! the memory of the shard's leader, so a new leader purges nothing until the clients can have sent theirs.

use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use crate::Inode;

/// Identifies one request for leases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandleTicket {
    pub holder: u64,
    /// Increases with each request of `holder`.
    pub number: u64,
}

/// Replaces the set of `ticket.holder` on `shard`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandleRenewal {
    pub shard: ShardId,
    pub ticket: HandleTicket,
    /// `inodes` reflects the result of each ticket with a lower number. The leases of the other tickets remain.
    pub complete_before: u64,
    pub inodes: Vec<Inode>,
}

/// A handle that is open for writing, whether or not its client has the file's delegation. Its first and its last
/// truncation each count as a further handle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WritableHandle {
    /// Unique for its holder.
    pub id: u64,
    pub inode: Inode,
    /// The time since it was opened, by the client's monotonic clock.
    pub age_nanoseconds: u64,
}
