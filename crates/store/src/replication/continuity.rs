//! Detects a site that has lost history, because it was emptied or restored from an old backup.
//!
//! Before a stream resumes, the receiver names the last item that it has. That must be the sender's last item up to the
//! receiver's position: a nanosecond timestamp identifies it. If not, nothing is sent, so the receiver's cut stops for
//! that origin and no forked history is merged.
//!
//! A receiver that has missed all of the lost history cannot reveal the fork; see [`super::verification`].

use std::cell::RefCell;
use std::collections::BTreeMap;

use pandofs_progress::Retirements;
use pandofs_storage::Table;
use pandofs_transport::SiteId;
use serde::{Deserialize, Serialize};

use super::Replication;
use crate::StoreError;
use crate::replication::log::read_segment;
use crate::shard::leader::Leader;
use crate::shard::rows::ShardState;

/// What a leader has learnt from the peers that have answered a probe of its own log.
#[derive(Default)]
pub(crate) struct ContinuityChecks {
    /// For each peer whose stream is not continuous, the site that has lost history.
    restored_sites: RefCell<BTreeMap<SiteId, SiteId>>,
}

impl ContinuityChecks {
    pub fn record_result(&self, peer: SiteId, restored_site: Option<SiteId>) {
        match restored_site {
            Some(site) => self.restored_sites.borrow_mut().insert(peer, site),
            None => self.restored_sites.borrow_mut().remove(&peer),
        };
    }

    /// A retired peer is never probed again, so its last result would stay.
    pub fn forget_peers(&self, retirements: &Retirements) {
        self.restored_sites.borrow_mut().retain(|&peer, _| retirements.get_final_cut(peer).is_none());
    }

    pub fn list_restored_sites(&self) -> Vec<SiteId> {
        self.restored_sites.borrow().values().copied().collect()
    }
}

impl Replication {
    /// Call after a peer has answered. Succeeds when `leader` may send the site's own log.
    pub(crate) async fn confirm_history(&self, leader: &Leader) -> Result<(), StoreError> {
        while !leader.streams.directive.borrow().is_verified {
            leader.streams.get_log(self.shards.site).changed.notified().await;
        }
        let is_refused = leader.streams.continuity.list_restored_sites().contains(&self.shards.site);
        if is_refused { Err(StoreError::SiteRefused) } else { Ok(()) }
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StreamPosition {
    pub through: u64,
    /// The timestamp of the last item up to `through`, or 0. `None` if it is not known.
    pub last_item: Option<u64>,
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
