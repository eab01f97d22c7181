//! The scrub, the refilling of a wiped node, and changes of the site's nodes.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_chunks::{ChunkClient, ChunkOptions};
use pandofs_runtime::disk::Disk;
use pandofs_runtime_sim::{Process, Simulation};
use pandofs_transport::{ChunkNodes, Membership, NodeId, SiteMap};

use crate::cluster::{Cluster, HOME, MIB, PRIORITY, SITES, create_tiny_options, get_home_node};

const BALANCE_TIME: Duration = Duration::from_secs(30);
const SCRUB_TIME: Duration = Duration::from_secs(330);

async fn list_stored_bytes(cluster: &Cluster) -> Vec<u64> {
    let mut byte_counts = Vec::new();
    for node in cluster.layout.list_nodes(HOME) {
        let status = cluster.get_status(node).await;
        assert!(status.is_balanced, "{node:?} is not balanced");
        byte_counts.push(status.stored_bytes);
    }
    byte_counts
}

pub fn publish_nodes(cluster: &Cluster, process: &Process, epoch: u64, current: &[u16]) {
    let chunk_nodes = ChunkNodes { epoch, current: current.iter().copied().collect(), previous: Vec::new() };
    let map = SiteMap { version: epoch, chunk_nodes, ..SiteMap::create_initial(&cluster.layout, HOME) };
    let membership = Membership::new(process.get_runtime(), process.get_network(), cluster.layout.clone());
    membership.publish_map(HOME, Rc::new(map));
}

fn corrupt_first_segment(cluster: &Cluster, node: NodeId) {
    let disk = cluster.get_disk(node);
    disk.corrupt_byte(&disk.list_files().unwrap()[0], 500_000).unwrap();
}

#[test]
fn a_wiped_node_regains_all_its_chunks_without_reads() {
    for seed in 0..10 {
        Simulation::run(seed, async |simulation| {
            let cluster = Cluster::start(simulation, 1, 5).await;
            let (manifest, content) = cluster.write_file(30_000, create_tiny_options()).await;
            simulation.sleep(BALANCE_TIME).await;
            let expected = list_stored_bytes(&cluster).await;
            for index in 0..5 {
                cluster.wipe_and_start_node(get_home_node(index)).await;
                // A peer that was wiped earlier in the loop would lose its index.
                if index == 0 {
                    simulation.sleep(Duration::from_millis(simulation.generate_random_below(1500))).await;
                    cluster.start_node(get_home_node(1)).await.unwrap();
                }
                simulation.sleep(BALANCE_TIME).await;
                assert_eq!(list_stored_bytes(&cluster).await, expected);
            }
            cluster.assert_content(HOME, &manifest, &content).await;
        });
    }
}

#[test]
fn an_idle_site_refills_a_node_faster_than_at_the_lower_rate() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        cluster.write_file(256 * MIB, ChunkOptions::default()).await;
        simulation.sleep(BALANCE_TIME).await;
        cluster.wipe_and_start_node(get_home_node(0)).await;
        while cluster.get_stored_bytes(get_home_node(0)) == 0 {
            simulation.sleep(Duration::from_millis(10)).await;
        }
        // Two nodes would send 128 MiB.
        simulation.sleep(Duration::from_secs(1)).await;
        assert!(cluster.get_stored_bytes(get_home_node(0)) > 256 * MIB);
    });
}

#[test]
fn the_scrub_repairs_from_another_replica_or_site() {
    for corrupt_count in [1, 3] {
        Simulation::run(1, async |simulation| {
            let cluster = Cluster::start(simulation, 2, 3).await;
            let (manifest, content) = cluster.write_file(MIB, ChunkOptions::default()).await;
            let remote_client = cluster.start_client(SITES[1], ChunkOptions::default());
            remote_client.ensure_content_local(&manifest, HOME, PRIORITY).await.unwrap();
            simulation.sleep(BALANCE_TIME).await;
            (0..corrupt_count).for_each(|index| corrupt_first_segment(&cluster, get_home_node(index)));
            simulation.sleep(SCRUB_TIME).await;

            let counters = cluster.get_status(get_home_node(0)).await.counters;
            assert!(counters.scrub_pass_count == 1 && counters.repaired_chunk_count >= 1, "{counters:?}");
            simulation.partition_sites(&[&[HOME], &[SITES[1]]]);
            for index in [1, 2] {
                cluster.get_process(get_home_node(index)).kill();
            }
            cluster.assert_content(HOME, &manifest, &content).await;
        });
    }
}

