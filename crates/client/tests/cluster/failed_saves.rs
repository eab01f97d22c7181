//! Each edit is committed, or is discarded with an error to its own handles or its job.

use std::time::Duration;

use pandofs_client::{Cancellation, Error, Inode, LockOwner, OpenOptions, ThreadId};
use pandofs_server::NodeOptions;
use pandofs_transport::NodeId;

use crate::fixture::{
    AUSTIN, Fixture, generate_content, list_names, open_path, read_whole_file, rename_path, run_test,
    run_test_with_options,
};

/// The time in which a client learns that an outage has ended.
const RECONNECTION_TIME: Duration = Duration::from_secs(2);

/// Runs `step` while the site has no quorum.
async fn run_during_outage(fixture: &Fixture, step: impl Future<Output = ()>) {
    let (cluster, nodes) = (&fixture.cluster, [0, 1].map(|index| NodeId { site: AUSTIN, index }));
    nodes.into_iter().for_each(|node| cluster.kill_node(node));
    cluster.simulation.sleep(Duration::from_secs(3)).await;
    step.await;
    nodes.into_iter().for_each(|node| cluster.restart_node(node));
    cluster.wait_for_voters().await;
    cluster.simulation.sleep(RECONNECTION_TIME).await;
}

#[test]
fn a_reader_keeps_no_edit_of_a_failed_close() {
    for is_dropped in [false, true] {
        run_test(1, async |fixture| {
            let (client, other) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
            client.write_file(b"f", b"original").await.unwrap();
            let reader = open_path(&client, "f", OpenOptions::READ).await;
            let writer = open_path(&client, "f", OpenOptions::WRITE).await;
            writer.write_at(0, b"refused").await.unwrap();
            run_during_outage(&fixture, async {
                if is_dropped {
                    drop(writer)
                } else {
                    assert!(writer.close().await.is_err())
                }
                fixture.cluster.simulation.sleep(Duration::from_secs(40)).await;
            })
            .await;
            other.write_file(b"f", b"saved later").await.unwrap();
            reader.get_attributes().await.unwrap();
            assert_eq!(read_whole_file(&reader).await, "saved later");
            assert_eq!(other.read_file(b"f").await.unwrap(), "saved later");
        });
    }
}

#[test]
fn the_write_backs_of_an_outage_are_saved_after_it() {
    run_test(2, async |fixture| {
        let (client, mut content) = (fixture.create_client(AUSTIN), generate_content(8 << 20));
        client.write_file(b"f", &vec![0; content.len()]).await.unwrap();
        let first = open_path(&client, "f", OpenOptions::READ_WRITE).await;
        let second = open_path(&client, "f", OpenOptions::WRITE).await;
        run_during_outage(&fixture, async {
            first.write_back(0, &content).await.unwrap();
            assert!(first.sync().await.is_err());
            first.write_back(0, b"kept").await.unwrap();
        })
        .await;
        first.close().await.and(second.close().await).unwrap();
        content[..4].copy_from_slice(b"kept");
        assert!(fixture.create_client(AUSTIN).read_file(b"f").await.unwrap() == content);
    });
}

#[test]
fn the_error_of_another_thread_exempts_no_file_from_write_order() {
    run_test(3, async |fixture| {
        let client = fixture.create_client(AUSTIN).with_thread(ThreadId(1));
        let file = client.create_and_open(Inode::ROOT, b"temporary", 0o644, OpenOptions::WRITE).await.unwrap();
        let inherited = open_path(&client.with_thread(ThreadId(2)), "temporary", OpenOptions::WRITE).await;
        run_during_outage(&fixture, async {
            file.write_at(0, b"new").await.unwrap();
            assert!(inherited.sync().await.is_err());
            assert!(client.sync_earlier_edits().await.is_err());
        })
        .await;
        rename_path(&client, "temporary", "f").await;
        assert_eq!(fixture.create_client(AUSTIN).read_file(b"f").await.unwrap(), "new");
    });
}

#[test]
fn a_file_can_be_opened_again_after_its_commit_has_expired() {
    let mut options = NodeOptions::default();
    options.store.session_retention = Duration::from_secs(15 * 60);
    run_test_with_options(4, options, async |fixture| {
        let (cluster, (process, client)) = (&fixture.cluster, fixture.create_pausable_client());
        let file = client.create_and_open(Inode::ROOT, b"log", 0o644, OpenOptions::WRITE).await.unwrap();
        let nodes = [0, 1, 2].map(|index| cluster.get_process(NodeId { site: AUSTIN, index }));
        file.append(b"1").await.unwrap();
        nodes.iter().for_each(|node| node.pause());
        assert!(matches!(file.sync().await, Err(Error::OutcomeUnknown { .. })));
        process.pause();
        nodes.iter().for_each(|node| node.resume());
        cluster.simulation.sleep(Duration::from_secs(20 * 60)).await;
        process.resume();
        cluster.simulation.sleep(RECONNECTION_TIME).await;
        assert!(file.sync().await.is_err());
        let reopened = open_path(&client, "log", OpenOptions::WRITE).await;
        reopened.append(b"2").await.and(reopened.close().await).unwrap();
        assert!([&b"12"[..], b"2"].contains(&&client.read_file(b"log").await.unwrap()[..]));
    });
}

