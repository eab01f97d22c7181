//! What becomes of the edits that outlive the last writable handle, and of the jobs whose edits are dropped.
//!
//! Nobody sees the error of an exit, a `munmap` or a shell's redirection. So edits are *kept*, with their delegation, and the
//! write order treats them like any others. They are dropped only if their handles have reported an error, if the file is
//! removed or fenced, or if they cannot be saved and block another client. An *unreported* drop fails the next change of each
//! job that has made them, and the later edits of those jobs become conflict copies.

use std::rc::Rc;
use std::time::Duration;

use pandofs_protocol::Call;

use super::buffer::{Activity, Buffer};
use super::jobs::Jobs;
use super::state::{EditBatch, HandleId, Job, Linkage};
use crate::error::expect_reply;
use crate::{AccessMask, Client, Credentials, Error, FileKind, Inode};

/// The source of a rename or a link. Its new name must not precede its kept edits, whichever job has made them.
#[derive(Clone, Copy)]
pub(crate) enum NamedInode {
    File(Inode),
    /// It can contain any file.
    Directory,
}

impl Buffer {
    pub fn has_kept_edits(&self) -> bool {
        let state = self.lock_state();
        state.is_savable() && state.handles.count_writers() == 0
    }

    /// Discards the kept edits if no program relies on them.
    pub fn discard_unneeded_edits(self: &Rc<Self>) {
        let state = self.lock_state();
        let is_removed = state.get_linkage() != Linkage::Linked && state.find_error_since(0).is_some();
        let is_unneeded = is_removed || state.iter_batches().all(|batch| batch.uninformed_handles.is_empty());
        drop(state);
        if is_unneeded && self.has_kept_edits() {
            self.start_discard();
        }
    }

    /// A recall has failed with `error`. Kept edits that no repetition can save must not block the other writers of the site.
    pub fn discard_blocking_edits(self: &Rc<Self>, error: Error) {
        if self.has_kept_edits() && !error.is_transient() {
            self.record_dropped_edits(self.list_uninformed_jobs(), error);
            self.reject_dependent_edits();
            self.start_discard();
        }
    }

    /// Call before kept edits are dropped. The later edits of their jobs must not become versions without them.
    pub fn reject_dependent_edits(&self) {
        let first_number = self.lock_state().iter_batches().next().map(|batch| batch.first_number);
        let Some(first_number) = first_number.filter(|_| self.has_kept_edits()) else { return };
        let jobs = self.list_uninformed_jobs();
        for buffer in self.get_table().list_all_buffers().iter().filter(|buffer| buffer.id != self.id) {
            let is_later = buffer.lock_state().iter_batches().any(|batch| batch.last_number > first_number);
            if is_later {
                buffer.lock_state().mark_unguarded_edits(&jobs);
                buffer.reject_unguarded_edits();
            }
        }
    }

    /// Whether the edits, all by the handle `id`, would replace saved bytes after an outage, although its `close` has told the
    /// program that they are not saved. Others can rely on those bytes by then.
    pub fn has_failed_overwrite(&self, id: HandleId) -> bool {
        let state = self.lock_state();
        let is_reported = |batch: &EditBatch| !batch.has_stores && batch.uninformed_handles.iter().eq([&id]);
        let is_failed = state.handles.has_failed_close(id)
            && state.is_savable()
            && state.iter_batches().all(is_reported)
            && state.find_error_since(0).is_some_and(Error::is_transient);
        let base_size = state.get_base().size;
        drop(state);
        is_failed && base_size > 0 && !self.editor.has_only_appends()
    }

    /// The jobs that take savable edits of this buffer for accepted.
    pub fn list_uninformed_jobs(&self) -> Jobs {
        let state = self.lock_state();
        let batches = state.iter_batches().filter(|batch| state.is_savable() && !batch.uninformed_handles.is_empty());
        batches.flat_map(|batch| &batch.jobs).copied().filter(Job::is_caller).collect()
    }

    /// Whether one of `jobs` takes the savable edits for accepted, and `user` may read them.
    pub fn is_relied_on_by(&self, jobs: &Jobs, user: &Credentials) -> bool {
        let ownership = self.lock_state().get_base().get_ownership();
        user.has_access(ownership, FileKind::Regular, AccessMask::READ)
            && !self.list_uninformed_jobs().is_disjoint(jobs)
    }

