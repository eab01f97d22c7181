//! A busy leader that uses one follower for each quorum. All durations are in virtual time.

use std::time::Duration;

use pandofs_consensus::ConsensusOptions;
use pandofs_runtime_sim::{Simulation, select_seeds};
use pandofs_transport::Service;

use crate::cluster::{Cluster, SHARD, from_millis};

const ROUND_COUNT: u64 = 500;

async fn start_cluster(simulation: &Simulation) -> Cluster<'_> {
    let cluster = Cluster::start(simulation, ConsensusOptions::default()).await;
    simulation.sleep(from_millis(2000)).await;
    cluster
}

/// Commits one command and passes one barrier in each round. Returns the sorted durations of the rounds.
async fn run_rounds(cluster: &Cluster<'_>) -> Vec<Duration> {
    let mut durations = Vec::new();
    for _ in 0..ROUND_COUNT {
        let (start, command_count) = (cluster.simulation.get_time(), cluster.get_command_count());
        assert!(cluster.get_machine(0).propose_command(SHARD, 100));
        while cluster.get_command_count() == command_count {
            cluster.simulation.sleep(Duration::from_micros(100)).await;
        }
        assert!(cluster.get_machine(0).check_barrier(SHARD).await);
        durations.push(cluster.simulation.get_time() - start);
    }
    durations.sort();
    durations
}

#[test]
fn a_commit_or_barrier_costs_little_more_than_two_packets() {
    Simulation::run(1, async |simulation| {
        let cluster = start_cluster(simulation).await;
        simulation.take_message_counts();
        run_rounds(&cluster).await;
        let packet_count = simulation.take_message_counts()[&Service::Raft];
        assert!(packet_count < 5 * ROUND_COUNT, "{packet_count} packets");

        let last_index = cluster.get_group_status(0).last_index;
        simulation.sleep(from_millis(110)).await;
        assert_eq!([1, 2].map(|index| cluster.get_group_status(index).last_index), [last_index; 2]);
    });
}

#[test]
fn a_failed_follower_or_disk_delays_few_commits_and_only_briefly() {
    let faults: [fn(&Cluster); 5] = [
        |cluster| cluster.get_process(1).pause(),
        |cluster| cluster.get_process(2).pause(),
        |cluster| cluster.get_process(1).set_blocking_delay(from_millis(200)),
        |cluster| cluster.get_process(2).set_blocking_delay(from_millis(200)),
        |cluster| cluster.get_process(0).set_blocking_delay(from_millis(200)),
    ];
    for (seed, inject_fault) in select_seeds(0..10).zip(faults.into_iter().cycle()) {
        Simulation::run(seed, async |simulation| {
            let cluster = start_cluster(simulation).await;
            run_rounds(&cluster).await;
            inject_fault(&cluster);
            let durations = run_rounds(&cluster).await;
            let (median, slowest) = (durations[durations.len() / 2], durations[durations.len() - 1]);
            assert!(median < from_millis(8) && slowest < from_millis(30), "median {median:?}, slowest {slowest:?}");
        });
    }
}
