//! Ends a call to a silent leader as soon as another replica leads, rather than after the call's timeout.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use pandofs_runtime::HashMap;
use pandofs_runtime::codec::{decode, encode};

use crate::{Envelope, NodeId, RouteError, Service, ShardId, ShardRouter, SiteId};

/// How often a call without a reply makes the router ask the other replicas.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
struct Probe {
    sent_at: Duration,
    /// The last node that answered as the leader, and when it was asked.
    leader: Option<(NodeId, Duration)>,
}

/// All overdue calls to one shard share its probes.
#[derive(Default)]
pub(crate) struct Probes(RefCell<HashMap<(SiteId, ShardId), Probe>>);

impl ShardRouter {
    /// Completes with a replica other than `node` that has led `shard` since this future was first polled.
    pub(crate) async fn wait_for_successor(self: &Rc<Self>, shard: ShardId, node: NodeId) -> NodeId {
        let start = self.runtime.get_monotonic_time();
        self.runtime.sleep(PROBE_INTERVAL).await;
        loop {
            let now = self.runtime.get_monotonic_time();
            let probe = self.update_probe(node.site, shard, |probe| *probe);
            if let Some((leader, _)) = probe.leader.filter(|&(leader, asked_at)| leader != node && asked_at >= start) {
                return leader;
            }
            if now >= probe.sent_at + PROBE_INTERVAL {
                self.update_probe(node.site, shard, |probe| probe.sent_at = now);
                let others = self.list_replicas(node.site, shard).into_iter().filter(|&replica| replica != node);
                others.for_each(|replica| self.runtime.spawn(self.clone().probe_replica(shard, replica, now)));
            }
            self.runtime.sleep(PROBE_INTERVAL / 2).await;
        }
    }

    async fn probe_replica(self: Rc<Self>, shard: ShardId, replica: NodeId, now: Duration) {
        let payload = encode(&Envelope { shard, timestamp: 0, body: () });
        let Ok(reply) = self.network.call(replica, Service::Leadership, payload, PROBE_TIMEOUT).await else { return };
        if decode::<Envelope<Result<(), RouteError>>>(&reply).is_ok_and(|envelope| envelope.body.is_ok()) {
            self.update_probe(replica.site, shard, |probe| probe.leader = Some((replica, now)));
        }
    }

    fn update_probe<T>(&self, site: SiteId, shard: ShardId, update: impl FnOnce(&mut Probe) -> T) -> T {
        update(self.probes.0.borrow_mut().entry((site, shard)).or_default())
    }
}
