//! One node's use of the link from one other site: a queue of downloads, and the credit with which it requests pieces.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{Either, join_all, select};
use pandofs_transport::{NodeId, Service, SiteId};
use tokio::sync::Notify;

use super::congestion::get_piece_bytes;
use super::delay::{RemoteClock, get_time_to_empty_queues};
use super::download::{Download, QueueKey};
use super::piece::{RangePart, WireShare};
use super::relay::select_relay;
use super::scheduler::REPORT_INTERVAL;
use super::throughput::Throughput;
use crate::chunk::{BLOCK_BYTES, ChunkId, MAX_CHUNK_BYTES};
use crate::protocol::{MAX_BATCH_BYTES, MAX_BATCH_LENGTH, Reply, Request, decode_message, encode_message, take_bytes};
use crate::replicas::Replicas;
use crate::rpc::REMOTE_OVERDUE_TIMEOUT;
use crate::wan_protocol::{Demand, Grant, LinkEstimate, Report, Sample, WanReply, WanRequest};
use crate::{LinkStatus, Priority};

/// A report covers the front of the queue, up to this many downloads and demands.
const MAX_REPORTED_DOWNLOAD_COUNT: usize = 1024;
const MAX_DEMAND_COUNT: usize = 32;
const MAX_SAMPLE_COUNT: usize = 1024;
/// A source is given up once it has answered nothing, not even a ping, for this multiple of the link's latency.
const SILENCE_FACTOR: u32 = 4;
/// The latency that is assumed until one has been measured. It includes opening a connection.
const INITIAL_LATENCY: Duration = Duration::from_secs(1);
/// The oldest download of the later priorities moves to the front once this many times its length has overtaken it.
const PROMOTION_RATIO: usize = 8;
/// A reply can exceed its predicted size by one part in this many.
const PREDICTION_MARGIN_DIVISOR: u64 = 4;
/// A node that needs no credit reports the pieces that arrive within this time together.
const DRAINING_REPORT_DELAY: Duration = Duration::from_millis(3);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const PROBE_RETRY_DELAY: Duration = Duration::from_secs(2);

pub struct Link {
    node: NodeId,
    origin: SiteId,
    session: u64,
    replicas: Rc<Replicas>,
    state: RefCell<LinkState>,
    /// Notified when the scheduler's knowledge of `state` becomes outdated.
    changed: Notify,
}

/// See [`Report`] for the fields that it shares.
#[derive(Default)]
struct LinkState {
    queue: BTreeMap<QueueKey, Rc<Download>>,
    /// The bytes that have overtaken a waiting download since the last promotion.
    overtaking_bytes: usize,
    sequence: u64,
    spent_bytes: u64,
    released_bytes: u64,
    samples: Vec<Sample>,
    estimate: Option<LinkEstimate>,
    probe_latency: Option<Duration>,
    throughput: Throughput,
    wire_share: WireShare,
    clocks: BTreeMap<NodeId, RemoteClock>,
}

/// The ranges of one request.
struct Piece {
    source: NodeId,
    ranges: Vec<(Rc<Download>, Range<usize>)>,
    /// Of the plain ranges.
    byte_count: usize,
}

impl Link {
    pub fn start(node: NodeId, origin: SiteId, replicas: Rc<Replicas>) -> Rc<Self> {
        let session = replicas.runtime.generate_random();
        let link = Rc::new(Self { node, origin, session, replicas, state: RefCell::default(), changed: Notify::new() });
        link.replicas.runtime.spawn(link.clone().run_reports());
        link.replicas.runtime.spawn(link.clone().run_probes());
        link
    }

    pub fn get_status(&self) -> LinkStatus {
        let throughput = &self.state.borrow().throughput;
        let bytes_per_second = throughput.get_bytes_per_second(self.replicas.runtime.get_monotonic_time());
        LinkStatus { origin: self.origin, received_bytes: throughput.get_total_bytes(), bytes_per_second }
    }

    /// Requests the missing ranges of `download` from `source`. Returns when all have arrived, or when one has failed and
    /// no other is in flight. Dropping the future stops further requests.
    pub async fn fetch_ranges(&self, download: &Rc<Download>, source: NodeId) {
        struct QueueGuard<'a>(&'a Link, &'a Download);
        impl Drop for QueueGuard<'_> {
            fn drop(&mut self) {
                self.0.state.borrow_mut().stop_download(self.1);
            }
        }

