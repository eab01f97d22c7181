//! Makes a live tree equal to another tree, by calls that share file data. It is repeatable.
//!
//! Each name changes in one transaction, from its earlier file to the copy. A directory is narrowed before it gets an entry, and has
//! its final owner and mode only after all that is below it.

mod directories;
mod exposure;
mod files;
mod placement;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::iter;
use std::rc::Rc;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use pandofs_client::{Error, NamespaceError};
use pandofs_protocol::{FileKind, Inode, Ownership};
use serde::{Deserialize, Serialize};

use self::directories::{FilledDirectory, is_disclosed};
use self::exposure::Exposure;
use super::CopySource;
use super::access::Guards;
use super::tree::{DIRECTORY_CONCURRENCY, LaterOwnerships, TreeFile};
use crate::AdminClient;

/// Its paths are relative to the parent of the target.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CopyReport {
    /// The files other than directories that were created or changed, and the sum of their sizes.
    pub file_count: u64,
    pub byte_count: u64,
    /// The files and directories that were deleted because the source lacks their names.
    pub deleted_count: u64,
    /// With their causes.
    pub failures: Vec<(Bytes, String)>,
    /// The copies that have less access than their sources, in place of the protection by a directory above those, or by
    /// their present ownership. Also the target of a clone that keeps its access to protect its other files.
    pub restricted_paths: Vec<Bytes>,
}

/// What a copy does with the names that its target already has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExistingNames {
    /// A name that the source has too is a failure.
    Keep,
    /// Those that the source lacks stay.
    Replace,
    ReplaceOrDelete,
}

/// A live directory that gets copies.
struct TargetDirectory {
    /// `None` for the parent of the target.
    parent: Option<Rc<Self>>,
    name: Bytes,
    inode: Inode,
    guards: Guards,
    exposure: Exposure,
    /// Whether this directory or one above it was taken from its owner.
    has_new_owner: bool,
    /// Whether it keeps a file which is not from the source, at any depth.
    has_other_files: Cell<bool>,
}

impl TargetDirectory {
    fn list_ancestors(&self) -> impl Iterator<Item = &Self> {
        iter::successors(Some(self), |directory| directory.parent.as_deref())
    }

    fn format_path(&self, name: &Bytes) -> Bytes {
        let names = iter::once(name).chain(self.list_ancestors().map(|directory| &directory.name));
        let mut names = Vec::from_iter(names.map(|name| &name[..]).filter(|name| !name.is_empty()));
        names.reverse();
        names.join(&b'/').into()
    }

    fn record_other_file(&self) {
        let unmarked = self.list_ancestors().take_while(|directory| !directory.has_other_files.get());
        unmarked.for_each(|directory| directory.has_other_files.set(true));
    }
}

/// One name in the target tree.
struct Target {
    parent: Rc<TargetDirectory>,
    name: Bytes,
    source: TreeFile,
    existing: Option<TreeFile>,
}

#[derive(Default)]
struct CopyState {
    report: CopyReport,
    /// The directories that remain to be filled.
    pending: Vec<Target>,
    /// The names of the source files that have several, by source inode.
    links: BTreeMap<Inode, Vec<Target>>,
    /// The copy of each such file.
    linked_inodes: BTreeMap<Inode, Inode>,
    /// What a quota has refused, by the inode of the parent.
    refused: BTreeMap<Inode, Vec<Target>>,
    /// Whether a file was replaced or deleted since the last attempt at `refused`.
    has_freed_space: bool,
    /// The directory of the target itself.
    top_inode: Option<Inode>,
    /// By depth.
    filled: BTreeMap<usize, Vec<FilledDirectory>>,
    /// Set after an error that would recur for all remaining files.
    is_stopped: bool,
}

struct TreeCopy<'a> {
    client: &'a AdminClient,
    existing_names: ExistingNames,
    /// Whether it restores a path to itself, which also reverts the changes of ownership since the snapshot.
    is_in_place: bool,
    deleted_count: Cell<u64>,
    state: RefCell<CopyState>,
}

/// A name in the live tree, and what it refers to.
pub struct CopyTarget {
    pub(super) parent: Inode,
    /// Empty for the root.
    pub(super) name: Bytes,
    pub existing: Option<TreeFile>,
    /// The names from the root, for the target of a restoration.
    pub(super) path: Option<Vec<Bytes>>,
}

