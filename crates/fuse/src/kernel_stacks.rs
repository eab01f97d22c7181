//! Reads the kernel stacks of threads, which tell what neither a request nor its system call does.
//!
//! The read waits for an `execve` only between the end of the process's other threads and the start of the new program.
//! No path is walked in that time, so it cannot wait for a thread that has a request on a directory.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::LazyLock;

use pandofs_runtime::{HashMap, SharedRuntime};

use crate::kernel_version::KERNEL_VERSION;
use crate::process_files::ProcessFileReader;

/// Before, the read waited for a whole `execve`, with its path walks.
const FIRST_SAFE_VERSION: (u32, u32) = (5, 10);
const MAX_OPEN_FILE_COUNT: usize = 128;
/// For the innermost frames, of which a permission check has about six.
const MAX_STACK_BYTES: usize = 1024;
/// The kernel shows the stack only once the thread sleeps, a few microseconds after it has queued the request.
const MAX_ATTEMPT_COUNT: usize = 4;

/// It takes `CAP_SYS_ADMIN`, and a `/proc` of this PID namespace.
static IS_READABLE: LazyLock<bool> = LazyLock::new(|| {
    let own_path = PathBuf::from(std::process::id().to_string());
    *KERNEL_VERSION >= FIRST_SAFE_VERSION
        && std::fs::read_link("/proc/self").is_ok_and(|path| path == own_path)
        && std::fs::read("/proc/thread-self/stack").is_ok_and(|stack| !stack.is_empty())
});

/// Why the kernel checks the permissions of a directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PermissionCheck {
    /// A path continues in it.
    Search,
    /// The system call uses the directory itself.
    Use,
}

#[derive(Default)]
pub(crate) struct KernelStacks {
    /// By thread. A file of a thread that has ended fails, even if its id has been reused.
    files: RefCell<HashMap<u32, File>>,
}

impl KernelStacks {
    pub fn is_readable(&self, thread_id: u32) -> bool {
        *IS_READABLE && thread_id != 0
    }

