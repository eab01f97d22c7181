//! Predicts whether the kernel can splice the dentry of a moved directory: see [`crate::nodes`].
//!
//! A splice only tries to take the mount's rename mutex and the lock of the old parent. If that fails, most system calls
//! are repeated, but `mkdir`, `mknod`, `link`, `symlink` and `bind` return `ESTALE`. FUSE does not tell which call a lookup
//! belongs to, so no splice is tried while another thread is using one of the two locks.
//!
//! A `rename` holds the mutex during its own lookups, so its splice always fails. The mount notices that because the next
//! request is not on the directory. But it is if a path of the call starts there or leads through it. So no splice is tried
//! either if the thread may just have walked through the directory.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::path::Path;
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
/// The same for a thread that has released the rename mutex and still exists. In an outage, its next `rename` can hold the
/// mutex for many seconds before that request arrives.
const RENAME_REUSE_TIME: Duration = Duration::from_secs(60);
const MAX_LOCK_USER_COUNT: usize = 8;
/// The time from a permission check to a lookup of the same system call, on a busy machine.
const WALK_TIME: Duration = Duration::from_millis(250);
const MIN_PRUNED_COUNT: usize = 1024;

/// The threads that have last held each of the kernel's directory locks for writing, and when, from the oldest.
#[derive(Default)]
pub(crate) struct LockUses(RefCell<HashMap<NodeId, VecDeque<(u32, Duration)>>>);

impl LockUses {
    fn record_use(&self, lock: NodeId, thread_id: u32, now: Duration) {
        let mut uses = self.0.borrow_mut();
        if uses.len() >= uses.capacity().max(MIN_PRUNED_COUNT) {
            uses.retain(|&lock, users| users.back().is_some_and(|(_, time)| *time + get_reuse_time(lock) > now));
        }
        let users = uses.entry(lock).or_default();
        users.retain(|(user, _)| *user != thread_id);
        users.drain(..users.len().saturating_sub(MAX_LOCK_USER_COUNT - 1));
        users.push_back((thread_id, now));
    }

    fn is_contended(&self, lock: NodeId, thread_id: u32, now: Duration) -> bool {
        let uses = self.0.borrow();
        uses.get(&lock).into_iter().flatten().filter(|(user, _)| *user != thread_id).any(|&(user, time)| {
            time + REUSE_TIME > now || time + get_reuse_time(lock) > now && Path::new(&format!("/proc/{user}")).exists()
        })
    }
}

fn get_reuse_time(lock: NodeId) -> Duration {
    if lock == RENAME_MUTEX { RENAME_REUSE_TIME } else { WALK_TIME }
}

/// The directories whose attributes each thread has asked for since it last changed or opened one, and when.
#[derive(Default)]
pub(crate) struct Walks(RefCell<HashMap<u32, VecDeque<(Inode, Duration)>>>);

impl Context {
    pub fn record_walk(&self, directory: Inode) {
        let (mut walks, now) = (self.mount.walks.0.borrow_mut(), self.client.get_runtime().get_monotonic_time());
        if walks.len() >= walks.capacity().max(MIN_PRUNED_COUNT) {
            walks.retain(|_, walk| walk.back().is_some_and(|(_, time)| *time + WALK_TIME > now));
        }
        let walk = walks.entry(self.thread_id).or_default();
        while walk.pop_front_if(|(_, time)| *time + WALK_TIME <= now).is_some() {}
        walk.push_back((directory, now));
    }

    pub fn end_walk(&self) {
        self.mount.walks.0.borrow_mut().remove(&self.thread_id);
    }

    /// Like [`Self::resolve_node`], for a directory whose entries this request changes.
    pub fn resolve_locked_node(&self, node: INodeNo) -> Inode {
        self.mount.lock_uses.record_use(node.0, self.thread_id, self.client.get_runtime().get_monotonic_time());
        self.end_walk();
        self.resolve_node(node)
    }

    /// Call at the start and at the end of a `rename` between two directories.
    pub fn record_rename_mutex(&self) {
        self.request.mark_busy(RENAME_MUTEX);
        self.mount.lock_uses.record_use(RENAME_MUTEX, self.thread_id, self.client.get_runtime().get_monotonic_time());
    }

    /// Whether a splice of `directory` from `old_parent` is likely to fail, or could fail unnoticed.
    pub fn is_splice_unsafe(&self, directory: Inode, old_parent: NodeId) -> bool {
        let (mount, now) = (&self.mount, self.client.get_runtime().get_monotonic_time());
        let is_contended =
            |lock| mount.kernel_cache.is_busy(lock) || mount.lock_uses.is_contended(lock, self.thread_id, now);
        let walks = mount.walks.0.borrow();
        let mut walk = walks.get(&self.thread_id).into_iter().flatten();
        [RENAME_MUTEX, old_parent].into_iter().any(is_contended)
            || mount.kernel_cache.has_attributes(directory)
            || walk.any(|&(inode, time)| inode == directory && time + WALK_TIME > now)
    }
}
