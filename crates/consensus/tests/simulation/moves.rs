//! The replacement of replicas. `Machine` checks the invariants at every callback and barrier.

use std::rc::Rc;

use pandofs_consensus::ConsensusOptions;
use pandofs_runtime_sim::{Simulation, select_seeds};
use pandofs_transport::{Placement, ReplicaMove, ShardId, SiteMap};

use crate::cluster::{Cluster, SHARD, create_tiny_options, from_millis, get_node_id};

impl Cluster<'_> {
    /// Proposes a change of the newest map on every node, of which only the topology leader accepts it.
    fn propose_placement(&self, shard: ShardId, change: impl FnOnce(&mut Placement)) {
        let mut map = SiteMap::clone(&self.get_map());
        map.version += 1;
        change(&mut map.placements[shard.to_index()]);
        for index in (0..self.storages.len()).filter(|&index| self.is_running(index)) {
            let _ = self.get_machine(index).consensus.propose_map(&map);
        }
    }

    async fn commit_placement(&self, change: impl FnOnce(&mut Placement)) {
        let version = self.get_map().version;
        self.propose_placement(SHARD, change);
        self.simulation.wait_until(from_millis(1000), || self.get_map().version > version).await;
    }

    /// Takes the next step of a move of `shard`, or starts a random one. Unlike the balancer, it promotes a learner
    /// that has not caught up, and replaces the leader. It only avoids the loss of two replicas' state at one time.
    pub fn advance_random_move(&self, shard: ShardId) {
        let generate = |limit: usize| self.simulation.generate_random_below(limit as u64);
        let (node_index, rank) = (generate(self.storages.len()) as u16, generate(3) as u8);
        self.propose_placement(shard, |placement| match placement.replica_move {
            None if placement.find_rank(node_index).is_none() => {
                placement.replica_move = Some(ReplicaMove::Learning { rank, node_index });
            }
            None => placement.leader_rank = rank,
            Some(ReplicaMove::Learning { .. }) if generate(8) == 0 => placement.replica_move = None,
            Some(learning @ ReplicaMove::Learning { node_index, .. }) => {
                let is_safe = |rank| rank == learning.get_rank() || self.is_voter(shard, placement, rank);
                if self.is_running(node_index.into()) && (0..3).all(is_safe) {
                    placement.promote_learner(self.get_status(node_index.into()).sessions[0]);
                }
            }
            Some(promoting) => {
                placement.replica_move.take_if(|_| {
                    self.is_voter(shard, &self.get_map().placements[shard.to_index()], promoting.get_rank())
                });
            }
        });
    }

    /// Makes node 3 a learner for rank 2 of [`SHARD`], and waits until it keeps up.
    async fn add_learner(&self) {
        let learning = ReplicaMove::Learning { rank: 2, node_index: 3 };
        self.commit_placement(|placement| placement.replica_move = Some(learning)).await;
        let is_ready = || self.get_group_status(0).ready_learner_index == Some(3);
        self.simulation.wait_until(from_millis(10_000), is_ready).await;
    }

    async fn complete_move(&self) {
        self.commit_placement(|placement| placement.promote_learner(self.get_status(3).sessions[0])).await;
        let is_admitted = || self.is_voter(SHARD, self.get_map().get_placement(SHARD), 2);
        self.simulation.wait_until(from_millis(5000), is_admitted).await;
        self.commit_placement(|placement| placement.replica_move = None).await;
    }

    fn has_replica(&self, index: usize) -> bool {
        self.get_status(index).groups.iter().any(|group| group.shard == SHARD)
    }
}

/// Four nodes, of which 0, 1 and 2 hold [`SHARD`], with more log than they retain.
async fn start_cluster(simulation: &Simulation) -> Cluster<'_> {
    let mut cluster = Cluster::new(simulation, 4, 1, create_tiny_options());
    cluster.start_stopped_nodes();
    cluster.check_convergence().await;
    cluster.run_load(1000, from_millis(3000)).await;
    cluster
}

#[test]
fn a_move_under_load_keeps_the_leader_and_drops_the_old_table() {
    Simulation::run(1, async |simulation| {
        let cluster = start_cluster(simulation).await;
        let term = cluster.get_group_status(0).term;
        cluster.load_bytes.set(200);
        cluster.add_learner().await;
        cluster.complete_move().await;
        cluster.load_bytes.set(0);
        cluster.check_convergence().await;
        assert_eq!((cluster.get_group_status(0).term, cluster.get_status(3).installed_snapshot_count), (term, 1));
        simulation.sleep(from_millis(500)).await;
        assert!(!cluster.has_replica(2) && cluster.get_machine(2).read_commands(SHARD).is_empty());
    });
}

