//! The inode numbers that programs see.
//!
//! The number of a directory changes when it is united with an older one, or split from it. `find`, `du` and `rm -r` compare
//! it with the one that they saw on their way down, and stop if it differs. So a thread keeps the number that was shown at
//! the start of its *traversal*, which lasts from its first `readdir` until it has closed all directories.
//!
//! Their first `stat` precedes that, and the kernel can answer it from its cache. So in a process that has just
//! started, a traversal begins with the process. An older one must see the new number, because it can be comparing it with another site's.

use std::cell::RefCell;
use std::time::Duration;

use nix::time::ClockId;
use nix::unistd::{SysconfVar, sysconf};
use pandofs_client::Inode;
use pandofs_runtime::HashMap;

use crate::threads::read_process_id;

/// The time in which a tool is assumed to reach its first `readdir`.
const STARTUP_TIME: Duration = Duration::from_millis(250);
const NARROW_BITS: u32 = 32;
/// An odd constant with evenly spread bits.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Clone, Copy)]
struct ShownNumber {
    number: u64,
    /// The last time at which a program can have seen it.
    end_time: Duration,
}

struct History {
    /// From the oldest.
    previous: Vec<ShownNumber>,
    current: ShownNumber,
}

#[derive(Default)]
struct Traversal {
    open_count: usize,
    start_time: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct InodeNumbers {
    /// Whether numbers must fit 32 bits.
    pub is_narrow: bool,
    /// The inode number behind each 32-bit number that has been shown.
    wide_numbers: RefCell<HashMap<u32, u64>>,
    /// Of the directories in the kernel's cache.
    histories: RefCell<HashMap<Inode, History>>,
    /// By thread.
    traversals: RefCell<HashMap<u32, Traversal>>,
}

impl InodeNumbers {
    pub fn new(is_narrow: bool) -> Self {
        Self { is_narrow, ..Self::default() }
    }

    /// The high bits name a shard and a site, whose inodes keep distinct numbers. If others collide, the later one gets the
    /// next free number of its own sequence.
    pub fn narrow_number(&self, number: u64) -> u64 {
        if !self.is_narrow {
            return number;
        }
        let offset = (number >> NARROW_BITS).wrapping_mul(MULTIPLIER) >> NARROW_BITS;
        let (mut narrow, mut wide_numbers) =
            ((number as u32).wrapping_add(offset as u32), self.wide_numbers.borrow_mut());
        // Some programs skip an entry with number 0.
        while narrow == 0 || *wide_numbers.entry(narrow).or_insert(number) != number {
            narrow = narrow.wrapping_add(MULTIPLIER as u32);
        }
        narrow.into()
    }

    /// Records that `directory` has `number`. Returns whether that holds for all threads, so that the kernel may cache it.
    pub fn observe_number(&self, directory: Inode, number: u64, now: Duration) -> bool {
        let (mut histories, shown) = (self.histories.borrow_mut(), ShownNumber { number, end_time: now });
        let history = histories.entry(directory).or_insert(History { previous: Vec::new(), current: shown });
        if history.current.number != number {
            let previous = std::mem::replace(&mut history.current, shown);
            history.previous.push(ShownNumber { end_time: previous.end_time.min(now), ..previous });
        }
        history.current.end_time = history.current.end_time.max(now);
        history.previous.retain(|shown| {
            let traversals = self.traversals.borrow();
            let start_times = traversals.values().filter_map(|traversal| traversal.start_time);
            start_times.chain([now]).any(|start| start <= shown.end_time + STARTUP_TIME)
        });
        history.previous.is_empty()
    }

    /// The kernel shows the current number of `directory` until `end_time`.
    pub fn set_end_time(&self, directory: Inode, end_time: Duration) {
        self.histories.borrow_mut().entry(directory).and_modify(|history| history.current.end_time = end_time);
    }

