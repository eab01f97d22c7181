//! How a site divides its capacity between local calls and merges.
//!
//! | Where | Limit | Module |
//! |---|---|---|
//! | Topology leader | The size of a cut, and the pauses of a catch-up on busy disks | this one |
//! | Topology leader | The rate of local calls while merges are behind | `backlog` |
//! | Each shard's leader | Its share of that rate | `admission` |
//! | Each event loop | The local calls that start in one turn | `start_queue` |
//! | Each event loop | The time that steps run without yielding | `time_slice` |
//! | Each event loop | The batches of other sites that are ahead of a local call in the log | `intake` |

pub(crate) mod admission;
mod backlog;
pub(crate) mod intake;
pub(crate) mod start_queue;
pub(crate) mod time_slice;

use std::time::Duration;

use self::admission::{Demand, divide_call_rate};
use self::backlog::Backlog;
use crate::StoreOptions;
use crate::merge::cut::Cut;
use crate::merge::job::JobTotals;

/// The greatest ratio between the limits of two consecutive cuts.
const MAX_CUT_GROWTH: usize = 4;
/// A merge of a backlog is followed by a pause as long as the part of its `log_time` above this.
const NORMAL_LOG_TIME: Duration = Duration::from_millis(100);
/// The least pause if a checkpoint is overdue.
const CHECKPOINT_PAUSE: Duration = Duration::from_millis(500);
/// So a catch-up continues even if local calls alone saturate the disks.
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// Cuts are large while a merge leaves more than this span of one origin's operations. Under sustained overload, `backlog` keeps
/// the span shorter, and a larger cut would add to the lag.
const LARGE_BACKLOG_SPAN: Duration = Duration::from_secs(4);
/// In a shorter backlog, the budgets grow by their normal size for each such span, but only if that spreads long waits over more
/// operations: the time budget stays below its normal size plus [`WORK_PER_WAIT`] times the waits of a merge.
const SPAN_PER_BUDGET: Duration = Duration::from_millis(500);
const WORK_PER_WAIT: u32 = 2;
/// The share of local calls that wait for a lock of a merge is about proportional to the size of its cut. Cuts grow beyond their
/// normal size only while that is at most one in this many calls, or while `admission` delays more calls than that.
const CALLS_PER_BLOCKED_CALL: f64 = 200.0;
/// Applied to the counts of calls with each merge.
const CALL_COUNT_DECAY: f64 = 0.75;
/// Step 0 of a merge fails if it reads this multiple of the write budget, unless the cut cannot shrink.
const READ_LIMIT_FACTOR: usize = 4;

/// The decisions of the topology leader.
pub(crate) struct FlowControl {
    options: StoreOptions,
    cut_bytes: usize,
    /// From 1 to `large_cut_factor`.
    budget_factor: usize,
    /// The factor for which `cut_bytes` is sized.
    sized_factor: usize,
    /// The local calls, each weighted by the `budget_factor` of its time, and the number of them that have waited for a job.
    call_counts: (f64, f64),
    /// The limit and the work time of the previous cut, if it was partial.
    previous_sample: Option<(usize, Duration)>,
    backlog: Backlog,
    pause: Option<Duration>,
    /// The sum of all pauses. The clock of `backlog` omits them, because they must not lower the rate of local calls.
    paused_time: Duration,
}

impl FlowControl {
    pub fn new(options: &StoreOptions) -> Self {
        Self {
            options: options.clone(),
            cut_bytes: options.cut_bytes.0,
            budget_factor: 1,
            sized_factor: 1,
            call_counts: (0.0, 0.0),
            previous_sample: None,
            backlog: Backlog::default(),
            pause: None,
            paused_time: Duration::ZERO,
        }
    }

    /// About the most bytes that one shard contributes to a cut.
    pub fn get_cut_bytes(&self) -> usize {
        self.cut_bytes
    }

