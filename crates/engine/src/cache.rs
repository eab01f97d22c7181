//! A direct-mapped cache of the engine's answers, including "absent". Its eviction never pauses the event loop.

use std::hash::BuildHasher;

use bytes::Bytes;
use pandofs_transport::ShardId;
use rustc_hash::FxBuildHasher;

use crate::key::Key;

const SLOT_COUNT: usize = 1 << 16;

/// Larger rows are not cached, which bounds the cache to about 40 MiB.
const MAX_ROW_BYTES: usize = 512;

struct CachedRow {
    shard: ShardId,
    key: Key,
    value: Option<Bytes>,
}

/// The hash rejects most other keys without a memory access to the row.
type Slot = Option<(u64, Box<CachedRow>)>;

#[derive(Default)]
pub(crate) struct RowCache {
    /// Empty until the first insertion.
    slots: Vec<Slot>,
}

fn locate_slot(shard: ShardId, key: &[u8]) -> (usize, u64) {
    let hash = FxBuildHasher.hash_one((shard, key));
    (hash as usize % SLOT_COUNT, hash)
}

impl RowCache {
    fn find_row(&self, shard: ShardId, key: &[u8]) -> Option<(usize, &CachedRow)> {
        let (index, hash) = locate_slot(shard, key);
        let (row_hash, row) = self.slots.get(index)?.as_ref()?;
        (*row_hash == hash && row.shard == shard && *row.key == *key).then_some((index, row))
    }

    pub fn get(&self, shard: ShardId, key: &[u8]) -> Option<Option<&Bytes>> {
        self.find_row(shard, key).map(|(_, row)| row.value.as_ref())
    }

    pub fn insert(&mut self, shard: ShardId, key: &[u8], value: Option<&Bytes>) {
        if key.len() + value.map_or(0, Bytes::len) <= MAX_ROW_BYTES {
            let (index, hash) = locate_slot(shard, key);
            self.slots.resize_with(SLOT_COUNT, || None);
            self.slots[index] = Some((hash, Box::new(CachedRow { shard, key: key.into(), value: value.cloned() })));
        }
    }

    pub fn remove(&mut self, shard: ShardId, key: &[u8]) {
        if let Some((index, _)) = self.find_row(shard, key) {
            self.slots[index] = None;
        }
    }

    pub fn remove_table(&mut self, shard: ShardId) {
        for slot in &mut self.slots {
            slot.take_if(|(_, row)| row.shard == shard);
        }
    }
}
