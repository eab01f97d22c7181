//! Leaderships leave a node that runs for only a part of the time.

use std::time::Duration;

use futures_util::future::{join_all, select};
use pandofs_runtime_sim::{Simulation, select_seeds};
use pandofs_server::{NodeOptions, SimulatedCluster, get_node_status};
use pandofs_transport::{Layout, NodeId, SiteId};

const SECOND: Duration = Duration::from_secs(1);

/// Lets `node` run for 20 ms of each 200 ms.
async fn throttle_node(simulation: &Simulation, cluster: &SimulatedCluster, node: NodeId) {
    loop {
        cluster.get_process(node).pause();
        simulation.sleep(Duration::from_millis(180)).await;
        cluster.get_process(node).resume();
        simulation.get_runtime().sleep_with_jitter(Duration::from_millis(20)).await;
    }
}

async fn count_leaderships(cluster: &SimulatedCluster, node: NodeId) -> usize {
    let status = get_node_status(&cluster.administrator, node, 5 * SECOND).await.unwrap();
    status.consensus.groups.iter().filter(|group| group.is_leading).count()
}

#[test]
fn a_throttled_node_loses_its_leaderships_until_it_has_recovered() {
    for seed in select_seeds(0..6) {
        Simulation::run(seed, async |simulation| {
            let layout = Layout::create_uniform(&["austin"], if seed % 2 == 0 { 3 } else { 6 }, 12);
            let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
            let node = NodeId { site: SiteId(0), index: (seed % 3) as u16 };
            simulation.sleep(10 * SECOND).await;
            assert!(count_leaderships(&cluster, node).await > 0);
            let check = async {
                simulation.sleep(10 * SECOND).await;
                assert_eq!(count_leaderships(&cluster, node).await, 0);
                simulation.sleep(5 * SECOND).await;
                let version = cluster.get_map(node.site).version;
                simulation.sleep(150 * SECOND).await;
                assert_eq!(cluster.get_map(node.site).version, version, "leaderships have moved again");
            };
            select(Box::pin(throttle_node(simulation, &cluster, node)), Box::pin(check)).await;
            cluster.get_process(node).resume();
            simulation.sleep(140 * SECOND).await;
            assert!(count_leaderships(&cluster, node).await > 0);
        });
    }
}

#[test]
fn no_leadership_moves_if_all_nodes_are_throttled() {
    for seed in select_seeds(0..3) {
        Simulation::run(seed, async |simulation| {
            let layout = Layout::create_uniform(&["austin"], 6, 12);
            let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
            simulation.sleep(10 * SECOND).await;
            let version = cluster.get_map(SiteId(0)).version;
            let throttles =
                join_all(cluster.list_nodes().into_iter().map(|node| throttle_node(simulation, &cluster, node)));
            let _ = simulation.get_runtime().run_with_timeout(60 * SECOND, throttles).await;
            assert_eq!(cluster.get_map(SiteId(0)).version, version);
        });
    }
}
