//! Lets a program read its own file after another mount has overwritten that, as a self-extracting archive must.

use std::os::fd::AsFd;

use fuser::INodeNo;
use nix::fcntl::{OFlag, open};
use nix::sys::stat::Mode;

use crate::context::Context;
use crate::self_calls::read_status;

impl Context {
    /// Whether the process of this request executes the file of `node`. `false` if this process may not trace it.
    pub async fn is_caller_executing(&self, node: INodeNo) -> bool {
        let Some(handle) = self.mount.vfs.find_handle(node.0) else { return false };
        let number = handle.get_file().get_known_attributes().get_inode_number();
        let number = self.mount.kernel_cache.inode_numbers.narrow_number(number);
        let path = format!("/proc/{}/exe", self.thread_id);
        // Neither call sends a request.
        let read_program = move || {
            let program = open(path.as_str(), OFlag::O_PATH | OFlag::O_CLOEXEC, Mode::empty())?;
            Ok(read_status(program.as_fd(), libc::AT_STATX_DONT_SYNC)?)
        };
        self.mount.system_call_reader.run_read(self.client.get_runtime(), read_program).await.is_some_and(|status| {
            status.stx_ino == number && self.mount.self_calls.is_own_device(status.stx_dev_major, status.stx_dev_minor)
        })
    }
}
