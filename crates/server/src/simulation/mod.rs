//! A whole cluster on the deterministic simulator.

mod membership;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join_all, select_all};
use pandofs_consensus::{Consensus, ConsensusError};
use pandofs_progress::wait_for_replication;
use pandofs_runtime_sim::{GatedRuntime, Process, SimulatedDisk, Simulation, request_restart};
use pandofs_storage::{LsmEngine, LsmOptions};
use pandofs_store::wait_for_verification;
use pandofs_transport::{Layout, LoopAddress, NodeId, NodeState, Plane, ShardId, ShardRouter, SiteId};

use crate::planes::create_engine_options;
use crate::{
    HANDOVER_TIMEOUT, LoopResources, NodeOptions, NodeStatus, ServerError, get_node_status, start_data_plane,
    start_metadata_loop,
};

const STATUS_TIMEOUT: Duration = Duration::from_millis(100);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
/// Exceeds the time after which a stream is sent again.
const PULL_TIME: Duration = Duration::from_secs(4);
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(120);

/// Everything of an event loop that outlives its process. Clones refer to the same storage.
#[derive(Clone)]
pub struct LoopStorage {
    pub disk: SimulatedDisk,
    pub engine_disk: SimulatedDisk,
}

impl LoopStorage {
    fn create_empty(simulation: &Simulation) -> Self {
        Self { disk: simulation.create_disk(), engine_disk: simulation.create_disk() }
    }
}

#[derive(Clone)]
pub struct NodeStorage {
    /// By loop index.
    pub metadata: Vec<LoopStorage>,
    pub chunks: LoopStorage,
}

impl NodeStorage {
    fn create_empty(simulation: &Simulation, layout: &Layout) -> Self {
        let create_storage = || LoopStorage::create_empty(simulation);
        Self { metadata: (0..layout.event_loop_count).map(|_| create_storage()).collect(), chunks: create_storage() }
    }

    /// An independent backup of the current contents.
    pub fn create_copy(&self) -> Self {
        let copy_storage = |LoopStorage { disk, engine_disk }: &LoopStorage| LoopStorage {
            disk: disk.create_copy(),
            engine_disk: engine_disk.create_copy(),
        };
        Self { metadata: self.metadata.iter().map(copy_storage).collect(), chunks: copy_storage(&self.chunks) }
    }

    pub fn list_disks(&self) -> Vec<&SimulatedDisk> {
        self.metadata.iter().chain([&self.chunks]).flat_map(|storage| [&storage.disk, &storage.engine_disk]).collect()
    }

    pub fn has_corrupted_log(&self) -> bool {
        self.metadata.iter().any(|storage| storage.disk.is_corrupted())
    }
}

/// The rack of each node in the cluster file.
type RackFunction = fn(NodeId) -> String;

/// The nodes of a layout. Inject network faults through [`Self::simulation`], and process faults through
/// [`Self::get_process`].
pub struct SimulatedCluster {
    pub simulation: Simulation,
    pub layout: Rc<Layout>,
    /// A router with the administrator's certificate, which partitions between sites do not affect.
    pub administrator: Rc<ShardRouter>,
    options: NodeOptions,
    get_rack: Cell<Option<RackFunction>>,
    nodes: RefCell<BTreeMap<NodeId, (Process, NodeStorage)>>,
    /// The metadata event loops of the last process of each node that has started them.
    loops: Rc<RefCell<BTreeMap<NodeId, Vec<Weak<Consensus>>>>>,
    engine_runtimes: Rc<RefCell<BTreeMap<NodeId, Rc<GatedRuntime>>>>,
    this: Weak<Self>,
}

impl SimulatedCluster {
    /// Starts all nodes with empty storage, and returns when every shard has three voters and a leader, and every site sends its writes.
    pub async fn start(simulation: &Simulation, layout: Layout, options: NodeOptions) -> Rc<Self> {
        Self::start_in_racks(simulation, layout, options, None).await
    }

    /// Like [`Self::start`]. Replicas can still be moving to different racks when it returns.
    pub async fn start_in_racks(
        simulation: &Simulation,
        layout: Layout,
        options: NodeOptions,
        get_rack: Option<RackFunction>,
    ) -> Rc<Self> {
        let layout = Rc::new(layout);
        let administrator = simulation.start_administrator().create_router(layout.clone());
        let (simulation, nodes, loops) = (simulation.clone(), RefCell::default(), Rc::default());
        let cluster = Rc::new_cyclic(|this| Self {
            simulation,
            layout,
            administrator,
            options,
            get_rack: Cell::new(get_rack),
            nodes,
            loops,
            engine_runtimes: Rc::default(),
            this: this.clone(),
        });
        let nodes = cluster.layout.list_sites().flat_map(|site| cluster.layout.list_nodes(site));
        nodes.for_each(|node| cluster.wipe_and_restart_node(node));
        let sites = cluster.layout.list_sites().filter(|&site| !cluster.layout.is_added_site(site));
        let create_site =
            |site| crate::create_site(&cluster.administrator, site, crate::Founding::First, RECOVERY_TIMEOUT);
        let creations = sites.clone().map(create_site);
        assert!(!join_all(creations).await.contains(&false), "a site has not started");
        cluster.wait_for_voters().await;
        cluster.wait_for_leaders().await;
        // No peer answers a single site before an import.
        if sites.clone().count() > 1 {
            wait_for_verification(&cluster.administrator, sites).await;
        }
        cluster
    }

