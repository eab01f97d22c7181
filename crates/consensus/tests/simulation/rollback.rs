//! Old disks that no reachable peer can detect, and the ordinary restarts that resemble them.

use futures_util::future::join;
use pandofs_consensus::ConsensusOptions;
use pandofs_runtime_sim::Simulation;

use crate::cluster::{Cluster, SHARD, create_tiny_options, from_millis, get_node_id};

/// Why a node does not hear its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Absence {
    Stopped,
    Paused,
    Isolated,
    /// A firewall refuses its connections in both directions.
    Rejected,
    /// It is stopped, and its machine does not answer.
    Destroyed,
}

const ABSENCES: [Absence; 5] =
    [Absence::Stopped, Absence::Paused, Absence::Isolated, Absence::Rejected, Absence::Destroyed];

impl Cluster<'_> {
    fn begin_absence(&mut self, index: usize, absence: Absence) {
        if matches!(absence, Absence::Isolated | Absence::Destroyed) {
            self.simulation.isolate_node(get_node_id(index));
        }
        match absence {
            Absence::Stopped | Absence::Destroyed => self.cut_power(index),
            Absence::Paused => self.get_process(index).pause(),
            Absence::Rejected => self.simulation.reject_connections(get_node_id(index)),
            Absence::Isolated => {}
        }
    }

    fn end_absence(&mut self, index: usize) {
        self.simulation.heal_network();
        if self.is_running(index) { self.get_process(index).resume() } else { self.start_node(index) }
    }

    /// Waits until one of the nodes `indexes` has committed a command for [`SHARD`].
    async fn commit_on_any(&self, indexes: [usize; 2], timeout_millis: u64) {
        let find_leader = || indexes.into_iter().find(|&index| self.get_group_status(index).is_leading);
        let are_voters = || indexes.iter().all(|&index| self.get_group_status(index).is_voter);
        self.simulation.wait_until(from_millis(timeout_millis), || are_voters() && find_leader().is_some()).await;
        self.commit_command(find_leader().unwrap(), 100).await;
    }

    async fn assert_no_commit(&self) {
        let command_count = self.get_command_count();
        self.run_load(100, from_millis(10_000)).await;
        assert_eq!(self.get_command_count(), command_count);
    }

    /// While `stale` is absent, `old` and `third` commit. Then `third` stops, and `old` restarts from an earlier copy.
    async fn roll_back_beside(&mut self, [old, stale, third]: [usize; 3], absence: Absence) {
        self.begin_absence(stale, absence);
        self.simulation.sleep(from_millis(600)).await;
        self.stop_node(old).await;
        let old_storage = self.storages[old].create_copy();
        self.start_node(old);
        self.commit_on_any([old, third], 5000).await;
        self.kill_node(third);
        self.replace_storage(old, old_storage);
        self.start_node(old);
    }
}

const ROLE_ORDERS: [[usize; 3]; 6] = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];

#[test]
fn an_old_disk_and_a_stale_peer_wait_for_the_third_replica() {
    for (seed, roles @ [old, stale, third]) in (0..).zip(ROLE_ORDERS) {
        for absence in ABSENCES {
            Simulation::run(seed, async |simulation| {
                let mut cluster = Cluster::start(simulation, create_tiny_options()).await;
                cluster.run_load(100, from_millis(500)).await;
                cluster.roll_back_beside(roles, absence).await;
                cluster.end_absence(stale);
                // A further restart must not make either node forget that it waits.
                for index in [old, stale] {
                    cluster.assert_no_commit().await;
                    assert_eq!(cluster.get_group_status(old).awaited_nodes, [third as u16], "{roles:?} {absence:?}");
                    cluster.kill_node(index);
                    cluster.start_node(index);
                }
                cluster.start_node(third);
                cluster.check_convergence().await;
            });
        }
    }
}