        let _guard = QueueGuard(self, download);
        download.current_source.set(Some(source));
        self.state.borrow_mut().enqueue_download(download);
        self.changed.notify_one();
        while download.is_active() {
            download.changed.notified().await;
        }
    }

    /// Moves a queued download, whose key was `previous_key`, to its new position.
    pub fn move_download(&self, previous_key: &QueueKey) {
        let queue = &mut self.state.borrow_mut().queue;
        let download = queue.remove(previous_key).expect("the download is queued");
        queue.insert(download.key.get(), download);
        self.changed.notify_one();
    }

    /// Spends the new credit of `grant` at once, and discards what the queue does not need.
    pub fn apply_grant(self: &Rc<Self>, grant: Grant) {
        if grant.session != self.session {
            return;
        }
        let state = &mut *self.state.borrow_mut();
        state.estimate = grant.estimate.or(state.estimate);
        while let credit @ 1.. = grant.granted_bytes.saturating_sub(state.spent_bytes) {
            self.changed.notify_one();
            let byte_limit = state.wire_share.to_plain_bytes(get_piece_bytes(state.estimate).min(credit as usize));
            let Some(piece) = self.take_piece(state, byte_limit.min(MAX_BATCH_BYTES)) else {
                state.spent_bytes += credit;
                state.released_bytes += credit;
                return;
            };
            let wire_bytes = state.wire_share.to_wire_bytes(piece.byte_count) as u64;
            state.spent_bytes += wire_bytes;
            state.promote_starved_download(&piece);
            let in_flight_bytes = (grant.in_flight_bytes + wire_bytes).saturating_sub(credit);
            self.replicas.runtime.spawn(self.clone().fetch_piece(piece, wire_bytes, in_flight_bytes));
        }
    }

    /// Takes about `byte_limit` bytes from the front of the queue.
    fn take_piece(&self, state: &mut LinkState, byte_limit: usize) -> Option<Piece> {
        let mut piece = None::<Piece>;
        while let Some(download) = state.queue.values().next().cloned() {
            let source = download.source.get().expect("a queued download has a source");
            if self.replicas.rpc.check_overdue(source) {
                state.stop_download(&download);
                continue;
            }
            let piece = piece.get_or_insert(Piece { source, ranges: Vec::new(), byte_count: 0 });
            let range = download.peek_range(byte_limit - piece.byte_count).expect("a queued download lacks bytes");
            if source != piece.source || piece.byte_count + range.len() > MAX_BATCH_BYTES {
                break;
            }
            download.start_range(&range);
            if download.get_unrequested_bytes() == 0 {
                state.remove_download(&download);
            }
            piece.byte_count += range.len();
            piece.ranges.push((download, range));
            if piece.byte_count >= byte_limit || piece.ranges.len() == MAX_BATCH_LENGTH {
                break;
            }
        }
        piece
    }

    /// `wire_bytes` is the credit that was spent on `piece`.
    async fn fetch_piece(self: Rc<Self>, piece: Piece, wire_bytes: u64, in_flight_bytes: u64) {
        let Replicas { runtime, rpc, .. } = &*self.replicas;
        let ranges = piece.ranges.iter().map(|(download, range)| (download.chunk, range.clone())).collect();
        let send_time = runtime.get_monotonic_time();
        let reply_time = self.state.borrow().get_reply_time(piece.source, send_time);
        let byte_limit = (wire_bytes + wire_bytes / PREDICTION_MARGIN_DIVISOR) as u32;
        let payload = encode_message(&Request::Wan(WanRequest::ReadPiece { ranges, byte_limit, reply_time }), &[]);
        let reply = rpc.call_while_responsive(piece.source, payload, || self.get_silence_timeout()).await;

        let (state, now) = (&mut *self.state.borrow_mut(), runtime.get_monotonic_time());
        state.released_bytes += wire_bytes;
        let (mut flags, mut lengths, mut body) = (Vec::new(), Vec::new().into_iter(), Bytes::new());
        if let Ok((Reply::Wan(WanReply::Piece { are_present, part_lengths, arrival_time, hold_duration }), data)) =
            reply
        {
            let request_delay =
                state.clocks.entry(piece.source).or_default().record_request(send_time, arrival_time, now);
            let (byte_count, latency) = (data.len() as u64, now - send_time);
            state.throughput.record_bytes(byte_count, now);
            if byte_count > 0 && state.samples.len() < MAX_SAMPLE_COUNT {
                state.samples.push(Sample { byte_count, in_flight_bytes, latency, request_delay, hold_duration });
            }
            (flags, lengths, body) = (are_present, part_lengths.into_iter(), data);
        }
        let mut take_part = |range_length: usize| {
            let (plain_length, stored_length) = lengths.next().unwrap_or((range_length as u32, range_length as u32));
            let part = RangePart { plain_length: plain_length as usize, stored: take_bytes(&mut body, stored_length)? };
            let is_prefix = part.plain_length < range_length && part.plain_length.is_multiple_of(BLOCK_BYTES);
            (is_prefix || part.plain_length == range_length).then_some(part)
        };
        let (mut plain_bytes, mut stored_bytes) = (0, 0);
        for (index, (download, range)) in piece.ranges.into_iter().enumerate() {
            let part = (flags.get(index) == Some(&true)).then(|| take_part(range.len())).flatten();
            match &part {
                Some(part) => {
                    (plain_bytes, stored_bytes) = (plain_bytes + part.plain_length, stored_bytes + part.stored.len())
                }
                None => state.stop_download(&download),
            }
            download.finish_range(range, part);
            if download.get_unrequested_bytes() > 0 && download.current_source.get() == Some(piece.source) {
                state.enqueue_download(&download);
            }
        }
        if plain_bytes > 0 {
            state.wire_share.record_piece(plain_bytes, stored_bytes);
        }
        self.changed.notify_one();
    }

    fn get_silence_timeout(&self) -> Duration {
        let state = self.state.borrow();
        let latency =
            state.estimate.map(|estimate| estimate.max_latency).max(state.probe_latency).unwrap_or(INITIAL_LATENCY);
        latency.saturating_mul(SILENCE_FACTOR).max(REMOTE_OVERDUE_TIMEOUT)
    }

    /// Reads the relay's clock whenever the queues are empty, which also keeps the connections open. It bypasses the health
    /// checks, so that a relay that starts a moment later does not become suspect.
    async fn run_probes(self: Rc<Self>) {
        let (runtime, network) = (&self.replicas.runtime, self.replicas.rpc.get_network());
        let payload = encode_message(
            &Request::Wan(WanRequest::ReadPiece { ranges: Vec::new(), byte_limit: 0, reply_time: None }),
            &[],
        );
        let send_probe = async |service| {
            let (relay, send_time) =
                (select_relay(&self.replicas, self.node, self.origin), runtime.get_monotonic_time());
            let reply = network.call(relay.into(), service, payload.clone(), PROBE_TIMEOUT).await.ok()?;
            let (Reply::Wan(WanReply::Piece { arrival_time, .. }), _) = decode_message(&reply)? else { return None };
            let (mut state, now) = (self.state.borrow_mut(), runtime.get_monotonic_time());
            state.probe_latency = Some(now - send_time);
            Some(state.clocks.entry(relay).or_default().record_request(send_time, arrival_time, now))
        };
        loop {
            let results = join_all([Service::ChunkPeer, Service::ChunkTransfer].map(&send_probe)).await;
            let delay = get_time_to_empty_queues(runtime.get_wall_time());
            runtime.sleep(if results.contains(&None) { delay.min(PROBE_RETRY_DELAY) } else { delay }).await;
        }
    }

    /// One report is in flight at a time, so changes are combined when the scheduler is busy.
    async fn run_reports(self: Rc<Self>) {
        let runtime = &self.replicas.runtime;
        self.changed.notified().await;
        loop {
            let is_draining = self.state.borrow().is_draining();
            if is_draining { runtime.sleep(DRAINING_REPORT_DELAY) } else { runtime.yield_now() }.await;
            // The report covers the changes during that wait.
            self.changed.notified().now_or_never();
            let report = self.create_report();
            let is_idle = report.demands.is_empty() && report.spent_bytes == report.released_bytes;
            if let Some(grant) = self.send_report(report).await {
                self.apply_grant(grant);
            }
            if is_idle {
                self.changed.notified().await;
            } else {
                let _ = runtime.run_with_timeout(REPORT_INTERVAL, self.changed.notified()).await;
            }
        }
    }

    fn create_report(&self) -> Report {
        let (state, now) = (&mut *self.state.borrow_mut(), self.replicas.runtime.get_monotonic_time());
        let mut demands = Vec::<Demand>::new();
        for (&(priority, start_time, _), download) in state.queue.iter().take(MAX_REPORTED_DOWNLOAD_COUNT) {
            let byte_count = state.wire_share.to_wire_bytes(download.get_unrequested_bytes()) as u64;
            let is_full = demands.len() == MAX_DEMAND_COUNT;
            match demands.last_mut() {
                Some(last) if last.priority == priority && last.byte_count + byte_count <= MAX_CHUNK_BYTES as u64 => {
                    last.byte_count += byte_count;
                }
                _ if is_full => break,
                _ => demands.push(Demand { priority, age: now - start_time, byte_count }),
            }
        }
        state.sequence += 1;
        Report {
            origin: self.origin,
            node_index: self.node.index,
            session: self.session,
            sequence: state.sequence,
            spent_bytes: state.spent_bytes,
            released_bytes: state.released_bytes,
            demands,
            samples: std::mem::take(&mut state.samples),
            estimate: state.estimate,
        }
    }

    /// The scheduler is placed like a chunk, so all nodes choose the same one. If its three candidates are overdue, this
    /// node is its own scheduler.
    async fn send_report(&self, report: Report) -> Option<Grant> {
        let (replicas, placement_key) = (&self.replicas, ChunkId::compute(&self.origin.0.to_be_bytes()));
        let candidate = replicas.list_responsive_first(self.node.site, &placement_key)[0];
        let scheduler = if replicas.rpc.check_overdue(candidate) { self.node } else { candidate };
        let request = Request::Wan(WanRequest::Report(report));
        let query = pin!(replicas.runtime.run_with_timeout(REPORT_INTERVAL, replicas.send_query(scheduler, &request)));
        match select(query, pin!(replicas.rpc.wait_until_overdue(scheduler))).await {
            Either::Left((Ok(Some((Reply::Wan(WanReply::Grant(grant)), _))), _)) => Some(grant),
            _ => {
                // The next report follows at once if it goes to another node.
                if scheduler != self.node {
                    self.changed.notify_one();
                }
                None
            }
        }
    }
}

