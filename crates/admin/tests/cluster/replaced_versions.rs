//! Versions that are replaced or deleted before their data has reached another site.

use std::cell::RefCell;
use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, join, join_all, select};
use pandofs_admin::recover_lost_files;
use pandofs_client::{AttributeChanges, Client, Credentials, Inode, LockOwner, OpenOptions};
use pandofs_namespace::release_recovery_window;
use pandofs_progress::{get_site_position, get_site_progress, retire_sites, wait_for_merges, wait_for_replication};
use pandofs_protocol::is_directory_inode;
use pandofs_server::import_added_site;
use pandofs_transport::SiteId;

use crate::fixture::{
    AUSTIN, Fixture, MUNICH, get_received_bytes, list_names, open_path, read_whole_file, rename_path, run_test,
    run_test_with_sites,
};

const SYDNEY: SiteId = SiteId(2);
const MIB: usize = 1 << 20;
const LINK_MBIT: u32 = 5;
/// Takes 14 s on the link.
const FILE_BYTES: usize = 8 * MIB;
const SAVE_INTERVAL: Duration = Duration::from_secs(4);
const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug)]
enum SaveMethod {
    Rename,
    Unlink,
    Truncate,
}

impl SaveMethod {
    async fn save_file(self, client: &Client, content: &[u8]) {
        match self {
            Self::Rename => {
                client.write_file(b"tmp", content).await.unwrap();
                return rename_path(client, "tmp", "f").await;
            }
            Self::Unlink => client.remove_file(Inode::ROOT, b"f").await.unwrap(),
            Self::Truncate => client.write_file(b"f", b"").await.unwrap(),
        }
        client.write_file(b"f", content).await.unwrap();
    }
}

impl Fixture {
    /// Returns once munich has merged a version of `f` whose data is still on its way.
    async fn start_transfer(&self) -> Vec<u8> {
        self.cluster.simulation.set_wan_bandwidth(Some(LINK_MBIT));
        let content = self.generate_bytes(FILE_BYTES);
        self.create_client(AUSTIN).write_file(b"f", &content).await.unwrap();
        wait_for_merges(&self.cluster.administrator, &[AUSTIN], MUNICH, TIMEOUT).await.unwrap();
        content
    }

    /// Replaces a version of `f` that `targets` hold by a fragment, and returns the open handle.
    async fn start_rewrite(&self, austin: &Client, targets: &[SiteId]) -> pandofs_client::File {
        austin.write_file(b"f", &self.generate_bytes(FILE_BYTES)).await.unwrap();
        wait_for_replication(&self.cluster.administrator, &[AUSTIN], targets, TIMEOUT).await.unwrap();
        austin.write_file(b"f", b"").await.unwrap();
        let file = open_path(austin, "f", OpenOptions::WRITE).await;
        file.append(b"fragment").await.unwrap();
        file.sync().await.unwrap();
        file
    }

    async fn destroy_austin(&self) {
        self.destroy_sites(&[AUSTIN]).await;
    }

    async fn destroy_sites(&self, sites: &[SiteId]) {
        let cluster = &self.cluster;
        sites.iter().flat_map(|&site| cluster.layout.list_nodes(site)).for_each(|node| cluster.kill_node(node));
        let retirements = retire_sites(&cluster.administrator, sites, TIMEOUT).await.unwrap();
        recover_lost_files(&cluster.administrator, &retirements, TIMEOUT, drop).await.unwrap();
    }

    /// Whether a file of munich has one of `contents`.
    async fn has_any_content(&self, contents: &[&[u8]]) -> bool {
        let (client, mut directories) = (self.create_client(MUNICH), vec![Inode::ROOT]);
        while let Some(directory) = directories.pop() {
            for entry in client.list_directory(directory).await.unwrap() {
                if is_directory_inode(entry.inode) {
                    directories.push(entry.inode);
                } else if contents.contains(
                    &&read_whole_file(&client.open_file(entry.inode, OpenOptions::READ).await.unwrap()).await[..],
                ) {
                    return true;
                }
            }
        }
        false
    }

    pub fn set_capacity(&self, site: SiteId, byte_count: u64) {
        let cluster = &self.cluster;
        cluster.layout.list_nodes(site).for_each(|node| cluster.get_storage(node).chunks.disk.set_capacity(byte_count));
    }

    async fn get_data_age(&self) -> Duration {
        get_site_progress(&self.cluster.administrator, AUSTIN, TIMEOUT).await.lag.unwrap()[0].data_age
    }

    async fn sync_austin(&self) {
        wait_for_replication(&self.cluster.administrator, &[AUSTIN], &[MUNICH], TIMEOUT).await.unwrap();
    }
}

/// Saves versions faster than the link ships them until `find_safe_time` returns, and then destroys austin. Each version that
/// was saved by the returned time must survive, or a later one.
fn check_site_loss(method: SaveMethod, find_safe_time: impl AsyncFn(&Fixture) -> Duration) {
    run_test(1, async |fixture| {
        let (cluster, simulation, austin) =
            (&fixture.cluster, &fixture.cluster.simulation, fixture.create_client(AUSTIN));
        austin.write_file(b"f", b"initial").await.unwrap();
        cluster.wait_for_replication().await;
        simulation.set_wan_bandwidth(Some(LINK_MBIT));
        let versions = RefCell::new(Vec::new());
        let save_versions = pin!(async {
            loop {
                let content = fixture.generate_bytes(FILE_BYTES);
                method.save_file(&austin, &content).await;
                versions.borrow_mut().push((simulation.get_time(), content));
                simulation.sleep(SAVE_INTERVAL).await;
            }
        });
        let Either::Left((safe_time, _)) = select(pin!(find_safe_time(&fixture)), save_versions).await;
        fixture.destroy_austin().await;

        let (content, versions) = (fixture.create_client(MUNICH).read_file(b"f").await.unwrap(), versions.take());
        let index = versions.iter().position(|(_, version)| *version == content);
        let safe_index = versions.iter().rposition(|(time, _)| *time <= safe_time);
        assert!(safe_index.is_some() && index >= safe_index, "{method:?}: index={index:?}, safe_index={safe_index:?}");
    });
}

#[test]
fn sync_ends_beside_a_writer_that_outruns_the_link_and_its_version_survives() {
    for method in [SaveMethod::Rename, SaveMethod::Unlink, SaveMethod::Truncate] {
        check_site_loss(method, async |fixture| {
            fixture.cluster.simulation.sleep(Duration::from_secs(10)).await;
            let start = fixture.cluster.simulation.get_time();
            fixture.sync_austin().await;
            start
        });
    }
}

#[test]
fn overlapping_syncs_end_beside_a_writer_that_outruns_the_link_and_their_versions_survive() {
    for method in [SaveMethod::Rename, SaveMethod::Unlink, SaveMethod::Truncate] {
        check_site_loss(method, async |fixture| {
            let run_sync = async |index: u32| {
                fixture.cluster.simulation.sleep(index * SAVE_INTERVAL).await;
                let start = fixture.cluster.simulation.get_time();
                fixture.sync_austin().await;
                start
            };
            join_all((1..=20).map(run_sync)).await.pop().unwrap()
        });
    }
}

#[test]
fn the_lag_covers_a_version_that_was_deleted_or_truncated_for_a_rewrite() {
    for method in [SaveMethod::Unlink, SaveMethod::Truncate] {
        run_test(15, async |fixture| {
            let (cluster, austin) = (&fixture.cluster, fixture.create_client(AUSTIN));
            let content = fixture.start_transfer().await;
            let save_time = cluster.simulation.get_time();
            method.save_file(&austin, b"").await;
            while cluster.simulation.get_time() - save_time <= fixture.get_data_age().await {
                cluster.simulation.sleep(Duration::from_millis(100)).await;
            }
            fixture.start_transfer().await;
            fixture.destroy_austin().await;
            assert!(fixture.create_client(MUNICH).read_file(b"f").await.unwrap() == content, "{method:?}");
        });
    }
}

#[test]
fn a_deleted_file_leaves_the_lag_after_the_retention_time_without_its_data() {
    run_test(16, async |fixture| {
        fixture.start_transfer().await;
        fixture.cluster.simulation.drop_wan_file_data();
        fixture.create_client(AUSTIN).remove_file(Inode::ROOT, b"f").await.unwrap();
        for (seconds, is_in_lag) in [(28, true), (7, false)] {
            fixture.cluster.simulation.sleep(Duration::from_secs(seconds)).await;
            assert_eq!(!fixture.get_data_age().await.is_zero(), is_in_lag);
        }
    });
}