#[test]
fn an_old_disk_waits_beside_a_lagging_peer_that_hears_only_the_leader() {
    Simulation::run(1, async |simulation| {
        let options = ConsensusOptions { max_uncommitted_bytes: 4 << 10, ..create_tiny_options() };
        let mut cluster = Cluster::start(simulation, options).await;
        // Node 2 drops appends until its disk has caught up.
        simulation.cut_link(get_node_id(1), get_node_id(2));
        cluster.get_process(2).set_blocking_delay(from_millis(20_000));
        for _ in 0..10 {
            cluster.commit_command(0, 4 << 10).await;
        }
        cluster.kill_node(1);
        let old_storage = cluster.storages[1].create_copy();
        cluster.start_node(1);
        cluster.commit_command(0, 100).await;
        simulation.sleep(from_millis(200)).await;
        assert!(cluster.get_group_status(2).last_index < cluster.get_group_status(0).commit_index);

        cluster.kill_node(0);
        cluster.replace_storage(1, old_storage);
        cluster.get_process(2).set_blocking_delay(from_millis(1));
        simulation.sleep(from_millis(1000)).await;
        simulation.heal_network();
        cluster.start_node(1);
        for _ in 0..3 {
            cluster.assert_no_commit().await;
        }
        cluster.start_node(0);
        cluster.check_convergence().await;
    });
}

#[test]
fn an_old_disk_is_harmless_if_no_peer_has_logged_its_position() {
    for seed in 0..20 {
        Simulation::run(seed, async |simulation| {
            let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
            simulation.sleep(from_millis(500)).await;
            cluster.cut_power(2);
            let old_storage = cluster.storages[0].create_copy();
            cluster.commit_command(0, 100).await;
            cluster.cut_power(1);
            cluster.replace_storage(0, old_storage);
            cluster.start_stopped_nodes();
            cluster.check_convergence().await;
        });
    }
}

#[test]
fn a_copy_of_a_running_node_that_is_restored_at_once_waits_for_the_third_replica() {
    for (seed, [old, stale]) in (0..).zip([[1, 2], [2, 1]]) {
        Simulation::run(seed, async |simulation| {
            let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
            simulation.sleep(from_millis(500)).await;
            cluster.begin_absence(stale, Absence::Isolated);
            let old_storage = cluster.storages[old].create_copy();
            cluster.commit_command(0, 100).await;
            cluster.kill_node(0);
            cluster.replace_storage(old, old_storage);
            simulation.sleep(from_millis(10)).await;
            cluster.start_node(old);
            cluster.end_absence(stale);
            cluster.assert_no_commit().await;
            cluster.start_node(0);
            cluster.check_convergence().await;
        });
    }
}

#[test]
fn a_planned_restart_beside_a_running_peer_does_not_wait_for_the_third_replica() {
    for (seed, [restarted, running, third]) in (0..).zip(ROLE_ORDERS) {
        for absence in ABSENCES {
            for downtime_millis in [0, 400, 5000] {
                Simulation::run(seed, async |simulation| {
                    let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
                    cluster.begin_absence(third, absence);
                    // The pair may be in an election, busy or quiet.
                    for uptime_millis in [0, 300, 600, 900, 3000] {
                        simulation.sleep(from_millis(uptime_millis)).await;
                        cluster.stop_node(restarted).await;
                        simulation.sleep(from_millis(downtime_millis)).await;
                        cluster.start_node(restarted);
                        let timeout_millis = if absence == Absence::Stopped { 1200 } else { 2500 };
                        cluster.commit_on_any([restarted, running], timeout_millis).await;
                    }
                });
            }
        }
    }
}

#[test]
fn a_crash_does_not_wait_for_a_third_replica_that_has_announced_its_stop() {
    for (seed, [restarted, running, third]) in (0..).zip(ROLE_ORDERS) {
        for downtime_millis in [0, 400, 5000] {
            Simulation::run(seed, async |simulation| {
                let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
                cluster.stop_node(third).await;
                for uptime_millis in [0, 300, 600, 900, 3000] {
                    simulation.sleep(from_millis(uptime_millis)).await;
                    cluster.cut_power(restarted);
                    simulation.sleep(from_millis(downtime_millis)).await;
                    cluster.start_node(restarted);
                    cluster.commit_on_any([restarted, running], 1200).await;
                }
            });
        }
    }
}

