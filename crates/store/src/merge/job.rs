//! One shard's part of a site-wide job.
//!
//! A job waits for contended locks, and only for their current holders and waiters. It cannot deadlock, because a local
//! transaction that holds locks waits for a bounded time and never for a job.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join;
use futures_util::{FutureExt, TryFutureExt};
use pandofs_runtime::{HybridClock, count, probe};
use pandofs_storage::{Table, TableReader};
use pandofs_transport::{ShardId, SiteId};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::Merges;
use super::cut_origins::CutOrigin;
use super::delivery::Batch;
use super::plan::{ComputePool, Interval};
use super::staging::Staging;
use crate::shard::command::{Effects, TransactionId};
use crate::shard::leader::Leader;
use crate::transaction::release_log::{ReleaseLog, ReleasedLocks};
use crate::transaction::table::Token;

use crate::flow_control::time_slice::TimeSlice;
use crate::{JobKind, JobWorker, LockId, LockMode, LockSet, StoreError, VersionVector, Write, WriteBatch};

const CALLS_PER_CLOCK_READ: u32 = 16;
/// The rows that one thread reads between two checks of their size.
const ROWS_PER_READ: usize = 256;

/// The job lost its coordinator, or this node lost the shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the job was aborted")]
pub struct JobAborted;

/// Why a step has failed on a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum StepError {
    #[error("the shard has changed its leader or has released the job's locks")]
    Aborted,
    #[error("the shard's leader cannot decode an operation, or its cluster file lacks the origin")]
    InvalidOperation,
    #[error("the cut changes too many large records")]
    CutTooLarge,
    #[error("a message to another shard was not delivered")]
    DeliveryFailed,
    #[error("the shard's leader does not answer")]
    NoReply,
    #[error("the step has waited too long for a lock or a disk")]
    TimedOut,
}

impl From<StoreError> for StepError {
    fn from(_: StoreError) -> Self {
        Self::Aborted
    }
}

/// What a job adds to its commit on the topology shard: see [`JobStep::set_commit_hook`].
pub struct JobCommit<'a> {
    pub timestamp: u64,
    /// What the site has merged once the job has committed.
    pub merged: &'a VersionVector,
    pub writes: &'a mut WriteBatch,
    /// The payloads of operations to publish. Each follows the cut, and precedes every call that sees the job's effects.
    pub operations: Vec<Bytes>,
}

