//! A shard leader's table of shared and exclusive locks, with a first-in, first-out queue per lock.
//!
//! A job can also *publish* a [`LockSet`]. It holds each lock of the set that has no entry in the table, and a request for such a
//! lock first creates its entry. So the table's size and work depend on the local calls, and not on the size of a merge.

use std::collections::hash_map::Entry;
use std::num::NonZeroU64;
use std::slice::SliceIndex;
use std::sync::Arc;

use bytes::Bytes;
use pandofs_runtime::HashMap;
use pandofs_types::{LockId, LockMode};
use smallvec::SmallVec;
use tokio::sync::oneshot;

use super::lock_set::LockSet;
use crate::shard::command::TransactionId;

/// The locks of one transaction, as its intent stores them: 8 bytes each, with the lowest bit set if exclusive.
#[derive(Default)]
pub(crate) struct LockList(SmallVec<[[u8; 8]; 6]>);

impl LockList {
    pub fn push(&mut self, lock: LockId, mode: LockMode) {
        self.0.push((lock.0 | u64::from(mode == LockMode::Exclusive)).to_le_bytes());
    }

    pub fn iterate(&self) -> impl Iterator<Item = (LockId, LockMode)> {
        Self::decode(self.0.as_flattened())
    }

    pub fn get_count(&self) -> usize {
        self.0.len()
    }

    pub fn get_bytes(&self) -> &[u8] {
        self.0.as_flattened()
    }

    pub fn encode(&self, indexes: impl SliceIndex<[[u8; 8]], Output = [[u8; 8]]>) -> Bytes {
        Bytes::copy_from_slice(self.0[indexes].as_flattened())
    }

    pub fn decode(bytes: &[u8]) -> impl Iterator<Item = (LockId, LockMode)> {
        let values = bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes);
        values.map(|value| (LockId(value & !1), if value & 1 == 0 { LockMode::Shared } else { LockMode::Exclusive }))
    }
}

struct Waiter {
    owner: TransactionId,
    mode: LockMode,
    sender: oneshot::Sender<()>,
}

struct Lock {
    mode: LockMode,
    holders: SmallVec<[TransactionId; 1]>,
    waiters: Vec<Waiter>,
    /// See [`crate::PendingValues`].
    pending_value: Option<NonZeroU64>,
}

impl Lock {
    fn new(owner: TransactionId, mode: LockMode) -> Self {
        Self { mode, holders: [owner].into(), waiters: Vec::new(), pending_value: None }
    }

    fn is_compatible(&self, owner: TransactionId, mode: LockMode) -> bool {
        self.mode.max(mode) == LockMode::Shared || self.holders.iter().all(|&holder| holder == owner)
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
    /// Includes an upgrade.
    Acquired,
    AlreadyHeld,
    Contended,
}

struct PublishedSets {
    owner: TransactionId,
    sets: Vec<Arc<LockSet>>,
    /// Those of their locks that have got an entry since the publication.
    entered_locks: Vec<LockId>,
}

impl PublishedSets {
    fn get_mode(&self, id: LockId) -> Option<LockMode> {
        self.sets.iter().filter_map(|set| set.get_mode(id)).max()
    }
}

#[derive(Default)]
pub(crate) struct LockTable {
    locks: HashMap<LockId, Lock>,
    published: Option<PublishedSets>,
}

impl LockTable {
    /// The locks of `set` that have an entry.
    pub fn list_entered_locks(&self, set: &LockSet) -> Vec<(LockId, LockMode)> {
        if set.get_count() < self.locks.len() {
            return set.get_list().iterate().filter(|(id, _)| self.locks.contains_key(id)).collect();
        }
        self.locks.keys().filter_map(|&id| Some((id, set.get_mode(id)?))).collect()
    }

    /// `owner` must hold [`LockId::JOB`], and must hold or await each of [`Self::list_entered_locks`].
    pub fn publish_set(&mut self, owner: TransactionId, set: LockSet) {
        let published =
            self.published.get_or_insert(PublishedSets { owner, sets: Vec::new(), entered_locks: Vec::new() });
        assert_eq!(published.owner, owner, "two jobs publish lock sets");
        published.sets.push(Arc::new(set));
    }

    pub fn get_sets(&self, owner: TransactionId) -> &[Arc<LockSet>] {
        self.published.as_ref().filter(|published| published.owner == owner).map_or(&[], |published| &published.sets)
    }

