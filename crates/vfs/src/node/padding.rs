//! Delays a change of size until no preempted reader holds the padded last page (K9e).

use std::time::Duration;

use super::Node;
use crate::state::NodeState;
use crate::state::padding::GROWTH_TIME;
use crate::state::pages::Activity;

const FIRST_CHECK_INTERVAL: Duration = Duration::from_micros(500);
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(8);

const MAX_GROWING_NODE_COUNT: usize = 1024;

impl Node {
    /// Call before the first handle. Each reader that opens a busy log would otherwise cause a search of all threads of the host.
    pub(super) fn restore_growth(&self) {
        let (now, saved_time) = (self.get_time(), self.mount.growth_times.borrow_mut().remove(&self.id));
        let has_changed = self.get_state().pages.has_outdated_pages() && self.get_state().size.is_stale();
        if let Some(time) = has_changed.then_some(now).or(saved_time).filter(|&time| now < time + GROWTH_TIME) {
            self.state.borrow_mut().padding.continue_growth(time);
            self.mount.kernel.expire_attributes(self.id);
        }
    }

    /// Call after the last handle.
    pub(super) fn save_growth(&self) {
        let (now, mut times) = (self.get_time(), self.mount.growth_times.borrow_mut());
        if let Some(time) = self.get_state().padding.find_growth_time(now) {
            if times.len() >= MAX_GROWING_NODE_COUNT {
                times.clear();
            }
            times.insert(self.id, time);
        }
    }

    pub fn limit_attribute_lease(&self, lease: Duration) -> Duration {
        self.state.borrow_mut().padding.limit_attribute_lease(lease, self.get_time())
    }

    /// Call after the last page has been dropped, while fills are suspended. It needs no timeout, because it waits only for
    /// threads that are runnable.
    pub(super) async fn wait_for_padding_holders(&self) {
        let needs_search = self.state.borrow_mut().padding.start_size_change(self.get_time());
        if needs_search && self.has_handle(|id| !id.is_direct()) {
            self.mount.kernel.expire_attributes(self.id);
            let threads = self.mount.kernel.list_runnable_openers(self.id).await;
            self.state.borrow_mut().padding.finish_search(threads, self.get_time());
        }
        let is_edit_running = self.get_state().pages.has_activity(Activity::Edit);
        let mut holders = self.get_state().padding.list_holders(is_edit_running);
        let mut interval = FIRST_CHECK_INTERVAL;
        while !holders.is_empty() && self.has_handle(|id| !id.is_direct()) {
            let threads = Vec::from_iter(holders.iter().map(|holder| holder.thread));
            let mut run_times = self.mount.kernel.read_run_times(threads).await.into_iter();
            holders.retain_mut(|holder| holder.observe_run_time(run_times.next().flatten()));
            let have_left = |state: &NodeState| holders.iter().all(|holder| state.padding.has_sent_request(holder));
            let _ = self.get_runtime().run_with_timeout(interval, self.wait_until(have_left)).await;
            holders.retain(|holder| !self.get_state().padding.has_sent_request(holder));
            interval = MAX_CHECK_INTERVAL.min(interval * 2);
        }
        self.state.borrow_mut().padding.record_release();
    }
}
