//! Serves the kernel's requests on the nodes of snapshots.

use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, FileAttr, FileHandle, FopenFlags, INodeNo, OpenFlags};
use futures_util::future::{join_all, try_join_all};
use pandofs_admin::{AdminClient, SnapshotFile};
use pandofs_client::{AccessMask, Attributes, Error, FileKind, Inode, NameHash, NamespaceError};
use pandofs_protocol::{Snapshot, Xattrs, find_snapshot};
use tokio::sync::Mutex;

use super::nodes::{Listing, SnapshotNode, compute_inode_number};
use crate::context::{Context, MountState};
use crate::convert::{is_plain_read, to_file_attr, to_open_options};
use crate::directories::ListingReply;
use crate::errno::Failure;
use crate::reply::{DeferredValue, Registration, Reply};
use crate::timeouts::TimedAttributes;

/// A snapshot that another mount has deleted stays readable for this long.
const CATALOG_TIMEOUT: Duration = Duration::from_millis(100);
/// More than fit in one reply of a page.
const MAX_LISTED_ENTRY_COUNT: usize = 256;

/// Takes entries with their inode numbers, and the offset of the first.
pub(super) struct EntriesReply<R>(pub R);

impl<R: ListingReply> Reply for EntriesReply<R> {
    type Value = (Vec<(Bytes, u64, FileKind)>, u64);

    fn send_result(mut self, result: Result<Self::Value, Failure>) {
        let result = result.map(|(entries, offset)| {
            let mut entries = entries.into_iter().zip(offset + 1..);
            entries.any(|((name, number, kind), next_offset)| self.0.add_name(number, next_offset, kind, &name));
        });
        self.0.send_result(result);
    }
}

/// The reply to a lookup has the id of the node as its `number`, so the kernel must not cache it: `cp -a` would lose hard links.
fn create_attribute_reply(node: &SnapshotNode, number: u64) -> TimedAttributes {
    let attributes = FileAttr { ino: INodeNo(number), ..to_file_attr(node.get_attributes()) };
    TimedAttributes { node: number, attributes, attribute_timeout: Duration::ZERO, entry_timeout: Duration::ZERO }
}

impl MountState {
    fn narrow_number(&self, number: u64) -> u64 {
        self.kernel_cache.inode_numbers.narrow_number(number)
    }
}

impl Context {
    /// The kernel does not learn of its changes from a reply, so they are recalled.
    pub(crate) fn get_admin_client(&self) -> AdminClient {
        AdminClient::new(&self.client.with_own_recalls())
    }

    pub(super) async fn fetch_snapshots(&self) -> Result<Vec<Snapshot>, Error> {
        let deadline = self.client.get_runtime().get_monotonic_time() + CATALOG_TIMEOUT;
        let snapshots = self.get_admin_client().list_snapshots().await?;
        self.mount.snapshots.known_snapshots.replace((snapshots.clone(), deadline));
        Ok(snapshots)
    }

    /// Applies `select` to the recent list of snapshots, and to the current one unless that gives a result.
    async fn select_snapshot<T>(&self, select: impl Fn(&[Snapshot]) -> Option<T>) -> Result<Option<T>, Error> {
        let (known, now) = (&self.mount.snapshots.known_snapshots, self.client.get_runtime().get_monotonic_time());
        let recent = if now < known.borrow().1 { select(&known.borrow().0) } else { None };
        Ok(if recent.is_some() { recent } else { select(&self.fetch_snapshots().await?) })
    }

    /// Fails with `ESTALE` if the snapshot of the node is deleted.
    pub(super) async fn resolve_snapshot_node(&self, id: INodeNo) -> Result<SnapshotNode, Failure> {
        let (node, _) = self.mount.snapshots.get_node(id)?;
        let SnapshotNode::File(file) = node else { return Ok(node) };
        let select =
            |all: &[Snapshot]| all.iter().any(|each| each.timestamp == file.reference.timestamp).then_some(node);
        Ok(self.select_snapshot(select).await?.ok_or(Errno::ESTALE)?)
    }

    async fn resolve_snapshot_file(&self, id: INodeNo) -> Result<SnapshotFile, Failure> {
        let SnapshotNode::File(file) = self.resolve_snapshot_node(id).await? else { return Err(Errno::EISDIR.into()) };
        Ok(file)
    }

