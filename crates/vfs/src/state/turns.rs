//! How long a mappable node keeps its pages after a recall.
//!
//! Only one mount can have such pages, even if no process stores to them, so mounts take *turns*. Each turn starts without
//! pages. While the file stays unchanged and each turn ends in the middle of the accesses, the turns grow, so that the
//! processes spend their time on accesses and not on fills. A turn also continues while a process scans the file.
//! See `journal/open-file-layer.md`.

use std::time::Duration;

use pandofs_client::VersionId;

/// Lets a faulting thread make its access.
const MIN_HOLD_TIME: Duration = Duration::from_millis(2);
const MAX_TURN_TIME: Duration = Duration::from_millis(64);
/// A fill that follows the end of a turn within this time shows that the pages were in use.
const REFILL_TIME: Duration = Duration::from_millis(5);
/// A scan continues for as long as each long fill follows the previous one within this time.
const SCAN_INTERVAL: Duration = Duration::from_millis(15);

#[derive(Clone, Copy, Debug)]
pub enum TurnEvent {
    /// `version` is `None` if the file has unsaved edits.
    Filled {
        arrival_time: Duration,
        version: Option<VersionId>,
    },
    /// A fill has had the size of a whole request.
    Scanned,
    AllDropped,
}

#[derive(Default)]
pub struct Turns {
    /// `None` between turns.
    start_time: Option<Duration>,
    duration: Duration,
    scan_end_time: Duration,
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
            TurnEvent::Scanned => self.scan_end_time = now + SCAN_INTERVAL,
            TurnEvent::AllDropped => (self.start_time, self.last_end_time) = (None, now),
        }
    }

    /// The end of the turn after a recall at `recall_time`. Further fills can delay it.
    pub fn get_end_time(&self, recall_time: Duration) -> Duration {
        let end_time = self.start_time.map(|start_time| (start_time + self.duration).max(self.scan_end_time));
        end_time.unwrap_or_default().clamp(recall_time + MIN_HOLD_TIME, recall_time + MAX_TURN_TIME)
    }
}
