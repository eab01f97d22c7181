//! The cache of a client, for directories that are split across shards.

use std::pin::pin;
use std::time::Duration;

use futures_util::FutureExt;
use pandofs_client::{AccessMask, Client, Inode, NameHash, NamespaceError};
use pandofs_server::NodeOptions;

use crate::cache::create_caching_client;
use crate::fixture::{AUSTIN, list_names, run_test_with_options};

const SPLIT_THRESHOLD: u64 = 16;
/// Long enough for a split, and for a recalled key to be granted again.
const SETTLING_TIME: Duration = Duration::from_millis(2500);

fn create_options() -> NodeOptions {
    let mut options = NodeOptions::default();
    options.namespace.split_threshold = SPLIT_THRESHOLD;
    options
}

fn generate_names(prefix: &str) -> Vec<String> {
    (0..SPLIT_THRESHOLD).map(|index| format!("{prefix}{index}")).collect()
}

/// Leaves the entries of `directory` unchanged.
async fn split_directory(client: &Client, directory: Inode) {
    let names = [generate_names("x"), generate_names("y")].concat();
    for name in &names {
        client.create_file(directory, name.as_bytes(), 0o644, b"").await.unwrap();
    }
    client.get_runtime().sleep(SETTLING_TIME).await;
    assert!(client.get_attributes(directory).await.unwrap().is_split);
    for name in &names {
        client.remove_file(directory, name.as_bytes()).await.unwrap();
    }
}

#[test]
fn listing_of_an_emptied_split_directory_shows_later_entries() {
    run_test_with_options(1, create_options(), async |fixture| {
        let (reader, writer) = (create_caching_client(&fixture), fixture.create_client(AUSTIN));
        let directory = writer.create_directories(b"d", 0o755).await.unwrap();
        split_directory(&writer, directory).await;
        for name in generate_names("f") {
            for _ in 0..3 {
                reader.lookup(directory, name.as_bytes()).await.unwrap_err();
                reader.get_attributes(directory).await.unwrap();
                reader.check_access(directory, AccessMask::READ).await.unwrap();
                assert_eq!(list_names(&reader, directory).await, [""; 0]);
            }
            writer.create_file(directory, name.as_bytes(), 0o644, b"").await.unwrap();
            assert_eq!(list_names(&reader, directory).await, [name.as_str()]);
            writer.remove_file(directory, name.as_bytes()).await.unwrap();
            fixture.cluster.simulation.sleep(SETTLING_TIME).await;
        }
    });
}

#[test]
fn attributes_of_a_split_directory_are_cached_until_any_partition_changes() {
    run_test_with_options(1, create_options(), async |fixture| {
        let (reader, writer) = (create_caching_client(&fixture), fixture.create_client(AUSTIN));
        let directory = writer.create_directories(b"d", 0o755).await.unwrap();
        split_directory(&writer, directory).await;
        for (index, name) in generate_names("f").iter().enumerate() {
            fixture.cluster.simulation.sleep(SETTLING_TIME).await;
            for _ in 0..4 {
                reader.get_attributes(directory).await.unwrap();
                fixture.cluster.simulation.sleep(Duration::from_millis(150)).await;
            }
            let start = reader.get_runtime().get_monotonic_time();
            let cached = reader.get_attributes(directory).await.unwrap();
            assert_eq!(reader.get_runtime().get_monotonic_time(), start, "round {index} has sent a request");
            assert!(!reader.get_attribute_lease(&cached).is_zero());
            [&writer, &reader][index % 2].create_file(directory, name.as_bytes(), 0o644, b"").await.unwrap();
            let start = reader.get_runtime().get_monotonic_time();
            let current = reader.get_attributes(directory).await.unwrap();
            assert_eq!(reader.get_runtime().get_monotonic_time() == start, index % 2 == 1, "round {index}");
            assert_ne!(current.mtime, cached.mtime);
            assert_eq!(current, writer.get_attributes(directory).await.unwrap());
        }
    });
}

#[test]
fn name_that_was_created_before_a_split_is_not_cached_in_its_new_partition() {
    run_test_with_options(2, create_options(), async |fixture| {
        let (creator, other) = (create_caching_client(&fixture), fixture.create_client(AUSTIN));
        let directory = other.create_directories(b"d", 0o755).await.unwrap();
        // These reads open a session on each shard.
        for name in generate_names("d") {
            creator.get_attributes(other.create_directories(name.as_bytes(), 0o755).await.unwrap()).await.unwrap();
        }
        let mut delayed = pin!(creator.create_file(directory, b"f", 0o644, b""));
        assert!(delayed.as_mut().now_or_never().is_none());
        fixture.cluster.simulation.sleep(Duration::from_millis(50)).await;
        split_directory(&other, directory).await;
        assert_eq!(list_names(&creator, directory).await, ["f"]);
        delayed.await.unwrap();

        other.remove_file(directory, b"f").await.unwrap();
        for name in [generate_names("absent"), generate_names("absent"), vec!["f".into()]].concat() {
            assert_eq!(
                creator.lookup(directory, name.as_bytes()).await,
                Err(NamespaceError::NotFound.into()),
                "{name}"
            );
        }
    });
}

#[test]
fn later_partitions_are_leased_ahead_of_a_reader_that_needs_attributes() {
    run_test_with_options(3, create_options(), async |fixture| {
        let (reader, writer) = (create_caching_client(&fixture), fixture.create_client(AUSTIN));
        let directory = writer.create_directories(b"d", 0o755).await.unwrap();
        split_directory(&writer, directory).await;
        for name in ["f", "g", "h", "i"].map(generate_names).concat() {
            writer.create_file(directory, name.as_bytes(), 0o644, b"").await.unwrap();
        }
        let (mut listing, mut cursor) = (reader.open_listing(directory), NameHash::START);
        // Each page is one partition. The first is also read by programs that need only names.
        for _ in 0..2 {
            cursor = NameHash(listing.read_leased_entries(cursor, 100).await.unwrap().last().unwrap().hash.0 + 1);
        }
        let unread = listing.read_entries(cursor).await.unwrap();
        assert!(!unread.is_empty());
        for entry in unread {
            assert_eq!(reader.get_cached_attributes(entry.inode), writer.get_attributes(entry.inode).await.ok());
        }
    });
}

#[test]
fn a_listing_leases_the_attributes_of_files_from_before_the_split() {
    run_test_with_options(4, create_options(), async |fixture| {
        let (reader, writer) = (create_caching_client(&fixture), fixture.create_client(AUSTIN));
        let directory = writer.create_directories(b"d", 0o755).await.unwrap();
        for name in generate_names("f") {
            writer.create_file(directory, name.as_bytes(), 0o644, b"").await.unwrap();
        }
        split_directory(&writer, directory).await;
        let (mut listing, mut cursor) = (reader.open_listing(directory), NameHash::START);
        while let entries @ [.., last] = listing.read_leased_entries(cursor, 100).await.unwrap() {
            assert!(entries.iter().all(|entry| reader.get_cached_attributes(entry.inode).is_some()));
            cursor = NameHash(last.hash.0 + 1);
        }
    });
}
