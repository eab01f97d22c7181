//! The time until a refusal, for calls that queue behind each other as they do for the kernel's locks.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{join, join_all, poll_immediate};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use pandofs_client::open_file::File;
use pandofs_client::{
    AccessMask, AttributeChanges, Client, Credentials, Error, FileTime, Inode, OpenOptions, TimeUpdate,
};
use pandofs_protocol::ShardMap;
use pandofs_runtime_sim::{Simulation, select_seeds};
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{Layout, NodeId, OutageDetector, ShardId, Target};
use tokio::sync::Mutex;

use crate::fixture::AUSTIN;

/// P1: a write without a quorum is refused within this time.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(15);
const SECOND: Duration = Duration::from_secs(1);
const CHUNKED_CONTENT: [u8; 6000] = [1; 6000];

type Fault = fn(&SimulatedCluster, NodeId);

const FAULTS: [Fault; 3] = [
    |cluster, node| cluster.kill_node(node),
    |cluster, node| cluster.get_process(node).pause(),
    |cluster, node| cluster.get_process(node).set_blocking_delay(1_000_000 * SECOND),
];

/// Also returns directories that are spread over all shards.
async fn start_site(simulation: &Simulation, node_count: u16) -> (std::rc::Rc<SimulatedCluster>, Client, Vec<Inode>) {
    let layout = Layout::create_uniform(&["austin"], node_count, 12);
    let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
    let client = Client::new(cluster.create_client_router(AUSTIN, true), AUSTIN, Credentials::ROOT);
    let mut directories = Vec::new();
    for index in 0..60 {
        directories.push(client.create_directories(format!("{index}").as_bytes(), 0o755).await.unwrap());
    }
    (cluster, client, directories)
}

/// Kills two nodes of the first directory's shard. Returns a directory whose shard has lost no node, and its nodes.
fn stop_first_shard(cluster: &SimulatedCluster, directories: &[Inode]) -> (Inode, [u16; 3]) {
    let (map, shards) = (cluster.get_map(AUSTIN), ShardMap::new(&cluster.layout));
    let list_nodes = |directory| map.get_placement(shards.get_home_shard(directory)).list_voters();
    let down = &list_nodes(directories[0])[..2];
    down.iter().for_each(|&index| cluster.kill_node(NodeId { site: AUSTIN, index }));
    let mut placements = directories.iter().map(|&directory| (directory, list_nodes(directory)));
    placements.find(|(_, nodes)| !nodes.iter().any(|index| down.contains(index))).unwrap()
}

#[test]
fn close_of_a_locked_file_is_refused_in_time() {
    for (seed, inject_fault) in select_seeds(0..9).zip(FAULTS.into_iter().cycle()) {
        Simulation::run(seed, async |simulation| {
            let (cluster, client, _) = start_site(simulation, 3).await;
            let options = OpenOptions { claims_mapping: seed % 2 == 0, ..OpenOptions::READ_WRITE };
            let file = client.create_and_open(Inode::ROOT, b"file", 0o644, options).await.unwrap();
            file.try_lock(crate::revival::LOCK).await.unwrap();
            file.write_at(0, b"new").await.unwrap();
            [1, 2].into_iter().for_each(|index| inject_fault(&cluster, NodeId { site: AUSTIN, index }));
            // The timeouts add up only if a background call has started to wait before `close`.
            simulation.sleep((seed % 9) as u32 * SECOND).await;
            let start = simulation.get_time();
            file.close().await.unwrap_err();
            let elapsed = simulation.get_time() - start;
            assert!(elapsed <= REFUSAL_TIMEOUT, "close failed after {elapsed:?}");
        });
    }
}

/// A file of another client, which has been killed while it had the delegation.
async fn open_abandoned_file(simulation: &Simulation, cluster: &SimulatedCluster, client: &Client) -> File {
    let process = simulation.start_client(AUSTIN, true);
    let holder = Client::new(process.create_router(cluster.layout.clone()), AUSTIN, Credentials::ROOT);
    let held = holder.create_and_open(Inode::ROOT, b"file", 0o644, OpenOptions::WRITE).await.unwrap();
    let file = client.create_and_open(Inode::ROOT, b"file", 0o644, OpenOptions::WRITE).await.unwrap();
    held.append(b"unsaved").await.unwrap();
    process.kill();
    std::mem::forget(held);
    file
}

#[test]
fn the_wait_for_a_delegation_counts_toward_the_refusal() {
    for (seed, inject_fault) in select_seeds(0..4).zip(FAULTS[..2].iter().cycle()) {
        Simulation::run(seed, async |simulation| {
            let (cluster, client, _) = start_site(simulation, 3).await;
            let (file, start) = (open_abandoned_file(simulation, &cluster, &client).await, simulation.get_time());
            let lose_quorum = async {
                simulation.sleep((5 + seed as u32 % 4) * SECOND).await;
                [1, 2].into_iter().for_each(|index| inject_fault(&cluster, NodeId { site: AUSTIN, index }));
            };
            join(file.append(b"new"), lose_quorum).await.0.unwrap_err();
            let elapsed = simulation.get_time() - start;
            assert!(elapsed <= REFUSAL_TIMEOUT, "the write failed after {elapsed:?}");
        });
    }
}

