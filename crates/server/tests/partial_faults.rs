//! A fault of one node or link that leaves its process running fails no call, and stops no replication.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_client::{Client, Credentials, Inode, NamespaceError, OpenOptions};
use pandofs_runtime_sim::{Endpoint, Simulation, select_seeds};
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{Layout, NodeId, SiteId};

const SITE: SiteId = SiteId(0);
const REMOTE_SITE: SiteId = SiteId(1);
const SECOND: Duration = Duration::from_secs(1);
const WRITER_COUNT: usize = 12;

fn get_node(index: u16) -> NodeId {
    NodeId { site: SITE, index }
}

fn create_client(cluster: &SimulatedCluster, site: SiteId) -> Client {
    Client::new(cluster.create_client_router(site, true), site, Credentials::ROOT)
}

async fn start_site(simulation: &Simulation, options: NodeOptions) -> Rc<SimulatedCluster> {
    SimulatedCluster::start(simulation, Layout::create_uniform(&["austin"], 3, 6), options).await
}

/// Concurrent writers each create `file_count` files in a directory of their own. Returns the longest call.
async fn create_files(simulation: &Simulation, client: &Client, file_count: usize) -> Duration {
    let run_writer = async |index: usize| {
        let directory = client.create_directories(index.to_string().as_bytes(), 0o755).await.unwrap();
        let mut longest = Duration::ZERO;
        for name in 0..file_count {
            let start = simulation.get_time();
            client.create_file(directory, name.to_string().as_bytes(), 0o644, &[0; 500]).await.unwrap();
            longest = longest.max(simulation.get_time() - start);
        }
        longest
    };
    join_all((0..WRITER_COUNT).map(run_writer)).await.into_iter().max().unwrap()
}

#[test]
fn leaderships_leave_a_node_whose_checkpoint_blocks() {
    for index in 0..3 {
        Simulation::run(index.into(), async |simulation| {
            let mut options = NodeOptions::default();
            options.consensus.checkpoint_dirty_bytes = 64 << 10;
            let cluster = start_site(simulation, options).await;
            cluster.get_engine_runtime(get_node(index)).hold_jobs();
            let longest = create_files(simulation, &create_client(&cluster, SITE), 100).await;
            assert!(longest < 5 * SECOND, "a call took {longest:?}");
        });
    }
}

#[test]
fn a_leader_whose_log_writes_take_under_three_seconds_delays_no_call() {
    for index in 0..3 {
        Simulation::run(index.into(), async |simulation| {
            let cluster = start_site(simulation, NodeOptions::default()).await;
            cluster.get_process(get_node(index)).set_blocking_delay(SECOND * 29 / 10);
            let longest = create_files(simulation, &create_client(&cluster, SITE), 300).await;
            assert!(longest < SECOND, "a call took {longest:?}");
        });
    }
}

#[test]
fn appends_avoid_a_chunk_coordinator_that_reaches_only_clients_and_another_site() {
    for seed in select_seeds(0..3) {
        Simulation::run(seed, async |simulation| {
            let layout = Layout::create_uniform(&["austin", "munich"], 3, 6);
            let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
            let (end, index) = (simulation.get_time() + 40 * SECOND, seed as u16 % 3);
            let run_writer = async |writer_index: u8| {
                let (client, name) = (create_client(&cluster, SITE), [b'a' + writer_index]);
                client.write_file(&name, &name.repeat(100_000)).await.unwrap();
                let (inode, mut longest) = (client.resolve_path(&name).await.unwrap(), Duration::ZERO);
                while simulation.get_time() < end {
                    let start = simulation.get_time();
                    let file = client.open_file(inode, OpenOptions::READ_WRITE).await.unwrap();
                    file.append(&start.as_nanos().to_le_bytes().repeat(400)).await.unwrap();
                    file.close().await.unwrap();
                    longest = longest.max(simulation.get_time() - start);
                    simulation.sleep(SECOND / 4).await;
                }
                longest
            };
            let cut_links = async {
                simulation.sleep(2 * SECOND).await;
                [1, 2]
                    .into_iter()
                    .for_each(|offset| simulation.cut_link(get_node(index), get_node((index + offset) % 3)));
            };
            let longest = join(join_all((0..6).map(run_writer)), cut_links).await.0.into_iter().max().unwrap();
            assert!(longest < 2 * SECOND, "an append took {longest:?}");
        });
    }
}

