//! Calls that tell a slow node from a dead one.
//!
//! An `fsync` can take many seconds, so no short timeout fits a write. Instead, a waiting call pings its node, and
//! fails once the node has answered nothing at all for the call's *silence timeout*. The node is then *suspect* until
//! it answers again, and callers avoid it.
//!
//! A write must not stall for that long while two replicas could serve it. So a node of the caller's site is already
//! *overdue* after [`LOCAL_OVERDUE_TIMEOUT`], and any other after [`REMOTE_OVERDUE_TIMEOUT`]. That fails no call: callers
//! only ask another replica as well, or first.
//!
//! A client also pings a silent node of its site through others. While only one of those reaches it, that one forwards all calls.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryFutureExt;
use futures_util::future::{Either, select, select_ok};
use pandofs_runtime::{HashMap, LocalBoxFuture, SharedRuntime};
use pandofs_transport::{CallError, Membership, NodeId, REPLICA_COUNT, Service, SharedNetwork, SiteId};
use tokio::sync::Notify;

use crate::placement::list_members;
use crate::protocol::{PENDING_TIMEOUT, Reply, Request, decode_message, encode_message};

pub const CALL_TIMEOUT: Duration = PENDING_TIMEOUT.saturating_mul(2);
const LOCAL_OVERDUE_TIMEOUT: Duration = Duration::from_millis(200);
pub const REMOTE_OVERDUE_TIMEOUT: Duration = Duration::from_millis(800);
const QUORUM_FAILURE_LIFETIME: Duration = Duration::from_secs(60);
const MIN_PING_INTERVAL: Duration = Duration::from_millis(100);
/// Unanswered pings that are further apart than this do not show that the node was silent between them.
const MAX_PING_GAP: Duration = Duration::from_secs(2);
/// A call looks for a forwarder after this much silence.
const FORWARDING_DELAY: Duration = Duration::from_secs(1);
/// Encrypting and sending this many bytes takes longer than passing them to another thread.
const BULK_BYTES: usize = 128 << 10;
/// Silence is counted in timer intervals, so that a pause of the caller itself counts as only one.
const SILENT_INTERVAL_LIMIT: u32 = 4;

/// The node is down, silent, or rejects the request.
#[derive(Clone, Copy, Debug)]
pub struct Unreachable;

type PendingReply = LocalBoxFuture<'static, Result<Bytes, CallError>>;

#[derive(Default)]
struct NodeHealth {
    reply_count: Cell<u64>,
    is_suspect: Cell<bool>,
    is_overdue: Cell<bool>,
    next_ping_time: Cell<Duration>,
    /// The start of the current series of unanswered pings.
    first_unanswered_ping_time: Cell<Option<Duration>>,
    quorum_failure_time: Cell<Option<Duration>>,
    forwarder: Cell<Option<NodeId>>,
    forwarder_found: Notify,
    next_search_time: Cell<Duration>,
    /// Since the last reply.
    search_count: Cell<usize>,
}

impl NodeHealth {
    fn record_reply(&self) {
        self.reply_count.set(self.reply_count.get() + 1);
        self.search_count.set(0);
        self.first_unanswered_ping_time.set(None);
        self.is_suspect.set(false);
        self.is_overdue.set(false);
    }
}

pub struct Rpc {
    runtime: SharedRuntime,
    network: SharedNetwork,
    membership: Membership,
    site: SiteId,
    service: Service,
    nodes: RefCell<HashMap<NodeId, Rc<NodeHealth>>>,
}

impl Rpc {
    pub fn new(
        runtime: SharedRuntime,
        network: SharedNetwork,
        membership: Membership,
        site: SiteId,
        service: Service,
    ) -> Self {
        Self { runtime, network, membership, site, service, nodes: RefCell::default() }
    }

    pub fn get_network(&self) -> SharedNetwork {
        self.network.clone()
    }

    /// Whether `node` is suspect. If so, it is pinged, so that it stops being suspect soon after it recovers.
    pub fn check_suspect(&self, node: NodeId) -> bool {
        let is_suspect = self.get_health(node).is_suspect.get();
        if is_suspect {
            self.send_ping(node);
            self.search_forwarder(node);
        }
        is_suspect
    }

    /// Whether `node` is overdue or suspect. If so, it is pinged.
    pub fn check_overdue(&self, node: NodeId) -> bool {
        let is_overdue = self.get_health(node).is_overdue.get();
        if is_overdue {
            self.send_ping(node);
        }
        is_overdue || self.check_suspect(node)
    }

