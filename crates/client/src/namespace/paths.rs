//! Conveniences that take a path. Paths are relative to the root, and symlinks, `.` and `..` are not resolved.

use bytes::Bytes;
use pandofs_protocol::Call;
use pandofs_protocol::limits::MAX_PAGE_ENTRIES;

use crate::error::expect_reply;
use crate::{Client, Error, FileKind, Inode, NamespaceError, OpenOptions, PathComponent};

fn split_components(path: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> + Clone {
    path.split(|&byte| byte == b'/').filter(|name| !name.is_empty())
}

impl Client {
    pub async fn resolve_path(&self, path: &[u8]) -> Result<Inode, Error> {
        self.resolve_components(split_components(path)).await
    }

    /// The directory that holds the last component of `path`, and that component.
    pub async fn resolve_parent<'a>(&self, path: &'a [u8]) -> Result<(Inode, &'a [u8]), Error> {
        let mut names = split_components(path);
        let name = names.next_back().ok_or(NamespaceError::InvalidName)?;
        Ok((self.resolve_components(names).await?, name))
    }

    /// Another site can rename the member of a union that the walk is in, while the rest of the path is in another member. So a
    /// name is absent only if two consecutive walks miss it in the same directory.
    async fn resolve_components(&self, names: impl Iterator<Item = &[u8]> + Clone) -> Result<Inode, Error> {
        let mut last_searched = Inode::ROOT;
        'walk: loop {
            let mut inode = Inode::ROOT;
            for name in names.clone() {
                match self.lookup_entry(inode, name).await {
                    Err(error) if error.is_not_found() && inode != last_searched => {
                        last_searched = inode;
                        continue 'walk;
                    }
                    result => inode = result?.inode,
                }
            }
            return Ok(inode);
        }
    }

    /// From a child of the root down to `directory`. For a deleted directory, its last path. A name is empty
    /// unless the user may search every directory above it. The node reads every shard.
    pub async fn get_path(&self, directory: Inode) -> Result<Vec<PathComponent>, Error> {
        expect_reply!(self.send_call(Call::GetPath { directory }).await?, Path)
    }

    /// Like [`Self::get_path`], at the cost of a lookup. The result has no conflict names, and can lack the latest moves.
    /// Only root may call it.
    pub async fn guess_path(&self, directory: Inode) -> Result<Vec<PathComponent>, Error> {
        expect_reply!(self.send_call(Call::GuessPath { directory }).await?, Path)
    }

    /// For each of `directories`, a number that changes when it gets another name or parent.
    pub async fn get_placement_stamps(&self, directories: &[Inode]) -> Result<Vec<u32>, Error> {
        let mut stamps = Vec::new();
        for directories in directories.chunks(MAX_PAGE_ENTRIES as usize).map(<[_]>::to_vec) {
            stamps.extend(expect_reply!(
                self.send_call(Call::GetPlacementStamps { directories }).await?,
                PlacementStamps
            )?);
        }
        Ok(stamps)
    }

    /// Like `mkdir -p`. Returns the last directory.
    pub async fn create_directories(&self, path: &[u8], mode: u16) -> Result<Inode, Error> {
        let mut directory = Inode::ROOT;
        for name in split_components(path) {
            directory = match self.create_directory(directory, name, mode).await {
                Ok(attributes) => attributes.inode,
                Err(error @ Error::Namespace(NamespaceError::AlreadyExists)) => {
                    let entry = self.lookup_entry(directory, name).await?;
                    if entry.kind == FileKind::Directory { entry.inode } else { return Err(error) }
                }
                Err(error) => return Err(error),
            };
        }
        Ok(directory)
    }

    pub async fn read_file(&self, path: &[u8]) -> Result<Bytes, Error> {
        let file = self.open_file(self.resolve_path(path).await?, OpenOptions::READ).await?;
        file.read_at(0, usize::MAX).await
    }

    /// Replaces the content of the file at `path`, or creates it with mode 0644. No reader sees a part of the change, even if
    /// the future is dropped.
    pub async fn write_file(&self, path: &[u8], content: &[u8]) -> Result<(), Error> {
        let (parent, name) = self.resolve_parent(path).await?;
        let mut stale_inode = None;
        let file = loop {
            match self.lookup_entry(parent, name).await {
                Ok(entry) => match self.open_file(entry.inode, OpenOptions::WRITE).await {
                    Err(error) if error.is_not_found() && stale_inode.replace(entry.inode) != Some(entry.inode) => {}
                    result => break result?,
                },
                Err(error) if error.is_not_found() => match self.create_file(parent, name, 0o644, content).await {
                    Err(Error::Namespace(NamespaceError::AlreadyExists)) => {}
                    result => return result.map(drop),
                },
                Err(error) => return Err(error),
            }
        };
        file.replace_content(content).await?;
        file.close().await
    }
}
