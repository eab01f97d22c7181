//! No change becomes visible before the unsaved edits on which it depends.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::{join, join_all, join3};
use pandofs_client::{AttributeChanges, ChunkError, Client, Credentials, Error, File, Inode, OpenOptions, ThreadId};
use pandofs_transport::NodeId;

use crate::fixture::{AUSTIN, Fixture, MUNICH, generate_content, open_path, rename_path, run_test};

const WRITER: ThreadId = ThreadId(1);
const CHILD: ThreadId = ThreadId(2);
const UNRELATED: ThreadId = ThreadId(3);

/// Creates the file in a directory of its own, so that the files of a test are on several shards.
async fn create_log(client: &Client, name: &str) -> File {
    let directory = client.create_directories(name.as_bytes(), 0o755).await.unwrap();
    client.create_and_open(directory, b"log", 0o644, OpenOptions::WRITE).await.unwrap()
}

async fn get_size(client: &Client, name: &str) -> u64 {
    client.get_attributes(client.resolve_path(format!("{name}/log").as_bytes()).await.unwrap()).await.unwrap().size
}

async fn run_faults(fixture: &Fixture) {
    for round in 0..4 {
        let (cluster, node) = (&fixture.cluster, NodeId { site: AUSTIN, index: round % 3 });
        cluster.simulation.sleep(Duration::from_millis(300)).await;
        cluster.kill_node(node);
        cluster.simulation.sleep(Duration::from_secs(2)).await;
        cluster.restart_node(node);
        cluster.wait_for_voters().await;
    }
}

#[test]
fn each_kind_of_change_follows_the_earlier_edits() {
    run_test(1, async |fixture| {
        let (client, other) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        let (cause, effect) =
            (create_log(&client.with_thread(WRITER), "cause").await, create_log(&client, "effect").await);
        let inode = effect.get_known_attributes().inode;
        for step in 0..6 {
            cause.append(b"x").await.unwrap();
            match step {
                0 => drop(client.create_file(Inode::ROOT, b"a", 0o644, b"").await.unwrap()),
                1 => rename_path(&client, "a", "b").await,
                2 => client.remove_file(Inode::ROOT, b"b").await.unwrap(),
                3 => drop(client.create_link(inode, Inode::ROOT, b"c").await.unwrap()),
                4 => drop(client.set_attributes(inode, AttributeChanges::default()).await.unwrap()),
                _ => effect.append(b"x").await.and(effect.sync().await).unwrap(),
            }
            assert_eq!(get_size(&other, "cause").await, step + 1);
        }
    });
}

/// Whichever file were committed first, a reader would find it ahead of the other.
#[test]
fn files_that_are_written_in_turn_advance_together_while_leaders_fail() {
    for seed in 0..3 {
        run_test(seed, async |fixture| {
            let (client, simulation, is_finished) =
                (fixture.create_client(AUSTIN), &fixture.cluster.simulation, Cell::new(false));
            let names = ["a", "b", "c"];
            let files = join_all(names.map(|name| create_log(&client, name))).await;
            let write_files = async {
                for file in files.iter().cycle().take_while(|_| !is_finished.get()) {
                    file.append(b"x").await.unwrap();
                    simulation.sleep(Duration::from_micros(700)).await;
                }
            };
            let sync_files = async {
                while !is_finished.get() {
                    files[simulation.generate_random_below(3) as usize].sync().await.unwrap();
                    simulation.sleep(Duration::from_millis(20)).await;
                }
            };
            let read_files = async {
                let reader = fixture.create_client(AUSTIN);
                while !is_finished.get() {
                    let [first, second] = [0, 1].map(|_| simulation.generate_random_below(3) as usize);
                    let (earlier, later) =
                        (get_size(&reader, names[first]).await, get_size(&reader, names[second]).await);
                    assert!(
                        later + u64::from(second > first) >= earlier,
                        "{first} had {earlier}, then {second} had {later}"
                    );
                }
            };
            let inject_faults = async {
                run_faults(&fixture).await;
                is_finished.set(true);
            };
            join(join3(write_files, sync_files, read_files), inject_faults).await;
            for (file, name) in files.iter().zip(names) {
                file.sync().await.unwrap();
                fixture.cluster.wait_for_replication().await;
                assert_eq!(get_size(&fixture.create_client(MUNICH), name).await, file.get_size());
            }
        });
    }
}

