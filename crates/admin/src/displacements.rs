//! What the sites have retained of overwritten versions and removed names, and the paths that follow from it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures_util::future::try_join_all;
use pandofs_chunks::Manifest;
use pandofs_client::{Error, Inode, NamespaceError, PathComponent, expect_reply};
use pandofs_protocol::{Call, DisplacedVersion, Displacement, DisplacementFilter, Location};
use pandofs_transport::SiteId;

use crate::AdminClient;
use crate::incomplete_files::IncompleteFile;
use crate::occupants::Occupant;

/// The names or inodes of one request.
const MAX_FILTER_LENGTH: usize = 4096;
/// The time until which an object that still has its path has had it.
pub(crate) const PRESENT: u64 = u64::MAX;

/// An operation of `origin` has taken the name `location` from a file or directory.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Departure {
    pub time: u64,
    pub origin: SiteId,
    pub location: Location,
}

pub(crate) struct DirectoryPath {
    /// The root, or a directory whose own path is unknown.
    pub start: Inode,
    pub components: Vec<PathComponent>,
}

#[derive(Default)]
pub(crate) struct History {
    /// The inodes that have left each location, and when.
    former_inodes: BTreeMap<Location, BTreeSet<(Inode, u64)>>,
    departures: BTreeMap<Inode, BTreeSet<Departure>>,
    /// The time of the last `chmod`, `chown` or `chgrp` of each file and directory.
    access_changes: BTreeMap<Inode, u64>,
    /// Each version, with a time at which it was displaced.
    pub versions: BTreeMap<Inode, Vec<(DisplacedVersion, u64)>>,
    /// The present parent and name of directories. `None` for one that is purged or inaccessible.
    placements: BTreeMap<Inode, Option<(Inode, PathComponent)>>,
    /// By the inode of an incomplete file, and then by its paths. Both lists go from the latest to the earliest.
    pub occupants: BTreeMap<Inode, Vec<Vec<Occupant>>>,
}

impl History {
    fn add_displacement(&mut self, origin: SiteId, Displacement { inode, time, location, version }: Displacement) {
        if location.is_none() && version.is_none() {
            let changed_at = self.access_changes.entry(inode).or_default();
            *changed_at = time.max(*changed_at);
        }
        if let Some(location) = location {
            self.former_inodes.entry(location.clone()).or_default().insert((inode, time));
            self.departures.entry(inode).or_default().insert(Departure { time, origin, location });
        }
        self.versions.entry(inode).or_default().extend(version.map(|version| (version, time)));
    }

    pub fn add_path(&mut self, ancestors: &[PathComponent]) {
        let mut parent = Inode::ROOT;
        for component in ancestors {
            for inode in component.members.iter().copied().chain([component.inode]) {
                self.placements.entry(inode).or_insert_with(|| Some((parent, component.clone())));
            }
            parent = component.inode;
        }
    }

    pub fn list_former_inodes(&self, parent: Inode, name: &Bytes) -> impl Iterator<Item = (Inode, u64)> {
        self.former_inodes.get(&Location::new(parent, name.clone())).into_iter().flatten().copied()
    }

    /// From the earliest to the latest.
    pub fn list_departures(&self, inode: Inode) -> impl DoubleEndedIterator<Item = &Departure> + Clone {
        self.departures.get(&inode).into_iter().flatten()
    }

    /// The directories whose placements are loaded.
    pub fn list_directories(&self) -> impl Iterator<Item = Inode> {
        self.placements.keys().copied()
    }

    /// The path that `directory` had until `time`, and the last earlier departure of one of its components.
    pub fn trace_path(&self, mut directory: Inode, time: u64) -> (DirectoryPath, Option<&Departure>) {
        let (mut path, mut previous, mut visited) = (Vec::new(), None, BTreeSet::new());
        // Concurrent moves can form a cycle in the order of their timestamps.
        while directory != Inode::ROOT && visited.insert(directory) {
            let placement = self.placements.get(&directory).and_then(Option::as_ref);
            let members = placement.map(|(_, component)| component.members.clone()).unwrap_or_default();
            let departures = members.iter().chain([&directory]).flat_map(|&inode| self.list_departures(inode));
            // An empty name joins the directory to its parent's union, whose members have all been considered.
            let departures = departures.filter(|each| !each.location.name.is_empty() || placement.is_none());
            previous = previous.max(departures.clone().filter(|each| each.time < time).max());
            let (parent, name) = match (departures.filter(|each| each.time >= time).min(), placement) {
                (Some(Departure { location, .. }), _) => (location.parent, location.name.clone()),
                (None, Some((parent, component))) => (*parent, component.name.clone()),
                (None, None) => break,
            };
            if !name.is_empty() || placement.is_some() {
                path.push(PathComponent { inode: directory, members, name });
            }
            directory = parent;
        }
        path.reverse();
        (DirectoryPath { start: directory, components: path }, previous)
    }

