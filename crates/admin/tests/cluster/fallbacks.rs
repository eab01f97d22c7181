//! What a path falls back to when the data of a remote update never arrives.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{OptionFuture, join_all};
use pandofs_admin::{AdminClient, LostFile, RecoveryError, recover_lost_files};
use pandofs_client::{AttributeChanges, Client, Credentials, FileKind, Inode, OpenOptions};
use pandofs_fsck::check_cluster;
use pandofs_progress::retire_sites;
use pandofs_protocol::{Call, HistoryQuery, HistoryRecord, Reply, Request, Response, XattrMode};
use pandofs_runtime::hash::mix_bits;
use pandofs_transport::{Service, SiteId};

use crate::fixture::{AUSTIN, Fixture, MUNICH, list_names, open_path, rename_path, run_test, run_test_with_sites};

const TIMEOUT: Duration = Duration::from_secs(60);
/// Exceeds the retention time and the purge of tombstones, followed by two rounds of the chunk collector.
const COLLECTION_TIME: Duration = Duration::from_secs(90);

/// Each is a shell-like script that gives `d/sub/f` new content. `write` writes content with chunks.
/// `stream` first commits its second argument, which needs no chunk.
const UPDATES: [&str; 16] = [
    "write d/sub/f",
    "truncate d/sub/f; write d/sub/f",
    "truncate d/sub/f; sleep 20; write d/sub/f",
    "truncate d/sub/f; write d/sub/f; truncate d/sub/f; write d/sub/f",
    "write d/tmp; mv d/tmp d/sub/f",
    "write d/tmp; mv d/tmp d/sub/f; write d/tmp; mv d/tmp d/sub/f",
    "rm d/sub/f; write d/sub/f",
    "rm d/sub/f; sleep 20; write d/sub/f",
    "truncate d/sub/f; rm d/sub/f; write d/sub/f",
    "mv d/sub/f d/sub/f~; write d/sub/f; rm d/sub/f~",
    "mv d/sub/f d/backup; write d/sub/f",
    "rm d/sub/f; rmdir d/sub; rmdir d; mkdir d/sub; write d/sub/f",
    "mkdir new/sub; write new/sub/f; mv d old; mv new d",
    "mkdir new/sub; write new/sub/f; mv d old; mv new d; rm old/sub/f; rmdir old/sub; rmdir old",
    "mkdir new/sub; write new/sub/f; mv d old; mv new d; truncate old/sub/f",
    "mkdir d/new; write d/new/f; rm d/sub/f; mv d/new d/sub; mv d e; mkdir d/sub; write d/sub/f",
];

/// A line with `label`, and then incompressible bytes.
pub fn generate_content(label: impl std::fmt::Display) -> Bytes {
    let line = format!("{label:>15}\n");
    let seed = line.bytes().fold(0, |seed, byte| mix_bits(seed + u64::from(byte)) >> 1);
    let words = (0..).flat_map(|index| mix_bits(seed + index).to_be_bytes());
    line.bytes().chain(words).take(line.len() * 1000).collect()
}

pub async fn run_script(fixture: &Fixture, client: &Client, root: &str, script: &str) {
    for command in script.split("; ") {
        let words = Vec::from_iter(command.split(' '));
        let path = format!("{root}/{}", words[1]);
        let resolve_parent = async || client.resolve_parent(path.as_bytes()).await.unwrap();
        let simulation = &fixture.cluster.simulation;
        match words[0] {
            "write" => {
                let content = generate_content(simulation.generate_random_below(1 << 40));
                client.write_file(path.as_bytes(), &content).await.unwrap();
            }
            "stream" => {
                client.write_file(path.as_bytes(), words[2].as_bytes()).await.unwrap();
                let file = open_path(client, &path, OpenOptions::WRITE).await;
                file.append(&generate_content(words[2])).await.unwrap();
                file.close().await.unwrap();
            }
            "truncate" => client.write_file(path.as_bytes(), b"").await.unwrap(),
            "mkdir" => drop(client.create_directories(path.as_bytes(), 0o755).await.unwrap()),
            "mv" => rename_path(client, &path, &format!("{root}/{}", words[2])).await,
            "ln" => {
                let (inode, target) =
                    (client.resolve_path(path.as_bytes()).await.unwrap(), format!("{root}/{}", words[2]));
                let (parent, name) = client.resolve_parent(target.as_bytes()).await.unwrap();
                client.create_link(inode, parent, name).await.unwrap();
            }
            name @ ("chmod" | "chown" | "chgrp") => {
                let [uid, gid] = ["chown", "chgrp"].map(|each| words[2].parse().ok().filter(|_| name == each));
                let mode = u16::from_str_radix(words[2], 8).ok().filter(|_| name == "chmod");
                let changes = AttributeChanges { uid, gid, mode, ..Default::default() };
                client.set_attributes(client.resolve_path(path.as_bytes()).await.unwrap(), changes).await.unwrap();
            }
            "rm" => client.remove_file(resolve_parent().await.0, resolve_parent().await.1).await.unwrap(),
            "rmdir" => client.remove_directory(resolve_parent().await.0, resolve_parent().await.1).await.unwrap(),
            "sleep" => simulation.sleep(Duration::from_secs(words[1].parse().unwrap())).await,
            name => panic!("unknown command {name:?}"),
        }
    }
}

