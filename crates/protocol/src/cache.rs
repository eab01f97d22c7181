//! What a client may cache, and the lease key that protects each kind of value.
//!
//! A key names the lock of the rows from which the value is derived, so the locks of those rows are defined here.

use bytes::Bytes;
use pandofs_types::{LeaseKey, LeaseWriter, LockId, LockMode, SessionId};
use serde::{Deserialize, Serialize};

use crate::{Attributes, Content, DirectoryTimes, FileKind, Inode, NameHash, Ownership, is_directory_inode};

/// The part of a request that only a caching client sends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CacheRequest {
    /// Asks for [`Response::Leased`](crate::Response::Leased), with keys in `session` of the request's shard.
    Read {
        session: SessionId,
        /// The client has sent the request within a lease of `session`, so the leadership needs no confirmation.
        is_under_lease: bool,
    },
    /// The node adds the keys of the inode that the mutation creates.
    Write {
        writer: LeaseWriter,
        /// In this session of the request's shard, the response can lease the new attributes of the directories whose
        /// entries have changed, and of a file whose names have. It does so only if the mutation has changed no header on another shard.
        session: Option<SessionId>,
    },
}

/// A value that stays current until its key is recalled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeasedValue {
    /// `directory` is visible, and has a partition on this shard.
    Access {
        directory: Inode,
        ownership: Ownership,
        representative: Option<Inode>,
        is_split: bool,
    },
    Name {
        parent: Inode,
        name: Bytes,
        target: Option<(Inode, FileKind)>,
    },
    /// The attributes of a split directory are those of its home partition.
    Inode {
        attributes: Attributes,
        content: Option<Content>,
        /// Set for a file that has no extended attribute and has never lost a name, so that no handle continues in another inode.
        is_plain: bool,
    },
    /// The share of this shard in the times of the split `directory`.
    Partition {
        directory: Inode,
        times: DirectoryTimes,
    },
    /// The page in the reply has all entries of `directory`.
    Listing {
        directory: Inode,
    },
}

impl LeasedValue {
    pub fn get_key(&self) -> CacheKey {
        match self {
            Self::Access { directory, .. } => get_access_key(*directory),
            Self::Name { parent, name, .. } => get_name_key(*parent, name),
            Self::Inode { attributes, .. } => get_inode_key(attributes.inode),
            Self::Listing { directory } | Self::Partition { directory, .. } => get_inode_key(*directory),
        }
    }
}

/// Lock ids are hashes, so only the two fields together identify a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CacheKey {
    pub lease: LeaseKey,
    /// For a name, its parent.
    pub inode: Inode,
}

impl CacheKey {
    fn new(inode: Inode, lock: LockId, least_mode: LockMode) -> Self {
        Self { lease: LeaseKey { lock, least_mode }, inode }
    }
}

/// Protects the state, the ownership and the union of `directory`, and whether it is split.
pub fn get_access_key(directory: Inode) -> CacheKey {
    CacheKey::new(directory, get_header_lock(directory), LockMode::Exclusive)
}

/// Protects all names of the name group of `name`.
pub fn get_name_key(parent: Inode, name: &[u8]) -> CacheKey {
    CacheKey::new(parent, get_group_lock(parent, NameHash::compute(name)), LockMode::Exclusive)
}

/// Protects the attributes and the content of `inode`. The content of a directory is its list of entries.
pub fn get_inode_key(inode: Inode) -> CacheKey {
    match is_directory_inode(inode) {
        true => CacheKey::new(inode, get_header_lock(inode), LockMode::Shared),
        false => CacheKey::new(inode, get_file_lock(inode), LockMode::Exclusive),
    }
}

/// The narrowest key that protects the owner of `inode`.
pub fn get_owner_key(inode: Inode) -> CacheKey {
    if is_directory_inode(inode) { get_access_key(inode) } else { get_inode_key(inode) }
}

pub fn get_file_lock(inode: Inode) -> LockId {
    LockId::new(3, inode.0, 0)
}

pub fn get_header_lock(directory: Inode) -> LockId {
    LockId::new(4, directory.0, 0)
}

pub fn get_group_lock(directory: Inode, hash: NameHash) -> LockId {
    LockId::new(5, directory.0, hash.get_group_start().0)
}
