//! A shard leader's side of locking and of two-phase commit.

use std::time::Duration;

use futures_util::future::{OptionFuture, join};
use pandofs_runtime::probe;
use pandofs_transport::{Service, ShardId};
use serde::{Deserialize, Serialize};

use super::TransactionManager;
use crate::shard::command::{Command, Effects, Intent, Proposal, TransactionId};
use crate::shard::leader::Leader;
use crate::transaction::body::{Access, QueryResult};
use crate::transaction::orphans::Coordinator;
use crate::transaction::table::{Phase, Token};
use crate::{Application, PendingValues, Shards, StoreError};

/// How long a participant's answer may take, beyond any wait for a lock.
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LockWait {
    pub timeout: Duration,
    /// Set only for a transaction that holds no lock.
    pub may_wait_for_job: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ParticipantRequest {
    Acquire {
        id: TransactionId,
        token: Option<Token>,
        coordinator: Option<Coordinator>,
        accesses: Vec<Access>,
        wait: LockWait,
    },
    Release {
        id: TransactionId,
    },
    /// Commits at once if this is the only shard of the proposal.
    Prepare {
        proposal: Proposal,
        token: Token,
        effects: Effects,
    },
    /// Makes the answer final: a transaction that is not prepared by now never will be.
    GetOutcome {
        id: TransactionId,
        timestamp: u64,
    },
    Resolve {
        id: TransactionId,
        is_committed: bool,
    },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum ParticipantReply {
    Acquired {
        token: Token,
        results: Vec<QueryResult>,
    },
    /// The access with this index could not be locked, and the transaction was released.
    Contended(usize),
    Prepared,
    Committed,
    /// The transaction holds nothing on this shard.
    Absent,
    /// The transaction has ended on all its shards, and this one has deleted any record of its outcome.
    Trimmed,
    /// Like `Contended`, with the job that holds or awaits the lock. From protocol version 5 on.
    BlockedByJob(usize, TransactionId),
}

impl TransactionManager {
    pub(crate) async fn call_participant(
        &self,
        shard: ShardId,
        request: ParticipantRequest,
    ) -> Result<ParticipantReply, StoreError> {
        if let Ok(leader) = self.shards.get_leader(shard) {
            return self.serve_participant(&leader, request).await;
        }
        let wait = if let ParticipantRequest::Acquire { wait, .. } = &request { wait.timeout } else { Duration::ZERO };
        // Boxed, because every transaction's future would otherwise have room for it.
        let call = self.shards.router.call_leader(
            self.shards.site,
            shard,
            Service::Transaction,
            &request,
            CALL_TIMEOUT + wait,
        );
        Ok(Box::pin(call).await?)
    }

    /// Sends a `Release` or `Resolve` to the node that has last answered for `shard`. If it is lost, the participant's own timeouts take over.
    pub(crate) fn notify_participant(&self, shard: ShardId, request: ParticipantRequest) {
        match (self.shards.get_leader(shard), request) {
            (Ok(leader), ParticipantRequest::Release { id }) => leader.transactions.borrow_mut().abandon(id),
            (Ok(leader), ParticipantRequest::Resolve { id, is_committed }) => self.resolve(&leader, id, is_committed),
            (_, request) => self.shards.router.notify_leader(self.shards.site, shard, Service::Transaction, &request),
        }
    }

    pub(crate) async fn serve_participant(
        &self,
        leader: &Leader,
        request: ParticipantRequest,
    ) -> Result<ParticipantReply, StoreError> {
        let result = match request {
            ParticipantRequest::Acquire { id, token, coordinator, accesses, wait } => {
                acquire(leader, &self.shards, id, token, coordinator, accesses, wait).await
            }
            ParticipantRequest::Prepare { proposal, token, effects } => {
                prepare(leader, self.shards.get_application(), proposal, token, effects).await
            }
            ParticipantRequest::GetOutcome { id, timestamp } => self.get_outcome(leader, id, timestamp).await,
            ParticipantRequest::Release { id } => {
                leader.transactions.borrow_mut().abandon(id);
                Ok(ParticipantReply::Absent)
            }
            ParticipantRequest::Resolve { id, is_committed } => {
                self.resolve(leader, id, is_committed);
                Ok(ParticipantReply::Absent)
            }
        };
        if result == Err(StoreError::Aborted) { Ok(ParticipantReply::Absent) } else { result }
    }

    async fn get_outcome(
        &self,
        leader: &Leader,
        id: TransactionId,
        timestamp: u64,
    ) -> Result<ParticipantReply, StoreError> {
        leader.transactions.borrow_mut().abandon(id);
        leader.confirm_leadership().await?;
        if leader.transactions.borrow().get_phase(id) == Some(Phase::Preparing) {
            // Any entry behind the `Prepare` tells when that is applied.
            leader.propose(Command::RaiseCeiling(0)).await?;
            leader.check_active()?;
        }
        Ok(self.shards.get_replica(leader.shard).borrow().get_outcome(id, timestamp))
    }

    fn resolve(&self, leader: &Leader, id: TransactionId, is_committed: bool) {
        let mut transactions = leader.transactions.borrow_mut();
        if transactions.get_phase(id) != Some(Phase::Prepared) {
            return transactions.abandon(id);
        }
        if leader.rollback_check.take_unordered_prepare() {
            let (id, timestamp) = (self.generate_id(), leader.clock.generate_timestamp());
            drop(leader.propose_lazily(Command::Commit { id, timestamp, effects: Effects::default() }));
        }
        leader.record_outcome(id, is_committed);
        if is_committed {
            let mut replica = self.shards.get_replica(leader.shard).borrow_mut();
            replica.commit_intent(self.shards.get_application(), id, &mut |id, timestamp, writes| {
                leader.snapshots.borrow_mut().record_commit(id, timestamp, writes);
            });
        }
        transactions.release_locks(id);
        transactions.participants.get_mut(&id).expect("the transaction is prepared").phase = Phase::Resolving;
    }
}

async fn acquire(
    leader: &Leader,
    shards: &Shards,
    id: TransactionId,
    token: Option<Token>,
    coordinator: Option<Coordinator>,
    accesses: Vec<Access>,
    wait: LockWait,
) -> Result<ParticipantReply, StoreError> {
    let token = leader.join(id, token)?;
    leader.transactions.borrow_mut().participants.entry(id).and_modify(|joined| joined.coordinator = coordinator);
    for (index, &Access { lock, mode, .. }) in accesses.iter().enumerate() {
        if leader.try_lock(id, lock, mode)? {
            continue;
        }
        let job = leader.transactions.borrow().find_blocking_job(lock);
        if wait.may_wait_for_job && job.is_some() {
            leader.admission.record_blocked_call();
        }
        let is_locked = (wait.may_wait_for_job || job.is_none())
            && leader.runtime.run_with_timeout(wait.timeout, leader.wait_for_lock(id, lock, mode)).await == Ok(Ok(()));
        if !is_locked {
            probe!("store.lock_contended");
            leader.transactions.borrow_mut().abandon(id);
            return Ok(match job.filter(|_| shards.router.network.get_protocol_gate().is_open()) {
                Some(job) => ParticipantReply::BlockedByJob(index, job),
                None => ParticipantReply::Contended(index),
            });
        }
    }
    let application = shards.get_application();
    let mut pending = PendingValues { transactions: &mut leader.transactions.borrow_mut(), id };
    let results =
        accesses.iter().map(|access| access.query.evaluate(&leader.table, application, &mut pending)).collect();
    Ok(ParticipantReply::Acquired { token, results })
}

async fn prepare(
    leader: &Leader,
    application: &dyn Application,
    proposal: Proposal,
    token: Token,
    mut effects: Effects,
) -> Result<ParticipantReply, StoreError> {
    let (id, timestamp) = (proposal.id, proposal.timestamp);
    leader.join(id, Some(token))?;
    let announcement = leader.announce_change(id, &effects, application);
    if leader.has_leases() || announcement.is_some() {
        Box::pin(join(leader.recall_leases(id, &effects), OptionFuture::from(announcement))).await;
        leader.join(id, Some(token))?;
    }
    effects.author = None;
    let (applied, reply) = {
        let transactions = &mut *leader.transactions.borrow_mut();
        let participant = transactions.participants.get_mut(&id).expect("the transaction has joined");
        let staged_lock_count = participant.job.as_ref().map_or(0, |job| job.staged_lock_count);
        let mut set_locks = Vec::new();
        if let Some(job) = participant.job.take() {
            set_locks = job.unstaged_set_locks;
            let coordinator_writes = std::mem::replace(&mut effects.writes, job.writes);
            effects.writes.append(coordinator_writes);
        }
        let (command, phase, reply) = if proposal.shards.len() == 1 {
            (Command::Commit { id, timestamp, effects }, Phase::Committing, ParticipantReply::Committed)
        } else {
            let locks = participant.locks.encode(staged_lock_count..);
            let locks = if set_locks.is_empty() { locks } else { [&locks[..], &set_locks].concat().into() };
            (Command::Prepare(Intent { proposal, locks, effects }), Phase::Preparing, ParticipantReply::Prepared)
        };
        let applied = leader.try_propose(command);
        match applied {
            Ok(_) => participant.phase = phase,
            Err(_) => transactions.abandon(id),
        }
        (applied?, reply)
    };
    applied.await.map_err(|_| StoreError::OutcomeUnknown)?;
    Ok(reply)
}
