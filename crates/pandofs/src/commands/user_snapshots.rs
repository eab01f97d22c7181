//! The commands of `pandofs snapshot` that run on a mount, with the permissions of their user.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use indicatif::HumanBytes;
use nix::unistd::{Uid, User};
use pandofs_admin::{CopyReport, TreeChange, TreeDiff};
use pandofs_client::FileTime;
use pandofs_fuse::{SnapshotCommand, SnapshotOutput};
use pandofs_protocol::{MAX_SNAPSHOT_NAME_BYTES, SnapshotKind, SnapshotStatus, validate_snapshot_name};
use serde::Serialize;
use serde_json::{Value, json};

use crate::mounted_path::to_path;
use crate::output::{escape_path, format_table, format_time, print_json, print_json_array, print_line};
use crate::tree_path::TreePath;

const RESTRICTION_MESSAGE: &str =
    "it has a narrower mode or another owner or group than its source, so that no private file becomes readable";

#[derive(Subcommand)]
pub enum UserSnapshotCommand {
    /// Take a snapshot of the whole tree, which each directory then shows as .snapshot/NAME
    #[command(after_help = "Example:\n  pandofs snapshot create before-cleanup --expires 30d")]
    Create {
        #[arg(value_parser = parse_name)]
        name: String,
        /// When to delete the snapshot: a number with the unit s, m, h, d or w, or `never`
        #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = parse_lifetime)]
        expires: Lifetime,
        #[command(flatten)]
        mount: MountArguments,
    },
    /// List the snapshots of a mount's site, oldest first
    #[command(after_help = "Example:\n  pandofs snapshot list /mnt/pandofs")]
    List(MountArguments),
    /// Delete a snapshot. A manual one is deleted at all sites
    #[command(after_help = "Example:\n  pandofs snapshot delete before-cleanup")]
    Delete {
        name: String,
        #[command(flatten)]
        mount: MountArguments,
    },
    /// List what has changed in a file or tree since a snapshot
    #[command(after_help = "Example:\n  pandofs snapshot diff /mnt/pandofs/project before-cleanup")]
    Diff {
        path: PathBuf,
        /// The earlier snapshot
        from: String,
        /// The later snapshot [default: the live tree]
        to: Option<String>,
        /// Print the result as JSON
        #[arg(long)]
        json: bool,
    },
    /// Bring back a file or tree from a snapshot, also a deleted one, without copying its data
    ///
    /// If the target exists, the command first takes a snapshot from which you can undo it for one day. Each path changes in
    /// one step, and you can repeat the command after an interruption.
    #[command(after_help = "Example:\n  pandofs snapshot restore /mnt/pandofs/project --from before-cleanup")]
    Restore {
        /// The path that the file or tree had in the snapshot
        path: PathBuf,
        /// The snapshot
        #[arg(long, value_name = "NAME")]
        from: String,
        /// Restore it under this path on the same mount instead
        #[arg(long, value_name = "PATH")]
        to: Option<PathBuf>,
        /// Also delete the names that the snapshot does not have
        #[arg(long)]
        delete: bool,
        /// Print the result as JSON
        #[arg(long)]
        json: bool,
    },
}

#[derive(Args)]
pub struct MountArguments {
    /// Any path on a mount
    #[arg(default_value = ".")]
    path: PathBuf,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone)]
pub struct Lifetime(Option<Duration>);

fn parse_name(text: &str) -> Result<String, String> {
    if pandofs_protocol::is_reserved_snapshot_name(text) {
        return Err(
            "names that start with `retired-`, contain `.conflict-` or look like `2027-01-09T1705Z` are reserved"
                .into(),
        );
    }
    validate_snapshot_name(text).map(|()| text.into()).map_err(|_| {
        format!("expected 1 to {MAX_SNAPSHOT_NAME_BYTES} bytes other than `.` and `..`, without `/`, control characters, and leading or trailing spaces")
    })
}

fn parse_lifetime(text: &str) -> Result<Lifetime, String> {
    let text = text.trim().to_lowercase();
    let parse_with_unit = |(unit, unit_seconds): (char, u64)| {
        let count = text.strip_suffix(unit)?.trim().parse::<u32>().ok().filter(|&count| count > 0)?;
        Some(Duration::from_secs(u64::from(count) * unit_seconds))
    };
    let lifetime =
        [('s', 1), ('m', 60), ('h', 3600), ('d', 86_400), ('w', 604_800)].into_iter().find_map(parse_with_unit);
    let is_valid = lifetime.is_some() || text == "never";
    is_valid
        .then_some(Lifetime(lifetime))
        .ok_or("expected a positive integer with the unit s, m, h, d or w, or `never`".into())
}

