//! The last edit of a node, if it is a write. Its system call can still be running.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct LastWrite {
    pub thread: u32,
    /// `None` while its request is running, and if that has failed.
    pub end_time: Option<Duration>,
    /// Whether it has extended the file.
    pub is_growth: bool,
    /// Set if it has had its effect, but gets an error. A truncation to at least this size needs no check of its caller.
    pub min_rollback_size: Option<u64>,
}
