//! A revival needs only the access of its handle, and changes nobody's access.

use std::time::Duration;

use pandofs_client::{AttributeChanges, Client, Credentials, Inode, OpenOptions, XattrMode};

use crate::fixture::{AUSTIN, MUNICH, list_names, open_path, rename_path, run_test};
use crate::revival::append_and_sync;

async fn set_owner(client: &Client, inode: Inode, id: u32) {
    let changes = AttributeChanges { uid: Some(id), gid: Some(id), ..AttributeChanges::default() };
    client.set_attributes(inode, changes).await.unwrap();
}

#[test]
fn a_writer_without_other_permissions_restores_the_last_path_with_its_attributes() {
    for (delay_seconds, is_root_trusted) in [(0, true), (0, false), (200, true), (200, false)] {
        run_test(1, async |fixture| {
            let (root, remote) = (fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
            let inode = root.create_file(Inode::ROOT, b"log", 0o622, b"0").await.unwrap().inode;
            let router = fixture.cluster.create_client_router(AUSTIN, is_root_trusted);
            let writer = Client::new(router, AUSTIN, Credentials::new(9, 9, Vec::new()));
            let file = open_path(&writer, "log", OpenOptions::WRITE).await;
            fixture.sleep(Duration::from_secs(10)).await;

            let outer = remote.create_directory(Inode::ROOT, b"outer", 0o700).await.unwrap().inode;
            let inner = remote.create_directory(outer, b"inner", 0o750).await.unwrap().inode;
            set_owner(&remote, inner, 2).await;
            set_owner(&remote, inode, 3).await;
            remote.set_xattr(inode, b"user.tag", "value".into(), XattrMode::Create).await.unwrap();
            rename_path(&remote, "log", "outer/inner/moved").await;
            remote.remove_file(inner, b"moved").await.unwrap();
            remote.remove_directory(outer, b"inner").await.unwrap();
            remote.remove_directory(Inode::ROOT, b"outer").await.unwrap();
            remote.create_directory(Inode::ROOT, b"outer", 0o777).await.unwrap();
            fixture.cluster.wait_for_replication().await;
            fixture.sleep(Duration::from_secs(delay_seconds)).await;
            append_and_sync(&file, "1").await;

            fixture.cluster.wait_for_replication().await;
            let [_, name] = &list_names(&remote, Inode::ROOT).await[..] else { panic!("expected two directories") };
            assert!(name.starts_with("outer.conflict-austin-"), "{name}");
            assert_eq!(fixture.read_converged_files(&format!("{name}/inner")).await, [("moved".into(), "01".into())]);
            let mut inode = Inode::ROOT;
            for (name, id, mode) in [(name.as_str(), 0, 0o700), ("inner", 2, 0o750), ("moved", 3, 0o622)] {
                let attributes = remote.lookup(inode, name.as_bytes()).await.unwrap();
                assert_eq!((attributes.uid, attributes.gid, attributes.mode), (id, id, mode), "{name}");
                inode = attributes.inode;
            }
            assert_eq!(remote.get_xattr(inode, b"user.tag").await.unwrap(), "value");
        });
    }
}

#[test]
fn files_of_one_deleted_directory_return_to_one_directory() {
    run_test(2, async |fixture| {
        let (client, remote) = (fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
        let directory = client.create_directory(Inode::ROOT, b"d", 0o750).await.unwrap().inode;
        let create = async |name| {
            fixture.create_client(AUSTIN).create_and_open(directory, name, 0o644, OpenOptions::WRITE).await.unwrap()
        };
        let files = [create(b"a").await, create(b"b").await];
        fixture.cluster.wait_for_replication().await;
        for name in [b"a", b"b"] {
            remote.remove_file(directory, name).await.unwrap();
        }
        remote.remove_directory(Inode::ROOT, b"d").await.unwrap();
        fixture.cluster.wait_for_replication().await;
        futures_util::future::join_all(files.iter().map(|file| append_and_sync(file, "1"))).await;
        assert_eq!(fixture.read_converged_files("d").await, [("a".into(), "1".into()), ("b".into(), "1".into())]);
    });
}
