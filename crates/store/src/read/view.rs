//! Linearizable reads of one shard, without locks.
//!
//! A transaction that spans shards is acknowledged, and can be visible on another shard, as soon as it is prepared on
//! all of them. So a read waits for the prepared transactions that hold the locks of its rows.

use std::time::Duration;

use bytes::Bytes;
use pandofs_storage::{KeyRange, ScanLimit};
use pandofs_transport::ShardId;

use super::Reads;
use crate::shard::command::TransactionId;
use crate::shard::leader::Leader;
use crate::transaction::body::scan_prefix;
use crate::{GrantPolicy, Interrupt, LeaseKey, LockId, LockMode, Row, SessionId, StoreError};

/// A read gives up on a prepared transaction after this time, by which its caller has gone.
const PREPARED_TIMEOUT: Duration = Duration::from_secs(15);

pub struct ReadView<'a> {
    leader: &'a Leader,
    blockers: Vec<TransactionId>,
    awaited_deltas: Vec<LockId>,
    /// `Some` without a confirmation of the leadership: whether a row is being changed. A later leader can have committed
    /// that change already.
    needs_confirmation: Option<bool>,
}

impl<'a> ReadView<'a> {
    fn new(leader: &'a Leader, needs_confirmation: Option<bool>) -> Self {
        Self { leader, blockers: Vec::new(), awaited_deltas: Vec::new(), needs_confirmation }
    }

    /// Interrupts while a prepared transaction holds `lock` exclusively.
    pub fn check_lock(&mut self, lock: LockId) -> Result<(), Interrupt> {
        self.check_holders(lock, LockMode::Exclusive)
    }

    /// Like [`Self::check_lock`], but also for a transaction that is [announced](crate::Application::announce_change) or
    /// proposed. So each change that the read misses is announced after it.
    pub fn wait_for_changes(&mut self, lock: LockId) -> Result<(), Interrupt> {
        let holders = self.leader.list_changing_holders(lock);
        self.blockers.extend(&holders);
        if holders.is_empty() { Ok(()) } else { Err(Interrupt(())) }
    }

    /// Makes later reads include the deltas that were acknowledged under a shared `lock` before this read began.
    pub fn wait_for_deltas(&mut self, lock: LockId) -> Result<(), Interrupt> {
        if self.awaited_deltas.contains(&lock) {
            return Ok(());
        }
        self.awaited_deltas.push(lock);
        self.check_holders(lock, LockMode::Shared)
    }

    /// Reads `key`, which `lock` protects.
    pub fn get(&mut self, lock: LockId, key: &[u8]) -> Result<Option<Bytes>, Interrupt> {
        self.check_lock(lock)?;
        Ok(self.leader.table.get(key))
    }

    /// All rows whose key starts with `prefix`, which `lock` protects. Use a snapshot for many rows.
    pub fn scan(&mut self, lock: LockId, prefix: &[u8]) -> Result<Vec<Row>, Interrupt> {
        self.check_lock(lock)?;
        Ok(scan_prefix(&self.leader.table, prefix))
    }

    /// The first `row_count` rows of `range`.
    pub fn scan_range(&mut self, lock: LockId, range: &KeyRange, row_count: usize) -> Result<Vec<Row>, Interrupt> {
        self.check_lock(lock)?;
        Ok(self.leader.table.scan(range, ScanLimit::with_row_count(row_count)))
    }

    /// If this succeeds, the rows of `key` can be read without an interrupt, and change only after `key` is recalled.
    pub fn grant_lease(&mut self, session: SessionId, key: LeaseKey, policy: GrantPolicy) -> bool {
        self.leader.grant_lease(session, key, policy)
    }

    fn check_holders(&mut self, lock: LockId, least_mode: LockMode) -> Result<(), Interrupt> {
        if let Some(needs_confirmation) = &mut self.needs_confirmation {
            *needs_confirmation |= self.leader.is_changing(LeaseKey { lock, least_mode });
            return if *needs_confirmation { Err(Interrupt(())) } else { Ok(()) };
        }
        let holders = self.leader.list_prepared_holders(lock, least_mode);
        self.blockers.extend(&holders);
        if holders.is_empty() { Ok(()) } else { Err(Interrupt(())) }
    }
}

impl Reads {
    /// Waits until `shard`, which this node must lead, has applied every transaction that was acknowledged before.
    pub async fn wait_for_acknowledged(&self, shard: ShardId) -> Result<(), StoreError> {
        let leader = self.shards.get_leader(shard)?;
        leader.confirm_leadership().await?;
        wait_for_prepared(&leader, leader.list_prepared()).await
    }

    /// Waits for the prepared transactions that hold `lock` exclusively on `shard`. It does not confirm the leadership, so
    /// call it after a read that has.
    pub async fn wait_for_prepared_holders(&self, shard: ShardId, lock: LockId) -> Result<(), StoreError> {
        let leader = self.shards.get_leader(shard)?;
        let holders = leader.list_prepared_holders(lock, LockMode::Exclusive);
        if holders.is_empty() { Ok(()) } else { wait_for_prepared(&leader, holders).await }
    }

    /// Whether [`ReadView::wait_for_changes`] would wait. It does not confirm the leadership of `shard`.
    pub fn has_pending_change(&self, shard: ShardId, lock: LockId) -> Result<bool, StoreError> {
        Ok(!self.shards.get_leader(shard)?.list_changing_holders(lock).is_empty())
    }

    /// Succeeds only if no other node has led `shard` between the start of this term and the call.
    pub async fn confirm_leadership(&self, shard: ShardId) -> Result<(), StoreError> {
        self.shards.get_leader(shard)?.confirm_leadership().await
    }

    /// Runs `body` once and at once. That is linearizable if the client has asked for it within a lease of `session`.
    /// Returns `None` if this leader does not know `session`, or if `body` has read a row that is being changed.
    pub fn read_under_lease<T>(
        &self,
        shard: ShardId,
        session: SessionId,
        body: impl FnOnce(&mut ReadView) -> Result<T, Interrupt>,
    ) -> Option<T> {
        let leader = self.shards.get_leader(shard).ok().filter(|leader| leader.has_session(session))?;
        let mut view = ReadView::new(&leader, Some(false));
        body(&mut view).ok().filter(|_| view.needs_confirmation == Some(false))
    }

    /// Runs `body` on the current state of `shard`, which this node must lead, until a run is not interrupted.
    pub async fn read<T>(
        &self,
        shard: ShardId,
        mut body: impl FnMut(&mut ReadView) -> Result<T, Interrupt>,
    ) -> Result<T, StoreError> {
        let leader = self.shards.get_leader(shard)?;
        leader.confirm_leadership().await?;
        let mut view = ReadView::new(&leader, None);
        loop {
            match body(&mut view) {
                Ok(value) if view.blockers.is_empty() => return Ok(value),
                _ => wait_for_prepared(&leader, std::mem::take(&mut view.blockers)).await?,
            }
        }
    }
}

async fn wait_for_prepared(leader: &Leader, ids: Vec<TransactionId>) -> Result<(), StoreError> {
    let completion = leader.runtime.run_with_timeout(PREPARED_TIMEOUT, leader.wait_for_transactions(ids));
    Box::pin(completion).await.unwrap_or(Err(StoreError::Aborted))
}
