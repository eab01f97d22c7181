//! Keeps a site from reporting a position as complete if it has skipped data that was still current at that position.
//!
//! The [lifetime](super::lifetimes) of a version that is skipped without a substitute is a *gap*. The site reports the greatest
//! position outside all gaps up to which it has fetched everything else.
//!
//! If files are replaced faster than they arrive, the gaps overlap for ever. The topology leader then chooses a *barrier*: a
//! position that no further gap may contain. The shards fetch such a version instead of skipping it; its origin keeps it.
//! They do the same for the positions of the oldest waiting `sync` calls. A later call whose position is in a gap waits for a barrier.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use pandofs_transport::SiteId;

use super::FetchReport;
use crate::VersionVector;

/// For each shard and origin. Further gaps are joined.
const MAX_GAP_COUNT: usize = 8;
/// A barrier is this far in the future, so that the shards know it before they receive an operation beyond it.
const BARRIER_MARGIN: Duration = Duration::from_millis(250);

/// The number of waiting `sync` calls whose versions a site fetches even if they have a substitute. With one set of versions for
/// each call, it would never catch up with many overlapping ones.
pub(crate) const EXEMPT_POSITION_COUNT: usize = 4;

/// Lets a new topology leader, here or at the origin, learn the position for which a `sync` waits.
pub(super) const AWAITED_POSITION_DELAY: Duration = Duration::from_secs(4);

/// Those of `positions` that are paired with `site`.
pub(crate) fn list_positions(positions: &[(SiteId, u64)], site: SiteId) -> impl Iterator<Item = u64> {
    positions.iter().filter(move |(each, _)| *each == site).map(|(_, position)| *position)
}

/// The gaps of one shard in the log of one origin.
#[derive(Default)]
pub(super) struct Gaps {
    /// Sorted and disjoint.
    pub ranges: Vec<Range<u64>>,
    barrier: u64,
    /// That of the leader's first poll. A new leader skips again what its predecessor had skipped before that barrier.
    inherited_barrier: Option<u64>,
    /// The barriers and awaited positions of the sites that get the data only through this one.
    pub relayed_barriers: Vec<u64>,
    /// Those of the oldest waiting `sync` calls, each with the time of the last poll that had it.
    awaited_positions: BTreeMap<u64, Duration>,
    /// Those of the next calls.
    later_positions: Vec<u64>,
}

impl Gaps {
    pub fn follow_site(&mut self, complete: u64, barrier: u64) {
        self.ranges.retain(|gap| gap.end > complete);
        self.inherited_barrier.get_or_insert(barrier);
        self.barrier = if self.inherited_barrier == Some(barrier) { 0 } else { barrier };
    }

    pub fn follow_syncs(&mut self, complete: u64, mut positions: impl Iterator<Item = u64>, now: Duration) {
        self.awaited_positions.extend(positions.by_ref().take(EXEMPT_POSITION_COUNT).map(|position| (position, now)));
        self.later_positions = positions.collect();
        self.awaited_positions
            .retain(|&position, polled_at| position > complete && now < *polled_at + AWAITED_POSITION_DELAY);
    }

    pub fn has_barrier(&self, range: &Range<u64>) -> bool {
        self.relayed_barriers.iter().chain([&self.barrier]).any(|position| range.contains(position))
    }

    pub fn has_sync_start(&self, range: Range<u64>) -> bool {
        self.awaited_positions.keys().chain(&self.later_positions).any(|position| range.contains(position))
    }

    /// Ignores a position that is already in a gap, because the site cannot report it.
    pub fn has_awaited_position(&self, range: Range<u64>) -> bool {
        let is_in_gap = |position| self.ranges.iter().any(|gap| gap.contains(position));
        self.awaited_positions.keys().any(|position| range.contains(position) && !is_in_gap(position))
    }

    pub fn has_exempt_position(&self, range: Range<u64>) -> bool {
        self.has_barrier(&range) || self.has_awaited_position(range)
    }

    pub fn add_gap(&mut self, mut gap: Range<u64>) {
        if gap.is_empty() {
            return;
        }
        let Range { start, end } = gap;
        for other in self.ranges.extract_if(.., |other| other.start <= end && start <= other.end) {
            gap = gap.start.min(other.start)..gap.end.max(other.end);
        }
        self.ranges.insert(self.ranges.partition_point(|other| other.start < gap.start), gap);
        let is_joinable = |pair: &[Range<u64>]| !self.has_exempt_position(pair[0].end..pair[1].start);
        if self.ranges.len() > MAX_GAP_COUNT
            && let Some(index) = self.ranges.windows(2).rposition(is_joinable)
        {
            self.ranges[index].end = self.ranges.remove(index + 1).end;
        }
    }
}

