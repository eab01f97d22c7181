//! Finds the chunks of which a site has lost all replicas, and fetches them from other sites.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use pandofs_runtime::HashSet;

use crate::manifest::decode_page;
use crate::protocol::{Purpose, Subtree, list_subtrees};
use crate::{ChunkClient, Manifest};

/// The chunks of one round of probes.
const BATCH_LENGTH: usize = 4096;
const FETCH_CONCURRENCY: usize = 64;

impl ChunkClient {
    /// Returns the indexes of the `manifests` with a chunk that has no replica at this site. It first fetches such chunks,
    /// for at most `fetch_budget`, from which it subtracts the time.
    pub async fn restore_contents(&self, manifests: &[Manifest], fetch_budget: &mut Duration) -> BTreeSet<usize> {
        let (mut pending, mut missing_indexes) = (Vec::new(), BTreeSet::new());
        for (index, manifest) in manifests.iter().enumerate() {
            pending.extend(list_subtrees(manifest.get_root()).into_iter().map(|subtree| (index, subtree)));
        }
        while !pending.is_empty() {
            let mut batch = pending.split_off(pending.len().saturating_sub(BATCH_LENGTH));
            batch.retain(|(index, _)| !missing_indexes.contains(index));
            let chunks = batch.iter().map(|(_, subtree)| subtree.chunk).collect();
            let lost_chunks = HashSet::from_iter(self.replicas.list_unconfirmed_chunks(chunks).await);
            batch.retain(|(_, subtree)| subtree.height > 0 || lost_chunks.contains(&subtree.chunk));

            let deadline = self.runtime.get_monotonic_time() + *fetch_budget;
            let restore_chunk = async |(index, subtree): (usize, Subtree)| {
                (index, self.restore_chunk(subtree, lost_chunks.contains(&subtree.chunk), deadline).await)
            };
            let mut results = stream::iter(batch).map(restore_chunk).buffer_unordered(FETCH_CONCURRENCY);
            while let Some((index, children)) = results.next().await {
                match children {
                    Some(children) => pending.extend(children.into_iter().map(|child| (index, child))),
                    None => missing_indexes.extend([index]),
                }
            }
            if !lost_chunks.is_empty() {
                *fetch_budget = deadline.saturating_sub(self.runtime.get_monotonic_time());
            }
        }
        missing_indexes
    }

    /// The children of `subtree`, or `None` if its chunk `is_lost` and does not arrive before `deadline`.
    async fn restore_chunk(&self, subtree: Subtree, is_lost: bool, deadline: Duration) -> Option<Vec<Subtree>> {
        let Subtree { chunk, height } = subtree;
        if is_lost {
            let timeout =
                Some(deadline.saturating_sub(self.runtime.get_monotonic_time())).filter(|each| !each.is_zero())?;
            let fetch = self.ensure_subtrees(vec![Subtree { chunk, height: 0 }], Purpose::Prefetch);
            self.runtime.run_with_timeout(timeout, fetch).await.ok()?.ok()?;
        }
        if height == 0 {
            return Some(Vec::new());
        }
        Some(list_subtrees(&decode_page(&self.replicas.read_local(chunk, chunk.get_full_range()).await?, height).ok()?))
    }
}
