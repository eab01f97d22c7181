//! Advances the points of one origin from the reports of the shards: rules R1, R3, R4 and R5.
//!
//! A new topology leader starts with an empty tracker. That restarts its timers, which only delays results.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use pandofs_runtime::probe;

use crate::active_clock::ActiveClock;
use crate::points::{Point, PointStatus};
use crate::{Creations, FetchDirective, FetchReport, OriginStatus, RecoveryPoint, RecoveryPoints};

/// Complete points are thinned out to about this many in W.
const POINTS_PER_WINDOW: u32 = 16;

/// One poll of all shards.
pub struct PollResult<'a> {
    /// The combination of their reports.
    pub report: &'a FetchReport,
    /// The last that has arrived.
    pub origin: &'a OriginStatus,
    pub is_origin_reachable: bool,
    /// The present state of the site.
    pub state: RecoveryPoint,
}

/// Each operation after `position` is at least W later than those up to `aged`.
#[derive(Clone, Copy, Default)]
struct AgeSample {
    position: u64,
    aged: u64,
}

struct PointTimers {
    /// In monotonic time.
    created_at: Duration,
    /// The point is at least W later than the operations up to this position.
    aged: u64,
    /// In contact time.
    settled_at: Option<Duration>,
    /// What the origin had published W after `settled_at`.
    release_position: Option<u64>,
}

pub struct PointTracker {
    rewrite_window: Duration,
    /// Gives the *contact time*, which passes only while the origin is reachable and able to write.
    contact_clock: ActiveClock,
    /// The newest sample up to whose position all shards have scanned the log and the site has merged it.
    applied_sample: AgeSample,
    later_samples: VecDeque<AgeSample>,
    /// By the timestamp of the point.
    timers: BTreeMap<u64, PointTimers>,
    /// By the timestamp of a target or of a scheduled snapshot, the contact time since which the newest state has been a better one.
    outdated_points: BTreeMap<u64, Duration>,
    /// As in [`FetchDirective`].
    creations: Creations,
    creations_through: u64,
}

impl PointTracker {
    pub fn new(rewrite_window: Duration) -> Self {
        Self {
            rewrite_window,
            contact_clock: ActiveClock::default(),
            applied_sample: AgeSample::default(),
            later_samples: VecDeque::new(),
            timers: BTreeMap::new(),
            outdated_points: BTreeMap::new(),
            creations: Creations::default(),
            creations_through: 0,
        }
    }

    /// Changes the stored `points`. The changes take effect when a job has stored them.
    pub fn handle_poll(&mut self, points: &mut RecoveryPoints, poll: &PollResult, now: Duration) {
        let contact_time = self.contact_clock.advance(now, poll.is_origin_reachable && poll.origin.published.is_some());
        points.exact_markers.retain(|&marker| !poll.origin.is_marker_obsolete(marker));
        points.skipped_at = points.skipped_at.max(poll.report.skipped_at);
        self.creations = poll.report.creations.select_users(&poll.report.discarding_users);
        self.creations_through = poll.report.scanned;
        self.update_ages(points, poll, now);
        if points.history.is_empty() {
            return;
        }
        // The new leader of a shard can lack predecessors that its predecessor had reported.
        if poll.report.get_decided_position() >= self.applied_sample.position {
            self.update_statuses(points, poll);
            self.settle_points(points, poll.report);
        }
        self.remove_outdated_targets(points, poll, contact_time);
        self.slide_window(points, poll, contact_time);
        self.thin_points(points);
        self.trim_history(points, poll.state.timestamp);
    }

    /// `points` are the stored ones. No later point precedes `horizon`.
    pub fn create_directive(
        &self,
        points: &RecoveryPoints,
        origin: &OriginStatus,
        horizon: RecoveryPoint,
    ) -> FetchDirective {
        let (settled, unsettled) = points.points.split_at(points.get_settled_index() + 1);
        let has_waiting_call = unsettled.iter().any(|point| point.is_marker)
            || origin.awaited_markers.iter().any(|&marker| points.synced < marker && marker <= horizon.position);
        let last_position = if has_waiting_call { points.get_last_point().state.position } else { 0 };
        let find_age = |point: &Point| Some((point.state.position, self.timers.get(&point.state.timestamp)?.aged));
        let horizon_age = (self.applied_sample.position <= horizon.position).then_some(self.applied_sample.aged);
        FetchDirective {
            horizon,
            settled: settled[settled.len() - 1].state.position,
            points: unsettled.iter().map(|point| (point.state, point.status > PointStatus::Incomplete)).collect(),
            relayed_positions: Vec::new(),
            awaited_discards: self.get_last_sample().aged + 1..last_position + 1,
            ages: unsettled
                .iter()
                .filter_map(find_age)
                .chain(horizon_age.map(|aged| (horizon.position, aged)))
                .collect(),
            creations: self.creations.clone(),
            creations_through: self.creations_through,
        }
    }

