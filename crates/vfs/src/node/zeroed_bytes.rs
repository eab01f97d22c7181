//! Keeps data out of the pages that the kernel zeroes (K17).
//!
//! A *zeroing* is a thread of the kernel that has fixed a size, and zeroes the page from that size on at some later time. That
//! follows each attribute reply that changes the size, and a `fallocate` that extends the file. It is harmless as long as the file
//! ends there. So the mount raises the size by a call that zeroes nothing, and tracks the zeroings that it cannot avoid.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use pandofs_client::open_file::PageCache;

use super::{Node, run_until};
use crate::state::pages::intersect_ranges;
use crate::state::size::SizeEvent;
use crate::{Error, HandleId};

/// A zeroing that takes longer is probably waiting for a lock of the request that waits for it.
pub const ZEROING_TIMEOUT: Duration = Duration::from_millis(50);
/// Longer, so that a fill for which the zeroing waits gives up first. An edit can block the zeroing too.
const EDIT_TIMEOUT: Duration = Duration::from_millis(250);
/// A lock call or an `open` blocks no zeroing, but a fill of remote data can.
pub const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
/// A raise sets the size, and can then wait for the page of a fill. The size is read back at this interval.
const RAISE_CHECK_INTERVAL: Duration = Duration::from_millis(1);

pub struct Zeroing {
    /// From the size to the end of its page.
    range: Range<u64>,
    /// It belongs to a size update. Otherwise its thread holds the inode lock.
    is_update: bool,
    /// The kernel has got data in `range`, because a request could not wait any longer.
    has_data: Cell<bool>,
    /// The kernel's size can be beyond `range`, so that programs can store to the later pages.
    is_overtaken: Cell<bool>,
    /// No page has its zeros any more. A cached write that has not arrived yet still can.
    has_ended: Cell<bool>,
}

impl Node {
    /// Call for a reply with `size` to a size update.
    pub fn prepare_size_reply(&self, size: u64) {
        let state = self.get_state();
        let is_change = match self.raised_size.get() {
            Some(kernel_size) if kernel_size < size => return self.expire_attributes(),
            Some(kernel_size) => kernel_size > size || state.size.has_shrunk(),
            None => state.size.is_stale() || state.size.has_unconfirmed_growth(),
        };
        if is_change && state.size.has_running_update() {
            self.track_zeroing(size, true);
        }
    }

    /// Call when the file has got `new_size` from another mount.
    pub(super) fn track_unfinished_call(&self, new_size: u64) {
        let size = self.get_state().size.find_zeroing_size();
        if let Some(size) = size.filter(|&size| size < new_size && self.has_handle(HandleId::is_mappable)) {
            self.track_zeroing(size, false);
        }
    }

    fn track_zeroing(&self, size: u64, is_update: bool) {
        tracing::debug!(node = self.id, size, is_update, "tracking a zeroing");
        let range = size..size.next_multiple_of(self.mount.features.page_bytes);
        let zeroing = Rc::new(Zeroing {
            range,
            is_update,
            is_overtaken: Cell::new(!is_update),
            has_data: Cell::new(false),
            has_ended: Cell::new(false),
        });
        self.zeroings.borrow_mut().push(zeroing.clone());
        self.spawn_task(async move |node| {
            match is_update {
                true => node.wait_until(|state| !state.size.has_running_update()).await,
                false => {
                    let next_edit = node.wait_until(|state| state.size.find_zeroing_size().is_none());
                    run_until(next_edit, node.wait_for_inode_lock()).await;
                }
            }
            if zeroing.has_data.get() && node.is_in_use() {
                node.invalidate_range(node.align_range(zeroing.range.clone())).await;
            }
            zeroing.has_ended.set(true);
            node.changed.notify_waiters();
            if is_update && node.has_handle(|id| id.is_writable() && !id.is_direct()) {
                node.wait_for_inode_lock().await;
            }
            node.zeroings.borrow_mut().retain(|other| !Rc::ptr_eq(other, &zeroing));
            node.changed.notify_waiters();
        });
    }

