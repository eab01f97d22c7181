//! The chunks of one node: group commit, verified reads and recovery.
//!
//! A chunk enters the index only after its record is synchronized, so whatever the index lists is durable. New chunks
//! leave a *reserve* of the file system free, for compaction and for the metadata that deleting files writes.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_engine::Database;
use pandofs_runtime::disk::{Disk, DiskUsage};
use pandofs_runtime::{HashMap, SharedRuntime};
use pandofs_transport::{Membership, NodeId};
use tokio::sync::{Mutex, Notify, Semaphore, oneshot};

use super::index::{Index, RecordRow};
use super::segment::{Position, Record, Segments, get_io_cost, get_record_bytes};
use crate::chunk::ChunkId;
use crate::placement::place_chunk;
use crate::single_flight::{SingleFlight, TaskHandle};
use crate::{ChunkCounters, ChunkError};

/// The reserve is one part in this many of the file system, up to [`MAX_RESERVE_BYTES`].
const RESERVE_DIVISOR: u64 = 16;
const MAX_RESERVE_BYTES: u64 = 1 << 30;
/// A segment is complete at one part in this many of the reserve, so the reserve holds the copy of any segment.
const SEGMENTS_PER_RESERVE: u64 = 4;
/// The bytes that may wait for the disk.
const MAX_WRITE_BYTES: u64 = 128 << 20;
/// Bounds one `fdatasync`, so that a slow disk shows progress.
const MAX_GROUP_BYTES: u64 = 32 << 20;
/// What the scrub and compaction read at a time.
const BATCH_BYTES: u64 = 8 << 20;
const READ_CONCURRENCY: u32 = 32;
/// Writes are refused once the disk has completed none of them for this long. It is within the 15 s of a refusal.
const STALL_TIMEOUT: Duration = Duration::from_secs(12);

type WriteResult = Result<(), ChunkError>;

/// Consecutive live records.
#[derive(Default)]
pub struct Batch {
    pub records: Vec<(Record, Position)>,
    pub corrupt_chunks: Vec<ChunkId>,
    pub byte_count: u64,
}

pub struct Store {
    pub index: Index,
    pub runtime: SharedRuntime,
    pub counters: RefCell<ChunkCounters>,
    pub compaction_requested: Notify,
    /// Set when a chunk may be missing from one of its nodes, or may not belong here.
    pub needs_balancing: Cell<bool>,
    membership: Membership,
    node: NodeId,
    segments: Arc<Segments>,
    /// Where the next record goes. After a failure it stays: nothing there has been acknowledged.
    tail: Mutex<Position>,
    writes: SingleFlight<ChunkId, WriteResult>,
    /// The records of `writes`. Reads use them, so that they never wait for the slowest replica's disk.
    pending_records: RefCell<HashMap<ChunkId, Record>>,
    write_bytes: Cell<u64>,
    /// When the disk last completed a write, or when `writes` stopped being empty.
    last_progress: Cell<Duration>,
    queue: RefCell<VecDeque<(Record, oneshot::Sender<WriteResult>)>>,
    record_queued: Notify,
    added_count: Cell<u64>,
    is_full: Cell<bool>,
    /// A read holds a slot from its lookup in the index on. The removal of a segment holds all.
    read_slots: Semaphore,
    peer_signals: RefCell<HashMap<NodeId, Rc<Notify>>>,
}

fn compute_reserve(usage: DiskUsage) -> u64 {
    (usage.total_bytes / RESERVE_DIVISOR).min(MAX_RESERVE_BYTES)
}

