//! Predicts from the recent appends whether the disks are about to be full.

use std::collections::BTreeMap;
use std::time::Duration;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// Several rounds of the collector.
const FORECAST_TIME: Duration = Duration::from_secs(90);

#[derive(Default)]
pub struct SpaceForecast {
    /// A time, and the bytes that were available then.
    sample: Option<(Duration, u64)>,
    /// By disk index, at its last append.
    available_bytes: BTreeMap<usize, u64>,
    filling_until: Duration,
}

impl SpaceForecast {
    pub fn record_usage(&mut self, now: Duration, disk_index: usize, disk_bytes: u64) {
        self.available_bytes.insert(disk_index, disk_bytes);
        let available_bytes = self.available_bytes.values().fold(0, |sum: u64, &bytes| sum.saturating_add(bytes));
        let (time, earlier_bytes) = *self.sample.get_or_insert((now, available_bytes));
        if now >= time + SAMPLE_INTERVAL {
            let bytes_per_second = earlier_bytes.saturating_sub(available_bytes) / (now - time).as_secs();
            if bytes_per_second.saturating_mul(FORECAST_TIME.as_secs()) > available_bytes {
                self.filling_until = now + FORECAST_TIME;
            }
            self.sample = Some((now, available_bytes));
        }
    }

    pub fn is_filling(&self, now: Duration) -> bool {
        now < self.filling_until
    }
}
