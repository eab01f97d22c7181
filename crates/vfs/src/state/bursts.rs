//! How long a node that is being appended to keeps its delegation after a recall.
//!
//! A handover costs a commit. If mounts wait for one log, each would get a single line in for that price. So a *burst*, in which
//! each append follows the previous one promptly, may continue for a similar time. See `journal/writing-tools.md`.

use std::time::Duration;

/// The longest time from the end of an append to the arrival of the next one of its burst. A handover takes longer. The first gap
/// of a turn includes an update of the kernel's size.
const MAX_GAP: Duration = Duration::from_millis(1);
const MAX_HOLD_TIME: Duration = Duration::from_millis(3);

#[derive(Clone, Copy, Debug)]
pub enum BurstEvent {
    AppendArrived,
    AppendEnded,
}

#[derive(Default)]
pub struct Bursts {
    last_end_time: Option<Duration>,
    /// Whether the last append has continued a burst. It can have waited for the delegation since.
    is_continued: bool,
}

impl Bursts {
    pub fn handle_event(&mut self, event: BurstEvent, now: Duration) {
        match event {
            BurstEvent::AppendArrived => self.is_continued = self.last_end_time.is_some_and(|end| now <= end + MAX_GAP),
            BurstEvent::AppendEnded => self.last_end_time = Some(now),
        }
    }

    /// The end of the burst after a recall at `recall_time`. Further appends can delay it.
    pub fn get_end_time(&self, recall_time: Duration) -> Duration {
        let last_end_time = self.last_end_time.filter(|_| self.is_continued);
        last_end_time.map_or(Duration::ZERO, |end| (end + MAX_GAP).min(recall_time + MAX_HOLD_TIME))
    }
}
