//! Shared writable mappings.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{LocalBoxFuture, join, join_all};
use pandofs_client::Inode;
use pandofs_vfs::Error;
use pandofs_vfs::fake::{Descriptor, FakeMount, PAGE_BYTES};

use crate::fixture::*;

#[test]
fn mounts_that_map_one_file_lose_no_store() {
    run_test(&[0; 5000], async |fixture| {
        let increment_counters = async |index: u8| {
            let mount = fixture.create_mount(AUSTIN);
            let file = fixture.open_file(&mount, READ_WRITE).await;
            let store = async {
                for offset in [0, 4999].repeat(80) {
                    assert!(file.store_byte(offset, |count| count + 1).await.unwrap());
                    fixture.sleep_briefly().await;
                }
            };
            // Each create collects the stores, so recalls meet write-backs in flight.
            let mut marker_count = 0;
            let create_marker = async || {
                marker_count += 1;
                let name = format!("marker-{index}-{marker_count}");
                mount.get_client().create_file(Inode::ROOT, name.as_bytes(), 0o644, b"").await.unwrap();
            };
            fixture.repeat_during(store, create_marker).await;
            file.close().await.unwrap();
        };
        join_all([0, 1, 2].map(increment_counters)).await;
        let content = fixture.read_saved_content().await;
        assert_eq!((content[0], content[4999]), (240, 240));
    });
}

#[test]
fn many_mounts_read_through_writable_mappings_without_changing_the_file() {
    run_test(&[7; 9000], async |fixture| {
        let mount = fixture.create_mount(AUSTIN);
        let before = mount.get_client().lookup(Inode::ROOT, PATH).await.unwrap();
        let read_mapping = async |_| {
            let file = fixture.open_on_new_mount(READ_WRITE).await;
            for _ in 0..5 {
                assert_eq!(file.load_bytes(0, 9000).await.unwrap(), [7; 9000]);
                fixture.sleep_briefly().await;
            }
            file.close().await.unwrap();
        };
        join_all((0..8).map(read_mapping)).await;
        assert_eq!(mount.get_client().lookup(Inode::ROOT, PATH).await, Ok(before));
    });
}

#[test]
fn mounts_that_only_read_a_mapping_keep_their_pages_for_many_accesses() {
    const ACCESS_COUNT: u64 = 1000;
    run_test(&[7; 8 * PAGE_BYTES as usize], async |fixture| {
        let runtime = &fixture.cluster.administrator.runtime;
        let measure_readers = async |mount_count: u32| {
            let start_time = runtime.get_monotonic_time();
            let read_mapping = async |_| {
                let file = fixture.open_on_new_mount(READ_WRITE).await;
                for index in 0..ACCESS_COUNT {
                    assert_eq!(file.load_bytes(index % 8 * PAGE_BYTES, 1).await.unwrap(), [7]);
                    fixture.sleep_briefly().await;
                }
                file.close().await.unwrap();
            };
            join_all((0..mount_count).map(read_mapping)).await;
            (runtime.get_monotonic_time() - start_time) / mount_count
        };
        let (alone, shared) = (measure_readers(1).await, measure_readers(4).await);
        assert!(shared < alone * 2, "the accesses of a mount take {shared:?} beside others, and {alone:?} alone");
    });
}

#[test]
fn write_and_store_to_one_page_keep_each_other() {
    for flags in [WRITE, READ_WRITE] {
        run_test(&[0; 200], async |fixture| {
            let mount = fixture.create_mount(AUSTIN);
            let (mapped, writer) =
                (fixture.open_file(&mount, READ_WRITE).await, fixture.open_file(&mount, flags).await);
            let write = async {
                for offset in 1..200 {
                    writer.write_at(offset, &[1]).await.unwrap();
                    fixture.sleep_briefly().await;
                }
            };
            let mut store_count = 0_u8;
            let store = async || {
                mapped.drop_clean_pages();
                mapped.store_byte(0, |count| count.wrapping_add(1)).await.unwrap();
                store_count = store_count.wrapping_add(1);
                mapped.start_write_back().await;
            };
            fixture.repeat_during(write, store).await;
            mapped.sync().await.unwrap();
            assert_eq!(fixture.read_saved_content().await, [&[store_count][..], &[1; 199]].concat());
        });
    }
}

