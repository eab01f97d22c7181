//! The planner and the requested changes, on synthetic maps and node statuses.

use pandofs_consensus::{ConsensusStatus, GroupStatus, ReplicaLoad};
use pandofs_transport::{Layout, NodeAddresses, Placement, ReplicaMove};

use super::planner::find_move_source;
use super::*;

/// The topology shard has weight 4, so all shards weigh 24.
fn create_layout(node_count: u16) -> Layout {
    Layout::create_uniform(&["a"], node_count, 20)
}

fn create_map(node_count: u16) -> SiteMap {
    SiteMap::create_initial(&create_layout(node_count), SiteId(0))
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
            awaited_nodes: Vec::new(),
            lagging_nodes: Vec::new(),
            can_admit_successor: true,
            generation: placement.get_generation(),
            ready_learner_index: placement
                .replica_move
                .map(ReplicaMove::get_extra_node)
                .filter(|_| placement.list_voters()[0] == node_index),
            last_index: 0,
            commit_index: 0,
            applied_index: 0,
            load: ReplicaLoad::default(),
        })
    });
    let status = ConsensusStatus { groups: groups.collect(), sessions: vec![0], ..ConsensusStatus::default() };
    Observation {
        status: (!is_dead).then_some(status),
        rack: None,
        is_disk_failing: false,
        has_timed_out: is_dead,
        was_recently_full: false,
        is_slow: false,
    }
}

/// The moves that replace a replica on one of `sources`.
fn count_moves_from(map: &SiteMap, sources: &[u16]) -> usize {
    map.placements.iter().filter_map(find_move_source).filter(|source| sources.contains(source)).count()
}

fn has_predecessor(placement: &Placement) -> bool {
    matches!(placement.replica_move, Some(ReplicaMove::Promoting { .. }))
}

fn run_until_stable(mut map: SiteMap, dead_indexes: &[u16]) -> SiteMap {
    for _ in 0..1000 {
        let observe = |index| observe_node(&map, index, dead_indexes.contains(&index));
        let mut planned =
            plan_map(&create_layout(3), &map, &Vec::from_iter((0..map.nodes.len() as u16).map(observe)), 2);
        assert!(planned.count_moves() - count_moves_from(&planned, dead_indexes) <= 2);
        planned.nodes.iter_mut().for_each(|node| node.chunk_epoch = planned.chunk_nodes.epoch);
        if planned == map {
            return map;
        }
        map = planned;
    }
    panic!("the map does not become stable: {map:?}");
}

fn sum_weights(map: &SiteMap, is_included: impl Fn(&Placement) -> bool) -> usize {
    let layout = create_layout(3);
    let shards = layout.list_shards().filter(|&shard| is_included(map.get_placement(shard)));
    shards.map(|shard| layout.get_shard_weight(shard)).sum()
}

fn compute_loads(map: &SiteMap) -> Vec<usize> {
    (0..map.nodes.len() as u16)
        .map(|index| sum_weights(map, |placement| placement.find_rank(index).is_some()))
        .collect()
}

#[test]
fn an_initial_map_is_even_and_a_large_site_reserves_nodes_for_the_topology_shard() {
    for node_count in 3..40 {
        let map = create_map(node_count);
        let replicas = |map: &SiteMap| Vec::from_iter(map.placements.iter().map(|placement| placement.replicas));
        assert_eq!(replicas(&run_until_stable(map.clone(), &[])), replicas(&map), "{node_count} nodes");
        let has_reserved_nodes = (0..3).all(|index| map.count_replicas(index) == 1);
        assert!(has_reserved_nodes || node_count < 18, "{node_count} nodes");
        let loads = &compute_loads(&map)[if has_reserved_nodes { 3 } else { 0 }..];
        assert!(loads.iter().max().unwrap() - loads.iter().min().unwrap() <= 1, "{loads:?}");
    }
}

