//! Moves the base of an open file: forward to its own edits by a commit, or to another writer's version by a refresh.
//!
//! A commit names the version that it replaces. If another client of this site has replaced that version first, the
//! edits are applied to that client's version and committed again. This orders the writers of a site, and makes appends
//! atomic across them. A commit whose outcome is unknown is resolved, with its request id, before the base moves again:
//! applying its appends a second time would duplicate them.

use std::rc::Rc;
use std::time::Duration;

use pandofs_chunks::Manifest;
use pandofs_protocol::{
    Call, Commit, CommitOutcome, LockRegistration, NewContent, OpenFile, Reply, Revive, Truncation,
};
use pandofs_runtime::probe;

use crate::commit_group::GroupCall;
use crate::connection::PendingCall;
use crate::dependencies::Trigger;
use crate::error::expect_reply;
use crate::file_state::{EditMark, FileState};
use crate::revival::Revival;
use crate::{AccessMask, Client, Error, Inode, NamespaceError, TimeUpdate};

/// How long an edit can stay uncommitted while the site is available.
const COMMIT_DELAY: Duration = Duration::from_secs(5);

pub(crate) struct PendingCommit {
    pub call: CommitCall,
    pub flush: Flush,
}

pub(crate) enum CommitCall {
    /// A [`Call::Commit`].
    Single(PendingCall),
    /// A [`Call::CommitGroup`], and the index of this file in it.
    Member(Rc<GroupCall>, usize),
    /// The [`Call::Revive`] that has replaced the commit of a deleted file.
    Revival(PendingCall, Revival),
}

impl CommitCall {
    async fn inspect_call<T>(&self, inspect: impl FnOnce(&PendingCall) -> T) -> T {
        match self {
            Self::Single(call) | Self::Revival(call, ..) => inspect(call),
            Self::Member(group, _) => group.inspect_call(inspect).await,
        }
    }
}

/// The content of a commit.
pub(crate) struct Flush {
    manifest: Manifest,
    mark: EditMark,
    /// The number of the client's latest edit.
    last_number: u64,
    /// The [`Commit::lock_holder`] of the pending call.
    lock_holder: Option<LockRegistration>,
}

/// `manifest` is the result of the last flush of `state`.
pub(crate) fn describe_commit(state: &FileState, manifest: &Manifest, mark: EditMark) -> Commit {
    Commit {
        inode: state.get_inode(),
        base: state.get_base_version(),
        content: NewContent {
            manifest: manifest.to_bytes(),
            mtime: TimeUpdate::At(mark.mtime),
            epochs: state.editor.get_flushed_epochs(),
        },
        rebase_on_remote: false,
        keeps_base: state.keeps_base.get(),
        opened_at: state.opened_at,
        lock_holder: state.get_locks().get_registration(),
        stale_count: state.stale_count.get(),
        atime: state.pending_atime.get(),
        ctime: TimeUpdate::At(mark.ctime),
        is_mtime_explicit: mark.is_mtime_explicit,
        truncation: if state.editor.is_base_cleared() {
            Truncation::Applied(state.get_truncation_holder())
        } else {
            Truncation::None
        },
    }
}

