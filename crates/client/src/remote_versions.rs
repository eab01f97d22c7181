//! Moves a state that has writers to the version of another site, for a reader or a lock.
//!
//! The handles of a state share one page cache, so they move together. Each writer therefore has a [`View`]. One that can know
//! nothing of the move returns the state to its former base at its next edit, which fails if another handle relies on the new one.
//! Any other edits the new version, and keeps that too if it has not read it. See `journal/remote-version-views.md`.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use pandofs_chunks::FileEditor;
use pandofs_protocol::{Content, OpenFile};

use crate::dependencies::Trigger;
use crate::file_state::FileState;
use crate::{Attributes, Client, Error, File, ThreadId};

const MAX_SIZE_READER_COUNT: usize = 64;

/// The base of a state before a move.
struct FormerBase {
    file: OpenFile,
    /// Keeps its chunks from being collected.
    _editor: FileEditor,
    /// The last threads that have called `stat` since the move.
    size_readers: RefCell<Vec<ThreadId>>,
}

/// What a writer knows of the content of its state.
#[derive(Clone, Default)]
enum View {
    /// The state has not moved since the handle was opened, or since it last read.
    #[default]
    Current,
    /// It has been used since the move, so its offsets refer to the new line. It may still rely on its former bytes.
    Unread,
    /// It has not been used since the state left this base.
    Former(Rc<FormerBase>),
}

/// A writable handle.
#[derive(Default)]
pub(crate) struct Writer {
    handle_id: u64,
    pub is_append_only: Cell<bool>,
    /// It held no lock at its last edit. Its output can be unfinished, so no other handle moves the state.
    is_edit_unlocked: Cell<bool>,
    /// It has read or edited without a lock since its last read under one, so it may rely on bytes from before a move.
    is_access_unlocked: Cell<bool>,
    view: RefCell<View>,
    /// The size of the base after the last move. Further bytes are from this site.
    unread_size: Cell<u64>,
    /// Since the last move to another site's version, the state has had a locked edit or has received a version of this site.
    has_site_update: Cell<bool>,
    /// Each running edit at an offset holds a clone.
    view_guard: Rc<()>,
}

impl Writer {
    fn get_view(&self) -> View {
        self.view.borrow().clone()
    }

    fn is_current(&self) -> bool {
        matches!(self.get_view(), View::Current)
    }

    /// False if it has not been used since the move, or has only read under locks. Its next lock can change the base anyway.
    fn may_rely_on_base(&self) -> bool {
        !matches!(self.get_view(), View::Former(_))
            && (self.is_access_unlocked.get() || self.is_edit_unlocked.get() || self.has_site_update.get())
    }

