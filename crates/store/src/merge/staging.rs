//! Logs the writes and locks of a job ahead of its commit, in parts, so that no log entry grows with the job.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_runtime::probe;
use tokio::sync::oneshot;

use super::Merges;
use super::job::JobState;
use super::runs::build_run;
use crate::shard::command::{Command, TransactionId};
use crate::shard::leader::Leader;
use crate::{ComputePool, LockId, Shards, StoreError, WriteBatch};

/// The longest wait for a checkpoint before each part of a job that exceeds its write budget.
const MAX_CHECKPOINT_WAIT: Duration = Duration::from_millis(500);

/// The progress of one job's staging on one shard.
#[derive(Default)]
pub(super) struct Staging {
    /// Like [`JobState::progress_time`].
    pub progress_time: Duration,
    byte_count: usize,
    /// The result of a staging that continues during the next step.
    deferred: Option<oneshot::Receiver<Result<StagingTotals, StoreError>>>,
}

#[derive(Default)]
pub(super) struct StagingTotals {
    /// The logged size of the writes.
    pub byte_count: usize,
    /// The waits for a run to be built, and for the log.
    pub build_time: Duration,
    pub log_time: Duration,
}

enum Part {
    Writes(WriteBatch),
    Locks(Bytes),
    Run { fragment: Bytes, is_last: bool },
}

/// The whole parts of the locks of the job `id` that are not staged yet.
fn take_lock_parts(leader: &Leader, id: TransactionId, part_bytes: usize) -> impl Iterator<Item = Part> {
    std::iter::from_fn(move || {
        let mut transactions = leader.transactions.borrow_mut();
        let participant = transactions.participants.get_mut(&id)?;
        let JobState { staged_lock_count: staged_count, unstaged_set_locks, .. } = participant.job.as_deref_mut()?;
        let lock_count = part_bytes.div_ceil(size_of::<LockId>());
        if let Some(start) = unstaged_set_locks.len().checked_sub(lock_count * size_of::<LockId>()) {
            probe!("store.locks_staged");
            return Some(Part::Locks(unstaged_set_locks.drain(start..).as_slice().to_vec().into()));
        }
        let end = Some(*staged_count + lock_count).filter(|&end| end <= participant.locks.get_count())?;
        probe!("store.locks_staged");
        Some(Part::Locks(participant.locks.encode(std::mem::replace(staged_count, end)..end)))
    })
}

impl Merges {
    /// Stages the writes and locks of the job `id` after those of its earlier steps. If `may_defer` is set, that can continue after
    /// the return, and a further call must precede the `Prepare`.
    pub(super) async fn stage_step(
        &self,
        leader: &Rc<Leader>,
        id: TransactionId,
        pool: ComputePool,
        may_defer: bool,
    ) -> Result<StagingTotals, StoreError> {
        let mut totals = StagingTotals::default();
        if let Some(deferred) = leader.update_job(id, |state| state.staging.deferred.take())? {
            let start = leader.runtime.get_monotonic_time();
            let earlier = deferred.await.map_err(|_| StoreError::Aborted)??;
            totals.log_time = earlier.log_time.min(leader.runtime.get_monotonic_time() - start);
        }
        let rows = leader.update_job(id, |state| {
            let is_due = state.writes.get_byte_count() > self.shards.options.max_unstaged_bytes;
            if is_due { std::mem::take(&mut state.writes) } else { WriteBatch::default() }
        })?;
        let is_deferred = may_defer && rows.get_byte_count() > self.shards.options.min_run_bytes;
        let staging = stage_rows(self.shards.clone(), leader.clone(), id, pool, rows);
        if is_deferred {
            probe!("store.staging_overlapped_next_step");
            let (sender, receiver) = oneshot::channel();
            leader.update_job(id, |state| state.staging.deferred = Some(receiver))?;
            leader.spawn(async move { drop(sender.send(staging.await)) });
        } else {
            let own = staging.await?;
            (totals.build_time, totals.log_time) = (own.build_time, totals.log_time + own.log_time);
        }
        let byte_count = leader.update_job(id, |state| state.staging.byte_count + state.writes.get_byte_count())?;
        Ok(StagingTotals { byte_count, ..totals })
    }
}

