//! The messages by which a client keeps read leases on a shard's locks.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{LockId, LockMode};

/// Writers wait this long for a stopped client, and after a failover. See `journal/mount-requests.md`.
pub const LEASE_TIME: Duration = Duration::from_millis(250);
/// The interval at which a lease is renewed. A poll returns earlier if something is recalled.
pub const POLL_TIME: Duration = Duration::from_millis(60);

/// Recalled by each transaction that holds `lock` in `least_mode` or a stronger one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeaseKey {
    pub lock: LockId,
    pub least_mode: LockMode,
}

/// Drawn at random, so that it is neither guessed nor valid on a later leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(pub u64);

/// A client that updates its own cache for the `keys` of its transaction. They are not recalled from its sessions, and
/// those whose lock the transaction holds exclusively are granted to them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseWriter {
    pub holder: u64,
    pub keys: Vec<LeaseKey>,
    /// Those of `keys` that the client gives up, so that the next writer need not recall them.
    pub released_keys: Vec<LeaseKey>,
    /// The client's highest timestamp when it gave them up. A later grant stays, in case the transaction is delayed.
    pub release_timestamp: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeasePoll {
    /// Opens a session, and closes the previous one of `holder`.
    Open { holder: u64 },
    /// The client has dropped the first `acknowledged_count` keys that were recalled from `session`. If `may_wait` is
    /// set, the reply is delayed until there is a recall or the lease needs renewal.
    Renew { session: SessionId, acknowledged_count: u64, may_wait: bool },
    /// The client no longer relies on the leases up to `end_timestamp`. It keeps the session.
    Release { session: SessionId, end_timestamp: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseRenewal {
    pub session: SessionId,
    /// `None` if only a recall has ended the poll's wait.
    pub extension: Option<LeaseExtension>,
    /// All that are not acknowledged.
    pub recalled_keys: Vec<LeaseKey>,
}

/// A lease for `wait_time` plus [`LEASE_TIME`] from the sending of the poll, and for the timestamps below `end_timestamp`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseExtension {
    pub wait_time: Duration,
    pub end_timestamp: u64,
}