    pub fn record_dropped_edits(&self, jobs: Jobs, error: Error) {
        self.get_table().unreported_drops.borrow_mut().extend(jobs.into_iter().map(|job| ((job, self.id), error)));
    }

    /// Returns to the base.
    pub fn start_discard(self: &Rc<Self>) {
        if !self.lock_state().start_discard() {
            return;
        }
        tracing::warn!(inode = ?self.get_inode(), "discarding edits that could not be committed");
        let (buffer, activity) = (self.clone(), self.start_activity(Activity::Other));
        self.get_table().commits_changed.notify_waiters();
        self.notify_waiters();
        self.client.get_runtime().spawn(async move {
            let _guards = (activity, buffer.suspend_and_drop_pages().await);
            buffer.wait_until(|| !buffer.is_committing.get()).await;
            let old_size = buffer.editor.get_size();
            buffer.editor.discard_edits();
            buffer.lock_state().finish_discard();
            buffer.list_caches().iter().for_each(|cache| cache.record_replacement(old_size, buffer.editor.get_size()));
            buffer.expire_attributes();
            if buffer.has_edits_in_base.get() {
                buffer.fence_handles(Error::Fenced);
            }
            buffer.schedule_idle_return();
        });
    }
}

impl Client {
    /// Whether any file has edits that are kept, whose last commit has failed, or whose conflict copy is not saved.
    pub fn has_failed_edits(&self) -> bool {
        !self.shared.open_files.unsaved_copies.borrow().is_empty()
            || self.list_savable_buffers().iter().any(|buffer| {
                let has_failed = buffer.lock_state().find_error_since(0).is_some();
                has_failed || buffer.has_kept_edits()
            })
    }

    /// Returns once [`Self::has_failed_edits`] is false.
    pub async fn wait_for_failed_edits(&self) {
        while self.has_failed_edits() {
            self.shared.open_files.commits_changed.notified().await;
        }
    }

    /// The inode that `call` renames or links. A rename gives `None` while no file has kept edits.
    pub(crate) async fn find_named_inode(&self, call: &Call, timeout: Duration) -> Result<Option<NamedInode>, Error> {
        let has_kept_edits = || self.list_savable_buffers().iter().any(|buffer| buffer.has_kept_edits());
        let lookup = match call {
            Call::Link { inode, .. } => return Ok(Some(NamedInode::File(*inode))),
            Call::Rename(rename) if has_kept_edits() => {
                Call::Lookup { parent: rename.source_parent, name: rename.source_name.clone() }
            }
            _ => return Ok(None),
        };
        let entry = expect_reply!(Box::pin(self.send_query(lookup, timeout)).await?, Entry)?;
        Ok(Some(if entry.kind == FileKind::Directory { NamedInode::Directory } else { NamedInode::File(entry.inode) }))
    }

    /// Call before each change. It fails while the job has the handle of a lost lock, and once after an unreported drop.
    pub(crate) fn check_job(&self) -> Result<(), Error> {
        self.inherit_locks();
        let (table, drop_result) = (&self.shared.open_files, self.report_dropped_edits());
        if !table.lost_locks.borrow().is_empty() {
            table.check_locks_not_lost(&[self.find_job()].into())?;
        }
        drop_result
    }

    pub(super) fn report_dropped_edits(&self) -> Result<(), Error> {
        let mut drops = self.shared.open_files.unreported_drops.borrow_mut();
        if !drops.is_empty() && self.is_caller_killed() {
            return Err(Error::Cancelled);
        }
        let job = (!drops.is_empty()).then(|| self.find_job());
        drops.extract_if(.., |&(other, _), _| Some(other) == job).last().map_or(Ok(()), |(_, error)| Err(error))
    }

    /// A call on a handle of `buffer` has told the job that its edits are not saved.
    pub(super) fn record_reported_drop(&self, buffer: &Buffer) {
        self.shared.open_files.unreported_drops.borrow_mut().remove(&(self.find_job(), buffer.id));
    }
}
