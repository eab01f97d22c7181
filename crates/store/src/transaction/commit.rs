//! Parallel commit, and the recovery of transactions whose coordinator is gone.
//!
//! A transaction is committed exactly if its `Prepare` is in the log of each of its shards, so it takes one round of log
//! writes, and any node can find its outcome by asking them all. A shard remembers a commit until every shard's
//! watermark has passed it, because an unresolved transaction holds the watermark of its shard.

use std::rc::Rc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use pandofs_runtime::probe;
use pandofs_transport::ShardId;

use super::TransactionManager;
use crate::StoreError;
use crate::shard::command::{Effects, Proposal, TransactionId};
use crate::shard::leader::Leader;
use crate::transaction::participant::{ParticipantReply, ParticipantRequest};
use crate::transaction::table::{Phase, Token};

const SUPERVISION_INTERVAL: Duration = Duration::from_millis(100);
/// A joined transaction loses its locks after this long without a message from its coordinator.
const JOINED_TIMEOUT: Duration = Duration::from_millis(1000);
/// The same for a job. Normally the next topology leader's first poll aborts it much earlier.
const JOINED_JOB_TIMEOUT: Duration = Duration::from_secs(10);
const RECOVERY_DELAY: Duration = Duration::from_millis(400);
/// The same for a job whose coordinator has said in its last poll that it is waiting for the shards. A recovery would abort it on a
/// shard that is only slow.
const OPEN_JOB_RECOVERY_DELAY: Duration = Duration::from_millis(1500);
const FIRST_OUTCOME_DELAY: Duration = Duration::from_millis(5);

impl TransactionManager {
    /// Commits on the shards of `branches`. `Aborted` means that the transaction has no effect.
    pub(crate) async fn commit_branches(
        &self,
        id: TransactionId,
        timestamp: u64,
        branches: Vec<(ShardId, Token, Effects)>,
    ) -> Result<(), StoreError> {
        if let Some(proposal) = self.prepare_branches(id, timestamp, branches).await? {
            self.announce_outcome(&proposal, true, |_| true);
        }
        Ok(())
    }

    /// Like [`Self::commit_branches`], but returns the proposal if its commit remains to be announced.
    pub(crate) async fn prepare_branches(
        &self,
        id: TransactionId,
        timestamp: u64,
        mut branches: Vec<(ShardId, Token, Effects)>,
    ) -> Result<Option<Proposal>, StoreError> {
        let proposal = Proposal { id, timestamp, shards: branches.iter().map(|branch| branch.0).collect() };
        let prepare = |(shard, token, effects)| {
            self.call_participant(shard, ParticipantRequest::Prepare { proposal: proposal.clone(), token, effects })
        };
        if branches.len() == 1 {
            return match prepare(branches.swap_remove(0)).await {
                Ok(ParticipantReply::Committed) => Ok(None),
                Err(error @ StoreError::InvalidRequest) => Err(error),
                Err(StoreError::NotLeader { .. } | StoreError::Aborted) => Err(StoreError::Aborted),
                // `Absent` can also answer a duplicate of a request that was executed.
                _ => Err(StoreError::OutcomeUnknown),
            };
        }
        let replies = join_all(branches.into_iter().map(prepare)).await;
        if !replies.iter().all(|reply| *reply == Ok(ParticipantReply::Prepared)) {
            return self.wait_for_outcome(&proposal).await.map(|()| None);
        }
        Ok(Some(proposal))
    }

    /// Asks the shards until the participants start their own recovery. A shard that changes its leader answers within
    /// milliseconds, and the others hold the locks of the transaction meanwhile.
    async fn wait_for_outcome(&self, proposal: &Proposal) -> Result<(), StoreError> {
        let runtime = &self.shards.router.runtime;
        let (deadline, mut delay) = (runtime.get_monotonic_time() + RECOVERY_DELAY, FIRST_OUTCOME_DELAY);
        loop {
            match self.recover_transaction(proposal, None).await {
                Err(StoreError::OutcomeUnknown) if runtime.get_monotonic_time() + delay < deadline => {}
                result => return result,
            }
            runtime.sleep(delay).await;
            delay *= 2;
        }
    }

