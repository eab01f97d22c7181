//! A path argument of the commands that a mount runs on whole trees.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result};
use pandofs_dev::UsageError;
use pandofs_fuse::MountControl;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::mounted_path::MountedPath;

/// A path that need not exist, below the highest directory of its mount that the user can open.
pub struct TreePath {
    top: MountedPath,
    /// Absolute. Only its last component can be a symbolic link.
    pub path: PathBuf,
}

impl TreePath {
    pub fn resolve(argument: &Path) -> Result<Self> {
        let absolute = std::path::absolute(argument)
            .map_err(|error| UsageError(format!("PATH {argument:?} is invalid: {error}")))?;
        let is_directory = absolute.symlink_metadata().is_ok_and(|metadata| metadata.is_dir());
        let existing = absolute
            .ancestors()
            .skip(usize::from(!is_directory))
            .find(|path| path.is_dir())
            .context("no ancestor is accessible")?;
        let (directory, rest) = (existing.canonicalize()?, absolute.strip_prefix(existing)?);
        if rest.components().any(|component| component == Component::ParentDir) {
            return Err(UsageError(format!("PATH {argument:?} has `..` after a directory that does not exist")).into());
        }
        let mount_id = get_mount_id(&directory)?;
        let ancestors = directory.ancestors().take_while(|path| get_mount_id(path).is_ok_and(|id| id == mount_id));
        let top = ancestors.filter(|path| File::open(path).is_ok()).last().unwrap_or(&directory);
        let (mut top, path) = (MountedPath::open(top)?, PathBuf::from_iter(directory.iter().chain(rest)));
        // Errors name the argument.
        top.path.clone_from(&path);
        Ok(Self { top, path })
    }

    /// `label` names the argument in errors.
    pub fn resolve_existing(argument: &Path, label: &str) -> Result<Self> {
        match argument.symlink_metadata() {
            Ok(_) => Self::resolve(argument),
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                Err(UsageError(format!("{label} {argument:?} does not exist")).into())
            }
            Err(error) => Err(error).context(format!("cannot access {argument:?}")),
        }
    }

    /// The directory to which the names in a command are relative.
    pub fn get_top(&self) -> &Path {
        &self.top.directory
    }

    /// The names of `other` below the top of this path.
    pub fn list_names<T: From<Vec<u8>>>(&self, other: &Self) -> Result<Vec<T>> {
        let is_same_mount = get_mount_id(self.get_top())? == get_mount_id(other.get_top())?;
        let relative = other.path.strip_prefix(self.get_top()).ok().filter(|_| is_same_mount);
        let relative = relative
            .ok_or_else(|| UsageError(format!("{:?} is not on the same mount as {:?}", other.path, self.path)))?;
        Ok(relative.iter().map(|name| name.as_bytes().to_vec().into()).collect())
    }

    pub fn query_mount<T>(&self, send: impl FnOnce(&MountControl) -> io::Result<T>) -> Result<T> {
        self.top.query_mount(send)
    }
}

/// It differs for a bind mount of the same file system, unless the kernel is older than 5.8.
fn get_mount_id(path: &Path) -> Result<(u32, u32, u64)> {
    let status = statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::MNT_ID);
    let status = status.with_context(|| format!("cannot access {path:?}"))?;
    Ok((status.stx_dev_major, status.stx_dev_minor, status.stx_mnt_id))
}
