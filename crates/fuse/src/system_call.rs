//! What FUSE does not tell about a request, from the system call of its thread.

use std::os::unix::fs::FileExt;
use std::time::Duration;

use fuser::OpenFlags;
use pandofs_client::{AccessMask, FileKind};
use pandofs_vfs::AppendFlag;

use crate::context::MountState;
use crate::convert::to_open_options;
use crate::self_calls::ReadCall;
use crate::system_call_numbers::CallKind;
use crate::threads::is_exiting;

/// The kernel shows the arguments only once the thread sleeps.
const MAX_ATTEMPT_COUNT: usize = 1000;
pub(crate) const SYSTEM_CALL_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// `AT_PHENT` and the size of a program header of `ELFCLASS32`, as an entry of a 32-bit auxiliary vector.
const ELF_CLASS_32_ENTRY: [[u8; 4]; 2] = [4u32.to_ne_bytes(), 32u32.to_ne_bytes()];
/// The flags of a longer `io_submit` count as unknown.
const MAX_CONTROL_BLOCK_COUNT: u64 = 1024;
/// The offset of `aio_rw_flags` in `struct iocb`.
const CONTROL_BLOCK_FLAGS_OFFSET: u64 = if cfg!(target_endian = "little") { 12 } else { 8 };
/// The first arguments of `socketcall` for `connect`, `sendto`, `sendmsg` and `sendmmsg`.
#[cfg(target_arch = "x86_64")]
const SENDING_SOCKET_CALLS: [u64; 4] = [3, 11, 16, 20];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct SystemCall {
    kind: CallKind,
    arguments: [u64; 6],
}

impl SystemCall {
    /// `thread_id` must be waiting for a reply. `None` if this process may not trace it.
    pub async fn read(mount: &MountState, thread_id: u32) -> Option<Self> {
        let runtime = mount.client.get_runtime();
        for _ in 0..MAX_ATTEMPT_COUNT {
            let text = Self::read_text(mount, thread_id).await?;
            if !text.starts_with("running") {
                let (number, arguments, stack_pointer) = Self::parse(&text)?;
                let is_32_bit = u32::try_from(stack_pointer).is_ok() && has_elf_class_32(mount, thread_id).await?;
                let classify = if is_32_bit { CallKind::from_32_bit_number } else { CallKind::from_native_number };
                return Some(Self { kind: classify(number), arguments });
            }
            runtime.sleep(POLL_INTERVAL).await;
        }
        None
    }

    /// `None` if this process may not trace `thread_id`.
    async fn read_text(mount: &MountState, thread_id: u32) -> Option<String> {
        let path = (thread_id != 0).then(|| format!("/proc/{thread_id}/syscall"))?.into();
        mount.system_call_reader.parse_file(mount.client.get_runtime(), path, str::to_owned).await
    }

    /// Returns the number, the arguments and the stack pointer.
    fn parse(text: &str) -> Option<(libc::c_long, [u64; 6], u64)> {
        let mut fields = text.split_ascii_whitespace();
        let number = fields.next()?.parse().ok()?;
        // A worker of io_uring has no program counter, and the other registers of the thread that started it.
        fields.next_back().filter(|&program_counter| program_counter != "0x0")?;
        let mut registers = fields.map(|field| u64::from_str_radix(field.trim_start_matches("0x"), 16).ok());
        let stack_pointer = registers.next_back()??;
        let arguments = registers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        Some((number, arguments, stack_pointer))
    }

    /// Whether the number tells what the call does.
    pub fn is_identified(&self) -> bool {
        self.kind != CallKind::Unknown
    }

    /// `thread_id` must be waiting for the reply to a write. FUSE passes only the flags of the handle.
    pub async fn read_append_flag(mount: &MountState, thread_id: u32) -> AppendFlag {
        let Some(call) = Self::read(mount, thread_id).await else { return AppendFlag::Unknown };
        match call.kind {
            CallKind::Pwritev2 => to_append_flag(call.arguments[5] as libc::c_int),
            CallKind::IoSubmit => {
                let [_, count, address, ..] = call.arguments;
                let read = move || read_submitted_flag(thread_id, address, count);
                let flag = mount.system_call_reader.run_read(mount.client.get_runtime(), read).await;
                flag.unwrap_or(AppendFlag::Unknown)
            }
            CallKind::Unknown => AppendFlag::Unknown,
            _ => AppendFlag::Absent,
        }
    }

    pub fn is_rename(&self) -> bool {
        self.kind == CallKind::Rename
    }

    pub fn may_be_rename(&self) -> bool {
        self.is_rename() || !cfg!(target_arch = "x86_64")
    }

    pub fn is_splice(&self) -> bool {
        self.kind == CallKind::Splice
    }

