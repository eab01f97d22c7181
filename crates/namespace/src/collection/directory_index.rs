//! The directories that can be purged or pruned, in the order in which they become due. It mirrors the `Directory` rows.
//!
//! A directory can be purged if it has no token, no file, and no placement of another directory refers to it. Its grace
//! period restarts when its record changes, and when another record drops a placement that refers to it: a site that has
//! not dropped that placement can still make the directory visible.

use std::collections::BTreeSet;
use std::mem;

use pandofs_crdt::{Inode, RecordSummary};
use pandofs_runtime::HashMap;
use smallvec::SmallVec;

/// Inodes in the order of a timestamp.
#[derive(Default)]
struct Queue {
    timestamps: HashMap<Inode, u64>,
    order: BTreeSet<(u64, Inode)>,
}

impl Queue {
    /// `None` removes `inode`.
    fn set_timestamp(&mut self, inode: Inode, timestamp: Option<u64>) {
        if let Some(previous) = self.timestamps.remove(&inode) {
            self.order.remove(&(previous, inode));
        }
        if let Some(timestamp) = timestamp {
            self.timestamps.insert(inode, timestamp);
            self.order.insert((timestamp, inode));
        }
    }

    fn list_inodes_before(&self, end: u64) -> impl Iterator<Item = Inode> {
        self.order.range(..(end, Inode(0))).map(|(_, inode)| *inode)
    }
}

#[derive(Default)]
pub(crate) struct DirectoryIndex {
    /// The number of placements that have each directory as their parent.
    reference_counts: HashMap<Inode, u32>,
    /// The start of the grace period of each directory without a token or a file.
    grace_starts: HashMap<Inode, u64>,
    /// Those of `grace_starts` that are not referred to.
    purge_queue: Queue,
    /// Each parent in the placements of those of `grace_starts`, and that directory.
    deleted_children: BTreeSet<(Inode, Inode)>,
    /// The directories with several placements, by the time of the newest.
    prune_queue: Queue,
    /// The greatest `changed_at` of any record.
    last_change: u64,
    /// No grace period starts earlier: rows do not tell when the placements that they lack were dropped.
    loaded_at: u64,
    /// The deletions and moves since [`Self::take_new_garbage_count`].
    new_garbage_count: usize,
}

impl DirectoryIndex {
    pub fn replace_record(&mut self, inode: Inode, before: Option<&RecordSummary>, after: Option<&RecordSummary>) {
        self.last_change = self.last_change.max(after.map_or(0, |record| record.changed_at));
        let [old_placements, placements] =
            [before, after].map(|record| record.map_or(&[][..], |each| &each.placements));
        let mut dropped = SmallVec::<[Inode; 4]>::from_iter(old_placements.iter().map(|&(_, parent)| parent));
        for &(_, parent) in placements {
            match dropped.iter().position(|&each| each == parent) {
                Some(index) => _ = dropped.remove(index),
                None => self.add_reference(parent),
            }
        }
        // A purged record has been invisible everywhere since its own grace period started.
        let dropped_at =
            if after.is_some() { self.last_change } else { self.grace_starts.get(&inode).copied().unwrap_or(0) };
        dropped.into_iter().for_each(|parent| self.drop_reference(parent, dropped_at));
        let is_deleted = after.is_some_and(RecordSummary::is_deleted);
        if before.is_some_and(RecordSummary::is_deleted) {
            old_placements.iter().for_each(|&(_, parent)| _ = self.deleted_children.remove(&(parent, inode)));
        }
        if is_deleted {
            self.deleted_children.extend(placements.iter().map(|&(_, parent)| (parent, inode)));
        }
        let previous_start = if is_deleted {
            self.grace_starts.insert(inode, self.last_change)
        } else {
            self.grace_starts.remove(&inode)
        };
        let is_newly_deleted = is_deleted && previous_start.is_none();
        self.new_garbage_count += usize::from(is_newly_deleted || placements.len() > old_placements.len().max(1));
        self.update_purge_queue(inode);
        let newest = placements.last().filter(|_| placements.len() > 1);
        self.prune_queue.set_timestamp(inode, newest.map(|&(time, _)| time));
    }

    pub fn finish_loading(&mut self) {
        (self.loaded_at, self.new_garbage_count) = (self.last_change, 0);
    }

    /// The number of changes since the last call that each leave a record to purge or to prune.
    pub fn take_new_garbage_count(&mut self) -> usize {
        mem::take(&mut self.new_garbage_count)
    }

    pub fn get_new_garbage_count(&self) -> usize {
        self.new_garbage_count
    }

    /// The directories without a token or a file that have a placement in `parent`.
    pub fn list_deleted_children(&self, parent: Inode) -> impl Iterator<Item = Inode> {
        self.deleted_children.range((parent, Inode(0))..=(parent, Inode(u64::MAX))).map(|&(_, inode)| inode)
    }

    /// The directories that nothing refers to, and whose grace period started up to `through`.
    pub fn list_purgeable(&self, through: u64) -> impl Iterator<Item = Inode> {
        self.purge_queue.list_inodes_before(if through < self.loaded_at { 0 } else { through + 1 })
    }

    /// Whether [`Self::list_purgeable`] will have `inode` once purged records have dropped `dropped_count` references to it.
    pub fn becomes_purgeable(&self, inode: Inode, dropped_count: u32, through: u64) -> bool {
        self.reference_counts.get(&inode) == Some(&dropped_count)
            && self.grace_starts.get(&inode).is_some_and(|&start| start <= through)
    }

    /// At most `limit` directories with several placements, all below `horizon`.
    pub fn list_prunable(&self, horizon: u64, limit: usize) -> Vec<Inode> {
        self.prune_queue.list_inodes_before(horizon).take(limit).collect()
    }

    /// Hides `inode` from [`Self::list_prunable`] until the horizon exceeds `horizon`.
    pub fn defer_pruning(&mut self, inode: Inode, horizon: u64) {
        self.prune_queue.set_timestamp(inode, Some(horizon));
    }

    fn add_reference(&mut self, parent: Inode) {
        *self.reference_counts.entry(parent).or_default() += 1;
        self.purge_queue.set_timestamp(parent, None);
    }

    fn drop_reference(&mut self, parent: Inode, dropped_at: u64) {
        let count = self.reference_counts.get_mut(&parent).expect("each placement is counted");
        *count -= 1;
        if *count == 0 {
            self.reference_counts.remove(&parent);
        }
        if let Some(start) = self.grace_starts.get_mut(&parent) {
            *start = dropped_at.max(*start);
            self.update_purge_queue(parent);
        }
    }

    fn update_purge_queue(&mut self, inode: Inode) {
        let start = self.grace_starts.get(&inode).filter(|_| !self.reference_counts.contains_key(&inode));
        self.purge_queue.set_timestamp(inode, start.copied());
    }
}