#[test]
fn an_announced_stop_is_no_evidence_once_a_later_process_has_committed() {
    for (seed, roles @ [old, stale, third]) in (0..).zip(ROLE_ORDERS) {
        for stopped in [old, third] {
            Simulation::run(seed, async |simulation| {
                let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
                simulation.cut_link(get_node_id(old), get_node_id(third));
                simulation.sleep(from_millis(2000)).await;
                cluster.stop_node(stopped).await;
                let old_storage = cluster.storages[old].create_copy();
                // `stale` never hears the next process, which the other peer verifies.
                simulation.heal_network();
                simulation.cut_link(get_node_id(stopped), get_node_id(stale));
                cluster.start_node(stopped);
                let has_floor = || cluster.get_group_status(stopped).awaited_nodes.is_empty();
                simulation.wait_until(from_millis(2000), has_floor).await;
                cluster.begin_absence(stale, Absence::Rejected);
                cluster.commit_on_any([old, third], 5000).await;
                cluster.kill_node(third);
                cluster.replace_storage(old, old_storage);
                cluster.start_node(old);
                cluster.end_absence(stale);
                cluster.assert_no_commit().await;
                assert_eq!(cluster.get_group_status(old).awaited_nodes, [third as u16], "{roles:?}");
            });
        }
    }
}

#[test]
fn a_peer_that_returns_during_a_stop_is_no_second_witness() {
    for (seed, roles @ [old, stale, third]) in (0..).zip(ROLE_ORDERS) {
        Simulation::run(seed, async |simulation| {
            let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
            cluster.begin_absence(stale, Absence::Isolated);
            simulation.sleep(from_millis(2000)).await;
            // The witness is chosen after one tick.
            let end_isolation = async {
                simulation.sleep(from_millis(110)).await;
                simulation.heal_network();
            };
            join(cluster.stop_node(third), end_isolation).await;
            cluster.begin_absence(stale, Absence::Isolated);
            cluster.start_node(third);
            cluster.commit_on_any([old, third], 5000).await;
            cluster.roll_back_beside(roles, Absence::Isolated).await;
            cluster.end_absence(stale);
            cluster.assert_no_commit().await;
        });
    }
}

#[test]
fn a_peer_that_returns_before_the_choice_of_witnesses_is_awaited_or_no_witness() {
    let mut awaited_count = 0;
    for (seed, roles @ [_, stale, third]) in (0..60).zip(ROLE_ORDERS.into_iter().cycle()) {
        Simulation::run(seed, async |simulation| {
            let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
            cluster.begin_absence(stale, Absence::Isolated);
            simulation.sleep(from_millis(2000)).await;
            let end_isolation = async {
                simulation.sleep(from_millis(seed / 6 * 10)).await;
                simulation.heal_network();
            };
            join(cluster.stop_node(third), end_isolation).await;
            cluster.begin_absence(stale, Absence::Isolated);
            cluster.start_node(third);
            let command_count = cluster.get_command_count();
            cluster.run_load(100, from_millis(5000)).await;
            if cluster.get_command_count() == command_count {
                awaited_count += 1;
                cluster.end_absence(stale);
                cluster.run_load(100, from_millis(5000)).await;
                return assert!(cluster.get_command_count() > command_count);
            }
            cluster.roll_back_beside(roles, Absence::Isolated).await;
            cluster.end_absence(stale);
            cluster.assert_no_commit().await;
        });
    }
    assert!(awaited_count > 0, "no peer has returned before the choice");
}

#[test]
fn a_stop_is_announced_after_slow_log_writes() {
    for seed in 0..5 {
        Simulation::run(seed, async |simulation| {
            let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
            cluster.get_process(2).set_blocking_delay(from_millis(1500));
            cluster.run_load(100, from_millis(3000)).await;
            cluster.stop_node(2).await;
            cluster.cut_power(1);
            cluster.start_node(1);
            cluster.commit_on_any([0, 1], 1200).await;
        });
    }
}

