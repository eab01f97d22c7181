//! The origin's side: it measures W on its own monotonic clock, and decides when to write a marker.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use pandofs_types::SiteId;

use crate::OriginStatus;
use crate::active_clock::ActiveClock;

/// Each marker ends a merge at every other site.
const MIN_MARKER_INTERVAL: Duration = Duration::from_millis(500);
/// A call that is not renewed for this long loses its marker, and then succeeds at a later point.
const CALL_TIMEOUT: Duration = Duration::from_secs(6);
const MAX_CALL_COUNT: usize = 1024;
pub(crate) const MAX_LISTED_MARKER_COUNT: usize = 64;
const SAMPLES_PER_WINDOW: u32 = 64;

/// The `sync` calls that wait for one position.
#[derive(Default)]
struct SyncCalls {
    targets: BTreeSet<SiteId>,
    marker: Option<u64>,
    expires_at: Duration,
}

/// The state of one term of the topology leader.
#[derive(Default)]
pub struct OriginTracker {
    rewrite_window: Duration,
    /// Stands still while a shard is unavailable, because a job cannot continue its rewrite then.
    clock: ActiveClock,
    /// What was published by each time of `clock`, from the last one that is W ago.
    samples: VecDeque<(Duration, u64)>,
    published: Option<u64>,
    aged: u64,
    /// By the position that they wait for.
    calls: BTreeMap<u64, SyncCalls>,
    /// At least the last marker of any term. `None` before the first poll.
    last_marker: Option<u64>,
    next_marker_at: Duration,
    /// By then, the calls of the previous term are renewed or have expired.
    calls_known_at: Duration,
}

impl OriginTracker {
    pub fn new(rewrite_window: Duration, now: Duration) -> Self {
        Self { rewrite_window, calls_known_at: now + CALL_TIMEOUT, ..Self::default() }
    }

    /// `published` is the greatest position of all shards, or `None` if one has not answered.
    pub fn record_poll(&mut self, published: Option<u64>, now: Duration) {
        let time = self.clock.advance(now, published.is_some());
        (self.published, self.last_marker) = (published, self.last_marker.or(published));
        self.calls.retain(|_, calls| now < calls.expires_at);
        let Some(published) = published else { return };
        if self.samples.back().is_none_or(|&(last, _)| last + self.rewrite_window / SAMPLES_PER_WINDOW <= time) {
            self.samples.push_back((time, published));
        }
        while let Some((_, position)) = self.samples.pop_front_if(|sample| sample.0 + self.rewrite_window <= time) {
            self.aged = position;
        }
    }

    /// Starts or renews a call that waits until `targets` reach `position`. Returns its marker, once that is written.
    /// `marker` is an earlier result, possibly of another term.
    pub fn renew_call(&mut self, targets: &[SiteId], position: u64, marker: Option<u64>, now: Duration) -> Option<u64> {
        if self.calls.len() >= MAX_CALL_COUNT && !self.calls.contains_key(&position) {
            self.calls.pop_last();
        }
        let calls = self.calls.entry(position).or_default();
        calls.targets.extend(targets);
        (calls.marker, calls.expires_at) = (marker.or(calls.marker), now + CALL_TIMEOUT);
        calls.marker
    }

    /// If a marker is due, the position that it must exceed. `get_synced` returns the position that a site has confirmed.
    pub fn find_due_marker(&self, get_synced: impl Fn(SiteId) -> u64, now: Duration) -> Option<u64> {
        let published = self.published.filter(|_| now >= self.next_marker_at)?;
        let needs_marker = |(&position, calls): (&u64, &SyncCalls)| {
            calls.marker.is_none() && calls.targets.iter().any(|&target| get_synced(target) < position)
        };
        self.calls.range(..=published).any(needs_marker).then_some(published)
    }

    pub fn record_marker(&mut self, marker: u64, now: Duration) {
        (self.last_marker, self.next_marker_at) = (Some(marker), now + MIN_MARKER_INTERVAL);
        for (_, calls) in self.calls.range_mut(..marker) {
            calls.marker.get_or_insert(marker);
        }
    }

    pub fn get_status(&self, now: Duration) -> OriginStatus {
        let mut markers = BTreeSet::from_iter(self.calls.values().filter_map(|calls| calls.marker)).into_iter();
        let awaited_markers = markers.by_ref().take(MAX_LISTED_MARKER_COUNT).collect();
        let last_marker = self.last_marker.filter(|_| now >= self.calls_known_at).unwrap_or(0);
        let listed_through = markers.next().map_or(last_marker, |unlisted| last_marker.min(unlisted - 1));
        OriginStatus { published: self.published, aged: self.aged, awaited_markers, listed_through }
    }
}
