//! Corrupt tables are rebuilt without an operator, and cost no other data.

use std::rc::Rc;
use std::time::Duration;

use pandofs_client::{Client, Credentials};
use pandofs_runtime::disk::Disk;
use pandofs_runtime_sim::{SimulatedDisk, Simulation};
use pandofs_server::{NodeOptions, NodeStatus, SimulatedCluster, accept_loss, get_node_status};
use pandofs_transport::{Layout, NodeId, SiteId};

const SITE: SiteId = SiteId(0);
const SECOND: Duration = Duration::from_secs(1);
/// More than the pause between two passes of the scrub.
const SCRUB_TIME: Duration = Duration::from_secs(100);
const FILE_COUNT: u32 = 100;

fn get_node(index: u16) -> NodeId {
    NodeId { site: SITE, index }
}

fn create_client(cluster: &SimulatedCluster) -> Client {
    Client::new(cluster.create_client_router(SITE, true), SITE, Credentials::ROOT)
}

fn generate_content(index: u32) -> Vec<u8> {
    index.to_be_bytes().repeat(1500)
}

async fn start_cluster_with_files(simulation: &Simulation) -> Rc<SimulatedCluster> {
    let mut options = NodeOptions::default();
    (options.consensus.checkpoint_dirty_bytes, options.consensus.segment_bytes) = (16 << 10, 16 << 10);
    let cluster = SimulatedCluster::start(simulation, Layout::create_uniform(&["austin"], 3, 3), options).await;
    let client = create_client(&cluster);
    for index in 0..FILE_COUNT {
        client.write_file(index.to_string().as_bytes(), &generate_content(index)).await.unwrap();
    }
    simulation.sleep(20 * SECOND).await;
    cluster
}

async fn assert_files_intact(cluster: &SimulatedCluster) {
    let client = create_client(cluster);
    for index in 0..FILE_COUNT {
        assert!(client.read_file(index.to_string().as_bytes()).await.unwrap() == generate_content(index));
    }
    client.write_file(b"new", b"content").await.unwrap();
}

/// The largest first.
fn list_runs(disk: &SimulatedDisk) -> Vec<String> {
    let get_length = |name: &String| disk.open_file(name).unwrap().get_length().unwrap();
    let mut names = disk.list_files().unwrap();
    names.retain(|name| name.ends_with(".run") && get_length(name) > 0);
    names.sort_by_key(|name| std::cmp::Reverse(get_length(name)));
    names
}

fn corrupt_largest_run(disk: &SimulatedDisk) {
    disk.corrupt_byte(&list_runs(disk)[0], 10).unwrap();
}

fn get_metadata_disk(cluster: &SimulatedCluster, index: u16) -> SimulatedDisk {
    cluster.get_storage(get_node(index)).metadata.remove(0).engine_disk
}

#[test]
fn the_scrub_rebuilds_only_the_shard_with_a_corrupt_block() {
    Simulation::run(1, async |simulation| {
        let cluster = start_cluster_with_files(simulation).await;
        corrupt_largest_run(&get_metadata_disk(&cluster, 0));
        simulation.sleep(SCRUB_TIME).await;
        let status = get_node_status(&cluster.administrator, get_node(0), SECOND).await.unwrap();
        assert_eq!(status.consensus.installed_snapshot_count, 1);
        cluster.wait_for_voters().await;
        cluster.kill_node(get_node(1));
        assert_files_intact(&cluster).await;
    });
}

#[test]
fn the_scrub_keeps_a_damaged_replica_that_the_quorum_needs() {
    Simulation::run(2, async |simulation| {
        let cluster = start_cluster_with_files(simulation).await;
        cluster.kill_node(get_node(1));
        let (process, disk) = (cluster.get_process(get_node(0)), get_metadata_disk(&cluster, 0));
        // No read needs the footer, so a compaction replaces a damaged run unnoticed.
        let runs = list_runs(&disk);
        for run in &runs {
            disk.corrupt_byte(run, disk.open_file(run).unwrap().get_length().unwrap() - 8).unwrap();
        }
        simulation.sleep(SCRUB_TIME).await;
        assert!(process.is_alive() && list_runs(&disk).iter().any(|run| runs.contains(run)));
        cluster.restart_node(get_node(1));
        simulation.sleep(SCRUB_TIME).await;
        assert!(!process.is_alive() && cluster.get_process(get_node(0)).is_alive());
        assert_files_intact(&cluster).await;
    });
}

#[test]
fn one_intact_replica_restores_two_that_are_damaged_together() {
    Simulation::run(3, async |simulation| {
        let cluster = start_cluster_with_files(simulation).await;
        for index in [0, 1] {
            cluster.kill_node(get_node(index));
            get_metadata_disk(&cluster, index).corrupt_byte("manifest", 5).unwrap();
        }
        [0, 1].into_iter().for_each(|index| cluster.restart_node(get_node(index)));
        cluster.wait_for_voters().await;
        cluster.kill_node(get_node(2));
        assert_files_intact(&cluster).await;
    });
}