    /// `thread_id` must be waiting for the reply to a request on a directory. `None` if that is not known to be a check.
    pub fn find_permission_check(&self, thread_id: u32) -> Option<PermissionCheck> {
        let mut buffer = [0; MAX_STACK_BYTES];
        for _ in (0..MAX_ATTEMPT_COUNT).filter(|_| self.is_readable(thread_id)) {
            if let Ok(length @ 1..) = self.read_stack(thread_id, &mut buffer) {
                return parse_permission_check(&buffer[..length]);
            }
        }
        None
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

/// Whether `thread_id`, which can be in any call, is known to hold no page for a `read` or `splice`.
pub(crate) async fn is_outside_page_read(reader: &ProcessFileReader, runtime: &SharedRuntime, thread_id: u32) -> bool {
    let path = format!("/proc/{thread_id}/stack").into();
    *IS_READABLE && reader.parse_file(runtime, path, |stack| excludes_page_read(stack.as_bytes())).await == Some(true)
}

/// From the innermost.
fn list_functions(stack: &[u8]) -> impl Iterator<Item = &str> + Clone {
    let lines = str::from_utf8(stack).unwrap_or_default().lines();
    // A line is `[<0>] FUNCTION+OFFSET/SIZE`, and the compiler can add a suffix such as `.isra.0` to the function.
    lines.map(|line| line.split([' ', '+', '.']).nth(1).unwrap_or_default())
}

/// The functions from the caller of a request for attributes on, if the innermost frames of `stack` wait for that request. A thread
/// that is still running can show remains of earlier calls, but not this unbroken chain.
fn skip_request_frames(stack: &[u8]) -> Option<impl Iterator<Item = &str>> {
    let is_request_frame = |function: &&str| {
        function.contains("request") || matches!(*function, "fuse_chan_send" | "fuse_do_getattr" | "fuse_perm_getattr")
    };
    list_functions(stack).next().filter(|function| function.contains("request"))?;
    Some(list_functions(stack).skip_while(is_request_frame))
}

fn parse_permission_check(stack: &[u8]) -> Option<PermissionCheck> {
    let mut functions = skip_request_frames(stack)?;
    functions.next().filter(|&function| function == "fuse_permission")?;
    let is_walk = |function: &str| function.contains("path_walk") || function.contains("lookup");
    Some(if functions.any(is_walk) { PermissionCheck::Search } else { PermissionCheck::Use })
}

/// The stack of a thread that is on a processor is empty, and excludes nothing.
fn excludes_page_read(stack: &[u8]) -> bool {
    let mut functions = list_functions(stack);
    let is_entry_frame = |function: &str| {
        ["irqentry_exit", "exit_to_user_mode", "exit_work", "asm_", "do_syscall_64", "entry_SYSCALL", "el0", "sysvec_"]
            .iter()
            .any(|part| function.contains(part))
    };
    let is_in_user_mode = functions.clone().next().is_some() && functions.clone().all(is_entry_frame);
    let awaits_attributes =
        skip_request_frames(stack).is_some() && functions.clone().any(|each| each == "fuse_do_getattr");
    // It has released that page, and looks it up again afterwards.
    let awaits_fill = functions.next() == Some("folio_wait_bit_common")
        && functions
            .find(|&each| each != "folio_put_wait_locked")
            .is_some_and(|each| matches!(each, "filemap_update_page" | "filemap_get_pages"));
    is_in_user_mode || awaits_attributes || awaits_fill
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUEST: &str = "request_wait_answer __fuse_simple_request fuse_do_getattr";

    fn format_stack(functions: &str) -> Vec<u8> {
        let lines = functions.split_whitespace().map(|function| format!("[<0>] {function}+0x1f/0x2a0 [fuse]\n"));
        lines.collect::<String>().into_bytes()
    }

    #[test]
    fn only_a_request_directly_below_fuse_permission_is_a_check() {
        let is_check = |functions: &str| parse_permission_check(&format_stack(functions)).is_some();
        assert!(is_check(&format!("{REQUEST} fuse_permission inode_permission")));
        assert!(is_check(&format!("{REQUEST}.isra.0 fuse_perm_getattr fuse_permission")));
        assert!(!is_check(&format!("{REQUEST} fuse_update_get_attr fuse_getattr vfs_getattr_nosec")));
        assert!(!is_check(&format!("{REQUEST} fuse_getattr fuse_permission")));
        assert!(!is_check("fuse_permission inode_permission") && !is_check(REQUEST) && !is_check("0xffffffff81000000"));
    }

    #[test]
    fn a_check_below_a_path_walk_is_a_search() {
        for (callers, expected) in [
            ("link_path_walk path_lookupat filename_lookup user_path_at do_faccessat", PermissionCheck::Search),
            ("do_faccessat do_syscall_64", PermissionCheck::Use),
            ("inotify_find_inode __x64_sys_inotify_add_watch", PermissionCheck::Use),
        ] {
            let stack = format_stack(&format!("{REQUEST} fuse_permission inode_permission {callers}"));
            assert_eq!(parse_permission_check(&stack), Some(expected), "{callers}");
        }
    }

    #[test]
    fn only_known_stacks_exclude_a_page_read() {
        let read = "fuse_file_read_iter vfs_read ksys_read do_syscall_64 entry_SYSCALL_64_after_hwframe";
        for (functions, expected) in [
            ("irqentry_exit asm_sysvec_apic_timer_interrupt".to_owned(), true),
            ("exit_to_user_mode_loop do_syscall_64 entry_SYSCALL_64_after_hwframe".to_owned(), true),
            (format!("{REQUEST} fuse_update_get_attr {read}"), true),
            (format!("folio_wait_bit_common filemap_update_page filemap_get_pages filemap_read {read}"), true),
            (format!("folio_wait_bit_common filemap_read_folio filemap_get_pages filemap_read {read}"), false),
            (format!("request_wait_answer fuse_do_readfolio filemap_read_folio filemap_read {read}"), false),
            (format!("irqentry_exit asm_sysvec_apic_timer_interrupt filemap_read {read}"), false),
            (format!("filemap_read {read}"), false),
            ("0xffffffff81000000".to_owned(), false),
            (String::new(), false),
        ] {
            assert_eq!(excludes_page_read(&format_stack(&functions)), expected, "{functions}");
        }
    }
}
