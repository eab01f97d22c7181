//! Delegations: the right of one mount of a site to buffer edits of a file.
//!
//! A file has at most one delegation. It is a row on the file's home shard, so it survives a change of leader, and ends only
//! by a log entry. Timeouts choose when a leader evicts a holder. Safety rests on the [`Epoch`] that each commit names.
//!
//! A client also *watches* its open files. It keeps one [`FilePoll`] waiting on each shard on which it has a delegation or a
//! watch, and gets [`Recall`]s through it. Attributes are cached under the [leases](crate::cache) of all other values.
//!
//! Each call here needs [`Request::holder`](crate::Request::holder), and can be lost, repeated or overtaken. Two counters
//! order them. A client's *ticket* rises with each of its calls and reports, also across a restart of its process, and stays
//! the same when a call is repeated. A leader's [`Sequence`] orders its grants and recalls.

use pandofs_transport::ShardId;
use serde::{Deserialize, Serialize};

use crate::{
    AccessMask, Attributes, ChangeToken, Credentials, Error, FileLocation, FileLock, Inode, LockHolder,
    LockRegistration, NewContent, OpenFile, PurgedFile, TimeUpdate, VersionId,
};

/// A mount or library client, drawn at random. A restarted mount process can continue with the id and its delegations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HolderId(pub u64);

/// The handles of one holder that share their bytes. A holder has several buffers of a file if they show different
/// versions. These compete for the delegation like those of different holders. An id is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BufferId(pub u64);

/// The timestamp of the transaction that has granted a delegation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u64);

/// Orders the grants and recalls of one shard, also across leaders. A recall applies to the grants with a lower sequence,
/// even if it arrives before them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Sequence {
    pub term: u64,
    pub counter: u64,
}

/// Each level includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum AccessLevel {
    /// The last commit. It waits for no holder.
    Committed,
    /// For `stat`: it includes the stores to another holder's mappings.
    Attributes,
    /// The buffer may have clean pages until [`RecallKind::DropPages`].
    Read,
    /// The delegation. It excludes other writers.
    Write,
    /// The delegation, with pages that can become dirty. It also excludes the pages and leases of other holders.
    Map,
}

/// A buffer, and what leads to the inode in which it continues after a revival or as a conflict copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileReference {
    pub inode: Inode,
    pub buffer: BufferId,
    /// The client's highest timestamp after it opened the file, or `u64::MAX` in an open. Only later revivals are followed.
    pub opened_at: u64,
    /// Selects a *branch*: this version, and those that this site has written on it, each on the previous one. Without it, the
    /// buffer follows the visible version.
    pub base: Option<VersionId>,
}

