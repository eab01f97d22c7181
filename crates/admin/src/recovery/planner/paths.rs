//! The paths that files have had, and the files that have had one path in turn.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pandofs_protocol::{Inode, Location, PRESENT, VersionId};
use pandofs_transport::SiteId;

use super::History;
use super::history::LinkInterval;

/// A file has had one path between two times.
pub(crate) struct PathInterval {
    /// From the top down to the file's own name. The first parent is the root, unless its placement at that time is unknown.
    pub components: Vec<Location>,
    pub(super) since: u64,
    pub(super) until: u64,
    /// The index of the component whose move or removal has ended the path.
    ended_index: usize,
    pub(super) ended_by: Option<SiteId>,
}

impl PathInterval {
    pub(super) fn is_ended_by_directory_move(&self) -> bool {
        self.ended_index + 1 < self.components.len()
    }

    /// Each directory, with the rest of the path below it.
    fn list_relative_paths(&self) -> impl Iterator<Item = (Inode, Bytes)> {
        let (mut path, mut offsets) = (Vec::new(), Vec::new());
        for Location { parent, name } in &self.components {
            offsets.push((*parent, path.len()));
            path.extend(name.iter().chain(name.first().and(Some(&b'/'))));
        }
        let path = Bytes::from(path);
        offsets.into_iter().map(move |(directory, offset)| (directory, path.slice(offset..)))
    }
}

impl History {
    /// The components of the path that `location` had just before `time`. Also returns the last placement of one of its
    /// directories, with the index of that component.
    pub(super) fn trace_path(&self, location: &Location, time: u64) -> (Vec<Location>, Option<(VersionId, usize)>) {
        let (mut components, mut last_placement, mut visited) = (vec![location.clone()], None, BTreeSet::new());
        let mut parent = location.parent;
        // Concurrent moves can form a cycle in the order of their timestamps.
        while let Some(directory) = self.directories.get(&parent).filter(|_| visited.insert(parent))
            && let Some((&timestamp, location)) =
                directory.placements.range(..VersionId { time, ..Default::default() }).next_back()
        {
            last_placement = last_placement.max(Some((timestamp, components.len())));
            components.push(location.clone());
            parent = location.parent;
        }
        components.reverse();
        let last_placement = last_placement.map(|(timestamp, height)| (timestamp, components.len() - 1 - height));
        (components, last_placement)
    }

    /// From the latest to the earliest.
    pub fn list_paths(&self, inodes: impl IntoIterator<Item = Inode>) -> Vec<PathInterval> {
        let mut paths = Vec::new();
        let links = inodes.into_iter().filter_map(|inode| self.files.get(&inode)).flat_map(|file| file.list_links());
        for LinkInterval { location, since: linked_at, mut until, removed_by: mut ended_by } in links {
            let mut ended_directory = None;
            loop {
                let (components, last_placement) = self.trace_path(&location, until);
                let last_move = last_placement.filter(|(timestamp, _)| timestamp.time > linked_at);
                let child_index = components.iter().position(|component| Some(component.parent) == ended_directory);
                let ended_index = child_index.unwrap_or(components.len()).saturating_sub(1);
                ended_directory = last_move.map(|(_, index)| components[index + 1].parent);
                let since = last_move.map_or(linked_at, |(timestamp, _)| timestamp.time);
                paths.push(PathInterval { components, since, until, ended_index, ended_by });
                let Some((timestamp, _)) = last_move else { break };
                (until, ended_by) = (timestamp.time, Some(timestamp.origin));
            }
        }
        paths.sort_by_key(|path| Reverse(path.until));
        paths
    }
}

/// The links of a file have the names that it has claimed. These are its ended `paths` with the names of those of its
/// `entry_locations` that it has got in a name clash. Another link in the same directory can have outlasted them.
fn list_suffixed_paths(paths: &[PathInterval], entry_locations: &[&Location]) -> Vec<PathInterval> {
    let is_unclaimed = |location: &&&Location| paths.iter().all(|path| path.components.last() != Some(**location));
    let find_path = |&location: &&Location| {
        let mut ended = paths.iter().filter(|path| path.until != PRESENT);
        let path = ended.find(|path| path.components.last().is_some_and(|last| last.parent == location.parent))?;
        let components = [&path.components[..path.components.len() - 1], std::slice::from_ref(location)].concat();
        Some(PathInterval { components, ..*path })
    };
    entry_locations.iter().filter(is_unclaimed).filter_map(find_path).collect()
}

/// A file that has left a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Occupant {
    pub until: u64,
    pub inode: Inode,
    /// When it lost its last name, or [`PRESENT`].
    pub deleted_at: u64,
}

/// The occupants of each path, relative to each directory that has stayed above it. So a path keeps its occupants if that
/// directory moves, and if the directories below it are recreated.
pub(crate) struct PathIndex(BTreeMap<(Inode, Bytes), Vec<Occupant>>);

impl PathIndex {
    pub fn new(history: &History) -> Self {
        let mut occupants = BTreeMap::<_, Vec<_>>::new();
        let mut entry_locations = BTreeMap::<Inode, Vec<&Location>>::new();
        for (location, inodes) in &history.entries {
            inodes.iter().for_each(|&inode| entry_locations.entry(inode).or_default().push(location));
        }
        for inode in history.list_files() {
            let paths = history.list_paths([inode]);
            let suffixed_paths = list_suffixed_paths(&paths, entry_locations.get(&inode).map_or(&[], Vec::as_slice));
            for path in paths.iter().chain(&suffixed_paths).filter(|path| path.until != PRESENT) {
                for key in path.list_relative_paths().take(path.ended_index + 1) {
                    occupants.entry(key).or_default().push(Occupant {
                        until: path.until,
                        inode,
                        deleted_at: paths[0].until,
                    });
                }
            }
        }
        Self(occupants)
    }

    /// The files that have left `path` before its end, from the latest to the earliest.
    pub(super) fn list_occupants(&self, path: &PathInterval) -> impl Iterator<Item = Occupant> + use<> {
        let occupants = path.list_relative_paths().filter_map(|key| self.0.get(&key)).flatten().copied();
        BTreeSet::from_iter(occupants.filter(|occupant| occupant.until < path.until)).into_iter().rev()
    }
}
