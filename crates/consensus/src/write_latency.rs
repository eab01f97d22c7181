//! How long this node's log writes take, in ticks.

/// A write counts for one to two times this long.
const WINDOW_TICKS: usize = 100;

#[derive(Default)]
pub struct WriteLatency {
    /// The age of the write that is in progress.
    pub current_ticks: usize,
    /// The longest write of the previous window, and of this one.
    peak_ticks: [usize; 2],
    window_ticks: usize,
}

impl WriteLatency {
    pub fn handle_tick(&mut self, is_writing: bool) {
        self.current_ticks += usize::from(is_writing);
        self.window_ticks += 1;
        // A slow disk must complete a few writes in each window.
        if self.window_ticks >= WINDOW_TICKS.max(4 * self.peak_ticks[1]) {
            (self.peak_ticks, self.window_ticks) = ([self.peak_ticks[1], 0], 0);
        }
        self.peak_ticks[1] = self.peak_ticks[1].max(self.current_ticks);
    }

    /// The longest recent write.
    pub fn get_peak_ticks(&self) -> usize {
        self.peak_ticks[0].max(self.peak_ticks[1])
    }
}
