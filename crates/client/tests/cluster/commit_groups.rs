//! Groups of commits that change the same record or the same names.

use std::time::Duration;

use futures_util::future::{join_all, join3};
use pandofs_client::{Client, File, Inode, OpenOptions, ThreadId};
use pandofs_crdt::testing::mask_suffix_ids;
use pandofs_fsck::check_cluster;
use pandofs_server::NodeOptions;
use pandofs_transport::NodeId;

use crate::fixture::{AUSTIN, Fixture, MUNICH, list_names, open_path, run_test, run_test_with_sites};

async fn merge_sites(fixture: &Fixture) {
    fixture.cluster.simulation.heal_network();
    fixture.cluster.wait_for_replication().await;
}

/// Creates `d/f` with one conflict copy for each site but the last, which has the newest version.
async fn create_conflict_copies(fixture: &Fixture) -> Client {
    let (client, sites) = (fixture.create_client(AUSTIN), Vec::from_iter(fixture.cluster.layout.list_sites()));
    client.create_directories(b"d", 0o755).await.unwrap();
    client.write_file(b"d/f", b"base").await.unwrap();
    merge_sites(fixture).await;
    fixture.cluster.simulation.partition_sites(&Vec::from_iter(sites.chunks(1)));
    for site in sites {
        fixture.create_client(site).write_file(b"d/f", site.0.to_string().as_bytes()).await.unwrap();
        fixture.cluster.simulation.sleep(Duration::from_secs(1)).await;
    }
    merge_sites(fixture).await;
    client
}

/// `paths` are in `d`, and have no suffix ids.
async fn open_files(client: &Client, paths: &[&str]) -> Vec<File> {
    let names = list_names(client, client.resolve_path(b"d").await.unwrap()).await;
    let find_path =
        |path: &&str| names.iter().map(|name| format!("d/{name}")).find(|each| mask_suffix_ids(each) == *path);
    let paths = Vec::from_iter(paths.iter().map(|path| find_path(path).unwrap()));
    join_all(paths.iter().map(|path| open_path(client, path, OpenOptions::WRITE))).await
}

async fn write_in_turn(files: &[File]) {
    for (offset, data) in [(1, b"a"), (2, b"b")] {
        for file in files {
            file.write_at(offset, data).await.unwrap();
        }
    }
}

/// Commits `files` as one group, and returns `NAME=CONTENT` for each file in `d`.
async fn commit_files(fixture: &Fixture, files: &[File]) -> Vec<String> {
    for file in files {
        file.sync().await.unwrap();
    }
    let actual = fixture.read_converged_files("d").await;
    assert_eq!(Vec::from_iter(check_cluster(&fixture.cluster.administrator).await.list_problems()), [""; 0]);
    actual.iter().map(|(name, content)| format!("{}={}", mask_suffix_ids(name), content.escape_ascii())).collect()
}

#[test]
fn a_file_and_its_conflict_copies_are_committed_together() {
    let [file, first_copy, second_copy] = ["d/f", "d/f.conflict-austin", "d/f.conflict-munich"];
    for (paths, expected) in [
        (&[file, first_copy][..], ["f=2ab", "f.conflict-austin=0ab", "f.conflict-munich=1"]),
        (&[first_copy, file], ["f=2ab", "f.conflict-austin=0ab", "f.conflict-munich=1"]),
        (&[first_copy, second_copy], ["f=2", "f.conflict-austin=0ab", "f.conflict-munich=1ab"]),
    ] {
        run_test_with_sites(1, &["austin", "munich", "sydney"], NodeOptions::default(), async |fixture| {
            let files = open_files(&create_conflict_copies(&fixture).await, paths).await;
            write_in_turn(&files).await;
            assert_eq!(commit_files(&fixture, &files).await, expected);
        });
    }
}

