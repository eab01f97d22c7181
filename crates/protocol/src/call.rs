//! Requests.

use bytes::Bytes;
use pandofs_chunks::ChunkEpochs;
use pandofs_transport::{ShardId, SiteId};
use pandofs_types::CommitReceipt;
use pandofs_types::LeasePoll;
use serde::{Deserialize, Serialize};

use crate::cache::CacheRequest;
use crate::{
    AccessMask, Acquire, AttributeChanges, ChangeToken, CommitFiles, CommitTarget, CreateFiles, Credentials, FileKind,
    FileLock, FilePoll, FileReference, FilesetCall, HandleRenewal, HandleTicket, HistoryQuery, HolderId, Inode,
    InodeToken, ListingId, Location, LockHolder, LockWait, NameHash, NewDelegation, NewVersion, Ownership,
    PROTOCOL_VERSION, RequestId, Restore, SetLocks, ShardMap, TimeUpdate, VersionId,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub protocol_version: u8,
    pub credentials: Credentials,
    /// Makes the retries of a mutation exactly-once, and is required for one. Reads ignore it.
    pub request_id: Option<RequestId>,
    pub call: Call,
    pub cache: Option<CacheRequest>,
    /// For [`Call::list_protected_inodes`], up to the first whose token the client lacks.
    pub tokens: Vec<InodeToken>,
    /// Leases the file of the reply.
    pub handle_ticket: Option<HandleTicket>,
    /// Asks for [`Response::WithReceipt`](crate::Response::WithReceipt). A mutation passes on those of earlier responses, and so does an idle client.
    pub receipts: Option<Vec<CommitReceipt>>,
    /// A call waits for no delegation of its own holder, and sends that no recall.
    pub holder: Option<HolderId>,
    /// Asks for [`Response::WithTime`](crate::Response::WithTime). The times that a mutation sets exceed it, unless it is
    /// over 10 s ahead of the node. In nanoseconds since the Unix epoch.
    pub min_file_time: Option<u64>,
}

impl Request {
    pub fn new(credentials: Credentials, request_id: Option<RequestId>, call: Call) -> Self {
        Self {
            protocol_version: PROTOCOL_VERSION,
            credentials,
            request_id,
            call,
            tokens: Vec::new(),
            cache: None,
            handle_ticket: None,
            receipts: None,
            holder: None,
            min_file_time: None,
        }
    }
}

