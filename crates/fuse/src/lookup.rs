//! Lookups, and the one race that the kernel decides without asking the file system.
//!
//! `rename(a, b)` looks up both names, and succeeds at once if they have the same inode. If another mount renames `a` to
//! `b` between the two lookups, both calls would succeed. So the second lookup returns an alias of the node, and the kernel
//! sends the `rename`, which fails. A mount cannot always tell which system call a lookup belongs to, so the alias should be
//! harmless for all others: see [`crate::nodes`].

use std::cell::{Cell, RefCell};

use bytes::Bytes;
use fuser::INodeNo;
use pandofs_client::{Attributes, FileKind, Inode, NameHash, get_inode_key};
use pandofs_runtime::HashMap;

use crate::context::Context;
use crate::errno::Failure;
use crate::nodes::{FoundDirectory, Location, NodeId, get_file_alias};
use crate::reply::DeferredValue;
use crate::system_call::SystemCall;
use crate::timeouts::TimedAttributes;

/// A collision between two threads only hides a race.
const SLOT_COUNT: usize = 1 << 14;
/// Only a repetition that ends before the name leaves its entry behind.
const MAX_STALE_NAME_COUNT: usize = 1024;

#[derive(Clone)]
pub(crate) struct Lookup {
    thread_id: u32,
    parent: Inode,
    name: Bytes,
    /// `None` if the lookup failed.
    inode: Option<Inode>,
    /// The parent, name and inode of the thread's preceding lookup of another name: in a `rename`, the source.
    source: Option<(Inode, Bytes, Inode)>,
    /// [`LastLookups::removal_count`] at this lookup, and at that of `source`.
    removal_counts: (u64, u64),
    /// Whether `source` had the same inode, and no longer has.
    has_moved: bool,
    /// Whether the system call is being repeated because it has found another directory at this name.
    is_repetition: bool,
}

/// A parent, a name, and the entry that a create has found there.
type StaleName = (Inode, Bytes, Option<Attributes>);

pub(crate) struct LastLookups {
    /// The last request of each thread, if that was a lookup.
    slots: Box<[Cell<Option<Lookup>>]>,
    /// Counts the names that this mount has renamed or unlinked.
    removal_count: Cell<u64>,
    /// Its value after the last removal of any name with this hash.
    last_removals: Box<[Cell<u64>]>,
    /// By thread: the parent and the name for which its system call has failed with `ESTALE`.
    stale_names: RefCell<HashMap<u32, StaleName>>,
}

impl Default for LastLookups {
    fn default() -> Self {
        Self {
            slots: (0..SLOT_COUNT).map(|_| Cell::new(None)).collect(),
            removal_count: Cell::new(0),
            last_removals: vec![Cell::new(0); SLOT_COUNT].into(),
            stale_names: RefCell::default(),
        }
    }
}

impl LastLookups {
    pub fn take_lookup(&self, thread_id: u32) -> Option<Lookup> {
        self.slots[thread_id as usize % SLOT_COUNT].take().filter(|lookup| lookup.thread_id == thread_id)
    }

    /// A `rename` locks the parent of its source from the first lookup on, so it cannot have found `name` before this.
    pub fn record_removal(&self, parent: Inode, name: &[u8]) {
        self.removal_count.update(|count| count + 1);
        self.get_last_removal(parent, name).set(self.removal_count.get());
    }

    fn get_last_removal(&self, parent: Inode, name: &[u8]) -> &Cell<u64> {
        &self.last_removals[(NameHash::compute(name).0 ^ parent.0) as usize % SLOT_COUNT]
    }

    pub fn record_stale_name(&self, thread_id: u32, parent: Inode, name: Bytes, found: Option<Attributes>) {
        let mut stale_names = self.stale_names.borrow_mut();
        if stale_names.len() >= MAX_STALE_NAME_COUNT {
            stale_names.clear();
        }
        stale_names.insert(thread_id, (parent, name, found));
    }

