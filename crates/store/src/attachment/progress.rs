//! How far a shard's leader has fetched the attachments of one origin.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use pandofs_transport::SiteId;
use tokio::sync::Notify;

use super::fetcher::SIZE_CLASSES;
use super::gaps::{Gaps, list_positions};
use super::queue::Queue;
use crate::merge::poll::Directive;

/// A fetch that has found no space counts for this long.
const OUT_OF_SPACE_TIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct AttachmentProgress {
    /// The site holds or has skipped the attachments of this shard's log up to here.
    pub complete: Cell<u64>,
    pub(super) gaps: RefCell<Gaps>,
    /// One for each size class.
    pub(super) queues: [Rc<RefCell<Queue>>; SIZE_CLASSES.len()],
    /// The site has merged the log up to here, as of the last poll.
    pub(super) merged: Cell<u64>,
    /// It had merged the log up to here one retention time ago, and no waiting `sync` started earlier.
    pub(super) aged: Cell<u64>,
    /// Operations up to here have displaced data that was skipped for that reason.
    pub(super) skipped: Cell<u64>,
    /// When a fetch last found the site's disks full.
    pub(super) out_of_space_at: Cell<Option<Duration>>,
    pub(super) scan_unblocked: Notify,
    merge_committed: Notify,
    /// When the log reached each of its recent positions.
    arrivals: RefCell<VecDeque<(Duration, u64)>>,
}

impl AttachmentProgress {
    /// Takes the site's positions from a poll.
    pub fn follow_site(&self, directive: &Directive, origin: SiteId, now: Duration) {
        let (merged, complete) = (directive.merged.get(origin), directive.complete.get(origin));
        self.raise_complete(complete);
        self.gaps.borrow_mut().follow_site(complete, directive.barriers.get(origin));
        self.gaps.borrow_mut().follow_syncs(complete, list_positions(&directive.awaited, origin), now);
        self.gaps.borrow_mut().relayed_barriers = list_positions(&directive.relayed_barriers, origin).collect();
        if directive.aged.get(origin) > self.aged.get() {
            self.aged.set(directive.aged.get(origin));
            self.scan_unblocked.notify_one();
        }
        if merged > self.merged.get() {
            // An earlier leader can have skipped anything that was merged.
            if self.merged.replace(merged) == 0 {
                self.skipped.set(merged);
            }
            self.scan_unblocked.notify_one();
            self.merge_committed.notify_waiters();
        }
    }

    pub(super) async fn wait_for_merge(&self, timestamp: u64) {
        while self.merged.get() < timestamp {
            self.merge_committed.notified().await;
        }
    }

    pub(super) fn is_out_of_space(&self, now: Duration) -> bool {
        self.out_of_space_at.get().is_some_and(|time| now < time + OUT_OF_SPACE_TIME)
    }

    pub(super) fn raise_complete(&self, timestamp: u64) {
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
