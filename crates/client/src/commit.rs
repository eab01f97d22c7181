//! Moves the base of an open file: forward to its own edits by a commit, or to another writer's version by a refresh.
//!
//! A commit names the version that it replaces. If another client of this site has replaced that version first, the
//! edits are applied to that client's version and committed again. This orders the writers of a site, and makes appends
//! atomic across them. A commit whose outcome is unknown is resolved, with its request id, before the base moves again:
//! applying its appends a second time would duplicate them.

use std::rc::Rc;
use std::time::Duration;

use pandofs_chunks::Manifest;
use pandofs_protocol::{Call, Commit, CommitOutcome, FileLocation, NewContent, OpenFile, Reply};
use pandofs_runtime::probe;

use crate::connection::{CALL_TIMEOUT, PendingCall};
use crate::error::expect_reply;
use crate::file_state::{EditMark, FileState};
use crate::revival::Revival;
use crate::{AccessMask, Client, Error, Inode, NamespaceError, TimeUpdate};

/// The maximum delay before a stale commit is repeated grows by this much with each attempt.
const REBASE_DELAY_STEP: Duration = Duration::from_micros(500);
/// How long an edit can stay uncommitted while the site is available.
const COMMIT_DELAY: Duration = Duration::from_secs(5);

pub(crate) struct PendingCommit {
    /// A [`Call::Commit`], or with `revival` the [`Call::Create`] that has replaced it.
    call: PendingCall,
    revival: Option<Revival>,
    manifest: Manifest,
    mark: EditMark,
}

/// `manifest` is the result of the last flush of `state`.
fn describe_content(state: &FileState, manifest: &Manifest, mark: EditMark) -> NewContent {
    let epochs = state.editor.get_flushed_epochs();
    NewContent { manifest: manifest.to_bytes(), mtime: TimeUpdate::At(mark.mtime), epochs }
}

/// The last known location of a file whose record is purged. One whose name was never seen comes back in the root.
fn get_purged_location(state: &FileState) -> FileLocation {
    let (inode, known) = (state.get_inode(), state.known_path.borrow().location.clone());
    let (parent, name) =
        known.map_or_else(|| (Inode::ROOT, format!("recovered-{inode}").into()), |known| (known.parent, known.name));
    FileLocation { inode, parent, name, is_deleted: true, is_local_unlink: state.is_unlinked.get() }
}

impl Client {
    /// Saves all edits that were made before the call. After an error they are kept, and a later call can save them.
    pub(crate) async fn commit_edits(&self, state: &Rc<FileState>) -> Result<(), Error> {
        if !state.is_dirty() {
            return Ok(());
        }
        self.commit_locked(state, &mut *state.version_lock.lock().await).await
    }

    /// Commits `state` at intervals while it has edits, so that a slowly growing log is visible, and counts as lag.
    pub(crate) fn start_commit_timer(&self, state: &Rc<FileState>) {
        if state.has_commit_timer.replace(true) {
            return;
        }
        let (client, state) = (self.clone(), Rc::downgrade(state));
        self.get_runtime().spawn(async move {
            loop {
                client.get_runtime().sleep(COMMIT_DELAY).await;
                let Some(state) = state.upgrade() else { return };
                if !state.is_dirty() || state.is_unlinked.get() || state.check_not_fenced().is_err() {
                    return state.has_commit_timer.set(false);
                }
                let mut unresolved = state.version_lock.lock().await;
                // The holder of the lock may have been a failed `close`, whose edits are discarded.
                if state.writer_count.get() > 0
                    && let Err(error) = client.commit_locked(&state, &mut unresolved).await
                {
                    tracing::warn!(inode = ?state.get_inode(), %error, "a periodic commit failed");
                }
            }
        });
    }

    /// `unresolved` is the value that the version lock guards.
    async fn commit_locked(&self, state: &Rc<FileState>, unresolved: &mut Option<PendingCommit>) -> Result<(), Error> {
        let writer = self.with_credentials(state.writer.borrow().clone());
        if unresolved.is_some() {
            writer.send_commit(state, unresolved).await?;
        }
        let (runtime, mut deadline, mut attempt_count) = (self.get_runtime(), None, 0);
        while state.is_dirty() {
            state.check_not_fenced()?;
            if state.is_unlinked.get() {
                // No version is needed, but the edits must not accumulate in memory.
                if state.editor.needs_commit() {
                    state.editor.mark_committed(state.editor.flush().await?);
                }
                break;
            }
            *unresolved = Some(writer.prepare_commit(state).await?);
            if writer.send_commit(state, unresolved).await? {
                break;
            }
            let now = runtime.get_monotonic_time();
            if now >= *deadline.get_or_insert(now + CALL_TIMEOUT) {
                return Err(Error::Contended);
            }
            if attempt_count > 0 {
                runtime.sleep_with_jitter(REBASE_DELAY_STEP * attempt_count).await;
            }
            attempt_count += 1;
        }
        Ok(())
    }

