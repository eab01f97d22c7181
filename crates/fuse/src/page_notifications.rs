//! The calls on the FUSE device that concern file data.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};

use bytes::BufMut;
use fuser::{INodeNo, Notifier};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

use crate::nodes::NodeId;

/// `FUSE_NOTIFY_STORE`.
const STORE: i32 = 4;
/// The sizes of `fuse_out_header` and `fuse_notify_store_out`.
const STORE_HEADER_BYTES: usize = 16 + 24;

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
    pub fn invalidate_pages(&self, node: NodeId, offset: u64, size: u64) -> io::Result<()> {
        if let Some(last_offset) = size.checked_sub(1) {
            self.raise_size(node, last_offset);
        }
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
