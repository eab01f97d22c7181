//! The state machines together, for one shard. Positions and timestamps are nanoseconds of one clock.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pandofs_runtime::codec::encode;
use pandofs_types::{SiteId, SnapshotKind};

use super::*;

const UID: u32 = 1000;
const WINDOW_SECONDS: u64 = 30;
const WINDOW: Duration = Duration::from_secs(WINDOW_SECONDS);

/// A site that merges every operation at once, and fetches only what the test tells it to.
struct Site {
    now: Duration,
    position: u64,
    is_origin_available: bool,
    is_out_of_space: bool,
    origin: OriginTracker,
    ledger: VersionLedger,
    /// The missing versions, each with the position of its end.
    missing: Vec<(VersionKey, u64)>,
    /// The missing versions that the origin does not supply, each with whether it has freed it.
    unobtainable: BTreeMap<VersionKey, bool>,
    points: RecoveryPoints,
    tracker: PointTracker,
    markers: BTreeSet<u64>,
}

impl Site {
    fn new() -> Self {
        Self {
            now: Duration::from_secs(1),
            position: 0,
            is_origin_available: true,
            is_out_of_space: false,
            origin: OriginTracker::new(WINDOW, Duration::ZERO),
            ledger: VersionLedger::default(),
            missing: Vec::new(),
            unobtainable: BTreeMap::new(),
            points: RecoveryPoints::new(0, 0),
            tracker: PointTracker::new(WINDOW),
            markers: BTreeSet::new(),
        }
    }

    fn get_state(&self) -> RecoveryPoint {
        RecoveryPoint { position: self.position, timestamp: self.now.as_nanos() as u64 }
    }

    fn get_directive(&self) -> FetchDirective {
        self.tracker.create_directive(&self.points, &self.origin.get_status(self.now), self.get_state())
    }

    fn get_settled(&self) -> u64 {
        self.points.get_window().settled.position
    }

    fn create_operation(&mut self, subject: u64) -> VersionKey {
        self.now += Duration::from_millis(1);
        self.position = self.now.as_nanos() as u64;
        VersionKey { position: self.position, subject }
    }

    fn change_file(&mut self, subject: u64, ending: Ending, byte_count: u64) -> VersionKey {
        let key = self.create_operation(subject);
        let context = (ending == Ending::Unlink).then_some(DiscardContext { uid: UID, name_classes: [0; 2] });
        self.ledger.end_version(VersionEnd { operation: key, ending, byte_count, discarded: None, context });
        for (_, end) in self.missing.iter_mut().filter(|(version, _)| version.subject == subject) {
            *end = key.position.min(*end);
        }
        if byte_count > 0 {
            self.ledger.add_version(key, byte_count);
            self.missing.push((key, u64::MAX));
        }
        key
    }

    fn write_file(&mut self, subject: u64, byte_count: u64) -> VersionKey {
        self.change_file(subject, Ending::Edit, byte_count)
    }

    fn create_file(&mut self, subject: u64, uid: u32, byte_count: u64) -> VersionKey {
        let position = self.create_operation(subject).position;
        self.ledger.add_creation(position, uid, WINDOW);
        self.write_file(subject, byte_count)
    }

    fn unlink_file(&mut self, subject: u64) {
        self.change_file(subject, Ending::Unlink, 0);
    }

    fn find_missing_versions(&self, point: RecoveryPoint) -> MissingVersions {
        let versions = self.missing.iter().filter(|&&(key, end)| (key.position..end).contains(&point.position));
        let states = Vec::from_iter(versions.map(|(key, _)| self.unobtainable.get(key).copied()));
        MissingVersions {
            has_pending: states.iter().any(|&state| state != Some(true)),
            has_unobtainable: states.iter().any(Option::is_some),
            has_freed: states.contains(&Some(true)),
        }
    }

    fn fetch_version(&mut self, key: VersionKey) {
        self.ledger.record_fetch(key);
        self.missing.retain(|(version, _)| *version != key);
    }

    fn commit_job(&mut self, has_operations: bool, is_at_marker: bool) {
        self.now += Duration::from_millis(1);
        self.points.record_job(CommittedJob {
            state: self.get_state(),
            has_operations,
            is_at_marker,
            ..Default::default()
        });
    }

    fn merge_cut(&mut self) {
        self.commit_job(true, false);
    }

