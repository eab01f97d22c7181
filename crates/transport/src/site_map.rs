//! The versioned map of one site: its nodes, the replicas of each shard, and the nodes that hold chunks.
//!
//! Version 0 is a function of the [`Layout`]. Each later version is an entry in the log of the site's topology shard,
//! so two maps of a site with equal versions are equal, and any copy is safe to pass on.

use std::time::Duration;

use pandofs_runtime::HashMap;
use serde::{Deserialize, Serialize};

use crate::{Layout, NodeSet, Plane, REPLICA_COUNT, ShardId, SiteId};

/// The limit on the nodes that a site has ever had.
pub const MAX_NODE_COUNT: usize = 1024;
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL_PER_NODE: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Active,
    /// Unreachable for longer than the site's timeout, or not started yet. It becomes active when it answers.
    Dead,
    /// Hands over its replicas and chunks, and receives no new ones.
    Draining,
    /// Holds nothing. This state is final, and the node's index is never reused.
    Removed,
}

/// `HOST:PORT` of each plane.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeAddresses {
    pub metadata: String,
    pub data: String,
}

impl NodeAddresses {
    pub fn get_address(&self, plane: Plane) -> &str {
        match plane {
            Plane::Metadata => &self.metadata,
            Plane::Data => &self.data,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredNode", into = "StoredNode")]
pub struct NodeRecord {
    pub name: String,
    /// `None` for a node of the layout, which is in every copy of the cluster file.
    pub addresses: Option<NodeAddresses>,
    pub state: NodeState,
    /// The last [`ChunkNodes::epoch`] for which the node has reported that it has nothing left to hand over.
    pub chunk_epoch: u64,
    /// The last one that the node has reported from its cluster file. Nodes of one rack can fail together.
    pub rack: Option<String>,
}

type StoredNode = (String, StoredLocation, NodeState, u64);

/// The first two variants are the encoding of an `Option`, which formats 1 to 3 store.
#[derive(Serialize, Deserialize)]
enum StoredLocation {
    None,
    Addresses(NodeAddresses),
    Rack(Option<NodeAddresses>, String),
}

impl From<StoredNode> for NodeRecord {
    fn from((name, location, state, chunk_epoch): StoredNode) -> Self {
        let (addresses, rack) = match location {
            StoredLocation::None => (None, None),
            StoredLocation::Addresses(addresses) => (Some(addresses), None),
            StoredLocation::Rack(addresses, rack) => (addresses, Some(rack)),
        };
        Self { name, addresses, state, chunk_epoch, rack }
    }
}

impl From<NodeRecord> for StoredNode {
    fn from(NodeRecord { name, addresses, state, chunk_epoch, rack }: NodeRecord) -> Self {
        let location = match rack {
            Some(rack) => StoredLocation::Rack(addresses, rack),
            None => addresses.map_or(StoredLocation::None, StoredLocation::Addresses),
        };
        (name, location, state, chunk_epoch)
    }
}

/// One node's tenure of one rank of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    pub node_index: u16,
    /// The [`Placement::get_generation`] from which the node holds the rank.
    pub generation: u64,
}

/// The replacement of the replica at `rank`, in two phases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaMove {
    /// `node_index` copies the shard as a learner, and has no part in any quorum.
    Learning { rank: u8, node_index: u16 },
    /// The former learner holds the rank, and `predecessor` keeps its log until that node is a voter.
    /// `successor_session` identifies the process that the learner ran before this phase began.
    Promoting { rank: u8, predecessor: Replica, successor_session: u64 },
}

impl ReplicaMove {
    pub fn get_rank(self) -> usize {
        let (Self::Learning { rank, .. } | Self::Promoting { rank, .. }) = self;
        rank.into()
    }

    /// The node that has a copy of the shard but no rank.
    pub fn get_extra_node(self) -> u16 {
        match self {
            Self::Learning { node_index, .. } => node_index,
            Self::Promoting { predecessor, .. } => predecessor.node_index,
        }
    }
}

/// The nodes of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// By rank.
    pub replicas: [Replica; REPLICA_COUNT],
    /// The rank of the preferred leader.
    pub leader_rank: u8,
    pub replica_move: Option<ReplicaMove>,
}