impl LinkState {
    /// Whether pieces are in flight, and no download waits for credit.
    fn is_draining(&self) -> bool {
        self.queue.is_empty() && self.released_bytes < self.spent_bytes
    }

    fn get_reply_time(&self, source: NodeId, send_time: Duration) -> Option<Duration> {
        self.clocks.get(&source)?.get_arrival_time(send_time)?.checked_add(self.estimate?.request_margin)
    }

    /// Gives the later priorities a share of a link that earlier ones fill. `piece` has just been taken from the queue.
    fn promote_starved_download(&mut self, piece: &Piece) {
        let priority = piece.ranges[0].0.key.get().0.max(Priority::Read);
        let find_next_front =
            |priority| self.queue.range((priority, Duration::MAX, u64::MAX)..).next().map(|(key, _)| *key);
        let fronts = std::iter::successors(find_next_front(priority), |key| find_next_front(key.0));
        let Some(key) = fronts.min_by_key(|key| key.1) else {
            self.overtaking_bytes = 0;
            return;
        };
        self.overtaking_bytes += piece.byte_count;
        if self.overtaking_bytes >= PROMOTION_RATIO * self.queue[&key].chunk.get_length() {
            self.overtaking_bytes = 0;
            let download = self.queue.remove(&key).expect("the key is in the queue");
            download.key.set((priority, Duration::ZERO, key.2));
            self.queue.insert(download.key.get(), download);
        }
    }

    /// Has no effect if `download` is queued.
    fn enqueue_download(&mut self, download: &Rc<Download>) {
        download.source.set(download.current_source.get());
        self.queue.insert(download.key.get(), download.clone());
    }

    /// Like [`Self::remove_download`], and the rest of a reply that was cut off is not requested either.
    fn stop_download(&mut self, download: &Download) {
        download.current_source.set(None);
        self.remove_download(download);
    }

    fn remove_download(&mut self, download: &Download) {
        if download.source.take().is_some() {
            self.queue.remove(&download.key.get());
            download.changed.notify_one();
        }
    }
}
