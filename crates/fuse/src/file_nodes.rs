//! The node ids by which the kernel knows regular files.
//!
//! The kernel has one size and one page cache for each node. A writer keeps its own bytes if another site replaces them,
//! so a lookup then returns another node, an *alias*, and new handles use that. Otherwise the id is the inode number.
//!
//! If the handles of a node continue in a revived file, the node becomes an alias of that. So they share its pages with new
//! handles, and their former inode gets another node if it becomes visible again.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use fuser::INodeNo;
use pandofs_client::{Attributes, Inode, ThreadId};
use pandofs_runtime::HashMap;

use crate::context::{Context, MountState};
use crate::errno::Failure;
use crate::files::OpenFile;
use crate::nodes::NodeId;
use crate::open_node::OpenNode;

/// Odd, like the aliases of directories, and far above them.
const FIRST_ALIAS_ID: NodeId = (3 << 62) + 1;
/// The lookups of a node with the id of an inode are not counted, so as an alias it is never forgotten.
const UNKNOWN_LOOKUP_COUNT: u64 = 1 << 62;
/// A prime. A size is needed only from a lookup to the open of the same system call.
const SIZE_SLOT_COUNT: usize = 4093;

pub(crate) struct FileNodes {
    open_nodes: RefCell<HashMap<NodeId, Weak<OpenNode>>>,
    /// Those that have had a handle that can be mapped for writing.
    mappable_nodes: RefCell<HashMap<NodeId, Weak<OpenNode>>>,
    /// The inode and the lookup count of each alias that the kernel has.
    aliases: RefCell<HashMap<NodeId, (Inode, u64)>>,
    alias_ids: RefCell<HashMap<Inode, Vec<NodeId>>>,
    alias_count: Cell<u64>,
    /// The last size that was sent for a node.
    sent_sizes: Box<[Cell<(NodeId, u64)>]>,
    /// The node and the thread of each running truncation. The kernel holds back the write-back of that node, which can be opened meanwhile.
    truncations: RefCell<Vec<(NodeId, u32)>>,
}

/// Marks a node as being truncated until it is dropped. That of a killed process can overlap the next one.
pub(crate) struct RunningTruncation<'a>(&'a FileNodes, (NodeId, u32));

impl Drop for RunningTruncation<'_> {
    fn drop(&mut self) {
        let mut truncations = self.0.truncations.borrow_mut();
        if let Some(index) = truncations.iter().position(|truncation| *truncation == self.1) {
            truncations.swap_remove(index);
        }
    }
}

impl Default for FileNodes {
    fn default() -> Self {
        Self {
            open_nodes: RefCell::default(),
            mappable_nodes: RefCell::default(),
            aliases: RefCell::default(),
            alias_ids: RefCell::default(),
            alias_count: Cell::new(0),
            sent_sizes: vec![Cell::default(); SIZE_SLOT_COUNT].into(),
            truncations: RefCell::default(),
        }
    }
}

impl FileNodes {
    pub fn find_inode(&self, alias: NodeId) -> Option<Inode> {
        self.aliases.borrow().get(&alias).map(|(inode, _)| *inode)
    }

    /// Any handle of node `id`.
    pub fn find_handle(&self, id: NodeId) -> Option<Rc<OpenFile>> {
        self.find_open_node(id)?.find_handle(|_| true)
    }

    /// Whether node `id` can come to differ from the current version.
    pub fn has_writer(&self, id: NodeId) -> bool {
        self.find_handle(id).is_some_and(|file| file.can_diverge())
    }

    pub fn get_open_node(&self, mount: &Rc<MountState>, id: NodeId, is_mappable: bool) -> Rc<OpenNode> {
        let node = self.find_open_node(id).unwrap_or_else(|| OpenNode::new(mount.clone(), id));
        self.open_nodes.borrow_mut().insert(id, Rc::downgrade(&node));
        if is_mappable {
            self.mappable_nodes.borrow_mut().insert(id, Rc::downgrade(&node));
        }
        node
    }

    pub fn remove_open_node(&self, node: &OpenNode) {
        self.open_nodes.borrow_mut().remove(&node.id);
        self.mappable_nodes.borrow_mut().remove(&node.id);
    }

    pub fn list_mappable_nodes(&self) -> Vec<Rc<OpenNode>> {
        self.mappable_nodes.borrow().values().filter_map(Weak::upgrade).collect()
    }

    /// The node through which a new handle of `inode` is to be opened. `is_shared` tells whether it would share the bytes
    /// of an existing handle.
    pub fn select_node(&self, inode: Inode, is_shared: impl Fn(&OpenFile) -> bool) -> NodeId {
        let ids = self.list_nodes(inode);
        let shared = ids.clone().find(|&id| self.find_handle(id).is_some_and(|file| is_shared(&file)));
        shared.or_else(|| ids.clone().find(|&id| self.find_handle(id).is_none())).unwrap_or_else(|| {
            self.alias_count.update(|count| count + 1);
            FIRST_ALIAS_ID + 2 * self.alias_count.get()
        })
    }

    /// Counts the reference that the kernel gets from a reply with node `id`.
    pub fn record_lookup(&self, inode: Inode, id: NodeId) -> NodeId {
        if id != inode.0 {
            let insert_alias = || {
                self.alias_ids.borrow_mut().entry(inode).or_default().push(id);
                (inode, 0)
            };
            self.aliases.borrow_mut().entry(id).or_insert_with(insert_alias).1 += 1;
        }
        id
    }

    /// The node for the reply to a lookup of `inode`.
    pub fn look_up_node(&self, inode: Inode) -> NodeId {
        self.record_lookup(inode, self.select_node(inode, |file| file.is_joinable()))
    }