fn run_command(tree: &TreePath, command: SnapshotCommand) -> Result<SnapshotOutput> {
    Ok(tree.query_mount(|control| control.run_snapshot_command(command))??)
}

/// The name of the user, or else the number.
pub fn format_user(uid: u32) -> String {
    User::from_uid(Uid::from_raw(uid)).ok().flatten().map_or(uid.to_string(), |user| user.name)
}

#[derive(Serialize)]
struct SnapshotRow {
    name: String,
    kind: &'static str,
    site: String,
    time: String,
    owner: String,
    expires: Option<String>,
    is_complete: bool,
    exclusive_bytes: Option<u64>,
    measured_at: Option<String>,
}

impl SnapshotRow {
    fn new((SnapshotStatus { snapshot, is_complete, space }, site): (SnapshotStatus, String)) -> Self {
        let definition = snapshot.definition;
        let format_nanoseconds = |time| format_time(FileTime::from_nanoseconds(time));
        Self {
            name: definition.name,
            kind: match definition.kind {
                SnapshotKind::Manual => "manual",
                SnapshotKind::Scheduled => "scheduled",
                SnapshotKind::Retirement => "retirement",
                SnapshotKind::Undo => "undo",
            },
            site,
            time: format_nanoseconds(definition.created_at),
            owner: format_user(definition.owner_uid),
            expires: definition.expires_at.map(format_nanoseconds),
            is_complete,
            exclusive_bytes: space.map(|space| space.exclusive_bytes),
            measured_at: space.map(|space| format_nanoseconds(space.measured_at)),
        }
    }
}

impl MountArguments {
    fn query_snapshots(&self, command: SnapshotCommand) -> Result<Vec<SnapshotRow>> {
        let SnapshotOutput::Snapshots(snapshots) = run_command(&TreePath::resolve(&self.path)?, command)? else {
            bail!("the mount has not returned snapshots")
        };
        Ok(snapshots.into_iter().map(SnapshotRow::new).collect())
    }

    fn change_snapshot(&self, command: SnapshotCommand, describe: impl FnOnce(SnapshotRow) -> String) -> Result<()> {
        let row = self.query_snapshots(command)?.pop().context("the mount has not returned the snapshot")?;
        if self.json { print_json(&row) } else { print_line(describe(row)) }
    }
}

impl UserSnapshotCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Create { name, expires: Lifetime(lifetime), mount } => {
                mount.change_snapshot(SnapshotCommand::Create { name, lifetime }, |row| {
                    let expiry = row.expires.map_or("never expires".into(), |time| format!("expires at {time}"));
                    format!("Created the snapshot {}, which {expiry}.", row.name)
                })
            }
            Self::Delete { name, mount } => mount
                .change_snapshot(SnapshotCommand::Delete { name }, |row| format!("Deleted the snapshot {}.", row.name)),
            Self::List(mount) if mount.json => print_json(&mount.query_snapshots(SnapshotCommand::List)?),
            Self::List(mount) => {
                let format_row = |row: SnapshotRow| {
                    let (expires, is_complete) =
                        (row.expires.unwrap_or("-".into()), if row.is_complete { "yes" } else { "no" });
                    let size = row.exclusive_bytes.map_or("-".into(), |byte_count| HumanBytes(byte_count).to_string());
                    [row.name, row.kind.into(), row.site, row.time, row.owner, expires, is_complete.into(), size]
                };
                let rows = mount.query_snapshots(SnapshotCommand::List)?.into_iter().map(format_row);
                print_line(format_table(
                    ["NAME", "KIND", "SITE", "TIME", "OWNER", "EXPIRES", "COMPLETE", "EXCLUSIVE"],
                    rows,
                ))
            }
            Self::Diff { path, from, to, json } => {
                let tree = TreePath::resolve(&path)?;
                let output = run_command(&tree, SnapshotCommand::Diff { path: tree.list_names(&tree)?, from, to });
                print_output(&tree.path, output.with_context(|| format!("cannot compare {:?}", tree.path))?, json)
            }
            Self::Restore { path, from, to, delete: deletes_others, json } => {
                let tree = TreePath::resolve_for_change(&path, false)?;
                let other_tree = to.map(|path| TreePath::resolve_for_change(&path, false)).transpose()?;
                let (target_tree, followed_links) = (other_tree.as_ref().unwrap_or(&tree), tree.list_followed_links());
                let (path, target) = (tree.list_names(&tree)?, tree.list_names(target_tree)?);
                let target_path = &target_tree.path;
                let output =
                    run_command(&tree, SnapshotCommand::Restore { path, from, target, deletes_others, followed_links });
                let parent = target_path.parent().filter(|_| target_path != tree.get_top()).unwrap_or(target_path);
                print_output(parent, output.with_context(|| format!("cannot restore {:?}", tree.path))?, json)
            }
        }
    }
}

