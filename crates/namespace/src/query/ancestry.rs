//! The ancestors of a set of directories. Each is visited once, so the cost is not multiplied by their depth.

use bytes::Bytes;
use pandofs_crdt::{Inode, Location};
use pandofs_protocol::limits::MAX_LISTED_PATH_BYTES;
use pandofs_runtime::{HashMap, HashSet};

/// Stands for the omitted ancestors in a path that would exceed [`MAX_LISTED_PATH_BYTES`].
const ELLIPSIS: &[u8] = b"...";

#[derive(Default)]
pub(super) struct Ancestry {
    /// The location of each directory other than the root, and the length of its path with a trailing slash.
    directories: HashMap<Inode, (Location, usize)>,
    /// A parent precedes its children.
    order: Vec<Inode>,
}

impl Ancestry {
    /// Adds `directory` and its ancestors. Fails if `get_location` knows no location of one of them.
    pub fn add_directory(
        &mut self,
        mut directory: Inode,
        get_location: impl Fn(Inode) -> Option<Location>,
    ) -> Option<()> {
        let mut missing = Vec::new();
        while directory != Inode::ROOT && !self.directories.contains_key(&directory) {
            let location = get_location(directory)?;
            missing.push((directory, location.clone()));
            directory = location.parent;
        }
        for (directory, location) in missing.into_iter().rev() {
            let length = self.get_path_length(&location) + 1;
            self.directories.insert(directory, (location, length));
            self.order.push(directory);
        }
        Some(())
    }

    /// `directories` and all their ancestors, with the root.
    pub fn collect_ancestors(&self, directories: impl Iterator<Item = Inode>) -> HashSet<Inode> {
        let mut ancestors = HashSet::default();
        for mut directory in directories {
            while ancestors.insert(directory)
                && let Some((location, _)) = self.directories.get(&directory)
            {
                directory = location.parent;
            }
        }
        ancestors
    }

    /// The directories that satisfy `is_match`, and all directories below those.
    pub fn collect_subtrees(&self, is_match: impl Fn(Inode) -> bool) -> HashSet<Inode> {
        let mut members = HashSet::from_iter(is_match(Inode::ROOT).then_some(Inode::ROOT));
        for &directory in &self.order {
            if members.contains(&self.directories[&directory].0.parent) || is_match(directory) {
                members.insert(directory);
            }
        }
        members
    }

    /// The parent of `location` must have been added.
    pub fn format_path(&self, location: &Location) -> Bytes {
        let get_parent = |location: &&Location| self.directories.get(&location.parent).map(|(parent, _)| parent);
        let names = std::iter::successors(Some(location), get_parent).map(|location| &location.name[..]);
        let mut names: Vec<_> = match self.get_path_length(location) > MAX_LISTED_PATH_BYTES {
            true => names.take(2).chain([ELLIPSIS]).collect(),
            false => names.collect(),
        };
        names.reverse();
        names.join(&b'/').into()
    }

    fn get_path_length(&self, location: &Location) -> usize {
        self.directories.get(&location.parent).map_or(0, |(_, length)| *length) + location.name.len()
    }
}
