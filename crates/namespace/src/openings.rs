//! The `Opening` rows, by which a site restricts what it has written below a directory while another site let further users reach that.
//!
//! No record sees both calls, and a write does not know its ancestors. So the merge of the opening only leaves a row, on the shard of its
//! operation. The leader of that shard then searches the subtree for the versions and names that the opening had not observed, and publishes
//! their restrictions. Until that arrives, each site shows them as the opening has left them.

use futures_util::future::try_join_all;
use pandofs_crdt::{Claim, DirectoryRecord, FileKind, FileRecord, Inode, Ownership, RemovedBarriers, Timestamp, Union};
use pandofs_runtime::codec::encode;
use pandofs_runtime::{HashMap, HashSet, count};
use pandofs_storage::KeyRange;
use pandofs_store::{JobStep, SiteSnapshot, SnapshotError, VersionVector, Write};
use pandofs_transport::{ShardId, SiteId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::application::NodeState;
use crate::rows::{Header, RowKey, decode_entry, decode_stored, ranges};

const MAX_CONCURRENT_READS: usize = 64;

/// What has protected the directory before the opening.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum FormerAccess {
    Ownership(Ownership),
    Parent(Inode),
}

/// An opening in a cut.
#[derive(Clone)]
pub(crate) struct RemoteOpening {
    pub directory: Inode,
    pub timestamp: Timestamp,
    pub former_access: FormerAccess,
    /// What its site had merged.
    pub merged: VersionVector,
}

/// The value of a row. The operations of this site between the two times have raced the opening.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Opening {
    former_access: FormerAccess,
    observed_time: u64,
    merged_at: u64,
}

pub(crate) fn write_openings(state: &NodeState, shard: ShardId, step: &mut JobStep, openings: Vec<RemoteOpening>) {
    let Some(store) = state.store.upgrade().filter(|store| store.router.network.get_protocol_gate().is_open()) else {
        return;
    };
    // Each unmerged operation has observed those below it. A new leader of the other site states less.
    let horizon = state.get_stable_timestamps(shard).horizon.saturating_sub(1);
    for RemoteOpening { directory, timestamp, former_access, mut merged } in openings {
        // An operation of formats 1 to 3 has no context.
        if merged == VersionVector::default() {
            merged = state.get_log_check(shard).trimmed.borrow().clone();
        }
        let opening = Opening {
            former_access,
            observed_time: merged.get(store.site).max(horizon),
            merged_at: step.generate_timestamp(),
        };
        step.write(Write::Put { key: RowKey::Opening { directory, timestamp }.encode(), value: encode(&opening) });
    }
}

/// A file that can need a restriction, with the operation of this site that has raced the opening.
pub(crate) struct RacedFile {
    pub inode: Inode,
    pub cause: Timestamp,
    pub barriers: RemovedBarriers,
}

/// Searches one snapshot below any number of openings.
pub(crate) struct OpeningSearch<'a> {
    state: &'a NodeState,
    snapshot: &'a SiteSnapshot,
    site: SiteId,
    /// For each directory whose subtree was read in full, the time of this site's newest operation there.
    newest_times: HashMap<Inode, u64>,
}

/// A directory that the search has yet to read.
struct Visit {
    directory: Inode,
    barriers: RemovedBarriers,
    /// The racing call that has moved it, or one above it, below the opened directory.
    moved_at: Option<Timestamp>,
}

impl<'a> OpeningSearch<'a> {
    pub fn new(state: &'a NodeState, snapshot: &'a SiteSnapshot, site: SiteId) -> Self {
        Self { state, snapshot, site, newest_times: HashMap::default() }
    }