#[test]
fn a_replaced_node_that_returns_forms_no_quorum() {
    for is_wiped in [false, true] {
        Simulation::run(2, async |simulation| {
            let mut cluster = start_cluster(simulation).await;
            cluster.kill_node(2);
            cluster.add_learner().await;
            cluster.commit_placement(|placement| placement.promote_learner(0)).await;
            simulation
                .wait_until(from_millis(5000), || cluster.is_voter(SHARD, cluster.get_map().get_placement(SHARD), 2))
                .await;
            cluster.commit_placement(|placement| placement.replica_move = None).await;
            cluster.commit_command(0, 8).await;
            simulation.sleep(from_millis(500)).await;

            [1, 3].into_iter().for_each(|index| cluster.kill_node(index));
            if is_wiped {
                cluster.wipe_node(2);
            }
            cluster.start_node(2);
            let command_count = cluster.get_command_count();
            cluster.run_load(8, from_millis(5000)).await;
            assert_eq!(cluster.get_command_count(), command_count);
            assert!(!cluster.has_replica(2) && cluster.get_machine(2).read_commands(SHARD).is_empty());
            cluster.start_stopped_nodes();
            cluster.check_convergence().await;
        });
    }
}

#[test]
fn an_old_disk_with_an_old_map_forms_no_quorum_with_a_replaced_node() {
    Simulation::run(8, async |simulation| {
        let mut cluster = start_cluster(simulation).await;
        cluster.kill_node(1);
        let old_storage = cluster.storages[1].create_copy();
        cluster.stop_node(2).await;
        cluster.start_node(1);
        cluster.commit_command(0, 8).await;
        cluster.add_learner().await;
        cluster.complete_move().await;

        [0, 3].into_iter().for_each(|index| cluster.kill_node(index));
        cluster.replace_storage(1, old_storage);
        (1..3).for_each(|index| cluster.start_node(index));
        let command_count = cluster.get_command_count();
        cluster.run_load(8, from_millis(5000)).await;
        assert_eq!(cluster.get_command_count(), command_count);
        cluster.start_stopped_nodes();
        cluster.check_convergence().await;
    });
}

#[test]
fn a_promotion_survives_the_loss_of_the_leader() {
    Simulation::run(3, async |simulation| {
        let mut cluster = start_cluster(simulation).await;
        cluster.add_learner().await;
        // Only the leader and the outgoing node have the last entries.
        [1, 3].into_iter().for_each(|index| simulation.isolate_node(get_node_id(index)));
        cluster.commit_command(0, 8).await;
        cluster.commit_placement(|placement| placement.promote_learner(cluster.get_status(3).sessions[0])).await;
        let map: Rc<SiteMap> = cluster.get_map();
        cluster.kill_node(0);
        cluster.publish_map(2, map);
        simulation.heal_network();

        let command_count = cluster.get_command_count();
        cluster.load_bytes.set(8);
        simulation.wait_until(from_millis(10_000), || cluster.get_command_count() > command_count).await;
    });
}

#[test]
fn a_promotion_survives_a_restart_of_the_successor_and_the_loss_of_a_disk() {
    Simulation::run(5, async |simulation| {
        let mut cluster = start_cluster(simulation).await;
        cluster.add_learner().await;
        cluster.commit_command(0, 8).await;
        simulation.sleep(from_millis(500)).await;
        let session = cluster.get_status(3).sessions[0];
        cluster.kill_node(3);
        cluster.commit_placement(|placement| placement.promote_learner(session)).await;
        cluster.wipe_node(1);
        cluster.start_node(1);
        cluster.start_node(3);
        cluster.check_convergence().await;
    });
}

