//! The state that the handles of one file share: a base version, and the edits made since.
//!
//! The base moves to a newer version if a writer of this site has replaced it, or if no handle can write. Otherwise the
//! state keeps extending its own line of versions, so that it never blends in the bytes of a concurrent version, and new
//! handles get a separate state.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use pandofs_chunks::{FileEditor, Manifest};
use pandofs_protocol::{Location, OpenFile, VersionId};
use pandofs_transport::SiteId;
use tokio::sync::Mutex;

use crate::appends::Appends;
use crate::commit::PendingCommit;
use crate::dependencies::{EditOrigins, ThreadId};
use crate::file_table::FileTable;
use crate::locks::LockState;
use crate::mapped_stores::EarlierStores;
use crate::mapping_claim::HeldClaim;
use crate::page_cache::Pages;
use crate::remote_versions::Writer;
use crate::truncation_mark::HeldMark;
use crate::{AttributeChanges, Attributes, Client, Credentials, Error, FileTime, Inode, NamespaceError, TimeUpdate};

/// Identifies the latest edit of a file.
#[derive(Clone, Copy, Default)]
pub(crate) struct EditMark {
    /// Orders the edits of all files of a client.
    pub number: u64,
    pub mtime: FileTime,
    pub ctime: FileTime,
    /// Whether the application has set `mtime`.
    pub is_mtime_explicit: bool,
}

pub(crate) struct FileState {
    table: Rc<FileTable>,
    /// Orders the version locks of a client.
    pub id: u64,
    /// See [`pandofs_protocol::Commit::opened_at`]. A later handle joins only after the state has followed any revival.
    pub opened_at: u64,
    pub editor: FileEditor,
    /// The attributes of the base version, as last seen.
    base: Cell<Attributes>,
    base_version: Cell<VersionId>,
    last_edit: Cell<EditMark>,
    committed_number: Cell<u64>,
    /// See [`pandofs_protocol::Commit::stale_count`].
    pub stale_count: Cell<u32>,
    /// See [`pandofs_protocol::Commit::keeps_base`]. It lasts until a commit has changed the content.
    pub keeps_base: Cell<bool>,
    /// Set while a change of both times waits for the commit of the edits.
    pub pending_atime: Cell<Option<TimeUpdate>>,
    pub origins: EditOrigins,
    pub earlier_stores: EarlierStores,
    pub appends: Appends,
    /// Each running edit holds a clone.
    pub running_edits: Rc<()>,
    /// That of the base.
    pub mark: RefCell<Option<Box<HeldMark>>>,
    /// Held while the base can change: during a commit or a refresh. It guards a commit whose outcome is unknown.
    pub version_lock: Mutex<Option<PendingCommit>>,
    /// The user that last opened the file for writing, in whose name edits are committed.
    pub writer: RefCell<Credentials>,
    pub handle_count: Cell<usize>,
    pub reader_count: Cell<usize>,
    pub writer_count: Cell<usize>,
    pub writers: RefCell<Vec<Weak<Writer>>>,
    /// The writers that have called [`crate::File::abandon_edits`].
    pub abandoned_writer_count: Cell<usize>,
    /// The edits are discarded once the running commit has released the version lock.
    pub has_abandoned_edits: Cell<bool>,
    /// The handles of running programs, which keep their version.
    pub executor_count: Cell<usize>,
    /// This site has removed the last name, as of the last reply.
    pub is_unlinked: Cell<bool>,
    /// A commit has also found it purged or anonymous. Edits are then visible only to the handles of this state.
    pub is_private: Cell<bool>,
    /// The base of the editor has edits that no version holds.
    pub has_edits_in_base: Cell<bool>,
    /// Since the last refresh, the record has changed in a way that can include its deletion and return.
    pub may_be_revived: Cell<bool>,
    /// The visible version and the ctime in the last reply.
    reported_version: Cell<(Option<VersionId>, FileTime)>,
    /// A node has reported another version than the base.
    pub is_outdated: Cell<bool>,
    pub has_background_commit: Cell<bool>,
    /// The file of which this was a conflict copy at its open.
    pub copy_of: Cell<Option<Inode>>,
    /// For a present or former conflict copy, the time of its first version.
    pub copied_at: Option<u64>,
    pub last_location: RefCell<Option<Location>>,
    /// A timestamp at which the file still had its record.
    pub located_at: Cell<u64>,
    /// Its age, in the ticks of [`crate::handle_leases`].
    pub tick_count: Cell<u64>,
    pub has_commit_timer: Cell<bool>,
    /// Replaced only while it is [idle](LockState::is_idle).
    pub locks: RefCell<Rc<LockState>>,
    /// The locks under which the file was used are gone, so its bytes can be neither trusted nor saved.
    is_fenced: Cell<bool>,
    /// The last refresh has found a version that this state cannot follow.
    pub is_diverged: Cell<bool>,
    pub pages: Pages,
    pub claim: RefCell<Weak<HeldClaim>>,
}

