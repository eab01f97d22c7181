//! Loading of everything that is not a directory, and what a user sees of it.

use std::convert::Infallible;

use bytes::Bytes;
use pandofs_chunks::Manifest;
use pandofs_crdt::{FileKind, FileRecord, Inode, Location, Ownership, Version, VersionRows};
use pandofs_protocol::{Attributes, Content, FileLocation, OpenFile, VersionId};
use pandofs_runtime::probe;
use pandofs_storage::{KeyRange, ScanLimit, Table};
use pandofs_store::{Interrupt, LockId, LockMode, ReadView, Row, Transaction};
use pandofs_transport::{ShardId, SiteId};
use serde::de::DeserializeOwned;

use crate::locks::get_file_lock;
use crate::overflow::{load_copy_version, load_versions};
use crate::rows::{RowKey, decode_stored};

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

/// A [`RowSource`] for changes, which also search the links of a file.
pub(crate) trait RangeSource: RowSource {
    fn scan_first_rows(&mut self, lock: LockId, range: KeyRange, row_count: usize) -> Result<Vec<Row>, Self::Error>;
}

impl RangeSource for (&mut Transaction<'_>, ShardId) {
    fn scan_first_rows(&mut self, lock: LockId, range: KeyRange, row_count: usize) -> Result<Vec<Row>, Interrupt> {
        self.0.scan_range(self.1, lock, range, row_count)
    }
}

impl RangeSource for &Table {
    fn scan_first_rows(&mut self, _: LockId, range: KeyRange, row_count: usize) -> Result<Vec<Row>, Infallible> {
        Ok(self.scan(&range, ScanLimit::with_row_count(row_count)))
    }
}

/// The record of `inode` with all its versions, but of many links only the first.
pub(crate) fn load_record<S: RowSource>(inode: Inode, source: &mut S) -> Result<Option<FileRecord>, S::Error> {
    let Some(mut record) = load_partial_record(inode, source)? else { return Ok(None) };
    load_versions(inode, &mut record, source).map(|()| Some(record))
}

/// Like [`load_record`], but of many versions it can have only the head. See [`crate::overflow`].
pub(crate) fn load_partial_record<S: RowSource>(inode: Inode, source: &mut S) -> Result<Option<FileRecord>, S::Error> {
    let value = match source.get_row(get_file_lock(inode), &RowKey::File(inode).encode_inline())? {
        None => source.get_row(get_file_lock(inode), &RowKey::Tombstone(inode).encode_inline())?,
        value => value,
    };
    value.map(|value| complete_record(inode, &value, source)).transpose()
}

/// Decodes the `value` of a `File` or `Tombstone` row, and adds the versions that a partial record must have.
pub(crate) fn complete_record<S: RowSource>(
    inode: Inode,
    value: &[u8],
    source: &mut S,
) -> Result<FileRecord, S::Error> {
    let mut record: FileRecord = decode_record_row(value);
    if record.links.is_empty() || record.overflow.version_rows == VersionRows::Unindexed {
        load_versions(inode, &mut record, source)?;
    }
    Ok(record)
}

/// Decodes a record, or a row with one of its links or versions.
pub(crate) fn decode_record_row<T: DeserializeOwned>(value: &[u8]) -> T {
    probe!("namespace.record_bytes_accessed" with value.len());
    decode_stored(value)
}

pub(crate) fn load_copy_owner<S: RowSource>(inode: Inode, source: &mut S) -> Result<Option<Inode>, S::Error> {
    Ok(source.get_row(get_file_lock(inode), &RowKey::Alias(inode).encode())?.map(|value| decode_stored(&value)))
}

/// A file with a record of its own, or a conflict copy.
pub(crate) struct File {
    pub inode: Inode,
    /// For a conflict copy, the record that holds its version. It can be partial.
    pub record: FileRecord,
    pub is_copy: bool,
}

impl File {
    pub fn load<S: RowSource>(inode: Inode, source: &mut S) -> Result<Option<Self>, S::Error> {
        if let Some(record) = load_partial_record(inode, source)? {
            return Ok(Some(Self { inode, record, is_copy: false }));
        }
        let Some(owner) = load_copy_owner(inode, source)? else { return Ok(None) };
        let Some(mut record) = load_partial_record(owner, source)? else { return Ok(None) };
        load_copy_version(owner, &mut record, inode, source)?;
        Ok(record.get_copy_version(inode).is_some().then_some(Self { inode, record, is_copy: true }))
    }

    /// Loads what [`Self::find_successor`] reads for `base`.
    pub fn load_base<S: RowSource>(&mut self, base: VersionId, source: &mut S) -> Result<(), S::Error> {
        let is_visible = self.is_copy || self.get_version().timestamp == base;
        if is_visible { Ok(()) } else { load_versions(self.inode, &mut self.record, source) }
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
    /// in place of `base`, or with `follows_remote` whichever is visible. Requires [`Self::load_base`].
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
