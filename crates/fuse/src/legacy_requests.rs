//! Creates and attribute requests without delegations.

use bytes::Bytes;
use fuser::{Errno, FileHandle, INodeNo, OpenFlags, SetAttr};
use pandofs_client::{
    AttributeChanges, Attributes, Error, File, FileKind, Inode, NamespaceError, PageCache, ThreadId, get_access_key,
};

use crate::context::Context;
use crate::convert::{to_attribute_changes, to_open_options};
use crate::errno::Failure;
use crate::excess_sizes::LOOKUP_RETRY_TIMEOUT;
use crate::files::OpenFile;
use crate::nodes::resolve_file_alias;
use crate::reply::Registration;
use crate::system_call::SystemCall;
use crate::timeouts::TimedAttributes;

const MAX_CREATE_ATTEMPT_COUNT: usize = 64;

impl Context {
    pub async fn create_legacy_file(
        self,
        parent: INodeNo,
        name: Bytes,
        mode: u16,
        flags: OpenFlags,
    ) -> Result<(TimedAttributes, Registration), Failure> {
        let file = self.create_or_open_legacy(self.resolve_node(parent), &name, mode, flags).await?;
        let (inode, content_id) = (file.get_known_attributes().inode, file.get_content_id());
        let node = self.mount.file_nodes.select_node(inode, |other| other.get_content_id() == content_id);
        let file = self.attach_file(file, node, flags).await;
        file.awaits_permission_check.set(true);
        file.node.wait_for_invalidation().await;
        let node = self.mount.file_nodes.record_lookup(inode, node);
        let entry = self.mount.lease_entry((parent.0, name), node, file.get_known_attributes(), self.thread_id);
        Ok((entry, self.register_file(file)))
    }

    /// Only the kernel can open what is not a regular file. If another mount has put that at `name` since the kernel's lookup,
    /// this fails with `ESTALE`, and the kernel repeats the system call.
    async fn create_or_open_legacy(
        &self,
        parent: Inode,
        name: &Bytes,
        mode: u16,
        flags: OpenFlags,
    ) -> Result<File, Error> {
        for _ in 0..MAX_CREATE_ATTEMPT_COUNT {
            match self.client.create_and_open(parent, name, mode, to_open_options(flags)).await {
                Err(Error::Namespace(NamespaceError::InvalidArgument)) => {}
                result => return result,
            }
            match self.client.lookup(parent, name).await {
                Ok(found) if found.kind != FileKind::Regular => {
                    self.mount.last_lookups.record_stale_name(self.thread_id, parent, name.clone(), Some(found));
                    return Err(NamespaceError::StaleInode.into());
                }
                Err(error) if !error.is_not_found() => return Err(error),
                _ => {}
            }
        }
        Err(Error::Contended)
    }

    /// The kernel names a `handle` at the start of a `read`.
    pub async fn get_legacy_attributes(
        &self,
        node: INodeNo,
        handle: Option<FileHandle>,
    ) -> Result<TimedAttributes, Failure> {
        if self.mount.size_lookups.is_walker(self.thread_id) && node != INodeNo::ROOT {
            return self.serve_size_request();
        }
        self.keep_previous_lookup();
        self.check_denial(node)?;
        self.request.record_caller(self.thread_id);
        self.mount.kernel_cache.wait_for_barriers(node.0).await;
        let inode = resolve_file_alias(self.resolve_node(node));
        let attributes = match self.get_open_attributes(node.0).await? {
            Some(attributes) => attributes,
            None => self.mount.last_attributes.complete_result(node.0, self.client.get_attributes(inode).await)?,
        };
        if handle.is_none() {
            if self.needs_squash_check(&attributes) {
                self.check_squashed_root(&attributes).await?;
            }
            self.mount.file_nodes.find_handle(node.0).inspect(|file| file.record_size_reader(ThreadId(self.thread_id)));
        }
        if let Some(file) =
            handle.and_then(|handle| self.mount.files.get(handle).ok()).filter(|file| file.node.id == node.0)
        {
            // `lseek` sends the same request as a cached `read`.
            let is_unread = file.has_unread_version();
            if (is_unread || self.use_file(&file).awaits_locked_read())
                && SystemCall::read(&self.mount, self.thread_id).await.map_or(!is_unread, |call| call.is_read())
            {
                self.use_file(&file).record_read();
            }
            self.start_cached_read(&file).await;
        }
        Ok(self.create_attribute_reply(node.0, attributes))
    }

