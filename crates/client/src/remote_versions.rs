//! Moves a state that has writers to the version of another site, for a reader or a lock.
//!
//! The handles of a state share one page cache, so they move together. A writer that uses no locks relies on its own
//! bytes, so only a lock of that writer itself moves the state.

use std::cell::Cell;
use std::rc::{Rc, Weak};

use crate::file_state::FileState;
use crate::{Client, Error, File};

/// A writable handle that does not only append.
#[derive(Default)]
pub(crate) struct Writer {
    /// Whether it held a lock at its last read or edit. Its first lock sets it if there was none.
    was_locked: Cell<Option<bool>>,
    /// It has used its former version without a lock, and has not read since its lock has moved it.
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
            Mover::Reader => false,
            Mover::Locker(locker) => {
                writer.was_locked.get() == Some(true) || locker.is_some_and(|locker| Rc::ptr_eq(locker, &writer))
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
    pub(crate) fn record_lock(&self) {
        self.writer.iter().for_each(|writer| writer.was_locked.update(|was_locked| was_locked.or(Some(true))));
    }

    pub(crate) fn record_access(&self) {
        self.writer.iter().for_each(|writer| writer.was_locked.set(Some(self.has_locks())));
    }

    pub(crate) fn record_read(&self) {
        self.record_access();
        self.writer.iter().for_each(|writer| writer.has_unread_version.set(false));
    }

    /// Call before an edit that can remove bytes. It starts a concurrent version if this handle has not read those.
    pub(crate) async fn keep_unread_version(&self) -> Result<(), Error> {
        if let Some(writer) = self.writer.as_ref().filter(|writer| writer.has_unread_version.get()) {
            let (caller, mut unresolved) = (self.get_caller(), self.state.version_lock.lock().await);
            Box::pin(caller.send_commit(&self.state, &mut unresolved)).await?;
            if writer.has_unread_version.take() {
                self.state.detach_base();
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
        if let Mover::Locker(Some(writer)) = mover {
            writer.has_unread_version.update(|is_unread| is_unread || writer.was_locked.get() == Some(false));
        }
        Ok(())
    }
}