/// The paths of `output` are relative to `base`.
fn print_output(base: &Path, output: SnapshotOutput, is_json: bool) -> Result<()> {
    let get_path = |relative: &[u8]| PathBuf::from_iter(base.iter().chain(to_path(relative)));
    match output {
        SnapshotOutput::Snapshots(_) => bail!("the mount has returned snapshots instead of paths"),
        SnapshotOutput::Changes(diff) => {
            print_changes(&diff, get_path, is_json)?;
            let paths = Vec::from_iter(diff.unreadable_paths.iter().map(|&path| get_path(&diff.format_path(path))));
            ensure!(paths.is_empty(), "permission denied, so these directories were not compared: {paths:?}");
        }
        SnapshotOutput::Restored { report, undo_snapshot } => {
            print_copy_report(base, "Restored", report, undo_snapshot, is_json)?
        }
    }
    Ok(())
}

/// The paths of the failures are relative to `base`. `verb` starts the summary. Fails if there is a failure.
pub fn print_copy_report(
    base: &Path,
    verb: &str,
    CopyReport { file_count, byte_count, deleted_count, failures, restricted_paths }: CopyReport,
    undo_snapshot: Option<String>,
    is_json: bool,
) -> Result<()> {
    let get_path = |relative: &[u8]| PathBuf::from_iter(base.iter().chain(to_path(relative)));
    if is_json {
        let failures = Vec::from_iter(
            failures.iter().map(|(path, error)| add_path(json!({ "error": error }), "path", &get_path(path))),
        );
        let restricted =
            Vec::from_iter(restricted_paths.iter().map(|path| add_path(json!({}), "path", &get_path(path))));
        print_json(
            &json!({ "file_count": file_count, "byte_count": byte_count, "deleted_count": deleted_count, "undo_snapshot": undo_snapshot, "failures": failures, "restricted": restricted }),
        )?;
    } else {
        let restrictions = restricted_paths.iter().map(|path| (path, RESTRICTION_MESSAGE));
        for (path, error) in restrictions.chain(failures.iter().map(|(path, error)| (path, &error[..]))) {
            print_line(format!("{}: {error}", escape_path(get_path(path).as_os_str().as_bytes())))?;
        }
        let deletions = if deleted_count > 0 { format!(", and deleted {deleted_count} names") } else { String::new() };
        let undo_hint = undo_snapshot.map(|name| format!(" The snapshot {name} has the previous state."));
        print_line(format!(
            "{verb} {file_count} files with {}{deletions}.{}",
            HumanBytes(byte_count),
            undo_hint.unwrap_or_default()
        ))?;
    }
    ensure!(failures.is_empty(), "{} paths were not {}", failures.len(), verb.to_lowercase());
    Ok(())
}

/// Sets `field` of `object`. If `path` is not UTF-8, `FIELD_hex` has its exact bytes.
fn add_path(mut object: Value, field: &str, path: &Path) -> Value {
    object[field] = path.to_string_lossy().into();
    if path.to_str().is_none() {
        object[format!("{field}_hex")] =
            String::from_iter(path.as_os_str().as_bytes().iter().map(|byte| format!("{byte:02x}"))).into();
    }
    object
}

fn print_changes(diff: &TreeDiff, get_path: impl Fn(&[u8]) -> PathBuf, is_json: bool) -> Result<()> {
    let get_path = |path| get_path(&diff.format_path(path));
    if is_json {
        return print_json_array(diff.changes.iter().map(|&TreeChange { path, kind, old_path, size }| {
            let object = add_path(json!({ "change": kind, "old_path": null, "size": size }), "path", &get_path(path));
            old_path.into_iter().fold(object, |object, old_path| add_path(object, "old_path", &get_path(old_path)))
        }));
    }
    let format_path = |path| escape_path(get_path(path).as_os_str().as_bytes());
    diff.changes.iter().try_for_each(|&TreeChange { path, kind, old_path, .. }| {
        let source = old_path.map(|old_path| format!("{} -> ", format_path(old_path))).unwrap_or_default();
        print_line(format!("{:<10}  {source}{}", format!("{kind:?}").to_lowercase(), format_path(path)))
    })
}
