//! Transfers between sites.

use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_chunks::{ChunkError, ChunkOptions, FileEditor, Manifest};
use pandofs_runtime_sim::{LinkConditions, Simulation};
use pandofs_transport::{NodeId, SiteId};

use crate::cluster::{Cluster, HOME, MIB, PRIORITY, SITES, create_tiny_options};

const REMOTE: SiteId = SITES[1];
const THIRD: SiteId = SITES[2];

/// Ships a file of `length` bytes, so that later transfers do not start with a small window.
async fn measure_link(cluster: &Cluster, length: usize) {
    let (manifest, _) = cluster.write_file(length, ChunkOptions::default()).await;
    cluster
        .start_client(REMOTE, ChunkOptions::default())
        .ensure_content_local(&manifest, HOME, PRIORITY)
        .await
        .unwrap();
    cluster.server_traffic.wan_received_bytes.take();
}

#[test]
fn each_chunk_crosses_a_long_link_once_and_many_are_in_flight() {
    Simulation::run(1, async |simulation| {
        simulation.set_wan_conditions(LinkConditions::with_delay(Duration::from_millis(125), Duration::ZERO));
        let cluster = Cluster::start(simulation, 2, 3).await;
        let (manifest, content) = cluster.write_file(64 * MIB, ChunkOptions::default()).await;
        measure_link(&cluster, 64 * MIB).await;
        let start = simulation.get_time();
        let clients = [0; 5].map(|_| cluster.start_client(REMOTE, ChunkOptions::default()));
        let results =
            join_all(clients.iter().map(|client| client.ensure_content_local(&manifest, HOME, PRIORITY))).await;
        assert_eq!(results, [Ok(()); 5]);
        let elapsed = simulation.get_time() - start;
        assert!(elapsed < Duration::from_millis(1100), "{elapsed:?} is more than four round trips");
        assert_eq!(cluster.server_traffic.wan_received_bytes.get() / MIB, 64);
        assert!(cluster.client_traffic.received_bytes.get() < 4096);

        simulation.cut_link(HOME, REMOTE);
        cluster.assert_content(REMOTE, &manifest, &content).await;
    });
}

#[test]
fn a_new_version_costs_only_its_new_pages() {
    Simulation::run(2, async |simulation| {
        let cluster = Cluster::start(simulation, 2, 5).await;
        let (manifest, mut content) = cluster.write_file(32_000, create_tiny_options()).await;
        let receiver = cluster.start_client(REMOTE, ChunkOptions::default());
        receiver.ensure_content_local(&manifest, HOME, PRIORITY).await.unwrap();

        let editor = FileEditor::new(cluster.start_client(HOME, create_tiny_options()), manifest);
        editor.append(b"a new chunk").await.unwrap();
        content.extend(b"a new chunk");
        let manifest = editor.flush().await.unwrap();
        simulation.sleep(Duration::from_secs(10)).await;
        cluster.server_traffic.call_count.take();
        receiver.ensure_content_local(&manifest, HOME, PRIORITY).await.unwrap();
        let call_count = cluster.server_traffic.call_count.get();
        // The path has at most 10 chunks. Each costs 3 probes, 1 fetch, 3 puts, 1 page read, 4 calls for children,
        // and 3 reports to the scheduler of the link.
        assert!(call_count <= 10 * 15, "{call_count} calls for one new path in a tree of over 1300 chunks");

        simulation.cut_link(HOME, REMOTE);
        cluster.assert_content(REMOTE, &manifest, &content).await;
    });
}

#[test]
fn a_partition_fails_reads_and_shipping_until_any_holder_is_reachable() {
    Simulation::run(3, async |simulation| {
        let cluster = Cluster::start(simulation, 3, 3).await;
        let (manifest, content) = cluster.write_file(1000, create_tiny_options()).await;
        simulation.cut_link(HOME, REMOTE);
        let receiver = cluster.start_client(REMOTE, ChunkOptions::default());
        assert_eq!(receiver.ensure_content_local(&manifest, HOME, PRIORITY).await, Err(ChunkError::Unavailable));
        assert_eq!(cluster.read_file(REMOTE, &manifest).await, Err(ChunkError::Unavailable));
        assert!(simulation.get_time() < Duration::from_secs(30));

        // The read fetches every chunk to the third site, which then serves them.
        cluster.assert_content(THIRD, &manifest, &content).await;
        receiver.ensure_content_local(&manifest, HOME, PRIORITY).await.unwrap();
        simulation.cut_link(THIRD, REMOTE);
        cluster.assert_content(REMOTE, &manifest, &content).await;
    });
}

