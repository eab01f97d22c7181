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
//! A referenced page that no node of the site holds, and that no other site supplies, has unknown children. They are
//! left unmarked: the site does not count as holding that version, so its origin keeps them. Before that, every node
//! stores `E` durably, so a fetch of the page that is in progress protects the children in `E` or fetches them again.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_transport::{NodeId, Service};

use crate::chunk::{ChunkId, Fingerprint};
use crate::lease::LEASE_DELAY;
use crate::manifest::decode_page;
use crate::placement::list_members;
use crate::protocol::{NodeState, Reply, Request, Subtree, SweepBatch, encode_message, list_subtrees};
use crate::replicas::Replicas;
use crate::{ChunkClient, ChunkError, Manifest};

/// The fingerprints in one request.
const SWEEP_BATCH_LENGTH: usize = 8192;
/// The leased chunks that a round protects.
const MAX_LEASED_CHUNK_COUNT: usize = 1 << 22;
/// A lease can refer to a page that was freed.
const LEASED_PAGE_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the time for which leases of pages that do not exist can hold up a round.
const UNREADABLE_LEASED_PAGES_TIMEOUT: Duration = Duration::from_secs(60);

/// A snapshot of the manifests that a site refers to, which can be scanned repeatedly.
pub trait References {
    type Error: From<ChunkError>;

    fn restart_scan(&mut self);

    /// The next manifests, or `None` at the end.
    fn scan_manifests(&mut self) -> impl Future<Output = Result<Option<Vec<Manifest>>, Self::Error>>;
}

/// The nodes that have answered a poll. It differs from an earlier poll if a node can have new garbage.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodePoll(Vec<(NodeId, NodeState)>);

impl NodePoll {
    pub fn has_chunks(&self) -> bool {
        self.0.iter().any(|(_, state)| state.has_chunks)
    }
}

/// The marked chunks within a range of fingerprints. The range shrinks as needed to bound memory.
struct MarkSet {
    range: RangeInclusive<Fingerprint>,
    marks: Vec<Fingerprint>,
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

    fn sort_and_trim(&mut self) {
        self.marks.sort_unstable();
        self.marks.dedup();
        if let Some(first_excluded) = self.marks.get(self.capacity) {
            self.range = *self.range.start()..=first_excluded - 1;
            self.marks.truncate(self.capacity);
        }
    }
}

pub struct Collector {
    replicas: Rc<Replicas>,
    mark_capacity: usize,
    /// The highest epoch that all nodes are known to have stored durably.
    stored_epoch: Cell<u64>,
}

impl Collector {
    /// `client` must have a node's certificate. The references are scanned once per `mark_capacity` live chunks, each of
    /// which takes up to 16 bytes of memory.
    pub fn new(client: &ChunkClient, mark_capacity: usize) -> Self {
        let replicas = client.replicas.create_for_service(Service::ChunkPeer);
        Self { replicas, mark_capacity: mark_capacity.max(1), stored_epoch: Cell::new(0) }
    }

    pub async fn poll_nodes(&self) -> NodePoll {
        let poll_node = async |node| match self.replicas.send_query(node, &Request::GetState).await? {
            (Reply::State(state), _) => Some((node, state)),
            _ => None,
        };
        let nodes = list_members(&self.replicas.membership, self.replicas.site).into_iter();
        NodePoll(join_all(nodes.map(poll_node)).await.into_iter().flatten().collect())
    }

    /// Removes the nodes that do not answer from `poll`: they would not protect chunks that are too new to be leased.
    pub async fn announce_epoch(&self, poll: &mut NodePoll, epoch: u64) {
        let announce = async |(node, state)| {
            self.replicas.probe_and_retain(node, Vec::new(), Some(epoch), None).await.map(|_| (node, state))
        };
        poll.0 = join_all(poll.0.drain(..).map(announce)).await.into_iter().flatten().collect();
    }

