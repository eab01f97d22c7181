//! What becomes of edits that cannot be committed: those of an evicted buffer, and those made under a lost lock.

use std::rc::Rc;

use pandofs_protocol::{BufferId, Call, CommitFiles, CommitTarget, Disposition, Epoch, FileCommit, FileReference};
use pandofs_runtime::probe;

use super::buffer::{Activity, Buffer};
use super::state::{AccessEvent, Level};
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

    pub fn fence_buffer(self: &Rc<Self>, error: Error) {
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
