//! The key ranges that [`crate::Table::discard_range`] has removed from a table.

use serde::{Deserialize, Serialize};

use crate::KeyRange;

/// Ascending ranges that neither overlap nor touch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DiscardedRanges(Vec<KeyRange>);

impl DiscardedRanges {
    pub(crate) fn add_range(&mut self, range: KeyRange) {
        self.0.insert(self.0.partition_point(|each| each.start < range.start), range);
        self.0.dedup_by(|later, earlier| {
            let is_joined = earlier.end.as_ref().is_none_or(|end| later.start <= *end);
            if is_joined {
                earlier.end = earlier.end.take().zip(later.end.take()).map(|(left, right)| left.max(right));
            }
            is_joined
        });
    }

    pub fn iter(&self) -> impl Iterator<Item = &KeyRange> {
        self.0.iter()
    }

    #[inline]
    pub fn contains(&self, key: &[u8]) -> bool {
        self.iter().take_while(|range| *range.start <= *key).any(|range| range.ends_after(key))
    }

    /// The parts of `range` that are not discarded, in ascending order. None is empty.
    pub fn list_remaining_parts(&self, range: &KeyRange) -> Vec<KeyRange> {
        let (mut parts, mut start) = (Vec::new(), &range.start);
        for discarded in self.iter().filter(|each| each.ends_after(&range.start) && range.ends_after(&each.start)) {
            parts.extend((*start < discarded.start).then(|| KeyRange::new(start.clone(), discarded.start.clone())));
            let Some(end) = &discarded.end else { return parts };
            start = end;
        }
        parts.extend(range.ends_after(start).then(|| KeyRange { start: start.clone(), end: range.end.clone() }));
        parts
    }
}
