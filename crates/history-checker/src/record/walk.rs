//! Reads a subtree with `readdir`, `lstat` and `read`.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::content::decode_content;
use crate::event::Entry;
use crate::layout::MOUNT_LIST_FILE;
use crate::parallel::map_in_parallel;

/// No workload nests this deeply, so a longer path is a cycle.
const MAXIMUM_DEPTH: usize = 32;
const THREAD_COUNT: usize = 4;
const MINIMUM_PATHS_PER_THREAD: usize = 64;

/// Returns the entry of `path`, which is relative to `root`, and all entries under it, in path order.
pub fn walk_tree(root: &Path, path: &str) -> Result<Vec<Entry>> {
    let mut entries = Vec::new();
    collect_entries(root, path, &mut entries)?;
    entries.sort_by(|first, second| first.path.cmp(&second.path));
    Ok(entries)
}

fn collect_entries(root: &Path, path: &str, entries: &mut Vec<Entry>) -> Result<()> {
    ensure!(path.matches('/').count() < MAXIMUM_DEPTH, "{path} is more than {MAXIMUM_DEPTH} levels deep");
    let (entry, children) = read_entry(root, path).with_context(|| format!("cannot read {path:?}"))?;
    entries.push(entry);
    if children.len() <= MINIMUM_PATHS_PER_THREAD {
        return children.iter().try_for_each(|child| collect_entries(root, child, entries));
    }
    let batches = children.chunks(children.len().div_ceil(THREAD_COUNT).max(MINIMUM_PATHS_PER_THREAD));
    let subtrees = map_in_parallel(batches, |batch| {
        let mut entries = Vec::new();
        batch.iter().try_for_each(|child| collect_entries(root, child, &mut entries)).map(|()| entries)
    })?;
    entries.extend(subtrees.into_iter().flatten());
    Ok(())
}

/// Returns the entry of `path` and the paths of its children.
fn read_entry(root: &Path, path: &str) -> std::io::Result<(Entry, Vec<String>)> {
    let full_path = root.join(path);
    let metadata = fs::symlink_metadata(&full_path)?;
    let mut children = Vec::new();
    let content = if metadata.is_dir() {
        for child in fs::read_dir(&full_path)? {
            children.push(Path::new(path).join(child?.file_name()).to_string_lossy().into_owned());
        }
        children.retain(|child| child != MOUNT_LIST_FILE);
        None
    } else {
        Some(decode_content(&if metadata.len() == 0 { Vec::new() } else { fs::read(&full_path)? }))
    };
    let entry = Entry {
        path: path.into(),
        inode: metadata.ino(),
        size: metadata.len(),
        link_count: metadata.nlink(),
        mode: metadata.mode(),
        owner: (metadata.uid(), metadata.gid()),
        mtime: (metadata.mtime(), metadata.mtime_nsec()),
        content,
    };
    Ok((entry, children))
}
