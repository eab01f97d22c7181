//! Compares two states of a tree. A file that keeps its inode number under another parent or name counts as renamed.
//!
//! Entries refer to their parents by index, so that the memory does not grow with the depth.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;

use bytes::Bytes;
use futures_util::future::{try_join, try_join_all};
use pandofs_client::{Error, NamespaceError};
use pandofs_protocol::{Attributes, FileKind};
use pandofs_runtime::codec::encode;
use serde::{Deserialize, Serialize};

use super::tree::{DIRECTORY_CONCURRENCY, TreeFile};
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

/// Stands for a path in a [`TreeDiff`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PathIndex(usize);

const TOP: PathIndex = PathIndex(0);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeChange {
    /// In the old tree for a deletion, else in the new one.
    pub path: PathIndex,
    pub kind: ChangeKind,
    /// Only for a rename. It equals `path` if the parent is another directory with the same path.
    pub old_path: Option<PathIndex>,
    pub size: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TreeDiff {
    /// In path order. The entries of a renamed directory are not listed themselves.
    pub changes: Vec<TreeChange>,
    /// The directories that the user may not read in one of the trees. Changes below those are omitted.
    pub unreadable_paths: Vec<PathIndex>,
    /// The parent and the last name of each path.
    components: Vec<(PathIndex, Bytes)>,
}

impl TreeDiff {
    /// Relative to the top of the tree.
    pub fn format_path(&self, path: PathIndex) -> Bytes {
        let paths =
            iter::successors(Some(path), |path| Some(self.components[path.0].0)).take_while(|&path| path != TOP);
        let mut names = Vec::from_iter(paths.map(|path| &self.components[path.0].1[..]));
        names.reverse();
        names.join(&b'/').into()
    }
}

/// One name in one tree. It follows its parent in the list of that tree.
struct Entry {
    parent_index: Option<usize>,
    name: Bytes,
    attributes: Attributes,
    /// Of the content and of the extended attributes, if the user may read them.
    hashes: Option<[blake3::Hash; 2]>,
    is_unreadable: bool,
    /// Whether an ancestor is unreadable in the other tree.
    is_omitted: bool,
    /// The index of the entry of the other tree that this one continues or becomes.
    match_index: Option<usize>,
}

impl Entry {
    fn new(parent_index: Option<usize>, name: Bytes, file: &TreeFile) -> Self {
        let hashes =
            file.contents.as_ref().map(|(content, xattrs)| [blake3::hash(content), blake3::hash(&encode(xattrs))]);
        let attributes = file.attributes;
        Self { parent_index, name, attributes, hashes, is_unreadable: false, is_omitted: false, match_index: None }
    }

    fn get_number(&self) -> u64 {
        self.attributes.get_inode_number()
    }

    fn is_directory(&self) -> bool {
        self.attributes.kind == FileKind::Directory
    }

    fn is_unmatched(&self) -> bool {
        self.match_index.is_none() && !self.is_omitted
    }

    fn find_change(&self, newer: &Self, has_other_links: bool) -> Option<ChangeKind> {
        let (old, new, hashes) = (&self.attributes, &newer.attributes, self.hashes.zip(newer.hashes));
        if hashes.map_or(old.version != new.version, |(old, new)| old[0] != new[0])
            || old.device != new.device
            || has_other_links
        {
            return Some(ChangeKind::Modified);
        }
        let has_new_attributes = old.get_ownership() != new.get_ownership()
            || !self.is_directory() && old.mtime != new.mtime
            || hashes.is_some_and(|(old, new)| old[1] != new[1]);
        has_new_attributes.then_some(ChangeKind::Attributes)
    }
}

impl AdminClient {
    /// The changes from the tree `old` to the tree `new`.
    pub async fn diff_trees(&self, old: Option<TreeFile>, new: Option<TreeFile>) -> Result<TreeDiff, Error> {
        let (mut old, mut new) = try_join(self.list_tree_entries(old), self.list_tree_entries(new)).await?;
        match_entries(&mut old, &mut new);
        Ok(list_changes(&old, &new))
    }

    async fn list_tree_entries(&self, top: Option<TreeFile>) -> Result<Vec<Entry>, Error> {
        let mut entries = Vec::from_iter(top.iter().map(|top| Entry::new(None, Bytes::new(), top)));
        let mut pending = Vec::from_iter(top.filter(TreeFile::is_directory).map(|top| (0, top)));
        let list_children = async |(_, directory): &(usize, TreeFile)| match self.list_children(directory).await {
            Err(Error::Namespace(NamespaceError::AccessDenied)) => Ok(None),
            result => result.map(Some),
        };
        while !pending.is_empty() {
            let batch = pending.split_off(pending.len().saturating_sub(DIRECTORY_CONCURRENCY));
            for (&(index, _), children) in batch.iter().zip(try_join_all(batch.iter().map(list_children)).await?) {
                entries[index].is_unreadable = children.is_none();
                for (name, file) in children.into_iter().flatten() {
                    entries.push(Entry::new(Some(index), name, &file));
                    pending.extend(file.is_directory().then_some((entries.len() - 1, file)));
                }
            }
        }
        Ok(entries)
    }
}

/// An entry matches one with its inode number. Otherwise it matches the one of its kind whose name it has taken.
fn match_entries(old: &mut [Entry], new: &mut [Entry]) {
    let locations = BTreeMap::from_iter(
        old.iter().enumerate().map(|(index, entry)| ((entry.parent_index, entry.name.clone()), index)),
    );
    let find_predecessor = |old: &[Entry], new: &[Entry], index: usize| {
        let Entry { parent_index, name, attributes, .. } = &new[index];
        let parent_index =
            if let Some(parent_index) = parent_index { Some(new[*parent_index].match_index?) } else { None };
        let old_index = *locations.get(&(parent_index, name.clone()))?;
        (old[old_index].is_unmatched() && old[old_index].attributes.kind == attributes.kind).then_some(old_index)
    };
    // The tops are never renamed.
    run_pass(old, new, |old, new, index| find_predecessor(old, new, index).filter(|_| index == 0));
    for is_directory in [true, false] {
        let is_selected = |entry: &Entry| entry.is_directory() == is_directory;
        // Of several hard links, those that have stayed match first.
        run_pass(old, new, |old, new, index| {
            let entry = Some(&new[index]).filter(|entry| is_selected(entry))?;
            find_predecessor(old, new, index).filter(|&old_index| old[old_index].get_number() == entry.get_number())
        });
        let vacated = old.iter().enumerate().skip(1).filter(|(_, entry)| entry.is_unmatched() && is_selected(entry));
        let mut vacated = BTreeSet::from_iter(vacated.map(|(index, entry)| (entry.get_number(), index)));
        run_pass(old, new, |_, new, index| {
            let number = Some(new[index].get_number()).filter(|_| index > 0)?;
            Some(vacated.extract_if((number, 0)..=(number, usize::MAX), |_| true).next()?.1)
        });
        run_pass(old, new, |old, new, index| find_predecessor(old, new, index).filter(|_| is_selected(&new[index])));
        if is_directory {
            omit_entries(old, new);
            omit_entries(new, old);
        }
    }
}

/// Matches each unmatched entry of `new` with the one of `old` that `select` returns for its index.
fn run_pass(old: &mut [Entry], new: &mut [Entry], mut select: impl FnMut(&[Entry], &[Entry], usize) -> Option<usize>) {
    for index in 0..new.len() {
        if new[index].is_unmatched()
            && let Some(old_index) = select(old, new, index)
        {
            (new[index].match_index, old[old_index].match_index) = (Some(old_index), Some(index));
        }
    }
}

/// Omits the `entries` below those directories that are unreadable in `others`.
fn omit_entries(entries: &mut [Entry], others: &mut [Entry]) {
    for index in 0..entries.len() {
        let Some(parent) = entries[index].parent_index.map(|index| &entries[index]) else { continue };
        if parent.is_omitted || parent.match_index.is_some_and(|index| others[index].is_unreadable) {
            entries[index].is_omitted = true;
            entries[index].match_index.take().into_iter().for_each(|index| others[index].match_index = None);
        }
    }
}

/// The distinct paths of both trees that the changes need.
struct PathTable {
    components: Vec<(PathIndex, Bytes)>,
    indexes: BTreeMap<(PathIndex, Bytes), PathIndex>,
}

impl PathTable {
    /// `known_paths` has the results for the entries of the same tree.
    fn add_path(
        &mut self,
        entries: &[Entry],
        known_paths: &mut BTreeMap<usize, PathIndex>,
        mut index: usize,
    ) -> PathIndex {
        let mut missing_indexes = Vec::new();
        while let Some(parent_index) = entries[index].parent_index.filter(|_| !known_paths.contains_key(&index)) {
            missing_indexes.push(index);
            index = parent_index;
        }
        missing_indexes.into_iter().rfold(known_paths.get(&index).copied().unwrap_or(TOP), |parent, index| {
            let path = *self.indexes.entry((parent, entries[index].name.clone())).or_insert_with_key(|component| {
                self.components.push(component.clone());
                PathIndex(self.components.len() - 1)
            });
            known_paths.insert(index, path);
            path
        })
    }

    /// The position of each path in path order.
    fn compute_ranks(&self) -> Vec<usize> {
        let (mut ranks, mut pending) = (vec![0; self.components.len()], vec![TOP]);
        for rank in 0.. {
            let Some(path) = pending.pop() else { break };
            ranks[path.0] = rank;
            let children = self.indexes.range((path, Bytes::new())..(PathIndex(path.0 + 1), Bytes::new()));
            pending.extend(children.rev().map(|(_, child)| *child));
        }
        ranks
    }
}

/// The old and the new inode number of each replaced file that has left or joined the hard links of another name.
fn list_relinked_pairs(old: &[Entry], new: &[Entry]) -> BTreeSet<(u64, u64)> {
    let get_pair = |entry: &Entry| Some((old[entry.match_index?].get_number(), entry.get_number()));
    let mut pairs = BTreeSet::from_iter(new.iter().filter_map(get_pair));
    let (mut old_counts, mut new_counts) = (BTreeMap::<u64, usize>::new(), BTreeMap::<u64, usize>::new());
    for &(old_number, new_number) in &pairs {
        *old_counts.entry(old_number).or_default() += 1;
        *new_counts.entry(new_number).or_default() += 1;
    }
    pairs.retain(|(old_number, new_number)| {
        old_number != new_number && old_counts[old_number].max(new_counts[new_number]) > 1
    });
    pairs
}

fn list_changes(old: &[Entry], new: &[Entry]) -> TreeDiff {
    let mut table = PathTable { components: vec![(TOP, Bytes::new())], indexes: BTreeMap::new() };
    let (mut old_paths, mut new_paths) = (BTreeMap::new(), BTreeMap::new());
    let relinked_pairs = list_relinked_pairs(old, new);
    let (mut changes, mut unreadable_paths) = (Vec::new(), Vec::new());
    for (index, entry) in new.iter().enumerate().filter(|(_, entry)| !entry.is_omitted) {
        let mut kinds = vec![(ChangeKind::Created, None)];
        if let Some(old_index) = entry.match_index {
            let (previous, parent_match) =
                (&old[old_index], entry.parent_index.and_then(|index| new[index].match_index));
            let is_renamed = (previous.parent_index, &previous.name) != (parent_match, &entry.name);
            let rename =
                is_renamed.then(|| (ChangeKind::Renamed, Some(table.add_path(old, &mut old_paths, old_index))));
            kinds = rename
                .into_iter()
                .chain(
                    previous
                        .find_change(entry, relinked_pairs.contains(&(previous.get_number(), entry.get_number())))
                        .map(|kind| (kind, None)),
                )
                .collect();
        }
        for (kind, old_path) in kinds {
            let path = table.add_path(new, &mut new_paths, index);
            changes.push(TreeChange { path, kind, old_path, size: entry.attributes.size });
        }
        unreadable_paths.extend(entry.is_unreadable.then(|| table.add_path(new, &mut new_paths, index)));
    }
    for (index, entry) in old.iter().enumerate().filter(|(_, entry)| !entry.is_omitted) {
        if entry.match_index.is_none() {
            let path = table.add_path(old, &mut old_paths, index);
            changes.push(TreeChange { path, kind: ChangeKind::Deleted, old_path: None, size: entry.attributes.size });
        }
        unreadable_paths.extend(entry.is_unreadable.then(|| table.add_path(old, &mut old_paths, index)));
    }
    let ranks = table.compute_ranks();
    changes.sort_by_key(|change| (ranks[change.path.0], change.kind));
    unreadable_paths.sort_by_key(|path| ranks[path.0]);
    unreadable_paths.dedup();
    TreeDiff { changes, unreadable_paths, components: table.components }
}
