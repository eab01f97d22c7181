//! The threads that can still hold the padded last page of a node after it has been dropped (K9e).
//!
//! A `read` takes its pages first, and the size of the file afterwards. If its thread is preempted in between while the file
//! grows, it returns the padding as data. So the size may change only once each reader has left that window, which its next
//! request proves, and so does the scheduler's account of it.
//!
//! While the kernel has valid attributes, a thread can read without any request, and only a search of all processes finds it.
//! So the attributes of a growing file get no timeout, and only the first of its appends needs that search.

use std::time::Duration;

use pandofs_runtime::HashMap;

use super::UNKNOWN_THREAD;
use super::readers::ReaderEvent;

/// The window takes under a microsecond. The rest covers interrupts, which can count as run time.
const MIN_RUN_TIME: Duration = Duration::from_micros(200);
/// The attributes get no timeout for this long after a change of size.
pub const GROWTH_TIME: Duration = Duration::from_secs(1);
/// At this number of threads, the half with the oldest requests is forgotten.
const MAX_THREAD_COUNT: usize = 512;

#[derive(Default)]
pub struct Padding {
    is_cached: bool,
    /// The number of the last request of each thread that has opened or read the node.
    request_numbers: HashMap<u32, u64>,
    request_count: u64,
    last_editor: u32,
    /// Whether every `read` since the last search has sent a request.
    knows_all_readers: bool,
    growth_end: Duration,
}

impl Padding {
    pub fn handle_event(&mut self, event: ReaderEvent) {
        match event {
            ReaderEvent::ReadArrived { thread } => self.record_reader(thread),
            ReaderEvent::EditArrived { thread } => self.last_editor = thread,
            ReaderEvent::PagePadded => self.is_cached = true,
            ReaderEvent::ReadAnswered { .. } | ReaderEvent::GracePeriodEnded { .. } => {}
        }
    }

    /// Call before the first handle of a file that is growing, and expire its attributes. No thread can have a page yet.
    pub fn continue_growth(&mut self, growth_time: Duration) {
        (self.knows_all_readers, self.growth_end) = (true, growth_time + GROWTH_TIME);
    }

    /// The last change of size, if it still keeps the attributes from getting a timeout.
    pub fn find_growth_time(&self, now: Duration) -> Option<Duration> {
        (now < self.growth_end).then(|| self.growth_end - GROWTH_TIME)
    }

    pub fn record_reader(&mut self, thread: u32) {
        if thread == UNKNOWN_THREAD {
            return;
        }
        self.request_count += 1;
        self.request_numbers.insert(thread, self.request_count);
        if self.request_numbers.len() >= MAX_THREAD_COUNT {
            let mut numbers = Vec::from_iter(self.request_numbers.values().copied());
            let median = *numbers.select_nth_unstable(MAX_THREAD_COUNT / 2).1;
            self.request_numbers.retain(|_, number| *number >= median);
        }
    }

    /// Returns `lease`, or zero while each `read` must name its thread.
    pub fn limit_attribute_lease(&mut self, lease: Duration, now: Duration) -> Duration {
        let lease = if now < self.growth_end { Duration::ZERO } else { lease };
        self.knows_all_readers &= lease.is_zero();
        lease
    }

    /// Call after the page has been dropped. If it returns `true`, expire the attributes and search for further readers.
    pub fn start_size_change(&mut self, now: Duration) -> bool {
        if self.is_cached {
            self.growth_end = now + GROWTH_TIME;
        }
        self.is_cached && !self.knows_all_readers
    }

    pub fn finish_search(&mut self, threads: Vec<u32>, now: Duration) {
        threads.into_iter().for_each(|thread| self.record_reader(thread));
        self.knows_all_readers = now < self.growth_end;
    }

    /// Call after the page has been dropped. `is_edit_running` tells whether the last editor is waiting for its reply.
    pub fn list_holders(&self, is_edit_running: bool) -> Vec<Holder> {
        let may_hold = |thread| self.is_cached && !(is_edit_running && thread == self.last_editor);
        let readers = self.request_numbers.iter().filter(|&(&thread, _)| may_hold(thread));
        Vec::from_iter(readers.map(|(&thread, &request_number)| Holder {
            thread,
            request_number,
            first_run_time: None,
        }))
    }

    pub fn has_sent_request(&self, holder: &Holder) -> bool {
        self.request_numbers.get(&holder.thread).is_some_and(|&number| number != holder.request_number)
    }

    /// Call once no holder remains.
    pub fn record_release(&mut self) {
        self.is_cached = false;
    }
}

/// A thread that can hold the dropped page.
pub struct Holder {
    pub thread: u32,
    request_number: u64,
    first_run_time: Option<Duration>,
}

impl Holder {
    /// Returns whether the thread can still hold the page. See [`Kernel::read_run_times`](crate::Kernel::read_run_times).
    pub fn observe_run_time(&mut self, run_time: Option<Duration>) -> bool {
        run_time.is_some_and(|time| time < *self.first_run_time.get_or_insert(time) + MIN_RUN_TIME)
    }
}

#[cfg(test)]
mod tests {
    use super::ReaderEvent::*;
    use super::*;

    #[test]
    fn reader_holds_a_padded_page_until_it_sends_a_request_runs_or_sleeps() {
        let mut padding = Padding::default();
        for event in [ReadArrived { thread: 7 }, ReadArrived { thread: 8 }, EditArrived { thread: 8 }] {
            padding.handle_event(event);
        }
        assert!(padding.list_holders(false).is_empty());
        padding.handle_event(PagePadded);
        assert_eq!([false, true].map(|is_edit_running| padding.list_holders(is_edit_running).len()), [2, 1]);
        let holder = &mut padding.list_holders(true)[0];
        let run_times = [Some(1000), Some(1199), Some(1200), None].map(|time| time.map(Duration::from_micros));
        assert_eq!(run_times.map(|time| holder.observe_run_time(time)), [true, true, false, false]);
        assert!(!padding.has_sent_request(holder));
        padding.handle_event(ReadArrived { thread: 7 });
        assert!(padding.has_sent_request(holder));
    }

    #[test]
    fn growing_file_needs_no_search_until_its_attributes_get_a_timeout() {
        let (mut padding, lease) = (Padding::default(), Duration::from_secs(5));
        padding.continue_growth(Duration::ZERO);
        padding.handle_event(PagePadded);
        assert_eq!(padding.limit_attribute_lease(lease, Duration::ZERO), Duration::ZERO);
        assert!(!padding.start_size_change(Duration::ZERO));
        assert_eq!(padding.limit_attribute_lease(lease, GROWTH_TIME), lease);
        assert!(padding.start_size_change(GROWTH_TIME));
    }

    #[test]
    fn only_the_latest_readers_are_kept() {
        let mut padding = Padding::default();
        (1..=2000).for_each(|thread| padding.record_reader(thread));
        assert!(padding.request_numbers.len() < MAX_THREAD_COUNT);
        assert!((1745..=2000).all(|thread| padding.request_numbers.contains_key(&thread)));
    }
}