#[test]
fn the_lag_of_a_writer_that_outruns_the_link_is_bounded_and_covers_the_loss() {
    check_site_loss(SaveMethod::Rename, async |Fixture { cluster }| {
        cluster.simulation.sleep(Duration::from_secs(150)).await;
        let start = cluster.simulation.get_time();
        let age = get_site_progress(&cluster.administrator, AUSTIN, TIMEOUT).await.lag.unwrap()[0].data_age;
        assert!(age < Duration::from_secs(70), "age={age:?}");
        start - age
    });
}

#[test]
fn a_point_takes_one_transfer_beside_a_writer_that_outruns_the_link() {
    check_site_loss(SaveMethod::Rename, async |Fixture { cluster }| {
        let (mut age_sum, mut safe_time, sample_count) = (Duration::ZERO, Duration::ZERO, 200);
        cluster.simulation.sleep(Duration::from_secs(30)).await;
        for _ in 0..sample_count {
            cluster.simulation.sleep(Duration::from_secs(1)).await;
            let start = cluster.simulation.get_time();
            let lag = get_site_progress(&cluster.administrator, AUSTIN, TIMEOUT).await.lag.unwrap()[0];
            (age_sum, safe_time) = (age_sum + lag.complete_age, start.saturating_sub(lag.data_age));
        }
        // The newest complete point is between one and two transfers old.
        assert!(age_sum / sample_count < Duration::from_secs(23), "mean_age={:?}", age_sum / sample_count);
        safe_time
    });
}

#[test]
fn a_file_that_is_copied_and_then_deleted_or_truncated_stays_in_the_lag_until_it_or_the_copy_arrives() {
    // The site that changes the file, and the lengths with which it overwrites it. Without any, it deletes the file.
    for (site, lengths) in
        [(AUSTIN, &[][..]), (MUNICH, &[]), (AUSTIN, &[0]), (AUSTIN, &[100_000]), (AUSTIN, &[0, 5 * MIB])]
    {
        run_test(2, async |fixture| {
            let (simulation, austin) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
            let content = fixture.start_transfer().await;
            // Its priority is lower than that of the other versions.
            let archive = [fixture.generate_bytes(FILE_BYTES), vec![1; 60 * MIB]].concat();
            let rotate_file = pin!(async {
                simulation.sleep(Duration::from_secs(1)).await;
                austin.create_directories(b"old", 0o755).await.unwrap();
                austin.write_file(b"old/f.gz", &archive).await.unwrap();
                let client = fixture.create_client(site);
                wait_for_merges(&fixture.cluster.administrator, &[AUSTIN], site, TIMEOUT).await.unwrap();
                if lengths.is_empty() {
                    client.remove_file(Inode::ROOT, b"f").await.unwrap();
                }
                for &length in lengths {
                    client.write_file(b"f", &fixture.generate_bytes(length)).await.unwrap();
                }
                pending::<()>().await;
            });
            let wait_for_lag = pin!(async {
                let get_position =
                    async || get_site_position(&fixture.cluster.administrator, MUNICH, TIMEOUT).await.unwrap();
                let written = get_position().await.merged.get(AUSTIN);
                while get_position().await.settled.get(AUSTIN) < written {
                    simulation.sleep(Duration::from_millis(100)).await;
                }
            });
            select(wait_for_lag, rotate_file).await;
            fixture.destroy_austin().await;
            assert!(fixture.has_any_content(&[&content, &archive]).await, "{site:?} {lengths:?}");
        });
    }
}

#[test]
fn a_handle_reads_a_deleted_file_that_its_site_never_fetched() {
    run_test(3, async |fixture| {
        let (content, munich) = (fixture.start_transfer().await, fixture.create_client(MUNICH));
        let file = open_path(&munich, "f", OpenOptions::READ).await;
        munich.remove_file(Inode::ROOT, b"f").await.unwrap();
        fixture.measure_collected_mib(AUSTIN).await;
        assert!(read_whole_file(&file).await == content);

        drop(file);
        for site in [AUSTIN, MUNICH] {
            assert_eq!(fixture.measure_collected_mib(site).await, [0; 3]);
        }
    });
}

#[test]
fn a_full_origin_keeps_what_a_handle_at_a_cut_off_site_lacks() {
    for should_restart in [false, true] {
        run_test(20, async |fixture| {
            let (simulation, austin) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
            let content = fixture.start_transfer().await;
            let file = open_path(&fixture.create_client(MUNICH), "f", OpenOptions::READ_WRITE).await;
            // A site with space would fetch the truncated version.
            fixture.set_capacity(MUNICH, 1 << 20);
            austin.write_file(b"f", b"").await.unwrap();
            fixture.sync_austin().await;
            fixture.set_capacity(MUNICH, 1 << 30);
            fixture.measure_collected_mib(AUSTIN).await;
            simulation.cut_link(AUSTIN, MUNICH);
            if should_restart {
                fixture.cluster.layout.list_nodes(AUSTIN).for_each(|node| fixture.cluster.restart_node(node));
                simulation.sleep(Duration::from_secs(10)).await;
            }
            fixture.set_capacity(AUSTIN, 4 << 20);
            austin.write_file(b"other", &fixture.generate_bytes(MIB)).await.unwrap_err();
            fixture.measure_collected_mib(AUSTIN).await;
            simulation.heal_network();
            assert!(read_whole_file(&file).await == content, "{should_restart}");
        });
    }
}

