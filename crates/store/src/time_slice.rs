//! Divides a node's event loop between the steps of jobs and everything else.
//!
//! The steps of all shards share one slice per turn of the loop, so a local call waits for one slice at each hop, however
//! many shards the node leads. A slice grows with the rest of the turn, so that merges keep up with a saturated node.

use std::cell::Cell;
use std::time::Duration;

use pandofs_runtime::Runtime;

const MIN_SLICE: Duration = Duration::from_micros(200);
const MAX_SLICE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct TimeSlice {
    /// In monotonic time.
    end: Cell<Duration>,
}

impl TimeSlice {
    /// Starts a slice if none has been used recently.
    pub fn start_if_idle(&self, now: Duration) {
        if now > self.end.get() + MAX_SLICE {
            self.end.set(now + MIN_SLICE);
        }
    }

    pub fn is_used_up(&self, runtime: &dyn Runtime) -> bool {
        runtime.get_monotonic_time() >= self.end.get()
    }

    /// Yields until a later turn of the loop has time left in its slice.
    pub async fn wait_for_turn(&self, runtime: &dyn Runtime) {
        loop {
            let (end, yielded_at) = (self.end.get(), runtime.get_monotonic_time());
            runtime.yield_now().await;
            let now = runtime.get_monotonic_time();
            if self.end.get() == end {
                return self.end.set(now + (now - yielded_at).clamp(MIN_SLICE, MAX_SLICE));
            }
            if now < self.end.get() {
                return;
            }
        }
    }
}
