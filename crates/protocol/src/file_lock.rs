//! `flock` and `fcntl` locks, which hold across one site.
//!
//! A *holder* is one client's tenure of locks on one file, from its first lock to the release of its last. The client
//! arbitrates between its own processes, and sends the holder's whole set of locks with each change. Nodes arbitrate
//! between holders.

use serde::{Deserialize, Serialize};

use crate::{FileReference, Inode, VersionId};

/// Drawn at random and never reused, so that it also serves as the fencing token of a [`NewVersion`](crate::NewVersion).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LockHolder(pub u64);

/// A holder, and the inode under which its locks are stored: the file's first, if it has been deleted and brought back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockRegistration {
    pub inode: Inode,
    pub holder: LockHolder,
}

/// A process or an open file description, within one holder. As on Linux, the two families never conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockOwner {
    Fcntl(u64),
    Flock(u64),
}

/// The bytes from `start` to `end`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockRange {
    pub start: u64,
    pub end: u64,
}

impl LockRange {
    pub const WHOLE_FILE: Self = Self { start: 0, end: i64::MAX as u64 };

    pub fn is_valid(self) -> bool {
        self.start <= self.end && self.end <= Self::WHOLE_FILE.end
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.start <= other.end && other.start <= self.end
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileLock {
    pub owner: LockOwner,
    pub range: LockRange,
    pub is_exclusive: bool,
    /// The process that took the lock, on the holder's host.
    pub pid: u32,
}

impl FileLock {
    /// Stands for the locks that another holder [can have granted itself](crate::Delegation::may_grant_locks). The leader is
    /// recalling them, so a client that gets this as a conflict repeats its call.
    pub const DELEGATION: Self =
        Self { owner: LockOwner::Fcntl(0), range: LockRange::WHOLE_FILE, is_exclusive: true, pid: u32::MAX };

    pub fn is_delegation(&self) -> bool {
        *self == Self::DELEGATION
    }

    /// Whether whoever has this lock also has `other`.
    pub fn includes(&self, other: &Self) -> bool {
        let has_range = self.range.start <= other.range.start && other.range.end <= self.range.end;
        self.owner == other.owner && self.is_exclusive >= other.is_exclusive && has_range
    }

    /// Whether different owners cannot hold both locks.
    pub fn excludes(&self, other: &Self) -> bool {
        let is_same_family = std::mem::discriminant(&self.owner) == std::mem::discriminant(&other.owner);
        is_same_family && (self.is_exclusive || other.is_exclusive) && self.range.overlaps(other.range)
    }
}

/// Replaces the locks of `holder` on `inode`. Permissions are checked as for [`Call::Open`](crate::Call::Open) with
/// `is_open`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetLocks {
    pub inode: Inode,
    pub holder: LockHolder,
    /// If not set, the call fails with [`Error::LocksLost`](crate::Error::LocksLost) unless `holder` has locks.
    pub is_new_holder: bool,
    /// See [`FileReference::opened_at`].
    pub opened_at: u64,
    /// Set for a writer, which can continue in a conflict copy.
    pub base: Option<VersionId>,
    pub locks: Vec<FileLock>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockOutcome {
    /// `inode` is that of the [`LockRegistration`]. `version` is the file's current one, or `None` after its purge.
    Granted { inode: Inode, version: Option<VersionId> },
    /// Nothing changed, because another holder has this lock.
    Conflict(FileLock),
}

/// The wall times of a node, in nanoseconds since the Unix epoch, at which the locks that guard a change cannot have ended.
///
/// The client estimates the node's clock. A node that is behind that estimate is before `start`, so no safety rests on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Validity {
    pub start: u64,
    pub end: u64,
}

impl Validity {
    pub fn check_time(self, node_time: u64) -> Result<(), crate::Error> {
        let is_valid = (self.start..self.end).contains(&node_time);
        if is_valid { Ok(()) } else { Err(crate::Error::OutsideValidity { node_time }) }
    }
}

/// Queues for `lock`. When it is the waiter's turn, the range is reserved for its [`SetLocks`] for a short time.
///
/// It is a waiter's turn if `lock` conflicts neither with a stored lock nor with that of an earlier waiter whose turn it is.
/// So waiters for one range succeed in order, and the queue adds no deadlock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockWait {
    pub file: FileReference,
    /// See [`Acquire::ticket`](crate::Acquire::ticket).
    pub ticket: u64,
    /// That of the client's other locks on the file.
    pub holder: Option<LockHolder>,
    pub lock: FileLock,
}
