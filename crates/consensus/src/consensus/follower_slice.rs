//! Limits the time for which one turn applies the entries of followers.
//!
//! All shards commit a merge together, and no call waits for a follower's table. So followers take turns between the calls.

use std::time::Duration;

use pandofs_runtime::count;

const MIN_SLICE: Duration = Duration::from_micros(200);
const MAX_SLICE: Duration = Duration::from_millis(10);
/// Followers are late once they have had unapplied entries for this long. A new leader must apply those before it serves.
const MAX_LAG: Duration = Duration::from_millis(200);
/// Well below a tick.
const MAX_LATE_SLICE: Duration = Duration::from_millis(50);

/// What a slice has left.
struct Remainder {
    next_index: usize,
    /// `None` if each group has had its call.
    slice_end: Option<Duration>,
    /// The start of the first of the consecutive slices that have left entries.
    lag_start: Duration,
}

#[derive(Default)]
pub(super) struct FollowerSlice {
    remainder: Option<Remainder>,
}

impl FollowerSlice {
    /// Calls `apply` for the groups that are due, until the slice ends. A slice that continues an earlier one is as long as the
    /// time between the two, so followers get half of a saturated event loop. Each group gets one call, unless followers are late.
    pub fn visit_groups(
        &mut self,
        group_count: usize,
        get_time: impl Fn() -> Duration,
        is_due: impl Fn(usize) -> bool,
        mut apply: impl FnMut(usize),
    ) {
        let start = get_time();
        let Remainder { mut next_index, slice_end, lag_start } =
            self.remainder.take().unwrap_or(Remainder { next_index: 0, slice_end: None, lag_start: start });
        let is_late = start - lag_start >= MAX_LAG;
        count!("raft.late_slices", is_late);
        let max_length = if is_late { MAX_LATE_SLICE } else { MAX_SLICE };
        let end = start + (start - slice_end.unwrap_or(start)).clamp(MIN_SLICE, max_length);
        let (mut now, mut visit_count) = (start, 0);
        while let Some(offset) = (0..group_count).find(|offset| is_due((next_index + offset) % group_count)) {
            (next_index, visit_count) = ((next_index + offset) % group_count, visit_count + offset + 1);
            let is_complete = visit_count > group_count && !is_late;
            if is_complete || now >= end {
                self.remainder = Some(Remainder { next_index, slice_end: (!is_complete).then_some(now), lag_start });
                return;
            }
            apply(next_index);
            (next_index, now) = (next_index + 1, get_time());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn slices_continue_at_the_next_group_and_grow_with_the_other_work() {
        let (mut slice, now) = (FollowerSlice::default(), Cell::new(Duration::ZERO));
        let mut run_turn = |other_work_time| {
            now.update(|now| now + other_work_time);
            let mut indexes = Vec::new();
            let apply = |index| {
                indexes.push(index);
                now.update(|now| now + MIN_SLICE);
            };
            slice.visit_groups(6, || now.get(), |index| index != 2, apply);
            indexes
        };
        assert_eq!(run_turn(MAX_SLICE), [0]);
        assert_eq!(run_turn(Duration::ZERO), [1]);
        assert_eq!(run_turn(3 * MIN_SLICE), [3, 4, 5]);
        assert_eq!(run_turn(MAX_SLICE), [0, 1, 3, 4, 5]);
        assert_eq!(run_turn(MAX_SLICE), [0]);
    }

    #[test]
    fn late_followers_get_half_of_long_turns() {
        // Each turn brings 24 ms of other work, and 20 ms of entries for three groups.
        let (mut slice, now) = (FollowerSlice::default(), Cell::new(Duration::ZERO));
        let (entry_counts, mut max_entry_count) = ([0, 0, 0].map(Cell::new), 0);
        for _ in 0..1000 {
            now.update(|now| now + Duration::from_millis(24));
            (0..20).for_each(|entry| entry_counts[entry % 3].update(|count| count + 1));
            let apply = |index: usize| {
                entry_counts[index].update(|count| count - 1);
                now.update(|now| now + Duration::from_millis(1));
            };
            slice.visit_groups(3, || now.get(), |index| entry_counts[index].get() > 0, apply);
            max_entry_count = max_entry_count.max(entry_counts.iter().map(Cell::get).sum());
        }
        assert!(max_entry_count < 200, "{max_entry_count} unapplied entries");
    }
}
