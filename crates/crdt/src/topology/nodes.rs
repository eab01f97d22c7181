//! The nodes of the topology, by inode.

use std::hash::BuildHasher;
use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU16, Ordering};
use std::{array, hint, iter};

use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;

use super::child_index::{ChildIndex, PlacementKey};
use crate::Inode;

/// A hash table blocks its thread while it grows. With this many tables, each pause is that many times shorter.
const TABLE_COUNT: usize = 256;

/// The lookups whose cache misses one call of [`NodeMap::prefetch_records`] or [`NodeMap::prefetch_ancestors`] should overlap.
/// The lines that they load stay in the second-level cache.
pub const PREFETCH_COUNT: usize = 64;
/// Few paths have more components. A longer walk can be on a cycle, and is worth remembering.
pub(super) const SHORT_WALK_LENGTH: usize = 16;

/// What makes a directory visible without a visible subdirectory.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Liveness {
    Token,
    Files,
    #[default]
    None,
}

/// What walks and visibility need is decoded; the rest of the record stays encoded, which saves memory.
#[derive(Default)]
pub(super) struct Node {
    /// Empty if the node exists only to count its visible children.
    pub encoded_record: Box<[u8]>,
    pub parent: Option<NonZeroU64>,
    pub visible_child_count: u32,
    /// That of the effective placement.
    pub key: PlacementKey,
    children: ChildIndex,
    pub liveness: Liveness,
    /// Where a walk last found the parent in its table, which saves two cache misses. It can be stale or truncated.
    parent_index_hint: AtomicU16,
    /// Whether `parent` counts this node while it is visible. False for a changed node during an update.
    pub is_attached: bool,
    /// The [coarse](coarsen_time) time of the newest placement.
    pub placed_at: u32,
}

impl Node {
    pub fn get_parent(&self) -> Option<Inode> {
        self.parent.map(|parent| Inode(parent.get()))
    }

    pub fn has_record(&self) -> bool {
        !self.encoded_record.is_empty()
    }

    pub fn has_token(&self) -> bool {
        self.liveness == Liveness::Token
    }

    pub fn is_visible(&self) -> bool {
        self.liveness != Liveness::None || self.visible_child_count > 0
    }
}

/// About a second. It does not decrease as `time` grows.
pub(super) fn coarsen_time(time: u64) -> u32 {
    (time >> 30).try_into().unwrap_or(u32::MAX)
}

/// One cache line.
#[repr(align(64))]
struct Entry(Inode, Node);

const _: () = assert!(size_of::<Entry>() == 64);

/// A hash table is up to 56% empty, so its slots hold only indexes into a dense array.
#[derive(Default)]
struct Table {
    indexes: HashTable<u32>,
    entries: Vec<Entry>,
}

pub(super) struct NodeMap {
    tables: Box<[Table; TABLE_COUNT]>,
    /// The root has no node.
    root_children: ChildIndex,
}

impl Default for NodeMap {
    fn default() -> Self {
        Self { tables: Box::new(array::from_fn(|_| Table::default())), root_children: ChildIndex::default() }
    }
}

/// Fibonacci hashing, which depends on all bits of `inode`.
fn get_table_index(inode: Inode) -> usize {
    (inode.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - TABLE_COUNT.ilog2())) as usize
}

fn count_node_read() {
    #[cfg(feature = "testing")]
    crate::testing::NODE_READ_COUNT.with(|count| count.update(|count| count + 1));
}

fn hash_inode(inode: Inode) -> u64 {
    FxBuildHasher.hash_one(inode)
}

impl Table {
    fn find_index(&self, inode: Inode) -> Option<usize> {
        let index = self.indexes.find(hash_inode(inode), |&index| self.entries[index as usize].0 == inode)?;
        Some(*index as usize)
    }

    fn push_node(&mut self, inode: Inode) -> usize {
        let index = self.entries.len();
        self.entries.push(Entry(inode, Node::default()));
        self.indexes
            .insert_unique(hash_inode(inode), index as u32, |&index| hash_inode(self.entries[index as usize].0));
        index
    }

    /// The last entry takes over `index`.
    fn remove_node(&mut self, index: usize) {
        let last_index = self.entries.len() - 1;
        let [hash, last_hash] = [index, last_index].map(|index| hash_inode(self.entries[index].0));
        self.indexes.find_entry(hash, |&each| each as usize == index).expect("every entry is indexed").remove();
        if let Some(moved_index) = self.indexes.find_mut(last_hash, |&each| each as usize == last_index) {
            *moved_index = index as u32;
        }
        self.entries.swap_remove(index);
    }
}