    pub fn record_quorum_failure(&self, node: NodeId) {
        self.get_health(node).quorum_failure_time.set(Some(self.runtime.get_monotonic_time()));
    }

    /// Whether `node` has recently reached no quorum. It can be cut off from its peers although it answers pings.
    pub fn has_quorum_failure(&self, node: NodeId) -> bool {
        let failure_time = self.get_health(node).quorum_failure_time.get();
        failure_time.is_some_and(|time| self.runtime.get_monotonic_time() < time + QUORUM_FAILURE_LIFETIME)
    }

    /// Completes once `node` is overdue. A node that answers pings never is.
    pub async fn wait_until_overdue(&self, node: NodeId) {
        let timeout = if node.site == self.site { LOCAL_OVERDUE_TIMEOUT } else { REMOTE_OVERDUE_TIMEOUT };
        self.wait_for_silence(node, || timeout, |health| health.is_overdue.get()).await;
    }

    /// Like [`Self::wait_until_overdue`], for a call that itself waits for another site. Repeating such a call elsewhere
    /// can send a chunk over the WAN twice.
    pub async fn wait_until_overdue_for_shipping(&self, node: NodeId) {
        self.wait_for_silence(node, || REMOTE_OVERDUE_TIMEOUT, |health| health.is_overdue.get()).await;
    }

    /// Completes once `node` is overdue and has answered no ping for `timeout`. The pings of earlier callers count too.
    pub async fn wait_until_pings_unanswered(&self, node: NodeId, timeout: Duration) {
        let health = self.get_health(node);
        let has_expired = |first_ping_time| self.runtime.get_monotonic_time() >= first_ping_time + timeout;
        while !(self.check_overdue(node) && health.first_unanswered_ping_time.get().is_some_and(has_expired)) {
            self.runtime.sleep(LOCAL_OVERDUE_TIMEOUT).await;
        }
    }

    /// Makes `node` overdue and completes once it has been silent for the timeout. It also completes if `is_known_silent`.
    async fn wait_for_silence(
        &self,
        node: NodeId,
        get_timeout: impl Fn() -> Duration,
        is_known_silent: impl Fn(&NodeHealth) -> bool,
    ) {
        let (health, mut silence) = (self.get_health(node), Duration::ZERO);
        while !is_known_silent(&health) {
            let (reply_count, interval) = (health.reply_count.get(), get_timeout() / SILENT_INTERVAL_LIMIT);
            self.runtime.sleep(interval).await;
            silence = if health.reply_count.get() == reply_count { silence + interval } else { Duration::ZERO };
            let timeout = get_timeout();
            if silence >= timeout {
                return health.is_overdue.set(true);
            }
            // A round trip between sites can take longer than one interval of the shortest timeout.
            if silence > if timeout == REMOTE_OVERDUE_TIMEOUT { interval } else { Duration::ZERO } {
                self.send_ping(node);
            }
        }
    }

    /// Returns the reply and its body. A reply that a responsive node has not delivered in time counts as
    /// [`Reply::Pending`]. `reply_bytes` is the expected length of the body.
    pub async fn call_node(
        &self,
        node: NodeId,
        payload: Bytes,
        reply_bytes: usize,
        silence_timeout: Duration,
    ) -> Result<(Reply, Bytes), Unreachable> {
        let (health, deadline) = (self.get_health(node), self.runtime.get_monotonic_time() + CALL_TIMEOUT);
        let is_bulk = payload.len().max(reply_bytes) >= BULK_BYTES;
        let mut reply = self.send_call(node, payload.clone(), is_bulk);
        let mut silent_interval_count = 0;
        while silent_interval_count < SILENT_INTERVAL_LIMIT {
            let reply_count = health.reply_count.get();
            let (interval, forwarder_found) =
                (silence_timeout / SILENT_INTERVAL_LIMIT, pin!(health.forwarder_found.notified()));
            match self.runtime.run_with_timeout(interval, select(&mut reply, forwarder_found)).await {
                Ok(Either::Right(_)) => {
                    (reply, silent_interval_count) = (self.send_call(node, payload.clone(), is_bulk), 0)
                }
                Ok(Either::Left((Ok(payload), _))) => {
                    health.record_reply();
                    return decode_message(&payload).ok_or(Unreachable);
                }
                Ok(_) if self.runtime.get_monotonic_time() >= deadline => {
                    return Ok((Reply::Pending, Bytes::new()));
                }
                Ok(_) => break,
                Err(_) if health.reply_count.get() != reply_count => silent_interval_count = 0,
                Err(_) => {
                    silent_interval_count += 1;
                    self.send_ping(node);
                    if silent_interval_count * interval >= FORWARDING_DELAY {
                        self.search_forwarder(node);
                    }
                }
            }
        }
        health.is_suspect.set(true);
        Err(Unreachable)
    }

