//! Decodes the kernel's requests.

use bytes::{Buf, Bytes, TryGetError};
use fuser::{Errno, FallocateFlags, FileHandle, INodeNo, OpenFlags, RenameFlags, WriteFlags, XattrFlags};
use pandofs_client::{AttributeChanges, FileKind, FileLock, FileTime, LockOwner, LockRange, TimeUpdate};
use pandofs_protocol::mode_bits;

/// The bits of `valid` in `fuse_setattr_in`.
const FATTR_MODE: u32 = 1 << 0;
const FATTR_UID: u32 = 1 << 1;
const FATTR_GID: u32 = 1 << 2;
const FATTR_SIZE: u32 = 1 << 3;
const FATTR_ATIME: u32 = 1 << 4;
const FATTR_MTIME: u32 = 1 << 5;
const FATTR_FH: u32 = 1 << 6;
const FATTR_ATIME_NOW: u32 = 1 << 7;
const FATTR_MTIME_NOW: u32 = 1 << 8;
const FUSE_GETATTR_FH: u32 = 1 << 0;
const FUSE_LK_FLOCK: u32 = 1 << 0;
const FUSE_IOCTL_DIR: u32 = 1 << 4;
/// `FUSE_READ_LOCKOWNER` and `FUSE_WRITE_LOCKOWNER`. Only a request that bypasses the page cache has a lock owner.
const HAS_LOCK_OWNER: u32 = 1 << 1;
/// The reply to `FUSE_COPY_FILE_RANGE` counts in 32 bits. This is a multiple of each page size.
const MAX_NARROW_COPY_BYTES: u64 = 0xffff_0000;

/// `fuse_in_header`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Header {
    pub id: u64,
    /// For a request on a name, its directory.
    pub node: INodeNo,
    pub uid: u32,
    pub gid: u32,
    /// 0 if no thread waits for the request, or if that is in another PID namespace.
    pub thread_id: u32,
}

pub(crate) struct Request {
    pub header: Header,
    pub operation: Operation,
}

/// The variants are the opcodes, with the arguments that this file system uses.
pub(crate) enum Operation {
    Lookup {
        name: Bytes,
    },
    /// Each element is a node and the number of lookups that the kernel has dropped. It takes no reply.
    Forget(Vec<(u64, u64)>),
    GetAttr {
        handle: Option<FileHandle>,
    },
    SetAttr {
        handle: Option<FileHandle>,
        size: Option<u64>,
        changes: AttributeChanges,
    },
    ReadLink,
    Symlink {
        name: Bytes,
        target: Bytes,
    },
    MkNod {
        name: Bytes,
        kind: FileKind,
        mode: u16,
        device: u32,
    },
    MkDir {
        name: Bytes,
        mode: u16,
    },
    Unlink {
        name: Bytes,
    },
    RmDir {
        name: Bytes,
    },
    Rename {
        name: Bytes,
        target_parent: INodeNo,
        target_name: Bytes,
        flags: RenameFlags,
    },
    Link {
        source: INodeNo,
        name: Bytes,
    },
    Open {
        flags: OpenFlags,
    },
    Create {
        name: Bytes,
        mode: u16,
        flags: OpenFlags,
    },
    Read {
        handle: FileHandle,
        offset: u64,
        length: u32,
        is_direct: bool,
    },
    Write {
        handle: FileHandle,
        offset: u64,
        data: Bytes,
        write_flags: WriteFlags,
        flags: OpenFlags,
        is_direct: bool,
    },
    StatFs,
    Release {
        handle: FileHandle,
    },
    Fsync {
        handle: FileHandle,
    },
    Flush {
        handle: FileHandle,
        owner: LockOwner,
    },
    SetXattr {
        name: Bytes,
        value: Bytes,
        flags: XattrFlags,
    },
    GetXattr {
        name: Bytes,
        buffer_size: u32,
    },
    ListXattr {
        buffer_size: u32,
    },
    RemoveXattr {
        name: Bytes,
    },
    OpenDir,
    ReadDir {
        handle: FileHandle,
        offset: u64,
        buffer_size: u32,
    },
    ReadDirPlus {
        handle: FileHandle,
        offset: u64,
        buffer_size: u32,
    },
    ReleaseDir {
        handle: FileHandle,
    },
    FsyncDir,
    GetLk {
        handle: FileHandle,
        lock: FileLock,
    },
    SetLk {
        handle: FileHandle,
        lock: FileLock,
        is_unlock: bool,
        is_blocking: bool,
    },
    /// It takes no reply.
    Interrupt {
        id: u64,
    },
    Destroy,
    Ioctl {
        handle: FileHandle,
        is_directory: bool,
        number: u32,
        input: Bytes,
    },
    Fallocate {
        handle: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
    },
    Lseek {
        handle: FileHandle,
        offset: u64,
        is_hole: bool,
    },
    /// `source` and `target` have a handle and an offset. With `is_wide`, the reply counts in 64 bits.
    CopyFileRange {
        source: (FileHandle, u64),
        target_node: INodeNo,
        target: (FileHandle, u64),
        length: u64,
        is_wide: bool,
    },
    SyncFs,
    /// An unsupported opcode, or invalid arguments.
    Refused(Errno),
}

