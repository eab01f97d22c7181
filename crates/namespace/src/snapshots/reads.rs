//! The calls that read a snapshot. Each runs on the leader of one shard.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{try_join, try_join_all};
use pandofs_crdt::{DirectoryRecord, FileKind, Inode, Ownership};
use pandofs_protocol::limits::validate_name;
use pandofs_protocol::{
    AccessHistory, AccessMask, Attributes, BATCH_BYTES, Error, MAX_BATCH_FILE_COUNT, NameHash, Reply, SnapshotInode,
    SnapshotPage, count_xattr_bytes,
};
use pandofs_runtime::HashMap;
use pandofs_store::{SiteHistory, SnapshotError, StoreError};
use pandofs_transport::ShardId;

use super::SnapshotResult;
use super::reader::{Partition, SnapshotReader, list_members};
use crate::permissions::User;
use crate::rows::{RowKey, TokenSecret, decode_stored};
use crate::service::NamespaceService;

const PEER_TIMEOUT: Duration = Duration::from_secs(3);

fn issue_token(secret: &TokenSecret, timestamp: u64, inode: Inode) -> SnapshotInode {
    let hash =
        blake3::Hasher::new_keyed(secret).update(&inode.0.to_le_bytes()).update(&timestamp.to_le_bytes()).finalize();
    SnapshotInode {
        timestamp,
        inode,
        token: u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")),
    }
}

/// The client repeats a call whose read of another shard has failed.
pub(super) fn convert_peer_error(error: SnapshotError) -> StoreError {
    if error.cause == StoreError::HistoryExpired { error.cause } else { StoreError::Aborted }
}

impl NamespaceService {
    async fn verify_snapshot_tokens(&self, timestamp: u64, files: &[SnapshotInode]) -> SnapshotResult<&TokenSecret> {
        let secret = self.get_token_secret().await?;
        let is_valid = files.iter().all(|file| *file == issue_token(secret, timestamp, file.inode));
        Ok(is_valid.then_some(secret).ok_or(Error::AccessDenied)?)
    }

    async fn read_as_of<T>(
        &self,
        shard: ShardId,
        user: &User,
        timestamp: u64,
        read: impl FnOnce(SnapshotReader) -> Result<T, Error>,
    ) -> SnapshotResult<T> {
        Ok(self
            .store
            .reads
            .read_as_of(shard, timestamp, |rows| read(SnapshotReader { rows, state: &self.state, user }))
            .await??)
    }

    pub(super) fn get_site_history(&self) -> SiteHistory {
        SiteHistory::new(&self.store.router, self.store.site).with_timeout(PEER_TIMEOUT)
    }

    pub(super) async fn fetch_partition(
        &self,
        shard: ShardId,
        directory: Inode,
        timestamp: u64,
    ) -> Result<Partition, StoreError> {
        let history = self.get_site_history();
        let union =
            history.get_as_of(shard, RowKey::Union(directory).encode(), timestamp).await.map_err(convert_peer_error)?;
        let keys = list_members(directory, union.as_deref()).into_iter().map(|member| RowKey::Header(member).encode());
        let headers = history.get_many_as_of(shard, keys.collect(), timestamp).await.map_err(convert_peer_error)?;
        Ok(Partition::decode(directory, union, headers.into_iter()))
    }

    pub(super) async fn enter_snapshot(
        &self,
        shard: ShardId,
        user: &User,
        directory: Inode,
        timestamp: u64,
    ) -> SnapshotResult<Reply> {
        self.read_as_of(shard, user, timestamp, |reader| reader.open_directory(directory, AccessMask::NONE)).await?;
        if !user.is_root() {
            self.check_former_ancestors(user, directory, timestamp).await?;
        }
        Ok(Reply::SnapshotInode(issue_token(self.get_token_secret().await?, timestamp, directory)))
    }

