//! The calls on the FUSE device that concern file data.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use bytes::BufMut;
use fuser::{INodeNo, Notifier};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::unistd::gettid;
use pandofs_client::ThreadState;
use tokio::sync::Mutex;

use crate::nodes::NodeId;
use crate::processes::read_thread_state;

/// `FUSE_NOTIFY_STORE`.
const STORE: i32 = 4;
/// The sizes of `fuse_out_header` and `fuse_notify_store_out`.
const STORE_HEADER_BYTES: usize = 16 + 24;

/// The size to which the invalidations of a node raise the kernel's. They run on another thread, and must not undo a
/// truncation that has overtaken them.
#[derive(Default)]
pub(crate) struct TargetSize {
    size: AtomicU64,
    /// Held from the load of `size` to the end of the notification that sends it.
    notification_lock: Mutex<()>,
    /// The last thread that has held it.
    sender_id: AtomicU32,
}

impl TargetSize {
    pub fn set_size(&self, size: u64) {
        self.size.store(size, Ordering::SeqCst);
    }

    /// Completes once no notification can raise the kernel's size above `size`.
    pub async fn limit_size(&self, size: u64) {
        self.size.fetch_min(size, Ordering::SeqCst);
        drop(self.notification_lock.lock().await);
    }

    /// Whether a notification waits for a locked page, before which it has raised the size.
    pub fn is_notification_blocked(&self) -> bool {
        matches!(read_thread_state(self.sender_id.load(Ordering::SeqCst)), ThreadState::Blocked)
    }

    fn send_size(&self, notify: impl FnOnce(u64)) {
        let _guard = self.notification_lock.blocking_lock();
        self.sender_id.store(gettid().as_raw() as u32, Ordering::SeqCst);
        notify(self.size.load(Ordering::SeqCst));
    }
}

pub(crate) struct PageNotifications {
    notifier: Notifier,
    device: OwnedFd,
    /// Whether the kernel may ignore the end of file that a short read reports, if another file has changed before it.
    pub can_miss_short_read: bool,
}

impl PageNotifications {
    pub fn new(notifier: Notifier, device: OwnedFd) -> Self {
        let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default();
        let version = Vec::from_iter(release.split('.').take(2).map(|number| number.parse().unwrap_or(0)));
        Self { notifier, device, can_miss_short_read: version < vec![5, 16] }
    }

    /// Raises the kernel's size of `node` to `size`, and writes back and drops its pages from `offset` on. The kernel
    /// waits for requests on those pages, so this must not run on the event loop that answers them.
    pub fn invalidate_pages(&self, node: NodeId, offset: u64, size: &TargetSize) -> io::Result<()> {
        // A running append can have put its bytes past the old size.
        self.notifier.inval_inode(INodeNo(node), offset as i64, 0)?;
        size.send_size(|size| {
            if let Some(last_offset) = size.checked_sub(1) {
                self.raise_size(node, last_offset);
            }
        });
        self.notifier.inval_inode(INodeNo(node), offset as i64, 0)
    }

    /// Whether the kernel has queued a request that no thread has read.
    pub fn has_requests(&self) -> bool {
        poll(&mut [PollFd::new(self.device.as_fd(), PollFlags::POLLIN)], PollTimeout::ZERO) != Ok(0)
    }

    /// Only a store changes the size without a reply, and since Linux 5.16 only one that is not empty. The byte itself
    /// may not have reached this site, and a reader could see a wrong one. The kernel extends the file before it copies
    /// the data, so this store has a null buffer, and fails with `EFAULT` after it has had its effect.
    fn raise_size(&self, node: NodeId, last_offset: u64) {
        let mut header = Vec::with_capacity(STORE_HEADER_BYTES);
        header.put_u32_ne(STORE_HEADER_BYTES as u32 + 1);
        header.put_i32_ne(STORE);
        header.put_u64_ne(0);
        header.put_u64_ne(node);
        header.put_u64_ne(last_offset);
        header.put_u32_ne(1);
        header.put_u32_ne(0);
        let buffers = [
            libc::iovec { iov_base: header.as_mut_ptr().cast(), iov_len: header.len() },
            libc::iovec { iov_base: std::ptr::null_mut(), iov_len: 1 },
        ];
        // SAFETY: `writev` only reads the buffers, and reports an unmapped one as an error.
        #[allow(unsafe_code)]
        let _ = unsafe { libc::writev(self.device.as_raw_fd(), buffers.as_ptr(), buffers.len() as i32) };
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_truncation_limits_a_queued_notification() {
        let target = TargetSize::default();
        target.set_size(8192);
        assert!(target.limit_size(100).now_or_never().is_some());
        target.send_size(|size| assert_eq!(size, 100));
    }

    #[test]
    fn a_truncation_waits_for_a_running_notification() {
        let target = TargetSize::default();
        target.set_size(8192);
        let mut truncation = pin!(target.limit_size(100));
        target.send_size(|_| assert!(truncation.as_mut().now_or_never().is_none()));
        assert!(truncation.now_or_never().is_some());
    }
}
