//! The nodes of the topology, by inode.

use std::array;
use std::num::NonZeroU64;

use pandofs_runtime::HashMap;

use crate::Inode;

/// A hash table blocks its thread while it grows. With this many tables, each pause is that many times shorter.
const TABLE_COUNT: usize = 256;

/// What walks and visibility need is decoded; the rest of the record stays encoded, which saves memory.
#[derive(Default)]
pub(super) struct Node {
    /// Empty if the node exists only to count its visible children.
    pub encoded_record: Box<[u8]>,
    pub parent: Option<NonZeroU64>,
    pub visible_child_count: u32,
    pub has_token: bool,
    pub has_files: bool,
    /// Whether `parent` counts this node while it is visible. False for a changed node during an update.
    pub is_attached: bool,
}

impl Node {
    pub fn get_parent(&self) -> Option<Inode> {
        self.parent.map(|parent| Inode(parent.get()))
    }

    pub fn has_record(&self) -> bool {
        !self.encoded_record.is_empty()
    }

    pub fn is_visible(&self) -> bool {
        self.has_token || self.has_files || self.visible_child_count > 0
    }
}

pub(super) struct NodeMap {
    tables: Box<[HashMap<Inode, Node>; TABLE_COUNT]>,
}

impl Default for NodeMap {
    fn default() -> Self {
        Self { tables: Box::new(array::from_fn(|_| HashMap::default())) }
    }
}

/// Fibonacci hashing, which depends on all bits of `inode`.
fn get_table_index(inode: Inode) -> usize {
    (inode.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - TABLE_COUNT.ilog2())) as usize
}

impl NodeMap {
    pub fn get(&self, inode: Inode) -> Option<&Node> {
        self.tables[get_table_index(inode)].get(&inode)
    }

    pub fn get_mut(&mut self, inode: Inode) -> Option<&mut Node> {
        self.tables[get_table_index(inode)].get_mut(&inode)
    }

    pub fn get_or_insert(&mut self, inode: Inode) -> &mut Node {
        self.tables[get_table_index(inode)].entry(inode).or_default()
    }

    /// Removes the node of `inode` if it has neither a record nor a visible child.
    pub fn remove_if_unused(&mut self, inode: Inode) {
        if self.get(inode).is_some_and(|node| !node.has_record() && !node.is_visible()) {
            self.tables[get_table_index(inode)].remove(&inode);
        }
    }

    pub fn get_node_count(&self) -> usize {
        self.tables.iter().map(HashMap::len).sum()
    }
}
