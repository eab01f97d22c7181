//! Lagging followers, and empty, old and damaged disks.

use pandofs_consensus::{ConsensusError, ConsensusOptions};
use pandofs_runtime::disk::Disk;
use pandofs_runtime_sim::{LinkConditions, Simulation};

use crate::cluster::{Cluster, SHARD, Storage, create_tiny_options, from_millis, get_node_id};

#[test]
fn a_lagging_follower_catches_up_from_the_log_on_disk() {
    Simulation::run(1, async |simulation| {
        let options = ConsensusOptions { retained_log_bytes: 64 << 20, ..create_tiny_options() };
        let mut cluster = Cluster::start(simulation, options).await;
        cluster.cut_power(2);
        cluster.run_load(200, from_millis(10_000)).await;
        assert!(cluster.get_status(0).entry_bytes < 8 << 10);
        cluster.start_node(2);
        cluster.check_convergence().await;
        assert_eq!(cluster.get_status(2).installed_snapshot_count, 0);
        simulation.wait_until(from_millis(1000), || cluster.get_status(0).log_bytes < 64 << 10).await;
    });
}

/// The shard has no leader until the only running follower has the whole log.
#[test]
fn a_new_leader_reads_a_short_log_in_many_segments_at_once() {
    Simulation::run(1, async |simulation| {
        let options = ConsensusOptions { retained_log_bytes: 64 << 20, ..create_tiny_options() };
        let mut cluster = Cluster::start(simulation, options).await;
        cluster.get_process(2).pause();
        cluster.run_load(200, from_millis(5000)).await;
        cluster.kill_node(0);
        cluster.get_process(1).set_blocking_delay(from_millis(500));
        cluster.get_process(2).resume();
        simulation.wait_until(from_millis(4000), || cluster.get_group_status(1).is_leading).await;
    });
}

#[test]
fn a_damaged_retained_log_is_replaced_by_a_snapshot() {
    Simulation::run(1, async |simulation| {
        let options = ConsensusOptions { retained_log_bytes: 64 << 20, ..create_tiny_options() };
        let mut cluster = Cluster::start(simulation, options).await;
        cluster.cut_power(2);
        cluster.run_load(200, from_millis(10_000)).await;
        cluster.storages[0].disk.corrupt_byte("log-10", 50).unwrap();
        cluster.start_node(2);
        cluster.check_convergence().await;
        assert!(cluster.get_status(2).installed_snapshot_count > 0);
    });
}

#[test]
fn one_slow_snapshot_per_group_suffices_under_load() {
    Simulation::run(1, async |simulation| {
        let options = ConsensusOptions { retained_log_bytes: 128 << 10, ..create_tiny_options() };
        let mut cluster = Cluster::start(simulation, options).await;
        cluster.cut_power(2);
        cluster.load_bytes.set(400);
        simulation.sleep(from_millis(20_000)).await;
        simulation.set_lan_conditions(LinkConditions::with_delay(from_millis(15), from_millis(1)));
        cluster.start_node(2);
        simulation.wait_until(from_millis(30_000), || cluster.get_status(2).groups[2].is_leading).await;
        let target_index = cluster.get_group_status(0).last_index;
        simulation.wait_until(from_millis(10_000), || cluster.get_group_status(2).applied_index >= target_index).await;
        cluster.load_bytes.set(0);
        cluster.check_convergence().await;
        assert_eq!(cluster.get_status(2).installed_snapshot_count, 3);
    });
}

#[test]
fn a_follower_that_receives_a_snapshot_is_not_reported_as_a_voter() {
    Simulation::run(1, async |simulation| {
        let options = ConsensusOptions { snapshot_bytes_per_second: 64 << 10, ..create_tiny_options() };
        let cluster = Cluster::start(simulation, options).await;
        simulation.isolate_node(get_node_id(2));
        cluster.run_load(200, from_millis(10_000)).await;
        simulation.heal_network();
        simulation.wait_until(from_millis(5000), || cluster.get_group_status(2).last_index == 0).await;
        let commit_index = cluster.get_group_status(0).commit_index;
        simulation.wait_until(from_millis(60_000), || cluster.get_group_status(2).is_voter).await;
        let last_index = cluster.get_group_status(2).last_index;
        assert!(last_index >= commit_index, "a voter has {last_index} of {commit_index} committed entries");
        cluster.check_convergence().await;
    });
}

#[test]
fn a_snapshot_survives_a_power_loss_at_any_point() {
    for seed in 0..8 {
        Simulation::run(seed, async |simulation| {
            let options = ConsensusOptions { checkpoint_dirty_bytes: 16 << 10, ..create_tiny_options() };
            let mut cluster = Cluster::start(simulation, options).await;
            cluster.run_load(200, from_millis(1000)).await;
            cluster.cut_power(2);
            cluster.run_load(200, from_millis(5000)).await;
            for millis in (0..400).step_by(7) {
                cluster.start_node(2);
                simulation.sleep(from_millis(millis)).await;
                cluster.cut_power(2);
            }
            cluster.start_node(2);
            cluster.check_convergence().await;
        });
    }
}