    /// `participant` is a leader that has found the transaction prepared.
    async fn recover_transaction(&self, proposal: &Proposal, participant: Option<&Leader>) -> Result<(), StoreError> {
        let Proposal { id, timestamp, .. } = *proposal;
        let ask = |&shard| self.call_participant(shard, ParticipantRequest::GetOutcome { id, timestamp });
        let replies = join_all(proposal.shards.iter().map(ask)).await;
        let count = |expected| replies.iter().filter(|reply| reply.as_ref() == Ok(&expected)).count();
        let is_committed = count(ParticipantReply::Committed) > 0 || count(ParticipantReply::Prepared) == replies.len();
        if count(ParticipantReply::Trimmed) > 0
            && let Some(leader) = participant
        {
            // The watermark of this shard had passed the transaction, which it does only after the `Resolve`.
            self.shards.record_rollback_if(leader, |replica| replica.intents.contains_key(&id)).await?;
        } else if !is_committed && count(ParticipantReply::Absent) == 0 {
            return Err(StoreError::OutcomeUnknown);
        }
        probe!("store.recovery_committed" if is_committed);
        probe!("store.recovery_aborted" if !is_committed);
        self.announce_outcome(proposal, is_committed, |_| true);
        if is_committed { Ok(()) } else { Err(StoreError::Aborted) }
    }

    pub(crate) fn announce_outcome(&self, proposal: &Proposal, is_committed: bool, filter: impl Fn(ShardId) -> bool) {
        for shard in proposal.shards.iter().copied().filter(|&shard| filter(shard)) {
            self.notify_participant(shard, ParticipantRequest::Resolve { id: proposal.id, is_committed });
        }
    }

    /// Expires idle snapshots and joined transactions, and recovers prepared ones that stay unresolved.
    pub(crate) async fn supervise_transactions(self: Rc<Self>, leader: Rc<Leader>) {
        loop {
            let now = leader.runtime.get_monotonic_time();
            leader.snapshots.borrow_mut().expire(&*leader.runtime, now);
            self.check_coordinators(&leader, now);
            let stalled = self.collect_stalled(&leader, now);
            let recoveries: FuturesUnordered<_> =
                stalled.iter().map(|each| self.recover_transaction(each, Some(&leader))).collect();
            recoveries.count().await;
            // A transaction that joins from now on is not overdue before `RECOVERY_DELAY`.
            let is_idle = leader.transactions.borrow().participants.is_empty();
            let interval = if is_idle { RECOVERY_DELAY } else { SUPERVISION_INTERVAL };
            // All shards of a node tick together, so they wake its event loop once.
            let elapsed = leader.runtime.get_monotonic_time().as_nanos() % interval.as_nanos();
            leader.runtime.sleep(interval - Duration::from_nanos(elapsed as u64)).await;
        }
    }

    fn collect_stalled(&self, leader: &Leader, now: Duration) -> Vec<Proposal> {
        let (mut transactions, replica) =
            (leader.transactions.borrow_mut(), self.shards.get_replica(leader.shard).borrow());
        let (mut expired, mut stalled) = (Vec::new(), Vec::new());
        for (&id, participant) in &transactions.participants {
            let idle_time = now.saturating_sub(participant.last_activity);
            let timeout = if participant.job.is_some() { JOINED_JOB_TIMEOUT } else { JOINED_TIMEOUT };
            let is_inherited = participant.token.is_none();
            let is_open_job = leader.streams.directive.borrow().open_job.is_some_and(|(job, _)| job == id);
            let recovery_delay = if is_open_job { OPEN_JOB_RECOVERY_DELAY } else { RECOVERY_DELAY };
            match participant.phase {
                Phase::Joined if idle_time > timeout => expired.push(id),
                Phase::Prepared if is_inherited || idle_time > recovery_delay => {
                    stalled.push(replica.intents[&id].proposal.clone());
                }
                _ => {}
            }
        }
        probe!("store.locks_expired" if !expired.is_empty());
        expired.into_iter().for_each(|id| transactions.abandon(id));
        if let Some(id) = replica.staged.as_ref().map(|staged| staged.id)
            && !transactions.participants.contains_key(&id)
        {
            probe!("store.staged_writes_abandoned");
            leader.record_outcome(id, false);
        }
        stalled
    }
}
