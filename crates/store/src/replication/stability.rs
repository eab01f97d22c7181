//! Stability, on which garbage collection rests. It depends on acknowledgements only, never on elapsed time.
//!
//! A vector is stable when every site has merged it, and this site has merged everything that those sites wrote before
//! that. A generation starts by capturing what this site has merged and written, and ends when that is stable.

use std::time::Duration;

use pandofs_transport::SiteId;
use serde::{Deserialize, Serialize};

use crate::VersionVector;

/// The longest grace period that [`StableTimestamps::get_unchanged_before`] supports.
pub const MAX_GENERATION_COUNT: usize = 6;

/// Limits how often collection runs. Safety does not depend on it.
const MIN_GENERATION_TIME: Duration = Duration::from_millis(500);
const BLOCKED_GENERATION_TIME: Duration = Duration::from_secs(5);

/// What a site has merged, and a bound on what it wrote before that.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Announcement {
    pub merged: VersionVector,
    /// The site's transactions after `published` see this horizon or a later one.
    pub horizon: u64,
    pub published: u64,
}

/// What may be collected. The default allows nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StableTimestamps {
    /// The captures of the last generations that have ended, newest first.
    boundaries: [u64; MAX_GENERATION_COUNT - 1],
    /// This site has merged every operation that was written with a [`crate::Shards::get_horizon`] below this value.
    pub horizon: u64,
}

impl StableTimestamps {
    /// A row whose last change at this site has a timestamp up to the result has been unchanged for `generation_count`
    /// generations, counting the one in which it changed. `generation_count` is from 2 to [`MAX_GENERATION_COUNT`].
    pub fn get_unchanged_before(&self, generation_count: usize) -> u64 {
        self.boundaries[generation_count - 2]
    }
}

#[derive(Default)]
struct Peer {
    /// Kept until it is confirmed. A site that announces faster than this one merges would never be confirmed otherwise.
    pending: Option<Announcement>,
    confirmed: Announcement,
}

/// What [`Generations::advance`] needs to know about the local site.
pub(crate) struct LocalProgress<'a> {
    pub site: SiteId,
    pub announcement: &'a Announcement,
    pub merged: &'a VersionVector,
    /// Every local transaction and merge up to here is applied, and is covered by `merged`.
    pub watermark: u64,
    /// The timestamp of the last merge that applied operations, or a later one that the watermark will reach.
    pub published: u64,
}

#[derive(Default)]
pub(crate) struct Generations {
    peers: Vec<Peer>,
    capture: Option<VersionVector>,
    started_at: Duration,
    /// The next capture must cover what was written before the previous generation ended.
    least_watermark: u64,
    pub stable: StableTimestamps,
    /// The sites that have kept the current generation from ending for some seconds.
    pub blocking_sites: Vec<SiteId>,
}

impl Generations {
    /// `announcements` has the newest one of each other site that is not retired.
    pub fn advance(&mut self, now: Duration, local: &LocalProgress, announcements: &[(SiteId, &Announcement)]) {
        let mut horizon = local.announcement.horizon;
        self.blocking_sites.clear();
        for &(site, newest) in announcements {
            self.peers.resize_with(self.peers.len().max(site.to_index() + 1), Peer::default);
            let peer = &mut self.peers[site.to_index()];
            let pending = peer.pending.take().unwrap_or_else(|| newest.clone());
            match pending.published <= local.merged.get(site) {
                true => peer.confirmed = pending,
                false => peer.pending = Some(pending),
            }
            horizon = horizon.min(peer.confirmed.horizon);
            let is_missing = |(origin, timestamp)| origin != site && peer.confirmed.merged.get(origin) < timestamp;
            if self.capture.as_ref().is_some_and(|capture| capture.iterate().any(is_missing)) {
                self.blocking_sites.push(site);
            }
        }
        self.stable.horizon = self.stable.horizon.max(horizon);
        let age = now.saturating_sub(self.started_at);
        if let Some(capture) = self.capture.take_if(|_| self.blocking_sites.is_empty() && age >= MIN_GENERATION_TIME) {
            self.stable.boundaries.rotate_right(1);
            self.stable.boundaries[0] = capture.get(local.site);
            self.least_watermark = local.published;
        }
        if age < BLOCKED_GENERATION_TIME {
            self.blocking_sites.clear();
        }
        if self.capture.is_none() && local.watermark >= self.least_watermark {
            self.capture.insert(local.merged.clone()).set(local.site, local.watermark);
            self.started_at = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOCAL: SiteId = SiteId(0);
    const PEER: SiteId = SiteId(1);

    /// Runs several rounds in which the peer has merged the local site up to `acknowledged`.
    fn run_rounds(generations: &mut Generations, acknowledged: u64, peer_published: u64, merged_of_peer: u64) {
        let peer = Announcement {
            merged: [(LOCAL, acknowledged)].into_iter().collect(),
            horizon: 0,
            published: peer_published,
        };
        let (announcement, merged) = (&Announcement::default(), &[(PEER, merged_of_peer)].into_iter().collect());
        for _ in 0..20 {
            let local = LocalProgress { site: LOCAL, announcement, merged, watermark: 100, published: 100 };
            generations.advance(generations.started_at + BLOCKED_GENERATION_TIME, &local, &[(PEER, &peer)]);
        }
    }

    #[test]
    fn generation_ends_only_when_the_writes_before_the_acknowledgement_are_merged() {
        let mut generations = Generations::default();
        run_rounds(&mut generations, 99, 50, 50);
        assert_eq!(
            (generations.stable.get_unchanged_before(2), generations.blocking_sites.as_slice()),
            (0, &[PEER][..])
        );
        run_rounds(&mut generations, 100, 120, 119);
        assert_eq!(generations.stable.get_unchanged_before(2), 0);
        run_rounds(&mut generations, 100, 120, 120);
        assert_eq!(generations.stable.get_unchanged_before(MAX_GENERATION_COUNT), 100);
    }
}
