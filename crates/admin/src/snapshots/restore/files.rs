//! Copies the files that are not directories, with their hard links.

use std::cell::RefCell;

use pandofs_client::{Error, NamespaceError};
use pandofs_protocol::{
    AttributeChanges, Attributes, FileCopy, FileKind, Inode, NameHash, NewContent, NewEntry, NewFile, TimeUpdate,
};

use super::{Target, TreeCopy};
use crate::snapshots::tree::{FILE_CONCURRENCY, TreeFile};

impl Target {
    fn to_copy(&self) -> Result<FileCopy, Error> {
        let (content, xattrs) = self.source.contents.clone().ok_or(NamespaceError::AccessDenied)?;
        let Attributes { kind, device, atime, mtime, .. } = self.source.attributes;
        let file = match kind {
            FileKind::Regular => NewFile::Regular(NewContent { manifest: content, ..NewContent::EMPTY }),
            FileKind::Symlink => NewFile::Symlink { target: content },
            _ => NewFile::Special { kind, device },
        };
        let ownership = self.source.attributes.get_ownership();
        Ok(FileCopy { name: self.name.clone(), file, ownership, atime, mtime, xattrs })
    }

    fn get_existing_inode(&self) -> Option<Inode> {
        self.existing.as_ref().map(|existing| existing.attributes.inode)
    }
}

/// Compares the type, the content and the extended attributes.
pub(super) fn have_equal_contents(first: &TreeFile, second: &TreeFile) -> bool {
    let (left, right) = (&first.attributes, &second.attributes);
    match first.contents.as_ref().zip(second.contents.as_ref()) {
        Some((first, second)) => (left.kind, left.device, first) == (right.kind, right.device, second),
        None => (left.inode, left.version) == (right.inode, right.version),
    }
}

