//! The records of all sites, combined by inode.
//!
//! A touch has the time of its operation. A state ends at the commit timestamp of the next, which for a merge is later than its
//! operations. So an event's time is the earliest that any record gives for it.

use std::collections::{BTreeMap, BTreeSet};

use pandofs_chunks::Manifest;
use pandofs_protocol::{
    FileState, FileTime, HistoryRecord, Inode, Location, Ownership, PRESENT, Touch, TouchKind, TouchedVersion,
    VersionId,
};
use pandofs_transport::SiteId;

/// For each site, the end of its last state that has a link or version.
#[derive(Default)]
struct StateEnds(BTreeMap<SiteId, u64>);

impl StateEnds {
    fn add_state(&mut self, site: SiteId, until: u64) {
        self.0.entry(site).and_modify(|end| *end = until.max(*end)).or_insert(until);
    }

    fn get_earliest(&self) -> Option<u64> {
        self.0.values().copied().min()
    }
}

pub(super) struct Version {
    pub inode: Inode,
    pub timestamp: VersionId,
    pub manifest: Manifest,
    pub mtime: FileTime,
    /// The origins of its touches.
    pub touched_by: BTreeSet<SiteId>,
    /// The time of the record that `mtime` is from.
    mtime_until: u64,
    overwritten_at: Option<u64>,
    state_ends: StateEnds,
}

impl Version {
    /// It can be later than the deletion of the file.
    pub fn get_end(&self) -> u64 {
        self.overwritten_at.into_iter().chain(self.state_ends.get_earliest()).min().unwrap_or(PRESENT)
    }

    pub fn is_live(&self) -> bool {
        self.state_ends.get_earliest() == Some(PRESENT)
    }

    /// If not, it has started and ended within one merge.
    pub fn is_in_state(&self) -> bool {
        self.state_ends.get_earliest().is_some()
    }
}

/// A file has had the name `location` between two times.
pub(super) struct LinkInterval {
    pub location: Location,
    pub since: u64,
    pub until: u64,
    pub removed_by: Option<SiteId>,
}

#[derive(Default)]
pub(super) struct FileHistory {
    /// Only those with data.
    pub versions: BTreeMap<VersionId, Version>,
    /// Each with a time until which the file has had it.
    pub ownerships: Vec<(u64, Ownership)>,
    links: BTreeMap<(VersionId, Location), StateEnds>,
    /// The times at which touches show a name, each with the origin if it has removed the name.
    touched_names: BTreeSet<(u64, Location, Option<SiteId>)>,
    detached_copies: BTreeSet<Inode>,
}

impl FileHistory {
    fn add_state(&mut self, site: SiteId, state: FileState) {
        self.ownerships.push((state.until, state.ownership));
        self.detached_copies.extend(state.detached_copies);
        for (location, timestamp) in state.links {
            self.links.entry((timestamp, location)).or_default().add_state(site, state.until);
        }
        for version in state.versions {
            if let Some(version) = self.add_version(state.inode, version, state.until) {
                version.state_ends.add_state(site, state.until);
            }
        }
    }

    fn add_touch(&mut self, origin: SiteId, Touch { inode, time, kind, location, version }: Touch) {
        if kind == TouchKind::Purged {
            return self.ownerships.push((PRESENT, version.ownership));
        }
        let is_removal = matches!(kind, TouchKind::Unlinked | TouchKind::RenamedOver | TouchKind::Renamed);
        self.touched_names.extend(location.map(|location| (time, location, is_removal.then_some(origin))));
        self.ownerships.push((time, version.ownership));
        if let Some(version) = self.add_version(inode, version, time) {
            version.touched_by.insert(origin);
            if kind == TouchKind::Overwritten {
                version.overwritten_at = Some(version.overwritten_at.map_or(time, |other| other.min(time)));
            }
        }
    }

    fn add_version(&mut self, inode: Inode, version: TouchedVersion, until: u64) -> Option<&mut Version> {
        let manifest = Manifest::decode(version.manifest).ok().filter(|each| each.get_allocated_bytes() > 0)?;
        let entry = self.versions.entry(version.timestamp).or_insert_with(|| Version {
            inode,
            timestamp: version.timestamp,
            manifest,
            mtime: version.mtime,
            touched_by: BTreeSet::new(),
            overwritten_at: None,
            state_ends: StateEnds::default(),
            mtime_until: 0,
        });
        if until >= entry.mtime_until {
            (entry.mtime, entry.mtime_until) = (version.mtime, until);
        }
        Some(entry)
    }