#[test]
fn a_reboot_does_not_wait_for_a_long_absent_replica() {
    for (seed, [rebooted, running, third]) in (0..).zip(ROLE_ORDERS) {
        for absence in ABSENCES {
            Simulation::run(seed, async |simulation| {
                let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
                cluster.begin_absence(third, absence);
                simulation.sleep(from_millis(5000)).await;
                cluster.stop_node(rebooted).await;
                simulation.sleep(from_millis(1000)).await;
                simulation.cut_link(get_node_id(rebooted), get_node_id(running));
                cluster.get_process(running).pause();
                simulation.sleep(from_millis(60_000)).await;
                cluster.get_process(running).resume();
                simulation.heal_network();
                simulation.isolate_node(get_node_id(third));
                cluster.start_node(rebooted);
                cluster.commit_on_any([rebooted, running], 2500).await;
            });
        }
    }
}

#[test]
fn after_a_power_loss_two_replicas_continue_once_the_loss_of_the_third_is_accepted() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::start(simulation, create_tiny_options()).await;
        cluster.run_load(100, from_millis(1000)).await;
        (0..3).for_each(|index| cluster.cut_power(index));
        cluster.start_node(1);
        simulation.sleep(from_millis(1000)).await;
        assert_eq!(cluster.get_group_status(1).awaited_nodes, [0, 2]);
        assert_eq!(cluster.get_machine(1).consensus.accept_loss(0), []);

        cluster.start_node(2);
        cluster.assert_no_commit().await;
        assert_eq!(cluster.get_machine(1).consensus.accept_loss(2), []);
        (1..3).for_each(|index| assert_eq!(cluster.get_machine(index).consensus.accept_loss(0).len(), 3));
        cluster.commit_on_any([1, 2], 1500).await;
        cluster.start_node(0);
        cluster.check_convergence().await;
    });
}

#[test]
fn a_replica_whose_loss_was_accepted_discards_its_diverged_history() {
    for (seed, roles @ [old, stale, third]) in (0..).zip(ROLE_ORDERS) {
        Simulation::run(seed, async |simulation| {
            let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
            simulation.sleep(from_millis(500)).await;
            let commands = cluster.history.borrow().commands.clone();
            cluster.roll_back_beside(roles, Absence::Stopped).await;
            cluster.start_node(stale);
            cluster.assert_no_commit().await;

            let lost_commands = std::mem::replace(&mut cluster.history.borrow_mut().commands, commands);
            [old, stale]
                .into_iter()
                .for_each(|index| drop(cluster.get_machine(index).consensus.accept_loss(third as u16)));
            cluster.commit_on_any([old, stale], 1500).await;
            simulation.sleep(from_millis(2000)).await;
            // The node replays its own history before it reaches a peer.
            let commands = std::mem::replace(&mut cluster.history.borrow_mut().commands, lost_commands);
            simulation.isolate_node(get_node_id(third));
            cluster.start_node(third);
            simulation.sleep(from_millis(100)).await;
            assert_ne!(cluster.get_machine(third).read_commands(SHARD), commands[&SHARD]);
            cluster.history.borrow_mut().commands = commands;
            simulation.heal_network();
            // Until a checkpoint has removed the old table, a crash would pair that table with the new log.
            cluster.storages[third].engine.set_full(true);
            simulation.sleep(from_millis(3000)).await;
            assert!(cluster.get_status(third).groups.iter().all(|group| group.shard != SHARD));
            cluster.storages[third].engine.set_full(false);
            cluster.check_convergence().await;
        });
    }
}

