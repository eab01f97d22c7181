//! `pandofs conflicts resolve`.
//!
//! Resolution is ordinary renames, unlinks and `chmod`s through the mount, so nodes check the user's permissions and other sites
//! merge it like any change. Every intermediate state holds all content, and an interrupted run can be repeated.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::{fs, io};

use anyhow::{Context, Result, bail, ensure};
use clap::{ArgGroup, Args, ValueEnum};
use pandofs_client::ConflictKind;
use pandofs_client::limits::MAX_NAME_BYTES;
use pandofs_crdt::remove_conflict_suffix;
use pandofs_dev::UsageError;
use rustix::fs::{AtFlags, Gid, Uid, chownat};

use super::entry::{Directory, Entry};
use super::merge::{Merger, report_action};
use crate::mounted_path::{LocalConflict, MountedPath, to_path};
use crate::resolved_path::{ResolvedPath, format_descriptor_path};

/// Stands for the site in a new suffix if the conflict is no longer listed.
const UNKNOWN_SITE_NAME: &str = "merged";

/// Resolve a name clash, a concurrent write or an access race
///
/// Only `--keep this` and `--keep other` discard content, and never a directory that has entries.
#[derive(Args)]
#[command(group(ArgGroup::new("action").required(true)), after_help = "\
Examples:
  pandofs conflicts resolve top.v.conflict-munich-1k3 --keep this
  pandofs conflicts resolve top.v.conflict-munich-1k3 --keep both --as top_munich.v
  pandofs conflicts resolve results.conflict-sydney-9z --merge
  pandofs conflicts resolve .git/objects --merge --all")]
pub struct ResolveCommand {
    /// A path on a mount whose name has a conflict suffix, or with `--keep this`, that has an access race
    path: PathBuf,
    /// Which of the two competing objects to keep
    #[arg(long, group = "action")]
    keep: Option<Choice>,
    /// The new path of PATH for `--keep both` [default: the plain name and `.kept`]
    #[arg(long = "as", value_name = "NEW_PATH", conflicts_with = "merge")]
    new_path: Option<PathBuf>,
    /// Merge PATH into the holder of the plain name, recursively. Identical files become one; differing ones both stay
    #[arg(long, group = "action")]
    merge: bool,
    /// PATH is any directory: merge every listed conflict in it and below it
    #[arg(long, conflicts_with = "keep")]
    all: bool,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Choice {
    /// PATH takes the plain name, and what held that name is deleted. Without a suffix, it keeps its owner and mode
    This,
    /// PATH is deleted
    Other,
    /// PATH gets a name without a suffix
    Both,
}

/// An object with a conflict suffix.
struct Loser {
    path: PathBuf,
    plain_path: PathBuf,
    site_name: String,
}

impl ResolveCommand {
    pub fn run(self) -> Result<()> {
        ensure!(
            self.new_path.is_none() || self.keep == Some(Choice::Both),
            UsageError("--as needs --keep both".into())
        );
        let mounted = MountedPath::open_for_change(&self.path, false)?;
        let top = Directory::new(mounted.get_directory_file().try_clone()?.into(), mounted.directory.clone());
        let conflicts = mounted.list_conflicts()?;
        let is_own_race =
            |each: &LocalConflict| each.conflict.kind == ConflictKind::AccessRace && each.local_path == mounted.path;
        let has_suffix = mounted.path.file_name().and_then(|name| remove_generated_suffix(name.as_bytes())).is_some();
        if !self.all && !has_suffix && conflicts.iter().any(is_own_race) {
            return confirm_access(&top.find_entry(&mounted.path)?, self.keep);
        }
        let mut losers = Vec::from_iter(conflicts.into_iter().filter_map(Loser::from_conflict));
        if self.all {
            losers.retain(|loser| loser.path.starts_with(&mounted.path));
        } else {
            let listed = losers.into_iter().find(|loser| loser.path == mounted.path);
            losers = vec![listed.map_or_else(|| Loser::from_name(mounted.path), Ok)?];
        }
        match self.keep {
            Some(choice) => losers[0].keep_choice(&top, choice, self.new_path),
            None => merge_losers(&top, losers),
        }
    }
}

/// Any assignment supersedes the concurrent ones, also if it changes nothing.
fn confirm_access(entry: &Entry, choice: Option<Choice>) -> Result<()> {
    let path = &entry.get_path();
    ensure!(
        choice == Some(Choice::This),
        UsageError(format!("PATH {path:?} has an access race; use `--keep this`, or run `chmod` or `chown`"))
    );
    let file = entry.open_inode()?;
    let metadata = file.metadata()?;
    // `chown` clears set-id bits, and a symbolic link has no mode to set.
    let result = match metadata.is_symlink() {
        true => {
            let (uid, gid) = (Uid::from_raw(metadata.uid()), Gid::from_raw(metadata.gid()));
            chownat(&file, "", Some(uid), Some(gid), AtFlags::EMPTY_PATH).map_err(io::Error::from)
        }
        false => fs::set_permissions(format_descriptor_path(&file), metadata.permissions()),
    };
    result.with_context(|| format!("cannot confirm the owner and mode of {path:?}"))?;
    report_action("kept", path, None)
}

fn merge_losers(top: &Directory, mut losers: Vec<Loser>) -> Result<()> {
    // Descendants come first, because merging a directory changes their paths.
    losers.sort_by(|first, second| second.path.cmp(&first.path));
    let mut failure_count = 0;
    for loser @ Loser { path, plain_path, site_name } in &losers {
        let mut merger = Merger { site_name, failure_count: 0 };
        match loser.find_entries(top) {
            Ok((entry, plain_entry)) => merger.merge_path(&entry, &plain_entry),
            Err(error) => merger.report_failure(path, plain_path, Err(error)),
        }
        failure_count += merger.failure_count;
    }
    ensure!(failure_count == 0, "{failure_count} entries could not be merged, and are unchanged");
    Ok(())
}

impl Loser {
    fn from_conflict(LocalConflict { conflict, local_path }: LocalConflict) -> Option<Self> {
        let has_suffix = matches!(conflict.kind, ConflictKind::NameClash | ConflictKind::ConcurrentWrite);
        let plain_path = local_path.with_file_name(to_path(&conflict.intended_path?).file_name()?);
        has_suffix.then_some(Self { path: local_path, plain_path, site_name: conflict.site_name? })
    }

