//! The bytes of the file that the kernel can have zeroed in its pages (K17).
//!
//! A call that extends the file zeroes the pages from the kernel's former size, and a size update zeroes them from the size
//! that it has set. If the file is longer by then, those bytes are data, and a write-back of their page would erase them.

use std::ops::Range;

use pandofs_client::open_file::PageCache;
use tokio::sync::oneshot;

use super::Node;
use crate::state::NodeState;
use crate::state::pages::intersect_ranges;
use crate::state::size::SizeEvent;

impl Node {
    /// Whether the kernel's size is that of the file, and no update can still zero a page.
    pub(super) fn has_settled_size(&self) -> bool {
        let state = self.get_state();
        !state.size.is_stale() && !state.size.has_running_update()
    }

    /// Call before the size changes without the kernel, or shrinks.
    pub(super) fn record_size_change(&self, old_size: u64, new_size: u64) {
        let earlier_size = if self.has_settled_size() { old_size } else { self.min_kernel_size.get() };
        self.min_kernel_size.set(earlier_size.min(old_size).min(new_size));
    }

    /// Call after a change of the file, to `size` bytes, that a call of the kernel can follow by zeroing pages. Unless the
    /// size is settled, this invalidates them after that call. Until then, reads wait and write-backs skip their zeros.
    pub(super) fn repair_zeroed_bytes(&self, size: u64) {
        let range = self.min_kernel_size.get()..size;
        if self.has_settled_size() || range.is_empty() || !self.is_in_use() {
            return;
        }
        self.zeroed_ranges.borrow_mut().push(range.clone());
        self.repair_count.update(|count| count + 1);
        self.apply_size_event(SizeEvent::Invalidated { is_shorter: false });
        self.expire_attributes();
        // Only the inode lock proves that the call has ended. It can still zero a page after it has set the size.
        let (inode_lock, (sender, mut call_end)) = (self.mount.kernel.lock_inode(self.id), oneshot::channel());
        self.get_runtime().spawn(async move {
            drop(inode_lock.await);
            let _ = sender.send(());
        });
        self.spawn_task(async move |node| {
            let is_ready = |_: &NodeState| {
                node.start_size_updates();
                node.has_settled_size() || !node.is_in_use()
            };
            node.wait_until(is_ready).await;
            let has_call_ended = call_end.try_recv().is_ok();
            node.invalidate_zeroed_range(&range).await;
            // The owner of the inode lock can be waiting for the attributes, so reads do not wait for it.
            node.repair_count.update(|count| count - 1);
            node.changed.notify_waiters();
            if !has_call_ended {
                let _ = call_end.await;
                node.invalidate_zeroed_range(&range).await;
            }
            node.remove_zeroed_range(&range);
        });
    }

    async fn invalidate_zeroed_range(&self, range: &Range<u64>) {
        if self.is_in_use() && self.get_state().pages.has_pages() {
            self.invalidate_range(self.align_range(range.clone())).await;
        }
    }

    /// Whether a running size update can have zeroed `data` of a cached write, which the kernel sends from its pages.
    pub(super) fn may_be_zeroed(&self, offset: u64, data: &[u8]) -> bool {
        let size = self.control_size.get();
        let tail = size..size.next_multiple_of(self.mount.features.page_bytes);
        self.get_state().size.has_running_update()
            && intersect_ranges(&tail, &(offset..offset + data.len() as u64)).is_some_and(|range| {
                data[(range.start - offset) as usize..(range.end - offset) as usize].iter().all(|&byte| byte == 0)
            })
    }

    fn remove_zeroed_range(&self, range: &Range<u64>) {
        let mut ranges = self.zeroed_ranges.borrow_mut();
        let index = ranges.iter().position(|other| other == range).expect("the range is listed");
        ranges.swap_remove(index);
    }
}
