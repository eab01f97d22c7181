//! Leads the open handles of a file that another site deleted to the one new inode that a writer here has given it.
//!
//! The new inode has the home shard of the deleted one, where a `Revival` row links them. Its record lists all its
//! predecessors, so their rows outlast their own records, and are deleted with that of the last inode.

use bytes::Bytes;
use pandofs_crdt::{Inode, Version};
use pandofs_protocol::{Commit, VersionId};
use pandofs_runtime::probe;
use pandofs_transport::SiteId;
use serde::{Deserialize, Serialize};

use crate::file::{File, RowSource};
use crate::locks::get_file_lock;
use crate::rows::{RowKey, decode_stored};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Revival {
    pub inode: Inode,
    /// The version of the deleted file from which the first version of `inode` was derived.
    pub base: VersionId,
    pub timestamp: u64,
}

fn read_revival_row<S: RowSource>(inode: Inode, source: &mut S) -> Result<Option<Bytes>, S::Error> {
    source.get_row(get_file_lock(inode), &RowKey::Revival(inode).encode_inline())
}

/// The file on which the calls of an open handle act.
pub(crate) struct HandleTarget {
    pub file: File,
    /// That of the handle's inode, if `file` has another.
    revival: Option<Revival>,
}

impl HandleTarget {
    pub fn load<S: RowSource>(mut inode: Inode, source: &mut S) -> Result<Option<Self>, S::Error> {
        let mut revival = None;
        loop {
            let file = File::load(inode, source)?;
            let value = match file.as_ref().is_some_and(|file| file.get_link_count() > 0) {
                true => None,
                false => read_revival_row(inode, source)?,
            };
            let Some(next) = value.map(|value| decode_stored::<Revival>(&value)) else {
                return Ok(file.map(|file| Self { file, revival }));
            };
            probe!("namespace.revival_followed");
            (inode, revival) = (next.inode, revival.or(Some(next)));
        }
    }

    /// A call that was concurrent with the delete can make the old inode visible again. The handles from before the
    /// revival then still save to the new one, and only later ones to the old.
    pub fn load_for_commit<S: RowSource>(commit: &Commit, source: &mut S) -> Result<Option<Self>, S::Error> {
        let target = Self::load(commit.inode, source)?;
        if target.as_ref().is_some_and(|target| target.revival.is_none() && !target.file.record.tombstones.is_empty())
            && let Some(revival) = read_revival_row(commit.inode, source)?.map(|row| decode_stored::<Revival>(&row))
            && commit.opened_at < revival.timestamp
            && commit.base <= revival.base
            && let Some(Self { file, .. }) = Self::load(revival.inode, source)?
            && file.get_link_count() > 0
        {
            return Ok(Some(Self { file, revival: Some(revival) }));
        }
        Ok(target)
    }

    /// Like [`File::find_successor`]. A `base` that the revived file does not include has none: its bytes would be lost.
    pub fn find_successor(&self, base: VersionId, site: SiteId, follows_remote: bool) -> Option<&Version> {
        let is_included = self.revival.is_none_or(|revival| base <= revival.base);
        self.file.find_successor(base, site, follows_remote).filter(|_| is_included)
    }

    /// The inode under which new holders register their locks, so that they exclude those of any predecessor.
    pub fn get_lock_inode(&self) -> Inode {
        self.file.record.predecessors.first().copied().filter(|_| !self.file.is_copy).unwrap_or(self.file.inode)
    }
}
