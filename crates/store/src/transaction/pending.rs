//! Pending values: the exclusive holder of a lock can state what it will write, so that a transaction that is correct
//! with either value need not wait for it. The values are not logged.

use std::num::NonZeroU64;

use crate::shard::command::TransactionId;
use crate::transaction::table::{Phase, TransactionTable};
use crate::{LockId, LockMode};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the lock is held exclusively by a transaction that an earlier leader has prepared")]
pub struct PendingValueUnknown;

impl TransactionTable {
    /// See [`crate::JobStep::list_pending_values`].
    pub(crate) fn list_pending_values(&self, observer: TransactionId) -> Vec<(LockId, Option<NonZeroU64>)> {
        let mut values = Vec::new();
        for (_, participant) in self.participants.iter().filter(|&(&id, _)| id != observer) {
            for (lock, _) in participant.locks.iterate().filter(|&(_, mode)| mode == LockMode::Exclusive) {
                let value = self.locks.get_pending_value(lock);
                values.extend((value.is_some() || participant.token.is_none()).then_some((lock, value)));
            }
        }
        values
    }
}

/// One transaction's access to the pending values of a shard.
pub struct PendingValues<'a> {
    pub(crate) transactions: &'a mut TransactionTable,
    pub(crate) id: TransactionId,
}

impl PendingValues<'_> {
    pub fn get_value(&self, lock: LockId) -> Result<Option<NonZeroU64>, PendingValueUnknown> {
        let TransactionTable { locks, participants, .. } = &*self.transactions;
        let Some((LockMode::Exclusive, [holder])) = locks.get_holders(lock) else { return Ok(None) };
        participants[holder].token.map(|_| locks.get_pending_value(lock)).ok_or(PendingValueUnknown)
    }

    pub fn is_locked(&self, lock: LockId) -> bool {
        self.transactions.locks.get_holders(lock).is_some()
    }

    pub fn is_held_by_job(&self, lock: LockId) -> bool {
        let get_holders = |lock| self.transactions.locks.get_holders(lock).map_or(&[][..], |(_, holders)| holders);
        get_holders(LockId::JOB).first().is_some_and(|job| get_holders(lock).contains(job))
    }

    /// Gives the running job `lock` in shared mode, unless it has it. False if that is contended, or if the job has proposed its `Prepare`.
    pub fn try_lock_for_job(&mut self, lock: LockId) -> bool {
        let Some((_, &[job])) = self.transactions.locks.get_holders(LockId::JOB) else { return false };
        self.is_held_by_job(lock)
            || self.transactions.try_lock(job, Phase::Joined, lock, LockMode::Shared) == Some(true)
    }

    /// The value remains until `lock` is released. Has no effect unless the transaction holds `lock` exclusively.
    pub fn set_value(&mut self, lock: LockId, value: Option<NonZeroU64>) {
        self.transactions.locks.set_pending_value(lock, self.id, value);
    }
}
