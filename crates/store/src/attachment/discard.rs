//! The versions that a plan skips without a substitute in their own subject. Each leaves a gap, or is fetched after all.

use std::collections::BTreeSet;
use std::ops::Range;
use std::slice;

use super::fetcher::Fetcher;
use super::lifetimes::Lifetime;
use super::queue::{Entry, EntryKey, Queue};
use super::{Attachment, NeededVersion, SubjectNeeds, identify_subject};
use crate::replication::log::read_segment;

/// The version of another site is no substitute for one that has over this many times its bytes.
const MAX_SHRINK_FACTOR: u64 = 2;

/// Why a version is fetched although the rows no longer have it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FetchReason {
    /// It is discarded, and its lifetime has not ended. It is needed only if a rewrite starts.
    Deletion,
    /// Like `Deletion`, but it is needed.
    Rewrite,
    /// A waiting `sync` needs it.
    Sync,
    /// Its lifetime contains an exempt position, its rewrite outlasts the retention time, or the scan has yet to find its replacement.
    Barrier,
}

#[derive(Default)]
pub(super) struct DiscardedVersions {
    /// Those of the skipped versions.
    gaps: Vec<Range<u64>>,
    /// Covers what the origin had written when the last of them was deleted or truncated, at any site.
    pub gap_end: u64,
    /// Each with the gap that it leaves if it cannot be fetched.
    fetched: Vec<(NeededVersion, FetchReason, Range<u64>)>,
    /// The imported versions that the rows no longer have. They have no related subject, but can have moved to one.
    imported: Vec<NeededVersion>,
}

impl DiscardedVersions {
    pub fn has_gap(&self) -> bool {
        !self.gaps.is_empty()
    }

    pub fn has_only_deletions(&self) -> bool {
        self.imported.is_empty() && self.fetched.iter().all(|(_, reason, _)| *reason == FetchReason::Deletion)
    }

    /// The timestamp of the first version that is fetched for an exempt position.
    pub fn find_first_exempt(&self) -> Option<u64> {
        let is_exempt = |reason| matches!(reason, FetchReason::Sync | FetchReason::Barrier);
        self.fetched.iter().find(|(_, reason, _)| is_exempt(*reason)).map(|(version, ..)| version.timestamp)
    }

    /// Leaves the versions after the timestamp `through` to a later plan. Their gaps stay, so that it skips the same ones.
    pub fn defer_later_versions(&mut self, through: u64) {
        self.fetched.retain(|(version, ..)| version.timestamp <= through);
    }

    pub fn list_fetched_versions(&self) -> impl Iterator<Item = &NeededVersion> + Clone {
        self.fetched.iter().map(|(version, ..)| version).chain(&self.imported)
    }
}

