//! Saves what a lost site has displaced after a write whose data is lost, if no file falls back to it.
//!
//! No path connects `f.gz` to the `f` that `gzip` then deleted, or a new release to the old one behind a symbolic link. But
//! each such version was current at the time of a lost write, which may have been its only successor.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use pandofs_chunks::Manifest;
use pandofs_client::{AttributeChanges, Error, FileKind, Inode};
use pandofs_progress::Retirement;
use pandofs_protocol::limits::MAX_DIRECTORY_DEPTH;
use pandofs_protocol::{DisplacedVersion, DisplacementFilter, Location, OpenFile, Ownership};
use pandofs_transport::SiteId;

use crate::AdminClient;
use crate::displacements::{DirectoryPath, History, ignore_inaccessible};
use crate::fallback::Fallback;
use crate::incomplete_files::{IncompleteFile, join_path};
use crate::lost_files::{FILE_CONCURRENCY, RecoveryError, list_serial_names};

/// The former directories may have been private.
const DIRECTORY_MODE: u16 = 0o700;

struct Candidate<'a> {
    inode: Inode,
    version: &'a DisplacedVersion,
    displaced_at: u64,
    /// If not, it is saved only if its path has what can be the start of a rewrite.
    precedes_loss: bool,
}

impl AdminClient {
    fn get_lost_and_found_name(&self, site: SiteId) -> String {
        format!("lost+found-{}", self.get_router().layout.get_site_name(site))
    }

    pub(crate) async fn list_lost_and_found(&self, retirements: &[Retirement]) -> Result<Vec<String>, Error> {
        let mut names = Vec::new();
        for name in retirements.iter().map(|retirement| self.get_lost_and_found_name(retirement.site)) {
            names.extend(ignore_inaccessible(self.lookup_entry(Inode::ROOT, name.as_bytes()).await)?.map(|_| name));
        }
        Ok(names)
    }

    /// `fallbacks` belong to the lost `files`, and `site_clients` are at the survivors. With `includes_displaced`, the lost
    /// writes also include those that users of the survivors have deleted or overwritten.
    pub(crate) async fn fill_lost_and_found(
        &self,
        &Retirement { site, .. }: &Retirement,
        files: &[IncompleteFile],
        fallbacks: &[Fallback],
        site_clients: &[AdminClient],
        includes_displaced: bool,
    ) -> Result<(), RecoveryError> {
        let mut history = History::default();
        history.load(site_clients, DisplacementFilter { origins: vec![site], ..Default::default() }).await?;
        let mut loss_times = BTreeSet::from_iter(files.iter().map(|file| file.version.time));
        if includes_displaced && !history.versions.is_empty() {
            loss_times.extend(self.list_displaced_losses(site, &history, site_clients).await?);
        }
        history.load_placements(self, []).await?;
        let mut candidates = self.list_predecessors(&history, loss_times, site_clients).await?;
        let mut restored = BTreeMap::<Inode, Vec<&Manifest>>::new();
        let mut restored_occupants = BTreeSet::new();
        for (file, fallback) in files.iter().zip(fallbacks) {
            let versions = fallback.content.iter().chain(&fallback.alternatives);
            for inode in file.list_own_inodes() {
                restored.entry(inode).or_default().extend(versions.clone().map(|complete| &complete.manifest));
            }
            restored_occupants
                .extend(versions.filter_map(|each| Some((each.former_occupant?.inode, each.version.timestamp))));
        }
        candidates.retain(|each| !restored_occupants.contains(&(each.inode, each.version.timestamp)));

        let inodes = candidates.iter().filter(|each| !each.precedes_loss).map(|each| each.inode);
        let successors = self.load_successor_history(inodes, &history, site_clients).await?;
        let paths = stream::iter(&candidates).map(async |candidate| {
            let restored = restored.get(&candidate.inode);
            let is_needed = candidate.precedes_loss
                || restored.is_none()
                    && self.has_smaller_successor(candidate.inode, candidate.version, &history, &successors).await?;
            if is_needed { self.find_former_path(candidate, restored, &history).await } else { Ok(None) }
        });
        let paths: Vec<_> = paths.buffered(FILE_CONCURRENCY).try_collect().await?;
        let mut directories = BTreeMap::<Bytes, Vec<_>>::new();
        for (candidate, path) in candidates.iter().zip(paths) {
            if let Some((directory, name)) = path {
                directories.entry(directory).or_default().push((name, candidate));
            }
        }
        if directories.is_empty() {
            return Ok(());
        }
        let top_name = self.create_lost_and_found(site).await?;
        // A subdirectory is created before a file can take its name.
        for (directory, versions) in directories.into_iter().rev() {
            let path = [top_name.as_bytes(), &directory].join(&b'/');
            let parent = self.create_directories(&path, DIRECTORY_MODE).await?;
            let save_version = async |(name, &Candidate { inode, version, .. }): (Bytes, &Candidate)| {
                let Ownership { uid, gid, mode } = version.ownership;
                let (uid, gid, mode) = (Some(uid), Some(gid), Some(mode as u16 & 0o777));
                let ownership = AttributeChanges { uid, gid, mode, ..AttributeChanges::default() };
                let other_names = list_serial_names(&name, format!(".{}-{inode}", version.timestamp.time));
                self.save_copy(parent, [name.to_vec()].into_iter().chain(other_names), version, ownership)
                    .await
                    .map(drop)
            };
            stream::iter(versions).map(Ok).try_for_each_concurrent(FILE_CONCURRENCY, save_version).await?;
        }
        Ok(())
    }

