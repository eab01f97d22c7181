//! Handles that outlive the record of their file.

use std::time::Duration;

use pandofs_client::{AttributeChanges, Client, File, Inode, OpenOptions};

use crate::fixture::{AUSTIN, Fixture, MUNICH, generate_content, open_path, read_whole_file, run_test};

/// Opens `private/log` at Austin, has it deleted by `remover` with its directory, and waits until both are purged.
async fn open_and_purge(fixture: &Fixture, remover: &Client, content: &[u8]) -> (Client, File) {
    let client = fixture.create_client(AUSTIN);
    let directory = client.create_directory(Inode::ROOT, b"private", 0o750).await.unwrap().inode;
    client.create_file(directory, b"log", 0o640, content).await.unwrap();
    let file = open_path(&client, "private/log", OpenOptions::READ_WRITE).await;
    fixture.cluster.simulation.sleep(Duration::from_secs(30)).await;
    remover.remove_file(directory, b"log").await.unwrap();
    remover.remove_directory(Inode::ROOT, b"private").await.unwrap();
    fixture.cluster.simulation.sleep(Duration::from_secs(40)).await;
    assert_eq!(client.get_statistics().await.unwrap().tombstone_count, 0);
    (client, file)
}

#[test]
fn file_that_another_client_of_the_site_unlinked_stays_usable_and_then_goes() {
    run_test(1, async |fixture| {
        let content = generate_content(100_000);
        let (client, file) = open_and_purge(&fixture, &fixture.create_client(AUSTIN), &content).await;
        file.append(b"end").await.unwrap();
        file.sync().await.unwrap();
        assert_eq!(read_whole_file(&file).await, [&content[..], b"end"].concat());
        let changes = AttributeChanges { mode: Some(0o600), ..AttributeChanges::default() };
        client.set_attributes(file.get_known_attributes().inode, changes).await.unwrap();
        let attributes = file.get_attributes().await.unwrap();
        assert_eq!((attributes.link_count, attributes.mode, attributes.size), (0, 0o600, 100_003));
        file.close().await.unwrap();
        assert_eq!(client.list_directory(Inode::ROOT).await.unwrap(), []);
    });
}

#[test]
fn commit_to_a_file_that_another_site_deleted_brings_it_back_after_the_purge() {
    run_test(2, async |fixture| {
        let (client, file) = open_and_purge(&fixture, &fixture.create_client(MUNICH), b"old ").await;
        let old_inode = file.get_known_attributes().inode;
        file.append(b"new").await.unwrap();
        file.close().await.unwrap();
        assert_eq!(fixture.read_converged_files("private").await, [("log".into(), "old new".into())]);
        for (path, expected_mode) in [("private", 0o750), ("private/log", 0o640)] {
            let inode = client.resolve_path(path.as_bytes()).await.unwrap();
            assert_ne!(inode, old_inode);
            assert_eq!(client.get_attributes(inode).await.unwrap().mode, expected_mode);
        }
    });
}
