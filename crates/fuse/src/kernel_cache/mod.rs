//! What the kernel may cache, and how it is taken back.
//!
//! A name or an attribute gets a timeout that ends before the client's lease on it. So the kernel's cache expires in time
//! even if this process is stopped. While it runs, it [`recalls`] them at once.
//!
//! The kernel uses the owner of an inode without regard to the timeout of its attributes, and learns a new one from the
//! next lookup. So a name is cached only under a lease on that owner too. An [absent name](absent_names) is cached under
//! the lease on the listing of its directory.

mod absent_names;
mod grants;
mod late_replies;
mod node_ring;
mod permits;
mod recalls;
mod watchdog;

use std::cell::{Cell, RefCell};
use std::hash::Hash;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_client::{Client, Inode, LeaseKey, get_name_key, get_owner_key};
use pandofs_runtime::{HashMap, LocalBoxFuture, SharedRuntime};
use smallvec::SmallVec;
use tokio::sync::{Notify, oneshot};

use self::absent_names::RecentAbsences;
pub(crate) use self::grants::{ABSENT, Dentry};
use self::grants::{Grants, Recipient, Subject};
use self::late_replies::LateReplies;
pub(crate) use self::permits::NotificationKind;
use self::permits::NotificationPermits;
pub use self::watchdog::run_watchdog_if_requested;
use crate::inode_numbers::InodeNumbers;
use crate::nodes::{Location, NodeId};
use crate::notifications::Notifications;

/// Below what remains of any lease that is being renewed, so that a renamed dentry is covered by the lease of its new name.
const MAX_TIMEOUT: Duration = Duration::from_millis(140);
/// The kernel rounds a timeout up to whole ticks, and starts it only when the calling thread runs again.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(30);

type NodeCounts = RefCell<HashMap<NodeId, usize>>;

pub(crate) struct KernelCache {
    pub inode_numbers: InodeNumbers,
    client: Client,
    runtime: SharedRuntime,
    notifications: Arc<Notifications>,
    notification_permits: Rc<NotificationPermits>,
    grants: RefCell<Grants>,
    late_replies: LateReplies,
    recent_absences: RecentAbsences,
    /// When the last request ended.
    last_reply_time: Cell<Duration>,
    /// The number of requests on each directory node.
    request_counts: NodeCounts,
    directory_released: Notify,
    barrier_counts: NodeCounts,
    barrier_removed: Notify,
    contended_until: RefCell<HashMap<NodeId, Duration>>,
}

/// Marks the directories of one request as busy until it is dropped.
pub(crate) struct RequestGuard {
    cache: Rc<KernelCache>,
    nodes: RefCell<SmallVec<[NodeId; 4]>>,
    pub start_time: Duration,
    generation: Cell<Option<Rc<()>>>,
}

impl RequestGuard {
    pub fn mark_busy(&self, directory: NodeId) {
        self.nodes.borrow_mut().push(directory);
        *self.cache.request_counts.borrow_mut().entry(directory).or_default() += 1;
    }

    /// Call for a request that needs no [`KernelCache::find_source`] and can take long. Until then no grant is dropped.
    pub fn release_grants(&self) {
        self.generation.take();
    }

    /// Call if `thread_id` waits for this request, unlike for one of read-ahead.
    pub fn record_caller(&self, thread_id: u32) {
        self.cache.grants.borrow_mut().record_request(thread_id, self.start_time);
        self.cache.late_replies.record_request(thread_id);
    }
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.nodes.take().into_iter().for_each(|node| decrement_count(&self.cache.request_counts, node));
        self.cache.directory_released.notify_waiters();
        self.cache.last_reply_time.set(self.cache.get_time());
    }
}

impl KernelCache {
    pub fn new(client: Client, notifications: Notifications, inode_numbers: InodeNumbers) -> Rc<Self> {
        Rc::new(Self {
            inode_numbers,
            runtime: client.get_runtime().clone(),
            client,
            notifications: Arc::new(notifications),
            notification_permits: Rc::new(NotificationPermits::new()),
            grants: RefCell::default(),
            late_replies: LateReplies::default(),
            recent_absences: RecentAbsences::default(),
            last_reply_time: Cell::default(),
            request_counts: RefCell::default(),
            directory_released: Notify::new(),
            barrier_counts: RefCell::default(),
            barrier_removed: Notify::new(),
            contended_until: RefCell::default(),
        })
    }

