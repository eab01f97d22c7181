//! Identifiers of objects, names and operations.

use std::fmt;

use pandofs_types::SiteId;
use serde::{Deserialize, Serialize};

use crate::Name;

/// An inode number. It is equal at all sites and is never reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Inode(pub u64);

impl Inode {
    /// The root directory, which has no record and is always live.
    pub const ROOT: Self = Self(1);
}

impl fmt::Display for Inode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Location {
    pub parent: Inode,
    pub name: Name,
}

impl Location {
    pub fn new(parent: Inode, name: impl Into<Name>) -> Self {
        Self { parent, name: name.into() }
    }
}

/// Orders operations consistently with causality.
///
/// It is unique within one record, but not across records: comparisons across records break ties by inode.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp {
    /// The timestamp of the transaction.
    pub time: u64,
    pub origin: SiteId,
    /// Counts the operations of the transaction.
    pub sequence: u32,
}

impl Timestamp {
    /// Data directory version 1 counted from 0, so its placements can be told from later ones.
    pub const FIRST_SEQUENCE: u32 = 96;
    /// No operation has it. It marks the further link that a replacement revives.
    pub const REPLACEMENT_SEQUENCE: u32 = u32::MAX;
}

/// Identifies one hard link of a file across renames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LinkId {
    /// The link that an object is created with.
    #[default]
    Initial,
    /// Derived from a placement of `inode`: the one that created the link, or the one that the link replaced.
    Derived { timestamp: Timestamp, inode: Inode },
}
