//! The end of step 0 on a data shard: detached conflict copies get the changes of access of their files.
//!
//! See [`FileRecord::list_inherited_access`](pandofs_crdt::FileRecord::list_inherited_access). A copy has the home shard of its file.

use std::collections::BTreeMap;
use std::convert::Infallible;

use bytes::Bytes;
use pandofs_crdt::{AccessRegister, Inode};
use pandofs_storage::Table;
use pandofs_store::{JobAborted, JobStep, LockId, LockMode, Row, Write, WriteBatch};

use crate::file::{RowSource, load_record};
use crate::locks::get_file_lock;
use crate::writes::{FileSummary, FileTotals, write_file};

/// The rows of file records after the writes of a step. `None` is a deleted row.
pub(super) struct WrittenRows<'a> {
    table: &'a Table,
    changes: BTreeMap<&'a [u8], Option<&'a [u8]>>,
}

impl<'a> WrittenRows<'a> {
    pub fn new(table: &'a Table, writes: &'a WriteBatch) -> Self {
        let mut changes = BTreeMap::new();
        changes.extend(writes.iter().filter_map(|write| match write {
            Write::Insert { key, value } | Write::Put { key, value } => Some((key, Some(value))),
            Write::Delete { key } => Some((key, None)),
            Write::Delta { .. } => None,
        }));
        Self { table, changes }
    }
}

impl RowSource for WrittenRows<'_> {
    type Error = Infallible;

    fn get_row(&mut self, _: LockId, key: &[u8]) -> Result<Option<Bytes>, Infallible> {
        Ok(self.changes.get(key).map_or_else(|| self.table.get(key), |value| value.map(Bytes::copy_from_slice)))
    }

    fn scan_rows(&mut self, lock: LockId, prefix: &[u8]) -> Result<Vec<Row>, Infallible> {
        let mut rows = self.table.scan_rows(lock, prefix)?;
        rows.retain(|(key, _)| !self.changes.contains_key(&key[..]));
        let changes = self.changes.range::<&[u8], _>(prefix..).take_while(|(key, _)| key.starts_with(prefix));
        rows.extend(
            changes.filter_map(|(key, &value)| Some((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value?)))),
        );
        rows.sort_unstable();
        Ok(rows)
    }
}

/// Merges each register of `inherited` into its copy, unless that is purged. Returns the writes that must follow `earlier_writes`.
pub(super) async fn merge_inherited_access(
    step: &mut JobStep,
    mut inherited: Vec<(Inode, AccessRegister)>,
    earlier_writes: &WriteBatch,
) -> Result<WriteBatch, JobAborted> {
    let mut writes = WriteBatch::default();
    if inherited.is_empty() {
        return Ok(writes);
    }
    inherited.sort_by_key(|(copy, _)| *copy);
    step.lock_all(inherited.iter().map(|&(copy, _)| (get_file_lock(copy), LockMode::Exclusive))).await?;
    let (table, mut totals) = (step.get_table().clone(), FileTotals::new(step.generate_timestamp()));
    let mut rows = WrittenRows::new(&table, earlier_writes);
    for registers in inherited.chunk_by(|left, right| left.0 == right.0) {
        step.yield_if_due().await?;
        let copy = registers[0].0;
        let Ok(Some(mut record)) = load_record(copy, &mut rows) else { continue };
        let (summary, previous) = (FileSummary::new(&record), record.attributes.ownership.clone());
        registers.iter().for_each(|(_, register)| record.attributes.ownership.merge(register));
        if record.attributes.ownership != previous {
            write_file(copy, Some(summary), &record, &mut totals, &mut |write| writes.push(write));
        }
    }
    totals.write_rows(&mut |write| writes.push(write));
    Ok(writes)
}
