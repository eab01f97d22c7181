//! Files whose size several mounts change, while the kernel is slow to zero its pages (K17).

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_vfs::Error;
use pandofs_vfs::fake::{Descriptor, PAGE_BYTES};

use crate::fixture::*;

/// They lie on both sides of each timeout of the mount.
const DELAYS: [Duration; 5] = [
    Duration::ZERO,
    Duration::from_millis(3),
    Duration::from_millis(30),
    Duration::from_millis(400),
    Duration::from_millis(1500),
];

async fn sleep_for(fixture: &Fixture, duration: Duration) {
    fixture.cluster.administrator.runtime.sleep(duration).await;
}

async fn store_byte(file: &Descriptor, offset: u64, value: u8) {
    assert!(file.store_byte(offset, |_| value).await.unwrap(), "offset {offset} is beyond the kernel's size");
}

#[test]
fn stores_into_the_extension_of_another_mount_outlast_an_allocation() {
    for delay in DELAYS {
        run_test(&[1; 100], async |fixture| {
            let mount = fixture.create_mount(AUSTIN);
            let (allocator, mapped) =
                (fixture.open_file(&mount, READ_WRITE).await, fixture.open_file(&mount, READ_WRITE).await);
            let writer = fixture.open_on_new_mount(WRITE).await;
            writer.write_at(100, &[2; 100]).await.unwrap();
            mount.set_zeroing_delay(delay);
            let store = async {
                while mapped.get_cached_size() < 300 {
                    fixture.sleep_briefly().await;
                }
                store_byte(&mapped, 100, 0).await;
                store_byte(&mapped, 101, 3).await;
            };
            join(allocator.allocate_range(200..300), store).await.0.unwrap();
            mapped.sync().await.unwrap();
            let expected = [&[1; 100][..], &[0, 3], &[2; 98], &[0; 100]].concat();
            assert_eq!(fixture.read_saved_content().await, expected, "delay: {delay:?}");
        });
    }
}

#[test]
fn stores_follow_each_extension_of_another_mount() {
    for delay in DELAYS {
        run_test(&[1; 100], async |fixture| {
            let mount = fixture.create_mount(AUSTIN);
            let mapped = fixture.open_file(&mount, READ_WRITE).await;
            let writer = fixture.open_on_new_mount(WRITE).await;
            mount.set_zeroing_delay(delay);
            writer.write_at(100, &[2; 100]).await.unwrap();
            writer.sync().await.unwrap();
            writer.write_at(200, &[2; 100]).await.unwrap();
            store_byte(&mapped, 298, 0).await;
            store_byte(&mapped, 299, 3).await;
            sleep_for(&fixture, delay).await;
            mapped.sync().await.unwrap();
            let expected = [&[1; 100][..], &[2; 198], &[0, 3]].concat();
            assert_eq!(fixture.read_saved_content().await, expected, "delay: {delay:?}");
        });
    }
}

#[test]
fn late_zeroing_of_a_truncation_keeps_the_bytes_written_since() {
    for (delay, is_own_write) in DELAYS.into_iter().flat_map(|delay| [(delay, false), (delay, true)]) {
        run_test(&[1; 300], async |fixture| {
            let mount = fixture.create_mount(AUSTIN);
            let (mapped, own) =
                (fixture.open_file(&mount, READ_WRITE).await, fixture.open_file(&mount, READ_WRITE).await);
            let other = fixture.open_on_new_mount(WRITE).await;
            mount.set_zeroing_delay(delay);
            other.set_size(100).await.unwrap();
            other.sync().await.unwrap();
            if is_own_write { &own } else { &other }.write_at(100, &[2; 100]).await.unwrap();
            let extension = async {
                own.set_size(250).await.unwrap();
                sleep_for(&fixture, delay).await;
            };
            fixture.repeat_during(extension, async || store_byte(&mapped, 0, 3).await).await;
            assert!(matches!(mapped.sync().await, Ok(()) | Err(Error::UncertainStores)));
            let expected = [&[3][..], &[1; 99], &[2; 100], &[0; 50]].concat();
            assert_eq!(fixture.read_saved_content().await, expected, "delay: {delay:?}, is_own_write: {is_own_write}");
        });
    }
}

/// A fill of another file waits for a grant, so the mount gives up the inode lock, and returns the delegation during `fallocate`.
#[test]
fn allocation_that_outlasts_its_delegation_keeps_the_bytes_of_the_next_holder() {
    run_test(&[1; 100], async |fixture| {
        let (mount, other_mount) = (fixture.create_mount(AUSTIN), fixture.create_mount(AUSTIN));
        let (allocator, mapped) =
            (fixture.open_file(&mount, READ_WRITE).await, fixture.open_file(&mount, READ_WRITE).await);
        let blocker = other_mount.create_file(100, b"other", READ_WRITE).await.unwrap();
        blocker.write_at(0, &[1]).await.unwrap();
        blocker.sync().await.unwrap();
        let blocked = mount.open_file(101, b"other", READ_WRITE).await.unwrap();
        let writer = fixture.open_on_new_mount(WRITE).await;
        mount.set_zeroing_delay(Duration::from_secs(2));
        other_mount.set_zeroing_delay(Duration::from_secs(1));
        let delay_grant = async {
            let load = async {
                sleep_for(&fixture, Duration::from_millis(50)).await;
                blocked.load_bytes(0, 1).await.unwrap();
            };
            join(blocker.allocate_range(1..2), load).await.0.unwrap();
        };
        let write_and_store = async {
            sleep_for(&fixture, Duration::from_millis(100)).await;
            writer.write_at(100, &[2; 100]).await.unwrap();
            // The store recalls the write. An `fsync` would wait for the end of the allocation.
            store_byte(&mapped, 0, 3).await;
        };
        join(allocator.allocate_range(100..200), join(delay_grant, write_and_store)).await.0.unwrap();
        assert_eq!(mapped.sync().await, Err(Error::UncertainStores));
        assert_eq!(fixture.read_saved_content().await, [&[3][..], &[1; 99], &[2; 100]].concat());
    });
}

