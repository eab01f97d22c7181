//! The durable points of one origin. They change only with the commit of a site-wide job, so a failover loses none.

use std::ops::RangeInclusive;

use pandofs_types::SnapshotKind;
use serde::{Deserialize, Serialize};

use crate::origin::MAX_LISTED_MARKER_COUNT;
use crate::{OriginStatus, RecoveryPoint, RecoveryWindow};

/// With one set of versions for each of many overlapping `sync` calls, a site would never catch up.
const MAX_PENDING_MARKER_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum PointStatus {
    Incomplete,
    LacksPredecessor,
    Complete,
    Settled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Point {
    pub state: RecoveryPoint,
    pub status: PointStatus,
    /// Whether a `sync` waits for exactly this point.
    pub is_marker: bool,
    /// Set while the point is incomplete, if a snapshot has its timestamp.
    pub snapshot: Option<SnapshotKind>,
}

impl Point {
    pub fn is_pending(&self) -> bool {
        self.status < PointStatus::Complete
    }

    /// Whether it is the incomplete point of a snapshot that a user relies on, and so is never replaced.
    pub fn has_required_snapshot(&self) -> bool {
        self.snapshot.is_some_and(|kind| kind != SnapshotKind::Scheduled)
    }

    pub fn is_target(&self) -> bool {
        self.is_pending() && !self.is_marker && self.snapshot.is_none()
    }
}

/// How far the site has got with the retirement of the origin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RetirementPhase {
    #[default]
    NotStarted,
    Started,
    /// Files whose data was lost are being restored, so a later state is no substitute for the window.
    Recovering,
    Finished,
}

/// The effect of a merge or of another site-wide job on one origin.
#[derive(Clone, Copy, Debug, Default)]
pub struct CommittedJob {
    /// The state after the job.
    pub state: RecoveryPoint,
    pub has_operations: bool,
    /// Whether its cut has stopped at a marker.
    pub is_at_marker: bool,
    /// The kind of the snapshot that it creates.
    pub snapshot: Option<SnapshotKind>,
    pub retirement: RetirementPhase,
}

/// This is a stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryPoints {
    /// Sorted, and not empty. The settled ones come first, and there is at least one.
    pub(crate) points: Vec<Point>,
    pub(crate) last_cut: RecoveryPoint,
    /// The greatest position of a point at which a `sync` can succeed.
    pub(crate) synced: u64,
    /// The awaited markers whose own points have satisfied their calls.
    pub(crate) exact_markers: Vec<u64>,
    /// The commit timestamps whose history is retained, without the times in which the origin was idle or cut off. The last one
    /// can end at [`u64::MAX`]. Empty if all operations have left the window: the only point is then the present state.
    pub(crate) history: Vec<RangeInclusive<u64>>,
    /// An administrator has given up the data of the window up to this state.
    released: RecoveryPoint,
    /// As in [`crate::FetchReport`].
    pub(crate) skipped_at: u64,
    /// The position of the last discard whose version a point has needed as a predecessor, and has given up.
    pub(crate) abandoned_discard: u64,
    /// The timestamps of the snapshots whose versions the site has ceased to fetch.
    pub(crate) abandoned_snapshots: Vec<u64>,
}

impl RecoveryPoints {
    /// For a site that has no stored points: a new or added one, or one that was upgraded from format 3.
    pub fn new(complete: u64, merged: u64) -> Self {
        let create_point = |position| Point {
            state: RecoveryPoint { position, timestamp: 0 },
            status: PointStatus::Settled,
            is_marker: false,
            snapshot: None,
        };
        // The point at position 0 retains what format 3 had kept before `complete`.
        let mut points = vec![create_point(0), create_point(complete)];
        points.dedup();
        Self {
            points,
            last_cut: RecoveryPoint { position: merged, timestamp: 0 },
            synced: complete,
            exact_markers: Vec::new(),
            history: Vec::new(),
            released: RecoveryPoint::default(),
            skipped_at: 0,
            abandoned_discard: 0,
            abandoned_snapshots: Vec::new(),
        }
    }

    pub fn record_job(&mut self, job: CommittedJob) {
        let CommittedJob { state, has_operations, is_at_marker, snapshot, retirement } = job;
        if retirement == RetirementPhase::Finished {
            let abandoned_snapshots = self.list_incomplete_snapshots().collect();
            *self = Self { abandoned_snapshots, ..Self::new(state.position, state.position) };
            self.points.drain(..self.points.len() - 1);
            return;
        }
        if has_operations {
            self.last_cut = state;
        }
        let (last, is_frozen) = (self.get_last_point(), retirement == RetirementPhase::Recovering);
        let is_current = last.state.position >= self.last_cut.position;
        let needs_point = !is_current || last.is_marker && last.state.position < state.position;
        let mut snapshot = snapshot.filter(|_| !is_current || last.is_pending());
        if snapshot.take_if(|kind| is_frozen || !self.accepts_snapshot(*kind, state.position)).is_some() {
            self.abandoned_snapshots.push(state.timestamp);
        }
        let adds_point = !is_frozen
            && (is_at_marker || snapshot.is_some() || needs_point && !self.points.iter().any(Point::is_target));
        let is_retiring = retirement != RetirementPhase::NotStarted;
        let needs_window = !is_current || self.points.len() > 1;
        if adds_point || has_operations || is_retiring || needs_window && self.history.is_empty() {
            self.open_history(state.timestamp);
        } else if !needs_window {
            self.history.clear();
        }
        if adds_point {
            self.points.push(Point { state, status: PointStatus::Incomplete, is_marker: is_at_marker, snapshot });
        } else if is_current && !last.is_marker {
            // The origin has no operation between the two positions.
            self.points.last_mut().expect("there is a settled point").state.position = state.position;
            if self.synced >= last.state.position {
                self.synced = state.position;
            }
        }
    }

