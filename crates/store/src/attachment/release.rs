//! Decides when the site may free the data that remote operations have displaced: overwritten, unlinked or renamed.
//!
//! That data is the fallback if newer data is lost with its site. What replaces it can be written some time after the
//! displacement, on any shard, and by any site. So it is released only when the site holds everything that was written up
//! to [`crate::StoreOptions::retention_time`] later. Data that was skipped because it had been displaced in turn does not
//! count as held: the interval starts again at that displacement.
//!
//! Timestamps jump and stand still when a wall clock is set. So the intervals are measured with this node's monotonic clock,
//! from when the displacement left the lag to the origin's report of the later writes, and only while it reports them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use pandofs_transport::SiteId;
use serde::{Deserialize, Serialize};

use super::list_positions;
use crate::VersionVector;
use crate::shard::leader::Leader;
use pandofs_progress::SitePosition;

/// Bounds the space on a link that stays saturated, where some data is skipped all the time.
const MAX_RETENTION_TIME: Duration = Duration::from_secs(3600);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_UPDATE_INTERVAL: Duration = Duration::from_secs(2);

/// What one shard contributes to the decision.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct FetchReport {
    /// Operations up to here have displaced data that the shard has skipped.
    pub skipped: VersionVector,
    /// With their origins. See [`super::gaps`].
    pub gaps: Vec<(SiteId, Range<u64>)>,
}

impl FetchReport {
    pub fn new(leader: &Leader, origins: impl Iterator<Item = SiteId>) -> Self {
        let mut report = Self::default();
        for origin in origins {
            let progress = &leader.streams.get_log(origin).attachments;
            report.skipped.set(origin, progress.skipped.get());
            // Nothing is merged beyond the cut of a retired origin.
            let end = leader.streams.get_usable(origin);
            report.gaps.extend(progress.gaps.borrow().ranges.iter().map(|gap| (origin, gap.start..gap.end.min(end))));
        }
        report
    }
}

struct Sample {
    contact_time: Duration,
    /// Of the origin to which the sample belongs, including what that has reported but not yet sent.
    received: u64,
    /// The site's complete positions for a [`ReleaseTracker`], and its merged ones for an [`AgeTracker`].
    positions: VersionVector,
}

/// The site's positions while one origin was reachable.
#[derive(Default)]
struct OriginHistory {
    /// The total time for which it was.
    contact_time: Duration,
    complete: u64,
    samples: VecDeque<Sample>,
}

impl OriginHistory {
    fn record_contact(&mut self, elapsed: Duration, received: u64, complete: u64, positions: &VersionVector) {
        (self.contact_time, self.complete) = (self.contact_time + elapsed, complete);
        if self.samples.back().is_none_or(|last| last.contact_time + SAMPLE_INTERVAL <= self.contact_time) {
            self.samples.push_back(Sample { contact_time: self.contact_time, received, positions: positions.clone() });
            self.samples.drain(..self.find_settled_index(MAX_RETENTION_TIME).unwrap_or(0));
        }
    }

    /// The last sample for which the site holds all data that arrived up to `retention_time` later.
    fn find_settled_index(&self, retention_time: Duration) -> Option<usize> {
        let complete_index = self.samples.partition_point(|sample| sample.received <= self.complete).checked_sub(1)?;
        let limit = self.samples[complete_index].contact_time.checked_sub(retention_time)?;
        self.samples.partition_point(|sample| sample.contact_time <= limit).checked_sub(1)
    }

    fn find_settled_merges(&self, retention_time: Duration) -> VersionVector {
        self.find_settled_index(retention_time).map(|index| self.samples[index].positions.clone()).unwrap_or_default()
    }
}

