//! What the kernel may cache, and how it is taken back.
//!
//! A name or an attribute gets a timeout that ends before the client's lease on it. So the kernel's cache expires in time
//! even if this process is stopped, and a recall can always be met by waiting. To be faster than that, the mount notifies
//! the kernel. A notification about a name needs the lock of its directory, which a system call may hold while it waits
//! for the very writer that waits for the recall. So it is sent only while no request is on that directory, never from the
//! event loop, and is awaited only until the timeout. If the kernel does not have the object, the reply that creates it
//! may still be on its way to the caller, so the notification is repeated.
//!
//! The name of a directory is left to expire. A merge also recalls names that stay, as when it unites the directory, and
//! removing the dentry would break `getcwd` below it and detach the mounts there.
//!
//! The kernel uses the owner of an inode without regard to the timeout of its attributes, and learns a new one from the
//! next lookup. So a name is cached only under a lease on that owner too. No absent name is cached: that would take a
//! notification for each name of a directory when the directory's lease is recalled.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use pandofs_client::{
    Client, Inode, LeaseKey, get_access_key, get_inode_key, get_name_key, get_owner_key, is_directory_inode,
};
use pandofs_runtime::{HashMap, LocalBoxFuture, SharedRuntime};
use tokio::sync::{Semaphore, oneshot};

use crate::inode_numbers::InodeNumbers;
use crate::kernel_version::KERNEL_VERSION;
use crate::nodes::{Location, NodeId};
use crate::notifications::{FIRST_EXPIRING_VERSION, Notifications};

/// Below what remains of any lease that is being renewed, so that a renamed dentry is covered by the lease of its new name.
const MAX_TIMEOUT: Duration = Duration::from_millis(140);
/// The kernel rounds a timeout up to whole ticks, and starts it only when the calling thread runs again.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(30);
/// A thread can be delayed by more than the margin, so a grant is still recalled for this long after its timeout.
const RECALL_TIME: Duration = Duration::from_millis(500);
const GENERATION_TIME: Duration = Duration::from_secs(1);
/// For this long after a recall had to wait for a timeout, the kernel caches nothing in that directory.
const CONTENTION_TIME: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(1);
/// A notification can wait for a read that needs a blocking thread too, so notifications get only half of those threads.
const MAX_BLOCKING_NOTIFICATIONS: usize = 8;

/// A name in the kernel's cache.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Dentry {
    pub location: Location,
    pub parent: Inode,
    pub inode: Inode,
}

#[derive(Clone)]
enum Subject {
    Dentry(Dentry),
    Attributes(Inode),
    /// All names of a directory.
    Directory,
}

#[derive(Clone)]
struct Grant {
    subject: Subject,
    /// Includes the margin.
    end_time: Duration,
}

#[derive(Default)]
struct Generation {
    grants: HashMap<LeaseKey, Grant>,
    /// By the owner key of an inode: the key of its latest dentry, and the threads that have been told of it by
    /// [`KernelCache::find_source`].
    dentry_keys: HashMap<LeaseKey, (LeaseKey, Vec<u32>)>,
    /// Held by the requests that have started in this generation. The previous one is kept until they have ended.
    requests: Rc<()>,
}

pub(crate) struct KernelCache {
    pub inode_numbers: InodeNumbers,
    client: Client,
    runtime: SharedRuntime,
    notifications: Arc<Notifications>,
    notification_permits: Rc<Semaphore>,
    /// From the newest. A request needs the generation in which it has started, and the one before.
    generations: RefCell<[Generation; 3]>,
    generation_start: Cell<Duration>,
    /// The number of requests on each directory node.
    busy_nodes: RefCell<HashMap<NodeId, usize>>,
    contended_until: RefCell<HashMap<NodeId, Duration>>,
}

/// Marks the directories of one request as busy until it is dropped.
pub(crate) struct RequestGuard {
    cache: Rc<KernelCache>,
    nodes: RefCell<Vec<NodeId>>,
    start_time: Duration,
    _generation: Rc<()>,
}

impl RequestGuard {
    pub fn mark_busy(&self, directory: NodeId) {
        self.nodes.borrow_mut().push(directory);
        *self.cache.busy_nodes.borrow_mut().entry(directory).or_default() += 1;
    }
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        let mut busy_nodes = self.cache.busy_nodes.borrow_mut();
        for node in self.nodes.take() {
            if let Some(count @ 2..) = busy_nodes.remove(&node) {
                busy_nodes.insert(node, count - 1);
            }
        }
    }
}

