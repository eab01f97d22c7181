//! Lets scans skip deleted rows that an earlier scan has already iterated over.
//!
//! Without this, consuming a queue or emptying a directory from its start takes quadratic time: each scan iterates
//! over all earlier deletions, first as rows that the active layer hides and later as the engine's own tombstones.
//!
//! A *gap* is a key range in which every visible row belongs to the active layer. Writes go to that layer, so only
//! freezing it can invalidate a gap.

use std::collections::BTreeMap;
use std::mem;
use std::ops::{Bound, ControlFlow};

use bytes::Bytes;

use crate::layer::Layer;
use crate::scan::LowerRows;
use crate::{KeyRange, RowVisitor};

const MAX_GAP_COUNT: usize = 1024;

/// Skipping a gap in the middle of a scan costs a seek, which is worth about this many rows. A gap at the start of a
/// scan costs no additional seek, and is recorded at any length.
const MIN_HIDDEN_ROW_COUNT: u64 = 32;

/// Disjoint gaps by start key.
#[derive(Default)]
pub(crate) struct Gaps(BTreeMap<Bytes, KeyRange>);

impl Gaps {
    /// Visits the rows of `lower` in `range`, except for some that `active` hides.
    pub fn visit_rows(
        &mut self,
        active: &Layer,
        lower: &LowerRows,
        range: &KeyRange,
        visitor: &mut RowVisitor,
    ) -> ControlFlow<()> {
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
        active: &Layer,
        lower: &LowerRows,
        segment: &KeyRange,
        visitor: &mut RowVisitor,
    ) -> ControlFlow<()> {
        let mut gap_start = segment.start.to_vec();
        let mut hidden_row_count = MIN_HIDDEN_ROW_COUNT;
        let mut tombstone_count = lower.engine.get_skipped_tombstone_count();
        let mut count_new_tombstones = || {
            let previous_count = mem::replace(&mut tombstone_count, lower.engine.get_skipped_tombstone_count());
            tombstone_count - previous_count
        };
        lower.visit_rows(segment, &mut |key, value| {
            let flow = visitor(key, value);
            if flow.is_continue() && active.get(key).is_some() {
                hidden_row_count += 1;
                return flow;
            }
            if mem::take(&mut hidden_row_count) + count_new_tombstones() >= MIN_HIDDEN_ROW_COUNT {
                self.add_gap(KeyRange::new(mem::take(&mut gap_start), Bytes::copy_from_slice(key)));
            }
            gap_start.clear();
            gap_start.extend_from_slice(key);
            gap_start.push(0);
            flow
        })?;
        if hidden_row_count + count_new_tombstones() >= MIN_HIDDEN_ROW_COUNT {
            self.add_gap(KeyRange { start: gap_start.into(), end: segment.end.clone() });
        }
        ControlFlow::Continue(())
    }

    fn find_gap(&self, key: &[u8]) -> Option<&KeyRange> {
        let (_, gap) = self.0.range::<[u8], _>((Bound::Unbounded, Bound::Included(key))).next_back()?;
        gap.ends_after(key).then_some(gap)
    }

    fn add_gap(&mut self, gap: KeyRange) {
        if gap.is_empty() {
            return;
        }
        if self.0.len() >= MAX_GAP_COUNT {
            self.0.clear();
        }
        // The copies keep the buffers of the caller's range from being pinned.
        let end = gap.end.as_deref().map(Bytes::copy_from_slice);
        match self.0.range_mut::<Bytes, _>(..&gap.start).next_back() {
            Some((_, previous)) if previous.end.as_ref() == Some(&gap.start) => previous.end = end,
            _ => {
                let start = Bytes::copy_from_slice(&gap.start);
                self.0.insert(start.clone(), KeyRange { start, end });
            }
        }
    }

    /// Ends each gap at its first row in `active`, which is about to be frozen.
    pub fn exclude_rows(&mut self, active: &Layer) {
        self.0.retain(|_, gap| {
            if let Some((key, _)) = active.iter_present_rows(gap).next() {
                gap.end = Some(Bytes::copy_from_slice(key));
            }
            !gap.is_empty()
        });
    }
}
