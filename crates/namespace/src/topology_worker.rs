//! A second copy of the committed topology, with the indexes that only jobs read. Any thread can use it.
//!
//! The event loop serves local calls from the [mirror](crate::topology_mirror), and only queues the committed rows for this copy. Each
//! computation first applies the queue, so it sees every transaction that had committed at its start. A [`CommitLog`] tells a job which
//! transactions it can have missed. Followers keep the copy too, so a failover loads nothing. See `journal/topology-worker.md`.

use std::cell::{Cell, RefCell};
use std::mem;
use std::rc::{Rc, Weak};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use pandofs_crdt::{Inode, Topology};
use pandofs_runtime::{SharedRuntime, probe};
use pandofs_storage::{ScanLimit, Table};
use pandofs_store::{JobAborted, JobStep, Write, WriteBatch};

use crate::NamespaceOptions;
use crate::application::get_written_value;
use crate::collection::directory_index::DirectoryIndex;
use crate::path_changes::PathChangeIndex;
use crate::rows::{RowKey, decode_stored, ranges};
use crate::search_access::SearchAccessIndex;

/// A page of the table has this many times the rows that the event loop applies itself.
const PAGE_FACTOR: usize = 16;
const LOAD_POLL_INTERVAL: Duration = Duration::from_millis(10);
const POISON_MESSAGE: &str = "a panic ends the process";

/// The committed `Directory`, `Union`, `PathChange` and `SearchAccess` rows.
#[derive(Default)]
pub(crate) struct JobTopology {
    pub topology: Topology,
    pub index: DirectoryIndex,
    pub path_changes: PathChangeIndex,
    pub search_accesses: SearchAccessIndex,
    is_loaded: bool,
}

impl JobTopology {
    fn apply_writes(&mut self, writes: &WriteBatch) {
        let mut directories: Vec<(Inode, Option<&[u8]>)> = Vec::new();
        for write in writes.iter() {
            let value = get_written_value(&write);
            match RowKey::decode(write.get_key()) {
                Some(RowKey::Directory(inode)) => directories.push((inode, value)),
                Some(RowKey::Union(member)) => {
                    self.topology.set_union(member, value.map(|value| Arc::new(decode_stored(value))));
                }
                Some(RowKey::SearchAccess(directory)) => {
                    self.search_accesses.set_access(directory, value.map(decode_stored))
                }
                Some(key) => self.path_changes.mirror_row(&key, value),
                None => {}
            }
        }
        let Self { topology, index, is_loaded, .. } = self;
        topology.load_rows(directories, *is_loaded, |inode, before, after| index.replace_record(inode, before, after));
    }
}

#[derive(Default)]
struct Queue {
    writes: WriteBatch,
    row_count: usize,
}

/// The copy of one table.
#[derive(Default)]
struct Shared {
    copy: Mutex<JobTopology>,
    queue: Mutex<Queue>,
}

impl Shared {
    fn access_copy<T>(&self, access: impl FnOnce(&mut JobTopology) -> T) -> T {
        let copy = &mut *self.copy.lock().expect(POISON_MESSAGE);
        let Queue { writes, .. } = mem::take(&mut *self.queue.lock().expect(POISON_MESSAGE));
        if !writes.is_empty() {
            copy.apply_writes(&writes);
        }
        access(copy)
    }

    fn enqueue_writes<'a>(&self, writes: impl Iterator<Item = Write<&'a [u8]>>) {
        let queue = &mut *self.queue.lock().expect(POISON_MESSAGE);
        for write in writes {
            queue.writes.push(write);
            queue.row_count += 1;
        }
    }

    fn get_queued_row_count(&self) -> usize {
        self.queue.lock().expect(POISON_MESSAGE).row_count
    }
}

/// The rows of the copy that each transaction has committed since [`TopologyWorker::record_commits`].
pub(crate) struct CommitLog(Rc<RefCell<Vec<WriteBatch>>>);

impl CommitLog {
    pub fn take_transactions(&self) -> Vec<WriteBatch> {
        self.0.take()
    }
}

pub(crate) struct TopologyWorker {
    shared: RefCell<Arc<Shared>>,
    is_loaded: Cell<bool>,
    /// Each computation, and the task that applies the queue, has a clone.
    users: Rc<()>,
    commit_logs: RefCell<Vec<Weak<RefCell<Vec<WriteBatch>>>>>,
    runtime: SharedRuntime,
    /// The event loop applies a queue of at most this many rows itself.
    max_inline_row_count: usize,
}

impl TopologyWorker {
    pub fn new(runtime: SharedRuntime, options: &NamespaceOptions) -> Rc<Self> {
        let (shared, is_loaded, users, commit_logs) = Default::default();
        let max_inline_row_count = options.topology_slice_row_count;
        Rc::new(Self { shared, is_loaded, users, commit_logs, runtime, max_inline_row_count })
    }

