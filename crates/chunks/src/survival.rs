//! Whether file data still exists, after the loss of a site or of replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use pandofs_transport::{NodeId, SiteId};

use crate::chunk::ChunkId;
use crate::manifest::decode_page;
use crate::placement::{list_chunk_nodes, list_fallback_nodes, list_members, place_chunk};
use crate::protocol::{MAX_BATCH_LENGTH, Reply, Request, Subtree, list_subtrees};
use crate::replicas::{QUORUM, Replicas};
use crate::{ChunkClient, ChunkError, Manifest};

const PROBE_CONCURRENCY: usize = 32;
/// The chunk servers poll for the site map, so their copies lag.
const MAP_PROPAGATION_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default)]
pub struct ContentUsage {
    pub held_bytes: u64,
    pub missing_bytes: u64,
    /// The part of `held_bytes` that lacks a quorum of replicas, as a write to full disks leaves it.
    pub underreplicated_bytes: u64,
}

impl ChunkClient {
    /// Whether `manifest` refers to a chunk or page that none of `survivors` holds durably. Such a site has it on a
    /// quorum of replicas, so it lacks the chunk if all its nodes say so, except for fewer than a quorum. Fails with
    /// [`ChunkError::Unavailable`] if too few nodes answer to tell, or if the chunk can be on absent disks.
    pub async fn is_content_lost(
        self: &Rc<Self>,
        manifest: &Manifest,
        survivors: &[SiteId],
    ) -> Result<bool, ChunkError> {
        let mut pending = vec![Arc::from(manifest.get_root())];
        while let Some(entries) = pending.pop() {
            let entries: Arc<[_]> = entries;
            let probes = entries.iter().map(|entry| self.replicas.is_chunk_lost(entry.chunk, survivors));
            let mut results = stream::iter(probes).buffered(PROBE_CONCURRENCY);
            while let Some(is_lost) = results.next().await {
                if is_lost? {
                    return Ok(true);
                }
            }
            for page in entries.iter().filter(|entry| entry.get_height() > 0) {
                match self.read_page(page).await {
                    Err(ChunkError::MalformedManifest) => return Ok(true),
                    result => pending.push(result?),
                }
            }
        }
        Ok(false)
    }

    /// False if this site certainly lacks a quorum of replicas of a part of `manifest`.
    pub async fn is_content_durable(&self, manifest: &Manifest) -> bool {
        let usage = self.measure_content(manifest, &mut BTreeSet::new()).await;
        usage.missing_bytes + usage.underreplicated_bytes == 0
    }

    /// How much of `manifest` this site holds and certainly lacks. It omits `counted_chunks`, adds the held ones to them, and stores
    /// nothing.
    pub async fn measure_content(&self, manifest: &Manifest, counted_chunks: &mut BTreeSet<ChunkId>) -> ContentUsage {
        let (replicas, mut missing_chunks, mut usage) = (&self.replicas, BTreeSet::new(), ContentUsage::default());
        let probe_subtree = async |Subtree { chunk, height }| {
            let nodes = place_chunk(&replicas.membership, replicas.site, &chunk);
            let answers = join_all(nodes.iter().map(|&node| replicas.probe_node(node, vec![chunk]))).await;
            let count_answers = |is_held| answers.iter().flatten().filter(|flags| flags[0] == is_held).count();
            let is_absent = count_answers(true) == 0
                && replicas.is_chunk_absent(chunk, &[replicas.site], QUORUM - 1).await == Ok(true);
            let lacks_quorum = nodes.len() - count_answers(false) < QUORUM;
            let page = match height {
                0 => None,
                _ if is_absent => {
                    replicas.read_from_holders(chunk, |node| !replicas.rpc.check_suspect(node)).await.ok()
                }
                _ => replicas.read_local(chunk, chunk.get_full_range()).await,
            };
            let children = page.and_then(|page| decode_page(&page, height).ok()).map(|each| list_subtrees(&each));
            (chunk, is_absent, lacks_quorum, children.unwrap_or_default())
        };
        let mut pending = list_subtrees(manifest.get_root());
        while !pending.is_empty() {
            let mut batch = pending.split_off(pending.len().saturating_sub(PROBE_CONCURRENCY));
            batch.retain(|subtree| subtree.height > 0 || !counted_chunks.contains(&subtree.chunk));
            for (chunk, is_absent, lacks_quorum, children) in join_all(batch.into_iter().map(probe_subtree)).await {
                if is_absent && missing_chunks.insert(chunk) {
                    usage.missing_bytes += u64::from(chunk.length);
                } else if !is_absent && counted_chunks.insert(chunk) {
                    usage.held_bytes += u64::from(chunk.length);
                    usage.underreplicated_bytes += if lacks_quorum { u64::from(chunk.length) } else { 0 };
                }
                pending.extend(children);
            }
        }
        usage
    }
}

impl Replicas {
    async fn is_chunk_lost(&self, chunk: ChunkId, sites: &[SiteId]) -> Result<bool, ChunkError> {
        if !self.is_chunk_absent(chunk, sites, QUORUM - 1).await? {
            return Ok(false);
        }
        let can_return = join_all(sites.iter().map(|&site| self.can_be_on_absent_disks(chunk, site))).await;
        if can_return.contains(&true) { Err(ChunkError::Unavailable) } else { Ok(true) }
    }

