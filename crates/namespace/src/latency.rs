//! Histograms of the time that this node takes to serve calls. Recording is two additions.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Each further bucket has twice the bound of the previous one, and the last has none.
const FIRST_BOUND_MICROSECONDS: u64 = 125;
const BUCKET_COUNT: usize = 19;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencyHistogram {
    /// Not cumulative.
    pub bucket_counts: [u64; BUCKET_COUNT],
    pub total_microseconds: u64,
}

/// Totals since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallLatencies {
    pub reads: LatencyHistogram,
    pub mutations: LatencyHistogram,
}

impl LatencyHistogram {
    /// The upper bound of each bucket but the last.
    pub fn list_bounds() -> impl Iterator<Item = Duration> {
        (0..BUCKET_COUNT - 1).map(|index| Duration::from_micros(FIRST_BOUND_MICROSECONDS << index))
    }

    pub fn record_latency(&mut self, latency: Duration) {
        let microseconds = latency.as_micros() as u64;
        let index = u64::BITS - (microseconds / FIRST_BOUND_MICROSECONDS).leading_zeros();
        self.bucket_counts[(index as usize).min(BUCKET_COUNT - 1)] += 1;
        self.total_microseconds += microseconds;
    }

    fn add_histogram(&mut self, other: &Self) {
        self.bucket_counts.iter_mut().zip(other.bucket_counts).for_each(|(count, added)| *count += added);
        self.total_microseconds += other.total_microseconds;
    }
}

impl CallLatencies {
    pub fn add_latencies(&mut self, other: &Self) {
        self.reads.add_histogram(&other.reads);
        self.mutations.add_histogram(&other.mutations);
    }

    pub(crate) fn record_call(&mut self, is_mutation: bool, latency: Duration) {
        if is_mutation { &mut self.mutations } else { &mut self.reads }.record_latency(latency);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_latency_is_counted_in_the_first_bucket_whose_bound_exceeds_it() {
        for (index, bound) in LatencyHistogram::list_bounds().enumerate() {
            let mut histogram = LatencyHistogram::default();
            histogram.record_latency(bound - Duration::from_nanos(1));
            histogram.record_latency(bound);
            assert_eq!(histogram.bucket_counts[index..index + 2], [1, 1]);
        }
    }
}