#[test]
fn chunks_follow_the_chunk_nodes_and_stay_readable() {
    for seed in 0..10 {
        Simulation::run(seed, async |simulation| {
            let cluster = Cluster::start(simulation, 1, 6).await;
            let (manifest, content) = cluster.write_file(20_000, create_tiny_options()).await;
            simulation.sleep(BALANCE_TIME).await;
            let total_bytes: u64 = list_stored_bytes(&cluster).await.iter().sum();
            for (epoch, current) in [(1, &[0, 1, 2][..]), (2, &[3, 4, 5]), (3, &[0, 2, 4, 5])] {
                // While one target is down, no chunk that it should hold may leave its old nodes.
                let down = get_home_node(current[0]);
                simulation.isolate_node(down);
                for node in cluster.layout.list_nodes(HOME) {
                    publish_nodes(&cluster, &cluster.get_process(node), epoch, current);
                }
                for _ in 0..3 {
                    let process = simulation.start_client(HOME, false);
                    publish_nodes(&cluster, &process, epoch, current);
                    let (runtime, network, layout) = (process.get_runtime(), process.get_network(), &cluster.layout);
                    let client = ChunkClient::new(runtime, network, layout.clone(), HOME, ChunkOptions::default());
                    assert!(client.read_range(&manifest, 0, usize::MAX).await.unwrap() == content);
                    simulation.sleep(Duration::from_millis(simulation.generate_random_below(2000))).await;
                }
                simulation.heal_network();
                simulation.sleep(2 * BALANCE_TIME).await;
                let stored_bytes = list_stored_bytes(&cluster).await;
                assert_eq!(stored_bytes.iter().sum::<u64>(), total_bytes);
                for index in (0..6).filter(|index| !current.contains(index)) {
                    assert_eq!(cluster.get_stored_bytes(get_home_node(index)), 0);
                }
            }
        });
    }
}

/// By its own map, each half of the site must hand its chunks over to the other half.
#[test]
fn nodes_with_different_maps_do_not_free_each_others_replicas() {
    for seed in 0..10 {
        Simulation::run(seed, async |simulation| {
            let cluster = Cluster::start(simulation, 1, 6).await;
            cluster.write_file(20_000, create_tiny_options()).await;
            simulation.sleep(BALANCE_TIME).await;
            let total_bytes: u64 = list_stored_bytes(&cluster).await.iter().sum();
            for node in cluster.layout.list_nodes(HOME) {
                let (epoch, current) = if node.index < 3 { (1, [3, 4, 5]) } else { (2, [0, 1, 2]) };
                publish_nodes(&cluster, &cluster.get_process(node), epoch, &current);
            }
            simulation.sleep(2 * BALANCE_TIME).await;
            assert_eq!(list_stored_bytes(&cluster).await, [1, 1, 1, 0, 0, 0].map(|share| share * total_bytes / 3));
        });
    }
}

#[test]
fn a_site_that_restarts_does_not_return_to_its_first_placement() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 6).await;
        for node in cluster.layout.list_nodes(HOME) {
            publish_nodes(&cluster, &cluster.get_process(node), 1, &[3, 4, 5]);
        }
        simulation.sleep(BALANCE_TIME).await;
        for node in cluster.layout.list_nodes(HOME) {
            cluster.start_node(node).await.unwrap();
        }
        cluster.write_file(20_000, create_tiny_options()).await;
        simulation.sleep(BALANCE_TIME).await;
        assert_eq!(list_stored_bytes(&cluster).await[..3], [0; 3]);
    });
}

/// Returns the stored bytes of all nodes, as soon as all of them report balance.
async fn wait_for_balance(cluster: &Cluster) -> u64 {
    loop {
        let statuses = join_all(cluster.layout.list_nodes(HOME).map(|node| cluster.get_status(node))).await;
        if statuses.iter().all(|status| status.is_balanced) {
            return statuses.iter().map(|status| status.stored_bytes).sum();
        }
        cluster.simulation.sleep(Duration::from_millis(100)).await;
    }
}

