//! The ways to reach the bytes of a file other than `read` and `write`.
#![allow(unsafe_code)]

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::ptr::null_mut;

use nix::libc;

pub struct Mapping {
    address: *mut u8,
    length: usize,
}

impl Mapping {
    /// Maps the first `length` bytes shared. It does not keep a descriptor.
    pub fn new(file: &File, length: usize, is_writable: bool) -> io::Result<Self> {
        let protection = libc::PROT_READ | if is_writable { libc::PROT_WRITE } else { 0 };
        // SAFETY: the kernel selects an unused address.
        match unsafe { libc::mmap(null_mut(), length, protection, libc::MAP_SHARED, file.as_raw_fd(), 0) } {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            address => Ok(Self { address: address.cast(), length }),
        }
    }

    pub fn load_bytes(&self) -> Vec<u8> {
        // SAFETY: the range is mapped.
        unsafe { std::slice::from_raw_parts(self.address, self.length) }.to_vec()
    }

    pub fn store_bytes(&self, offset: usize, bytes: &[u8]) {
        assert!(offset + bytes.len() <= self.length);
        // SAFETY: the range is mapped, and no reference to it exists.
        unsafe { self.address.add(offset).copy_from(bytes.as_ptr(), bytes.len()) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: no reference to the range exists.
        unsafe { libc::munmap(self.address.cast(), self.length) };
    }
}

/// Reads the whole file through a pipe, with `splice` or else with `sendfile`.
pub fn read_through_pipe(file: &File, uses_splice: bool) -> Vec<u8> {
    const PIPE_BYTES: usize = 32 << 10;
    let ((mut reader, writer), mut content, mut offset) = (io::pipe().unwrap(), Vec::new(), 0);
    let (input, output) = (file.as_raw_fd(), writer.as_raw_fd());
    loop {
        // SAFETY: the calls access no memory except `offset`.
        let length = unsafe {
            match uses_splice {
                true => libc::splice(input, &mut offset, output, null_mut(), PIPE_BYTES, 0),
                false => libc::sendfile(output, input, &mut offset, PIPE_BYTES),
            }
        };
        match u64::try_from(length).map_err(|_| io::Error::last_os_error()).unwrap() {
            0 => return content,
            length => reader.by_ref().take(length).read_to_end(&mut content).unwrap(),
        };
    }
}