    async fn prepare_commit(&self, state: &FileState) -> Result<PendingCommit, Error> {
        let mark = state.get_last_edit();
        let manifest = state.editor.flush().await?;
        state.check_not_fenced()?;
        let call = Call::Commit(Commit {
            inode: state.get_inode(),
            base: state.get_base_version(),
            content: describe_content(state, &manifest, mark),
            rebase_on_remote: false,
            opened_at: state.opened_at.get(),
            lock_holder: state.locks.get_registration(),
        });
        Ok(PendingCommit { call: PendingCall::new(self.credentials.clone(), call), revival: None, manifest, mark })
    }

    /// Returns whether the edits were saved. `unresolved` is cleared once the outcome is known.
    async fn send_commit(&self, state: &Rc<FileState>, unresolved: &mut Option<PendingCommit>) -> Result<bool, Error> {
        while let Some(pending) = unresolved {
            let result = self.shared.connection.send_call(&mut pending.call).await;
            if let Err(error @ Error::OutcomeUnknown { .. }) = result {
                return Err(error);
            }
            let PendingCommit { revival, manifest, mark, .. } = unresolved.take().expect("the loop has matched it");
            let outcome = match (revival, result) {
                (Some(revival), result) => self.finish_revival(revival, result).await.map(CommitOutcome::Committed),
                (None, Err(Error::Namespace(NamespaceError::StaleInode))) => {
                    Ok(CommitOutcome::Deleted(get_purged_location(state)))
                }
                (None, result) => result.and_then(|reply| expect_reply!(reply, Commit)),
            };
            match outcome {
                Ok(CommitOutcome::Committed(attributes)) => {
                    return state.mark_committed(attributes, manifest, mark).map(|()| true);
                }
                Ok(CommitOutcome::Stale { attributes, content }) => {
                    probe!("client.commit_rebased");
                    state.rebase(attributes, content)?;
                }
                Ok(CommitOutcome::Deleted(location)) if location.is_local_unlink => state.is_unlinked.set(true),
                Ok(CommitOutcome::Deleted(location)) => {
                    let content = describe_content(state, &manifest, mark);
                    let (call, revival) = self.prepare_revival(state, location, content).await?;
                    *unresolved = Some(PendingCommit { call, revival: Some(revival), manifest, mark });
                }
                // Another writer has brought the file back first, or its parent has just been deleted.
                Err(Error::Namespace(NamespaceError::AlreadyRevived | NamespaceError::NotFound)) => {}
                Err(Error::Namespace(NamespaceError::OutdatedChunks { required })) => {
                    probe!("client.commit_outdated");
                    state.editor.require_epochs(required);
                }
                Err(error) => {
                    state.observe_error(error);
                    return Err(error);
                }
            }
        }
        Ok(false)
    }

    /// Moves `state` to the current version. If it must keep its own line instead, returns that version.
    pub(crate) async fn refresh_state(
        &self,
        state: &Rc<FileState>,
        mask: AccessMask,
    ) -> Result<Option<OpenFile>, Error> {
        let mut unresolved = state.version_lock.lock().await;
        let mut current = self.fetch_file(state.get_inode(), mask, true).await?;
        if current.content.version != state.get_base_version() && state.is_dirty() {
            self.commit_locked(state, &mut unresolved).await?;
            current = self.fetch_file(state.get_inode(), mask, true).await?;
        }
        state.is_outdated.set(false);
        if current.content.version == state.get_base_version() {
            return Ok(None);
        }
        if state.is_unlinked.get() {
            return Ok(Some(current));
        }
        let is_read_only = state.writer_count.get() == 0 && !state.is_dirty();
        let successor = if is_read_only { Some(current.clone()) } else { self.fetch_successor(state).await? };
        let Some(OpenFile { attributes, content, .. }) = successor else { return Ok(Some(current)) };
        let is_current = content.version >= current.content.version;
        state.rebase(attributes, content)?;
        Ok((!is_current).then_some(current))
    }

    /// The version with which a writer of this site has replaced the base of `state`, if there is one.
    async fn fetch_successor(&self, state: &FileState) -> Result<Option<OpenFile>, Error> {
        let writer = self.with_credentials(state.writer.borrow().clone());
        match writer.send_call(Call::CheckVersion { inode: state.get_inode(), base: state.get_base_version() }).await? {
            Reply::Done => Ok(None),
            reply => expect_reply!(reply, File).map(Some),
        }
    }

    pub(crate) async fn fetch_file(&self, inode: Inode, mask: AccessMask, is_open: bool) -> Result<OpenFile, Error> {
        expect_reply!(self.send_call(Call::Open { inode, mask, is_open }).await?, File)
    }
}