    /// Whether a quorum of replicas of `chunk` can be on disks that nodes of `site` run without, or on such a disk and a silent node.
    async fn can_be_on_absent_disks(&self, chunk: ChunkId, site: SiteId) -> bool {
        if !self.membership.get_protocol_gate().is_open() {
            return false;
        }
        let request = &Request::CheckAbsentDisk { chunk };
        let query_node = async |node| match self.rpc.check_suspect(node) {
            true => None,
            false => Some(self.send_query(node, request).await?.0),
        };
        let replies = join_all(list_members(&self.membership, site).into_iter().map(query_node)).await;
        let uncertain_count = replies.iter().filter(|reply| !matches!(reply, Some(Reply::Done))).count();
        uncertain_count >= QUORUM && replies.iter().any(|reply| matches!(reply, Some(Reply::Failed(_))))
    }

    /// Fails if no node has `chunk`, and more than `max_silent_count` chunk nodes of one site do not answer. All nodes
    /// are asked, because the chunk can be on its way to other nodes.
    pub async fn is_chunk_absent(
        &self,
        chunk: ChunkId,
        sites: &[SiteId],
        max_silent_count: usize,
    ) -> Result<bool, ChunkError> {
        let probe_node = |node| async move { Some(self.probe_node(node, vec![chunk]).await?[0]) };
        let probe_nodes = |nodes: Vec<NodeId>| join_all(nodes.into_iter().map(probe_node));
        let replicas = sites.iter().flat_map(|&site| self.list_replicas(site, &chunk));
        if probe_nodes(replicas.clone().collect()).await.contains(&Some(true)) {
            return Ok(false);
        }
        // The number of silent chunk nodes, or `None` if a node holds the chunk.
        let probe_site = async |&site: &SiteId| {
            let (nodes, chunk_nodes) = (list_members(&self.membership, site), list_chunk_nodes(&self.membership, site));
            let nodes = Vec::from_iter(
                nodes.into_iter().filter(|node| chunk_nodes.contains(node) || !self.rpc.check_suspect(*node)),
            );
            let answers = probe_nodes(nodes.clone()).await;
            if answers.contains(&Some(true)) {
                return None;
            }
            let count_silent = |chunk_nodes: BTreeSet<NodeId>| {
                let answered =
                    nodes.iter().zip(&answers).filter(|(node, answer)| answer.is_some() && chunk_nodes.contains(node));
                chunk_nodes.len() - answered.count()
            };
            let silent_count = count_silent(chunk_nodes);
            if silent_count <= max_silent_count {
                return Some(silent_count);
            }
            // The silent nodes can have been drained a moment ago.
            let map = self.membership.refresh_map(site).await;
            if !map.chunk_nodes.previous.is_empty() {
                let newer_map = self.membership.wait_for_newer_map(site, map.version);
                let _ = self.runtime.run_with_timeout(MAP_PROPAGATION_TIME, newer_map).await;
            }
            Some(count_silent(list_chunk_nodes(&self.membership, site)))
        };
        let responsive_replicas = replicas.filter(|&node| !self.rpc.check_suspect(node));
        match join_all(sites.iter().map(probe_site)).await.into_iter().collect::<Option<Vec<_>>>() {
            None => Ok(false),
            // A spare can have handed the chunk over between two probes.
            Some(_) if probe_nodes(responsive_replicas.collect()).await.contains(&Some(true)) => Ok(false),
            Some(silent_counts) if silent_counts.iter().all(|&count| count <= max_silent_count) => Ok(true),
            Some(_) => Err(ChunkError::Unavailable),
        }
    }

    /// Those of `chunks` that none of their replicas at this site confirms. It protects no chunk from a sweep.
    pub async fn list_unconfirmed_chunks(&self, chunks: Vec<ChunkId>) -> Vec<ChunkId> {
        let list_current = |chunk: &_| place_chunk(&self.membership, self.site, chunk).to_vec();
        let chunks = self.omit_confirmed_chunks(chunks, list_current).await;
        let chunks =
            self.omit_confirmed_chunks(chunks, |chunk| list_fallback_nodes(&self.membership, self.site, chunk)).await;
        // A chunk can have moved between those probes.
        self.omit_confirmed_chunks(chunks, list_current).await
    }

    async fn omit_confirmed_chunks(
        &self,
        mut chunks: Vec<ChunkId>,
        list_nodes: impl Fn(&ChunkId) -> Vec<NodeId>,
    ) -> Vec<ChunkId> {
        let (mut unconfirmed, mut rank) = (Vec::new(), 0);
        while !chunks.is_empty() {
            let mut chunks_by_node = BTreeMap::<_, Vec<_>>::new();
            for chunk in chunks {
                match list_nodes(&chunk).get(rank) {
                    Some(&node) => chunks_by_node.entry(node).or_default().push(chunk),
                    None => unconfirmed.push(chunk),
                }
            }
            let searches = chunks_by_node.into_iter().map(async |(node, chunks)| {
                let mut flags = Vec::new();
                for batch in chunks.chunks(MAX_BATCH_LENGTH).take_while(|_| !self.rpc.check_suspect(node)) {
                    let Some(batch_flags) = self.probe_node(node, batch.to_vec()).await else { break };
                    flags.extend(batch_flags);
                }
                flags.resize(chunks.len(), false);
                chunks.into_iter().zip(flags).filter_map(|(chunk, is_present)| (!is_present).then_some(chunk))
            });
            chunks = join_all(searches).await.into_iter().flatten().collect();
            rank += 1;
        }
        unconfirmed
    }
}