#[test]
fn a_write_outwaits_a_dead_holder_through_changes_of_the_leader() {
    Simulation::run(1, async |simulation| {
        let (cluster, client, _) = start_site(simulation, 3).await;
        let file = open_abandoned_file(simulation, &cluster, &client).await;
        let restart_nodes = async {
            for index in (0..3).cycle().take(15) {
                cluster.kill_node(NodeId { site: AUSTIN, index });
                simulation.sleep(SECOND / 2).await;
                cluster.restart_node(NodeId { site: AUSTIN, index });
                simulation.sleep(2 * SECOND).await;
            }
        };
        assert_eq!(join(file.append(b"new"), restart_nodes).await.0, Ok(()));
    });
}

#[test]
fn any_number_of_queued_calls_is_refused_in_time() {
    for (seed, inject_fault) in select_seeds(0..9).zip(FAULTS.into_iter().cycle()) {
        for starts_with_data in [false, true] {
            Simulation::run(seed, async |simulation| {
                let (cluster, client, directories) = start_site(simulation, 3).await;
                let file = client.create_and_open(Inode::ROOT, b"file", 0o644, OpenOptions::WRITE).await.unwrap();
                [1, 2].into_iter().for_each(|index| inject_fault(&cluster, NodeId { site: AUSTIN, index }));
                let (start, first_lock, second_lock) = (simulation.get_time(), Mutex::new(()), Mutex::new(()));
                let make_call = async |index: usize| {
                    let directory = directories[index % directories.len()];
                    let _first_guard = first_lock.lock().await;
                    let _second_guard = second_lock.lock().await;
                    if index.is_multiple_of(5) == starts_with_data {
                        file.append(&CHUNKED_CONTENT).await.and(file.sync().await).unwrap_err();
                    } else {
                        let _ = client.lookup(directory, b"absent").await;
                        client.create_file(directory, format!("{index}").as_bytes(), 0o644, b"").await.unwrap_err();
                    }
                };
                // This call takes a lock of the queue before the first refusal.
                let late_call = async {
                    simulation.get_runtime().sleep_with_jitter(3 * SECOND).await;
                    let _guard = second_lock.lock().await;
                    client.create_file(Inode::ROOT, b"late", 0o644, b"").await.unwrap_err();
                };
                join(join_all((0..300).map(make_call)), late_call).await;
                let elapsed = simulation.get_time() - start;
                assert!(elapsed <= REFUSAL_TIMEOUT, "the last call was refused after {elapsed:?}");
            });
        }
    }
}

#[test]
fn a_call_that_starts_late_in_an_outage_fails_with_the_first() {
    Simulation::run(1, async |simulation| {
        let (cluster, client, directories) = start_site(simulation, 3).await;
        [1, 2].into_iter().for_each(|index| cluster.kill_node(NodeId { site: AUSTIN, index }));
        let (start, client, directories) = (simulation.get_time(), &client, &directories);
        let make_call = async |index: u32| {
            simulation.sleep(index * SECOND).await;
            client.create_file(directories[index as usize], b"file", 0o644, b"").await.unwrap_err();
        };
        join_all((0..12).map(make_call)).await;
        assert!(simulation.get_time() - start <= REFUSAL_TIMEOUT);
    });
}

#[test]
fn a_shard_without_a_quorum_fails_no_call_of_another() {
    Simulation::run(2, async |simulation| {
        let (cluster, client, directories) = start_site(simulation, 6).await;
        let (unaffected, _) = stop_first_shard(&cluster, &directories);
        for round in 0..100 {
            let name = format!("{round}");
            client.create_file(directories[0], name.as_bytes(), 0o644, b"").await.unwrap_err();
            client.create_file(unaffected, name.as_bytes(), 0o644, b"").await.unwrap();
        }
    });
}

#[test]
fn a_client_that_retries_without_a_pause_notices_the_end_of_an_outage() {
    Simulation::run(3, async |simulation| {
        let (cluster, client, _) = start_site(simulation, 3).await;
        cluster.stop_node(NodeId { site: AUSTIN, index: 2 }).await;
        cluster.kill_node(NodeId { site: AUSTIN, index: 1 });
        client.lookup(Inode::ROOT, b"0").await.unwrap_err();
        cluster.restart_node(NodeId { site: AUSTIN, index: 1 });
        let start = simulation.get_time();
        while client.lookup(Inode::ROOT, b"0").await.is_err() {
            simulation.sleep(SECOND / 100).await;
        }
        assert!(simulation.get_time() - start < 2 * SECOND);
    });
}

