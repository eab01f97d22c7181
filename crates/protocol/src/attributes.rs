//! Attributes and content.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{FileKind, FileTime, Inode, Ownership};

/// Identifies a version within its file. `origin` is the site that wrote it.
pub type VersionId = pandofs_crdt::Timestamp;

/// The bits of [`Attributes::mode`].
pub mod mode_bits {
    pub const SET_UID: u16 = 0o4000;
    pub const SET_GID: u16 = 0o2000;
    pub const STICKY: u16 = 0o1000;
    pub const GROUP_EXECUTE: u16 = 0o010;
    pub const ANY_EXECUTE: u16 = 0o111;
    /// Those that `chmod` sets.
    pub const ALL: u16 = 0o7777;
    /// Marks `/.tags` and everything in it. Only a user who [can change tags](crate::Credentials::can_change_tags) changes such an inode.
    pub const IMMUTABLE: u16 = 0o10000;
}

/// A set of permissions, with the bits of `R_OK`, `W_OK` and `X_OK`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessMask(pub u8);

impl AccessMask {
    pub const NONE: Self = Self(0);
    pub const READ: Self = Self(4);
    pub const WRITE: Self = Self(2);
    pub const EXECUTE: Self = Self(1);
    pub const READ_WRITE: Self = Self(6);
    pub const READ_EXECUTE: Self = Self(5);
    pub const WRITE_EXECUTE: Self = Self(3);
}

/// The result of `stat`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    /// What calls refer to. For a union of directories it is any member, and can differ between sites.
    pub inode: Inode,
    /// For a union of directories, the oldest member. For a file that this site has revived, its first inode.
    pub representative: Option<Inode>,
    /// For a file that can be a pinned conflict copy, the time of the version with which it has left its source.
    pub copied_at: Option<u64>,
    pub kind: FileKind,
    /// Permission, set-id and sticky bits, without the file type.
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    /// 0 for a deleted inode.
    pub link_count: u32,
    pub size: u64,
    pub allocated_bytes: u64,
    /// The device number of a block or character device, else 0.
    pub device: u64,
    pub atime: FileTime,
    pub mtime: FileTime,
    pub ctime: FileTime,
    /// The version that holds the content. `None` for a directory.
    pub version: Option<VersionId>,
    /// Whether this is a directory whose entries are partitioned over several shards. A split is permanent.
    pub is_split: bool,
}

impl Attributes {
    /// `st_ino`, which is equal at all sites. That of a directory can change when it is united or separated.
    pub fn get_inode_number(&self) -> u64 {
        self.representative.filter(|_| self.kind == FileKind::Directory).unwrap_or(self.inode).0
    }

    /// Checks no permission, and has no side effect on the mode.
    pub fn apply_changes(self, changes: AttributeChanges, now: FileTime) -> Self {
        let resolve_time = |update| if let TimeUpdate::At(time) = update { time } else { now };
        Self {
            mode: changes.mode.unwrap_or(self.mode),
            uid: changes.uid.unwrap_or(self.uid),
            gid: changes.gid.unwrap_or(self.gid),
            atime: changes.atime.map_or(self.atime, resolve_time),
            mtime: changes.mtime.map_or(self.mtime, resolve_time),
            ctime: now,
            ..self
        }
    }

    pub fn is_immutable(&self) -> bool {
        self.mode & mode_bits::IMMUTABLE != 0
    }

    pub fn get_ownership(&self) -> Ownership {
        Ownership { uid: self.uid, gid: self.gid, mode: self.mode.into() }
    }
}

/// One version of a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content {
    pub version: VersionId,
    /// The encoded manifest of a regular file, or the target of a symlink.
    pub manifest: Bytes,
    /// Whether the version was first written to another inode, of which this one is or was a conflict copy.
    pub is_copy: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimeUpdate {
    /// The node's wall time.
    Now,
    At(FileTime),
}

impl TimeUpdate {
    pub fn is_valid(self) -> bool {
        !matches!(self, Self::At(time) if time.nanoseconds >= 1_000_000_000)
    }
}

/// The arguments of `chmod`, `chown` and `utimensat`. The size is changed by a [`NewVersion`](crate::NewVersion).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttributeChanges {
    pub mode: Option<u16>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub atime: Option<TimeUpdate>,
    pub mtime: Option<TimeUpdate>,
}

impl AttributeChanges {
    /// The changes that give a copy the ownership `source`, of which `cp -a` makes the first that is permitted: the owner and the
    /// group, only the group, or neither. The last two clear the set-id bits, except that a directory passes on a group that it keeps.
    /// With another group, only those may read or search the copy who could do so in either class of the source.
    pub fn list_preserving_changes(source: Ownership, kind: FileKind) -> [Self; 3] {
        let (uid, gid, mode) = (Some(source.uid), Some(source.gid), source.mode as u16 & mode_bits::ALL);
        let plain_mode = mode & !(mode_bits::SET_UID | mode_bits::SET_GID);
        let group_mode = if kind == FileKind::Directory { mode & !mode_bits::SET_UID } else { plain_mode };
        let common_bits = mode >> 3 & mode & 0o7;
        let narrow_class = |mode: u16, shift: u32| match mode >> shift & 0o5 & !common_bits {
            0 => mode,
            _ => mode & !((0o7 & !common_bits) << shift),
        };
        [(uid, gid, mode), (None, gid, group_mode), (None, None, [3, 0].into_iter().fold(plain_mode, narrow_class))]
            .map(|(uid, gid, mode)| Self { uid, gid, mode: Some(mode), ..Self::default() })
    }
}

/// Differs after any change to the content, attributes or links of a file that is not a directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeToken {
    pub inode: Inode,
    version: Option<VersionId>,
    ctime: FileTime,
    /// A merged change that is older than the last one leaves the ctime as it is.
    ownership: Ownership,
    link_count: u32,
}

impl From<Attributes> for ChangeToken {
    fn from(attributes @ Attributes { inode, version, ctime, link_count, .. }: Attributes) -> Self {
        Self { inode, version, ctime, ownership: attributes.get_ownership(), link_count }
    }
}