/// If the shard's `RunThreshold` is exceeded, a worker thread turns most of `rows` into a run.
async fn stage_rows(
    shards: Rc<Shards>,
    leader: Rc<Leader>,
    id: TransactionId,
    mut pool: ComputePool,
    mut rows: WriteBatch,
) -> Result<StagingTotals, StoreError> {
    let (application, start) = (shards.get_application(), leader.runtime.get_monotonic_time());
    let (filter, mut run) = (application.get_observed_key_filter(leader.shard), Bytes::new());
    let is_run =
        shards.get_replica(leader.shard).borrow_mut().run_threshold.add_step(rows.get_byte_count(), &shards.options);
    if let Some(is_observed) = filter.filter(|_| is_run) {
        let history_tags = application.get_history_tags();
        leader.update_job(id, |state| state.staging.progress_time = Duration::MAX)?;
        pool.thread_count = 1;
        let built = pool.run_computations([move || build_run(&rows, is_observed, history_tags)]).await.remove(0);
        (run, rows) = (built.0.map(|run| run.to_bytes()).unwrap_or_default(), built.1);
    }
    let (built_at, byte_count) = (leader.runtime.get_monotonic_time(), run.len() + rows.get_byte_count());
    leader.update_job(id, |state| {
        state.staging.progress_time = built_at;
        state.staging.byte_count += byte_count;
    })?;
    propose_parts(&shards, &leader, id, run, rows).await?;
    let log_time = leader.runtime.get_monotonic_time() - built_at;
    Ok(StagingTotals { byte_count, build_time: built_at - start, log_time })
}

/// Logs the encoded `run`, which can be empty, `rows`, and the locks of the job `id`. At most two parts precede a local call in the
/// log. Nothing waits for the last two, which the `Prepare` follows there.
async fn propose_parts(
    shards: &Shards,
    leader: &Leader,
    id: TransactionId,
    run: Bytes,
    rows: WriteBatch,
) -> Result<(), StoreError> {
    let options = &shards.options;
    let mut unapplied: [Option<oneshot::Receiver<()>>; 2] = [None, None];
    let fragment_count = run.len().div_ceil(options.job_part_bytes);
    let fragments = run
        .chunks(options.job_part_bytes)
        .zip(1..)
        .map(|(fragment, number)| Part::Run { fragment: run.slice_ref(fragment), is_last: number == fragment_count });
    let parts = fragments.chain(rows.split_into_parts(options.job_part_bytes).map(Part::Writes));
    for (index, part) in parts.chain(take_lock_parts(leader, id, options.job_part_bytes)).enumerate() {
        let slot = &mut unapplied[index % 2];
        if let Some(applied) = slot.take() {
            probe!("store.writes_staged_in_parts");
            applied.await.map_err(|_| StoreError::Aborted)?;
        }
        if index * options.job_part_bytes > 2 * options.merge_write_budget {
            let _ = leader.runtime.run_with_timeout(MAX_CHECKPOINT_WAIT, shards.consensus.wait_for_checkpoint()).await;
        }
        // Nothing may run between this check and the proposal: a part of an aborted job could follow one of the next.
        let part_index = leader.update_job(id, |state| {
            state.staging.progress_time = leader.runtime.get_monotonic_time();
            state.staged_part_count += 1;
            state.staged_part_count - 1
        })?;
        *slot = Some(leader.try_propose(match part {
            Part::Writes(writes) => Command::Stage { id, part_index, writes },
            Part::Run { fragment, is_last } => Command::StageRun { id, part_index, fragment, is_last },
            Part::Locks(locks) => Command::StageLocks { id, part_index, locks },
        })?);
    }
    Ok(())
}
