//! The versions that a plan skips without a substitute in their own subject. Each leaves a gap, or is fetched for the barrier.

use std::ops::Range;
use std::slice;

use super::fetcher::Fetcher;
use super::queue::Entry;
use super::{Attachment, NeededVersion, identify_subject};
use crate::replication::log::read_segment;

/// A version is no substitute for one that has over this many times its bytes.
const MAX_SHRINK_FACTOR: u64 = 2;

#[derive(Default)]
pub(super) struct DiscardedVersions {
    /// From the first of them to beyond the operation that has deleted or truncated the last.
    gap: Range<u64>,
    /// The one that can have been current at the barrier, and the timestamp up to which it then closes `gap`.
    at_barrier: Option<(NeededVersion, u64)>,
    /// The imported ones that the rows no longer have. They have no related subject, but can have moved to one.
    imported: Vec<NeededVersion>,
}

impl DiscardedVersions {
    pub fn list_fetched_versions(&self) -> impl Iterator<Item = &NeededVersion> + Clone {
        self.at_barrier.iter().map(|(version, _)| version).chain(&self.imported)
    }
}

impl Fetcher {
    /// `entry` is that of the subject `id`, and is merged up to `through`. `needed` is what its rows have now.
    pub fn find_discarded_versions(
        &self,
        id: u64,
        entry: &Entry,
        through: u64,
        needed: &[NeededVersion],
    ) -> DiscardedVersions {
        let mut pages =
            Vec::from_iter(entry.items.iter().map(|item| item.timestamp).take_while(|&each| each <= self.imported));
        pages.dedup();
        let mut imported =
            Vec::from_iter(pages.into_iter().flat_map(|page| self.list_logged_versions(id, entry, page)));
        imported.retain(|version| needed.iter().all(|each| each.descriptor != version.descriptor));

        let items = entry.items.iter().filter(|item| self.imported < item.timestamp && item.timestamp <= through);
        let needed_bytes = needed.iter().map(|version| version.byte_count).max().unwrap_or(0);
        let items = items.filter(|item| item.byte_count > needed_bytes.saturating_mul(MAX_SHRINK_FACTOR));
        let timestamps = Vec::from_iter(items.map(|item| item.timestamp));
        let Some(&start) = timestamps.first() else {
            return DiscardedVersions { imported, ..DiscardedVersions::default() };
        };
        // The rows can reflect a merge of which no poll has told yet.
        let gap = start..self.store.shards.get_replica(self.leader.shard).borrow().state.last_items.get(self.origin);
        let barrier = self.get_progress().gaps.borrow().get_barrier();
        let find_barrier_version = || {
            let (earlier, later) = timestamps.split_at(timestamps.partition_point(|&timestamp| timestamp <= barrier));
            Some((
                self.list_logged_versions(id, entry, *earlier.last()?).pop()?,
                later.first().copied().unwrap_or(gap.end),
            ))
        };
        DiscardedVersions { at_barrier: gap.contains(&barrier).then(find_barrier_version).flatten(), gap, imported }
    }

    /// The versions of the items of `entry` with `timestamp`.
    fn list_logged_versions(&self, id: u64, entry: &Entry, timestamp: u64) -> Vec<NeededVersion> {
        let describe_version = |Attachment { descriptor, byte_count, .. }| NeededVersion {
            writer: self.origin,
            timestamp,
            descriptor,
            byte_count,
        };
        if entry.items.len() == 1 {
            return vec![describe_version(entry.newest.clone())];
        }
        let segment = read_segment(&self.leader.table, self.origin, timestamp - 1, timestamp, usize::MAX);
        let has_subject =
            |item: &_| identify_subject(&*self.data, item, self.imported).is_some_and(|each| each.id == id);
        segment.items.into_iter().filter(has_subject).filter_map(|item| item.attachment).map(describe_version).collect()
    }

    /// Fetches the versions that must not be skipped, and returns the gaps that remain. After `None` the caller tries again.
    pub async fn fetch_discarded_versions(&self, discarded: &DiscardedVersions) -> Option<[Range<u64>; 2]> {
        let DiscardedVersions { gap, at_barrier, imported } = discarded;
        for version in imported {
            if !self.fetch_versions(slice::from_ref(version)).await {
                self.is_missing_at_origin(version.descriptor.clone()).await.then_some(())?;
            }
        }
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
