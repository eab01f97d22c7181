//! Takes grants back from the kernel, without making the writer wait for a timeout.
//!
//! Attributes are expired at once. A notification about a name needs the lock of its directory, which a system call may
//! hold while it waits for the very writer that waits for the recall. So it is sent only while no request is on that
//! directory, and never from the event loop.
//!
//! If that takes longer than [`NOTIFICATION_TIMEOUT`], the directory gets a *barrier* and the writer goes on. The kernel
//! checks a directory's permissions before it uses a name in it. So the mount expires the directory's attributes, and
//! answers no request for them until the name is gone. Only this mount's walks through that directory wait.
//!
//! The dentry of a directory or an open file is expired, not removed: a merge also recalls names that stay, and a removal
//! would break `getcwd`, detach the mounts below it, and make the path of a descriptor read as deleted. A thread that has
//! not yet applied its reply would renew that dentry, so the notification follows all [recipients](super::grants::Recipient).

use std::io::ErrorKind;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_client::{Inode, LeaseKey, get_inode_key, is_directory_inode};
use pandofs_runtime::LocalBoxFuture;
use tokio::sync::watch;

use super::grants::{ABSENT, Dentry, Names, RECALL_TIME, Subject};
use super::{KernelCache, NotificationKind, TIMEOUT_MARGIN, decrement_count};
use crate::credentials::{list_fields, read_process_file};
use crate::nodes::NodeId;
use crate::notifications::Notifications;

/// Lets a system call that holds the directory's lock finish. It could need the attributes that a barrier withholds.
const NOTIFICATION_TIMEOUT: Duration = Duration::from_millis(5);
const RETRY_DELAY: Duration = Duration::from_millis(1);
/// For this long after a barrier has lasted until a timeout, the kernel caches no name of that directory.
const CONTENTION_TIME: Duration = Duration::from_secs(10);

/// Closed when the kernel can no longer use a recalled name.
#[derive(Clone)]
struct Completion(watch::Receiver<()>);

impl Completion {
    async fn wait_until_closed(mut self) {
        let _ = self.0.changed().await;
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Reason {
    /// The name may refer to another inode, or to none.
    NameChange,
    /// The name stays, but the kernel must look it up again.
    Revalidation,
}

impl KernelCache {
    /// The result completes when no system call that starts afterwards can use what the kernel was given under `key`.
    pub fn recall_key(self: &Rc<Self>, key: LeaseKey) -> Option<LocalBoxFuture<'static, ()>> {
        self.recall_late_names(key);
        let (grants, now) = (self.grants.borrow(), self.get_time());
        let subject = grants.find_grant(key, now).map(|grant| (grant.subject.clone(), grant.end_time));
        let owner_dentry = grants.find_owner_dentry(key, now).filter(|&(.., end_time)| end_time > now);
        let mut name_keys = Vec::from_iter(owner_dentry.map(|(key, ..)| (key, Reason::Revalidation)));
        drop(grants);
        let mut recalls = Vec::new();
        match subject {
            Some((Subject::Dentry(_), _)) => name_keys.push((key, Reason::NameChange)),
            Some((Subject::Attributes(inode), end_time)) => recalls.extend(self.recall_attributes(inode, end_time)),
            None => {}
        }
        self.recall_names(key);
        for (parent, completion) in name_keys.into_iter().filter_map(|(key, reason)| self.recall_dentry(key, reason)) {
            let cache = self.clone();
            recalls.push(Box::pin(async move {
                let wait = completion.clone().wait_until_closed();
                if cache.runtime.run_with_timeout(NOTIFICATION_TIMEOUT, wait).await.is_err() {
                    cache.raise_barrier(parent, completion.wait_until_closed());
                }
            }));
        }
        (!recalls.is_empty()).then(|| Box::pin(async move { drop(join_all(recalls).await) }) as _)
    }

    /// Makes the kernel look up all names with [`parent_key`](Dentry::get_parent_key) again before it uses them.
    pub fn recall_names(self: &Rc<Self>, parent_key: LeaseKey) {
        let Some(Names { listed, unlisted }) = self.grants.borrow().find_names(parent_key).cloned() else { return };
        let now = self.get_time();
        for (node, end_time) in unlisted.into_iter().filter(|&(_, end_time)| end_time > now) {
            self.raise_barrier(node, self.sleep_until(end_time));
        }
        listed.into_iter().filter(|&(_, end_time)| end_time > now).for_each(|(key, _)| self.revalidate_dentry(key));
    }

    /// Makes the kernel look up the name with `key` again before it uses it.
    pub(super) fn revalidate_dentry(self: &Rc<Self>, key: LeaseKey) {
        if let Some((parent, completion)) = self.recall_dentry(key, Reason::Revalidation) {
            self.raise_barrier(parent, completion.wait_until_closed());
        }
    }

    /// While this holds, the kernel must not cache the attributes of `node`.
    pub fn has_barrier(&self, node: NodeId) -> bool {
        self.barrier_counts.borrow().contains_key(&node)
    }

    /// Call before a request for the attributes of `node` is served.
    pub async fn wait_for_barriers(&self, node: NodeId) {
        while self.has_barrier(node) {
            self.barrier_removed.notified().await;
        }
    }

    /// The barrier lasts until `end` completes.
    pub(super) fn raise_barrier(self: &Rc<Self>, directory: NodeId, end: impl Future<Output = ()> + 'static) {
        *self.barrier_counts.borrow_mut().entry(directory).or_default() += 1;
        self.expire_attributes(directory);
        let cache = self.clone();
        self.runtime.spawn(async move {
            end.await;
            decrement_count(&cache.barrier_counts, directory);
            cache.barrier_removed.notify_waiters();
        });
    }

    fn recall_attributes(self: &Rc<Self>, inode: Inode, end_time: Duration) -> Option<LocalBoxFuture<'static, ()>> {
        if self.try_expire_attributes(inode, end_time) {
            return None;
        }
        let (cache, (sender, receiver)) = (self.clone(), watch::channel(()));
        self.runtime.spawn(async move {
            while cache.get_time() < end_time + RECALL_TIME && !cache.try_expire_attributes(inode, end_time) {
                cache.runtime.sleep(RETRY_DELAY).await;
            }
            drop(sender);
        });
        let (runtime, timeout) = (self.runtime.clone(), end_time.checked_sub(self.get_time())?);
        let wait = Completion(receiver).wait_until_closed();
        Some(Box::pin(async move { runtime.run_with_timeout(timeout, wait).await.unwrap_or_default() }))
    }

