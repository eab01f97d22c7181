//! Snapshots that block no writer and need no old row versions.
//!
//! Opening a snapshot captures a shard's rows and starts to record the commits that follow. Sealing it at a timestamp
//! waits for the transactions that can still commit at or below it, and replays those that did. A snapshot of several
//! shards is opened on all of them, then sealed at a timestamp that is at least each one's clock at opening.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use pandofs_runtime::{Runtime, probe};
use pandofs_storage::{KeyRange, ScanLimit, TableSnapshot};
use pandofs_transport::{Layout, Service, ShardId, ShardRouter, SiteId};
use serde::{Deserialize, Serialize};

use super::Reads;
use crate::history::skip_history;
use crate::shard::command::TransactionId;
use crate::shard::leader::Leader;
use crate::shard::staged::WritePart;
use crate::{Row, StoreError, Write, WriteBatch};

const MAX_OPEN_SNAPSHOTS: usize = 1024;
/// Above this size of the snapshots of partial ranges, whose readers can continue on a new one, the least recently used expire.
const MAX_PARTIAL_SNAPSHOT_BYTES: usize = 4 << 20;
/// That limit spares a snapshot for this long after each use, so that concurrent readers do not evict each other.
const MIN_IDLE_TIME: Duration = Duration::from_millis(100);
/// How often a snapshot that waits for transactions checks whether it needs them.
const RELEVANCE_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const UNSEALED_TIMEOUT: Duration = Duration::from_secs(15);
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const REMOTE_PAGE: ScanLimit = ScanLimit { row_count: 4096, byte_count: 1 << 20 };
/// Readers ask all shards at once, so their pages share this size.
const REMOTE_ROUND_BYTES: usize = 4 << 20;
const CALL_TIMEOUT: Duration = Duration::from_secs(12);
/// The pages of a snapshot start small, so that a small one has short timeouts.
const FIRST_PAGE_BYTES: usize = 16 << 10;
/// The share of one of five sites in a link of 5 Mbit/s.
const MIN_BYTES_PER_SECOND: u32 = 125_000;

/// The longest time for a page of `byte_count` bytes, while each other shard transfers one too.
pub(crate) fn estimate_transfer_time(layout: &Layout, byte_count: usize) -> Duration {
    Duration::from_secs((byte_count * layout.list_shards().count()) as u64) / MIN_BYTES_PER_SECOND
}

/// Drawn at random, so that it is neither guessed nor valid on a later leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SnapshotId(u64);

struct Snapshot {
    rows: TableSnapshot,
    last_use: Duration,
    is_partial: bool,
}

impl Snapshot {
    /// A snapshot of a whole table is often the last owner of deleted files, and closing those waits for the disk.
    fn release(self, runtime: &dyn Runtime) {
        if !self.is_partial {
            runtime.spawn_blocking(Box::new(move || drop(self)));
        }
    }
}

struct Recording {
    range: KeyRange,
    commits: Vec<(TransactionId, u64, WriteBatch)>,
}

#[derive(Default)]
pub(crate) struct OpenSnapshots {
    snapshots: BTreeMap<SnapshotId, Snapshot>,
    /// One for each snapshot that is not sealed.
    recordings: BTreeMap<SnapshotId, Recording>,
}

impl OpenSnapshots {
    pub fn record_commit(&mut self, id: TransactionId, timestamp: u64, parts: &[WritePart]) {
        for Recording { range, commits } in self.recordings.values_mut() {
            let mut writes = WriteBatch::default();
            parts.iter().for_each(|part| writes.append(part.list_writes(range)));
            if !writes.is_empty() {
                commits.push((id, timestamp, writes));
            }
        }
    }

    pub fn expire(&mut self, runtime: &dyn Runtime, now: Duration) {
        let is_expired = |id: &SnapshotId, snapshot: &mut Snapshot| {
            now - snapshot.last_use >= if self.recordings.contains_key(id) { UNSEALED_TIMEOUT } else { IDLE_TIMEOUT }
        };
        self.snapshots.extract_if(.., is_expired).for_each(|(_, snapshot)| snapshot.release(runtime));
        self.recordings.retain(|id, _| self.snapshots.contains_key(id));
        self.limit_memory(now);
    }

