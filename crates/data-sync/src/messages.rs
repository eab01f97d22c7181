//! What the state machines tell each other about one origin.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Creations;

/// A state of the site. This is a stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryPoint {
    /// How far the site had merged the origin.
    pub position: u64,
    /// A commit timestamp of the site, as of which its rows show that state. It identifies the point.
    pub timestamp: u64,
}

/// The states that a site retains in case the origin is lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryWindow {
    pub oldest: RecoveryPoint,
    pub settled: RecoveryPoint,
    /// The newest point that is complete, as are all earlier ones.
    pub complete: RecoveryPoint,
    /// The state after the last operation of the origin.
    pub last_cut: RecoveryPoint,
}

/// From the origin to the other sites.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginStatus {
    /// At least the position of the last operation. `None` while a shard does not answer.
    pub published: Option<u64>,
    /// Each operation after `published` is at least W later than those up to this position.
    pub aged: u64,
    /// The markers for which a `sync` waits. The list is complete up to `listed_through`.
    pub awaited_markers: Vec<u64>,
    pub listed_through: u64,
}

impl OriginStatus {
    pub fn is_marker_obsolete(&self, marker: u64) -> bool {
        marker <= self.listed_through && !self.awaited_markers.contains(&marker)
    }
}

/// From the topology leader to each shard. Its points are durable.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchDirective {
    /// Each point that is not in `points` yet will have at least this position, and a greater timestamp.
    pub horizon: RecoveryPoint,
    /// The position of the settled point.
    pub settled: u64,
    /// The later points, each with whether it is complete.
    pub points: Vec<(RecoveryPoint, bool)>,
    /// Those of the pending points of the sites that get the origin's data only through this one.
    pub relayed_positions: Vec<u64>,
    /// A `sync` waits for the versions that were discarded at these positions and can still become predecessors.
    pub awaited_discards: Range<u64>,
    /// By the position of a point or of `horizon`: that state is at least W later than the operations up to this position.
    pub ages: BTreeMap<u64, u64>,
    /// Those of all shards, by the `discarding_users` of the last reports. They are complete up to `creations_through`.
    pub creations: Creations,
    pub creations_through: u64,
}

impl FetchDirective {
    pub(crate) fn get_aged_position(&self, position: u64) -> u64 {
        self.ages.get(&position).copied().unwrap_or(0)
    }

    pub fn list_incomplete_points(&self) -> impl Iterator<Item = RecoveryPoint> {
        self.points.iter().filter(|(_, is_complete)| !is_complete).map(|&(point, _)| point)
    }

    pub fn list_relayed_points(&self) -> impl Iterator<Item = RecoveryPoint> {
        self.relayed_positions.iter().map(|&position| RecoveryPoint { position, timestamp: 0 })
    }
}

/// What a shard lacks for one point. The positions are 0 if there is no such version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PointReport {
    pub point: RecoveryPoint,
    pub is_incomplete: bool,
    /// Whether no site can supply one of its versions.
    pub is_unobtainable: bool,
    /// Whether the origin has answered that it no longer holds such a version.
    pub is_freed: bool,
    /// An estimate, without predecessors. It is 0 only if the origin has freed all missing versions.
    pub missing_bytes: u64,
    pub lacks_predecessor: bool,
    /// The missing versions that the point needs because their successors can have other paths.
    pub succession_bytes: u64,
    /// The last discard of a missing version up to the point.
    pub last_discard: u64,
    /// The last of those whose version can still become a predecessor.
    pub last_undecided_discard: u64,
    /// The last discard of a predecessor that the point needs, and that the site cannot get or store.
    pub last_unobtainable_discard: u64,
}

/// From each shard to the topology leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchReport {
    /// The report reflects the origin's log up to here.
    pub scanned: u64,
    /// For the newest state, without predecessors. [`u64::MAX`] if it is unknown.
    pub missing_bytes: u64,
    /// As in [`PointReport`] for the newest state, if all discarding users go on to create files.
    pub succession_bytes: u64,
    /// The report reflects the creations of all shards up to here. `None` if it does not depend on them.
    pub creations_through: Option<u64>,
    /// Those after the settled point.
    pub creations: Creations,
    /// The uids of those who have discarded a missing version, after which no creation is known.
    pub discarding_users: BTreeSet<u32>,
    pub is_out_of_space: bool,
    /// The commit timestamp at which a version was last skipped.
    pub skipped_at: u64,
    pub points: Vec<PointReport>,
}

impl FetchReport {
    /// The report for the versions of both. It has the points that both have.
    pub fn combine(mut self, other: &Self) -> Self {
        self.scanned = self.scanned.min(other.scanned);
        self.missing_bytes = self.missing_bytes.saturating_add(other.missing_bytes);
        self.succession_bytes = self.succession_bytes.saturating_add(other.succession_bytes);
        self.creations_through = self.creations_through.into_iter().chain(other.creations_through).min();
        self.creations.add_all(&other.creations);
        self.discarding_users.extend(&other.discarding_users);
        self.is_out_of_space |= other.is_out_of_space;
        self.skipped_at = self.skipped_at.max(other.skipped_at);
        self.points.retain_mut(|total| {
            let Some(part) = other.find_point(total.point) else { return false };
            total.is_incomplete |= part.is_incomplete;
            total.is_unobtainable |= part.is_unobtainable;
            total.is_freed |= part.is_freed;
            total.missing_bytes = total.missing_bytes.saturating_add(part.missing_bytes);
            total.lacks_predecessor |= part.lacks_predecessor;
            total.succession_bytes = total.succession_bytes.saturating_add(part.succession_bytes);
            total.last_discard = total.last_discard.max(part.last_discard);
            total.last_undecided_discard = total.last_undecided_discard.max(part.last_undecided_discard);
            total.last_unobtainable_discard = total.last_unobtainable_discard.max(part.last_unobtainable_discard);
            true
        });
        self
    }

    /// The report has each predecessor that the operations up to here imply.
    pub(crate) fn get_decided_position(&self) -> u64 {
        self.scanned.min(self.creations_through.unwrap_or(u64::MAX))
    }

    pub(crate) fn find_point(&self, point: RecoveryPoint) -> Option<&PointReport> {
        self.points.iter().find(|report| report.point.timestamp == point.timestamp)
    }
}