#[test]
fn one_local_replica_does_not_count_as_shipped() {
    Simulation::run(6, async |simulation| {
        let cluster = Cluster::start(simulation, 2, 3).await;
        let (manifest, content) = cluster.write_file(2 * MIB, ChunkOptions::default()).await;
        let receiver = cluster.start_client(REMOTE, ChunkOptions::default());
        for index in [1, 2] {
            cluster.get_process(NodeId { site: REMOTE, index }).kill();
        }
        for _ in 0..2 {
            assert_eq!(receiver.ensure_content_local(&manifest, HOME, PRIORITY).await, Err(ChunkError::NoQuorum));
        }
        simulation.cut_link(HOME, REMOTE);
        cluster.start_node(NodeId { site: REMOTE, index: 1 }).await.unwrap();
        receiver.ensure_content_local(&manifest, HOME, PRIORITY).await.unwrap();
        cluster.get_process(NodeId { site: REMOTE, index: 0 }).kill();
        cluster.assert_content(REMOTE, &manifest, &content).await;
    });
}

#[test]
fn a_repeated_search_does_not_wait_again_for_a_silent_site() {
    Simulation::run(4, async |simulation| {
        let cluster = Cluster::start(simulation, 2, 3).await;
        let (manifest, content) = cluster.write_file(64 << 10, ChunkOptions::default()).await;
        let receiver = cluster.start_client(REMOTE, ChunkOptions::default());
        simulation.cut_link(HOME, REMOTE);
        let cut_time = simulation.get_time();
        while simulation.get_time() < cut_time + Duration::from_secs(40) {
            let start_time = simulation.get_time();
            assert_eq!(receiver.ensure_content_local(&manifest, HOME, PRIORITY).await, Err(ChunkError::Unavailable));
            let duration = simulation.get_time() - start_time;
            let is_repetition = start_time > cut_time + Duration::from_secs(6);
            assert!(!is_repetition || duration < Duration::from_secs(1), "a search took {duration:?}");
            simulation.sleep(Duration::from_millis(250)).await;
        }
        simulation.heal_network();
        cluster.assert_content(REMOTE, &manifest, &content).await;
    });
}

#[test]
fn reads_of_different_chunks_share_the_wait_for_an_absent_site() {
    Simulation::run(4, async |simulation| {
        let cluster = Cluster::start(simulation, 2, 3).await;
        let files = join_all([0; 16].map(|_| cluster.write_file(64 << 10, ChunkOptions::default()))).await;
        let reader = cluster.start_client(REMOTE, ChunkOptions::default());
        simulation.cut_link(HOME, REMOTE);
        cluster.absent_sites.replace(vec![HOME]);
        let measure_failure = async |index: usize| {
            let start_time = simulation.get_time();
            assert_eq!(reader.read_range(&files[index].0, 0, usize::MAX).await, Err(ChunkError::Unavailable));
            simulation.get_time() - start_time
        };
        assert!(measure_failure(0).await >= Duration::from_secs(5));
        // The other coordinators have yet to find the site silent.
        let durations = join_all((1..files.len()).map(measure_failure)).await;
        assert!(durations.iter().any(|duration| *duration < Duration::from_secs(2)), "{durations:?}");
        simulation.sleep(Duration::from_secs(1)).await;
        assert!(measure_failure(0).await >= Duration::from_secs(5));
    });
}

