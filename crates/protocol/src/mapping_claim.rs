//! The right of one client of a site to map a file shared and writable.
//!
//! The kernel tells a mount neither of a mapping nor of a store to it, and Linux before 6.16 lets a process exit before
//! the mount has its pages. So a mount claims each file that it opens for reading and writing. Other clients cannot then
//! map it for writing, and their reads wait until the claimant has saved the pages that its kernel has sent.

use std::time::Duration;

use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use crate::Inode;

/// A node answers a [`ClaimWatch`] after this time at the latest, which is below the timeout of an attempt.
pub const CLAIM_WATCH_TIME: Duration = Duration::from_millis(700);
/// A node holds no read back for a claimant that has been silent for this long. Readers poll until its claims end, after
/// [`LOCK_LEASE`](crate::LOCK_LEASE).
pub const CLAIM_SILENCE_TIME: Duration = Duration::from_secs(5);

/// A client. Drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claimant(pub u64);

/// Permissions are checked as for [`Call::Open`](crate::Call::Open) with `is_open`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MappingClaim {
    pub inode: Inode,
    pub claimant: Claimant,
    /// Tells apart the claims of one client, whose release and next acquisition can overtake each other.
    pub token: u64,
    /// That of the client's cache, which keeps its leases on the file.
    pub lease_holder: Option<u64>,
    pub action: ClaimAction,
}

/// A [`MappingClaim`] that acquires the file in the reply to an open or a create, in the same round trip.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimTicket {
    pub claimant: Claimant,
    pub token: u64,
    pub lease_holder: Option<u64>,
}

impl ClaimTicket {
    pub fn to_claim(self, inode: Inode) -> MappingClaim {
        let Self { claimant, token, lease_holder } = self;
        MappingClaim { inode, claimant, token, lease_holder, action: ClaimAction::Acquire }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClaimAction {
    Acquire,
    /// For a claim of an earlier session.
    Restore,
    Release,
}

/// The claims of one client under one leader, until they expire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimSession(pub u64);

/// Renews all claims of a client on `shard`, and asks which files others are waiting to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimWatch {
    pub shard: ShardId,
    pub claimant: Claimant,
    /// The last [`ClaimRequests::timestamp`] whose files are saved.
    pub saved: u64,
    /// Delays the reply until there is a later request.
    pub may_wait: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimRequests {
    /// The claims of any other session are gone.
    pub session: ClaimSession,
    /// The files whose queued pages the claimant must save.
    pub inodes: Vec<Inode>,
    /// That of the latest request.
    pub timestamp: u64,
}