    /// Whether content of `inodes` that was displaced at the time `since` was below other directories than `file` is now,
    /// or below directories with another access.
    pub fn has_moved(&self, file: &IncompleteFile, inodes: impl IntoIterator<Item = Inode>, since: u64) -> bool {
        let is_other_parent =
            |other: Inode, depth: usize| match depth.checked_sub(1).map(|index| &file.ancestors[index]) {
                Some(parent) => parent.inode != other && !parent.members.contains(&other),
                None => other != Inode::ROOT,
            };
        let has_left = |inode, depth| {
            self.list_departures(inode).any(|each| each.time >= since && is_other_parent(each.location.parent, depth))
        };
        inodes.into_iter().any(|inode| has_left(inode, file.ancestors.len()))
            || file.has_unknown_links
            || file.other_links.iter().any(|link| is_other_parent(link.parent, file.ancestors.len()))
            || file.ancestors.iter().enumerate().any(|(depth, component)| has_left(component.inode, depth))
            || self.has_access_changed(file, since)
    }

    /// Whether a directory above `file` has been given an owner, group or mode at or after the time `since`.
    pub fn has_access_changed(&self, file: &IncompleteFile, since: u64) -> bool {
        let members =
            file.ancestors.iter().flat_map(|component| component.members.iter().copied().chain([component.inode]));
        members.chain([Inode::ROOT]).any(|inode| self.access_changes.get(&inode).is_some_and(|&time| time >= since))
    }

    /// Whether the file `inode` has been given an owner, group or mode since `version` was displaced at the time `since`.
    pub fn has_ownership_changed(&self, inode: Inode, version: &DisplacedVersion, since: u64) -> bool {
        let mut versions = self.versions.get(&inode).into_iter().flatten();
        self.access_changes.get(&inode).is_some_and(|&time| time >= since)
            || versions.any(|(other, time)| *time >= since && other.ownership != version.ownership)
    }

    /// Those with data, from the newest to the oldest, each with the last time at which it was displaced.
    pub fn list_versions(&self, inodes: impl IntoIterator<Item = Inode>) -> Vec<&(DisplacedVersion, u64)> {
        let mut versions = Vec::from_iter(inodes.into_iter().filter_map(|inode| self.versions.get(&inode)).flatten());
        let has_data = |version: &DisplacedVersion| {
            Manifest::decode(version.manifest.clone()).is_ok_and(|manifest| manifest.get_allocated_bytes() > 0)
        };
        versions.retain(|(version, _)| has_data(version));
        versions.sort_by_key(|(version, time)| Reverse((version.timestamp, *time)));
        versions.dedup_by_key(|(version, _)| version.timestamp);
        versions
    }

    pub async fn load_inodes(&mut self, site_clients: &[AdminClient], inodes: &[Inode]) -> Result<(), Error> {
        for inodes in inodes.chunks(MAX_FILTER_LENGTH) {
            self.load(site_clients, DisplacementFilter { inodes: inodes.into(), ..Default::default() }).await?;
        }
        Ok(())
    }

    pub async fn load_names(&mut self, site_clients: &[AdminClient], names: &[Bytes]) -> Result<(), Error> {
        for names in names.chunks(MAX_FILTER_LENGTH) {
            self.load(site_clients, DisplacementFilter { names: names.into(), ..Default::default() }).await?;
        }
        Ok(())
    }

    /// Adds what `filter` selects at the site of each of `site_clients`.
    pub async fn load(&mut self, site_clients: &[AdminClient], filter: DisplacementFilter) -> Result<(), Error> {
        let load_shard = async |(client, shard): (&AdminClient, _)| {
            let (mut displacements, mut next_cursor) = (Vec::new(), Some(Bytes::new()));
            while let Some(cursor) = next_cursor {
                let call = Call::ListDisplacements { shard, filter: filter.clone(), cursor };
                let page = expect_reply!(client.send_call(call).await?, Displacements)?;
                displacements.extend(page.displacements);
                next_cursor = page.next_cursor;
            }
            Ok::<_, Error>(displacements)
        };
        let shards = site_clients
            .iter()
            .flat_map(|client| client.get_router().layout.list_shards().map(move |shard| (client, shard)));
        for (origin, displacement) in try_join_all(shards.map(load_shard)).await?.into_iter().flatten() {
            self.add_displacement(origin, displacement);
        }
        Ok(())
    }

    /// Loads the present paths of `directories`, and of each directory that a loaded departure has left.
    pub async fn load_placements(
        &mut self,
        client: &AdminClient,
        directories: impl IntoIterator<Item = Inode>,
    ) -> Result<(), Error> {
        let parents = self.former_inodes.keys().map(|location| location.parent);
        for directory in BTreeSet::from_iter(parents.chain(directories)) {
            if directory != Inode::ROOT && !self.placements.contains_key(&directory) {
                self.add_path(&ignore_inaccessible(client.get_path(directory).await)?.unwrap_or_default());
                self.placements.entry(directory).or_default();
            }
        }
        Ok(())
    }
}

/// A directory or file that is gone, or that the user may not read, is no candidate.
pub(crate) fn ignore_inaccessible<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(error) if error.is_not_found() || error == Error::Namespace(NamespaceError::AccessDenied) => Ok(None),
        result => result.map(Some),
    }
}
