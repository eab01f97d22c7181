//! The tree of one shard as of a snapshot, as one user may see it.

use std::convert::Infallible;

use bytes::Bytes;
use pandofs_crdt::{Attributes, FileKind, FileRecord, Inode, Location, Ownership, Tombstone, Union};
use pandofs_protocol::{AccessMask, DirectoryEntry, Error, NameHash, SourceFile, is_directory_inode};
use pandofs_runtime::codec::decode;
use pandofs_storage::{KeyRange, ScanLimit};
use pandofs_store::{LockId, Row, RowsAsOf};

use super::successors::{DeletedFile, list_last_locations};
use crate::application::NodeState;
use crate::file::{File, RangeSource, RowSource, load_copy_owner};
use crate::permissions::User;
use crate::query::{combine_rows, describe_entry, read_xattrs};
use crate::rows::{Header, RowKey, decode_entry, decode_entry_row, decode_stored, ranges, read_entry_hash};
use crate::union::StoredEntries;

/// The history rows of one member of a union that a page of a listing starts from.
const PAGE: ScanLimit = ScanLimit { row_count: 1024, byte_count: 256 << 10 };

impl RowSource for &RowsAsOf<'_> {
    type Error = Infallible;

    fn get_row(&mut self, _: LockId, key: &[u8]) -> Result<Option<Bytes>, Infallible> {
        Ok(self.get(key))
    }

    fn scan_rows(&mut self, _: LockId, prefix: &[u8]) -> Result<Vec<Row>, Infallible> {
        Ok(scan_first_rows(self, KeyRange::with_prefix(prefix), usize::MAX))
    }
}

impl RangeSource for &RowsAsOf<'_> {
    fn scan_first_rows(&mut self, _: LockId, range: KeyRange, row_count: usize) -> Result<Vec<Row>, Infallible> {
        Ok(scan_first_rows(self, range, row_count))
    }
}

fn scan_first_rows(source: &RowsAsOf, range: KeyRange, row_count: usize) -> Vec<Row> {
    let (mut rows, mut remainder) = (Vec::new(), Some(range));
    while let Some(range) = remainder.filter(|_| rows.len() < row_count) {
        let page = source.scan(&range, PAGE);
        rows.extend(page.rows);
        remainder = page.remainder;
    }
    rows.truncate(row_count);
    rows
}

pub(super) struct SnapshotReader<'a> {
    pub rows: &'a RowsAsOf<'a>,
    pub state: &'a NodeState,
    pub user: &'a User,
}

/// One partition of a visible directory.
pub(super) struct Partition {
    /// Combined from all members.
    pub header: Header,
    pub union: Option<Union>,
    pub members: Vec<Inode>,
}

impl Partition {
    /// `union` and `headers` are the values of the `Union` row of `directory`, and of the headers of [`list_members`].
    pub fn decode(directory: Inode, union: Option<Bytes>, headers: impl Iterator<Item = Option<Bytes>>) -> Self {
        let members = list_members(directory, union.as_deref());
        let mut headers = Vec::from_iter(
            members.iter().zip(headers).map(|(&member, value)| Header::decode(member, value.as_deref())),
        );
        let header = if headers.len() == 1 { headers.remove(0) } else { Header::combine_members(headers.iter()) };
        Self { header, union: union.map(|value| decode_stored(&value)), members }
    }
}

pub(super) fn list_members(directory: Inode, union: Option<&[u8]>) -> Vec<Inode> {
    union.map_or_else(|| vec![directory], |value| decode_stored::<Union>(value).members)
}

fn load_partition(
    directory: Inode,
    get_union: impl Fn(&[u8]) -> Option<Bytes>,
    get_header: impl Fn(&[u8]) -> Option<Bytes>,
) -> Partition {
    let union = get_union(&RowKey::Union(directory).encode_inline());
    let members = list_members(directory, union.as_deref());
    Partition::decode(
        directory,
        union,
        members.into_iter().map(|member| get_header(&RowKey::Header(member).encode_inline())),
    )
}

