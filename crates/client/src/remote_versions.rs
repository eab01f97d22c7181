//! Moves a state that has writers to the version of another site, for a reader or a lock.
//!
//! The handles of a state share one page cache, so they move together. A writer can still rely on the bytes that it had
//! before. Its next edit therefore returns the state to those, or if it may have seen the new ones too, starts a concurrent
//! version from them. Only a writer that has read the new version under a lock replaces it.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use pandofs_chunks::FileEditor;
use pandofs_protocol::{Content, OpenFile, VersionId};

use crate::dependencies::Trigger;
use crate::file_state::FileState;
use crate::{Attributes, Client, Error, File};

struct FormerBase {
    attributes: Attributes,
    version: VersionId,
    /// Keeps the chunks from being collected.
    editor: FileEditor,
}

/// A writable handle that does not only append.
#[derive(Default)]
pub(crate) struct Writer {
    /// It can read back edits that it has made without a lock, so no other handle moves the state.
    has_unlocked_edits: Cell<bool>,
    /// Cloned by each running edit, which relies on the base that it has started with.
    pub edit_guard: Rc<()>,
    /// The base before a move that the handle may not know of.
    former_base: RefCell<Option<Rc<FormerBase>>>,
    /// Whether it may have seen the bytes or the size since that move.
    pub has_seen_move: Cell<bool>,
}

impl FileState {
    pub fn add_writer(&self) -> Rc<Writer> {
        let (writer, mut writers) = (Rc::default(), self.writers.borrow_mut());
        writers.retain(|other| other.strong_count() > 0);
        writers.push(Rc::downgrade(&writer));
        writer
    }

    fn is_movable(&self, mover: Option<&Rc<Writer>>) -> bool {
        let is_mover = |writer: &Rc<Writer>| mover.is_some_and(|mover| Rc::ptr_eq(mover, writer));
        let is_idle = |writer: &Writer| !writer.has_unlocked_edits.get() && Rc::strong_count(&writer.edit_guard) == 1;
        !self.is_dirty()
            && !self.has_edits_in_base.get()
            && self.executor_count.get() == 0
            && self.list_writers().iter().all(|writer| is_idle(writer) || is_mover(writer))
    }

    fn list_writers(&self) -> Vec<Rc<Writer>> {
        self.writers.borrow().iter().filter_map(Weak::upgrade).collect()
    }
}

impl File {
    /// Call when the application sees the current bytes through this handle.
    pub(crate) fn record_read(&self) {
        if let Some(writer) = &self.writer {
            writer.has_seen_move.set(true);
            writer.former_base.borrow_mut().take_if(|_| self.has_locks());
        }
    }

    /// Keeps the next edit from replacing a version that this handle has not read.
    pub(crate) async fn leave_remote_version(&self, caller: &Client) -> Result<(), Error> {
        let (state, Some(writer)) = (&self.state, &self.writer) else { return Ok(()) };
        writer.has_unlocked_edits.update(|has_edits| has_edits || self.is_readable() && !self.has_locks());
        if writer.former_base.borrow().is_none() {
            return Ok(());
        }
        Box::pin(caller.commit_edits(state, Trigger::Edit)).await?;
        let mut unresolved = state.version_lock.lock().await;
        Box::pin(caller.send_commit(state, &mut unresolved)).await?;
        let Some(former) = writer.former_base.borrow().clone() else { return Ok(()) };
        if !writer.has_seen_move.get() && state.is_movable(Some(writer)) {
            let Attributes { size, allocated_bytes, mtime, version, .. } = former.attributes;
            let attributes = Attributes { size, allocated_bytes, mtime, version, ..state.get_attributes() };
            let content =
                Content { version: former.version, manifest: former.editor.get_base().to_bytes(), is_copy: false };
            Box::pin(caller.switch_base(state, attributes, content)).await?;
        } else {
            state.detach_base();
        }
        for other in state.list_writers() {
            other.former_base.borrow_mut().take_if(|base| Rc::ptr_eq(base, &former));
        }
        Ok(())
    }
}

impl Client {
    /// Moves a diverged state to the visible version, if a handle that only reads has been open since before that.
    pub(crate) async fn follow_for_readers(&self, state: &Rc<FileState>) -> Result<(), Error> {
        // What was read under a lock must stay valid.
        let is_locked = state.get_locks().get_registration().is_some() && !state.list_writers().is_empty();
        if state.follower_count.get() == 0 || is_locked {
            return Ok(());
        }
        Box::pin(self.follow_remote_write(state, None)).await
    }

    /// Moves a state without edits to the visible version, if another site has overwritten its own line of versions.
    /// `locker` is taking a lock.
    pub(crate) async fn follow_remote_write(
        &self,
        state: &Rc<FileState>,
        locker: Option<&Rc<Writer>>,
    ) -> Result<(), Error> {
        if !state.is_movable(locker) {
            return Ok(());
        }
        // The stores to a mapping become edits only by an invalidation.
        if state.claim.borrow().strong_count() > 0 {
            if self.fetch_successor(state, true).await?.is_none() {
                return Ok(());
            }
            state.pages.start_invalidation(0, state.editor.get_size(), None);
            state.pages.wait_for_invalidation().await;
        }
        let _guard = state.version_lock.lock().await;
        let successor = self.fetch_successor(state, true).await?.filter(|_| state.is_movable(locker));
        let Some(OpenFile { attributes, content, .. }) = successor else { return Ok(()) };
        self.switch_base(state, attributes, content).await?;
        state.is_diverged.set(false);
        Ok(())
    }

    /// Rebases `state` on another line of versions. The version lock must be held.
    async fn switch_base(&self, state: &Rc<FileState>, attributes: Attributes, content: Content) -> Result<(), Error> {
        let former = Rc::new(FormerBase {
            attributes: state.get_attributes(),
            version: state.get_base_version(),
            editor: FileEditor::new(self.shared.chunks.clone(), state.editor.get_base()),
        });
        for writer in state.list_writers() {
            let mut former_base = writer.former_base.borrow_mut();
            writer.has_seen_move.update(|has_seen| has_seen && former_base.is_some());
            former_base.get_or_insert_with(|| former.clone());
        }
        self.rebase_state(state, attributes, content).await
    }
}
