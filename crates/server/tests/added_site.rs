//! A site that is added under load.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join, join_all};
use pandofs_client::{Client, Credentials, Inode};
use pandofs_fsck::check_cluster;
use pandofs_progress::{SyncError, wait_for_replication};
use pandofs_runtime_sim::{Simulation, select_seeds};
use pandofs_server::{NodeOptions, SimulatedCluster, SiteImportError, import_added_site};
use pandofs_transport::{Layout, SiteId};

const AUSTIN: SiteId = SiteId(0);
const MUNICH: SiteId = SiteId(1);
const HAIFA: SiteId = SiteId(2);
const SECOND: Duration = Duration::from_secs(1);
const SPLIT_THRESHOLD: u64 = 8;

fn create_client(cluster: &SimulatedCluster, site: SiteId) -> Client {
    Client::new(cluster.create_client_router(site, true), site, Credentials::ROOT)
}

/// Large enough to have a chunk.
fn generate_content(label: &str) -> Vec<u8> {
    label.bytes().cycle().take(6000).collect()
}

async fn start_cluster(simulation: &Simulation) -> std::rc::Rc<SimulatedCluster> {
    let mut options = NodeOptions::default();
    options.namespace.split_threshold = SPLIT_THRESHOLD;
    options.namespace.content_collection_interval = SECOND;
    SimulatedCluster::start(simulation, Layout::create_uniform(&["austin", "munich"], 3, 3), options).await
}

async fn restart_founding_nodes(cluster: &SimulatedCluster) {
    for node in cluster.list_nodes().into_iter().filter(|node| node.site != HAIFA) {
        cluster.restart_node(node);
        cluster.simulation.sleep(SECOND).await;
    }
}

async fn read_shared_files(client: &Client) -> BTreeMap<Bytes, Bytes> {
    let mut files = BTreeMap::new();
    for entry in client.list_directory(client.resolve_path(b"shared").await.unwrap()).await.unwrap() {
        let content = client.read_file(&[b"shared/", &entry.name[..]].concat()).await.unwrap();
        files.insert(entry.name, content);
    }
    files
}

/// Writes both versions of a conflict, and a name that both sites create.
async fn create_conflicts(cluster: &SimulatedCluster, clients: &[Client]) {
    cluster.simulation.partition_sites(&[&[AUSTIN], &[MUNICH], &[HAIFA]]);
    for client in clients {
        for path in ["shared/conflict", &format!("shared/duplicate-{}", clients.len())] {
            let content = generate_content(&format!("{path} of {} at {:?}", clients.len(), client.get_site()));
            client.write_file(path.as_bytes(), &content).await.unwrap();
        }
    }
    cluster.simulation.heal_network();
    cluster.wait_for_replication().await;
}

/// Creates, overwrites and deletes files until `is_stopped`.
async fn write_files(client: &Client, directory: Inode, is_stopped: &Cell<bool>) {
    let get_name = |index: usize| format!("{}-{index}", client.get_site().0);
    for index in (0..).take_while(|_| !is_stopped.get()) {
        for name in [get_name(index + 1), get_name(0)] {
            let content = generate_content(&format!("{name} {index}"));
            client.write_file(format!("shared/{name}").as_bytes(), &content).await.unwrap();
        }
        if index % 2 == 1 {
            client.remove_file(directory, get_name(index).as_bytes()).await.unwrap();
        }
        client.get_runtime().sleep(SECOND / 3).await;
    }
}

#[test]
fn a_site_added_under_load_converges_and_collects() {
    for seed in select_seeds(0..3) {
        Simulation::run(seed, add_site_under_load);
    }
}

