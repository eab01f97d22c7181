//! Open files within one site.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{join, join_all, select};
use pandofs_client::{AttributeChanges, Credentials, FileTime, Inode, OpenOptions, TimeUpdate};
use pandofs_runtime_sim::LinkConditions;

use crate::fixture::{AUSTIN, MUNICH, generate_content, list_names, open_path, read_whole_file, rename_path, run_test};

#[test]
fn edits_are_shared_at_once_and_published_at_close() {
    run_test(1, async |fixture| {
        let (client, other) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        client.write_file(b"f", b"previous content").await.unwrap();
        let writer = open_path(&client, "f", OpenOptions { truncate: true, ..OpenOptions::WRITE }).await;
        writer.write_at(0, b"new").await.unwrap();

        assert_eq!(client.read_file(b"f").await.unwrap(), "new");
        let dirty = client.lookup(Inode::ROOT, b"f").await.unwrap();
        assert_eq!(dirty.size, 3);
        assert_eq!(other.read_file(b"f").await.unwrap(), "previous content");
        let output = other.create_file(Inode::ROOT, b"output", 0o644, b"").await.unwrap();

        writer.close().await.unwrap();
        assert_eq!(other.read_file(b"f").await.unwrap(), "new");
        // `other` has read the old content after the write, so the new one must be newer than what it has built from that.
        assert!(other.lookup(Inode::ROOT, b"f").await.unwrap().mtime > output.mtime);
    });
}

#[test]
fn a_reader_follows_the_versions_of_another_client() {
    run_test(2, async |fixture| {
        let (client, other) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        other.write_file(b"log", b"1").await.unwrap();
        let reader = open_path(&client, "log", OpenOptions::READ).await;
        other.write_file(b"log", b"12").await.unwrap();
        assert_eq!(reader.get_attributes().await.unwrap().size, 2);
        assert_eq!(read_whole_file(&reader).await, "12");
        other.write_file(b"log", b"123").await.unwrap();
        assert_eq!(client.read_file(b"log").await.unwrap(), "123");
    });
}

#[test]
fn writers_of_one_site_are_ordered() {
    run_test(3, async |fixture| {
        let (first, second) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        let mut expected = generate_content(3 << 20);
        first.write_file(b"f", &expected).await.unwrap();
        let files =
            [open_path(&first, "f", OpenOptions::WRITE).await, open_path(&second, "f", OpenOptions::WRITE).await];
        for (file, offset) in files.into_iter().zip([5, 2 << 20]) {
            file.write_at(offset as u64, b"edit").await.unwrap();
            file.close().await.unwrap();
            expected[offset..offset + 4].copy_from_slice(b"edit");
        }
        assert!(fixture.read_converged_files("").await == [("f".to_string(), expected.into())]);
    });
}

#[test]
fn appends_of_all_clients_are_kept_whole_and_in_order() {
    run_test(4, async |fixture| {
        fixture.create_client(AUSTIN).write_file(b"log", b"").await.unwrap();
        let append_records = async |writer: u8| {
            let file = open_path(&fixture.create_client(AUSTIN), "log", OpenOptions::WRITE).await;
            for sequence in 0..20 {
                file.append(&[writer, sequence].repeat(100)).await.unwrap();
                file.sync().await.unwrap();
            }
        };
        join_all((0..6).map(append_records)).await;
        let mut next_sequences = [0; 6];
        for record in fixture.create_client(AUSTIN).read_file(b"log").await.unwrap().chunks(200) {
            let next_sequence = &mut next_sequences[usize::from(record[0])];
            assert_eq!(record, [record[0], *next_sequence].repeat(100));
            *next_sequence += 1;
        }
        assert_eq!(next_sequences, [20; 6]);
    });
}

#[test]
fn attributes_set_between_write_and_close_are_kept() {
    run_test(5, async |fixture| {
        let root = fixture.create_client(AUSTIN);
        let directory = root.create_directories(b"d", 0o777).await.unwrap();
        let client = root.with_credentials(Credentials::new(7, 7, Vec::new()));
        let mtime = FileTime { seconds: 1_577_836_800, nanoseconds: 123_456_789 };
        for (name, mode) in [(b"f", None), (b"g", Some(0o4755))] {
            let file = client.create_and_open(directory, name, 0o644, OpenOptions::WRITE).await.unwrap();
            file.write_at(0, b"data").await.unwrap();
            let changes = AttributeChanges { mode, mtime: Some(TimeUpdate::At(mtime)), ..AttributeChanges::default() };
            assert_eq!(client.set_attributes(file.get_known_attributes().inode, changes).await.unwrap().mtime, mtime);
            file.close().await.unwrap();
            let saved = fixture.create_client(AUSTIN).lookup(directory, name).await.unwrap();
            assert_eq!((saved.size, saved.mtime, saved.mode), (4, mtime, mode.unwrap_or(0o644)));
        }
    });
}

#[test]
fn truncating_and_growing_gives_zeros() {
    run_test(6, async |fixture| {
        let client = fixture.create_client(AUSTIN);
        let inode = client.create_file(Inode::ROOT, b"f", 0o644, b"abcdef").await.unwrap().inode;
        assert_eq!(client.truncate_file(inode, 2).await.unwrap().size, 2);
        assert_eq!(client.truncate_file(inode, 4).await.unwrap().size, 4);
        assert_eq!(fixture.create_client(AUSTIN).read_file(b"f").await.unwrap(), "ab\0\0");
    });
}

