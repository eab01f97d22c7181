//! How large the next cut may be, and when maintenance may delay it.
//!
//! Each replica applies a merge without yielding, so a large cut delays local calls. A small one spends most of its time
//! on round trips, and cannot keep up. Cuts are therefore sized to a time budget that grows with the round trip.

use std::ops::Range;
use std::time::Duration;

/// The least budget of a merge that has priority over local calls. Larger cuts amortize its waits.
const PRIORITY_BUDGET: Duration = Duration::from_millis(350);
/// A round needs 5 to 7 round trips. With this many in the budget, they take at most a third of it.
const ROUND_TRIPS_PER_BUDGET: u32 = 20;
/// The estimate rises by a fraction of itself, so that a single stalled poll has no effect, but at least by this much.
const MIN_ROUND_TRIP_RISE: Duration = Duration::from_micros(20);
/// A limit that cuts do not reach shrinks, so that a later backlog does not start with a long merge.
const UNUSED_LIMIT_DECAY: f64 = 0.98;
/// Jobs are serial, so maintenance pauses for a multiple of its duration while there is something to merge.
const MERGE_TIME_PER_MAINTENANCE: u32 = 3;
const BACKLOG_TIME_PER_MAINTENANCE: u32 = 15;
const MAX_MAINTENANCE_DELAY: Duration = Duration::from_secs(2);

/// Whether throughput matters more than local latency, given the local mutations of one round and the merged ones of the
/// busiest peer. A site that writes about as fast as it merges would otherwise have to delay its calls.
pub(crate) fn has_priority(local_call_count: u64, merged_call_count: u64) -> bool {
    local_call_count == 0 || 3 * local_call_count > merged_call_count
}

pub(crate) struct Pacing {
    base_budget: Duration,
    min_cut_bytes: usize,
    max_cut_bytes: usize,
    /// Follows the fastest polls. It does not rise while large cuts are merged, because those slow the polls down.
    round_trip: Option<Duration>,
    has_backlog: bool,
    cut_bytes: usize,
    last_maintenance: Range<Duration>,
}

impl Pacing {
    pub fn new(base_budget: Duration, (min_cut_bytes, max_cut_bytes): (usize, usize)) -> Self {
        Self {
            base_budget,
            min_cut_bytes,
            max_cut_bytes,
            round_trip: None,
            has_backlog: false,
            cut_bytes: min_cut_bytes,
            last_maintenance: Range::default(),
        }
    }

    /// The most bytes of one origin's log that one shard contributes to a cut.
    pub fn get_cut_bytes(&self) -> usize {
        self.cut_bytes
    }

    pub fn record_poll(&mut self, duration: Duration) {
        let is_rising = !self.has_backlog || self.cut_bytes == self.min_cut_bytes;
        let raise =
            |previous: Duration| if is_rising { previous + MIN_ROUND_TRIP_RISE.max(previous / 32) } else { previous };
        self.round_trip = Some(self.round_trip.map_or(duration, raise).min(duration));
    }

    /// `has_backlog` tells whether `cut_bytes` has limited the cut. Only then does its duration say much about the limit.
    pub fn record_merge(&mut self, cut_bytes: usize, duration: Duration, has_backlog: bool, has_priority: bool) {
        self.has_backlog = has_backlog;
        let budget = self.base_budget + ROUND_TRIPS_PER_BUDGET * self.round_trip.unwrap_or_default();
        let budget = if has_priority { budget.max(PRIORITY_BUDGET) } else { budget };
        let factor = budget.div_duration_f64(duration).clamp(0.5, if has_backlog { 2.0 } else { UNUSED_LIMIT_DECAY });
        self.cut_bytes = ((cut_bytes as f64 * factor) as usize).clamp(self.min_cut_bytes, self.max_cut_bytes);
    }

    pub fn record_maintenance(&mut self, interval: Range<Duration>) {
        self.last_maintenance = interval;
    }

    pub fn get_maintenance_end(&self) -> Duration {
        self.last_maintenance.end
    }

    pub fn is_maintenance_due(&self, now: Duration, has_backlog: bool) -> bool {
        let Range { start, end } = self.last_maintenance;
        let ratio = if has_backlog { BACKLOG_TIME_PER_MAINTENANCE } else { MERGE_TIME_PER_MAINTENANCE };
        now - end >= MAX_MAINTENANCE_DELAY.min(ratio * (end - start))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cut size that a site settles on, if a merge takes 7 round trips and 1 ms per KiB.
    fn settle_cut_kib(round_trip: Duration) -> usize {
        let mut pacing = Pacing::new(Duration::from_millis(60), (32 << 10, 512 << 10));
        (0..32).for_each(|_| pacing.record_poll(round_trip));
        for _ in 0..200 {
            pacing.record_poll(round_trip);
            let cut_bytes = pacing.get_cut_bytes();
            pacing.record_merge(cut_bytes, 7 * round_trip + Duration::from_millis(cut_bytes as u64 >> 10), true, false);
        }
        pacing.get_cut_bytes() >> 10
    }

    #[test]
    fn a_stalled_poll_does_not_enlarge_cuts() {
        let mut pacing = Pacing::new(Duration::from_millis(60), (32 << 10, 512 << 10));
        [1, 600].into_iter().for_each(|milliseconds| pacing.record_poll(Duration::from_millis(milliseconds)));
        pacing.record_merge(64 << 10, Duration::from_millis(100), true, false);
        assert!(pacing.get_cut_bytes() < 64 << 10);
    }

    #[test]
    fn waits_for_locks_do_not_shrink_the_cuts_of_a_busy_site() {
        let settle = |local_call_count| {
            let mut pacing = Pacing::new(Duration::from_millis(60), (32 << 10, 512 << 10));
            for _ in 0..200 {
                let duration = Duration::from_millis(100 + (pacing.get_cut_bytes() as u64 >> 10));
                pacing.record_merge(pacing.get_cut_bytes(), duration, true, has_priority(local_call_count, 3000));
            }
            pacing.get_cut_bytes() >> 10
        };
        assert_eq!([0, 300, 2000].map(settle), [250, 32, 250]);
    }

    #[test]
    fn slow_network_gives_larger_cuts() {
        assert_eq!([0, 10].map(|milliseconds| settle_cut_kib(Duration::from_millis(milliseconds))), [60, 190]);
    }
}