async fn add_site_under_load(simulation: &Simulation) {
    let original = start_cluster(simulation).await;
    // These clients keep the original layout.
    let mut clients = Vec::from([AUSTIN, MUNICH].map(|site| create_client(&original, site)));
    let directory = clients[0].create_directories(b"shared", 0o755).await.unwrap();
    clients[0].write_file(b"shared/conflict", b"base").await.unwrap();
    original.wait_for_replication().await;
    create_conflicts(&original, &clients).await;

    let (cluster, is_stopped) = (original.append_site("haifa", 3), Cell::new(false));
    let import_site = async || import_added_site(&cluster.administrator, HAIFA, MUNICH, &|_| {}).await;
    let add_site = async {
        assert!(matches!(import_site().await, Err(SiteImportError::OutdatedNodes(names)) if names.len() == 6));
        restart_founding_nodes(&cluster).await;
        assert_eq!(check_cluster(&cluster.administrator).await.unimported_sites, ["haifa"]);
        assert!(clients[1].get_statistics().await.unwrap().tombstone_count > 0);
        import_site().await.unwrap();
        // The next leaders must resume the transfer of the file data.
        cluster.layout.list_nodes(HAIFA).for_each(|node| cluster.kill_node_with_power_loss(node));
        cluster.layout.list_nodes(HAIFA).for_each(|node| cluster.restart_node(node));
        simulation.sleep(2 * SECOND).await;
        is_stopped.set(true);
    };
    join(join_all(clients.iter().map(|client| write_files(client, directory, &is_stopped))), add_site).await;
    clients.push(create_client(&cluster, HAIFA));
    cluster.wait_for_replication().await;
    create_conflicts(&cluster, &clients).await;
    clients[2].remove_file(directory, b"0-0").await.unwrap();
    cluster.wait_for_replication().await;

    let deadline = simulation.get_time() + 60 * SECOND;
    for client in &clients {
        while client.get_statistics().await.unwrap().tombstone_count > 0 {
            assert!(simulation.get_time() < deadline, "{:?} keeps tombstones", client.get_site());
            simulation.sleep(SECOND).await;
        }
    }
    let report = check_cluster(&cluster.administrator).await;
    assert!(report.is_clean() && report.are_digests_equal(), "{:?}", Vec::from_iter(report.list_problems()));
    assert_eq!(report.sites[HAIFA.to_index()].split_directories.len(), 1);
    // Each site must hold all data by itself.
    simulation.partition_sites(&[&[AUSTIN], &[MUNICH], &[HAIFA]]);
    let files = read_shared_files(&create_client(&cluster, HAIFA)).await;
    assert!(files.values().any(|content| *content == generate_content("shared/conflict of 3 at SiteId(2)")));
    for site in [AUSTIN, MUNICH] {
        assert!(read_shared_files(&create_client(&cluster, site)).await == files, "{site:?} differs");
    }
}

#[test]
fn the_import_completes_when_data_of_its_snapshot_is_overwritten_and_gone() {
    Simulation::run(0, async |simulation| {
        let original = start_cluster(simulation).await;
        let client = create_client(&original, AUSTIN);
        for name in [b"replaced", b"unlinked"] {
            client.write_file(name, &generate_content(&format!("{name:?}"))).await.unwrap();
        }
        original.wait_for_replication().await;
        // The logs are trimmed, so that munich does not fetch the data again after its restart.
        simulation.sleep(3 * SECOND).await;
        let cluster = original.append_site("haifa", 3);
        for node in original.list_nodes() {
            cluster.wipe_chunks_and_restart_node(node);
        }
        simulation.sleep(3 * SECOND).await;
        import_added_site(&cluster.administrator, HAIFA, AUSTIN, &|_| {}).await.unwrap();
        let result = wait_for_replication(&cluster.administrator, &[AUSTIN], &[HAIFA], 5 * SECOND).await;
        assert_eq!(result, Err(SyncError::Behind { site: HAIFA, origin: AUSTIN }));

        client.write_file(b"replaced", &generate_content("new")).await.unwrap();
        client.remove_file(Inode::ROOT, b"unlinked").await.unwrap();
        cluster.wait_for_replication().await;
        simulation.partition_sites(&[&[AUSTIN, MUNICH], &[HAIFA]]);
        assert!(create_client(&cluster, HAIFA).read_file(b"replaced").await.unwrap() == generate_content("new"));
    });
}
