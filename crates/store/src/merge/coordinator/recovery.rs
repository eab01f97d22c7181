//! Drives the recovery points of all origins on the topology leader. [`pandofs_data_sync`] has their rules.
//!
//! A poll changes a copy of the stored points, and the next job stores that copy. Shards and other sites are told only what is stored.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use pandofs_data_sync::{
    CommittedJob, FetchDirective, FetchReport, PointTracker, PollResult, RecoveryPoint, RecoveryPoints, RetirementPhase,
};
use pandofs_runtime::codec::encode;
use pandofs_transport::SiteId;

use super::Coordinator;
use super::poller::Poll;
use crate::merge::job::CallCounts;
use crate::merge::poll::Directive;
use crate::replication::gossip::Gossip;
use crate::shard::rows::{MergeState, encode_recovery_key};
use crate::{RetainedHistory, RetentionOwner, Shards, SnapshotEvent, Write, WriteBatch, create_retention_write};

/// By origin.
pub(super) type SitePoints = BTreeMap<SiteId, RecoveryPoints>;

/// The volatile state of one term.
pub(super) struct PointTrackers {
    trackers: BTreeMap<SiteId, PointTracker>,
    /// Each point that is not stored yet will have a greater timestamp.
    horizon: u64,
}

impl PointTrackers {
    pub fn new(shards: &Shards) -> Self {
        let trackers =
            shards.list_peer_sites().map(|origin| (origin, PointTracker::new(shards.options.rewrite_window)));
        Self { trackers: trackers.collect(), horizon: 0 }
    }

    /// The other fields of `directive` must be current.
    pub fn update_directive(&self, directive: &mut Directive, shards: &Shards, stored: &SitePoints, gossip: &Gossip) {
        let timestamp = stored.values().map(RecoveryPoints::get_last_merge_timestamp).fold(self.horizon, u64::max);
        for (&origin, points) in stored {
            let horizon = RecoveryPoint { position: directive.merged.get(origin), timestamp };
            let fetches = match directive.retirements.get_final_cut(origin) {
                Some(_) => FetchDirective { horizon, settled: horizon.position, ..FetchDirective::default() },
                None => FetchDirective {
                    relayed_positions: gossip.list_relayed_positions(shards.site, origin),
                    ..self.trackers[&origin].create_directive(points, gossip.get_origin_status(origin), horizon)
                },
            };
            directive.fetches.insert(origin, fetches);
            let is_kept = directive.retirements.get(origin).is_some() && shards.has_retired_window(origin);
            directive.releasable.set(origin, if is_kept { 0 } else { points.get_releasable_position() });
        }
    }
}

/// What a job stores about the points.
pub(super) struct PointChanges {
    points: SitePoints,
    /// Those at whose markers the cut of the job stops.
    pub marker_origins: Vec<SiteId>,
    /// The snapshots that the job creates and deletes.
    pub snapshot_events: Vec<SnapshotEvent>,
    /// The origin whose window an administrator has released.
    released_origin: Option<SiteId>,
    /// The added sites that no longer need the data from before their addition.
    imported_sites: Vec<SiteId>,
}

impl PointChanges {
    fn new(points: SitePoints) -> Self {
        Self {
            points,
            marker_origins: Vec::new(),
            snapshot_events: Vec::new(),
            released_origin: None,
            imported_sites: Vec::new(),
        }
    }

    /// The writes of a job that commits at `timestamp`. Raises the complete positions of `state`, which the job stores.
    pub fn create_writes(
        &self,
        shards: &Shards,
        state: &mut MergeState,
        calls: &CallCounts,
        timestamp: u64,
    ) -> WriteBatch {
        let (stored, mut writes) = (shards.load_recovery_points(), WriteBatch::default());
        let snapshot_timestamps = shards.apply_snapshot_events(&self.snapshot_events, timestamp, &mut writes);
        for (origin, mut points) in self.points.clone() {
            state.complete.raise(origin, points.get_window().complete.position);
            points.record_job(CommittedJob {
                state: RecoveryPoint { position: state.merged.get(origin), timestamp },
                has_operations: calls.0.get(&origin).is_some_and(|&call_count| call_count > 0),
                is_at_marker: self.marker_origins.contains(&origin),
                snapshot: self.snapshot_events.iter().find_map(SnapshotEvent::get_created_kind),
                retirement: get_retirement_phase(state, origin),
            });
            if let Some(timestamps) = &snapshot_timestamps {
                points.retain_snapshots(|timestamp| timestamps.contains(&timestamp));
            }
            if points != stored[&origin] {
                writes.push(Write::Put { key: &encode_recovery_key(origin)[..], value: &encode(&points) });
            }
            let retained = describe_retention(&points);
            if retained != describe_retention(&stored[&origin]) {
                writes.push(create_retention_write(RetentionOwner::Recovery(origin), &retained));
            }
        }
        // The logs have all later versions, and are not trimmed before an added site has settled.
        let stored_additions = LazyCell::new(|| shards.load_merge_state().added_at);
        for (site, _) in state.added_at.iterate().filter(|&(site, time)| time > stored_additions.get(site)) {
            let retained = RetainedHistory { ranges: Vec::new(), pins: vec![timestamp] };
            writes.push(create_retention_write(RetentionOwner::from_added_site(site), &retained));
        }
        for &site in &self.imported_sites {
            writes.push(create_retention_write(RetentionOwner::from_added_site(site), &RetainedHistory::default()));
        }
        if let Some(origin) = self.released_origin {
            writes.push(create_retention_write(RetentionOwner::Retirement(origin), &RetainedHistory::default()));
        }
        writes
    }
}

