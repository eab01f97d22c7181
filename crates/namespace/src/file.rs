//! Loading of everything that is not a directory, and what a user sees of it.

use std::convert::Infallible;

use bytes::Bytes;
use pandofs_chunks::Manifest;
use pandofs_crdt::{FileKind, FileRecord, Inode, Location, Ownership, Version};
use pandofs_protocol::{Attributes, Content, FileLocation, OpenFile, VersionId};
use pandofs_storage::{KeyRange, ScanLimit, Table};
use pandofs_store::{Interrupt, LockId, LockMode, ReadView, Row, Transaction};
use pandofs_transport::{ShardId, SiteId};

use crate::locks::get_file_lock;
use crate::rows::{RowKey, decode_stored, ranges};

/// The rows of an inode's home shard, each read under a lock.
pub(crate) trait RowSource {
    type Error;

    fn get_row(&mut self, lock: LockId, key: &[u8]) -> Result<Option<Bytes>, Self::Error>;

    fn scan_rows(&mut self, lock: LockId, prefix: &[u8]) -> Result<Vec<Row>, Self::Error>;
}

impl RowSource for (&mut Transaction<'_>, ShardId) {
    type Error = Interrupt;

    fn get_row(&mut self, lock: LockId, key: &[u8]) -> Result<Option<Bytes>, Interrupt> {
        self.0.get(self.1, lock, LockMode::Exclusive, key)
    }

    fn scan_rows(&mut self, lock: LockId, prefix: &[u8]) -> Result<Vec<Row>, Interrupt> {
        self.0.scan(self.1, lock, LockMode::Exclusive, prefix)
    }
}

impl RowSource for ReadView<'_> {
    type Error = Interrupt;

    fn get_row(&mut self, lock: LockId, key: &[u8]) -> Result<Option<Bytes>, Interrupt> {
        self.get(lock, key)
    }

    fn scan_rows(&mut self, lock: LockId, prefix: &[u8]) -> Result<Vec<Row>, Interrupt> {
        self.scan(lock, prefix)
    }
}

/// The caller holds the locks, if it needs any.
impl RowSource for &Table {
    type Error = Infallible;

    fn get_row(&mut self, _: LockId, key: &[u8]) -> Result<Option<Bytes>, Infallible> {
        Ok(self.get(key))
    }

    fn scan_rows(&mut self, _: LockId, prefix: &[u8]) -> Result<Vec<Row>, Infallible> {
        Ok(self.scan(&KeyRange::with_prefix(prefix), ScanLimit::UNLIMITED))
    }
}

pub(crate) fn load_record<S: RowSource>(inode: Inode, source: &mut S) -> Result<Option<FileRecord>, S::Error> {
    match load_record_row(RowKey::File, inode, source)? {
        None => load_record_row(RowKey::Tombstone, inode, source),
        record => Ok(record),
    }
}

/// `create_key` is [`RowKey::File`] or [`RowKey::Tombstone`].
pub(crate) fn load_record_row<S: RowSource>(
    create_key: fn(Inode) -> RowKey,
    inode: Inode,
    source: &mut S,
) -> Result<Option<FileRecord>, S::Error> {
    let value = source.get_row(get_file_lock(inode), &create_key(inode).encode_inline())?;
    value.map(|value| complete_record(inode, &value, source)).transpose()
}

/// Decodes the `value` of a `File` or `Tombstone` row, and adds the versions that have rows of their own.
pub(crate) fn complete_record<S: RowSource>(
    inode: Inode,
    value: &[u8],
    source: &mut S,
) -> Result<FileRecord, S::Error> {
    let mut record: FileRecord = decode_stored(value);
    if record.has_version_rows {
        let rows = source.scan_rows(get_file_lock(inode), &ranges::get_version_prefix(inode))?;
        record.versions.extend(rows.iter().map(|(_, value)| decode_stored::<Version>(value)));
        record.versions.sort_by_key(|version| version.timestamp);
    }
    Ok(record)
}

pub(crate) fn load_copy_owner<S: RowSource>(inode: Inode, source: &mut S) -> Result<Option<Inode>, S::Error> {
    Ok(source.get_row(get_file_lock(inode), &RowKey::Alias(inode).encode())?.map(|value| decode_stored(&value)))
}

/// A file with a record of its own, or a conflict copy.
pub(crate) struct File {
    pub inode: Inode,
    /// For a conflict copy, the record that holds its version.
    pub record: FileRecord,
    pub is_copy: bool,
}

impl File {
    pub fn load<S: RowSource>(inode: Inode, source: &mut S) -> Result<Option<Self>, S::Error> {
        if let Some(record) = load_record(inode, source)? {
            return Ok(Some(Self { inode, record, is_copy: false }));
        }
        let Some(owner) = load_copy_owner(inode, source)? else { return Ok(None) };
        let record = load_record(owner, source)?.filter(|record| record.get_copy_version(inode).is_some());
        Ok(record.map(|record| Self { inode, record, is_copy: true }))
    }

    pub fn get_version(&self) -> &Version {
        let version =
            if self.is_copy { self.record.get_copy_version(self.inode) } else { self.record.get_head_version() };
        version.expect("a stored record has a version")
    }

    pub fn get_ownership(&self) -> Ownership {
        self.record.attributes.ownership.get_value()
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
            representative: None,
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

    /// The unlink is local if `site` removed the file's last link, even if another site removed it too.
    pub fn get_location(&self, site: SiteId) -> FileLocation {
        let FileRecord { tombstones, .. } = &self.record;
        let visible_link = self.record.list_visible_links().first().copied();
        let link =
            visible_link.or(tombstones.last().map(|each| &each.link)).expect("a record has a link or a tombstone");
        let is_deleted = visible_link.is_none();
        let is_local_unlink = is_deleted
            && tombstones.iter().any(|each| each.removed_at.origin == site && each.link.link_id == link.link_id);
        let Location { parent, name } = link.location.clone();
        FileLocation { inode: self.inode, parent, name, is_deleted, is_local_unlink }
    }

    pub fn to_open_file(&self, is_created: bool) -> OpenFile {
        OpenFile { attributes: self.get_attributes(), content: self.get_content(self.get_version()), is_created }
    }

    pub fn get_content(&self, version: &Version) -> Content {
        let is_copy = version.copy_inode == Some(self.inode);
        Content { version: version.timestamp, manifest: version.content.data.clone(), is_copy }
    }
}