pub async fn retire_munich(fixture: &Fixture) -> Vec<LostFile> {
    retire_with_reports(fixture, &RefCell::default()).await
}

/// `files` gets each report at once.
pub async fn retire_with_reports(fixture: &Fixture, files: &RefCell<Vec<LostFile>>) -> Vec<LostFile> {
    let cluster = &fixture.cluster;
    cluster.layout.list_nodes(MUNICH).for_each(|node| cluster.kill_node(node));
    let retirements = retire_sites(&cluster.administrator, &[MUNICH], TIMEOUT).await.unwrap();
    recover_lost_files(&cluster.administrator, &retirements, TIMEOUT, |file| files.borrow_mut().push(file))
        .await
        .unwrap();
    assert!(check_cluster(&cluster.administrator).await.is_clean());
    files.take()
}

async fn get_stored_bytes(fixture: &Fixture) -> u64 {
    let client = fixture.create_chunk_client(AUSTIN);
    let mut byte_count = 0;
    for node in fixture.cluster.layout.list_nodes(AUSTIN) {
        let status = client.get_node_status(node).await.unwrap();
        byte_count += status.counters.written_bytes - status.counters.freed_bytes;
    }
    byte_count
}

/// Runs `scripts` side by side, each in its own directory. `old_content` gets the index of the script.
async fn check_updates(fixture: &Fixture, scripts: &[&str], old_content: impl Fn(usize) -> Bytes) {
    let [reader, writer] = [AUSTIN, MUNICH].map(|site| fixture.create_client(site));
    let get_path = |index| format!("{index}/d/sub/f");
    for index in 0..scripts.len() {
        reader.create_directories(format!("{index}/d/sub").as_bytes(), 0o755).await.unwrap();
        reader.write_file(get_path(index).as_bytes(), &old_content(index)).await.unwrap();
    }
    fixture.cluster.simulation.heal_network();
    fixture.cluster.wait_for_replication().await;
    fixture.cluster.simulation.drop_wan_file_data();
    let run = async |(index, script): (usize, &&str)| run_script(fixture, &writer, &index.to_string(), script).await;
    join_all(scripts.iter().enumerate().map(run)).await;
    fixture.cluster.simulation.sleep(COLLECTION_TIME).await;

    for (index, script) in scripts.iter().enumerate() {
        let directory = reader.resolve_path(format!("{index}/d").as_bytes()).await.unwrap();
        let files = AdminClient::new(&reader).list_incomplete_files(directory).await.unwrap();
        assert_eq!(Vec::from_iter(files.iter().map(|file| file.get_path(Inode::ROOT))), [get_path(index)], "{script}");
        let version = AdminClient::new(&reader).find_last_complete_version(&files[0]).await.unwrap().expect(script);
        assert!(
            AdminClient::new(&reader).read_earlier_version(&version, 0, 1 << 20).await.unwrap() == old_content(index),
            "{script}"
        );
    }
    let lost_files = retire_munich(fixture).await;
    assert!(lost_files.iter().all(|file| file.alternative_paths.is_empty()), "{lost_files:?}");
    for (index, script) in scripts.iter().enumerate() {
        assert!(reader.read_file(get_path(index).as_bytes()).await.unwrap() == old_content(index), "{script}");
    }
    assert_eq!(AdminClient::new(&reader).list_incomplete_files(Inode::ROOT).await.unwrap(), []);
}

#[test]
fn every_kind_of_update_falls_back_to_the_old_content() {
    run_test(1, async |fixture| check_updates(&fixture, &UPDATES, generate_content).await);
    run_test(2, async |fixture| check_updates(&fixture, &UPDATES, |index| index.to_string().into()).await);
}

/// Each moves `d/sub/f`, and names its new path.
const MOVES: [(&str, &str); 8] = [
    ("mv d/sub/f d/sub/g", "d/sub/g"),
    ("mv d/sub/f g; mv g h", "h"),
    ("ln d/sub/f g; rm d/sub/f", "g"),
    ("ln d/sub/f g; mv d/sub/f h", "g"),
    ("mv d x", "x/sub/f"),
    ("mv d/sub x", "x/f"),
    ("mv d x; mv x/sub y; mv y/f x/g; rmdir y; mv x z", "z/g"),
    ("mv d/sub/f d/sub/g; mv d x; mkdir d/sub; truncate d/sub/f", "x/sub/g"),
];

