//! The topology leader's side of one job: it runs the steps, carries the messages between them, and commits.

use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{Either, join, join_all, select};
use pandofs_runtime::codec::encode;
use pandofs_runtime::{count, probe};
use pandofs_transport::ShardId;

use super::Coordinator;
use super::failures::JobError;
use super::poller::Poller;
use super::recovery::PointChanges;
use crate::history::catalog::SnapshotEvent;
use crate::merge::Merges;
use crate::merge::delivery::Batch;
use crate::merge::job::{JobCommit, JobDescription, JobTotals, Round, StepError, StepReply, StepRequest};
use crate::merge::poll::{CoordinatorReply, CoordinatorRequest};
use crate::replication::log::Item;
use crate::shard::command::{Effects, TransactionId};
use crate::shard::leader::Leader;
use crate::shard::rows::{MERGE_STATE_KEY, MergeState};
use crate::transaction::participant::ParticipantRequest;
use crate::transaction::table::Token;
use crate::{JobKind, LockId, LockMode, StoreError, Write};

/// A step fails if it makes no progress within its timeout, which doubles with each failed job, up to the maximum.
pub(super) const MIN_STEP_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_STEP_TIMEOUT: Duration = Duration::from_secs(60);
/// The limit on a step that keeps making progress.
const MAX_STEP_TIME: Duration = Duration::from_secs(3600);
/// How often a shard that has not answered a step is asked for its progress.
const STEP_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The input of a round, by destination.
type Mailboxes = BTreeMap<ShardId, Vec<(ShardId, Batch)>>;
type Replies = Vec<(ShardId, Result<StepReply, StepError>)>;

pub(super) struct RunningJob {
    merges: Rc<Merges>,
    leader: Rc<Leader>,
    poller: Rc<Poller>,
    pub description: JobDescription,
    pub point_changes: PointChanges,
    state: MergeState,
    step_timeout: Duration,
    /// The event of this site that the job appends to the topology stream.
    published_event: Option<SnapshotEvent>,
    has_steps: bool,
    tokens: BTreeMap<ShardId, Token>,
    /// For each step that has not started.
    mailboxes: BTreeMap<u32, Mailboxes>,
    result: Result<JobTotals, JobError>,
}

