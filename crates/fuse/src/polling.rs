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
/// Longer than a slow commit, which a serial caller waits for between two requests.
const MAX_SERIAL_INTERVAL: Duration = Duration::from_millis(10);

/// The latest requests that one thread has made without a pause.
#[derive(Clone, Copy, Default)]
struct Series {
    thread_id: u32,
    request_count: u32,
    last_time: Duration,
}

impl Series {
    fn add_request(self, thread_id: u32, now: Duration) -> Self {
        let is_continued = thread_id == self.thread_id && now < self.last_time + MAX_SERIAL_INTERVAL;
        let request_count = if is_continued { self.request_count.saturating_add(1) } else { 1 };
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
}
