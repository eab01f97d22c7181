//! The header of a directory partition, and the deltas that change it.

use pandofs_crdt::{AccessRegister, Change, DirectoryAttributes, DirectoryState, Inode, Operation, Ownership, Stamp};
use pandofs_protocol::{Attributes, FileKind};
use serde::{Deserialize, Serialize};

use super::decode_stored;

const ROOT_OWNERSHIP: Ownership = Ownership { uid: 0, gid: 0, mode: 0o1777 };
/// Constant, because it must be equal at all sites.
const DIRECTORY_SIZE: u64 = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Equal in all partitions.
    pub state: DirectoryState,
    pub is_split: bool,
    /// The entries of this partition other than directories.
    pub file_count: u64,
    /// In the home partition, the subdirectories in all partitions; else 0. So a link count is one atomic read.
    pub subdirectory_count: u64,
    /// The directory's attributes are the merge of those of its partitions. Each has the current ownership.
    pub attributes: DirectoryAttributes,
}

impl Header {
    /// The header of `directory` while it has no row.
    pub fn create_initial(directory: Inode) -> Self {
        let mut header = Self::default();
        if directory == Inode::ROOT {
            header.state = DirectoryState::Live;
            header.attributes.common.ownership = AccessRegister::new(ROOT_OWNERSHIP);
        }
        header
    }

    pub(crate) fn decode(directory: Inode, value: Option<&[u8]>) -> Self {
        value.map_or_else(|| Self::create_initial(directory), decode_stored)
    }

    /// Whether the directory has ever been created.
    pub(crate) fn is_known(&self) -> bool {
        *self != Self::default()
    }

    pub(crate) fn is_visible(&self) -> bool {
        self.state != DirectoryState::Deleted
    }

    pub(crate) fn get_entry_count(&self) -> u64 {
        self.file_count + self.subdirectory_count
    }

    pub(crate) fn get_ownership(&self) -> Ownership {
        self.attributes.common.ownership.get_value()
    }

    pub(crate) fn apply_delta(&mut self, delta: &HeaderDelta) {
        let add = |count: u64, change| count.checked_add_signed(change).expect("an entry count is not negative");
        self.state = delta.state.unwrap_or(self.state);
        self.file_count = add(self.file_count, delta.file_count);
        self.subdirectory_count = add(self.subdirectory_count, delta.subdirectory_count);
        if let Some(attributes) = &delta.attributes {
            self.attributes.merge(attributes);
            self.attributes.common.prune_removed_xattrs(delta.xattr_horizon);
        }
        if let Some(stamp) = delta.touch {
            self.attributes.apply_touch(stamp);
        }
    }

    /// The header of an empty partition other than the home partition.
    pub(crate) fn to_partition_copy(&self) -> Self {
        let attributes = copy_ownership(&self.attributes.common.ownership);
        Self { state: self.state, is_split: true, attributes, ..Self::default() }
    }

    /// Requires the header of the home partition.
    pub(crate) fn to_attributes(&self, inode: Inode) -> Attributes {
        let Ownership { uid, gid, mode } = self.get_ownership();
        let link_count = if self.is_visible() { 2 + self.subdirectory_count } else { 0 };
        Attributes {
            inode,
            representative: None,
            kind: FileKind::Directory,
            mode: mode as u16,
            uid,
            gid,
            link_count: link_count.try_into().unwrap_or(u32::MAX),
            size: DIRECTORY_SIZE,
            allocated_bytes: DIRECTORY_SIZE,
            device: 0,
            atime: self.attributes.common.atime.value,
            mtime: self.attributes.mtime.value,
            ctime: self.attributes.common.ctime.value,
            version: None,
            is_split: self.is_split,
        }
    }
}

/// Deltas commute, unless they set the state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HeaderDelta {
    pub state: Option<DirectoryState>,
    pub file_count: i64,
    pub subdirectory_count: i64,
    /// The newest change of an entry, which sets the mtime and ctime.
    pub touch: Option<Stamp>,
    pub attributes: Option<Box<DirectoryAttributes>>,
    /// Extended attributes that were removed before this timestamp are forgotten.
    pub xattr_horizon: u64,
}

impl HeaderDelta {
    /// Makes a delta that changes extended attributes also prune them. No two such deltas are in flight at once: a local
    /// call locks the header exclusively for one, and merges are serial.
    pub fn set_xattr_horizon(&mut self, get_horizon: impl FnOnce() -> u64) {
        if self.attributes.as_ref().is_some_and(|attributes| attributes.common.has_xattr_registers()) {
            self.xattr_horizon = get_horizon();
        }
    }

    /// What `operation` changes in the home header of its own inode.
    pub fn from_operation(operation: &Operation) -> Option<Self> {
        let Change::DirectoryAttributes(update) = &operation.change else { return None };
        let mut attributes = Box::<DirectoryAttributes>::default();
        attributes.apply_update(operation.stamp, update);
        Some(Self { attributes: Some(attributes), ..Self::default() })
    }

    pub fn from_state(state: DirectoryState) -> Self {
        Self { state: Some(state), ..Self::default() }
    }

    pub fn from_touch(stamp: Stamp) -> Self {
        Self { touch: Some(stamp), ..Self::default() }
    }

    /// Whether the delta changes the state or the ownership. Calls rely on those under a shared lock in any partition,
    /// so such a delta needs the exclusive lock, and the other partitions need [`Self::to_partition_copy`].
    pub fn is_exclusive(&self) -> bool {
        self.state.is_some() || self.get_ownership().is_some()
    }

    pub fn to_partition_copy(&self) -> Self {
        let attributes = self.get_ownership().map(|ownership| Box::new(copy_ownership(ownership)));
        Self { state: self.state, attributes, ..Self::default() }
    }

    pub fn merge(&mut self, other: Self) {
        self.state = other.state.or(self.state);
        self.file_count += other.file_count;
        self.subdirectory_count += other.subdirectory_count;
        self.touch = self.touch.into_iter().chain(other.touch).max_by_key(|stamp| (stamp.timestamp, stamp.wall_time));
        match (&mut self.attributes, other.attributes) {
            (Some(attributes), Some(other)) => attributes.merge(&other),
            (attributes @ None, other) => *attributes = other,
            (Some(_), None) => {}
        }
    }

    pub fn get_ownership(&self) -> Option<&AccessRegister> {
        Some(&self.attributes.as_ref()?.common.ownership).filter(|ownership| **ownership != AccessRegister::default())
    }
}

fn copy_ownership(ownership: &AccessRegister) -> DirectoryAttributes {
    let mut attributes = DirectoryAttributes::default();
    attributes.common.ownership = ownership.clone();
    attributes
}
