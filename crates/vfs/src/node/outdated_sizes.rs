//! Decides whether a write is an append, once the mount has the delegation.
//!
//! The request of an append equals that of a `pwrite` at the kernel's size. If that was the size of the file, both have the same
//! effect. Otherwise the mount reads the flags of the call. If it cannot, it corrects the size and fails the write, whose
//! repetition is no longer ambiguous.

use std::time::Duration;

use pandofs_client::open_file::{APPEND, Edit, File, Level};

use super::Node;
use super::edits::{AppendFlag, WriteRequest};
use super::size_updates::SIZE_LOCK_TIMEOUT;
use crate::Error;
use crate::state::pages::Activity;
use crate::state::size::SizeEvent;

/// If the kernel needs longer to adopt the size, the repeated write is refused too.
const CORRECTION_TIMEOUT: Duration = Duration::from_secs(1);

impl Node {
    /// Call before the size becomes stale.
    pub(super) fn record_outdated_size(&self, size: u64) {
        if !self.get_state().size.is_stale()
            && !self.has_positioned_writer()
            && self.find_unconfirmed_writer().is_none()
        {
            self.outdated_sizes.take();
        }
        self.outdated_sizes.borrow_mut().insert(size);
    }

    /// Whether the kernel can have computed the offset of an arriving write from another size than that of the file.
    fn may_offset_be_outdated(&self) -> bool {
        self.get_state().size.is_stale() || !self.outdated_sizes.borrow().is_empty()
    }

    /// The next write computes its offset after this edit has returned. The kernel can then have any of `kernel_sizes`.
    pub(super) fn record_edit_end(&self, kernel_sizes: Option<[u64; 2]>) {
        if self.get_state().size.is_stale() {
            self.outdated_sizes.borrow_mut().extend(kernel_sizes.into_iter().flatten());
        } else {
            self.outdated_sizes.take();
        }
    }

    /// A write at `offset` has had its effect, but gets an error, so the kernel does not raise its size. If it has extended the
    /// file, a truncation to `min_rollback_size` or more removes no bytes of others.
    pub fn record_unreported_write(&self, offset: u64, min_rollback_size: u64) {
        if let Some(write) = &mut self.state.borrow_mut().last_write {
            (write.end_time, write.min_rollback_size) = (None, write.is_growth.then_some(min_rollback_size));
        }
        self.outdated_sizes.borrow_mut().insert(offset);
        self.apply_size_event(SizeEvent::Invalidated { is_shorter: false });
        self.start_size_updates();
    }

    fn find_unconfirmed_writer(&self) -> Option<u32> {
        self.get_state().last_write.filter(|write| write.end_time.is_none()).map(|write| write.thread)
    }

    /// After an asynchronous or `O_DIRECT` write has failed to extend a file, the kernel truncates the file to its own size. That
    /// would remove the appends of other mounts. Returns whether a truncation to `size` by `thread` can be of that kind. One
    /// that only removes bytes of the failed write is right for any caller.
    pub async fn may_undo_failed_write(&self, file: &File, thread: u32, size: u64) -> bool {
        let is_known = || size == file.get_size() || self.outdated_sizes.borrow().contains(&size);
        let min_rollback_size = self.get_state().last_write.and_then(|write| write.min_rollback_size);
        self.find_unconfirmed_writer() == Some(thread)
            && !min_rollback_size.is_some_and(|min_size| (min_size..=file.get_size()).contains(&size))
            && (is_known() || self.mount.kernel.read_cached_size(self.id).await == Ok(size) || is_known())
    }

    /// The truncation of [`Self::may_undo_failed_write`] has arrived, and gets no effect.
    pub fn skip_truncation(&self) {
        self.state.borrow_mut().last_write = None;
        self.apply_size_event(SizeEvent::EditArrived { write_bytes: 0 });
    }

    /// Call before the first size update of the node. The mount can have sent several sizes while it had no handle.
    pub(super) async fn record_initial_size(&self) {
        if self.has_positioned_writer()
            && self.is_in_use()
            && let Ok(size) = self.mount.kernel.read_cached_size(self.id).await
        {
            self.outdated_sizes.borrow_mut().insert(size);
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

    /// Returns the right to edit, and whether the write goes to the end of the file.
    pub(super) async fn start_write<'a>(
        &self,
        file: &'a File,
        request: &WriteRequest<'_>,
        level: Level,
    ) -> Result<(Edit<'a>, bool), Error> {
        let can_flag_matter =
            || file.get_size() != request.offset && (request.is_append || self.may_offset_be_outdated());
        let read_flag = async || match request.read_append_flag {
            Some(read_flag) => read_flag().await,
            None => AppendFlag::Absent,
        };
        let is_append_with = |flag| match flag {
            Some(AppendFlag::Append) => true,
            Some(AppendFlag::NoAppend) => false,
            Some(AppendFlag::Absent | AppendFlag::Unknown) | None => request.is_append,
        };
        // Reading it early spares other mounts that time, and the edit a second start.
        let mut flag =
            if file.get_level() < Level::Write || can_flag_matter() { Some(read_flag().await) } else { None };
        loop {
            let is_append = is_append_with(flag);
            let range = request.offset..request.offset.saturating_add(request.data.len() as u64);
            let edit = self.start_edit(file, if is_append { APPEND } else { range }, level).await?;
            if can_flag_matter() {
                if flag.is_none() {
                    flag = Some(read_flag().await);
                }
                if flag == Some(AppendFlag::Unknown) && !is_append {
                    self.check_write_offset(file, request).await?;
                } else if flag == Some(AppendFlag::Unknown) && self.has_only_had_current_size(file).await {
                    flag = Some(AppendFlag::NoAppend);
                }
            }
            if is_append == is_append_with(flag) {
                return Ok((edit, is_append));
            }
            edit.finish().await?;
        }
    }

    /// Whether an append that has started since the last edit has had the size of `file` as its offset.
    async fn has_only_had_current_size(&self, file: &File) -> bool {
        !self.may_offset_be_outdated()
            && self.mount.kernel.read_cached_size(self.id).await == Ok(file.get_size())
            && !self.may_offset_be_outdated()
    }

    /// Fails a write that can be an append at an outdated size. A write into zeros passes, so that mounts can fill separate
    /// ranges of a new file.
    async fn check_write_offset(&self, file: &File, request: &WriteRequest<'_>) -> Result<(), Error> {
        let is_outdated = || self.outdated_sizes.borrow().contains(&request.offset);
        if !is_outdated() && self.mount.kernel.read_cached_size(self.id).await != Ok(request.offset) && !is_outdated() {
            return Ok(());
        }
        let _wait = self.start_activity(Activity::EditWait);
        let range = request.offset..request.offset.saturating_add(request.data.len() as u64).min(file.get_size());
        if !range.is_empty() {
            let snapshot = file.take_snapshot(&range)?;
            if snapshot.read_padded(&range).await.map_err(pandofs_client::Error::from)?.iter().all(|&byte| byte == 0) {
                return Ok(());
            }
        }
        self.apply_size_event(SizeEvent::Invalidated { is_shorter: false });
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
