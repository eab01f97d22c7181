//! How far a shard's leader has fetched the attachments of one origin.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use pandofs_data_sync::{FetchDirective, FetchReport, MAX_URGENT_SUCCESSION_BYTES, OpenSuccessor};
use pandofs_transport::SiteId;
use tokio::sync::Notify;

use super::fetcher::SIZE_CLASSES;
use super::queue::Queue;
use crate::merge::poll::Directive;

/// A fetch that has found no space counts for this long.
const OUT_OF_SPACE_TIME: Duration = Duration::from_secs(2);
/// A report is reused for this long for each entry of the ledgers, which bounds its share of the event loop.
const REUSE_TIME_PER_ENTRY: Duration = Duration::from_micros(10);

#[derive(Default)]
pub(crate) struct AttachmentProgress {
    /// The site holds or has skipped the attachments of this shard's log up to here.
    pub complete: Cell<u64>,
    /// That of the last poll.
    pub(super) directive: RefCell<FetchDirective>,
    pub(super) open_successors: RefCell<Vec<OpenSuccessor>>,
    /// One for each size class.
    pub(super) queues: [Rc<RefCell<Queue>>; SIZE_CLASSES.len()],
    /// The site has merged the log up to here, as of the last poll.
    pub(super) merged: Cell<u64>,
    /// The timestamp at which this leader last skipped a version.
    pub(super) skipped_at: Cell<u64>,
    /// When a fetch last found the site's disks full.
    pub(super) out_of_space_at: Cell<Option<Duration>>,
    pub(super) scan_unblocked: Notify,
    pub(super) report_created: Notify,
    /// The last report, and when it expires.
    report: RefCell<(FetchReport, Duration)>,
    merge_committed: Notify,
    /// When the log reached each of its recent positions.
    arrivals: RefCell<VecDeque<(Duration, u64)>>,
}

impl AttachmentProgress {
    /// Takes the site's positions from a poll.
    pub fn follow_site(&self, directive: &Directive, origin: SiteId) {
        self.raise_complete(directive.complete.get(origin));
        self.directive.replace(directive.fetches.get(&origin).cloned().unwrap_or_default());
        if directive.merged.get(origin) > self.merged.get() {
            self.merged.set(directive.merged.get(origin));
            self.scan_unblocked.notify_one();
            self.merge_committed.notify_waiters();
        }
    }

    pub fn get_report(&self, now: Duration) -> FetchReport {
        let ((report, expires_at), directive) = (&mut *self.report.borrow_mut(), &*self.directive.borrow());
        if now < *expires_at {
            return report.clone();
        }
        let is_out_of_space = self.out_of_space_at.get().is_some_and(|time| now < time + OUT_OF_SPACE_TIME);
        *expires_at = now;
        let [first, others @ ..] = self.queues.each_ref().map(|queue| {
            let mut queue = queue.borrow_mut();
            queue.ledger.record_open_successors(&self.open_successors.borrow());
            queue.ledger.follow_directive(directive);
            queue.lacks_ended_version = queue.ledger.lacks_ended_version(directive);
            *expires_at += REUSE_TIME_PER_ENTRY * queue.ledger.get_entry_count() as u32;
            let report =
                queue.ledger.create_report(directive, is_out_of_space, |point| queue.find_missing_versions(point));
            queue.lacks_temporary_files =
                report.points.iter().any(|each| each.succession_bytes > MAX_URGENT_SUCCESSION_BYTES);
            report
        });
        *report = FetchReport { skipped_at: self.skipped_at.get(), ..others.iter().fold(first, FetchReport::combine) };
        self.report_created.notify_one();
        report.clone()
    }

    pub(super) async fn wait_for_merge(&self, timestamp: u64) {
        while self.merged.get() < timestamp {
            self.merge_committed.notified().await;
        }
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