/// Commits a command on nodes 0 and 2 alone, and stops all nodes. Node 0 then returns with a disk that lacks the command,
/// in a generation in which node 3 succeeds node 2. Of the three voters of that generation, none has the command.
async fn roll_back_during_promotion(cluster: &mut Cluster<'_>) {
    cluster.add_learner().await;
    cluster.commit_command(0, 8).await;
    cluster.simulation.sleep(from_millis(500)).await;
    let session = cluster.get_status(3).sessions[0];
    cluster.stop_node(1).await;
    [3, 0].into_iter().for_each(|index| cluster.kill_node(index));
    let old_storage = cluster.storages[0].create_copy();
    cluster.start_node(0);
    cluster.run_load(8, from_millis(3000)).await;
    cluster.simulation.sleep(from_millis(500)).await;
    cluster.commit_placement(|placement| placement.promote_learner(session)).await;
    [0, 2].into_iter().for_each(|index| cluster.kill_node(index));
    cluster.replace_storage(0, old_storage);
    for index in [0, 1, 3] {
        cluster.start_node(index);
        cluster.publish_map(index, cluster.get_map());
    }
}

#[test]
fn an_old_disk_forms_no_quorum_with_a_successor_that_is_not_admitted() {
    check_rollback_during_promotion(64 << 20);
}

#[test]
fn a_predecessor_that_has_trimmed_its_log_passes_on_a_snapshot() {
    check_rollback_during_promotion(8 << 10);
}

fn check_rollback_during_promotion(retained_log_bytes: u64) {
    Simulation::run(9, async |simulation| {
        let options = ConsensusOptions { retained_log_bytes, ..create_tiny_options() };
        let mut cluster = Cluster::new(simulation, 4, 1, options);
        cluster.start_stopped_nodes();
        cluster.check_convergence().await;
        roll_back_during_promotion(&mut cluster).await;
        let command_count = cluster.get_command_count();
        cluster.run_load(8, from_millis(5000)).await;
        assert_eq!(cluster.get_command_count(), command_count);
        assert_eq!(cluster.get_group_status(1).awaited_nodes, [2]);
        cluster.start_stopped_nodes();
        cluster.check_convergence().await;
    });
}

#[test]
fn restarted_replicas_copy_the_uncommitted_entries_of_a_predecessor() {
    Simulation::run(11, async |simulation| {
        let mut cluster = start_cluster(simulation).await;
        cluster.commit_placement(|placement| placement.leader_rank = 2).await;
        simulation.wait_until(from_millis(5000), || cluster.get_group_status(2).is_leading).await;
        // The successor is empty, so it cannot continue the trimmed log of its predecessor.
        cluster.kill_node(3);
        let learning = ReplicaMove::Learning { rank: 2, node_index: 3 };
        cluster.commit_placement(|placement| placement.replica_move = Some(learning)).await;
        simulation.sleep(from_millis(500)).await;
        (0..2).for_each(|index| cluster.kill_node(index));
        assert!(cluster.get_machine(2).propose_command(SHARD, 8));
        simulation.sleep(from_millis(100)).await;
        let mut map = SiteMap::clone(&cluster.get_map());
        map.version += 1;
        map.placements[SHARD.to_index()].promote_learner(0);
        cluster.publish_map(2, Rc::new(map.clone()));
        simulation.sleep(from_millis(100)).await;
        cluster.start_stopped_nodes();
        (0..4).for_each(|index| cluster.publish_map(index, Rc::new(map.clone())));
        cluster.check_convergence().await;
    });
}

#[test]
fn restarted_replicas_continue_without_a_predecessor_whose_loss_is_accepted() {
    Simulation::run(10, async |simulation| {
        let mut cluster = start_cluster(simulation).await;
        cluster.add_learner().await;
        cluster.kill_node(2);
        // Nodes 0 and 1 stop before they have stored that they can admit node 3.
        let mut map = SiteMap::clone(&cluster.get_map());
        map.version += 1;
        map.placements[SHARD.to_index()].promote_learner(cluster.get_status(3).sessions[0]);
        (0..2).for_each(|index| cluster.cut_power(index));
        cluster.start_node(0);
        cluster.start_node(1);
        [0, 1, 3].into_iter().for_each(|index| cluster.publish_map(index, Rc::new(map.clone())));
        simulation.sleep(from_millis(3000)).await;
        for index in 0..2 {
            assert_eq!(cluster.get_group_status(index).awaited_nodes, [2]);
            assert!(cluster.get_machine(index).consensus.accept_loss(2).contains(&SHARD));
        }
        let command_count = cluster.get_command_count();
        cluster.run_load(8, from_millis(3000)).await;
        assert!(cluster.get_command_count() > command_count && cluster.get_group_status(3).is_voter);
    });
}

