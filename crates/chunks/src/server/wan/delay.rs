//! Queueing delays, as the excess of a latency over its recent minimum.

use std::time::Duration;

/// A minimum can be measured only while the queues are empty. So all links slow down at the start of each period of wall
/// time. Skewed clocks only make queues longer.
const DRAIN_PERIOD: Duration = Duration::from_secs(15);
const DRAIN_DURATION: Duration = Duration::from_millis(400);
/// The time from the start of a drain by which the queues are empty.
const QUEUE_EMPTYING_DURATION: Duration = Duration::from_millis(330);

/// `wall_time` is in nanoseconds.
pub fn is_drain_time(wall_time: u64) -> bool {
    u128::from(wall_time) % DRAIN_PERIOD.as_nanos() < DRAIN_DURATION.as_nanos()
}

/// The time until the queues of all links are next empty.
pub fn get_time_to_empty_queues(wall_time: u64) -> Duration {
    let phase = (Duration::from_nanos(wall_time) + DRAIN_PERIOD - QUEUE_EMPTYING_DURATION).as_nanos();
    DRAIN_PERIOD - Duration::from_nanos((phase % DRAIN_PERIOD.as_nanos()) as u64)
}

/// The least value of the last one to two drain periods in which there were values.
pub struct RecentMinimum {
    minima: [f64; 2],
    period_end: Duration,
}

impl Default for RecentMinimum {
    fn default() -> Self {
        Self { minima: [f64::INFINITY; 2], period_end: Duration::ZERO }
    }
}

impl RecentMinimum {
    /// Returns the amount by which `value` exceeds the minimum.
    pub fn record_value(&mut self, value: f64, now: Duration) -> f64 {
        if now >= self.period_end {
            (self.minima, self.period_end) = ([value, self.minima[0]], now + DRAIN_PERIOD);
        }
        self.minima[0] = self.minima[0].min(value);
        value - self.get_minimum()
    }

    /// Infinite before the first value.
    pub fn get_minimum(&self) -> f64 {
        self.minima[0].min(self.minima[1])
    }
}

/// Relates this node's monotonic clock to that of a node at another site.
#[derive(Default)]
pub struct RemoteClock {
    /// From the departure of a request to its arrival, so it includes the offset between the clocks.
    transit_time: RecentMinimum,
}

impl RemoteClock {
    /// Returns how long a request has waited in queues. `arrival_time` is by the remote clock.
    pub fn record_request(&mut self, send_time: Duration, arrival_time: Duration, now: Duration) -> Duration {
        let transit_time = arrival_time.as_secs_f64() - send_time.as_secs_f64();
        // A wait cannot exceed the round trip, so the remote clock has been reset.
        if transit_time - self.transit_time.get_minimum() > (now - send_time).as_secs_f64() {
            self.transit_time = RecentMinimum::default();
        }
        Duration::from_secs_f64(self.transit_time.record_value(transit_time, now))
    }

    /// When a request that is sent at `send_time` and meets no queue arrives, by the remote clock.
    pub fn get_arrival_time(&self, send_time: Duration) -> Option<Duration> {
        Duration::try_from_secs_f64(send_time.as_secs_f64() + self.transit_time.get_minimum()).ok()
    }
}
