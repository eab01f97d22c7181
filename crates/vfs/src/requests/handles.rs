//! Opens, locks and closes.

use std::cell::Cell;
use std::rc::Rc;

use futures_util::future::join_all;
use pandofs_client::open_file::{File, PageCache};
use pandofs_client::{AccessMask, LockOwner};

use crate::node::Node;
use crate::state::UNKNOWN_THREAD;
use crate::state::size::SizeEvent;
use crate::{Error, Handle, HandleId, NodeId, OpenFlags, Vfs};

impl Vfs {
    /// Makes `file`, which was opened with [`OpenFlags::get_open_options`], a handle of `node`.
    pub async fn attach_opened_file(
        &self,
        thread: u32,
        node: NodeId,
        file: File,
        flags: OpenFlags,
    ) -> Result<Rc<Handle>, Error> {
        let handle = self.attach_file(thread, node, self.match_node_version(thread, node, file)?, flags).await;
        handle.opener.set(Some(thread));
        handle.owner.set(Some(thread));
        // A change between the kernel's lookup and this handle has awaited no refresh of the node.
        if handle.file.has_overtaken_open() {
            handle.file.get_committed_attributes().await?;
        }
        if !self.mount.table.borrow().has_ownership(node, handle.file.get_known_attributes().get_ownership()) {
            handle.node.update_size().await;
        }
        if handle.id.is_readable() || flags.is_append {
            handle.node.wait_for_current_cache().await?;
        }
        // Until now, size updates have raised the size too.
        if handle.id.is_mappable() {
            handle.node.delay_stores().await;
        }
        if handle.id.is_writable() {
            handle.may_truncate.set(true);
            handle.node.expire_attributes();
        } else {
            handle.node.expect_read(thread);
        }
        Ok(handle)
    }

    /// Returns `file`, which a call by path has opened, or a handle that shares the bytes of `node` in its place.
    pub(super) fn match_node_version(&self, thread: u32, node: NodeId, file: File) -> Result<File, Error> {
        let is_repetition = self.refused_threads.borrow_mut().remove(&thread);
        let has_other_version =
            |other: &Rc<Handle>| other.node.is_retired() || other.file.get_content_id() != file.get_content_id();
        let Some(other) = self.find_handle(node).filter(has_other_version) else { return Ok(file) };
        // The kernel repeats the call once, after a lookup. If that node has other bytes too, they were current at that
        // lookup, or the path names a descriptor and stands for the earlier handle.
        if !is_repetition {
            self.refused_threads.borrow_mut().insert(thread);
            return Err(Error::OutdatedNode);
        }
        other.node.check_retirement()?;
        Ok(file.join_handle(&other.file))
    }

    /// Like [`Self::attach_opened_file`], for the result of a create, which can be an existing file.
    pub async fn attach_created_file(&self, thread: u32, file: File, flags: OpenFlags) -> Result<Rc<Handle>, Error> {
        let (inode, content_id) = (file.get_known_attributes().inode, file.get_content_id());
        let node = self.select_node(inode, |other| other.get_content_id() == content_id);
        let is_open = self.find_node(node).is_some();
        if !is_open {
            self.record_sent_attributes(node, &file.get_known_attributes());
        }
        let handle = self.attach_file(thread, node, file, flags).await;
        handle.opener.set(Some(thread));
        handle.owner.set(Some(thread));
        handle.awaits_permission_check.set(true);
        // The kernel does not truncate a file that it believes to be new.
        if is_open && flags.options.truncate {
            handle.node.apply_size_event(SizeEvent::Invalidated { is_shorter: true });
            handle.node.drop_all_pages().await;
            handle.node.wait_for_current_cache().await?;
        }
        Ok(handle)
    }

