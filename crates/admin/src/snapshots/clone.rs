//! Clones: copies of a file or tree, as by `cp -a`, that share all file data with their source.

use bytes::Bytes;
use pandofs_client::{Error, NamespaceError};
use pandofs_protocol::Inode;

use super::{CopyReport, CopyTarget, ExistingNames};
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
        let parent = self.resolve_names(directory, parent_names).await?;
        self.clone_to_target(directory, source, CopyTarget { parent, name: name.clone(), existing: None, path: None })
            .await
    }

    /// Like [`Self::clone_tree`], for a directory `target` that exists. It gets the entries and the attributes of `source`. The
    /// call fails if the two have a name in common.
    pub async fn clone_entries(
        &self,
        directory: Inode,
        source: &[Bytes],
        target: &[Bytes],
    ) -> Result<CopyReport, Error> {
        let inode = self.resolve_names(directory, target).await?;
        let (existing, mut path) = (self.read_live_file(inode).await?, self.get_path(inode).await?);
        let name = path.pop().map(|component| component.name).unwrap_or_default();
        let parent = path.last().map_or(Inode::ROOT, |component| component.inode);
        self.clone_to_target(directory, source, CopyTarget { parent, name, existing: Some(existing), path: None }).await
    }

    async fn clone_to_target(
        &self,
        directory: Inode,
        source_names: &[Bytes],
        target: CopyTarget,
    ) -> Result<CopyReport, Error> {
        let (source, name) = (self.find_source(directory, source_names, None).await?, target.name.clone());
        if let Some(existing) = &target.existing {
            let (sources, children) = (self.list_children(&source.file).await?, self.list_children(existing).await?);
            if sources.keys().any(|name| children.contains_key(name)) {
                return Err(NamespaceError::AlreadyExists.into());
            }
        }
        // The copy of a live tree into itself would not end.
        if let Some(inode) = source.file.get_live_inode().filter(|_| source.file.is_directory()) {
            let path = self.get_path(target.parent).await?;
            if inode == Inode::ROOT || path.iter().any(|each| each.inode == inode || each.members.contains(&inode)) {
                return Err(NamespaceError::MoveIntoDescendant.into());
            }
        }
        let is_in_tag = source.file.attributes.is_immutable() && source.file.get_live_inode().is_some();
        let directory_names =
            &source_names[..source_names.len().saturating_sub(usize::from(!source.file.is_directory()))];
        let mut report = self.copy_tree(source, target, ExistingNames::Keep).await?;
        if is_in_tag
            && let [tags, top, ..] = &self.get_path(self.resolve_names(directory, directory_names).await?).await?[..]
            && self.has_lost_data(tags.inode, top.inode).await?
        {
            report.failures.insert(0, (name, LOSS_MESSAGE.into()));
        }
        Ok(report)
    }

    async fn resolve_names(&self, mut directory: Inode, names: &[Bytes]) -> Result<Inode, Error> {
        for name in names {
            directory = self.lookup_entry(directory, name).await?.inode;
        }
        Ok(directory)
    }
}
