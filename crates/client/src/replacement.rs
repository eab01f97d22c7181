//! Gives the names of a lost file to a new inode, whose content the open handles of the lost one must not read.
//!
//! As in a log rotation, the lost inode keeps a name meanwhile, so whatever a user saves to it stays reachable.

use std::time::Duration;

use pandofs_protocol::{Call, CommitOutcome, DisplacedVersion, Location, NewContent, Rename, XattrMode};

use crate::displacements::ignore_inaccessible;
use crate::error::expect_reply;
use crate::incomplete_files::IncompleteFile;
use crate::lost_files::append_suffix;
use crate::{AttributeChanges, Client, Error, FileKind, Inode, NamespaceError};

const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(500);

impl IncompleteFile {
    /// The name in `parent` that this inode has after [`Client::transfer_links`].
    pub(crate) fn get_lost_name(&self) -> Vec<u8> {
        self.derive_name("lost")
    }

    /// The temporary names in `parent` for replacements.
    fn list_replacement_names(&self) -> impl Iterator<Item = Vec<u8>> {
        (1u32..).map(|serial| self.derive_name(&format!("restored-{serial}")))
    }

    /// It is the same after an interrupted transfer.
    fn derive_name(&self, label: &str) -> Vec<u8> {
        let name = self.name.strip_suffix(format!(".lost-{}", self.inode).as_bytes()).unwrap_or(&self.name);
        append_suffix(name, &format!(".{label}-{}", self.inode))
    }
}

impl Client {
    /// Whether a client of this site has `inode` open.
    pub(crate) async fn has_open_handles(&self, inode: Inode) -> Result<bool, Error> {
        loop {
            match expect_reply!(self.send_call(Call::CheckHandles { inode }).await?, Handles)? {
                Some(is_open) => return Ok(is_open),
                None => self.get_runtime().sleep(LEASE_POLL_INTERVAL).await,
            }
        }
    }

    /// Reuses that of an interrupted run, unless a user has changed it.
    pub(crate) async fn create_replacement(
        &self,
        file: &IncompleteFile,
        version: &DisplacedVersion,
        ownership: AttributeChanges,
    ) -> Result<Inode, Error> {
        Ok(self.save_copy(file.parent, file.list_replacement_names(), version, ownership).await?.0)
    }

    /// Gives `replacement` the extended attributes and the names of `file`. After a failure, the next call continues.
    pub(crate) async fn transfer_links(&self, file: &IncompleteFile, replacement: Inode) -> Result<(), Error> {
        let IncompleteFile { inode, parent, .. } = *file;
        for name in self.list_xattrs(inode).await? {
            let value = self.get_xattr(inode, &name).await?;
            self.set_xattr(replacement, &name, value, XattrMode::CreateOrReplace).await?;
        }
        let (lost, temporary_name) =
            (Location::new(parent, file.get_lost_name()), file.derive_name(&format!("link-{replacement}")));
        self.ensure_link(inode, parent, &lost.name).await?;
        let first_link = Location::new(parent, file.name.clone());
        for link in [&first_link].into_iter().chain(&file.other_links).filter(|&link| *link != lost) {
            let name = self.find_visible_name(inode, link, &[]).await?;
            self.ensure_link(replacement, parent, &temporary_name).await?;
            let rename = Rename::new((parent, &temporary_name), (link.parent, &name));
            if let Err(error) = self.rename_entry(Rename { expected_target: Some(inode), ..rename }).await {
                self.remove_file(parent, &temporary_name).await?;
                return Err(error);
            }
        }
        if self.get_attributes(inode).await?.link_count > 1 {
            return Err(NamespaceError::FileChanged.into());
        }
        Ok(())
    }

    /// Whether an interrupted run has replaced `file`, which has one link.
    pub(crate) async fn has_transferred_links(&self, file: &IncompleteFile) -> Result<bool, Error> {
        Ok(file.name == file.get_lost_name() && !self.list_linked_replacements(file).await?.is_empty())
    }

    /// Empties `file`, and removes the names that are no longer needed. `was_open` has been reported.
    pub(crate) async fn finish_replacement(&self, file: &IncompleteFile, was_open: bool) -> Result<(), Error> {
        for name in self.list_linked_replacements(file).await?.iter().rev() {
            self.remove_file(file.parent, name).await?;
        }
        match self.overwrite_version(file.inode, file.version, NewContent::EMPTY).await? {
            CommitOutcome::Committed(emptied) if !was_open && !self.has_open_handles(file.inode).await? => {
                self.remove_unchanged_file(file.parent, &file.get_lost_name(), emptied.into()).await
            }
            _ => Ok(()),
        }
    }

    /// The temporary names of the replacements of `file` that have another name.
    async fn list_linked_replacements(&self, file: &IncompleteFile) -> Result<Vec<Vec<u8>>, Error> {
        let mut names = Vec::new();
        for name in file.list_replacement_names() {
            let Some(attributes) = ignore_inaccessible(self.lookup(file.parent, &name).await)? else { break };
            names.extend((attributes.kind == FileKind::Regular && attributes.link_count > 1).then_some(name));
        }
        Ok(names)
    }

    async fn ensure_link(&self, inode: Inode, parent: Inode, name: &[u8]) -> Result<(), Error> {
        if ignore_inaccessible(self.lookup_entry(parent, name).await)?.is_none_or(|entry| entry.inode != inode) {
            self.create_link(inode, parent, name).await?;
        }
        Ok(())
    }
}
