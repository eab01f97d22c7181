//! The newest [`SiteMap`] of each site that a process knows, and how it learns newer ones.
//!
//! Every node answers [`Service::SiteMap`] from its own copy, with or without a quorum. A process polls a few nodes of
//! each site that it uses (see `map_polling`), and asks any node that seems to know better.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use pandofs_runtime::SharedRuntime;
use pandofs_runtime::codec::{decode, encode};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::map_polling::{PollState, poll_map};
use crate::{
    CallError, Layout, LoopAddress, NodeAddresses, NodeId, ProtocolGate, Request, RouteError, Service, ShardId,
    ShardRouter, SharedNetwork, SiteId, SiteMap, query_protocol_gate,
};

const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
const CHANGE_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);

/// The state that all [`Membership`] handles of one network share.
#[derive(Default)]
pub struct MapCache {
    sites: RefCell<BTreeMap<SiteId, KnownSite>>,
    /// The nodes of the cluster file, which may include some that are in no known map.
    listed_nodes: RefCell<BTreeSet<NodeId>>,
    /// From the last time that the cluster file was read again, and from other sites.
    listed_addresses: RefCell<BTreeMap<NodeId, NodeAddresses>>,
    is_reloading: Cell<bool>,
    /// Set in a node, which stores the maps of this site and drops replicas by them.
    own_site: Cell<Option<SiteId>>,
    /// The event loops that [`Membership::request_map`] is waiting for.
    pending_sources: RefCell<BTreeSet<LoopAddress>>,
    changed: Notify,
}

struct KnownSite {
    map: Rc<SiteMap>,
    polling: Rc<PollState>,
}

impl MapCache {
    pub fn set_listed_nodes(&self, nodes: impl IntoIterator<Item = NodeId>) {
        self.listed_nodes.replace(nodes.into_iter().collect());
    }

    pub fn set_own_site(&self, site: SiteId) {
        self.own_site.set(Some(site));
    }

    pub fn find_addresses(&self, node: NodeId) -> Option<NodeAddresses> {
        let find_in_map = || self.sites.borrow().get(&node.site)?.map.find_node(node.index)?.addresses.clone();
        find_in_map().or_else(|| self.listed_addresses.borrow().get(&node).cloned())
    }
}