/// Reads a regular file, obtains `level`, and starts a watch. It needs no request id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acquire {
    pub file: FileReference,
    pub level: AccessLevel,
    pub ticket: u64,
    /// With `is_open`, as in [`Call::Open`](crate::Call::Open). A delegation always needs the write permission.
    pub mask: AccessMask,
    pub is_open: bool,
    /// If not set, a delegation that is not free is not recalled, and the grant has [`AccessLevel::Attributes`].
    pub may_queue: bool,
    /// Whether the buffer has a page cache and a readable handle. Otherwise it gets no refresh while it is queued to write.
    pub has_reader: bool,
    /// The delegation that the buffer has. The call then bypasses the queue, and clears the [idle](Disposition::Idle) mark.
    pub epoch: Option<Epoch>,
    /// That of the client's cache, which keeps its leases on the file.
    pub lease_holder: Option<u64>,
    /// That of the client's locks on the file. They do not prevent [`Delegation::may_grant_locks`].
    pub lock_holder: Option<LockHolder>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Acquisition {
    Granted(Box<FileGrant>),
    /// The client repeats the call at once, and keeps its position. The queue has advanced if `blocking_epoch` has changed.
    Queued {
        blocking_epoch: Option<Epoch>,
        /// Of the leader. The time until the eviction of a silent holder restarts with each one.
        term: u64,
    },
    /// [`Acquire::epoch`] has ended.
    Fenced,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileGrant {
    pub level: AccessLevel,
    pub sequence: Sequence,
    /// The [`FileRecalls::session`] that has the watch.
    pub session: Sequence,
    /// Set from [`AccessLevel::Write`] on.
    pub delegation: Option<Delegation>,
    /// The visible version of the inode in which the buffer continues. `None` if the file of an open handle is purged.
    pub visible: Option<OpenFile>,
    pub tip: BranchTip,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delegation {
    pub epoch: Epoch,
    /// No other holder has a lock or gets one during the epoch, so the client grants locks itself unless it is idle. Its
    /// return [stores](FileCommit::locks) them.
    pub may_grant_locks: bool,
}

/// The newest version of the branch of [`FileReference::base`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BranchTip {
    Visible,
    /// The base itself. It is a concurrent version, unless another site has overwritten it.
    Base {
        is_overwritten: bool,
    },
    /// A later version, which is concurrent with the visible one.
    Concurrent(Box<OpenFile>),
}

/// Asks a [`Create`](crate::Create) for the delegation and a watch of a new regular file. If the file
/// [is created](OpenFile::is_created), the epoch is the time of its version, the sequence is the default, and
/// [`Delegation::may_grant_locks`] equals `may_map`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewDelegation {
    pub buffer: BufferId,
    pub ticket: u64,
    /// Selects [`AccessLevel::Map`] instead of [`AccessLevel::Write`].
    pub may_map: bool,
}

/// Changes different files in one transaction. The reply follows the refreshes of the files on the shard of the first.
/// [`FileReport::Committed`] waits for the others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitFiles {
    pub ticket: u64,
    pub files: Vec<FileCommit>,
}

/// Without `version` and `locks` it is never refused, and has no effect if `epoch` has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileCommit {
    /// Its `base` is required with a `version`, which replaces it.
    pub file: FileReference,
    pub epoch: Epoch,
    pub version: Option<Box<NewVersion>>,
    pub disposition: Disposition,
    /// Replaces the stored locks of this holder, which the client then renews. It needs [`Delegation::may_grant_locks`].
    pub locks: Option<(LockHolder, Vec<FileLock>)>,
}

/// What becomes of a delegation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Disposition {
    Keep,
    /// The holder has no edit and no lock of its own granting, so the leader may evict it after a short silence.
    Idle,
    Return,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewVersion {
    /// Those of the writer. They are checked as for [`Call::Open`](crate::Call::Open) with `is_open`.
    pub credentials: Credentials,
    pub content: NewContent,
    pub target: CommitTarget,
    /// Whether the base stays as a concurrent version.
    pub keeps_base: bool,
    /// Whether the file was truncated to zero since the base.
    pub is_rewrite: bool,
    /// Whether all edits since the base are stores to mappings, which keep the set-id bits.
    pub has_only_stores: bool,
    /// Whether empty content may use the reserve of a full disk. A client sets it only after [`Error::MetadataDiskFull`], and
    /// so knows that it must not buffer the writes that follow.
    pub may_use_reserve: bool,
    /// Whether no quota applies. A client sets it for the edits that it had accepted before [`Error::QuotaExceeded`], and then
    /// refuses further ones itself.
    pub may_exceed_quota: bool,
    /// If set, the commit fails with [`Error::LocksLost`] unless this holder still has locks.
    pub lock_holder: Option<LockRegistration>,
    /// Set together with the content, which saves `cp -p` a call.
    pub atime: Option<TimeUpdate>,
    /// That of the last edit, which `stat` has shown since. The node's time replaces it if the file has changed later,
    /// or if another holder can have read the base meanwhile.
    pub ctime: TimeUpdate,
    /// If not, the node's time can replace the mtime too.
    pub is_mtime_explicit: bool,
}

