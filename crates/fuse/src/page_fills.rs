//! Finds the cached writes whose pages the kernel may have read again before it sent the write.
//!
//! The kernel copies a write into its pages and unlocks them before it queues the request. They can be dropped in between, and
//! another thread can fill them with the old bytes. The lock of the file orders that after the previous write.

use std::cell::RefCell;
use std::ops::Range;

/// Further fills count as one of the whole file.
const MAX_FILL_COUNT: usize = 64;

/// The thread and the range of each read into the page cache since the last write.
#[derive(Default)]
pub(crate) struct PageFills(RefCell<Vec<(u32, Range<u64>)>>);

impl PageFills {
    pub fn record_fill(&self, thread_id: u32, range: Range<u64>) {
        let mut fills = self.0.borrow_mut();
        if fills.len() < MAX_FILL_COUNT { fills.push((thread_id, range)) } else { fills[0] = (0, 0..u64::MAX) }
    }

    /// Returns whether the pages can lack this write. Threads outside the PID namespace all have the id 0.
    pub fn record_write(&self, thread_id: u32, range: Range<u64>) -> bool {
        let is_overtaking = |(reader_id, filled): &(u32, Range<u64>)| {
            (*reader_id != thread_id || thread_id == 0) && filled.start < range.end && range.start < filled.end
        };
        self.0.take().iter().any(is_overtaking)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_overlapping_fill_of_another_thread_since_the_last_write_counts() {
        for (reader_id, writer_id, offset, expected) in
            [(1, 2, 0, true), (0, 0, 0, true), (1, 1, 0, false), (1, 2, 4096, false)]
        {
            let fills = PageFills::default();
            fills.record_fill(reader_id, 0..4096);
            assert_eq!(fills.record_write(writer_id, offset..offset + 8), expected);
            assert!(!fills.record_write(3, 0..8));
        }
    }
}