impl Operation {
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Lookup { .. } => "lookup",
            Self::Forget(_) => "forget",
            Self::GetAttr { .. } => "getattr",
            Self::SetAttr { .. } => "setattr",
            Self::ReadLink => "readlink",
            Self::Symlink { .. } => "symlink",
            Self::MkNod { .. } => "mknod",
            Self::MkDir { .. } => "mkdir",
            Self::Unlink { .. } => "unlink",
            Self::RmDir { .. } => "rmdir",
            Self::Rename { .. } => "rename",
            Self::Link { .. } => "link",
            Self::Open { .. } => "open",
            Self::Create { .. } => "create",
            Self::Read { .. } => "read",
            Self::Write { .. } => "write",
            Self::StatFs => "statfs",
            Self::Release { .. } => "release",
            Self::Fsync { .. } => "fsync",
            Self::Flush { .. } => "flush",
            Self::SetXattr { .. } => "setxattr",
            Self::GetXattr { .. } => "getxattr",
            Self::ListXattr { .. } => "listxattr",
            Self::RemoveXattr { .. } => "removexattr",
            Self::OpenDir => "opendir",
            Self::ReadDir { .. } => "readdir",
            Self::ReadDirPlus { .. } => "readdirplus",
            Self::ReleaseDir { .. } => "releasedir",
            Self::FsyncDir => "fsyncdir",
            Self::GetLk { .. } => "getlk",
            Self::SetLk { lock: FileLock { owner: LockOwner::Flock(_), .. }, .. } => "flock",
            Self::SetLk { .. } => "setlk",
            Self::Interrupt { .. } => "interrupt",
            Self::Destroy => "destroy",
            Self::Ioctl { .. } => "ioctl",
            Self::Fallocate { .. } => "fallocate",
            Self::Lseek { .. } => "lseek",
            Self::CopyFileRange { .. } => "copy_file_range",
            Self::SyncFs => "syncfs",
            Self::Refused(_) => "refused",
        }
    }
}

impl Request {
    /// Returns `None` if `message` is shorter than a header.
    pub fn decode(message: Bytes) -> Option<Self> {
        let mut fields = Fields(message);
        let [_length, opcode] = fields.take_u32s().ok()?;
        let [id, node] = fields.take_u64s().ok()?;
        let [uid, gid, thread_id, _padding] = fields.take_u32s().ok()?;
        let operation = fields.take_operation(opcode, node).unwrap_or_else(|Refusal(errno)| Operation::Refused(errno));
        Some(Self { header: Header { id, node: INodeNo(node), uid, gid, thread_id }, operation })
    }
}

struct Refusal(Errno);

impl From<TryGetError> for Refusal {
    fn from(_: TryGetError) -> Self {
        Self(Errno::EIO)
    }
}