#[test]
fn an_unlinked_file_stays_usable_and_then_goes() {
    run_test(7, async |fixture| {
        let client = fixture.create_client(AUSTIN);
        for remover in [client.clone(), fixture.create_client(AUSTIN)] {
            let file = client.create_and_open(Inode::ROOT, b"f", 0o644, OpenOptions::READ_WRITE).await.unwrap();
            file.write_at(0, b"before ").await.unwrap();
            remover.remove_file(Inode::ROOT, b"f").await.unwrap();
            file.append(b"after").await.unwrap();
            file.sync().await.unwrap();
            assert_eq!(read_whole_file(&file).await, "before after");
            let attributes = file.get_attributes().await.unwrap();
            assert_eq!((attributes.link_count, attributes.size), (0, 12));
            file.close().await.unwrap();
            assert!(list_names(&client, Inode::ROOT).await.is_empty());
        }
    });
}

#[test]
fn a_handle_follows_its_file_through_a_rename() {
    run_test(8, async |fixture| {
        let client = fixture.create_client(AUSTIN);
        client.write_file(b"g", b"old").await.unwrap();
        let file = client.create_and_open(Inode::ROOT, b"tmp", 0o644, OpenOptions::WRITE).await.unwrap();
        file.append(b"1").await.unwrap();
        rename_path(&client, "tmp", "g").await;
        file.append(b"2").await.unwrap();
        file.close().await.unwrap();
        assert_eq!(fixture.read_converged_files("").await, [("g".to_string(), "12".into())]);
    });
}

#[test]
fn a_large_file_is_committed_while_it_is_written() {
    run_test(9, async |fixture| {
        let (client, block) = (fixture.create_client(AUSTIN), generate_content(1 << 20));
        let file = client.create_and_open(Inode::ROOT, b"f", 0o644, OpenOptions::WRITE).await.unwrap();
        for _ in 0..65 {
            file.append(&block).await.unwrap();
        }
        fixture.cluster.simulation.sleep(Duration::from_secs(2)).await;
        let reader = open_path(&fixture.create_client(AUSTIN), "f", OpenOptions::READ).await;
        assert!(reader.get_size() >= 64 << 20);
        file.close().await.unwrap();
        assert_eq!(reader.get_attributes().await.unwrap().size, 65 << 20);
    });
}

#[test]
fn a_dropped_handle_still_commits() {
    run_test(10, async |fixture| {
        let client = fixture.create_client(AUSTIN);
        let file = client.create_and_open(Inode::ROOT, b"f", 0o644, OpenOptions::WRITE).await.unwrap();
        file.append(b"data").await.unwrap();
        drop(file);
        fixture.cluster.simulation.sleep(Duration::from_secs(1)).await;
        assert_eq!(fixture.create_client(AUSTIN).read_file(b"f").await.unwrap(), "data");
    });
}

#[test]
fn reads_that_race_commits_see_every_earlier_write() {
    run_test(11, async |fixture| {
        let conditions = LinkConditions::with_delay(Duration::ZERO, Duration::from_millis(20));
        fixture.cluster.simulation.set_lan_conditions(LinkConditions { reordering_probability: 0.5, ..conditions });
        let (client, written_bytes) = (fixture.create_client(AUSTIN), Cell::new(0));
        client.write_file(b"f", b"").await.unwrap();
        let write = async {
            for _ in 0..100 {
                let file = open_path(&client, "f", OpenOptions::WRITE).await;
                file.append(b"x").await.unwrap();
                written_bytes.update(|count| count + 1);
                file.close().await.unwrap();
            }
        };
        let read = async |_| {
            while written_bytes.get() < 100 {
                let minimum = written_bytes.get();
                assert!(client.lookup(Inode::ROOT, b"f").await.unwrap().size >= minimum);
                let minimum = written_bytes.get();
                assert!(client.read_file(b"f").await.unwrap().len() as u64 >= minimum);
            }
        };
        join(write, join_all((0..3).map(read))).await;
    });
}

#[test]
fn a_slowly_written_file_is_committed_while_it_is_open() {
    run_test(40, async |fixture| {
        let (writer, reader) = (fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
        let log = writer.create_and_open(Inode::ROOT, b"log", 0o644, OpenOptions::WRITE).await.unwrap();
        for line_count in 1..4 {
            log.append(b"line\n").await.unwrap();
            writer.get_runtime().sleep(std::time::Duration::from_secs(3 + 4 * line_count as u64)).await;
            assert_eq!(reader.read_file(b"log").await.unwrap(), "line\n".repeat(line_count));
        }
    });
}

/// A rebase makes a commit slower than those of the last winner.
#[test]
fn a_writer_that_syncs_in_a_loop_starves_no_other() {
    for seed in 0..4 {
        run_test(seed, async |fixture| {
            fixture.create_client(AUSTIN).write_file(b"log", &generate_content(10_000)).await.unwrap();
            let open_log = async || open_path(&fixture.create_client(AUSTIN), "log", OpenOptions::WRITE).await;
            let (simulation, busy_file) = (&fixture.cluster.simulation, open_log().await);
            let append_forever = async {
                loop {
                    busy_file.append(&[1; 2000]).await.and(busy_file.sync().await).unwrap();
                }
            };
            let append_lines = async |_| {
                let file = open_log().await;
                for _ in 0..10 {
                    let start = simulation.get_time();
                    file.append(&[2; 2000]).await.and(file.sync().await).unwrap();
                    let elapsed = simulation.get_time() - start;
                    assert!(elapsed < Duration::from_millis(500), "an append took {elapsed:?}");
                    simulation.sleep(Duration::from_millis(20)).await;
                }
            };
            select(pin!(append_forever), pin!(join_all((0..4).map(append_lines)))).await;
        });
    }
}