    /// Fails if the kernel does not have `inode`, but a recipient may still create it.
    fn try_expire_attributes(&self, inode: Inode, end_time: Duration) -> bool {
        let key = get_inode_key(inode).lease;
        let expire = || self.notifications.expire_attributes(inode.0).is_ok();
        if !expire() {
            if !self.are_replies_applied(key) {
                return false;
            }
            // A recipient can have created the inode since the first notification.
            expire();
        }
        self.inode_numbers.set_end_time(inode, end_time.min(self.get_time()));
        self.grants.borrow_mut().remove_grant(key, end_time);
        true
    }

    /// Starts to end the dentry with `key`. Returns its parent unless its timeout has elapsed.
    fn recall_dentry(self: &Rc<Self>, key: LeaseKey, reason: Reason) -> Option<(NodeId, Completion)> {
        let now = self.get_time();
        let (dentry, end_time) = self.grants.borrow().find_dentry(key, now).map(|(each, end)| (each.clone(), end))?;
        self.grants.borrow_mut().mark_recalled(key);
        let (cache, parent, (sender, receiver)) = (self.clone(), dentry.location.0, watch::channel(()));
        self.runtime.spawn(async move {
            let mut notification = pin!(cache.invalidate_dentry(key, &dentry, end_time, reason));
            let timeout = end_time.saturating_sub(cache.get_time());
            if cache.runtime.run_with_timeout(timeout, &mut notification).await.is_err() {
                if cache.has_barrier(parent) {
                    let mut contended_until = cache.contended_until.borrow_mut();
                    contended_until.retain(|_, other| *other > end_time);
                    contended_until.insert(parent, end_time + CONTENTION_TIME);
                }
                drop(sender);
                notification.await;
            }
        });
        (end_time > now).then_some((parent, Completion(receiver)))
    }

    /// Returns when the kernel has dropped `dentry`, or [`RECALL_TIME`] after `end_time`.
    async fn invalidate_dentry(&self, key: LeaseKey, dentry: &Dentry, end_time: Duration, reason: Reason) {
        let can_expire = self.notifications.can_expire_dentries;
        while self.get_time() < end_time + RECALL_TIME {
            let must_stay = is_directory_inode(dentry.inode)
                || dentry.inode == ABSENT
                || reason == Reason::Revalidation && self.client.is_file_open(dentry.inode);
            if self.is_busy(dentry.location.0) {
                let _ = self.runtime.run_with_timeout(RECALL_TIME, self.directory_released.notified()).await;
                continue;
            }
            let is_applied = (can_expire || !must_stay) && self.are_replies_applied(key);
            if !must_stay || can_expire && (is_applied || self.get_time() >= end_time - TIMEOUT_MARGIN) {
                let (notifications, location) = (self.notifications.clone(), dentry.location.clone());
                let invalidate = if must_stay { Notifications::expire_dentry } else { Notifications::remove_dentry };
                let notify = move || invalidate(&notifications, &location);
                let result = self.send_blocking_notification(NotificationKind::Dentry, notify).await;
                // The kernel reports a dentry that it does not have yet like one that it has dropped.
                if result.is_ok() || is_applied && result.is_err_and(|error| error.kind() == ErrorKind::NotFound) {
                    return self.grants.borrow_mut().remove_grant(key, end_time);
                }
            }
            self.runtime.sleep(RETRY_DELAY).await;
        }
    }

    /// Whether the kernel has started all timeouts that it was sent under `key`.
    fn are_replies_applied(&self, key: LeaseKey) -> bool {
        self.grants.borrow().list_recipients(key, self.get_time()).into_iter().all(has_left_reply)
    }
}

/// Whether the thread has ended or is in an interruptible sleep, neither of which it can be while it applies a reply.
fn has_left_reply(thread_id: u32) -> bool {
    let status = read_process_file(&thread_id.to_string(), "status");
    thread_id != 0 && !matches!(list_fields(&status, "State:").next(), Some("R" | "D"))
}