impl Placement {
    /// The number of replicas that have been replaced.
    pub fn get_generation(&self) -> u64 {
        self.replicas.iter().map(|replica| replica.generation).fold(0, u64::max)
    }

    /// The nodes that hold a rank, starting with the preferred leader.
    pub fn list_voters(&self) -> [u16; REPLICA_COUNT] {
        std::array::from_fn(|offset| self.replicas[(usize::from(self.leader_rank) + offset) % REPLICA_COUNT].node_index)
    }

    /// The nodes that have a copy of the shard: those that hold a rank, by rank, then the extra node of a move.
    pub fn list_nodes(&self) -> impl Iterator<Item = u16> + Clone + use<> {
        let voters = self.replicas.map(|replica| replica.node_index);
        voters.into_iter().chain(self.replica_move.map(ReplicaMove::get_extra_node))
    }

    /// The position of `node_index` in [`Self::list_nodes`].
    pub fn find_rank(&self, node_index: u16) -> Option<usize> {
        self.list_nodes().position(|index| index == node_index)
    }

    /// Gives the learner, whose process has `successor_session`, the rank that it is to take over.
    pub fn promote_learner(&mut self, successor_session: u64) {
        if let Some(ReplicaMove::Learning { rank, node_index }) = self.replica_move {
            let successor = Replica { node_index, generation: self.get_generation() + 1 };
            let predecessor = std::mem::replace(&mut self.replicas[usize::from(rank)], successor);
            self.replica_move = Some(ReplicaMove::Promoting { rank, predecessor, successor_session });
        }
    }

    fn is_valid(&self, node_count: usize) -> bool {
        let is_valid_node = |(rank, index)| usize::from(index) < node_count && self.find_rank(index) == Some(rank);
        usize::from(self.leader_rank) < REPLICA_COUNT
            && self.replica_move.is_none_or(|replica_move| replica_move.get_rank() < REPLICA_COUNT)
            && self.list_nodes().enumerate().all(is_valid_node)
    }
}

/// The sets of nodes over which chunks are placed. Each has at least [`REPLICA_COUNT`] nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkNodes {
    /// Increases whenever `current` changes, and when a dead node returns.
    pub epoch: u64,
    pub current: NodeSet,
    /// Earlier sets, newest first. They are dropped when every active or draining node has reported `epoch`.
    pub previous: Vec<NodeSet>,
}

