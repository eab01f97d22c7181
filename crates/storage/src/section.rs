//! The writes to the keys with one first byte, during an interval.
//!
//! A write only appends. [`Section::update_index`] sorts the writes, keeps the last one of each key and folds deltas, so
//! a section that is never read costs the event loop one copy per write. All reads require an up-to-date index.
//!
//! Folding a delta usually reads its row from the engine. Indexing can therefore *defer* the deltas of a short key until
//! that key is read, which leaves most of them to the checkpoint thread.

use std::collections::BTreeMap;
use std::mem;
use std::sync::OnceLock;

use bytes::Bytes;

use crate::arena::{Arena, RECORD_HEADER_BYTES, prefetch_unused_bytes};
use crate::index::{Index, Kind, Position, Slot};
use crate::{Change, KeyHead, KeyRange};

/// Applies `deltas`, in order, to the `value` of `key`. A result of `None` deletes the row. It runs on any thread, and
/// must depend only on its arguments.
pub type DeltaCombiner = fn(key: &[u8], value: Option<&[u8]>, deltas: &[&[u8]]) -> Option<Bytes>;

/// The memory of a write apart from its key and value: a slot, which indexing moves to a leaf that is about three quarters full.
pub(crate) const WRITE_OVERHEAD_BYTES: usize = RECORD_HEADER_BYTES + size_of::<Slot>() * 4 / 3;

/// After indexing, a larger buffer of unindexed writes is freed instead of reused.
const MAX_IDLE_SLOT_COUNT: usize = 4096;
const PRELOAD_COUNT: usize = 32;

/// Reads a row below a layer.
pub(crate) type LowerReader<'a> = &'a dyn Fn(&[u8]) -> Option<Bytes>;

/// What indexing needs to know about the rows below a section.
pub(crate) struct Base<'a> {
    combiner: Option<DeltaCombiner>,
    /// `None` if there are no rows below.
    get_value: Option<LowerReader<'a>>,
}

impl<'a> Base<'a> {
    pub fn new(combiner: Option<DeltaCombiner>, is_cleared: bool, lower: LowerReader<'a>) -> Self {
        Self { combiner, get_value: (!is_cleared).then_some(lower) }
    }

    fn read_row(&self, key: &[u8]) -> Option<Bytes> {
        self.get_value.and_then(|get_value| get_value(key))
    }
}

/// The deltas that follow the indexed write of one key, if it has any.
#[derive(Clone, Default)]
struct DeferredDeltas {
    deltas: Vec<Slot>,
    /// The row below a frozen section. The first result is kept, because the checkpoint replaces the row.
    lower_value: OnceLock<Option<Bytes>>,
}

impl DeferredDeltas {
    fn get_lower_value(&self, key: &[u8], base: &Base) -> &Option<Bytes> {
        get_or_compute(&self.lower_value, || base.read_row(key))
    }
}

/// Like [`OnceLock::get_or_init`], but concurrent callers each run `compute`, so that none waits for a thread of lower priority.
pub(crate) fn get_or_compute<T>(cell: &OnceLock<T>, compute: impl FnOnce() -> T) -> &T {
    cell.get().unwrap_or_else(|| {
        let value = compute();
        cell.get_or_init(|| value)
    })
}

#[derive(Clone, Default)]
pub(crate) struct Section {
    arena: Arena,
    /// In the order of writing.
    unindexed: Vec<Slot>,
    index: Index,
    /// All heads are complete.
    deferred: BTreeMap<KeyHead, DeferredDeltas>,
}

impl Section {
    /// Returns the number of bytes that it has freed.
    #[inline]
    pub fn append_write(&mut self, head: KeyHead, mut kind: Kind, key: &[u8], value: &[u8]) -> usize {
        let mut freed_bytes = 0;
        // Each commit overwrites a few rows that are alone in their sections.
        let is_replaced = |last: &mut Slot| {
            last.head == head && head.is_complete() && last.kind.is_present() && self.arena.is_last_record(last.address)
        };
        if kind == Kind::Put
            && let Some(last) = self.unindexed.pop_if(is_replaced)
        {
            freed_bytes = WRITE_OVERHEAD_BYTES + key.len() + self.arena.get_record(last.address).1.len();
            kind = last.kind;
            self.arena.remove_last_record(last.address);
        }
        self.unindexed.push(Slot { head, address: self.arena.append_record(key, value), kind });
        prefetch_unused_bytes::<_, 1>(&self.unindexed);
        freed_bytes
    }

    pub fn is_indexed(&self) -> bool {
        self.unindexed.is_empty()
    }

    pub fn was_read(&self) -> bool {
        !self.index.is_empty() || !self.deferred.is_empty()
    }