/// Munich runs each of `updates`, after which `mover` runs each of [`MOVES`], side by side in separate directories.
async fn check_moves(fixture: &Fixture, updates: &[&str], mover: SiteId) {
    let [reader, writer, mover] = [AUSTIN, MUNICH, mover].map(|site| fixture.create_client(site));
    let cases = Vec::from_iter(updates.iter().flat_map(|update| MOVES.map(|each| (update, each))).enumerate());
    for (index, _) in &cases {
        reader.create_directories(format!("{index}/d/sub").as_bytes(), 0o755).await.unwrap();
        reader.write_file(format!("{index}/d/sub/f").as_bytes(), &generate_content(index)).await.unwrap();
    }
    fixture.cluster.wait_for_replication().await;
    fixture.cluster.simulation.drop_wan_file_data();
    join_all(cases.iter().map(async |(index, (update, (script, _)))| {
        run_script(fixture, &writer, &index.to_string(), &format!("{update}; sleep 3")).await;
        run_script(fixture, &mover, &index.to_string(), script).await;
    }))
    .await;
    fixture.cluster.simulation.sleep(COLLECTION_TIME).await;

    for (index, case @ (_, (_, path))) in cases.iter().step_by(MOVES.len()) {
        let path = format!("{index}/{path}");
        let user = reader.with_credentials(Credentials::new(1, 1, Vec::new()));
        let (parent, name) = user.resolve_parent(path.as_bytes()).await.unwrap();
        let file = AdminClient::new(&user).get_incomplete_file(parent, name).await.unwrap().unwrap();
        let client = if case.0.contains("mkdir") { &reader } else { &user };
        assert!(AdminClient::new(client).find_last_complete_version(&file).await.unwrap().is_some(), "{case:?}");
    }
    retire_munich(fixture).await;
    for (index, case @ (_, (_, path))) in &cases {
        assert!(
            reader.read_file(format!("{index}/{path}").as_bytes()).await.unwrap() == generate_content(index),
            "{case:?}"
        );
    }
}

#[test]
fn old_content_follows_a_file_that_a_survivor_moves() {
    run_test(13, async |fixture| check_moves(&fixture, &UPDATES, AUSTIN).await);
    run_test_with_sites(14, &["austin", "munich", "haifa"], Default::default(), async |fixture| {
        check_moves(&fixture, &UPDATES, SiteId(2)).await;
    });
}

#[test]
fn old_content_follows_a_file_that_its_writer_moves() {
    // The others keep the old content under another name.
    let updates = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 11, 13].map(|index| UPDATES[index]);
    run_test(15, async |fixture| check_moves(&fixture, &updates, MUNICH).await);
}

/// Munich runs `setup` while data is replicated, and then `update`. Austin runs `reaction`, and retires Munich. Each file in
/// `expected` then has the content that the second path had after `setup`, or none. No other file has content.
fn check_retirement(setup: &str, update: &str, reaction: &str, expected: &[(&str, Option<&str>)]) {
    run_test(16, async |fixture| {
        let [reader, writer] = [AUSTIN, MUNICH].map(|site| fixture.create_client(site));
        run_script(&fixture, &writer, "", setup).await;
        fixture.cluster.wait_for_replication().await;
        let old_files = read_tree(&reader).await;
        fixture.cluster.simulation.drop_wan_file_data();
        run_script(&fixture, &writer, "", &format!("{update}; sleep 3")).await;
        run_script(&fixture, &reader, "", &format!("{reaction}; sleep 90")).await;
        retire_munich(&fixture).await;
        let find_source = |content| old_files.iter().find(|(_, old)| *old == content).map(|(path, _)| &path[..]);
        let files = read_tree(&reader).await;
        let sources =
            files.iter().map(|(path, content)| (path.split(".recovered").next().unwrap(), find_source(content)));
        assert_eq!(Vec::from_iter(sources), expected, "{update}; {reaction}");
    });
}

pub async fn read_tree(client: &Client) -> BTreeMap<String, Bytes> {
    let (mut files, mut directories) = (BTreeMap::new(), vec![(Inode::ROOT, String::new())]);
    while let Some((directory, prefix)) = directories.pop() {
        for entry in client.list_directory(directory).await.unwrap() {
            let path = format!("{prefix}{}", String::from_utf8_lossy(&entry.name));
            if entry.kind == FileKind::Directory {
                directories.push((entry.inode, path + "/"));
            } else {
                files.insert(path.clone(), client.read_file(path.as_bytes()).await.unwrap());
            }
        }
    }
    files
}

#[test]
fn every_file_that_a_lost_one_has_replaced_returns() {
    check_retirement("write f", "write t", "mv t f", &[("f", Some("f"))]);
    check_retirement("write f", "write t; ln t u; mv u f", "sleep 0", &[("f", Some("f")), ("t", Some("f"))]);
    let expected = [("h", Some("h")), ("h", Some("g")), ("h", Some("f"))];
    check_retirement("write f; write g; write h", "write t; mv t f", "mv f g; mv g h", &expected);
}

#[test]
fn a_new_file_gets_no_content_of_an_earlier_one_with_its_temporary_name() {
    check_retirement("write t; mv t a", "write t; mv t b", "sleep 0", &[("a", Some("a")), ("b", None)]);
    let setup = "mkdir t; write t/f; mv t a";
    check_retirement(setup, "mkdir t; write t/f; mv t b", "sleep 0", &[("a/f", Some("a/f")), ("b/f", None)]);
}

#[test]
fn a_version_that_ended_in_the_window_is_saved_if_no_file_falls_back_to_it() {
    let saved = ("lost+found-munich/d/f", Some("d/f"));
    for (update, expected) in [
        ("write z; rm d/f", &[saved, ("z", None)][..]),
        ("write z; sleep 60; rm d/f; rmdir d", &[saved, ("z", None)]),
        ("write z; truncate d/f", &[("d/f", None), saved, ("z", None)]),
        ("write y; rm d/f; write z; rm y", &[saved, ("z", None)]),
        ("write z; mv d/f d/g", &[("d/g", Some("d/f")), ("z", None)]),
        ("rm d/f; write z", &[saved, ("z", None)]),
        ("rm d/f; sleep 70; write z", &[("z", None)]),
    ] {
        check_retirement("mkdir d; write d/f", update, "sleep 0", expected);
    }
}