    pub fn get_current_number(&self, directory: Inode) -> u64 {
        self.narrow_number(
            self.histories.borrow().get(&directory).map_or(directory.0, |history| history.current.number),
        )
    }

    /// The earlier number that `thread_id` must keep seeing.
    pub fn find_previous_number(&self, directory: Inode, thread_id: u32, now: Duration) -> Option<u64> {
        self.select_number(directory, thread_id, now, || read_process_age(thread_id))
    }

    /// Like [`Self::find_previous_number`], for an entry of a listing that has `number`.
    pub fn find_listed_number(&self, directory: Inode, number: u64, thread_id: u32, now: Duration) -> Option<u64> {
        // The listing can be older than the number that is shown, so it must not become part of the history.
        let current = self.histories.borrow().get(&directory)?.current;
        self.find_previous_number(directory, thread_id, now).or_else(|| {
            let is_kept = current.number != number
                && self.get_start_time(thread_id, now, || read_process_age(thread_id))? <= current.end_time;
            is_kept.then_some(current.number)
        })
    }

    fn select_number(
        &self,
        directory: Inode,
        thread_id: u32,
        now: Duration,
        read_age: impl FnOnce() -> Option<Duration>,
    ) -> Option<u64> {
        let histories = self.histories.borrow();
        let history = histories.get(&directory).filter(|history| !history.previous.is_empty())?;
        let start_time = self.get_start_time(thread_id, now, read_age)?;
        Some(history.previous.iter().find(|shown| start_time <= shown.end_time)?.number)
    }

    /// The start of the traversal of `thread_id`, if it has one.
    fn get_start_time(
        &self,
        thread_id: u32,
        now: Duration,
        read_age: impl FnOnce() -> Option<Duration>,
    ) -> Option<Duration> {
        let read_at = self.traversals.borrow().get(&thread_id).and_then(|traversal| traversal.start_time);
        let created_at = read_age().map(|age| now.saturating_sub(age));
        created_at.filter(|&created_at| read_at.unwrap_or(now) <= created_at + STARTUP_TIME).or(read_at)
    }

    pub fn remove_directory(&self, directory: Inode) {
        self.histories.borrow_mut().remove(&directory);
    }

    pub fn record_open(&self, thread_id: u32) {
        self.traversals.borrow_mut().entry(thread_id).or_default().open_count += 1;
    }

    /// `thread_id` is the one that has opened `directory`.
    pub fn record_read(&self, directory: Inode, thread_id: u32, now: Duration) {
        self.traversals.borrow_mut().entry(thread_id).or_default().start_time.get_or_insert(now);
        let mut histories = self.histories.borrow_mut();
        histories.entry(directory).and_modify(|history| history.current.end_time = history.current.end_time.max(now));
    }

