//! [`Service::NodeStatus`]. The request is empty, and the reply is a [`NodeStatus`]. The first event loop answers
//! for the node, and asks each other one for its [`LoopStatus`] through the same service.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join, try_join_all};
use pandofs_chunks::{ChunkClient, ChunkStatus, LinkStatus};
use pandofs_consensus::{Consensus, ConsensusStatus, find_late_nodes};
use pandofs_namespace::CallLatencies;
use pandofs_runtime::codec::{decode, encode};
use pandofs_runtime::disk::{Disk, DiskUsage};
use pandofs_transport::{CallError, LoopAddress, NodeId, Request, RequestLimit, Service, ShardRouter};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{DiskHealth, DiskMonitor};

const DATA_PLANE_TIMEOUT: Duration = Duration::from_millis(500);
const LOOP_TIMEOUT: Duration = Duration::from_secs(5);

type LoopStatus = (ConsensusStatus, CallLatencies, BTreeSet<NodeId>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub program_version: String,
    pub uptime: Duration,
    /// The number of sites in the node's cluster file.
    pub site_count: usize,
    /// The node's rack in that file.
    pub rack: Option<String>,
    pub consensus: ConsensusStatus,
    /// The nodes of any site that this one needs, and does not hear or reaches only through another.
    pub unreachable_nodes: BTreeSet<NodeId>,
    /// The file system of the Raft log, or `None` if it cannot be queried.
    pub disk_usage: Option<DiskUsage>,
    pub disk_health: DiskHealth,
    /// `None` if the data plane does not answer promptly.
    pub chunks: Option<ChunkStatus>,
    /// What the node receives from each other site. Empty if the data plane does not answer promptly.
    pub links: Vec<LinkStatus>,
    /// Of the calls that clients have sent to this node.
    pub latencies: CallLatencies,
    /// When the node's certificate expires, in seconds since the Unix epoch.
    pub certificate_expires_at: Option<u64>,
}

/// A node answers once all its event loops serve requests. `router` must have a node or administrator certificate.
pub async fn get_node_status(router: &ShardRouter, node: NodeId, timeout: Duration) -> Result<NodeStatus, CallError> {
    request_status(router, node.into(), timeout).await
}

/// `statuses` are those of one site, by node index.
pub fn find_slow_nodes(statuses: &[Option<NodeStatus>]) -> BTreeSet<u16> {
    find_late_nodes(&Vec::from_iter(statuses.iter().map(|status| Some(&status.as_ref()?.consensus.lateness))))
}

async fn request_status<T: DeserializeOwned>(
    router: &ShardRouter,
    address: LoopAddress,
    timeout: Duration,
) -> Result<T, CallError> {
    let reply = router.network.call(address, Service::NodeStatus, Bytes::new(), timeout).await?;
    decode(&reply).map_err(|_| CallError::Rejected)
}

pub(crate) struct StatusService {
    pub router: Rc<ShardRouter>,
    pub address: LoopAddress,
    pub rack: Option<String>,
    pub consensus: Rc<Consensus>,
    pub chunks: Rc<ChunkClient>,
    pub disk: Arc<dyn Disk>,
    pub disk_monitor: Arc<DiskMonitor>,
    pub latencies: Rc<RefCell<CallLatencies>>,
}

impl StatusService {
    pub fn register_handler(self) {
        let (network, start_time) = (self.router.network.clone(), self.router.runtime.get_monotonic_time());
        let (service, limit) = (Rc::new(self), RequestLimit::default());
        let handler = move |Request { caller, responder, .. }| {
            if service.address.loop_index > 0 {
                return responder(Ok(encode(&service.get_loop_status())));
            }
            let Some(permit) = limit.try_admit_request(caller.role, 0) else {
                return responder(Err(CallError::NotSent));
            };
            let (runtime, service) = (&service.router.runtime, service.clone());
            runtime.spawn(async move {
                responder(service.collect_status(start_time).await.map(|status| encode(&status)));
                drop(permit);
            });
        };
        network.register_handler(Service::NodeStatus, Rc::new(handler));
    }

    fn get_loop_status(&self) -> LoopStatus {
        let consensus = self.consensus.get_status();
        let silent_nodes = consensus.silent_peers.iter().map(|&index| NodeId { index, ..self.address.node });
        let unreachable_nodes = silent_nodes.chain(self.router.list_forwarded_nodes()).collect();
        (consensus, *self.latencies.borrow(), unreachable_nodes)
    }

    async fn collect_status(&self, start_time: Duration) -> Result<NodeStatus, CallError> {
        let (router, node, disk) = (&self.router, self.address.node, self.disk.clone());
        let uptime = router.runtime.get_monotonic_time() - start_time;
        let disk_usage = router.runtime.run_blocking(move || disk.get_usage().ok());
        let (mut consensus, mut latencies, mut unreachable_nodes) = self.get_loop_status();
        let query_loop =
            |loop_index| request_status::<LoopStatus>(router, LoopAddress { node, loop_index }, LOOP_TIMEOUT);
        for (loop_consensus, loop_latencies, loop_nodes) in
            try_join_all((1..router.layout.event_loop_count).map(query_loop)).await?
        {
            consensus.append_loop(loop_consensus);
            latencies.add_latencies(&loop_latencies);
            unreachable_nodes.extend(loop_nodes);
        }
        let queries = join(self.chunks.get_node_status(node), self.chunks.list_link_statuses(node));
        let (chunks, links) = router.runtime.run_with_timeout(DATA_PLANE_TIMEOUT, queries).await.unwrap_or_default();
        Ok(NodeStatus {
            program_version: env!("CARGO_PKG_VERSION").into(),
            uptime,
            site_count: router.layout.sites.len(),
            rack: self.rack.clone(),
            consensus,
            unreachable_nodes,
            disk_usage: disk_usage.await,
            disk_health: self.disk_monitor.get_health(),
            chunks,
            links,
            latencies,
            certificate_expires_at: router.network.get_certificate_expiry(),
        })
    }
}
