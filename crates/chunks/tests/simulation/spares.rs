//! Writes beside homes that lack a quorum.

use std::time::Duration;

use futures_util::future::join_all;
use pandofs_chunks::{ChunkOptions, FileEditor, Manifest};
use pandofs_runtime_sim::{Process, Simulation};

use crate::cluster::{Cluster, HOME, PRIORITY, SITES, create_tiny_options, get_home_node};

const NODE_COUNT: u16 = 8;
const FILE_BYTES: usize = 12_000;
const BALANCE_TIME: Duration = Duration::from_secs(30);

/// What each node of `site` stores once all are balanced.
async fn list_stored_bytes(cluster: &Cluster, site_index: usize) -> Vec<u64> {
    cluster.simulation.sleep(BALANCE_TIME).await;
    let statuses = join_all(cluster.layout.list_nodes(SITES[site_index]).map(|node| cluster.get_status(node))).await;
    assert!(statuses.iter().all(|status| status.is_balanced), "{statuses:?}");
    statuses.iter().map(|status| status.stored_bytes).collect()
}

/// Both sites rank their nodes alike, so the other one shows where the chunks of `manifest` belong.
async fn check_chunks_are_home(cluster: &Cluster, manifest: &Manifest) {
    let remote_client = cluster.start_client(SITES[1], ChunkOptions::default());
    remote_client.ensure_content_local(manifest, HOME, PRIORITY).await.unwrap();
    assert_eq!(list_stored_bytes(cluster, 0).await, list_stored_bytes(cluster, 1).await);
}

#[test]
fn chunks_are_written_read_and_shipped_beside_up_to_four_dead_nodes_and_move_home_later() {
    for (dead_count, is_paused) in [(2, false), (2, true), (4, false), (4, true)] {
        Simulation::run(dead_count.into(), async |simulation| {
            let cluster = Cluster::start(simulation, 2, NODE_COUNT).await;
            simulation.sleep(BALANCE_TIME).await;
            let dead_nodes = (0..dead_count).map(get_home_node);
            let stop_process = if is_paused { Process::pause } else { Process::kill };
            dead_nodes.clone().for_each(|node| stop_process(&cluster.get_process(node)));

            let start = simulation.get_time();
            let (manifest, content) = cluster.write_file(FILE_BYTES, create_tiny_options()).await;
            assert!(simulation.get_time() - start < Duration::from_secs(2), "{:?}", simulation.get_time() - start);
            cluster.assert_content(HOME, &manifest, &content).await;
            cluster.start_client(HOME, ChunkOptions::default()).retain_content(&manifest).await.unwrap();
            cluster.assert_content(SITES[1], &manifest, &content).await;

            for node in dead_nodes {
                if is_paused { cluster.get_process(node).resume() } else { cluster.start_node(node).await.unwrap() }
            }
            simulation.partition_sites(&[&[HOME], &[SITES[1]]]);
            cluster.assert_content(HOME, &manifest, &content).await;
            simulation.heal_network();
            check_chunks_are_home(&cluster, &manifest).await;
        });
    }
}

#[test]
fn site_with_two_dead_nodes_fetches_from_another() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, 2, NODE_COUNT).await;
        let content = cluster.generate_bytes(FILE_BYTES);
        let manifest = cluster.start_client(SITES[1], create_tiny_options()).write_content(&content).await.unwrap();
        (0..2).for_each(|index| cluster.get_process(get_home_node(index)).kill());
        let client = cluster.start_client(HOME, ChunkOptions::default());
        client.ensure_content_local(&manifest, SITES[1], PRIORITY).await.unwrap();
        simulation.partition_sites(&[&[HOME], &[SITES[1]]]);
        cluster.get_process(get_home_node(2)).kill();
        cluster.assert_content(HOME, &manifest, &content).await;
    });
}

/// Only spares then hold the chunks whose homes are the first three nodes.
#[test]
fn spares_restore_a_chunk_after_a_power_loss_and_the_loss_of_its_only_live_home() {
    for seed in 0..4 {
        Simulation::run(seed, async |simulation| {
            let cluster = Cluster::start(simulation, 2, NODE_COUNT).await;
            (0..2).for_each(|index| cluster.get_process(get_home_node(index)).kill());
            let editor = FileEditor::new(cluster.start_client(HOME, create_tiny_options()), Manifest::default());
            let content = cluster.generate_bytes(FILE_BYTES);
            editor.append(&content).await.unwrap();
            let manifest = editor.flush().await.unwrap();
            for node in (2..NODE_COUNT).map(get_home_node) {
                cluster.get_process(node).kill_with_power_loss(&[cluster.get_disk(node)]);
            }
            cluster.wipe_and_start_node(get_home_node(2)).await;
            for index in (0..NODE_COUNT).filter(|&index| index != 2) {
                cluster.start_node(get_home_node(index)).await.unwrap();
            }
            cluster.assert_content(HOME, &manifest, &content).await;
            check_chunks_are_home(&cluster, &manifest).await;
        });
    }
}
