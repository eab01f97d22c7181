//! The node ids by which the kernel knows directories.
//!
//! The kernel keeps one dentry for each directory node. If a lookup finds the node under another parent, because another
//! mount has moved it, the kernel [*splices*](crate::splices) that dentry into the new parent, so working directories follow
//! the move. That can fail, and invalidating the old dentry does not help while a process uses it.
//!
//! A node id is normally the inode number. Where a splice has not succeeded, the directory gets a new *alias*
//! id, which has no dentry yet. The old id stays valid until the kernel forgets it, and `stat` reports the inode number
//! for both. The table has one entry for each directory node in the kernel's cache, which therefore bounds it.
//!
//! After `rmdir` or `rename`, the kernel treats the node that it had found at the removed name as deleted for good, even
//! if another mount has moved that directory away in between. So the call names the directory that it expects there, and
//! fails with `ESTALE` otherwise. A request does not tell the node, so a later lookup of any candidate gets an alias too.
//! The kernel repeats the call only once, so the repetition finds a new alias, which it may treat as deleted.
//!
//! The alias of any other file needs no entry. It must never get a page cache of its own, so it names no inode: a request
//! on it fails with `ESTALE`, and the kernel repeats the system call. Only `getattr` sees through it, for `O_PATH`.

use bytes::Bytes;
use pandofs_client::Inode;
use pandofs_runtime::HashMap;

/// Inode numbers have 63 bits.
const ALIAS_BIT: u64 = 1 << 63;
/// The aliases of directories are odd, like their inode numbers.
const FIRST_ALIAS_ID: u64 = ALIAS_BIT + 1;

pub(crate) type NodeId = u64;
/// A parent and a name.
pub(crate) type Location = (NodeId, Bytes);

struct Node {
    inode: Inode,
    lookup_count: u64,
    /// Where the kernel has the dentry, unless `is_splicing` is set.
    location: Location,
    /// Set from the start of a splice until it has succeeded.
    is_splicing: bool,
    /// The table's `rename_count` after the last rename of this node through this mount.
    renamed_at: u64,
    /// The kernel may have marked the node as deleted.
    is_dead: bool,
}

/// A lookup or `mkdir` that has found a directory.
pub(crate) struct FoundDirectory {
    pub inode: Inode,
    pub location: Location,
    /// [`NodeTable::get_rename_count`] before the request was sent to the site.
    pub rename_count: u64,
    pub needs_alias: bool,
}

pub(crate) fn get_file_alias(inode: Inode) -> NodeId {
    inode.0 | ALIAS_BIT
}

/// Takes the result of [`NodeTable::get_inode`].
pub(crate) fn resolve_file_alias(inode: Inode) -> Inode {
    Inode(inode.0 & !ALIAS_BIT)
}

#[derive(Default)]
pub(crate) struct NodeTable {
    nodes: HashMap<NodeId, Node>,
    /// The newest node of each directory.
    ids_by_inode: HashMap<Inode, NodeId>,
    ids_by_location: HashMap<Location, NodeId>,
    alias_count: u64,
    rename_count: u64,
}

impl NodeTable {
    pub fn get_inode(&self, id: NodeId) -> Inode {
        self.nodes.get(&id).map_or(Inode(id), |node| node.inode)
    }

    pub fn has_node(&self, inode: Inode) -> bool {
        self.ids_by_inode.contains_key(&inode)
    }

    /// The newest node of the directory `inode`.
    pub fn find_node(&self, inode: Inode) -> Option<NodeId> {
        self.ids_by_inode.get(&inode).copied()
    }

    pub fn is_empty(&self) -> bool {
        self.nodes.is_empty()
    }

    pub fn find_location(&self, id: NodeId) -> Option<Location> {
        self.nodes.get(&id).map(|node| node.location.clone())
    }

    /// `id` and the nodes above it in the kernel, without the root.
    pub fn list_ancestors(&self, id: NodeId) -> impl Iterator<Item = NodeId> {
        let ids = std::iter::successors(Some(id), |id| Some(self.nodes.get(id)?.location.0));
        ids.take_while(|id| self.nodes.contains_key(id)).take(self.nodes.len())
    }

