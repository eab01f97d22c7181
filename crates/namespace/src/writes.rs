//! The row writes that follow from a change of a record or an entry. Local calls, merges and splits share them.

use pandofs_crdt::{DirectoryRecord, Entry, FileRecord, Inode};
use pandofs_runtime::codec::encode;
use pandofs_store::Write;

use crate::rows::{Counts, HeaderDelta, RowKey};

/// What the rows derived from a file record depend on, other than its claims.
pub(crate) struct FileSummary {
    is_deleted: bool,
    copies: Vec<Inode>,
}

impl FileSummary {
    pub fn new(record: &FileRecord) -> Self {
        let copies = record.list_copies().into_iter().map(|(inode, _)| inode).collect();
        Self { is_deleted: record.is_deleted(), copies }
    }

    fn get_key(&self, inode: Inode) -> RowKey {
        if self.is_deleted { RowKey::Tombstone(inode) } else { RowKey::File(inode) }
    }
}

/// Replaces the record of `inode`. Returns the conflict copies whose alias changes; the caller must lock them.
pub(crate) fn write_file(
    inode: Inode,
    before: Option<FileSummary>,
    record: &FileRecord,
    counts: &mut Counts,
    write: &mut impl FnMut(Write),
) -> Vec<Inode> {
    let after = FileSummary::new(record);
    let (key, value) = (after.get_key(inode).encode(), encode(record));
    match &before {
        Some(before) if before.is_deleted == after.is_deleted => write(Write::Put { key, value }),
        _ => {
            if let Some(before) = &before {
                write(Write::Delete { key: before.get_key(inode).encode() });
                counts.add_records(before.is_deleted, -1);
            }
            write(Write::Insert { key, value });
            counts.add_records(after.is_deleted, 1);
        }
    }
    let old_copies = before.map(|before| before.copies).unwrap_or_default();
    let mut changed_copies = Vec::new();
    for &copy in old_copies.iter().filter(|copy| !after.copies.contains(copy)) {
        write(Write::Delete { key: RowKey::Alias(copy).encode() });
        changed_copies.push(copy);
    }
    for &copy in after.copies.iter().filter(|copy| !old_copies.contains(copy)) {
        write(Write::Put { key: RowKey::Alias(copy).encode(), value: encode(&inode) });
        changed_copies.push(copy);
    }
    changed_copies
}

/// Replaces the entry at one location, and its conflict row. Returns the change of the partition's file count.
pub(crate) fn write_entry(before: Option<&Entry>, after: Option<&Entry>, write: &mut impl FnMut(Write)) -> i64 {
    let encode_key = |entry: &Entry| RowKey::Entry(entry.get_location()).encode();
    match (before, after) {
        (None, Some(after)) => write(Write::Insert { key: encode_key(after), value: after.encode_value() }),
        (Some(_), Some(after)) => write(Write::Put { key: encode_key(after), value: after.encode_value() }),
        (Some(before), None) => write(Write::Delete { key: encode_key(before) }),
        (None, None) => {}
    }
    let is_conflict = |entry: &&Entry| entry.has_generated_name() || entry.claim.is_revived;
    let encode_conflict_key = |entry: &Entry| {
        RowKey::Conflict { is_directory: entry.claim.is_directory(), location: entry.get_location() }.encode()
    };
    if let Some(before) = before.filter(is_conflict) {
        write(Write::Delete { key: encode_conflict_key(before) });
    }
    if let Some(after) = after.filter(is_conflict) {
        write(Write::Put { key: encode_conflict_key(after), value: after.encode_value() });
    }
    let count_files = |entry: Option<&Entry>| i64::from(entry.is_some_and(|entry| !entry.claim.is_directory()));
    count_files(after) - count_files(before)
}

pub(crate) fn write_directory(inode: Inode, record: &DirectoryRecord, write: &mut impl FnMut(Write)) {
    write(Write::Put { key: RowKey::Directory(inode).encode(), value: encode(record) });
}

pub(crate) fn write_header(directory: Inode, delta: &HeaderDelta, write: &mut impl FnMut(Write)) {
    if *delta != HeaderDelta::default() {
        write(Write::Delta { key: RowKey::Header(directory).encode(), delta: encode(delta) });
    }
}

pub(crate) fn write_counts(delta: Counts, write: &mut impl FnMut(Write)) {
    if delta != Counts::default() {
        write(Write::Delta { key: RowKey::Counts.encode(), delta: encode(&delta) });
    }
}