impl Client {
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
                if !state.is_dirty() || state.is_private.get() || state.check_not_fenced().is_err() {
                    return state.has_commit_timer.set(false);
                }
                // The holder of the lock may have been a failed `close`, whose edits are discarded.
                drop(state.version_lock.lock().await);
                if state.writer_count.get() > 0
                    && let Err(error) = client.commit_edits(&state, Trigger::Timer).await
                {
                    tracing::warn!(inode = ?state.get_inode(), %error, "a periodic commit failed");
                }
            }
        });
    }

    /// Call when the last commit for a handle has failed. Edits that only readers keep would otherwise be committed by
    /// some later refresh, over what others have saved since.
    pub(crate) fn start_discard(&self, state: &Rc<FileState>) {
        let state = state.clone();
        self.get_runtime().spawn(async move {
            let mut unresolved = state.version_lock.lock().await;
            if state.has_abandoned_edits.take() || state.writer_count.get() == 0 && state.is_savable() {
                *unresolved = None;
                state.discard_edits();
            }
        });
    }

    /// Includes the edits up to its first poll.
    pub(crate) async fn flush_edits(&self, state: &FileState) -> Result<(Commit, Flush), Error> {
        let (mark, last_number) = (state.get_last_edit(), self.shared.files.get_last_number());
        let manifest = state.editor.flush().await?;
        state.confirm_expired_claim().await?;
        state.check_not_fenced()?;
        if state.has_abandoned_edits.get() {
            return Err(Error::Cancelled);
        }
        let commit = describe_commit(state, &manifest, mark);
        let flush = Flush { manifest, mark, last_number, lock_holder: commit.lock_holder };
        Ok((commit, flush))
    }

    /// Returns whether the edits were saved. `unresolved`, which the version lock guards, is cleared once the outcome is
    /// known.
    pub(crate) async fn send_commit(
        &self,
        state: &Rc<FileState>,
        unresolved: &mut Option<PendingCommit>,
    ) -> Result<bool, Error> {
        let connection = &self.shared.connection;
        while let Some(pending) = unresolved {
            let result = match &mut pending.call {
                CommitCall::Single(call) | CommitCall::Revival(call, _) => Some(connection.send_call(call).await),
                CommitCall::Member(group, index) => group.get_result(connection, *index).await,
            };
            let (has_expired, is_claimed) =
                pending.call.inspect_call(|call| (call.has_expired, call.claim.is_some())).await;
            state.pages.is_mapped_elsewhere.update(|is_mapped| is_mapped || is_claimed);
            if let Some(Err(error @ Error::OutcomeUnknown { .. })) = result {
                // Repeating the edits could duplicate appends, and omitting them could leave a gap.
                if has_expired {
                    *unresolved = None;
                    state.fence_handles();
                }
                return Err(error);
            }
            let PendingCommit { call, mut flush } = unresolved.take().expect("the loop has matched it");
            let Some(result) = result else { break };
            let previous = if let CommitCall::Revival(_, revival) = call { Some(revival) } else { None };
            if let Some(revival) = Revival::find_next_call(state, previous, &result) {
                // After an eviction there is no registration, so the node would accept the revival.
                state.check_not_fenced()?;
                let revive = Revive {
                    commit: describe_commit(state, &flush.manifest, flush.mark),
                    purged: revival.purged.clone(),
                };
                flush.lock_holder = revive.commit.lock_holder;
                let mut call = PendingCall::new(state.writer.borrow().clone(), Call::Revive(Box::new(revive)));
                // The application knows nothing of a revival, so its caches are recalled like those of any other client.
                call.recalls_own_cache = true;
                *unresolved = Some(PendingCommit { call: CommitCall::Revival(call, revival), flush });
                continue;
            }
            match result.and_then(|reply| expect_reply!(reply, Commit)) {
                Ok(CommitOutcome::Committed(attributes)) => {
                    return state
                        .mark_committed(attributes, flush.manifest, flush.mark, flush.last_number)
                        .map(|()| true);
                }
                // A rebase would lose those edits.
                Ok(CommitOutcome::Stale { .. }) if state.has_edits_in_base.get() => state.detach_base(),
                Ok(CommitOutcome::Stale { attributes, content }) => {
                    probe!("client.commit_rebased");
                    state.stale_count.update(|count| count.saturating_add(1));
                    self.rebase_state(state, attributes, content).await?;
                }
                Ok(CommitOutcome::Truncated) => self.clear_base(state).await,
                Ok(CommitOutcome::TruncationPending(_)) => Box::pin(self.follow_truncation(state)).await?,
                Ok(CommitOutcome::Deleted(_)) => state.mark_private(),
                Err(Error::Namespace(NamespaceError::StaleInode)) if state.is_unlinked.get() => state.mark_private(),
                Err(Error::Namespace(NamespaceError::AlreadyRevived)) => {
                    self.check_location(&Rc::downgrade(state)).await?
                }
                // The parent for a revival has just been deleted.
                Err(Error::Namespace(NamespaceError::NotFound)) => {}
                Err(Error::Namespace(NamespaceError::OutdatedChunks { required })) => {
                    probe!("client.commit_outdated");
                    state.editor.require_epochs(required);
                }
                // That registration has ended: a release has overtaken the call, or an eviction has fenced `state`.
                Err(Error::Namespace(NamespaceError::LocksLost))
                    if flush.lock_holder != state.get_locks().get_registration() =>
                {
                    state.check_not_fenced()?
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
        self.move_base(state, mask).await.inspect(|current| state.is_diverged.set(current.is_some()))
    }

    async fn move_base(&self, state: &Rc<FileState>, mask: AccessMask) -> Result<Option<OpenFile>, Error> {
        let mut unresolved = state.version_lock.lock().await;
        let mut current = self.fetch_open_file(state, mask).await?;
        if current.content.version != state.get_base_version() && state.is_dirty() {
            drop(unresolved);
            self.commit_edits(state, Trigger::Edit).await?;
            unresolved = state.version_lock.lock().await;
            self.send_commit(state, &mut unresolved).await?;
            current = self.fetch_open_file(state, mask).await?;
        }
        state.is_outdated.set(false);
        if current.content.version == state.get_base_version() {
            state.observe_attributes(current.attributes, false);
            return Ok(None);
        }
        if state.is_private.get() && state.is_dirty() || state.has_edits_in_base.get() || state.executor_count.get() > 0
        {
            return Ok(Some(current));
        }
        let _read_guard = self.wait_for_page_reads(state).await;
        let is_read_only = state.writer_count.get() == 0 && !state.is_dirty();
        let successor = if is_read_only { Some(current.clone()) } else { self.fetch_successor(state, false).await? };
        let Some(OpenFile { attributes, content, .. }) = successor else { return Ok(Some(current)) };
        let is_current = content.version >= current.content.version;
        self.rebase_state(state, attributes, content).await?;
        Ok((!is_current).then_some(current))
    }

    /// The current version of the file in which `state` continues.
    async fn fetch_open_file(&self, state: &Rc<FileState>, mask: AccessMask) -> Result<OpenFile, Error> {
        loop {
            let (inode, opened_at) = (state.get_inode(), state.opened_at);
            let base = state.get_writer_base();
            let result = self.send_call(Call::RefreshFile { inode, mask, opened_at, base }).await;
            let file = expect_reply!(result.inspect_err(|&error| state.observe_error(error))?, File)?;
            if state.get_inode() == inode {
                state.follow_revival(file.attributes);
                self.shared.files.observe_version(&file.attributes);
                state.may_be_revived.set(false);
                return Ok(file);
            }
        }
    }

    /// Saves the edits that this client has made to the same file through other states, unless `state` is on another line.
    pub(crate) async fn commit_sibling_edits(&self, state: &Rc<FileState>) -> Result<(), Error> {
        for other in self.list_possible_siblings(state) {
            if other.is_dirty() {
                Box::pin(self.locate_pair(state, &other)).await?;
            }
        }
        for sibling in self.shared.files.list_states(state.get_inode()) {
            if sibling.id != state.id
                && sibling.is_savable()
                && sibling.writer_count.get() > 0
                && !state.is_diverged.get()
            {
                Box::pin(self.commit_edits(&sibling, Trigger::Edit)).await?;
            }
        }
        Ok(())
    }

    /// The version with which a writer of this site has replaced the base of `state`, if there is one.
    pub(crate) async fn fetch_successor(
        &self,
        state: &FileState,
        follows_remote: bool,
    ) -> Result<Option<OpenFile>, Error> {
        let writer = self.with_credentials(state.writer.borrow().clone());
        let (inode, base) = (state.get_inode(), state.get_base_version());
        match writer.send_call(Call::CheckVersion { inode, base, follows_remote }).await? {
            Reply::Done => Ok(None),
            reply => expect_reply!(reply, File).map(Some),
        }
    }

    pub(crate) async fn fetch_file(&self, inode: Inode, mask: AccessMask, is_open: bool) -> Result<OpenFile, Error> {
        expect_reply!(self.send_call(Call::Open { inode, mask, is_open }).await?, File)
    }
}
