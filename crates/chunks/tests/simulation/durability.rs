//! Quorums, recovery and repair within one site.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join, join_all};
use pandofs_chunks::{ChunkError, ChunkOptions, FileEditor};
use pandofs_runtime::disk::Disk;
use pandofs_runtime_sim::{Process, Simulation};
use pandofs_transport::{CallError, Service};

use crate::cluster::{Cluster, HOME, MIB, create_tiny_options, get_home_node};

const REPAIR_TIME: Duration = Duration::from_secs(10);
const FIRST_SEGMENT: &str = "0000000000000001.segment";

#[test]
fn acknowledged_files_survive_power_loss_of_the_whole_site() {
    for seed in 0..30 {
        Simulation::run(seed, async |simulation| {
            let cluster = Cluster::start(simulation, 1, 4).await;
            let files = RefCell::new(Vec::new());
            for _ in 0..3 {
                let write_files = async || {
                    loop {
                        let length = 1 + simulation.generate_random_below(100_000) as usize;
                        let file = cluster.write_file(length, ChunkOptions::default()).await;
                        files.borrow_mut().push(file);
                    }
                };
                let timeout = Duration::from_micros(simulation.generate_random_below(20_000));
                let _ =
                    simulation.get_runtime().run_with_timeout(timeout, join_all([0; 4].map(|_| write_files()))).await;
                for node in cluster.layout.list_nodes(HOME) {
                    cluster.get_process(node).kill_with_power_loss(&[cluster.get_disk(node)]);
                }
                // Two replicas are durable, so one node can stay down.
                let down = get_home_node(simulation.generate_random_below(4) as u16);
                for node in cluster.layout.list_nodes(HOME).filter(|&node| node != down) {
                    cluster.start_node(node).await.unwrap();
                }
                for (manifest, content) in files.clone().into_inner() {
                    cluster.assert_content(HOME, &manifest, &content).await;
                }
                cluster.start_node(down).await.unwrap();
                simulation.sleep(Duration::from_secs(simulation.generate_random_below(8))).await;
            }
        });
    }
}

#[test]
fn a_node_receives_the_writes_that_it_missed_even_after_its_peers_restart() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        cluster.get_process(get_home_node(0)).kill();
        let (manifest, content) = cluster.write_file(20_000, create_tiny_options()).await;
        simulation.sleep(Duration::from_secs(60)).await;
        for node in cluster.layout.list_nodes(HOME) {
            cluster.start_node(node).await.unwrap();
        }
        simulation.sleep(REPAIR_TIME).await;

        cluster.server_traffic.call_count.take();
        simulation.sleep(REPAIR_TIME).await;
        assert_eq!(cluster.server_traffic.call_count.get(), 0, "an idle site sends messages");
        for index in [1, 2] {
            cluster.get_process(get_home_node(index)).kill();
        }
        cluster.assert_content(HOME, &manifest, &content).await;
    });
}

#[test]
fn a_missed_chunk_is_transferred_once_although_two_nodes_hold_it() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        cluster.get_process(get_home_node(0)).kill();
        let (_, content) = cluster.write_file(20 * MIB, ChunkOptions::default()).await;
        simulation.sleep(REPAIR_TIME).await;
        cluster.start_node(get_home_node(0)).await.unwrap();
        simulation.sleep(REPAIR_TIME).await;

        assert!(cluster.get_stored_bytes(get_home_node(0)) > content.len());
        let transferred_bytes = cluster.server_traffic.sent_bytes.get() + cluster.server_traffic.received_bytes.get();
        assert!(transferred_bytes < content.len() + MIB, "{transferred_bytes} bytes");
    });
}

#[test]
fn writers_send_few_chunks_twice_to_nodes_with_slow_disks() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        for node in cluster.layout.list_nodes(HOME) {
            cluster.get_process(node).set_blocking_delay(Duration::from_millis(500));
        }
        join_all([0; 4].map(|_| cluster.write_file(48 * MIB, ChunkOptions::default()))).await;
        let sent_bytes = cluster.client_traffic.sent_bytes.get();
        assert!(sent_bytes < 3 * 4 * 50 * MIB, "{sent_bytes} bytes");
    });
}

