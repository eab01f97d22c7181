//! Changes the size of an open file.
//!
//! A truncation that a later rebase replayed would erase what other clients have saved since. So it reaches the node before
//! it returns. One to zero is only [announced](Truncation), so that readers see a rewritten file change in one step.
//! Other writers must not build on the old content, so their opens, locks and changes of size wait for its commit.

use std::rc::Rc;
use std::time::Duration;

use pandofs_chunks::{FileEditor, Manifest};
use pandofs_protocol::{Call, Commit, CommitOutcome, LockHolder, Truncation, VersionId};

use crate::commit::describe_commit;
use crate::connection::PendingCall;
use crate::dependencies::Trigger;
use crate::error::expect_reply;
use crate::file_state::FileState;
use crate::page_cache::WHOLE_FILE;
use crate::truncation_mark::HeldMark;
use crate::{Client, Error, File, Inode, NamespaceError};

/// After this many refused announcements the truncation is committed.
const MAX_ANNOUNCEMENT_COUNT: u32 = 64;
/// Renewals, pauses and changes of the leader extend a mark, so a waiter repeats its wait. It gives up after this many.
const MAX_WAIT_COUNT: u32 = 4;
/// A waiter's delay doubles between these bounds.
const MIN_POLL_DELAY: Duration = Duration::from_millis(1);
const MAX_POLL_DELAY: Duration = Duration::from_millis(50);

impl File {
    /// It never removes bytes that another client saves after it has returned.
    pub async fn set_size(&self, size: u64) -> Result<(), Error> {
        let _view_guard = self.keep_unread_version(size).await?;
        let (caller, state) = (self.get_caller(), &self.state);
        if !self.is_writable() {
            return Err(Error::WrongAccessMode);
        } else if size == 0 && !state.is_private.get() && !state.keeps_base.get() {
            // Another writer can commit an announced truncation, and would not keep the base.
            match self.apply_edit(async || self.announce_truncation().await).await {
                Err(error) if error == Error::Contended || error.is_not_found() => {}
                result => return result,
            }
        } else if size >= self.fetch_size().await? {
            return self.raise_size(size).await;
        }
        // Once the edit is made, its process cannot exit before the commit. So the wait for the kept bytes comes first.
        if size > 0 && !state.is_dirty() && !state.is_private.get() && state.editor.may_lack_chunks() {
            let trial = FileEditor::new(caller.shared.chunks.clone(), state.editor.get_base());
            trial.set_size(size)?;
            caller.wait_for_data(Box::pin(trial.flush())).await?;
            self.set_thread(caller.thread);
        }
        self.apply_edit(async || self.change_range(size..u64::MAX, |editor| editor.set_size(size)).await).await?;
        let result = caller.commit_edits(state, Trigger::Removal).await;
        result.map_err(|error| caller.mark_outcome_unknown(state.get_inode(), error))
    }

    /// Raises the size to at least `size`. It never removes bytes, whatever other clients save meanwhile.
    pub async fn extend_size(&self, size: u64) -> Result<(), Error> {
        let has_former_size = self.has_former_size(size);
        if has_former_size && size <= self.get_size() {
            return Ok(());
        }
        let _view_guard = self.keep_unread_version(u64::MAX).await?;
        // An edit without effect would still create a version. A former base needs one, because its readers see it again.
        if size <= self.fetch_size().await? && !has_former_size {
            return Ok(());
        }
        self.raise_size(size).await
    }

    async fn raise_size(&self, size: u64) -> Result<(), Error> {
        self.apply_edit(async || self.change_range(size..size, |editor| editor.extend_size(size)).await).await
    }

    async fn fetch_size(&self) -> Result<u64, Error> {
        self.get_attributes().await?;
        self.wait_for_truncation().await?;
        Ok(self.get_size())
    }

    /// Moves a writable handle past another client's truncation of its base.
    pub(crate) async fn wait_for_truncation(&self) -> Result<(), Error> {
        if self.is_writable() && self.client.wait_for_truncation(&self.state).await? {
            Box::pin(self.get_attributes()).await?;
        }
        Ok(())
    }

    /// Fails with [`Error::Contended`] if the base cannot be marked.
    async fn announce_truncation(&self) -> Result<(), Error> {
        let (client, state) = (&self.client, &self.state);
        for attempt_count in 0..MAX_ANNOUNCEMENT_COUNT {
            let mut unresolved = state.version_lock.lock().await;
            client.send_commit(state, &mut unresolved).await?;
            client.start_effect()?;
            let holder = state.get_mark_holder().unwrap_or_else(|| LockHolder(client.get_runtime().generate_random()));
            let result = client.send_truncation(state, Truncation::Announce(holder), attempt_count).await;
            if matches!(result, Err(Error::OutcomeUnknown { .. })) && state.get_mark_holder().is_none() {
                drop(HeldMark::new(client, state, holder));
            }
            match result? {
                CommitOutcome::Truncated => {
                    client.hold_truncation_mark(state, holder);
                    let clear_content = |editor: &FileEditor| {
                        editor.discard_edits();
                        editor.clear_base();
                        Ok(())
                    };
                    return self.change_range(WHOLE_FILE, clear_content).await;
                }
                CommitOutcome::Stale { attributes, content } => client.rebase_state(state, attributes, content).await?,
                CommitOutcome::TruncationPending(timeout) => {
                    drop(unresolved);
                    client.wait_for_mark(state, timeout).await?;
                }
                _ => break,
            }
        }
        Err(Error::Contended)
    }
}