    fn take_stale_name(&self, thread_id: u32, parent: Inode, name: &Bytes) -> Option<Option<Attributes>> {
        let mut stale_names = self.stale_names.borrow_mut();
        stale_names.get(&thread_id).filter(|stale| (stale.0, &stale.1) == (parent, name))?;
        stale_names.remove(&thread_id).map(|stale| stale.2)
    }

    fn record_lookup(&self, lookup: Lookup) {
        self.slots[lookup.thread_id as usize % SLOT_COUNT].set(Some(lookup));
    }
}

impl Context {
    /// The inode of a node that this request names.
    pub fn resolve_node(&self, INodeNo(id): INodeNo) -> Inode {
        self.request.mark_busy(id);
        self.request.record_caller(self.thread_id);
        self.mount.get_inode(id)
    }

    /// For a request that the kernel can send between the lookups of a system call and its main request.
    pub fn keep_previous_lookup(&self) {
        self.previous_lookup.iter().for_each(|lookup| self.mount.last_lookups.record_lookup(lookup.clone()));
    }

    /// The directory nodes that the kernel may mark as deleted if this request removes or replaces `location`.
    pub fn list_removed_nodes(&self, location: &Location) -> Vec<NodeId> {
        match self.find_own_lookup(location).map(|lookup| lookup.inode) {
            Some(None) => Vec::new(),
            looked_up => self.mount.nodes.borrow().list_resolved_nodes(location, looked_up.flatten()),
        }
    }

    /// The directory that this system call has found at `location`, by a lookup or else in the kernel's cache. `None` for
    /// a repetition, which has found an alias.
    pub fn find_resolved_directory(&self, location: &Location) -> Option<Inode> {
        match self.find_own_lookup(location) {
            Some(Lookup { is_repetition: true, .. }) => None,
            Some(lookup) => lookup.inode.filter(|&inode| self.mount.nodes.borrow().has_node(inode)),
            None => self.mount.nodes.borrow().find_live_node(location).map(|(_, inode)| inode),
        }
    }

    fn find_own_lookup(&self, (parent, name): &Location) -> Option<&Lookup> {
        let parent = self.mount.nodes.borrow().get_inode(*parent);
        self.previous_lookup.as_ref().filter(|lookup| lookup.parent == parent && lookup.name == name)
    }

    /// The kernel uses a FIFO or a socket without any request that could fail for an alias, so for those it must be certain.
    async fn is_in_rename(&self, parent: NodeId, kind: FileKind) -> bool {
        let needs_certainty = matches!(kind, FileKind::Fifo | FileKind::Socket);
        match SystemCall::read(&self.mount, self.thread_id).await {
            Some(call) if needs_certainty => call.is_rename(),
            Some(call) => call.may_be_rename(),
            None => !needs_certainty && !self.mount.is_unlocked(parent).await,
        }
    }

    /// Whether this lookup, which has found a file of `kind` in `parent`, must return an alias.
    async fn needs_alias(&self, parent: NodeId, kind: FileKind) -> bool {
        let Some(mut lookup) = self.mount.last_lookups.take_lookup(self.thread_id) else { return false };
        // Neither working directories nor watches follow an alias, so only a `rename` gets one.
        if lookup.has_moved && !Box::pin(self.is_in_rename(parent, kind)).await {
            (lookup.has_moved, lookup.source) = (false, None);
        }
        let needs_alias = lookup.has_moved || lookup.is_repetition && kind == FileKind::Directory;
        self.mount.last_lookups.record_lookup(lookup);
        needs_alias
    }

