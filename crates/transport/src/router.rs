//! Typed calls to shard leaders, which carry the hybrid clock in both directions.

use std::cell::{Cell, RefCell};
use std::future::Future;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{Either, select};
use pandofs_runtime::codec::{decode_shared, encode};
use pandofs_runtime::pending_calls::track_call;
use pandofs_runtime::{HashMap, HybridClock, SharedRuntime};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::failover::Probes;
use crate::forwarding::Forwarding;
use crate::{
    CallError, Caller, Layout, Membership, NodeId, REPLICA_COUNT, Request, RequestLimit, Role, Service, ShardId,
    SharedNetwork, SiteId,
};

/// A timestamp from this value on (the year 2262) is rejected, so that no sender can overflow a clock.
const TIMESTAMP_LIMIT: u64 = 1 << 63;
/// How far a client's timestamp may raise a node's clock above its wall time, in nanoseconds.
const MAX_CLIENT_LEAD: u64 = 10_000_000_000;
const CLOCK_QUERY_TIMEOUT: Duration = Duration::from_millis(300);
const OVERLOAD_DELAY: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_millis(40);

/// A message body with its shard and the sender's highest timestamp.
#[derive(Serialize, Deserialize)]
pub struct Envelope<T> {
    pub shard: ShardId,
    pub timestamp: u64,
    /// In a request, the shard whose reply has carried `timestamp`.
    pub source_shard: Option<ShardId>,
    pub body: T,
}