#[test]
fn a_site_is_not_balanced_until_missed_writes_are_repaired() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        simulation.sleep(BALANCE_TIME).await;
        simulation.isolate_node(get_home_node(2));
        cluster.write_file(10 * MIB, ChunkOptions::default()).await;
        simulation.sleep(BALANCE_TIME).await;
        simulation.heal_network();
        assert_eq!(wait_for_balance(&cluster).await >> 20, 30);
    });
}

#[test]
fn a_site_is_not_balanced_until_every_node_knows_of_a_wiped_one() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 6).await;
        cluster.write_file(10_000, create_tiny_options()).await;
        simulation.sleep(BALANCE_TIME).await;
        let expected = wait_for_balance(&cluster).await;
        for index in 3..6 {
            cluster.wipe_and_start_node(get_home_node(index)).await;
            assert_eq!(wait_for_balance(&cluster).await, expected);
        }
    });
}

#[test]
fn a_node_whose_segment_is_missing_or_truncated_is_refilled() {
    for remaining_bytes in [None, Some(3 * MIB as u64)] {
        Simulation::run(1, async |simulation| {
            let (cluster, node) = (Cluster::start(simulation, 1, 3).await, get_home_node(0));
            let (manifest, content) = cluster.write_file(8 * MIB, ChunkOptions::default()).await;
            simulation.sleep(BALANCE_TIME).await;
            cluster.get_process(node).kill();
            let (disk, name) = (cluster.get_disk(node), &cluster.get_disk(node).list_files().unwrap()[0]);
            match remaining_bytes {
                None => disk.remove_file(name).unwrap(),
                Some(length) => disk.open_file(name).unwrap().set_length(length).unwrap(),
            }
            cluster.start_node(node).await.unwrap();
            simulation.sleep(BALANCE_TIME).await;
            (1..3).for_each(|index| cluster.get_process(get_home_node(index)).kill());
            cluster.assert_content(HOME, &manifest, &content).await;
        });
    }
}

#[test]
fn a_node_whose_older_segment_has_zeros_in_place_of_records_is_refilled() {
    // The second copy of the segment ends within a record.
    for copied_record_bytes in [0, 4096] {
        Simulation::run(1, async |simulation| {
            let (cluster, node) = (Cluster::start(simulation, 1, 3).await, get_home_node(0));
            let mut files = Vec::new();
            for _ in 0..100 {
                files.push(cluster.write_file(8000, ChunkOptions::default()).await);
            }
            simulation.sleep(BALANCE_TIME).await;
            let disk = cluster.get_disk(node);
            let segment = disk.open_file(&disk.list_files().unwrap()[0]).unwrap();
            let length = segment.get_length().unwrap();
            let copy = segment.read_uncached_at(length as usize, 0).unwrap();
            let zeros_start = copy.iter().rposition(|&byte| byte != 0).unwrap().next_multiple_of(4096);
            for _ in 0..3 {
                files.push(cluster.write_file(8000, ChunkOptions::default()).await);
            }
            simulation.sleep(BALANCE_TIME).await;
            cluster.get_process(node).kill();
            assert_eq!(segment.get_length().unwrap(), length);
            let offset = zeros_start + copied_record_bytes;
            segment.write_at(&copy[offset..], offset as u64).unwrap();
            cluster.start_node(node).await.unwrap();
            simulation.sleep(BALANCE_TIME).await;
            (1..3).for_each(|index| cluster.get_process(get_home_node(index)).kill());
            for (manifest, content) in files {
                cluster.assert_content(HOME, &manifest, &content).await;
            }
        });
    }
}

#[test]
fn recovery_finds_the_records_after_a_corrupt_header() {
    Simulation::run(1, async |simulation| {
        let (cluster, node) = (Cluster::start(simulation, 1, 3).await, get_home_node(0));
        cluster.write_file(200_000, ChunkOptions::default()).await;
        let (manifest, content) = cluster.write_file(3000, create_tiny_options()).await;
        simulation.sleep(BALANCE_TIME).await;
        cluster.layout.list_nodes(HOME).for_each(|node| cluster.get_process(node).kill());
        let disk = cluster.get_disk(node);
        disk.corrupt_byte(&disk.list_files().unwrap()[0], 20).unwrap();
        cluster.start_with_engine(node, Default::default()).await.unwrap();
        cluster.assert_content(HOME, &manifest, &content).await;
    });
}
