//! Coordinators that are cut off, or that are busy with transfers.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, join_all, select};
use pandofs_chunks::{ChunkOptions, Manifest};
use pandofs_runtime_sim::Simulation;

use crate::cluster::{Cluster, HOME, MIB, PRIORITY, SITES, create_tiny_options, get_home_node};

async fn write_remote_files(
    cluster: &Cluster,
    file_count: usize,
    length: usize,
    options: ChunkOptions,
) -> Vec<(Manifest, Vec<u8>)> {
    let (writer, mut files) = (cluster.start_client(SITES[1], options), Vec::new());
    for _ in 0..file_count {
        let content = cluster.generate_bytes(length);
        files.push((writer.write_content(&content).await.unwrap(), content));
    }
    files
}

#[test]
fn a_node_that_is_cut_off_from_its_peers_fails_no_commit() {
    Simulation::run(1, async |simulation| {
        let (cluster, mut manifests) = (Cluster::start(simulation, 1, 3).await, Vec::new());
        for index in 0..20 {
            // The node lacks half of the files.
            if index == 10 {
                simulation.isolate_node(get_home_node(2));
            }
            let options = if index % 5 == 0 { create_tiny_options() } else { ChunkOptions::default() };
            manifests.push(cluster.write_file(5000, options).await.0);
        }
        simulation.heal_network();
        (0..2).for_each(|index| simulation.cut_link(get_home_node(index), get_home_node(2)));
        let client = cluster.start_client(HOME, ChunkOptions::default());
        for manifest in &manifests {
            assert_eq!(client.retain_content(manifest).await, Ok(()));
        }
    });
}

#[test]
fn a_node_that_is_cut_off_from_another_site_fails_no_fetch() {
    Simulation::run(2, async |simulation| {
        let cluster = Cluster::start(simulation, 2, 3).await;
        simulation.cut_link(get_home_node(2), SITES[1]);
        let client = cluster.start_client(HOME, ChunkOptions::default());
        let files = write_remote_files(&cluster, 30, 100_000, ChunkOptions::default()).await;
        for (index, (manifest, content)) in files.iter().enumerate() {
            match index % 3 {
                0 => client.ensure_content_local(manifest, SITES[1], PRIORITY).await.unwrap(),
                1 => client.retain_content(manifest).await.unwrap(),
                _ => cluster.assert_content(HOME, manifest, content).await,
            }
        }
    });
}

#[test]
fn a_commit_of_local_chunks_does_not_wait_for_commits_that_need_another_site() {
    Simulation::run(3, async |simulation| {
        let cluster = Cluster::start(simulation, 2, 3).await;
        let with_pages = ChunkOptions { root_entry_count: 2, ..ChunkOptions::default() };
        // They exceed the transfer budget and the page slots of each node.
        let mut remote_files = write_remote_files(&cluster, 10, 32 * MIB, ChunkOptions::default()).await;
        remote_files.extend(write_remote_files(&cluster, 30, 3 * MIB, with_pages).await);
        simulation.set_wan_bandwidth(Some(5));
        let client = cluster.start_client(HOME, ChunkOptions::default());
        let remote_commits = join_all(remote_files.iter().map(|(manifest, _)| client.retain_content(manifest)));
        let local_commits = pin!(async {
            simulation.sleep(Duration::from_secs(2)).await;
            for (length, options) in [(8 * MIB, ChunkOptions::default()), (3000, create_tiny_options())] {
                let ((manifest, _), start) = (cluster.write_file(length, options).await, simulation.get_time());
                client.retain_content(&manifest).await.unwrap();
                assert!(simulation.get_time() - start < Duration::from_secs(1));
            }
        });
        assert!(matches!(select(local_commits, remote_commits).await, Either::Left(_)));
    });
}
