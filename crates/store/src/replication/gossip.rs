//! Topology leaders tell each other how far every site has got. Reports are forwarded, so they pass a broken link.
//! They decide when logs are trimmed, what lag is reported, and which site relays an origin that another cannot hear.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use pandofs_data_sync::{OriginStatus, OriginTracker};
use pandofs_transport::{Service, ShardId, SiteId};
use serde::{Deserialize, Serialize};

use super::Replication;
use super::recovery::LeaseListing;
use crate::merge::job::Epoch;
use crate::replication::continuity::StreamPosition;
use crate::replication::stability::Announcement;
use crate::replication::stall::Stall;
use crate::replication::stream::PeerRequest;
use crate::shard::leader::Leader;
use crate::{StoreError, VersionVector};
use pandofs_progress::Retirements;
use pandofs_progress::SitePosition;

const ACTIVE_INTERVAL: Duration = Duration::from_millis(100);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SiteReport {
    version: Epoch,
    position: SitePosition,
    announcement: Announcement,
    /// Pairs of a silent origin and the site that is asked to relay it.
    relay_requests: Vec<(SiteId, SiteId)>,
    origin_status: OriginStatus,
}

/// Indexed by site.
#[derive(Default)]
pub(crate) struct Gossip {
    reports: Vec<SiteReport>,
    last_contact: Vec<Duration>,
    /// The time of the last message whose sender had not gone back to an older report, and the version of its report after that.
    last_confirmations: Vec<(Duration, Epoch)>,
    stalls: BTreeMap<SiteId, Stall>,
    change_count: u64,
    /// The greatest version of the own report that another site has sent back.
    echoed_version: Epoch,
    /// The least term in that version. It exceeds the leader's term after a restore of this site.
    min_term: u64,
    /// For the own report.
    pub awaited_sites: Vec<SiteId>,
    /// The peers whose positions the verification has yet to compare, even if it does not wait for them. Followers copy it with the result.
    pub unchecked_peers: Vec<SiteId>,
    pub origin_tracker: OriginTracker,
    /// By peer.
    pub(super) lease_listings: BTreeMap<SiteId, LeaseListing>,
}

impl Gossip {
    pub fn iterate_positions(&self) -> impl Iterator<Item = (SiteId, &SitePosition)> {
        self.iterate().map(|(site, report)| (site, &report.position))
    }

    pub fn get_origin_status(&self, origin: SiteId) -> &OriginStatus {
        &self.reports[origin.to_index()].origin_status
    }

    /// The time since the last message of each site in this term, or else since the start of the term, as for the own site.
    /// A restored site counts as silent until it has superseded its lost reports, because its messages do not confirm those.
    pub fn list_silence_times(&self, now: Duration) -> Vec<Duration> {
        self.last_confirmations.iter().map(|&(time, _)| now - time).collect()
    }

    /// Whether `site` hears `origin`, directly or through any number of other sites.
    pub fn is_reachable(&self, site: SiteId, origin: SiteId) -> bool {
        let (mut reached, mut index) = (vec![site], 0);
        while let Some(&listener) = reached.get(index) {
            let silent_sites = &self.get_position(listener).silent_sites;
            let senders = self.iterate().map(|(sender, _)| sender);
            reached
                .extend(Vec::from_iter(senders.filter(|each| !silent_sites.contains(each) && !reached.contains(each))));
            index += 1;
        }
        reached.contains(&origin)
    }

    /// Pairs of an origin and a site that asks `site` to relay it. A pair with the origin `site` has one of `unchecked_peers`.
    pub fn list_relay_duties(&self, site: SiteId) -> Vec<(SiteId, SiteId)> {
        let requests =
            self.iterate().flat_map(|(peer, report)| report.relay_requests.iter().map(move |pair| (peer, pair)));
        let duties = requests.filter(|(_, (_, relay))| *relay == site).map(|(peer, &(origin, _))| (origin, peer));
        duties.chain(self.unchecked_peers.iter().map(|&peer| (site, peer))).collect()
    }

    /// For each origin, the timestamp up to which every other site has settled.
    pub fn compute_stable(&self, retirements: &Retirements) -> VersionVector {
        let compute = |origin| {
            let others =
                self.iterate().filter(|&(site, _)| site != origin && retirements.get_final_cut(site).is_none());
            let stable = others.map(|(_, report)| report.position.settled.get(origin)).min()?;
            // What was received beyond a final cut is never merged.
            Some(if retirements.is_finished(origin, stable) { u64::MAX - 1 } else { stable })
        };
        self.iterate().filter_map(|(origin, _)| Some((origin, compute(origin)?))).collect()
    }