    /// A call on [`Service::ChunkTransfer`], without a time limit. It fails if its connection does, or once `node` has answered nothing, not even a ping,
    /// for the time that `get_silence_timeout` returns.
    pub async fn call_while_responsive(
        &self,
        node: NodeId,
        payload: Bytes,
        get_silence_timeout: impl Fn() -> Duration,
    ) -> Result<(Reply, Bytes), Unreachable> {
        let reply = self.network.call(node.into(), Service::ChunkTransfer, payload, Duration::MAX);
        let silence = pin!(self.wait_for_silence(node, get_silence_timeout, |_| false));
        let Either::Left((Ok(payload), _)) = select(reply, silence).await else { return Err(Unreachable) };
        self.get_health(node).record_reply();
        decode_message(&payload).ok_or(Unreachable)
    }

    fn get_health(&self, node: NodeId) -> Rc<NodeHealth> {
        self.nodes.borrow_mut().entry(node).or_default().clone()
    }

    fn send_ping(&self, node: NodeId) {
        let (health, now) = (self.get_health(node), self.runtime.get_monotonic_time());
        if now < health.next_ping_time.get() {
            return;
        }
        let has_gap = now > health.next_ping_time.replace(now + MIN_PING_INTERVAL) + MAX_PING_GAP;
        health.first_unanswered_ping_time.update(|time| time.filter(|_| !has_gap).or(Some(now)));
        for forwarder in [None].into_iter().chain(health.forwarder.get().map(Some)) {
            let (reply, health) =
                (self.call_through(forwarder, node, encode_message(&Request::Ping, &[])), health.clone());
            self.runtime.spawn(async move {
                if reply.await.is_ok() {
                    health.record_reply();
                    health.forwarder.update(|current| forwarder.and(current));
                }
            });
        }
    }

    fn send_call(&self, node: NodeId, payload: Bytes, is_bulk: bool) -> PendingReply {
        let forwarder = self.get_health(node).forwarder.get();
        if forwarder.is_some() {
            self.send_ping(node);
        } else if is_bulk {
            return self.network.call_bulk(node.into(), self.service, payload, CALL_TIMEOUT);
        }
        self.call_through(forwarder, node, payload)
    }

    fn call_through(&self, forwarder: Option<NodeId>, node: NodeId, payload: Bytes) -> PendingReply {
        let (receiver, service, payload) = match forwarder {
            Some(forwarder) => (forwarder, Service::ChunkForward, encode_message(&node.index, &[&payload])),
            None => (node, self.service, payload),
        };
        self.network.call(receiver.into(), service, payload, CALL_TIMEOUT)
    }

    /// Call after a direct ping.
    fn search_forwarder(&self, node: NodeId) {
        let (health, now, runtime) = (self.get_health(node), self.runtime.get_monotonic_time(), self.runtime.clone());
        if self.service != Service::Chunk || node.site != self.site || now < health.next_search_time.get() {
            return;
        }
        health.next_search_time.set(now + FORWARDING_DELAY);
        let mut candidates = list_members(&self.membership, self.site);
        candidates.retain(|&other| other != node);
        let is_reachable = |other: &NodeId| {
            let health = self.get_health(*other);
            health.reply_count.get() > 0 && !health.is_suspect.get() && health.forwarder.get().is_none()
        };
        let mut reachable_nodes = Vec::from_iter(candidates.iter().copied().filter(is_reachable));
        // Those can have become unreachable since their last use.
        let search_index = health.search_count.replace(health.search_count.get() + 1);
        if !reachable_nodes.is_empty() && !search_index.is_power_of_two() {
            let offset = search_index * REPLICA_COUNT % reachable_nodes.len();
            reachable_nodes.rotate_left(offset);
            reachable_nodes.truncate(REPLICA_COUNT);
            candidates = reachable_nodes;
        }
        let send_ping =
            |other| self.call_through(Some(other), node, encode_message(&Request::Ping, &[])).map_ok(move |_| other);
        let (pings, reply_count) = (select_ok(candidates.into_iter().map(send_ping)), health.reply_count.get());
        self.runtime.spawn(async move {
            let Ok((forwarder, _)) = pings.await else { return };
            runtime.sleep(LOCAL_OVERDUE_TIMEOUT).await;
            if health.reply_count.get() == reply_count {
                health.forwarder.set(Some(forwarder));
                health.record_reply();
                health.forwarder_found.notify_waiters();
            }
        });
    }
}
