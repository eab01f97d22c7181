//! Deletes the [touches](crate::touches) that have left the recovery window, except those whose rewrite can be unfinished.
//!
//! The rewrite window of a discarded version starts when its rewrite ends. Until then the touch stays, and keeps the chunks:
//!
//! - while the origin has a file of the same owner open for writing that it has opened within a rewrite window of the discard;
//! - while the origin keeps changing the file or its name. That includes a job that is aborted and restarted. Any of its attempts can
//!   be whole, so the first, the largest and the last discarded version stay.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join, join_all};
use pandofs_chunks::Manifest;
use pandofs_crdt::{Inode, Location};
use pandofs_data_sync::OpenSuccessor;
use pandofs_protocol::{Touch, TouchKind, VersionId};
use pandofs_runtime::codec::encode;
use pandofs_runtime::{HashMap, probe};
use pandofs_storage::{KeyRange, ScanLimit, Table};
use pandofs_store::{Store, StoreError, Write, WriteBatch};
use pandofs_transport::{ShardId, SiteId};

use crate::application::NodeState;
use crate::open_writers::{INTERVALS_PER_WINDOW, OpenWriter, OpenWriters, list_open_writers};
use crate::rows::{decode_stored, ranges};

const RELEASE_INTERVAL: Duration = Duration::from_secs(1);
const PAGE_LIMIT: ScanLimit = ScanLimit { row_count: 512, byte_count: 1 << 20 };

/// Runs while this node leads `shard`.
pub(crate) async fn release_touches(state: Rc<NodeState>, store: Rc<Store>, shard: ShardId) {
    let table = state.get_table(shard);
    let peers = store.router.layout.list_sites().filter(|&origin| origin != store.site && shard != ShardId::TOPOLOGY);
    let releases = peers.map(|origin| {
        let (writers, known_from) = Default::default();
        OriginRelease { store: &store, table: &table, shard, origin, writers, known_from }.run_passes()
    });
    join(join_all(releases), release_unconditionally(&state, &store, shard, &table)).await;
}

/// Deletes the rows that no rewrite can need.
async fn release_unconditionally(state: &NodeState, store: &Store, shard: ShardId, table: &Table) {
    loop {
        store.router.runtime.sleep(RELEASE_INTERVAL).await;
        while let writes = list_releases(state, store, shard, table)
            && !writes.is_empty()
            && commit_writes(store, shard, writes).await.is_ok()
        {}
    }
}

fn list_releases(state: &NodeState, store: &Store, shard: ShardId, table: &Table) -> WriteBatch {
    let (releasable, mut writes) = (store.attachments.get_releasable(shard), WriteBatch::default());
    for (origin, through) in releasable.iterate() {
        // No recovery point has the versions in the `Displaced` rows of an earlier format, so they wait for all origins.
        let displaced = ranges::get_displaced_range(Some((origin, through.min(releasable.get(store.site)))));
        let through = match origin == store.site || store.attachments.is_recovered(shard, origin) {
            true => through,
            false => through.min(state.released_rewrites.borrow().get(origin)),
        };
        let ranges = [displaced, ranges::get_touched_range(Some((origin, through)))];
        for (key, _) in ranges.iter().flat_map(|range| table.scan(range, PAGE_LIMIT)) {
            writes.push(Write::Delete { key });
        }
    }
    writes
}

async fn commit_writes(store: &Store, shard: ShardId, writes: WriteBatch) -> Result<(), StoreError> {
    store.transactions.begin_shard_transaction(shard).await?.commit(writes).await?;
    probe!("namespace.touches_released");
    Ok(())
}

/// What a shard knows about an [`OpenWriter`].
struct WriterState {
    /// It can be the successor of the discards from this position on.
    first_discard: u64,
    /// The origin's last operation and the monotonic time when it was first found closed.
    closed_at: Option<(u64, Duration)>,
}

/// The versions that were discarded under one name.
struct DiscardChain {
    /// The timestamps of the first and of the last.
    ends: [VersionId; 2],
    /// Its byte count and timestamp.
    largest: (u64, VersionId),
    is_continued: bool,
}

/// The release of the touches of one origin on one shard, for one term of its leader.
struct OriginRelease<'a> {
    store: &'a Store,
    table: &'a Table,
    shard: ShardId,
    origin: SiteId,
    writers: BTreeMap<OpenWriter, WriterState>,
    /// The writers that were closed up to this position are unknown.
    known_from: Option<u64>,
}

