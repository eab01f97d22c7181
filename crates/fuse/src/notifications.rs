//! Invalidations whose result tells whether the kernel had the object. Those of `fuser` report success either way.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use bytes::BufMut;

use crate::nodes::{Location, NodeId};

/// `FUSE_NOTIFY_INVAL_INODE`, `FUSE_NOTIFY_INVAL_ENTRY` and `FUSE_NOTIFY_STORE`.
const INVALIDATE_INODE: i32 = 2;
const INVALIDATE_ENTRY: i32 = 3;
const STORE: i32 = 4;
/// `FUSE_EXPIRE_ONLY`, which earlier kernels ignore.
const EXPIRE_ONLY: u32 = 1;
/// The size of `fuse_out_header`.
const HEADER_BYTES: usize = 16;

pub(crate) struct Notifications {
    device: File,
    pub can_expire_dentries: bool,
}

impl Notifications {
    pub fn new(device: OwnedFd, can_expire_dentries: bool) -> Self {
        Self { device: device.into(), can_expire_dentries }
    }

    pub fn get_connection(&self) -> BorrowedFd<'_> {
        self.device.as_fd()
    }

    /// Also makes the kernel ignore the attributes in replies to earlier requests. It does not block.
    pub fn expire_attributes(&self, node: NodeId) -> io::Result<()> {
        // A negative offset leaves the pages alone.
        self.invalidate_inode(node, -1, 0)
    }

    /// Writes dirty pages back first. Blocks at each locked page.
    pub fn invalidate_pages(&self, node: NodeId, range: Range<u64>) -> io::Result<()> {
        self.invalidate_inode(node, range.start as i64, (range.end - range.start) as i64)
    }

    fn invalidate_inode(&self, node: NodeId, offset: i64, length: i64) -> io::Result<()> {
        let mut body = Vec::new();
        body.put_u64_ne(node);
        body.put_i64_ne(offset);
        body.put_i64_ne(length);
        self.send_notification(INVALIDATE_INODE, &body)
    }

    /// Stores the last byte of a file of `size` bytes. The kernel raises its size, waits for the lock of that page, and then fails
    /// to copy the byte from a null buffer, so that no page changes. An empty store would have no effect.
    pub fn raise_size(&self, node: NodeId, size: u64) {
        let mut body = Vec::new();
        body.put_u64_ne(node);
        body.put_u64_ne(size - 1);
        body.put_u32_ne(1);
        body.put_u32_ne(0);
        let mut message = encode_notification(STORE, &body, 1);
        let buffers = [
            libc::iovec { iov_base: message.as_mut_ptr().cast(), iov_len: message.len() },
            libc::iovec { iov_base: std::ptr::null_mut(), iov_len: 1 },
        ];
        // SAFETY: `writev` only reads the buffers, and reports an unmapped one as `EFAULT`.
        #[allow(unsafe_code)]
        let _ = unsafe { libc::writev(self.device.as_raw_fd(), buffers.as_ptr(), buffers.len() as i32) };
    }

    /// Blocks for the lock of `parent`. Merely expiring the dentry would not do: a revalidation, which holds no lock, could
    /// renew it with an earlier reply.
    pub fn remove_dentry(&self, location: &Location) -> io::Result<()> {
        self.invalidate_dentry(location, 0)
    }

    /// Like [`Self::remove_dentry`], but leaves working directories and mounts intact. Needs [`Self::can_expire_dentries`].
    pub fn expire_dentry(&self, location: &Location) -> io::Result<()> {
        self.invalidate_dentry(location, EXPIRE_ONLY)
    }

    fn invalidate_dentry(&self, (parent, name): &Location, flags: u32) -> io::Result<()> {
        let mut body = Vec::new();
        body.put_u64_ne(*parent);
        body.put_u32_ne(name.len() as u32);
        body.put_u32_ne(flags);
        body.put_slice(name);
        body.put_u8(0);
        self.send_notification(INVALIDATE_ENTRY, &body)
    }

    fn send_notification(&self, code: i32, body: &[u8]) -> io::Result<()> {
        (&self.device).write_all(&encode_notification(code, body, 0))
    }
}

/// `data_length` bytes follow the result in another buffer.
fn encode_notification(code: i32, body: &[u8], data_length: usize) -> Vec<u8> {
    let mut message = Vec::with_capacity(HEADER_BYTES + body.len());
    message.put_u32_ne((HEADER_BYTES + body.len() + data_length) as u32);
    message.put_i32_ne(code);
    message.put_u64_ne(0);
    message.put_slice(body);
    message
}
