//! The stored delegation of a file.
//!
//! It is a row on the file's home shard, under the file's lock. The key is [`SITE_LOCAL_TAG`], `21` and the inode, so it never
//! leaves the site.

use pandofs_protocol::{BufferId, Epoch, FileReference, HolderId, Inode, LockHolder, VersionId};
use pandofs_runtime::codec::encode;
use pandofs_storage::{KeyRange, ScanLimit, Table};
use pandofs_store::{SITE_LOCAL_TAG, Write};
use serde::{Deserialize, Serialize};

use crate::file::RowSource;
use crate::locks::get_file_lock;
use crate::rows::decode_stored;

pub(super) const KEY_PREFIX: &[u8] = &[SITE_LOCAL_TAG, 0x21];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DelegationRow {
    pub holder: HolderId,
    pub buffer: BufferId,
    pub epoch: Epoch,
    /// A version of the holder's branch. It selects the conflict copy that takes over the row.
    pub base: Option<VersionId>,
    pub may_map: bool,
    pub may_grant_locks: bool,
    /// The delegation is idle until the leader has answered an acquisition with at least this ticket.
    pub idle_ticket: u64,
}

impl DelegationRow {
    pub(crate) fn load<S: RowSource>(inode: Inode, source: &mut S) -> Result<Option<Self>, S::Error> {
        Ok(source.get_row(get_file_lock(inode), &encode_key(inode))?.map(|value| decode_stored(&value)))
    }

    /// Those of all files in `table`.
    pub(crate) fn list_rows(table: &Table) -> Vec<(Inode, Self)> {
        let rows = table.scan(&KeyRange::with_prefix(KEY_PREFIX), ScanLimit::UNLIMITED);
        rows.iter().filter_map(|(key, value)| Some((decode_key(key)?, decode_stored(value)))).collect()
    }

    /// Whether the stored locks can lack some with which those of `locker` conflict.
    pub fn excludes_locks(&self, locker: Option<HolderId>) -> bool {
        self.may_grant_locks && Some(self.holder) != locker
    }

    /// The inverse of [`Self::create_write`]. `None` if `write` is that of another row.
    pub fn decode_write(write: &Write<impl AsRef<[u8]>>) -> Option<(Inode, Option<Self>)> {
        match write {
            Write::Put { key, value } => Some((decode_key(key.as_ref())?, Some(decode_stored(value.as_ref())))),
            Write::Delete { key } => Some((decode_key(key.as_ref())?, None)),
            Write::Insert { .. } | Write::Delta { .. } => None,
        }
    }

    /// `None` deletes the row.
    pub fn create_write(inode: Inode, row: Option<Self>) -> Write {
        let key = encode_key(inode).into();
        match row {
            Some(row) => Write::Put { key, value: encode(&row) },
            None => Write::Delete { key },
        }
    }
}

fn encode_key(inode: Inode) -> Vec<u8> {
    [KEY_PREFIX, &inode.0.to_be_bytes()].concat()
}

pub(super) fn decode_key(key: &[u8]) -> Option<Inode> {
    Some(Inode(u64::from_be_bytes(key.strip_prefix(KEY_PREFIX)?.try_into().ok()?)))
}

/// The value of a probe: a run of the transaction with `timestamp` has accepted a version.
#[derive(Clone, Copy, Debug)]
pub struct PlannedVersion {
    /// The coordinator of the transaction. Transactions of other shards can have the same timestamp.
    pub shard: pandofs_transport::ShardId,
    pub timestamp: u64,
    pub inode: Inode,
    pub holder: Option<HolderId>,
    pub epoch: Epoch,
    pub base: VersionId,
}

/// A buffer that asks for a delegation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Candidate {
    pub holder: HolderId,
    pub file: FileReference,
    pub ticket: u64,
    pub may_map: bool,
    /// It takes effect only if all stored locks are those of `lock_holder`.
    pub may_grant_locks: bool,
    pub has_reader: bool,
    pub lock_holder: Option<LockHolder>,
}

impl Candidate {
    pub fn is_holder(&self, row: &DelegationRow) -> bool {
        (row.holder, row.buffer) == (self.holder, self.file.buffer)
    }
}

/// Gives the delegation of `inode` to `candidate`, or to nobody, if its epoch is still `expected`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RowChange {
    pub inode: Inode,
    pub expected: Option<Epoch>,
    pub candidate: Option<Candidate>,
}
