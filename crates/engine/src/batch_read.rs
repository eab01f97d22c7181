//! Point reads of many rows, of which the engine's share runs off the event loop.

use std::sync::Arc;

use bytes::Bytes;
use pandofs_runtime::SharedRuntime;
use pandofs_transport::ShardId;

use crate::engine::expect_read;
use crate::{Engine, Table};

/// Fewer reads than this cost less than a hop to another thread.
const MIN_OFFLOADED_COUNT: usize = 24;

/// The caller must not change a row between [`Self::add_key`] and the end of [`Self::finish`].
pub struct BatchRead {
    pub(crate) table: Table,
    pub(crate) shard: ShardId,
    pub(crate) runtime: SharedRuntime,
    pub(crate) engine: Arc<dyn Engine>,
    pub(crate) values: Vec<Option<Bytes>>,
    /// The keys that no layer has changed, each with its index in `values`.
    pub(crate) unchanged: Vec<(usize, Bytes)>,
}

impl BatchRead {
    pub fn add_key(&mut self, key: Bytes) {
        let changed = self.table.get_changed(&key);
        if changed.is_none() {
            self.unchanged.push((self.values.len(), key));
        }
        self.values.push(changed.flatten());
    }

    /// The values, in the order of the keys.
    pub async fn finish(self) -> Vec<Option<Bytes>> {
        let Self { shard, runtime, engine, mut values, unchanged, .. } = self;
        let is_offloaded = unchanged.len() >= MIN_OFFLOADED_COUNT;
        let read = move || {
            unchanged.iter().for_each(|(index, key)| values[*index] = expect_read(engine.get(shard, key), shard));
            values
        };
        if is_offloaded { runtime.run_blocking(read).await } else { read() }
    }
}