#[test]
fn no_node_leads_two_shards_while_another_leads_none() {
    for data_shard_count in [17, 29, 37, 97] {
        let layout = Layout::create_uniform(&["a"], data_shard_count + 3, data_shard_count);
        let mut map = SiteMap::create_initial(&layout, SiteId(0));
        for _ in 0..20 {
            let observations = Vec::from_iter(map.list_members().map(|index| observe_node(&map, index, false)));
            map = plan_map(&layout, &map, &observations, 2);
        }
        let mut leaders = Vec::from_iter(map.placements[1..].iter().map(|placement| placement.list_voters()[0]));
        leaders.sort_unstable();
        assert_eq!(leaders, Vec::from_iter(3..data_shard_count + 3));
    }
}

#[test]
fn added_nodes_receive_their_share_of_replicas_and_leaders() {
    let map = (3..6).fold(create_map(3), |map, index| apply_change(&map, &create_addition(index), None).unwrap());
    let map = run_until_stable(map, &[]);
    assert_eq!(compute_loads(&map), [12; 6]);
    for index in 0..6 {
        let leader_load = sum_weights(&map, |placement| placement.list_voters()[0] == index);
        assert!((3..=5).contains(&leader_load), "node {index} leads shards of weight {leader_load}");
    }
    assert_eq!((&map.chunk_nodes.current[..], map.is_settled()), (&[0, 1, 2, 3, 4, 5][..], true));
}

#[test]
fn a_dead_node_is_emptied_only_if_there_is_a_spare() {
    let map = run_until_stable(create_map(3), &[1]);
    assert_eq!((compute_loads(&map), map.nodes[1].state), (vec![24; 3], NodeState::Dead));
    assert!(map.placements.iter().all(|placement| placement.list_voters()[0] != 1));

    let map = run_until_stable(apply_change(&map, &create_addition(3), None).unwrap(), &[1]);
    assert!(map.is_vacant(1));
    assert_eq!(compute_loads(&run_until_stable(map, &[])), [18; 4]);
}

#[test]
fn a_predecessor_is_kept_until_each_peer_can_admit_its_dead_successor() {
    let mut map = create_map(4);
    map.placements[0].replica_move = Some(ReplicaMove::Learning { rank: 2, node_index: 3 });
    map.placements[0].promote_learner(0);
    for can_admit_successor in [false, true] {
        let mut observations = Vec::from_iter((0..4).map(|index| observe_node(&map, index, index == 3)));
        observations[1].status.as_mut().unwrap().groups[0].can_admit_successor = can_admit_successor;
        let planned = plan_map(&create_layout(4), &map, &observations, 0);
        assert_eq!(has_predecessor(&planned.placements[0]), !can_admit_successor);
    }
}

#[test]
fn the_promotion_of_a_silent_draining_successor_ends_before_its_timeout() {
    for (state, is_silent, can_admit_successor, expected_count) in [
        (NodeState::Active, true, true, 1),
        (NodeState::Draining, false, true, 1),
        (NodeState::Draining, true, false, 1),
        (NodeState::Draining, true, true, 0),
    ] {
        let mut map = create_map(4);
        map.placements[0].replica_move = Some(ReplicaMove::Learning { rank: 2, node_index: 3 });
        map.placements[0].promote_learner(0);
        map.nodes[3].state = state;
        let mut observations = Vec::from_iter((0..4).map(|index| observe_node(&map, index, false)));
        observations[1].status.as_mut().unwrap().groups[0].can_admit_successor = can_admit_successor;
        observations[3].status.as_mut().unwrap().groups[0].is_voter = false;
        observations[3].status.take_if(|_| is_silent);
        let planned = plan_map(&create_layout(4), &map, &observations, 0);
        let promotion_count = planned.placements.iter().filter(|placement| has_predecessor(placement)).count();
        assert_eq!(promotion_count, expected_count, "state={state:?} is_silent={is_silent}");
    }
}

