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

/// The latest requests that two threads have made without a pause. `rsync` is two processes that take turns.
#[derive(Clone, Copy, Default)]
struct Series {
    /// The last caller, and the previous one.
    thread_ids: [u32; 2],
    request_count: u32,
    last_time: Duration,
}

impl Series {
    fn add_request(self, thread_id: u32, now: Duration) -> Self {
        let is_continued = self.thread_ids.contains(&thread_id) && now < self.last_time + MAX_SERIAL_INTERVAL;
        let request_count = if is_continued { self.request_count.saturating_add(1) } else { 1 };
        let thread_ids =
            if thread_id == self.thread_ids[0] { self.thread_ids } else { [thread_id, self.thread_ids[0]] };
        Self { thread_ids, request_count, last_time: now }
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

    /// Call at the start of a request, which a node's reply can follow.
    pub fn expect_reply(&self) {
        if self.is_serial() {
            self.poller.expect_event();
        }
    }

    /// Call at the end of a request, which the caller's next one follows.
    pub fn expect_request(&self) {
        if self.is_serial() {
            self.poller.expect_event();
            self.poller.expect_prompt_event();
        }
    }

    fn is_serial(&self) -> bool {
        self.series.get().request_count >= MIN_SERIAL_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_third_thread_or_a_pause_ends_a_series() {
        let requests = [(1, 0), (1, 1), (2, 2), (1, 3), (2, 4), (3, 5), (3, 6), (3, 20)];
        let mut series = Series::default();
        let counts = requests.map(|(thread_id, milliseconds)| {
            series = series.add_request(thread_id, Duration::from_millis(milliseconds));
            series.request_count
        });
        assert_eq!(counts, [1, 2, 1, 2, 3, 1, 2, 1]);
    }
}