    fn get_last_sample(&self) -> AgeSample {
        self.later_samples.back().copied().unwrap_or(self.applied_sample)
    }

    fn get_timers(&self, point: &Point) -> &PointTimers {
        &self.timers[&point.state.timestamp]
    }

    fn update_ages(&mut self, points: &RecoveryPoints, poll: &PollResult, now: Duration) {
        if let Some(position) = poll.origin.published.filter(|_| poll.origin.aged > self.get_last_sample().aged) {
            self.later_samples.push_back(AgeSample { position, aged: poll.origin.aged });
        }
        let (mut samples, limit) =
            (vec![self.applied_sample], poll.report.get_decided_position().min(poll.state.position));
        while let Some(sample) = self.later_samples.pop_front_if(|sample| sample.position <= limit) {
            self.applied_sample = sample;
            samples.push(sample);
        }
        self.timers.retain(|&timestamp, _| points.points.iter().any(|point| point.state.timestamp == timestamp));
        for Point { state, .. } in &points.points {
            let initial = PointTimers { created_at: now, aged: 0, settled_at: None, release_position: None };
            let timers = self.timers.entry(state.timestamp).or_insert(initial);
            let earlier_samples = samples.iter().filter(|sample| sample.position <= state.position);
            timers.aged = earlier_samples.map(|sample| sample.aged).fold(timers.aged, u64::max);
        }
    }

    /// R2 and R4.
    fn update_statuses(&self, points: &mut RecoveryPoints, poll: &PollResult) {
        for index in points.get_settled_index() + 1..points.points.len() {
            let awaits_snapshot = points.points[..index].iter().any(Point::has_required_snapshot);
            let point = &mut points.points[index];
            let Some(report) = poll.report.find_point(point.state) else { continue };
            if point.status == PointStatus::Incomplete && report.is_incomplete {
                continue;
            }
            point.snapshot = None;
            // R1: a later point has the successors, so it takes over if it costs much less than their predecessors.
            let newest_bytes = poll.report.missing_bytes.saturating_add(poll.report.succession_bytes);
            let is_outdated = newest_bytes.saturating_mul(2) < report.succession_bytes;
            let is_pending = report.lacks_predecessor || report.succession_bytes > 0 && !is_outdated;
            point.status = if is_pending { PointStatus::LacksPredecessor } else { PointStatus::Complete };
            if is_outdated || report.last_unobtainable_discard > self.get_timers(point).aged {
                // Only a point that is W into the rewrite can do without the predecessor.
                point.is_marker = false;
                continue;
            }
            points.abandoned_discard = points.abandoned_discard.max(report.last_unobtainable_discard);
            if !point.is_pending() && !awaits_snapshot && report.last_undecided_discard <= self.applied_sample.aged {
                let position = point.state.position;
                if std::mem::take(&mut point.is_marker) {
                    probe!("data_sync.marker_confirmed");
                    points.add_exact_marker(position);
                }
                points.synced = points.synced.max(position);
            }
        }
    }

    /// R3.
    fn settle_points(&self, points: &mut RecoveryPoints, report: &FetchReport) {
        let (settled_index, complete_index) = (points.get_settled_index(), points.get_complete_index());
        let complete_aged = self.get_timers(&points.points[complete_index]).aged;
        let can_settle = |point: &Point| {
            report.find_point(point.state).is_some_and(|report| {
                probe!("data_sync.settling_delayed" if report.last_discard > complete_aged);
                !point.is_pending()
                    && report.succession_bytes == 0
                    && report.last_discard <= complete_aged
                    && report.last_unobtainable_discard <= self.get_timers(point).aged
            })
        };
        // The shards forget what precedes the settled point, so it cannot pass a marker.
        let candidates = (settled_index + 1..=complete_index).take_while(|&index| !points.points[index].is_marker);
        if let Some(index) = candidates.filter(|&index| can_settle(&points.points[index])).last() {
            points.points[..=index].iter_mut().for_each(|point| point.status = PointStatus::Settled);
        }
    }

