//! Immutable clones in `/.tags`.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use pandofs_admin::{AdminClient, Tag, TagError};
use pandofs_client::{AttributeChanges, Client, Credentials, Error, Inode, NamespaceError, OpenOptions, XattrMode};
use pandofs_fsck::check_cluster;
use pandofs_protocol::{Call, Rename, TimeUpdate};

use crate::clones::{clone_path, describe_tree, split_path};
use crate::fallbacks::{read_tree, retire_munich, run_script};
use crate::fixture::{AUSTIN, Fixture, MUNICH, get_received_bytes, list_names, run_test};

fn create_user(root: &Client, uid: u32) -> AdminClient {
    AdminClient::new(&root.with_credentials(Credentials::new(uid, uid, Vec::new())))
}

async fn create_tag(client: &Client, name: &str, source: &str) -> Result<Tag, TagError> {
    AdminClient::new(client).create_tag(name, Inode::ROOT, &split_path(source)).await
}

/// Returns the user at Austin who owns the tree `a`.
async fn create_source(fixture: &Fixture) -> AdminClient {
    let user = create_user(&fixture.create_client(AUSTIN), 5);
    run_script(fixture, &user, "", "mkdir a/d/empty; write a/f; ln a/f a/d/link; write a/d/g; chmod a/d/g 400").await;
    user.set_xattr(user.resolve_path(b"a/f").await.unwrap(), b"user.a", "1".into(), XattrMode::Create).await.unwrap();
    run_script(fixture, &user, "", "chmod a/d 555").await;
    user
}

#[test]
fn a_tag_is_identical_at_all_sites_and_outlives_its_source() {
    run_test(1, async |fixture| {
        let (user, remote) = (create_source(&fixture).await, AdminClient::new(&fixture.create_client(MUNICH)));
        let changes = AttributeChanges { mode: Some(0o755), ..Default::default() };
        fixture.create_client(AUSTIN).set_attributes(Inode::ROOT, changes).await.unwrap();
        fixture.cluster.wait_for_replication().await;
        let (expected, received_bytes) = (describe_tree(&user, "a").await, get_received_bytes(&fixture).await);
        fixture.cluster.simulation.partition_sites(&[&[AUSTIN], &[MUNICH]]);
        let tag = create_tag(&user, "first", "a").await.unwrap();
        assert_eq!(tag.sites, [("austin".into(), true), ("munich".into(), false)]);
        assert_eq!((tag.owner_uid, &tag.record.as_ref().unwrap().source[..]), (5, "/a"));
        run_script(&fixture, &user, "", "truncate a/f").await;
        fixture.cluster.simulation.heal_network();
        fixture.cluster.wait_for_replication().await;
        run_script(&fixture, &user, "", "sleep 90").await;

        for client in [&user, &remote] {
            assert!(describe_tree(client, ".tags/first").await == expected);
            let verified = client.verify_tag("first").await.unwrap();
            assert!(verified.record == tag.record && verified.sites.iter().all(|(_, is_complete)| *is_complete));
            assert_eq!(client.list_tags().await.unwrap(), [verified]);
            assert_eq!(client.list_snapshots().await.unwrap(), []);
        }
        assert_eq!(get_received_bytes(&fixture).await, received_bytes);
        assert!(check_cluster(&fixture.cluster.administrator).await.is_clean());
    });
}

