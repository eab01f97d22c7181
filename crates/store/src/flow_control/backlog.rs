//! How many local calls a site admits while its merges are behind.
//!
//! Such a site admits calls at a multiple of the rate at which it merges those of its busiest peer. The multiple falls
//! below 1 as the backlog ages, so overloaded sites together write less than each can merge. A site with a light load
//! stays below the limit, whatever its backlog. Only a backlog that the size of the cut holds back counts: operations
//! that wait for another site or for a shard without a leader limit nothing.

use std::collections::VecDeque;
use std::time::Duration;

use crate::VersionVector;
use crate::merge::job::CallCounts;

/// A backlog limits calls from this age until it is gone and merges have time to spare.
const MIN_AGE: Duration = Duration::from_millis(500);
/// The multiple is 1 at this age, which is therefore the lag that sustained overload adds.
const TARGET_AGE: Duration = Duration::from_secs(1);
/// The multiple falls linearly, and reaches [`MIN_MULTIPLE`] at this age. A steeper slope would oscillate.
const MAX_AGE: Duration = Duration::from_secs(4);
const MIN_MULTIPLE: f64 = 0.5;
/// Merges have time to spare unless longer rounds than this fill a third of the time.
const LONG_ROUND: Duration = Duration::from_millis(120);

struct Merge {
    ended_at: Duration,
    mergeable: VersionVector,
    call_counts: CallCounts,
}

#[derive(Default)]
pub(crate) struct Backlog {
    /// The latest merges since a backlog arose. Only the first is older than [`MAX_AGE`].
    merges: VecDeque<Merge>,
    /// `None` if the last merge has left no backlog.
    age: Option<Duration>,
    /// Set once the backlog has reached [`MIN_AGE`]: the last [`Self::compute_merged_rate`] with a backlog.
    saturated_rate: Option<f64>,
}

impl Backlog {
    /// The size of the cut has lowered `mergeable` to `limits`, and missing dependencies have lowered that to `cut`.
    pub fn record_merge(
        &mut self,
        now: Duration,
        cut: &VersionVector,
        limits: &VersionVector,
        mergeable: VersionVector,
        call_counts: CallCounts,
    ) {
        self.merges.push_back(Merge { ended_at: now, mergeable, call_counts });
        let is_waiting = |(origin, timestamp)| timestamp > cut.get(origin) && cut.get(origin) == limits.get(origin);
        let oldest = self.merges.iter().find(|merge| merge.mergeable.iterate().any(is_waiting));
        self.age = oldest.map(|merge| now - merge.ended_at);
        while self.merges.get(1).is_some_and(|merge| now - merge.ended_at >= MAX_AGE) {
            self.merges.pop_front();
        }
        match self.age {
            Some(age) if age >= MIN_AGE || self.saturated_rate.is_some() => {
                self.saturated_rate = Some(self.compute_merged_rate());
            }
            None if !self.is_nearly_saturated() => *self = Self::default(),
            _ => {}
        }
    }

    /// The most local calls per second, over all shards.
    pub fn compute_call_rate(&self) -> Option<f64> {
        let slack = MAX_AGE.saturating_sub(self.age.unwrap_or_default()).div_duration_f64(MAX_AGE - TARGET_AGE);
        let multiple = MIN_MULTIPLE + slack * (1.0 - MIN_MULTIPLE);
        self.saturated_rate.map(|_| multiple * self.compute_merged_rate())
    }

    /// The site that writes most has least to merge. Without a limit, it would keep its peers behind for ever.
    fn is_nearly_saturated(&self) -> bool {
        let pairs = self.merges.iter().zip(self.merges.iter().skip(1));
        let rounds = pairs.map(|(previous, merge)| merge.ended_at - previous.ended_at);
        self.saturated_rate.is_some_and(|rate| self.compute_merged_rate() > MIN_MULTIPLE * rate)
            && rounds.filter(|&round| round > LONG_ROUND).sum::<Duration>() > self.get_duration() / 3
    }

    /// The calls per second of the busiest origin.
    fn compute_merged_rate(&self) -> f64 {
        let mut call_counts = CallCounts::default();
        self.merges.iter().skip(1).for_each(|merge| call_counts.add_all(&merge.call_counts));
        call_counts.get_maximum() as f64 / self.get_duration().as_secs_f64()
    }

    fn get_duration(&self) -> Duration {
        self.merges[self.merges.len() - 1].ended_at - self.merges[0].ended_at
    }
}

#[cfg(test)]
mod tests {
    use pandofs_transport::SiteId;

    use super::*;

    #[test]
    fn a_limit_outlasts_the_backlog_only_while_merges_are_long_and_large() {
        let create_vector = |timestamp| VersionVector::from_iter([(SiteId(1), timestamp)]);
        for (milliseconds, call_count, is_limited) in [(250, 200, true), (250, 100, false), (50, 50, false)] {
            let (mut backlog, mut now) = (Backlog::default(), Duration::ZERO);
            let merges = [(250, 250, 50); 20].into_iter().chain([(milliseconds, call_count, 100); 100]);
            for (milliseconds, call_count, cut) in merges {
                now += Duration::from_millis(milliseconds);
                let (cut, call_counts) = (create_vector(cut), CallCounts([(SiteId(1), call_count)].into()));
                backlog.record_merge(now, &cut, &cut, create_vector(100), call_counts);
            }
            assert_eq!(backlog.compute_call_rate().is_some(), is_limited);
        }
    }

    #[test]
    fn operations_that_lack_a_dependency_limit_nothing() {
        let create_vector = |timestamp| VersionVector::from_iter([(SiteId(1), timestamp)]);
        for (cut, is_limited) in [(50, true), (49, false)] {
            let (mut backlog, cut, limits) = (Backlog::default(), create_vector(cut), create_vector(50));
            for now in [Duration::ZERO, TARGET_AGE] {
                backlog.record_merge(now, &cut, &limits, create_vector(100), CallCounts::default());
            }
            assert_eq!(backlog.compute_call_rate().is_some(), is_limited);
        }
    }
}