#[test]
fn a_move_leaves_a_learner_whose_disk_is_full_or_failing() {
    for is_disk_full in [false, true] {
        let map = (3..5).fold(create_map(3), |map, index| apply_change(&map, &create_addition(index), None).unwrap());
        let observe_nodes = |map: &SiteMap| Vec::from_iter((0..5).map(|index| observe_node(map, index, index == 1)));
        let map = plan_map(&create_layout(3), &map, &observe_nodes(&map), 1);
        assert!([3, 4].iter().all(|&index| map.count_replicas(index) > 0));
        let mut observations = observe_nodes(&map);
        observations[3].is_disk_failing = !is_disk_full;
        observations[3].status.as_mut().unwrap().is_disk_full = is_disk_full;
        let map = plan_map(&create_layout(3), &map, &observations, 1);
        assert_eq!([3, 4].map(|index| map.count_replicas(index)), [0, map.placements.len()]);
    }
}

#[test]
fn a_leader_is_replaced_only_if_no_other_replica_can_lead() {
    for full_count in 0..3 {
        let mut map = create_map(4);
        let placement = &mut map.placements[0];
        placement.replica_move = Some(ReplicaMove::Learning { rank: placement.leader_rank, node_index: 3 });
        let followers = placement.list_voters().into_iter().skip(1);
        let mut observations = Vec::from_iter((0..4).map(|index| observe_node(&map, index, false)));
        for index in followers.take(full_count) {
            observations[usize::from(index)].status.as_mut().unwrap().is_disk_full = true;
        }
        let planned = plan_map(&create_layout(4), &map, &observations, 0);
        assert_eq!(planned.placements[0].get_generation() > 0, full_count == 2);
    }
}

#[test]
fn a_shard_with_two_full_disks_leaves_one_although_the_loads_are_even() {
    let map = create_map(4);
    let mut observations = Vec::from_iter((0..4).map(|index| observe_node(&map, index, false)));
    for full_index in 0..2 {
        observations[full_index].status.as_mut().unwrap().is_disk_full = true;
        let planned = plan_map(&create_layout(4), &map, &observations, usize::MAX);
        for placement in &planned.placements {
            let source = placement.replica_move.map(|each| placement.replicas[each.get_rank()].node_index);
            let is_out_of_space = full_index == 1 && (0..2).all(|index| placement.find_rank(index).is_some());
            assert_eq!(source.map(|index| index < 2), is_out_of_space.then_some(true));
        }
    }
}

/// A map of nine nodes in which shard 1 moves rank 0, and the nodes of that shard: by rank, then the learner.
fn create_map_with_move() -> (SiteMap, Vec<u16>) {
    let mut map = create_map(9);
    let node_index = (0..9).find(|&index| map.placements[1].find_rank(index).is_none()).unwrap();
    map.placements[1].replica_move = Some(ReplicaMove::Learning { rank: 0, node_index });
    let nodes = Vec::from_iter(map.placements[1].list_nodes());
    (map, nodes)
}

#[test]
fn every_rebuild_starts_beside_a_move_that_is_stuck() {
    let (map, nodes) = create_map_with_move();
    let other_index = (0..9).find(|index| !nodes.contains(index)).unwrap();
    let fill_disk: fn(&mut Observation) = |observation| observation.status.as_mut().unwrap().is_disk_full = true;
    let fail_disk: fn(&mut Observation) = |observation| observation.is_disk_failing = true;
    let revoke_vote: fn(&mut Observation) = |observation| {
        let groups = &mut observation.status.as_mut().unwrap().groups;
        groups.iter_mut().find(|group| group.shard == ShardId(1)).unwrap().is_voter = false;
    };
    for (dead_index, impaired_indexes) in [(nodes[0], &nodes[1..2]), (other_index, &nodes[..2])] {
        for impair_node in [fill_disk, fail_disk, revoke_vote] {
            let mut observations = Vec::from_iter((0..9).map(|index| observe_node(&map, index, index == dead_index)));
            impaired_indexes.iter().for_each(|&index| impair_node(&mut observations[usize::from(index)]));
            let planned = plan_map(&create_layout(9), &map, &observations, 1);
            assert_eq!(count_moves_from(&planned, &[dead_index]), map.count_replicas(dead_index));
        }
    }
}

