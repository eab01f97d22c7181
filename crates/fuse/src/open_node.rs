//! A kernel inode that has open handles, and the upkeep of its pages.
//!
//! A reply that shows a new version is sent only after the pages of the old one are gone. An invalidation makes the kernel
//! ignore the attributes in replies to earlier requests, so it also tells the kernel a larger size. A smaller one needs
//! a [lookup](crate::size_lookups), or else the next short read. Before Linux 5.16 that can fail, so there a reply with a smaller size
//! precedes the invalidation, and makes the kernel drop the pages itself, if no other request can overtake it. See `journal/page-coherence.md`.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use pandofs_client::{Error, Inode, PageCache, Snapshot, ThreadState};
use pandofs_runtime::LocalBoxFuture;
use tokio::sync::{Mutex, RwLock, watch};

use crate::context::MountState;
use crate::excess_sizes::ExcessSizes;
use crate::files::OpenFile;
use crate::interrupt::run_until;
use crate::kernel_cache::NotificationKind;
use crate::nodes::NodeId;
use crate::page_fills::PageFills;
use crate::page_notifications::TargetSize;
use crate::processes::read_thread_state;
use crate::stalled_reads::{STALL_TIME, StalledReads};

/// Far longer than it takes a request from the device to the event loop.
const DISPATCH_TIME: Duration = Duration::from_millis(3);
/// Bounds the wait for the write-back of removed mappings, if the kernel's queue is never empty.
const MAX_DISPATCH_WAIT_COUNT: usize = 300;
/// Ends it if the queue has been empty this often, and others keep writing back or closing the file.
const MAX_IDLE_COUNT: usize = 4;

/// The time that a thread is given to apply the reply to its request.
const REPLY_TIME: Duration = Duration::from_millis(30);

/// A notification can wait for a page whose write-back the truncation blocks. It has raised the size before that wait.
const SIZE_NOTIFICATION_TIMEOUT: Duration = Duration::from_secs(1);

/// Bounds the wait of a short read for a truncation, which can itself be waiting for that page.
const TRUNCATED_SIZE_TIMEOUT: Duration = Duration::from_secs(2);
/// The time that a runnable thread is given to apply the reply to its truncation.
const TRUNCATION_APPLY_TIMEOUT: Duration = Duration::from_millis(200);
const TRUNCATION_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Bounds the wait of a read beside commits that keep moving the file to the versions of other mounts.
const MAX_REPLACEMENT_WAIT_COUNT: usize = 16;

/// The requests on a node that change the kernel's size of it.
#[derive(Clone, Copy, Default)]
struct SizeRequests {
    last_thread: u32,
    last_time: Duration,
    /// The latest time of any other thread.
    other_time: Duration,
    running_count: usize,
    /// The size at the start of the only running request.
    sole_size: Option<u64>,
}

pub(crate) struct OpenNode {
    pub id: NodeId,
    mount: Rc<MountState>,
    handles: RefCell<Vec<Weak<OpenFile>>>,
    /// The offset of the invalidation that has not started yet.
    queued_invalidation: Cell<Option<u64>>,
    target_size: Arc<TargetSize>,
    /// The largest size that the kernel can have.
    max_size: Cell<u64>,
    pub excess_sizes: ExcessSizes,
    /// The time until which it leaves the pages to the kernel.
    deferred_until: Cell<Option<Duration>>,
    size_requests: Cell<SizeRequests>,
    requested_count: Cell<u64>,
    /// Its value at the last move to another version.
    replacement_count: Cell<u64>,
    completed_count: watch::Sender<u64>,
    /// Whether the kernel may have got pages since all were last dropped. Only those can be dirty.
    pub has_pages: Cell<bool>,
    /// Held shared by write-backs. It is fair, so a writer waits only for those that have started.
    pub write_back_lock: RwLock<()>,
    /// Held until the client has a cached write. The kernel can drop its pages meanwhile, and must not get the old bytes again.
    pub cached_write_lock: Mutex<()>,
    /// Where the kernel has put the last such write.
    pub cached_write_offset: Cell<u64>,
    /// Whether the kernel can have outdated pages that only an open drops.
    has_skipped_invalidation: Cell<bool>,
    pub fills: PageFills,
    pub stalled_reads: StalledReads,
    /// Whether the kernel has ignored a new mode or owner.
    has_outdated_ownership: Cell<bool>,
    /// Counts the write-backs, and the releases of mappable handles.
    pub write_back_count: Cell<u64>,
    /// The thread and the time of the last reply to a truncation.
    last_truncation: Cell<Option<(u32, Duration)>>,
    /// The offset, the error and the end of the last read of a single page of this version that has failed.
    pub failed_page: Cell<Option<(u64, Error, Duration)>>,
}

