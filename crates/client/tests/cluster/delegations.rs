//! Handovers and evictions of delegations, with and without mappings.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_client::{Client, Error, Inode, LeasePolicy, OpenOptions, ThreadId};
use pandofs_protocol::timing::{MAP_LEASE, WRITE_LEASE};
use pandofs_transport::NodeId;

use crate::fixture::{AUSTIN, Fixture, MUNICH, generate_content, open_path, run_test};
use crate::mapped_page::MappedFile;
use crate::revival::LOCK;

const SECOND: Duration = Duration::from_secs(1);

fn create_caching_client(fixture: &Fixture) -> Client {
    let client = fixture.create_client(AUSTIN);
    client.enable_cache(LeasePolicy::Always, Box::new(|_| None));
    client
}

async fn map_file(client: &Client) -> MappedFile {
    MappedFile::open(client, "f", OpenOptions::READ_WRITE).await
}

async fn measure_time<T>(fixture: &Fixture, step: impl Future<Output = Result<T, Error>>) -> Duration {
    let start = fixture.cluster.simulation.get_time();
    step.await.map(drop).unwrap();
    fixture.cluster.simulation.get_time() - start
}

#[test]
fn a_reader_with_a_cache_sees_the_stores_to_a_mapping() {
    run_test(1, async |fixture| {
        let (client, reader) = (fixture.create_client(AUSTIN), create_caching_client(&fixture));
        client.write_file(b"f", b"0").await.unwrap();
        let mapping = map_file(&client).await;
        for byte in b'1'..=b'9' {
            mapping.store_byte(0, byte).await.unwrap();
            assert_eq!(reader.read_file(b"f").await.unwrap(), [byte][..]);
            fixture.sleep(SECOND / 2).await;
        }
    });
}

#[test]
fn a_read_only_mapping_shows_each_save_once_it_has_returned() {
    run_test(2, async |fixture| {
        let (writer, reader) = (fixture.create_client(AUSTIN), create_caching_client(&fixture));
        writer.write_file(b"f", b"0").await.unwrap();
        for (byte, is_cached) in (b'1'..=b'6').zip([false, true].into_iter().cycle()) {
            fixture.sleep(3 * SECOND).await;
            for _ in 0..3 * usize::from(is_cached) {
                reader.read_file(b"f").await.unwrap();
                fixture.sleep(SECOND / 10).await;
            }
            let mapping = MappedFile::open(&reader, "f", OpenOptions::READ).await;
            assert_eq!(mapping.load_bytes().await.unwrap(), [byte - 1]);
            writer.write_file(b"f", &[byte]).await.unwrap();
            assert_eq!(mapping.load_bytes().await.unwrap(), [byte]);
        }
    });
}

#[test]
fn mappings_of_several_clients_lose_no_store_while_nodes_restart() {
    for seed in 0..4 {
        run_test(seed, async |fixture| {
            fixture.create_client(AUSTIN).write_file(b"f", &[0; 3]).await.unwrap();
            let increment_byte = async |index: usize| {
                let mapping = map_file(&create_caching_client(&fixture)).await;
                for count in 0..100 {
                    assert_eq!(mapping.load_bytes().await.unwrap()[index], count);
                    mapping.store_byte(index, count + 1).await.unwrap();
                    fixture.sleep(SECOND / 10).await;
                }
                mapping.sync_mapping().await.unwrap();
            };
            let restart_nodes = async {
                for node in (0..3).map(|index| NodeId { site: AUSTIN, index }) {
                    fixture.sleep(2 * SECOND).await;
                    fixture.cluster.kill_node_with_power_loss(node);
                    fixture.sleep(2 * SECOND).await;
                    fixture.cluster.restart_node(node);
                }
            };
            join(join_all((0..3).map(increment_byte)), restart_nodes).await;
            assert_eq!(fixture.read_converged_files("").await, [("f".into(), vec![100; 3].into())]);
        });
    }
}

