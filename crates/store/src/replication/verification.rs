//! Holds back a site's streams after it has started from its disks, until it knows that no peer has history that it lacks.
//!
//! Such a site may have been restored from a backup, and a peer that has missed all of the lost history cannot reveal that. So
//! the topology leader compares each shard's log with the position of each peer, which it asks directly and through the others.
//!
//! The result stays in memory, where no backup restores it, so it outlasts failovers and rolling restarts only as a copy. It
//! holds for one history, so a topology replica copies it only once it has that log, and the other shards take it from the polls.
//!
//! A peer that is not waited for is still compared, on all shards, before any shard sends to it.
//!
//! Each such start first publishes a *start record*. So a peer that has heard an earlier start reveals a restore from before that,
//! even if it has missed every write, and even if an administrator has waived the other answers.
//!
//! While a process runs that has founded the site, provably for the first time, a site with which no answering one has ever had contact
//! is not waited for. Otherwise it is, because a backup or a second founding can precede any contact.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::future::pending;
use std::mem;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryFutureExt;
use futures_util::future::{join, join_all, select, select_all, select_ok, try_join};
use pandofs_runtime::codec::{decode, encode};
use pandofs_transport::{
    Envelope, REPLICA_COUNT, RouteError, Service, ShardId, ShardRequest, ShardRouter, SiteId, register_shard_service,
};
use serde::{Deserialize, Serialize};

use super::Replication;
use super::continuity::{Continuity, StreamPosition, check_continuity};
use super::log::Item;
use super::stream::PeerRequest;
use crate::shard::command::{Command, Effects};
use crate::shard::leader::Leader;
use crate::{Store, StoreError, TransactionManager, VersionVector};

const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long after the first answer a site that nobody knows can still answer. A longer wait for a known one is reported.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// The position that records a contact with a site from which no operation has arrived.
const CONTACT_TIMESTAMP: u64 = 1;

#[derive(Default)]
pub(crate) struct Verification {
    /// The last epoch of the topology shard that is known to be verified. An accepted loss starts another history.
    epoch: Cell<Option<u64>>,
    is_founding_unproven: Cell<bool>,
}

