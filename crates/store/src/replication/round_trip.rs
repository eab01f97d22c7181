//! Timeouts between sites follow the measured round trip, which full queues can stretch to many seconds.
//!
//! A timeout makes the router try another replica, so one that is shorter than the round trip never finds the leader. A
//! fixed long one would instead delay replication after each partition. The round trip is measured after a failed call,
//! and for as long as it is long, so that a recovered link does not wait for the extended timeout of a lost call.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select};
use pandofs_runtime::codec::encode;
use pandofs_transport::{Envelope, REPLICA_COUNT, Service, ShardId, SiteId};
use tokio::sync::Notify;

use super::Replication;
use crate::StoreError;

const MAX_ROUND_TRIP: Duration = Duration::from_secs(20);
const LONG_ROUND_TRIP: Duration = Duration::from_secs(2);
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct RoundTrip {
    duration: Cell<Duration>,
    /// When the measurement of `duration` started.
    measured_at: Cell<Duration>,
    /// The greatest `duration` since `recovered` was last notified.
    peak: Cell<Duration>,
    recovered: Notify,
    is_measuring: Cell<bool>,
}

impl RoundTrip {
    /// Ignores a reply that a later request has overtaken.
    fn record_reply(&self, start: Duration, end: Duration) {
        if start < self.measured_at.get() {
            return;
        }
        let (duration, peak) = (end - start, self.peak.get());
        let has_recovered = peak > LONG_ROUND_TRIP && duration < peak / 4;
        self.duration.set(duration);
        self.measured_at.set(start);
        self.peak.set(if has_recovered { duration } else { peak.max(duration) });
        if has_recovered {
            self.recovered.notify_waiters();
        }
    }
}

impl Replication {
    pub(crate) fn extend_timeout(&self, peer: SiteId, timeout: Duration) -> Duration {
        timeout.max(2 * self.round_trips[peer.to_index()].duration.get())
    }

    /// Runs `calls`, but aborts them if a long round trip to `peer` becomes much shorter.
    pub(crate) async fn abort_on_recovery(
        &self,
        peer: SiteId,
        calls: impl Future<Output = Result<(), StoreError>>,
    ) -> Result<(), StoreError> {
        match select(pin!(calls), pin!(self.round_trips[peer.to_index()].recovered.notified())).await {
            Either::Left((result, _)) => result,
            Either::Right(_) => Err(StoreError::Aborted),
        }
    }

    /// Has no effect within [`MEASUREMENT_INTERVAL`] of the start of a measurement.
    pub(crate) fn measure_round_trip(self: &Rc<Self>, peer: SiteId) {
        if self.round_trips[peer.to_index()].is_measuring.replace(true) {
            return;
        }
        let this = self.clone();
        self.shards.router.runtime.spawn(this.clone().sample_round_trip(peer));
        self.shards.router.runtime.spawn(async move {
            this.shards.router.runtime.sleep(MEASUREMENT_INTERVAL).await;
            this.round_trips[peer.to_index()].is_measuring.set(false);
            this.follow_long_round_trip(peer);
        });
    }

    fn follow_long_round_trip(self: &Rc<Self>, peer: SiteId) {
        if self.round_trips[peer.to_index()].duration.get() > LONG_ROUND_TRIP {
            self.measure_round_trip(peer);
        }
    }

    async fn sample_round_trip(self: Rc<Self>, peer: SiteId) {
        let (router, runtime, shard) = (&self.shards.router, &self.shards.router.runtime, ShardId::TOPOLOGY);
        let node = router.list_replicas(peer, shard)[runtime.generate_random() as usize % REPLICA_COUNT];
        let (start, payload) = (runtime.get_monotonic_time(), encode(&Envelope::new(shard, 0, ())));
        if router.network.call(node.into(), Service::Leadership, payload, MAX_ROUND_TRIP).await.is_ok() {
            self.round_trips[peer.to_index()].record_reply(start, runtime.get_monotonic_time());
            self.follow_long_round_trip(peer);
        }
    }
}