/// The state of an origin whose fetched position is in a gap.
#[derive(Clone, Copy)]
enum Phase {
    /// A barrier within a backlog would make the site fetch all its deleted data, so the site first fetches up to here.
    CatchingUp(u64),
    Barrier(u64),
}

/// The state of the topology leader.
#[derive(Default)]
pub(crate) struct GapTracker {
    phases: BTreeMap<SiteId, Phase>,
}

impl GapTracker {
    /// The complete position of `origin`. By `reports`, all shards have fetched or skipped its data up to `fetched`. `now` is
    /// the current timestamp. Up to `catch_up_end`, no version waits for the end of its retention time.
    pub fn compute_complete<'a>(
        &mut self,
        origin: SiteId,
        fetched: u64,
        reports: impl Iterator<Item = &'a FetchReport>,
        (catch_up_end, now): (u64, u64),
    ) -> u64 {
        let gaps = reports.flat_map(|report| &report.gaps).filter(|(site, _)| *site == origin);
        let mut gaps = Vec::from_iter(gaps.map(|(_, gap)| gap));
        gaps.sort_unstable_by_key(|gap| gap.start);
        let complete =
            gaps.iter().rfold(fetched, |limit, gap| if gap.contains(&limit) { gap.start - 1 } else { limit });
        let is_pending = |barrier| complete < barrier && !gaps.iter().any(|gap| gap.contains(&barrier));
        let phase = match self.phases.remove(&origin) {
            _ if complete == fetched => return complete,
            Some(Phase::CatchingUp(end)) if fetched >= end => Phase::Barrier(now + BARRIER_MARGIN.as_nanos() as u64),
            Some(Phase::Barrier(barrier)) if !is_pending(barrier) => Phase::CatchingUp(catch_up_end),
            Some(phase) => phase,
            None => Phase::CatchingUp(catch_up_end),
        };
        self.phases.insert(origin, phase);
        complete
    }

    pub fn list_barriers(&self) -> VersionVector {
        let get_barrier =
            |(&origin, &phase)| if let Phase::Barrier(barrier) = phase { Some((origin, barrier)) } else { None };
        self.phases.iter().filter_map(get_barrier).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ORIGIN: SiteId = SiteId(1);
    const SECOND: u64 = 1_000_000_000;

    /// Takes seconds, and returns the complete position and the barrier in whole seconds.
    fn compute_position(tracker: &mut GapTracker, fetched: u64, gaps: &[(u64, u64)], now: u64) -> (u64, u64) {
        let gaps = gaps.iter().map(|(start, end)| (ORIGIN, start * SECOND..end * SECOND)).collect();
        let report = FetchReport { gaps, ..FetchReport::default() };
        let complete =
            tracker.compute_complete(ORIGIN, fetched * SECOND, [&report].into_iter(), (now * SECOND, now * SECOND));
        (complete / SECOND, tracker.list_barriers().get(ORIGIN) / SECOND)
    }

    #[test]
    fn overlapping_gaps_hold_the_position_until_a_barrier_separates_them() {
        let tracker = &mut GapTracker::default();
        assert_eq!(compute_position(tracker, 15, &[(10, 20)], 20), (9, 0));
        assert_eq!(compute_position(tracker, 25, &[(16, 30), (10, 20)], 30), (9, 30));
        assert_eq!(compute_position(tracker, 25, &[(10, 30), (36, 50)], 50), (9, 30));
        assert_eq!(compute_position(tracker, 45, &[(10, 30), (36, 50)], 50), (35, 0));
        assert_eq!(compute_position(tracker, 50, &[(36, 50)], 60), (50, 0));
    }

    #[test]
    fn a_barrier_within_a_gap_is_replaced() {
        let tracker = &mut GapTracker::default();
        for (now, expected_barrier) in [(20, 0), (30, 30), (40, 0), (50, 50)] {
            assert_eq!(compute_position(tracker, now - 5, &[(10, now)], now), (9, expected_barrier));
        }
    }

    #[test]
    fn joined_gaps_cover_their_parts_and_not_the_barrier() {
        let mut gaps = Gaps::default();
        [0, 157].into_iter().for_each(|barrier| gaps.follow_site(0, barrier));
        (1..30).for_each(|index| gaps.add_gap(10 * index..10 * index + 5));
        let is_covered = |position| gaps.ranges.iter().any(|gap| gap.contains(&position));
        assert!((1..30).all(|index| is_covered(10 * index) && is_covered(10 * index + 4)));
        assert_eq!((is_covered(157), gaps.ranges.len()), (false, MAX_GAP_COUNT));
    }
}