impl OriginRelease<'_> {
    async fn run_passes(mut self) {
        loop {
            self.store.router.runtime.sleep(self.get_window() / INTERVALS_PER_WINDOW).await;
            if let Err(error) = self.run_pass().await {
                tracing::debug!(origin = self.origin.0, %error, "the touches stay until the next pass");
            }
        }
    }

    fn get_window(&self) -> Duration {
        self.store.attachments.get_rewrite_window()
    }

    async fn run_pass(&mut self) -> Result<(), StoreError> {
        let (attachments, all_rows) =
            (&self.store.attachments, ranges::get_touched_range(Some((self.origin, u64::MAX))));
        let Some((_, first_row)) = self.table.scan(&all_rows, ScanLimit::with_row_count(1)).pop() else {
            self.writers.clear();
            attachments.set_open_successors(self.shard, self.origin, Vec::new());
            return Ok(());
        };
        if attachments.is_retiring(self.shard, self.origin) {
            return Ok(());
        }
        let first_time = decode_stored::<Vec<Touch>>(&first_row).iter().map(|touch| touch.time).min().unwrap_or(0);
        let opened_from = first_time.saturating_sub(2 * self.get_window().as_nanos() as u64);
        let through = attachments.get_releasable(self.shard).get(self.origin);
        let writers = list_open_writers(self.store, self.shard, self.origin, opened_from).await;
        let knows_writers = writers.is_ok_and(|writers| self.update_writers(writers, through));
        let expired = ranges::get_touched_range(Some((self.origin, through)));
        let unexpired = KeyRange { start: expired.end.clone().unwrap_or_default(), end: all_rows.end };
        let continued = self.list_continued_versions(&expired, unexpired).await;
        let mut range = expired;
        while let Some(rows) = self.read_page(&mut range).await {
            let mut writes = WriteBatch::default();
            for (key, touches) in rows {
                let is_kept = |&(touch, is_discard): &(&Touch, bool)| {
                    is_discard && (!knows_writers || continued.contains(&touch.version.timestamp))
                        || self.has_writer(touch, is_discard)
                };
                let kept = Vec::from_iter(list_endings(&touches).filter(is_kept).map(|(touch, _)| touch));
                probe!("namespace.touch_kept_for_rewrite" if !kept.is_empty());
                // A kept touch needs the write that has ended it, to be classified again.
                let has_kept =
                    |touch: &&Touch| kept.iter().any(|each| (each.inode, each.time) == (touch.inode, touch.time));
                let remaining = Vec::from_iter(touches.iter().filter(has_kept));
                if remaining.is_empty() {
                    writes.push(Write::Delete { key });
                } else if remaining.len() < touches.len() {
                    writes.push(Write::Put { key, value: encode(&remaining) });
                }
            }
            if !writes.is_empty() && !attachments.is_retiring(self.shard, self.origin) {
                commit_writes(self.store, self.shard, writes).await?;
            }
        }
        Ok(())
    }

    /// The touches up to the position `through` have left the recovery window. Returns whether all their writers are known.
    fn update_writers(&mut self, OpenWriters { writers, last_operation }: OpenWriters, through: u64) -> bool {
        let (now, window) = (self.store.router.runtime.get_monotonic_time(), self.get_window());
        // Timestamps do not measure the window across an outage or a clock step, but the origin's aged position does.
        let aged = Some(self.store.attachments.get_aged_position(self.shard, self.origin)).filter(|&aged| aged > 0);
        for &writer in &writers {
            let first_discard = writer.opened_at.saturating_sub(window.as_nanos() as u64).min(aged.unwrap_or(u64::MAX));
            self.writers.entry(writer).or_insert(WriterState { first_discard, closed_at: None });
        }
        self.writers.retain(|writer, state| {
            state.closed_at = state.closed_at.or(Some((last_operation, now))).filter(|_| !writers.contains(writer));
            state.closed_at.is_none_or(|(position, time)| through < position || now < time + window)
        });
        let successors = self.writers.iter().map(|(&OpenWriter { uid, opened_at }, state)| OpenSuccessor {
            uid,
            first_discard: state.first_discard,
            last_discard: opened_at + (window / INTERVALS_PER_WINDOW).as_nanos() as u64,
            closed_at: state.closed_at.map_or(u64::MAX, |(position, _)| position),
        });
        self.store.attachments.set_open_successors(self.shard, self.origin, successors.collect());
        *self.known_from.get_or_insert(last_operation) <= through
    }

    /// Whether a known writer has opened its file while the version of `touch` was current, or soon after its discard.
    fn has_writer(&self, touch: &Touch, is_discard: bool) -> bool {
        let (uid, window) = (touch.version.ownership.uid, self.get_window().as_nanos() as u64);
        let start = touch.version.timestamp.time.max(touch.time.saturating_sub(window));
        let first = OpenWriter { uid, opened_at: start.saturating_sub(window / u64::from(INTERVALS_PER_WINDOW)) };
        let mut writers = self.writers.range(first..=OpenWriter { uid, opened_at: u64::MAX });
        writers.any(|(writer, state)| touch.time >= if is_discard { state.first_discard } else { writer.opened_at })
    }

    /// The timestamps of the discarded versions in the rows `expired` that stay, because a row in `unexpired` has their file or name.
    async fn list_continued_versions(&self, expired: &KeyRange, mut unexpired: KeyRange) -> BTreeSet<VersionId> {
        let (mut chains, mut range) = (HashMap::<Location, DiscardChain>::default(), expired.clone());
        let mut locations = HashMap::<Inode, Location>::default();
        while let Some(rows) = self.read_page(&mut range).await {
            for (touch, _) in rows.iter().flat_map(|(_, touches)| list_endings(touches)).filter(|(_, each)| *each) {
                let Some(location) = &touch.location else { continue };
                let (timestamp, largest) = (touch.version.timestamp, (count_bytes(touch), touch.version.timestamp));
                let first = DiscardChain { ends: [timestamp; 2], largest, is_continued: false };
                let chain = chains.entry(location.clone()).or_insert(first);
                chain.ends = [chain.ends[0].min(timestamp), chain.ends[1].max(timestamp)];
                chain.largest = chain.largest.max(largest);
                locations.insert(touch.inode, location.clone());
            }
        }
        while !chains.is_empty()
            && let Some(rows) = self.read_page(&mut unexpired).await
        {
            for touch in rows.iter().flat_map(|(_, touches)| touches) {
                for location in touch.location.iter().chain(locations.get(&touch.inode)) {
                    chains.get_mut(location).into_iter().for_each(|chain| chain.is_continued = true);
                }
            }
        }
        let continued = chains.into_values().filter(|chain| chain.is_continued);
        continued.flat_map(|DiscardChain { ends: [first, last], largest, .. }| [first, last, largest.1]).collect()
    }

    /// Removes the first rows from `range`, and returns them. `None` if there are none.
    async fn read_page(&self, range: &mut KeyRange) -> Option<Vec<(Bytes, Vec<Touch>)>> {
        self.store.router.runtime.yield_now().await;
        let rows = self.table.scan(range, PAGE_LIMIT);
        *range = range.start_after(&rows.last()?.0);
        Some(rows.into_iter().map(|(key, value)| (key, decode_stored(&value))).collect())
    }
}

/// The touches of one row that overwrite or unlink a version with chunks, each with whether it leaves fewer bytes.
fn list_endings(touches: &[Touch]) -> impl Iterator<Item = (&Touch, bool)> {
    let is_ending = |touch: &Touch| matches!(touch.kind, TouchKind::Overwritten | TouchKind::Unlinked);
    touches.iter().enumerate().filter(move |(_, touch)| is_ending(touch)).filter_map(|(index, touch)| {
        let byte_count = Some(count_bytes(touch)).filter(|&byte_count| byte_count > 0)?;
        let mut same_call =
            touches[index..].iter().take_while(|each| (each.inode, each.time) == (touch.inode, touch.time));
        let write = same_call.find(|each| each.kind == TouchKind::Written);
        Some((touch, write.is_none_or(|write| count_bytes(write) < byte_count)))
    })
}

/// 0 if the version of `touch` has no chunks.
fn count_bytes(touch: &Touch) -> u64 {
    let manifest = Manifest::decode(touch.version.manifest.clone()).ok().filter(Manifest::has_chunks);
    manifest.map_or(0, |manifest| manifest.get_allocated_bytes())
}
