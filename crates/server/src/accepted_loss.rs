//! The caller of [`Service::LossAcceptance`].

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_runtime::codec::{decode, encode};
use pandofs_transport::{LoopAddress, NodeId, Service, ShardId, ShardRouter};

/// Exceeds the longest election timeout.
const ROUND_INTERVAL: Duration = Duration::from_millis(1500);

#[derive(Debug)]
pub struct AcceptedLoss {
    /// The shards in which a replica has stopped waiting.
    pub shards: BTreeSet<ShardId>,
    /// The nodes that share a shard with the lost one, and did not answer.
    pub silent_nodes: BTreeSet<NodeId>,
}

/// Lets the replicas that wait only for `lost` continue without it. `router` must have the administrator's certificate.
pub async fn accept_loss(router: &ShardRouter, lost: NodeId, timeout: Duration) -> AcceptedLoss {
    let mut shards = BTreeSet::new();
    // A replica can also wait for one that answers it only after the decision.
    loop {
        let round = send_decisions(router, lost, timeout).await;
        if round.shards.is_empty() {
            return AcceptedLoss { shards, ..round };
        }
        shards.extend(round.shards);
        router.runtime.sleep(ROUND_INTERVAL).await;
    }
}

async fn send_decisions(router: &ShardRouter, lost: NodeId, timeout: Duration) -> AcceptedLoss {
    let map = router.membership.refresh_map(lost.site).await;
    let mut addresses = BTreeSet::new();
    for shard in router.layout.list_shards() {
        let placement = map.get_placement(shard);
        let has_replica = placement.find_rank(lost.index).is_some();
        let peers = placement.list_nodes().filter(|&index| index != lost.index && has_replica);
        addresses.extend(peers.map(|index| router.layout.get_shard_address(NodeId { index, ..lost }, shard)));
    }
    let send_decision = async |address: LoopAddress| {
        let reply = router.network.call(address, Service::LossAcceptance, encode(&lost.index), timeout).await;
        reply.ok().and_then(|payload| decode::<Vec<ShardId>>(&payload).ok()).ok_or(address.node)
    };
    let replies = join_all(addresses.into_iter().map(&send_decision)).await;
    AcceptedLoss {
        shards: replies.iter().flatten().flatten().copied().collect(),
        silent_nodes: replies.into_iter().filter_map(Result::err).collect(),
    }
}
