//! The record of a deleted file lasts as long as its handles.

use std::time::Duration;

use pandofs_client::{AttributeChanges, Client, Inode, OpenOptions, XattrMode};
use pandofs_protocol::HANDLE_LEASE_TIME;
use pandofs_transport::NodeId;

use crate::fixture::{AUSTIN, MUNICH, generate_content, open_path, read_whole_file, rename_path, run_test};
use crate::revival::{LOCK, append_and_sync, open_writers};

async fn get_tombstone_count(client: &Client) -> u64 {
    client.get_statistics().await.unwrap().tombstone_count
}

#[test]
fn a_reader_keeps_its_record_through_leader_changes_and_releases_it_at_its_close() {
    run_test(1, async |fixture| {
        let (client, other) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        let directory = other.create_directory(Inode::ROOT, b"d", 0o755).await.unwrap().inode;
        let inode = other.create_file(directory, b"log", 0o644, b"first").await.unwrap().inode;
        other.set_xattr(inode, b"user.tag", "value".into(), XattrMode::Create).await.unwrap();
        let reader = client.open_file(inode, OpenOptions::READ).await.unwrap();
        other.write_file(b"d/log", b"last").await.unwrap();
        other.remove_file(directory, b"log").await.unwrap();
        other.remove_directory(Inode::ROOT, b"d").await.unwrap();
        for index in 0..3 {
            let node = fixture.cluster.get_process(NodeId { site: AUSTIN, index });
            fixture.sleep(HANDLE_LEASE_TIME / 2).await;
            node.pause();
            fixture.sleep(Duration::from_secs(15)).await;
            node.resume();
        }
        assert_eq!(get_tombstone_count(&client).await, 2);
        assert_eq!(reader.get_attributes().await.unwrap().link_count, 0);
        assert_eq!(read_whole_file(&reader).await, "last");
        assert_eq!(client.get_xattr(inode, b"user.tag").await.unwrap(), "value");
        reader.try_lock(LOCK).await.unwrap();
        reader.close().await.unwrap();
        fixture.sleep(Duration::from_secs(20)).await;
        assert_eq!(get_tombstone_count(&client).await, 0);
    });
}

#[test]
fn a_file_that_another_client_has_unlinked_stays_writable_and_then_goes() {
    run_test(4, async |fixture| {
        let (client, content) = (fixture.create_client(AUSTIN), generate_content(100_000));
        let inode = client.create_file(Inode::ROOT, b"f", 0o640, &content).await.unwrap().inode;
        let file = client.open_file(inode, OpenOptions::READ_WRITE).await.unwrap();
        fixture.create_client(AUSTIN).remove_file(Inode::ROOT, b"f").await.unwrap();
        fixture.sleep(HANDLE_LEASE_TIME * 2).await;
        append_and_sync(&file, "end").await;
        assert_eq!(read_whole_file(&file).await, [&content[..], b"end"].concat());
        client
            .set_attributes(inode, AttributeChanges { mode: Some(0o600), ..AttributeChanges::default() })
            .await
            .unwrap();
        let attributes = file.get_attributes().await.unwrap();
        assert_eq!((attributes.link_count, attributes.mode, attributes.size), (0, 0o600, 100_003));
        file.close().await.unwrap();
        fixture.sleep(Duration::from_secs(10)).await;
        assert_eq!((get_tombstone_count(&client).await, fixture.read_converged_files("").await), (0, Vec::new()));
    });
}

#[test]
fn a_local_unlink_holds_if_the_writer_is_paused_from_its_open() {
    run_test(2, async |fixture| {
        let (process, client) = fixture.create_pausable_client();
        let file = client.create_and_open(Inode::ROOT, b"f", 0o644, OpenOptions::WRITE).await.unwrap();
        process.pause();
        fixture.create_client(AUSTIN).remove_file(Inode::ROOT, b"f").await.unwrap();
        fixture.sleep(HANDLE_LEASE_TIME / 2).await;
        process.resume();
        append_and_sync(&file, "1").await;
        assert_eq!(fixture.read_converged_files("").await, []);
    });
}

