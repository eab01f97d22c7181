//! The marks of versions that a client has [truncated](pandofs_protocol::Truncation) or created, and is about to replace.
//!
//! A mark is a row on the file's home shard, under the file's lock. The key is [`SITE_LOCAL_TAG`], `18`, the inode and the
//! version; the value is a [`TruncationMark`]. The next commit on that version deletes it. Its lease is kept like that of
//! a [lock](crate::file_locks). An expired truncation leaves an empty row, whose key is that of the mark and its holder.

use std::time::Duration;

use bytes::Bytes;
use pandofs_protocol::{Inode, LockHolder, VersionId};
use pandofs_runtime::codec::encode;
use pandofs_store::SITE_LOCAL_TAG;
use serde::{Deserialize, Serialize};

use crate::file::RowSource;
use crate::locks::get_file_lock;
use crate::rows::decode_stored;

const TRUNCATION_TAG: u8 = 0x18;
/// A client that is silent for this long, while one node runs and leads the shard, can lose its mark.
pub(crate) const TRUNCATION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TruncationMark {
    pub holder: LockHolder,
    /// The version is the empty one of a new file, so the mark delays only truncations.
    pub is_creation: bool,
    pub is_awaited: bool,
}

impl TruncationMark {
    pub fn load<S: RowSource>(inode: Inode, version: VersionId, source: &mut S) -> Result<Option<Self>, S::Error> {
        Ok(source.get_row(get_file_lock(inode), &Self::encode_key(inode, version))?.map(|value| decode_stored(&value)))
    }

    pub fn encode_key(inode: Inode, version: VersionId) -> Bytes {
        [&[SITE_LOCAL_TAG, TRUNCATION_TAG][..], &inode.0.to_be_bytes(), &encode(&version)].concat().into()
    }

    pub fn encode_expiry_key(inode: Inode, version: VersionId, holder: LockHolder) -> Bytes {
        [&Self::encode_key(inode, version)[..], &holder.0.to_be_bytes()].concat().into()
    }
}
