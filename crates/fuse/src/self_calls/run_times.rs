//! What the scheduler tells about a thread. Both files are public, and reading them waits for no lock of that thread.

use std::fs;
use std::time::Duration;

/// The processor time that `thread` has had. `None` unless it is runnable, and visible to this process.
pub(super) fn read_run_time(thread: u32) -> Option<Duration> {
    let status = fs::read(format!("/proc/{thread}/status")).ok()?;
    status.split(|&byte| byte == b'\n').find(|line| line.starts_with(b"State:\tR"))?;
    let statistics = fs::read_to_string(format!("/proc/{thread}/schedstat")).ok()?;
    // A kernel that collects no statistics prints zeros.
    statistics.split(' ').next()?.parse().ok().filter(|&time| time > 0).map(Duration::from_nanos)
}