    pub(super) async fn attach_file(&self, thread: u32, node: NodeId, file: File, flags: OpenFlags) -> Rc<Handle> {
        self.handle_count.update(|count| count + 1);
        // The kernel sends a cached write from its page, which a size update can have zeroed by then. Without a control
        // descriptor, a fill can be padded up to an outdated size. K9e cannot wait for a thread that has no id here.
        let is_unknown_reader = thread == UNKNOWN_THREAD && flags.options.access == AccessMask::READ;
        let avoids_cache =
            flags.options.access == AccessMask::READ_WRITE || is_unknown_reader || self.mount.kernel.is_unreachable();
        let id = HandleId::new(self.handle_count.get(), flags, self.mount.features, avoids_cache);
        let node = self.find_node(node).unwrap_or_else(|| Node::new(&self.mount, node, &file));
        if flags.is_append && !id.is_readable() {
            file.set_append_only();
        }
        if !id.is_direct() {
            file.record_page_use();
        }
        node.change_inode(file.get_known_attributes().inode);
        let handle = Rc::new(Handle {
            id,
            file,
            node: node.clone(),
            opener: Cell::new(None),
            owner: Cell::new(None),
            may_truncate: Cell::new(false),
            awaits_permission_check: Cell::new(false),
            has_locked: Cell::new(false),
            has_uncertain_stores: Cell::new(false),
            is_released: Cell::new(false),
        });
        node.add_handle(&handle);
        handle.file.attach_cache(node.clone(), id.is_mappable()).await;
        node.drop_outdated_pages().await;
        if id.is_mappable() {
            node.wait_for_answered_copy().await;
        }
        handle
    }

    /// Call only if the kernel gets the reply, because no release would follow otherwise.
    pub fn register_handle(&self, handle: Rc<Handle>) -> HandleId {
        let id = handle.id;
        self.handles.borrow_mut().insert(id, handle);
        id
    }

    /// Returns the handle for a call that queries, takes or releases a lock.
    pub async fn prepare_lock_call(&self, thread: u32, id: HandleId) -> Result<Rc<Handle>, Error> {
        let handle = self.get_handle(id)?;
        handle.finish_open();
        handle.has_locked.set(true);
        handle.node.record_new_call(thread);
        let nodes = self.mount.table.borrow().list_nodes(handle.file.get_known_attributes().inode);
        for node in nodes.filter_map(|node| self.find_node(node)) {
            node.wait_for_released_locks().await;
        }
        Ok(handle)
    }

    /// Call after a lock was granted. Its holder may use the kernel's size without a request.
    pub async fn finish_lock(&self, handle: &Handle) {
        // The lock is held in any case, and the holder's next request gets the same error.
        let _ = handle.node.wait_for_current_cache().await;
        handle.node.delay_stores().await;
    }

    pub async fn sync_file(&self, id: HandleId) -> Result<(), Error> {
        let handle = self.get_handle(id)?;
        handle.file.sync().await?;
        handle.check_stores()
    }

    /// The error of [`Self::flush_file`] is the result of `close`, and not that of an exit or of `dup2`, which nobody gets.
    pub fn record_close_error(&self, id: HandleId) {
        self.get_handle(id).iter().for_each(|handle| handle.file.record_close_error());
    }

    /// Serves `close`, which releases the `fcntl` locks of `owner`.
    pub async fn flush_file(&self, thread: u32, id: HandleId, owner: LockOwner) -> Result<(), Error> {
        let handle = self.get_handle(id)?;
        handle.finish_open();
        handle.node.record_new_call(thread);
        handle.file.close_descriptor(owner).await?;
        handle.check_stores()
    }

    /// Releases the locks of the open file description, and saves what was stored through a mapping after `close`. The handle
    /// stays listed until then, so that an unmount waits for it.
    pub async fn release_file(&self, id: HandleId) -> Result<(), Error> {
        let handle = self.get_handle(id)?;
        handle.is_released.set(true);
        let result = handle.file.release_in_background().await;
        self.handles.borrow_mut().remove(&id);
        handle.node.finish_release(&handle);
        Ok(result?)
    }

    /// Call once the connection has ended. After an abort, the kernel has sent no release for the handles that were open.
    pub async fn release_all_files(&self) {
        let release = async |handle: Rc<Handle>| {
            if !handle.is_released.get() {
                // After an error the edits are kept.
                let _ = self.release_file(handle.id).await;
            }
        };
        join_all(self.list_handles().into_iter().map(release)).await;
    }

    /// Saves the edits of the open files, and releases their locks and delegations. Requests are still served meanwhile.
    pub async fn sync_open_files(&self) -> Result<(), pandofs_client::Error> {
        let (saved, handles) = (self.mount.client.commit_all().await, self.list_handles());
        let released = join_all(handles.iter().map(|handle| handle.file.revoke_locks())).await;
        self.mount.client.return_delegations().await;
        saved.and(released.into_iter().collect())
    }
}