impl FileState {
    pub fn register(client: &Client, file: OpenFile) -> Result<Rc<Self>, Error> {
        let (table, inode) = (&client.shared.files, file.attributes.inode);
        let editor = FileEditor::new(client.shared.chunks.clone(), Manifest::decode(file.content.manifest)?);
        // A site commits a version only once it holds its chunks. A copy can have come back from another site since.
        if file.content.version.origin == client.get_site() && !file.content.is_copy {
            editor.mark_base_durable();
        }
        let state = Rc::new(Self {
            table: table.clone(),
            id: table.allocate_number(),
            opened_at: client.get_router().clock.get_highest_timestamp(),
            editor,
            base: Cell::new(file.attributes),
            base_version: Cell::new(file.content.version),
            last_edit: Cell::default(),
            committed_number: Cell::new(0),
            stale_count: Cell::new(0),
            keeps_base: Cell::new(false),
            pending_atime: Cell::new(None),
            origins: EditOrigins::default(),
            earlier_stores: EarlierStores::default(),
            appends: Appends::default(),
            running_edits: Rc::default(),
            mark: RefCell::default(),
            version_lock: Mutex::new(None),
            writer: RefCell::new(client.credentials.clone()),
            handle_count: Cell::new(0),
            reader_count: Cell::new(0),
            writer_count: Cell::new(0),
            writers: RefCell::default(),
            abandoned_writer_count: Cell::new(0),
            has_abandoned_edits: Cell::new(false),
            executor_count: Cell::new(0),
            is_unlinked: Cell::new(false),
            is_private: Cell::new(false),
            has_edits_in_base: Cell::new(false),
            may_be_revived: Cell::new(false),
            reported_version: Cell::new((Some(file.content.version), file.attributes.ctime)),
            is_outdated: Cell::new(false),
            has_background_commit: Cell::new(false),
            copy_of: Cell::new(None),
            copied_at: file.attributes.copied_at.or(file.content.is_copy.then_some(file.content.version.time)),
            last_location: RefCell::default(),
            located_at: Cell::new(client.get_router().clock.get_highest_timestamp()),
            tick_count: Cell::new(0),
            has_commit_timer: Cell::new(false),
            locks: RefCell::new(table.get_state(inode).map(|other| other.get_locks()).unwrap_or_default()),
            is_fenced: Cell::new(false),
            is_diverged: Cell::new(false),
            pages: Pages::default(),
            claim: RefCell::default(),
        });
        table.insert_state(inode, &state);
        state.get_locks().add_state(&state);
        client.start_lease_renewals();
        Ok(state)
    }

    pub fn get_inode(&self) -> Inode {
        self.base.get().inode
    }

    pub fn get_base_version(&self) -> VersionId {
        self.base_version.get()
    }

    /// `None` if the state only reads.
    pub fn get_writer_base(&self) -> Option<VersionId> {
        (self.writer_count.get() > 0 || self.is_dirty()).then(|| self.get_base_version())
    }

    /// Whether this is a writer whose base can be the version that was written at `copied_at`, or an ancestor of it.
    pub fn can_continue_in_copy(&self, copied_at: Option<u64>) -> bool {
        self.get_writer_base().zip(copied_at).is_some_and(|(base, time)| base.time <= time)
    }

    pub fn get_last_edit(&self) -> EditMark {
        self.last_edit.get()
    }

    /// Whether a new handle of the file would get this state, as far as is known.
    pub fn is_joinable(self: &Rc<Self>) -> bool {
        self.can_become_current()
            && self.table.get_state(self.get_inode()).is_some_and(|listed| Rc::ptr_eq(&listed, self))
    }

    /// Whether a refresh can end on the visible version. A commit makes its version the visible one.
    pub fn can_become_current(&self) -> bool {
        !self.is_diverged.get() && !self.has_abandoned_edits.get() || self.is_savable()
    }

    /// New handles try the states of an inode from the highest priority, so that they share the bytes of its writers.
    pub fn get_priority(&self) -> impl Ord + use<> {
        let is_current = self.reported_version.get().0 == Some(self.get_base_version());
        (self.can_become_current(), self.is_savable(), self.writer_count.get() > 0, is_current, self.id)
    }

