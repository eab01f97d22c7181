//! Clients with the cache enabled.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select;
use pandofs_client::{
    AccessMask, AttributeChanges, Client, Credentials, Error, FileKind, Inode, LeasePolicy, NamespaceError,
    OpenOptions, Rename,
};
use pandofs_types::LEASE_TIME;

use crate::fixture::{AUSTIN, Fixture, MUNICH, list_names, rename_path, run_test};

const NAMES: [&str; 4] = ["a", "b", "c", "d"];

pub fn create_caching_client(fixture: &Fixture) -> Client {
    let client = fixture.create_client(AUSTIN);
    client.enable_cache(LeasePolicy::Always, Box::new(|_| None));
    client
}

/// Reads `path` until the client has sessions and caches it.
async fn warm_cache(client: &Client, path: &str) {
    for _ in 0..3 {
        client.read_file(path.as_bytes()).await.unwrap();
        client.get_runtime().sleep(Duration::from_millis(20)).await;
    }
}

/// Everything that reads return about `directories`.
async fn describe_directories(client: &Client, directories: &[Inode]) -> Vec<String> {
    let mut lines = Vec::new();
    for &directory in directories {
        lines.push(format!(
            "{:?} {:?}",
            client.get_attributes(directory).await,
            client.list_directory(directory).await
        ));
        for name in NAMES {
            let attributes = client.lookup(directory, name.as_bytes()).await;
            lines.push(format!("{name}: {attributes:?}"));
            if let Some(attributes) = attributes.ok().filter(|attributes| attributes.kind == FileKind::Regular) {
                let file = client.open_file(attributes.inode, OpenOptions::READ).await.unwrap();
                lines.push(format!("{:?}", file.read_at(0, 100).await));
            }
        }
    }
    lines
}

/// Most calls are refused, which must leave the cache right too.
async fn make_random_call(client: &Client, directories: &[Inode]) -> Result<(), Error> {
    let choose = |count: usize| client.get_runtime().generate_random() as usize % count;
    let choose_location = || (directories[choose(directories.len())], NAMES[choose(NAMES.len())].as_bytes());
    let ((parent, name), (target_parent, target_name)) = (choose_location(), choose_location());
    let changes = AttributeChanges { mode: Some(0o700 + choose(0o100) as u16), ..AttributeChanges::default() };
    match choose(11) {
        0 => client.create_file(parent, name, 0o644, name).await.map(drop),
        1 => client.create_directory(parent, name, 0o755).await.map(drop),
        2 => client.remove_file(parent, name).await,
        3 => client.remove_directory(parent, name).await,
        4 => client.create_link(client.lookup(parent, name).await?.inode, target_parent, target_name).await.map(drop),
        5 => client.set_attributes(client.lookup(parent, name).await?.inode, changes).await.map(drop),
        6 => client.set_attributes(parent, changes).await.map(drop),
        7 => {
            let file = client.create_and_open(parent, name, 0o644, OpenOptions::WRITE).await?;
            file.append(b"more").await.and(file.close().await)
        }
        _ => {
            let (source_name, target_name) = (name.into(), target_name.into());
            let (source_parent, no_replace) = (parent, false);
            client
                .rename_entry(Rename {
                    source_parent,
                    source_name,
                    target_parent,
                    target_name,
                    no_replace,
                    expected_target: None,
                    unchanged_target: None,
                })
                .await
        }
    }
}

#[test]
fn cached_reads_equal_those_from_the_nodes_after_each_call() {
    for seed in 0..4 {
        run_test(seed, async |fixture| {
            let (first, second) = (create_caching_client(&fixture), create_caching_client(&fixture));
            let (uncached, mut directories) = (fixture.create_client(AUSTIN), Vec::new());
            for path in [b"x", b"y"] {
                directories.push(first.create_directories(path, 0o755).await.unwrap());
            }
            for step in 0..150 {
                // Nothing is leased soon after a recall, so the second client acts seldom, and pauses follow.
                let is_shared = step % 50 == 49;
                let _ = make_random_call(if is_shared { &second } else { &first }, &directories).await;
                let expected = describe_directories(&uncached, &directories).await;
                assert_eq!(describe_directories(&first, &directories).await, expected, "seed {seed}, step {step}");
                if step % 50 >= 47 {
                    assert_eq!(describe_directories(&second, &directories).await, expected, "seed {seed}, step {step}");
                }
                if is_shared {
                    fixture.cluster.simulation.sleep(Duration::from_millis(2100)).await;
                }
            }
        });
    }
}

