//! Runs the rounds of the site's chunk [`Collector`], on the leader of the topology shard.
//!
//! The references are the manifests in the site's rows, and those of [`UnmergedOperations`]. The store's attachment epochs
//! make commits refuse chunks that a round may have freed.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, join_all, select};
use pandofs_chunks::{ChunkClient, ChunkError, Collector, Manifest, NodePoll, References};
use pandofs_runtime::probe;
use pandofs_storage::KeyRange;
use pandofs_store::{ShardEpoch, SiteSnapshot, SnapshotError, Store, StoreError, UnmergedOperations};
use pandofs_transport::ShardId;

use crate::rows::{list_manifest_ranges, list_row_manifests};

/// A round is followed by a pause of this many times its scan.
const PAUSE_FACTOR: u32 = 10;
/// The marks take at most 64 MiB.
const MARK_CAPACITY: usize = 1 << 22;
/// Well below the time after which an unused snapshot expires.
const SNAPSHOT_RENEWAL_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Debug, thiserror::Error)]
enum RoundError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
    #[error(transparent)]
    Chunk(#[from] ChunkError),
}

pub(crate) struct ContentCollector {
    store: Rc<Store>,
    collector: Collector,
    /// What the last round saw, if it has left nothing to collect.
    collected_state: Option<(NodePoll, Vec<ShardEpoch>)>,
    scan_time: Duration,
}

impl ContentCollector {
    pub fn start(store: Rc<Store>, chunks: &ChunkClient, interval: Duration) {
        let (runtime, collector) = (store.router.runtime.clone(), Collector::new(chunks, MARK_CAPACITY));
        let mut this = Self { store, collector, collected_state: None, scan_time: Duration::ZERO };
        runtime.clone().spawn(async move {
            loop {
                runtime.sleep(interval.max(std::mem::take(&mut this.scan_time) * PAUSE_FACTOR)).await;
                if this.store.shards.is_leading(ShardId::TOPOLOGY)
                    && let Err(error) = this.run_round().await
                {
                    tracing::warn!("cannot collect unreferenced chunks: {error}");
                }
            }
        });
    }

    async fn run_round(&mut self) -> Result<(), RoundError> {
        let store = &self.store;
        let mut poll = self.collector.poll_nodes(&store.attachments.list_active_peers()).await;
        if !poll.has_chunks() || poll.is_blocked_by_peer() {
            return Ok(());
        }
        let shards = store.attachments.raise_epochs(0).await?;
        if self.collected_state.as_ref().is_some_and(|state| (&state.0, &state.1) == (&poll, &shards)) {
            return Ok(());
        }
        // The topology shard is raised first, so that it bounds every epoch in use.
        let epoch = shards[ShardId::TOPOLOGY.to_index()].epoch + 1;
        store.attachments.raise_epoch(ShardId::TOPOLOGY, epoch).await?;
        self.collector.announce_epoch(&mut poll, epoch).await;
        let shards = store.attachments.raise_epochs(epoch).await?;

        let mut snapshots = Vec::new();
        let result = self.collect_chunks(&poll, epoch, &mut snapshots).await;
        join_all(snapshots.into_iter().map(SiteSnapshot::close)).await;
        self.collected_state = (!result?).then_some((poll, shards));
        probe!("namespace.chunks_collected");
        Ok(())
    }

    /// Returns whether a later round can free more without a further transaction. The caller closes `snapshots`.
    async fn collect_chunks(
        &mut self,
        poll: &NodePoll,
        epoch: u64,
        snapshots: &mut Vec<SiteSnapshot>,
    ) -> Result<bool, RoundError> {
        let Self { store, collector, scan_time, .. } = self;
        snapshots.push(SiteSnapshot::create(&store.router, store.site).await?);
        // Two full sites would each keep their replaced versions until the other has room for their live ones.
        let includes_own_log = !(poll.has_full_disk() && store.attachments.exchange_operations().await);
        if !includes_own_log {
            snapshots.push(SiteSnapshot::create(&store.router, store.site).await?);
        }
        let mut sources = Vec::new();
        for snapshot in &*snapshots {
            sources.push((snapshot, UnmergedOperations::load(store, snapshot, includes_own_log).await?));
        }
        let mut references =
            SiteReferences { store, sources, ranges: Vec::new(), has_log_references: false, scan_time };
        let has_deferred = {
            let round = pin!(collector.mark_and_sweep(poll, epoch, &mut references));
            match select(round, pin!(renew_snapshots(store, snapshots))).await {
                Either::Left((result, _)) => result?,
                Either::Right((error, _)) => return Err(error.into()),
            }
        };
        Ok(has_deferred || references.has_log_references)
    }
}

/// Keeps `snapshots` from expiring, and returns only if that fails.
async fn renew_snapshots(store: &Store, snapshots: &[SiteSnapshot]) -> SnapshotError {
    loop {
        store.router.runtime.sleep(SNAPSHOT_RENEWAL_INTERVAL).await;
        for shard in store.router.layout.list_shards() {
            for snapshot in snapshots {
                if let Err(error) = snapshot.scan_page(shard, KeyRange::new("", "")).await {
                    return error;
                }
            }
        }
    }
}

struct SiteReferences<'a> {
    store: &'a Store,
    sources: Vec<(&'a SiteSnapshot, UnmergedOperations)>,
    /// What remains to be scanned, with the index of its source.
    ranges: Vec<(usize, ShardId, KeyRange)>,
    /// A log is trimmed without a transaction.
    has_log_references: bool,
    scan_time: &'a mut Duration,
}

impl References for SiteReferences<'_> {
    type Error = RoundError;

    fn restart_scan(&mut self) {
        self.ranges.clear();
        for (index, (_, unmerged)) in self.sources.iter().enumerate() {
            for range in list_manifest_ranges().iter().chain(unmerged.get_ranges()) {
                self.ranges.extend(self.store.router.layout.list_shards().map(|shard| (index, shard, range.clone())));
            }
        }
    }

    async fn scan_manifests(&mut self) -> Result<Option<Vec<Manifest>>, RoundError> {
        let Some((index, shard, range)) = self.ranges.pop() else { return Ok(None) };
        let ((snapshot, unmerged), runtime) = (&self.sources[index], &self.store.router.runtime);
        let (start, mut manifests) = (runtime.get_monotonic_time(), Vec::new());
        let rows = snapshot.scan_page(shard, range.clone()).await?;
        self.ranges.extend(rows.last().map(|(key, _)| (index, shard, range.start_after(key))));
        for row in &rows {
            manifests.extend(list_row_manifests(&row.0, &row.1));
            for attachment in unmerged.list_attachments(row) {
                manifests.push(Manifest::decode(attachment.descriptor)?);
                self.has_log_references = true;
            }
        }
        *self.scan_time += runtime.get_monotonic_time() - start;
        Ok(Some(manifests))
    }
}