    pub(super) async fn wait_for_inode_lock(&self) {
        if self.is_in_use()
            && let Ok(_inode_lock) = self.mount.kernel.lock_inode(self.id).await
        {
            self.apply_size_event(SizeEvent::InodeLocked);
        }
    }

    /// Whether a zeroing can still reach bytes before `end`, and the node can be mapped.
    pub(super) fn has_zeroing_before(&self, end: u64) -> bool {
        self.zeroings.borrow().iter().any(|zeroing| !zeroing.has_ended.get() && zeroing.range.start < end)
            && self.has_handle(HandleId::is_mappable)
    }

    async fn wait_for_zeroings_before(&self, end: u64, timeout: Duration) {
        if self.has_zeroing_before(end) {
            let zeroings = self.wait_until(|_| !self.has_zeroing_before(end));
            let _ = self.get_runtime().run_with_timeout(timeout, zeroings).await;
        }
    }

    /// It can give up, so pass the bytes that the kernel gets afterwards to [`Self::record_filled_data`].
    pub(super) async fn delay_fill(&self, end: u64) {
        self.wait_for_zeroings_before(end, ZEROING_TIMEOUT).await;
    }

    /// Precedes an edit that can raise the kernel's size to `end`. It can give up.
    pub(super) async fn delay_extension(&self, end: u64) {
        self.wait_for_zeroings_before(end, EDIT_TIMEOUT).await;
        self.record_extension(end);
    }

    /// A reply can raise the kernel's size to `end`.
    pub fn record_extension(&self, end: u64) {
        for zeroing in self.zeroings.borrow().iter().filter(|zeroing| zeroing.range.end < end) {
            zeroing.is_overtaken.set(true);
        }
    }

    /// Lets the stores and cached writes after a lock call or an `open` find no zeroing. It can give up, and those then report an error.
    pub async fn delay_stores(&self) {
        self.wait_for_all_zeroings(LOCK_TIMEOUT).await;
    }

    pub(super) async fn wait_for_all_zeroings(&self, timeout: Duration) {
        if !self.zeroings.borrow().is_empty() && self.has_handle(HandleId::is_mappable) {
            let zeroings = self.wait_until(|_| self.zeroings.borrow().is_empty());
            let _ = self.get_runtime().run_with_timeout(timeout, zeroings).await;
        }
    }

    /// The pages get `range` of the file, by a fill or a cached write.
    pub(super) fn record_cached_data(&self, range: &Range<u64>) {
        for zeroing in self.zeroings.borrow().iter() {
            zeroing.has_data.update(|has_data| has_data || intersect_ranges(&zeroing.range, range).is_some());
        }
    }

    /// Like [`Self::record_cached_data`]. A zeroing drops the later pages with their stores, and no write-back would show that.
    pub(super) fn record_filled_data(&self, range: &Range<u64>) {
        self.record_cached_data(range);
        let is_dropped = |zeroing: &Rc<Zeroing>| {
            zeroing.is_overtaken.get() && !zeroing.has_ended.get() && zeroing.range.end < range.end
        };
        if !range.is_empty() && self.zeroings.borrow().iter().any(is_dropped) {
            self.report_uncertain_stores();
        }
    }

    /// Whether the write-back of `range` is of a page in which a zeroing can have erased stores, or hidden them by its size.
    pub(super) fn has_zeroed_page(&self, range: &Range<u64>) -> bool {
        !self.list_zeroed_ranges(&self.align_range(range.clone())).is_empty()
    }

    /// The parts of `range` in which a zero of a page can stand for other data.
    pub(super) fn list_zeroed_ranges(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        let zeroings = self.zeroings.borrow();
        let with_data = zeroings.iter().filter(|zeroing| zeroing.has_data.get() && !zeroing.has_ended.get());
        with_data.filter_map(|zeroing| intersect_ranges(&zeroing.range, range)).collect()
    }

