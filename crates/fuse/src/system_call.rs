//! What FUSE does not tell about a request, from the system call of its thread.

use std::os::unix::fs::FileExt;
use std::time::Duration;

use fuser::OpenFlags;
use pandofs_client::{AccessMask, FileKind};

use crate::context::MountState;
use crate::convert::to_open_options;

/// The kernel shows the arguments only once the thread sleeps.
const MAX_ATTEMPT_COUNT: usize = 1000;
pub(crate) const SYSTEM_CALL_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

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
    async fn read_text(mount: &MountState, thread_id: u32) -> Option<String> {
        let path = (thread_id != 0).then(|| format!("/proc/{thread_id}/syscall"))?.into();
        mount.system_call_reader.parse_file(mount.client.get_runtime(), path, str::to_owned).await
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
}

async fn read_memory(mount: &MountState, thread_id: u32, address: u64, length: usize) -> Option<Vec<u8>> {
    let read = move || {
        let mut bytes = vec![0; length];
        std::fs::File::open(format!("/proc/{thread_id}/mem"))?.read_exact_at(&mut bytes, address).map(|()| bytes)
    };
    mount.system_call_reader.run_read(mount.client.get_runtime(), read).await
}
