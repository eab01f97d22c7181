//! The cluster file.
//!
//! ```toml
//! format_version = 1
//! data_shard_count = 12               # optional
//! event_loop_count = 1                # optional
//!
//! [tuning]                            # optional, as is each of its keys
//! write_buffer_mib = 64
//! dead_node_seconds = 300
//! snapshot_mib_per_second = 64
//!
//! [[sites]]
//! name = "austin"
//! gateway = "10.0.0.1:7000"           # optional
//! added = true                        # only for a site that `pandofs site add` has appended
//!
//! [[sites.nodes]]                     # at least three per site
//! name = "austin-0"
//! address = "10.0.0.10:7100"
//! data_address = "10.0.0.10:7101"
//! data_directory = "/var/lib/pandofs" # optional
//! chunk_directories = ["/disk1/pandofs"] # optional
//! rack = "a1"                         # optional, for all nodes of the site or none
//!
//! [[added_nodes.austin]]              # appended by `pandofs node add`, with the keys of a node
//! ```
//!
//! Sites and nodes are numbered in file order, and a site's added nodes follow its other ones. So names and order never
//! change, and a removed node stays in the file. `data_shard_count` and `event_loop_count` are fixed too.
//! Everything else can change between restarts.

use std::collections::BTreeMap;
use std::path::PathBuf;

use pandofs_transport::{Layout, MapChange, NodeAddresses, NodeId, Plane, SiteId, SiteLayout};
use serde::{Deserialize, Serialize};

pub const FORMAT_VERSION: u32 = 1;
pub const DEFAULT_DATA_SHARD_COUNT: u16 = 12;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    pub format_version: u32,
    #[serde(default = "get_default_data_shard_count")]
    pub data_shard_count: u16,
    /// The metadata event loops of each node. More of them raise the capacity of a node with spare cores, but cost CPU
    /// and log writes per operation, so the default is 1. See journal/event-loops.md.
    #[serde(default = "Layout::get_default_loop_count")]
    pub event_loop_count: u8,
    #[serde(default)]
    pub tuning: Tuning,
    pub sites: Vec<SiteConfig>,
    /// By site name. They are not part of the [`Layout`], so a process need not have them in its copy of the file.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub added_nodes: BTreeMap<String, Vec<NodeConfig>>,
}

fn get_default_data_shard_count() -> u16 {
    DEFAULT_DATA_SHARD_COUNT
}

/// Settings of each node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The amount of changed metadata that triggers a checkpoint.
    pub write_buffer_mib: u32,
    /// How long a node may be unreachable before its replicas are rebuilt on the other nodes of its site.
    pub dead_node_seconds: u32,
    /// The limit on the rate at which each event loop sends copies of shards.
    pub snapshot_mib_per_second: u32,
    /// Whether each site takes a snapshot of the tree every five minutes.
    pub scheduled_snapshots: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { write_buffer_mib: 64, dead_node_seconds: 300, snapshot_mib_per_second: 64, scheduled_snapshots: true }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteConfig {
    /// Lower-case letters and digits, because it becomes part of the names of conflict copies.
    pub name: String,
    /// `HOST:PORT` of a relay for the connections from this site to other sites.
    pub gateway: Option<String>,
    /// Whether the site was appended to a running cluster, and so starts from a snapshot of a peer.
    #[serde(default, rename = "added", skip_serializing_if = "std::ops::Not::not")]
    pub is_added: bool,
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
    /// Further directories for file data, each on a disk of its own. They are relative like `data_directory`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub chunk_directories: Vec<PathBuf>,
    /// Nodes that can fail together. A site keeps the replicas of each shard and chunk in different racks.
    pub rack: Option<String>,
    /// Set by `pandofs node add` if an earlier node has one of these addresses, and was removed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub reuses_addresses: bool,
}

impl NodeConfig {
    pub fn get_addresses(&self) -> NodeAddresses {
        NodeAddresses { metadata: self.address.clone(), data: self.data_address.clone() }
    }

    /// Letter case makes no difference between racks.
    pub fn get_rack(&self) -> Option<String> {
        self.rack.as_deref().map(str::to_ascii_lowercase)
    }

    pub fn has_any_address(&self, addresses: [&str; 2]) -> bool {
        addresses
            .iter()
            .any(|each| each.eq_ignore_ascii_case(&self.address) || each.eq_ignore_ascii_case(&self.data_address))
    }

    /// The request that registers this node with its site.
    pub fn create_addition(&self, node_index: u16) -> MapChange {
        let addresses = self.get_addresses();
        MapChange::AddNode { node_index, name: self.name.clone(), addresses }
    }
}

impl ClusterConfig {
    /// A configuration with default settings.
    pub fn new(sites: Vec<SiteConfig>) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            data_shard_count: DEFAULT_DATA_SHARD_COUNT,
            event_loop_count: Layout::get_default_loop_count(),
            tuning: Tuning::default(),
            sites,
            added_nodes: BTreeMap::new(),
        }
    }

    /// # Panics
    /// If a directory is not UTF-8.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("the directories are UTF-8")
    }

    pub fn to_layout(&self) -> Layout {
        let convert_site = |site: &SiteConfig| SiteLayout {
            name: site.name.clone(),
            node_names: site.nodes.iter().map(|node| node.name.clone()).collect(),
            is_added: site.is_added,
        };
        Layout {
            sites: self.sites.iter().map(convert_site).collect(),
            data_shard_count: self.data_shard_count,
            event_loop_count: self.event_loop_count,
        }
    }

    /// The founding and added nodes of `site`, in index order.
    pub fn list_site_nodes(&self, site: SiteId) -> impl Iterator<Item = (NodeId, &NodeConfig)> {
        let site_config = self.sites.get(site.to_index()).into_iter();
        let nodes = site_config
            .flat_map(|site| site.nodes.iter().chain(self.added_nodes.get(&site.name).into_iter().flatten()));
        (0..).map(move |index| NodeId { site, index }).zip(nodes)
    }

    pub fn list_nodes(&self) -> impl Iterator<Item = (NodeId, &NodeConfig)> {
        (0..self.sites.len() as u16).flat_map(|site| self.list_site_nodes(SiteId(site)))
    }

    pub fn find_node(&self, node: NodeId) -> Option<&NodeConfig> {
        Some(self.list_site_nodes(node.site).nth(node.index.into())?.1)
    }

    /// Whether `node` was removed, and a later node has one of its addresses.
    pub fn is_replaced(&self, node: NodeId) -> bool {
        let mut nodes = self.list_site_nodes(node.site).skip(node.index.into()).map(|(_, config)| config);
        let Some(removed) = nodes.next() else { return false };
        nodes.any(|later| later.reuses_addresses && removed.has_any_address([&later.address, &later.data_address]))
    }

    /// The `HOST:PORT` on which `node` serves `plane`, or `None` if there is no such node.
    pub fn find_address(&self, node: NodeId, plane: Plane) -> Option<&str> {
        let node = self.find_node(node)?;
        Some(match plane {
            Plane::Metadata => &node.address,
            Plane::Data => &node.data_address,
        })
    }
}
