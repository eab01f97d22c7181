//! Makes a live tree equal to another tree, by ordinary calls that share file data. It is repeatable, but not atomic.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use pandofs_client::{Error, NamespaceError, expect_reply};
use pandofs_protocol::{
    AttributeChanges, Attributes, Call, FileCopy, FileKind, Inode, NewContent, NewFile, TimeUpdate, XattrMode,
};
use serde::{Deserialize, Serialize};

use super::tree::{DIRECTORY_CONCURRENCY, TreeFile, join_path};
use crate::AdminClient;

/// The calls for single files that one directory has in flight.
const FILE_CONCURRENCY: usize = 8;
/// The mode bits that the owner needs to fill a directory.
const OWNER_ACCESS: u16 = 0o700;
const KEPT_ACCESS_MESSAGE: &str =
    "the directory keeps its owner, group and mode, since they protect files that the snapshot lacks";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CopyReport {
    /// The files other than directories that were created or changed, and the sum of their sizes.
    pub file_count: u64,
    pub byte_count: u64,
    /// The files and directories that were deleted because the source lacks their names.
    pub deleted_count: u64,
    /// Paths relative to the parent of the target, and the causes.
    pub failures: Vec<(Bytes, String)>,
}

/// One name in the target tree.
struct Target {
    parent: Inode,
    name: Bytes,
    path: Bytes,
    source: TreeFile,
    existing: Option<TreeFile>,
}

impl Target {
    /// The existing file, if it already has the content of the source.
    fn find_equal_file(&self) -> Option<&TreeFile> {
        let describe =
            |file: &TreeFile| Some((file.attributes.kind, file.attributes.device, file.contents.as_ref()?.0.clone()));
        self.existing.as_ref().filter(|existing| match describe(existing).zip(describe(&self.source)) {
            Some((existing, source)) => existing == source,
            None => [existing, &self.source]
                .map(|file| (file.attributes.inode, file.attributes.version))
                .is_sorted_by(PartialEq::eq),
        })
    }

    fn to_copy(&self) -> Result<FileCopy, Error> {
        let (content, xattrs) = self.source.contents.clone().ok_or(NamespaceError::AccessDenied)?;
        let Attributes { kind, device, atime, mtime, .. } = self.source.attributes;
        let file = match kind {
            FileKind::Regular => NewFile::Regular(NewContent { manifest: content, ..NewContent::EMPTY }),
            FileKind::Symlink => NewFile::Symlink { target: content },
            _ => NewFile::Special { kind, device },
        };
        Ok(FileCopy {
            name: self.name.clone(),
            file,
            ownership: self.source.attributes.get_ownership(),
            atime,
            mtime,
            xattrs,
        })
    }
}

struct TreeCopy<'a> {
    client: &'a AdminClient,
    deletes_others: bool,
    report: RefCell<CopyReport>,
    /// The directories that remain to be filled.
    pending: RefCell<Vec<Target>>,
    /// The filled directories with their inodes, by the depth of their paths.
    filled: RefCell<BTreeMap<usize, Vec<(Target, Inode)>>>,
    /// The names of the source files that have several, by source inode.
    links: RefCell<BTreeMap<Inode, Vec<Target>>>,
    /// The existing files with several names that stand for a source file.
    reused_inodes: RefCell<BTreeSet<Inode>>,
    /// The paths of the directories that keep a file which is not from the source, at any depth.
    mixed_paths: RefCell<BTreeSet<Bytes>>,
}

impl AdminClient {
    /// Makes the path from the root with `names` equal to `source`. Its parent must exist. Names that `source` lacks stay, unless
    /// `deletes_others` is set, and the directories above them get no wider access.
    /// As with `cp -a`, a file gets its owner and group only if the user may set them.
    pub async fn copy_tree(
        &self,
        source: TreeFile,
        names: &[Bytes],
        deletes_others: bool,
    ) -> Result<CopyReport, Error> {
        let parent = self
            .find_tree_file(None, &names[..names.len().saturating_sub(1)])
            .await?
            .ok_or(NamespaceError::NotFound)?;
        let (name, existing) = (names.last().cloned().unwrap_or_default(), self.find_tree_file(None, names).await?);
        self.copy_target(
            Target { parent: parent.attributes.inode, path: name.clone(), name, source, existing },
            deletes_others,
        )
        .await
    }

    /// Like [`Self::copy_tree`], but it reports a failure if `parent` has `name`.
    pub(super) async fn copy_new_tree(
        &self,
        source: TreeFile,
        parent: Inode,
        name: Bytes,
    ) -> Result<CopyReport, Error> {
        self.copy_target(Target { parent, path: name.clone(), name, source, existing: None }, false).await
    }

