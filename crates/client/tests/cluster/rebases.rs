//! Edits keep their meaning, and their times advance, when another client of the site saves first.

use std::cmp::Ordering;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_client::{AttributeChanges, FileTime, Inode, OpenOptions, TimeUpdate};

use crate::fixture::{AUSTIN, open_path, run_test};

#[test]
fn a_commit_keeps_the_times_that_stat_has_shown() {
    run_test(1, async |fixture| {
        let (client, mut files) = (fixture.create_client(AUSTIN), Vec::new());
        // The first is committed alone, and the others as a group.
        for name in [b"a", b"b", b"c"] {
            files.push(client.create_and_open(Inode::ROOT, name, 0o644, OpenOptions::WRITE).await.unwrap());
        }
        for group in [&files[..1], &files[1..]] {
            let mut shown = Vec::new();
            for file in group {
                file.write_at(0, b"x").await.unwrap();
                shown.push(file.get_attributes().await.unwrap());
            }
            group[0].sync().await.unwrap();
            for shown in shown {
                let stored = fixture.create_client(AUSTIN).get_attributes(shown.inode).await.unwrap();
                assert_eq!((stored.size, stored.mtime, stored.ctime), (1, shown.mtime, shown.ctime));
            }
        }
    });
}

#[test]
fn a_commit_advances_the_times_past_the_changes_of_other_clients() {
    run_test(2, async |fixture| {
        let (client, other) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        let file = client.create_and_open(Inode::ROOT, b"f", 0o644, OpenOptions::WRITE).await.unwrap();
        let (inode, sleep) =
            (file.get_known_attributes().inode, || fixture.cluster.simulation.sleep(Duration::from_secs(1)));
        let set_mtime = |mtime| AttributeChanges { mtime: Some(mtime), ..AttributeChanges::default() };
        for is_touch in [false, true] {
            file.append(b"x").await.unwrap();
            sleep().await;
            match is_touch {
                true => drop(other.set_attributes(inode, set_mtime(TimeUpdate::Now)).await.unwrap()),
                false => other.write_file(b"f", b"other").await.unwrap(),
            }
            let earlier = other.get_attributes(inode).await.unwrap();
            sleep().await;
            file.sync().await.unwrap();
            let later = other.get_attributes(inode).await.unwrap();
            // The write has recalled the append, and so follows it.
            let expected = if is_touch { Ordering::Greater } else { Ordering::Equal };
            assert_eq!([later.mtime.cmp(&earlier.mtime), later.ctime.cmp(&earlier.ctime)], [expected; 2]);
        }
        file.append(b"x").await.and(other.write_file(b"f", b"other").await).unwrap();
        client.set_attributes(inode, set_mtime(TimeUpdate::At(FileTime::default()))).await.unwrap();
        assert_eq!(other.get_attributes(inode).await.unwrap().mtime, FileTime::default());
    });
}

#[test]
fn a_reader_sees_an_append_only_at_its_final_offset() {
    run_test(3, async |fixture| {
        let (client, other) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        let writer = client.create_and_open(Inode::ROOT, b"log", 0o644, OpenOptions::WRITE).await.unwrap();
        let reader = open_path(&client, "log", OpenOptions::READ).await;
        let (foreign, mut output) = (open_path(&other, "log", OpenOptions::WRITE).await, Vec::new());
        for _ in 0..3 {
            foreign.append(b"other,").await.and(foreign.sync().await).unwrap();
            writer.append(b"own,").await.unwrap();
            output.extend(reader.read_at(output.len() as u64, 100).await.unwrap());
        }
        writer.close().await.unwrap();
        assert_eq!(other.read_file(b"log").await.unwrap(), output);
    });
}

#[test]
fn a_dropped_write_file_leaves_no_empty_file() {
    run_test(4, async |fixture| {
        let client = fixture.create_client(AUSTIN);
        for step in 0.. {
            let (name, timeout) = (format!("f{step}"), Duration::from_micros(200 * step));
            let result = client.get_runtime().run_with_timeout(timeout, client.write_file(name.as_bytes(), b"x")).await;
            fixture.cluster.simulation.sleep(Duration::from_millis(100)).await;
            assert!(
                client
                    .read_file(name.as_bytes())
                    .await
                    .map_or_else(|error| error.is_not_found(), |content| content == "x")
            );
            if result.is_ok() {
                break;
            }
        }
    });
}

#[test]
fn many_writers_of_one_file_do_not_stall_beside_changes_of_its_mtime() {
    for client_count in [1, 4, 32] {
        run_test(5, async |fixture| {
            let clients = Vec::from_iter((0..client_count).map(|_| fixture.create_client(AUSTIN)));
            let get_time = || clients[0].get_runtime().get_monotonic_time();
            clients[0].write_file(b"f", b"").await.unwrap();
            let inode = clients[0].lookup(Inode::ROOT, b"f").await.unwrap().inode;
            let write_files = async |index: usize| {
                for _ in 0..4 {
                    let start_time = get_time();
                    clients[index % client_count].write_file(b"f", &index.to_be_bytes()).await.unwrap();
                    let duration = get_time() - start_time;
                    assert!(duration < Duration::from_secs(2), "{duration:?} with {client_count} clients");
                }
            };
            let set_times = async |index: usize| {
                let changes = AttributeChanges { mtime: Some(TimeUpdate::Now), ..AttributeChanges::default() };
                for _ in 0..32 {
                    clients[index % client_count].set_attributes(inode, changes).await.unwrap();
                }
            };
            join(join_all((0..64).map(write_files)), join_all((0..8).map(set_times))).await;
        });
    }
}
