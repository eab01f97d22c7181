//! The mark phase of a round: finds the chunks below some references, and tells the nodes that can hold them.
//!
//! Each [`Marker`] of a round covers a part of the references, and any node can run one. See `collector` for the whole round.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use pandofs_runtime::{HashSet, count};
use pandofs_transport::{ChunkNodes, NodeId};
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use crate::chunk::ChunkId;
use crate::manifest::decode_page;
use crate::placement::{list_candidates, list_chunk_nodes, list_members};
use crate::protocol::{MarkBatch, Reply, Request, Subtree, encode_message, list_subtrees};
use crate::replicas::{QUORUM, Replicas};
use crate::{ChunkError, Manifest, SnapshotSpan};

/// The marks that are sent together, to all nodes.
const MARK_BATCH_LENGTH: usize = 1 << 15;
const PAGE_CONCURRENCY: usize = 32;
/// Bounds memory. Beyond it, a traversal can read a page again.
const MAX_VISITED_PAGE_COUNT: usize = 1 << 17;

#[derive(Default)]
pub struct ReferenceBatch {
    pub manifests: Vec<Manifest>,
    /// Further manifests, of which the site counts as holding all data. A missing page of theirs is lost, and can return with
    /// a removed node, so the chunks below it must stay.
    pub complete_manifests: Vec<Manifest>,
    /// Further manifests, to which only these snapshots of the tree refer.
    pub snapshot_manifests: BTreeMap<SnapshotSpan, Vec<Manifest>>,
}

/// What all markers of a round, and its sweep, must agree on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MarkPlan {
    pub(crate) epoch: u64,
    /// A mark goes to the chunk's candidates among these.
    pub(crate) chunk_nodes: ChunkNodes,
    /// The nodes that take part, by index.
    pub(crate) incarnations: BTreeMap<u16, u64>,
}

/// Proves that a marker has ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[must_use]
pub struct MarkReport {
    /// The indexes of the nodes that can have missed a mark, and so must not sweep.
    pub(crate) failed_indexes: BTreeSet<u16>,
    /// Spent on sending marks, without the waits for nodes that have failed.
    pub delivery_time: Duration,
}

#[derive(Clone, Copy)]
pub(crate) enum MarkKind {
    Referenced,
    Leased,
    Snapshots(SnapshotSpan),
}

pub struct Marker {
    replicas: Rc<Replicas>,
    plan: MarkPlan,
    report: MarkReport,
    reader: Rc<PageReader>,
    unsent_marks: Vec<(ChunkId, MarkKind)>,
    /// Referenced pages, each with whether it had to be readable.
    visited_pages: HashSet<(Subtree, bool)>,
}

impl Marker {
    pub(crate) fn new(replicas: Rc<Replicas>, plan: MarkPlan) -> Self {
        let reader =
            PageReader { replicas: replicas.clone(), epoch: plan.epoch, is_epoch_stored: OnceCell::new() }.into();
        Self {
            replicas,
            reader,
            plan,
            report: MarkReport::default(),
            unsent_marks: Vec::new(),
            visited_pages: HashSet::default(),
        }
    }

    /// Fails if a page is unreadable and a node of this site may hold it, also a dead one or one that lacks a disk.
    pub async fn mark_references(&mut self, batch: ReferenceBatch) -> Result<(), ChunkError> {
        let list_roots =
            |manifests: Vec<Manifest>| manifests.iter().flat_map(|each| list_subtrees(each.get_root())).collect();
        self.mark_subtrees(list_roots(batch.complete_manifests), MarkKind::Referenced, true).await?;
        self.mark_subtrees(list_roots(batch.manifests), MarkKind::Referenced, false).await?;
        for (span, manifests) in batch.snapshot_manifests {
            self.mark_subtrees(list_roots(manifests), MarkKind::Snapshots(span), false).await?;
        }
        Ok(())
    }

    pub async fn finish(mut self) -> MarkReport {
        self.send_marks().await;
        self.report
    }