    async fn copy_target(&self, top: Target, deletes_others: bool) -> Result<CopyReport, Error> {
        let (report, pending, filled, links, reused_inodes, mixed_paths) = Default::default();
        let copy =
            TreeCopy { client: self, deletes_others, report, pending, filled, links, reused_inodes, mixed_paths };
        copy.copy_entries(vec![top]).await?;
        while let targets = copy.pending.take()
            && !targets.is_empty()
        {
            run_concurrently(targets, DIRECTORY_CONCURRENCY, async |target| copy.fill_directory(target).await).await?;
        }
        run_concurrently(copy.links.take().into_values(), DIRECTORY_CONCURRENCY, async |links| {
            copy.copy_links(links).await
        })
        .await?;
        // The mode of a parent can deny the access to its children.
        for directories in copy.filled.take().into_values().rev() {
            let finish_directory = async |(target, inode): (Target, Inode)| {
                copy.check_result(&target.path, copy.finish_directory(&target, inode).await).map(drop)
            };
            run_concurrently(directories, DIRECTORY_CONCURRENCY, finish_directory).await?;
        }
        let mut report = copy.report.take();
        report.failures.sort();
        Ok(report)
    }
}

async fn run_concurrently<T>(
    items: impl IntoIterator<Item = T>,
    limit: usize,
    run: impl AsyncFn(T) -> Result<(), Error>,
) -> Result<(), Error> {
    stream::iter(items).map(|item| run(item)).buffer_unordered(limit).try_collect().await
}

