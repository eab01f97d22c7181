//! Makes this site hold chunks and subtrees, by fetching what it lacks from other sites.
//!
//! Every request for a chunk goes to the chunk's coordinator, which runs one transfer for all of them, so the chunk
//! crosses the WAN once per site. The coordinator of a page then requests the page's children from their coordinators,
//! and finally marks the subtree complete. Versions share most of their subtrees, so a new version costs only its new
//! pages. A page waits only for lower subtrees, and each height has its own slots, so the recursion cannot deadlock.
//!
//! Small chunks are tried in batches first. A commit whose chunks are at this site waits for nothing that a transfer holds.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{try_join, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use pandofs_runtime::HashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::record::Record;
use super::small_chunks::{ship_batch, split_into_batches};
use super::space_check::lacks_space;
use super::store::Store;
use super::wan::Wan;
use crate::chunk::{BLOCK_BYTES, ChunkId};
use crate::manifest::decode_page;
use crate::protocol::{Purpose, PutMessage, Subtree, list_subtrees};
use crate::replicas::{QUORUM, Replicas};
use crate::single_flight::SingleFlight;
use crate::{ChunkError, Priority};

/// The subtrees of one request that are queued at a time. It keeps a large file from starving the others.
const REQUEST_CONCURRENCY: usize = 64;
/// The pages whose children are requested at a time, for each purpose and height.
const PAGE_CONCURRENCY: usize = 4;
/// The chunks that are queued on a link, in flight or being stored, for each purpose. At a round-trip time of 250 ms, it
/// allows 2 Gbit/s per node.
const TRANSFER_BYTES: usize = 96 << 20;
/// A caller repeats a pending request at once, so work that none has asked for in this time is no longer needed.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_secs(2);

/// Keyed by subject, purpose and epoch.
type Tasks<Subject, Output> = SingleFlight<(Subject, Purpose, u64), Result<Output, ChunkError>>;

pub struct Shipping {
    store: Rc<Store>,
    replicas: Rc<Replicas>,
    wan: Rc<Wan>,
    /// Yields the chunks that are left.
    batch_tasks: Tasks<Vec<ChunkId>, Vec<ChunkId>>,
    subtree_tasks: Tasks<Subtree, ()>,
    transfer_budgets: RefCell<HashMap<(Purpose, Priority), Arc<Semaphore>>>,
    /// Keyed by purpose and height.
    page_slots: RefCell<HashMap<(Purpose, u8), Arc<Semaphore>>>,
    /// For commits, until they turn out to need another site.
    local_budget: Arc<Semaphore>,
    local_page_slots: Semaphore,
    /// Set from a write that has found no space until the next successful one.
    has_refused_write: Cell<bool>,
}

impl Shipping {
    pub fn new(store: Rc<Store>, replicas: Rc<Replicas>, wan: Rc<Wan>) -> Rc<Self> {
        Rc::new(Self {
            batch_tasks: SingleFlight::new(replicas.runtime.clone()),
            subtree_tasks: SingleFlight::new(replicas.runtime.clone()),
            transfer_budgets: RefCell::default(),
            page_slots: RefCell::default(),
            local_budget: Semaphore::new(TRANSFER_BYTES).into(),
            local_page_slots: Semaphore::new(PAGE_CONCURRENCY),
            has_refused_write: Cell::new(false),
            store,
            replicas,
            wan,
        })
    }

