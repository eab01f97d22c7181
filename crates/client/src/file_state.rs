//! The state that the handles of one file share: a base version, and the edits made since.
//!
//! The base moves to a newer version if a writer of this site has replaced it, or if no handle can write. Otherwise the
//! state keeps extending its own line of versions, so that it never blends in the bytes of a concurrent version, and new
//! handles get a separate state.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use pandofs_chunks::{FileEditor, Manifest};
use pandofs_protocol::{Content, OpenFile, VersionId};
use pandofs_runtime::LocalBoxFuture;
use tokio::sync::Mutex;

use crate::commit::PendingCommit;
use crate::file_table::FileTable;
use crate::location::KnownPath;
use crate::locks::LockState;
use crate::{AttributeChanges, Attributes, Client, Credentials, Error, FileTime, Inode, NamespaceError, TimeUpdate};

/// Identifies the latest edit of a file.
#[derive(Clone, Copy, Default)]
pub(crate) struct EditMark {
    pub edit_count: u64,
    pub mtime: FileTime,
    ctime: FileTime,
}

pub(crate) struct FileState {
    table: Rc<FileTable>,
    /// The inode under which the file was opened.
    pub opened_inode: Inode,
    /// The client's highest timestamp after the last open.
    pub opened_at: Cell<u64>,
    pub editor: FileEditor,
    /// The attributes of the base version, as last seen.
    base: Cell<Attributes>,
    base_version: Cell<VersionId>,
    last_edit: Cell<EditMark>,
    committed_edit_count: Cell<u64>,
    /// Held while the base can change: during a commit or a refresh. It guards a commit whose outcome is unknown.
    pub version_lock: Mutex<Option<PendingCommit>>,
    /// The user that last opened the file for writing, in whose name edits are committed.
    pub writer: RefCell<Credentials>,
    pub reader_count: Cell<usize>,
    pub writer_count: Cell<usize>,
    /// The last name was removed at this site, so edits are visible only to the remaining handles.
    pub is_unlinked: Cell<bool>,
    /// A node has reported another version than the base.
    pub is_outdated: Cell<bool>,
    pub has_background_commit: Cell<bool>,
    pub known_path: RefCell<KnownPath>,
    pub has_commit_timer: Cell<bool>,
    pub locks: LockState,
    /// The locks under which the file was used are gone, so its bytes can be neither trusted nor saved.
    is_fenced: Cell<bool>,
    /// The base has changed, and no invalidation has started since.
    has_stale_pages: Cell<bool>,
    last_invalidation: Cell<Option<LocalBoxFuture<'static, ()>>>,
    /// Shared by all states of one inode.
    siblings: Rc<()>,
}

impl FileState {
    /// Creates the state that new handles of the inode join from now on.
    pub fn register(client: &Client, file: OpenFile) -> Result<Rc<Self>, Error> {
        let (table, inode) = (&client.shared.files, file.attributes.inode);
        let editor = FileEditor::new(client.shared.chunks.clone(), Manifest::decode(file.content.manifest)?);
        // A site commits a version only once it holds its chunks. A copy can have come back from another site since.
        if file.content.version.origin == client.get_site() && !file.content.is_copy {
            editor.mark_base_durable();
        }
        let state = Rc::new(Self {
            table: table.clone(),
            opened_inode: inode,
            opened_at: Cell::new(0),
            editor,
            base: Cell::new(file.attributes),
            base_version: Cell::new(file.content.version),
            last_edit: Cell::default(),
            committed_edit_count: Cell::new(0),
            version_lock: Mutex::new(None),
            writer: RefCell::new(client.credentials.clone()),
            reader_count: Cell::new(0),
            writer_count: Cell::new(0),
            is_unlinked: Cell::new(false),
            is_outdated: Cell::new(false),
            has_background_commit: Cell::new(false),
            known_path: RefCell::default(),
            has_commit_timer: Cell::new(false),
            locks: LockState::default(),
            is_fenced: Cell::new(false),
            has_stale_pages: Cell::new(false),
            last_invalidation: Cell::new(None),
            siblings: table.get_state(inode).map(|previous| previous.siblings.clone()).unwrap_or_default(),
        });
        table.insert_state(inode, &state);
        Ok(state)
    }

    pub fn get_inode(&self) -> Inode {
        self.base.get().inode
    }

    pub fn get_base_version(&self) -> VersionId {
        self.base_version.get()
    }

    pub fn get_last_edit(&self) -> EditMark {
        self.last_edit.get()
    }

    pub fn has_siblings(&self) -> bool {
        Rc::strong_count(&self.siblings) > 1
    }

    /// Whether the file has bytes or an mtime that no version holds.
    pub fn is_dirty(&self) -> bool {
        self.last_edit.get().edit_count != self.committed_edit_count.get()
    }

    pub fn record_edit(&self, now: FileTime) {
        self.last_edit.update(|last| EditMark { edit_count: last.edit_count + 1, mtime: now, ctime: now });
    }

