//! `pandofs clone`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use pandofs_dev::UsageError;

use super::user_snapshots::print_copy_report;
use crate::tree_path::TreePath;

/// Copy a file or tree like `cp -a`, without copying its data
///
/// The copy shares all data with its source, so it takes no space for data, and none is sent to other sites. Later changes of
/// either leave the other as it is.
#[derive(Args)]
#[command(after_help = "Example:\n  pandofs clone /mnt/pandofs/.tags/release-4 /mnt/pandofs/home/asha/workspace")]
pub struct CloneCommand {
    /// A file or directory on a mount, or in one of its snapshots. A symbolic link is copied as such
    source: PathBuf,
    /// A new name on the same mount, or a directory in which the copy gets the name of SOURCE. With `SOURCE/.`, the directory
    /// itself gets the entries of SOURCE
    target: PathBuf,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

impl CloneCommand {
    pub fn run(self) -> Result<()> {
        TreePath::check_existence(&self.source, "SOURCE")?;
        let source = TreePath::resolve_for_change(&self.source, false)?;
        let mut target_path = self.target.clone();
        if target_path.is_dir() {
            let last_name =
                self.source.as_os_str().as_encoded_bytes().rsplit(|&byte| byte == b'/').find(|name| !name.is_empty());
            // As for `cp`, SOURCE then stands for its entries.
            if matches!(last_name, Some(b"." | b"..")) {
                return self.clone_into(&source, TreePath::resolve_for_change(&target_path, true)?, true);
            }
            target_path.extend(self.source.file_name().or(source.path.file_name()));
        } else if target_path.as_os_str().as_encoded_bytes().ends_with(b"/")
            && !self.source.symlink_metadata()?.is_dir()
        {
            bail!(UsageError(format!("TARGET {target_path:?} ends with a slash, but is not a directory")));
        }
        ensure!(target_path.symlink_metadata().is_err(), "{target_path:?} exists, and a clone overwrites nothing");
        self.clone_into(&source, TreePath::resolve_for_change(&target_path, false)?, false)
    }

    fn clone_into(&self, source: &TreePath, target: TreePath, fills_directory: bool) -> Result<()> {
        let parent = target.path.parent().context("the target has no parent")?;
        TreePath::check_existence(parent, "the parent of TARGET")?;
        if target.path.starts_with(&source.path) {
            bail!(UsageError(format!("TARGET {:?} is inside SOURCE {:?}", self.target, self.source)));
        }
        let (source_names, target_names) = (source.list_names(source)?, source.list_names(&target)?);
        let report = source.query_mount(|mount| mount.clone_tree(source_names, target_names, fills_directory))?;
        let report = report.map_err(anyhow::Error::msg).with_context(|| format!("cannot clone {:?}", self.source))?;
        print_copy_report(parent, "Cloned", report, None, self.json)
    }
}
