//! Point reads of many rows, of which the engine's share runs off the event loop.

use bytes::Bytes;

use crate::Table;
use crate::engine::expect_read;

/// Fewer reads than this cost less than a hop to another thread.
const MIN_OFFLOADED_COUNT: usize = 24;

/// The caller must not change a row between [`Self::add_key`] and the end of [`Self::finish`].
pub struct BatchRead {
    table: Table,
    values: Vec<Option<Bytes>>,
    /// The keys that no layer has changed, each with its index in `values`.
    unchanged: Vec<(usize, Bytes)>,
}

impl BatchRead {
    pub(crate) fn new(table: Table, key_count: usize) -> Self {
        Self { table, values: Vec::with_capacity(key_count), unchanged: Vec::with_capacity(key_count) }
    }

    pub fn add_key(&mut self, key: Bytes) {
        let changed = self.table.get_changed(&key);
        if changed.is_none() {
            self.unchanged.push((self.values.len(), key));
        }
        self.values.push(changed.flatten());
    }

    /// The values, in the order of the keys.
    pub async fn finish(self) -> Vec<Option<Bytes>> {
        let Self { table: Table { shard, context, .. }, mut values, unchanged } = self;
        let engine = context.engine.clone();
        let is_offloaded = unchanged.len() >= MIN_OFFLOADED_COUNT;
        let read = move || {
            unchanged.iter().for_each(|(index, key)| values[*index] = expect_read(engine.get(shard, key), shard));
            values
        };
        if is_offloaded { context.runtime.run_blocking(read).await } else { read() }
    }
}