    pub fn get_position(&self, site: SiteId) -> &SitePosition {
        &self.reports[site.to_index()].position
    }

    pub fn get_announcement(&self, site: SiteId) -> &Announcement {
        &self.reports[site.to_index()].announcement
    }

    /// Whether any site that `site` has not retired has retired it, or found that it has lost history.
    pub fn is_refused(&self, site: SiteId) -> bool {
        let is_active = |other| self.get_position(site).retirements.get_final_cut(other).is_none();
        let mut positions = self.iterate().filter(|&(other, _)| is_active(other)).map(|(_, report)| &report.position);
        positions.any(|position| position.retirements.get(site).is_some() || position.restored_sites.contains(&site))
    }

    /// Raises the own report of `site`, and chooses relays for the origins that are silent or stalled.
    pub fn update_report(
        &mut self,
        site: SiteId,
        term: u64,
        now: Duration,
        mut position: SitePosition,
        announcement: &Announcement,
    ) {
        let previous = &self.reports[site.to_index()];
        let (term, received) = (term.max(self.min_term), position.received.clone());

        position.received.raise_all(&previous.position.received);

        position.complete.raise_all(&previous.position.complete);
        let retirements = position.retirements.clone();
        let is_silent = |other: &SiteId| {
            *other != site
                && (now - self.last_contact[other.to_index()] > SILENCE_TIMEOUT || retirements.get(*other).is_some())
        };
        position.silent_sites = self.iterate().map(|(other, _)| other).filter(is_silent).collect();
        position.awaited_sites.clone_from(&self.awaited_sites);
        // A site that awaits others sends nothing of its own log.
        let is_held = |origin: SiteId| origin != site && !self.get_position(origin).awaited_sites.is_empty();
        let choose_relay = |origin: SiteId| {
            let candidates =
                self.iterate().filter(|(other, _)| *other != site && *other != origin && !is_silent(other));
            // A site that hears the origin stays the best choice, whereas the most advanced one keeps changing.
            // Only `merged` is durable: a failover can take a site back below what it has reported as received.
            let rank = |other: &SitePosition| match other.silent_sites.contains(&origin) || is_held(origin) {
                true => (other.merged.get(origin), other.received.get(origin)),
                false => (u64::MAX, u64::MAX),
            };
            candidates.max_by_key(|(_, report)| rank(&report.position)).map(|(relay, _)| (origin, relay))
        };
        let origins = self.iterate().map(|(origin, _)| origin).filter(|origin| is_silent(origin) || is_held(*origin));
        let mut relay_requests: Vec<_> = origins.filter_map(choose_relay).collect();
        let peers = Vec::from_iter(self.iterate().map(|(other, _)| other).filter(|&other| other != site));
        for &origin in &peers {
            let is_holder = |other: &SiteId| {
                *other != origin
                    && !position.silent_sites.contains(other)
                    && self.reports[other.to_index()].position.merged.get(origin) > received.get(origin)
            };
            let holders = Vec::from_iter(peers.iter().copied().filter(is_holder));
            let relays = self.stalls.entry(origin).or_default().select_relays(now, received.get(origin), &holders);
            relay_requests.extend(relays.iter().map(|&relay| (origin, relay)));
        }
        let origin_status = self.origin_tracker.get_status(now);
        if position != previous.position
            || origin_status != previous.origin_status
            || *announcement != previous.announcement
            || relay_requests != previous.relay_requests
            || previous.version.0 != term
        {
            self.change_count += 1;
            self.reports[site.to_index()] = SiteReport {
                version: (term, self.change_count),
                position,
                announcement: announcement.clone(),
                relay_requests,
                origin_status,
            };
        }
    }

    fn iterate(&self) -> impl Iterator<Item = (SiteId, &SiteReport)> {
        self.reports.iter().enumerate().map(|(index, report)| (SiteId(index as u16), report))
    }
}

