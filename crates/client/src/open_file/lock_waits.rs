//! The order of the calls that wait for a lock.
//!
//! The leader queues the waiters of all clients, also those that a lock of their own client excludes. While a client grants locks
//! by itself, no other has a lock or a turn, so it applies the rule of [`LockWait`] to its own waiters.

use std::pin::pin;
use std::rc::Rc;

use futures_util::future::{Either, select};
use pandofs_protocol::{Call, FileReport, LockHolder, LockWait};

use super::File;
use super::lock_set::is_deferred;
use super::lock_table::LockGroup;
use crate::error::expect_reply;
use crate::{FileLock, Inode};

/// Leaves both queues when it is dropped.
pub(super) struct LockWaiter<'a> {
    file: &'a File,
    lock: FileLock,
    pub ticket: u64,
    /// The one that lists this waiter.
    group: Rc<LockGroup>,
    /// Set once the leader can have queued it.
    inode: Option<Inode>,
}

impl Drop for LockWaiter<'_> {
    fn drop(&mut self) {
        self.group.waiters.borrow_mut().remove(&self.ticket);
        self.group.changed.notify_waiters();
        if let Some(inode) = self.inode {
            let buffer = &self.file.buffer;
            buffer.get_session().send_report(&buffer.client, FileReport::Cancel { inode, ticket: self.ticket });
        }
    }
}

impl LockGroup {
    /// Whether `lock` excludes that of a waiter before `ticket`, which no lock of this client blocks.
    pub fn has_earlier_waiter(&self, ticket: u64, lock: &FileLock) -> bool {
        let is_ahead =
            |other: &FileLock| other.owner != lock.owner && other.excludes(lock) && !self.has_conflict(other);
        self.waiters.borrow().range(..ticket).any(|(_, other)| is_ahead(other))
    }
}

impl<'a> LockWaiter<'a> {
    pub fn new(file: &'a File, lock: FileLock) -> Self {
        let (ticket, group) = (file.buffer.get_table().allocate_ticket(), file.buffer.get_locks());
        group.waiters.borrow_mut().insert(ticket, lock);
        Self { file, lock, ticket, group, inode: None }
    }

    /// Also returns after an error of the leader. The next attempt reports one that lasts.
    pub async fn wait_for_turn(&mut self) {
        let (client, buffer, lock) = (&self.file.client, &self.file.buffer, self.lock);
        let (runtime, retry_delay) = (client.get_runtime(), client.get_timeouts().retry_delay);
        while !self.has_local_turn() {
            // The buffer can join another group meanwhile.
            let (group, file, holder) = (buffer.get_locks(), self.file.get_lock_reference(), self.find_exempt_holder());
            self.inode = Some(file.inode);
            let call = client.send_call(Call::WaitForLock(LockWait { file, ticket: self.ticket, holder, lock }));
            let outdating_change = async {
                while !self.has_local_turn() && self.find_exempt_holder() == holder {
                    group.changed.notified().await;
                }
            };
            let reply = match select(pin!(call), pin!(outdating_change)).await {
                Either::Left((reply, _)) => reply.and_then(|reply| expect_reply!(reply, ConflictingLock)),
                Either::Right(_) => continue,
            };
            match reply {
                Ok(Some(_)) => {}
                _ if self.has_local_turn() => {}
                // The leader does not know the locks that this client has granted itself.
                _ if self.grants_locks() || group.has_conflict(&lock) => {
                    _ = runtime.run_with_timeout(retry_delay, group.changed.notified()).await
                }
                Ok(None) => return,
                Err(_) => return runtime.sleep(retry_delay).await,
            }
        }
    }

    fn grants_locks(&self) -> bool {
        self.file.buffer.lock_state().access.may_grant_locks()
    }

    fn has_local_turn(&self) -> bool {
        let group = self.file.buffer.get_locks();
        self.grants_locks() && !group.has_conflict(&self.lock) && !group.has_earlier_waiter(self.ticket, &self.lock)
    }

    /// The leader ignores all locks of the result. That is needed only if they include a deferred one, or one that this waiter replaces.
    fn find_exempt_holder(&self) -> Option<LockHolder> {
        let group = self.file.buffer.get_locks();
        let is_ignored = |held: &FileLock| held.owner == self.lock.owner || is_deferred(held);
        let is_exempt = group.get_held_locks().0.iter().any(is_ignored) && !group.has_conflict(&self.lock);
        group.get_registration().filter(|_| is_exempt).map(|registration| registration.holder)
    }
}
