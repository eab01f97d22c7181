//! The part of a commit that concerns the [mark](TruncationMark) of its base.

use std::time::Duration;

use pandofs_protocol::{Commit, CommitOutcome, Error, Inode, Truncation};
use pandofs_runtime::codec::encode;
use pandofs_store::Write;

use super::{CallResult, Mutation};
use crate::truncation::{TRUNCATION_TIMEOUT, TruncationMark};

impl Mutation<'_, '_> {
    /// The outcome of `commit`, if a truncation decides it. `is_stale` tells whether a local write has replaced its base.
    pub(super) fn check_truncation(
        &mut self,
        inode: Inode,
        commit: &Commit,
        is_stale: bool,
    ) -> CallResult<Option<CommitOutcome>> {
        let shard = self.state.shards.get_home_shard(inode);
        let stored = TruncationMark::load(inode, commit.base, &mut (&mut *self.transaction, shard))?;
        let timestamp = self.transaction.get_timestamp();
        let timeout = stored.map(|mark| self.get_remaining_time(mark, timestamp)).unwrap_or_default();
        let (mark, outcome) = match (commit.truncation, stored.filter(|_| !timeout.is_zero())) {
            // The newer version has kept the content. Erasing it would lose saved bytes, and keeping it would mix two files.
            (Truncation::Applied, _) if is_stale && stored.is_some() => return Err(Error::TruncationExpired.into()),
            _ if is_stale => return Ok(None),
            (Truncation::Applied, _) | (Truncation::None, None) => return Ok(None),
            (Truncation::None, Some(_)) => (None, CommitOutcome::Truncated),
            (Truncation::Announce, None) | (Truncation::Renew, _) => {
                (Some(TruncationMark { timestamp, is_awaited: false }), CommitOutcome::Truncated)
            }
            (Truncation::Announce | Truncation::Await, mark) => (
                mark.map(|mark| TruncationMark { is_awaited: true, ..mark }),
                CommitOutcome::TruncationPending(timeout),
            ),
        };
        if let Some(mark) = mark {
            self.transaction
                .write(shard, Write::Put { key: TruncationMark::encode_key(inode, commit.base), value: encode(&mark) });
        }
        Ok(Some(outcome))
    }

    /// The time from `timestamp` until `mark` expires. Pauses of this leader do not count, because its client could not
    /// commit then. Pauses before its term do: excluding them could restore a mark that the previous leader has ignored.
    fn get_remaining_time(&self, mark: TruncationMark, timestamp: u64) -> Duration {
        let (store, age) = (&self.service.store, Duration::from_nanos(timestamp.saturating_sub(mark.timestamp)));
        let now = store.router.runtime.get_monotonic_time();
        let start_time = store.shards.get_leadership_start(self.shard).unwrap_or(now).max(now.saturating_sub(age));
        let paused_time = now.saturating_sub(start_time) - self.state.pauses.get_running_time(start_time..now);
        (TRUNCATION_TIMEOUT + paused_time).saturating_sub(age)
    }

    /// Call when `commit` creates a version of `inode`.
    pub(super) fn update_truncation_mark(&mut self, inode: Inode, commit: &Commit) {
        if commit.truncation == Truncation::Applied {
            let key = TruncationMark::encode_key(inode, commit.base);
            self.transaction.write(self.state.shards.get_home_shard(inode), Write::Delete { key });
        }
    }
}
