//! A second copy of the committed topology, with the indexes that only jobs read. Any thread can use it.
//!
//! The event loop serves local calls from the [mirror](crate::topology_mirror), and only queues the committed rows for this copy. Each
//! computation first applies the queue, so it sees every transaction that had committed at its start. A [`CommitLog`] tells a job which
//! transactions it can have missed. Followers keep the copy too, so a failover loads nothing. See `journal/topology-worker.md`.

use std::cell::{Cell, RefCell};
use std::mem;
use std::rc::{Rc, Weak};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Once, RwLock, RwLockWriteGuard};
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
use crate::topology_preload::{Preload, RecordChange};

/// A page of the table has this many times the rows that the event loop applies itself.
const PAGE_FACTOR: usize = 16;
const LOAD_POLL_INTERVAL: Duration = Duration::from_millis(10);
const POISON_MESSAGE: &str = "a panic ends the process";

/// The committed `Directory`, `Union`, `PathChange`, `FormerAccess` and `SearchAccess` rows.
pub(crate) struct JobTopology<'a> {
    pub topology: &'a Topology,
    pub index: &'a mut DirectoryIndex,
    pub path_changes: &'a PathChangeIndex,
    pub search_accesses: &'a SearchAccessIndex,
}

/// They are updated after the topology, while the next merge can already read that.
#[derive(Default)]
struct Indexes {
    directories: DirectoryIndex,
    path_changes: PathChangeIndex,
    search_accesses: SearchAccessIndex,
}

impl Indexes {
    fn apply_update(&mut self, IndexUpdate { rows, records }: IndexUpdate) {
        for write in rows.writes.iter() {
            let value = get_written_value(&write);
            match RowKey::decode(write.get_key()) {
                Some(RowKey::SearchAccess(directory)) => {
                    self.search_accesses.set_access(directory, value.map(decode_stored));
                }
                Some(key) => self.path_changes.mirror_row(&key, value),
                None => {}
            }
        }
        for (inode, before, after) in records {
            self.directories.replace_record(inode, before.as_ref(), after.as_ref());
        }
    }
}

#[derive(Default)]
struct Queue {
    writes: WriteBatch,
    row_count: usize,
}

/// Rows that the topology has, and each of their records before and after.
struct IndexUpdate {
    rows: Queue,
    records: Vec<RecordChange>,
}

/// The copy of one table. A thread locks `topology` before `indexes`. The event loop locks `preload` too, so no thread keeps that while it works.
#[derive(Default)]
struct Shared {
    topology: RwLock<Topology>,
    indexes: Mutex<Indexes>,
    queue: Mutex<Queue>,
    preload: Mutex<Preload>,
    index_queue: Mutex<Vec<IndexUpdate>>,
    is_loaded: AtomicBool,
}

