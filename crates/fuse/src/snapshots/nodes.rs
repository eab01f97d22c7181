//! The nodes and handles that the kernel has of snapshots.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, INodeNo};
use pandofs_admin::{SnapshotContent, SnapshotFile};
use pandofs_client::{Attributes, FileKind, NameHash};
use pandofs_protocol::{Snapshot, SnapshotInode};
use pandofs_runtime::HashMap;
use pandofs_runtime::hash::mix_bits;
use tokio::sync::Mutex;

use crate::handles::HandleTable;
use crate::nodes::NodeId;

/// Odd like all aliases, and far above them.
const FIRST_NODE_ID: NodeId = (7 << 61) + 1;
/// Live inode numbers have 63 bits.
const NUMBER_FLAG: u64 = 1 << 63;

pub(super) fn is_snapshot_node(INodeNo(id): INodeNo) -> bool {
    id & (0xF << 60 | 1) == FIRST_NODE_ID
}

/// The `st_ino` in the snapshot with `timestamp` of a file with the live `number`. It is unique within the snapshot.
pub(super) fn compute_inode_number(timestamp: u64, number: u64) -> u64 {
    NUMBER_FLAG | (number ^ mix_bits(timestamp))
}

#[derive(Clone, Copy)]
pub(super) enum SnapshotNode {
    /// The directory `.snapshot`, with attributes that derive from those of its live parent.
    Index(Attributes),
    File(SnapshotFile),
}

impl SnapshotNode {
    pub fn get_attributes(&self) -> &Attributes {
        let (Self::Index(attributes) | Self::File(SnapshotFile { attributes, .. })) = self;
        attributes
    }

    pub fn get_inode_number(&self) -> u64 {
        let timestamp = if let Self::File(file) = self { file.reference.timestamp } else { 0 };
        compute_inode_number(timestamp, self.get_attributes().get_inode_number())
    }
}

/// The entries that an open directory has fetched so far. An offset is an index into them.
pub(super) struct Listing {
    pub entries: Vec<(Bytes, u64, FileKind)>,
    pub next_cursor: Option<NameHash>,
}

struct NodeEntry {
    node: SnapshotNode,
    parent: NodeId,
    lookup_count: u64,
}

#[derive(Default)]
pub(crate) struct SnapshotState {
    nodes: RefCell<HashMap<NodeId, NodeEntry>>,
    /// By parent and inode number. A directory of a snapshot has several paths, and the kernel needs a node for each.
    node_ids: RefCell<HashMap<(NodeId, u64), NodeId>>,
    created_node_count: Cell<u64>,
    pub(super) files: HandleTable<SnapshotContent>,
    pub(super) listings: HandleTable<Mutex<Listing>>,
    /// The last list of snapshots, and the monotonic time until which they count as existing.
    pub(super) known_snapshots: RefCell<(Vec<Snapshot>, Duration)>,
}

impl SnapshotState {
    /// The node and the id of its parent.
    pub(super) fn get_node(&self, INodeNo(id): INodeNo) -> Result<(SnapshotNode, INodeNo), Errno> {
        self.nodes.borrow().get(&id).map(|entry| (entry.node, INodeNo(entry.parent))).ok_or(Errno::ESTALE)
    }

    /// The file of `reference`, if the kernel has a node for it below `parent`.
    pub(super) fn find_file(&self, INodeNo(parent): INodeNo, reference: SnapshotInode) -> Option<SnapshotFile> {
        let id =
            *self.node_ids.borrow().get(&(parent, compute_inode_number(reference.timestamp, reference.inode.0)))?;
        let SnapshotNode::File(file) = self.nodes.borrow().get(&id)?.node else { return None };
        (file.reference == reference).then_some(file)
    }

    pub(super) fn record_lookup(&self, INodeNo(parent): INodeNo, node: SnapshotNode) -> NodeId {
        let create_id = || FIRST_NODE_ID + 2 * self.created_node_count.replace(self.created_node_count.get() + 1);
        let id = *self.node_ids.borrow_mut().entry((parent, node.get_inode_number())).or_insert_with(create_id);
        let nodes = &mut *self.nodes.borrow_mut();
        nodes.insert(
            id,
            NodeEntry { node, parent, lookup_count: 1 + nodes.get(&id).map_or(0, |entry| entry.lookup_count) },
        );
        id
    }

    /// Has no effect for a node of the live tree.
    pub fn forget_node(&self, id: NodeId, lookup_count: u64) {
        let nodes = &mut *self.nodes.borrow_mut();
        let Some(entry) = nodes.get_mut(&id) else { return };
        entry.lookup_count = entry.lookup_count.saturating_sub(lookup_count);
        if entry.lookup_count == 0 {
            self.node_ids.borrow_mut().remove(&(entry.parent, entry.node.get_inode_number()));
            nodes.remove(&id);
        }
    }
}
