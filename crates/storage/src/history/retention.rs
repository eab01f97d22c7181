//! The set of timestamps as of which a table can be read.

use std::ops::RangeInclusive;

use pandofs_runtime::codec::{decode, encode};
use serde::{Deserialize, Serialize};

use crate::Table;

/// The row with the table's encoded [`Retention`]. Without it, all history is kept.
pub const RETENTION_KEY: &[u8] = &[0xFB, 2];

/// All timestamps from the *horizon* on, and some ranges below it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    horizon: u64,
    /// Ascending, disjoint, not empty, and below `horizon`.
    ranges: Vec<RangeInclusive<u64>>,
}

impl Retention {
    pub fn new(horizon: u64, ranges: impl IntoIterator<Item = RangeInclusive<u64>>) -> Self {
        let ranges = ranges.into_iter().filter(|range| !range.is_empty() && *range.start() < horizon);
        let mut bounds = Vec::from_iter(ranges.map(|range| (*range.start(), (horizon - 1).min(*range.end()))));
        bounds.sort_unstable();
        bounds.dedup_by(|&mut (start, end), (_, previous_end)| {
            let is_adjacent = start <= *previous_end + 1;
            if is_adjacent {
                *previous_end = end.max(*previous_end);
            }
            is_adjacent
        });
        Self { horizon, ranges: bounds.into_iter().map(|(start, end)| start..=end).collect() }
    }

    /// `value` is that of [`RETENTION_KEY`].
    pub fn decode_row(value: Option<&[u8]>) -> Self {
        value.map(|value| decode(value).expect("the retention row is well-formed")).unwrap_or_default()
    }

    pub fn get_horizon(&self) -> u64 {
        self.horizon
    }

    pub fn get_earliest(&self) -> u64 {
        self.ranges.first().map_or(self.horizon, |range| *range.start())
    }

    pub fn contains(&self, timestamp: u64) -> bool {
        self.find_latest(timestamp) == Some(timestamp)
    }

    pub fn contains_range(&self, range: &RangeInclusive<u64>) -> bool {
        let is_covered = |part: &RangeInclusive<u64>| {
            self.ranges.iter().any(|range| range.contains(part.start()) && range.contains(part.end()))
        };
        Self::new(self.horizon, [range.clone()]).ranges.iter().all(is_covered)
    }

    /// Whether it has a timestamp from `start` up to but excluding `end`.
    #[inline]
    pub fn overlaps(&self, start: u64, end: u64) -> bool {
        start < end && self.find_latest(end - 1).is_some_and(|latest| latest >= start)
    }

    /// The greatest retained timestamp up to `through`.
    #[inline]
    pub(crate) fn find_latest(&self, through: u64) -> Option<u64> {
        if through >= self.horizon {
            return Some(through);
        }
        let index = self.ranges.partition_point(|range| *range.start() <= through).checked_sub(1)?;
        Some(through.min(*self.ranges[index].end()))
    }

    /// Adds all timestamps from `horizon` on.
    #[must_use]
    pub fn limit_horizon(&self, horizon: u64) -> Self {
        Self::new(self.horizon.min(horizon), self.ranges.iter().cloned())
    }

    #[must_use]
    pub fn intersect(&self, other: &Self) -> Self {
        let list_ranges = |each: &Self| Vec::from_iter(each.ranges.iter().cloned().chain([each.horizon..=u64::MAX]));
        let (mut left, mut right, mut common) = (list_ranges(self), list_ranges(other), Vec::new());
        while let Some((first, second)) = left.last().zip(right.last()) {
            common.push(*first.start().max(second.start())..=*first.end().min(second.end()));
            _ = if first.start() > second.start() { left.pop() } else { right.pop() };
        }
        Self::new(self.horizon.max(other.horizon), common)
    }
}

impl Table {
    pub fn load_retention(&self) -> Retention {
        Retention::decode_row(self.get(RETENTION_KEY).as_deref())
    }

    /// The caller guarantees that `retention` is a subset of the previous one, and that all writes up to its horizon are
    /// recorded. The engine drops rows by it once it is in a checkpoint.
    pub fn store_retention(&self, retention: &Retention) {
        self.put(RETENTION_KEY, encode(retention));
        let has_garbage = &self.context.has_history_garbage;
        has_garbage.set(has_garbage.get() || self.context.engine.is_history_collection_due(self.shard, retention));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn operations_agree_with_sets_of_timestamps() {
        let create = |mask: u64| {
            let pins = (0..5).filter(|index| mask >> index & 1 == 1);
            (Retention::new(mask >> 5, pins.map(|pin| pin..=pin)), mask & 31 | u64::MAX << (mask >> 5))
        };
        for (left, left_set) in (0..7 << 5).map(create) {
            for (start, end) in (0..8).flat_map(|start| (start..8).map(move |end| (start, end))) {
                let mask = (2 << end) - (1 << start);
                assert_eq!(left.contains_range(&(start..=end)), left_set & mask == mask);
                assert_eq!(left.overlaps(start, end + 1), left_set & mask != 0);
            }
            for (right, right_set) in (0..7 << 5).map(create) {
                let common = left.intersect(&right);
                assert!((0..8).all(|each| common.contains(each) == ((left_set & right_set) >> each & 1 == 1)));
            }
        }
    }
}