impl Store {
    /// Indexes the records that follow the last checkpoint, and starts the background tasks.
    pub async fn open(
        runtime: SharedRuntime,
        membership: Membership,
        node: NodeId,
        disk: Arc<dyn Disk>,
        database: Rc<Database>,
    ) -> io::Result<Rc<Self>> {
        let store = Rc::new(Self {
            index: Index::open(database)?,
            counters: RefCell::default(),
            compaction_requested: Notify::new(),
            needs_balancing: Cell::new(true),
            segments: Arc::new(Segments::new(disk)),
            tail: Mutex::default(),
            writes: SingleFlight::new(runtime.clone()),
            pending_records: RefCell::default(),
            write_bytes: Cell::new(0),
            last_progress: Cell::default(),
            queue: RefCell::default(),
            record_queued: Notify::new(),
            added_count: Cell::new(0),
            is_full: Cell::new(false),
            read_slots: Semaphore::new(READ_CONCURRENCY as usize),
            peer_signals: RefCell::default(),
            runtime,
            membership,
            node,
        });
        store.tail.lock().await.segment = store.recover_index().await? + 1;
        store.runtime.spawn(store.clone().run_group_commits());
        let checkpointer = store.clone();
        store.runtime.spawn(async move { checkpointer.index.run_checkpoints(&checkpointer.runtime).await });
        Ok(store)
    }

    /// The reserve does not count as available.
    pub async fn get_usage(&self) -> io::Result<DiskUsage> {
        let usage = self.access_disk(|segments| segments.disk.get_usage()).await?;
        Ok(DiskUsage { available_bytes: usage.available_bytes.saturating_sub(compute_reserve(usage)), ..usage })
    }

    pub fn is_full(&self) -> bool {
        self.is_full.get()
    }

    /// The records that this process has added.
    pub fn get_added_count(&self) -> u64 {
        self.added_count.get()
    }

    /// Notified when `peer` has a new record to confirm.
    pub fn get_peer_signal(&self, peer: NodeId) -> Rc<Notify> {
        self.peer_signals.borrow_mut().entry(peer).or_default().clone()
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
        self.index.find_record(&chunk)?;
        let _permit = self.read_slots.acquire().await;
        let position = self.index.find_record(&chunk)?.position;
        let result = self.access_disk(move |segments| segments.read_record(position, &chunk, &range)).await;
        result.inspect_err(|error| tracing::warn!("cannot read chunk {chunk:?} at {position:?}: {error}")).ok()
    }

    /// Verifies the first live records of `positions`, and removes their part from the range.
    pub async fn read_batch(&self, positions: &mut Range<Position>) -> Option<Batch> {
        let _permit = self.read_slots.acquire().await;
        let (mut listed, mut batch) = (self.index.list_records(positions.clone()), Batch::default());
        listed.retain(|(chunk, _)| {
            let is_included = batch.byte_count < BATCH_BYTES;
            batch.byte_count += if is_included { get_io_cost(chunk) } else { 0 };
            is_included
        });
        positions.start = listed.last().map(|(chunk, position)| position.skip_record(chunk))?;
        let read_records = move |segments: &Segments| {
            for (chunk, position) in listed {
                match segments.read_record(position, &chunk, &chunk.get_full_range()).map(Bytes::from) {
                    Ok(mut data) => {
                        let proof = data.split_to(chunk.get_proof_length());
                        batch.records.push((Record { chunk, proof, data }, position));
                    }
                    Err(_) => batch.corrupt_chunks.push(chunk),
                }
            }
            batch
        };
        Some(self.access_disk(read_records).await)
    }

    /// Makes `record` durable and protects it in this node's epoch. After `None` the caller repeats the request.
    pub async fn write_chunk(self: &Rc<Self>, record: Record) -> Option<WriteResult> {
        let (chunk, now) = (record.chunk, self.runtime.get_monotonic_time());
        if self.write_bytes.get() == 0 {
            self.last_progress.set(now);
        }
        let write = self.start_write(record);
        let timeout = (self.last_progress.get() + STALL_TIMEOUT).saturating_sub(now);
        if timeout.is_zero() {
            return Some(Err(ChunkError::NoQuorum));
        }
        match self.runtime.run_with_timeout(timeout, write?.join()).await.ok()? {
            // A sweep can have freed the copy that the write has found.
            Ok(()) => self.index.retain_record(&chunk).then_some(Ok(())),
            error => Some(error),
        }
    }