    pub fn record_close(&self, thread_id: u32) {
        let mut traversals = self.traversals.borrow_mut();
        if let Some(traversal @ Traversal { open_count: 2.., .. }) = traversals.remove(&thread_id) {
            traversals.insert(thread_id, Traversal { open_count: traversal.open_count - 1, ..traversal });
        }
    }
}

/// The age of the process of `thread_id`. It is up to one clock tick too large.
///
/// The read waits for an `execve` only once that has ended the other threads, and so cannot while this one has a request.
fn read_process_age(thread_id: u32) -> Option<Duration> {
    const START_TIME_INDEX: usize = 19;
    let process_id = read_process_id(thread_id)?;
    let status = std::fs::read(format!("/proc/{process_id}/stat")).ok()?;
    // The name of the program precedes the fields, and can contain any byte.
    let fields = str::from_utf8(status.rsplit(|&byte| byte == b')').next()?).ok()?;
    let tick_count: u64 = fields.split_ascii_whitespace().nth(START_TIME_INDEX)?.parse().ok()?;
    let ticks_per_second = u64::try_from(sysconf(SysconfVar::CLK_TCK).ok()??).ok()?;
    let uptime = Duration::from(ClockId::CLOCK_BOOTTIME.now().ok()?);
    uptime.checked_sub(Duration::from_millis(tick_count * 1000 / ticks_per_second))
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIRECTORY: Inode = Inode(11);

    #[test]
    fn only_a_traversal_that_can_have_seen_a_number_keeps_it() {
        let (numbers, [early_thread, late_thread]) = (InodeNumbers::default(), [1, 2]);
        let start_traversal = |thread_id, seconds| {
            numbers.record_open(thread_id);
            numbers.record_read(Inode::ROOT, thread_id, Duration::from_secs(seconds));
        };
        start_traversal(early_thread, 1);
        assert!(numbers.observe_number(DIRECTORY, 11, Duration::from_secs(2)));
        start_traversal(late_thread, 3);
        assert!(!numbers.observe_number(DIRECTORY, 5, Duration::from_secs(4)));
        let select_number = |id| numbers.select_number(DIRECTORY, id, Duration::from_secs(4), || None);
        assert_eq!([early_thread, late_thread].map(select_number), [Some(11), None]);
        [early_thread, late_thread].into_iter().for_each(|id| numbers.record_close(id));
        assert!(numbers.observe_number(DIRECTORY, 5, Duration::from_secs(5)));
    }

    #[test]
    fn process_that_starts_just_before_a_change_keeps_the_number_through_its_first_traversal() {
        let (numbers, to_time) = (InodeNumbers::default(), Duration::from_millis);
        let select_number = |thread_id, created_at, now| {
            numbers.select_number(DIRECTORY, thread_id, to_time(now), || Some(to_time(now - created_at)))
        };
        numbers.observe_number(DIRECTORY, 11, to_time(5000));
        assert!(!numbers.observe_number(DIRECTORY, 5, to_time(5100)));
        assert_eq!([1000, 4900, 5050].map(|created_at| select_number(1, created_at, 5100)), [None, Some(11), None]);
        numbers.record_open(1);
        numbers.record_read(Inode::ROOT, 1, to_time(5120));
        assert!(!numbers.observe_number(DIRECTORY, 5, to_time(9000)));
        assert_eq!([1, 2].map(|thread_id| select_number(thread_id, 4900, 9000)), [Some(11), None]);
        numbers.record_close(1);
        assert!(numbers.observe_number(DIRECTORY, 5, to_time(9000)));
    }

    #[test]
    fn new_thread_has_the_age_of_its_process() {
        let pause = Duration::from_millis(30);
        let earlier_age = read_process_age(std::process::id()).unwrap();
        std::thread::sleep(pause);
        let read_own_age = || read_process_age(nix::unistd::gettid().as_raw() as u32).unwrap();
        assert!(std::thread::spawn(read_own_age).join().unwrap() >= earlier_age + pause);
        assert_eq!(read_process_age(0), None);
    }

    #[test]
    fn colliding_inodes_get_distinct_and_stable_narrow_numbers() {
        let (numbers, first) = (InodeNumbers::new(true), 1 << 41);
        let second = numbers.narrow_number(first);
        let narrow = [first, second].map(|inode| numbers.narrow_number(inode));
        assert_ne!(narrow[0], narrow[1]);
        assert_eq!([first, second].map(|inode| numbers.narrow_number(inode)), narrow);
    }

    #[test]
    fn narrow_numbers_of_many_shards_and_sites_are_distinct() {
        let numbers = InodeNumbers::new(true);
        let prefixes = (0..36u64).flat_map(|shard| (0..5).map(move |site| (shard << 10 | site) << 41));
        let inodes = Vec::from_iter(prefixes.flat_map(|prefix| (1..1000).map(move |counter| prefix | counter)));
        let narrow = std::collections::BTreeSet::from_iter(inodes.iter().map(|&inode| numbers.narrow_number(inode)));
        assert_eq!(narrow.len(), inodes.len());
        assert!(narrow.iter().all(|&number| number > 0 && number <= u32::MAX.into()));
    }
}