impl Shared {
    /// Applies the queue to the topology.
    fn update_topology(&self) -> RwLockWriteGuard<'_, Topology> {
        let mut topology = self.topology.write().expect(POISON_MESSAGE);
        let rows = mem::take(&mut *self.queue.lock().expect(POISON_MESSAGE));
        let mut directories: Vec<(Inode, Option<&[u8]>)> = Vec::with_capacity(rows.row_count);
        for write in rows.writes.iter() {
            let value = get_written_value(&write);
            match RowKey::decode(write.get_key()) {
                Some(RowKey::Directory(inode)) => directories.push((inode, value)),
                Some(RowKey::Union(member)) => {
                    topology.set_union(member, value.map(|each| Arc::new(decode_stored(each))))
                }
                _ => {}
            }
        }
        let is_complete = self.is_loaded.load(Ordering::Relaxed);
        let records = self.take_preload().load_committed_rows(&mut topology, &directories, is_complete);
        if rows.row_count > 0 {
            self.index_queue.lock().expect(POISON_MESSAGE).push(IndexUpdate { rows, records });
        }
        topology
    }

    fn take_preload(&self) -> Preload {
        mem::take(&mut *self.preload.lock().expect(POISON_MESSAGE))
    }

    fn load_requested_rows(&self) {
        let topology = &mut *self.topology.write().expect(POISON_MESSAGE);
        let preload = self.take_preload().load_requested_rows(topology);
        *self.preload.lock().expect(POISON_MESSAGE) = preload;
    }

    /// Applies what [`Self::update_topology`] has applied to the topology.
    fn update_indexes(&self) -> MutexGuard<'_, Indexes> {
        let mut indexes = self.indexes.lock().expect(POISON_MESSAGE);
        let updates = mem::take(&mut *self.index_queue.lock().expect(POISON_MESSAGE));
        updates.into_iter().for_each(|update| indexes.apply_update(update));
        indexes
    }

    fn apply_queues(&self) {
        drop(self.update_topology());
        drop(self.update_indexes());
    }

    fn access_copy<T>(&self, access: impl FnOnce(&mut JobTopology) -> T) -> T {
        let topology = &*self.update_topology();
        let Indexes { directories: index, path_changes, search_accesses } = &mut *self.update_indexes();
        access(&mut JobTopology { topology, index, path_changes, search_accesses })
    }

    fn enqueue_writes<'a>(&self, writes: impl Iterator<Item = Write<&'a [u8]>>) {
        let queue = &mut *self.queue.lock().expect(POISON_MESSAGE);
        for write in writes {
            queue.writes.push(write);
            queue.row_count += 1;
        }
    }

    fn get_queued_row_count(&self) -> usize {
        let unindexed_count: usize =
            self.index_queue.lock().expect(POISON_MESSAGE).iter().map(|each| each.rows.row_count).sum();
        unindexed_count + self.queue.lock().expect(POISON_MESSAGE).row_count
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
            let ranges = [ranges::get_directory_range(), ranges::get_union_range(), ranges::get_search_access_range()];
            for mut range in ranges.into_iter().chain(ranges::list_path_change_ranges(0, u64::MAX)) {
                while is_current()
                    && let rows = table.scan(&range, limit)
                    && let Some((last_key, _)) = rows.last()
                {
                    range = range.start_after(last_key);
                    shared.enqueue_writes(
                        rows.iter().map(|(key, value)| Write::Put { key: &key[..], value: &value[..] }),
                    );
                    worker.run_in_background(&shared, Shared::apply_queues).await;
                }
            }
            let finish_loading = |shared: &Shared| {
                shared.access_copy(|copy| copy.index.finish_loading());
                shared.is_loaded.store(true, Ordering::Relaxed);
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

    /// [Preloads](crate::topology_preload) `rows`, which the job has written, on another thread. It must follow a computation of the job.
    pub fn preload_rows(self: &Rc<Self>, step: &JobStep, rows: WriteBatch) {
        let (worker, user, shared) = (self.clone(), self.users.clone(), self.shared.borrow().clone());
        if rows.iter().nth(self.max_inline_row_count).is_none() {
            return;
        }
        *shared.preload.lock().expect(POISON_MESSAGE) = Preload::Requested(rows);
        let (loading, job_end) =
            (self.run_in_background(&shared, Shared::load_requested_rows), step.wait_for_job_end());
        self.runtime.spawn(async move {
            loading.await;
            job_end.await;
            worker.run_in_background(&shared, Shared::apply_queues).await;
            drop((user, shared));
            worker.apply_long_queue();
        });
    }

    /// Each call of the result returns the time since the previous one, for the counters of a job's phases.
    pub fn start_timer(&self) -> impl FnMut() -> Duration {
        let mut start = self.runtime.get_monotonic_time();
        move || {
            let previous = mem::replace(&mut start, self.runtime.get_monotonic_time());
            start - previous
        }
    }

    pub fn record_commits(&self) -> CommitLog {
        let log = Rc::default();
        self.commit_logs.borrow_mut().push(Rc::downgrade(&log));
        CommitLog(log)
    }

    /// Runs `computation` like [`JobStep::run_computation`]. The job's computations move to other threads if this one would otherwise
    /// block the event loop.
    pub async fn run_computation<T: Send + 'static>(
        self: &Rc<Self>,
        step: &mut JobStep,
        computation: impl FnOnce(&mut JobTopology) -> T + Send + 'static,
    ) -> Result<T, JobAborted> {
        Ok(self.run_on_shared(step, [|shared: &Shared| shared.access_copy(computation)]).await?.remove(0))
    }

    /// Like [`Self::run_computation`], without waiting for the indexes. `evaluation` must undo its changes.
    pub async fn run_evaluation<T: Send + 'static>(
        self: &Rc<Self>,
        step: &mut JobStep,
        evaluation: impl FnOnce(&mut Topology) -> T + Send + 'static,
    ) -> Result<T, JobAborted> {
        Ok(self.run_on_shared(step, [|shared: &Shared| evaluation(&mut shared.update_topology())]).await?.remove(0))
    }

    /// Like [`Self::run_evaluation`], for `readers` that run at the same time.
    pub async fn run_readers<T: Send + 'static>(
        self: &Rc<Self>,
        step: &mut JobStep,
        readers: impl IntoIterator<Item = impl FnOnce(&Topology) -> T + Send + 'static>,
    ) -> Result<Vec<T>, JobAborted> {
        let update = Arc::new(Once::new());
        let computations = readers.into_iter().map(|reader| {
            let update = update.clone();
            move |shared: &Shared| {
                update.call_once(|| drop(shared.update_topology()));
                reader(&shared.topology.read().expect(POISON_MESSAGE))
            }
        });
        self.run_on_shared(step, computations).await
    }

    async fn run_on_shared<T: Send + 'static>(
        self: &Rc<Self>,
        step: &mut JobStep,
        computations: impl IntoIterator<Item = impl FnOnce(&Shared) -> T + Send + 'static>,
    ) -> Result<Vec<T>, JobAborted> {
        while !self.is_loaded.get() {
            step.sleep(LOAD_POLL_INTERVAL).await?;
        }
        if !self.is_idle() {
            probe!("namespace.topology_worker_busy");
            step.offload_computations()?;
        }
        let user = self.users.clone();
        let computations = Vec::from_iter(computations.into_iter().map(|computation| {
            let shared = self.shared.borrow().clone();
            move || computation(&shared)
        }));
        let result = step.run_computations(computations).await;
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
            let completion = self.run_in_background(&self.shared.borrow(), Shared::apply_queues);
            self.runtime.spawn(async move {
                completion.await;
                drop(user);
                worker.apply_long_queue();
            });
        }
    }

    fn run_in_background(&self, shared: &Arc<Shared>, access: fn(&Shared)) -> impl Future<Output = ()> + use<> {
        let shared = shared.clone();
        self.runtime.run_blocking(move || access(&shared))
    }
}
