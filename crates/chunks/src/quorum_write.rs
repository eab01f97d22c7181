//! Makes chunks durable on two nodes of this site: their homes, or spares once those lack a quorum (see `placement`).

use std::future::pending;
use std::pin::pin;
use std::rc::Rc;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::{Either, select};
use futures_util::stream::FuturesUnordered;
use pandofs_runtime::probe;
use pandofs_transport::{NodeId, REPLICA_COUNT};

use crate::ChunkError;
use crate::chunk::ChunkId;
use crate::placement::select_write_nodes;
use crate::protocol::PutMessage;
use crate::replicas::{QUORUM, Replicas};

impl Replicas {
    /// The nodes that take a write of `chunk` now, in rank order.
    pub fn list_write_nodes(&self, chunk: &ChunkId) -> [NodeId; REPLICA_COUNT] {
        select_write_nodes(&self.membership, self.site, chunk, |node| !self.rpc.check_overdue(node))
    }

    /// Returns once the chunk is durable on two nodes of this site. The body of `message` must be plain.
    pub async fn write_chunk(self: &Rc<Self>, message: &PutMessage) -> Result<(), ChunkError> {
        let compressed = message.compress_body(&self.runtime).await;
        let message = compressed.as_ref().unwrap_or(message);
        let select_nodes = |failed_nodes: &[NodeId]| {
            let is_available = |node| !failed_nodes.contains(&node) && !self.rpc.check_overdue(node);
            select_write_nodes(&self.membership, self.site, &message.chunk, is_available)
        };
        let write_quorum =
            async || self.write_quorum(select_nodes, &message.get_payload(self.get_placement_epoch())).await;
        self.retry_with_newer_map(write_quorum).await
    }

    /// `payload` is an encoded [`Request::Put`](crate::protocol::Request::Put) for the current placement epoch. It goes to each node that
    /// `select_nodes` returns, which is called again whenever one becomes overdue or fails. Its argument has the failed ones,
    /// except those with a full disk: such a home could not take the chunk over from a spare.
    pub async fn write_quorum(
        self: &Rc<Self>,
        select_nodes: impl Fn(&[NodeId]) -> [NodeId; REPLICA_COUNT],
        payload: &Bytes,
    ) -> Result<(), ChunkError> {
        let has_spares = self.membership.get_map(self.site).chunk_nodes.current.len() > REPLICA_COUNT;
        let (mut writes, mut silences) = (FuturesUnordered::new(), FuturesUnordered::new());
        let (mut started_nodes, mut failed_nodes, placement_epoch) =
            (Vec::new(), Vec::new(), self.get_placement_epoch());
        let (mut success_count, mut error) = (0, ChunkError::NoQuorum);
        while success_count < QUORUM {
            // A newer map can name nodes that `payload` was not placed on.
            let is_current = placement_epoch == self.get_placement_epoch();
            for node in select_nodes(&failed_nodes).into_iter().filter(|_| is_current) {
                if !started_nodes.contains(&node) {
                    probe!("chunks.write_sent_to_spare" if started_nodes.len() >= REPLICA_COUNT);
                    started_nodes.push(node);
                    writes.push(async move { (node, self.write_replica(node, payload).await) });
                    silences.extend(has_spares.then(|| self.rpc.wait_until_overdue(node)));
                }
            }
            if success_count + writes.len() < QUORUM {
                return Err(error);
            }
            let silence = pin!(async {
                if silences.next().await.is_none() {
                    pending().await
                }
            });
            let Either::Left((Some((node, result)), _)) = select(writes.next(), silence).await else { continue };
            match result {
                Ok(()) => success_count += 1,
                Err(_) if placement_epoch != self.get_placement_epoch() => return Err(error),
                Err(ChunkError::NoSpace) => error = ChunkError::NoSpace,
                Err(_) => failed_nodes.push(node),
            }
        }
        Ok(())
    }
}