impl OpenNode {
    pub fn new(mount: Rc<MountState>, id: NodeId) -> Rc<Self> {
        Rc::new(Self {
            id,
            max_size: Cell::new(mount.file_nodes.find_sent_size(id).unwrap_or(0)),
            excess_sizes: ExcessSizes::default(),
            mount,
            handles: RefCell::default(),
            queued_invalidation: Cell::new(None),
            target_size: Arc::default(),
            deferred_until: Cell::new(None),
            size_requests: Cell::default(),
            requested_count: Cell::new(0),
            replacement_count: Cell::new(0),
            completed_count: watch::Sender::new(0),
            has_pages: Cell::new(false),
            write_back_lock: RwLock::new(()),
            cached_write_lock: Mutex::new(()),
            cached_write_offset: Cell::new(0),
            has_skipped_invalidation: Cell::new(false),
            fills: PageFills::default(),
            stalled_reads: StalledReads::default(),
            has_outdated_ownership: Cell::new(false),
            write_back_count: Cell::new(0),
            last_truncation: Cell::new(None),
            failed_page: Cell::new(None),
        })
    }

    pub fn add_handle(&self, file: &Rc<OpenFile>) {
        let mut handles = self.handles.borrow_mut();
        handles.retain(|handle| handle.strong_count() > 0);
        handles.push(Rc::downgrade(file));
    }

    /// All handles of a node share their bytes.
    pub fn find_handle(&self, is_match: impl Fn(&OpenFile) -> bool) -> Option<Rc<OpenFile>> {
        self.handles.borrow().iter().filter_map(Weak::upgrade).find(|file| is_match(file))
    }

    /// A handle whose mappings can have stores that the client lacks, unless the content id is `excluded_content`.
    pub fn find_mapping_handle(&self, excluded_content: Option<u64>) -> Option<Rc<OpenFile>> {
        self.find_handle(|file| file.is_mappable && file.is_linked() && Some(file.get_content_id()) != excluded_content)
            .filter(|_| self.has_pages.get() || self.is_being_invalidated())
    }

