//! Detects a site that has lost history, because it was emptied or restored from an old backup.
//!
//! Before a stream resumes, the receiver names the last item that it has. That must be the sender's last item up to the
//! receiver's position: a nanosecond timestamp identifies it. If not, nothing is sent, so the receiver's cut stops for
//! that origin and no forked history is merged.
//!
//! Relays make the same check, and a receiver refuses a batch that contradicts its last item. So each log grows only from a log with the
//! same last item, and by induction two logs with a common item are equal up to it. One item thus stands for the whole history.
//!
//! A receiver that has missed all of the lost history cannot reveal the fork; see [`super::verification`]. If an administrator has waived
//! that verification, two other sites can hold different histories of one origin. The site that has got further finds that, and refuses
//! itself as well as the origin. The other one has merged nothing that depends on the later history, so it continues.

use std::cell::RefCell;
use std::collections::BTreeMap;

use pandofs_progress::Retirements;
use pandofs_storage::Table;
use pandofs_transport::SiteId;
use serde::{Deserialize, Serialize};

use super::Replication;
use crate::StoreError;
use crate::merge::poll::Directive;
use crate::replication::log::read_segment;
use crate::shard::leader::Leader;
use crate::shard::rows::ShardState;

/// What a leader has learnt from the peers that have answered a probe of its own log.
#[derive(Default)]
pub(crate) struct ContinuityChecks {
    /// For each peer and origin whose logs are not continuous, the site that has lost history or holds the later one.
    restored_sites: RefCell<BTreeMap<(SiteId, SiteId), SiteId>>,
}

impl ContinuityChecks {
    pub fn record_result(&self, peer: SiteId, origin: SiteId, restored_site: Option<SiteId>) {
        match restored_site {
            Some(site) => self.restored_sites.borrow_mut().insert((peer, origin), site),
            None => self.restored_sites.borrow_mut().remove(&(peer, origin)),
        };
    }

    /// A retired peer is never probed again, so its last result would stay.
    pub fn forget_peers(&self, retirements: &Retirements) {
        self.restored_sites.borrow_mut().retain(|&(peer, _), _| retirements.get_final_cut(peer).is_none());
    }

    /// `site` is the own one. If it holds a second history of another origin, the result has both.
    pub fn list_restored_sites(&self, site: SiteId) -> Vec<SiteId> {
        let results = self.restored_sites.borrow();
        let forked_origins = results.keys().map(|&(_, origin)| origin).filter(|&origin| origin != site);
        results.values().copied().chain(forked_origins).collect()
    }
}

impl Replication {
    /// Call after `peer` has answered. Succeeds when `leader` may send it the site's own log.
    pub(crate) async fn confirm_history(&self, leader: &Leader, peer: SiteId) -> Result<(), StoreError> {
        let is_held =
            |directive: &Directive| !directive.is_verified || directive.relays.contains(&(self.shards.site, peer));
        while is_held(&leader.streams.directive.borrow()) {
            leader.streams.get_log(self.shards.site).changed.notified().await;
        }
        let is_refused = leader.streams.continuity.list_restored_sites(self.shards.site).contains(&self.shards.site);
        if is_refused { Err(StoreError::SiteRefused) } else { Ok(()) }
    }

    /// Fails, and refuses this site, if `position` of `peer` is on another history of `origin` than the inbox of `leader`. A position
    /// that the inbox has not reached, or that precedes its trimmed items, cannot be compared.
    pub(super) fn compare_inbox(
        &self,
        leader: &Leader,
        peer: SiteId,
        origin: SiteId,
        mut position: StreamPosition,
    ) -> Result<(), StoreError> {
        let replica = self.shards.get_replica(leader.shard).borrow();
        let (site, state) = (self.shards.site, &replica.state);
        let (last_trimmed, imported) = (state.last_trimmed_items.get(origin), state.imported.get(origin));
        if leader.streams.directive.borrow().retirements.get(peer).is_some()
            || position.through > leader.streams.get_log(origin).available.get()
            || position.last_item.is_some() && position.last_item == state.get_position(origin).last_item
        {
            return Ok(());
        }
        // The vector of an import stands for all items before it.
        position.last_item = position.last_item.map(|item| item.max(imported));
        if check_continuity(&leader.table, origin, last_trimmed, position) != Continuity::Forked {
            return Ok(());
        }
        if !leader.streams.continuity.list_restored_sites(site).contains(&origin) {
            let names = self.shards.router.layout.list_site_names();
            let [peer, origin] = [peer, origin].map(|each| &names[each.to_index()]);
            tracing::error!("this site and {peer} hold different histories of {origin}; this site is read-only");
        }
        leader.streams.continuity.record_result(peer, origin, Some(site));
        Err(StoreError::SiteRefused)
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StreamPosition {
    pub through: u64,
    /// The timestamp of the last item up to `through`, or 0. `None` if it is not known.
    pub last_item: Option<u64>,
}

impl StreamPosition {
    /// Whether a batch that starts at `after` is on another history. `repeated_item` is its last item up to this position.
    pub fn contradicts_batch(self, after: u64, repeated_item: Option<u64>) -> bool {
        self.last_item.is_some_and(|item| repeated_item.map_or(item > after, |repeated| repeated != item))
    }
}

impl ShardState {
    pub fn get_position(&self, origin: SiteId) -> StreamPosition {
        // An added site can start at a position without knowing the item before it.
        let last_item = Some(self.last_items.get(origin)).filter(|&item| item > 0 || self.imported.get(origin) == 0);
        StreamPosition { through: self.received.get(origin), last_item }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Continuity {
    Intact,
    /// The receiver lacks items that were trimmed after it had acknowledged them.
    ReceiverLostItems,
    /// The receiver has an item that this log never had, or the reverse.
    Forked,
}

/// `last_trimmed` is the last item of `origin` that was deleted from `table`, or 0.
pub(crate) fn check_continuity(
    table: &Table,
    origin: SiteId,
    last_trimmed: u64,
    position: StreamPosition,
) -> Continuity {
    if position.through < last_trimmed {
        return Continuity::ReceiverLostItems;
    }
    let Some(last_item) = position.last_item else { return Continuity::Intact };
    let is_known = last_item == last_trimmed
        || last_item > last_trimmed && !read_segment(table, origin, last_item - 1, last_item, 1).items.is_empty();
    let is_last = read_segment(table, origin, last_item, position.through, 1).items.is_empty();
    if is_known && is_last { Continuity::Intact } else { Continuity::Forked }
}
