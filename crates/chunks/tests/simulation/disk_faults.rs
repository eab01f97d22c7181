//! What one node keeps after a torn sector or a failed `fdatasync`.

use std::time::Duration;

use pandofs_chunks::{ChunkOptions, FileEditor};
use pandofs_runtime::disk::Disk;
use pandofs_runtime_sim::Simulation;

use crate::cluster::{Cluster, HOME, get_home_node};

#[test]
fn a_power_loss_during_an_append_keeps_all_earlier_records() {
    for seed in 0..40 {
        Simulation::run(seed, async |simulation| {
            let cluster = Cluster::start(simulation, 1, 3).await;
            let [node, peer, stopped_node] = [0, 1, 2].map(get_home_node);
            cluster.get_process(stopped_node).kill();
            let mut files = Vec::new();
            for _ in 0..10 {
                let write_files = async {
                    loop {
                        files.push(cluster.write_file(10_000, ChunkOptions::default()).await);
                    }
                };
                let timeout = Duration::from_micros(simulation.generate_random_below(20_000));
                let _ = simulation.get_runtime().run_with_timeout(timeout, write_files).await;
                cluster.get_process(node).kill_with_power_loss(&[cluster.get_disk(node)]);
                cluster.start_node(node).await.unwrap();
            }
            cluster.get_process(peer).kill();
            assert!(!files.is_empty());
            for (manifest, content) in files {
                cluster.assert_content(HOME, &manifest, &content).await;
            }
        });
    }
}

#[test]
fn a_write_that_is_repeated_after_a_failed_sync_and_a_restart_is_durable() {
    for seed in 0..10 {
        Simulation::run(seed, async |simulation| {
            let cluster = Cluster::start(simulation, 1, 3).await;
            let earlier_file = cluster.write_file(10_000, ChunkOptions::default()).await;
            let editor = FileEditor::new(cluster.start_client(HOME, ChunkOptions::default()), Default::default());
            let content = cluster.generate_bytes(10_000);
            editor.append(&content).await.unwrap();
            cluster.layout.list_nodes(HOME).for_each(|node| cluster.get_disk(node).set_syncs_failing(true));
            editor.flush().await.unwrap_err();
            for node in cluster.layout.list_nodes(HOME) {
                cluster.get_process(node).kill();
                cluster.get_disk(node).set_syncs_failing(false);
                cluster.start_node(node).await.unwrap();
            }
            let manifest = editor.flush().await.unwrap();
            for node in cluster.layout.list_nodes(HOME) {
                assert!(cluster.get_disk(node).list_files().unwrap().len() <= 2, "failed appends leave segments");
                cluster.get_process(node).kill_with_power_loss(&[cluster.get_disk(node)]);
                cluster.start_node(node).await.unwrap();
            }
            for (manifest, content) in [earlier_file, (manifest, content)] {
                cluster.assert_content(HOME, &manifest, &content).await;
            }
        });
    }
}
