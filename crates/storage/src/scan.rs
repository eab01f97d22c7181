//! Merges layers with the rows below them, in key order.

use std::mem;
use std::ops::ControlFlow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::layer::LayerView;
use crate::{KeyRange, RowVisitor};

/// A scan stops once it has `row_count` rows, or at least `byte_count` bytes of keys and values. The last row may
/// exceed `byte_count`, so with non-zero limits an empty result means an empty range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanLimit {
    pub row_count: usize,
    pub byte_count: usize,
}

impl ScanLimit {
    pub const UNLIMITED: Self = Self { row_count: usize::MAX, byte_count: usize::MAX };

    pub const fn with_row_count(row_count: usize) -> Self {
        Self { row_count, ..Self::UNLIMITED }
    }

    /// Whether the scan that returned `rows` stopped at this limit, so that its range may contain more rows.
    pub fn is_reached(&self, rows: &[(Bytes, Bytes)]) -> bool {
        self.is_reached_at(rows.len(), rows.iter().map(|(key, value)| key.len() + value.len()).sum())
    }

    pub(crate) fn is_reached_at(&self, row_count: usize, byte_count: usize) -> bool {
        row_count >= self.row_count || byte_count >= self.byte_count
    }
}

/// The rows that `visit_rows` produces, up to `limit`.
pub(crate) fn collect_rows(
    limit: ScanLimit,
    visit_rows: impl FnOnce(&mut RowVisitor) -> ControlFlow<()>,
) -> Vec<(Bytes, Bytes)> {
    let (mut rows, mut byte_count) = (Vec::new(), 0);
    if !limit.is_reached_at(0, 0) {
        let _ = visit_rows(&mut |key, value| {
            let Some(value) = value else { return ControlFlow::Continue(()) };
            rows.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
            byte_count += key.len() + value.len();
            if limit.is_reached_at(rows.len(), byte_count) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
    }
    rows
}

/// Tells which keys of an ascending sequence a layer has changed.
pub(crate) struct ChangeFinder<'a> {
    layer: &'a LayerView<'a>,
    /// The lowest changed key that is at least the previous key, or `None` if there is none.
    next_key: Option<&'a [u8]>,
    is_started: bool,
}

impl<'a> ChangeFinder<'a> {
    pub fn new(layer: &'a LayerView<'a>) -> Self {
        Self { layer, next_key: None, is_started: false }
    }

    pub fn is_changed(&mut self, key: &[u8]) -> bool {
        if !mem::replace(&mut self.is_started, true) || self.next_key.is_some_and(|next_key| next_key < key) {
            self.next_key = self.layer.sections.iter().find_map(|section| section.find_next_key(key));
        }
        self.next_key == Some(key)
    }
}

/// Visits the rows in `range` that result from applying `layer` to the rows that `visit_lower` produces.
pub(crate) fn visit_layer(
    layer: &LayerView,
    range: &KeyRange,
    visitor: &mut RowVisitor,
    visit_lower: impl FnOnce(&mut RowVisitor) -> ControlFlow<()>,
) -> ControlFlow<()> {
    let mut rows = layer.sections.iter().flat_map(|section| section.iter_present_rows(range)).peekable();
    if !layer.is_cleared {
        let mut finder = ChangeFinder::new(layer);
        visit_lower(&mut |lower_key, lower_value| {
            while let Some((key, value)) = rows.next_if(|(key, _)| *key <= lower_key) {
                visitor(key, Some(value))?;
            }
            visitor(lower_key, lower_value.filter(|_| !finder.is_changed(lower_key)))
        })?;
    }
    rows.try_for_each(|(key, value)| visitor(key, Some(value)))
}
