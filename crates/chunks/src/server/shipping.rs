//! Fetching chunks and subtrees from other sites.
//!
//! Every request for a chunk goes to the chunk's coordinator, which runs one transfer for all of them, so the chunk
//! crosses the WAN once per site. The coordinator of a page then requests the page's children from their coordinators,
//! and finally marks the subtree complete. Versions share most of their subtrees, so a new version costs only its new
//! pages. A page waits only for lower subtrees, and each height has its own slots, so the recursion cannot deadlock.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use pandofs_runtime::HashMap;
use pandofs_transport::NodeId;
use tokio::sync::Semaphore;

use super::store::Store;
use super::window::Window;
use crate::ChunkError;
use crate::chunk::{ChunkId, MAX_CHUNK_BYTES};
use crate::manifest::decode_page;
use crate::protocol::{Purpose, PutMessage, Subtree, list_subtrees};
use crate::replicas::{QUORUM, Replicas, place_chunk};
use crate::single_flight::SingleFlight;

/// The subtrees of one request that are queued at a time. It keeps a large file from starving the others.
const REQUEST_CONCURRENCY: usize = 32;
/// The pages whose children are requested at a time, for each purpose and height.
const PAGE_CONCURRENCY: usize = 4;
/// Smaller chunks have their own window, so that small files and pages do not wait behind large files.
const BULK_CHUNK_BYTES: usize = MAX_CHUNK_BYTES / 4;

pub struct Shipping {
    store: Rc<Store>,
    replicas: Rc<Replicas>,
    subtree_tasks: SingleFlight<(Subtree, Purpose), Result<(), ChunkError>>,
    /// A transfer yields the time that it spent fetching.
    transfers: SingleFlight<ChunkId, (Result<(), ChunkError>, Duration)>,
    /// Keyed by purpose, and by whether the chunks are bulk.
    windows: RefCell<HashMap<(Purpose, bool), Rc<Window>>>,
    /// Keyed by purpose and height.
    page_slots: RefCell<HashMap<(Purpose, u8), Rc<Semaphore>>>,
}

impl Shipping {
    pub fn new(store: Rc<Store>, replicas: Rc<Replicas>) -> Rc<Self> {
        Rc::new(Self {
            subtree_tasks: SingleFlight::new(replicas.runtime.clone()),
            transfers: SingleFlight::new(replicas.runtime.clone()),
            windows: RefCell::default(),
            page_slots: RefCell::default(),
            store,
            replicas,
        })
    }

    /// Work that has started continues if this future is dropped, and a repeated request joins it.
    pub async fn ensure_subtrees(self: &Rc<Self>, subtrees: Vec<Subtree>, purpose: Purpose) -> Result<(), ChunkError> {
        let tasks = subtrees
            .into_iter()
            .filter(|subtree| purpose == Purpose::Read || !self.store.index.is_complete(subtree))
            .map(|subtree| {
                self.subtree_tasks.start_task((subtree, purpose), self.clone().ensure_subtree(subtree, purpose)).join()
            });
        stream::iter(tasks).buffer_unordered(REQUEST_CONCURRENCY).try_collect().await
    }

    async fn ensure_subtree(self: Rc<Self>, subtree: Subtree, purpose: Purpose) -> Result<(), ChunkError> {
        let Subtree { chunk, height } = subtree;
        self.ensure_chunk(chunk, purpose).await?;
        if height > 0 {
            let create_slots = || Rc::new(Semaphore::new(PAGE_CONCURRENCY));
            let slots = self.page_slots.borrow_mut().entry((purpose, height)).or_insert_with(create_slots).clone();
            let _permit = slots.acquire().await;
            let page = self.fetch_chunk(chunk, true, purpose).await?;
            self.replicas.ensure_subtrees(list_subtrees(&decode_page(&page, height)?), purpose).await?;
        }
        self.store.index.mark_complete(&subtree);
        Ok(())
    }

    /// A transfer is registered only once it has a reservation in a window, so joining it never means joining a queue.
    async fn ensure_chunk(self: &Rc<Self>, chunk: ChunkId, purpose: Purpose) -> Result<(), ChunkError> {
        let is_bulk = chunk.get_length() > BULK_CHUNK_BYTES;
        let window = self.windows.borrow_mut().entry((purpose, is_bulk)).or_default().clone();
        let permit = window.reserve_bytes(&chunk).await;
        let (result, latency) =
            self.transfers.start_task(chunk, self.clone().transfer_chunk(chunk, purpose)).join().await;
        window.release_bytes(permit, latency);
        result
    }

    async fn transfer_chunk(self: Rc<Self>, chunk: ChunkId, purpose: Purpose) -> (Result<(), ChunkError>, Duration) {
        let replicas = &self.replicas;
        let mut nodes = place_chunk(&replicas.layout, replicas.site, &chunk).to_vec();
        nodes.retain(|&node| !replicas.rpc.check_suspect(node));
        let holder_count = self.find_holders(chunk, nodes).take(QUORUM).count().await;
        // A reader's request can mean that the replicas are corrupt, which a probe does not detect.
        if holder_count == QUORUM && purpose != Purpose::Read {
            return (Ok(()), Duration::ZERO);
        }
        let start = replicas.runtime.get_monotonic_time();
        let message =
            self.fetch_chunk(chunk, holder_count > 0, purpose).await.map(|data| PutMessage::new(chunk, &data));
        let latency = replicas.runtime.get_monotonic_time() - start;
        (async { replicas.write_chunk(&message?).await }.await, latency)
    }

    /// Tries this site if it has a copy, then the origin, then whichever node of any site first says that it has one.
    async fn fetch_chunk(&self, chunk: ChunkId, has_local_copy: bool, purpose: Purpose) -> Result<Bytes, ChunkError> {
        let (replicas, range) = (&self.replicas, chunk.get_full_range());
        if has_local_copy && let Some(data) = replicas.read_local(chunk, range.clone()).await {
            return Ok(data);
        }
        if let Purpose::Shipping { origin } = purpose {
            // One replica can lag, so the next one is tried. Silence can mean a partition, which the probes handle.
            for node in replicas.list_replicas(origin, &chunk).into_iter().take(QUORUM) {
                if replicas.rpc.check_suspect(node) {
                    break;
                }
                match replicas.read_replica(node, chunk, range.clone()).await {
                    Some(data) => return Ok(data),
                    None if replicas.rpc.check_suspect(node) => break,
                    None => {}
                }
            }
        }
        let nodes = replicas.layout.list_sites().flat_map(|site| place_chunk(&replicas.layout, site, &chunk));
        let mut holders = std::pin::pin!(self.find_holders(chunk, nodes.collect()));
        while let Some(node) = holders.next().await {
            if let Some(data) = replicas.read_replica(node, chunk, range.clone()).await {
                return Ok(data);
            }
        }
        Err(ChunkError::Unavailable)
    }

    /// Those of `nodes` that hold `chunk`, in the order of their answers.
    fn find_holders(&self, chunk: ChunkId, nodes: Vec<NodeId>) -> impl Stream<Item = NodeId> {
        let probe_node = |node| async move { self.replicas.probe_node(node, vec![chunk]).await?[0].then_some(node) };
        nodes.into_iter().map(probe_node).collect::<FuturesUnordered<_>>().filter_map(std::future::ready)
    }
}
