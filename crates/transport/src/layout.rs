//! Sites, their founding nodes, shards, and the event loops that run them.

use pandofs_types::{NodeId, ShardId, SiteId};
use serde::{Deserialize, Serialize};

/// Replicas of each shard and each chunk within a site.
pub const REPLICA_COUNT: usize = 3;

/// One event loop of a node. The first one has the services that do not belong to a shard, and is the only one of
/// [`Plane::Data`](crate::Plane::Data).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LoopAddress {
    pub node: NodeId,
    pub loop_index: u8,
}

impl From<NodeId> for LoopAddress {
    fn from(node: NodeId) -> Self {
        Self { node, loop_index: 0 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteLayout {
    pub name: String,
    /// The nodes with which the site was created, at least [`REPLICA_COUNT`]. Its map lists the current ones.
    pub node_names: Vec<String>,
    /// Whether the site was appended to a running cluster. Added sites follow all founding ones.
    #[serde(default)]
    pub is_added: bool,
}

impl SiteLayout {
    /// A founding site with `node_count` nodes, named `SITE-INDEX`.
    pub fn create_uniform(name: &str, node_count: u16) -> Self {
        let node_names = (0..node_count).map(|index| format!("{name}-{index}")).collect();
        Self { name: name.into(), node_names, is_added: false }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub sites: Vec<SiteLayout>,
    /// Fixed at initialisation and equal at all sites.
    pub data_shard_count: u16,
    /// The metadata event loops of each node. Fixed at initialisation, because each has its own log.
    #[serde(default = "Layout::get_default_loop_count")]
    pub event_loop_count: u8,
}

impl Layout {
    pub fn get_default_loop_count() -> u8 {
        1
    }

    /// A layout in which each site has `node_count` nodes, named `SITE-INDEX`.
    pub fn create_uniform(site_names: &[&str], node_count: u16, data_shard_count: u16) -> Self {
        let create_site = |name: &&str| SiteLayout::create_uniform(name, node_count);
        Self { sites: site_names.iter().map(create_site).collect(), data_shard_count, event_loop_count: 1 }
    }

    /// Whether this layout equals `earlier`, except that it can have further added sites.
    pub fn is_extension_of(&self, earlier: &Self) -> bool {
        let appended = self.sites.strip_prefix(earlier.sites.as_slice());
        self.data_shard_count == earlier.data_shard_count
            && self.event_loop_count == earlier.event_loop_count
            && appended.is_some_and(|sites| sites.iter().all(|site| site.is_added))
    }

    pub fn is_added_site(&self, site: SiteId) -> bool {
        self.sites[site.to_index()].is_added
    }

    pub fn list_sites(&self) -> impl Iterator<Item = SiteId> + Clone + use<> {
        (0..self.sites.len() as u16).map(SiteId)
    }

    pub fn list_nodes(&self, site: SiteId) -> impl Iterator<Item = NodeId> + Clone + use<> {
        (0..self.get_node_count(site)).map(move |index| NodeId { site, index })
    }

    /// The topology shard, then the data shards.
    pub fn list_shards(&self) -> impl Iterator<Item = ShardId> + Clone + use<> {
        (0..=self.data_shard_count).map(ShardId)
    }

    /// The event loop that runs `shard`. It is the same on all nodes, so a Raft group connects only equal loops.
    ///
    /// If there are several, the topology shard has the first one alone. Each other one has a range of data shards,
    /// because consecutive shards have different leaders.
    pub fn get_loop_index(&self, shard: ShardId) -> u8 {
        let data_loop_count = usize::from(self.event_loop_count) - 1;
        (shard.to_index() * data_loop_count).div_ceil(self.data_shard_count.max(1).into()) as u8
    }

    pub fn get_shard_address(&self, node: NodeId, shard: ShardId) -> LoopAddress {
        LoopAddress { node, loop_index: self.get_loop_index(shard) }
    }

    /// The load that a replica of `shard` adds to the event loop of other shards, in units of a data shard. The topology
    /// shard takes every change of a directory and coordinates the merges, about a fifth of the work of all data shards.
    pub fn get_shard_weight(&self, shard: ShardId) -> usize {
        let is_heavy = shard == ShardId::TOPOLOGY && self.event_loop_count == 1;
        if is_heavy { usize::from(self.data_shard_count).div_ceil(5) } else { 1 }
    }

    pub fn get_node_count(&self, site: SiteId) -> u16 {
        self.sites[site.to_index()].node_names.len() as u16
    }

    pub fn get_site_name(&self, site: SiteId) -> &str {
        &self.sites[site.to_index()].name
    }

    pub fn list_site_names(&self) -> Vec<String> {
        self.sites.iter().map(|site| site.name.clone()).collect()
    }

    pub fn get_node_name(&self, node: NodeId) -> &str {
        &self.sites[node.site.to_index()].node_names[usize::from(node.index)]
    }

    pub fn find_site(&self, name: &str) -> Option<SiteId> {
        self.list_sites().find(|&site| self.get_site_name(site) == name)
    }

    pub fn find_node(&self, name: &str) -> Option<NodeId> {
        self.list_sites().flat_map(|site| self.list_nodes(site)).find(|&node| self.get_node_name(node) == name)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::SiteMap;

    #[test]
    fn event_loops_divide_the_data_shards_and_their_leaderships_evenly() {
        let create_layout = |event_loop_count| Layout { event_loop_count, ..Layout::create_uniform(&["austin"], 3, 6) };
        let list_indexes =
            |layout: Layout| Vec::from_iter(layout.list_shards().map(|shard| layout.get_loop_index(shard)));
        assert_eq!(list_indexes(create_layout(1)), [0; 7]);
        assert_eq!(list_indexes(create_layout(3)), [0, 1, 1, 1, 2, 2, 2]);
        assert_eq!(list_indexes(create_layout(7)), [0, 1, 2, 3, 4, 5, 6]);

        let layout = create_layout(3);
        let map = SiteMap::create_initial(&layout, SiteId(0));
        let get_leader = |shard| (map.get_placement(shard).list_voters()[0], layout.get_loop_index(shard));
        assert_eq!(BTreeSet::from_iter(layout.list_shards().map(get_leader)).len(), 7);
    }
}
