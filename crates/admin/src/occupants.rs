//! Finds the files that had the present or a former path of an incomplete file before it did.
//!
//! Such a file was deleted, renamed away or renamed over, or is in a directory to which one of these has happened.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pandofs_client::{Error, FileKind, Inode, NamespaceError, PathComponent};
use pandofs_protocol::{DisplacedVersion, Location, Ownership, is_directory_inode};
use pandofs_transport::SiteId;

use crate::AdminClient;
use crate::displacements::{Departure, DirectoryPath, History, PRESENT, ignore_inaccessible};
use crate::incomplete_files::IncompleteFile;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Occupant {
    pub inode: Inode,
    /// When the file, or a directory above it, left the path.
    pub until: u64,
    /// When the file left its directory.
    unlinked_at: u64,
    pub is_in_former_directory: bool,
    /// It still exists, and fewer users may reach it than the incomplete file.
    pub is_in_private_directory: bool,
    /// The present one. A `chmod` that has raced the departure can have an earlier timestamp.
    pub ownership: Option<Ownership>,
}

/// A path that an incomplete file has or had.
struct FilePath {
    ancestors: DirectoryPath,
    location: Location,
    until: u64,
    /// The site that took the path from the file.
    moved_by: Option<SiteId>,
}

impl FilePath {
    fn list_names(&self) -> impl Iterator<Item = &Bytes> {
        self.ancestors.components.iter().map(|component| &component.name).chain([&self.location.name])
    }
}

/// Directories, and until when each had one path. Those of the incomplete file itself have [`PRESENT`].
type Directories = BTreeMap<Inode, u64>;
/// By a component's inode and [`FilePath::until`].
type DirectoryCache = BTreeMap<(Inode, u64), Directories>;

/// From the latest to the earliest.
fn list_paths(file: &IncompleteFile, history: &History) -> Vec<FilePath> {
    let mut departures = Vec::from_iter(file.list_own_inodes().flat_map(|inode| history.list_departures(inode)));
    departures.sort();
    let location = Location::new(file.parent, file.name.clone());
    let links = [&location].into_iter().chain(&file.other_links).map(|location| (location, PRESENT, None));
    let former_links = departures.iter().map(|each| (&each.location, each.time, Some(each.origin)));
    let mut paths = Vec::new();
    for (location, mut until, mut moved_by) in links.chain(former_links) {
        let arrival = departures[..departures.partition_point(|each| each.time < until)].last().map(|each| each.time);
        loop {
            let (ancestors, previous) = history.trace_path(location.parent, until);
            paths.push(FilePath { ancestors, location: location.clone(), until, moved_by });
            let Some(&Departure { time, origin, .. }) = previous.filter(|each| Some(each.time) > arrival) else {
                break;
            };
            (until, moved_by) = (time, Some(origin));
        }
    }
    // The server hides the names that the user may not see.
    paths.retain(|path| path.list_names().all(|name| !name.is_empty() && name[..] != *b"/"));
    paths.sort_by_key(|path| Reverse(path.until));
    paths
}

impl AdminClient {
    /// Loads what concerns `files`. `site_clients` are at the sites whose displacements are read.
    pub(crate) async fn load_history(
        &self,
        files: &[IncompleteFile],
        site_clients: &[AdminClient],
    ) -> Result<History, Error> {
        let mut history = self.load_moves(files, site_clients).await?;
        let paths = Vec::from_iter(files.iter().map(|file| list_paths(file, &history)));
        let names = paths.iter().flatten().flat_map(FilePath::list_names).cloned().chain([Bytes::new()]);
        history.load_names(site_clients, &Vec::from_iter(BTreeSet::from_iter(names))).await?;

        let (mut occupants, mut cache) = (Vec::new(), DirectoryCache::new());
        for (file, paths) in files.iter().zip(&paths) {
            for path in paths {
                occupants.push((file, path, self.list_occupants(file, path, &mut history, &mut cache).await?));
            }
            history.occupants.insert(file.inode, Vec::new());
        }
        let inodes = BTreeSet::from_iter(occupants.iter().flat_map(|(.., list)| list).map(|occupant| occupant.inode));
        history.load_inodes(site_clients, &Vec::from_iter(inodes)).await?;
        let mut known = BTreeSet::new();
        for (file, path, candidates) in occupants {
            let mut selected = Vec::new();
            for occupant in candidates {
                // A writer's own former path is often a temporary name, whose earlier files are unrelated results.
                let is_related = path.moved_by != Some(file.version.origin)
                    || self.was_deleted_by(occupant.inode, path.until, &history).await?;
                if is_related && known.insert((file.inode, occupant.inode, occupant.until)) {
                    let is_in_private_directory = self.is_in_private_directory(occupant.inode, file).await?;
                    let attributes = ignore_inaccessible(self.get_attributes(occupant.inode).await)?;
                    let ownership = attributes.map(|each| each.get_ownership());
                    selected.push(Occupant { is_in_private_directory, ownership, ..occupant });
                }
            }
            history.occupants.entry(file.inode).or_default().push(selected);
        }
        Ok(history)
    }

    /// Loads the displacements of `files`, and of every directory that has been above one.
    async fn load_moves(&self, files: &[IncompleteFile], site_clients: &[AdminClient]) -> Result<History, Error> {
        let (mut history, mut loaded) = (History::default(), BTreeSet::new());
        files.iter().for_each(|file| history.add_path(&file.ancestors));
        loop {
            let other_parents = files.iter().flat_map(|file| &file.other_links).map(|link| link.parent);
            history.load_placements(self, files.iter().map(|file| file.parent).chain(other_parents)).await?;
            let inodes = files.iter().flat_map(IncompleteFile::list_own_inodes).chain(history.list_directories());
            let inodes = Vec::from_iter(inodes.filter(|&inode| loaded.insert(inode)));
            if inodes.is_empty() {
                return Ok(history);
            }
            history.load_inodes(site_clients, &inodes).await?;
        }
    }

