//! Passes the change of another mount to the kernel (K11). The leader shows that change to others only afterwards.

use std::time::Duration;

use futures_util::future::OptionFuture;
use pandofs_client::open_file::PageCache;
use pandofs_protocol::timing::REFRESH_TIMEOUT;
use tokio::sync::oneshot;

use super::size_updates::{FIRST_CHECK_INTERVAL, MAX_CHECK_INTERVAL};
use super::{Node, run_until};
use crate::state::NodeState;
use crate::state::pages::{ALL_PAGES, Activity};
use crate::{HandleId, NoControlDescriptor};

/// An update that takes longer beside a fill has reached the page of that fill.
const BLOCKED_UPDATE_TIME: Duration = Duration::from_millis(50);
/// A pause of the mount counts as one step of [`REFRESH_TIMEOUT`], because no control thread runs meanwhile.
const TIMEOUT_STEP_COUNT: u32 = 8;
/// What the kernel reports for an id that the user namespace of the mount does not map.
const OVERFLOW_ID: u32 = 65534;

impl Node {
    /// Returns once the kernel has the size, owner and mode. It retires the node if that takes [`REFRESH_TIMEOUT`].
    ///
    /// The refresh continues in the background if the kernel cannot adopt them before another call ends, because that call can
    /// be waiting for the change that waits for this one. A larger size reaches the kernel even then.
    pub(super) async fn refresh_kernel(&self) {
        let (sender, receiver) = oneshot::channel::<()>();
        self.spawn_task(async move |node| {
            node.start_size_updates();
            node.wait_until(|state| !state.size.is_stale() || !node.is_in_use()).await;
            // Without a control descriptor, the next attribute reply brings the ownership.
            let _ = node.send_ownership().await;
            node.clear_outdated_sizes().await;
            drop(sender);
        });
        let timeout = async {
            for _ in 0..TIMEOUT_STEP_COUNT {
                self.get_runtime().sleep(REFRESH_TIMEOUT / TIMEOUT_STEP_COUNT).await;
            }
        };
        let growth_beside_blocking_call = async {
            self.wait_for_blocking_call().await;
            if self.get_state().size.is_stale() && self.has_handle(HandleId::is_readable) {
                self.raise_to_current_size().await;
            }
        };
        if run_until(run_until(receiver, growth_beside_blocking_call), timeout).await.is_none() {
            self.retire_node();
        }
    }

    /// The kernel can ignore all attributes during a copy, and during an edit other than a direct write. An update can wait for
    /// the page of a fill, and no other may start meanwhile (K9b). After its reply, a truncation or a copy can wait for such a
    /// page too, which shows only in that the updates have no effect.
    async fn wait_for_blocking_call(&self) {
        let earlier_update_count = self.get_state().size.get_started_update_count();
        let may_wait_for_page = |state: &NodeState| {
            (state.size.has_running_update() || state.size.get_started_update_count() > earlier_update_count + 1)
                && state.pages.find_locked_pages(&ALL_PAGES).is_some()
        };
        let blocked_update = async {
            loop {
                self.wait_until(may_wait_for_page).await;
                let progress = self.wait_until(|state| !may_wait_for_page(state));
                if self.get_runtime().run_with_timeout(BLOCKED_UPDATE_TIME, progress).await.is_err() {
                    return;
                }
            }
        };
        let edit = self.wait_until(|state| {
            state.pages.has_activity(Activity::EditWait) && !state.pages.has_activity(Activity::DirectWrite)
                || state.pages.has_activity(Activity::Copy)
                || self.has_truncation()
        });
        run_until(blocked_update, edit).await;
    }

    /// The kernel ignores a reply that an invalidation has overtaken, so this repeats until it reads the ownership back.
    async fn send_ownership(&self) -> Result<(), NoControlDescriptor> {
        let (mut interval, mut is_sent) = (FIRST_CHECK_INTERVAL, false);
        while self.is_in_use() {
            let cached = self.mount.kernel.read_cached_ownership(self.id).await?;
            let Some(handle) = self.find_any_handle() else { break };
            let expected = handle.file.get_known_attributes().get_ownership();
            drop(handle);
            let is_same_id = |cached_id, expected_id| cached_id == expected_id || is_sent && cached_id == OVERFLOW_ID;
            if is_same_id(cached.uid, expected.uid)
                && is_same_id(cached.gid, expected.gid)
                && cached.mode == expected.mode
            {
                self.mount.table.borrow_mut().confirm_ownership(self.id, expected);
                break;
            }
            let update = match self.get_state().size.has_running_update() {
                true => None,
                false => Some(self.start_size_update()),
            };
            let update = OptionFuture::from(update).await.transpose()?.flatten();
            let (delay, was_sent) = (self.get_runtime().sleep(interval), is_sent);
            is_sent |= update.is_some();
            match update.filter(|_| !was_sent) {
                // An update that has set the attributes can then wait for a locked page.
                Some(update) => _ = run_until(update, delay).await,
                None => delay.await,
            }
            interval = MAX_CHECK_INTERVAL.min(interval * 2);
        }
        Ok(())
    }
}