#[test]
fn a_successor_that_was_declared_dead_is_admitted_after_the_loss_of_a_disk() {
    for wiped_index in [0, 1] {
        Simulation::run(6, async |simulation| {
            let mut cluster = start_cluster(simulation).await;
            cluster.add_learner().await;
            cluster.commit_command(0, 8).await;
            simulation.sleep(from_millis(500)).await;
            let session = cluster.get_status(3).sessions[0];
            cluster.kill_node(3);
            cluster.commit_placement(|placement| placement.promote_learner(session)).await;
            cluster.run_load(8, from_millis(1000)).await;
            // The balancer drops the predecessor, which leaves node 3 with a rank but without admission.
            cluster.commit_placement(|placement| placement.replica_move = None).await;
            simulation.wait_until(from_millis(5000), || !cluster.has_replica(2)).await;
            (0..3).for_each(|index| cluster.cut_power(index));
            cluster.wipe_node(wiped_index);
            cluster.start_stopped_nodes();
            cluster.check_convergence().await;
        });
    }
}

#[test]
fn a_successor_copies_the_entries_that_only_its_predecessor_still_has() {
    for restarts_predecessor in [false, true] {
        Simulation::run(7, async |simulation| {
            let options = ConsensusOptions { retained_log_bytes: 64 << 20, ..create_tiny_options() };
            let mut cluster = Cluster::new(simulation, 4, 1, options);
            cluster.start_stopped_nodes();
            cluster.check_convergence().await;
            cluster.add_learner().await;
            // Only the leader and the outgoing node have the last entries, which fill several segments.
            [1, 3].into_iter().for_each(|index| simulation.isolate_node(get_node_id(index)));
            for _ in 0..20 {
                cluster.commit_command(0, 2000).await;
            }
            cluster.commit_placement(|placement| placement.promote_learner(cluster.get_status(3).sessions[0])).await;
            (1..4).for_each(|index| cluster.publish_map(index, cluster.get_map()));
            simulation.sleep(from_millis(2000)).await;
            // The successor gets its target from its two peers, and then the one that has those entries loses them.
            simulation.heal_network();
            simulation.cut_link(get_node_id(0), get_node_id(1));
            simulation.isolate_node(get_node_id(2));
            let has_target = || cluster.get_group_status(3).awaited_nodes.is_empty();
            simulation.wait_until(from_millis(2000), has_target).await;
            cluster.wipe_node(0);
            assert!(!cluster.get_group_status(3).is_voter);
            if restarts_predecessor {
                cluster.cut_power(2);
            }
            simulation.heal_network();
            cluster.start_stopped_nodes();
            cluster.check_convergence().await;
        });
    }
}

#[test]
fn a_wiped_successor_does_not_rely_on_its_predecessor() {
    Simulation::run(4, async |simulation| {
        let mut cluster = start_cluster(simulation).await;
        cluster.add_learner().await;
        cluster.commit_placement(|placement| placement.promote_learner(cluster.get_status(3).sessions[0])).await;
        simulation.wait_until(from_millis(5000), || cluster.are_all_voters()).await;
        // Only the leader and the successor have the last entry.
        simulation.isolate_node(get_node_id(1));
        cluster.commit_command(0, 8).await;
        cluster.kill_node(0);
        cluster.wipe_node(3);
        cluster.start_node(3);
        simulation.heal_network();

        simulation.sleep(from_millis(10_000)).await;
        assert!([1, 3].into_iter().all(|index| !cluster.get_group_status(index).is_leading));
        cluster.start_node(0);
        cluster.check_convergence().await;
    });
}

#[test]
fn a_predecessor_passes_on_its_entries_once_the_loss_of_the_leader_is_accepted() {
    for (seed, indexes) in (0..).zip([[1, 2, 3], [3, 2, 1], [2, 1, 3]]) {
        Simulation::run(seed, async |simulation| {
            let mut cluster = start_cluster(simulation).await;
            cluster.add_learner().await;
            // Only the leader and the outgoing node have the last entries.
            [1, 3].into_iter().for_each(|index| simulation.isolate_node(get_node_id(index)));
            cluster.commit_command(0, 8).await;
            cluster.commit_placement(|placement| placement.promote_learner(cluster.get_status(3).sessions[0])).await;
            let (map, command_count) = (cluster.get_map(), cluster.get_command_count());
            (0..4).for_each(|index| cluster.cut_power(index));
            simulation.heal_network();
            for index in indexes {
                cluster.start_node(index);
                cluster.publish_map(index, map.clone());
            }
            for index in indexes.repeat(2) {
                simulation.sleep(from_millis(1500)).await;
                cluster.get_machine(index).consensus.accept_loss(0);
            }
            cluster.run_load(8, from_millis(3000)).await;
            assert!(cluster.get_command_count() > command_count, "{indexes:?}");
            cluster.start_node(0);
            cluster.check_convergence().await;
        });
    }
}

