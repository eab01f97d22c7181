//! Edits are applied only to a version that descends from their base by the writes of their own site.

use bytes::Bytes;
use pandofs_client::{Client, Error, File, FileLock, Inode, LockOwner, NamespaceError, OpenOptions};
use pandofs_protocol::HANDLE_LEASE_TIME;

use crate::fixture::{AUSTIN, Fixture, MUNICH, open_path, read_whole_file, rename_path, run_test};
use crate::mapped_page::MappedFile;
use crate::revival::{LOCK, append_and_sync, open_writers};

async fn overwrite_remotely(fixture: &Fixture, content: &str) {
    fixture.cluster.wait_for_replication().await;
    fixture.create_client(MUNICH).write_file(b"log", content.as_bytes()).await.unwrap();
    fixture.cluster.wait_for_replication().await;
}

async fn list_contents(fixture: &Fixture) -> Vec<Bytes> {
    let mut contents = Vec::from_iter(fixture.read_converged_files("").await.into_iter().map(|(_, content)| content));
    contents.sort();
    contents
}

#[test]
fn two_interleaved_lines_of_one_site_stay_apart() {
    run_test(1, async |fixture| {
        let old_handles = open_writers(&fixture, b"old").await;
        overwrite_remotely(&fixture, "new").await;
        let open = async || open_path(&fixture.create_client(AUSTIN), "log", OpenOptions::READ_WRITE).await;
        let new_handles = [open().await, open().await];
        for index in [0, 0, 1, 0] {
            append_and_sync(&new_handles[index], &format!(" n{index}")).await;
            append_and_sync(&old_handles[index], &format!(" o{index}")).await;
        }
        assert_eq!(list_contents(&fixture).await, ["new n0 n0 n1 n0", "old o0 o0 o1 o0"]);
    });
}

#[test]
fn a_version_does_not_continue_in_a_later_fork_of_its_own_base() {
    run_test(2, async |fixture| {
        let [first, second] = open_writers(&fixture, b"0").await;
        append_and_sync(&first, "1").await;
        overwrite_remotely(&fixture, "remote").await;
        append_and_sync(&second, "2").await;
        append_and_sync(&first, "3").await;
        assert_eq!(list_contents(&fixture).await, ["013", "02", "remote"]);
    });
}

#[test]
fn all_handles_of_a_client_see_its_writes_once_they_are_on_one_line_again() {
    run_test(3, async |fixture| {
        let client = fixture.create_client(AUSTIN);
        client.write_file(b"log", b"0").await.unwrap();
        let writer = open_path(&client, "log", OpenOptions::READ_WRITE).await;
        overwrite_remotely(&fixture, "remote").await;
        let reader = open_path(&client, "log", OpenOptions::READ).await;
        assert_eq!(read_whole_file(&reader).await, "remote");
        append_and_sync(&writer, "1").await;
        reader.get_attributes().await.unwrap();
        writer.append(b"2").await.unwrap();
        assert_eq!(client.read_file(b"log").await.unwrap(), "012");
        reader.get_attributes().await.unwrap();
        assert_eq!(read_whole_file(&reader).await, "012");
    });
}

#[test]
fn only_the_writers_of_a_conflict_copy_continue_in_it_after_its_file_is_removed() {
    for is_renamed in [false, true] {
        run_test(4, async |fixture| {
            let ([first, second], client) = (open_writers(&fixture, b"0").await, fixture.create_client(AUSTIN));
            fixture.cluster.simulation.cut_link(AUSTIN, MUNICH);
            append_and_sync(&first, "1").await;
            fixture.create_client(MUNICH).write_file(b"log", b"remote").await.unwrap();
            fixture.cluster.simulation.heal_network();
            let [_, (copy, _)] = &fixture.read_converged_files("").await[..] else {
                panic!("expected a conflict copy")
            };
            let other = open_path(&client, "log", OpenOptions::WRITE).await;
            if is_renamed {
                rename_path(&client, copy, "log").await;
            } else {
                client.remove_file(Inode::ROOT, b"log").await.unwrap();
            }
            for (file, data) in [(&second, "2"), (&other, "x"), (&first, "3")] {
                append_and_sync(file, data).await;
            }
            assert_eq!(list_contents(&fixture).await, ["0123"]);
        });
    }
}