    /// The most local transactions per second of each shard. Empty if there is no limit.
    pub fn compute_call_rates(&self, demands: &[Demand]) -> Vec<u32> {
        let call_rate = self.backlog.call_rate.map(|rate| rate.max(self.options.min_call_rate.into()));
        call_rate.map(|rate| divide_call_rate(rate, demands)).unwrap_or_default()
    }

    /// What step 0 of a merge may read on one shard. `None` if the cut has at most one transaction of each origin there.
    pub fn get_read_limit(&self) -> Option<usize> {
        let factor = READ_LIMIT_FACTOR * self.budget_factor;
        (self.cut_bytes > 1).then_some(factor * self.options.merge_write_budget)
    }

    /// Call once for each merge, before its outcome is recorded.
    pub fn record_demands(&mut self, demands: &[Demand]) {
        let (call_count, blocked_count) = &mut self.call_counts;
        let sum = |get_count: fn(&Demand) -> u64| demands.iter().map(get_count).sum::<u64>() as f64;
        *call_count = *call_count * CALL_COUNT_DECAY + sum(|each| each.arrival_count) * self.budget_factor as f64;
        // Small cuts are less efficient, and so lower the rate at which calls are admitted.
        let excess_count = (sum(|each| each.blocked_count) - sum(|each| each.waiting_count)).max(0.0);
        *blocked_count = *blocked_count * CALL_COUNT_DECAY + excess_count;
    }

    fn compute_budget_factor(&self, cut: &Cut, wait_time: Duration) -> usize {
        let get_span = |(origin, mergeable): (_, u64)| mergeable.saturating_sub(cut.limits.get(origin));
        let span = Duration::from_nanos(cut.mergeable.iterate().map(get_span).max().unwrap_or(0));
        let (call_count, blocked_count) = self.call_counts;
        let allowed = if blocked_count < 1.0 { f64::MAX } else { call_count / blocked_count / CALLS_PER_BLOCKED_CALL };
        let max_factor = (allowed as usize).clamp(1, self.options.large_cut_factor);
        let wait_factor = (WORK_PER_WAIT * wait_time).div_duration_f64(self.options.merge_time_budget);
        let factor = 1 + span.div_duration_f64(SPAN_PER_BUDGET).min(wait_factor) as usize;
        if span > LARGE_BACKLOG_SPAN { max_factor } else { factor.min(max_factor) }
    }

    /// The time for which the last merge leaves the disks to local calls.
    pub fn take_pause(&mut self) -> Option<Duration> {
        self.pause.take().inspect(|&pause| self.paused_time += pause)
    }

