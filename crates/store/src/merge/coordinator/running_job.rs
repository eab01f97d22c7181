//! The topology leader's side of one job: it runs the steps, carries the messages between them, and commits.

use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, join_all, select};
use pandofs_runtime::codec::encode;
use pandofs_runtime::count;
use pandofs_transport::ShardId;

use super::Coordinator;
use super::poller::Poller;
use crate::merge::Merges;
use crate::merge::delivery::Batch;
use crate::merge::job::{JobDescription, JobTotals, StepRequest};
use crate::merge::poll::{CoordinatorReply, CoordinatorRequest};
use crate::replication::log::Item;
use crate::shard::command::Effects;
use crate::shard::leader::Leader;
use crate::shard::rows::{MERGE_STATE_KEY, MergeState};
use crate::transaction::participant::ParticipantRequest;
use crate::transaction::table::Token;
use crate::{JobKind, LockId, LockMode, StoreError, Write};

/// The timeout of a step doubles with each failed job, up to the maximum.
pub(super) const MIN_STEP_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_STEP_TIMEOUT: Duration = Duration::from_secs(60);
/// How often a shard that has not answered a step is asked whether it is running it.
const STEP_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct RunningJob {
    merges: Rc<Merges>,
    leader: Rc<Leader>,
    poller: Rc<Poller>,
    pub description: JobDescription,
    state: MergeState,
    step_timeout: Duration,
    tokens: BTreeMap<ShardId, Token>,
    next_index: u32,
    /// The messages for the next step, by destination.
    mailboxes: BTreeMap<ShardId, Vec<(ShardId, Batch)>>,
    result: Result<JobTotals, StoreError>,
}

impl Coordinator {
    /// Starts a job whose first step is on `shards`. A merge goes up to `state.merged`. The job stores `state`.
    pub(super) async fn start_job(
        &mut self,
        kind: JobKind,
        shards: Vec<ShardId>,
        mut state: MergeState,
    ) -> Result<RunningJob, StoreError> {
        let (id, epoch) = (self.merges.transactions.generate_id(), self.poller.start_epoch());
        let after = self.merges.shards.load_merge_state().merged;
        // This registration ties the commit to the term in which the merged vector was read.
        let tokens = BTreeMap::from([(ShardId::TOPOLOGY, self.leader.join_job(id, epoch, None)?)]);
        // The next leader recognizes a prepared job by this lock, and a job may have no step on the topology shard.
        self.leader.wait_for_lock(id, LockId::JOB, LockMode::Exclusive).await?;
        state.complete.raise_all(&self.poller.directive.borrow().complete);
        self.poller.open_job.set(Some(id));
        Ok(RunningJob {
            merges: self.merges.clone(),
            leader: self.leader.clone(),
            poller: self.poller.clone(),
            description: JobDescription {
                id,
                epoch,
                kind,
                interval: (after, state.merged.clone()),
                has_backlog: false,
            },
            state,
            step_timeout: self.step_timeout,
            tokens,
            next_index: 0,
            mailboxes: shards.into_iter().map(|shard| (shard, Vec::new())).collect(),
            result: Ok(JobTotals::default()),
        })
    }

    pub(super) async fn run_maintenance_job(
        &mut self,
        shards: Vec<ShardId>,
        state: MergeState,
    ) -> Result<(), StoreError> {
        let result = self.start_job(JobKind::Maintenance, shards, state).await?.finish().await;
        self.record_job_result(result.is_ok());
        self.poller.update_directive();
        result.map(drop)
    }

    pub(super) fn record_job_result(&mut self, has_succeeded: bool) {
        self.step_timeout = if has_succeeded { MIN_STEP_TIMEOUT } else { MAX_STEP_TIMEOUT.min(2 * self.step_timeout) };
    }

    pub(super) fn has_last_job_failed(&self) -> bool {
        self.step_timeout > MIN_STEP_TIMEOUT
    }
}

impl RunningJob {
    pub async fn run_remaining_steps(&mut self) {
        while !self.mailboxes.is_empty() && self.result.is_ok() {
            self.run_step().await;
        }
    }

    /// Runs the remaining steps, and commits or aborts.
    pub async fn finish(mut self) -> Result<JobTotals, StoreError> {
        self.run_remaining_steps().await;
        self.poller.open_job.set(None);
        if self.result.is_ok() {
            self.result = self.commit().await.and(self.result);
        }
        if let Err(error) = self.result {
            let JobDescription { id, kind, .. } = self.description;
            tracing::info!(?kind, %error, "a job failed and will be repeated");
            self.leader.transactions.borrow_mut().abandon(id);
            // The next poll aborts the job on a shard that misses the release.
            self.poller.start_epoch();
            for &shard in self.tokens.keys() {
                self.merges.transactions.notify_participant(shard, ParticipantRequest::Release { id });
            }
        }
        self.leader.wait_for_last_job().await;
        self.result
    }