    fn take_snapshot(&mut self, kind: SnapshotKind) -> u64 {
        self.now += Duration::from_millis(1);
        self.points.record_job(CommittedJob { state: self.get_state(), snapshot: Some(kind), ..Default::default() });
        self.get_state().timestamp
    }

    fn start_sync(&mut self) -> u64 {
        let marker = self.create_operation(0).position;
        self.markers.insert(marker);
        self.commit_job(true, self.points.accepts_marker(marker, &self.origin.get_status(self.now)));
        marker
    }

    /// `None` while the call waits, and then whether it is exact.
    fn get_sync_result(&self, marker: u64) -> Option<bool> {
        let is_waiting = self.points.list_unconfirmed_markers().any(|each| each == marker);
        (self.points.get_synced_position() >= marker && !is_waiting)
            .then(|| self.points.list_exact_markers().any(|each| each == marker))
    }

    fn list_fetches(&self) -> Vec<(VersionKey, bool)> {
        self.ledger
            .list_discard_fetches(&self.get_directive())
            .map(|fetch| (fetch.version, fetch.is_optional))
            .collect()
    }

    fn run_seconds(&mut self, seconds: u64) {
        for _ in 0..4 * seconds {
            self.now += Duration::from_millis(249);
            for &marker in &self.markers {
                self.origin.renew_call(&[SiteId(1)], marker - 1, Some(marker), self.now);
            }
            self.origin.record_poll(self.is_origin_available.then_some(self.position), self.now);
            let directive = self.get_directive();
            self.ledger.advance_scan(self.position);
            self.ledger.follow_directive(&directive);
            let find_missing = |point| self.find_missing_versions(point);
            let report = &self.ledger.create_report(&directive, self.is_out_of_space, find_missing);
            let origin = &self.origin.get_status(self.now);
            let poll = PollResult { report, origin, is_origin_reachable: true, state: self.get_state() };
            self.tracker.handle_poll(&mut self.points, &poll, self.now);
            self.commit_job(false, false);
        }
    }
}

#[test]
fn a_target_is_replaced_only_by_a_state_that_has_lacked_under_half_as_much_for_the_window() {
    for (byte_count, is_replaced) in [(50, false), (49, true)] {
        let mut site = Site::new();
        let version = site.write_file(1, 100);
        site.merge_cut();
        site.change_file(1, Ending::Unlink, 0);
        site.write_file(2, byte_count);
        site.merge_cut();
        for (seconds, is_target) in [(WINDOW_SECONDS - 1, true), (3, !is_replaced)] {
            site.run_seconds(seconds);
            assert_eq!(site.points.list_pending_positions().eq([version.position]), is_target, "{byte_count}");
        }
    }
}

#[test]
fn a_deleted_version_is_needed_if_any_user_creates_a_file_within_the_window() {
    for (uid, seconds, is_needed) in [(UID, WINDOW_SECONDS - 1, true), (UID, WINDOW_SECONDS + 1, false), (0, 1, true)] {
        let mut site = Site::new();
        let version = site.write_file(1, 100);
        site.unlink_file(1);
        let marker = site.start_sync();
        site.run_seconds(seconds);
        site.create_file(2, uid, 100);
        site.merge_cut();
        site.run_seconds(2 * WINDOW_SECONDS);
        assert_eq!(site.list_fetches() == [(version, false)], is_needed, "uid={uid}, seconds={seconds}");
        assert_eq!(site.get_sync_result(marker).is_none(), is_needed, "uid={uid}, seconds={seconds}");
    }
}

#[test]
fn a_later_temporary_file_does_not_replace_a_deleted_version() {
    let mut site = Site::new();
    let first = site.create_file(1, UID, 100);
    site.unlink_file(1);
    let second = site.create_file(2, UID, 100);
    site.unlink_file(2);
    site.merge_cut();
    site.create_file(3, UID, 100);
    site.merge_cut();
    site.run_seconds(1);
    assert_eq!(site.list_fetches(), [(first, false), (second, false)]);
}

