//! The node ids of regular files, and what the kernel keeps of nodes that have no handle.
//!
//! A node shows one version. A writer or a running program keeps its version if another site replaces it, so a lookup then
//! returns another node, an *alias*, and new handles use that. Otherwise the id is the inode number.
//!
//! If the handles of a node continue in a revived file, the node becomes an alias of that. So they share its pages with new
//! handles, and their former inode gets another node if it becomes visible again.

use pandofs_client::{Inode, VersionId};
use pandofs_protocol::Ownership;
use pandofs_runtime::HashMap;

use crate::NodeId;

/// Odd, like the aliases of directories, and far above them.
const FIRST_ALIAS_ID: NodeId = (3 << 62) + 1;
/// The lookups of a node with the id of an inode are not counted, so as an alias it is never forgotten.
const UNKNOWN_LOOKUP_COUNT: u64 = 1 << 62;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SentSize {
    pub size: u64,
    /// The kernel has had another size, and can have ignored this one.
    pub is_unconfirmed: bool,
}

/// The pages that the kernel can have of a node without handles.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeptPages {
    /// `None` if they belong to no saved version.
    pub version: Option<VersionId>,
    serial_number: u64,
}

#[derive(Default)]
pub struct NodeTable {
    /// The inode and the lookup count of each alias that the kernel has.
    aliases: HashMap<NodeId, (Inode, u64)>,
    alias_ids: HashMap<Inode, Vec<NodeId>>,
    serial_number: u64,
    /// For each node that the kernel has, unless it has forgotten a part of its lookups.
    sent_sizes: HashMap<NodeId, SentSize>,
    /// Likewise. It is `None` if the kernel has had another ownership, and can have ignored the last one.
    sent_ownerships: HashMap<NodeId, Option<Ownership>>,
    kept_pages: HashMap<NodeId, KeptPages>,
}

impl NodeTable {
    pub fn find_inode(&self, alias: NodeId) -> Option<Inode> {
        self.aliases.get(&alias).map(|(inode, _)| *inode)
    }

    pub fn list_nodes(&self, inode: Inode) -> impl Iterator<Item = NodeId> + Clone + use<> {
        let own_id = self.find_inode(inode.0).is_none().then_some(inode.0);
        own_id.into_iter().chain(self.alias_ids.get(&inode).cloned().unwrap_or_default())
    }

    pub fn allocate_alias(&mut self) -> NodeId {
        self.serial_number += 1;
        FIRST_ALIAS_ID + 2 * self.serial_number
    }

    pub fn record_lookup(&mut self, inode: Inode, id: NodeId) {
        if id != inode.0 {
            let insert_alias = || {
                self.alias_ids.entry(inode).or_default().push(id);
                (inode, 0)
            };
            self.aliases.entry(id).or_insert_with(insert_alias).1 += 1;
        }
    }

    pub fn forget_lookups(&mut self, id: NodeId, lookup_count: u64) {
        self.sent_sizes.remove(&id);
        self.sent_ownerships.remove(&id);
        match self.aliases.get_mut(&id) {
            Some((_, count)) if *count > lookup_count => *count -= lookup_count,
            _ => _ = self.remove_alias(id),
        }
    }

    /// Makes `id` a node of `inode`, in which its handles continue.
    pub fn bind_node(&mut self, id: NodeId, inode: Inode) {
        if self.find_inode(id).unwrap_or(Inode(id)) != inode {
            let count = self.remove_alias(id).unwrap_or(if id < FIRST_ALIAS_ID { UNKNOWN_LOOKUP_COUNT } else { 0 });
            self.aliases.insert(id, (inode, count));
            self.alias_ids.entry(inode).or_default().push(id);
        }
    }

    /// Returns its lookup count.
    fn remove_alias(&mut self, id: NodeId) -> Option<u64> {
        let (inode, count) = self.aliases.remove(&id)?;
        if let Some(mut ids) = self.alias_ids.remove(&inode).filter(|ids| ids.len() > 1) {
            ids.retain(|other| *other != id);
            self.alias_ids.insert(inode, ids);
        }
        Some(count)
    }