#[test]
fn a_group_with_an_unknown_outcome_is_not_repeated() {
    run_test(2, async |fixture| {
        let (cluster, client, other) = (&fixture.cluster, fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        let files = [create_log(&client, "a").await, create_log(&client, "b").await];
        let processes = [0, 1, 2].map(|index| cluster.get_process(NodeId { site: AUSTIN, index }));
        for file in &files {
            file.append(b"1").await.unwrap();
        }
        processes.iter().for_each(|process| process.pause());
        // The change itself is never sent.
        assert!(matches!(client.create_directory(Inode::ROOT, b"d", 0o755).await, Err(Error::Unavailable { .. })));
        processes.iter().for_each(|process| process.resume());
        cluster.simulation.sleep(Duration::from_secs(2)).await;
        let foreign = open_path(&other, "b/log", OpenOptions::WRITE).await;
        foreign.append(b"-").await.and(foreign.close().await).unwrap();
        for file in files.iter().rev() {
            file.append(b"2").await.unwrap();
        }
        client.create_directory(Inode::ROOT, b"d", 0o755).await.unwrap();
        assert_eq!(other.read_file(b"a/log").await.unwrap(), "12");
        assert!([&b"1-2"[..], b"-12"].contains(&&other.read_file(b"b/log").await.unwrap()[..]));
    });
}

#[test]
fn a_stream_is_committed_before_the_changes_of_any_thread() {
    run_test(3, async |fixture| {
        let (client, other) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        let (stream, is_finished) = (create_log(&client.with_thread(WRITER), "stream").await, Cell::new(false));
        let write_stream = async {
            while !is_finished.get() {
                stream.append(&[0; 1000]).await.unwrap();
                fixture.cluster.simulation.sleep(Duration::from_micros(200)).await;
            }
        };
        let create_files = async {
            let create_file = async |thread, name: &str| {
                let size = stream.get_size();
                client.with_thread(thread).create_file(Inode::ROOT, name.as_bytes(), 0o644, b"").await.unwrap();
                (size, get_size(&other, "stream").await)
            };
            for (thread, name) in [(UNRELATED, "first"), (UNRELATED, "second"), (WRITER, "writer"), (CHILD, "child")] {
                let (size, saved_size) = create_file(thread, name).await;
                assert!(saved_size >= size, "{name}");
            }
            let seen_size = get_size(&client.with_thread(UNRELATED), "stream").await;
            assert!(create_file(UNRELATED, "observer").await.1 >= seen_size);
            is_finished.set(true);
        };
        join(write_stream, create_files).await;
    });
}

/// P8: the edit could not be saved until the rest of its file arrives.
#[test]
fn an_edit_that_needs_missing_data_fails_without_effect_and_delays_no_change() {
    run_test(4, async |fixture| {
        let (client, simulation) = (fixture.create_client(AUSTIN), &fixture.cluster.simulation);
        simulation.drop_wan_file_data();
        fixture.create_client(MUNICH).write_file(b"remote", &generate_content(100_000)).await.unwrap();
        simulation.sleep(Duration::from_secs(3)).await;
        let file = open_path(&client, "remote", OpenOptions::WRITE).await;
        let write_other_files = async {
            let start = simulation.get_time();
            for index in 0..10 {
                client.write_file(index.to_string().as_bytes(), b"text").await.unwrap();
            }
            assert!(simulation.get_time() - start < Duration::from_secs(1));
        };
        assert_eq!(join(file.write_at(0, b"x"), write_other_files).await.0, Err(ChunkError::Unavailable.into()));
        assert!(!file.has_unsaved_edits());
        file.write_at(0, &[1; 100_000]).await.and(file.close().await).unwrap();
    });
}

#[test]
fn a_file_that_cannot_be_saved_fails_only_the_changes_of_its_users() {
    run_test(5, async |fixture| {
        let (client, other) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        let directory = client.create_directory(Inode::ROOT, b"d", 0o777).await.unwrap().inode;
        let writer = client.with_credentials(Credentials::new(1000, 1000, Vec::new()));
        let large = writer.create_and_open(directory, b"large", 0o666, OpenOptions::WRITE).await.unwrap();
        let marker = writer.create_and_open(directory, b"marker", 0o666, OpenOptions::WRITE).await.unwrap();
        writer.write_file(b"d/obsolete", b"").await.unwrap();
        fixture
            .cluster
            .layout
            .list_nodes(AUSTIN)
            .for_each(|node| fixture.cluster.get_storage(node).chunks.disk.set_capacity(0));
        large.append(&generate_content(100_000)).await.and(marker.append(b"done").await).unwrap();

        assert_eq!(writer.create_directory(directory, b"done", 0o755).await, Err(ChunkError::NoSpace.into()));
        client.write_file(b"unrelated", b"text").await.unwrap();
        writer.remove_file(directory, b"obsolete").await.unwrap();
        assert_eq!(marker.sync().await, Err(ChunkError::NoSpace.into()));
        assert_eq!(other.read_file(b"d/marker").await.unwrap(), "");
        // A recall does not wait for it.
        other.write_file(b"d/marker", b"other").await.unwrap();
        // Neither does a writer that knows of the failure.
        assert_eq!(large.sync().await, Err(ChunkError::NoSpace.into()));
        writer.create_directory(directory, b"failed", 0o755).await.unwrap();
    });
}

/// The writer can have told another thread of its edits before it called `sync`.
#[test]
fn a_running_commit_delays_other_threads() {
    run_test(6, async |fixture| {
        let client = fixture.create_client(AUSTIN);
        let file = create_log(&client.with_thread(WRITER), "a").await;
        for has_gone_on in [false, true] {
            file.append(&generate_content(3 << 20)).await.unwrap();
            let is_saved = Cell::new(false);
            let save_file = async {
                if has_gone_on { client.commit_all().await } else { file.sync().await }.unwrap();
                is_saved.set(true);
            };
            let change_mode = async {
                let changes = AttributeChanges { mode: Some(0o755), ..AttributeChanges::default() };
                client.with_thread(UNRELATED).set_attributes(Inode::ROOT, changes).await.unwrap();
                is_saved.get()
            };
            assert!(join(save_file, change_mode).await.1);
        }
    });
}

/// The versions of one transaction have the same time.
#[test]
fn calls_that_wait_for_a_commit_share_the_next_one() {
    run_test(1, async |fixture| {
        let client = fixture.create_client(AUSTIN);
        let names = Vec::from_iter((0..32).map(|index| index.to_string()));
        let files = join_all(names.iter().map(|name| create_log(&client, name))).await;
        let save_file = async |(index, file): (usize, &File)| {
            fixture.cluster.simulation.sleep(Duration::from_micros(index as u64)).await;
            file.append(b"x").await.and(file.sync().await).unwrap();
            file.get_known_attributes().version.unwrap().time
        };
        let times = BTreeSet::from_iter(join_all(files.iter().enumerate().map(save_file)).await);
        assert_eq!(times.len(), 2);
    });
}

/// Each thread is a session, and that of [`ThreadId::UNKNOWN`] is unknown.
#[test]
fn a_limited_order_covers_the_sessions_that_share_files() {
    run_test(1, async |fixture| {
        let (client, other) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        client.limit_write_order(Box::new(|thread| Some(thread.0).filter(|&id| id != 0)));
        let [writer, reader, unrelated] = [WRITER, CHILD, UNRELATED].map(|thread| client.with_thread(thread));
        let files = [create_log(&writer, "a").await, create_log(&writer, "b").await, create_log(&unrelated, "c").await];
        let read_sizes = async || join_all(["a", "b", "c"].map(|name| get_size(&other, name))).await;
        let append_lines = async || join_all(files.iter().map(async |file| file.append(b"x").await.unwrap())).await;
        let create_marker = async |client: &Client, name: &[u8]| {
            client.create_file(Inode::ROOT, name, 0o644, b"").await.unwrap();
            read_sizes().await
        };
        append_lines().await;
        assert_eq!(create_marker(&reader, b"1").await, [0, 0, 0]);
        assert_eq!(create_marker(&writer, b"2").await, [1, 1, 0]);
        append_lines().await;
        drop(open_path(&reader, "a/log", OpenOptions::READ).await);
        assert_eq!(create_marker(&reader, b"3").await, [2, 2, 0]);
        append_lines().await;
        files[2].sync().await.unwrap();
        assert_eq!(read_sizes().await, [2, 2, 3]);
        append_lines().await;
        assert_eq!(create_marker(&client, b"4").await, [4, 4, 4]);
    });
}
