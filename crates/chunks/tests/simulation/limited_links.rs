//! Transfers over links of limited bandwidth, at a round-trip time of 250 ms. All times are simulated.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, join, join_all, select};
use pandofs_chunks::{ChunkOptions, Manifest, Priority};
use pandofs_runtime_sim::{LinkConditions, Simulation, select_seeds};
use pandofs_transport::{NodeId, SiteId};

use crate::cluster::{Cluster, HOME, MIB, SITES};

const REMOTE: SiteId = SITES[1];
const SECOND: Duration = Duration::from_secs(1);
/// With the one-way delay, a cut's wait for file data and a merge, metadata is then visible within 1 s.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(450);

fn run_seeds(default_seed: u64, test: impl AsyncFn(&Simulation)) {
    select_seeds(default_seed..default_seed + 1).for_each(|seed| Simulation::run(seed, &test));
}

async fn start_cluster(simulation: &Simulation, node_count: u16, megabits_per_second: u32) -> Cluster {
    simulation.set_wan_conditions(LinkConditions::with_delay(Duration::from_millis(125), Duration::from_millis(5)));
    simulation.set_wan_bandwidth(Some(megabits_per_second));
    // Varies the times at which links drain their queues.
    simulation.sleep(Duration::from_millis(simulation.generate_random_below(15_000))).await;
    Cluster::start(simulation, 2, node_count).await
}

fn get_transmission_time(byte_count: usize, megabits_per_second: u32) -> Duration {
    Duration::from_micros(byte_count as u64 * 8 / u64::from(megabits_per_second))
}

async fn write_file(cluster: &Cluster, site: SiteId, length: usize) -> Manifest {
    cluster.start_client(site, ChunkOptions::default()).write_content(&cluster.generate_bytes(length)).await.unwrap()
}

/// Returns the time that the transfer took.
async fn ship_file(cluster: &Cluster, manifest: &Manifest, origin: SiteId, receiver: SiteId) -> Duration {
    let (start, client) = (cluster.simulation.get_time(), cluster.start_client(receiver, ChunkOptions::default()));
    client.ensure_content_local(manifest, origin, Priority::for_version(manifest.get_size())).await.unwrap();
    cluster.simulation.get_time() - start
}

/// Allows 3 s for finding the link's rate, and for the round trips before the first byte and after the last.
fn assert_link_rate(elapsed: Duration, byte_count: usize, megabits_per_second: u32) {
    let ideal = get_transmission_time(byte_count, megabits_per_second);
    assert!(elapsed < ideal.mul_f64(1.04) + 3 * SECOND, "{elapsed:?} for {ideal:?} at {megabits_per_second} Mbit/s");
}

/// Allows for pages and for the headers of replies.
fn assert_single_crossing(cluster: &Cluster, byte_count: usize) {
    let received_bytes = cluster.server_traffic.wan_received_bytes.get();
    assert!(received_bytes <= byte_count + byte_count / 250, "{received_bytes} bytes have crossed for {byte_count}");
}

#[test]
fn a_link_of_any_rate_is_filled_with_a_short_queue_by_any_number_of_nodes() {
    for (rate, length) in [(5, 20 * MIB), (50, 100 * MIB), (500, 200 * MIB)] {
        for node_count in [3, 40] {
            run_seeds(1, async |simulation| {
                let cluster = start_cluster(simulation, node_count, rate).await;
                let manifest = write_file(&cluster, HOME, length).await;
                assert_link_rate(ship_file(&cluster, &manifest, HOME, REMOTE).await, length, rate);
                let traffic = simulation.take_wan_traffic(HOME, REMOTE);
                assert_single_crossing(&cluster, length);
                assert!(traffic.max_queueing_delay < MAX_QUEUEING_DELAY, "{traffic:?} at {rate} Mbit/s");
            });
        }
    }
}

/// The requests of each direction wait behind the data of the other.
#[test]
fn a_link_is_filled_while_the_opposite_direction_is() {
    run_seeds(2, async |simulation| {
        let cluster = start_cluster(simulation, 3, 20).await;
        let (first, second) = join(write_file(&cluster, HOME, 120 * MIB), write_file(&cluster, REMOTE, 80 * MIB)).await;
        let ship_later = async {
            simulation.sleep(13 * SECOND).await;
            ship_file(&cluster, &second, REMOTE, HOME).await
        };
        let (first_time, second_time) = join(ship_file(&cluster, &first, HOME, REMOTE), ship_later).await;
        assert_link_rate(first_time, 120 * MIB, 20);
        assert_link_rate(second_time, 80 * MIB, 20);
    });
}