impl NodeMap {
    pub fn get(&self, inode: Inode) -> Option<&Node> {
        count_node_read();
        let table = &self.tables[get_table_index(inode)];
        table.find_index(inode).map(|index| &table.entries[index].1)
    }

    /// `inode` and its ancestors, without the root.
    pub fn list_ancestors(&self, inode: Inode) -> impl Iterator<Item = Inode> {
        let start = (inode != Inode::ROOT).then(|| (inode, self.get(inode)));
        iter::successors(start, |(_, node)| self.find_parent((*node)?)).map(|(inode, _)| inode)
    }

    fn find_parent(&self, child: &Node) -> Option<(Inode, Option<&Node>)> {
        count_node_read();
        let parent = child.get_parent().filter(|&parent| parent != Inode::ROOT)?;
        let table = &self.tables[get_table_index(parent)];
        let hinted = table
            .entries
            .get(usize::from(child.parent_index_hint.load(Ordering::Relaxed)))
            .filter(|entry| entry.0 == parent);
        let entry = hinted.or_else(|| {
            let index = table.find_index(parent)?;
            child.parent_index_hint.store(index as u16, Ordering::Relaxed);
            Some(&table.entries[index])
        });
        Some((parent, entry.map(|entry| &entry.1)))
    }

    /// Loads the nodes of `inodes` into the cache, with their records. Lookups that do not depend on each
    /// other wait for memory at the same time.
    pub fn prefetch_records(&self, inodes: impl Iterator<Item = Inode>) -> SmallVec<[&Node; PREFETCH_COUNT]> {
        let nodes: SmallVec<[&Node; PREFETCH_COUNT]> = inodes.filter_map(|inode| self.get(inode)).collect();
        for Node { encoded_record, .. } in &nodes {
            hint::black_box([encoded_record.first().copied(), encoded_record.last().copied()]);
        }
        nodes
    }

    /// Like [`Self::prefetch_records`], for the nodes and child indexes of `parents`.
    pub fn prefetch_parents(&self, parents: impl Iterator<Item = Inode>) {
        let nodes: SmallVec<[&Node; 2 * PREFETCH_COUNT]> = parents.filter_map(|inode| self.get(inode)).collect();
        nodes.iter().for_each(|node| node.children.prefetch());
    }

    /// Like [`Self::prefetch_records`], for the nodes of `inodes` and of their nearest ancestors, one level at a time.
    pub fn prefetch_ancestors(&self, inodes: impl Iterator<Item = Inode>) {
        let mut nodes: SmallVec<[&Node; PREFETCH_COUNT]> = inodes.filter_map(|inode| self.get(inode)).collect();
        for _ in 0..SHORT_WALK_LENGTH {
            if nodes.len() > 1 {
                nodes.retain(|node| {
                    self.find_parent(node).and_then(|(_, parent)| parent).map(|each| *node = each).is_some()
                });
            }
        }
    }

    pub fn get_mut(&mut self, inode: Inode) -> Option<&mut Node> {
        let table = &mut self.tables[get_table_index(inode)];
        table.find_index(inode).map(|index| &mut table.entries[index].1)
    }

    pub fn get_or_insert(&mut self, inode: Inode) -> &mut Node {
        count_node_read();
        let table = &mut self.tables[get_table_index(inode)];
        let index = table.find_index(inode).unwrap_or_else(|| table.push_node(inode));
        &mut table.entries[index].1
    }

    /// Adds or removes a visible `child`, which `parent` counts or is about to count.
    pub fn index_child(&mut self, parent: Inode, key: PlacementKey, child: Inode, is_present: bool) {
        match parent {
            Inode::ROOT => self.root_children.update((key, child), is_present),
            _ => self.get_or_insert(parent).children.update((key, child), is_present),
        }
    }

    /// The visible children of `parent` whose key is in `keys`.
    pub fn list_children(&self, parent: Inode, keys: RangeInclusive<PlacementKey>) -> impl Iterator<Item = Inode> {
        let index =
            if parent == Inode::ROOT { Some(&self.root_children) } else { self.get(parent).map(|node| &node.children) };
        index.map(|index| index.list_children(keys)).into_iter().flatten()
    }

    /// Removes the node of `inode` if it has neither a record nor a visible child.
    pub fn remove_if_unused(&mut self, inode: Inode) {
        let table = &mut self.tables[get_table_index(inode)];
        let is_unused = |node: &Node| !node.has_record() && !node.is_visible();
        if let Some(index) = table.find_index(inode).filter(|&index| is_unused(&table.entries[index].1)) {
            table.remove_node(index);
        }
    }

    pub fn get_node_count(&self) -> usize {
        self.tables.iter().map(|table| table.entries.len()).sum()
    }
}