impl TreeCopy<'_> {
    /// Records an error that concerns only `path`. Returns any other, since it would recur for all remaining files.
    fn check_result<T>(&self, path: &Bytes, result: Result<T, Error>) -> Result<Option<T>, Error> {
        match result {
            Err(error @ (Error::Namespace(_) | Error::Content(_))) => {
                self.report.borrow_mut().failures.push((path.clone(), error.to_string()));
                self.record_kept_path(path);
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    fn record_kept_path(&self, path: &Bytes) {
        let ends = (0..path.len()).filter(|&index| index == 0 || path[index] == b'/');
        self.mixed_paths.borrow_mut().extend(ends.map(|end| path.slice(..end)));
    }

    /// Gives the directory `inode` the attributes of its source.
    async fn finish_directory(&self, target: &Target, inode: Inode) -> Result<(), Error> {
        let mut source = target.source.clone();
        if let Some(Attributes { uid, gid, mode, .. }) =
            target.existing.as_ref().filter(|file| file.is_directory()).map(|file| file.attributes)
            && self.mixed_paths.borrow().contains(&target.path)
            && ((source.attributes.uid, source.attributes.gid) != (uid, gid)
                || source.attributes.mode & !mode & 0o077 != 0)
        {
            source.attributes = Attributes { uid, gid, mode, ..source.attributes };
            self.report.borrow_mut().failures.push((target.path.clone(), KEPT_ACCESS_MESSAGE.into()));
        }
        self.copy_attributes(&source, &self.client.read_live_file(inode).await?).await.map(drop)
    }

    fn count_file(&self, target: &Target) {
        let report = &mut *self.report.borrow_mut();
        report.file_count += 1;
        report.byte_count = report.byte_count.saturating_add(target.source.attributes.size);
    }

    async fn fill_directory(&self, target: Target) -> Result<(), Error> {
        let result =
            async { Ok((self.client.list_children(&target.source).await?, self.prepare_directory(&target).await?)) };
        let Some((sources, (parent, mut existing))) = self.check_result(&target.path, result.await)? else {
            return Ok(());
        };
        let create_target = |(name, source)| Target {
            parent,
            path: join_path(&target.path, &name),
            existing: existing.remove(&name),
            name,
            source,
        };
        self.copy_entries(sources.into_iter().map(create_target).collect()).await?;
        let remove_other = async |(name, file): (Bytes, TreeFile)| {
            let path = join_path(&target.path, &name);
            if self.deletes_others {
                let name_count = self.check_result(&path, self.client.remove_tree(parent, name, file).await)?;
                self.report.borrow_mut().deleted_count += name_count.unwrap_or(0);
            } else {
                self.record_kept_path(&path);
            }
            Ok(())
        };
        run_concurrently(existing, FILE_CONCURRENCY, remove_other).await?;
        let depth = target.path.split(|&byte| byte == b'/').filter(|name| !name.is_empty()).count();
        self.filled.borrow_mut().entry(depth).or_default().push((target, parent));
        Ok(())
    }

    /// Returns the live directory of `target`, and its children.
    async fn prepare_directory(&self, target: &Target) -> Result<(Inode, BTreeMap<Bytes, TreeFile>), Error> {
        let Some(existing) = target.existing.as_ref().filter(|existing| existing.is_directory()) else {
            self.remove_existing(target).await?;
            let call = Call::MakeDirectory { parent: target.parent, name: target.name.clone(), mode: OWNER_ACCESS };
            return Ok((expect_reply!(self.client.send_call(call).await?, Attributes)?.inode, BTreeMap::new()));
        };
        let (Attributes { inode, uid, mode, .. }, credentials) = (existing.attributes, self.client.get_credentials());
        if mode & OWNER_ACCESS != OWNER_ACCESS && uid == credentials.uid && !credentials.is_root() {
            let changes = AttributeChanges { mode: Some(mode | OWNER_ACCESS), ..AttributeChanges::default() };
            self.client.send_attribute_changes(inode, changes).await?;
        }
        Ok((inode, self.client.list_children(existing).await?))
    }

    /// All of `targets` have one parent. Directories and files with several names are only queued.
    async fn copy_entries(&self, targets: Vec<Target>) -> Result<(), Error> {
        let creations = RefCell::new(Vec::new());
        let prepare_target = async |target: Target| {
            if target.source.is_directory() {
                self.pending.borrow_mut().push(target);
            } else if target.source.attributes.link_count > 1 {
                self.links.borrow_mut().entry(target.source.attributes.inode).or_default().push(target);
            } else if let Some(Err(copy)) = self.check_result(&target.path, self.prepare_file(&target).await)? {
                creations.borrow_mut().push((target, copy));
            }
            Ok(())
        };
        run_concurrently(targets, FILE_CONCURRENCY, prepare_target).await?;
        // A batch stays within one partition of a split directory.
        creations.borrow_mut().sort_by_cached_key(|(target, _)| pandofs_protocol::NameHash::compute(&target.name));
        let (targets, copies): (Vec<_>, Vec<_>) = creations.take().into_iter().unzip();
        let (mut start, mut max_count) = (0, usize::MAX);
        while let Some(first) = targets.get(start) {
            let batch = &copies[start..copies.len().min(start.saturating_add(max_count))];
            match self.client.create_first_files(first.parent, batch).await {
                // Smaller batches find the file that has failed.
                Err(Error::Namespace(_) | Error::Content(_)) if batch.len() > 1 => max_count = 1,
                result => {
                    let created_count = self.check_result(&first.path, result)?.map_or(0, |inodes| inodes.len());
                    targets[start..][..created_count].iter().for_each(|target| self.count_file(target));
                    (start, max_count) = (start + created_count.max(1), max_count.saturating_add(created_count));
                }
            }
        }
        Ok(())
    }

    /// Returns the inode of an existing file that it has made equal to the source, or else frees the name for the returned copy.
    async fn prepare_file(&self, target: &Target) -> Result<Result<Inode, FileCopy>, Error> {
        let can_reuse = |file: &&TreeFile| {
            file.attributes.link_count == 1 || self.reused_inodes.borrow_mut().insert(file.attributes.inode)
        };
        if let Some(existing) = target.find_equal_file().filter(can_reuse) {
            match self.copy_attributes(&target.source, existing).await {
                // The extended attributes of a read-only file cannot be changed, so it is replaced.
                Err(Error::Namespace(NamespaceError::AccessDenied)) => {}
                result => {
                    if result? {
                        self.count_file(target);
                    }
                    return Ok(Ok(existing.attributes.inode));
                }
            }
        }
        let copy = target.to_copy()?;
        // A file is not given up for content that is unavailable.
        if let (NewFile::Regular(content), Some(_)) = (&copy.file, &target.existing) {
            self.client
                .get_chunk_client()
                .retain_content(&pandofs_chunks::Manifest::decode(content.manifest.clone())?)
                .await?;
        }
        self.remove_existing(target).await?;
        Ok(Err(copy))
    }

    /// `targets` are the names of one source file.
    async fn copy_links(&self, mut targets: Vec<Target>) -> Result<(), Error> {
        targets.sort_by_key(|target| target.find_equal_file().is_none());
        let copy_first = async |target: &Target| match self.prepare_file(target).await? {
            Ok(inode) => Ok(inode),
            Err(copy) => self
                .client
                .create_first_files(target.parent, &[copy])
                .await
                .inspect(|_| self.count_file(target))
                .map(|inodes| inodes[0]),
        };
        let add_link = async |target: &Target, inode| {
            if target.existing.as_ref().is_none_or(|existing| existing.attributes.inode != inode) {
                self.remove_existing(target).await?;
                self.client.send_call(Call::Link { inode, parent: target.parent, name: target.name.clone() }).await?;
            }
            Ok(())
        };
        let mut first_inode = None;
        for target in &targets {
            match first_inode {
                None => first_inode = self.check_result(&target.path, copy_first(target).await)?,
                Some(inode) => drop(self.check_result(&target.path, add_link(target, inode).await)?),
            }
        }
        Ok(())
    }

    /// Returns whether `existing` has differed from `source`.
    async fn copy_attributes(&self, source: &TreeFile, existing: &TreeFile) -> Result<bool, Error> {
        let (inode, mut calls) = (existing.attributes.inode, Vec::new());
        if let Some(((_, xattrs), (_, old_xattrs))) = source.contents.as_ref().zip(existing.contents.as_ref()) {
            let removed = old_xattrs.iter().filter(|(name, _)| xattrs.iter().all(|(kept, _)| kept != name));
            calls.extend(removed.map(|(name, _)| Call::RemoveXattr { inode, name: name.clone() }));
            let changed = xattrs.iter().filter(|xattr| !old_xattrs.contains(xattr)).cloned();
            calls.extend(changed.map(|(name, value)| Call::SetXattr {
                inode,
                name,
                value,
                mode: XattrMode::CreateOrReplace,
            }));
        }
        // The mtime that was read of a split directory is only that of one partition.
        if source.attributes.mtime != existing.attributes.mtime || existing.attributes.is_split {
            let changes = AttributeChanges {
                mtime: Some(TimeUpdate::At(source.attributes.mtime)),
                ..AttributeChanges::default()
            };
            calls.push(Call::SetAttributes { inode, changes, version: None });
        }
        let has_new_ownership = source.attributes.get_ownership() != existing.attributes.get_ownership();
        let has_differed = has_new_ownership || !calls.is_empty();
        for call in calls {
            self.client.send_call(call).await?;
        }
        let mut result = Ok(has_differed);
        for mut changes in AttributeChanges::list_preserving_changes(source.attributes.get_ownership())
            .into_iter()
            .filter(|_| has_new_ownership)
        {
            changes.mode = changes.mode.filter(|_| source.attributes.kind != FileKind::Symlink);
            result = self.client.send_attribute_changes(inode, changes).await.map(|_| true);
            if result != Err(NamespaceError::NotPermitted.into()) {
                break;
            }
        }
        result
    }

    async fn remove_existing(&self, target: &Target) -> Result<(), Error> {
        let (parent, name) = (target.parent, target.name.clone());
        match target.existing.clone() {
            None => Ok(()),
            // The source lacks the names in the directory, so they stay.
            Some(existing) if existing.is_directory() && !self.deletes_others => {
                self.client.send_call(Call::RemoveDirectory { parent, name, expected: None }).await.map(drop)
            }
            Some(existing) => {
                let name_count = self.client.remove_tree(parent, name, existing).await?;
                self.report.borrow_mut().deleted_count += name_count - 1;
                Ok(())
            }
        }
    }
}

impl AdminClient {
    /// Returns the number of names that it has removed.
    pub(super) async fn remove_tree(&self, parent: Inode, name: Bytes, file: TreeFile) -> Result<u64, Error> {
        // Each level is removed after the one below it.
        let mut levels = vec![vec![(parent, name, file)]];
        while let Some(level) = levels.last().filter(|level| !level.is_empty()) {
            let mut next_level = Vec::new();
            for (_, _, directory) in level.iter().filter(|(_, _, file)| file.is_directory()) {
                let children = self.list_children(directory).await?.into_iter();
                next_level.extend(children.map(|(name, file)| (directory.attributes.inode, name, file)));
            }
            levels.push(next_level);
        }
        for batch in levels.iter().rev().flat_map(|level| level.chunks(FILE_CONCURRENCY)) {
            let calls = batch.iter().map(|(parent, name, file)| match file.is_directory() {
                true => Call::RemoveDirectory { parent: *parent, name: name.clone(), expected: None },
                false => Call::Unlink { parent: *parent, name: name.clone() },
            });
            join_all(calls.map(|call| self.send_call(call)))
                .await
                .into_iter()
                .try_for_each(|result| result.map(drop))?;
        }
        Ok(levels.iter().map(|level| level.len() as u64).sum())
    }
}
