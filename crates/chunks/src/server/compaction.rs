//! Returns the space of freed records to the file system.
//!
//! The live records of a segment are appended to the current one. The segment is removed after a checkpoint of an index
//! that no longer refers to it, so a crash at any point loses nothing.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use super::index::SegmentUsage;
use super::repair::Repair;
use super::segment::Position;
use super::store::Store;

/// A segment is compacted when one part in this many is dead, so freeing a byte copies at most three.
const DEAD_DIVISOR: u64 = 4;
/// Replaces [`DEAD_DIVISOR`] while the disk refuses writes.
const FULL_DISK_DEAD_DIVISOR: u64 = 64;
const BYTES_PER_SECOND: u64 = 128 << 20;
/// Lets a sweep finish before its first segments are copied.
const START_DELAY: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(10);
const REPAIR_TIMEOUT: Duration = Duration::from_secs(10);
const REPAIR_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub async fn run_compaction(store: Rc<Store>, repair: Rc<Repair>) {
    loop {
        store.runtime.sleep(START_DELAY).await;
        match compact_segments(&store, &repair).await {
            Ok(()) => store.compaction_requested.notified().await,
            Err(error) => {
                tracing::warn!("cannot compact the segments: {error}");
                store.runtime.sleep(RETRY_DELAY).await;
            }
        }
    }
}

/// Starts with the segments that need the least free space.
async fn compact_segments(store: &Store, repair: &Rc<Repair>) -> io::Result<()> {
    let is_full = store.is_full();
    let divisor = if is_full { FULL_DISK_DEAD_DIVISOR } else { DEAD_DIVISOR };
    let is_due = |usage: &SegmentUsage| (usage.written_bytes - usage.live_bytes) * divisor >= usage.written_bytes;
    let mut segments = store.index.list_segments();
    segments.retain(|(_, usage)| is_due(usage));
    segments.sort_by_key(|(_, usage)| usage.live_bytes);
    if let Some(last) = segments.iter().map(|(segment, _)| *segment).max() {
        store.seal_segment(last).await;
    }
    for (segment, _) in segments {
        let all_positions = Position { segment, offset: 0 }..Position { segment: segment + 1, offset: 0 };
        let mut positions = all_positions.clone();
        let is_first_attempt = store.compacted_segments.borrow_mut().insert(segment);
        while let Some(batch) = store.read_batch(&mut positions).await {
            // The repair frees the corrupt record, which starts another compaction.
            batch.corrupt_chunks.iter().for_each(|chunk| repair.request_local_repair(*chunk));
            store.move_records(batch.records).await?;
            store.limit_rate(batch.byte_count, BYTES_PER_SECOND).await;
        }
        // The copies use the reserve until the segment is removed.
        let deadline = store.runtime.get_monotonic_time() + REPAIR_TIMEOUT;
        while is_full
            && is_first_attempt
            && store.runtime.get_monotonic_time() < deadline
            && let corrupt_records = store.index.list_records(all_positions.clone())
            && !corrupt_records.is_empty()
        {
            // A request is ignored for some time after a failed repair.
            corrupt_records.iter().for_each(|(chunk, _)| repair.request_local_repair(*chunk));
            store.runtime.sleep(REPAIR_POLL_INTERVAL).await;
        }
        store.remove_segment_if_dead(segment).await?;
    }
    Ok(())
}
