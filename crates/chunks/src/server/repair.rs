//! Restores the third replica of a chunk.
//!
//! Shortly after a node has stored a chunk, it probes the chunk's other two replicas. It records durably which of them
//! have not confirmed the chunk, and sends it to those, however long they are down. So a missed write does not depend on
//! the writer staying alive. A node also replaces its own replica when a read finds it missing or corrupt.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use pandofs_runtime::probe;
use pandofs_transport::NodeId;
use tokio::sync::{Notify, Semaphore};

use super::segment::Position;
use super::store::Store;
use crate::ChunkError;
use crate::chunk::ChunkId;
use crate::placement::place_chunk;
use crate::protocol::PutMessage;
use crate::replicas::Replicas;
use crate::single_flight::SingleFlight;

/// The time that the original write has to reach a peer, and the interval between attempts.
const REPAIR_DELAY: Duration = Duration::from_secs(2);
/// The chunks in memory for all repairs together.
pub const REPAIR_CONCURRENCY: usize = 16;
/// Further repairs of local replicas are dropped. A later read requests them again.
const MAX_QUEUED_REPAIR_COUNT: usize = 1024;

pub struct Repair {
    node: NodeId,
    store: Rc<Store>,
    replicas: Rc<Replicas>,
    local_repairs: SingleFlight<ChunkId, ()>,
    slots: Semaphore,
    /// Notified when the peer has failed to confirm a record.
    peer_signals: RefCell<BTreeMap<NodeId, Rc<Notify>>>,
}

impl Repair {
    pub fn new(node: NodeId, store: Rc<Store>, replicas: Rc<Replicas>) -> Rc<Self> {
        let local_repairs = SingleFlight::new(replicas.runtime.clone());
        let slots = Semaphore::new(REPAIR_CONCURRENCY);
        Rc::new(Self { node, store, replicas, local_repairs, slots, peer_signals: RefCell::default() })
    }

    /// Replaces this node's replica of `chunk` in the background, if another node of the site has an intact one.
    pub fn request_local_repair(self: &Rc<Self>, chunk: ChunkId) {
        let is_needed = self.is_placed_on(self.node, &chunk) || self.store.index.find_record(&chunk).is_some();
        if !is_needed || self.local_repairs.get_task_count() >= MAX_QUEUED_REPAIR_COUNT {
            return;
        }
        let repair = self.clone();
        self.local_repairs.start_task(chunk, async move {
            if repair.replace_replica(chunk, false).await.is_err() {
                // The failed reads have requested repairs on the other replicas, whose reads must not restart this one.
                repair.replicas.runtime.sleep(REPAIR_DELAY).await;
            }
        });
    }

    pub async fn replace_replica(&self, chunk: ChunkId, may_use_other_sites: bool) -> Result<(), ChunkError> {
        let _permit = self.slots.acquire().await;
        let data = match self.replicas.read_local(chunk, chunk.get_full_range()).await {
            Some(data) => data,
            None if may_use_other_sites => self.replicas.read_from_any_node(chunk).await?,
            None => return Err(ChunkError::Unavailable),
        };
        self.replicas
            .write_replica(self.node, &PutMessage::new(chunk, &data, self.store.index.get_epoch()).payload)
            .await?;
        self.store.counters.borrow_mut().repaired_chunk_count += 1;
        Ok(())
    }

    /// Returns whether the replica was sent. An unreadable one is skipped, so that it does not block those after it. Its
    /// repair adds a new record to confirm.
    pub async fn send_replica(self: &Rc<Self>, chunk: ChunkId, peer: NodeId) -> Result<bool, ChunkError> {
        let _permit = self.slots.acquire().await;
        let Some(record) = self.store.read_chunk(chunk, chunk.get_full_range()).await else {
            if self.store.index.find_record(&chunk).is_some() {
                self.request_local_repair(chunk);
            }
            return Ok(false);
        };
        let message = PutMessage::new(chunk, &record.data, self.store.index.get_epoch());
        self.replicas.write_replica(peer, &message.payload).await?;
        self.store.counters.borrow_mut().sent_chunk_count += 1;
        Ok(true)
    }

