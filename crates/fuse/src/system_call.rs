//! What FUSE does not tell about a write, from the system call of its thread.

use std::time::Duration;

use crate::context::MountState;

/// The kernel shows the arguments only once the thread sleeps.
const MAX_ATTEMPT_COUNT: usize = 1000;
pub(crate) const SYSTEM_CALL_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// So few buffers fill no request unless they are long.
const FEW_BUFFER_COUNT: u64 = 64;

pub(crate) struct SystemCall {
    number: libc::c_long,
    arguments: [u64; 6],
}

impl SystemCall {
    /// `thread_id` must be waiting for a reply. `None` if this process may not trace it.
    pub async fn read(mount: &MountState, thread_id: u32) -> Option<Self> {
        let runtime = mount.client.get_runtime();
        for _ in 0..MAX_ATTEMPT_COUNT {
            let path = format!("/proc/{thread_id}/syscall").into();
            let text = mount.system_call_reader.parse_file(runtime, path, str::to_owned).await?;
            if !text.starts_with("running") {
                return Self::parse(&text);
            }
            runtime.sleep(POLL_INTERVAL).await;
        }
        None
    }

    fn parse(text: &str) -> Option<Self> {
        let mut fields = text.split_ascii_whitespace();
        let number = fields.next()?.parse().ok()?;
        let arguments = fields.take(6).map(|field| u64::from_str_radix(field.trim_start_matches("0x"), 16).ok());
        Some(Self { number, arguments: arguments.collect::<Option<Vec<_>>>()?.try_into().ok()? })
    }

    /// `RWF_APPEND`, which FUSE passes like a `pwrite` at the kernel's size.
    pub fn has_append_flag(&self) -> bool {
        self.number == libc::SYS_pwritev2 && self.arguments[5] & libc::RWF_APPEND as u64 != 0
    }

    /// Whether a direct request of `length` bytes is known to be the last of this call. One of `min_full_length` can be full.
    pub fn ends_with_request(&self, length: u64, min_full_length: u64) -> bool {
        match self.number {
            libc::SYS_write | libc::SYS_pwrite64 => self.arguments[2] == length || length < min_full_length,
            libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2 => {
                self.arguments[2] <= FEW_BUFFER_COUNT && length < min_full_length
            }
            _ => false,
        }
    }
}
