//! The time series of the page: one sample per pair of consecutive reports.

use std::collections::{BTreeMap, VecDeque};

use pandofs_server::{LatencyHistogram, NodeStatus};
use serde::Serialize;

use crate::{ClusterReport, SiteReport};

const MAX_SAMPLE_COUNT: usize = 450;

/// The latest samples, oldest first.
#[derive(Default, Serialize)]
pub(crate) struct History(VecDeque<Sample>);

#[derive(Serialize)]
struct Sample {
    /// Seconds since the Unix epoch.
    time: f64,
    sites: BTreeMap<String, SiteSample>,
}

/// The rates are `None` if no node has answered twice without a restart in between.
#[derive(Debug, Default, PartialEq, Serialize)]
struct SiteSample {
    lag_seconds: Option<f64>,
    calls_per_second: Option<f64>,
    /// The bound of the bucket that holds the 99th percentile.
    latency_p99_seconds: Option<f64>,
    /// Written to and read from disks, over all replicas.
    data_bytes_per_second: Option<f64>,
}

impl History {
    pub fn add_sample(&mut self, previous: &ClusterReport, current: &ClusterReport) {
        let measure_site = |site: &SiteReport| {
            let earlier = previous.sites.iter().find(|earlier| earlier.name == site.name)?;
            Some((site.name.clone(), SiteSample::new(earlier, site)))
        };
        if self.0.len() == MAX_SAMPLE_COUNT {
            self.0.pop_front();
        }
        let sites = current.sites.iter().filter_map(measure_site).collect();
        self.0.push_back(Sample { time: current.collected_at, sites });
    }
}

impl SiteSample {
    fn new(previous: &SiteReport, current: &SiteReport) -> Self {
        let lag_seconds = current.get_largest_lag().or(current.potential_loss.map(|loss| loss.seconds));
        let mut sample = Self { lag_seconds, ..Self::default() };
        let mut calls = LatencyHistogram::default();
        let earlier = BTreeMap::from_iter(previous.nodes.iter().map(|node| (&node.name, &node.status)));
        for node in &current.nodes {
            let (Some(Some(before)), Some(after)) = (earlier.get(&node.name), &node.status) else { continue };
            if after.consensus.sessions != before.consensus.sessions || after.uptime <= before.uptime {
                continue;
            }
            let seconds = (after.uptime - before.uptime).as_secs_f64();
            for (index, total) in calls.bucket_counts.iter_mut().enumerate() {
                let count = count_calls(after, index).saturating_sub(count_calls(before, index));
                *total += count;
                *sample.calls_per_second.get_or_insert(0.0) += count as f64 / seconds;
            }
            if let (Some(before), Some(after)) = (count_data_bytes(before), count_data_bytes(after)) {
                *sample.data_bytes_per_second.get_or_insert(0.0) += after.saturating_sub(before) as f64 / seconds;
            }
        }
        Self { latency_p99_seconds: find_p99_bound(&calls), ..sample }
    }
}

fn count_calls(status: &NodeStatus, bucket_index: usize) -> u64 {
    status.latencies.reads.bucket_counts[bucket_index] + status.latencies.mutations.bucket_counts[bucket_index]
}

fn count_data_bytes(status: &NodeStatus) -> Option<u64> {
    status.chunks.map(|chunks| chunks.counters.written_bytes + chunks.counters.read_bytes)
}

/// `None` without calls. The last bucket counts as the one before it.
fn find_p99_bound(histogram: &LatencyHistogram) -> Option<f64> {
    let mut remaining_count = (histogram.bucket_counts.iter().sum::<u64>() * 99).div_ceil(100);
    let mut p99_bound = None;
    for (bound, count) in LatencyHistogram::list_bounds().zip(histogram.bucket_counts) {
        if remaining_count > 0 {
            (p99_bound, remaining_count) = (Some(bound.as_secs_f64()), remaining_count.saturating_sub(count));
        }
    }
    p99_bound
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::testing::{create_sites, stop_site};

    #[test]
    fn rates_omit_a_node_that_has_restarted() {
        let (previous, mut current) = (create_sites(2, 3).remove(0), create_sites(2, 3).remove(0));
        for (index, node) in current.nodes.iter_mut().enumerate() {
            let status = node.status.as_mut().unwrap();
            status.uptime += Duration::from_secs(2);
            status.consensus.sessions.extend((index == 0).then_some(1));
            status.chunks.as_mut().unwrap().counters.written_bytes = 4000;
            (0..99).for_each(|_| status.latencies.reads.record_latency(Duration::from_micros(900)));
            status.latencies.mutations.record_latency(Duration::from_secs(1));
        }
        let expected = SiteSample {
            lag_seconds: Some(0.25),
            calls_per_second: Some(100.0),
            latency_p99_seconds: Some(0.001),
            data_bytes_per_second: Some(4000.0),
        };
        assert_eq!(SiteSample::new(&previous, &current), expected);

        stop_site(&mut current);
        assert_eq!(SiteSample::new(&previous, &current), SiteSample { lag_seconds: Some(300.0), ..Default::default() });
    }

    #[test]
    fn the_oldest_sample_is_dropped() {
        let create_report = |time| ClusterReport::new(time as f64, create_sites(1, 3), Vec::new(), Vec::new());
        let mut history = History::default();
        (0..=MAX_SAMPLE_COUNT).for_each(|time| history.add_sample(&create_report(0), &create_report(time)));
        assert_eq!((history.0.len(), history.0[0].time), (MAX_SAMPLE_COUNT, 1.0));
    }
}