#[test]
fn an_empty_disk_copies_the_only_remaining_replica_once_the_loss_of_the_third_is_accepted() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::start(simulation, create_tiny_options()).await;
        cluster.run_load(100, from_millis(1000)).await;
        cluster.check_convergence().await;
        cluster.kill_node(2);
        cluster.wipe_node(1);
        cluster.start_node(1);
        cluster.assert_no_commit().await;
        assert_eq!(cluster.get_machine(1).consensus.accept_loss(2).len(), 3);
        cluster.commit_on_any([0, 1], 5000).await;
        cluster.start_node(2);
        cluster.check_convergence().await;
    });
}

#[test]
fn an_empty_disk_starts_a_new_epoch_for_a_second_accepted_loss() {
    Simulation::run(1, async |simulation| {
        let mut cluster = Cluster::start(simulation, create_tiny_options()).await;
        for _ in 0..2 {
            let term = cluster.get_group_status(2).term;
            cluster.kill_node(2);
            cluster.wipe_node(1);
            cluster.start_node(1);
            simulation.sleep(from_millis(3000)).await;
            assert_eq!(cluster.get_machine(1).consensus.accept_loss(2).len(), 3);
            cluster.commit_on_any([0, 1], 5000).await;
            assert!(cluster.get_group_status(0).term >> 32 > term >> 32);
            cluster.start_node(2);
            cluster.check_convergence().await;
        }
    });
}

#[test]
fn an_empty_disk_continues_once_the_loss_of_the_only_holder_of_its_target_is_accepted() {
    Simulation::run(1, async |simulation| {
        let options = ConsensusOptions { snapshot_bytes_per_second: 64 << 10, ..create_tiny_options() };
        let mut cluster = Cluster::start(simulation, options).await;
        cluster.run_load(1000, from_millis(2000)).await;
        cluster.check_convergence().await;
        let commands = cluster.history.borrow().commands[&SHARD].clone();
        cluster.begin_absence(2, Absence::Isolated);
        cluster.commit_command(0, 100).await;
        cluster.wipe_node(1);
        simulation.heal_network();
        simulation.cut_link(get_node_id(0), get_node_id(2));
        cluster.start_node(1);
        simulation.wait_until(from_millis(1000), || cluster.get_group_status(1).term > 0).await;
        cluster.kill_node(0);
        cluster.assert_no_commit().await;
        assert_eq!(cluster.get_group_status(1).awaited_nodes, [0]);
        cluster.history.borrow_mut().commands.insert(SHARD, commands);
        assert!(cluster.get_machine(1).consensus.accept_loss(0).contains(&SHARD));
        cluster.commit_on_any([1, 2], 30_000).await;
    });
}

/// Longer than a replica needs to exclude a peer with any [`Absence`].
const EXCLUSION_MILLIS: u64 = 11_000;

#[test]
fn crashes_beside_an_absent_replica_do_not_wait_for_it() {
    for (seed, [first, second, third]) in (0..).zip(ROLE_ORDERS) {
        for absence in ABSENCES {
            Simulation::run(seed, async |simulation| {
                let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
                cluster.begin_absence(third, absence);
                for (crashed, downtime_millis) in [(first, 0), (first, 5000), (second, 400)] {
                    simulation
                        .sleep(from_millis(if absence == Absence::Stopped { 1500 } else { EXCLUSION_MILLIS }))
                        .await;
                    cluster.run_load(100, from_millis(200)).await;
                    cluster.cut_power(crashed);
                    simulation.sleep(from_millis(downtime_millis)).await;
                    cluster.start_node(crashed);
                    cluster.commit_on_any([first, second], 2500).await;
                }
                cluster.end_absence(third);
                cluster.check_convergence().await;
            });
        }
    }
}

#[test]
fn an_old_or_empty_disk_beside_an_excluded_replica_loses_no_commit() {
    for (seed, [old, running, third]) in (0..).zip(ROLE_ORDERS) {
        for (absence, is_empty) in ABSENCES.into_iter().flat_map(|absence| [(absence, false), (absence, true)]) {
            Simulation::run(seed, async |simulation| {
                let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
                cluster.begin_absence(third, absence);
                simulation.sleep(from_millis(EXCLUSION_MILLIS)).await;
                let old_storage = cluster.storages[old].create_copy();
                cluster.commit_on_any([old, running], 2500).await;
                if is_empty {
                    cluster.wipe_node(old)
                } else {
                    cluster.replace_storage(old, old_storage)
                }
                cluster.start_node(old);
                cluster.run_load(100, from_millis(3000)).await;
                cluster.end_absence(third);
                cluster.check_convergence().await;
            });
        }
    }
}