    /// R1. The next job takes a new target.
    fn remove_outdated_targets(&mut self, points: &mut RecoveryPoints, poll: &PollResult, contact_time: Duration) {
        let (newest, last_cut, mut has_target) = (poll.report, points.last_cut, false);
        let previous_points = std::mem::take(&mut self.outdated_points);
        let is_removed = |point: &mut Point| {
            point.is_marker &= !poll.origin.is_marker_obsolete(point.state.position);
            let Some(report) = newest.find_point(point.state).filter(|_| point.status == PointStatus::Incomplete)
            else {
                return false;
            };
            if point.has_required_snapshot() {
                // It outlasts a partition, and a freed version does not end the fetches of the others.
                return report.is_freed && report.missing_bytes == 0;
            } else if report.is_unobtainable || point.is_target() && std::mem::replace(&mut has_target, true) {
                return true;
            } else if point.is_marker {
                return false;
            }
            // A full site also takes a later state of equal size, because the origin can be full too, and keeps the target.
            let is_outdated = newest.missing_bytes.saturating_mul(2) < report.missing_bytes
                || newest.is_out_of_space
                    && (newest.missing_bytes, point.state.position) < (report.missing_bytes, last_cut.position);
            let since = previous_points.get(&point.state.timestamp).copied().unwrap_or(contact_time);
            self.outdated_points.extend(is_outdated.then_some((point.state.timestamp, since)));
            let is_replaced = is_outdated && since + self.rewrite_window <= contact_time;
            probe!("data_sync.target_replaced" if is_replaced);
            is_replaced
        };
        let snapshots = points.points.extract_if(.., is_removed).filter(|point| point.snapshot.is_some());
        points.abandoned_snapshots.extend(snapshots.map(|point| point.state.timestamp));
    }

    /// R5.
    fn slide_window(&mut self, points: &mut RecoveryPoints, poll: &PollResult, contact_time: Duration) {
        let settled = &points.points[..=points.get_settled_index()];
        let published = poll.origin.published.unwrap_or(0).max(poll.state.position);
        for point in settled {
            let timers = self.timers.get_mut(&point.state.timestamp).expect("each point has timers");
            if *timers.settled_at.get_or_insert(contact_time) + self.rewrite_window <= contact_time {
                timers.release_position.get_or_insert(published);
            }
        }
        let settled_position = settled[settled.len() - 1].state.position;
        let replaces_earlier_points =
            |point| self.get_timers(point).release_position.is_some_and(|position| position <= settled_position);
        let oldest_index = settled.iter().rposition(replaces_earlier_points).unwrap_or(0);
        points.points.drain(..oldest_index);
    }

    /// The site holds the data of a removed point, and keeps what the origin has written or ended in the window.
    fn thin_points(&self, points: &mut RecoveryPoints) {
        for index in (1..points.points.len() - 1).rev() {
            let [previous, point, next] = [index - 1, index, index + 1].map(|index| &points.points[index]);
            let interval = self.get_timers(next).created_at.saturating_sub(self.get_timers(previous).created_at);
            let is_redundant = !point.is_pending() && !point.is_marker && next.status == point.status;
            if is_redundant && interval < self.rewrite_window / POINTS_PER_WINDOW {
                points.points.remove(index);
            }
        }
    }

    fn trim_history(&self, points: &mut RecoveryPoints, timestamp: u64) {
        let window = points.get_window();
        let (start, last_change) = (window.oldest.timestamp, window.last_cut.timestamp);
        let is_idle = Duration::from_nanos(timestamp.saturating_sub(last_change)) >= self.rewrite_window;
        // A retirement also needs the later changes of other sites to the files whose data is missing.
        let end = if is_idle && !points.points.iter().any(Point::is_pending) { last_change } else { u64::MAX };
        points.history.retain_mut(|range| {
            *range = start.max(*range.start())..=end.min(*range.end());
            !RangeInclusive::is_empty(range)
        });
    }
}