    pub fn list_links(&self) -> Vec<LinkInterval> {
        let mut links = Vec::new();
        let next_timestamps = self.links.keys().skip(1).map(|(timestamp, _)| Some(timestamp)).chain([None]);
        for (((timestamp, location), ends), next) in self.links.iter().zip(next_timestamps) {
            let until = ends.get_earliest().unwrap_or(PRESENT);
            let removed_by = next.filter(|next| next.time <= until && until != PRESENT).map(|next| next.origin);
            links.push(LinkInterval { location: location.clone(), since: timestamp.time, until, removed_by });
        }
        let (removals, others) = self.touched_names.iter().partition::<Vec<_>, _>(|(.., origin)| origin.is_some());
        for &&(time, ref location, removed_by) in removals.iter().chain(others.iter().rev()) {
            match links.iter_mut().find(|link| link.location == *location && (link.since..=link.until).contains(&time))
            {
                Some(link) if removed_by.is_some() && link.until != PRESENT => {
                    (link.until, link.removed_by) = (time, removed_by)
                }
                Some(_) => {}
                // The link has started and ended within one merge.
                None => {
                    let since = removals.iter().map(|removal| removal.0).rfind(|&other| other < time).unwrap_or(0);
                    links.push(LinkInterval { location: location.clone(), since, until: time, removed_by });
                }
            }
        }
        links
    }
}

#[derive(Default)]
pub(super) struct DirectoryHistory {
    /// With an empty name, the directory is in the union of the parent.
    pub placements: BTreeMap<VersionId, Location>,
    /// The time of the last assignment, and its value.
    pub access: Option<(u64, Ownership)>,
}

#[derive(Default)]
pub(crate) struct History {
    pub(super) files: BTreeMap<Inode, FileHistory>,
    pub(super) directories: BTreeMap<Inode, DirectoryHistory>,
    pub(super) entries: BTreeMap<Location, BTreeSet<Inode>>,
}

impl History {
    /// `site` is the one that has retained `record`.
    pub fn add_record(&mut self, site: SiteId, record: HistoryRecord) {
        match record {
            HistoryRecord::File(state) => self.files.entry(state.inode).or_default().add_state(site, state),
            HistoryRecord::Touch(origin, touch) => self.files.entry(touch.inode).or_default().add_touch(origin, touch),
            HistoryRecord::DirectoryPlacement { inode, location, timestamp } => {
                self.directories.entry(inode).or_default().placements.insert(timestamp, location);
            }
            HistoryRecord::DirectoryAccess { inode, ownership, assigned_at } => {
                let access = &mut self.directories.entry(inode).or_default().access;
                *access = access.filter(|(time, _)| *time > assigned_at).or(Some((assigned_at, ownership)));
            }
            HistoryRecord::Entry { location, inode } => {
                self.entries.entry(location).or_default().insert(inode);
            }
        }
    }

    pub fn list_files(&self) -> impl Iterator<Item = Inode> {
        self.files.keys().copied()
    }

    /// The files with a record, their detached conflict copies, and all parents that the records name.
    pub fn list_referenced_inodes(&self) -> BTreeSet<Inode> {
        let mut inodes = BTreeSet::from_iter(self.list_files());
        for file in self.files.values() {
            inodes.extend(file.links.keys().map(|(_, location)| location.parent));
            inodes.extend(file.touched_names.iter().map(|(_, location, _)| location.parent));
            inodes.extend(&file.detached_copies);
        }
        inodes.extend(
            self.directories.values().flat_map(|each| each.placements.values()).map(|location| location.parent),
        );
        inodes
    }

    pub fn list_entry_inodes(&self, location: &Location) -> impl Iterator<Item = Inode> + use<'_> {
        self.entries.get(location).into_iter().flatten().copied()
    }

    /// Those with data, from the newest to the oldest.
    pub(super) fn list_versions(&self, inodes: impl IntoIterator<Item = Inode>) -> Vec<&Version> {
        let files = inodes.into_iter().filter_map(|inode| self.files.get(&inode));
        let mut versions = Vec::from_iter(files.flat_map(|file| file.versions.values()));
        versions.sort_by_key(|version| std::cmp::Reverse(version.timestamp));
        versions.dedup_by_key(|version| version.timestamp);
        versions
    }
}