impl TreeCopy<'_> {
    /// All of `targets` have one parent. Directories and files with several names are only queued.
    pub(super) async fn copy_entries(&self, targets: Vec<Target>) {
        let creations = RefCell::new(Vec::new());
        let copy_entry = async |target: Target| match &target.source.attributes {
            Attributes { kind: FileKind::Directory, .. } => self.change_state(|state| state.pending.push(target)),
            &Attributes { inode, link_count: 2.., .. } => {
                self.change_state(|state| state.links.entry(inode).or_default().push(target))
            }
            _ if target.existing.is_some() => drop(self.copy_file(target, 1, 1).await),
            _ => match target.to_copy() {
                Ok(copy) => creations.borrow_mut().push((target, copy)),
                Err(error) => self.record_refusal(target, error),
            },
        };
        self.run_concurrently(targets, FILE_CONCURRENCY, copy_entry).await;
        self.create_files(creations.take()).await;
    }

    async fn create_files(&self, mut creations: Vec<(Target, FileCopy)>) {
        // A batch stays within one partition of a split directory.
        creations.sort_by_cached_key(|(target, _)| NameHash::compute(&target.name));
        let (targets, copies): (Vec<_>, Vec<_>) = creations.into_iter().unzip();
        let (mut targets, mut max_count) = (targets.into_iter(), usize::MAX);
        while let Some(first) = targets.as_slice().first().filter(|_| !self.is_stopped()) {
            let batch = &copies[copies.len() - targets.len()..][..max_count.min(targets.len())];
            match self.client.create_first_files(first.parent.inode, batch).await {
                // Smaller batches find the file that has failed.
                Err(Error::Namespace(_) | Error::Content(_)) if batch.len() > 1 => max_count = 1,
                Err(error) => targets.next().into_iter().for_each(|target| self.record_refusal(target, error)),
                Ok(inodes) => {
                    targets.by_ref().take(inodes.len()).for_each(|target| self.count_file(&target));
                    max_count = max_count.saturating_add(inodes.len());
                }
            }
        }
    }

    /// `targets` are names of one source file.
    pub(super) async fn copy_links(&self, mut targets: Vec<Target>) {
        let (source_inode, target_count) = (targets[0].source.attributes.inode, targets.len());
        let mut existing_inodes = Vec::from_iter(targets.iter().filter_map(Target::get_existing_inode));
        existing_inodes.sort_unstable();
        let count_names = |target: &Target| {
            let find_index = |is_before: fn(&Inode, &Inode) -> bool| {
                target
                    .get_existing_inode()
                    .map_or(0, |inode| existing_inodes.partition_point(|each| is_before(each, &inode)))
            };
            find_index(Inode::le) - find_index(Inode::lt)
        };
        targets.sort_by_cached_key(|target| !self.can_keep_file(target, count_names(target), target_count));
        for target in targets.into_iter().take_while(|_| !self.is_stopped()) {
            match self.change_state(|state| state.linked_inodes.get(&source_inode).copied()) {
                None => {
                    let name_count = count_names(&target);
                    let inode = self.copy_file(target, name_count, target_count).await;
                    self.change_state(|state| state.linked_inodes.extend(inode.map(|inode| (source_inode, inode))));
                }
                inode if inode == target.get_existing_inode() => {}
                Some(inode) => {
                    if let Err(error) = self.place_entry(&target, NewEntry::Link(inode)).await {
                        self.record_refusal(target, error);
                    }
                }
            }
        }
    }

    /// Returns the inode that stands for the source. `name_count` names of the existing file are among the `target_count`
    /// targets of that source.
    async fn copy_file(&self, target: Target, name_count: usize, target_count: usize) -> Option<Inode> {
        if self.can_keep_file(&target, name_count, target_count) {
            return target.get_existing_inode();
        }
        let result = async {
            if let Some(existing) = target.existing.as_ref().filter(|_| self.can_change_file(&target, name_count)) {
                let Attributes { mtime, .. } = target.source.attributes;
                self.set_ownership(existing, target.source.attributes.get_ownership(), Some(TimeUpdate::At(mtime)))
                    .await?;
                return Ok(existing.attributes.inode);
            }
            self.place_first_link(&target, NewEntry::File(target.to_copy()?), name_count).await
        };
        match result.await {
            Ok(inode) => {
                self.count_file(&target);
                Some(inode)
            }
            Err(error) => {
                self.record_refusal(target, error);
                None
            }
        }
    }

    /// Whether the existing file is what a copy would be. It can have a name outside the target only if the source had that too.
    fn can_keep_file(&self, Target { source, existing, .. }: &Target, name_count: usize, target_count: usize) -> bool {
        let Some(existing) = existing.as_ref().filter(|existing| have_equal_contents(existing, source)) else {
            return false;
        };
        let (actual, expected) = (&existing.attributes, &source.attributes);
        let has_expected_links = actual.link_count as usize == name_count
            || actual.inode == expected.inode
                && actual.link_count as usize + target_count <= expected.link_count as usize + name_count;
        has_expected_links && actual.mtime == expected.mtime && self.has_copied_ownership(actual, expected)
    }

    /// Whether `actual` has as much of the ownership of `source` as this user can give to a copy.
    fn has_copied_ownership(&self, actual: &Attributes, source: &Attributes) -> bool {
        let (credentials, ownership) = (self.client.get_credentials(), actual.get_ownership());
        let mut changes = AttributeChanges::list_preserving_changes(source.get_ownership(), source.kind).into_iter();
        let is_result = |each: AttributeChanges| actual.apply_changes(each, actual.ctime).get_ownership() == ownership;
        ownership == source.get_ownership()
            || actual.uid == credentials.uid
                && changes.find(|each| credentials.can_change_ids(ownership, each.uid, each.gid)).is_some_and(is_result)
    }

    /// Whether one change of its attributes restores the existing file, and affects no other name.
    fn can_change_file(&self, Target { source, existing, .. }: &Target, name_count: usize) -> bool {
        existing.as_ref().is_some_and(|existing @ TreeFile { attributes, .. }| {
            attributes.inode == source.attributes.inode
                && attributes.link_count as usize == name_count
                && self.client.get_credentials().has_owner_rights(attributes.uid)
                && have_equal_contents(existing, source)
        })
    }

    fn count_file(&self, target: &Target) {
        let report = &mut self.state.borrow_mut().report;
        report.file_count += 1;
        report.byte_count = report.byte_count.saturating_add(target.source.attributes.size);
    }
}