    /// Whether a size update can have zeroed `data` of a cached write. The kernel sends that from its pages, and can be zeroing
    /// them at the same time, so one zero is enough.
    pub(super) fn may_be_zeroed(&self, offset: u64, data: &[u8]) -> bool {
        let has_zero =
            |range: Range<u64>| data[(range.start - offset) as usize..(range.end - offset) as usize].contains(&0);
        self.zeroings.borrow().iter().any(|zeroing| {
            zeroing.is_update
                && intersect_ranges(&zeroing.range, &(offset..offset + data.len() as u64)).is_some_and(has_zero)
        })
    }

    /// Whether the node can be mapped, and the kernel's size can be less than the file's. The kernel would cut the write-backs
    /// of a page there.
    pub(super) fn needs_size_raise(&self) -> bool {
        let size = &self.get_state().size;
        size.is_stale()
            && self.raised_generation.get() != Some(size.get_generation())
            && self.has_handle(HandleId::is_mappable)
    }

    /// Raises the kernel's size to the file's, unless a size update can still zero bytes before that.
    pub(super) async fn raise_kernel_size(&self) {
        // The task outlives an interrupted request, so that no truncation overtakes its call.
        if !self.is_raising_size.replace(true) {
            self.spawn_task(async |node| {
                let generation = node.get_state().size.get_generation();
                node.raised_size.set(node.run_size_raise(generation).await);
                node.is_raising_size.set(false);
                node.changed.notify_waiters();
            });
        }
        self.wait_for_size_raise().await;
    }

    /// Like [`Self::raise_kernel_size`], but it does not join a raise that can be for an earlier size.
    pub(super) async fn raise_to_current_size(&self) {
        self.wait_for_size_raise().await;
        self.raise_kernel_size().await;
    }

    pub(super) async fn wait_for_size_raise(&self) {
        self.wait_until(|_| !self.is_raising_size.get()).await;
    }

    /// Returns the kernel's size, unless that cannot be read or raised.
    async fn run_size_raise(&self, generation: u64) -> Option<u64> {
        let read_size =
            async || if self.is_in_use() { self.mount.kernel.read_cached_size(self.id).await.ok() } else { None };
        let (mut kernel_size, size) = (read_size().await, self.find_file_size().unwrap_or(0));
        let is_in_conflict =
            |zeroing: &Rc<Zeroing>| zeroing.is_update && !zeroing.has_ended.get() && zeroing.range.start < size;
        if self.zeroings.borrow().iter().any(is_in_conflict) {
            return kernel_size;
        }
        if kernel_size.unwrap_or(0) < size && self.is_in_use() {
            let mut raise = self.mount.kernel.raise_size(self.id, size);
            loop {
                let interval = if kernel_size.is_some() { RAISE_CHECK_INTERVAL } else { ZEROING_TIMEOUT };
                let has_ended = self.get_runtime().run_with_timeout(interval, &mut raise).await.is_ok();
                kernel_size = read_size().await;
                if has_ended || kernel_size.is_none_or(|kernel_size| kernel_size >= size) {
                    break;
                }
            }
            if self.find_file_size().is_some_and(|file_size| file_size < size) {
                self.apply_size_event(SizeEvent::Invalidated { is_shorter: true });
                self.start_size_updates();
            }
        }
        self.raised_generation.set(Some(generation));
        kernel_size.filter(|&kernel_size| kernel_size >= size)
    }

    /// Call with the right to edit, before the reply to a `fallocate` that ends at `end`. The kernel then zeroes its pages from
    /// its own size to `end`.
    pub(super) async fn prepare_extension(&self, file_size: u64, end: u64) -> Result<(), Error> {
        if self.get_state().size.is_stale() && self.has_handle(HandleId::is_mappable) {
            self.wait_for_zeroings_before(file_size, EDIT_TIMEOUT).await;
            self.raise_to_current_size().await;
            if self.raised_size.get().is_some_and(|kernel_size| kernel_size < file_size.min(end)) {
                return Err(Error::StaleSize);
            }
        }
        self.record_extension(end);
        if end > file_size {
            self.apply_size_event(SizeEvent::ZeroingExpected { size: file_size });
        }
        Ok(())
    }
}
