//! Calls that look up, create, rename and remove directory entries.

use bytes::Bytes;
use pandofs_chunks::Manifest;
use pandofs_protocol::{Call, Create, Entry, NewContent, NewFile, OpenFile, RemovedLink};
use pandofs_runtime::probe;

use crate::error::expect_reply;
use crate::{
    AccessMask, Attributes, ChangeToken, Client, Error, FileKind, Inode, NameHash, NamespaceError, Rename, TimeUpdate,
};

/// How often a lookup is repeated if the entry's inode is deleted before its attributes are read.
const MAX_LOOKUP_ATTEMPTS: usize = 64;

/// Where the last lookup has found a directory.
#[derive(Clone, Copy)]
pub(crate) struct KnownDirectory {
    parent: Inode,
    /// The client's move count before the lookup. `parent` may be out of date if that has changed.
    move_count: u64,
}

impl Client {
    /// Like [`Self::lookup`], and remembers the parent of a directory for [`Self::get_parent`]. For a directory whose
    /// attributes would cost another call, it returns those of `find_earlier` if they [have the same
    /// access](Self::has_same_access). Their times can be outdated, and then have no lease.
    pub async fn lookup_component(
        &self,
        parent: Inode,
        name: &[u8],
        find_earlier: impl Fn(Inode) -> Option<Attributes>,
    ) -> Result<Attributes, Error> {
        let move_count = self.shared.move_count.get();
        let attributes = self.find_entry_attributes(parent, name, find_earlier).await?;
        self.locate_buffers(&attributes).await?;
        if attributes.kind == FileKind::Directory {
            let known = KnownDirectory { parent, move_count };
            self.shared.directories.borrow_mut().insert(attributes.inode, known);
        }
        Ok(attributes)
    }

    /// The parent in which [`Self::lookup_component`] last found `directory`, or else its current one.
    pub async fn get_parent(&self, directory: Inode) -> Result<Inode, Error> {
        let known = self.shared.directories.borrow_mut().get(directory);
        match known {
            Some(known) if known.move_count == self.shared.move_count.get() => Ok(known.parent),
            _ if directory == Inode::ROOT => Ok(Inode::ROOT),
            _ => expect_reply!(self.send_call(Call::GetParent { directory }).await?, Parent),
        }
    }

    /// The times of a split directory are incomplete here; [`Self::get_attributes`] combines them.
    pub async fn lookup(&self, parent: Inode, name: &[u8]) -> Result<Attributes, Error> {
        self.find_entry_attributes(parent, name, |_| None).await
    }

    async fn find_entry_attributes(
        &self,
        parent: Inode,
        name: &[u8],
        find_earlier: impl Fn(Inode) -> Option<Attributes>,
    ) -> Result<Attributes, Error> {
        for _ in 0..MAX_LOOKUP_ATTEMPTS {
            let change_count = self.shared.version_changes.get_count();
            let entry = self.lookup_entry(parent, name).await?;
            let current = entry.attributes.and_then(|attributes| self.observe_attributes(attributes, change_count));
            if let Some(attributes) = current {
                return Ok(attributes);
            }
            if entry.kind == FileKind::Directory
                && self.get_cached_attributes(entry.inode).is_none()
                && let Some(earlier) = find_earlier(entry.inode).filter(|earlier| self.has_same_access(earlier))
            {
                return Ok(earlier);
            }
            match self.fetch_attributes(entry.inode, false).await {
                Ok(attributes) if attributes.link_count > 0 => return Ok(attributes),
                Err(error) if !error.is_not_found() => return Err(error),
                // A rename may have replaced the entry, in which case the name has existed throughout.
                _ => {}
            }
        }
        Err(Error::Contended)
    }

    pub async fn lookup_entry(&self, parent: Inode, name: &[u8]) -> Result<Entry, Error> {
        let (connection, name) = (&self.shared.connection, Bytes::copy_from_slice(name));
        self.record_lookup(parent, &name);
        let cache = connection.cache.get().filter(|cache| cache.lacks_name(parent, &name));
        let result = self.send_call(Call::Lookup { parent, name }).await;
        if result.as_ref().is_err_and(|error| error.is_not_found())
            && cache.is_some_and(|cache| cache.record_absent_name(parent))
        {
            probe!("client.listing_fetched_for_absent_names");
            let _ = self.fetch_page(parent, NameHash::START, None, false).await;
        }
        expect_reply!(result?, Entry)
    }

    /// Creates a regular file with its content, atomically. Up to 4 KiB take one round trip. Fails if `name` exists.
    pub async fn create_file(
        &self,
        parent: Inode,
        name: &[u8],
        mode: u16,
        content: &[u8],
    ) -> Result<Attributes, Error> {
        let epochs = self.shared.chunks.get_epochs();
        let manifest = match Manifest::create_inline(content) {
            Some(manifest) => manifest,
            None => self.shared.chunks.write_content(content).await?,
        };
        let file = NewFile::Regular(NewContent { manifest: manifest.to_bytes(), mtime: TimeUpdate::Now, epochs });
        Ok(self.create_entry(parent, name, mode, file, None).await?.attributes)
    }

