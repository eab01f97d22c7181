//! Requests and replies between file system clients and nodes.
//!
//! A client sends a [`Request`] to `Service::Namespace` of the shard that [`Call::get_shard`] selects, and receives a
//! [`Response`]. It repeats a request that got no response on the same shard, with the same request id. A [`Redirect`]
//! had no effect, and the client sends the request to the shard that it implies.

mod attributes;
pub mod cache;
mod call;
mod copy;
mod credentials;
mod delegation;
mod directory_times;
mod error;
mod fallback;
mod file_lock;
mod fileset;
mod handle_lease;
pub mod limits;
mod reply;
mod routing;
mod snapshot;
pub mod timing;
mod token;
mod touch;

pub use attributes::{
    AccessMask, AttributeChanges, Attributes, ChangeToken, Content, TimeUpdate, VersionId, mode_bits,
};
pub use call::{Call, Create, ListDirectory, NewContent, NewFile, PurgedFile, Rename, Request, XattrMode};
pub use copy::{
    BATCH_BYTES, CreateFiles, FileCopy, MAX_BATCH_FILE_COUNT, NewEntry, ReplaceEntry, Restore, SourceFile,
    TAG_DIRECTORY_NAME, Xattrs, append_name_suffix, count_xattr_bytes, format_lost_name,
};
pub use credentials::{Capabilities, Capability, Credentials, MappedIds};
pub use delegation::{
    AccessLevel, Acquire, Acquisition, BlockingHolder, BranchTip, BufferId, CommitFiles, CommitResult, CommitTarget,
    Delegation, Disposition, Epoch, FileCommit, FileGrant, FilePoll, FileRecalls, FileReference, FileReport, HolderId,
    NewDelegation, NewVersion, Recall, RecallKind, Refusal, Sequence,
};
pub use directory_times::DirectoryTimes;
pub use error::Error;
pub use fallback::{
    FileState, HistoryPage, HistoryQuery, HistoryRecord, MAX_HISTORY_QUERY_LENGTH, PRESENT, PendingFile,
    PendingFilePage,
};
pub use file_lock::{
    FileLock, LockHolder, LockOutcome, LockOwner, LockRange, LockRegistration, LockWait, SetLocks, Validity,
};
pub use fileset::{
    FilesetCall, FilesetUsage, HANDOVER_LEASE, MAX_POLICY_SETTING_COUNT, Policy, Quota, Usage, UsageReport,
};
pub use handle_lease::{HandleRenewal, HandleTicket, WritableHandle};
pub use pandofs_crdt::{FileKind, FileTime, FilesetId, Inode, Location, Ownership, PolicySetting, Writer};
pub use pandofs_types::{
    MAX_MANUAL_SNAPSHOT_COUNT, MAX_SNAPSHOT_NAME_BYTES, RequestId, Snapshot, SnapshotDefinition, SnapshotKind,
};
pub use reply::{
    Conflict, ConflictKind, ConflictPage, DirectoryEntry, DirectoryPage, Entry, FileLocation, ListingId, OpenFile,
    PathComponent, Redirect, RemovedLink, Reply, Response, Statistics,
};
pub use routing::{NameHash, ShardMap, compose_inode, get_inode_origin, is_directory_inode};
pub use snapshot::{
    AccessHistory, SNAPSHOT_DIRECTORY_NAME, SnapshotCall, SnapshotInode, SnapshotPage, SnapshotSpace, SnapshotStatus,
    find_snapshot, is_reserved_snapshot_name, validate_snapshot_name,
};
pub use timing::{HANDLE_LEASE_TIME, HANDLE_RENEWAL_INTERVAL, LOCK_LEASE};
pub use token::{HandleAccess, InodeToken};
pub use touch::{Touch, TouchKind, TouchedVersion};

/// The version of the wire format. A node refuses a request with another version.
pub const PROTOCOL_VERSION: u8 = 1;
