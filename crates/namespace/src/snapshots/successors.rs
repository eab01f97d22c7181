//! Finds the *successors* of a deleted file: the files that have had its names since a snapshot. An editor that saves by rename leaves
//! one, and a `chmod` of that must protect the earlier versions too, also after its removal or rename.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures_util::future::try_join_all;
use pandofs_crdt::{FileKind, FileRecord, Inode, Location, Ownership};
use pandofs_protocol::NameHash;
use pandofs_store::{LaterValues, RowsAsOf, StoreError};
use pandofs_transport::ShardId;

use super::reader::list_members;
use super::reads::convert_peer_error;
use crate::rows::{Header, RowKey, decode_entry, decode_stored};
use crate::service::NamespaceService;

/// The newest files that count for one name.
const MAX_SUCCESSOR_COUNT: usize = 8;
/// How many names in turn are followed, if a successor was renamed and then replaced.
const MAX_RENAME_COUNT: usize = 4;

/// A regular file of a snapshot that has been deleted since.
pub(super) struct DeletedFile {
    pub inode: Inode,
    /// That in the snapshot.
    pub ownership: Ownership,
    /// Its names in the snapshot, and at its deletion.
    pub locations: Vec<Location>,
    pub last_locations: Vec<Location>,
}

/// A name of the deleted file with `index`, or of one of its successors.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Name {
    index: usize,
    location: Location,
}

/// A file that has had `name`.
struct Successor {
    name: Name,
    inode: Inode,
    /// Whether no file has had the name after it, or has it now.
    is_last_removed: bool,
}

/// The shard that this node leads, and the timestamp of the snapshot.
type ReadScope = (ShardId, u64);

impl NamespaceService {
    /// The latest ownership of each successor, with the index of its file in `files`. The history drops a file that no snapshot has
    /// contained. If that was the last successor, it counts as private.
    pub(super) async fn list_successors(
        &self,
        scope: ReadScope,
        files: &BTreeMap<usize, DeletedFile>,
    ) -> Result<Vec<(usize, Ownership)>, StoreError> {
        let (mut names, mut visited, mut ownerships) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        for (&index, file) in files {
            let locations = file.locations.iter().chain(&file.last_locations).cloned();
            names.extend(locations.map(|location| Name { index, location }));
        }
        for _ in 0..MAX_RENAME_COUNT {
            visited.extend(names.iter().cloned());
            let mut successors = self.list_name_holders(scope, std::mem::take(&mut names)).await?;
            successors.retain(|each| each.inode != files[&each.name.index].inode);
            let keys =
                successors.iter().map(|each| (self.state.shards.get_home_shard(each.inode), RowKey::File(each.inode)));
            let rows = self.read_later_rows(scope, keys, 1).await?;
            for (Successor { name: Name { index, location }, is_last_removed, .. }, row) in
                successors.into_iter().zip(rows)
            {
                let Some(value) = row.live.as_ref().or(row.deleted.first()) else {
                    let is_unknown = is_last_removed && files[&index].locations.contains(&location);
                    ownerships
                        .extend(is_unknown.then_some((index, Ownership { mode: 0o700, ..files[&index].ownership })));
                    continue;
                };
                let record: FileRecord = decode_stored(value);
                ownerships.push((index, record.attributes.ownership.get_value()));
                let links = record.links.into_iter().filter(|_| row.live.is_none());
                names.extend(
                    links.map(|link| Name { index, location: link.location }).filter(|name| !visited.contains(name)),
                );
            }
        }
        Ok(ownerships)
    }

    /// The regular files that have `names`, or have lost them since the snapshot.
    async fn list_name_holders(&self, scope: ReadScope, names: BTreeSet<Name>) -> Result<Vec<Successor>, StoreError> {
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
        for name in &names {
            let (parent, (is_split, members)) = (name.location.parent, &partitions[&name.location.parent]);
            let shard = match is_split {
                true => shards.get_partition_shard(parent, NameHash::compute(&name.location.name)),
                false => shards.get_home_shard(parent),
            };
            entries
                .extend(members.iter().map(|&member| (name, shard, Location::new(member, name.location.name.clone()))));
        }
        let keys = entries.iter().map(|(_, shard, location)| (*shard, RowKey::Entry(location.clone())));
        let (rows, mut successors) = (self.read_later_rows(scope, keys, MAX_SUCCESSOR_COUNT).await?, Vec::new());
        for ((name, _, location), LaterValues { live, deleted }) in entries.into_iter().zip(rows) {
            for (position, value) in live.iter().chain(&deleted).enumerate() {
                let claim = decode_entry(location.clone(), value).claim;
                if claim.kind == FileKind::Regular {
                    let is_last_removed = position == 0 && live.is_none();
                    successors.push(Successor { name: name.clone(), inode: claim.inode, is_last_removed });
                }
            }
        }
        Ok(successors)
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
