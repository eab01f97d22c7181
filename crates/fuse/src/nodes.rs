//! The node ids by which the kernel knows directories.
//!
//! The kernel keeps one dentry for each directory node. If a lookup finds the node under another parent, because another
//! mount has moved it, the kernel *splices* that dentry into the new parent, so working directories follow the move. The
//! splice fails with `ESTALE` while any `rename` on the mount holds the rename mutex, including the caller's own, and with
//! `ELOOP` if the old dentry is an ancestor of the new parent. Invalidating the old dentry does not help while a process
//! uses it.
//!
//! A node id is normally the inode number. Where a splice would fail or may have failed, the directory gets a new *alias*
//! id, which has no dentry yet. The old id stays valid until the kernel forgets it, and `stat` reports the inode number
//! for both. The table has one entry for each directory node in the kernel's cache, which therefore bounds it.
//!
//! After `rmdir` or `rename`, the kernel treats the node that it had found at the removed name as deleted for good, even
//! if another mount has moved that directory away in between. So the call names the directory that it expects there, and
//! fails with `ESTALE` otherwise. A request does not tell the node, so a later lookup of any candidate gets an alias too.
//!
//! The alias of any other file needs no entry. It must never get a page cache of its own, so it names no inode: a request
//! on it fails with `ESTALE`, and the kernel repeats the system call. Only `getattr` sees through it, for `O_PATH`.

use std::time::Duration;

use bytes::Bytes;
use pandofs_client::Inode;
use pandofs_runtime::HashMap;

/// Inode numbers have 63 bits.
const ALIAS_BIT: u64 = 1 << 63;
/// The aliases of directories are odd, like their inode numbers.
const FIRST_ALIAS_ID: u64 = ALIAS_BIT + 1;
/// The kernel repeats a system call once after `ESTALE`, and the call can meet more moved directories. So no splice is
/// tried for this long after one may have failed.
const SPLICE_BACKOFF: Duration = Duration::from_secs(5);

pub(crate) type NodeId = u64;
/// A parent and a name.
pub(crate) type Location = (NodeId, Bytes);

struct Node {
    inode: Inode,
    lookup_count: u64,
    /// Where the kernel has the dentry, unless `splicing_thread` is set.
    location: Location,
    /// The thread whose lookup has asked for a splice. Its next request is on this node only if that has succeeded.
    splicing_thread: Option<u32>,
    /// The table's `rename_count` after the last rename of this node through this mount.
    renamed_at: u64,
    /// The kernel may have marked the node as deleted.
    is_dead: bool,
}

/// A lookup or `mkdir` that has found a directory.
pub(crate) struct FoundDirectory {
    pub inode: Inode,
    pub location: Location,
    pub thread_id: u32,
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
    backoff_end: Duration,
}

impl NodeTable {
    pub fn get_inode(&self, id: NodeId) -> Inode {
        self.nodes.get(&id).map_or(Inode(id), |node| node.inode)
    }

    pub fn has_node(&self, inode: Inode) -> bool {
        self.ids_by_inode.contains_key(&inode)
    }

    pub fn find_live_node(&self, location: &Location) -> Option<(NodeId, Inode)> {
        let id = *self.ids_by_location.get(location)?;
        (!self.nodes[&id].is_dead).then(|| (id, self.nodes[&id].inode))
    }

    pub fn has_alias(&self, inode: Inode) -> bool {
        self.ids_by_inode.get(&inode).is_some_and(|&id| id != inode.0)
    }

    /// The node under which the kernel has the dentry of `inode`.
    pub fn find_parent(&self, inode: Inode) -> Option<NodeId> {
        Some(self.nodes[self.ids_by_inode.get(&inode)?].location.0)
    }

