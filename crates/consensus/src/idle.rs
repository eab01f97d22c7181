//! Detects that a node writes too little for size thresholds to release its disk space.

/// The growth of the log is measured over this many ticks.
const INTERVAL_TICKS: u32 = 100;

#[derive(Default)]
pub struct IdleDetector {
    tick_count: u32,
    /// The value of `written_bytes` at the start of the interval.
    start_bytes: u64,
    is_idle: bool,
}

impl IdleDetector {
    /// Returns whether `written_bytes` has grown by less than `threshold_bytes` in both the last complete interval and
    /// the current one.
    pub fn handle_tick(&mut self, written_bytes: u64, threshold_bytes: u64) -> bool {
        let is_below_threshold = written_bytes - self.start_bytes < threshold_bytes;
        self.is_idle &= is_below_threshold;
        self.tick_count += 1;
        if self.tick_count == INTERVAL_TICKS {
            *self = Self { tick_count: 0, start_bytes: written_bytes, is_idle: is_below_threshold };
        }
        self.is_idle
    }
}
