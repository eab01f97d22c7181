//! Single situations in which a restoration replaces files.

use pandofs_admin::{AdminClient, ChangeKind, ExistingNames};
use pandofs_client::{AttributeChanges, Credentials, Inode};
use pandofs_protocol::{FilesetId, PolicySetting};

use crate::clones::{clone_path, describe_tree, restore_path, split_path};
use crate::fallbacks::{read_tree, retire_munich, run_script};
use crate::fixture::{AUSTIN, MUNICH, run_test};

#[test]
fn a_quota_counts_only_the_growth_of_a_restoration() {
    run_test(1, async |fixture| {
        let client = AdminClient::new(&fixture.create_client(AUSTIN));
        let fileset = FilesetId(client.create_fileset(Inode::ROOT, b"p", 0o755).await.unwrap().inode);
        run_script(&fixture, &client, "p", "mkdir a/deleted; mkdir z/z").await;
        let write_files = async |files: &[(&str, usize)]| {
            for (name, size) in files {
                client.write_file(format!("p/{name}").as_bytes(), &vec![1; *size]).await.unwrap();
            }
        };
        write_files(&[("a/deleted/f", 100), ("grown", 10), ("shrunk", 200), ("z/z/grown", 10)]).await;
        let (snapshot, expected) =
            (client.create_snapshot("first", None).await.unwrap(), describe_tree(&client, "p").await);
        client.remove_file(client.resolve_path(b"p/a/deleted").await.unwrap(), b"f").await.unwrap();
        client.remove_directory(client.resolve_path(b"p/a").await.unwrap(), b"deleted").await.unwrap();
        write_files(&[("z/z/other", 150), ("grown", 20), ("shrunk", 10), ("z/z/grown", 140)]).await;
        let settings =
            vec![PolicySetting::ByteQuota { uid: None, limit: 320 }, PolicySetting::FileQuota { uid: None, limit: 4 }];
        client.set_policy(fileset, settings, None).await.unwrap();
        let report = restore_path(&client, &snapshot, &split_path("p"), ExistingNames::ReplaceOrDelete).await;
        assert_eq!((report.file_count, report.deleted_count, &report.failures[..]), (4, 1, &[][..]));
        assert_eq!(describe_tree(&client, "p").await, expected);
    });
}

#[test]
fn a_file_with_several_links_needs_no_room_for_both_versions() {
    run_test(1, async |fixture| {
        let client = AdminClient::new(&fixture.create_client(AUSTIN));
        let fileset = FilesetId(client.create_fileset(Inode::ROOT, b"p", 0o755).await.unwrap().inode);
        client.write_file(b"p/f", &[1; 100]).await.unwrap();
        run_script(&fixture, &client, "p", "mkdir a; ln f a/g").await;
        let (snapshot, expected) =
            (client.create_snapshot("first", None).await.unwrap(), describe_tree(&client, "p").await);
        client.write_file(b"p/f", &[2; 90]).await.unwrap();
        run_script(&fixture, &client, "p", "ln f other").await;
        let settings =
            vec![PolicySetting::ByteQuota { uid: None, limit: 100 }, PolicySetting::FileQuota { uid: None, limit: 1 }];
        client.set_policy(fileset, settings, None).await.unwrap();
        let restore = async |existing_names| restore_path(&client, &snapshot, &split_path("p"), existing_names).await;
        assert_eq!(restore(ExistingNames::Replace).await.failures.len(), 2);
        assert_eq!(restore(ExistingNames::ReplaceOrDelete).await.failures, []);
        assert_eq!(describe_tree(&client, "p").await, expected);
    });
}

#[test]
fn a_replaced_file_returns_if_the_data_of_its_restoration_is_lost() {
    run_test(2, async |fixture| {
        let [reader, writer] = [AUSTIN, MUNICH].map(|site| AdminClient::new(&fixture.create_client(site)));
        run_script(&fixture, &writer, "", "write f").await;
        fixture.cluster.wait_for_replication().await;
        let expected = reader.read_file(b"f").await.unwrap();
        fixture.cluster.simulation.drop_wan_file_data();
        run_script(&fixture, &writer, "", "write g").await;
        let snapshot = writer.create_snapshot("first", None).await.unwrap();
        let source = writer.find_snapshot_source(&snapshot, &split_path("g")).await.unwrap().unwrap();
        let target = writer.find_copy_target(&split_path("f")).await.unwrap().unwrap();
        assert_eq!(writer.copy_tree(source, target, ExistingNames::Replace).await.unwrap().file_count, 1);
        run_script(&fixture, &writer, "", "sleep 5").await;
        retire_munich(&fixture).await;
        assert!(read_tree(&reader).await["f"] == expected);
    });
}

