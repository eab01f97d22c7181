//! Responses.

use bytes::Bytes;
use pandofs_types::CommitReceipt;
use pandofs_types::LeaseRenewal;
use serde::{Deserialize, Serialize};

use crate::cache::LeasedValue;
use crate::{
    Acquisition, Attributes, BlockingHolder, CommitResult, Content, Error, FileKind, FileLock, FileRecalls,
    HistoryPage, Inode, InodeToken, LockOutcome, NameHash, PendingFilePage, VersionId,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    Reply(Reply),
    Error(Error),
    Redirect(Redirect),
    /// The result of a read with [`CacheRequest::Read`](crate::cache::CacheRequest::Read), and what it has leased.
    Leased(Result<Reply, Error>, Vec<LeasedValue>),
    /// Another response, with the tokens of the inodes that it has revealed.
    WithTokens(Box<Response>, Vec<(Inode, InodeToken)>),
    /// The request had no effect, because it lacks a valid token of this inode.
    MissingToken(Inode),
    /// Another response, with a receipt for the commits that it can reflect.
    WithReceipt(Box<Response>, CommitReceipt),
    /// Another response, with the node's wall time in nanoseconds since the Unix epoch. It is the outermost.
    WithTime(Box<Response>, u64),
}

/// The request had no effect, and belongs on another shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Redirect {
    /// This directory is split: remember that, and select the shard again.
    SplitDirectory(Inode),
    /// The call needs several directory records: send it to the topology shard, which never redirects.
    Topology,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Entry(Entry),
    Attributes(Attributes),
    File(OpenFile),
    Removed(Option<RemovedLink>),
    Locks(LockOutcome),
    ConflictingLock(Option<FileLock>),
    Xattr(Bytes),
    XattrNames(Vec<Bytes>),
    Page(DirectoryPage),
    Path(Vec<PathComponent>),
    Conflicts(ConflictPage),
    Location(FileLocation),
    History(HistoryPage),
    Statistics(Statistics),
    /// The renewal is `None` if the session is closed.
    Lease {
        renewal: Option<LeaseRenewal>,
        is_root_trusted: bool,
    },
    Peer(Bytes),
    Parent(Inode),
    PendingFiles(PendingFilePage),
    /// Whether a client has the file open, or `None` while a new leader cannot tell.
    Handles(Option<bool>),
    Acquisition(Acquisition),
    Commits(CommitResult),
    Recalls(FileRecalls),
    BlockingHolders(Vec<BlockingHolder>),
    /// For each directory, a number that changes when it gets another name or parent.
    PlacementStamps(Vec<u32>),
    SourceFiles(Vec<Result<crate::SourceFile, Error>>),
    Inodes(Vec<Inode>),
    Snapshots(Vec<crate::Snapshot>),
    SnapshotInode(crate::SnapshotInode),
    SnapshotPage(crate::SnapshotPage),
    SnapshotStatuses(Vec<crate::SnapshotStatus>),
    Policy(crate::Policy),
    Usage(crate::UsageReport),
    SizeLimit(u64),
    Ownerships(Vec<Vec<crate::Ownership>>),
    AccessHistory(crate::AccessHistory),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub inode: Inode,
    pub kind: FileKind,
    /// `None` if the inode is on another shard. The caller then asks there; if the inode has been deleted meanwhile,
    /// it repeats the lookup, because a rename may have replaced the entry.
    pub attributes: Option<Attributes>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenFile {
    pub attributes: Attributes,
    pub content: Content,
    pub is_created: bool,
    /// Set for a writer of a file under a quota of bytes. It asks for the [limit](crate::FilesetCall::GetSizeLimit) before it
    /// makes the file larger than this.
    pub unchecked_size: Option<u64>,
}

/// An inode that lost a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemovedLink {
    pub inode: Inode,
    pub remaining_link_count: u32,
}

/// One name of a file, or the last one if it is deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileLocation {
    /// Differs from that of the call if the file has been brought back.
    pub inode: Inode,
    pub parent: Inode,
    pub name: Bytes,
    pub is_deleted: bool,
    /// The file is deleted, and this site removed its last link.
    pub is_local_unlink: bool,
}

/// Identifies the snapshot of a listing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ListingId(pub u64);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryPage {
    /// Entries with equal hashes are on the same page. A page can be empty before the end.
    pub entries: Vec<DirectoryEntry>,
    /// `None` at the end of the directory.
    pub next_cursor: Option<NameHash>,
    pub listing: Option<ListingId>,
    /// For a split directory, a bit for each partition that has rows. They can be listed in parallel on `listing`, and no
    /// page spans two of them.
    pub partitions: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryEntry {
    pub name: Bytes,
    /// `hash + 1` is the cursor that resumes after this entry.
    pub hash: NameHash,
    pub inode: Inode,
    /// As in [`Attributes`].
    pub representative: Option<Inode>,
    pub kind: FileKind,
}

impl DirectoryEntry {
    /// `d_ino`. See [`Attributes::get_inode_number`].
    pub fn get_inode_number(&self) -> u64 {
        self.representative.filter(|_| self.kind == FileKind::Directory).unwrap_or(self.inode).0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathComponent {
    pub inode: Inode,
    /// Empty unless the directory is a union.
    pub members: Vec<Inode>,
    pub name: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConflictKind {
    NameClash,
    ConcurrentWrite,
    Revived,
    MoveUndone,
    RenameLost,
    AccessRace,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Conflict {
    pub kind: ConflictKind,
    /// Relative to the root, without a leading slash. For an access race of a file, it ends with the literal name.
    pub path: Bytes,
    pub inode: Inode,
    pub parent: Inode,
    /// The timestamp of the placement, version or ownership that lost. `None` for a revived object.
    pub timestamp: Option<VersionId>,
    /// The path that the object would have without the conflict, if it differs and the user may see it.
    pub intended_path: Option<Bytes>,
    /// Present for a move from the site's log. If it is that of a file, the file may no longer be at `path`.
    pub expires_at: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConflictPage {
    pub conflicts: Vec<Conflict>,
    /// `None` after the last page.
    pub next_cursor: Option<Bytes>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statistics {
    /// Visible names of everything but directories, so each hard link and conflict copy counts.
    pub file_count: u64,
    /// Visible directories other than the root. A union counts once.
    pub directory_count: u64,
    /// Records of deleted files and directories.
    pub tombstone_count: u64,
}
