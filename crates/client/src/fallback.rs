//! Finds the last complete content of a file whose current data is unavailable, in the sites' displacements.
//!
//! That content can be an earlier version of the same inode, or belong to another file that had the same path: one that
//! was deleted, renamed away or renamed over, or that is in a directory to which one of these has happened.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{OptionFuture, try_join_all};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use pandofs_chunks::Manifest;
use pandofs_protocol::{
    Call, DisplacedVersion, Displacement, DisplacementFilter, Location, Ownership, is_directory_inode,
};
use pandofs_transport::SiteId;

use crate::error::expect_reply;
use crate::incomplete_files::IncompleteFile;
use crate::{AccessMask, Client, Error, FileKind, Inode, NamespaceError};

const PROBE_CONCURRENCY: usize = 32;
/// The names or inodes of one request.
const MAX_FILTER_LENGTH: usize = 4096;
/// The time until which a directory that still has its path has had it.
const PRESENT: u64 = u64::MAX;
/// A mount commits the output of a running program at least every 5 s, so an older version was a result of its own.
const MAX_FRAGMENT_TIME: Duration = Duration::from_secs(10);
/// What is compared at each end of a version.
const SAMPLE_BYTES: u64 = 4096;

/// Content of which some site holds all data.
#[derive(Clone, Debug)]
pub(crate) struct CompleteVersion {
    pub version: DisplacedVersion,
    pub manifest: Manifest,
    /// `None` for a version of the file itself.
    pub former_occupant: Option<Occupant>,
    /// It was last below other directories than the file is now. They may have been private, so only its owner gets it.
    pub is_relocated: bool,
}

#[derive(Default)]
pub(crate) struct Fallback {
    /// What the path has last held in full.
    pub content: Option<CompleteVersion>,
    /// A second version that can be the one that the user needs: either can be a fragment of the incomplete version, or
    /// belong to another file.
    pub alternative: Option<CompleteVersion>,
}

/// Another file that had the path of an incomplete one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Occupant {
    inode: Inode,
    /// When the file, or a directory above it, left the path.
    until: u64,
    /// When the file left its directory.
    unlinked_at: u64,
    is_in_former_directory: bool,
}

/// The displacements that concern some files.
#[derive(Default)]
pub(crate) struct History {
    /// The inodes that have left each location, and when.
    departures: BTreeMap<Location, BTreeSet<(Inode, u64)>>,
    /// By inode: each directory that it has left, and when.
    former_parents: BTreeMap<Inode, BTreeSet<(Inode, u64)>>,
    /// Each version, with a time at which it was displaced.
    versions: BTreeMap<Inode, Vec<(DisplacedVersion, u64)>>,
    /// By the inode of a directory: those that have had its path, and until when.
    directories: BTreeMap<Inode, BTreeMap<Inode, u64>>,
    /// By the inode of an incomplete file, from the latest to the earliest.
    occupants: BTreeMap<Inode, Vec<Occupant>>,
}

impl History {
    fn add_displacement(&mut self, Displacement { inode, time, location, version }: Displacement) {
        if let Some(location) = location {
            self.former_parents.entry(inode).or_default().insert((location.parent, time));
            self.departures.entry(location).or_default().insert((inode, time));
        }
        self.versions.entry(inode).or_default().extend(version.map(|version| (version, time)));
    }

    fn list_departures(&self, parent: Inode, name: &Bytes) -> impl Iterator<Item = (Inode, u64)> {
        self.departures.get(&Location::new(parent, name.clone())).into_iter().flatten().copied()
    }

    /// Whether one of `inodes`, or a directory above `file`, has come from another parent since the time `since`.
    fn has_moved(&self, file: &IncompleteFile, inodes: impl IntoIterator<Item = Inode>, since: u64) -> bool {
        let has_left = |inode, depth: usize| {
            let is_parent = |other: Inode| match depth.checked_sub(1).map(|index| &file.ancestors[index]) {
                Some(parent) => parent.inode == other || parent.members.contains(&other),
                None => other == Inode::ROOT,
            };
            self.former_parents
                .get(&inode)
                .into_iter()
                .flatten()
                .any(|&(parent, time)| time >= since && !is_parent(parent))
        };
        inodes.into_iter().any(|inode| has_left(inode, file.ancestors.len()))
            || file.ancestors.iter().enumerate().any(|(depth, component)| has_left(component.inode, depth))
    }

