//! Predicts whether the kernel can splice the dentry of a moved directory: see [`crate::nodes`].
//!
//! A splice only tries to take the mount's rename mutex and the lock of the old parent. If that fails, most system calls
//! are repeated, but `mkdir`, `mknod`, `link`, `symlink` and `bind` return `ESTALE`. FUSE does not tell which call a lookup
//! belongs to, so no splice is tried while another thread is using one of the two locks.

use std::cell::RefCell;
use std::time::Duration;

use fuser::INodeNo;
use pandofs_client::Inode;
use pandofs_runtime::HashMap;

use crate::context::Context;
use crate::nodes::NodeId;

/// Stands for the rename mutex. No node has this id.
const RENAME_MUTEX: NodeId = 0;
/// The kernel takes a lock before it sends the request, so a thread that has just released one is expected to have it again.
const REUSE_TIME: Duration = Duration::from_millis(50);
const MIN_PRUNED_COUNT: usize = 1024;

#[derive(Clone, Copy)]
struct LockUse {
    /// `None` for several threads.
    thread_id: Option<u32>,
    end_time: Duration,
}

/// The kernel's directory locks that were recently held for writing.
#[derive(Default)]
pub(crate) struct LockUses(RefCell<HashMap<NodeId, LockUse>>);

impl LockUses {
    fn record_use(&self, lock: NodeId, thread_id: u32, now: Duration) {
        let thread_id = (!self.is_contended(lock, thread_id, now)).then_some(thread_id);
        let mut uses = self.0.borrow_mut();
        if uses.len() >= uses.capacity().max(MIN_PRUNED_COUNT) {
            uses.retain(|_, lock_use| lock_use.end_time > now);
        }
        uses.insert(lock, LockUse { thread_id, end_time: now + REUSE_TIME });
    }

    fn is_contended(&self, lock: NodeId, thread_id: u32, now: Duration) -> bool {
        self.0.borrow().get(&lock).is_some_and(|used| used.end_time > now && used.thread_id != Some(thread_id))
    }
}

impl Context {
    /// Like [`Self::resolve_node`], for a directory whose entries this request changes.
    pub fn resolve_locked_node(&self, node: INodeNo) -> Inode {
        self.mount.lock_uses.record_use(node.0, self.thread_id, self.client.get_runtime().get_monotonic_time());
        self.resolve_node(node)
    }

    /// Call at the start and at the end of a `rename` between two directories.
    pub fn record_rename_mutex(&self) {
        self.request.mark_busy(RENAME_MUTEX);
        self.mount.lock_uses.record_use(RENAME_MUTEX, self.thread_id, self.client.get_runtime().get_monotonic_time());
    }

    /// Whether a splice from `old_parent` is likely to fail.
    pub fn is_splice_contended(&self, old_parent: NodeId) -> bool {
        let now = self.client.get_runtime().get_monotonic_time();
        [RENAME_MUTEX, old_parent].into_iter().any(|lock| {
            self.mount.kernel_cache.is_busy(lock) || self.mount.lock_uses.is_contended(lock, self.thread_id, now)
        })
    }
}