    /// A directory can have left a private tree since `timestamp`. Where the newest placements close a cycle, the ancestors by
    /// all placements of its members count.
    async fn check_former_ancestors(&self, user: &User, directory: Inode, timestamp: u64) -> SnapshotResult<()> {
        let (history, mut pending, mut visit_counts) =
            (self.get_site_history(), vec![directory], HashMap::<Inode, u8>::default());
        while let Some(child) = pending.pop() {
            let visit_count = visit_counts.entry(child).or_default();
            *visit_count = visit_count.saturating_add(1);
            if child == Inode::ROOT || *visit_count > 2 {
                continue;
            }
            let value = history.get_as_of(ShardId::TOPOLOGY, RowKey::Directory(child).encode(), timestamp).await;
            let mut record: DirectoryRecord =
                decode_stored(&value.map_err(convert_peer_error)?.ok_or(Error::AccessDenied)?);
            record.placements.sort_by_key(|placement| placement.timestamp);
            let placements = record.placements.iter().rev().take(if *visit_count == 1 { 1 } else { usize::MAX });
            pending.extend(placements.map(|placement| placement.location.parent));
        }
        let ancestors = visit_counts.into_keys().filter(|&ancestor| ancestor != directory);
        let reads = ancestors
            .map(|ancestor| self.fetch_partition(self.state.shards.get_home_shard(ancestor), ancestor, timestamp));
        for Partition { header, .. } in try_join_all(reads).await? {
            user.check_access(header.get_ownership(), FileKind::Directory, AccessMask::EXECUTE)?;
        }
        Ok(())
    }

    pub(super) async fn look_up_in_snapshot(
        &self,
        shard: ShardId,
        user: &User,
        parent: SnapshotInode,
        name: &Bytes,
    ) -> SnapshotResult<Reply> {
        validate_name(name)?;
        let secret = self.verify_snapshot_tokens(parent.timestamp, &[parent]).await?;
        let inode =
            self.read_as_of(shard, user, parent.timestamp, |reader| reader.look_up_entry(parent.inode, name)).await?;
        Ok(Reply::SnapshotInode(issue_token(secret, parent.timestamp, inode)))
    }

    pub(super) async fn list_in_snapshot(
        &self,
        shard: ShardId,
        user: &User,
        directory: SnapshotInode,
        cursor: NameHash,
    ) -> SnapshotResult<Reply> {
        let SnapshotInode { timestamp, inode, .. } = directory;
        (cursor < NameHash::END).then_some(()).ok_or(Error::InvalidArgument)?;
        let secret = self.verify_snapshot_tokens(timestamp, &[directory]).await?;
        let list_page = |reader: SnapshotReader| {
            let (entries, end) = reader.list_entries(inode, cursor)?;
            let can_search = reader.open_directory(inode, AccessMask::EXECUTE).is_ok();
            let get_reference = |inode| {
                if can_search {
                    issue_token(secret, timestamp, inode)
                } else {
                    SnapshotInode { timestamp, inode, token: 0 }
                }
            };
            let references = Vec::from_iter(entries.iter().map(|entry| get_reference(entry.inode)));
            Ok(SnapshotPage {
                entries: entries.into_iter().zip(references).collect(),
                next_cursor: (end < NameHash::END).then_some(end),
            })
        };
        self.read_as_of(shard, user, timestamp, list_page).await.map(Reply::SnapshotPage)
    }

    pub(super) async fn read_snapshot_files(
        &self,
        shard: ShardId,
        user: &User,
        files: &[SnapshotInode],
        mask: AccessMask,
    ) -> SnapshotResult<Reply> {
        let is_valid = [AccessMask::NONE, AccessMask::READ, AccessMask::EXECUTE].contains(&mask);
        is_valid.then_some(()).ok_or(Error::InvalidArgument)?;
        let timestamp = self.verify_batch(shard, files).await?;
        let read_files = |reader: SnapshotReader| {
            let (mut byte_count, mut results, mut deleted_files) = (0, Vec::new(), BTreeMap::new());
            while let Some(file) = files.get(results.len()).filter(|_| byte_count < BATCH_BYTES) {
                let result = reader.read_file(file.inode, mask);
                if let Ok(file) = &result {
                    byte_count += file.content.len() + count_xattr_bytes(&file.xattrs);
                    if mask != AccessMask::NONE && !user.has_owner_rights(file.attributes.get_ownership()) {
                        deleted_files
                            .extend(reader.find_deleted_file(file.attributes.inode).map(|file| (results.len(), file)));
                    }
                }
                results.push(result);
            }
            Ok((results, deleted_files))
        };
        let (mut results, deleted_files) = self.read_as_of(shard, user, timestamp, read_files).await?;
        for (index, ownership) in self.list_successors((shard, timestamp), &deleted_files).await? {
            let check_access = |mask| user.check_access(ownership, FileKind::Regular, mask);
            if let Err(error) = check_access(AccessMask::READ).or(check_access(mask)) {
                results[index] = Err(error);
            }
        }
        for file in results.iter_mut().flatten().filter(|file| file.attributes.is_split) {
            file.attributes = self.combine_former_partitions(file.attributes.inode, timestamp).await?;
        }
        Ok(Reply::SourceFiles(results))
    }