    /// From the newest to the oldest, each with the last time at which it was displaced.
    fn list_versions(&self, inodes: impl IntoIterator<Item = Inode>) -> Vec<&(DisplacedVersion, u64)> {
        let mut versions = Vec::from_iter(inodes.into_iter().filter_map(|inode| self.versions.get(&inode)).flatten());
        let has_data = |version: &DisplacedVersion| {
            Manifest::decode(version.manifest.clone()).is_ok_and(|manifest| manifest.get_allocated_bytes() > 0)
        };
        versions.retain(|(version, _)| has_data(version));
        versions.sort_by_key(|(version, time)| Reverse((version.timestamp, *time)));
        versions.dedup_by_key(|(version, _)| version.timestamp);
        versions
    }

    /// Whether `complete`, which was displaced, is the start of an output that had more than twice its bytes.
    fn is_fragment(&self, file: &IncompleteFile, complete: &CompleteVersion) -> bool {
        let versions = match complete.former_occupant {
            Some(occupant) => self.list_versions([occupant.inode]),
            None => self.list_versions(file.list_own_inodes()),
        };
        let Some(index) = versions.iter().position(|(version, _)| *version == complete.version) else { return false };
        let later = versions[..index].iter().rev().filter_map(|(each, _)| Manifest::decode(each.manifest.clone()).ok());
        let mut later = later.chain(complete.former_occupant.is_none().then(|| file.manifest.clone()));
        let Some(mut last) = later.next().filter(|next| next.shares_content(&complete.manifest) == Some(true)) else {
            return false;
        };
        while let Some(next) = later.next().filter(|next| next.shares_content(&last) != Some(false)) {
            last = next;
        }
        let lifetime = Duration::from_nanos(versions[index].1.saturating_sub(complete.version.timestamp.time));
        lifetime < MAX_FRAGMENT_TIME && 2 * complete.manifest.get_allocated_bytes() <= last.get_allocated_bytes()
    }
}

/// A directory or file that is gone, or that the user may not read, is no candidate.
pub(crate) fn ignore_inaccessible<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(error) if error.is_not_found() || error == Error::Namespace(NamespaceError::AccessDenied) => Ok(None),
        result => result.map(Some),
    }
}

impl Client {
    /// `site_clients` are at the sites whose displacements are read.
    pub(crate) async fn load_history(
        &self,
        files: &[IncompleteFile],
        site_clients: &[Client],
    ) -> Result<History, Error> {
        let mut history = History::default();
        let names = files.iter().flat_map(|file| file.ancestors.iter().map(|each| &each.name).chain([&file.name]));
        for names in Vec::from_iter(BTreeSet::from_iter(names.cloned().chain([Bytes::new()]))).chunks(MAX_FILTER_LENGTH)
        {
            let filter = DisplacementFilter { names: names.into(), inodes: Vec::new() };
            load_displacements(site_clients, &filter, &mut history).await?;
        }
        for file in files {
            let occupants = self.list_occupants(file, &mut history).await?;
            history.occupants.insert(file.inode, occupants);
        }
        let occupants = history.occupants.values().flatten().map(|occupant| occupant.inode);
        let ancestors = files.iter().flat_map(|file| &file.ancestors).map(|component| component.inode);
        let inodes = BTreeSet::from_iter(
            files.iter().flat_map(IncompleteFile::list_own_inodes).chain(occupants).chain(ancestors),
        );
        for inodes in Vec::from_iter(inodes).chunks(MAX_FILTER_LENGTH) {
            let filter = DisplacementFilter { names: Vec::new(), inodes: inodes.into() };
            load_displacements(site_clients, &filter, &mut history).await?;
        }
        Ok(history)
    }

    /// The directories that have had the path of the parent of `file`, and until when.
    async fn list_directories(
        &self,
        file: &IncompleteFile,
        history: &mut History,
    ) -> Result<BTreeMap<Inode, u64>, Error> {
        let mut parents = BTreeMap::from([(Inode::ROOT, PRESENT)]);
        for component in &file.ancestors {
            if !history.directories.contains_key(&component.inode) {
                let members = component.members.iter().copied().chain([component.inode]);
                let mut directories = BTreeMap::from_iter(members.map(|member| (member, PRESENT)));
                for (&parent, &parent_until) in &parents {
                    let remaining = self.find_remaining_entry(parent, parent_until, &component.name).await?;
                    let departures = history.list_departures(parent, &component.name);
                    for (inode, time) in departures.chain(remaining.map(|inode| (inode, PRESENT))) {
                        if is_directory_inode(inode) {
                            let until = directories.entry(inode).or_default();
                            *until = time.min(parent_until).max(*until);
                        }
                    }
                }
                self.add_members(&mut directories, history).await?;
                history.directories.insert(component.inode, directories);
            }
            parents = history.directories[&component.inode].clone();
        }
        parents.insert(file.parent, PRESENT);
        Ok(parents)
    }