impl SnapshotReader<'_> {
    /// Checks that the user has `mask` for `directory`, then and in its latest state.
    pub fn open_directory(&self, directory: Inode, mask: AccessMask) -> Result<Partition, Error> {
        let partition = load_partition(directory, |key| self.rows.get(key), |key| self.rows.get(key));
        if !is_directory_inode(directory) {
            return Err(Error::NotDirectory);
        } else if !partition.header.is_visible() {
            return Err(Error::NotFound);
        } else if mask != AccessMask::NONE {
            let latest = self.load_latest_partition(directory);
            self.check_access(
                [&partition, &latest].map(|each| each.header.get_ownership()),
                FileKind::Directory,
                mask,
            )?;
        }
        Ok(partition)
    }

    fn check_access(
        &self,
        ownerships: impl IntoIterator<Item = Ownership>,
        kind: FileKind,
        mask: AccessMask,
    ) -> Result<(), Error> {
        ownerships.into_iter().try_for_each(|ownership| self.user.check_access(ownership, kind, mask))
    }

    pub fn look_up_entry(&self, parent: Inode, name: &Bytes) -> Result<Inode, Error> {
        let location = Location::new(parent, name.clone());
        let Ok(entry) = match self.open_directory(parent, AccessMask::EXECUTE)?.union {
            Some(union) => {
                union.read_entry(&mut StoredEntries(&mut { self.rows }), &name[..].into(), &self.state.site_names)
            }
            None => {
                Ok(self.rows.get(&RowKey::Entry(location.clone()).encode()).map(|value| decode_entry(location, &value)))
            }
        };
        Ok(entry.ok_or(Error::NotFound)?.claim.get_handle())
    }

    /// The entries of whole name groups from that of `cursor` on, and the start of the next page.
    pub fn list_entries(&self, directory: Inode, cursor: NameHash) -> Result<(Vec<DirectoryEntry>, NameHash), Error> {
        let Partition { header, members, union } = self.open_directory(directory, AccessMask::READ)?;
        let (shards, start) = (self.state.shards, cursor.get_group_start());
        let partition_end = if header.is_split {
            shards.get_partition_start(shards.get_partition_index(start) + 1)
        } else {
            NameHash::END
        };
        let pages =
            Vec::from_iter(members.iter().map(|&member| self.rows.scan(&ranges::get_entry_range(member, start), PAGE)));
        let remainders = pages.iter().flat_map(|page| &page.remainder);
        let end =
            remainders.map(|range| read_entry_hash(&range.start).get_group_end()).fold(partition_end, NameHash::min);
        let mut rows = Vec::new();
        for (page, member) in pages.into_iter().zip(members) {
            rows.extend(page.rows.into_iter().filter(|(key, _)| read_entry_hash(key) < end));
            let last_group = KeyRange::with_prefix(ranges::get_group_prefix(member, NameHash(end.0 - 1)));
            rows.extend(
                page.remainder
                    .into_iter()
                    .flat_map(|range| scan_first_rows(self.rows, range.intersect(&last_group), usize::MAX)),
            );
        }
        rows.sort_by_key(|(key, _)| read_entry_hash(key));
        let entries = match union {
            Some(_) => combine_rows(&rows, start, &self.state.site_names),
            None => rows.iter().map(|row| describe_entry(read_entry_hash(&row.0), decode_entry_row(row))).collect(),
        };
        Ok((entries, end))
    }

    /// The times of a split directory are those of its home partition.
    pub fn read_file(&self, inode: Inode, mask: AccessMask) -> Result<SourceFile, Error> {
        let load_xattrs = |kind, attributes: &Attributes| match mask == AccessMask::READ {
            true => read_xattrs(self.user, kind, attributes),
            false => Ok(Vec::new()),
        };
        if is_directory_inode(inode) {
            let Partition { header, union, .. } = self.open_directory(inode, mask)?;
            let xattrs = load_xattrs(FileKind::Directory, &header.attributes.common)?;
            return Ok(SourceFile {
                attributes: header.to_attributes(inode, union.as_ref()),
                content: Bytes::new(),
                xattrs,
            });
        }
        let Ok(file) = File::load(inode, &mut { self.rows });
        let file = file.ok_or(Error::NotFound)?;
        let (kind, has_access) = (file.record.kind, mask != AccessMask::NONE);
        if has_access {
            self.check_access(self.list_ownerships(&file), kind, mask)?;
        }
        let content = if has_access || kind == FileKind::Symlink {
            file.get_version().content.data.clone()
        } else {
            Bytes::new()
        };
        Ok(SourceFile {
            attributes: file.get_attributes(),
            content,
            xattrs: load_xattrs(kind, &file.record.attributes)?,
        })
    }

    /// The ownership of `file` in the snapshot, and its latest one. A conflict copy has its own record once it is pinned. After its
    /// deletion, it has the last ownership of that, and the one of its file.
    fn list_ownerships(&self, file: &File) -> impl Iterator<Item = Ownership> {
        let decode_ownership = |value: Bytes| decode_stored::<FileRecord>(&value).attributes.ownership.get_value();
        let read_latest = |inode| self.rows.get_latest(&RowKey::File(inode).encode()).map(decode_ownership);
        let is_unpinned = file.is_copy && self.rows.get_live(&RowKey::File(file.inode).encode()).is_none();
        let Ok(owner) = if is_unpinned { load_copy_owner(file.inode, &mut { self.rows }) } else { Ok(None) };
        let alias = owner.and_then(|_| self.rows.get_latest(&RowKey::Alias(file.inode).encode()));
        let last_ownership =
            alias.and_then(|value| decode::<(Inode, Ownership)>(&value).ok()).map(|(_, ownership)| ownership);
        [Some(file.get_ownership()), read_latest(file.inode), last_ownership, owner.and_then(read_latest)]
            .into_iter()
            .flatten()
    }

    /// The ownerships that have replaced the one that `inode` has in the snapshot, even if it has been deleted since.
    pub fn list_later_ownerships(&self, inode: Inode) -> Result<Vec<Ownership>, Error> {
        if is_directory_inode(inode) {
            return Ok(vec![self.load_latest_partition(inode).header.get_ownership()]);
        }
        let Ok(file) = File::load(inode, &mut { self.rows });
        Ok(self.list_ownerships(&file.ok_or(Error::NotFound)?).skip(1).collect())
    }

    /// Whether the live `directory` can have admitted a user since the snapshot whom it now excludes.
    pub fn has_narrowed_access(&self, directory: Inode) -> bool {
        let earlier = load_partition(directory, |key| self.rows.get(key), |key| self.rows.get(key));
        let latest = self.load_latest_partition(directory);
        let list_assignments = |partition: &Partition| {
            let assignments = partition.header.attributes.common.ownership.list_current_assignments();
            Vec::from_iter(assignments.filter_map(|(timestamp, ..)| timestamp))
        };
        let is_widened = || {
            let narrowings = latest.header.list_last_narrowings();
            latest.union.is_none() && (narrowings.is_empty() || narrowings == earlier.header.list_last_narrowings())
        };
        list_assignments(&earlier) != list_assignments(&latest) && !is_widened()
    }

    fn load_latest_partition(&self, directory: Inode) -> Partition {
        load_partition(directory, |key| self.rows.get_live(key), |key| self.rows.get_latest(key))
    }

    /// `None` unless `inode` is a regular file that has been deleted since the snapshot.
    pub fn find_deleted_file(&self, inode: Inode) -> Option<DeletedFile> {
        let key = RowKey::File(inode).encode();
        let value = self.rows.get_live(&key).is_none().then(|| self.rows.get(&key)).flatten()?;
        let record = Some(decode_stored::<FileRecord>(&value)).filter(|record| record.kind == FileKind::Regular)?;
        let last_record: FileRecord = decode_stored(&self.rows.get_latest(&key).unwrap_or(value));
        let is_later =
            |tombstone: &Tombstone| record.tombstones.iter().all(|each| each.removed_at != tombstone.removed_at);
        let locations =
            record.links.iter().map(|link| &link.location).chain(list_last_locations(&last_record, is_later));
        let ownership = record.attributes.ownership.get_value();
        Some(DeletedFile { inode, ownership, locations: locations.cloned().collect() })
    }
}
