//! Logs the writes and locks of a job ahead of its commit, in parts, so that no log entry grows with the job.

use std::time::Duration;

use bytes::Bytes;
use pandofs_runtime::probe;
use tokio::sync::oneshot;

use super::Merges;
use super::job::JobState;
use super::runs::build_run;
use crate::shard::command::{Command, TransactionId};
use crate::shard::leader::Leader;
use crate::{ComputePool, LockId, StoreError, WriteBatch};

/// The longest wait for a checkpoint before each part of a job that exceeds its write budget.
const MAX_CHECKPOINT_WAIT: Duration = Duration::from_millis(500);

/// An encoded run, which can be empty, and the writes that follow it.
pub(super) struct StageableWrites {
    run: Bytes,
    rows: WriteBatch,
}

impl StageableWrites {
    pub fn get_byte_count(&self) -> usize {
        self.run.len() + self.rows.get_byte_count()
    }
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
    /// Takes the writes of the job `id` if they exceed `max_unstaged_bytes`. From `min_run_bytes` on, a worker thread turns most
    /// of them into a run.
    pub(super) async fn take_stageable_writes(
        &self,
        leader: &Leader,
        id: TransactionId,
        mut pool: ComputePool,
    ) -> Result<StageableWrites, StoreError> {
        let (options, application) = (&self.shards.options, self.shards.get_application());
        let (rows, progress_time) = leader.update_job(id, |state| {
            let is_due = state.writes.get_byte_count() > options.max_unstaged_bytes;
            (
                if is_due { std::mem::take(&mut state.writes) } else { WriteBatch::default() },
                state.progress_time.clone(),
            )
        })?;
        let filter = application.get_observed_key_filter(leader.shard);
        let Some(is_observed) = filter.filter(|_| rows.get_byte_count() > options.min_run_bytes) else {
            return Ok(StageableWrites { run: Bytes::new(), rows });
        };
        let history_tags = application.get_history_tags();
        progress_time.set(Duration::MAX);
        pool.thread_count = 1;
        let (run, rows) = pool.run_computations([move || build_run(&rows, is_observed, history_tags)]).await.remove(0);
        progress_time.set(leader.runtime.get_monotonic_time());
        Ok(StageableWrites { run: run.map(|run| run.to_bytes()).unwrap_or_default(), rows })
    }

    /// Stages `writes` and the locks of the job `id`. At most two parts precede a local call in the log. Nothing waits for the
    /// last two, which the `Prepare` follows there.
    pub(super) async fn stage_writes(
        &self,
        leader: &Leader,
        id: TransactionId,
        StageableWrites { run, rows }: StageableWrites,
    ) -> Result<(), StoreError> {
        let options = &self.shards.options;
        let mut unapplied: [Option<oneshot::Receiver<()>>; 2] = [None, None];
        let fragment_count = run.len().div_ceil(options.job_part_bytes);
        let fragments = run.chunks(options.job_part_bytes).zip(1..).map(|(fragment, number)| Part::Run {
            fragment: run.slice_ref(fragment),
            is_last: number == fragment_count,
        });
        let parts = fragments.chain(rows.split_into_parts(options.job_part_bytes).map(Part::Writes));
        for (index, part) in parts.chain(take_lock_parts(leader, id, options.job_part_bytes)).enumerate() {
            let slot = &mut unapplied[index % 2];
            if let Some(applied) = slot.take() {
                probe!("store.writes_staged_in_parts");
                applied.await.map_err(|_| StoreError::Aborted)?;
            }
            if index * options.job_part_bytes > 2 * options.merge_write_budget {
                let _ = leader
                    .runtime
                    .run_with_timeout(MAX_CHECKPOINT_WAIT, self.shards.consensus.wait_for_checkpoint())
                    .await;
            }
            // Nothing may run between this check and the proposal: a part of an aborted job could follow one of the next.
            let part_index = leader.update_job(id, |state| {
                state.progress_time.set(leader.runtime.get_monotonic_time());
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
}