impl KernelCache {
    pub fn new(client: Client, notifications: Notifications, inode_numbers: InodeNumbers) -> Rc<Self> {
        Rc::new(Self {
            inode_numbers,
            runtime: client.get_runtime().clone(),
            client,
            notifications: Arc::new(notifications),
            notification_permits: Rc::new(Semaphore::new(MAX_BLOCKING_NOTIFICATIONS)),
            generations: RefCell::default(),
            generation_start: Cell::default(),
            busy_nodes: RefCell::default(),
            contended_until: RefCell::default(),
        })
    }

    pub fn start_request(self: &Rc<Self>) -> RequestGuard {
        let (mut generations, now) = (self.generations.borrow_mut(), self.runtime.get_monotonic_time());
        if now > self.generation_start.get() + GENERATION_TIME && Rc::strong_count(&generations[1].requests) == 1 {
            generations.rotate_right(1);
            generations[0] = Generation::default();
            self.generation_start.set(now);
            self.contended_until.borrow_mut().retain(|_, end_time| *end_time > now);
        }
        let _generation = generations[0].requests.clone();
        RequestGuard { cache: self.clone(), nodes: RefCell::default(), start_time: now, _generation }
    }

    /// Returns the timeout for `dentry`, on which the client has `lease`.
    pub fn grant_dentry(&self, dentry: Dentry, lease: Duration) -> Duration {
        let timeout = compute_timeout(lease);
        if timeout.is_zero() || self.contended_until.borrow().contains_key(&dentry.location.0) {
            return Duration::ZERO;
        }
        let (key, now) = (get_name_key(dentry.parent, &dentry.location.1).lease, self.runtime.get_monotonic_time());
        // The names of a name group share a key.
        if let Some(Grant { subject, end_time }) = self.find_grant(key, now)
            && end_time > now
            && !matches!(subject, Subject::Dentry(granted) if granted.location == dentry.location)
        {
            return Duration::ZERO;
        }
        // A recall of the owner finds only one of a file's names.
        if self
            .find_owner_grant(get_owner_key(dentry.inode).lease, now)
            .is_some_and(|(other, end_time)| other != key && end_time > now)
        {
            return Duration::ZERO;
        }
        self.insert_dentry(key, dentry, now + timeout + TIMEOUT_MARGIN);
        timeout
    }

    /// Returns the timeout for the attributes of `inode`, on which the client has `lease`.
    pub fn grant_attributes(&self, inode: Inode, lease: Duration) -> Duration {
        let timeout = compute_timeout(lease);
        if !timeout.is_zero() {
            let end_time = self.runtime.get_monotonic_time() + timeout + TIMEOUT_MARGIN;
            self.insert_grant(get_inode_key(inode).lease, Subject::Attributes(inode), end_time);
            self.inode_numbers.set_end_time(inode, end_time);
        }
        timeout
    }

    /// Call before the reply to a rename, after which the kernel keeps the timeout of `source` under its new name. Waits
    /// for that timeout unless a lease of `client` on the new name covers it.
    pub async fn move_dentry(
        &self,
        (source_parent, source_name): (Inode, &[u8]),
        (parent, location): (Inode, Location),
        client: &Client,
    ) {
        let (key, now) = (get_name_key(source_parent, source_name).lease, self.runtime.get_monotonic_time());
        let Some(Grant { subject: Subject::Dentry(source), end_time }) = self.find_grant(key, now) else { return };
        if source.location.1 != source_name {
            return;
        }
        let get_lease = || client.get_entry_lease(parent, &location.1, source.inode);
        if now < end_time && get_lease().is_zero() {
            let _ = self.runtime.run_with_timeout(end_time - now, client.lease_entry(parent, location.1.clone())).await;
        }
        let (lease, now) = (get_lease(), self.runtime.get_monotonic_time());
        self.remove_dentry_key(source.inode);
        let granted_time = self.grant_dentry(Dentry { location, parent, ..source }, lease);
        if granted_time.is_zero() || now + granted_time + TIMEOUT_MARGIN < end_time {
            self.sleep_until(end_time).await;
        }
        self.remove_grant(key, end_time);
    }

    /// Returns when the kernel has no name of `directory` left.
    pub async fn wait_for_dentries(&self, directory: Inode) {
        if let Some(grant) = self.find_grant(get_access_key(directory).lease, self.runtime.get_monotonic_time()) {
            self.sleep_until(grant.end_time).await;
        }
    }

    /// A name by which the system call of `request` may have just found `inode` without a lookup. Each thread gets it once.
    pub fn find_source(&self, request: &RequestGuard, thread_id: u32, inode: Inode) -> Option<(Inode, Bytes)> {
        let Dentry { parent, location: (_, name), .. } = self.find_dentry(inode, request.start_time)?;
        let (mut generations, key) = (self.generations.borrow_mut(), get_owner_key(inode).lease);
        let (_, thread_ids) = generations.iter_mut().find_map(|generation| generation.dentry_keys.get_mut(&key))?;
        (!thread_ids.contains(&thread_id)).then(|| thread_ids.push(thread_id)).and(Some((parent, name)))
    }

