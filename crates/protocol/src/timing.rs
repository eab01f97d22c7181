//! The lease terms, on which clients and nodes must agree, and the timeouts of a leader, which can have any value.

use std::time::Duration;

pub use pandofs_types::{LEASE_TIME, POLL_TIME};

/// A leader answers a [`FilePoll`](crate::FilePoll) after this time at the latest.
pub const FILE_POLL_TIME: Duration = Duration::from_secs(2);
/// A waiting writer evicts a holder that has been silent for this long.
pub const WRITE_LEASE: Duration = Duration::from_secs(10);
/// The same for a holder that can have mappings, or locks of its own granting.
pub const MAP_LEASE: Duration = Duration::from_secs(15);
/// A running watcher fences its handles if its kernel has not adopted a change after this time.
pub const REFRESH_TIMEOUT: Duration = Duration::from_secs(8);
/// A holder that has not renewed its lease for this long loses all its locks to the first request that conflicts.
pub const LOCK_LEASE: Duration = Duration::from_secs(15);
pub const LOCK_RENEWAL_INTERVAL: Duration = Duration::from_secs(3);
/// How long a [set of handle leases](crate::HandleRenewal) outlasts the last call of its holder.
pub const HANDLE_LEASE_TIME: Duration = Duration::from_secs(120);
pub const HANDLE_RENEWAL_INTERVAL: Duration = Duration::from_secs(2);

const _: () = {
    // Each lease survives three lost renewals.
    assert!(4 * POLL_TIME.as_millis() <= LEASE_TIME.as_millis());
    assert!(4 * FILE_POLL_TIME.as_millis() <= WRITE_LEASE.as_millis());
    assert!(4 * LOCK_RENEWAL_INTERVAL.as_millis() <= LOCK_LEASE.as_millis());
    assert!(4 * HANDLE_RENEWAL_INTERVAL.as_millis() <= HANDLE_LEASE_TIME.as_millis());
    // A leader waits for a running watcher for the time of a lease.
    assert!(REFRESH_TIMEOUT.as_millis() < WRITE_LEASE.as_millis());
    // A lock lasts equally long whether its client or the leader has granted it.
    assert!(LOCK_LEASE.as_millis() <= MAP_LEASE.as_millis());
    assert!(WRITE_LEASE.as_millis() <= MAP_LEASE.as_millis());
    // The record of a deleted file outlasts its delegation and its locks.
    assert!(MAP_LEASE.as_millis() < HANDLE_LEASE_TIME.as_millis());
};

/// They decide how long calls wait, and never which commits succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeaderTimeouts {
    /// A queued call is answered after this time, and its client repeats it. The default is below the timeout of an attempt.
    pub queue_poll: Duration,
    /// A waiter loses its position if it has not repeated its call this long after the answer.
    pub queue_grace: Duration,
    /// An idle holder is evicted if it stays silent for this long after a recall that it has not acknowledged.
    pub idle_eviction: Duration,
    /// A `stat` waits this long in one call for a holder to commit its mappings. It is then answered like a queued call.
    pub flush: Duration,
    /// A watcher that has a recall counts as stopped after this much silence. A change also waits this long before its proposal.
    pub watcher: Duration,
    /// The watches of a holder end after this much silence.
    pub session: Duration,
    /// The delegations of a holder are deleted after this much silence, even if nobody waits for them.
    pub abandoned_delegation: Duration,
}

impl Default for LeaderTimeouts {
    fn default() -> Self {
        Self {
            queue_poll: Duration::from_millis(600),
            queue_grace: Duration::from_millis(500),
            idle_eviction: Duration::from_millis(250),
            flush: Duration::from_secs(5),
            watcher: Duration::from_millis(250),
            session: Duration::from_secs(60),
            abandoned_delegation: Duration::from_secs(3600),
        }
    }
}

impl LeaderTimeouts {
    /// For how long a waiter keeps its position after the leader has last examined its call.
    pub fn get_waiter_lifetime(&self) -> Duration {
        self.queue_poll + self.queue_grace
    }

    /// Replaces each timeout by the result of `scale`.
    pub fn scale_each(self, mut scale: impl FnMut(Duration) -> Duration) -> Self {
        Self {
            queue_poll: scale(self.queue_poll),
            queue_grace: scale(self.queue_grace),
            idle_eviction: scale(self.idle_eviction),
            flush: scale(self.flush),
            watcher: scale(self.watcher),
            session: scale(self.session),
            abandoned_delegation: scale(self.abandoned_delegation),
        }
    }
}
