//! Saves edits that must not become a version of their file as a new file beside it.

use std::rc::Rc;

use pandofs_chunks::{FileEditor, Manifest};
use pandofs_protocol::{
    Call, CommitResult, CommitTarget, Disposition, Epoch, FileCommit, FileReference, NewVersion, Refusal,
};
use pandofs_runtime::probe;

use super::OpenFiles;
use super::buffer::{Activity, Buffer};
use super::state::EditBatch;
use crate::error::expect_reply;
use crate::{ChunkError, Client, Error, Inode, NamespaceError};

pub(super) struct UnsavedCopy {
    source: Inode,
    /// That of the last attempt.
    error: Option<Error>,
}

impl OpenFiles {
    /// This client has unlinked `inode`, which gives up the edits that cannot be saved. A replacement by a rename does not.
    pub fn cancel_failed_copies(&self, inode: Inode) {
        self.unsaved_copies.borrow_mut().retain(|_, copy| copy.source != inode || copy.error.is_none());
        self.commits_changed.notify_waiters();
    }

    /// Fails while a conflict copy waits for disk space or for data.
    pub(super) fn check_copies_saved(&self) -> Result<(), Error> {
        self.unsaved_copies.borrow().values().find_map(|copy| copy.error).map_or(Ok(()), Err)
    }
}

/// The content of a buffer at one instant. It needs neither the buffer nor its delegation.
struct ConflictCopy {
    writer: Client,
    file: FileReference,
    editor: FileEditor,
    version: Box<NewVersion>,
    /// Its key in `OpenFiles::unsaved_copies`, which lists it if a job relies on its edits.
    ticket: u64,
}

impl Buffer {
    /// Like [`Self::fence_handles`], but the content becomes a conflict copy. No commit may be running.
    pub fn fence_and_save_copy(self: &Rc<Self>) {
        let Some(batch) = self.start_commit() else { return };
        // Kept edits have no handle that fails, and a job can unlock without another access to its mapping.
        let (copy, is_unnoticed) =
            (self.detach_edits(&batch), self.has_kept_edits() || batch.has_stores && batch.is_unguarded);
        let (buffer, registration) = (self.clone(), self.get_locks().get_registration());
        self.is_committing.set(true);
        self.fence_buffer(Error::Fenced);
        self.client.get_router().spawn_cleanup(async move {
            let renewal = registration.map(|each| Call::RenewLocks { inode: each.inode, holder: each.holder });
            // Edits under a lock that has passed to another client are an unfinished transaction.
            let has_lost_locks = match renewal {
                Some(call) => buffer.client.send_call(call).await == Err(NamespaceError::LocksLost.into()),
                None => false,
            };
            if !has_lost_locks && copy.save_or_defer().await && !is_unnoticed {
                buffer.get_table().unreported_drops.borrow_mut().retain(|&(_, id), _| id != buffer.id);
            }
            buffer.end_commit();
        });
    }

    /// Makes the content a conflict copy, and returns to the base. Only the handles that have made the edits are fenced.
    /// Returns `false`, without effect, if no handle would remain usable. No commit may be running.
    pub fn try_discard_and_save_copy(self: &Rc<Self>) -> bool {
        self.shared.counter.pause_other_threads();
        let is_separable = self.get_locks().is_idle()
            && !self.may_have_stores()
            && !self.has_activity(|activity| matches!(activity, Activity::Edit | Activity::Fill(_)));
        let batch = is_separable.then(|| self.lock_state().fence_editing_handles()).flatten();
        let copy = batch.map(|batch| self.detach_edits(&batch));
        let is_discarded = copy.is_some();
        if let Some(copy) = copy {
            self.start_discard();
            self.client.get_router().spawn_cleanup(async move { _ = copy.save_or_defer().await });
        }
        self.shared.counter.resume_other_threads();
        is_discarded
    }

    /// The edits count as dropped from now on.
    fn detach_edits(&self, batch: &EditBatch) -> ConflictCopy {
        let (jobs, table, file) = (self.list_uninformed_jobs(), self.get_table(), self.get_reference());
        let (mut version, ticket) = (self.describe_version(batch, &Manifest::default()), table.allocate_ticket());
        (version.target, version.lock_holder, version.may_exceed_quota) = (CommitTarget::ConflictCopy, None, true);
        table
            .unsaved_copies
            .borrow_mut()
            .extend((!jobs.is_empty()).then_some((ticket, UnsavedCopy { source: file.inode, error: None })));
        self.record_dropped_edits(jobs, Error::Fenced);
        ConflictCopy { writer: self.get_writer(), file, editor: self.editor.clone_content(), version, ticket }
    }
}

impl ConflictCopy {
    /// Returns whether the copy is saved. On full disks, or while data is missing, a task repeats the attempt for as long as the copy is listed.
    async fn save_or_defer(self) -> bool {
        probe!("client.fenced_edits_copied");
        let result = self.save_content().await;
        if self.record_attempt(result) {
            self.writer.get_runtime().clone().spawn(async move {
                loop {
                    self.writer.get_runtime().sleep(self.writer.get_timeouts().commit_delay).await;
                    let is_listed = self.writer.shared.open_files.unsaved_copies.borrow().contains_key(&self.ticket);
                    if !self.record_attempt(if is_listed { self.save_content().await } else { result }) {
                        break;
                    }
                }
            });
        }
        result.is_ok()
    }

    /// Returns whether another attempt must follow.
    fn record_attempt(&self, result: Result<(), Error>) -> bool {
        let Err(error) = result else { return false };
        let may_end = error.is_lack_of_space() || error == Error::Content(ChunkError::Unavailable);
        let mut copies = self.writer.shared.open_files.unsaved_copies.borrow_mut();
        let Some(copy) = copies.get_mut(&self.ticket).filter(|_| may_end) else {
            tracing::warn!(inode = ?self.file.inode, %error, "the conflict copy of a fenced file was not saved");
            return false;
        };
        copy.error = Some(error);
        true
    }

    async fn sleep_before_retry(&self) {
        self.writer.get_runtime().sleep(self.writer.get_timeouts().retry_delay).await;
    }

    /// Continues through outages.
    async fn save_content(&self) -> Result<(), Error> {
        loop {
            let manifest = match self.editor.flush().await.map_err(Error::from) {
                Err(error) if error.is_transient() => {
                    self.sleep_before_retry().await;
                    continue;
                }
                result => result?,
            };
            let mut version = self.version.clone();
            (version.content.manifest, version.content.epochs) =
                (manifest.to_bytes(), self.editor.get_flushed_epochs());
            let commit = FileCommit {
                file: self.file,
                epoch: Epoch(0),
                version: Some(version),
                disposition: Disposition::Keep,
                locks: None,
            };
            let mut call = self.writer.create_commit_call(vec![commit]);
            let reply = loop {
                match self.writer.shared.connection.send_call(&mut call).await {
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

impl Drop for ConflictCopy {
    fn drop(&mut self) {
        let table = &self.writer.shared.open_files;
        table.unsaved_copies.borrow_mut().remove(&self.ticket);
        table.commits_changed.notify_waiters();
    }
}
