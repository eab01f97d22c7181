//! Makes the kernel adopt the size of the file (K5, K11), and prepares attribute replies (K9a).

use std::time::Duration;

use pandofs_client::Attributes;
use pandofs_client::open_file::{File, PageCache};
use tokio::sync::oneshot;

use super::zeroed_bytes::ZEROING_TIMEOUT;
use super::{Node, run_until};
use crate::state::NodeState;
use crate::state::pages::{ALL_PAGES, Activity};
use crate::state::size::SizeEvent;
use crate::{Error, HandleId, InodeLock, NoControlDescriptor};

/// The inode lock can belong to a call that waits for the size update, such as `lseek(SEEK_END)`.
pub(super) const SIZE_LOCK_TIMEOUT: Duration = Duration::from_millis(50);
/// An update that has set the size can then wait for the page of a fill, which waits until the size has been read back.
pub(super) const FIRST_CHECK_INTERVAL: Duration = Duration::from_micros(500);
pub(super) const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(20);
const ATTRIBUTE_TIMEOUT: Duration = Duration::from_secs(12);

impl Node {
    /// Has no effect unless the size is stale.
    pub fn start_size_updates(&self) {
        if self.get_state().size.is_stale() && !self.has_size_task.replace(true) {
            self.spawn_task(async |node| {
                while node.run_size_updates().await.is_err() {
                    node.leave_size_to_kernel().await;
                }
                node.has_size_task.set(false);
            });
        }
    }

    /// The kernel ignores a reply that a write or an invalidation has overtaken, so this repeats until it reads the size back.
    async fn run_size_updates(&self) -> Result<(), NoControlDescriptor> {
        let mut interval = FIRST_CHECK_INTERVAL;
        if !self.get_state().size.has_had_update() {
            self.record_initial_size().await;
        }
        while self.needs_size_update() {
            let generation = self.get_state().size.get_generation();
            let inode_lock = self.wait_for_unfinished_call().await?;
            let update = self.start_size_update().await?;
            let mut delay = self.get_runtime().sleep(interval);
            let has_waited = match update {
                Some(update) => run_until(update, &mut delay).await.is_none(),
                None => false,
            };
            self.observe_size().await?;
            drop(inode_lock);
            if generation != self.get_state().size.get_generation() {
                interval = FIRST_CHECK_INTERVAL;
                continue;
            }
            if !has_waited {
                let is_changed =
                    |state: &NodeState| !state.size.is_stale() || state.size.get_generation() != generation;
                run_until(self.wait_until(is_changed), delay).await;
            }
            interval = MAX_CHECK_INTERVAL.min(interval * 2);
        }
        Ok(())
    }

    fn needs_size_update(&self) -> bool {
        self.get_state().size.is_stale() && self.is_in_use()
    }

    /// Otherwise no call may open the control descriptor, because nothing would close it.
    pub(super) fn is_in_use(&self) -> bool {
        !self.is_retired() && self.find_any_handle().is_some()
    }

    /// Without a control descriptor, the size can still be raised. A lower one comes with the next attribute reply. If the kernel
    /// ignores that reply, it pads the last page with zeros, which a mapping or `splice` of any handle would show.
    async fn leave_size_to_kernel(&self) {
        let generation = self.get_state().size.get_generation();
        if self.has_handle(HandleId::is_readable) {
            self.raise_to_current_size().await;
        }
        self.expire_attributes();
        if self.get_state().size.has_shrunk() {
            self.apply_size_event(SizeEvent::ShrunkWithoutUpdate);
            if self.has_handle(|id| !id.is_direct()) {
                self.retire_node();
            }
        }
        if generation == self.get_state().size.get_generation() {
            self.apply_size_event(SizeEvent::InodeLocked);
            let generation = self.get_state().size.get_generation();
            self.apply_size_event(SizeEvent::Observed { generation, kernel_size: 0, file_size: 0 });
        }
    }

    /// Returns without the lock once a later call has taken it.
    async fn wait_for_unfinished_call(&self) -> Result<Option<InodeLock>, NoControlDescriptor> {
        let call_number = self.get_state().size.find_unfinished_call();
        let needs_no_lock = |state: &NodeState| {
            state.pages.has_activity(Activity::EditWait)
                || state.size.find_unfinished_call().is_none() && !state.pages.has_activity(Activity::Edit)
        };
        if !needs_no_lock(&self.get_state()) {
            let wait = self.get_runtime().run_with_timeout(SIZE_LOCK_TIMEOUT, self.wait_until(needs_no_lock));
            if let Some(inode_lock) = run_until(self.mount.kernel.lock_inode(self.id), wait).await.transpose()? {
                self.apply_size_event(SizeEvent::InodeLocked);
                return Ok(Some(inode_lock));
            }
        }
        call_number.inspect(|&call_number| self.apply_size_event(SizeEvent::CallOvertaken { call_number }));
        Ok(None)
    }

