//! Tells the kernel's permission check of a directory from a `stat`, which sends the same request.
//!
//! A check uses only the owner and the mode, so it can be answered while other clients keep changing the directory. Its
//! reply has no timeout, so no `stat` sees its times. Only the kernel stack of the waiting thread shows which of the two a
//! request is. If that cannot be read or is not recognized, the reply has exact times. See `journal/path-walks.md`.

use pandofs_client::{AccessMask, Attributes, Error, FileKind, Inode, is_directory_inode};

use crate::context::Context;
use crate::kernel_stacks::PermissionCheck;
use crate::nodes::NodeId;
use crate::system_call::SystemCall;

impl Context {
    /// Whether this request for the attributes of a file of `kind` is known to be that of `access(W_OK)` on it, which the kernel
    /// would answer by the mode alone.
    pub async fn is_asking_for_write_access(&self, kind: FileKind) -> bool {
        if !matches!(kind, FileKind::Regular | FileKind::Directory) {
            return false;
        }
        let Some(call) = SystemCall::read(&self.mount, self.thread_id).await else { return false };
        let mask = call.read_access_mask(&self.mount, self.thread_id, kind).await;
        // The thread sleeps by now, so its stack is complete.
        let is_final = || self.mount.kernel_stacks.find_permission_check(self.thread_id) == Some(PermissionCheck::Use);
        mask.is_some_and(|mask| mask.0 & AccessMask::WRITE.0 != 0) && (kind == FileKind::Regular || is_final())
    }

    /// The attributes for a request on `node`, if it is a permission check of a directory that should do without exact times.
    pub async fn find_checked_attributes(&self, node: NodeId, directory: Inode) -> Option<Result<Attributes, Error>> {
        let stacks = &self.mount.kernel_stacks;
        if !(is_directory_inode(directory) && stacks.is_readable(self.thread_id)) {
            return None;
        }
        let last = self.mount.last_attributes.find_attributes(node).filter(|last| last.inode == directory)?;
        let has_same_access = self.client.has_same_access(&last);
        // The exact times of a split directory cost a read of each partition.
        let is_cheaper = has_same_access || last.is_split;
        if !(is_cheaper
            && self.client.should_skip_times(directory)
            && stacks.find_permission_check(self.thread_id).is_some())
        {
            return None;
        }
        Some(if has_same_access { Ok(last) } else { self.client.get_home_attributes(directory).await })
    }
}
