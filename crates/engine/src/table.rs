//! One shard's rows.

use std::cell::{Cell, RefCell};
use std::mem;
use std::ops::ControlFlow;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use pandofs_runtime::SharedRuntime;
use pandofs_transport::ShardId;

use crate::cache::{Generation, RowCache};
use crate::gaps::Gaps;
use crate::index::Kind;
use crate::layer::{FrozenLayer, Layer};
use crate::scan::{LowerRows, collect_rows, take_rows, visit_layer};
use crate::section::LowerReader;
use crate::snapshot::{MIN_COPY_LIMIT, compute_copy_limit};
use crate::{BatchRead, DeltaCombiner, Engine, KeyHead, KeyRange, RowVisitor, ScanLimit, TableSnapshot};

/// What the tables of a database share.
pub(crate) struct Context {
    pub runtime: SharedRuntime,
    pub engine: Arc<dyn Engine>,
    pub cache: RefCell<RowCache>,
    /// The sum of the active layers' sizes.
    pub dirty_bytes: Cell<usize>,
}

impl Context {
    /// Frees `layers` on another thread, because that takes time in proportion to their size.
    pub fn drop_in_background(&self, layers: impl Send + 'static) {
        self.runtime.spawn_blocking(Box::new(move || drop(layers)));
    }
}

#[derive(Default)]
struct Layers {
    active: Layer,
    frozen: Option<Arc<FrozenLayer>>,
    /// The number of completed checkpoints that changed the table.
    checkpoint_count: u64,
    combiner: Option<DeltaCombiner>,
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

    /// Must precede the first [`Table::add_delta`].
    pub fn set_delta_combiner(&self, combiner: DeltaCombiner) {
        self.layers.borrow_mut().combiner = Some(combiner);
    }

    pub fn get(&self, key: &[u8]) -> Option<Bytes> {
        let head = KeyHead::new(key);
        self.read_layers(|reader| {
            reader.active.index_key(head, reader.combiner, reader.get_lower);
            match reader.active.get(head, key) {
                Some(value) => value.map(Bytes::copy_from_slice),
                None => (reader.get_lower)(key),
            }
        })
    }

    /// `None` if no layer has changed the row, so that the engine has its value.
    pub(crate) fn get_changed(&self, key: &[u8]) -> Option<Option<Bytes>> {
        let head = KeyHead::new(key);
        self.read_layers(|reader| {
            reader.active.index_key(head, reader.combiner, reader.get_lower);
            let active = reader.active.get(head, key).map(|value| value.map(Bytes::copy_from_slice));
            active.or_else(|| reader.lower.get_frozen(key))
        })
    }

    pub fn start_batch_read(&self, key_count: usize) -> BatchRead {
        let (runtime, engine) = (self.context.runtime.clone(), self.context.engine.clone());
        let (values, unchanged) = (Vec::with_capacity(key_count), Vec::with_capacity(key_count));
        BatchRead { table: self.clone(), shard: self.shard, runtime, engine, values, unchanged }
    }

    pub fn put(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        self.append_write(Kind::Put, key.as_ref(), value.as_ref());
    }

    /// Like [`Table::put`], but the caller guarantees that `key` is absent. If the row is deleted before the next
    /// checkpoint, it never reaches the engine.
    pub fn insert(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        self.append_write(Kind::Insert, key.as_ref(), value.as_ref());
    }

    pub fn delete(&self, key: impl AsRef<[u8]>) {
        self.append_write(Kind::Delete, key.as_ref(), &[]);
    }

    /// Changes a row without reading it. The table's [`DeltaCombiner`] runs at the next read or checkpoint.
    pub fn add_delta(&self, key: impl AsRef<[u8]>, delta: impl AsRef<[u8]>) {
        self.append_write(Kind::Delta, key.as_ref(), delta.as_ref());
    }

    fn append_write(&self, kind: Kind, key: &[u8], value: &[u8]) {
        self.update_layers(|layers| layers.active.append_write(kind, key, value));
    }

    /// Deletes every row.
    pub fn clear(&self) {
        let previous = self.update_layers(|layers| mem::replace(&mut layers.active, Layer::new_cleared()));
        self.context.drop_in_background(previous);
    }

    #[inline]
    fn update_layers<T>(&self, update: impl FnOnce(&mut Layers) -> T) -> T {
        let layers = &mut *self.layers.borrow_mut();
        let other_bytes = self.context.dirty_bytes.get() - layers.active.get_byte_count();
        let result = update(layers);
        self.context.dirty_bytes.set(other_bytes + layers.active.get_byte_count());
        result
    }

    fn read_layers<T>(&self, read: impl FnOnce(&mut Reader) -> T) -> T {
        self.update_layers(|Layers { active, frozen, checkpoint_count, combiner, gaps }| {
            let lower = LowerRows { shard: self.shard, frozen: frozen.as_deref(), engine: &*self.context.engine };
            let generation = Generation(self.shard, *checkpoint_count);
            let get_clean =
                |key: &[u8]| self.context.cache.borrow_mut().get(generation, key, || lower.read_engine(key));
            let get_lower = &|key: &[u8]| lower.get_frozen(key).unwrap_or_else(|| get_clean(key));
            read(&mut Reader { active, gaps, combiner: *combiner, lower, get_lower })
        })
    }

