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
use pandofs_transport::{MAX_MESSAGE_BYTES, RouteError, Service, SiteId};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::attachment::AttachmentProgress;
use crate::command::Command;
use crate::gossip::SiteReport;
use crate::leader::Leader;
use crate::log::{Item, read_segment};
use crate::poll::Directive;
use crate::{Store, StoreError, Vector};

const MAX_BATCHES_IN_FLIGHT: usize = 32;
const BATCH_TIMEOUT: Duration = Duration::from_secs(10);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// An idle sender checks this often that a receiver that has not merged everything still knows its position.
const PROBE_INTERVAL: Duration = Duration::from_millis(700);
const COMPRESSION_LEVEL: i32 = 1;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Batch {
    origin: SiteId,
    after: u64,
    through: u64,
    /// The items in `(after, through]` as one zstd frame, or empty.
    items: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum PeerRequest {
    /// The reply is the receiver's position afterwards.
    Batch(Batch),
    /// For the topology shard.
    Gossip { sender: SiteId, reports: Vec<SiteReport> },
}

/// A leader's view of the log of one origin.
#[derive(Default)]
pub(crate) struct OriginLog {
    /// The log is complete and durable up to here. For the site's own log, this is the watermark.
    pub available: Cell<u64>,
    /// Like `available`, including the proposed batches.
    accepted: Cell<u64>,
    pub attachments: AttachmentProgress,
    /// Notified when `available` rises or the relay duties change.
    pub changed: Notify,
    /// Peers that keep up all ask for the same batch.
    last_batch: RefCell<Option<Batch>>,
}

pub(crate) struct Streams {
    site: SiteId,
    logs: Vec<OriginLog>,
    /// From the last poll.
    pub directive: RefCell<Directive>,
}

impl Streams {
    pub fn new(store: &Store, received: &Vector) -> Self {
        let logs = store.router.layout.list_sites().map(|_| OriginLog::default()).collect();
        let streams = Self { site: store.site, logs, directive: RefCell::default() };
        received.iterate().for_each(|(origin, through)| streams.record_durable(origin, through));
        streams
    }

    pub fn get_log(&self, origin: SiteId) -> &OriginLog {
        &self.logs[origin.to_index()]
    }

    pub fn record_durable(&self, origin: SiteId, through: u64) {
        let log = self.get_log(origin);
        log.accepted.set(log.accepted.get().max(through));
        if through > log.available.get() {
            log.available.set(through);
            log.changed.notify_waiters();
        }
    }

    pub fn raise_watermark(&self, watermark: u64) {
        self.record_durable(self.site, watermark);
    }

    /// Whether this site has to send the log of `origin` to `peer`, which has not merged all of it.
    fn is_due(&self, origin: SiteId, peer: SiteId) -> bool {
        let directive = self.directive.borrow();
        let merged = directive.peer_merged.get(peer.to_index()).map_or(0, |merged| merged.get(origin));
        (origin == self.site || directive.relays.contains(&(origin, peer)))
            && merged < self.get_log(origin).available.get()
    }
}

impl Store {
    pub(crate) fn start_streams(&self, leader: &Rc<Leader>) {
        for peer in self.list_peer_sites() {
            leader.spawn(self.get_handle().fetch_attachments(leader.clone(), peer));
            for origin in self.router.layout.list_sites().filter(|&origin| origin != peer) {
                leader.spawn(self.get_handle().send_log(leader.clone(), origin, peer));
            }
        }
    }

    async fn send_log(self: Rc<Self>, leader: Rc<Leader>, origin: SiteId, peer: SiteId) {
        loop {
            while !leader.streams.is_due(origin, peer) {
                leader.streams.get_log(origin).changed.notified().await;
            }
            if self.send_batches(&leader, origin, peer).await.is_err() {
                leader.runtime.sleep_with_jitter(RETRY_DELAY).await;
            }
        }
    }

    /// Asks for the position of `peer` and sends from there, until the stream is idle or has a gap.
    async fn send_batches(&self, leader: &Leader, origin: SiteId, peer: SiteId) -> Result<(), RouteError> {
        let probe = PeerRequest::Batch(Batch { origin, after: 0, through: 0, items: Bytes::new() });
        let mut sent: u64 = self.router.call_leader(peer, leader.shard, Service::Stream, &probe, PROBE_TIMEOUT).await?;
        let (log, mut in_flight) = (leader.streams.get_log(origin), VecDeque::new());
        // The window opens with each acknowledgement, so that a slow link is not given more than it can carry in time.
        let mut window = 4;
        loop {
            while in_flight.len() < window && sent < log.available.get() && leader.streams.is_due(origin, peer) {
                let batch = self.create_batch(leader, origin, sent);
                sent = batch.through;
                let request = PeerRequest::Batch(batch);
                let reply = self.router.call_once(peer, leader.shard, Service::Stream, &request, BATCH_TIMEOUT);
                in_flight.push_back((sent, Box::pin(reply)));
            }
            let Some((through, reply)) = in_flight.front_mut() else {
                match leader.runtime.run_with_timeout(PROBE_INTERVAL, log.changed.notified()).await {
                    Ok(()) => continue,
                    Err(_) => return Ok(()),
                }
            };
            if let Either::Left((position, _)) = select(reply, pin!(log.changed.notified())).await {
                let position: u64 = position?;
                if position < *through {
                    return Ok(());
                }
                in_flight.pop_front();
                (sent, window) = (sent.max(position), MAX_BATCHES_IN_FLIGHT.min(window + 1));
            }
        }
    }

    fn create_batch(&self, leader: &Leader, origin: SiteId, after: u64) -> Batch {
        let log = leader.streams.get_log(origin);
        if let Some(batch) = log.last_batch.borrow().as_ref().filter(|batch| batch.after == after) {
            return batch.clone();
        }
        let segment = read_segment(&leader.table, origin, after, log.available.get(), self.options.stream_batch_bytes);
        let mut items = Vec::new();
        segment.items.iter().for_each(|item| item.encode(&mut items));
        if !items.is_empty() {
            items = zstd::bulk::compress(&items, COMPRESSION_LEVEL).expect("the output buffer has the maximum size");
        }
        let batch = Batch { origin, after, through: segment.through, items: items.into() };
        log.last_batch.replace(Some(batch.clone()));
        batch
    }

    /// Accepts a batch before it returns, so that batches are proposed in arrival order.
    pub(crate) fn serve_peer_site(
        self: Rc<Self>,
        leader: Rc<Leader>,
        request: PeerRequest,
    ) -> impl Future<Output = Result<u64, StoreError>> {
        let accepted = match request {
            PeerRequest::Batch(batch) => self.accept_batch(&leader, batch),
            PeerRequest::Gossip { sender, reports } => {
                self.receive_gossip(&leader, sender, reports).map(|()| (0, None))
            }
        };
        async move {
            let (position, command) = accepted?;
            if let Some(applied) = command {
                applied.await.map_err(|_| StoreError::OutcomeUnknown)?;
                self.consensus.wait_for_capacity().await;
            }
            Ok(position)
        }
    }

    fn accept_batch(
        &self,
        leader: &Leader,
        Batch { origin, after, through, items }: Batch,
    ) -> Result<(u64, Option<tokio::sync::oneshot::Receiver<()>>), StoreError> {
        if !self.list_peer_sites().any(|peer| peer == origin) {
            return Err(StoreError::InvalidRequest);
        }
        let log = leader.streams.get_log(origin);
        let position = log.accepted.get();
        if after > position || through <= position {
            return Ok((position, None));
        }
        let items = select_new_items(&items, position, through).ok_or(StoreError::InvalidRequest)?;
        if items.is_empty() && log.available.get() == position {
            leader.streams.record_durable(origin, through);
            return Ok((through, None));
        }
        let applied = leader.try_propose(Command::Receive { origin, through, items })?;
        log.accepted.set(through);
        Ok((through, Some(applied)))
    }
}

/// Decompresses a batch and drops its items up to `position`. `None` if it is malformed.
fn select_new_items(compressed: &[u8], position: u64, through: u64) -> Option<Bytes> {
    if compressed.is_empty() {
        return Some(Bytes::new());
    }
    let size = usize::try_from(zstd::zstd_safe::get_frame_content_size(compressed).ok()??).ok()?;
    let all_items = Bytes::from(zstd::bulk::decompress(compressed, size.min(MAX_MESSAGE_BYTES)).ok()?);
    let (mut rest, mut new_items, mut previous) = (all_items.clone(), all_items, 0);
    while !rest.is_empty() {
        previous =
            Item::take(&mut rest).map(|item| item.timestamp).filter(|next| (previous..=through).contains(next))?;
        if previous <= position {
            new_items = rest.clone();
        }
    }
    Some(new_items)
}
