//! Appends and truncations beside other mounts and readers.

use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_vfs::fake::{MAX_FILL_BYTES, MAX_WRITE_BYTES};

use crate::fixture::*;

#[test]
fn append_of_several_requests_stays_whole_beside_other_mounts() {
    const RECORD_BYTES: usize = 3 * MAX_WRITE_BYTES;
    run_test(b"", async |fixture| {
        let append_records = async |byte| {
            let log = fixture.open_on_new_mount(APPEND).await;
            for _ in 0..20 {
                log.write_at(0, &[byte; RECORD_BYTES]).await.unwrap();
            }
            log.close().await.unwrap();
        };
        join_all([1, 2, 3].map(append_records)).await;
        let content = fixture.read_saved_content().await;
        assert_eq!(content.len(), 60 * RECORD_BYTES);
        assert!(content.chunks(RECORD_BYTES).all(|record| record.iter().all(|&byte| byte == record[0])));
    });
}

#[test]
fn mounts_that_keep_appending_get_many_lines_into_each_turn() {
    const LINE_COUNT: usize = 400;
    run_test(b"", async |fixture| {
        let append_lines = async |byte| {
            let log = fixture.open_on_new_mount(APPEND).await;
            for _ in 0..LINE_COUNT {
                log.write_at(0, &[byte]).await.unwrap();
            }
            log.close().await.unwrap();
        };
        join_all([1, 2, 3, 4].map(append_lines)).await;
        let content = fixture.read_saved_content().await;
        assert_eq!(content.len(), 4 * LINE_COUNT);
        // Each line would otherwise have a turn. Nobody keeps the delegation for all of theirs.
        let turn_count = content.chunk_by(u8::eq).count();
        assert!((40..=400).contains(&turn_count), "{turn_count} turns");
    });
}

#[test]
fn reader_gets_no_zeros_beside_appends_and_truncations() {
    for is_same_mount in [false, true] {
        run_test(b"", async |fixture| {
            let mount = fixture.create_mount(AUSTIN);
            let reader = fixture.open_file(&mount, READ).await;
            let writer =
                fixture.open_file(&if is_same_mount { mount } else { fixture.create_mount(AUSTIN) }, APPEND).await;
            let write = async {
                for index in 0..200 {
                    match index % 4 {
                        3 => writer.set_size(100).await.unwrap(),
                        _ => writer.write_at(0, &[1; 1500]).await.unwrap(),
                    }
                    if !is_same_mount {
                        writer.sync().await.unwrap();
                    }
                    fixture.sleep_briefly().await;
                }
            };
            let mut byte_count = 0;
            let read = async || {
                let bytes = reader.read_at(0, 8192).await.unwrap();
                assert!(!bytes.contains(&0), "a read of {} bytes has zeros", bytes.len());
                byte_count += bytes.len();
            };
            fixture.repeat_during(write, read).await;
            assert!(byte_count > 0);
        });
    }
}

#[test]
fn preempted_reader_gets_no_zeros_beside_an_append() {
    for (is_same_mount, is_other_thread) in [(false, false), (true, false), (false, true), (true, true)] {
        run_test(b"old", async |fixture| {
            let mount = fixture.create_mount(AUSTIN);
            let reader = fixture.open_file(&mount, READ).await;
            let writer =
                fixture.open_file(&if is_same_mount { mount } else { fixture.create_mount(AUSTIN) }, APPEND).await;
            let append = async {
                fixture.cluster.administrator.runtime.sleep(Duration::from_millis(100)).await;
                writer.write_at(0, b"new").await.unwrap();
                writer.close().await.unwrap();
            };
            let (bytes, ()) =
                join(reader.read_with_preemption(Duration::from_millis(500), is_other_thread), append).await;
            assert_eq!(bytes.unwrap(), b"old", "is_same_mount={is_same_mount}");
            assert_eq!(reader.read_at(0, 10).await.unwrap(), b"oldnew");
        });
    }
}

#[test]
fn kernel_has_the_new_size_when_another_mounts_close_returns() {
    run_test(b"first", async |fixture| {
        let (reader, other_mount) = (fixture.open_on_new_mount(READ).await, fixture.create_mount(AUSTIN));
        for content in [&b"a longer version"[..], b"short", b"equal"] {
            reader.read_at(0, 100).await.unwrap();
            fixture.rewrite_file(&other_mount, content).await;
            assert_eq!(reader.get_cached_size(), content.len() as u64);
            assert_eq!(reader.load_bytes(0, 100).await.unwrap(), content);
        }
    });
}