    fn limit_memory(&mut self, now: Duration) {
        let sealed = self.snapshots.iter().filter(|(id, each)| each.is_partial && !self.recordings.contains_key(id));
        let mut sealed =
            Vec::from_iter(sealed.map(|(&id, each)| (now - each.last_use, id, each.rows.get_byte_count())));
        sealed.sort_unstable();
        let mut newer_bytes = 0;
        for (idle_time, id, byte_count) in sealed {
            if newer_bytes > MAX_PARTIAL_SNAPSHOT_BYTES && idle_time >= MIN_IDLE_TIME {
                self.remove(id);
            }
            newer_bytes += byte_count;
        }
    }

    fn remove(&mut self, id: SnapshotId) -> Option<Snapshot> {
        self.recordings.remove(&id);
        self.snapshots.remove(&id)
    }

    fn open(&mut self, leader: &Leader, range: KeyRange) -> SnapshotId {
        self.limit_memory(leader.runtime.get_monotonic_time());
        if self.snapshots.len() >= MAX_OPEN_SNAPSHOTS
            && let Some((&oldest, _)) =
                self.snapshots.iter().min_by_key(|(_, snapshot)| (!snapshot.is_partial, snapshot.last_use))
        {
            self.remove(oldest);
        }
        let (id, last_use) = (SnapshotId(leader.runtime.generate_random()), leader.runtime.get_monotonic_time());
        self.snapshots.insert(
            id,
            Snapshot { rows: leader.table.create_snapshot(&range), last_use, is_partial: range != KeyRange::all() },
        );
        self.recordings.insert(id, Recording { range, commits: Vec::new() });
        id
    }
}

impl Reads {
    /// Takes a linearizable snapshot of `range` on one shard, ready to be read.
    pub async fn create_snapshot(&self, shard: ShardId, range: KeyRange) -> Result<SnapshotId, StoreError> {
        let (leader, id) = self.start_snapshot(shard, range).await?;
        let prepared = leader.list_prepared();
        self.wait_for_writers(&leader, id, prepared.clone()).await?;
        self.replay_commits(&leader, id, |transaction, _| prepared.contains(&transaction))?;
        Ok(id)
    }

    /// The first phase of a snapshot of several shards. When all are open, pass the caller's highest timestamp, which
    /// the replies have raised, to [`Self::seal_snapshot`] on each.
    pub async fn open_snapshot(&self, shard: ShardId, range: KeyRange) -> Result<SnapshotId, StoreError> {
        Ok(self.start_snapshot(shard, range).await?.1)
    }

    /// Makes the snapshot hold exactly the transactions up to `timestamp`. It may be repeated.
    pub async fn seal_snapshot(&self, shard: ShardId, id: SnapshotId, timestamp: u64) -> Result<(), StoreError> {
        let leader = self.shards.get_leader(shard)?;
        if timestamp > self.shards.router.clock.get_highest_timestamp() {
            return Err(StoreError::InvalidRequest);
        }
        leader.fence_timestamp(timestamp).await?;
        let pending = {
            let transactions = leader.transactions.borrow();
            transactions.participants.iter().filter(|(_, each)| each.hold < timestamp).map(|(&id, _)| id).collect()
        };
        self.wait_for_writers(&leader, id, pending).await?;
        self.replay_commits(&leader, id, |_, commit_timestamp| commit_timestamp <= timestamp)
    }

    /// Passes a sealed snapshot to `read`, which must not call the store, and postpones its expiry.
    pub fn read_snapshot<T>(
        &self,
        shard: ShardId,
        id: SnapshotId,
        read: impl FnOnce(&TableSnapshot) -> T,
    ) -> Result<T, StoreError> {
        let leader = self.shards.get_leader(shard)?;
        let OpenSnapshots { snapshots, recordings } = &mut *leader.snapshots.borrow_mut();
        let snapshot = snapshots.get_mut(&id).filter(|_| !recordings.contains_key(&id));
        let snapshot = snapshot.ok_or(StoreError::SnapshotExpired)?;
        snapshot.last_use = leader.runtime.get_monotonic_time();
        Ok(read(&snapshot.rows))
    }

