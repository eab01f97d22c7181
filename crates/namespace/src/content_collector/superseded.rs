//! Finds the displaced versions that are no fallback: the site holds a later *final* version of their file or path, or has skipped them.
//!
//! A version is final unless the next one of its file can be its continuation, so it is no fragment of a rewrite.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::future::ready;
use std::iter::{repeat, successors};
use std::rc::Rc;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use pandofs_chunks::{ChunkClient, Manifest};
use pandofs_crdt::{Inode, Location, Timestamp};
use pandofs_protocol::Displacement;
use pandofs_protocol::limits::MAX_DIRECTORY_DEPTH;
use pandofs_runtime::{HashMap, HashSet};
use pandofs_store::VersionVector;
use pandofs_transport::SiteId;

const PROBE_CONCURRENCY: usize = 8;

struct DisplacedContent {
    timestamp: Timestamp,
    displaced_at: u64,
    location: Option<Location>,
    manifest: Manifest,
}

#[derive(Default)]
struct FileHistory {
    displaced: Vec<DisplacedContent>,
    /// The current versions that can be incomplete.
    current: Vec<Manifest>,
}

impl FileHistory {
    /// Each once, from the newest. `displaced` must be sorted.
    fn list_final_versions(&self) -> Vec<&DisplacedContent> {
        let (mut next_versions, mut versions) = (Vec::from_iter(&self.current), Vec::new());
        let manifests = self.displaced.iter().map(|version| &version.manifest).chain(&self.current);
        let max_bytes = manifests.map(Manifest::get_allocated_bytes).max().unwrap_or(0);
        for version in self.displaced.iter().rev() {
            let manifest = &version.manifest;
            // A rename displaces a version that stays current.
            if next_versions.contains(&manifest) {
                continue;
            }
            // A rewrite need not grow with each commit, as when it updates a header.
            let byte_count = manifest.get_allocated_bytes();
            let can_continue = |next: &&Manifest| {
                (next.get_allocated_bytes() > byte_count || 2 * byte_count <= max_bytes)
                    && next.shares_content(manifest) != Some(false)
            };
            if !next_versions.iter().any(can_continue) {
                versions.push(version);
            }
            next_versions = vec![manifest];
        }
        versions
    }
}

#[derive(Default)]
pub(super) struct Histories {
    files: BTreeMap<Inode, FileHistory>,
    /// The former locations of directories, by the time at which they left them.
    directories: BTreeMap<(Inode, u64), Location>,
}

impl Histories {
    pub fn add_current_version(&mut self, inode: Inode, manifest: Manifest) {
        self.files.entry(inode).or_default().current.push(manifest);
    }

    pub fn add_displacement(&mut self, displacement: &Displacement) {
        let Displacement { inode, time, location, version } = displacement.clone();
        let Some(version) = version else {
            return self.directories.extend(location.map(|location| ((inode, time), location)));
        };
        if let Some(manifest) = Manifest::decode(version.manifest).ok().filter(Manifest::has_chunks) {
            let content = DisplacedContent { timestamp: version.timestamp, displaced_at: time, location, manifest };
            self.files.entry(inode).or_default().displaced.push(content);
        }
    }

    /// The inode and time of each displacement of `inodes` whose versions are no fallback at `site`. No transfer of a version up to
    /// `fetched` is running, so no freed chunk can count as arrived.
    pub async fn list_unneeded(
        mut self,
        inodes: &HashSet<Inode>,
        fetched: &VersionVector,
        chunks: &Rc<ChunkClient>,
        site: SiteId,
    ) -> HashSet<(Inode, u64)> {
        self.files.retain(|inode, _| inodes.contains(inode));
        self.files.values_mut().for_each(|history| history.displaced.sort_by_key(|version| version.displaced_at));
        let superseded = self.find_superseded(chunks, site).await;
        let is_unneeded =
            async |inode, DisplacedContent { timestamp, displaced_at, manifest, .. }: &DisplacedContent| {
                superseded.get(&inode).is_some_and(|through| displaced_at <= through)
                    || timestamp.time <= fetched.get(timestamp.origin)
                        && chunks.is_content_lost(manifest, &[site]).await == Ok(true)
            };
        let check_displacement = async |(inode, versions): (Inode, &[DisplacedContent])| {
            let results = join_all(versions.iter().map(|version| is_unneeded(inode, version))).await;
            (!results.contains(&false)).then_some((inode, versions[0].displaced_at))
        };
        let displacements = self.files.iter().flat_map(|(&inode, history)| {
            repeat(inode).zip(history.displaced.chunk_by(|first, second| first.displaced_at == second.displaced_at))
        });
        stream::iter(displacements)
            .map(check_displacement)
            .buffered(PROBE_CONCURRENCY)
            .filter_map(ready)
            .collect()
            .await
    }

    /// For some files, the time up to which their displacements are superseded by a version that `site` holds.
    async fn find_superseded(&self, chunks: &Rc<ChunkClient>, site: SiteId) -> HashMap<Inode, u64> {
        let (mut superseded, mut paths) = (HashMap::default(), BTreeMap::<_, Vec<_>>::new());
        for (&inode, history) in &self.files {
            if history.displaced.len() > 1
                && let Some(held) = find_first_held(history.list_final_versions(), chunks, site).await
            {
                superseded.insert(inode, held.timestamp.time.min(held.displaced_at - 1));
            }
            // A file that can be incomplete needs its own versions, whatever has taken its former name.
            if let Some(last) = history.displaced.last().filter(|_| history.current.is_empty())
                && let Some(location) = &last.location
            {
                paths.entry(self.resolve_path(location, last.displaced_at)).or_default().push((inode, last));
            }
        }
        for mut occupants in paths.into_values().filter(|occupants| occupants.len() > 1) {
            occupants.sort_by_key(|(_, last)| Reverse(last.displaced_at));
            if let Some(held) = find_first_held(occupants.iter().map(|(_, last)| *last), chunks, site).await {
                let earlier = occupants.iter().filter(|(_, last)| last.displaced_at < held.displaced_at);
                superseded.extend(earlier.map(|(inode, last)| (*inode, last.displaced_at)));
            }
        }
        superseded
    }

    /// The first ancestor of `location` that has not moved since `time`, and the names that were below it then, from the last.
    fn resolve_path<'a>(&'a self, location: &'a Location, time: u64) -> (Inode, Vec<&'a [u8]>) {
        let find_parent = |child: &&Location| {
            self.directories.range((child.parent, time)..=(child.parent, u64::MAX)).next().map(|(_, parent)| parent)
        };
        let locations = Vec::from_iter(successors(Some(location), find_parent).take(MAX_DIRECTORY_DEPTH));
        (locations[locations.len() - 1].parent, locations.iter().map(|each| &each.name[..]).collect())
    }
}

async fn find_first_held<'a>(
    versions: impl IntoIterator<Item = &'a DisplacedContent>,
    chunks: &Rc<ChunkClient>,
    site: SiteId,
) -> Option<&'a DisplacedContent> {
    let probe_version = async |version: &'a DisplacedContent| {
        (chunks.is_content_lost(&version.manifest, &[site]).await == Ok(false)).then_some(version)
    };
    stream::iter(versions).map(probe_version).buffered(PROBE_CONCURRENCY).filter_map(ready).next().await
}
