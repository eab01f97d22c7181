//! The attributes of a directory that change with its entries.

use pandofs_crdt::{DirectoryAttributes, DirectoryMtime, FileTime, Register};
use serde::{Deserialize, Serialize};

use crate::Attributes;

/// The size of a directory exceeds this by less than as much again, depending on its digest. So the size changes with the
/// listing, which git needs because it compares times in whole seconds.
const DIRECTORY_SIZE: u64 = 4096;

/// Of a directory or of one of its partitions. The default value is the identity of [`merge`](Self::merge).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryTimes {
    mtime: DirectoryMtime,
    ctime: Register<FileTime>,
}

impl DirectoryTimes {
    pub fn new(attributes: &DirectoryAttributes) -> Self {
        Self { mtime: attributes.mtime.clone(), ctime: attributes.common.ctime.clone() }
    }

    /// Each partition must be merged exactly once.
    pub fn merge(&mut self, other: &Self) {
        self.mtime.merge(&other.mtime);
        self.ctime.merge(&other.ctime);
    }

    /// Replaces the size, the mtime and the ctime of `attributes`.
    pub fn complete_attributes(&self, attributes: Attributes) -> Attributes {
        Attributes {
            size: DIRECTORY_SIZE + u64::from(self.mtime.get_digest()) % DIRECTORY_SIZE,
            allocated_bytes: DIRECTORY_SIZE,
            mtime: self.mtime.get_value(),
            ctime: self.mtime.add_offset(self.ctime.value),
            ..attributes
        }
    }
}
