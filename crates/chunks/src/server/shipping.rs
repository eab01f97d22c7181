//! Fetching chunks and subtrees from other sites.
//!
//! Every request for a chunk goes to the chunk's coordinator, which runs one transfer for all of them, so the chunk
//! crosses the WAN once per site. The coordinator of a page then requests the page's children from their coordinators,
//! and finally marks the subtree complete. Versions share most of their subtrees, so a new version costs only its new
//! pages. A page waits only for lower subtrees, and each height has its own slots, so the recursion cannot deadlock.
//!
//! Small chunks are tried in batches first, by whichever node is asked.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, join_all, select};
use futures_util::{StreamExt, TryStreamExt, stream};
use pandofs_runtime::HashMap;
use tokio::sync::Semaphore;

use super::small_chunks::{ship_batch, split_into_batches};
use super::store::Store;
use crate::ChunkError;
use crate::chunk::{ChunkId, MAX_CHUNK_BYTES};
use crate::manifest::decode_page;
use crate::protocol::{Purpose, PutMessage, Subtree, list_subtrees};
use crate::replicas::{QUORUM, Replicas};
use crate::single_flight::SingleFlight;
use crate::window::Window;

/// The subtrees of one request that are queued at a time. It keeps a large file from starving the others.
const REQUEST_CONCURRENCY: usize = 32;
/// The pages whose children are requested at a time, for each purpose and height.
const PAGE_CONCURRENCY: usize = 4;
/// Smaller chunks have their own window, so that small files and pages do not wait behind large files.
const BULK_CHUNK_BYTES: usize = MAX_CHUNK_BYTES / 4;

pub struct Shipping {
    store: Rc<Store>,
    replicas: Rc<Replicas>,
    /// Yields the chunks that are left. The keys of all tasks include the epoch.
    batch_tasks: SingleFlight<(Vec<ChunkId>, Purpose, u64), Vec<ChunkId>>,
    subtree_tasks: SingleFlight<(Subtree, Purpose, u64), Result<(), ChunkError>>,
    /// A transfer yields the time that it spent fetching.
    transfers: SingleFlight<(ChunkId, u64), (Result<(), ChunkError>, Duration)>,
    /// Keyed by purpose, and by whether the chunks are bulk.
    windows: RefCell<HashMap<(Purpose, bool), Rc<Window>>>,
    /// Keyed by purpose and height.
    page_slots: RefCell<HashMap<(Purpose, u8), Rc<Semaphore>>>,
}

impl Shipping {
    pub fn new(store: Rc<Store>, replicas: Rc<Replicas>) -> Rc<Self> {
        Rc::new(Self {
            batch_tasks: SingleFlight::new(replicas.runtime.clone()),
            subtree_tasks: SingleFlight::new(replicas.runtime.clone()),
            transfers: SingleFlight::new(replicas.runtime.clone()),
            windows: RefCell::default(),
            page_slots: RefCell::default(),
            store,
            replicas,
        })
    }

    /// Work that has started continues if this future is dropped, and a repeated request joins it.
    pub async fn ensure_subtrees(
        self: &Rc<Self>,
        mut subtrees: Vec<Subtree>,
        purpose: Purpose,
        epoch: u64,
    ) -> Result<(), ChunkError> {
        let epoch = self.raise_to_node_epoch(epoch);
        if purpose != Purpose::Read {
            self.ship_small_chunks(&mut subtrees, purpose, epoch).await;
        }
        let tasks = subtrees
            .into_iter()
            .filter(|subtree| purpose == Purpose::Read || !self.store.index.is_complete(subtree, epoch))
            .map(|subtree| {
                let task = self.clone().ensure_subtree(subtree, purpose, epoch);
                self.subtree_tasks.start_task((subtree, purpose, epoch), task).join()
            });
        stream::iter(tasks).buffer_unordered(REQUEST_CONCURRENCY).try_collect().await
    }

    /// Removes the small chunks that the site then holds from `subtrees`.
    async fn ship_small_chunks(&self, subtrees: &mut Vec<Subtree>, purpose: Purpose, epoch: u64) {
        let chunks = subtrees.extract_if(.., |subtree| subtree.is_small_chunk()).map(|subtree| subtree.chunk);
        let batches = split_into_batches(chunks).into_iter().map(|chunks| {
            let task =
                ship_batch(self.replicas.clone(), self.get_window(purpose, false), chunks.clone(), purpose, epoch);
            self.batch_tasks.start_task((chunks, purpose, epoch), task).join()
        });
        subtrees.extend(join_all(batches).await.concat().into_iter().map(|chunk| Subtree { chunk, height: 0 }));
    }

