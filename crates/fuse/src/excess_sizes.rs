//! Keeps reads from the page cache apart from a kernel size that exceeds the file's, up to which the kernel would return zeros.
//!
//! If another mount has shortened a file, a read that is running gets the longer content. An append that has taken its offset
//! from the old size raises the size again when it returns, so no read runs from then until the size has been lowered.
//! A cached append cannot wait for that, so there a read waits until the size has been sent under the lock of the file.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use pandofs_client::{PageCache, Snapshot, ThreadState};
use pandofs_runtime::SharedRuntime;
use tokio::sync::RwLock;

use crate::context::{Context, MountState};
use crate::files::OpenFile;
use crate::kernel_cache::APPLY_TIME;
use crate::open_node::OpenNode;
use crate::processes::read_thread_state;
use crate::system_call::SystemCall;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// For a writer that gets no processor.
const RUNNABLE_WRITER_TIMEOUT: Duration = Duration::from_secs(2);
/// For one that is blocked, which can be for a page or lock whose holder waits for the invalidation.
const BLOCKED_WRITER_TIMEOUT: Duration = Duration::from_millis(50);
/// A read repeats a failed lookup of the size for this long.
pub(crate) const LOOKUP_RETRY_TIMEOUT: Duration = Duration::from_secs(2);
const LOOKUP_RETRY_DELAY: Duration = Duration::from_millis(5);
/// Each queued append takes its offset from the excess size of the one before. So reads wait this long for the queue to empty.
const APPEND_QUEUE_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct ExcessSizes {
    /// The content and the size from before each shortening that the kernel has yet to learn.
    longer_contents: RefCell<VecDeque<Rc<(Snapshot, u64)>>>,
    /// Fair, so reads and appends take turns.
    read_lock: Arc<RwLock<()>>,
    /// Whether the holder of `read_lock` will wait for the invalidation of a further append.
    is_excluding_reads: Cell<bool>,
    /// The thread of the last append that has excluded reads. Its own next append has not been queued.
    last_appender: Cell<Option<u32>>,
    /// Each running write holds a clone.
    pub running_writes: Rc<()>,
    /// The thread and the time of the last reply to a write.
    last_write: Cell<Option<(u32, Duration)>>,
    /// The last lookup of the size was given up.
    has_failed_lookup: Cell<bool>,
    /// Cached appends can have kept the kernel's size in excess since the last size that was sent under the lock of the file.
    needs_locked_size: Cell<bool>,
    is_sending_locked_size: Cell<bool>,
    /// The running walker that has been sent that size.
    size_receiver: Cell<Option<u32>>,
}

impl ExcessSizes {
    pub fn keep_longer_content(&self, content: Snapshot, size: u64) {
        self.longer_contents.borrow_mut().push_back(Rc::new((content, size)));
    }

    /// What the kernel can take for the content of a file that now has `size`.
    pub fn find_longer_content(&self, size: u64) -> Option<Rc<(Snapshot, u64)>> {
        self.longer_contents.borrow().iter().find(|content| content.1 > size).cloned()
    }

    pub fn drop_longer_contents(&self) {
        self.longer_contents.take();
    }

    pub fn request_locked_size(&self) {
        self.needs_locked_size.set(true);
    }

    /// Call before the reply that brings the size to the walker `thread_id`.
    pub fn record_locked_size(&self, thread_id: u32) {
        if self.needs_locked_size.take() {
            self.size_receiver.set(Some(thread_id));
        }
    }

    /// The walker takes the size before it waits for any page.
    pub fn is_locked_size_pending(&self) -> bool {
        let is_runnable = |thread_id| matches!(read_thread_state(thread_id), ThreadState::Runnable { .. });
        self.needs_locked_size.get() || self.size_receiver.get().is_some_and(is_runnable)
    }

    pub fn record_write_reply(&self, thread_id: u32, now: Duration) {
        self.last_write.set(Some((thread_id, now)));
    }

    /// Runs `lowering`, which returns whether the kernel has the current size, and drops the contents that have preceded it.
    pub async fn run_lowering(&self, node: &OpenNode, lowering: impl Future<Output = bool>) {
        let contents = self.longer_contents.borrow().clone();
        // The new size would cut the longer content in a running read.
        if let Some(file) = node.find_handle(|_| !contents.is_empty()) {
            file.wait_for_cached_reads(|| !node.stalled_reads.is_empty()).await;
        }
        self.has_failed_lookup.set(!lowering.await);
        self.longer_contents.borrow_mut().retain(|kept| !contents.iter().any(|content| Rc::ptr_eq(content, kept)));
    }

