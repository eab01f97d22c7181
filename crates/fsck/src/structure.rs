//! Checks that the stored entries form a tree, whatever the merge rules say.

use pandofs_crdt::Inode;
use pandofs_runtime::HashMap;

use crate::report::{Violations, report};
use crate::tables::{Entry, Tables};

/// The entry of each directory other than the root, or of its union.
pub type DirectoryEntries<'a> = HashMap<Inode, &'a Entry>;

pub fn check_structure<'a>(tables: &'a Tables, violations: &mut Violations) -> DirectoryEntries<'a> {
    let mut directories = DirectoryEntries::default();
    for entry in tables.entries.iter().filter(|entry| entry.is_directory()) {
        for member in tables.list_members(entry.inode) {
            if member == Inode::ROOT || directories.insert(member, entry).is_some() {
                report!(violations, WrongLinkCount, "the directory {entry} has another name");
            }
        }
    }
    for children in tables.entries.chunk_by(|left, right| left.parent == right.parent) {
        let first = &children[0];
        if first.parent != Inode::ROOT && !directories.contains_key(&first.parent) {
            report!(violations, Orphan, "{first} has a parent without a name, which has {} entries", children.len());
        }
        for pair in children.windows(2).filter(|pair| pair[0].name == pair[1].name) {
            report!(violations, DuplicateName, "{} has the same name as inode {}", pair[0], pair[1].inode);
        }
    }
    check_cycles(&directories, violations);
    check_file_links(tables, violations);
    for &directory in directories.keys().chain([&Inode::ROOT]) {
        let expected = tables.get_children(directory).iter().filter(|entry| entry.is_directory()).count() as u64;
        let stored = tables.get_subdirectory_count(directory);
        if stored != expected {
            report!(
                violations,
                WrongLinkCount,
                "directory {directory} counts {stored} subdirectories, but has {expected}"
            );
        }
    }
    directories
}

/// Walks up from each directory. A walk that meets itself has found a cycle.
fn check_cycles(directories: &DirectoryEntries<'_>, violations: &mut Violations) {
    let mut walk_starts = HashMap::default();
    for &start in directories.keys() {
        let mut inode = start;
        while let Some(entry) = directories.get(&inode) {
            if let Some(&walk_start) = walk_starts.get(&inode) {
                if walk_start == start {
                    report!(violations, Cycle, "the directory {entry} is its own ancestor");
                }
                break;
            }
            walk_starts.insert(inode, start);
            inode = entry.parent;
        }
    }
}

fn check_file_links(tables: &Tables, violations: &mut Violations) {
    let mut inodes: Vec<_> =
        tables.entries.iter().filter(|entry| !entry.is_directory()).map(|entry| entry.inode).collect();
    inodes.sort_unstable();
    let mut names = inodes.chunk_by(PartialEq::eq).peekable();
    for file in tables.files.iter().map(Some).chain([None]) {
        while let Some(names) = names.next_if(|names| file.is_none_or(|file| names[0] < file.inode)) {
            report!(
                violations,
                WrongLinkCount,
                "file {} is deleted or unknown, but has {} names",
                names[0],
                names.len()
            );
        }
        let Some(file) = file else { break };
        let (inode, link_count) = (file.inode, file.link_count as usize);
        match names.next_if(|names| names[0] == inode).map_or(0, <[_]>::len) {
            0 => report!(violations, Orphan, "file {inode} has link count {link_count}, but no name"),
            name_count if name_count != link_count => {
                report!(violations, WrongLinkCount, "file {inode} has link count {link_count}, but {name_count} names");
            }
            _ => {}
        }
    }
}

/// Relative to the root. The path of an orphan or of a member of a cycle is incomplete.
pub fn build_path(directories: &DirectoryEntries<'_>, directory: Inode) -> Vec<u8> {
    let ancestors = std::iter::successors(directories.get(&directory), |entry| directories.get(&entry.parent));
    let mut names: Vec<&[u8]> = ancestors.take(directories.len()).map(|entry| &*entry.name).collect();
    names.reverse();
    names.join(&b'/')
}