    /// Returns the number of bytes that the results of deltas have added.
    pub fn update_index(&mut self, base: &Base, defers_deltas: bool) -> usize {
        let mut writes = mem::take(&mut self.unindexed);
        writes.sort_unstable_by_key(|slot| (slot.head, slot.address.get_sequence()));
        let (mut added_bytes, mut visited_count, mut preloaded_count) = (0, 0, 0);
        while let Some(&Slot { head, kind, .. }) = writes.get(visited_count) {
            let count = writes[visited_count..].iter().take_while(|slot| slot.head == head).count();
            let reads_records = kind == Kind::Delta && !defers_deltas || count > 1 && !head.is_complete();
            if reads_records && visited_count + count > preloaded_count {
                preloaded_count = writes.len().min(visited_count + count + PRELOAD_COUNT);
                self.arena.preload_records(writes[visited_count..preloaded_count].iter().map(|slot| slot.address));
            }
            added_bytes += self.index_head(&mut writes[visited_count..][..count], base, defers_deltas);
            visited_count += count;
        }
        if writes.capacity() <= MAX_IDLE_SLOT_COUNT {
            writes.clear();
            self.unindexed = writes;
        }
        added_bytes
    }

    /// Indexes `writes`, which have the same head.
    fn index_head(&mut self, writes: &mut [Slot], base: &Base, defers_deltas: bool) -> usize {
        let head = writes[0].head;
        if head.is_complete() {
            if defers_deltas && writes.iter().all(|slot| slot.kind == Kind::Delta) {
                self.deferred.entry(head).or_default().deltas.extend_from_slice(writes);
                return 0;
            }
            if let Some(earlier) = self.deferred.remove(&head) {
                return self.index_key(&[&earlier.deltas, &*writes].concat(), base);
            }
        }
        if writes.len() == 1 || head.is_complete() {
            return self.index_key(writes, base);
        }
        writes.sort_by_key(|slot| self.get_key(slot));
        let (mut remainder, mut added_bytes) = (&*writes, 0);
        while let Some((first, later)) = remainder.split_first() {
            let count = 1 + later.iter().take_while(|slot| self.get_key(slot) == self.get_key(first)).count();
            added_bytes += self.index_key(&remainder[..count], base);
            remainder = &remainder[count..];
        }
        added_bytes
    }

    /// Indexes the deferred deltas of the key with `head`. Returns the number of bytes that the result has added.
    #[inline]
    pub fn fold_key(&mut self, head: KeyHead, base: &Base) -> usize {
        let deferred = if head.is_complete() { self.deferred.remove(&head) } else { None };
        deferred.map_or(0, |deferred| self.index_key(&deferred.deltas, base))
    }

    /// Like [`Self::fold_key`], for each key in `range`.
    pub fn fold_range(&mut self, range: &KeyRange, base: &Base) -> usize {
        std::iter::from_fn(|| Some(self.fold_key(self.find_deferred_head(range)?, base))).sum()
    }

    pub fn find_deferred_head(&self, range: &KeyRange) -> Option<KeyHead> {
        let (&head, _) = self.deferred.range(KeyHead::new(&range.start)..).next()?;
        range.end.as_deref().is_none_or(|end| head < KeyHead::new(end)).then_some(head)
    }

    /// The keys in `range` that have deferred deltas, in ascending order.
    pub fn iter_deferred_keys(&self, range: &KeyRange) -> impl Iterator<Item = &[u8]> {
        let keys = self.deferred.range(KeyHead::new(&range.start)..).map(|(_, each)| self.get_key(&each.deltas[0]));
        keys.take_while(|key| range.ends_after(key))
    }

    /// Writes that have the effect of this section, in the order in which they must be applied.
    pub fn iter_writes(&self) -> impl Iterator<Item = (Kind, &[u8], &[u8])> {
        let indexed = self.index.iter_leaves(Position::default(), self.index.get_end(), false).flatten();
        let slots = indexed.chain(self.deferred.values().flat_map(|each| &each.deltas)).chain(&self.unindexed);
        slots.filter(|slot| slot.kind != Kind::Cancel).map(|slot| {
            let (key, value) = self.arena.get_record(slot.address);
            (slot.kind, key, value)
        })
    }

    /// The value of `key` in a frozen section, if it has deferred deltas.
    pub fn evaluate_deferred(&self, head: KeyHead, key: &[u8], base: &Base) -> Option<Option<Bytes>> {
        let deferred = if head.is_complete() { self.deferred.get(&head) } else { None }?;
        let value = self.get(head, key).unwrap_or_else(|| deferred.get_lower_value(key, base).as_deref());
        Some(self.combine_deltas(key, value, &deferred.deltas, base))
    }

    /// A copy of a frozen section without deferred deltas. Afterwards, neither of the two reads `base`.
    pub fn copy_folded(&self, base: &Base) -> Self {
        let get_value = &|key: &[u8]| self.deferred[&KeyHead::new(key)].get_lower_value(key, base).clone();
        let mut copy = self.clone();
        copy.fold_range(&KeyRange::all(), &Base { get_value: Some(get_value), ..*base });
        copy
    }

