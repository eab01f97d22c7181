//! The periods in which this event loop has not run. It could not have heard a renewal then, so leases do not count them.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use pandofs_runtime::SharedRuntime;

const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// A pause starts this long after the last tick.
const TICK_TIMEOUT: Duration = Duration::from_secs(1);
/// Each pause follows [`TICK_TIMEOUT`] of running time, so these cover more than any lease.
const MAX_PAUSE_COUNT: usize = 1024;

pub(crate) struct Pauses {
    last_tick_time: Cell<Duration>,
    /// Newest first.
    periods: RefCell<VecDeque<Range<Duration>>>,
}

impl Pauses {
    fn new(now: Duration) -> Self {
        Self { last_tick_time: Cell::new(now), periods: RefCell::default() }
    }

    pub fn start_recording(runtime: &SharedRuntime) -> Rc<Self> {
        let pauses = Rc::new(Self::new(runtime.get_monotonic_time()));
        let (weak_pauses, task_runtime) = (Rc::downgrade(&pauses), runtime.clone());
        runtime.spawn(async move {
            while let Some(pauses) = weak_pauses.upgrade() {
                pauses.record_tick(task_runtime.get_monotonic_time());
                task_runtime.sleep(TICK_INTERVAL).await;
            }
        });
        pauses
    }

    /// The length of `period` without its pauses.
    pub fn get_running_time(&self, period: Range<Duration>) -> Duration {
        // After a pause, requests can run before the tick.
        let end = period.end.min(self.last_tick_time.get() + TICK_TIMEOUT);
        let periods = self.periods.borrow();
        let pauses = periods.iter().take_while(|pause| pause.end > period.start);
        let paused_time = pauses.map(|pause| pause.end.min(end).saturating_sub(pause.start.max(period.start))).sum();
        end.saturating_sub(period.start).saturating_sub(paused_time)
    }

    fn record_tick(&self, now: Duration) {
        let pause = self.last_tick_time.replace(now) + TICK_TIMEOUT..now;
        if !pause.is_empty() {
            let mut periods = self.periods.borrow_mut();
            periods.truncate(MAX_PAUSE_COUNT - 1);
            periods.push_front(pause);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_is_excluded_before_and_after_the_next_tick() {
        let pauses = Pauses::new(Duration::from_secs(10));
        let get_seconds =
            |start, end| pauses.get_running_time(Duration::from_secs(start)..Duration::from_secs(end)).as_secs();
        assert_eq!(get_seconds(8, 30), 3);
        [30, 31, 32, 50].into_iter().for_each(|time| pauses.record_tick(Duration::from_secs(time)));
        assert_eq!([get_seconds(8, 51), get_seconds(20, 51), get_seconds(50, 51)], [7, 4, 1]);
    }
}