#[test]
fn a_follower_that_needs_a_snapshot_restores_the_quorum() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::start(simulation, create_tiny_options()).await;
        cluster.cut_power(2);
        cluster.run_load(200, from_millis(10_000)).await;
        cluster.stop_node(0).await;
        simulation.sleep(from_millis(3000)).await;
        cluster.start_node(2);
        cluster.commit_command(1, 100).await;
        assert!(cluster.get_status(2).installed_snapshot_count > 0);
    });
}

#[test]
fn a_new_group_waits_for_all_three_replicas() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::new(simulation, 3, 2, ConsensusOptions::default());
        cluster.start_node(0);
        cluster.start_node(1);
        simulation.sleep(from_millis(10_000)).await;
        assert!(cluster.history.borrow().last_terms.is_empty());
        cluster.start_node(2);
        cluster.check_convergence().await;
    });
}

/// Commits a command on nodes 0 and 1 only, and gives node 1 the storage `lost`, which lacks that command.
async fn lose_acknowledged_command(cluster: &mut Cluster<'_>, lost: Storage) {
    cluster.simulation.isolate_node(get_node_id(2));
    cluster.commit_command(0, 100).await;
    cluster.replace_storage(1, lost);
}

#[test]
fn an_empty_disk_does_not_vote_for_a_lagging_replica() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
        lose_acknowledged_command(&mut cluster, Storage::create_empty(simulation)).await;
        cluster.cut_power(0);
        simulation.heal_network();
        let count = cluster.get_command_count();
        for _ in 0..3 {
            cluster.start_node(1);
            simulation.sleep(from_millis(5000)).await;
            assert!(!cluster.get_group_status(1).is_voter && !cluster.get_group_status(2).is_leading);
            cluster.cut_power(1);
        }
        assert_eq!(cluster.get_command_count(), count);
        cluster.start_stopped_nodes();
        cluster.check_convergence().await;
    });
}

#[test]
fn an_empty_disk_does_not_support_a_deposed_leader() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
        cluster.get_process(0).pause();
        simulation.isolate_node(get_node_id(0));
        cluster.commit_command(1, 100).await;
        cluster.wipe_node(2);
        simulation.heal_network();
        simulation.isolate_node(get_node_id(1));
        cluster.start_node(2);
        cluster.get_process(0).resume();
        let count = cluster.get_command_count();
        assert!(cluster.get_machine(0).propose_command(SHARD, 100));
        assert!(!cluster.get_machine(0).check_barrier(SHARD).await);
        simulation.sleep(from_millis(5000)).await;
        assert_eq!(cluster.get_command_count(), count);
        simulation.heal_network();
        cluster.check_convergence().await;
    });
}

#[test]
fn a_leader_forgets_the_acknowledgements_of_a_wiped_follower() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
        // The entry is durable only on node 1, and the leader knows it.
        cluster.get_process(0).set_blocking_delay(from_millis(300));
        cluster.get_process(2).set_blocking_delay(from_millis(1_000_000_000));
        let (term, count) = (cluster.get_group_status(0).term, cluster.get_command_count());
        assert!(cluster.get_machine(0).propose_command(SHARD, 100));
        simulation.sleep(from_millis(5)).await;
        cluster.wipe_node(1);
        cluster.start_node(1);
        cluster.get_process(1).set_blocking_delay(from_millis(1_000_000_000));
        simulation.sleep(from_millis(1000)).await;
        assert_eq!((cluster.get_group_status(0).term, cluster.get_command_count()), (term, count));
    });
}

#[test]
fn each_node_in_turn_is_rebuilt_from_an_empty_disk_under_load() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::start(simulation, create_tiny_options()).await;
        cluster.load_bytes.set(200);
        for index in [0, 1, 2, 0] {
            simulation.sleep(from_millis(2000)).await;
            cluster.wipe_node(index);
            cluster.start_node(index);
            simulation.wait_until(from_millis(10_000), || cluster.are_all_voters()).await;
        }
        cluster.load_bytes.set(0);
        cluster.check_convergence().await;
    });
}

#[test]
fn an_old_disk_is_detected_and_stays_out_of_elections_across_restarts() {
    for restart_leader in [false, true] {
        Simulation::run(1, async |simulation| {
            let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
            let old_storage = cluster.storages[1].create_copy();
            lose_acknowledged_command(&mut cluster, old_storage).await;
            if restart_leader {
                simulation.sleep(from_millis(200)).await;
                cluster.cut_power(0);
                cluster.start_node(0);
            }
            cluster.start_node(1);
            simulation.sleep(from_millis(1000)).await;
            assert!(!cluster.get_group_status(1).is_voter);

            cluster.cut_power(0);
            cluster.cut_power(1);
            cluster.start_node(1);
            simulation.heal_network();
            let count = cluster.get_command_count();
            simulation.sleep(from_millis(5000)).await;
            assert_eq!(cluster.get_command_count(), count);
            cluster.start_node(0);
            cluster.check_convergence().await;
        });
    }
}

