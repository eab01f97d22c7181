//! What becomes of edits that cannot be committed: those of an evicted buffer, and those made under a lost lock.

use std::rc::Rc;

use pandofs_protocol::{
    BufferId, Call, CommitFiles, CommitResult, CommitTarget, Disposition, Epoch, FileCommit, FileReference, Refusal,
};
use pandofs_runtime::probe;

use super::buffer::{Activity, Buffer};
use super::state::{AccessEvent, EditBatch, Level};
use crate::error::expect_reply;
use crate::rpc::connection::PendingCall;
use crate::{Client, Error, Inode, NamespaceError};

impl Buffer {
    /// For the error of any call on the file.
    pub fn observe_error(self: &Rc<Self>, error: Error) {
        match error {
            Error::Namespace(NamespaceError::LocksLost) => self.get_locks().forget_locks(),
            // If this site became the writer again, the edits would replace what the other writer has saved meanwhile.
            Error::Namespace(NamespaceError::NotWriter) if self.is_savable() => self.fence_handles(error),
            Error::Namespace(NamespaceError::InodeReused) => self.fence_handles(error),
            _ => {}
        }
    }

    /// The leader has evicted the buffer. Its edits stay, and the next grant decides on them.
    pub fn lose_delegation(self: &Rc<Self>) {
        if self.get_epoch().is_none() {
            return;
        }
        probe!("client.delegation_lost");
        let had_own_locks = self.has_granted_locks();
        let (buffer, activity) = (self.clone(), self.start_activity(Activity::Other));
        self.handle_access_event(AccessEvent::DelegationLost);
        if had_own_locks {
            return self.get_locks().forget_locks();
        }
        self.client.get_runtime().spawn(async move {
            let _guards = (activity, buffer.lock_inodes().await);
            if buffer.get_level() < Level::Map {
                buffer.suspend_and_drop_pages().await;
            }
        });
    }

    /// Discards the edits, and fails the existing handles with `error` from now on. New ones get another buffer.
    pub fn fence_handles(self: &Rc<Self>, error: Error) {
        self.record_dropped_edits(self.list_uninformed_jobs(), error);
        self.reject_dependent_edits();
        self.fence_buffer(error);
    }

    fn fence_buffer(self: &Rc<Self>, error: Error) {
        if !self.lock_state().fence_handles(error) {
            return;
        }
        tracing::warn!(inode = ?self.get_inode(), %error, "the handles of a file are fenced");
        self.expire_attributes();
        self.list_caches().iter().for_each(|cache| cache.retire_node());
        self.caches.take();
        self.schedule_idle_return();
        self.get_table().commits_changed.notify_waiters();
        self.notify_waiters();
    }

    /// Like [`Self::fence_handles`], but the content becomes a conflict copy. No commit may be running.
    pub fn fence_and_save_copy(self: &Rc<Self>) {
        let (jobs, has_kept_edits) = (self.list_uninformed_jobs(), self.has_kept_edits());
        let Some(batch) = self.start_commit() else { return };
        let (buffer, registration) = (self.clone(), self.get_locks().get_registration());
        self.is_committing.set(true);
        // The edits count as dropped until the copy is saved. Kept edits have no handle that fails, so they remain so.
        self.record_dropped_edits(jobs, Error::Fenced);
        self.fence_buffer(Error::Fenced);
        self.client.get_router().spawn_cleanup(async move {
            let renewal = registration.map(|each| Call::RenewLocks { inode: each.inode, holder: each.holder });
            // Edits under a lock that has passed to another client are an unfinished transaction.
            let has_lost_locks = match renewal {
                Some(call) => buffer.client.send_call(call).await == Err(NamespaceError::LocksLost.into()),
                None => false,
            };
            if !has_lost_locks {
                match buffer.save_conflict_copy(&batch).await {
                    Ok(()) if has_kept_edits => {}
                    Ok(()) => buffer.get_table().unreported_drops.borrow_mut().retain(|&(_, id), _| id != buffer.id),
                    Err(error) => tracing::warn!(inode = ?buffer.get_inode(), %error, "the conflict copy of a fenced file was not saved"),
                }
            }
            buffer.end_commit();
        });
    }

    async fn sleep_before_retry(&self) {
        self.client.get_runtime().sleep(self.client.get_timeouts().retry_delay).await;
    }

    /// Continues through outages.
    async fn save_conflict_copy(&self, batch: &EditBatch) -> Result<(), Error> {
        probe!("client.fenced_edits_copied");
        loop {
            let manifest = match self.editor.flush().await.map_err(Error::from) {
                Err(error) if error.is_transient() => {
                    self.sleep_before_retry().await;
                    continue;
                }
                result => result?,
            };
            let mut version = self.describe_version(batch, &manifest);
            (version.target, version.lock_holder, version.may_exceed_quota) = (CommitTarget::ConflictCopy, None, true);
            let commit = FileCommit {
                file: self.get_reference(),
                epoch: Epoch(0),
                version: Some(version),
                disposition: Disposition::Keep,
                locks: None,
            };
            let mut call = self.get_writer().create_commit_call(vec![commit]);
            let reply = loop {
                match self.client.shared.connection.send_call(&mut call).await {
                    Err(error) if error.is_transient() && !call.has_expired => self.sleep_before_retry().await,
                    reply => break reply,
                }
            };
            let CommitResult::Refused(mut refusals) = expect_reply!(reply?, Commits)? else { return Ok(()) };
            match refusals.pop().map(|(_, refusal)| refusal) {
                None => {}
                Some(Refusal::Failed(NamespaceError::OutdatedChunks { required })) => {
                    self.editor.require_epochs(required)
                }
                Some(Refusal::Failed(error)) => return Err(error.into()),
                Some(Refusal::Fenced | Refusal::Deleted(_)) => return Err(NamespaceError::StaleInode.into()),
            }
        }
    }
}

impl Client {
    pub(super) fn create_commit_call(&self, files: Vec<FileCommit>) -> PendingCall {
        // The application knows nothing of a new name, so its caches are recalled like those of any other client.
        let creates_file =
            files.iter().filter_map(|file| file.version.as_ref()).any(|version| version.target != CommitTarget::File);
        let commit = CommitFiles { ticket: self.shared.open_files.allocate_ticket(), files };
        let mut call = PendingCall::new(self.credentials.clone(), Call::CommitFiles(commit));
        call.recalls_own_cache = creates_file;
        call
    }

    /// Returns a delegation that no buffer has adopted.
    pub(super) async fn return_unused_epoch(&self, inode: Inode, buffer: BufferId, epoch: Epoch) {
        let file = FileReference { inode, buffer, opened_at: u64::MAX, base: None };
        let commit = FileCommit { file, epoch, version: None, disposition: Disposition::Return, locks: None };
        while self
            .shared
            .connection
            .send_call(&mut self.create_commit_call(vec![commit.clone()]))
            .await
            .is_err_and(Error::is_outage)
        {
            self.get_runtime().sleep(self.get_timeouts().retry_delay).await;
        }
    }
}
