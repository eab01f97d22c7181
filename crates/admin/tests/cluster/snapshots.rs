//! Named snapshots: what they keep, where their data goes, their disk space, and their schedule.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join_all, select};
use pandofs_admin::{AdminClient, ExistingNames, recover_lost_files};
use pandofs_chunks::ChunkError;
use pandofs_client::{
    AccessMask, AttributeChanges, Client, Credentials, Error, FileKind, Inode, NamespaceError, Rename,
};
use pandofs_namespace::rows::RowKey;
use pandofs_progress::{get_site_position, retire_sites, wait_for_merges};
use pandofs_protocol::{
    Call, Location, MAX_MANUAL_SNAPSHOT_COUNT, Snapshot, SnapshotCall, SnapshotKind, find_snapshot,
};
use pandofs_runtime::disk::Disk;
use pandofs_runtime_sim::LinkConditions;
use pandofs_server::NodeOptions;
use pandofs_storage::KeyRange;
use pandofs_store::SiteSnapshot;
use pandofs_transport::{ShardId, SiteId};

use crate::clones::restore_path;
use crate::fallbacks::run_script;
use crate::fixture::{
    AUSTIN, COLLECTION_TIME, Fixture, MUNICH, rename_path, run_test, run_test_with_options, run_test_with_sites,
};

const SYDNEY: SiteId = SiteId(2);
const MIB: usize = 1 << 20;
const TIMEOUT: Duration = Duration::from_secs(120);
const SCHEDULE_PERIOD: Duration = Duration::from_secs(300);

impl Fixture {
    fn create_admin(&self, site: SiteId) -> AdminClient {
        AdminClient::new(&self.create_client(site))
    }

    async fn sleep(&self, duration: Duration) {
        self.cluster.simulation.sleep(duration).await;
    }

    /// Sets the clocks of all nodes to `period_count` periods of the schedule ahead, and waits for the snapshot.
    async fn advance_schedule(&self, period_count: u32) {
        for node in self.cluster.list_nodes() {
            self.cluster.get_process(node).set_clock_offset((SCHEDULE_PERIOD * period_count).as_nanos() as i64);
        }
        self.sleep(Duration::from_secs(3)).await;
    }
}

async fn get_snapshot(client: &AdminClient, name: &str) -> Snapshot {
    find_snapshot(&client.list_snapshots().await.unwrap(), name.as_bytes()).unwrap().clone()
}

async fn read_path(client: &AdminClient, snapshot: &Snapshot, path: &str) -> Result<Bytes, Error> {
    let names = Vec::from_iter(path.split('/').map(|name| Bytes::copy_from_slice(name.as_bytes())));
    let file = client.resolve_snapshot_path(snapshot, &names).await?;
    client.open_snapshot_file(&file, AccessMask::READ).await?.read_range(0, usize::MAX).await
}

/// The content of each regular file in the snapshot `name`, by path.
async fn read_tree(client: &AdminClient, name: &str) -> BTreeMap<String, Bytes> {
    let snapshot = get_snapshot(client, name).await;
    let root = client.find_tree_file(Some(&snapshot), &[]).await.unwrap().unwrap();
    let (mut files, mut pending) = (BTreeMap::new(), vec![(String::new(), root)]);
    while let Some((prefix, directory)) = pending.pop() {
        for (name, file) in client.list_children(&directory).await.unwrap() {
            let path = prefix.clone() + str::from_utf8(&name).unwrap();
            match file.attributes.kind {
                FileKind::Directory => pending.push((path + "/", file)),
                _ => files.extend([(path.clone(), read_path(client, &snapshot, &path).await.unwrap())]),
            }
        }
    }
    files
}

async fn remove_path(client: &Client, path: &str) {
    let (parent, name) = client.resolve_parent(path.as_bytes()).await.unwrap();
    client.remove_file(parent, name).await.unwrap();
}

async fn change_mode(client: &Client, path: &str, mode: u16) {
    let changes = AttributeChanges { mode: Some(mode), ..AttributeChanges::default() };
    client.set_attributes(client.resolve_path(path.as_bytes()).await.unwrap(), changes).await.unwrap();
}

