//! The control commands behind `pandofs snapshot`. A path is a list of names, relative to the directory of the command.

use std::time::Duration;

use bytes::Bytes;
use pandofs_admin::{CopyReport, ExistingNames, TreeDiff, TreeFile};
use pandofs_client::{Error, FileKind, Inode, NamespaceError};
use pandofs_progress::format_site_name;
use pandofs_protocol::{SNAPSHOT_DIRECTORY_NAME, Snapshot, SnapshotKind, SnapshotStatus, find_snapshot};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::control::OUTDATED_COMMAND_MESSAGE;

#[derive(Serialize, Deserialize)]
pub enum SnapshotCommand {
    Create {
        name: String,
        lifetime: Option<Duration>,
    },
    List,
    Delete {
        name: String,
    },
    OutdatedDiff(Vec<Bytes>, String, Option<String>),
    OutdatedRestore(Vec<Bytes>, String, Vec<Bytes>, bool),
    /// Without `to`, it compares with the live tree.
    Diff {
        path: Vec<Bytes>,
        from: String,
        to: Option<String>,
    },
    Restore {
        path: Vec<Bytes>,
        from: String,
        target: Vec<Bytes>,
        deletes_others: bool,
        /// The path and the content of each symlink that the resolution of `path` has followed.
        followed_links: Vec<(Vec<Bytes>, Bytes)>,
    },
}

#[derive(Serialize, Deserialize)]
pub enum SnapshotOutput {
    /// Those that were created, listed or deleted, with the names of their origins.
    Snapshots(Vec<(SnapshotStatus, String)>),
    Changes(TreeDiff),
    Restored {
        report: CopyReport,
        undo_snapshot: Option<String>,
    },
}

#[derive(Debug, thiserror::Error, Serialize, Deserialize)]
pub enum SnapshotFailure {
    #[error("there is no snapshot named {0:?} at this site; `pandofs snapshot list` shows the names")]
    UnknownName(String),
    #[error("a snapshot named {0:?} already exists")]
    DuplicateName(String),
    #[error("only root and the user who created the snapshot {0:?} may delete it")]
    NotOwner(String),
    #[error("the snapshot {0:?} belongs to a retired site; `pandofs snapshot release` deletes it")]
    RetiredSite(String),
    #[error("the path does not exist in the snapshot {0:?}")]
    MissingSource(String),
    #[error("the parent directory of the target does not exist; create it, or restore it instead")]
    MissingParent,
    #[error("--to names a directory, but the source is none; give the path that the restored file is to have")]
    TargetIsDirectory,
    #[error(
        "a path leads through `.snapshot`, which is read-only; give the path that the file has or had in the live tree"
    )]
    PathInSnapshot,
    #[error("the mount is read-only")]
    ReadOnlyMount,
    #[error("{0}")]
    Call(String),
    #[error(
        "the path leads through the symbolic link {0:?}, which was different or absent in the snapshot; give the path without that link"
    )]
    ChangedLink(String),
}

impl From<Error> for SnapshotFailure {
    fn from(error: Error) -> Self {
        Self::Call(error.to_string())
    }
}

/// `failure` tells that the path with `names` does not exist.
fn explain_absence(names: &[Bytes], failure: SnapshotFailure) -> SnapshotFailure {
    if names.iter().any(|name| name == SNAPSHOT_DIRECTORY_NAME) { SnapshotFailure::PathInSnapshot } else { failure }
}

impl Context {
    pub(crate) async fn run_snapshot_command(
        &self,
        directory: Inode,
        command: SnapshotCommand,
    ) -> Result<SnapshotOutput, SnapshotFailure> {
        let client = self.get_admin_client();
        let snapshots = match command {
            SnapshotCommand::List => client.list_snapshot_statuses().await?,
            SnapshotCommand::OutdatedDiff(..) | SnapshotCommand::OutdatedRestore(..) => {
                return Err(SnapshotFailure::Call(OUTDATED_COMMAND_MESSAGE.into()));
            }
            SnapshotCommand::Diff { path, from, to } => {
                if to.is_none() {
                    self.client.commit_for_user().await?;
                }
                let (names, from) = (self.resolve_names(directory, path).await?, self.find_named_snapshot(from).await?);
                let to = if let Some(name) = to { Some(self.find_named_snapshot(name).await?) } else { None };
                let (old, new) = (
                    client.find_tree_file(Some(&from), &names).await?,
                    client.find_tree_file(to.as_ref(), &names).await?,
                );
                old.as_ref()
                    .or(new.as_ref())
                    .ok_or_else(|| explain_absence(&names, SnapshotFailure::MissingSource(from.definition.name)))?;
                return Ok(SnapshotOutput::Changes(client.diff_trees(old, new).await?));
            }
            _ if self.mount.flags.is_read_only => return Err(SnapshotFailure::ReadOnlyMount),
            SnapshotCommand::Create { name, lifetime } => {
                vec![self.fetch_snapshot_status(self.take_snapshot(name, lifetime).await?).await?]
            }
            SnapshotCommand::Delete { name } => {
                let status = self.fetch_snapshot_status(self.find_named_snapshot(name.clone()).await?).await?;
                if status.snapshot.definition.kind == SnapshotKind::Retirement {
                    return Err(SnapshotFailure::RetiredSite(name));
                }
                match client.delete_snapshot(&status.snapshot).await {
                    Err(Error::Namespace(NamespaceError::NotPermitted)) => return Err(SnapshotFailure::NotOwner(name)),
                    result => result?,
                }
                self.mount.snapshots.known_snapshots.take();
                vec![status]
            }
            SnapshotCommand::Restore { path, from, target, deletes_others, followed_links } => {
                let (names, from) = (self.resolve_names(directory, path).await?, self.find_named_snapshot(from).await?);
                for (path, content) in followed_links {
                    self.check_followed_link(&from, &self.resolve_names(directory, path).await?, &content).await?;
                }
                return self
                    .restore_tree(&from, &names, &self.resolve_names(directory, target).await?, deletes_others)
                    .await;
            }
        };
        let site_names = self.client.get_router().layout.list_site_names();
        let describe = |status: SnapshotStatus| {
            let site_name = format_site_name(&site_names, status.snapshot.definition.origin);
            (status, site_name)
        };
        Ok(SnapshotOutput::Snapshots(snapshots.into_iter().map(describe).collect()))
    }

