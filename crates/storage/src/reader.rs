//! Snapshots of a whole table for other threads.

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use pandofs_runtime::SharedRuntime;
use pandofs_types::ShardId;

use crate::history::get_live_range;
use crate::scan::collect_rows;
use crate::sealed::{LowerRows, Sealed};
use crate::{DiscardedRanges, EngineReader, KeyRange, ScanLimit};

/// The rows that a table had at [`crate::Table::create_reader`]. Reads are fastest in ascending key order, and panic if the
/// engine fails.
#[derive(Clone)]
pub struct TableReader {
    pub(crate) shard: ShardId,
    pub(crate) discarded: Arc<DiscardedRanges>,
    pub(crate) sealed: Vec<Sealed>,
    pub(crate) engine: Arc<dyn EngineReader>,
}

impl TableReader {
    /// Must precede reads on a thread of low priority, which may read only rows with tags below `0x40`. The first reader of a sealed
    /// section indexes it while an event loop that needs it waits, so this does that at the normal priority.
    pub async fn index_rows(&self, runtime: &SharedRuntime) {
        if !self.get_lower_rows().is_indexed(&get_live_range()) {
            let reader = self.clone();
            runtime.run_blocking(move || reader.get_lower_rows().index_range(&get_live_range())).await;
        }
    }

    pub fn get(&self, key: &[u8]) -> Option<Bytes> {
        if self.discarded.contains(key) { None } else { self.get_lower_rows().get(key) }
    }

    /// The first rows of `range`, in ascending key order.
    pub fn scan(&self, range: &KeyRange, limit: ScanLimit) -> Vec<(Bytes, Bytes)> {
        let (parts, lower) = (self.discarded.list_remaining_parts(range), self.get_lower_rows());
        collect_rows(limit, |visitor| -> ControlFlow<()> {
            parts.iter().try_for_each(|part| lower.visit_rows(part, visitor))
        })
    }

    pub(crate) fn get_lower_rows(&self) -> LowerRows<'_> {
        LowerRows { shard: self.shard, sealed: &self.sealed, engine: &*self.engine }
    }
}
