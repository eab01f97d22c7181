//! Writable handles whose file the lock of another handle has moved to the version of another site.

use std::time::Duration;

use pandofs_client::{Client, Error, File, OpenOptions};
use pandofs_fsck::check_cluster;
use pandofs_server::NodeOptions;
use pandofs_transport::SiteId;

use crate::fixture::{AUSTIN, Fixture, MUNICH, open_path, read_whole_file, rename_path, run_test, run_test_with_sites};
use crate::mapped_page::MappedFile;
use crate::remote_changes::sort_contents;
use crate::revival::LOCK;

/// Returns an editor that has read `old`, and a handle of its client that has read `munich` and still has its lock.
async fn move_editor(fixture: &Fixture, client: &Client) -> (File, MappedFile) {
    client.write_file(b"f", b"old").await.unwrap();
    move_editor_of_existing_file(fixture, client).await
}

async fn move_editor_of_existing_file(fixture: &Fixture, client: &Client) -> (File, MappedFile) {
    let editor = open_path(client, "f", OpenOptions::READ_WRITE).await;
    let locker = MappedFile::open(client, "f", OpenOptions::READ_WRITE).await;
    assert_eq!(read_whole_file(&editor).await, "old");
    fixture.cluster.wait_for_replication().await;
    fixture.create_client(MUNICH).write_file(b"f", b"munich").await.unwrap();
    fixture.cluster.wait_for_replication().await;
    locker.file.try_lock(LOCK).await.unwrap();
    assert_eq!(locker.load_bytes().await.unwrap(), b"munich");
    (editor, locker)
}

#[test]
fn each_handle_edits_the_version_that_it_has_read() {
    run_test(1, async |fixture| {
        let (editor, locker) = move_editor(&fixture, &fixture.create_client(AUSTIN)).await;
        assert_eq!(editor.write_at(3, b"!").await, Err(Error::OtherVersionInUse));
        locker.file.release_owner(LOCK.owner).await.unwrap();
        editor.write_at(3, b"!").await.unwrap();
        assert_eq!(read_whole_file(&editor).await, "old!");
        assert_eq!(locker.file.write_at(0, b"M").await, Err(Error::OtherVersionInUse));
        editor.close().await.unwrap();
        locker.file.write_at(0, b"M").await.and(locker.file.sync().await).unwrap();
        assert_eq!(sort_contents(fixture.read_converged_files("").await), ["Munich", "old!"]);
    });
}

#[test]
fn a_restored_version_includes_the_saves_of_the_other_writers_of_its_site() {
    run_test(2, async |fixture| {
        let (client, other_client) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        client.write_file(b"f", b"old").await.unwrap();
        let other = open_path(&other_client, "f", OpenOptions::WRITE).await;
        let (editor, locker) = move_editor_of_existing_file(&fixture, &client).await;
        locker.file.release_owner(LOCK.owner).await.unwrap();
        other.write_at(0, b"O").await.and(other.close().await).unwrap();
        editor.write_at(2, b"D").await.and(editor.close().await).unwrap();
        assert_eq!(sort_contents(fixture.read_converged_files("").await), ["OlD", "munich"]);
    });
}

#[test]
fn an_unsaved_store_prevents_a_restoration() {
    run_test(3, async |fixture| {
        let (editor, locker) = move_editor(&fixture, &fixture.create_client(AUSTIN)).await;
        locker.file.release_owner(LOCK.owner).await.unwrap();
        locker.store_byte(0, b'M').await.unwrap();
        assert_eq!(editor.write_at(3, b"!").await, Err(Error::OtherVersionInUse));
        locker.sync_mapping().await.unwrap();
        assert_eq!(sort_contents(fixture.read_converged_files("").await), ["Munich", "munich"]);
    });
}

#[test]
fn a_read_without_a_lock_lets_a_handle_edit_the_new_version_and_keeps_that() {
    run_test(4, async |fixture| {
        let (editor, _locker) = move_editor(&fixture, &fixture.create_client(AUSTIN)).await;
        assert_eq!(read_whole_file(&editor).await, "munich");
        // The first save equals its base, and so leaves no second version.
        for data in [b"m", b"M", b"E"] {
            editor.write_at(0, data).await.and(editor.sync().await).unwrap();
        }
        assert_eq!(sort_contents(fixture.read_converged_files("").await), ["Eunich", "munich"]);
    });
}

#[test]
fn an_outdated_handle_keeps_the_first_version_of_a_kept_copy() {
    for (has_read_new_version, expected) in [(false, ["Eld", "munich"]), (true, ["Eunich", "munich"])] {
        run_test_with_sites(5, &["austin", "munich", "sydney"], NodeOptions::default(), async |fixture| {
            let (client, sydney) = (fixture.create_client(AUSTIN), SiteId(2));
            client.write_file(b"f", b"old").await.unwrap();
            let editor = open_path(&client, "f", OpenOptions::READ_WRITE).await;
            let locker = MappedFile::open(&client, "f", OpenOptions::READ_WRITE).await;
            fixture.cluster.wait_for_replication().await;
            fixture.cluster.simulation.partition_sites(&[&[AUSTIN, MUNICH], &[sydney]]);
            fixture.create_client(MUNICH).write_file(b"f", b"munich").await.unwrap();
            fixture.sleep(Duration::from_secs(2)).await;
            locker.file.try_lock(LOCK).await.and(locker.file.release_owner(LOCK.owner).await).unwrap();
            if has_read_new_version {
                assert_eq!(read_whole_file(&editor).await, "munich");
            }
            fixture.create_client(sydney).write_file(b"f", b"sydney").await.unwrap();
            fixture.cluster.simulation.heal_network();
            let copy = fixture.read_converged_files("").await.remove(1).0;
            rename_path(&fixture.create_client(AUSTIN), &copy, "f").await;
            editor.write_at(0, b"E").await.and(editor.sync().await).unwrap();
            assert_eq!(sort_contents(fixture.read_converged_files("").await), expected);
            assert_eq!(Vec::from_iter(check_cluster(&fixture.cluster.administrator).await.list_problems()), [""; 0]);
        });
    }
}
