//! Conversions between the types of FUSE and those of the client.

use std::time::{Duration, SystemTime};

use fuser::{FileAttr, FileType, INodeNo, OpenAccMode, OpenFlags};
use pandofs_client::{AccessMask, Attributes, FileKind, FileTime, OpenOptions};

/// `st_blksize`, from which `stdio` and `cp` size their buffers. Each call costs a round trip through the kernel.
const PREFERRED_IO_BYTES: u32 = 128 << 10;
/// The kernel's `__FMODE_EXEC`: the file is opened by `execve`.
const EXECUTE_FLAG: i32 = 0x20;

pub(crate) fn to_file_type(kind: FileKind) -> FileType {
    match kind {
        FileKind::Regular => FileType::RegularFile,
        FileKind::Directory => FileType::Directory,
        FileKind::Symlink => FileType::Symlink,
        FileKind::Fifo => FileType::NamedPipe,
        FileKind::Socket => FileType::Socket,
        FileKind::BlockDevice => FileType::BlockDevice,
        FileKind::CharacterDevice => FileType::CharDevice,
    }
}

pub(crate) fn to_file_attr(attributes: &Attributes) -> FileAttr {
    FileAttr {
        ino: INodeNo(attributes.inode.0),
        size: attributes.size,
        blocks: attributes.allocated_bytes.div_ceil(512),
        atime: to_system_time(attributes.atime),
        mtime: to_system_time(attributes.mtime),
        ctime: to_system_time(attributes.ctime),
        crtime: SystemTime::UNIX_EPOCH,
        kind: to_file_type(attributes.kind),
        perm: attributes.mode & pandofs_protocol::mode_bits::ALL,
        nlink: attributes.link_count,
        uid: attributes.uid,
        gid: attributes.gid,
        rdev: attributes.device as u32,
        blksize: PREFERRED_IO_BYTES,
        flags: 0,
    }
}

/// Whether an open with `flags` changes nothing, and neither can its handle.
pub(crate) fn is_plain_read(flags: OpenFlags) -> bool {
    flags.0 & (libc::O_ACCMODE | libc::O_TRUNC) == libc::O_RDONLY
}

pub(crate) fn to_open_flags(flags: OpenFlags) -> pandofs_vfs::OpenFlags {
    pandofs_vfs::OpenFlags {
        options: to_open_options(flags),
        is_append: flags.0 & libc::O_APPEND != 0,
        is_synchronous: flags.0 & libc::O_DSYNC != 0,
    }
}

pub(crate) fn to_open_options(flags: OpenFlags) -> OpenOptions {
    let access = match flags.acc_mode() {
        OpenAccMode::O_RDONLY if flags.0 & EXECUTE_FLAG != 0 => AccessMask::EXECUTE,
        OpenAccMode::O_RDONLY => AccessMask::READ,
        OpenAccMode::O_WRONLY => AccessMask::WRITE,
        OpenAccMode::O_RDWR => AccessMask::READ_WRITE,
    };
    OpenOptions {
        access,
        truncate: flags.0 & libc::O_TRUNC != 0,
        exclusive: flags.0 & libc::O_EXCL != 0,
        claims_mapping: access == AccessMask::READ_WRITE,
    }
}

fn to_system_time(time: FileTime) -> SystemTime {
    let magnitude = Duration::from_secs(time.seconds.unsigned_abs());
    let whole = if time.seconds < 0 { SystemTime::UNIX_EPOCH - magnitude } else { SystemTime::UNIX_EPOCH + magnitude };
    whole.checked_add(Duration::from_nanos(time.nanoseconds.into())).unwrap_or(whole)
}

pub(crate) fn to_file_time(time: SystemTime) -> FileTime {
    const NANOSECONDS_PER_SECOND: i128 = 1_000_000_000;
    let total = match time.duration_since(SystemTime::UNIX_EPOCH) {
        Ok(after) => after.as_nanos() as i128,
        Err(before) => -(before.duration().as_nanos() as i128),
    };
    FileTime {
        seconds: total.div_euclid(NANOSECONDS_PER_SECOND) as i64,
        nanoseconds: total.rem_euclid(NANOSECONDS_PER_SECOND) as u32,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_round_trip_over_the_whole_range() {
        for seconds in [i64::MIN, -86_400, -1, 0, 1_600_000_000, i64::MAX] {
            for nanoseconds in [0, 1, 999_999_999] {
                let time = FileTime { seconds, nanoseconds };
                assert_eq!(to_file_time(to_system_time(time)), time);
            }
        }
    }
}
