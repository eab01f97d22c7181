//! A site that is founded a second time, while the only holder of its first history is cut off.

use std::time::Duration;

use pandofs_client::{Client, Credentials};
use pandofs_progress::{get_site_position, retire_sites, wait_for_all_origins, wait_for_replication};
use pandofs_runtime_sim::{Simulation, select_seeds};
use pandofs_server::{Founding, NodeOptions, SimulatedCluster, create_site};
use pandofs_transport::{Layout, SiteId};

const SITES: [SiteId; 3] = [SiteId(0), SiteId(1), SiteId(2)];
const TIMEOUT: Duration = Duration::from_secs(30);

fn create_client(cluster: &SimulatedCluster, site: SiteId) -> Client {
    Client::new(cluster.create_client_router(site, true), site, Credentials::ROOT)
}

async fn list_names(cluster: &SimulatedCluster, site: SiteId) -> Vec<String> {
    let client = create_client(cluster, site);
    let entries = client.list_directory(client.resolve_path(b"").await.unwrap()).await.unwrap();
    entries.iter().map(|entry| String::from_utf8_lossy(&entry.name).into_owned()).collect()
}

/// Three sites of empty nodes, which have had no contact.
async fn start_empty_cluster(simulation: &Simulation) -> std::rc::Rc<SimulatedCluster> {
    let layout = Layout::create_uniform(&["austin", "munich", "bengaluru"], 3, 1);
    let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
    cluster.list_nodes().into_iter().for_each(|node| cluster.wipe_and_restart_node(node));
    cluster
}

async fn create_sites(cluster: &SimulatedCluster, sites: &[SiteId], founding: Founding) {
    for &site in sites {
        assert!(create_site(&cluster.administrator, site, founding, TIMEOUT).await);
    }
}

#[test]
fn an_unproven_founding_sends_no_second_history() {
    for seed in select_seeds(0..3) {
        Simulation::run(seed, async |simulation| {
            let (cluster, [recreated, late, holder]) = (start_empty_cluster(simulation).await, SITES);
            let administrator = &cluster.administrator;
            create_sites(&cluster, &[recreated, holder], Founding::First).await;
            create_client(&cluster, recreated).write_file(b"first", b"first").await.unwrap();
            wait_for_replication(administrator, &[recreated], &[holder], TIMEOUT).await.unwrap();

            simulation.partition_sites(&[&[recreated, late], &[holder]]);
            cluster.layout.list_nodes(recreated).for_each(|node| cluster.wipe_and_restart_node(node));
            create_sites(&cluster, &[late, recreated], Founding::Unproven).await;
            create_client(&cluster, recreated).write_file(b"second", b"second").await.unwrap();
            simulation.sleep(TIMEOUT).await;
            assert_eq!(list_names(&cluster, late).await, [""; 0]);
            assert_eq!(get_site_position(administrator, recreated, TIMEOUT).await.unwrap().awaited_sites, [holder]);

            simulation.heal_network();
            simulation.sleep(TIMEOUT).await;
            assert_eq!(get_site_position(administrator, recreated, TIMEOUT).await.unwrap().restored_sites, [recreated]);
            let content = create_client(&cluster, recreated).read_file(b"second").await.unwrap();
            create_client(&cluster, late).write_file(b"second", &content).await.unwrap();
            retire_sites(administrator, &[recreated], TIMEOUT).await.unwrap();
            wait_for_all_origins(administrator, &[late, holder], &[late, holder], TIMEOUT).await.unwrap();
            for site in [late, holder] {
                for name in ["first", "second"] {
                    assert_eq!(create_client(&cluster, site).read_file(name.as_bytes()).await.unwrap(), name);
                }
            }
        });
    }
}

#[test]
fn an_unproven_founding_sends_once_all_sites_have_answered() {
    Simulation::run(0, async |simulation| {
        let cluster = start_empty_cluster(simulation).await;
        create_sites(&cluster, &SITES[..2], Founding::Unproven).await;
        create_client(&cluster, SITES[0]).write_file(b"file", b"content").await.unwrap();
        simulation.sleep(TIMEOUT).await;
        assert_eq!(list_names(&cluster, SITES[1]).await, [""; 0]);
        create_sites(&cluster, &SITES[2..], Founding::Unproven).await;
        wait_for_replication(&cluster.administrator, &SITES, &SITES, TIMEOUT).await.unwrap();
        assert_eq!(list_names(&cluster, SITES[1]).await, ["file"]);
    });
}