#[test]
fn a_read_waits_for_a_short_partition() {
    Simulation::run(4, async |simulation| {
        let cluster = Cluster::start(simulation, 2, 3).await;
        let (manifest, content) = cluster.write_file(2 * MIB, ChunkOptions::default()).await;
        simulation.cut_link(HOME, REMOTE);
        let heal_network = async {
            simulation.sleep(Duration::from_secs(7)).await;
            simulation.heal_network();
        };
        join(cluster.assert_content(REMOTE, &manifest, &content), heal_network).await;
    });
}

#[test]
fn a_flush_needs_exactly_the_chunks_that_it_keeps() {
    Simulation::run(5, async |simulation| {
        let cluster = Cluster::start(simulation, 2, 3).await;
        let (base, mut content) = cluster.write_file(3 * MIB, ChunkOptions::default()).await;
        let client = cluster.start_client(REMOTE, ChunkOptions::default());
        let [partial, replacing] = [0; 2].map(|_| FileEditor::new(client.clone(), base.clone()));
        simulation.cut_link(HOME, REMOTE);
        replacing.set_size(0).unwrap();
        replacing.append(&[1; 10_000]).await.unwrap();
        cluster.assert_content(REMOTE, &replacing.flush().await.unwrap(), &[1; 10_000]).await;
        partial.append(b"more").await.unwrap();
        assert_eq!(partial.flush().await, Err(ChunkError::Unavailable));

        simulation.sleep(Duration::from_secs(10)).await;
        simulation.heal_network();
        let manifest = partial.flush().await.unwrap();
        simulation.cut_link(HOME, REMOTE);
        content.extend(b"more");
        cluster.assert_content(REMOTE, &manifest, &content).await;
    });
}

#[test]
fn shipped_files_are_durable_despite_loss_duplication_and_restarts() {
    for seed in 0..20 {
        Simulation::run(seed, async |simulation| {
            let cluster = Cluster::start(simulation, 2, 4).await;
            let files = join_all([0; 5].map(|_| cluster.write_file(1500, create_tiny_options()))).await;
            let add_faults = |conditions| LinkConditions {
                loss_probability: 0.01,
                duplication_probability: 0.05,
                reordering_probability: 0.05,
                ..conditions
            };
            simulation.set_lan_conditions(add_faults(LinkConditions::LAN));
            simulation.set_wan_conditions(add_faults(LinkConditions::WAN));
            let receiver = &cluster.start_client(REMOTE, ChunkOptions::default());
            let ship_files = join_all(files.iter().map(|(manifest, _)| async move {
                while receiver.ensure_content_local(manifest, HOME, PRIORITY).await.is_err() {
                    simulation.sleep(Duration::from_millis(500)).await;
                }
            }));
            let choose_node = |site| NodeId { site, index: simulation.generate_random_below(4) as u16 };
            let restart_nodes = async {
                for site in [REMOTE, HOME, REMOTE, REMOTE] {
                    let node = choose_node(site);
                    simulation.sleep(Duration::from_millis(simulation.generate_random_below(800))).await;
                    cluster.get_process(node).kill_with_power_loss(&[cluster.get_disk(node)]);
                    simulation.sleep(Duration::from_millis(300)).await;
                    cluster.start_node(node).await.unwrap();
                }
            };
            join(ship_files, restart_nodes).await;

            simulation.set_lan_conditions(LinkConditions::LAN);
            simulation.cut_link(HOME, REMOTE);
            cluster.get_process(choose_node(REMOTE)).kill();
            for (manifest, content) in &files {
                cluster.assert_content(REMOTE, manifest, content).await;
            }
        });
    }
}

#[test]
fn a_silent_node_of_either_site_delays_shipping_by_less_than_its_silence_timeout() {
    for site in [REMOTE, HOME] {
        Simulation::run(7, async |simulation| {
            let cluster = Cluster::start(simulation, 2, 3).await;
            let (manifest, content) = cluster.write_file(16 * MIB, ChunkOptions::default()).await;
            measure_link(&cluster, 16 * MIB).await;
            cluster.get_process(NodeId { site, index: 0 }).pause();
            let start = simulation.get_time();
            cluster
                .start_client(REMOTE, ChunkOptions::default())
                .ensure_content_local(&manifest, HOME, PRIORITY)
                .await
                .unwrap();
            let elapsed = simulation.get_time() - start;
            assert!(
                elapsed < Duration::from_millis(1600),
                "shipping took {elapsed:?} of simulated time with a paused node at {site:?}"
            );
            assert_eq!(cluster.server_traffic.wan_received_bytes.get() / MIB, 16);
            simulation.cut_link(HOME, REMOTE);
            cluster.assert_content(REMOTE, &manifest, &content).await;
        });
    }
}