    pub(super) async fn list_later_ownerships(
        &self,
        shard: ShardId,
        user: &User,
        files: &[SnapshotInode],
    ) -> SnapshotResult<Reply> {
        let timestamp = self.verify_batch(shard, files).await?;
        let read_files = |reader: SnapshotReader| {
            let ownerships = files.iter().map(|file| reader.list_later_ownerships(file.inode));
            let deleted_files = files
                .iter()
                .enumerate()
                .filter_map(|(index, file)| Some((index, reader.find_deleted_file(file.inode)?)));
            Ok((ownerships.collect::<Result<Vec<_>, _>>()?, BTreeMap::from_iter(deleted_files)))
        };
        self.store.reads.wait_for_acknowledged(shard).await?;
        let (mut ownerships, deleted_files) = self.read_as_of(shard, user, timestamp, read_files).await?;
        for (index, ownership) in self.list_successors((shard, timestamp), &deleted_files).await? {
            // A successor never excludes the owner of the deleted file.
            ownerships[index].push(Ownership { uid: deleted_files[&index].ownership.uid, ..ownership });
        }
        Ok(Reply::Ownerships(ownerships))
    }

    pub(super) async fn read_access_history(
        &self,
        shard: ShardId,
        user: &User,
        directory: Inode,
        timestamp: u64,
    ) -> SnapshotResult<Reply> {
        self.store.reads.wait_for_acknowledged(shard).await?;
        let is_narrowed =
            self.read_as_of(shard, user, timestamp, |reader| Ok(reader.has_narrowed_access(directory))).await?;
        let (history, key) = (self.get_site_history(), RowKey::Directory(directory).encode());
        let earlier = history.get_as_of(ShardId::TOPOLOGY, key.clone(), timestamp);
        let later = history.get_later_values(ShardId::TOPOLOGY, vec![key], timestamp, 0);
        let (earlier, mut later) = try_join(earlier, later).await.map_err(convert_peer_error)?;
        let find_last_move = |value: Option<Bytes>| {
            let placement = decode_stored::<DirectoryRecord>(&value?).placements.pop()?;
            placement.creation.is_none().then_some(placement.timestamp)
        };
        let is_moved = find_last_move(earlier) != find_last_move(later.pop().and_then(|values| values.live));
        Ok(Reply::AccessHistory(AccessHistory { is_narrowed, is_moved }))
    }

    /// Returns the timestamp of `files`, whose home must be `shard`.
    async fn verify_batch(&self, shard: ShardId, files: &[SnapshotInode]) -> SnapshotResult<u64> {
        let is_valid = files.len() <= MAX_BATCH_FILE_COUNT
            && files.iter().all(|file| self.state.shards.get_home_shard(file.inode) == shard);
        let timestamp = files.first().filter(|_| is_valid).ok_or(Error::InvalidArgument)?.timestamp;
        self.verify_snapshot_tokens(timestamp, files).await?;
        Ok(timestamp)
    }

    async fn combine_former_partitions(&self, directory: Inode, timestamp: u64) -> Result<Attributes, StoreError> {
        let shards = self.state.shards.list_partition_shards(directory, true);
        let mut partitions =
            try_join_all(shards.map(|shard| self.fetch_partition(shard, directory, timestamp))).await?;
        let Partition { mut header, union, .. } = partitions.remove(0);
        partitions.iter().for_each(|other| header.attributes.merge(&other.header.attributes));
        Ok(header.to_attributes(directory, union.as_ref()))
    }
}