/// Opens `log` through `client`, and makes its version the conflict copy. Also returns the name of that.
async fn open_losing_writer(fixture: &Fixture, client: &Client) -> (File, String) {
    client.write_file(b"log", b"0").await.unwrap();
    let writer = open_path(client, "log", OpenOptions::READ_WRITE).await;
    fixture.cluster.wait_for_replication().await;
    fixture.cluster.simulation.cut_link(AUSTIN, MUNICH);
    append_and_sync(&writer, "1").await;
    fixture.create_client(MUNICH).write_file(b"log", b"remote").await.unwrap();
    fixture.cluster.simulation.heal_network();
    (writer, fixture.read_converged_files("").await.remove(1).0)
}

#[test]
fn a_writer_continues_in_a_kept_copy_that_another_site_has_pinned() {
    run_test(5, async |fixture| {
        let client = fixture.create_client(AUSTIN);
        let (writer, copy) = open_losing_writer(&fixture, &client).await;
        rename_path(&fixture.create_client(MUNICH), &copy, "pinned").await;
        fixture.cluster.wait_for_replication().await;
        rename_path(&client, "pinned", "log").await;
        append_and_sync(&writer, "2").await;
        assert_eq!(list_contents(&fixture).await, ["012"]);
    });
}

#[test]
fn a_lock_holds_on_the_kept_copy_until_its_release() {
    for locks_first in [true, false] {
        run_test(6, async |fixture| {
            let other_client = fixture.create_client(AUSTIN);
            let (writer, copy) = open_losing_writer(&fixture, &fixture.create_client(AUSTIN)).await;
            if locks_first {
                writer.try_lock(LOCK).await.unwrap();
            }
            rename_path(&other_client, &copy, "log").await;
            if !locks_first {
                writer.try_lock(LOCK).await.unwrap();
            }
            let other = open_path(&other_client, "log", OpenOptions::READ).await;
            for _ in 0..2 {
                assert_eq!(other.try_lock(LOCK).await, Err(Error::Locked));
                append_and_sync(&writer, "2").await;
                fixture.sleep(HANDLE_LEASE_TIME).await;
            }
            writer.release_owner(LOCK.owner).await.unwrap();
            other.try_lock(LOCK).await.unwrap();
            assert_eq!(writer.try_lock(LOCK).await, Err(Error::Locked));
        });
    }
}

#[test]
fn a_writer_is_fenced_if_another_client_holds_its_lock_on_the_kept_copy() {
    run_test(7, async |fixture| {
        let other_client = fixture.create_client(AUSTIN);
        let (writer, copy) = open_losing_writer(&fixture, &fixture.create_client(AUSTIN)).await;
        let other = open_path(&other_client, &copy, OpenOptions::READ).await;
        writer.try_lock(LOCK).await.unwrap();
        other.try_lock(LOCK).await.unwrap();
        rename_path(&other_client, &copy, "log").await;
        writer.append(b"2").await.unwrap();
        assert_eq!(writer.sync().await, Err(NamespaceError::LocksLost.into()));
        assert_eq!(list_contents(&fixture).await, ["01"]);
    });
}

#[test]
fn the_handles_of_a_file_and_of_its_kept_copy_order_their_writes_and_share_their_locks() {
    for case in 0..8 {
        let [opens_early, is_reversed, locks_first] = [1, 2, 4].map(|bit| case & bit != 0);
        run_test(8, async |fixture| {
            let (client, other_client) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
            let (writer, copy) = open_losing_writer(&fixture, &client).await;
            let mut files = vec![writer];
            if opens_early {
                files.push(open_path(&client, &copy, OpenOptions::READ_WRITE).await);
            }
            rename_path(&other_client, &copy, "log").await;
            if !opens_early {
                other_client.write_file(b"log", b"x").await.unwrap();
                files.push(open_path(&client, "log", OpenOptions::READ_WRITE).await);
            }
            files.rotate_left(usize::from(is_reversed));
            let check_locks = async || {
                let lock = FileLock { owner: LockOwner::Fcntl(1), ..LOCK };
                files[0].try_lock(lock).await.unwrap();
                files[1].try_lock(lock).await.unwrap();
                files[0].release_owner(lock.owner).await.unwrap();
                let other = open_path(&other_client, "log", OpenOptions::READ).await;
                assert_eq!(other.find_conflicting_lock(lock).await, Ok(None), "case={case}");
            };
            if locks_first {
                check_locks().await;
            }
            files[0].write_at(0, b"old").await.unwrap();
            files[1].write_at(0, b"new").await.unwrap();
            files[1].sync().await.unwrap();
            files[0].sync().await.unwrap();
            check_locks().await;
            assert_eq!(list_contents(&fixture).await, ["new"], "case={case}");
        });
    }
}