#[test]
fn small_files_share_requests_and_an_unavailable_one_fails_alone() {
    Simulation::run(8, async |simulation| {
        let cluster = Cluster::start(simulation, 3, 3).await;
        let files = join_all([0; 200].map(|_| cluster.write_file(16 << 10, ChunkOptions::default()))).await;
        let writer = cluster.start_client(THIRD, ChunkOptions::default());
        measure_link(&cluster, 16 * MIB).await;
        let unavailable = writer.write_content(&cluster.generate_bytes(16 << 10)).await.unwrap();
        simulation.sleep(Duration::from_secs(10)).await;
        simulation.cut_link(THIRD, REMOTE);
        cluster.server_traffic.call_count.take();

        let receiver = cluster.start_client(REMOTE, ChunkOptions::default());
        let ship_files = |files: &[(_, _)]| {
            let manifests: Vec<Manifest> =
                files.iter().map(|(manifest, _): &(Manifest, Vec<u8>)| manifest.clone()).collect();
            join_all(
                manifests
                    .into_iter()
                    .map(async |manifest| receiver.ensure_content_local(&manifest, HOME, PRIORITY).await),
            )
        };
        assert_eq!(ship_files(&files[..100]).await, [Ok(()); 100]);
        // One batch for each coordinator: 3 probes, 3 puts, and up to 5 pieces, each with a report.
        let call_count = cluster.server_traffic.call_count.get();
        assert!(call_count <= 3 * 16, "{call_count} calls");
        let (results, failure) =
            join(ship_files(&files[100..]), receiver.ensure_content_local(&unavailable, HOME, PRIORITY)).await;
        assert_eq!((&results[..], failure), (&[Ok(()); 100][..], Err(ChunkError::Unavailable)));

        simulation.cut_link(HOME, REMOTE);
        cluster.get_process(NodeId { site: REMOTE, index: 0 }).kill();
        for (manifest, content) in &files {
            cluster.assert_content(REMOTE, manifest, content).await;
        }
    });
}

#[test]
fn a_full_site_downloads_no_refused_chunks_until_it_has_space() {
    for (file_count, length) in [(1, 16 * MIB), (256, 32 << 10)] {
        Simulation::run(9, async |simulation| {
            let cluster = Cluster::start(simulation, 2, 3).await;
            let files = join_all((0..file_count).map(|_| cluster.write_file(length, ChunkOptions::default()))).await;
            let nodes = Vec::from_iter(cluster.layout.list_nodes(REMOTE));
            nodes.iter().for_each(|&node| cluster.get_disk(node).set_capacity(4 << 20));
            let client = cluster.start_client(REMOTE, ChunkOptions::default());
            let ship_files = async || {
                let calls = files.iter().map(|(manifest, _)| client.ensure_content_local(manifest, HOME, PRIORITY));
                join_all(calls).await.into_iter().collect::<Result<(), _>>()
            };
            for _ in 0..2 {
                cluster.server_traffic.wan_received_bytes.take();
                for _ in 0..10 {
                    assert_eq!(ship_files().await, Err(ChunkError::NoSpace));
                    simulation.sleep(Duration::from_millis(500)).await;
                }
            }
            let byte_count = cluster.server_traffic.wan_received_bytes.get();
            assert!(byte_count < MIB, "{byte_count} bytes have crossed the link for files of {length} bytes");

            nodes[1..].iter().for_each(|&node| cluster.get_disk(node).set_capacity(1 << 30));
            assert_eq!(ship_files().await, Ok(()));
        });
    }
}