    /// Whether only the next request on the node can tell where the kernel has its dentry.
    pub fn is_splicing(&self, id: NodeId) -> bool {
        self.nodes.get(&id).is_some_and(|node| node.splicing_thread.is_some())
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

    /// The request of `thread_id` that follows its lookup of this directory is on node `id`.
    pub fn confirm_splice(&mut self, id: NodeId, thread_id: u32) {
        if let Some(node) = self.nodes.get_mut(&id) {
            node.splicing_thread.take_if(|splicing_thread| *splicing_thread == thread_id);
        }
    }

    /// Returns the id to reply with, and counts the kernel's reference to it.
    pub fn record_lookup(&mut self, found: FoundDirectory, now: Duration) -> NodeId {
        let Some(&id) = self.ids_by_inode.get(&found.inode) else { return self.insert_node(found) };
        let node = &self.nodes[&id];
        if found.needs_alias || node.is_dead {
            return self.insert_node(found);
        }
        // A revalidation holds no lock, so its result can be older than a rename that the kernel has applied since.
        if node.renamed_at <= found.rename_count {
            let (parent, _) = found.location;
            let needs_splice = node.location.0 != parent;
            if node.splicing_thread.is_some() {
                self.suspend_splices(now);
                return self.insert_node(found);
            }
            if needs_splice && (now < self.backoff_end || self.may_be_ancestor(id, parent)) {
                return self.insert_node(found);
            }
            self.move_node(id, found.location).splicing_thread = needs_splice.then_some(found.thread_id);
        }
        self.count_lookup(id);
        id
    }

    /// Call when a system call may have used up its repetition.
    pub fn suspend_splices(&mut self, now: Duration) {
        self.backoff_end = now + SPLICE_BACKOFF;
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
            (node.renamed_at, node.splicing_thread) = (rename_count, None);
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
        self.nodes.insert(
            id,
            Node { inode, lookup_count: 1, location, splicing_thread: None, renamed_at: 0, is_dead: false },
        );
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

    /// Whether the kernel may have the dentry of `descendant` at or below that of `ancestor`.
    fn may_be_ancestor(&self, ancestor: NodeId, mut descendant: NodeId) -> bool {
        for _ in 0..=self.nodes.len() {
            match self.nodes.get(&descendant) {
                None => return false,
                Some(node) if descendant == ancestor || node.splicing_thread.is_some() => break,
                Some(node) => descendant = node.location.0,
            }
        }
        true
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
    const THREAD_ID: u32 = 7;

    fn create_found(table: &NodeTable, parent: NodeId) -> FoundDirectory {
        let (location, rename_count) = ((parent, "d".into()), table.get_rename_count());
        FoundDirectory { inode: DIRECTORY, location, thread_id: THREAD_ID, rename_count, needs_alias: false }
    }

    fn look_up_directory(table: &mut NodeTable, parent: NodeId) -> NodeId {
        table.record_lookup(create_found(table, parent), Duration::ZERO)
    }

    #[test]
    fn only_an_unconfirmed_splice_is_followed_by_an_alias() {
        let mut table = NodeTable::default();
        assert_eq!([2, 3].map(|parent| look_up_directory(&mut table, parent)), [DIRECTORY.0; 2]);
        table.confirm_splice(DIRECTORY.0, THREAD_ID);
        assert_eq!([3, 4].map(|parent| look_up_directory(&mut table, parent)), [DIRECTORY.0; 2]);
        table.confirm_splice(DIRECTORY.0, THREAD_ID + 1);
        assert_eq!([4, 4].map(|parent| look_up_directory(&mut table, parent)), [FIRST_ALIAS_ID; 2]);
        assert_eq!(table.get_inode(FIRST_ALIAS_ID), DIRECTORY);

        table.forget_node(DIRECTORY.0, 4);
        table.forget_node(FIRST_ALIAS_ID, 2);
        assert!(table.nodes.is_empty() && table.ids_by_inode.is_empty() && table.ids_by_location.is_empty());
    }

    #[test]
    fn local_rename_keeps_the_id_despite_an_outdated_lookup() {
        let mut table = NodeTable::default();
        look_up_directory(&mut table, 2);
        let outdated = create_found(&table, 2);
        table.record_rename(&(2, "d".into()), (3, "d".into()));
        assert_eq!(table.record_lookup(outdated, Duration::ZERO), DIRECTORY.0);
        assert_eq!(look_up_directory(&mut table, 3), DIRECTORY.0);
    }

    #[test]
    fn the_repetition_of_a_call_gets_no_splice() {
        let mut table = NodeTable::default();
        look_up_directory(&mut table, 2);
        table.suspend_splices(Duration::ZERO);
        assert_eq!(look_up_directory(&mut table, 3), FIRST_ALIAS_ID);
    }

    #[test]
    fn splices_resume_after_the_backoff() {
        let mut table = NodeTable::default();
        let ids = [2, 3, 3, 4].map(|parent| look_up_directory(&mut table, parent));
        assert_eq!(ids, [DIRECTORY.0, DIRECTORY.0, FIRST_ALIAS_ID, FIRST_ALIAS_ID + 2]);
        assert_eq!(table.record_lookup(create_found(&table, 5), SPLICE_BACKOFF), FIRST_ALIAS_ID + 2);
    }
}
