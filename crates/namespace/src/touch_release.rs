//! Deletes the [touches](crate::touches) that have left the recovery window, except those of [unfinished rewrites](crate::unfinished_rewrites).

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join, join_all};
use pandofs_crdt::Inode;
use pandofs_data_sync::OpenSuccessor;
use pandofs_runtime::probe;
use pandofs_storage::{KeyRange, ScanLimit, Table};
use pandofs_store::{Store, StoreError, Write, WriteBatch};
use pandofs_transport::{ShardId, SiteId};

use crate::application::NodeState;
use crate::open_writers::{ChainReport, OpenWriters, list_open_writers, load_chain_report};
use crate::rows::ranges;
use crate::touches::TouchRow;
use crate::unfinished_rewrites::{ChainStarts, INTERVALS_PER_WINDOW, KeptVersions, RewriteChains, WriteActivities};

const RELEASE_INTERVAL: Duration = Duration::from_secs(1);
/// A scan reads all touches of its origin, so the next one starts at least this many times its duration later.
const SCAN_INTERVAL_FACTOR: u32 = 10;
const PAGE_LIMIT: ScanLimit = ScanLimit { row_count: 512, byte_count: 1 << 20 };

/// Runs while this node leads `shard`.
pub(crate) async fn release_touches(state: Rc<NodeState>, store: Rc<Store>, shard: ShardId) {
    let table = state.get_table(shard);
    let peers = store.router.layout.list_sites().filter(|&origin| origin != store.site && shard != ShardId::TOPOLOGY);
    let releases = peers.map(|origin| {
        let (writers, open_files, known_from, next_scan_at) = Default::default();
        OriginRelease {
            state: &state,
            store: &store,
            table: &table,
            shard,
            origin,
            writers,
            open_files,
            known_from,
            next_scan_at,
        }
        .run_passes()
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

/// The origin's last operation and the monotonic time when a file was first found closed. `None` while it is open.
type CloseTime = Option<(u64, Duration)>;

/// What a shard knows about the files that the origin has opened for writing in one interval.
struct WriterState {
    /// It can be the successor of the discards from this position on.
    first_discard: u64,
    closed_at: CloseTime,
}

/// The release of the touches of one origin on one shard, for one term of its leader.
struct OriginRelease<'a> {
    state: &'a NodeState,
    store: &'a Store,
    table: &'a Table,
    shard: ShardId,
    origin: SiteId,
    /// By the start of their interval.
    writers: BTreeMap<u64, WriterState>,
    /// Those of this shard that the origin has open for writing, or has closed recently.
    open_files: BTreeMap<Inode, CloseTime>,
    /// The writers that were closed up to this position are unknown.
    known_from: Option<u64>,
    /// In monotonic time.
    next_scan_at: Duration,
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
        let through = attachments.get_releasable(self.shard).get(self.origin);
        let Some((_, first_row)) = self.table.scan(&all_rows, ScanLimit::with_row_count(1)).pop() else {
            self.writers.clear();
            self.open_files.clear();
            attachments.set_open_successors(self.shard, self.origin, Vec::new());
            self.publish_report(ChainReport { starts: ChainStarts::default(), known_through: through });
            return Ok(());
        };
        if attachments.is_retiring(self.shard, self.origin) {
            return Ok(());
        }
        let first_time = TouchRow::decode(&first_row).touches.iter().map(|touch| touch.time).min().unwrap_or(0);
        let opened_from = first_time.saturating_sub(2 * self.get_window().as_nanos() as u64);
        let writers = list_open_writers(self.store, self.shard, self.origin, opened_from).await;
        let knows_writers = writers.is_ok_and(|writers| self.update_writers(writers, through));
        let start = self.store.router.runtime.get_monotonic_time();
        if start < self.next_scan_at {
            return Ok(());
        }
        let expired = ranges::get_touched_range(Some((self.origin, through)));
        let recent = KeyRange { start: expired.end.clone().unwrap_or_default(), end: all_rows.end };
        let mut kept = self.select_versions(&expired, recent, knows_writers).await;
        self.next_scan_at = start + (self.store.router.runtime.get_monotonic_time() - start) * SCAN_INTERVAL_FACTOR;
        self.publish_report(ChainReport { starts: kept.activities.chain_starts.clone(), known_through: through });
        if self.table.scan(&expired, ScanLimit::with_row_count(1)).is_empty() {
            return Ok(());
        }
        // A file that was moved to its path is on another shard than its rewrite.
        let report = load_chain_report(self.state, self.store, self.shard, self.origin).await?;
        kept.activities.chain_starts.add_all(&report.starts);
        self.trim_rows(expired, kept, if knows_writers { report.known_through } else { 0 }).await
    }

    fn publish_report(&self, report: ChainReport) {
        self.state.chain_reports.borrow_mut().insert((self.shard, self.origin), report);
    }

    async fn trim_rows(&self, mut range: KeyRange, kept: KeptVersions, known_through: u64) -> Result<(), StoreError> {
        let kept = Arc::new(kept);
        while let Some(rows) = self.read_page(&mut range) {
            let (runtime, kept) = (&self.store.router.runtime, kept.clone());
            let writes = runtime.run_blocking(move || compute_trim_writes(rows, &kept, known_through)).await;
            if !writes.is_empty() && !self.store.attachments.is_retiring(self.shard, self.origin) {
                commit_writes(self.store, self.shard, writes).await?;
            }
        }
        Ok(())
    }

    /// The touches up to the position `through` have left the recovery window. Returns whether all their writers are known.
    fn update_writers(&mut self, OpenWriters { openings, inodes, last_operation }: OpenWriters, through: u64) -> bool {
        let (now, window) = (self.store.router.runtime.get_monotonic_time(), self.get_window());
        for &opened_at in &openings {
            let first_discard = find_first_discard(self.store, self.shard, self.origin, opened_at);
            self.writers.entry(opened_at).or_insert(WriterState { first_discard, closed_at: None });
        }
        self.open_files.extend(inodes.iter().map(|&inode| (inode, None)));
        // Returns whether the writer still counts as an activity.
        let update_close_time = |closed_at: &mut CloseTime, is_open: bool| {
            *closed_at = closed_at.or(Some((last_operation, now))).filter(|_| !is_open);
            closed_at.is_none_or(|(position, time)| through < position || now < time + window)
        };
        self.writers.retain(|opened_at, state| update_close_time(&mut state.closed_at, openings.contains(opened_at)));
        self.open_files.retain(|inode, closed_at| update_close_time(closed_at, inodes.contains(inode)));
        let successors = self.writers.iter().map(|(opened_at, state)| OpenSuccessor {
            first_discard: state.first_discard,
            last_discard: opened_at + (window / INTERVALS_PER_WINDOW).as_nanos() as u64,
            closed_at: state.closed_at.map_or(u64::MAX, |(position, _)| position),
        });
        self.store.attachments.set_open_successors(self.shard, self.origin, successors.collect());
        *self.known_from.get_or_insert(last_operation) <= through
    }

    async fn select_versions(&self, expired: &KeyRange, recent: KeyRange, knows_writers: bool) -> KeptVersions {
        let rewrite_window = self.get_window();
        let chains = self.fold_rows(expired.clone(), RewriteChains::default(), RewriteChains::add_path_hashes).await;
        let chains = self.fold_rows(expired.clone(), chains, RewriteChains::add_expired_row).await;
        let add_recent_row = move |(chains, starts): &mut (RewriteChains, ChainStarts), row: &TouchRow| {
            chains.add_recent_row(row, |timestamp, name_bit| starts.add_start(timestamp, name_bit, rewrite_window));
        };
        let (mut chains, chain_starts) = self.fold_rows(recent, (chains, ChainStarts::default()), add_recent_row).await;
        self.open_files.keys().for_each(|inode| chains.add_open_file(inode));
        let openings = self.writers.iter().map(|(&opened_at, state)| (opened_at, state.first_discard)).collect();
        let activities = WriteActivities { rewrite_window, openings, chain_starts };
        self.store.router.runtime.run_blocking(move || chains.select_versions(activities, knows_writers)).await
    }

    /// Decodes and visits the rows on another thread, because that would take a tenth of a busy event loop.
    async fn fold_rows<T: Send + 'static>(
        &self,
        mut range: KeyRange,
        mut total: T,
        visit: impl Fn(&mut T, &TouchRow) + Copy + Send + 'static,
    ) -> T {
        while let Some(rows) = self.read_page(&mut range) {
            let visit_page = move || {
                rows.iter().for_each(|(_, value)| visit(&mut total, &TouchRow::decode(value)));
                total
            };
            total = self.store.router.runtime.run_blocking(visit_page).await;
        }
        total
    }

    /// Removes the first rows from `range`, and returns them. `None` if there are none.
    fn read_page(&self, range: &mut KeyRange) -> Option<Vec<(Bytes, Bytes)>> {
        let rows = self.table.scan(range, PAGE_LIMIT);
        *range = range.start_after(&rows.last()?.0);
        Some(rows)
    }
}

/// The writes that leave of the expired `rows` what `kept` needs.
fn compute_trim_writes(rows: Vec<(Bytes, Bytes)>, kept: &KeptVersions, known_through: u64) -> WriteBatch {
    let mut writes = WriteBatch::default();
    for (key, value) in rows {
        let row = TouchRow::decode(&value);
        let remaining = kept.trim_row(&row, known_through);
        probe!("namespace.touch_kept_for_rewrite" if !remaining.touches.is_empty());
        if remaining.touches.is_empty() {
            writes.push(Write::Delete { key });
        } else if remaining != row {
            writes.push(Write::Put { key, value: remaining.encode() });
        }
    }
    writes
}

/// The position of the first discard that a file can succeed which `origin` has just opened, at `opened_at`.
fn find_first_discard(store: &Store, shard: ShardId, origin: SiteId, opened_at: u64) -> u64 {
    // Timestamps do not measure the window across an outage or a clock step, but the origin's aged position does.
    let aged = Some(store.attachments.get_aged_position(shard, origin)).filter(|&aged| aged > 0);
    opened_at.saturating_sub(store.attachments.get_rewrite_window().as_nanos() as u64).min(aged.unwrap_or(u64::MAX))
}
