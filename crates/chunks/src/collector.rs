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
//! The leases of all sites are roots too. A round sweeps only after it has listed them, and has read each page or proved
//! that no node of the site holds it. The children of such a page are left unmarked, if the site does not count as holding
//! that version: its origin keeps them. Before that, every chunk node stores `E` durably, so a fetch of the page that is in
//! progress protects the children in `E` or fetches them again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::rc::Rc;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use pandofs_runtime::HashSet;
use pandofs_transport::{NodeId, REPLICA_COUNT, Service, SiteId};
use tokio::sync::OnceCell;

use crate::chunk::{ChunkId, Fingerprint};
use crate::lease::LEASE_DELAY;
use crate::manifest::decode_page;
use crate::placement::{list_chunk_nodes, list_members};
use crate::protocol::{NodeState, Reply, Request, Subtree, SweepBatch, encode_message, list_subtrees};
use crate::replicas::Replicas;
use crate::snapshot_usage::SnapshotMarks;
use crate::{ChunkClient, ChunkError, Manifest, SnapshotSpan, SnapshotUsage};

/// The fingerprints in one request.
const SWEEP_BATCH_LENGTH: usize = 8192;
const PAGE_CONCURRENCY: usize = 32;
/// Bounds memory. Beyond it, a traversal can read a page again.
const MAX_VISITED_PAGE_COUNT: usize = 1 << 19;

#[derive(Default)]
pub struct ReferenceBatch {
    pub manifests: Vec<Manifest>,
    /// Further manifests, of which the site counts as holding all data. A missing page of theirs is lost, and can return with
    /// a removed node, so the chunks below it must stay.
    pub complete_manifests: Vec<Manifest>,
    /// Further manifests, to which only these snapshots of the tree refer.
    pub snapshot_manifests: BTreeMap<SnapshotSpan, Vec<Manifest>>,
}

/// A snapshot of the manifests that a site refers to, which can be scanned repeatedly.
pub trait References {
    type Error: From<ChunkError>;

    fn restart_scan(&mut self);

    /// The next manifests, or `None` at the end.
    fn scan_manifests(&mut self) -> impl Future<Output = Result<Option<ReferenceBatch>, Self::Error>>;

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

/// The marked chunks within a range of fingerprints. The range shrinks as needed to bound memory.
struct MarkSet {
    range: RangeInclusive<Fingerprint>,
    marks: Vec<Fingerprint>,
    snapshot_marks: SnapshotMarks,
    capacity: usize,
}

impl MarkSet {
    fn insert(&mut self, fingerprint: Fingerprint) {
        if self.range.contains(&fingerprint) {
            self.marks.push(fingerprint);
        }
        if self.marks.len() >= 2 * self.capacity {
            self.sort_and_trim();
        }
    }

    fn insert_for_snapshots(&mut self, chunk: ChunkId, span: SnapshotSpan) {
        // Such a mark takes several times the memory of another.
        let capacity = self.capacity.div_ceil(4);
        if self.range.contains(&chunk.get_fingerprint())
            && let Some(first_excluded) = self.snapshot_marks.insert(chunk, span, capacity)
            && self.range.contains(&first_excluded)
        {
            self.range = *self.range.start()..=first_excluded - 1;
        }
    }

    /// Completes `marks`, and adds the chunks that are not `leased` and that only snapshots refer to, to `usage`.
    fn finish(&mut self, leased: &BTreeSet<Fingerprint>, usage: &mut SnapshotUsage) {
        self.sort_and_trim();
        let Self { range, marks, snapshot_marks, .. } = self;
        let is_unmarked =
            |fingerprint: &Fingerprint| range.contains(fingerprint) && marks.binary_search(fingerprint).is_err();
        let mut added =
            std::mem::take(snapshot_marks).measure_chunks(is_unmarked, |each| !leased.contains(each), usage);
        marks.append(&mut added);
        marks.sort_unstable();
    }

    fn sort_and_trim(&mut self) {
        self.marks.retain(|fingerprint| self.range.contains(fingerprint));
        self.marks.sort_unstable();
        self.marks.dedup();
        if let Some(first_excluded) = self.marks.get(self.capacity) {
            self.range = *self.range.start()..=first_excluded - 1;
            self.marks.truncate(self.capacity);
        }
    }
}

/// Finds the chunks below the roots of one round.
struct Traversal<'a> {
    replicas: &'a Rc<Replicas>,
    epoch: u64,
    /// Whether all nodes have stored `epoch` durably. They are asked when the first page is unreadable.
    is_epoch_stored: OnceCell<bool>,
}

