//! The features and limits that a mount asks the kernel for.

use std::io;
use std::sync::{Arc, OnceLock};

use fuser::{Filesystem, InitFlags, KernelConfig, Request};

use crate::kernel_version::KERNEL_VERSION;

/// The kernel's default limit of 256 pages per request.
pub(crate) const MAX_WRITE_BYTES: u32 = 1 << 20;
/// Write-back and release requests in flight.
const MAX_BACKGROUND_REQUESTS: u16 = 8192;
/// This version implements `FUSE_EXPIRE_ONLY`, which only later ones announce.
const FIRST_EXPIRING_VERSION: (u32, u32) = (6, 2);

/// Without these, a `read` would not ask for expired attributes, locks would hold only within the mount, and the kernel would
/// clear set-id bits by a `chmod` that the writer may not make.
const REQUIRED: InitFlags = InitFlags::FUSE_AUTO_INVAL_DATA
    .union(InitFlags::FUSE_POSIX_LOCKS)
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    .union(InitFlags::FUSE_HANDLE_KILLPRIV);

/// It lacks `FUSE_ATOMIC_O_TRUNC`, so that the kernel holds the inode lock during each truncation.
const OPTIONAL: InitFlags = InitFlags::FUSE_HANDLE_KILLPRIV_V2
    .union(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP)
    .union(InitFlags::FUSE_DO_READDIRPLUS)
    .union(InitFlags::FUSE_READDIRPLUS_AUTO)
    .union(InitFlags::FUSE_CACHE_SYMLINKS)
    .union(InitFlags::FUSE_PARALLEL_DIROPS)
    .union(InitFlags::FUSE_HAS_EXPIRE_ONLY)
    .union(InitFlags::FUSE_HAS_SYNCFS);

/// Answers `INIT`, and stores the capabilities that it has selected.
pub(crate) struct Negotiation(pub Arc<OnceLock<InitFlags>>);

impl Filesystem for Negotiation {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let capabilities = configure_kernel(config)?;
        self.0.get_or_init(|| capabilities);
        Ok(())
    }
}

/// Returns the capabilities that the mount has selected.
fn configure_kernel(config: &mut KernelConfig) -> io::Result<InitFlags> {
    let capabilities = select_capabilities(config.capabilities())?;
    config.add_capabilities(capabilities).expect("the kernel offers the capabilities");
    // The kernel would send all parts of an `O_DIRECT` append at once, and they could overtake each other.
    config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
    // A page stays locked until its reader runs, so the file cannot grow into the page's padding before that.
    config.remove_capabilities(InitFlags::FUSE_ASYNC_READ);
    // It only serves access control lists, and would lengthen `fuse_setxattr_in`.
    config.remove_capabilities(InitFlags::FUSE_SETXATTR_EXT);
    config.set_max_write(MAX_WRITE_BYTES).expect("MAX_WRITE_BYTES fits the session's buffer");
    config.set_max_background(MAX_BACKGROUND_REQUESTS).expect("MAX_BACKGROUND_REQUESTS is positive");
    Ok(capabilities)
}

pub(crate) fn can_expire_dentries(capabilities: InitFlags) -> bool {
    capabilities.contains(InitFlags::FUSE_HAS_EXPIRE_ONLY) || *KERNEL_VERSION >= FIRST_EXPIRING_VERSION
}

fn select_capabilities(offered: InitFlags) -> io::Result<InitFlags> {
    let missing_names = Vec::from_iter((REQUIRED - offered).iter_names().map(|(name, _)| name)).join(", ");
    if !missing_names.is_empty() {
        return Err(io::Error::other(format!("the FUSE driver of this kernel lacks {missing_names}")));
    }
    Ok((REQUIRED | OPTIONAL) & offered)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_missing_required_capability_refuses_the_mount() {
        assert_eq!(select_capabilities(REQUIRED | InitFlags::FUSE_WRITEBACK_CACHE).unwrap(), REQUIRED);
        let error = select_capabilities(InitFlags::all() - InitFlags::FUSE_FLOCK_LOCKS).unwrap_err();
        assert_eq!(error.to_string(), "the FUSE driver of this kernel lacks FUSE_FLOCK_LOCKS");
    }
}