/// The partner holds a promise, and would accept an old disk if the promise had been broken.
#[test]
fn a_replica_forms_no_quorum_with_an_excluded_one_until_its_partner_confirms() {
    for (seed, [old, partner, excluded]) in (0..).zip(ROLE_ORDERS) {
        Simulation::run(seed, async |simulation| {
            let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
            cluster.begin_absence(excluded, Absence::Paused);
            simulation.sleep(from_millis(EXCLUSION_MILLIS)).await;
            cluster.begin_absence(partner, Absence::Isolated);
            cluster.get_process(excluded).resume();
            cluster.assert_no_commit().await;
            assert_eq!(cluster.get_group_status(old).awaited_nodes, [partner as u16]);
            cluster.end_absence(partner);
            cluster.check_convergence().await;
        });
    }
}

#[test]
fn a_withdrawn_exclusion_is_no_evidence() {
    for (seed, [old, stale, third]) in (0..).zip(ROLE_ORDERS) {
        for absence in ABSENCES {
            Simulation::run(seed, async |simulation| {
                let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
                cluster.begin_absence(third, absence);
                simulation.sleep(from_millis(EXCLUSION_MILLIS)).await;
                cluster.end_absence(third);
                cluster.check_convergence().await;
                cluster.begin_absence(stale, Absence::Isolated);
                simulation.sleep(from_millis(200)).await;
                let old_storage = cluster.storages[old].create_copy();
                cluster.commit_on_any([old, third], 5000).await;
                cluster.kill_node(third);
                cluster.replace_storage(old, old_storage);
                cluster.start_node(old);
                cluster.end_absence(stale);
                cluster.assert_no_commit().await;
                cluster.start_node(third);
                cluster.check_convergence().await;
            });
        }
    }
}

#[test]
fn an_excluded_replica_continues_without_a_partner_that_has_stopped_or_whose_loss_is_accepted() {
    for (seed, [running, partner, excluded]) in (0..).zip(ROLE_ORDERS) {
        for (absence, is_announced) in
            [Absence::Stopped, Absence::Paused].into_iter().flat_map(|each| [(each, false), (each, true)])
        {
            Simulation::run(seed, async |simulation| {
                let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
                cluster.begin_absence(excluded, absence);
                simulation.sleep(from_millis(EXCLUSION_MILLIS)).await;
                cluster.commit_on_any([running, partner], 2500).await;
                if is_announced {
                    cluster.stop_node(partner).await
                } else {
                    cluster.kill_node(partner)
                }
                cluster.end_absence(excluded);
                if !is_announced {
                    cluster.assert_no_commit().await;
                    for index in [running, excluded] {
                        cluster.get_machine(index).consensus.accept_loss(partner as u16);
                    }
                }
                cluster.commit_on_any([running, excluded], 2500).await;
                cluster.start_node(partner);
                cluster.check_convergence().await;
            });
        }
    }
}

#[test]
fn the_only_witness_of_a_stopped_replica_does_not_exclude_it() {
    for (seed, [witness, other, stopped]) in (0..).zip(ROLE_ORDERS) {
        Simulation::run(seed, async |simulation| {
            let mut cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
            cluster.begin_absence(other, Absence::Paused);
            simulation.sleep(from_millis(2000)).await;
            cluster.stop_node(stopped).await;
            cluster.end_absence(other);
            simulation.sleep(from_millis(EXCLUSION_MILLIS)).await;
            cluster.kill_node(other);
            cluster.start_node(stopped);
            cluster.commit_on_any([witness, stopped], 2500).await;
        });
    }
}
