//! What a site tells others about its recovery points, and what it keeps for theirs.

use std::collections::BTreeMap;
use std::time::Duration;

use pandofs_data_sync::{FetchDirective, RecoveryPoint, RecoveryPoints};
use pandofs_progress::SitePosition;
use pandofs_storage::KeyRange;
use pandofs_transport::{ShardId, SiteId};

use super::Replication;
use super::gossip::Gossip;
use crate::shard::rows::{decode_stored, encode_recovery_key};
use crate::{RetainedHistory, RetentionOwner, Shards, SiteSnapshot, SnapshotError, StoreError, create_retention_write};

impl Shards {
    /// Whether the site still keeps the window of the retired `origin`. The node must hold a replica of the topology shard.
    pub(crate) fn has_retired_window(&self, origin: SiteId) -> bool {
        self.has_retention(RetentionOwner::Retirement(origin))
    }

    pub(crate) fn has_retention(&self, owner: RetentionOwner) -> bool {
        let deletion = create_retention_write(owner, &RetainedHistory::default());
        self.get_replica(ShardId::TOPOLOGY).borrow().table.get(deletion.get_key()).is_some()
    }

    /// By origin. The node must hold a replica of the topology shard.
    pub(crate) fn load_recovery_points(&self) -> BTreeMap<SiteId, RecoveryPoints> {
        let create_points = |origin| {
            let state = self.load_merge_state();
            RecoveryPoints::new(state.complete.get(origin), state.merged.get(origin))
        };
        let load_points = |origin| {
            let row = self.get_replica(ShardId::TOPOLOGY).borrow().table.get(&encode_recovery_key(origin));
            (origin, row.map_or_else(|| create_points(origin), |row| decode_stored(&row)))
        };
        self.list_peer_sites().map(load_points).collect()
    }
}

impl SiteSnapshot {
    pub async fn load_recovery_points(&self, origin: SiteId) -> Result<Option<RecoveryPoints>, SnapshotError> {
        let rows = self.scan_page(ShardId::TOPOLOGY, KeyRange::with_prefix(encode_recovery_key(origin))).await?;
        Ok(rows.first().map(|(_, value)| decode_stored(value)))
    }
}

/// Sets the fields of `position` that follow from the stored points. Its other fields must be current.
pub(crate) fn describe_points(position: &mut SitePosition, stored: &BTreeMap<SiteId, RecoveryPoints>) {
    (position.pending_points, position.unconfirmed_markers, position.exact_markers) = Default::default();
    for (&origin, points) in stored {
        // The points of a retired origin are frozen.
        let retired = position.retirements.get_final_cut(origin).map(|_| position.complete.get(origin));
        position.settled.set(origin, retired.unwrap_or(points.get_window().settled.position));
        position.synced.set(origin, retired.unwrap_or(points.get_synced_position()));
        position.abandoned_discards.set(origin, points.get_abandoned_discard());
        position.skipped_at.set(origin, points.get_skip_timestamp());
        position.pending_points.extend(points.list_pending_positions().map(|each| (origin, each)));
        position.unconfirmed_markers.extend(points.list_unconfirmed_markers().map(|each| (origin, each)));
        position.exact_markers.extend(points.list_exact_markers().map(|each| (origin, each)));
    }
}

/// A peer's settled position of this site, and when it had last skipped a version.
#[derive(Clone, Copy, Default)]
struct PeerState {
    settled: u64,
    skipped_at: u64,
}

/// A peer can have a handle of a version that it has skipped. The own log keeps such a version until the peer's leases have been
/// listed, because a full site collects with the last list while that peer is cut off.
#[derive(Default)]
pub(crate) struct LeaseListing {
    /// The stored leases cover all versions that the peer had skipped by then.
    covered: PeerState,
    /// With the time at which it was reported.
    next: Option<(PeerState, Duration)>,
}

impl Gossip {
    fn get_peer_state(&self, site: SiteId, peer: SiteId) -> PeerState {
        let position = self.get_position(peer);
        PeerState { settled: position.settled.get(site), skipped_at: position.skipped_at.get(site) }
    }

    /// `site` has stored a list of the leases of `peer` that has all handles that were open at `covered_time`.
    pub fn record_lease_listing(&mut self, site: SiteId, peer: SiteId, covered_time: Duration, now: Duration) {
        let (state, listing) = (self.get_peer_state(site, peer), self.lease_listings.entry(peer).or_default());
        if let Some((covered, _)) = listing.next.take_if(|(_, reported_at)| *reported_at <= covered_time) {
            listing.covered = covered;
        }
        listing.next = listing.next.or((state.skipped_at != listing.covered.skipped_at).then_some((state, now)));
    }

    /// The position up to which `peer` does not need the log of `site`.
    pub fn find_trimmable_position(&mut self, site: SiteId, peer: SiteId, now: Duration) -> u64 {
        let (state, listing) = (self.get_peer_state(site, peer), self.lease_listings.entry(peer).or_default());
        if state.skipped_at == listing.covered.skipped_at {
            listing.covered = state;
        } else {
            listing.next.get_or_insert((state, now));
        }
        listing.covered.settled
    }

    /// The positions of the pending points of the sites that get the data of `origin` only through another, such as `site`.
    pub fn list_relayed_positions(&self, site: SiteId, origin: SiteId) -> Vec<u64> {
        let is_relayed = |&(peer, position): &(SiteId, &SitePosition)| {
            peer != site
                && position.silent_sites.contains(&origin)
                && !self.get_position(site).silent_sites.contains(&peer)
        };
        let positions = self.iterate_positions().filter(is_relayed);
        positions.flat_map(|(_, position)| list_pending_positions(position, origin)).collect()
    }

    /// What `peer` can still fetch of the log of `site`, by its last report.
    pub fn describe_peer_needs(&self, site: SiteId, peer: SiteId) -> FetchDirective {
        let (position, status) = (self.get_position(peer), self.get_origin_status(site));
        let create_point = |position| RecoveryPoint { position, timestamp: 0 };
        let positions = list_pending_positions(position, site);
        FetchDirective {
            horizon: create_point(position.merged.get(site)),
            settled: position.settled.get(site),
            points: positions.map(|position| (create_point(position), false)).collect(),
            awaited_discards: status.aged + 1..status.awaited_markers.last().copied().unwrap_or(0),
            ..FetchDirective::default()
        }
    }
}

fn list_pending_positions(position: &SitePosition, origin: SiteId) -> impl Iterator<Item = u64> {
    position.pending_points.iter().filter(move |(site, _)| *site == origin).map(|&(_, position)| position)
}

impl Replication {
    /// Asks the coordinator to give up what only the window of `origin` keeps. Returns whether that is stored up to `position`.
    pub(crate) fn request_release(&self, (origin, position): (SiteId, u64)) -> Result<bool, StoreError> {
        let points = self.shards.load_recovery_points().remove(&origin).ok_or(StoreError::InvalidRequest)?;
        let is_released = points.get_releasable_position() >= position && !self.shards.has_retired_window(origin);
        if !is_released {
            self.release_request.set(Some(origin));
        }
        Ok(is_released)
    }
}
