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
use pandofs_runtime::{count, probe};
use pandofs_transport::{RouteError, Service, SiteId};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Notify, oneshot};

use super::Replication;
use crate::attachment::AttachmentProgress;
use crate::flow_control::intake::{BatchQueue, QueueEntry};
use crate::merge::poll::Directive;
use crate::merge::unmerged::InboxIndex;
use crate::replication::continuity::{Continuity, ContinuityChecks, StreamPosition, check_continuity};
use crate::replication::frame::{LogRow, ValidatedItems, compress_items, get_uncompressed_size};
use crate::replication::gossip::SiteReport;
use crate::replication::log::{EncodedSegment, read_rows, scan_rows};
use crate::shard::command::Command;
use crate::shard::leader::Leader;
use crate::shard::rows::ShardState;
use crate::{Shards, StoreError, StoreOptions};

const FIRST_WINDOW: usize = 4;
const MAX_BATCHES_IN_FLIGHT: usize = 32;
/// Enough to try both other replicas of the receiver.
const MAX_REDIRECT_COUNT: usize = 2;
/// Peers that catch up together are up to a window apart, and further if their round trips differ.
const RECENT_BATCH_COUNT: usize = 2 * MAX_BATCHES_IN_FLIGHT;
const BATCH_TIMEOUT: Duration = Duration::from_secs(10);
/// The receiver drops a batch that has waited this long. The sender then starts again with its first window.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// An idle sender checks this often that a receiver that has not merged everything still knows its position.
const PROBE_INTERVAL: Duration = Duration::from_millis(700);
/// A smaller batch waits to share a log write with others, unless it holds a permit for which others may be waiting.
const MAX_DEFERRED_BYTES: usize = 32 << 10;
/// A full batch has this many spans, at whose ends a cut can stop without decoding it.
const SPANS_PER_BATCH: usize = 32;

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
    /// Like `Probe`, from protocol 5 on. It fails if one of the `positions` of `sender` is on another history than the receiver's
    /// inbox, because the log of `origin` can depend on that.
    CheckedProbe { origin: SiteId, sender: SiteId, positions: Vec<(SiteId, StreamPosition)> },
}

/// A leader's view of the log of one origin.
pub(crate) struct OriginLog {
    /// The log is complete and durable up to here. For the site's own log, this is the watermark.
    pub available: Cell<u64>,
    /// Like `available`, including the proposed batches.
    accepted: Cell<StreamPosition>,
    waiting_batches: BatchQueue,
    pub attachments: AttachmentProgress,
    pub unmerged: RefCell<InboxIndex>,
    /// Notified when `available` rises or the relay duties change.
    pub changed: Notify,
    /// Peers that keep up, or that catch up together, ask for the same batches. Each has whether it is full.
    recent_batches: Mutex<VecDeque<(Batch, bool)>>,
}

impl OriginLog {
    fn new(origin: SiteId, options: &StoreOptions) -> Self {
        Self {
            available: Cell::default(),
            accepted: Cell::default(),
            waiting_batches: BatchQueue::default(),
            attachments: AttachmentProgress::default(),
            unmerged: RefCell::new(InboxIndex::new(origin, get_span_bytes(options))),
            changed: Notify::new(),
            recent_batches: Mutex::default(),
        }
    }
}