#[test]
fn a_write_at_another_site_survives_the_replacement_of_its_file() {
    run_test(3, async |fixture| {
        let [austin, munich] = [AUSTIN, MUNICH].map(|site| AdminClient::new(&fixture.create_client(site)));
        austin.write_file(b"f", b"first").await.unwrap();
        let snapshot = austin.create_snapshot("first", None).await.unwrap();
        austin.write_file(b"f", b"second").await.unwrap();
        fixture.cluster.wait_for_replication().await;
        fixture.cluster.simulation.partition_sites(&[&[AUSTIN], &[MUNICH]]);
        munich.write_file(b"f", b"third").await.unwrap();
        assert_eq!(restore_path(&austin, &snapshot, &split_path("f"), ExistingNames::Replace).await.failures, []);
        fixture.cluster.simulation.heal_network();
        let mut contents =
            Vec::from_iter(fixture.read_converged_files("").await.into_iter().map(|(_, content)| content));
        contents.sort();
        assert_eq!(contents, ["first", "third"]);
    });
}

#[test]
fn a_copy_from_a_snapshot_is_protected_as_by_the_former_ancestors() {
    run_test(4, async |fixture| {
        let root = AdminClient::new(&fixture.create_client(AUSTIN));
        run_script(&fixture, &root, "", "mkdir private/a; mkdir public/b; chmod private 700").await;
        root.create_snapshot("first", None).await.unwrap();
        run_script(&fixture, &root, "", "mv private/a a; mv public/b b").await;
        for (source, target, expected_mode) in [("a/.snapshot/first", "c", 0o700), ("b/.snapshot/first", "d", 0o755)] {
            let report = clone_path(&root, source, target).await;
            let mode = root.lookup(Inode::ROOT, target.as_bytes()).await.unwrap().mode;
            assert_eq!((mode, report.restricted_paths.len()), (expected_mode, usize::from(expected_mode == 0o700)));
        }
    });
}

#[test]
fn a_directory_that_another_user_has_prepared_is_narrowed_at_every_level() {
    run_test(5, async |fixture| {
        let root = AdminClient::new(&fixture.create_client(AUSTIN));
        let [owner, other] = [1, 2].map(|uid| root.with_credentials(Credentials::new(uid, uid, Vec::new())));
        root.set_attributes(Inode::ROOT, AttributeChanges { mode: Some(0o777), ..Default::default() }).await.unwrap();
        run_script(&fixture, &owner, "", "mkdir a/b; write a/b/f; chmod a 700").await;
        let snapshot = root.create_snapshot("first", None).await.unwrap();
        run_script(&fixture, &owner, "", "mv a moved").await;
        let open_directory = other.create_directories(b"a/b", 0o755).await.unwrap();
        let report = restore_path(&root, &snapshot, &split_path("a"), ExistingNames::Replace).await;
        assert_eq!((report.file_count, &report.failures[..]), (1, &[][..]));
        assert!(other.lookup(open_directory, b"f").await.is_err() && owner.read_file(b"a/b/f").await.is_ok());
    });
}

#[test]
fn a_narrowing_restricts_only_the_existing_subdirectories_that_get_files() {
    run_test(7, async |fixture| {
        let root = AdminClient::new(&fixture.create_client(AUSTIN));
        let script = "mkdir a/b/changed; mkdir a/b/deleted; mkdir a/c/changed; write a/b/changed/f; write a/c/changed/f; write a/c/g";
        run_script(&fixture, &root, "", &format!("{script}; chmod a 700")).await;
        let snapshot = root.create_snapshot("first", None).await.unwrap();
        run_script(&fixture, &root, "", "mv a/b/deleted moved; rm a/b/changed/f; write a/c/changed/f; chmod a 755")
            .await;
        let report = restore_path(&root, &snapshot, &split_path("a"), ExistingNames::Replace).await;
        assert_eq!(report.failures, []);
        assert_eq!(report.restricted_paths, ["a/b", "a/b/changed", "a/c/changed"]);
    });
}

#[test]
fn a_subdirectory_that_was_public_since_the_snapshot_is_restricted() {
    let scripts = [
        ["chmod a 755", "a/b", "chmod a 700"],
        ["mv a/b public", "public", "mv public a/b"],
        ["mkdir public", "public", "mv public a/b"],
    ];
    for (path, expected) in [("a", "a/b"), ("a/b", "b"), ("a/b/f", "f")] {
        for [opening_script, open_path, closing_script] in scripts {
            run_test(7, async |fixture| {
                let root = AdminClient::new(&fixture.create_client(AUSTIN));
                let other = root.with_credentials(Credentials::new(2, 2, Vec::new()));
                run_script(&fixture, &root, "", "mkdir old/b; mkdir old/c; write old/b/f; chmod old 700; mv old a")
                    .await;
                let snapshot = root.create_snapshot("first", None).await.unwrap();
                let restore = async || restore_path(&root, &snapshot, &split_path(path), ExistingNames::Replace).await;
                run_script(&fixture, &root, "", "rm a/b/f").await;
                assert_eq!(restore().await.restricted_paths, [""; 0]);
                run_script(&fixture, &root, "", &format!("rm a/b/f; {opening_script}")).await;
                let open_directory = other.resolve_path(open_path.as_bytes()).await.unwrap();
                run_script(&fixture, &root, "", closing_script).await;
                for _ in 0..2 {
                    assert_eq!(restore().await.restricted_paths, [expected], "{opening_script}");
                    assert!(other.lookup(open_directory, b"f").await.ok().is_none_or(|file| file.mode == 0o600));
                }
            });
        }
    }
}

