//! Commits, elections, barriers and resource bounds. All durations are in virtual time.

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::join_all;
use pandofs_consensus::{ConsensusOptions, NotLeader};
use pandofs_runtime_sim::Simulation;
use pandofs_transport::{CallError, Service};

use crate::cluster::{Cluster, SHARD, create_tiny_options, from_millis, get_node_id};

#[test]
fn new_and_restarted_sites_elect_before_the_election_timeout() {
    for seed in 0..10 {
        Simulation::run(seed, async |simulation| {
            let mut cluster = Cluster::new(simulation, 3, 8, ConsensusOptions::default());
            for _ in 0..2 {
                cluster.start_stopped_nodes();
                let count_leaders =
                    |index| cluster.get_status(index).groups.iter().filter(|group| group.is_leading).count();
                simulation.wait_until(from_millis(400), || (0..3).all(|index| count_leaders(index) == 3)).await;
                cluster.check_convergence().await;
                (0..3).for_each(|index| cluster.cut_power(index));
            }
        });
    }
}

#[test]
fn proposals_of_one_turn_share_an_entry_and_a_sync() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
        simulation.sleep(from_millis(500)).await;
        let before = cluster.get_status(1);
        for _ in 0..1000 {
            assert!(cluster.get_machine(0).propose_command(SHARD, 300));
        }
        simulation.sleep(from_millis(10_000)).await;
        cluster.check_convergence().await;
        let after = cluster.get_status(1);
        assert_eq!(after.groups[0].last_index, before.groups[0].last_index + 1);
        // The entry, then the new positions of each peer. Commit indexes and idle time cost no write.
        assert!(after.sync_count - before.sync_count <= 3);
        assert_eq!(after.entry_bytes, 0);
    });
}

#[test]
fn large_commands_replicate_between_small_ones() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
        for byte_count in [100, 9 << 20, 100, 5 << 20, 3 << 20, 100] {
            assert!(cluster.get_machine(0).propose_command(SHARD, byte_count));
        }
        cluster.commit_command(0, 100).await;
        (0..3).for_each(|index| cluster.cut_power(index));
        cluster.start_stopped_nodes();
        cluster.check_convergence().await;
        assert!(cluster.get_command_count() >= 8);
    });
}

#[test]
fn a_follower_refuses_proposals_and_names_the_leader() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
        let (consensus, expected) = (&cluster.get_machine(1).consensus, Err(NotLeader { leader_index: Some(0) }));
        assert_eq!(consensus.propose(SHARD, Bytes::new()), expected);
        assert_eq!(consensus.confirm_leadership(SHARD).await, expected);
    });
}

#[test]
fn an_entry_commits_exactly_when_two_disks_have_it() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
        cluster.get_process(0).set_blocking_delay(from_millis(1_000_000_000));
        let count = cluster.get_command_count();
        cluster.commit_command(0, 100).await;
        assert_eq!(cluster.get_command_count(), count + 1);

        cluster.get_process(1).set_blocking_delay(from_millis(1_000_000_000));
        assert!(cluster.get_machine(0).propose_command(SHARD, 100));
        simulation.sleep(from_millis(1000)).await;
        assert_eq!(cluster.get_command_count(), count + 1);
        assert!(cluster.get_machine(0).check_barrier(SHARD).await, "a barrier needs no disk");
    });
}

#[test]
fn an_election_needs_both_votes_on_disk() {
    for stalled_index in [1, 2] {
        Simulation::run(1, async |simulation| {
            let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
            cluster.get_process(stalled_index).set_blocking_delay(from_millis(1_000_000_000));
            cluster.cut_power(0);
            for _ in 0..100 {
                simulation.sleep(from_millis(50)).await;
                assert!(
                    (1..3).all(|index| cluster.get_group_status(index).leader_index.is_none_or(|leader| leader == 0))
                );
            }
        });
    }
}