impl Verification {
    fn raise_epoch(&self, epoch: Option<u64>) {
        self.epoch.update(|known| known.max(epoch));
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Request {
    /// For any replica of the topology shard.
    IsVerified,
    /// For the topology leader. Refused if the site is known to have lost history.
    Accept,
    /// The position of `target` in the log of `origin`. Another site passes the request on. Confirmed if the shard serves calls.
    GetPosition { origin: SiteId, target: SiteId },
    /// Whether the shard's own log has all that `peer` has of it, and the site's map has reached `map_version`.
    Compare { peer: SiteId, position: StreamPosition, map_version: u64 },
    /// For any replica of the topology shard: whether its process has seen that group start from empty logs, for the first time.
    IsFounder,
    /// For any replica of the topology shard.
    IsEpochVerified(u64),
}

#[derive(Default, Serialize, Deserialize)]
struct Reply {
    is_confirmed: bool,
    position: StreamPosition,
    /// The sites with which the shard has had contact. For `IsEpochVerified`, the unchecked peers.
    known_sites: Vec<SiteId>,
    /// In the cluster file of the node that has `position`.
    site_count: usize,
    /// Of the asking site, as that node knows it.
    map_version: u64,
}

#[derive(Default)]
struct Evidence {
    checked_peers: BTreeSet<SiteId>,
    known_sites: BTreeSet<SiteId>,
    first_answer_at: Option<Duration>,
    is_layout_outdated: bool,
    is_new_site: bool,
}

/// Lets `site` send its writes without the answers that it waits for. Returns false if it is refused as restored or retired.
pub async fn accept_history(router: &Rc<ShardRouter>, site: SiteId, timeout: Duration) -> Result<bool, RouteError> {
    let request = &Request::Accept;
    let reply = router.call_with_retries(site, ShardId::TOPOLOGY, Service::History, request, CALL_TIMEOUT, timeout);
    reply.await.map(|reply: Reply| reply.is_confirmed)
}

/// Returns when all topology replicas of `sites` know that their site has lost no history. Until then, a partition can hold its writes.
pub async fn wait_for_verification(router: &ShardRouter, sites: impl Iterator<Item = SiteId>) {
    join_all(
        sites.flat_map(|site| {
            (0..REPLICA_COUNT).map(move |index| poll_replica(router, site, index, Request::IsVerified))
        }),
    )
    .await;
}

/// Returns when the replica `index` of the topology shard of `site` confirms `request`.
async fn poll_replica(router: &ShardRouter, site: SiteId, index: usize, request: Request) -> Reply {
    loop {
        match ask_replica(router, site, index, request, MAX_RETRY_DELAY).await {
            Some(reply) => return reply,
            None => router.runtime.sleep(RETRY_DELAY).await,
        }
    }
}

/// The reply of the replica `index` of the topology shard of `site`, if it has confirmed `request`.
async fn ask_replica(
    router: &ShardRouter,
    site: SiteId,
    index: usize,
    request: Request,
    timeout: Duration,
) -> Option<Reply> {
    let shard = ShardId::TOPOLOGY;
    let address = router.layout.get_shard_address(router.list_replicas(site, shard)[index], shard);
    let reply = router.network.call(address, Service::History, encode(&Envelope::new(shard, 0, request)), timeout);
    let reply = reply.await.ok().and_then(|payload| decode::<Envelope<Result<Reply, RouteError>>>(&payload).ok());
    reply?.body.ok().filter(|reply| reply.is_confirmed)
}

/// A start record is a merge record without dependencies.
async fn publish_start_record(leader: &Leader, transactions: &TransactionManager) -> Result<(), StoreError> {
    let id = transactions.generate_id();
    let (token, timestamp) = (leader.join(id, None)?, leader.clock.generate_timestamp());
    let items = Item::encode_merge_record(timestamp, &VersionVector::default(), false);
    let branch = (leader.shard, token, Effects { items, ..Effects::default() });
    let result = transactions.commit_branches(id, timestamp, vec![branch]).await;
    leader.transactions.borrow_mut().abandon(id);
    result
}

impl Store {
    /// Unless `is_proven`, a founding by this process can be the site's second one, so its writes wait for the answers of all peers.
    pub fn set_founding_proven(&self, is_proven: bool) {
        self.replication.verification.is_founding_unproven.set(!is_proven);
    }
}

impl Replication {
    pub(crate) fn start_verification(self: &Rc<Self>) {
        let this = self.clone();
        register_shard_service(&self.shards.router, Service::History, move |ShardRequest { shard, body, .. }| {
            this.clone().serve_history(shard, body)
        });
        self.shards.router.runtime.spawn(self.clone().copy_verification());
    }

    async fn poll_own_replicas(&self, request: Request) -> Reply {
        // Each replica is asked on its own, so that a silent one delays nothing.
        let polls = (0..REPLICA_COUNT)
            .map(|index| Box::pin(poll_replica(&self.shards.router, self.shards.site, index, request)));
        select_all(polls).await.0
    }

    fn find_epoch(&self) -> Option<u64> {
        self.shards.consensus.find_intact_epoch(ShardId::TOPOLOGY)
    }

    pub(crate) fn is_verified(&self) -> bool {
        self.find_epoch().is_some_and(|epoch| self.verification.epoch.get() == Some(epoch))
    }

    fn set_verified(&self) {
        self.verification.raise_epoch(self.find_epoch());
    }

    async fn copy_verification(self: Rc<Self>) {
        let runtime = &self.shards.router.runtime;
        loop {
            if let Some(epoch) = self.find_epoch().filter(|_| !self.is_verified()) {
                let confirmation = self.poll_own_replicas(Request::IsEpochVerified(epoch));
                if let Ok(reply) = runtime.run_with_timeout(CALL_TIMEOUT, confirmation).await {
                    self.verification.raise_epoch(Some(epoch));
                    if !self.shards.is_leading(ShardId::TOPOLOGY) {
                        self.gossip.borrow_mut().unchecked_peers = reply.known_sites;
                    }
                }
            } else {
                runtime.sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Runs on the topology leader.
    pub(crate) async fn verify_history(self: Rc<Self>, leader: Rc<Leader>, transactions: Rc<TransactionManager>) {
        let needs_record = !self.is_verified() && !self.list_active_peers().is_empty();
        while needs_record && publish_start_record(&leader, &transactions).await.is_err() {
            leader.runtime.sleep(RETRY_DELAY).await;
        }
        // After a retirement the others are asked again, because the retired site can have relayed to them meanwhile.
        while !self.is_verified() {
            let (peers, evidence) = (self.list_active_peers(), RefCell::default());
            let checks = join_all(peers.iter().map(|&peer| self.check_peer(peer, &peers, &evidence)));
            let find_founder = async {
                self.poll_own_replicas(Request::IsFounder).await;
                evidence.borrow_mut().is_new_site = true;
                pending::<()>().await;
            };
            select(pin!(join(checks, find_founder)), pin!(self.evaluate_evidence(&leader, &peers, &evidence))).await;
        }
        self.gossip.borrow_mut().awaited_sites.clear();
        let (peers, evidence) = (self.list_active_peers(), RefCell::default());
        let check_unless_retired = async |peer| {
            let wait_for_retirement = async {
                while self.list_active_peers().contains(&peer) {
                    leader.runtime.sleep(MAX_RETRY_DELAY).await;
                }
            };
            select(pin!(self.check_peer(peer, &peers, &evidence)), pin!(wait_for_retirement)).await;
        };
        let unchecked_peers = self.gossip.borrow().unchecked_peers.clone();
        join_all(unchecked_peers.into_iter().map(check_unless_retired)).await;
    }

    fn list_active_peers(&self) -> Vec<SiteId> {
        let retirements = self.shards.load_merge_state().retirements;
        self.shards.list_peer_sites().filter(|&peer| retirements.get(peer).is_none()).collect()
    }

    /// Returns when the history is verified, or one of `peers` is retired.
    async fn evaluate_evidence(&self, leader: &Leader, peers: &[SiteId], evidence: &RefCell<Evidence>) {
        evidence.borrow_mut().known_sites.extend(self.list_known_sites(leader));
        while !self.is_verified() && self.list_active_peers() == peers {
            {
                let (evidence, now) = (evidence.borrow(), leader.runtime.get_monotonic_time());
                let mut missing =
                    Vec::from_iter(peers.iter().copied().filter(|peer| !evidence.checked_peers.contains(peer)));
                let is_complete = missing.is_empty();
                missing.retain(|peer| !evidence.is_new_site || evidence.known_sites.contains(peer));
                let has_timed_out = evidence.first_answer_at.is_some_and(|time| now >= time + ANSWER_TIMEOUT);
                if is_complete || missing.is_empty() && has_timed_out {
                    return self.set_verified();
                }
                let mut gossip = self.gossip.borrow_mut();
                missing.retain(|_| now >= leader.started_at + ANSWER_TIMEOUT && !gossip.is_refused(self.shards.site));
                gossip.awaited_sites = missing;
            }
            leader.runtime.sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns when each shard has all that `peer` has of its log. `peers` can pass the requests on.
    async fn check_peer(self: &Rc<Self>, peer: SiteId, peers: &[SiteId], evidence: &RefCell<Evidence>) {
        let (router, site) = (&self.shards.router, self.shards.site);
        let try_shard = async |shard, receivers: &[SiteId]| {
            let request = &Request::GetPosition { origin: site, target: peer };
            let ask_site = |&receiver: &SiteId| {
                let timeout = self.extend_timeout(receiver, CALL_TIMEOUT) * if receiver == peer { 1 } else { 2 };
                let reply = router.call_leader::<_, Reply>(receiver, shard, Service::History, request, timeout);
                Box::pin(reply.inspect_err(move |_| self.measure_round_trip(receiver)))
            };
            let (Reply { is_confirmed: is_serving, position, known_sites, site_count, map_version }, _) =
                select_ok(receivers.iter().map(ask_site)).await?;
            // The cluster file can have been restored too, and the site that it lacks cannot be asked.
            if site_count > router.layout.sites.len() && !self.is_verified() {
                if !mem::replace(&mut evidence.borrow_mut().is_layout_outdated, true) {
                    tracing::error!("the cluster file of this node lacks a site that was added; no write is sent");
                }
                return Err(StoreError::Aborted);
            }
            // A site that awaits its import is no contact.
            if !is_serving && position.through == 0 {
                return Ok(());
            }
            evidence.borrow_mut().known_sites.extend(known_sites.into_iter().chain([peer]));
            let request = Request::Compare { peer, position, map_version };
            let reply: Reply = router.call_leader(site, shard, Service::History, &request, CALL_TIMEOUT).await?;
            if reply.is_confirmed { Ok(()) } else { Err(StoreError::SiteRefused) }
        };
        let check_shard = async |shard| {
            let (mut receivers, mut delay) = (&[peer][..], RETRY_DELAY);
            while self.abort_on_recovery(peer, try_shard(shard, receivers)).await.is_err() {
                router.runtime.sleep_with_jitter(delay).await;
                (receivers, delay) = (peers, MAX_RETRY_DELAY.min(2 * delay));
            }
        };
        join_all(router.layout.list_shards().map(check_shard)).await;
        self.gossip.borrow_mut().unchecked_peers.retain(|&other| other != peer);
        let evidence = &mut *evidence.borrow_mut();
        evidence.checked_peers.insert(peer);
        evidence.first_answer_at.get_or_insert(router.runtime.get_monotonic_time());
    }

    fn list_known_sites(&self, leader: &Leader) -> Vec<SiteId> {
        self.shards.list_peer_sites().filter(|&peer| leader.streams.get_log(peer).available.get() > 0).collect()
    }

    async fn record_contact(&self, leader: &Leader, peer: SiteId) -> Result<(), StoreError> {
        let is_stored = self.shards.get_replica(leader.shard).borrow().state.received.get(peer) > 0;
        if leader.shard == ShardId::TOPOLOGY && !is_stored {
            leader.propose(Command::Receive { origin: peer, through: CONTACT_TIMESTAMP, items: Bytes::new() }).await?;
        }
        Ok(())
    }

    async fn serve_history(self: Rc<Self>, shard: ShardId, request: Request) -> Result<Reply, RouteError> {
        let (site, get_leader) =
            (self.shards.site, || self.shards.get_leader(shard).map_err(StoreError::to_route_error));
        let is_peer = |other| self.shards.list_peer_sites().any(|peer| peer == other);
        let is_confirmed = match request {
            Request::IsVerified => self.is_verified(),
            Request::IsEpochVerified(epoch) => {
                let (is_confirmed, known_sites) =
                    (self.verification.epoch.get() == Some(epoch), self.gossip.borrow().unchecked_peers.clone());
                return Ok(Reply { is_confirmed, known_sites, ..Reply::default() });
            }
            Request::IsFounder => {
                self.shards.consensus.has_founded(ShardId::TOPOLOGY) && !self.verification.is_founding_unproven.get()
            }
            Request::Accept if shard == ShardId::TOPOLOGY => {
                get_leader()?;
                let is_accepted = !self.gossip.borrow().is_refused(site);
                is_accepted.then(|| self.set_verified()).is_some()
            }
            Request::GetPosition { origin, target } if target == site && is_peer(origin) => {
                let leader = self.shards.get_any_leader(shard).map_err(StoreError::to_route_error)?;
                return self.report_position(leader, origin).await.map_err(|_| RouteError::NoReply);
            }
            Request::GetPosition { target, .. } if is_peer(target) => {
                let timeout = self.extend_timeout(target, CALL_TIMEOUT);
                let reply = self.shards.router.call_leader(target, shard, Service::History, &request, timeout).await;
                return reply.map_err(|_| RouteError::NoReply);
            }
            Request::Compare { peer, position, map_version } if is_peer(peer) => {
                let leader = get_leader()?;
                self.compare_map(&leader, map_version).await.map_err(|_| RouteError::NoReply)?
                    && self.compare_position(&leader, peer, position).await.map_err(|_| RouteError::NoReply)?
            }
            _ => return Err(RouteError::Rejected),
        };
        Ok(Reply { is_confirmed, ..Reply::default() })
    }

    async fn report_position(self: &Rc<Self>, leader: Rc<Leader>, origin: SiteId) -> Result<Reply, StoreError> {
        let is_confirmed = leader.is_serving.get();
        let position = if is_confirmed {
            let position = self.clone().serve_peer_site(leader.clone(), PeerRequest::Probe(origin));
            try_join(position, self.record_contact(&leader, origin)).await?.0
        } else {
            leader.confirm_leadership().await?;
            self.shards.get_replica(leader.shard).borrow().state.get_position(origin)
        };
        let site_count = self.shards.router.layout.sites.len();
        let map_version = self.shards.router.membership.get_map(origin).version;
        Ok(Reply { is_confirmed, position, known_sites: self.list_known_sites(&leader), site_count, map_version })
    }

    /// Returns false, and marks the topology shard as rolled back, if it has lost the map with `map_version`. Nothing orders two
    /// histories of maps, so the nodes that know that map would not follow the site's next ones.
    async fn compare_map(&self, leader: &Leader, map_version: u64) -> Result<bool, StoreError> {
        let mut is_lost = false;
        if leader.shard == ShardId::TOPOLOGY {
            let check_map = |_: &_| {
                is_lost = self.shards.consensus.find_committed_map_version().is_some_and(|own| own < map_version);
                is_lost
            };
            self.shards.record_rollback_if(leader, check_map).await?;
        }
        Ok(!is_lost)
    }

    async fn compare_position(
        &self,
        leader: &Leader,
        peer: SiteId,
        position: StreamPosition,
    ) -> Result<bool, StoreError> {
        self.record_contact(leader, peer).await?;
        // A deposed leader lacks the newest items.
        leader.confirm_leadership().await?;
        let site = self.shards.site;
        let last_trimmed = self.shards.get_replica(leader.shard).borrow().state.last_trimmed_items.get(site);
        let is_forked = check_continuity(&leader.table, site, last_trimmed, position) == Continuity::Forked;
        if is_forked {
            leader.streams.continuity.record_result(peer, site, Some(site));
        }
        Ok(!is_forked)
    }
}