    /// If `is_complete`, every page must be readable.
    pub(crate) async fn mark_subtrees(
        &mut self,
        mut pending: Vec<Subtree>,
        kind: MarkKind,
        is_complete: bool,
    ) -> Result<(), ChunkError> {
        let (reader, mut own_pages) = (self.reader.clone(), HashSet::default());
        let mut reads = FuturesUnordered::new();
        loop {
            while reads.len() < PAGE_CONCURRENCY
                && let Some(subtree) = pending.pop()
            {
                self.unsent_marks.push((subtree.chunk, kind));
                if subtree.height == 0 || self.visited_pages.contains(&(subtree, true)) {
                    continue;
                }
                // A reference outranks the other kinds, so only its pages count for later calls.
                let pages = if matches!(kind, MarkKind::Referenced) { &mut self.visited_pages } else { &mut own_pages };
                if pages.len() >= MAX_VISITED_PAGE_COUNT {
                    pages.clear();
                }
                if pages.insert((subtree, is_complete)) {
                    reads.push(reader.list_children(subtree, is_complete));
                }
            }
            if self.unsent_marks.len() >= MARK_BATCH_LENGTH {
                self.send_marks().await;
            }
            let Some(children) = reads.next().await else { return Ok(()) };
            pending.extend(children?);
        }
    }

    async fn send_marks(&mut self) {
        if self.unsent_marks.is_empty() {
            return;
        }
        count!("collection.marks", self.unsent_marks.len());
        let (replicas, plan, marks) = (&self.replicas, self.plan.clone(), mem::take(&mut self.unsent_marks));
        let start = replicas.runtime.get_monotonic_time();
        let payloads = replicas.runtime.run_in_background(move || encode_requests(&plan, marks)).await;
        let send_payload = async |(index, payload)| {
            let reply = replicas.call_until_done(NodeId { site: replicas.site, index }, payload).await;
            (!matches!(reply, Some(Reply::Done))).then_some(index)
        };
        let failed_indexes =
            Vec::from_iter(join_all(payloads.into_iter().map(send_payload)).await.into_iter().flatten());
        if failed_indexes.is_empty() {
            self.report.delivery_time += replicas.runtime.get_monotonic_time() - start;
        }
        self.plan.incarnations.retain(|index, _| !failed_indexes.contains(index));
        self.report.failed_indexes.extend(failed_indexes);
    }
}

/// The request for each node of `plan` that is a candidate for some of `marks`.
fn encode_requests(plan: &MarkPlan, mut marks: Vec<(ChunkId, MarkKind)>) -> Vec<(u16, Bytes)> {
    // Sorted marks find the node's table in its cache.
    marks.sort_unstable_by_key(|(chunk, _)| chunk.get_fingerprint());
    let mut batches = BTreeMap::<u16, MarkBatch>::new();
    for (chunk, mut kind) in marks {
        let fingerprint = chunk.get_fingerprint();
        for index in
            list_candidates(&plan.chunk_nodes, &chunk).into_iter().filter(|index| plan.incarnations.contains_key(index))
        {
            let batch = batches.entry(index).or_default();
            match kind {
                MarkKind::Referenced => batch.referenced.push(fingerprint),
                MarkKind::Leased => batch.leased.push(fingerprint),
                MarkKind::Snapshots(span) => {
                    batch.snapshots.entry(span).or_default().push((fingerprint, chunk.length));
                    // Only the first node measures the chunk.
                    kind = MarkKind::Referenced;
                }
            }
        }
    }
    let encode_batch = |(index, batch)| {
        (
            index,
            encode_message(&Request::Mark { incarnation: plan.incarnations[&index], epoch: plan.epoch, batch }, &[]),
        )
    };
    batches.into_iter().map(encode_batch).collect()
}

struct PageReader {
    replicas: Rc<Replicas>,
    epoch: u64,
    /// Whether all nodes have stored `epoch` durably. They are asked when the first page is unreadable.
    is_epoch_stored: OnceCell<bool>,
}

impl PageReader {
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
        let Replicas { membership, site, .. } = &*self.replicas;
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
            && !self.can_return(page).await
    }

    /// Whether `page` can be on a dead node or an absent disk. A stored page has a quorum of replicas, so one silent node hides it
    /// only if another is silent too, or has lost data.
    async fn can_return(&self, page: ChunkId) -> bool {
        let Replicas { membership, site, rpc, .. } = &*self.replicas;
        let request = match membership.get_protocol_gate().is_open() {
            true => Request::CheckMissing { chunk: page },
            false => Request::GetState,
        };
        let query_node = async |node| match rpc.check_suspect(node) {
            true => None,
            false => self.replicas.send_query(node, &request).await,
        };
        let (mut silent_count, mut emptied_count) = (0, 0);
        for reply in join_all(list_members(membership, *site).into_iter().map(query_node)).await {
            match reply {
                Some((Reply::State(state), _)) => emptied_count += usize::from(state.has_lost_data),
                Some(_) => return true,
                None => silent_count += 1,
            }
        }
        silent_count > 0 && silent_count + emptied_count >= QUORUM
    }
}