#[test]
fn nobody_changes_a_tag_but_its_clone_is_writable() {
    run_test(2, async |fixture| {
        let owner = create_source(&fixture).await;
        create_tag(&owner, "first", "a").await.unwrap();
        fixture.cluster.wait_for_replication().await;
        for client in [&*owner, &fixture.create_client(MUNICH)] {
            let resolve_path = async |path: &str| client.resolve_path(path.as_bytes()).await.unwrap();
            let (tags, top) = (resolve_path(".tags").await, resolve_path(".tags/first").await);
            let (file, root) = (resolve_path(".tags/first/f").await, Inode::ROOT);
            let rename = async |source: (Inode, &str), target: (Inode, &str)| {
                let rename = Rename::new((source.0, source.1.as_bytes()), (target.0, target.1.as_bytes()));
                client.send_call(Call::Rename(rename)).await.err()
            };
            client.write_file(b"other", b"other").await.unwrap();
            let mut errors = vec![
                client.open_file(file, OpenOptions::WRITE).await.err(),
                client.write_file(b".tags/first/f", b"").await.err(),
                client.write_file(b".tags/first/new", b"").await.err(),
                client.create_directory(tags, b"new", 0o755).await.err(),
                client.remove_file(top, b"f").await.err(),
                client.create_link(file, root, b"link").await.err(),
                rename((top, "f"), (root, "f")).await,
                rename((root, "other"), (top, "f")).await,
                rename((tags, "first"), (tags, "second")).await,
                rename((root, ".tags"), (root, "tags")).await,
            ];
            for inode in [file, top, tags] {
                let none = AttributeChanges::default();
                let touch = AttributeChanges { mtime: Some(TimeUpdate::Now), ..none };
                for changes in [AttributeChanges { mode: Some(0o777), ..none }, touch] {
                    errors.push(client.set_attributes(inode, changes).await.err());
                }
                errors.push(client.set_xattr(inode, b"user.b", "1".into(), XattrMode::Create).await.err());
            }
            assert_eq!(errors, [Some(Error::from(NamespaceError::Immutable)); 19]);
            client.remove_file(root, b"other").await.unwrap();
        }
        owner.verify_tag("first").await.unwrap();

        assert_eq!(clone_path(&owner, ".tags/first", "b").await.failures, []);
        assert!(describe_tree(&owner, "b").await == describe_tree(&owner, "a").await);
        run_script(&fixture, &owner, "", "write b/f; write b/new; chmod b/d 755; rm b/d/g").await;
    });
}

#[test]
fn concurrent_tags_of_one_name_stay_apart() {
    run_test(3, async |fixture| {
        let clients = [AUSTIN, MUNICH].map(|site| AdminClient::new(&fixture.create_client(site)));
        run_script(&fixture, &clients[0], "", "mkdir a; write a/f; mkdir b; write b/g").await;
        fixture.cluster.wait_for_replication().await;
        fixture.cluster.simulation.partition_sites(&[&[AUSTIN], &[MUNICH]]);
        for (client, source) in clients.iter().zip(["a", "b"]) {
            create_tag(client, "first", source).await.unwrap();
        }
        fixture.cluster.simulation.heal_network();
        fixture.cluster.wait_for_replication().await;

        let names = Vec::from_iter(clients[0].list_tags().await.unwrap().into_iter().map(|tag| tag.name));
        assert!(names.len() == 2 && names[0] == "first" && names[1].starts_with("first.conflict-"), "{names:?}");
        for name in &names {
            let records = [clients[0].verify_tag(name).await, clients[1].verify_tag(name).await];
            assert_eq!(records[0].as_ref().unwrap().record, records[1].as_ref().unwrap().record);
        }
        for name in names.iter().rev() {
            clients[1].delete_tag(name).await.unwrap();
        }
        fixture.cluster.wait_for_replication().await;
        assert_eq!(Vec::from_iter(read_tree(&clients[0]).await.into_keys()), ["a/f", "b/g"]);
        assert!(check_cluster(&fixture.cluster.administrator).await.is_clean());
    });
}

#[test]
fn only_its_creator_and_root_delete_a_tag() {
    run_test(4, async |fixture| {
        let (owner, root) = (create_source(&fixture).await, AdminClient::new(&fixture.create_client(AUSTIN)));
        for (client, name) in [(&owner, "first"), (&owner, "second"), (&root, "third")] {
            create_tag(client, name, "a").await.unwrap();
        }
        assert_eq!(create_user(&root, 6).delete_tag("first").await, Err(TagError::NotOwner("first".into())));
        // The user owns the files of this tag.
        assert_eq!(owner.delete_tag("third").await, Err(TagError::NotOwner("third".into())));
        for (client, name) in [(&owner, "first"), (&root, "second"), (&root, "third")] {
            client.delete_tag(name).await.unwrap();
        }
        assert_eq!(owner.delete_tag("first").await, Err(TagError::UnknownName("first".into())));
        assert!(list_names(&root, root.resolve_path(b".tags").await.unwrap()).await.is_empty());
    });
}

