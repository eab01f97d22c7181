//! Mount processes in the background, and the removal of their mounts.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::errno::Errno;
use nix::mount::{MntFlags, umount2};

use crate::process::{Process, Startup};

/// A `pandofs mount --foreground` process that is starting.
pub struct MountProcess {
    startup: Startup,
    mount_point: PathBuf,
}

impl MountProcess {
    /// `cluster_directory` and `mount_point` must be canonical paths. `options` are passed on to the process.
    pub fn spawn(
        executable: &Path,
        cluster_directory: &Path,
        options: &[&str],
        mount_point: &Path,
        log_path: &Path,
    ) -> Result<Self> {
        ensure!(!is_mounted(mount_point)?, "{mount_point:?} already holds a FUSE mount");
        let mut command = Command::new(executable);
        command.args(["mount", "--foreground", "--detach", "--cluster"]).arg(cluster_directory);
        command.args(options).arg(mount_point);
        let startup = Startup::spawn_attached(format!("the mount at {mount_point:?}"), &mut command, log_path)?;
        Ok(Self { startup, mount_point: mount_point.into() })
    }

    pub(crate) fn get_process(&self) -> &Process {
        &self.startup.process
    }

    /// Waits until the root directory can be read through the mount. On failure nothing is left running or mounted.
    pub fn wait_until_ready(&self, timeout: Duration) -> Result<()> {
        let is_ready = || is_mounted(&self.mount_point).unwrap_or(false) && fs::metadata(&self.mount_point).is_ok();
        let result = self.startup.wait_until(timeout, is_ready);
        if result.is_err() {
            self.startup.process.kill()?;
            unmount(&self.mount_point)?;
        }
        result
    }
}

/// The symbolic links that Linux follows in one path.
const MAX_LINK_COUNT: usize = 40;

/// Unmounts `mount_point` if the process that served it has died.
pub fn remove_stale_mount(mount_point: &Path) -> Result<()> {
    // Unlike attributes, file system statistics are never answered from the kernel's cache.
    if nix::sys::statfs::statfs(mount_point).err() != Some(Errno::ENOTCONN) {
        return Ok(());
    }
    // `canonicalize` fails on a dead mount.
    let mut path = cancel_parent_components(&std::path::absolute(mount_point)?);
    for _ in 0..MAX_LINK_COUNT {
        let Ok(target) = path.read_link() else { break };
        path = cancel_parent_components(&path.with_file_name(target));
    }
    detach_mount(&path)
}

/// Removes each `NAME/..` whose `NAME` is not a symbolic link. The kernel cannot resolve `..` in a dead mount.
fn cancel_parent_components(path: &Path) -> PathBuf {
    let mut result = PathBuf::new();
    for component in path.components() {
        if component == Component::ParentDir && result.file_name().is_some() && result.read_link().is_err() {
            result.pop();
        } else {
            result.push(component);
        }
    }
    result
}

/// Removes every FUSE mount at the canonical path `mount_point`, even if it is busy.
pub(crate) fn unmount(mount_point: &Path) -> Result<()> {
    while is_mounted(mount_point)? {
        detach_mount(mount_point)?;
    }
    Ok(())
}

fn detach_mount(mount_point: &Path) -> Result<()> {
    match umount2(mount_point, MntFlags::MNT_DETACH | MntFlags::UMOUNT_NOFOLLOW) {
        Err(Errno::EPERM) => {
            let output = Command::new("fusermount3").args(["-u", "-z", "--"]).arg(mount_point).output();
            let output = output.context("cannot run fusermount3, which the package fuse3 provides")?;
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
            Ok(())
        }
        result => result.with_context(|| format!("cannot unmount {mount_point:?}")),
    }
}

/// Reads the mount table, because any access to a mount whose process is stopped would block.
fn is_mounted(mount_point: &Path) -> Result<bool> {
    let table = fs::read("/proc/self/mounts").context("cannot read /proc/self/mounts")?;
    let escape_byte = |&byte: &u8| match byte {
        b' ' | b'\t' | b'\n' | b'\\' => format!("\\{byte:03o}").into_bytes(),
        _ => vec![byte],
    };
    let escaped_path: Vec<u8> = mount_point.as_os_str().as_bytes().iter().flat_map(escape_byte).collect();
    Ok(table.split(|&byte| byte == b'\n').any(|line| {
        let mut fields = line.split(|&byte| byte == b' ').skip(1);
        fields.next() == Some(&escaped_path) && fields.next().is_some_and(|kind| kind.starts_with(b"fuse"))
    }))
}
