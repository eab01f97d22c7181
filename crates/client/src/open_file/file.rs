//! The handle of an open file.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use super::acquisition::Caller;
use super::attached_caches::CacheAttachment;
use super::buffer::Buffer;
use super::state::{HandleEvent, HandleId, Job, Linkage};
use super::{Level, PageCache, SharedFile};
use crate::{AccessMask, Attributes, Client, Credentials, Error, ThreadId};

/// A handle of a regular file. Dropping it commits in the background, and keeps the edits until that succeeds.
///
/// Edits are visible to all handles of this client at once, and to other clients after a commit.
pub struct File {
    pub(super) client: Client,
    pub(super) buffer: Rc<Buffer>,
    pub(super) id: HandleId,
    pub(super) access: AccessMask,
    pub(super) editing_user: RefCell<Credentials>,
    pub(super) is_released: Cell<bool>,
    /// Set if a call that [may precede a read](Self::prepare_cached_read) has held the inode lock.
    pub(super) has_blocked_page_drop: Cell<bool>,
    pub(super) keeps_version: Cell<bool>,
    pub(super) has_overtaken_open: Cell<bool>,
    pub(super) cache: RefCell<Option<Rc<CacheAttachment>>>,
    thread: Cell<ThreadId>,
}

impl File {
    pub(super) fn new(client: &Client, buffer: Rc<Buffer>, access: AccessMask) -> Self {
        let id = client.shared.open_files.allocate_ticket();
        buffer.lock_state().insert_handle(id, access, client.credentials.uid);
        buffer.lock_state().add_job(id, client.find_job());
        buffer.record_user_thread(client.thread);
        client.start_lease_renewals();
        buffer.last_opener.replace(Caller { client: client.clone(), mask: access });
        Self {
            client: client.clone(),
            buffer,
            id,
            access,
            editing_user: RefCell::new(client.credentials.clone()),
            is_released: Cell::new(false),
            has_blocked_page_drop: Cell::new(false),
            keeps_version: Cell::new(false),
            has_overtaken_open: Cell::new(false),
            cache: RefCell::default(),
            thread: Cell::new(client.thread),
        }
    }

    /// Keeps `cache` consistent with the file for as long as this handle lives. If `is_mappable` is set, its pages can become
    /// dirty without a call, so it may have them only at [`Level::Map`].
    ///
    /// No recall reaches `cache` once the last handle has gone. So it may keep pages for a later handle only if that has the
    /// same [version](Attributes::version).
    pub async fn attach_cache(&self, cache: Rc<dyn PageCache>, is_mappable: bool) {
        let (buffer, table) = (self.buffer.clone(), self.buffer.get_table());
        let is_first_handle = !buffer.is_attached(&cache);
        self.cache.replace(Some(buffer.attach_cache(cache)));
        table.uses_page_caches.set(true);
        if is_mappable {
            self.record_event(HandleEvent::DeclaredMappable);
            table.mappable_ids.borrow_mut().insert(buffer.id);
            buffer.clear_idle_mark();
        }
        buffer.ensure_watch();
        // The running suspension can have missed the pages that `cache` has kept from earlier handles.
        let is_suspended = buffer.lock_state().is_suspended();
        if is_suspended && is_first_handle || self.is_readable() && !buffer.can_serve(self.get_page_level()) {
            self.client.run_detached(async move { drop(buffer.suspend_and_drop_pages().await) }).await;
        }
    }

    /// Makes the calls that start from now on those of `thread`, for a handle that several threads share.
    pub fn set_thread(&self, thread: ThreadId) {
        self.buffer.record_user_thread(thread);
        let (table, is_new_thread) = (self.buffer.get_table(), self.thread.replace(thread) != thread);
        if thread == ThreadId::UNKNOWN {
            return;
        }
        // The last thread can have called `setsid` since. If it has exited, as before its read-ahead, it starts no further job.
        let job = table.find_job(thread, self.client.credentials.uid);
        if is_new_thread || matches!(job, Job::Session(_)) {
            self.buffer.lock_state().add_job(self.id, job);
            table.add_guarded_jobs(self.id, || [job]);
        }
    }

