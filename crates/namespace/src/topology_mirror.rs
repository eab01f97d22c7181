//! The committed `Directory` rows of a replica of the topology shard, in memory.
//!
//! Applying many rows would block the event loop for a time in proportion to their number. So the rows of a large transaction,
//! and after a restart all stored ones, are *deferred*, and applied in slices. The order does not matter, because the topology
//! is a function of its records. Every reader sees all committed rows all the same: an excerpt first applies those on its
//! paths, and any other reader all that remain.
//!
//! Local calls and queries read this copy. Jobs have [their own](crate::topology_worker).

use std::cell::{Ref, RefCell, RefMut};
use std::mem;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use pandofs_crdt::{Inode, Topology, Union};
use pandofs_runtime::{HashMap, SharedRuntime, count, probe};
use pandofs_storage::{KeyRange, ScanLimit, Table};
use pandofs_store::{JobAborted, JobStep, StoreError, Write, WriteBatch};

use crate::NamespaceOptions;
use crate::rows::{RowKey, ranges};

/// A path with more deferred rows is not worth searching again for each.
const MAX_PATH_ROW_COUNT: usize = 64;
/// A slice of the table has this many times the rows of another, because its scan starts with a seek.
const TABLE_SLICE_FACTOR: usize = 8;
/// It ends before the client's attempt does, which would leave the client with an unknown outcome.
const LOAD_TIMEOUT: Duration = Duration::from_millis(300);
const LOAD_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// An encoded record, or `None` if it is purged.
pub(crate) type DirectoryRow<'a> = (Inode, Option<&'a [u8]>);

/// The deferred rows of one transaction.
#[derive(Default)]
struct DeferredRows {
    /// Into `values`.
    ranges: HashMap<Inode, Option<Range<usize>>>,
    values: Vec<u8>,
    /// Includes the keys of `ranges`.
    inodes: Vec<Inode>,
}

/// The rows of `range` are deferred, unless the topology has a record of their directory.
struct UnloadedRows {
    table: Table,
    range: KeyRange,
}

pub(crate) struct TopologyMirror {
    topology: RefCell<Topology>,
    deferred: RefCell<DeferredRows>,
    unloaded: RefCell<Option<UnloadedRows>>,
    runtime: SharedRuntime,
    slice_row_count: usize,
    slice_pause: Duration,
}

fn decode_key(key: &[u8]) -> Option<Inode> {
    if let RowKey::Directory(inode) = RowKey::decode(key)? { Some(inode) } else { None }
}

pub(crate) fn decode_write(write: Write<&[u8]>) -> Option<DirectoryRow<'_>> {
    match write {
        Write::Insert { key, value } | Write::Put { key, value } => Some((decode_key(key)?, Some(value))),
        Write::Delete { key } => Some((decode_key(key)?, None)),
        Write::Delta { .. } => None,
    }
}

impl TopologyMirror {
    pub fn new(runtime: SharedRuntime, options: &NamespaceOptions) -> Rc<Self> {
        let (topology, deferred, unloaded) = Default::default();
        let (slice_row_count, slice_pause) = (options.topology_slice_row_count, options.topology_slice_pause);
        Rc::new(Self { topology, deferred, unloaded, runtime, slice_row_count, slice_pause })
    }

