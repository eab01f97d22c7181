//! System calls on a mount, made on the runtime's blocking threads.
//!
//! Other sites keep moving directories, so no path stays valid. Calls are relative to a descriptor of their directory,
//! which a bounded cache holds. After a miss, the library tells the current path, and the call includes that walk.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use nix::errno::Errno;
use nix::fcntl::{AtFlags, OFlag, open, openat, renameat};
use nix::sys::resource::{Resource, getrlimit};
use nix::sys::stat::{FchmodatFlags, FileStat, Mode, SFlag, fchmodat, fstat, fstatat, mkdirat, umask};
use nix::unistd::{AccessFlags, UnlinkatFlags, close, faccessat, linkat, setfsgid, setfsuid, unlinkat};
use pandofs_client::{
    AccessMask, Attributes, Client, Credentials, Error, FileKind, FileTime, Inode, NamespaceError, OpenOptions,
};
use pandofs_runtime::HashMap;
use pandofs_transport::ShardId;

use super::Location;
use crate::outcome::{DIRECTORY_MODE, FILE_MODE, USER};

/// How often a walk is repeated because a directory on the path has moved.
const MAX_WALK_COUNT: usize = 16;
/// A real program knows its paths. The exact one costs the nodes about 35 requests, so the first walks use a guess.
const MAX_GUESS_COUNT: usize = 4;
const DIRECTORY_FLAGS: OFlag = OFlag::O_PATH.union(OFlag::O_DIRECTORY).union(OFlag::O_CLOEXEC);

type Descriptor = Arc<OwnedFd>;

pub struct Mount {
    client: Client,
    root: Descriptor,
    /// Two generations, from the newest. A directory that is not used for a whole one is closed.
    directories: RefCell<[HashMap<Inode, Descriptor>; 2]>,
    generation_size: usize,
}

impl Mount {
    /// `client` is at the mount's site. The caches of `worker_count` workers share half of the descriptor limit.
    pub fn open(mount_point: &Path, client: Client, worker_count: usize) -> anyhow::Result<Rc<Self>> {
        let root = open(mount_point, DIRECTORY_FLAGS, Mode::empty())
            .with_context(|| format!("cannot open {mount_point:?}"))?;
        anyhow::ensure!(fstat(&root)?.st_ino == Inode::ROOT.0, "{mount_point:?} is not mounted");
        umask(Mode::empty());
        let generation_size = getrlimit(Resource::RLIMIT_NOFILE)?.0 as usize / 4 / worker_count;
        Ok(Rc::new(Self {
            client: client.with_credentials(Credentials::ROOT),
            root: root.into(),
            directories: RefCell::default(),
            generation_size,
        }))
    }

    pub async fn lookup(&self, location: Location) -> Result<Attributes, Error> {
        self.run_in_directory(location, stat_entry).await
    }

    pub async fn check_read_access(&self, location: Location) -> Result<(), Error> {
        let check = |parent: &OwnedFd, name: &str| Ok(faccessat(parent, name, AccessFlags::R_OK, AtFlags::AT_EACCESS)?);
        self.run_in_directory(location, check).await
    }

    pub async fn create_file(&self, location: Location, content: Vec<u8>) -> Result<Attributes, Error> {
        let create = move |parent: &OwnedFd, name: &str| {
            let flags = OFlag::O_WRONLY | OFlag::O_CREAT | OFlag::O_EXCL | OFlag::O_CLOEXEC;
            let mut file = File::from(openat(parent, name, flags, convert_mode(FILE_MODE))?);
            file.write_all(&content)?;
            let attributes = convert_stat(fstat(&file)?);
            close(file)?;
            Ok(attributes)
        };
        self.run_in_directory(location, create).await
    }

    pub async fn create_directory(&self, location: Location) -> Result<Attributes, Error> {
        let create = |parent: &OwnedFd, name: &str| {
            mkdirat(parent, name, convert_mode(DIRECTORY_MODE))?;
            stat_entry(parent, name)
        };
        self.run_in_directory(location, create).await
    }

