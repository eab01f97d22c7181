//! The chunks of one node: group commit, verified reads and recovery.
//!
//! A chunk enters the index only after its record is synchronized, so whatever the index lists is durable.

use std::cell::{Cell, RefCell};
use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use pandofs_engine::Database;
use pandofs_runtime::disk::{Disk, DiskUsage};
use pandofs_runtime::{HashMap, SharedRuntime};
use pandofs_transport::{Layout, NodeId};
use tokio::sync::{Notify, Semaphore, oneshot};

use super::index::Index;
use super::segment::{Position, Record, Segments};
use crate::ChunkError;
use crate::chunk::{BLOCK_BYTES, ChunkId};
use crate::replicas::place_chunk;
use crate::single_flight::{SingleFlight, TaskHandle};

/// The first group commit that ends beyond this offset completes a segment.
const SEGMENT_BYTES: u64 = 256 << 20;
/// The bytes that may wait for the disk.
const MAX_WRITE_BYTES: usize = 128 << 20;
const READ_CONCURRENCY: usize = 32;

type WriteResult = Result<(), ChunkError>;

pub struct Store {
    pub index: Index,
    runtime: SharedRuntime,
    layout: Rc<Layout>,
    node: NodeId,
    segments: Arc<Segments>,
    writes: SingleFlight<ChunkId, WriteResult>,
    /// The records of `writes`. Reads use them, so that they never wait for the slowest replica's disk.
    pending_records: RefCell<HashMap<ChunkId, Record>>,
    write_bytes: Cell<usize>,
    queue: RefCell<Vec<(Record, oneshot::Sender<WriteResult>)>>,
    record_queued: Notify,
    read_slots: Semaphore,
    /// Indexed by node. Notified when that node has a new record to confirm.
    peer_signals: Vec<Notify>,
}

impl Store {
    /// Indexes the records that follow the last checkpoint, and starts the background tasks.
    pub async fn open(
        runtime: SharedRuntime,
        layout: Rc<Layout>,
        node: NodeId,
        disk: Arc<dyn Disk>,
        database: Rc<Database>,
    ) -> io::Result<Rc<Self>> {
        let store = Rc::new(Self {
            index: Index::open(database)?,
            segments: Arc::new(Segments::new(disk)),
            writes: SingleFlight::new(runtime.clone()),
            pending_records: RefCell::default(),
            write_bytes: Cell::new(0),
            queue: RefCell::default(),
            record_queued: Notify::new(),
            read_slots: Semaphore::new(READ_CONCURRENCY),
            peer_signals: layout.list_nodes(node.site).map(|_| Notify::new()).collect(),
            runtime,
            layout,
            node,
        });
        let next_segment = store.recover_index().await? + 1;
        store.runtime.spawn(store.clone().run_group_commits(Position { segment: next_segment, offset: 0 }));
        let checkpointer = store.clone();
        store.runtime.spawn(async move { checkpointer.index.run_checkpoints(&checkpointer.runtime).await });
        Ok(store)
    }

    pub async fn get_usage(&self) -> io::Result<DiskUsage> {
        self.access_disk(|segments| segments.disk.get_usage()).await
    }

    /// Whether `chunk` is durable here, after the write of it that may be in progress.
    pub async fn contains_chunk(&self, chunk: &ChunkId) -> bool {
        if let Some(write) = self.writes.find_task(chunk) {
            return write.join().await.is_ok();
        }
        self.index.find_record(chunk).is_some()
    }

    /// The proof and the aligned `range` of `chunk`, unless they are missing or unreadable.
    pub async fn read_chunk(&self, chunk: ChunkId, range: Range<usize>) -> Option<Vec<u8>> {
        if let Some(record) = self.pending_records.borrow().get(&chunk) {
            return Some([&record.proof, &record.data[range]].concat());
        }
        self.read_from_disk(chunk, range).await
    }

