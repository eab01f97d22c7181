//! A writer whose map is older than the drain of a node.

use pandofs_chunks::{ChunkClient, ChunkOptions};
use pandofs_runtime::probe;
use pandofs_server::SimulatedCluster;
use pandofs_transport::NodeId;

use crate::random::Random;

/// In a site with spare nodes, some of the chunks are then placed on the drained node.
const CHUNK_COUNT: usize = 8;
const CHUNK_BYTES: usize = 1024;

/// Writes by the site's first map while one node is cut off, and reads the result without `drained_node` and another one.
pub async fn check_outdated_writer(cluster: &SimulatedCluster, drained_node: NodeId) {
    let (simulation, site) = (&cluster.simulation, drained_node.site);
    cluster.wait_for_map(site, |map| map.is_vacant(drained_node.index)).await;
    let create_client = || {
        let router = cluster.create_client_router(site, true);
        let options = ChunkOptions { chunk_bytes: CHUNK_BYTES, ..ChunkOptions::default() };
        ChunkClient::new(router.runtime.clone(), router.network.clone(), router.layout.clone(), site, options)
    };
    let others = Vec::from_iter(cluster.layout.list_nodes(site).filter(|&node| node != drained_node));
    let content = Vec::from_iter((0..CHUNK_COUNT * CHUNK_BYTES).map(|_| simulation.generate_index(256) as u8));

    let writer = create_client();
    simulation.set_client_maps_frozen(site, true);
    simulation.isolate_node(simulation.choose(&others));
    let manifest = writer.write_content(&content).await.expect("a write succeeds while one node is cut off");
    simulation.set_client_maps_frozen(site, false);
    simulation.heal_network();

    [drained_node, simulation.choose(&others)].into_iter().for_each(|node| simulation.isolate_node(node));
    let result = create_client().read_range(&manifest, 0, usize::MAX).await;
    assert!(result.is_ok_and(|read| read == content), "a drained node has counted toward the quorum of a chunk");
    simulation.heal_network();
    probe!("simulator.outdated_writer_checked");
}