    /// With the versions of each scheduled snapshot, a site behind a slow link would never catch up.
    fn accepts_snapshot(&self, kind: SnapshotKind, position: u64) -> bool {
        let is_earlier = |point: &Point| point.snapshot == Some(kind) && point.state.position < position;
        kind != SnapshotKind::Scheduled || !self.points.iter().any(is_earlier)
    }

    /// Forgets the snapshots whose timestamps do not pass `exists`.
    pub fn retain_snapshots(&mut self, exists: impl Fn(u64) -> bool) {
        self.abandoned_snapshots.retain(|&timestamp| exists(timestamp));
        for point in &mut self.points {
            point.snapshot.take_if(|_| !exists(point.state.timestamp));
        }
    }

    /// The timestamps of the snapshots of which the site can lack a version.
    pub fn list_incomplete_snapshots(&self) -> impl Iterator<Item = u64> {
        let pending = self.points.iter().filter(|point| point.snapshot.is_some());
        pending.map(|point| point.state.timestamp).chain(self.abandoned_snapshots.iter().copied())
    }

    fn open_history(&mut self, timestamp: u64) {
        let mut start = timestamp;
        if self.history.is_empty() {
            for point in self.points.iter_mut().rev() {
                start -= 1;
                point.state.timestamp = start;
            }
        }
        if self.history.last().is_none_or(|range| *range.end() < u64::MAX) {
            self.history.push(start..=u64::MAX);
        }
    }

    /// Gives up all data that only the window keeps, except that of the pending points.
    pub fn release_data(&mut self) {
        let last_complete = self.points.iter().rfind(|point| !point.is_pending());
        let timestamp = last_complete.map_or(0, |point| point.state.timestamp);
        self.released = RecoveryPoint { position: self.get_window().last_cut.position, timestamp };
    }

    pub(crate) fn add_exact_marker(&mut self, marker: u64) {
        self.exact_markers.push(marker);
        self.exact_markers.drain(..self.exact_markers.len().saturating_sub(MAX_LISTED_MARKER_COUNT));
    }

    pub(crate) fn get_last_point(&self) -> Point {
        self.points[self.points.len() - 1]
    }

    pub(crate) fn get_settled_index(&self) -> usize {
        self.points.iter().take_while(|point| point.status == PointStatus::Settled).count() - 1
    }

    pub(crate) fn get_complete_index(&self) -> usize {
        self.points.iter().take_while(|point| point.status > PointStatus::Incomplete).count() - 1
    }

    /// Whether a cut must stop at `marker`.
    pub fn accepts_marker(&self, marker: u64, origin: &OriginStatus) -> bool {
        let pending_count = self.points.iter().filter(|point| point.is_marker && point.is_pending()).count();
        pending_count < MAX_PENDING_MARKER_COUNT && !origin.is_marker_obsolete(marker)
    }

    pub fn get_window(&self) -> RecoveryWindow {
        let last = self.get_last_point().state;
        RecoveryWindow {
            oldest: self.points[0].state,
            settled: self.points[self.get_settled_index()].state,
            complete: self.points[self.get_complete_index()].state,
            last_cut: RecoveryPoint {
                position: self.last_cut.position.max(last.position),
                timestamp: self.last_cut.timestamp.max(last.timestamp),
            },
        }
    }

    /// The commit timestamp of the last merge with operations of the origin.
    pub fn get_last_merge_timestamp(&self) -> u64 {
        self.last_cut.timestamp
    }

    pub fn get_skip_timestamp(&self) -> u64 {
        self.skipped_at
    }

    /// A `sync` that has started before this position must not succeed, except at its own marker.
    pub fn get_abandoned_discard(&self) -> u64 {
        self.abandoned_discard
    }

    pub fn get_synced_position(&self) -> u64 {
        self.synced
    }

    /// The versions that the origin has written or ended up to this position need not be kept for the window.
    pub fn get_releasable_position(&self) -> u64 {
        self.points[0].state.position.max(self.released.position)
    }

    /// That of the first incomplete point, or else of the last one.
    pub fn find_next_position(&self) -> u64 {
        self.points.get(self.get_complete_index() + 1).copied().unwrap_or(self.get_last_point()).state.position
    }

    pub fn list_pending_positions(&self) -> impl Iterator<Item = u64> {
        self.points.iter().filter(|point| point.is_pending()).map(|point| point.state.position)
    }

    pub fn list_unconfirmed_markers(&self) -> impl Iterator<Item = u64> {
        self.points.iter().filter(|point| point.is_marker).map(|point| point.state.position)
    }

    pub fn list_exact_markers(&self) -> impl Iterator<Item = u64> {
        self.exact_markers.iter().copied()
    }

    /// The commit timestamps whose rows must stay readable.
    pub fn list_retained_ranges(&self) -> Vec<RangeInclusive<u64>> {
        self.history.clone()
    }

    /// The commit timestamps whose data must be kept as well.
    pub fn list_pins(&self) -> Vec<u64> {
        let timestamps = self.points.iter().map(|point| point.state.timestamp);
        timestamps.filter(|&timestamp| !self.history.is_empty() && timestamp > self.released.timestamp).collect()
    }
}
