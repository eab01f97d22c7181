//! Records the versions that a call discards, and finds the predecessors of its operations. See [`crate::rewrites`].

use bytes::Bytes;
use pandofs_chunks::Manifest;
use pandofs_crdt::{
    Change, EntryChange, FileChange, FileKind, FileUpdate, Inode, Location, Operation, PinTarget, Plan, Release,
    Timestamp,
};
use pandofs_data_sync::DiscardContext;
use pandofs_protocol::NameHash;
use pandofs_runtime::codec::{encode, encode_inline};
use pandofs_store::{Interrupt, LockMode, Write};
use pandofs_transport::ShardId;

use super::apply::HeaderDeltas;
use super::{ComputedQuery, Mutation};
use crate::locks::{get_file_lock, get_group_lock, get_path_lock};
use crate::rewrites::{DiscardedVersion, PathHash, Predecessor};
use crate::rows::{RowKey, decode_stored};
use crate::stream::Annotations;

impl Mutation<'_, '_> {
    /// Returns the predecessor, the discard or the path hash to publish with `operation`, which belongs to `plan`. If it `is_rewrite`,
    /// its file was truncated to zero since its last version.
    pub(super) fn track_rewrite(
        &mut self,
        operation: &Operation,
        plan: &Plan,
        is_rewrite: bool,
        deltas: &mut HeaderDeltas,
    ) -> Result<Annotations, Interrupt> {
        let (inode, mut annotations) = (operation.inode, Annotations::default());
        let update = plan.files.iter().find(|update| update.inode == inode);
        match (&operation.change, update) {
            (Change::File(FileChange::Create { .. } | FileChange::Link { .. }), _) => {
                if let Some(location) = find_location(plan, None, Some(inode)) {
                    annotations.predecessor = self.find_unlinked_version(location, deltas)?;
                }
            }
            (Change::File(FileChange::Unlink { release, .. }), Some(update)) => {
                if let Some(location) = find_location(plan, Some(inode), None) {
                    let record = update.before.as_ref().unwrap_or(&update.after);
                    if record.kind == FileKind::Regular {
                        annotations.parent_path_hash = Some(self.lock_path_hash(location, deltas)?.1);
                    }
                    annotations.discard = self.record_unlink(location, update, deltas)?;
                    if annotations.discard.is_some() && *release != Release::None {
                        annotations.discarded_version = Predecessor::from_head(inode, record, self.service.store.site);
                    }
                }
            }
            (Change::File(FileChange::Write { observed, content, .. }), Some(update)) => {
                self.record_truncation(update);
                if let Some(version) = self.find_replaced_version(plan, update, observed) {
                    let byte_count = count_chunk_bytes(&content.data);
                    annotations.discard = (byte_count == 0).then(|| self.create_discard_context(inode));
                    let is_discarded = is_rewrite || byte_count < count_chunk_bytes(&version.manifest);
                    annotations.discarded_version = (is_discarded && !update.after.is_deleted()).then_some(version);
                }
            }
            (Change::DirectoryAttributes(_), _) if Some(inode) == *self.new_inode => {
                if let Some(location) = find_location(plan, None, Some(inode)) {
                    annotations.path_hash = Some(self.lock_path_hash(location, deltas)?.1.append_name(&location.name));
                    deltas
                        .get_delta(inode, self.state.shards.get_home_shard(inode))
                        .merge_path_hash(annotations.path_hash);
                }
            }
            _ => {}
        }
        Ok(annotations)
    }

    /// Requests the row together with the entry of `location`, which saves a round trip to another shard.
    pub(super) fn prefetch_unlinked_version(&mut self, location: &Location) -> Result<(), Interrupt> {
        let shard = self.state.get_entry_shard(self.shard, location.parent, NameHash::compute(&location.name));
        if shard == self.shard { Ok(()) } else { self.fetch_unlinked_version(shard, location).map(drop) }
    }

    fn fetch_unlinked_version(
        &mut self,
        shard: ShardId,
        location: &Location,
    ) -> Result<Option<Predecessor>, Interrupt> {
        let (parent, name_hash) = (location.parent, NameHash::compute(&location.name));
        let request = encode_inline(&ComputedQuery::Unlinked(shard, parent, name_hash));
        let value = self.transaction.compute_value(shard, get_group_lock(parent, name_hash), &request)?;
        Ok((!value.is_empty()).then(|| decode_version(&value)))
    }

    /// The row stays, because the new file can be unlinked again before it has chunks.
    fn find_unlinked_version(
        &mut self,
        location: &Location,
        deltas: &mut HeaderDeltas,
    ) -> Result<Option<Predecessor>, Interrupt> {
        let ((shard, path_hash), name_hash) =
            (self.lock_path_hash(location, deltas)?, NameHash::compute(&location.name));
        if shard != self.shard {
            return self.fetch_unlinked_version(shard, location);
        }
        let (lock, key) = (get_group_lock(location.parent, name_hash), RowKey::Unlinked(path_hash, name_hash));
        Ok(self.transaction.get(shard, lock, LockMode::Exclusive, &key.encode_inline())?.as_deref().map(decode_version))
    }

