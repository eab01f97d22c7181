//! Clones: copies of a file or tree, as by `cp -a`, that share all file data with their source.

use bytes::Bytes;
use pandofs_client::{Error, NamespaceError};
use pandofs_protocol::{Inode, SNAPSHOT_DIRECTORY_NAME, Snapshot, find_snapshot};

use super::{CopyReport, TreeFile};
use crate::AdminClient;

const LOSS_MESSAGE: &str =
    "the source is in a tag that has lost data with a retired site, so some of its files are empty";

impl AdminClient {
    /// Creates `target` as a copy of `source`. Both are the names of a path below `directory`, without symlinks, `.` and `..`.
    /// `source` can lead through `.snapshot/NAME`. Otherwise each file is copied in one state, but the tree is not a snapshot.
    ///
    /// It overwrites nothing, and continues after a file or directory that it cannot copy.
    pub async fn clone_tree(&self, directory: Inode, source: &[Bytes], target: &[Bytes]) -> Result<CopyReport, Error> {
        let (name, parent_names) = target.split_last().ok_or(NamespaceError::AlreadyExists)?;
        let source_names = source;
        let (source, parent) = (
            self.find_source(directory, source_names, None).await?,
            self.resolve_names(directory, parent_names).await?,
        );
        // The copy of a live tree into itself would not end.
        if let Some(inode) = source.get_live_inode().filter(|_| source.is_directory()) {
            let path = self.get_path(parent).await?;
            if inode == Inode::ROOT || path.iter().any(|each| each.inode == inode || each.members.contains(&inode)) {
                return Err(NamespaceError::MoveIntoDescendant.into());
            }
        }
        let is_in_tag = source.attributes.is_immutable() && source.get_live_inode().is_some();
        let directory_names = &source_names[..source_names.len().saturating_sub(usize::from(!source.is_directory()))];
        let mut report = self.copy_new_tree(source, parent, name.clone()).await?;
        if is_in_tag
            && let [tags, top, ..] = &self.get_path(self.resolve_names(directory, directory_names).await?).await?[..]
            && self.has_lost_data(tags.inode, top.inode).await?
        {
            report.failures.insert(0, (name.clone(), LOSS_MESSAGE.into()));
        }
        Ok(report)
    }

    /// The file at `names` below the live `directory`. Unless they select a snapshot, it is read from `snapshot` or the live tree.
    pub(super) async fn find_source(
        &self,
        mut directory: Inode,
        mut names: &[Bytes],
        snapshot: Option<&Snapshot>,
    ) -> Result<TreeFile, Error> {
        while let Some(name) = names.split_off_first() {
            directory = match self.lookup_entry(directory, name).await {
                Err(Error::Namespace(NamespaceError::NotFound)) if name == SNAPSHOT_DIRECTORY_NAME => {
                    let snapshot_name = names.split_off_first().ok_or(NamespaceError::NotFound)?;
                    let snapshots = self.list_snapshots().await?;
                    let selected = find_snapshot(&snapshots, snapshot_name).ok_or(NamespaceError::NotFound)?;
                    return self.read_snapshot_path(selected, directory, names).await;
                }
                result => result?.inode,
            };
        }
        match snapshot {
            Some(snapshot) => self.read_snapshot_path(snapshot, directory, &[]).await,
            None => self.read_live_file(directory).await,
        }
    }

    async fn resolve_names(&self, mut directory: Inode, names: &[Bytes]) -> Result<Inode, Error> {
        for name in names {
            directory = self.lookup_entry(directory, name).await?.inode;
        }
        Ok(directory)
    }
}
