//! The calls of a phase by site, and by the second in which they returned.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pandofs_transport::SiteId;
use serde::{Deserialize, Serialize};

use super::Latencies;
use crate::TimelineRow;
use crate::outcome::{Failure, Outcome};

#[derive(Clone, Serialize, Deserialize)]
struct Interval {
    /// Of successful calls.
    latencies: Latencies,
    failure_count: u64,
}

impl Default for Interval {
    fn default() -> Self {
        Self { latencies: Latencies::create_coarse(), failure_count: 0 }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Timeline(BTreeMap<(u64, SiteId), Interval>);

impl Timeline {
    /// The call returned `elapsed` after the start of the phase.
    pub fn record_call(&mut self, site: SiteId, elapsed: Duration, outcome: &Outcome, latency: Duration) {
        let interval = self.0.entry((elapsed.as_secs(), site)).or_default();
        match outcome {
            Ok(_) => interval.latencies.record_latency(latency),
            Err(Failure::Refused | Failure::Unknown | Failure::Wrong(_)) => interval.failure_count += 1,
            Err(Failure::Raced | Failure::Skipped) => {}
        }
    }

    pub fn merge(&mut self, other: &Self) {
        for (&key, other) in &other.0 {
            let interval = self.0.entry(key).or_default();
            interval.latencies.merge(&other.latencies);
            interval.failure_count += other.failure_count;
        }
    }

    /// Each figure is that of the worst site, so that healthy sites do not hide a fault.
    pub fn list_rows(&self) -> Vec<TimelineRow> {
        let sites = BTreeSet::from_iter(self.0.keys().map(|&(_, site)| site));
        let create_row = |second| {
            let slots = sites.iter().map(|&site| self.0.get(&(second, site)));
            let intervals = slots.clone().flatten();
            let get_worst_ms = |quantile| {
                intervals.clone().filter_map(|interval| interval.latencies.get_quantile_ms(quantile)).reduce(f64::max)
            };
            let success_counts = slots.map(|slot| slot.map_or(0, |interval| interval.latencies.count_samples()));
            TimelineRow {
                second,
                ops_per_second_per_site: success_counts.min().unwrap_or(0),
                p50_ms: get_worst_ms(0.5),
                p99_ms: get_worst_ms(0.99),
                p999_ms: get_worst_ms(0.999),
                failed: intervals.clone().map(|interval| interval.failure_count).sum(),
            }
        };
        (0..self.0.last_key_value().map_or(0, |(&(second, _), _)| second + 1)).map(create_row).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::outcome::Success;

    #[test]
    fn each_row_shows_the_worst_site() {
        let create_timeline = |site, calls: &[(u64, Outcome, u64)]| {
            let mut timeline = Timeline::default();
            for (second, outcome, microseconds) in calls {
                let (elapsed, latency) = (Duration::from_secs(*second), Duration::from_micros(*microseconds));
                timeline.record_call(SiteId(site), elapsed, outcome, latency);
            }
            timeline
        };
        let success = || Ok(Success::Mutation);
        let mut timeline = create_timeline(0, &[(0, success(), 10), (0, success(), 10), (2, success(), 20)]);
        timeline.merge(&create_timeline(1, &[(0, success(), 100), (2, Err(Failure::Unknown), 200)]));
        let rows = timeline.list_rows().into_iter().map(|row| (row.ops_per_second_per_site, row.p99_ms, row.failed));
        assert_eq!(Vec::from_iter(rows), [(1, Some(0.1), 0), (0, None, 0), (0, Some(0.02), 1)]);
    }
}