    fn record_unlink(
        &mut self,
        location: &Location,
        update: &FileUpdate,
        deltas: &mut HeaderDeltas,
    ) -> Result<Option<DiscardContext>, Interrupt> {
        let Some(version) = self.find_last_chunked_version(update)? else { return Ok(None) };
        let ((shard, path_hash), name_hash) =
            (self.lock_path_hash(location, deltas)?, NameHash::compute(&location.name));
        let key = RowKey::Unlinked(path_hash, name_hash).encode();
        let value = encode(&DiscardedVersion { discarded_at: self.transaction.get_timestamp(), version });
        let home = Some(self.state.shards.get_home_shard(location.parent)).filter(|&home| home != shard);
        for shard in [shard].into_iter().chain(home) {
            self.transaction.lock(shard, get_path_lock(path_hash, name_hash), LockMode::Exclusive)?;
            self.transaction.write(shard, Write::Put { key: &key, value: &value });
        }
        Ok(Some(self.create_discard_context(update.inode)))
    }

    fn create_discard_context(&self, inode: Inode) -> DiscardContext {
        DiscardContext { uid: self.user.get_uid(), name_classes: [inode.0; 2] }
    }

    /// The newest version of this site with chunks that a write has `observed`. `plan` can have pinned it as a conflict copy.
    fn find_replaced_version(&self, plan: &Plan, update: &FileUpdate, observed: &[Timestamp]) -> Option<Predecessor> {
        let pinned = plan.operations.iter().filter_map(|operation| match &operation.change {
            Change::File(FileChange::Pin { target: PinTarget::Copy(source), .. }) => Some(&source.version),
            _ => None,
        });
        let versions = update.before.iter().flat_map(|record| &record.versions).chain(pinned);
        let mut replaced = versions.filter(|version| observed.contains(&version.timestamp)).rev();
        replaced.find_map(|version| Predecessor::from_version(update.inode, version, self.service.store.site))
    }

    /// The head version of a file that loses a name, or else the version that a recent truncation has discarded.
    fn find_last_chunked_version(&mut self, update: &FileUpdate) -> Result<Option<Predecessor>, Interrupt> {
        let (store, inode, record) =
            (&self.service.store, update.inode, update.before.as_ref().unwrap_or(&update.after));
        let head = Predecessor::from_head(inode, record, store.site);
        let is_overwritten_here = record
            .get_head_version()
            .is_some_and(|head| head.timestamp.origin == store.site && head.copy_inode.is_some());
        if head.is_some() || !is_overwritten_here {
            return Ok(head);
        }
        let (home, key) = (self.state.shards.get_home_shard(inode), RowKey::Truncated(inode).encode_inline());
        Ok(self.transaction.get(home, get_file_lock(inode), LockMode::Exclusive, &key)?.as_deref().map(decode_version))
    }

    /// Has an effect if the write leaves a file without the chunks that it had.
    fn record_truncation(&mut self, FileUpdate { inode, before, after }: &FileUpdate) {
        let find_head = |record| Predecessor::from_head(*inode, record, self.service.store.site);
        let Some(version) = before.as_ref().filter(|_| find_head(after).is_none()).and_then(find_head) else { return };
        let value = encode(&DiscardedVersion { discarded_at: self.transaction.get_timestamp(), version });
        let home = self.state.shards.get_home_shard(*inode);
        self.transaction.write(home, Write::Put { key: RowKey::Truncated(*inode).encode(), value });
    }

    /// The shard of `location`, and the path hash of its parent. A parent from formats 1 to 3 gets its hash now.
    fn lock_path_hash(
        &mut self,
        location: &Location,
        deltas: &mut HeaderDeltas,
    ) -> Result<(ShardId, PathHash), Interrupt> {
        let (parent, name_hash) = (location.parent, NameHash::compute(&location.name));
        let partition = self.lock_partition(parent, name_hash)?;
        let shard = partition.shard;
        if let Some(path_hash) = partition.header.get_path_hash(parent) {
            return Ok((shard, path_hash));
        }
        let path_hash = if self.shard == ShardId::TOPOLOGY {
            PathHash::compute_from_records(&self.state.get_table(self.shard), parent)
        } else {
            // The query needs no lock, and this one is never contended on the topology shard.
            let (lock, request) = (get_group_lock(parent, name_hash), encode_inline(&ComputedQuery::PathHash(parent)));
            decode_stored(&self.transaction.compute_value(ShardId::TOPOLOGY, lock, &request)?)
        };
        deltas.get_delta(parent, shard).merge_path_hash(Some(path_hash));
        Ok((shard, path_hash))
    }
}

/// The name that `plan` changes from the inode `before` to the inode `after`.
fn find_location(plan: &Plan, before: Option<Inode>, after: Option<Inode>) -> Option<&Location> {
    let is_match = |change: &&EntryChange| {
        [&change.before, &change.after].map(|entry| entry.as_ref().map(|entry| entry.claim.inode)) == [before, after]
    };
    plan.entries.iter().find(is_match).map(|change| &change.location)
}

/// 0 if `manifest` has no chunks.
fn count_chunk_bytes(manifest: &Bytes) -> u64 {
    Manifest::decode(manifest.clone()).ok().filter(Manifest::has_chunks).map_or(0, |each| each.get_allocated_bytes())
}

fn decode_version(value: &[u8]) -> Predecessor {
    decode_stored::<DiscardedVersion>(value).version
}