/// What only snapshots keep, and what only recovery windows do.
async fn get_retained_mib(fixture: &Fixture, site: SiteId) -> [u64; 2] {
    let position = get_site_position(&fixture.cluster.administrator, site, TIMEOUT).await.unwrap();
    position.retained_bytes.map(|bytes| [bytes.snapshot_bytes >> 20, bytes.recovery_bytes >> 20]).unwrap()
}

fn create_scheduling_options() -> NodeOptions {
    let mut options = NodeOptions::default();
    options.namespace.takes_scheduled_snapshots = true;
    options
}

#[test]
fn a_snapshot_is_unchanged_by_splits_collection_restarts_wipes_and_partitions() {
    let mut options = NodeOptions::default();
    (options.namespace.split_threshold, options.consensus.checkpoint_dirty_bytes) = (16, 16 << 10);
    run_test_with_options(1, options, async |fixture| {
        let (cluster, clients) = (&fixture.cluster, [AUSTIN, MUNICH].map(|site| fixture.create_admin(site)));
        let mut expected = BTreeMap::new();
        // Both sites create `united`, and `split` is split before the snapshot.
        cluster.simulation.partition_sites(&[&[AUSTIN], &[MUNICH]]);
        for (client, directory, indexes) in
            [(0, "small", 0..8), (0, "split", 0..40), (0, "united", 0..2), (1, "united", 2..4)]
        {
            clients[client].create_directories(directory.as_bytes(), 0o755).await.unwrap();
            for path in indexes.map(|index| format!("{directory}/{index}")) {
                let content = fixture.generate_bytes(20_000);
                clients[client].write_file(path.as_bytes(), &content).await.unwrap();
                expected.insert(path, Bytes::from(content));
            }
        }
        cluster.simulation.heal_network();
        cluster.wait_for_replication().await;
        clients[0].create_snapshot("first", None).await.unwrap();
        for index in 8..40 {
            clients[0].write_file(format!("small/{index}").as_bytes(), b"later").await.unwrap();
        }
        clients[0].write_file(b"small/0", b"replaced").await.unwrap();
        join_all(expected.keys().map(|path| remove_path(&clients[0], path))).await;
        rename_path(&clients[0], "united", "split/moved").await;
        cluster.wait_for_replication().await;
        fixture.sleep(2 * COLLECTION_TIME).await;
        let small = clients[1].resolve_path(b"small").await.unwrap();
        assert!(clients[1].get_attributes(small).await.unwrap().is_split);

        let check_sites = async |stage: &str| {
            for client in &clients {
                assert!(read_tree(client, "first").await == expected, "{stage} at {:?}", client.get_site());
            }
        };
        cluster.simulation.partition_sites(&[&[AUSTIN], &[MUNICH]]);
        check_sites("after collection").await;
        cluster.list_nodes().into_iter().for_each(|node| cluster.kill_node_with_power_loss(node));
        cluster.list_nodes().into_iter().for_each(|node| cluster.restart_node(node));
        cluster.wait_for_leaders().await;
        check_sites("after a power loss").await;
        for node in cluster.layout.list_nodes(MUNICH) {
            cluster.kill_node(node);
            cluster.wipe_and_restart_node(node);
            cluster.wait_for_voters().await;
            fixture.sleep(Duration::from_secs(30)).await;
        }
        check_sites("after each node was wiped").await;

        let snapshot = get_snapshot(&clients[1], "first").await;
        assert_eq!(restore_path(&clients[1], &snapshot, &[], ExistingNames::ReplaceOrDelete).await.failures, []);
        cluster.simulation.heal_network();
        cluster.wait_for_replication().await;
        clients[0].create_snapshot("restored", None).await.unwrap();
        assert!(read_tree(&clients[0], "restored").await == expected);
    });
}

