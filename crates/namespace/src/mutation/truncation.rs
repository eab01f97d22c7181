//! The part of a commit that concerns the [mark](TruncationMark) of its base.

use std::time::Duration;

use bytes::Bytes;
use pandofs_protocol::{Commit, CommitOutcome, Error, Inode, LockHolder, Truncation, VersionId};
use pandofs_runtime::codec::encode;
use pandofs_store::Write;

use super::{CallResult, Mutation};
use crate::file::RowSource;
use crate::locks::get_file_lock;
use crate::truncation::{TRUNCATION_TIMEOUT, TruncationMark};

const NO_MARK: CommitOutcome = CommitOutcome::TruncationPending(Duration::ZERO);

impl Mutation<'_, '_> {
    pub(super) fn load_mark(&mut self, inode: Inode, version: VersionId) -> CallResult<Option<TruncationMark>> {
        let source = &mut (&mut *self.transaction, self.state.shards.get_home_shard(inode));
        Ok(TruncationMark::load(inode, version, source)?)
    }

    /// The outcome of `commit`, if a truncation decides it. `is_stale` tells whether a local write has replaced its base.
    pub(super) fn check_truncation(
        &mut self,
        inode: Inode,
        commit: &Commit,
        mark: Option<TruncationMark>,
        is_stale: bool,
    ) -> CallResult<Option<CommitOutcome>> {
        let version = commit.base;
        Ok(match commit.truncation {
            Truncation::Applied(Some(holder)) => {
                // Erasing the newer version would lose saved bytes, and keeping it would mix two files.
                let is_overtaken = is_stale && self.has_expired(inode, version, holder)?;
                if is_overtaken || mark.is_some_and(|mark| mark.holder != holder) {
                    return Err(Error::TruncationExpired.into());
                }
                None
            }
            Truncation::Release(_) => return Err(Error::InvalidArgument.into()),
            Truncation::Applied(None) => None,
            _ if is_stale => None,
            Truncation::None => self.check_mark(inode, version, mark),
            Truncation::Check => Some(self.check_mark(inode, version, mark).unwrap_or(NO_MARK)),
            Truncation::Await => Some(self.await_mark(inode, version, mark).unwrap_or(NO_MARK)),
            Truncation::Announce(holder) => {
                if let Some(outcome) = self.await_mark(inode, version, mark.filter(|mark| mark.holder != holder)) {
                    return Ok(Some(outcome));
                }
                self.delete_expiry(inode, version, holder)?;
                let is_awaited = mark.is_some_and(|mark| mark.holder == holder && mark.is_awaited);
                self.write_mark(inode, version, TruncationMark { holder, is_creation: false, is_awaited });
                Some(CommitOutcome::Truncated)
            }
        })
    }

    /// What `mark` means for edits that build on the content of `version`.
    fn check_mark(&mut self, inode: Inode, version: VersionId, mark: Option<TruncationMark>) -> Option<CommitOutcome> {
        let mark = mark.filter(|mark| !mark.is_creation)?;
        if self.service.get_renewal_time(mark.holder).is_some_and(|time| !self.get_remaining_time(time).is_zero()) {
            return Some(CommitOutcome::Truncated);
        }
        // The holder may have died long ago, and readers have seen the content since.
        self.expire_mark(inode, version, mark).map(CommitOutcome::TruncationPending)
    }

    /// Asks the holder of `mark` to commit, unless it has expired.
    fn await_mark(&mut self, inode: Inode, version: VersionId, mark: Option<TruncationMark>) -> Option<CommitOutcome> {
        let mark = mark?;
        let timeout = self.expire_mark(inode, version, mark)?;
        self.write_mark(inode, version, TruncationMark { is_awaited: true, ..mark });
        Some(CommitOutcome::TruncationPending(timeout))
    }

    /// Removes `mark` if its lease has ended. Otherwise returns the time until it can end.
    fn expire_mark(&mut self, inode: Inode, version: VersionId, mark: TruncationMark) -> Option<Duration> {
        let (store, shard) = (&self.service.store, self.state.shards.get_home_shard(inode));
        // Only the home shard's leader knows the leases.
        let leading_since = store.shards.get_leadership_start(self.shard).filter(|_| self.shard == shard);
        let renewed_at = self.service.get_renewal_time(mark.holder).unwrap_or_default();
        let timeout = leading_since.map_or(TRUNCATION_TIMEOUT, |time| self.get_remaining_time(time.max(renewed_at)));
        if !timeout.is_zero() {
            return Some(timeout);
        }
        self.delete_mark(inode, version);
        if !mark.is_creation {
            let key = TruncationMark::encode_expiry_key(inode, version, mark.holder);
            self.transaction.write(shard, Write::Put { key, value: Bytes::new() });
        }
        None
    }

    fn get_remaining_time(&self, renewed_at: Duration) -> Duration {
        let now = self.service.store.router.runtime.get_monotonic_time();
        TRUNCATION_TIMEOUT.saturating_sub(self.state.pauses.get_running_time(renewed_at..now))
    }

    fn has_expired(&mut self, inode: Inode, version: VersionId, holder: LockHolder) -> CallResult<bool> {
        let source = &mut (&mut *self.transaction, self.state.shards.get_home_shard(inode));
        Ok(source.get_row(get_file_lock(inode), &TruncationMark::encode_expiry_key(inode, version, holder))?.is_some())
    }

    /// It needs no record of the file, which can have been purged.
    pub(super) fn release_mark(&mut self, commit: &Commit, holder: LockHolder) -> CallResult<CommitOutcome> {
        let (inode, version) = (commit.inode, commit.base);
        if self.load_mark(inode, version)?.is_some_and(|mark| mark.holder == holder) {
            self.delete_mark(inode, version);
        }
        self.delete_expiry(inode, version, holder)?;
        Ok(NO_MARK)
    }

    fn delete_expiry(&mut self, inode: Inode, version: VersionId, holder: LockHolder) -> CallResult<()> {
        if self.has_expired(inode, version, holder)? {
            let key = TruncationMark::encode_expiry_key(inode, version, holder);
            self.transaction.write(self.state.shards.get_home_shard(inode), Write::Delete { key });
        }
        Ok(())
    }

    /// Call when `commit` revives `inode` as another file.
    pub(super) fn update_truncation_mark(&mut self, inode: Inode, commit: &Commit) {
        if let Truncation::Applied(_) = commit.truncation {
            self.delete_mark(inode, commit.base);
        }
    }

    pub(super) fn write_mark(&mut self, inode: Inode, version: VersionId, mark: TruncationMark) {
        let key = TruncationMark::encode_key(inode, version);
        self.transaction.write(self.state.shards.get_home_shard(inode), Write::Put { key, value: encode(&mark) });
    }

    pub(super) fn delete_mark(&mut self, inode: Inode, version: VersionId) {
        let key = TruncationMark::encode_key(inode, version);
        self.transaction.write(self.state.shards.get_home_shard(inode), Write::Delete { key });
    }
}