impl Traversal<'_> {
    /// Calls `mark_chunk` for each chunk of the subtrees `pending`, except below `visited_pages`, which it extends. If
    /// `is_complete`, every page must be readable.
    async fn mark_subtrees(
        &self,
        mut pending: Vec<Subtree>,
        is_complete: bool,
        visited_pages: &mut HashSet<(Subtree, bool)>,
        mut mark_chunk: impl FnMut(ChunkId),
    ) -> Result<(), ChunkError> {
        let mut reads = FuturesUnordered::new();
        loop {
            while reads.len() < PAGE_CONCURRENCY
                && let Some(subtree) = pending.pop()
            {
                mark_chunk(subtree.chunk);
                if visited_pages.len() >= MAX_VISITED_PAGE_COUNT {
                    visited_pages.clear();
                }
                if subtree.height > 0 && visited_pages.insert((subtree, is_complete)) {
                    reads.push(self.list_children(subtree, is_complete));
                }
            }
            let Some(children) = reads.next().await else { return Ok(()) };
            pending.extend(children?);
        }
    }

    async fn list_children(
        &self,
        Subtree { chunk, height }: Subtree,
        is_complete: bool,
    ) -> Result<Vec<Subtree>, ChunkError> {
        let page = match self.replicas.read_local(chunk, chunk.get_full_range()).await {
            Some(page) => page,
            None if !is_complete && self.confirm_absence(chunk).await => return Ok(Vec::new()),
            // The page is read without being stored: the disks can be full.
            None => self.replicas.read_from_holders(chunk, |node| !self.replicas.rpc.check_suspect(node)).await?,
        };
        // No reader can reach a chunk through a malformed page.
        Ok(decode_page(&page, height).map_or_else(|_| Vec::new(), |entries| list_subtrees(&entries)))
    }

    /// Whether it is certain that no node of this site holds `page`, at a time when all of them have stored the epoch.
    async fn confirm_absence(&self, page: ChunkId) -> bool {
        let Replicas { membership, site, .. } = &**self.replicas;
        let store_epoch = async || {
            let payload = encode_message(&Request::StoreEpoch { epoch: self.epoch }, &[]);
            let calls = list_chunk_nodes(membership, *site)
                .into_iter()
                .map(|node| self.replicas.call_node(node, payload.clone()));
            join_all(calls).await.iter().all(|reply| matches!(reply, Ok(Reply::Done)))
        };
        *self.is_epoch_stored.get_or_init(store_epoch).await
            // A chunk that is moving between nodes can be missed by the probes.
            && membership.get_map(*site).chunk_nodes.previous.is_empty()
            && self.replicas.is_chunk_absent(page, &[*site], 0).await == Ok(true)
    }
}

pub struct Collector {
    replicas: Rc<Replicas>,
    mark_capacity: usize,
}

