//! What a site remembers of the versions that it has recently discarded, so that an operation can name its *predecessor*: the
//! version that had the same path within the rewrite window. Other sites fetch a predecessor even though it is deleted.
//!
//! Paths are compared by hash. A directory gets its *path hash* at `mkdir`, from that of its parent and its name, and keeps it when
//! it moves. A directory that is created again has the same hash and the same home shard. That shard has all `Unlinked` rows of
//! the hash, and the partitions of a split directory have copies of theirs.

use std::collections::VecDeque;
use std::rc::Rc;

use bytes::Bytes;
use pandofs_chunks::Manifest;
use pandofs_crdt::{DirectoryRecord, FileKind, FileRecord, Inode, Timestamp, Version};
use pandofs_protocol::NameHash;
use pandofs_protocol::limits::MAX_DIRECTORY_DEPTH;
use pandofs_runtime::hash::mix_bits;
use pandofs_storage::{ScanLimit, Table};
use pandofs_store::{Store, StoreError, Write, WriteBatch};
use pandofs_transport::{ShardId, SiteId};
use serde::{Deserialize, Serialize};

use crate::application::NodeState;
use crate::locks::{get_file_lock, get_path_lock};
use crate::rows::{Header, RowKey, decode_stored, ranges};

/// A row is deleted within one pass after the rewrite window.
const PASSES_PER_WINDOW: u32 = 4;
const BATCH_LIMIT: ScanLimit = ScanLimit { row_count: 1024, byte_count: 1 << 20 };

/// A version with chunks that the origin of an operation has written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predecessor {
    /// Its record can be on any shard.
    pub inode: Inode,
    pub timestamp: Timestamp,
    pub manifest: Bytes,
}

impl Predecessor {
    /// The head version of `record`, if `site` has written it and it has chunks.
    pub(crate) fn from_head(inode: Inode, record: &FileRecord, site: SiteId) -> Option<Self> {
        Self::from_version(inode, record.get_head_version().filter(|_| record.kind == FileKind::Regular)?, site)
    }

    /// Like [`Self::from_head`], for any `version` of a regular file.
    pub(crate) fn from_version(inode: Inode, version: &Version, site: SiteId) -> Option<Self> {
        let data = (version.timestamp.origin == site).then(|| version.content.data.clone())?;
        let manifest = Manifest::decode(data).ok().filter(Manifest::has_chunks)?;
        Some(Self { inode, timestamp: version.timestamp, manifest: manifest.to_bytes() })
    }
}

/// The value of an `Unlinked` or `Truncated` row. It keeps no chunks from being collected.
#[derive(Serialize, Deserialize)]
pub struct DiscardedVersion {
    pub discarded_at: u64,
    pub version: Predecessor,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PathHash(pub(crate) [u8; 8]);

impl PathHash {
    pub(crate) const ROOT: Self = Self([0; 8]);

    pub(crate) fn append_name(self, name: &[u8]) -> Self {
        Self(mix_bits(mix_bits(u64::from_be_bytes(self.0)) ^ NameHash::compute(name).0).to_be_bytes())
    }

    /// The hash for a directory of formats 1 to 3, from the newest placements in the `table` of the topology shard.
    pub(crate) fn compute_from_records(table: &Table, mut directory: Inode) -> Self {
        let mut names = Vec::new();
        // The newest placements can form a cycle.
        while names.len() < MAX_DIRECTORY_DEPTH
            && let Some(value) = table.get(&RowKey::Directory(directory).encode_inline())
            && let Some(placement) =
                decode_stored::<DirectoryRecord>(&value).placements.into_iter().max_by_key(|each| each.timestamp)
        {
            directory = placement.location.parent;
            names.push(placement.location.name);
        }
        names.iter().rev().fold(Self::ROOT, |hash, name| hash.append_name(name))
    }
}

/// The value of the `Unlinked` row for `name_hash` in `directory`, whose partition is in `table`.
pub(crate) fn read_unlinked_row(table: &Table, directory: Inode, name_hash: NameHash) -> Option<Bytes> {
    let header = Header::decode(directory, table.get(&RowKey::Header(directory).encode_inline()).as_deref());
    table.get(&RowKey::Unlinked(header.get_path_hash(directory)?, name_hash).encode_inline())
}

/// Deletes `Unlinked` and `Truncated` rows while this node leads `shard`. Their age is measured on the monotonic clock.
pub(crate) async fn purge_discarded_versions(state: Rc<NodeState>, store: Rc<Store>, shard: ShardId) {
    let (router, table, mut pass_timestamps) = (&store.router, state.get_table(shard), VecDeque::new());
    loop {
        pass_timestamps.push_front(router.clock.generate_timestamp());
        router.runtime.sleep(store.attachments.get_rewrite_window() / PASSES_PER_WINDOW).await;
        let Some(limit) = pass_timestamps.remove(PASSES_PER_WINDOW as usize - 1) else { continue };
        let mut range = ranges::get_discarded_range();
        while let rows = table.scan(&range, BATCH_LIMIT)
            && let Some((last_key, _)) = rows.last()
        {
            range = range.start_after(last_key);
            let keys =
                Vec::from_iter(rows.into_iter().filter(|(_, value)| is_expired(value, limit)).map(|(key, _)| key));
            if !keys.is_empty() && delete_rows(&store, shard, keys, limit).await.is_err() {
                break;
            }
            router.runtime.yield_now().await;
        }
    }
}

fn is_expired(value: &[u8], limit: u64) -> bool {
    decode_stored::<DiscardedVersion>(value).discarded_at < limit
}

/// A row that is locked stays for a later pass.
async fn delete_rows(store: &Store, shard: ShardId, keys: Vec<Bytes>, limit: u64) -> Result<(), StoreError> {
    let (transaction, mut writes) = (store.transactions.begin_shard_transaction(shard).await?, WriteBatch::default());
    for key in keys {
        let lock = match RowKey::decode(&key) {
            Some(RowKey::Unlinked(path_hash, name_hash)) => get_path_lock(path_hash, name_hash),
            Some(RowKey::Truncated(inode)) => get_file_lock(inode),
            _ => continue,
        };
        if transaction.try_lock(lock)?
            && transaction.get_table().get(&key).is_some_and(|value| is_expired(&value, limit))
        {
            writes.push(Write::Delete { key });
        }
    }
    transaction.commit(writes).await
}
