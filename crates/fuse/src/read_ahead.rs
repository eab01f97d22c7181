//! The kernel's read-ahead for a mount. Its default of 128 KiB makes a sequential reader wait for each request.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

const READ_AHEAD_KIB: u32 = 2048;

/// Needs root, because the FUSE protocol can only lower the value. It sends a request to the mount, and so must not run
/// on the event loop.
pub(crate) fn raise_read_ahead(mountpoint: &Path) -> io::Result<()> {
    let device = fs::metadata(mountpoint)?.dev();
    let (major, minor) = (libc::major(device), libc::minor(device));
    // Major number 0 stands for no block device.
    let suffix = if major == 0 { "" } else { "-fuseblk" };
    let path = format!("/sys/class/bdi/{major}:{minor}{suffix}/read_ahead_kb");
    fs::write(path, READ_AHEAD_KIB.to_string())
}
