//! Lets a site restart while another one is cut off, without waiting for that site in [`super::verification`].
//!
//! A shard logs that it sends its own log no more to the sites that have long been silent. All other sites are the *witnesses*
//! of that *suspension*. To end it, the shard publishes a *marker*, and waits until a witness has received that.
//!
//! So if a shard starts with a suspension that has no marker, and its log has all that each witness has of it, then no
//! history that it can have lost has a delivered marker. The suspended sites then have nothing that the shard lacks: they
//! have got later items only by a relay, from a witness.

use std::rc::Rc;
use std::time::Duration;

use pandofs_runtime::codec::encode;
use pandofs_runtime::probe;
use pandofs_storage::Table;
use pandofs_transport::SiteId;
use serde::{Deserialize, Serialize};

use super::Replication;
use crate::replication::log::Item;
use crate::shard::command::Effects;
use crate::shard::leader::Leader;
use crate::shard::rows::{SUSPENSION_KEY, load_or_default};
use crate::transaction::TransactionManager;
use crate::{StoreError, VersionVector, Write};

const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// What the topology leader knows of its peers.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Contacts {
    /// Those with which it has just exchanged reports.
    pub present: Vec<SiteId>,
    /// Those that have been silent for [`crate::StoreOptions::suspension_delay`].
    pub absent: Vec<SiteId>,
    /// For each active peer, how far it has received the log of this site.
    pub positions: Vec<(SiteId, u64)>,
    pub retired: Vec<SiteId>,
    /// An administrator has waived the witnesses of the markers up to this timestamp.
    pub waived_through: u64,
}

/// A row of each shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Suspension {
    pub sites: Vec<SiteId>,
    /// The sites that were retired already, and so are no witnesses.
    retired_sites: Vec<SiteId>,
    /// The timestamp of the marker.
    marker: Option<u64>,
}

#[derive(Debug, PartialEq, Eq)]
enum Change {
    Suspend(Suspension),
    PublishMarker,
    End,
}

impl Suspension {
    pub fn load(table: &Table) -> Self {
        load_or_default(table, SUSPENSION_KEY)
    }

    /// The sites that have nothing of the shard's log that its witnesses and this state lack.
    ///
    /// There are none once a witness is retired, because that one can have been the only holder of the marker.
    pub fn list_excluded_sites(&self, mut peers: impl Iterator<Item = SiteId>, active_peers: &[SiteId]) -> Vec<SiteId> {
        let has_witness = active_peers.iter().any(|peer| !self.sites.contains(peer));
        let has_all_witnesses = peers
            .all(|peer| [active_peers, &self.sites, &self.retired_sites].iter().any(|sites| sites.contains(&peer)));
        if self.marker.is_none() && has_witness && has_all_witnesses { self.sites.clone() } else { Vec::new() }
    }

    pub fn awaits_witness(&self, site: SiteId) -> bool {
        self.marker.is_some() && !self.sites.contains(&site)
    }

    fn iterate_witnesses(&self, contacts: &Contacts) -> impl Iterator<Item = (SiteId, u64)> {
        contacts.positions.iter().copied().filter(|(site, _)| !self.sites.contains(site))
    }

    /// The witnesses, if the marker waits for one of them and all are in `silent_sites`.
    pub fn list_awaited_witnesses(&self, contacts: &Contacts, silent_sites: &[SiteId]) -> Vec<SiteId> {
        let witnesses = Vec::from_iter(self.iterate_witnesses(contacts).map(|(site, _)| site));
        let is_waiting = self.marker.is_some() && witnesses.iter().all(|site| silent_sites.contains(site));
        if is_waiting { witnesses } else { Vec::new() }
    }

    fn choose_change(&self, contacts: &Contacts) -> Option<Change> {
        if let Some(marker) = self.marker {
            let position = self.iterate_witnesses(contacts).map(|(_, position)| position).max();
            let is_delivered = position.is_none_or(|position| position.max(contacts.waived_through) >= marker);
            return is_delivered.then_some(Change::End);
        }
        if contacts.present.iter().any(|site| self.sites.contains(site)) {
            return Some(Change::PublishMarker);
        }
        let added = Vec::from_iter(contacts.absent.iter().copied().filter(|site| !self.sites.contains(site)));
        // A present site remains as a witness.
        let next =
            Self { sites: [&*self.sites, &added].concat(), retired_sites: contacts.retired.clone(), marker: None };
        (next != *self && !next.sites.is_empty() && !contacts.present.is_empty()).then_some(Change::Suspend(next))
    }
}

impl Replication {
    pub(crate) async fn maintain_suspension(self: Rc<Self>, leader: Rc<Leader>, manager: Rc<TransactionManager>) {
        let streams = &leader.streams;
        loop {
            leader.runtime.sleep(CHECK_INTERVAL).await;
            // Before the verification, a silent site can already have lost history.
            let change = Some(streams.directive.borrow())
                .filter(|directive| directive.is_verified)
                .and_then(|directive| streams.suspension.borrow().choose_change(&directive.contacts));
            let Some(change) = change else { continue };
            // A failure has no effect unless this term has ended.
            let _ = store_change(&leader, &manager, change).await;
            streams.suspension.replace(Suspension::load(&leader.table));
            streams.get_log(self.shards.site).changed.notify_waiters();
        }
    }
}

async fn store_change(leader: &Leader, manager: &TransactionManager, change: Change) -> Result<(), StoreError> {
    let transaction = manager.begin_shard_transaction(leader.shard).await?;
    let create_effects = |timestamp| {
        let (mut effects, mut suspension) = (Effects::default(), leader.streams.suspension.borrow_mut());
        let write = match change {
            Change::Suspend(next) => {
                probe!("store.stream_suspended");
                // The streams stop before the proposal, so that the state with this row has all that they have sent.
                *suspension = next;
                Write::Put { key: SUSPENSION_KEY.to_vec().into(), value: encode(&*suspension) }
            }
            Change::PublishMarker => {
                suspension.marker = Some(timestamp);
                effects.items = Item::encode_merge_record(timestamp, &VersionVector::default(), false);
                Write::Put { key: SUSPENSION_KEY.to_vec().into(), value: encode(&*suspension) }
            }
            Change::End => {
                probe!("store.suspension_ended");
                Write::Delete { key: SUSPENSION_KEY.to_vec().into() }
            }
        };
        Effects { writes: [write].into_iter().collect(), ..effects }
    };
    transaction.commit_effects(create_effects).await
}

#[cfg(test)]
mod tests {
    use super::*;

    const WITNESS: SiteId = SiteId(1);
    const SUSPENDED: SiteId = SiteId(2);

    #[test]
    fn an_isolated_site_suspends_nobody() {
        let contacts = Contacts { absent: vec![WITNESS, SUSPENDED], ..Contacts::default() };
        assert_eq!(Suspension::default().choose_change(&contacts), None);
    }

    #[test]
    fn only_a_witness_confirms_the_marker() {
        let suspension = Suspension { sites: vec![SUSPENDED], marker: Some(10), ..Suspension::default() };
        let choose_change = |positions: &[_]| {
            suspension.choose_change(&Contacts { positions: positions.to_vec(), ..Contacts::default() })
        };
        assert_eq!(choose_change(&[(WITNESS, 9), (SUSPENDED, 10)]), None);
        assert_eq!(choose_change(&[(WITNESS, 10), (SUSPENDED, 0)]), Some(Change::End));
        assert_eq!(choose_change(&[(SUSPENDED, 0)]), Some(Change::End), "the witness is retired");
    }
}
