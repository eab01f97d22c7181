//! `pandofs fileset` and `pandofs usage`.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::{ArgGroup, Args, Subcommand, ValueEnum};
use indicatif::HumanBytes;
use nix::sys::stat::{Mode, umask};
use nix::unistd::User;
use pandofs_admin::{PolicyError, WriterChange};
use pandofs_client::PolicySetting;
use pandofs_dev::UsageError;
use pandofs_fuse::{FilesetFailure, FilesetRequest};
use pandofs_monitor::{FilesetReport, UsageReport};
use pandofs_protocol::SNAPSHOT_DIRECTORY_NAME;

use super::user_snapshots::format_user;
use crate::arguments::parse_seconds;
use crate::mounted_path::MountedPath;
use crate::output::{format_table, print_json, print_line};

/// Create filesets, which are directories with their own usage, quotas and writing site, and change their policies
#[derive(Subcommand)]
#[command(
    after_help = "Example:\n  pandofs fileset create projects/kaveri\n  pandofs fileset set projects/kaveri --quota-bytes 20T"
)]
pub enum FilesetCommand {
    /// Create a new, empty directory as a fileset
    ///
    /// A rename or hard link into or out of it fails with EXDEV, as between two disks. `mv` then copies.
    #[command(after_help = "Example:\n  pandofs fileset create /mnt/pandofs/projects/kaveri")]
    Create {
        /// A new name on a mount
        path: PathBuf,
        /// Print the result as JSON
        #[arg(long)]
        json: bool,
    },
    Set(SetCommand),
    /// List the filesets that have files or a policy, with their usage at this site. Only root may
    #[command(after_help = "Example:\n  pandofs fileset list /mnt/pandofs")]
    List {
        /// Any path on a mount
        #[arg(default_value = ".")]
        path: PathBuf,
        /// Print the result as JSON
        #[arg(long)]
        json: bool,
    },
}