    pub fn release_sets(&mut self, owner: TransactionId) {
        if let Some(published) = self.published.take_if(|published| published.owner == owner) {
            published.entered_locks.into_iter().for_each(|id| self.release(id, owner));
        }
    }

    /// Creates the entry of a published lock, unless it exists.
    fn enter_published_lock(&mut self, id: LockId) {
        if let Some(published) = &mut self.published
            && let Some(mode) = published.get_mode(id)
            && let Entry::Vacant(entry) = self.locks.entry(id)
        {
            entry.insert(Lock::new(published.owner, mode));
            published.entered_locks.push(id);
        }
    }

    /// A new holder never overtakes a waiter. A sole holder may upgrade.
    pub fn try_acquire(&mut self, id: LockId, owner: TransactionId, mode: LockMode) -> Acquisition {
        self.enter_published_lock(id);
        let lock = match self.locks.entry(id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(Lock::new(owner, mode));
                return Acquisition::Acquired;
            }
        };
        let is_holder = lock.holders.contains(&owner);
        if is_holder && mode <= lock.mode {
            return Acquisition::AlreadyHeld;
        }
        if !lock.is_compatible(owner, mode) || !(is_holder || lock.waiters.is_empty()) {
            return Acquisition::Contended;
        }
        lock.grant(owner, mode);
        Acquisition::Acquired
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
        lock.holders.retain(|holder| *holder != owner);
        lock.pending_value.take_if(|_| lock.holders.is_empty());
        lock.waiters.retain(|waiter| waiter.owner != owner);
        while lock.waiters.first().is_some_and(|waiter| lock.is_compatible(waiter.owner, waiter.mode)) {
            let waiter = lock.waiters.remove(0);
            lock.grant(waiter.owner, waiter.mode);
            let _ = waiter.sender.send(());
        }
        if lock.holders.is_empty() {
            entry.remove();
        }
    }

    pub fn get_holders(&self, id: LockId) -> Option<(LockMode, &[TransactionId])> {
        self.locks.get(&id).map(|lock| (lock.mode, lock.holders.as_slice())).or_else(|| {
            let published = self.published.as_ref()?;
            Some((published.get_mode(id)?, std::slice::from_ref(&published.owner)))
        })
    }

    pub fn get_pending_value(&self, id: LockId) -> Option<NonZeroU64> {
        self.locks
            .get(&id)
            .and_then(|lock| lock.pending_value)
            .or_else(|| self.published.as_ref()?.sets.iter().rev().find_map(|set| set.get_pending_value(id)))
    }

    pub fn set_pending_value(&mut self, id: LockId, owner: TransactionId, value: Option<NonZeroU64>) {
        self.enter_published_lock(id);
        if let Some(lock) =
            self.locks.get_mut(&id).filter(|lock| lock.mode == LockMode::Exclusive && lock.holders[0] == owner)
        {
            lock.pending_value = value;
        }
    }

    pub fn is_held_or_awaited_by(&self, id: LockId, owner: TransactionId) -> bool {
        self.get_holders(id).is_some_and(|(_, holders)| holders.contains(&owner))
            || self.locks.get(&id).is_some_and(|lock| lock.waiters.iter().any(|waiter| waiter.owner == owner))
    }
}

#[cfg(test)]
mod tests {
    use super::Acquisition::{Acquired, AlreadyHeld, Contended};
    use super::LockMode::{Exclusive, Shared};
    use super::*;

    const LOCK: LockId = LockId::new(1, 0, 0);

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
    fn published_set_excludes_others_until_it_is_released() {
        let ([job, call], mut table) = (create_owners(), LockTable::default());
        let [shared, untouched, free] = [1, 2, 3].map(|object| LockId::new(1, object, 0));
        table.publish_set(job, LockSet::from_iter([(LOCK, Exclusive), (LOCK, Shared), (shared, Shared)]));
        table.publish_set(job, LockSet::from_iter([(LOCK, Shared), (untouched, Exclusive)]));
        assert_eq!(table.get_holders(untouched), Some((Exclusive, [job].as_slice())));
        assert_eq!(
            [LOCK, shared, free].map(|lock| table.try_acquire(lock, call, Shared)),
            [Contended, Acquired, Acquired]
        );
        let mut grant = table.enqueue(LOCK, call, Shared);
        table.release_sets(call);
        assert!(grant.try_recv().is_err());
        table.release_sets(job);
        assert!(grant.try_recv().is_ok());
        assert_eq!(table.get_holders(shared), Some((Shared, [call].as_slice())));
        assert_eq!(table.get_holders(untouched), None);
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
