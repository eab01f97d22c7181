//! The versions that a plan skips without a substitute in their own subject. Each leaves a gap, or is fetched for the barrier.

use std::ops::Range;
use std::slice;

use super::fetcher::Fetcher;
use super::queue::PendingItem;
use super::{NeededVersion, identify_subject};
use crate::replication::log::read_segment;

/// A version is no substitute for one that has over this many times its bytes.
const MAX_SHRINK_FACTOR: u64 = 2;

#[derive(Default)]
pub(super) struct DiscardedVersions {
    /// From the first of them to beyond the operation that has deleted or truncated the last.
    gap: Range<u64>,
    /// The one that can have been current at the barrier, and the timestamp up to which it then closes `gap`.
    at_barrier: Option<(NeededVersion, u64)>,
}

impl DiscardedVersions {
    pub fn get_barrier_version(&self) -> Option<&NeededVersion> {
        self.at_barrier.as_ref().map(|(version, _)| version)
    }
}

impl Fetcher {
    /// `items` are the merged items of the subject `id`, and `needed` is what its rows have now.
    pub fn find_discarded_versions<'a>(
        &self,
        id: u64,
        items: impl Iterator<Item = &'a PendingItem>,
        needed: &[NeededVersion],
    ) -> DiscardedVersions {
        let needed_bytes = needed.iter().map(|version| version.byte_count).max().unwrap_or(0);
        let items = items.filter(|item| item.byte_count > needed_bytes.saturating_mul(MAX_SHRINK_FACTOR));
        let timestamps = Vec::from_iter(items.map(|item| item.timestamp));
        let Some(&start) = timestamps.first() else { return DiscardedVersions::default() };
        // The rows can reflect a merge of which no poll has told yet.
        let gap = start..self.store.shards.get_replica(self.leader.shard).borrow().state.last_items.get(self.origin);
        let barrier = self.get_progress().gaps.borrow().get_barrier();
        let find_barrier_version = || {
            let (earlier, later) = timestamps.split_at(timestamps.partition_point(|&timestamp| timestamp <= barrier));
            Some((self.read_logged_version(id, *earlier.last()?)?, later.first().copied().unwrap_or(gap.end)))
        };
        DiscardedVersions { at_barrier: gap.contains(&barrier).then(find_barrier_version).flatten(), gap }
    }

    fn read_logged_version(&self, id: u64, timestamp: u64) -> Option<NeededVersion> {
        let segment = read_segment(&self.leader.table, self.origin, timestamp - 1, timestamp, usize::MAX);
        let has_subject =
            |item: &_| identify_subject(&*self.data, item, self.imported).is_some_and(|each| each.id == id);
        let attachment =
            segment.items.into_iter().filter(has_subject).filter_map(|item| item.attachment).next_back()?;
        let (descriptor, byte_count) = (attachment.descriptor, attachment.byte_count);
        Some(NeededVersion { writer: self.origin, timestamp, descriptor, byte_count })
    }

    /// Fetches the version at the barrier, and returns the gaps that remain. After `None` the caller tries again.
    pub async fn fetch_discarded_versions(&self, discarded: &DiscardedVersions) -> Option<[Range<u64>; 2]> {
        let DiscardedVersions { gap, at_barrier } = discarded;
        if let Some((version, current_until)) = at_barrier {
            if self.fetch_versions(slice::from_ref(version)).await {
                return Some([gap.start..version.timestamp, *current_until..gap.end]);
            }
            let is_unobtainable = self.get_progress().is_out_of_space(self.leader.runtime.get_monotonic_time())
                || self.is_missing_at_origin(version.descriptor.clone()).await;
            is_unobtainable.then_some(())?;
        }
        Some([gap.clone(), Range::default()])
    }
}
