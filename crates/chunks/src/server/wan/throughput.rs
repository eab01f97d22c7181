//! The recent rate at which bytes have arrived.

use std::collections::VecDeque;
use std::time::Duration;

/// The rate is the mean of this many whole seconds.
const INTERVAL_SECONDS: u64 = 5;

#[derive(Default)]
pub struct Throughput {
    total_bytes: u64,
    /// Seconds of monotonic time, each with its bytes.
    recent_seconds: VecDeque<(u64, u64)>,
}

impl Throughput {
    pub fn record_bytes(&mut self, byte_count: u64, now: Duration) {
        self.total_bytes += byte_count;
        match self.recent_seconds.front_mut() {
            Some((second, bytes)) if *second == now.as_secs() => *bytes += byte_count,
            _ => self.recent_seconds.push_front((now.as_secs(), byte_count)),
        }
        self.recent_seconds.truncate(INTERVAL_SECONDS as usize + 1);
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub fn get_bytes_per_second(&self, now: Duration) -> u64 {
        let interval = now.as_secs().saturating_sub(INTERVAL_SECONDS)..now.as_secs();
        let seconds = self.recent_seconds.iter().filter(|(second, _)| interval.contains(second));
        seconds.map(|(_, bytes)| bytes).sum::<u64>() / INTERVAL_SECONDS
    }
}