#[test]
fn an_outage_of_the_origin_does_not_end_the_need_for_a_deleted_version() {
    let mut site = Site::new();
    let version = site.write_file(1, 100);
    site.unlink_file(1);
    site.merge_cut();
    site.is_origin_available = false;
    site.run_seconds(2 * WINDOW_SECONDS);
    site.is_origin_available = true;
    let fragment = site.create_file(2, UID, 1);
    site.fetch_version(fragment);
    let marker = site.start_sync();
    site.write_file(2, 100);
    site.merge_cut();
    site.run_seconds(2 * WINDOW_SECONDS);
    assert_eq!((site.get_sync_result(marker), site.list_fetches()), (None, vec![(version, false)]));
}

#[test]
fn a_named_discard_is_needed_unless_the_site_has_fetched_its_version() {
    for is_fetched in [false, true] {
        let mut site = Site::new();
        let version = site.create_operation(1);
        if is_fetched {
            site.fetch_version(version);
        }
        let (operation, discarded) = (site.create_operation(1), Some((version, 100)));
        site.ledger.end_version(VersionEnd {
            operation,
            ending: Ending::Edit,
            byte_count: 5,
            discarded,
            context: None,
        });
        let marker = site.start_sync();
        site.run_seconds(2 * WINDOW_SECONDS);
        assert_eq!(site.get_sync_result(marker).is_some(), is_fetched);
        assert_eq!(site.list_fetches() == [(version, false)], !is_fetched);
    }
}

#[test]
fn a_large_deleted_version_is_skipped_for_a_point_that_has_its_small_successor() {
    let mut site = Site::new();
    site.write_file(1, 1000);
    site.unlink_file(1);
    for subject in 2..WINDOW_SECONDS + 8 {
        assert!(subject > WINDOW_SECONDS || site.get_settled() == 0, "subject={subject}");
        let version = site.create_file(subject, UID, 1);
        site.fetch_version(version);
        site.merge_cut();
        site.run_seconds(1);
    }
    assert_eq!(site.get_settled(), site.position);
}

#[test]
fn only_the_discard_of_a_missing_version_delays_settling() {
    for is_held in [false, true] {
        let mut site = Site::new();
        let version = site.write_file(1, 100);
        site.change_file(1, Ending::RenameOver, 0);
        if is_held {
            site.fetch_version(version);
        }
        site.merge_cut();
        for (seconds, is_settled) in [(1, is_held), (WINDOW_SECONDS - 2, is_held), (3, true)] {
            site.run_seconds(seconds);
            assert_eq!(site.get_settled() == site.position, is_settled, "{is_held}");
        }
    }
}

#[test]
fn the_window_does_not_pass_during_an_outage_of_the_origin() {
    let mut site = Site::new();
    site.write_file(1, 100);
    site.change_file(1, Ending::Unlink, 0);
    let marker = site.start_sync();
    for (is_origin_available, seconds, result) in
        [(true, 20, None), (false, 100, None), (true, 8, None), (true, 4, Some(true))]
    {
        site.is_origin_available = is_origin_available;
        site.run_seconds(seconds);
        assert_eq!(site.get_sync_result(marker), result);
    }
}

#[test]
fn sync_needs_a_version_that_becomes_a_predecessor_after_its_marker() {
    let mut site = Site::new();
    let version = site.write_file(1, 100);
    site.change_file(1, Ending::Unlink, 0);
    let marker = site.start_sync();
    site.run_seconds(20);
    assert_eq!(site.list_fetches(), [(version, true)]);
    let creation = site.create_operation(2);
    site.ledger.add_predecessor(creation, version, Some(0));
    site.merge_cut();
    site.run_seconds(100);
    assert_eq!(
        (site.get_sync_result(marker), site.get_settled(), site.list_fetches()),
        (None, 0, vec![(version, false)])
    );
    site.fetch_version(version);
    site.run_seconds(1);
    assert_eq!((site.get_sync_result(marker), site.get_settled()), (Some(true), site.position));
}

#[test]
fn a_rewrite_replaces_its_predecessor_only_if_it_is_discarded_with_chunks() {
    for byte_count in [0, 100] {
        let mut site = Site::new();
        let first = site.write_file(1, 100);
        let second = site.change_file(1, Ending::Truncation, byte_count);
        site.change_file(1, Ending::Truncation, 5);
        site.merge_cut();
        site.run_seconds(1);
        assert_eq!(site.list_fetches(), [(if byte_count == 0 { first } else { second }, false)]);
    }
}

