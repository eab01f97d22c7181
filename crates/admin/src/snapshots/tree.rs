//! Reads the live tree and that of a snapshot in the same way, a whole directory at a time.

use std::collections::BTreeMap;

use bytes::Bytes;
use pandofs_client::{Error, NamespaceError, expect_reply};
use pandofs_protocol::{
    AccessMask, Attributes, Call, FileKind, Inode, MAX_BATCH_FILE_COUNT, NameHash, Ownership, ShardMap, Snapshot,
    SnapshotCall, SnapshotInode, SourceFile, Xattrs,
};

use super::SnapshotFile;
use crate::AdminClient;
use crate::admin_client::ignore_inaccessible;

/// The directories that a traversal reads at once.
pub(super) const DIRECTORY_CONCURRENCY: usize = 16;
/// The calls for single files that one directory has in flight.
pub(super) const FILE_CONCURRENCY: usize = 8;
/// How often a name is looked up whose file is replaced each time before it is read.
const MAX_LOOKUP_COUNT: usize = 1000;

/// By inode. See [`SnapshotCall::ListLaterOwnerships`].
pub(super) type LaterOwnerships = BTreeMap<Inode, Vec<Ownership>>;

#[derive(Clone, Copy, Debug)]
enum FileId {
    Live(Inode),
    Snapshot(SnapshotInode),
}

impl FileId {
    fn get_inode(self) -> Inode {
        let (Self::Live(inode) | Self::Snapshot(SnapshotInode { inode, .. })) = self;
        inode
    }
}

/// A file or directory that is live or in a snapshot.
#[derive(Clone, Debug)]
pub struct TreeFile {
    id: FileId,
    pub attributes: Attributes,
    /// As in [`SourceFile`]. `None` if the user may not read them.
    pub contents: Option<(Bytes, Xattrs)>,
}

impl TreeFile {
    pub(super) fn get_live_inode(&self) -> Option<Inode> {
        if let FileId::Live(inode) = self.id { Some(inode) } else { None }
    }

    pub(super) fn get_snapshot_reference(&self) -> Option<SnapshotInode> {
        if let FileId::Snapshot(reference) = self.id { Some(reference) } else { None }
    }

    pub fn is_directory(&self) -> bool {
        self.attributes.kind == FileKind::Directory
    }
}

/// `path` is relative, and empty for the directory that it is relative to.
pub(super) fn join_path(path: &[u8], name: &Bytes) -> Bytes {
    if path.is_empty() { name.clone() } else { [path, name].join(&b'/').into() }
}

/// A live file can be deleted at any time.
fn ignore_deleted<T>(id: FileId, result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(error) if error.is_not_found() && matches!(id, FileId::Live(_)) => Ok(None),
        result => result.map(Some),
    }
}

pub(super) fn ignore_absent<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::Namespace(NamespaceError::NotFound | NamespaceError::NotDirectory)) => Ok(None),
        result => result.map(Some),
    }
}

impl AdminClient {
    /// The file whose path from the root has `names`, in `snapshot` or else in the live tree. It follows no symlink.
    pub async fn find_tree_file(
        &self,
        snapshot: Option<&Snapshot>,
        names: &[Bytes],
    ) -> Result<Option<TreeFile>, Error> {
        let Some(snapshot) = snapshot else { return self.find_live_file(Inode::ROOT, names).await };
        let read_file =
            async { self.read_snapshot_tree_file(self.resolve_snapshot_path(snapshot, names).await?.reference).await };
        ignore_absent(read_file.await)
    }

    /// The file at `names` below `directory`. It follows no symlink.
    pub(super) async fn find_live_file(&self, directory: Inode, names: &[Bytes]) -> Result<Option<TreeFile>, Error> {
        let read_file = async {
            let Some((name, parent_names)) = names.split_last() else { return self.read_live_file(directory).await };
            let mut parent = directory;
            for name in parent_names {
                parent = self.look_up_inode(parent, name).await?;
            }
            self.read_live_child(parent, name).await
        };
        ignore_absent(read_file.await)
    }

