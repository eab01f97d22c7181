//! Streams from a shard's logs to the same shard at other sites.
//!
//! A batch holds all items of one origin in a timestamp interval. The receiver accepts a batch that leaves no gap, and
//! skips what it has, so batches may be repeated and may come from the origin and from a relaying site at once. A batch
//! without items only moves the receiver's position, in memory: after a failover the sender finds the gap and repeats it.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::Future;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, select};
use pandofs_runtime::probe;
use pandofs_transport::{MAX_MESSAGE_BYTES, RouteError, Service, SiteId};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};
use zstd::bulk::{Compressor, Decompressor};

use super::Replication;
use crate::attachment::AttachmentProgress;
use crate::flow_control::intake::{BatchQueue, QueueEntry};
use crate::merge::poll::Directive;
use crate::merge::unmerged::UnmergedItems;
use crate::replication::continuity::{Continuity, ContinuityChecks, StreamPosition, check_continuity};
use crate::replication::gossip::SiteReport;
use crate::replication::log::{Item, read_segment};
use crate::shard::command::Command;
use crate::shard::leader::Leader;
use crate::shard::rows::ShardState;
use crate::{Shards, StoreError};

const FIRST_WINDOW: usize = 4;
const MAX_BATCHES_IN_FLIGHT: usize = 32;
/// Enough to try both other replicas of the receiver.
const MAX_REDIRECT_COUNT: usize = 2;
const RECENT_BATCH_COUNT: usize = 16;
const BATCH_TIMEOUT: Duration = Duration::from_secs(10);
/// The receiver drops a batch that has waited this long. The sender then starts again with its first window.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// An idle sender checks this often that a receiver that has not merged everything still knows its position.
const PROBE_INTERVAL: Duration = Duration::from_millis(700);
/// A smaller batch waits to share a log write with others.
const MAX_DEFERRED_BYTES: usize = 32 << 10;
const COMPRESSION_LEVEL: i32 = 1;

thread_local! {
    /// Creating a context costs more than processing a small batch.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("the compression level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Batch {
    origin: SiteId,
    after: u64,
    through: u64,
    /// The items in `(after, through]` as one zstd frame, or empty.
    items: Bytes,
}

struct SentBatch {
    through: u64,
    has_items: bool,
    sent_at: Duration,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum PeerRequest {
    /// The reply is the receiver's position afterwards.
    Batch(Batch),
    /// The reply is the receiver's position in the log of this origin.
    Probe(SiteId),
    /// For the topology shard.
    Gossip { sender: SiteId, reports: Vec<SiteReport> },
}

/// A leader's view of the log of one origin.
#[derive(Default)]
pub(crate) struct OriginLog {
    /// The log is complete and durable up to here. For the site's own log, this is the watermark.
    pub available: Cell<u64>,
    /// Like `available`, including the proposed batches.
    accepted: Cell<StreamPosition>,
    waiting_batches: BatchQueue,
    pub attachments: AttachmentProgress,
    pub unmerged: RefCell<UnmergedItems>,
    /// Notified when `available` rises or the relay duties change.
    pub changed: Notify,
    /// Peers that keep up, or that catch up together, ask for the same batches. Each has whether it is full.
    recent_batches: RefCell<VecDeque<(Batch, bool)>>,
}

pub(crate) struct Streams {
    site: SiteId,
    logs: Vec<OriginLog>,
    /// From the last poll.
    pub directive: RefCell<Directive>,
    pub continuity: ContinuityChecks,
}

impl Streams {
    pub fn new(shards: &Shards) -> Self {
        let logs = shards.router.layout.list_sites().map(|_| OriginLog::default()).collect();
        Self { site: shards.site, logs, directive: RefCell::default(), continuity: ContinuityChecks::default() }
    }

    pub fn load_positions(&self, state: &ShardState) {
        for (origin, through) in state.received.iterate().take(self.logs.len()) {
            self.get_log(origin).accepted.set(state.get_position(origin));
            self.record_durable(origin, through);
        }
    }

    pub fn get_log(&self, origin: SiteId) -> &OriginLog {
        &self.logs[origin.to_index()]
    }

    pub fn record_durable(&self, origin: SiteId, through: u64) {
        let log = self.get_log(origin);
        log.accepted.update(|accepted| StreamPosition { through: accepted.through.max(through), ..accepted });
        if through > log.available.get() {
            log.available.set(through);
            log.changed.notify_waiters();
        }
    }

