//! Runs the rounds of the site's chunk [`Collector`], on the leader of the topology shard.
//!
//! The references are the manifests in the site's rows, and those of [`UnmergedOperations`]. The store's attachment epochs
//! make commits refuse chunks that a round may have freed.

mod audit;
mod eviction;
mod peer_leases;
mod pinned;
mod scan;

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_chunks::{
    ChunkClient, ChunkError, Collector, LEASE_DELAY, Manifest, NodePoll, PeerLeases, ReferenceBatch, References,
    SnapshotSpan, SnapshotUsage, Subtree,
};
use pandofs_runtime::probe;
use pandofs_store::{ShardEpoch, SiteSnapshot, SnapshotError, Store, StoreError, UnmergedOperations};
use pandofs_transport::ShardId;

use self::audit::ContentAudit;
use self::eviction::EvictedVersions;
use self::peer_leases::update_peer_leases;
use self::pinned::PinnedReferences;
use self::scan::{RowScan, run_with_snapshots};
use crate::application::NodeState;
use crate::rows::{RowKey, list_manifest_ranges, list_row_manifests};

/// A round is followed by a pause of this many times its scan.
const PAUSE_FACTOR: u32 = 10;
const LEADER_POLL_INTERVAL: Duration = Duration::from_millis(100);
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
    state: Rc<NodeState>,
    chunks: Rc<ChunkClient>,
    collector: Collector,
    /// What the last round saw, if it has left nothing to collect.
    collected_state: Option<(NodePoll, Vec<ShardEpoch>)>,
    scan_time: Duration,
}

impl ContentCollector {
    pub fn start(store: Rc<Store>, state: Rc<NodeState>, chunks: &Rc<ChunkClient>, interval: Duration) {
        let runtime = store.router.runtime.clone();
        runtime.spawn(ContentAudit::new(store.clone(), chunks.clone(), interval).run_audits());
        let mut this = Self {
            collector: Collector::new(chunks, MARK_CAPACITY),
            chunks: chunks.clone(),
            collected_state: None,
            scan_time: Duration::ZERO,
            store,
            state,
        };
        runtime.clone().spawn(async move {
            loop {
                // Another leader can have collected meanwhile.
                this.collected_state = None;
                this.state.snapshot_space.clear_usage(&this.store);
                let leadership_start = wait_for_leadership(&this.store).await;
                loop {
                    runtime.sleep(interval.max(std::mem::take(&mut this.scan_time) * PAUSE_FACTOR)).await;
                    if !is_leading_since(&this.store, leadership_start) {
                        break;
                    } else if let Err(error) = this.run_round().await {
                        tracing::warn!("cannot collect unreferenced chunks: {error}");
                    }
                }
            }
        });
    }

    async fn run_round(&mut self) -> Result<(), RoundError> {
        let (store, start) = (&self.store, self.store.router.runtime.get_monotonic_time());
        let timestamp = store.router.clock.generate_timestamp();
        let mut poll = self.collector.poll_nodes(&store.attachments.list_active_peers()).await;
        update_peer_leases(store, &poll.peer_leases).await?;
        for (&peer, _) in poll.peer_leases.iter().filter(|(_, leases)| leases.is_some()) {
            store.attachments.record_lease_listing(peer, start.saturating_sub(LEASE_DELAY));
        }
        if !poll.has_chunks() {
            self.state.snapshot_space.record_usage(store, SnapshotUsage::default(), timestamp);
        }
        if !poll.has_chunks() || poll.is_blocked_by_peer() {
            return Ok(());
        }
        if poll.has_full_disk() {
            self.state.snapshot_space.evict_snapshots(store).await?;
        }
        let shards = store.attachments.raise_epochs(0).await?;
        if self.collected_state.as_ref().is_some_and(|state| (&state.0, &state.1) == (&poll, &shards)) {
            self.state.snapshot_space.renew_usage(timestamp);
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
        let Self { store, state, chunks, collector, scan_time, .. } = self;
        snapshots.push(SiteSnapshot::create(&store.router, store.site).await?);
        // Replaced versions normally stay until the sites have fetched the newer data, for which a full site has no room.
        let needs_space = poll.needs_space() && store.attachments.exchange_operations().await;
        if needs_space {
            snapshots.push(SiteSnapshot::create(&store.router, store.site).await?);
        }
        let round = async {
            let mut sources = Vec::new();
            for snapshot in &*snapshots {
                let unmerged = UnmergedOperations::load(store, snapshot, !needs_space).await?;
                let evicted = match needs_space && poll.has_full_disk() {
                    true => Some(EvictedVersions::load(store, chunks, snapshot).await?),
                    false => None,
                };
                sources.push(Source { snapshot, unmerged, evicted });
            }
            let awaited = match needs_space {
                true => list_awaited_manifests(store, &snapshots[0]).await?,
                false => Vec::new(),
            };
            let (scans, has_log_references) = (Vec::new(), !awaited.is_empty());
            let mut references = SiteReferences {
                store,
                sources: &sources,
                scans,
                omits_own_log: needs_space,
                awaited,
                has_log_references,
                scan_time,
            };
            let mut pinned =
                PinnedReferences::load(store, &snapshots[0], needs_space && poll.has_full_disk(), &mut references)
                    .await?;
            let has_deferred = collector.mark_and_sweep(poll, epoch, &mut pinned).await? || pinned.has_recent_versions;
            if let Some(usage) = pinned.snapshot_usage {
                state.snapshot_space.record_usage(store, usage, snapshots[0].get_timestamp());
            }
            Ok(has_deferred || references.has_log_references || poll.needs_space() != needs_space)
        };
        run_with_snapshots(store, snapshots, round).await?
    }
}

/// Returns when the term of this node as topology leader began.
async fn wait_for_leadership(store: &Store) -> Duration {
    loop {
        store.router.runtime.sleep(LEADER_POLL_INTERVAL).await;
        if let Some(leadership_start) = store.shards.get_leadership_start(ShardId::TOPOLOGY) {
            return leadership_start;
        }
    }
}

fn is_leading_since(store: &Store, leadership_start: Duration) -> bool {
    store.shards.get_leadership_start(ShardId::TOPOLOGY) == Some(leadership_start)
}

async fn list_awaited_manifests(store: &Store, snapshot: &SiteSnapshot) -> Result<Vec<Manifest>, RoundError> {
    let descriptors = store.attachments.list_awaited_versions(snapshot).await?;
    Ok(descriptors.into_iter().map(Manifest::decode).collect::<Result<_, _>>()?)
}

struct Source<'a> {
    snapshot: &'a SiteSnapshot,
    unmerged: UnmergedOperations,
    /// Set if a disk is full.
    evicted: Option<EvictedVersions>,
}