    async fn look_up_inode(&self, parent: Inode, name: &Bytes) -> Result<Inode, Error> {
        Ok(expect_reply!(self.send_call(Call::Lookup { parent, name: name.clone() }).await?, Entry)?.inode)
    }

    /// A rename can replace the file between its lookup and its read. So only a lookup proves that `name` is absent.
    pub(super) async fn read_live_child(&self, parent: Inode, name: &Bytes) -> Result<TreeFile, Error> {
        for _ in 0..MAX_LOOKUP_COUNT {
            match self.read_live_file(self.look_up_inode(parent, name).await?).await {
                Err(error) if error.is_not_found() => {}
                result => return result,
            }
        }
        Err(NamespaceError::FileChanged.into())
    }

    pub(super) async fn read_snapshot_tree_file(&self, reference: SnapshotInode) -> Result<TreeFile, Error> {
        self.complete_file(FileId::Snapshot(reference), self.read_snapshot_file(reference, AccessMask::READ).await)
            .await
    }

    pub(super) async fn read_live_file(&self, inode: Inode) -> Result<TreeFile, Error> {
        self.complete_file(FileId::Live(inode), self.read_source_file(inode).await).await
    }

    /// `result` is that of reading the file `id`.
    async fn complete_file(&self, id: FileId, result: Result<SourceFile, Error>) -> Result<TreeFile, Error> {
        let (attributes, contents) = match result {
            Ok(SourceFile { attributes, content, xattrs }) => (Some(attributes), Some((content, xattrs))),
            Err(Error::Namespace(NamespaceError::AccessDenied)) => (None, None),
            Err(error) => return Err(error),
        };
        let attributes = match (attributes, id) {
            (Some(attributes), FileId::Snapshot(_)) => attributes,
            // The times that were read of a live split directory are only those of one partition.
            (Some(attributes), FileId::Live(_)) if !attributes.is_split => attributes,
            (None, FileId::Snapshot(reference)) => {
                self.read_snapshot_file(reference, AccessMask::NONE).await?.attributes
            }
            (_, FileId::Live(inode)) => {
                let call = Call::GetAttributes { inode, combine_partitions: true };
                expect_reply!(self.send_call(call).await?, Attributes)?
            }
        };
        Ok(TreeFile { id, attributes, contents })
    }

    pub async fn list_children(&self, directory: &TreeFile) -> Result<BTreeMap<Bytes, TreeFile>, Error> {
        // Listing needs only the permission to read, and nodes leave the check of paths to a host whose root is trusted.
        if let Some(inode) = directory.get_live_inode().filter(|_| directory.contents.is_none()) {
            self.check_access(inode, AccessMask::EXECUTE).await?;
        }
        let (mut entries, mut children) = (self.list_child_ids(directory).await?, BTreeMap::new());
        let shards = ShardMap::new(&self.get_router().layout);
        let get_shard = |(_, id): &(Bytes, FileId)| shards.get_home_shard(id.get_inode());
        entries.sort_by_key(get_shard);
        for mut entries in entries.chunk_by(|left, right| get_shard(left) == get_shard(right)) {
            while !entries.is_empty() {
                let results =
                    self.read_first_tree_files(entries.iter().take(MAX_BATCH_FILE_COUNT).map(|(_, id)| *id)).await?;
                let batch = entries
                    .split_off(..results.len())
                    .filter(|batch| !batch.is_empty())
                    .ok_or(Error::UnexpectedReply)?;
                for ((name, id), result) in batch.iter().zip(results) {
                    let result = match (self.complete_file(*id, result.map_err(Error::from)).await, directory.id) {
                        (Err(error), FileId::Live(parent)) if error.is_not_found() => {
                            self.read_live_child(parent, name).await
                        }
                        (result, _) => result,
                    };
                    children.extend(ignore_deleted(*id, result)?.map(|file| (name.clone(), file)));
                }
            }
        }
        Ok(children)
    }

