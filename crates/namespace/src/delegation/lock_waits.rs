//! Serves [`LockWait`], and recalls the locks that the holder of a delegation has granted itself.

use std::time::Duration;

use pandofs_protocol::{Call, FileLock, HolderId, Inode, LockHolder, LockOutcome, LockWait, Reply};
use pandofs_store::StoreError;
use pandofs_transport::ShardId;

use super::leader::FileLeader;
use super::machine::{Decision, Event, Signal, Wait};
use crate::file_locks::FileLocks;
use crate::revival::Handle;
use crate::service::NamespaceService;

impl NamespaceService {
    /// Returns `None` if it is the waiter's turn. That grants no lock, so it needs no linearizable read.
    pub async fn serve_lock_wait(
        &self,
        shard: ShardId,
        holder: HolderId,
        wait: LockWait,
    ) -> Result<Option<FileLock>, StoreError> {
        let leader = self.state.file_leaders.get_leader(shard)?;
        let (deadline, handle) =
            (leader.get_time() + leader.timeouts.queue_poll, Handle::from_reference(self.store.site, wait.file));
        self.store.reads.read(shard, |_| Ok(())).await?;
        let (mut queued_inode, mut is_recalled) = (None, false);
        loop {
            let (rows, now) = (self.read_applied_locks(&leader, handle, wait.holder)?, leader.get_time());
            let inode = rows[0].inode;
            // The call can be a late duplicate, which must reserve nothing.
            if queued_inode.replace(inode) != Some(inode) && !leader.get_machine().is_cancelled(holder, wait.ticket) {
                let lifetime = leader.timeouts.get_waiter_lifetime();
                leader.lock_queues.borrow_mut().enqueue_waiter(inode, holder, wait, now, lifetime);
            }
            if !std::mem::replace(&mut is_recalled, true) {
                match self.recall_locks(&leader, inode, Some(holder), true, deadline).await? {
                    true => continue,
                    false => return Ok(Some(FileLock::DELEGATION)),
                }
            }
            let conflict = self.find_stored_conflict(shard, &rows, &wait).or_else(|| {
                let (queues, is_blocked) =
                    (leader.lock_queues.borrow(), |other: &_| self.find_stored_conflict(shard, &rows, other).is_some());
                let turns = queues.list_turns(inode, now, is_blocked);
                let earlier = turns.take_while(|&(other, its_wait)| (other, its_wait.ticket) != (holder, wait.ticket));
                earlier.map(|(_, other)| other.lock).find(|lock| lock.excludes(&wait.lock))
            });
            if conflict.is_none() || now >= deadline {
                return Ok(conflict);
            }
            leader.wait_for_signal(Wait { signal: Signal::Locks(inode), deadline }, deadline).await?;
        }
    }

    fn read_applied_locks(
        &self,
        leader: &FileLeader,
        handle: Handle,
        holder: Option<LockHolder>,
    ) -> Result<Vec<FileLocks>, StoreError> {
        leader.check_active()?;
        let table = self.state.find_table(leader.shard).ok_or(StoreError::NotLeader { leader_index: None })?;
        let Ok(rows) = FileLocks::load_for_handle(handle, holder, &mut &table);
        Ok(rows)
    }

    fn find_stored_conflict(&self, shard: ShardId, rows: &[FileLocks], wait: &LockWait) -> Option<FileLock> {
        rows.iter().find_map(|row| row.find_conflict(wait.holder, &[wait.lock], self.create_expiry_check(shard)))
    }

    /// Returns whether the stored locks of `inode` include those of all other holders by `deadline`.
    async fn recall_locks(
        &self,
        leader: &FileLeader,
        inode: Inode,
        holder: Option<HolderId>,
        is_waiter: bool,
        deadline: Duration,
    ) -> Result<bool, StoreError> {
        loop {
            match leader.handle_event(Event::NeedLocks { inode, holder, is_waiter }) {
                Decision::ChangeRows(changes) => self.change_rows(leader, changes).await?,
                Decision::Wait(wait) if leader.get_time() < deadline => leader.wait_for_signal(wait, deadline).await?,
                decision => return Ok(decision == Decision::Proceed),
            }
        }
    }

    /// If `call` tests or sets locks, gives a holder that grants them itself the time to store them.
    pub async fn prepare_lock_call(
        &self,
        shard: ShardId,
        holder: Option<HolderId>,
        call: &Call,
    ) -> Result<(), StoreError> {
        let (inode, opened_at, base, lock_holder) = match *call {
            Call::SetLocks(ref request) => (request.inode, request.opened_at, request.base, Some(request.holder)),
            Call::TestLock { inode, opened_at, base, holder, .. } => (inode, opened_at, base, holder),
            _ => return Ok(()),
        };
        let Ok(leader) = self.state.file_leaders.get_leader(shard) else { return Ok(()) };
        let (handle, deadline) =
            (Handle { site: self.store.site, inode, opened_at, base }, leader.get_time() + leader.timeouts.queue_poll);
        for row in self.read_applied_locks(&leader, handle, lock_holder)? {
            Box::pin(self.recall_locks(&leader, row.inode, holder, false, deadline)).await?;
        }
        Ok(())
    }

    /// The lock of another holder's waiter whose turn it is, and that excludes one of `requested`.
    pub fn find_reserved_lock(
        &self,
        shard: ShardId,
        holder: Option<HolderId>,
        rows: &[FileLocks],
        requested: &[FileLock],
    ) -> Option<FileLock> {
        let leader = self.state.file_leaders.get_leader(shard).ok()?;
        let (queues, is_blocked) =
            (leader.lock_queues.borrow(), |wait: &_| self.find_stored_conflict(shard, rows, wait).is_some());
        let turns = queues.list_turns(rows.first()?.inode, leader.get_time(), is_blocked);
        let mut reserved = turns.filter(|&(other, _)| Some(other) != holder).map(|(_, wait)| wait.lock);
        reserved.find(|lock| requested.iter().any(|other| other.excludes(lock)))
    }

    /// Removes the waiters that have got their locks by `call`.
    pub fn end_lock_waits(&self, shard: ShardId, holder: Option<HolderId>, call: &Call, reply: &Reply) {
        let (Call::SetLocks(request), &Reply::Locks(LockOutcome::Granted { inode, .. }), Some(holder)) =
            (call, reply, holder)
        else {
            return;
        };
        let Ok(leader) = self.state.file_leaders.get_leader(shard) else { return };
        let is_granted = |wait: &LockWait| request.locks.iter().any(|lock| lock.includes(&wait.lock));
        let tickets = leader.lock_queues.borrow_mut().remove_waiters(inode, holder, is_granted);
        for ticket in tickets {
            leader.handle_event(Event::Cancel { inode, holder, ticket });
        }
    }
}
