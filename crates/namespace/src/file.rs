//! Loading of everything that is not a directory, and what a user sees of it.

use bytes::Bytes;
use pandofs_chunks::Manifest;
use pandofs_crdt::{FileKind, FileRecord, Inode, Ownership, Version};
use pandofs_protocol::{Attributes, Content, OpenFile, VersionId};
use pandofs_store::LockId;
use pandofs_transport::SiteId;

use crate::locks::get_file_lock;
use crate::rows::{RowKey, decode_stored};

pub(crate) fn load_record<E>(
    inode: Inode,
    mut read_row: impl FnMut(LockId, &[u8]) -> Result<Option<Bytes>, E>,
) -> Result<Option<FileRecord>, E> {
    let value = match read_row(get_file_lock(inode), &RowKey::File(inode).encode())? {
        Some(value) => Some(value),
        None => read_row(get_file_lock(inode), &RowKey::Tombstone(inode).encode())?,
    };
    Ok(value.map(|value| decode_stored(&value)))
}

pub(crate) fn load_copy_owner<E>(
    inode: Inode,
    mut read_row: impl FnMut(LockId, &[u8]) -> Result<Option<Bytes>, E>,
) -> Result<Option<Inode>, E> {
    Ok(read_row(get_file_lock(inode), &RowKey::Alias(inode).encode())?.map(|value| decode_stored(&value)))
}

/// A file with a record of its own, or a conflict copy.
pub(crate) struct File {
    pub inode: Inode,
    /// For a conflict copy, the record that holds its version.
    pub record: FileRecord,
    pub is_copy: bool,
}

impl File {
    /// `read_row` reads a key of the inode's home shard under a lock.
    pub fn load<E>(
        inode: Inode,
        mut read_row: impl FnMut(LockId, &[u8]) -> Result<Option<Bytes>, E>,
    ) -> Result<Option<Self>, E> {
        if let Some(record) = load_record(inode, &mut read_row)? {
            return Ok(Some(Self { inode, record, is_copy: false }));
        }
        let Some(owner) = load_copy_owner(inode, &mut read_row)? else { return Ok(None) };
        let record = load_record(owner, read_row)?.filter(|record| record.get_copy_version(inode).is_some());
        Ok(record.map(|record| Self { inode, record, is_copy: true }))
    }

    pub fn get_version(&self) -> &Version {
        let version =
            if self.is_copy { self.record.get_copy_version(self.inode) } else { self.record.get_head_version() };
        version.expect("a stored record has a version")
    }

    pub fn get_ownership(&self) -> Ownership {
        self.record.attributes.ownership.value
    }

    pub fn get_link_count(&self) -> u32 {
        if self.is_copy { 1 } else { self.record.get_link_count() as u32 }
    }

    pub fn get_attributes(&self) -> Attributes {
        self.get_version_attributes(self.get_version())
    }

    /// The attributes as a handle sees them whose content is `version`.
    pub fn get_version_attributes(&self, version: &Version) -> Attributes {
        let Ownership { uid, gid, mode } = self.get_ownership();
        let allocated_bytes = match self.record.kind {
            FileKind::Regular => {
                Manifest::decode(version.content.data.clone()).map_or(0, |each| each.get_allocated_bytes())
            }
            _ => 0,
        };
        Attributes {
            inode: self.inode,
            kind: self.record.kind,
            mode: mode as u16,
            uid,
            gid,
            link_count: self.get_link_count(),
            size: version.content.size,
            allocated_bytes,
            device: self.record.device_number,
            atime: self.record.attributes.atime.value,
            mtime: version.mtime.value,
            ctime: self.record.attributes.ctime.value,
            version: Some(version.timestamp),
            is_split: false,
        }
    }

    /// The version that a handle at `site` must continue from instead of `base`, if any: one that was written at `site`
    /// in place of `base`, or with `follows_remote` whichever is visible.
    pub fn find_successor(&self, base: VersionId, site: SiteId, follows_remote: bool) -> Option<&Version> {
        let visible = self.get_version();
        if visible.timestamp == base {
            None
        } else if follows_remote || self.is_copy {
            Some(visible)
        } else if self.record.get_version(base).is_some() {
            None
        } else {
            self.record.versions.iter().rfind(|version| version.timestamp.origin == site && version.timestamp > base)
        }
    }

    pub fn to_open_file(&self, is_created: bool) -> OpenFile {
        OpenFile { attributes: self.get_attributes(), content: get_content(self.get_version()), is_created }
    }
}

pub(crate) fn get_content(version: &Version) -> Content {
    Content { version: version.timestamp, manifest: version.content.data.clone() }
}
