//! Reads of the current state and of snapshots.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use pandofs_storage::{EngineReader, KeyRange, RowVisitor};
use pandofs_transport::ShardId;
use rocksdb::{DB, DBRawIterator, ReadOptions, Snapshot};

use crate::format::{TABLE_PREFIX_LENGTH, encode_key, encode_table_end};
use crate::options::FILTER_PREFIX_LENGTH;
use crate::{RocksDbEngine, Tuning};

fn get_row(database: &DB, options: &ReadOptions, shard: ShardId, key: &[u8]) -> io::Result<Option<Bytes>> {
    let value = database.get_pinned_opt(encode_key(shard, key), options).map_err(io::Error::other)?;
    Ok(value.as_deref().map(Bytes::copy_from_slice))
}

/// Whether `range` consists of the keys with one prefix of the filter.
fn is_filter_prefix(range: &KeyRange) -> bool {
    range.start.len() == FILTER_PREFIX_LENGTH - TABLE_PREFIX_LENGTH && *range == KeyRange::with_prefix(&range.start)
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
    options.set_total_order_seek(!is_filter_prefix(range));
    options.set_prefix_same_as_start(is_filter_prefix(range));
    visit_rows(&mut database.raw_iterator_opt(options), shard, range, visitor)
}

fn visit_rows(
    iterator: &mut DBRawIterator,
    shard: ShardId,
    range: &KeyRange,
    visitor: &mut RowVisitor,
) -> io::Result<()> {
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
        if self.tuning < Tuning::ReusedIterator || !is_filter_prefix(range) {
            return scan_rows(&self.database, ReadOptions::default(), shard, range, visitor);
        }
        let create_iterator = || {
            let mut options = ReadOptions::default();
            options.set_prefix_same_as_start(true);
            PrefixIterator::new(self.database.clone(), |database| database.raw_iterator_opt(options))
        };
        let mut iterator = self.prefix_iterator.lock().unwrap();
        iterator
            .get_or_insert_with(create_iterator)
            .with_dependent_mut(|_, iterator| visit_rows(iterator, shard, range, visitor))
    }
}

self_cell::self_cell! {
    /// An iterator that stays within the prefix of its last seek.
    pub(crate) struct PrefixIterator {
        owner: Arc<DB>,
        #[not_covariant]
        dependent: DBRawIterator,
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
