//! Point-in-time copies of a key range.

use std::sync::Arc;

use bytes::Bytes;
use pandofs_types::ShardId;

use crate::layer::{Layer, LayerView};
use crate::scan::{collect_rows, visit_layer};
use crate::sealed::Sealed;
use crate::{DiscardedRanges, KeyHead, KeyRange, MemoryEngine, ScanLimit, TableReader};

const MIN_COPIED_ROW_COUNT: usize = 256;
const MAX_COPIED_ROW_COUNT: usize = 4096;
const MAX_COPIED_BYTES: usize = 1 << 20;

/// A snapshot of a range that is smaller than this limit copies its rows.
pub(crate) const MIN_COPY_LIMIT: ScanLimit =
    ScanLimit { row_count: MIN_COPIED_ROW_COUNT, byte_count: MAX_COPIED_BYTES };

/// A snapshot that does not copy its rows has to copy the tombstones of `active`, so the limit grows with their number.
pub(crate) fn compute_copy_limit(active: &LayerView, range: &KeyRange) -> ScanLimit {
    let tombstones = active.iter_changes(range).filter(|change| change.value.is_none());
    ScanLimit { row_count: tombstones.take(MAX_COPIED_ROW_COUNT).count().max(MIN_COPIED_ROW_COUNT), ..MIN_COPY_LIMIT }
}

/// The rows that one range of a table had when the snapshot was created. Keys outside that range are always absent.
/// Writes to the snapshot do not affect the table. The engine retains overwritten rows until the snapshot is dropped.
pub struct TableSnapshot {
    pub(crate) range: KeyRange,
    /// A copy of the active layer or of all rows, which also receives the snapshot's own writes.
    pub(crate) overlay: Layer,
    pub(crate) lower: TableReader,
}

impl TableSnapshot {
    /// A snapshot of exactly `rows`, which retains nothing of the table.
    pub(crate) fn from_rows(
        shard: ShardId,
        range: &KeyRange,
        discarded: Arc<DiscardedRanges>,
        rows: Vec<(Bytes, Bytes)>,
    ) -> Self {
        let mut overlay = Layer::new_cleared();
        rows.iter().for_each(|(key, value)| overlay.append_row(key, Some(value)));
        overlay.index_rows();
        let lower = TableReader { shard, discarded, sealed: Vec::new(), engine: Arc::new(MemoryEngine::new()) };
        Self { range: range.clone(), overlay, lower }
    }

    pub fn get(&self, key: &[u8]) -> Option<Bytes> {
        if !self.range.contains(key) || self.lower.discarded.contains(key) {
            return None;
        }
        match self.overlay.get(KeyHead::new(key), key) {
            Some(value) => value.map(Bytes::copy_from_slice),
            None => self.lower.get(key),
        }
    }

    /// The first rows of `range`, in ascending key order.
    pub fn scan(&self, range: &KeyRange, limit: ScanLimit) -> Vec<(Bytes, Bytes)> {
        let (parts, lower) =
            (self.lower.discarded.list_remaining_parts(&self.range.intersect(range)), self.lower.get_lower_rows());
        collect_rows(limit, |visitor| {
            parts.iter().try_for_each(|part| {
                visit_layer(&self.overlay.get_view(part), part, visitor, |visitor| lower.visit_rows(part, visitor))
            })
        })
    }

    pub fn put(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        self.overlay.append_row(key.as_ref(), Some(value.as_ref()));
        self.overlay.index_rows();
    }

    pub fn delete(&mut self, key: impl AsRef<[u8]>) {
        self.overlay.append_row(key.as_ref(), None);
        self.overlay.index_rows();
    }

    /// The memory of the snapshot's own rows, and its share of the sealed layers that it retains.
    pub fn get_byte_count(&self) -> usize {
        self.overlay.get_byte_count() + self.lower.sealed.iter().map(Sealed::get_byte_share).sum::<usize>()
    }
}
