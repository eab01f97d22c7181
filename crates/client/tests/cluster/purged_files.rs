//! Handles that outlive the record of their file, because their client was paused for longer than its leases.

use std::time::Duration;

use pandofs_client::{AttributeChanges, Client, File, Inode, NamespaceError, OpenOptions};
use pandofs_protocol::HANDLE_LEASE_TIME;

use crate::fixture::{AUSTIN, Fixture, MUNICH, generate_content, open_path, read_whole_file, run_test};
use crate::revival::append_and_sync;

/// Opens `private/log` at Austin, has it deleted by `remover` with its directory, and waits until both are purged.
async fn open_and_purge(fixture: &Fixture, remover: &Client, content: &[u8]) -> (Client, File) {
    let (process, client) = fixture.create_pausable_client();
    let directory = client.create_directory(Inode::ROOT, b"private", 0o750).await.unwrap().inode;
    client.create_file(directory, b"log", 0o640, content).await.unwrap();
    let file = open_path(&client, "private/log", OpenOptions::READ_WRITE).await;
    fixture.cluster.simulation.sleep(Duration::from_secs(30)).await;
    process.pause();
    remover.remove_file(directory, b"log").await.unwrap();
    remover.remove_directory(Inode::ROOT, b"private").await.unwrap();
    if remover.get_site() == AUSTIN {
        process.resume();
        fixture.sleep(Duration::from_secs(5)).await;
        process.pause();
    }
    fixture.sleep(HANDLE_LEASE_TIME + Duration::from_secs(40)).await;
    process.resume();
    assert_eq!(client.get_statistics().await.unwrap().tombstone_count, 0);
    (client, file)
}

#[test]
fn file_that_another_client_of_the_site_unlinked_stays_usable_and_then_goes() {
    run_test(1, async |fixture| {
        // It is stored in the manifest, because the leases on chunks expire too.
        let content = generate_content(1000);
        let (client, file) = open_and_purge(&fixture, &fixture.create_client(AUSTIN), &content).await;
        file.append(b"end").await.unwrap();
        file.sync().await.unwrap();
        assert_eq!(read_whole_file(&file).await, [&content[..], b"end"].concat());
        let changes = AttributeChanges { mode: Some(0o600), ..AttributeChanges::default() };
        client.set_attributes(file.get_known_attributes().inode, changes).await.unwrap();
        let attributes = file.get_attributes().await.unwrap();
        assert_eq!((attributes.link_count, attributes.mode, attributes.size), (0, 0o600, 1003));
        file.close().await.unwrap();
        assert_eq!(client.list_directory(Inode::ROOT).await.unwrap(), []);
    });
}

#[test]
fn commit_to_a_file_that_another_site_deleted_brings_it_back_after_the_purge() {
    run_test(2, async |fixture| {
        let (client, file) = open_and_purge(&fixture, &fixture.create_client(MUNICH), b"old ").await;
        let old_inode = file.get_known_attributes().inode;
        file.append(b"new").await.unwrap();
        file.close().await.unwrap();
        let name = format!("recovered-{old_inode}");
        assert_eq!(fixture.read_converged_files("").await, [(name.clone(), "old new".into())]);
        let attributes = client.lookup(Inode::ROOT, name.as_bytes()).await.unwrap();
        assert_ne!(attributes.inode, old_inode);
        assert_eq!(attributes.mode, 0o600);
    });
}

#[test]
fn writers_of_a_purged_file_keep_their_versions_at_its_last_path() {
    run_test(3, async |fixture| {
        let [(first_process, first_client), (second_process, second_client)] =
            [(); 2].map(|()| fixture.create_pausable_client());
        first_client.write_file(b"log", b"0").await.unwrap();
        let first = open_path(&first_client, "log", OpenOptions::WRITE).await;
        let second = open_path(&second_client, "log", OpenOptions::WRITE).await;
        append_and_sync(&second, "1").await;
        fixture.sleep(Duration::from_secs(5)).await;
        [&first_process, &second_process].into_iter().for_each(|process| process.pause());
        fixture.create_client(MUNICH).remove_file(Inode::ROOT, b"log").await.unwrap();
        fixture.sleep(HANDLE_LEASE_TIME + Duration::from_secs(20)).await;
        [&first_process, &second_process].into_iter().for_each(|process| process.resume());
        assert_eq!(first_client.get_statistics().await.unwrap().tombstone_count, 0);
        append_and_sync(&first, "2").await;
        append_and_sync(&second, "3").await;
        let files = fixture.read_converged_files("").await;
        assert_eq!(files.iter().map(|(_, content)| content).collect::<Vec<_>>(), ["013", "02"]);
        assert_eq!(first_client.lookup(Inode::ROOT, b"log").await.unwrap().mode, 0o600);
    });
}