/// The state of the topology leader.
#[derive(Default)]
pub(crate) struct ReleaseTracker {
    histories: BTreeMap<SiteId, OriginHistory>,
    updated_at: Option<Duration>,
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
        published: &BTreeMap<SiteId, u64>,
        reports: impl Iterator<Item = &'a FetchReport>,
    ) -> VersionVector {
        let (mut skipped, SitePosition { received, merged, complete, .. }) = (VersionVector::default(), position);
        for report in reports {
            skipped.raise_all(&report.skipped);
        }
        let elapsed = measure_interval(&mut self.updated_at, now);
        let mut releasable = VersionVector::from_iter(origins.clone().map(|origin| (origin, u64::MAX)));
        for origin in origins.clone() {
            let (history, through) = (self.histories.entry(origin).or_default(), complete.get(origin));
            let is_silent = position.silent_sites.contains(&origin);
            if position.retirements.is_recovered(origin, through) {
                history.record_contact(elapsed, received.get(origin), u64::MAX, complete);
            } else if let Some(&published) = published.get(&origin).filter(|_| !is_silent) {
                history.record_contact(elapsed, received.get(origin).max(published), through, complete);
            }
            let mut settled = history.find_settled_merges(retention_time);
            let has_gap = settled.get(origin) < skipped.get(origin).min(through);
            if has_gap {
                settled = history.find_settled_merges(MAX_RETENTION_TIME);
            }
            // Any later operation can depend on the data that is missing.
            let limits_all_origins = through < merged.get(origin) || has_gap && !is_silent;
            for limited in origins.clone().filter(|&limited| limited == origin || limits_all_origins) {
                releasable.set(limited, releasable.get(limited).min(settled.get(limited)));
            }
        }
        releasable
    }
}

/// Measures how long ago the site has merged an operation, without the time in which later ones could not have arrived.
#[derive(Default)]
pub(crate) struct AgeTracker {
    histories: BTreeMap<SiteId, OriginHistory>,
    /// For each origin, the positions for which a `sync` can be waiting, and the contact time of the last report of each.
    pins: BTreeMap<SiteId, BTreeMap<u64, Duration>>,
    updated_at: Option<Duration>,
}

impl AgeTracker {
    /// For each of `reachable_origins`, the position that the site had merged `retention_time` before the origin
    /// reported the last timestamp that is merged now.
    ///
    /// The result never exceeds the position of a waiting `sync`, the oldest of which are in `awaited`. A position that the site
    /// has not reached counts for `retention_time` after its last report, because a failover interrupts the reports.
    pub fn compute_aged(
        &mut self,
        now: Duration,
        retention_time: Duration,
        reachable_origins: impl Iterator<Item = (SiteId, u64)>,
        SitePosition { merged, complete, .. }: &SitePosition,
        awaited: &[(SiteId, u64)],
    ) -> VersionVector {
        let elapsed = measure_interval(&mut self.updated_at, now);
        let compute_position = |(origin, published)| {
            let history = self.histories.entry(origin).or_default();
            history.record_contact(elapsed, published, merged.get(origin), merged);
            let (pins, contact_time) = (self.pins.entry(origin).or_default(), history.contact_time);
            // The origin reports a position until it hears that the site has reached it.
            pins.extend(list_positions(awaited, origin).map(|pin| (pin, contact_time)));
            pins.retain(|&pin, reported_at| pin > complete.get(origin) && contact_time < *reported_at + retention_time);
            (origin, pins.keys().copied().fold(history.find_settled_merges(retention_time).get(origin), u64::min))
        };
        reachable_origins.map(compute_position).collect()
    }
}

/// The site's position is not updated while its polls fail, so that time does not count.
fn measure_interval(updated_at: &mut Option<Duration>, now: Duration) -> Duration {
    updated_at.replace(now).map_or(Duration::ZERO, |time| MAX_UPDATE_INTERVAL.min(now - time))
}

#[cfg(test)]
mod tests {
    use super::*;

    const ORIGINS: [SiteId; 2] = [SiteId(1), SiteId(2)];
    const SECOND: u64 = 1_000_000_000;

    /// Updates a tracker once a second up to `end`, with a retention time of 30 s. `get_positions` takes the time, and returns the
    /// merged, complete and skipped positions. The second origin is silent after `silence_start`. All values are in seconds.
    fn compute_releasable(end: u64, silence_start: u64, get_positions: impl Fn(u64) -> [[u64; 2]; 3]) -> [u64; 2] {
        let (mut tracker, mut releasable) = (ReleaseTracker::default(), VersionVector::default());
        for now in 0..=end {
            let to_vector = |seconds: [u64; 2]| {
                VersionVector::from_iter(ORIGINS.into_iter().zip(seconds.map(|each| each * SECOND)))
            };
            let [merged, complete, skipped] = get_positions(now).map(to_vector);
            let silent_sites = Vec::from_iter((now > silence_start).then_some(ORIGINS[1]));
            let position =
                SitePosition { received: merged.clone(), merged, complete, silent_sites, ..SitePosition::default() };
            let reports = [FetchReport { skipped, ..FetchReport::default() }];
            let (now, retention_time) = (Duration::from_secs(now), Duration::from_secs(30));
            let published = ORIGINS.map(|origin| (origin, 0)).into();
            releasable = tracker.compute_releasable(
                now,
                retention_time,
                ORIGINS.into_iter(),
                &position,
                &published,
                reports.iter(),
            );
        }
        ORIGINS.map(|origin| releasable.get(origin) / SECOND)
    }

