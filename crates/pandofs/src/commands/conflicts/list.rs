//! `pandofs conflicts list`.

use std::collections::BTreeMap;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use nix::unistd::User;
use pandofs_client::{Client, Conflict, ConflictKind, Credentials, FileKind};
use pandofs_runtime_host::{Identity, run_with_router};
use serde::Serialize;

use crate::arguments::load_cluster;
use crate::mounted_path::MountedPath;
use crate::output::{escape_path, format_time, print_json, print_line};

/// List the conflicts of a subtree, in path order
#[derive(Args)]
#[command(after_help = "\
Kinds:
  name_clash        Two objects took one name, and this one got a suffix
  concurrent_write  Two sites wrote one file, and this is the older version
  revived           One site deleted this while another wrote to it or inside it
  move_undone       A move of this directory would have formed a cycle, and had no effect
  rename_lost       Two sites moved or renamed this, and the older call had no effect
  access_race       Two sites changed the owner, group or mode of this, and it has only the permissions that both allow.
                    Or a race took it out of a private directory, and the merge has restricted it

Examples:
  pandofs conflicts list /mnt/pandofs/project --user asha
  pandofs conflicts list --cluster /etc/pandofs --site austin --json")]
pub struct ListCommand {
    /// A file or directory on a mount [default: .]; with --cluster, a directory relative to the root [default: the root]
    path: Option<PathBuf>,
    /// Only the objects of this owner, a name or a number
    #[arg(long, value_parser = parse_user)]
    user: Option<u32>,
    /// Use no mount, but the administrator's credentials in this directory
    #[arg(long, value_name = "DIR", requires = "site")]
    cluster: Option<PathBuf>,
    /// The site to ask
    #[arg(long, requires = "cluster")]
    site: Option<String>,
    /// Print one JSON array
    #[arg(long)]
    json: bool,
}

const RESOLUTION_HINT: &str = "
For a path with a conflict suffix, run `pandofs conflicts resolve PATH --keep this|other|both` on a mount.
For an access race, run `chmod` or `chown`, or confirm the result with `pandofs conflicts resolve PATH --keep this`.
Other entries need no action.";

/// In paths, bytes that are not UTF-8 become U+FFFD.
#[derive(Serialize)]
struct ConflictReport {
    kind: ConflictKind,
    path: String,
    /// The exact bytes, if `path` does not represent them.
    #[serde(skip_serializing_if = "Option::is_none")]
    path_hex: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    local_path: Option<String>,
    intended_path: Option<String>,
    inode: u64,
    is_directory: bool,
    site: Option<String>,
    time: String,
    uid: u32,
    owner: String,
    description: String,
    #[serde(skip)]
    escaped_path: String,
}

impl ListCommand {
    pub fn run(self) -> Result<()> {
        let conflicts: Vec<_> = match self.cluster.as_ref().zip(self.site.as_ref()) {
            Some((cluster, site)) => self.query_site(cluster, site)?.into_iter().map(|each| (each, None)).collect(),
            None => {
                let conflicts = MountedPath::open(self.path.as_deref().unwrap_or(".".as_ref()))?.list_conflicts()?;
                conflicts.into_iter().map(|each| (each.conflict, Some(each.local_path))).collect()
            }
        };
        let mut owner_names = BTreeMap::new();
        let selected = conflicts.into_iter().filter(|(conflict, _)| self.user.is_none_or(|uid| uid == conflict.uid));
        let reports = Vec::from_iter(selected.map(|(conflict, local_path)| {
            let owner = owner_names.entry(conflict.uid).or_insert_with(|| get_user_name(conflict.uid));
            create_report(conflict, local_path, owner.clone())
        }));
        if self.json {
            print_json(&reports)
        } else if reports.is_empty() {
            print_line("No conflicts.")
        } else {
            for ConflictReport { escaped_path, description, time, owner, .. } in &reports {
                print_line(format_args!("{escaped_path}\n    {description}\n    {time}, owner {owner}"))?;
            }
            print_line(RESOLUTION_HINT)
        }
    }

    fn query_site(&self, cluster_path: &Path, site_name: &str) -> Result<Vec<Conflict>> {
        let cluster = load_cluster(cluster_path)?;
        let (site, path) = (cluster.find_site(site_name)?, self.path.clone().unwrap_or_else(|| "/".into()));
        let conflicts = run_with_router(&cluster, Identity::Administrator, async |router| {
            let client = Client::new(router, site, Credentials::ROOT);
            client.list_conflicts(client.resolve_path(path.as_os_str().as_bytes()).await?).await
        })?;
        conflicts.with_context(|| format!("cannot list the conflicts of {path:?} at {site_name}"))
    }
}

fn parse_user(text: &str) -> Result<u32, String> {
    let uid = User::from_name(text).ok().flatten().map(|user| user.uid.as_raw());
    uid.or_else(|| text.parse().ok()).ok_or_else(|| "expected the name of a user of this machine, or a number".into())
}

fn get_user_name(uid: u32) -> String {
    User::from_uid(uid.into()).ok().flatten().map_or_else(|| uid.to_string(), |user| user.name)
}

fn create_report(conflict: Conflict, local_path: Option<PathBuf>, owner: String) -> ConflictReport {
    let path = &conflict.path;
    ConflictReport {
        kind: conflict.kind,
        path: String::from_utf8_lossy(path).into(),
        path_hex: str::from_utf8(path).is_err().then(|| format!("{path:x}")),
        escaped_path: escape_path(local_path.as_ref().map_or(path, |local_path| local_path.as_os_str().as_bytes())),
        local_path: local_path.map(|local_path| local_path.to_string_lossy().into()),
        intended_path: conflict.intended_path.as_ref().map(|path| String::from_utf8_lossy(path).into()),
        inode: conflict.inode.0,
        is_directory: conflict.file_kind == FileKind::Directory,
        time: format_time(conflict.time),
        uid: conflict.uid,
        owner,
        description: describe_conflict(&conflict),
        site: conflict.site_name,
    }
}

fn describe_conflict(conflict: &Conflict) -> String {
    let site = conflict.site_name.as_deref().unwrap_or("another site");
    let is_directory = conflict.file_kind == FileKind::Directory;
    let noun = if is_directory { "directory" } else { "file" };
    let intended = conflict.intended_path.as_deref().map(escape_path);
    let intended = intended.as_deref().unwrap_or("a path that is deleted or not readable");
    match conflict.kind {
        ConflictKind::NameClash => {
            format!("Name clash: {site} named this {noun} {intended}, which another site also used.")
        }
        ConflictKind::ConcurrentWrite => {
            format!("Concurrent write: {site} saved this version of {intended}, and a newer one kept the name.")
        }
        ConflictKind::Revived if is_directory => {
            "Revived: one site deleted this directory while another wrote inside it.".into()
        }
        ConflictKind::Revived => format!("Revived: {site} wrote this file while another site deleted it."),
        ConflictKind::MoveUndone => {
            format!("Move undone: {site} moved this directory to {intended}, which another site moved inside it.")
        }
        ConflictKind::RenameLost => {
            format!("Rename lost: {site} moved this {noun} to {intended}, but another site moved it here later.")
        }
        ConflictKind::AccessRace => format!(
            "Access race: {site} and another site changed the owner, group or mode of this {noun}, or their race took it \
             out of a private directory. It has only the permissions that both allow. Run chmod to change them."
        ),
    }
}
