//! The calls of the measured phases, through the client library or through a mount.

mod mount;

use std::fs::File as SystemFile;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
pub use mount::Mount;
use pandofs_client::{
    AccessMask, AttributeChanges, Attributes, Client, Error, File, Inode, OpenOptions, Rename, ThreadId,
};
use pandofs_transport::ShardId;

use crate::outcome::{DIRECTORY_MODE, FILE_MODE, Failure};

/// One name in one directory.
#[derive(Clone, Debug)]
pub struct Location {
    pub directory: Inode,
    pub name: String,
}

/// The library addresses an existing file by its inode, and a mount by its location.
#[derive(Clone, Copy)]
pub enum Access<'a> {
    Library(&'a Client),
    Mount(&'a Rc<Mount>),
}

pub enum Handle {
    Library(File),
    Mount(Rc<Mount>, Arc<SystemFile>),
}

impl Access<'_> {
    pub async fn lookup(self, location: Location) -> Result<Attributes, Error> {
        match self {
            Self::Library(client) => client.lookup(location.directory, location.name.as_bytes()).await,
            Self::Mount(mount) => mount.lookup(location).await,
        }
    }

    pub async fn check_read_access(self, inode: Inode, location: Location) -> Result<(), Error> {
        match self {
            Self::Library(client) => client.check_access(inode, AccessMask::READ).await,
            Self::Mount(mount) => mount.check_read_access(location).await,
        }
    }

    pub async fn create_file(self, location: Location, content: Vec<u8>) -> Result<Attributes, Error> {
        match self {
            Self::Library(client) => {
                client.create_file(location.directory, location.name.as_bytes(), FILE_MODE, &content).await
            }
            Self::Mount(mount) => mount.create_file(location, content).await,
        }
    }

    pub async fn create_directory(self, location: Location) -> Result<Attributes, Error> {
        match self {
            Self::Library(client) => {
                client.create_directory(location.directory, location.name.as_bytes(), DIRECTORY_MODE).await
            }
            Self::Mount(mount) => mount.create_directory(location).await,
        }
    }

    pub async fn create_link(self, inode: Inode, source: Location, target: Location) -> Result<Attributes, Error> {
        match self {
            Self::Library(client) => client.create_link(inode, target.directory, target.name.as_bytes()).await,
            Self::Mount(mount) => mount.create_link(source, target).await,
        }
    }

    pub async fn remove_file(self, location: Location) -> Result<(), Error> {
        match self {
            Self::Library(client) => client.remove_file(location.directory, location.name.as_bytes()).await,
            Self::Mount(mount) => mount.remove_entry(location, false).await,
        }
    }

    pub async fn remove_directory(self, location: Location) -> Result<(), Error> {
        match self {
            Self::Library(client) => client.remove_directory(location.directory, location.name.as_bytes()).await,
            Self::Mount(mount) => mount.remove_entry(location, true).await,
        }
    }

    pub async fn rename_entry(self, source: Location, target: Location, is_directory: bool) -> Result<(), Error> {
        match self {
            Self::Library(client) => {
                let rename =
                    Rename::new((source.directory, source.name.as_bytes()), (target.directory, target.name.as_bytes()));
                client.rename_entry(rename).await
            }
            Self::Mount(mount) => mount.rename_entry(source, target, is_directory).await,
        }
    }

    pub async fn set_mode(self, inode: Inode, location: Location, mode: u16) -> Result<Attributes, Error> {
        match self {
            Self::Library(client) => {
                client.set_attributes(inode, AttributeChanges { mode: Some(mode), ..AttributeChanges::default() }).await
            }
            Self::Mount(mount) => mount.set_mode(location, mode).await,
        }
    }

    /// Opens the file for reading or for writing, not both.
    pub async fn open_file(self, inode: Inode, location: Location, options: OpenOptions) -> Result<Handle, Error> {
        match self {
            Self::Library(client) => {
                // Each handle stands for another process.
                let thread = ThreadId(client.get_runtime().generate_random() as u32);
                client.with_thread(thread).open_file(inode, options).await.map(Handle::Library)
            }
            Self::Mount(mount) => Ok(Handle::Mount(mount.clone(), mount.open_file(location, options).await?.into())),
        }
    }

    /// Opens the file, reads `length` bytes or fewer at its end, and closes it.
    pub async fn read_file(self, inode: Inode, location: Location, offset: u64, length: usize) -> Result<Bytes, Error> {
        if let Self::Mount(mount) = self {
            return mount.read_file(location, offset, length).await;
        }
        let handle = self.open_file(inode, location, OpenOptions::READ).await?;
        let content = handle.read_at(offset, length).await;
        handle.close().await.and(content)
    }

    /// Opens the file, writes `data` and closes it. After a failed write the handle may still commit its edits.
    pub async fn write_file(
        self,
        inode: Inode,
        location: Location,
        options: OpenOptions,
        offset: u64,
        data: Vec<u8>,
    ) -> Result<(), Error> {
        if let Self::Mount(mount) = self {
            return mount.write_file(location, options, offset, data).await;
        }
        let handle = self.open_file(inode, location, options).await?;
        let write = async {
            handle.write_at(offset, data).await?;
            handle.close().await
        };
        write.await.map_err(|error| match Failure::from(error) {
            Failure::Refused => Error::OutcomeUnknown { shard: ShardId::TOPOLOGY },
            _ => error,
        })
    }
}

impl Handle {
    pub async fn read_at(&self, offset: u64, length: usize) -> Result<Bytes, Error> {
        match self {
            Self::Library(file) => file.read_at(offset, length).await,
            Self::Mount(mount, file) => mount.read_at(file.clone(), offset, length).await,
        }
    }

    pub async fn write_at(&self, offset: u64, data: Vec<u8>) -> Result<(), Error> {
        match self {
            Self::Library(file) => file.write_at(offset, &data).await,
            Self::Mount(mount, file) => mount.write_at(file.clone(), offset, data).await,
        }
    }

    pub async fn close(self) -> Result<(), Error> {
        match self {
            Self::Library(file) => file.close().await,
            Self::Mount(mount, file) => mount.close_file(Arc::into_inner(file).expect("no call is in flight")).await,
        }
    }
}
