//! The system calls on a control descriptor that `nix` does not have.
#![allow(unsafe_code)]

use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};

use nix::errno::Errno;

/// `sync_flag` is `AT_STATX_DONT_SYNC` or `AT_STATX_FORCE_SYNC`.
pub(crate) fn read_status(file: BorrowedFd, sync_flag: libc::c_int) -> nix::Result<libc::statx> {
    // SAFETY: `statx` consists of integers, and the call writes nothing else.
    unsafe {
        let (mut status, flags) = (std::mem::zeroed::<libc::statx>(), libc::AT_EMPTY_PATH | sync_flag);
        Errno::result(libc::statx(file.as_raw_fd(), c"".as_ptr(), flags, libc::STATX_BASIC_STATS, &raw mut status))?;
        Ok(status)
    }
}

pub(super) fn read_size(file: BorrowedFd, sync_flag: libc::c_int) -> nix::Result<u64> {
    read_status(file, sync_flag).map(|status| status.stx_size)
}

/// Returns whether the call has succeeded. An error is that of an earlier write-back, which the mount has reported itself.
pub(super) fn start_write_back(file: BorrowedFd) -> bool {
    let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the call accesses no memory of this process.
    unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) == 0 }
}

/// A direct read waits for the write-backs in its range. It then fails with `EFAULT` for the null buffer, before any request.
pub(super) fn probe_write_backs(file: BorrowedFd, range: Range<u64>) {
    // SAFETY: the kernel fills a buffer from its start, and the page at address 0 is not mapped.
    unsafe {
        libc::pread(file.as_raw_fd(), std::ptr::null_mut(), (range.end - range.start) as usize, range.start as i64)
    };
}