    /// A target that does not exist needs no snapshot to undo its restoration.
    async fn restore_tree(
        &self,
        from: &Snapshot,
        names: &[Bytes],
        target: &[Bytes],
        deletes_others: bool,
    ) -> Result<SnapshotOutput, SnapshotFailure> {
        let (client, mut undo_snapshot) = (self.get_admin_client(), None);
        let source = client.find_snapshot_source(from, names).await?;
        let source = source
            .ok_or_else(|| explain_absence(names, SnapshotFailure::MissingSource(from.definition.name.clone())))?;
        self.client.commit_for_user().await?;
        let location = client.find_copy_target(target).await?;
        let location = location.ok_or_else(|| explain_absence(target, SnapshotFailure::MissingParent))?;
        if let Some(existing) = &location.existing {
            if existing.is_directory() && !source.file.is_directory() && target != names {
                return Err(SnapshotFailure::TargetIsDirectory);
            }
            undo_snapshot = Some(client.create_undo_snapshot().await?.definition.name);
        }
        let existing_names = if deletes_others { ExistingNames::ReplaceOrDelete } else { ExistingNames::Replace };
        Ok(SnapshotOutput::Restored {
            report: client.copy_tree(source, location, existing_names).await?,
            undo_snapshot,
        })
    }

    /// Fails unless `snapshot` has a symlink with `content` at `names`. Otherwise the user's path meant another file then.
    async fn check_followed_link(
        &self,
        snapshot: &Snapshot,
        names: &[Bytes],
        content: &Bytes,
    ) -> Result<(), SnapshotFailure> {
        match self.get_admin_client().find_tree_file(Some(snapshot), names).await? {
            Some(TreeFile { attributes, contents: Some((former_content, _)), .. })
                if attributes.kind == FileKind::Symlink && former_content == content =>
            {
                Ok(())
            }
            _ => Err(explain_absence(
                names,
                SnapshotFailure::ChangedLink(String::from_utf8_lossy(&names.join(&b'/')).into()),
            )),
        }
    }

    /// The snapshot includes the unsaved edits of this mount.
    async fn take_snapshot(&self, name: String, lifetime: Option<Duration>) -> Result<Snapshot, SnapshotFailure> {
        self.client.commit_for_user().await?;
        self.mount.snapshots.known_snapshots.take();
        match self.get_admin_client().create_snapshot(&name, lifetime).await {
            Err(Error::Namespace(NamespaceError::AlreadyExists)) => Err(SnapshotFailure::DuplicateName(name)),
            result => Ok(result?),
        }
    }

    /// `snapshot` can have expired since it was read.
    async fn fetch_snapshot_status(&self, snapshot: Snapshot) -> Result<SnapshotStatus, Error> {
        let mut statuses = self.get_admin_client().list_snapshot_statuses().await?.into_iter();
        let status = statuses.find(|status| status.snapshot.definition.id == snapshot.definition.id);
        Ok(status.unwrap_or(SnapshotStatus { snapshot, is_complete: false, space: None }))
    }

    async fn find_named_snapshot(&self, name: String) -> Result<Snapshot, SnapshotFailure> {
        find_snapshot(&self.fetch_snapshots().await?, name.as_bytes())
            .cloned()
            .ok_or(SnapshotFailure::UnknownName(name))
    }

    /// The names from the root.
    async fn resolve_names(&self, directory: Inode, path: Vec<Bytes>) -> Result<Vec<Bytes>, Error> {
        Ok(self.client.get_path(directory).await?.into_iter().map(|component| component.name).chain(path).collect())
    }
}
