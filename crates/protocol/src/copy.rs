//! Calls that copy files by their manifests, without their data: clones, and the restoration of earlier content.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Attributes, Call, ChangeToken, FileTime, Inode, NewContent, NewFile, Ownership};

/// The files of one [`CreateFiles`] or [`Call::ReadFiles`](crate::Call::ReadFiles).
pub const MAX_BATCH_FILE_COUNT: usize = 256;
/// A batch ends with the file at which its manifests and extended attributes exceed this size.
pub const BATCH_BYTES: usize = 512 << 10;

/// The directory in the root that holds the tags.
pub const TAG_DIRECTORY_NAME: &str = ".tags";

/// Names and values of extended attributes.
pub type Xattrs = Vec<(Bytes, Bytes)>;

pub fn count_xattr_bytes(xattrs: &Xattrs) -> usize {
    xattrs.iter().map(|(name, value)| name.len() + value.len()).sum()
}

/// All that a copy takes from a file or directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceFile {
    pub attributes: Attributes,
    /// The manifest of a regular file, or the target of a symlink.
    pub content: Bytes,
    pub xattrs: Xattrs,
}

/// Creates the first of `files`, and as many of the following ones as fit in one transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreateFiles {
    pub parent: Inode,
    pub files: Vec<FileCopy>,
}

/// As with `cp -a`, the file gets the owner, the group and each extended attribute only if the user may set it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileCopy {
    pub name: Bytes,
    pub file: NewFile,
    pub ownership: Ownership,
    pub atime: FileTime,
    /// Replaces [`NewContent::mtime`].
    pub mtime: FileTime,
    pub xattrs: Xattrs,
}

/// Removes `name` and creates it again, in one transaction. It needs the permissions for both, and a quota counts only the growth.
/// A directory must be empty, and is not replaced by another. It needs protocol version 5.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplaceEntry {
    pub parent: Inode,
    pub name: Bytes,
    /// The call fails with [`Error::StaleInode`](crate::Error::StaleInode) unless `name` has this inode.
    pub expected: Inode,
    pub entry: NewEntry,
    /// Set if the caller replaces all other links of `expected` next. A quota then counts that file as removed, and so is
    /// exceeded by at most its size meanwhile.
    pub replaces_all_links: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NewEntry {
    /// Its own name is ignored.
    File(FileCopy),
    /// A hard link to this file.
    Link(Inode),
    Directory {
        mode: u16,
    },
}

impl NewEntry {
    /// The call that creates it under an unused `name`.
    pub fn into_call(self, parent: Inode, name: Bytes) -> Call {
        match self {
            Self::File(copy) => Call::CreateFiles(CreateFiles { parent, files: vec![FileCopy { name, ..copy }] }),
            Self::Link(inode) => Call::Link { inode, parent, name },
            Self::Directory { mode } => Call::MakeDirectory { parent, name, mode },
        }
    }
}

/// Gives a regular file other content in one transaction. Needs root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    /// The call fails with [`Error::FileChanged`](crate::Error::FileChanged) unless the file has this token, and no other client
    /// has its delegation.
    pub expected: ChangeToken,
    pub content: NewContent,
    /// If set, the content goes to a new inode with this ownership, so that the open handles of the file cannot read it. That
    /// inode takes over all names and extended attributes. The old one becomes empty, and gives
    /// [`Error::StaleInode`](crate::Error::StaleInode) to calls that have resolved a name before. A save through one of its
    /// handles revives it under [`format_lost_name`].
    pub new_ownership: Option<Ownership>,
}

/// The name under which a save revives `inode`, whose last name a [`Restore`] has given to a new inode.
pub fn format_lost_name(name: &[u8], inode: Inode) -> Bytes {
    append_name_suffix(name, &format!(".lost-{inode}"))
}

/// Shortens `name` if the result would be too long.
pub fn append_name_suffix(name: &[u8], suffix: &str) -> Bytes {
    [&name[..name.len().min(crate::limits::MAX_NAME_BYTES - suffix.len())], suffix.as_bytes()].concat().into()
}
