//! Ends a call to a silent leader as soon as another replica leads or a forwarder reaches it, rather than after the
//! call's timeout.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use pandofs_runtime::HashMap;
use pandofs_runtime::codec::{decode, encode};

use crate::forwarding::Forwarder;
use crate::{Envelope, NodeId, RouteError, Service, ShardId, ShardRouter, SiteId};

/// How often a call without a reply makes the router ask the other replicas.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// When a call from a node to another site is overdue. It exceeds the round-trip time between continents.
const REMOTE_PROBE_DELAY: Duration = Duration::from_millis(600);
/// A leader that has answered another call within this time is merely slow, and probes would add to its site's load.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(200);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
struct Probe {
    sent_at: Duration,
    /// The last node that has served a call, and when its reply arrived.
    last_reply: Option<(NodeId, Duration)>,
    /// The last node that answered as the leader, and when it was asked.
    leader: Option<(NodeId, Duration)>,
}

/// All overdue calls to one shard share its probes.
#[derive(Default)]
pub(crate) struct Probes(RefCell<HashMap<(SiteId, ShardId), Probe>>);

impl ShardRouter {
    /// Completes with a replica other than `node` that has led `shard` since this future was first polled, or with
    /// `node` if it has a forwarder other than `used_forwarder`.
    pub(crate) async fn wait_for_new_route(
        self: &Rc<Self>,
        shard: ShardId,
        node: NodeId,
        service: Service,
        used_forwarder: Option<Forwarder>,
    ) -> NodeId {
        let start = self.runtime.get_monotonic_time();
        let is_remote = self.find_wan_source(node).is_some();
        self.runtime.sleep(if is_remote { REMOTE_PROBE_DELAY } else { PROBE_INTERVAL }).await;
        loop {
            let now = self.runtime.get_monotonic_time();
            let probe = self.update_probe(node.site, shard, |probe| *probe);
            if let Some((leader, _)) = probe.leader.filter(|&(leader, asked_at)| leader != node && asked_at >= start) {
                return leader;
            }
            // A call to another site can be waiting in the queue of a slow link, which a repetition would lengthen.
            if !is_remote
                && self.forwarding.find_forwarder(node, service).is_some_and(|current| Some(current) != used_forwarder)
            {
                return node;
            }
            let is_silent =
                probe.last_reply.is_none_or(|(sender, time)| sender != node || now >= time + SILENCE_TIMEOUT);
            if is_silent && now >= probe.sent_at + PROBE_INTERVAL {
                self.update_probe(node.site, shard, |probe| probe.sent_at = now);
                let has_answered_probe =
                    probe.last_reply.is_some_and(|(sender, time)| sender == node && time >= probe.sent_at);
                if !is_remote {
                    self.runtime.spawn(self.clone().probe_leader(shard, node));
                }
                if is_remote || !has_answered_probe {
                    self.check_route(shard, node);
                    let others = self.list_replicas(node.site, shard).into_iter().filter(|&replica| replica != node);
                    others.for_each(|replica| self.runtime.spawn(self.clone().probe_replica(shard, replica, now)));
                }
            }
            self.runtime.sleep(PROBE_INTERVAL / 2).await;
        }
    }

    pub(crate) fn record_reply(&self, shard: ShardId, node: NodeId) {
        self.update_probe(node.site, shard, |probe| probe.last_reply = Some((node, self.runtime.get_monotonic_time())));
    }

    /// A caller with few calls to `shard` has no other reply that tells a slow leader from a silent one.
    async fn probe_leader(self: Rc<Self>, shard: ShardId, node: NodeId) {
        if self.confirm_leader(shard, node).await {
            self.record_reply(shard, node);
        }
    }

    async fn probe_replica(self: Rc<Self>, shard: ShardId, replica: NodeId, now: Duration) {
        if self.confirm_leader(shard, replica).await {
            self.update_probe(replica.site, shard, |probe| probe.leader = Some((replica, now)));
        }
    }

    /// Whether `replica` answers as the leader of `shard`.
    async fn confirm_leader(&self, shard: ShardId, replica: NodeId) -> bool {
        let payload = encode(&Envelope::new(shard, 0, ()));
        let forwarder = self.forwarding.find_forwarder(replica, Service::Leadership);
        let destination = self.layout.get_shard_address(replica, shard);
        let reply = self.call_through(forwarder, destination, Service::Leadership, payload, PROBE_TIMEOUT);
        let Ok(reply) = reply.await else { return false };
        decode::<Envelope<Result<(), RouteError>>>(&reply).is_ok_and(|envelope| envelope.body.is_ok())
    }

    fn update_probe<T>(&self, site: SiteId, shard: ShardId, update: impl FnOnce(&mut Probe) -> T) -> T {
        update(self.probes.0.borrow_mut().entry((site, shard)).or_default())
    }
}