    fn find_dentry(&self, inode: Inode, time: Duration) -> Option<Dentry> {
        match self.find_grant(self.find_owner_grant(get_owner_key(inode).lease, time)?.0, time)?.subject {
            Subject::Dentry(dentry) if dentry.inode == inode => Some(dentry),
            _ => None,
        }
    }

    /// The key and the end of the grant of the dentry whose inode has `owner_key`.
    fn find_owner_grant(&self, owner_key: LeaseKey, time: Duration) -> Option<(LeaseKey, Duration)> {
        let key = self.generations.borrow().iter().find_map(|generation| generation.dentry_keys.get(&owner_key))?.0;
        let Grant { subject: Subject::Dentry(dentry), end_time } = self.find_grant(key, time)? else { return None };
        (get_owner_key(dentry.inode).lease == owner_key).then_some((key, end_time))
    }

    fn remove_dentry_key(&self, inode: Inode) {
        let key = get_owner_key(inode).lease;
        self.generations.borrow_mut().iter_mut().for_each(|generation| drop(generation.dentry_keys.remove(&key)));
    }

    /// Whether the kernel may be using attributes of `inode` without a request.
    pub fn has_attributes(&self, inode: Inode) -> bool {
        let now = self.runtime.get_monotonic_time();
        self.find_grant(get_inode_key(inode).lease, now).is_some_and(|grant| grant.end_time > now)
    }

    /// Whether a request is on the directory `node`.
    pub fn is_busy(&self, node: NodeId) -> bool {
        self.busy_nodes.borrow().contains_key(&node)
    }

    /// Has no effect if the kernel does not have `node`.
    pub fn expire_attributes(&self, node: NodeId) {
        let _ = self.notifications.expire_attributes(node);
    }