/// A commit with a target other than `File` must be the only one of its call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitTarget {
    File,
    /// A new inode with the last path and the attributes of the file, which another site has deleted. It takes over the
    /// delegation and the locks. The field is used only if the record is purged.
    Revival(Option<PurgedFile>),
    /// A new file with a conflict name beside the file, for the edits of a fenced buffer. The epoch is ignored.
    ConflictCopy,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitResult {
    /// For each file, the attributes of its new version. Their inode is the one in which the buffer continues.
    Committed(Vec<Option<Attributes>>),
    /// No content, lock or delegation has changed. Each element has the index of a file. Without elements, the node has
    /// pinned a file or recreated a directory, and the client repeats the call with a new request id.
    Refused(Vec<(usize, Refusal)>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The epoch has ended, or the base is not the tip of its branch.
    Fenced,
    /// The file has no name left. Unless the unlink is local, [`CommitTarget::Revival`] saves the version. A location that is
    /// not deleted is that of the conflict copy in which the writer of a purged file continues.
    Deleted(FileLocation),
    Failed(Error),
}

/// Renews all delegations and watches of a holder on `shard`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilePoll {
    pub shard: ShardId,
    pub ticket: u64,
    pub reports: Vec<FileReport>,
    /// The highest sequence of the recalls that the client has received. The reply waits for a later one, for at most
    /// [`FILE_POLL_TIME`](crate::timing::FILE_POLL_TIME). With `None`, it comes at once and has no recalls.
    pub received: Option<Sequence>,
    /// The last [`FileRecalls::session`]. The reply does not wait if the session is another.
    pub session: Option<Sequence>,
    /// Names the holder in `pandofs status`, such as `HOST:MOUNT_POINT`.
    pub description: String,
}

/// A report can be repeated, so a client sends it until a poll with it has succeeded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileReport {
    /// The client has done what the recall with this sequence asks for.
    Served(Sequence),
    /// Starts a watch without an [`Acquire`]: for a file or pages from the client's cache, and in a new session. `known` is
    /// from the visible attributes that the client has last seen. If they have changed, the recalls follow at once.
    Watch { inode: Inode, buffer: BufferId, known: ChangeToken, has_pages: bool },
    /// Ends a watch, unless a call with a higher ticket has renewed it.
    Unwatch { buffer: BufferId },
    /// Removes the [`Acquire`] or [`LockWait`](crate::LockWait) with this ticket from its queue.
    Cancel { inode: Inode, ticket: u64 },
    /// Starts a watch while a change of the file waits for the client's lease. That change then also waits for a refresh.
    WatchChange { inode: Inode, buffer: BufferId },
    /// The reply waits for the refreshes after the client's commit of the file, which another shard has coordinated.
    Committed { inode: Inode },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileRecalls {
    /// The watches of lower sessions are lost. Their delegations remain.
    pub session: Sequence,
    /// In the order of their sequences.
    pub recalls: Vec<Recall>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recall {
    pub sequence: Sequence,
    pub inode: Inode,
    pub buffer: BufferId,
    pub kind: RecallKind,
}

/// The client answers each but `Return` with [`FileReport::Served`], also if it does not know the buffer. While it serves
/// `DropPages` or `Refresh`, it polls in each [`POLL_TIME`](crate::timing::POLL_TIME), so that it does not count as stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecallKind {
    /// Ends [`AccessLevel::Read`], because the content is about to change or another holder maps the file.
    DropPages,
    /// The file is changing. Acquire [`AccessLevel::Committed`], which waits for the result, and pass that to the kernel.
    Refresh,
    /// Commit the stores to mappings.
    Flush,
    /// Ends [`AccessLevel::Map`]: drop the pages, commit if they had stores, and keep [`AccessLevel::Write`].
    Downgrade,
    /// Commit with [`Disposition::Return`], also if the buffer is unknown. It can overtake the grant of its epoch.
    Return(Epoch),
}

/// A holder that has not returned a recalled delegation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockingHolder {
    pub inode: Inode,
    pub holder: HolderId,
    /// Its [`FilePoll::description`]. It is empty if this leader has had no poll.
    pub description: String,
    pub blocked_time: std::time::Duration,
    pub waiter_count: u32,
}