#[test]
fn a_subdirectory_is_restricted_only_if_its_parent_has_admitted_further_users() {
    let cases = [
        ("chmod a 750", false),
        ("chmod a 770; chmod a 550", false),
        ("chmod a 755; chmod a 750; chmod a 750", true),
        ("chown a 2; chown a 1", true),
        ("chgrp a 2; chgrp a 1", true),
        ("mv a old; mkdir a/b; chmod a 700", true),
    ];
    for ((script, is_restricted), is_restored) in cases.into_iter().flat_map(|case| [(case, false), (case, true)]) {
        run_test(7, async |fixture| {
            let [austin, munich] = [AUSTIN, MUNICH].map(|site| AdminClient::new(&fixture.create_client(site)));
            run_script(&fixture, &austin, "", "mkdir a/b; write a/b/f; chown a 1; chgrp a 1; chmod a 750").await;
            austin.create_snapshot("first", None).await.unwrap();
            fixture.cluster.wait_for_replication().await;
            let restore = async |client: &AdminClient| {
                let snapshot = client.list_snapshots().await.unwrap().remove(0);
                restore_path(client, &snapshot, &split_path("a"), ExistingNames::Replace).await.restricted_paths
            };
            // The other site merges all changes in one cut.
            fixture.cluster.simulation.partition_sites(&[&[AUSTIN], &[MUNICH]]);
            if is_restored {
                run_script(&fixture, &austin, "", "mv a moved").await;
                assert_eq!(restore(&austin).await, [""; 0]);
            }
            run_script(&fixture, &austin, "", &format!("rm a/b/f; {script}")).await;
            fixture.cluster.simulation.heal_network();
            fixture.cluster.wait_for_replication().await;
            fixture.cluster.simulation.partition_sites(&[&[AUSTIN], &[MUNICH]]);
            for client in [&austin, &munich] {
                assert_eq!(restore(client).await, Vec::from_iter(is_restricted.then_some("a/b")), "{script}");
            }
        });
    }
}

#[test]
fn only_a_restoration_in_place_reverts_a_later_chmod() {
    run_test(8, async |fixture| {
        let root = AdminClient::new(&fixture.create_client(AUSTIN));
        run_script(&fixture, &root, "", "mkdir a/b; write a/b/f; write a/g; write a/h").await;
        let snapshot = root.create_snapshot("first", None).await.unwrap();
        run_script(&fixture, &root, "", "chmod a/b 700; chmod a/g 600").await;
        assert_eq!(clone_path(&root, "a/.snapshot/first", "copy").await.restricted_paths, ["copy/b", "copy/g"]);
        assert_eq!(clone_path(&root, "a/.snapshot/first/g", "file").await.restricted_paths, ["file"]);
        restore_path(&root, &snapshot, &split_path("a"), ExistingNames::Replace).await;
        for (parent, expected_mode) in [("copy", 0o600), ("a", 0o644)] {
            let parent = root.resolve_path(parent.as_bytes()).await.unwrap();
            assert_eq!(root.lookup(parent, b"g").await.unwrap().mode, expected_mode);
        }
    });
}

#[test]
fn a_restoration_adds_no_link_to_a_file_that_has_left_its_target() {
    run_test(9, async |fixture| {
        let root = AdminClient::new(&fixture.create_client(AUSTIN));
        run_script(&fixture, &root, "", "mkdir a; write a/f; ln a/f a/g").await;
        let snapshot = root.create_snapshot("first", None).await.unwrap();
        run_script(&fixture, &root, "", "mv a/g moved").await;
        restore_path(&root, &snapshot, &split_path("a"), ExistingNames::Replace).await;
        assert_eq!(root.lookup(Inode::ROOT, b"moved").await.unwrap().link_count, 1);
        assert_eq!(root.resolve_path(b"a/f").await.unwrap(), root.resolve_path(b"a/g").await.unwrap());
    });
}

#[test]
fn a_diff_lists_a_replaced_file_only_if_its_hard_links_differ() {
    run_test(6, async |fixture| {
        let (root, top) = (AdminClient::new(&fixture.create_client(AUSTIN)), split_path("a"));
        run_script(&fixture, &root, "", "mkdir a; write a/f; ln a/f a/g").await;
        let snapshot = root.create_snapshot("first", None).await.unwrap();
        let list_changes = async || {
            let tops = (root.find_tree_file(Some(&snapshot), &top).await, root.find_tree_file(None, &top).await);
            let diff = root.diff_trees(tops.0.unwrap(), tops.1.unwrap()).await.unwrap();
            Vec::from_iter(diff.changes.iter().map(|change| (diff.format_path(change.path), change.kind)))
        };
        clone_path(&root, "a/g", "copy").await;
        run_script(&fixture, &root, "", "mv copy a/g").await;
        assert_eq!(list_changes().await, [("g".into(), ChangeKind::Modified)]);
        run_script(&fixture, &root, "", "rm a/f; rm a/g").await;
        restore_path(&root, &snapshot, &top, ExistingNames::Replace).await;
        assert_eq!(list_changes().await, []);
    });
}