#[test]
fn a_lost_version_counts_after_a_survivor_has_discarded_its_conflict_copy() {
    for reaction in ["rm COPY", "write COPY", "write t; mv t COPY"] {
        run_test(16, async |fixture| {
            let [reader, writer] = [AUSTIN, MUNICH].map(|site| fixture.create_client(site));
            run_script(&fixture, &writer, "", "write input; truncate output").await;
            fixture.cluster.wait_for_replication().await;
            let input = reader.read_file(b"input").await.unwrap();
            fixture.cluster.simulation.drop_wan_file_data();
            let handle = open_path(&reader, "output", OpenOptions::WRITE).await;
            handle.write_at(0, b"concurrent").await.unwrap();
            run_script(&fixture, &writer, "", "write output; rm input").await;
            handle.close().await.unwrap();
            run_script(&fixture, &reader, "", "sleep 3").await;
            let copy = list_names(&reader, Inode::ROOT).await.pop().unwrap();
            assert!(copy.starts_with("output.conflict-munich"), "{copy}");
            run_script(&fixture, &reader, "", &format!("{}; sleep 3", reaction.replace("COPY", &copy))).await;
            retire_munich(&fixture).await;
            assert!(read_tree(&reader).await.get("lost+found-munich/input") == Some(&input), "{reaction}");
        });
    }
}

#[test]
fn recovery_restores_no_version_under_an_unsaved_truncation() {
    run_test(16, async |fixture| {
        let [reader, writer] = [AUSTIN, MUNICH].map(|site| fixture.create_client(site));
        let cluster = &fixture.cluster;
        run_script(&fixture, &writer, "", "write table; write output").await;
        cluster.wait_for_replication().await;
        cluster.simulation.drop_wan_file_data();
        run_script(&fixture, &writer, "", "write table; write output; sleep 3").await;
        cluster.layout.list_nodes(MUNICH).for_each(|node| cluster.kill_node(node));
        let output = open_path(&reader, "output", OpenOptions::WRITE).await;
        output.set_size(0).await.unwrap();
        assert_eq!(Vec::from_iter(retire_munich(&fixture).await.into_iter().map(|file| file.path)), ["table"]);
        output.write_at(0, b"x").await.unwrap();
        output.close().await.unwrap();
        assert_eq!(reader.read_file(b"output").await.unwrap(), "x");
    });
}

#[test]
fn displaced_files_are_not_saved_in_a_directory_that_a_user_can_read() {
    run_test(17, async |fixture| {
        let [reader, writer] = [AUSTIN, MUNICH].map(|site| fixture.create_client(site));
        run_script(&fixture, &writer, "", "mkdir lost+found-munich; write f; sleep 3").await;
        fixture.cluster.simulation.drop_wan_file_data();
        run_script(&fixture, &writer, "", "write z; rm f; sleep 3").await;
        let administrator = &fixture.cluster.administrator;
        let retirements = retire_sites(administrator, &[MUNICH], TIMEOUT).await.unwrap();
        let recover_files = async || recover_lost_files(administrator, &retirements, TIMEOUT, |_| {}).await;
        assert_eq!(recover_files().await, Err(RecoveryError::DirectoryNameTaken("lost+found-munich".into())));

        rename_path(&reader, "lost+found-munich", "other").await;
        assert_eq!(recover_files().await.unwrap().directory_names, ["lost+found-munich"]);
        assert_eq!(reader.lookup(Inode::ROOT, b"lost+found-munich").await.unwrap().mode, 0o700);
    });
}

#[test]
fn a_file_falls_back_to_one_in_another_member_of_its_directory() {
    // The last moves take the joined member along without changing its record.
    let swap = "mv d e; mv e d; sleep 40; mkdir new/sub; write new/sub/f; mv d old; rm old/sub/f; mv new d";
    for scripts in [&UPDATES[..], &[swap]] {
        run_test(9, async |fixture| {
            let writer = fixture.create_client(MUNICH);
            fixture.cluster.wait_for_replication().await;
            fixture.cluster.simulation.partition_sites(&[&[AUSTIN], &[MUNICH]]);
            for index in 0..scripts.len() {
                writer.create_directories(format!("{index}/d/sub").as_bytes(), 0o755).await.unwrap();
            }
            check_updates(&fixture, scripts, generate_content).await;
        });
    }
}

/// Alone, so that no other incomplete file holds back the release.
#[test]
fn old_content_outlasts_a_pause_and_a_series_of_skipped_replacements() {
    let replacements = ["write d/tmp; mv d/tmp d/sub/f; sleep 20"; 5].join("; ");
    let truncations = ["write d/sub/f; truncate d/sub/f; sleep 20"; 5].join("; ") + "; write d/sub/f";
    for script in ["rm d/sub/f; sleep 25; write d/sub/f", &replacements, &truncations] {
        run_test(3, async |fixture| check_updates(&fixture, &[script], generate_content).await);
    }
}

