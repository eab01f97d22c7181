//! Keeps consecutive jobs from starving a call.
//!
//! A call waits for a job only while it holds no lock, and then for one lock. It needs round trips for the others, and the next job can
//! take them meanwhile. So a call that two jobs have restarted takes [`LockId::PRIORITY`] on the topology shard, and the next job starts
//! only after that call has all its locks. No job takes that lock, so the call can keep it while it waits for the running one.

use std::time::Duration;

use pandofs_runtime::{count, probe};
use pandofs_transport::ShardId;

use super::TransactionManager;
use crate::shard::command::TransactionId;
use crate::shard::leader::Leader;
use crate::transaction::body::{Access, Query};
use crate::transaction::participant::{LockWait, ParticipantRequest};
use crate::transaction::table::TransactionTable;
use crate::{LockId, LockMode};

/// The longest delay of one job. A call that other calls keep waiting for longer retains its priority over the next job.
const MAX_JOB_DELAY: Duration = Duration::from_millis(250);
/// One job restarts a call again whenever its wait for the lock times out. After a job that long, the call has no time for another.
const MAX_RESTARTS_BY_ONE_JOB: u32 = 2;

/// The state of one call across its attempts. Dropping it releases its lock.
pub(super) struct Priority<'a> {
    manager: &'a TransactionManager,
    first_job: Option<TransactionId>,
    /// The restarts that jobs have caused.
    restart_count: u32,
    /// The transaction that holds [`LockId::PRIORITY`]. It outlasts the attempts, and never commits.
    holder: Option<TransactionId>,
}

impl<'a> Priority<'a> {
    pub fn new(manager: &'a TransactionManager) -> Self {
        Self { manager, first_job: None, restart_count: 0, holder: None }
    }

    /// Call before each attempt that follows a restart, with the job that has caused it, if any. It also renews the lock.
    pub async fn record_restart(&mut self, coordinator: ShardId, job: Option<TransactionId>) {
        self.first_job = self.first_job.or(job);
        self.restart_count += u32::from(job.is_some());
        let is_starving = job.is_some() && (job != self.first_job || self.restart_count > MAX_RESTARTS_BY_ONE_JOB);
        if self.holder.is_none() && !is_starving {
            return;
        }
        probe!("store.call_prioritized");
        count!("calls.prioritized", self.holder.is_none());
        let request = ParticipantRequest::Acquire {
            id: *self.holder.get_or_insert_with(|| self.manager.generate_id()),
            token: None,
            coordinator: self.manager.find_coordinator(coordinator),
            accesses: vec![Access { lock: LockId::PRIORITY, mode: LockMode::Shared, query: Query::Lock }],
            wait: LockWait { timeout: Duration::ZERO, may_wait_for_job: false },
        };
        // No job starts while the topology shard has no leader.
        let _ = self.manager.call_participant(ShardId::TOPOLOGY, request).await;
    }

    pub fn release(&mut self) {
        if let Some(id) = self.holder.take() {
            self.manager.notify_participant(ShardId::TOPOLOGY, ParticipantRequest::Release { id });
        }
    }
}

impl Drop for Priority<'_> {
    fn drop(&mut self) {
        self.release();
    }
}

impl TransactionTable {
    /// The job that holds or awaits `lock`.
    pub(super) fn find_blocking_job(&self, lock: LockId) -> Option<TransactionId> {
        self.job.filter(|&job| self.locks.is_held_or_awaited_by(lock, job))
    }
}

impl Leader {
    pub(crate) fn has_priority_calls(&self) -> bool {
        self.transactions.borrow().locks.get_holders(LockId::PRIORITY).is_some()
    }

    /// The topology leader calls this between two jobs. It does not wait for calls that get their priority meanwhile.
    pub(crate) async fn wait_for_priority_calls(&self) {
        if !self.has_priority_calls() {
            return;
        }
        let holders = self.transactions.borrow().locks.get_holders(LockId::PRIORITY).map(|(_, ids)| ids.to_vec());
        let start = self.runtime.get_monotonic_time();
        let _ =
            self.runtime.run_with_timeout(MAX_JOB_DELAY, self.wait_for_transactions(holders.unwrap_or_default())).await;
        count!("merges.priority_wait_us", time: self.runtime.get_monotonic_time() - start);
    }
}