#[test]
fn the_calls_of_a_starting_site_grow_linearly_and_a_wiped_node_is_refilled() {
    Simulation::run(1, async |simulation| {
        let (cluster, node) = (Cluster::start(simulation, 1, 40).await, get_home_node(39));
        simulation.sleep(Duration::from_secs(60)).await;
        let call_count = cluster.server_traffic.call_count.get();
        assert!(call_count < 15 * 40, "{call_count} calls");

        cluster.write_file(10_000, create_tiny_options()).await;
        simulation.sleep(REPAIR_TIME).await;
        let expected_bytes = cluster.get_status(node).await.stored_bytes;
        cluster.wipe_and_start_node(node).await;
        simulation.sleep(REPAIR_TIME).await;
        assert!(expected_bytes > 0);
        assert_eq!(cluster.get_status(node).await.stored_bytes, expected_bytes);
    });
}

#[test]
fn a_reader_on_a_slow_link_requests_few_chunks_twice() {
    Simulation::run(1, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        let (manifest, content) = cluster.write_file(30 * MIB, ChunkOptions::default()).await;
        cluster.client_traffic.large_reply_delay.set(Duration::from_millis(500));
        cluster.assert_content(HOME, &manifest, &content).await;
        simulation.sleep(Duration::from_secs(1)).await;

        let received_bytes = cluster.client_traffic.received_bytes.get();
        assert!(received_bytes < content.len() * 5 / 4, "{received_bytes} bytes");
    });
}

#[test]
fn a_paused_node_blocks_neither_writes_nor_reads() {
    Simulation::run(2, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        cluster.get_process(get_home_node(1)).pause();
        let (manifest, content) = cluster.write_file(40 * MIB, ChunkOptions::default()).await;
        assert!(simulation.get_time() < Duration::from_secs(1));
        cluster.assert_content(HOME, &manifest, &content).await;
        assert!(simulation.get_time() < Duration::from_secs(3));
    });
}

#[test]
fn writes_without_a_quorum_are_refused_and_can_be_repeated() {
    for stop_process in [Process::kill, Process::pause] {
        Simulation::run(3, async |simulation| {
            let cluster = Cluster::start(simulation, 1, 3).await;
            let editor = FileEditor::new(cluster.start_client(HOME, create_tiny_options()), Default::default());
            let content = cluster.generate_bytes(500);
            for index in [0, 2] {
                stop_process(&cluster.get_process(get_home_node(index)));
            }
            editor.append(&content).await.unwrap();
            assert_eq!(editor.flush().await, Err(ChunkError::NoQuorum));
            assert_eq!(editor.append(b"refused").await, Err(ChunkError::NoQuorum));
            assert!(simulation.get_time() < Duration::from_secs(15));
            assert_eq!(editor.read_range(0, 1000).await.unwrap(), content);

            cluster.start_node(get_home_node(0)).await.unwrap();
            let manifest = editor.flush().await.unwrap();
            cluster.get_process(get_home_node(1)).kill();
            cluster.assert_content(HOME, &manifest, &content).await;
        });
    }
}

#[test]
fn slow_disks_delay_writes_without_failing_them() {
    Simulation::run(4, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        let set_delay = |delay| {
            cluster.layout.list_nodes(HOME).for_each(|node| cluster.get_process(node).set_blocking_delay(delay));
        };
        set_delay(Duration::from_secs(11));
        let files =
            join(cluster.write_file(40 * MIB, ChunkOptions::default()), cluster.write_file(900, create_tiny_options()))
                .await;
        set_delay(Duration::from_millis(1));
        for (manifest, content) in [files.0, files.1] {
            cluster.assert_content(HOME, &manifest, &content).await;
        }
    });
}

#[test]
fn writes_to_hung_disks_are_refused_within_15_seconds() {
    Simulation::run(10, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        for index in [0, 1] {
            cluster.get_process(get_home_node(index)).set_blocking_delay(Duration::from_secs(1_000_000));
        }
        let client = cluster.start_client(HOME, ChunkOptions::default());
        for length in [100 * MIB, 5000] {
            let start = simulation.get_time();
            assert_eq!(client.write_content(&cluster.generate_bytes(length)).await, Err(ChunkError::NoQuorum));
            assert!(simulation.get_time() - start < Duration::from_secs(15));
        }
    });
}

#[test]
fn reads_do_not_wait_for_a_stalled_disk() {
    Simulation::run(9, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        let old_file = cluster.write_file(10 * MIB, ChunkOptions::default()).await;
        simulation.sleep(REPAIR_TIME).await;
        cluster.get_process(get_home_node(0)).set_blocking_delay(Duration::from_secs(1000));
        let new_file = cluster.write_file(10 * MIB, ChunkOptions::default()).await;
        // The old chunks need a second replica, and the new ones are still in memory.
        for ((manifest, content), limit_millis) in [(old_file, 500), (new_file, 100)] {
            let start = simulation.get_time();
            cluster.assert_content(HOME, &manifest, &content).await;
            assert!(simulation.get_time() - start < Duration::from_millis(limit_millis));
        }
    });
}