/// A request to the topology leader on [`Service::Membership`]. Each is idempotent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MapChange {
    AddNode {
        node_index: u16,
        name: String,
        addresses: NodeAddresses,
    },
    DrainNode {
        node_index: u16,
    },
    RemoveNode {
        node_index: u16,
    },
    /// The calling node has nothing left to hand over in this epoch of the chunk nodes.
    ReportChunkEpoch {
        epoch: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeError {
    #[error("the site's topology shard did not answer: {0}")]
    Route(#[from] RouteError),
    #[error("{0}")]
    Refused(String),
}

/// A handle to the maps that a process knows. Handles on the same network share them.
#[derive(Clone)]
pub struct Membership {
    runtime: SharedRuntime,
    network: SharedNetwork,
    layout: Rc<Layout>,
}

impl Membership {
    pub fn new(runtime: SharedRuntime, network: SharedNetwork, layout: Rc<Layout>) -> Self {
        Self { runtime, network, layout }
    }

    pub fn get_protocol_gate(&self) -> &ProtocolGate {
        self.network.get_protocol_gate()
    }

    /// The newest known map of `site`. In a new process that is version 0 until a node has answered.
    pub fn get_map(&self, site: SiteId) -> Rc<SiteMap> {
        self.access_site(site, |known| {
            known.polling.is_used.set(true);
            known.map.clone()
        })
    }

    /// Like [`Self::get_map`], but does not count as a use, which would make polls more frequent.
    pub(crate) fn peek_map(&self, site: SiteId) -> Rc<SiteMap> {
        self.access_site(site, |known| known.map.clone())
    }

    /// Starts to poll `site` on the first access.
    fn access_site<T>(&self, site: SiteId, access: impl FnOnce(&mut KnownSite) -> T) -> T {
        access(self.network.get_map_cache().sites.borrow_mut().entry(site).or_insert_with(|| {
            let (network, polling) = (Rc::downgrade(&self.network), Rc::<PollState>::default());
            self.runtime.spawn(poll_map(self.runtime.clone(), network, self.layout.clone(), site, polling.clone()));
            KnownSite { map: Rc::new(SiteMap::create_initial(&self.layout, site)), polling }
        }))
    }

    /// The first known map of `site` whose version is above `version`.
    pub async fn wait_for_newer_map(&self, site: SiteId, version: u64) -> Rc<SiteMap> {
        let _token = self.access_site(site, |known| known.polling.waiter_token.clone());
        loop {
            match self.get_map(site) {
                map if map.version > version => return map,
                _ => self.network.get_map_cache().changed.notified().await,
            }
        }
    }

    /// Asks all nodes of `site`, and returns the newest known map when a majority has answered, or no more will.
    pub async fn refresh_map(&self, site: SiteId) -> Rc<SiteMap> {
        let fetches: FuturesUnordered<_> =
            self.list_sources(site).into_iter().map(|node| self.fetch_map(node.into(), site)).collect();
        let majority = fetches.len() / 2 + 1;
        fetches.filter(|&has_answered| std::future::ready(has_answered)).take(majority).count().await;
        self.get_map(site)
    }

    /// Asks `source` for a newer map in the background.
    pub fn request_map(&self, source: LoopAddress) {
        self.request_map_of_site(source, source.node.site);
    }

    /// `source` can be at another site than `site`. Its map can then be from before a restore of `site`, so a node of `site`
    /// only learns from it which nodes to ask.
    pub(crate) fn request_map_of_site(&self, source: LoopAddress, site: SiteId) {
        if self.network.get_map_cache().pending_sources.borrow_mut().insert(source) {
            let membership = self.clone();
            self.runtime.spawn(async move {
                if source.node.site != site && membership.network.get_map_cache().own_site.get() == Some(site) {
                    membership.fetch_added_nodes(source, site).await;
                } else if membership.fetch_map(source, site).await && !membership.get_protocol_gate().is_open() {
                    query_protocol_gate(&*membership.network, source).await;
                }
                membership.network.get_map_cache().pending_sources.borrow_mut().remove(&source);
            });
        }
    }

    async fn fetch_added_nodes(&self, source: LoopAddress, site: SiteId) {
        let Some(Some(map)) = self.call_map_service(source, site).await else { return };
        let (cache, known_count) = (self.network.get_map_cache(), self.peek_map(site).nodes.len());
        for index in map.list_members().filter(|&index| usize::from(index) >= known_count) {
            let (node, addresses) = (NodeId { site, index }, map.nodes[usize::from(index)].addresses.clone());
            cache.listed_nodes.borrow_mut().insert(node);
            cache.listed_addresses.borrow_mut().extend(addresses.map(|addresses| (node, addresses)));
        }
    }

    /// `None` without an answer, and `Some(None)` if `source` has no newer map.
    async fn call_map_service(&self, source: LoopAddress, site: SiteId) -> Option<Option<SiteMap>> {
        let request = encode(&(site, self.peek_map(site).version));
        decode(&self.network.call(source, Service::SiteMap, request, FETCH_TIMEOUT).await.ok()?).ok()
    }

    /// Reads the cluster file again in the background.
    pub(crate) fn reload_listed_nodes(&self) {
        if !self.network.get_map_cache().is_reloading.replace(true) {
            let network = self.network.clone();
            self.runtime.spawn(async move {
                let (nodes, cache) = (network.load_listed_nodes().await, network.get_map_cache());
                cache.listed_nodes.borrow_mut().extend(nodes.iter().map(|(node, _)| *node));
                cache.listed_addresses.borrow_mut().extend(nodes);
                cache.is_reloading.set(false);
            });
        }
    }

    pub(crate) fn is_fetching(&self, site: SiteId) -> bool {
        self.network.get_map_cache().pending_sources.borrow().iter().any(|address| address.node.site == site)
    }

    /// Like [`Self::get_map`], and the first call selects the replicas of `shard` as the nodes to poll.
    pub(crate) fn get_map_from_shard(&self, site: SiteId, shard: ShardId) -> Rc<SiteMap> {
        self.access_site(site, |known| known.polling.source_shard.update(|selected| selected.or(Some(shard))));
        self.get_map(site)
    }

    /// Adopts `map`, which `site` has committed, if it is newer than the known one. A map never loses a node record, so one
    /// with fewer is from a second founding of the site.
    pub fn publish_map(&self, site: SiteId, map: Rc<SiteMap>) {
        let known = self.get_map(site);
        if map.version > known.version && map.nodes.len() >= known.nodes.len() && map.is_valid(&self.layout) {
            self.access_site(site, |known| known.map = map);
            self.network.get_map_cache().changed.notify_waiters();
        }
    }

    /// Makes this process, a node of `site`, serve maps. The request is any site and the caller's version of its map. The
    /// reply is a newer map, if there is one.
    pub fn serve_map(&self, site: SiteId) {
        self.network.get_map_cache().set_own_site(site);
        self.access_site(site, |known| known.polling.source_shard.set(Some(ShardId::TOPOLOGY)));
        let membership = self.clone();
        let handler = move |Request { payload, responder, .. }| {
            if payload.is_empty() {
                return responder(Ok(encode(&membership.get_protocol_gate().is_open())));
            }
            let request = decode::<(SiteId, u64)>(&payload).ok();
            let reply =
                request.filter(|(site, _)| site.to_index() < membership.layout.sites.len()).map(|(site, version)| {
                    let map = membership.get_map(site);
                    encode(&(map.version > version).then_some(&*map))
                });
            responder(reply.ok_or(CallError::Rejected));
        };
        self.network.register_handler(Service::SiteMap, Rc::new(handler));
    }

    /// Returns whether `source` has answered.
    pub async fn fetch_map(&self, source: LoopAddress, site: SiteId) -> bool {
        let is_own_site = source.node.site == site;
        let start = self.runtime.get_monotonic_time();
        let reply = self.call_map_service(source, site).await;
        if is_own_site && self.runtime.get_monotonic_time() >= start + FETCH_TIMEOUT {
            self.access_site(site, |known| known.polling.has_timeout.set(true));
        }
        let Some(newer) = reply else { return false };
        newer.into_iter().for_each(|map| self.publish_map(site, Rc::new(map)));
        self.access_site(site, |known| known.polling.has_answer.update(|has_answer| has_answer || is_own_site));
        true
    }

    /// The nodes that can be asked for the map of `site`.
    pub fn list_sources(&self, site: SiteId) -> Vec<NodeId> {
        self.peek_map(site)
            .list_members()
            .map(|index| NodeId { site, index })
            .chain(self.list_unmapped_nodes(site))
            .collect()
    }

    /// The nodes of `site` that are in the cluster file, but not in the known map.
    pub(crate) fn list_unmapped_nodes(&self, site: SiteId) -> Vec<NodeId> {
        let (map, listed_nodes) = (self.peek_map(site), self.network.get_map_cache().listed_nodes.borrow());
        listed_nodes.iter().copied().filter(|node| node.site == site && map.find_node(node.index).is_none()).collect()
    }

    /// The nodes of the cluster file that are not at `site`.
    pub(crate) fn list_foreign_nodes(&self, site: SiteId) -> Vec<NodeId> {
        self.network.get_map_cache().listed_nodes.borrow().iter().copied().filter(|node| node.site != site).collect()
    }
}

impl ShardRouter {
    /// Returns a committed map of `site` that reflects `change`.
    pub async fn change_map(
        self: &Rc<Self>,
        site: SiteId,
        change: &MapChange,
        timeout: Duration,
    ) -> Result<Rc<SiteMap>, ChangeError> {
        let reply: Result<SiteMap, String> = self
            .call_with_retries(site, ShardId::TOPOLOGY, Service::Membership, change, CHANGE_ATTEMPT_TIMEOUT, timeout)
            .await?;
        self.membership.publish_map(site, Rc::new(reply.map_err(ChangeError::Refused)?));
        Ok(self.membership.get_map(site))
    }
}
