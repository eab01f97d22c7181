//! Replaces a node of a site while the faults continue.

use std::time::Duration;

use pandofs_runtime::probe;
use pandofs_server::SimulatedCluster;
use pandofs_transport::{NodeId, SiteId};

use crate::random::Random;

/// Adds a node to `site` at a random time before `end_time`, and then starts to drain another, which it returns.
pub async fn start_replacement(cluster: &SimulatedCluster, site: SiteId, end_time: Duration) -> NodeId {
    let simulation = &cluster.simulation;
    let drained_node = simulation.choose(&Vec::from_iter(cluster.layout.list_nodes(site)));
    simulation.sleep(simulation.generate_duration((end_time - simulation.get_time()) / 2)).await;
    let added_node = cluster.add_node(site).await.expect("a node is added once the site has a majority");
    tracing::info!("{:?}: added {added_node:?}, draining {drained_node:?}", simulation.get_time());
    // The request is refused while fewer than three other nodes are active.
    while cluster.drain_node(drained_node).await.is_err() {
        simulation.sleep(Duration::from_millis(500)).await;
    }
    drained_node
}

/// Removes and destroys `node` as soon as it is drained, so that the later checks find anything that only it held.
pub async fn finish_replacement(cluster: &SimulatedCluster, node: NodeId) {
    cluster.wait_for_map(node.site, |map| map.is_vacant(node.index)).await;
    cluster.remove_node(node).await.expect("a vacant node can be removed");
    cluster.kill_node(node);
    probe!("simulator.node_replaced");
}
