//! The calls of *outdated* handles: writable ones whose buffer a lock or a reader has moved to the version of another site.
//!
//! `state::handles` has the rules. This module reports the reads of such handles, and moves a buffer back for the edit of a
//! handle that knows nothing of the move. That edit then becomes a concurrent version, as it would without the move. See
//! `journal/open-file-library.md`.

use std::ops::Range;
use std::rc::Rc;

use pandofs_chunks::FileEditor;
use pandofs_protocol::{AccessLevel, BranchTip, Content, FileReference, OpenFile};
use pandofs_runtime::probe;

use super::File;
use super::acquisition::Caller;
use super::buffer::{Activity, Buffer};
use super::state::{EditVerdict, HandleEvent};
use super::versions::BaseChange;
use crate::{Attributes, Error, LockOwner, Snapshot, ThreadId, VersionId};

/// The base of a buffer before a move.
pub(super) struct FormerBase {
    file: OpenFile,
    /// Keeps its chunks from being collected.
    editor: FileEditor,
}

impl File {
    /// Call when `thread` asks for the attributes through this handle, as the kernel does at the start of `read`, and for
    /// `SEEK_END`. Only a read that reaches this handle makes it current, so a lock holder must not find cached pages.
    pub async fn prepare_cached_read(&self, thread: ThreadId) {
        if !self.is_outdated() {
            return;
        }
        self.record_event(HandleEvent::Used);
        if self.is_readable() && self.is_locked_by(thread) && !self.has_blocked_page_drop.get() {
            self.has_blocked_page_drop.set(!self.buffer.try_drop_mappable_pages().await);
        }
    }

    /// Runs an `edit` that is part of the call which has opened this handle. Its program has seen no version yet, so the edit
    /// applies to whichever the buffer has.
    pub async fn run_as_new_handle<T>(&self, edit: impl Future<Output = T>) -> T {
        self.record_event(HandleEvent::StartedOpeningEdit);
        let result = edit.await;
        self.record_event(HandleEvent::EndedOpeningEdit);
        result
    }

    pub(super) fn is_outdated(&self) -> bool {
        self.buffer.lock_state().handles.is_outdated(self.id)
    }

    /// The bytes for a read by `thread` and their range, if this handle still reads its former version.
    pub(super) fn take_former_snapshot(
        &self,
        thread: ThreadId,
        offset: u64,
        length: usize,
    ) -> Option<(Snapshot, Range<u64>)> {
        let version = self.buffer.lock_state().handles.find_readable_former_version(self.id)?;
        if !self.is_readable() || self.is_locked_by(thread) {
            return None;
        }
        let bases = self.buffer.former_bases.borrow();
        let editor = &bases.iter().find(|base| base.file.content.version == version)?.editor;
        let range = offset.min(editor.get_size())..offset.saturating_add(length as u64).min(editor.get_size());
        Some((editor.take_snapshot(&range), range))
    }

    pub(super) fn record_content_use(&self, thread: ThreadId) {
        if self.is_outdated() {
            self.record_event(if self.is_locked_by(thread) { HandleEvent::ReadUnderLock } else { HandleEvent::Used });
        }
    }

    pub(super) fn check_edit(&self, caller: &Caller, replaced: &Range<u64>) -> EditVerdict {
        if !self.is_outdated() {
            return EditVerdict::Supersede;
        }
        let (size, has_lock) = (self.get_size(), self.is_locked_by(caller.client.thread));
        self.buffer.lock_state().handles.check_edit(self.id, replaced, size, has_lock)
    }

    /// Whether this handle has a lock, or the process of `thread` has an `fcntl` lock, which covers all its descriptors.
    fn is_locked_by(&self, thread: ThreadId) -> bool {
        let is_own_process = |pid| {
            let is_same_process = self.buffer.get_table().is_same_process.get();
            ![pid, thread].contains(&ThreadId::UNKNOWN) && is_same_process.is_some_and(|compare| compare(pid, thread))
        };
        self.has_locks()
            || (self.buffer.get_locks().get_held_locks().0.iter())
                .any(|lock| matches!(lock.owner, LockOwner::Fcntl(_)) && is_own_process(ThreadId(lock.pid)))
    }
}

impl Buffer {
    /// Call before a move to `target`.
    pub fn record_former_base(&self, target: &OpenFile) {
        let (attributes, version) = {
            let state = self.lock_state();
            (state.get_base(), state.get_base_version())
        };
        let manifest = self.editor.get_base();
        let content = Content { version, manifest: manifest.to_bytes(), ..target.content };
        self.former_bases.borrow_mut().push(FormerBase {
            file: OpenFile { attributes, content, is_created: false, unchecked_size: None },
            editor: FileEditor::new(self.client.shared.chunks.clone(), manifest),
        });
    }

