//! One site, with its disks and fault operations.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use pandofs_consensus::{Consensus, ConsensusError, ConsensusOptions, ConsensusStatus, GroupStatus};
use pandofs_runtime_sim::{GatedRuntime, Process, SimulatedDisk, Simulation};
use pandofs_storage::{Database, MemoryEngine};
use pandofs_transport::{Layout, Membership, NodeId, Placement, REPLICA_COUNT, ShardId, SiteId, SiteMap};

use crate::machine::{History, Machine};

/// Its preferred leader is node 0.
pub const SHARD: ShardId = ShardId::TOPOLOGY;

pub const fn from_millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub const fn get_node_id(index: usize) -> NodeId {
    NodeId { site: SiteId(0), index: index as u16 }
}

/// Options with which a short test rotates segments, writes checkpoints, reads the log and sends snapshots.
pub fn create_tiny_options() -> ConsensusOptions {
    ConsensusOptions {
        segment_bytes: 8 << 10,
        checkpoint_dirty_bytes: 64 << 10,
        checkpoint_log_bytes: 32 << 10,
        retained_log_bytes: 64 << 10,
        entry_cache_bytes: 4 << 10,
        max_uncommitted_bytes: 64 << 10,
        snapshot_page_bytes: 4 << 10,
        ..ConsensusOptions::default()
    }
}

pub struct Storage {
    pub disk: SimulatedDisk,
    pub engine: Arc<MemoryEngine>,
}

impl Storage {
    pub fn create_empty(simulation: &Simulation) -> Self {
        Self { disk: simulation.create_disk(), engine: Arc::new(MemoryEngine::new()) }
    }

    pub fn create_copy(&self) -> Self {
        Self { disk: self.disk.create_copy(), engine: Arc::new(self.engine.create_copy()) }
    }
}

pub struct Cluster<'a> {
    pub simulation: &'a Simulation,
    pub layout: Rc<Layout>,
    options: ConsensusOptions,
    pub history: Rc<RefCell<History>>,
    pub storages: Vec<Storage>,
    /// By node index. They run the checkpoints.
    pub engine_runtimes: BTreeMap<usize, Rc<GatedRuntime>>,
    newest_map: RefCell<Rc<SiteMap>>,
    nodes: Vec<Option<(Process, Rc<Machine>)>>,
    /// The size of the commands that each node proposes to a random shard every `load_interval`; 0 for no load.
    pub load_bytes: Rc<Cell<usize>>,
    pub load_interval: Rc<Cell<Duration>>,
}

impl<'a> Cluster<'a> {
    pub fn new(simulation: &'a Simulation, node_count: u16, data_shard_count: u16, options: ConsensusOptions) -> Self {
        let layout = Rc::new(Layout::create_uniform(&["site"], node_count, data_shard_count));
        Self {
            simulation,
            newest_map: RefCell::new(Rc::new(SiteMap::create_initial(&layout, SiteId(0)))),
            layout,
            options,
            history: Rc::default(),
            storages: (0..node_count).map(|_| Storage::create_empty(simulation)).collect(),
            nodes: (0..node_count).map(|_| None).collect(),
            engine_runtimes: BTreeMap::new(),
            load_bytes: Rc::default(),
            load_interval: Rc::new(Cell::new(from_millis(5))),
        }
    }

    /// Three nodes with three groups, each led by its preferred replica.
    pub async fn start(simulation: &'a Simulation, options: ConsensusOptions) -> Self {
        let mut cluster = Self::new(simulation, 3, 2, options);
        cluster.start_stopped_nodes();
        cluster.check_convergence().await;
        cluster
    }

    pub fn try_start_node(&mut self, index: usize) -> Result<(), ConsensusError> {
        let (process, Storage { disk, engine }) =
            (self.simulation.start_node(get_node_id(index)), &self.storages[index]);
        let (runtime, router) = (process.get_runtime(), process.create_router(self.layout.clone()));
        self.engine_runtimes.insert(index, GatedRuntime::new(runtime.clone()));
        let database = Database::new(self.engine_runtimes[&index].clone(), engine.clone());
        let consensus = Consensus::open(
            router,
            get_node_id(index).into(),
            disk.to_shared(),
            database.clone(),
            self.options.clone(),
        )?;
        let machine = Machine::start(consensus, database, self.history.clone());
        self.nodes[index] = Some((process, machine.clone()));

        let (load_bytes, load_interval) = (self.load_bytes.clone(), self.load_interval.clone());
        let shard_count = u64::from(self.layout.data_shard_count) + 1;
        runtime.clone().spawn(async move {
            loop {
                runtime.sleep_with_jitter(2 * load_interval.get()).await;
                machine.consensus.wait_for_capacity().await;
                let (shard, machine) = (ShardId((runtime.generate_random() % shard_count) as u16), machine.clone());
                if load_bytes.get() > 0 && machine.propose_command(shard, load_bytes.get()) {
                    runtime.spawn(async move { _ = machine.check_barrier(shard).await });
                }
            }
        });
        Ok(())
    }

    pub fn start_node(&mut self, index: usize) {
        self.try_start_node(index).unwrap();
    }

    pub fn start_stopped_nodes(&mut self) {
        for index in 0..self.nodes.len() {
            if !self.is_running(index) {
                self.start_node(index);
            }
        }
    }