    pub(super) fn get_thread(&self) -> ThreadId {
        self.thread.get()
    }

    /// Call before the first suspension, during which another thread can call [`Self::set_thread`].
    pub(super) fn get_caller(&self) -> Caller {
        Caller { client: self.client.with_thread(self.thread.get()), mask: self.access }
    }

    pub(super) fn record_event(&self, event: HandleEvent) {
        self.buffer.lock_state().handles.handle_event(self.id, event);
    }

    /// Declares that this writable handle only appends. Once its appends are saved, it then no longer keeps the readers of
    /// this client from a version with which another site has replaced them.
    pub fn set_append_only(&self) {
        self.record_event(HandleEvent::DeclaredAppendOnly);
    }

    /// Whether another client's change can have ended during the open of this handle, without being in its attributes.
    pub fn has_overtaken_open(&self) -> bool {
        self.has_overtaken_open.get()
    }

    pub fn share_handle(&self) -> SharedFile {
        SharedFile { buffer: self.buffer.shared.clone(), handle: self.id, is_readable: self.is_readable() }
    }

    pub fn get_level(&self) -> Level {
        self.buffer.get_level()
    }

    /// The level without which a page cache may have no page.
    pub fn get_page_level(&self) -> Level {
        self.buffer.lock_state().get_page_level()
    }

    pub fn is_readable(&self) -> bool {
        self.access != AccessMask::WRITE
    }

    pub fn is_writable(&self) -> bool {
        self.access.0 & AccessMask::WRITE.0 != 0
    }

    /// Whether any handle of the same bytes is open for writing, or has left edits that no version holds.
    pub fn has_writers(&self) -> bool {
        self.buffer.lock_state().has_writers()
    }

    pub fn has_unsaved_edits(&self) -> bool {
        self.buffer.lock_state().is_dirty()
    }

    /// Whether all calls on this handle fail, because its client has lost its locks, or its delegation with unsaved edits.
    pub fn is_fenced(&self) -> bool {
        self.buffer.check_not_fenced().is_err()
    }

    /// A write-only handle can also be fenced alone.
    pub(super) fn check_not_fenced(&self) -> Result<(), Error> {
        self.buffer.lock_state().check_handle_not_fenced(self.id)
    }

    /// Whether this handle can stay on its version when another becomes visible.
    pub fn can_diverge(&self) -> bool {
        self.has_writers() || self.buffer.lock_state().is_pinned()
    }

    /// Whether the file has a name at this site, as far as this client knows.
    pub fn is_linked(&self) -> bool {
        self.buffer.lock_state().get_linkage() == Linkage::Linked
    }

    /// Equal for the handles that share their bytes. Others of the same inode are on a concurrent version.
    pub fn get_content_id(&self) -> u64 {
        self.buffer.id.0
    }

    /// Whether a new handle of the file would share the bytes of this one, as of the last call.
    pub fn is_joinable(&self) -> bool {
        let first = self.buffer.get_table().find_buffer(self.buffer.get_inode());
        first.is_some_and(|first| first.id == self.buffer.id && first.lock_state().can_become_visible())
    }

    /// A handle with the user and the access of this one, and the bytes of `other`. It [keeps](Self::keep_version) an overwritten version.
    pub fn join_handle(self, other: &Self) -> Self {
        let handle = Self::new(&self.client, other.buffer.clone(), self.access);
        handle.keeps_version.set(other.is_overwritten());
        handle
    }

    /// The size that this handle reads. Sends nothing.
    pub fn get_size(&self) -> u64 {
        self.buffer.editor.get_size()
    }

    /// The attributes as of the last call, with the edits of this client. Sends nothing. A revival changes the inode.
    pub fn get_known_attributes(&self) -> Attributes {
        self.buffer.shared.get_attributes()
    }
}