    /// Sets the mtime of the uncommitted edits, if there are any.
    pub fn set_mtime(&self, mtime: FileTime) {
        if self.is_dirty() {
            self.last_edit.update(|last| EditMark { edit_count: last.edit_count + 1, mtime, ..last });
        }
    }

    /// The last known attributes, with the uncommitted edits.
    pub fn get_attributes(&self) -> Attributes {
        let base = self.base.get();
        self.apply_edits(Attributes { link_count: if self.is_unlinked.get() { 0 } else { base.link_count }, ..base })
    }

    /// Changes the attributes of a file whose record is purged, and so exists only in this state.
    pub fn change_purged_attributes(&self, changes: AttributeChanges, now: FileTime) {
        let resolve_time = |update| if let TimeUpdate::At(time) = update { time } else { now };
        self.base.update(|base| Attributes {
            mode: changes.mode.unwrap_or(base.mode),
            uid: changes.uid.unwrap_or(base.uid),
            gid: changes.gid.unwrap_or(base.gid),
            atime: changes.atime.map_or(base.atime, resolve_time),
            mtime: changes.mtime.map_or(base.mtime, resolve_time),
            ctime: now,
            link_count: 0,
            ..base
        });
    }

    fn apply_edits(&self, attributes: Attributes) -> Attributes {
        if !self.is_dirty() {
            return attributes;
        }
        let (size, EditMark { mtime, ctime, .. }) = (self.editor.get_size(), self.last_edit.get());
        let allocated_bytes = (self.editor.get_base().get_allocated_bytes() + self.editor.get_dirty_bytes()).min(size);
        Attributes { size, allocated_bytes, mtime, ctime: ctime.max(attributes.ctime), ..attributes }
    }

    /// Adds the uncommitted edits to `attributes` from a node. If they can predate the base, `is_superseded` is set,
    /// and the result is `None` unless they are still usable.
    pub fn observe_attributes(&self, attributes: Attributes, is_superseded: bool) -> Option<Attributes> {
        if attributes.version == Some(self.get_base_version()) {
            self.base.set(attributes);
        } else if !self.is_dirty() {
            if is_superseded {
                return None;
            }
            self.is_outdated.set(true);
        }
        Some(self.apply_edits(attributes))
    }

    /// Makes another writer's version the base, and applies the uncommitted edits to it.
    pub fn rebase(self: &Rc<Self>, attributes: Attributes, content: Content) -> Result<(), Error> {
        let previous_size = self.editor.get_size();
        self.editor.rebase(Manifest::decode(content.manifest)?);
        self.set_base(attributes, content.version);
        self.has_stale_pages.set(true);
        if self.is_dirty() || self.editor.get_size() == previous_size {
            self.start_invalidation();
        }
        Ok(())
    }

    /// Returns once the cache holds no bytes of an earlier base.
    pub async fn drop_stale_pages(&self) {
        self.start_invalidation();
        if let Some(invalidation) = self.last_invalidation.take() {
            invalidation.await;
        }
    }

    fn start_invalidation(&self) {
        if self.has_stale_pages.take() {
            self.last_invalidation.set(self.table.invalidate_content(self.opened_inode));
        }
    }

    /// Fails the existing handles from now on. New ones get another state.
    pub fn fence_handles(&self) {
        self.is_fenced.set(true);
        self.unregister();
        self.has_stale_pages.set(true);
        self.start_invalidation();
    }

    pub fn check_not_fenced(&self) -> Result<(), Error> {
        if self.is_fenced.get() { Err(NamespaceError::LocksLost.into()) } else { Ok(()) }
    }

    /// For the error of a call that named the holder of the locks.
    pub fn observe_error(&self, error: Error) {
        if error == NamespaceError::LocksLost.into() {
            self.forget_locks();
        }
    }

    fn unregister(&self) {
        self.table.remove_state(self.opened_inode, self);
        self.table.remove_state(self.get_inode(), self);
    }

    /// Makes the version that holds `manifest` and the edits up to `mark` the base.
    pub fn mark_committed(
        self: &Rc<Self>,
        attributes: Attributes,
        manifest: Manifest,
        mark: EditMark,
    ) -> Result<(), Error> {
        self.set_base(attributes, attributes.version.ok_or(Error::UnexpectedReply)?);
        self.editor.mark_committed(manifest);
        self.committed_edit_count.set(mark.edit_count);
        Ok(())
    }

    fn set_base(self: &Rc<Self>, attributes: Attributes, version: VersionId) {
        let previous_inode = self.base.replace(attributes).inode;
        self.base_version.set(version);
        self.table.record_change(attributes.inode);
        if previous_inode == attributes.inode {
            return;
        }
        // The file has been brought back, by this client or by another.
        self.known_path.take();
        if previous_inode != self.opened_inode {
            self.table.remove_state(previous_inode, self);
        }
        if self.table.get_state(attributes.inode).is_none() {
            self.table.insert_state(attributes.inode, self);
        }
    }
}

impl Drop for FileState {
    fn drop(&mut self) {
        if self.is_dirty() && !self.is_unlinked.get() {
            tracing::warn!(inode = ?self.get_inode(), "discarding edits that could not be committed");
        }
        self.unregister();
    }
}
