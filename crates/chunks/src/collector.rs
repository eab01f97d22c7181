//! Garbage collection of one site's chunks, by mark and sweep in numbered *epochs*.
//!
//! A node stamps a chunk with its epoch whenever the chunk is written, deduplicated or ensured, and a request raises the
//! node's epoch to the caller's. The sweep of epoch `E` frees a chunk only if its stamp is below `E` and it is unmarked.
//! So what a caller has written or ensured in epoch `E` survives all sweeps up to `E`. The owner of the references runs
//! a round in this order:
//!
//! 1. [`Collector::poll_nodes`], and after that it chooses an epoch `E` that no request has carried yet. A crash loses
//!    recent stamps, so a node refuses the sweep if it has restarted since the poll.
//! 2. [`Collector::announce_epoch`], and it starts to refuse new references whose chunks are of an epoch below `E`.
//! 3. It takes a snapshot of its references, and passes that to [`Collector::mark_and_sweep`].
//!
//! A reference is thus in the snapshot, or its chunks have stamps of at least `E`. Neither clocks nor the uniqueness of
//! the collector matter for that.
//!
//! In step 3, each node first lists the chunks that it holds. [`Marker`]s then send each mark to the *candidates* of its chunk: the homes and
//! spares in the round's [`MarkPlan`]. A node sweeps only after all markers have confirmed that it has their marks, and frees only listed
//! chunks of which it is a candidate. The balancer hands the others over. So the work of a round is linear in the references and the chunks.
//!
//! The leases of all sites are roots too. A round sweeps only after it has listed them, and has read each page or proved
//! that no node of the site holds it. The children of such a page are left unmarked, if the site does not count as holding
//! that version: its origin keeps them. Before that, every chunk node stores `E` durably, so a fetch of the page that is in
//! progress protects the children in `E` or fetches them again.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures_util::future::{join, join_all};
use pandofs_transport::{NodeId, REPLICA_COUNT, Service, SiteId};

use crate::lease::LEASE_DELAY;
use crate::marker::{MarkKind, MarkPlan, MarkReport, Marker};
use crate::placement::list_members;
use crate::protocol::{NodeState, Reply, Request, Subtree, SweepOrder, encode_message};
use crate::replicas::{QUORUM, Replicas};
use crate::{ChunkClient, ChunkError, SnapshotUsage};

/// A snapshot of the manifests that a site refers to.
pub trait References {
    type Error: From<ChunkError>;

    /// Passes each manifest to a [`Marker`] for `plan`, and returns the reports of all those markers. The flag tells whether
    /// some references will end without a change of the site's files.
    fn mark_manifests(&mut self, plan: &MarkPlan)
    -> impl Future<Output = Result<(Vec<MarkReport>, bool), Self::Error>>;

    /// Is called at the end of a round that has swept.
    fn record_snapshot_usage(&mut self, _usage: SnapshotUsage) {}

    /// Stores the leases in `listed`. Returns them, and those that were last stored for its silent sites.
    fn update_peer_leases(&mut self, listed: &PeerLeases) -> impl Future<Output = Result<Vec<Subtree>, Self::Error>>;
}

/// The nodes that have answered a poll. It differs from an earlier poll if a node can have new garbage.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodePoll {
    nodes: Vec<(NodeId, NodeState)>,
    silent_count: usize,
    /// The nodes that have lost data. One that is being added has had none.
    emptied_count: usize,
    pub peer_leases: PeerLeases,
}

/// What the clients of each other site lease, and that site may lack. `None` if the site has not answered.
pub type PeerLeases = BTreeMap<SiteId, Option<BTreeSet<Subtree>>>;

impl NodePoll {
    pub fn has_chunks(&self) -> bool {
        self.nodes.iter().any(|(_, state)| state.has_chunks)
    }

    pub fn has_full_disk(&self) -> bool {
        self.nodes.iter().any(|(_, state)| state.is_full)
    }

    /// Whether a disk is full or about to be.
    pub fn needs_space(&self) -> bool {
        self.nodes.iter().any(|(_, state)| state.is_full || state.is_filling)
    }

