//! The stored form of a [`Version`]. One without live links has the same encoding in all data directory versions.

use serde::{Deserialize, Serialize, Serializer};

use crate::{Content, FileTime, Inode, LiveLinks, Register, Release, Timestamp, Version};

/// The fields that only a write sets. The first two variants are the encoding of an `Option<Inode>`.
#[derive(Serialize, Deserialize)]
enum WriteFields<L> {
    None,
    CopyInode(Inode),
    WithLiveLinks(Option<Inode>, L),
}

#[derive(Deserialize)]
pub(crate) struct StoredVersion {
    timestamp: Timestamp,
    content: Content,
    mtime: Register<FileTime>,
    write_fields: WriteFields<Box<LiveLinks>>,
    release: Release,
    observed_unlinks: Vec<Timestamp>,
}

impl Serialize for Version {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { timestamp, content, mtime, copy_inode, release, observed_unlinks, live_links } = self;
        let write_fields = match live_links {
            Some(links) => WriteFields::WithLiveLinks(*copy_inode, links),
            None => copy_inode.map_or(WriteFields::None, WriteFields::CopyInode),
        };
        (timestamp, content, mtime, write_fields, release, observed_unlinks).serialize(serializer)
    }
}

impl From<StoredVersion> for Version {
    fn from(stored: StoredVersion) -> Self {
        let StoredVersion { timestamp, content, mtime, write_fields, release, observed_unlinks } = stored;
        let (copy_inode, live_links) = match write_fields {
            WriteFields::None => (None, None),
            WriteFields::CopyInode(inode) => (Some(inode), None),
            WriteFields::WithLiveLinks(inode, links) => (inode, Some(links)),
        };
        Self { timestamp, content, mtime, copy_inode, release, observed_unlinks, live_links }
    }
}
