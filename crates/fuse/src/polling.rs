//! Decides when the event loop polls instead of sleeping.
//!
//! Polling occupies a core to save wake-ups. That pays only for a program such as `tar`, which makes one call after another
//! and waits for each wake-up. Concurrent callers overlap theirs. See `journal/mount-latency.md`.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use pandofs_runtime_host::BusyPoller;

/// More than a walk of a deep path needs.
const MIN_SERIAL_COUNT: u32 = 64;
/// What a request of another thread takes from the count. The processes of a tool such as `rsync` or of a script take turns.
const THREAD_CHANGE_PENALTY: u32 = 8;
/// Longer than a slow commit, which a serial caller waits for between two requests.
const MAX_SERIAL_INTERVAL: Duration = Duration::from_millis(10);

/// The latest requests without a pause.
#[derive(Clone, Copy, Default)]
struct Series {
    thread_id: u32,
    request_count: u32,
    last_time: Duration,
}

impl Series {
    fn add_request(self, thread_id: u32, now: Duration) -> Self {
        let request_count = if now >= self.last_time + MAX_SERIAL_INTERVAL {
            1
        } else if thread_id == self.thread_id {
            (self.request_count + 1).min(2 * MIN_SERIAL_COUNT)
        } else {
            self.request_count.saturating_sub(THREAD_CHANGE_PENALTY).max(1)
        };
        Self { thread_id, request_count, last_time: now }
    }
}

pub(crate) struct Polling {
    poller: Rc<BusyPoller>,
    series: Cell<Series>,
}

impl Default for Polling {
    fn default() -> Self {
        Self { poller: BusyPoller::new(), series: Cell::default() }
    }
}

impl Polling {
    /// Requests that no thread waits for have id 0.
    pub fn record_request(&self, thread_id: u32, now: Duration) {
        if thread_id != 0 {
            self.series.update(|series| series.add_request(thread_id, now));
        }
    }

    /// A node's reply follows the start of a request, and the caller's next request follows its end.
    pub fn expect_event(&self) {
        if self.series.get().request_count >= MIN_SERIAL_COUNT {
            self.poller.expect_event();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_thread_or_a_pause_ends_a_series() {
        let requests = [(1, 0), (1, 1), (1, 2), (2, 3), (2, 4), (2, 20)];
        let mut series = Series::default();
        let counts = requests.map(|(thread_id, milliseconds)| {
            series = series.add_request(thread_id, Duration::from_millis(milliseconds));
            series.request_count
        });
        assert_eq!(counts, [1, 2, 3, 1, 2, 1]);
    }

    #[test]
    fn threads_that_take_long_turns_form_one_series() {
        for (turn_length, expected) in [(2, false), (20, true)] {
            let add_request =
                |series: Series, index: u32| series.add_request(index / turn_length % 2 + 1, Duration::ZERO);
            let series = (0..1000).fold(Series::default(), add_request);
            assert_eq!(series.request_count >= MIN_SERIAL_COUNT, expected, "turn_length={turn_length}");
        }
    }
}
