//! Files whose data has not arrived, and the earlier content that a site keeps for them.

use bytes::Bytes;
use pandofs_crdt::{Location, Ownership};
use pandofs_types::SiteId;
use serde::{Deserialize, Serialize};

use crate::{Inode, Touch, TouchedVersion, VersionId};

/// A file to which another site has given a version that this site may not hold yet.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PendingFile {
    pub inode: Inode,
    /// The file to which the version was written. It differs from `inode` for a conflict copy.
    pub source: Inode,
    pub parent: Inode,
    /// The hard links after the first, in the directories that the caller may list.
    pub other_links: Vec<Location>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingFilePage {
    pub files: Vec<PendingFile>,
    /// `None` after the last page.
    pub next_cursor: Option<u64>,
}

/// The end of a state that is still current.
pub const PRESENT: u64 = u64::MAX;
/// The elements of one list in a [`HistoryQuery`].
pub const MAX_HISTORY_QUERY_LENGTH: usize = 4096;

/// Selects what one shard has retained of earlier states.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HistoryQuery {
    /// The states of files up to a commit timestamp. For a directory, its home shard has its access, and the topology shard has
    /// its placements.
    Inodes(Vec<(Inode, u64)>),
    /// The inodes that have had these names, in any member of the parent's union.
    Entries(Vec<Location>),
    /// The touches that have one of `names`, `inodes` or `origins`. The first cursor is empty.
    Touches { names: Vec<Bytes>, inodes: Vec<Inode>, origins: Vec<SiteId>, cursor: Bytes },
}

/// A host whose root is squashed gets no content that its user may not read. In place of a name that the user may not list, it
/// gets one that no other inode has, and in place of the ownership of an unreachable inode, one that permits nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HistoryRecord {
    File(FileState),
    /// With the origin of its row.
    Touch(SiteId, Touch),
    DirectoryPlacement {
        inode: Inode,
        location: Location,
        timestamp: VersionId,
    },
    /// The last ownership, and the time of its assignment.
    DirectoryAccess {
        inode: Inode,
        ownership: Ownership,
        assigned_at: u64,
    },
    Entry {
        location: Location,
        inode: Inode,
    },
}

/// A regular file between two commits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileState {
    pub inode: Inode,
    /// The commit timestamp of the next retained state, or [`PRESENT`].
    pub until: u64,
    pub ownership: Ownership,
    /// Each with the timestamp of the operation that has placed it.
    pub links: Vec<(Location, VersionId)>,
    /// Empty for a deleted file.
    pub versions: Vec<TouchedVersion>,
    /// The conflict copies that have become files of their own.
    pub detached_copies: Vec<Inode>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryPage {
    pub records: Vec<HistoryRecord>,
    /// The query for the remaining records.
    pub rest: Option<HistoryQuery>,
}