#[test]
fn seek_finds_the_end_after_an_append_beyond_unsaved_bytes() {
    run_test(b"", async |fixture| {
        let (first, second) = (fixture.open_on_new_mount(APPEND).await, fixture.open_on_new_mount(APPEND).await);
        first.write_at(0, b"one").await.unwrap();
        second.write_at(0, b"two").await.unwrap();
        assert_eq!(second.seek_end().await, Ok(6));
    });
}

#[test]
fn truncation_completes_beside_a_read_ahead_of_several_requests() {
    const FILE_BYTES: u64 = 4 * MAX_FILL_BYTES;
    for is_same_mount in [false, true] {
        run_test(&[1; FILE_BYTES as usize], async |fixture| {
            let mount = fixture.create_mount(AUSTIN);
            let reader = fixture.open_file(&mount, READ).await;
            let writer =
                fixture.open_file(&if is_same_mount { mount } else { fixture.create_mount(AUSTIN) }, WRITE).await;
            let truncate = async {
                for size in (FILE_BYTES - 30..FILE_BYTES).rev() {
                    writer.set_size(size).await.unwrap();
                    writer.sync().await.unwrap();
                    fixture.sleep_briefly().await;
                }
            };
            let read = async || {
                reader.drop_clean_pages();
                reader.read_ahead(0..FILE_BYTES).await;
                assert_eq!(reader.read_at(0, 10).await.unwrap(), [1; 10]);
            };
            fixture.repeat_during(truncate, read).await;
            assert_eq!(reader.seek_end().await, Ok(FILE_BYTES - 30));
        });
    }
}

#[test]
fn read_beside_another_mounts_rewrites_returns_whole_versions() {
    let create_version = |number: u8| vec![number; [1000, 9000, 3000, 500][usize::from(number % 4)]];
    run_test(&create_version(1), async |fixture| {
        let (reader, other_mount) = (fixture.open_on_new_mount(READ).await, fixture.create_mount(AUSTIN));
        let rewrite = async {
            for number in 2..100 {
                fixture.rewrite_file(&other_mount, &create_version(number)).await;
            }
        };
        let read = async || {
            let bytes = reader.read_at(0, 10_000).await.unwrap();
            assert!(bytes == create_version(bytes[0]), "{} bytes that start with {}", bytes.len(), bytes[0]);
        };
        fixture.repeat_during(rewrite, read).await;
    });
}

#[test]
fn commit_at_a_new_leader_waits_for_the_kernels_of_idle_mounts() {
    run_test(b"old", async |fixture| {
        let (cluster, mut readers) = (&fixture.cluster, Vec::new());
        for _ in 0..6 {
            readers.push(fixture.open_on_new_mount(READ).await);
        }
        let writer = fixture.open_on_new_mount(APPEND).await;
        let shard = fixture.get_home_shard();
        for expected_size in 4..8 {
            // Without leases, nothing else delays the first commit of a leader.
            cluster.simulation.sleep(std::time::Duration::from_secs(15)).await;
            let leader = cluster.find_leader(AUSTIN, shard).await.unwrap();
            writer.write_at(0, b"x").await.unwrap();
            cluster.kill_node(leader);
            writer.sync().await.unwrap();
            assert!(readers.iter().all(|reader| reader.get_cached_size() == expected_size));
            cluster.restart_node(leader);
        }
    });
}

#[test]
fn kernel_has_the_size_when_an_append_beyond_unsaved_bytes_returns() {
    run_test(b"", async |fixture| {
        let (mount, other) = (fixture.create_mount(AUSTIN), fixture.open_on_new_mount(APPEND).await);
        let (reader, writer) = (fixture.open_file(&mount, READ).await, fixture.open_file(&mount, APPEND).await);
        for round in 1..=20 {
            other.write_at(0, b"one").await.unwrap();
            writer.write_at(0, b"two").await.unwrap();
            assert_eq!(reader.get_cached_size(), 6 * round);
        }
    });
}

#[test]
fn mapping_gets_no_zeros_beside_appends_after_unsaved_truncations() {
    run_test(&[1; 100], async |fixture| {
        let (mount, other) = (fixture.create_mount(AUSTIN), fixture.open_on_new_mount(WRITE).await);
        let (reader, writer) = (fixture.open_file(&mount, READ).await, fixture.open_file(&mount, APPEND).await);
        let write = async {
            for _ in 0..200 {
                other.set_size(100).await.unwrap();
                writer.write_at(0, &[1; 200]).await.unwrap();
            }
        };
        let read = async || assert!(!reader.load_bytes(0, 4096).await.unwrap().contains(&0));
        fixture.repeat_during(write, read).await;
    });
}
