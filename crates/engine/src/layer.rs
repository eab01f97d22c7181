//! The changes to one table during an interval.
//!
//! A hash table answers point operations, so reading or overwriting a row never searches a tree. Two ordered sets
//! index its keys: scans use the one of present rows and so never iterate over this layer's tombstones.

use std::collections::BTreeSet;

use bytes::Bytes;
use pandofs_runtime::HashMap;

use crate::KeyRange;
use crate::key::Key;

/// The approximate memory of a row apart from its key and value bytes, including the containers' unused capacity.
const ROW_OVERHEAD_BYTES: usize = 240;

#[derive(Clone)]
struct Change {
    /// `None` is a tombstone.
    value: Option<Bytes>,
    /// The key is absent below this layer, so its deletion needs no tombstone.
    is_new: bool,
}

#[derive(Clone, Default)]
pub(crate) struct Layer {
    /// Every row below this layer is deleted.
    is_cleared: bool,
    changes: HashMap<Key, Change>,
    present_keys: BTreeSet<Key>,
    deleted_keys: BTreeSet<Key>,
    byte_count: usize,
}

fn estimate_bytes(key: &[u8], value: Option<&Bytes>) -> usize {
    ROW_OVERHEAD_BYTES + key.len() + value.map_or(0, Bytes::len)
}

impl Layer {
    pub fn new_cleared() -> Self {
        Self { is_cleared: true, byte_count: ROW_OVERHEAD_BYTES, ..Self::default() }
    }

    pub fn is_cleared(&self) -> bool {
        self.is_cleared
    }

    pub fn is_empty(&self) -> bool {
        !self.is_cleared && self.changes.is_empty()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// `None` if the answer is below this layer, and `Some(None)` if the row is deleted.
    pub fn get(&self, key: &[u8]) -> Option<Option<&Bytes>> {
        match self.changes.get(key) {
            Some(change) => Some(change.value.as_ref()),
            None => self.is_cleared.then_some(None),
        }
    }

    /// Stores `value`, or deletes the row if it is `None`. `is_absent` promises that the row does not exist. Returns
    /// whether this is the layer's first change to `key`.
    pub fn write(&mut self, key: &[u8], value: Option<Bytes>, is_absent: bool) -> bool {
        let Some(change) = self.changes.get_mut(key) else {
            self.add_change(key, Change { value, is_new: is_absent || self.is_cleared });
            return true;
        };
        self.byte_count -= estimate_bytes(key, change.value.as_ref());
        if value.is_none() && change.is_new {
            self.changes.remove(key);
            self.present_keys.remove(key);
            return false;
        }
        self.byte_count += estimate_bytes(key, value.as_ref());
        match (&change.value, &value) {
            (Some(_), None) => self.deleted_keys.extend(self.present_keys.take(key)),
            (None, Some(_)) => self.present_keys.extend(self.deleted_keys.take(key)),
            _ => {}
        }
        change.value = value;
        false
    }

    fn add_change(&mut self, key: &[u8], change: Change) {
        let keys = match change.value {
            Some(_) => &mut self.present_keys,
            None if change.is_new => return,
            None => &mut self.deleted_keys,
        };
        keys.insert(key.into());
        self.byte_count += estimate_bytes(key, change.value.as_ref());
        self.changes.insert(key.into(), change);
    }

    /// Adds the changes of `newer` to this layer, which the engine may or may not have applied.
    pub fn merge_newer(&mut self, newer: Self) {
        if newer.is_cleared {
            *self = newer;
            return;
        }
        for (key, change) in newer.changes {
            if let Some(older) = self.changes.get_mut(&key) {
                older.is_new = self.is_cleared;
            }
            self.write(&key, change.value, false);
        }
    }

    pub fn copy_range(&self, range: &KeyRange) -> Self {
        let mut copy = if self.is_cleared { Self::new_cleared() } else { Self::default() };
        for keys in [&self.present_keys, &self.deleted_keys] {
            for key in keys.range::<[u8], _>(range.get_bounds()) {
                copy.add_change(key, self.changes[key].clone());
            }
        }
        copy
    }

    /// The number of tombstones in `range`, up to `max_count`.
    pub fn count_deleted_keys(&self, range: &KeyRange, max_count: usize) -> usize {
        self.deleted_keys.range::<[u8], _>(range.get_bounds()).take(max_count).count()
    }

    /// The rows in `range` that are not deleted, in ascending key order.
    pub fn iter_present_rows(&self, range: &KeyRange) -> impl Iterator<Item = (&[u8], &Bytes)> + use<'_> {
        let keys = self.present_keys.range::<[u8], _>(range.get_bounds());
        keys.map(|key| (&**key, self.changes[key].value.as_ref().expect("a present key has a value")))
    }

    pub fn iter_sorted_changes(&self) -> impl Iterator<Item = (&[u8], Option<&Bytes>)> {
        let mut present_rows = self.iter_present_rows(&KeyRange::all()).peekable();
        let mut deleted_keys = self.deleted_keys.iter().map(|key| &**key).peekable();
        std::iter::from_fn(move || {
            match deleted_keys.next_if(|deleted| present_rows.peek().is_none_or(|(present, _)| deleted < present)) {
                Some(key) => Some((key, None)),
                None => present_rows.next().map(|(key, value)| (key, Some(value))),
            }
        })
    }
}
