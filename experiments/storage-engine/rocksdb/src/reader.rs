//! Reads of the current state and of snapshots.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use pandofs_storage::{EngineReader, KeyRange, RowVisitor};
use pandofs_transport::ShardId;
use rocksdb::{DB, ReadOptions, Snapshot};

use crate::RocksDbEngine;
use crate::format::{TABLE_PREFIX_LENGTH, encode_key, encode_table_end};

fn get_row(database: &DB, options: &ReadOptions, shard: ShardId, key: &[u8]) -> io::Result<Option<Bytes>> {
    let value = database.get_pinned_opt(encode_key(shard, key), options).map_err(io::Error::other)?;
    Ok(value.as_deref().map(Bytes::copy_from_slice))
}

fn scan_rows(
    database: &DB,
    mut options: ReadOptions,
    shard: ShardId,
    range: &KeyRange,
    visitor: &mut RowVisitor,
) -> io::Result<()> {
    // The bound keeps the iterator from searching through the tombstones that follow the range.
    let end = range.end.as_ref().map_or_else(|| encode_table_end(shard), |end| encode_key(shard, end));
    options.set_iterate_upper_bound(end);
    let mut iterator = database.raw_iterator_opt(options);
    iterator.seek(encode_key(shard, &range.start));
    while let Some((key, value)) = iterator.item()
        && visitor(&key[TABLE_PREFIX_LENGTH..], Some(value)).is_continue()
    {
        iterator.next();
    }
    iterator.status().map_err(io::Error::other)
}

impl EngineReader for RocksDbEngine {
    fn get(&self, shard: ShardId, key: &[u8]) -> io::Result<Option<Bytes>> {
        get_row(&self.database, &self.read_options, shard, key)
    }

    fn scan(&self, shard: ShardId, range: &KeyRange, visitor: &mut RowVisitor) -> io::Result<()> {
        scan_rows(&self.database, ReadOptions::default(), shard, range, visitor)
    }
}

self_cell::self_cell! {
    /// A snapshot together with the engine that it borrows.
    pub(crate) struct SnapshotReader {
        owner: Arc<RocksDbEngine>,
        #[covariant]
        dependent: Snapshot,
    }
}

impl SnapshotReader {
    pub fn create(engine: Arc<RocksDbEngine>) -> Self {
        Self::new(engine, |engine| engine.database.snapshot())
    }

    fn build_read_options(&self) -> ReadOptions {
        let mut options = ReadOptions::default();
        options.set_snapshot(self.borrow_dependent());
        options
    }
}

impl EngineReader for SnapshotReader {
    fn get(&self, shard: ShardId, key: &[u8]) -> io::Result<Option<Bytes>> {
        get_row(&self.borrow_owner().database, &self.build_read_options(), shard, key)
    }

    fn scan(&self, shard: ShardId, range: &KeyRange, visitor: &mut RowVisitor) -> io::Result<()> {
        scan_rows(&self.borrow_owner().database, self.build_read_options(), shard, range, visitor)
    }
}