#[test]
fn a_read_waits_for_as_long_as_its_bytes_take_and_shares_them_with_shipping() {
    for node_count in [3, 40] {
        run_seeds(3, async |simulation| {
            let cluster = start_cluster(simulation, node_count, 5).await;
            let (manifest, content) = cluster.write_file(40 * MIB, ChunkOptions::default()).await;
            let read = cluster.assert_content(REMOTE, &manifest, &content);
            assert_link_rate(join(ship_file(&cluster, &manifest, HOME, REMOTE), read).await.0, 40 * MIB, 5);
            assert_single_crossing(&cluster, 40 * MIB);
        });
    }
}

#[test]
fn a_tree_of_small_files_fills_the_link_and_crosses_it_once_while_it_is_read() {
    for node_count in [3, 40] {
        run_seeds(4, async |simulation| {
            let cluster = &start_cluster(simulation, node_count, 5).await;
            let files = join_all((0..600).map(|_| cluster.write_file(16_000, ChunkOptions::default()))).await;
            let (client, start) = (cluster.start_client(REMOTE, ChunkOptions::default()), simulation.get_time());
            let ship_files = files.iter().map(|(file, _)| client.ensure_content_local(file, HOME, Priority::SmallFile));
            let read_files = async {
                for (manifest, content) in files.iter().rev().take(40) {
                    cluster.assert_content(REMOTE, manifest, content).await;
                }
            };
            assert_eq!(join(join_all(ship_files), read_files).await.0, [Ok(()); 600]);
            assert_link_rate(simulation.get_time() - start, 600 * 16_000, 5);
            assert_single_crossing(cluster, 600 * 16_000);
            let traffic = simulation.take_wan_traffic(HOME, REMOTE);
            assert!(traffic.max_queueing_delay < MAX_QUEUEING_DELAY, "{traffic:?}");
        });
    }
}

#[test]
fn small_files_and_reads_pass_a_bulk_transfer() {
    for node_count in [3, 40] {
        run_seeds(5, async |simulation| {
            let cluster = &start_cluster(simulation, node_count, 5).await;
            let dump = write_file(cluster, HOME, 100 * MIB).await;
            let send_urgent_files = async {
                for length in [300_000, 300_000, 5 * MIB] {
                    simulation.sleep(5 * SECOND).await;
                    let elapsed = ship_file(cluster, &write_file(cluster, HOME, length).await, HOME, REMOTE).await;
                    assert!(elapsed < get_transmission_time(length, 5) + SECOND, "{length} bytes took {elapsed:?}");
                }
                let (reader, start) = (cluster.start_client(REMOTE, ChunkOptions::default()), simulation.get_time());
                reader.read_range(&dump, 77 * MIB as u64, 100).await.unwrap();
                let elapsed = simulation.get_time() - start;
                assert!(elapsed < get_transmission_time(MIB, 5) + SECOND, "a read took {elapsed:?}");
            };
            let (urgent, bulk) = (pin!(send_urgent_files), pin!(ship_file(cluster, &dump, HOME, REMOTE)));
            assert!(matches!(select(urgent, bulk).await, Either::Left(_)));
        });
    }
}

#[test]
fn the_window_follows_changes_of_the_rate_and_the_delay_without_a_repeated_byte() {
    for node_count in [3, 40] {
        run_seeds(6, async |simulation| {
            let cluster = start_cluster(simulation, node_count, 100).await;
            let manifest = write_file(&cluster, HOME, 240 * MIB).await;
            let change_link = async {
                simulation.sleep(5 * SECOND).await;
                // A longer route looks like a queue until two minima have expired, one after the other.
                for (rate, delay, settling_seconds) in [(5, 125, 20), (5, 400, 65), (20, 400, 10)] {
                    simulation.set_wan_bandwidth(Some(rate));
                    simulation
                        .set_wan_conditions(LinkConditions::with_delay(Duration::from_millis(delay), Duration::ZERO));
                    simulation.sleep(settling_seconds * SECOND).await;
                    simulation.take_wan_traffic(HOME, REMOTE);
                    simulation.sleep(10 * SECOND).await;
                    let traffic = simulation.take_wan_traffic(HOME, REMOTE);
                    assert!(get_transmission_time(traffic.byte_count as usize, rate) > 9 * SECOND, "{traffic:?}");
                    assert!(traffic.max_queueing_delay.as_millis() < (2 * delay + 200).into(), "{traffic:?}");
                }
            };
            join(change_link, ship_file(&cluster, &manifest, HOME, REMOTE)).await;
            assert_single_crossing(&cluster, 240 * MIB);
        });
    }
}