    async fn read_from_disk(&self, chunk: ChunkId, range: Range<usize>) -> Option<Vec<u8>> {
        let position = self.index.find_record(&chunk)?;
        let _permit = self.read_slots.acquire().await;
        let result = self.access_disk(move |segments| segments.read_record(position, &chunk, &range)).await;
        result.inspect_err(|error| tracing::warn!("cannot read chunk {chunk:?} at {position:?}: {error}")).ok()
    }

    /// Starts to make `record` durable, or returns `None` if too many bytes are waiting for the disk.
    pub fn start_write(self: &Rc<Self>, record: Record) -> Option<TaskHandle<WriteResult>> {
        if let Some(write) = self.writes.find_task(&record.chunk) {
            return Some(write);
        }
        let (store, chunk, weight) = (self.clone(), record.chunk, record.data.len().max(BLOCK_BYTES));
        self.write_bytes.set(Some(self.write_bytes.get() + weight).filter(|&total| total <= MAX_WRITE_BYTES)?);
        self.pending_records.borrow_mut().insert(chunk, record.clone());
        Some(self.writes.start_task(chunk, async move {
            let result = store.write_record(record).await;
            store.pending_records.borrow_mut().remove(&chunk);
            store.write_bytes.set(store.write_bytes.get() - weight);
            result
        }))
    }

    /// Returns when `peer` has a record to confirm that was added since the last return.
    pub async fn wait_for_unconfirmed(&self, peer: NodeId) {
        self.peer_signals[usize::from(peer.index)].notified().await;
    }

    async fn write_record(&self, record: Record) -> WriteResult {
        // An existing copy counts only if it is intact. Otherwise the new record replaces it in the index.
        if self.read_from_disk(record.chunk, record.chunk.get_full_range()).await.is_some() {
            return Ok(());
        }
        let (sender, receiver) = oneshot::channel();
        self.queue.borrow_mut().push((record, sender));
        self.record_queued.notify_one();
        receiver.await.unwrap_or(Err(ChunkError::NoQuorum))
    }

    /// After a failure the next group is written to the same position: nothing there has been acknowledged.
    async fn run_group_commits(self: Rc<Self>, mut end: Position) {
        loop {
            while self.queue.borrow().is_empty() {
                self.record_queued.notified().await;
            }
            let (records, senders): (Vec<_>, Vec<_>) = self.queue.take().into_iter().unzip();
            let result = match self.access_disk(move |segments| segments.append_records(end, &records)).await {
                Ok(positions) => {
                    self.index_records(&positions);
                    end = self.index.get_end();
                    Ok(())
                }
                Err(error) => {
                    tracing::warn!("cannot write chunks at {end:?}: {error}");
                    let is_full = matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
                    Err(if is_full { ChunkError::NoSpace } else { ChunkError::NoQuorum })
                }
            };
            for sender in senders {
                let _ = sender.send(result);
            }
            if end.offset >= SEGMENT_BYTES {
                end = Position { segment: end.segment + 1, offset: 0 };
            }
        }
    }

    fn index_records(&self, records: &[(ChunkId, Position)]) {
        for (chunk, position) in records {
            let mut peers = place_chunk(&self.layout, self.node.site, chunk).to_vec();
            peers.retain(|&peer| peer != self.node);
            self.index.add_record(chunk, *position, &peers);
            peers.iter().for_each(|peer| self.peer_signals[usize::from(peer.index)].notify_one());
        }
    }

    /// Returns the highest segment number that has been used.
    async fn recover_index(&self) -> io::Result<u64> {
        let end = self.index.get_end();
        let mut segments = self.access_disk(Segments::list_segments).await?;
        segments.retain(|&segment| segment >= end.segment);
        for &segment in &segments {
            let start = end.max(Position { segment, offset: 0 });
            self.index_records(&self.access_disk(move |segments| segments.recover_records(start)).await?);
            self.index.write_checkpoint().await;
        }
        Ok(segments.last().copied().unwrap_or(end.segment))
    }

    async fn access_disk<T: Send + 'static>(&self, job: impl FnOnce(&Segments) -> T + Send + 'static) -> T {
        let segments = self.segments.clone();
        self.runtime.run_blocking(move || job(&segments)).await
    }
}