    /// [`Self::finish`] reports a failure.
    pub async fn run_step(&mut self) {
        let (index, start) = (self.next_index, self.leader.runtime.get_monotonic_time());
        self.next_index += 1;
        let mailboxes = std::mem::take(&mut self.mailboxes);
        let call_shard = async |(shard, batches)| {
            let (job, token) = (self.description.clone(), self.tokens.get(&shard).copied());
            let request = CoordinatorRequest::Step(StepRequest { job, token, index, batches });
            let call = pin!(self.merges.call_shard(shard, request, self.step_timeout));
            match select(call, pin!(self.wait_for_step_loss(shard))).await {
                Either::Left((reply, _)) => (shard, reply),
                Either::Right(_) => (shard, Err(StoreError::Aborted)),
            }
        };
        let replies = join_all(mailboxes.into_iter().map(call_shard)).await;
        let time = self.leader.runtime.get_monotonic_time() - start;
        match index {
            _ if self.description.kind == JobKind::Maintenance => {}
            0 => count!("merges.step_0_us", time: time),
            1 => count!("merges.step_1_us", time: time),
            _ => count!("merges.later_steps_us", time: time),
        }
        if let Err(error) = self.leader.touch(self.description.id) {
            self.result = Err(error);
        }
        let mut work_time = Duration::ZERO;
        for (shard, reply) in replies {
            let Ok(CoordinatorReply::Step(Some(reply))) = reply else {
                self.result = Err(StoreError::Aborted);
                continue;
            };
            self.tokens.insert(shard, reply.token);
            if let Ok(totals) = &mut self.result {
                totals.call_counts.add_all(&reply.totals.call_counts);
            }
            work_time = work_time.max(reply.totals.work_time);
            for (destination, batch) in reply.batches {
                self.mailboxes.entry(destination).or_default().push((shard, batch));
            }
        }
        count!("merges.slowest_work_us", time: work_time);
        self.result.iter_mut().for_each(|totals| totals.work_time += work_time);
    }

    /// Returns if the request or the reply of the current step on `shard` was lost. `step_timeout` has to allow for the
    /// slowest step, so waiting for it would stop all merges for up to [`MAX_STEP_TIMEOUT`] after the network has healed.
    async fn wait_for_step_loss(&self, shard: ShardId) {
        self.leader.runtime.sleep(STEP_CHECK_INTERVAL).await;
        loop {
            let request = CoordinatorRequest::IsStepRunning(self.description.id);
            let reply = self.merges.call_shard(shard, request, STEP_CHECK_INTERVAL).await;
            // The reply of a step that has just ended can still be in transit.
            self.leader.runtime.sleep(STEP_CHECK_INTERVAL).await;
            if matches!(reply, Ok(CoordinatorReply::IsStepRunning(false))) {
                return;
            }
        }
    }

    async fn commit(&self) -> Result<(), StoreError> {
        let (clock, merged) = (&self.merges.shards.router.clock, &self.state.merged);
        merged.iterate().for_each(|(_, timestamp)| clock.observe_timestamp(timestamp));
        let timestamp = clock.generate_timestamp();
        // A cut without operations adds no dependency, and a record of it would keep the sites merging for ever.
        let needs_record = self.result.as_ref().is_ok_and(|totals| totals.call_counts.get_maximum() > 0);
        let items = if needs_record { Item::encode_merge_record(timestamp, merged) } else { Bytes::new() };
        let writes = [Write::Put { key: MERGE_STATE_KEY, value: &encode(&self.state) }].into_iter().collect();
        let mut branches: Vec<_> =
            self.tokens.iter().map(|(&shard, &token)| (shard, token, Effects::default())).collect();
        branches[ShardId::TOPOLOGY.to_index()].2 = Effects { writes, items, ..Effects::default() };
        let (transactions, runtime) = (&self.merges.transactions, &self.leader.runtime);
        let start = runtime.get_monotonic_time();
        let Some(proposal) = transactions.prepare_branches(self.description.id, timestamp, branches).await? else {
            return Ok(());
        };
        // Applying a job takes long, so the other nodes are told first.
        transactions.announce_outcome(&proposal, true, |shard| !self.merges.shards.is_leading(shard));
        runtime.yield_now().await;
        let prepared_at = runtime.get_monotonic_time();
        transactions.announce_outcome(&proposal, true, |shard| self.merges.shards.is_leading(shard));
        if self.description.kind == JobKind::Merge {
            count!("merges.prepare_us", time: prepared_at - start);
            count!("merges.apply_us", time: runtime.get_monotonic_time() - prepared_at);
        }
        Ok(())
    }
}

impl Leader {
    /// The merge state is final only when the last job is resolved.
    pub(super) async fn wait_for_last_job(&self) {
        let job = self.transactions.borrow().job;
        // This fails only when the term ends, and then no further job can join.
        let _ = self.wait_for_transactions(job.into_iter().collect()).await;
    }
}