    /// Returns `None` if too many bytes are waiting for the disk.
    fn start_write(self: &Rc<Self>, record: Record) -> Option<TaskHandle<WriteResult>> {
        if let Some(write) = self.writes.find_task(&record.chunk) {
            return Some(write);
        }
        let (store, chunk, weight) = (self.clone(), record.chunk, get_io_cost(&record.chunk));
        self.write_bytes.set(Some(self.write_bytes.get() + weight).filter(|&total| total <= MAX_WRITE_BYTES)?);
        self.pending_records.borrow_mut().insert(chunk, record.clone());
        Some(self.writes.start_task(chunk, async move {
            let result = store.write_record(record).await;
            store.counters.borrow_mut().written_bytes += result.as_ref().map_or(0, |()| get_record_bytes(&chunk));
            store.pending_records.borrow_mut().remove(&chunk);
            store.write_bytes.set(store.write_bytes.get() - weight);
            result
        }))
    }

    async fn write_record(&self, record: Record) -> WriteResult {
        // An existing copy counts only if it is intact. Otherwise the new record replaces it in the index.
        if self.read_from_disk(record.chunk, record.chunk.get_full_range()).await.is_some() {
            // A cached read says nothing about an append that is in progress.
            if self.tail.try_lock().is_ok() {
                self.last_progress.set(self.runtime.get_monotonic_time());
            }
            return Ok(());
        }
        let (sender, receiver) = oneshot::channel();
        self.queue.borrow_mut().push_back((record, sender));
        self.record_queued.notify_one();
        receiver.await.unwrap_or(Err(ChunkError::NoQuorum))
    }

    async fn run_group_commits(self: Rc<Self>) {
        loop {
            while self.queue.borrow().is_empty() {
                self.record_queued.notified().await;
            }
            let (mut records, mut senders, mut byte_count) = (Vec::new(), Vec::new(), 0);
            while byte_count < MAX_GROUP_BYTES
                && let Some((record, sender)) = self.queue.borrow_mut().pop_front()
            {
                byte_count += get_record_bytes(&record.chunk);
                records.push(record);
                senders.push(sender);
            }
            let result = self.append_records(records, false).await.map(|records| self.index_records(&records));
            let result = result.map_err(|error| match error.kind() {
                io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => ChunkError::NoSpace,
                _ => {
                    tracing::warn!("cannot write chunks: {error}");
                    ChunkError::NoQuorum
                }
            });
            if !self.is_full.replace(result == Err(ChunkError::NoSpace)) && self.is_full() {
                tracing::warn!("the disk is full, so new chunks are refused");
                self.compaction_requested.notify_one();
            }
            for sender in senders {
                let _ = sender.send(result);
            }
        }
    }

    /// The caller must index the records before it awaits anything, so that they are indexed in order.
    async fn append_records(
        &self,
        records: Vec<Record>,
        may_use_reserve: bool,
    ) -> io::Result<Vec<(ChunkId, Position)>> {
        let mut tail = self.tail.lock().await;
        let start = *tail;
        let append = move |segments: &Segments| {
            let usage = segments.disk.get_usage()?;
            let byte_count: u64 = records.iter().map(|record| get_record_bytes(&record.chunk)).sum();
            if !may_use_reserve && usage.available_bytes < compute_reserve(usage) + byte_count {
                return Err(io::Error::from(io::ErrorKind::StorageFull));
            }
            Ok((segments.append_records(start, &records)?, compute_reserve(usage) / SEGMENTS_PER_RESERVE))
        };
        let result = self.access_disk(append).await;
        self.last_progress.set(self.runtime.get_monotonic_time());
        let (positions, segment_bytes) = result?;
        let end = positions.last().map_or(start, |(chunk, position)| position.skip_record(chunk));
        *tail = if end.offset < segment_bytes { end } else { Position { segment: end.segment + 1, offset: 0 } };
        Ok(positions)
    }

