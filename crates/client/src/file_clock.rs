//! The clock from which all file times of a client come.
//!
//! Nodes set the times of namespace calls, and the client those of buffered edits. So the client estimates the nodes' time
//! from their replies, and each of its mutations names a time that the node must exceed. The wall clock of the client's host
//! is used only until the first reply.

use std::time::Duration;

use parking_lot::Mutex;

use crate::FileTime;

/// A time is forgotten if it is further ahead of the nodes' time, because a wrong clock has then been corrected.
const MAX_LEAD: Duration = Duration::from_secs(10);

pub(crate) struct FileClock(Mutex<Times>);

/// In nanoseconds since the Unix epoch.
struct Times {
    /// The nodes' time when the monotonic time was zero. It wraps.
    origin: u64,
    /// The highest time that this client has used or received.
    highest: u64,
}

impl FileClock {
    pub fn new(wall_time: u64, now: Duration) -> Self {
        Self(Mutex::new(Times { origin: wall_time.wrapping_sub(now.as_nanos() as u64), highest: 0 }))
    }

    /// A time above all earlier ones. `now` is the monotonic time.
    pub fn generate_time(&self, now: Duration) -> FileTime {
        let mut times = self.0.lock();
        times.highest = times.origin.wrapping_add(now.as_nanos() as u64).max(times.highest.saturating_add(1));
        FileTime::from_nanoseconds(times.highest)
    }

    pub fn get_highest_time(&self) -> u64 {
        self.0.lock().highest
    }

    /// A reply has arrived at `now`, which a node has sent at `node_time`.
    pub fn observe_node_time(&self, node_time: u64, now: Duration) {
        let mut times = self.0.lock();
        times.origin = node_time.wrapping_sub(now.as_nanos() as u64);
        // The node can have used the successor of `highest`.
        times.highest =
            times.highest.saturating_add(1).clamp(node_time, node_time.saturating_add(MAX_LEAD.as_nanos() as u64));
    }
}