#[test]
fn moves_that_balance_load_stay_limited_beside_rebuilds_and_bad_disks() {
    let map = (6..12).fold(create_map(6), |map, index| apply_change(&map, &create_addition(index), None).unwrap());
    let mut observations = Vec::from_iter((0..12).map(|index| observe_node(&map, index, index == 0)));
    observations[3].is_disk_failing = true;
    for max_move_count in 0..3 {
        let planned = plan_map(&create_layout(6), &map, &observations, max_move_count);
        assert_eq!(count_moves_from(&planned, &[0]), map.count_replicas(0));
        assert_eq!(planned.count_moves(), map.count_replicas(0) + max_move_count);
    }
}

#[test]
fn a_move_is_cancelled_for_the_rebuild_of_a_silent_draining_voter() {
    for (state, is_silent, is_source_dead, expected_rank) in [
        (NodeState::Active, true, false, 0),
        (NodeState::Draining, false, false, 0),
        (NodeState::Draining, true, true, 0),
        (NodeState::Draining, true, false, 1),
    ] {
        let (mut map, nodes) = create_map_with_move();
        map.nodes[usize::from(nodes[1])].state = state;
        let mut observations =
            Vec::from_iter((0..9).map(|index| observe_node(&map, index, is_source_dead && index == nodes[0])));
        observations[usize::from(nodes[1])].status.take_if(|_| is_silent);
        let planned = plan_map(&create_layout(9), &map, &observations, usize::MAX);
        let rank = planned.placements[1].replica_move.map(ReplicaMove::get_rank);
        assert_eq!(rank, Some(expected_rank), "state={state:?} is_silent={is_silent} is_source_dead={is_source_dead}");
    }
}

#[test]
fn a_recently_full_node_receives_a_rebuilt_replica_but_none_for_an_even_load() {
    let map = apply_change(&create_map(3), &create_addition(3), None).unwrap();
    for is_node_dead in [false, true] {
        let mut observations =
            Vec::from_iter((0..4).map(|index| observe_node(&map, index, is_node_dead && index == 1)));
        observations[3].was_recently_full = true;
        let expected_count = if is_node_dead { map.count_replicas(1) } else { 0 };
        assert_eq!(plan_map(&create_layout(3), &map, &observations, 1).count_moves(), expected_count);
    }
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

fn create_map_with_racks(node_count: u16, rack_size: u16) -> SiteMap {
    let mut map = create_map(node_count);
    (0..).zip(&mut map.nodes).for_each(|(index, node): (u16, _)| node.rack = Some((index / rack_size).to_string()));
    map
}

#[test]
fn replicas_move_to_different_racks_and_return_there_after_a_rebuild() {
    for (node_count, rack_size) in [(6, 2), (7, 3), (9, 3), (12, 3), (40, 10)] {
        let initial = create_map_with_racks(node_count, rack_size);
        assert!(initial.count_rack_dependent_shards() > 0);
        let map = run_until_stable(initial, &[]);
        assert_eq!(map.count_rack_dependent_shards(), 0, "{node_count} nodes");
        assert_eq!(run_until_stable(map.clone(), &[0]).count_rack_dependent_shards(), 0, "{node_count} nodes");

        let rack = Vec::from_iter(0..rack_size);
        let rebuilt = run_until_stable(map, &rack);
        assert!(rack.iter().all(|&index| rebuilt.is_vacant(index)), "{node_count} nodes");
        assert_eq!(run_until_stable(rebuilt, &[]).count_rack_dependent_shards(), 0, "{node_count} nodes");
    }
}

#[test]
fn a_slow_node_leads_nothing_after_one_round() {
    for (node_count, slow_index) in [(3, 1), (23, 7)] {
        let (layout, map) = (create_layout(node_count), run_until_stable(create_map(node_count), &[]));
        let plan = |map: &SiteMap| {
            let observe = |index| Observation { is_slow: index == slow_index, ..observe_node(map, index, false) };
            plan_map(&layout, map, &Vec::from_iter((0..node_count).map(observe)), 2)
        };
        let is_leading = |map: &SiteMap| map.placements.iter().any(|each| each.list_voters()[0] == slow_index);
        let planned = plan(&map);
        assert!(is_leading(&map) && !is_leading(&planned));
        assert_eq!(plan(&planned), planned);
    }
}