    pub fn list_handles(&self) -> Vec<Rc<OpenFile>> {
        self.handles.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    /// Whether a running write has locked a page, and the others are current: an earlier open has dropped the older ones.
    pub fn has_locked_current_pages(&self) -> bool {
        self.cached_write_lock.try_lock().is_err() && !self.has_skipped_invalidation.get()
    }

    pub fn is_being_invalidated(&self) -> bool {
        *self.completed_count.borrow() < self.requested_count.get()
    }

    /// Completes at an instant when the kernel has the size of the current version, and no pages of another.
    pub async fn wait_for_replacements(&self) {
        for _ in 0..MAX_REPLACEMENT_WAIT_COUNT {
            if *self.completed_count.borrow() >= self.replacement_count.get() || self.deferred_until.get().is_some() {
                return;
            }
            self.wait_for_invalidation().await;
        }
    }

    /// Runs `request`, whose reply has attributes, and which can move `file` to another version. Returns once the caller
    /// of `thread` will read no older page.
    pub async fn refresh_attributes<T>(&self, thread: u32, file: &OpenFile, request: impl Future<Output = T>) -> T {
        self.record_size_request(thread);
        let is_deferrable = self.mount.page_notifications.can_miss_short_read && !self.is_being_invalidated();
        self.size_requests.update(|requests| SizeRequests {
            running_count: requests.running_count + 1,
            sole_size: (is_deferrable && requests.running_count == 0).then(|| file.get_size()),
            ..requests
        });
        let ownership = file.get_known_attributes().get_ownership();
        let output = request.await;
        if self.is_being_invalidated() && ownership != file.get_known_attributes().get_ownership() {
            self.has_outdated_ownership.set(true);
            file.node.clone().start_invalidation(0, file.get_size());
        }
        let is_deferred = self.deferred_until.get().is_some() && self.size_requests.get().sole_size.is_some();
        self.size_requests.update(|requests| SizeRequests {
            running_count: requests.running_count - 1,
            sole_size: None,
            ..requests
        });
        if !is_deferred {
            self.wait_for_invalidation().await;
        }
        self.record_size_request(thread);
        output
    }

    /// Call before a reply that can raise the kernel's size to `size`.
    pub fn record_size(&self, size: u64) {
        self.max_size.update(|max_size| max_size.max(size));
    }

    /// Call before the reply to a truncation. The kernel then sets its size, and waits for the pages past it.
    pub fn record_truncation(self: &Rc<Self>, size: u64) {
        self.reset_size(size);
        if self.find_handle(|file| file.is_readable()).is_some() {
            let (node, runtime) = (Rc::downgrade(self), self.mount.client.get_runtime());
            let delay = runtime.sleep(STALL_TIME);
            runtime.spawn(async move {
                delay.await;
                node.upgrade().inspect(|node| node.stalled_reads.restart_reads());
            });
        }
    }

    /// Call before a reply after which the kernel sets its size to `size` by itself.
    fn reset_size(&self, size: u64) {
        self.max_size.set(size);
    }

    pub fn record_size_request(&self, thread: u32) {
        let (requests, now) = (self.size_requests.get(), self.mount.client.get_runtime().get_monotonic_time());
        let other_time = if thread == requests.last_thread { requests.other_time } else { requests.last_time };
        let sole_size = requests.sole_size.filter(|_| thread == requests.last_thread);
        self.size_requests.set(SizeRequests { last_thread: thread, last_time: now, other_time, sole_size, ..requests });
    }

    /// Call before the reply to a truncation to `size`, so that no earlier invalidation restores the old size after it.
    pub async fn finish_truncation(self: &Rc<Self>, size: u64, thread_id: u32) {
        let runtime = self.mount.client.get_runtime();
        // The notification can need a page whose read waits for this truncation.
        let wait_for_locked_page = async {
            runtime.sleep(TRUNCATION_POLL_INTERVAL).await;
            while !self.target_size.is_notification_blocked() {
                runtime.sleep(TRUNCATION_POLL_INTERVAL).await;
            }
        };
        let limit_size = run_until(self.target_size.limit_size(size), wait_for_locked_page);
        let _ = runtime.run_with_timeout(SIZE_NOTIFICATION_TIMEOUT, limit_size).await;
        self.record_truncation(size);
        self.last_truncation.set(Some((thread_id, runtime.get_monotonic_time())));
    }

    /// Call before a reply that fills pages only up to `end`. During a truncation the kernel would pad them to its old size.
    pub async fn wait_for_truncated_size(&self, end: u64) {
        let runtime = self.mount.client.get_runtime();
        let deadline = runtime.get_monotonic_time() + TRUNCATED_SIZE_TIMEOUT;
        // The thread takes the size before it waits for any page.
        let is_applying = |(thread_id, time): (u32, Duration)| {
            runtime.get_monotonic_time() < time + TRUNCATION_APPLY_TIMEOUT
                && matches!(read_thread_state(thread_id), ThreadState::Runnable { .. })
        };
        while runtime.get_monotonic_time() < deadline
            && (end < self.max_size.get() && self.mount.file_nodes.has_truncation(self.id)
                || self.last_truncation.get().is_some_and(is_applying))
        {
            runtime.sleep(TRUNCATION_POLL_INTERVAL).await;
        }
    }

    /// Returns `false` if the kernel has not got the size.
    async fn lower_size(self: &Rc<Self>) -> bool {
        let (size, max_size) = (self.find_handle(|_| true).map(|file| file.get_size()), self.max_size.get());
        let is_outdated = self.has_outdated_ownership.take() || size.is_some_and(|size| size < max_size);
        // The reply to a running truncation has the size.
        if let Some(size) = size.filter(|_| is_outdated && !self.mount.file_nodes.has_truncation(self.id)) {
            self.reset_size(size);
            self.excess_sizes.wait_for_last_write(self.mount.client.get_runtime()).await;
            if !self.mount.send_size(self).await {
                self.record_size(max_size);
                return false;
            }
        }
        true
    }

    async fn send_invalidations(self: Rc<Self>) {
        if let Some(time) = self.deferred_until.get() {
            let runtime = self.mount.client.get_runtime();
            runtime.sleep(time.saturating_sub(runtime.get_monotonic_time())).await;
            self.deferred_until.set(None);
        }
        while let Some(offset) = self.queued_invalidation.take() {
            let (count, id, notifications) =
                (self.requested_count.get(), self.id, self.mount.page_notifications.clone());
            self.excess_sizes.run_lowering(&self, self.lower_size()).await;
            // At a later read, the walker could find the root locked.
            if self.excess_sizes.is_locked_size_pending() {
                self.mount.start_locked_size(&self);
            }
            if offset == 0 {
                self.stalled_reads.restart_reads();
            }
            self.has_pages.update(|has_pages| has_pages && offset > 0);
            let size = self.target_size.clone();
            let notify = move || notifications.invalidate_pages(id, offset, &size);
            if let Err(error) =
                self.mount.kernel_cache.send_blocking_notification(NotificationKind::Pages, notify).await
            {
                tracing::debug!(id, %error, "cannot invalidate the page cache");
            }
            self.completed_count.send_replace(count);
        }
    }
}

impl PageCache for OpenNode {
    fn change_inode(&self, inode: Inode) {
        self.mount.file_nodes.bind_node(self.id, inode);
    }