#[test]
fn a_silent_holder_of_a_mapping_delays_readers_once_and_keeps_its_stores() {
    run_test(3, async |fixture| {
        let ((process, client), other) = (fixture.create_pausable_client(), fixture.create_client(AUSTIN));
        other.write_file(b"f", b"0").await.unwrap();
        let mapping = map_file(&client).await;
        mapping.store_byte(0, b'1').await.unwrap();
        process.pause();
        assert!(measure_time(&fixture, other.read_file(b"f")).await < MAP_LEASE + SECOND);
        assert!(measure_time(&fixture, other.read_file(b"f")).await < SECOND / 10);
        fixture.sleep(2 * MAP_LEASE).await;
        process.resume();
        mapping.sync_mapping().await.unwrap();
        assert_eq!(other.read_file(b"f").await.unwrap(), "1");
    });
}

#[test]
fn a_mapping_that_is_used_after_its_close_is_not_evicted_as_idle() {
    run_test(3, async |fixture| {
        let ((process, client), other) = (fixture.create_pausable_client(), fixture.create_client(AUSTIN));
        other.write_file(b"f", b"00").await.unwrap();
        let mapping = map_file(&client).await;
        mapping.file.write_at(0, b"1").await.unwrap();
        mapping.file.close_descriptor(LOCK.owner).await.unwrap();
        mapping.store_byte(0, b'2').await.unwrap();
        fixture.sleep(SECOND / 10).await;
        process.pause();
        let write = async {
            let file = open_path(&other, "f", OpenOptions::WRITE).await;
            file.write_at(1, b"3").await.and(file.close().await).unwrap();
        };
        join(write, async { (fixture.sleep(3 * SECOND).await, process.resume()) }).await;
        mapping.sync_mapping().await.unwrap();
        assert_eq!(other.read_file(b"f").await.unwrap(), "23");
    });
}

#[test]
fn the_stores_under_a_released_lock_outlast_an_eviction() {
    run_test(3, async |fixture| {
        let ((process, client), other) = (fixture.create_pausable_client(), fixture.create_client(AUSTIN));
        other.write_file(b"f", b"0").await.unwrap();
        let mapping = map_file(&client).await;
        mapping.file.try_lock(LOCK).await.unwrap();
        mapping.store_byte(0, b'1').await.unwrap();
        mapping.file.release_owner(LOCK.owner).await.unwrap();
        fixture.sleep(SECOND).await;
        process.pause();
        assert_eq!(other.read_file(b"f").await.unwrap(), "1");
    });
}

#[test]
fn an_evicted_mapping_is_fenced_only_if_it_has_unsaved_stores_and_the_file_has_changed() {
    for (has_store, has_changed) in [(true, true), (true, false), (false, true)] {
        run_test(4, async |fixture| {
            let ((process, client), other) = (fixture.create_pausable_client(), fixture.create_client(AUSTIN));
            other.write_file(b"f", b"00").await.unwrap();
            let mapping = map_file(&client).await;
            mapping.store_byte(0, b'1').await.unwrap();
            if !has_store {
                mapping.sync_mapping().await.unwrap();
            }
            process.pause();
            let successor = map_file(&other).await;
            assert!(measure_time(&fixture, successor.load_bytes()).await < MAP_LEASE + 3 * SECOND);
            if has_changed {
                successor.store_byte(1, b'2').await.and(successor.sync_mapping().await).unwrap();
            }
            process.resume();

            let result =
                mapping.sync_mapping().await.and(mapping.file.try_lock(LOCK).await).and(mapping.load_bytes().await);
            fixture.sleep(SECOND).await;
            let contents =
                Vec::from_iter(fixture.read_converged_files("").await.into_iter().map(|(_, content)| content));
            match (has_store, has_changed) {
                (true, true) => assert_eq!((result, contents), (Err(Error::Fenced), vec!["02".into(), "10".into()])),
                (true, false) => assert_eq!((result, contents), (Ok(b"10".into()), vec!["10".into()])),
                _ => assert_eq!((result, contents), (Ok(b"12".into()), vec!["12".into()])),
            }
        });
    }
}

#[test]
fn the_appends_of_an_evicted_holder_follow_those_of_its_successor() {
    run_test(5, async |fixture| {
        let ((process, client), other) = (fixture.create_pausable_client(), fixture.create_client(AUSTIN));
        other.write_file(b"f", b"0").await.unwrap();
        let file = open_path(&client, "f", OpenOptions::WRITE).await;
        file.append(b"1").await.unwrap();
        process.pause();
        let successor = open_path(&other, "f", OpenOptions::WRITE).await;
        assert!(measure_time(&fixture, successor.append(b"2")).await < WRITE_LEASE + 3 * SECOND);
        successor.close().await.unwrap();
        process.resume();
        file.append(b"3").await.and(file.close().await).unwrap();
        assert_eq!(fixture.read_converged_files("").await, [("f".into(), "0213".into())]);
    });
}

