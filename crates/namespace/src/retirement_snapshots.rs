//! Finds out whether the site holds the data of the snapshot of a retired site.
//!
//! That state was complete for the retired origin at most, so the topology leader reads all its rows once the recovery has ended, and
//! fetches the missing chunks that another site still holds. Until all are found, the snapshot is listed as incomplete.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use pandofs_chunks::ChunkClient;
use pandofs_crdt::FileRecord;
use pandofs_storage::KeyRange;
use pandofs_store::{SiteHistory, SnapshotError, Store};
use pandofs_transport::ShardId;

use crate::application::NodeState;
use crate::rows::{HISTORY_TAGS, RowKey, decode_stored, list_manifest_ranges, list_row_manifests};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const FETCH_TIME: Duration = Duration::from_secs(60);
/// The pause after a check that has not found all chunks is this many times its duration, and at least as long as the last one.
const PAUSE_FACTOR: u32 = 10;

pub(crate) async fn check_retirement_snapshots(store: Rc<Store>, state: Rc<NodeState>, chunks: Rc<ChunkClient>) {
    let (runtime, mut checked_term) = (&store.router.runtime, None);
    // By the timestamp of a snapshot, the time of its next check and the pause before it.
    let mut retries = BTreeMap::<u64, (Duration, Duration)>::new();
    loop {
        runtime.sleep(POLL_INTERVAL).await;
        let term = store.shards.get_leadership_start(ShardId::TOPOLOGY);
        if std::mem::replace(&mut checked_term, term) != term {
            state.complete_retirement_snapshots.take();
            retries.clear();
        }
        for timestamp in term.map(|_| store.shards.list_closed_retirement_pins()).unwrap_or_default() {
            let (start, (due_at, pause)) =
                (runtime.get_monotonic_time(), retries.get(&timestamp).copied().unwrap_or_default());
            if start < due_at || state.complete_retirement_snapshots.borrow().contains(&timestamp) {
                continue;
            }
            if fetch_snapshot(&store, &chunks, timestamp).await == Ok(true) {
                state.complete_retirement_snapshots.borrow_mut().insert(timestamp);
            } else {
                let now = runtime.get_monotonic_time();
                let pause = (PAUSE_FACTOR * (now - start)).max(2 * pause).max(POLL_INTERVAL);
                retries.insert(timestamp, (now + pause, pause));
            }
        }
    }
}

/// Returns whether the site holds all chunks of the versions as of `timestamp`.
async fn fetch_snapshot(store: &Store, chunks: &ChunkClient, timestamp: u64) -> Result<bool, SnapshotError> {
    let (history, mut fetch_budget, mut is_complete) = (SiteHistory::new(&store.router, store.site), FETCH_TIME, true);
    let has_history = |range: &KeyRange| HISTORY_TAGS.contains_key(&range.start);
    for shard in store.router.layout.list_shards() {
        // The `Version` rows follow all `File` rows, and a deleted file has some too.
        let mut live_inodes = BTreeSet::new();
        for mut range in list_manifest_ranges().into_iter().filter(has_history) {
            while let rows = history.scan_as_of(shard, range.clone(), timestamp).await?
                && let Some((last_key, _)) = rows.last()
            {
                range = range.start_after(last_key);
                let live_rows = rows.iter().filter(|(key, value)| match RowKey::decode(key) {
                    Some(RowKey::File(inode)) => {
                        live_inodes
                            .extend(decode_stored::<FileRecord>(value).overflow.has_unloaded_versions.then_some(inode));
                        true
                    }
                    Some(RowKey::Version { inode, .. }) => live_inodes.contains(&inode),
                    _ => false,
                });
                let manifests = Vec::from_iter(live_rows.flat_map(|(key, value)| list_row_manifests(key, value)));
                is_complete &= chunks.restore_contents(&manifests, &mut fetch_budget).await.is_empty();
            }
        }
    }
    Ok(is_complete)
}
