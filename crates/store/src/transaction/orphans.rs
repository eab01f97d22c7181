//! Releases the locks of a failed coordinator as soon as its shard has another leader, rather than after their timeout.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use pandofs_runtime::probe;
use pandofs_transport::{Service, ShardId};
use serde::{Deserialize, Serialize};

use super::TransactionManager;
use crate::shard::leader::Leader;
use crate::transaction::table::Phase;

/// A coordinator is checked if a transaction that has joined hears nothing from it for this long.
const IDLE_TIME: Duration = Duration::from_millis(100);
const CHECK_TIMEOUT: Duration = Duration::from_millis(300);

/// A transaction can commit only while `node_index` leads `shard`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Coordinator {
    pub shard: ShardId,
    pub node_index: u16,
}

impl TransactionManager {
    pub(super) fn find_coordinator(&self, shard: ShardId) -> Option<Coordinator> {
        self.shards.consensus.get_leader_index(shard).map(|node_index| Coordinator { shard, node_index })
    }

    pub(super) fn check_coordinators(self: &Rc<Self>, leader: &Rc<Leader>, now: Duration) {
        let coordinators: BTreeSet<_> = (leader.transactions.borrow().participants.values())
            .filter(|participant| participant.phase == Phase::Joined && participant.last_activity + IDLE_TIME < now)
            .filter_map(|participant| participant.coordinator)
            .filter(|coordinator| {
                coordinator.shard != leader.shard && coordinator.shard.0 <= self.shards.router.layout.data_shard_count
            })
            .collect();
        for coordinator in coordinators {
            leader.runtime.spawn(self.clone().release_if_deposed(leader.clone(), coordinator));
        }
    }

    async fn release_if_deposed(self: Rc<Self>, leader: Rc<Leader>, coordinator: Coordinator) {
        let (router, site) = (&self.shards.router, self.shards.site);
        let reply = router.call_leader(site, coordinator.shard, Service::Leadership, &(), CHECK_TIMEOUT).await;
        if reply == Ok(()) && router.get_leader(site, coordinator.shard).index != coordinator.node_index {
            probe!("store.locks_of_deposed_coordinator_released");
            let mut transactions = leader.transactions.borrow_mut();
            let orphans = transactions.participants.iter().filter(|(_, each)| each.coordinator == Some(coordinator));
            Vec::from_iter(orphans.map(|(&id, _)| id)).into_iter().for_each(|id| transactions.abandon(id));
        }
    }
}
