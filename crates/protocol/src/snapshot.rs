//! Calls that manage snapshots, and read the tree as of one.

use std::time::Duration;

use bytes::Bytes;
use pandofs_transport::ShardId;
use pandofs_types::{MAX_SNAPSHOT_NAME_BYTES, Snapshot};
use serde::{Deserialize, Serialize};

use crate::{AccessMask, DirectoryEntry, Error, Inode, NameHash, ShardMap};

/// The name that leads from each directory to its snapshots. It is never listed.
pub const SNAPSHOT_DIRECTORY_NAME: &str = ".snapshot";

/// A file or directory in a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SnapshotInode {
    /// [`Snapshot::timestamp`].
    pub timestamp: u64,
    pub inode: Inode,
    /// Proves that the client has reached the inode through searchable directories.
    pub token: u128,
}

/// Each variant names its [`crate::Reply`]. An access needs the permission both as of the snapshot, and in the latest state of
/// the inode. `is_split` is the directory's attribute as of the snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotCall {
    /// `Snapshots`, with the new one. A repetition with the same random `id` has no further effect.
    Create { id: u64, name: String, lifetime: Option<Duration> },
    /// `Snapshots`, oldest first and with distinct names.
    List,
    /// `Done`, also if the snapshot does not exist. Needs its owner or root.
    Delete { id: u64 },
    /// `SnapshotInode`: the state of a live directory in a snapshot.
    Enter { directory: Inode, timestamp: u64 },
    /// `SnapshotInode`.
    Lookup { parent: SnapshotInode, is_split: bool, name: Bytes },
    /// `SnapshotPage`. `cursor` is [`NameHash::START`], or that of the previous page.
    ListDirectory { directory: SnapshotInode, is_split: bool, cursor: NameHash },
    /// `SourceFiles`, for the first of `files`, which have one home shard and timestamp. If `mask` is empty, the result has no
    /// manifests and no extended attributes.
    ReadFiles { files: Vec<SnapshotInode>, mask: AccessMask },
    /// `SnapshotStatuses`, in the order of `List`.
    ListStatuses,
    /// Like `Create`, for a snapshot of the kind [`SnapshotKind::Undo`](pandofs_types::SnapshotKind::Undo).
    CreateUndo { id: u64 },
    /// `Ownerships`: for each of `files`, those that protect it beside the one in the snapshot. `files` are as for `ReadFiles`. It
    /// and the following call need protocol version 5.
    ListLaterOwnerships { files: Vec<SnapshotInode> },
    /// `AccessHistory`, that of the live `directory` since the snapshot.
    GetAccessHistory { directory: Inode, timestamp: u64 },
}

impl SnapshotCall {
    pub(crate) fn get_shard(&self, shards: ShardMap) -> ShardId {
        let get_entry_shard =
            |directory: &SnapshotInode, is_split: bool, hash: NameHash| match is_split && hash < NameHash::END {
                true => shards.get_partition_shard(directory.inode, hash),
                false => shards.get_home_shard(directory.inode),
            };
        match self {
            Self::Create { .. } | Self::CreateUndo { .. } | Self::List | Self::ListStatuses | Self::Delete { .. } => {
                ShardId::TOPOLOGY
            }
            Self::Enter { directory, .. } | Self::GetAccessHistory { directory, .. } => {
                shards.get_home_shard(*directory)
            }
            Self::Lookup { parent, is_split, name } => get_entry_shard(parent, *is_split, NameHash::compute(name)),
            Self::ListDirectory { directory, is_split, cursor } => get_entry_shard(directory, *is_split, *cursor),
            Self::ReadFiles { files, .. } | Self::ListLaterOwnerships { files } => {
                files.first().map_or(ShardId::TOPOLOGY, |file| shards.get_home_shard(file.inode))
            }
        }
    }
}

/// Why other users can have had access to a directory since a snapshot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessHistory {
    /// It can have admitted a user whom a `chmod`, `chown` or `chgrp` has then excluded.
    pub is_narrowed: bool,
    /// It has had a rename, even if a later one has reverted that.
    pub is_moved: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotPage {
    /// The tokens are valid only if the user may search the directory. A page can be empty before the end.
    pub entries: Vec<(DirectoryEntry, SnapshotInode)>,
    pub next_cursor: Option<NameHash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotStatus {
    pub snapshot: Snapshot,
    /// Whether the site is known to hold all file data of the snapshot.
    pub is_complete: bool,
    /// `None` until a round of collection has seen the snapshot.
    pub space: Option<SnapshotSpace>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotSpace {
    /// One replica of the file data that nothing but the snapshot keeps.
    pub exclusive_bytes: u64,
    /// A timestamp of the site, in nanoseconds.
    pub measured_at: u64,
}

pub fn validate_snapshot_name(name: &str) -> Result<(), Error> {
    let is_valid = (1..=MAX_SNAPSHOT_NAME_BYTES).contains(&name.len())
        && !matches!(name, "." | "..")
        && name.trim() == name
        && !name.chars().any(|character| character == '/' || character.is_control());
    is_valid.then_some(()).ok_or(Error::InvalidName)
}

/// Whether `name` has a form that a site gives to snapshots, and so is refused for a manual one.
pub fn is_reserved_snapshot_name(name: &str) -> bool {
    let is_scheduled =
        name.bytes().map(|byte| if byte.is_ascii_digit() { b'0' } else { byte }).eq(*b"0000-00-00T0000Z");
    is_scheduled || name.starts_with("retired-") || name.contains(".conflict-")
}

pub fn find_snapshot<'a>(snapshots: &'a [Snapshot], name: &[u8]) -> Option<&'a Snapshot> {
    snapshots.iter().find(|snapshot| snapshot.definition.name.as_bytes() == name)
}
