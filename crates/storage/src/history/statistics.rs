//! What a run of history rows records about itself, from which the engine estimates its garbage under a later retention.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Retention;

/// A bucket spans about a second.
const BUCKET_SHIFT: u32 = 30;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Bucket {
    /// The greatest of the timestamps that retain the rows.
    timestamp: u64,
    row_count: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct HistoryStatistics {
    /// The least and the greatest timestamp of a row.
    pub timestamp_bounds: Option<(u64, u64)>,
    /// The rows, in this run or an older one, that become garbage when a timestamp is no longer retained.
    buckets: BTreeMap<u64, Bucket>,
}

impl HistoryStatistics {
    #[inline]
    pub fn add_row(&mut self, timestamp: u64) {
        let (least, greatest) = self.timestamp_bounds.unwrap_or((timestamp, timestamp));
        self.timestamp_bounds = Some((least.min(timestamp), greatest.max(timestamp)));
    }

    #[inline]
    pub fn add_retained_rows(&mut self, timestamp: u64, row_count: u64) {
        let bucket = self.buckets.entry(timestamp >> BUCKET_SHIFT).or_default();
        *bucket = Bucket { timestamp: bucket.timestamp.max(timestamp), row_count: bucket.row_count + row_count };
    }

    /// Estimates the rows that `retention` does not need, as the last timestamp that needed them and their number.
    pub fn iter_garbage(&self, retention: &Retention) -> impl Iterator<Item = (u64, u64)> {
        let buckets = self.buckets.values().filter(|bucket| !retention.contains(bucket.timestamp));
        buckets.map(|bucket| (bucket.timestamp, bucket.row_count))
    }
}

/// `u64::MAX` if `runs` have no rows.
pub(crate) fn find_least_timestamp<'a>(runs: impl Iterator<Item = &'a HistoryStatistics>) -> u64 {
    runs.filter_map(|run| Some(run.timestamp_bounds?.0)).min().unwrap_or(u64::MAX)
}