/// Change the policy of a fileset at all sites. Only root may
#[derive(Args)]
#[command(
    group(ArgGroup::new("quota").multiple(true)),
    group(ArgGroup::new("setting").required(true).multiple(true).args(["quota_bytes", "quota_files", "writer", "priority", "snapshots"])),
    after_help = "\
Examples:
  pandofs fileset set projects/kaveri --quota-bytes 20T --quota-files 5000000
  pandofs fileset set projects/kaveri --user asha --quota-bytes 500G
  pandofs fileset set projects/kaveri --writer sydney"
)]
pub struct SetCommand {
    /// The top directory of a fileset, or the root of the file system
    path: PathBuf,
    /// Limit the sum of the file sizes. K, M, G, T and P are powers of 1024. `none` or 0 removes the limit
    #[arg(long, value_name = "N", group = "quota", value_parser = parse_byte_limit)]
    quota_bytes: Option<u64>,
    /// Limit the number of files. `none` or 0 removes the limit
    #[arg(long, value_name = "N", group = "quota", value_parser = parse_file_limit)]
    quota_files: Option<u64>,
    /// Set the quota of this user, a name or a uid, within the fileset
    #[arg(long, requires = "quota", conflicts_with_all = ["writer", "priority", "snapshots"], value_parser = parse_user)]
    user: Option<u32>,
    /// Let only this site write, once it holds all changes of the previous writers. `any` lets all sites write
    #[arg(long, value_name = "SITE|any")]
    writer: Option<String>,
    /// Change the writer without waiting for other sites. Until they learn of it, the previous writer continues
    #[arg(long, requires = "writer")]
    force: bool,
    /// Give up a change of the writer after this time
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    timeout: Duration,
    /// The order in which file data is sent to other sites. This version has only `normal`
    #[arg(long)]
    priority: Option<Priority>,
    /// Whether snapshots include the fileset. This version has only `on`
    #[arg(long)]
    snapshots: Option<Switch>,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Priority {
    Normal,
    Low,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Switch {
    On,
    Off,
}

/// Show the usage and the policy of a fileset at this site, in all and for each user
#[derive(Args)]
#[command(after_help = "Example:\n  pandofs usage /mnt/pandofs/projects/kaveri")]
pub struct UsageCommand {
    /// Any file or directory in the fileset
    #[arg(default_value = ".")]
    path: PathBuf,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

fn parse_file_limit(text: &str) -> Result<u64, String> {
    let limit = if text == "none" { Some(0) } else { text.parse().ok() };
    limit.ok_or_else(|| format!("expected `none`, or a whole number from 0 to {}", u64::MAX))
}

fn parse_byte_limit(text: &str) -> Result<u64, String> {
    let (digits, unit) = text.split_at(text.find(|character: char| !character.is_ascii_digit()).unwrap_or(text.len()));
    let is_unit =
        |prefix: &&str| unit.eq_ignore_ascii_case(prefix) || unit == format!("{prefix}iB") && !prefix.is_empty();
    let exponent = ["", "K", "M", "G", "T", "P"].iter().position(is_unit);
    let limit =
        digits.parse::<u64>().ok().zip(exponent).and_then(|(count, exponent)| count.checked_mul(1 << (10 * exponent)));
    limit.or((text == "none").then_some(0)).ok_or_else(|| {
        "expected `none`, or a whole number of bytes below 2^64 with an optional K, M, G, T or P, such as 500G".into()
    })
}

fn parse_user(text: &str) -> Result<u32, String> {
    let find_user = || Some(User::from_name(text).ok()??.uid.as_raw());
    let uid = text.parse().ok().filter(|&uid| uid != u32::MAX).or_else(find_user);
    uid.ok_or_else(|| "this host knows no such user; expected a user name or a uid".into())
}

/// Follows symbolic links.
fn open_path(path: &Path) -> Result<MountedPath> {
    check_live_path(MountedPath::open(&path.canonicalize().unwrap_or_else(|_| path.into()))?, path)
}

fn open_path_for_change(path: &Path) -> Result<MountedPath> {
    check_live_path(MountedPath::open_for_change(path, true)?, path)
}

fn check_live_path(mounted: MountedPath, path: &Path) -> Result<MountedPath> {
    if mounted.path.iter().any(|name| name == SNAPSHOT_DIRECTORY_NAME) {
        bail!(UsageError(format!("PATH {path:?} is in a snapshot, which belongs to no fileset")));
    }
    Ok(mounted)
}

fn send_request(mounted: &MountedPath, request: FilesetRequest) -> Result<Vec<FilesetReport>> {
    let (summaries, site_names) =
        mounted.query_mount(|mount| mount.run_fileset_request(request))?.map_err(|error| match error {
            FilesetFailure::NotFileset
            | FilesetFailure::Policy(PolicyError::UnknownSite { .. } | PolicyError::RootFileset) => {
                anyhow::Error::new(UsageError(error.to_string()))
            }
            error => error.into(),
        })?;
    Ok(summaries.into_iter().map(|summary| FilesetReport::new(summary, &site_names)).collect())
}

impl FilesetCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Create { path, json } => create_fileset(&path, json),
            Self::Set(command) => command.run(),
            Self::List { path, json } => {
                let reports = send_request(&open_path(&path)?, FilesetRequest::List)?;
                if json { print_json(&reports) } else { print_line(format_filesets(&reports)) }
            }
        }
    }
}

fn create_fileset(path: &Path, is_json: bool) -> Result<()> {
    if path.symlink_metadata().is_ok() {
        bail!("{path:?} exists, and only a new directory can become a fileset");
    }
    let absolute =
        std::path::absolute(path).map_err(|error| UsageError(format!("PATH {path:?} is invalid: {error}")))?;
    let Some((parent, name)) =
        absolute.parent().zip(absolute.file_name()).filter(|&(_, name)| name != SNAPSHOT_DIRECTORY_NAME)
    else {
        bail!(UsageError(format!("PATH {path:?} does not end with a name that a directory can have")));
    };
    let mounted = open_path_for_change(parent)?;
    if mounted.path != mounted.directory {
        bail!(UsageError(format!("the parent of PATH {path:?} is not a directory")));
    }
    let mode = 0o777 & !umask(Mode::empty()).bits() as u16;
    let request = FilesetRequest::Create { name: name.as_bytes().to_vec().into(), mode };
    let reports = send_request(&mounted, request).with_context(|| format!("cannot create {path:?}"))?;
    if is_json { print_json(&reports[0]) } else { print_line(format!("Created the fileset {path:?}.")) }
}

