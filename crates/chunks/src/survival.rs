//! Whether file data still exists, after the loss of a site or when no fetch finds it.

use std::rc::Rc;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use pandofs_transport::{NodeId, SiteId};

use crate::chunk::ChunkId;
use crate::placement::list_members;
use crate::replicas::{QUORUM, Replicas};
use crate::{ChunkClient, ChunkError, Manifest};

const PROBE_CONCURRENCY: usize = 32;

impl ChunkClient {
    /// Whether `manifest` refers to a chunk or page that none of `survivors` holds durably. Such a site has it on a
    /// quorum of replicas, so it lacks the chunk if all its nodes say so, except for fewer than a quorum. Fails with
    /// [`ChunkError::Unavailable`] if too few nodes answer to tell.
    pub async fn is_content_lost(
        self: &Rc<Self>,
        manifest: &Manifest,
        survivors: &[SiteId],
    ) -> Result<bool, ChunkError> {
        self.has_absent_chunk(manifest, survivors, QUORUM - 1).await
    }

    /// Like [`Self::is_content_lost`], but every node of `sites` must answer, so not even one replica exists.
    pub async fn is_content_absent(self: &Rc<Self>, manifest: &Manifest, sites: &[SiteId]) -> Result<bool, ChunkError> {
        self.has_absent_chunk(manifest, sites, 0).await
    }

    async fn has_absent_chunk(
        self: &Rc<Self>,
        manifest: &Manifest,
        sites: &[SiteId],
        max_silent_count: usize,
    ) -> Result<bool, ChunkError> {
        let mut pending = vec![Rc::from(manifest.get_root())];
        while let Some(entries) = pending.pop() {
            let entries: Rc<[_]> = entries;
            let probes =
                entries.iter().map(|entry| self.replicas.is_chunk_absent(entry.chunk, sites, max_silent_count));
            let mut results = stream::iter(probes).buffered(PROBE_CONCURRENCY);
            while let Some(is_absent) = results.next().await {
                if is_absent? {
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
}

impl Replicas {
    /// Fails if no node has `chunk`, and more than `max_silent_count` nodes of one site do not answer. All nodes are
    /// asked, because the chunk can be on its way to other nodes.
    pub async fn is_chunk_absent(
        &self,
        chunk: ChunkId,
        sites: &[SiteId],
        max_silent_count: usize,
    ) -> Result<bool, ChunkError> {
        let probe_node = |node| async move { Some(self.probe_node(node, vec![chunk]).await?[0]) };
        let probe_nodes = |nodes: Vec<NodeId>| join_all(nodes.into_iter().map(probe_node));
        let replicas = sites.iter().flat_map(|&site| self.list_replicas(site, &chunk));
        if probe_nodes(replicas.collect()).await.contains(&Some(true)) {
            return Ok(false);
        }
        let answers = join_all(sites.iter().map(|&site| probe_nodes(list_members(&self.membership, site)))).await;
        let count_silent = |answers: &Vec<Option<bool>>| answers.iter().filter(|answer| answer.is_none()).count();
        if answers.iter().any(|site_answers| site_answers.contains(&Some(true))) {
            Ok(false)
        } else if answers.iter().all(|site_answers| count_silent(site_answers) <= max_silent_count) {
            Ok(true)
        } else {
            Err(ChunkError::Unavailable)
        }
    }
}
