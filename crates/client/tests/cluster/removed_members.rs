//! Another site deletes the member of a union that a path walk, a working directory or a descriptor holds.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join, join_all};
use pandofs_client::{AccessMask, AttributeChanges, Client, Credentials, Inode, NamespaceError, Rename, XattrMode};
use pandofs_server::NodeOptions;
use pandofs_transport::SiteId;

use crate::cache::create_caching_client;
use crate::fixture::{AUSTIN, Fixture, MUNICH, list_names, rename_path, run_test_with_sites};

const SYDNEY: SiteId = SiteId(2);
/// Longer than it takes to purge a deleted directory.
const PURGE_TIME: Duration = Duration::from_secs(180);

/// Munich and Sydney create `t` concurrently, and only Sydney creates `t/a`. `test` gets Munich's member, which is the
/// handle in Austin, where `t/a/own` exists.
fn run_union_test(split_threshold: u64, test: impl AsyncFnOnce(&Fixture, Inode)) {
    let mut options = NodeOptions::default();
    options.namespace.split_threshold = split_threshold;
    run_union_test_with_options(options, test);
}

fn run_union_test_with_options(options: NodeOptions, test: impl AsyncFnOnce(&Fixture, Inode)) {
    run_test_with_sites(1, &["austin", "munich", "sydney"], options, async |fixture| {
        let (cluster, client) = (&fixture.cluster, fixture.create_client(AUSTIN));
        cluster.simulation.sleep(Duration::from_secs(1)).await;
        cluster.simulation.partition_sites(&[&[AUSTIN], &[MUNICH], &[SYDNEY]]);
        for path in ["t/a", "t/b", "t/c"] {
            fixture.create_client(SYDNEY).create_directories(path.as_bytes(), 0o777).await.unwrap();
        }
        let handle = fixture.create_client(MUNICH).create_directories(b"t", 0o777).await.unwrap();
        cluster.pull_operations(AUSTIN, &[MUNICH]).await;
        cluster.pull_operations(AUSTIN, &[SYDNEY]).await;
        client.write_file(b"t/a/own", b"").await.unwrap();
        assert_eq!(client.resolve_path(b"t").await, Ok(handle));
        test(&fixture, handle).await;
    });
}

async fn remove_handle(fixture: &Fixture) {
    fixture.create_client(MUNICH).remove_directory(Inode::ROOT, b"t").await.unwrap();
    fixture.cluster.pull_operations(AUSTIN, &[MUNICH]).await;
}

/// Uses each kind of call on `handle`, which must act on the directory `t`.
async fn assert_calls_succeed(client: &Client, handle: Inode) {
    let current = client.resolve_path(b"t").await.unwrap();
    assert_ne!(current, handle);
    let child = client.lookup(handle, b"a").await.unwrap().inode;
    let file = client.lookup(child, b"own").await.unwrap().inode;
    assert_eq!(client.lookup(handle, b"absent").await, Err(NamespaceError::NotFound.into()));
    let attributes = client.get_attributes(handle).await.unwrap();
    assert_eq!((attributes.get_inode_number(), attributes.link_count), (current.0, 5));
    assert_eq!(client.get_parent(handle).await, Ok(Inode::ROOT));
    client.check_access(handle, AccessMask::READ).await.unwrap();

    client.create_file(handle, b"file", 0o644, b"").await.unwrap();
    client.create_directory(handle, b"directory", 0o755).await.unwrap();
    client.create_link(file, handle, b"link").await.unwrap();
    for (source_parent, target_parent) in [(child, handle), (handle, handle), (handle, child)] {
        let name = Bytes::from_static(b"own");
        let (source_name, target_name) = (name.clone(), name);
        let rename = Rename {
            source_parent,
            source_name,
            target_parent,
            target_name,
            no_replace: false,
            expected_target: None,
            unchanged_target: None,
        };
        client.rename_entry(rename).await.unwrap();
    }
    for directory in [handle, current] {
        assert_eq!(list_names(client, directory).await, ["a", "b", "c", "directory", "file", "link"]);
    }
    client.remove_file(handle, b"file").await.unwrap();
    client.remove_file(handle, b"link").await.unwrap();
    client.remove_directory(handle, b"directory").await.unwrap();
    assert_eq!(list_names(client, current).await, ["a", "b", "c"]);

    client.set_attributes(handle, AttributeChanges::default()).await.unwrap();
    assert_eq!(client.list_xattrs(handle).await, Ok(Vec::new()));
}