#[test]
fn repeated_reads_need_no_node() {
    run_test(1, async |fixture| {
        let (client, simulation) = (create_caching_client(&fixture), &fixture.cluster.simulation);
        let directory = client.create_directories(b"d", 0o755).await.unwrap();
        client.write_file(b"d/f", b"content").await.unwrap();
        warm_cache(&client, "d/f").await;
        list_names(&client, directory).await;
        client.write_file(b"d/g", b"own").await.unwrap();

        let start = simulation.get_time();
        assert_eq!(client.read_file(b"d/f").await.unwrap(), "content");
        assert_eq!(client.read_file(b"d/g").await.unwrap(), "own");
        assert_eq!(client.lookup(directory, b"h").await, Err(NamespaceError::NotFound.into()));
        assert_eq!(list_names(&client, directory).await, ["f", "g"]);
        assert_eq!(simulation.get_time(), start);
    });
}

#[test]
fn the_attributes_of_a_parent_and_a_file_arrive_with_the_reply_to_a_change() {
    run_test(8, async |fixture| {
        let (client, uncached) = (create_caching_client(&fixture), fixture.create_client(AUSTIN));
        let directory = uncached.create_directories(b"d", 0o755).await.unwrap();
        uncached.write_file(b"d/f", b"content").await.unwrap();
        warm_cache(&client, "d/f").await;
        let check_attributes = async |file| {
            for inode in [directory, file] {
                assert_eq!(client.get_cached_attributes(inode), Some(uncached.get_attributes(inode).await.unwrap()));
            }
        };
        let file = client.create_file(directory, b"g", 0o644, b"").await.unwrap().inode;
        check_attributes(file).await;
        client.lookup(directory, b"h").await.unwrap_err();
        rename_path(&client, "d/g", "d/h").await;
        check_attributes(file).await;
        client.create_link(file, directory, b"i").await.unwrap();
        check_attributes(file).await;
        client.remove_file(directory, b"h").await.unwrap();
        check_attributes(file).await;
    });
}

/// The kernel asks for the attributes of the parent before and after the lookup of a new name.
#[test]
fn clients_that_change_a_directory_in_turn_read_its_attributes_once_and_recall_nothing() {
    run_test(9, async |fixture| {
        let directory = fixture.create_client(AUSTIN).create_directories(b"d", 0o755).await.unwrap();
        let recall_count = Rc::new(Cell::new(0));
        let clients = [(); 2].map(|()| {
            let (client, recall_count, is_calling) =
                (fixture.create_client(AUSTIN), recall_count.clone(), Rc::new(Cell::new(false)));
            let is_own_call = is_calling.clone();
            let count_recall = move |_| {
                recall_count.update(|count| count + u32::from(!is_own_call.get()));
                None
            };
            client.enable_cache(LeasePolicy::Always, Box::new(count_recall));
            (client, is_calling)
        });
        for step in 0..30 {
            let (client, is_calling) = &clients[step % 2];
            let attributes = client.get_attributes(directory).await.unwrap();
            assert!(step < 10 || client.get_cached_attributes(directory) == Some(attributes), "step {step}");
            is_calling.set(true);
            client.create_file(directory, format!("f{step}").as_bytes(), 0o644, b"").await.unwrap();
            is_calling.set(false);
            if step == 10 {
                recall_count.set(0);
            }
        }
        assert_eq!(recall_count.get(), 0);
    });
}