    pub fn find_live_node(&self, location: &Location) -> Option<(NodeId, Inode)> {
        let id = *self.ids_by_location.get(location)?;
        (!self.nodes[&id].is_dead).then(|| (id, self.nodes[&id].inode))
    }

    pub fn has_alias(&self, inode: Inode) -> bool {
        self.ids_by_inode.get(&inode).is_some_and(|&id| id != inode.0)
    }

    /// `None` if `id` has been forgotten, or replaced by an alias.
    pub fn find_newest_node(&self, id: NodeId) -> Option<(NodeId, Inode)> {
        let inode = self.nodes.get(&id)?.inode;
        (self.ids_by_inode.get(&inode) == Some(&id)).then_some((id, inode))
    }

    /// The node of `inode`, if a lookup that has started at `rename_count` and found it in `parent` needs a splice.
    pub fn find_moved_node(&self, inode: Inode, parent: NodeId, rename_count: u64) -> Option<NodeId> {
        let id = *self.ids_by_inode.get(&inode)?;
        let node = &self.nodes[&id];
        (node.location.0 != parent && node.renamed_at <= rename_count && !node.is_dead).then_some(id)
    }

    /// The names that lead the kernel from the root to the node `id`. `None` if there are none, or they pass `excluded`.
    pub fn list_path_names(&self, mut id: NodeId, excluded: Option<NodeId>) -> Option<Vec<Bytes>> {
        let mut names = Vec::new();
        while id != Inode::ROOT.0 {
            let node = self.nodes.get(&id).filter(|node| Some(id) != excluded && !node.is_splicing)?;
            if self.find_live_node(&node.location)?.0 != id || names.len() > self.nodes.len() {
                return None;
            }
            names.push(node.location.1.clone());
            id = node.location.0;
        }
        names.reverse();
        Some(names)
    }

    pub fn start_splice(&mut self, id: NodeId) {
        self.nodes.entry(id).and_modify(|node| node.is_splicing = true);
    }

    /// Has no effect if a rename through this mount has moved the dentry since the start.
    pub fn finish_splice(&mut self, id: NodeId, location: Location) {
        if self.nodes.get(&id).is_some_and(|node| node.is_splicing) {
            self.move_node(id, location).is_splicing = false;
        }
    }

    /// The nodes that a system call can have found at `location`. `looked_up` is the result of its own lookup, if it has
    /// sent one. They differ if another thread has found a newer state since.
    pub fn list_resolved_nodes(&self, location: &Location, looked_up: Option<Inode>) -> Vec<NodeId> {
        let looked_up = looked_up.and_then(|inode| self.ids_by_inode.get(&inode));
        self.ids_by_location.get(location).into_iter().chain(looked_up).copied().collect()
    }

    pub fn mark_dead(&mut self, ids: &[NodeId]) {
        for &id in ids {
            self.nodes.entry(id).and_modify(|node| node.is_dead = true);
        }
    }

    pub fn get_rename_count(&self) -> u64 {
        self.rename_count
    }

    /// Returns the id to reply with, and counts the kernel's reference to it.
    pub fn record_lookup(&mut self, found: FoundDirectory) -> NodeId {
        let Some(&id) = self.ids_by_inode.get(&found.inode) else { return self.insert_node(found) };
        let node = &self.nodes[&id];
        if found.needs_alias || node.is_dead {
            return self.insert_node(found);
        }
        // A revalidation holds no lock, so its result can be older than a rename that the kernel has applied since.
        if node.renamed_at <= found.rename_count {
            if node.is_splicing || node.location.0 != found.location.0 {
                return self.insert_node(found);
            }
            self.move_node(id, found.location);
        }
        self.count_lookup(id);
        id
    }

    pub fn count_lookup(&mut self, id: NodeId) {
        self.nodes.entry(id).and_modify(|node| node.lookup_count += 1);
    }

    /// A lookup has found something other than a directory at `location`.
    pub fn clear_location(&mut self, location: &Location) {
        self.ids_by_location.remove(location);
    }