/// One of the nodes is the link's scheduler.
#[test]
fn the_loss_of_any_node_costs_only_its_own_unfinished_chunks() {
    for (site, index, is_killed) in
        [HOME, REMOTE].into_iter().flat_map(|site| (0..6).map(move |n| (site, n / 2, n % 2 == 0)))
    {
        run_seeds(7, async |simulation| {
            let cluster = start_cluster(simulation, 3, 10).await;
            let manifest = write_file(&cluster, HOME, 20 * MIB).await;
            let stop_node = async {
                simulation.sleep(5 * SECOND).await;
                let process = cluster.get_process(NodeId { site, index });
                if is_killed { process.kill() } else { process.pause() }
            };
            assert_link_rate(join(ship_file(&cluster, &manifest, HOME, REMOTE), stop_node).await.0, 22 * MIB, 10);
            assert_single_crossing(&cluster, 22 * MIB);
        });
    }
}

#[test]
fn a_transfer_that_nobody_waits_for_stops() {
    run_seeds(8, async |simulation| {
        let cluster = start_cluster(simulation, 3, 5).await;
        let manifest = write_file(&cluster, HOME, 100 * MIB).await;
        let runtime = simulation.get_runtime();
        runtime.run_with_timeout(2 * SECOND, ship_file(&cluster, &manifest, HOME, REMOTE)).await.unwrap_err();
        simulation.sleep(60 * SECOND).await;
        let received_bytes = cluster.server_traffic.wan_received_bytes.get();
        assert!((MIB..12 * MIB).contains(&received_bytes), "{received_bytes} bytes");
    });
}

#[test]
fn a_large_file_advances_on_a_link_that_small_files_fill() {
    run_seeds(1, async |simulation| {
        let cluster = start_cluster(simulation, 3, 20).await;
        let ship_small_files = async |_| loop {
            ship_file(&cluster, &write_file(&cluster, HOME, 200_000).await, HOME, REMOTE).await;
        };
        let ship_large_file = async {
            simulation.sleep(5 * SECOND).await;
            ship_file(&cluster, &write_file(&cluster, HOME, 6 * MIB).await, HOME, REMOTE).await;
        };
        let transfers = select(Box::pin(ship_large_file), join_all((0..100).map(ship_small_files)));
        assert!(simulation.get_runtime().run_with_timeout(80 * SECOND, transfers).await.is_ok());
    });
}

#[test]
fn text_crosses_a_link_in_a_fifth_of_the_time_and_is_stored_compressed() {
    for (rate, length) in [(5, 60 * MIB), (50, 400 * MIB)] {
        run_seeds(1, async |simulation| {
            let cluster = start_cluster(simulation, 3, rate).await;
            let (manifest, content) = cluster.write_text_file(length).await;
            assert_link_rate(ship_file(&cluster, &manifest, HOME, REMOTE).await, length / 5, rate);
            assert_single_crossing(&cluster, length / 5);
            assert!(cluster.get_stored_bytes(NodeId { site: REMOTE, index: 0 }) < length / 5);
            cluster.layout.list_nodes(HOME).for_each(|node| cluster.get_process(node).kill());
            cluster.assert_content(REMOTE, &manifest, &content).await;
        });
    }
}

#[test]
fn a_link_is_filled_with_a_short_queue_by_data_whose_compressibility_changes() {
    for (rate, run_bytes, run_count) in [(20, 16 * MIB, 2), (20, MIB, 24), (5, 100_000, 60)] {
        run_seeds(1, async |simulation| {
            let cluster = start_cluster(simulation, 3, rate).await;
            let create_runs = |_| [cluster.generate_text(run_bytes), cluster.generate_bytes(run_bytes)];
            let content = Vec::from_iter((0..run_count).flat_map(create_runs)).concat();
            let manifest = cluster.start_client(HOME, ChunkOptions::default()).write_content(&content).await.unwrap();
            let elapsed = ship_file(&cluster, &manifest, HOME, REMOTE).await;
            let (traffic, wire_bytes) =
                (simulation.take_wan_traffic(HOME, REMOTE), cluster.server_traffic.wan_received_bytes.get());
            eprintln!(
                "{run_bytes} {elapsed:?} {:?} {wire_bytes} {} {traffic:?}",
                get_transmission_time(wire_bytes, rate),
                content.len()
            );
            assert_link_rate(elapsed, wire_bytes + wire_bytes / 5, rate);
            assert!(traffic.max_queueing_delay < MAX_QUEUEING_DELAY, "{traffic:?} with run_bytes={run_bytes}");
            cluster.layout.list_nodes(HOME).for_each(|node| cluster.get_process(node).kill());
            cluster.assert_content(REMOTE, &manifest, &content).await;
        });
    }
}
