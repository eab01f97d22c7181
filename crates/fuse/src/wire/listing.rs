//! The replies to `READDIR` and `READDIRPLUS`. The methods that add to them return whether they were too full for that.

use bytes::BufMut;
use fuser::FileType;

use super::responder::to_type_bits;
use super::{Responder, put_entry};
use crate::errno::Failure;
use crate::reply::Reply;
use crate::timeouts::TimedAttributes;

/// The sizes of `fuse_dirent` without its name, and of the `fuse_entry_out` that precedes it in a `fuse_direntplus`.
const DIRENT_BYTES: usize = 24;
const ENTRY_BYTES: usize = 128;
const RECORD_ALIGNMENT: usize = 8;

pub(crate) struct ReplyDirectory {
    responder: Responder,
    body: Vec<u8>,
    buffer_size: usize,
}

impl ReplyDirectory {
    pub fn new(responder: Responder, buffer_size: u32) -> Self {
        Self { responder, body: Vec::new(), buffer_size: buffer_size as usize }
    }

    pub fn add_record(&mut self, inode_number: u64, next_offset: u64, kind: FileType, name: &[u8]) -> bool {
        if self.is_full(DIRENT_BYTES + name.len()) {
            return true;
        }
        self.body.put_u64_ne(inode_number);
        self.body.put_u64_ne(next_offset);
        self.body.put_u32_ne(name.len() as u32);
        self.body.put_u32_ne(to_type_bits(kind) >> libc::S_IFMT.trailing_zeros());
        self.body.put_slice(name);
        self.body.resize(self.body.len().next_multiple_of(RECORD_ALIGNMENT), 0);
        false
    }

    fn is_full(&self, record_bytes: usize) -> bool {
        self.body.len() + record_bytes.next_multiple_of(RECORD_ALIGNMENT) > self.buffer_size
    }
}

impl Reply for ReplyDirectory {
    type Value = ();

    fn send_result(self, result: Result<(), Failure>) {
        match result {
            Ok(()) => self.responder.send_body(&self.body),
            Err(Failure(errno)) => self.responder.send_error(errno),
        }
    }
}

pub(crate) struct ReplyDirectoryPlus(ReplyDirectory);

impl ReplyDirectoryPlus {
    pub fn new(responder: Responder, buffer_size: u32) -> Self {
        Self(ReplyDirectory::new(responder, buffer_size))
    }

    pub fn get_remaining_bytes(&self) -> usize {
        self.0.buffer_size - self.0.body.len()
    }

    /// The kernel counts no lookup for it, and leaves its dentry as it is.
    pub fn add_record(&mut self, inode_number: u64, next_offset: u64, kind: FileType, name: &[u8]) -> bool {
        self.0.is_full(ENTRY_BYTES + DIRENT_BYTES + name.len()) || {
            self.0.body.put_bytes(0, ENTRY_BYTES);
            self.0.add_record(inode_number, next_offset, kind, name)
        }
    }

    pub fn add_timed_record(&mut self, timed: &TimedAttributes, next_offset: u64, name: &[u8]) -> bool {
        self.0.is_full(ENTRY_BYTES + DIRENT_BYTES + name.len()) || {
            put_entry(&mut self.0.body, timed);
            self.0.add_record(timed.attributes.ino.0, next_offset, timed.attributes.kind, name)
        }
    }
}

impl Reply for ReplyDirectoryPlus {
    type Value = ();

    fn send_result(self, result: Result<(), Failure>) {
        self.0.send_result(result);
    }
}
