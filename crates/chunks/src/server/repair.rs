//! Restores the third replica of a chunk.
//!
//! A node that stores a chunk records durably that the chunk's other two replicas have yet to confirm it. Shortly
//! afterwards it probes them, and sends the chunk to one that lacks it, however long that node is down. So a missed
//! write does not depend on the writer staying alive. A node also replaces its own replica when a read finds it missing
//! or corrupt.

use std::rc::Rc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use pandofs_runtime::probe;
use pandofs_transport::NodeId;
use tokio::sync::Semaphore;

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
}

impl Repair {
    pub fn new(node: NodeId, store: Rc<Store>, replicas: Rc<Replicas>) -> Rc<Self> {
        let local_repairs = SingleFlight::new(replicas.runtime.clone());
        Rc::new(Self { node, store, replicas, local_repairs, slots: Semaphore::new(REPAIR_CONCURRENCY) })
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
        self.replicas.write_replica(self.node, &PutMessage::new(chunk, &data, self.store.index.get_epoch())).await?;
        self.store.counters.borrow_mut().repaired_chunk_count += 1;
        Ok(())
    }

    /// Returns whether the replica was sent. An unreadable one is skipped, so that it does not block those after it. Its
    /// repair adds a new record to confirm.
    pub async fn send_replica(self: &Rc<Self>, chunk: ChunkId, peer: NodeId) -> Result<bool, ChunkError> {
        let _permit = self.slots.acquire().await;
        let Some(body) = self.store.read_chunk(chunk, chunk.get_full_range()).await else {
            if self.store.index.find_record(&chunk).is_some() {
                self.request_local_repair(chunk);
            }
            return Ok(false);
        };
        let message = PutMessage::new(chunk, &body[chunk.get_proof_length()..], self.store.index.get_epoch());
        self.replicas.write_replica(peer, &message).await?;
        self.store.counters.borrow_mut().sent_chunk_count += 1;
        Ok(true)
    }

    fn is_placed_on(&self, node: NodeId, chunk: &ChunkId) -> bool {
        place_chunk(&self.replicas.membership, node.site, chunk).contains(&node)
    }

    pub async fn run_peer_repair(self: Rc<Self>, peer: NodeId) {
        let mut cursor = Position::default();
        loop {
            let end = self.store.index.get_end();
            if cursor >= end {
                self.store.get_peer_signal(peer).notified().await;
                continue;
            }
            self.replicas.runtime.sleep(REPAIR_DELAY).await;
            while cursor < end {
                let records = self.store.index.list_unconfirmed(peer, cursor..end);
                match records.last() {
                    None => cursor = end,
                    Some((chunk, position)) if self.confirm_records(peer, &records).await.is_ok() => {
                        cursor = position.skip_record(chunk);
                    }
                    Some(_) => break,
                }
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
