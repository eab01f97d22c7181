//! The collection of file data, against open files, other sites and faults.

use std::time::Duration;

use futures_util::future::{Either, join_all, select};
use pandofs_admin::AdminClient;
use pandofs_chunks::ChunkError;
use pandofs_client::{Client, Credentials, Error, Inode, OpenOptions};
use pandofs_namespace::release_recovery_window;
use pandofs_progress::get_site_progress;
use pandofs_transport::{NodeId, SiteId};

use crate::fixture::{AUSTIN, COLLECTION_TIME, MUNICH, open_path, read_whole_file, rename_path, run_test};

const MIB: usize = 1 << 20;

#[test]
fn overwritten_and_deleted_data_is_freed_once_it_is_closed() {
    run_test(1, async |fixture| {
        let (austin, contents) = (fixture.create_client(AUSTIN), [4, 2].map(|mib| fixture.generate_bytes(mib * MIB)));
        austin.write_file(b"f", &contents[0]).await.unwrap();
        fixture.cluster.wait_for_replication().await;
        let reader = open_path(&fixture.create_client(MUNICH), "f", OpenOptions::READ).await;
        austin.write_file(b"f", &contents[1]).await.unwrap();
        assert_eq!(fixture.measure_collected_mib(AUSTIN).await, [2; 3]);
        assert!(read_whole_file(&reader).await == contents[0]);

        drop(reader);
        assert_eq!(fixture.measure_collected_mib(MUNICH).await, [2; 3]);
        assert!(fixture.read_converged_files("").await[0].1 == contents[1]);
        austin.remove_file(Inode::ROOT, b"f").await.unwrap();
        for site in [AUSTIN, MUNICH] {
            assert_eq!(fixture.measure_collected_mib(site).await, [0; 3]);
        }
    });
}