#[test]
fn revived_files_in_a_revived_directory_are_committed_together() {
    run_test(2, async |fixture| {
        let (austin, munich) = (fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
        let directory = austin.create_directories(b"d", 0o755).await.unwrap();
        for name in [b"f", b"g"] {
            austin.create_file(directory, name, 0o644, b"base").await.unwrap();
        }
        merge_sites(&fixture).await;
        fixture.cluster.simulation.cut_link(AUSTIN, MUNICH);
        for name in ["f", "g"] {
            austin.write_file(format!("d/{name}").as_bytes(), name.as_bytes()).await.unwrap();
            munich.remove_file(directory, name.as_bytes()).await.unwrap();
        }
        munich.remove_directory(Inode::ROOT, b"d").await.unwrap();
        merge_sites(&fixture).await;
        let files = open_files(&austin, &["d/f", "d/g"]).await;
        write_in_turn(&files).await;
        assert_eq!(commit_files(&fixture, &files).await, ["f=fab", "g=gab"]);
    });
}

#[test]
fn files_of_one_name_group_both_get_a_conflict_copy() {
    run_test(3, async |fixture| {
        let (austin, munich) = (fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
        let paths = ["d/f", "d/f.conflict-old"];
        austin.create_directories(b"d", 0o755).await.unwrap();
        for path in paths {
            austin.write_file(path.as_bytes(), b"0").await.unwrap();
        }
        merge_sites(&fixture).await;
        fixture.cluster.simulation.cut_link(AUSTIN, MUNICH);
        for path in paths {
            munich.write_file(path.as_bytes(), b"1").await.unwrap();
        }
        // The merge is faster than the timer that commits unsaved edits.
        let files = open_files(&austin, &paths).await;
        write_in_turn(&files).await;
        merge_sites(&fixture).await;
        let expected = ["f=0ab", "f.conflict-munich=1", "f.conflict-old=0ab", "f.conflict-old.conflict-munich=1"];
        assert_eq!(commit_files(&fixture, &files).await, expected);
    });
}

/// Beside an edited conflict copy, a write to an older file first asks for its location, so it stalls with the nodes.
#[test]
fn the_change_of_another_thread_waits_for_a_stalled_first_write() {
    run_test(1, async |fixture| {
        let other = fixture.create_client(AUSTIN);
        other.create_directories(b"d", 0o755).await.unwrap();
        other.write_file(b"d/older", b"old").await.unwrap();
        create_conflict_copies(&fixture).await;
        let (process, client) = fixture.create_pausable_client();
        let files = open_files(&client.with_thread(ThreadId(1)), &["d/older", "d/f.conflict-austin"]).await;
        let (file, copy) = (&files[0], &files[1]);
        // Without an earlier commit, that of the group would take two requests.
        copy.write_at(0, b"w").await.and(copy.sync().await).unwrap();
        file.set_size(0).await.unwrap();
        copy.write_at(0, b"x").await.unwrap();
        let nodes = [0, 1, 2].map(|index| fixture.cluster.get_process(NodeId { site: AUSTIN, index }));
        nodes.iter().for_each(|node| node.pause());
        let change = async {
            fixture.sleep(Duration::from_millis(600)).await;
            client.with_thread(ThreadId(2)).create_directory(Inode::ROOT, b"marker", 0o755).await.unwrap();
        };
        let check_reads = async {
            fixture.sleep(Duration::from_millis(700)).await;
            assert_eq!(file.get_size(), 0, "the write has not stalled");
            // The nodes apply what the client has sent so far.
            process.pause();
            nodes.iter().for_each(|node| node.resume());
            fixture.sleep(Duration::from_millis(300)).await;
            assert_eq!(other.read_file(b"d/older").await.unwrap(), "old");
            process.resume();
        };
        join3(file.write_at(0, b"new"), change, check_reads).await.0.unwrap();
        assert_eq!(other.read_file(b"d/older").await.unwrap(), "new");
    });
}

#[test]
fn a_revival_keeps_the_order_of_the_edits_of_its_group() {
    // Each edit appends its index to one of two files, of which the first is deleted.
    for order in [&[1, 0][..], &[0, 1], &[0, 1, 0, 1], &[1, 0, 1, 0]] {
        run_test(6, async |fixture| {
            let (client, reader) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
            let directory = client.create_directories(b"d", 0o755).await.unwrap();
            let paths = ["d/f", "d/g"];
            for path in paths {
                client.write_file(path.as_bytes(), b"").await.unwrap();
            }
            let files = open_files(&client, &paths).await;
            merge_sites(&fixture).await;
            fixture.create_client(MUNICH).remove_file(directory, b"f").await.unwrap();
            merge_sites(&fixture).await;
            for (index, &file_index) in order.iter().enumerate() {
                files[file_index].append(&[index as u8]).await.unwrap();
            }
            let check_order = async |file_index: usize| {
                loop {
                    let later = reader.read_file(paths[file_index].as_bytes()).await.unwrap_or_default();
                    let other = reader.read_file(paths[1 - file_index].as_bytes()).await.unwrap_or_default();
                    let is_visible = |index| later.contains(&index) || other.contains(&index);
                    assert!((0..later.last().copied().unwrap_or(0)).all(is_visible), "{order:?}: {later:?}, {other:?}");
                    if later.len() + other.len() == order.len() {
                        break;
                    }
                }
            };
            join3(client.commit_all(), check_order(0), check_order(1)).await.0.unwrap();
        });
    }
}