    pub fn is_running(&self, index: usize) -> bool {
        self.nodes[index].is_some()
    }

    pub fn kill_node(&mut self, index: usize) {
        self.nodes[index].take().inspect(|(process, _)| process.kill());
    }

    /// A planned stop.
    pub async fn stop_node(&mut self, index: usize) {
        self.get_machine(index).consensus.announce_stop().await;
        self.cut_power(index);
    }

    pub fn cut_power(&mut self, index: usize) {
        let disk = &self.storages[index].disk;
        match self.nodes[index].take() {
            Some((process, _)) => process.kill_with_power_loss(&[disk]),
            None => disk.lose_power(),
        }
    }

    pub fn replace_storage(&mut self, index: usize, storage: Storage) {
        self.kill_node(index);
        self.storages[index] = storage;
    }

    pub fn wipe_node(&mut self, index: usize) {
        self.replace_storage(index, Storage::create_empty(self.simulation));
    }

    pub fn get_process(&self, index: usize) -> &Process {
        &self.nodes[index].as_ref().unwrap().0
    }

    pub fn get_machine(&self, index: usize) -> &Rc<Machine> {
        &self.nodes[index].as_ref().unwrap().1
    }

    fn get_membership(&self, index: usize) -> Membership {
        let process = self.get_process(index);
        Membership::new(process.get_runtime(), process.get_network(), self.layout.clone())
    }

    /// The newest map that a running node has known.
    pub fn get_map(&self) -> Rc<SiteMap> {
        for index in (0..self.nodes.len()).filter(|&index| self.is_running(index)) {
            let (map, newest) = (self.get_membership(index).get_map(SiteId(0)), &mut *self.newest_map.borrow_mut());
            assert!(map.version != newest.version || map == *newest, "two maps have version {}", map.version);
            if map.version > newest.version {
                *newest = map;
            }
        }
        self.newest_map.borrow().clone()
    }

    pub fn publish_map(&self, index: usize, map: Rc<SiteMap>) {
        self.get_membership(index).publish_map(SiteId(0), map);
    }

    pub fn get_status(&self, index: usize) -> ConsensusStatus {
        self.get_machine(index).consensus.get_status()
    }

    /// The status of [`SHARD`].
    pub fn get_group_status(&self, index: usize) -> GroupStatus {
        self.get_status(index).groups.swap_remove(0)
    }

    /// The number of commands of [`SHARD`] that any process has applied.
    pub fn get_command_count(&self) -> u64 {
        self.history.borrow().get_command_count(SHARD)
    }

    pub async fn run_load(&self, command_bytes: usize, duration: Duration) {
        self.load_bytes.set(command_bytes);
        self.simulation.sleep(duration).await;
        self.load_bytes.set(0);
    }

    /// Proposes one command for [`SHARD`] on its leader `index`, and waits until that node has applied it.
    pub async fn commit_command(&self, index: usize, byte_count: usize) {
        self.simulation
            .wait_until(from_millis(5000), || self.get_machine(index).propose_command(SHARD, byte_count))
            .await;
        let is_applied = || {
            let status = self.get_group_status(index);
            status.applied_index == status.last_index
        };
        self.simulation.sleep(from_millis(1)).await;
        self.simulation.wait_until(from_millis(5000), is_applied).await;
    }

    /// Whether the holder of `rank` is running, and votes in the generation of `placement`.
    pub fn is_voter(&self, shard: ShardId, placement: &Placement, rank: usize) -> bool {
        let (index, expected) = (placement.replicas[rank].node_index.into(), (shard, placement.get_generation(), true));
        self.is_running(index)
            && self
                .get_status(index)
                .groups
                .iter()
                .any(|group| (group.shard, group.generation, group.is_voter) == expected)
    }

    pub fn are_all_voters(&self) -> bool {
        let map = self.get_map();
        let has_voters = |shard| (0..REPLICA_COUNT).all(|rank| self.is_voter(shard, map.get_placement(shard), rank));
        self.layout.list_shards().all(has_voters)
    }

    fn has_converged(&self, shard: ShardId) -> bool {
        let replicas = self.get_map().get_placement(shard).list_voters().map(usize::from);
        let get_status = |index| self.get_status(index).groups.into_iter().find(|group| group.shard == shard).unwrap();
        let (leader, count) = (get_status(replicas[0]), self.history.borrow().get_command_count(shard));
        let is_current = |&index| {
            get_status(index).applied_index == leader.last_index
                && self.get_machine(index).get_command_count(shard) == Some(count)
        };
        leader.is_leading && replicas.iter().all(is_current)
    }

    /// Waits until the preferred replicas lead and all replicas have applied everything, then compares every table
    /// with the history.
    pub async fn check_convergence(&self) {
        let has_converged =
            || self.are_all_voters() && self.layout.list_shards().all(|shard| self.has_converged(shard));
        self.simulation.wait_until(from_millis(60_000), has_converged).await;
        for shard in self.layout.list_shards() {
            for index in self.get_map().get_placement(shard).list_voters() {
                let commands = self.get_machine(index.into()).read_commands(shard);
                assert!(commands == self.history.borrow().commands[&shard], "{shard} differs on node {index}");
            }
        }
    }
}
