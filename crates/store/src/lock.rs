//! A shard leader's table of shared and exclusive locks, with a first-in, first-out queue per lock.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use pandofs_runtime::HashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::command::TransactionId;

/// Names a lock within one shard. The application decides which rows a lock protects. Values whose top byte is `0xF0`
/// or more are reserved for the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LockId(pub u128);

impl LockId {
    /// Held by a job on each of its shards, so that it starts only after the previous job was resolved there.
    pub(crate) const JOB: Self = Self(0xF0 << 120);
    pub(crate) const ATTACHMENT_EPOCH: Self = Self(0xFD << 120);

    pub(crate) fn for_session(client: u64, slot: u32) -> Self {
        Self(0xF1 << 120 | u128::from(slot) << 64 | u128::from(client))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LockMode {
    Shared,
    Exclusive,
}

struct Waiter {
    owner: TransactionId,
    mode: LockMode,
    sender: oneshot::Sender<()>,
}

struct Lock {
    mode: LockMode,
    holders: Vec<TransactionId>,
    waiters: VecDeque<Waiter>,
}

impl Lock {
    fn is_compatible(&self, owner: TransactionId, mode: LockMode) -> bool {
        self.holders.iter().all(|&holder| holder == owner) || self.mode.max(mode) == LockMode::Shared
    }

    fn grant(&mut self, owner: TransactionId, mode: LockMode) {
        self.mode = if self.holders.is_empty() { mode } else { self.mode.max(mode) };
        if !self.holders.contains(&owner) {
            self.holders.push(owner);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Acquisition {
    Acquired,
    AlreadyHeld,
    Contended,
}

#[derive(Default)]
pub(crate) struct LockTable {
    locks: HashMap<LockId, Lock>,
}

impl LockTable {
    /// A new holder never overtakes a waiter. A sole holder may upgrade.
    pub fn try_acquire(&mut self, id: LockId, owner: TransactionId, mode: LockMode) -> Acquisition {
        let lock = self.locks.entry(id).or_insert_with(|| Lock { mode, holders: Vec::new(), waiters: VecDeque::new() });
        let is_holder = lock.holders.contains(&owner);
        if !lock.is_compatible(owner, mode) || !(is_holder || lock.waiters.is_empty()) {
            return Acquisition::Contended;
        }
        lock.grant(owner, mode);
        if is_holder { Acquisition::AlreadyHeld } else { Acquisition::Acquired }
    }

    /// Queues `owner` for a contended lock. An upgrade goes first, because the other waiters wait for its holder.
    pub fn enqueue(&mut self, id: LockId, owner: TransactionId, mode: LockMode) -> oneshot::Receiver<()> {
        let lock = self.locks.get_mut(&id).expect("a contended lock exists");
        let (sender, receiver) = oneshot::channel();
        let index = if lock.holders.contains(&owner) { 0 } else { lock.waiters.len() };
        lock.waiters.insert(index, Waiter { owner, mode, sender });
        receiver
    }

    /// Removes `owner` as a holder and as a waiter.
    pub fn release(&mut self, id: LockId, owner: TransactionId) {
        let Entry::Occupied(mut entry) = self.locks.entry(id) else { return };
        let lock = entry.get_mut();
        lock.holders.retain(|&holder| holder != owner);
        lock.waiters.retain(|waiter| waiter.owner != owner);
        while lock.waiters.front().is_some_and(|waiter| lock.is_compatible(waiter.owner, waiter.mode)) {
            let waiter = lock.waiters.pop_front().expect("the queue has a first waiter");
            lock.grant(waiter.owner, waiter.mode);
            let _ = waiter.sender.send(());
        }
        if lock.holders.is_empty() {
            entry.remove();
        }
    }

    pub fn get_holders(&self, id: LockId) -> Option<(LockMode, &[TransactionId])> {
        self.locks.get(&id).map(|lock| (lock.mode, lock.holders.as_slice()))
    }

    pub fn is_held_or_awaited_by(&self, id: LockId, owner: TransactionId) -> bool {
        self.locks.get(&id).is_some_and(|lock| {
            lock.holders.contains(&owner) || lock.waiters.iter().any(|waiter| waiter.owner == owner)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::Acquisition::{Acquired, AlreadyHeld, Contended};
    use super::LockMode::{Exclusive, Shared};
    use super::*;

    const LOCK: LockId = LockId(1);

    fn create_owners<const N: usize>() -> [TransactionId; N] {
        std::array::from_fn(|index| TransactionId { process: 0, sequence: index as u64 })
    }

    #[test]
    fn exclusive_waiter_blocks_later_shared_requests() {
        let ([first, writer, late], mut table) = (create_owners(), LockTable::default());
        assert_eq!(table.try_acquire(LOCK, first, Shared), Acquired);
        assert_eq!(table.try_acquire(LOCK, writer, Exclusive), Contended);
        let mut grant = table.enqueue(LOCK, writer, Exclusive);
        assert_eq!(table.try_acquire(LOCK, late, Shared), Contended);
        assert_eq!(table.try_acquire(LOCK, first, Shared), AlreadyHeld);
        table.release(LOCK, first);
        assert!(grant.try_recv().is_ok());
        table.release(LOCK, writer);
        assert!(table.get_holders(LOCK).is_none());
    }

    #[test]
    fn upgrade_precedes_earlier_waiters() {
        let ([upgrader, other, writer], mut table) = (create_owners(), LockTable::default());
        table.try_acquire(LOCK, upgrader, Shared);
        table.try_acquire(LOCK, other, Shared);
        let mut writer_grant = table.enqueue(LOCK, writer, Exclusive);
        let mut upgrade = table.enqueue(LOCK, upgrader, Exclusive);
        table.release(LOCK, other);
        assert!(upgrade.try_recv().is_ok());
        assert!(writer_grant.try_recv().is_err());
        assert_eq!(table.get_holders(LOCK), Some((Exclusive, [upgrader].as_slice())));
    }

    #[test]
    fn cancelled_waiter_unblocks_the_queue() {
        let ([first, writer, late], mut table) = (create_owners(), LockTable::default());
        table.try_acquire(LOCK, first, Shared);
        let _writer_grant = table.enqueue(LOCK, writer, Exclusive);
        let mut late_grant = table.enqueue(LOCK, late, Shared);
        table.release(LOCK, writer);
        assert!(late_grant.try_recv().is_ok());
    }
}
