//! The calls of the client library, when it loses a lease or a delegation.

use std::ops::Range;
use std::rc::Weak;
use std::time::Duration;

use pandofs_client::Inode;
use pandofs_client::open_file::PageCache;
use pandofs_runtime::LocalBoxFuture;

use super::{Node, run_until};
use crate::state::NodeState;
use crate::state::last_write::LastWrite;
use crate::state::pages::{ALL_PAGES, Activity};
use crate::state::size::SizeEvent;
use crate::{HandleId, InodeLock};

const LOCK_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A writer can also wait for the page of another thread's fill. Only the duration of both tells that.
const FOREIGN_FILL_TIME: Duration = Duration::from_secs(2);

impl Node {
    /// K1.
    async fn lock_inode_for_return(&self) -> Option<InodeLock> {
        self.wait_for_end_time(|state, recall_time| state.bursts.get_end_time(recall_time)).await;
        // The kernel adopts no size of another mount until a truncation has returned.
        let may_truncate = || self.has_truncation() || self.get_state().size.may_truncation_continue();
        if self.has_handle(HandleId::is_mappable) {
            if self.may_have_stores() || self.get_state().pages.find_oldest_fill_time().is_some() {
                self.wait_for_end_time(|state, recall_time| state.turns.get_end_time(recall_time)).await;
            }
        } else if !self.get_state().size.may_write_continue() && !may_truncate() {
            return None;
        }
        let may_wait_for_fill = may_truncate() && self.has_handle(HandleId::is_readable);
        if !self.has_handle(HandleId::is_writable) && !may_wait_for_fill {
            return None;
        }
        let stall = async {
            self.get_runtime().sleep(LOCK_CHECK_INTERVAL).await;
            while !self.may_lock_owner_be_stalled() {
                self.get_runtime().sleep(LOCK_CHECK_INTERVAL).await;
            }
        };
        let inode_lock = run_until(self.mount.kernel.lock_inode(self.id), stall).await?.ok()?;
        self.apply_size_event(SizeEvent::InodeLocked);
        Some(inode_lock)
    }

    /// `get_end_time` gets the time of this call.
    async fn wait_for_end_time(&self, get_end_time: fn(&NodeState, Duration) -> Duration) {
        let recall_time = self.get_time();
        let get_delay = || get_end_time(&self.get_state(), recall_time).saturating_sub(self.get_time());
        while !get_delay().is_zero() {
            self.get_runtime().sleep(get_delay()).await;
        }
    }

    /// Whether the owner of the inode lock can be waiting for another site, or for a file that another mount holds. A
    /// `write` does that without any request on this node if its buffer is a mapping of that file.
    fn may_lock_owner_be_stalled(&self) -> bool {
        let state = self.get_state();
        // The stores cannot be written back before the truncation ends.
        if self.has_truncation() && self.may_have_stores() {
            return false;
        }
        if state.pages.has_activity(Activity::SourceWait)
            || self.find_any_handle().is_none_or(|handle| handle.file.has_edit_waiting_for_data())
        {
            return true;
        }
        match state.last_write.filter(|_| state.size.may_write_continue()) {
            Some(_) if state.pages.has_activity(Activity::Edit) => false,
            Some(LastWrite { thread, end_time: Some(end_time), is_growth: true, .. }) => {
                self.is_appender_waiting_for_grant(thread, end_time)
            }
            _ => self.mount.client.has_fill_without_grant() || self.has_stalled_fill(),
        }
    }

    /// An append is split only to end a cycle: its `thread`, whose last part has ended at `end_time`, waits for a page of its
    /// buffer, and the holder of that file can be waiting for this one.
    fn is_appender_waiting_for_grant(&self, thread: u32, end_time: Duration) -> bool {
        let is_blocking = |(other_thread, start_time): (u32, Duration)| {
            let min_time = if other_thread == thread { LOCK_CHECK_INTERVAL } else { FOREIGN_FILL_TIME };
            start_time.max(end_time) + min_time <= self.get_time()
        };
        self.mount.open_nodes.borrow().values().filter_map(Weak::upgrade).any(|node| {
            node.get_state().pages.iter_fills().any(is_blocking)
                && node.find_any_handle().is_some_and(|handle| handle.file.get_level() < handle.file.get_page_level())
        })
    }
}

impl PageCache for Node {
    fn lock_inode(&self) -> LocalBoxFuture<'_, Option<InodeLock>> {
        Box::pin(self.lock_inode_for_return())
    }

    fn wait_for_reads(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(self.wait_for_started_reads())
    }

    fn drop_pages(&self, range: Range<u64>) -> LocalBoxFuture<'_, ()> {
        Box::pin(self.drop_range(range))
    }

    fn collect_stores(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(async { _ = self.collect_mapped_stores().await })
    }

    fn collect_blocked_stores(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(Self::collect_blocked_stores(self))
    }

    fn may_have_stores(&self) -> bool {
        Self::may_have_stores(self)
    }

    fn record_replacement(&self, old_size: u64, new_size: u64) {
        self.failed_fill.take();
        self.expire_attributes();
        self.track_unfinished_call(new_size);
        if old_size != new_size {
            self.record_outdated_size(old_size);
            self.apply_size_event(SizeEvent::Invalidated { is_shorter: new_size < old_size });
            if self.has_handle(HandleId::is_readable) {
                self.start_size_updates();
            }
        }
    }

    fn update_size(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(self.refresh_kernel())
    }

    fn expire_attributes(&self) {
        self.mount.kernel.expire_attributes(self.id);
    }

    fn retire_node(&self) {
        if !self.is_retired.replace(true) {
            tracing::debug!(node = self.id, "retiring a node");
            self.changed.notify_waiters();
            self.expire_attributes();
            drop(self.mount.kernel.invalidate_pages(self.id, ALL_PAGES));
        }
    }

    fn change_inode(&self, inode: Inode) {
        self.mount.table.borrow_mut().bind_node(self.id, inode);
    }
}