    fn create_snapshot_entry(self, parent: INodeNo, node: SnapshotNode) -> DeferredValue<TimedAttributes> {
        Box::new(move || create_attribute_reply(&node, self.mount.snapshots.record_lookup(parent, node)))
    }

    /// Looks up `.snapshot`, which is `name`, in the live directory `parent`. A stored entry of that name wins.
    ///
    /// The kernel does not tell whether a lookup precedes a creation, and it creates no name that it has found. So the name stays free
    /// in a directory that no snapshot has, such as one that `tar` is filling. The root always has it.
    pub(super) async fn look_up_index(
        self,
        parent: INodeNo,
        name: Bytes,
    ) -> Result<DeferredValue<TimedAttributes>, Failure> {
        let directory = self.mount.get_inode(parent.0);
        match self.client.lookup(directory, &name).await {
            Ok(_) => return self.serve_lookup(parent, name).await,
            Err(Error::Namespace(NamespaceError::NotFound)) => {}
            Err(error) => return Err(error.into()),
        }
        if directory != Inode::ROOT && !self.is_in_any_snapshot(directory).await? {
            return Err(Errno::ENOENT.into());
        }
        let live = self.client.get_attributes(directory).await?;
        // A link count of 1 tells `find` that the number of subdirectories is unknown.
        Ok(self.create_snapshot_entry(
            parent,
            SnapshotNode::Index(Attributes { mode: live.mode | 0o555, link_count: 1, ..live }),
        ))
    }

    async fn is_in_any_snapshot(&self, directory: Inode) -> Result<bool, Error> {
        let client = self.get_admin_client();
        let has_directory = async |snapshot: &Snapshot| match client.enter_snapshot(snapshot, directory).await {
            Ok(_) | Err(Error::Namespace(NamespaceError::AccessDenied)) => Ok(true),
            Err(Error::Namespace(_)) => Ok(false),
            Err(error) => Err(error),
        };
        let Some(newest) = self.select_snapshot(|all| all.last().cloned()).await? else { return Ok(false) };
        // The list can be outdated, and a merge can have revived the directory of an older snapshot.
        Ok(has_directory(&newest).await?
            || try_join_all(self.fetch_snapshots().await?.iter().map(has_directory)).await?.contains(&true))
    }

    pub(super) async fn look_up_snapshot_entry(
        self,
        parent: INodeNo,
        name: Bytes,
    ) -> Result<DeferredValue<TimedAttributes>, Failure> {
        let client = self.get_admin_client();
        let reference = match self.resolve_snapshot_node(parent).await? {
            SnapshotNode::File(directory) => client.look_up_in_snapshot(&directory, name).await?,
            SnapshotNode::Index(live) => {
                // Another mount can have just given the name to a new snapshot.
                let snapshots = self.fetch_snapshots().await?;
                client.enter_snapshot(find_snapshot(&snapshots, &name).ok_or(Errno::ENOENT)?, live.inode).await?
            }
        };
        let file = match self.mount.snapshots.find_file(parent, reference) {
            Some(file) => file,
            None => client.fetch_snapshot_file(reference).await?,
        };
        Ok(self.create_snapshot_entry(parent, SnapshotNode::File(file)))
    }

    pub(super) async fn get_snapshot_attributes(
        self,
        id: INodeNo,
        handle: Option<FileHandle>,
    ) -> Result<TimedAttributes, Failure> {
        let node = self.resolve_snapshot_node(id).await?;
        if handle.is_none() && self.is_asking_for_write_access(node.get_attributes().kind).await {
            return Err(Errno::EROFS.into());
        }
        Ok(create_attribute_reply(&node, self.mount.narrow_number(node.get_inode_number())))
    }

    pub(super) async fn read_snapshot_symlink(self, id: INodeNo) -> Result<Bytes, Failure> {
        let file = self.resolve_snapshot_file(id).await?;
        Ok(self.get_admin_client().read_snapshot_file(file.reference, AccessMask::NONE).await?.content)
    }