#[test]
fn a_cut_off_site_skips_replaced_versions_and_finds_the_data_that_it_revives() {
    run_test(2, async |fixture| {
        let (austin, munich) = (fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
        let contents = [0; 4].map(|_| fixture.generate_bytes(MIB));
        for (name, content) in [(b"a", &contents[0]), (b"b", &contents[1])] {
            austin.write_file(name, content).await.unwrap();
        }
        fixture.cluster.wait_for_replication().await;
        fixture.cluster.simulation.cut_link(AUSTIN, MUNICH);
        for content in [&fixture.generate_bytes(8 * MIB), &fixture.generate_bytes(2 * MIB), &contents[2]] {
            austin.write_file(b"a", content).await.unwrap();
        }
        austin.write_file(b"b", &contents[3]).await.unwrap();
        austin.remove_file(Inode::ROOT, b"b").await.unwrap();
        fixture.measure_collected_mib(AUSTIN).await;

        let file = open_path(&munich, "a", OpenOptions::WRITE).await;
        file.append(b"tail").await.unwrap();
        file.close().await.unwrap();
        rename_path(&munich, "b", "c").await;
        fixture.cluster.simulation.heal_network();
        fixture.cluster.wait_for_replication().await;
        let status = fixture.create_chunk_client(MUNICH).get_node_status(NodeId { site: MUNICH, index: 0 }).await;
        // The last version of `a` can be a fragment, so munich also fetches its predecessor of 2 MiB.
        assert_eq!(status.unwrap().counters.written_bytes as usize / MIB, contents.len() + 2);
        for site in [MUNICH, AUSTIN] {
            assert!(fixture.measure_collected_mib(site).await.iter().all(|&mib| mib <= 3));
        }
        let mut actual = Vec::from_iter(fixture.read_converged_files("").await.into_iter().map(|file| file.1));
        let mut expected = [[&contents[0][..], b"tail"].concat(), contents[2].clone(), contents[3].clone()];
        actual.sort();
        expected.sort();
        assert!(actual == expected);
    });
}

#[test]
fn a_paused_writer_gets_an_error_and_leaves_the_file_intact() {
    run_test(3, async |fixture| {
        let simulation = &fixture.cluster.simulation;
        let process = simulation.start_client(AUSTIN, true);
        let client = Client::new(process.create_router(fixture.cluster.layout.clone()), AUSTIN, Credentials::ROOT);
        client.write_file(b"f", b"old").await.unwrap();
        let (file, content) = (open_path(&client, "f", OpenOptions::WRITE).await, fixture.generate_bytes(2 * MIB));
        file.write_at(0, &content).await.unwrap();
        assert_eq!(fixture.measure_collected_mib(AUSTIN).await, [2; 3]);
        file.sync().await.unwrap();

        file.append(&fixture.generate_bytes(3 * MIB)).await.unwrap();
        simulation.sleep(Duration::from_secs(5)).await;
        process.pause();
        simulation.sleep(Duration::from_secs(120)).await;
        assert_eq!(fixture.measure_collected_mib(AUSTIN).await, [2; 3]);
        process.resume();
        assert_eq!(file.close().await, Err(Error::Content(ChunkError::Unavailable)));
        assert!(fixture.read_converged_files("").await[0].1 == content);
    });
}

#[test]
fn deleting_a_file_frees_space_on_full_disks() {
    run_test(4, async |fixture| {
        for node in fixture.cluster.list_nodes() {
            fixture.cluster.get_storage(node).chunks.disk.set_capacity(16 << 20);
        }
        let (client, contents) = (fixture.create_client(AUSTIN), [0; 2].map(|_| fixture.generate_bytes(10 * MIB)));
        client.write_file(b"a", &contents[0]).await.unwrap();
        assert_eq!(client.write_file(b"b", &contents[1]).await.map(drop), Err(Error::Content(ChunkError::NoSpace)));
        client.remove_file(Inode::ROOT, b"a").await.unwrap();
        assert_eq!(fixture.measure_collected_mib(AUSTIN).await, [0; 3]);
        client.write_file(b"b", &contents[1]).await.unwrap();
        assert!(fixture.read_converged_files("").await[0].1 == contents[1]);
    });
}

#[test]
fn rewrites_that_fill_the_disks_wait_for_collection() {
    run_test(5, async |fixture| {
        for node in fixture.cluster.list_nodes() {
            fixture.cluster.get_storage(node).chunks.disk.set_capacity(32 << 20);
        }
        let (client, mut content) = (fixture.create_client(AUSTIN), Vec::new());
        for _ in 0..100 {
            content = fixture.generate_bytes(MIB);
            client.write_file(b"f", &content).await.unwrap();
        }
        assert!(fixture.read_converged_files("").await[0].1 == content);
    });
}

#[test]
fn saved_files_survive_rounds_that_race_with_duplicates_crashes_and_partitions() {
    for seed in 0..3 {
        run_test(seed, async |fixture| {
            let (cluster, simulation) = (&fixture.cluster, &fixture.cluster.simulation);
            let choose = |count: usize| simulation.generate_random_below(count as u64) as usize;
            let sleep_below = |millis| simulation.sleep(Duration::from_millis(choose(millis) as u64));
            let contents = [0; 12].map(|_| fixture.generate_bytes(20_000));
            let run_writer = async |number: u16| {
                let (client, name) = (fixture.create_client(SiteId(number % 2)), format!("f{number}"));
                let mut content = &contents[0];
                for _ in 0..15 {
                    content = &contents[choose(contents.len())];
                    while client.write_file(name.as_bytes(), content).await.is_err() {}
                    sleep_below(20_000).await;
                    let reader = fixture.create_client(client.get_site());
                    assert!(reader.read_file(name.as_bytes()).await.unwrap() == content, "seed {seed}");
                }
                (name, content.clone().into())
            };
            let inject_faults = Box::pin(async {
                loop {
                    let node = NodeId { site: SiteId(choose(2) as u16), index: choose(3) as u16 };
                    cluster.kill_node_with_power_loss(node);
                    cluster.restart_node(node);
                    simulation.cut_link(AUSTIN, MUNICH);
                    sleep_below(40_000).await;
                    simulation.heal_network();
                    sleep_below(20_000).await;
                }
            });
            let Either::Left((expected, _)) = select(join_all((0..4).map(run_writer)), inject_faults).await;
            simulation.heal_network();
            cluster.wait_for_replication().await;
            // Each site must hold all the data by itself.
            simulation.cut_link(AUSTIN, MUNICH);
            simulation.sleep(COLLECTION_TIME).await;
            assert!(fixture.read_converged_files("").await == expected, "seed {seed}");
        });
    }
}

#[test]
fn a_file_that_is_saved_repeatedly_counts_once_in_the_lag() {
    run_test(20, async |fixture| {
        let (cluster, austin) = (&fixture.cluster, fixture.create_client(AUSTIN));
        cluster.wait_for_replication().await;
        cluster.simulation.cut_link(AUSTIN, MUNICH);
        austin.create_file(Inode::ROOT, b"f", 0o644, &fixture.generate_bytes(MIB)).await.unwrap();
        let file = open_path(&austin, "f", OpenOptions::WRITE).await;
        for expected_mib in 2..10 {
            file.append(&fixture.generate_bytes(MIB)).await.unwrap();
            file.sync().await.unwrap();
            cluster.simulation.sleep(Duration::from_millis(expected_mib % 2 * 3000)).await;
            let lag = get_site_progress(&cluster.administrator, AUSTIN, COLLECTION_TIME).await.lag.unwrap();
            assert_eq!(lag[0].data_bytes >> 20, expected_mib);
        }
    });
}

#[test]
fn data_that_no_site_holds_stays_reported_until_its_file_is_deleted() {
    run_test(21, async |fixture| {
        let (cluster, austin, munich) =
            (&fixture.cluster, fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
        let get_lag = async || get_site_progress(&cluster.administrator, AUSTIN, COLLECTION_TIME).await.lag.unwrap()[0];
        cluster.wait_for_replication().await;
        cluster.simulation.cut_link(AUSTIN, MUNICH);
        // More than 32 chunks, so that the manifest refers to a page.
        austin.write_file(b"lost", &fixture.generate_bytes(33 * MIB)).await.unwrap();
        cluster.layout.list_nodes(AUSTIN).for_each(|node| cluster.kill_node(node));
        for node in cluster.layout.list_nodes(AUSTIN) {
            cluster.wipe_chunks_and_restart_node(node);
        }
        let content = fixture.generate_bytes(MIB);
        cluster.simulation.sleep(Duration::from_secs(10)).await;
        austin.write_file(b"later", &content).await.unwrap();

        let silent_node = NodeId { site: AUSTIN, index: 2 };
        cluster.kill_node(silent_node);
        cluster.simulation.heal_network();
        cluster.simulation.sleep(Duration::from_secs(630)).await;
        assert!(get_lag().await.data_bytes >= 34 << 20);

        cluster.restart_node(silent_node);
        cluster.simulation.sleep(COLLECTION_TIME).await;
        assert!(munich.read_file(b"later").await.unwrap() == content);
        assert_eq!(munich.read_file(b"lost").await, Err(Error::Content(ChunkError::Unavailable)));
        assert!(get_lag().await.data_bytes >= 33 << 20);
        for client in [&austin, &munich] {
            let files = AdminClient::new(client).list_incomplete_files(Inode::ROOT).await.unwrap();
            assert_eq!(
                Vec::from_iter(files.iter().map(|file| file.inode)),
                [client.resolve_path(b"lost").await.unwrap()]
            );
        }

        austin.remove_file(Inode::ROOT, b"lost").await.unwrap();
        cluster.wait_for_replication().await;
        cluster.simulation.sleep(Duration::from_secs(2)).await;
        assert_eq!(get_lag().await.data_bytes, 0);
    });
}

#[test]
fn a_new_leader_does_not_wait_for_data_that_its_site_has_fetched_and_freed() {
    run_test(22, async |fixture| {
        let (cluster, austin) = (&fixture.cluster, fixture.create_client(AUSTIN));
        cluster.wait_for_replication().await;
        // This file keeps the site's stored position, from which a new leader fetches, before the other files.
        cluster.simulation.cut_link(AUSTIN, MUNICH);
        austin.write_file(b"unavailable", &fixture.generate_bytes(MIB)).await.unwrap();
        cluster.layout.list_nodes(AUSTIN).for_each(|node| cluster.wipe_chunks_and_restart_node(node));
        cluster.simulation.heal_network();
        cluster.simulation.sleep(Duration::from_secs(10)).await;
        for directory in ["a", "b", "c", "d"] {
            let path = format!("{directory}/file");
            austin.create_directories(directory.as_bytes(), 0o755).await.unwrap();
            austin.write_file(path.as_bytes(), &fixture.generate_bytes(MIB)).await.unwrap();
            cluster.simulation.sleep(Duration::from_secs(2)).await;
            fixture.create_client(MUNICH).write_file(path.as_bytes(), b"inline").await.unwrap();
        }
        release_recovery_window(&cluster.administrator, MUNICH, AUSTIN, Duration::from_secs(10)).await.unwrap();
        assert!(fixture.measure_collected_mib(MUNICH).await.iter().all(|&mib| mib < 4));

        cluster.layout.list_nodes(MUNICH).for_each(|node| cluster.restart_node(node));
        austin.write_file(b"unavailable", b"inline").await.unwrap();
        cluster.wait_for_replication().await;
    });
}

#[test]
fn a_released_deletion_of_another_site_makes_room_for_the_data_that_precedes_it() {
    run_test(23, async |fixture| {
        for node in fixture.cluster.layout.list_nodes(MUNICH) {
            fixture.cluster.get_storage(node).chunks.disk.set_capacity(16 << 20);
        }
        let client = fixture.create_client(AUSTIN);
        client.write_file(b"a", &fixture.generate_bytes(10 * MIB)).await.unwrap();
        fixture.cluster.wait_for_replication().await;
        client.write_file(b"b", &fixture.generate_bytes(10 * MIB)).await.unwrap();
        client.remove_file(Inode::ROOT, b"a").await.unwrap();
        fixture.cluster.simulation.sleep(Duration::from_secs(40)).await;
        release_recovery_window(&fixture.cluster.administrator, MUNICH, AUSTIN, Duration::from_secs(10)).await.unwrap();
        fixture.cluster.wait_for_replication().await;
    });
}