#[test]
fn a_recall_does_not_separate_the_parts_of_an_append() {
    for (mode, edit_count) in [(0o666, 0), (0o4777, 0), (0o666, u16::MAX)] {
        run_test(6, async |fixture| {
            let (client, other) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
            let inode = client.create_file(Inode::ROOT, b"f", mode, b"+").await.unwrap().inode;
            let writer = client.with_credentials(pandofs_client::Credentials::new(1000, 1000, Vec::new()));
            let MappedFile { file, page } = MappedFile::open(&writer, "f", OpenOptions::WRITE).await;
            for _ in 0..edit_count {
                file.write_at(0, b"+").await.unwrap();
            }
            let (foreign, inode_lock) =
                (open_path(&other, "f", OpenOptions::WRITE).await, page.inode_lock.lock().await);
            file.append(b"(").await.unwrap();
            assert_eq!(other.get_attributes(inode).await.unwrap().mode, mode & 0o777);
            let append_last_part = async {
                fixture.sleep(SECOND).await;
                if edit_count == 0 {
                    client.create_directory(Inode::ROOT, b"d", 0o755).await.and(file.get_attributes().await).unwrap();
                }
                file.append(b")").await.unwrap();
                drop(inode_lock);
            };
            join(foreign.append(b"-"), append_last_part).await.0.and(foreign.close().await).unwrap();
            assert_eq!(other.read_file(b"f").await.unwrap(), "+()-");
        });
    }
}

#[test]
fn the_close_of_another_thread_saves_no_part_of_an_append() {
    run_test(6, async |fixture| {
        let (client, other, part) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN), [b'a'; 256]);
        client.write_file(b"f", b"").await.unwrap();
        let MappedFile { file, page } =
            MappedFile::open(&client.with_thread(ThreadId(1)), "f", OpenOptions::WRITE).await;
        let closed_file = open_path(&client.with_thread(ThreadId(2)), "f", OpenOptions::WRITE).await;
        let inode_lock = page.inode_lock.lock().await;
        file.append(&part).await.unwrap();
        let append_last_part = async {
            fixture.sleep(SECOND).await;
            assert_eq!(other.read_file(b"f").await.unwrap().len(), 0);
            file.append(&part).await.unwrap();
            drop(inode_lock);
        };
        join(closed_file.close_descriptor(LOCK.owner), append_last_part).await.0.unwrap();
        assert_eq!(other.read_file(b"f").await.unwrap().len(), 2 * part.len());
    });
}

#[test]
fn an_edit_of_remote_data_does_not_block_a_running_collection() {
    run_test(6, async |fixture| {
        fixture.create_client(MUNICH).write_file(b"f", &generate_content(100_000)).await.unwrap();
        fixture.read_converged_files("").await;
        let client = fixture.create_client(AUSTIN);
        let MappedFile { file, page } = map_file(&client).await;
        let collection_lock = page.collection_lock.lock().await;
        let edit = async {
            fixture.sleep(SECOND).await;
            file.write_at(0, b"1").await.unwrap();
            drop(collection_lock);
        };
        let calls = join(client.create_directory(Inode::ROOT, b"d", 0o755), edit);
        let result = client.get_runtime().run_with_timeout(5 * SECOND, calls).await;
        assert!(result.is_ok_and(|(creation, ())| creation.is_ok()));
    });
}

#[test]
fn many_mapped_files_delay_no_call() {
    run_test(7, async |fixture| {
        let client = fixture.create_client(AUSTIN);
        let map_new_file = async |index: usize| {
            client.write_file(index.to_string().as_bytes(), b"0").await.unwrap();
            MappedFile::open(&client, &index.to_string(), OpenOptions::READ_WRITE).await
        };
        let _mappings = join_all((0..5000).map(map_new_file)).await;
        fixture.sleep(3 * SECOND).await;
        assert!(measure_time(&fixture, client.write_file(b"f", b"0")).await < SECOND / 10);
    });
}

