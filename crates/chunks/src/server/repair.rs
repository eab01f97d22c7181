//! Restores the third replica of a chunk.
//!
//! Shortly after a node has stored a chunk, it probes the chunk's other two replicas. It records durably which of them
//! have not confirmed the chunk, and sends it to those, however long they are down. So a missed write does not depend on
//! the writer staying alive. A node also replaces its own replica when a read finds it missing or corrupt.
//!
//! A write of a chunk that the node holds already only stamps it. The probes cover that too, and stamp the other replicas.
//!
//! The receiver of a chunk pulls it. A node misses writes when it is overloaded, and a push from each holder would then
//! multiply its load.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use pandofs_runtime::probe;
use pandofs_transport::NodeId;
use tokio::sync::{Notify, Semaphore};

use super::record::Record;
use super::segment::Position;
use super::store::Store;
use crate::ChunkError;
use crate::chunk::ChunkId;
use crate::compression::compress_if_useful;
use crate::placement::{list_members, place_chunk};
use crate::protocol::{MAX_BATCH_LENGTH, Request};
use crate::replicas::{RETRY_DELAY, Replicas};
use crate::single_flight::SingleFlight;

/// The time that the original write has to reach a peer, and the interval between attempts.
const REPAIR_DELAY: Duration = Duration::from_secs(2);
/// The chunks in memory for all repairs together.
pub const REPAIR_CONCURRENCY: usize = 16;
/// What one node copies beside much other work, and when it is idle.
pub const REPAIR_BYTES_PER_SECOND: RangeInclusive<u64> = 64 << 20..=1 << 30;
/// Further repairs of local replicas are dropped. A later read requests them again.
const MAX_QUEUED_REPAIR_COUNT: usize = 1024;

pub struct Repair {
    node: NodeId,
    store: Rc<Store>,
    replicas: Rc<Replicas>,
    local_repairs: SingleFlight<ChunkId, ()>,
    copies: SingleFlight<ChunkId, Result<(), ChunkError>>,
    slots: Semaphore,
    /// The records from before this time have had their first probes. `None` if all have.
    probed_until: Cell<Option<Duration>>,
    /// Notified when the peer has failed to confirm a record.
    peer_signals: RefCell<BTreeMap<NodeId, Rc<Notify>>>,
}

impl Repair {
    pub fn new(node: NodeId, store: Rc<Store>, replicas: Rc<Replicas>) -> Rc<Self> {
        let local_repairs = SingleFlight::new(replicas.runtime.clone());
        let copies = SingleFlight::new(replicas.runtime.clone());
        let slots = Semaphore::new(REPAIR_CONCURRENCY);
        Rc::new(Self {
            node,
            store,
            replicas,
            local_repairs,
            copies,
            slots,
            probed_until: Cell::new(None),
            peer_signals: RefCell::default(),
        })
    }

    /// Replaces this node's replica of `chunk` in the background, if another node of the site has an intact one. A corrupt
    /// replica also takes one of another site.
    pub fn request_local_repair(self: &Rc<Self>, chunk: ChunkId) {
        let is_needed = self.is_placed_on(self.node, &chunk) || self.store.index.find_record(&chunk).is_some();
        if !is_needed || self.local_repairs.get_task_count() >= MAX_QUEUED_REPAIR_COUNT {
            return;
        }
        let (repair, is_missing) = (self.clone(), self.store.index.find_record(&chunk).is_none());
        self.local_repairs.start_task(chunk, async move {
            let permit = repair.slots.acquire().await;
            if is_missing && (repair.copies.find_task(&chunk).is_some() || repair.is_stored(&chunk).await) {
                return;
            }
            let result = repair.replace_replica(chunk, !is_missing).await;
            drop(permit);
            if result.is_err() {
                // The failed reads have requested repairs on the other replicas, whose reads must not restart this one.
                repair.replicas.runtime.sleep(REPAIR_DELAY).await;
            }
        });
    }

    async fn is_stored(&self, chunk: &ChunkId) -> bool {
        self.store.queue.wait_for_write(chunk).await;
        self.store.index.find_record(chunk).is_some()
    }

    pub async fn replace_replica(&self, chunk: ChunkId, may_use_other_sites: bool) -> Result<(), ChunkError> {
        let data = match self.replicas.read_local(chunk, chunk.get_full_range()).await {
            Some(data) => data,
            None if may_use_other_sites => match self.replicas.read_from_any_node(chunk).await {
                Ok(data) => data,
                Err(_) => self.combine_replicas(chunk).await?,
            },
            None => return Err(ChunkError::Unavailable),
        };
        self.write_own_replica(chunk, data).await?;
        self.store.counters.borrow_mut().repaired_chunk_count += 1;
        Ok(())
    }