    /// Whether the file has bytes or an mtime that no version holds.
    pub fn is_dirty(&self) -> bool {
        self.last_edit.get().number != self.committed_number.get()
    }

    /// Whether the file has edits that a commit would make visible to others.
    pub fn is_savable(&self) -> bool {
        self.is_dirty() && !self.is_private.get() && !self.is_fenced.get() && !self.has_abandoned_edits.get()
    }

    pub fn record_edit(self: &Rc<Self>, thread: ThreadId, now: FileTime) {
        self.set_last_edit(thread, None, now);
    }

    /// Sets the mtime of the uncommitted edits, if there are any.
    pub fn set_mtime(self: &Rc<Self>, thread: ThreadId, mtime: FileTime, now: FileTime) {
        if self.is_dirty() {
            self.set_last_edit(thread, Some(mtime), now);
        }
    }

    fn set_last_edit(self: &Rc<Self>, thread: ThreadId, explicit_mtime: Option<FileTime>, now: FileTime) {
        let number = self.table.allocate_number();
        if !self.is_dirty() {
            self.origins.first_number.set(number);
            self.table.insert_dirty_state(self);
        }
        self.origins.record_writer(thread, number);
        self.set_edit_mark(number, explicit_mtime, now);
    }

    /// Orders the uncommitted edits after the version that has just become the base.
    pub fn renew_edit_times(&self, now: FileTime) {
        let EditMark { number, mtime, is_mtime_explicit, .. } = self.last_edit.get();
        self.set_edit_mark(number, is_mtime_explicit.then_some(mtime), now);
    }

    /// The ctime advances even if the last one came from a clock that is ahead.
    fn set_edit_mark(&self, number: u64, explicit_mtime: Option<FileTime>, now: FileTime) {
        let ctime = now.max(self.base.get().ctime.max(self.last_edit.get().ctime).add_nanoseconds(1));
        let (mtime, is_mtime_explicit) = (explicit_mtime.unwrap_or(now), explicit_mtime.is_some());
        self.last_edit.set(EditMark { number, mtime, ctime, is_mtime_explicit });
    }

    /// Returns to the base. The version lock must be held.
    pub fn discard_edits(&self) {
        tracing::warn!(inode = ?self.get_inode(), "discarding edits that could not be committed");
        self.editor.discard_edits();
        self.mark.take();
        self.committed_number.set(self.last_edit.get().number);
        self.origins.mark_saved(self.table.get_last_number());
        self.table.remove_dirty_state(self);
        self.is_outdated.set(true);
        self.pages.start_invalidation(0, self.editor.get_size(), None);
    }

    /// `thread` is about to learn of the uncommitted edits.
    pub fn record_observer(&self, thread: ThreadId, is_open: bool) {
        self.origins.record_observer(thread, self.last_edit.get().number, is_open);
    }

    /// The last known attributes, with the uncommitted edits.
    pub fn get_attributes(&self) -> Attributes {
        let base = self.base.get();
        self.apply_edits(Attributes { link_count: if self.is_unlinked.get() { 0 } else { base.link_count }, ..base })
    }

    /// Changes the attributes of a base that no reply describes: its record is purged, or another version is visible.
    pub fn change_known_attributes(&self, changes: AttributeChanges, now: FileTime, link_count: u32) {
        self.base.update(|base| Attributes { link_count, ..base.apply_changes(changes, now) });
    }

    fn apply_edits(&self, attributes: Attributes) -> Attributes {
        if !self.is_dirty() {
            return attributes;
        }
        let (size, EditMark { mtime, ctime, .. }) = (self.editor.get_size(), self.last_edit.get());
        let allocated_bytes = (self.editor.get_base().get_allocated_bytes() + self.editor.get_dirty_bytes()).min(size);
        Attributes { size, allocated_bytes, mtime, ctime: ctime.max(attributes.ctime), ..attributes }
    }

    /// A node has reported `current` for the inode.
    pub fn observe_version(&self, current: &Attributes) {
        // A concurrent rename, link or write at another site can undo the unlink.
        self.is_unlinked.update(|is_unlinked| is_unlinked && current.link_count == 0);
        self.is_private.update(|is_private| is_private && current.link_count == 0);
        self.may_be_revived.update(|may_be_revived| may_be_revived || current.ctime != self.base.get().ctime);
        if self.reported_version.replace((current.version, current.ctime)) != (current.version, current.ctime) {
            self.is_diverged.set(false);
        }
    }