    #[test]
    fn a_stalled_stream_does_not_count_as_idle() {
        let merged = VersionVector::from_iter([(ORIGINS[0], 10)]);
        let position =
            SitePosition { received: merged.clone(), complete: merged.clone(), merged, ..SitePosition::default() };
        for (published, expected) in [(Some(10), 10), (Some(11), 0), (None, 0)] {
            let (mut tracker, published) =
                (ReleaseTracker::default(), published.map(|each| (ORIGINS[0], each)).into_iter().collect());
            let (retention_time, mut releasable) = (Duration::from_secs(30), VersionVector::default());
            for now in (0..60).map(Duration::from_secs) {
                releasable = tracker.compute_releasable(
                    now,
                    retention_time,
                    [ORIGINS[0]].into_iter(),
                    &position,
                    &published,
                    [].iter(),
                );
            }
            assert_eq!(releasable.get(ORIGINS[0]), expected);
        }
    }

    #[test]
    fn a_jump_of_the_timestamps_shortens_no_retention() {
        let get_timestamp = |now| if now < 90 { now } else { now + 9000 };
        let releasable =
            compute_releasable(100, u64::MAX, |now| [[get_timestamp(now); 2], [get_timestamp(now); 2], [0; 2]]);
        assert_eq!(releasable, [70, 70]);
        let releasable = compute_releasable(200, u64::MAX, |now| {
            [[get_timestamp(now); 2], [get_timestamp(now.min(100)); 2], [0; 2]]
        });
        assert_eq!(releasable, [70, 70]);
        assert_eq!(compute_releasable(3650, u64::MAX, |now| [[get_timestamp(now); 2]; 3]), [50, 50]);
    }

    #[test]
    fn timestamps_that_barely_advance_do_not_stop_the_release() {
        assert_eq!(compute_releasable(100, u64::MAX, |now| [[now / 10; 2], [now / 10; 2], [0; 2]]), [7, 7]);
    }

    #[test]
    fn missing_data_of_one_origin_retains_what_any_origin_has_displaced_since() {
        assert_eq!(compute_releasable(900, u64::MAX, |now| [[now, now], [now, now.min(500)], [0, 0]]), [470, 470]);
        assert_eq!(compute_releasable(900, 500, |now| [[now, now.min(500)], [now, now.min(500)], [0, 0]]), [870, 470]);
    }

    #[test]
    fn skipped_data_retains_everything_until_its_replacement_is_complete() {
        for (complete, expected) in [(800, 0), (810, 780)] {
            let releasable = compute_releasable(900, u64::MAX, |now| [[now, now], [now.min(complete), now], [780, 0]]);
            assert_eq!(releasable, [expected; 2]);
        }
    }

    #[test]
    fn the_retention_time_starts_when_a_change_leaves_the_lag() {
        let get_positions = |now| [[10, now], [if now < 60 { 5 } else { 10 }, now], [0; 2]];
        assert_eq!([80, 95].map(|end| compute_releasable(end, u64::MAX, get_positions)[0]), [5, 10]);
    }

    #[test]
    fn idle_time_counts_only_while_the_origin_is_reachable() {
        for (end, expected) in [(900, [870, 870]), (910, [880, 870]), (999, [900, 870])] {
            assert_eq!(compute_releasable(end, 900, |now| [[now.min(900); 2], [now.min(900); 2], [0; 2]]), expected);
        }
    }

    #[test]
    fn deleting_the_incomplete_files_of_a_silent_origin_releases_nothing_of_it() {
        let get_complete = |now: u64| if now < 700 { now.min(500) } else { 600 };
        assert_eq!(compute_releasable(900, 600, |now| [[now, now.min(600)], [now, get_complete(now)], [0; 2]])[1], 470);
    }
}
