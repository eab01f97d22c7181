//! Nodes that append to several segments at a time, on one disk or on two.

use std::collections::BTreeSet;
use std::time::Duration;

use pandofs_chunks::{ChunkClient, ChunkError, ChunkOptions, Collector, Manifest};
use pandofs_runtime::disk::Disk;
use pandofs_runtime_sim::{SimulatedDisk, Simulation};
use pandofs_transport::{NodeId, SiteId};

use crate::cluster::{Cluster, HOME, MIB, get_home_node};

const NODE: NodeId = NodeId { site: HOME, index: 0 };
const REPAIR_TIME: Duration = Duration::from_secs(10);

async fn add_disk(cluster: &Cluster, node: NodeId) -> SimulatedDisk {
    let disk = cluster.simulation.create_disk();
    cluster.further_disks.borrow_mut().insert(node, vec![disk.clone()]);
    cluster.start_node(node).await.unwrap();
    disk
}

/// Reads `files` while only [`NODE`] runs.
async fn assert_node_has_files(cluster: &Cluster, files: &[(Manifest, Vec<u8>)]) {
    [1, 2].into_iter().for_each(|index| cluster.get_process(get_home_node(index)).kill());
    for (manifest, content) in files {
        cluster.assert_content(HOME, manifest, content).await;
    }
}

fn count_bytes(disk: &SimulatedDisk) -> usize {
    let usage = disk.get_usage().unwrap();
    (usage.total_bytes - usage.available_bytes) as usize
}

#[test]
fn a_power_loss_keeps_the_records_of_all_lanes_from_before_and_after_a_checkpoint() {
    for seed in 0..6 {
        Simulation::run(seed, async |simulation| {
            let cluster = Cluster::start(simulation, 1, 3).await;
            cluster.get_process(get_home_node(2)).kill();
            let mut files = vec![cluster.write_file(24 * MIB, ChunkOptions::default()).await];
            assert!(cluster.get_disk(NODE).list_files().unwrap().len() > 1, "the node has used one lane");
            simulation.sleep(Duration::from_secs(6)).await;
            files.push(cluster.write_file(12 * MIB, ChunkOptions::default()).await);
            let timeout = Duration::from_micros(simulation.generate_random_below(10_000));
            let interrupted_write = cluster.write_file(12 * MIB, ChunkOptions::default());
            let _ = simulation.get_runtime().run_with_timeout(timeout, interrupted_write).await;
            cluster.get_process(get_home_node(1)).kill();
            cluster.get_process(NODE).kill_with_power_loss(&[cluster.get_disk(NODE)]);
            cluster.start_node(NODE).await.unwrap();
            assert_node_has_files(&cluster, &files).await;
        });
    }
}

#[test]
fn the_other_disk_takes_the_writes_and_the_chunks_of_a_failed_one() {
    for seed in 0..4 {
        Simulation::run(seed, async |simulation| {
            let cluster = Cluster::start(simulation, 1, 3).await;
            let disks = [cluster.get_disk(NODE).clone(), add_disk(&cluster, NODE).await];
            let mut files = vec![cluster.write_file(24 * MIB, ChunkOptions::default()).await];
            simulation.sleep(REPAIR_TIME).await;
            let failed_disk = &disks[seed as usize % 2];
            let lost_count = count_bytes(failed_disk) / MIB;
            assert!((2..23).contains(&lost_count), "lost_count={lost_count}");
            for name in failed_disk.list_files().unwrap() {
                let length = failed_disk.open_file(&name).unwrap().get_length().unwrap();
                (100..length).step_by(MIB / 2).for_each(|offset| failed_disk.corrupt_byte(&name, offset).unwrap());
            }
            failed_disk.fail_writes();

            // This write needs the node.
            cluster.get_process(get_home_node(2)).kill();
            files.push(cluster.write_file(8 * MIB, ChunkOptions::default()).await);
            simulation.sleep(REPAIR_TIME).await;
            assert_eq!(cluster.get_status(NODE).await.counters.corrupt_chunk_count, lost_count as u64);
            assert_eq!(count_bytes(&disks[1 - seed as usize % 2]) / MIB, 24 + 8);
            assert_node_has_files(&cluster, &files).await;
        });
    }
}