#[test]
fn calls_on_a_deleted_member_act_on_the_remaining_ones() {
    for split_threshold in [2, 4, 4000] {
        run_union_test(split_threshold, async |fixture, handle| {
            let user = Credentials { uid: 1000, gid: 1000, ..Credentials::ROOT };
            let squashed = Client::new(fixture.cluster.create_client_router(AUSTIN, false), AUSTIN, user);
            let clients = [fixture.create_client(AUSTIN), create_caching_client(fixture)];
            for client in clients.iter().chain([&squashed]) {
                client.resolve_path(b"t/a/own").await.unwrap();
            }
            remove_handle(fixture).await;
            for is_purged in [false, true] {
                if is_purged {
                    fixture.cluster.simulation.heal_network();
                    fixture.cluster.simulation.sleep(PURGE_TIME).await;
                }
                squashed.lookup(handle, b"a").await.unwrap();
                for client in &clients {
                    assert_calls_succeed(client, handle).await;
                    let value = Bytes::from_static(b"value");
                    client.set_xattr(handle, b"user.name", value.clone(), XattrMode::Create).await.unwrap();
                    assert_eq!(client.get_xattr(handle, b"user.name").await, Ok(value));
                    client.remove_xattr(handle, b"user.name").await.unwrap();
                }
            }
        });
    }
}

#[test]
fn successor_outlasts_the_purge_of_its_member_and_a_restart_of_all_nodes() {
    let mut options = NodeOptions::default();
    options.consensus.checkpoint_log_bytes = 4096;
    run_union_test_with_options(options, async |fixture, handle| {
        let cluster = &fixture.cluster;
        remove_handle(fixture).await;
        cluster.simulation.heal_network();
        cluster.simulation.sleep(PURGE_TIME).await;
        cluster.list_nodes().into_iter().for_each(|node| cluster.restart_node(node));
        cluster.wait_for_leaders().await;
        assert_calls_succeed(&fixture.create_client(AUSTIN), handle).await;
    });
}

#[test]
fn member_that_is_deleted_after_a_separation_has_no_successor() {
    run_union_test(4000, async |fixture, handle| {
        let client = fixture.create_client(AUSTIN);
        rename_path(&fixture.create_client(MUNICH), "t", "u").await;
        fixture.cluster.pull_operations(AUSTIN, &[MUNICH]).await;
        client.remove_directory(Inode::ROOT, b"u").await.unwrap();
        assert_eq!(client.lookup(handle, b"a").await, Err(NamespaceError::NotFound.into()));
    });
}

#[test]
fn member_stays_deleted_when_its_union_is_deleted_and_created_again() {
    run_union_test(4000, async |fixture, handle| {
        let client = fixture.create_client(AUSTIN);
        remove_handle(fixture).await;
        client.remove_file(client.resolve_path(b"t/a").await.unwrap(), b"own").await.unwrap();
        for name in [b"a", b"b", b"c"] {
            client.remove_directory(handle, name).await.unwrap();
        }
        client.remove_directory(Inode::ROOT, b"t").await.unwrap();
        client.create_directories(b"t/a", 0o777).await.unwrap();
        assert_eq!(client.lookup(handle, b"a").await, Err(NamespaceError::NotFound.into()));
    });
}

#[test]
fn path_resolves_while_another_site_renames_the_member_that_it_passes() {
    run_union_test(4000, async |fixture, handle| {
        let (client, is_merged) = (fixture.create_client(AUSTIN), Cell::new(false));
        rename_path(&fixture.create_client(MUNICH), "t", "u").await;
        let resolve_repeatedly = async || {
            while !is_merged.get() {
                client.resolve_path(b"t/a/own").await.unwrap();
            }
        };
        let merge = async {
            fixture.cluster.simulation.heal_network();
            while client.resolve_path(b"u").await != Ok(handle) {}
            is_merged.set(true);
        };
        join(join_all([(); 8].map(|()| resolve_repeatedly())), merge).await;
    });
}
