//! What FUSE does not tell about a request, from the system call of its thread.

use std::os::unix::fs::FileExt;
use std::time::Duration;

use fuser::OpenFlags;
use pandofs_client::{AccessMask, FileKind};

use crate::context::MountState;
use crate::convert::to_open_options;
use crate::system_call_numbers::CallKind;

/// The kernel shows the arguments only once the thread sleeps.
const MAX_ATTEMPT_COUNT: usize = 1000;
pub(crate) const SYSTEM_CALL_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// `AT_PHENT` and the size of a program header of `ELFCLASS32`, as an entry of a 32-bit auxiliary vector.
const ELF_CLASS_32_ENTRY: [[u8; 4]; 2] = [4u32.to_ne_bytes(), 32u32.to_ne_bytes()];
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

    /// `true` for `RWF_APPEND`, and `false` for `RWF_NOAPPEND`. FUSE passes only the flags of the handle.
    pub fn get_append_flag(&self) -> Option<bool> {
        let flags = if self.kind == CallKind::Pwritev2 { self.arguments[5] as libc::c_int } else { 0 };
        (flags & (libc::RWF_APPEND | libc::RWF_NOAPPEND) != 0).then_some(flags & libc::RWF_APPEND != 0)
    }

    pub fn may_be_rename(&self) -> bool {
        self.kind == CallKind::Rename || !cfg!(target_arch = "x86_64")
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
