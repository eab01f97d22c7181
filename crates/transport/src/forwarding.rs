//! Calls to a node that the caller cannot reach, through another node that reaches both.
//!
//! Raft keeps a leader for as long as one follower hears it. So no election repairs a broken link from that leader to a
//! client, to the leader of another shard, or to another site. After a failed or overdue call, the caller therefore pings the
//! callee through the other replicas of the shard, and then directly. It uses a forwarder for as long as only the first kind
//! of ping is answered. Between sites, the forwarder can be at either one, or there is one at each. Within a site, it can be
//! any node if the caller reaches no replica.
//!
//! A forwarder names the role of a client or of another site's node to the callee, which trusts the nodes of its site.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::mem;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::select_ok;
use pandofs_runtime::codec::{decode_shared, encode, share_bytes};
use pandofs_runtime::{LocalBoxFuture, probe};
use serde::{Deserialize, Serialize};

use crate::{
    CallError, Caller, Handler, LoopAddress, NodeId, REPLICA_COUNT, Request, RequestLimit, Role, Service, ShardId,
    ShardRouter, SiteId,
};

const PING_TIMEOUT: Duration = Duration::from_millis(300);
/// The pause after each check of the routes to one node.
const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// Both durations are this many times longer between sites.
const REMOTE_FACTOR: u32 = 7;
/// At the end of an outage, a forwarder can be in use for fewer checks without a broken link.
const REPORTED_CHECK_COUNT: u32 = 3;

type WeakHandler = Weak<dyn Fn(Request)>;

#[derive(Serialize, Deserialize)]
struct ForwardedCall {
    node: NodeId,
    loop_index: u8,
    service: Service,
    timeout: Duration,
    /// Set from a forwarder to the callee, which serves the call with this role.
    caller_role: Option<Role>,
    #[serde(deserialize_with = "share_bytes")]
    payload: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Forwarder {
    Single(NodeId),
    /// At the caller's site and at the callee's.
    Pair(NodeId, NodeId),
}

impl Forwarder {
    /// Returns the receiver and the payload of the request on [`Service::Forward`].
    fn wrap_call(
        self,
        destination: LoopAddress,
        service: Service,
        payload: Bytes,
        timeout: Duration,
    ) -> (LoopAddress, Bytes) {
        let LoopAddress { node, loop_index } = destination;
        let wrap = |node, service, payload| {
            encode(&ForwardedCall { node, loop_index, service, timeout, caller_role: None, payload })
        };
        let payload = wrap(node, service, payload);
        match self {
            Self::Single(node) => (LoopAddress { node, loop_index }, payload),
            Self::Pair(node, second) => (LoopAddress { node, loop_index }, wrap(second, Service::Forward, payload)),
        }
    }
}

#[derive(Default)]
struct Route {
    forwarder: Option<Forwarder>,
    /// Since the last check. A ping can time out behind the calls of a connection that works.
    has_direct_reply: bool,
    check_count: u32,
}

#[derive(Default)]
pub(crate) struct Forwarding {
    /// Set only in a node.
    pub own_site: Cell<Option<SiteId>>,
    uses_forwarders: Cell<bool>,
    /// The nodes whose routes are being checked.
    routes: RefCell<BTreeMap<NodeId, Route>>,
    /// For the calls with a [`ForwardedCall::caller_role`].
    handlers: RefCell<BTreeMap<Service, WeakHandler>>,
}

impl Forwarding {
    pub fn find_forwarder(&self, node: NodeId, service: Service) -> Option<Forwarder> {
        self.routes.borrow().get(&node).filter(|_| service.can_be_forwarded())?.forwarder
    }

    pub fn record_direct_reply(&self, node: NodeId) {
        if let Some(route) = self.routes.borrow_mut().get_mut(&node) {
            route.has_direct_reply = true;
        }
    }
}

impl ShardRouter {
    /// For a node or a client. No node forwards the calls of an administrator.
    pub fn use_forwarders(&self) {
        self.forwarding.uses_forwarders.set(true);
    }

    /// Lets this node, which belongs to `site`, use forwarders and serve as one.
    pub fn enable_forwarding(self: &Rc<Self>, site: SiteId) {
        self.forwarding.own_site.set(Some(site));
        self.use_forwarders();
        let (router, limit) = (Rc::downgrade(self), RequestLimit::default());
        let handler = move |request| {
            if let Some(router) = router.upgrade() {
                router.forward_call(request, &limit);
            }
        };
        self.network.register_handler(Service::Forward, Rc::new(handler));
    }