    pub fn close_snapshot(&self, shard: ShardId, id: SnapshotId) {
        if let Ok(leader) = self.shards.get_leader(shard)
            && let Some(snapshot) = leader.snapshots.borrow_mut().remove(id)
        {
            snapshot.release(&*leader.runtime);
        }
    }

    async fn start_snapshot(&self, shard: ShardId, range: KeyRange) -> Result<(Rc<Leader>, SnapshotId), StoreError> {
        let leader = self.shards.get_leader(shard)?;
        leader.confirm_leadership().await?;
        let id = leader.snapshots.borrow_mut().open(&leader, range);
        Ok((leader, id))
    }

    /// Waits for `transactions`, except for prepared ones that write nothing in the range of the snapshot `id`. Those stay
    /// unresolved for as long as another of their shards has no quorum.
    async fn wait_for_writers(
        &self,
        leader: &Leader,
        id: SnapshotId,
        mut transactions: Vec<TransactionId>,
    ) -> Result<(), StoreError> {
        loop {
            let completion = leader.wait_for_transactions(transactions.clone());
            if let Ok(result) = leader.runtime.run_with_timeout(RELEVANCE_CHECK_INTERVAL, completion).await {
                return result;
            }
            let (snapshots, replica) = (leader.snapshots.borrow(), self.shards.get_replica(leader.shard).borrow());
            // The snapshot has expired, or a repeated request has sealed it.
            let Some(Recording { range, .. }) = snapshots.recordings.get(&id) else { return leader.check_active() };
            transactions.retain(|&transaction| replica.may_write_range(transaction, range));
        }
    }

    fn replay_commits(
        &self,
        leader: &Leader,
        id: SnapshotId,
        is_included: impl Fn(TransactionId, u64) -> bool,
    ) -> Result<(), StoreError> {
        let OpenSnapshots { snapshots, recordings } = &mut *leader.snapshots.borrow_mut();
        let rows = &mut snapshots.get_mut(&id).ok_or(StoreError::SnapshotExpired)?.rows;
        let commits = recordings.remove(&id).map_or_else(Vec::new, |recording| recording.commits);
        let included = commits.iter().filter(|&&(id, timestamp, _)| is_included(id, timestamp));
        for write in included.flat_map(|(_, _, writes)| writes.iter()) {
            probe!("store.snapshot_write_replayed");
            match write {
                Write::Insert { key, value } | Write::Put { key, value } => rows.put(key, value),
                Write::Delete { key } => rows.delete(key),
                Write::Delta { key, delta } => {
                    match self.shards.get_application().get_delta_combiner()(key, rows.get(key).as_deref(), &[delta]) {
                        Some(value) => rows.put(key, value),
                        None => rows.delete(key),
                    }
                }
            }
        }
        Ok(())
    }

