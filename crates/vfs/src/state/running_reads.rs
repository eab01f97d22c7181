//! The `read` calls that can still be running (K16).
//!
//! A `read` takes the size at its start, and its pages later. If the version changes in between, it returns the new bytes
//! with the former length. The kernel does not report the end of a `read`, but its thread's next call proves it.

use std::time::Duration;

use pandofs_runtime::HashMap;

/// A thread is assumed to finish its `read`, or to send its next fill, within this time of a reply.
const FINISH_TIME: Duration = Duration::from_millis(5);
/// A thread that cannot read without a fill is given this long to send it.
const FIRST_FILL_TIME: Duration = Duration::from_millis(100);
/// Another mount's commit waits at most this long for the reads. It is well below a lease. A longer `read` gets pages of
/// both versions.
const READ_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug)]
pub enum ReadEvent {
    /// The mount serves a request of a `read`.
    Continued {
        thread: u32,
    },
    Answered {
        thread: u32,
    },
    /// Like `Answered`, while the node has no pages.
    FillExpected {
        thread: u32,
    },
    /// `thread` has started another call.
    Ended {
        thread: u32,
    },
}

#[derive(Default)]
pub struct RunningReads {
    /// The assumed end of each thread's `read`. `Duration::MAX` while its request is in the mount.
    end_times: HashMap<u32, Duration>,
}

impl RunningReads {
    pub fn handle_event(&mut self, event: ReadEvent, now: Duration) {
        self.end_times.retain(|_, end_time| now < *end_time);
        match event {
            ReadEvent::Continued { thread } => _ = self.end_times.insert(thread, Duration::MAX),
            ReadEvent::FillExpected { thread } => _ = self.end_times.insert(thread, now + FIRST_FILL_TIME),
            ReadEvent::Answered { thread } => _ = self.end_times.insert(thread, now + FINISH_TIME),
            ReadEvent::Ended { thread } => _ = self.end_times.remove(&thread),
        }
    }

    /// The time until which a recall at `recall_time` waits, unless there is a further event.
    pub fn get_end_time(&self, recall_time: Duration) -> Duration {
        self.end_times.values().copied().max().unwrap_or_default().min(recall_time + READ_TIMEOUT)
    }
}
