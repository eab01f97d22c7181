//! How far a shard's leader has fetched the attachments of one origin.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::time::Duration;

#[derive(Default)]
pub(crate) struct AttachmentProgress {
    /// The site holds the attachments of this shard's log up to here.
    pub complete: Cell<u64>,
    /// When the log reached each of its recent positions.
    arrivals: RefCell<VecDeque<(Duration, u64)>>,
}

impl AttachmentProgress {
    pub fn raise_complete(&self, timestamp: u64) {
        self.complete.set(self.complete.get().max(timestamp));
    }

    /// The position up to which the log, which has reached `available`, has its attachments or is older than `delay`.
    pub fn find_mergeable(&self, available: u64, now: Duration, delay: Duration) -> u64 {
        let mut arrivals = self.arrivals.borrow_mut();
        if arrivals.back().is_none_or(|&(_, position)| position < available) {
            arrivals.push_back((now, available));
        }
        let overdue_count = arrivals.partition_point(|&(time, _)| time + delay <= now);
        arrivals.drain(..overdue_count.saturating_sub(1));
        let overdue = if overdue_count > 0 { arrivals[0].1 } else { 0 };
        overdue.max(self.complete.get()).min(available)
    }
}
