//! Finds the root of the mount after an ancestor of the mount point was renamed, or if only a bind mount remains.
//!
//! A descriptor of the root would make `umount` fail with `EBUSY`.

use std::ffi::OsString;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::{fs, io};

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

const MOUNT_TABLE_PATH: &str = "/proc/self/mountinfo";

pub(crate) struct MountPaths {
    initial_path: PathBuf,
    device: OnceLock<Vec<u8>>,
}

impl MountPaths {
    /// Call before `mountpoint` is mounted, because this looks it up.
    pub fn new(mountpoint: &Path) -> io::Result<Arc<Self>> {
        let initial_path = fs::canonicalize(mountpoint).or_else(|_| std::path::absolute(mountpoint))?;
        Ok(Arc::new(Self { initial_path, device: OnceLock::new() }))
    }

    /// Call once the mount exists.
    pub fn record_device(&self) {
        if let Some((device, _)) = list_root_mounts().into_iter().rfind(|(_, path)| *path == self.initial_path) {
            let _ = self.device.set(device);
        }
    }

    pub fn has_device(&self, major: u32, minor: u32) -> bool {
        self.device.get().is_some_and(|device| device == format!("{major}:{minor}").as_bytes())
    }

    /// The name of the connection in the FUSE control file system, which is the device number as the kernel encodes it.
    pub fn find_connection_id(&self) -> Option<u32> {
        let (major, minor) = str::from_utf8(self.device.get()?).ok()?.split_once(':')?;
        Some(major.parse::<u32>().ok()? << 20 | minor.parse::<u32>().ok()?)
    }

    /// The current paths of the root of the mount.
    pub fn list_mount_points(&self) -> Vec<PathBuf> {
        let mounts = list_root_mounts().into_iter().filter(|(device, _)| Some(device) == self.device.get());
        mounts.map(|(_, path)| path).collect()
    }

    /// Runs `walk` on the initial path. If the mount has left that, tries its current paths.
    pub fn run_walk<T>(&self, walk: impl Fn(&Path) -> nix::Result<T>) -> nix::Result<T> {
        walk(&self.initial_path).or_else(|error| {
            let paths = self.list_mount_points();
            let has_moved = !paths.contains(&self.initial_path);
            paths.iter().filter(|_| has_moved).find_map(|path| walk(path).ok()).ok_or(error)
        })
    }

    /// Blocks until this mount namespace shows no part of the mount.
    pub fn wait_for_unmount(&self) -> io::Result<()> {
        let table = fs::File::open(MOUNT_TABLE_PATH)?;
        let device = self.device.get().ok_or_else(|| io::Error::other("the mount table lacks the mount"))?;
        let has_device = |line: &[u8]| line.split(|&byte| byte == b' ').nth(2) == Some(device);
        while fs::read(MOUNT_TABLE_PATH)?.split(|&byte| byte == b'\n').any(has_device) {
            match poll(&mut [PollFd::new(table.as_fd(), PollFlags::POLLPRI)], PollTimeout::NONE) {
                Ok(_) | Err(nix::Error::EINTR) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}

/// The device number and the path of each mount that shows the root of its file system.
fn list_root_mounts() -> Vec<(Vec<u8>, PathBuf)> {
    let table = fs::read(MOUNT_TABLE_PATH).unwrap_or_default();
    table.split(|&byte| byte == b'\n').filter_map(parse_root_mount).collect()
}

fn parse_root_mount(line: &[u8]) -> Option<(Vec<u8>, PathBuf)> {
    let mut fields = line.split(|&byte| byte == b' ').skip(2);
    let (device, root) = (fields.next()?, fields.next()?);
    // Each backslash starts an escape of three octal digits.
    let mut segments = fields.next()?.split(|&byte| byte == b'\\');
    let mut path = segments.next()?.to_vec();
    for segment in segments {
        let (digits, rest) = segment.split_at_checked(3)?;
        path.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()?);
        path.extend(rest);
    }
    (root == b"/").then(|| (device.to_vec(), OsString::from_vec(path).into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parser_decodes_escapes_and_skips_subdirectory_mounts() {
        let expected = (b"0:52".to_vec(), PathBuf::from(r"/mnt/a b\c"));
        assert_eq!(parse_root_mount(br"36 35 0:52 / /mnt/a\040b\134c rw - fuse.pandofs pandofs:a rw"), Some(expected));
        assert_eq!(parse_root_mount(b"37 35 0:52 /project /mnt/project rw - fuse.pandofs pandofs:a rw"), None);
    }
}