impl<T> Envelope<T> {
    pub fn new(shard: ShardId, timestamp: u64, body: T) -> Self {
        Self { shard, timestamp, source_shard: None, body }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RouteError {
    /// The request had no effect. `leader_index` is the node of the same site that is believed to lead.
    #[error("the shard has no reachable leader")]
    NotLeader { leader_index: Option<u16> },
    #[error("no reply arrived; the request may have been executed")]
    NoReply,
    #[error("the node rejected the request: it is malformed, too large, or not allowed for this certificate")]
    Rejected,
    /// The request had no effect.
    #[error("the leader has too many requests in progress")]
    Overloaded,
}

/// Remembers the last known leader of each shard.
pub struct ShardRouter {
    pub runtime: SharedRuntime,
    pub network: SharedNetwork,
    pub layout: Rc<Layout>,
    pub membership: Membership,
    pub clock: Rc<HybridClock>,
    /// Set when a node has refused to raise its clock to this one's, which only happens to a client.
    pub is_timestamp_refused: Cell<bool>,
    /// The shard of the last reply that has reached the clock's timestamp.
    source_shard: Cell<Option<ShardId>>,
    pub(crate) probes: Probes,
    pub(crate) forwarding: Forwarding,
    leaders: RefCell<HashMap<(SiteId, ShardId), NodeId>>,
    /// Has a receiver for each task of [`Self::spawn_cleanup`].
    cleanups: tokio::sync::watch::Sender<()>,
}

impl ShardRouter {
    pub fn new(runtime: SharedRuntime, network: SharedNetwork, layout: Rc<Layout>) -> Rc<Self> {
        let clock = Rc::new(HybridClock::new(runtime.clone()));
        let membership = Membership::new(runtime.clone(), network.clone(), layout.clone());
        Rc::new(Self {
            runtime,
            network,
            layout,
            membership,
            clock,
            is_timestamp_refused: Cell::new(false),
            source_shard: Cell::default(),
            probes: Probes::default(),
            forwarding: Forwarding::default(),
            leaders: RefCell::default(),
            cleanups: Default::default(),
        })
    }

    /// Spawns a task that should end before the program does.
    pub fn spawn_cleanup(&self, task: impl Future<Output = ()> + 'static) {
        let registration = self.cleanups.subscribe();
        self.runtime.spawn(async move {
            task.await;
            drop(registration);
        });
    }

    pub async fn wait_for_cleanups(&self) {
        self.cleanups.closed().await;
    }

    pub fn get_leader(&self, site: SiteId, shard: ShardId) -> NodeId {
        let known = self.leaders.borrow().get(&(site, shard)).copied();
        known.unwrap_or_else(|| self.list_replicas(site, shard)[0])
    }

    /// The nodes that hold `shard` in the newest known map of `site`. The first is the preferred leader.
    pub fn list_replicas(&self, site: SiteId, shard: ShardId) -> [NodeId; REPLICA_COUNT] {
        let map = match self.forwarding.own_site.get() {
            Some(own_site) if own_site != site => self.membership.get_map_from_shard(site, shard),
            _ => self.membership.get_map(site),
        };
        map.get_placement(shard).list_voters().map(|index| NodeId { site, index })
    }

    /// Sends `body` to the last known leader, before the returned future is polled. A failure selects another replica
    /// for the next call.
    pub fn call_once<Q: Serialize, R: DeserializeOwned>(
        self: &Rc<Self>,
        site: SiteId,
        shard: ShardId,
        service: Service,
        body: &Q,
        timeout: Duration,
    ) -> impl Future<Output = Result<R, RouteError>> + use<Q, R> {
        let (node, timestamp) = (self.get_leader(site, shard), self.clock.get_highest_timestamp());
        let payload = encode(&Envelope { shard, timestamp, source_shard: self.source_shard.get(), body });
        let forwarder = self.forwarding.find_forwarder(node, service);
        let reply = self.call_through(forwarder, self.layout.get_shard_address(node, shard), service, payload, timeout);
        let router = self.clone();
        async move {
            let reply = match select(reply, pin!(router.wait_for_new_route(shard, node, service, forwarder))).await {
                Either::Left((reply, _)) => reply,
                Either::Right((leader, _)) => {
                    if leader != node {
                        router.replace_silent_node(node, leader);
                        router.leaders.borrow_mut().insert((site, shard), leader);
                    }
                    return Err(RouteError::NoReply);
                }
            };
            if reply.is_err() {
                router.check_route(shard, node);
            } else if forwarder.is_none() {
                router.forwarding.record_direct_reply(node);
            }
            let result = match reply.map(|payload| decode_shared::<Envelope<Result<R, RouteError>>>(&payload)) {
                Ok(Ok(envelope)) => {
                    router.clock.observe_timestamp(envelope.timestamp);
                    if envelope.timestamp == router.clock.get_highest_timestamp() {
                        router.source_shard.set(Some(shard));
                    }
                    router.is_timestamp_refused.set(envelope.timestamp < timestamp);
                    envelope.body
                }
                Ok(Err(_)) | Err(CallError::Rejected) => return Err(RouteError::Rejected),
                Err(CallError::NotSent) => Err(RouteError::NotLeader { leader_index: None }),
                Err(CallError::NoReply) => Err(RouteError::NoReply),
            };
            match result {
                // Every caller that repeats the request thereby backs off.
                Err(RouteError::Overloaded) => router.runtime.sleep_with_jitter(OVERLOAD_DELAY).await,
                Err(error) => router.replace_leader(shard, node, error),
                Ok(_) => router.record_reply(shard, node),
            }
            result
        }
    }

    /// Sends `body` to the last known leader once, and asks for no reply.
    pub fn notify_leader<Q: Serialize>(&self, site: SiteId, shard: ShardId, service: Service, body: &Q) {
        let (node, timestamp) = (self.get_leader(site, shard), self.clock.get_highest_timestamp());
        self.send_routed(
            self.layout.get_shard_address(node, shard),
            service,
            encode(&Envelope::new(shard, timestamp, body)),
        );
    }

    /// Like [`Self::call_once`], but tries each replica while the request is known to have had no effect.
    pub async fn call_leader<Q: Serialize, R: DeserializeOwned>(
        self: &Rc<Self>,
        site: SiteId,
        shard: ShardId,
        service: Service,
        body: &Q,
        timeout: Duration,
    ) -> Result<R, RouteError> {
        for _ in 1..REPLICA_COUNT {
            match self.call_once(site, shard, service, body, timeout).await {
                Err(RouteError::NotLeader { .. }) => {}
                result => return result,
            }
        }
        self.call_once(site, shard, service, body, timeout).await
    }

    /// Repeats an idempotent request until it succeeds or `total_timeout` has elapsed. The timeout of an attempt starts
    /// at `attempt_timeout` and doubles after each attempt that exceeded it.
    pub async fn call_with_retries<Q: Serialize, R: DeserializeOwned>(
        self: &Rc<Self>,
        site: SiteId,
        shard: ShardId,
        service: Service,
        body: &Q,
        mut attempt_timeout: Duration,
        total_timeout: Duration,
    ) -> Result<R, RouteError> {
        let deadline = self.runtime.get_monotonic_time() + total_timeout;
        loop {
            let start = self.runtime.get_monotonic_time();
            let timeout = attempt_timeout.min(deadline.saturating_sub(start)).max(RETRY_DELAY);
            let result = self.call_leader(site, shard, service, body, timeout).await;
            let now = self.runtime.get_monotonic_time();
            if matches!(result, Ok(_) | Err(RouteError::Rejected)) || now >= deadline {
                return result;
            }
            if now - start >= attempt_timeout {
                attempt_timeout *= 2;
            }
            self.runtime.sleep_with_jitter(RETRY_DELAY).await;
        }
    }

    /// Whether only another node may raise the clock to `timestamp`.
    fn exceeds_client_lead(&self, timestamp: u64) -> bool {
        timestamp > self.clock.get_highest_timestamp() && timestamp > self.runtime.get_wall_time() + MAX_CLIENT_LEAD
    }

    /// Raises the clock to that of the leader of `shard` at this node's site, if it answers.
    async fn query_clock(self: &Rc<Self>, shard: Option<ShardId>) {
        let shard = shard.filter(|shard| shard.0 <= self.layout.data_shard_count);
        if let Some((site, shard)) = self.forwarding.own_site.get().zip(shard) {
            let _: Result<(), _> = self.call_leader(site, shard, Service::Leadership, &(), CLOCK_QUERY_TIMEOUT).await;
        }
    }

    /// The other shards of a silent node have probably failed over too. If not, their replicas point back to it.
    fn replace_silent_node(&self, silent: NodeId, successor: NodeId) {
        for shard in self.layout.list_shards().filter(|&shard| self.get_leader(silent.site, shard) == silent) {
            let hint = Some(successor.index).filter(|_| self.list_replicas(silent.site, shard).contains(&successor));
            self.replace_leader(shard, silent, RouteError::NotLeader { leader_index: hint });
        }
    }

    fn replace_leader(&self, shard: ShardId, failed: NodeId, error: RouteError) {
        if self.get_leader(failed.site, shard) != failed {
            return;
        }
        let replicas = self.list_replicas(failed.site, shard);
        let hint = match error {
            RouteError::NotLeader { leader_index } => leader_index,
            _ => None,
        };
        let hinted = hint.filter(|&index| index != failed.index).map(|index| NodeId { index, ..failed });
        if hinted.is_some_and(|node| !replicas.contains(&node)) {
            self.membership.request_map(self.layout.get_shard_address(failed, shard));
        }
        let next_index = replicas.iter().position(|&replica| replica == failed).map_or(0, |index| index + 1);
        let next = hinted.unwrap_or(replicas[next_index % REPLICA_COUNT]);
        self.leaders.borrow_mut().insert((failed.site, shard), next);
    }
}

pub struct ShardRequest<Q> {
    pub caller: Caller,
    pub shard: ShardId,
    pub body: Q,
}

/// Serves the calls of [`ShardRouter`]. `handle` is invoked in arrival order, and its future runs as a task.
pub fn register_shard_service<Q, R, F>(
    router: &Rc<ShardRouter>,
    service: Service,
    handle: impl Fn(ShardRequest<Q>) -> F + 'static,
) where
    Q: DeserializeOwned + 'static,
    R: Serialize,
    F: Future<Output = Result<R, RouteError>> + 'static,
{
    register_shard_service_with_polls(router, service, |_| false, handle);
}

/// Like [`register_shard_service`]. The long polls and renewals that `is_poll` selects have their own [`RequestLimit`].
pub fn register_shard_service_with_polls<Q, R, F>(
    router: &Rc<ShardRouter>,
    service: Service,
    is_poll: impl Fn(&Q) -> bool + 'static,
    handle: impl Fn(ShardRequest<Q>) -> F + 'static,
) where
    Q: DeserializeOwned + 'static,
    R: Serialize,
    F: Future<Output = Result<R, RouteError>> + 'static,
{
    let (call_limit, poll_limit) = (RequestLimit::default(), RequestLimit::default());
    let (weak_router, handle, last_shard) = (Rc::downgrade(router), Rc::new(handle), router.layout.data_shard_count);
    let handler = move |Request { caller, payload, responder }| {
        let Some(router) = weak_router.upgrade() else { return };
        let Envelope { shard, timestamp, source_shard, body } = match decode_shared::<Envelope<Q>>(&payload) {
            Ok(envelope) if envelope.shard.0 <= last_shard && envelope.timestamp < TIMESTAMP_LIMIT => envelope,
            _ => return responder(Err(CallError::Rejected)),
        };
        let is_poll = is_poll(&body);
        let limit = if is_poll { &poll_limit } else { &call_limit };
        let is_call = !is_poll && matches!(service, Service::Namespace | Service::Transaction);
        let (permit, clock) = (limit.try_admit_request(caller.role, payload.len()), router.clock.clone());
        let is_admitted = permit.is_some();
        let send_reply = move |body: Result<R, RouteError>| {
            drop(permit);
            responder(Ok(encode(&Envelope::new(shard, clock.get_highest_timestamp(), body))));
        };
        let is_unconfirmed = matches!(caller.role, Role::Client { .. }) && router.exceeds_client_lead(timestamp);
        if !is_unconfirmed {
            router.clock.observe_timestamp(timestamp);
        }
        let request = ShardRequest { caller, shard, body };
        if !is_admitted {
            return send_reply(Err(RouteError::Overloaded));
        }
        // A correct client has its timestamp from a node, which can confirm it. Serving the request at a lower timestamp
        // instead would break the client's causal order.
        if is_unconfirmed {
            let handle = handle.clone();
            return router.runtime.clone().spawn(async move {
                router.query_clock(source_shard).await;
                send_reply(match router.exceeds_client_lead(timestamp) {
                    true => Err(RouteError::NotLeader { leader_index: None }),
                    false => handle(request).await,
                });
            });
        }
        // An `async` block would hold the future twice: as a capture, and as the awaited one.
        let mut task = Box::pin(handle(request).map(send_reply));
        // Most requests of a transaction complete at once, and a task would cost as much as they do.
        if service != Service::Transaction || task.as_mut().now_or_never().is_none() {
            router.runtime.spawn_boxed(if is_call { Box::pin(track_call(task)) } else { task });
        }
    };
    router.register_forwardable_handler(service, Rc::new(handler));
}
