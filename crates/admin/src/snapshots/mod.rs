//! Snapshots: their management, reads of their files, and the comparison and restoration of trees.

mod access;
mod ancestors;
mod clone;
mod diff;
mod removal;
mod restore;
mod tags;
mod tree;

use std::time::Duration;

pub use ancestors::CopySource;
use bytes::Bytes;
pub use diff::{ChangeKind, PathIndex, TreeChange, TreeDiff};
use pandofs_chunks::{FileEditor, Manifest};
use pandofs_client::{Error, expect_reply};
use pandofs_protocol::{
    AccessMask, Attributes, Call, Inode, NameHash, Reply, Snapshot, SnapshotCall, SnapshotInode, SnapshotPage,
    SnapshotStatus, SourceFile,
};
pub use restore::{CopyReport, CopyTarget, ExistingNames};
pub use tags::{Tag, TagError, TagRecord, is_valid_tag_name};
pub use tree::TreeFile;

use crate::AdminClient;

/// A file or directory in a snapshot.
#[derive(Clone, Copy, Debug)]
pub struct SnapshotFile {
    pub reference: SnapshotInode,
    pub attributes: Attributes,
}

/// The data of a regular file in a snapshot.
pub struct SnapshotContent(FileEditor);

impl SnapshotContent {
    /// Reads `length` bytes at `offset`, or fewer at the end of the file.
    pub async fn read_range(&self, offset: u64, length: usize) -> Result<Bytes, Error> {
        Ok(self.0.read_range(offset, length).await?)
    }

    /// The first hole or data from `offset` on, as for `lseek`.
    pub async fn find_offset(&self, offset: u64, is_hole: bool) -> Result<Option<u64>, Error> {
        let (found, size) = (self.0.find_offset(offset, is_hole).await?, self.0.get_size());
        Ok((offset < size && (is_hole || found < size)).then_some(found))
    }
}

impl AdminClient {
    async fn send_snapshot_call(&self, call: SnapshotCall) -> Result<Reply, Error> {
        self.send_call(Call::Snapshot(call)).await
    }

    /// Takes a snapshot of everything that is saved at this site. Other sites take theirs when they have merged that much.
    pub async fn create_snapshot(&self, name: &str, lifetime: Option<Duration>) -> Result<Snapshot, Error> {
        let call = SnapshotCall::Create { id: self.get_runtime().generate_random(), name: name.into(), lifetime };
        expect_reply!(self.send_snapshot_call(call).await?, Snapshots)?.pop().ok_or(Error::UnexpectedReply)
    }

    /// Takes a snapshot at this site alone, which expires after a day.
    pub async fn create_undo_snapshot(&self) -> Result<Snapshot, Error> {
        let call = SnapshotCall::CreateUndo { id: self.get_runtime().generate_random() };
        expect_reply!(self.send_snapshot_call(call).await?, Snapshots)?.pop().ok_or(Error::UnexpectedReply)
    }

    /// Oldest first.
    pub async fn list_snapshots(&self) -> Result<Vec<Snapshot>, Error> {
        expect_reply!(self.send_snapshot_call(SnapshotCall::List).await?, Snapshots)
    }

    /// Oldest first.
    pub async fn list_snapshot_statuses(&self) -> Result<Vec<SnapshotStatus>, Error> {
        expect_reply!(self.send_snapshot_call(SnapshotCall::ListStatuses).await?, SnapshotStatuses)
    }

    pub async fn delete_snapshot(&self, snapshot: &Snapshot) -> Result<(), Error> {
        self.send_snapshot_call(SnapshotCall::Delete { id: snapshot.definition.id }).await.map(drop)
    }

    /// The state of the live `directory` in `snapshot`.
    pub async fn enter_snapshot(&self, snapshot: &Snapshot, directory: Inode) -> Result<SnapshotInode, Error> {
        let call = SnapshotCall::Enter { directory, timestamp: snapshot.timestamp };
        expect_reply!(self.send_snapshot_call(call).await?, SnapshotInode)
    }

    pub async fn look_up_in_snapshot(&self, parent: &SnapshotFile, name: Bytes) -> Result<SnapshotInode, Error> {
        let call = SnapshotCall::Lookup { parent: parent.reference, is_split: parent.attributes.is_split, name };
        expect_reply!(self.send_snapshot_call(call).await?, SnapshotInode)
    }

    pub async fn fetch_snapshot_file(&self, reference: SnapshotInode) -> Result<SnapshotFile, Error> {
        Ok(SnapshotFile {
            reference,
            attributes: self.read_snapshot_file(reference, AccessMask::NONE).await?.attributes,
        })
    }

    /// The file of `snapshot` whose path from the root has `names`. It follows no symlink.
    pub async fn resolve_snapshot_path(&self, snapshot: &Snapshot, names: &[Bytes]) -> Result<SnapshotFile, Error> {
        Ok(self.list_snapshot_path(snapshot, Inode::ROOT, names).await?[names.len()])
    }

    /// The state of the live `directory` in `snapshot`, and the file of each of `names` on the path below it.
    async fn list_snapshot_path(
        &self,
        snapshot: &Snapshot,
        directory: Inode,
        names: &[Bytes],
    ) -> Result<Vec<SnapshotFile>, Error> {
        let mut files = vec![self.fetch_snapshot_file(self.enter_snapshot(snapshot, directory).await?).await?];
        for (index, name) in names.iter().enumerate() {
            files.push(self.fetch_snapshot_file(self.look_up_in_snapshot(&files[index], name.clone()).await?).await?);
        }
        Ok(files)
    }

    pub async fn list_snapshot_page(&self, directory: &SnapshotFile, cursor: NameHash) -> Result<SnapshotPage, Error> {
        let call = SnapshotCall::ListDirectory {
            directory: directory.reference,
            is_split: directory.attributes.is_split,
            cursor,
        };
        expect_reply!(self.send_snapshot_call(call).await?, SnapshotPage)
    }

    /// See [`SnapshotCall::ReadFiles`].
    pub async fn read_snapshot_file(&self, reference: SnapshotInode, mask: AccessMask) -> Result<SourceFile, Error> {
        let reply = self.send_snapshot_call(SnapshotCall::ReadFiles { files: vec![reference], mask }).await?;
        Ok(expect_reply!(reply, SourceFiles)?.pop().ok_or(Error::UnexpectedReply)??)
    }

    /// `mask` is the permission to read or to execute.
    pub async fn open_snapshot_file(&self, file: &SnapshotFile, mask: AccessMask) -> Result<SnapshotContent, Error> {
        let manifest = Manifest::decode(self.read_snapshot_file(file.reference, mask).await?.content)?;
        Ok(SnapshotContent(FileEditor::new(self.get_chunk_client().clone(), manifest)))
    }
}