    /// Cuts are sized by the time that the shards work on them, by what they write, and by what that costs the disks. Round
    /// trips and waits for locks do not count, because a smaller cut would not shorten them.
    pub fn record_merge(&mut self, now: Duration, cut: &Cut, totals: JobTotals) {
        let budget_factor = self.compute_budget_factor(cut, totals.wait_time);
        if budget_factor < self.sized_factor && self.cut_bytes > self.options.cut_bytes.0 {
            // Otherwise the next backlog would start with a large cut, whatever its operations cost by then.
            self.cut_bytes = (self.cut_bytes / self.sized_factor * budget_factor).max(self.options.cut_bytes.0);
        }
        self.sized_factor = self.sized_factor.min(budget_factor);
        // The cut that follows a large one is already planned.
        self.budget_factor = budget_factor.max(self.budget_factor / 2);
        // Leaving a part of what one large merge could finish only adds lag, which then limits all local calls.
        let large_budget = self.options.merge_time_budget * self.options.large_cut_factor as u32;
        let can_finish = totals.work_time < large_budget.mul_f64(cut.included_share);
        let cut_factor = if can_finish { self.options.large_cut_factor } else { budget_factor };
        let time_budget = self.options.merge_time_budget * cut_factor as u32;
        // One stall of one shard says nothing about the next merge, so the faster of two counts.
        let sample = cut.is_partial().then_some((cut.byte_limit, totals.work_time));
        let scale_time =
            |(byte_limit, time): (usize, Duration)| time.mul_f64(cut.byte_limit as f64 / byte_limit.max(1) as f64);
        let previous_time = std::mem::replace(&mut self.previous_sample, sample).map(scale_time);
        let work_time = previous_time.map_or(totals.work_time, |time| time.min(totals.work_time));
        let time_factor = match totals.is_checkpoint_overdue {
            true => 0.0,
            false => time_budget.div_duration_f64(work_time.max(totals.log_time)),
        };
        let write_factor = (cut_factor * self.options.merge_write_budget) as f64 / totals.written_bytes as f64;
        // A cut below the limit does not show that a larger one would be merged in time.
        let (minimum, maximum) = (self.options.cut_bytes.0, budget_factor * self.options.cut_bytes.1);
        if cut.is_partial() || time_factor.min(write_factor) < 1.0 || (1..minimum).contains(&cut.byte_limit) {
            // In a backlog, `self.cut_bytes` is the limit of the cut between `cut` and the one that is sized here.
            let max_limit = MAX_CUT_GROWTH * self.cut_bytes.max(cut.byte_limit);
            let scale_limit = |factor: f64| ((cut.byte_limit as f64 * factor) as usize).min(max_limit);
            let time_limit = scale_limit(time_factor.max(0.5)).clamp(minimum, maximum);
            (self.cut_bytes, self.sized_factor) = (time_limit.min(scale_limit(write_factor)).max(1), budget_factor);
        }
        let min_pause = if totals.is_checkpoint_overdue { CHECKPOINT_PAUSE } else { Duration::ZERO };
        let pause = totals.log_time.saturating_sub(NORMAL_LOG_TIME * cut_factor as u32).clamp(min_pause, MAX_PAUSE);
        self.pause = (cut.is_partial() && !pause.is_zero()).then_some(pause);
        self.backlog.record_merge(now - self.paused_time, cut, totals);
    }

    /// The records that `cut` changes may have been too large.
    pub fn record_failed_merge(&mut self, cut: &Cut) {
        self.cut_bytes = (cut.byte_limit / 2).max(1);
        self.forget_backlog();
    }

    /// Operations that wait for a shard without a leader limit no call.
    pub fn forget_backlog(&mut self) {
        self.backlog = Backlog::default();
    }
}

#[cfg(test)]
mod tests {
    use pandofs_transport::SiteId;

    use super::*;
    use crate::VersionVector;
    use crate::merge::cut::compute_included_share;

    /// The limit in KiB after many merges of `get_cut_kib(limit)`, if a KiB takes 1 ms.
    fn settle_cut_kib(flow_control: &mut FlowControl, get_cut_kib: impl Fn(usize) -> usize) -> usize {
        let create_vector = |kib: usize| VersionVector::from_iter([(SiteId(1), kib as u64)]);
        for second in 0..20 {
            let byte_limit = flow_control.get_cut_bytes();
            let mergeable_kib = get_cut_kib(byte_limit >> 10);
            let (cut_kib, mergeable) = (mergeable_kib.min(byte_limit >> 10), create_vector(mergeable_kib));
            let cut = Cut { limits: create_vector(cut_kib), mergeable, byte_limit, ..Cut::default() };
            let totals = JobTotals { work_time: Duration::from_millis(cut_kib as u64), ..JobTotals::default() };
            flow_control.record_merge(Duration::from_secs(second), &cut, totals);
        }
        flow_control.get_cut_bytes() >> 10
    }

    #[test]
    fn only_a_backlog_changes_the_size_of_cuts() {
        let options = StoreOptions {
            merge_time_budget: Duration::from_millis(100),
            cut_bytes: (32 << 10, 2 << 20),
            ..StoreOptions::default()
        };
        let flow_control = &mut FlowControl::new(&options);
        assert_eq!(settle_cut_kib(flow_control, |_| 1), options.cut_bytes.0 >> 10);
        assert_eq!(settle_cut_kib(flow_control, |limit| 2 * limit), 100);
        assert_eq!(settle_cut_kib(flow_control, |_| 1), 100);
    }