    pub fn raise_watermark(&self, watermark: u64) {
        self.record_durable(self.site, watermark);
    }

    /// How far the log of `origin` is available and not beyond the cut of a retirement.
    pub fn get_usable(&self, origin: SiteId) -> u64 {
        self.directive.borrow().retirements.limit(origin, self.get_log(origin).available.get())
    }

    /// Whether this site has to send the log of `origin` to `peer`, which has not merged all of it.
    fn is_due(&self, origin: SiteId, peer: SiteId) -> bool {
        let directive = self.directive.borrow();
        let merged = directive.peer_merged.get(peer.to_index()).map_or(0, |merged| merged.get(origin));
        (origin == self.site || directive.relays.contains(&(origin, peer)))
            && directive.retirements.get(peer).is_none()
            && merged < self.get_usable(origin)
    }
}

impl Replication {
    pub(crate) fn start_streams(self: &Rc<Self>, leader: &Rc<Leader>) {
        for peer in self.shards.list_peer_sites() {
            for origin in self.shards.router.layout.list_sites().filter(|&origin| origin != peer) {
                leader.spawn(self.clone().send_log(leader.clone(), origin, peer));
            }
        }
    }

    async fn send_log(self: Rc<Self>, leader: Rc<Leader>, origin: SiteId, peer: SiteId) {
        // The first probe of the site's own log finds a restored site before it has written anything.
        let mut is_probe_due = origin == self.shards.site;
        loop {
            while !is_probe_due && !leader.streams.is_due(origin, peer) {
                leader.streams.get_log(origin).changed.notified().await;
            }
            let probe_timeout = self.extend_timeout(peer, PROBE_TIMEOUT);
            if self.abort_on_recovery(peer, self.send_batches(&leader, origin, peer, probe_timeout)).await.is_ok() {
                is_probe_due = false;
            } else {
                self.measure_round_trip(peer);
                is_probe_due &= leader.streams.directive.borrow().retirements.get(peer).is_none();
                leader.runtime.sleep_with_jitter(RETRY_DELAY).await;
            }
        }
    }

    /// Returns the position of `peer`, if the stream can continue there.
    async fn probe_receiver(
        &self,
        leader: &Leader,
        origin: SiteId,
        peer: SiteId,
        timeout: Duration,
    ) -> Result<u64, StoreError> {
        let get_last_trimmed = || self.get_last_trimmed(leader, origin);
        let (last_trimmed, probe) = (get_last_trimmed(), PeerRequest::Probe(origin));
        let position: StreamPosition =
            self.shards.router.call_leader(peer, leader.shard, Service::Stream, &probe, timeout).await?;
        if origin != self.shards.site {
            return if position.through < get_last_trimmed() { Err(StoreError::Aborted) } else { Ok(position.through) };
        }
        // A deposed leader lacks the newest items.
        leader.confirm_leadership().await?;
        let restored_site = match check_continuity(&leader.table, origin, get_last_trimmed(), position) {
            Continuity::Intact => {
                leader.streams.continuity.record_result(peer, None);
                return self.confirm_history(leader).await.map(|()| position.through);
            }
            // The receiver has advanced, and the log was trimmed, since it answered.
            Continuity::ReceiverLostItems if position.through >= last_trimmed => return Err(StoreError::Aborted),
            Continuity::ReceiverLostItems => peer,
            Continuity::Forked => self.shards.site,
        };
        leader.streams.continuity.record_result(peer, Some(restored_site));
        Err(StoreError::SiteRefused)
    }

