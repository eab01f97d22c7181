//! Lets repair, scrubbing and compaction use what the other work of the disks and the network leaves idle.
//!
//! The only signal is how long a step takes. The fastest recent step, per byte, shows the idle speed. Each step is followed by a
//! pause in proportion to its excess over that, so the task takes a smaller share of the time as others take more.

use std::ops::RangeInclusive;
use std::time::Duration;

const PAUSE_FACTOR: f64 = 4.0;
/// The fastest step is forgotten at one part in this many per step, so the pacer follows a device that slows down.
const DECAY_DIVISOR: f64 = 1024.0;

pub struct BackgroundPacer {
    /// The pause never takes the task below the lower rate, if steps take no time, and keeps it at most at the upper one.
    bytes_per_second: RangeInclusive<u64>,
    idle_seconds_per_byte: f64,
}

impl BackgroundPacer {
    pub fn new(bytes_per_second: RangeInclusive<u64>) -> Self {
        Self { bytes_per_second, idle_seconds_per_byte: f64::INFINITY }
    }

    /// Returns the pause after a step that has moved `byte_count` bytes in `duration`.
    pub fn record_step(&mut self, byte_count: u64, duration: Duration) -> Duration {
        let (byte_count, seconds) = (byte_count.max(1) as f64, duration.as_secs_f64());
        self.idle_seconds_per_byte =
            (seconds / byte_count).min(self.idle_seconds_per_byte * (1.0 + 1.0 / DECAY_DIVISOR));
        let excess = seconds - self.idle_seconds_per_byte * byte_count;
        let [longest, shortest] =
            [self.bytes_per_second.start(), self.bytes_per_second.end()].map(|&rate| byte_count / rate as f64);
        Duration::from_secs_f64((excess * PAUSE_FACTOR).clamp((shortest - seconds).max(0.0), longest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_falls_from_the_upper_to_the_lower_limit_as_steps_get_slower() {
        let mut pacer = BackgroundPacer::new(50_000_000..=1_000_000_000);
        let pauses =
            [4, 14, 24, 1000, 4].map(|milliseconds| pacer.record_step(10_000_000, Duration::from_millis(milliseconds)));
        assert_eq!(pauses.map(|pause| (pause.as_secs_f64() * 1000.0).round()), [6.0, 40.0, 80.0, 200.0, 6.0]);
    }
}
