//! Which nodes hold a chunk.
//!
//! Each site ranks the chunk nodes of its map by rendezvous hashing. A node comes after all whose rack has been used less often. The
//! first three are the chunk's *homes*, and hold its replicas. The next three are its *spares*: they take a write for which the homes lack a
//! quorum, and hand the chunk over once all homes answer.
//!
//! A read with a stale map misses and then asks all nodes. Writes are fenced: see `fence`.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use pandofs_runtime::hash::mix_bits;
use pandofs_transport::{ChunkNodes, Membership, NodeId, NodeSet, REPLICA_COUNT, SiteId};

use crate::chunk::ChunkId;
use crate::replicas::QUORUM;

/// The homes and the spares.
const CANDIDATE_COUNT: usize = 2 * REPLICA_COUNT;

/// A node index and its rack number.
type Member = (u16, u16);

/// Changing this function moves stored chunks.
fn compute_weight(chunk: &ChunkId, node_index: u16) -> u64 {
    mix_bits(chunk.get_fingerprint().wrapping_add(u64::from(node_index).wrapping_mul(0x9e37_79b9_7f4a_7c15)))
}

/// Keeps at most `count` of `members`: each time the first of those whose rack has been used least.
fn select_apart(mut members: Vec<Member>, count: usize) -> Vec<Member> {
    for rank in 0..count.min(members.len()) {
        let count_uses = |index: &usize| members[..rank].iter().filter(|(_, rack)| *rack == members[*index].1).count();
        let unused = (rank..members.len()).find(|index| count_uses(index) == 0);
        let next = unused.or_else(|| (rank..members.len()).min_by_key(count_uses)).unwrap_or(rank);
        members[rank..=next].rotate_right(1);
    }
    members.truncate(count);
    members
}

fn rank_members(nodes: &NodeSet, chunk: &ChunkId, count: usize) -> Vec<Member> {
    let mut members = Vec::from_iter(nodes.list_with_racks());
    members.sort_by_cached_key(|&(index, _)| Reverse(compute_weight(chunk, index)));
    select_apart(members, count)
}

fn take_nodes(site: SiteId, members: &[Member]) -> [NodeId; REPLICA_COUNT] {
    std::array::from_fn(|rank| NodeId { site, index: members[rank].0 })
}

/// The homes of `chunk` at `site`, in rank order.
pub fn place_chunk(membership: &Membership, site: SiteId, chunk: &ChunkId) -> [NodeId; REPLICA_COUNT] {
    take_nodes(site, &rank_members(&membership.get_map(site).chunk_nodes.current, chunk, REPLICA_COUNT))
}

/// The nodes of `site` that take a write of `chunk`: its homes while a quorum of them `is_available`, and otherwise the
/// available homes and spares. Unavailable homes fill the remaining ranks.
pub fn select_write_nodes(
    membership: &Membership,
    site: SiteId,
    chunk: &ChunkId,
    is_available: impl Fn(NodeId) -> bool,
) -> [NodeId; REPLICA_COUNT] {
    let nodes = &membership.get_map(site).chunk_nodes.current;
    take_nodes(site, &select_available(nodes, chunk, |index| is_available(NodeId { site, index })))
}

fn select_available(nodes: &NodeSet, chunk: &ChunkId, is_available: impl Fn(u16) -> bool) -> Vec<Member> {
    let candidates = rank_members(nodes, chunk, CANDIDATE_COUNT);
    let (homes, spares) = candidates.split_at(REPLICA_COUNT);
    let (mut available, unavailable): (Vec<_>, Vec<_>) = homes.iter().partition(|(index, _)| is_available(*index));
    if available.len() >= QUORUM || spares.is_empty() {
        return candidates;
    }
    available.extend(spares.iter().filter(|(index, _)| is_available(*index)));
    [select_apart(available, REPLICA_COUNT), unavailable].concat()
}

/// The nodes of `site` other than its homes that can hold `chunk`: its homes before a change that is still in progress, and
/// then its present and former spares.
pub fn list_fallback_nodes(membership: &Membership, site: SiteId, chunk: &ChunkId) -> Vec<NodeId> {
    let (map, mut nodes) = (membership.get_map(site), Vec::new());
    let rankings = Vec::from_iter(map.chunk_nodes.list_sets().map(|set| rank_members(set, chunk, CANDIDATE_COUNT)));
    let homes = rankings.iter().flat_map(|members| &members[..REPLICA_COUNT]);
    for &(index, _) in homes.chain(rankings.iter().flat_map(|members| &members[REPLICA_COUNT..])) {
        if !nodes.contains(&NodeId { site, index }) {
            nodes.push(NodeId { site, index });
        }
    }
    nodes.split_off(REPLICA_COUNT)
}