#[test]
fn a_change_that_an_open_handle_keeps_is_not_reported_as_refused() {
    Simulation::run(4, async |simulation| {
        let (cluster, client, _) = start_site(simulation, 3).await;
        let file = client.create_and_open(Inode::ROOT, b"file", 0o644, OpenOptions::WRITE).await.unwrap();
        file.write_at(0, &CHUNKED_CONTENT).await.unwrap();
        let inode = file.get_known_attributes().inode;
        // Reads still succeed, but no chunk can be written.
        let nodes = [1, 2].map(|index| cluster.get_process(NodeId { site: AUSTIN, index }));
        nodes.iter().for_each(|node| node.set_blocking_delay(100 * SECOND));
        let changes = AttributeChanges { mtime: Some(TimeUpdate::At(FileTime::default())), ..Default::default() };
        let (truncated, touched) = join(client.truncate_file(inode, 5000), client.set_attributes(inode, changes)).await;
        assert_eq!(file.get_size(), 5000);
        for result in [truncated, touched] {
            assert!(matches!(result, Err(Error::OutcomeUnknown { .. })), "{result:?}");
        }
    });
}

/// A commit during a create makes the client read the new file again.
#[test]
fn a_create_that_has_taken_effect_succeeds() {
    Simulation::run(5, async |simulation| {
        let (cluster, client, _) = start_site(simulation, 3).await;
        let mut create = pin!(client.create_and_open(Inode::ROOT, b"file", 0o644, OpenOptions::WRITE));
        assert!(poll_immediate(&mut create).await.is_none());
        let inode = loop {
            if let Ok(attributes) = client.lookup(Inode::ROOT, b"file").await {
                break attributes.inode;
            }
        };
        client.truncate_file(inode, 1).await.unwrap();
        [0, 1, 2].into_iter().for_each(|index| cluster.kill_node(NodeId { site: AUSTIN, index }));
        create.await.unwrap();
    });
}

/// Each answer takes seconds, as on overloaded nodes, while the calls of another shard time out.
#[test]
fn a_call_that_times_out_fails_no_call_of_a_slow_shard() {
    for seed in select_seeds(0..3) {
        Simulation::run(seed, async |simulation| {
            let (cluster, client, directories) = start_site(simulation, 6).await;
            let (slow_directory, slow_nodes) = stop_first_shard(&cluster, &directories);
            client.create_file(slow_directory, b"first", 0o644, b"").await.unwrap();
            for index in slow_nodes {
                cluster.get_process(NodeId { site: AUSTIN, index }).set_blocking_delay(2 * SECOND);
            }
            let end_time = simulation.get_time() + 60 * SECOND;
            let create_files = async |directory, should_succeed| {
                while simulation.get_time() < end_time {
                    let name = format!("{:?}", simulation.get_time());
                    let result = client.create_file(directory, name.as_bytes(), 0o644, b"").await;
                    assert_eq!(result.is_ok(), should_succeed, "{name}: {result:?}");
                    simulation.sleep(SECOND / 10).await;
                }
            };
            join(create_files(directories[0], false), create_files(slow_directory, true)).await;
        });
    }
}

/// The first call fails while its shard is not yet suspected, because that has answered a later call.
#[test]
fn queued_calls_are_refused_in_time_if_the_first_started_before_the_outage() {
    for lead_seconds in 1..12 {
        Simulation::run(4, async |simulation| {
            let (detector, lead) = (OutageDetector::new(simulation.get_runtime()), lead_seconds * SECOND);
            let make_call = async |shard, duration, output| {
                let call = simulation.sleep(duration).map(|()| output);
                detector.run_call(Target::Shard { shard: ShardId(shard), kind: 0 }, call, pending).await
            };
            let outage_start = simulation.get_time() + lead;
            let queued_calls = async {
                for index in 0..100 {
                    assert_eq!(make_call(index % 10, 12 * SECOND, None).await, None);
                }
            };
            join(queued_calls, join_all((0..10).map(|shard| make_call(shard, lead, Some(()))))).await;
            let elapsed = simulation.get_time() - outage_start;
            assert!(elapsed <= REFUSAL_TIMEOUT, "the last call was refused after {elapsed:?}");
        });
    }
}

#[test]
fn queued_calls_wait_while_nodes_respond() {
    Simulation::run(1, async |simulation| {
        let (cluster, client, _) = start_site(simulation, 3).await;
        let mut calls =
            FuturesUnordered::from_iter((0..80_000).map(|_| client.check_access(Inode::ROOT, AccessMask::READ)));
        while let Some(result) = calls.next().await {
            result.unwrap();
            // These pauses limit the site to 5,000 calls per second.
            if calls.len().is_multiple_of(1000) {
                cluster.list_nodes().into_iter().for_each(|node| cluster.get_process(node).pause());
                simulation.sleep(SECOND / 5).await;
                cluster.list_nodes().into_iter().for_each(|node| cluster.get_process(node).resume());
            }
        }
    });
}