    pub fn start_request(self: &Rc<Self>) -> RequestGuard {
        self.cover_replies_after_stop();
        let start_time = self.get_time();
        let generation = Cell::new(Some(self.grants.borrow_mut().pin_generation(start_time)));
        RequestGuard { cache: self.clone(), nodes: RefCell::default(), start_time, generation }
    }

    /// Whether the kernel can still have a timeout from a reply.
    pub fn has_recent_request(&self) -> bool {
        self.get_time() < self.last_reply_time.get() + MAX_TIMEOUT + TIMEOUT_MARGIN
    }

    /// Returns the timeout for `dentry`, on which the client has `lease`, in a reply to `thread_id`.
    pub fn grant_dentry(self: &Rc<Self>, dentry: Dentry, lease: Duration, thread_id: u32) -> Duration {
        let (timeout, now) = (compute_timeout(lease, thread_id), self.get_time());
        if dentry.inode != ABSENT {
            self.forget_absence(dentry.parent, &dentry.location);
        }
        if timeout.is_zero() || self.is_contended(dentry.location.0, now) || self.has_rival(&dentry, now) {
            return Duration::ZERO;
        }
        let recipient = Recipient { thread_id, reply_time: now };
        self.record_reply(thread_id, Subject::Dentry(dentry.clone()), now);
        self.grants.borrow_mut().insert_dentry(dentry, now + timeout + TIMEOUT_MARGIN, recipient);
        timeout
    }

    fn is_contended(&self, directory: NodeId, now: Duration) -> bool {
        self.contended_until.borrow().get(&directory).is_some_and(|&end_time| end_time > now)
    }

    /// Whether another dentry is granted under a key of `dentry`. The names of a name group share a key, and a recall of
    /// the owner finds only one of a file's names.
    fn has_rival(&self, dentry: &Dentry, now: Duration) -> bool {
        let (grants, key) = (self.grants.borrow(), get_name_key(dentry.parent, &dentry.location.1).lease);
        grants
            .find_dentry(key, now)
            .is_some_and(|(other, end_time)| end_time > now && other.location != dentry.location)
            || grants
                .find_owner_dentry(get_owner_key(dentry.inode).lease, now)
                .is_some_and(|(other_key, _, end_time)| end_time > now && other_key != key)
    }

    /// Returns the timeout for the attributes of `inode`, on which the client has `lease`, in a reply to `thread_id`.
    pub fn grant_attributes(self: &Rc<Self>, inode: Inode, lease: Duration, thread_id: u32) -> Duration {
        let timeout = compute_timeout(lease, thread_id);
        if !timeout.is_zero() {
            let reply_time = self.get_time();
            let end_time = reply_time + timeout + TIMEOUT_MARGIN;
            self.grants.borrow_mut().insert_attributes(inode, end_time, Recipient { thread_id, reply_time });
            self.record_reply(thread_id, Subject::Attributes(inode), reply_time);
            self.inode_numbers.set_end_time(inode, end_time);
        }
        timeout
    }

    /// Call just before the reply to a rename by `thread_id`, after which the kernel keeps the timeout of `source` under
    /// its new name. That name is recalled unless a lease of `client` on it covers the timeout.
    pub async fn move_dentry(
        self: &Rc<Self>,
        (source_parent, source): (Inode, &Location),
        (parent, location): (Inode, Location),
        client: &Client,
        thread_id: u32,
    ) {
        self.forget_dentry(parent, &location);
        let Some((source_key, inode, end_time)) = self.find_changed_dentry(source_parent, source) else { return };
        let (get_lease, now) = (|| client.get_entry_lease(parent, &location.1, inode), self.get_time());
        if now < end_time && get_lease().is_zero() {
            let _ = self.runtime.run_with_timeout(end_time - now, client.lease_entry(parent, location.1.clone())).await;
        }
        let (lease, now) = (get_lease(), self.get_time());
        let dentry = Dentry { location, parent, inode };
        self.grants.borrow_mut().remove_owner(inode);
        let is_recalled = self.grants.borrow().is_recalled(source_key, now);
        if self.has_rival(&dentry, now) {
            self.raise_barrier(dentry.location.0, self.sleep_until(end_time));
        } else {
            let recipient = Recipient { thread_id, reply_time: now };
            let key = self.grants.borrow_mut().insert_dentry(dentry, end_time, recipient);
            if is_recalled || now + lease < end_time {
                self.revalidate_dentry(key);
            }
        }
        self.grants.borrow_mut().remove_grant(source_key, end_time);
    }

