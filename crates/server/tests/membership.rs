//! Membership changes and full disks under the load of clients, of which no call may fail.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_client::{Client, Credentials, Inode, NamespaceError};
use pandofs_runtime_sim::{Simulation, select_seeds};
use pandofs_server::{NodeOptions, SimulatedCluster, accept_loss, get_node_status};
use pandofs_transport::{ChangeError, Layout, NodeId, NodeState, SiteId};

const AUSTIN: SiteId = SiteId(0);
const SITES: [SiteId; 2] = [AUSTIN, SiteId(1)];
const SECOND: Duration = Duration::from_secs(1);

fn get_node(index: u16) -> NodeId {
    NodeId { site: AUSTIN, index }
}

fn create_client(cluster: &SimulatedCluster, site: SiteId) -> Client {
    Client::new(cluster.create_client_router(site, true), site, Credentials::ROOT)
}

/// The path and content of a file. Every other file is large enough to have a chunk.
fn generate_file(site: SiteId, index: usize) -> (String, Vec<u8>) {
    let path = format!("{}-{}/{index}", site.0, index % 8);
    let content = path.bytes().cycle().take([10, 6000][index % 2]).collect();
    (path, content)
}

async fn start_cluster(simulation: &Simulation, node_count: u16) -> std::rc::Rc<SimulatedCluster> {
    let mut options = NodeOptions::default();
    options.consensus.checkpoint_dirty_bytes = 64 << 10;
    options.consensus.retained_log_bytes = 16 << 10;
    options.consensus.segment_bytes = 64 << 10;
    options.balancer.dead_node_timeout = 8 * SECOND;
    SimulatedCluster::start(simulation, Layout::create_uniform(&["austin", "munich"], node_count, 3), options).await
}

/// Runs `scenario` while both sites write. Then every node loses power, and the clients read every file.
fn run_under_load(seed: u64, node_count: u16, scenario: impl AsyncFnOnce(&SimulatedCluster)) {
    Simulation::run(seed, async |simulation| {
        let cluster = start_cluster(simulation, node_count).await;
        let (clients, is_stopped) = (SITES.map(|site| create_client(&cluster, site)), Cell::new(false));
        let write_files = async |site: SiteId| {
            let (client, mut files) = (&clients[site.to_index()], Vec::new());
            while !is_stopped.get() {
                let (path, content) = generate_file(site, files.len());
                client.create_directories(path.split('/').next().unwrap().as_bytes(), 0o755).await.unwrap();
                client.write_file(path.as_bytes(), &content).await.unwrap();
                files.push((path, content));
                simulation.sleep(SECOND / 5).await;
            }
            files
        };
        let scenario = async {
            simulation.sleep(3 * SECOND).await;
            scenario(&cluster).await;
            is_stopped.set(true);
        };
        let (files, ()) = join(join_all(SITES.map(write_files)), scenario).await;

        let (running, stopped): (Vec<_>, Vec<_>) =
            cluster.list_nodes().into_iter().partition(|&node| cluster.get_process(node).is_alive());
        running.iter().for_each(|&node| cluster.kill_node_with_power_loss(node));
        running.iter().for_each(|&node| cluster.restart_node(node));
        for node in stopped {
            simulation.sleep(SECOND).await;
            accept_loss(&cluster.administrator, node, SECOND).await;
        }
        cluster.wait_for_replication().await;
        // Each site must hold all data by itself.
        simulation.partition_sites(&[&[AUSTIN], &[SITES[1]]]);
        for client in &clients {
            for (path, content) in files.iter().flatten() {
                assert!(client.read_file(path.as_bytes()).await.unwrap() == content, "{path} differs");
            }
        }
    });
}

async fn retire_node(cluster: &SimulatedCluster, node: NodeId) {
    cluster.drain_node(node).await.unwrap();
    cluster.wait_for_map(AUSTIN, |map| map.is_vacant(node.index)).await;
    cluster.remove_node(node).await.unwrap();
}

#[test]
fn every_founding_node_can_be_replaced() {
    run_under_load(1, 3, async |cluster| {
        assert!(matches!(cluster.drain_node(get_node(0)).await, Err(ChangeError::Refused(_))));
        for index in 0..3 {
            let added = cluster.add_node(AUSTIN).await.unwrap();
            cluster.wait_for_map(AUSTIN, |map| map.count_replicas(added.index) >= 3).await;
            assert!(matches!(cluster.remove_node(get_node(index)).await, Err(ChangeError::Refused(_))));
            retire_node(cluster, get_node(index)).await;
            let status = get_node_status(&cluster.administrator, get_node(index), SECOND).await.unwrap();
            assert_eq!(status.consensus.groups, []);
            cluster.kill_node(get_node(index));
        }
    });
}