#[test]
fn recovery_synchronizes_the_records_that_a_crashed_process_left() {
    for seed in 0..10 {
        Simulation::run(seed, async |simulation| {
            let cluster = Cluster::start(simulation, 1, 3).await;
            let (manifest, content) = cluster.write_file(100_000, ChunkOptions::default()).await;
            simulation.sleep(REPAIR_TIME).await;
            let (node, disk) = (get_home_node(0), cluster.get_disk(get_home_node(0)));
            let mut segment = vec![0; cluster.get_stored_bytes(node)];
            disk.open_file(FIRST_SEGMENT).unwrap().read_at(&mut segment, 0).unwrap();
            cluster.layout.list_nodes(HOME).for_each(|node| cluster.get_process(node).kill());

            // The state after a crash between the write of a record and its `fsync`.
            disk.wipe();
            let file = disk.open_file(FIRST_SEGMENT).unwrap();
            disk.sync_directory().unwrap();
            file.write_at(&segment, 0).unwrap();
            let engine = Arc::default();
            cluster.start_with_engine(node, Arc::clone(&engine)).await.unwrap();
            cluster.get_process(node).kill_with_power_loss(&[disk]);
            cluster.start_with_engine(node, engine).await.unwrap();
            cluster.assert_content(HOME, &manifest, &content).await;
        });
    }
}

#[test]
fn full_disks_refuse_writes_until_there_is_space() {
    Simulation::run(5, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        let set_capacity = |capacity_bytes| {
            cluster.layout.list_nodes(HOME).for_each(|node| cluster.get_disk(node).set_capacity(capacity_bytes));
        };
        let client = cluster.start_client(HOME, ChunkOptions::default());
        let (editor, content) = (FileEditor::new(client.clone(), Default::default()), cluster.generate_bytes(4 * MIB));
        set_capacity(3 << 20);
        editor.append(&content).await.unwrap();
        assert_eq!(editor.flush().await, Err(ChunkError::NoSpace));
        simulation.sleep(Duration::from_secs(1)).await;

        set_capacity(30 << 20);
        cluster.assert_content(HOME, &editor.flush().await.unwrap(), &content).await;
        let usage = client.get_site_usage().await.unwrap();
        assert_eq!((usage.total_bytes >> 20, usage.available_bytes >> 20), (30, 24));
    });
}

#[test]
fn corrupt_replicas_are_never_returned_and_are_repaired() {
    Simulation::run(6, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        let (manifest, content) = cluster.write_file(MIB, ChunkOptions::default()).await;
        let (lost_manifest, _) = cluster.write_file(MIB, ChunkOptions::default()).await;
        simulation.sleep(REPAIR_TIME).await;
        let corrupt_byte = |index, offset| cluster.get_disk(get_home_node(index)).corrupt_byte(FIRST_SEGMENT, offset);
        (0..3).for_each(|index| corrupt_byte(index, 1_500_000).unwrap());
        // The node of the first rank is unknown, so each node in turn gets a corrupt replica.
        for index in 0..3 {
            corrupt_byte(index, 500_000).unwrap();
            cluster.assert_content(HOME, &manifest, &content).await;
            simulation.sleep(REPAIR_TIME).await;
        }

        assert_eq!(cluster.read_file(HOME, &lost_manifest).await.err(), Some(ChunkError::Unavailable));
        simulation.sleep(REPAIR_TIME).await;
        cluster.server_traffic.call_count.take();
        simulation.sleep(REPAIR_TIME).await;
        assert_eq!(cluster.server_traffic.call_count.get(), 0, "repairs of a lost chunk do not end");
    });
}

#[test]
fn the_intact_blocks_of_three_corrupt_replicas_are_combined() {
    Simulation::run(6, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        let (manifest, content) = cluster.write_file(MIB, ChunkOptions::default()).await;
        simulation.sleep(REPAIR_TIME).await;
        for (index, offset) in [(0, 100_000), (1, 500_000), (2, 900_000)] {
            cluster.get_disk(get_home_node(index)).corrupt_byte(FIRST_SEGMENT, offset).unwrap();
        }
        cluster.assert_content(HOME, &manifest, &content).await;
    });
}

