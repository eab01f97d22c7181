//! Calls beside transactions that hold locks all the time, or for a long time.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_protocol::{Inode, ShardMap};
use pandofs_runtime::pending_calls::get_unblocked_call_count;
use pandofs_runtime_sim::Simulation;
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{Layout, NodeId, ShardId, SiteId};

use crate::session::Session;
use crate::{isolate_sites, start_cluster};

const ROOT: Inode = Inode::ROOT;
const MAX_LATENCY: Duration = Duration::from_secs(2);

#[test]
fn chmod_of_a_busy_split_directory_gets_all_its_locks() {
    Simulation::run(1, async |simulation| {
        let cluster = start_cluster(simulation, 1, 4).await;
        let (session, has_ended) = (Session::open(&cluster, 0), Cell::new(false));
        let directory = session.make_directory(ROOT, "d").await.unwrap();
        let create_files = async |writer_index: usize| {
            let writer = Session::open(&cluster, 0);
            for index in (0..).take_while(|_| !has_ended.get()) {
                writer.create_file(directory, &format!("{writer_index}-{index}"), "").await.unwrap();
            }
        };
        let change_modes = async {
            for node in cluster.list_nodes() {
                cluster.get_process(node).set_blocking_delay(Duration::from_millis(80));
            }
            simulation.sleep(Duration::from_secs(3)).await;
            for mode in [0o775, 0o770, 0o700] {
                let result =
                    simulation.get_runtime().run_with_timeout(MAX_LATENCY, session.set_mode(directory, mode)).await;
                assert!(result.unwrap().unwrap().is_split);
            }
            has_ended.set(true);
        };
        join(change_modes, join_all((0..20).map(create_files))).await;
    });
}

#[test]
fn listing_does_not_wait_for_an_unrelated_transaction_without_a_quorum() {
    Simulation::run(2, async |simulation| {
        let layout = Layout::create_uniform(&["p"], 5, 6);
        let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
        let (session, runtime) = (Session::open(&cluster, 0), simulation.get_runtime());
        let stopped_nodes = [3, 4].map(|index| NodeId { site: SiteId(0), index });
        let (mut available, mut unavailable) = (Vec::new(), Vec::new());
        for index in 0..30 {
            let directory = session.make_directory(ROOT, &index.to_string()).await.unwrap();
            let replicas = cluster
                .administrator
                .list_replicas(SiteId(0), ShardMap::new(&cluster.layout).get_home_shard(directory));
            let loses_quorum = stopped_nodes.iter().all(|node| replicas.contains(node));
            // A leader that survives still grants the locks of the link.
            if !loses_quorum && !stopped_nodes.contains(&replicas[0]) {
                available.push(directory);
            } else if !stopped_nodes.contains(&replicas[0]) {
                unavailable.push(directory);
            }
        }
        let file = session.create_file(available[0], "file", "").await.unwrap();
        stopped_nodes.into_iter().for_each(|node| cluster.kill_node(node));
        assert!(runtime.run_with_timeout(MAX_LATENCY, session.link(file, unavailable[0], "link")).await.is_err());
        assert!(
            runtime.run_with_timeout(MAX_LATENCY, session.get_attributes(file)).await.is_err(),
            "the link is not prepared"
        );
        assert_eq!(
            runtime.run_with_timeout(MAX_LATENCY, session.list_directory(available[0])).await.unwrap().unwrap().len(),
            1
        );
    });
}

/// The merge that unites two directories writes no row in the partition of the older one. A new leader inherits that
/// merge as prepared if the previous one has applied it, and was killed before it logged the outcome.
#[test]
fn listing_waits_for_a_prepared_merge_that_unites_its_directory() {
    Simulation::run(3, async |simulation| {
        let layout = Layout::create_uniform(&["p", "q"], 5, 6);
        let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
        let [local, remote] = [0, 1].map(|site_index| Session::open(&cluster, site_index));
        simulation.sleep(Duration::from_secs(1)).await;
        isolate_sites(simulation);
        let topology_leader = cluster.find_leader(SiteId(0), ShardId::TOPOLOGY).await.unwrap();
        let mut candidates = Vec::new();
        for name in (0..30).map(|index| index.to_string()) {
            let directory = local.make_directory(ROOT, &name).await.unwrap();
            let home = ShardMap::new(&cluster.layout).get_home_shard(directory);
            if !cluster.administrator.list_replicas(SiteId(0), home).contains(&topology_leader) {
                candidates.push((name, directory, cluster.find_leader(SiteId(0), home).await.unwrap()));
            }
        }
        let (name, directory, home_leader) = candidates.swap_remove(0);
        remote.create_file(remote.make_directory(ROOT, &name).await.unwrap(), "file", "").await.unwrap();
        simulation.heal_network();
        while local.look_up(directory, "file").await.is_err() {}

        // The next leader of the home shard asks `topology_leader` for the outcome, and waits for a timeout.
        cluster.kill_node(home_leader);
        simulation.isolate_node(topology_leader);
        let heal_network = async {
            simulation.sleep(Duration::from_secs(5)).await;
            simulation.heal_network();
        };
        let check_listing = async |index: u32| {
            simulation.sleep(index * Duration::from_millis(50)).await;
            let entries = Session::open(&cluster, 0).list_directory(directory).await.unwrap();
            assert_eq!(Vec::from_iter(entries.into_iter().map(|entry| entry.name)), ["file"], "listing {index}");
        };
        join(join_all((0..60).map(check_listing)), heal_network).await;
    });
}

#[test]
fn calls_that_queue_for_one_lock_do_not_count_for_batching() {
    Simulation::run(1, async |simulation| {
        let cluster = start_cluster(simulation, 1, 1000).await;
        let (session, mut files) = (Session::open(&cluster, 0), Vec::new());
        for index in 0..20 {
            files.push(session.create_file(ROOT, &index.to_string(), "").await.unwrap());
        }
        for node in cluster.list_nodes() {
            cluster.get_process(node).set_blocking_delay(Duration::from_millis(20));
        }
        for (inodes, expected_count) in [(files.clone(), 20), (vec![files[0]; 20], 1)] {
            // The locks of the previous calls are released meanwhile.
            simulation.sleep(Duration::from_secs(1)).await;
            let change_mode = async |(mode, inode)| Session::open(&cluster, 0).set_mode(inode, mode).await.unwrap();
            let count_calls = async {
                simulation.sleep(Duration::from_millis(8)).await;
                get_unblocked_call_count()
            };
            assert_eq!(join(join_all((0o700..).zip(inodes).map(change_mode)), count_calls).await.1, expected_count);
        }
    });
}
