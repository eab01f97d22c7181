//! Sites, nodes and shards.

use std::fmt;

use serde::{Deserialize, Serialize};

/// An index into the sites of the cluster file. It also identifies the origin of a replicated operation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SiteId(pub u16);

impl SiteId {
    pub fn to_index(self) -> usize {
        self.0.into()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId {
    pub site: SiteId,
    /// An index into the nodes of the site's map.
    pub index: u16,
}

/// One Raft group at each site. Data shards are numbered from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u16);

impl ShardId {
    /// The shard whose leader coordinates merges.
    pub const TOPOLOGY: Self = Self(0);

    pub fn to_index(self) -> usize {
        self.0.into()
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::TOPOLOGY => write!(formatter, "topology shard"),
            Self(number) => write!(formatter, "shard {number}"),
        }
    }
}
