//! Chunk placement, and the operations on a chunk's replicas that clients and servers share.
//!
//! Each site ranks its nodes for a chunk by rendezvous hashing. The first three hold its replicas, and the first of
//! those that is reachable *coordinates* fetching it from other sites.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use pandofs_runtime::SharedRuntime;
use pandofs_runtime::disk::DiskUsage;
use pandofs_transport::{Layout, NodeId, REPLICA_COUNT, Service, SharedNetwork, SiteId};
use tokio::sync::Semaphore;

use crate::ChunkError;
use crate::chunk::ChunkId;
use crate::protocol::{Purpose, PutMessage, Reply, Request, Subtree, encode_message};
use crate::rpc::{Rpc, Unreachable};
use crate::single_flight::TaskHandle;

pub const QUORUM: usize = REPLICA_COUNT / 2 + 1;

/// Short, because a query that fails moves on to another replica at no other cost.
const LOCAL_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
const REMOTE_SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
const WRITE_SILENCE_TIMEOUT: Duration = Duration::from_secs(6);
/// How long a write waits for an unreachable node to return.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a write waits for the disk of a responsive node.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a read waits for one replica before it asks the next one too.
const HEDGE_DELAY: Duration = Duration::from_millis(300);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The unacknowledged bytes that one node is sent. A replica that falls further behind the other two misses writes.
const MAX_PUT_BYTES_PER_NODE: usize = 48 << 20;

/// The site's nodes as one process sees them.
pub struct Replicas {
    pub runtime: SharedRuntime,
    pub layout: Rc<Layout>,
    pub site: SiteId,
    pub rpc: Rpc,
    /// Indexed by node.
    put_budgets: Vec<Arc<Semaphore>>,
}