    #[test]
    fn cuts_are_large_in_a_long_backlog_unless_local_calls_wait_for_them() {
        let long_backlogs = [(60_000, 0, 0, 1000), (60_000, 0, 10, 250), (60_000, 0, 2, 500)];
        let short_backlogs = [(3000, 0, 0, 250), (3000, 300, 0, 750), (700, 300, 0, 500), (300, 300, 0, 250)];
        for (span_milliseconds, wait_milliseconds, blocked_per_factor, expected_kib) in
            long_backlogs.into_iter().chain(short_backlogs)
        {
            let mut flow_control = FlowControl::new(&StoreOptions::default());
            let mergeable = VersionVector::from_iter([(SiteId(1), span_milliseconds * 1_000_000)]);
            for second in 0..20 {
                let byte_limit = flow_control.get_cut_bytes();
                let cut = Cut { mergeable: mergeable.clone(), byte_limit, ..Cut::default() };
                let work_time = Duration::from_millis(byte_limit as u64 >> 10);
                let blocked_count = blocked_per_factor * flow_control.budget_factor as u64;
                flow_control.record_demands(&[Demand { arrival_count: 1000, blocked_count, ..Demand::default() }]);
                flow_control.record_merge(
                    Duration::from_secs(second),
                    &cut,
                    JobTotals {
                        work_time,
                        wait_time: Duration::from_millis(wait_milliseconds),
                        ..JobTotals::default()
                    },
                );
            }
            assert_eq!(flow_control.get_cut_bytes() >> 10, expected_kib);
            flow_control.forget_backlog();
            assert_eq!(settle_cut_kib(&mut flow_control, |_| 1), 250, "the limit after the backlog");
        }
    }

    #[test]
    fn site_that_can_keep_up_merges_whole_cuts_although_they_exceed_the_time_budget() {
        // A KiB arrives in each millisecond, and a merge works for 200 ms plus half a millisecond for each KiB.
        let create_vector = |milliseconds: u64| VersionVector::from_iter([(SiteId(1), milliseconds * 1_000_000)]);
        let (mut flow_control, mut now, mut merged) = (FlowControl::new(&StoreOptions::default()), 100, 0);
        for merge_index in 0..50 {
            let byte_limit = flow_control.get_cut_bytes();
            let through = now.min(merged + (byte_limit as u64 >> 10));
            assert!(merge_index < 10 || through == now, "merge {merge_index} leaves {} ms", now - through);
            let [after, limits, mergeable] = [merged, through, now].map(create_vector);
            let included_share = compute_included_share(&after, &limits, &mergeable);
            let cut = Cut { through: limits.clone(), limits, mergeable, byte_limit, included_share, ..Cut::default() };
            let work_time = Duration::from_millis(200 + (through - merged) / 2);
            (now, merged) = (now + work_time.as_millis() as u64, through);
            flow_control.record_merge(
                Duration::from_millis(now),
                &cut,
                JobTotals { work_time, ..JobTotals::default() },
            );
        }
    }

    #[test]
    fn cuts_shrink_only_after_two_slow_merges() {
        let mut flow_control = FlowControl::new(&StoreOptions::default());
        assert_eq!(settle_cut_kib(&mut flow_control, |limit| 2 * limit), 250);
        for expected_kib in [250, 125] {
            let mergeable = VersionVector::from_iter([(SiteId(1), 1)]);
            let cut = Cut { mergeable, byte_limit: 250 << 10, ..Cut::default() };
            let totals = JobTotals { work_time: Duration::from_secs(1), ..JobTotals::default() };
            flow_control.record_merge(Duration::from_secs(20), &cut, totals);
            assert_eq!(flow_control.get_cut_bytes() >> 10, expected_kib);
        }
    }

    #[test]
    fn failed_merge_halves_the_next_cut() {
        let mut flow_control = FlowControl::new(&StoreOptions::default());
        flow_control.record_failed_merge(&Cut { byte_limit: 1 << 20, ..Cut::default() });
        assert_eq!(flow_control.get_cut_bytes(), 1 << 19);
    }
}