    /// Replaces the copy. Each page has newer rows than the transactions before it in the queue.
    pub fn load_table(self: &Rc<Self>, table: &Table) {
        let (worker, table, shared) = (self.clone(), table.clone(), Arc::<Shared>::default());
        let previous = self.shared.replace(shared.clone());
        self.runtime.spawn_blocking(Box::new(move || drop(previous)));
        self.is_loaded.set(false);
        self.runtime.spawn(async move {
            let is_current = || Arc::ptr_eq(&worker.shared.borrow(), &shared);
            let limit = ScanLimit::with_row_count(PAGE_FACTOR * worker.max_inline_row_count);
            for mut range in [
                ranges::get_directory_range(),
                ranges::get_union_range(),
                ranges::get_path_change_range(u64::MAX),
                ranges::get_search_access_range(),
            ] {
                while is_current()
                    && let rows = table.scan(&range, limit)
                    && let Some((last_key, _)) = rows.last()
                {
                    range = range.start_after(last_key);
                    shared.enqueue_writes(
                        rows.iter().map(|(key, value)| Write::Put { key: &key[..], value: &value[..] }),
                    );
                    worker.run_in_background(&shared, |_| {}).await;
                }
            }
            let finish_loading = |copy: &mut JobTopology| {
                copy.is_loaded = true;
                copy.index.finish_loading();
            };
            worker.run_in_background(&shared, finish_loading).await;
            worker.is_loaded.update(|is_loaded| is_loaded || is_current());
            worker.apply_long_queue();
        });
    }

    /// `writes` are those of one transaction, and are in the table.
    pub fn commit_writes(self: &Rc<Self>, writes: &WriteBatch) {
        let writes = writes.iter().filter(|write| RowKey::is_topology_row(write.get_key()));
        self.commit_logs.borrow_mut().retain(|log| {
            let Some(log) = log.upgrade() else { return false };
            let mut batch = WriteBatch::default();
            writes.clone().for_each(|write| batch.push(write));
            log.borrow_mut().extend((!batch.is_empty()).then_some(batch));
            true
        });
        self.shared.borrow().enqueue_writes(writes);
        self.apply_long_queue();
    }

    pub fn record_commits(&self) -> CommitLog {
        let log = Rc::default();
        self.commit_logs.borrow_mut().push(Rc::downgrade(&log));
        CommitLog(log)
    }

    /// Runs `computation` like [`JobStep::run_computation`]. It must not change the topology. The job's computations move to other
    /// threads if this one would otherwise block the event loop.
    pub async fn run_computation<T: Send + 'static>(
        self: &Rc<Self>,
        step: &mut JobStep,
        computation: impl FnOnce(&mut JobTopology) -> T + Send + 'static,
    ) -> Result<T, JobAborted> {
        while !self.is_loaded.get() {
            step.sleep(LOAD_POLL_INTERVAL).await?;
        }
        if !self.is_idle() {
            probe!("namespace.topology_worker_busy");
            step.offload_computations()?;
        }
        let (user, shared) = (self.users.clone(), self.shared.borrow().clone());
        let result = step.run_computation(move || shared.access_copy(computation)).await;
        drop(user);
        self.apply_long_queue();
        result
    }

    /// Runs `access` on the event loop, unless that would block it.
    pub fn try_access_copy<T>(self: &Rc<Self>, access: impl FnOnce(&mut JobTopology) -> T) -> Option<T> {
        self.apply_long_queue();
        self.is_idle().then(|| self.shared.borrow().access_copy(access))
    }

    /// The thread of an aborted job can still have the copy.
    fn is_idle(&self) -> bool {
        let shared = self.shared.borrow();
        self.is_loaded.get()
            && Rc::strong_count(&self.users) == 1
            && shared.get_queued_row_count() <= self.max_inline_row_count
            && Arc::strong_count(&shared) == 1
    }

    /// Starts to apply the queue on another thread, unless it is short or a computation is running.
    fn apply_long_queue(self: &Rc<Self>) {
        let is_long = self.shared.borrow().get_queued_row_count() > self.max_inline_row_count;
        if is_long && self.is_loaded.get() && Rc::strong_count(&self.users) == 1 {
            let (worker, user) = (self.clone(), self.users.clone());
            let completion = self.run_in_background(&self.shared.borrow(), |_| {});
            self.runtime.spawn(async move {
                completion.await;
                drop(user);
                worker.apply_long_queue();
            });
        }
    }

    fn run_in_background(
        &self,
        shared: &Arc<Shared>,
        access: fn(&mut JobTopology),
    ) -> impl Future<Output = ()> + use<> {
        let shared = shared.clone();
        self.runtime.run_blocking(move || shared.access_copy(access))
    }
}
