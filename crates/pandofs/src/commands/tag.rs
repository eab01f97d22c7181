//! `pandofs tag`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use clap::{Args, Subcommand};
use pandofs_admin::{Tag, TagRecord, is_valid_tag_name};
use pandofs_client::FileTime;
use pandofs_dev::UsageError;
use pandofs_fuse::TagRequest;
use pandofs_protocol::{MAX_SNAPSHOT_NAME_BYTES, TAG_DIRECTORY_NAME};
use serde::Serialize;

use super::user_snapshots::format_user;
use crate::output::{escape_path, format_table, format_time, print_json, print_line};
use crate::tree_path::TreePath;

/// Create, list, verify and delete tags: immutable copies of directories in /.tags
#[derive(Subcommand)]
#[command(after_help = "Example:\n  pandofs tag create tapeout-b0 projects/kaveri\n  ls .tags/tapeout-b0")]
pub enum TagCommand {
    /// Make an immutable copy of a directory at /.tags/NAME, which is identical at all sites
    ///
    /// The copy has the state of one instant, and shares all file data with its source. It keeps the modes of its source, except
    /// that its top excludes the users who could not reach the source.
    #[command(after_help = "Example:\n  pandofs tag create tapeout-b0 /mnt/pandofs/projects/kaveri")]
    Create {
        #[arg(value_parser = parse_name)]
        name: String,
        /// A directory on a mount, or in one of its snapshots
        directory: PathBuf,
        /// Print the result as JSON
        #[arg(long)]
        json: bool,
    },
    /// List the tags, and the sites that hold each in full
    #[command(after_help = "Example:\n  pandofs tag list /mnt/pandofs")]
    List(MountArguments),
    /// Check that a tag is as it was created
    #[command(after_help = "Example:\n  pandofs tag verify tapeout-b0 /mnt/pandofs")]
    Verify {
        name: String,
        #[command(flatten)]
        mount: MountArguments,
    },
    /// Delete a tag at all sites. Only its creator and root may
    #[command(after_help = "Example:\n  pandofs tag delete tapeout-b0 /mnt/pandofs")]
    Delete {
        name: String,
        #[command(flatten)]
        mount: MountArguments,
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

fn parse_name(text: &str) -> Result<String, String> {
    is_valid_tag_name(text).then(|| text.into()).ok_or(format!(
        "expected 1 to {MAX_SNAPSHOT_NAME_BYTES} bytes without `/`, control characters, a leading `.`, and leading or trailing spaces"
    ))
}

#[derive(Serialize)]
struct TagRow {
    name: String,
    owner: String,
    source: Option<String>,
    time: Option<String>,
    digest: Option<String>,
    sites: Vec<SiteRow>,
}

#[derive(Serialize)]
struct SiteRow {
    name: String,
    is_complete: bool,
}

impl TagRow {
    fn new(Tag { name, owner_uid, record, sites }: Tag) -> Self {
        let time = record.as_ref().map(|record| format_time(FileTime::from_nanoseconds(record.created_at)));
        let (source, digest) = record.map(|TagRecord { source, digest, .. }| (source, digest)).unzip();
        let sites = sites.into_iter().map(|(name, is_complete)| SiteRow { name, is_complete }).collect();
        Self { name, owner: format_user(owner_uid), source, time, digest, sites }
    }

    fn format_complete_sites(&self) -> String {
        let names = Vec::from_iter(self.sites.iter().filter(|site| site.is_complete).map(|site| &site.name[..]));
        if names.is_empty() { "-".into() } else { names.join(",") }
    }
}

fn query_tags(tree: &TreePath, request: TagRequest) -> Result<Vec<TagRow>> {
    Ok(tree.query_mount(|mount| mount.run_tag_request(request))??.into_iter().map(TagRow::new).collect())
}

fn print_tag(mut rows: Vec<TagRow>, is_json: bool, describe: fn(&TagRow) -> String) -> Result<()> {
    let row = rows.pop().context("the mount has not returned the tag")?;
    if is_json { print_json(&row) } else { print_line(describe(&row)) }
}

impl MountArguments {
    fn query_tags(&self, request: TagRequest) -> Result<Vec<TagRow>> {
        TreePath::check_existence(&self.path, "PATH")?;
        query_tags(&TreePath::resolve(&self.path)?, request)
    }
}

impl TagCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Create { name, directory, json } => {
                // The tag of a symbolic link to a directory is that of the directory.
                TreePath::check_existence(&directory, "DIRECTORY")?;
                let tree = TreePath::resolve_for_change(&directory, true)?;
                if !tree.path.is_dir() {
                    bail!(UsageError(format!("DIRECTORY {directory:?} is not a directory")));
                }
                let rows = query_tags(&tree, TagRequest::Create { name, source: tree.list_names(&tree)? });
                print_tag(rows.with_context(|| format!("cannot tag {directory:?}"))?, json, |row| {
                    format!("Created /{TAG_DIRECTORY_NAME}/{}. `pandofs sync` waits until all sites have it.", row.name)
                })
            }
            Self::List(mount) if mount.json => print_json(&mount.query_tags(TagRequest::List)?),
            Self::List(mount) => {
                let format_row = |row: TagRow| {
                    let sites = row.format_complete_sites();
                    let source = row.source.map_or("(incomplete)".into(), |path| escape_path(path.as_bytes()));
                    [row.name, row.time.unwrap_or("-".into()), row.owner, sites, source]
                };
                let rows = mount.query_tags(TagRequest::List)?.into_iter().map(format_row);
                print_line(format_table(["NAME", "TIME", "OWNER", "COMPLETE AT", "SOURCE"], rows))
            }
            Self::Verify { name, mount } => {
                print_tag(mount.query_tags(TagRequest::Verify { name })?, mount.json, |row| {
                    format!("The tag {} is unchanged. It is complete at: {}.", row.name, row.format_complete_sites())
                })
            }
            Self::Delete { name, mount } => {
                print_tag(mount.query_tags(TagRequest::Delete { name })?, mount.json, |row| {
                    format!("Deleted the tag {}.", row.name)
                })
            }
        }
    }
}
