//! Copies that share the data of their source.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use pandofs_admin::{AdminClient, CopyReport, ExistingNames};
use pandofs_client::{AttributeChanges, Client, Credentials, FileKind, Inode, NamespaceError, XattrMode};
use pandofs_fsck::check_cluster;
use pandofs_protocol::{Call, Reply, Snapshot, mode_bits};

use crate::fallbacks::run_script;
use crate::fixture::{AUSTIN, MUNICH, get_received_bytes, list_names, run_test};

const MIB: usize = 1 << 20;

pub fn split_path(path: &str) -> Vec<Bytes> {
    path.split('/').map(|name| Bytes::copy_from_slice(name.as_bytes())).collect()
}

pub async fn clone_path(client: &Client, source: &str, target: &str) -> CopyReport {
    AdminClient::new(client).clone_tree(Inode::ROOT, &split_path(source), &split_path(target)).await.unwrap()
}

pub async fn restore_path(
    client: &AdminClient,
    snapshot: &Snapshot,
    names: &[Bytes],
    existing_names: ExistingNames,
) -> CopyReport {
    let source = client.find_snapshot_source(snapshot, names).await.unwrap().unwrap();
    client.copy_tree(source, client.find_copy_target(names).await.unwrap().unwrap(), existing_names).await.unwrap()
}

/// All that `cp -a` preserves, by the path relative to `top`.
pub async fn describe_tree(client: &Client, top: &str) -> BTreeMap<String, String> {
    let (mut descriptions, mut paths) = (BTreeMap::new(), vec![String::new()]);
    while let Some(path) = paths.pop() {
        let full_path = format!("{top}{path}");
        let inode = client.resolve_path(full_path.as_bytes()).await.unwrap();
        let file = client.get_attributes(inode).await.unwrap();
        let content = match file.kind {
            FileKind::Regular => client.read_file(full_path.as_bytes()).await.unwrap(),
            FileKind::Symlink => client.read_symlink(inode).await.unwrap(),
            _ => Bytes::new(),
        };
        if file.kind == FileKind::Directory {
            paths.extend(list_names(client, inode).await.iter().map(|name| format!("{path}/{name}")));
        }
        let mut xattrs = Vec::new();
        for name in client.list_xattrs(inode).await.unwrap() {
            xattrs.push((client.get_xattr(inode, &name).await.unwrap(), name));
        }
        let description = (
            file.kind,
            (file.uid, file.gid, file.mode & mode_bits::ALL),
            file.link_count,
            file.device,
            file.mtime,
            xattrs,
            content,
        );
        descriptions.insert(path, format!("{description:?}"));
    }
    descriptions
}

#[test]
fn a_clone_equals_its_source_at_all_sites() {
    run_test(1, async |fixture| {
        let client = fixture.create_client(AUSTIN);
        let (top, sub) = (
            client.create_directories(b"a", 0o750).await.unwrap(),
            client.create_directories(b"a/d/e", 0o555).await.unwrap(),
        );
        // The last two are in one name group.
        let names = (0..600).map(|index| format!("f{index}")).chain(["g".into(), "g.conflict-austin-1k".into()]);
        join_all(
            names.map(async |name| client.create_file(sub, name.as_bytes(), 0o640, name.as_bytes()).await.unwrap()),
        )
        .await;
        let file = client.create_file(top, b"tool", 0o755, &fixture.generate_bytes(100_000)).await.unwrap().inode;
        client.create_link(file, top, b"link").await.unwrap();
        client.create_link(file, sub, b"link").await.unwrap();
        client.create_symlink(top, b"symlink", b"d/e").await.unwrap();
        client.create_special_file(top, b"device", 0o600, FileKind::CharacterDevice, 259).await.unwrap();
        for inode in [file, sub] {
            let changes = AttributeChanges { uid: Some(7), gid: Some(8), mode: Some(0o2555), ..Default::default() };
            client.set_attributes(inode, changes).await.unwrap();
            client.set_xattr(inode, b"user.a", "1".into(), XattrMode::Create).await.unwrap();
        }

        let report = clone_path(&client, "a", "b").await;
        assert_eq!((report.file_count, &report.failures[..]), (605, &[][..]));
        fixture.cluster.wait_for_replication().await;
        let expected = describe_tree(&client, "a").await;
        for site in [AUSTIN, MUNICH] {
            assert!(describe_tree(&fixture.create_client(site), "b").await == expected, "{site:?}");
        }
        assert!(check_cluster(&fixture.cluster.administrator).await.is_clean());
    });
}

#[test]
fn a_clone_ships_no_data_and_outlives_its_source() {
    run_test(2, async |fixture| {
        let (client, content) = (fixture.create_client(AUSTIN), fixture.generate_bytes(4 * MIB));
        client.write_file(b"a", &content).await.unwrap();
        assert_eq!(fixture.measure_collected_mib(MUNICH).await, [4; 3]);
        let received_bytes = get_received_bytes(&fixture).await;
        assert_eq!(clone_path(&fixture.create_client(AUSTIN), "a", "b").await.byte_count, content.len() as u64);
        client.write_file(b"a", b"changed").await.unwrap();
        assert_eq!(fixture.measure_collected_mib(AUSTIN).await, [4; 3]);
        assert_eq!(get_received_bytes(&fixture).await, received_bytes);
        assert!(
            fixture.read_converged_files("").await == [("a".into(), "changed".into()), ("b".into(), content.into())]
        );
    });
}