    /// The times of the lost writes of `site` that the survivors have displaced. It omits a file that has one of the versions
    /// in `history` again, as an earlier recovery has restored it.
    async fn list_displaced_losses(
        &self,
        site: SiteId,
        history: &History,
        site_clients: &[AdminClient],
    ) -> Result<Vec<u64>, Error> {
        let (mut displaced, holders) =
            (History::default(), Vec::from_iter(site_clients.iter().map(|client| client.get_site())));
        displaced.load(site_clients, DisplacementFilter { origins: holders.clone(), ..Default::default() }).await?;
        let manifests = history.versions.keys().flat_map(|&inode| history.list_versions([inode]));
        let manifests = BTreeSet::from_iter(manifests.map(|(version, _)| &version.manifest));
        let check_version = async |(inode, version): (Inode, &DisplacedVersion)| {
            if !self.get_chunk_client().is_content_lost(&Manifest::decode(version.manifest.clone())?, &holders).await? {
                return Ok(None);
            }
            let current = ignore_inaccessible(self.fetch_file(inode).await)?;
            let is_restored = current.is_some_and(|OpenFile { attributes, content, .. }| {
                attributes.link_count > 0
                    && content.version != version.timestamp
                    && manifests.contains(&content.manifest)
            });
            Ok((!is_restored).then_some(version.timestamp.time))
        };
        let versions = displaced
            .versions
            .iter()
            .flat_map(|(&inode, versions)| versions.iter().map(move |(version, _)| (inode, version)));
        let versions = versions.filter(|(_, version)| version.timestamp.origin == site);
        let times = stream::iter(versions).map(check_version).buffered(FILE_CONCURRENCY);
        times.try_filter_map(async |time| Ok(time)).try_collect().await
    }

    /// The complete versions in `history`. Those precede a loss that were current at a lost write: at one of `loss_times`, or at
    /// that of another such version that is incomplete.
    async fn list_predecessors<'a>(
        &self,
        history: &'a History,
        mut loss_times: BTreeSet<u64>,
        site_clients: &[AdminClient],
    ) -> Result<Vec<Candidate<'a>>, Error> {
        let mut candidates = Vec::new();
        for &inode in history.versions.keys() {
            let versions = history.list_versions([inode]).into_iter();
            candidates.extend(versions.map(|(version, time)| Candidate {
                inode,
                version,
                displaced_at: *time,
                precedes_loss: false,
            }));
        }
        candidates.sort_by_key(|candidate| Reverse(candidate.displaced_at));
        let holders = Vec::from_iter(site_clients.iter().map(|client| client.get_site()));
        let is_lost = async |candidate: &Candidate| {
            self.get_chunk_client()
                .is_content_lost(&Manifest::decode(candidate.version.manifest.clone())?, &holders)
                .await
        };
        let are_lost: Vec<_> = stream::iter(&candidates).map(is_lost).buffered(FILE_CONCURRENCY).try_collect().await?;
        let mut complete = Vec::new();
        for (candidate, is_lost) in candidates.into_iter().zip(are_lost) {
            let written_at = candidate.version.timestamp.time;
            if loss_times.range(written_at..).next().is_some_and(|&time| time <= candidate.displaced_at) {
                if is_lost {
                    loss_times.insert(written_at);
                } else {
                    complete.push(Candidate { precedes_loss: true, ..candidate });
                }
            } else if !is_lost {
                complete.push(candidate);
            }
        }
        Ok(complete)
    }

    /// The path of its directory, and its name. `None` if its file still has that content, or an extension of it.
    /// For a lost file, `restored` has the versions to which it falls back.
    async fn find_former_path(
        &self,
        candidate: &Candidate<'_>,
        restored: Option<&Vec<&Manifest>>,
        history: &History,
    ) -> Result<Option<(Bytes, Bytes)>, Error> {
        let &Candidate { inode, version, displaced_at, .. } = candidate;
        let mut current = None;
        if restored.is_none() {
            let file = ignore_inaccessible(self.fetch_file(inode).await)?;
            let file = file.filter(|file| file.attributes.link_count > 0);
            current = file.map(|file| Manifest::decode(file.content.manifest)).transpose()?;
        }
        let earlier = Manifest::decode(version.manifest.clone())?;
        for later in restored.into_iter().flatten().copied().chain(&current) {
            if earlier == *later || self.is_earlier_stage(&earlier, later).await == Ok(true) {
                return Ok(None);
            }
        }
        let location = match history.list_departures(inode).find(|departure| departure.time >= displaced_at) {
            Some(departure) => Some(departure.location.clone()),
            None => {
                ignore_inaccessible(self.locate_file(inode).await)?.map(|each| Location::new(each.parent, each.name))
            }
        };
        let Location { parent, name } =
            location.unwrap_or_else(|| Location::new(Inode::ROOT, format!("inode-{inode}")));
        let (DirectoryPath { start, components }, _) = history.trace_path(parent, displaced_at);
        let mut ancestors = ignore_inaccessible(self.get_path(start).await)?.unwrap_or_default();
        ancestors.extend(components);
        ancestors.truncate(MAX_DIRECTORY_DEPTH - 2);
        Ok(Some((join_path(&ancestors, b""), name)))
    }

    async fn create_lost_and_found(&self, site: SiteId) -> Result<String, RecoveryError> {
        let name = self.get_lost_and_found_name(site);
        let attributes = match ignore_inaccessible(self.lookup(Inode::ROOT, name.as_bytes()).await)? {
            Some(attributes) => attributes,
            None => self.create_directory(Inode::ROOT, name.as_bytes(), DIRECTORY_MODE).await?,
        };
        let is_private = (attributes.kind, attributes.uid, attributes.mode & 0o077) == (FileKind::Directory, 0, 0);
        if is_private { Ok(name) } else { Err(RecoveryError::DirectoryNameTaken(name)) }
    }
}
