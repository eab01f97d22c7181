//! Keeps an event loop from sleeping while its next event is expected soon.
//!
//! Waking a thread on an idle core takes about 40 µs on a virtual machine, which is more than most requests need. Polling
//! occupies a core instead, so it is done only while most cores are idle. See `journal/mount-latency.md`.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use crate::load;

/// Longer than a commit on a fast disk.
const POLLING_TIME: Duration = Duration::from_micros(1500);
const LOAD_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A shorter turn of the event loop has found no event, and does not count as utilization.
const EMPTY_TURN_TIME: Duration = Duration::from_micros(5);

pub struct BusyPoller {
    core_count: usize,
    /// The result of the last check for idle cores, and the time of the next one.
    load_check: Cell<(bool, Instant)>,
    /// Set while the polling task runs.
    end_time: Cell<Option<Instant>>,
}

impl BusyPoller {
    pub fn new() -> Rc<Self> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Rc::new(Self { core_count, load_check: Cell::new((false, Instant::now())), end_time: Cell::new(None) })
    }

    /// The caller must be a task of the event loop.
    pub fn expect_event(self: &Rc<Self>) {
        let now = Instant::now();
        if now >= self.load_check.get().1 {
            let load_average = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
            self.load_check.set((has_idle_cores(&load_average, self.core_count), now + LOAD_CHECK_INTERVAL));
        }
        if self.load_check.get().0 && self.end_time.replace(Some(now + POLLING_TIME)).is_none() {
            tokio::task::spawn_local(self.clone().poll_events());
        }
    }

    async fn poll_events(self: Rc<Self>) {
        while self.end_time.get().is_some_and(|end_time| Instant::now() < end_time) {
            let start = Instant::now();
            load::record_park();
            tokio::task::yield_now().await;
            if start.elapsed() < EMPTY_TURN_TIME {
                load::record_unpark();
            }
        }
        self.end_time.set(None);
    }
}

/// The fourth field of `load_average` starts with the number of threads that are runnable now, including this one.
fn has_idle_cores(load_average: &str, core_count: usize) -> bool {
    let runnable_count = load_average.split([' ', '/']).nth(3).and_then(|field| field.parse::<usize>().ok());
    runnable_count.is_some_and(|count| count <= core_count / 2)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::run_on_runtime;

    #[test]
    fn at_least_half_of_the_cores_must_be_idle() {
        assert!(has_idle_cores("9.00 9.00 9.00 4/900 77\n", 8));
        assert!(!has_idle_cores("0.00 0.00 0.00 5/900 77\n", 8));
        assert!(!has_idle_cores("", 8));
    }

    #[test]
    fn polling_ends_without_further_events() {
        run_on_runtime(async |runtime| {
            let poller = BusyPoller::new();
            poller.load_check.set((true, Instant::now() + Duration::from_secs(3600)));
            poller.expect_event();
            assert_eq!(Rc::strong_count(&poller), 2);
            runtime.sleep(POLLING_TIME).await;
            for _ in 0..3 {
                runtime.yield_now().await;
            }
            assert_eq!(Rc::strong_count(&poller), 1);
        });
    }
}