impl Collector {
    /// `client` must have a node's certificate. The references are scanned once per `mark_capacity` live chunks, each of
    /// which takes up to 16 bytes of memory.
    pub fn new(client: &ChunkClient, mark_capacity: usize) -> Self {
        Self { replicas: client.replicas.create_for_service(Service::ChunkPeer), mark_capacity: mark_capacity.max(1) }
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
        self.replicas.runtime.sleep(LEASE_DELAY).await;
        let polled_nodes = poll.nodes.iter().map(|(node, _)| *node).collect();
        let mut leases =
            self.replicas.list_leases(self.replicas.site, polled_nodes).await.ok_or(ChunkError::Unavailable)?;
        let peer_leases = self.list_peer_leases(poll.peer_leases.keys()).await;
        if poll.is_blocked_by(&peer_leases) {
            return Ok(true);
        }
        let (mut next_start, mut has_deferred, mut nodes) =
            (Some(0), peer_leases != poll.peer_leases, poll.nodes.clone());
        leases.extend(references.update_peer_leases(&peer_leases).await?);
        let traversal = Traversal { replicas: &self.replicas, epoch, is_epoch_stored: OnceCell::new() };
        let (mut leased, mut usage) = (BTreeSet::new(), SnapshotUsage::default());
        let mark_leased = |chunk: ChunkId| leased.extend([chunk.get_fingerprint()]);
        let list_roots =
            |manifests: Vec<Manifest>| manifests.iter().flat_map(|each| list_subtrees(each.get_root())).collect();
        traversal.mark_subtrees(Vec::from_iter(leases), false, &mut HashSet::default(), mark_leased).await?;
        while let Some(start) = next_start {
            let mut set = MarkSet {
                range: start..=Fingerprint::MAX,
                marks: Vec::new(),
                snapshot_marks: SnapshotMarks::default(),
                capacity: self.mark_capacity,
            };
            let mut visited_pages = HashSet::default();
            references.restart_scan();
            while let Some(batch) = references.scan_manifests().await? {
                for (manifests, is_complete) in [(batch.manifests, false), (batch.complete_manifests, true)] {
                    let mark_chunk = |chunk: ChunkId| set.insert(chunk.get_fingerprint());
                    traversal.mark_subtrees(list_roots(manifests), is_complete, &mut visited_pages, mark_chunk).await?;
                }
                for (span, manifests) in batch.snapshot_manifests {
                    let mark_chunk = |chunk| set.insert_for_snapshots(chunk, span);
                    traversal.mark_subtrees(list_roots(manifests), false, &mut HashSet::default(), mark_chunk).await?;
                }
            }
            set.finish(&leased, &mut usage);
            let has_evictable_chunks = usage.find_eviction_limit().is_some();
            has_deferred |= self.sweep_range(&mut nodes, epoch, &set, &leased, has_evictable_chunks).await;
            next_start = set.range.end().checked_add(1);
        }
        references.record_snapshot_usage(usage);
        Ok(has_deferred || nodes.len() < poll.nodes.len())
    }

    /// A site that does not answer is asked through one that does.
    async fn list_peer_leases(&self, sites: impl Iterator<Item = &SiteId>) -> PeerLeases {
        let (replicas, membership) = (&self.replicas, &self.replicas.membership);
        let list_site_leases =
            async |&site: &SiteId| (site, replicas.list_leases(site, list_members(membership, site)).await);
        let mut leases = PeerLeases::from_iter(join_all(sites.map(list_site_leases)).await);
        let find_relay =
            |site| list_members(membership, site).into_iter().find(|&node| !replicas.rpc.check_suspect(node));
        let relays =
            Vec::from_iter(leases.iter().filter(|(_, each)| each.is_some()).filter_map(|(&site, _)| find_relay(site)));
        for relay in relays {
            for (&site, site_leases) in leases.iter_mut().filter(|(_, each)| each.is_none()) {
                if let Some((Reply::Leases(subtrees), _)) =
                    replicas.send_query(relay, &Request::ListSiteLeases { site }).await
                {
                    *site_leases = Some(subtrees.into_iter().collect());
                }
            }
        }
        leases
    }

    /// Removes the nodes that fail from `nodes`. Every node gets all marks, because chunks can be moving between nodes.
    async fn sweep_range(
        &self,
        nodes: &mut Vec<(NodeId, NodeState)>,
        epoch: u64,
        set: &MarkSet,
        leased: &BTreeSet<Fingerprint>,
        has_evictable_chunks: bool,
    ) -> bool {
        let (mut start, mut remaining, mut has_deferred) = (*set.range.start(), &set.marks[..], false);
        loop {
            let (referenced, rest) = remaining.split_at(remaining.len().min(SWEEP_BATCH_LENGTH));
            let fingerprints = start..=rest.first().map_or(*set.range.end(), |next| next - 1);
            let leased = leased.range(fingerprints.clone()).copied().collect();
            let batch =
                SweepBatch { epoch, fingerprints, referenced: referenced.to_vec(), leased, has_evictable_chunks };
            let results = join_all(nodes.iter().map(|(node, state)| self.send_batch(*node, state, &batch))).await;
            has_deferred |= results.contains(&Some(true));
            let mut results = results.iter();
            nodes.retain(|_| results.next().is_some_and(Option::is_some));
            let Some(next) = rest.first() else { return has_deferred };
            (start, remaining) = (*next, rest);
        }
    }

    async fn send_batch(&self, node: NodeId, state: &NodeState, batch: &SweepBatch) -> Option<bool> {
        let payload = encode_message(&Request::Sweep { incarnation: state.incarnation, batch: batch.clone() }, &[]);
        loop {
            match self.replicas.call_node(node, payload.clone()).await.ok()? {
                Reply::Swept { has_deferred } => return Some(has_deferred),
                Reply::Pending => {}
                _ => return None,
            }
        }
    }
}