/// Each variant names the [`Reply`](crate::Reply) that it gets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    /// `Entry`.
    Lookup { parent: Inode, name: Bytes },
    /// `Attributes`, also of a deleted inode until it is purged. Unless `combine_partitions` is set, the times of a
    /// split directory are those of its home partition: enough for a path walk, but not for `stat`.
    GetAttributes { inode: Inode, combine_partitions: bool },
    /// `Done`.
    CheckAccess { inode: Inode, mask: AccessMask },
    /// `File`, with a regular file's manifest or a symlink's target. Reading a symlink needs no permission; a manifest
    /// needs one bit of `mask` or more. With `is_open`, the caller has a handle: the file may be unlinked, and only a
    /// root-owned file at a host whose root is squashed has its permissions checked again.
    Open { inode: Inode, mask: AccessMask, is_open: bool },
    /// `File`.
    Create(Create),
    /// `Location`, of the file whose conflict copy `inode` is, or else `Done`.
    LocateCopyOwner { inode: Inode },
    /// `Done`.
    RenewHandles(HandleRenewal),
    /// `Handles`.
    CheckHandles { inode: Inode },
    /// `Attributes`.
    MakeDirectory { parent: Inode, name: Bytes, mode: u16 },
    /// `Removed(Some(_))`.
    Unlink { parent: Inode, name: Bytes },
    /// `Removed(Some(_))`. Fails with [`Error::FileChanged`](crate::Error::FileChanged) unless `name` has that state.
    UnlinkUnchanged { parent: Inode, name: Bytes, expected: ChangeToken },
    /// `Removed(Some(_))`.
    /// `expected` is like [`Rename::expected_target`].
    RemoveDirectory { parent: Inode, name: Bytes, expected: Option<Inode> },
    /// `Attributes`.
    Link { inode: Inode, parent: Inode, name: Bytes },
    /// `Removed`, with the inode that was replaced.
    Rename(Rename),
    /// `Attributes`. The mtime of a file is that of `version`, which defaults to the visible one.
    SetAttributes { inode: Inode, changes: AttributeChanges, version: Option<VersionId> },
    /// `Xattr`.
    GetXattr { inode: Inode, name: Bytes },
    /// `XattrNames`.
    ListXattrs { inode: Inode },
    /// `Done`.
    SetXattr { inode: Inode, name: Bytes, value: Bytes, mode: XattrMode },
    /// `Done`.
    RemoveXattr { inode: Inode, name: Bytes },
    /// `Locks`.
    SetLocks(SetLocks),
    /// `ConflictingLock`, of a holder other than `holder`.
    TestLock { inode: Inode, holder: Option<LockHolder>, lock: FileLock, opened_at: u64, base: Option<VersionId> },
    /// `Done`. Renews the lease of `holder`.
    RenewLocks { inode: Inode, holder: LockHolder },
    /// `Page`.
    ListDirectory(ListDirectory),
    /// `Path`: from a child of the root down to `directory`. For a deleted directory, its last path. A name is
    /// empty unless the user may search every directory above it.
    GetPath { directory: Inode },
    /// Returns [`Reply::Parent`](crate::Reply::Parent), at a cost that does not depend on the depth. The root is its own.
    GetParent { directory: Inode },
    /// `Conflicts`: those in the subtree of `directory` that the user may see. The first cursor is empty.
    ListConflicts { directory: Inode, cursor: Bytes },
    /// `Location`, of the inode in which a handle with this [`FileReference::opened_at`](crate::FileReference::opened_at) continues.
    /// `base` is set for a writer.
    LocateFile { inode: Inode, opened_at: u64, base: Option<VersionId> },
    /// `History`.
    ReadHistory { shard: ShardId, query: HistoryQuery },
    /// `PendingFiles`: those with versions from `origin`. The first cursor is 0.
    ListPendingFiles { shard: ShardId, origin: SiteId, cursor: u64 },
    /// `Statistics`. The sum over all shards describes the site.
    GetStatistics { shard: ShardId },
    /// `Lease`.
    PollLease { shard: ShardId, poll: LeasePoll },
    /// `Done`. Leases the entries and the attributes of those `names` that are on the shard of the first, and
    /// with `with_content` also their manifests.
    LeaseNames { parent: Inode, names: Vec<Bytes>, with_content: bool },
    /// `Done`. Leases the times of the partition of `directory` on `shard`.
    LeasePartition { directory: Inode, shard: ShardId },
    /// `Done`, with the token of `inode` if the user may search all directories above it. The cost grows with its depth.
    RequestToken { inode: Inode },
    /// `Peer`. One partition's share of a call that another node serves. Needs a node certificate.
    Peer { shard: ShardId, payload: Bytes },
    /// `Path`, from the topology leader's memory alone: without conflict names, and possibly outdated. Needs root.
    GuessPath { directory: Inode },
    /// `Acquisition`.
    Acquire(Acquire),
    /// `Commits`.
    CommitFiles(CommitFiles),
    /// `Recalls`.
    PollFiles(FilePoll),
    /// `ConflictingLock`: `None` if it is the waiter's turn. Otherwise the client repeats the call at once.
    WaitForLock(LockWait),
    /// `BlockingHolders`. Needs root.
    ListBlockingHolders { shard: ShardId },
    /// `PlacementStamps`, for at most [`MAX_PAGE_ENTRIES`](crate::limits::MAX_PAGE_ENTRIES) directories.
    GetPlacementStamps { directories: Vec<Inode> },
    /// Like `SetAttributes`, for the descriptors of a removed directory at this site. `StaleInode` for any other inode.
    ChangeRemovedDirectory { inode: Inode, changes: AttributeChanges },
    /// `SourceFiles`, for the first of `inodes`, which all have one home shard.
    ReadFiles { inodes: Vec<Inode> },
    /// `Inodes`, of the files that the call has created.
    CreateFiles(CreateFiles),
    /// `Attributes`, of the inode that has the content.
    Restore(Restore),
    /// Each of its variants names the reply.
    Snapshot(crate::SnapshotCall),
    /// Each of its variants names the reply.
    Fileset(FilesetCall),
    /// `Inodes`, with the one that then has the name.
    ReplaceEntry(Box<crate::ReplaceEntry>),
    /// `Done`. Like `RenewHandles`, and lists the holder's writable handles on the shard. From protocol 5 on.
    RenewWriters(HandleRenewal, Vec<crate::WritableHandle>),
    /// The reply of the encoded mutation `call`, which takes effect only within `validity`. From protocol 5 on.
    Timed { validity: crate::Validity, call: Bytes },
    /// `Attributes`, of a file that is no directory. Unlike `GetAttributes`, it waits for no other client, and so can omit the
    /// stores to their mappings. From protocol 5 on.
    GetCommittedAttributes { inode: Inode },
}