    fn index_records(&self, records: &[(ChunkId, Position)]) {
        let epoch = self.index.get_epoch();
        for &(ref chunk, position) in records {
            if self.index.find_record(chunk).is_some() {
                self.compaction_requested.notify_one();
            }
            self.index.add_record(chunk, RecordRow { position, epoch });
            let nodes = place_chunk(&self.membership, self.node.site, chunk);
            for peer in nodes.into_iter().filter(|&peer| peer != self.node) {
                self.index.add_unconfirmed(peer, chunk, position);
                self.get_peer_signal(peer).notify_one();
            }
            self.needs_balancing.update(|is_needed| is_needed || !nodes.contains(&self.node));
        }
        self.added_count.update(|count| count + records.len() as u64);
    }

    pub fn free_chunk(&self, chunk: &ChunkId) {
        self.index.remove_record(chunk);
        self.counters.borrow_mut().freed_bytes += get_record_bytes(chunk);
        self.compaction_requested.notify_one();
    }

    /// Makes new records go to a segment after `segment`.
    pub async fn seal_segment(&self, segment: u64) {
        let mut tail = self.tail.lock().await;
        *tail = (*tail).max(Position { segment: segment + 1, offset: 0 });
    }

    /// Copies `records` from their positions to the tail. One that was freed or replaced meanwhile stays so.
    pub async fn move_records(&self, records: Vec<(Record, Position)>) -> io::Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let (records, sources): (Vec<_>, Vec<_>) = records.into_iter().unzip();
        for ((chunk, position), source) in self.append_records(records, true).await?.into_iter().zip(sources) {
            match self.index.find_record(&chunk).filter(|row| row.position == source) {
                Some(row) => self.index.add_record(&chunk, RecordRow { position, ..row }),
                None => self.index.add_dead_record(&chunk, position),
            }
        }
        Ok(())
    }

    /// Removes the sealed `segment`, unless it has a live record.
    pub async fn remove_segment_if_dead(&self, segment: u64) -> io::Result<()> {
        let positions = Position { segment, offset: 0 }..Position { segment: segment + 1, offset: 0 };
        if self.index.list_records(positions).is_empty() {
            self.index.write_checkpoint().await?;
            // A read that has looked up the segment earlier would create it again.
            drop(self.read_slots.acquire_many(READ_CONCURRENCY).await);
            self.access_disk(move |segments| segments.remove_segment(segment)).await?;
            self.index.remove_segment(segment);
            self.is_full.set(false);
        }
        Ok(())
    }

    /// Sleeps for the time that `byte_count` bytes take at `bytes_per_second`.
    pub async fn limit_rate(&self, byte_count: u64, bytes_per_second: u64) {
        self.runtime.sleep(Duration::from_micros(byte_count * 1_000_000 / bytes_per_second)).await;
    }

    /// Returns the highest segment number that has been used.
    async fn recover_index(&self) -> io::Result<u64> {
        let end = self.index.get_end();
        let mut segments = self.access_disk(Segments::list_segments).await?;
        segments.retain(|&segment| segment >= end.segment);
        for &segment in &segments {
            let start = end.max(Position { segment, offset: 0 });
            self.index_records(&self.access_disk(move |segments| segments.recover_records(start)).await?);
            self.index.update_segment(segment, |_| {});
            let _ = self.index.write_checkpoint().await;
        }
        let indexed = self.index.list_segments().last().map(|(segment, _)| *segment);
        Ok(indexed.unwrap_or(0).max(end.segment))
    }

    async fn access_disk<T: Send + 'static>(&self, job: impl FnOnce(&Segments) -> T + Send + 'static) -> T {
        let segments = self.segments.clone();
        self.runtime.run_blocking(move || job(&segments)).await
    }
}