    pub fn forget_node(&self, id: NodeId, lookup_count: u64) {
        if let Some((_, count)) = self.aliases.borrow_mut().get_mut(&id).filter(|(_, count)| *count > lookup_count) {
            *count -= lookup_count;
        } else {
            self.remove_alias(id);
        }
    }

    /// Makes `id` a node of `inode`, in which its handles continue.
    pub fn bind_node(&self, id: NodeId, inode: Inode) {
        if self.find_inode(id).unwrap_or(Inode(id)) != inode {
            let count = self.remove_alias(id).unwrap_or(if id < FIRST_ALIAS_ID { UNKNOWN_LOOKUP_COUNT } else { 0 });
            self.aliases.borrow_mut().insert(id, (inode, count));
            self.alias_ids.borrow_mut().entry(inode).or_default().push(id);
        }
    }

    /// Returns its lookup count.
    fn remove_alias(&self, id: NodeId) -> Option<u64> {
        let ((inode, count), mut alias_ids) = (self.aliases.borrow_mut().remove(&id)?, self.alias_ids.borrow_mut());
        if let Some(mut ids) = alias_ids.remove(&inode).filter(|ids| ids.len() > 1) {
            ids.retain(|other| *other != id);
            alias_ids.insert(inode, ids);
        }
        Some(count)
    }

    pub fn start_truncation(&self, id: NodeId, thread_id: u32) -> RunningTruncation<'_> {
        self.truncations.borrow_mut().push((id, thread_id));
        RunningTruncation(self, (id, thread_id))
    }

    pub fn has_truncation(&self, id: NodeId) -> bool {
        self.truncations.borrow().iter().any(|&(node, _)| node == id)
    }

    /// The content id and the thread of each running truncation of an open file.
    pub fn list_truncated_contents(&self) -> Vec<(u64, u32)> {
        let find_content = |&(id, thread_id): &(NodeId, u32)| Some((self.find_handle(id)?.get_content_id(), thread_id));
        self.truncations.borrow().iter().filter_map(find_content).collect()
    }

    pub fn record_size(&self, id: NodeId, size: u64) {
        self.sent_sizes[id as usize % SIZE_SLOT_COUNT].set((id, size));
        self.find_open_node(id).inspect(|node| node.record_size(size));
    }

    pub fn find_sent_size(&self, id: NodeId) -> Option<u64> {
        let (last_id, last_size) = self.sent_sizes[id as usize % SIZE_SLOT_COUNT].get();
        (last_id == id).then_some(last_size)
    }

    fn list_nodes(&self, inode: Inode) -> impl Iterator<Item = NodeId> + Clone + use<> {
        let own_id = self.find_inode(inode.0).is_none().then_some(inode.0);
        own_id.into_iter().chain(self.alias_ids.borrow().get(&inode).cloned().unwrap_or_default())
    }

    pub fn find_open_node(&self, id: NodeId) -> Option<Rc<OpenNode>> {
        self.open_nodes.borrow().get(&id)?.upgrade()
    }
}

impl MountState {
    pub fn look_up_node(&self, inode: Inode) -> NodeId {
        if crate::is_legacy() { self.file_nodes.look_up_node(inode) } else { self.vfs.look_up_node(inode) }
    }

    /// Moves the handles of a file that a lookup has found to its current version, if they can follow it.
    pub async fn follow_lookup(&self, thread: u32, found: Attributes) -> Result<Attributes, Failure> {
        if !crate::is_legacy() {
            return Ok(self.vfs.follow_lookup(thread, found).await?);
        }
        let mut files =
            Vec::from_iter(self.file_nodes.list_nodes(found.inode).filter_map(|id| self.file_nodes.find_handle(id)));
        while let Some(index) = files.iter().position(|file| file.is_joinable()) {
            let file = files.swap_remove(index);
            // The kernel can hold the lock of the directory. It ignores these attributes, and asks again without that lock.
            if !file.node.stalled_reads.is_empty()
                && !file.can_diverge()
                && file.get_known_attributes().get_ownership() == found.get_ownership()
            {
                self.kernel_cache.expire_attributes(file.node.id);
                return Ok(found);
            }
            file.set_thread(ThreadId(thread));
            let followed = file.node.refresh_attributes(thread, &file, file.follow_attributes(found)).await;
            if file.is_joinable() && file.get_known_attributes().inode == found.inode {
                return Ok(followed?);
            }
        }
        Ok(found)
    }
}

impl Context {
    /// Like [`Self::resolve_node`], for a request that can come through a descriptor without naming its handle.
    pub async fn resolve_legacy_node(&self, node: INodeNo) -> Result<Inode, Failure> {
        if let Some(file) = self.mount.file_nodes.find_handle(node.0) {
            self.use_file(&file).update_inode().await?;
        }
        Ok(self.resolve_node(node))
    }

    /// The attributes of what the handles of `node` read, once the kernel has no other pages. `None` if it has no handle.
    pub async fn get_open_attributes(&self, node: NodeId) -> Result<Option<Attributes>, Failure> {
        let Some(file) = self.mount.file_nodes.find_handle(node) else { return Ok(None) };
        // An error would fail an `open` that has created its file.
        if file
            .node
            .find_handle(|file| file.opener.0 == self.thread_id && file.awaits_permission_check.take())
            .is_some()
        {
            return Ok(Some(file.get_known_attributes()));
        }
        Ok(Some(file.node.refresh_attributes(self.thread_id, &file, self.use_file(&file).get_attributes()).await?))
    }
}
