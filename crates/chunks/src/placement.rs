//! Which nodes hold a chunk.
//!
//! Each site ranks the chunk nodes of its map by rendezvous hashing, and the first three hold the replicas. A read
//! with a stale map misses and then asks all nodes. Writes are fenced: see `fence`.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use pandofs_runtime::hash::mix_bits;
use pandofs_transport::{Membership, NodeId, REPLICA_COUNT, SiteId};

use crate::chunk::ChunkId;

/// Changing this function moves stored chunks.
fn compute_weight(chunk: &ChunkId, node_index: u16) -> u64 {
    mix_bits(chunk.get_fingerprint().wrapping_add(u64::from(node_index).wrapping_mul(0x9e37_79b9_7f4a_7c15)))
}

fn select_nodes(site: SiteId, node_indexes: &[u16], chunk: &ChunkId) -> [NodeId; REPLICA_COUNT] {
    let mut ranking: Vec<_> =
        node_indexes.iter().map(|&index| (Reverse(compute_weight(chunk, index)), index)).collect();
    ranking.select_nth_unstable(REPLICA_COUNT - 1);
    ranking[..REPLICA_COUNT].sort_unstable();
    std::array::from_fn(|rank| NodeId { site, index: ranking[rank].1 })
}

/// The nodes of `site` that should hold `chunk`, in rank order.
pub fn place_chunk(membership: &Membership, site: SiteId, chunk: &ChunkId) -> [NodeId; REPLICA_COUNT] {
    select_nodes(site, &membership.get_map(site).chunk_nodes.current, chunk)
}

/// The other nodes of `site` that held `chunk` before a change that is still in progress.
pub fn list_previous_nodes(membership: &Membership, site: SiteId, chunk: &ChunkId) -> Vec<NodeId> {
    let (map, mut nodes) = (membership.get_map(site), Vec::new());
    for node in map.chunk_nodes.previous.iter().flat_map(|indexes| select_nodes(site, indexes, chunk)) {
        if !nodes.contains(&node) && !place_chunk(membership, site, chunk).contains(&node) {
            nodes.push(node);
        }
    }
    nodes
}

/// The nodes of `site` that are not removed.
pub fn list_members(membership: &Membership, site: SiteId) -> Vec<NodeId> {
    membership.get_map(site).list_members().map(|index| NodeId { site, index }).collect()
}

/// The nodes of `site` on which chunks are placed, or were before a change that is still in progress.
pub fn list_chunk_nodes(membership: &Membership, site: SiteId) -> BTreeSet<NodeId> {
    let chunk_nodes = &membership.get_map(site).chunk_nodes;
    chunk_nodes.previous.iter().flatten().chain(&chunk_nodes.current).map(|&index| NodeId { site, index }).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn placement_is_even_and_a_new_node_takes_only_its_share() {
        let [before, after] = [8, 9].map(|node_count| Vec::from_iter(0..node_count));
        let mut replica_counts = [0; 9];
        for index in 0..3000u32 {
            let chunk = ChunkId::compute(&index.to_be_bytes());
            let previous = select_nodes(SiteId(0), &before, &chunk);
            for node in select_nodes(SiteId(0), &after, &chunk) {
                assert!(node.index == 8 || previous.contains(&node));
                replica_counts[usize::from(node.index)] += 1;
            }
        }
        assert!(replica_counts.iter().all(|count| (900..1100).contains(count)), "{replica_counts:?}");
    }
}
