//! Calls while leaders fail.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_client::{Error, HARD_CALL_TIMEOUT, Inode, OpenOptions};
use pandofs_runtime_sim::Simulation;
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{Layout, NodeId, ShardId};

use crate::fixture::{AUSTIN, Fixture, list_names, open_path, run_test, run_test_with_sites};

/// P1: a write without a quorum is refused within this time.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(15);

fn get_node(index: u16) -> NodeId {
    NodeId { site: AUSTIN, index }
}

#[test]
fn mutations_take_effect_once_while_leaders_fail() {
    for seed in 0..4 {
        run_test(seed, async |fixture| {
            let (cluster, client, is_finished) = (&fixture.cluster, fixture.create_client(AUSTIN), Cell::new(false));
            let directory = client.create_directories(b"d", 0o755).await.unwrap();
            client.write_file(b"log", b"").await.unwrap();
            let inject_faults = async {
                for round in 0..6 {
                    cluster.simulation.sleep(Duration::from_millis(200)).await;
                    let node = get_node(round % 3);
                    if round % 2 == 0 {
                        cluster.kill_node(node)
                    } else {
                        cluster.get_process(node).pause()
                    }
                    cluster.simulation.sleep(Duration::from_secs(3)).await;
                    if round % 2 == 0 {
                        cluster.restart_node(node)
                    } else {
                        cluster.get_process(node).resume()
                    }
                    cluster.simulation.sleep(Duration::from_secs(1)).await;
                }
                is_finished.set(true);
            };
            // Executed twice, a create would fail with `AlreadyExists`, and an append would be repeated.
            let mutate = async |worker: u8| {
                let file = open_path(&fixture.create_client(AUSTIN), "log", OpenOptions::WRITE).await;
                let mut round_count = 0;
                while !is_finished.get() {
                    client.create_file(directory, &[b'a' + worker], 0o644, b"").await.unwrap();
                    client.remove_file(directory, &[b'a' + worker]).await.unwrap();
                    file.append(&[worker]).await.unwrap();
                    file.sync().await.unwrap();
                    round_count += 1;
                    cluster.simulation.sleep(Duration::from_millis(20)).await;
                }
                round_count
            };
            let ((), round_counts) = join(inject_faults, join_all((0..3).map(mutate))).await;
            let log = client.read_file(b"log").await.unwrap();
            let append_counts = [0, 1, 2].map(|worker| log.iter().filter(|&&byte| byte == worker).count());
            assert_eq!(round_counts, append_counts);
            assert!(list_names(&client, directory).await.is_empty());
        });
    }
}

#[test]
fn a_write_without_a_quorum_is_refused_and_has_no_effect() {
    run_test(1, async |fixture| {
        let (cluster, client) = (&fixture.cluster, fixture.create_client(AUSTIN));
        [0, 1].into_iter().for_each(|index| cluster.kill_node(get_node(index)));
        cluster.simulation.sleep(Duration::from_secs(5)).await;
        let start = cluster.simulation.get_time();
        // The second call is like the lookup that the kernel repeats.
        for _ in 0..2 {
            let result = client.create_directory(Inode::ROOT, b"d", 0o755).await;
            assert_eq!(result, Err(Error::Unavailable { shard: ShardId(1) }));
        }
        assert!(cluster.simulation.get_time() - start < REFUSAL_TIMEOUT);
        [0, 1].into_iter().for_each(|index| cluster.restart_node(get_node(index)));
        cluster.wait_for_leaders().await;
        assert!(list_names(&client, Inode::ROOT).await.is_empty());
    });
}