#[test]
fn data_that_only_a_snapshot_has_reaches_every_site_before_sync_returns() {
    // The writer is either the creator of the snapshot, or a site that replaces the file before it hears of the snapshot.
    for writer in [AUSTIN, SYDNEY] {
        run_test_with_sites(2, &["austin", "munich", "sydney"], NodeOptions::default(), async |fixture| {
            let (cluster, client) = (&fixture.cluster, fixture.create_client(writer));
            cluster.wait_for_replication().await;
            cluster.simulation.set_wan_bandwidth(Some(5));
            // The first file is the target of the other sites, so they would skip the second.
            client.write_file(b"target", &fixture.generate_bytes(2 * MIB)).await.unwrap();
            wait_for_merges(&cluster.administrator, &[writer], MUNICH, TIMEOUT).await.unwrap();
            let content = fixture.generate_bytes(6 * MIB);
            client.write_file(b"f", &content).await.unwrap();
            client.write_file(b"next", b"next").await.unwrap();
            wait_for_merges(&cluster.administrator, &[writer], AUSTIN, TIMEOUT).await.unwrap();
            let creator = fixture.create_admin(AUSTIN);
            creator.create_snapshot("first", None).await.unwrap();
            rename_path(&client, "next", "f").await;
            assert_eq!(creator.list_snapshot_statuses().await.unwrap()[0].is_complete, writer == AUSTIN);

            cluster.wait_for_replication().await;
            cluster.simulation.partition_sites(&[&[AUSTIN], &[MUNICH], &[SYDNEY]]);
            for site in [AUSTIN, MUNICH] {
                let client = fixture.create_admin(site);
                assert!(read_tree(&client, "first").await["f"] == content, "{writer:?} to {site:?}");
                assert!(client.list_snapshot_statuses().await.unwrap()[0].is_complete);
            }
        });
    }
}

#[test]
fn taking_a_snapshot_needs_under_a_second_and_delays_no_call() {
    run_test(3, async |fixture| {
        let (simulation, client) = (&fixture.cluster.simulation, fixture.create_admin(AUSTIN));
        fixture.cluster.wait_for_replication().await;
        let mut latencies = Vec::new();
        for takes_snapshots in [false, true] {
            let take_snapshots = async {
                for index in (0..).take_while(|_| takes_snapshots) {
                    let start = simulation.get_time();
                    client.create_snapshot(&index.to_string(), None).await.unwrap();
                    assert!(simulation.get_time() - start < Duration::from_secs(1));
                }
                std::future::pending::<()>().await;
            };
            let measure_calls = async {
                let mut longest = Duration::ZERO;
                for index in 0..300 {
                    let (start, name) = (simulation.get_time(), format!("{takes_snapshots}{index}").into());
                    client.send_call(Call::MakeDirectory { parent: Inode::ROOT, name, mode: 0o755 }).await.unwrap();
                    longest = longest.max(simulation.get_time() - start);
                }
                latencies.push(longest);
            };
            select(pin!(take_snapshots), pin!(measure_calls)).await;
        }
        assert!(client.list_snapshots().await.unwrap().len() >= 5);
        assert!(latencies[1] < 2 * latencies[0], "{latencies:?}");
    });
}

#[test]
fn disk_use_returns_to_that_of_the_live_data_after_the_last_snapshot_is_deleted() {
    run_test(4, async |fixture| {
        let client = fixture.create_admin(AUSTIN);
        for (name, mib) in [("live", 1), ("both", 2), ("first", 4)] {
            client.write_file(name.as_bytes(), &fixture.generate_bytes(mib * MIB)).await.unwrap();
        }
        let first = client.create_snapshot("first", None).await.unwrap();
        remove_path(&client, "first").await;
        let second = client.create_snapshot("second", None).await.unwrap();
        remove_path(&client, "both").await;
        for (deleted, expected_mib, exclusive_mib) in
            [(None, 7, &[4, 0][..]), (Some(first), 3, &[2]), (Some(second), 1, &[])]
        {
            join_all(deleted.iter().map(async |snapshot| client.delete_snapshot(snapshot).await.unwrap())).await;
            fixture.sleep(COLLECTION_TIME).await;
            for site in [AUSTIN, MUNICH] {
                assert_eq!(fixture.measure_collected_mib(site).await, [expected_mib; 3], "{site:?}");
                let statuses = fixture.create_admin(site).list_snapshot_statuses().await.unwrap();
                let sizes = statuses.iter().map(|status| status.space.unwrap().exclusive_bytes >> 20);
                assert_eq!(Vec::from_iter(sizes), exclusive_mib, "{site:?}");
                assert_eq!(get_retained_mib(&fixture, site).await, [expected_mib - 1, 0], "{site:?}");
            }
        }
    });
}