#[test]
fn a_client_holds_a_lease_only_while_it_reads_more_often_than_it_would_poll() {
    run_test(5, async |fixture| {
        let (client, simulation) = (fixture.create_client(AUSTIN), &fixture.cluster.simulation);
        client.enable_cache(LeasePolicy::WhenBusy, Box::new(|_| None));
        let file = client.create_file(Inode::ROOT, b"f", 0o644, b"").await.unwrap();
        for (interval_ms, expects_lease) in [(200, false), (20, true), (200, false), (20, true)] {
            for _ in 0..20 {
                simulation.sleep(Duration::from_millis(interval_ms)).await;
                assert_eq!(client.get_attributes(file.inode).await, Ok(file));
            }
            assert_eq!(client.get_cached_attributes(file.inode).is_some(), expects_lease, "{interval_ms} ms");
            assert_eq!(!client.get_attribute_lease(&file).is_zero(), expects_lease, "{interval_ms} ms");
        }

        // A further cache gets no share of a lease that is about to be released.
        simulation.sleep(Duration::from_millis(900)).await;
        assert_eq!(client.get_cached_attributes(file.inode), Some(file));
        assert_eq!(client.get_attribute_lease(&file), Duration::ZERO);

        simulation.sleep(Duration::from_secs(1)).await;
        client.lease_entry(Inode::ROOT, "f".into()).await;
        assert!(client.get_entry_lease(Inode::ROOT, b"f", file.inode) > LEASE_TIME / 2);
    });
}

#[test]
fn a_few_absent_names_make_further_ones_need_no_node() {
    run_test(6, async |fixture| {
        let (client, writer) = (create_caching_client(&fixture), fixture.create_client(AUSTIN));
        let directory = writer.create_directories(b"d", 0o755).await.unwrap();
        writer.write_file(b"d/f", b"content").await.unwrap();
        warm_cache(&client, "d/f").await;
        for index in 0..10 {
            let (name, start) = (format!("absent{index}"), fixture.cluster.simulation.get_time());
            assert_eq!(client.lookup(directory, name.as_bytes()).await, Err(NamespaceError::NotFound.into()));
            assert_eq!(fixture.cluster.simulation.get_time() == start, index >= 4, "{name}");
        }
        let created = writer.create_file(directory, b"absent9", 0o644, b"").await;
        assert_eq!(client.lookup(directory, b"absent9").await, created);
    });
}

#[test]
fn the_cache_grants_no_access_that_a_node_refuses() {
    run_test(2, async |fixture| {
        let owner = create_caching_client(&fixture);
        let other = owner.with_credentials(Credentials::new(7, 7, Vec::new()));
        let directory = owner.create_directories(b"private", 0o700).await.unwrap();
        let file = owner.create_file(directory, b"f", 0o600, b"secret").await.unwrap().inode;
        warm_cache(&owner, "private/f").await;
        list_names(&owner, directory).await;

        let denied = Some(Error::from(NamespaceError::AccessDenied));
        assert_eq!(other.lookup(directory, b"f").await.err(), denied);
        assert_eq!(other.lookup(directory, b"absent").await.err(), denied);
        assert_eq!(other.list_directory(directory).await.err(), denied);
        assert_eq!(other.check_access(file, AccessMask::READ).await.err(), denied);
        assert_eq!(other.open_file(file, OpenOptions::READ).await.err(), denied);

        // The kernel would let a squashed root use a name that it has cached for the owner.
        owner
            .set_attributes(directory, AttributeChanges { uid: Some(7), ..AttributeChanges::default() })
            .await
            .unwrap();
        let router = fixture.cluster.create_client_router(AUSTIN, false);
        let squashed = Client::new(router, AUSTIN, Credentials::new(7, 7, Vec::new()));
        squashed.enable_cache(LeasePolicy::Always, Box::new(|_| None));
        for (client, is_leased) in [(&owner, true), (&squashed, false)] {
            for _ in 0..3 {
                client.lookup(directory, b"f").await.unwrap();
                client.get_runtime().sleep(Duration::from_millis(50)).await;
            }
            assert_eq!(!client.get_entry_lease(directory, b"f", file).is_zero(), is_leased);
        }
    });
}

