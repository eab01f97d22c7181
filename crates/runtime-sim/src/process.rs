//! A simulated process and its [`Runtime`].

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use pandofs_runtime::{HashMap, LocalBoxFuture, Runtime, SharedRuntime};
use pandofs_transport::{Handler, Layout, MapCache, Role, Service, ShardRouter, SharedNetwork};

use crate::executor::ProcessId;
use crate::meter::{RunTimes, Thread};
use crate::network::{Connection, LoopNetwork};
use crate::simulation::World;
use crate::{Endpoint, SimulatedDisk};

/// The wall time at which every simulation starts, in nanoseconds since the Unix epoch.
const START_WALL_TIME: u64 = 1_800_000_000_000_000_000;
const DEFAULT_BLOCKING_DELAY: Duration = Duration::from_millis(2);
/// Yielding takes time, so that a task that yields in a loop cannot stop the clock.
const YIELD_DELAY: Duration = Duration::from_micros(5);

/// A handle to a node, client or administrator process. Dropping the handle does not stop the process.
#[derive(Clone)]
pub struct Process(pub(crate) Rc<ProcessData>);

pub(crate) struct ProcessData {
    pub world: Rc<World>,
    pub id: ProcessId,
    pub role: Role,
    pub endpoint: Endpoint,
    /// By loop index and service.
    pub handlers: RefCell<BTreeMap<(u8, Service), Handler>>,
    /// By loop index.
    map_caches: RefCell<BTreeMap<u8, Rc<MapCache>>>,
    /// Keeps the messages of each connection in order.
    pub last_arrival_times: RefCell<HashMap<(ProcessId, Connection), Duration>>,
    pub is_map_frozen: Cell<bool>,
    blocking_jobs: RefCell<BTreeMap<u64, Box<dyn FnOnce() + Send>>>,
    maximum_blocking_delay: Cell<Duration>,
    clock_offset_nanos: Cell<i64>,
    request_cost: Cell<Duration>,
    pub request_delay: Cell<Duration>,
    busy_time: Cell<Duration>,
}

impl Process {
    pub(crate) fn start(world: &Rc<World>, role: Role, endpoint: Endpoint) -> Self {
        let process = Self(Rc::new(ProcessData {
            world: world.clone(),
            id: world.executor.create_process(),
            role,
            endpoint,
            handlers: RefCell::default(),
            map_caches: RefCell::default(),
            last_arrival_times: RefCell::default(),
            is_map_frozen: Cell::new(false),
            blocking_jobs: RefCell::default(),
            maximum_blocking_delay: Cell::new(DEFAULT_BLOCKING_DELAY),
            clock_offset_nanos: Cell::new(0),
            request_cost: Cell::default(),
            request_delay: Cell::default(),
            busy_time: Cell::default(),
        }));
        world.processes.borrow_mut().push(process.clone());
        process
    }

    pub fn get_runtime(&self) -> SharedRuntime {
        Rc::new(self.clone())
    }

    /// The network of the first event loop, which serves both planes.
    pub fn get_network(&self) -> SharedNetwork {
        self.get_loop_network(0)
    }

    /// Each event loop has its own handlers, site maps and connections.
    pub fn get_loop_network(&self, loop_index: u8) -> SharedNetwork {
        let map_cache = self.0.map_caches.borrow_mut().entry(loop_index).or_default().clone();
        Rc::new(LoopNetwork { process: self.clone(), loop_index, map_cache })
    }

    pub fn create_router(&self, layout: Rc<Layout>) -> Rc<ShardRouter> {
        ShardRouter::new(self.get_runtime(), self.get_network(), layout)
    }

    pub fn is_alive(&self) -> bool {
        self.0.world.executor.is_alive(self.0.id)
    }

    /// Drops the tasks, handlers and pending blocking jobs of the process. Unsynchronized disk writes survive.
    pub fn kill(&self) {
        self.0.world.executor.kill_process(self.0.id);
        drop(self.0.handlers.take());
        drop(self.0.blocking_jobs.take());
    }

    /// Kills the process as a power loss does: pending blocking jobs get a random number of operations into their work
    /// before `disks` start to fail, and then [`SimulatedDisk::lose_power`] applies.
    pub fn kill_with_power_loss(&self, disks: &[&SimulatedDisk]) {
        disks.iter().for_each(|disk| disk.schedule_power_loss());
        self.set_restart_handler(|| {});
        for job in self.0.blocking_jobs.take().into_values() {
            self.0.world.executor.run_in_process(self.0.id, job);
        }
        self.kill();
        disks.iter().for_each(|disk| disk.lose_power());
    }

