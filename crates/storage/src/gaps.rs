//! Lets scans skip deleted rows that an earlier scan has already iterated over.
//!
//! Without this, consuming a queue or emptying a directory from its start takes quadratic time: each scan iterates
//! over all earlier deletions, first as rows that the active layer hides and later as the engine's own tombstones.
//!
//! A *gap* is a key range in which every visible row belongs to the active layer. Writes go to that layer, so only
//! sealing it or installing a run can invalidate a gap.

use std::collections::BTreeMap;
use std::mem;
use std::ops::{Bound, ControlFlow};

use bytes::Bytes;

use crate::layer::LayerView;
use crate::scan::ChangeFinder;
use crate::sealed::LowerRows;
use crate::{HistoryKey, KeyRange, RowVisitor};

const MAX_GAP_COUNT: usize = 1024;

/// Skipping a gap in the middle of a scan costs a seek, which is worth about this many rows. A gap at the start of a
/// scan costs no additional seek, and is recorded at any length.
const MIN_HIDDEN_ROW_COUNT: u64 = 32;

/// Checking a gap against a layer costs about as much as passing this many rows.
const MIN_CHECKED_ROW_COUNT: u64 = 8;

struct Gap {
    range: KeyRange,
    /// The rows that scans have passed in this gap. The gaps that save the least are evicted first.
    hidden_row_count: u64,
}

/// Disjoint gaps by start key.
#[derive(Default)]
pub(crate) struct Gaps(BTreeMap<Bytes, Gap>);

impl Gaps {
    /// Visits the rows of `lower` in `range`, except for some that `active` hides.
    pub fn visit_rows(
        &mut self,
        active: &LayerView,
        lower: &LowerRows,
        range: &KeyRange,
        visitor: &mut RowVisitor,
    ) -> ControlFlow<()> {
        if range.get_common_prefix().is_some() {
            // The engine's filters make this as cheap as a point read.
            return lower.visit_rows(range, visitor);
        }
        let mut remainder = range.clone();
        while !remainder.is_empty() {
            let next_start = if let Some(gap) = self.find_gap(&remainder.start) {
                gap.end.clone()
            } else {
                let next_gap = self.0.range::<Bytes, _>(&remainder.start..).next().map(|(start, _)| start.clone());
                let segment = remainder.intersect(&KeyRange { start: Bytes::new(), end: next_gap });
                self.visit_segment(active, lower, &segment, visitor)?;
                segment.end
            };
            let Some(next_start) = next_start else { break };
            remainder.start = next_start;
        }
        ControlFlow::Continue(())
    }

    /// Visits a range that overlaps no known gap, and records the gaps in it.
    fn visit_segment(
        &mut self,
        active: &LayerView,
        lower: &LowerRows,
        segment: &KeyRange,
        visitor: &mut RowVisitor,
    ) -> ControlFlow<()> {
        let mut gap_start = segment.start.to_vec();
        let (mut hidden_row_count, mut min_row_count) = (0, 0);
        let mut finder = ChangeFinder::new(active);
        lower.visit_rows(segment, &mut |key, value| {
            let flow = visitor(key, value);
            if flow.is_continue() && (value.is_none() || finder.is_changed(key)) {
                hidden_row_count += 1;
                return flow;
            }
            if hidden_row_count >= mem::replace(&mut min_row_count, MIN_HIDDEN_ROW_COUNT) {
                self.add_gap(KeyRange::new(mem::take(&mut gap_start), Bytes::copy_from_slice(key)), hidden_row_count);
            }
            hidden_row_count = 0;
            gap_start.clear();
            gap_start.extend_from_slice(key);
            gap_start.push(0);
            flow
        })?;
        if hidden_row_count >= min_row_count {
            self.add_gap(KeyRange { start: gap_start.into(), end: segment.end.clone() }, hidden_row_count);
        }
        ControlFlow::Continue(())
    }

    fn find_gap(&self, key: &[u8]) -> Option<&KeyRange> {
        let (_, gap) = self.0.range::<[u8], _>((Bound::Unbounded, Bound::Included(key))).next_back()?;
        gap.range.ends_after(key).then_some(&gap.range)
    }

    fn add_gap(&mut self, mut range: KeyRange, hidden_row_count: u64) {
        range.end = range.end.map(get_stable_bound);
        let follows_history_row = range.start.split_last().is_some_and(|(_, key)| HistoryKey::decode(key).is_some());
        if range.is_empty() || follows_history_row {
            return;
        }
        if self.0.len() >= MAX_GAP_COUNT {
            let mut counts: Vec<_> = self.0.values().map(|gap| gap.hidden_row_count).collect();
            let median = *counts.select_nth_unstable(MAX_GAP_COUNT / 2).1;
            self.0.retain(|_, gap| gap.hidden_row_count > median);
        }
        // The copies keep the buffers of the caller's range from being pinned.
        let end = range.end.as_deref().map(Bytes::copy_from_slice);
        match self.0.range_mut::<Bytes, _>(..&range.start).next_back() {
            Some((_, previous)) if previous.range.end.as_ref() == Some(&range.start) => {
                previous.range.end = end;
                previous.hidden_row_count += hidden_row_count;
            }
            _ => {
                let start = Bytes::copy_from_slice(&range.start);
                self.0.insert(start.clone(), Gap { range: KeyRange { start, end }, hidden_row_count });
            }
        }
    }

    /// Ends each gap at the key that `find_end` returns for it, if any. Sealing the active layer requires that no gap
    /// contains one of its rows. Each step of a merge seals it, so the gaps that are not worth a call of `find_end` are dropped.
    pub fn truncate_gaps(&mut self, mut find_end: impl FnMut(&KeyRange) -> Option<Bytes>) {
        self.0.retain(|_, Gap { range, hidden_row_count }| {
            if *hidden_row_count < MIN_CHECKED_ROW_COUNT {
                return false;
            }
            if let Some(end) = find_end(range) {
                range.end = Some(get_stable_bound(end));
            }
            !range.is_empty()
        });
    }
}

/// Compaction can change the last byte of a history key, which must not move the row into an adjacent gap.
fn get_stable_bound(key: Bytes) -> Bytes {
    key.slice(..key.len() - usize::from(HistoryKey::decode(&key).is_some()))
}
