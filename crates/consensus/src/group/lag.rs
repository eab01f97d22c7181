//! How far a follower is behind its leader's commits, in time.

/// A follower *lags* if it takes longer than this to store the entries that were committed at one time.
pub const MAX_LAG_TICKS: usize = 20;
/// A learner can take this many of its log writes in addition.
const LEARNER_WRITE_COUNT: usize = 3;
/// Exceeds the checkpoint at the end of a snapshot.
pub const STALL_TICKS: usize = 300;

#[derive(Default)]
pub struct Lag {
    /// The commit index at the start of the current round, which ends when the follower has it.
    target_index: u64,
    round_ticks: usize,
    last_round_ticks: Option<usize>,
    matched_index: u64,
    /// How long the follower has lacked committed entries without receiving any.
    stalled_ticks: usize,
}

impl Lag {
    pub fn handle_tick(&mut self, matched_index: u64, commit_index: u64) {
        (self.round_ticks, self.stalled_ticks) = (self.round_ticks + 1, self.stalled_ticks + 1);
        if matched_index > self.matched_index || matched_index >= commit_index {
            self.record_progress();
        }
        if matched_index >= self.target_index {
            self.last_round_ticks = (self.target_index > 0).then_some(self.round_ticks);
            (self.target_index, self.round_ticks) = (commit_index, 0);
        }
        self.matched_index = matched_index;
    }

    pub fn record_progress(&mut self) {
        self.stalled_ticks = 0;
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled_ticks > STALL_TICKS
    }

    pub fn is_lagging(&self) -> bool {
        self.round_ticks.max(self.last_round_ticks.unwrap_or(0)) > MAX_LAG_TICKS
    }

    /// Whether the lag is known, and no more than log writes of `write_ticks` explain.
    pub fn is_bounded(&self, write_ticks: usize) -> bool {
        let max_ticks = MAX_LAG_TICKS.saturating_add(write_ticks.saturating_mul(LEARNER_WRITE_COUNT));
        self.last_round_ticks.is_some_and(|ticks| ticks.max(self.round_ticks) <= max_ticks)
    }
}
