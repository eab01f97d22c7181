//! How many local calls a site admits while its merges are behind.
//!
//! Such a site admits calls at a multiple of the rate at which it merges those of its busiest peer. The multiple falls
//! below 1 as the backlog ages, so overloaded sites together write less than each can merge. A site with a light load
//! stays below the limit, whatever its backlog. Only a backlog that the size of the cut holds back counts: operations
//! that wait for another site or for a shard without a leader limit nothing.
//!
//! The site that writes most has least to merge, and loses its backlog first. Without a limit, it would then keep its peers
//! behind for ever. So while its merges remain busy, it admits one peer's share of what it could merge.
//! That estimate is too low if merges have a high fixed cost, and all sites would then hold each other at their limits. So once
//! merges have kept up for some time, a site admits at least a little more than its peers write on average.

use std::collections::VecDeque;
use std::time::Duration;

use crate::VersionVector;
use crate::merge::cut::Cut;
use crate::merge::job::JobTotals;

/// A backlog limits calls from this age on.
const MIN_AGE: Duration = Duration::from_millis(500);
/// The multiple is 1 at this age, which is therefore the lag that sustained overload adds.
const TARGET_AGE: Duration = Duration::from_secs(1);
/// The multiple falls linearly, and reaches [`MIN_MULTIPLE`] at this age. A steeper slope would oscillate.
const MAX_AGE: Duration = Duration::from_secs(4);
const MIN_MULTIPLE: f64 = 0.5;
/// Without a backlog, the limit ends once merges work for less than this share of the time.
const MIN_UTILIZATION: f64 = 0.5;
/// The rest of the time goes to the waits of merges.
const MAX_UTILIZATION: f64 = 0.85;
/// After this long without a backlog, the limit is at least [`PROBING_MULTIPLE`] of the mean rate of the peers.
const PROBING_DELAY: Duration = Duration::from_secs(8);
const PROBING_MULTIPLE: f64 = 1.05;

struct Merge {
    ended_at: Duration,
    mergeable: VersionVector,
    totals: JobTotals,
}

#[derive(Default)]
pub(super) struct Backlog {
    /// The latest merges since a backlog arose. Only the first is older than [`MAX_AGE`].
    merges: VecDeque<Merge>,
    /// The end of the last merge that left a backlog.
    last_backlog_time: Duration,
    /// The most local calls per second, over all shards.
    pub call_rate: Option<f64>,
}

impl Backlog {
    pub fn record_merge(&mut self, now: Duration, cut: &Cut, totals: JobTotals) {
        self.merges.push_back(Merge { ended_at: now, mergeable: cut.mergeable.clone(), totals });
        // An origin whose cut is below its limit waits for a dependency.
        let is_waiting = |(origin, timestamp)| {
            timestamp > cut.through.get(origin) && cut.through.get(origin) == cut.limits.get(origin)
        };
        let oldest = self.merges.iter().find(|merge| merge.mergeable.iterate().any(is_waiting));
        let age = oldest.map(|merge| now - merge.ended_at);
        while self.merges.get(1).is_some_and(|merge| now - merge.ended_at >= MAX_AGE) {
            self.merges.pop_front();
        }
        let (JobTotals { call_counts, work_time, .. }, duration) = (self.sum_totals(), now - self.merges[0].ended_at);
        self.last_backlog_time = age.map_or(self.last_backlog_time, |_| now);
        match age {
            Some(age) if age >= MIN_AGE || self.call_rate.is_some() => {
                let slack = MAX_AGE.saturating_sub(age).div_duration_f64(MAX_AGE - TARGET_AGE);
                let merged_rate = call_counts.get_maximum() as f64 / duration.as_secs_f64();
                self.call_rate = Some((MIN_MULTIPLE + slack * (1.0 - MIN_MULTIPLE)) * merged_rate);
            }
            Some(_) => {}
            None if self.call_rate.is_some() && work_time.div_duration_f64(duration) >= MIN_UTILIZATION => {
                let mean_count = call_counts.0.values().sum::<u64>() as f64 / call_counts.0.len() as f64;
                let min_multiple = if now >= self.last_backlog_time + PROBING_DELAY { PROBING_MULTIPLE } else { 0.0 };
                let multiple = (MAX_UTILIZATION * duration.div_duration_f64(work_time)).max(min_multiple);
                self.call_rate = Some(multiple * mean_count / duration.as_secs_f64());
            }
            None => *self = Self::default(),
        }
    }

    /// Since the end of the first merge.
    fn sum_totals(&self) -> JobTotals {
        let mut sum = JobTotals::default();
        for Merge { totals, .. } in self.merges.iter().skip(1) {
            sum.call_counts.add_all(&totals.call_counts);
            sum.work_time += totals.work_time;
        }
        sum
    }
}

#[cfg(test)]
mod tests {
    use pandofs_transport::SiteId;

    use super::*;
    use crate::merge::job::CallCounts;

    /// All operations up to 100 are mergeable.
    fn create_cut(through: u64, limit: u64) -> Cut {
        let [through, limits, mergeable] =
            [through, limit, 100].map(|timestamp| VersionVector::from_iter([(SiteId(1), timestamp)]));
        Cut { through, limits, mergeable, ..Cut::default() }
    }

    #[test]
    fn a_limit_outlasts_the_backlog_only_while_merges_are_busy() {
        // One call takes 1 ms.
        for (call_count, expected_rate) in [(200, Some(850)), (100, None)] {
            let (mut backlog, mut now) = (Backlog::default(), Duration::ZERO);
            for (call_count, through) in [(250, 50); 20].into_iter().chain([(call_count, 100); 100]) {
                now += Duration::from_millis(250);
                let call_counts = CallCounts([(SiteId(1), call_count)].into());
                let totals =
                    JobTotals { call_counts, work_time: Duration::from_millis(call_count), ..JobTotals::default() };
                backlog.record_merge(now, &create_cut(through, through), totals);
            }
            assert_eq!(backlog.call_rate.map(|rate| rate.round() as u64), expected_rate);
        }
    }

    #[test]
    fn sites_whose_merges_keep_up_do_not_hold_each_other_at_their_limits() {
        // Each merge is busy for 90% of its 250 ms, whatever its size. The peer writes at this site's limit.
        let (mut backlog, mut now) = (Backlog::default(), Duration::ZERO);
        for through in [50; 20].into_iter().chain([100; 1000]) {
            now += Duration::from_millis(250);
            let peer_rate = backlog.call_rate.map_or(20_000.0, |rate| rate.clamp(1000.0, 20_000.0));
            let call_counts = CallCounts([(SiteId(1), peer_rate as u64 / 4)].into());
            let totals = JobTotals { call_counts, work_time: Duration::from_millis(225), ..JobTotals::default() };
            backlog.record_merge(now, &create_cut(through, through), totals);
        }
        assert!(backlog.call_rate.is_none_or(|rate| rate > 20_000.0), "{:?}", backlog.call_rate);
    }

    #[test]
    fn operations_that_lack_a_dependency_limit_nothing() {
        for (through, is_limited) in [(50, true), (49, false)] {
            let mut backlog = Backlog::default();
            for now in [Duration::ZERO, TARGET_AGE] {
                backlog.record_merge(now, &create_cut(through, 50), JobTotals::default());
            }
            assert_eq!(backlog.call_rate.is_some(), is_limited);
        }
    }
}