#[test]
fn history_rows_leave_the_metadata_disks_after_the_last_snapshot_is_deleted() {
    let mut options = NodeOptions::default();
    options.consensus.checkpoint_dirty_bytes = 64 << 10;
    run_test_with_sites(11, &["austin"], options, async |fixture| {
        let (client, paths) = (fixture.create_admin(AUSTIN), Vec::from_iter((0..2000).map(|index| index.to_string())));
        let measure_engine_kib = async || {
            fixture.sleep(COLLECTION_TIME).await;
            let disks =
                fixture.cluster.list_nodes().into_iter().flat_map(|node| fixture.cluster.get_storage(node).metadata);
            let usages = disks.map(|storage| storage.engine_disk.get_usage().unwrap());
            usages.map(|usage| (usage.total_bytes - usage.available_bytes) >> 10).max().unwrap()
        };
        for paths in paths.chunks(100) {
            join_all(
                paths
                    .iter()
                    .map(async |path| client.write_file(path.as_bytes(), &fixture.generate_bytes(1000)).await.unwrap()),
            )
            .await;
        }
        let snapshot = client.create_snapshot("first", None).await.unwrap();
        for paths in paths.chunks(100) {
            join_all(paths.iter().map(|path| remove_path(&client, path))).await;
        }
        let retained_kib = measure_engine_kib().await;
        client.delete_snapshot(&snapshot).await.unwrap();
        let remaining_kib = measure_engine_kib().await;
        assert!(
            retained_kib > 2000 && remaining_kib < retained_kib / 8,
            "{retained_kib} KiB, then {remaining_kib} KiB"
        );
    });
}

#[test]
fn sites_take_scheduled_snapshots_under_one_name_and_manual_ones_expire() {
    run_test_with_options(5, create_scheduling_options(), async |fixture| {
        let clients = [AUSTIN, MUNICH].map(|site| fixture.create_admin(site));
        fixture.advance_schedule(0).await;
        clients[0].write_file(b"f", b"content").await.unwrap();
        clients[0].create_snapshot("expiring", Some(2 * SCHEDULE_PERIOD)).await.unwrap();
        fixture.cluster.wait_for_replication().await;
        fixture.advance_schedule(1).await;
        remove_path(&clients[0], "f").await;
        let leader = fixture.cluster.find_leader(MUNICH, ShardId::TOPOLOGY).await.unwrap();
        fixture.cluster.kill_node(leader);
        fixture.cluster.restart_node(leader);
        fixture.cluster.wait_for_replication().await;
        fixture.advance_schedule(2).await;
        let mut names = Vec::new();
        for client in &clients {
            let snapshots = client.list_snapshots().await.unwrap();
            assert!(snapshots.iter().all(|snapshot| snapshot.definition.kind == SnapshotKind::Scheduled));
            let contents = join_all(snapshots.iter().map(|snapshot| read_path(client, snapshot, "f"))).await;
            assert_eq!(contents[1..], [Ok("content".into()), Err(NamespaceError::NotFound.into())]);
            names.push(Vec::from_iter(snapshots.into_iter().map(|snapshot| snapshot.definition.name)));
        }
        assert_eq!(names[0], names[1]);
    });
}

#[test]
fn a_full_site_deletes_its_oldest_scheduled_snapshots_before_it_refuses_a_write() {
    run_test_with_sites(6, &["austin"], create_scheduling_options(), async |fixture| {
        let client = fixture.create_admin(AUSTIN);
        for node in fixture.cluster.list_nodes() {
            fixture.cluster.get_storage(node).chunks.disk.set_capacity(24 << 20);
        }
        fixture.advance_schedule(0).await;
        client.write_file(b"f", &fixture.generate_bytes(2 * MIB)).await.unwrap();
        client.create_snapshot("manual", None).await.unwrap();
        for period_count in 1..=4 {
            client.write_file(b"f", &fixture.generate_bytes(4 * MIB)).await.unwrap();
            fixture.advance_schedule(period_count).await;
        }
        remove_path(&client, "f").await;
        fixture.sleep(COLLECTION_TIME).await;
        let before = client.list_snapshots().await.unwrap();

        client.write_file(b"a", &fixture.generate_bytes(8 * MIB)).await.unwrap();
        let after = client.list_snapshots().await.unwrap();
        assert_eq!(after, [&before[1], &before[4], &before[5]].map(Snapshot::clone));
        client.write_file(b"b", &fixture.generate_bytes(10 * MIB)).await.unwrap();
        let result = client.write_file(b"c", &fixture.generate_bytes(20 * MIB)).await;
        assert_eq!(result, Err(Error::Content(ChunkError::NoSpace)));
        // The schedule can have taken a new one since.
        let remaining = client.list_snapshots().await.unwrap();
        assert_eq!(Vec::from_iter(after.iter().map(|snapshot| remaining.contains(snapshot))), [true, false, false]);
        assert_eq!(read_path(&client, &after[0], "f").await.unwrap().len(), 2 * MIB);
    });
}