    /// The kernel moves the dentry itself after a rename through this mount.
    pub fn record_rename(&mut self, source: &Location, target: Location) {
        if let Some(&id) = self.ids_by_location.get(source) {
            self.rename_count += 1;
            let rename_count = self.rename_count;
            let node = self.move_node(id, target);
            (node.renamed_at, node.is_splicing) = (rename_count, false);
        }
    }

    /// Returns the directory if this has removed the node.
    pub fn forget_node(&mut self, id: NodeId, lookup_count: u64) -> Option<Inode> {
        let node = self.nodes.get_mut(&id)?;
        node.lookup_count = node.lookup_count.saturating_sub(lookup_count);
        if node.lookup_count > 0 {
            return None;
        }
        remove_if_equal(&mut self.ids_by_inode, &node.inode, id);
        remove_if_equal(&mut self.ids_by_location, &node.location, id);
        self.nodes.remove(&id).map(|node| node.inode)
    }

    fn insert_node(&mut self, FoundDirectory { inode, location, needs_alias, .. }: FoundDirectory) -> NodeId {
        let mut id = inode.0;
        if needs_alias || self.nodes.contains_key(&id) {
            id = FIRST_ALIAS_ID + 2 * self.alias_count;
            self.alias_count += 1;
        }
        self.ids_by_inode.insert(inode, id);
        self.ids_by_location.insert(location.clone(), id);
        self.nodes
            .insert(id, Node { inode, lookup_count: 1, location, is_splicing: false, renamed_at: 0, is_dead: false });
        id
    }

    fn move_node(&mut self, id: NodeId, location: Location) -> &mut Node {
        let node = self.nodes.get_mut(&id).expect("the indexes refer only to nodes of the table");
        if node.location != location {
            remove_if_equal(&mut self.ids_by_location, &node.location, id);
            node.location = location.clone();
        }
        self.ids_by_location.insert(location, id);
        node
    }
}

fn remove_if_equal<K: Eq + std::hash::Hash>(index: &mut HashMap<K, NodeId>, key: &K, id: NodeId) {
    if index.get(key) == Some(&id) {
        index.remove(key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIRECTORY: Inode = Inode(10);

    fn create_found(table: &NodeTable, parent: NodeId) -> FoundDirectory {
        let (location, rename_count) = ((parent, "d".into()), table.get_rename_count());
        FoundDirectory { inode: DIRECTORY, location, rename_count, needs_alias: false }
    }

    fn look_up_directory(table: &mut NodeTable, parent: NodeId) -> NodeId {
        table.record_lookup(create_found(table, parent))
    }

    #[test]
    fn only_a_finished_splice_keeps_the_id_in_another_parent() {
        let mut table = NodeTable::default();
        look_up_directory(&mut table, 2);
        table.start_splice(DIRECTORY.0);
        table.finish_splice(DIRECTORY.0, (3, "temporary".into()));
        assert_eq!(look_up_directory(&mut table, 3), DIRECTORY.0);
        assert_eq!([4, 4].map(|parent| look_up_directory(&mut table, parent)), [FIRST_ALIAS_ID; 2]);
        assert_eq!(table.get_inode(FIRST_ALIAS_ID), DIRECTORY);
        table.start_splice(FIRST_ALIAS_ID);
        assert_eq!(look_up_directory(&mut table, 4), FIRST_ALIAS_ID + 2);

        for id in [DIRECTORY.0, FIRST_ALIAS_ID, FIRST_ALIAS_ID + 2] {
            table.forget_node(id, 2);
        }
        assert!(table.nodes.is_empty() && table.ids_by_inode.is_empty() && table.ids_by_location.is_empty());
    }

    #[test]
    fn local_rename_keeps_the_id_despite_an_outdated_lookup() {
        let mut table = NodeTable::default();
        look_up_directory(&mut table, 2);
        let outdated = create_found(&table, 2);
        table.record_rename(&(2, "d".into()), (3, "d".into()));
        assert_eq!(table.record_lookup(outdated), DIRECTORY.0);
        assert_eq!(look_up_directory(&mut table, 3), DIRECTORY.0);
    }
}
