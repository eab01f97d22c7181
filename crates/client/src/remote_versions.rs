//! Moves a state that has writers to the version of another site, for a reader or a lock.
//!
//! The handles of a state share one page cache, so they move together. A writer can still rely on its former bytes, so its
//! overwrite starts a concurrent version, unless it has read the new one or uses the file only under locks.

use std::cell::Cell;
use std::rc::{Rc, Weak};

use crate::file_state::FileState;
use crate::{Client, Error, File};

/// A writable handle.
#[derive(Default)]
pub(crate) struct Writer {
    pub is_append_only: Cell<bool>,
    /// It held no lock at its last edit. Its output can be unfinished, so no other handle moves the state.
    is_edit_unlocked: Cell<bool>,
    /// It held no lock at its last read or edit before the move.
    is_access_unlocked: Cell<bool>,
    /// It has not read since the state has moved.
    has_unread_version: Cell<bool>,
}

impl FileState {
    pub fn add_writer(&self) -> Rc<Writer> {
        let (writer, mut writers) = (Rc::default(), self.writers.borrow_mut());
        writers.retain(|other| other.strong_count() > 0);
        writers.push(Rc::downgrade(&writer));
        writer
    }

    fn is_movable(&self, mover: Mover) -> bool {
        let can_move = |writer: Rc<Writer>| match mover {
            _ if writer.is_append_only.get() => true,
            Mover::Reader => false,
            Mover::Locker(locker) => {
                !writer.is_edit_unlocked.get() || locker.is_some_and(|locker| Rc::ptr_eq(locker, &writer))
            }
        };
        !self.is_dirty()
            && !self.has_edits_in_base.get()
            && self.executor_count.get() == 0
            && self.writers.borrow().iter().filter_map(Weak::upgrade).all(can_move)
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Mover<'a> {
    Reader,
    Locker(Option<&'a Rc<Writer>>),
}

impl File {
    /// Whether a [`Self::record_read`] would change the effect of the next edit.
    pub fn has_unread_version(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| writer.has_unread_version.get())
    }

    /// Call when the application reads through this handle, also from a cache.
    pub fn record_read(&self) {
        self.writer.iter().for_each(|writer| writer.has_unread_version.set(false));
        self.record_access(false);
    }

    pub(crate) fn record_access(&self, is_edit: bool) {
        let (Some(writer), is_unlocked) = (&self.writer, !self.has_locks()) else { return };
        if is_edit {
            writer.is_edit_unlocked.set(is_unlocked);
        }
        if !writer.has_unread_version.get() {
            writer.is_access_unlocked.set(is_unlocked);
        }
    }

    /// Call before an edit that can remove bytes. It starts a concurrent version if those are another site's, and unread.
    pub(crate) async fn keep_unread_version(&self) -> Result<(), Error> {
        let is_needed = || {
            self.has_unread_version()
                && self.state.get_base_version().origin != self.client.get_site()
                && self.writer.as_ref().is_some_and(|writer| writer.is_access_unlocked.get() || !self.has_locks())
        };
        if is_needed() {
            let (caller, mut unresolved) = (self.get_caller(), self.state.version_lock.lock().await);
            Box::pin(caller.send_commit(&self.state, &mut unresolved)).await?;
            if is_needed() {
                self.state.detach_base();
                self.record_read();
            }
            self.set_thread(caller.thread);
        }
        Ok(())
    }
}

impl Client {
    /// Moves a state without edits to the visible version, if another site has overwritten its own line of versions.
    pub(crate) async fn follow_remote_write(&self, state: &Rc<FileState>, mover: Mover<'_>) -> Result<(), Error> {
        // The version of a deleted file can be one that a user has discarded for that of the state.
        let fetch_successor = async || {
            let successor = self.fetch_successor(state, true).await;
            successor.map(|file| file.filter(|file| file.attributes.link_count > 0 && state.is_movable(mover)))
        };
        if !state.is_movable(mover) {
            return Ok(());
        }
        // The stores to a mapping become edits only by an invalidation.
        if state.claim.borrow().strong_count() > 0 {
            if fetch_successor().await?.is_none() {
                return Ok(());
            }
            state.pages.start_invalidation(0, state.editor.get_size(), None);
            state.pages.wait_for_invalidation().await;
        }
        let _guard = state.version_lock.lock().await;
        let Some(file) = fetch_successor().await? else { return Ok(()) };
        self.rebase_state(state, file.attributes, file.content).await?;
        state.is_diverged.set(false);
        state.writers.borrow().iter().filter_map(Weak::upgrade).for_each(|writer| writer.has_unread_version.set(true));
        Ok(())
    }
}