/// The SplitMix64 finalizer of the chunk's hash and the node's index. Changing it moves stored chunks.
fn compute_weight(chunk: &ChunkId, node: NodeId) -> u64 {
    let seed = u64::from_be_bytes(chunk.hash.as_chunks().0[0]);
    let mut weight = seed.wrapping_add(u64::from(node.index).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    weight = (weight ^ (weight >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    weight = (weight ^ (weight >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    weight ^ (weight >> 31)
}

/// The nodes of `site` that hold `chunk`, in rank order.
pub fn place_chunk(layout: &Layout, site: SiteId, chunk: &ChunkId) -> [NodeId; REPLICA_COUNT] {
    let mut ranking: Vec<_> =
        layout.list_nodes(site).map(|node| (Reverse(compute_weight(chunk, node)), node)).collect();
    ranking.select_nth_unstable(REPLICA_COUNT - 1);
    ranking[..REPLICA_COUNT].sort_unstable();
    std::array::from_fn(|rank| ranking[rank].1)
}

impl Replicas {
    pub fn new(
        runtime: SharedRuntime,
        network: SharedNetwork,
        layout: Rc<Layout>,
        site: SiteId,
        service: Service,
    ) -> Rc<Self> {
        let put_budgets = layout.list_nodes(site).map(|_| Arc::new(Semaphore::new(MAX_PUT_BYTES_PER_NODE))).collect();
        Rc::new(Self { rpc: Rpc::new(runtime.clone(), network, service), runtime, layout, site, put_budgets })
    }

    /// The replicas of `chunk` at `site` in rank order, except that suspect nodes come last.
    pub fn list_replicas(&self, site: SiteId, chunk: &ChunkId) -> [NodeId; REPLICA_COUNT] {
        let mut nodes = place_chunk(&self.layout, site, chunk);
        nodes.sort_by_key(|&node| self.rpc.check_suspect(node));
        nodes
    }

    async fn send_query(&self, node: NodeId, request: &Request) -> Option<(Reply, Bytes)> {
        let silence_timeout = if node.site == self.site { LOCAL_SILENCE_TIMEOUT } else { REMOTE_SILENCE_TIMEOUT };
        self.rpc.call_node(node, encode_message(request, &[]), silence_timeout).await.ok()
    }

    /// The verified bytes of the aligned `range`, if `node` has them.
    pub async fn read_replica(&self, node: NodeId, chunk: ChunkId, range: Range<usize>) -> Option<Bytes> {
        match self.send_query(node, &Request::Read { chunk, range: range.clone() }).await? {
            (Reply::Data, body) if chunk.verify_range(&range, &body) => Some(body.slice(chunk.get_proof_length()..)),
            _ => None,
        }
    }

    /// The verified bytes of the aligned `range`, from any replica at this site. The next replica is asked when one
    /// fails or is slow. Each call runs to its end, so that a silent node becomes suspect.
    pub async fn read_local(self: &Rc<Self>, chunk: ChunkId, range: Range<usize>) -> Option<Bytes> {
        let mut reads = FuturesUnordered::new();
        for node in self.list_replicas(self.site, &chunk) {
            let (replicas, range) = (self.clone(), range.clone());
            let read = async move { replicas.read_replica(node, chunk, range).await };
            reads.push(TaskHandle::spawn(&self.runtime, read).join());
            if let Ok(Some(Some(data))) = self.runtime.run_with_timeout(HEDGE_DELAY, reads.next()).await {
                return Some(data);
            }
        }
        reads.filter_map(std::future::ready).next().await
    }

    /// Whether `node` holds each of `chunks`, or `None` if it does not answer.
    pub async fn probe_node(&self, node: NodeId, chunks: Vec<ChunkId>) -> Option<Vec<bool>> {
        let chunk_count = chunks.len();
        match self.send_query(node, &Request::Probe { chunks }).await? {
            (Reply::Present(flags), _) if flags.len() == chunk_count => Some(flags),
            _ => None,
        }
    }

    /// The sum over the nodes of this site that answer, divided by the replica count.
    pub async fn get_site_usage(&self) -> Result<DiskUsage, ChunkError> {
        let queries = self.layout.list_nodes(self.site).map(|node| self.send_query(node, &Request::GetUsage));
        let mut total = None;
        for (reply, _) in join_all(queries).await.into_iter().flatten() {
            if let Reply::Usage(usage) = reply {
                let total: &mut DiskUsage = total.get_or_insert_default();
                total.total_bytes = total.total_bytes.saturating_add(usage.total_bytes / REPLICA_COUNT as u64);
                total.available_bytes =
                    total.available_bytes.saturating_add(usage.available_bytes / REPLICA_COUNT as u64);
            }
        }
        total.ok_or(ChunkError::NoQuorum)
    }

    /// Returns once the chunk is durable on a quorum of its replicas at this site.
    pub async fn write_chunk(self: &Rc<Self>, message: &PutMessage) -> Result<(), ChunkError> {
        let nodes = place_chunk(&self.layout, self.site, &message.chunk);
        let mut writes: FuturesUnordered<_> = nodes.iter().map(|&node| self.write_replica(node, message)).collect();
        let (mut success_count, mut errors) = (0, Vec::new());
        while success_count < QUORUM && errors.len() <= REPLICA_COUNT - QUORUM {
            match writes.next().await.expect("one outcome has a majority before all writes end") {
                Ok(()) => success_count += 1,
                Err(error) => errors.push(error),
            }
        }
        match success_count {
            QUORUM => Ok(()),
            _ if errors.contains(&ChunkError::NoSpace) => Err(ChunkError::NoSpace),
            _ => Err(ChunkError::NoQuorum),
        }
    }

    /// Returns once the chunk is durable on `node`, which belongs to this site.
    pub async fn write_replica(self: &Rc<Self>, node: NodeId, message: &PutMessage) -> Result<(), ChunkError> {
        let start = self.runtime.get_monotonic_time();
        loop {
            let timeout = match self.send_put(node, message).await {
                Ok(Some(result)) => return result,
                Ok(None) => WRITE_TIMEOUT,
                Err(Unreachable) => RECONNECT_TIMEOUT,
            };
            if self.runtime.get_monotonic_time() >= start + timeout {
                return Err(ChunkError::NoQuorum);
            }
            self.runtime.sleep_with_jitter(RETRY_DELAY).await;
        }
    }

    /// Once sent, the message counts against the node's budget until the node answers, even if this future is dropped.
    async fn send_put(self: &Rc<Self>, node: NodeId, message: &PutMessage) -> CommandResult {
        let budget = self.put_budgets[usize::from(node.index)].clone();
        let permit = budget.acquire_many_owned(message.chunk.length).await;
        if self.rpc.check_suspect(node) {
            return Err(Unreachable);
        }
        let (replicas, payload) = (self.clone(), message.payload.clone());
        let call = async move {
            let _permit = permit;
            replicas.send_command(node, payload).await
        };
        TaskHandle::spawn(&self.runtime, call).join().await
    }

    async fn send_command(&self, node: NodeId, payload: Bytes) -> CommandResult {
        match self.rpc.call_node(node, payload, WRITE_SILENCE_TIMEOUT).await?.0 {
            Reply::Done => Ok(Some(Ok(()))),
            Reply::Failed(error) => Ok(Some(Err(error))),
            Reply::Pending => Ok(None),
            _ => Err(Unreachable),
        }
    }

    /// Returns once the coordinator of each subtree has confirmed that this site holds it durably.
    pub async fn ensure_subtrees(&self, subtrees: Vec<Subtree>, purpose: Purpose) -> Result<(), ChunkError> {
        let (mut unassigned, mut failed_nodes, mut calls) = (subtrees, Vec::new(), FuturesUnordered::new());
        loop {
            let mut batches = BTreeMap::<_, Vec<_>>::new();
            for subtree in unassigned.drain(..) {
                let mut nodes = self.list_replicas(self.site, &subtree.chunk).into_iter();
                let coordinator = nodes.find(|node| !failed_nodes.contains(node)).ok_or(ChunkError::NoQuorum)?;
                batches.entry(coordinator).or_default().push(subtree);
            }
            calls.extend(batches.into_iter().map(|(node, batch)| async move {
                (node, self.call_coordinator(node, batch.clone(), purpose).await, batch)
            }));
            match calls.next().await {
                None => return Ok(()),
                Some((_, Ok(result), _)) => result?,
                Some((node, Err(Unreachable), batch)) => {
                    failed_nodes.push(node);
                    unassigned = batch;
                }
            }
        }
    }

    async fn call_coordinator(
        &self,
        node: NodeId,
        subtrees: Vec<Subtree>,
        purpose: Purpose,
    ) -> Result<Result<(), ChunkError>, Unreachable> {
        let payload = encode_message(&Request::Ensure { subtrees, purpose }, &[]);
        loop {
            if let Some(result) = self.send_command(node, payload.clone()).await? {
                return Ok(result);
            }
        }
    }
}

/// The node's verdict, or `None` while the request is pending.
type CommandResult = Result<Option<Result<(), ChunkError>>, Unreachable>;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn placement_is_even_and_a_new_node_takes_only_its_share() {
        let [before, after] = [8, 9].map(|node_count| Layout::create_uniform(&["a"], node_count, 1));
        let mut replica_counts = [0; 9];
        for index in 0..3000u32 {
            let chunk = ChunkId::compute(&index.to_be_bytes());
            let previous = place_chunk(&before, SiteId(0), &chunk);
            for node in place_chunk(&after, SiteId(0), &chunk) {
                assert!(node.index == 8 || previous.contains(&node));
                replica_counts[usize::from(node.index)] += 1;
            }
        }
        assert!(replica_counts.iter().all(|count| (900..1100).contains(count)), "{replica_counts:?}");
    }
}
