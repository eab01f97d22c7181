//! Finds the *successors* of a deleted file: the files that have had its names since a snapshot. An editor that saves by rename leaves
//! one, and a `chmod` of that must protect the earlier versions too, also after its removal or rename.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures_util::future::try_join_all;
use pandofs_crdt::{FileKind, FileRecord, Inode, Location, Ownership, Tombstone};
use pandofs_protocol::NameHash;
use pandofs_store::{LaterValues, RowsAsOf, StoreError};
use pandofs_transport::ShardId;

use super::former_names::{NameOutcome, list_later_outcomes};
use super::reader::list_members;
use super::reads::convert_peer_error;
use crate::rows::{Header, RowKey, decode_entry, decode_stored};
use crate::service::NamespaceService;

/// The newest files in the history of one name that count.
const MAX_SUCCESSOR_COUNT: usize = 8;
/// How many names in turn are followed, if successors were renamed.
const MAX_NAME_DEPTH: usize = 16;

/// A regular file of a snapshot that has been deleted since.
pub(super) struct DeletedFile {
    pub inode: Inode,
    /// That in the snapshot.
    pub ownership: Ownership,
    /// Its names in the snapshot, and at its deletion.
    pub locations: Vec<Location>,
}

/// A name of the deleted file with `index`, or of one of its successors.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Name {
    index: usize,
    location: Location,
}

/// The shard that this node leads, and the timestamp of the snapshot.
type ReadScope = (ShardId, u64);

/// The names of `record`, which is the last value in the history of a deleted file, with those of the tombstones that are included.
pub(super) fn list_last_locations(
    record: &FileRecord,
    is_included: impl Fn(&Tombstone) -> bool,
) -> impl Iterator<Item = &Location> {
    let removed_links = record.tombstones.iter().filter(move |each| is_included(each)).map(|each| &each.link);
    record.links.iter().chain(removed_links).map(|link| &link.location)
}

impl NamespaceService {
    /// The latest ownership of each successor, with the index of its file in `files`. The `FormerName` rows have the tracked
    /// successors that have lost a name. The entries have the present ones, and their history the others until it is compacted.
    pub(super) async fn list_successors(
        &self,
        scope: ReadScope,
        files: &BTreeMap<usize, DeletedFile>,
    ) -> Result<Vec<(usize, Ownership)>, StoreError> {
        let (mut names, mut visited, mut ownerships) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for (&index, file) in files {
            names.extend(file.locations.iter().map(|location| Name { index, location: location.clone() }));
        }
        for _ in 0..MAX_NAME_DEPTH {
            if names.is_empty() {
                break;
            }
            visited.extend(names.iter().cloned());
            let entries = self.list_entries(scope, std::mem::take(&mut names)).await?;
            let mut holders = self.list_name_holders(scope, &entries).await?;
            holders.retain(|(index, inode)| *inode != files[index].inode);
            let keys = holders.iter().map(|&(_, inode)| (self.state.shards.get_home_shard(inode), RowKey::File(inode)));
            let rows = self.read_later_rows(scope, keys, 1).await?;
            for ((index, _), row) in holders.into_iter().zip(rows) {
                let Some(value) = row.live.as_ref().or(row.deleted.first()) else { continue };
                let record: FileRecord = decode_stored(value);
                ownerships.insert((index, record.attributes.ownership.get_value()));
                let locations =
                    list_last_locations(&record, |_| record.links.is_empty()).filter(|_| row.live.is_none());
                names.extend(locations.map(|location| Name { index, location: location.clone() }));
            }
            // These rows come last, so that a successor which loses its name meanwhile is found in one of the two.
            for (index, outcome) in self.list_name_outcomes(scope, &entries).await? {
                match outcome {
                    NameOutcome::Deleted(ownership) => ownerships.insert((index, ownership)),
                    NameOutcome::Renamed(location) => names.insert(Name { index, location }),
                };
            }
            names.retain(|name| !visited.contains(name));
        }
        Ok(ownerships.into_iter().collect())
    }