impl AdminClient {
    /// The live path from the root with `names`, or `None` if it has no parent. It follows no symlink.
    pub async fn find_copy_target(&self, names: &[Bytes]) -> Result<Option<CopyTarget>, Error> {
        let parent = self.find_tree_file(None, &names[..names.len().saturating_sub(1)]).await?;
        let Some(parent) = parent.filter(TreeFile::is_directory) else { return Ok(None) };
        let (inode, name) = (parent.attributes.inode, names.last().cloned().unwrap_or_default());
        let existing =
            if names.is_empty() { Some(parent) } else { self.find_live_file(inode, &names[names.len() - 1..]).await? };
        Ok(Some(CopyTarget { parent: inode, name, existing, path: Some(names.to_vec()) }))
    }

    /// Makes `target` equal to `source`. The directories above the names that stay
    /// get no wider access. As with `cp -a`, a file gets its owner and group only if the user may set them.
    ///
    /// After an error, nothing has changed.
    pub async fn copy_tree(
        &self,
        CopySource { file, barriers, former_barriers, path: source_path }: CopySource,
        CopyTarget { parent, name, existing, path }: CopyTarget,
        existing_names: ExistingNames,
    ) -> Result<CopyReport, Error> {
        let guards =
            if name.is_empty() { Guards::new(self.get_credentials().uid) } else { self.fetch_guards(parent).await? };
        let is_in_place = path.is_some() && path == source_path;
        let (mut exposure, mut top_guards) = (Exposure::from_guards(guards.clone()), None);
        if let Some(reference) = file.get_snapshot_reference().filter(|_| is_in_place && !name.is_empty()) {
            let stable_guards = self.fetch_stable_guards(parent, reference.timestamp).await?;
            exposure = Exposure::new(former_barriers, stable_guards.clone());
            if existing.as_ref().is_none_or(|existing| !is_disclosed(&file, existing)) {
                // A user who has the parent open still needs the permission to search that.
                top_guards = Some(stable_guards.with_guard(self.fetch_ownership(parent).await?));
            }
        }
        let parent = Rc::new(TargetDirectory {
            parent: None,
            name: Bytes::new(),
            inode: parent,
            guards,
            exposure,
            has_new_owner: false,
            has_other_files: Cell::new(false),
        });
        let copy = TreeCopy {
            client: self,
            existing_names,
            is_in_place,
            deleted_count: Cell::new(0),
            state: RefCell::default(),
        };
        let later_ownerships = copy.fetch_later_ownerships(iter::once(&file)).await?;
        let mut top = Target { parent: parent.clone(), name, source: file, existing };
        copy.restrict_to_live(&mut top, &later_ownerships);
        copy.restrict_source(&mut top, &parent.guards, &barriers);
        top_guards.iter().for_each(|guards| copy.restrict_source(&mut top, guards, &parent.exposure.bypassed_barriers));
        copy.copy_all_entries(top).await;
        // The mode of a parent can deny the access to its children.
        while let Some((_, directories)) = copy.change_state(|state| state.filled.pop_last()) {
            copy.run_concurrently(directories, DIRECTORY_CONCURRENCY, async |each| copy.finish_directory(each).await)
                .await;
        }
        let mut report = CopyReport { deleted_count: copy.deleted_count.get(), ..copy.state.take().report };
        report.failures.sort();
        report.restricted_paths.sort();
        report.restricted_paths.dedup();
        Ok(report)
    }
}

