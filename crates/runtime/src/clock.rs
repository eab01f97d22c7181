//! The hybrid logical clock that orders transactions.

use std::cell::Cell;

use crate::SharedRuntime;

/// Follows the wall clock in nanoseconds, but never decreases and never falls below an observed timestamp.
pub struct HybridClock {
    runtime: SharedRuntime,
    highest: Cell<u64>,
}

impl HybridClock {
    pub fn new(runtime: SharedRuntime) -> Self {
        Self { runtime, highest: Cell::new(0) }
    }

    /// A timestamp greater than every one generated or observed so far.
    pub fn generate_timestamp(&self) -> u64 {
        let timestamp = self.runtime.get_wall_time().max(self.highest.get() + 1);
        self.highest.set(timestamp);
        timestamp
    }

    pub fn observe_timestamp(&self, timestamp: u64) {
        self.highest.set(self.highest.get().max(timestamp));
    }

    /// Can lower the clock, so it is only for a client, which generates no timestamps.
    pub fn reset_timestamp(&self, timestamp: u64) {
        self.highest.set(timestamp);
    }

    /// The greatest timestamp generated or observed so far.
    pub fn get_highest_timestamp(&self) -> u64 {
        self.highest.get()
    }
}