    pub async fn find_raced_files(
        &mut self,
        directory: Inode,
        opening: Opening,
    ) -> Result<Vec<RacedFile>, SnapshotError> {
        if self.newest_times.get(&directory).is_some_and(|&time| time <= opening.observed_time) {
            return Ok(Vec::new());
        }
        let mut barriers = RemovedBarriers::new(match opening.former_access {
            FormerAccess::Ownership(ownership) => vec![ownership],
            FormerAccess::Parent(parent) => self.read_path(parent).await?,
        });
        self.read_path(directory).await?.into_iter().for_each(|ownership| barriers.add_directory(ownership));
        if barriers.is_empty() {
            return Ok(Vec::new());
        }
        let site = self.site;
        let has_raced = |each: &Timestamp| {
            each.origin == site && each.time > opening.observed_time && each.time < opening.merged_at
        };
        let (mut pending, mut raced_files) = (vec![Visit { directory, barriers, moved_at: None }], Vec::new());
        let (mut visited, mut newest_time) = (HashSet::default(), 0);
        while let Some(Visit { directory, mut barriers, moved_at }) = pending.pop() {
            if !visited.insert(directory) {
                continue;
            }
            count!("openings.searched_directories");
            let Some(header) = self.read_header(directory).await? else { continue };
            barriers.add_directory(header.get_ownership());
            let (directories, files): (Vec<_>, Vec<_>) =
                self.list_claims(directory, header.is_split).await?.into_iter().partition(Claim::is_directory);
            let own_claims = directories.iter().chain(&files).filter(|claim| claim.timestamp.origin == site);
            newest_time = own_claims.map(|claim| claim.timestamp.time).fold(newest_time, u64::max);
            let find_move = |claim: &Claim| moved_at.or(Some(claim.timestamp).filter(has_raced));
            for claim in &directories {
                let union = self.read_row::<Union>(ShardId::TOPOLOGY, RowKey::Union(claim.inode)).await?;
                let members = union.map_or(vec![claim.inode], |union| union.members);
                let create_visit =
                    |directory| Visit { directory, barriers: barriers.clone(), moved_at: find_move(claim) };
                pending.extend(members.into_iter().map(create_visit));
            }
            let files = Vec::from_iter(files.into_iter().filter(|claim| claim.kind == FileKind::Regular));
            for claims in files.chunks(MAX_CONCURRENT_READS) {
                let records = try_join_all(claims.iter().map(|claim| self.read_file(claim))).await?;
                for (claim, record) in claims.iter().zip(records) {
                    let versions = record.iter().flat_map(|record| &record.versions).map(|version| version.timestamp);
                    let mut own_versions = versions.filter(|version| version.origin == site);
                    newest_time = own_versions.clone().map(|version| version.time).fold(newest_time, u64::max);
                    let cause = own_versions.rfind(has_raced).or(find_move(claim)).filter(|_| !barriers.is_empty());
                    let inode = claim.copy_of.unwrap_or(claim.inode);
                    raced_files.extend(cause.map(|cause| RacedFile { inode, cause, barriers: barriers.clone() }));
                }
            }
        }
        self.newest_times.extend(visited.into_iter().map(|directory| (directory, newest_time)));
        Ok(raced_files)
    }

    async fn read_row<T: DeserializeOwned>(&self, shard: ShardId, key: RowKey) -> Result<Option<T>, SnapshotError> {
        let key = key.encode();
        let rows = self.snapshot.scan_page(shard, KeyRange::new(key.clone(), [&key[..], &[0]].concat())).await?;
        Ok(rows.first().map(|(_, value)| decode_stored(value)))
    }

    async fn read_header(&self, directory: Inode) -> Result<Option<Header>, SnapshotError> {
        self.read_row(self.state.shards.get_home_shard(directory), RowKey::Header(directory)).await
    }

    /// It can lack versions other than the head, which have claims of their own.
    async fn read_file(&self, claim: &Claim) -> Result<Option<FileRecord>, SnapshotError> {
        let inode = claim.copy_of.unwrap_or(claim.inode);
        self.read_row(self.state.shards.get_home_shard(inode), RowKey::File(inode)).await
    }

    /// The ownerships of `start` and its ancestors. It ignores that a move can be undone.
    async fn read_path(&self, start: Inode) -> Result<Vec<Ownership>, SnapshotError> {
        let (mut next, mut visited, mut ownerships) = (Some(start), HashSet::default(), Vec::new());
        while let Some(directory) = next.filter(|&each| each != Inode::ROOT && visited.insert(each)) {
            ownerships.extend(self.read_header(directory).await?.map(|header| header.get_ownership()));
            let record = self.read_row::<DirectoryRecord>(ShardId::TOPOLOGY, RowKey::Directory(directory)).await?;
            next = record.and_then(|record| Some(record.placements.last()?.location.parent));
        }
        Ok(ownerships)
    }

    async fn list_claims(&self, directory: Inode, is_split: bool) -> Result<Vec<Claim>, SnapshotError> {
        let mut claims = Vec::new();
        for shard in self.state.shards.list_partition_shards(directory, is_split) {
            let mut range = ranges::get_partition_range(directory);
            while let rows = self.snapshot.scan_page(shard, range.clone()).await?
                && let Some((last_key, _)) = rows.last()
            {
                range = range.start_after(last_key);
                claims.extend(rows.iter().filter_map(|(key, value)| match RowKey::decode(key)? {
                    RowKey::Entry(location) => Some(decode_entry(location, value).claim),
                    _ => None,
                }));
            }
        }
        Ok(claims)
    }
}