#[test]
fn a_later_restriction_applies_to_a_snapshot_even_after_the_file_is_purged() {
    let mut options = NodeOptions::default();
    options.consensus.checkpoint_dirty_bytes = 1 << 10;
    run_test_with_options(7, options, async |fixture| {
        let (cluster, [austin, munich]) = (&fixture.cluster, [AUSTIN, MUNICH].map(|site| fixture.create_admin(site)));
        let paths = ["public", "live", "deleted", "concurrent", "directory/f"];
        austin.create_directories(b"directory", 0o755).await.unwrap();
        for path in paths {
            austin.write_file(path.as_bytes(), b"content").await.unwrap();
            change_mode(&austin, path, 0o644).await;
        }
        austin.create_snapshot("first", None).await.unwrap();
        cluster.wait_for_replication().await;
        // Each site then merges all changes of the other in one cut.
        cluster.simulation.partition_sites(&[&[AUSTIN], &[MUNICH]]);
        join_all(["live", "deleted", "directory"].map(|path| change_mode(&austin, path, 0o700))).await;
        change_mode(&munich, "concurrent", 0o600).await;
        join_all(["public", "deleted", "concurrent", "directory/f"].map(|path| remove_path(&austin, path))).await;
        austin
            .send_call(Call::RemoveDirectory { parent: Inode::ROOT, name: "directory".into(), expected: None })
            .await
            .unwrap();
        cluster.simulation.heal_network();
        cluster.wait_for_replication().await;
        for _ in 0..2 {
            for client in [&austin, &munich] {
                let user = AdminClient::new(&client.with_credentials(Credentials::new(1000, 1000, Vec::new())));
                let snapshot = get_snapshot(&user, "first").await;
                for path in paths {
                    let expected =
                        if path == "public" { Ok("content".into()) } else { Err(NamespaceError::AccessDenied.into()) };
                    assert_eq!(read_path(&user, &snapshot, path).await, expected, "{path} at {:?}", client.get_site());
                }
                assert_eq!(user.delete_snapshot(&snapshot).await, Err(NamespaceError::NotPermitted.into()));
            }
            fixture.sleep(COLLECTION_TIME).await;
        }
    });
}

#[test]
fn a_restriction_of_a_removed_successor_outlasts_its_history() {
    let mut options = NodeOptions::default();
    options.consensus.checkpoint_dirty_bytes = 1 << 10;
    run_test_with_sites(7, &["austin"], options, async |fixture| {
        let root = fixture.create_admin(AUSTIN);
        let user = AdminClient::new(&root.with_credentials(Credentials::new(1000, 1000, Vec::new())));
        let save_files = async || {
            for path in ["public", "private"] {
                root.write_file(b"temporary", b"content").await.unwrap();
                change_mode(&root, "temporary", 0o644).await;
                let rename = Rename::new((Inode::ROOT, b"temporary"), (Inode::ROOT, path.as_bytes()));
                root.rename_entry(rename).await.unwrap();
            }
        };
        save_files().await;
        let snapshot = root.create_snapshot("first", None).await.unwrap();
        save_files().await;
        change_mode(&root, "private", 0o600).await;
        remove_path(&root, "private").await;
        root.create_snapshot("second", None).await.unwrap();
        remove_path(&root, "public").await;
        for round in 0..3 {
            assert_eq!(read_path(&user, &snapshot, "public").await, Ok("content".into()));
            assert_eq!(read_path(&user, &snapshot, "private").await, Err(NamespaceError::AccessDenied.into()));
            for index in 0..40 {
                root.write_file(format!("{round}-{index}").as_bytes(), &[1; 500]).await.unwrap();
                fixture.sleep(Duration::from_millis(200)).await;
            }
        }
    });
}

