//! Keeps emptied nodes from founding their site a second time.
//!
//! Three empty replicas start a new group. But an empty node has the first map of its site, in which it can hold shards that
//! have long moved to other nodes. So a replica of the topology shard first asks every node of the cluster file for a newer
//! map, and the other shards wait for that one. That file can be as old as the map, so it also asks the other sites once.
//!
//! A majority of the topology replicas must each pass this check: a node follows another only once that has log entries.

use std::rc::Rc;

use futures_util::future::join_all;
use pandofs_consensus::Consensus;
use pandofs_transport::{REPLICA_COUNT, ShardId, ShardRouter, SiteId};

use crate::get_node_status;

/// The attempts in each poll interval of the site's map, which grows with the site.
const ATTEMPTS_PER_POLL: u32 = 20;

/// Call before the event loop runs. The future ends when founding is allowed, or no replica is empty.
pub(crate) fn guard_founding(
    router: Rc<ShardRouter>,
    site: SiteId,
    consensus: Rc<Consensus>,
    is_cluster_file_outdated: bool,
) -> impl Future<Output = ()> {
    consensus.set_founding_blocked(true);
    async move {
        let mut unanswered_nodes = router.membership.list_sources(site);
        for attempt in 0.. {
            let groups = consensus.get_status().groups;
            if groups.iter().all(|group| group.last_index > 0) {
                return;
            }
            if attempt == 0 && is_cluster_file_outdated {
                tracing::warn!(
                    "the cluster file lacks an added node that this node has known, so it founds no site; copy the current file"
                );
            }
            let interval = router.membership.get_map(site).get_poll_interval();
            let replica = router.list_replicas(site, ShardId::TOPOLOGY)[attempt % REPLICA_COUNT];
            let status = get_node_status(&router, replica, interval).await;
            let mut replica_groups = status.iter().flat_map(|status| &status.consensus.groups);
            let fetch_map =
                |node| router.membership.fetch_map(router.layout.get_shard_address(node, ShardId::TOPOLOGY), site);
            if replica_groups.any(|group| group.shard == ShardId::TOPOLOGY && group.is_voter && group.last_index > 0)
                && fetch_map(replica).await
            {
                break;
            }
            if groups.iter().any(|group| group.shard == ShardId::TOPOLOGY) {
                let mut answers = join_all(unanswered_nodes.iter().copied().map(fetch_map)).await.into_iter();
                unanswered_nodes.retain(|_| answers.next() == Some(false));
                if unanswered_nodes.is_empty() && !is_cluster_file_outdated {
                    let peers = router.layout.list_sites().filter(|&peer| peer != site);
                    join_all(peers.flat_map(|peer| router.list_replicas(peer, ShardId::TOPOLOGY)).map(fetch_map)).await;
                    break;
                }
            }
            router.runtime.sleep(interval / ATTEMPTS_PER_POLL).await;
        }
        consensus.set_founding_blocked(false);
    }
}
