//! Writes resume within [`FAILOVER_LIMIT`] of virtual time while any one node of the site is paused.

use std::time::Duration;

use pandofs_client::{Client, Credentials, Inode, OpenOptions};
use pandofs_runtime_sim::Simulation;
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{Layout, NodeId, SiteId};

const SITE: SiteId = SiteId(0);
const FAILOVER_LIMIT: Duration = Duration::from_secs(2);
const BLOCK_BYTES: usize = 3000;
/// More extents than a manifest's root holds, so the file has pages.
const PAGED_BLOCK_COUNT: usize = 200;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Scenario {
    AllReplicasHaveChunks,
    /// The paused node is one of only two holders, so the commit must make a third copy.
    OneReplicaLacksChunks,
}

fn create_block(index: usize) -> Vec<u8> {
    (index as u32).to_be_bytes().repeat(BLOCK_BYTES / 4)
}

async fn append_block(client: &Client, index: usize) {
    let file = client.create_and_open(Inode::ROOT, b"log", 0o644, OpenOptions::WRITE).await.unwrap();
    file.append(&create_block(index)).await.unwrap();
    file.close().await.unwrap();
}

/// Appends `block_count` blocks, pauses a node, and appends more from two clients in turn. Each open has a base that
/// another client has committed, so its commit must ask the chunk servers to retain the base's chunks.
fn check_appends(seed: u64, node_count: u16, paused_index: u16, block_count: usize, scenario: Scenario) {
    Simulation::run(seed, async |simulation| {
        let layout = Layout::create_uniform(&["austin"], node_count, 4);
        let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
        let clients = [(); 2].map(|()| Client::new(cluster.create_client_router(SITE, true), SITE, Credentials::ROOT));
        let lagging_node = NodeId { site: SITE, index: (paused_index + 1) % node_count };
        if scenario == Scenario::OneReplicaLacksChunks {
            cluster.kill_node(lagging_node);
        }
        let file = clients[0].create_and_open(Inode::ROOT, b"log", 0o644, OpenOptions::WRITE).await.unwrap();
        for index in 0..block_count {
            file.append(&create_block(index)).await.unwrap();
            file.sync().await.unwrap();
        }
        file.close().await.unwrap();
        if scenario == Scenario::OneReplicaLacksChunks {
            cluster.restart_node(lagging_node);
            simulation.sleep(Duration::from_millis(500)).await;
        }

        cluster.get_process(NodeId { site: SITE, index: paused_index }).pause();
        let (start, total_count) = (simulation.get_time(), block_count + 6);
        for index in block_count..total_count {
            append_block(&clients[index % 2], index).await;
        }
        let duration = simulation.get_time() - start;
        assert!(
            duration < FAILOVER_LIMIT,
            "appends took {duration:?}: seed {seed}, node {paused_index} of {node_count}, {block_count} blocks"
        );
        assert!(clients[0].read_file(b"log").await.unwrap() == Vec::from_iter((0..total_count).flat_map(create_block)));
    });
}

fn check_each_paused_node(scenario: Scenario) {
    for node_count in [3, 5] {
        for paused_index in 0..node_count {
            for (seed, block_count) in (0..).zip([1, 2, 8, PAGED_BLOCK_COUNT]) {
                check_appends(seed, node_count, paused_index, block_count, scenario);
            }
        }
    }
}

#[test]
fn appends_do_not_wait_for_a_paused_node() {
    check_each_paused_node(Scenario::AllReplicasHaveChunks);
}

#[test]
fn appends_do_not_wait_for_a_paused_node_that_is_one_of_two_holders() {
    check_each_paused_node(Scenario::OneReplicaLacksChunks);
}