/// Copies 64 bytes through `target` into a file of one page, of which `increment` changes another byte 40 times. The kernel
/// drops the page 50 ms after the reply. Returns the error of `increment`, without which no store may be lost.
async fn race_copy_with_stores(
    fixture: &Fixture,
    mount: &Rc<FakeMount>,
    target: &Descriptor,
    (copy_offset, store_offset): (u64, u64),
    increment: LocalBoxFuture<'_, Result<(), Error>>,
) -> Result<(), Error> {
    Box::pin(mount.get_client().create_file(Inode::ROOT, b"source", 0o644, &[7; 64])).await.unwrap();
    let source = mount.open_file(100, b"source", READ).await.unwrap();
    mount.set_zeroing_delay(Duration::from_millis(50));
    let (copied, incremented) = join(Box::pin(target.copy_range(&source, 0, copy_offset, 64)), increment).await;
    assert_eq!(copied, Ok(64));
    incremented?;
    target.sync().await.unwrap();
    let mut expected = [0; 200];
    expected[copy_offset as usize..][..64].fill(7);
    expected[store_offset as usize] = 40;
    assert_eq!(fixture.read_saved_content().await, expected);
    Ok(())
}

async fn increment_byte(fixture: &Fixture, mapped: &Descriptor, offset: u64) -> Result<(), Error> {
    for _ in 0..40 {
        assert!(mapped.store_byte(offset, |count| count + 1).await.unwrap());
        fixture.cluster.administrator.runtime.sleep(Duration::from_millis(5)).await;
    }
    mapped.sync().await
}

/// The offsets of a copy, and of a store before or after it.
const COPY_AND_STORE_OFFSETS: [(u64, u64); 2] = [(64, 0), (0, 100)];

#[test]
fn copy_keeps_stores_to_other_bytes_of_its_pages() {
    for offsets in COPY_AND_STORE_OFFSETS {
        run_test(&[0; 200], async |fixture| {
            let mount = fixture.create_mount(AUSTIN);
            let mapped = fixture.open_file(&mount, READ_WRITE).await;
            mapped.load_bytes(0, 1).await.unwrap();
            let increment = increment_byte(&fixture, &mapped, offsets.1);
            assert_eq!(race_copy_with_stores(&fixture, &mount, &mapped, offsets, Box::pin(increment)).await, Ok(()));
        });
    }
}

#[test]
fn copy_keeps_stores_of_a_mapping_that_is_opened_meanwhile() {
    for offsets in COPY_AND_STORE_OFFSETS {
        for delay in [0, 1, 35].map(Duration::from_millis) {
            run_test(&[0; 200], async |fixture| {
                let mount = fixture.create_mount(AUSTIN);
                let target = fixture.open_file(&mount, WRITE).await;
                let increment = async {
                    fixture.cluster.administrator.runtime.sleep(delay).await;
                    increment_byte(&fixture, &fixture.open_file(&mount, READ_WRITE).await, offsets.1).await
                };
                assert_eq!(
                    race_copy_with_stores(&fixture, &mount, &target, offsets, Box::pin(increment)).await,
                    Ok(())
                );
            });
        }
    }
}

#[test]
fn first_store_through_the_handle_of_a_copy_is_saved_or_reported() {
    for delay in [0, 1, 35].map(Duration::from_millis) {
        run_test(&[0; 200], async |fixture| {
            let mount = fixture.create_mount(AUSTIN);
            let mapped = fixture.open_file(&mount, READ_WRITE).await;
            let increment = async {
                fixture.cluster.administrator.runtime.sleep(delay).await;
                increment_byte(&fixture, &mapped, 0).await
            };
            let result = race_copy_with_stores(&fixture, &mount, &mapped, (64, 0), Box::pin(increment)).await;
            assert!(matches!(result, Ok(()) | Err(Error::UncertainStores)), "fsync gives {result:?}");
        });
    }
}

#[test]
fn store_reaches_another_site_with_a_later_marker() {
    run_test(&[0], async |fixture| {
        let (mount, remote) = (fixture.create_mount(AUSTIN), fixture.create_mount(MUNICH));
        let file = fixture.open_file(&mount, READ_WRITE).await;
        file.store_byte(0, |_| 1).await.unwrap();
        mount.get_client().create_file(Inode::ROOT, b"marker", 0o644, b"").await.unwrap();
        while remote.get_client().lookup(Inode::ROOT, b"marker").await.is_err() {}
        assert_eq!(remote.get_client().read_file(PATH).await.unwrap(), [1][..]);
    });
}