/// The indexes of the homes and spares of `chunk` in all sets of `chunk_nodes`, starting with its first home.
pub fn list_candidates(chunk_nodes: &ChunkNodes, chunk: &ChunkId) -> Vec<u16> {
    let mut indexes = Vec::with_capacity(CANDIDATE_COUNT);
    for (index, _) in chunk_nodes.list_sets().flat_map(|set| rank_members(set, chunk, CANDIDATE_COUNT)) {
        if !indexes.contains(&index) {
            indexes.push(index);
        }
    }
    indexes
}

/// The nodes of `site` that are not removed.
pub fn list_members(membership: &Membership, site: SiteId) -> Vec<NodeId> {
    membership.get_map(site).list_members().map(|index| NodeId { site, index }).collect()
}

/// The nodes of `site` on which chunks are placed, or were before a change that is still in progress.
pub fn list_chunk_nodes(membership: &Membership, site: SiteId) -> BTreeSet<NodeId> {
    let chunk_nodes = &membership.get_map(site).chunk_nodes;
    chunk_nodes.list_sets().flat_map(|set| set.iter()).map(|&index| NodeId { site, index }).collect()
}

#[cfg(test)]
mod tests {
    use pandofs_transport::{Layout, SiteMap};

    use super::*;

    fn list_chunks() -> impl Iterator<Item = ChunkId> {
        (0..3000u32).map(|index| ChunkId::compute(&index.to_be_bytes()))
    }

    fn list_indexes(members: &[Member]) -> [u16; REPLICA_COUNT] {
        take_nodes(SiteId(0), members).map(|node| node.index)
    }

    /// Node `index` is in rack `index % rack_count`.
    fn create_set(node_count: u16, rack_count: u16) -> NodeSet {
        let mut map = SiteMap::create_initial(&Layout::create_uniform(&["a"], node_count, 1), SiteId(0));
        (0..)
            .zip(&mut map.nodes)
            .for_each(|(index, node): (u16, _)| node.rack = Some((index % rack_count).to_string()));
        NodeSet::new((0..node_count).collect(), &map.nodes)
    }

    #[test]
    fn placement_is_even_and_a_new_node_takes_only_its_share() {
        let [before, after] = [8, 9].map(|node_count| NodeSet::from_iter(0..node_count));
        let mut replica_counts = [0; 9];
        for chunk in list_chunks() {
            let previous = list_indexes(&rank_members(&before, &chunk, REPLICA_COUNT));
            for index in list_indexes(&rank_members(&after, &chunk, REPLICA_COUNT)) {
                assert!(index == 8 || previous.contains(&index));
                replica_counts[usize::from(index)] += 1;
            }
        }
        assert!(replica_counts.iter().all(|count| (900..1100).contains(count)), "{replica_counts:?}");
    }

    #[test]
    fn homes_without_racks_are_the_nodes_with_the_highest_weights() {
        for chunk in list_chunks() {
            let mut expected = Vec::from_iter(0..12);
            expected.sort_by_key(|&index| Reverse(compute_weight(&chunk, index)));
            assert_eq!(list_indexes(&rank_members(&NodeSet::from_iter(0..12), &chunk, REPLICA_COUNT)), expected[..3]);
        }
    }

    #[test]
    fn homes_are_in_three_racks_and_even() {
        for rack_count in [3, 4, 6] {
            let (nodes, mut replica_counts) = (create_set(12, rack_count), [0; 12]);
            for chunk in list_chunks() {
                let homes = list_indexes(&rank_members(&nodes, &chunk, REPLICA_COUNT));
                assert_eq!(BTreeSet::from(homes.map(|index| index % rack_count)).len(), REPLICA_COUNT);
                homes.into_iter().for_each(|index| replica_counts[usize::from(index)] += 1);
            }
            assert!(replica_counts.iter().all(|count| (650..850).contains(count)), "{replica_counts:?}");
        }
    }

    #[test]
    fn spares_replace_homes_only_if_those_lack_a_quorum_and_keep_the_racks_apart() {
        let nodes = create_set(12, 3);
        for chunk in list_chunks() {
            let homes = list_indexes(&rank_members(&nodes, &chunk, REPLICA_COUNT));
            let select = |dead: &[u16]| list_indexes(&select_available(&nodes, &chunk, |index| !dead.contains(&index)));
            assert_eq!(select(&homes[..1]), homes);
            let selected = select(&homes[..2]);
            assert!(selected[0] == homes[2] && !selected.contains(&homes[0]) && !selected.contains(&homes[1]));
            assert_eq!(BTreeSet::from(selected.map(|index| index % 3)).len(), REPLICA_COUNT);
        }
    }
}
