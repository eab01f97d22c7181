//! The founding of a site: the one start at which empty replicas form new groups.
//!
//! An emptied node has the files of a new one, so no node decides that its site is new. The replicas of the topology shard wait for
//! [`create_site`], and the other shards wait for that one. The permission is only in memory, so no image of a machine restores it.
//!
//! A site can send to the first peer that starts only if no absent peer can hold an earlier history of it. The permission says whether
//! that is proven. If not, the site waits for all peers, as after a restart.
//!
//! An added site needs no permission, because it serves nothing before its import, which is refused for a site that has served.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use pandofs_consensus::Consensus;
use pandofs_store::Store;
use pandofs_transport::{NodeId, REPLICA_COUNT, Request, Service, ShardId, ShardRouter, SiteId};

use crate::{NodeStatus, get_node_status};

/// The attempts in each poll interval of the site's map, which grows with the site.
const ATTEMPTS_PER_POLL: u32 = 20;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(25);
/// The payload of a permission for [`Founding::Unproven`]. That of [`Founding::First`] is empty, as in protocol 4.
const UNPROVEN_PAYLOAD: &[u8] = &[1];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Founding {
    /// The caller has proof that the site has never existed.
    First,
    /// The site sends no write before every other site has confirmed that it has none of an earlier founding.
    Unproven,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SiteSurvey {
    Empty,
    HasData,
    /// These nodes could have the data of the site.
    SilentNodes(Vec<NodeId>),
}

impl NodeStatus {
    /// Whether no replica of the node has a log entry.
    pub fn is_empty(&self) -> bool {
        self.consensus.groups.iter().all(|group| group.last_index == 0)
    }
}

/// Asks all nodes of `site` whether they have data, and waits up to `timeout` for those that are silent.
pub async fn survey_site(router: &ShardRouter, site: SiteId, timeout: Duration) -> SiteSurvey {
    let deadline = router.runtime.get_monotonic_time().saturating_add(timeout);
    let mut silent_nodes = router.membership.list_sources(site);
    loop {
        let statuses = join_all(silent_nodes.iter().map(|&node| get_node_status(router, node, CALL_TIMEOUT))).await;
        if !statuses.iter().flatten().all(NodeStatus::is_empty) {
            return SiteSurvey::HasData;
        }
        let mut statuses = statuses.iter();
        silent_nodes.retain(|_| statuses.next().is_some_and(Result::is_err));
        if silent_nodes.is_empty() {
            return SiteSurvey::Empty;
        }
        if router.runtime.get_monotonic_time() >= deadline {
            return SiteSurvey::SilentNodes(silent_nodes);
        }
        router.runtime.sleep(RETRY_DELAY).await;
    }
}

/// Lets the empty nodes of `site` found it, and returns whether they have within `timeout`. `router` must have the administrator's
/// certificate.
pub async fn create_site(router: &ShardRouter, site: SiteId, founding: Founding, timeout: Duration) -> bool {
    let payload = Bytes::from_static(if founding == Founding::First { &[] } else { UNPROVEN_PAYLOAD });
    let send_permission = |node| {
        let address = router.layout.get_shard_address(node, ShardId::TOPOLOGY);
        router.network.call(address, Service::SiteCreation, payload.clone(), CALL_TIMEOUT)
    };
    let creation = async {
        while survey_site(router, site, Duration::ZERO).await != SiteSurvey::HasData {
            join_all(router.list_replicas(site, ShardId::TOPOLOGY).map(send_permission)).await;
            router.runtime.sleep(RETRY_DELAY).await;
        }
    };
    router.runtime.run_with_timeout(timeout, creation).await.is_ok()
}

/// Call before the event loop runs. The future ends when founding is allowed, or no replica is empty.
pub(crate) fn guard_founding(store: Rc<Store>, consensus: Rc<Consensus>) -> impl Future<Output = ()> {
    let (router, site) = (store.router.clone(), store.site);
    consensus.set_founding_blocked(true);
    store.set_founding_proven(router.layout.is_added_site(site));
    let is_permitted = Rc::new(Cell::new(router.layout.is_added_site(site)));
    let permission = is_permitted.clone();
    let accept_permission = move |Request { payload, responder, .. }| {
        store.set_founding_proven(payload.is_empty());
        permission.set(true);
        responder(Ok(Bytes::new()));
    };
    router.network.register_handler(Service::SiteCreation, Rc::new(accept_permission));
    async move {
        let mut unanswered_nodes = router.membership.list_sources(site);
        for attempt in 0.. {
            let groups = consensus.get_status().groups;
            if groups.iter().all(|group| group.last_index > 0) {
                return;
            }
            let interval = router.membership.get_map(site).get_poll_interval();
            let replica = router.list_replicas(site, ShardId::TOPOLOGY)[attempt % REPLICA_COUNT];
            let status = get_node_status(&router, replica, interval).await;
            let mut replica_groups = status.iter().flat_map(|status| &status.consensus.groups);
            let fetch_map =
                |node| router.membership.fetch_map(router.layout.get_shard_address(node, ShardId::TOPOLOGY), site);
            // An empty node has the first map of its site, in which it can hold shards that have long moved to other nodes.
            if replica_groups.any(|group| group.shard == ShardId::TOPOLOGY && group.is_voter && group.last_index > 0)
                && fetch_map(replica).await
            {
                break;
            }
            if groups.iter().any(|group| group.shard == ShardId::TOPOLOGY) {
                let mut answers = join_all(unanswered_nodes.iter().copied().map(fetch_map)).await.into_iter();
                unanswered_nodes.retain(|_| answers.next() == Some(false));
                if unanswered_nodes.is_empty() && is_permitted.get() {
                    break;
                }
            }
            router.runtime.sleep(interval / ATTEMPTS_PER_POLL).await;
        }
        consensus.set_founding_blocked(false);
    }
}
