//! Simulated sites that run the ledger.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use pandofs_consensus::{Consensus, ConsensusOptions};
use pandofs_runtime::SharedRuntime;
use pandofs_runtime::codec::decode;
use pandofs_runtime_sim::{Process, SimulatedDisk, Simulation};
use pandofs_storage::{Database, KeyRange, MemoryEngine};
use pandofs_store::{MAX_GENERATION_COUNT, SiteSnapshot, SnapshotError, Store, StoreOptions};
use pandofs_transport::{Layout, NodeId, ShardId, ShardRouter, SiteId};

use crate::application::{Counter, SHARD_COUNT, StepFaults, start_ledger};

pub struct Cluster {
    pub simulation: Simulation,
    pub layout: Rc<Layout>,
    pub administrator: Rc<ShardRouter>,
    pub step_faults: BTreeMap<SiteId, Rc<StepFaults>>,
    /// For the nodes that start while it is set: the runtime of their checkpoints, and their `checkpoint_dirty_bytes`.
    pub checkpoint_settings: RefCell<Option<(SharedRuntime, u64)>>,
    storage: RefCell<BTreeMap<NodeId, Storage>>,
    processes: RefCell<BTreeMap<NodeId, (Process, Rc<Store>)>>,
}

type Storage = (SimulatedDisk, Arc<MemoryEngine>);

impl Cluster {
    pub fn start(simulation: &Simulation, node_count: u16) -> Rc<Self> {
        Self::start_sites(simulation, &["p", "q", "r"], node_count, BTreeMap::new())
    }

    /// Restarts all nodes with a fourth site in their layout.
    pub fn add_site(&self) -> Rc<Self> {
        self.storage.borrow().keys().for_each(|&node| self.crash_node(node));
        Self::start_sites(
            &self.simulation,
            &["p", "q", "r", "s"],
            self.layout.get_node_count(SiteId(0)),
            self.storage.borrow().clone(),
        )
    }

    fn start_sites(
        simulation: &Simulation,
        names: &[&str],
        node_count: u16,
        mut storage: BTreeMap<NodeId, Storage>,
    ) -> Rc<Self> {
        let layout = Rc::new(Layout::create_uniform(names, node_count, SHARD_COUNT));
        for node in layout.list_sites().flat_map(|site| layout.list_nodes(site)) {
            storage.entry(node).or_insert_with(|| (simulation.create_disk(), Arc::new(MemoryEngine::new())));
        }
        let cluster = Self {
            simulation: simulation.clone(),
            administrator: simulation.start_administrator().create_router(layout.clone()),
            step_faults: layout.list_sites().map(|site| (site, Rc::default())).collect(),
            checkpoint_settings: RefCell::default(),
            storage: RefCell::new(storage),
            processes: RefCell::default(),
            layout,
        };
        cluster.storage.borrow().keys().for_each(|&node| cluster.start_node(node));
        Rc::new(cluster)
    }

    pub fn start_node(&self, node: NodeId) {
        let (process, (disk, engine)) = (self.simulation.start_node(node), self.storage.borrow()[&node].clone());
        let router = process.create_router(self.layout.clone());
        let (checkpoint_runtime, checkpoint_dirty_bytes) =
            self.checkpoint_settings.borrow().clone().unwrap_or((router.runtime.clone(), 64 << 10));
        let database = Database::new(checkpoint_runtime, engine);
        let options = ConsensusOptions {
            segment_bytes: 64 << 10,
            checkpoint_dirty_bytes,
            retained_log_bytes: 64 << 10,
            ..ConsensusOptions::default()
        };
        let consensus =
            Consensus::open(router.clone(), node.into(), disk.to_shared(), database.clone(), options).unwrap();
        let options = StoreOptions {
            stream_batch_bytes: 512,
            is_added_site: node.site == SiteId(3),
            merge_interval: Duration::from_millis(50),
            min_call_rate: 10,
            ..StoreOptions::default()
        };
        let store = Store::new(router, node.site, &database, consensus, options);
        start_ledger(store.clone(), self.step_faults[&node.site].clone());
        self.processes.borrow_mut().insert(node, (process, store));
    }

    pub fn get_process(&self, node: NodeId) -> Process {
        self.processes.borrow()[&node].0.clone()
    }

    pub fn get_store(&self, node: NodeId) -> Rc<Store> {
        self.processes.borrow()[&node].1.clone()
    }

    pub fn crash_node(&self, node: NodeId) {
        self.get_process(node).kill_with_power_loss(&[&self.storage.borrow()[&node].0]);
    }

    pub fn back_up_site(&self, site: SiteId) -> Vec<(NodeId, Storage)> {
        let copy = |(disk, engine): &Storage| (disk.create_copy(), Arc::new(engine.create_copy()));
        self.layout.list_nodes(site).map(|node| (node, copy(&self.storage.borrow()[&node]))).collect()
    }

    pub fn restore_nodes(&self, backup: Vec<(NodeId, Storage)>) {
        for (node, storage) in backup {
            self.crash_node(node);
            self.storage.borrow_mut().insert(node, storage);
            self.start_node(node);
        }
    }

    /// The timestamp up to which the first data shard of `site` may collect after the longest grace period.
    pub fn get_collectable(&self, site: SiteId) -> u64 {
        let get_stable = |node| self.processes.borrow()[&node].1.shards.get_stable_timestamps(ShardId(1));
        self.layout
            .list_nodes(site)
            .map(|node| get_stable(node).get_unchanged_before(MAX_GENERATION_COUNT))
            .max()
            .unwrap()
    }

    /// The counters of one snapshot, and the number of the store's own rows in it, apart from the retention.
    pub async fn read_site(&self, site: SiteId) -> Result<(BTreeMap<Counter, i64>, usize), SnapshotError> {
        let snapshot = SiteSnapshot::create(&self.administrator, site).await?;
        let (mut counters, mut store_row_count) = (BTreeMap::new(), 0);
        for shard in self.layout.list_shards() {
            let mut range = KeyRange::all();
            loop {
                let rows = snapshot.scan_page(shard, range.clone()).await?;
                let Some((last_key, _)) = rows.last() else { break };
                range = range.start_after(last_key);
                for (key, value) in rows {
                    match key[0] {
                        0xF0.. => store_row_count += usize::from(key != pandofs_storage::RETENTION_KEY),
                        _ => drop(counters.insert(decode(&key).unwrap(), decode(&value).unwrap())),
                    }
                }
            }
        }
        snapshot.close().await;
        Ok((counters, store_row_count))
    }
}