    pub async fn create_link(&self, source: Location, target: Location) -> Result<Attributes, Error> {
        let source_parent = self.open_directory(source.directory).await?;
        let link = move |parent: &OwnedFd, name: &str| {
            linkat(&source_parent, source.name.as_str(), parent, name, AtFlags::empty())?;
            stat_entry(parent, name)
        };
        self.run_in_directory(target, link).await
    }

    pub async fn remove_entry(&self, location: Location, is_directory: bool) -> Result<(), Error> {
        let flags = if is_directory { UnlinkatFlags::RemoveDir } else { UnlinkatFlags::NoRemoveDir };
        self.run_in_directory(location, move |parent, name| Ok(unlinkat(parent, name, flags)?)).await
    }

    /// A directory move walks to its destination again. The kernel checks for cycles against the ancestors that a
    /// descriptor had when its path was last looked up, and another site may have changed them.
    pub async fn rename_entry(&self, source: Location, target: Location, is_directory: bool) -> Result<(), Error> {
        if is_directory {
            self.walk_to_directory(target.directory).await?;
        }
        let source_parent = self.open_directory(source.directory).await?;
        let rename =
            move |parent: &OwnedFd, name: &str| Ok(renameat(&source_parent, source.name.as_str(), parent, name)?);
        self.run_in_directory(target, rename).await
    }

    pub async fn set_mode(&self, location: Location, mode: u16) -> Result<Attributes, Error> {
        let change = move |parent: &OwnedFd, name: &str| {
            fchmodat(parent, name, convert_mode(mode), FchmodatFlags::FollowSymlink)?;
            stat_entry(parent, name)
        };
        self.run_in_directory(location, change).await
    }

    pub async fn open_file(&self, location: Location, options: OpenOptions) -> Result<File, Error> {
        self.run_in_directory(location, move |parent, name| open_entry(parent, name, options)).await
    }

    pub async fn read_file(&self, location: Location, offset: u64, length: usize) -> Result<Bytes, Error> {
        let read = move |parent: &OwnedFd, name: &str| {
            read_once(&open_entry(parent, name, OpenOptions::READ)?, offset, length)
        };
        self.run_in_directory(location, read).await
    }

    /// One thread makes all calls, because a mount orders the writes of each thread.
    pub async fn write_file(
        &self,
        location: Location,
        options: OpenOptions,
        offset: u64,
        data: Vec<u8>,
    ) -> Result<(), Error> {
        let write = move |parent: &OwnedFd, name: &str| {
            let file = open_entry(parent, name, options)?;
            file.write_all_at(&data, offset)?;
            Ok(close(file)?)
        };
        self.run_in_directory(location, write).await
    }

    pub async fn read_at(&self, file: Arc<File>, offset: u64, length: usize) -> Result<Bytes, Error> {
        self.run_as_user(move || read_once(&file, offset, length)).await.map_err(convert_error)
    }

    pub async fn write_at(&self, file: Arc<File>, offset: u64, data: Vec<u8>) -> Result<(), Error> {
        self.run_as_user(move || file.write_all_at(&data, offset)).await.map_err(convert_error)
    }

    pub async fn close_file(&self, file: File) -> Result<(), Error> {
        self.run_as_user(move || Ok(close(file)?)).await.map_err(convert_error)
    }

