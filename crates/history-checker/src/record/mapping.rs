//! A shared mapping of the start of a file.
#![allow(unsafe_code)]

use std::ffi::c_void;
use std::fs::File;
use std::io::{self, Read, Write};
use std::num::NonZeroUsize;
use std::ptr::NonNull;

use nix::errno::Errno;
use nix::sys::mman::{MapFlags, ProtFlags, mmap, munmap};

pub struct Mapping {
    address: NonNull<c_void>,
    length: usize,
}

impl Mapping {
    pub fn new(file: &File, length: usize, protection: ProtFlags) -> io::Result<Self> {
        let size = NonZeroUsize::new(length).ok_or(io::ErrorKind::InvalidInput)?;
        // SAFETY: the kernel selects an unused address.
        Ok(Self { address: unsafe { mmap(None, size, protection, MapFlags::MAP_SHARED, file, 0) }?, length })
    }

    /// Copies the mapping by a system call, so that a page that cannot be read gives an error, and no `SIGBUS`.
    pub fn load_bytes(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.length];
        // SAFETY: the range is mapped, and only the kernel accesses it.
        let source = unsafe { std::slice::from_raw_parts(self.address.as_ptr().cast(), self.length) };
        copy_through_pipe(source, &mut bytes).map(|()| bytes)
    }

    /// Like [`Self::load_bytes`]. The mapping must be writable, and as long as `bytes`.
    pub fn store_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        // SAFETY: the range is mapped, and only the kernel accesses it.
        copy_through_pipe(bytes, unsafe { std::slice::from_raw_parts_mut(self.address.as_ptr().cast(), self.length) })
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: no reference to the range exists.
        let _ = unsafe { munmap(self.address, self.length) };
    }
}

/// The bytes must fit a pipe. A page fault that fails is reported as `EIO`.
fn copy_through_pipe(source: &[u8], destination: &mut [u8]) -> io::Result<()> {
    let (mut reader, mut writer) = io::pipe()?;
    writer.write_all(source).and_then(|()| reader.read_exact(destination)).map_err(|_| Errno::EIO.into())
}
