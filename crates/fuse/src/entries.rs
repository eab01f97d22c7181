//! Requests that create, rename and remove directory entries.

use bytes::Bytes;
use fuser::{Errno, INodeNo, OpenFlags, RenameFlags};
use pandofs_client::open_file::File;
use pandofs_client::{Error, FileKind, Inode, NamespaceError, Rename};

use crate::context::Context;
use crate::convert::to_open_flags;
use crate::errno::Failure;
use crate::nodes::Location;
use crate::reply::{DeferredValue, Registration};
use crate::timeouts::TimedAttributes;

const MAX_CREATE_ATTEMPT_COUNT: usize = 64;

impl Context {
    pub async fn create_file(
        self,
        parent: INodeNo,
        name: Bytes,
        mode: u16,
        flags: OpenFlags,
    ) -> Result<(TimedAttributes, Registration), Failure> {
        let file = self.create_or_open(self.resolve_node(parent), &name, mode, flags).await?;
        let handle = self.mount.vfs.attach_created_file(self.thread_id, file, to_open_flags(flags)).await?;
        let attributes = handle.get_file().get_known_attributes();
        let node = self.mount.vfs.record_lookup(attributes.inode, handle.get_node_id());
        let entry = self.mount.lease_entry((parent.0, name), node, attributes, self.thread_id);
        Ok((entry, self.register_handle(handle)))
    }

    /// Only the kernel can open what is not a regular file. If another mount has put that at `name` since the kernel's lookup,
    /// this fails with `ESTALE`, and the kernel repeats the system call.
    async fn create_or_open(&self, parent: Inode, name: &Bytes, mode: u16, flags: OpenFlags) -> Result<File, Error> {
        for _ in 0..MAX_CREATE_ATTEMPT_COUNT {
            match self.client.create_and_open(parent, name, mode, to_open_flags(flags).get_open_options()).await {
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

    pub async fn create_node(
        &self,
        parent: INodeNo,
        name: Bytes,
        kind: FileKind,
        mode: u16,
        device: u32,
    ) -> Result<TimedAttributes, Failure> {
        let directory = self.resolve_node(parent);
        let attributes = match kind {
            FileKind::Regular => self.client.create_file(directory, &name, mode, b"").await?,
            kind => self.client.create_special_file(directory, &name, mode, kind, device.into()).await?,
        };
        Ok(self.mount.lease_entry((parent.0, name), attributes.inode.0, attributes, self.thread_id))
    }

    pub async fn create_directory(
        self,
        parent: INodeNo,
        name: Bytes,
        mode: u16,
    ) -> Result<DeferredValue<TimedAttributes>, Failure> {
        let create_directory = async |context: &Self, parent, name: Bytes| {
            Ok(context.client.create_directory(parent, &name, mode).await?)
        };
        self.create_entry_reply(parent, name, create_directory).await
    }

    pub async fn create_symlink(
        &self,
        parent: INodeNo,
        name: Bytes,
        target: &[u8],
    ) -> Result<TimedAttributes, Failure> {
        let attributes = self.client.create_symlink(self.resolve_node(parent), &name, target).await?;
        Ok(self.mount.lease_entry((parent.0, name), attributes.inode.0, attributes, self.thread_id))
    }

    pub async fn create_link(&self, node: INodeNo, parent: INodeNo, name: Bytes) -> Result<TimedAttributes, Failure> {
        let attributes =
            self.client.create_link(self.resolve_open_node(node).await?, self.resolve_node(parent), &name).await?;
        // The link exists, so the call must succeed.
        let attributes = self.mount.vfs.follow_lookup(self.thread_id, attributes).await.unwrap_or(attributes);
        let node = self.mount.vfs.look_up_node(attributes.inode);
        Ok(self.mount.lease_entry((parent.0, name), node, attributes, self.thread_id))
    }

    pub async fn remove_file(&self, node: INodeNo, name: Bytes) -> Result<(), Failure> {
        let parent = self.resolve_node(node);
        self.client.remove_file(parent, &name).await?;
        self.mount.last_lookups.record_removal(parent, &name);
        self.mount.kernel_cache.forget_dentry(parent, &(node.0, name));
        Ok(())
    }

    pub async fn remove_directory(&self, parent: INodeNo, name: Bytes) -> Result<(), Failure> {
        let location = (parent.0, name.clone());
        let (removed_nodes, expected) = (self.list_removed_nodes(&location), self.find_resolved_directory(&location));
        let parent = self.resolve_node(parent);
        self.check_resolution(&location, self.client.remove_expected_directory(parent, &name, expected).await)?;
        self.mount.kernel_cache.forget_dentry(parent, &location);
        self.mount.nodes.borrow_mut().mark_dead(&removed_nodes);
        removed_nodes.into_iter().for_each(|node| self.mount.last_attributes.record_removal(node));
        Ok(())
    }

    pub async fn rename_entry(
        self,
        source: Location,
        target: Location,
        flags: RenameFlags,
    ) -> Result<DeferredValue<()>, Failure> {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return Err(Errno::EINVAL.into());
        }
        let [source_parent, target_parent] = [source.0, target.0].map(|node| self.resolve_node(INodeNo(node)));
        let rename = Rename {
            source_parent,
            source_name: source.1.clone(),
            target_parent,
            target_name: target.1.clone(),
            no_replace: flags.contains(RenameFlags::RENAME_NOREPLACE),
            expected_target: self.find_resolved_directory(&target),
            unchanged_target: None,
        };
        let replaced_nodes = self.list_removed_nodes(&target);
        self.check_resolution(&target, self.client.rename_entry(rename).await)?;
        self.mount.last_lookups.record_removal(source_parent, &source.1);
        let kernel_cache = &self.mount.kernel_cache;
        kernel_cache
            .move_dentry((source_parent, &source), (target_parent, target.clone()), &self.client, self.thread_id)
            .await;
        Ok(Box::new(move || {
            let mut nodes = self.mount.nodes.borrow_mut();
            nodes.mark_dead(&replaced_nodes);
            replaced_nodes.into_iter().for_each(|node| self.mount.last_attributes.record_removal(node));
            nodes.record_rename(&source, target);
        }))
    }

    /// Forgets the directory at `location` if `result` shows it to be outdated. The kernel then repeats the system call.
    fn check_resolution(&self, location: &Location, result: Result<(), Error>) -> Result<(), Error> {
        if result == Err(NamespaceError::StaleInode.into()) {
            let mut nodes = self.mount.nodes.borrow_mut();
            nodes.clear_location(location);
            self.mount.last_lookups.record_stale_name(
                self.thread_id,
                nodes.get_inode(location.0),
                location.1.clone(),
                None,
            );
        }
        result
    }
}
