//! The interface of tests: running futures, starting processes and injecting network faults.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::Future;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use pandofs_runtime::SharedRuntime;
use pandofs_transport::{NodeId, Role, Service, SiteId};

use crate::executor::Executor;
use crate::links::Links;
use crate::{Endpoint, LinkConditions, Process, SimulatedDisk, WanTraffic};

const DEFAULT_TIME_LIMIT: Duration = Duration::from_secs(3600);
const CONDITION_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The state that all processes share.
pub(crate) struct World {
    pub executor: Rc<Executor>,
    pub links: RefCell<Links>,
    pub processes: RefCell<Vec<Process>>,
    /// The most recently started process of each node.
    pub nodes: RefCell<BTreeMap<NodeId, Process>>,
}

/// A handle to a simulation. Dropping the last handle kills all processes.
#[derive(Clone)]
pub struct Simulation(Rc<SimulationData>);

struct SimulationData {
    seed: u64,
    world: Rc<World>,
    /// The process of the test itself.
    driver: Process,
    time_limit: Cell<Duration>,
}

impl Drop for SimulationData {
    fn drop(&mut self) {
        if std::thread::panicking() {
            return eprintln!("simulation with seed {} failed at {:?}", self.seed, self.world.executor.get_time());
        }
        self.world.processes.take().iter().for_each(Process::kill);
        self.world.nodes.take();
        self.world.executor.clear_events();
    }
}

struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Simulation {
    pub fn new(seed: u64) -> Self {
        let world = Rc::new(World {
            executor: Rc::new(Executor::new(seed)),
            links: RefCell::default(),
            processes: RefCell::default(),
            nodes: RefCell::default(),
        });
        let driver = Process::start(&world, Role::Administrator, Endpoint::Any);
        Self(Rc::new(SimulationData { seed, world, driver, time_limit: Cell::new(DEFAULT_TIME_LIMIT) }))
    }

    /// Runs `test` to completion in a new simulation.
    pub fn run<T>(seed: u64, test: impl AsyncFnOnce(&Simulation) -> T) -> T {
        let simulation = Self::new(seed);
        simulation.block_on(test(&simulation))
    }

    /// Runs all processes until `future` completes. `future` belongs to no process, so it is never killed or paused.
    ///
    /// # Panics
    /// If nothing is left that could wake `future`, or the time limit is exceeded.
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        let flag = Arc::new(WakeFlag(true.into()));
        let (waker, mut future, seed) = (Waker::from(flag.clone()), pin!(future), self.0.seed);
        loop {
            if !flag.0.swap(false, Ordering::Relaxed) {
                assert!(self.0.world.executor.run_step(), "deadlock with seed {seed}: no task or timer is pending");
                let limit = self.0.time_limit.get();
                assert!(self.get_time() <= limit, "simulation with seed {seed} exceeded its time limit of {limit:?}");
            } else if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&waker)) {
                return output;
            }
        }
    }

    /// Sets the virtual time at which [`Self::block_on`] panics. The default is one hour.
    pub fn set_time_limit(&self, limit: Duration) {
        self.0.time_limit.set(limit);
    }

    /// Virtual time since the start.
    pub fn get_time(&self) -> Duration {
        self.0.world.executor.get_time()
    }

    /// A hash of the schedule so far. It is equal in two runs with one seed unless the code is nondeterministic.
    pub fn get_trace_digest(&self) -> u64 {
        self.0.world.executor.get_trace_digest()
    }

    /// The runtime of the test itself, whose tasks no fault affects.
    pub fn get_runtime(&self) -> SharedRuntime {
        self.0.driver.get_runtime()
    }

    pub fn generate_random_below(&self, limit: u64) -> u64 {
        self.0.world.executor.borrow_random().generate_below(limit)
    }

    pub fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + use<> {
        self.0.world.executor.sleep(duration)
    }

    /// Polls `condition` until it holds.
    ///
    /// # Panics
    /// If it does not hold within `timeout`.
    pub async fn wait_until(&self, timeout: Duration, mut condition: impl FnMut() -> bool) {
        let deadline = self.get_time() + timeout;
        while !condition() {
            assert!(self.get_time() < deadline, "condition is false after {timeout:?} with seed {}", self.0.seed);
            self.sleep(CONDITION_POLL_INTERVAL).await;
        }
    }

    /// Starts a process that receives the messages for `node`, and kills the previous one.
    pub fn start_node(&self, node: NodeId) -> Process {
        let process = Process::start(&self.0.world, Role::Node(node), node.into());
        let previous = self.0.world.nodes.borrow_mut().insert(node, process.clone());
        previous.inspect(Process::kill);
        process
    }

    pub fn start_client(&self, site: SiteId, is_root_trusted: bool) -> Process {
        Process::start(&self.0.world, Role::Client { is_root_trusted }, Endpoint::Clients(site))
    }

    /// Starts a process that belongs to no site, so partitions between sites do not affect it.
    pub fn start_administrator(&self) -> Process {
        Process::start(&self.0.world, Role::Administrator, Endpoint::Any)
    }

    /// While `is_frozen`, the existing clients of `site` get no answer when they ask for a map.
    pub fn set_client_maps_frozen(&self, site: SiteId, is_frozen: bool) {
        let is_client = |process: &&Process| process.0.endpoint == Endpoint::Clients(site);
        self.0
            .world
            .processes
            .borrow()
            .iter()
            .filter(is_client)
            .for_each(|process| process.0.is_map_frozen.set(is_frozen));
    }

    pub fn create_disk(&self) -> SimulatedDisk {
        SimulatedDisk::new(self.0.world.executor.borrow_random().generate())
    }

    /// Sets the conditions within sites.
    pub fn set_lan_conditions(&self, conditions: LinkConditions) {
        self.0.world.links.borrow_mut().lan = conditions;
    }

    /// Sets the conditions between sites.
    pub fn set_wan_conditions(&self, conditions: LinkConditions) {
        self.0.world.links.borrow_mut().wan = conditions;
    }

    /// Limits each direction between each two sites, or lifts the limit. Messages that are already queued keep their times.
    pub fn set_wan_bandwidth(&self, megabits_per_second: Option<u32>) {
        self.0.world.links.borrow_mut().wan_megabits_per_second = megabits_per_second;
    }

    /// The traffic from `source` to `destination` since the last call.
    pub fn take_wan_traffic(&self, source: SiteId, destination: SiteId) -> WanTraffic {
        std::mem::take(
            &mut self.0.world.links.borrow_mut().wan_queues.entry((source, destination)).or_default().traffic,
        )
    }

    /// The requests and replies that have passed between two processes since the last call.
    pub fn take_message_counts(&self) -> BTreeMap<Service, u64> {
        std::mem::take(&mut self.0.world.links.borrow_mut().message_counts)
    }

    /// Drops the messages from `source` to `destination`, in that direction only.
    pub fn block_link(&self, source: impl Into<Endpoint>, destination: impl Into<Endpoint>) {
        self.0.world.links.borrow_mut().blocked.push((source.into(), destination.into()));
    }

    /// Refuses the connections of `source` to `destination`, like a rejecting firewall. It can still reply to calls.
    pub fn block_requests(&self, source: impl Into<Endpoint>, destination: impl Into<Endpoint>) {
        self.0.world.links.borrow_mut().blocked_requests.push((source.into(), destination.into()));
    }

    /// Drops the messages in both directions.
    pub fn cut_link(&self, first: impl Into<Endpoint>, second: impl Into<Endpoint>) {
        let (first, second) = (first.into(), second.into());
        self.block_link(first, second);
        self.block_link(second, first);
    }

    pub fn isolate_node(&self, node: NodeId) {
        self.cut_link(node, Endpoint::Any);
    }

    /// Like [`Self::isolate_node`], but each connection is refused at once, as if its other end had no process.
    pub fn reject_connections(&self, node: NodeId) {
        self.block_requests(node, Endpoint::Any);
        self.block_requests(Endpoint::Any, node);
    }

    /// Cuts the links between sites of different `groups`, in addition to the links that are already cut.
    pub fn partition_sites(&self, groups: &[&[SiteId]]) {
        for (index, group) in groups.iter().enumerate() {
            for &other in groups[..index].iter().copied().flatten() {
                group.iter().for_each(|&site| self.cut_link(site, other));
            }
        }
    }

    /// From now on, every message of the data plane between two sites is lost.
    pub fn drop_wan_file_data(&self) {
        self.0.world.links.borrow_mut().drops_wan_file_data = true;
    }

    /// Unblocks all links. Their conditions stay.
    pub fn heal_network(&self) {
        self.0.world.links.borrow_mut().blocked.clear();
        self.0.world.links.borrow_mut().blocked_requests.clear();
    }
}
