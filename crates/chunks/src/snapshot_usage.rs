//! Measures the chunks that only snapshots and recovery windows refer to, while the collector marks them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The snapshots that refer to a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SnapshotSpan {
    /// The timestamps of the newest and the oldest of them.
    pub newest: u64,
    pub oldest: u64,
    /// Whether the site deletes all of them before it refuses a write.
    pub is_evictable: bool,
}

impl SnapshotSpan {
    /// Stands for the recovery windows, as if they were one snapshot that is newer than all others.
    pub const RECOVERY: Self = Self { newest: u64::MAX, oldest: u64::MAX, is_evictable: false };

    #[must_use]
    pub fn combine(self, other: Self) -> Self {
        Self {
            newest: self.newest.max(other.newest),
            oldest: self.oldest.min(other.oldest),
            is_evictable: self.is_evictable && other.is_evictable,
        }
    }
}

/// The bytes of one replica of the chunks that only snapshots refer to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SnapshotUsage(BTreeMap<SnapshotSpan, u64>);

impl SnapshotUsage {
    pub(crate) fn add_bytes(&mut self, span: SnapshotSpan, byte_count: u64) {
        *self.0.entry(span).or_default() += byte_count;
    }

    pub(crate) fn add_usage(&mut self, other: Self) {
        other.0.into_iter().for_each(|(span, byte_count)| self.add_bytes(span, byte_count));
    }

    /// The bytes that no recovery window refers to.
    pub fn get_snapshot_bytes(&self) -> u64 {
        self.0.values().sum::<u64>() - self.get_recovery_bytes()
    }

    pub fn get_recovery_bytes(&self) -> u64 {
        self.0
            .iter()
            .filter(|(span, _)| span.newest == SnapshotSpan::RECOVERY.newest)
            .map(|(_, byte_count)| byte_count)
            .sum()
    }

    /// The bytes that no snapshot other than the one with `timestamp` refers to.
    pub fn get_exclusive_bytes(&self, timestamp: u64) -> u64 {
        let is_exclusive = |span: &SnapshotSpan| (span.oldest, span.newest) == (timestamp, timestamp);
        self.0.iter().filter(|(span, _)| is_exclusive(span)).map(|(_, byte_count)| byte_count).sum()
    }

    /// The least timestamp up to which the evictable snapshots must be deleted to free half of what they all hold. `None` if they
    /// hold nothing.
    pub fn find_eviction_limit(&self) -> Option<u64> {
        let mut spans = self.0.iter().filter(|(span, _)| span.is_evictable);
        let mut remaining_bytes = spans.clone().map(|(_, byte_count)| byte_count).sum::<u64>().div_ceil(2);
        spans.find_map(|(span, &byte_count)| {
            remaining_bytes = remaining_bytes.saturating_sub(byte_count);
            (remaining_bytes == 0).then_some(span.newest)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eviction_takes_the_oldest_snapshots_that_free_half_of_the_evictable_bytes() {
        let create_usage = |spans: &[(u64, u64, bool, u64)]| {
            let convert =
                |&(oldest, newest, is_evictable, bytes)| (SnapshotSpan { newest, oldest, is_evictable }, bytes);
            SnapshotUsage(spans.iter().map(convert).collect())
        };
        let usage = create_usage(&[(1, 1, true, 10), (1, 3, true, 40), (2, 2, false, 900), (4, 4, true, 50)]);
        assert_eq!(usage.find_eviction_limit(), Some(3));
        assert_eq!([1, 2, 3].map(|timestamp| usage.get_exclusive_bytes(timestamp)), [10, 900, 0]);
        assert_eq!(create_usage(&[(2, 2, false, 900)]).find_eviction_limit(), None);
    }
}
