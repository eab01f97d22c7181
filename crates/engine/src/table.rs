//! One shard's rows.

use std::cell::{Cell, RefCell};
use std::mem;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use pandofs_runtime::SharedRuntime;
use pandofs_transport::ShardId;

use crate::cache::RowCache;
use crate::engine::expect_read;
use crate::gaps::Gaps;
use crate::layer::Layer;
use crate::scan::{LowerRows, collect_rows, visit_layer};
use crate::snapshot::compute_copy_limit;
use crate::{Engine, KeyRange, ScanLimit, TableChanges, TableSnapshot};

/// What the tables of a database share.
pub(crate) struct Context {
    pub runtime: SharedRuntime,
    pub engine: Arc<dyn Engine>,
    /// Contains no key that an active or frozen layer has changed.
    pub cache: RefCell<RowCache>,
    /// The sum of the active layers' sizes.
    pub dirty_bytes: Cell<usize>,
}

impl Context {
    /// Frees `layers` on another thread, because that takes time in proportion to their row count.
    pub fn drop_in_background(&self, layers: impl Send + 'static) {
        self.runtime.spawn_blocking(Box::new(move || drop(layers)));
    }
}

#[derive(Default)]
struct Layers {
    active: Layer,
    frozen: Option<Arc<Layer>>,
    /// The layer of the last completed checkpoint, as a cache of recently written rows.
    flushed: Option<Arc<Layer>>,
    gaps: Gaps,
}

/// An ordered map from keys to values. Clones refer to the same table.
///
/// Writes copy their key and value, so a row never pins a larger buffer. Reads panic if the engine fails.
#[derive(Clone)]
pub struct Table {
    shard: ShardId,
    context: Rc<Context>,
    layers: Rc<RefCell<Layers>>,
}

impl Table {
    pub(crate) fn new(shard: ShardId, context: Rc<Context>) -> Self {
        Self { shard, context, layers: Rc::default() }
    }

    pub fn get(&self, key: &[u8]) -> Option<Bytes> {
        let Layers { active, frozen, flushed, .. } = &*self.layers.borrow();
        let mut cache = self.context.cache.borrow_mut();
        let answer = (active.get(key))
            .or_else(|| frozen.as_ref()?.get(key))
            .or_else(|| flushed.as_ref()?.get(key))
            .or_else(|| cache.get(self.shard, key));
        if let Some(value) = answer {
            return value.cloned();
        }
        let value = expect_read(self.context.engine.get(self.shard, key), self.shard);
        cache.insert(self.shard, key, value.as_ref());
        value
    }

    pub fn put(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        self.write_row(key.as_ref(), Some(value.as_ref()), false);
    }

    /// Like [`Table::put`], but the caller guarantees that `key` is absent. If the row is deleted before the next
    /// checkpoint, it never reaches the engine.
    pub fn insert(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        let key = key.as_ref();
        debug_assert!(self.get(key).is_none(), "inserted key {key:02x?} exists in shard {}", self.shard.0);
        self.write_row(key, Some(value.as_ref()), true);
    }

    pub fn delete(&self, key: impl AsRef<[u8]>) {
        self.write_row(key.as_ref(), None, false);
    }

    fn write_row(&self, key: &[u8], value: Option<&[u8]>, is_absent: bool) {
        if self.update_active(|active| active.write(key, value.map(Bytes::copy_from_slice), is_absent)) {
            self.context.cache.borrow_mut().remove(self.shard, key);
        }
    }

    /// Deletes every row.
    pub fn clear(&self) {
        let previous = self.update_active(|active| mem::replace(active, Layer::new_cleared()));
        self.context.drop_in_background(previous);
        self.context.cache.borrow_mut().remove_table(self.shard);
    }

    fn update_active<T>(&self, update: impl FnOnce(&mut Layer) -> T) -> T {
        let active = &mut self.layers.borrow_mut().active;
        let other_bytes = self.context.dirty_bytes.get() - active.get_byte_count();
        let result = update(active);
        self.context.dirty_bytes.set(other_bytes + active.get_byte_count());
        result
    }

    /// The first rows of `range`, in ascending key order.
    pub fn scan(&self, range: &KeyRange, limit: ScanLimit) -> Vec<(Bytes, Bytes)> {
        let Layers { active, frozen, gaps, .. } = &mut *self.layers.borrow_mut();
        let lower = LowerRows { shard: self.shard, frozen: frozen.as_deref(), engine: &*self.context.engine };
        collect_rows(limit, |visitor| {
            visit_layer(active, range, visitor, |visitor| gaps.visit_rows(active, &lower, range, visitor))
        })
    }

    /// The current rows of `range`. If they are few, they are copied, and the time does not depend on the number of
    /// deleted rows. Otherwise it is in proportion to the changes in `range` since the last checkpoint.
    pub fn create_snapshot(&self, range: &KeyRange) -> TableSnapshot {
        let limit = compute_copy_limit(&self.layers.borrow().active, range);
        let rows = self.scan(range, limit);
        if !limit.is_reached(&rows) {
            return TableSnapshot::from_rows(self.shard, range, rows);
        }
        let layers = self.layers.borrow();
        TableSnapshot {
            shard: self.shard,
            range: range.clone(),
            overlay: layers.active.copy_range(range),
            frozen: layers.frozen.clone(),
            engine: self.context.engine.clone().create_snapshot(),
        }
    }

    /// Moves the active layer into the frozen one, and returns the changes that are not durable yet.
    pub(crate) fn freeze_changes(&self) -> Option<TableChanges> {
        let active = self.update_active(mem::take);
        let Layers { frozen, gaps, .. } = &mut *self.layers.borrow_mut();
        if !active.is_empty() {
            gaps.exclude_rows(&active);
            match frozen {
                Some(failed) => Arc::make_mut(failed).merge_newer(active),
                None => *frozen = Some(Arc::new(active)),
            }
        }
        frozen.clone().map(|layer| TableChanges { shard: self.shard, layer })
    }

    /// Retires the frozen layer, which is durable now, and returns the layers that the table no longer needs.
    pub(crate) fn retire_frozen(&self, keep_as_cache: bool) -> impl Iterator<Item = Arc<Layer>> + use<> {
        let Layers { frozen, flushed, .. } = &mut *self.layers.borrow_mut();
        let previous = mem::replace(flushed, frozen.take_if(|_| keep_as_cache));
        previous.into_iter().chain(frozen.take())
    }
}
