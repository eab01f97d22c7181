//! The features and limits that a mount asks the kernel for.

use fuser::{InitFlags, KernelConfig};

/// The kernel's default limit of 256 pages per request.
const MAX_WRITE_BYTES: u32 = 1 << 20;
/// Read-ahead, write-back and release requests in flight. Reads that wait for another site count too.
const MAX_BACKGROUND_REQUESTS: u16 = 8192;

pub(crate) fn configure_kernel(config: &mut KernelConfig) {
    // Nodes clear the set-id bits. If the kernel did, it would send a `chmod` that the writer may not make.
    let capabilities = InitFlags::FUSE_HANDLE_KILLPRIV
        | InitFlags::FUSE_HANDLE_KILLPRIV_V2
        | InitFlags::FUSE_ATOMIC_O_TRUNC
        // Each `read` first asks for the attributes, and so moves the file to its current version.
        | InitFlags::FUSE_AUTO_INVAL_DATA
        | InitFlags::FUSE_POSIX_LOCKS
        | InitFlags::FUSE_FLOCK_LOCKS
        | InitFlags::FUSE_DO_READDIRPLUS
        | InitFlags::FUSE_READDIRPLUS_AUTO
        | InitFlags::FUSE_CACHE_SYMLINKS
        | InitFlags::FUSE_PARALLEL_DIROPS;
    config.add_capabilities(capabilities & config.capabilities()).expect("the kernel offers the capabilities");
    // The kernel would send all parts of an `O_DIRECT` append at once, and they could overtake each other.
    config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
    config.set_max_write(MAX_WRITE_BYTES).expect("MAX_WRITE_BYTES fits the session's buffer");
    config.set_max_background(MAX_BACKGROUND_REQUESTS).expect("MAX_BACKGROUND_REQUESTS is positive");
}
