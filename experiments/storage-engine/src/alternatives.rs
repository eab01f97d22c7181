//! The rejected designs, with the options of the ingesting engine.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use pandofs_rocksdb::RocksDbOptions;
use pandofs_storage::{Change, Engine, EngineReader, KeyRange, RowVisitor, TableChanges};
use pandofs_transport::ShardId;
use rocksdb::{DB, ReadOptions, WriteBatch, WriteOptions};

use crate::Rows;

/// As an `Engine`, it writes a checkpoint as a sorted write batch and flushes. As `Rows`, it has no write-back layer.
pub struct MemtableEngine {
    database: DB,
    read_options: ReadOptions,
    write_options: WriteOptions,
}

fn encode_key(shard: ShardId, key: &[u8]) -> Vec<u8> {
    [&[1][..], &shard.0.to_be_bytes(), key].concat()
}

impl MemtableEngine {
    pub fn open(directory: &Path) -> Self {
        let mut options = RocksDbOptions::default().build_options();
        options.set_memtable_whole_key_filtering(true);
        options.set_memtable_prefix_bloom_ratio(0.02);
        let mut write_options = WriteOptions::default();
        write_options.disable_wal(true);
        Self { database: DB::open(&options, directory).unwrap(), read_options: ReadOptions::default(), write_options }
    }
}

impl EngineReader for MemtableEngine {
    fn get(&self, shard: ShardId, key: &[u8]) -> io::Result<Option<Bytes>> {
        let value = self.database.get_pinned_opt(encode_key(shard, key), &self.read_options).unwrap();
        Ok(value.as_deref().map(Bytes::copy_from_slice))
    }

    fn scan(&self, _: ShardId, _: &KeyRange, _: &mut RowVisitor) -> io::Result<()> {
        unreachable!("the workload does not scan")
    }
}

impl Engine for MemtableEngine {
    /// This engine does not store them, because the workloads discard no range.
    fn get_discarded_ranges(&self, _: ShardId) -> pandofs_storage::DiscardedRanges {
        Default::default()
    }

    fn create_snapshot(self: Arc<Self>) -> Box<dyn EngineReader> {
        unreachable!("the workload creates no snapshot")
    }

    fn write_checkpoint(&self, tables: &[TableChanges]) -> io::Result<()> {
        let mut batch = WriteBatch::default();
        for table in tables {
            for Change { key, value, .. } in table.iter_rows() {
                match value {
                    Some(value) => batch.put(encode_key(table.get_shard(), key), value),
                    None => batch.delete(encode_key(table.get_shard(), key)),
                }
            }
        }
        self.database
            .write_opt(batch, &self.write_options)
            .and_then(|()| self.database.flush())
            .map_err(io::Error::other)
    }
}

impl Rows for MemtableEngine {
    fn get_row(&self, shard: ShardId, key: &[u8]) -> Option<Bytes> {
        self.get(shard, key).unwrap()
    }

    fn write_rows(&self, shard: ShardId, header: (&[u8], &[u8]), rows: [(&[u8], Option<&[u8]>); 2]) {
        let mut batch = WriteBatch::default();
        batch.put(encode_key(shard, header.0), header.1);
        for (key, value) in rows {
            match value {
                Some(value) => batch.put(encode_key(shard, key), value),
                None => batch.delete(encode_key(shard, key)),
            }
        }
        self.database.write_opt(batch, &self.write_options).unwrap();
    }
}
