//! Measures the chunks that only snapshots and recovery windows refer to, while the collector marks them.

use std::collections::BTreeMap;

use crate::chunk::{ChunkId, Fingerprint};

/// The snapshots that refer to a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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
#[derive(Clone, Debug, Default)]
pub struct SnapshotUsage(BTreeMap<SnapshotSpan, u64>);

impl SnapshotUsage {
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

/// The chunks of snapshots in one range of fingerprints, each with its length.
#[derive(Default)]
pub(crate) struct SnapshotMarks(BTreeMap<Fingerprint, (u32, SnapshotSpan)>);

impl SnapshotMarks {
    /// If the marks then exceed `capacity`, it removes the greatest fingerprint, and returns it.
    pub fn insert(&mut self, chunk: ChunkId, span: SnapshotSpan, capacity: usize) -> Option<Fingerprint> {
        let (_, combined) = self.0.entry(chunk.get_fingerprint()).or_insert((chunk.length, span));
        *combined = combined.combine(span);
        (self.0.len() > capacity).then(|| self.0.pop_last()).flatten().map(|(fingerprint, _)| fingerprint)
    }

    /// Returns the chunks that pass `is_unmarked`, and adds those of them that pass `is_counted` to `usage`.
    pub fn measure_chunks(
        self,
        is_unmarked: impl Fn(&Fingerprint) -> bool,
        is_counted: impl Fn(&Fingerprint) -> bool,
        usage: &mut SnapshotUsage,
    ) -> Vec<Fingerprint> {
        let chunks = self.0.into_iter().filter(|(fingerprint, _)| is_unmarked(fingerprint));
        let measure_chunk = |(fingerprint, (length, span)): (Fingerprint, (u32, SnapshotSpan))| {
            if is_counted(&fingerprint) {
                *usage.0.entry(span).or_default() += u64::from(length);
            }
            fingerprint
        };
        chunks.map(measure_chunk).collect()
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
