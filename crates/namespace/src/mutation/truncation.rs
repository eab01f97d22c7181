//! The part of a commit that concerns the [mark](TruncationMark) of its base.

use pandofs_protocol::{Commit, CommitOutcome, Error, Inode, Truncation};
use pandofs_runtime::codec::encode;
use pandofs_store::Write;

use super::{CallResult, Mutation};
use crate::truncation::TruncationMark;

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
        let (mark, outcome) =
            match (commit.truncation, stored.filter(|mark| !mark.get_remaining_time(timestamp).is_zero())) {
                // The newer version has kept the content. Erasing it would lose saved bytes, and keeping it would mix two files.
                (Truncation::Applied, _) if is_stale && stored.is_some() => return Err(Error::TruncationExpired.into()),
                _ if is_stale => return Ok(None),
                (Truncation::Applied, _) | (Truncation::None, None) => return Ok(None),
                (Truncation::None, Some(_)) => (None, CommitOutcome::Truncated),
                (Truncation::Announce, None) | (Truncation::Renew, _) => {
                    (Some(TruncationMark { timestamp, is_awaited: false }), CommitOutcome::Truncated)
                }
                (Truncation::Announce | Truncation::Await, mark) => {
                    let timeout = mark.map(|mark| mark.get_remaining_time(timestamp)).unwrap_or_default();
                    (
                        mark.map(|mark| TruncationMark { is_awaited: true, ..mark }),
                        CommitOutcome::TruncationPending(timeout),
                    )
                }
            };
        if let Some(mark) = mark {
            self.transaction
                .write(shard, Write::Put { key: TruncationMark::encode_key(inode, commit.base), value: encode(&mark) });
        }
        Ok(Some(outcome))
    }

    /// Call when `commit` creates a version of `inode`.
    pub(super) fn update_truncation_mark(&mut self, inode: Inode, commit: &Commit) {
        if commit.truncation == Truncation::Applied {
            let key = TruncationMark::encode_key(inode, commit.base);
            self.transaction.write(self.state.shards.get_home_shard(inode), Write::Delete { key });
        }
    }
}
