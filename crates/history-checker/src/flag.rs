//! Flags: facts about the tree that one call changes once, and that clients poll through their caches.
//!
//! A mount does not cache a value that has just been recalled, so the files of the other workloads, which change all the
//! time, are rarely cached. A flag stays unchanged for seconds before it is set. Each has its own file or directory, so
//! that the recall of one value does not hide a missing recall of another.

use serde::{Deserialize, Serialize};

use crate::event::{Microseconds, SECOND};

/// In each round, one mount of each site creates a directory of flags, and sets them after [`FLAG_SET_DELAY`].
pub const FLAG_ROUND_PERIOD: Microseconds = 5 * SECOND;
pub const FLAG_SET_DELAY: Microseconds = 3 * SECOND;

pub const INITIAL_MODE: u32 = 0o755;
pub const SET_MODE: u32 = 0o644;
pub const SET_MTIME_SECONDS: i64 = 1_000_000;
pub const SET_RECORD_ID: u64 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Flag {
    /// A file that is created when the objects of all other flags exist.
    Ready,
    Create,
    Unlink,
    /// A file whose directory is renamed.
    AncestorRename,
    /// A file that appears in a listing.
    Listing,
    /// A subdirectory that raises its parent's link count.
    Subdirectory,
    HardLink,
    Mode,
    /// A mode that `access` must obey. Root too needs an execute bit.
    Permission,
    Mtime,
    Size,
    /// An overwrite that keeps the size.
    Content,
    /// A file that a rename replaces.
    Replace,
}

impl Flag {
    /// All flags except [`Flag::Ready`].
    pub const DELAYED: [Self; 12] = [
        Self::Create,
        Self::Unlink,
        Self::AncestorRename,
        Self::Listing,
        Self::Subdirectory,
        Self::HardLink,
        Self::Mode,
        Self::Permission,
        Self::Mtime,
        Self::Size,
        Self::Content,
        Self::Replace,
    ];

    /// Returns the path of the flag's file or directory.
    pub fn get_path(self, round_directory: &str) -> String {
        format!("{round_directory}/{self:?}")
    }
}