type CommitHook = Box<dyn FnOnce(&mut JobCommit<'_>)>;

/// The input and output of one step on one shard.
pub struct JobStep {
    /// The number of earlier steps of the job, on any shard.
    pub index: u32,
    /// Whether this merge leaves operations that could be merged, so that work which can wait should.
    pub has_backlog: bool,
    /// What the previous step sent to this shard, ordered by the sending shard.
    pub messages: Vec<(ShardId, Bytes)>,
    id: TransactionId,
    clock: Rc<HybridClock>,
    leader: Rc<Leader>,
    writes: WriteBatch,
    outbound: Vec<(ShardId, Bytes)>,
    requests: BTreeMap<LockId, (LockMode, oneshot::Receiver<()>)>,
    slice: Rc<TimeSlice>,
    call_count: u32,
    pool: ComputePool,
    lock_wait_time: Duration,
    /// Shared with [`JobState::progress_time`].
    progress_time: Rc<Cell<Duration>>,
    /// What [`Self::read_rows`] may still return. `None` once that is exceeded.
    readable_bytes: Option<usize>,
    release_log: Option<Rc<ReleaseLog>>,
}

impl JobStep {
    /// Waits until the job holds `lock`, which it keeps until it ends. Can upgrade. Includes [`Self::yield_if_due`].
    pub async fn lock(&mut self, lock: LockId, mode: LockMode) -> Result<(), JobAborted> {
        self.yield_if_due().await?;
        self.request_lock(lock, mode)?;
        self.wait_for_locks().await.map(drop)
    }

    /// Takes `lock` unless it is contended.
    pub fn try_lock(&mut self, lock: LockId, mode: LockMode) -> Result<bool, JobAborted> {
        self.leader.try_lock(self.id, lock, mode).map_err(|_| JobAborted)
    }

    /// Takes `lock` or queues for it, and lets no other task run. [`Self::wait_for_locks`] must precede the next
    /// [`Self::lock`]. Together they wait for the slowest holder of many locks, rather than for one after the other.
    pub fn request_lock(&mut self, lock: LockId, mode: LockMode) -> Result<(), JobAborted> {
        if !self.try_lock(lock, mode)? {
            // A second request would queue behind calls that wait for the first.
            let enqueue = || (mode, self.leader.enqueue_for_lock(self.id, lock, mode));
            let (requested_mode, _) = self.requests.entry(lock).or_insert_with(enqueue);
            *requested_mode = mode.max(*requested_mode);
        }
        Ok(())
    }

    /// Like [`Self::request_lock`] for each lock of `set`, in a time that depends on the locks of local calls.
    pub fn request_locks(&mut self, set: LockSet) -> Result<(), JobAborted> {
        let append_locks =
            |state: &mut JobState| state.unstaged_set_locks.extend_from_slice(set.get_list().get_bytes());
        self.leader.update_job(self.id, append_locks).map_err(|_| JobAborted)?;
        let entered_locks = self.leader.transactions.borrow().locks.list_entered_locks(&set);
        entered_locks.into_iter().try_for_each(|(lock, mode)| self.request_lock(lock, mode))?;
        if !set.is_empty() {
            self.leader.transactions.borrow_mut().locks.publish_set(self.id, set);
        }
        Ok(())
    }

    /// Waits until the job holds all locks of `sets`.
    pub async fn lock_sets(&mut self, sets: impl IntoIterator<Item = LockSet>) -> Result<(), JobAborted> {
        sets.into_iter().try_for_each(|set| self.request_locks(set))?;
        self.wait_for_locks().await.map(drop)
    }

    pub async fn lock_set(&mut self, set: LockSet) -> Result<(), JobAborted> {
        self.lock_sets([set]).await
    }

    /// The locks that were released since [`JobWorker::speculate`] started. `None` if that did not run, and after the first call. The job
    /// must hold each lock that it looks up in the result.
    pub fn take_released_locks(&mut self) -> Option<ReleasedLocks> {
        self.release_log.take().map(|log| log.locks.take())
    }

    pub fn holds_lock(&self, lock: LockId, least_mode: LockMode) -> bool {
        let transactions = self.leader.transactions.borrow();
        transactions
            .locks
            .get_holders(lock)
            .is_some_and(|(mode, holders)| mode >= least_mode && holders.contains(&self.id))
    }

    /// Whether [`Self::wait_for_locks`] would wait.
    pub fn has_requested_locks(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Waits until the job holds all requested locks. Returns false, and lets no other task run, if none was contended.
    pub async fn wait_for_locks(&mut self) -> Result<bool, JobAborted> {
        if self.requests.is_empty() {
            return Ok(false);
        }
        let start = self.leader.runtime.get_monotonic_time();
        while let Some((lock, (mode, grant))) = self.requests.pop_first() {
            grant.await.map_err(|_| JobAborted)?;
            self.leader.wait_for_lock(self.id, lock, mode).await.map_err(|_| JobAborted)?;
        }
        self.lock_wait_time += self.leader.runtime.get_monotonic_time() - start;
        Ok(true)
    }

    /// Like [`Self::lock`] for each of `locks`, but waits for their holders concurrently.
    pub async fn lock_all(&mut self, locks: impl IntoIterator<Item = (LockId, LockMode)>) -> Result<(), JobAborted> {
        for (lock, mode) in locks {
            self.yield_if_due().await?;
            self.request_lock(lock, mode)?;
        }
        self.wait_for_locks().await.map(drop)
    }

    /// Runs `computation`, on another thread if the job has given this shard much input.
    pub async fn run_computation<T: Send + 'static>(
        &mut self,
        computation: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, JobAborted> {
        Ok(self.run_computations([computation]).await?.remove(0))
    }

    /// Like [`Self::run_computation`], with one thread for each.
    pub async fn run_computations<T: Send + 'static>(
        &mut self,
        computations: impl IntoIterator<Item = impl FnOnce() -> T + Send + 'static>,
    ) -> Result<Vec<T>, JobAborted> {
        if self.pool.thread_count == 0 {
            self.yield_if_slice_ended().await?;
            return Ok(self.pool.run_computations(computations).await);
        }
        self.progress_time.set(Duration::MAX);
        let outputs = self.pool.run_computations(computations).await;
        self.resume()?;
        Ok(outputs)
    }

    /// Makes the job's remaining computations on this shard run on another thread, for a small input with large effects.
    pub fn offload_computations(&mut self) -> Result<(), JobAborted> {
        self.pool.thread_count = self.pool.thread_count.max(1);
        self.leader.update_job(self.id, |state| state.is_offloaded = true).map_err(|_| JobAborted)
    }

    pub async fn sleep(&mut self, duration: Duration) -> Result<(), JobAborted> {
        self.leader.runtime.sleep(duration).await;
        self.resume()
    }

    /// Ends once this shard has applied or aborted the job, or this node has lost the shard.
    pub fn wait_for_job_end(&self) -> impl Future<Output = ()> + use<> {
        let (leader, id) = (self.leader.clone(), self.id);
        async move { _ = leader.wait_for_transactions(vec![id]).await }
    }

    /// Frees `value` on another thread, if computations run there.
    pub fn drop_in_background(&self, value: impl Send + 'static) {
        if self.pool.thread_count > 0 {
            self.leader.runtime.spawn_blocking(Box::new(move || drop(value)));
        }
    }

    /// The number of computations between which this step should divide its work.
    pub fn get_part_count(&self) -> usize {
        self.pool.get_part_count()
    }

    /// A timestamp to record as the time of a row's last change, for [`crate::StableTimestamps`]. It becomes stable only
    /// after this job has committed, and exceeds those of all earlier changes to the rows whose locks the job holds now.
    pub fn generate_timestamp(&self) -> u64 {
        self.clock.generate_timestamp()
    }

    /// What the exclusive holder of `lock` has passed to [`crate::PendingValues::set_value`].
    pub fn get_pending_value(&self, lock: LockId) -> Option<NonZeroU64> {
        self.leader.transactions.borrow().locks.get_pending_value(lock)
    }

    /// The locks for which other transactions have a pending value. It is `None` if it is unknown.
    pub fn list_pending_values(&self) -> Vec<(LockId, Option<NonZeroU64>)> {
        self.leader.transactions.borrow().list_pending_values(self.id)
    }

    /// `access` must not call the other methods that read locks.
    pub fn access_pending_values<T>(&self, access: impl FnOnce(&mut crate::PendingValues) -> T) -> T {
        access(&mut crate::PendingValues { transactions: &mut self.leader.transactions.borrow_mut(), id: self.id })
    }

    /// The committed rows, without this job's writes. Read only rows whose lock the job holds, and never write to it.
    pub fn get_table(&self) -> &Table {
        &self.leader.table
    }

    /// Reads `keys` like [`Self::get_table`], but without blocking the event loop on the engine.
    pub async fn read_rows(&mut self, keys: Vec<Bytes>) -> Result<Vec<Option<Bytes>>, JobAborted> {
        Ok(self.compute_from_rows([(keys, |values| values)]).await?.remove(0))
    }

    /// Like [`Self::run_computations`], but each computation gets the values of its keys. Its own thread reads them from a snapshot.
    pub async fn compute_from_rows<T: Send + 'static>(
        &mut self,
        parts: impl IntoIterator<Item = (Vec<Bytes>, impl FnOnce(Vec<Option<Bytes>>) -> T + Send + 'static)>,
    ) -> Result<Vec<T>, JobAborted> {
        if self.pool.thread_count == 0 {
            let mut outputs = Vec::new();
            for (keys, computation) in parts {
                let values = self.read_batches(keys).await?;
                outputs.push(self.run_computation(move || computation(values)).await?);
            }
            return Ok(outputs);
        }
        probe!("store.rows_read_from_snapshot");
        let (byte_limit, read_bytes) = (self.readable_bytes.ok_or(JobAborted)?, Arc::new(AtomicUsize::new(0)));
        let reader = self.leader.table.create_reader();
        if self.pool.is_background {
            self.progress_time.set(Duration::MAX);
            reader.index_rows(&self.leader.runtime).await;
        }
        let computations = Vec::from_iter(parts.into_iter().map(|(keys, computation)| {
            let (reader, read_bytes) = (reader.clone(), read_bytes.clone());
            move || read_part(reader, keys, &read_bytes, byte_limit).map(computation)
        }));
        drop(reader);
        let outputs = self.run_computations(computations).await?;
        self.readable_bytes = byte_limit.checked_sub(read_bytes.load(Ordering::Relaxed));
        outputs.into_iter().collect::<Option<_>>().ok_or(JobAborted)
    }

    async fn read_batches(&mut self, keys: Vec<Bytes>) -> Result<Vec<Option<Bytes>>, JobAborted> {
        let (mut values, mut keys) = (Vec::with_capacity(keys.len()), keys.into_iter());
        while keys.len() > 0 {
            let mut read = self.leader.table.start_batch_read(keys.len().min(ROWS_PER_READ));
            for key in keys.by_ref().take(ROWS_PER_READ) {
                self.yield_if_due().await?;
                read.add_key(key);
            }
            let batch = read.finish().await;
            self.resume()?;
            let byte_count = batch.iter().flatten().map(Bytes::len).sum();
            self.readable_bytes = self.readable_bytes.and_then(|limit| limit.checked_sub(byte_count));
            self.readable_bytes.ok_or(JobAborted)?;
            values.extend(batch);
        }
        Ok(values)
    }

    /// Writes are applied in the order given, when the job commits.
    pub fn write(&mut self, write: Write<impl AsRef<[u8]>>) {
        self.writes.push(write);
    }

    pub fn write_all(&mut self, writes: WriteBatch) {
        self.writes.append(writes);
    }

    /// Runs `hook` when the job has its commit timestamp. Only the topology shard has one, and only one for each job.
    pub fn set_commit_hook(&mut self, hook: impl FnOnce(&mut JobCommit<'_>) + 'static) -> Result<(), JobAborted> {
        assert_eq!(self.leader.shard, ShardId::TOPOLOGY, "only the coordinator's shard can have a commit hook");
        self.leader.update_job(self.id, |state| state.commit_hook = Some(Box::new(hook))).map_err(|_| JobAborted)
    }

    /// Empty unless this is the topology shard of a merge.
    pub fn list_cut_origins(&self) -> Result<Vec<CutOrigin>, JobAborted> {
        self.leader.update_job(self.id, |state| state.cut_origins.clone()).map_err(|_| JobAborted)
    }

    /// Delivers `message` to the next step on `shard`, which may be this shard. Send one batch per shard.
    pub fn send(&mut self, shard: ShardId, message: Bytes) {
        self.outbound.push((shard, message));
    }

    pub fn send_all(&mut self, messages: impl IntoIterator<Item = (ShardId, Bytes)>) {
        self.outbound.extend(messages);
    }

    /// Lets local calls run if this step has used up its time slice. Cheap enough to call once per row.
    pub async fn yield_if_due(&mut self) -> Result<(), JobAborted> {
        self.call_count += 1;
        if self.call_count.is_multiple_of(CALLS_PER_CLOCK_READ) { self.yield_if_slice_ended().await } else { Ok(()) }
    }

    /// Follows a wait for another thread, during which local calls have had their turn.
    fn resume(&self) -> Result<(), JobAborted> {
        self.slice.renew_if_used_up(&*self.leader.runtime);
        self.record_progress()
    }

    fn record_progress(&self) -> Result<(), JobAborted> {
        self.progress_time.set(self.leader.runtime.get_monotonic_time());
        self.leader.touch(self.id).map_err(|_| JobAborted)
    }

    /// Like [`Self::yield_if_due`], to be called once per batch of rows.
    pub async fn yield_if_slice_ended(&mut self) -> Result<(), JobAborted> {
        let runtime = &*self.leader.runtime;
        if self.slice.is_used_up(runtime) {
            self.slice.wait_for_turn(runtime).await;
            self.record_progress()?;
        }
        Ok(())
    }
}

/// The values of `keys`. It adds their size to `read_bytes`, and returns `None` once that exceeds `byte_limit`.
fn read_part(
    reader: TableReader,
    keys: Vec<Bytes>,
    read_bytes: &AtomicUsize,
    byte_limit: usize,
) -> Option<Vec<Option<Bytes>>> {
    let mut values = Vec::with_capacity(keys.len());
    for keys in keys.chunks(ROWS_PER_READ) {
        values.extend(keys.iter().map(|key| reader.get(key)));
        let byte_count = values[values.len() - keys.len()..].iter().flatten().map(Bytes::len).sum();
        if read_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count > byte_limit {
            return None;
        }
    }
    Some(values)
}

/// Orders the jobs of a site: the topology leader's term, and a sequence within it.
pub(crate) type Epoch = (u64, u64);

/// One call of [`JobWorker::run_step`] on some shards. Rounds are ordered by their start.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Round {
    pub step_index: u32,
    /// False if another shard is still in the previous step, and its messages follow in a further round.
    pub is_last_of_step: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct JobDescription {
    pub id: TransactionId,
    pub epoch: Epoch,
    pub kind: JobKind,
    /// The cut of a merge.
    pub interval: Interval,
    pub has_backlog: bool,
    /// Step 0 fails if it reads more bytes on one shard, so that the merge is repeated with a smaller cut.
    pub read_limit: Option<usize>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StepRequest {
    pub job: JobDescription,
    pub token: Option<Token>,
    pub round: Round,
    /// In the order of their senders.
    pub batches: Vec<(ShardId, Batch)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StepReply {
    pub token: Token,
    /// By destination.
    pub batches: Vec<(ShardId, Batch)>,
    pub totals: JobTotals,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct JobTotals {
    pub call_counts: CallCounts,
    /// The time of the steps, without waits for locks and messages. Each step counts on its slowest shard.
    pub work_time: Duration,
    /// The rest of the merge's time.
    pub wait_time: Duration,
    /// The logged size of the writes of the shard that has most.
    pub written_bytes: usize,
    /// The waits for the logs of the shards: for staged parts on the slowest one, and for the commit.
    pub log_time: Duration,
    /// Whether the checkpoints of any shard's leader are behind its writes when the merge ends.
    pub is_checkpoint_overdue: bool,
}

/// The number of merged transactions of each origin.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CallCounts(pub BTreeMap<SiteId, u64>);

impl CallCounts {
    pub fn add_all(&mut self, other: &Self) {
        other.0.iter().for_each(|(&origin, count)| *self.0.entry(origin).or_default() += count);
    }

    pub fn get_maximum(&self) -> u64 {
        self.0.values().copied().max().unwrap_or(0)
    }
}

/// What a shard keeps between the steps of a job.
#[derive(Default)]
pub(crate) struct JobState {
    /// The last that has started, so that a duplicated request is refused.
    round: Option<Round>,
    /// Whether `round` has yet to reply.
    is_step_running: bool,
    /// When the running step was last seen working. [`Duration::MAX`] while it computes on another thread.
    pub(super) progress_time: Rc<Cell<Duration>>,
    input_bytes: usize,
    pub(super) staging: Staging,
    is_offloaded: bool,
    worker: Option<Box<dyn JobWorker>>,
    pub(super) commit_hook: Option<CommitHook>,
    /// Only a merge has them, on the topology shard.
    pub(super) cut_origins: Vec<CutOrigin>,
    pub(super) staged_part_count: u32,
    /// The first this many locks of the job are staged.
    pub staged_lock_count: usize,
    /// The encoded locks of its published sets that are not staged.
    pub unstaged_set_locks: Vec<u8>,
    /// Those that are not staged.
    pub writes: WriteBatch,
}

impl Merges {
    pub(crate) async fn run_step(&self, leader: Rc<Leader>, request: StepRequest) -> Result<StepReply, StepError> {
        let StepRequest { job, token, round, batches } = request;
        let token = leader.join_job(job.id, job.epoch, token)?;
        let is_new = leader.update_job(job.id, |state| {
            let is_new = Some(round) > state.round;
            state.round = state.round.max(Some(round));
            state.is_step_running |= is_new;
            is_new
        })?;
        if !is_new {
            return Err(StepError::Aborted);
        }
        let result = self.execute_step(&leader, &job, round, batches).await;
        leader.update_job(job.id, |state| state.is_step_running = false)?;
        if result.is_err() {
            leader.transactions.borrow_mut().abandon(job.id);
        }
        result.map(|(batches, totals)| StepReply { token, batches, totals })
    }

    async fn execute_step(
        &self,
        leader: &Rc<Leader>,
        job: &JobDescription,
        round: Round,
        batches: Vec<(ShardId, Batch)>,
    ) -> Result<(Vec<(ShardId, Batch)>, JobTotals), StepError> {
        let (index, start) = (round.step_index, leader.runtime.get_monotonic_time());
        let messages = leader.mailbox.borrow_mut().take_messages(job.epoch, batches);
        let (messages, mut totals) = (messages.ok_or(StoreError::Aborted)?, JobTotals::default());
        let mut input_bytes = messages.iter().map(|(_, message)| message.len()).sum();
        let progress_time = leader.update_job(job.id, |state| state.progress_time.clone())?;
        progress_time.set(Duration::MAX);
        let (mut release_log, mut read_bytes) = (None, 0);
        let mut worker = match leader.update_job(job.id, |state| state.worker.take())? {
            Some(worker) => worker,
            None if index == 0 && job.kind == JobKind::Merge => {
                let plan = self.take_plan(leader, &job.interval).await.map_err(|_| StepError::InvalidOperation)?;
                count!("merges.operations", plan.operation_count);
                count!(
                    "merges.topology_operations",
                    if leader.shard == ShardId::TOPOLOGY { plan.operation_count } else { 0 }
                );
                (totals.call_counts, input_bytes) = (plan.call_counts, plan.input_bytes);
                (release_log, read_bytes) = (plan.release_log, plan.read_bytes);
                plan.worker
            }
            None => self.shards.get_application().create_worker(leader.shard, job.kind),
        };
        let input_bytes = leader.update_job(job.id, |state| {
            state.input_bytes += input_bytes;
            state.input_bytes.max(if state.is_offloaded { self.shards.options.min_offloaded_bytes } else { 0 })
        })?;
        self.job_slice.renew_if_used_up(&*leader.runtime);
        let mut step = JobStep {
            index,
            has_backlog: job.has_backlog,
            messages,
            id: job.id,
            clock: self.shards.router.clock.clone(),
            leader: leader.clone(),
            writes: WriteBatch::default(),
            outbound: Vec::new(),
            requests: BTreeMap::new(),
            slice: self.job_slice.clone(),
            call_count: 0,
            pool: self.shards.create_pool(input_bytes),
            lock_wait_time: Duration::ZERO,
            progress_time,
            readable_bytes: job.read_limit.filter(|_| index == 0).unwrap_or(usize::MAX).checked_sub(read_bytes),
            release_log,
        };
        // All other shards wait for the topology shard.
        step.pool.is_background &= leader.shard != ShardId::TOPOLOGY;
        step.progress_time.set(leader.runtime.get_monotonic_time());
        step.lock(LockId::JOB, LockMode::Exclusive).await.map_err(|_| StoreError::Aborted)?;
        if worker.run_step(&mut step).await.is_err() {
            return Err(if step.readable_bytes.is_some() { StepError::Aborted } else { StepError::CutTooLarge });
        }
        leader.update_job(job.id, |state| {
            state.worker = Some(worker);
            state.writes.append(step.writes);
        })?;
        let work_time = leader.runtime.get_monotonic_time() - start - step.lock_wait_time;
        // This only starts the recalls. Most have ended when the `Prepare` waits for them.
        if index > 0 && leader.has_leases() {
            leader.recall_leases(job.id, &Effects::default()).now_or_never();
        }
        // A later step waits for the staging of this one, so that the `Prepare` follows all parts.
        let has_later_step = step.outbound.iter().any(|&(shard, _)| shard == leader.shard);
        let staging = self.stage_step(leader, job.id, step.pool, has_later_step);
        let sending = self.send_messages(job.epoch, round, leader.shard, step.outbound, &step.progress_time);
        let (staged, batches) = try_join(staging.err_into(), sending).await?;
        (totals.written_bytes, totals.log_time) = (staged.byte_count, staged.log_time);
        totals.work_time = work_time + staged.build_time;
        if leader.shard == ShardId::TOPOLOGY {
            count!("merges.topology_work_us", time: totals.work_time);
            count!("merges.topology_lock_wait_us", time: step.lock_wait_time);
        } else {
            count!("merges.data_work_us", time: totals.work_time);
            count!("merges.data_lock_wait_us", time: step.lock_wait_time);
        }
        Ok((batches, totals))
    }
}

impl Leader {
    /// For how long the running step of the job `id` has made no progress. `None` if no step is running.
    pub(crate) fn get_step_idle_time(&self, id: TransactionId) -> Option<Duration> {
        let transactions = self.transactions.borrow();
        let state = transactions.participants.get(&id).and_then(|participant| participant.job.as_ref());
        let state = state.filter(|state| state.is_step_running)?;
        let progress_time = state.progress_time.get().max(state.staging.progress_time);
        Some(self.runtime.get_monotonic_time().saturating_sub(progress_time))
    }
}
