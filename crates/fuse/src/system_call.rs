//! What FUSE does not tell about a request, from the system call of its thread.

use std::cell::Cell;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use bytes::Buf;
use fuser::OpenFlags;
use pandofs_client::{AccessMask, FileKind};

use crate::context::MountState;
use crate::convert::to_open_options;

/// The kernel shows the arguments only once the thread sleeps.
const MAX_ATTEMPT_COUNT: usize = 1000;
pub(crate) const SYSTEM_CALL_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// So few buffers fill no request unless they are long.
const FEW_BUFFER_COUNT: u64 = 64;
/// The requests of a longer `io_submit` are not read.
const MAX_SUBMITTED_COUNT: u64 = 64;
/// The size of `iocb`, and two of its opcodes.
const IOCB_BYTES: usize = 64;
const IOCB_CMD_PWRITE: u16 = 1;
const IOCB_CMD_PWRITEV: u16 = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct SystemCall {
    number: libc::c_long,
    arguments: [u64; 6],
    is_32_bit: bool,
}

impl SystemCall {
    /// `thread_id` must be waiting for a reply. `None` if this process may not trace it.
    pub async fn read(mount: &MountState, thread_id: u32) -> Option<Self> {
        let runtime = mount.client.get_runtime();
        for _ in 0..MAX_ATTEMPT_COUNT {
            let text = Self::read_text(mount, thread_id).await?;
            if !text.starts_with("running") {
                return Self::parse(&text);
            }
            runtime.sleep(POLL_INTERVAL).await;
        }
        None
    }

    /// `None` if this process may not trace `thread_id`.
    pub async fn read_text(mount: &MountState, thread_id: u32) -> Option<String> {
        let path = (thread_id != 0).then(|| format!("/proc/{thread_id}/syscall"))?.into();
        mount.system_call_reader.parse_file(mount.client.get_runtime(), path, str::to_owned).await
    }

    pub fn is_read(&self) -> bool {
        matches!(self.number, libc::SYS_read | libc::SYS_pread64) || self.is_vectored_read()
    }

    fn is_vectored_read(&self) -> bool {
        matches!(self.number, libc::SYS_readv | libc::SYS_preadv | libc::SYS_preadv2)
    }

    fn parse(text: &str) -> Option<Self> {
        let mut fields = text.split_ascii_whitespace();
        let number = fields.next()?.parse().ok()?;
        // A worker of io_uring has no program counter, and the other registers of the thread that started it.
        fields.next_back().filter(|&program_counter| program_counter != "0x0")?;
        let mut registers = fields.map(|field| u64::from_str_radix(field.trim_start_matches("0x"), 16).ok());
        let stack_pointer = registers.next_back()??;
        let arguments = registers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        Some(Self { number, arguments, is_32_bit: u32::try_from(stack_pointer).is_ok() })
    }

    /// Whether the number tells what the call does.
    pub fn is_identified(&self) -> bool {
        !self.is_32_bit && self.number != libc::SYS_io_uring_enter
    }

    /// `true` for `RWF_APPEND`, and `false` for `RWF_NOAPPEND`. FUSE passes only the flags of the handle.
    pub fn get_append_flag(&self) -> Option<bool> {
        let flags = if self.number == libc::SYS_pwritev2 { self.arguments[5] as libc::c_int } else { 0 };
        (flags & (libc::RWF_APPEND | libc::RWF_NOAPPEND) != 0).then_some(flags & libc::RWF_APPEND != 0)
    }

    /// `/proc` does not tell whether the number is that of a 32-bit program.
    pub fn may_be_rename(&self) -> bool {
        match self.number {
            #[cfg(target_arch = "x86_64")]
            libc::SYS_rename | libc::SYS_renameat | libc::SYS_renameat2 => true,
            // The same calls on i386.
            number => !cfg!(target_arch = "x86_64") || [38, 302, 353].contains(&number),
        }
    }

    /// Whether the [write count](pandofs_client::ProcessModel::get_write_count) of the thread shows the end of the call.
    pub fn is_counted_write(&self) -> bool {
        self.is_plain_write() || self.is_vectored_write()
    }

    pub fn is_chown(&self) -> bool {
        match self.number {
            #[cfg(target_arch = "x86_64")]
            libc::SYS_chown | libc::SYS_lchown => true,
            number => number == libc::SYS_fchown || number == libc::SYS_fchownat,
        }
    }

    /// The access that the call needs to a file of `kind` at the end of its path, if no node checks that.
    pub async fn read_access_mask(&self, mount: &MountState, thread_id: u32, kind: FileKind) -> Option<AccessMask> {
        let [_, second, third, ..] = self.arguments;
        let open_flags = match (self.number, kind) {
            #[cfg(target_arch = "x86_64")]
            (libc::SYS_access, _) => return Some(AccessMask(second as u8)),
            (libc::SYS_faccessat | libc::SYS_faccessat2, _) => return Some(AccessMask(third as u8)),
            (libc::SYS_inotify_add_watch, _) => return Some(AccessMask::READ),
            (libc::SYS_connect | libc::SYS_sendto | libc::SYS_sendmsg | libc::SYS_sendmmsg, FileKind::Socket) => {
                return Some(AccessMask::WRITE);
            }
            #[cfg(target_arch = "x86_64")]
            (libc::SYS_creat, FileKind::Fifo) => return Some(AccessMask::WRITE),
            #[cfg(target_arch = "x86_64")]
            (libc::SYS_open, FileKind::Fifo) => second,
            (libc::SYS_openat, FileKind::Fifo) => third,
            // `open_how` starts with the flags.
            (libc::SYS_openat2, FileKind::Fifo) => {
                u64::from_ne_bytes(read_memory(mount, thread_id, third, size_of::<u64>()).await?.try_into().ok()?)
            }
            _ => return None,
        };
        Some(to_open_options(OpenFlags(open_flags as i32)).get_required_access())
    }