#[test]
fn a_learner_with_a_slow_disk_is_promoted_under_load() {
    Simulation::run(12, async |simulation| {
        let mut cluster = Cluster::new(simulation, 4, 1, ConsensusOptions::default());
        cluster.start_stopped_nodes();
        cluster.check_convergence().await;
        cluster.get_process(3).set_blocking_delay(from_millis(600));
        cluster.load_bytes.set(200);
        cluster.add_learner().await;
        cluster.complete_move().await;
    });
}

#[test]
fn an_outgoing_leader_hands_over_although_the_preferred_replica_cannot_lead() {
    Simulation::run(13, async |simulation| {
        let cluster = start_cluster(simulation).await;
        cluster.get_machine(1).consensus.resign_leaderships().await;
        let learning = Some(ReplicaMove::Learning { rank: 0, node_index: 3 });
        cluster.commit_placement(|placement| (placement.replica_move, placement.leader_rank) = (learning, 1)).await;
        let is_ready = || cluster.get_group_status(2).ready_learner_index == Some(3);
        simulation.wait_until(from_millis(10_000), is_ready).await;
    });
}

/// Follows the runbook for a node that still runs.
async fn stop_and_accept_loss(cluster: &mut Cluster<'_>, lost: usize) {
    cluster.stop_node(lost).await;
    for _ in 0..3 {
        for index in (0..cluster.storages.len()).filter(|&index| index != lost) {
            cluster.get_machine(index).consensus.accept_loss(lost as u16);
        }
        cluster.simulation.sleep(from_millis(1500)).await;
    }
    cluster.start_node(lost);
}

#[test]
fn two_restored_replicas_continue_once_the_loss_of_one_is_accepted() {
    let mut accepted_count = 0;
    for seed in select_seeds(0..40) {
        Simulation::run(seed, async |simulation| {
            let generate = |limit| simulation.generate_random_below(limit);
            let mut cluster = start_cluster(simulation).await;
            let mut replicas = [0, 1, 2];
            if generate(2) == 0 {
                cluster.add_learner().await;
                cluster.complete_move().await;
                replicas[2] = 3;
            }
            replicas.rotate_left(generate(3) as usize);
            replicas[..2].rotate_left(generate(2) as usize);
            let [first, second, intact] = replicas;
            let mut backups = Vec::new();
            for index in [first, second] {
                cluster.check_convergence().await;
                cluster.kill_node(index);
                backups.push((index, cluster.storages[index].create_copy()));
                cluster.start_node(index);
                cluster.run_load(100, from_millis(generate(2) * generate(3000))).await;
            }
            cluster.check_convergence().await;
            backups.into_iter().for_each(|(index, storage)| cluster.replace_storage(index, storage));
            if generate(2) == 0 {
                cluster.kill_node(intact);
            }
            replicas.rotate_left(generate(3) as usize);
            for index in replicas {
                simulation.sleep(from_millis(generate(2) * generate(2000))).await;
                if !cluster.is_running(index) {
                    cluster.start_node(index);
                }
            }
            simulation.sleep(from_millis(10_000)).await;
            if !replicas.iter().any(|&index| cluster.get_group_status(index).is_leading) {
                let awaited = [first, second, intact].map(|index| cluster.get_group_status(index).awaited_nodes);
                assert_eq!(awaited, [vec![second as u16], vec![first as u16], vec![]]);
                stop_and_accept_loss(&mut cluster, [first, second][generate(2) as usize]).await;
                accepted_count += 1;
            }
            let are_voters = || replicas.iter().all(|&index| cluster.get_group_status(index).is_voter);
            simulation.wait_until(from_millis(20_000), are_voters).await;
            let commands = cluster.history.borrow().commands[&SHARD].clone();
            let is_current = |&index| cluster.get_machine(index).read_commands(SHARD) == commands;
            simulation.wait_until(from_millis(5000), || replicas.iter().all(is_current)).await;
        });
    }
    assert!(accepted_count > 0, "no restore has needed a decision");
}
