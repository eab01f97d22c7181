//! Mounts as `fuseblk`, the only type to which some kernels pass `syncfs`. See `journal/kernel-limits.md`.
//!
//! That type needs a block device, which is never read or written.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nix::sched::{CloneFlags, unshare};
use nix::unistd::{chdir, getegid, geteuid};
use rustix::mount::{self, FsOpenFlags, UnmountFlags};

use crate::kernel_version::KERNEL_VERSION;
use crate::loop_device::LoopDevice;
use crate::mount::MountFlags;
use crate::mount_paths::MountPaths;

/// The first version that passes `syncfs` to `fuseblk`.
const FIRST_SYNCING_VERSION: (u32, u32) = (6, 18);
/// The minor version of the protocol that adds `FUSE_HAS_SYNCFS`, with which any type gets the call.
const SYNCFS_PROTOCOL_VERSION: u32 = 47;
/// The offset of `minor` in an `INIT` request.
const PROTOCOL_VERSION_OFFSET: usize = 44;
/// The kernel refuses to read a request into a smaller buffer.
const MIN_READ_BUFFER_BYTES: usize = 8192;

/// Unmounts when it is dropped.
pub(crate) struct BlockMount {
    path: PathBuf,
    mount_paths: Arc<MountPaths>,
    /// While it is open, no later mount can have the same device number.
    _device: LoopDevice,
}

impl BlockMount {
    /// Also returns the FUSE connection. Returns `None` if the mount would gain nothing from this type.
    pub fn create(
        source: &str,
        path: &Path,
        flags: MountFlags,
        mount_paths: &Arc<MountPaths>,
    ) -> io::Result<Option<(Self, OwnedFd)>> {
        if flags.is_read_only
            || !geteuid().is_root()
            || *KERNEL_VERSION < FIRST_SYNCING_VERSION
            || read_protocol_version()? >= SYNCFS_PROTOCOL_VERSION
        {
            return Ok(None);
        }
        let (device, path) = (LoopDevice::attach()?, path.canonicalize()?);
        let connection = File::options().read(true).write(true).open("/dev/fuse")?;
        let options = list_options(&connection).map(|(name, value)| format!("{name}={value}")).join(",");
        let options = std::ffi::CString::new(options + ",allow_other,default_permissions")?;
        let mut kernel_flags = mount::MountFlags::NOATIME | mount::MountFlags::NODEV | mount::MountFlags::NOSUID;
        kernel_flags.set(mount::MountFlags::NOEXEC, flags.forbids_execution);
        // The mount table shows the path of the device as it was passed, and `mount -a` compares that with fstab.
        let link_directory = tempfile::tempdir()?;
        symlink(&device.path, link_directory.path().join(source))?;
        let mount_link = || -> io::Result<()> {
            unshare(CloneFlags::CLONE_FS)?;
            chdir(link_directory.path())?;
            Ok(mount::mount(source, &path, "fuseblk.pandofs", kernel_flags, options.as_c_str())?)
        };
        std::thread::scope(|scope| scope.spawn(mount_link).join().expect("`mount_link` does not panic"))?;
        mount_paths.record_device();
        Ok(Some((Self { path, mount_paths: mount_paths.clone(), _device: device }, connection.into())))
    }

    /// Can wait for the reply to a request, and so must not run on the event loop.
    pub fn detach(&self) -> io::Result<()> {
        self.unmount_with_flags(UnmountFlags::DETACH)
    }

    fn unmount_with_flags(&self, flags: UnmountFlags) -> io::Result<()> {
        if self.mount_paths.list_mount_points().contains(&self.path) {
            mount::unmount(&self.path, flags)?;
        }
        Ok(())
    }
}

impl Drop for BlockMount {
    fn drop(&mut self) {
        // Without `FORCE`, the call would wait for a reply to `DESTROY`, which no thread may be left to read.
        if let Err(error) = self.unmount_with_flags(UnmountFlags::DETACH | UnmountFlags::FORCE) {
            tracing::warn!(%error, path = ?self.path, "cannot unmount");
        }
    }
}

/// The options that each FUSE file system needs.
fn list_options(connection: &File) -> [(&'static str, String); 4] {
    [
        ("fd", connection.as_raw_fd().to_string()),
        ("rootmode", format!("{:o}", libc::S_IFDIR)),
        ("user_id", geteuid().to_string()),
        ("group_id", getegid().to_string()),
    ]
}

/// The kernel's minor version of the protocol, from the `INIT` request of a file system that is never mounted.
fn read_protocol_version() -> io::Result<u32> {
    let mut connection = File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/fuse")?;
    let context = mount::fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC)?;
    for (name, value) in list_options(&connection) {
        mount::fsconfig_set_string(&context, name, value)?;
    }
    mount::fsconfig_create(&context)?;
    let mut request = [0; MIN_READ_BUFFER_BYTES];
    let length = connection.read(&mut request)?;
    let version = request[..length].get(PROTOCOL_VERSION_OFFSET..).and_then(<[u8]>::first_chunk);
    version.map(|&bytes| u32::from_ne_bytes(bytes)).ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
}