struct SiteReferences<'a> {
    store: &'a Store,
    sources: &'a [Source<'a>],
    /// What remains to be scanned.
    scans: Vec<(&'a Source<'a>, RowScan<'a>)>,
    omits_own_log: bool,
    /// What counts of the own log, if `sources` omit it.
    awaited: Vec<Manifest>,
    /// A log is trimmed without a transaction.
    has_log_references: bool,
    scan_time: &'a mut Duration,
}

impl References for SiteReferences<'_> {
    type Error = RoundError;

    fn restart_scan(&mut self) {
        self.scans.clear();
        for source in self.sources {
            let ranges = [&list_manifest_ranges()[..], source.unmerged.get_ranges()].concat();
            self.scans.push((source, RowScan::new(self.store, source.snapshot, &ranges)));
        }
    }

    async fn scan_manifests(&mut self) -> Result<Option<ReferenceBatch>, RoundError> {
        let Some((Source { unmerged, evicted, .. }, scan)) = self.scans.last_mut() else { return Ok(None) };
        let (start, mut batch) = (self.store.router.runtime.get_monotonic_time(), ReferenceBatch::default());
        let Some(rows) = scan.read_page().await? else {
            self.scans.pop();
            if self.scans.is_empty() {
                batch.manifests.clone_from(&self.awaited);
            }
            return Ok(Some(batch));
        };
        for row in &rows {
            let kept = evicted.as_ref().and_then(|evicted| evicted.list_kept_manifests(row));
            let mut manifests = kept.unwrap_or_else(|| list_row_manifests(&row.0, &row.1));
            for version in
                scan.list_live_versions(row).into_iter().filter(|version| version.is_covered_by(&unmerged.complete))
            {
                manifests.retain(|manifest| *manifest != version.manifest);
                batch.complete_manifests.push(version.manifest);
            }
            match RowKey::decode(&row.0) {
                Some(RowKey::Touched { .. }) => {
                    batch.snapshot_manifests.entry(SnapshotSpan::RECOVERY).or_default().extend(manifests)
                }
                _ => batch.manifests.extend(manifests),
            }
            for attachment in unmerged.list_attachments(row) {
                batch.manifests.push(Manifest::decode(attachment.descriptor)?);
                self.has_log_references = true;
            }
        }
        *self.scan_time += self.store.router.runtime.get_monotonic_time() - start;
        Ok(Some(batch))
    }

    async fn update_peer_leases(&mut self, listed: &PeerLeases) -> Result<Vec<Subtree>, RoundError> {
        // Only the own log has the versions that a silent site has opened since its last list.
        if self.omits_own_log && listed.values().any(Option::is_none) {
            return Err(ChunkError::Unavailable.into());
        }
        Ok(update_peer_leases(self.store, listed).await?)
    }
}
