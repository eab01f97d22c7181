//! Durations that neither a step of a wall clock nor an outage can shorten.

use std::time::Duration;

/// A longer interval between two updates is a pause of the caller.
const MAX_UPDATE_INTERVAL: Duration = Duration::from_secs(2);

/// Measures the monotonic time during which a condition holds.
#[derive(Default)]
pub(crate) struct ActiveClock {
    elapsed: Duration,
    /// The time of the last update, if the condition held then.
    active_at: Option<Duration>,
}

impl ActiveClock {
    /// Returns the total time for which the condition has held.
    pub fn advance(&mut self, now: Duration, is_active: bool) -> Duration {
        if let Some(previous) = std::mem::replace(&mut self.active_at, is_active.then_some(now)).filter(|_| is_active) {
            self.elapsed += now.saturating_sub(previous).min(MAX_UPDATE_INTERVAL);
        }
        self.elapsed
    }
}
