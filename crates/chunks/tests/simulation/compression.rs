//! Compressible data on disks, within a site.

use std::time::Duration;

use pandofs_chunks::{ChunkOptions, Manifest};
use pandofs_runtime::disk::Disk;
use pandofs_runtime_sim::Simulation;

use crate::cluster::{Cluster, HOME, MIB, get_home_node};

const REPAIR_TIME: Duration = Duration::from_secs(10);
const SCRUB_TIME: Duration = Duration::from_secs(400);
const FIRST_SEGMENT: &str = "0000000000000001.segment";

async fn assert_only_replica(cluster: &Cluster, index: u16, files: &[(Manifest, Vec<u8>)]) {
    let peers = cluster.layout.list_nodes(HOME).filter(|node| node.index != index);
    peers.for_each(|node| cluster.get_process(node).kill());
    for (manifest, content) in files {
        cluster.assert_content(HOME, manifest, content).await;
    }
}

#[test]
fn text_takes_a_fifth_of_the_disk_and_each_range_of_it_is_read() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        let (manifest, content) = cluster.write_text_file(3 * MIB + 70_000).await;
        assert!(cluster.client_traffic.sent_bytes.get() < 3 * content.len() / 5);
        for node in cluster.layout.list_nodes(HOME) {
            simulation.sleep(REPAIR_TIME).await;
            let stored_bytes = cluster.get_stored_bytes(node);
            assert!(stored_bytes < content.len() / 5, "stored_bytes={stored_bytes}");
            assert!(cluster.get_status(node).await.stored_bytes <= stored_bytes as u64);
        }
        for _ in 0..200 {
            let offset = simulation.generate_random_below(content.len() as u64) as usize;
            let length = (1 + simulation.generate_random_below(200_000) as usize).min(content.len() - offset);
            let client = cluster.start_client(HOME, ChunkOptions::default());
            let data = client.read_range(&manifest, offset as u64, length).await.unwrap();
            assert!(data == content[offset..][..length], "offset={offset}, length={length}");
        }
    });
}

#[test]
fn compressed_and_plain_records_survive_power_loss_and_the_loss_of_the_index() {
    for seed in 0..20 {
        Simulation::run(seed, async |simulation| {
            let cluster = Cluster::start(simulation, 1, 3).await;
            let (node, mut files) = (get_home_node(0), Vec::new());
            cluster.get_process(get_home_node(2)).kill();
            for _ in 0..5 {
                let write_files = async {
                    loop {
                        let length = 5000 + simulation.generate_random_below(200_000) as usize;
                        files.push(cluster.write_text_file(length).await);
                        files.push(cluster.write_file(10_000, ChunkOptions::default()).await);
                    }
                };
                let timeout = Duration::from_micros(simulation.generate_random_below(20_000));
                let _ = simulation.get_runtime().run_with_timeout(timeout, write_files).await;
                cluster.get_process(node).kill_with_power_loss(&[cluster.get_disk(node)]);
                cluster.start_node(node).await.unwrap();
            }
            assert!(!files.is_empty());
            cluster.get_process(get_home_node(1)).kill();
            simulation.sleep(REPAIR_TIME).await;
            for has_index in [true, false] {
                cluster.get_process(node).kill();
                match has_index {
                    true => cluster.start_node(node).await.unwrap(),
                    false => cluster.start_with_engine(node, Default::default()).await.unwrap(),
                }
                assert_only_replica(&cluster, 0, &files).await;
            }
        });
    }
}

#[test]
fn a_corrupt_compressed_record_is_never_read_and_is_repaired_even_on_a_full_disk() {
    // In the proof, the frame table, the header of a frame, and its body.
    for (offset, is_full) in [100, 2101, 2170, 30_000].into_iter().flat_map(|offset| [(offset, false), (offset, true)])
    {
        Simulation::run(offset, async |simulation| {
            let (cluster, node) = (Cluster::start(simulation, 1, 3).await, get_home_node(0));
            let file = cluster.write_text_file(MIB).await;
            simulation.sleep(REPAIR_TIME).await;
            let disk = cluster.get_disk(node);
            disk.corrupt_byte(FIRST_SEGMENT, offset).unwrap();
            if is_full {
                disk.set_capacity(disk.open_file(FIRST_SEGMENT).unwrap().get_length().unwrap());
            }
            simulation.sleep(SCRUB_TIME).await;
            assert_eq!(cluster.get_status(node).await.counters.corrupt_chunk_count, 1, "offset={offset}");
            assert!(cluster.get_stored_bytes(node) < MIB / 2);
            assert_only_replica(&cluster, 0, &[file]).await;
        });
    }
}

#[test]
fn a_wiped_node_stores_its_copies_compressed() {
    Simulation::run(1, async |simulation| {
        let (cluster, node) = (Cluster::start(simulation, 1, 3).await, get_home_node(0));
        let file = cluster.write_text_file(3 * MIB).await;
        simulation.sleep(REPAIR_TIME).await;
        cluster.wipe_and_start_node(node).await;
        simulation.sleep(6 * REPAIR_TIME).await;
        assert!(cluster.get_stored_bytes(node) < 3 * MIB / 5);
        assert_only_replica(&cluster, 0, &[file]).await;
    });
}