#[test]
fn a_node_starts_without_a_disk_and_finds_its_chunks_when_it_returns() {
    for has_peers in [true, false] {
        Simulation::run(1, async |simulation| {
            let cluster = Cluster::start(simulation, 1, 3).await;
            let disk = add_disk(&cluster, NODE).await;
            let files = [cluster.write_file(24 * MIB, ChunkOptions::default()).await];
            simulation.sleep(REPAIR_TIME).await;
            assert!(count_bytes(&disk) > MIB);
            if has_peers {
                disk.fail_writes();
            } else {
                [1, 2].into_iter().for_each(|index| cluster.get_process(get_home_node(index)).kill());
                cluster.further_disks.take();
            }
            cluster.start_node(NODE).await.unwrap();
            simulation.sleep(REPAIR_TIME).await;
            assert_eq!(count_bytes(cluster.get_disk(NODE)) / MIB == 24, has_peers);
            if !has_peers {
                cluster.further_disks.borrow_mut().insert(NODE, vec![disk]);
                cluster.start_node(NODE).await.unwrap();
            }
            assert_node_has_files(&cluster, &files).await;
        });
    }
}

#[test]
fn a_disk_with_segments_that_no_checkpoint_has_can_return_and_its_loss_outlasts_a_restart() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        let disk = add_disk(&cluster, NODE).await;
        let mut files = vec![cluster.write_file(4 * MIB, ChunkOptions::default()).await];
        simulation.sleep(REPAIR_TIME).await;
        let process = simulation.start_node(NodeId { index: 99, ..NODE });
        let (runtime, network, layout) = (process.get_runtime(), process.get_network(), cluster.layout.clone());
        let collector = Collector::new(&ChunkClient::new(runtime, network, layout, HOME, ChunkOptions::default()));
        collector.confirm_audit(&collector.poll_nodes(&[]).await).await;
        files.push(cluster.write_file(24 * MIB, ChunkOptions::default()).await);
        simulation.sleep(Duration::from_secs(1)).await;
        cluster.further_disks.take();
        for _ in 0..2 {
            cluster.start_node(NODE).await.unwrap();
            simulation.sleep(REPAIR_TIME).await;
        }
        [1, 2].into_iter().for_each(|index| cluster.get_process(get_home_node(index)).kill());
        assert!(collector.poll_nodes(&[]).await.is_loss_possible());
        cluster.further_disks.borrow_mut().insert(NODE, vec![disk]);
        cluster.start_node(NODE).await.unwrap();
        assert_node_has_files(&cluster, &files).await;
    });
}

#[test]
fn writes_are_refused_only_when_all_disks_are_full() {
    Simulation::run(1, async |simulation| {
        let (cluster, mut names) = (Cluster::start(simulation, 1, 3).await, BTreeSet::new());
        for node in cluster.layout.list_nodes(HOME) {
            cluster.get_disk(node).set_capacity(16 << 20);
            add_disk(&cluster, node).await.set_capacity(32 << 20);
        }
        let (client, mut file_count) = (cluster.start_client(HOME, ChunkOptions::default()), 0);
        assert_eq!(client.get_site_usage().await.unwrap().available_bytes, 45 << 20);
        while client.write_content(&cluster.generate_bytes(MIB)).await != Err(ChunkError::NoSpace) {
            file_count += 1;
        }
        assert_eq!(file_count, 14 + 29);
        for disk in [cluster.get_disk(NODE), &cluster.further_disks.borrow()[&NODE][0]] {
            assert!(disk.list_files().unwrap().into_iter().all(|name| names.insert(name)));
        }
    });
}

#[test]
fn content_on_absent_disks_is_lost_only_once_they_are_replaced() {
    Simulation::run(0, async |simulation| {
        let (cluster, nodes) = (Cluster::start(simulation, 2, 3).await, [0, 1, 2].map(get_home_node));
        let (manifest, _) = cluster.write_file(MIB, ChunkOptions::default()).await;
        simulation.sleep(REPAIR_TIME).await;
        for node in nodes {
            cluster.get_process(node).kill();
            cluster.get_disk(node).wipe();
        }
        for (absent_count, expected) in
            [(3, Err(ChunkError::Unavailable)), (2, Err(ChunkError::Unavailable)), (1, Ok(true))]
        {
            cluster.nodes_with_absent_disk.replace(nodes[..absent_count].to_vec());
            for node in nodes {
                cluster.start_node(node).await.unwrap();
            }
            let client = cluster.start_client(SiteId(1), ChunkOptions::default());
            assert_eq!(client.is_content_lost(&manifest, &[HOME]).await, expected, "absent_count={absent_count}");
        }
    });
}
