//! Decides whether a write that has found the disks full waits, because the site is about to free space.
//!
//! The first such write starts a wait. It ends when there is space again, or when a round of collection that has started later finds that
//! no more will become free and the segments have been compacted. Writes then fail at once, until a round has freed something.

use std::time::Duration;

use crate::protocol::SweepOrder;

/// A wait ends this long after its start, or after the last round that has found evictable chunks. Freed chunks do not extend
/// it, because small deletions can go on for ever without making room.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);
/// With this much space, the disks are no longer full.
const MIN_RECOVERED_BYTES: u64 = 4 << 20;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    HasSpace,
    AwaitingRound {
        after_epoch: u64,
    },
    /// No pass has started since the last sweep.
    AwaitingCompaction,
    Compacting,
    Exhausted,
}

#[derive(Default)]
pub struct ExpectedSpace {
    state: State,
    deadline: Duration,
    /// Whether the wait is for the deletion of snapshots.
    has_evictable_chunks: bool,
}

impl ExpectedSpace {
    /// Call after a successful write.
    pub fn record_space(&mut self, available_bytes: u64) {
        if available_bytes >= MIN_RECOVERED_BYTES {
            self.state = State::HasSpace;
        }
    }

    /// Returns whether writes now wait for a pass of compaction.
    pub fn record_sweep(&mut self, order: &SweepOrder, has_freed: bool, has_deferred: bool, now: Duration) -> bool {
        self.has_evictable_chunks =
            order.has_evictable_chunks || self.has_evictable_chunks && self.state != State::HasSpace;
        if has_freed && self.state == State::Exhausted || order.has_evictable_chunks {
            self.deadline = now + PROGRESS_TIMEOUT;
        }
        let may_free_more = has_deferred || order.has_temporary_references || order.has_evictable_chunks;
        self.state = match self.state {
            State::HasSpace => State::HasSpace,
            State::AwaitingRound { after_epoch } if may_free_more || order.epoch <= after_epoch => self.state,
            _ if order.has_evictable_chunks => State::AwaitingRound { after_epoch: order.epoch },
            State::AwaitingRound { .. } => State::AwaitingCompaction,
            _ if has_freed => State::AwaitingCompaction,
            state => state,
        };
        self.state == State::AwaitingCompaction
    }

    pub fn record_compaction_start(&mut self) {
        if self.state == State::AwaitingCompaction {
            self.state = State::Compacting;
        }
    }

    pub fn record_compaction_end(&mut self) {
        if self.state == State::Compacting {
            self.state = State::Exhausted;
        }
    }

    /// `epoch` is the node's. Other nodes wait only for snapshots: they repeat their writes anyway, and a reader can be waiting for them.
    pub fn should_defer_write(&mut self, is_from_client: bool, epoch: u64, now: Duration) -> bool {
        if self.state == State::HasSpace {
            (self.state, self.deadline) = (State::AwaitingRound { after_epoch: epoch }, now + PROGRESS_TIMEOUT);
        } else if now >= self.deadline {
            self.state = State::Exhausted;
        }
        self.state != State::Exhausted && (is_from_client || self.has_evictable_chunks)
    }
}

#[cfg(test)]
mod tests {
    use pandofs_transport::ChunkNodes;

    use super::*;

    const START: Duration = Duration::ZERO;

    fn create_order(epoch: u64, has_evictable_chunks: bool, has_temporary_references: bool) -> SweepOrder {
        let chunk_nodes = ChunkNodes { epoch: 0, current: (0..3).collect(), previous: Vec::new() };
        SweepOrder { epoch, chunk_nodes, has_evictable_chunks, has_temporary_references }
    }

    #[test]
    fn a_client_waits_for_a_later_round_that_expects_nothing_and_for_its_compaction() {
        let mut space = ExpectedSpace::default();
        assert!(space.should_defer_write(true, 5, START) && !space.should_defer_write(false, 5, START));
        assert!(!space.record_sweep(&create_order(5, false, false), false, false, START));
        assert!(!space.record_sweep(&create_order(6, false, true), false, false, START));
        for epoch in [7, 8] {
            space.record_compaction_start();
            assert!(space.record_sweep(&create_order(epoch, false, false), epoch == 8, false, START));
            space.record_compaction_end();
            assert!(space.should_defer_write(true, epoch, START), "that pass has started before the sweep");
            space.record_compaction_start();
            space.record_compaction_end();
            space.record_space(MIN_RECOVERED_BYTES - 1);
            assert!(!space.should_defer_write(true, epoch, START));
        }
        space.record_space(MIN_RECOVERED_BYTES);
        assert!(space.should_defer_write(true, 8, START));
    }

    #[test]
    fn freed_chunks_do_not_extend_a_wait_but_start_the_next_one() {
        let mut space = ExpectedSpace::default();
        assert!(space.should_defer_write(true, 0, START));
        space.record_sweep(&create_order(1, false, true), true, false, PROGRESS_TIMEOUT / 2);
        assert!(!space.should_defer_write(true, 1, PROGRESS_TIMEOUT));
        space.record_sweep(&create_order(2, false, true), true, false, PROGRESS_TIMEOUT);
        assert!(space.should_defer_write(true, 2, PROGRESS_TIMEOUT));
    }

    #[test]
    fn evictable_chunks_extend_the_wait() {
        let mut space = ExpectedSpace::default();
        assert!(space.should_defer_write(true, 0, START));
        space.record_sweep(&create_order(1, false, true), false, true, PROGRESS_TIMEOUT / 2);
        assert!(!space.should_defer_write(true, 1, PROGRESS_TIMEOUT));
        space.record_sweep(&create_order(2, true, false), false, false, PROGRESS_TIMEOUT);
        assert!(space.should_defer_write(false, 2, PROGRESS_TIMEOUT));
        assert!(!space.should_defer_write(true, 2, 2 * PROGRESS_TIMEOUT));
    }
}