    pub fn prune_former_bases(&self) {
        let state = self.lock_state();
        let is_used = |version| state.handles.iter_former_versions().any(|other| other == version);
        self.former_bases.borrow_mut().retain(|base| is_used(base.file.content.version));
    }

    /// Call after a release of locks or a `close`. The pages that their process has read would prevent a restoration.
    pub async fn prepare_restoration(self: &Rc<Self>) {
        self.prune_former_bases();
        if !self.former_bases.borrow().is_empty() && self.get_locks().get_held_locks().0.is_empty() {
            self.try_drop_mappable_pages().await;
        }
    }

    /// Returns `false` after a timeout, which is certain if the caller holds the inode lock.
    async fn try_drop_mappable_pages(self: &Rc<Self>) -> bool {
        if !self.may_have_stores() {
            return true;
        }
        let buffer = self.clone();
        let task = self.client.run_detached(async move {
            let _guards = (buffer.lock_inodes().await, buffer.suspend_and_drop_pages().await);
        });
        self.client.get_runtime().run_with_timeout(self.client.get_timeouts().page_drop, task).await.is_ok()
    }

    /// Moves to the tip of the branch of the former `version`. It has no effect if the buffer changes meanwhile.
    pub async fn restore_version(self: &Rc<Self>, caller: &Caller, version: VersionId) -> Result<(), Error> {
        // The release of a closed handle runs in the background.
        let (locks, timeout) = (self.get_locks(), self.client.get_timeouts().page_drop);
        drop(self.client.get_runtime().run_with_timeout(timeout, locks.change_lock.lock()).await);
        if self.may_have_stores() && self.lock_state().handles.do_editors_read_former_versions() {
            // Any stores become edits, which prevent the restoration. A truncation blocks their write-back until the timeout.
            let buffer = self.clone();
            let task = self.client.run_detached(async move { drop(buffer.suspend_and_drop_pages().await) });
            self.client.get_runtime().run_with_timeout(timeout, task).await.or(Err(Error::OtherVersionInUse))?;
        }
        self.check_restoration()?;
        let _pause = self.start_activity(Activity::Pause);
        self.save_edits(&caller.client, false).await?;
        let (epoch, change_count) = (self.get_epoch(), self.base_change_count.get());
        let request = caller
            .create_request(FileReference { base: Some(version), ..self.get_reference() }, AccessLevel::Committed);
        let (grant, _) = caller.wait_for_grant(request, || true).await?.ok_or(Error::UnexpectedReply)?;
        let buffer = self.clone();
        let restoration = self.client.run_detached(async move {
            let _suspension = buffer.start_activity(Activity::Suspension);
            buffer.check_restoration()?;
            drop(buffer.suspend_and_drop_pages().await);
            buffer.wait_until(|| !buffer.is_committing.get()).await;
            buffer.check_restoration()?;
            let has_changed = (buffer.get_epoch(), buffer.base_change_count.get()) != (epoch, change_count);
            let Some(former) = buffer.find_former_file(version).filter(|_| !has_changed) else { return Ok(()) };
            if buffer.lock_state().is_dirty() || buffer.has_edits_in_base.get() {
                return Err(Error::OtherVersionInUse);
            }
            let target = match (&grant.tip, &grant.visible) {
                (BranchTip::Visible, Some(visible)) => visible,
                (BranchTip::Concurrent(tip), _) => tip,
                _ => &former,
            };
            probe!("client.former_version_restored");
            grant.visible.iter().for_each(|visible| buffer.follow_inode(visible.attributes));
            buffer.replace_base(target, BaseChange::Restoration(version))?;
            grant.visible.iter().for_each(|visible| buffer.lock_state().observe_visible_version(visible.attributes));
            Ok(())
        });
        restoration.await
    }

    /// Pages that can be dirty have the bytes of the present base, and an edit can block their write-back.
    fn check_restoration(&self) -> Result<(), Error> {
        self.check_not_fenced()?;
        let is_in_use = !self.get_locks().get_held_locks().0.is_empty() || self.may_have_stores();
        let state = self.lock_state();
        let unedited_base = (!state.is_dirty()).then(|| state.get_base_version());
        if !is_in_use && state.handles.permit_restoration(unedited_base) {
            Ok(())
        } else {
            Err(Error::OtherVersionInUse)
        }
    }

    /// The former `version`, with the present attributes of the file.
    fn find_former_file(&self, version: VersionId) -> Option<OpenFile> {
        let bases = self.former_bases.borrow();
        let file = &bases.iter().find(|base| base.file.content.version == version)?.file;
        let Attributes { size, allocated_bytes, mtime, .. } = file.attributes;
        let attributes = Attributes { size, allocated_bytes, mtime, ..self.lock_state().get_base() };
        Some(OpenFile { attributes, ..file.clone() })
    }
}