#[test]
fn an_election_succeeds_at_any_disk_latency() {
    let latency_pairs = [[1400, 1400], [1, 3000], [3000, 1], [6000, 6000], [60_000, 2000], [60_000, 60_000]];
    for (seed, latencies) in (0..48).zip(latency_pairs.into_iter().cycle()) {
        Simulation::run(seed, async |simulation| {
            let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
            (1..3).for_each(|index| cluster.get_process(index).set_blocking_delay(from_millis(latencies[index - 1])));
            cluster.load_bytes.set(8);
            cluster.load_interval.set(from_millis(200));
            let term = cluster.get_group_status(0).term;
            if seed < 24 {
                cluster.kill_node(0)
            } else {
                cluster.get_process(0).pause()
            }
            // Two votes and the first entry are written in turn, and each can wait for an earlier write.
            let timeout = from_millis(2000 + 6 * latencies[0].max(latencies[1]));
            simulation.wait_until(timeout, || cluster.history.borrow().last_terms[&SHARD] > term).await;
            assert_eq!(cluster.history.borrow().last_terms[&SHARD], term + 1);
            let command_count = cluster.get_command_count();
            simulation.wait_until(4 * timeout, || cluster.get_command_count() > command_count + 5).await;
        });
    }
}

#[test]
fn a_candidate_that_waits_for_a_stalled_voter_accepts_the_vote_of_a_returning_peer() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
        cluster.get_process(2).set_blocking_delay(from_millis(1_000_000_000));
        cluster.cut_power(0);
        simulation.sleep(from_millis(5000)).await;
        cluster.start_node(0);
        simulation
            .wait_until(from_millis(2000), || (0..2).any(|index| cluster.get_group_status(index).is_leading))
            .await;
    });
}

#[test]
fn writes_resume_after_a_leader_dies_and_leadership_returns_without_loss() {
    for seed in 0..20 {
        Simulation::run(seed, async |simulation| {
            let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
            cluster.load_bytes.set(100);
            simulation.sleep(from_millis(simulation.generate_random_below(300))).await;
            cluster.cut_power(0);
            simulation
                .wait_until(from_millis(1200), || (1..3).any(|index| cluster.get_group_status(index).is_leading))
                .await;
            cluster.start_node(0);
            simulation.wait_until(from_millis(2000), || cluster.get_group_status(0).is_leading).await;
            cluster.load_bytes.set(0);
            cluster.check_convergence().await;
            assert_eq!(cluster.history.borrow().abandoned_count, 0);
        });
    }
}

#[test]
fn a_leader_with_a_stalled_disk_hands_over_and_does_not_return() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
        cluster.get_process(0).set_blocking_delay(from_millis(1_000_000_000));
        cluster.run_load(100, from_millis(10_000)).await;
        assert!(cluster.get_group_status(1).is_leading);
        assert_eq!((cluster.get_group_status(1).term, cluster.history.borrow().abandoned_count), (2, 0));
    });
}

#[test]
fn leadership_does_not_alternate_between_slow_disks() {
    for (seed, slow_count) in (0..10).zip([3, 1].into_iter().cycle()) {
        Simulation::run(seed, async |simulation| {
            let cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
            (0..slow_count).for_each(|index| cluster.get_process(index).set_blocking_delay(from_millis(5000)));
            cluster.load_interval.set(from_millis(1000));
            cluster.run_load(8, from_millis(60_000)).await;
            let terms = cluster.history.borrow().last_terms.clone();
            cluster.run_load(8, from_millis(120_000)).await;
            assert_eq!(cluster.history.borrow().last_terms, terms);
            (0..slow_count).for_each(|index| cluster.get_process(index).set_blocking_delay(from_millis(1)));
            cluster.check_convergence().await;
        });
    }
}

#[test]
fn short_stalls_and_a_partitioned_follower_cause_no_election() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
        let terms = cluster.history.borrow().last_terms.clone();
        cluster.load_bytes.set(100);
        for _ in 0..100 {
            let process = cluster.get_process(simulation.generate_random_below(3) as usize);
            process.pause();
            simulation.sleep(from_millis(300)).await;
            process.resume();
            simulation.sleep(from_millis(5)).await;
        }
        assert_eq!(cluster.history.borrow().last_terms, terms);

        simulation.isolate_node(get_node_id(1));
        simulation.sleep(from_millis(5000)).await;
        simulation.heal_network();
        simulation.sleep(from_millis(2000)).await;
        assert_eq!(cluster.get_group_status(1).term, terms[&SHARD]);
    });
}

