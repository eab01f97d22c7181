//! Verifies every stored chunk in the background, in disk order, and has the corrupt ones replaced.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;
use std::time::Duration;

use futures_util::{StreamExt, stream};

use super::background_pacer::BackgroundPacer;
use super::balance::Balancer;
use super::repair::{REPAIR_BYTES_PER_SECOND, REPAIR_CONCURRENCY, Repair};
use super::segment::Position;
use super::store::Store;

const BYTES_PER_SECOND: RangeInclusive<u64> = 16 << 20..=128 << 20;
/// From the end of one pass to the start of the next.
const PASS_INTERVAL: Duration = Duration::from_secs(6 * 3600);
/// From the start of the node to its first pass, or to the rest of an interrupted one.
const START_DELAY: Duration = Duration::from_secs(300);
/// A disk whose writes keep failing is verified again after this long.
const FAILED_DISK_INTERVAL: Duration = Duration::from_secs(600);

pub async fn run_scrub(store: Rc<Store>, repair: Rc<Repair>, balancer: Rc<Balancer>) {
    let pacer = RefCell::new(BackgroundPacer::new(BYTES_PER_SECOND));
    store.runtime.sleep(START_DELAY).await;
    loop {
        let mut positions = store.index.get_scrub_position()..store.index.get_end();
        while store.run_paced_step(&pacer, scrub_batch(&store, &repair, &mut positions)).await {
            store.index.set_scrub_position(positions.start);
        }
        store.index.set_scrub_position(Position::default());
        store.counters.borrow_mut().scrub_pass_count += 1;
        balancer.request_pass();
        store.runtime.sleep(PASS_INTERVAL).await;
    }
}

/// Verifies a disk on which a read or a write has failed, so that the other disks take the chunks that it has lost.
pub async fn check_failed_disks(store: Rc<Store>, repair: Rc<Repair>) {
    let (pacer, mut next_times) = (RefCell::new(BackgroundPacer::new(REPAIR_BYTES_PER_SECOND)), BTreeMap::new());
    while store.disks.get_count() > 1 {
        store.disk_failed.notified().await;
        for disk_index in store.failed_disks.take() {
            if next_times.get(&disk_index).is_some_and(|&time| store.runtime.get_monotonic_time() < time) {
                continue;
            }
            for (segment, _) in store.index.list_segments() {
                let mut positions = Position::get_segment_range(segment);
                while store.disks.find_disk_index(segment) == Some(disk_index)
                    && store.run_paced_step(&pacer, scrub_batch(&store, &repair, &mut positions)).await
                {
                }
            }
            next_times.insert(disk_index, store.runtime.get_monotonic_time() + FAILED_DISK_INTERVAL);
        }
    }
}

/// Returns whether `positions` had a record, and the bytes read.
async fn scrub_batch(store: &Store, repair: &Repair, positions: &mut Range<Position>) -> (bool, u64) {
    let Some(batch) = store.read_batch(positions).await else { return (false, 0) };
    store.counters.borrow_mut().scrubbed_bytes += batch.byte_count;
    let replace_chunk = async |chunk| {
        store.counters.borrow_mut().corrupt_chunk_count += 1;
        if let Err(error) = repair.replace_replica(chunk, true).await {
            tracing::error!("cannot replace the corrupt chunk {chunk:?}: {error}");
        }
    };
    stream::iter(batch.corrupt_chunks).for_each_concurrent(REPAIR_CONCURRENCY, replace_chunk).await;
    (true, batch.byte_count)
}