/// The rest of a message.
struct Fields(Bytes);

impl Fields {
    fn take_u32s<const N: usize>(&mut self) -> Result<[u32; N], Refusal> {
        let mut values = [0; N];
        values.iter_mut().try_for_each(|value| self.0.try_get_u32_ne().map(|field| *value = field))?;
        Ok(values)
    }

    fn take_u64s<const N: usize>(&mut self) -> Result<[u64; N], Refusal> {
        let mut values = [0; N];
        values.iter_mut().try_for_each(|value| self.0.try_get_u64_ne().map(|field| *value = field))?;
        Ok(values)
    }

    fn take_handle(&mut self) -> Result<FileHandle, Refusal> {
        Ok(FileHandle(self.0.try_get_u64_ne()?))
    }

    fn take_bytes(&mut self, length: u32) -> Result<Bytes, Refusal> {
        (length as usize <= self.0.len()).then(|| self.0.split_to(length as usize)).ok_or(Refusal(Errno::EIO))
    }

    /// Copies it, because caches keep names for long.
    fn take_name(&mut self) -> Result<Bytes, Refusal> {
        let length = self.0.iter().position(|&byte| byte == 0).ok_or(Refusal(Errno::EIO))?;
        let name = Bytes::copy_from_slice(&self.0[..length]);
        self.0.advance(length + 1);
        Ok(name)
    }

