//! Translates the lease of a lock into the wall time of a node, so that the node can refuse a change that arrives after it.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use pandofs_protocol::{LOCK_LEASE, Validity};
use pandofs_transport::NodeId;

use super::state::TRUSTED_LEASE;

/// How far a node may be behind the estimate of its clock.
const MAX_CLOCK_ERROR: Duration = Duration::from_millis(1500);
/// How long after the trusted part of a lease a node may start a change. The rest of the lease is left for its commit.
const MAX_DELAY: Duration = Duration::from_secs(3);

const _: () =
    assert!(TRUSTED_LEASE.as_millis() + MAX_DELAY.as_millis() + MAX_CLOCK_ERROR.as_millis() < LOCK_LEASE.as_millis());

/// The estimated wall time of each node at the monotonic time zero.
///
/// Only a refusal corrects it. If other replies did, they would hide a stop of this host's clock.
#[derive(Clone)]
pub(super) struct NodeClocks {
    /// That of this host, which stands for each node that has refused no call.
    host_origin: Duration,
    node_origins: BTreeMap<NodeId, Duration>,
}

/// `wall_time` is in nanoseconds since the Unix epoch, at the monotonic time `now`.
fn compute_origin(wall_time: u64, now: Duration) -> Duration {
    Duration::from_nanos(wall_time).saturating_sub(now)
}

impl NodeClocks {
    pub fn new(wall_time: u64, now: Duration) -> Self {
        Self { host_origin: compute_origin(wall_time, now), node_origins: BTreeMap::new() }
    }

    fn get_origin(&self, node: NodeId) -> Duration {
        self.node_origins.get(&node).copied().unwrap_or(self.host_origin)
    }

    /// The last attempt under `lease` was refused at `node_time`. Returns `false` if another call has already corrected that estimate.
    pub fn correct_estimate(&mut self, lease: &CallLease, node_time: u64, now: Duration) -> bool {
        let node = lease.last_node.get().filter(|&node| self.get_origin(node) == lease.clocks.get_origin(node));
        self.node_origins.extend(node.map(|node| (node, compute_origin(node_time, now))));
        node.is_some()
    }
}

/// The lease of the locks that guard a call.
pub(crate) struct CallLease {
    /// A copy, because a later correction voids `end`.
    clocks: NodeClocks,
    /// A monotonic time.
    pub(super) end: Cell<Duration>,
    last_node: Cell<Option<NodeId>>,
}

impl CallLease {
    pub(super) fn new(clocks: NodeClocks, end: Duration) -> Self {
        Self { clocks, end: Cell::new(end), last_node: Cell::new(None) }
    }

    /// Returns the validity of an attempt that is sent to `node` at the monotonic time `now`.
    pub fn start_attempt(&self, node: NodeId, now: Duration) -> Validity {
        self.last_node.set(Some(node));
        let origin = self.clocks.get_origin(node);
        let to_node_time = |time| u64::try_from(origin.saturating_add(time).as_nanos()).unwrap_or(u64::MAX);
        let start = to_node_time(now).saturating_sub(MAX_CLOCK_ERROR.as_nanos() as u64);
        Validity { start, end: to_node_time(self.end.get().saturating_add(MAX_DELAY)) }
    }
}
