//! The buffers of one client.

use std::cell::{Cell, OnceCell, RefCell};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use pandofs_protocol::{BufferId, HolderId, Sequence};
use pandofs_runtime::HashMap;
use pandofs_transport::ShardId;
use tokio::sync::{Notify, oneshot};

use super::buffer::Buffer;
use super::conflict_copies::UnsavedCopy;
use super::jobs::{AncestorLookup, Jobs, MappingLookup, SessionFileLookup};
use super::lock_guards::LockingHandle;
use super::node_clock::NodeClocks;
use super::read::SpliceCheck;
use super::session::Session;
use super::shared_file::EditCounter;
use super::state::{HandleId, Job};
use super::{ClientTimeouts, SessionLookup};
use crate::DEFAULT_CALL_TIMEOUT;
use crate::file_clock::FileClock;
use crate::hints::InodeCache;
use crate::{Client, Error, Inode, LeaseKey, ThreadId, VersionId, get_inode_key};

const CLOSED_VERSION_GENERATION_SIZE: usize = 256;

type ProcessComparison = Box<dyn Fn(ThreadId, ThreadId) -> bool>;

pub(crate) struct OpenFiles {
    pub(super) timeouts: Cell<ClientTimeouts>,
    pub(super) counter: Arc<EditCounter>,
    last_ticket: Cell<u64>,
    buffers: RefCell<BTreeMap<BufferId, Weak<Buffer>>>,
    /// By the lease key of their current inode. An inode has several buffers if they show different versions.
    buffers_by_key: RefCell<HashMap<LeaseKey, Vec<Weak<Buffer>>>>,
    /// These sets include all buffers with edits, with mappable handles, and of present or former conflict copies.
    pub(super) dirty_ids: RefCell<BTreeSet<BufferId>>,
    pub(super) mappable_ids: RefCell<BTreeSet<BufferId>>,
    pub(super) copy_ids: RefCell<BTreeSet<BufferId>>,
    /// Includes the buffers that this client knows to be [unlinked writers](Buffer::is_unlinked_writer).
    pub(super) unlinked_ids: RefCell<BTreeSet<BufferId>>,
    /// The buffers whose delegations the next batch returns.
    pub(super) idle_ids: RefCell<BTreeSet<BufferId>>,
    /// The ids that running opens have sent, and that have no buffer yet. Each has the last recall that was answered for it.
    pub(super) opening_ids: RefCell<BTreeMap<BufferId, Sequence>>,
    pub(super) open_finished: Notify,
    /// The version that the last `close` of a file has committed, and the monotonic time of that.
    pub(super) closed_versions: RefCell<InodeCache<(VersionId, Duration)>>,
    /// Alive while a transaction runs that is not stalled.
    pub(super) transaction_slot: RefCell<Weak<()>>,
    /// The edits up to this number precede the latest call that has waited for a commit.
    pub(super) last_awaited_number: Cell<u64>,
    /// Notified when a transaction or a probe ends or stalls, and when edits are discarded.
    pub(super) commits_changed: Notify,
    /// Set while the work of [`Client::run_as_truncation`](crate::Client::run_as_truncation) is being polled.
    pub(crate) is_in_truncation: Cell<bool>,
    /// Includes all handles that have locks.
    pub(super) locking_handles: RefCell<BTreeMap<HandleId, LockingHandle>>,
    pub(super) node_clocks: RefCell<NodeClocks>,
    /// The open handles whose locks are lost, with the jobs that have used them.
    pub(super) lost_locks: RefCell<BTreeMap<HandleId, Jobs>>,
    /// The jobs of each lost lock whose mappings are not known yet.
    pub(super) unresolved_losses: RefCell<Vec<Jobs>>,
    /// The error for each job that has not been told that its edits of a buffer were dropped.
    pub(super) unreported_drops: RefCell<BTreeMap<(Job, BufferId), Error>>,
    /// The conflict copies on whose edits a job relies, by ticket.
    pub(super) unsaved_copies: RefCell<BTreeMap<u64, UnsavedCopy>>,
    /// Set once any handle has had a page cache.
    pub(super) uses_page_caches: Cell<bool>,
    pub(super) is_in_splice: OnceCell<SpliceCheck>,
    pub(super) is_same_process: OnceCell<ProcessComparison>,
    pub(super) find_session: OnceCell<SessionLookup>,
    pub(super) find_job_session: OnceCell<SessionLookup>,
    pub(super) list_mapped_inodes: Cell<Option<MappingLookup>>,
    pub(super) list_session_inodes: Cell<Option<SessionFileLookup>>,
    pub(super) to_shown_number: OnceCell<Box<dyn Fn(u64) -> u64>>,
    pub(super) list_ancestor_sessions: OnceCell<AncestorLookup>,
    /// Its recent results, by the thread and its job.
    pub(super) ancestor_jobs: RefCell<BTreeMap<(u32, Job), Jobs>>,
    pub(super) description: RefCell<String>,
    pub(super) sessions: RefCell<BTreeMap<ShardId, Rc<Session>>>,
}

