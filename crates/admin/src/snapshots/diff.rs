//! Compares two states of a tree. A file that keeps its inode number under another path counts as renamed.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use bytes::Bytes;
use futures_util::future::{try_join, try_join_all};
use pandofs_client::{Error, NamespaceError};
use pandofs_protocol::{Attributes, FileKind};
use serde::{Deserialize, Serialize};

use super::tree::{DIRECTORY_CONCURRENCY, TreeFile, join_path};
use crate::AdminClient;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ChangeKind {
    Deleted,
    Created,
    Renamed,
    Modified,
    /// The owner, group, mode or extended attributes, or the mtime of a file with unchanged content.
    Attributes,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TreeChange {
    /// Relative to the top of the tree.
    pub path: Bytes,
    pub kind: ChangeKind,
    /// Only for a rename.
    pub old_path: Option<Bytes>,
    pub size: u64,
}

struct FileSummary {
    attributes: Attributes,
    parent_number: u64,
    /// Of the content and of the extended attributes, if the user may read them.
    hashes: Option<[u64; 2]>,
}

impl FileSummary {
    fn new(file: &TreeFile, parent_number: u64) -> Self {
        let hashes = file.contents.as_ref().map(|(content, xattrs)| [compute_hash(content), compute_hash(xattrs)]);
        Self { attributes: file.attributes, parent_number, hashes }
    }

    fn get_number(&self) -> u64 {
        self.attributes.get_inode_number()
    }

    fn find_change(&self, newer: &Self) -> Option<ChangeKind> {
        let (old, new, hashes) = (&self.attributes, &newer.attributes, self.hashes.zip(newer.hashes));
        if hashes.map_or(old.version != new.version, |(old, new)| old[0] != new[0]) || old.device != new.device {
            return Some(ChangeKind::Modified);
        }
        let has_new_attributes = old.get_ownership() != new.get_ownership()
            || old.kind != FileKind::Directory && old.mtime != new.mtime
            || hashes.is_some_and(|(old, new)| old[1] != new[1]);
        has_new_attributes.then_some(ChangeKind::Attributes)
    }
}

fn compute_hash(value: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

#[derive(Default)]
struct TreeSummary {
    files: BTreeMap<Bytes, FileSummary>,
    unreadable_paths: BTreeSet<Bytes>,
}

impl AdminClient {
    /// The changes from the tree `old` to the tree `new` in path order, and the directories that the user may not read in one of
    /// them. Changes below those are omitted.
    pub async fn diff_trees(
        &self,
        old: Option<TreeFile>,
        new: Option<TreeFile>,
    ) -> Result<(Vec<TreeChange>, Vec<Bytes>), Error> {
        let (mut old, mut new) = try_join(self.summarize_tree(old), self.summarize_tree(new)).await?;
        let unreadable_paths = &old.unreadable_paths | &new.unreadable_paths;
        for files in [&mut old.files, &mut new.files] {
            let is_below = |path: &Bytes, index: usize| {
                (index == 0 || path[index] == b'/') && unreadable_paths.contains(&path[..index])
            };
            files.retain(|path, _| !(0..path.len()).any(|index| is_below(path, index)));
        }
        Ok((compare_trees(&old.files, &new.files), unreadable_paths.into_iter().collect()))
    }

    async fn summarize_tree(&self, top: Option<TreeFile>) -> Result<TreeSummary, Error> {
        let mut summary = TreeSummary::default();
        summary.files.extend(top.iter().map(|top| (Bytes::new(), FileSummary::new(top, 0))));
        let mut pending = Vec::from_iter(top.filter(TreeFile::is_directory).map(|top| (Bytes::new(), top)));
        let list_children = async |(_, directory): &(Bytes, TreeFile)| match self.list_children(directory).await {
            Err(Error::Namespace(NamespaceError::AccessDenied)) => Ok(None),
            result => result.map(Some),
        };
        while !pending.is_empty() {
            let batch = pending.split_off(pending.len().saturating_sub(DIRECTORY_CONCURRENCY));
            for ((path, directory), children) in batch.iter().zip(try_join_all(batch.iter().map(list_children)).await?)
            {
                summary.unreadable_paths.extend(children.is_none().then(|| path.clone()));
                for (name, file) in children.into_iter().flatten() {
                    let path = join_path(path, &name);
                    summary
                        .files
                        .insert(path.clone(), FileSummary::new(&file, directory.attributes.get_inode_number()));
                    pending.extend(file.is_directory().then_some((path, file)));
                }
            }
        }
        Ok(summary)
    }
}

fn compare_trees(old: &BTreeMap<Bytes, FileSummary>, new: &BTreeMap<Bytes, FileSummary>) -> Vec<TreeChange> {
    let has_file = |tree: &BTreeMap<_, FileSummary>, path: &Bytes, number| {
        tree.get(path).is_some_and(|file| file.get_number() == number)
    };
    // The old paths that have lost their files, and are not yet matched with a new path.
    let mut vacated = BTreeSet::from_iter(old.iter().map(|(path, file)| (file.get_number(), path.clone())));
    vacated.retain(|(number, path)| !has_file(new, path, *number));
    let find_old_path = |(path, file): (&Bytes, &FileSummary)| match file.get_number() {
        number if has_file(old, path, number) => Some(path.clone()),
        number => Some(vacated.extract_if((number, Bytes::new())..(number + 1, Bytes::new()), |_| true).next()?.1),
    };
    let (old_paths, mut changes) = (Vec::from_iter(new.iter().map(find_old_path)), Vec::new());
    for ((path, file), old_path) in new.iter().zip(old_paths) {
        let create_change =
            |kind, old_path| TreeChange { path: path.clone(), kind, old_path, size: file.attributes.size };
        let replaced = old.get(path).filter(|previous| previous.attributes.kind == file.attributes.kind);
        let Some(old_path) = old_path.or_else(|| Some(vacated.take(&(replaced?.get_number(), path.clone()))?.1)) else {
            changes.push(create_change(ChangeKind::Created, None));
            continue;
        };
        let (previous, [old_name, name]) =
            (&old[&old_path], [&old_path, path].map(|path| path.rsplit(|&byte| byte == b'/').next()));
        // The files of a renamed directory are not listed themselves.
        if old_path != path && (previous.parent_number, old_name) != (file.parent_number, name) {
            changes.push(create_change(ChangeKind::Renamed, Some(old_path.clone())));
        }
        changes.extend(previous.find_change(file).map(|kind| create_change(kind, None)));
    }
    let describe_deletion =
        |(_, path)| TreeChange { size: old[&path].attributes.size, path, kind: ChangeKind::Deleted, old_path: None };
    changes.extend(vacated.into_iter().map(describe_deletion));
    changes.sort();
    changes
}
