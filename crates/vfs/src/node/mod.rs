//! The driver of a node that has handles. It applies events to the node's state, and waits for it and for the kernel.

mod copies;
pub mod edits;
mod fills;
mod invalidation;
pub mod mapping_changes;
mod outdated_sizes;
mod padding;
mod page_cache;
mod refreshes;
mod running_reads;
mod size_updates;
mod write_backs;
mod zeroed_bytes;

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{Either, select};
use pandofs_client::Client;
use pandofs_client::open_file::File;
use pandofs_runtime::{HashMap, SharedRuntime};
use tokio::sync::{Mutex, Notify};

use crate::state::NodeState;
use crate::state::node_table::{NodeTable, SentSize};
use crate::state::pages::{ALL_PAGES, Activity, PageEvent};
use crate::state::readers::ReaderEvent;
use crate::state::running_reads::ReadEvent;
use crate::state::size::SizeEvent;
use crate::state::turns::TurnEvent;
use crate::{Error, Handle, HandleId, Kernel, KernelFeatures, NodeId};

/// What the nodes of a mount share.
pub struct Mount {
    pub client: Client,
    pub kernel: Rc<dyn Kernel>,
    pub features: KernelFeatures,
    pub table: RefCell<NodeTable>,
    pub open_nodes: RefCell<HashMap<NodeId, Weak<Node>>>,
    /// The kernel holds back the write-backs of these nodes, which can be opened meanwhile.
    pub truncated_nodes: RefCell<Vec<NodeId>>,
    /// The last change of size of each closed node that was growing beside a reader.
    pub growth_times: RefCell<HashMap<NodeId, Duration>>,
    pub mapping_changes: RefCell<mapping_changes::MappingChanges>,
}

impl Mount {
    pub fn find_node(&self, id: NodeId) -> Option<Rc<Node>> {
        self.open_nodes.borrow().get(&id)?.upgrade()
    }

    /// Keep the result for the whole request, including its commit.
    pub fn start_truncation(&self, id: NodeId) -> impl Sized + use<'_> {
        self.truncated_nodes.borrow_mut().push(id);
        self.find_node(id).inspect(|node| node.changed.notify_waiters());
        DropGuard(move || {
            let mut ids = self.truncated_nodes.borrow_mut();
            let index = ids.iter().position(|&other| other == id).expect("the truncation has started");
            ids.swap_remove(index);
            self.find_node(id).inspect(|node| node.changed.notify_waiters());
        })
    }
}

pub struct Node {
    pub id: NodeId,
    this: Weak<Self>,
    mount: Rc<Mount>,
    /// They all share their bytes.
    handles: RefCell<Vec<Weak<Handle>>>,
    state: RefCell<NodeState>,
    changed: Notify,
    /// K15.
    page_call_mutex: Arc<Mutex<()>>,
    is_retired: Cell<bool>,
    has_size_task: Cell<bool>,
    stale_ranges: RefCell<Vec<Rc<write_backs::StaleRange>>>,
    zeroings: RefCell<Vec<Rc<zeroed_bytes::Zeroing>>>,
    is_raising_size: Cell<bool>,
    /// The kernel's size after the last raise, unless the size updates of the node are not preceded by one.
    raised_size: Cell<Option<u64>>,
    /// The generation of the size at the start of that raise.
    raised_generation: Cell<Option<u64>>,
    /// The former sizes from which the kernel can have computed the offset of a write that has not arrived.
    outdated_sizes: RefCell<BTreeSet<u64>>,
    failed_fill: Cell<Option<fills::FailedFill>>,
}

/// Calls its closure when it is dropped.
struct DropGuard<F: FnMut()>(F);

impl<F: FnMut()> Drop for DropGuard<F> {
    fn drop(&mut self) {
        self.0();
    }
}

/// Returns `None`, and drops `work`, if `interruption` completes first.
async fn run_until<T>(work: impl Future<Output = T>, interruption: impl Future) -> Option<T> {
    match select(pin!(work), pin!(interruption)).await {
        Either::Left((output, _)) => Some(output),
        Either::Right(_) => None,
    }
}

impl Node {
    /// `file` becomes the first handle.
    pub fn new(mount: &Rc<Mount>, id: NodeId, file: &File) -> Rc<Self> {
        let (mut state, mut table) = (NodeState::default(), mount.table.borrow_mut());
        if let Some(pages) = table.find_kept_pages(id) {
            table.remove_kept_pages(id, pages);
            let is_current = pages.version.is_some() && pages.version == find_saved_version(file);
            state.pages.handle_event(if is_current { PageEvent::Populated } else { PageEvent::FoundOutdated });
            state.padding.handle_event(ReaderEvent::PagePadded);
        }
        let mut outdated_sizes = BTreeSet::new();
        let sent = table.find_sent_size(id);
        if sent != Some(SentSize { size: file.get_size(), is_unconfirmed: false }) {
            let is_shorter = sent.is_none_or(|sent| file.get_size() < sent.size);
            state.size.handle_event(SizeEvent::Invalidated { is_shorter });
            outdated_sizes.extend(sent.map(|sent| sent.size));
        }
        let node = Rc::new_cyclic(|this| Self {
            id,
            this: this.clone(),
            mount: mount.clone(),
            handles: RefCell::default(),
            state: RefCell::new(state),
            changed: Notify::new(),
            page_call_mutex: Arc::default(),
            is_retired: Cell::new(false),
            has_size_task: Cell::new(false),
            stale_ranges: RefCell::default(),
            zeroings: RefCell::default(),
            is_raising_size: Cell::new(false),
            raised_size: Cell::new(None),
            raised_generation: Cell::new(None),
            outdated_sizes: RefCell::new(outdated_sizes),
            failed_fill: Cell::new(None),
        });
        mount.open_nodes.borrow_mut().insert(id, Rc::downgrade(&node));
        node.restore_growth();
        node
    }