impl OpenFiles {
    /// The tickets of a restarted process must be higher than those of its predecessor, so they start at `wall_time`.
    pub fn new(clock: Arc<FileClock>, wall_time: u64, now: Duration) -> Self {
        Self {
            timeouts: Cell::default(),
            counter: Arc::new(EditCounter::new(clock)),
            last_ticket: Cell::new(wall_time),
            buffers: RefCell::default(),
            buffers_by_key: RefCell::default(),
            dirty_ids: RefCell::default(),
            mappable_ids: RefCell::default(),
            copy_ids: RefCell::default(),
            unlinked_ids: RefCell::default(),
            idle_ids: RefCell::default(),
            opening_ids: RefCell::default(),
            open_finished: Notify::new(),
            closed_versions: RefCell::new(InodeCache::new(CLOSED_VERSION_GENERATION_SIZE)),
            transaction_slot: RefCell::default(),
            last_awaited_number: Cell::new(0),
            commits_changed: Notify::new(),
            is_in_truncation: Cell::new(false),
            locking_handles: RefCell::default(),
            node_clocks: RefCell::new(NodeClocks::new(wall_time, now)),
            lost_locks: RefCell::default(),
            unresolved_losses: RefCell::default(),
            unreported_drops: RefCell::default(),
            unsaved_copies: RefCell::default(),
            find_job_session: OnceCell::new(),
            list_mapped_inodes: Cell::new(None),
            list_session_inodes: Cell::new(None),
            to_shown_number: OnceCell::new(),
            list_ancestor_sessions: OnceCell::new(),
            ancestor_jobs: RefCell::default(),
            uses_page_caches: Cell::new(false),
            is_in_splice: OnceCell::new(),
            is_same_process: OnceCell::new(),
            find_session: OnceCell::new(),
            sessions: RefCell::default(),
            description: RefCell::default(),
        }
    }

    /// Also numbers buffers and handles.
    pub(super) fn allocate_ticket(&self) -> u64 {
        self.last_ticket.update(|ticket| ticket + 1);
        self.last_ticket.get()
    }

    pub fn is_open(&self, inode: Inode) -> bool {
        self.list_buffers(inode).iter().any(|buffer| buffer.is_open())
    }

    pub fn has_writers(&self, inode: Inode) -> bool {
        self.list_buffers(inode).iter().any(|buffer| buffer.lock_state().has_writers())
    }

    /// The ids and inodes of those that are not fenced.
    pub fn list_writable_handles(&self) -> Vec<(u64, Inode)> {
        let mut handles = Vec::new();
        for buffer in self.list_all_buffers().into_iter().filter(|buffer| buffer.check_not_fenced().is_ok()) {
            let inode = buffer.get_inode();
            handles.extend(buffer.lock_state().handles.iter_writer_ids().map(|id| (id, inode)));
        }
        handles
    }

    pub(super) fn get_buffer(&self, id: BufferId) -> Option<Rc<Buffer>> {
        self.buffers.borrow().get(&id)?.upgrade()
    }

    /// The buffer that a new handle of `inode` would try first.
    pub(super) fn find_buffer(&self, inode: Inode) -> Option<Rc<Buffer>> {
        self.list_buffers(inode).into_iter().next()
    }

