//! Changes the size of an open file.
//!
//! A truncation that a later rebase replayed would erase what other clients have saved since. So it reaches the node before
//! it returns. One to zero is only [announced](Truncation), so that readers see a rewritten file change in one step.
//! Other writers must not build on the old content, so their opens, locks and changes of size wait for its commit.

use std::rc::{Rc, Weak};
use std::time::Duration;

use pandofs_chunks::{FileEditor, Manifest};
use pandofs_protocol::{Call, Commit, CommitOutcome, Truncation};

use crate::commit::describe_commit;
use crate::connection::PendingCall;
use crate::dependencies::Trigger;
use crate::error::expect_reply;
use crate::file_state::FileState;
use crate::page_cache::WHOLE_FILE;
use crate::{Client, Error, File};

/// After this many refused announcements the truncation is committed.
const MAX_ANNOUNCEMENT_COUNT: u32 = 64;
/// A pause of the node extends a mark, so a waiter repeats its wait. After a clock step, a mark may not age at all.
const MAX_WAIT_COUNT: u32 = 4;
/// A waiter's delay doubles between these bounds.
const MIN_POLL_DELAY: Duration = Duration::from_millis(1);
const MAX_POLL_DELAY: Duration = Duration::from_millis(50);
/// The delays after which a client checks whether another waits for its truncation. Its periodic commit follows.
const WAITER_CHECK_DELAYS_MS: [u64; 6] = [50, 100, 200, 400, 800, 1600];
/// The time that another client gets to save a file that it has created, which leaves no mark.
const CREATION_TIME: Duration = Duration::from_millis(200);

impl File {
    /// It never removes bytes that another client saves after it has returned.
    pub async fn set_size(&self, size: u64) -> Result<(), Error> {
        let (caller, state) = (self.get_caller(), &self.state);
        if !self.is_writable() {
            return Err(Error::WrongAccessMode);
        } else if size == 0 && !state.is_unlinked.get() {
            self.wait_for_creator().await?;
            self.set_thread(caller.thread);
            match self.apply_edit(async || self.announce_truncation().await).await {
                Err(error) if error == Error::Contended || error.is_not_found() => {}
                result => return result,
            }
        } else if size >= self.fetch_size().await? {
            return self.raise_size(size).await;
        }
        self.apply_edit(async || self.change_range(size..u64::MAX, |editor| editor.set_size(size)).await).await?;
        let result = caller.commit_edits(state, Trigger::Removal).await;
        result.map_err(|error| caller.mark_outcome_unknown(state.get_inode(), error))
    }

    /// Raises the size to at least `size`. It never removes bytes, whatever other clients save meanwhile.
    pub async fn extend_size(&self, size: u64) -> Result<(), Error> {
        // An edit without effect would still create a version.
        if size <= self.fetch_size().await? {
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

    /// Keeps two clients that write a new file at once from mixing their content.
    async fn wait_for_creator(&self) -> Result<(), Error> {
        let (client, known, version) = (&self.client, self.get_known_attributes(), self.state.get_base_version());
        let is_new = known.size == 0 && known.atime == known.mtime && version.origin == client.get_site();
        if !is_new || client.shared.created_files.borrow_mut().get(known.inode).is_some() {
            return Ok(());
        }
        let age = Duration::from_nanos(client.get_router().clock.get_highest_timestamp().saturating_sub(version.time));
        let (runtime, mut delay) = (client.get_runtime(), MIN_POLL_DELAY);
        let deadline = runtime.get_monotonic_time() + CREATION_TIME.saturating_sub(age);
        while runtime.get_monotonic_time() < deadline && self.get_attributes().await?.version == Some(version) {
            runtime.sleep(delay).await;
            delay = (delay * 2).min(MAX_POLL_DELAY);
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
            let truncation = if state.editor.is_base_cleared() { Truncation::Renew } else { Truncation::Announce };
            match client.send_truncation(state, truncation, attempt_count).await? {
                CommitOutcome::Truncated => {
                    client.get_runtime().spawn(client.clone().serve_waiters(Rc::downgrade(state)));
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
                    client.poll_truncation(state, timeout).await?;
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
        for wait_count in 0..MAX_WAIT_COUNT {
            if state.editor.is_base_cleared() || self.check_truncation(state).await?.is_none() {
                return Ok(wait_count > 0);
            }
            match Box::pin(self.send_truncation(state, Truncation::Await, 0)).await {
                Ok(CommitOutcome::TruncationPending(timeout)) if !timeout.is_zero() => {
                    self.poll_truncation(state, timeout).await?
                }
                // The mark has expired, or the node would refuse a commit too.
                Ok(_) | Err(Error::Namespace(_)) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }

    async fn poll_truncation(&self, state: &FileState, timeout: Duration) -> Result<(), Error> {
        let (runtime, mut delay) = (self.get_runtime(), MIN_POLL_DELAY);
        let deadline = runtime.get_monotonic_time() + timeout;
        while runtime.get_monotonic_time() < deadline
            && !state.editor.is_base_cleared()
            && self.check_truncation(state).await?.is_some()
        {
            runtime.sleep(delay).await;
            delay = (delay * 2).min(MAX_POLL_DELAY);
        }
        Ok(())
    }

    /// Commits the truncation of `state` early if another client waits for it.
    async fn serve_waiters(self, state: Weak<FileState>) {
        let version = state.upgrade().map(|state| state.get_base_version());
        for delay in WAITER_CHECK_DELAYS_MS.map(Duration::from_millis) {
            self.get_runtime().sleep(delay).await;
            let is_pending =
                |state: &Rc<FileState>| state.editor.is_base_cleared() && Some(state.get_base_version()) == version;
            let Some(state) = state.upgrade().filter(is_pending) else { return };
            if self.check_truncation(&state).await == Ok(Some(true)) && is_pending(&state) {
                // The periodic commit repeats it after an error.
                let _ = self.commit_edits(&state, Trigger::Timer).await;
            }
        }
    }

    async fn check_truncation(&self, state: &FileState) -> Result<Option<bool>, Error> {
        let call = Call::CheckTruncation { inode: state.get_inode(), version: state.get_base_version() };
        expect_reply!(self.send_call(call).await?, Truncation)
    }

    async fn send_truncation(
        &self,
        state: &FileState,
        truncation: Truncation,
        stale_count: u32,
    ) -> Result<CommitOutcome, Error> {
        let commit = describe_commit(state, &Manifest::default(), state.get_last_edit());
        let mut call =
            PendingCall::new(self.credentials.clone(), Call::Commit(Commit { truncation, stale_count, ..commit }));
        let result = self.shared.connection.send_call(&mut call).await;
        expect_reply!(result.inspect_err(|&error| state.observe_error(error))?, Commit)
    }
}
