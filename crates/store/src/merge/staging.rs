//! Logs the writes of a job ahead of its commit, in parts, so that no log entry grows with the job.

use std::time::Duration;

use pandofs_runtime::probe;
use tokio::sync::oneshot;

use super::Merges;
use crate::StoreError;
use crate::shard::command::{Command, TransactionId};
use crate::shard::leader::Leader;

/// The longest wait for a checkpoint before each part of a job that exceeds its write budget.
const MAX_CHECKPOINT_WAIT: Duration = Duration::from_millis(500);

impl Merges {
    /// Stages the writes of the job `id`, if they exceed `max_unstaged_bytes`. At most two parts precede a local call in the
    /// log. Nothing waits for the last two, which the `Prepare` follows there.
    pub(super) async fn stage_writes(&self, leader: &Leader, id: TransactionId) -> Result<(), StoreError> {
        let options = &self.shards.options;
        let writes = leader.update_job(id, |state| {
            (state.writes.get_byte_count() > options.max_unstaged_bytes).then(|| std::mem::take(&mut state.writes))
        })?;
        let mut unapplied: [Option<oneshot::Receiver<()>>; 2] = [None, None];
        for (index, writes) in writes.unwrap_or_default().split_into_parts(options.job_part_bytes).enumerate() {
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
            *slot = Some(leader.try_propose(Command::Stage { id, part_index, writes })?);
        }
        Ok(())
    }
}