    /// Work that has started continues for a while if this future is dropped, and a repeated request joins it.
    pub async fn ensure_subtrees(
        self: &Rc<Self>,
        mut subtrees: Vec<Subtree>,
        purpose: Purpose,
        epoch: u64,
    ) -> Result<(), ChunkError> {
        let epoch = self.raise_to_node_epoch(epoch);
        if purpose.is_read() {
            return self.join_subtree_tasks(subtrees, purpose, epoch).await;
        }
        let small_chunks = subtrees.extract_if(.., |subtree| subtree.is_small_chunk()).map(|subtree| subtree.chunk);
        let batches = split_into_batches(small_chunks).into_iter().map(async |chunks| {
            let task = self.clone().ensure_batch(chunks.clone(), purpose, epoch);
            let left = self.batch_tasks.run_while_awaited((chunks, purpose, epoch), ABANDONMENT_TIMEOUT, task).await?;
            let subtrees = left.into_iter().map(|chunk| Subtree { chunk, height: 0 }).collect();
            self.join_subtree_tasks(subtrees, purpose, epoch).await
        });
        subtrees.retain(|subtree| !self.store.index.is_complete(subtree, epoch));
        try_join(try_join_all(batches), self.join_subtree_tasks(subtrees, purpose, epoch)).await.map(drop)
    }

    async fn join_subtree_tasks(
        self: &Rc<Self>,
        subtrees: Vec<Subtree>,
        purpose: Purpose,
        epoch: u64,
    ) -> Result<(), ChunkError> {
        let tasks = subtrees.into_iter().map(|subtree| {
            let task = self.clone().ensure_subtree(subtree, purpose, epoch);
            self.subtree_tasks.run_while_awaited((subtree, purpose, epoch), ABANDONMENT_TIMEOUT, task)
        });
        stream::iter(tasks).buffer_unordered(REQUEST_CONCURRENCY).try_collect().await
    }

    /// A round that has found a page absent does not mark its children, so older marks of completeness do not count.
    fn raise_to_node_epoch(&self, epoch: u64) -> u64 {
        epoch.max(self.store.index.get_epoch())
    }

    /// `None` if it has found that the site holds `chunks` durably in `epoch`.
    async fn reserve_bytes(&self, chunks: &[ChunkId], purpose: Purpose, epoch: u64) -> Option<OwnedSemaphorePermit> {
        let weight = chunks.iter().map(ChunkId::get_length).sum::<usize>().max(BLOCK_BYTES);
        if purpose == Purpose::Commit {
            let permit = acquire_permits(self.local_budget.clone(), weight).await;
            let missing = self.replicas.list_missing_chunks(chunks, epoch).await;
            if !needs_other_site(&missing) {
                return (!missing.is_empty()).then_some(permit);
            }
        }
        let (key, create_budget) =
            ((purpose, purpose.get_priority(&chunks[0])), || Semaphore::new(TRANSFER_BYTES).into());
        let budget = self.transfer_budgets.borrow_mut().entry(key).or_insert_with(create_budget).clone();
        Some(acquire_permits(budget, weight).await)
    }

    async fn acquire_page_slot(&self, purpose: Purpose, height: u8) -> OwnedSemaphorePermit {
        let create_slots = || Semaphore::new(PAGE_CONCURRENCY).into();
        let slots = self.page_slots.borrow_mut().entry((purpose, height)).or_insert_with(create_slots).clone();
        acquire_permits(slots, 1).await
    }

    /// A reader gets its bytes even if the site cannot store them, and a commit is not repeated without a caller.
    fn needs_space_check(&self, purpose: Purpose) -> bool {
        self.has_refused_write.get() && matches!(purpose, Purpose::Shipping { .. })
    }

    async fn ensure_batch(
        self: Rc<Self>,
        chunks: Vec<ChunkId>,
        purpose: Purpose,
        epoch: u64,
    ) -> Result<Vec<ChunkId>, ChunkError> {
        if self.needs_space_check(purpose) {
            return Ok(chunks);
        }
        let Some(_permit) = self.reserve_bytes(&chunks, purpose, epoch).await else { return Ok(Vec::new()) };
        ship_batch(&self.replicas, &self.wan, chunks, purpose, epoch).await
    }