#[test]
fn a_rename_at_a_survivor_of_a_file_that_is_lost_falls_back() {
    run_test_with_sites(4, &["austin", "munich", "haifa"], Default::default(), async |fixture| {
        let [reader, writer, renamer] = [0, 1, 2].map(|site| fixture.create_client(SiteId(site)));
        reader.write_file(b"f", &generate_content("old")).await.unwrap();
        fixture.cluster.wait_for_replication().await;
        fixture.cluster.simulation.drop_wan_file_data();
        writer.write_file(b"tmp", &generate_content("new")).await.unwrap();
        fixture.cluster.simulation.sleep(Duration::from_secs(2)).await;
        rename_path(&renamer, "tmp", "f").await;
        fixture.cluster.simulation.sleep(COLLECTION_TIME).await;

        let file = AdminClient::new(&reader).get_incomplete_file(Inode::ROOT, b"f").await.unwrap().unwrap();
        let version = AdminClient::new(&reader).find_last_complete_version(&file).await.unwrap().unwrap();
        assert!(
            AdminClient::new(&reader).read_earlier_version(&version, 0, 1 << 20).await.unwrap()
                == generate_content("old")
        );
    });
}

#[test]
fn a_rotated_log_keeps_both_its_own_version_and_the_one_that_it_replaced() {
    run_test(5, async |fixture| {
        let [reader, writer] = [AUSTIN, MUNICH].map(|site| fixture.create_client(site));
        for name in ["log", "log.1"] {
            writer.write_file(name.as_bytes(), &generate_content(name)).await.unwrap();
        }
        fixture.cluster.wait_for_replication().await;
        fixture.cluster.simulation.drop_wan_file_data();
        run_script(&fixture, &writer, "", "write log; mv log log.1; sleep 90").await;

        let [file] = &retire_munich(&fixture).await[..] else { panic!() };
        let [path] = &file.alternative_paths[..] else { panic!("{file:?}") };
        assert!(reader.read_file(b"log.1").await.unwrap() == generate_content("log.1"));
        assert!(reader.read_file(path).await.unwrap() == generate_content("log"));
        assert_eq!(list_names(&reader, Inode::ROOT).await.len(), 2);
    });
}

#[test]
fn an_alternative_version_is_saved_although_other_files_have_its_name() {
    run_test(5, async |fixture| {
        let [reader, writer] = [AUSTIN, MUNICH].map(|site| fixture.create_client(site));
        for name in ["log", "log.1"] {
            writer.write_file(name.as_bytes(), &generate_content(name)).await.unwrap();
        }
        let name = format!("log.1.recovered-{}", writer.resolve_path(b"log").await.unwrap());
        writer.write_file(name.as_bytes(), b"unrelated").await.unwrap();
        writer.create_symlink(Inode::ROOT, format!("{name}-2").as_bytes(), b"log.1").await.unwrap();
        fixture.cluster.wait_for_replication().await;
        fixture.cluster.simulation.drop_wan_file_data();
        run_script(&fixture, &writer, "", "write log; mv log log.1; sleep 90").await;

        let [file] = &retire_munich(&fixture).await[..] else { panic!() };
        let [path] = &file.alternative_paths[..] else { panic!("{file:?}") };
        assert!(reader.read_file(path).await.unwrap() == generate_content("log"));
        assert_eq!(reader.read_file(name.as_bytes()).await.unwrap(), b"unrelated"[..]);
    });
}

#[test]
fn old_content_is_not_revealed_to_the_owner_of_its_replacement() {
    run_test(6, async |fixture| {
        let [reader, writer] = [AUSTIN, MUNICH].map(|site| fixture.create_client(site));
        let write_file = async |name: &str, uid, mode| {
            let inode =
                writer.create_file(Inode::ROOT, name.as_bytes(), mode, &generate_content(name)).await.unwrap().inode;
            writer.set_attributes(inode, AttributeChanges { uid: Some(uid), ..Default::default() }).await.unwrap();
        };
        write_file("f", 1, 0o600).await;
        fixture.cluster.wait_for_replication().await;
        fixture.cluster.simulation.drop_wan_file_data();
        write_file("tmp", 2, 0o644).await;
        run_script(&fixture, &writer, "", "mv tmp f; sleep 5").await;

        for (uid, is_readable) in [(1, true), (2, false)] {
            let user = reader.with_credentials(Credentials::new(uid, uid, Vec::new()));
            let file = AdminClient::new(&user).get_incomplete_file(Inode::ROOT, b"f").await.unwrap().unwrap();
            assert_eq!(AdminClient::new(&user).find_last_complete_version(&file).await.unwrap().is_some(), is_readable);
        }
        retire_munich(&fixture).await;
        let attributes = reader.lookup(Inode::ROOT, b"f").await.unwrap();
        assert_eq!((attributes.uid, attributes.mode, attributes.size), (1, 0o600, 16_000));
    });
}

