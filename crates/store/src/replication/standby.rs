//! Keeps connections between all replicas of a shard at different sites.
//!
//! A connection to another site takes three round trips to open. A stream would pay them after each change of a leader at
//! either end, and every merge at the receiver would wait.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use super::Replication;

/// Spreads the handshakes, which can congest a slow link.
const CONNECTION_INTERVAL: Duration = Duration::from_millis(500);
/// Far below the time after which an unused connection is closed.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);

impl Replication {
    pub(crate) async fn maintain_standby_connections(self: Rc<Self>) {
        let router = &self.shards.router;
        loop {
            let mut destinations = BTreeSet::new();
            for shard in self.shards.consensus.get_status().groups.into_iter().map(|group| group.shard) {
                let nodes = self.shards.list_peer_sites().flat_map(|peer| router.list_replicas(peer, shard));
                destinations.extend(nodes.map(|node| router.layout.get_shard_address(node, shard)));
            }
            for destination in destinations {
                router.runtime.sleep(CONNECTION_INTERVAL).await;
                router.network.prepare_connection(destination);
            }
            router.runtime.sleep(REFRESH_INTERVAL).await;
        }
    }
}