#[test]
fn the_edits_of_a_dropped_handle_outlast_an_outage_and_precede_a_rename() {
    run_test(5, async |fixture| {
        let client = fixture.create_client(AUSTIN);
        client.write_file(b"f", b"old").await.unwrap();
        let file = client.create_and_open(Inode::ROOT, b"temporary", 0o644, OpenOptions::WRITE).await.unwrap();
        file.write_at(0, b"new").await.unwrap();
        run_during_outage(&fixture, async {
            assert!(file.close_descriptor(LockOwner::Fcntl(1)).await.is_err());
            drop(file);
            fixture.sleep(Duration::from_secs(60)).await;
        })
        .await;
        rename_path(&client, "temporary", "f").await;
        assert_eq!(fixture.create_client(AUSTIN).read_file(b"f").await.unwrap(), "new");
    });
}

#[test]
fn the_error_for_a_killed_caller_discards_no_edit() {
    run_test(6, async |fixture| {
        let (client, cancellation) = (fixture.create_client(AUSTIN), Cancellation::default());
        let file = client.create_and_open(Inode::ROOT, b"log", 0o644, OpenOptions::WRITE).await.unwrap();
        file.append(b"line").await.unwrap();
        run_during_outage(&fixture, async {
            cancellation.cancel_calls();
            assert!(client.run_cancellable(&cancellation, file.sync()).await.is_err());
            drop(file);
            fixture.sleep(Duration::from_secs(60)).await;
        })
        .await;
        client.create_directory(Inode::ROOT, b"marker", 0o755).await.unwrap();
        assert_eq!(fixture.create_client(AUSTIN).read_file(b"log").await.unwrap(), "line");
    });
}

#[test]
fn edits_are_discarded_only_if_each_of_their_writers_has_had_an_error() {
    for (informed_count, expected) in [(1, "ABC"), (2, "ABC"), (3, "old")] {
        run_test(7, async |fixture| {
            let client = fixture.create_client(AUSTIN);
            client.write_file(b"f", b"old").await.unwrap();
            let mut writers = Vec::new();
            for _ in 0..3 {
                writers.push(open_path(&client, "f", OpenOptions::WRITE).await);
            }
            // The upload of a chunk fails before a commit is sent, so the outcome of each `sync` is known.
            writers[0].write_at(3, &generate_content(1 << 20)).await.unwrap();
            for (offset, writer) in (0..).zip(&writers) {
                writer.write_at(offset, &[b'A' + offset as u8]).await.unwrap();
            }
            run_during_outage(&fixture, async {
                for writer in &writers[..informed_count] {
                    assert!(writer.sync().await.is_err());
                }
                drop(writers);
                fixture.sleep(Duration::from_secs(60)).await;
            })
            .await;
            client.create_directory(Inode::ROOT, b"marker", 0o755).await.unwrap();
            let content = fixture.create_client(AUSTIN).read_file(b"f").await.unwrap();
            assert_eq!(content.slice(..3), expected, "{informed_count} informed writers");
        });
    }
}

#[test]
fn an_overwrite_becomes_a_conflict_copy_after_the_error_of_its_close() {
    run_test(8, async |fixture| {
        let (client, content) = (fixture.create_client(AUSTIN), generate_content(1 << 20));
        client.write_file(b"f", b"old").await.unwrap();
        let file = open_path(&client, "f", OpenOptions::WRITE).await;
        file.write_at(0, &content).await.unwrap();
        run_during_outage(&fixture, async {
            assert!(file.close_descriptor(LockOwner::Fcntl(1)).await.is_err());
            file.record_close_error();
            drop(file);
        })
        .await;
        fixture.sleep(Duration::from_secs(60)).await;
        let other = fixture.create_client(AUSTIN);
        assert_eq!(other.read_file(b"f").await.unwrap(), "old");
        let names = list_names(&other, Inode::ROOT).await;
        let copy_name = names.iter().find(|name| name.starts_with("f.conflict")).unwrap();
        assert!(other.read_file(copy_name.as_bytes()).await.unwrap() == content);
        assert!(client.create_directory(Inode::ROOT, b"marker", 0o755).await.is_err());
        client.create_directory(Inode::ROOT, b"marker", 0o755).await.unwrap();
    });
}
