//! How long this node's disk delays new entries, in ticks: by a log write, or by a checkpoint.

/// A write counts for one to two times this long.
const WINDOW_TICKS: usize = 100;
/// A checkpoint delays only merges until the write buffer is full, so it counts from this age on.
const NORMAL_CHECKPOINT_TICKS: usize = 50;

#[derive(Default)]
pub struct WriteLatency {
    /// The age of the write that is in progress.
    pub current_ticks: usize,
    /// The age of the checkpoint that is in progress.
    pub checkpoint_ticks: usize,
    /// How long the write buffer has been full.
    full_buffer_ticks: usize,
    /// The longest write of the previous window, and of this one.
    peak_ticks: [usize; 2],
    window_ticks: usize,
}

impl WriteLatency {
    pub fn handle_tick(&mut self, is_writing: bool, is_checkpointing: bool, is_buffer_full: bool) {
        self.checkpoint_ticks += usize::from(is_checkpointing);
        self.full_buffer_ticks = if is_buffer_full { self.full_buffer_ticks + 1 } else { 0 };
        self.current_ticks += usize::from(is_writing);
        self.window_ticks += 1;
        // A slow disk must complete a few writes in each window.
        if self.window_ticks >= WINDOW_TICKS.max(4 * self.peak_ticks[1]) {
            (self.peak_ticks, self.window_ticks) = ([self.peak_ticks[1], 0], 0);
        }
        self.peak_ticks[1] = self.peak_ticks[1].max(self.get_delay_ticks());
    }

    pub fn get_delay_ticks(&self) -> usize {
        self.current_ticks
            .max(self.full_buffer_ticks)
            .max(self.checkpoint_ticks.saturating_sub(NORMAL_CHECKPOINT_TICKS))
    }

    /// The longest recent write.
    pub fn get_peak_ticks(&self) -> usize {
        self.peak_ticks[0].max(self.peak_ticks[1])
    }
}
