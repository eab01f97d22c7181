//! Gives a name its new file or directory. The earlier one stays unless that succeeds.

use std::slice;

use bytes::Bytes;
use pandofs_chunks::Manifest;
use pandofs_client::{Error, expect_reply};
use pandofs_protocol::{Call, FileCopy, Inode, NewEntry, NewFile, Rename, ReplaceEntry};

use super::{Target, TreeCopy};
use crate::AdminClient;
use crate::snapshots::tree::TreeFile;

impl TreeCopy<'_> {
    /// Returns the inode that the name of `target` then has.
    pub(super) async fn place_entry(&self, target: &Target, entry: NewEntry) -> Result<Inode, Error> {
        self.place_first_link(target, entry, 1).await
    }

    /// Like [`Self::place_entry`]. `name_count` names of the existing file, including this one, are about to get the new inode.
    pub(super) async fn place_first_link(
        &self,
        target: &Target,
        entry: NewEntry,
        name_count: usize,
    ) -> Result<Inode, Error> {
        let (client, parent, name) = (self.client, target.parent.inode, &target.name);
        let Some(existing) = &target.existing else { return client.create_entry(parent, name, entry).await };
        if existing.is_directory() && self.deletes_others() {
            let children = client.list_children(existing).await?;
            let frees_space = !children.is_empty();
            self.change_state(|state| state.has_freed_space |= frees_space);
            client.remove_trees(existing.attributes.inode, children, &self.deleted_count).await?;
        }
        let expected = existing.attributes.inode;
        // The copy can have deleted other names since it has read `existing`.
        let replaces_all_links =
            name_count > 1 && client.read_live_file(expected).await?.attributes.link_count as usize == name_count;
        let replacement = ReplaceEntry { parent, name: name.clone(), expected, entry, replaces_all_links };
        let inode = match client.get_router().network.get_protocol_gate().is_open() {
            true => client.replace_entry(&replacement).await?,
            false => client.replace_by_rename(replacement, existing).await?,
        };
        self.change_state(|state| state.has_freed_space = true);
        Ok(inode)
    }
}

impl AdminClient {
    async fn create_entry(&self, parent: Inode, name: &Bytes, entry: NewEntry) -> Result<Inode, Error> {
        match entry {
            NewEntry::File(copy) => {
                Ok(self.create_first_files(parent, &[FileCopy { name: name.clone(), ..copy }]).await?[0])
            }
            entry => Ok(expect_reply!(self.send_call(entry.into_call(parent, name.clone())).await?, Attributes)?.inode),
        }
    }

    async fn replace_entry(&self, replacement: &ReplaceEntry) -> Result<Inode, Error> {
        let manifest = match &replacement.entry {
            NewEntry::File(FileCopy { file: NewFile::Regular(content), .. }) => {
                Manifest::decode(content.manifest.clone())?
            }
            _ => Manifest::default(),
        };
        let create_call = |epochs| {
            let mut replacement = replacement.clone();
            if let NewEntry::File(FileCopy { file: NewFile::Regular(content), .. }) = &mut replacement.entry {
                content.epochs = epochs;
            }
            Call::ReplaceEntry(Box::new(replacement))
        };
        let inodes = expect_reply!(self.send_with_contents(slice::from_ref(&manifest), create_call).await?, Inodes)?;
        inodes.first().copied().ok_or(Error::UnexpectedReply)
    }

    /// For a site with nodes of protocol version 4. It needs room for both files, and a crash leaves the temporary name.
    async fn replace_by_rename(&self, replacement: ReplaceEntry, existing: &TreeFile) -> Result<Inode, Error> {
        let ReplaceEntry { parent, name, expected, entry, .. } = replacement;
        let temporary_name = Bytes::from(format!(".restore-{:016x}", self.get_runtime().generate_random()));
        let is_directory = matches!(entry, NewEntry::Directory { .. });
        let inode = self.create_entry(parent, &temporary_name, entry).await?;
        let rename_entry = async {
            let mut rename = Rename::new((parent, &temporary_name), (parent, &name));
            if is_directory || existing.is_directory() {
                self.remove_name(parent, &name, existing).await?;
                rename.no_replace = true;
            } else {
                rename.expected_target = Some(expected);
            }
            self.send_call(Call::Rename(rename)).await
        };
        let Err(error) = rename_entry.await else { return Ok(inode) };
        let removal = match is_directory {
            true => self.remove_directory(parent, &temporary_name).await,
            false => self.remove_file(parent, &temporary_name).await,
        };
        removal.and(Err(error))
    }
}
