//! The groups of keys that have their own runs, so that the garbage of one kind of row is removed without rewriting the others.

use bytes::Bytes;
use pandofs_types::ShardId;
use serde::{Deserialize, Serialize};

use crate::history::TAG_OFFSET;
use crate::{HistoryKey, KeyRange};

const TAG_SHIFT: u32 = 4;
const FAMILY_COUNT: u8 = 16;

/// The keys with the same first four bits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct KeyFamily(u8);

impl KeyFamily {
    #[inline]
    pub fn new(key: &[u8]) -> Self {
        Self(key.first().map_or(0, |tag| tag >> TAG_SHIFT))
    }

    pub fn iter_all() -> impl Iterator<Item = Self> {
        (0..FAMILY_COUNT).map(Self)
    }

    pub fn has_history_tags(self) -> bool {
        HistoryKey::has_history_tag(&[self.0 << TAG_SHIFT])
    }

    pub fn get_history_family(self) -> Self {
        Self(self.0 + (TAG_OFFSET >> TAG_SHIFT))
    }

    pub fn get_range(self) -> KeyRange {
        let encode_bound = |index: u8| Bytes::copy_from_slice(&[index << TAG_SHIFT]);
        let start = if self.0 == 0 { Bytes::new() } else { encode_bound(self.0) };
        KeyRange { start, end: (self.0 + 1 < FAMILY_COUNT).then(|| encode_bound(self.0 + 1)) }
    }

    /// It can also hold for a range that ends at the start of this family.
    pub fn overlaps(self, range: &KeyRange) -> bool {
        Self::new(&range.start) <= self && range.end.as_deref().is_none_or(|end| self <= Self::new(end))
    }
}

/// The rows of one table that have one [`KeyFamily`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Family {
    pub shard: ShardId,
    pub keys: KeyFamily,
}

impl Family {
    #[inline]
    pub fn new(shard: ShardId, key: &[u8]) -> Self {
        Self { shard, keys: KeyFamily::new(key) }
    }
}