#[test]
fn a_local_unlink_holds_after_the_purge_log_expires() {
    for day_count in [29, 31] {
        run_test(4, async |fixture| {
            let ((process, client), other) = (fixture.create_pausable_client(), fixture.create_client(AUSTIN));
            let file = client.create_and_open(Inode::ROOT, b"f", 0o644, OpenOptions::READ_WRITE).await.unwrap();
            process.pause();
            other.remove_file(Inode::ROOT, b"f").await.unwrap();
            fixture.sleep(HANDLE_LEASE_TIME + Duration::from_secs(20)).await;
            assert_eq!(other.get_statistics().await.unwrap().tombstone_count, 0);
            for node in fixture.cluster.layout.list_nodes(AUSTIN) {
                fixture.cluster.kill_node_with_power_loss(node);
                fixture.cluster.restart_node(node);
                fixture.sleep(Duration::from_secs(10)).await;
            }
            let offset_nanoseconds = day_count * 24 * 3_600_000_000_000;
            for node in [AUSTIN, MUNICH].into_iter().flat_map(|site| fixture.cluster.layout.list_nodes(site)) {
                fixture.cluster.get_process(node).set_clock_offset(offset_nanoseconds);
            }
            process.set_clock_offset(offset_nanoseconds);
            fixture.sleep(Duration::from_secs(10)).await;
            process.resume();
            if day_count < 30 {
                append_and_sync(&file, "1").await;
                append_and_sync(&file, "2").await;
                assert_eq!(read_whole_file(&file).await, "12");
                file.close().await.unwrap();
            } else {
                let result = async { file.append(b"1").await.and(file.sync().await) }.await;
                assert_eq!(result, Err(NamespaceError::StaleInode.into()));
                let _ = file.close().await;
            }
            assert!(fixture.read_converged_files("").await.is_empty());
        });
    }
}

#[test]
fn a_local_unlink_of_a_purged_file_holds_unless_the_writer_belongs_in_a_conflict_copy() {
    for (is_revived, is_in_copy) in [(false, false), (true, false), (false, true), (true, true)] {
        run_test(5, async |fixture| {
            let (process, client) = fixture.create_pausable_client();
            let (other, remote) = (fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
            other.write_file(b"f", b"0").await.unwrap();
            let file = open_path(&client, "f", OpenOptions::WRITE).await;
            let active = open_path(&other, "f", OpenOptions::WRITE).await;
            fixture.cluster.wait_for_replication().await;
            process.pause();
            if is_revived {
                remote.remove_file(Inode::ROOT, b"f").await.unwrap();
                fixture.cluster.wait_for_replication().await;
            }
            append_and_sync(&active, "1").await;
            fixture.cluster.wait_for_replication().await;
            fixture.cluster.simulation.cut_link(AUSTIN, MUNICH);
            append_and_sync(&active, "2").await;
            fixture.sleep(Duration::from_secs(1)).await;
            remote.write_file(b"f", b"remote").await.unwrap();
            fixture.cluster.simulation.heal_network();
            fixture.cluster.wait_for_replication().await;
            if !is_in_copy {
                append_and_sync(&active, "3").await;
            }
            active.close().await.unwrap();
            other.remove_file(Inode::ROOT, b"f").await.unwrap();
            fixture.sleep(HANDLE_LEASE_TIME + Duration::from_secs(20)).await;
            assert_eq!(other.get_statistics().await.unwrap().tombstone_count, 0);
            process.resume();
            append_and_sync(&file, "late").await;
            let files = fixture.read_converged_files("").await;
            let contents = Vec::from_iter(files.iter().map(|(_, content)| &content[..]));
            let expected: &[&[u8]] = if is_in_copy { &[b"012late"] } else { &[b"remote"] };
            assert_eq!(contents, expected, "is_revived={is_revived}: {files:?}");
        });
    }
}

#[test]
fn a_holder_that_outlasts_the_record_of_its_file_continues_in_its_conflict_copy() {
    run_test(6, async |fixture| {
        let ((process, client), other) = (fixture.create_pausable_client(), fixture.create_client(AUSTIN));
        other.write_file(b"f", b"0").await.unwrap();
        fixture.cluster.wait_for_replication().await;
        fixture.cluster.simulation.cut_link(AUSTIN, MUNICH);
        let file = open_path(&client, "f", OpenOptions::WRITE).await;
        append_and_sync(&file, "1").await;
        process.pause();
        fixture.sleep(Duration::from_secs(1)).await;
        fixture.create_client(MUNICH).write_file(b"f", b"remote").await.unwrap();
        fixture.cluster.simulation.heal_network();
        fixture.cluster.wait_for_replication().await;
        other.remove_file(Inode::ROOT, b"f").await.unwrap();
        fixture.sleep(HANDLE_LEASE_TIME + Duration::from_secs(20)).await;
        assert_eq!(other.get_statistics().await.unwrap().tombstone_count, 0);
        process.resume();
        let save = other.get_runtime().run_with_timeout(Duration::from_secs(10), append_and_sync(&file, "2"));
        save.await.unwrap();
        let files = fixture.read_converged_files("").await;
        assert!(matches!(&files[..], [(_, content)] if content == "012"), "{files:?}");
    });
}