    /// An entry of a union is in any of its members. One that has been deleted since was joined by an empty name.
    async fn add_members(&self, directories: &mut BTreeMap<Inode, u64>, history: &History) -> Result<(), Error> {
        for (directory, until) in directories.clone() {
            let path = if until == PRESENT { None } else { ignore_inaccessible(self.get_path(directory).await)? };
            let members = path.and_then(|mut path| path.pop()).into_iter().flat_map(|component| component.members);
            for member in members.chain(history.list_departures(directory, &Bytes::new()).map(|(inode, _)| inode)) {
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

    async fn list_occupants(&self, file: &IncompleteFile, history: &mut History) -> Result<Vec<Occupant>, Error> {
        let mut occupants = Vec::new();
        for (directory, directory_until) in self.list_directories(file, history).await? {
            let is_other_file = |&inode: &Inode| inode != file.inode && !is_directory_inode(inode);
            let remaining =
                self.find_remaining_entry(directory, directory_until, &file.name).await?.filter(is_other_file);
            if let Some(inode) = remaining
                && let Some(current) = ignore_inaccessible(self.fetch_file(inode, AccessMask::READ, false).await)?
            {
                let (attributes, content) = (current.attributes, current.content);
                let ownership = Ownership { uid: attributes.uid, gid: attributes.gid, mode: attributes.mode.into() };
                let (timestamp, manifest, mtime) = (content.version, content.manifest, attributes.mtime);
                let version = Some(DisplacedVersion { timestamp, manifest, mtime, ownership });
                history.add_displacement(Displacement { inode, time: PRESENT, location: None, version });
            }
            let departures = history.list_departures(directory, &file.name).filter(|(inode, _)| is_other_file(inode));
            occupants.extend(departures.chain(remaining.map(|inode| (inode, PRESENT))).map(|(inode, unlinked_at)| {
                let (until, is_in_former_directory) = (unlinked_at.min(directory_until), directory_until != PRESENT);
                Occupant { inode, until, unlinked_at, is_in_former_directory }
            }));
        }
        // Of those that left a former directory after it had left the path, the first was there at that time.
        occupants.sort_by_key(|occupant| (Reverse(occupant.until), occupant.unlinked_at));
        Ok(occupants)
    }

    /// Considers the versions that one of `holders` has in full. Those without data are passed over, because a truncation
    /// is usually the first step of the write that is incomplete.
    pub(crate) async fn find_fallback(
        &self,
        file: &IncompleteFile,
        history: &History,
        holders: &[SiteId],
    ) -> Result<Fallback, Error> {
        let mut own_versions = history.list_versions(file.list_own_inodes());
        // A conflict copy has lost to a newer version, which is a fallback only if no older one is.
        own_versions.sort_by_key(|(version, _)| version.timestamp > file.version);
        let candidates = own_versions
            .iter()
            .map(|(version, time)| (version, None, history.has_moved(file, file.list_own_inodes(), *time)));
        let own = pin!(self.list_complete_versions(candidates.clone(), holders)).try_next().await?;

        let former_versions = history.occupants[&file.inode].iter().flat_map(|&occupant| {
            let versions = history.list_versions([occupant.inode]).into_iter();
            versions.filter(move |(version, _)| version.timestamp.time <= occupant.until).map(move |(version, time)| {
                let is_relocated = occupant.is_in_former_directory || history.has_moved(file, [occupant.inode], *time);
                (version, Some(occupant), is_relocated)
            })
        });
        let former = pin!(self.list_complete_versions(former_versions.clone(), holders)).try_next().await?;

        // A tool that is run again during a backlog leaves one fragment for each run.
        let skip_fragments = async |first: CompleteVersion| {
            let mut current = first.clone();
            while history.is_fragment(file, &current) {
                let older = candidates.clone().chain(former_versions.clone());
                let timestamp = current.version.timestamp;
                let older = older.skip_while(move |(version, ..)| version.timestamp != timestamp).skip(1);
                let Some(version) = self.find_rewritten_version(&current, older, holders).await? else {
                    return Ok(first);
                };
                current = version;
            }
            Ok::<_, Error>(current)
        };
        let Some(own) = own else {
            let Some(former) = former else { return Ok(Fallback::default()) };
            let content = skip_fragments(former.clone()).await?;
            let alternative = Some(former).filter(|former| former.manifest != content.manifest);
            return Ok(Fallback { content: Some(content), alternative });
        };

        let index = own_versions.iter().position(|(version, _)| *version == own.version).unwrap_or(0);
        let overwritten_at = own_versions[index].1;
        let successor = index.checked_sub(1).map(|index| Manifest::decode(own_versions[index].0.manifest.clone()));
        let is_extended = successor
            .as_ref()
            .map_or(Ok(&file.manifest), Result::as_ref)
            .map_err(|error| *error)?
            .shares_content(&own.manifest);
        let (own_bytes, incomplete_bytes) = (own.manifest.get_allocated_bytes(), file.manifest.get_allocated_bytes());
        let may_be_fragment = own_bytes < incomplete_bytes && is_extended != Some(false);
        let is_fragment = history.is_fragment(file, &own);
        let has_replaced_former = former
            .as_ref()
            .and_then(|former| former.former_occupant)
            .is_some_and(|occupant| overwritten_at <= occupant.until);
        let (content, alternative) = match former {
            Some(former) if has_replaced_former => (skip_fragments(former).await?, Some(own)),
            _ if !may_be_fragment && !is_fragment => (own, None),
            former => {
                let rewritten = self.find_rewritten_version(&own, candidates.clone().skip(index + 1), holders).await?;
                match OptionFuture::from(rewritten.or(former).map(&skip_fragments)).await.transpose()? {
                    Some(rewritten) if is_fragment => (rewritten, Some(own)),
                    rewritten => (own, rewritten),
                }
            }
        };
        let alternative = alternative.filter(|alternative| alternative.manifest != content.manifest);
        Ok(Fallback { content: Some(content), alternative })
    }

    /// The newest complete one of the older `candidates` that is not an earlier stage of `newest`.
    async fn find_rewritten_version<'a>(
        &'a self,
        newest: &CompleteVersion,
        candidates: impl Iterator<Item = (&'a DisplacedVersion, Option<Occupant>, bool)> + 'a,
        holders: &'a [SiteId],
    ) -> Result<Option<CompleteVersion>, Error> {
        let mut versions = pin!(self.list_complete_versions(candidates, holders));
        while let Some(version) = versions.try_next().await? {
            if !self.is_earlier_stage(&version.manifest, &newest.manifest).await? {
                return Ok(Some(version));
            }
        }
        Ok(None)
    }

    /// Whether `later` appears to be `earlier` with bytes appended, or with holes filled.
    async fn is_earlier_stage(&self, earlier: &Manifest, later: &Manifest) -> Result<bool, Error> {
        let size = earlier.get_size();
        if size >= later.get_size() {
            return Ok(size == later.get_size() && earlier.get_allocated_bytes() < later.get_allocated_bytes());
        }
        let (chunks, length) = (&self.shared.chunks, size.min(SAMPLE_BYTES));
        for offset in [0, size - length] {
            if chunks.read_range(earlier, offset, length as usize).await?
                != chunks.read_range(later, offset, length as usize).await?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Each candidate has the fields of a [`CompleteVersion`].
    fn list_complete_versions<'a>(
        &'a self,
        candidates: impl Iterator<Item = (&'a DisplacedVersion, Option<Occupant>, bool)> + 'a,
        holders: &'a [SiteId],
    ) -> impl Stream<Item = Result<CompleteVersion, Error>> + 'a {
        let check_version = move |(version, former_occupant, is_relocated): (&'a DisplacedVersion, _, _)| async move {
            let manifest = Manifest::decode(version.manifest.clone())?;
            let is_lost = self.shared.chunks.is_content_lost(&manifest, holders).await?;
            Ok((!is_lost).then(|| CompleteVersion {
                version: version.clone(),
                manifest,
                former_occupant,
                is_relocated,
            }))
        };
        let user = &self.credentials;
        let candidates = candidates.filter(move |(version, _, is_relocated)| {
            !is_relocated || user.is_root() || user.uid == version.ownership.uid
        });
        let results = stream::iter(candidates).map(check_version).buffered(PROBE_CONCURRENCY);
        results.try_filter_map(async |version| Ok(version))
    }
}

async fn load_displacements(
    site_clients: &[Client],
    filter: &DisplacementFilter,
    history: &mut History,
) -> Result<(), Error> {
    let load_shard = async |(client, shard): (&Client, _)| {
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
    try_join_all(shards.map(load_shard)).await?.into_iter().flatten().for_each(|each| history.add_displacement(each));
    Ok(())
}