#[test]
fn sixty_four_appenders_complete_half_as_many_appends_as_four() {
    let counts = [4, 64].map(|client_count| {
        let append_count = Cell::new(0);
        run_test(8, async |fixture| {
            fixture.create_client(AUSTIN).write_file(b"f", b"").await.unwrap();
            let end_time = fixture.cluster.simulation.get_time() + 3 * SECOND;
            let append_lines = async |_| {
                let MappedFile { file, .. } =
                    MappedFile::open(&create_caching_client(&fixture), "f", OpenOptions::WRITE).await;
                let mut line_count = 0;
                while fixture.cluster.simulation.get_time() < end_time {
                    file.append(b"line\n").await.and(file.sync().await).unwrap();
                    append_count.update(|count| count + usize::from(fixture.cluster.simulation.get_time() < end_time));
                    line_count += 1;
                }
                line_count
            };
            let line_count: usize = join_all((0..client_count).map(append_lines)).await.into_iter().sum();
            assert_eq!(fixture.create_client(AUSTIN).read_file(b"f").await.unwrap(), "line\n".repeat(line_count));
        });
        append_count.get()
    });
    assert!(2 * counts[1] >= counts[0] && counts[0] > 100, "{counts:?}");
}

#[test]
fn a_handle_that_joins_a_released_one_saves_its_edits() {
    run_test(20, async |fixture| {
        let (client, other) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        client.write_file(b"f", b"00").await.unwrap();
        let released = open_path(&client, "f", OpenOptions::READ).await;
        released.release_handle().await.unwrap();
        let writer = open_path(&client, "f", OpenOptions::WRITE).await.join_handle(&released);
        writer.write_at(0, b"1").await.unwrap();
        writer.sync().await.unwrap();
        assert_eq!(other.read_file(b"f").await.unwrap(), "10");
    });
}

#[test]
fn a_recall_waits_for_the_attached_cache_and_not_for_its_predecessor() {
    run_test(21, async |fixture| {
        let (client, other) = (fixture.create_client(AUSTIN), fixture.create_client(AUSTIN));
        client.write_file(b"f", b"00").await.unwrap();
        let MappedFile { file, page: former_page } = map_file(&client).await;
        let _former_lock = former_page.inode_lock.lock().await;
        let other_writer = open_path(&other, "f", OpenOptions::WRITE).await;
        let replace_cache = async {
            fixture.sleep(SECOND / 2).await;
            let mapping = map_file(&client).await;
            let inode_lock = mapping.page.inode_lock.clone().lock_owned().await;
            drop(file);
            fixture.sleep(SECOND / 2).await;
            mapping.store_byte(0, b'1').await.unwrap();
            drop(inode_lock);
            mapping
        };
        let (duration, _mapping) = join(measure_time(&fixture, other_writer.write_at(1, b"2")), replace_cache).await;
        assert!((SECOND..2 * SECOND).contains(&duration), "{duration:?}");
        other_writer.close().await.unwrap();
        assert_eq!(other.read_file(b"f").await.unwrap(), "12");
    });
}

#[test]
fn an_evicted_holder_accepts_no_edit_under_its_former_delegation() {
    for (is_idle, pause) in [(true, Duration::ZERO), (false, 3 * SECOND)] {
        run_test(22, async |fixture| {
            let ((process, client), other) = (fixture.create_pausable_client(), fixture.create_client(AUSTIN));
            client.write_file(b"f", b"000").await.unwrap();
            let (holder, _reader) = (
                MappedFile::open(&client, "f", OpenOptions::WRITE).await,
                MappedFile::open(&client, "f", OpenOptions::READ).await,
            );
            holder.file.write_at(0, b"1").await.unwrap();
            if is_idle { holder.file.close_descriptor(LOCK.owner).await } else { holder.file.sync().await }.unwrap();
            process.pause();
            fixture.sleep(pause).await;
            let successor = open_path(&other, "f", OpenOptions::WRITE).await;
            successor.write_at(1, b"2").await.unwrap();
            process.resume();
            fixture.sleep(pause).await;
            holder.file.write_at(2, b"3").await.and(holder.file.sync().await).and(successor.close().await).unwrap();
            assert_eq!(other.read_file(b"f").await.unwrap(), "123", "is_idle={is_idle}");
        });
    }
}
