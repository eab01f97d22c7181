//! Finds the *successors* of a deleted file: the live files that have its names in a snapshot. An editor that saves by rename leaves
//! one, and a `chmod` of that must protect the earlier versions too.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures_util::future::try_join_all;
use pandofs_crdt::{FileKind, FileRecord, Inode, Location, Ownership};
use pandofs_protocol::{NameHash, is_directory_inode};
use pandofs_store::StoreError;
use pandofs_transport::{Service, ShardId};

use super::reader::list_members;
use super::reads::PEER_TIMEOUT;
use crate::rows::{Header, RowKey, decode_entry, decode_stored};
use crate::service::NamespaceService;

impl NamespaceService {
    /// The ownership of each regular file at one of `locations`, with the index that belongs to that. This node leads `shard`.
    pub(super) async fn list_successors(
        &self,
        shard: ShardId,
        locations: Vec<(usize, Location)>,
    ) -> Result<Vec<(usize, Ownership)>, StoreError> {
        let shards = self.state.shards;
        let mut parents = Vec::from_iter(locations.iter().map(|(_, location)| location.parent));
        parents.sort_unstable();
        parents.dedup();
        let keys = parents.iter().flat_map(|&parent| {
            [RowKey::Union(parent), RowKey::Header(parent)].map(|key| (shards.get_home_shard(parent), key))
        });
        let rows = self.read_live_rows(shard, keys).await?;
        let parents = BTreeMap::from_iter(parents.into_iter().zip(rows.chunks(2)));
        let mut entries = Vec::new();
        for (index, Location { parent, name }) in locations {
            let (union, header) = (parents[&parent][0].as_deref(), parents[&parent][1].as_deref());
            let entry_shard = match Header::decode(parent, header).is_split {
                true => shards.get_partition_shard(parent, NameHash::compute(&name)),
                false => shards.get_home_shard(parent),
            };
            let members = list_members(parent, union).into_iter();
            entries.extend(members.map(|member| (index, entry_shard, Location::new(member, name.clone()))));
        }
        let keys = entries.iter().map(|(_, shard, location)| (*shard, RowKey::Entry(location.clone())));
        let rows = self.read_live_rows(shard, keys).await?;
        let files: Vec<(usize, Inode)> =
            Vec::from_iter(entries.into_iter().zip(rows).filter_map(|((index, _, location), row)| {
                Some((index, decode_entry(location, &row?).claim.inode))
                    .filter(|&(_, inode)| !is_directory_inode(inode))
            }));
        let keys = files.iter().map(|&(_, inode)| (shards.get_home_shard(inode), RowKey::File(inode)));
        let rows = self.read_live_rows(shard, keys).await?;
        let records = files
            .into_iter()
            .zip(rows)
            .filter_map(|((index, _), row)| Some((index, decode_stored::<FileRecord>(&row?))));
        let regular_records = records.filter(|(_, record)| record.kind == FileKind::Regular);
        Ok(regular_records.map(|(index, record)| (index, record.attributes.ownership.get_value())).collect())
    }

    /// The values of `keys`, each after all commits that its shard has acknowledged. This node leads `own_shard`.
    async fn read_live_rows(
        &self,
        own_shard: ShardId,
        keys: impl Iterator<Item = (ShardId, RowKey)>,
    ) -> Result<Vec<Option<Bytes>>, StoreError> {
        let mut requests: BTreeMap<ShardId, (Vec<usize>, Vec<Bytes>)> = BTreeMap::new();
        for (index, (shard, key)) in keys.enumerate() {
            requests.entry(shard).or_default().extend([(index, key.encode())]);
        }
        let read_shard = async |(shard, (indexes, keys)): (ShardId, (Vec<usize>, Vec<Bytes>))| {
            let (router, site) = (&self.store.router, self.store.site);
            let values: Vec<_> = if shard == own_shard {
                self.store.reads.wait_for_acknowledged(shard).await?;
                keys.iter().map(|key| self.state.get_table(shard).get(key)).collect()
            } else {
                // The reply raises the clock above the commit timestamps of that shard.
                let query = router.call_leader::<_, ()>(site, shard, Service::Leadership, &(), PEER_TIMEOUT);
                query.await.map_err(|_| StoreError::Aborted)?;
                let timestamp = router.clock.generate_timestamp();
                self.get_site_history().get_many_as_of(shard, keys, timestamp).await.map_err(|_| StoreError::Aborted)?
            };
            Ok::<_, StoreError>(indexes.into_iter().zip(values))
        };
        let rows = BTreeMap::from_iter(try_join_all(requests.into_iter().map(read_shard)).await?.into_iter().flatten());
        Ok(rows.into_values().collect())
    }
}