    /// Those that are not fenced. New handles try them in this order, so that they share the bytes of the writers.
    pub(super) fn list_buffers(&self, inode: Inode) -> Vec<Rc<Buffer>> {
        let mut buffers = self.list_buffers_of_key(get_inode_key(inode).lease);
        buffers.retain(|buffer| buffer.get_inode() == inode && buffer.check_not_fenced().is_ok());
        buffers.sort_by_key(|buffer| {
            let state = buffer.lock_state();
            Reverse((state.can_become_visible(), state.is_savable(), state.has_writers(), buffer.id))
        });
        buffers
    }

    pub(super) fn list_buffers_of_key(&self, key: LeaseKey) -> Vec<Rc<Buffer>> {
        self.buffers_by_key.borrow().get(&key).into_iter().flatten().filter_map(Weak::upgrade).collect()
    }

    pub(super) fn list_all_buffers(&self) -> Vec<Rc<Buffer>> {
        self.buffers.borrow().values().filter_map(Weak::upgrade).collect()
    }

    /// The buffers of `ids` for which `is_member` holds. The other ids are removed.
    pub(super) fn list_members(
        &self,
        ids: &RefCell<BTreeSet<BufferId>>,
        is_member: impl Fn(&Buffer) -> bool,
    ) -> Vec<Rc<Buffer>> {
        let mut members = Vec::new();
        ids.borrow_mut().retain(|&id| {
            self.get_buffer(id).filter(|buffer| is_member(buffer)).map(|buffer| members.push(buffer)).is_some()
        });
        members
    }

    pub(super) fn insert_buffer(&self, buffer: &Rc<Buffer>) {
        self.buffers.borrow_mut().insert(buffer.id, Rc::downgrade(buffer));
        self.buffers_by_key
            .borrow_mut()
            .entry(get_inode_key(buffer.get_inode()).lease)
            .or_default()
            .push(Rc::downgrade(buffer));
    }

    pub(super) fn remove_buffer(&self, buffer: &Buffer) {
        let (key, mut table) = (get_inode_key(buffer.get_inode()).lease, self.buffers_by_key.borrow_mut());
        if let Some(buffers) = table.get_mut(&key) {
            buffers.retain(|other| !std::ptr::eq(other.as_ptr(), buffer));
            if buffers.is_empty() {
                table.remove(&key);
            }
        }
        self.buffers.borrow_mut().remove(&buffer.id);
    }
}

impl Client {
    pub fn set_timeouts(&self, timeouts: ClientTimeouts) {
        self.shared.open_files.timeouts.set(timeouts);
    }

    pub fn get_holder_id(&self) -> HolderId {
        self.shared.connection.holder.get()
    }

    /// Lets a restarted process continue as the holder of its predecessor's delegations. Call it before any other call.
    pub fn set_holder_id(&self, holder: HolderId) {
        self.shared.connection.holder.set(holder);
    }

    /// Declares that handles will get [page caches](super::File::attach_cache), so that the first open starts a watch too.
    pub fn enable_page_caches(&self) {
        self.shared.open_files.uses_page_caches.set(true);
    }

    /// Tells which threads belong to one process, for [`ClientTimeouts::first_write`]. By default all do.
    pub fn set_process_comparison(&self, is_same_process: ProcessComparison) {
        self.shared.open_files.is_same_process.get_or_init(|| is_same_process);
    }

    pub(crate) fn get_timeouts(&self) -> ClientTimeouts {
        let (timeouts, call_timeout) = (self.shared.open_files.timeouts.get(), self.get_call_timeout());
        // An outage also stops the queues.
        ClientTimeouts { queue: timeouts.queue + call_timeout.saturating_sub(DEFAULT_CALL_TIMEOUT), ..timeouts }
    }

    /// Runs `task` to its end, even if the returned future is dropped. A program waits for it before it exits.
    pub(super) fn run_detached<T: 'static, F: Future<Output = T> + 'static>(
        &self,
        task: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let (sender, receiver) = oneshot::channel();
        let task = async move { drop(sender.send(task.await)) };
        if self.shared.open_files.is_in_truncation.get() {
            let client = self.clone();
            self.get_router().spawn_cleanup(async move { client.run_as_truncation(Box::pin(task)).await });
        } else {
            self.get_router().spawn_cleanup(task);
        }
        async move {
            match receiver.await {
                Ok(output) => output,
                // The runtime is stopping, and is about to drop the caller too.
                Err(_) => std::future::pending().await,
            }
        }
    }
}