#[test]
fn a_lost_name_is_recorded_for_as_long_as_an_earlier_snapshot_exists() {
    run_test_with_sites(7, &["austin"], NodeOptions::default(), async |fixture| {
        let root = fixture.create_admin(AUSTIN);
        let user = AdminClient::new(&root.with_credentials(Credentials::new(1000, 1000, Vec::new())));
        let count_rows = async || {
            fixture.sleep(COLLECTION_TIME).await;
            let (rows, mut row_count) =
                (SiteSnapshot::create(&fixture.cluster.administrator, AUSTIN).await.unwrap(), 0);
            let range = KeyRange::with_prefix([RowKey::FormerName(Location::new(Inode::ROOT, "")).encode()[0]]);
            for shard in fixture.cluster.layout.list_shards() {
                row_count += rows.scan_page(shard, range.clone()).await.unwrap().len();
            }
            rows.close().await;
            row_count
        };
        run_script(&fixture, &root, "", "write a; write b; write public").await;
        let first = root.create_snapshot("first", None).await.unwrap();
        run_script(&fixture, &root, "", "write new-1; mv new-1 public; rm public").await;
        run_script(&fixture, &root, "", "write new-2; mv new-2 a; chmod a 600; rm a").await;
        let second = root.create_snapshot("second", None).await.unwrap();
        run_script(&fixture, &root, "", "write new-3; mv new-3 b; chmod b 600; rm b").await;
        assert_eq!(count_rows().await, 2);
        root.delete_snapshot(&first).await.unwrap();
        assert_eq!(count_rows().await, 1);
        assert_eq!(read_path(&user, &second, "b").await, Err(NamespaceError::AccessDenied.into()));
        root.delete_snapshot(&second).await.unwrap();
        assert_eq!(count_rows().await, 0);
    });
}

#[test]
fn a_late_copy_of_a_creation_does_not_bring_back_a_deleted_snapshot() {
    for site in [AUSTIN, MUNICH] {
        run_test(8, async |fixture| {
            let [creator, deleter] = [AUSTIN, site].map(|site| fixture.create_admin(site));
            let call = Call::Snapshot(SnapshotCall::Create { id: 5, name: "first".into(), lifetime: None });
            creator.send_call(call.clone()).await.unwrap();
            fixture.cluster.wait_for_replication().await;
            deleter.delete_snapshot(&get_snapshot(&deleter, "first").await).await.unwrap();
            fixture.cluster.wait_for_replication().await;
            creator.send_call(call).await.unwrap();
            assert_eq!(creator.list_snapshots().await.unwrap(), []);
        });
    }
}

#[test]
fn concurrent_snapshots_with_one_name_are_both_kept() {
    run_test(8, async |fixture| {
        let clients = [AUSTIN, MUNICH].map(|site| fixture.create_admin(site));
        fixture.cluster.wait_for_replication().await;
        fixture.cluster.simulation.partition_sites(&[&[AUSTIN], &[MUNICH]]);
        for client in &clients {
            client.create_snapshot("name", None).await.unwrap();
            assert_eq!(client.create_snapshot("name", None).await, Err(NamespaceError::AlreadyExists.into()));
            for name in ["a/b", "retired-munich", "2027-01-09T1705Z", "name.conflict-munich"] {
                assert_eq!(client.create_snapshot(name, None).await, Err(NamespaceError::InvalidName.into()));
            }
        }
        fixture.cluster.simulation.heal_network();
        fixture.cluster.wait_for_replication().await;
        for client in &clients {
            let names = client.list_snapshots().await.unwrap().into_iter().map(|snapshot| snapshot.definition.name);
            assert_eq!(Vec::from_iter(names), ["name", "name.conflict-munich"]);
        }
    });
}