#[test]
fn cached_write_across_a_truncation_of_another_mount_is_whole_or_refused() {
    const DATA: [u8; PAGE_BYTES as usize] = [2; PAGE_BYTES as usize];
    run_test(&[1; 2 * PAGE_BYTES as usize], async |fixture| {
        let (mount, truncator) = (fixture.create_mount(AUSTIN), fixture.open_on_new_mount(WRITE).await);
        let writer = fixture.open_file(&mount, READ_WRITE).await;
        truncator.set_size(100).await.unwrap();
        mount.set_write_delay(Duration::from_millis(500));
        let (result, commit) = join(writer.write_at(0, &DATA), truncator.sync()).await;
        commit.unwrap();
        assert_eq!(result, Err(Error::ZeroedWrite));
        writer.sync().await.unwrap();
        assert_eq!(fixture.read_saved_content().await, [1; 100]);
        writer.write_at(0, &DATA).await.unwrap();
        writer.sync().await.unwrap();
        assert_eq!(fixture.read_saved_content().await, DATA);
    });
}

#[test]
fn cached_write_of_zeros_succeeds_after_a_truncation_of_another_mount() {
    run_test(&[1; 300], async |fixture| {
        let (writer, truncator) = (fixture.open_on_new_mount(READ_WRITE).await, fixture.open_on_new_mount(WRITE).await);
        truncator.set_size(100).await.unwrap();
        truncator.sync().await.unwrap();
        writer.write_at(50, &[0; 100]).await.unwrap();
        writer.sync().await.unwrap();
        assert_eq!(fixture.read_saved_content().await, [&[1; 50][..], &[0; 100]].concat());
    });
}

#[test]
fn mounts_that_extend_one_mapped_file_keep_every_record() {
    const RECORD: [u8; 4] = [7, 0, 7, 7];
    const RECORD_COUNT: u64 = 200;
    for delay in &DELAYS[..3] {
        run_test(&[], async |fixture| {
            let (mounts, record_count) = ([0, 1, 2].map(|_| fixture.create_mount(AUSTIN)), Cell::new(0));
            let add_records = async |index: usize| {
                mounts[index % 3].set_zeroing_delay(*delay);
                let file = fixture.open_file(&mounts[index % 3], READ_WRITE).await;
                while record_count.get() < RECORD_COUNT {
                    let offset = record_count.replace(record_count.get() + 1) * 4;
                    match offset % 3 {
                        0 => file.write_at(offset, &[9; 4]).await.unwrap(),
                        _ => file.allocate_range(offset..offset + 4).await.unwrap(),
                    }
                    for (offset, value) in (offset..).zip(RECORD) {
                        store_byte(&file, offset, value).await;
                    }
                    fixture.sleep_briefly().await;
                }
                file.close().await.unwrap();
            };
            join_all((0..6).map(add_records)).await;
            let content = fixture.read_saved_content().await;
            let wrong_records = Vec::from_iter(content.chunks(4).enumerate().filter(|(_, record)| *record != RECORD));
            assert_eq!((content.len() as u64, wrong_records), (RECORD_COUNT * 4, vec![]), "delay: {delay:?}");
        });
    }
}

#[test]
fn store_beyond_a_truncation_of_another_mount_is_saved_or_reported() {
    for delay in DELAYS {
        run_test(&[1; 300], async |fixture| {
            let mount = fixture.create_mount(AUSTIN);
            let (mapped, other) = (fixture.open_file(&mount, READ_WRITE).await, fixture.open_on_new_mount(WRITE).await);
            mount.set_zeroing_delay(delay);
            other.set_size(100).await.unwrap();
            other.sync().await.unwrap();
            other.write_at(100, &[2; 100]).await.unwrap();
            // The kernel maps the whole page, also beyond its size.
            store_byte(&mapped, 0, 3).await;
            let is_in_file = mapped.store_byte(150, |_| 0).await.unwrap();
            let result = mapped.sync().await;
            let is_saved = is_in_file && fixture.read_saved_content().await[150] == 0;
            assert_eq!(result, if is_saved { Ok(()) } else { Err(Error::UncertainStores) }, "delay: {delay:?}");
            sleep_for(&fixture, 2 * delay).await;
            store_byte(&mapped, 150, 0).await;
            mapped.sync().await.unwrap();
            assert_eq!(fixture.read_saved_content().await[149..152], [2, 0, 2], "delay: {delay:?}");
        });
    }
}

#[test]
fn store_that_undoes_a_cached_write_is_saved_or_reported() {
    for delay in DELAYS {
        run_test(&[1; 100], async |fixture| {
            let mount = fixture.create_mount(AUSTIN);
            let (reader, writer) = (fixture.open_file(&mount, READ).await, fixture.open_file(&mount, READ_WRITE).await);
            reader.read_at(0, 100).await.unwrap();
            mount.set_invalidation_delay(delay);
            writer.write_at(0, &[2]).await.unwrap();
            store_byte(&writer, 0, 1).await;
            let result = writer.sync().await;
            let is_saved = fixture.read_saved_content().await[0] == 1;
            assert_eq!(result, if is_saved { Ok(()) } else { Err(Error::UncertainStores) }, "delay: {delay:?}");
        });
    }
}
