//! Decides which runs of a table to merge.
//!
//! Filters make a run almost free for point reads, so the policy allows many runs and rewrites each row rarely.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use crate::run::{Run, TagStatistics};

/// The inputs of a merge are together at least this many times as large as the largest one. So a row is rewritten about
/// once each time that its table grows by this factor.
const GROWTH_FACTOR: u64 = 5;
/// From this number of runs on, any merge that doubles the size is accepted.
const EAGER_MERGE_RUN_COUNT: usize = 24;
/// A smaller run counts as this large, because rewriting it costs less than the sync.
const MIN_RUN_BYTES: u64 = 256 << 10;
const MIN_GARBAGE_BYTES: u64 = 16 << 10;

/// Adjacent indexes into `runs`, which are newest first. Only the first `idle_count` runs may be merged.
pub(crate) fn select_inputs(runs: &[Arc<Run>], idle_count: usize) -> Option<Range<usize>> {
    let sizes: Vec<_> = runs.iter().map(|run| run.get_byte_count()).collect();
    // Such a merge writes at most one byte for each byte that it frees.
    if idle_count == runs.len() && estimate_garbage(runs) >= MIN_GARBAGE_BYTES.max(sizes.iter().sum::<u64>() / 2) {
        return Some(0..runs.len());
    }
    select_similar_runs(&sizes[..idle_count], if runs.len() < EAGER_MERGE_RUN_COUNT { GROWTH_FACTOR } else { 2 })
}

/// The longest range of `sizes` whose sum is at least `growth_factor` times its maximum.
fn select_similar_runs(sizes: &[u64], growth_factor: u64) -> Option<Range<usize>> {
    let ranges = (0..sizes.len()).flat_map(|start| (start + 1..=sizes.len()).map(move |end| start..end));
    let is_balanced = |range: &Range<usize>| {
        let sizes = sizes[range.clone()].iter().map(|&size| size.max(MIN_RUN_BYTES));
        sizes.clone().max().is_some_and(|largest| largest * growth_factor <= sizes.sum())
    };
    ranges.filter(is_balanced).max_by_key(Range::len)
}

/// The bytes of the tombstones, and of as many average rows with the same tags.
fn estimate_garbage(runs: &[Arc<Run>]) -> u64 {
    let mut totals = BTreeMap::<u8, TagStatistics>::new();
    for statistics in runs.iter().flat_map(|run| &run.summary.tags) {
        let total = totals.entry(statistics.tag).or_default();
        total.row_count += statistics.row_count;
        total.row_bytes += statistics.row_bytes;
        total.tombstone_count += statistics.tombstone_count;
        total.tombstone_bytes += statistics.tombstone_bytes;
    }
    let estimate_tag = |total: &TagStatistics| {
        total.tombstone_bytes + total.tombstone_count.min(total.row_count) * (total.row_bytes / total.row_count.max(1))
    };
    totals.values().map(estimate_tag).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growing_table_has_few_runs_and_rewrites_each_row_rarely() {
        let (mut sizes, mut added_bytes, mut rewritten_bytes) = (Vec::new(), 0, 0);
        for index in 0..2000 {
            sizes.insert(0, (2 << 20) + index * 7919 % 1000 * 1000);
            added_bytes += sizes[0];
            while let Some(range) = select_similar_runs(&sizes, GROWTH_FACTOR) {
                let size = sizes[range.clone()].iter().sum();
                sizes.splice(range, [size]);
                rewritten_bytes += size;
            }
            assert!(sizes.len() < EAGER_MERGE_RUN_COUNT, "{sizes:?}");
        }
        assert!(rewritten_bytes < 4 * added_bytes);
    }
}