#[test]
fn restricted_content_takes_all_links_and_leaves_open_handles_their_inode() {
    for is_open in [false, true] {
        run_test(6, async |fixture| {
            let [reader, writer] = [AUSTIN, MUNICH].map(|site| fixture.create_client(site));
            let content = generate_content("private");
            let inode = writer.create_file(Inode::ROOT, b"f", 0o600, &content).await.unwrap().inode;
            writer.set_xattr(inode, b"user.a", "1".into(), XattrMode::Create).await.unwrap();
            run_script(&fixture, &writer, "", "mkdir d; ln f d/g; ln f d/h; sleep 5").await;
            fixture.cluster.simulation.drop_wan_file_data();
            run_script(&fixture, &writer, "", "write f; chmod f 644; sleep 5").await;
            let handle = OptionFuture::from(is_open.then(|| open_path(&reader, "f", OpenOptions::READ_WRITE))).await;

            let [LostFile { handle_path, .. }] = &retire_munich(&fixture).await[..] else {
                panic!("expected one file")
            };
            let mut expected = BTreeMap::from(["f", "d/g", "d/h"].map(|path| (path.to_owned(), content.clone())));
            if let Some(handle) = handle {
                assert_eq!(handle.get_attributes().await.unwrap().size, 0);
                assert_eq!(read_tree(&reader).await, expected);
                handle.append(b"later").await.unwrap();
                handle.close().await.unwrap();
                expected.insert(String::from_utf8_lossy(handle_path.as_ref().unwrap()).into(), "later".into());
            }
            assert_eq!(read_tree(&reader).await, expected);
            let restored = reader.lookup(Inode::ROOT, b"f").await.unwrap();
            assert_eq!((restored.mode, restored.link_count), (0o600, 3));
            assert_eq!(reader.get_xattr(restored.inode, b"user.a").await.unwrap(), "1");
        });
    }
}

#[test]
fn restricted_content_leaves_a_concurrent_version_unchanged() {
    for is_lost_version_visible in [false, true] {
        run_test(6, async |fixture| {
            let [reader, writer] = [AUSTIN, MUNICH].map(|site| fixture.create_client(site));
            writer.create_file(Inode::ROOT, b"f", 0o600, &generate_content("private")).await.unwrap();
            fixture.cluster.wait_for_replication().await;
            fixture.cluster.simulation.drop_wan_file_data();
            let handle = open_path(&reader, "f", OpenOptions::WRITE).await;
            handle.write_at(0, b"concurrent").await.unwrap();
            let update = run_script(&fixture, &writer, "", "write f; chmod f 644; sleep 5");
            if is_lost_version_visible {
                handle.close().await.unwrap();
                update.await;
            } else {
                update.await;
                handle.close().await.unwrap();
            }
            // The first `chmod` has raced the write, so it publishes nothing.
            run_script(&fixture, &reader, "", "sleep 5; chmod f 644").await;
            let names = list_names(&reader, Inode::ROOT).await;
            assert_eq!(names.len(), 2);
            retire_munich(&fixture).await;
            let files = read_tree(&reader).await;
            assert_eq!(Vec::from_iter(files.keys().cloned()), names);
            let [kept, restored] =
                [is_lost_version_visible, !is_lost_version_visible].map(|each| &names[usize::from(each)]);
            assert!(files[kept].starts_with(b"concurrent"));
            for (name, mode) in [(kept, 0o644), (restored, 0o600)] {
                let attributes = reader.lookup(Inode::ROOT, name.as_bytes()).await.unwrap();
                assert_eq!((attributes.mode, attributes.size), (mode, 16_000), "{name}");
            }
        });
    }
}

#[test]
fn displaced_content_is_freed_once_its_replacement_has_arrived() {
    run_test(7, async |fixture| {
        let writer = fixture.create_client(MUNICH);
        run_script(&fixture, &writer, "", "write f; sleep 2").await;
        let stored_bytes = get_stored_bytes(&fixture).await;
        run_script(&fixture, &writer, "", "write f; write tmp; sleep 2; mv tmp f; write tmp; sleep 2").await;
        run_script(&fixture, &fixture.create_client(AUSTIN), "", "mv tmp f").await;
        assert!(get_stored_bytes(&fixture).await > 2 * stored_bytes);
        fixture.cluster.simulation.sleep(COLLECTION_TIME).await;
        assert!(get_stored_bytes(&fixture).await <= stored_bytes);
    });
}

#[test]
fn a_squashed_client_gets_no_displaced_content_of_a_private_directory() {
    run_test(8, async |fixture| {
        let writer = fixture.create_client(MUNICH);
        for (name, mode) in [("private", 0o700), ("public", 0o755)] {
            writer.create_directories(name.as_bytes(), mode).await.unwrap();
            run_script(&fixture, &writer, name, "write f; write f; rm f").await;
        }
        fixture.cluster.wait_for_replication().await;
        let router = fixture.cluster.create_client_router(AUSTIN, false);
        let mut parents = BTreeSet::new();
        for shard in fixture.cluster.layout.list_shards() {
            let query = HistoryQuery::Touches {
                names: vec!["f".into()],
                inodes: Vec::new(),
                origins: Vec::new(),
                cursor: Bytes::new(),
            };
            let call = Call::ReadHistory { shard, query };
            let request = Request::new(Credentials::new(1, 1, Vec::new()), None, call);
            let response =
                router.call_with_retries(AUSTIN, shard, Service::Namespace, &request, TIMEOUT, TIMEOUT).await;
            let Ok(Response::Reply(Reply::History(page))) = response else { panic!("{response:?}") };
            for record in page.records {
                let HistoryRecord::Touch(_, touch) = record else { panic!("{record:?}") };
                let location = touch.location.unwrap();
                parents.extend((!touch.version.manifest.is_empty() || location.name == "f").then_some(location.parent));
            }
        }
        assert_eq!(Vec::from_iter(parents), [writer.resolve_path(b"public").await.unwrap()]);
    });
}