#[test]
fn each_unlink_of_format_3_has_a_predecessor_unless_the_origin_has_freed_it() {
    let mut site = Site::new();
    let version = site.write_file(1, 100);
    site.change_file(1, Ending::UnlinkWithUnknownRewrite, 0);
    site.merge_cut();
    site.run_seconds(100);
    assert_eq!((site.get_settled(), site.list_fetches()), (0, vec![(version, false)]));
    site.ledger.record_unobtainable_discard(version);
    site.run_seconds(1);
    assert_eq!(site.get_settled(), site.position);
}

#[test]
fn a_full_site_settles_without_a_predecessor_only_a_window_into_its_rewrite() {
    let mut site = Site { is_out_of_space: true, ..Site::new() };
    site.write_file(1, 100);
    let fragment = site.change_file(1, Ending::Truncation, 5);
    site.fetch_version(fragment);
    let marker = site.start_sync();
    site.run_seconds(WINDOW_SECONDS - 1);
    assert_eq!((site.get_sync_result(marker), site.get_settled()), (None, 0));
    site.run_seconds(3);
    assert_eq!((site.get_sync_result(marker), site.get_settled()), (Some(false), site.position));
    assert_eq!(site.points.get_abandoned_discard(), fragment.position);
}

#[test]
fn a_fifth_overlapping_sync_succeeds_at_a_later_point() {
    let mut site = Site::new();
    let (versions, markers): (Vec<_>, Vec<_>) = (0..5).map(|_| (site.write_file(1, 100), site.start_sync())).unzip();
    for &version in &versions[1..] {
        site.fetch_version(version);
    }
    site.run_seconds(1);
    let results = Vec::from_iter(markers.iter().map(|&marker| site.get_sync_result(marker)));
    assert_eq!((results, site.get_settled()), (vec![None, Some(true), Some(true), Some(true), Some(false)], 0));
}

#[test]
fn the_previous_state_is_retained_for_the_window_even_across_a_failover() {
    let mut site = Site::new();
    site.run_seconds(100);
    site.change_file(1, Ending::Unlink, 0);
    site.merge_cut();
    let previous_state = site.get_state().timestamp - 1;
    site.run_seconds(20);
    site.tracker = PointTracker::new(WINDOW);
    site.run_seconds(WINDOW_SECONDS - 1);
    assert_eq!((site.points.list_pins()[0], site.points.get_releasable_position()), (previous_state, 0));
    site.run_seconds(3);
    assert_eq!(site.points.get_releasable_position(), site.position);
    assert_eq!((site.points.list_pins(), site.points.list_retained_ranges()), (vec![], vec![]));
}

#[test]
fn a_busy_origin_has_a_bounded_number_of_points() {
    let mut site = Site::new();
    for subject in 0..300 {
        site.write_file(subject, 100);
        site.change_file(subject, Ending::Unlink, 0);
        site.merge_cut();
        site.run_seconds(1);
        assert!(site.points.list_pins().len() < 100, "{:?}", site.points);
    }
    assert!(Duration::from_nanos(site.position - site.get_settled()) < WINDOW + Duration::from_secs(5));
}

#[test]
fn a_manual_snapshot_stays_pending_and_delays_sync_unless_the_origin_has_freed_its_version() {
    for is_freed in [false, true] {
        let mut site = Site::new();
        let version = site.write_file(1, 100);
        site.merge_cut();
        let snapshot = site.take_snapshot(SnapshotKind::Manual);
        site.change_file(1, Ending::RenameOver, 0);
        let marker = site.start_sync();
        site.unobtainable.insert(version, is_freed);
        site.run_seconds(3 * WINDOW_SECONDS);
        assert_eq!(site.get_sync_result(marker).is_some(), is_freed);
        assert_eq!(site.get_settled() >= version.position, is_freed);
        assert_eq!(Vec::from_iter(site.points.list_incomplete_snapshots()), [snapshot]);
        site.fetch_version(version);
        site.run_seconds(1);
        assert_eq!(site.get_sync_result(marker), Some(true));
        assert_eq!(site.points.list_incomplete_snapshots().count(), usize::from(is_freed));
    }
}