    /// The key and the inode of the dentry at `location`, which this mount has changed, and the end of its grant. Any other
    /// dentry with that key is recalled: the same name under another node of `parent`, or a conflict name that can have changed too.
    fn find_changed_dentry(self: &Rc<Self>, parent: Inode, location: &Location) -> Option<(LeaseKey, Inode, Duration)> {
        let (grants, key) = (self.grants.borrow(), get_name_key(parent, &location.1).lease);
        let (dentry, end_time) = grants.find_dentry(key, self.get_time())?;
        if dentry.location == *location {
            return Some((key, dentry.inode, end_time));
        }
        drop(grants);
        self.revalidate_dentry(key);
        None
    }

    /// A name by which the system call of `request` may have just found `inode` without a lookup. Each thread gets it once.
    pub fn find_source(&self, request: &RequestGuard, thread_id: u32, inode: Inode) -> Option<(Inode, Bytes)> {
        let mut grants = self.grants.borrow_mut();
        let (_, dentry, _) = grants.find_owner_dentry(get_owner_key(inode).lease, request.start_time)?;
        let source = (dentry.inode == inode).then(|| (dentry.parent, dentry.location.1.clone()))?;
        grants.mark_source(inode, thread_id).then_some(source)
    }

    /// Whether a request is on the directory `node`.
    fn is_busy(&self, node: NodeId) -> bool {
        self.request_counts.borrow().contains_key(&node)
    }

    /// Has no effect if the kernel does not have `node`.
    pub fn expire_attributes(&self, node: NodeId) {
        let _ = self.notifications.expire_attributes(node);
    }

    pub fn start_page_invalidation(&self, node: NodeId, range: Range<u64>) -> impl Future<Output = ()> + use<> {
        let notifications = self.notifications.clone();
        // It fails only if the kernel does not have `node`.
        self.send_blocking_notification(NotificationKind::Pages, move || {
            drop(notifications.invalidate_pages(node, range))
        })
    }

    pub fn start_size_raise(&self, node: NodeId, size: u64) -> impl Future<Output = ()> + use<> {
        let notifications = self.notifications.clone();
        self.send_blocking_notification(NotificationKind::Pages, move || notifications.raise_size(node, size))
    }

    /// For a name that was given no timeout.
    pub fn start_dentry_removal(&self, location: Location) {
        let notifications = self.notifications.clone();
        drop(self.send_blocking_notification(NotificationKind::Dentry, move || notifications.remove_dentry(&location)));
    }

    /// Call when the kernel is about to drop its dentry at `location` by itself.
    pub fn forget_dentry(self: &Rc<Self>, parent: Inode, location: &Location) {
        if let Some((key, _, end_time)) = self.find_changed_dentry(parent, location) {
            self.grants.borrow_mut().remove_grant(key, end_time);
        }
    }

    /// Starts `notify`, which can wait for the replies to other requests, outside the event loop.
    pub fn send_blocking_notification<T, F>(
        &self,
        kind: NotificationKind,
        notify: F,
    ) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let permits = self.notification_permits.clone();
        let (runtime, (sender, receiver)) = (self.runtime.clone(), oneshot::channel());
        self.runtime.spawn(async move {
            let _permit = permits.acquire_permit(kind).await;
            drop(sender.send(runtime.run_blocking(notify).await));
        });
        async move { receiver.await.expect("the task runs to its end") }
    }

    fn get_time(&self) -> Duration {
        self.runtime.get_monotonic_time()
    }

    fn sleep_until(&self, time: Duration) -> LocalBoxFuture<'static, ()> {
        match time.checked_sub(self.get_time()) {
            Some(delay) => self.runtime.sleep(delay),
            None => Box::pin(async {}),
        }
    }
}

fn decrement_count<Key: Copy + Eq + Hash>(counts: &RefCell<HashMap<Key, usize>>, key: Key) {
    let mut counts = counts.borrow_mut();
    if let Some(count @ 2..) = counts.remove(&key) {
        counts.insert(key, count - 1);
    }
}

/// Thread 0 stands for all of another PID namespace, whose [late replies](late_replies) cannot be detected.
fn compute_timeout(lease: Duration, thread_id: u32) -> Duration {
    if thread_id == 0 { Duration::ZERO } else { lease.saturating_sub(TIMEOUT_MARGIN).min(MAX_TIMEOUT) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_of_another_pid_namespace_get_no_timeout() {
        assert_eq!([0, 1].map(|id| compute_timeout(Duration::from_secs(1), id)), [Duration::ZERO, MAX_TIMEOUT]);
    }
}