#[test]
fn content_from_a_private_directory_returns_only_to_its_owner() {
    run_test(10, async |fixture| {
        let [reader, writer] = [AUSTIN, MUNICH].map(|site| fixture.create_client(site));
        let cases = [
            ("chmod d 700; mv d old; mkdir d/sub; write d/sub/f", "d/sub/f", 0o600),
            ("mv d old; mkdir d/sub; write d/sub/f", "d/sub/f", 0o644),
            ("chmod d/sub 700; write d/sub/f; mv d/sub/f g", "g", 0o600),
            ("chmod d/sub 700; write d/sub/f; mv d/sub/f g; chmod d/sub 755", "g", 0o600),
            ("write d/sub/f; mv d/sub/f g", "g", 0o644),
            ("write d/sub/f; chmod d/sub/f 600; mv d/sub/f g; chmod g 644", "g", 0o600),
            ("chmod d 700; write d/sub/f; mv d/sub public", "public/f", 0o600),
            ("write d/sub/f; mv d/sub public", "public/f", 0o644),
            ("write d/sub/f; mv d/sub/f d/sub/g; mv d e", "e/sub/g", 0o644),
            ("mv d/sub/f d/sub/g; write d/sub/f", "d/sub/f", 0o644),
            ("mv d/sub/f d/sub/g; write d/sub/f; rm d/sub/g", "d/sub/f", 0o644),
            ("mkdir p; mv d/sub/f p/g; write d/sub/f", "d/sub/f", 0o644),
            ("mv d/sub/f d/sub/g; chmod d/sub/g 600; write d/sub/f", "d/sub/f", 0o600),
            ("mv d/sub/f d/sub/g; chmod d/sub/g 600; write d/sub/f; rm d/sub/g; sleep 90", "d/sub/f", 0o600),
            ("mv d/sub/f d/sub/g; chmod d/sub/g 600; write d/sub/g; write d/sub/f", "d/sub/f", 0o600),
            ("mkdir p; chmod p 700; mv d/sub/f p/g; write d/sub/f", "d/sub/f", 0o600),
            ("mkdir p; chmod p 700; mv d/sub/f p/g; write d/sub/f; rm p/g; sleep 90", "d/sub/f", 0o600),
        ];
        for index in 0..cases.len() {
            run_script(&fixture, &writer, &index.to_string(), "mkdir d/sub; write d/sub/f").await;
        }
        fixture.cluster.wait_for_replication().await;
        fixture.cluster.simulation.drop_wan_file_data();
        let user = reader.with_credentials(Credentials::new(1, 1, Vec::new()));
        for (index, (script, path, mode)) in cases.into_iter().enumerate() {
            run_script(&fixture, &writer, &index.to_string(), &format!("{script}; sleep 2")).await;
            let path = format!("{index}/{path}");
            let (parent, name) = user.resolve_parent(path.as_bytes()).await.unwrap();
            let file = AdminClient::new(&user).get_incomplete_file(parent, name).await.unwrap().unwrap();
            assert_eq!(
                AdminClient::new(&user).find_last_complete_version(&file).await.unwrap().is_some(),
                mode == 0o644,
                "{script}"
            );
        }
        retire_munich(&fixture).await;
        for (index, (script, path, mode)) in cases.into_iter().enumerate() {
            let inode = reader.resolve_path(format!("{index}/{path}").as_bytes()).await.unwrap();
            let attributes = reader.get_attributes(inode).await.unwrap();
            assert_eq!((attributes.mode, attributes.size), (mode, 16_000), "{script}");
        }
    });
}

#[test]
fn a_restriction_that_races_the_rename_of_a_former_file_is_kept() {
    run_test(10, async |fixture| {
        let [reader, writer] = [AUSTIN, MUNICH].map(|site| fixture.create_client(site));
        run_script(&fixture, &writer, "", "write f").await;
        fixture.cluster.wait_for_replication().await;
        fixture.cluster.simulation.drop_wan_file_data();
        run_script(&fixture, &writer, "", "chmod f 600").await;
        run_script(&fixture, &reader, "", "mv f old; sleep 3; truncate f; sleep 3").await;
        run_script(&fixture, &writer, "", "write f; sleep 3").await;
        let user = reader.with_credentials(Credentials::new(1, 1, Vec::new()));
        let file = AdminClient::new(&user).get_incomplete_file(Inode::ROOT, b"f").await.unwrap().unwrap();
        assert!(AdminClient::new(&user).find_last_complete_version(&file).await.unwrap().is_none());
        retire_munich(&fixture).await;
        let attributes = reader.lookup(Inode::ROOT, b"f").await.unwrap();
        assert_eq!((attributes.size, attributes.mode), (16_000, 0o600));
    });
}

