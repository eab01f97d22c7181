//! Whether file data has survived the loss of a site.

use std::rc::Rc;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use pandofs_transport::{NodeId, SiteId};

use crate::chunk::ChunkId;
use crate::placement::list_members;
use crate::replicas::QUORUM;
use crate::{ChunkClient, ChunkError, Manifest};

const PROBE_CONCURRENCY: usize = 32;

impl ChunkClient {
    /// Whether `manifest` refers to a chunk or page that none of `survivors` holds. Fails with
    /// [`ChunkError::Unavailable`] if too few of their nodes answer to tell.
    pub async fn is_content_lost(
        self: &Rc<Self>,
        manifest: &Manifest,
        survivors: &[SiteId],
    ) -> Result<bool, ChunkError> {
        let mut pending = vec![Rc::from(manifest.get_root())];
        while let Some(entries) = pending.pop() {
            let entries: Rc<[_]> = entries;
            let probes = stream::iter(entries.iter()).map(|entry| self.is_chunk_lost(entry.chunk, survivors));
            let mut results = probes.buffered(PROBE_CONCURRENCY);
            while let Some(is_lost) = results.next().await {
                if is_lost? {
                    return Ok(true);
                }
            }
            for page in entries.iter().filter(|entry| entry.get_height() > 0) {
                pending.push(self.read_page(page).await?);
            }
        }
        Ok(false)
    }

    /// A site that holds `chunk` durably has it on a quorum of replicas, so it lacks the chunk if all its nodes say so,
    /// except for fewer than a quorum. All are asked, because the chunk can be on its way to other nodes.
    async fn is_chunk_lost(&self, chunk: ChunkId, survivors: &[SiteId]) -> Result<bool, ChunkError> {
        let probe_nodes = |nodes: Vec<NodeId>| {
            join_all(
                nodes
                    .into_iter()
                    .map(|node| async move { Some(self.replicas.probe_node(node, vec![chunk]).await?[0]) }),
            )
        };
        let replicas = survivors.iter().flat_map(|&site| self.replicas.list_replicas(site, &chunk));
        if probe_nodes(replicas.collect()).await.contains(&Some(true)) {
            return Ok(false);
        }
        let probe_site = |&site| probe_nodes(list_members(&self.replicas.membership, site));
        let answers = join_all(survivors.iter().map(probe_site)).await;
        if answers.iter().any(|site_answers| site_answers.contains(&Some(true))) {
            Ok(false)
        } else if answers.iter().all(|site_answers| site_answers.iter().filter(|each| each.is_none()).count() < QUORUM)
        {
            Ok(true)
        } else {
            Err(ChunkError::Unavailable)
        }
    }
}