    /// Requires [`Self::is_loaded`]. Only a job, after [`Self::catch_up`], can rely on that across a suspension.
    pub fn borrow(&self) -> Ref<'_, Topology> {
        self.apply_remaining_rows();
        self.topology.borrow()
    }

    pub fn borrow_mut(&self) -> RefMut<'_, Topology> {
        self.apply_remaining_rows();
        self.topology.borrow_mut()
    }

    /// A topology in which some directories and their ancestors have their committed records and parents, and are members of
    /// the same cycles as in the whole. `find_directory` returns the first of those for which its predicate holds. `None` if
    /// that needs the whole table, which is not loaded yet.
    pub fn borrow_paths(
        &self,
        find_directory: impl Fn(&Topology, &dyn Fn(Inode) -> bool) -> Option<Inode>,
    ) -> Option<Ref<'_, Topology>> {
        self.try_borrow_paths(find_directory).or_else(|| self.is_loaded().then(|| self.borrow()))
    }

    /// Like [`Self::borrow_paths`], but `None` if that needs all deferred rows.
    pub fn try_borrow_paths(
        &self,
        find_directory: impl Fn(&Topology, &dyn Fn(Inode) -> bool) -> Option<Inode>,
    ) -> Option<Ref<'_, Topology>> {
        for _ in 0..MAX_PATH_ROW_COUNT {
            let topology = self.topology.borrow();
            let is_deferred = |inode| self.is_deferred(&topology, inode);
            // A path of newest placements that reaches the root is on no cycle, whatever the other records are.
            let is_uncertain = |inode| is_deferred(inode) || topology.is_popped(inode);
            match self.has_deferred_rows().then(|| find_directory(&topology, &is_uncertain)).flatten() {
                None => return Some(topology),
                Some(inode) if is_deferred(inode) => {
                    probe!("namespace.deferred_row_applied_for_excerpt");
                    drop(topology);
                    self.apply_deferred_row(inode);
                }
                Some(_) => break,
            }
        }
        None
    }

    /// Replaces all records, and removes the unions.
    pub fn load_table(self: &Rc<Self>, table: &Table) {
        let previous = (self.topology.take(), self.deferred.take());
        if previous.0.get_directory_count() > 0 {
            self.runtime.spawn_blocking(Box::new(move || drop(previous)));
        }
        self.unloaded.replace(Some(UnloadedRows { table: table.clone(), range: ranges::get_directory_range() }));
        if self.apply_slice() {
            self.spawn_slices();
        }
    }

    pub fn set_union(&self, member: Inode, union: Option<Arc<Union>>) {
        self.topology.borrow_mut().set_union(member, union);
    }

    /// `writes` are those of one transaction, and are in the table.
    pub fn commit_writes(self: &Rc<Self>, writes: &WriteBatch) {
        let rows = writes.iter().filter_map(decode_write);
        if rows.clone().nth(self.slice_row_count).is_none() {
            // A deferred row must not replace a newer one.
            self.apply_transaction_rows(rows.clone().map(|(inode, _)| inode));
            return self.apply_rows(rows, !self.has_deferred_rows());
        }
        let inodes = mem::take(&mut self.deferred.borrow_mut().inodes);
        self.apply_transaction_rows(inodes);
        let DeferredRows { ranges, values, inodes } = &mut *self.deferred.borrow_mut();
        ranges.reserve(rows.clone().count());
        for (inode, value) in rows {
            let start = values.len();
            values.extend_from_slice(value.unwrap_or_default());
            ranges.insert(inode, value.map(|_| start..values.len()));
            inodes.push(inode);
        }
        if self.is_loaded() {
            self.spawn_slices();
        }
    }

    pub fn has_deferred_rows(&self) -> bool {
        !self.deferred.borrow().ranges.is_empty() || !self.is_loaded()
    }

    pub fn is_loaded(&self) -> bool {
        self.unloaded.borrow().is_none()
    }

    /// Fails with an error that the client retries, if the stored rows are not loaded soon.
    pub async fn wait_until_loaded(&self) -> Result<(), StoreError> {
        let deadline = self.runtime.get_monotonic_time() + LOAD_TIMEOUT;
        while !self.is_loaded() {
            if self.runtime.get_monotonic_time() >= deadline {
                return Err(StoreError::Aborted);
            }
            self.runtime.sleep(LOAD_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Applies the deferred rows in the time slices of a job. No further ones are deferred before the job ends.
    pub async fn catch_up(&self, step: &mut JobStep) -> Result<(), JobAborted> {
        while self.apply_slice() {
            step.yield_if_slice_ended().await?;
        }
        Ok(())
    }

    fn spawn_slices(self: &Rc<Self>) {
        let mirror = self.clone();
        self.runtime.spawn(async move {
            let Self { runtime, slice_pause, .. } = &*mirror;
            while mirror.has_deferred_rows() {
                if slice_pause.is_zero() { runtime.yield_now() } else { runtime.sleep(*slice_pause) }.await;
                mirror.apply_slice();
            }
        });
    }

    /// Returns whether any rows remain.
    fn apply_slice(&self) -> bool {
        let start = self.deferred.borrow().inodes.len().saturating_sub(self.slice_row_count);
        let inodes = self.deferred.borrow_mut().inodes.split_off(start);
        self.apply_transaction_rows(inodes);
        if let Some(unloaded) = self.unloaded.take() {
            self.unloaded.replace(self.apply_table_slice(unloaded));
        }
        self.has_deferred_rows()
    }

    /// Returns the remaining rows.
    fn apply_table_slice(&self, UnloadedRows { table, range }: UnloadedRows) -> Option<UnloadedRows> {
        let row_count = TABLE_SLICE_FACTOR * self.slice_row_count;
        let stored = table.scan(&range, ScanLimit::with_row_count(row_count));
        let rows = stored.iter().filter_map(|(key, value)| Some((decode_key(key)?, Some(&value[..]))));
        self.apply_rows(rows, false);
        let (last_key, _) = stored.get(row_count - 1)?;
        Some(UnloadedRows { table, range: range.start_after(last_key) })
    }

    fn apply_remaining_rows(&self) {
        probe!("namespace.deferred_rows_applied_at_once" if self.has_deferred_rows());
        while self.has_deferred_rows() {
            count!("merges.topology_slices_without_yield");
            self.apply_slice();
        }
    }

    fn is_deferred(&self, topology: &Topology, inode: Inode) -> bool {
        let is_stored = |unloaded: &UnloadedRows| {
            topology.get_encoded_record(inode).is_none()
                && unloaded.table.get(&RowKey::Directory(inode).encode_inline()).is_some()
        };
        self.deferred.borrow().ranges.contains_key(&inode) || self.unloaded.borrow().as_ref().is_some_and(is_stored)
    }

    fn apply_deferred_row(&self, inode: Inode) {
        self.apply_transaction_rows([inode]);
        if let Some(UnloadedRows { table, .. }) = &*self.unloaded.borrow() {
            probe!("namespace.directory_row_loaded_for_excerpt");
            let value = table.get(&RowKey::Directory(inode).encode_inline());
            self.apply_rows([(inode, value.as_deref())].into_iter(), false);
        }
    }

    /// Applies the rows that the last large transaction has deferred for `inodes`.
    fn apply_transaction_rows(&self, inodes: impl IntoIterator<Item = Inode>) {
        let deferred = &mut *self.deferred.borrow_mut();
        let DeferredRows { ranges, values, .. } = deferred;
        if !ranges.is_empty() {
            let take_row = |inode| Some((inode, ranges.remove(&inode)?.map(|range| &values[range])));
            self.apply_rows(inodes.into_iter().filter_map(take_row), false);
            if deferred.ranges.is_empty() {
                *deferred = DeferredRows::default();
            }
        }
    }

    fn apply_rows<'a>(&self, rows: impl Iterator<Item = DirectoryRow<'a>>, is_complete: bool) {
        self.topology.borrow_mut().set_rows(rows, is_complete);
    }
}
