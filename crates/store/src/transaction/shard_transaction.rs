//! A transaction that a shard's leader runs on its own rows, for background work. It publishes nothing, and never waits
//! for a lock, so it cannot deadlock with a job or a call.

use std::rc::Rc;

use pandofs_storage::Table;
use pandofs_transport::ShardId;

use super::TransactionManager;
use crate::shard::command::{Effects, TransactionId};
use crate::shard::leader::Leader;
use crate::transaction::table::{Phase, Token};
use crate::{LockId, LockMode, StoreError, WriteBatch};

/// Dropping it releases its locks, unless its commit is proposed.
pub struct ShardTransaction<'a> {
    manager: &'a TransactionManager,
    leader: Rc<Leader>,
    id: TransactionId,
    token: Token,
}

impl TransactionManager {
    /// This node must lead `shard`.
    pub async fn begin_shard_transaction(&self, shard: ShardId) -> Result<ShardTransaction<'_>, StoreError> {
        self.shards.consensus.wait_for_capacity().await;
        let (leader, id) = (self.shards.get_leader(shard)?, self.generate_id());
        Ok(ShardTransaction { manager: self, token: leader.join(id, None)?, leader, id })
    }
}

impl ShardTransaction<'_> {
    /// Takes `lock` exclusively, unless it is contended.
    pub fn try_lock(&self, lock: LockId) -> Result<bool, StoreError> {
        self.leader.try_lock(self.id, lock, LockMode::Exclusive)
    }

    /// Like [`Self::try_lock`], in shared mode.
    pub fn try_lock_shared(&self, lock: LockId) -> Result<bool, StoreError> {
        self.leader.try_lock(self.id, lock, LockMode::Shared)
    }

    /// The committed rows. Never write to it.
    pub fn get_table(&self) -> &Table {
        &self.leader.table
    }

    /// Like [`Self::commit`], for rows that it has not locked and that a job can write too. It first waits for a job that can have its
    /// timestamp, whose writes would otherwise be applied after this later commit. The transaction must hold no lock.
    pub async fn commit_after_job(self, writes: WriteBatch) -> Result<(), StoreError> {
        while let Some(job) = self.find_committing_job() {
            self.leader.wait_for_transactions(vec![job]).await?;
        }
        self.commit(writes).await
    }

    fn find_committing_job(&self) -> Option<TransactionId> {
        let transactions = self.leader.transactions.borrow();
        let &job = transactions.locks.get_holders(LockId::JOB)?.1.first()?;
        let participant = &transactions.participants[&job];
        (participant.phase != Phase::Joined || participant.is_recalling).then_some(job)
    }

    /// Fails without an effect if the locks have expired.
    pub async fn commit(self, writes: WriteBatch) -> Result<(), StoreError> {
        let branch = (self.leader.shard, self.token, Effects { writes, ..Effects::default() });
        self.manager.commit_branches(self.id, self.leader.clock.generate_timestamp(), vec![branch]).await
    }
}

impl Drop for ShardTransaction<'_> {
    fn drop(&mut self) {
        self.leader.transactions.borrow_mut().abandon(self.id);
    }
}
