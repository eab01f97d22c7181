//! The committed `Directory` rows of a replica of the topology shard, in memory.
//!
//! A large transaction would block the event loop for a time in proportion to its rows. So they are *deferred*, and applied in
//! slices, in any order: the topology is a function of its records. Every reader sees all committed rows all the same. Most
//! apply the remaining ones first, and an excerpt applies only those on its paths.

use std::cell::{Ref, RefCell, RefMut};
use std::ops::Range;
use std::sync::Arc;

use pandofs_crdt::{Inode, Topology, Union};
use pandofs_runtime::{HashMap, count, probe};
use pandofs_store::{JobAborted, JobStep};

use crate::collection::directory_index::DirectoryIndex;

/// A path with more deferred rows is not worth searching again for each.
const MAX_PATH_ROW_COUNT: usize = 16;

/// An encoded record, or `None` if it is purged.
pub(crate) type DirectoryRow<'a> = (Inode, Option<&'a [u8]>);

#[derive(Default)]
struct DeferredRows {
    /// Into `values`.
    ranges: HashMap<Inode, Option<Range<usize>>>,
    values: Vec<u8>,
    /// Includes the keys of `ranges`.
    inodes: Vec<Inode>,
}

pub(crate) struct TopologyMirror {
    topology: RefCell<Topology>,
    index: RefCell<DirectoryIndex>,
    deferred: RefCell<DeferredRows>,
    slice_row_count: usize,
}

impl TopologyMirror {
    pub fn new(slice_row_count: usize) -> Self {
        let (topology, index, deferred) = Default::default();
        Self { topology, index, deferred, slice_row_count }
    }

    pub fn borrow(&self) -> Ref<'_, Topology> {
        self.apply_remaining_rows();
        self.topology.borrow()
    }

    pub fn borrow_mut(&self) -> RefMut<'_, Topology> {
        self.apply_remaining_rows();
        self.topology.borrow_mut()
    }

    pub fn borrow_index(&self) -> RefMut<'_, DirectoryIndex> {
        self.apply_remaining_rows();
        self.index.borrow_mut()
    }

    /// A topology in which some directories and their ancestors have their committed records and parents, and are members of
    /// the same cycles as in the whole. `find_directory` returns the first of those for which its predicate holds.
    pub fn borrow_paths(
        &self,
        find_directory: impl Fn(&Topology, &dyn Fn(Inode) -> bool) -> Option<Inode>,
    ) -> Ref<'_, Topology> {
        for _ in 0..MAX_PATH_ROW_COUNT {
            let (topology, deferred) = (self.topology.borrow(), self.deferred.borrow());
            // A path of newest placements that reaches the root is on no cycle, whatever the other records are.
            let is_uncertain = |inode| deferred.ranges.contains_key(&inode) || topology.is_popped(inode);
            match self.has_deferred_rows().then(|| find_directory(&topology, &is_uncertain)).flatten() {
                None => return topology,
                Some(inode) if deferred.ranges.contains_key(&inode) => {
                    probe!("namespace.deferred_row_applied_for_excerpt");
                    drop((topology, deferred));
                    self.apply_deferred_rows([inode]);
                }
                Some(_) => break,
            }
        }
        self.borrow()
    }

    /// Replaces all records and unions.
    pub fn load_rows(&self, rows: impl Iterator<Item = (Inode, impl AsRef<[u8]>)>) {
        let (mut topology, mut index) = (self.topology.borrow_mut(), self.index.borrow_mut());
        (*topology, *index, *self.deferred.borrow_mut()) = Default::default();
        let rows = rows.map(|(inode, value)| (inode, Some(value)));
        topology.load_rows(rows, true, |inode, before, after| index.replace_record(inode, before, after));
        index.finish_loading();
    }

    pub fn set_union(&self, member: Inode, union: Option<Arc<Union>>) {
        self.topology.borrow_mut().set_union(member, union);
    }

    /// Takes the rows of one transaction. If it returns true, they are deferred until [`Self::apply_slice`] has applied them.
    pub fn commit_rows<'a>(&self, rows: impl Iterator<Item = DirectoryRow<'a>> + Clone) -> bool {
        if rows.clone().nth(self.slice_row_count).is_none() {
            // The index needs each version of a record.
            self.apply_deferred_rows(rows.clone().map(|(inode, _)| inode));
            self.apply_rows(rows, !self.has_deferred_rows());
            return false;
        }
        self.apply_remaining_rows();
        let DeferredRows { ranges, values, inodes } = &mut *self.deferred.borrow_mut();
        ranges.reserve(rows.clone().count());
        for (inode, value) in rows {
            let start = values.len();
            values.extend_from_slice(value.unwrap_or_default());
            ranges.insert(inode, value.map(|_| start..values.len()));
            inodes.push(inode);
        }
        true
    }

    pub fn has_deferred_rows(&self) -> bool {
        !self.deferred.borrow().ranges.is_empty()
    }

    /// Returns whether any rows remain.
    pub fn apply_slice(&self) -> bool {
        let start = self.deferred.borrow().inodes.len().saturating_sub(self.slice_row_count);
        let inodes = self.deferred.borrow_mut().inodes.split_off(start);
        self.apply_deferred_rows(inodes);
        self.has_deferred_rows()
    }

    /// Applies the deferred rows in the time slices of a job. No further ones are deferred before the job ends.
    pub async fn catch_up(&self, step: &mut JobStep) -> Result<(), JobAborted> {
        while self.apply_slice() {
            step.yield_if_slice_ended().await?;
        }
        Ok(())
    }

    fn apply_remaining_rows(&self) {
        if self.has_deferred_rows() {
            probe!("namespace.deferred_rows_applied_at_once");
            let inodes = std::mem::take(&mut self.deferred.borrow_mut().inodes);
            count!("merges.topology_rows_applied_at_once", inodes.len());
            self.apply_deferred_rows(inodes);
        }
    }

    /// Applies those of `inodes` that are deferred.
    fn apply_deferred_rows(&self, inodes: impl IntoIterator<Item = Inode>) {
        if self.has_deferred_rows() {
            let deferred = &mut *self.deferred.borrow_mut();
            let DeferredRows { ranges, values, .. } = deferred;
            let take_row = |inode| Some((inode, ranges.remove(&inode)?.map(|range| &values[range])));
            self.apply_rows(inodes.into_iter().filter_map(take_row), false);
            if deferred.ranges.is_empty() {
                *deferred = DeferredRows::default();
            }
        }
    }

    fn apply_rows<'a>(&self, rows: impl Iterator<Item = DirectoryRow<'a>>, is_complete: bool) {
        let (mut topology, mut index) = (self.topology.borrow_mut(), self.index.borrow_mut());
        topology.load_rows(rows, is_complete, |inode, before, after| index.replace_record(inode, before, after));
    }
}
