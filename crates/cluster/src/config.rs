//! The cluster file.
//!
//! ```toml
//! format_version = 1
//! data_shard_count = 12               # optional
//!
//! [tuning]                            # optional, as is each of its keys
//! cache_mib = 256
//! write_buffer_mib = 64
//!
//! [[sites]]
//! name = "austin"
//! gateway = "10.0.0.1:7000"           # optional
//!
//! [[sites.nodes]]                     # at least three per site
//! name = "austin-0"
//! address = "10.0.0.10:7100"
//! data_address = "10.0.0.10:7101"
//! data_directory = "/var/lib/pandofs" # optional
//! ```
//!
//! Sites and nodes are numbered in file order, so their order, like their names and `data_shard_count`, is fixed at
//! initialisation. Everything else can change between restarts.

use std::path::PathBuf;

use pandofs_transport::{Layout, NodeId, Plane, SiteLayout};
use serde::{Deserialize, Serialize};

pub const FORMAT_VERSION: u32 = 1;
pub const DEFAULT_DATA_SHARD_COUNT: u16 = 12;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    pub format_version: u32,
    #[serde(default = "get_default_data_shard_count")]
    pub data_shard_count: u16,
    #[serde(default)]
    pub tuning: Tuning,
    pub sites: Vec<SiteConfig>,
}

fn get_default_data_shard_count() -> u16 {
    DEFAULT_DATA_SHARD_COUNT
}

/// Settings of each node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The read cache of the storage engine.
    pub cache_mib: u32,
    /// The amount of changed metadata that triggers a checkpoint.
    pub write_buffer_mib: u32,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { cache_mib: 256, write_buffer_mib: 64 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteConfig {
    /// Lower-case letters and digits, because it becomes part of the names of conflict copies.
    pub name: String,
    /// `HOST:PORT` of a relay for the connections from this site to other sites.
    pub gateway: Option<String>,
    pub nodes: Vec<NodeConfig>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub name: String,
    /// `HOST:PORT` of the metadata plane.
    pub address: String,
    /// `HOST:PORT` of the data plane.
    pub data_address: String,
    /// Relative to the cluster directory unless it is absolute. The default is `data/NAME`.
    pub data_directory: Option<PathBuf>,
}

impl ClusterConfig {
    /// A configuration with default settings.
    pub fn new(sites: Vec<SiteConfig>) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            data_shard_count: DEFAULT_DATA_SHARD_COUNT,
            tuning: Tuning::default(),
            sites,
        }
    }

    /// # Panics
    /// If a `data_directory` is not UTF-8.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("data_directory is UTF-8")
    }

    pub fn to_layout(&self) -> Layout {
        let convert_site = |site: &SiteConfig| SiteLayout {
            name: site.name.clone(),
            node_names: site.nodes.iter().map(|node| node.name.clone()).collect(),
        };
        Layout { sites: self.sites.iter().map(convert_site).collect(), data_shard_count: self.data_shard_count }
    }

    /// The `HOST:PORT` on which `node` serves `plane`, or `None` if there is no such node.
    pub fn find_address(&self, node: NodeId, plane: Plane) -> Option<&str> {
        let node = self.sites.get(node.site.to_index())?.nodes.get(usize::from(node.index))?;
        Some(match plane {
            Plane::Metadata => &node.address,
            Plane::Data => &node.data_address,
        })
    }
}