    pub async fn create_symlink(&self, parent: Inode, name: &[u8], target: &[u8]) -> Result<Attributes, Error> {
        let file = NewFile::Symlink { target: Bytes::copy_from_slice(target) };
        Ok(self.create_entry(parent, name, 0o777, file, None).await?.attributes)
    }

    /// Creates a FIFO, a socket or a device.
    pub async fn create_special_file(
        &self,
        parent: Inode,
        name: &[u8],
        mode: u16,
        kind: FileKind,
        device: u64,
    ) -> Result<Attributes, Error> {
        Ok(self.create_entry(parent, name, mode, NewFile::Special { kind, device }, None).await?.attributes)
    }

    /// With `open_existing`, an existing file that grants that access is returned instead of an error.
    pub async fn create_entry(
        &self,
        parent: Inode,
        name: &[u8],
        mode: u16,
        file: NewFile,
        open_existing: Option<AccessMask>,
    ) -> Result<OpenFile, Error> {
        let mut create =
            Create { parent, name: Bytes::copy_from_slice(name), mode, file, open_existing, delegation: None };
        loop {
            match (self.send_call(Call::Create(create.clone())).await, &mut create.file) {
                (Err(Error::Namespace(NamespaceError::OutdatedChunks { required })), NewFile::Regular(content)) => {
                    self.shared.chunks.raise_epochs(required);
                    content.epochs = self.shared.chunks.get_epochs();
                    self.shared.chunks.retain_content(&Manifest::decode(content.manifest.clone())?).await?;
                }
                (result, _) => return expect_reply!(result?, File),
            }
        }
    }

    pub async fn create_directory(&self, parent: Inode, name: &[u8], mode: u16) -> Result<Attributes, Error> {
        let name = Bytes::copy_from_slice(name);
        expect_reply!(self.send_call(Call::MakeDirectory { parent, name, mode }).await?, Attributes)
    }

    pub async fn read_symlink(&self, inode: Inode) -> Result<Bytes, Error> {
        let file = self.fetch_permitted_file(inode, AccessMask::NONE).await?;
        match file.attributes.kind {
            FileKind::Symlink => Ok(file.content.manifest),
            _ => Err(NamespaceError::InvalidArgument.into()),
        }
    }

    pub async fn create_link(&self, inode: Inode, parent: Inode, name: &[u8]) -> Result<Attributes, Error> {
        let name = Bytes::copy_from_slice(name);
        let change_count = self.shared.version_changes.get_count();
        let attributes = expect_reply!(
            self.send_inode_call(inode, |inode| Call::Link { inode, parent, name: name.clone() }).await?,
            Attributes
        )?;
        Ok(self.complete_attributes(attributes, change_count).await)
    }

    pub async fn remove_file(&self, parent: Inode, name: &[u8]) -> Result<(), Error> {
        self.remove_link(Call::Unlink { parent, name: Bytes::copy_from_slice(name) }).await
    }

    /// Fails with [`NamespaceError::FileChanged`] unless `name` is still as it was in the attributes behind `expected`.
    pub async fn remove_unchanged_file(&self, parent: Inode, name: &[u8], expected: ChangeToken) -> Result<(), Error> {
        if self.shared.open_files.has_writers(expected.inode) {
            return Err(NamespaceError::FileChanged.into());
        }
        self.remove_link(Call::UnlinkUnchanged { parent, name: Bytes::copy_from_slice(name), expected }).await
    }

    pub async fn remove_directory(&self, parent: Inode, name: &[u8]) -> Result<(), Error> {
        self.remove_expected_directory(parent, name, None).await
    }

    /// Fails with [`NamespaceError::StaleInode`] if `expected` is set, and is not the inode of `name`.
    pub async fn remove_expected_directory(
        &self,
        parent: Inode,
        name: &[u8],
        expected: Option<Inode>,
    ) -> Result<(), Error> {
        self.remove_link(Call::RemoveDirectory { parent, name: Bytes::copy_from_slice(name), expected }).await
    }

    pub async fn rename_entry(&self, rename: Rename) -> Result<(), Error> {
        let is_move = rename.source_parent != rename.target_parent;
        let result = self.remove_link(Call::Rename(rename)).await;
        self.shared.move_count.set(self.shared.move_count.get() + u64::from(is_move));
        result
    }

    async fn remove_link(&self, call: Call) -> Result<(), Error> {
        let is_rename = matches!(call, Call::Rename(_));
        let removed = expect_reply!(self.send_call(call).await?, Removed)?;
        if let Some(RemovedLink { inode, remaining_link_count: 0 }) = removed {
            if !is_rename {
                self.shared.open_files.cancel_failed_copies(inode);
            }
            Box::pin(self.shared.open_files.record_unlink(inode)).await;
        }
        Ok(())
    }
}