#[test]
fn all_sites_keep_a_conflict_suffix_only_if_the_deleting_site_has_shown_it() {
    for (is_merged_first, expected_name) in [(true, "name.conflict-munich"), (false, "name")] {
        run_test(8, async |fixture| {
            let clients = [AUSTIN, MUNICH].map(|site| fixture.create_admin(site));
            fixture.cluster.wait_for_replication().await;
            fixture.cluster.simulation.partition_sites(&[&[AUSTIN], &[MUNICH]]);
            let earlier = clients[0].create_snapshot("name", None).await.unwrap();
            fixture.sleep(Duration::from_secs(1)).await;
            clients[1].create_snapshot("name", None).await.unwrap();
            if is_merged_first {
                fixture.cluster.simulation.heal_network();
                fixture.cluster.wait_for_replication().await;
            }
            clients[0].delete_snapshot(&earlier).await.unwrap();
            fixture.cluster.simulation.heal_network();
            fixture.cluster.wait_for_replication().await;
            for client in &clients {
                let names = client.list_snapshots().await.unwrap().into_iter().map(|snapshot| snapshot.definition.name);
                assert_eq!(Vec::from_iter(names), [expected_name]);
            }
        });
    }
}

#[test]
fn only_root_sees_the_retained_state_of_a_retired_site() {
    run_test(9, async |fixture| {
        let (cluster, [austin, munich]) = (&fixture.cluster, [AUSTIN, MUNICH].map(|site| fixture.create_admin(site)));
        austin.write_file(b"f", &fixture.generate_bytes(MIB)).await.unwrap();
        cluster.wait_for_replication().await;
        fixture.sleep(COLLECTION_TIME).await;
        austin.write_file(b"last", b"").await.unwrap();
        wait_for_merges(&cluster.administrator, &[AUSTIN], MUNICH, TIMEOUT).await.unwrap();
        cluster.layout.list_nodes(AUSTIN).for_each(|node| cluster.kill_node(node));
        let retirements = retire_sites(&cluster.administrator, &[AUSTIN], TIMEOUT).await.unwrap();
        recover_lost_files(&cluster.administrator, &retirements, TIMEOUT, |_| {}).await.unwrap();
        remove_path(&munich, "f").await;
        fixture.sleep(COLLECTION_TIME).await;
        assert!(read_tree(&munich, "retired-austin").await.contains_key("f"));
        assert_eq!(get_retained_mib(&fixture, MUNICH).await, [0, 1]);
        let user = AdminClient::new(&munich.with_credentials(Credentials::new(1000, 1000, Vec::new())));
        assert_eq!(user.list_snapshots().await.unwrap(), []);
    });
}

#[test]
fn a_wrong_clock_expires_only_the_copy_of_its_own_site() {
    run_test(10, async |fixture| {
        let (cluster, clients) = (&fixture.cluster, [AUSTIN, MUNICH].map(|site| fixture.create_admin(site)));
        clients[0].create_snapshot("first", Some(SCHEDULE_PERIOD)).await.unwrap();
        cluster.wait_for_replication().await;
        for offset in [2 * SCHEDULE_PERIOD, Duration::ZERO] {
            cluster
                .layout
                .list_nodes(MUNICH)
                .for_each(|node| cluster.get_process(node).set_clock_offset(offset.as_nanos() as i64));
            fixture.sleep(Duration::from_secs(5)).await;
        }
        cluster.wait_for_replication().await;
        assert_eq!(
            join_all(clients.iter().map(async |client| client.list_snapshots().await.unwrap().len())).await,
            [1, 0]
        );
    });
}

#[test]
fn restorations_and_manual_snapshots_do_not_use_up_each_others_limit() {
    run_test_with_sites(12, &["austin"], NodeOptions::default(), async |fixture| {
        let (client, mut undo_snapshots) = (fixture.create_admin(AUSTIN), Vec::new());
        for index in 0..MAX_MANUAL_SNAPSHOT_COUNT {
            undo_snapshots.push(client.create_undo_snapshot().await.unwrap());
            client.create_snapshot(&index.to_string(), None).await.unwrap();
        }
        assert_eq!(client.create_snapshot("last", None).await, Err(NamespaceError::TooManySnapshots.into()));
        undo_snapshots.push(client.create_undo_snapshot().await.unwrap());
        fixture.sleep(Duration::from_secs(2)).await;
        let mut remaining = client.list_snapshots().await.unwrap();
        remaining.retain(|snapshot| snapshot.definition.kind == SnapshotKind::Undo);
        assert_eq!(remaining, undo_snapshots[1..]);
    });
}

