//! Rows that are usually deleted before anything reads them.
//!
//! A *transient* row is kept beside the layers, without a copy, and counts as no dirty bytes. It becomes an ordinary row when
//! a checkpoint or a snapshot needs it. Until then, `get` and `scan` do not find it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use pandofs_runtime::count;

use crate::{KeyRange, Table};

pub(crate) type TransientRows = Rc<RefCell<BTreeMap<Vec<u8>, TransientRow>>>;

pub(crate) struct TransientRow {
    value: Bytes,
    is_awaited: bool,
}

impl Table {
    /// Like [`Table::insert`], for a transient row. Only [`Table::delete_transient`] may change it.
    pub fn insert_transient(&self, key: &[u8], value: Bytes) {
        count!("rows.transient_bytes", value.len());
        self.transient.borrow_mut().insert(key.to_vec(), TransientRow { value, is_awaited: true });
    }

    /// Like [`Table::insert_transient`], for a row that is too small for a checkpoint to wait for its deletion.
    pub fn insert_small_transient(&self, key: &[u8], value: Bytes) {
        self.transient.borrow_mut().insert(key.to_vec(), TransientRow { value, is_awaited: false });
    }

    /// Deletes a row that is or was transient.
    pub fn delete_transient(&self, key: &[u8]) {
        if self.transient.borrow_mut().remove(key).is_none() {
            self.delete(key);
        }
    }

    /// Makes the transient rows of `range` ordinary rows.
    pub fn store_transient_rows(&self, range: &KeyRange) {
        for (key, TransientRow { value, is_awaited }) in
            self.transient.borrow_mut().extract_if(.., |key, _| range.contains(key))
        {
            count!("rows.transient_bytes_stored", if is_awaited { value.len() } else { 0 });
            self.insert(key, value);
        }
    }

    pub(crate) fn has_transient_rows(&self) -> bool {
        self.transient.borrow().values().any(|row| row.is_awaited)
    }
}