    /// `None` if the kernel can have any size.
    pub fn find_sent_size(&self, id: NodeId) -> Option<SentSize> {
        self.sent_sizes.get(&id).copied()
    }

    /// Has no effect if the kernel has forgotten the node.
    pub fn set_sent_size(&mut self, id: NodeId, sent_size: SentSize) {
        self.sent_sizes.entry(id).and_modify(|last| *last = sent_size);
    }

    /// Without an earlier reply, the kernel creates the node with `size`.
    pub fn record_reply(&mut self, id: NodeId, size: u64) {
        let is_unconfirmed = self.find_sent_size(id).is_some_and(|last| last.is_unconfirmed || last.size != size);
        self.sent_sizes.insert(id, SentSize { size, is_unconfirmed });
    }

    /// A request shows that the kernel has the node, so it can ignore the size in the reply.
    pub fn record_request(&mut self, id: NodeId) {
        self.sent_sizes.entry(id).or_insert(SentSize { size: 0, is_unconfirmed: true });
        self.sent_ownerships.entry(id).or_default();
    }

    pub fn record_ownership(&mut self, id: NodeId, ownership: Ownership) {
        self.sent_ownerships.entry(id).or_insert(Some(ownership)).take_if(|last| *last != ownership);
    }

    /// The kernel has been seen to have `ownership`.
    pub fn confirm_ownership(&mut self, id: NodeId, ownership: Ownership) {
        self.sent_ownerships.entry(id).and_modify(|last| *last = Some(ownership));
    }

    pub fn has_ownership(&self, id: NodeId, ownership: Ownership) -> bool {
        self.sent_ownerships.get(&id) == Some(&Some(ownership))
    }

    pub fn keep_pages(&mut self, id: NodeId, version: Option<VersionId>) {
        self.serial_number += 1;
        self.kept_pages.insert(id, KeptPages { version, serial_number: self.serial_number });
    }

    pub fn find_kept_pages(&self, id: NodeId) -> Option<KeptPages> {
        self.kept_pages.get(&id).copied()
    }

    /// Has no effect if the node has been opened since `pages` were found.
    pub fn remove_kept_pages(&mut self, id: NodeId, pages: KeptPages) {
        if self.find_kept_pages(id) == Some(pages) {
            self.kept_pages.remove(&id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn alias_lasts_until_all_its_lookups_are_forgotten() {
        let mut table = NodeTable::default();
        let alias = table.allocate_alias();
        (0..2).for_each(|_| table.record_lookup(Inode(8), alias));
        table.forget_lookups(alias, 1);
        assert_eq!(Vec::from_iter(table.list_nodes(Inode(8))), [8, alias]);
        table.forget_lookups(alias, 1);
        assert!(table.aliases.is_empty() && table.alias_ids.is_empty());
    }

    #[test]
    fn sent_size_lasts_until_its_node_is_forgotten() {
        let mut table = NodeTable::default();
        [1, 2].into_iter().for_each(|size| table.record_reply(8, size));
        (9..100_000).for_each(|id| table.record_reply(id, 0));
        assert_eq!(table.find_sent_size(8), Some(SentSize { size: 2, is_unconfirmed: true }));
        table.forget_lookups(8, 1);
        table.set_sent_size(8, SentSize { size: 2, is_unconfirmed: false });
        assert_eq!(table.find_sent_size(8), None);
    }

    #[test]
    fn node_of_a_revived_file_leaves_its_former_inode() {
        let mut table = NodeTable::default();
        table.bind_node(8, Inode(10));
        assert_eq!(table.list_nodes(Inode(8)).count(), 0);
        assert_eq!(Vec::from_iter(table.list_nodes(Inode(10))), [10, 8]);
    }

    #[test]
    fn pages_of_a_later_open_outlast_an_earlier_invalidation() {
        let mut table = NodeTable::default();
        table.keep_pages(8, None);
        let invalidated = table.find_kept_pages(8).unwrap();
        table.keep_pages(8, None);
        table.remove_kept_pages(8, invalidated);
        assert!(table.find_kept_pages(8).is_some());
    }
}
