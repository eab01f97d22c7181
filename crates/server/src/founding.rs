//! Keeps emptied nodes from founding their site a second time.
//!
//! Three empty replicas start a new group. But an empty node has the first map of its site, in which it can hold shards that
//! have long moved to other nodes. So a replica of the topology shard first asks every node of the cluster file for a newer
//! map, and the other shards wait for that one.
//!
//! That file can be as old as the map, so the replica also waits for [`create_site`]. No file records that permission, so no
//! image of a machine restores it. An added site needs none, because it serves nothing before its import.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_consensus::Consensus;
use pandofs_store::{Store, declare_new_site};
use pandofs_transport::{NodeId, REPLICA_COUNT, ShardId, ShardRouter, SiteId};

use crate::{NodeStatus, get_node_status};

/// The attempts in each poll interval of the site's map, which grows with the site.
const ATTEMPTS_PER_POLL: u32 = 20;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CreationError {
    /// These nodes could have the data of the site.
    SilentNodes(Vec<NodeId>),
    /// All nodes answer, but the topology shard has not started.
    NoLeader,
}

/// Lets the nodes of `site` found it, if all that the cluster file lists are empty. Returns false if the site exists
/// already. `router` must have the administrator's certificate.
pub async fn create_site(router: &ShardRouter, site: SiteId, timeout: Duration) -> Result<bool, CreationError> {
    let (deadline, mut is_declared) = (router.runtime.get_monotonic_time() + timeout, false);
    let has_entries = |status: &NodeStatus| status.consensus.groups.iter().any(|group| group.last_index > 0);
    loop {
        let nodes = router.membership.list_sources(site);
        let statuses = join_all(nodes.iter().map(|&node| get_node_status(router, node, CALL_TIMEOUT))).await;
        if statuses.iter().flatten().any(has_entries) {
            return Ok(is_declared);
        }
        let silent_nodes = nodes.into_iter().zip(statuses).filter_map(|(node, status)| status.is_err().then_some(node));
        let silent_nodes = Vec::from_iter(silent_nodes);
        if silent_nodes.is_empty() {
            is_declared = true;
            declare_new_site(router, site, CALL_TIMEOUT).await;
        }
        if router.runtime.get_monotonic_time() >= deadline {
            return Err(if silent_nodes.is_empty() {
                CreationError::NoLeader
            } else {
                CreationError::SilentNodes(silent_nodes)
            });
        }
        router.runtime.sleep(RETRY_DELAY).await;
    }
}

/// Call before the event loop runs. The future ends when founding is allowed, or no replica is empty.
pub(crate) fn guard_founding(store: Rc<Store>, consensus: Rc<Consensus>) -> impl Future<Output = ()> {
    consensus.set_founding_blocked(true);
    async move {
        let (router, site) = (store.router.clone(), store.site);
        let mut unanswered_nodes = router.membership.list_sources(site);
        for attempt in 0.. {
            let groups = consensus.get_status().groups;
            if groups.iter().all(|group| group.last_index > 0) {
                return;
            }
            let interval = router.membership.get_map(site).get_poll_interval();
            let replica = router.list_replicas(site, ShardId::TOPOLOGY)[attempt % REPLICA_COUNT];
            let status = get_node_status(&router, replica, interval).await;
            let mut replica_groups = status.iter().flat_map(|status| &status.consensus.groups);
            let fetch_map =
                |node| router.membership.fetch_map(router.layout.get_shard_address(node, ShardId::TOPOLOGY), site);
            if replica_groups.any(|group| group.shard == ShardId::TOPOLOGY && group.is_voter)
                && fetch_map(replica).await
            {
                break;
            }
            if groups.iter().any(|group| group.shard == ShardId::TOPOLOGY) {
                let was_waiting = !unanswered_nodes.is_empty();
                let mut answers = join_all(unanswered_nodes.iter().copied().map(fetch_map)).await.into_iter();
                unanswered_nodes.retain(|_| answers.next() == Some(false));
                if unanswered_nodes.is_empty() && (store.is_new_site() || router.layout.is_added_site(site)) {
                    break;
                } else if unanswered_nodes.is_empty() && was_waiting {
                    tracing::info!("the node is empty; if its site is new, run `pandofs site create`");
                }
            }
            router.runtime.sleep(interval / ATTEMPTS_PER_POLL).await;
        }
        consensus.set_founding_blocked(false);
    }
}