    /// Each of `names` in each member of the union of its parent, with the shard of its entry.
    async fn list_entries(&self, scope: ReadScope, names: BTreeSet<Name>) -> Result<Vec<(ShardId, Name)>, StoreError> {
        let (shards, parents) = (self.state.shards, BTreeSet::from_iter(names.iter().map(|name| name.location.parent)));
        let keys = parents.iter().flat_map(|&parent| {
            [RowKey::Union(parent), RowKey::Header(parent)].map(|key| (shards.get_home_shard(parent), key))
        });
        let (rows, mut partitions) = (self.read_later_rows(scope, keys, 0).await?, BTreeMap::new());
        for (parent, rows) in parents.into_iter().zip(rows.chunks(2)) {
            let header = match &rows[1].live {
                Some(value) => Header::decode(parent, Some(value)),
                None => self.fetch_partition(shards.get_home_shard(parent), parent, scope.1).await?.header,
            };
            partitions.insert(parent, (header.is_split, list_members(parent, rows[0].live.as_deref())));
        }
        let mut entries = Vec::new();
        for Name { index, location: Location { parent, name } } in names {
            let (is_split, members) = &partitions[&parent];
            let shard = match is_split {
                true => shards.get_partition_shard(parent, NameHash::compute(&name)),
                false => shards.get_home_shard(parent),
            };
            let locations = members.iter().map(|&member| Location::new(member, name.clone()));
            entries.extend(locations.map(|location| (shard, Name { index, location })));
        }
        Ok(entries)
    }

    /// The regular files that have `entries`, or have lost them since the snapshot, with the index of each name.
    async fn list_name_holders(
        &self,
        scope: ReadScope,
        entries: &[(ShardId, Name)],
    ) -> Result<Vec<(usize, Inode)>, StoreError> {
        let keys = entries.iter().map(|(shard, name)| (*shard, RowKey::Entry(name.location.clone())));
        let (rows, mut holders) = (self.read_later_rows(scope, keys, MAX_SUCCESSOR_COUNT).await?, Vec::new());
        for ((_, name), LaterValues { live, deleted }) in entries.iter().zip(rows) {
            let claims = live.iter().chain(&deleted).map(|value| decode_entry(name.location.clone(), value).claim);
            holders
                .extend(claims.filter(|claim| claim.kind == FileKind::Regular).map(|claim| (name.index, claim.inode)));
        }
        Ok(holders)
    }

    /// What has become of the tracked files that have lost `entries` since the snapshot, with the index of each name.
    async fn list_name_outcomes(
        &self,
        scope: ReadScope,
        entries: &[(ShardId, Name)],
    ) -> Result<Vec<(usize, NameOutcome)>, StoreError> {
        let keys = Vec::from_iter(entries.iter().map(|(_, name)| RowKey::FormerName(name.location.clone())));
        let read_shard = async |shard| {
            let rows = self.read_later_rows(scope, keys.iter().map(|key| (shard, key.clone())), 0).await?;
            let rows = Vec::from_iter(
                entries
                    .iter()
                    .zip(&keys)
                    .zip(rows)
                    .filter_map(|(((_, name), key), row)| Some((name.index, key, row.live?))),
            );
            let (history, keys) = (self.get_site_history(), rows.iter().map(|(_, key, _)| key.encode()).collect());
            let earlier_values = history.get_many_as_of(shard, keys, scope.1).await.map_err(convert_peer_error)?;
            let outcomes = rows.into_iter().zip(earlier_values).flat_map(|((index, _, live), earlier)| {
                list_later_outcomes(earlier.as_deref(), &live).map(move |outcome| (index, outcome))
            });
            Ok::<_, StoreError>(outcomes)
        };
        let shards = self.store.router.layout.list_shards().filter(|&shard| shard != ShardId::TOPOLOGY);
        Ok(try_join_all(shards.map(read_shard)).await?.into_iter().flatten().collect())
    }

    /// [`RowsAsOf::get_later_values`] for each of `keys`, after all commits that its shard has acknowledged.
    async fn read_later_rows(
        &self,
        (own_shard, timestamp): ReadScope,
        keys: impl Iterator<Item = (ShardId, RowKey)>,
        max_count: usize,
    ) -> Result<Vec<LaterValues>, StoreError> {
        let mut requests: BTreeMap<ShardId, (Vec<usize>, Vec<Bytes>)> = BTreeMap::new();
        for (index, (shard, key)) in keys.enumerate() {
            requests.entry(shard).or_default().extend([(index, key.encode())]);
        }
        let read_shard = async |(shard, (indexes, keys)): (ShardId, (Vec<usize>, Vec<Bytes>))| {
            let values = if shard == own_shard {
                let read_rows =
                    |rows: &RowsAsOf| keys.iter().map(|key| rows.get_later_values(key, max_count)).collect();
                self.store.reads.wait_for_acknowledged(shard).await?;
                self.store.reads.read_as_of(shard, timestamp, read_rows).await?
            } else {
                let history = self.get_site_history();
                history.get_later_values(shard, keys, timestamp, max_count).await.map_err(convert_peer_error)?
            };
            Ok::<_, StoreError>(indexes.into_iter().zip(values))
        };
        let rows = BTreeMap::from_iter(try_join_all(requests.into_iter().map(read_shard)).await?.into_iter().flatten());
        Ok(rows.into_values().collect())
    }
}
