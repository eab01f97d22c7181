//! Keeps a full site from downloading again and again the chunks that its nodes refuse.
//!
//! Each attempt asks the nodes, so shipping continues with the first one after they have space.

use futures_util::future::join_all;
use pandofs_transport::NodeId;

use crate::chunk::{BLOCK_BYTES, ChunkId};
use crate::protocol::{Reply, Request};
use crate::replicas::{QUORUM, Replicas};

/// Whether full disks leave `chunk` without a quorum of write nodes.
pub async fn lacks_space(replicas: &Replicas, chunk: ChunkId) -> bool {
    let mut nodes = replicas.list_write_nodes(&chunk).to_vec();
    nodes.retain(|&node| !replicas.rpc.check_suspect(node));
    let refusals = join_all(nodes.iter().map(|&node| would_refuse_chunk(replicas, node, chunk))).await;
    let refusal_count = refusals.into_iter().filter(|&is_refused| is_refused).count();
    refusal_count > 0 && nodes.len() - refusal_count < QUORUM
}

/// Only a refused write makes a node report that it is full, and so starts collection. A node that does not report it gets the write.
async fn would_refuse_chunk(replicas: &Replicas, node: NodeId, chunk: ChunkId) -> bool {
    // A record also has a header and a proof.
    let required_bytes = (chunk.get_length() + BLOCK_BYTES) as u64;
    let send_query = async |request| replicas.send_query(node, &request).await.map(|(reply, _)| reply);
    matches!(send_query(Request::GetUsage).await, Some(Reply::Usage(usage)) if usage.available_bytes < required_bytes)
        && matches!(send_query(Request::GetState).await, Some(Reply::State(state)) if state.is_full)
        && replicas.probe_node(node, vec![chunk]).await.is_some_and(|flags| !flags[0])
}
