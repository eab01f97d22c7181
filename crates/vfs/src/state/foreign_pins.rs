//! Whether the direct read of another file system can have gone to pages that were dropped (K18).
//!
//! The mount gets no request for such a read, and cannot repeat it. It sees only a page fault of the reading thread.

/// The fills of further threads are not examined until the next drop.
const MAX_THREAD_COUNT: usize = 64;

/// Covers the time since the last `msync`, `fsync` or `close`.
#[derive(Default)]
pub struct ForeignPins {
    /// Those whose fill has been examined since the last drop.
    examined_threads: Vec<u32>,
    has_pins: bool,
    has_dropped_pages: bool,
}

impl ForeignPins {
    /// Returns whether to examine the system call of `thread`, which has sent a fill.
    pub fn record_fill(&mut self, thread: u32) -> bool {
        let is_new = !self.has_pins
            && self.examined_threads.len() < MAX_THREAD_COUNT
            && !self.examined_threads.contains(&thread);
        self.examined_threads.extend(is_new.then_some(thread));
        is_new
    }

    pub fn record_pins(&mut self) {
        self.has_pins = true;
    }

    pub fn record_drop(&mut self) {
        self.has_dropped_pages = true;
        self.examined_threads.clear();
    }

    /// A read can have started before the fill that shows it, so the order of the two does not matter.
    pub fn may_have_lost_data(&self) -> bool {
        self.has_pins && self.has_dropped_pages
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_thread_is_examined_again_after_a_drop() {
        let mut pins = ForeignPins::default();
        assert_eq!([7, 7, 8].map(|thread| pins.record_fill(thread)), [true, false, true]);
        pins.record_drop();
        assert!(pins.record_fill(7) && !pins.may_have_lost_data());
        pins.record_pins();
        assert!(pins.may_have_lost_data());
    }
}
