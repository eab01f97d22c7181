//! The transactions that have joined a shard's leader, with their phases and locks.

use std::time::Duration;

use pandofs_runtime::HashMap;
use tokio::sync::oneshot;

use crate::merge::job::{Epoch, JobState};
use crate::shard::command::TransactionId;
use crate::transaction::lock::{Acquisition, LockList, LockTable};
use crate::transaction::orphans::Coordinator;
use crate::transaction::release_log::ReleaseLogs;
use crate::{LockId, LockMode};

/// Proves that a transaction has been registered without interruption, so that it still holds its locks.
pub(crate) type Token = (u64, u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// Holds locks in memory only. The leader may drop it at any time.
    Joined,
    /// Its `Commit` is proposed.
    Committing,
    /// Its `Prepare` is proposed.
    Preparing,
    Prepared,
    /// Its locks are released and its `Resolve` is proposed.
    Resolving,
}

pub(crate) struct Participant {
    pub token: Option<Token>,
    pub phase: Phase,
    /// The transaction's timestamp exceeds this value.
    pub hold: u64,
    pub locks: LockList,
    /// Set when it starts to recall leases. From then on, its locks prevent new ones.
    pub is_recalling: bool,
    /// Set when the application has been told of its changes.
    pub is_announced: bool,
    pub last_activity: Duration,
    pub coordinator: Option<Coordinator>,
    pub job: Option<Box<JobState>>,
    /// Dropped when the locks are released.
    pub watchers: Vec<oneshot::Sender<()>>,
}

#[derive(Default)]
pub(crate) struct TransactionTable {
    pub participants: HashMap<TransactionId, Participant>,
    pub locks: LockTable,
    pub release_logs: ReleaseLogs,
    /// The newest job that has joined.
    pub job: Option<TransactionId>,
    pub epoch: Epoch,
    pub token_count: u64,
}

impl TransactionTable {
    pub fn release_locks(&mut self, id: TransactionId) {
        if let Some(participant) = self.participants.get_mut(&id) {
            self.release_logs.record_release(&participant.locks, self.locks.get_sets(id));
            std::mem::take(&mut participant.locks).iterate().for_each(|(lock, _)| self.locks.release(lock, id));
            self.locks.release_sets(id);
            participant.watchers.clear();
        }
    }

    pub fn remove(&mut self, id: TransactionId) {
        self.release_locks(id);
        self.participants.remove(&id);
    }

    /// The coordinator has promised that the timestamp of `id` exceeds `hold`.
    pub fn raise_hold(&mut self, id: TransactionId, hold: u64) {
        self.participants.entry(id).and_modify(|participant| participant.hold = participant.hold.max(hold));
    }

    /// A call that is queued for its first lock takes its timestamp after the grant, so that will exceed `clock_value`. It would otherwise
    /// hold the watermark for as long as a merge holds the lock.
    pub fn raise_queued_holds(&mut self, clock_value: u64) {
        for (id, participant) in self.participants.iter_mut().filter(|(_, each)| each.phase == Phase::Joined) {
            let is_queued = |(lock, _)| self.locks.get_holders(lock).is_some_and(|(_, holders)| !holders.contains(id));
            if participant.job.is_none()
                && participant.locks.get_count() == 1
                && participant.locks.iterate().all(is_queued)
            {
                participant.hold = participant.hold.max(clock_value);
            }
        }
    }

    pub fn get_phase(&self, id: TransactionId) -> Option<Phase> {
        self.participants.get(&id).map(|participant| participant.phase)
    }

    /// Drops the transaction if nothing of it is in the log.
    pub fn abandon(&mut self, id: TransactionId) {
        if self.get_phase(id) == Some(Phase::Joined) {
            self.remove(id);
        }
    }

    pub fn is_prepared(&self, id: TransactionId) -> bool {
        matches!(self.get_phase(id), Some(Phase::Preparing | Phase::Prepared))
    }

    pub fn add(&mut self, id: TransactionId, token: Option<Token>, phase: Phase, hold: u64, now: Duration) {
        let (locks, watchers) = (LockList::default(), Vec::new());
        self.participants.insert(
            id,
            Participant {
                token,
                phase,
                hold,
                locks,
                is_recalling: false,
                is_announced: false,
                last_activity: now,
                coordinator: None,
                job: None,
                watchers,
            },
        );
    }

    /// `None` unless the transaction is in `phase`.
    pub fn try_lock(&mut self, id: TransactionId, phase: Phase, lock: LockId, mode: LockMode) -> Option<bool> {
        let participant = self.participants.get_mut(&id).filter(|participant| participant.phase == phase)?;
        let acquisition = self.locks.try_acquire(lock, id, mode);
        if acquisition == Acquisition::Acquired {
            participant.locks.push(lock, mode);
        }
        Some(acquisition != Acquisition::Contended)
    }
}
