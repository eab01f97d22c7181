//! The names and modes of the store's locks.

use pandofs_runtime::hash::mix_bits;
use serde::{Deserialize, Serialize};

/// Names a lock within one shard. The application decides which rows a lock protects.
///
/// It is a hash of the name. Two names that collide share a lock, which can only cause a wait. The lowest bit is zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LockId(pub u64);

impl LockId {
    /// Held by a job on each of its shards, so that it starts only after the previous job was resolved there.
    pub const JOB: Self = Self::new(0xF0, 0, 0);
    /// Held in shared mode on the topology shard for each call that the next job must wait for.
    pub const PRIORITY: Self = Self::new(0xF2, 0, 0);
    pub const ATTACHMENT_EPOCH: Self = Self::new(0xFD, 0, 0);

    /// Locks of different kinds never collide. Kinds from `0xF0` on are reserved for the store.
    pub const fn new(kind: u8, object: u64, detail: u64) -> Self {
        Self((kind as u64) << 56 | mix_bits(mix_bits(detail) ^ object) >> 9 << 1)
    }

    pub const fn get_kind(self) -> u8 {
        (self.0 >> 56) as u8
    }

    pub fn for_session(client: u64, slot: u32) -> Self {
        Self::new(0xF1, client, slot.into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LockMode {
    Shared,
    Exclusive,
}