#[test]
fn a_refused_tag_leaves_nothing_behind() {
    run_test(5, async |fixture| {
        let (owner, root) = (create_source(&fixture).await, fixture.create_client(AUSTIN));
        root.write_file(b".tags", b"ctags").await.unwrap();
        assert_eq!(create_tag(&owner, "first", "a").await, Err(TagError::DirectoryNameTaken));
        root.remove_file(Inode::ROOT, b".tags").await.unwrap();
        let expected = TagError::File { path: "/a/d/g".into(), cause: "permission denied".into() };
        assert_eq!(create_tag(&create_user(&root, 6), "first", "a").await, Err(expected));
        assert_eq!(create_tag(&owner, "first", "a/f").await, Err(TagError::NotDirectory));
        assert_eq!(create_tag(&owner, ".first", "a").await, Err(TagError::InvalidName(".first".into())));
        assert!(list_names(&root, root.resolve_path(b".tags").await.unwrap()).await.is_empty());
        assert_eq!(owner.list_snapshots().await.unwrap(), []);
        create_tag(&owner, "first", "a").await.unwrap();
        assert_eq!(create_tag(&owner, "first", "a/d").await, Err(TagError::DuplicateName("first".into())));
    });
}

#[test]
fn a_tag_that_has_lost_data_with_its_site_fails_its_verification() {
    run_test(6, async |fixture| {
        let [reader, writer] = [AUSTIN, MUNICH].map(|site| AdminClient::new(&fixture.create_client(site)));
        run_script(&fixture, &writer, "", "mkdir a; write a/f").await;
        create_tag(&writer, "first", "a").await.unwrap();
        fixture.cluster.wait_for_replication().await;
        fixture.cluster.simulation.drop_wan_file_data();
        run_script(&fixture, &writer, "", "write a/f").await;
        writer.delete_tag("first").await.unwrap();
        create_tag(&writer, "first", "a").await.unwrap();
        run_script(&fixture, &writer, "", "sleep 5").await;
        assert_eq!(reader.verify_tag("first").await.unwrap().sites[0], ("austin".into(), false));

        retire_munich(&fixture).await;
        assert_eq!(reader.read_file(b".tags/first/f").await.unwrap(), "");
        assert!(matches!(reader.verify_tag("first").await, Err(TagError::Changed { .. })));
        assert_eq!(reader.list_tags().await.unwrap()[0].sites, [("austin".into(), false)]);
        for (source, target) in [(".tags/first", "b"), (".tags/first/f", "g")] {
            assert!(clone_path(&reader, source, target).await.failures[0].1.contains("has lost data"));
        }
    });
}

#[test]
fn another_site_deletes_an_unfinished_tag_only_after_the_retirement_of_its_creator() {
    run_test(9, async |fixture| {
        let [austin, munich] = [AUSTIN, MUNICH].map(|site| AdminClient::new(&fixture.create_client(site)));
        run_script(&fixture, &munich, "", "mkdir a/d/e/f").await;
        let mut creation = pin!(create_tag(&munich, "first", "a"));
        let name = loop {
            assert!(poll_fn(|context| Poll::Ready(creation.as_mut().poll(context))).await.is_pending());
            fixture.cluster.simulation.sleep(Duration::from_secs(1)).await;
            if let Some(tag) = austin.list_tags().await.unwrap().pop() {
                break tag.name;
            }
        };
        let expected = TagError::ForeignCreation { name: name.clone(), site: "munich".into() };
        assert_eq!(austin.delete_tag(&name).await, Err(expected));
        retire_munich(&fixture).await;
        austin.delete_tag(&name).await.unwrap();
        assert_eq!(austin.list_tags().await.unwrap(), []);
    });
}
