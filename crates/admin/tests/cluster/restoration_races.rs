//! Calls that race the restoration of a lost file in a new inode.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::Poll;

use futures_util::future::join;
use pandofs_admin::LostFile;
use pandofs_client::{AttributeChanges, Client, Credentials, Inode, NamespaceError, OpenOptions, XattrMode};
use pandofs_fsck::check_cluster;
use pandofs_protocol::{Call, NewContent, Ownership, Restore};
use pandofs_transport::SiteId;

use crate::fallbacks::{generate_content, read_tree, retire_munich, retire_with_reports, run_script};
use crate::fixture::{AUSTIN, Fixture, MUNICH, open_path, run_test, run_test_with_sites};

/// Munich replaces `f`, of mode 640, by a file of mode 644 whose data does not arrive. Returns a client at Austin.
async fn lose_replacement(fixture: &Fixture) -> Client {
    let writer = fixture.create_client(MUNICH);
    writer.create_file(Inode::ROOT, b"f", 0o640, &generate_content("old")).await.unwrap();
    fixture.cluster.wait_for_replication().await;
    fixture.cluster.simulation.drop_wan_file_data();
    run_script(fixture, &writer, "", "mkdir d; write tmp; mv tmp f; sleep 5").await;
    fixture.create_client(AUSTIN)
}

/// The retirement makes no progress while it is not polled.
async fn poll_until_report(mut retirement: Pin<&mut impl Future>, reports: &RefCell<Vec<LostFile>>) {
    poll_fn(|context| {
        assert!(retirement.as_mut().poll(context).is_pending());
        if reports.borrow().is_empty() { Poll::Pending } else { Poll::Ready(()) }
    })
    .await
}

#[test]
fn a_change_between_the_report_and_the_restoration_of_a_file_is_kept() {
    // The script, the resulting paths, and their owner, group and mode.
    for (script, expected_paths, expected_ownership) in [
        ("mv f d/f", &["d/f"][..], (0, 0, 0o640)),
        ("ln f g", &["f", "g"], (0, 0, 0o640)),
        ("chmod f 600", &["f"], (0, 0, 0o600)),
        ("chmod f 744", &["f"], (0, 0, 0o740)),
        ("chgrp f 77", &["f"], (0, 77, 0o640)),
        ("chown f 77", &["f"], (77, 0, 0o640)),
        ("rm f", &["lost+found-munich/f"], (0, 0, 0o640)),
        ("write f", &["lost+found-munich/f"], (0, 0, 0o640)),
    ] {
        run_test(7, async |fixture| {
            let (user, reports) = (lose_replacement(&fixture).await, RefCell::default());
            let mut retirement = pin!(retire_with_reports(&fixture, &reports));
            poll_until_report(retirement.as_mut(), &reports).await;
            run_script(&fixture, &user, "", script).await;
            retirement.await;

            let mut files = read_tree(&user).await;
            assert!(script != "write f" || files.remove("f").unwrap() != generate_content("old"));
            assert_eq!(Vec::from_iter(files.keys()), expected_paths, "{script}");
            for (path, content) in files {
                let file = user.get_attributes(user.resolve_path(path.as_bytes()).await.unwrap()).await.unwrap();
                assert_eq!((file.uid, file.gid, file.mode), expected_ownership, "{script}");
                assert!(
                    content == generate_content("old") && file.link_count as usize == expected_paths.len(),
                    "{script}"
                );
            }
        });
    }
}

#[test]
fn an_unsaved_rewrite_between_the_report_and_the_restoration_of_a_file_is_kept() {
    run_test(7, async |fixture| {
        let (user, reports) = (lose_replacement(&fixture).await, RefCell::default());
        let mut retirement = pin!(retire_with_reports(&fixture, &reports));
        poll_until_report(retirement.as_mut(), &reports).await;
        let file = open_path(&user, "f", OpenOptions::WRITE).await;
        file.set_size(0).await.unwrap();
        file.write_at(0, b"new").await.unwrap();
        retirement.await;
        file.close().await.unwrap();
        let expected = [("f".into(), "new".into()), ("lost+found-munich/f".into(), generate_content("old"))];
        assert_eq!(read_tree(&user).await, expected.into());
    });
}

#[test]
fn a_write_that_waits_for_lost_data_does_not_block_the_restoration() {
    run_test(7, async |fixture| {
        let [user, writer] = [AUSTIN, MUNICH].map(|site| fixture.create_client(site));
        writer.write_file(b"f", &generate_content("old")).await.unwrap();
        fixture.cluster.wait_for_replication().await;
        fixture.cluster.simulation.drop_wan_file_data();
        run_script(&fixture, &writer, "", "write f; sleep 5").await;
        let file = open_path(&user, "f", OpenOptions::WRITE).await;
        let (result, lost_files) = join(file.append(b"new"), retire_munich(&fixture)).await;
        file.close().await.unwrap();
        let suffix = if result.is_ok() { &b"new"[..] } else { &[] };
        assert!(
            lost_files.len() == 1 && user.read_file(b"f").await.unwrap() == [&generate_content("old"), suffix].concat()
        );
    });
}

