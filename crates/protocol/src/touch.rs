//! What another site has done to files since the oldest recovery point of that site. These are stored formats.

use bytes::Bytes;
use pandofs_crdt::{Location, Ownership};
use serde::{Deserialize, Serialize};

use crate::{FileTime, Inode, VersionId};

/// One operation on one version of a regular file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Touch {
    pub inode: Inode,
    /// The timestamp of the operation's transaction at its origin.
    pub time: u64,
    pub kind: TouchKind,
    /// The name that the operation has removed, or else the first link that the file had.
    pub location: Option<Location>,
    pub version: TouchedVersion,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TouchKind {
    /// Only recorded for a version with chunks.
    Written,
    Overwritten,
    /// The file can have further links.
    Unlinked,
    RenamedOver,
    Renamed,
    /// A call at this site has renamed an incomplete file of the origin over it. `time` is that of the incomplete version.
    RenamedOverLocally,
    /// This site has purged the deleted file. `version` has its last ownership, and no content.
    Purged,
}

/// The site need not hold its data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TouchedVersion {
    pub timestamp: VersionId,
    pub manifest: Bytes,
    pub mtime: FileTime,
    pub ownership: Ownership,
}
