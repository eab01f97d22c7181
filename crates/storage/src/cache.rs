//! A direct-mapped cache of rows that were read from the engine.
//!
//! Reads consult it only for keys that no layer has changed, so writes need not invalidate it. Instead, each completed
//! checkpoint gives the table a new *generation*, which is part of the cache key.

use std::hash::BuildHasher;

use bytes::Bytes;
use pandofs_types::ShardId;
use rustc_hash::FxBuildHasher;

const SLOT_COUNT: usize = 1 << 16;

/// Larger rows are not cached, which bounds the cache to about 40 MiB.
const MAX_ROW_BYTES: usize = 512;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Generation(pub ShardId, pub u64);

#[derive(Default)]
struct Slot {
    /// Rejects most other keys without a memory access to `row`.
    hash: u64,
    generation: Option<Generation>,
    key_length: usize,
    /// The key and then the value. The allocation is reused.
    row: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct RowCache {
    /// Empty until the first insertion.
    slots: Vec<Slot>,
}

impl RowCache {
    /// Calls `read_row` unless the row is cached. Absence is not cached, because the engine's filters are as fast.
    pub fn get(
        &mut self,
        generation: Generation,
        key: &[u8],
        read_row: impl FnOnce() -> Option<Bytes>,
    ) -> Option<Bytes> {
        let hash = FxBuildHasher.hash_one((generation.0, key));
        let index = hash as usize % SLOT_COUNT;
        if let Some(slot) = self.slots.get(index)
            && (slot.hash, slot.generation) == (hash, Some(generation))
            && slot.row[..slot.key_length] == *key
        {
            return Some(Bytes::copy_from_slice(&slot.row[slot.key_length..]));
        }
        let value = read_row()?;
        if key.len() + value.len() <= MAX_ROW_BYTES {
            self.slots.resize_with(SLOT_COUNT, Slot::default);
            let slot = &mut self.slots[index];
            (slot.hash, slot.generation, slot.key_length) = (hash, Some(generation), key.len());
            slot.row.clear();
            slot.row.reserve_exact(key.len() + value.len());
            slot.row.extend_from_slice(key);
            slot.row.extend_from_slice(&value);
        }
        Some(value)
    }
}
