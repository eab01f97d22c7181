//! The marks of [truncated](Truncation) versions.
//!
//! A mark is a row on the file's home shard, under the file's lock. The key is [`SITE_LOCAL_TAG`], `10`, the inode and the
//! version; the value is the timestamp of the truncation. The commit that applies the truncation deletes it.

use std::time::Duration;

use bytes::Bytes;
use pandofs_protocol::{Commit, Error, Inode, Truncation};
use pandofs_runtime::codec::encode;
use pandofs_store::{LockMode, SITE_LOCAL_TAG, Write};

use super::{CallResult, Mutation};
use crate::locks::get_file_lock;
use crate::rows::decode_stored;

const TRUNCATION_TAG: u8 = 0x10;
/// A client commits within 5 s. An older mark is that of a stopped client, and readers have long relied on the content.
const MARK_TIMEOUT: Duration = Duration::from_secs(30);

impl Mutation<'_, '_> {
    /// Whether `commit` must be repeated on an empty base. `is_stale` tells whether a local write has replaced its base.
    pub(super) fn check_truncation(&mut self, inode: Inode, commit: &Commit, is_stale: bool) -> CallResult<bool> {
        let (shard, key) = (self.state.shards.get_home_shard(inode), encode_key(inode, commit));
        let mark = self.transaction.get(shard, get_file_lock(inode), LockMode::Exclusive, &key)?;
        let (marked_at, now) = (mark.map(|value| decode_stored::<u64>(&value)), self.transaction.get_timestamp());
        match commit.truncation {
            // The newer version has kept the content. Erasing it would lose saved bytes, and keeping it would mix two files.
            Truncation::Applied if is_stale && marked_at.is_some() => Err(Error::TruncationExpired.into()),
            _ if is_stale => Ok(false),
            Truncation::Applied => Ok(false),
            Truncation::Announce => Ok(true),
            Truncation::None => Ok(marked_at.is_some_and(|time| now < time + MARK_TIMEOUT.as_nanos() as u64)),
        }
    }

    /// Call when `commit` takes effect on `inode`.
    pub(super) fn update_truncation_mark(&mut self, inode: Inode, commit: &Commit) {
        let key = encode_key(inode, commit);
        let write = match commit.truncation {
            Truncation::None => return,
            Truncation::Announce => Write::Put { key, value: encode(&self.transaction.get_timestamp()) },
            Truncation::Applied => Write::Delete { key },
        };
        self.transaction.write(self.state.shards.get_home_shard(inode), write);
    }
}

fn encode_key(inode: Inode, commit: &Commit) -> Bytes {
    [&[SITE_LOCAL_TAG, TRUNCATION_TAG][..], &inode.0.to_be_bytes(), &encode(&commit.base)].concat().into()
}
