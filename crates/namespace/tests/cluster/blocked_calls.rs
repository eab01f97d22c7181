//! Calls beside transactions that hold locks all the time, or for a long time.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_protocol::{Inode, ShardMap};
use pandofs_runtime_sim::Simulation;
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{Layout, NodeId, SiteId};

use crate::session::Session;
use crate::start_cluster;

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