    /// Call just before the reply to the first request of a system call that reads `file` through the page cache.
    pub async fn start_cached_read(&self, file: &OpenFile) {
        let mut _admission = file.admit_cached_read().await;
        file.wait_for_lowered_size(self.client.get_runtime()).await;
        if file.node.stalled_reads.is_empty() && self.needs_locked_size(&file.node).await {
            // The holder of the lock of the file can be waiting for the admitted reads.
            drop(_admission);
            self.wait_for_locked_size(&file.node, LOOKUP_RETRY_TIMEOUT).await;
            _admission = file.admit_cached_read().await;
            file.wait_for_lowered_size(self.client.get_runtime()).await;
        }
        self.use_file(file).record_cached_read();
    }

    pub async fn set_legacy_attributes(
        &self,
        node: INodeNo,
        request: SetAttr,
        handle: Option<FileHandle>,
    ) -> Result<TimedAttributes, Failure> {
        if self.mount.size_lookups.is_walker(self.thread_id) {
            return self.serve_size_request();
        }
        let _truncation = request.size.map(|_| self.mount.file_nodes.start_truncation(node.0, self.thread_id));
        let inode = self.resolve_open_node(node).await?;
        let (file, is_truncation) = (self.mount.file_nodes.find_handle(node.0), request.size.is_some());
        // The kernel sends an empty request for `chown(-1, -1)`, and before a write to a file with set-id bits, which any
        // writer may make. The commit of that write clears the bits.
        let may_precede_write = !is_truncation
            && to_attribute_changes(&request) == AttributeChanges::default()
            && self.mount.file_nodes.has_writer(node.0);
        let is_chown = async || SystemCall::read(&self.mount, self.thread_id).await.is_some_and(|call| call.is_chown());
        // A later write-back of earlier stores would replace the mtime.
        if let Some(file) = file.as_ref().filter(|_| !is_truncation && request.mtime.is_some())
            && file.node.find_handle(|file| file.is_mappable).is_some()
        {
            file.node.clone().start_invalidation(0, file.get_size());
            file.node.wait_for_invalidation().await;
            file.node.wait_for_write_back().await;
        }
        let changes = to_attribute_changes(&request);
        let mut attributes = match self.apply_changes(inode, file.as_deref(), request, handle).await {
            Err(Failure(Errno::EPERM)) if may_precede_write && !is_chown().await => {
                self.client.get_attributes(inode).await?
            }
            Err(Failure(Errno::ESTALE)) if !is_truncation => self.change_removed_node(node, inode, changes).await?,
            result => result?,
        };
        if let Some(open_node) = self.mount.file_nodes.find_open_node(node.0).filter(|_| is_truncation) {
            open_node
                .finish_truncation(file.as_ref().map_or(attributes.size, |file| file.get_size()), self.thread_id)
                .await;
        }
        attributes.size = file.as_ref().map_or(attributes.size, |file| file.get_size());
        if attributes.kind == FileKind::Directory && !self.client.can_share_names(attributes.get_ownership()) {
            self.mount.kernel_cache.recall_names(get_access_key(inode).lease);
        }
        Ok(self.create_attribute_reply(node.0, attributes))
    }

    /// `file` is any handle of the node.
    async fn apply_changes(
        &self,
        inode: Inode,
        file: Option<&OpenFile>,
        request: SetAttr,
        handle: Option<FileHandle>,
    ) -> Result<Attributes, Failure> {
        let changes = to_attribute_changes(&request);
        let Some(size) = request.size else {
            return Ok(match file.filter(|file| changes.mtime.is_some() && file.has_writers()) {
                Some(file) => self.client.set_handle_attributes(self.use_file(file), changes).await?,
                None => self.client.set_attributes(inode, changes).await?,
            });
        };
        let attributes = match handle {
            Some(handle) => {
                let file = self.mount.files.get(handle)?;
                self.set_editing_user(&file);
                self.use_file(&file).set_size(size).await?;
                file.get_known_attributes()
            }
            None => self.client.truncate_file(inode, size).await?,
        };
        if changes == AttributeChanges::default() {
            return Ok(attributes);
        }
        let result = self.client.set_attributes(inode, changes).await;
        Ok(result.map_err(|error| self.client.mark_outcome_unknown(inode, error))?)
    }
}