    async fn was_deleted_by(&self, inode: Inode, time: u64, history: &History) -> Result<bool, Error> {
        Ok(history.list_departures(inode).next_back().is_some_and(|last| last.time <= time)
            && ignore_inaccessible(self.locate_file(inode).await)?.is_none_or(|location| location.is_deleted))
    }

    /// Whether `inode` is below a directory that not everyone may search, and that is not above `file`.
    async fn is_in_private_directory(&self, inode: Inode, file: &IncompleteFile) -> Result<bool, Error> {
        let check_path = async {
            let location = self.locate_file(inode).await?;
            if location.is_deleted || location.parent == file.parent {
                return Ok(false);
            }
            for PathComponent { inode: directory, .. } in self.get_path(location.parent).await? {
                if file.ancestors.iter().all(|ancestor| ancestor.inode != directory)
                    && self.get_attributes(directory).await?.mode & 0o011 != 0o011
                {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        match check_path.await {
            Err(Error::Namespace(NamespaceError::AccessDenied)) => Ok(true),
            Err(error) if error.is_not_found() => Ok(false),
            result => result,
        }
    }

    /// The directories that have been the parent in `path`.
    async fn list_parents(
        &self,
        path: &FilePath,
        history: &History,
        cache: &mut DirectoryCache,
    ) -> Result<Directories, Error> {
        let mut parents = Directories::from([(path.ancestors.start, PRESENT)]);
        for component in &path.ancestors.components {
            if let Some(directories) = cache.get(&(component.inode, path.until)) {
                parents = directories.clone();
                continue;
            }
            let members = component.members.iter().copied().chain([component.inode]);
            let mut directories = Directories::from_iter(members.map(|member| (member, PRESENT)));
            for (&parent, &parent_until) in &parents {
                let remaining = self.find_remaining_entry(parent, parent_until, &component.name).await?;
                let former_inodes = history.list_former_inodes(parent, &component.name);
                for (inode, time) in former_inodes.chain(remaining.map(|inode| (inode, PRESENT))) {
                    if is_directory_inode(inode) && time.min(parent_until) <= path.until {
                        let until = directories.entry(inode).or_default();
                        *until = time.min(parent_until).max(*until);
                    }
                }
            }
            self.add_members(&mut directories, history).await?;
            cache.insert((component.inode, path.until), directories.clone());
            parents = directories;
        }
        parents.insert(path.location.parent, PRESENT);
        Ok(parents)
    }

    /// An entry of a union is in any of its members. One that has been deleted since was joined by an empty name.
    async fn add_members(&self, directories: &mut Directories, history: &History) -> Result<(), Error> {
        for (directory, until) in directories.clone() {
            let path = if until == PRESENT { None } else { ignore_inaccessible(self.get_path(directory).await)? };
            let members = path.and_then(|mut path| path.pop()).into_iter().flat_map(|component| component.members);
            for member in members.chain(history.list_former_inodes(directory, &Bytes::new()).map(|(inode, _)| inode)) {
                let member_until = directories.entry(member).or_default();
                *member_until = until.max(*member_until);
            }
        }
        Ok(())
    }

    /// What a directory that has left its path at the time `until` still has under `name`.
    async fn find_remaining_entry(&self, directory: Inode, until: u64, name: &[u8]) -> Result<Option<Inode>, Error> {
        if until == PRESENT {
            return Ok(None);
        }
        let entry = ignore_inaccessible(self.lookup_entry(directory, name).await)?;
        Ok(entry.filter(|entry| matches!(entry.kind, FileKind::Directory | FileKind::Regular)).map(|entry| entry.inode))
    }

    /// From the latest to the earliest.
    async fn list_occupants(
        &self,
        file: &IncompleteFile,
        path: &FilePath,
        history: &mut History,
        cache: &mut DirectoryCache,
    ) -> Result<Vec<Occupant>, Error> {
        let (mut occupants, name) = (Vec::new(), &path.location.name);
        for (directory, directory_until) in self.list_parents(path, history, cache).await? {
            let is_other_file = |&inode: &Inode| inode != file.inode && !is_directory_inode(inode);
            let remaining = self.find_remaining_entry(directory, directory_until, name).await?.filter(is_other_file);
            if let Some(inode) = remaining
                && let Some(current) = ignore_inaccessible(self.fetch_file(inode).await)?
            {
                let (attributes, content) = (current.attributes, current.content);
                let ownership = Ownership { uid: attributes.uid, gid: attributes.gid, mode: attributes.mode.into() };
                let (timestamp, manifest, mtime) = (content.version, content.manifest, attributes.mtime);
                let version = DisplacedVersion { timestamp, manifest, mtime, ownership };
                history.versions.entry(inode).or_default().push((version, PRESENT));
            }
            let former_inodes = history.list_former_inodes(directory, name).filter(|(inode, _)| is_other_file(inode));
            occupants.extend(former_inodes.chain(remaining.map(|inode| (inode, PRESENT))).map(
                |(inode, unlinked_at)| {
                    let (until, is_in_former_directory) =
                        (unlinked_at.min(directory_until), directory_until != PRESENT);
                    Occupant {
                        inode,
                        until,
                        unlinked_at,
                        is_in_former_directory,
                        is_in_private_directory: false,
                        ownership: None,
                    }
                },
            ));
        }
        occupants.retain(|occupant| occupant.until <= path.until);
        // Of those that left a former directory after it had left the path, the first was there at that time.
        occupants.sort_by_key(|occupant| (Reverse(occupant.until), occupant.unlinked_at));
        Ok(occupants)
    }
}