#[test]
fn nothing_commits_with_two_nodes_down() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
        let count = cluster.get_command_count();
        cluster.stop_node(1).await;
        cluster.cut_power(2);
        assert!(cluster.get_machine(0).propose_command(SHARD, 100));
        assert!(!cluster.get_machine(0).check_barrier(SHARD).await);
        cluster.run_load(100, from_millis(10_000)).await;
        assert_eq!(cluster.get_command_count(), count);
        assert!(!cluster.get_group_status(0).is_leading);

        cluster.start_node(2);
        cluster.commit_command(0, 100).await;
        assert!(cluster.get_command_count() > count);
    });
}

#[test]
fn a_barrier_fails_on_a_deposed_leader() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
        let machine = cluster.get_machine(0);
        assert!(
            join_all((0..100).map(|_| machine.check_barrier(SHARD))).await.into_iter().all(|has_passed| has_passed)
        );
        cluster.get_process(0).pause();
        simulation.isolate_node(get_node_id(0));
        cluster.commit_command(1, 100).await;
        assert!(cluster.get_group_status(0).is_leading);
        // The overdue heartbeat is lost, so the barrier's request is the first message to reach the followers.
        cluster.get_process(0).resume();
        simulation.sleep(from_millis(5)).await;
        simulation.heal_network();
        assert!(!machine.check_barrier(SHARD).await);
    });
}

#[test]
fn back_pressure_lasts_until_proposals_are_applied() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, create_tiny_options()).await;
        let (machine, count) = (cluster.get_machine(0), cluster.get_command_count());
        assert!(machine.consensus.wait_for_capacity().now_or_never().is_some());
        assert!(machine.propose_command(SHARD, 100_000));
        machine.consensus.wait_for_capacity().await;
        assert_eq!(machine.get_command_count(SHARD), Some(count + 1));
    });
}

#[test]
fn log_and_memory_stay_bounded_while_a_follower_is_down() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::start(simulation, create_tiny_options()).await;
        cluster.cut_power(2);
        cluster.run_load(200, from_millis(30_000)).await;
        let status = cluster.get_status(0);
        assert!(
            status.checkpoint_count > 20 && status.log_bytes < 128 << 10 && status.entry_bytes < 8 << 10,
            "{status:?}"
        );
        assert!(cluster.storages[0].disk.to_shared().list_files().unwrap().len() < 30);
    });
}

#[test]
fn a_group_without_a_quorum_does_not_prevent_trimming() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::new(simulation, 5, 4, create_tiny_options());
        cluster.start_stopped_nodes();
        cluster.check_convergence().await;
        cluster.cut_power(1);
        cluster.cut_power(2);
        assert!(cluster.get_machine(0).propose_command(SHARD, 100));
        cluster.run_load(200, from_millis(40_000)).await;
        let status = cluster.get_status(0);
        assert!(status.groups[0].commit_index < status.groups[0].last_index);
        assert!(status.checkpoint_count > 20 && status.log_bytes < 128 << 10, "{status:?}");
        cluster.cut_power(0);
        cluster.start_stopped_nodes();
        cluster.check_convergence().await;
    });
}

#[test]
fn a_disk_error_stops_the_node() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
        cluster.storages[0].disk.fail_writes();
        assert!(cluster.get_machine(0).propose_command(SHARD, 1 << 20));
        assert!(cluster.get_machine(0).consensus.wait_for_failure().await.contains("cannot write the log"));
        cluster.commit_command(1, 100).await;
        assert!(!cluster.get_group_status(0).is_leading);
        cluster.cut_power(0);
        cluster.start_node(0);
        cluster.check_convergence().await;
    });
}

#[test]
fn log_for_an_absent_replica_does_not_use_up_the_reserve() {
    Simulation::run(1, async |simulation| {
        let options = ConsensusOptions { retained_log_bytes: 1 << 20, ..create_tiny_options() };
        let mut cluster = Cluster::start(simulation, options).await;
        cluster.kill_node(2);
        // The reserve is 1 MiB.
        for storage in &cluster.storages[..2] {
            storage.disk.set_capacity(16 << 20);
            storage.disk.to_shared().open_file("ballast").unwrap().write_at(&vec![1; 15 << 20], 0).unwrap();
        }
        simulation.sleep(from_millis(2000)).await;
        cluster.run_load(1000, from_millis(10_000)).await;
        let (command_count, status) = (cluster.get_command_count(), cluster.get_status(0));
        assert!(
            status.is_disk_full && status.log_bytes < 256 << 10 && command_count > 512,
            "{command_count}, {status:?}"
        );
    });
}

