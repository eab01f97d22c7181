//! The counts and latencies of one phase.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use super::timeline::Timeline;
use crate::CallCounts;
use crate::outcome::{Failure, Outcome, Success};

const MAX_MICROSECONDS: u64 = 24 * 3600 * 1_000_000;

/// In microseconds.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Samples", into = "Samples")]
pub struct Latencies(Histogram<u64>);

/// Pairs of a value and its count.
type Samples = Vec<(u64, u64)>;

impl From<Samples> for Latencies {
    fn from(samples: Samples) -> Self {
        let mut latencies = Self::create_empty(3);
        samples.into_iter().for_each(|(value, count)| latencies.record_samples(value, count));
        latencies
    }
}

impl From<Latencies> for Samples {
    fn from(latencies: Latencies) -> Self {
        latencies.0.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value())).collect()
    }
}

impl Default for Latencies {
    fn default() -> Self {
        Self::create_empty(3)
    }
}

impl Latencies {
    /// Has two significant digits instead of three, and an eighth of the size.
    pub fn create_coarse() -> Self {
        Self::create_empty(2)
    }

    fn create_empty(digit_count: u8) -> Self {
        Self(Histogram::new(digit_count).expect("digit_count is at most 5"))
    }

    pub fn record_latency(&mut self, latency: Duration) {
        self.record_samples(latency.as_micros() as u64, 1);
    }

    fn record_samples(&mut self, microseconds: u64, count: u64) {
        self.0.record_n(microseconds.min(MAX_MICROSECONDS), count).expect("the histogram resizes itself");
    }

    pub fn count_samples(&self) -> u64 {
        self.0.len()
    }

    pub fn merge(&mut self, other: &Self) {
        self.0 += &other.0;
    }

    /// `None` without samples.
    pub fn get_quantile_ms(&self, quantile: f64) -> Option<f64> {
        (!self.0.is_empty()).then(|| self.0.value_at_quantile(quantile) as f64 / 1000.0)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PhaseStatistics {
    pub counts: CallCounts,
    /// The successful calls that returned before the phase ended.
    pub timely_success_count: u64,
    pub duration: Duration,
    /// Of successful calls.
    pub latencies: Latencies,
    pub read_latencies: Latencies,
    /// Only an open loop sets these three.
    pub timeline: Timeline,
    pub start_since_epoch: Option<Duration>,
    pub client_cpu_time: Option<Duration>,
}

impl PhaseStatistics {
    pub fn record_call(&mut self, outcome: &Outcome, latency: Duration, is_timely: bool) {
        let counts = &mut self.counts;
        *match outcome {
            Ok(_) => &mut counts.succeeded,
            Err(Failure::Raced) => &mut counts.raced,
            Err(Failure::Refused) => &mut counts.refused,
            Err(Failure::Unknown) => &mut counts.unknown,
            Err(Failure::Skipped) => &mut counts.skipped,
            Err(Failure::Wrong(_)) => &mut counts.wrong,
        } += 1;
        if let Ok(success) = outcome {
            self.timely_success_count += u64::from(is_timely);
            self.latencies.record_latency(latency);
            if *success == Success::Read {
                self.read_latencies.record_latency(latency);
            }
        }
    }

    /// Combines phases that ran at the same time.
    pub fn combine<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut total = Self::default();
        for part in parts {
            total.counts.merge(&part.counts);
            total.timely_success_count += part.timely_success_count;
            total.duration = total.duration.max(part.duration);
            total.latencies.merge(&part.latencies);
            total.read_latencies.merge(&part.read_latencies);
            total.timeline.merge(&part.timeline);
            total.start_since_epoch = total.start_since_epoch.or(part.start_since_epoch);
            total.client_cpu_time =
                total.client_cpu_time.into_iter().chain(part.client_cpu_time).reduce(Duration::saturating_add);
        }
        total
    }

    /// The lowest rate of successful calls at any site. `parts` has one element per worker, grouped by site.
    pub fn compute_slowest_rate(parts: &[&Self], threads_per_site: usize) -> f64 {
        let sites = parts.chunks(threads_per_site).map(|parts| Self::combine(parts.iter().copied()));
        let rates = sites.map(|site| site.timely_success_count as f64 / site.duration.as_secs_f64().max(1e-9));
        rates.fold(f64::INFINITY, f64::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_counts_timely_successes_of_the_slowest_site() {
        let create_part = |success_count| {
            let mut part = PhaseStatistics { duration: Duration::from_secs(2), ..PhaseStatistics::default() };
            (0..success_count).for_each(|_| part.record_call(&Ok(Success::Mutation), Duration::ZERO, true));
            part.record_call(&Ok(Success::Mutation), Duration::ZERO, false);
            part.record_call(&Err(Failure::Raced), Duration::ZERO, true);
            part
        };
        let parts = [10, 30, 4, 8].map(create_part);
        assert_eq!(PhaseStatistics::compute_slowest_rate(&parts.each_ref(), 2), 6.0);
    }
}