impl TreeCopy<'_> {
    fn change_state<T>(&self, change: impl FnOnce(&mut CopyState) -> T) -> T {
        change(&mut self.state.borrow_mut())
    }

    fn deletes_others(&self) -> bool {
        self.existing_names == ExistingNames::ReplaceOrDelete
    }

    fn is_stopped(&self) -> bool {
        self.state.borrow().is_stopped
    }

    /// Runs that have started are completed, so that the report has all that they change.
    async fn run_concurrently<T>(&self, items: impl IntoIterator<Item = T>, limit: usize, run: impl AsyncFn(T)) {
        let items = items.into_iter().take_while(|_| !self.is_stopped());
        stream::iter(items).for_each_concurrent(limit, |item| run(item)).await;
    }

    /// What a quota has refused is repeated after all deletions and smaller replacements have made room.
    async fn copy_all_entries(&self, top: Target) {
        let mut groups = vec![vec![top]];
        while !groups.is_empty() {
            self.run_concurrently(groups, DIRECTORY_CONCURRENCY, async |group| self.copy_entries(group).await).await;
            while let targets = self.change_state(|state| std::mem::take(&mut state.pending))
                && !targets.is_empty()
            {
                self.run_concurrently(targets, DIRECTORY_CONCURRENCY, async |each| self.fill_directory(each).await)
                    .await;
            }
            let links = self.change_state(|state| std::mem::take(&mut state.links)).into_values();
            self.run_concurrently(links, DIRECTORY_CONCURRENCY, async |names| self.copy_links(names).await).await;
            groups = self.change_state(|state| std::mem::take(&mut state.refused)).into_values().collect();
            if !self.change_state(|state| std::mem::take(&mut state.has_freed_space)) || self.is_stopped() {
                for target in groups.drain(..).flatten() {
                    self.record_kept_target(&target, NamespaceError::QuotaExceeded.to_string());
                }
            }
        }
    }

    async fn fetch_later_ownerships(&self, sources: impl Iterator<Item = &TreeFile>) -> Result<LaterOwnerships, Error> {
        let references = sources.filter(|_| !self.is_in_place).filter_map(TreeFile::get_snapshot_reference);
        self.client.fetch_later_ownerships(references.collect()).await
    }

    /// A file in a snapshot is also protected by its ownerships in `later_ownerships`.
    fn restrict_to_live(&self, target: &mut Target, later_ownerships: &LaterOwnerships) {
        let (source, guards) = (&target.source, &target.parent.guards);
        let limits = later_ownerships.get(&source.attributes.inode).into_iter().flatten();
        let restrict = |ownership, &limit| guards.restrict_to_live(ownership, limit, source.is_directory());
        let restricted = limits.fold(source.attributes.get_ownership(), restrict);
        self.set_source_ownership(target, restricted);
    }

    /// Gives the source of `target` the ownership that replaces the protection by `barriers`.
    fn restrict_source(&self, target: &mut Target, guards: &Guards, barriers: &[Ownership]) {
        let original = target.source.attributes.get_ownership();
        let restricted = barriers.iter().fold(original, |ownership, &barrier| guards.restrict_copy(ownership, barrier));
        self.set_source_ownership(target, restricted);
    }

    fn set_source_ownership(&self, target: &mut Target, restricted: Ownership) {
        let (attributes, credentials) = (&mut target.source.attributes, self.client.get_credentials());
        let original = attributes.get_ownership();
        // The mode of a symlink has no effect.
        if restricted == original || attributes.kind == FileKind::Symlink {
            return;
        }
        (attributes.uid, attributes.mode) = (restricted.uid, restricted.mode as u16);
        if restricted.mode != original.mode || credentials.can_change_ids(restricted, Some(original.uid), None) {
            self.record_restriction(target);
        }
    }

    fn record_restriction(&self, target: &Target) {
        self.change_state(|state| state.report.restricted_paths.push(target.parent.format_path(&target.name)));
    }

    fn record_failure(&self, parent: &TargetDirectory, name: &Bytes, cause: String) {
        self.change_state(|state| state.report.failures.push((parent.format_path(name), cause)));
    }

    /// Stops the copy unless `error` concerns only one name.
    fn describe_error(&self, error: Error) -> String {
        if matches!(error, Error::Namespace(_) | Error::Content(_)) {
            return error.to_string();
        }
        self.change_state(|state| state.is_stopped = true);
        format!("{error}; the command has stopped, so further paths can be missing")
    }

    /// `target` remains as it was.
    fn record_kept_target(&self, target: &Target, cause: String) {
        target.existing.iter().for_each(|_| target.parent.record_other_file());
        self.record_failure(&target.parent, &target.name, cause);
    }

    fn record_refusal(&self, target: Target, error: Error) {
        match error {
            Error::Namespace(NamespaceError::QuotaExceeded) => {
                self.change_state(|state| state.refused.entry(target.parent.inode).or_default().push(target))
            }
            error => self.record_kept_target(&target, self.describe_error(error)),
        }
    }
}
