//! Decides when the site may free the data that remote operations have displaced: overwritten, unlinked or renamed.
//!
//! That data is the fallback if newer data is lost with its site. What replaces it can be written some time after the
//! displacement, on any shard, and by any site. So it is released only when the site holds everything that was written up
//! to [`crate::StoreOptions::retention_time`] later. Data that was skipped because it had been displaced in turn does not
//! count as held: the interval starts again at that displacement.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use pandofs_transport::SiteId;
use serde::{Deserialize, Serialize};

use crate::VersionVector;
use crate::shard::leader::Leader;
use pandofs_progress::SitePosition;

/// Bounds the space on a link that stays saturated, where some data is skipped all the time.
const MAX_RETENTION_TIME: Duration = Duration::from_secs(3600);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// What one shard contributes to the decision.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct FetchReport {
    /// Operations up to here have displaced data that the shard has skipped.
    pub skipped: VersionVector,
    /// With their origins. See [`super::gaps`].
    pub gaps: Vec<(SiteId, Range<u64>)>,
    /// Displaced data must then go, or deleting files at another site would never make room.
    pub is_out_of_space: bool,
}

impl FetchReport {
    pub fn new(leader: &Leader, origins: impl Iterator<Item = SiteId>) -> Self {
        let (mut report, now) = (Self::default(), leader.runtime.get_monotonic_time());
        for origin in origins {
            let progress = &leader.streams.get_log(origin).attachments;
            report.skipped.set(origin, progress.skipped.get());
            report.is_out_of_space |= progress.is_out_of_space(now);
            // Nothing is merged beyond the cut of a retired origin.
            let end = leader.streams.get_usable(origin);
            report.gaps.extend(progress.gaps.borrow().ranges.iter().map(|gap| (origin, gap.start..gap.end.min(end))));
        }
        report
    }
}

/// The state of the topology leader.
#[derive(Default)]
pub(crate) struct ReleaseTracker {
    /// Indexed by origin. Its complete position, and since when it has been reachable and has sent nothing beyond that.
    idle_origins: Vec<Option<(u64, Duration)>>,
    /// Samples of the merged vector, from the last one that is older than the retention time.
    merge_history: VecDeque<(Duration, VersionVector)>,
}

