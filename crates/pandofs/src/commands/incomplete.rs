//! `pandofs incomplete`.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use indicatif::HumanBytes;
use pandofs_dev::UsageError;
use pandofs_fuse::{IncompleteEntry, LastCompleteVersion, MountControl};
use serde_json::json;

use crate::mounted_path::{MountedPath, to_path};
use crate::output::{escape_path, format_table, print_json, print_line};
use crate::resolved_path::{ResolvedPath, format_descriptor_path};

/// Find files whose data has not arrived from another site, and get their earlier content
#[derive(Subcommand)]
#[command(after_help = "\
Examples:
  pandofs incomplete list /mnt/pandofs/project
  pandofs incomplete recover /mnt/pandofs/project/top.gds")]
pub enum IncompleteCommand {
    List(ListCommand),
    Recover(RecoverCommand),
}

/// List the files that cannot be read in full while the site that wrote them is unreachable
#[derive(Args)]
#[command(after_help = "Example:\n  pandofs incomplete list /mnt/pandofs/project --json")]
pub struct ListCommand {
    /// A file or directory on a mount
    #[arg(default_value = ".")]
    path: PathBuf,
    /// Print one JSON array
    #[arg(long)]
    json: bool,
}

/// Copy the last content of an incomplete file that this site holds in full. The file itself does not change
#[derive(Args)]
#[command(after_help = "Example:\n  pandofs incomplete recover /mnt/pandofs/project/top.gds --output /tmp/top.gds")]
pub struct RecoverCommand {
    /// A file on a mount
    path: PathBuf,
    /// The file to create, or - for standard output [default: PATH.last-complete]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

impl IncompleteCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::List(command) => command.run(),
            Self::Recover(command) => command.run(),
        }
    }
}

fn format_path(path: &Path) -> String {
    escape_path(path.as_os_str().as_bytes())
}

impl ListCommand {
    fn run(self) -> Result<()> {
        let mounted = MountedPath::open(&self.path)?;
        let entries = mounted.query_mount(MountControl::list_incomplete_files)?;
        let get_path = |entry: &IncompleteEntry| mounted.directory.join(to_path(&entry.relative_path));
        let mut files = Vec::from_iter(entries.into_iter().map(|entry| (get_path(&entry), entry)));
        files.retain(|(path, _)| path.starts_with(&mounted.path));
        if self.json {
            let describe = |(path, entry): &(PathBuf, IncompleteEntry)| json!({ "path": path.to_string_lossy(), "size": entry.size, "site": entry.site_name });
            return print_json(&Vec::from_iter(files.iter().map(describe)));
        }
        if files.is_empty() {
            return print_line("This site holds all data of these files.");
        }
        let rows = files
            .into_iter()
            .map(|(path, entry)| [entry.site_name, HumanBytes(entry.size).to_string(), format_path(&path)]);
        print_line(format_table(["WRITTEN AT", "SIZE", "PATH"], rows))?;
        print_line("\nTo get the last complete content of a file, run `pandofs incomplete recover PATH`.")
    }
}

impl RecoverCommand {
    fn run(self) -> Result<()> {
        let mounted = MountedPath::open_for_change(&self.path, true)?;
        let Some(name) = mounted.path.file_name().filter(|_| mounted.path.is_file()) else {
            bail!(UsageError(format!("PATH {:?} is not a regular file", self.path)));
        };
        let (size, mtime_seconds) = match mounted.query_mount(|mount| mount.open_last_complete_version(name))? {
            LastCompleteVersion::Current => bail!("this site holds all data of {:?}; read the file itself", self.path),
            LastCompleteVersion::Absent => {
                bail!("this site holds no earlier content of {:?} that you may read", self.path)
            }
            LastCompleteVersion::Earlier { size, mtime_seconds } => (size, mtime_seconds),
        };
        let output_path = self.output.unwrap_or_else(|| self.path.with_added_extension("last-complete"));
        if output_path == Path::new("-") {
            return copy_version(&mounted, size, &mut io::stdout().lock());
        }
        // The earlier content may have been more private than the current one.
        let resolved = ResolvedPath::resolve_for_change(&output_path, false)?;
        let stable_path = format_descriptor_path(&resolved.directory).join(&resolved.remainder);
        ensure!(resolved.remainder.iter().count() <= 1, "the directory of {output_path:?} does not exist");
        let output = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&stable_path);
        let mut output: File = output.with_context(|| format!("cannot create {output_path:?}"))?;
        if let Err(error) = copy_version(&mounted, size, &mut output).and_then(|()| Ok(output.sync_all()?)) {
            let _ = fs::remove_file(&stable_path);
            return Err(error);
        }
        print_line(format!("Wrote {} with mtime @{mtime_seconds} to {}.", HumanBytes(size), format_path(&output_path)))
    }
}

fn copy_version(mounted: &MountedPath, size: u64, output: &mut impl Write) -> Result<()> {
    let mut offset = 0;
    while offset < size {
        let data = mounted.query_mount(|mount| mount.read_opened_version(offset))?;
        output.write_all(&data).context("cannot write the output")?;
        offset += data.len() as u64;
    }
    output.flush().context("cannot write the output")
}
