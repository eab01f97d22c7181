//! Waiting for a condition that has no notification.

use std::thread::sleep;
use std::time::{Duration, Instant};

const MAX_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns whether `condition` became true within `timeout`.
pub fn poll_until(timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let (deadline, mut interval) = (Instant::now() + timeout, Duration::from_millis(1));
    while !condition() {
        if Instant::now() >= deadline {
            return false;
        }
        sleep(interval);
        interval = MAX_POLL_INTERVAL.min(interval * 2);
    }
    true
}
