//! A path argument that lies on a mount, for the commands that need no cluster credentials.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use pandofs_client::Conflict;
use pandofs_dev::UsageError;
use pandofs_fuse::MountControl;
use pandofs_protocol::SNAPSHOT_DIRECTORY_NAME;

use crate::resolved_path::{ResolvedPath, format_descriptor_path};
use crate::tree_path::TreePath;

pub struct MountedPath {
    /// Absolute. Only its last component can be a symbolic link.
    pub path: PathBuf,
    /// `path` if that is a directory, else its parent.
    pub directory: PathBuf,
    control: MountControl,
}

pub struct LocalConflict {
    pub conflict: Conflict,
    /// The absolute path through the mount.
    pub local_path: PathBuf,
}

pub fn to_path(bytes: &[u8]) -> &Path {
    Path::new(OsStr::from_bytes(bytes))
}

pub fn open_for_any_access(path: &Path) -> io::Result<File> {
    File::open(path).or_else(|_| File::options().write(true).open(path))
}

fn is_in_snapshot(path: &Path) -> bool {
    path.iter().any(|name| name == SNAPSHOT_DIRECTORY_NAME)
}

impl MountedPath {
    /// Follows a symbolic link to a directory only if `argument` ends with a slash.
    pub fn open(argument: &Path) -> Result<Self> {
        Self::open_with(argument, |_, directory| File::open(directory))
    }

    /// Like [`Self::open`], for a command that concerns the whole mount, and so can use any readable ancestor on it,
    /// or a regular file.
    pub fn open_mount(argument: &Path) -> Result<Self> {
        Self::open_with(argument, |path, directory| {
            let device = directory.metadata()?.dev();
            let is_on_mount = |path: &&Path| path.metadata().is_ok_and(|metadata| metadata.dev() == device);
            let ancestors = directory.ancestors().take_while(is_on_mount);
            let ancestor = ancestors
                .clone()
                .filter(|path| !is_in_snapshot(path))
                .chain(ancestors)
                .find_map(|path| File::open(path).ok());
            ancestor.map_or_else(|| if path.is_file() { open_for_any_access(path) } else { File::open(directory) }, Ok)
        })
    }

    /// Like [`Self::open`], with the rules of [`ResolvedPath::resolve_for_change`].
    pub fn open_for_change(argument: &Path, follows_last_link: bool) -> Result<Self> {
        TreePath::check_existence(argument, "PATH")?;
        let resolved = ResolvedPath::resolve_for_change(argument, follows_last_link)?;
        let (path, directory) = (resolved.get_path(), resolved.directory_path);
        if resolved.remainder.iter().nth(1).is_some() {
            bail!(UsageError(format!("PATH {argument:?} does not exist")));
        }
        let control = File::open(format_descriptor_path(&resolved.directory))
            .with_context(|| format!("cannot open {directory:?}"))?;
        Ok(Self { path, directory, control: MountControl(control) })
    }

    /// The open [`Self::directory`].
    pub fn get_directory_file(&self) -> &File {
        &self.control.0
    }

    fn open_with(argument: &Path, open_control: fn(&Path, &Path) -> io::Result<File>) -> Result<Self> {
        let locate = || -> io::Result<_> {
            let absolute = std::path::absolute(argument)?;
            match (absolute.symlink_metadata()?.is_dir(), absolute.parent(), absolute.file_name()) {
                (false, Some(parent), Some(name)) => parent.canonicalize().map(|parent| (parent.join(name), parent)),
                _ => absolute.canonicalize().map(|path| (path.clone(), path)),
            }
        };
        let (path, directory) = locate().map_err(|error| match error.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::NotADirectory => {
                UsageError(format!("PATH {argument:?} does not exist")).into()
            }
            _ => anyhow::Error::new(error).context(format!("cannot access {argument:?}")),
        })?;
        let control =
            MountControl(open_control(&path, &directory).with_context(|| format!("cannot open {directory:?}"))?);
        Ok(Self { path, directory, control })
    }

    pub fn query_mount<T>(&self, send: impl FnOnce(&MountControl) -> io::Result<T>) -> Result<T> {
        send(&self.control).map_err(|error| match error.raw_os_error().map(nix::Error::from_raw) {
            Some(nix::Error::ENOTTY) if is_in_snapshot(&self.directory) => {
                UsageError(format!("PATH {:?} is in a snapshot; give a path in the live tree", self.path)).into()
            }
            Some(nix::Error::ENOTTY | nix::Error::ENOSYS | nix::Error::EINVAL | nix::Error::EOPNOTSUPP) => {
                UsageError(format!("PATH {:?} is not on a mount of this version of PandoFS", self.path)).into()
            }
            _ => anyhow::Error::new(error).context(format!("the mount of {:?} did not answer", self.path)),
        })
    }

    /// For a directory, the conflicts of its subtree. For a file, its own and those that compete for its name.
    pub fn list_conflicts(&self) -> Result<Vec<LocalConflict>> {
        let subtree = self.query_mount(MountControl::list_conflicts)?;
        let get_local_path = |path: &[u8]| {
            let mut bases = to_path(&subtree.directory_path).ancestors().zip(self.directory.ancestors());
            let local_path = bases.find_map(|(base, local)| Some((local, to_path(path).strip_prefix(base).ok()?)));
            local_path.map_or(to_path(path).into(), |(local, rest)| local.iter().chain(rest).collect::<PathBuf>())
        };
        let is_selected = |each: &&Conflict| {
            let mut paths = [&each.path].into_iter().chain(&each.intended_path);
            self.path == self.directory || paths.any(|path| get_local_path(path) == self.path)
        };
        let locate = |each: &Conflict| LocalConflict { local_path: get_local_path(&each.path), conflict: each.clone() };
        Ok(subtree.conflicts.iter().filter(is_selected).map(locate).collect())
    }
}