    async fn run_in_directory<T: Send + 'static>(
        &self,
        location: Location,
        call: impl FnOnce(&OwnedFd, &str) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let parent = self.open_directory(location.directory).await?;
        self.run_as_user(move || call(&parent, &location.name)).await.map_err(convert_error)
    }

    async fn run_as_user<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let run = move || {
            setfsgid(USER.gid.into());
            setfsuid(USER.uid.into());
            call()
        };
        self.client.get_runtime().run_blocking(run).await
    }

    async fn open_directory(&self, directory: Inode) -> Result<Descriptor, Error> {
        let cached = self.directories.borrow().iter().find_map(|generation| generation.get(&directory)).cloned();
        match cached {
            Some(descriptor) => Ok(self.keep_descriptor(directory, descriptor)),
            None => self.walk_to_directory(directory).await,
        }
    }

    fn keep_descriptor(&self, directory: Inode, descriptor: Descriptor) -> Descriptor {
        let [current, previous] = &mut *self.directories.borrow_mut();
        if current.len() >= self.generation_size {
            *previous = std::mem::take(current);
        }
        current.insert(directory, descriptor.clone());
        descriptor
    }

    async fn walk_to_directory(&self, directory: Inode) -> Result<Descriptor, Error> {
        for walk_index in 0..MAX_WALK_COUNT {
            let guess = if walk_index < MAX_GUESS_COUNT { Some(self.client.guess_path(directory).await) } else { None };
            let components = match guess {
                Some(Err(error)) if !error.is_not_found() => return Err(error),
                Some(Ok(components)) => components,
                _ => self.client.get_path(directory).await?,
            };
            let names = Vec::from_iter(components.into_iter().map(|component| component.name));
            let (root, path) = (self.root.clone(), names.join(&b'/'));
            // Names are unique in a run, so a walk that succeeds ends at `directory`.
            match self.run_as_user(move || Ok(openat(&root, &path[..], DIRECTORY_FLAGS, Mode::empty())?)).await {
                Ok(descriptor) => return Ok(self.keep_descriptor(directory, descriptor.into())),
                Err(error) if get_errno(&error) == Errno::ENOENT => {}
                Err(error) => return Err(convert_error(error)),
            }
        }
        Err(Error::Unavailable { shard: ShardId::TOPOLOGY })
    }
}

fn convert_mode(mode: u16) -> Mode {
    Mode::from_bits_truncate(mode.into())
}

fn open_entry(parent: &OwnedFd, name: &str, options: OpenOptions) -> io::Result<File> {
    let mut flags = OFlag::O_CLOEXEC;
    flags.set(OFlag::O_WRONLY, options.access == AccessMask::WRITE);
    flags.set(OFlag::O_TRUNC, options.truncate);
    Ok(openat(parent, name, flags, Mode::empty())?.into())
}

fn read_once(file: &File, offset: u64, length: usize) -> io::Result<Bytes> {
    let mut content = vec![0; length];
    let read_length = file.read_at(&mut content, offset)?;
    content.truncate(read_length);
    Ok(content.into())
}

fn stat_entry(parent: &OwnedFd, name: &str) -> io::Result<Attributes> {
    Ok(convert_stat(fstatat(parent, name, AtFlags::empty())?))
}

/// Only the fields that workloads check are set.
fn convert_stat(stat: FileStat) -> Attributes {
    let is_directory = stat.st_mode & SFlag::S_IFMT.bits() == SFlag::S_IFDIR.bits();
    Attributes {
        inode: Inode(stat.st_ino),
        kind: if is_directory { FileKind::Directory } else { FileKind::Regular },
        mode: (stat.st_mode & 0o7777) as u16,
        uid: stat.st_uid,
        gid: stat.st_gid,
        link_count: u32::try_from(stat.st_nlink).unwrap_or(u32::MAX),
        size: stat.st_size as u64,
        allocated_bytes: 0,
        representative: None,
        device: 0,
        atime: FileTime::default(),
        mtime: FileTime::default(),
        ctime: FileTime::default(),
        version: None,
        copied_at: None,
        is_split: false,
    }
}

fn get_errno(error: &io::Error) -> Errno {
    Errno::from_raw(error.raw_os_error().unwrap_or(0))
}

/// An error number names no shard. One call can be several system calls, so an I/O error leaves its outcome unknown.
fn convert_error(error: io::Error) -> Error {
    use NamespaceError::*;
    let known =
        [NotFound, StaleInode, AlreadyExists, NotDirectory, IsDirectory, NotEmpty, AccessDenied, MoveIntoDescendant];
    match get_errno(&error) {
        Errno::EIO | Errno::ETIMEDOUT => Error::OutcomeUnknown { shard: ShardId::TOPOLOGY },
        errno => {
            known.into_iter().find(|each| each.to_errno() == errno as i32).map_or(Error::UnexpectedReply, Error::from)
        }
    }
}
