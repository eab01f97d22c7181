//! `pandofs clone`.

use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use indicatif::HumanBytes;
use pandofs_admin::{CloneFailure, CloneReport};
use pandofs_dev::UsageError;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use serde_json::json;

use crate::mounted_path::{MountedPath, to_path};
use crate::output::{escape_path, print_json, print_line};

/// Copy a file or tree like `cp -a`, without copying its data
///
/// The copy shares all data with its source, so it takes no space for data, and none is sent to other sites. Later changes of
/// either leave the other as it is.
#[derive(Args)]
#[command(after_help = "Example:\n  pandofs clone /mnt/pandofs/release-4 /mnt/pandofs/home/asha/workspace")]
pub struct CloneCommand {
    /// A file or directory on a mount. A symbolic link is copied as such
    source: PathBuf,
    /// A new name on the same mount, or a directory in which the copy gets the name of SOURCE
    target: PathBuf,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl CloneCommand {
    pub fn run(self) -> Result<()> {
        let source = MountedPath::open_mount(&self.source)?.path;
        let (target_parent, target) = self.resolve_target(&source)?;
        if target.starts_with(&source) {
            bail!(UsageError(format!("TARGET {:?} is inside SOURCE {:?}", self.target, self.source)));
        }
        let ancestor =
            source.ancestors().find(|ancestor| target.starts_with(ancestor)).expect("both paths are absolute");
        let mount_id = get_mount_id(ancestor)?;
        if get_mount_id(&source)? != mount_id || get_mount_id(&target_parent)? != mount_id {
            bail!(UsageError(format!(
                "SOURCE {:?} and TARGET {:?} are not on the same mount",
                self.source, self.target
            )));
        }
        let (source, target) = (source.strip_prefix(ancestor)?, target.strip_prefix(ancestor)?);
        let mounted = MountedPath::open(find_readable_ancestor(ancestor)?)?;
        let prefix = ancestor.strip_prefix(&mounted.path)?;
        let result = mounted.query_mount(|mount| mount.clone_tree(&prefix.join(source), &prefix.join(target)))?;
        let report = result.map_err(anyhow::Error::msg).with_context(|| format!("cannot clone {:?}", self.source))?;
        self.print_report(&report)?;
        ensure!(report.failures.is_empty(), "{} files or directories were not cloned", report.failures.len());
        Ok(())
    }

    /// The canonical paths of the copy's parent and of the copy.
    fn resolve_target(&self, source: &Path) -> Result<(PathBuf, PathBuf)> {
        let mut target = std::path::absolute(&self.target)?;
        if target.is_dir() {
            target.extend(source.file_name());
        }
        ensure!(target.symlink_metadata().is_err(), "{target:?} exists; a clone overwrites nothing");
        let missing_parent = || UsageError(format!("the parent directory of TARGET {:?} does not exist", self.target));
        let (parent, name) = target.parent().zip(target.file_name()).ok_or_else(missing_parent)?;
        match parent.canonicalize() {
            Ok(parent) if parent.is_dir() => Ok((parent.clone(), parent.join(name))),
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                Err(error).context(format!("cannot access {parent:?}"))
            }
            _ => bail!(missing_parent()),
        }
    }

    fn print_report(
        &self,
        CloneReport { file_count, directory_count, byte_count, failures }: &CloneReport,
    ) -> Result<()> {
        let get_path = |failure: &CloneFailure| PathBuf::from_iter(self.source.iter().chain(to_path(&failure.path)));
        if self.json {
            let describe = |failure: &CloneFailure| json!({ "path": get_path(failure).to_string_lossy(), "error": failure.message });
            return print_json(&json!({
                "file_count": file_count,
                "directory_count": directory_count,
                "byte_count": byte_count,
                "failures": Vec::from_iter(failures.iter().map(describe)),
            }));
        }
        for failure in failures {
            print_line(format!("{}: {}", escape_path(get_path(failure).as_os_str().as_bytes()), failure.message))?;
        }
        print_line(format!("Cloned {}. Files: {file_count}. Directories: {directory_count}.", HumanBytes(*byte_count)))
    }
}

/// It differs for a bind mount of the same file system, unless the kernel is older than 5.8.
fn get_mount_id(path: &Path) -> Result<(u32, u32, u64)> {
    let status = statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::MNT_ID);
    let status = status.with_context(|| format!("cannot access {path:?}"))?;
    Ok((status.stx_dev_major, status.stx_dev_minor, status.stx_mnt_id))
}

/// A command needs an open directory. Returns `directory` if the user can read none above it on its mount.
fn find_readable_ancestor(directory: &Path) -> Result<&Path> {
    let mount_id = get_mount_id(directory)?;
    let mut ancestors = directory.ancestors().take_while(|path| get_mount_id(path).is_ok_and(|id| id == mount_id));
    Ok(ancestors.find(|path| path.read_dir().is_ok()).unwrap_or(directory))
}
