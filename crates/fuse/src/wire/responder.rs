//! Encodes and sends replies.

use std::io::IoSlice;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use bytes::BufMut;
use fuser::{Errno, FileAttr, FileHandle, FileType, FopenFlags};

use crate::convert::to_file_time;
use crate::timeouts::TimedAttributes;

/// The size of `fuse_out_header`.
const HEADER_BYTES: usize = 16;

/// Answers one request. If it is dropped, as when the mount exits, a call of the request can still take effect. So it then answers with
/// `ETIMEDOUT`, which stands for an unknown outcome.
pub(crate) struct Responder {
    connection: Option<Arc<OwnedFd>>,
    request_id: u64,
}

impl Responder {
    pub(super) fn new(connection: Arc<OwnedFd>, request_id: u64) -> Self {
        Self { connection: Some(connection), request_id }
    }

    pub fn send_body(mut self, body: &[u8]) {
        self.send_message(0, body);
    }

    pub fn send_error(mut self, errno: Errno) {
        self.send_message(-errno.code(), &[]);
    }

    /// For a request that takes no reply.
    pub fn discard(mut self) {
        self.connection = None;
    }

    fn send_message(&mut self, error: i32, body: &[u8]) {
        let Some(connection) = self.connection.take() else { return };
        let mut header = [0; HEADER_BYTES];
        let mut fields = header.as_mut_slice();
        fields.put_u32_ne((HEADER_BYTES + body.len()) as u32);
        fields.put_i32_ne(error);
        fields.put_u64_ne(self.request_id);
        match rustix::io::writev(connection, &[IoSlice::new(&header), IoSlice::new(body)]) {
            // The connection has ended, and with it the request.
            Ok(_) | Err(rustix::io::Errno::NOENT | rustix::io::Errno::NODEV) => {}
            Err(error) => tracing::warn!(%error, self.request_id, "the kernel has refused a reply"),
        }
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        self.send_message(-libc::ETIMEDOUT, &[]);
    }
}

/// `fuse_attr_out`.
pub(crate) fn put_attributes(body: &mut Vec<u8>, timed: &TimedAttributes) {
    body.put_u64_ne(timed.attribute_timeout.as_secs());
    body.put_u32_ne(timed.attribute_timeout.subsec_nanos());
    body.put_u32_ne(0);
    put_file_attr(body, &timed.attributes);
}

/// `fuse_entry_out`. Node ids are never reused, so the generation is 0.
pub(crate) fn put_entry(body: &mut Vec<u8>, timed: &TimedAttributes) {
    let timeouts = [timed.entry_timeout, timed.attribute_timeout];
    body.put_u64_ne(timed.node);
    body.put_u64_ne(0);
    timeouts.iter().for_each(|timeout| body.put_u64_ne(timeout.as_secs()));
    timeouts.iter().for_each(|timeout| body.put_u32_ne(timeout.subsec_nanos()));
    put_file_attr(body, &timed.attributes);
}

/// `fuse_open_out`.
pub(crate) fn put_open(body: &mut Vec<u8>, (handle, flags): (FileHandle, FopenFlags)) {
    body.put_u64_ne(handle.0);
    body.put_u32_ne(flags.bits());
    body.put_u32_ne(0);
}

/// `fuse_attr`.
fn put_file_attr(body: &mut Vec<u8>, attributes: &FileAttr) {
    let &FileAttr { ino, size, blocks, atime, mtime, ctime, kind, perm, nlink, uid, gid, rdev, blksize, .. } =
        attributes;
    let (times, mode) = ([atime, mtime, ctime].map(to_file_time), to_type_bits(kind) | u32::from(perm));
    [ino.0, size, blocks].into_iter().for_each(|field| body.put_u64_ne(field));
    times.iter().for_each(|time| body.put_i64_ne(time.seconds));
    times.iter().for_each(|time| body.put_u32_ne(time.nanoseconds));
    [mode, nlink, uid, gid, rdev, blksize, 0].into_iter().for_each(|field| body.put_u32_ne(field));
}

/// The bits of `S_IFMT`.
pub(super) fn to_type_bits(kind: FileType) -> u32 {
    match kind {
        FileType::RegularFile => libc::S_IFREG,
        FileType::Directory => libc::S_IFDIR,
        FileType::Symlink => libc::S_IFLNK,
        FileType::NamedPipe => libc::S_IFIFO,
        FileType::Socket => libc::S_IFSOCK,
        FileType::BlockDevice => libc::S_IFBLK,
        FileType::CharDevice => libc::S_IFCHR,
    }
}
