//! Timeouts between sites follow the measured round trip, which full queues can stretch to many seconds.
//!
//! A timeout makes the router try another replica, so one that is shorter than the round trip never finds the leader. A
//! fixed long one would instead delay replication after each partition. The round trip is measured after a failed call.

use std::cell::Cell;
use std::time::Duration;

use pandofs_runtime::codec::encode;
use pandofs_transport::{Envelope, REPLICA_COUNT, Service, ShardId, SiteId};

use crate::Store;

const MAX_ROUND_TRIP: Duration = Duration::from_secs(20);
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct RoundTrip {
    /// Zero if the last measurement got no reply.
    duration: Cell<Duration>,
    is_measuring: Cell<bool>,
}

impl Store {
    pub(crate) fn extend_timeout(&self, peer: SiteId, timeout: Duration) -> Duration {
        timeout.max(2 * self.round_trips[peer.to_index()].duration.get())
    }

    /// Has no effect while a measurement is running.
    pub(crate) fn measure_round_trip(&self, peer: SiteId) {
        if self.round_trips[peer.to_index()].is_measuring.replace(true) {
            return;
        }
        let store = self.get_handle();
        self.router.runtime.spawn(async move {
            let (router, shard) = (&store.router, ShardId::TOPOLOGY);
            let (runtime, round_trip) = (&router.runtime, &store.round_trips[peer.to_index()]);
            let node = router.list_replicas(peer, shard)[runtime.generate_random() as usize % REPLICA_COUNT];
            let (start, payload) = (runtime.get_monotonic_time(), encode(&Envelope { shard, timestamp: 0, body: () }));
            let reply = router.network.call(node.into(), Service::Leadership, payload, MAX_ROUND_TRIP).await;
            round_trip.duration.set(reply.map_or(Duration::ZERO, |_| runtime.get_monotonic_time() - start));
            runtime.sleep(MEASUREMENT_INTERVAL).await;
            round_trip.is_measuring.set(false);
        });
    }
}