    fn visit_rows(&self, range: &KeyRange, visitor: &mut RowVisitor) -> ControlFlow<()> {
        self.read_layers(|reader| {
            reader.index_range(range);
            let Reader { active, gaps, lower, .. } = reader;
            let active = &active.get_view(range);
            visit_layer(active, range, visitor, |visitor| gaps.visit_rows(active, lower, range, visitor))
        })
    }

    /// The first rows of `range`, in ascending key order.
    pub fn scan(&self, range: &KeyRange, limit: ScanLimit) -> Vec<(Bytes, Bytes)> {
        collect_rows(limit, |visitor| self.visit_rows(range, visitor))
    }

    /// Deletes the rows that [`Table::scan`] would return, without copying their values. Returns the last of their keys,
    /// and whether they reach `limit`.
    pub fn delete_rows(&self, range: &KeyRange, limit: ScanLimit) -> (Option<Bytes>, bool) {
        let (mut keys, mut key_ranges) = (Vec::new(), Vec::new());
        let add_key = |key: &[u8], _: &[u8]| {
            key_ranges.push(keys.len()..keys.len() + key.len());
            keys.extend_from_slice(key);
        };
        let is_limit_reached = take_rows(limit, |visitor| self.visit_rows(range, visitor), add_key);
        key_ranges.iter().for_each(|range| self.delete(&keys[range.clone()]));
        (key_ranges.pop().map(|range| Bytes::copy_from_slice(&keys[range])), is_limit_reached)
    }

    /// The current rows of `range`. If they are few, they are copied, and the time does not depend on the number of
    /// deleted rows. Otherwise it is in proportion to the changes in `range` since the last checkpoint.
    pub fn create_snapshot(&self, range: &KeyRange) -> TableSnapshot {
        let (mut limit, mut rows) = (MIN_COPY_LIMIT, self.scan(range, MIN_COPY_LIMIT));
        if limit.is_reached(&rows) {
            limit = compute_copy_limit(&self.layers.borrow().active.get_view(range), range);
            if let Some((last_key, _)) = rows.last().filter(|_| !limit.is_reached(&rows)) {
                let remainder = ScanLimit { row_count: limit.row_count - rows.len(), ..limit };
                rows.extend(self.scan(&range.start_after(last_key), remainder));
            }
        }
        if !limit.is_reached(&rows) {
            return TableSnapshot::from_rows(self.shard, range, rows);
        }
        // If the frozen layer still has deltas, the engine has not received it, and so its snapshot is their base.
        let (layers, mut overlay) = (self.layers.borrow(), Layer::default());
        overlay.append_layer(&layers.active.get_view(range), range);
        let engine = self.context.engine.clone().create_snapshot();
        TableSnapshot { shard: self.shard, range: range.clone(), overlay, frozen: layers.frozen.clone(), engine }
    }

    /// Moves the active layer into the frozen one, and returns the changes that are not durable yet.
    pub(crate) fn freeze_changes(&self) -> Option<(ShardId, Arc<FrozenLayer>)> {
        let (layer, combiner) = self.read_layers(|reader| (reader.take_changes(), reader.combiner));
        let frozen = (!layer.is_empty()).then(|| Arc::new(layer.freeze(combiner)));
        self.layers.borrow_mut().frozen = frozen.clone();
        Some((self.shard, frozen?))
    }

    /// Removes the frozen layer, which is durable now.
    pub(crate) fn retire_frozen(&self) -> Option<Arc<FrozenLayer>> {
        let layers = &mut *self.layers.borrow_mut();
        layers.checkpoint_count += u64::from(layers.frozen.is_some());
        layers.frozen.take()
    }
}

/// A table's layers, borrowed for a read.
struct Reader<'a> {
    active: &'a mut Layer,
    gaps: &'a mut Gaps,
    combiner: Option<DeltaCombiner>,
    lower: LowerRows<'a>,
    get_lower: LowerReader<'a>,
}

impl Reader<'_> {
    fn index_range(&mut self, range: &KeyRange) {
        self.active.index_range(range, self.combiner, self.get_lower);
    }

    /// Empties the active layer, and returns its changes together with those of a failed checkpoint.
    fn take_changes(&mut self) -> Layer {
        let Self { active, gaps, combiner, get_lower, .. } = self;
        gaps.truncate_gaps(|gap| {
            if !active.was_read(gap) {
                // The gap is not worth indexing on the event loop.
                return Some(gap.start.clone());
            }
            active.index_range(gap, *combiner, *get_lower);
            let first_row =
                active.get_view(gap).sections.iter().find_map(|section| section.iter_present_rows(gap).next());
            first_row.map(|(key, _)| Bytes::copy_from_slice(key))
        });
        let Some(failed) = self.lower.frozen else { return mem::take(self.active) };
        let all_keys = &KeyRange::all();
        self.index_range(all_keys);
        let mut layer = failed.copy_for_retry(&|key| self.lower.read_engine(key));
        layer.append_layer(&mem::take(self.active).get_view(all_keys), all_keys);
        layer
    }
}
