//! Runs the rounds of the site's chunk [`Collector`], on the leader of the topology shard.
//!
//! The references are the manifests in the site's rows, and those of received operations that are not merged yet. The
//! store's attachment epochs make commits refuse chunks that a round may have freed.

use std::rc::Rc;
use std::time::Duration;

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
        let (store, mut poll) = (&self.store, self.collector.poll_nodes().await);
        if !poll.has_chunks() {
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

        let snapshot = SiteSnapshot::create(&store.router, store.site).await?;
        let result = async {
            let unmerged = UnmergedOperations::load(store, &snapshot).await?;
            let scan_time = &mut self.scan_time;
            let mut references = SiteReferences { store, snapshot: &snapshot, unmerged, ranges: Vec::new(), scan_time };
            self.collector.mark_and_sweep(&poll, epoch, &mut references).await
        };
        let result = result.await;
        snapshot.close().await;
        self.collected_state = (!result?).then_some((poll, shards));
        probe!("namespace.chunks_collected");
        Ok(())
    }
}

struct SiteReferences<'a> {
    store: &'a Store,
    snapshot: &'a SiteSnapshot,
    unmerged: UnmergedOperations,
    /// What remains to be scanned, by shard.
    ranges: Vec<Vec<KeyRange>>,
    scan_time: &'a mut Duration,
}

impl References for SiteReferences<'_> {
    type Error = RoundError;

    fn restart_scan(&mut self) {
        let ranges = [&list_manifest_ranges()[..], self.unmerged.get_ranges()].concat();
        self.ranges = self.store.router.layout.list_shards().map(|_| ranges.clone()).collect();
    }

    /// Reads one page of every shard. A finished shard is read too, because an unused snapshot expires.
    async fn scan_manifests(&mut self) -> Result<Option<Vec<Manifest>>, RoundError> {
        if self.ranges.iter().all(Vec::is_empty) {
            return Ok(None);
        }
        let (router, mut manifests) = (&self.store.router, Vec::new());
        let start = router.runtime.get_monotonic_time();
        for (shard, ranges) in router.layout.list_shards().zip(&mut self.ranges) {
            let range = ranges.pop().unwrap_or_else(|| KeyRange::new("", ""));
            let rows = self.snapshot.scan_page(shard, range.clone()).await?;
            ranges.extend(rows.last().map(|(key, _)| range.start_after(key)));
            for row in &rows {
                manifests.extend(list_row_manifests(&row.0, &row.1));
                for attachment in self.unmerged.list_attachments(row) {
                    manifests.push(Manifest::decode(attachment.descriptor)?);
                }
            }
        }
        *self.scan_time += router.runtime.get_monotonic_time() - start;
        Ok(Some(manifests))
    }
}
