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
    last_length: Cell<Duration>,
}

impl TimeSlice {
    /// For a step that has just been woken, and so need not yield again.
    pub fn renew_if_used_up(&self, runtime: &dyn Runtime) {
        if self.is_used_up(runtime) {
            self.end.set(runtime.get_monotonic_time() + self.last_length.get().max(MIN_SLICE));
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
                self.last_length.set((now - yielded_at).clamp(MIN_SLICE, MAX_SLICE));
                return self.end.set(now + self.last_length.get());
            }
            if now < self.end.get() {
                return;
            }
        }
    }
}
