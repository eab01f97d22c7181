//! Whether a shard is read often enough to be worth the polls of a lease.

use std::time::Duration;

use pandofs_types::POLL_TIME;

/// A lease is kept for a second, so this bounds the polls to about two for each read.
pub(crate) const BUSY_READ_COUNT: u32 = 8;

/// When a caching client holds the lease of a shard. Without the lease, its reads go to the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeasePolicy {
    /// While it reads the shard more often than it would poll it. A site can serve thousands of such clients.
    WhenBusy,
    /// After any read. That saves the round trips of the first reads after a pause, but one read can cost 19 polls. Use it
    /// only for a few clients. See `journal/cache-coherence.md`.
    Always,
}

/// A leaky bucket that each read fills by one, and that drains at the rate of polls.
#[derive(Default)]
pub(super) struct Demand {
    empty_time: Duration,
}

impl Demand {
    /// Returns whether the shard is busy.
    pub fn record_reads(&mut self, read_count: u32, now: Duration) -> bool {
        let level = self.empty_time.saturating_sub(now) + POLL_TIME * read_count;
        self.empty_time = now + level.min(POLL_TIME * 2 * BUSY_READ_COUNT);
        level >= POLL_TIME * BUSY_READ_COUNT
    }
}