#[test]
fn a_power_loss_is_not_mistaken_for_an_old_disk() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::start(simulation, create_tiny_options()).await;
        cluster.load_bytes.set(200);
        for _ in 0..50 {
            // Without node 2, a revoked admission would be permanent.
            cluster.stop_node(2).await;
            simulation.sleep(from_millis(simulation.generate_random_below(1500))).await;
            assert!((0..2).all(|index| cluster.get_group_status(index).is_voter));
            let index = simulation.generate_random_below(2) as usize;
            cluster.cut_power(index);
            cluster.start_node(index);
            // Two restarted replicas would wait for node 2 as well.
            let is_verified = || cluster.get_status(index).groups.iter().all(|group| group.is_voter);
            simulation.wait_until(from_millis(1000), is_verified).await;
            cluster.start_node(2);
            simulation.wait_until(from_millis(10_000), || cluster.are_all_voters()).await;
        }
    });
}

#[test]
fn a_database_that_is_older_than_the_trimmed_log_is_refused() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::start(simulation, create_tiny_options()).await;
        let old_storage = cluster.storages[1].create_copy();
        cluster.run_load(200, from_millis(3000)).await;
        cluster.kill_node(1);
        cluster.storages[1].engine = old_storage.engine;
        assert!(matches!(cluster.try_start_node(1), Err(ConsensusError::Damaged(_))));
    });
}

#[test]
fn an_idle_node_writes_one_checkpoint_and_keeps_one_log_file() {
    Simulation::run(1, async |simulation| {
        let options = ConsensusOptions { segment_bytes: 64 << 10, ..ConsensusOptions::default() };
        let mut cluster = Cluster::start(simulation, options).await;
        for _ in 0..40 {
            cluster.commit_command(0, 100 << 10).await;
        }
        let count_files = |index: usize| cluster.storages[index].disk.list_files().unwrap().len();
        assert!(count_files(0) >= 10, "{} log files", count_files(0));
        simulation.sleep(from_millis(60_000)).await;
        for index in 0..3 {
            assert_eq!((count_files(index), cluster.get_status(index).checkpoint_count), (1, 1));
        }
        (0..3).for_each(|index| cluster.cut_power(index));
        cluster.start_stopped_nodes();
        cluster.check_convergence().await;
        assert!(cluster.get_command_count() >= 40);
    });
}

#[test]
fn a_replica_that_was_answered_by_an_empty_peer_votes_once_that_peer_has_recovered() {
    for seed in 0..5 {
        Simulation::run(seed, async |simulation| {
            let options = ConsensusOptions { snapshot_bytes_per_second: 1 << 20, ..create_tiny_options() };
            let mut cluster = Cluster::start(simulation, options).await;
            cluster.run_load(1000, from_millis(3000)).await;
            cluster.check_convergence().await;
            (1..3).for_each(|index| cluster.wipe_node(index));
            cluster.start_stopped_nodes();
            simulation
                .wait_until(from_millis(500), || (1..3).all(|index| cluster.get_group_status(index).term > 0))
                .await;
            simulation.cut_link(get_node_id(0), get_node_id(2));
            simulation.wait_until(from_millis(10_000), || cluster.get_group_status(1).is_voter).await;
            assert!(!cluster.get_group_status(2).is_voter);

            cluster.cut_power(0);
            let command_count = cluster.get_command_count();
            cluster.commit_command(1, 100).await;
            assert!(cluster.get_machine(1).get_command_count(SHARD) > Some(command_count));
        });
    }
}

#[test]
fn a_follower_with_a_blocked_disk_retains_no_more_log_than_a_dead_one() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::start(simulation, create_tiny_options()).await;
        cluster.get_process(2).set_blocking_delay(from_millis(1_000_000_000));
        cluster.run_load(200, from_millis(10_000)).await;
        simulation.wait_until(from_millis(40_000), || cluster.get_status(0).log_bytes < 128 << 10).await;
        cluster.cut_power(2);
        cluster.start_node(2);
        cluster.check_convergence().await;
    });
}

#[test]
fn a_leader_whose_checkpoint_blocks_hands_over_before_its_write_buffer_is_full() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, create_tiny_options()).await;
        cluster.engine_runtimes[&0].hold_jobs();
        cluster.commit_command(0, 80 << 10).await;
        simulation.sleep(from_millis(10_000)).await;
        assert!((1..3).any(|index| cluster.get_group_status(index).is_leading));
        cluster.engine_runtimes[&0].release_jobs();
        cluster.check_convergence().await;
    });
}

#[test]
fn a_follower_that_was_briefly_behind_needs_no_snapshot_after_a_failover() {
    for seed in 0..5 {
        Simulation::run(seed, async |simulation| {
            let mut cluster = Cluster::start(simulation, create_tiny_options()).await;
            let leader = (0..3).find(|&index| cluster.get_group_status(index).is_leading).unwrap();
            let follower = (leader + 1) % 3;
            simulation.isolate_node(get_node_id(follower));
            cluster.run_load(2000, from_millis(400)).await;
            cluster.kill_node(leader);
            simulation.heal_network();
            cluster.run_load(100, from_millis(3000)).await;
            assert_eq!(cluster.get_status(follower).installed_snapshot_count, 0);
        });
    }
}