#[test]
fn a_dead_node_is_rebuilt_elsewhere_and_receives_its_share_when_it_returns() {
    run_under_load(2, 4, async |cluster| {
        cluster.kill_node(get_node(0));
        cluster.wait_for_map(AUSTIN, |map| map.is_vacant(0)).await;
        assert_eq!(cluster.get_map(AUSTIN).nodes[0].state, NodeState::Dead);
        cluster.kill_node(get_node(1));
        cluster.simulation.sleep(3 * SECOND).await;
        [0, 1].into_iter().for_each(|index| cluster.restart_node(get_node(index)));
        cluster.wait_for_map(AUSTIN, |map| map.count_replicas(0) == 3 && map.is_settled()).await;
    });
}

#[test]
fn a_node_is_replaced_while_nodes_lose_power() {
    for seed in select_seeds(0..3) {
        run_under_load(seed, 3, async |cluster| {
            let (simulation, is_retired) = (&cluster.simulation, Cell::new(false));
            let added = cluster.add_node(AUSTIN).await.unwrap();
            let replace_node = async {
                cluster.wait_for_map(AUSTIN, |map| map.nodes[3].state == NodeState::Active).await;
                retire_node(cluster, get_node(seed as u16 % 3)).await;
                is_retired.set(true);
            };
            let inject_faults = async {
                while !is_retired.get() {
                    let node = get_node(simulation.generate_random_below(u64::from(added.index) + 1) as u16);
                    cluster.kill_node_with_power_loss(node);
                    simulation.get_runtime().sleep_with_jitter(2 * SECOND).await;
                    cluster.restart_node(node);
                    simulation.get_runtime().sleep_with_jitter(6 * SECOND).await;
                }
            };
            join(replace_node, inject_faults).await;
        });
    }
}

#[test]
fn one_full_disk_fails_no_call() {
    run_under_load(3, 3, async |cluster| {
        let storage = cluster.get_storage(get_node(0));
        storage.metadata[0].disk.set_capacity(0);
        storage.metadata[0].engine_disk.set_capacity(0);
        cluster.simulation.sleep(10 * SECOND).await;
        storage.metadata[0].disk.set_capacity(u64::MAX);
        storage.metadata[0].engine_disk.set_capacity(u64::MAX);
        cluster.simulation.sleep(3 * SECOND).await;
        assert!(!get_node_status(&cluster.administrator, get_node(0), SECOND).await.unwrap().consensus.is_disk_full);
        cluster.kill_node(get_node(1));
        cluster.simulation.sleep(3 * SECOND).await;
    });
}

#[test]
fn a_full_site_refuses_new_files_but_serves_reads_and_deletions() {
    Simulation::run(4, async |simulation| {
        let cluster = start_cluster(simulation, 3).await;
        let client = create_client(&cluster, AUSTIN);
        client.write_file(b"old", b"content").await.unwrap();
        let disks = [0, 1, 2].map(|index| cluster.get_storage(get_node(index)).metadata.remove(0).disk);
        for disk in &disks {
            disk.to_shared().open_file("filler").unwrap().set_length(31 << 20).unwrap();
            disk.set_capacity(32 << 20);
        }
        simulation.sleep(2 * SECOND).await;
        assert_eq!(client.write_file(b"new", b"").await.err(), Some(NamespaceError::MetadataDiskFull.into()));
        assert_eq!(client.read_file(b"old").await.unwrap(), "content");
        client.remove_file(Inode::ROOT, b"old").await.unwrap();

        disks.iter().for_each(|disk| disk.to_shared().remove_file("filler").unwrap());
        simulation.sleep(2 * SECOND).await;
        client.write_file(b"new", b"").await.unwrap();
    });
}

#[test]
fn removed_and_emptied_founding_nodes_do_not_found_the_site_again() {
    for node_count in [3, 6] {
        Simulation::run(node_count.into(), async |simulation| {
            let layout = Layout::create_uniform(&["austin"], node_count, 2);
            let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
            create_client(&cluster, AUSTIN).write_file(b"old", b"content").await.unwrap();
            for _ in node_count..6 {
                cluster.add_node(AUSTIN).await.unwrap();
            }
            cluster.wait_for_map(AUSTIN, |map| map.nodes.iter().all(|node| node.state == NodeState::Active)).await;
            for index in 0..3 {
                cluster.drain_node(get_node(index)).await.unwrap();
                cluster.wait_for_map(AUSTIN, |map| map.is_vacant(index)).await;
                cluster.remove_node(get_node(index)).await.unwrap();
            }
            (0..6).for_each(|index| cluster.kill_node(get_node(index)));
            (0..3).for_each(|index| cluster.wipe_and_restart_node(get_node(index)));
            simulation.sleep(10 * SECOND).await;
            let status = get_node_status(&cluster.administrator, get_node(0), SECOND).await.unwrap();
            assert!(status.consensus.groups.iter().all(|group| group.last_index == 0), "{status:?}");
            (3..6).for_each(|index| cluster.restart_node(get_node(index)));
            assert_eq!(create_client(&cluster, AUSTIN).read_file(b"old").await.unwrap(), &b"content"[..]);
        });
    }
}