#[test]
fn an_overruled_local_unlink_drops_no_save() {
    for is_deleted_again in [false, true] {
        run_test(3, async |fixture| {
            let (client, remote) = (fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
            client.write_file(b"f", b"0").await.unwrap();
            let file = open_path(&client, "f", OpenOptions::WRITE).await;
            fixture.cluster.wait_for_replication().await;
            fixture.cluster.simulation.cut_link(AUSTIN, MUNICH);
            client.remove_file(Inode::ROOT, b"f").await.unwrap();
            rename_path(&remote, "f", "g").await;
            append_and_sync(&file, "1").await;
            fixture.cluster.simulation.heal_network();
            fixture.sleep(Duration::from_secs(20)).await;
            assert_eq!(fixture.read_converged_files("").await, [("g".into(), "01".into())]);
            if is_deleted_again {
                remote.remove_file(Inode::ROOT, b"g").await.unwrap();
                fixture.cluster.wait_for_replication().await;
            }
            append_and_sync(&file, "2").await;
            assert_eq!(fixture.read_converged_files("").await, [("g".into(), "012".into())]);
        });
    }
}

#[test]
fn the_clients_of_a_site_share_their_saves_to_an_unlinked_file() {
    for delay_seconds in [0, 30] {
        run_test(5, async |fixture| {
            let (mut expected, client) = (generate_content(100_000), fixture.create_client(AUSTIN));
            let files = open_writers(&fixture, &expected).await;
            client.remove_file(Inode::ROOT, b"log").await.unwrap();
            fixture.sleep(Duration::from_secs(delay_seconds)).await;
            for (index, data) in [(0, "a"), (1, "b"), (0, "c")] {
                append_and_sync(&files[index], data).await;
                expected.extend(data.as_bytes());
            }
            assert_eq!(files[1].get_attributes().await.unwrap().link_count, 0);
            assert!(read_whole_file(&files[1]).await == expected);
            assert_eq!(fixture.read_converged_files("").await, []);
            drop(files);
            fixture.sleep(Duration::from_secs(15)).await;
            for site in [AUSTIN, MUNICH] {
                assert_eq!(get_tombstone_count(&fixture.create_client(site)).await, 0);
            }
        });
    }
}

#[test]
fn leases_outlast_a_pause_of_all_nodes() {
    run_test(6, async |fixture| {
        let client = fixture.create_client(AUSTIN);
        let file = client.create_and_open(Inode::ROOT, b"f", 0o644, OpenOptions::WRITE).await.unwrap();
        client.remove_file(Inode::ROOT, b"f").await.unwrap();
        fixture.sleep(Duration::from_secs(20)).await;
        let nodes = [0, 1, 2].map(|index| fixture.cluster.get_process(NodeId { site: AUSTIN, index }));
        nodes.iter().for_each(|node| node.pause());
        fixture.sleep(HANDLE_LEASE_TIME * 2).await;
        nodes.iter().for_each(|node| node.resume());
        fixture.sleep(Duration::from_secs(20)).await;
        assert_eq!(get_tombstone_count(&client).await, 1);
        drop(file);
    });
}

#[test]
fn a_shared_save_to_an_unlinked_file_converges_with_a_remote_rename_or_delete() {
    for (is_renamed, name) in [(true, "moved"), (false, "log")] {
        run_test(7, async |fixture| {
            let (files, remote) = (open_writers(&fixture, b"0").await, fixture.create_client(MUNICH));
            fixture.cluster.simulation.cut_link(AUSTIN, MUNICH);
            fixture.create_client(AUSTIN).remove_file(Inode::ROOT, b"log").await.unwrap();
            append_and_sync(&files[0], "1").await;
            drop(files);
            if is_renamed {
                rename_path(&remote, "log", name).await;
            } else {
                remote.remove_file(Inode::ROOT, b"log").await.unwrap();
            }
            fixture.cluster.simulation.heal_network();
            fixture.sleep(Duration::from_secs(20)).await;
            let expected = is_renamed.then(|| (name.into(), "01".into()));
            assert_eq!(fixture.read_converged_files("").await, expected.as_slice());
            let report = pandofs_fsck::check_cluster(&fixture.cluster.administrator).await;
            assert!(report.is_clean() && report.are_digests_equal(), "{report:#?}");
        });
    }
}

#[test]
fn a_reader_that_has_just_opened_a_cached_file_sees_the_appends_after_its_unlink() {
    for is_synced in [true, false] {
        run_test(8, async |fixture| {
            let (client, other) = (fixture.create_client(AUSTIN), crate::cache::create_caching_client(&fixture));
            fixture.sleep(Duration::from_secs(10)).await;
            let writer = client.create_and_open(Inode::ROOT, b"f", 0o644, OpenOptions::WRITE).await.unwrap();
            append_and_sync(&writer, "0").await;
            // The leases of these opens end, while the content stays cached.
            for index in 0..100 {
                match index {
                    0..3 => drop(other.read_file(b"f").await.unwrap()),
                    _ => drop(other.lookup(Inode::ROOT, b"f").await.unwrap()),
                }
                fixture.sleep(Duration::from_millis(50)).await;
            }
            let reader = open_path(&other, "f", OpenOptions::READ).await;
            client.remove_file(Inode::ROOT, b"f").await.unwrap();
            writer.append(b"1").await.unwrap();
            if is_synced {
                writer.close().await.unwrap();
            } else {
                client.write_file(b"marker", b"").await.unwrap();
            }
            reader.get_attributes().await.unwrap();
            assert_eq!(read_whole_file(&reader).await, "01", "is_synced={is_synced}");
        });
    }
}

#[test]
fn a_save_after_a_local_unlink_survives_a_remote_rename_that_arrives_after_the_close() {
    run_test(9, async |fixture| {
        let client = fixture.create_client(AUSTIN);
        fixture.sleep(Duration::from_secs(10)).await;
        let file = client.create_and_open(Inode::ROOT, b"f", 0o644, OpenOptions::WRITE).await.unwrap();
        append_and_sync(&file, "0").await;
        fixture.cluster.wait_for_replication().await;
        fixture.cluster.simulation.cut_link(AUSTIN, MUNICH);
        client.remove_file(Inode::ROOT, b"f").await.unwrap();
        rename_path(&fixture.create_client(MUNICH), "f", "g").await;
        file.append(b"1").await.and(file.close().await).unwrap();
        fixture.cluster.simulation.heal_network();
        assert_eq!(fixture.read_converged_files("").await, [("g".into(), "01".into())]);
    });
}

#[test]
fn the_record_of_an_anonymous_file_gets_no_data() {
    run_test(10, async |fixture| {
        let client = fixture.create_client(AUSTIN);
        let file = client.create_and_open(Inode::ROOT, b"f", 0o644, OpenOptions::READ_WRITE).await.unwrap();
        client.remove_file(Inode::ROOT, b"f").await.unwrap();
        append_and_sync(&file, "old").await;
        file.set_size(0).await.unwrap();
        fixture.sleep(Duration::from_secs(20)).await;
        append_and_sync(&file, "new").await;
        assert_eq!(read_whole_file(&file).await, "new");
        let stored = fixture.create_client(AUSTIN).get_attributes(file.get_known_attributes().inode).await.unwrap();
        assert_eq!(stored.size, 0);
    });
}
