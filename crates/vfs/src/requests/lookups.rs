//! The choice of a file's node, and the kernel's references to it.

use pandofs_client::open_file::{File, PageCache};
use pandofs_client::{Attributes, Inode};

use crate::state::pages::ALL_PAGES;
use crate::{Error, NodeId, Vfs};

impl Vfs {
    /// The inode of `node`, if that is an alias.
    pub fn find_inode(&self, node: NodeId) -> Option<Inode> {
        self.mount.table.borrow().find_inode(node)
    }

    /// Whether `node` can come to differ from the current version.
    pub fn has_writer(&self, node: NodeId) -> bool {
        self.find_handle(node).is_some_and(|handle| handle.file.can_diverge())
    }

    /// The node through which a new handle of `inode` is to be opened. `is_shared` tells whether it would share the bytes
    /// of an existing handle.
    pub(super) fn select_node(&self, inode: Inode, is_shared: impl Fn(&File) -> bool) -> NodeId {
        let mut ids = self.mount.table.borrow().list_nodes(inode);
        let is_usable =
            |id| self.find_handle(id).is_some_and(|other| !other.node.is_retired() && is_shared(&other.file));
        let id = ids.clone().find(|&id| is_usable(id)).or_else(|| ids.find(|&id| self.find_handle(id).is_none()));
        id.unwrap_or_else(|| self.mount.table.borrow_mut().allocate_alias())
    }

    /// Counts the reference that the kernel gets from a reply with `node`, and returns `node`.
    pub fn record_lookup(&self, inode: Inode, node: NodeId) -> NodeId {
        self.mount.table.borrow_mut().record_lookup(inode, node);
        node
    }

    /// The node for the reply to a lookup of `inode`.
    pub fn look_up_node(&self, inode: Inode) -> NodeId {
        self.record_lookup(inode, self.select_node(inode, File::is_joinable))
    }

    /// Call for each reply that has attributes, and only if the kernel gets it.
    pub fn record_sent_attributes(&self, node: NodeId, attributes: &Attributes) {
        let mut table = self.mount.table.borrow_mut();
        table.record_reply(node, attributes.size);
        table.record_ownership(node, attributes.get_ownership());
    }

    pub fn forget_node(&self, node: NodeId, lookup_count: u64) {
        self.mount.table.borrow_mut().forget_lookups(node, lookup_count);
        let Some(pages) = self.mount.table.borrow().find_kept_pages(node) else { return };
        // The kernel has usually evicted the node, but it can also forget only some of its lookups.
        let (mount, invalidation) = (self.mount.clone(), self.mount.kernel.invalidate_pages(node, ALL_PAGES));
        self.mount.client.get_runtime().spawn(async move {
            invalidation.await;
            mount.table.borrow_mut().remove_kept_pages(node, pages);
        });
    }

    /// Moves the handles of a file that a lookup has found to its current version, if they can follow it. Returns the
    /// attributes for the reply.
    pub async fn follow_lookup(&self, thread: u32, found: Attributes) -> Result<Attributes, Error> {
        let ids = self.mount.table.borrow().list_nodes(found.inode);
        let mut handles = Vec::from_iter(ids.filter_map(|id| self.find_handle(id)));
        while let Some(index) = handles.iter().position(|handle| handle.file.is_joinable() && !handle.node.is_retired())
        {
            let handle = handles.swap_remove(index);
            let (node, file) = (&handle.node, &handle.file);
            node.record_attribute_request(thread);
            // The kernel can hold the lock of the directory. It ignores these attributes, and asks again without that lock.
            if node.has_stalled_fill()
                && !file.can_diverge()
                && file.get_known_attributes().get_ownership() == found.get_ownership()
            {
                node.expire_attributes();
                return Ok(found);
            }
            let followed = async {
                file.get_committed_attributes().await?;
                node.confirm_attributes(file).await
            };
            let followed = followed.await;
            if file.is_joinable() && !node.is_retired() && file.get_known_attributes().inode == found.inode {
                return followed;
            }
        }
        Ok(found)
    }
}