impl Fetcher {
    /// The entry of the subject `id` in `queue` is merged up to `through`. `needs` is what its rows have now.
    pub fn find_discarded_versions(
        &self,
        id: u64,
        queue: &Queue,
        through: u64,
        needs: &SubjectNeeds,
    ) -> DiscardedVersions {
        let (entry, needed) = (queue.get_entry(EntryKey::Subject(id)), &needs.versions);
        let list_unneeded_versions = |timestamp| {
            let versions = self.list_logged_versions(id, entry, timestamp).into_iter();
            versions.filter(|version| needed.iter().all(|each| each.descriptor != version.descriptor))
        };
        let pages = entry.items.iter().map(|item| item.timestamp).take_while(|&each| each <= self.imported);
        let imported = BTreeSet::from_iter(pages).into_iter().flat_map(list_unneeded_versions).collect();

        // The rows can reflect a merge of which no poll has told yet.
        let last_item = self.store.shards.get_replica(self.leader.shard).borrow().state.last_items.get(self.origin);
        let gap_end = last_item.max(through);
        let mut discarded = DiscardedVersions { gap_end, imported, ..DiscardedVersions::default() };
        let is_scan_complete = queue.lifetimes.scanned >= last_item.min(self.leader.streams.get_usable(self.origin));
        let needed_bytes = needed.iter().map(|version| version.byte_count).max().unwrap_or(0);
        let retention_nanos = self.store.shards.options.retention_time.as_nanos() as u64;
        let gaps = self.get_progress().gaps.borrow();
        // A `sync` that this shard has passed can be in a gap, and then waits for the barrier. This only selects the priority.
        let is_sync_in_gap = gaps.has_sync_start(0..self.get_progress().complete.get().saturating_add(1));
        for item in entry.items.iter().filter(|item| self.imported < item.timestamp && item.timestamp <= through) {
            let start = item.timestamp;
            if needed.iter().any(|version| (version.writer, version.timestamp) == (self.origin, start)) {
                continue;
            }
            let lifetime = queue.lifetimes.find_lifetime((id, start)).unwrap_or_default();
            let Lifetime { replaced_at, mut end, is_expired, mut is_rewritten, namesake_start, .. } = lifetime;
            is_rewritten |= is_expired && queue.lifetimes.has_pending_namesake(&lifetime);
            // Another site that has replaced it can have relied on all writes of the origin up to `gap_end`.
            let (is_replaced_by_origin, replaced_by) =
                (replaced_at.is_some() || !is_scan_complete, replaced_at.unwrap_or(gap_end));
            // A `sync` that started within the retention time can be within a rewrite that this shard does not see.
            is_rewritten |= is_expired
                && queue.lifetimes.may_have_remote_rewrite(&lifetime)
                && gaps.has_awaited_position(replaced_by..replaced_by.saturating_add(retention_nanos));
            // Another shard can have rewritten its path, so the gap ends this early only for an exempt position.
            if is_expired && !is_rewritten && end.is_some_and(|end| gaps.has_exempt_position(replaced_by..end)) {
                end = Some(replaced_by);
            }
            if is_expired {
                end = end.max(namesake_start);
            }
            let has_substitute = !queue.lifetimes.is_removed((id, start))
                && item.byte_count <= needed_bytes.saturating_mul(MAX_SHRINK_FACTOR);
            let gap = start..if has_substitute { start } else { end.unwrap_or(gap_end) };
            let is_awaited = gaps.has_awaited_position(start..replaced_by);
            let is_pinned = end.is_none() && gaps.has_sync_start(0..replaced_by);
            let reason = if self.get_final_cut().is_some() {
                None
            } else if replaced_at.is_some() && end.is_none() {
                let is_needed = is_rewritten
                    || gaps.has_barrier(&(start..replaced_by))
                    || gaps.has_sync_start(start..replaced_by)
                    || is_pinned && is_sync_in_gap && gaps.has_barrier(&(start..u64::MAX));
                Some(if is_needed { FetchReason::Rewrite } else { FetchReason::Deletion })
            } else if is_replaced_by_origin && (is_awaited || is_pinned) {
                Some(FetchReason::Sync)
            } else {
                // No site retains a version that it has deleted itself, so a `sync` needs its successor instead.
                (gaps.has_barrier(&gap)
                    || is_replaced_by_origin && gaps.has_awaited_position(gap.clone())
                    || is_expired && is_rewritten
                    || is_replaced_by_origin && end.is_none())
                .then_some(FetchReason::Barrier)
            };
            match reason {
                Some(reason) => discarded
                    .fetched
                    .extend(self.list_logged_versions(id, entry, start).pop().map(|version| (version, reason, gap))),
                None if gap.is_empty() => {}
                None => discarded.gaps.push(gap),
            }
        }
        discarded
    }

    /// A discarded version that has arrived would survive only in `lost+found`. So the site also waits for what can have taken its
    /// place, such as a copy. The items of `key` are about to be completed up to `through`.
    pub fn add_copy_gaps(&self, queue: &Queue, key: EntryKey, through: u64) {
        let EntryKey::Subject(id) = key else { return };
        let mut gaps = self.get_progress().gaps.borrow_mut();
        for item in queue.get_entry(key).items.iter().take_while(|item| item.timestamp <= through) {
            if let Some(Lifetime { start, replaced_at: Some(replaced_at), end: None, .. }) =
                queue.lifetimes.find_lifetime((id, item.timestamp))
                && !gaps.has_barrier(&(start..replaced_at))
                && !gaps.has_sync_start(0..replaced_at)
            {
                gaps.add_gap(start..replaced_at);
            }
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
            if !self.fetch_versions(slice::from_ref(version), false).await {
                self.is_missing_at_origin(version.descriptor.clone()).await.then_some(())?;
            }
        }
        Some(())
    }

    /// Fetches the versions that must not be skipped, and returns the gaps that remain. After `None` the caller tries again.
    pub async fn fetch_discarded_versions(&self, discarded: &DiscardedVersions) -> Option<Vec<Range<u64>>> {
        self.fetch_obtainable_versions(&discarded.imported).await?;
        let mut gaps = discarded.gaps.clone();
        for (version, reason, gap) in &discarded.fetched {
            let has_peer_passed =
                self.leader.streams.directive.borrow().peer_complete.get(self.origin) >= version.timestamp;
            if !self.fetch_versions(slice::from_ref(version), *reason == FetchReason::Deletion).await {
                let is_missing = || self.data.is_attachment_missing(version.descriptor.clone(), self.origin);
                // A site that is full, or whose relay has skipped the version, abandons a barrier but no awaited position.
                let may_skip = match reason {
                    FetchReason::Deletion | FetchReason::Rewrite => false,
                    FetchReason::Sync => is_missing().await == Some(true),
                    FetchReason::Barrier => {
                        self.get_progress().is_out_of_space(self.leader.runtime.get_monotonic_time())
                            || is_missing().await.unwrap_or(has_peer_passed)
                    }
                };
                gaps.push(may_skip.then(|| gap.clone())?);
            }
        }
        Some(gaps)
    }
}