    fn is_placed_on(&self, node: NodeId, chunk: &ChunkId) -> bool {
        place_chunk(&self.replicas.membership, node.site, chunk).contains(&node)
    }

    fn get_peer_signal(&self, peer: NodeId) -> Rc<Notify> {
        self.peer_signals.borrow_mut().entry(peer).or_default().clone()
    }

    /// Probes the peers once for each new record. One that is down does not hold back the others.
    pub async fn run_first_probes(self: Rc<Self>) {
        let index = &self.store.index;
        loop {
            let (mut position, end) = (index.get_confirmed_position(), index.get_end());
            if position >= end {
                self.store.records_added.notified().await;
                continue;
            }
            self.replicas.runtime.sleep(REPAIR_DELAY).await;
            while position < end {
                let (records, mut batches) = (index.list_records(position..end), BTreeMap::<_, Vec<_>>::new());
                for record in &records {
                    let nodes = place_chunk(&self.replicas.membership, self.node.site, &record.0);
                    for peer in nodes.into_iter().filter(|&peer| peer != self.node) {
                        batches.entry(peer).or_default().push(*record);
                    }
                }
                let failures =
                    join_all(batches.into_iter().map(|(peer, batch)| self.find_unconfirmed(peer, batch))).await;
                for (peer, chunk, position) in failures.into_iter().flatten() {
                    index.add_unconfirmed(peer, &chunk, position);
                    self.get_peer_signal(peer).notify_one();
                }
                position = records.last().map_or(end, |(chunk, position)| position.skip_record(chunk));
                index.set_confirmed_position(position);
            }
        }
    }

    async fn find_unconfirmed(
        &self,
        peer: NodeId,
        records: Vec<(ChunkId, Position)>,
    ) -> Vec<(NodeId, ChunkId, Position)> {
        let flags = match self.replicas.rpc.check_suspect(peer) {
            true => None,
            false => self.replicas.probe_node(peer, records.iter().map(|(chunk, _)| *chunk).collect()).await,
        };
        let flags = flags.unwrap_or_else(|| vec![false; records.len()]);
        let missing = records.into_iter().zip(flags).filter(|(_, is_present)| !is_present);
        missing.map(|((chunk, position), _)| (peer, chunk, position)).collect()
    }

    /// Sends `peer` the records that it has failed to confirm.
    pub async fn run_peer_repair(self: Rc<Self>, peer: NodeId) {
        let mut cursor = Position::default();
        loop {
            let records = self.store.index.list_unconfirmed(peer, cursor..self.store.index.get_confirmed_position());
            match records.last() {
                None => self.get_peer_signal(peer).notified().await,
                Some((chunk, position)) if self.confirm_records(peer, &records).await.is_ok() => {
                    cursor = position.skip_record(chunk);
                }
                Some(_) => self.replicas.runtime.sleep(REPAIR_DELAY).await,
            }
        }
    }

    async fn confirm_records(self: &Rc<Self>, peer: NodeId, records: &[(ChunkId, Position)]) -> Result<(), ChunkError> {
        let is_needed =
            |chunk: &ChunkId| self.is_placed_on(peer, chunk) && self.store.index.find_record(chunk).is_some();
        let (records, obsolete): (Vec<_>, Vec<_>) = records.iter().copied().partition(|(chunk, _)| is_needed(chunk));
        obsolete.into_iter().for_each(|(_, position)| self.store.index.mark_confirmed(peer, position));
        if records.is_empty() {
            return Ok(());
        }
        let chunks = records.iter().map(|(chunk, _)| *chunk).collect();
        let flags = self.replicas.probe_node(peer, chunks).await.ok_or(ChunkError::NoQuorum)?;
        let confirmations = records.iter().zip(flags).map(|(&(chunk, position), is_present)| async move {
            if !is_present {
                probe!("chunks.missing_replica_sent");
                self.send_replica(chunk, peer).await?;
            }
            self.store.index.mark_confirmed(peer, position);
            Ok(())
        });
        stream::iter(confirmations).buffer_unordered(REPAIR_CONCURRENCY).try_collect().await
    }
}