    /// Adds the uncommitted edits to `attributes` from a node. If they can predate the base, `is_superseded` is set,
    /// and the result is `None` unless they are still usable.
    pub fn observe_attributes(&self, attributes: Attributes, is_superseded: bool) -> Option<Attributes> {
        if attributes.version == Some(self.get_base_version()) {
            self.base.set(attributes);
            self.is_diverged.set(false);
        } else if !self.is_dirty() || self.has_abandoned_edits.get() {
            if is_superseded {
                return None;
            }
            self.is_outdated.set(true);
        }
        // Abandoned edits stay until a commit that waits for data has released the version lock.
        Some(if self.has_abandoned_edits.get() { attributes } else { self.apply_edits(attributes) })
    }

    pub fn mark_private(&self) {
        self.is_unlinked.set(true);
        self.is_private.set(true);
    }

    /// Fails the existing handles from now on. New ones get another state.
    pub fn fence_handles(&self) {
        if self.is_fenced.replace(true) {
            return;
        }
        self.unregister();
        self.mark.take();
        self.pages.start_invalidation(0, 0, None);
    }

    pub fn check_not_fenced(&self) -> Result<(), Error> {
        if self.is_fenced.get() { Err(NamespaceError::LocksLost.into()) } else { Ok(()) }
    }

    /// For the error of a commit, or of another call that named the current holder of the locks.
    pub fn observe_error(&self, error: Error) {
        if error == NamespaceError::LocksLost.into() {
            self.forget_locks();
        } else if let Error::Namespace(NamespaceError::TruncationExpired | NamespaceError::InodeReused) = error {
            self.fence_handles();
        }
    }

    fn unregister(&self) {
        self.table.remove_state(self.get_inode(), self);
    }

    /// Makes the version that holds `manifest` and the edits up to `mark` the base. `last_number` was that of the
    /// client's latest edit at the flush.
    pub fn mark_committed(
        self: &Rc<Self>,
        attributes: Attributes,
        manifest: Manifest,
        mark: EditMark,
        last_number: u64,
    ) -> Result<(), Error> {
        self.mark.take().into_iter().for_each(|mark| mark.record_commit(attributes.inode));
        self.set_base(attributes, attributes.version.ok_or(Error::UnexpectedReply)?);
        self.table.observe_version(&attributes);
        // Equal versions collapse, and the next write would replace both.
        self.keeps_base.update(|keeps_base| keeps_base && manifest.to_bytes() == self.editor.get_base().to_bytes());
        self.editor.mark_committed(manifest);
        self.has_edits_in_base.set(false);
        self.committed_number.set(mark.number);
        self.stale_count.set(0);
        self.origins.mark_saved(last_number);
        if !self.is_dirty() {
            self.table.remove_dirty_state(self);
        }
        Ok(())
    }

    pub fn set_base(self: &Rc<Self>, attributes: Attributes, version: VersionId) {
        self.follow_revival(attributes);
        self.base.set(attributes);
        self.base_version.set(version);
        self.mark.take();
        self.table.record_change(attributes.inode);
    }

    /// Makes the next commit a concurrent version, by a base that no version has or descends from.
    pub fn detach_base(&self) {
        self.base_version.set(VersionId {
            time: self.opened_at,
            origin: SiteId(u16::MAX),
            sequence: self.table.allocate_number() as u32,
        });
    }

    /// Continues in the inode of `current`, with the same bytes, if this client or another has brought the file back there.
    pub fn follow_revival(self: &Rc<Self>, current: Attributes) {
        let Attributes { inode: previous, size, allocated_bytes, mtime, version, .. } = self.base.get();
        if previous == current.inode {
            return;
        }
        self.unregister();
        self.table.record_change(previous);
        self.base.set(Attributes { size, allocated_bytes, mtime, version, ..current });
        self.is_unlinked.set(false);
        self.is_private.set(false);
        self.is_diverged.set(false);
        self.get_locks().record_successor(current.inode);
        if !self.is_fenced.get() {
            self.table.insert_state(current.inode, self);
        }
        self.pages.list_caches().iter().for_each(|cache| cache.change_inode(current.inode));
        self.claim.borrow().upgrade().into_iter().for_each(|claim| claim.change_inode(current.inode));
    }
}

impl Drop for FileState {
    fn drop(&mut self) {
        if self.is_dirty() && !self.is_private.get() {
            tracing::warn!(inode = ?self.get_inode(), "discarding edits that could not be committed");
        }
        self.table.remove_dirty_state(self);
        self.unregister();
    }
}