/// `open(O_CREAT)`, `mknod` and `symlink`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Create {
    pub parent: Inode,
    pub name: Bytes,
    /// With the umask applied.
    pub mode: u16,
    pub file: NewFile,
    /// If set, an existing file is opened with these permissions and left unchanged. If not, it is an error.
    pub open_existing: Option<AccessMask>,
    pub delegation: Option<NewDelegation>,
}

/// What a client last knew of a file. It can be outdated, so the new inode gets only the permissions of its owner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgedFile {
    /// The user must be permitted to create it. `None` selects `/recovered-INODE`.
    pub location: Option<Location>,
    pub ownership: Ownership,
    /// A conflict copy leaves no tombstone. If this file has a record, it is used instead of the other fields.
    pub copy_of: Option<Inode>,
    /// A timestamp from before the purge.
    pub located_at: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NewFile {
    Regular(NewContent),
    Symlink {
        target: Bytes,
    },
    /// A FIFO, a socket or a device.
    Special {
        kind: FileKind,
        device: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewContent {
    /// An encoded manifest, which includes the size. Its chunks are already durable.
    pub manifest: Bytes,
    pub mtime: TimeUpdate,
    /// Ignored if the manifest has no chunks.
    pub epochs: ChunkEpochs,
}

impl NewContent {
    pub const EMPTY: Self = Self { manifest: Bytes::new(), mtime: TimeUpdate::Now, epochs: ChunkEpochs::new(0, 0) };
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rename {
    pub source_parent: Inode,
    pub source_name: Bytes,
    pub target_parent: Inode,
    pub target_name: Bytes,
    /// `RENAME_NOREPLACE`.
    pub no_replace: bool,
    /// If set, the call fails with [`Error::StaleInode`](crate::Error::StaleInode) unless the target name has this inode.
    pub expected_target: Option<Inode>,
    /// If set, the call fails with [`Error::FileChanged`](crate::Error::FileChanged) unless the target name has a file with this token.
    pub unchanged_target: Option<ChangeToken>,
}

impl Rename {
    /// Replaces whatever has the name `target`. Each argument is a directory and a name in it.
    pub fn new(source: (Inode, &[u8]), target: (Inode, &[u8])) -> Self {
        Self {
            source_parent: source.0,
            source_name: Bytes::copy_from_slice(source.1),
            target_parent: target.0,
            target_name: Bytes::copy_from_slice(target.1),
            no_replace: false,
            expected_target: None,
            unchanged_target: None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum XattrMode {
    CreateOrReplace,
    Create,
    Replace,
}

/// Lists entries in [`NameHash`] order, without `.` and `..`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListDirectory {
    pub directory: Inode,
    /// The lowest hash to return. Any value is valid, also after deletes, a split or the expiry of the snapshot.
    pub cursor: NameHash,
    /// From the previous page, to continue on its snapshot. If that has expired, the node takes a new one.
    pub listing: Option<ListingId>,
    /// The read permission was checked when the directory was opened. See `is_open` of [`Call::Open`].
    pub is_open: bool,
    pub max_entry_count: u32,
}

impl Call {
    /// Whether the call can change the tree, and so needs a request id.
    pub fn is_mutation(&self) -> bool {
        matches!(
            self,
            Self::Create(_)
                | Self::CreateFiles(_)
                | Self::ReplaceEntry(_)
                | Self::Restore(_)
                | Self::Fileset(FilesetCall::Create { .. } | FilesetCall::SetPolicy { .. })
                | Self::Fileset(FilesetCall::StartHandover { .. } | FilesetCall::CancelHandover { .. })
                | Self::MakeDirectory { .. }
                | Self::Unlink { .. }
                | Self::UnlinkUnchanged { .. }
                | Self::RemoveDirectory { .. }
                | Self::Link { .. }
                | Self::Rename(_)
                | Self::SetAttributes { .. }
                | Self::ChangeRemovedDirectory { .. }
                | Self::SetXattr { .. }
                | Self::RemoveXattr { .. }
                | Self::CommitFiles(_)
                | Self::SetLocks(_)
        )
    }

    /// The version of a [`Self::CommitFiles`] of one file.
    pub fn get_only_version(&self) -> Option<&NewVersion> {
        match self {
            Self::CommitFiles(CommitFiles { files, .. }) if files.len() == 1 => files[0].version.as_deref(),
            _ => None,
        }
    }

    /// The file that a [`Self::CommitFiles`] revives without its record.
    pub fn get_purged_file(&self) -> Option<(FileReference, &PurgedFile)> {
        match (self, &self.get_only_version()?.target) {
            (Self::CommitFiles(commits), CommitTarget::Revival(Some(purged))) => Some((commits.files[0].file, purged)),
            _ => None,
        }
    }

    /// The distinct directories whose entries the call changes.
    pub fn list_parents(&self) -> Vec<Inode> {
        match *self {
            Self::Rename(Rename { source_parent, target_parent, .. }) if source_parent != target_parent => {
                vec![source_parent, target_parent]
            }
            Self::Create(Create { parent, .. })
            | Self::MakeDirectory { parent, .. }
            | Self::Unlink { parent, .. }
            | Self::UnlinkUnchanged { parent, .. }
            | Self::RemoveDirectory { parent, .. }
            | Self::Link { parent, .. }
            | Self::Rename(Rename { source_parent: parent, .. }) => vec![parent],
            _ => Vec::new(),
        }
    }

    /// Whether the call is a read that can return leased values.
    pub fn can_lease(&self) -> bool {
        matches!(
            self,
            Self::Lookup { .. }
                | Self::LeaseNames { .. }
                | Self::LeasePartition { .. }
                | Self::GetAttributes { .. }
                | Self::GetCommittedAttributes { .. }
                | Self::CheckAccess { .. }
                | Self::Open { .. }
                | Self::Acquire(_)
                | Self::ListDirectory(_)
        )
    }

    /// Replaces the directory `member` by `successor`. Returns whether the call has changed.
    pub fn replace_directory(&mut self, member: Inode, successor: Inode) -> bool {
        let directories = match self {
            Self::Lookup { parent: directory, .. }
            | Self::LeaseNames { parent: directory, .. }
            | Self::Create(Create { parent: directory, .. })
            | Self::CreateFiles(CreateFiles { parent: directory, .. })
            | Self::MakeDirectory { parent: directory, .. }
            | Self::Fileset(
                FilesetCall::Create { parent: directory, .. } | FilesetCall::GetPolicy { inode: directory },
            )
            | Self::Unlink { parent: directory, .. }
            | Self::UnlinkUnchanged { parent: directory, .. }
            | Self::RemoveDirectory { parent: directory, .. }
            | Self::Link { parent: directory, .. }
            | Self::GetAttributes { inode: directory, .. }
            | Self::CheckAccess { inode: directory, .. }
            | Self::Open { inode: directory, .. }
            | Self::SetAttributes { inode: directory, .. }
            | Self::GetXattr { inode: directory, .. }
            | Self::ListXattrs { inode: directory }
            | Self::SetXattr { inode: directory, .. }
            | Self::RemoveXattr { inode: directory, .. }
            | Self::ListDirectory(ListDirectory { directory, .. })
            | Self::LeasePartition { directory, .. }
            | Self::GetPath { directory }
            | Self::GuessPath { directory }
            | Self::GetParent { directory }
            | Self::ListConflicts { directory, .. } => vec![directory],
            Self::Rename(Rename { source_parent, target_parent, .. }) => vec![source_parent, target_parent],
            Self::ReplaceEntry(replacement) => vec![&mut replacement.parent],
            _ => Vec::new(),
        };
        directories.into_iter().filter(|each| **each == member).map(|each| *each = successor).count() > 0
    }

    /// The shard that serves this call. `is_split` tells which directories the sender knows to be split.
    pub fn get_shard(&self, shards: ShardMap, is_split: impl Fn(Inode) -> bool) -> ShardId {
        let get_entry_shard = |parent: Inode, name: &[u8]| match is_split(parent) {
            true => shards.get_partition_shard(parent, NameHash::compute(name)),
            false => shards.get_home_shard(parent),
        };
        match self {
            Self::GetPath { .. }
            | Self::GuessPath { .. }
            | Self::GetParent { .. }
            | Self::ListConflicts { .. }
            | Self::GetPlacementStamps { .. } => ShardId::TOPOLOGY,
            Self::Lookup { parent, name, .. }
            | Self::Create(Create { parent, name, .. })
            | Self::Unlink { parent, name }
            | Self::UnlinkUnchanged { parent, name, .. }
            | Self::MakeDirectory { parent, name, .. }
            | Self::RemoveDirectory { parent, name, .. }
            | Self::Link { parent, name, .. }
            | Self::Rename(Rename { source_parent: parent, source_name: name, .. }) => get_entry_shard(*parent, name),
            Self::CreateFiles(CreateFiles { parent, files }) => {
                get_entry_shard(*parent, files.first().map_or(&[], |file| &file.name))
            }
            Self::ReplaceEntry(replacement) => get_entry_shard(replacement.parent, &replacement.name),
            Self::ReadFiles { inodes } => {
                inodes.first().map_or(ShardId::TOPOLOGY, |inode| shards.get_home_shard(*inode))
            }
            // A node unwraps it first.
            Self::Timed { .. } => ShardId::TOPOLOGY,
            Self::Snapshot(call) => call.get_shard(shards),
            Self::Fileset(call) => call.get_shard(shards),
            Self::Restore(restore) => shards.get_home_shard(restore.expected.inode),
            Self::LeaseNames { parent, names, .. } => get_entry_shard(*parent, names.first().map_or(&[], |name| name)),
            Self::Acquire(Acquire { file, .. }) | Self::WaitForLock(LockWait { file, .. }) => {
                shards.get_home_shard(file.inode)
            }
            Self::CommitFiles(CommitFiles { files, .. }) => {
                files.first().map_or(ShardId::TOPOLOGY, |commit| shards.get_home_shard(commit.file.inode))
            }
            Self::PollLease { shard, .. }
            | Self::PollFiles(FilePoll { shard, .. })
            | Self::ListBlockingHolders { shard }
            | Self::RenewHandles(HandleRenewal { shard, .. })
            | Self::RenewWriters(HandleRenewal { shard, .. }, _)
            | Self::LeasePartition { shard, .. } => *shard,
            Self::GetAttributes { inode, .. }
            | Self::GetCommittedAttributes { inode }
            | Self::CheckAccess { inode, .. }
            | Self::Open { inode, .. }
            | Self::LocateFile { inode, .. }
            | Self::LocateCopyOwner { inode }
            | Self::CheckHandles { inode }
            | Self::RequestToken { inode }
            | Self::SetAttributes { inode, .. }
            | Self::ChangeRemovedDirectory { inode, .. }
            | Self::GetXattr { inode, .. }
            | Self::ListXattrs { inode }
            | Self::SetXattr { inode, .. }
            | Self::RemoveXattr { inode, .. }
            | Self::SetLocks(SetLocks { inode, .. })
            | Self::TestLock { inode, .. }
            | Self::RenewLocks { inode, .. }
            | Self::ListDirectory(ListDirectory { directory: inode, .. }) => shards.get_home_shard(*inode),
            Self::GetStatistics { shard }
            | Self::ReadHistory { shard, .. }
            | Self::ListPendingFiles { shard, .. }
            | Self::Peer { shard, .. } => *shard,
        }
    }
}
