//! The grace period between dropping a padded page and changing the size (K9d).
//!
//! Before Linux 6, a `read` can sleep on another thread's fill, and then use that page with a newer size although it has been
//! dropped. A thread's next request proves that it has left the page.

use std::time::Duration;

use pandofs_runtime::HashMap;

use super::UNKNOWN_THREAD;

/// A thread that a fill has woken is assumed to run within this time.
const GRACE_PERIOD: Duration = Duration::from_millis(50);
/// After a grace period, fills wait for this multiple of its duration, so that they cannot throttle a writer.
const FILL_DELAY_FACTOR: u32 = 3;
/// A thread that has sent no request for this long no longer counts as a reader.
const READER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
pub enum ReaderEvent {
    ReadArrived { thread: u32 },
    ReadAnswered { thread: u32 },
    EditArrived { thread: u32 },
    PagePadded,
    GracePeriodEnded { start_time: Duration },
}

#[derive(Default)]
pub struct Readers {
    /// The time of the last reply to each thread. `None` while its request is in the mount.
    reply_times: HashMap<u32, Option<Duration>>,
    padding_time: Option<Duration>,
    next_fill_time: Duration,
}

impl Readers {
    pub fn handle_event(&mut self, event: ReaderEvent, now: Duration) {
        match event {
            ReaderEvent::ReadArrived { thread } => {
                self.reply_times.retain(|_, time| time.is_none_or(|time| now < time + READER_TIMEOUT));
                self.reply_times.insert(thread, None);
            }
            ReaderEvent::ReadAnswered { thread } => _ = self.reply_times.insert(thread, Some(now)),
            ReaderEvent::EditArrived { thread: UNKNOWN_THREAD } => {}
            ReaderEvent::EditArrived { thread } => _ = self.reply_times.remove(&thread),
            ReaderEvent::PagePadded => self.padding_time = Some(now),
            ReaderEvent::GracePeriodEnded { start_time } => {
                (self.padding_time, self.next_fill_time) = (None, now + (now - start_time) * FILL_DELAY_FACTOR);
            }
        }
    }

    /// The latest end of the grace period, if one is needed.
    pub fn find_grace_deadline(&self) -> Option<Duration> {
        let has_several_readers = self.reply_times.len() > 1 || self.reply_times.contains_key(&UNKNOWN_THREAD);
        self.padding_time.filter(|_| has_several_readers).map(|time| time + GRACE_PERIOD)
    }

    pub fn has_running_read(&self) -> bool {
        self.reply_times.iter().any(|(&thread, time)| thread == UNKNOWN_THREAD || time.is_some())
    }

    pub fn get_next_fill_time(&self) -> Duration {
        self.next_fill_time
    }
}

#[cfg(test)]
mod tests {
    use super::ReaderEvent::*;
    use super::*;

    #[test]
    fn grace_period_lasts_until_each_of_several_readers_has_sent_a_request() {
        let (mut readers, start_time) = (Readers::default(), Duration::from_secs(1));
        for event in [ReadArrived { thread: 7 }, PagePadded, ReadAnswered { thread: 7 }] {
            readers.handle_event(event, start_time);
        }
        assert_eq!(readers.find_grace_deadline(), None);
        readers.handle_event(ReadArrived { thread: 8 }, start_time);
        assert_eq!(readers.find_grace_deadline(), Some(start_time + GRACE_PERIOD));
        assert!(readers.has_running_read());
        readers.handle_event(ReadArrived { thread: 7 }, start_time);
        assert!(!readers.has_running_read());
        readers.handle_event(GracePeriodEnded { start_time }, Duration::from_millis(1010));
        assert_eq!((readers.find_grace_deadline(), readers.get_next_fill_time()), (None, Duration::from_millis(1040)));
    }
}
