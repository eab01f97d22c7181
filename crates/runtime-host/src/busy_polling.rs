//! Keeps an event loop from sleeping while its next event is expected soon.
//!
//! Waking a thread on an idle core takes about 40 µs on a virtual machine, which is more than most requests need. Polling
//! occupies a core instead, so it is done only while most cores are idle. See `journal/mount-latency.md`.
//!
//! A mount knows when a program makes one call after another. It then sends a *hint* with each request, and nodes pass that on, so
//! that all event loops on the path of those calls poll. See `journal/polling-nodes.md`.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use crate::idle_cores::has_idle_cores;
use crate::load;
use crate::turns::measure_turns;

/// Longer than a commit on a fast disk.
const POLLING_TIME: Duration = Duration::from_micros(1500);
/// A shorter turn of the event loop has found no event, and does not count as utilization.
const EMPTY_TURN_TIME: Duration = Duration::from_micros(5);
/// From a client to the coordinator of its call, to a participant, and to a follower.
const MAX_HOP_COUNT: u8 = 3;

thread_local! {
    static POLLER: Rc<BusyPoller> = Rc::default();
}

#[derive(Default)]
pub struct BusyPoller {
    /// Set while the polling task runs.
    end_time: Cell<Option<Instant>>,
    /// The hop count of the hints that this event loop sends, and until when it does.
    hint: Cell<Option<(u8, Instant)>>,
}

/// The hop count for a request that is sent now, if it needs a hint.
pub(crate) fn find_hint_hop_count() -> Option<u8> {
    POLLER.with(|poller| poller.find_hop_count(Instant::now))
}

/// The caller must be a task of the event loop.
pub(crate) fn handle_hint(hop_count: u8) {
    POLLER.with(|poller| poller.start_polling(hop_count.min(MAX_HOP_COUNT).saturating_sub(1)));
}

/// `None` unless this event loop polls.
pub(crate) fn get_polling_end() -> Option<Instant> {
    POLLER.with(|poller| poller.end_time.get())
}

impl BusyPoller {
    /// That of the event loop on this thread.
    pub fn new() -> Rc<Self> {
        POLLER.with(Rc::clone)
    }

    /// The caller must be a task of the event loop.
    pub fn expect_event(self: &Rc<Self>) {
        self.start_polling(MAX_HOP_COUNT);
    }

    fn start_polling(self: &Rc<Self>, hop_count: u8) {
        let now = Instant::now();
        self.record_hop_count(hop_count, now);
        if has_idle_cores() && self.end_time.replace(Some(now + POLLING_TIME)).is_none() {
            tokio::task::spawn_local(measure_turns(self.clone().poll_events()));
        }
    }

    /// A lower `hop_count` does not prolong a higher one, so that nodes cannot keep each other polling.
    fn record_hop_count(&self, hop_count: u8, now: Instant) {
        if self.find_hop_count(|| now).is_none_or(|current| hop_count >= current) {
            self.hint.set(Some((hop_count, now + POLLING_TIME)));
        }
    }

    fn find_hop_count(&self, get_time: impl FnOnce() -> Instant) -> Option<u8> {
        self.hint.update(|hint| hint.filter(|&(hop_count, end_time)| hop_count > 0 && get_time() < end_time));
        self.hint.get().map(|(hop_count, _)| hop_count)
    }

    async fn poll_events(self: Rc<Self>) {
        while self.end_time.get().is_some_and(|end_time| Instant::now() < end_time) {
            let start = Instant::now();
            load::record_park();
            tokio::task::yield_now().await;
            if start.elapsed() < EMPTY_TURN_TIME {
                load::record_unpark();
            }
        }
        self.end_time.set(None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::idle_cores::LAST_CHECK;
    use crate::run_on_runtime;

    #[test]
    fn two_nodes_stop_sending_hints_after_the_last_one_of_a_client() {
        let (pollers, start) = ([BusyPoller::default(), BusyPoller::default()], Instant::now());
        pollers[0].record_hop_count(MAX_HOP_COUNT - 1, start);
        let exchange_hint = |step: u32| {
            let (sender_index, now) = (step as usize % 2, start + POLLING_TIME / 4 * step);
            let hop_count = pollers[sender_index].find_hop_count(|| now);
            hop_count.inspect(|count| pollers[1 - sender_index].record_hop_count(count - 1, now)).unwrap_or(0)
        };
        assert_eq!(Vec::from_iter((0..10).map(exchange_hint)), [2, 1, 2, 1, 0, 1, 0, 0, 0, 0]);
    }

    #[test]
    fn polling_ends_without_further_events() {
        run_on_runtime(async |runtime| {
            let poller = Rc::new(BusyPoller::default());
            LAST_CHECK.set((true, Instant::now() + Duration::from_secs(3600)));
            poller.expect_event();
            assert_eq!(Rc::strong_count(&poller), 2);
            runtime.sleep(POLLING_TIME).await;
            for _ in 0..3 {
                runtime.yield_now().await;
            }
            assert_eq!(Rc::strong_count(&poller), 1);
        });
    }
}
