//! The utilization of the event loop on this thread: the recent share of time in which it was not waiting for events.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// The time constant of the moving average.
const AVERAGING_TIME: Duration = Duration::from_millis(50);

thread_local! {
    /// The average, and the end of the last interval in it.
    static UTILIZATION: Cell<(f32, Instant)> = Cell::new((0.0, Instant::now()));
    static BUSY_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Adds the interval since the previous call to the average, and returns the result.
fn record_interval(is_running: bool) -> f32 {
    let ((average, start), now) = (UTILIZATION.get(), Instant::now());
    let weight = (now - start).div_duration_f32(AVERAGING_TIME).min(1.0);
    let average = average + (f32::from(is_running) - average) * weight;
    UTILIZATION.set((average, now));
    if is_running {
        BUSY_TIME.set(BUSY_TIME.get() + (now - start));
    }
    average
}

/// Like [`get_utilization`], as of the last call of this module.
pub(crate) fn get_recorded_utilization() -> f32 {
    UTILIZATION.get().0
}

pub(crate) fn get_busy_time() -> Duration {
    BUSY_TIME.get()
}

pub(crate) fn record_park() {
    record_interval(true);
}

pub(crate) fn record_unpark() {
    record_interval(false);
}

/// From 0 to 1. The caller must be a task of the event loop.
pub(crate) fn get_utilization() -> f32 {
    record_interval(true)
}