#[test]
fn a_paused_client_delays_writers_once_and_then_reads_their_writes() {
    run_test(3, async |fixture| {
        let (writer, simulation) = (fixture.create_client(AUSTIN), &fixture.cluster.simulation);
        let process = simulation.start_client(AUSTIN, true);
        let reader = Client::new(process.create_router(fixture.cluster.layout.clone()), AUSTIN, Credentials::ROOT);
        reader.enable_cache(LeasePolicy::Always, Box::new(|_| None));
        for path in ["f", "g"] {
            writer.write_file(path.as_bytes(), b"old").await.unwrap();
            warm_cache(&reader, path).await;
        }
        process.pause();
        let mut write_times = Vec::new();
        for path in ["f", "g", "f"] {
            let start = simulation.get_time();
            writer.write_file(path.as_bytes(), b"new").await.unwrap();
            write_times.push(simulation.get_time() - start);
        }
        assert!((LEASE_TIME / 2..LEASE_TIME * 5 / 4).contains(&write_times[0]), "{write_times:?}");
        assert!(write_times[1..].iter().all(|time| *time < LEASE_TIME / 4), "{write_times:?}");

        process.resume();
        for path in ["f", "g", "f", "g"] {
            assert_eq!(reader.read_file(path.as_bytes()).await.unwrap(), "new");
        }
    });
}

/// To a client, a jump of the nodes' clocks looks like a stop of its own.
#[test]
fn a_reply_that_overtakes_a_lease_is_not_cached_while_it_is_held_back() {
    run_test(4, async |fixture| {
        let (reader, writer) = (create_caching_client(&fixture), fixture.create_client(AUSTIN));
        let file = writer.create_file(Inode::ROOT, b"done", 0o644, b"").await.unwrap().inode;
        writer.write_file(b"result", b"old").await.unwrap();
        warm_cache(&reader, "result").await;
        // A renewal between the jump and the read would replace the overtaken lease, so the jump follows one.
        let attributes = reader.lookup(Inode::ROOT, b"result").await.unwrap();
        let mut previous_lease = LEASE_TIME;
        while let lease = reader.get_attribute_lease(&attributes)
            && lease <= previous_lease
        {
            assert!(!lease.is_zero());
            previous_lease = lease;
            reader.get_runtime().sleep(Duration::from_millis(1)).await;
        }
        for node in fixture.cluster.list_nodes() {
            fixture.cluster.get_process(node).set_clock_offset(10_000_000_000);
        }
        writer.write_file(b"other", b"").await.unwrap();

        let mut read = pin!(reader.get_attributes(file));
        assert!(reader.get_runtime().run_with_timeout(LEASE_TIME / 4, &mut read).await.is_err());
        assert_eq!(reader.get_cached_attributes(file), None);
        assert_eq!(Some(read.await.unwrap()), reader.get_cached_attributes(file));
    });
}

#[test]
fn cached_names_follow_a_union_and_its_separation() {
    run_test(7, async |fixture| {
        let (client, remote, cluster) =
            (create_caching_client(&fixture), fixture.create_client(MUNICH), &fixture.cluster);
        cluster.simulation.sleep(Duration::from_secs(1)).await;
        cluster.simulation.partition_sites(&[&[AUSTIN], &[MUNICH]]);
        let directory = client.create_directories(b"d", 0o755).await.unwrap();
        client.write_file(b"d/own", b"").await.unwrap();
        remote.create_directories(b"d", 0o755).await.unwrap();
        // The lookups keep the lease, so only a recall can change their result.
        let pull_and_look_up = async |name: &[u8]| {
            let poll = async {
                loop {
                    warm_cache(&client, "d/own").await;
                    let _ = client.lookup(directory, name).await;
                }
            };
            select(pin!(cluster.pull_operations(AUSTIN, &[MUNICH])), pin!(poll)).await;
            client.lookup(directory, name).await.is_ok()
        };
        remote.write_file(b"d/first", b"").await.unwrap();
        warm_cache(&client, "d/own").await;
        assert!(client.lookup(directory, b"first").await.is_err());
        assert!(pull_and_look_up(b"first").await);
        assert!(!pull_and_look_up(b"second").await);
        remote.write_file(b"d/second", b"").await.unwrap();
        assert!(pull_and_look_up(b"second").await);
        rename_path(&remote, "d", "e").await;
        assert!(!pull_and_look_up(b"second").await);
    });
}