    fn get_window(&self, purpose: Purpose, is_bulk: bool) -> Rc<Window> {
        self.windows.borrow_mut().entry((purpose, is_bulk)).or_default().clone()
    }

    /// A round that has found a page absent does not mark its children, so older marks of completeness do not count.
    fn raise_to_node_epoch(&self, epoch: u64) -> u64 {
        epoch.max(self.store.index.get_epoch())
    }

    async fn ensure_subtree(self: Rc<Self>, subtree: Subtree, purpose: Purpose, epoch: u64) -> Result<(), ChunkError> {
        let Subtree { chunk, height } = subtree;
        self.ensure_chunk(chunk, purpose, epoch).await?;
        if height > 0 {
            let create_slots = || Rc::new(Semaphore::new(PAGE_CONCURRENCY));
            let slots = self.page_slots.borrow_mut().entry((purpose, height)).or_insert_with(create_slots).clone();
            let _permit = slots.acquire().await;
            let page = self.fetch_chunk(chunk, true, purpose).await?;
            let (mut children, epoch) = (list_subtrees(&decode_page(&page, height)?), self.raise_to_node_epoch(epoch));
            self.ship_small_chunks(&mut children, purpose, epoch).await;
            self.replicas.ensure_subtrees(children, purpose, epoch).await?;
        }
        self.store.index.mark_complete(&subtree, epoch);
        Ok(())
    }

    /// A transfer is registered only once it has a reservation in a window, so joining it never means joining a queue.
    async fn ensure_chunk(self: &Rc<Self>, chunk: ChunkId, purpose: Purpose, epoch: u64) -> Result<(), ChunkError> {
        let window = self.get_window(purpose, chunk.get_length() > BULK_CHUNK_BYTES);
        let permit = window.reserve_bytes(chunk.get_length()).await;
        let (result, latency) =
            self.transfers.start_task((chunk, epoch), self.clone().transfer_chunk(chunk, purpose, epoch)).join().await;
        window.release_bytes(permit, latency);
        result
    }

    async fn transfer_chunk(
        self: Rc<Self>,
        chunk: ChunkId,
        purpose: Purpose,
        epoch: u64,
    ) -> (Result<(), ChunkError>, Duration) {
        let replicas = &self.replicas;
        let holder_count =
            replicas.list_missing_chunks(&[chunk], epoch).await.first().map_or(QUORUM, |(_, count)| *count);
        // A reader's request can mean that the replicas are corrupt, which a probe does not detect.
        if holder_count == QUORUM && purpose != Purpose::Read {
            return (Ok(()), Duration::ZERO);
        }
        let start = replicas.runtime.get_monotonic_time();
        let message = self
            .fetch_chunk(chunk, holder_count > 0, purpose)
            .await
            .map(|data| PutMessage::new(chunk, &data, epoch, replicas.get_placement_epoch()));
        let latency = replicas.runtime.get_monotonic_time() - start;
        (async { replicas.write_chunk(&message?).await }.await, latency)
    }

    /// Tries this site if it has a copy, then the origin, then whichever node of any site first says that it has one.
    async fn fetch_chunk(&self, chunk: ChunkId, has_local_copy: bool, purpose: Purpose) -> Result<Bytes, ChunkError> {
        let (replicas, range) = (&self.replicas, chunk.get_full_range());
        if has_local_copy && let Some(data) = replicas.read_local(chunk, range.clone()).await {
            return Ok(data);
        }
        let Purpose::Shipping { origin, .. } = purpose else { return replicas.read_from_any_node(chunk).await };
        // One replica can lag, so the next one is tried. Silence can mean a partition, which the probes handle.
        for node in replicas.list_responsive_first(origin, &chunk).into_iter().take(QUORUM) {
            if replicas.rpc.check_suspect(node) {
                break;
            }
            let mut read = pin!(replicas.read_replica(node, chunk, range.clone()));
            // On a congested link the probes are as slow as the read, so the chunk rarely crosses it twice.
            let hedge = pin!(async {
                replicas.rpc.wait_until_overdue(node).await;
                replicas.read_from_holders(chunk, |holder| holder != node).await
            });
            match select(&mut read, hedge).await {
                Either::Left((Some(data), _)) | Either::Right((Ok(data), _)) => return Ok(data),
                Either::Left((None, _)) if replicas.rpc.check_suspect(node) => break,
                Either::Left((None, _)) => {}
                Either::Right((Err(error), _)) => return read.await.ok_or(error),
            }
        }
        replicas.read_from_any_node(chunk).await
    }
}