    /// Asks for the position of `peer` and sends from there, until the stream is idle or has a gap.
    async fn send_batches(
        &self,
        leader: &Leader,
        origin: SiteId,
        peer: SiteId,
        probe_timeout: Duration,
    ) -> Result<(), StoreError> {
        let mut sent = self.probe_receiver(leader, origin, peer, probe_timeout).await?;
        let (log, mut in_flight) = (leader.streams.get_log(origin), VecDeque::new());
        // A new leader of the receiver has the log up to here. It can lack what only batches without items have added.
        let (mut durable_position, mut redirect_count) = (sent, 0);
        // The window opens with each acknowledgement, so that a slow link is not given more than it can carry in time.
        let mut window = FIRST_WINDOW;
        loop {
            while in_flight.len() < window && sent < log.available.get() && leader.streams.is_due(origin, peer) {
                let batch = self.create_batch(leader, origin, sent);
                sent = batch.through;
                let (has_items, sent_at) = (!batch.items.is_empty(), leader.runtime.get_monotonic_time());
                let (request, timeout) = (PeerRequest::Batch(batch), self.extend_timeout(peer, BATCH_TIMEOUT));
                let reply = self.shards.router.call_once(peer, leader.shard, Service::Stream, &request, timeout);
                in_flight.push_back((SentBatch { through: sent, has_items, sent_at }, Box::pin(reply)));
            }
            let Some((batch, reply)) = in_flight.front_mut() else {
                match leader.runtime.run_with_timeout(PROBE_INTERVAL, log.changed.notified()).await {
                    Ok(()) => continue,
                    Err(_) => return Ok(()),
                }
            };
            match select(reply, pin!(log.changed.notified())).await {
                Either::Left((Ok(StreamPosition { through: position, .. }), _)) => {
                    if position < batch.through {
                        return Ok(());
                    }
                    durable_position = if batch.has_items { batch.through } else { durable_position };
                    in_flight.pop_front();
                    (sent, window, redirect_count) = (sent.max(position), MAX_BATCHES_IN_FLIGHT.min(window + 1), 0);
                }
                // A prompt failure shows a change of the leader, not of the link. A probe would cost another round trip.
                Either::Left((Err(RouteError::NotLeader { .. } | RouteError::NoReply), _))
                    if redirect_count < MAX_REDIRECT_COUNT
                        && leader.runtime.get_monotonic_time() < batch.sent_at + PROBE_TIMEOUT
                        && durable_position >= self.get_last_trimmed(leader, origin) =>
                {
                    probe!("store.stream_redirected");
                    in_flight.clear();
                    (sent, window, redirect_count) = (durable_position, FIRST_WINDOW, redirect_count + 1);
                }
                Either::Left((Err(error), _)) => return Err(error.into()),
                Either::Right(_) => {}
            }
        }
    }

    fn get_last_trimmed(&self, leader: &Leader, origin: SiteId) -> u64 {
        self.shards.get_replica(leader.shard).borrow().state.last_trimmed_items.get(origin)
    }

    fn create_batch(&self, leader: &Leader, origin: SiteId, after: u64) -> Batch {
        let log = leader.streams.get_log(origin);
        let mut recent_batches = log.recent_batches.borrow_mut();
        // Old small batches would fill the first window after an outage, and hide the backlog from the receiver.
        let is_reusable = |(batch, is_full): &&(Batch, bool)| {
            batch.after == after && (*is_full || batch.through == log.available.get())
        };
        if let Some((batch, _)) = recent_batches.iter().rfind(is_reusable) {
            return batch.clone();
        }
        let segment =
            read_segment(&leader.table, origin, after, log.available.get(), self.shards.options.stream_batch_bytes);
        let mut items = Vec::new();
        segment.items.iter().for_each(|item| item.encode(&mut items));
        if !items.is_empty() {
            items = COMPRESSOR
                .with_borrow_mut(|zstd| zstd.compress(&items))
                .expect("the output buffer has the maximum size");
        }
        probe!("store.items_relayed" if origin != self.shards.site && !items.is_empty());
        let batch = Batch { origin, after, through: segment.through, items: items.into() };
        if recent_batches.len() == RECENT_BATCH_COUNT {
            recent_batches.pop_front();
        }
        recent_batches.push_back((batch.clone(), batch.through < log.available.get()));
        batch
    }