#[test]
fn a_clone_gives_its_user_no_further_access() {
    for is_root_trusted in [true, false] {
        run_test(3, async |fixture| {
            let root = fixture.create_client(AUSTIN);
            let top = root.create_directories(b"a", 0o755).await.unwrap();
            let mut hidden = Vec::new();
            for (name, mode) in [("private", 0o700), ("unsearchable", 0o744)] {
                let directory = root.create_directory(top, name.as_bytes(), mode).await.unwrap().inode;
                hidden.push(root.create_file(directory, b"f", 0o644, b"secret").await.unwrap().inode);
            }
            root.create_file(top, b"secret", 0o600, b"secret").await.unwrap();
            let tool = root.create_file(top, b"tool", 0o6755, b"code").await.unwrap().inode;
            root.set_xattr(tool, b"security.capability", "1".into(), XattrMode::Create).await.unwrap();
            root.create_special_file(top, b"device", 0o666, FileKind::BlockDevice, 259).await.unwrap();

            let router = fixture.cluster.create_client_router(AUSTIN, is_root_trusted);
            let user = Client::new(router, AUSTIN, Credentials::new(5, 6, Vec::new()));
            let failures = clone_path(&user, "a", "b").await.failures;
            assert_eq!(
                Vec::from_iter(failures.into_iter().map(|(path, _)| path)),
                ["b/device", "b/private", "b/secret", "b/unsearchable"]
            );
            let directory = root.resolve_path(b"b").await.unwrap();
            assert_eq!(list_names(&root, directory).await, ["tool"]);
            let copy = root.lookup(directory, b"tool").await.unwrap();
            assert_eq!((copy.uid, copy.gid, copy.mode), (5, 6, 0o755));
            assert!(root.list_xattrs(copy.inode).await.unwrap().is_empty());
            assert_eq!(clone_path(&user, "a/tool", "a/copy").await.failures[0].1, "permission denied");
            for inode in hidden.into_iter().filter(|_| !is_root_trusted) {
                let reply = user.send_call(Call::ReadFiles { inodes: vec![inode] }).await;
                assert_eq!(reply, Ok(Reply::SourceFiles(vec![Err(NamespaceError::AccessDenied)])));
            }
        });
    }
}

#[test]
fn a_clone_overwrites_nothing_and_is_refused_inside_its_source() {
    run_test(4, async |fixture| {
        let client = fixture.create_client(AUSTIN);
        client.create_directories(b"a/d", 0o755).await.unwrap();
        for name in ["f", "g"] {
            client.write_file(name.as_bytes(), name.as_bytes()).await.unwrap();
        }
        assert_eq!(clone_path(&client, "f", "g").await.failures[0].1, "the name exists");
        assert_eq!(client.read_file(b"g").await.unwrap(), "g");
        let result = AdminClient::new(&client).clone_tree(Inode::ROOT, &split_path("a"), &split_path("a/d/copy")).await;
        assert_eq!(result.err(), Some(NamespaceError::MoveIntoDescendant.into()));
    });
}

#[test]
fn a_clone_reads_its_source_from_a_snapshot() {
    run_test(5, async |fixture| {
        let client = fixture.create_client(AUSTIN);
        client.create_directories(b"a/d", 0o755).await.unwrap();
        client.write_file(b"a/d/f", b"old").await.unwrap();
        AdminClient::new(&client).create_snapshot("first", None).await.unwrap();
        client.write_file(b"a/d/f", b"new").await.unwrap();
        assert_eq!(clone_path(&client, "a/.snapshot/first/d", "b").await.file_count, 1);
        assert_eq!(client.read_file(b"b/f").await.unwrap(), "old");
    });
}

#[test]
fn the_owner_restores_the_extended_attributes_of_a_read_only_file() {
    run_test(6, async |fixture| {
        let user =
            AdminClient::new(&fixture.create_client(AUSTIN).with_credentials(Credentials::new(5, 5, Vec::new())));
        let inode = user.create_file(Inode::ROOT, b"f", 0o644, b"text").await.unwrap().inode;
        let snapshot = user.create_snapshot("first", None).await.unwrap();
        let expected = describe_tree(&user, "f").await;
        user.set_xattr(inode, b"user.a", "1".into(), XattrMode::Create).await.unwrap();
        user.set_attributes(inode, AttributeChanges { mode: Some(0o444), ..Default::default() }).await.unwrap();
        assert_eq!(restore_path(&user, &snapshot, &split_path("f"), ExistingNames::Replace).await.failures, []);
        assert_eq!(describe_tree(&user, "f").await, expected);
    });
}

#[test]
fn a_clone_has_a_file_that_a_rename_replaces_at_any_step() {
    run_test(9, async |fixture| {
        let (client, saver) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        run_script(&fixture, &saver, "", "mkdir a; write a/f").await;
        for (source, suffix) in [("a", "/f"), ("a/f", "")] {
            for save_index in 0.. {
                let (target, mut step_count) = (format!("copy-{}-{save_index}", source.len()), 0);
                let mut clone = pin!(clone_path(&client, source, &target));
                let report = loop {
                    if let Poll::Ready(report) = poll_fn(|context| Poll::Ready(clone.as_mut().poll(context))).await {
                        break report;
                    }
                    fixture.cluster.simulation.sleep(Duration::from_millis(20)).await;
                    if step_count == save_index {
                        run_script(&fixture, &saver, "", "write new; mv new a/f").await;
                    }
                    step_count += 1;
                };
                assert_eq!((report.file_count, &report.failures[..]), (1, &[][..]), "{target}");
                client.read_file(format!("{target}{suffix}").as_bytes()).await.unwrap();
                if step_count <= save_index {
                    break;
                }
            }
        }
    });
}