    /// The nodes that this process reaches only through another.
    pub fn list_forwarded_nodes(&self) -> Vec<NodeId> {
        let is_lasting = |route: &Route| route.forwarder.is_some() && route.check_count >= REPORTED_CHECK_COUNT;
        self.forwarding.routes.borrow().iter().filter(|(_, route)| is_lasting(route)).map(|(&node, _)| node).collect()
    }

    pub(crate) fn register_forwardable_handler(&self, service: Service, handler: Handler) {
        self.forwarding.handlers.borrow_mut().insert(service, Rc::downgrade(&handler));
        self.network.register_handler(service, handler);
    }

    fn forward_call(&self, Request { caller, payload, responder }: Request, limit: &RequestLimit) {
        let is_local = |node: NodeId| self.forwarding.own_site.get() == Some(node.site);
        let is_from_peer = matches!(caller.role, Role::Node(node) if is_local(node));
        let is_allowed = |call: &ForwardedCall| {
            let role = call.caller_role.unwrap_or(caller.role);
            let is_for_second_forwarder = call.service == Service::Forward && !is_local(call.node);
            (is_from_peer || call.caller_role.is_none() && is_local(call.node))
                && role != Role::Administrator
                && (call.service.can_be_forwarded() || is_for_second_forwarder)
                && call.service.is_allowed_for(role)
                && call.loop_index < self.layout.event_loop_count
        };
        let Some(call) = decode_shared(&payload).ok().filter(is_allowed) else {
            return responder(Err(CallError::Rejected));
        };
        let handler = self.forwarding.handlers.borrow().get(&call.service).and_then(Weak::upgrade);
        if let (Some(role), Some(handler)) = (call.caller_role, &handler) {
            return handler(Request { caller: Caller { role }, payload: call.payload, responder });
        }
        let Some(permit) = limit.try_admit_request(caller.role, payload.len()) else {
            return responder(Err(CallError::NotSent));
        };
        let (destination, timeout) = (LoopAddress { node: call.node, loop_index: call.loop_index }, call.timeout);
        let (service, payload) = match handler {
            // Every role may read the map.
            _ if is_from_peer || call.service == Service::SiteMap => (call.service, call.payload),
            Some(_) => (Service::Forward, encode(&ForwardedCall { caller_role: Some(caller.role), ..call })),
            None => return responder(Err(CallError::Rejected)),
        };
        let reply = self.network.call(destination, service, payload, timeout);
        self.runtime.spawn(async move {
            responder(reply.await);
            drop(permit);
        });
    }

    pub(crate) fn call_through(
        &self,
        forwarder: Option<Forwarder>,
        destination: LoopAddress,
        service: Service,
        payload: Bytes,
        timeout: Duration,
    ) -> LocalBoxFuture<'static, Result<Bytes, CallError>> {
        let Some(forwarder) = forwarder else { return self.network.call(destination, service, payload, timeout) };
        let (receiver, payload) = forwarder.wrap_call(destination, service, payload, timeout);
        self.network.call(receiver, Service::Forward, payload, timeout)
    }

    /// Sends a message that has no reply, through the forwarder of `node` if it has one.
    pub(crate) fn send_routed(&self, destination: LoopAddress, service: Service, payload: Bytes) {
        let Some(forwarder) = self.forwarding.find_forwarder(destination.node, service) else {
            return self.network.send_message(destination, service, payload);
        };
        let (receiver, payload) = forwarder.wrap_call(destination, service, payload, PING_TIMEOUT);
        self.network.send_message(receiver, Service::Forward, payload);
    }

    /// Looks for another route to `node`, a replica of `shard`, in the background.
    pub(crate) fn check_route(self: &Rc<Self>, shard: ShardId, node: NodeId) {
        let mut routes = self.forwarding.routes.borrow_mut();
        if self.forwarding.uses_forwarders.get() && !routes.contains_key(&node) {
            routes.insert(node, Route::default());
            self.runtime.spawn(self.clone().maintain_route(shard, node));
        }
    }

