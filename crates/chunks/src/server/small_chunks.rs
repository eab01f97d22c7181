//! Shipping of small chunks in batches: one round of probes, one of reads at the origin, and one of writes.
//!
//! This handles only the case in which everything works at once. Whatever it leaves is shipped chunk by chunk, with
//! retries and other sources.

use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;

use bytes::Bytes;
use futures_util::future::{Either, join_all, select};
use pandofs_runtime::HashSet;
use pandofs_transport::{NodeId, SiteId};

use crate::chunk::ChunkId;
use crate::placement::place_chunk;
use crate::protocol::{MAX_BATCH_BYTES, Purpose, Reply, Request, encode_message, take_chunk_bytes};
use crate::replicas::Replicas;
use crate::window::Window;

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
    replicas: Rc<Replicas>,
    window: Rc<Window>,
    chunks: Vec<ChunkId>,
    purpose: Purpose,
    epoch: u64,
) -> Vec<ChunkId> {
    let holder_counts = replicas.list_missing_chunks(&chunks, epoch).await;
    let mut missing: Vec<_> = holder_counts.iter().map(|(chunk, _)| *chunk).collect();
    let absent: Vec<_> = holder_counts.iter().filter(|(_, count)| *count == 0).map(|(chunk, _)| *chunk).collect();
    let (Purpose::Shipping { origin, .. }, false) = (purpose, absent.is_empty()) else { return missing };

    let permit = window.reserve_bytes(absent.iter().map(ChunkId::get_length).sum()).await;
    let start = replicas.runtime.get_monotonic_time();
    let fetched = read_chunks(&replicas, origin, absent).await;
    let latency = replicas.runtime.get_monotonic_time() - start;
    let (mut groups, placement_epoch) = (BTreeMap::<_, Vec<_>>::new(), replicas.get_placement_epoch());
    for (chunk, data) in fetched {
        let mut nodes = place_chunk(&replicas.membership, replicas.site, &chunk);
        nodes.sort_unstable();
        groups.entry(nodes).or_default().push((chunk, data));
    }
    let writes = groups.into_iter().map(async |(nodes, group)| {
        let (chunks, parts): (Vec<_>, Vec<_>) = group.iter().map(|(chunk, data)| (*chunk, &data[..])).unzip();
        let payload = encode_message(&Request::Put { chunks: chunks.clone(), epoch, placement_epoch }, &parts);
        replicas.write_quorum(nodes, &payload).await.map_or_else(|_| Vec::new(), |()| chunks)
    });
    let stored: HashSet<_> = join_all(writes).await.into_iter().flatten().collect();
    window.release_bytes(permit, latency);
    missing.retain(|chunk| !stored.contains(chunk));
    missing
}

/// Those of `chunks` that their first replica at `origin` supplies.
async fn read_chunks(replicas: &Replicas, origin: SiteId, chunks: Vec<ChunkId>) -> Vec<(ChunkId, Bytes)> {
    let mut batches = BTreeMap::<_, Vec<_>>::new();
    for chunk in chunks {
        batches.entry(replicas.list_responsive_first(origin, &chunk)[0]).or_default().push(chunk);
    }
    join_all(batches.into_iter().map(|(node, chunks)| read_from_node(replicas, node, chunks))).await.concat()
}

async fn read_from_node(replicas: &Replicas, node: NodeId, chunks: Vec<ChunkId>) -> Vec<(ChunkId, Bytes)> {
    if replicas.rpc.check_overdue(node) {
        return Vec::new();
    }
    let request = Request::ReadBatch { chunks: chunks.clone() };
    let (query, overdue) = (pin!(replicas.send_query(node, &request)), pin!(replicas.rpc.wait_until_overdue(node)));
    let Either::Left((Some((Reply::Present(flags), mut body)), _)) = select(query, overdue).await else {
        return Vec::new();
    };
    let present = chunks.into_iter().zip(flags).filter(|(_, is_present)| *is_present);
    let records = present.map_while(|(chunk, _)| Some((chunk, take_chunk_bytes(&mut body, &chunk)?)));
    records.filter(|(chunk, data)| ChunkId::compute(data) == *chunk).collect()
}
