//! Finds out which system call a request belongs to, which FUSE does not tell.

use std::time::Duration;

use libc::c_long;
use pandofs_runtime::SharedRuntime;

const RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_ATTEMPT_COUNT: u32 = 8;
const NAME_CHANGING_CALLS: &[c_long] = &[
    libc::SYS_bind,
    libc::SYS_linkat,
    libc::SYS_mkdirat,
    libc::SYS_mknodat,
    libc::SYS_renameat,
    libc::SYS_renameat2,
    libc::SYS_symlinkat,
    libc::SYS_unlinkat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_rename,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_rmdir,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_link,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_mkdir,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_mknod,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_symlink,
];

/// Whether the thread is in one of the calls that the kernel does not repeat if the lookup of their new name fails with
/// `ESTALE`, or that need their one repetition for a directory that moves before they remove it.
/// It is `false` for a thread that this process may not inspect.
pub(crate) async fn cannot_retry_lookup(runtime: &SharedRuntime, thread_id: u32) -> bool {
    for attempt in 0..MAX_ATTEMPT_COUNT {
        let read_state = move || std::fs::read_to_string(format!("/proc/{thread_id}/syscall"));
        let Ok(state) = runtime.run_blocking(read_state).await else { return false };
        match state.split(' ').next().and_then(|number| number.parse().ok()) {
            Some(number) => return NAME_CHANGING_CALLS.contains(&number),
            // The state is `running` until the thread has started to wait for the reply.
            None => runtime.sleep(RETRY_DELAY * (1 << attempt)).await,
        }
    }
    true
}