    /// Takes each block of `chunk` from any replica of any site in which it is intact.
    async fn combine_replicas(&self, chunk: ChunkId) -> Result<Bytes, ChunkError> {
        let replicas = &self.replicas;
        let nodes = replicas.layout.list_sites().flat_map(|site| list_members(&replicas.membership, site));
        let mut holders: Vec<_> = replicas.find_holders(chunk, nodes.collect()).collect().await;
        let mut data = Vec::with_capacity(chunk.get_length());
        let mut failure_count = 0;
        while data.len() < chunk.get_length() {
            let holder = *holders.first().filter(|_| failure_count < holders.len()).ok_or(ChunkError::Unavailable)?;
            match replicas.read_replica(holder, chunk, chunk.align_range(&(data.len()..data.len() + 1))).await {
                Some(block) => {
                    data.extend_from_slice(&block);
                    failure_count = 0;
                }
                None => {
                    holders.rotate_left(1);
                    failure_count += 1;
                }
            }
        }
        Ok(data.into())
    }

    async fn write_own_replica(&self, chunk: ChunkId, data: Bytes) -> Result<(), ChunkError> {
        let proof = chunk.create_proof(&data).ok_or(ChunkError::Unavailable)?.into();
        let record = Record { chunk, proof, compressed: compress_if_useful(&self.replicas.runtime, &data).await, data };
        loop {
            match self.store.write_chunks(vec![record.clone()]).await {
                Some(result) => return result,
                None => self.replicas.runtime.sleep_with_jitter(RETRY_DELAY).await,
            }
        }
    }

    /// Serves [`Request::Copy`].
    pub async fn copy_replica(self: &Rc<Self>, chunk: ChunkId, source_index: u16) -> Result<(), ChunkError> {
        let (repair, source) = (self.clone(), NodeId { index: source_index, ..self.node });
        let copy = async move {
            let _permit = repair.slots.acquire().await;
            if repair.is_stored(&chunk).await {
                return Ok(());
            }
            let data = repair.replicas.read_replica(source, chunk, chunk.get_full_range()).await;
            repair.write_own_replica(chunk, data.ok_or(ChunkError::Unavailable)?).await
        };
        self.copies.start_task(chunk, copy).join().await?;
        self.store.retain_chunk(&chunk).then_some(()).ok_or(ChunkError::Unavailable)
    }

    /// Returns whether `peer` now holds `chunk`. An unreadable replica is skipped, so that it does not block those after
    /// it. Its repair adds a new record to confirm.
    pub async fn send_replica(&self, chunk: ChunkId, peer: NodeId, placement_epoch: u64) -> Result<bool, ChunkError> {
        let request = Request::Copy {
            chunk,
            source_index: self.node.index,
            epoch: self.store.index.get_epoch(),
            placement_epoch,
        };
        let Err(error) = self.replicas.run_command(peer, &request).await.unwrap_or(Err(ChunkError::NoQuorum)) else {
            self.store.counters.borrow_mut().sent_chunk_count += 1;
            return Ok(true);
        };
        self.store.read_chunk(chunk, chunk.get_full_range()).await.map_or(Ok(false), |_| Err(error))
    }

    /// Whether `peer` has failed to confirm a chunk that it should hold.
    pub fn has_unconfirmed_record(&self, peer: NodeId) -> bool {
        !self.store.index.list_unconfirmed(peer, Position::default()..self.store.index.get_end()).is_empty()
    }

    fn is_placed_on(&self, node: NodeId, chunk: &ChunkId) -> bool {
        place_chunk(&self.replicas.membership, node.site, chunk).contains(&node)
    }

    fn get_peer_signal(&self, peer: NodeId) -> Rc<Notify> {
        self.peer_signals.borrow_mut().entry(peer).or_default().clone()
    }