    fn take_operation(&mut self, opcode: u32, node: u64) -> Result<Operation, Refusal> {
        Ok(match opcode {
            1 => Operation::Lookup { name: self.take_name()? },
            2 => Operation::Forget(vec![(node, self.0.try_get_u64_ne()?)]),
            3 => {
                let [flags, _] = self.take_u32s()?;
                Operation::GetAttr { handle: Some(self.take_handle()?).filter(|_| flags & FUSE_GETATTR_FH != 0) }
            }
            4 => self.take_attribute_change()?,
            5 => Operation::ReadLink,
            6 => Operation::Symlink { name: self.take_name()?, target: self.take_name()? },
            8 => {
                let [mode, device, _umask, _] = self.take_u32s()?;
                Operation::MkNod {
                    name: self.take_name()?,
                    kind: to_file_kind(mode)?,
                    mode: to_permissions(mode),
                    device,
                }
            }
            9 => {
                let [mode, _umask] = self.take_u32s()?;
                Operation::MkDir { name: self.take_name()?, mode: to_permissions(mode) }
            }
            10 => Operation::Unlink { name: self.take_name()? },
            11 => Operation::RmDir { name: self.take_name()? },
            12 | 45 => {
                let target_parent = INodeNo(self.0.try_get_u64_ne()?);
                let [flags, _] = if opcode == 45 { self.take_u32s()? } else { [0; 2] };
                let flags = RenameFlags::from_bits_retain(flags);
                Operation::Rename { name: self.take_name()?, target_parent, target_name: self.take_name()?, flags }
            }
            13 => Operation::Link { source: INodeNo(self.0.try_get_u64_ne()?), name: self.take_name()? },
            14 => Operation::Open { flags: OpenFlags(self.0.try_get_i32_ne()?) },
            15 => {
                let (handle, [offset], [length, flags]) = (self.take_handle()?, self.take_u64s()?, self.take_u32s()?);
                Operation::Read { handle, offset, length, is_direct: flags & HAS_LOCK_OWNER != 0 }
            }
            16 => {
                let (handle, [offset], [length, bits]) = (self.take_handle()?, self.take_u64s()?, self.take_u32s()?);
                let ([_owner], [flags, _]) = (self.take_u64s()?, self.take_u32s()?);
                let (write_flags, flags) = (WriteFlags::from_bits_retain(bits), OpenFlags(flags as i32));
                let (data, is_direct) = (self.take_bytes(length)?, bits & HAS_LOCK_OWNER != 0);
                Operation::Write { handle, offset, data, write_flags, flags, is_direct }
            }
            17 => Operation::StatFs,
            18 => Operation::Release { handle: self.take_handle()? },
            20 => Operation::Fsync { handle: self.take_handle()? },
            21 => {
                let [length, flags] = self.take_u32s()?;
                let flags = XattrFlags::from_bits_retain(flags as _);
                Operation::SetXattr { name: self.take_name()?, value: self.take_bytes(length)?, flags }
            }
            22 => {
                let [buffer_size, _] = self.take_u32s()?;
                Operation::GetXattr { name: self.take_name()?, buffer_size }
            }
            23 => Operation::ListXattr { buffer_size: self.0.try_get_u32_ne()? },
            24 => Operation::RemoveXattr { name: self.take_name()? },
            25 => {
                let (handle, [_, owner]) = (self.take_handle()?, self.take_u64s()?);
                Operation::Flush { handle, owner: LockOwner::Fcntl(owner) }
            }
            27 => Operation::OpenDir,
            28 | 44 => {
                let (handle, [offset], [buffer_size]) = (self.take_handle()?, self.take_u64s()?, self.take_u32s()?);
                match opcode {
                    28 => Operation::ReadDir { handle, offset, buffer_size },
                    _ => Operation::ReadDirPlus { handle, offset, buffer_size },
                }
            }
            29 => Operation::ReleaseDir { handle: self.take_handle()? },
            30 => Operation::FsyncDir,
            31..=33 => {
                let (handle, lock, is_unlock) = self.take_lock()?;
                match opcode {
                    31 => Operation::GetLk { handle, lock: FileLock { pid: 0, ..lock } },
                    _ => Operation::SetLk { handle, lock, is_unlock, is_blocking: opcode == 33 },
                }
            }
            35 => {
                let [flags, mode, _umask, _] = self.take_u32s()?;
                Operation::Create {
                    name: self.take_name()?,
                    mode: to_permissions(mode),
                    flags: OpenFlags(flags as i32),
                }
            }
            36 => Operation::Interrupt { id: self.0.try_get_u64_ne()? },
            38 => Operation::Destroy,
            39 => {
                let (handle, [flags, number], [_]) = (self.take_handle()?, self.take_u32s()?, self.take_u64s()?);
                let [length, _] = self.take_u32s()?;
                Operation::Ioctl {
                    handle,
                    is_directory: flags & FUSE_IOCTL_DIR != 0,
                    number,
                    input: self.take_bytes(length)?,
                }
            }
            42 => {
                let [count, _] = self.take_u32s()?;
                Operation::Forget((0..count).map(|_| self.take_u64s().map(Into::into)).collect::<Result<_, _>>()?)
            }
            43 => {
                let (handle, [offset, length], [mode]) = (self.take_handle()?, self.take_u64s()?, self.take_u32s()?);
                Operation::Fallocate { handle, offset, length, mode: FallocateFlags::from_bits_retain(mode as _) }
            }
            46 => match (self.take_handle()?, self.0.try_get_i64_ne()?, self.0.try_get_i32_ne()?) {
                (_, ..0, _) => return Err(Refusal(Errno::ENXIO)),
                (handle, offset, whence) => {
                    Operation::Lseek { handle, offset: offset as u64, is_hole: whence == libc::SEEK_HOLE }
                }
            },
            47 | 53 => {
                let source = (self.take_handle()?, self.0.try_get_u64_ne()?);
                let target_node = INodeNo(self.0.try_get_u64_ne()?);
                let target = (self.take_handle()?, self.0.try_get_u64_ne()?);
                let is_wide = opcode == 53;
                let length = self.0.try_get_u64_ne()?.min(if is_wide { u64::MAX } else { MAX_NARROW_COPY_BYTES });
                Operation::CopyFileRange { source, target_node, target, length, is_wide }
            }
            50 => Operation::SyncFs,
            _ => return Err(Refusal(Errno::ENOSYS)),
        })
    }

