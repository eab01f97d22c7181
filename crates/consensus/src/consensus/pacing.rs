//! The limits on the appends and log writes of a busy node.
//!
//! Each append and each write has a fixed cost on three nodes. An event loop with time to spare starts them at once. As
//! it nears saturation, waiting for a larger batch adds less latency than the queueing that it prevents.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use super::Consensus;

/// Over this range of the event loop's utilization, the interval grows from zero to [`MAXIMUM_INTERVAL`].
const PACED_UTILIZATION: Range<f32> = 0.5..0.8;
const MAXIMUM_INTERVAL: Duration = Duration::from_millis(1);
/// The kernel's share of a message can be twice that of the event loop, so a machine with two cores is busy from here on.
const BUSY_UTILIZATION: f32 = 0.3;

#[derive(Default)]
pub(super) struct Pacing {
    pub last_append_time: Cell<Duration>,
    pub last_write_time: Cell<Duration>,
    has_timer: Cell<bool>,
}

impl Consensus {
    pub(super) fn is_busy(&self) -> bool {
        self.router.runtime.get_utilization() >= BUSY_UTILIZATION
    }

    /// Returns whether a batch may follow the one that started at `last_time`, and then updates that. Otherwise it
    /// ensures a later turn.
    pub(super) fn admit_batch(self: &Rc<Self>, last_time: &Cell<Duration>) -> bool {
        let (runtime, Range { start, end }) = (&self.router.runtime, PACED_UTILIZATION);
        let interval = MAXIMUM_INTERVAL.mul_f32(((runtime.get_utilization() - start) / (end - start)).clamp(0.0, 1.0));
        let now = runtime.get_monotonic_time();
        let delay = (last_time.get() + interval).saturating_sub(now);
        if delay.is_zero() {
            last_time.set(now);
        } else if !self.pacing.has_timer.replace(true) {
            let consensus = self.clone();
            self.spawn_task(runtime.sleep(delay), move |_, ()| consensus.pacing.has_timer.set(false));
        }
        delay.is_zero()
    }
}