    /// The reply to a lookup or `mkdir` of `name`, which `find_entry` performs. Its `inode` is the node id.
    pub async fn create_entry_reply(
        self,
        parent: INodeNo,
        name: Bytes,
        find_entry: impl AsyncFnOnce(&Self, Inode, Bytes) -> Result<Attributes, Failure>,
    ) -> Result<DeferredValue<TimedAttributes>, Failure> {
        let (mount, thread_id, parent_inode) = (self.mount.clone(), self.thread_id, self.resolve_node(parent));
        let rename_count = mount.nodes.borrow().get_rename_count();
        let found = find_entry(&self, parent_inode, name.clone()).await?;
        let needs_alias = self.needs_alias(parent.0, found.kind).await;
        let attributes = mount.vfs.follow_lookup(thread_id, found).await?;
        if attributes.kind == FileKind::Directory && !needs_alias {
            mount.splice_directory(attributes.inode, parent.0, rename_count).await;
        }
        Ok(Box::new(move || {
            let (mut nodes, location) = (mount.nodes.borrow_mut(), (parent.0, name));
            let node = if attributes.kind == FileKind::Directory {
                let found =
                    FoundDirectory { inode: attributes.inode, location: location.clone(), rename_count, needs_alias };
                nodes.record_lookup(found)
            } else {
                nodes.clear_location(&location);
                if needs_alias { get_file_alias(attributes.inode) } else { mount.vfs.look_up_node(attributes.inode) }
            };
            drop(nodes);
            // A change through an alias does not expire the attributes of the first node.
            if attributes.kind == FileKind::Directory && node != attributes.inode.0 {
                drop(mount.kernel_cache.recall_key(get_inode_key(attributes.inode).lease));
            }
            mount.lease_entry(location, node, attributes, thread_id)
        }))
    }

    pub async fn look_up_name(&self, parent: Inode, name: Bytes) -> Result<Attributes, Failure> {
        // Outdated times get no timeout, so a `stat` asks again.
        let find_earlier = |directory| {
            let node = self.mount.nodes.borrow().find_node(directory)?;
            self.mount.last_attributes.find_attributes(node).filter(|last| last.inode == directory)
        };
        let look_up = async |parent, name: &[u8]| {
            // The kernel can hold the lock of `parent`, so only the `stat` that follows waits for another mount.
            self.read_as_caller(async |client| {
                client.with_committed_attributes().lookup_component(parent, name, find_earlier).await
            })
            .await
        };
        let (thread_id, result) = (self.thread_id, look_up(parent, &name).await);
        let stale_name = self.mount.last_lookups.take_stale_name(thread_id, parent, &name);
        // The kernel repeats a create only once, so the name must not turn out to be absent again.
        let result = result.or_else(|error| stale_name.flatten().filter(|_| error.is_not_found()).ok_or(error));
        let inode = result.as_ref().ok().map(|attributes| attributes.inode);
        // After a revalidation that fails or finds another inode, the kernel looks the same name up again.
        let is_repetition = stale_name.is_some()
            || self
                .previous_lookup
                .as_ref()
                .is_some_and(|previous| previous.is_repetition && (previous.parent, &previous.name) == (parent, &name));
        let (lookups, removal_count) = (&self.mount.last_lookups, self.mount.last_lookups.removal_count.get());
        let (source, source_count) = match self.previous_lookup.clone() {
            Some(previous) if (previous.parent, &previous.name) == (parent, &name) => {
                (previous.source, previous.removal_counts.1)
            }
            Some(previous) => {
                (previous.inode.map(|inode| (previous.parent, previous.name, inode)), previous.removal_counts.0)
            }
            None => (None, removal_count),
        };
        let source = source.filter(|(parent, name, _)| lookups.get_last_removal(*parent, name).get() <= source_count);
        // The kernel may have found the source in its cache.
        let find_cached_source = || {
            let (source_parent, source_name) = self.mount.kernel_cache.find_source(&self.request, thread_id, inode?)?;
            ((source_parent, &source_name) != (parent, &name)).then_some((source_parent, source_name, inode?))
        };
        let cached_source = (source.as_ref().map(|source| source.2) != inode).then(find_cached_source).flatten();
        let (source, source_count) =
            if cached_source.is_some() { (cached_source, removal_count) } else { (source, source_count) };
        let has_moved = match &source {
            Some((source_parent, source_name, source_inode)) if Some(*source_inode) == inode => {
                look_up(*source_parent, source_name).await.ok().map(|now| now.inode) != inode
            }
            _ => false,
        };
        self.mount.last_lookups.record_lookup(Lookup {
            thread_id,
            parent,
            name,
            inode,
            source,
            removal_counts: (removal_count, source_count),
            has_moved,
            is_repetition,
        });
        Ok(result?)
    }
}
