//! Requests that read and change the attributes of a file.

use std::time::Duration;

use pandofs_client::{AttributeChanges, Attributes, Inode, OpenOptions, ThreadId};

use crate::state::UNKNOWN_THREAD;
use crate::state::size::SizeEvent;
use crate::{Caller, Error, Handle, HandleId, NodeId, OpenFlags, Vfs};

impl Vfs {
    /// The attributes of what the handles of `node` read, or `None` if it has no handle. The kernel names a `handle` at the
    /// start of a `read`.
    pub async fn get_attributes(
        &self,
        thread: u32,
        node: NodeId,
        handle: Option<HandleId>,
    ) -> Result<Option<Attributes>, Error> {
        self.mount.table.borrow_mut().record_request(node);
        let Some(any_handle) = self.find_handle(node) else { return Ok(None) };
        let (node, file) = (&any_handle.node, &any_handle.file);
        node.record_attribute_request(thread);
        // An error would fail an `open` that has created its file.
        let is_creation = |other: &Handle| other.opener.get() == Some(thread) && other.awaits_permission_check.take();
        if handle.is_none() && node.find_handle(is_creation).is_some() {
            return Ok(Some(file.get_known_attributes()));
        }
        if let Some(reader) = handle.and_then(|id| self.get_handle(id).ok()) {
            reader.may_truncate.set(false);
            reader.file.prepare_cached_read(ThreadId(thread)).await;
            if !reader.id.is_direct() {
                let attributes = node.start_read(&reader.file, thread).await?;
                if !reader.file.has_overwritten_version() {
                    return Ok(Some(attributes));
                }
                reader.file.leave_overwritten_version().await?;
                return node.start_read(&reader.file, thread).await.map(Some);
            }
        }
        let attributes = node.prepare_attribute_reply(file).await?;
        // `tail -f` reads only after `fstat` has shown a change.
        if handle.is_none()
            && file.is_overwritten()
            && let Some(reader) = node.find_handle(|other| other.owner.get() == Some(thread))
            && reader.file.has_overwritten_version()
            && node.find_handle(|other| other.owner.get() == Some(thread) && other.id.is_writable()).is_none()
        {
            // The call can also be for another handle, so only the next `read` reports an error.
            let _ = reader.file.leave_overwritten_version().await;
            return node.prepare_attribute_reply(file).await.map(Some);
        }
        Ok(Some(attributes))
    }

    /// The attributes for a request on a control descriptor, which must not wait.
    pub fn get_control_attributes(&self, node: NodeId) -> Option<Attributes> {
        let handle = self.find_handle(node)?;
        handle.node.prepare_size_reply(handle.file.get_size());
        Some(self.add_mapped_blocks(node, handle.file.get_known_attributes()))
    }

    /// Call for each reply with the `attributes` of `node`. A store can have filled any hole, and programs skip a file that has
    /// no blocks.
    pub fn add_mapped_blocks(&self, node: NodeId, attributes: Attributes) -> Attributes {
        let Some(node) = self.find_node(node).filter(|node| node.may_have_dirty_pages()) else { return attributes };
        // A new mtime or size makes the kernel drop the pages.
        drop(node.start_mapping_change());
        let min_bytes = attributes.size.min(self.mount.features.page_bytes);
        Attributes { allocated_bytes: attributes.allocated_bytes.max(min_bytes), ..attributes }
    }

    /// For how long the kernel may keep the attributes of `node`, or `None` if it has no handle.
    pub fn get_attribute_lease(&self, node: NodeId) -> Option<Duration> {
        let handle = self.find_handle(node)?;
        let is_leased = handle.node.has_current_cache()
            && !handle.node.is_waiting_for_reads()
            && !handle.awaits_permission_check.get()
            && handle.node.find_handle(|other| other.may_truncate.get()).is_none();
        Some(if is_leased {
            handle.node.limit_attribute_lease(handle.file.get_attribute_lease())
        } else {
            Duration::ZERO
        })
    }

