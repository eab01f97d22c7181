//! How many local calls a site admits while its merges are behind.
//!
//! Such a site admits calls at a multiple of the rate at which it merges those of its busiest peer. The multiple falls
//! below 1 as the backlog ages, so overloaded sites together write less than each can merge. A site with a light load
//! stays below the limit, whatever its backlog. Only a backlog that the size of the cut holds back counts: operations
//! that wait for another site or for a shard without a leader limit nothing.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Vector;
use crate::job::CallCounts;

/// A backlog limits calls from this age until it is gone.
const MIN_AGE: Duration = Duration::from_millis(500);
/// The multiple is 1 at this age, which is therefore the lag that sustained overload adds.
const TARGET_AGE: Duration = Duration::from_secs(1);
/// The multiple falls linearly, and reaches [`MIN_MULTIPLE`] at this age. A steeper slope would oscillate.
const MAX_AGE: Duration = Duration::from_secs(4);
const MIN_MULTIPLE: f64 = 0.5;

struct Merge {
    ended_at: Duration,
    mergeable: Vector,
    call_counts: CallCounts,
}

#[derive(Default)]
pub(crate) struct Backlog {
    /// The latest merges, all of which have left a backlog. Only the first is older than [`MAX_AGE`].
    merges: VecDeque<Merge>,
    age: Duration,
    has_reached_min_age: bool,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.merges.is_empty()
    }

    pub fn clear(&mut self) {
        *self = Self::default();
    }

    /// The size of the cut has lowered `mergeable` to `limits`, and missing dependencies have lowered that to `cut`.
    pub fn record_merge(
        &mut self,
        now: Duration,
        cut: &Vector,
        limits: &Vector,
        mergeable: Vector,
        call_counts: CallCounts,
    ) {
        self.merges.push_back(Merge { ended_at: now, mergeable, call_counts });
        let is_waiting = |(origin, timestamp)| timestamp > cut.get(origin) && cut.get(origin) == limits.get(origin);
        let Some(oldest) = self.merges.iter().find(|merge| merge.mergeable.iterate().any(is_waiting)) else {
            return self.clear();
        };
        self.age = now - oldest.ended_at;
        self.has_reached_min_age |= self.age >= MIN_AGE;
        while self.merges.get(1).is_some_and(|merge| now - merge.ended_at >= MAX_AGE) {
            self.merges.pop_front();
        }
    }

    /// The most local calls per second, over all shards.
    pub fn compute_call_rate(&self) -> Option<f64> {
        if !self.has_reached_min_age {
            return None;
        }
        let mut call_counts = CallCounts::default();
        self.merges.iter().skip(1).for_each(|merge| call_counts.add_all(&merge.call_counts));
        let duration = self.merges.back()?.ended_at - self.merges.front()?.ended_at;
        let slack = MAX_AGE.saturating_sub(self.age).div_duration_f64(MAX_AGE - TARGET_AGE);
        let multiple = MIN_MULTIPLE + slack * (1.0 - MIN_MULTIPLE);
        Some(multiple * call_counts.get_maximum() as f64 / duration.as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use pandofs_transport::SiteId;

    use super::*;

    #[test]
    fn operations_that_lack_a_dependency_limit_nothing() {
        let create_vector = |timestamp| Vector::from_iter([(SiteId(1), timestamp)]);
        for (cut, is_limited) in [(50, true), (49, false)] {
            let (mut backlog, cut, limits) = (Backlog::default(), create_vector(cut), create_vector(50));
            for now in [Duration::ZERO, TARGET_AGE] {
                backlog.record_merge(now, &cut, &limits, create_vector(100), CallCounts::default());
            }
            assert_eq!(backlog.compute_call_rate().is_some(), is_limited);
        }
    }
}
