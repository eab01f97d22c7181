//! Counts the time for which a thread has waited during a path walk toward the timeouts of its next calls.
//!
//! One system call is several requests. If shards regain their quorum one by one, each request could wait for a whole timeout.

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

use pandofs_runtime::HashMap;

use crate::ThreadId;

/// A shorter wait does not count, and a call that starts later after a wait belongs to another system call.
const GAP_TIME: Duration = Duration::from_millis(250);
/// A call keeps this part of its timeout, which covers a failover.
const MIN_TIMEOUT_DIVISOR: u32 = 5;

/// For each thread, the monotonic times of its last series of slow calls.
#[derive(Default)]
pub(crate) struct PathWaits(RefCell<HashMap<ThreadId, Range<Duration>>>);

impl PathWaits {
    /// `thread` has had the answer to a lookup or to a request for attributes after `wait`.
    pub fn record_wait(&self, thread: ThreadId, wait: Range<Duration>) {
        if thread != ThreadId::UNKNOWN && wait.start + GAP_TIME < wait.end {
            let start = self.find_wait(thread, wait.start).map_or(wait.start, |earlier| earlier.start);
            let mut waits = self.0.borrow_mut();
            waits.retain(|_, other| wait.end < other.end + crate::DEFAULT_CALL_TIMEOUT);
            waits.insert(thread, start..wait.end);
        }
    }

    /// The part of `call_timeout` that is left for a call by `thread` at `now`. A series that has outlasted it is no single
    /// system call that waits for a quorum.
    pub fn limit_timeout(&self, thread: ThreadId, call_timeout: Duration, now: Duration) -> Duration {
        let remainder = self.find_wait(thread, now).and_then(|wait| call_timeout.checked_sub(wait.end - wait.start));
        remainder.map_or(call_timeout, |remainder| remainder.max(call_timeout / MIN_TIMEOUT_DIVISOR))
    }

    fn find_wait(&self, thread: ThreadId, now: Duration) -> Option<Range<Duration>> {
        self.0.borrow().get(&thread).filter(|wait| now < wait.end + GAP_TIME).cloned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_call_directly_after_a_slow_walk_has_less_time() {
        let (waits, thread, seconds) = (PathWaits::default(), ThreadId(7), Duration::from_secs);
        let get_timeout = |thread, now| waits.limit_timeout(thread, seconds(10), seconds(now)).as_secs();
        waits.record_wait(thread, seconds(1)..seconds(4));
        assert_eq!([get_timeout(thread, 4), get_timeout(thread, 5), get_timeout(ThreadId(8), 4)], [7, 10, 10]);
        waits.record_wait(thread, seconds(4)..seconds(10));
        assert_eq!(get_timeout(thread, 10), 2);
        waits.record_wait(thread, seconds(10)..seconds(12));
        assert_eq!(get_timeout(thread, 12), 10);
    }
}