impl ReleaseTracker {
    /// For each of `origins`, the timestamp up to which the data that its operations have displaced may be freed.
    /// `reports` must be at least as recent as `position.complete`.
    pub fn compute_releasable<'a>(
        &mut self,
        now: Duration,
        retention_time: Duration,
        origins: impl Iterator<Item = SiteId> + Clone,
        position: &SitePosition,
        reports: impl Iterator<Item = &'a FetchReport>,
    ) -> VersionVector {
        let (mut skipped, SitePosition { received, merged, complete, .. }) = (VersionVector::default(), position);
        for report in reports {
            if report.is_out_of_space {
                return merged.clone();
            }
            skipped.raise_all(&report.skipped);
        }
        let aged = self.find_aged_merges(merged, now, retention_time);
        let subtract = |timestamp: u64, time: Duration| timestamp.saturating_sub(time.as_nanos() as u64);
        let (mut releasable, mut dependency_limit) = (VersionVector::default(), u64::MAX);
        for origin in origins.clone() {
            let through = complete.get(origin);
            let is_idle = position.retirements.is_finished(origin, through)
                || through >= received.get(origin) && !position.silent_sites.contains(&origin);
            let idle_time = self.measure_idle_time(origin, is_idle.then_some(through), now);
            let mut settled = subtract(through, retention_time.saturating_sub(idle_time));
            let has_gap = settled < skipped.get(origin).min(through);
            if has_gap {
                settled = subtract(through, MAX_RETENTION_TIME);
            }
            // Any later operation can depend on the data that is missing.
            if through < merged.get(origin) || has_gap && !position.silent_sites.contains(&origin) {
                dependency_limit = dependency_limit.min(settled);
            }
            releasable.set(origin, settled.min(aged.get(origin)));
        }
        origins.map(|origin| (origin, releasable.get(origin).min(dependency_limit))).collect()
    }

    /// What the site had merged `retention_time` ago. It limits the release when the clock of an origin jumps ahead.
    fn find_aged_merges(&mut self, merged: &VersionVector, now: Duration, retention_time: Duration) -> VersionVector {
        let history = &mut self.merge_history;
        if history.back().is_none_or(|(time, _)| *time + SAMPLE_INTERVAL <= now) {
            history.push_back((now, merged.clone()));
        }
        let aged_count = history.partition_point(|(time, _)| *time + retention_time <= now);
        history.drain(..aged_count.saturating_sub(1));
        if aged_count > 0 { history[0].1.clone() } else { VersionVector::default() }
    }

    /// The timestamps of an idle origin stand still, so the local clock measures the rest of the interval.
    fn measure_idle_time(&mut self, origin: SiteId, idle_position: Option<u64>, now: Duration) -> Duration {
        self.idle_origins.resize(self.idle_origins.len().max(origin.to_index() + 1), None);
        let idle = &mut self.idle_origins[origin.to_index()];
        *idle = idle_position.map(|position| idle.filter(|idle| idle.0 == position).unwrap_or((position, now)));
        idle.map_or(Duration::ZERO, |(_, start)| now - start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ORIGINS: [SiteId; 2] = [SiteId(1), SiteId(2)];
    const SECOND: u64 = 1_000_000_000;

    /// Positions and results are in seconds, and the retention time is 30 s.
    fn compute_releasable(
        tracker: &mut ReleaseTracker,
        now: u64,
        [merged, complete, skipped]: [[u64; 2]; 3],
        silent_sites: &[SiteId],
    ) -> [u64; 2] {
        let to_vector = |seconds: [u64; 2]| ORIGINS.into_iter().zip(seconds.map(|each| each * SECOND)).collect();
        let position = SitePosition {
            received: to_vector(merged),
            merged: to_vector(merged),
            complete: to_vector(complete),
            silent_sites: silent_sites.into(),
            ..SitePosition::default()
        };
        let report = FetchReport { skipped: to_vector(skipped), ..FetchReport::default() };
        let (now, retention_time) = (Duration::from_secs(now), Duration::from_secs(30));
        let releasable =
            tracker.compute_releasable(now, retention_time, ORIGINS.into_iter(), &position, [&report].into_iter());
        ORIGINS.map(|origin| releasable.get(origin) / SECOND)
    }

    /// One whose site had merged 900 s of each origin at time 0.
    fn create_tracker() -> ReleaseTracker {
        let mut tracker = ReleaseTracker::default();
        assert_eq!(compute_releasable(&mut tracker, 0, [[900, 900], [0, 0], [0, 0]], &[]), [0, 0]);
        tracker
    }

    #[test]
    fn a_jump_of_the_timestamps_releases_nothing_that_was_merged_recently() {
        let tracker = &mut create_tracker();
        assert_eq!(compute_releasable(tracker, 30, [[5000, 5000], [5000, 5000], [0, 0]], &[]), [900, 900]);
    }

    #[test]
    fn missing_data_of_one_origin_retains_what_any_origin_has_displaced_since() {
        let tracker = &mut create_tracker();
        assert_eq!(compute_releasable(tracker, 30, [[900, 900], [900, 500], [0, 0]], &[]), [470, 470]);
        assert_eq!(compute_releasable(tracker, 30, [[900, 500], [900, 500], [0, 0]], &ORIGINS[1..]), [870, 470]);
    }

    #[test]
    fn skipped_data_retains_everything_until_its_replacement_is_complete() {
        let tracker = &mut create_tracker();
        assert_eq!(compute_releasable(tracker, 30, [[900, 900], [800, 900], [780, 0]], &[]), [0, 0]);
        assert_eq!(compute_releasable(tracker, 30, [[900, 900], [810, 900], [780, 0]], &[]), [780, 780]);
    }

    #[test]
    fn idle_time_counts_only_while_the_origin_is_reachable() {
        let (tracker, positions) = (&mut create_tracker(), [[900, 900], [900, 900], [0, 0]]);
        assert_eq!(compute_releasable(tracker, 30, positions, &ORIGINS[1..]), [870, 870]);
        assert_eq!(compute_releasable(tracker, 40, positions, &ORIGINS[1..]), [880, 870]);
        assert_eq!(compute_releasable(tracker, 99, positions, &ORIGINS[1..]), [900, 870]);
    }
}
