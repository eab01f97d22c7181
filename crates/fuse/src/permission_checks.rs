//! Tells the kernel's permission check of a directory from a `stat`, which sends the same request.
//!
//! A check uses only the owner and the mode, so it can be answered while other clients keep changing the directory. Its
//! reply has no timeout, so no `stat` sees its times. Only the kernel stack of the waiting thread shows which of the two a
//! request is. If that cannot be read or is not recognized, the reply has exact times. See `journal/path-walks.md`.
//!
//! The read waits for an `execve` only between the end of the process's other threads and the start of the new program.
//! No path is walked in that time, so it cannot wait for a thread that has a request on a directory.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use pandofs_client::{Attributes, Error, Inode, is_directory_inode};
use pandofs_runtime::HashMap;

use crate::context::Context;
use crate::kernel_version::KERNEL_VERSION;
use crate::nodes::NodeId;

/// Before, the read waited for a whole `execve`, with its path walks.
const FIRST_SAFE_VERSION: (u32, u32) = (5, 10);
const MAX_OPEN_FILE_COUNT: usize = 128;
/// For the innermost frames, of which the check has about six.
const MAX_STACK_BYTES: usize = 1024;
/// The kernel shows the stack only once the thread sleeps, a few microseconds after it has queued the request.
const MAX_ATTEMPT_COUNT: usize = 4;

pub(crate) struct KernelStacks {
    /// By thread. A file of a thread that has ended fails, even if its id has been reused.
    files: RefCell<HashMap<u32, File>>,
    /// It takes `CAP_SYS_ADMIN`, and a `/proc` of this PID namespace.
    is_readable: bool,
}

impl Default for KernelStacks {
    fn default() -> Self {
        let own_path = PathBuf::from(std::process::id().to_string());
        let is_readable = *KERNEL_VERSION >= FIRST_SAFE_VERSION
            && std::fs::read_link("/proc/self").is_ok_and(|path| path == own_path)
            && std::fs::read("/proc/thread-self/stack").is_ok_and(|stack| !stack.is_empty());
        Self { files: RefCell::default(), is_readable }
    }
}

impl KernelStacks {
    /// `thread_id` must be waiting for the reply to a request on a directory.
    fn is_checking_permission(&self, thread_id: u32) -> bool {
        let mut buffer = [0; MAX_STACK_BYTES];
        for _ in 0..MAX_ATTEMPT_COUNT {
            if let Ok(length @ 1..) = self.read_stack(thread_id, &mut buffer) {
                return is_permission_stack(&buffer[..length]);
            }
        }
        false
    }

    fn read_stack(&self, thread_id: u32, buffer: &mut [u8]) -> io::Result<usize> {
        let mut files = self.files.borrow_mut();
        let file = files.remove(&thread_id).map_or_else(|| File::open(format!("/proc/{thread_id}/stack")), Ok)?;
        let length = file.read_at(buffer, 0)?;
        if files.len() == MAX_OPEN_FILE_COUNT {
            files.clear();
        }
        files.insert(thread_id, file);
        Ok(length)
    }
}

/// Whether the innermost frames of `stack` are those of `fuse_permission` waiting for a request, and nothing else. A
/// thread that is still running can show remains of earlier calls, but not this unbroken chain.
fn is_permission_stack(stack: &[u8]) -> bool {
    let lines = str::from_utf8(stack).unwrap_or_default().lines();
    // A line is `[<0>] FUNCTION+OFFSET/SIZE`, and the compiler can add a suffix such as `.isra.0` to the function.
    let mut functions = lines.map(|line| line.split([' ', '+', '.']).nth(1).unwrap_or_default());
    let is_request_frame = |function: &str| {
        function.contains("request") || matches!(function, "fuse_chan_send" | "fuse_do_getattr" | "fuse_perm_getattr")
    };
    functions.next().is_some_and(|function| function.contains("request"))
        && functions.find(|function| !is_request_frame(function)) == Some("fuse_permission")
}

impl Context {
    /// The attributes for a request on `node`, if it is a permission check of a directory that should do without exact times.
    pub async fn find_checked_attributes(&self, node: NodeId, directory: Inode) -> Option<Result<Attributes, Error>> {
        let stacks = &self.mount.kernel_stacks;
        if !(is_directory_inode(directory) && stacks.is_readable && self.thread_id != 0) {
            return None;
        }
        let last = self.mount.last_attributes.find_attributes(node).filter(|last| last.inode == directory)?;
        let has_same_access = self.client.has_same_access(&last);
        // The exact times of a split directory cost a read of each partition.
        let is_cheaper = has_same_access || last.is_split;
        if !(is_cheaper && self.client.should_skip_times(directory) && stacks.is_checking_permission(self.thread_id)) {
            return None;
        }
        Some(if has_same_access { Ok(last) } else { self.client.get_home_attributes(directory).await })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_request_directly_below_fuse_permission_is_a_check() {
        let is_check = |functions: &str| {
            let lines = functions.split(' ').map(|function| format!("[<0>] {function}+0x1f/0x2a0 [fuse]\n"));
            is_permission_stack(lines.collect::<String>().as_bytes())
        };
        let request = "request_wait_answer __fuse_simple_request fuse_do_getattr";
        assert!(is_check(&format!("{request} fuse_permission inode_permission")));
        assert!(is_check(&format!("{request}.isra.0 fuse_perm_getattr fuse_permission")));
        assert!(!is_check(&format!("{request} fuse_update_get_attr fuse_getattr vfs_getattr_nosec")));
        assert!(!is_check(&format!("{request} fuse_getattr fuse_permission")));
        assert!(!is_check("fuse_permission inode_permission") && !is_check(request) && !is_check("0xffffffff81000000"));
    }
}