    pub fn add_handle(&self, handle: &Rc<Handle>) {
        self.handles.borrow_mut().push(Rc::downgrade(handle));
    }

    /// `file` belongs to the handle that is being dropped.
    pub fn remove_handle(&self, file: &File) {
        self.handles.borrow_mut().retain(|handle| handle.strong_count() > 0);
        self.changed.notify_waiters();
        if !self.handles.borrow().is_empty() {
            return;
        }
        self.mount.open_nodes.borrow_mut().remove(&self.id);
        self.mount.kernel.close_control_descriptor(self.id);
        self.save_growth();
        let (state, mut table) = (self.get_state(), self.mount.table.borrow_mut());
        let is_unconfirmed = state.size.is_stale() || self.is_retired.get();
        table.set_sent_size(self.id, SentSize { size: file.get_size(), is_unconfirmed });
        let is_outdated = self.is_retired.get()
            || state.pages.has_outdated_pages()
            || self.has_stale_ranges()
            || !self.list_zeroed_ranges(&ALL_PAGES).is_empty();
        if state.pages.has_pages() || is_outdated {
            table.keep_pages(self.id, find_saved_version(file).filter(|_| !is_outdated));
        }
    }

    pub fn find_handle(&self, is_match: impl Fn(&Handle) -> bool) -> Option<Rc<Handle>> {
        self.handles.borrow().iter().rev().filter_map(Weak::upgrade).find(|handle| is_match(handle))
    }

    /// Prefers one that the kernel has not released.
    pub fn find_any_handle(&self) -> Option<Rc<Handle>> {
        self.find_handle(|handle| !handle.is_released.get()).or_else(|| self.find_handle(|_| true))
    }

    /// Whether the kernel has a handle of the given kind.
    pub fn has_handle(&self, is_match: fn(HandleId) -> bool) -> bool {
        self.find_handle(|handle| is_match(handle.id) && !handle.is_released.get()).is_some()
    }

    pub fn is_retired(&self) -> bool {
        self.is_retired.get()
    }

    pub fn check_retirement(&self) -> Result<(), Error> {
        if self.is_retired() { Err(Error::RetiredNode) } else { Ok(()) }
    }

    /// The kernel sends a release in the background, so `close` returns before it has removed the handle's locks.
    pub async fn wait_for_released_locks(&self) {
        self.wait_until(|_| self.find_handle(|handle| handle.is_released.get() && handle.has_locked.get()).is_none())
            .await;
    }

    pub fn finish_release(&self, handle: &Handle) {
        handle.has_locked.set(false);
        self.changed.notify_waiters();
    }

    fn has_truncation(&self) -> bool {
        self.mount.truncated_nodes.borrow().contains(&self.id)
    }

    fn find_file_size(&self) -> Option<u64> {
        self.find_any_handle().map(|handle| handle.file.get_size())
    }

    fn get_runtime(&self) -> &SharedRuntime {
        self.mount.client.get_runtime()
    }

    fn get_time(&self) -> Duration {
        self.get_runtime().get_monotonic_time()
    }

    fn spawn_task(&self, task: impl AsyncFnOnce(Rc<Self>) + 'static) {
        let node = self.this.upgrade().expect("the node is borrowed");
        self.get_runtime().spawn(async move { task(node).await });
    }

    fn get_state(&self) -> Ref<'_, NodeState> {
        self.state.borrow()
    }

    /// Call for a lock call or a `close`. The earlier calls of `thread` have returned.
    pub fn record_new_call(&self, thread: u32) {
        self.apply_size_event(SizeEvent::RequestArrived { thread });
        self.apply_read_event(ReadEvent::Ended { thread });
    }

    /// Call for a lookup or a request for the attributes. A `read` can follow the `fstat` of its thread at once.
    pub fn record_attribute_request(&self, thread: u32) {
        self.apply_size_event(SizeEvent::RequestArrived { thread });
        while let Some(handle) =
            self.find_handle(|handle| handle.may_truncate.get() && handle.opener.get() == Some(thread))
        {
            handle.may_truncate.set(false);
        }
    }

    pub fn apply_size_event(&self, event: SizeEvent) {
        self.state.borrow_mut().size.handle_event(event);
        self.changed.notify_waiters();
    }

    fn apply_page_event(&self, event: PageEvent) {
        self.state.borrow_mut().pages.handle_event(event);
        self.changed.notify_waiters();
    }

    fn apply_turn_event(&self, event: TurnEvent) {
        self.state.borrow_mut().turns.handle_event(event, self.get_time());
    }

    fn apply_reader_event(&self, event: ReaderEvent) {
        self.state.borrow_mut().padding.handle_event(event);
        if self.mount.features.may_read_dropped_pages {
            self.state.borrow_mut().readers.handle_event(event, self.get_time());
        }
        self.changed.notify_waiters();
    }

    /// The activity ends when the result is dropped.
    pub fn start_activity(&self, activity: Activity) -> impl Sized + use<'_> {
        self.apply_page_event(PageEvent::Started(activity.clone()));
        DropGuard(move || self.apply_page_event(PageEvent::Ended(activity.clone())))
    }

    /// `condition` holds at the last poll.
    async fn wait_until(&self, condition: impl Fn(&NodeState) -> bool) {
        while !condition(&self.get_state()) {
            self.changed.notified().await;
        }
    }
}

fn find_saved_version(file: &File) -> Option<pandofs_client::VersionId> {
    file.get_known_attributes().version.filter(|_| !file.has_unsaved_edits() && !file.is_fenced())
}
