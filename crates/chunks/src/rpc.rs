//! Calls that tell a slow node from a dead one.
//!
//! An `fsync` can take many seconds, so no short timeout fits a write. Instead, a waiting call pings its node, and
//! fails once the node has answered nothing at all for the call's *silence timeout*. The node is then *suspect* until
//! it answers again, and callers avoid it.
//!
//! A write must not stall for that long while two replicas could serve it. So a node of the caller's site is already
//! *overdue* after [`LOCAL_OVERDUE_TIMEOUT`], and any other after [`REMOTE_OVERDUE_TIMEOUT`]. That fails no call: callers
//! only ask another replica as well, or first.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, select};
use pandofs_runtime::{HashMap, SharedRuntime};
use pandofs_transport::{NodeId, Service, SharedNetwork, SiteId};

use crate::protocol::{PENDING_TIMEOUT, Reply, Request, decode_message, encode_message};

const CALL_TIMEOUT: Duration = PENDING_TIMEOUT.saturating_mul(2);
const LOCAL_OVERDUE_TIMEOUT: Duration = Duration::from_millis(200);
pub const REMOTE_OVERDUE_TIMEOUT: Duration = Duration::from_millis(800);
const QUORUM_FAILURE_LIFETIME: Duration = Duration::from_secs(60);
const MIN_PING_INTERVAL: Duration = Duration::from_millis(100);
/// Silence is counted in timer intervals, so that a pause of the caller itself counts as only one.
const SILENT_INTERVAL_LIMIT: u32 = 4;

/// The node is down, silent, or rejects the request.
#[derive(Clone, Copy, Debug)]
pub struct Unreachable;

#[derive(Default)]
struct NodeHealth {
    reply_count: Cell<u64>,
    is_suspect: Cell<bool>,
    is_overdue: Cell<bool>,
    next_ping_time: Cell<Duration>,
    quorum_failure_time: Cell<Option<Duration>>,
}

impl NodeHealth {
    fn record_reply(&self) {
        self.reply_count.set(self.reply_count.get() + 1);
        self.is_suspect.set(false);
        self.is_overdue.set(false);
    }
}

pub struct Rpc {
    runtime: SharedRuntime,
    network: SharedNetwork,
    site: SiteId,
    service: Service,
    nodes: RefCell<HashMap<NodeId, Rc<NodeHealth>>>,
}

impl Rpc {
    pub fn new(runtime: SharedRuntime, network: SharedNetwork, site: SiteId, service: Service) -> Self {
        Self { runtime, network, site, service, nodes: RefCell::default() }
    }

    pub fn get_network(&self) -> SharedNetwork {
        self.network.clone()
    }

    /// Whether `node` is suspect. If so, it is pinged, so that it stops being suspect soon after it recovers.
    pub fn check_suspect(&self, node: NodeId) -> bool {
        let is_suspect = self.get_health(node).is_suspect.get();
        if is_suspect {
            self.send_ping(node);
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
    /// [`Reply::Pending`].
    pub async fn call_node(
        &self,
        node: NodeId,
        payload: Bytes,
        silence_timeout: Duration,
    ) -> Result<(Reply, Bytes), Unreachable> {
        let (health, deadline) = (self.get_health(node), self.runtime.get_monotonic_time() + CALL_TIMEOUT);
        let mut reply = self.network.call(node.into(), self.service, payload, CALL_TIMEOUT);
        let mut silent_interval_count = 0;
        while silent_interval_count < SILENT_INTERVAL_LIMIT {
            let reply_count = health.reply_count.get();
            match self.runtime.run_with_timeout(silence_timeout / SILENT_INTERVAL_LIMIT, &mut reply).await {
                Ok(Ok(payload)) => {
                    health.record_reply();
                    return decode_message(&payload).ok_or(Unreachable);
                }
                Ok(Err(_)) if self.runtime.get_monotonic_time() >= deadline => {
                    return Ok((Reply::Pending, Bytes::new()));
                }
                Ok(Err(_)) => break,
                Err(_) if health.reply_count.get() != reply_count => silent_interval_count = 0,
                Err(_) => {
                    silent_interval_count += 1;
                    self.send_ping(node);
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
        health.next_ping_time.set(now + MIN_PING_INTERVAL);
        let reply = self.network.call(node.into(), self.service, encode_message(&Request::Ping, &[]), CALL_TIMEOUT);
        self.runtime.spawn(async move {
            if reply.await.is_ok() {
                health.record_reply();
            }
        });
    }
}
