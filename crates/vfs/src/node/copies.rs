//! Keeps stores out of the *partial pages* of a copy, which also have bytes outside its range (K20).
//!
//! After the reply to a copy, the kernel drops all pages of its range without a write-back. It waits for the page of a fill, and
//! a store can precede it once that is answered. So it must get no such reply while a mapping can be in use.

use std::ops::Range;
use std::time::Duration;

use super::zeroed_bytes::LOCK_TIMEOUT;
use super::{Node, run_until};
use crate::state::pages::ALL_PAGES;
use crate::state::size::SizeEvent;
use crate::{Error, HandleId};

/// A drop that takes longer is probably waiting for the page of the fill that waits for it.
const PAGE_DROP_TIMEOUT: Duration = Duration::from_millis(250);

impl Node {
    /// The offsets of the first and the last page of `range`, if they are partial.
    fn find_partial_pages(&self, range: &Range<u64>) -> [Option<u64>; 2] {
        let (pages, size) = (self.align_range(range.clone()), self.find_file_size().unwrap_or(0));
        [
            (pages.start < range.start).then_some(pages.start),
            (range.end < pages.end.min(size)).then(|| pages.end - self.mount.features.page_bytes),
        ]
    }

    /// Whether a mapping can be in use. The `target` of a copy counts only from its first fill, because many programs open
    /// their output with `O_RDWR`, and would share no chunks.
    fn may_be_mapped(&self, target: HandleId) -> bool {
        let has_fills =
            self.get_state().pages.has_filled_pages() || self.get_state().pages.iter_fills().next().is_some();
        self.find_handle(|handle| {
            handle.id.is_mappable() && !handle.is_released.get() && (has_fills || handle.id != target)
        })
        .is_some()
    }

    /// Fails if the kernel could discard stores outside `range` after a copy to it through the handle `target`.
    pub fn check_copy_range(&self, target: HandleId, range: &Range<u64>) -> Result<(), Error> {
        if self.may_be_mapped(target) && self.find_partial_pages(range) != [None; 2] {
            return Err(Error::UnalignedCopy);
        }
        Ok(())
    }

    /// Call directly before the reply to a copy that has written `range`. The handles, the pages, the size and the end of the range can
    /// have changed since its start. After an error, the kernel keeps its size, and writes the range again.
    pub fn finish_copy(&self, target: HandleId, range: &Range<u64>) -> Result<(), Error> {
        self.check_copy_range(target, range).inspect_err(|_| {
            self.apply_size_event(SizeEvent::Invalidated { is_shorter: false });
            self.start_size_updates();
        })?;
        self.apply_size_event(SizeEvent::PartialPageDropExpected { offsets: self.find_partial_pages(range) });
        // A later fill could not tell the copy from another owner of the inode lock.
        if self.may_lose_stores(&ALL_PAGES) {
            self.spawn_task(async |node| node.wait_for_inode_lock().await);
        }
        Ok(())
    }

    /// Whether an answered copy can still drop a partial page in `range` with its stores.
    pub(super) fn may_lose_stores(&self, range: &Range<u64>) -> bool {
        self.get_state().size.may_drop_partial_page(range) && self.has_handle(HandleId::is_mappable)
    }

    /// Returns whether the partial pages in `range` have been dropped within `timeout`.
    async fn wait_for_partial_pages(&self, range: &Range<u64>, timeout: Duration) -> bool {
        if !self.may_lose_stores(range) {
            return true;
        }
        let page_drop = run_until(self.wait_until(|_| !self.may_lose_stores(range)), self.wait_for_inode_lock());
        self.get_runtime().run_with_timeout(timeout, page_drop).await.is_ok()
    }

    /// Call for a new handle, so that its fills find no such copy.
    pub async fn wait_for_answered_copy(&self) {
        self.wait_for_partial_pages(&ALL_PAGES, LOCK_TIMEOUT).await;
    }

    /// Precedes the first fill of `range` since a copy was answered. If that waits for the fill, a read-ahead fails. Any other fill
    /// must be served, so call [`Self::report_uncertain_stores`] for it.
    pub(super) async fn delay_partial_page_fill(&self, range: &Range<u64>, is_read_ahead: bool) -> Result<(), Error> {
        let is_dropped = self.wait_for_partial_pages(range, PAGE_DROP_TIMEOUT).await;
        if is_read_ahead && !is_dropped { Err(Error::RefusedReadAhead) } else { Ok(()) }
    }
}
