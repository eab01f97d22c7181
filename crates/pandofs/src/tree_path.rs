//! A path argument of the commands that a mount runs on whole trees.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use pandofs_dev::UsageError;
use pandofs_fuse::MountControl;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::mounted_path::MountedPath;
use crate::resolved_path::{FollowedLink, ResolvedPath};

/// A path that need not exist, below the highest directory of its mount that the user can open.
pub struct TreePath {
    top: MountedPath,
    /// Absolute. Only its last component can be a symbolic link.
    pub path: PathBuf,
    links: Vec<FollowedLink>,
}

impl TreePath {
    pub fn resolve(argument: &Path) -> Result<Self> {
        Self::new(ResolvedPath::resolve(argument, false)?)
    }

    /// See [`ResolvedPath::resolve_for_change`].
    pub fn resolve_for_change(argument: &Path, follows_last_link: bool) -> Result<Self> {
        Self::new(ResolvedPath::resolve_for_change(argument, follows_last_link)?)
    }

    fn new(resolved: ResolvedPath) -> Result<Self> {
        let (path, ResolvedPath { directory_path: directory, links, .. }) = (resolved.get_path(), resolved);
        let mount_id = get_mount_id(&directory)?;
        let ancestors = directory.ancestors().take_while(|path| get_mount_id(path).is_ok_and(|id| id == mount_id));
        let top = ancestors.filter(|path| File::open(path).is_ok()).last().unwrap_or(&directory);
        let mut top = MountedPath::open(top)?;
        // Errors name the argument.
        top.path.clone_from(&path);
        Ok(Self { top, path, links })
    }

    /// `label` names the argument in errors.
    pub fn check_existence(argument: &Path, label: &str) -> Result<()> {
        match argument.symlink_metadata() {
            Ok(_) => Ok(()),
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
        Ok(split_names(relative))
    }

    /// The names below the top, and the content, of each symbolic link on the mount that the argument leads through.
    pub fn list_followed_links<T: From<Vec<u8>>>(&self) -> Vec<(Vec<T>, T)> {
        let describe_link = |FollowedLink { path, content, .. }: &FollowedLink| {
            Some((split_names(path.strip_prefix(self.get_top()).ok()?), content.as_os_str().as_bytes().to_vec().into()))
        };
        self.links.iter().filter_map(describe_link).collect()
    }

    pub fn query_mount<T>(&self, send: impl FnOnce(&MountControl) -> io::Result<T>) -> Result<T> {
        self.top.query_mount(send)
    }
}

fn split_names<T: From<Vec<u8>>>(path: &Path) -> Vec<T> {
    path.iter().map(|name| name.as_bytes().to_vec().into()).collect()
}

/// It differs for a bind mount of the same file system, unless the kernel is older than 5.8.
fn get_mount_id(path: &Path) -> Result<(u32, u32, u64)> {
    let status = statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::MNT_ID);
    let status = status.with_context(|| format!("cannot access {path:?}"))?;
    Ok((status.stx_dev_major, status.stx_dev_minor, status.stx_mnt_id))
}