#[test]
fn full_disks_stall_the_group_until_there_is_space() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, create_tiny_options()).await;
        let set_full = |is_full| {
            for storage in &cluster.storages {
                storage.disk.set_capacity(if is_full { 0 } else { u64::MAX });
                storage.engine.set_full(is_full);
            }
        };
        set_full(true);
        cluster.run_load(1000, from_millis(5000)).await;
        let command_count = cluster.get_command_count();
        assert!(cluster.get_machine(0).consensus.is_out_of_space(SHARD));
        set_full(false);
        cluster.run_load(1000, from_millis(5000)).await;
        cluster.check_convergence().await;
        assert!(
            cluster.get_command_count() > command_count && !cluster.get_machine(0).consensus.is_out_of_space(SHARD)
        );
    });
}

#[test]
fn malformed_input_is_rejected_without_a_panic() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
        cluster.kill_node(2);
        let network = simulation.start_node(get_node_id(2)).get_network();
        let mut rejected_count = 0;
        for length in 0..2000 {
            let mut payload: Vec<u8> = (0..length % 24).map(|_| simulation.generate_random_below(4) as u8).collect();
            payload.insert(0, 1 + u8::from(length % 100 == 0));
            let service = if length % 2 == 0 { Service::Raft } else { Service::RaftTransfer };
            let reply = network.call(get_node_id(0).into(), service, payload.into(), from_millis(1000)).await;
            rejected_count += u32::from(reply == Err(CallError::Rejected));
        }
        assert!(rejected_count > 1000);
        cluster.start_node(2);
        cluster.check_convergence().await;
    });
}

#[test]
fn the_leaderships_of_a_lost_node_are_divided_evenly_and_sooner_if_its_process_has_ended() {
    for (seed, has_exited) in (0..20).zip([true, false].into_iter().cycle()) {
        Simulation::run(seed, async |simulation| {
            let mut cluster = Cluster::new(simulation, 3, 11, ConsensusOptions::default());
            cluster.start_stopped_nodes();
            cluster.check_convergence().await;
            cluster.run_load(100, from_millis(200 + simulation.generate_random_below(300))).await;
            let (map, lost_index) = (cluster.get_map(), seed as usize % 3);
            if has_exited {
                cluster.kill_node(lost_index);
            } else {
                cluster.get_process(lost_index).pause();
            }
            let is_orphaned = |shard| usize::from(map.get_placement(shard).list_voters()[0]) == lost_index;
            let sum_weights = |shards: Vec<_>| -> usize {
                let orphaned = shards.into_iter().filter(|&shard| is_orphaned(shard));
                orphaned.map(|shard| cluster.layout.get_shard_weight(shard)).sum()
            };
            let get_inherited_weights = || {
                [1, 2].map(|offset| {
                    let groups = cluster.get_status((lost_index + offset) % 3).groups;
                    sum_weights(groups.iter().filter(|group| group.is_leading).map(|group| group.shard).collect())
                })
            };
            let total_weight = sum_weights(cluster.layout.list_shards().collect());
            let timeout = from_millis(if has_exited { 350 } else { 1000 });
            simulation.wait_until(timeout, || get_inherited_weights().iter().sum::<usize>() == total_weight).await;
            let [first, second] = get_inherited_weights();
            assert!(first.abs_diff(second) <= 1, "the successors have inherited weights {first} and {second}");
        });
    }
}

#[test]
fn a_quiet_site_keeps_its_leaders_through_short_stalls_and_replaces_a_lost_one() {
    for seed in 0..10 {
        Simulation::run(seed, async |simulation| {
            let cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
            let terms = cluster.history.borrow().last_terms.clone();
            for _ in 0..50 {
                simulation.sleep(from_millis(1000 + simulation.generate_random_below(300))).await;
                let process = cluster.get_process(simulation.generate_random_below(3) as usize);
                process.pause();
                simulation.sleep(from_millis(300)).await;
                process.resume();
            }
            assert_eq!(cluster.history.borrow().last_terms, terms);
            cluster.get_process(0).pause();
            simulation.wait_until(from_millis(1200), || cluster.get_group_status(1).is_leading).await;
        });
    }
}