impl Coordinator {
    /// Starts a job whose first step is on `shards`. A merge goes up to `state.merged`. The job stores `state`.
    pub(super) async fn start_job(
        &mut self,
        kind: JobKind,
        shards: Vec<ShardId>,
        mut state: MergeState,
    ) -> Result<RunningJob, StoreError> {
        self.leader.wait_for_priority_calls().await;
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
                read_limit: self.flow_control.get_read_limit().filter(|_| kind == JobKind::Merge),
            },
            point_changes: self.take_point_changes(),
            state,
            step_timeout: self.step_timeout,
            published_event: None,
            has_steps: !shards.is_empty(),
            tokens,
            mailboxes: [(0, shards.into_iter().map(|shard| (shard, Vec::new())).collect())].into(),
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
    pub fn set_local_snapshot_event(&mut self, event: Option<SnapshotEvent>) {
        self.published_event = event.clone().filter(SnapshotEvent::is_published);
        self.point_changes.snapshot_events.extend(event);
    }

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
            let start = self.leader.runtime.get_monotonic_time();
            self.result = self.commit().await.map_err(JobError::Commit).and(self.result);
            let commit_time = self.leader.runtime.get_monotonic_time() - start;
            self.result.iter_mut().for_each(|totals| totals.log_time += commit_time);
        }
        // A job without steps only stores the merge state, so its success says nothing about other jobs.
        if self.has_steps {
            let now = self.leader.runtime.get_monotonic_time();
            self.poller.failures.borrow_mut().record_outcome(
                self.description.kind,
                self.result.as_ref().err().copied(),
                now,
            );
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
        self.result.map_err(|_| StoreError::Aborted)
    }

    /// [`Self::finish`] reports a failure.
    pub async fn run_step(&mut self) {
        let Some((step_index, mailboxes)) = self.mailboxes.pop_first() else { return };
        let start = self.leader.runtime.get_monotonic_time();
        let work_time = match (self.description.kind, step_index) {
            (JobKind::Merge, 0) => self.run_first_step(mailboxes).await,
            _ => {
                let replies = self.start_round(Round { step_index, is_last_of_step: true }, mailboxes).await;
                self.record_replies(step_index, replies)
            }
        };
        self.result.iter_mut().for_each(|totals| totals.work_time += work_time);
        let time = self.leader.runtime.get_monotonic_time() - start;
        count!("merges.slowest_work_us", time: work_time);
        match step_index {
            _ if self.description.kind == JobKind::Maintenance => {}
            0 => count!("merges.step_0_us", time: time),
            1 => count!("merges.step_1_us", time: time),
            _ => count!("merges.later_steps_us", time: time),
        }
    }

    /// Step 0 of a merge. If the topology shard is the last to finish it, the others use the time for most of step 1.
    async fn run_first_step(&mut self, mut mailboxes: Mailboxes) -> Duration {
        let round = Round { step_index: 0, is_last_of_step: true };
        let own_mailbox = Mailboxes::from_iter(mailboxes.remove_entry(&ShardId::TOPOLOGY));
        // In this order, so that the other requests leave before this event loop is busy.
        let (data_round, own_round) =
            (pin!(self.start_round(round, mailboxes)), pin!(self.start_round(round, own_mailbox)));
        let (own_replies, data_time) = match select(data_round, own_round).await {
            Either::Right((own_replies, data_round)) => (own_replies, self.record_replies(0, data_round.await)),
            Either::Left((replies, mut own_round)) => {
                let data_time = self.record_replies(0, replies);
                match own_round.as_mut().now_or_never() {
                    Some(own_replies) => (own_replies, data_time),
                    None => {
                        let (own_replies, time) = join(own_round, self.run_early_round()).await;
                        (own_replies, data_time + time)
                    }
                }
            }
        };
        data_time.max(self.record_replies(0, own_replies))
    }

    async fn run_early_round(&mut self) -> Duration {
        let mailboxes = self.mailboxes.entry(1).or_default().split_off(&ShardId(1));
        if mailboxes.is_empty() || self.result.is_err() {
            return Duration::ZERO;
        }
        probe!("store.step_overlapped_topology");
        count!("merges.early_rounds");
        let replies = self.start_round(Round { step_index: 1, is_last_of_step: false }, mailboxes).await;
        self.record_replies(1, replies)
    }

    fn start_round(&self, round: Round, mailboxes: Mailboxes) -> impl Future<Output = Replies> + use<> {
        let (runtime, kind) = (self.leader.runtime.clone(), self.description.kind);
        let calls = join_all(mailboxes.into_iter().map(|(shard, mut batches)| {
            batches.sort_by_key(|&(sender, _)| sender);
            let (job, token) = (self.description.clone(), self.tokens.get(&shard).copied());
            let (runtime, request) = (runtime.clone(), StepRequest { job, token, round, batches });
            let call = self.merges.clone().call_step(shard, request, self.step_timeout);
            call.map(move |reply| (reply, runtime.get_monotonic_time()))
        }));
        let start = runtime.get_monotonic_time();
        calls.map(move |replies| {
            if kind == JobKind::Merge {
                count_reply_times(replies.iter().map(|&((shard, _), time)| (shard, time - start)));
            }
            replies.into_iter().map(|(reply, _)| reply).collect()
        })
    }

    /// Returns the time for which the slowest shard has worked.
    fn record_replies(&mut self, step_index: u32, replies: Replies) -> Duration {
        let mut work_time = Duration::ZERO;
        for (shard, reply) in replies {
            let StepReply { token, batches, totals } = match reply {
                Ok(reply) => reply,
                Err(error) => {
                    self.result = Err(JobError::Step(shard, error));
                    continue;
                }
            };
            self.tokens.insert(shard, token);
            if let Ok(sum) = &mut self.result {
                sum.call_counts.add_all(&totals.call_counts);
                sum.written_bytes = sum.written_bytes.max(totals.written_bytes);
                sum.log_time = sum.log_time.max(totals.log_time);
            }
            work_time = work_time.max(totals.work_time);
            for (destination, batch) in batches {
                self.mailboxes.entry(step_index + 1).or_default().entry(destination).or_default().push((shard, batch));
            }
        }
        if self.result.is_ok() && self.leader.touch(self.description.id).is_err() {
            self.result = Err(JobError::Step(ShardId::TOPOLOGY, StepError::Aborted));
        }
        work_time
    }

    async fn commit(&self) -> Result<(), StoreError> {
        let (clock, merged) = (&self.merges.shards.router.clock, &self.state.merged);
        merged.iterate().for_each(|(_, timestamp)| clock.observe_timestamp(timestamp));
        let is_marker = self.poller.find_due_marker().inspect(|&position| clock.observe_timestamp(position)).is_some();
        let timestamp = clock.generate_timestamp();
        let Ok(JobTotals { call_counts, .. }) = &self.result else { return Err(StoreError::Aborted) };
        // A cut without operations adds no dependency, and a record of it would keep the sites merging for ever.
        let needs_record = is_marker || call_counts.get_maximum() > 0;
        let mut items = Vec::new();
        items.extend(needs_record.then(|| Item::encode_merge_record(timestamp, merged, is_marker)).iter().flatten());
        items.extend(self.published_event.as_ref().map(|event| event.encode_item(timestamp, merged)).iter().flatten());
        let mut state = self.state.clone();
        let mut writes = self.point_changes.create_writes(&self.merges.shards, &mut state, call_counts, timestamp);
        writes.push(Write::Put { key: MERGE_STATE_KEY, value: &encode(&state) });
        if let Some(hook) = self.leader.update_job(self.description.id, |state| state.commit_hook.take())? {
            let mut commit = JobCommit { timestamp, merged, writes: &mut writes, operations: Vec::new() };
            hook(&mut commit);
            for payload in commit.operations {
                Item { timestamp, is_merge_record: false, payload, attachment: None }.encode(&mut items);
            }
        }
        let mut branches: Vec<_> =
            self.tokens.iter().map(|(&shard, &token)| (shard, token, Effects::default())).collect();
        branches[ShardId::TOPOLOGY.to_index()].2 = Effects { writes, items: items.into(), ..Effects::default() };
        let (transactions, runtime) = (&self.merges.transactions, &self.leader.runtime);
        let start = runtime.get_monotonic_time();
        let proposal = transactions.prepare_branches(self.description.id, timestamp, branches).await?;
        if is_marker {
            self.poller.record_marker(timestamp);
        }
        let Some(proposal) = proposal else { return Ok(()) };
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

/// Counts when the topology shard has answered a round, and when half, 90% and all of the data shards have.
fn count_reply_times(reply_times: impl Iterator<Item = (ShardId, Duration)>) {
    let mut data_times = Vec::new();
    for (shard, time) in reply_times {
        match shard {
            ShardId::TOPOLOGY => count!("merges.replies.topology_us", time: time),
            _ => data_times.push(time),
        }
    }
    data_times.sort_unstable();
    let Some(&last_time) = data_times.last() else { return };
    let get_percentile = |percent: usize| data_times[(data_times.len() * percent).div_ceil(100) - 1];
    count!("merges.replies.data_p50_us", time: get_percentile(50));
    count!("merges.replies.data_p90_us", time: get_percentile(90));
    count!("merges.replies.data_last_us", time: last_time);
}

impl Merges {
    async fn call_step(
        self: Rc<Self>,
        shard: ShardId,
        request: StepRequest,
        timeout: Duration,
    ) -> (ShardId, Result<StepReply, StepError>) {
        let stall = pin!(self.wait_for_step_stall(shard, request.job.id, timeout));
        match select(pin!(self.call_shard(shard, CoordinatorRequest::Step(request), MAX_STEP_TIME)), stall).await {
            Either::Left((Ok(CoordinatorReply::Step(reply)), _)) => (shard, reply),
            Either::Left(_) => (shard, Err(StepError::NoReply)),
            Either::Right((error, _)) => (shard, Err(error)),
        }
    }

    /// Returns if the current step on `shard` shows no progress for `timeout`, and earlier if its request or reply was lost.
    /// A loss would otherwise stop all merges for up to [`MAX_STEP_TIMEOUT`] after the network has healed.
    async fn wait_for_step_stall(&self, shard: ShardId, id: TransactionId, timeout: Duration) -> StepError {
        let runtime = &self.shards.router.runtime;
        let (mut deadline, mut error) = (runtime.get_monotonic_time() + timeout, StepError::NoReply);
        let get_wait_time =
            |deadline: Duration| STEP_CHECK_INTERVAL.min(deadline.saturating_sub(runtime.get_monotonic_time()));
        loop {
            runtime.sleep(get_wait_time(deadline)).await;
            if runtime.get_monotonic_time() >= deadline {
                return error;
            }
            match self.call_shard(shard, CoordinatorRequest::GetStepIdleTime(id), get_wait_time(deadline)).await {
                Ok(CoordinatorReply::StepIdleTime(Some(idle_time))) => {
                    deadline = runtime.get_monotonic_time() + timeout.saturating_sub(idle_time);
                    error = StepError::TimedOut;
                }
                Ok(CoordinatorReply::StepIdleTime(None)) => {
                    // The reply of a step that has just ended can still be in transit.
                    runtime.sleep(get_wait_time(deadline)).await;
                    return StepError::NoReply;
                }
                _ => error = StepError::NoReply,
            }
        }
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