#[test]
fn the_index_is_rebuilt_from_the_segments_and_a_newer_segment_is_refused() {
    Simulation::run(7, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        let (manifest, content) = cluster.write_file(5000, create_tiny_options()).await;
        simulation.sleep(REPAIR_TIME).await;
        for index in [1, 2] {
            cluster.get_process(get_home_node(index)).kill();
        }
        let node = get_home_node(0);
        cluster.start_with_engine(node, Arc::default()).await.unwrap();
        cluster.assert_content(HOME, &manifest, &content).await;

        // One copy of the version, and then the same bytes of both.
        for offset in [11, 9, 8, 10] {
            cluster.get_disk(node).corrupt_byte(FIRST_SEGMENT, offset).unwrap();
            cluster.start_with_engine(node, Arc::default()).await.unwrap();
            cluster.assert_content(HOME, &manifest, &content).await;
        }

        cluster.get_disk(node).open_file(FIRST_SEGMENT).unwrap().write_at(&[0, 3, 0, 3], 8).unwrap();
        let error = cluster.start_node(node).await.unwrap_err();
        assert!(error.to_string().contains("format version 3"), "{error}");
    });
}

#[test]
fn malformed_requests_are_rejected() {
    Simulation::run(8, async |simulation| {
        let cluster = Cluster::start(simulation, 1, 3).await;
        let network = simulation.start_client(HOME, false).get_network();
        let send_request = async |version: u8, header: &[&[u8]], body: &[u8]| {
            let header = header.concat();
            let payload = Bytes::from([&[version][..], &(header.len() as u32).to_be_bytes(), &header, body].concat());
            network.call(get_home_node(0).into(), Service::Chunk, payload, Duration::from_secs(60)).await.map(drop)
        };
        let (put, read, ensure) = (&[2, 1][..], &[3][..], &[5][..]);
        let chunk = &[&blake3::hash(b"data").as_bytes()[..], &[4]].concat()[..];
        assert_eq!(send_request(1, &[put, chunk, &[1, 4, 0, 0]], b"date").await, Err(CallError::Rejected));
        assert_eq!(send_request(1, &[put, chunk, &[1, 4, 0, 0]], b"dat").await, Err(CallError::Rejected));
        assert_eq!(send_request(1, &[put, chunk, &[1, 4, 0, 0]], b"data2").await, Err(CallError::Rejected));
        // A body that is no compressed form, and a chunk without a stored length.
        assert_eq!(send_request(1, &[put, chunk, &[1, 3, 0, 0]], b"dat").await, Err(CallError::Rejected));
        assert_eq!(send_request(1, &[put, chunk, &[0, 0, 0]], b"").await, Err(CallError::Rejected));
        assert_eq!(send_request(2, &[put, chunk, &[1, 4, 0, 0]], b"data").await, Err(CallError::Rejected));
        assert_eq!(cluster.get_stored_bytes(get_home_node(0)), 0);
        assert_eq!(send_request(1, &[put, chunk, &[1, 4, 0, 0]], b"data").await, Ok(()));
        assert_eq!(send_request(1, &[read, chunk, &[0, 4]], b"").await, Ok(()));
        assert_eq!(send_request(1, &[read, chunk, &[0, 5]], b"").await, Err(CallError::Rejected));
        assert_eq!(send_request(1, &[read, chunk, &[3, 1]], b"").await, Err(CallError::Rejected));
        // One subtree, shipped from site 0 or from a site that does not exist.
        assert_eq!(send_request(1, &[ensure, &[1], chunk, &[1, 0, 0, 0, 0, 0]], b"").await, Ok(()));
        assert_eq!(send_request(1, &[ensure, &[1], chunk, &[0, 0, 9, 0, 0, 0]], b"").await, Err(CallError::Rejected));
        // Only nodes may ask for the state that a sweep needs.
        assert_eq!(send_request(1, &[&[8]], b"").await, Err(CallError::Rejected));
    });
}

#[test]
fn small_chunks_overwrite_zeros_and_survive_a_power_loss() {
    for seed in 0..5 {
        Simulation::run(seed, async |simulation| {
            let (cluster, mut files) = (Cluster::start(simulation, 1, 3).await, Vec::new());
            let mut lengths = std::collections::BTreeSet::new();
            for _ in 0..100 {
                files.push(cluster.write_file(8000, ChunkOptions::default()).await);
                lengths.insert(cluster.get_stored_bytes(get_home_node(0)));
            }
            assert!(lengths.len() < 30, "the segment has had {} lengths", lengths.len());
            for node in cluster.layout.list_nodes(HOME) {
                cluster.get_process(node).kill_with_power_loss(&[cluster.get_disk(node)]);
            }
            for node in cluster.layout.list_nodes(HOME) {
                cluster.start_node(node).await.unwrap();
            }
            for (manifest, content) in files {
                cluster.assert_content(HOME, &manifest, &content).await;
            }
        });
    }
}
