//! A change of size erases nothing that another client saves after it.

use std::time::Duration;

use futures_util::future::{join, join_all, join4};
use pandofs_client::{Inode, OpenOptions, ThreadId};
use pandofs_transport::NodeId;

use crate::fixture::{AUSTIN, Fixture, MUNICH, open_path, run_test};

pub const TRUNCATE: OpenOptions = OpenOptions { truncate: true, ..OpenOptions::WRITE };

async fn restart_nodes(fixture: &Fixture, downtime: Duration) {
    let nodes = [0, 1, 2].map(|index| NodeId { site: AUSTIN, index });
    nodes.into_iter().for_each(|node| fixture.cluster.kill_node(node));
    fixture.sleep(downtime).await;
    nodes.into_iter().for_each(|node| fixture.cluster.restart_node(node));
}

#[test]
fn a_later_append_of_another_client_survives_each_change_of_size() {
    for (size, expected) in [(0, "appended"), (2, "olappended"), (3, "oldappended"), (4, "old\0appended")] {
        run_test(1, async |fixture| {
            let (client, other) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
            client.write_file(b"f", b"old").await.unwrap();
            let appender = open_path(&other, "f", OpenOptions::WRITE).await;
            let file = open_path(&client, "f", OpenOptions::WRITE).await;
            file.set_size(size).await.unwrap();
            appender.append(b"appended").await.and(appender.close().await).unwrap();
            file.close().await.unwrap();
            assert_eq!(fixture.read_converged_files("").await, [("f".into(), expected.into())]);
        });
    }
}

