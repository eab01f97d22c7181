//! Shipping of small chunks in batches: one round of probes, and one of writes.
//!
//! Chunks that some replicas hold already, or whose write fails, are left to be shipped one by one.

use std::collections::BTreeMap;
use std::rc::Rc;

use futures_util::future::join_all;
use pandofs_runtime::HashSet;

use super::wan::Wan;
use crate::ChunkError;
use crate::chunk::ChunkId;
use crate::compression::compress_if_useful;
use crate::protocol::{MAX_BATCH_BYTES, Purpose, Request, encode_message};
use crate::replicas::Replicas;

pub fn split_into_batches(chunks: impl Iterator<Item = ChunkId>) -> Vec<Vec<ChunkId>> {
    let (mut batches, mut free_bytes) = (Vec::<Vec<_>>::new(), 0);
    for chunk in chunks {
        if chunk.get_length() > free_bytes {
            batches.push(Vec::new());
            free_bytes = MAX_BATCH_BYTES;
        }
        free_bytes -= chunk.get_length();
        batches.last_mut().expect("a batch has been added").push(chunk);
    }
    batches
}

/// Returns those of `chunks` that this site may still not hold durably in `epoch`.
pub async fn ship_batch(
    replicas: &Rc<Replicas>,
    wan: &Rc<Wan>,
    chunks: Vec<ChunkId>,
    purpose: Purpose,
    epoch: u64,
) -> Result<Vec<ChunkId>, ChunkError> {
    let _transfers: Vec<_> = chunks.iter().map(|&chunk| wan.get_transfer(chunk)).collect();
    let holder_counts = replicas.list_missing_chunks(&chunks, epoch).await;
    let absent = holder_counts.iter().filter(|(_, count)| *count == 0).map(|&(chunk, _)| chunk);
    let fetch_chunk = async |chunk| {
        let data = wan.get_transfer(chunk).fetch_chunk(purpose.get_origin(), purpose.get_priority(&chunk)).await?;
        Ok((chunk, compress_if_useful(&replicas.runtime, &data).await.unwrap_or(data)))
    };
    let (mut groups, mut result) = (BTreeMap::<_, Vec<_>>::new(), Ok(()));
    for fetched in join_all(absent.map(fetch_chunk)).await {
        match fetched {
            Ok((chunk, data)) => {
                let mut nodes = replicas.list_write_nodes(&chunk);
                nodes.sort_unstable();
                groups.entry(nodes).or_default().push((chunk, data));
            }
            Err(error) => result = Err(error),
        }
    }
    let placement_epoch = replicas.get_placement_epoch();
    let writes = groups.into_iter().map(async |(nodes, group)| {
        let (chunks, parts): (Vec<_>, Vec<_>) = group.iter().map(|(chunk, data)| (*chunk, &data[..])).unzip();
        let stored_lengths = parts.iter().map(|part| part.len() as u32).collect();
        let payload =
            encode_message(&Request::Put { chunks: chunks.clone(), stored_lengths, epoch, placement_epoch }, &parts);
        replicas.write_quorum(|_| nodes, &payload).await.map_or_else(|_| Vec::new(), |()| chunks)
    });
    let stored: HashSet<_> = join_all(writes).await.into_iter().flatten().collect();
    result.map(|()| holder_counts.into_iter().map(|(chunk, _)| chunk).filter(|chunk| !stored.contains(chunk)).collect())
}