    /// For each of `files`, which are in one snapshot, the ownerships that protect it beside the one that it has there.
    pub(super) async fn fetch_later_ownerships(&self, mut files: Vec<SnapshotInode>) -> Result<LaterOwnerships, Error> {
        let (shards, mut ownerships) = (ShardMap::new(&self.get_router().layout), BTreeMap::new());
        let get_shard = |file: &SnapshotInode| shards.get_home_shard(file.inode);
        files.sort_by_key(get_shard);
        let groups = files.chunk_by(|left, right| get_shard(left) == get_shard(right));
        for batch in groups.flat_map(|group| group.chunks(MAX_BATCH_FILE_COUNT)) {
            let inodes = Vec::from_iter(batch.iter().map(|file| file.inode));
            let results = if self.get_router().network.get_protocol_gate().is_open() {
                let call = SnapshotCall::ListLaterOwnerships { files: batch.to_vec() };
                expect_reply!(self.send_snapshot_call(call).await?, Ownerships)?
            } else {
                self.fetch_live_ownerships(&inodes).await?
            };
            ownerships.extend(inodes.into_iter().zip(results));
        }
        Ok(ownerships)
    }

    /// For a site with nodes of protocol version 4, which know only the ownership of those of `inodes` that still exist.
    async fn fetch_live_ownerships(&self, inodes: &[Inode]) -> Result<Vec<Vec<Ownership>>, Error> {
        let mut ownerships = Vec::new();
        while ownerships.len() < inodes.len() {
            let remaining = &inodes[ownerships.len()..];
            for (&inode, result) in remaining.iter().zip(self.read_first_files(remaining).await?) {
                let ownership = match result {
                    Err(NamespaceError::AccessDenied) => self.fetch_ownership(inode).await,
                    result => result.map(|file| file.attributes.get_ownership()).map_err(Error::from),
                };
                ownerships.push(Vec::from_iter(ignore_inaccessible(ownership)?));
            }
        }
        Ok(ownerships)
    }

    async fn list_child_ids(&self, directory: &TreeFile) -> Result<Vec<(Bytes, FileId)>, Error> {
        let (mut entries, mut next_cursor) = (Vec::new(), Some(NameHash::START));
        while let Some(cursor) = next_cursor {
            next_cursor = match directory.id {
                FileId::Live(inode) => {
                    let page = ignore_deleted(directory.id, self.fetch_page(inode, cursor).await)?.unwrap_or_default();
                    entries.extend(page.entries.into_iter().map(|entry| (entry.name, FileId::Live(entry.inode))));
                    page.next_cursor
                }
                FileId::Snapshot(reference) => {
                    let page = self
                        .list_snapshot_page(&SnapshotFile { reference, attributes: directory.attributes }, cursor)
                        .await?;
                    entries.extend(
                        page.entries.into_iter().map(|(entry, reference)| (entry.name, FileId::Snapshot(reference))),
                    );
                    page.next_cursor
                }
            };
        }
        Ok(entries)
    }

    /// All of `ids` are in one tree and on one shard.
    async fn read_first_tree_files(
        &self,
        ids: impl Iterator<Item = FileId> + Clone,
    ) -> Result<Vec<Result<SourceFile, NamespaceError>>, Error> {
        let files = Vec::from_iter(
            ids.clone().filter_map(|id| if let FileId::Snapshot(reference) = id { Some(reference) } else { None }),
        );
        if files.is_empty() {
            return self.read_first_files(&Vec::from_iter(ids.map(FileId::get_inode))).await;
        }
        expect_reply!(
            self.send_snapshot_call(SnapshotCall::ReadFiles { files, mask: AccessMask::READ }).await?,
            SourceFiles
        )
    }
}