    /// A call that touches a conflict makes the suffix part of the object's own name, after which it is not listed.
    fn from_name(path: PathBuf) -> Result<Self> {
        let Some(plain_name) = path.file_name().and_then(|name| remove_generated_suffix(name.as_bytes())) else {
            bail!(UsageError(format!("PATH {path:?} has no conflict suffix; see `pandofs conflicts list`")));
        };
        // Shortening stops at a character boundary, up to 3 bytes below the limit.
        ensure!(
            path.file_name().is_some_and(|name| name.len() + 3 < MAX_NAME_BYTES),
            "the name of {path:?} may have been shortened to fit its conflict suffix, so its plain name is unknown; use `mv` or `rm`"
        );
        Ok(Self { plain_path: path.with_file_name(to_path(plain_name)), site_name: UNKNOWN_SITE_NAME.into(), path })
    }

    /// Its own entry, and that of the plain name.
    fn find_entries(&self, top: &Directory) -> Result<(Entry, Entry)> {
        let entry = top.find_entry(&self.path).with_context(|| format!("cannot open the parent of {:?}", self.path))?;
        let plain_entry = entry.parent.get_entry(self.plain_path.file_name().context("the plain name is empty")?);
        Ok((entry, plain_entry))
    }

    fn keep_choice(&self, top: &Directory, choice: Choice, new_path: Option<PathBuf>) -> Result<()> {
        let (Self { path, plain_path, .. }, (entry, plain_entry)) = (self, self.find_entries(top)?);
        match choice {
            Choice::This => {
                replace_entry(&entry, &plain_entry).with_context(|| format!("cannot replace {plain_path:?}"))?;
                report_action("moved", path, Some(plain_path))
            }
            Choice::Other => {
                plain_entry.read_metadata().with_context(|| format!("cannot keep {plain_path:?}"))?;
                remove_entry(&entry).with_context(|| format!("cannot delete {path:?}"))?;
                report_action("deleted", path, None)
            }
            Choice::Both => {
                let new_entry = match &new_path {
                    Some(new_path) => {
                        let last_name = new_path.as_os_str().as_bytes().rsplit(|&byte| byte == b'/').next();
                        ensure!(
                            last_name != Some(b".") && (last_name != Some(b"") || entry.read_metadata()?.is_dir()),
                            "NEW_PATH {new_path:?} names a directory, and not the new path of {path:?}; add a name to it"
                        );
                        let resolved = ResolvedPath::resolve_for_change(new_path, false)?;
                        let path = resolved.get_path();
                        Directory::new(resolved.directory, resolved.directory_path).find_entry(&path)
                    }
                    None => Ok(entry.parent.get_entry(PathBuf::from(plain_entry.name).with_added_extension("kept"))),
                };
                let new_path = new_path.unwrap_or_else(|| plain_path.with_added_extension("kept"));
                new_entry
                    .and_then(|new_entry| entry.rename_exclusively(&new_entry))
                    .with_context(|| format!("cannot move {path:?} to {new_path:?}; choose another path with --as"))?;
                report_action("moved", path, Some(&new_path))
            }
        }
    }
}

/// Like [`remove_conflict_suffix`], but only for a suffix that has a site and ends with an id.
fn remove_generated_suffix(name: &[u8]) -> Option<&[u8]> {
    let plain_name = remove_conflict_suffix(name)?;
    let id = name[plain_name.len()..].split(|&byte| byte == b'-').skip(2).last()?;
    (!id.is_empty() && id.iter().all(|byte| byte.is_ascii_lowercase() || byte.is_ascii_digit())).then_some(plain_name)
}

fn remove_entry(entry: &Entry) -> io::Result<()> {
    let path = entry.get_stable_path();
    if entry.read_metadata()?.is_dir() { fs::remove_dir(path) } else { fs::remove_file(path) }
}

/// Atomic, unless only one of the two is a directory.
fn replace_entry(source: &Entry, target: &Entry) -> io::Result<()> {
    let get_inode = |entry: &Entry| entry.read_metadata().ok().map(|metadata| metadata.ino());
    match fs::rename(source.get_stable_path(), target.get_stable_path()) {
        // `rename` has no effect on two links of one file.
        Ok(()) if get_inode(source).is_some_and(|inode| get_inode(target) == Some(inode)) => {
            fs::remove_file(source.get_stable_path())
        }
        Err(error) if matches!(error.kind(), io::ErrorKind::IsADirectory | io::ErrorKind::NotADirectory) => {
            remove_entry(target)?;
            source.rename_exclusively(target)
        }
        result => result,
    }
}
