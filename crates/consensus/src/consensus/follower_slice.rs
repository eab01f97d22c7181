//! Limits the time for which one turn applies the entries of followers.
//!
//! All shards commit a merge together, and no call waits for a follower's table. So followers take turns between the calls.

use std::time::Duration;

const MIN_SLICE: Duration = Duration::from_micros(200);
const MAX_SLICE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct FollowerSlice {
    /// If the last slice has left a group: its index, and the end of that slice.
    remainder: Option<(usize, Duration)>,
}

impl FollowerSlice {
    /// Calls `apply` for the groups that are due, until the slice ends. A slice that continues an earlier one is as long as the
    /// time between the two, so followers get half of a saturated event loop.
    pub fn visit_groups(
        &mut self,
        group_count: usize,
        get_time: impl Fn() -> Duration,
        is_due: impl Fn(usize) -> bool,
        mut apply: impl FnMut(usize),
    ) {
        let start = get_time();
        let (first_index, previous_end) = self.remainder.take().unwrap_or((0, start));
        let (end, mut now) = (start + (start - previous_end).clamp(MIN_SLICE, MAX_SLICE), start);
        for index in (0..group_count).map(|offset| (first_index + offset) % group_count).filter(|&index| is_due(index))
        {
            if now >= end {
                self.remainder = Some((index, now));
                return;
            }
            apply(index);
            now = get_time();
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
}