    /// Returns whether a later round can free more, even if no reference changes. It fails if a referenced page
    /// is unreadable and a node of this site that may hold it does not answer.
    pub async fn mark_and_sweep<R: References>(
        &self,
        poll: &NodePoll,
        epoch: u64,
        references: &mut R,
    ) -> Result<bool, R::Error> {
        self.replicas.runtime.sleep(LEASE_DELAY).await;
        let leased = self.list_leased_chunks(poll).await?;
        let (mut next_start, mut has_deferred, mut nodes) = (Some(0), false, poll.0.clone());
        while let Some(start) = next_start {
            let mut set = MarkSet { range: start..=Fingerprint::MAX, marks: Vec::new(), capacity: self.mark_capacity };
            references.restart_scan();
            while let Some(manifests) = references.scan_manifests().await? {
                let mut pending: Vec<_> = manifests.iter().flat_map(|each| list_subtrees(each.get_root())).collect();
                while let Some(subtree) = pending.pop() {
                    set.insert(subtree.chunk.get_fingerprint());
                    match self.list_children(subtree).await {
                        Ok(children) => pending.extend(children),
                        Err(_) => self.confirm_absence(subtree.chunk, epoch).await?,
                    }
                }
            }
            set.sort_and_trim();
            has_deferred |= self.sweep_range(&mut nodes, epoch, &set, &leased).await;
            next_start = set.range.end().checked_add(1);
        }
        Ok(has_deferred || nodes.len() < poll.0.len())
    }

    async fn list_children(&self, Subtree { chunk, height }: Subtree) -> Result<Vec<Subtree>, ChunkError> {
        if height == 0 {
            return Ok(Vec::new());
        }
        // A page that has not arrived is read without being stored: the disks can be full.
        let page = match self.replicas.read_local(chunk, chunk.get_full_range()).await {
            Some(page) => page,
            None => self.replicas.read_from_holders(chunk, |node| !self.replicas.rpc.check_suspect(node)).await?,
        };
        // No reader can reach a chunk through a malformed page.
        Ok(decode_page(&page, height).map_or_else(|_| Vec::new(), |entries| list_subtrees(&entries)))
    }

    /// Succeeds if no node of this site holds `page`, at a time when all of them have stored `epoch`.
    async fn confirm_absence(&self, page: ChunkId, epoch: u64) -> Result<(), ChunkError> {
        let Replicas { membership, site, .. } = &*self.replicas;
        if self.stored_epoch.get() < epoch {
            let payload = encode_message(&Request::StoreEpoch { epoch }, &[]);
            let calls =
                list_members(membership, *site).into_iter().map(|node| self.replicas.call_node(node, payload.clone()));
            if !join_all(calls).await.iter().all(|reply| matches!(reply, Ok(Reply::Done))) {
                return Err(ChunkError::Unavailable);
            }
            self.stored_epoch.set(epoch);
        }
        // A chunk that is moving between nodes can be missed by the probes.
        let is_settled = membership.get_map(*site).chunk_nodes.previous.is_empty();
        let is_absent = is_settled && self.replicas.is_chunk_absent(page, &[*site], 0).await?;
        if is_absent { Ok(()) } else { Err(ChunkError::Unavailable) }
    }

    async fn list_leased_chunks(&self, poll: &NodePoll) -> Result<BTreeSet<Fingerprint>, ChunkError> {
        let mut pending = BTreeSet::new();
        for (node, _) in &poll.0 {
            match self.replicas.send_query(*node, &Request::ListLeases).await {
                Some((Reply::Leases(subtrees), _)) => pending.extend(subtrees),
                _ => return Err(ChunkError::NoQuorum),
            }
        }
        let (runtime, mut leased, mut wasted_time) = (&self.replicas.runtime, BTreeSet::new(), Duration::ZERO);
        while let Some(subtree) = pending.pop_first().filter(|_| leased.len() < MAX_LEASED_CHUNK_COUNT) {
            leased.insert(subtree.chunk.get_fingerprint());
            if wasted_time < UNREADABLE_LEASED_PAGES_TIMEOUT {
                let start = runtime.get_monotonic_time();
                match runtime.run_with_timeout(LEASED_PAGE_TIMEOUT, self.list_children(subtree)).await {
                    Ok(Ok(children)) => pending.extend(children),
                    _ => wasted_time += runtime.get_monotonic_time() - start,
                }
            }
        }
        Ok(leased)
    }

    /// Removes the nodes that fail from `nodes`. Every node gets all marks, because chunks can be moving between nodes.
    async fn sweep_range(
        &self,
        nodes: &mut Vec<(NodeId, NodeState)>,
        epoch: u64,
        set: &MarkSet,
        leased: &BTreeSet<Fingerprint>,
    ) -> bool {
        let (mut start, mut remaining, mut has_deferred) = (*set.range.start(), &set.marks[..], false);
        loop {
            let (referenced, rest) = remaining.split_at(remaining.len().min(SWEEP_BATCH_LENGTH));
            let fingerprints = start..=rest.first().map_or(*set.range.end(), |next| next - 1);
            let leased = leased.range(fingerprints.clone()).copied().collect();
            let batch = SweepBatch { epoch, fingerprints, referenced: referenced.to_vec(), leased };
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
