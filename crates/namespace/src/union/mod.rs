//! Reads that overlay the members of a [`Union`](pandofs_crdt::Union).
//!
//! All members have one home shard, and are split together. So each name of a union is on one shard, as that of any
//! other directory.

pub(crate) mod scan;
pub(crate) mod successors;

use pandofs_crdt::{Entry, EntrySource, GroupEntries, Inode, Location, NameGroup};
use pandofs_protocol::NameHash;
use pandofs_storage::{KeyRange, ScanLimit};
use pandofs_store::Row;

use crate::file::RangeSource;
use crate::locks::get_group_lock;
use crate::name_groups::read_group_entries;
use crate::rows::{RowKey, decode_entry, ranges, read_entry_hash};

/// The `Entry` rows of one shard.
pub(crate) struct StoredEntries<'a, S>(pub &'a mut S);

impl<S: RangeSource> EntrySource for StoredEntries<'_, S> {
    type Error = S::Error;

    fn read_entry(&mut self, location: &Location) -> Result<Option<Entry>, S::Error> {
        let lock = get_group_lock(location.parent, NameHash::compute(&location.name));
        let value = self.0.get_row(lock, &RowKey::Entry(location.clone()).encode_inline())?;
        Ok(value.map(|value| decode_entry(location.clone(), &value)))
    }

    fn read_name_group(&mut self, group: NameGroup) -> Result<GroupEntries, S::Error> {
        read_group_entries(group, self.0)
    }
}

/// The `Entry` rows of several members in one range of hashes, so with all or none of those of one name.
pub(crate) struct MemberRows {
    /// Sorted by hash.
    pub rows: Vec<Row>,
    /// Where the next range starts. [`NameHash::END`] after the last one.
    pub end: NameHash,
}

/// Reads about `row_count` rows, from `start` on. `scan` gets an index into `members`.
pub(crate) fn scan_members<E>(
    members: &[Inode],
    start: NameHash,
    row_count: usize,
    mut scan: impl FnMut(usize, &KeyRange, ScanLimit) -> Result<Vec<Row>, E>,
) -> Result<MemberRows, E> {
    let mut member_row_count = row_count / members.len() + 1;
    loop {
        let (mut rows, mut end) = (Vec::new(), NameHash::END);
        for (index, &member) in members.iter().enumerate() {
            let limit = ScanLimit::with_row_count(member_row_count);
            let member_rows = scan(index, &ranges::get_entry_range(member, start), limit)?;
            if let Some((last_key, _)) = member_rows.get(member_row_count - 1) {
                end = end.min(read_entry_hash(last_key));
            }
            rows.extend(member_rows);
        }
        if end > start {
            rows.retain(|(key, _)| read_entry_hash(key) < end);
            rows.sort_by_key(|(key, _)| read_entry_hash(key));
            return Ok(MemberRows { rows, end });
        }
        member_row_count *= 2;
    }
}