#[test]
fn a_change_of_access_at_another_survivor_that_races_the_restoration_is_kept() {
    const HAIFA: SiteId = SiteId(2);
    // The script, the owner of the restored content, and the resulting owner, group and mode.
    for (script, uid, expected_ownership) in [
        ("sleep 0", 0, (0, 0, 0o640)),
        ("chmod f 600", 0, (0, 0, 0o600)),
        ("chmod f 666", 0, (0, 0, 0o640)),
        ("chgrp f 77", 0, (0, 77, 0o640)),
        ("chown f 77", 0, (77, 0, 0o640)),
        ("chgrp f 77", 5, (5, 0, 0o640)),
    ] {
        run_test_with_sites(7, &["austin", "munich", "haifa"], Default::default(), async |fixture| {
            let clients = [AUSTIN, MUNICH, HAIFA].map(|site| fixture.create_client(site));
            run_script(&fixture, &clients[1], "", "write f; chmod f 755").await;
            fixture.cluster.wait_for_replication().await;
            fixture.cluster.simulation.partition_sites(&[&[AUSTIN], &[MUNICH], &[HAIFA]]);
            run_script(&fixture, &clients[2], "", script).await;
            let file = clients[0].lookup(Inode::ROOT, b"f").await.unwrap();
            let new_ownership = Some(Ownership { uid, gid: 0, mode: 0o640 });
            let restore = Restore { expected: file.into(), content: NewContent::EMPTY, new_ownership };
            clients[0].send_call(Call::Restore(restore)).await.unwrap();
            fixture.cluster.simulation.heal_network();
            fixture.cluster.wait_for_replication().await;

            for client in &clients {
                let restored = client.lookup(Inode::ROOT, b"f").await.unwrap();
                assert_eq!((restored.uid, restored.gid, restored.mode), expected_ownership, "{script}");
                assert_eq!(read_tree(client).await.len(), 1, "{script}");
                assert!(script != "sleep 0" || client.list_conflicts(Inode::ROOT).await.unwrap().is_empty());
            }
            assert!(check_cluster(&fixture.cluster.administrator).await.is_clean());
        });
    }
}

#[test]
fn a_call_that_has_resolved_the_old_inode_is_refused_as_stale() {
    run_test(7, async |fixture| {
        let user = lose_replacement(&fixture).await;
        let (inode, _handle) = (user.resolve_path(b"f").await.unwrap(), open_path(&user, "f", OpenOptions::READ).await);
        retire_munich(&fixture).await;
        let (user, expected) = (fixture.create_client(AUSTIN), Some(NamespaceError::StaleInode.into()));
        assert_eq!(user.get_attributes(inode).await.unwrap().link_count, 0);
        let changes = AttributeChanges { mode: Some(0o600), ..Default::default() };
        assert_eq!(user.set_attributes(inode, changes).await.err(), expected);
        assert_eq!(user.set_xattr(inode, b"user.a", "1".into(), XattrMode::Create).await.err(), expected);
        assert_eq!(user.create_link(inode, Inode::ROOT, b"g").await.err(), expected);
        assert_eq!(user.open_file(inode, OpenOptions::WRITE).await.err(), expected);
    });
}

#[test]
fn a_new_inode_takes_over_hundreds_of_links() {
    run_test(7, async |fixture| {
        let user = lose_replacement(&fixture).await;
        for index in 0..200 {
            run_script(&fixture, &user, "", &format!("mkdir {0}; ln f {0}/{index}", index % 20)).await;
        }
        retire_munich(&fixture).await;
        let file = user.lookup(Inode::ROOT, b"f").await.unwrap();
        assert_eq!((file.mode, file.link_count), (0o640, 201));
        assert!(read_tree(&user).await.values().all(|content| *content == generate_content("old")));
    });
}

#[test]
fn only_root_restores_a_file_and_only_in_the_expected_state() {
    run_test(7, async |fixture| {
        let root = fixture.create_client(AUSTIN);
        let file = root.create_file(Inode::ROOT, b"f", 0o666, b"content").await.unwrap();
        let call = Call::Restore(Restore { expected: file.into(), content: NewContent::EMPTY, new_ownership: None });
        let user = root.with_credentials(Credentials::new(1, 1, Vec::new()));
        let squashed = Client::new(fixture.cluster.create_client_router(AUSTIN, false), AUSTIN, Credentials::ROOT);
        for client in [user, squashed] {
            assert_eq!(client.send_call(call.clone()).await, Err(NamespaceError::NotPermitted.into()));
        }
        run_script(&fixture, &root, "", "chmod f 600").await;
        assert_eq!(root.send_call(call).await, Err(NamespaceError::FileChanged.into()));
        assert_eq!(root.read_file(b"f").await.unwrap(), "content");
    });
}