impl ChunkNodes {
    /// The current set, and then the previous ones.
    pub fn list_sets(&self) -> impl Iterator<Item = &NodeSet> {
        [&self.current].into_iter().chain(&self.previous)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteMap {
    pub version: u64,
    /// By node index.
    pub nodes: Vec<NodeRecord>,
    /// By shard.
    pub placements: Vec<Placement>,
    pub chunk_nodes: ChunkNodes,
}

impl SiteMap {
    pub fn create_initial(layout: &Layout, site: SiteId) -> Self {
        let node_count = layout.get_node_count(site);
        let create_node = |name: &String| NodeRecord {
            name: name.clone(),
            addresses: None,
            state: NodeState::Active,
            chunk_epoch: 0,
            rack: None,
        };
        // Each shard goes to the three nodes with the least load, and is led by the one of those that leads least.
        let [mut replica_loads, mut leader_loads] = [(); 2].map(|()| vec![0; node_count.into()]);
        // Rank 1 takes over from a lost leader, so each node's leaderships are divided between different successors.
        let mut inherited_loads = HashMap::<(usize, usize), usize>::default();
        let mut nodes = Vec::from_iter(0..usize::from(node_count));
        let place_shard = |shard| {
            nodes.select_nth_unstable_by_key(REPLICA_COUNT - 1, |&index| {
                (replica_loads[index], leader_loads[index], index)
            });
            let (replicas, weight) = (&mut nodes[..REPLICA_COUNT], layout.get_shard_weight(shard));
            replicas.sort_unstable_by_key(|&index| (leader_loads[index], index));
            replicas.iter().for_each(|&index| replica_loads[index] += weight);
            let leader = replicas[0];
            leader_loads[leader] += weight;
            replicas[1..].sort_by_key(|&index| inherited_loads.get(&(leader, index)).copied());
            *inherited_loads.entry((leader, replicas[1])).or_default() += weight;
            let replicas = std::array::from_fn(|rank| Replica { node_index: replicas[rank] as u16, generation: 0 });
            Placement { replicas, leader_rank: 0, replica_move: None }
        };
        Self {
            version: 0,
            nodes: layout.sites[site.to_index()].node_names.iter().map(create_node).collect(),
            placements: layout.list_shards().map(place_shard).collect(),
            chunk_nodes: ChunkNodes { epoch: 0, current: (0..node_count).collect(), previous: Vec::new() },
        }
    }

    pub fn get_placement(&self, shard: ShardId) -> &Placement {
        &self.placements[shard.to_index()]
    }

    pub fn find_node(&self, node_index: u16) -> Option<&NodeRecord> {
        self.nodes.get(usize::from(node_index))
    }

    /// The indexes of the nodes that are not removed.
    pub fn list_members(&self) -> impl Iterator<Item = u16> + Clone {
        (0..).zip(&self.nodes).filter(|(_, node)| node.state != NodeState::Removed).map(|(index, _)| index)
    }

    /// The interval of the polls between the topology shard and each node. It bounds that shard's load in a large site.
    pub fn get_poll_interval(&self) -> Duration {
        MIN_POLL_INTERVAL.max(POLL_INTERVAL_PER_NODE * self.list_members().count() as u32)
    }

    pub fn count_replicas(&self, node_index: u16) -> usize {
        self.placements.iter().filter(|placement| placement.find_rank(node_index).is_some()).count()
    }

    pub fn count_moves(&self) -> usize {
        self.placements.iter().filter(|placement| placement.replica_move.is_some()).count()
    }

    /// The replicas of `placement`, other than that at `rank`, which are in the rack of `node_index`.
    pub fn count_rack_mates(&self, placement: &Placement, rank: usize, node_index: u16) -> usize {
        let find_rack = |index: u16| self.find_node(index)?.rack.as_ref();
        let others = placement.replicas.iter().enumerate().filter(|&(other, _)| other != rank);
        find_rack(node_index)
            .map_or(0, |rack| others.filter(|(_, each)| find_rack(each.node_index) == Some(rack)).count())
    }

    /// The shards that would lose their quorum with one rack.
    pub fn count_rack_dependent_shards(&self) -> usize {
        let is_dependent = |placement: &&Placement| {
            (0..REPLICA_COUNT)
                .any(|rank| self.count_rack_mates(placement, rank, placement.replicas[rank].node_index) > 0)
        };
        self.placements.iter().filter(is_dependent).count()
    }

    /// Whether the site depends on the node for no shard and no chunk.
    pub fn is_vacant(&self, node_index: u16) -> bool {
        self.count_replicas(node_index) == 0 && !self.chunk_nodes.list_sets().any(|nodes| nodes.contains(&node_index))
    }

    /// Whether no replica and no chunk is moving.
    pub fn is_settled(&self) -> bool {
        self.chunk_nodes.previous.is_empty() && self.count_moves() == 0
    }

    /// Whether all indexes are in range, so that no use of a map from the network can panic.
    pub fn is_valid(&self, layout: &Layout) -> bool {
        let is_valid_set = |nodes: &NodeSet| {
            nodes.len() >= REPLICA_COUNT
                && nodes.is_sorted_by(|first, second| first < second)
                && nodes.iter().all(|&index| self.find_node(index).is_some())
        };
        self.nodes.len() <= MAX_NODE_COUNT
            && self.placements.len() == layout.list_shards().count()
            && self.placements.iter().all(|placement| placement.is_valid(self.nodes.len()))
            && self.chunk_nodes.list_sets().all(is_valid_set)
    }
}
