use pandofs_consensus::{ConsensusStatus, GroupStatus};
use pandofs_transport::{Layout, NodeAddresses, ReplicaMove};

use super::*;

fn create_map(node_count: u16) -> SiteMap {
    SiteMap::create_initial(&Layout::create_uniform(&["a"], node_count, 23), SiteId(0))
}

fn create_addition(node_index: u16) -> MapChange {
    let addresses = NodeAddresses { metadata: "host:1".into(), data: "host:2".into() };
    MapChange::AddNode { node_index, name: format!("a-{node_index}"), addresses }
}

/// A node that has done everything that `map` asks of it.
fn observe_node(map: &SiteMap, node_index: u16, is_dead: bool) -> Observation {
    let groups = (0..).map(ShardId).zip(&map.placements).filter_map(|(shard, placement)| {
        Some(GroupStatus {
            shard,
            term: 1,
            leader_index: None,
            is_leading: false,
            is_voter: placement.find_rank(node_index)? < placement.replicas.len(),
            generation: placement.get_generation(),
            ready_learner_index: placement
                .replica_move
                .map(ReplicaMove::get_extra_node)
                .filter(|_| placement.list_voters()[0] == node_index),
            last_index: 0,
            commit_index: 0,
            applied_index: 0,
        })
    });
    let status = ConsensusStatus { groups: groups.collect(), ..ConsensusStatus::default() };
    Observation { status: (!is_dead).then_some(status), has_timed_out: is_dead }
}

fn run_until_stable(mut map: SiteMap, dead_indexes: &[u16]) -> SiteMap {
    for _ in 0..1000 {
        let observe = |index| observe_node(&map, index, dead_indexes.contains(&index));
        let mut planned = plan_map(&map, &Vec::from_iter((0..map.nodes.len() as u16).map(observe)), 2);
        assert!(planned.count_moves() <= 2);
        planned.nodes.iter_mut().for_each(|node| node.chunk_epoch = planned.chunk_nodes.epoch);
        if planned == map {
            return map;
        }
        map = planned;
    }
    panic!("the map does not become stable: {map:?}");
}

fn count_replicas(map: &SiteMap) -> Vec<usize> {
    (0..map.nodes.len() as u16).map(|index| map.count_replicas(index)).collect()
}

#[test]
fn an_initial_map_changes_only_if_it_is_uneven() {
    for node_count in 3..40 {
        let map = run_until_stable(create_map(node_count), &[]);
        let counts = count_replicas(&map);
        assert!(counts.iter().max().unwrap() - counts.iter().min().unwrap() <= 1, "{counts:?}");
        assert!(24 % node_count != 0 || map == create_map(node_count), "{node_count} nodes");
    }
}

#[test]
fn added_nodes_receive_their_share_of_replicas_and_leaders() {
    let map = (3..6).fold(create_map(3), |map, index| apply_change(&map, &create_addition(index), None).unwrap());
    let map = run_until_stable(map, &[]);
    assert_eq!(count_replicas(&map), [12; 6]);
    for index in 0..6 {
        let leader_count = map.placements.iter().filter(|placement| placement.list_voters()[0] == index).count();
        assert!((3..=5).contains(&leader_count), "node {index} leads {leader_count} shards");
    }
    assert_eq!((&map.chunk_nodes.current[..], map.is_settled()), (&[0, 1, 2, 3, 4, 5][..], true));
}

#[test]
fn a_dead_node_is_emptied_only_if_there_is_a_spare() {
    let map = run_until_stable(create_map(3), &[1]);
    assert_eq!((count_replicas(&map), map.nodes[1].state), (vec![24; 3], NodeState::Dead));
    assert!(map.placements.iter().all(|placement| placement.list_voters()[0] != 1));

    let map = run_until_stable(apply_change(&map, &create_addition(3), None).unwrap(), &[1]);
    assert!(map.is_vacant(1));
    assert_eq!(count_replicas(&run_until_stable(map, &[])), [18; 4]);
}

#[test]
fn unsafe_changes_are_refused() {
    let assert_refused = |map: &SiteMap, change, expected: &str| {
        let message = apply_change(map, &change, None).unwrap_err();
        assert!(message.contains(expected), "{message}");
    };
    let (drain, remove) = (MapChange::DrainNode { node_index: 0 }, MapChange::RemoveNode { node_index: 0 });
    assert_refused(&create_map(3), drain.clone(), "add a node first");
    assert_refused(&create_map(3), create_addition(4), "current cluster file");
    assert_refused(&create_map(3), MapChange::DrainNode { node_index: 9 }, "not registered");
    let map = apply_change(&create_map(4), &drain, None).unwrap();
    assert_refused(&map, remove.clone(), "drain it first");
    let map = apply_change(&run_until_stable(map, &[]), &remove, None).unwrap();
    assert_refused(&map, create_addition(0), "never reused");
    assert!(run_until_stable(map, &[]).is_vacant(0));
}