    /// Completes once the last write has raised the kernel's size, which its thread does when it runs again.
    pub async fn wait_for_last_write(&self, runtime: &SharedRuntime) {
        let Some((thread_id, reply_time)) = self.last_write.take() else { return };
        let mut first_run_time = None;
        loop {
            let age = runtime.get_monotonic_time() - reply_time;
            let is_pending = age < RUNNABLE_WRITER_TIMEOUT
                && match read_thread_state(thread_id) {
                    ThreadState::Runnable { run_time } => {
                        run_time < *first_run_time.get_or_insert(run_time) + APPLY_TIME
                    }
                    ThreadState::Blocked => age < BLOCKED_WRITER_TIMEOUT,
                    ThreadState::Sleeping => false,
                };
            if !is_pending {
                return;
            }
            runtime.sleep(POLL_INTERVAL).await;
        }
    }
}

impl MountState {
    /// Has the size sent between two appends, each of which would otherwise take its offset from the excess size of the last.
    pub fn start_locked_size(self: &Rc<Self>, node: &Rc<OpenNode>) {
        if node.excess_sizes.is_sending_locked_size.replace(true) {
            return;
        }
        let (mount, node) = (self.clone(), node.clone());
        self.client.get_runtime().spawn(async move {
            let sizes = &node.excess_sizes;
            // A walk that has failed would fail again.
            if !mount.send_locked_size(&node).await {
                sizes.needs_locked_size.set(false);
            }
            sizes.size_receiver.take();
            sizes.is_sending_locked_size.set(false);
        });
    }
}

impl Context {
    /// Whether this request belongs to a read, and cached appends can be keeping the kernel's size in excess. `lseek` sends the
    /// same first request, and holds the lock of the file.
    pub async fn needs_locked_size(&self, node: &OpenNode) -> bool {
        node.excess_sizes.is_locked_size_pending()
            && SystemCall::read(&self.mount, self.thread_id).await.is_some_and(|call| call.is_read())
    }

    /// Completes once the kernel has taken a size under the lock of the file. Returns `false` after `timeout`.
    pub async fn wait_for_locked_size(&self, node: &Rc<OpenNode>, timeout: Duration) -> bool {
        let (sizes, runtime) = (&node.excess_sizes, self.client.get_runtime());
        let deadline = runtime.get_monotonic_time() + timeout;
        while sizes.is_locked_size_pending() {
            if runtime.get_monotonic_time() >= deadline {
                return false;
            }
            self.mount.start_locked_size(node);
            runtime.sleep(POLL_INTERVAL).await;
        }
        true
    }
}

impl OpenFile {
    /// Call before the reply to the first request of a read. A lookup of the size fails if a call that has locked the root
    /// waits for its invalidation, so the next one can succeed.
    pub async fn wait_for_lowered_size(&self, runtime: &SharedRuntime) {
        let (sizes, deadline) = (&self.node.excess_sizes, runtime.get_monotonic_time() + LOOKUP_RETRY_TIMEOUT);
        let _guard = sizes.read_lock.read().await;
        while sizes.has_failed_lookup.get() && runtime.get_monotonic_time() < deadline {
            runtime.sleep(LOOKUP_RETRY_DELAY).await;
            self.node.clone().start_invalidation(0, self.get_size());
            self.node.wait_for_invalidation().await;
        }
        sizes.has_failed_lookup.set(false);
        self.node.wait_for_replacements().await;
    }

    /// Call just before the reply to a write after which the size in the kernel exceeds that of the file.
    /// `excludes_reads` must not be set for a cached write, whose locked page a read can be waiting for.
    pub async fn undo_excess_size(&self, runtime: &SharedRuntime, thread_id: u32, excludes_reads: bool) {
        let node = self.node.clone();
        if !excludes_reads {
            node.excess_sizes.request_locked_size();
        }
        if !excludes_reads || node.excess_sizes.is_excluding_reads.get() {
            return node.start_invalidation(0, self.get_size());
        }
        let guard = node.excess_sizes.read_lock.clone().write_owned().await;
        self.wait_for_cached_reads(|| !node.stalled_reads.is_empty()).await;
        node.clone().start_invalidation(0, self.get_size());
        node.excess_sizes.is_excluding_reads.set(true);
        let may_have_queue = node.excess_sizes.last_appender.replace(Some(thread_id)) != Some(thread_id);
        let timeout = if may_have_queue { APPEND_QUEUE_TIMEOUT } else { Duration::ZERO };
        let (clock, deadline) = (runtime.clone(), runtime.get_monotonic_time() + timeout);
        runtime.spawn(async move {
            let sizes = &node.excess_sizes;
            while (node.is_being_invalidated() || Rc::strong_count(&sizes.running_writes) > 1)
                && clock.get_monotonic_time() < deadline
            {
                clock.sleep(POLL_INTERVAL).await;
            }
            sizes.is_excluding_reads.set(false);
            node.wait_for_invalidation().await;
            drop(guard);
        });
    }
}
