//! Point-in-time copies of a key range.

use std::sync::Arc;

use bytes::Bytes;
use pandofs_transport::ShardId;

use crate::engine::expect_read;
use crate::layer::Layer;
use crate::scan::{LowerRows, collect_rows, visit_layer};
use crate::{EngineReader, KeyRange, MemoryEngine, ScanLimit};

const MIN_COPIED_ROW_COUNT: usize = 256;
const MAX_COPIED_ROW_COUNT: usize = 4096;
const MAX_COPIED_BYTES: usize = 1 << 20;

/// A snapshot of a range that is smaller than this limit copies its rows. Any other has to copy the tombstones of
/// `active`, so the limit grows with their number.
pub(crate) fn compute_copy_limit(active: &Layer, range: &KeyRange) -> ScanLimit {
    let row_count = active.count_deleted_keys(range, MAX_COPIED_ROW_COUNT).max(MIN_COPIED_ROW_COUNT);
    ScanLimit { row_count, byte_count: MAX_COPIED_BYTES }
}

/// The rows that one range of a table had when the snapshot was created. Keys outside that range are always absent.
/// Writes to the snapshot do not affect the table. The engine retains overwritten rows until the snapshot is dropped.
pub struct TableSnapshot {
    pub(crate) shard: ShardId,
    pub(crate) range: KeyRange,
    /// A copy of the active layer or of all rows, which also receives the snapshot's own writes.
    pub(crate) overlay: Layer,
    pub(crate) frozen: Option<Arc<Layer>>,
    pub(crate) engine: Box<dyn EngineReader>,
}

impl TableSnapshot {
    /// A snapshot of exactly `rows`, which retains nothing of the table.
    pub(crate) fn from_rows(shard: ShardId, range: &KeyRange, rows: Vec<(Bytes, Bytes)>) -> Self {
        let mut overlay = Layer::new_cleared();
        for (key, value) in rows {
            overlay.write(&key, Some(value), true);
        }
        Self { shard, range: range.clone(), overlay, frozen: None, engine: Box::new(MemoryEngine::new()) }
    }

    pub fn get(&self, key: &[u8]) -> Option<Bytes> {
        if !self.range.contains(key) {
            return None;
        }
        match self.overlay.get(key).or_else(|| self.frozen.as_ref()?.get(key)) {
            Some(value) => value.cloned(),
            None => expect_read(self.engine.get(self.shard, key), self.shard),
        }
    }

    /// The first rows of `range`, in ascending key order.
    pub fn scan(&self, range: &KeyRange, limit: ScanLimit) -> Vec<(Bytes, Bytes)> {
        let range = &self.range.intersect(range);
        let lower = LowerRows { shard: self.shard, frozen: self.frozen.as_deref(), engine: &*self.engine };
        collect_rows(limit, |visitor| {
            visit_layer(&self.overlay, range, visitor, |visitor| lower.visit_rows(range, visitor))
        })
    }

    pub fn put(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        self.overlay.write(key.as_ref(), Some(Bytes::copy_from_slice(value.as_ref())), false);
    }

    pub fn delete(&mut self, key: impl AsRef<[u8]>) {
        self.overlay.write(key.as_ref(), None, false);
    }
}
