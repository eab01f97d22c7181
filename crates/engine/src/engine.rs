//! The interface of the durable key-value engine.

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use pandofs_transport::ShardId;

use crate::KeyRange;
use crate::layer::Layer;

/// Receives the key and the value of each row of a scan.
pub type RowVisitor<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

/// Read access to the tables of an engine or of one of its snapshots.
pub trait EngineReader: Send + Sync {
    fn get(&self, shard: ShardId, key: &[u8]) -> io::Result<Option<Bytes>>;

    /// Visits the rows in `range` in ascending key order, until `visitor` breaks. `range` is not empty.
    fn scan(&self, shard: ShardId, range: &KeyRange, visitor: &mut RowVisitor) -> io::Result<()>;

    /// A counter of the engine's own tombstones that the scans of the calling thread have iterated over.
    fn get_skipped_tombstone_count(&self) -> u64 {
        0
    }
}

/// Durable ordered tables, one per shard.
pub trait Engine: EngineReader {
    /// A reader that later checkpoints do not affect.
    fn create_snapshot(self: Arc<Self>) -> Box<dyn EngineReader>;

    /// Applies `tables`, which are in ascending shard order, and blocks until they are durable. Readers and crash
    /// recovery see all of the changes or none of them, also after an error. Calls do not overlap.
    fn write_checkpoint(&self, tables: &[TableChanges]) -> io::Result<()>;
}

/// The changes to one table in a checkpoint.
pub struct TableChanges {
    pub(crate) shard: ShardId,
    pub(crate) layer: Arc<Layer>,
}

impl TableChanges {
    pub fn get_shard(&self) -> ShardId {
        self.shard
    }

    /// Whether every row of the table is deleted before the changed rows are applied.
    pub fn is_cleared(&self) -> bool {
        self.layer.is_cleared()
    }

    pub fn get_deletion_count(&self) -> usize {
        self.layer.count_deleted_keys(&KeyRange::all(), usize::MAX)
    }

    /// The changed rows in ascending key order. A value of `None` is a deletion.
    pub fn iter_rows(&self) -> impl Iterator<Item = (&[u8], Option<&Bytes>)> {
        self.layer.iter_sorted_changes()
    }
}

/// A node that cannot read its state cannot apply its log, so it must stop and let the other replicas serve.
pub(crate) fn expect_read<T>(result: io::Result<T>, shard: ShardId) -> T {
    result.unwrap_or_else(|error| panic!("cannot read the table of shard {} from the storage engine: {error}", shard.0))
}
