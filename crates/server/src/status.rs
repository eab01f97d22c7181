//! [`Service::NodeStatus`]. The request is empty, and the reply is a [`NodeStatus`].

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_chunks::{ChunkClient, ChunkStatus};
use pandofs_consensus::{Consensus, ConsensusStatus};
use pandofs_namespace::CallLatencies;
use pandofs_runtime::codec::{decode, encode};
use pandofs_runtime::disk::{Disk, DiskUsage};
use pandofs_transport::{CallError, NodeId, Request, Service, ShardRouter};
use serde::{Deserialize, Serialize};

const DATA_PLANE_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub program_version: String,
    pub uptime: Duration,
    /// The number of sites in the node's cluster file.
    pub site_count: usize,
    pub consensus: ConsensusStatus,
    /// The file system of the Raft log, or `None` if it cannot be queried.
    pub disk_usage: Option<DiskUsage>,
    /// `None` if the data plane does not answer promptly.
    pub chunks: Option<ChunkStatus>,
    /// Of the calls that clients have sent to this node.
    pub latencies: CallLatencies,
    /// When the node's certificate expires, in seconds since the Unix epoch.
    pub certificate_expires_at: Option<u64>,
}

/// A node answers once both of its planes serve requests. `router` must have a node or administrator certificate.
pub async fn get_node_status(router: &ShardRouter, node: NodeId, timeout: Duration) -> Result<NodeStatus, CallError> {
    let reply = router.network.call(node, Service::NodeStatus, Bytes::new(), timeout).await?;
    decode(&reply).map_err(|_| CallError::Rejected)
}

pub(crate) fn register_status_service(
    router: &ShardRouter,
    node: NodeId,
    consensus: Rc<Consensus>,
    chunks: Rc<ChunkClient>,
    disk: Arc<dyn Disk>,
    latencies: Rc<RefCell<CallLatencies>>,
) {
    let (runtime, start_time) = (router.runtime.clone(), router.runtime.get_monotonic_time());
    let (site_count, network) = (router.layout.sites.len(), Rc::downgrade(&router.network));
    let handler = move |request: Request| {
        let (disk, consensus, latencies) = (disk.clone(), consensus.get_status(), *latencies.borrow());
        let certificate_expires_at = network.upgrade().and_then(|network| network.get_certificate_expiry());
        let uptime = runtime.get_monotonic_time() - start_time;
        let disk_usage = runtime.run_blocking(move || disk.get_usage().ok());
        let (chunks, timer) = (chunks.clone(), runtime.clone());
        runtime.spawn(async move {
            let chunks = timer.run_with_timeout(DATA_PLANE_TIMEOUT, chunks.get_node_status(node)).await.ok().flatten();
            let program_version = env!("CARGO_PKG_VERSION").into();
            let status = NodeStatus {
                program_version,
                uptime,
                site_count,
                consensus,
                disk_usage: disk_usage.await,
                chunks,
                latencies,
                certificate_expires_at,
            };
            (request.responder)(Ok(encode(&status)));
        });
    };
    router.network.register_handler(Service::NodeStatus, Rc::new(handler));
}