    /// This node's site, if `node` is at another one.
    pub(crate) fn find_wan_source(&self, node: NodeId) -> Option<SiteId> {
        self.forwarding.own_site.get().filter(|&site| site != node.site)
    }

    fn scale_duration(&self, node: NodeId, duration: Duration) -> Duration {
        if self.find_wan_source(node).is_some() { duration * REMOTE_FACTOR } else { duration }
    }

    async fn maintain_route(self: Rc<Self>, shard: ShardId, node: NodeId) {
        loop {
            let forwarder = self.select_forwarder(shard, node).await;
            let has_forwarder = self.store_forwarder(node, forwarder);
            self.runtime.sleep(self.scale_duration(node, CHECK_INTERVAL)).await;
            if !has_forwarder {
                self.forwarding.routes.borrow_mut().remove(&node);
                return;
            }
        }
    }

    /// Returns whether `node` now has a forwarder.
    fn store_forwarder(&self, node: NodeId, forwarder: Option<Forwarder>) -> bool {
        let mut routes = self.forwarding.routes.borrow_mut();
        let route = routes.entry(node).or_default();
        let previous = mem::take(route);
        route.check_count = previous.check_count.saturating_add(1);
        route.forwarder = forwarder.filter(|_| !previous.has_direct_reply);
        if let (None, Some(forwarder)) = (previous.forwarder, route.forwarder) {
            probe!("transport.calls_forwarded");
            tracing::warn!("{node:?} is reachable only through {forwarder:?}");
        }
        route.forwarder.is_some()
    }

    /// The nodes of this process's site, if `node` is one of them and no other replica of `shard` answers.
    async fn list_members_if_cut_off(&self, shard: ShardId, node: NodeId) -> Option<Vec<NodeId>> {
        let members = self.membership.list_sources(node.site);
        if self.find_wan_source(node).is_some() || members.len() <= REPLICA_COUNT {
            return None;
        }
        let others = self.list_replicas(node.site, shard).into_iter().filter(|&replica| replica != node);
        select_ok(others.map(|other| self.send_ping(None, shard, other))).await.is_err().then_some(members)
    }

    fn send_ping(
        &self,
        forwarder: Option<Forwarder>,
        shard: ShardId,
        node: NodeId,
    ) -> LocalBoxFuture<'static, Result<Bytes, CallError>> {
        let (destination, timeout) =
            (self.layout.get_shard_address(node, shard), self.scale_duration(node, PING_TIMEOUT));
        // No map has a higher version, so the reply is empty.
        self.call_through(forwarder, destination, Service::SiteMap, encode(&(node.site, u64::MAX)), timeout)
    }

    /// `None` if `node` answers directly, or not at all. The current forwarder is kept while it works.
    async fn select_forwarder(&self, shard: ShardId, node: NodeId) -> Option<Forwarder> {
        let ping = |forwarder| self.send_ping(forwarder, shard, node);
        let forwarder = match self.forwarding.find_forwarder(node, Service::SiteMap) {
            Some(current) if ping(Some(current)).await.is_ok() => current,
            // The calls of clients and other sites are often overdue without a fault.
            None if self.forwarding.own_site.get() != Some(node.site) && ping(None).await.is_ok() => return None,
            _ => {
                let list_others = |site| self.list_replicas(site, shard).into_iter().filter(|&replica| replica != node);
                let (local_nodes, remote_nodes) =
                    (self.find_wan_source(node).into_iter().flat_map(list_others), list_others(node.site));
                let pairs = local_nodes
                    .clone()
                    .flat_map(|first| list_others(node.site).map(move |second| Forwarder::Pair(first, second)));
                let others = local_nodes.chain(remote_nodes).map(Forwarder::Single).chain(pairs);
                let ping_through = |other| Box::pin(async move { ping(Some(other)).await.map(|_| other) });
                let search_site = Box::pin(async {
                    let members = self.list_members_if_cut_off(shard, node).await.ok_or(CallError::NotSent)?;
                    select_ok(members.into_iter().map(Forwarder::Single).map(ping_through)).await
                });
                let searches = [select_ok(others.map(ping_through)).left_future(), search_site.right_future()];
                select_ok(searches).await.ok()?.0.0
            }
        };
        ping(None).await.is_err().then_some(forwarder)
    }
}
