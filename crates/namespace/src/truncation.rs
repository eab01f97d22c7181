//! The marks of [truncated](pandofs_protocol::Truncation) versions.
//!
//! A mark is a row on the file's home shard, under the file's lock. The key is [`SITE_LOCAL_TAG`], `10`, the inode and the
//! version; the value is a [`TruncationMark`]. The commit that applies the truncation deletes it.

use std::time::Duration;

use bytes::Bytes;
use pandofs_protocol::{Inode, VersionId};
use pandofs_runtime::codec::encode;
use pandofs_store::SITE_LOCAL_TAG;
use serde::{Deserialize, Serialize};

use crate::file::RowSource;
use crate::locks::get_file_lock;
use crate::rows::decode_stored;

const TRUNCATION_TAG: u8 = 0x10;
/// A client commits within 5 s. An older mark is that of a stopped client, and other writers ignore it.
pub(crate) const TRUNCATION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TruncationMark {
    pub timestamp: u64,
    pub is_awaited: bool,
}

impl TruncationMark {
    pub fn load<S: RowSource>(inode: Inode, version: VersionId, source: &mut S) -> Result<Option<Self>, S::Error> {
        Ok(source.get_row(get_file_lock(inode), &Self::encode_key(inode, version))?.map(|value| decode_stored(&value)))
    }

    pub fn encode_key(inode: Inode, version: VersionId) -> Bytes {
        [&[SITE_LOCAL_TAG, TRUNCATION_TAG][..], &inode.0.to_be_bytes(), &encode(&version)].concat().into()
    }
}