#[test]
fn a_skewed_clock_delays_no_call() {
    for (seed, offset_seconds) in (0..).zip([60, -30, 3600]) {
        Simulation::run(seed, async |simulation| {
            let cluster = start_site(simulation, NodeOptions::default()).await;
            cluster.get_process(get_node(1)).set_clock_offset(offset_seconds * 1_000_000_000);
            let longest = create_files(simulation, &create_client(&cluster, SITE), 300).await;
            assert!(longest < SECOND / 20, "a call took {longest:?} at an offset of {offset_seconds} s");
        });
    }
}

#[test]
fn a_client_reaches_a_leader_through_another_node_with_its_own_rights() {
    for index in 0..3 {
        Simulation::run(index.into(), async |simulation| {
            let cluster = start_site(simulation, NodeOptions::default()).await;
            simulation.cut_link(Endpoint::Clients(SITE), get_node(index));
            let client = create_client(&cluster, SITE);
            let longest = create_files(simulation, &client, 10).await;
            assert!(longest < SECOND, "a call took {longest:?}");

            let squashed = Client::new(cluster.create_client_router(SITE, false), SITE, Credentials::ROOT);
            for name in 0..WRITER_COUNT {
                let directory = squashed.resolve_path(name.to_string().as_bytes()).await.unwrap();
                let error = squashed.create_file(directory, b"denied", 0o644, b"").await.unwrap_err();
                assert_eq!(error, NamespaceError::AccessDenied.into());
            }
        });
    }
}

#[test]
fn a_client_that_reaches_only_one_node_saves_and_reads_chunks() {
    for index in 0..3 {
        Simulation::run(index.into(), async |simulation| {
            let cluster = start_site(simulation, NodeOptions::default()).await;
            for other in (0..3).filter(|&other| other != index) {
                simulation.cut_link(Endpoint::Clients(SITE), get_node(other));
            }
            let (client, content) =
                (create_client(&cluster, SITE), Vec::from_iter((0..1 << 20).flat_map(u32::to_le_bytes)));
            client.write_file(b"file", &content).await.unwrap();
            assert!(create_client(&cluster, SITE).read_file(b"file").await.unwrap() == content);
            cluster.kill_node(get_node(index));
            simulation.heal_network();
            assert!(create_client(&cluster, SITE).read_file(b"file").await.unwrap() == content);
            client.write_file(b"file", &content[1..]).await.unwrap();
        });
    }
}

#[test]
fn a_new_client_that_reaches_one_node_of_nine_uses_all_shards_and_chunks() {
    for index in [0, 4, 8] {
        Simulation::run(index.into(), async |simulation| {
            let cluster =
                SimulatedCluster::start(simulation, Layout::create_uniform(&["austin"], 9, 2), NodeOptions::default())
                    .await;
            for other in (0..9).filter(|&other| other != index) {
                simulation.cut_link(Endpoint::Clients(SITE), get_node(other));
            }
            for name in ["a", "b", "c", "d"] {
                let (client, path, content) =
                    (create_client(&cluster, SITE), format!("{name}/file"), name.repeat(100_000));
                client.create_directories(name.as_bytes(), 0o755).await.unwrap();
                client.write_file(path.as_bytes(), content.as_bytes()).await.unwrap();
                assert!(create_client(&cluster, SITE).read_file(path.as_bytes()).await.unwrap() == content);
            }
        });
    }
}

