//! Limits what the streams of other sites put into the log of one event loop.
//!
//! After a partition, every stream has a full window of batches. Logged as they arrive, they would precede each local call by
//! seconds of disk time.

use std::cell::Cell;
use std::time::Duration;

use pandofs_consensus::Consensus;
use tokio::sync::oneshot::error::TryRecvError;
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};

use crate::shard::leader::Leader;

/// The batches that are proposed and not yet applied put at most this multiple of `stream_batch_bytes` into the log.
const MAX_UNAPPLIED_BATCH_COUNT: usize = 4;
/// A batch waits this long for an overdue checkpoint at its site, so that local calls alone cannot stop replication.
const MAX_CHECKPOINT_WAIT: Duration = Duration::from_millis(500);
const CHECKPOINT_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A batch of less than `stream_batch_bytes` divided by this belongs to a stream without a backlog, and needs no permit.
const SMALL_BATCH_DIVISOR: usize = 8;

pub(crate) struct Intake {
    batch_bytes: usize,
    /// One permit for each logged byte.
    permits: Semaphore,
}

impl Intake {
    pub fn new(batch_bytes: usize) -> Self {
        Self { batch_bytes, permits: Semaphore::new(MAX_UNAPPLIED_BATCH_COUNT * batch_bytes) }
    }

    pub fn needs_permit(&self, byte_count: usize) -> bool {
        byte_count > self.batch_bytes / SMALL_BATCH_DIVISOR
    }

    /// A batch is logged as it has arrived, in `frame_bytes`. The minimum bounds the number of batches that compress well.
    async fn reserve_log_bytes(&self, frame_bytes: usize) -> Option<SemaphorePermit<'_>> {
        let byte_count = frame_bytes.clamp(self.batch_bytes.div_ceil(SMALL_BATCH_DIVISOR), self.batch_bytes);
        self.permits.acquire_many(byte_count as u32).await.ok()
    }

    /// Waits until a batch of `byte_count` bytes, which is compressed to `frame_bytes`, may be proposed. The caller keeps the
    /// result until it is applied.
    pub async fn acquire_permit(
        &self,
        byte_count: usize,
        frame_bytes: usize,
        consensus: &Consensus,
        leader: &Leader,
    ) -> Option<SemaphorePermit<'_>> {
        if !self.needs_permit(byte_count) {
            return None;
        }
        let permit = self.reserve_log_bytes(frame_bytes).await;
        let is_overdue =
            || consensus.is_checkpoint_overdue() || leader.streams.directive.borrow().is_checkpoint_overdue;
        let deadline = leader.runtime.get_monotonic_time() + MAX_CHECKPOINT_WAIT;
        while is_overdue() && leader.runtime.get_monotonic_time() < deadline {
            leader.runtime.sleep(CHECKPOINT_CHECK_INTERVAL).await;
        }
        permit
    }
}

/// Keeps the waiting batches of one stream in the order of their arrival.
#[derive(Default)]
pub(crate) struct BatchQueue {
    /// Completes when the newest batch has left the queue.
    last: Cell<Option<oneshot::Receiver<()>>>,
}

/// A batch leaves its queue when this is dropped.
pub(crate) struct QueueEntry {
    predecessor: Option<oneshot::Receiver<()>>,
    _departure: oneshot::Sender<()>,
}

impl BatchQueue {
    pub fn enqueue_batch(&self) -> QueueEntry {
        let (sender, receiver) = oneshot::channel();
        let mut predecessor = self.last.replace(Some(receiver));
        predecessor.take_if(|predecessor| predecessor.try_recv() != Err(TryRecvError::Empty));
        QueueEntry { predecessor, _departure: sender }
    }
}

impl QueueEntry {
    pub fn is_first(&self) -> bool {
        self.predecessor.is_none()
    }

    pub async fn wait_until_first(&mut self) {
        if let Some(predecessor) = self.predecessor.take() {
            let _ = predecessor.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn unapplied_batches_are_limited_by_their_logged_size() {
        let intake = Intake::new(256 << 10);
        for (frame_bytes, expected_count) in [(1 << 20, 4), (256 << 10, 4), (90 << 10, 11), (100, 32)] {
            let reserve_bytes = || intake.reserve_log_bytes(frame_bytes).now_or_never();
            assert_eq!(Vec::from_iter(std::iter::from_fn(reserve_bytes)).len(), expected_count, "{frame_bytes}");
        }
    }
}
