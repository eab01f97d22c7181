//! Whether the kernel's size of a node is that of the file (K5), and who may change it (K9).
//!
//! An attribute reply that changes the kernel's size makes its thread zero the last page from that size, possibly after a
//! further append. So a reply repeats the kernel's size while a write is about to raise it (K9a), and nothing raises the
//! size while a size update is running (K9b).

use std::ops::Range;

use super::UNKNOWN_THREAD;

/// The kernel can continue a `writev` after a request of this length, because each buffer counts as one of 256 pages.
const MIN_PARTIAL_WRITE_BYTES: u64 = 256;

#[derive(Clone, Copy, Debug)]
pub enum SizeEvent {
    /// The size has changed, and the kernel will not apply that by itself.
    Invalidated {
        is_shorter: bool,
    },
    /// The request of an edit has arrived. Its caller holds the inode lock. `write_bytes` is 0 unless it is a write.
    EditArrived {
        write_bytes: u64,
    },
    /// The running edit has extended the file.
    Grown,
    /// `is_misplaced` means that the kernel assumes another end of the edit, and will derive its size from that.
    EditEnded {
        thread: u32,
        write_bytes: u64,
        is_growth: bool,
        is_misplaced: bool,
    },
    /// `thread` gets the reply to an attribute change, whose size the kernel applies unconditionally.
    SizeForced {
        thread: u32,
    },
    /// After the next reply, the owner of the inode lock drops pages like a truncation.
    PageDropExpected,
    /// The pages at these offsets are among them, and have bytes outside the range of its call.
    PartialPageDropExpected {
        offsets: [Option<u64>; 2],
    },
    /// The file has become shorter, and the mount has no control descriptor.
    ShrunkWithoutUpdate,
    /// After the next reply, the owner of the inode lock can zero the pages from `size` on.
    ZeroingExpected {
        size: u64,
    },
    /// `thread` has sent a request that is no part of an edit.
    RequestArrived {
        thread: u32,
    },
    InodeLocked,
    /// The inode lock belongs to a later call than `call_number`.
    CallOvertaken {
        call_number: u64,
    },
    UpdateStarted,
    UpdateEnded,
    /// The result of a query that has started at `generation`.
    Observed {
        generation: u64,
        kernel_size: u64,
        file_size: u64,
    },
}

#[derive(Default)]
pub struct SizeState {
    is_stale: bool,
    /// The size is stale, and has not been seen to be at most the file's.
    is_unbounded: bool,
    /// The size is stale, and the file has become shorter than the kernel assumes.
    has_shrunk: bool,
    /// Counts the changes that void a running query.
    generation: u64,
    /// The thread whose request has been answered, and which can still change the kernel's size.
    unfinished_thread: Option<u32>,
    call_number: u64,
    /// That thread will set the right size.
    is_forced: bool,
    /// The last write can be followed by a further part of the same system call.
    may_write_continue: bool,
    has_unconfirmed_growth: bool,
    zeroing_size: Option<u64>,
    running_update_count: usize,
    started_update_count: u64,
    /// The value of `started_update_count` when the size last became stale.
    invalidated_at: u64,
    may_truncation_continue: bool,
    partial_page_offsets: [Option<u64>; 2],
    /// The kernel's size can be too large, and the mount can neither read nor lower it.
    is_unverified: bool,
}

impl SizeState {
    pub fn handle_event(&mut self, event: SizeEvent) {
        match event {
            SizeEvent::Invalidated { is_shorter } => self.invalidate_size(is_shorter),
            SizeEvent::EditArrived { write_bytes } => {
                self.end_call();
                self.may_write_continue |= write_bytes >= MIN_PARTIAL_WRITE_BYTES;
            }
            SizeEvent::Grown => self.has_unconfirmed_growth = true,
            SizeEvent::EditEnded { thread, write_bytes, is_growth, is_misplaced } => {
                self.start_call(thread);
                self.may_write_continue = write_bytes >= MIN_PARTIAL_WRITE_BYTES;
                self.has_unconfirmed_growth |= is_growth;
                if is_misplaced || self.is_stale {
                    self.invalidate_size(false);
                }
            }
            SizeEvent::SizeForced { thread } => {
                self.start_call(thread);
                (self.is_forced, self.generation) = (true, self.generation + 1);
                self.may_truncation_continue = true;
            }
            SizeEvent::PageDropExpected => self.may_truncation_continue = true,
            SizeEvent::PartialPageDropExpected { offsets } => self.partial_page_offsets = offsets,
            SizeEvent::ShrunkWithoutUpdate => self.is_unverified = true,
            SizeEvent::ZeroingExpected { size } => self.zeroing_size = Some(size),
            SizeEvent::RequestArrived { thread } => {
                if thread != UNKNOWN_THREAD && self.unfinished_thread == Some(thread) {
                    self.handle_event(SizeEvent::InodeLocked);
                }
            }
            SizeEvent::InodeLocked => {
                self.end_call();
                (self.may_write_continue, self.has_unconfirmed_growth) = (false, false);
            }
            SizeEvent::CallOvertaken { call_number } => {
                if call_number == self.call_number {
                    (self.unfinished_thread, self.is_forced) = (None, false);
                }
            }
            SizeEvent::UpdateStarted => {
                self.running_update_count += 1;
                self.started_update_count += 1;
            }
            SizeEvent::UpdateEnded => self.running_update_count -= 1,
            SizeEvent::Observed { generation, .. } if generation != self.generation => {}
            SizeEvent::Observed { kernel_size, file_size, .. } => {
                self.has_unconfirmed_growth &= kernel_size < file_size;
                if self.is_stale && self.unfinished_thread.is_none() {
                    (self.is_stale, self.is_unbounded) = (kernel_size != file_size, kernel_size > file_size);
                    self.has_shrunk = self.is_unbounded;
                }
            }
        }
    }

