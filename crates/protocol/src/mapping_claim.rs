//! The right of one client of a site to map a file shared and writable.
//!
//! The kernel tells a mount neither of a mapping nor of a store to it, and Linux before 6.16 lets a process exit before
//! the mount has its pages. So a mount claims each file that it opens for reading and writing. Other clients cannot then
//! map it for writing, and their reads wait until the claimant has saved the pages that its kernel has sent.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Inode;

/// A node answers [`ClaimAction::Watch`] after this time at the latest, which is below the timeout of an attempt.
pub const CLAIM_WATCH_TIME: Duration = Duration::from_millis(700);
/// Readers do not wait for a claimant that has been silent for this long. It keeps its claim for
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClaimAction {
    Acquire,
    /// Renews the claim, or restores it at a new leader. The pages that the kernel had sent before the reader's request
    /// `saved` are saved. If `may_wait` is set, the reply is delayed until there is a later request.
    Watch {
        saved: u64,
        may_wait: bool,
    },
    Release,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClaimOutcome {
    /// `requested` is the timestamp of the latest request by a reader, or 0.
    Held {
        requested: u64,
    },
    NotHeld,
}