    /// `fuse_setattr_in`.
    fn take_attribute_change(&mut self) -> Result<Operation, Refusal> {
        let ([valid, _], handle) = (self.take_u32s()?, self.take_handle()?);
        let [size, _owner, atime, mtime, _ctime] = self.take_u64s()?;
        let [atime_nanoseconds, mtime_nanoseconds, _, mode, _, uid, gid] = self.take_u32s()?;
        let is_set = |bit| valid & bit != 0;
        let to_update = |now_bit, seconds, nanoseconds| match is_set(now_bit) {
            true => TimeUpdate::Now,
            false => TimeUpdate::At(FileTime { seconds: seconds as i64, nanoseconds }),
        };
        let changes = AttributeChanges {
            mode: is_set(FATTR_MODE).then_some(to_permissions(mode)),
            uid: is_set(FATTR_UID).then_some(uid),
            gid: is_set(FATTR_GID).then_some(gid),
            atime: is_set(FATTR_ATIME).then_some(to_update(FATTR_ATIME_NOW, atime, atime_nanoseconds)),
            mtime: is_set(FATTR_MTIME).then_some(to_update(FATTR_MTIME_NOW, mtime, mtime_nanoseconds)),
        };
        Ok(Operation::SetAttr {
            handle: is_set(FATTR_FH).then_some(handle),
            size: is_set(FATTR_SIZE).then_some(size),
            changes,
        })
    }

    /// `fuse_lk_in`. Also returns whether its type is `F_UNLCK`.
    fn take_lock(&mut self) -> Result<(FileHandle, FileLock, bool), Refusal> {
        let (handle, [owner, start, end], [kind, pid, flags]) =
            (self.take_handle()?, self.take_u64s()?, self.take_u32s()?);
        let (owner, range) = match flags & FUSE_LK_FLOCK {
            0 => (LockOwner::Fcntl(owner), LockRange { start, end }),
            _ => (LockOwner::Flock(owner), LockRange::WHOLE_FILE),
        };
        let lock = FileLock { owner, range, is_exclusive: kind as i32 == libc::F_WRLCK, pid };
        Ok((handle, lock, kind as i32 == libc::F_UNLCK))
    }
}

fn to_permissions(mode: u32) -> u16 {
    mode as u16 & mode_bits::ALL
}

fn to_file_kind(mode: u32) -> Result<FileKind, Refusal> {
    match mode & libc::S_IFMT {
        0 | libc::S_IFREG => Ok(FileKind::Regular),
        libc::S_IFIFO => Ok(FileKind::Fifo),
        libc::S_IFSOCK => Ok(FileKind::Socket),
        libc::S_IFBLK => Ok(FileKind::BlockDevice),
        libc::S_IFCHR => Ok(FileKind::CharacterDevice),
        _ => Err(Refusal(Errno::EINVAL)),
    }
}

#[cfg(test)]
mod tests {
    use bytes::BufMut;

    use super::*;

    fn decode_operation(opcode: u32, body: &[u8]) -> Operation {
        let mut message = Vec::new();
        message.put_u32_ne(40 + body.len() as u32);
        message.put_u32_ne(opcode);
        message.put_bytes(0, 32);
        message.put_slice(body);
        Request::decode(message.into()).unwrap().operation
    }

    #[test]
    fn a_truncated_or_unknown_request_is_refused() {
        assert!(Request::decode(vec![0; 39].into()).is_none());
        assert!(matches!(decode_operation(1, b"name\0"), Operation::Lookup { name } if name == "name"));
        assert!(matches!(decode_operation(1, b"name"), Operation::Refused(Errno::EIO)));
        assert!(matches!(decode_operation(16, &[1; 40]), Operation::Refused(Errno::EIO)));
        assert!(matches!(decode_operation(52, &[]), Operation::Refused(Errno::ENOSYS)));
    }

    #[test]
    fn the_length_of_a_copy_fits_its_reply() {
        for (opcode, expected) in [(47, MAX_NARROW_COPY_BYTES), (53, u64::MAX)] {
            let operation = decode_operation(opcode, &[0xff; 56]);
            assert!(matches!(operation, Operation::CopyFileRange { length, .. } if length == expected));
        }
    }
}