impl Replication {
    pub(crate) fn start_gossip(self: &Rc<Self>, leader: &Rc<Leader>) {
        let (mut gossip, site_count) = (self.gossip.borrow_mut(), self.shards.router.layout.sites.len());
        gossip.reports.resize(site_count, SiteReport::default());
        gossip.last_contact = vec![leader.runtime.get_monotonic_time(); site_count];
        gossip.last_confirmations =
            gossip.last_contact.iter().zip(&gossip.reports).map(|(&time, report)| (time, report.version)).collect();
        for peer in self.shards.list_peer_sites() {
            leader.spawn(self.clone().send_gossip(peer));
        }
        if !self.is_verified() {
            gossip.unchecked_peers = self.shards.list_peer_sites().collect();
        }
        gossip.stalls.clear();
        gossip.lease_listings.clear();
        gossip.origin_tracker =
            OriginTracker::new(self.shards.options.rewrite_window, leader.runtime.get_monotonic_time());
        leader.spawn(self.clone().supersede_lost_reports(leader.clone()));
    }

    /// A restore lowers this site's terms, and the other sites would then ignore its reports.
    async fn supersede_lost_reports(self: Rc<Self>, leader: Rc<Leader>) {
        loop {
            leader.runtime.sleep(HEARTBEAT_INTERVAL).await;
            let echoed_version = self.gossip.borrow().echoed_version;
            let own_version = self.gossip.borrow().reports[self.shards.site.to_index()].version;
            // A deposed leader sees the reports of its successor.
            if echoed_version > own_version && leader.confirm_leadership().await.is_ok() {
                self.gossip.borrow_mut().min_term = echoed_version.0.saturating_add(1);
            }
        }
    }

    async fn send_gossip(self: Rc<Self>, peer: SiteId) {
        let (runtime, mut sent_change_count, mut sent_at) = (&self.shards.router.runtime, 0, Duration::ZERO);
        loop {
            let (change_count, now) = (self.gossip.borrow().change_count, runtime.get_monotonic_time());
            if change_count != sent_change_count || now - sent_at >= HEARTBEAT_INTERVAL {
                (sent_change_count, sent_at) = (change_count, now);
                if self.gossip.borrow().get_position(self.shards.site).retirements.get(peer).is_some() {
                    self.shards.router.network.get_protocol_gate().add_retired_site(peer);
                }
                let request =
                    PeerRequest::Gossip { sender: self.shards.site, reports: self.gossip.borrow().reports.clone() };
                let (this, timeout) = (self.clone(), self.extend_timeout(peer, CALL_TIMEOUT));
                runtime.spawn(async move {
                    let result: Result<StreamPosition, _> = this
                        .shards
                        .router
                        .call_leader(peer, ShardId::TOPOLOGY, Service::Stream, &request, timeout)
                        .await;
                    if result.is_err() {
                        this.measure_round_trip(peer);
                    }
                });
            }
            runtime.sleep(ACTIVE_INTERVAL).await;
        }
    }

    pub(crate) fn receive_gossip(
        &self,
        leader: &Leader,
        sender: SiteId,
        reports: Vec<SiteReport>,
    ) -> Result<(), StoreError> {
        let gossip = &mut *self.gossip.borrow_mut();
        let (now, sender) = (leader.runtime.get_monotonic_time(), sender.to_index());
        *gossip.last_contact.get_mut(sender).ok_or(StoreError::InvalidRequest)? = now;
        // The known report can be newer than any message, if a third site forwards it sooner.
        if let Some(report) = reports.get(sender).filter(|each| each.version >= gossip.last_confirmations[sender].1) {
            gossip.last_confirmations[sender] = (now, report.version.max(gossip.reports[sender].version));
        }
        for (index, (known, report)) in gossip.reports.iter_mut().zip(reports).enumerate() {
            if index == self.shards.site.to_index() {
                gossip.echoed_version = gossip.echoed_version.max(report.version);
            } else if report.version > known.version {
                *known = report;
                gossip.change_count += 1;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_relay_of_a_silent_origin_is_the_site_that_has_merged_most() {
        let (site, origin) = (SiteId(0), SiteId(3));
        let create_report = |(received, merged)| {
            let [received, merged] =
                [received, merged].map(|timestamp| VersionVector::from_iter([(origin, timestamp)]));
            let position = SitePosition { received, merged, silent_sites: vec![origin], ..SitePosition::default() };
            SiteReport { position, ..SiteReport::default() }
        };
        let now = 2 * SILENCE_TIMEOUT;
        let mut gossip = Gossip {
            reports: [(0, 0), (90, 10), (20, 20), (0, 0)].map(create_report).into(),
            last_contact: vec![now, now, now, Duration::ZERO],
            ..Gossip::default()
        };
        gossip.update_report(site, 1, now, SitePosition::default(), &Announcement::default());
        assert_eq!(gossip.list_relay_duties(SiteId(2)), [(origin, site)]);
    }
}