    /// The result completes when the kernel no longer uses what it was given under `key`.
    pub fn recall_key(self: &Rc<Self>, key: LeaseKey) -> Option<LocalBoxFuture<'static, ()>> {
        let recalls = Vec::from_iter([self.recall_grant(key), self.recall_owner(key)].into_iter().flatten());
        (!recalls.is_empty()).then(|| Box::pin(async move { drop(join_all(recalls).await) }) as _)
    }

    /// Ends the dentry of the inode with `owner_key`. That of a directory or an open file is left to expire: removing it
    /// would break `getcwd`, and make the path of a descriptor read as deleted.
    fn recall_owner(self: &Rc<Self>, owner_key: LeaseKey) -> Option<LocalBoxFuture<'static, ()>> {
        let (cache, now) = (self.clone(), self.runtime.get_monotonic_time());
        let (key, end_time) = self.find_owner_grant(owner_key, now).filter(|&(_, end_time)| end_time > now)?;
        Some(Box::pin(async move {
            while cache.runtime.get_monotonic_time() < end_time
                && let Some(Grant { subject: Subject::Dentry(Dentry { inode, .. }), .. }) = cache.find_grant(key, now)
            {
                if !is_directory_inode(inode) && !cache.client.is_file_open(inode) {
                    return drop(join_all(cache.recall_grant(key)).await);
                }
                cache.runtime.sleep(RETRY_DELAY).await;
            }
        }))
    }

    fn recall_grant(self: &Rc<Self>, key: LeaseKey) -> Option<LocalBoxFuture<'static, ()>> {
        let Grant { subject, end_time } = self.find_grant(key, self.runtime.get_monotonic_time())?;
        match subject {
            Subject::Directory => return Some(self.sleep_until(end_time)),
            Subject::Dentry(Dentry { inode, .. })
                if is_directory_inode(inode) && *KERNEL_VERSION < FIRST_EXPIRING_VERSION =>
            {
                return Some(self.sleep_until(end_time));
            }
            Subject::Attributes(inode) if self.notifications.expire_attributes(inode.0).is_ok() => {
                self.inode_numbers.set_end_time(inode, end_time.min(self.runtime.get_monotonic_time()));
                self.remove_grant(key, end_time);
                return None;
            }
            _ => {}
        }
        let (cache, (sender, receiver)) = (self.clone(), oneshot::channel::<()>());
        self.runtime.spawn(async move {
            if cache.notify_kernel(subject, end_time).await {
                cache.remove_grant(key, end_time);
            }
            drop(sender);
        });
        let (runtime, timeout) = (self.runtime.clone(), end_time.checked_sub(self.runtime.get_monotonic_time())?);
        Some(Box::pin(async move { drop(runtime.run_with_timeout(timeout, receiver).await) }))
    }

    /// Call when the kernel is about to drop its dentry of `name` by itself.
    pub fn forget_dentry(&self, parent: Inode, name: &[u8]) {
        let key = get_name_key(parent, name).lease;
        if let Some(Grant { subject: Subject::Dentry(dentry), end_time }) =
            self.find_grant(key, self.runtime.get_monotonic_time())
            && dentry.location.1 == name
        {
            self.remove_grant(key, end_time);
        }
    }

    /// Starts `notify`, which can wait for the replies to other requests, outside the event loop.
    pub fn send_blocking_notification<T, F>(&self, notify: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (runtime, permits, (sender, receiver)) =
            (self.runtime.clone(), self.notification_permits.clone(), oneshot::channel());
        self.runtime.spawn(async move {
            let _permit = permits.acquire().await;
            drop(sender.send(runtime.run_blocking(notify).await));
        });
        async move { receiver.await.expect("the task runs to its end") }
    }

    /// Returns whether the kernel has dropped `subject`, whose grant ends at `end_time`.
    async fn notify_kernel(&self, subject: Subject, end_time: Duration) -> bool {
        let mut delay = RETRY_DELAY;
        // Expiring it after its timeout matters only if a delayed thread has started that timeout late.
        let is_directory = matches!(subject, Subject::Dentry(Dentry { inode, .. }) if is_directory_inode(inode));
        if is_directory {
            self.sleep_until(end_time - TIMEOUT_MARGIN).await;
        }
        while self.runtime.get_monotonic_time() < end_time + RECALL_TIME {
            let result = match &subject {
                Subject::Dentry(Dentry { location, .. }) if self.is_busy(location.0) => {
                    if self.runtime.get_monotonic_time() > end_time {
                        self.contended_until.borrow_mut().insert(location.0, end_time + CONTENTION_TIME);
                    }
                    self.runtime.sleep(RETRY_DELAY).await;
                    continue;
                }
                Subject::Dentry(Dentry { location, .. }) => {
                    let (notifications, location) = (self.notifications.clone(), location.clone());
                    let invalidate =
                        if is_directory { Notifications::expire_dentry } else { Notifications::remove_dentry };
                    self.send_blocking_notification(move || invalidate(&notifications, &location)).await
                }
                Subject::Attributes(inode) => self.notifications.expire_attributes(inode.0),
                Subject::Directory => break,
            };
            if result.is_ok() {
                return true;
            }
            self.runtime.sleep(delay).await;
            delay *= 2;
        }
        false
    }

    fn find_grant(&self, key: LeaseKey, now: Duration) -> Option<Grant> {
        let generations = self.generations.borrow();
        let grant = generations.iter().find_map(|generation| generation.grants.get(&key));
        grant.filter(|grant| grant.end_time + RECALL_TIME > now).cloned()
    }

    fn insert_dentry(&self, key: LeaseKey, dentry: Dentry, end_time: Duration) {
        self.generations.borrow_mut()[0].dentry_keys.insert(get_owner_key(dentry.inode).lease, (key, Vec::new()));
        self.insert_grant(get_access_key(dentry.parent).lease, Subject::Directory, end_time);
        self.insert_grant(key, Subject::Dentry(dentry), end_time);
    }

    /// The grant ends no earlier than one that it replaces.
    fn insert_grant(&self, key: LeaseKey, subject: Subject, end_time: Duration) {
        let mut generations = self.generations.borrow_mut();
        let previous = generations.iter_mut().find_map(|generation| generation.grants.remove(&key));
        let end_time = previous.map_or(end_time, |previous| previous.end_time.max(end_time));
        generations[0].grants.insert(key, Grant { subject, end_time });
    }

    /// Has no effect if the grant that ended at `end_time` has been extended.
    fn remove_grant(&self, key: LeaseKey, end_time: Duration) {
        for Generation { grants, .. } in self.generations.borrow_mut().iter_mut() {
            if grants.get(&key).is_some_and(|grant| grant.end_time == end_time) {
                grants.remove(&key);
            }
        }
    }

    fn sleep_until(&self, time: Duration) -> LocalBoxFuture<'static, ()> {
        match time.checked_sub(self.runtime.get_monotonic_time()) {
            Some(delay) => self.runtime.sleep(delay),
            None => Box::pin(async {}),
        }
    }
}

fn compute_timeout(lease: Duration) -> Duration {
    lease.saturating_sub(TIMEOUT_MARGIN).min(MAX_TIMEOUT)
}
