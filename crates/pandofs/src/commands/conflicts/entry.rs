//! A name in an open directory. No rename or symbolic link above it changes what it refers to.

use std::ffi::{OsStr, OsString};
use std::fs::{File, Metadata};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use rustix::fs::{OFlags, RenameFlags, renameat_with};

use crate::resolved_path::{format_descriptor_path, open_entry};

#[derive(Clone)]
pub struct Directory {
    descriptor: Rc<OwnedFd>,
    /// Only for messages.
    pub path: PathBuf,
}

#[derive(Clone)]
pub struct Entry {
    pub parent: Directory,
    pub name: OsString,
}

impl Directory {
    pub fn new(descriptor: OwnedFd, path: PathBuf) -> Self {
        Self { descriptor: Rc::new(descriptor), path }
    }

    pub fn get_entry(&self, name: impl AsRef<OsStr>) -> Entry {
        Entry { parent: self.clone(), name: name.as_ref().into() }
    }

    /// The entry with the absolute `path`, which is that of this directory or below it. It follows no symbolic link.
    pub fn find_entry(&self, path: &Path) -> io::Result<Entry> {
        let mut names = path.strip_prefix(&self.path).map_err(io::Error::other)?.iter();
        let Some(name) = names.next_back() else {
            return Ok(self.open_parent()?.get_entry(path.file_name().ok_or(nix::Error::EINVAL)?));
        };
        Ok(names.try_fold(self.clone(), |directory, name| directory.get_entry(name).open_directory())?.get_entry(name))
    }

    /// The present parent. It needs the permission to search this directory.
    pub fn open_parent(&self) -> io::Result<Self> {
        Ok(Self::new(open_entry(&self.descriptor, "..")?, self.path.parent().ok_or(nix::Error::EINVAL)?.into()))
    }

    /// It is valid while this value exists.
    pub fn get_stable_path(&self) -> PathBuf {
        format_descriptor_path(&*self.descriptor).join("")
    }

    pub fn read_metadata(&self) -> io::Result<Metadata> {
        self.get_stable_path().metadata()
    }
}

impl Entry {
    /// Only for messages.
    pub fn get_path(&self) -> PathBuf {
        self.parent.path.join(&self.name)
    }

    /// For the calls that do not follow a symbolic link in the last component. It is valid while this value exists.
    pub fn get_stable_path(&self) -> PathBuf {
        format_descriptor_path(&*self.parent.descriptor).join(&self.name)
    }

    pub fn read_metadata(&self) -> io::Result<Metadata> {
        self.get_stable_path().symlink_metadata()
    }

    /// Fails for a symbolic link, and does not wait for the writer of a FIFO.
    pub fn open_file(&self) -> io::Result<File> {
        self.open_with_flags(OFlags::NONBLOCK)
    }

    /// Needs no permission on the file, and also opens a symbolic link.
    pub fn open_inode(&self) -> io::Result<File> {
        self.open_with_flags(OFlags::PATH)
    }

    pub fn open_directory(&self) -> io::Result<Directory> {
        Ok(Directory::new(self.open_with_flags(OFlags::PATH | OFlags::DIRECTORY)?.into(), self.get_path()))
    }

    pub fn rename_exclusively(&self, target: &Self) -> io::Result<()> {
        let (source_parent, target_parent) = (&self.parent.descriptor, &target.parent.descriptor);
        Ok(renameat_with(source_parent, &self.name, target_parent, &target.name, RenameFlags::NOREPLACE)?)
    }

    fn open_with_flags(&self, flags: OFlags) -> io::Result<File> {
        File::options().read(true).custom_flags((flags | OFlags::NOFOLLOW).bits() as i32).open(self.get_stable_path())
    }
}