#[test]
fn a_hard_call_takes_effect_once_after_a_long_outage() {
    run_test_with_sites(2, &["austin"], NodeOptions::default(), async |fixture| {
        let [(appender_process, appender), (creator_process, creator)] =
            [(); 2].map(|()| fixture.create_pausable_client());
        let file = appender.create_and_open(Inode::ROOT, b"log", 0o644, OpenOptions::WRITE).await.unwrap();
        file.append(b"1").await.unwrap();
        creator.create_directory(Inode::ROOT, b"first", 0o755).await.unwrap();
        [&appender, &creator].into_iter().for_each(|client| client.set_call_timeout(HARD_CALL_TIMEOUT));
        let nodes = [0, 1, 2].map(|index| fixture.cluster.get_process(get_node(index)));
        nodes.iter().for_each(|node| node.pause());
        // The nodes execute both calls after their attempts have timed out, and 50 minutes before the next ones.
        let cause_outage = async {
            fixture.sleep(Duration::from_secs(20)).await;
            [&appender_process, &creator_process].into_iter().for_each(|process| process.pause());
            for (running_seconds, paused_seconds) in [(10, 3000), (30, 0)] {
                nodes.iter().for_each(|node| node.resume());
                fixture.sleep(Duration::from_secs(running_seconds)).await;
                assert!(list_names(&fixture.create_client(AUSTIN), Inode::ROOT).await.len() == 3);
                nodes.iter().for_each(|node| node.pause());
                fixture.sleep(Duration::from_secs(paused_seconds)).await;
            }
            nodes.iter().for_each(|node| node.resume());
            [&appender_process, &creator_process].into_iter().for_each(|process| process.resume());
        };
        let calls = join(file.sync(), creator.create_directory(Inode::ROOT, b"second", 0o755));
        let ((saved, created), ()) = join(calls, cause_outage).await;
        assert_eq!((saved, created.map(drop)), (Ok(()), Ok(())));
        assert_eq!(creator.read_file(b"log").await.unwrap(), "1");
    });
}

#[test]
fn an_append_with_an_unknown_outcome_is_not_repeated() {
    run_test(2, async |fixture| {
        let (cluster, other) = (&fixture.cluster, fixture.create_client(AUSTIN));
        let client = fixture.create_client(AUSTIN);
        let file = client.create_and_open(Inode::ROOT, b"log", 0o644, OpenOptions::WRITE).await.unwrap();
        file.append(b"1").await.unwrap();
        // The commit waits in the queue of its paused leader, and is executed after the client has given up.
        (0..3).for_each(|index| cluster.get_process(get_node(index)).pause());
        assert!(matches!(file.sync().await, Err(Error::OutcomeUnknown { .. })));
        (0..3).for_each(|index| cluster.get_process(get_node(index)).resume());
        cluster.simulation.sleep(Duration::from_secs(5)).await;
        assert_eq!(other.read_file(b"log").await.unwrap(), "1");

        file.append(b"2").await.unwrap();
        file.close().await.unwrap();
        assert_eq!(other.read_file(b"log").await.unwrap(), "12");
    });
}

#[test]
fn calls_that_need_another_shard_without_a_quorum_are_refused() {
    Simulation::run(1, async |simulation| {
        let layout = Layout::create_uniform(&["austin"], 9, 2);
        let fixture = Fixture { cluster: SimulatedCluster::start(simulation, layout, NodeOptions::default()).await };
        let (cluster, client) = (&fixture.cluster, fixture.create_client(AUSTIN));
        let nodes = &cluster.administrator.list_replicas(AUSTIN, ShardId::TOPOLOGY)[..2];
        // More calls than can join the topology shard at once.
        let create_directory = async |index: u32| {
            client.create_directory(Inode::ROOT, index.to_string().as_bytes(), 0o755).await.map(drop)
        };
        nodes.iter().for_each(|&node| cluster.kill_node(node));
        simulation.sleep(Duration::from_secs(5)).await;
        let results = join_all((0..200).map(create_directory)).await;
        assert_eq!(results, vec![Err(Error::Unavailable { shard: ShardId(1) }); 200]);
        client.create_file(Inode::ROOT, b"f", 0o644, b"").await.unwrap();
        nodes.iter().for_each(|&node| cluster.restart_node(node));
        cluster.wait_for_leaders().await;
        assert_eq!(join_all((0..200).map(create_directory)).await, vec![Ok(()); 200]);
    });
}
