//! Keeps `RWF_APPEND` from overwriting data if the mount cannot read the flags of the call.
//!
//! The request of such an append equals that of a `pwrite` at the kernel's size. If that size was outdated, the mount cannot
//! serve both. So it corrects the size and fails the write, whose repetition is no longer ambiguous.

use std::time::Duration;

use pandofs_client::open_file::File;

use super::Node;
use super::edits::WriteRequest;
use super::size_updates::SIZE_LOCK_TIMEOUT;
use crate::Error;
use crate::state::pages::Activity;

/// If the kernel needs longer to adopt the size, the repeated write is refused too.
const CORRECTION_TIMEOUT: Duration = Duration::from_secs(1);

impl Node {
    /// Call before the size becomes stale.
    pub(super) fn record_outdated_size(&self, size: u64) {
        if !self.get_state().size.is_stale() && !self.has_positioned_writer() {
            self.outdated_sizes.take();
        }
        self.outdated_sizes.borrow_mut().insert(size);
    }

    /// Whether the kernel can have computed the offset of an arriving write from another size than that of the file.
    pub fn may_offset_be_outdated(&self) -> bool {
        self.get_state().size.is_stale() || !self.outdated_sizes.borrow().is_empty()
    }

    /// The next write computes its offset after this one has returned. The kernel raises its size to `end`, if there is one.
    pub(super) fn record_write_end(&self, end: Option<u64>) {
        if self.get_state().size.is_stale() {
            self.outdated_sizes.borrow_mut().extend(end);
            self.start_size_updates();
        } else {
            self.outdated_sizes.take();
        }
    }

    /// A write holds the inode lock from before it reads the kernel's size.
    pub(super) async fn clear_outdated_sizes(&self) {
        if self.outdated_sizes.borrow().is_empty() || !self.has_positioned_writer() || !self.is_in_use() {
            return;
        }
        let inode_lock =
            self.get_runtime().run_with_timeout(SIZE_LOCK_TIMEOUT, self.mount.kernel.lock_inode(self.id)).await;
        if matches!(inode_lock, Ok(Ok(_))) && !self.get_state().size.is_stale() {
            self.outdated_sizes.take();
        }
    }

    fn has_positioned_writer(&self) -> bool {
        self.has_handle(|id| id.is_writable() && !id.is_append())
    }

    /// Call once `file` has the delegation. A write into zeros passes, so that mounts can fill separate ranges of a new file.
    pub(super) async fn check_write_offset(&self, file: &File, request: &WriteRequest<'_>) -> Result<(), Error> {
        let range = request.offset..request.offset.saturating_add(request.data.len() as u64).min(file.get_size());
        if !request.may_be_append || range.is_empty() || !self.outdated_sizes.borrow().contains(&request.offset) {
            return Ok(());
        }
        let _wait = self.start_activity(Activity::EditWait);
        let old_bytes = file.take_snapshot(&range)?.read_padded(&range).await.map_err(pandofs_client::Error::from)?;
        if old_bytes.iter().all(|&byte| byte == 0) {
            return Ok(());
        }
        self.start_size_updates();
        // The kernel ignores all sizes during a cached write that extends the file.
        if request.is_direct {
            let correction = self.wait_until(|state| !state.size.is_stale());
            let _ = self.get_runtime().run_with_timeout(CORRECTION_TIMEOUT, correction).await;
        }
        if self.mount.kernel.read_cached_size(self.id).await.is_ok_and(|size| size != request.offset) {
            self.outdated_sizes.borrow_mut().remove(&request.offset);
        }
        Err(Error::AmbiguousWrite)
    }
}
