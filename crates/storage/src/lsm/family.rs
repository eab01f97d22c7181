//! The groups of keys that have their own runs, so that the garbage of one kind of row is removed without rewriting the others.

use bytes::Bytes;
use pandofs_types::ShardId;
use serde::{Deserialize, Serialize};

use crate::history::TAG_OFFSET;
use crate::{HistoryKey, KeyRange};

const TAG_SHIFT: u32 = 4;
const FAMILY_COUNT: u8 = 16;

/// The first byte of rows that are appended to queues, and discarded by range. The engine rewrites them only if they pile up.
pub const LOG_TAG: u8 = 0xF2;

/// The keys with the same first four bits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct KeyFamily(u8);

impl KeyFamily {
    /// The keys with [`LOG_TAG`]. The runs of the family with their first four bits can have older ones, from earlier releases.
    pub const LOG: Self = Self(FAMILY_COUNT);

    /// It is never [`Self::LOG`].
    #[inline]
    pub fn new(key: &[u8]) -> Self {
        Self(key.first().map_or(0, |tag| tag >> TAG_SHIFT))
    }

    pub fn iter_all() -> impl Iterator<Item = Self> {
        (0..=FAMILY_COUNT).map(Self)
    }

    pub fn has_history_tags(self) -> bool {
        self < Self::LOG && HistoryKey::has_history_tag(&[self.0 << TAG_SHIFT])
    }

    pub fn get_history_family(self) -> Option<Self> {
        Some(Self(self.0 + (TAG_OFFSET >> TAG_SHIFT))).filter(|family| family.has_history_tags())
    }

    /// The inverse of [`Self::get_history_family`]. Any other family is its own result.
    pub fn get_row_family(self) -> Self {
        if self.has_history_tags() { Self(self.0 - (TAG_OFFSET >> TAG_SHIFT)) } else { self }
    }

    /// The keys that a checkpoint writes to this family.
    pub fn list_ranges(self) -> Vec<KeyRange> {
        let create_range = |start: u8, end: Option<u8>| KeyRange {
            start: if start == 0 { Bytes::new() } else { vec![start].into() },
            end: end.map(|end| vec![end].into()),
        };
        match self {
            Self::LOG => vec![create_range(LOG_TAG, Some(LOG_TAG + 1))],
            _ if self == Self::new(&[LOG_TAG]) => {
                vec![create_range(self.0 << TAG_SHIFT, Some(LOG_TAG)), create_range(LOG_TAG + 1, None)]
            }
            _ => vec![create_range(self.0 << TAG_SHIFT, Some((self.0 + 1) << TAG_SHIFT))],
        }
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

    pub fn get_history_family(self) -> Option<Self> {
        Some(Self { keys: self.keys.get_history_family()?, ..self })
    }
}