    /// `handler` runs when this process has called [`request_restart`](crate::request_restart). It must kill the process.
    pub fn set_restart_handler(&self, handler: impl FnOnce() + 'static) {
        self.0.world.executor.restart_handlers.borrow_mut().insert(self.0.id, Box::new(handler));
    }

    /// Defers the tasks, incoming messages and blocking jobs of the process. Its clocks keep running.
    pub fn pause(&self) {
        self.0.world.executor.pause_process(self.0.id);
    }

    pub fn resume(&self) {
        self.0.world.executor.resume_process(self.0.id);
    }

    /// The real time for which the process has run since the previous call, which starts the measurement.
    pub fn take_run_times(&self) -> RunTimes {
        self.0.world.executor.meter.take_run_times(self.0.id)
    }

    /// Makes the wall clock jump to the true time plus `offset_nanos`.
    pub fn set_clock_offset(&self, offset_nanos: i64) {
        self.0.clock_offset_nanos.set(offset_nanos);
    }

    /// Each received request adds `cost` to the busy time that the process reports. It delays nothing.
    pub fn set_request_cost(&self, cost: Duration) {
        self.0.request_cost.set(cost);
    }

    /// Each received request other than a Raft packet waits for `delay` before its handler runs, as in the queue of an overloaded node.
    pub fn set_request_delay(&self, delay: Duration) {
        self.0.request_delay.set(delay);
    }

    pub(crate) fn charge_request(&self) {
        self.0.busy_time.update(|time| time + self.0.request_cost.get());
    }

    /// Each blocking job runs after a uniformly distributed delay of at most `maximum`. The default is 2 ms.
    pub fn set_blocking_delay(&self, maximum: Duration) {
        self.0.maximum_blocking_delay.set(maximum);
    }
}

impl Runtime for Process {
    fn get_monotonic_time(&self) -> Duration {
        self.0.world.executor.get_time()
    }

    fn get_wall_time(&self) -> u64 {
        let true_time = START_WALL_TIME + self.get_monotonic_time().as_nanos() as u64;
        true_time.saturating_add_signed(self.0.clock_offset_nanos.get())
    }

    fn generate_random(&self) -> u64 {
        self.0.world.executor.borrow_random().generate()
    }

    /// Varies with time and between processes, so that batching is tested in all its settings.
    fn get_utilization(&self) -> f32 {
        ((self.get_monotonic_time().as_secs() + self.0.id as u64) % 5) as f32 / 4.0
    }

    fn get_busy_time(&self) -> Duration {
        self.0.busy_time.get()
    }

    fn sleep(&self, duration: Duration) -> LocalBoxFuture<'static, ()> {
        Box::pin(self.0.world.executor.sleep(duration))
    }

    fn yield_now(&self) -> LocalBoxFuture<'static, ()> {
        let executor = self.0.world.executor.clone();
        Box::pin(async move { executor.sleep(YIELD_DELAY).await })
    }

    fn spawn_boxed(&self, task: LocalBoxFuture<'static, ()>) {
        self.0.world.executor.spawn_task(self.0.id, task);
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        self.schedule_job(job, self.0.maximum_blocking_delay.get());
    }

    fn spawn_computation(&self, job: Box<dyn FnOnce() + Send>) {
        self.schedule_job(job, DEFAULT_BLOCKING_DELAY);
    }
}

impl Process {
    fn schedule_job(&self, job: Box<dyn FnOnce() + Send>, maximum_delay: Duration) {
        let executor = &self.0.world.executor;
        let (process, job_id) = (self.clone(), executor.generate_id());
        let delay = executor.borrow_random().generate_duration(maximum_delay);
        self.0.blocking_jobs.borrow_mut().insert(job_id, job);
        executor.schedule_action(self.0.id, executor.get_time() + delay, move || {
            let job = process.0.blocking_jobs.borrow_mut().remove(&job_id);
            let job = job.expect("the job of a live process is pending");
            process.0.world.executor.meter.measure_run(process.0.id, Thread::Worker, job);
        });
    }
}