    pub(super) async fn read_snapshot_xattrs(self, id: INodeNo) -> Result<Xattrs, Failure> {
        let SnapshotNode::File(file) = self.resolve_snapshot_node(id).await? else { return Ok(Vec::new()) };
        Ok(self.get_admin_client().read_snapshot_file(file.reference, AccessMask::READ).await?.xattrs)
    }

    pub(super) async fn open_snapshot_file(self, id: INodeNo, flags: OpenFlags) -> Result<Registration, Failure> {
        is_plain_read(flags).then_some(()).ok_or(Errno::EROFS)?;
        let file = self.resolve_snapshot_file(id).await?;
        let content = self.get_admin_client().open_snapshot_file(&file, to_open_options(flags).access).await?;
        Ok(Box::new(move || (self.mount.snapshots.files.insert(content), FopenFlags::FOPEN_KEEP_CACHE)))
    }

    pub(super) async fn open_snapshot_directory(self, id: INodeNo) -> Result<Registration, Failure> {
        let (node, (_, parent)) = (self.resolve_snapshot_node(id).await?, self.mount.snapshots.get_node(id)?);
        let parent_number = match self.mount.snapshots.get_node(parent) {
            Ok((parent, _)) => parent.get_inode_number(),
            Err(_) => node.get_attributes().get_inode_number(),
        };
        let entries = [(".", node.get_inode_number()), ("..", parent_number)]
            .map(|(name, number)| (name.into(), number, FileKind::Directory));
        let mut listing = Listing { entries: entries.into(), next_cursor: Some(NameHash::START) };
        // The first page checks the permission.
        if let SnapshotNode::File(_) = node {
            self.extend_listing(node, &mut listing, NameHash::START).await?;
        }
        Ok(Box::new(move || (self.mount.snapshots.listings.insert(Mutex::new(listing)), FopenFlags::empty())))
    }

    pub(super) async fn read_snapshot_directory(
        self,
        id: INodeNo,
        handle: FileHandle,
        offset: u64,
    ) -> Result<(Vec<(Bytes, u64, FileKind)>, u64), Failure> {
        let (node, listing) = (self.resolve_snapshot_node(id).await?, self.mount.snapshots.listings.get(handle)?);
        let mut listing = listing.lock().await;
        // `rewinddir` gets the current snapshots. The first two entries are `.` and `..`.
        if offset == 0 && !matches!(node, SnapshotNode::File(_)) {
            listing.entries.truncate(2);
            listing.next_cursor = Some(NameHash::START);
            self.extend_listing(node, &mut listing, NameHash::START).await?;
        }
        while let Some(cursor) = listing.next_cursor.filter(|_| listing.entries.len() as u64 <= offset) {
            self.extend_listing(node, &mut listing, cursor).await?;
        }
        let entries = listing.entries.iter().skip(offset as usize).take(MAX_LISTED_ENTRY_COUNT);
        Ok((
            entries.map(|(name, number, kind)| (name.clone(), self.mount.narrow_number(*number), *kind)).collect(),
            offset,
        ))
    }

    /// `.snapshot` lists the snapshots in which its parent exists and is reachable for the caller.
    async fn extend_listing(&self, node: SnapshotNode, listing: &mut Listing, cursor: NameHash) -> Result<(), Error> {
        let client = self.get_admin_client();
        let SnapshotNode::File(directory) = node else {
            let snapshots = self.fetch_snapshots().await?;
            let enter_snapshot = async |snapshot| {
                client.fetch_snapshot_file(client.enter_snapshot(snapshot, node.get_attributes().inode).await?).await
            };
            let results = join_all(snapshots.iter().map(enter_snapshot)).await;
            for (snapshot, result) in
                snapshots.into_iter().zip(results).filter(|(_, result)| !matches!(result, Err(Error::Namespace(_))))
            {
                let number = SnapshotNode::File(result?).get_inode_number();
                listing.entries.push((snapshot.definition.name.into(), number, FileKind::Directory));
            }
            listing.next_cursor = None;
            return Ok(());
        };
        let page = client.list_snapshot_page(&directory, cursor).await?;
        for (entry, reference) in page.entries {
            let number = compute_inode_number(reference.timestamp, entry.get_inode_number());
            listing.entries.push((entry.name, number, entry.kind));
        }
        listing.next_cursor = page.next_cursor;
        Ok(())
    }
}
