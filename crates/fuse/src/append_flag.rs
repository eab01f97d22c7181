//! Finds `RWF_APPEND` in the system call of a thread. FUSE passes such a write like a `pwrite` at the kernel's size.

use std::time::Duration;

use crate::context::MountState;

/// The kernel shows the arguments only once the thread sleeps.
const MAX_ATTEMPT_COUNT: usize = 1000;
pub(crate) const SYSTEM_CALL_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// `thread_id` must be waiting for the reply to a write. `false` if this process may not trace it.
pub(crate) async fn has_append_flag(mount: &MountState, thread_id: u32) -> bool {
    let runtime = mount.client.get_runtime();
    for _ in 0..MAX_ATTEMPT_COUNT {
        let path = format!("/proc/{thread_id}/syscall").into();
        if let Some(is_append) =
            mount.system_call_reader.parse_file(runtime, path, parse_append_flag).await.unwrap_or(Some(false))
        {
            return is_append;
        }
        runtime.sleep(POLL_INTERVAL).await;
    }
    false
}

/// `None` if the thread is running.
fn parse_append_flag(call: &str) -> Option<bool> {
    let mut fields = call.split_ascii_whitespace();
    let is_pwritev2 = fields.next().filter(|number| *number != "running")?.parse() == Ok(libc::SYS_pwritev2);
    let flags = fields.nth(5).and_then(|flags| u64::from_str_radix(flags.trim_start_matches("0x"), 16).ok());
    Some(is_pwritev2 && flags.is_some_and(|flags| flags & libc::RWF_APPEND as u64 != 0))
}