#[test]
fn a_conflict_copy_that_is_renamed_in_a_partition_keeps_its_data() {
    for is_origin_full in [false, true] {
        run_test(4, async |fixture| {
            let (cluster, austin, munich) =
                (&fixture.cluster, fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
            austin.write_file(b"f", b"base").await.unwrap();
            cluster.wait_for_replication().await;
            let file = open_path(&munich, "f", OpenOptions::WRITE).await;
            file.write_at(0, b"edit").await.unwrap();
            let content = fixture.start_transfer().await;
            cluster.simulation.cut_link(AUSTIN, MUNICH);
            file.close().await.unwrap();
            rename_path(&munich, &list_names(&munich, Inode::ROOT).await[1], "kept").await;
            austin.write_file(b"f", b"second").await.unwrap();
            if is_origin_full {
                fixture.set_capacity(AUSTIN, 9 << 20);
                austin.write_file(b"f", &fixture.generate_bytes(MIB)).await.unwrap_err();
            }
            fixture.measure_collected_mib(AUSTIN).await;
            cluster.simulation.heal_network();
            assert!(fixture.read_converged_files("").await.contains(&("kept".into(), content.into())));
        });
    }
}

#[test]
fn two_sites_whose_disks_are_full_of_replaced_versions_converge() {
    run_test(5, async |fixture| {
        let cluster = &fixture.cluster;
        cluster.list_nodes().into_iter().for_each(|node| cluster.get_storage(node).chunks.disk.set_capacity(16 << 20));
        cluster.wait_for_replication().await;
        cluster.simulation.cut_link(AUSTIN, MUNICH);
        for (site, name) in [(AUSTIN, b"a"), (MUNICH, b"m")] {
            let client = fixture.create_client(site);
            for _ in 0..8 {
                let _ = client.write_file(name, &fixture.generate_bytes(3 * MIB)).await;
            }
        }
        cluster.simulation.heal_network();
        fixture.measure_collected_mib(AUSTIN).await;
        assert_eq!(fixture.read_converged_files("").await.len(), 2);
        assert_eq!(fixture.measure_collected_mib(AUSTIN).await, [6; 3]);
    });
}

#[test]
fn a_full_site_keeps_the_earlier_content_of_a_file_that_it_cannot_fetch() {
    for method in [SaveMethod::Rename, SaveMethod::Unlink, SaveMethod::Truncate] {
        run_test(6, async |fixture| {
            let (cluster, austin, content) =
                (&fixture.cluster, fixture.create_client(AUSTIN), fixture.generate_bytes(MIB));
            fixture.set_capacity(MUNICH, 6 << 20);
            austin.write_file(b"f", &content).await.unwrap();
            cluster.wait_for_replication().await;
            method.save_file(&austin, &fixture.generate_bytes(FILE_BYTES)).await;
            cluster.simulation.sleep(TIMEOUT).await;
            fixture.destroy_austin().await;
            assert!(fixture.create_client(MUNICH).read_file(b"f").await.unwrap() == content, "{method:?}");
        });
    }
}

#[test]
fn a_full_site_keeps_the_input_of_a_missing_file_until_its_window_is_released() {
    for (input_bytes, is_released) in [(MIB, false), (3 * FILE_BYTES, false), (3 * FILE_BYTES, true)] {
        run_test(25, async |fixture| {
            let (cluster, austin, munich) =
                (&fixture.cluster, fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
            let content = fixture.generate_bytes(input_bytes);
            fixture.set_capacity(MUNICH, (input_bytes + 4 * MIB) as u64);
            austin.write_file(b"input", &content).await.unwrap();
            cluster.wait_for_replication().await;
            austin.write_file(b"input.gz", &fixture.generate_bytes(3 * FILE_BYTES)).await.unwrap();
            austin.remove_file(Inode::ROOT, b"input").await.unwrap();
            cluster.simulation.sleep(TIMEOUT).await;
            assert!(!fixture.get_data_age().await.is_zero());
            if is_released {
                let freed_bytes =
                    release_recovery_window(&cluster.administrator, MUNICH, AUSTIN, TIMEOUT).await.unwrap();
                assert_eq!(freed_bytes as usize / MIB, input_bytes / MIB);
                cluster.simulation.sleep(TIMEOUT / 2).await;
                assert!(fixture.get_data_age().await.is_zero());
            } else {
                fixture.destroy_austin().await;
                assert!(munich.read_file(b"lost+found-austin/input").await.unwrap() == content);
            }
        });
    }
}

#[test]
fn a_full_site_keeps_the_input_of_a_missing_file_although_a_third_site_holds_that_file() {
    run_test_with_sites(36, &["austin", "munich", "sydney"], Default::default(), async |fixture| {
        let (cluster, austin) = (&fixture.cluster, fixture.create_client(AUSTIN));
        fixture.set_capacity(MUNICH, 16 << 20);
        let input = fixture.generate_bytes(10 * MIB);
        austin.write_file(b"input", &input).await.unwrap();
        cluster.wait_for_replication().await;
        austin.write_file(b"input.gz", &fixture.generate_bytes(10 * MIB)).await.unwrap();
        cluster.simulation.sleep(SAVE_INTERVAL).await;
        austin.remove_file(Inode::ROOT, b"input").await.unwrap();
        cluster.simulation.sleep(TIMEOUT).await;
        wait_for_replication(&cluster.administrator, &[AUSTIN], &[SYDNEY], TIMEOUT).await.unwrap();
        assert!(!fixture.get_data_age().await.is_zero(), "munich has no room for `input.gz`");

        fixture.set_capacity(MUNICH, 1 << 30);
        fixture.destroy_sites(&[AUSTIN, SYDNEY]).await;
        assert!(fixture.has_any_content(&[&input]).await);
    });
}

/// A job repeats `write stepN; rm stepN`, so that nearly all states of the tree have none of its files. Other jobs of the same user
/// keep the link busy, and write temporary files. `find_safe_time` is as in [`check_site_loss`].
fn check_successor_survives(has_step_directories: bool, find_safe_time: impl AsyncFn(&Fixture) -> Duration) {
    run_test(2, async |fixture| {
        let (simulation, austin) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
        simulation.set_wan_bandwidth(Some(LINK_MBIT));
        let steps = RefCell::new(Vec::new());
        let run_jobs = pin!(async {
            for index in 0.. {
                let (name, content) = (format!("step{index}"), fixture.generate_bytes(2 * MIB));
                let (parent, path) = match has_step_directories {
                    true => (
                        austin.create_directory(Inode::ROOT, name.as_bytes(), 0o755).await.unwrap().inode,
                        format!("{name}/{name}"),
                    ),
                    false => (Inode::ROOT, name.clone()),
                };
                SaveMethod::Rename.save_file(&austin, &fixture.generate_bytes(4 * MIB)).await;
                simulation.sleep(SAVE_INTERVAL / 2).await;
                austin.write_file(path.as_bytes(), &content).await.unwrap();
                steps.borrow_mut().push((simulation.get_time(), content));
                austin.remove_file(parent, name.as_bytes()).await.unwrap();
                let temporary_name = format!("temp{index}");
                austin.write_file(temporary_name.as_bytes(), &fixture.generate_bytes(MIB / 4)).await.unwrap();
                austin.remove_file(Inode::ROOT, temporary_name.as_bytes()).await.unwrap();
                simulation.sleep(SAVE_INTERVAL / 2).await;
            }
        });
        let Either::Left((safe_time, _)) = select(pin!(find_safe_time(&fixture)), run_jobs).await else {
            unreachable!("the jobs do not end")
        };
        fixture.destroy_austin().await;

        let steps = steps.take();
        let safe_index = steps.iter().rposition(|(time, _)| *time <= safe_time).expect("a step is protected");
        let contents = Vec::from_iter(steps[safe_index..].iter().map(|(_, content)| &content[..]));
        assert!(fixture.has_any_content(&contents).await, "safe_index={safe_index}, step_count={}", steps.len());
    });
}

#[test]
fn the_lag_covers_a_job_that_deletes_each_file_before_it_writes_the_successor_at_another_path() {
    for has_step_directories in [false, true] {
        check_successor_survives(has_step_directories, async |fixture| {
            fixture.cluster.simulation.sleep(2 * TIMEOUT).await;
            fixture.cluster.simulation.get_time() - fixture.get_data_age().await
        });
    }
}

#[test]
fn sync_covers_a_deleted_file_whose_successor_gets_another_path() {
    for has_step_directories in [false, true] {
        check_successor_survives(has_step_directories, async |fixture| {
            fixture.cluster.simulation.sleep(Duration::from_secs(21)).await;
            let start = fixture.cluster.simulation.get_time();
            fixture.sync_austin().await;
            start
        });
    }
}

#[test]
fn sync_fails_if_its_target_gets_only_the_fragment_of_a_version_that_was_whole_at_the_call() {
    run_test(37, async |fixture| {
        let (cluster, austin) = (&fixture.cluster, fixture.create_client(AUSTIN));
        fixture.set_capacity(MUNICH, 6 << 20);
        austin.write_file(b"f", &fixture.generate_bytes(FILE_BYTES)).await.unwrap();
        let run_sync = async |index: u32| {
            cluster.simulation.sleep(index * Duration::from_secs(1)).await;
            austin.write_file(b"log", index.to_string().as_bytes()).await.unwrap();
            wait_for_replication(&cluster.administrator, &[AUSTIN], &[MUNICH], 2 * TIMEOUT).await
        };
        let rewrite_file = async {
            cluster.simulation.sleep(2 * SAVE_INTERVAL).await;
            SaveMethod::Truncate.save_file(&austin, b"fragment").await;
        };
        // The last two calls have no points of their own.
        let (results, ()) = join(join_all((0..6).map(run_sync)), rewrite_file).await;
        assert!(results.iter().all(Result::is_err), "{results:?}");
        fixture.sync_austin().await;
    });
}

#[test]
fn a_site_that_is_full_of_rewritten_versions_evicts_the_oldest_and_catches_up() {
    run_test(34, async |fixture| {
        let austin = fixture.create_client(AUSTIN);
        fixture.set_capacity(MUNICH, 14 << 20);
        austin.write_file(b"f", b"").await.unwrap();
        for _ in 0..20 {
            SaveMethod::Truncate.save_file(&austin, &fixture.generate_bytes(2 * MIB)).await;
            fixture.cluster.simulation.sleep(Duration::from_secs(3)).await;
        }
        fixture.sync_austin().await;
    });
}

#[test]
fn a_full_origin_keeps_what_a_handle_has_opened_just_before_a_partition() {
    for delay_seconds in [0, 5] {
        run_test(35, async |fixture| {
            let (simulation, austin) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
            // Munich holds the chunks of the overwrite, so it skips the opened version without any transfer.
            let pattern = fixture.generate_bytes(FILE_BYTES);
            austin.write_file(b"pattern", &pattern).await.unwrap();
            fixture.sync_austin().await;
            simulation.sleep(Duration::from_secs(delay_seconds)).await;
            simulation.set_wan_bandwidth(Some(LINK_MBIT));
            austin.write_file(b"target", &fixture.generate_bytes(2 * MIB)).await.unwrap();
            simulation.sleep(Duration::from_secs(1)).await;
            let content = fixture.start_transfer().await;
            let file = open_path(&fixture.create_client(MUNICH), "f", OpenOptions::READ_WRITE).await;
            let writer = open_path(&austin, "f", OpenOptions::WRITE).await;
            writer.write_at(0, &pattern).await.unwrap();
            writer.close().await.unwrap();
            fixture.sync_austin().await;
            simulation.sleep(Duration::from_secs(2)).await;
            simulation.cut_link(AUSTIN, MUNICH);
            fixture.set_capacity(AUSTIN, 4 << 20);
            austin.write_file(b"other", &fixture.generate_bytes(MIB)).await.unwrap_err();
            fixture.measure_collected_mib(AUSTIN).await;
            simulation.heal_network();
            assert!(read_whole_file(&file).await == content, "delay_seconds={delay_seconds}");
        });
    }
}

#[test]
fn sync_to_a_full_site_ends_without_a_version_that_was_truncated_before_it() {
    run_test(26, async |fixture| {
        let austin = fixture.create_client(AUSTIN);
        fixture.set_capacity(MUNICH, 6 << 20);
        for byte_count in [FILE_BYTES, 100_000] {
            austin.write_file(b"f", &fixture.generate_bytes(byte_count)).await.unwrap();
        }
        fixture.cluster.simulation.sleep(SAVE_INTERVAL).await;
        fixture.sync_austin().await;
    });
}

#[test]
fn a_full_site_keeps_the_newest_whole_version_beside_the_fragments_of_a_rewrite() {
    for method in [SaveMethod::Unlink, SaveMethod::Truncate] {
        run_test(28, async |fixture| {
            let (cluster, austin) = (&fixture.cluster, fixture.create_client(AUSTIN));
            let contents = [2 * MIB; 3].map(|byte_count| fixture.generate_bytes(byte_count));
            fixture.set_capacity(MUNICH, 9 << 20);
            for content in &contents {
                austin.write_file(b"f", content).await.unwrap();
                cluster.wait_for_replication().await;
            }
            method.save_file(&austin, b"").await;
            let file = open_path(&austin, "f", OpenOptions::WRITE).await;
            for byte_count in [100_000, 10_000, 10_000, 3 * MIB] {
                cluster.wait_for_replication().await;
                if byte_count > MIB {
                    cluster.simulation.drop_wan_file_data();
                }
                file.append(&fixture.generate_bytes(byte_count)).await.unwrap();
                file.sync().await.unwrap();
                // The update of a header does not enlarge the fragment.
                file.write_at(0, &fixture.generate_bytes(100)).await.unwrap();
                file.sync().await.unwrap();
            }
            fixture.set_capacity(MUNICH, 6 << 20);
            let (munich, content) = (fixture.create_client(MUNICH), fixture.generate_bytes(MIB));
            munich.write_file(b"other", &content).await.unwrap_err();
            cluster.simulation.sleep(2 * TIMEOUT).await;
            fixture.destroy_austin().await;
            assert!(munich.read_file(b"f").await.unwrap() == contents[2], "{method:?}");
        });
    }
}

/// `source` is renamed to `target`, after which the backup file has the path `backup`.
fn check_fallback_with_replaced_backup(source: &str, target: &str, backup: &str, is_edited: bool) {
    run_test(32, async |fixture| {
        let (cluster, austin) = (&fixture.cluster, fixture.create_client(AUSTIN));
        let content = fixture.generate_bytes(4 * MIB);
        fixture.set_capacity(MUNICH, 6 << 20);
        let directory = austin.create_directories(b"a/d", 0o755).await.unwrap();
        austin.write_file(b"a/d/f", &content).await.unwrap();
        cluster.wait_for_replication().await;
        rename_path(&austin, source, target).await;
        for _ in 0..2 {
            if !is_edited {
                austin.remove_file(if backup == "f" { Inode::ROOT } else { directory }, b"f").await.unwrap();
            }
            austin.write_file(backup.as_bytes(), &fixture.generate_bytes(100_000)).await.unwrap();
            cluster.wait_for_replication().await;
        }
        austin.create_directories(b"a/d", 0o755).await.unwrap();
        austin.write_file(b"a/d/f", &fixture.generate_bytes(3 * MIB)).await.unwrap();
        austin.remove_file(if backup == "f" { Inode::ROOT } else { directory }, b"f").await.unwrap();
        cluster.simulation.sleep(TIMEOUT).await;
        fixture.destroy_austin().await;
        let restored = fixture.create_client(MUNICH).read_file(b"a/d/f").await.unwrap();
        assert!(restored == content, "source={source}, is_edited={is_edited}");
    });
}

#[test]
fn a_full_site_keeps_a_fallback_whose_backup_is_replaced() {
    for is_edited in [false, true] {
        check_fallback_with_replaced_backup("a/d/f", "f", "f", is_edited);
        check_fallback_with_replaced_backup("a/d", "b", "b/f", is_edited);
    }
    check_fallback_with_replaced_backup("a", "b", "b/d/f", true);
}

#[test]
fn a_full_site_keeps_a_fallback_whose_backup_is_replaced_below_a_renamed_ancestor() {
    check_fallback_with_replaced_backup("a", "b", "b/d/f", false);
}

/// Runs `test` once munich has merged the racing `writes` to `f`, each a site and a length. Equal lengths have equal contents.
fn run_test_after_race(writes: &[(SiteId, usize)], test: impl AsyncFnOnce(Fixture, Vec<u8>)) {
    run_test_with_sites(7, &["austin", "munich", "sydney"], Default::default(), async |fixture| {
        let (cluster, content) = (&fixture.cluster, fixture.generate_bytes(FILE_BYTES));
        fixture.create_client(AUSTIN).write_file(b"f", b"base").await.unwrap();
        cluster.wait_for_replication().await;
        cluster.simulation.partition_sites(&[&[AUSTIN], &[MUNICH], &[SYDNEY]]);
        for &(site, length) in writes {
            fixture.create_client(site).write_file(b"f", &content[FILE_BYTES - length..]).await.unwrap();
        }
        cluster.simulation.set_wan_bandwidth(Some(LINK_MBIT));
        cluster.simulation.heal_network();
        wait_for_merges(&cluster.administrator, &[AUSTIN, SYDNEY], MUNICH, TIMEOUT).await.unwrap();
        test(fixture, content).await;
    });
}

#[test]
fn sync_waits_for_a_version_that_was_renamed_as_the_equal_one_of_another_site() {
    run_test_after_race(&[(AUSTIN, FILE_BYTES), (SYDNEY, FILE_BYTES), (MUNICH, 8)], async |fixture, content| {
        let munich = fixture.create_client(MUNICH);
        rename_path(&munich, &list_names(&munich, Inode::ROOT).await[1], "kept").await;
        fixture.sync_austin().await;
        fixture.cluster.simulation.partition_sites(&[&[AUSTIN, SYDNEY], &[MUNICH]]);
        assert!(munich.read_file(b"kept").await.unwrap() == content);
    });
}

#[test]
fn sync_does_not_wait_for_the_racing_version_of_a_third_site() {
    run_test_after_race(&[(SYDNEY, FILE_BYTES), (AUSTIN, FILE_BYTES - 8), (AUSTIN, 8)], async |fixture, _| {
        fixture.cluster.simulation.drop_wan_file_data();
        fixture.sync_austin().await;
    });
}

#[test]
fn an_append_to_a_version_that_has_returned_from_another_site_waits_for_its_data() {
    run_test(8, async |fixture| {
        let (cluster, austin, munich) =
            (&fixture.cluster, fixture.create_client(AUSTIN), fixture.create_client(MUNICH));
        austin.write_file(b"f", b"base").await.unwrap();
        cluster.wait_for_replication().await;
        let file = open_path(&munich, "f", OpenOptions::WRITE).await;
        file.write_at(0, b"edit").await.unwrap();
        let content = fixture.generate_bytes(FILE_BYTES);
        austin.write_file(b"f", &content).await.unwrap();
        cluster.wait_for_replication().await;
        cluster.simulation.sleep(Duration::from_secs(1)).await;
        cluster.simulation.set_wan_bandwidth(Some(LINK_MBIT));
        cluster.simulation.cut_link(AUSTIN, MUNICH);
        file.close().await.unwrap();
        rename_path(&munich, &list_names(&munich, Inode::ROOT).await[1], "kept").await;
        austin.write_file(b"f", b"second").await.unwrap();
        // Only a full disk makes a site collect during a partition.
        fixture.set_capacity(AUSTIN, 9 << 20);
        austin.write_file(b"f", &fixture.generate_bytes(MIB)).await.unwrap();
        assert_eq!(fixture.measure_collected_mib(AUSTIN).await, [1; 3]);
        fixture.set_capacity(AUSTIN, 1 << 30);

        cluster.simulation.heal_network();
        wait_for_merges(&cluster.administrator, &[MUNICH], AUSTIN, TIMEOUT).await.unwrap();
        let file = open_path(&austin, "kept", OpenOptions::WRITE).await;
        file.append(b"line").await.unwrap();
        file.close().await.unwrap();
        cluster.simulation.cut_link(AUSTIN, MUNICH);
        assert!(austin.read_file(b"kept").await.unwrap() == [&content[..], b"line"].concat());
    });
}

#[test]
fn the_fragment_of_a_rewrite_is_no_substitute_for_the_version_that_sync_waits_for() {
    for method in [SaveMethod::Unlink, SaveMethod::Truncate] {
        run_test(9, async |fixture| {
            let (simulation, austin) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
            let content = fixture.start_transfer().await;
            let rewrite_file = pin!(async {
                simulation.sleep(Duration::from_secs(1)).await;
                method.save_file(&austin, b"").await;
                pending::<()>().await;
            });
            select(pin!(fixture.sync_austin()), rewrite_file).await;
            fixture.start_transfer().await;
            fixture.destroy_austin().await;
            assert!(fixture.create_client(MUNICH).read_file(b"f").await.unwrap() == content, "{method:?}");
        });
    }
}

#[test]
fn an_added_site_fetches_a_conflict_copy_whose_file_changes_during_the_import() {
    for should_rename in [false, true] {
        run_test(10, async |original| {
            let (simulation, content) = (&original.cluster.simulation, original.generate_bytes(FILE_BYTES));
            original.create_client(AUSTIN).write_file(b"f", b"base").await.unwrap();
            original.cluster.wait_for_replication().await;
            simulation.cut_link(AUSTIN, MUNICH);
            original.create_client(MUNICH).write_file(b"f", &content).await.unwrap();
            original.create_client(AUSTIN).write_file(b"f", &original.generate_bytes(2 * MIB)).await.unwrap();
            simulation.heal_network();
            original.cluster.wait_for_replication().await;

            let fixture = Fixture { cluster: original.cluster.append_site("sydney", 3) };
            let cluster = &fixture.cluster;
            cluster
                .list_nodes()
                .into_iter()
                .filter(|node| node.site != SYDNEY)
                .for_each(|node| cluster.restart_node(node));
            simulation.sleep(Duration::from_secs(5)).await;
            simulation.set_wan_bandwidth(Some(LINK_MBIT));
            import_added_site(&cluster.administrator, SYDNEY, AUSTIN, &|_| {}).await.unwrap();
            let sydney = fixture.create_client(SYDNEY);
            if should_rename {
                rename_path(&sydney, &list_names(&sydney, Inode::ROOT).await[1], "kept").await;
            }
            fixture.create_client(AUSTIN).write_file(b"f", &fixture.generate_bytes(2 * MIB)).await.unwrap();
            cluster.wait_for_replication().await;
            simulation.partition_sites(&[&[AUSTIN, MUNICH], &[SYDNEY]]);
            let name = &list_names(&sydney, Inode::ROOT).await[1];
            assert!(sydney.read_file(name.as_bytes()).await.unwrap() == content);
        });
    }
}

#[test]
fn sync_within_a_rewrite_waits_for_the_deleted_version_and_not_for_the_later_one() {
    run_test(11, async |fixture| {
        let (simulation, austin) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
        let content = fixture.start_transfer().await;
        austin.remove_file(Inode::ROOT, b"f").await.unwrap();
        let write_later_file = async {
            simulation.sleep(Duration::from_millis(500)).await;
            austin.write_file(b"f", &fixture.generate_bytes(4 * FILE_BYTES)).await.unwrap();
        };
        let start = simulation.get_time();
        join(fixture.sync_austin(), write_later_file).await;
        assert!(simulation.get_time() - start < Duration::from_secs(20));
        fixture.destroy_austin().await;
        assert!(fixture.create_client(MUNICH).read_file(b"f").await.unwrap() == content);
    });
}

#[test]
fn the_transfers_of_small_files_end_when_the_files_are_replaced() {
    check_replaced_transfers(1_000_000, 50, Duration::from_millis(200));
}

#[test]
fn batched_transfers_end_when_the_files_are_replaced() {
    check_replaced_transfers(60_000, 1000, Duration::from_millis(20));
}

fn check_replaced_transfers(byte_count: usize, save_count: usize, save_interval: Duration) {
    run_test(12, async |fixture| {
        let (simulation, austin) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
        simulation.set_wan_bandwidth(Some(LINK_MBIT));
        for _ in 0..save_count {
            SaveMethod::Rename.save_file(&austin, &fixture.generate_bytes(byte_count)).await;
            simulation.sleep(save_interval).await;
        }
        let start = simulation.get_time();
        fixture.sync_austin().await;
        assert!(simulation.get_time() - start < Duration::from_secs(30));
    });
}

#[test]
fn deleted_files_in_the_lag_are_freed_before_they_fill_the_disks() {
    run_test(13, async |fixture| {
        let (cluster, austin) = (&fixture.cluster, fixture.create_client(AUSTIN));
        fixture.set_capacity(AUSTIN, 40 << 20);
        fixture.set_capacity(MUNICH, 1 << 20);
        austin.write_file(b"in_lag", &fixture.generate_bytes(2 * MIB)).await.unwrap();
        for _ in 0..80 {
            SaveMethod::Rename.save_file(&austin, &fixture.generate_bytes(MIB)).await;
            cluster.simulation.sleep(Duration::from_secs(2)).await;
        }
        fixture.set_capacity(MUNICH, 1 << 30);
        assert_eq!(fixture.read_converged_files("").await.len(), 2);
    });
}

#[test]
fn a_site_collects_while_it_reaches_another_only_through_a_third() {
    run_test_with_sites(14, &["austin", "munich", "sydney"], Default::default(), async |fixture| {
        let austin = fixture.create_client(AUSTIN);
        fixture.cluster.wait_for_replication().await;
        fixture.cluster.simulation.cut_link(AUSTIN, MUNICH);
        austin.write_file(b"f", &fixture.generate_bytes(2 * MIB)).await.unwrap();
        austin.remove_file(Inode::ROOT, b"f").await.unwrap();
        // The skipped file stays in the lag for one rewrite window.
        fixture.cluster.simulation.sleep(pandofs_server::NodeOptions::default().store.rewrite_window).await;
        assert_eq!(fixture.measure_collected_mib(AUSTIN).await, [0; 3]);
    });
}

#[test]
fn a_fragment_as_large_as_the_truncated_version_is_no_substitute() {
    run_test(17, async |fixture| {
        let (simulation, austin) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
        fixture.cluster.wait_for_replication().await;
        simulation.cut_link(AUSTIN, MUNICH);
        austin.write_file(b"f", &fixture.generate_bytes(MIB)).await.unwrap();
        let file = open_path(&austin, "f", OpenOptions::WRITE).await;
        file.set_size(0).await.unwrap();
        file.write_at(0, &fixture.generate_bytes(MIB)).await.unwrap();
        file.sync().await.unwrap();
        simulation.sleep(Duration::from_secs(2)).await;
        simulation.heal_network();
        while !fixture.get_data_age().await.is_zero() {
            simulation.sleep(Duration::from_millis(100)).await;
        }
        assert!(get_received_bytes(&fixture).await >= 2 * MIB as u64);
    });
}

#[test]
fn a_full_origin_keeps_the_version_that_sync_waits_for() {
    run_test(18, async |fixture| {
        let (simulation, austin) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
        simulation.set_wan_bandwidth(Some(LINK_MBIT));
        let content = fixture.generate_bytes(4 * FILE_BYTES);
        austin.write_file(b"f", &content).await.unwrap();
        let truncate_file = async {
            simulation.sleep(Duration::from_secs(1)).await;
            austin.write_file(b"f", b"").await.unwrap();
            fixture.set_capacity(AUSTIN, 33 << 20);
            // The write waits for the space of that version.
            austin.write_file(b"other", &fixture.generate_bytes(MIB)).await.unwrap();
            assert!(get_received_bytes(&fixture).await >= content.len() as u64);
        };
        join(fixture.sync_austin(), truncate_file).await;
        assert!(get_received_bytes(&fixture).await >= content.len() as u64);
    });
}

#[test]
fn the_lag_to_a_relayed_site_is_bounded_beside_a_writer_that_outruns_the_link() {
    run_test_with_sites(19, &["austin", "munich", "sydney"], Default::default(), async |fixture| {
        let (cluster, austin) = (&fixture.cluster, fixture.create_client(AUSTIN));
        cluster.wait_for_replication().await;
        cluster.simulation.set_wan_bandwidth(Some(LINK_MBIT));
        cluster.simulation.cut_link(AUSTIN, MUNICH);
        for _ in 0..200 {
            SaveMethod::Rename.save_file(&austin, &fixture.generate_bytes(2 * MIB)).await;
            cluster.simulation.sleep(Duration::from_secs(1)).await;
        }
        let age = fixture.get_data_age().await;
        assert!(age < Duration::from_secs(100), "age={age:?}");
        fixture.sync_austin().await;
    });
}

#[test]
fn sync_does_not_wait_for_the_version_of_a_third_site_that_its_origin_has_renamed() {
    run_test_after_race(&[(SYDNEY, FILE_BYTES), (AUSTIN, 8)], async |fixture, content| {
        let (cluster, austin) = (&fixture.cluster, fixture.create_client(AUSTIN));
        wait_for_merges(&cluster.administrator, &[SYDNEY], AUSTIN, TIMEOUT).await.unwrap();
        cluster.simulation.partition_sites(&[&[AUSTIN, MUNICH], &[SYDNEY]]);
        rename_path(&austin, &list_names(&austin, Inode::ROOT).await[1], "kept").await;
        fixture.sync_austin().await;
        fixture.create_client(SYDNEY).write_file(b"f", b"later").await.unwrap();
        cluster.simulation.heal_network();
        cluster.wait_for_replication().await;
        cluster.simulation.partition_sites(&[&[AUSTIN, SYDNEY], &[MUNICH]]);
        assert!(fixture.create_client(MUNICH).read_file(b"kept").await.unwrap() == content);
    });
}

/// A point needs all temporary files of one rewrite window, so the lag beside them is proportional to that window.
fn run_test_with_short_window(seed: u64, test: impl AsyncFnOnce(Fixture)) {
    let mut options = pandofs_server::NodeOptions::default();
    options.store.rewrite_window = Duration::from_secs(3);
    run_test_with_sites(seed, &["austin", "munich"], options, test);
}

#[test]
fn temporary_files_that_outrun_the_link_delay_no_live_file_and_leave_the_lag_bounded() {
    run_test_with_short_window(21, async |fixture| {
        let (simulation, austin) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
        simulation.set_wan_bandwidth(Some(LINK_MBIT));
        let content = fixture.generate_bytes(2 * MIB);
        for index in 0..300 {
            let name = index.to_string().into_bytes();
            austin.write_file(&name, &fixture.generate_bytes(2 * MIB)).await.unwrap();
            simulation.sleep(Duration::from_millis(500)).await;
            austin.remove_file(Inode::ROOT, &name).await.unwrap();
            let age = fixture.get_data_age().await;
            assert!(age < Duration::from_secs(75), "age={age:?}");
            if index == 260 {
                austin.write_file(b"result", &content).await.unwrap();
            }
        }
        simulation.cut_link(AUSTIN, MUNICH);
        assert!(fixture.create_client(MUNICH).read_file(b"result").await.unwrap() == content);
    });
}

#[test]
fn a_version_whose_rewrite_has_started_is_fetched_however_long_that_takes() {
    for method in [SaveMethod::Unlink, SaveMethod::Truncate] {
        run_test(22, async |fixture| {
            let (simulation, austin) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
            simulation.set_wan_bandwidth(Some(LINK_MBIT));
            austin.write_file(b"f", &fixture.generate_bytes(4 * FILE_BYTES)).await.unwrap();
            method.save_file(&austin, &fixture.generate_bytes(100_000)).await;
            while !fixture.get_data_age().await.is_zero() {
                simulation.sleep(Duration::from_secs(1)).await;
            }
            assert!(get_received_bytes(&fixture).await >= 4 * FILE_BYTES as u64, "{method:?}");
        });
    }
}

#[test]
fn a_later_sync_keeps_its_version_whatever_shard_or_directory_has_the_rewrite() {
    for (is_renamed_over, restarts_origin) in [(false, false), (true, false), (false, true)] {
        run_test(23, async |fixture| {
            let (cluster, austin) = (&fixture.cluster, fixture.create_client(AUSTIN));
            let (simulation, contents) =
                (&cluster.simulation, [FILE_BYTES; 2].map(|each| fixture.generate_bytes(each)));
            simulation.set_wan_bandwidth(Some(LINK_MBIT));
            austin.write_file(b"backlog", &fixture.generate_bytes(4 * FILE_BYTES)).await.unwrap();
            let run_job = async {
                simulation.sleep(Duration::from_secs(2)).await;
                let directory = austin.create_directories(b"out", 0o755).await.unwrap();
                austin.write_file(b"out/f", &contents[0]).await.unwrap();
                let rewrite_file = async {
                    simulation.sleep(Duration::from_secs(1)).await;
                    if is_renamed_over {
                        austin.write_file(b"tmp", &contents[1]).await.unwrap();
                        rename_path(&austin, "tmp", "out/f").await;
                        simulation.sleep(Duration::from_secs(5)).await;
                    }
                    austin.remove_file(directory, b"f").await.unwrap();
                    austin.remove_directory(Inode::ROOT, b"out").await.unwrap();
                    austin.create_directories(b"out", 0o755).await.unwrap();
                    austin.write_file(b"out/f", b"fragment").await.unwrap();
                    if restarts_origin {
                        simulation.sleep(Duration::from_secs(35)).await;
                        cluster.layout.list_nodes(AUSTIN).for_each(|node| cluster.restart_node(node));
                    }
                };
                join(fixture.sync_austin(), rewrite_file).await;
            };
            join(fixture.sync_austin(), run_job).await;
            austin.write_file(b"marker", b"").await.unwrap();
            wait_for_merges(&cluster.administrator, &[AUSTIN], MUNICH, TIMEOUT).await.unwrap();
            fixture.destroy_austin().await;
            let saved = fixture.create_client(MUNICH).read_file(b"lost+found-austin/out/f").await.unwrap();
            assert!(contents.contains(&saved.to_vec()), "{is_renamed_over} {restarts_origin}");
        });
    }
}

#[test]
fn overlapping_syncs_end_beside_temporary_files_and_renames_that_outrun_the_link() {
    run_test_with_short_window(24, async |fixture| {
        let (simulation, austin) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
        simulation.set_wan_bandwidth(Some(LINK_MBIT));
        let write_files = pin!(async {
            for index in 0u32.. {
                austin.write_file(index.to_string().as_bytes(), &fixture.generate_bytes(MIB)).await.unwrap();
                if index > 0 {
                    austin.remove_file(Inode::ROOT, (index - 1).to_string().as_bytes()).await.unwrap();
                }
                SaveMethod::Rename.save_file(&austin, &fixture.generate_bytes(MIB)).await;
                simulation.sleep(Duration::from_millis(600)).await;
            }
        });
        let run_sync = async |index: u32| {
            simulation.sleep(index * 3 * SAVE_INTERVAL).await;
            fixture.sync_austin().await;
        };
        select(pin!(join_all((1..=8).map(run_sync))), write_files).await;
    });
}

#[test]
fn periodic_syncs_beside_temporary_files_leave_the_lag_bounded() {
    run_test_with_short_window(31, async |fixture| {
        let (simulation, austin) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
        simulation.set_wan_bandwidth(Some(LINK_MBIT));
        let write_files = pin!(async {
            for index in 0u32..600 {
                austin.write_file(index.to_string().as_bytes(), &fixture.generate_bytes(MIB / 2)).await.unwrap();
                if index > 0 {
                    austin.remove_file(Inode::ROOT, (index - 1).to_string().as_bytes()).await.unwrap();
                }
                simulation.sleep(Duration::from_millis(250)).await;
            }
            let age = fixture.get_data_age().await;
            assert!(age < Duration::from_secs(75), "age={age:?}");
        });
        let run_sync = async |index: u32| {
            simulation.sleep(index * Duration::from_secs(1)).await;
            fixture.sync_austin().await;
        };
        select(pin!(join_all((1..=300).map(run_sync))), write_files).await;
    });
}

#[test]
fn sync_within_a_rewrite_in_a_recreated_directory_keeps_the_deleted_version_in_the_lag() {
    run_test(29, async |fixture| {
        let (simulation, austin) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
        simulation.set_wan_bandwidth(Some(LINK_MBIT));
        let directory = austin.create_directories(b"out", 0o755).await.unwrap();
        let content = fixture.generate_bytes(4 * FILE_BYTES);
        austin.write_file(b"out/f", &content).await.unwrap();
        austin.remove_file(directory, b"f").await.unwrap();
        austin.remove_directory(Inode::ROOT, b"out").await.unwrap();
        austin.create_directories(b"out", 0o755).await.unwrap();
        let rewrite_file = async {
            simulation.sleep(4 * SAVE_INTERVAL).await;
            austin.write_file(b"out/f", &fixture.generate_bytes(9 * FILE_BYTES)).await.unwrap();
        };
        join(fixture.sync_austin(), rewrite_file).await;
        fixture.destroy_austin().await;
        assert!(fixture.create_client(MUNICH).read_file(b"out/f").await.unwrap() == content);
    });
}

#[test]
fn sync_skips_the_files_of_temporary_directories_that_were_deleted_before_the_rewrite_window() {
    run_test_with_short_window(30, async |fixture| {
        let (simulation, austin) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
        simulation.set_wan_bandwidth(Some(LINK_MBIT));
        let write_files = pin!(async {
            for index in 0u32.. {
                let directory = austin.create_directories(index.to_string().as_bytes(), 0o755).await.unwrap();
                austin.write_file(format!("{index}/f").as_bytes(), &fixture.generate_bytes(MIB)).await.unwrap();
                simulation.sleep(Duration::from_millis(400)).await;
                austin.remove_file(directory, b"f").await.unwrap();
            }
        });
        let run_syncs = pin!(async {
            simulation.sleep(10 * SAVE_INTERVAL).await;
            for _ in 0..2 {
                let start = simulation.get_time();
                fixture.sync_austin().await;
                let duration = simulation.get_time() - start;
                assert!(duration < Duration::from_secs(60), "duration={duration:?}");
            }
        });
        select(run_syncs, write_files).await;
    });
}

#[test]
fn sync_protects_a_version_that_the_target_deletes_for_its_successor() {
    run_test(33, async |fixture| {
        let (cluster, munich) = (&fixture.cluster, fixture.create_client(MUNICH));
        let original = fixture.start_transfer().await;
        let content = fixture.generate_bytes(2 * FILE_BYTES);
        let replace_file = async {
            cluster.simulation.sleep(Duration::from_secs(2)).await;
            fixture.create_client(AUSTIN).write_file(b"successor", &content).await.unwrap();
            wait_for_merges(&cluster.administrator, &[AUSTIN], MUNICH, TIMEOUT).await.unwrap();
            munich.remove_file(Inode::ROOT, b"f").await.unwrap();
        };
        join(fixture.sync_austin(), replace_file).await;
        fixture.destroy_austin().await;
        assert!(fixture.has_any_content(&[&original, &content]).await);
    });
}

/// Runs `rewrite` beside the synced version of `out/f`, which must then survive the loss of austin. Its result stays open until then.
fn check_old_version_survives<T>(rewrite: impl AsyncFn(&Fixture, &Client, Inode) -> T) {
    run_test(38, async |fixture| {
        let (austin, content) = (fixture.create_client(AUSTIN), fixture.generate_bytes(MIB));
        let directory = austin.create_directories(b"out", 0o755).await.unwrap();
        austin.write_file(b"out/f", &content).await.unwrap();
        fixture.sync_austin().await;
        let _handle = rewrite(&fixture, &austin, directory).await;
        fixture.destroy_austin().await;
        assert!(fixture.has_any_content(&[&content]).await);
    });
}

#[test]
fn a_discarded_version_stays_while_the_handle_of_its_rewrite_or_successor_is_open() {
    for (path, restarts_munich) in [("out/f", false), ("successor", false), ("successor", true)] {
        check_old_version_survives(async |fixture, austin, directory| {
            let cluster = &fixture.cluster;
            if path != "out/f" {
                austin.remove_file(directory, b"f").await.unwrap();
            }
            austin.write_file(path.as_bytes(), b"").await.unwrap();
            let file = open_path(austin, path, OpenOptions::WRITE).await;
            file.append(&fixture.generate_bytes(100_000)).await.unwrap();
            file.sync().await.unwrap();
            cluster.simulation.sleep(TIMEOUT).await;
            if restarts_munich {
                cluster.layout.list_nodes(MUNICH).for_each(|node| cluster.restart_node(node));
                cluster.simulation.sleep(TIMEOUT).await;
            }
            file
        });
    }
}

#[test]
fn a_discarded_version_stays_after_a_duplicate_descriptor_of_its_successor_is_closed() {
    for restarts_austin in [false, true] {
        check_old_version_survives(async |fixture, austin, directory| {
            let cluster = &fixture.cluster;
            austin.remove_file(directory, b"f").await.unwrap();
            let file = austin.create_and_open(directory, b"successor", 0o644, OpenOptions::WRITE).await.unwrap();
            file.write_at(0, &fixture.generate_bytes(100_000)).await.unwrap();
            file.close_descriptor(LockOwner::Fcntl(1)).await.unwrap();
            cluster.simulation.sleep(TIMEOUT).await;
            if restarts_austin {
                cluster.layout.list_nodes(AUSTIN).for_each(|node| cluster.restart_node(node));
                cluster.simulation.sleep(TIMEOUT).await;
            }
            file
        });
    }
}

#[test]
fn a_discarded_version_stays_while_a_handle_that_has_truncated_it_late_is_open() {
    check_old_version_survives(async |fixture, austin, _| {
        let file = open_path(austin, "out/f", OpenOptions::WRITE).await;
        file.sync().await.unwrap();
        for size in [0, 50_000] {
            fixture.cluster.simulation.sleep(TIMEOUT).await;
            file.set_size(size).await.unwrap();
            file.append(&fixture.generate_bytes(100_000)).await.unwrap();
            file.sync().await.unwrap();
        }
        fixture.cluster.simulation.sleep(TIMEOUT).await;
        file
    });
}

#[test]
fn a_discarded_version_stays_while_a_file_is_open_whose_ancestor_was_renamed_late() {
    for parent in ["staging", "staging/a/b"] {
        check_old_version_survives(async |fixture, austin, directory| {
            let parent = austin.create_directories(parent.as_bytes(), 0o755).await.unwrap();
            let file = austin.create_and_open(parent, b"f", 0o644, OpenOptions::WRITE).await.unwrap();
            file.append(&fixture.generate_bytes(100_000)).await.unwrap();
            file.sync().await.unwrap();
            fixture.cluster.simulation.sleep(TIMEOUT).await;
            austin.remove_file(directory, b"f").await.unwrap();
            rename_path(austin, "staging", "out").await;
            fixture.cluster.simulation.sleep(TIMEOUT).await;
            file
        });
    }
}

#[test]
fn the_version_of_an_unfinished_rewrite_is_freed_after_its_client_is_killed() {
    run_test(41, async |fixture| {
        let process = fixture.cluster.simulation.start_client(AUSTIN, true);
        let austin = Client::new(process.create_router(fixture.cluster.layout.clone()), AUSTIN, Credentials::ROOT);
        let file = fixture.start_rewrite(&austin, &[MUNICH]).await;
        assert_eq!(fixture.measure_collected_mib(MUNICH).await, [8; 3]);
        process.kill();
        std::mem::forget(file);
        fixture.cluster.simulation.sleep(Duration::from_secs(60)).await;
        assert_eq!(fixture.measure_collected_mib(MUNICH).await, [0; 3]);
    });
}

#[test]
fn a_site_behind_a_relay_keeps_the_version_of_a_rewrite_until_the_close() {
    run_test_with_sites(42, &["austin", "munich", "sydney"], Default::default(), async |fixture| {
        let file = fixture.start_rewrite(&fixture.create_client(AUSTIN), &[MUNICH, SYDNEY]).await;
        fixture.cluster.simulation.cut_link(AUSTIN, MUNICH);
        fixture.cluster.simulation.sleep(TIMEOUT).await;
        assert_eq!(fixture.measure_collected_mib(MUNICH).await, [8; 3]);
        file.close().await.unwrap();
        fixture.cluster.simulation.sleep(Duration::from_secs(30)).await;
        assert_eq!(fixture.measure_collected_mib(MUNICH).await, [0; 3]);
    });
}

#[test]
fn a_discarded_version_stays_while_its_rewrite_is_aborted_and_restarted() {
    for is_unlinked in [false, true] {
        check_old_version_survives(async |fixture, austin, directory| {
            for index in 0..12 {
                if is_unlinked {
                    austin.remove_file(directory, b"f").await.unwrap();
                }
                austin.write_file(b"out/f", &fixture.generate_bytes(100_000 + index % 2 * 50_000)).await.unwrap();
                fixture.cluster.simulation.sleep(Duration::from_secs(10)).await;
            }
        });
    }
}

/// One run of a job that writes `byte_count` bytes to `out/f`, after `step` has made room for them.
async fn run_attempt(fixture: &Fixture, austin: &Client, step: &str, byte_count: usize) {
    let directory = austin.create_directories(b"out", 0o755).await.unwrap();
    match step {
        "truncate" => {}
        "back up" => rename_path(austin, "out/f", "out/f~").await,
        _ => austin.remove_file(directory, b"f").await.unwrap(),
    }
    if step == "recreate directory" {
        austin.remove_directory(Inode::ROOT, b"out").await.unwrap();
        austin.create_directories(b"out", 0o755).await.unwrap();
    }
    if step == "truncate" {
        let file = open_path(austin, "out/f", OpenOptions::WRITE).await;
        file.set_size(0).await.unwrap();
        file.write_at(0, &fixture.generate_bytes(byte_count)).await.unwrap();
        file.close().await.unwrap();
    } else {
        austin.write_file(b"out/f", &fixture.generate_bytes(byte_count)).await.unwrap();
    }
    fixture.cluster.simulation.sleep(Duration::from_secs(20)).await;
}

#[test]
fn a_discarded_version_stays_whatever_the_size_and_the_method_of_the_aborted_attempts() {
    for step in ["truncate", "unlink", "recreate directory", "back up"] {
        for byte_count in [0, 100, 100_000, 2 * MIB] {
            println!("step={step}, byte_count={byte_count}");
            check_old_version_survives(async |fixture, austin, _| {
                for index in 0..10 {
                    run_attempt(fixture, austin, step, byte_count + index * byte_count / 100).await;
                }
            });
        }
    }
}

#[test]
fn a_discarded_version_stays_while_a_later_attempt_is_open() {
    for step in ["truncate", "unlink", "recreate directory"] {
        check_old_version_survives(async |fixture, austin, _| {
            for _ in 0..4 {
                run_attempt(fixture, austin, step, 100_000).await;
            }
            let file = open_path(austin, "out/f", OpenOptions::WRITE).await;
            fixture.cluster.simulation.sleep(2 * TIMEOUT).await;
            file
        });
    }
}

#[test]
fn a_discarded_version_stays_while_a_successor_on_another_shard_is_aborted_and_restarted() {
    for name in ["a", "b", "c"] {
        check_old_version_survives(async |fixture, austin, directory| {
            austin.remove_file(directory, b"f").await.unwrap();
            austin.create_directories(name.as_bytes(), 0o755).await.unwrap();
            for _ in 0..10 {
                fixture.cluster.simulation.sleep(Duration::from_secs(20)).await;
                austin.write_file(format!("{name}/f").as_bytes(), &fixture.generate_bytes(100_000)).await.unwrap();
            }
        });
    }
}

#[test]
fn a_discarded_version_stays_while_a_successor_of_another_owner_is_open() {
    check_old_version_survives(async |fixture, austin, directory| {
        let inode = austin.lookup(directory, b"f").await.unwrap().inode;
        austin.set_attributes(inode, AttributeChanges { uid: Some(1001), ..Default::default() }).await.unwrap();
        austin.remove_file(directory, b"f").await.unwrap();
        let file = austin.create_and_open(directory, b"f", 0o644, OpenOptions::WRITE).await.unwrap();
        fixture.cluster.simulation.sleep(2 * TIMEOUT).await;
        file
    });
}

#[test]
fn a_version_without_chunks_stays_while_its_rewrite_is_open() {
    run_test(46, async |fixture| {
        let (austin, content) = (fixture.create_client(AUSTIN), fixture.generate_bytes(1000));
        austin.write_file(b"f", &content).await.unwrap();
        fixture.sync_austin().await;
        let file = open_path(&austin, "f", OpenOptions::WRITE).await;
        file.set_size(0).await.unwrap();
        file.sync().await.unwrap();
        fixture.cluster.simulation.sleep(2 * TIMEOUT).await;
        fixture.destroy_austin().await;
        assert!(fixture.has_any_content(&[&content]).await);
    });
}

#[test]
fn a_version_stays_while_the_file_that_was_renamed_over_it_is_open() {
    for delay in [Duration::ZERO, TIMEOUT] {
        check_old_version_survives(async |fixture, austin, directory| {
            let file = austin.create_and_open(directory, b"output", 0o644, OpenOptions::WRITE).await.unwrap();
            fixture.cluster.simulation.sleep(delay).await;
            rename_path(austin, "out/output", "out/f").await;
            fixture.cluster.simulation.sleep(2 * TIMEOUT).await;
            file
        });
    }
}

#[test]
fn a_full_site_keeps_the_version_of_an_open_rewrite() {
    run_test(45, async |fixture| {
        let (simulation, austin) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
        let content = fixture.generate_bytes(3 * MIB);
        fixture.set_capacity(MUNICH, 16 << 20);
        austin.write_file(b"f", &content).await.unwrap();
        austin.write_file(b"scratch", &fixture.generate_bytes(7 * MIB)).await.unwrap();
        fixture.sync_austin().await;
        let file = open_path(&austin, "f", OpenOptions::WRITE).await;
        file.set_size(0).await.unwrap();
        file.sync().await.unwrap();
        austin.remove_file(Inode::ROOT, b"scratch").await.unwrap();
        for _ in 0..7 {
            file.append(&fixture.generate_bytes(MIB)).await.unwrap();
            file.sync().await.unwrap();
            simulation.sleep(Duration::from_secs(1)).await;
        }
        simulation.sleep(TIMEOUT).await;
        fixture.destroy_austin().await;
        assert!(fixture.has_any_content(&[&content]).await);
    });
}

#[test]
fn a_restarted_job_keeps_few_versions_and_none_after_its_end() {
    for step in ["truncate", "unlink", "recreate directory"] {
        run_test(43, async |fixture| {
            let austin = fixture.create_client(AUSTIN);
            austin.create_directories(b"out", 0o755).await.unwrap();
            austin.write_file(b"out/f", &fixture.generate_bytes(MIB)).await.unwrap();
            let run_job = Box::pin(async {
                loop {
                    run_attempt(&fixture, &austin, step, MIB).await;
                }
            });
            let measure_usage = pin!(async {
                fixture.cluster.simulation.sleep(5 * TIMEOUT).await;
                let used_mib = fixture.measure_collected_mib(MUNICH).await;
                assert!(used_mib[0] <= 12, "step={step}, used_mib={used_mib:?}");
            });
            select(measure_usage, run_job).await;
            fixture.cluster.simulation.sleep(TIMEOUT).await;
            assert_eq!(fixture.measure_collected_mib(MUNICH).await, [1; 3], "step={step}");
        });
    }
}

#[test]
fn a_site_behind_two_relays_frees_a_deleted_file() {
    run_test_with_sites(44, &["austin", "munich", "sydney", "tokyo"], Default::default(), async |fixture| {
        let (cluster, austin, tokyo) = (&fixture.cluster, fixture.create_client(AUSTIN), SiteId(3));
        austin.write_file(b"f", &fixture.generate_bytes(2 * MIB)).await.unwrap();
        cluster.wait_for_replication().await;
        for (from, to) in [(AUSTIN, MUNICH), (AUSTIN, tokyo), (SYDNEY, MUNICH)] {
            cluster.simulation.cut_link(from, to);
        }
        austin.remove_file(Inode::ROOT, b"f").await.unwrap();
        cluster.simulation.sleep(TIMEOUT).await;
        assert_eq!(fixture.measure_collected_mib(MUNICH).await, [0; 3]);
    });
}

#[test]
fn the_version_of_an_unfinished_rewrite_is_freed_after_the_close_or_a_release() {
    for is_released in [false, true] {
        run_test(39, async |fixture| {
            let (cluster, austin) = (&fixture.cluster, fixture.create_client(AUSTIN));
            austin.write_file(b"f", &fixture.generate_bytes(FILE_BYTES)).await.unwrap();
            fixture.sync_austin().await;
            austin.write_file(b"f", b"").await.unwrap();
            let file = open_path(&austin, "f", OpenOptions::WRITE).await;
            file.append(b"fragment").await.unwrap();
            file.sync().await.unwrap();
            assert_eq!(fixture.measure_collected_mib(MUNICH).await, [8; 3]);
            match is_released {
                true => drop(release_recovery_window(&cluster.administrator, MUNICH, AUSTIN, TIMEOUT).await.unwrap()),
                false => file.close().await.unwrap(),
            }
            assert_eq!(fixture.measure_collected_mib(MUNICH).await, [0; 3], "is_released={is_released}");
        });
    }
}

#[test]
fn a_deleted_version_that_has_not_arrived_is_fetched_while_the_handle_of_its_successor_is_open() {
    run_test(40, async |fixture| {
        let (simulation, austin) = (&fixture.cluster.simulation, fixture.create_client(AUSTIN));
        simulation.set_wan_bandwidth(Some(LINK_MBIT));
        let content = fixture.generate_bytes(4 * FILE_BYTES);
        austin.write_file(b"input", &content).await.unwrap();
        austin.remove_file(Inode::ROOT, b"input").await.unwrap();
        austin.write_file(b"successor", b"").await.unwrap();
        let file = open_path(&austin, "successor", OpenOptions::WRITE).await;
        while simulation.get_time() < TIMEOUT {
            file.append(b"fragment").await.unwrap();
            file.sync().await.unwrap();
            simulation.sleep(SAVE_INTERVAL).await;
        }
        fixture.destroy_austin().await;
        assert!(fixture.has_any_content(&[&content]).await);
    });
}