    /// Serves a truncation through the handle `id` if it is the kernel's own, after a failed write. `is_explicit` tells whether
    /// the thread is in `ftruncate`, which is slow. If that is unknown, the truncation fails: the kernel ignores the error of its own.
    pub async fn skip_kernel_truncation(
        &self,
        thread: u32,
        id: HandleId,
        size: u64,
        is_explicit: impl AsyncFnOnce() -> Option<bool>,
    ) -> Result<Option<Attributes>, Error> {
        let Ok(handle) = self.get_handle(id) else { return Ok(None) };
        if !handle.node.may_undo_failed_write(&handle.file, thread, size).await {
            return Ok(None);
        }
        let is_explicit = is_explicit().await;
        if is_explicit == Some(true) {
            return Ok(None);
        }
        handle.node.skip_truncation();
        if is_explicit.is_none() && size != handle.file.get_size() {
            return Err(Error::AmbiguousTruncation);
        }
        Ok(Some(handle.file.get_known_attributes()))
    }

    /// Serves an attribute change of any kind of inode. `handle` is that of `ftruncate`.
    pub async fn set_attributes(
        &self,
        caller: &Caller<'_>,
        node: NodeId,
        inode: Inode,
        handle: Option<HandleId>,
        size: Option<u64>,
        changes: AttributeChanges,
    ) -> Result<Attributes, Error> {
        if let Some(size) = size {
            let _truncation = self.mount.start_truncation(node);
            let change = async {
                let attributes = self.truncate_node(caller, node, inode, handle, size).await?;
                if changes == AttributeChanges::default() {
                    return Ok(attributes);
                }
                let result = caller.client.set_attributes(inode, changes).await;
                Ok(result.map_err(|error| caller.client.mark_outcome_unknown(inode, error))?)
            };
            return caller.client.run_as_truncation(change).await;
        }
        let handle = self.find_handle(node);
        if handle.is_some() && (changes.mode.is_some() || changes.uid.is_some() || changes.gid.is_some()) {
            self.mount.kernel.prepare_permission_change(node).await;
        }
        Ok(match handle.filter(|handle| changes.mtime.is_some() && handle.file.has_writers()) {
            Some(handle) => handle.file.set_attributes(caller.client, changes).await?,
            None => caller.client.set_attributes(inode, changes).await?,
        })
    }

    /// Returns the attributes for the reply to an attribute change. The kernel applies their size unconditionally.
    pub fn finish_attribute_change(&self, thread: u32, node: NodeId, attributes: Attributes) -> Attributes {
        let Some(handle) = self.find_handle(node) else { return attributes };
        handle.node.apply_size_event(SizeEvent::SizeForced { thread });
        handle.node.record_extension(handle.file.get_size());
        handle.node.apply_size_event(SizeEvent::ZeroingExpected { size: handle.file.get_size() });
        Attributes { size: handle.file.get_size(), ..attributes }
    }

    async fn truncate_node(
        &self,
        caller: &Caller<'_>,
        node: NodeId,
        inode: Inode,
        handle: Option<HandleId>,
        size: u64,
    ) -> Result<Attributes, Error> {
        // `O_TRUNC` sends the same request as `truncate`, directly after the open of its thread.
        let is_opening =
            |other: &Handle| size == 0 && other.may_truncate.get() && other.opener.get() == Some(caller.thread);
        let opened_handle = || Some(self.find_node(node)?.find_handle(is_opening)?.id);
        let Some(id) = handle.or_else(opened_handle) else {
            return self.truncate_path(caller, node, inode, size).await;
        };
        let (is_part_of_open, handle) = (handle.is_none(), self.use_handle(id)?);
        handle.set_editing_user(caller);
        let truncation = handle.node.set_size(&handle.file, caller.thread, size);
        if is_part_of_open { handle.file.run_as_new_handle(truncation).await } else { truncation.await }?;
        Ok(handle.file.get_known_attributes())
    }

    /// No `close` follows, so the result is saved at once.
    async fn truncate_path(
        &self,
        caller: &Caller<'_>,
        node: NodeId,
        inode: Inode,
        size: u64,
    ) -> Result<Attributes, Error> {
        let file = caller.client.open_file(inode, OpenOptions::WRITE).await?;
        let file = self.match_node_version(caller.thread, node, file)?;
        let handle = self.attach_file(UNKNOWN_THREAD, node, file, OpenFlags::new(OpenOptions::WRITE)).await;
        handle.is_released.set(true);
        handle.file.run_as_new_handle(handle.node.set_size(&handle.file, caller.thread, size)).await?;
        // With a further writer, returning the delegation would need the inode lock, which the caller holds.
        match handle.node.has_handle(HandleId::is_writable) {
            true => handle.file.sync().await?,
            false => handle.file.release_handle().await?,
        }
        handle.node.commit_skipped_stores();
        Ok(handle.file.get_known_attributes())
    }
}