/// Damages the tables of nodes 0 and 1, and stops all nodes `delay` after both have discarded a log for their rebuild.
async fn interrupt_rebuild(simulation: &Simulation, delay: Duration, has_power_loss: bool) -> Rc<SimulatedCluster> {
    let cluster = start_cluster_with_files(simulation).await;
    for index in [0, 1] {
        cluster.kill_node(get_node(index));
        get_metadata_disk(&cluster, index).corrupt_byte("manifest", 5).unwrap();
    }
    [0, 1].into_iter().for_each(|index| cluster.restart_node(get_node(index)));
    for index in [0, 1] {
        let has_empty_log = |status: NodeStatus| status.consensus.groups.iter().any(|group| group.last_index == 0);
        let deadline = simulation.get_time() + 10 * SECOND;
        while !get_node_status(&cluster.administrator, get_node(index), SECOND).await.is_ok_and(has_empty_log) {
            assert!(simulation.get_time() < deadline, "node {index} has discarded no log");
        }
    }
    simulation.sleep(delay).await;
    for node in (0..3).map(get_node) {
        if has_power_loss { cluster.kill_node_with_power_loss(node) } else { cluster.kill_node(node) }
    }
    cluster
}

#[test]
fn two_damaged_replicas_are_restored_after_a_restart_during_their_rebuild() {
    for (seed, delay) in (0..).zip([0, 1, 2, 4, 8, 16, 32, 64].map(Duration::from_millis)) {
        Simulation::run(seed, async |simulation| {
            let cluster = interrupt_rebuild(simulation, delay, seed % 2 == 0).await;
            (0..3).for_each(|index| cluster.restart_node(get_node(index)));
            cluster.wait_for_voters().await;
            cluster.kill_node(get_node(2));
            assert_files_intact(&cluster).await;
        });
    }
}

#[test]
fn two_replicas_that_are_being_rebuilt_do_not_continue_without_the_entries_of_the_third() {
    Simulation::run(8, async |simulation| {
        let cluster = interrupt_rebuild(simulation, Duration::from_millis(2), false).await;
        cluster.wipe_and_restart_node(get_node(2));
        (0..2).for_each(|index| cluster.restart_node(get_node(index)));
        simulation.sleep(20 * SECOND).await;
        let mut leader_count = 0;
        for node in (0..3).map(get_node) {
            let status = get_node_status(&cluster.administrator, node, SECOND).await.unwrap();
            leader_count += status.consensus.groups.iter().filter(|group| group.is_leading).count();
        }
        assert!(leader_count < cluster.layout.list_shards().count());
    });
}

#[test]
fn two_damaged_replicas_of_an_idle_shard_are_restored_after_its_entries_were_trimmed() {
    Simulation::run(7, async |simulation| {
        let cluster = start_cluster_with_files(simulation).await;
        // Only the shard of the root directory fills further segments.
        let client = create_client(&cluster);
        for index in 0..2000 {
            client.write_file(format!("small-{index}").as_bytes(), b"content").await.unwrap();
        }
        simulation.sleep(30 * SECOND).await;
        for index in [0, 1] {
            cluster.kill_node(get_node(index));
            get_metadata_disk(&cluster, index).corrupt_byte("manifest", 5).unwrap();
            cluster.restart_node(get_node(index));
        }
        cluster.wait_for_voters().await;
        assert_files_intact(&cluster).await;
    });
}

#[test]
fn a_corrupt_chunk_index_is_rebuilt_from_the_segments() {
    Simulation::run(4, async |simulation| {
        let cluster = start_cluster_with_files(simulation).await;
        for index in 0..3 {
            let disk = cluster.get_storage(get_node(index)).chunks.engine_disk;
            list_runs(&disk).iter().for_each(|name| disk.corrupt_byte(name, 10).unwrap());
        }
        let processes = [0, 1, 2].map(|index| cluster.get_process(get_node(index)));
        simulation.sleep(SCRUB_TIME).await;
        assert!(processes.iter().all(|process| !process.is_alive()));
        assert_files_intact(&cluster).await;
    });
}

#[test]
fn a_table_that_is_rebuilt_from_the_log_survives_the_next_crash() {
    Simulation::run(5, async |simulation| {
        let layout = Layout::create_uniform(&["austin"], 3, 2);
        let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
        create_client(&cluster).write_file(b"file", b"content").await.unwrap();
        for index in 0..3 {
            cluster.kill_node(get_node(index));
            get_metadata_disk(&cluster, index).corrupt_byte("manifest", 5).unwrap();
            cluster.restart_node(get_node(index));
            cluster.wait_for_voters().await;
        }
        (0..3).for_each(|index| cluster.restart_node(get_node(index)));
        assert_eq!(create_client(&cluster).read_file(b"file").await.unwrap(), &b"content"[..]);
    });
}

#[test]
fn a_damaged_replica_continues_once_the_loss_of_the_third_is_accepted() {
    Simulation::run(6, async |simulation| {
        let cluster = start_cluster_with_files(simulation).await;
        (0..3).for_each(|index| cluster.kill_node_with_power_loss(get_node(index)));
        get_metadata_disk(&cluster, 0).corrupt_byte("manifest", 5).unwrap();
        (0..2).for_each(|index| cluster.restart_node(get_node(index)));
        simulation.sleep(3 * SECOND).await;
        accept_loss(&cluster.administrator, get_node(2), SECOND).await;
        assert_files_intact(&cluster).await;
    });
}
