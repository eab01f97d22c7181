//! The inode numbers that programs see.
//!
//! The number of a directory changes when it is united with an older one, or split from it. `find`, `du` and `rm -r` compare
//! it with the one that they saw on their way down, and stop if it differs. So a thread keeps the number that was shown at
//! the start of its *traversal*, which lasts from its first `readdir` until it has closed all directories.

use std::cell::RefCell;
use std::time::Duration;

use pandofs_client::Inode;
use pandofs_runtime::HashMap;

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
    /// Of the directories in the kernel's cache.
    histories: RefCell<HashMap<Inode, History>>,
    /// By thread.
    traversals: RefCell<HashMap<u32, Traversal>>,
}

impl InodeNumbers {
    pub fn new(is_narrow: bool) -> Self {
        Self { is_narrow, ..Self::default() }
    }

    /// The high bits name a shard and a site, whose inodes keep distinct numbers. Others collide at random.
    pub fn narrow_number(&self, number: u64) -> u64 {
        if !self.is_narrow {
            return number;
        }
        let offset = (number >> NARROW_BITS).wrapping_mul(MULTIPLIER) >> NARROW_BITS;
        // Some programs skip an entry with number 0.
        u64::from((number as u32).wrapping_add(offset as u32).max(1))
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
            traversals.values().filter_map(|traversal| traversal.start_time).any(|start| start <= shown.end_time)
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
    pub fn find_previous_number(&self, directory: Inode, thread_id: u32) -> Option<u64> {
        let start_time = self.traversals.borrow().get(&thread_id)?.start_time?;
        let histories = self.histories.borrow();
        let shown = histories.get(&directory)?.previous.iter().find(|shown| start_time <= shown.end_time)?;
        Some(self.narrow_number(shown.number))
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
        assert_eq!([early_thread, late_thread].map(|id| numbers.find_previous_number(DIRECTORY, id)), [Some(11), None]);
        numbers.record_close(early_thread);
        assert!(numbers.observe_number(DIRECTORY, 5, Duration::from_secs(5)));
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
