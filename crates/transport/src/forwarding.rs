//! Calls between two nodes of one site that cannot reach each other, through a third node that reaches both.
//!
//! Raft keeps a leader for as long as one follower hears it, so a broken link between the leaders of two shards causes
//! no election. After a failed or overdue call, a node therefore pings the callee through the other replicas of the
//! shard, and then directly. It uses a forwarder for as long as only the first kind of ping is answered.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::select_ok;
use pandofs_runtime::codec::{decode_shared, encode, share_bytes};
use pandofs_runtime::{LocalBoxFuture, probe};
use serde::{Deserialize, Serialize};

use crate::{CallError, LoopAddress, NodeId, Request, RequestLimit, Role, Service, ShardId, ShardRouter, SiteId};

const PING_TIMEOUT: Duration = Duration::from_millis(300);
/// The pause after each check of the routes to one node.
const CHECK_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Serialize, Deserialize)]
struct ForwardedCall {
    node_index: u16,
    loop_index: u8,
    service: Service,
    timeout: Duration,
    #[serde(deserialize_with = "share_bytes")]
    payload: Bytes,
}

#[derive(Default)]
pub(crate) struct Forwarding {
    /// Set only in a node.
    pub own_site: Cell<Option<SiteId>>,
    /// The nodes whose routes are being checked, each with the forwarder that is in use.
    forwarders: RefCell<BTreeMap<NodeId, Option<NodeId>>>,
}

impl Forwarding {
    pub fn find_forwarder(&self, node: NodeId, service: Service) -> Option<NodeId> {
        *self.forwarders.borrow().get(&node).filter(|_| service.can_be_forwarded())?
    }
}

impl ShardRouter {
    /// Lets this node, which belongs to `site`, use forwarders and serve as one.
    pub fn enable_forwarding(self: &Rc<Self>, site: SiteId) {
        self.forwarding.own_site.set(Some(site));
        let (router, limit) = (Rc::downgrade(self), RequestLimit::default());
        let handler = move |Request { caller, payload, responder }| {
            let Some(router) = router.upgrade() else { return };
            let is_local = matches!(caller.role, Role::Node(node) if node.site == site);
            let call = decode_shared::<ForwardedCall>(&payload).ok();
            let Some(call) = call.filter(|call| is_local && call.service.can_be_forwarded()) else {
                return responder(Err(CallError::Rejected));
            };
            let Some(permit) = limit.try_admit_request(caller.role, payload.len()) else {
                return responder(Err(CallError::NotSent));
            };
            let destination =
                LoopAddress { node: NodeId { site, index: call.node_index }, loop_index: call.loop_index };
            let reply = router.network.call(destination, call.service, call.payload, call.timeout);
            router.runtime.spawn(async move {
                responder(reply.await);
                drop(permit);
            });
        };
        self.network.register_handler(Service::Forward, Rc::new(handler));
    }

    pub(crate) fn call_through(
        &self,
        forwarder: Option<NodeId>,
        destination: LoopAddress,
        service: Service,
        payload: Bytes,
        timeout: Duration,
    ) -> LocalBoxFuture<'static, Result<Bytes, CallError>> {
        let Some(forwarder) = forwarder else { return self.network.call(destination, service, payload, timeout) };
        let LoopAddress { node, loop_index } = destination;
        let call = ForwardedCall { node_index: node.index, loop_index, service, timeout, payload };
        self.network.call(LoopAddress { node: forwarder, loop_index }, Service::Forward, encode(&call), timeout)
    }

    /// Sends a message that has no reply, through the forwarder of `node` if it has one.
    pub(crate) fn send_routed(&self, destination: LoopAddress, service: Service, payload: Bytes) {
        let Some(forwarder) = self.forwarding.find_forwarder(destination.node, service) else {
            return self.network.send_message(destination, service, payload);
        };
        let LoopAddress { node, loop_index } = destination;
        let call = ForwardedCall { node_index: node.index, loop_index, service, timeout: PING_TIMEOUT, payload };
        self.network.send_message(LoopAddress { node: forwarder, loop_index }, Service::Forward, encode(&call));
    }

    /// Looks for another route to `node`, a replica of `shard`, in the background.
    pub(crate) fn check_route(self: &Rc<Self>, shard: ShardId, node: NodeId) {
        let mut forwarders = self.forwarding.forwarders.borrow_mut();
        if self.forwarding.own_site.get() == Some(node.site) && !forwarders.contains_key(&node) {
            forwarders.insert(node, None);
            self.runtime.spawn(self.clone().maintain_route(shard, node));
        }
    }

    async fn maintain_route(self: Rc<Self>, shard: ShardId, node: NodeId) {
        loop {
            let forwarder = self.select_forwarder(shard, node).await;
            let previous = self.forwarding.forwarders.borrow_mut().insert(node, forwarder).flatten();
            if let (None, Some(forwarder)) = (previous, forwarder) {
                probe!("transport.calls_forwarded");
                tracing::warn!("node {} is reachable only through node {}", node.index, forwarder.index);
            }
            self.runtime.sleep(CHECK_INTERVAL).await;
            if forwarder.is_none() {
                self.forwarding.forwarders.borrow_mut().remove(&node);
                return;
            }
        }
    }

    /// `None` if `node` answers directly, or not at all. The current forwarder is kept while it works.
    async fn select_forwarder(&self, shard: ShardId, node: NodeId) -> Option<NodeId> {
        let destination = self.layout.get_shard_address(node, shard);
        // No map has a higher version, so the reply is empty.
        let ping = |forwarder| {
            self.call_through(forwarder, destination, Service::SiteMap, encode(&(node.site, u64::MAX)), PING_TIMEOUT)
        };
        let forwarder = match self.forwarding.find_forwarder(node, Service::SiteMap) {
            Some(current) if ping(Some(current)).await.is_ok() => current,
            _ => {
                let others = self.list_replicas(node.site, shard).into_iter().filter(|&replica| replica != node);
                let pings = others.map(|other| Box::pin(async move { ping(Some(other)).await.map(|_| other) }));
                select_ok(pings).await.ok()?.0
            }
        };
        ping(None).await.is_err().then_some(forwarder)
    }
}