    pub(crate) async fn serve_snapshot(&self, shard: ShardId, request: SnapshotRequest) -> SnapshotReply {
        match request {
            SnapshotRequest::Open => Ok((self.open_snapshot(shard, KeyRange::all()).await?, Vec::new())),
            SnapshotRequest::Seal(id, timestamp) => {
                self.seal_snapshot(shard, id, timestamp).await.map(|()| (id, Vec::new()))
            }
            SnapshotRequest::Scan(id, range, byte_count) => {
                let limit = ScanLimit { byte_count: byte_count.clamp(1, REMOTE_PAGE.byte_count), ..REMOTE_PAGE };
                self.read_snapshot(shard, id, |rows| {
                    let mut pages = skip_history(&range).into_iter().map(|part| rows.scan(&part, limit));
                    (id, pages.find(|page| !page.is_empty()).unwrap_or_default())
                })
            }
            SnapshotRequest::Close(id) => {
                self.close_snapshot(shard, id);
                Ok((id, Vec::new()))
            }
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum SnapshotRequest {
    Open,
    Seal(SnapshotId, u64),
    /// With the size of the page in bytes.
    Scan(SnapshotId, KeyRange, usize),
    Close(SnapshotId),
}

type SnapshotReply = Result<(SnapshotId, Vec<Row>), StoreError>;

/// Taking a new snapshot can succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot read a snapshot of {shard}: {cause}")]
pub struct SnapshotError {
    pub shard: ShardId,
    pub cause: StoreError,
}

/// One consistent snapshot of all rows of a site, read from outside with an administrator's certificate. A shard's part
/// expires after two minutes without a read, and when its leader changes.
pub struct SiteSnapshot {
    router: Rc<ShardRouter>,
    site: SiteId,
    ids: Vec<SnapshotId>,
    timestamp: u64,
    page_bytes: Cell<usize>,
}

/// Lets another process read a [`SiteSnapshot`] for as long as its owner keeps it open.
#[derive(Clone, Serialize, Deserialize)]
pub struct SnapshotHandle {
    ids: Vec<SnapshotId>,
    timestamp: u64,
}

impl SiteSnapshot {
    pub fn get_handle(&self) -> SnapshotHandle {
        SnapshotHandle { ids: self.ids.clone(), timestamp: self.timestamp }
    }

    /// `None` unless `handle` has a part for each shard.
    pub fn from_handle(
        router: &Rc<ShardRouter>,
        site: SiteId,
        SnapshotHandle { ids, timestamp }: SnapshotHandle,
    ) -> Option<Self> {
        let is_valid = ids.len() == router.layout.list_shards().count();
        is_valid.then(|| Self { router: router.clone(), site, ids, timestamp, page_bytes: Cell::new(FIRST_PAGE_BYTES) })
    }

    pub async fn create(router: &Rc<ShardRouter>, site: SiteId) -> Result<Self, SnapshotError> {
        let mut snapshot = Self {
            router: router.clone(),
            site,
            ids: Vec::new(),
            timestamp: 0,
            page_bytes: Cell::new(FIRST_PAGE_BYTES),
        };
        let shards = router.layout.list_shards();
        let opened = try_join_all(shards.map(|shard| snapshot.send_request(shard, SnapshotRequest::Open))).await?;
        snapshot.ids = opened.into_iter().map(|(id, _)| id).collect();
        let timestamp = router.clock.get_highest_timestamp();
        snapshot.timestamp = timestamp;
        try_join_all(
            snapshot.list_parts().map(|(shard, id)| snapshot.send_request(shard, SnapshotRequest::Seal(id, timestamp))),
        )
        .await?;
        Ok(snapshot)
    }

    /// The snapshot holds exactly the site's transactions up to this timestamp.
    pub fn get_timestamp(&self) -> u64 {
        self.timestamp
    }

    /// The first rows of `range`. The result is empty only if there are none. Only a range that starts at a history row has those.
    pub async fn scan_page(&self, shard: ShardId, range: KeyRange) -> Result<Vec<Row>, SnapshotError> {
        let request = SnapshotRequest::Scan(self.ids[shard.to_index()], range, self.page_bytes.get());
        let (_, rows) = self.send_request(shard, request).await?;
        let byte_count: usize = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
        let limit = REMOTE_PAGE.byte_count.min(REMOTE_ROUND_BYTES / self.ids.len());
        self.page_bytes.update(|page_bytes| page_bytes.max(limit.min(2 * byte_count)));
        Ok(rows)
    }

    pub async fn close(self) {
        join_all(self.list_parts().map(|(shard, id)| self.send_request(shard, SnapshotRequest::Close(id)))).await;
    }

    fn list_parts(&self) -> impl Iterator<Item = (ShardId, SnapshotId)> {
        self.router.layout.list_shards().zip(self.ids.iter().copied())
    }

    async fn send_request(
        &self,
        shard: ShardId,
        request: SnapshotRequest,
    ) -> Result<(SnapshotId, Vec<Row>), SnapshotError> {
        let (router, site) = (&self.router, self.site);
        let (attempt_timeout, total_timeout) = match request {
            SnapshotRequest::Scan(.., byte_count) => {
                let transfer_time = estimate_transfer_time(&router.layout, byte_count);
                (CALL_TIMEOUT / 4 + transfer_time, CALL_TIMEOUT + 2 * transfer_time)
            }
            _ => (CALL_TIMEOUT / 4, CALL_TIMEOUT),
        };
        let reply =
            router.call_with_retries(site, shard, Service::Snapshot, &request, attempt_timeout, total_timeout).await;
        let reply: SnapshotReply = reply.unwrap_or(Err(StoreError::TimedOut));
        reply.map_err(|cause| SnapshotError { shard, cause })
    }
}