fn describe_retention(points: &RecoveryPoints) -> RetainedHistory {
    RetainedHistory { ranges: points.list_retained_ranges(), pins: points.list_pins() }
}

fn get_retirement_phase(state: &MergeState, origin: SiteId) -> RetirementPhase {
    match state.retirements.get(origin) {
        None => RetirementPhase::NotStarted,
        Some(retirement) if !retirement.is_final => RetirementPhase::Started,
        Some(_) if state.retirements.is_recovered(origin, state.complete.get(origin)) => RetirementPhase::Finished,
        Some(_) => RetirementPhase::Recovering,
    }
}

impl Coordinator {
    /// Runs between two jobs. `state` is the stored one.
    pub(super) fn advance_points(&mut self, poll: &Poll, state: &MergeState) {
        let (shards, gossip) = (&self.merges.shards, self.merges.replication.gossip.borrow());
        let PointTrackers { trackers, horizon } = &mut *self.poller.point_trackers.borrow_mut();
        let (mut site_points, fetched) = (shards.load_recovery_points(), poll.find_minimum(|report| &report.complete));
        *horizon = self.leader.clock.generate_timestamp();
        // The inbox of an import's source also stands for the data that other origins wrote before the snapshot.
        let import_source = state.import_source.filter(|&(source, timestamp)| state.complete.get(source) < timestamp);
        for (&origin, points) in &mut site_points {
            let position = state.merged.get(origin);
            if import_source.is_some_and(|(source, _)| source != origin) {
                continue;
            } else if state.retirements.get_final_cut(origin).is_some() {
                self.poller.directive.borrow_mut().complete.raise(origin, position.min(fetched.get(origin)));
            } else if let Some(report) = combine_reports(poll, origin) {
                let result = PollResult {
                    report: &report,
                    origin: gossip.get_origin_status(origin),
                    is_origin_reachable: gossip.is_reachable(shards.site, origin),
                    state: RecoveryPoint { position, timestamp: *horizon },
                };
                let tracker = trackers.get_mut(&origin).expect("each origin has a tracker");
                tracker.handle_poll(points, &result, self.leader.runtime.get_monotonic_time());
            }
        }
        let released_origin = self.merges.replication.release_request.take();
        if let Some(points) = released_origin.and_then(|origin| site_points.get_mut(&origin)) {
            points.release_data();
        }
        let has_imported = |&site: &SiteId| {
            (gossip.get_position(site).settled.get(shards.site) > 0 || state.retirements.get_final_cut(site).is_some())
                && shards.has_retention(RetentionOwner::from_added_site(site))
        };
        let imported_sites = state.added_at.iterate().map(|(site, _)| site).filter(has_imported).collect();
        self.point_changes = Some(PointChanges { released_origin, imported_sites, ..PointChanges::new(site_points) });
    }

    pub(super) fn take_point_changes(&mut self) -> PointChanges {
        self.point_changes.take().unwrap_or_else(|| PointChanges::new(self.merges.shards.load_recovery_points()))
    }

    /// Whether a job without a cut would change the stored points.
    pub(super) fn has_point_changes(&self, state: &MergeState) -> bool {
        let (shards, timestamp) = (&self.merges.shards, self.leader.clock.get_highest_timestamp());
        let create_writes = |changes: &PointChanges| {
            changes.create_writes(shards, &mut state.clone(), &CallCounts::default(), timestamp)
        };
        self.point_changes.as_ref().is_some_and(|changes| !create_writes(changes).is_empty())
    }
}

/// `None` if a shard has yet to check its own history.
fn combine_reports(poll: &Poll, origin: SiteId) -> Option<FetchReport> {
    let mut reports = poll.reports.iter().map(|report| report.fetches.get(&origin));
    let first = reports.next()??.clone();
    reports.try_fold(first, |total, report| Some(total.combine(report?)))
}