fn get_span_bytes(options: &StoreOptions) -> usize {
    options.stream_batch_bytes / SPANS_PER_BATCH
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
        let logs = shards.router.layout.list_sites().map(|origin| OriginLog::new(origin, &shards.options)).collect();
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

    /// Like [`Self::record_durable`], for an inbox that gets a row with `value`, unless that is empty.
    pub fn record_row(&self, origin: SiteId, through: u64, value: Bytes) {
        let log = self.get_log(origin);
        log.unmerged.borrow_mut().record_row((log.available.get(), through), LogRow::parse(value));
        self.record_durable(origin, through);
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

    fn create_probe(&self, leader: &Leader, origin: SiteId, peer: SiteId) -> PeerRequest {
        if !self.shards.router.network.get_protocol_gate().is_open() {
            return PeerRequest::Probe(origin);
        }
        let third_sites = self.shards.list_peer_sites().filter(|&site| site != peer);
        let positions = third_sites.map(|site| (site, leader.streams.get_log(site).accepted.get())).collect();
        PeerRequest::CheckedProbe { origin, sender: self.shards.site, positions }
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
        let (last_trimmed, probe) = (get_last_trimmed(), self.create_probe(leader, origin, peer));
        let position: StreamPosition =
            self.shards.router.call_leader(peer, leader.shard, Service::Stream, &probe, timeout).await?;
        if origin != self.shards.site {
            self.compare_inbox(leader, peer, origin, position)?;
            // The inbox can reach the position later, with another history.
            let comparable = get_last_trimmed()..=leader.streams.get_log(origin).available.get();
            return if comparable.contains(&position.through) {
                Ok(position.through)
            } else {
                Err(StoreError::Aborted)
            };
        }
        // A deposed leader lacks the newest items.
        leader.confirm_leadership().await?;
        let restored_site = match check_continuity(&leader.table, origin, get_last_trimmed(), position) {
            Continuity::Intact => {
                leader.streams.continuity.record_result(peer, origin, None);
                return self.confirm_history(leader, peer).await.map(|()| position.through);
            }
            // The receiver has advanced, and the log was trimmed, since it answered.
            Continuity::ReceiverLostItems if position.through >= last_trimmed => return Err(StoreError::Aborted),
            Continuity::ReceiverLostItems => peer,
            Continuity::Forked => self.shards.site,
        };
        leader.streams.continuity.record_result(peer, origin, Some(restored_site));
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
                let batch = self.create_batch(leader, origin, sent).await;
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
                    // Only a probe shows that what another sender has added is on the same history.
                    if position < batch.through || position > sent {
                        return Ok(());
                    }
                    durable_position = if batch.has_items { batch.through } else { durable_position };
                    in_flight.pop_front();
                    (window, redirect_count) = (MAX_BATCHES_IN_FLIGHT.min(window + 1), 0);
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

    async fn create_batch(&self, leader: &Leader, origin: SiteId, after: u64) -> Batch {
        let log = leader.streams.get_log(origin);
        let mut recent_batches = log.recent_batches.lock().await;
        // Old small batches would fill the first window after an outage, and hide the backlog from the receiver.
        let is_reusable = |(batch, is_full): &&(Batch, bool)| {
            batch.after == after && (*is_full || batch.through == log.available.get())
        };
        if let Some((batch, _)) = recent_batches.iter().rfind(is_reusable) {
            return batch.clone();
        }
        let (available, byte_limit) = (log.available.get(), self.shards.options.stream_batch_bytes);
        let compress_rows = move |rows: EncodedSegment| Batch {
            origin,
            after,
            through: rows.through,
            items: compress_items(rows.into_items()),
        };
        // Reading the thousands of rows of a full batch takes milliseconds.
        let batch = if recent_batches.iter().any(|(batch, is_full)| *is_full && batch.through == after) {
            probe!("store.batch_read_from_snapshot");
            let reader = leader.table.create_reader();
            let read = move || {
                scan_rows(move |range, limit| reader.scan(range, limit), origin, (after, available), byte_limit)
            };
            leader.runtime.run_blocking(move || compress_rows(read())).await
        } else {
            let rows = read_rows(&leader.table, origin, after, available, byte_limit);
            match self.intake.needs_permit(rows.byte_count) {
                true => leader.runtime.run_blocking(move || compress_rows(rows)).await,
                false => compress_rows(rows),
            }
        };
        probe!("store.items_relayed" if origin != self.shards.site && !batch.items.is_empty());
        if recent_batches.len() == RECENT_BATCH_COUNT {
            recent_batches.pop_front();
        }
        recent_batches.push_back((batch.clone(), batch.through < available));
        batch
    }

    /// Queues a batch before it returns, so that batches are proposed in arrival order.
    pub(crate) fn serve_peer_site(
        self: Rc<Self>,
        leader: Rc<Leader>,
        request: PeerRequest,
    ) -> impl Future<Output = Result<StreamPosition, StoreError>> {
        let is_probe = matches!(request, PeerRequest::Probe(_) | PeerRequest::CheckedProbe { .. });
        let is_peer = |site| self.shards.list_peer_sites().any(|peer| peer == site);
        let accepted = match request {
            PeerRequest::Probe(origin)
            | PeerRequest::CheckedProbe { origin, .. }
            | PeerRequest::Batch(Batch { origin, .. })
                if !is_peer(origin) =>
            {
                Err(StoreError::InvalidRequest)
            }
            PeerRequest::CheckedProbe { sender, .. } if !is_peer(sender) => Err(StoreError::InvalidRequest),
            PeerRequest::CheckedProbe { origin, sender, positions } => {
                let mut positions = positions.into_iter().filter(|&(site, _)| is_peer(site));
                let result =
                    positions.try_for_each(|(site, position)| self.compare_inbox(&leader, sender, site, position));
                result.map(|()| (leader.streams.get_log(origin).accepted.get(), None))
            }
            PeerRequest::Probe(origin) => Ok((leader.streams.get_log(origin).accepted.get(), None)),
            PeerRequest::Batch(batch) => {
                let entry = leader.streams.get_log(batch.origin).waiting_batches.enqueue_batch();
                let byte_count = get_uncompressed_size(&batch.items).unwrap_or(0);
                if !entry.is_first() || self.intake.needs_permit(byte_count) {
                    return Either::Left(self.accept_queued_batch(leader, batch, byte_count, entry));
                }
                self.accept_batch(&leader, batch, None)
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
        let is_new =
            || (batch.after..batch.through).contains(&leader.streams.get_log(batch.origin).accepted.get().through);
        let admission = async {
            entry.wait_until_first().await;
            let byte_count = if is_new() { byte_count } else { 0 };
            self.intake.acquire_permit(byte_count, batch.items.len(), &self.shards.consensus, &leader).await
        };
        let Ok(permit) = leader.runtime.run_with_timeout(MAX_QUEUE_TIME, admission).await else {
            return Ok(leader.streams.get_log(batch.origin).accepted.get());
        };
        let mut validated = None;
        if permit.is_some() {
            let (frame, through, span_bytes) =
                (batch.items.clone(), batch.through, get_span_bytes(&self.shards.options));
            let validate_frame = move || ValidatedItems::validate_frame(&frame, through, Some(span_bytes));
            validated = Some(leader.runtime.run_blocking(validate_frame).await.ok_or(StoreError::InvalidRequest)?);
        }
        leader.check_active()?;
        let (position, command) = self.accept_batch(&leader, batch, validated)?;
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

    /// `validated` is present if the batch holds a permit of the intake. Otherwise it is validated here, and becomes a plain row.
    fn accept_batch(
        &self,
        leader: &Leader,
        Batch { origin, after, through, items }: Batch,
        validated: Option<ValidatedItems>,
    ) -> Result<(StreamPosition, Option<oneshot::Receiver<()>>), StoreError> {
        let log = leader.streams.get_log(origin);
        let position = log.accepted.get();
        probe!("store.stream_gap_found" if after > position.through);
        if after > position.through || through <= position.through {
            return Ok((position, None));
        }
        count!("stream.received_bytes", items.len());
        let has_permit = validated.is_some();
        let validated = validated.or_else(|| ValidatedItems::validate_frame(&items, through, None));
        let validated = validated.ok_or(StoreError::InvalidRequest)?;
        if position.contradicts_batch(after, validated.find_repeated_item(position.through)) {
            return Ok((position, None));
        }
        let (last_item, items) = (validated.last_item, validated.into_row(position.through));
        let last_item = if items.is_empty() { position.last_item } else { last_item };
        let applied = if items.is_empty() && log.available.get() == position.through {
            leader.streams.record_row(origin, through, items);
            None
        } else {
            let is_small = !has_permit && items.len() < MAX_DEFERRED_BYTES;
            let command = Command::Receive { origin, through, items };
            Some(if is_small { leader.propose_lazily(command) } else { leader.try_propose(command) }?)
        };
        log.accepted.set(StreamPosition { through, last_item });
        Ok((log.accepted.get(), applied))
    }
}
