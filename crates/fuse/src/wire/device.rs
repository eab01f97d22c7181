//! Reads the kernel's requests without blocking the event loop.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use bytes::Bytes;
use rustix::buffer::spare_capacity;
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use rustix::io::Errno;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::{Request, Responder};
use crate::negotiation::MAX_WRITE_BYTES;

/// The kernel refuses a buffer that cannot hold the longest write with its headers.
const BUFFER_BYTES: usize = MAX_WRITE_BYTES as usize + 4096;
/// A message of this size takes the buffer with it. A shorter one is copied, so that it keeps little memory while it waits.
const MIN_UNCOPIED_BYTES: usize = BUFFER_BYTES / 4;

pub(crate) struct Device {
    connection: AsyncFd<Arc<OwnedFd>>,
    buffer: Vec<u8>,
}

impl Device {
    pub fn new(connection: OwnedFd) -> io::Result<Self> {
        fcntl_setfl(&connection, fcntl_getfl(&connection)? | OFlags::NONBLOCK)?;
        // SAFETY: an `OwnedFd` keeps one descriptor open until it is dropped, and nothing replaces it.
        #[allow(unsafe_code)]
        let connection = unsafe { AsyncFd::register_with_interest(Arc::new(connection), Interest::READABLE) }?;
        Ok(Self { connection, buffer: Vec::new() })
    }

    /// Returns `None` once the file system is unmounted or its connection is aborted.
    pub async fn read_request(&mut self) -> io::Result<Option<(Request, Responder)>> {
        self.buffer.clear();
        self.buffer.reserve(BUFFER_BYTES);
        loop {
            let read = |connection: &Arc<OwnedFd>| Ok(rustix::io::read(connection, spare_capacity(&mut self.buffer))?);
            // The end of the connection is reported as `EPOLLERR`.
            let Err(error) = self.connection.async_io(Interest::READABLE | Interest::ERROR, read).await else { break };
            match Errno::from_io_error(&error) {
                Some(Errno::NODEV | Errno::CONNABORTED) => return Ok(None),
                // With `ENOENT`, the caller of the request has been killed during the read.
                Some(Errno::NOENT | Errno::INTR) => {}
                _ => return Err(error),
            }
        }
        let message = match self.buffer.len() {
            ..MIN_UNCOPIED_BYTES => Bytes::copy_from_slice(&self.buffer),
            _ => std::mem::take(&mut self.buffer).into(),
        };
        let request = Request::decode(message).ok_or_else(|| io::Error::other("a FUSE request lacks its header"))?;
        let responder = Responder::new(self.connection.get_ref().clone(), request.header.id);
        Ok(Some((request, responder)))
    }
}