    fn record_size_read(&self) {
        if let View::Former(_) = self.get_view() {
            self.view.replace(View::Unread);
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Mover<'a> {
    Reader,
    Locker(Option<&'a Rc<Writer>>),
    /// A writer that returns to its former base.
    Editor(&'a Rc<Writer>),
}

impl FileState {
    pub fn add_writer(&self, handle_id: u64) -> Rc<Writer> {
        let (writer, mut writers) = (Rc::new(Writer { handle_id, ..Writer::default() }), self.writers.borrow_mut());
        writers.retain(|other| other.strong_count() > 0);
        writers.push(Rc::downgrade(&writer));
        writer
    }

    pub fn set_site_update(&self, has_site_update: bool) {
        self.writers
            .borrow()
            .iter()
            .filter_map(Weak::upgrade)
            .for_each(|each| each.has_site_update.set(has_site_update));
    }

    fn is_movable(&self, mover: Mover) -> bool {
        let can_move = |writer: Rc<Writer>| match mover {
            _ if Rc::strong_count(&writer.view_guard) > 1 => false,
            Mover::Locker(Some(own)) | Mover::Editor(own) if Rc::ptr_eq(own, &writer) => true,
            _ if writer.is_append_only.get() => true,
            Mover::Reader => false,
            Mover::Locker(_) => !writer.is_edit_unlocked.get(),
            Mover::Editor(_) => !writer.may_rely_on_base(),
        };
        let is_locked = matches!(mover, Mover::Editor(_)) && !self.get_locks().list_held_locks().is_empty();
        !is_locked
            && !self.is_dirty()
            && !self.has_edits_in_base.get()
            && self.executor_count.get() == 0
            && self.writers.borrow().iter().filter_map(Weak::upgrade).all(can_move)
    }
}

impl File {
    /// Whether a [`Self::record_read`] can change the effect of a later edit.
    pub fn has_unread_version(&self) -> bool {
        self.state.writers.borrow().iter().filter_map(Weak::upgrade).any(|writer| !writer.is_current())
    }

    /// Whether a [`Self::record_read`] would end the reliance of this handle on what it has read without a lock.
    pub fn awaits_locked_read(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| writer.is_access_unlocked.get())
            && self.is_locked_by(self.get_caller().thread)
    }

    /// Call when the application reads through this handle, also from a cache.
    pub fn record_read(&self) {
        let (thread, locks) = (self.get_caller().thread, self.state.get_locks());
        if self.awaits_locked_read() {
            self.writer.iter().for_each(|writer| writer.is_access_unlocked.set(false));
        }
        for writer in self.state.writers.borrow().iter().filter_map(Weak::upgrade).filter(|each| !each.is_current()) {
            let has_read = match writer.handle_id == self.id {
                true => !writer.is_access_unlocked.get(),
                false => locks.has_process_lock(writer.handle_id, |pid| self.is_same_process(ThreadId(pid), thread)),
            };
            if has_read {
                writer.view.take();
            }
        }
        self.record_access(false);
    }

    /// Call when a thread gets the size in a request that names no handle.
    pub fn record_size_reader(&self, thread: ThreadId) {
        for writer in self.state.writers.borrow().iter().filter_map(Weak::upgrade) {
            let View::Former(base) = writer.get_view() else { continue };
            let mut threads = base.size_readers.borrow_mut();
            threads.retain(|other| *other != thread);
            threads.truncate(MAX_SIZE_READER_COUNT - 1);
            threads.insert(0, thread);
        }
    }

    /// Call when the application can have learned the size through this handle.
    pub(crate) fn record_access(&self, is_edit: bool) {
        let (Some(writer), is_unlocked) = (&self.writer, !self.has_locks()) else { return };
        if is_edit {
            writer.is_edit_unlocked.set(is_unlocked);
            if self.has_unread_version() && self.is_locked_by(self.get_caller().thread) {
                self.state.set_site_update(true);
            }
        }
        if is_unlocked && !self.is_locked_by(self.get_caller().thread) {
            writer.is_access_unlocked.set(true);
        }
        writer.record_size_read();
    }

    fn is_same_process(&self, first: ThreadId, second: ThreadId) -> bool {
        self.client.shared.process_model.get().is_some_and(|model| model.is_same_process(first, second))
    }

    /// Whether this handle has a lock, or the process of `thread` has an exclusive one or one by `fcntl`.
    fn is_locked_by(&self, thread: ThreadId) -> bool {
        self.has_locks()
            || self.state.get_locks().has_process_wide_lock(|pid| self.is_same_process(ThreadId(pid), thread))
    }

    /// The base to which an edit of `thread` at `offset` refers, unless it has a lock or can have learned the new size.
    fn find_former_base(&self, offset: u64, thread: ThreadId) -> Option<Rc<FormerBase>> {
        let View::Former(base) = self.writer.as_ref()?.get_view() else { return None };
        let has_read_size = match self.client.shared.process_model.get() {
            Some(_) => {
                base.size_readers.borrow().iter().any(|&other| other == thread || self.is_same_process(other, thread))
            }
            None => offset == self.get_size() && offset != base.file.attributes.size,
        };
        (!has_read_size && !self.is_locked_by(thread)).then_some(base)
    }

    /// Whether the handle relies on a former base that has at least `size` bytes.
    pub(crate) fn has_former_size(&self, size: u64) -> bool {
        self.find_former_base(u64::MAX, self.get_caller().thread).is_some_and(|base| size <= base.file.attributes.size)
    }

    /// Call before a write-back. Its pages have the bytes of the base, so it cannot return to a former one.
    pub(crate) async fn keep_mapped_version(&self) -> Result<(), Error> {
        let Some(writer) = self.writer.as_ref().filter(|writer| !writer.is_current()) else { return Ok(()) };
        if writer.is_access_unlocked.get() {
            writer.record_size_read();
            self.keep_unread_version(0).await?;
        }
        Ok(())
    }

    /// Call before an edit that starts at `offset`, or sets the size to it. No other handle moves the state until the result is dropped.
    pub(crate) async fn keep_unread_version(&self, offset: u64) -> Result<Option<Rc<()>>, Error> {
        let Some(writer) = &self.writer else { return Ok(None) };
        if !writer.is_current() {
            let caller = self.get_caller();
            Box::pin(self.apply_view(&caller, writer, offset)).await?;
            self.set_thread(caller.thread);
        }
        Ok(Some(writer.view_guard.clone()))
    }

    async fn apply_view(&self, caller: &Client, writer: &Rc<Writer>, offset: u64) -> Result<(), Error> {
        let state = &self.state;
        state.check_not_fenced()?;
        if self.is_locked_by(caller.thread) && !writer.is_access_unlocked.get() {
            writer.view.take();
            return Ok(());
        }
        if self.find_former_base(offset, caller.thread).is_none() {
            writer.record_size_read();
            if offset >= writer.unread_size.get() {
                return Ok(());
            }
        } else {
            caller.commit_edits(state, Trigger::Edit).await?;
            // The stores to a mapping cannot be saved first, because the kernel keeps pages locked during this edit.
            if let Some(model) = caller.shared.process_model.get()
                && model.has_other_mapping(caller.thread, self).await
            {
                return Err(Error::OtherVersionInUse);
            }
        }
        let mut unresolved = state.version_lock.lock().await;
        caller.send_commit(state, &mut unresolved).await?;
        match writer.get_view() {
            View::Unread if offset < self.get_size() => state.keeps_base.set(true),
            View::Current | View::Unread => return Ok(()),
            View::Former(base) => {
                let (current, Attributes { size, allocated_bytes, mtime, version, .. }) =
                    (state.get_attributes(), base.file.attributes);
                let attributes = Attributes { size, allocated_bytes, mtime, version, ..current };
                let file = OpenFile { attributes, ..base.file.clone() };
                if !caller.move_state(state, file, Mover::Editor(writer)).await? {
                    return Err(Error::OtherVersionInUse);
                }
            }
        }
        writer.view.take();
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
        let _read_guard = self.wait_for_page_reads(state).await;
        self.move_state(state, file, mover).await.map(drop)
    }

    /// Makes `target` the base of `state`, whose version lock must be held. Returns `false` if another handle forbids that.
    async fn move_state(&self, state: &Rc<FileState>, target: OpenFile, mover: Mover<'_>) -> Result<bool, Error> {
        if !state.is_movable(mover) {
            return Ok(false);
        }
        let (manifest, version) = (state.editor.get_base(), target.content.version);
        let content = Content { version: state.get_base_version(), manifest: manifest.to_bytes(), ..target.content };
        let former = Rc::new(FormerBase {
            file: OpenFile { attributes: state.get_attributes(), content, ..target.clone() },
            _editor: FileEditor::new(self.shared.chunks.clone(), manifest),
            size_readers: RefCell::default(),
        });
        self.rebase_state(state, target.attributes, target.content).await?;
        state.is_diverged.set(matches!(mover, Mover::Editor(_)));
        for writer in state.writers.borrow().iter().filter_map(Weak::upgrade) {
            writer.unread_size.set(target.attributes.size);
            writer.view.replace(match writer.get_view() {
                View::Former(base) if base.file.content.version == version => View::Current,
                View::Former(base) => View::Former(base),
                View::Current | View::Unread => View::Former(former.clone()),
            });
        }
        Ok(true)
    }
}