    fn is_plain_write(&self) -> bool {
        matches!(self.number, libc::SYS_write | libc::SYS_pwrite64)
    }

    fn is_vectored_write(&self) -> bool {
        matches!(self.number, libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2)
    }

    pub fn may_have_many_buffers(&self) -> bool {
        if self.is_vectored_write() || self.is_vectored_read() {
            self.arguments[2] > FEW_BUFFER_COUNT
        } else {
            !self.is_plain_write() && !self.is_read()
        }
    }

    /// The number of bytes that the call writes.
    async fn read_length(&self, mount: &MountState, thread_id: u32) -> Option<u64> {
        let [_, address, count, ..] = self.arguments;
        match self.number {
            libc::SYS_io_submit => read_submitted_length(mount, thread_id, count, address).await,
            _ if self.is_vectored_write() => read_vectored_length(mount, thread_id, address, count).await,
            _ => self.is_plain_write().then_some(count),
        }
    }
}

async fn read_vectored_length(mount: &MountState, thread_id: u32, address: u64, count: u64) -> Option<u64> {
    let length = count.min(libc::UIO_MAXIOV as u64) as usize * size_of::<libc::iovec>();
    let bytes = read_memory(mount, thread_id, address, length).await?;
    // Each vector is an address and a length.
    let mut lengths = bytes.as_chunks().0.iter().skip(1).step_by(2).map(|&word| usize::from_ne_bytes(word) as u64);
    lengths.try_fold(0, u64::checked_add)
}

/// The total length of the writes among the `request_count` requests of an `io_submit`, if they have one descriptor.
async fn read_submitted_length(mount: &MountState, thread_id: u32, address: u64, request_count: u64) -> Option<u64> {
    let length = (request_count <= MAX_SUBMITTED_COUNT).then(|| request_count as usize * size_of::<u64>())?;
    let (mut total_length, mut first_descriptor) = (0_u64, None);
    for &pointer in read_memory(mount, thread_id, address, length).await?.as_chunks().0 {
        let request = read_memory(mount, thread_id, u64::from_ne_bytes(pointer), IOCB_BYTES).await?;
        // After `aio_data`, `aio_key` and `aio_rw_flags`.
        let mut fields = &request[16..];
        let (opcode, _priority, descriptor) = (fields.get_u16_ne(), fields.get_i16_ne(), fields.get_u32_ne());
        let (buffer, count) = (fields.get_u64_ne(), fields.get_u64_ne());
        let length = match opcode {
            IOCB_CMD_PWRITE => count,
            IOCB_CMD_PWRITEV => read_vectored_length(mount, thread_id, buffer, count).await?,
            _ => continue,
        };
        total_length =
            total_length.checked_add(length).filter(|_| *first_descriptor.get_or_insert(descriptor) == descriptor)?;
    }
    Some(total_length)
}

async fn read_memory(mount: &MountState, thread_id: u32, address: u64, length: usize) -> Option<Vec<u8>> {
    let read = move || {
        let mut bytes = vec![0; length];
        std::fs::File::open(format!("/proc/{thread_id}/mem"))?.read_exact_at(&mut bytes, address).map(|()| bytes)
    };
    mount.system_call_reader.run_read(mount.client.get_runtime(), read).await
}

#[derive(Clone, Copy)]
struct AppendPart {
    thread_id: u32,
    call: Option<SystemCall>,
    end: u64,
    remaining: Option<u64>,
}

/// The last request of a handle, if its append may continue. The kernel's lock of the file keeps other calls from overtaking it.
#[derive(Default)]
pub(crate) struct AppendParts(Cell<Option<AppendPart>>);

impl AppendParts {
    /// Returns how many bytes of `call` follow `range`, if that is known. If `call` does not tell, none do unless `may_be_full`.
    pub async fn record_part(
        &self,
        mount: &MountState,
        thread_id: u32,
        call: Option<SystemCall>,
        range: Range<u64>,
        may_be_full: bool,
    ) -> Option<u64> {
        let is_same_call = |part: &AppendPart| {
            (part.thread_id, part.end) == (thread_id, range.start)
                && part.call.zip(call).is_none_or(|(last, call)| last == call)
        };
        let length = match (self.0.take().filter(is_same_call), call) {
            (_, None) => None,
            (Some(part), _) => part.remaining,
            (None, Some(call)) => call.read_length(mount, thread_id).await,
        };
        let remaining =
            length.and_then(|length| length.checked_sub(range.end - range.start)).or((!may_be_full).then_some(0));
        self.0.set((remaining != Some(0)).then_some(AppendPart { thread_id, call, end: range.end, remaining }));
        remaining
    }
}