    async fn ensure_subtree(self: Rc<Self>, subtree: Subtree, purpose: Purpose, epoch: u64) -> Result<(), ChunkError> {
        self.ensure_chunk(subtree.chunk, purpose, epoch).await?;
        if subtree.height > 0 {
            self.ensure_children(subtree, purpose, epoch).await?;
        }
        self.store.index.mark_complete(&subtree, epoch);
        Ok(())
    }

    async fn ensure_children(&self, page: Subtree, purpose: Purpose, epoch: u64) -> Result<(), ChunkError> {
        let is_commit = purpose == Purpose::Commit;
        let (local_slot, _transfer_slot) = match is_commit {
            true => (self.local_page_slots.acquire().await.ok(), None),
            false => (None, Some(self.acquire_page_slot(purpose, page.height).await)),
        };
        let entries = decode_page(&self.fetch_chunk(page.chunk, true, purpose).await?, page.height)?;
        let (mut children, epoch) = (list_subtrees(&entries), self.raise_to_node_epoch(epoch));
        // One round of probes is cheaper than one by each coordinator.
        let is_probed = |child: &mut Subtree| child.is_small_chunk() || is_commit && child.height == 0;
        let probed_chunks: Vec<_> = children.extract_if(.., is_probed).map(|child| child.chunk).collect();
        let missing = self.replicas.list_missing_chunks(&probed_chunks, epoch).await;
        drop(local_slot);
        let _commit_slot = match is_commit && needs_other_site(&missing) {
            true => Some(self.acquire_page_slot(purpose, page.height).await),
            false => None,
        };
        children.extend(missing.into_iter().map(|(chunk, _)| Subtree { chunk, height: 0 }));
        self.replicas.ensure_subtrees(children, purpose, epoch).await
    }

    async fn ensure_chunk(&self, chunk: ChunkId, purpose: Purpose, epoch: u64) -> Result<(), ChunkError> {
        let Some(_permit) = self.reserve_bytes(&[chunk], purpose, epoch).await else { return Ok(()) };
        let (replicas, _transfer) = (&self.replicas, self.wan.get_transfer(chunk));
        let holder_count =
            replicas.list_missing_chunks(&[chunk], epoch).await.first().map_or(QUORUM, |(_, count)| *count);
        // A reader's request can mean that the replicas are corrupt, which a probe does not detect.
        if holder_count == QUORUM && !purpose.is_read() {
            return Ok(());
        }
        if self.needs_space_check(purpose) && Box::pin(lacks_space(replicas, chunk)).await {
            return Err(ChunkError::NoSpace);
        }
        let data = self.fetch_chunk(chunk, holder_count > 0, purpose).await?;
        let message = PutMessage::new(chunk, &data, epoch, replicas.get_placement_epoch());
        let result = replicas.write_chunk(&message).await;
        if matches!(result, Ok(()) | Err(ChunkError::NoSpace)) {
            self.has_refused_write.set(result.is_err());
        }
        if result.is_err()
            && purpose.is_read()
            && let Some(proof) = chunk.create_proof(&data)
        {
            self.store.cache_record(Record { chunk, proof: proof.into(), data: message.get_data(), compressed: None });
        }
        result
    }

    async fn fetch_chunk(&self, chunk: ChunkId, has_local_copy: bool, purpose: Purpose) -> Result<Bytes, ChunkError> {
        if has_local_copy && let Some(data) = self.replicas.read_local(chunk, chunk.get_full_range()).await {
            return Ok(data);
        }
        self.wan.get_transfer(chunk).fetch_chunk(purpose.get_origin(), purpose.get_priority(&chunk)).await
    }
}

/// `missing` is a result of [`Replicas::list_missing_chunks`].
fn needs_other_site(missing: &[(ChunkId, usize)]) -> bool {
    missing.iter().any(|&(_, holder_count)| holder_count == 0)
}

async fn acquire_permits(semaphore: Arc<Semaphore>, permit_count: usize) -> OwnedSemaphorePermit {
    semaphore.acquire_many_owned(permit_count as u32).await.expect("the semaphore is never closed")
}
