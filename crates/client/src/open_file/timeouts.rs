//! The timeouts of open files. The lease terms are in [`pandofs_protocol::timing`].

use std::time::Duration;

/// They decide how long calls wait, and never which commits succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClientTimeouts {
    /// An edit is committed after this time at the latest, if the site is available.
    pub commit_delay: Duration,
    /// A file is stalled if its upload or its commit takes longer.
    pub stall: Duration,
    /// A call fails if the queue for a delegation has not advanced for this long. The default exceeds each lease.
    pub queue: Duration,
    /// A recall waits this long for the calls for which the recalled level was acquired.
    pub grant_use: Duration,
    /// A delegation is returned this long after the last writable handle of its file has gone.
    pub idle_return: Duration,
    /// The leader is told of a file that was opened from the cache if it stays open for this long.
    pub watch_delay: Duration,
    /// A commit waits until this long after a truncation to zero for the first write, so that a rewrite is atomic.
    pub first_write: Duration,
    /// The same if another process asks for the commit.
    pub first_write_of_other_process: Duration,
    /// A call waits this long for the dropping of pages that only spares an outdated handle an error or a conflict copy.
    pub page_drop: Duration,
    /// The pause before a failed call is repeated in the background.
    pub retry_delay: Duration,
}

impl Default for ClientTimeouts {
    fn default() -> Self {
        Self {
            commit_delay: Duration::from_secs(5),
            stall: Duration::from_secs(2),
            queue: Duration::from_secs(30),
            grant_use: Duration::from_millis(50),
            idle_return: Duration::from_secs(1),
            watch_delay: Duration::from_millis(10),
            first_write: Duration::from_millis(500),
            first_write_of_other_process: Duration::from_millis(20),
            page_drop: Duration::from_secs(1),
            retry_delay: Duration::from_millis(300),
        }
    }
}

impl ClientTimeouts {
    /// Replaces each timeout by the result of `scale`.
    pub fn scale_each(self, mut scale: impl FnMut(Duration) -> Duration) -> Self {
        Self {
            commit_delay: scale(self.commit_delay),
            stall: scale(self.stall),
            queue: scale(self.queue),
            grant_use: scale(self.grant_use),
            idle_return: scale(self.idle_return),
            watch_delay: scale(self.watch_delay),
            first_write: scale(self.first_write),
            first_write_of_other_process: scale(self.first_write_of_other_process),
            page_drop: scale(self.page_drop),
            retry_delay: scale(self.retry_delay),
        }
    }
}
