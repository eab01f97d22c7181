//! A site keeps the replicas of each shard and chunk in different racks, and serves calls without any one rack.

use std::time::Duration;

use pandofs_client::{Client, Credentials};
use pandofs_runtime_sim::Simulation;
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{Layout, NodeId, SiteId, SiteMap};

const SITES: [SiteId; 2] = [SiteId(0), SiteId(1)];
const AUSTIN: SiteId = SITES[0];
const NODE_COUNT: u16 = 9;
const SECOND: Duration = Duration::from_secs(1);

/// The initial placements have the first three nodes in common.
fn get_rack(node: NodeId) -> String {
    (node.index / 3).to_string()
}

fn list_rack(rack_index: u16) -> impl Iterator<Item = NodeId> + Clone {
    (0..3).map(move |offset| NodeId { site: AUSTIN, index: 3 * rack_index + offset })
}

fn is_rack_tolerant(map: &SiteMap) -> bool {
    map.is_settled() && map.nodes.iter().all(|node| node.rack.is_some()) && map.count_rack_dependent_shards() == 0
}

fn generate_files(prefix: &str) -> impl Iterator<Item = (String, Vec<u8>)> {
    (0..24).map(move |index| {
        let path = format!("{prefix}-{}/{index}", index % 8);
        (path.clone(), path.bytes().cycle().take(6000).collect())
    })
}

fn create_client(cluster: &SimulatedCluster, site: SiteId) -> Client {
    Client::new(cluster.create_client_router(site, true), site, Credentials::ROOT)
}

async fn write_files(cluster: &SimulatedCluster, site: SiteId, prefix: &str) {
    let client = create_client(cluster, site);
    for (path, content) in generate_files(prefix) {
        client.create_directories(path.split('/').next().unwrap().as_bytes(), 0o755).await.unwrap();
        client.write_file(path.as_bytes(), &content).await.unwrap();
    }
}

async fn check_files(cluster: &SimulatedCluster, site: SiteId, prefixes: &[&str]) {
    let client = create_client(cluster, site);
    for (path, content) in prefixes.iter().flat_map(|prefix| generate_files(prefix)) {
        assert!(client.read_file(path.as_bytes()).await.unwrap() == content, "{path} differs at {site:?}");
    }
}

fn create_layout(site_count: usize) -> Layout {
    Layout::create_uniform(&["austin", "munich"][..site_count], NODE_COUNT, 4)
}

#[test]
fn existing_site_gets_racks_by_restarts_and_then_survives_the_disks_of_each() {
    Simulation::run(1, async |simulation| {
        let cluster = SimulatedCluster::start(simulation, create_layout(1), NodeOptions::default()).await;
        write_files(&cluster, AUSTIN, "old").await;
        cluster.set_racks(get_rack);
        for node in cluster.list_nodes() {
            cluster.stop_node(node).await;
            cluster.restart_node(node);
            cluster.wait_for_voters().await;
        }
        cluster.wait_for_map(AUSTIN, is_rack_tolerant).await;
        assert_eq!(cluster.get_map(AUSTIN).chunk_nodes.epoch, 1);
        let mut prefixes = vec!["old"];
        for (rack_index, prefix) in (0..).zip(["first", "second", "third"]) {
            let backups = Vec::from_iter(list_rack(rack_index).map(|node| cluster.get_storage(node).create_copy()));
            write_files(&cluster, AUSTIN, &format!("{prefix}-before")).await;
            simulation.sleep(5 * SECOND).await;
            list_rack(rack_index).for_each(|node| cluster.kill_node_with_power_loss(node));
            write_files(&cluster, AUSTIN, prefix).await;
            prefixes.push(prefix);
            check_files(&cluster, AUSTIN, &prefixes).await;
            // One node returns with an empty disk, one with an old disk, and one with its own.
            for (index, (node, backup)) in list_rack(rack_index).zip(backups).enumerate() {
                match index {
                    0 => cluster.wipe_and_restart_node(node),
                    1 => cluster.restart_node_with_storage(node, backup),
                    _ => cluster.restart_node(node),
                }
            }
            cluster.wait_for_voters().await;
            simulation.sleep(30 * SECOND).await;
        }
        check_files(&cluster, AUSTIN, &["first-before", "second-before", "third-before"]).await;
    });
}

#[test]
fn site_exchanges_files_without_a_rack_rebuilds_it_and_spreads_out_again_when_it_returns() {
    Simulation::run(2, async |simulation| {
        let mut options = NodeOptions::default();
        options.balancer.dead_node_timeout = 90 * SECOND;
        let cluster = SimulatedCluster::start_in_racks(simulation, create_layout(2), options, Some(get_rack)).await;
        cluster.wait_for_map(AUSTIN, is_rack_tolerant).await;
        list_rack(0).for_each(|node| simulation.isolate_node(node));
        write_files(&cluster, SITES[0], "local").await;
        write_files(&cluster, SITES[1], "remote").await;
        cluster.wait_for_replication().await;
        assert_eq!(cluster.get_map(AUSTIN).chunk_nodes.current.len(), NODE_COUNT.into());
        for site in SITES {
            check_files(&cluster, site, &["local", "remote"]).await;
        }
        cluster.wait_for_map(AUSTIN, |map| list_rack(0).all(|node| map.is_vacant(node.index))).await;
        simulation.heal_network();
        cluster.wait_for_map(AUSTIN, |map| map.count_rack_dependent_shards() == 0 && map.is_settled()).await;
        simulation.partition_sites(&[&[SITES[0]], &[SITES[1]]]);
        list_rack(1).for_each(|node| cluster.kill_node(node));
        check_files(&cluster, AUSTIN, &["local", "remote"]).await;
    });
}
