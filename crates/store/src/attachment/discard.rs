//! The versions that a plan skips without a substitute in their own subject. Each leaves a gap, or is fetched after all.

use std::collections::BTreeSet;
use std::ops::Range;
use std::slice;

use super::fetcher::Fetcher;
use super::queue::{Entry, PendingItem};
use super::{Attachment, NeededVersion, SubjectNeeds, identify_subject};
use crate::replication::log::read_segment;

/// A version is no substitute for one that has over this many times its bytes.
const MAX_SHRINK_FACTOR: u64 = 2;

pub(super) struct DiscardedVersions {
    /// Those of the versions without a substitute, sorted.
    timestamps: Vec<u64>,
    /// Covers what the origin had written when the last of them was deleted or truncated, at any site.
    pub gap_end: u64,
    barrier: u64,
    /// The positions that no gap may contain, sorted, each with the version to fetch for that.
    exempt_positions: Vec<(u64, Option<NeededVersion>)>,
    /// The versions of awaited positions that stay in a gap, because a later awaited version is fetched instead.
    pub superseded: Vec<NeededVersion>,
    /// The imported versions that the rows no longer have. They have no related subject, but can have moved to one.
    imported: Vec<NeededVersion>,
}

impl DiscardedVersions {
    pub fn has_gap(&self) -> bool {
        !self.timestamps.is_empty()
    }

    pub fn list_fetched_versions(&self) -> impl Iterator<Item = &NeededVersion> + Clone {
        self.exempt_positions.iter().flat_map(|(_, version)| version).chain(&self.imported)
    }
}

impl Fetcher {
    /// `entry` is that of the subject `id`, and is merged up to `through`. `needs` is what its rows have now.
    pub fn find_discarded_versions(
        &self,
        id: u64,
        entry: &Entry,
        through: u64,
        needs: &SubjectNeeds,
    ) -> DiscardedVersions {
        let needed = &needs.versions;
        let list_unneeded_versions = |timestamp| {
            let versions = self.list_logged_versions(id, entry, timestamp).into_iter();
            versions.filter(|version| needed.iter().all(|each| each.descriptor != version.descriptor))
        };
        let pages = entry.items.iter().map(|item| item.timestamp).take_while(|&each| each <= self.imported);
        let imported = BTreeSet::from_iter(pages).into_iter().flat_map(list_unneeded_versions).collect();

        let items = entry.items.iter().filter(|item| self.imported < item.timestamp && item.timestamp <= through);
        let needed_bytes = needed.iter().map(|version| version.byte_count).max().unwrap_or(0);
        let lacks_substitute = |item: &&PendingItem| {
            let byte_count = item.replacement.map_or(needed_bytes, |next| next.byte_count.min(needed_bytes));
            item.byte_count > byte_count.saturating_mul(MAX_SHRINK_FACTOR)
                && needed.iter().all(|version| (version.writer, version.timestamp) != (self.origin, item.timestamp))
        };
        let mut timestamps = Vec::from_iter(items.clone().filter(lacks_substitute).map(|item| item.timestamp));

        let (barrier, mut exempt_positions) = (self.get_progress().gaps.borrow().get_barrier(), Vec::new());
        let awaited_positions = self.store.replication.list_awaited_positions(self.origin);
        // The largest later version that is fetched and is final: the origin's next change did not enlarge the subject, so it
        // is no prefix of a rewrite. It serves the earlier positions too, or overlapping `sync` calls would fetch every version.
        let (mut final_byte_count, mut final_position, mut superseded) = (0, 0, Vec::new());
        for position in BTreeSet::from_iter(awaited_positions.into_iter().chain([barrier])).into_iter().rev() {
            let item = items.clone().rfind(|item| item.was_current_at(position));
            let has_gap = item.is_some_and(|item| timestamps.binary_search(&item.timestamp).is_ok());
            // In a backlog, the rows have a replacement before the scan reaches it.
            let has_later_write = needs.writes.iter().any(|&(writer, time)| writer == self.origin && time > position);
            let is_replaced_by_origin = item.is_some_and(|item| item.replacement.is_some() || has_later_write);
            // A site that has replaced it can have relied on later writes of the origin.
            if has_gap && !is_replaced_by_origin && position != barrier {
                continue;
            }
            let item = item
                .filter(|_| if position == barrier { has_gap || final_byte_count > 0 } else { is_replaced_by_origin });
            let version = item.and_then(|item| list_unneeded_versions(item.timestamp).next_back());
            if let Some(item) = item.filter(|_| version.is_some() && position != barrier) {
                if item.byte_count <= final_byte_count && !item.was_current_at(final_position) {
                    superseded.extend(version);
                    continue;
                }
                if item.byte_count > final_byte_count
                    && item.replacement.is_some_and(|next| next.byte_count <= item.byte_count)
                {
                    (final_byte_count, final_position) = (item.byte_count, position);
                }
            }
            exempt_positions.push((position, version));
        }
        exempt_positions.reverse();
        timestamps.extend(superseded.iter().map(|version| version.timestamp));
        timestamps.sort_unstable();
        // The rows can reflect a merge of which no poll has told yet.
        let last_item = self.store.shards.get_replica(self.leader.shard).borrow().state.last_items.get(self.origin);
        DiscardedVersions {
            timestamps,
            gap_end: last_item.max(through),
            barrier,
            exempt_positions,
            superseded,
            imported,
        }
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

    /// Fetches those of `versions` that the origin still holds. After `None` the caller tries again.
    pub async fn fetch_obtainable_versions(&self, versions: &[NeededVersion]) -> Option<()> {
        for version in versions {
            if !self.fetch_versions(slice::from_ref(version)).await {
                self.is_missing_at_origin(version.descriptor.clone()).await.then_some(())?;
            }
        }
        Some(())
    }

    /// Fetches the versions that must not be skipped, and returns the gaps that remain. After `None` the caller tries again.
    pub async fn fetch_discarded_versions(&self, discarded: &DiscardedVersions) -> Option<Vec<Range<u64>>> {
        self.fetch_obtainable_versions(&discarded.imported).await?;
        let (mut gaps, mut timestamps) = (Vec::new(), &discarded.timestamps[..]);
        for (position, version) in &discarded.exempt_positions {
            if let Some(version) = version
                && !self.fetch_versions(slice::from_ref(version)).await
            {
                // A full site abandons a barrier, but an awaited position only when its `sync` has ended.
                let is_unobtainable = *position == discarded.barrier
                    && self.get_progress().is_out_of_space(self.leader.runtime.get_monotonic_time())
                    || self.is_missing_at_origin(version.descriptor.clone()).await;
                is_unobtainable.then_some(())?;
            } else {
                let earlier;
                (earlier, timestamps) =
                    timestamps.split_at(timestamps.partition_point(|timestamp| timestamp <= position));
                gaps.extend(earlier.first().map(|&start| start..discarded.gap_end.min(*position)));
            }
        }
        gaps.extend(timestamps.first().map(|&start| start..discarded.gap_end));
        Some(gaps)
    }
}
