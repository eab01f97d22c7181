//! `pandofs conflicts`.

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use pandofs_client::{Client, Conflict, ConflictKind, Credentials};
use pandofs_host::{Identity, run_with_router};
use serde::Serialize;

use crate::arguments::ClusterArgument;
use crate::output::{escape_path, format_table, print_json, print_line};

/// Inspect the results of concurrent changes at different sites
#[derive(Subcommand)]
pub enum ConflictsCommand {
    List(ListCommand),
}

/// List the conflicts that one site shows, in path order
#[derive(Args)]
#[command(after_help = "\
Kinds:
  name_clash        Two objects took one name, and this one got a suffix
  concurrent_write  Two sites wrote one file, and this is the older version
  revived           One site deleted this while another wrote to it or inside it
  move_undone       A move of this directory would have formed a cycle, and had no effect

Example:
  pandofs conflicts list --cluster /etc/pandofs --site austin --json")]
pub struct ListCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The site to ask
    #[arg(long)]
    site: String,
    /// Print one JSON array
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct ConflictReport {
    kind: ConflictKind,
    /// Relative to the root. Bytes that are not UTF-8 become U+FFFD.
    path: String,
    /// The exact bytes, if `path` does not represent them.
    #[serde(skip_serializing_if = "Option::is_none")]
    path_hex: Option<String>,
    inode: u64,
}

impl ConflictsCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::List(command) => command.run(),
        }
    }
}

impl ListCommand {
    fn run(self) -> Result<()> {
        let cluster = self.cluster.load()?;
        let site = cluster.find_site(&self.site)?;
        let conflicts = run_with_router(&cluster, Identity::Administrator, async |router| {
            Client::new(router, site, Credentials::ROOT).list_conflicts().await
        })?;
        let mut conflicts = conflicts.with_context(|| format!("cannot list the conflicts of {}", self.site))?;
        conflicts.sort_by(|first, second| (&first.path, first.kind).cmp(&(&second.path, second.kind)));
        if self.json {
            print_json(&Vec::from_iter(conflicts.iter().map(create_report)))
        } else if conflicts.is_empty() {
            print_line("No conflicts.")
        } else {
            let rows =
                conflicts.iter().map(|conflict| [get_kind_name(conflict.kind).into(), escape_path(&conflict.path)]);
            print_line(format_table(["KIND", "PATH"], rows))
        }
    }
}

fn create_report(Conflict { kind, path, inode }: &Conflict) -> ConflictReport {
    ConflictReport {
        kind: *kind,
        path: String::from_utf8_lossy(path).into(),
        path_hex: str::from_utf8(path).is_err().then(|| format!("{path:x}")),
        inode: inode.0,
    }
}

fn get_kind_name(kind: ConflictKind) -> &'static str {
    match kind {
        ConflictKind::NameClash => "name_clash",
        ConflictKind::ConcurrentWrite => "concurrent_write",
        ConflictKind::Revived => "revived",
        ConflictKind::MoveUndone => "move_undone",
    }
}