    /// Applies to the processes that start from now on.
    pub fn set_racks(&self, get_rack: RackFunction) {
        self.get_rack.set(Some(get_rack));
    }

    /// The nodes that have been started and are not removed.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        let is_member =
            |node: &NodeId| self.get_map(node.site).nodes[usize::from(node.index)].state != NodeState::Removed;
        self.nodes.borrow().keys().copied().filter(is_member).collect()
    }

    /// The router of a new client process at `site`.
    pub fn create_client_router(&self, site: SiteId, is_root_trusted: bool) -> Rc<ShardRouter> {
        let process = self.simulation.start_client(site, is_root_trusted);
        self.load_cluster_file(&process);
        process.create_router(self.layout.clone())
    }

    /// The most recently started process of `node`.
    pub fn get_process(&self, node: NodeId) -> Process {
        self.nodes.borrow()[&node].0.clone()
    }

    /// Runs the checkpoints of the shards in the most recently started process of `node`.
    pub fn get_engine_runtime(&self, node: NodeId) -> Rc<GatedRuntime> {
        self.engine_runtimes.borrow()[&node].clone()
    }

    pub fn get_storage(&self, node: NodeId) -> NodeStorage {
        self.nodes.borrow()[&node].1.clone()
    }

    pub fn kill_node(&self, node: NodeId) {
        self.get_process(node).kill();
    }

    /// Ends the process as SIGTERM does.
    pub async fn stop_node(&self, node: NodeId) {
        let loops =
            self.loops.borrow_mut().remove(&node).filter(|_| self.get_process(node).is_alive()).unwrap_or_default();
        let loops = Vec::from_iter(loops.iter().filter_map(Weak::upgrade));
        let handover = join_all(loops.iter().map(|consensus| consensus.resign_leaderships()));
        let _ = self.simulation.get_runtime().run_with_timeout(HANDOVER_TIMEOUT, handover).await;
        join_all(loops.iter().map(|consensus| consensus.announce_stop())).await;
        self.kill_node(node);
    }

    pub fn kill_node_with_power_loss(&self, node: NodeId) {
        let storage = self.get_storage(node);
        self.get_process(node).kill_with_power_loss(&storage.list_disks());
    }

    /// Starts a new process for `node`, after killing the previous one if it is still alive.
    pub fn restart_node(&self, node: NodeId) {
        self.restart_node_with_storage(node, self.get_storage(node));
    }

    pub fn wipe_and_restart_node(&self, node: NodeId) {
        self.restart_node_with_storage(node, NodeStorage::create_empty(&self.simulation, &self.layout));
    }

    pub fn wipe_chunks_and_restart_node(&self, node: NodeId) {
        let chunks = LoopStorage::create_empty(&self.simulation);
        self.restart_node_with_storage(node, NodeStorage { chunks, ..self.get_storage(node) });
    }

    /// As in production, the process exits if its disk fails or it cannot start because its disk is full or its
    /// log is corrupted.
    pub fn restart_node_with_storage(&self, node: NodeId, storage: NodeStorage) {
        let process = self.simulation.start_node(node);
        self.load_cluster_file(&process);
        let cluster = self.this.clone();
        process
            .set_restart_handler(move || cluster.upgrade().into_iter().for_each(|cluster| cluster.restart_node(node)));
        let (layout, own_process) = (self.layout.clone(), process.clone());
        let engine_runtime = GatedRuntime::new(process.get_runtime());
        self.engine_runtimes.borrow_mut().insert(node, engine_runtime.clone());
        let open_resources = move |plane, loop_index, storage: &LoopStorage| {
            let options = create_engine_options(&layout, plane, loop_index);
            let options = LsmOptions { uses_compaction_threads: false, restart_process: request_restart, ..options };
            let engine = LsmEngine::open(storage.engine_disk.to_shared(), &options);
            Ok::<_, ServerError>(LoopResources {
                address: LoopAddress { node, loop_index },
                layout: layout.clone(),
                runtime: own_process.get_runtime(),
                engine_runtime: if plane == Plane::Metadata {
                    engine_runtime.clone()
                } else {
                    own_process.get_runtime()
                },
                network: own_process.get_loop_network(loop_index),
                disk: storage.disk.to_shared(),
                // It reads the real clock, so it watches no simulated disk.
                disk_monitor: Arc::default(),
                engine: Arc::new(engine.map_err(|cause| ServerError::Io { path: "engine".into(), cause })?),
            })
        };
        let options = NodeOptions { rack: self.get_rack.get().map(|get_rack| get_rack(node)), ..self.options.clone() };
        let (own_process, own_storage) = (process.clone(), storage.clone());
        let (is_log_corrupted, started_loops) = (storage.has_corrupted_log(), self.loops.clone());
        process.get_runtime().spawn(async move {
            let result = async {
                let _chunk_server =
                    start_data_plane(open_resources(Plane::Data, 0, &own_storage.chunks)?, Vec::new()).await?;
                let loops = (0..).zip(&own_storage.metadata).map(|(loop_index, storage)| {
                    start_metadata_loop(open_resources(Plane::Metadata, loop_index, storage)?, options.clone())
                });
                let loops = loops.collect::<Result<Vec<_>, _>>()?;
                started_loops.borrow_mut().insert(node, loops.iter().map(Rc::downgrade).collect());
                Ok(select_all(loops.iter().map(|consensus| Box::pin(consensus.wait_for_failure()))).await.0)
            };
            let has_disk_fault =
                || is_log_corrupted || own_storage.list_disks().iter().any(|disk| disk.are_syncs_failing());
            match result.await {
                Err(error) if !is_storage_full(&error) && !has_disk_fault() => panic!("{node:?} cannot start: {error}"),
                _ => own_process.kill(),
            }
        });
        self.nodes.borrow_mut().insert(node, (process, storage));
    }

    /// The reachable replica of `shard` that accepts proposals in the highest term.
    pub async fn find_leader(&self, site: SiteId, shard: ShardId) -> Option<NodeId> {
        let get_term = async |node| {
            let status = get_node_status(&self.administrator, node, STATUS_TIMEOUT).await.ok()?;
            let group = status.consensus.groups.into_iter().find(|group| group.shard == shard && group.is_leading)?;
            Some((group.term, node))
        };
        let terms = join_all(self.administrator.list_replicas(site, shard).map(get_term)).await;
        terms.into_iter().flatten().max().map(|(_, node)| node)
    }

    /// Returns when everything saved before the call, data included, is durable and visible at every site.
    ///
    /// # Panics
    /// If that takes more than two minutes.
    pub async fn wait_for_replication(&self) {
        let sites = Vec::from_iter(self.layout.list_sites());
        let result = wait_for_replication(&self.administrator, &sites, &sites, REPLICATION_TIMEOUT).await;
        result.expect("replication completes");
    }

    /// Lets `receiver` merge what `origins` have written, and no other site merge anything. The sites are partitioned
    /// afterwards. It needs a cluster without faults, and a short backlog.
    pub async fn pull_operations(&self, receiver: SiteId, origins: &[SiteId]) {
        let sites = Vec::from_iter(self.layout.list_sites());
        self.simulation.heal_network();
        for (&source, &destination) in sites.iter().flat_map(|source| sites.iter().map(move |each| (source, each))) {
            if source != destination && (destination != receiver || !origins.contains(&source)) {
                self.simulation.block_requests(source, destination);
            }
        }
        self.simulation.sleep(PULL_TIME).await;
        // A stream whose request the previous partition has dropped continues only after its timeout.
        let result = wait_for_replication(&self.administrator, origins, &[receiver], REPLICATION_TIMEOUT).await;
        result.expect("replication completes");
        self.simulation.partition_sites(&Vec::from_iter(sites.chunks(1)));
    }

    /// Returns when every node is up and has caught up after an empty or old disk. Until then, a shard does not survive
    /// the loss of another disk.
    ///
    /// # Panics
    /// If that takes more than a minute.
    pub async fn wait_for_voters(&self) {
        let deadline = self.simulation.get_time() + RECOVERY_TIMEOUT;
        // A node drops appends until it has repeated a refused checkpoint, which is later than the return of space.
        let is_voter = |NodeStatus { consensus, .. }: NodeStatus| {
            !consensus.is_disk_full && consensus.groups.iter().all(|group| group.is_voter)
        };
        for node in self.list_nodes() {
            while !get_node_status(&self.administrator, node, STATUS_TIMEOUT).await.is_ok_and(is_voter) {
                assert!(self.simulation.get_time() < deadline, "{node:?} has a full disk or is not a voter");
                self.simulation.sleep(STATUS_TIMEOUT).await;
            }
        }
    }

    /// # Panics
    /// If a shard has no leader after a minute.
    pub async fn wait_for_leaders(&self) {
        let deadline = self.simulation.get_time() + RECOVERY_TIMEOUT;
        for site in self.layout.list_sites() {
            for shard in self.layout.list_shards() {
                while self.find_leader(site, shard).await.is_none() {
                    assert!(self.simulation.get_time() < deadline, "{shard} of {site:?} has no leader");
                    self.simulation.sleep(STATUS_TIMEOUT).await;
                }
            }
        }
    }
}

fn is_storage_full(error: &ServerError) -> bool {
    let (ServerError::Io { cause, .. }
    | ServerError::DataPlane(cause)
    | ServerError::Consensus(ConsensusError::Io(cause))) = error
    else {
        return false;
    };
    cause.kind() == std::io::ErrorKind::StorageFull
}
