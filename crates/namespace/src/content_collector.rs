//! Runs the rounds of the site's chunk [`Collector`], on the leader of the topology shard. The leader of each shard marks for its own rows.
//!
//! The references are the manifests in the site's rows, and those of [`UnmergedOperations`]. The store's attachment epochs
//! make commits refuse chunks that a round may have freed.

mod audit;
mod eviction;
mod marking;
mod peer_leases;
mod pinned;
mod scan;
mod shard_tasks;
mod snapshot_audit;

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_chunks::{
    ChunkClient, ChunkError, Collector, LEASE_DELAY, Manifest, MarkPlan, MarkReport, NodePoll, PeerLeases,
    ReferenceBatch, References, SnapshotUsage, Subtree,
};
use pandofs_runtime::{count, probe};
use pandofs_store::{ShardEpoch, SiteSnapshot, SnapshotError, Store, StoreError, UnmergedOperations};
use pandofs_transport::ShardId;

use self::audit::ContentAudit;
use self::eviction::EvictedVersions;
use self::marking::{MarkTask, Source};
use self::peer_leases::update_peer_leases;
use self::pinned::Pins;
use self::scan::run_with_snapshots;
use self::shard_tasks::{Task, TaskResult, Worker, run_on_shards};
use self::snapshot_audit::run_snapshot_audits;
use crate::application::NodeState;

/// A round is followed by a pause of this many times its scan, unless the site needs space.
const PAUSE_FACTOR: u32 = 10;
const LEADER_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, thiserror::Error)]
enum RoundError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
    #[error(transparent)]
    Chunk(#[from] ChunkError),
    #[error("the scan of {shard} has failed: {cause}")]
    Shard { shard: ShardId, cause: String },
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
        Worker::serve_tasks(store.clone(), chunks.clone());
        let file_audit = Rc::new(ContentAudit::new(store.clone(), chunks, interval));
        runtime.spawn(file_audit.clone().run_audits());
        runtime.spawn(run_snapshot_audits(store.clone(), state.clone(), file_audit, interval));
        let mut this = Self {
            collector: Collector::new(chunks),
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
                    this.pause_rounds(interval).await;
                    if !is_leading_since(&this.store, leadership_start) {
                        break;
                    } else if let Err(error) = this.run_round().await {
                        tracing::warn!("cannot collect unreferenced chunks: {error}");
                    }
                }
            }
        });
    }

    async fn pause_rounds(&mut self, interval: Duration) {
        let runtime = &self.store.router.runtime;
        let end = runtime.get_monotonic_time() + std::mem::take(&mut self.scan_time) * PAUSE_FACTOR;
        runtime.sleep(interval).await;
        while runtime.get_monotonic_time() < end && !self.collector.poll_nodes(&[]).await.needs_space() {
            runtime.sleep(interval.min(end.saturating_sub(runtime.get_monotonic_time()))).await;
        }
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
        count!("collection.rounds");
        count!("collection.round_us", time: self.store.router.runtime.get_monotonic_time() - start);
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
                let pins = match sources.is_empty() {
                    true => Some(Pins::load(store, snapshot, needs_space && poll.has_full_disk()).await?),
                    false => None,
                };
                sources.push(Source { snapshot: snapshot.get_handle(), unmerged, evicted, pins });
            }
            let awaited = match needs_space {
                true => list_awaited_manifests(store, &snapshots[0]).await?,
                false => Vec::new(),
            };
            let mut references = SiteReferences {
                store,
                collector,
                sources,
                omits_own_log: needs_space,
                awaited,
                scan_time,
                snapshot_usage: None,
            };
            let has_deferred = collector.mark_and_sweep(poll, epoch, &mut references).await?;
            if let Some(usage) = references.snapshot_usage {
                state.snapshot_space.record_usage(store, usage, snapshots[0].get_timestamp());
            }
            Ok(has_deferred || poll.needs_space() != needs_space)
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

struct SiteReferences<'a> {
    store: &'a Store,
    collector: &'a Collector,
    sources: Vec<Source>,
    omits_own_log: bool,
    /// What counts of the own log, if `sources` omit it.
    awaited: Vec<Manifest>,
    /// The longest that a shard has taken.
    scan_time: &'a mut Duration,
    snapshot_usage: Option<SnapshotUsage>,
}

impl References for SiteReferences<'_> {
    type Error = RoundError;

    async fn mark_manifests(&mut self, plan: &MarkPlan) -> Result<(Vec<MarkReport>, bool), RoundError> {
        let mut marker = self.collector.create_marker(plan.clone());
        marker.mark_references(ReferenceBatch { manifests: self.awaited.clone(), ..Default::default() }).await?;
        let (mut reports, mut has_temporary_references) = (vec![marker.finish().await], !self.awaited.is_empty());
        let task = Task::Mark(MarkTask { plan: plan.clone(), sources: self.sources.clone() });
        for result in run_on_shards(self.store, &task).await? {
            let TaskResult::Marked(result) = result else { unreachable!("a task has a result of its kind") };
            has_temporary_references |= result.has_temporary_references;
            *self.scan_time = (result.scan_time + result.report.delivery_time).max(*self.scan_time);
            reports.push(result.report);
        }
        Ok((reports, has_temporary_references))
    }

    fn record_snapshot_usage(&mut self, usage: SnapshotUsage) {
        self.snapshot_usage = Some(usage);
    }

    async fn update_peer_leases(&mut self, listed: &PeerLeases) -> Result<Vec<Subtree>, RoundError> {
        // Only the own log has the versions that a silent site has opened since its last list.
        if self.omits_own_log && listed.values().any(Option::is_none) {
            return Err(ChunkError::Unavailable.into());
        }
        Ok(update_peer_leases(self.store, listed).await?)
    }
}
