//! Delays the move of a file to another version until the reads that are filling its page cache have ended.
//!
//! One system call can take several such reads, each after the last has returned. A version that replaced the pages in
//! between would supply the rest of its bytes. The kernel does not report the end of the call, so a pause stands for it.

use std::cell::Cell;
use std::time::Duration;

use pandofs_runtime::SharedRuntime;

use crate::ThreadId;

/// The time that a thread is given to ask for its next pages.
const PAUSE_TIME: Duration = Duration::from_millis(10);
/// Bounds the wait for a reader that never pauses.
const MAX_WAIT_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct PageReads {
    running_count: Cell<usize>,
    /// The thread and the end of the last read.
    last: Cell<Option<(ThreadId, Duration)>>,
    /// The end of the last read of any other thread.
    other_time: Cell<Option<Duration>>,
}

/// Counts a read as running until it is dropped.
pub(crate) struct RunningRead<'a>(&'a PageReads, &'a SharedRuntime, ThreadId);

impl Drop for RunningRead<'_> {
    fn drop(&mut self) {
        let Self(reads, runtime, thread) = *self;
        reads.running_count.update(|count| count - 1);
        reads.other_time.set(reads.find_other_time(thread));
        reads.last.set(Some((thread, runtime.get_monotonic_time())));
    }
}

impl PageReads {
    pub fn start_read<'a>(&'a self, runtime: &'a SharedRuntime, thread: ThreadId) -> RunningRead<'a> {
        self.running_count.update(|count| count + 1);
        RunningRead(self, runtime, thread)
    }

    /// The earlier reads of `caller` are known to have ended.
    pub async fn wait_for_pause(&self, runtime: &SharedRuntime, caller: ThreadId) {
        let deadline = runtime.get_monotonic_time() + MAX_WAIT_TIME;
        loop {
            let now = runtime.get_monotonic_time();
            let last_time = if self.running_count.get() > 0 { Some(now) } else { self.find_other_time(caller) };
            match last_time.map(|time| deadline.min(time + PAUSE_TIME)) {
                Some(end_time) if end_time > now => runtime.sleep(end_time - now).await,
                _ => return,
            }
        }
    }

    /// The end of the last read of any thread but `thread`.
    pub fn find_other_time(&self, thread: ThreadId) -> Option<Duration> {
        self.last.get().filter(|(last, _)| *last != thread).map(|(_, time)| time).or(self.other_time.get())
    }
}