#[test]
fn a_manual_or_undo_snapshot_stays_pending_until_only_freed_versions_are_missing() {
    for kind in [SnapshotKind::Manual, SnapshotKind::Undo] {
        let mut site = Site::new();
        let [freed, intact] = [1, 2].map(|subject| site.write_file(subject, 100));
        site.merge_cut();
        let snapshot = site.take_snapshot(kind);
        for subject in [1, 2] {
            site.change_file(subject, Ending::RenameOver, 0);
        }
        let marker = site.start_sync();
        site.unobtainable.insert(freed, true);
        site.run_seconds(3 * WINDOW_SECONDS);
        assert_eq!(site.get_sync_result(marker), None, "{kind:?}");
        site.fetch_version(intact);
        site.run_seconds(1);
        assert_eq!(site.get_sync_result(marker), Some(true), "{kind:?}");
        assert_eq!(Vec::from_iter(site.points.list_incomplete_snapshots()), [snapshot]);
    }
}

#[test]
fn scheduled_snapshots_add_at_most_one_pending_state() {
    let mut site = Site::new();
    let states = [1, 2, 3].map(|subject| {
        site.change_file(subject - 1, Ending::RenameOver, 0);
        let version = site.write_file(subject, 100);
        site.merge_cut();
        (version, site.take_snapshot(SnapshotKind::Scheduled))
    });
    site.run_seconds(2 * WINDOW_SECONDS);
    assert_eq!(site.points.list_pending_positions().max(), Some(states[0].0.position));
    site.fetch_version(states[0].0);
    site.run_seconds(1);
    assert_eq!(Vec::from_iter(site.points.list_incomplete_snapshots()), [states[1].1, states[2].1]);
    site.points.retain_snapshots(|_| false);
    assert_eq!(site.points.list_incomplete_snapshots().count(), 0);
}

#[test]
fn calls_share_a_marker_and_lose_it_when_they_expire() {
    let (mut origin, at) = (OriginTracker::new(WINDOW, Duration::ZERO), Duration::from_millis);
    origin.record_poll(Some(20), at(0));
    let renew_calls =
        |origin: &mut OriginTracker| [10, 20].map(|position| origin.renew_call(&[SiteId(1)], position, None, at(0)));
    assert_eq!(renew_calls(&mut origin), [None; 2]);
    assert_eq!([20, 19].map(|synced| origin.find_due_marker(|_| synced, at(0))), [None, Some(20)]);
    origin.record_marker(21, at(0));
    assert_eq!(renew_calls(&mut origin), [Some(21); 2]);

    origin.record_poll(Some(30), at(100));
    origin.renew_call(&[SiteId(1)], 30, None, at(100));
    assert_eq!([499, 500].map(|time| origin.find_due_marker(|_| 0, at(time))), [None, Some(30)]);
    assert!(!origin.get_status(at(500)).is_marker_obsolete(21));
    origin.record_poll(Some(30), at(7000));
    assert!(origin.get_status(at(7000)).is_marker_obsolete(21));
}

#[test]
fn a_full_site_evicts_the_oldest_versions_only_if_that_makes_room() {
    let select = |sizes: &[u64], kept_size, missing_bytes, free_bytes| {
        let candidates =
            sizes.iter().map(|&byte_count| EvictionCandidate { byte_count, is_kept: byte_count == kept_size });
        select_evictions(&Vec::from_iter(candidates), missing_bytes, free_bytes)
    };
    assert_eq!(select(&[20, 24, 24, 24], 0, 24, 0), [0, 1]);
    assert_eq!(select(&[20, 24, 24, 24], 0, 24, 10), [0]);
    assert_eq!(select(&[20, 24, 24, 24], 20, 24, 10), [1], "an unfinished rewrite keeps the oldest");
    assert!(select(&[24], 0, 20, 0).is_empty(), "the only earlier version is spared");
    assert!(select(&[24, 1, 1], 0, 20, 0).is_empty(), "fragments are no substitute for it");
    assert!(select(&[5, 24], 0, 20, 0).is_empty());
}

#[test]
fn points_have_their_stored_encoding() {
    let mut points = RecoveryPoints::new(0, 0);
    let state = RecoveryPoint { position: 7, timestamp: 9 };
    points.record_job(CommittedJob { state, has_operations: true, is_at_marker: true, ..Default::default() });
    let expected = [&[2, 0, 8, 3, 0, 0, 7, 9, 0, 1, 0, 7, 9, 0, 0, 1, 8][..], &[255; 9], &[1, 0, 0, 0, 0, 0]].concat();
    assert_eq!(encode(&points)[..], expected);
}
