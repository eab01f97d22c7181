//! An empty loop device, which the kernel detaches when its last user closes it. See loop(4).

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::PathBuf;

use nix::errno::Errno;
use nix::sys::memfd::{MFdFlags, memfd_create};

const LO_FLAGS_AUTOCLEAR: u32 = 4;
/// Another process can take a free device first.
const MAX_ATTEMPT_COUNT: usize = 1000;

/// `struct loop_config`.
#[repr(C)]
#[derive(Default)]
struct LoopConfig {
    backing_descriptor: u32,
    _fields_before_flags: [u32; 14],
    flags: u32,
    _fields_after_flags: [u64; 30],
}

const _: () = assert!(size_of::<LoopConfig>() == 304);

#[allow(unsafe_code)]
mod ioctl {
    nix::ioctl_none_bad!(find_free_device, 0x4C82);
    nix::ioctl_write_ptr_bad!(configure_device, 0x4C0A, super::LoopConfig);
}

pub(crate) struct LoopDevice {
    pub path: PathBuf,
    _file: File,
}

impl LoopDevice {
    /// Needs root, and Linux 5.8.
    #[allow(unsafe_code)]
    pub fn attach() -> io::Result<Self> {
        let (control, backing) = (File::open("/dev/loop-control")?, memfd_create("pandofs", MFdFlags::MFD_CLOEXEC)?);
        let backing_descriptor = backing.as_raw_fd() as u32;
        let config = LoopConfig { backing_descriptor, flags: LO_FLAGS_AUTOCLEAR, ..LoopConfig::default() };
        for _ in 0..MAX_ATTEMPT_COUNT {
            // SAFETY: `LOOP_CTL_GET_FREE` has no argument.
            let index = unsafe { ioctl::find_free_device(control.as_raw_fd()) }?;
            let path = PathBuf::from(format!("/dev/loop{index}"));
            let result = File::options().read(true).write(true).open(&path).and_then(|file| {
                // SAFETY: `LOOP_CONFIGURE` only reads `config`.
                unsafe { ioctl::configure_device(file.as_raw_fd(), &config) }?;
                Ok(Self { path, _file: file })
            });
            match result {
                Err(error) if matches!(error.raw_os_error(), Some(libc::EBUSY | libc::ENXIO)) => {}
                result => return result,
            }
        }
        Err(Errno::EBUSY.into())
    }
}
