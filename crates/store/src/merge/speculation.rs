//! Work for step 0 of the next merge that reads rows without their locks, while the previous merge is still running.
//!
//! It reads a snapshot, and the leader logs each lock that is released from then on. A transaction releases its locks when it is applied.
//! So once the job holds a lock that is not in that log, the rows of the lock are those of the snapshot.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use bytes::Bytes;
use pandofs_storage::TableReader;

use crate::shard::leader::Leader;
use crate::transaction::release_log::{ReleaseLog, ReleasedLocks};
use crate::{LockId, LockSet};

/// What the threads of a speculation share with its job.
#[derive(Default)]
pub(super) struct SpeculationProgress {
    /// Set when step 0 starts. It does the remaining work itself, on more threads.
    pub is_stopped: AtomicBool,
    pub read_bytes: AtomicUsize,
}

/// The input of [`crate::JobWorker::speculate`]. Any thread can use it.
#[derive(Clone)]
pub struct Speculation {
    pub(super) reader: TableReader,
    /// Those of the running job.
    locked_sets: Vec<Arc<LockSet>>,
    timestamp: u64,
    byte_limit: usize,
    progress: Arc<SpeculationProgress>,
}

impl Speculation {
    /// `leader` logs its released locks for as long as the second result exists.
    pub(super) fn start(
        leader: &Leader,
        byte_limit: usize,
        progress: Arc<SpeculationProgress>,
    ) -> (Self, Rc<ReleaseLog>) {
        let (timestamp, mut transactions) = (leader.clock.generate_timestamp(), leader.transactions.borrow_mut());
        let log = Rc::new(ReleaseLog { started_at: timestamp, locks: RefCell::new(ReleasedLocks::default()) });
        transactions.release_logs.add_log(&log);
        let locked_sets = transactions.job.map(|job| transactions.locks.get_sets(job).to_vec()).unwrap_or_default();
        (Self { reader: leader.table.create_reader(), locked_sets, timestamp, byte_limit, progress }, log)
    }

    /// Like [`crate::JobStep::generate_timestamp`], for the rows whose locks [`crate::JobStep::take_released_locks`] lacks.
    pub fn get_timestamp(&self) -> u64 {
        self.timestamp
    }

    /// Whether the running job holds `lock`, so that any result for its rows would be discarded.
    pub fn is_locked(&self, lock: LockId) -> bool {
        self.locked_sets.iter().any(|set| set.get_mode(lock).is_some())
    }

    /// Whether the remaining work should be left to step 0.
    pub fn should_stop(&self) -> bool {
        let SpeculationProgress { is_stopped, read_bytes } = &*self.progress;
        is_stopped.load(Ordering::Relaxed) || read_bytes.load(Ordering::Relaxed) > self.byte_limit
    }

    /// The value of `key` when the speculation started.
    pub fn read_row(&self, key: &[u8]) -> Option<Bytes> {
        self.reader.get(key).inspect(|value| _ = self.progress.read_bytes.fetch_add(value.len(), Ordering::Relaxed))
    }
}
