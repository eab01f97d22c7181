//! Decides whether a write that has found the disk full waits, because the site is about to delete snapshots for it.

use std::time::Duration;

/// Writes are refused after this long without a sweep, since the collector is then failing.
const SWEEP_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Source {
    #[default]
    None,
    /// The last sweep has kept chunks only for evictable snapshots.
    Snapshots,
    /// A sweep has freed those, and no pass of compaction has started since.
    DueCompaction,
    RunningCompaction,
}

#[derive(Default)]
pub struct ExpectedSpace {
    source: Source,
    /// When the first write since the last sweep had to wait.
    waiting_since: Option<Duration>,
}

impl ExpectedSpace {
    /// Call at the end of a round. Returns whether writes now wait for a pass of compaction.
    pub fn record_sweep(&mut self, has_evictable_chunks: bool) -> bool {
        self.waiting_since = None;
        if has_evictable_chunks {
            self.source = Source::Snapshots;
        } else if self.source == Source::Snapshots {
            self.source = Source::DueCompaction;
        }
        self.source == Source::DueCompaction
    }

    pub fn record_compaction_start(&mut self) {
        if self.source == Source::DueCompaction {
            self.source = Source::RunningCompaction;
        }
    }

    pub fn record_compaction_end(&mut self) {
        if self.source == Source::RunningCompaction {
            self.source = Source::None;
        }
    }

    pub fn should_defer_write(&mut self, now: Duration) -> bool {
        self.source != Source::None && now < *self.waiting_since.get_or_insert(now) + SWEEP_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_wait_until_the_evicted_chunks_are_compacted_or_the_sweeps_stop() {
        let mut space = ExpectedSpace::default();
        assert!(!space.record_sweep(false) && !space.should_defer_write(Duration::ZERO));
        space.record_sweep(true);
        assert!(space.should_defer_write(Duration::ZERO) && !space.should_defer_write(SWEEP_TIMEOUT));
        space.record_compaction_start();
        assert!(space.record_sweep(false));
        space.record_compaction_end();
        assert!(space.should_defer_write(SWEEP_TIMEOUT), "that pass has started before the sweep");
        space.record_compaction_start();
        space.record_compaction_end();
        assert!(!space.should_defer_write(SWEEP_TIMEOUT));
    }
}