impl SetCommand {
    fn run(self) -> Result<()> {
        if self.priority == Some(Priority::Low) {
            bail!(UsageError("`--priority low` is not supported by this version of PandoFS".into()));
        } else if self.snapshots == Some(Switch::Off) {
            bail!(UsageError("`--snapshots off` is not supported by this version of PandoFS".into()));
        }
        let mounted = open_path_for_change(&self.path)?;
        if mounted.path != mounted.directory {
            bail!(UsageError(format!("PATH {:?} is not a directory", self.path)));
        }
        let byte_quota = self.quota_bytes.map(|limit| PolicySetting::ByteQuota { uid: self.user, limit });
        let file_quota = self.quota_files.map(|limit| PolicySetting::FileQuota { uid: self.user, limit });
        let writer = self.writer.map(|name| WriterChange {
            site_name: Some(name).filter(|name| name != "any"),
            is_forced: self.force,
            timeout: self.timeout,
        });
        let request =
            FilesetRequest::SetPolicy { settings: byte_quota.into_iter().chain(file_quota).collect(), writer };
        let reports =
            send_request(&mounted, request).with_context(|| format!("cannot set the policy of {:?}", self.path))?;
        print_usage(&reports[0], self.json)
    }
}

impl UsageCommand {
    pub fn run(self) -> Result<()> {
        print_usage(&send_request(&open_path(&self.path)?, FilesetRequest::Describe)?[0], self.json)
    }
}

fn format_row(label: String, usage: UsageReport) -> [String; 5] {
    let format_bytes = |bytes| HumanBytes(bytes).to_string();
    [
        label,
        format_bytes(usage.bytes),
        usage.quota_bytes.map_or("-".into(), format_bytes),
        usage.file_count.to_string(),
        usage.quota_files.map_or("-".into(), |limit| limit.to_string()),
    ]
}

fn format_filesets(reports: &[FilesetReport]) -> String {
    let create_row = |report: &FilesetReport| {
        let [path, size, size_quota, files, file_quota] =
            format_row(report.path.clone().unwrap_or("?".into()), report.usage);
        let writer =
            report.handover_to.as_ref().map_or(report.writer.clone(), |site| format!("none, handover to {site}"));
        [path, size, size_quota, files, file_quota, writer]
    };
    let table = format_table(["FILESET", "SIZE", "QUOTA", "FILES", "QUOTA", "WRITER"], reports.iter().map(create_row));
    match reports.iter().any(|report| report.is_counting) {
        true => table + "\n\nThe site is still counting the files of an earlier release, so the figures are too low.",
        false => table,
    }
}

fn print_usage(report: &FilesetReport, is_json: bool) -> Result<()> {
    if is_json {
        return print_json(report);
    }
    print_line(format_filesets(std::slice::from_ref(report)))?;
    let rows = report.users.iter().map(|user| format_row(format_user(user.uid), user.usage));
    let table = format_table(["USER", "SIZE", "QUOTA", "FILES", "QUOTA"], rows);
    if report.users.is_empty() { Ok(()) } else { print_line(format_args!("\n{table}")) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn byte_limit_is_a_whole_number_with_a_binary_unit() {
        let valid = ["none", "0", "1000", "2k", "3M", "3MiB", "20T"].map(|text| parse_byte_limit(text).unwrap());
        assert_eq!(valid, [0, 0, 1000, 2048, 3 << 20, 3 << 20, 20 << 40]);
        for text in ["", "G", "-1", "1.5G", "1GB", "1iB", "1 G", "16384P", "18446744073709551616", "５"] {
            assert!(parse_byte_limit(text).is_err(), "{text}");
        }
    }
}