    /// `thread_id` must be waiting for the reply to a flush. Neither an exit nor `dup2` returns its error.
    pub async fn may_be_close(mount: &MountState, thread_id: u32) -> bool {
        Self::read(mount, thread_id).await.map_or_else(|| !is_exiting(thread_id), |call| call.kind == CallKind::Close)
    }

    pub fn is_ftruncate(&self) -> bool {
        self.kind == CallKind::Ftruncate
    }

    /// `None` unless the call reads from a descriptor into memory.
    pub fn to_read_call(self) -> Option<ReadCall> {
        let CallKind::Read { is_vectored, has_offset } = self.kind else { return None };
        let [descriptor, address, count, offset, ..] = self.arguments;
        // For `preadv2`, -1 stands for the offset of the descriptor.
        let offset = Some(offset).filter(|_| has_offset && offset != u64::MAX);
        Some(ReadCall { descriptor: descriptor as u32, address, count, is_vectored, offset })
    }

    pub fn is_chown(&self) -> bool {
        self.kind == CallKind::Chown
    }

    /// The access that the call needs to a file of `kind` at the end of its path, if no node checks that.
    pub async fn read_access_mask(&self, mount: &MountState, thread_id: u32, kind: FileKind) -> Option<AccessMask> {
        let [_, second, third, ..] = self.arguments;
        let open_flags = match (self.kind, kind) {
            (CallKind::Access, _) => return Some(AccessMask(second as u8)),
            (CallKind::AccessAt, _) => return Some(AccessMask(third as u8)),
            (CallKind::AddWatch, _) => return Some(AccessMask::READ),
            (CallKind::Send, FileKind::Socket) | (CallKind::Creat, FileKind::Fifo) => return Some(AccessMask::WRITE),
            #[cfg(target_arch = "x86_64")]
            (CallKind::SocketCall, FileKind::Socket) => {
                return SENDING_SOCKET_CALLS.contains(&self.arguments[0]).then_some(AccessMask::WRITE);
            }
            (CallKind::Open, FileKind::Fifo) => second,
            (CallKind::OpenAt, FileKind::Fifo) => third,
            // `open_how` starts with the flags.
            (CallKind::OpenAt2, FileKind::Fifo) => {
                u64::from_ne_bytes(read_memory(mount, thread_id, third, size_of::<u64>()).await?.try_into().ok()?)
            }
            _ => return None,
        };
        Some(to_open_options(OpenFlags(open_flags as i32)).get_required_access())
    }
}

fn to_append_flag(flags: libc::c_int) -> AppendFlag {
    match (flags & libc::RWF_APPEND != 0, flags & libc::RWF_NOAPPEND != 0) {
        (true, _) => AppendFlag::Append,
        (false, true) => AppendFlag::NoAppend,
        (false, false) => AppendFlag::Absent,
    }
}

/// The flag on which the `count` control blocks of an `io_submit` agree. Nothing tells which of them is running.
fn read_submitted_flag(thread_id: u32, address: u64, count: u64) -> std::io::Result<AppendFlag> {
    if count > MAX_CONTROL_BLOCK_COUNT {
        return Ok(AppendFlag::Unknown);
    }
    let (memory, mut pointers) = (std::fs::File::open(format!("/proc/{thread_id}/mem"))?, vec![0; count as usize * 8]);
    memory.read_exact_at(&mut pointers, address)?;
    let mut common_flag = None;
    for pointer in pointers.as_chunks().0 {
        let mut flags = [0; 4];
        memory.read_exact_at(&mut flags, u64::from_ne_bytes(*pointer).saturating_add(CONTROL_BLOCK_FLAGS_OFFSET))?;
        let flag = to_append_flag(libc::c_int::from_ne_bytes(flags));
        if *common_flag.get_or_insert(flag) != flag {
            return Ok(AppendFlag::Unknown);
        }
    }
    Ok(common_flag.unwrap_or(AppendFlag::Unknown))
}

/// Reads the auxiliary vector, because `/proc/PID/exe` can be a file of this mount.
async fn has_elf_class_32(mount: &MountState, thread_id: u32) -> Option<bool> {
    let read = move || std::fs::read(format!("/proc/{thread_id}/auxv"));
    let vector = mount.system_call_reader.run_read(mount.client.get_runtime(), read).await?;
    Some(vector.chunks_exact(8).any(|entry| entry == ELF_CLASS_32_ENTRY.as_flattened()))
}

async fn read_memory(mount: &MountState, thread_id: u32, address: u64, length: usize) -> Option<Vec<u8>> {
    let read = move || {
        let mut bytes = vec![0; length];
        std::fs::File::open(format!("/proc/{thread_id}/mem"))?.read_exact_at(&mut bytes, address).map(|()| bytes)
    };
    mount.system_call_reader.run_read(mount.client.get_runtime(), read).await
}
