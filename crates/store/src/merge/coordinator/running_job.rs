//! The topology leader's side of one job: it starts it, and commits or aborts after its [steps](super::steps).

use std::rc::Rc;
use std::time::Duration;

use pandofs_runtime::codec::encode;
use pandofs_runtime::count;
use pandofs_transport::ShardId;

use super::Coordinator;
use super::failures::JobError;
use super::poller::Poller;
use super::recovery::PointChanges;
use super::steps::{StepTimeouts, Steps};
use crate::history::catalog::SnapshotEvent;
use crate::merge::Merges;
use crate::merge::cut_origins::create_observed_times_write;
use crate::merge::job::{JobCommit, JobDescription, JobState, JobTotals};
use crate::replication::log::Item;
use crate::shard::command::Effects;
use crate::shard::leader::Leader;
use crate::shard::rows::{MERGE_STATE_KEY, MergeState};
use crate::transaction::participant::ParticipantRequest;
use crate::{JobKind, LockId, LockMode, StoreError, Write};

/// A step fails if it makes no progress within its timeout, which doubles with each failed job, up to the maximum.
pub(super) const MIN_STEP_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_STEP_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct RunningJob {
    merges: Rc<Merges>,
    leader: Rc<Leader>,
    poller: Rc<Poller>,
    pub steps: Steps,
    pub point_changes: PointChanges,
    state: MergeState,
    /// The event of this site that the job appends to the topology stream.
    published_event: Option<SnapshotEvent>,
    has_steps: bool,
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
        let token = self.leader.join_job(id, epoch, None)?;
        // The next leader recognizes a prepared job by this lock, and a job may have no step on the topology shard.
        self.leader.wait_for_lock(id, LockId::JOB, LockMode::Exclusive).await?;
        state.complete.raise_all(&self.poller.directive.borrow().complete);
        self.poller.open_job.set(Some((id, None)));
        let description = JobDescription {
            id,
            epoch,
            kind,
            interval: (after, state.merged.clone()),
            has_backlog: false,
            read_limit: self.flow_control.get_read_limit().filter(|_| kind == JobKind::Merge),
        };
        let timeouts = StepTimeouts::new(self.step_timeout, self.poller.latency.get());
        Ok(RunningJob {
            merges: self.merges.clone(),
            leader: self.leader.clone(),
            poller: self.poller.clone(),
            point_changes: self.take_point_changes(),
            state,
            published_event: None,
            has_steps: !shards.is_empty(),
            steps: Steps::new((self.merges.clone(), self.leader.clone()), description, token, shards, timeouts),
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

    /// Runs the remaining steps, and commits or aborts.
    pub async fn finish(mut self) -> Result<JobTotals, StoreError> {
        self.steps.run_remaining().await;
        if self.steps.result.is_ok() {
            let start = self.leader.runtime.get_monotonic_time();
            self.steps.result = self.commit().await.map_err(JobError::Commit).and(self.steps.result);
            let commit_time = self.leader.runtime.get_monotonic_time() - start;
            self.steps.result.iter_mut().for_each(|totals| totals.log_time += commit_time);
        }
        self.poller.open_job.set(None);
        // A job without steps only stores the merge state, so its success says nothing about other jobs.
        if self.has_steps {
            let now = self.leader.runtime.get_monotonic_time();
            self.poller.failures.borrow_mut().record_outcome(
                self.steps.description.kind,
                self.steps.result.as_ref().err().copied(),
                now,
            );
        }
        if let Err(error) = self.steps.result {
            let JobDescription { id, kind, .. } = self.steps.description;
            tracing::info!(?kind, %error, "a job failed and will be repeated");
            self.leader.transactions.borrow_mut().abandon(id);
            // The next poll aborts the job on a shard that misses the release.
            self.poller.start_epoch();
            for &shard in self.steps.tokens.keys() {
                self.merges.transactions.notify_participant(shard, ParticipantRequest::Release { id });
            }
        }
        self.leader.wait_for_last_job().await;
        self.steps.result.map_err(|_| StoreError::Aborted)
    }

    async fn commit(&self) -> Result<(), StoreError> {
        let (clock, merged) = (&self.merges.shards.router.clock, &self.state.merged);
        merged.iterate().for_each(|(_, timestamp)| clock.observe_timestamp(timestamp));
        let is_marker = self.poller.find_due_marker().inspect(|&position| clock.observe_timestamp(position)).is_some();
        let timestamp = clock.generate_timestamp();
        self.poller.open_job.set(Some((self.steps.description.id, Some(timestamp))));
        let Ok(JobTotals { call_counts, .. }) = &self.steps.result else { return Err(StoreError::Aborted) };
        // A cut without operations adds no dependency, and a record of it would keep the sites merging for ever.
        let needs_record = is_marker || call_counts.get_maximum() > 0;
        let mut items = Vec::new();
        items.extend(needs_record.then(|| Item::encode_merge_record(timestamp, merged, is_marker)).iter().flatten());
        items.extend(self.published_event.as_ref().map(|event| event.encode_item(timestamp, merged)).iter().flatten());
        let mut state = self.state.clone();
        let mut writes = self.point_changes.create_writes(&self.merges.shards, &mut state, call_counts, timestamp);
        writes.push(Write::Put { key: MERGE_STATE_KEY, value: &encode(&state) });
        let take_input = |state: &mut JobState| (std::mem::take(&mut state.cut_origins), state.commit_hook.take());
        let (origins, hook) = self.leader.update_job(self.steps.description.id, take_input)?;
        create_observed_times_write(&self.leader.table, &origins).into_iter().for_each(|write| writes.push(write));
        if let Some(hook) = hook {
            let mut commit = JobCommit { timestamp, merged, writes: &mut writes, operations: Vec::new() };
            hook(&mut commit);
            for payload in commit.operations {
                Item { timestamp, is_merge_record: false, payload, attachment: None }.encode(&mut items);
            }
        }
        let mut branches: Vec<_> =
            self.steps.tokens.iter().map(|(&shard, &token)| (shard, token, Effects::default())).collect();
        branches[ShardId::TOPOLOGY.to_index()].2 = Effects { writes, items: items.into(), ..Effects::default() };
        let (transactions, runtime) = (&self.merges.transactions, &self.leader.runtime);
        let start = runtime.get_monotonic_time();
        let proposal = transactions.prepare_branches(self.steps.description.id, timestamp, branches).await?;
        if is_marker {
            self.poller.record_marker(timestamp);
        }
        let Some(proposal) = proposal else { return Ok(()) };
        // Applying a job takes long, so the other nodes are told first.
        transactions.announce_outcome(&proposal, true, |shard| !self.merges.shards.is_leading(shard));
        runtime.yield_now().await;
        let prepared_at = runtime.get_monotonic_time();
        transactions.announce_outcome(&proposal, true, |shard| self.merges.shards.is_leading(shard));
        if self.steps.description.kind == JobKind::Merge {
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
