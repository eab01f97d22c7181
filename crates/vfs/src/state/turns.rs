//! How long a mappable node keeps its pages after a recall.
//!
//! Only one mount can have such pages, even if no process stores to them, so mounts take *turns*. Each turn starts without
//! pages. While the file stays unchanged and each turn ends in the middle of the accesses, the turns grow, so that the
//! processes spend their time on accesses and not on fills. See `journal/open-file-layer.md`.

use std::time::Duration;

use pandofs_client::VersionId;

/// Lets a faulting thread make its access.
const MIN_HOLD_TIME: Duration = Duration::from_millis(2);
const MAX_TURN_TIME: Duration = Duration::from_millis(64);
/// A fill that follows the end of a turn within this time shows that the pages were in use.
const REFILL_TIME: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug)]
pub enum TurnEvent {
    /// `version` is `None` if the file has unsaved edits.
    Filled {
        arrival_time: Duration,
        version: Option<VersionId>,
    },
    AllDropped,
}

#[derive(Default)]
pub struct Turns {
    /// `None` between turns.
    start_time: Option<Duration>,
    duration: Duration,
    last_end_time: Duration,
    version: Option<VersionId>,
}

impl Turns {
    pub fn handle_event(&mut self, event: TurnEvent, now: Duration) {
        match event {
            TurnEvent::Filled { arrival_time, version } if self.start_time.is_none() => {
                self.duration = if version.is_none() || version != self.version {
                    Duration::ZERO
                } else if arrival_time < self.last_end_time + REFILL_TIME {
                    (self.duration * 2).clamp(MIN_HOLD_TIME * 2, MAX_TURN_TIME)
                } else {
                    self.duration / 2
                };
                (self.start_time, self.version) = (Some(now), version);
            }
            TurnEvent::Filled { .. } => {}
            TurnEvent::AllDropped => (self.start_time, self.last_end_time) = (None, now),
        }
    }

    /// For a recall that arrives at `now`.
    pub fn get_hold_time(&self, now: Duration) -> Duration {
        let remaining_time = self.start_time.map(|start_time| (start_time + self.duration).saturating_sub(now));
        remaining_time.unwrap_or_default().max(MIN_HOLD_TIME)
    }
}