#[test]
fn a_writer_continues_after_the_saves_in_a_kept_copy_that_it_has_missed() {
    for is_pinned_remotely in [true, false] {
        run_test(20, async |fixture| {
            let (client, other_client) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
            client.write_file(b"log", b"first").await.unwrap();
            overwrite_remotely(&fixture, "0").await;
            let writer = open_path(&client, "log", OpenOptions::WRITE).await;
            fixture.cluster.simulation.cut_link(AUSTIN, MUNICH);
            append_and_sync(&open_path(&other_client, "log", OpenOptions::WRITE).await, "1").await;
            fixture.create_client(MUNICH).write_file(b"log", b"remote").await.unwrap();
            fixture.cluster.simulation.heal_network();
            let copy = fixture.read_converged_files("").await.remove(1).0;
            if is_pinned_remotely {
                rename_path(&fixture.create_client(MUNICH), &copy, "pinned").await;
                fixture.cluster.wait_for_replication().await;
            } else {
                append_and_sync(&open_path(&other_client, &copy, OpenOptions::WRITE).await, "2").await;
            }
            other_client.remove_file(Inode::ROOT, b"log").await.unwrap();
            append_and_sync(&writer, "3").await;
            assert_eq!(list_contents(&fixture).await, [if is_pinned_remotely { "013" } else { "0123" }]);
        });
    }
}

#[test]
fn a_granted_lock_moves_to_a_copy_that_an_earlier_call_has_pinned() {
    for is_moved in [false, true] {
        run_test(21, async |fixture| {
            let (client, other_client) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
            client.write_file(b"log", b"0").await.unwrap();
            let options = OpenOptions { claims_mapping: true, ..OpenOptions::READ_WRITE };
            let writer = MappedFile::open(&client, "log", options).await;
            if is_moved {
                overwrite_remotely(&fixture, "1").await;
            }
            fixture.cluster.wait_for_replication().await;
            fixture.cluster.simulation.cut_link(AUSTIN, MUNICH);
            writer.file.try_lock(LOCK).await.unwrap();
            append_and_sync(&writer.file, "2").await;
            fixture.create_client(MUNICH).write_file(b"log", b"remote").await.unwrap();
            fixture.cluster.simulation.heal_network();
            rename_path(&other_client, &fixture.read_converged_files("").await.remove(1).0, "kept").await;
            other_client.remove_file(Inode::ROOT, b"log").await.unwrap();
            let other = open_path(&other_client, "kept", OpenOptions::READ).await;
            assert_eq!(other.try_lock(LOCK).await, Err(Error::Locked));
            append_and_sync(&writer.file, "3").await;
            assert_eq!(list_contents(&fixture).await, [if is_moved { "123" } else { "023" }]);
        });
    }
}

#[test]
fn a_mapping_takes_turns_with_the_other_writer_of_its_kept_copy() {
    for is_own_rename in [false, true] {
        run_test(22, async |fixture| {
            let (client, other_client) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
            client.write_file(b"log", b"....").await.unwrap();
            let writer = MappedFile::open(&client, "log", OpenOptions::READ_WRITE).await;
            fixture.cluster.wait_for_replication().await;
            fixture.cluster.simulation.cut_link(AUSTIN, MUNICH);
            writer.store_byte(0, b'a').await.and(writer.sync_mapping().await).unwrap();
            fixture.create_client(MUNICH).write_file(b"log", b"remote").await.unwrap();
            fixture.cluster.simulation.heal_network();
            let copy = fixture.read_converged_files("").await.remove(1).0;
            let other = open_path(&other_client, &copy, OpenOptions::WRITE).await;
            rename_path(if is_own_rename { &client } else { &other_client }, &copy, "log").await;
            writer.store_byte(1, b'b').await.unwrap();
            other.write_at(2, b"c").await.and(other.close().await).unwrap();
            writer.store_byte(3, b'd').await.and(writer.sync_mapping().await).unwrap();
            assert_eq!(list_contents(&fixture).await, ["abcd"]);
        });
    }
}