    /// Queues a batch before it returns, so that batches are proposed in arrival order.
    pub(crate) fn serve_peer_site(
        self: Rc<Self>,
        leader: Rc<Leader>,
        request: PeerRequest,
    ) -> impl Future<Output = Result<StreamPosition, StoreError>> {
        let is_probe = matches!(request, PeerRequest::Probe(_));
        let accepted = match request {
            PeerRequest::Probe(origin) | PeerRequest::Batch(Batch { origin, .. })
                if !self.shards.list_peer_sites().any(|peer| peer == origin) =>
            {
                Err(StoreError::InvalidRequest)
            }
            PeerRequest::Probe(origin) => Ok((leader.streams.get_log(origin).accepted.get(), None)),
            PeerRequest::Batch(batch) => {
                let entry = leader.streams.get_log(batch.origin).waiting_batches.enqueue_batch();
                let byte_count = get_uncompressed_size(&batch.items).unwrap_or(0);
                if !entry.is_first() || self.intake.needs_permit(byte_count) {
                    return Either::Left(self.accept_queued_batch(leader, batch, byte_count, entry));
                }
                self.accept_batch(&leader, batch)
            }
            PeerRequest::Gossip { sender, reports } => {
                self.receive_gossip(&leader, sender, reports).map(|()| Default::default())
            }
        };
        Either::Right(async move {
            let (position, command) = accepted?;
            if is_probe {
                leader.confirm_leadership().await?;
            }
            self.wait_for_batch(command).await.map(|()| position)
        })
    }

    async fn accept_queued_batch(
        self: Rc<Self>,
        leader: Rc<Leader>,
        batch: Batch,
        byte_count: usize,
        mut entry: QueueEntry,
    ) -> Result<StreamPosition, StoreError> {
        let admission = async {
            entry.wait_until_first().await;
            let position = leader.streams.get_log(batch.origin).accepted.get().through;
            let byte_count = if (batch.after..batch.through).contains(&position) { byte_count } else { 0 };
            self.intake.acquire_permit(byte_count, &self.shards.consensus, &leader).await
        };
        let Ok(_permit) = leader.runtime.run_with_timeout(MAX_QUEUE_TIME, admission).await else {
            return Ok(leader.streams.get_log(batch.origin).accepted.get());
        };
        leader.check_active()?;
        let (position, command) = self.accept_batch(&leader, batch)?;
        drop(entry);
        self.wait_for_batch(command).await.map(|()| position)
    }

    async fn wait_for_batch(&self, applied: Option<oneshot::Receiver<()>>) -> Result<(), StoreError> {
        if let Some(applied) = applied {
            applied.await.map_err(|_| StoreError::OutcomeUnknown)?;
            self.shards.consensus.wait_for_capacity().await;
        }
        Ok(())
    }

    fn accept_batch(
        &self,
        leader: &Leader,
        Batch { origin, after, through, items }: Batch,
    ) -> Result<(StreamPosition, Option<oneshot::Receiver<()>>), StoreError> {
        let log = leader.streams.get_log(origin);
        let position = log.accepted.get();
        probe!("store.stream_gap_found" if after > position.through);
        if after > position.through || through <= position.through {
            return Ok((position, None));
        }
        let (items, last_item) =
            select_new_items(&items, position.through, through).ok_or(StoreError::InvalidRequest)?;
        let last_item = if items.is_empty() { position.last_item } else { Some(last_item) };
        let applied = if items.is_empty() && log.available.get() == position.through {
            leader.streams.record_durable(origin, through);
            None
        } else {
            let (is_small, command) = (items.len() < MAX_DEFERRED_BYTES, Command::Receive { origin, through, items });
            Some(if is_small { leader.propose_lazily(command) } else { leader.try_propose(command) }?)
        };
        log.accepted.set(StreamPosition { through, last_item });
        Ok((log.accepted.get(), applied))
    }
}

fn get_uncompressed_size(compressed: &[u8]) -> Option<usize> {
    usize::try_from(zstd::zstd_safe::get_frame_content_size(compressed).ok()??).ok()
}

/// Decompresses a batch and drops its items up to `position`. Also returns the timestamp of its last item. `None` if
/// the batch is malformed.
fn select_new_items(compressed: &[u8], position: u64, through: u64) -> Option<(Bytes, u64)> {
    if compressed.is_empty() {
        return Some((Bytes::new(), 0));
    }
    let size = get_uncompressed_size(compressed)?.min(MAX_MESSAGE_BYTES);
    let all_items = Bytes::from(DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(compressed, size)).ok()?);
    let (mut rest, mut new_items, mut previous) = (all_items.clone(), all_items, 0);
    while !rest.is_empty() {
        previous =
            Item::take(&mut rest).map(|item| item.timestamp).filter(|next| (previous..=through).contains(next))?;
        if previous <= position {
            probe!("store.repeated_item_skipped");
            new_items = rest.clone();
        }
    }
    Some((new_items, previous))
}
