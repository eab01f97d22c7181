//! The chunk server of one node: request validation and dispatch.

mod index;
mod repair;
mod segment;
mod shipping;
mod store;
mod window;

use std::io;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use pandofs_engine::Database;
use pandofs_runtime::SharedRuntime;
use pandofs_runtime::disk::Disk;
use pandofs_transport::{CallError, Layout, NodeId, Service, SharedNetwork};

use self::repair::Repair;
use self::segment::Record;
use self::shipping::Shipping;
use self::store::Store;
use crate::ChunkError;
use crate::chunk::ChunkId;
use crate::manifest::MAX_HEIGHT;
use crate::protocol::{MAX_BATCH_LENGTH, PENDING_TIMEOUT, Purpose, Reply, Request, decode_message, encode_message};
use crate::replicas::Replicas;

/// Stores this node's replicas, repairs them, and fetches the chunks that it coordinates from other sites.
pub struct ChunkServer {
    runtime: SharedRuntime,
    layout: Rc<Layout>,
    store: Rc<Store>,
    repair: Rc<Repair>,
    shipping: Rc<Shipping>,
}

impl ChunkServer {
    /// Recovers the index, registers [`Service::Chunk`] and [`Service::ChunkPeer`] on `network`, and starts the
    /// background tasks. `disk` and `database` belong to this server alone; it writes the checkpoints itself.
    pub async fn start(
        runtime: SharedRuntime,
        network: SharedNetwork,
        layout: Rc<Layout>,
        node: NodeId,
        disk: Arc<dyn Disk>,
        database: Rc<Database>,
    ) -> io::Result<Rc<Self>> {
        let store = Store::open(runtime.clone(), layout.clone(), node, disk, database).await?;
        let replicas = Replicas::new(runtime.clone(), network.clone(), layout.clone(), node.site, Service::ChunkPeer);
        let repair = Repair::start(node, store.clone(), replicas.clone());
        let server = Rc::new(Self { runtime, layout, shipping: Shipping::new(store.clone(), replicas), store, repair });
        for service in [Service::Chunk, Service::ChunkPeer] {
            let server = server.clone();
            network.register_handler(service, Rc::new(move |request| server.accept_request(request)));
        }
        Ok(server)
    }

    fn accept_request(
        self: &Rc<Self>,
        pandofs_transport::Request { payload, responder, .. }: pandofs_transport::Request,
    ) {
        let Some((request, body)) = decode_message(&payload).filter(|(request, _)| self.is_valid(request)) else {
            return responder(Err(CallError::Rejected));
        };
        let server = self.clone();
        self.runtime.spawn(async move {
            let reply = server.runtime.run_with_timeout(PENDING_TIMEOUT, server.execute_request(request, body)).await;
            responder(reply.unwrap_or_else(|_| Ok(encode_message(&Reply::Pending, &[]))));
        });
    }

    fn is_valid(&self, request: &Request) -> bool {
        match request {
            Request::Ping | Request::GetUsage => true,
            Request::Put { chunk } => chunk.is_valid(),
            Request::Read { chunk, range } => chunk.is_valid() && chunk.is_aligned_range(range),
            Request::Probe { chunks } => chunks.len() <= MAX_BATCH_LENGTH && chunks.iter().all(ChunkId::is_valid),
            Request::Ensure { subtrees, purpose } => {
                let max_height = if *purpose == Purpose::Read { 0 } else { MAX_HEIGHT };
                subtrees.len() <= MAX_BATCH_LENGTH
                    && subtrees.iter().all(|subtree| subtree.chunk.is_valid() && subtree.height <= max_height)
                    && !matches!(purpose, Purpose::Shipping { origin } if origin.to_index() >= self.layout.sites.len())
            }
        }
    }

    async fn execute_request(&self, request: Request, body: Bytes) -> Result<Bytes, CallError> {
        let to_reply = |result: Result<(), ChunkError>| result.map_or_else(Reply::Failed, |()| Reply::Done);
        let reply = match request {
            Request::Ping => Reply::Done,
            Request::GetUsage => {
                self.store.get_usage().await.map_or(Reply::Failed(ChunkError::Unavailable), Reply::Usage)
            }
            Request::Put { chunk } => {
                let proof = chunk.create_proof(&body).ok_or(CallError::Rejected)?.into();
                match self.store.start_write(Record { chunk, proof, data: body }) {
                    Some(write) => to_reply(write.join().await),
                    None => Reply::Pending,
                }
            }
            Request::Read { chunk, range } => {
                if let Some(body) = self.store.read_chunk(chunk, range).await {
                    return Ok(encode_message(&Reply::Data, &body));
                }
                self.repair.request_local_repair(chunk);
                Reply::Failed(ChunkError::Unavailable)
            }
            Request::Probe { chunks } => {
                let mut flags = Vec::with_capacity(chunks.len());
                for chunk in &chunks {
                    flags.push(self.store.contains_chunk(chunk).await);
                }
                Reply::Present(flags)
            }
            Request::Ensure { subtrees, purpose } => to_reply(self.shipping.ensure_subtrees(subtrees, purpose).await),
        };
        Ok(encode_message(&reply, &[]))
    }
}