    /// Probes the peers once for each new or restamped record.
    pub async fn run_first_probes(self: Rc<Self>) {
        let index = &self.store.index;
        loop {
            let ranges = index.list_unprobed_ranges();
            let start_time = self.replicas.runtime.get_monotonic_time();
            let restamped_chunks = self.store.restamped_chunks.take();
            if ranges.is_empty() && restamped_chunks.is_empty() {
                self.probed_until.set(None);
                self.store.records_added.notified().await;
                continue;
            }
            self.probed_until.update(|time| time.or(Some(start_time)));
            self.replicas.runtime.sleep(REPAIR_DELAY).await;
            for Range { start: mut position, end } in ranges {
                while position < end {
                    let records = index.list_records(position..end);
                    self.probe_peers(&records, None).await;
                    position = records.get(MAX_BATCH_LENGTH - 1).map_or(end, |(_, position)| position.get_next());
                    index.mark_probed(position);
                }
            }
            for chunks in restamped_chunks.chunks(MAX_BATCH_LENGTH) {
                let records = chunks.iter().filter_map(|chunk| Some((*chunk, index.find_record(chunk)?)));
                // A probe stamps with the current epoch. For an older record, the peers would restamp each other in turn.
                let (current, older): (Vec<_>, Vec<_>) = records.partition(|(_, row)| row.epoch == index.get_epoch());
                for (records, retain_epoch) in [(current, Some(index.get_epoch())), (older, None)] {
                    let records = Vec::from_iter(records.into_iter().map(|(chunk, row)| (chunk, row.position)));
                    self.probe_peers(&records, retain_epoch).await;
                }
            }
            self.probed_until.set(Some(start_time));
        }
    }

    pub fn get_unprobed_time(&self) -> Duration {
        self.probed_until.get().map_or(Duration::ZERO, |time| self.replicas.runtime.get_monotonic_time() - time)
    }

    /// Records which peers fail to confirm `records`. One that is down does not hold back the others.
    async fn probe_peers(&self, records: &[(ChunkId, Position)], retain_epoch: Option<u64>) {
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        for record in records {
            let nodes = place_chunk(&self.replicas.membership, self.node.site, &record.0);
            for peer in nodes.into_iter().filter(|&peer| peer != self.node) {
                batches.entry(peer).or_default().push(*record);
            }
        }
        let probes = batches.into_iter().map(|(peer, batch)| self.find_unconfirmed(peer, batch, retain_epoch));
        for (peer, chunk, position) in join_all(probes).await.into_iter().flatten() {
            self.store.index.add_unconfirmed(peer, &chunk, position);
            self.get_peer_signal(peer).notify_one();
        }
    }

    async fn find_unconfirmed(
        &self,
        peer: NodeId,
        records: Vec<(ChunkId, Position)>,
        retain_epoch: Option<u64>,
    ) -> Vec<(NodeId, ChunkId, Position)> {
        let chunks = records.iter().map(|(chunk, _)| *chunk).collect();
        let flags = match self.replicas.rpc.check_suspect(peer) {
            true => None,
            false => self.replicas.probe_and_retain(peer, chunks, retain_epoch, None).await,
        };
        let flags = flags.unwrap_or_else(|| vec![false; records.len()]);
        let missing = records.into_iter().zip(flags).filter(|(_, is_present)| !is_present);
        missing.map(|((chunk, position), _)| (peer, chunk, position)).collect()
    }

    /// Sends `peer` the records that it has failed to confirm.
    pub async fn run_peer_repair(self: Rc<Self>, peer: NodeId) {
        let mut cursor = Position::default();
        loop {
            let records = self.store.index.list_unconfirmed(peer, cursor..self.store.index.get_end());
            match records.last() {
                None => {
                    self.get_peer_signal(peer).notified().await;
                    // A restamped record can be anywhere.
                    cursor = Position::default();
                }
                Some((_, position)) if self.confirm_records(peer, &records).await.is_ok() => {
                    cursor = position.get_next();
                }
                Some(_) => self.replicas.runtime.sleep(REPAIR_DELAY).await,
            }
        }
    }

    async fn confirm_records(self: &Rc<Self>, peer: NodeId, records: &[(ChunkId, Position)]) -> Result<(), ChunkError> {
        let placement_epoch = self.replicas.get_placement_epoch();
        let is_needed =
            |chunk: &ChunkId| self.is_placed_on(peer, chunk) && self.store.index.find_record(chunk).is_some();
        let (records, obsolete): (Vec<_>, Vec<_>) = records.iter().copied().partition(|(chunk, _)| is_needed(chunk));
        obsolete.into_iter().for_each(|(_, position)| self.store.index.mark_confirmed(peer, position));
        if records.is_empty() {
            return Ok(());
        }
        let chunks = records.iter().map(|(chunk, _)| *chunk).collect();
        let flags = self.replicas.probe_and_retain(peer, chunks, Some(self.store.index.get_epoch()), None).await;
        let flags = flags.ok_or(ChunkError::NoQuorum)?;
        let confirmations = records.iter().zip(flags).map(|(&(chunk, position), is_present)| async move {
            if !is_present {
                probe!("chunks.missing_replica_sent");
                self.send_replica(chunk, peer, placement_epoch).await?;
            }
            self.store.index.mark_confirmed(peer, position);
            Ok(())
        });
        stream::iter(confirmations).buffer_unordered(REPAIR_CONCURRENCY).try_collect().await
    }
}
