//! The `flock` and `fcntl` locks that one client holds on one file.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use pandofs_protocol::LockRegistration;
use tokio::sync::{Mutex, Notify};

use super::buffer::Buffer;
use super::lock_set::LockSet;
use super::state::HandleId;
use crate::{FileLock, Inode, LockOwner, LockRange, NamespaceError};

/// Shared by the buffers of one inode, because the locks of an owner do not depend on the version that its handle reads.
#[derive(Default)]
pub(super) struct LockGroup {
    buffers: RefCell<Vec<Weak<Buffer>>>,
    held: RefCell<LockSet>,
    /// The ranges of `held`, by the handle that locked each last. The kernel reuses the owner of a closed handle before it
    /// releases that handle.
    handle_locks: RefCell<BTreeMap<HandleId, LockSet>>,
    /// Whether `held` has changed under a delegation, and so can differ from the set that the leader stores.
    pub has_local_changes: Cell<bool>,
    /// The changes that the leader has granted since the last conflict or request for the delegation.
    pub granted_call_count: Cell<u64>,
    /// The number of those requests since this client last granted a lock itself.
    pub authority_request_count: Cell<u32>,
    /// The number that the edits had reached when `held` got its first exclusive lock.
    pub exclusive_lock_number: Cell<u64>,
    /// Set while the leader stores locks of this client.
    registration: Cell<Option<LockRegistration>>,
    /// The monotonic time before which the leader cannot have evicted the holder of `registration`.
    pub registration_end: Cell<Duration>,
    /// The files to which the buffers have moved during `registration`, oldest first.
    successors: RefCell<Vec<Inode>>,
    /// The locks for which calls wait, by their tickets.
    pub waiters: RefCell<BTreeMap<u64, FileLock>>,
    /// Held during a change.
    pub change_lock: Mutex<()>,
    pub changed: Notify,
}

impl LockGroup {
    pub fn add_buffer(&self, buffer: &Rc<Buffer>) {
        self.buffers.borrow_mut().retain(|other| other.strong_count() > 0);
        self.buffers.borrow_mut().push(Rc::downgrade(buffer));
    }

    pub fn list_buffers(&self) -> Vec<Rc<Buffer>> {
        self.buffers.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    pub fn get_held_locks(&self) -> LockSet {
        self.held.borrow().clone()
    }

    /// Whether another owner of this client has a lock that excludes `lock`.
    pub fn has_conflict(&self, lock: &FileLock) -> bool {
        self.held.borrow().find_conflict(lock).is_some()
    }

    pub fn set_held_locks(&self, locks: LockSet) {
        self.held.replace(locks);
        self.changed.notify_waiters();
    }

    /// The fencing token of a commit.
    pub fn get_registration(&self) -> Option<LockRegistration> {
        self.registration.get()
    }

    pub fn set_registration(&self, registration: Option<LockRegistration>) {
        self.registration.set(registration);
        self.registration_end.take();
        self.successors.take();
    }

    /// Whether the leader must be sent the held locks before the delegation ends.
    pub fn has_unstored_locks(&self) -> bool {
        self.has_local_changes.get() && !self.held.borrow().0.is_empty()
    }

    /// Whether it has no lock, and no change is running.
    pub fn is_idle(&self) -> bool {
        self.registration.get().is_none() && self.held.borrow().0.is_empty() && self.change_lock.try_lock().is_ok()
    }

    pub fn record_successor(&self, inode: Inode) {
        self.successors.borrow_mut().extend(self.registration.get().and(Some(inode)));
    }

    /// The files through whose records the leader finds the locks.
    pub fn list_locked_inodes(&self) -> Vec<Inode> {
        let list_inodes =
            |registration: LockRegistration| [&[registration.inode], &self.successors.borrow()[..]].concat();
        self.registration.get().map(list_inodes).unwrap_or_default()
    }

    pub fn has_handle_locks(&self, handle: HandleId) -> bool {
        self.handle_locks.borrow().contains_key(&handle)
    }

    pub fn assign_to_handle(&self, handle: HandleId, lock: FileLock) {
        self.remove_from_handles(lock.owner, lock.range);
        self.handle_locks.borrow_mut().entry(handle).or_default().insert_lock(lock);
    }

    pub fn list_handle_ranges(&self, handle: HandleId) -> Vec<(LockOwner, LockRange)> {
        self.handle_locks
            .borrow()
            .get(&handle)
            .iter()
            .flat_map(|locks| &locks.0)
            .map(|lock| (lock.owner, lock.range))
            .collect()
    }

    pub fn remove_from_handles(&self, owner: LockOwner, range: LockRange) {
        self.handle_locks.borrow_mut().retain(|_, locks| {
            locks.remove_range(owner, range);
            !locks.0.is_empty()
        });
    }

    /// The bytes that were used under the locks can be neither trusted nor saved.
    pub fn fence_buffers(&self) {
        self.list_buffers().iter().for_each(|buffer| buffer.fence_handles(NamespaceError::LocksLost.into()));
    }

    /// For a holder that the leader has evicted, or will evict because its lease is no longer renewed.
    pub fn forget_locks(&self) {
        let handle_locks = self.handle_locks.take();
        self.set_registration(None);
        self.set_held_locks(LockSet::default());
        self.fence_buffers();
        self.list_buffers().first().inspect(|buffer| buffer.get_table().record_lost_locks(handle_locks.into_keys()));
    }
}

impl Buffer {
    pub fn get_locks(&self) -> Rc<LockGroup> {
        self.locks.borrow().clone()
    }

    /// Makes the buffers of this file, and no others, share their locks, after one has moved to another inode. A buffer that has
    /// locks keeps its own until it has released them.
    pub fn regroup_locks(&self) {
        let (own, siblings) = (self.get_locks(), self.get_table().list_buffers(self.get_inode()));
        if siblings.iter().all(|sibling| Rc::ptr_eq(&sibling.get_locks(), &own))
            && own.list_buffers().iter().all(|other| other.get_inode() == self.get_inode())
        {
            return;
        }
        let shared =
            siblings.iter().map(|sibling| sibling.get_locks()).find(|locks| !locks.is_idle()).unwrap_or_default();
        for sibling in siblings.iter().filter(|sibling| sibling.get_locks().is_idle()) {
            let previous = sibling.locks.replace(shared.clone());
            previous.buffers.borrow_mut().retain(|other| other.as_ptr() != Rc::as_ptr(sibling));
            shared.add_buffer(sibling);
        }
    }
}