    fn combine_deltas(&self, key: &[u8], value: Option<&[u8]>, deltas: &[Slot], base: &Base) -> Option<Bytes> {
        let deltas: Vec<_> = deltas.iter().map(|slot| self.arena.get_record(slot.address).1).collect();
        base.combiner.expect("a table with deltas has a combiner")(key, value, &deltas)
    }

    #[inline]
    fn get_key(&self, slot: &Slot) -> &[u8] {
        self.arena.get_record(slot.address).0
    }

    /// Indexes the result of `writes`, which have the same key.
    fn index_key(&mut self, writes: &[Slot], base: &Base) -> usize {
        let (first, mut result) = (writes[0], writes[writes.len() - 1]);
        let get_key = || self.get_key(&first);
        let (position, previous) = self.index.search(&self.arena, first.head, get_key);
        let get_lower = || base.read_row(get_key());
        debug_assert!(
            (first.kind != Kind::Insert
                || previous.map_or_else(|| get_lower().is_none(), |slot| !slot.kind.is_present()))
                && writes.windows(2).all(|pair| pair[1].kind != Kind::Insert || !pair[0].kind.is_present()),
            "inserted key {:02x?} exists",
            get_key()
        );
        let mut is_absent_below = match previous {
            Some(slot) => matches!(slot.kind, Kind::Insert | Kind::Cancel),
            None => first.kind == Kind::Insert || base.get_value.is_none(),
        };
        let mut added_bytes = 0;
        if result.kind == Kind::Delta {
            let start = writes.iter().rposition(|slot| slot.kind != Kind::Delta).map_or(0, |index| index + 1);
            let combine = |value: Option<&[u8]>| self.combine_deltas(get_key(), value, &writes[start..], base);
            let value = match writes[..start].last().or(previous.as_ref()) {
                Some(slot) => combine(self.get_change(slot).value),
                None => {
                    let lower = get_lower();
                    is_absent_below = lower.is_none();
                    combine(lower.as_deref())
                }
            };
            result.kind = if value.is_some() { Kind::Put } else { Kind::Delete };
            if let Some(value) = value {
                let key = get_key().to_vec();
                result.address = self.arena.append_record(&key, &value);
                added_bytes = RECORD_HEADER_BYTES + key.len() + value.len();
            }
        }
        result.kind = match (result.kind.is_present(), is_absent_below) {
            (true, true) => Kind::Insert,
            (true, false) => Kind::Put,
            (false, true) => Kind::Cancel,
            (false, false) => Kind::Delete,
        };
        match previous {
            Some(_) => self.index.replace_slot(position, result),
            None => self.index.insert_slot(position, result),
        }
        added_bytes
    }

    #[inline]
    fn get_change(&self, slot: &Slot) -> Change<'_> {
        let (key, value) = self.arena.get_record(slot.address);
        Change { key, value: slot.kind.is_present().then_some(value), is_new: slot.kind == Kind::Insert }
    }

    /// `None` if the answer is below this section, and `Some(None)` if the row is deleted.
    pub fn get(&self, head: KeyHead, key: &[u8]) -> Option<Option<&[u8]>> {
        let slot = self.index.search(&self.arena, head, || key).1?;
        Some(slot.kind.is_present().then(|| self.arena.get_record(slot.address).1))
    }

    fn find_position(&self, key: &[u8]) -> Position {
        debug_assert!(self.is_indexed());
        self.index.search(&self.arena, KeyHead::new(key), || key).0
    }

    fn iter_slots(&self, range: &KeyRange, skips_deleted_leaves: bool) -> impl Iterator<Item = &Slot> + use<'_> {
        let end = range.end.as_deref().map_or(self.index.get_end(), |end| self.find_position(end));
        let leaves = self.index.iter_leaves(self.find_position(&range.start), end, skips_deleted_leaves);
        leaves.inspect(|slots| self.arena.preload_records(slots.iter().map(|slot| slot.address))).flatten()
    }

    /// The lowest written key that is at least `key`.
    pub fn find_next_key(&self, key: &[u8]) -> Option<&[u8]> {
        let slot = self.index.iter_leaves(self.find_position(key), self.index.get_end(), false).flatten().next()?;
        Some(self.get_key(slot))
    }

    /// The rows in `range` that are not deleted, in ascending key order.
    pub fn iter_present_rows(&self, range: &KeyRange) -> impl Iterator<Item = (&[u8], &[u8])> + use<'_> {
        let slots = self.iter_slots(range, true).filter(|slot| slot.kind.is_present());
        slots.map(|slot| self.arena.get_record(slot.address))
    }

    /// What this section changes in `range`, in ascending key order.
    pub fn iter_changes(&self, range: &KeyRange) -> impl Iterator<Item = Change<'_>> + use<'_> {
        self.iter_slots(range, false).filter(|slot| slot.kind != Kind::Cancel).map(|slot| self.get_change(slot))
    }
}
