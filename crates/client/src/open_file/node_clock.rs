//! Translates the lease of a lock into the wall time of a node, so that the node can refuse a change that arrives after it.

use std::time::Duration;

use pandofs_protocol::{LOCK_LEASE, Validity};

use super::state::TRUSTED_LEASE;

/// How far a node may be behind the estimate of its clock.
const MAX_CLOCK_ERROR: Duration = Duration::from_millis(1500);
/// How long after the trusted part of a lease a node may start a change. The rest of the lease is left for its commit.
const MAX_DELAY: Duration = Duration::from_secs(3);

const _: () =
    assert!(TRUSTED_LEASE.as_millis() + MAX_DELAY.as_millis() + MAX_CLOCK_ERROR.as_millis() < LOCK_LEASE.as_millis());

/// Only a refusal corrects it. If other replies did, they would hide a stop of this host's clock.
#[derive(Clone, Copy)]
pub(super) struct NodeClock {
    /// The wall time of the nodes at the monotonic time zero.
    origin: Duration,
}

impl NodeClock {
    /// `node_time` is in nanoseconds since the Unix epoch, at the monotonic time `now`.
    pub fn new(node_time: u64, now: Duration) -> Self {
        Self { origin: Duration::from_nanos(node_time).saturating_sub(now) }
    }

    /// `now` and `lease_end` are monotonic times.
    pub fn create_validity(self, now: Duration, lease_end: Duration) -> Validity {
        let to_node_time = |time| u64::try_from(self.origin.saturating_add(time).as_nanos()).unwrap_or(u64::MAX);
        let start = to_node_time(now).saturating_sub(MAX_CLOCK_ERROR.as_nanos() as u64);
        Validity { start, end: to_node_time(lease_end.saturating_add(MAX_DELAY)) }
    }
}