#[test]
fn a_restriction_of_a_former_file_outlasts_its_purge() {
    // The scripts of munich, of austin at the same time, and of austin later, and the expected mode.
    for (remote_script, concurrent_script, later_script, expected_mode) in [
        ("mv f old", "sleep 0", "chmod old 600; rm old", 0o600),
        ("chmod f 600", "rm f", "sleep 0", 0o600),
        ("chmod f 600; chmod f 644; mv f old", "sleep 0", "rm old", 0o644),
    ] {
        run_test(10, async |fixture| {
            let [reader, writer] = [AUSTIN, MUNICH].map(|site| fixture.create_client(site));
            // austin records its own unlink only for a version of another site.
            run_script(&fixture, if concurrent_script == "rm f" { &writer } else { &reader }, "", "write f").await;
            fixture.cluster.wait_for_replication().await;
            fixture.cluster.simulation.drop_wan_file_data();
            run_script(&fixture, &writer, "", remote_script).await;
            run_script(&fixture, &reader, "", &format!("{concurrent_script}; sleep 2; {later_script}; sleep 20")).await;
            run_script(&fixture, &writer, "", "write f; sleep 90").await;
            let user = reader.with_credentials(Credentials::new(1, 1, Vec::new()));
            let file = AdminClient::new(&user).get_incomplete_file(Inode::ROOT, b"f").await.unwrap().unwrap();
            let is_recoverable = AdminClient::new(&user).find_last_complete_version(&file).await.unwrap().is_some();
            assert_eq!(is_recoverable, expected_mode == 0o644, "{remote_script}");
            retire_munich(&fixture).await;
            let attributes = reader.lookup(Inode::ROOT, b"f").await.unwrap();
            assert_eq!((attributes.size, attributes.mode), (16_000, expected_mode), "{remote_script}");
        });
    }
}

#[test]
fn a_fragment_of_the_lost_version_does_not_replace_the_old_content() {
    let (old, first, large) = (generate_content("old"), generate_content("first"), generate_content("rest").repeat(8));
    let appended = [&first[..], &first].concat();
    // What arrives, whether the rest is appended to it, its length, the expected content, and the expected alternative.
    let cases = [
        ("rewrite", true, large.len(), &old[..], Some(&appended[..])),
        ("recreate", true, large.len(), &old, Some(&appended)),
        ("header", true, large.len(), &old, Some(b"header")),
        ("allocate", false, large.len(), &old, None),
        ("rewrite", true, 5000, &appended, Some(&old)),
        ("rewrite", false, large.len(), &appended, None),
    ];
    for (start, is_appended, length, expected, expected_alternative) in cases {
        run_test(11, async |fixture| {
            let [reader, writer] = [AUSTIN, MUNICH].map(|site| fixture.create_client(site));
            let append = async |data: &[u8]| {
                let file = open_path(&writer, "f", OpenOptions::WRITE).await;
                file.append(data).await.unwrap();
                file.close().await.unwrap();
            };
            writer.write_file(b"f", &old).await.unwrap();
            fixture.cluster.wait_for_replication().await;
            if start == "recreate" {
                writer.remove_file(Inode::ROOT, b"f").await.unwrap();
            }
            match start {
                "header" => writer.write_file(b"f", b"header").await.unwrap(),
                "allocate" => {
                    let file = open_path(&writer, "f", OpenOptions { truncate: true, ..OpenOptions::WRITE }).await;
                    file.set_size(large.len() as u64).await.unwrap();
                    file.close().await.unwrap();
                }
                _ => {
                    writer.write_file(b"f", &first).await.unwrap();
                    append(&first).await;
                }
            }
            fixture.cluster.wait_for_replication().await;
            fixture.cluster.simulation.drop_wan_file_data();
            if is_appended {
                append(&large[..length]).await
            } else {
                writer.write_file(b"f", &large).await.unwrap()
            }
            fixture.cluster.simulation.sleep(COLLECTION_TIME).await;

            let (context, [file]) = ((start, is_appended, length), &retire_munich(&fixture).await[..]) else {
                panic!()
            };
            assert!(reader.read_file(b"f").await.unwrap() == expected, "{context:?}");
            assert_eq!(file.alternative_paths.len(), usize::from(expected_alternative.is_some()), "{context:?}");
            if let Some((path, expected)) = file.alternative_paths.first().zip(expected_alternative) {
                assert!(reader.read_file(path).await.unwrap() == expected, "{context:?}");
            }
        });
    }
}

#[test]
fn old_content_returns_after_several_rewrites_of_which_only_fragments_have_arrived() {
    for script in [
        "stream f one; stream f two; stream f three",
        "stream f one; stream tmp two; mv tmp f; stream f three",
        "stream f one; write tmp; mv tmp f",
        "stream f one; stream tmp two; mv tmp f",
        "stream f one; truncate f; write f",
    ] {
        run_test(12, async |fixture| {
            let [reader, writer] = [AUSTIN, MUNICH].map(|site| fixture.create_client(site));
            writer.write_file(b"f", &generate_content("old")).await.unwrap();
            fixture.cluster.wait_for_replication().await;
            fixture.cluster.simulation.drop_wan_file_data();
            run_script(&fixture, &writer, "", &format!("{script}; sleep 90")).await;
            retire_munich(&fixture).await;
            assert!(reader.read_file(b"f").await.unwrap() == generate_content("old"), "{script}");
        });
    }
}
