//! The real time for which each process runs. It has no effect on the schedule.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use pandofs_runtime::HashMap;

use crate::executor::ProcessId;

#[derive(Clone, Copy, Debug, Default)]
pub struct RunTimes {
    pub event_loop: Duration,
    /// The blocking jobs, which a real node runs on other threads.
    pub workers: Duration,
    /// The longest time for which the event loop ran without yielding.
    pub longest_run: Duration,
}

pub(crate) enum Thread {
    EventLoop,
    Worker,
}

#[derive(Default)]
pub(crate) struct Meter {
    /// Only the measured processes.
    times: RefCell<HashMap<ProcessId, RunTimes>>,
    /// The time of the blocking job that the current run of an event loop has executed.
    nested_time: Cell<Duration>,
}

impl Meter {
    pub fn take_run_times(&self, process: ProcessId) -> RunTimes {
        self.times.borrow_mut().insert(process, RunTimes::default()).unwrap_or_default()
    }

    pub fn measure_run<T>(&self, process: ProcessId, thread: Thread, code: impl FnOnce() -> T) -> T {
        let start = self.times.borrow().contains_key(&process).then(Instant::now);
        let output = code();
        if let Some((start, times)) = start.zip(self.times.borrow_mut().get_mut(&process)) {
            let time = start.elapsed().saturating_sub(self.nested_time.take());
            match thread {
                Thread::EventLoop => {
                    times.event_loop += time;
                    times.longest_run = times.longest_run.max(time);
                }
                Thread::Worker => {
                    times.workers += time;
                    self.nested_time.set(time);
                }
            }
        }
        output
    }
}