/// The regions equal the old content, so no comparison of versions could tell them from it.
#[test]
fn two_truncating_writers_keep_their_regions_through_a_restart() {
    run_test(2, async |fixture| {
        let (cluster, client, other) = (&fixture.cluster, fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        client.write_file(b"f", b"aaaabbbbcccc").await.unwrap();
        let (first, second) = (open_path(&client, "f", TRUNCATE).await, open_path(&other, "f", TRUNCATE).await);
        for node in (0..3).map(|index| NodeId { site: AUSTIN, index }) {
            cluster.kill_node(node);
            cluster.restart_node(node);
        }
        second.write_at(4, b"bbbb").await.and(second.close().await).unwrap();
        first.write_at(0, b"aaaa").await.and(first.close().await).unwrap();
        assert_eq!(other.read_file(b"f").await.unwrap(), "aaaabbbb");
    });
}

#[test]
fn the_truncation_of_a_stopped_client_expires_with_an_error() {
    run_test(3, async |fixture| {
        let ((process, client), other) = (fixture.create_pausable_client(), fixture.create_client(AUSTIN));
        client.write_file(b"f", b"old").await.unwrap();
        let file = open_path(&client, "f", TRUNCATE).await;
        file.write_at(0, b"x").await.unwrap();
        process.pause();
        fixture.cluster.simulation.sleep(Duration::from_secs(60)).await;
        let appender = open_path(&other, "f", OpenOptions::WRITE).await;
        appender.append(b"+").await.and(appender.close().await).unwrap();
        process.resume();
        assert!(file.close().await.is_err());
        assert_eq!(client.read_file(b"f").await.unwrap(), "old+");
    });
}

#[test]
fn the_change_of_another_thread_follows_a_truncation_and_its_prompt_write() {
    for (write_delay_ms, expected) in [(300, "new"), (3000, "")] {
        run_test(4, async |fixture| {
            let (client, other) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
            client.write_file(b"f", b"old").await.unwrap();
            let file = open_path(&client.with_thread(ThreadId(1)), "f", TRUNCATE).await;
            let write = async {
                fixture.sleep(Duration::from_millis(write_delay_ms)).await;
                file.write_at(0, b"new").await.unwrap();
            };
            let check_order = async {
                client.with_thread(ThreadId(2)).write_file(b"marker", b"x").await.unwrap();
                assert_eq!(other.read_file(b"f").await.unwrap(), expected);
            };
            join(write, check_order).await;
        });
    }
}

/// The other thread's change waits for 500 ms. After that it must show the truncation, which has preceded it.
#[test]
fn the_change_of_another_thread_publishes_no_half_of_a_rewrite() {
    for write_delay_ms in [0, 30, 300, 490] {
        run_test(4, async |fixture| {
            let client = fixture.create_client(AUSTIN);
            client.write_file(b"f", b"old").await.unwrap();
            fixture.sleep(Duration::from_secs(5)).await;
            let file = open_path(&client.with_thread(ThreadId(1)), "f", TRUNCATE).await;
            let write = async {
                fixture.sleep(Duration::from_millis(write_delay_ms)).await;
                file.write_at(0, b"new").await.unwrap();
            };
            let change = async { client.with_thread(ThreadId(2)).write_file(b"marker", b"x").await.unwrap() };
            let check_reads = async |site| {
                let (reader, mut has_marker) = (fixture.create_client(site), false);
                while !has_marker {
                    has_marker = reader.resolve_path(b"marker").await.is_ok();
                    let content = reader.read_file(b"f").await.unwrap();
                    assert!(content == "new" || content == "old" && !has_marker, "{content:?}");
                    fixture.sleep(Duration::from_millis(1)).await;
                }
            };
            join4(write, change, check_reads(AUSTIN), check_reads(MUNICH)).await;
        });
    }
}

#[test]
fn a_truncation_outlasts_a_lost_quorum() {
    run_test(6, async |fixture| {
        let ((process, client), other) = (fixture.create_pausable_client(), fixture.create_client(AUSTIN));
        client.write_file(b"f", b"old").await.unwrap();
        let appender = open_path(&other, "f", OpenOptions::WRITE).await;
        let rewriter = open_path(&client, "f", TRUNCATE).await;
        rewriter.append(b"+").await.and(appender.append(b"+").await).unwrap();
        // This makes `appender` reach the new leader first.
        process.pause();
        restart_nodes(&fixture, Duration::from_secs(30)).await;
        let resume = async {
            fixture.sleep(Duration::from_secs(6)).await;
            process.resume();
        };
        join(appender.close(), resume).await.0.unwrap();
        rewriter.close().await.unwrap();
        assert_eq!(other.read_file(b"f").await.unwrap(), "++");
    });
}

/// The files are in several directories, so that the coordinator of their commit does not lead all their shards.
#[test]
fn a_new_leader_does_not_apply_the_truncations_of_a_stopped_client() {
    run_test(7, async |fixture| {
        let other = fixture.create_client(AUSTIN);
        let (paths, mut appenders, mut rewriters) = (["a/f", "b/f", "c/f", "d/f"], Vec::new(), Vec::new());
        for path in paths {
            other.create_directories(&path.as_bytes()[..1], 0o755).await.unwrap();
            other.write_file(path.as_bytes(), b"old").await.unwrap();
            appenders.push(open_path(&other, path, OpenOptions::WRITE).await);
        }
        let (process, client) = fixture.create_pausable_client();
        for path in paths {
            rewriters.push(open_path(&client, path, TRUNCATE).await);
        }
        process.pause();
        restart_nodes(&fixture, Duration::from_secs(30)).await;
        other.read_file(b"a/f").await.unwrap();
        for appender in &appenders {
            appender.append(b"+").await.unwrap();
        }
        appenders[0].sync().await.unwrap();
        for path in paths {
            assert_eq!(other.read_file(path.as_bytes()).await.unwrap(), "old+");
        }
    });
}

#[test]
fn a_truncation_follows_the_first_writes_of_a_new_file() {
    for first_content in ["", "long content"] {
        run_test(8, async |fixture| {
            let (client, other) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
            let first = client.create_and_open(Inode::ROOT, b"f", 0o644, TRUNCATE).await.unwrap();
            if !first_content.is_empty() {
                first.write_at(0, first_content.as_bytes()).await.unwrap();
            }
            fixture.sleep(Duration::from_secs(1)).await;
            let open = other.get_runtime().run_with_timeout(Duration::from_secs(2), open_path(&other, "f", TRUNCATE));
            let second = open.await.unwrap();
            second.write_at(0, b"short").await.and(first.close().await).and(second.close().await).unwrap();
            assert_eq!(client.read_file(b"f").await.unwrap(), "short");
        });
    }
}

#[test]
fn racing_rewrites_leave_one_whole_content() {
    run_test(5, async |fixture| {
        let clients = [1, 2, 3].map(|length| (fixture.create_client(AUSTIN), vec![length; length.into()]));
        // Each name is new in its first round.
        for name in (0..40).map(|round| (round / 2).to_string()) {
            join_all(clients.iter().map(async |(client, content)| {
                let file = client.create_and_open(Inode::ROOT, name.as_bytes(), 0o644, TRUNCATE).await.unwrap();
                file.write_at(0, content).await.and(file.close().await).unwrap();
            }))
            .await;
            let actual = clients[0].0.read_file(name.as_bytes()).await.unwrap();
            assert!(clients.iter().any(|(_, content)| actual == *content), "{name}: {actual:?}");
        }
    });
}