    /// Identifies the processes that have answered. While it stays the same, no disk has been replaced or lost.
    pub fn list_incarnations(&self) -> Vec<u64> {
        self.nodes.iter().map(|(_, state)| state.incarnation).collect()
    }

    /// Whether all replicas of a chunk can be on nodes that do not answer.
    pub fn has_silent_replica_set(&self) -> bool {
        self.silent_count >= REPLICA_COUNT
    }

    /// Whether they can be on nodes that do not answer or have lost data.
    pub fn is_loss_possible(&self) -> bool {
        self.silent_count + self.emptied_count >= REPLICA_COUNT
    }

    /// Whether a round would free nothing, because the leases of another site are unknown.
    pub fn is_blocked_by_peer(&self) -> bool {
        self.is_blocked_by(&self.peer_leases)
    }

    /// The last known leases of a silent site suffice when a disk is full, or this site would refuse writes until that one returns.
    fn is_blocked_by(&self, peer_leases: &PeerLeases) -> bool {
        !self.has_full_disk() && peer_leases.values().any(Option::is_none)
    }
}

pub struct Collector {
    replicas: Rc<Replicas>,
}

impl Collector {
    /// `client` must have a node's certificate.
    pub fn new(client: &ChunkClient) -> Self {
        Self { replicas: client.replicas.create_for_service(Service::ChunkPeer) }
    }

    /// `plan` can be that of another node's collector.
    pub fn create_marker(&self, plan: MarkPlan) -> Marker {
        Marker::new(self.replicas.clone(), plan)
    }

    /// `peer_sites` are the other sites that are not retired.
    pub async fn poll_nodes(&self, peer_sites: &[SiteId]) -> NodePoll {
        let poll_node = async |node| match self.replicas.send_query(node, &Request::GetState).await? {
            (Reply::State(state), _) => Some((node, state)),
            _ => None,
        };
        let peer_leases = self.list_peer_leases(peer_sites.iter()).await;
        let members = list_members(&self.replicas.membership, self.replicas.site);
        let nodes = Vec::from_iter(join_all(members.iter().copied().map(poll_node)).await.into_iter().flatten());
        let previous_sets = &self.replicas.membership.get_map(self.replicas.site).chunk_nodes.previous;
        let is_emptied = |(node, state): &&(NodeId, NodeState)| {
            state.has_lost_data && previous_sets.iter().all(|indexes| indexes.contains(&node.index))
        };
        NodePoll {
            emptied_count: nodes.iter().filter(is_emptied).count(),
            silent_count: members.len() - nodes.len(),
            nodes,
            peer_leases,
        }
    }

    /// Tells the nodes that the site's files were checked after `poll`.
    pub async fn confirm_audit(&self, poll: &NodePoll) {
        let confirm_node = async |&(node, NodeState { incarnation, .. }): &(NodeId, NodeState)| {
            if poll.silent_count + poll.emptied_count >= QUORUM
                && self.replicas.membership.get_protocol_gate().is_open()
            {
                self.replicas.send_query(node, &Request::RecordSharedLoss { incarnation }).await?;
            }
            self.replicas.send_query(node, &Request::ConfirmAudit { incarnation }).await
        };
        join_all(poll.nodes.iter().filter(|(_, state)| state.has_lost_data).map(confirm_node)).await;
    }

    /// Removes the nodes that do not answer from `poll`: they would not protect chunks that are too new to be leased.
    pub async fn announce_epoch(&self, poll: &mut NodePoll, epoch: u64) {
        let announce = async |(node, state)| {
            self.replicas.probe_and_retain(node, Vec::new(), Some(epoch), None).await.map(|_| (node, state))
        };
        poll.nodes = join_all(poll.nodes.drain(..).map(announce)).await.into_iter().flatten().collect();
    }