    /// Sends the attributes to the kernel, unless that can raise the size before an earlier update has zeroed the last page.
    pub(super) async fn start_size_update(&self) -> Result<Option<oneshot::Receiver<()>>, NoControlDescriptor> {
        // A raise has effect during any call, and leaves the update nothing to zero.
        match self.has_handle(HandleId::is_readable) {
            true => self.raise_kernel_size().await,
            false => self.raised_size.set(None),
        }
        let has_running_update = self.get_state().size.has_running_update();
        if has_running_update && self.observe_size().await? <= self.find_file_size() {
            return Ok(None);
        }
        // A write that is dropping its pages has already checked for running updates.
        let resumption = self.wait_until(|state| !state.pages.has_activity(Activity::Suspension));
        let _ = self.get_runtime().run_with_timeout(SIZE_LOCK_TIMEOUT, resumption).await;
        let guard = self.exclude_page_calls().await;
        if !self.is_in_use() {
            return Ok(None);
        }
        self.apply_size_event(SizeEvent::UpdateStarted);
        let (mut update, (sender, receiver)) = (self.mount.kernel.refresh_attributes(self.id), oneshot::channel());
        self.spawn_task(async move |node| {
            let locked_page = node.wait_until(|state| state.pages.find_locked_pages(&ALL_PAGES).is_some());
            let is_running = run_until(&mut update, locked_page).await.is_none();
            drop(guard);
            if is_running {
                let _ = update.await;
            }
            node.apply_size_event(SizeEvent::UpdateEnded);
            drop(sender);
        });
        Ok(Some(receiver))
    }

    /// Returns the kernel's size, unless the node is no longer in use.
    async fn observe_size(&self) -> Result<Option<u64>, NoControlDescriptor> {
        if !self.is_in_use() {
            return Ok(None);
        }
        let generation = self.get_state().size.get_generation();
        let kernel_size = self.mount.kernel.read_cached_size(self.id).await?;
        let Some(file_size) = self.find_file_size() else { return Ok(None) };
        self.apply_size_event(SizeEvent::Observed { generation, kernel_size, file_size });
        Ok(Some(kernel_size))
    }

    /// The kernel can ignore all sizes during an edit, which has its own timeout. So `timeout` restarts while one waits.
    pub(super) async fn wait_for_size(
        &self,
        timeout: Duration,
        condition: impl Fn(&NodeState) -> bool,
    ) -> Result<(), Error> {
        let is_ready = |state: &NodeState| {
            self.start_size_updates();
            condition(state) || self.is_retired()
        };
        while self.get_runtime().run_with_timeout(timeout, self.wait_until(is_ready)).await.is_err() {
            if !self.get_state().pages.has_activity(Activity::EditWait) {
                return Err(Error::StaleSize);
            }
        }
        self.check_retirement()
    }

    /// Returns once the kernel has the size of the file, and no stale bytes.
    pub async fn wait_for_current_cache(&self) -> Result<(), Error> {
        self.wait_for_size(ATTRIBUTE_TIMEOUT, |_| self.has_current_cache()).await?;
        if self.zeroings.borrow().is_empty() {
            return Ok(());
        }
        self.wait_for_all_zeroings(ZEROING_TIMEOUT).await;
        self.wait_for_size(ATTRIBUTE_TIMEOUT, |_| self.has_current_cache()).await
    }

    pub fn has_current_cache(&self) -> bool {
        !self.get_state().size.is_stale() && !self.has_stale_ranges()
    }

    /// The attributes for a reply that the kernel may ignore. They are valid at the last poll.
    pub async fn prepare_attribute_reply(&self, file: &File) -> Result<Attributes, Error> {
        file.get_attributes().await?;
        self.confirm_attributes(file).await
    }

    /// Returns the known attributes, once the kernel has their size.
    pub async fn confirm_attributes(&self, file: &File) -> Result<Attributes, Error> {
        // A new mtime or size makes the caller's thread invalidate the pages.
        drop(self.exclude_page_calls().await);
        loop {
            self.wait_for_current_cache().await?;
            if !self.get_state().size.has_unconfirmed_growth() || !self.has_handle(HandleId::is_readable) {
                return Ok(file.get_known_attributes());
            }
            let generation = self.get_state().size.get_generation();
            let kernel_size = self.observe_size().await.ok().flatten().unwrap_or(u64::MAX);
            if generation == self.get_state().size.get_generation() {
                let attributes = file.get_known_attributes();
                return Ok(Attributes { size: attributes.size.min(kernel_size), ..attributes });
            }
        }
    }
}
