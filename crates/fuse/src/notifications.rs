//! Invalidations whose result tells whether the kernel had the object. Those of `fuser` report success either way.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use bytes::BufMut;

use crate::nodes::{Location, NodeId};

/// `FUSE_NOTIFY_INVAL_INODE` and `FUSE_NOTIFY_INVAL_ENTRY`.
const INVALIDATE_INODE: i32 = 2;
const INVALIDATE_ENTRY: i32 = 3;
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
        let mut message = Vec::with_capacity(HEADER_BYTES + body.len());
        message.put_u32_ne((HEADER_BYTES + body.len()) as u32);
        message.put_i32_ne(code);
        message.put_u64_ne(0);
        message.put_slice(body);
        (&self.device).write_all(&message)
    }
}