impl Client {
    /// Waits until another client's truncation of the base of `state` is committed or has expired. Returns whether there was one.
    pub(crate) async fn wait_for_truncation(&self, state: &FileState) -> Result<bool, Error> {
        if state.editor.is_base_cleared()
            || state.editor.get_base().get_size() == 0
            || self.check_truncation(state.get_inode(), state.get_base_version(), None).await?.is_none()
        {
            return Ok(false);
        }
        Box::pin(self.wait_for_mark(state, Duration::ZERO)).await.map(|()| true)
    }

    /// Waits until the base of `state` has no mark of another client. `timeout` is the time until that mark can expire.
    async fn wait_for_mark(&self, state: &FileState, mut timeout: Duration) -> Result<(), Error> {
        let (runtime, version, holder) = (self.get_runtime(), state.get_base_version(), state.get_mark_holder());
        // Another thread can move the base, or mark it.
        let has_changed = || {
            state.get_base_version() != version || state.get_mark_holder().is_some_and(|other| Some(other) != holder)
        };
        for _ in 0..=MAX_WAIT_COUNT {
            let (deadline, mut delay) = (runtime.get_monotonic_time() + timeout, MIN_POLL_DELAY);
            while runtime.get_monotonic_time() < deadline {
                match self.check_truncation(state.get_inode(), version, None).await? {
                    _ if has_changed() => return Ok(()),
                    None => return Ok(()),
                    // The holder of a new mark does not know of this waiter.
                    Some(false) => break,
                    Some(true) => runtime.sleep(delay).await,
                }
                delay = (delay * 2).min(MAX_POLL_DELAY);
            }
            if has_changed() {
                return Ok(());
            }
            match self.send_truncation(state, Truncation::Await, 0).await {
                Ok(CommitOutcome::TruncationPending(remaining)) if !remaining.is_zero() => timeout = remaining,
                // The mark is gone, or the node would refuse a commit too.
                Ok(_) | Err(Error::Namespace(_)) => return Ok(()),
                Err(error) => return Err(error),
            }
        }
        Err(Error::Contended)
    }

    /// Call when the node that has served a commit could not tell whether the mark of its base is valid.
    pub(crate) async fn follow_truncation(&self, state: &Rc<FileState>) -> Result<(), Error> {
        let writer = self.with_credentials(state.writer.borrow().clone());
        match writer.send_truncation(state, Truncation::Check, 0).await {
            Ok(CommitOutcome::Truncated) => self.clear_base(state).await,
            Ok(CommitOutcome::TruncationPending(timeout)) => {
                self.get_runtime().sleep(timeout.min(MAX_POLL_DELAY)).await
            }
            // The next commit has the same outcome.
            Ok(_) | Err(Error::Namespace(_)) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Whether a client waits for the mark of `version`, or `None` if it has none. Renews the lease of `holder`.
    pub(crate) async fn check_truncation(
        &self,
        inode: Inode,
        version: VersionId,
        holder: Option<LockHolder>,
    ) -> Result<Option<bool>, Error> {
        expect_reply!(self.send_call(Call::CheckTruncation { inode, version, holder }).await?, Truncation)
    }

    async fn send_truncation(
        &self,
        state: &FileState,
        truncation: Truncation,
        stale_count: u32,
    ) -> Result<CommitOutcome, Error> {
        let mut lock_holder = state.get_locks().get_registration();
        loop {
            // After an eviction there is no registration, so the node would accept the call.
            state.check_not_fenced()?;
            let commit = describe_commit(state, &Manifest::default(), state.get_last_edit());
            let commit = Commit { truncation, stale_count, lock_holder, ..commit };
            let mut call = PendingCall::new(self.credentials.clone(), Call::Commit(commit));
            match self.shared.connection.send_call(&mut call).await {
                // A release does not wait for this call. The second attempt names no holder, so no release can fail it.
                Err(Error::Namespace(NamespaceError::LocksLost))
                    if lock_holder.is_some() && lock_holder != state.get_locks().get_registration() =>
                {
                    lock_holder = None
                }
                result => return expect_reply!(result.inspect_err(|&error| state.observe_error(error))?, Commit),
            }
        }
    }
}
