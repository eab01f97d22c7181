//! Verifies every stored chunk in the background, in disk order, and has the corrupt ones replaced.

use std::rc::Rc;
use std::time::Duration;

use super::balance::Balancer;
use super::repair::Repair;
use super::segment::Position;
use super::store::Store;

const BYTES_PER_SECOND: u64 = 16 << 20;
/// From the end of one pass to the start of the next.
const PASS_INTERVAL: Duration = Duration::from_secs(6 * 3600);
/// From the start of the node to its first pass, or to the rest of an interrupted one.
const START_DELAY: Duration = Duration::from_secs(300);

pub async fn run_scrub(store: Rc<Store>, repair: Rc<Repair>, balancer: Rc<Balancer>) {
    store.runtime.sleep(START_DELAY).await;
    loop {
        let mut positions = store.index.get_scrub_position()..store.index.get_end();
        while let Some(batch) = store.read_batch(&mut positions).await {
            store.counters.borrow_mut().scrubbed_bytes += batch.byte_count;
            for chunk in batch.corrupt_chunks {
                store.counters.borrow_mut().corrupt_chunk_count += 1;
                if let Err(error) = repair.replace_replica(chunk, true).await {
                    tracing::error!("cannot replace the corrupt chunk {chunk:?}: {error}");
                }
            }
            store.index.set_scrub_position(positions.start);
            store.limit_rate(batch.byte_count, BYTES_PER_SECOND).await;
        }
        store.index.set_scrub_position(Position::default());
        store.counters.borrow_mut().scrub_pass_count += 1;
        balancer.request_pass();
        store.runtime.sleep(PASS_INTERVAL).await;
    }
}