#[test]
fn each_user_can_take_a_snapshot_however_many_the_others_have() {
    run_test_with_sites(12, &["austin"], NodeOptions::default(), async |fixture| {
        let (root, mut counts) = (fixture.create_admin(AUSTIN), Vec::new());
        for uid in 1..=10 {
            let (user, mut count) =
                (AdminClient::new(&root.with_credentials(Credentials::new(uid, uid, Vec::new()))), 0);
            while user.create_snapshot(&format!("{uid}-{count}"), None).await.is_ok() {
                count += 1;
            }
            counts.push(count);
        }
        assert_eq!(counts, [128, 64, 32, 16, 8, 8, 8, 8, 8, 8]);
    });
}

#[test]
fn restoring_into_a_split_directory_needs_no_round_trip_for_each_file() {
    let mut options = NodeOptions::default();
    options.namespace.split_threshold = 16;
    run_test_with_sites(13, &["austin"], options, async |fixture| {
        let (simulation, client) = (&fixture.cluster.simulation, fixture.create_admin(AUSTIN));
        let paths = Vec::from_iter((0..400).map(|index| format!("d/{index}")));
        let directory = client.create_directories(b"d", 0o755).await.unwrap();
        for path in &paths {
            client.write_file(path.as_bytes(), b"content").await.unwrap();
        }
        fixture.sleep(Duration::from_secs(2)).await;
        let snapshot = client.create_snapshot("first", None).await.unwrap();
        join_all(paths.iter().map(|path| remove_path(&client, path))).await;
        assert!(fixture.create_client(AUSTIN).get_attributes(directory).await.unwrap().is_split);
        // This client has yet to learn of the split.
        let client = fixture.create_admin(AUSTIN);
        let root = client.find_snapshot_source(&snapshot, &[]).await.unwrap().unwrap();
        let target = client.find_copy_target(&[]).await.unwrap().unwrap();
        simulation.set_lan_conditions(LinkConditions::with_delay(Duration::from_millis(5), Duration::ZERO));
        let start = simulation.get_time();
        assert_eq!(client.copy_tree(root, target, ExistingNames::Replace).await.unwrap().file_count, 400);
        let duration = simulation.get_time() - start;
        assert!(duration < Duration::from_secs(1), "{duration:?}");
    });
}

#[test]
fn a_snapshot_whose_replicas_are_lost_is_incomplete_until_they_are_fetched_again() {
    run_test(1, async |fixture| {
        let (cluster, austin) = (&fixture.cluster, fixture.create_client(AUSTIN));
        let list_incomplete_names = async || {
            let statuses = fixture.create_admin(MUNICH).list_snapshot_statuses().await.unwrap().into_iter();
            let definitions = statuses.filter(|status| !status.is_complete).map(|status| status.snapshot.definition);
            Vec::from_iter(definitions.filter(|each| each.kind == SnapshotKind::Manual).map(|each| each.name))
        };
        let content = fixture.generate_bytes(2 * MIB);
        for (name, content) in [("before", &b"old"[..]), ("backup", &content), ("after", b"new")] {
            austin.write_file(b"file", content).await.unwrap();
            fixture.create_admin(AUSTIN).create_snapshot(name, None).await.unwrap();
            cluster.wait_for_replication().await;
        }
        assert_eq!(list_incomplete_names().await, [""; 0]);

        cluster.simulation.cut_link(AUSTIN, MUNICH);
        cluster.layout.list_nodes(MUNICH).for_each(|node| cluster.wipe_chunks_and_restart_node(node));
        fixture.sleep(TIMEOUT).await;
        assert_eq!(list_incomplete_names().await, ["backup"]);

        cluster.simulation.heal_network();
        fixture.sleep(TIMEOUT).await;
        assert_eq!(list_incomplete_names().await, [""; 0]);
        cluster.simulation.cut_link(AUSTIN, MUNICH);
        assert!(read_tree(&fixture.create_admin(MUNICH), "backup").await["file"] == content);
    });
}