    fn keep_longer_content(&self, content: Snapshot, size: u64) {
        if self.find_handle(OpenFile::has_cached_appends).is_some() {
            self.excess_sizes.request_locked_size();
        }
        // A write-back would save these bytes.
        if self.find_handle(|file| file.is_mappable).is_none() {
            self.excess_sizes.keep_longer_content(content, size);
        }
    }

    fn start_invalidation(self: Rc<Self>, offset: u64, size: u64) {
        self.failed_page.take();
        self.mount.page_versions.borrow_mut().remove(self.id);
        // The kernel drops the pages at the open of the next reader. After a rebase, appenders need the new size.
        if offset > 0 && self.find_handle(|file| file.is_readable()).is_none() {
            return self.has_skipped_invalidation.set(true);
        }
        let is_running = self.is_being_invalidated();
        self.requested_count.update(|count| count + 1);
        self.queued_invalidation.update(|queued| Some(queued.map_or(offset, |queued| queued.min(offset))));
        self.target_size.set_size(size);
        self.record_size(size);
        if !is_running {
            let (requests, now) = (self.size_requests.get(), self.mount.client.get_runtime().get_monotonic_time());
            let is_alone = requests.last_time > requests.other_time + REPLY_TIME;
            let is_deferred = is_alone && requests.sole_size.is_some_and(|previous_size| size < previous_size);
            self.deferred_until.set(is_deferred.then_some(now + REPLY_TIME));
            self.mount.client.get_runtime().spawn(self.clone().send_invalidations());
        }
    }

    fn record_replacement(&self) {
        self.replacement_count.set(self.requested_count.get());
    }

    fn wait_for_invalidation(&self) -> LocalBoxFuture<'_, ()> {
        let count = self.requested_count.get();
        Box::pin(async move { drop(self.completed_count.subscribe().wait_for(|completed| *completed >= count).await) })
    }

    /// `munmap` and `exit` queue the pages before they return, and the release follows the last page.
    fn wait_for_write_back(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(async move {
            // Without a `close`, a mapping cannot have outlived its descriptor, whose `close` saves the pages.
            if self.find_handle(|file| file.is_mappable && file.closer.get().is_some()).is_none() {
                return;
            }
            let mut idle_count = 0;
            for _ in 0..MAX_DISPATCH_WAIT_COUNT {
                drop(self.write_back_lock.write().await);
                let (count, is_idle) = (self.write_back_count.get(), !self.mount.page_notifications.has_requests());
                self.mount.client.get_runtime().sleep(DISPATCH_TIME).await;
                // The earlier pages are no longer queued. Further rounds let the release that follows them end the claim.
                idle_count += usize::from(is_idle);
                if is_idle && count == self.write_back_count.get() || idle_count == MAX_IDLE_COUNT {
                    return;
                }
            }
        })
    }
}

impl Drop for OpenNode {
    fn drop(&mut self) {
        self.mount.file_nodes.remove_open_node(self);
    }
}