    /// Returns whether a later round can free more, even if no reference changes. It fails if a lease may be known only
    /// to nodes that do not answer, or if a page is unreadable and a node of this site may hold it.
    pub async fn mark_and_sweep<R: References>(
        &self,
        poll: &NodePoll,
        epoch: u64,
        references: &mut R,
    ) -> Result<bool, R::Error> {
        let chunk_nodes = self.replicas.membership.get_map(self.replicas.site).chunk_nodes.clone();
        let incarnations = poll.nodes.iter().map(|(node, state)| (node.index, state.incarnation)).collect();
        let mut plan = MarkPlan { epoch, chunk_nodes, incarnations };
        let start_marking = self.call_nodes(&mut plan, |incarnation| Request::StartMarking { incarnation, epoch });
        join(start_marking, self.replicas.runtime.sleep(LEASE_DELAY)).await;
        let polled_nodes = poll.nodes.iter().map(|(node, _)| *node).collect();
        let mut leases =
            self.replicas.list_leases(self.replicas.site, polled_nodes).await.ok_or(ChunkError::Unavailable)?;
        let peer_leases = self.list_peer_leases(poll.peer_leases.keys()).await;
        if poll.is_blocked_by(&peer_leases) {
            return Ok(true);
        }
        leases.extend(references.update_peer_leases(&peer_leases).await?);
        let mut marker = self.create_marker(plan.clone());
        marker.mark_subtrees(Vec::from_iter(leases), MarkKind::Leased, false).await?;
        let lease_report = marker.finish().await;
        let (reports, has_temporary_references) = references.mark_manifests(&plan).await?;
        for report in reports.into_iter().chain([lease_report]) {
            plan.incarnations.retain(|index, _| !report.failed_indexes.contains(index));
        }

        let mut usage = SnapshotUsage::default();
        for reply in self.call_nodes(&mut plan, |incarnation| Request::MeasureSnapshots { incarnation, epoch }).await {
            if let Reply::SnapshotUsage(node_usage) = reply {
                usage.add_usage(node_usage);
            }
        }
        let order = SweepOrder {
            epoch,
            chunk_nodes: plan.chunk_nodes.clone(),
            has_evictable_chunks: usage.find_eviction_limit().is_some(),
            // While a site is silent, no log is trimmed and no deleted file is purged.
            has_temporary_references: has_temporary_references && peer_leases.values().all(Option::is_some),
        };
        let replies =
            self.call_nodes(&mut plan, |incarnation| Request::Sweep { incarnation, order: order.clone() }).await;
        references.record_snapshot_usage(usage);
        let swept_count = replies.iter().filter(|reply| matches!(reply, Reply::Swept { has_deferred: false })).count();
        Ok(has_temporary_references || peer_leases != poll.peer_leases || swept_count < poll.nodes.len())
    }

    /// A site that does not answer is asked through those that do.
    async fn list_peer_leases(&self, sites: impl Iterator<Item = &SiteId>) -> PeerLeases {
        let (replicas, membership) = (&self.replicas, &self.replicas.membership);
        let list_site_leases =
            async |&site: &SiteId| (site, replicas.list_leases(site, list_members(membership, site)).await);
        let mut leases = PeerLeases::from_iter(join_all(sites.map(list_site_leases)).await);
        let relays = Vec::from_iter(leases.iter().filter(|(_, each)| each.is_some()).map(|(&site, _)| site));
        for (&site, site_leases) in leases.iter_mut().filter(|(_, each)| each.is_none()) {
            *site_leases = replicas.list_relayed_leases(site, &relays, &[]).await;
        }
        leases
    }

    /// Sends each node of `plan` the request for its incarnation, and removes those that fail.
    async fn call_nodes(&self, plan: &mut MarkPlan, create_request: impl Fn(u64) -> Request) -> Vec<Reply> {
        let call_node = async |(&index, &incarnation): (&u16, &u64)| {
            let (node, payload) =
                (NodeId { site: self.replicas.site, index }, encode_message(&create_request(incarnation), &[]));
            Some((index, self.replicas.call_until_done(node, payload).await?))
        };
        let replies =
            BTreeMap::from_iter(join_all(plan.incarnations.iter().map(call_node)).await.into_iter().flatten());
        plan.incarnations.retain(|index, _| replies.contains_key(index));
        replies.into_values().collect()
    }
}