#[test]
fn sites_replicate_while_the_leaders_at_both_lack_a_wan_route() {
    for index in 0..3 {
        Simulation::run(index.into(), async |simulation| {
            let layout = Layout::create_uniform(&["austin", "munich"], 3, 6);
            let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
            simulation.cut_link(get_node(index), REMOTE_SITE);
            simulation.cut_link(NodeId { site: REMOTE_SITE, index }, SITE);
            for round in 0..2 {
                let start = simulation.get_time();
                for site in [SITE, REMOTE_SITE] {
                    let name = format!("{round}-{}", site.0);
                    create_client(&cluster, site)
                        .write_file(name.as_bytes(), name.repeat(100_000).as_bytes())
                        .await
                        .unwrap();
                }
                cluster.wait_for_replication().await;
                let duration = simulation.get_time() - start;
                assert!(duration < 30 * SECOND, "round {round} took {duration:?}");
            }
        });
    }
}

#[test]
fn streams_avoid_a_broken_link_and_a_node_without_a_wan_route() {
    let remote_node = NodeId { site: REMOTE_SITE, index: 1 };
    let cuts: [(Endpoint, Endpoint); 3] = [
        (get_node(1).into(), remote_node.into()),
        (get_node(1).into(), REMOTE_SITE.into()),
        (SITE.into(), remote_node.into()),
    ];
    for (seed, (first, second)) in (0..).zip(cuts) {
        Simulation::run(seed, async |simulation| {
            let layout = Layout::create_uniform(&["austin", "munich"], 3, 6);
            let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
            simulation.cut_link(first, second);
            let clients = [SITE, REMOTE_SITE].map(|site| create_client(&cluster, site));
            // Only the first round includes the search for a route.
            for (round, timeout) in [15 * SECOND, SECOND, SECOND].into_iter().enumerate() {
                let names = [0, 1].map(|index| format!("{round}-{index}"));
                for (client, name) in clients.iter().zip(&names) {
                    client.create_directory(Inode::ROOT, name.as_bytes(), 0o755).await.unwrap();
                }
                simulation.sleep(timeout).await;
                for (client, name) in clients.iter().rev().zip(&names) {
                    assert!(client.resolve_path(name.as_bytes()).await.is_ok(), "{name}: {first:?} to {second:?}");
                }
            }
        });
    }
}

#[test]
fn a_site_relays_an_origin_that_has_lost_the_quorum_of_one_shard() {
    Simulation::run(1, async |simulation| {
        let (layout, third_site) = (Layout::create_uniform(&["austin", "munich", "bengaluru"], 5, 4), SiteId(2));
        let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
        simulation.partition_sites(&[&[SITE, REMOTE_SITE], &[third_site]]);
        create_client(&cluster, SITE).write_file(b"first", b"").await.unwrap();
        simulation.sleep(2 * SECOND).await;
        (3..5).for_each(|index| cluster.kill_node(get_node(index)));
        simulation.heal_network();
        create_client(&cluster, REMOTE_SITE).write_file(b"second", b"").await.unwrap();
        simulation.sleep(30 * SECOND).await;
        create_client(&cluster, third_site).resolve_path(b"second").await.unwrap();
    });
}

#[test]
fn peers_adopt_the_reports_of_a_site_whose_terms_have_gone_back() {
    Simulation::run(2, async |simulation| {
        let layout = Layout::create_uniform(&["austin", "munich"], 3, 2);
        let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
        simulation.sleep(5 * SECOND).await;
        let backups = [0, 1, 2].map(|index| (get_node(index), cluster.get_storage(get_node(index)).create_copy()));
        // A restart of all nodes at once would publish a record, by which the peer refuses the backup.
        for index in (0..3).cycle().take(15) {
            cluster.kill_node(get_node(index));
            simulation.sleep(3 * SECOND).await;
            cluster.restart_node(get_node(index));
            simulation.sleep(5 * SECOND).await;
        }
        backups.into_iter().for_each(|(node, storage)| cluster.restart_node_with_storage(node, storage));
        let client = create_client(&cluster, REMOTE_SITE);
        client.create_directory(Inode::ROOT, b"removed", 0o755).await.unwrap();
        client.remove_directory(Inode::ROOT, b"removed").await.unwrap();
        simulation.sleep(60 * SECOND).await;
        assert_eq!(client.get_statistics().await.unwrap().tombstone_count, 0);
    });
}
