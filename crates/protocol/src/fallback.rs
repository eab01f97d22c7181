//! Files whose data has not arrived, and the earlier content that a site keeps for them.

use bytes::Bytes;
use pandofs_crdt::{Location, Ownership};
use pandofs_types::SiteId;
use serde::{Deserialize, Serialize};

use crate::{FileTime, Inode, VersionId};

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

/// An operation has overwritten a version of `inode`, or has taken a name from it. This is a stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Displacement {
    pub inode: Inode,
    /// The timestamp of the operation's transaction.
    pub time: u64,
    /// The name that was removed or changed.
    pub location: Option<Location>,
    /// The content before the operation. `None` for a directory.
    pub version: Option<DisplacedVersion>,
}

/// The site need not hold its data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DisplacedVersion {
    pub timestamp: VersionId,
    pub manifest: Bytes,
    pub mtime: FileTime,
    pub ownership: Ownership,
}

/// Selects the displacements that have one of `names` or `inodes`, or for root, whose operation has one of `origins`. A name
/// outside `names` is returned as `/`, unless the user may list its directory. Each directory of `inodes` also gets one without a
/// location and a version, whose time is that of the last assignment of its owner, group and mode.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DisplacementFilter {
    pub names: Vec<Bytes>,
    pub inodes: Vec<Inode>,
    pub origins: Vec<SiteId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DisplacementPage {
    /// Each with the origin of its operation.
    pub displacements: Vec<(SiteId, Displacement)>,
    /// `None` after the last page.
    pub next_cursor: Option<Bytes>,
}