    fn invalidate_size(&mut self, is_shorter: bool) {
        (self.is_stale, self.is_unbounded, self.is_forced) = (true, true, false);
        self.has_shrunk |= is_shorter;
        self.invalidated_at = self.started_update_count;
        self.generation += 1;
    }

    fn start_call(&mut self, thread: u32) {
        (self.unfinished_thread, self.is_forced) = (Some(thread), false);
        self.call_number += 1;
    }

    fn end_call(&mut self) {
        (self.zeroing_size, self.may_truncation_continue, self.partial_page_offsets) = (None, false, [None; 2]);
        // The call can have changed a stale size after a running query has read it.
        self.generation += u64::from(self.unfinished_thread.take().is_some() && self.is_stale);
        if std::mem::take(&mut self.is_forced) {
            (self.is_stale, self.is_unbounded, self.has_shrunk) = (false, false, false);
        }
    }

    pub fn is_stale(&self) -> bool {
        self.is_stale
    }

    /// Whether the kernel would pad a short fill only beyond its size.
    pub fn allows_short_fill(&self) -> bool {
        !self.is_unbounded
    }

    /// Whether a copy that is not known to have ended can drop a page in `range` that it overlaps only in part.
    pub fn may_drop_partial_page(&self, range: &Range<u64>) -> bool {
        self.partial_page_offsets.iter().flatten().any(|offset| range.contains(offset))
    }

    pub fn has_shrunk(&self) -> bool {
        self.has_shrunk
    }

    pub fn get_generation(&self) -> u64 {
        self.generation
    }

    /// The number of the call that can still change the kernel's size.
    pub fn find_unfinished_call(&self) -> Option<u64> {
        self.unfinished_thread.map(|_| self.call_number)
    }

    /// The size from which a call that is not known to have ended can zero the pages.
    pub fn find_zeroing_size(&self) -> Option<u64> {
        self.zeroing_size
    }

    pub fn may_write_continue(&self) -> bool {
        self.may_write_continue
    }

    /// Whether the kernel can still be dropping the pages after a truncation, a copy or an allocation. It ignores other sizes until then.
    pub fn may_truncation_continue(&self) -> bool {
        self.may_truncation_continue
    }

    pub fn has_unconfirmed_growth(&self) -> bool {
        self.has_unconfirmed_growth
    }

    pub fn has_had_update(&self) -> bool {
        self.started_update_count > 0
    }

    pub fn get_started_update_count(&self) -> u64 {
        self.started_update_count
    }

    /// The updates for the present size that have started after the first `update_count`. Call only while the size is stale.
    pub fn count_ignored_updates_since(&self, update_count: u64) -> u64 {
        self.started_update_count - update_count.max(self.invalidated_at)
    }

    pub fn is_unverified(&self) -> bool {
        self.is_unverified
    }

    pub fn has_running_update(&self) -> bool {
        self.running_update_count > 0
    }
}

#[cfg(test)]
mod tests {
    use super::SizeEvent::*;
    use super::*;

    const SHRINK: SizeEvent = Invalidated { is_shorter: true };

    fn create_state(events: &[SizeEvent]) -> SizeState {
        let mut state = SizeState::default();
        events.iter().for_each(|&event| state.handle_event(event));
        state
    }

    fn observe_size(state: &mut SizeState, kernel_size: u64) {
        state.handle_event(Observed { generation: state.get_generation(), kernel_size, file_size: 10 });
    }

    #[test]
    fn short_fill_waits_only_until_the_size_is_not_too_large() {
        let mut state = create_state(&[SHRINK]);
        for (kernel_size, expected) in [(11, (true, false)), (9, (true, true)), (10, (false, true))] {
            observe_size(&mut state, kernel_size);
            assert_eq!((state.is_stale(), state.allows_short_fill()), expected);
        }
    }

    #[test]
    fn query_confirms_no_later_change() {
        let mut state = create_state(&[SHRINK]);
        let generation = state.get_generation();
        state.handle_event(SHRINK);
        state.handle_event(Observed { generation, kernel_size: 10, file_size: 10 });
        assert!(state.is_stale());
    }

    #[test]
    fn size_is_stale_until_a_misplaced_append_has_returned() {
        let mut state = create_state(&[EditEnded { thread: 7, write_bytes: 1, is_growth: true, is_misplaced: true }]);
        for (thread, expected) in [(8, true), (7, false)] {
            state.handle_event(RequestArrived { thread });
            observe_size(&mut state, 10);
            assert_eq!(state.is_stale(), expected);
        }
    }

    #[test]
    fn truncation_needs_no_update_unless_the_size_changes_again() {
        let (reply, write) = (SizeForced { thread: 7 }, EditArrived { write_bytes: 1 });
        assert!(!create_state(&[SHRINK, reply, write]).is_stale());
        assert!(create_state(&[SHRINK, reply, SHRINK, write]).is_stale());
    }

    #[test]
    fn unknown_thread_does_not_end_a_write() {
        for (thread, expected) in [(7, false), (UNKNOWN_THREAD, true)] {
            let write = EditEnded { thread, write_bytes: 256, is_growth: true, is_misplaced: false };
            assert_eq!(create_state(&[write, RequestArrived { thread }]).may_write_continue(), expected);
        }
    }
}
