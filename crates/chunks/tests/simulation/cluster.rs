//! Simulated sites of chunk servers, with counters of their traffic.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_chunks::{
    ChunkClient, ChunkError, ChunkOptions, ChunkServer, ChunkStatus, EpochSource, Manifest, Priority,
};
use pandofs_runtime::disk::Disk;
use pandofs_runtime::{LocalBoxFuture, SharedRuntime};
use pandofs_runtime_sim::{Process, SimulatedDisk, Simulation};
use pandofs_storage::{Database, MemoryEngine};
use pandofs_transport::{
    CallError, Handler, Layout, LoopAddress, Network, NodeId, Plane, Service, SharedNetwork, SiteId,
};

pub const MIB: usize = 1 << 20;
pub const SITES: [SiteId; 3] = [SiteId(0), SiteId(1), SiteId(2)];
pub const HOME: SiteId = SITES[0];
/// For tests in which transfers do not compete.
pub const PRIORITY: Priority = Priority::SmallFile;

pub fn get_home_node(index: u16) -> NodeId {
    NodeId { site: HOME, index }
}

/// Options under which a file of a kilobyte has several levels of pages.
pub fn create_tiny_options() -> ChunkOptions {
    ChunkOptions {
        cache_bytes: 4096,
        inline_bytes: 24,
        chunk_bytes: 32,
        root_entry_count: 2,
        page_entry_count: 4,
        ..ChunkOptions::default()
    }
}

#[derive(Default)]
pub struct Traffic {
    pub call_count: Cell<usize>,
    pub sent_bytes: Cell<usize>,
    pub received_bytes: Cell<usize>,
    pub wan_received_bytes: Cell<usize>,
    /// Added to each reply of more than 1 MiB.
    pub large_reply_delay: Cell<Duration>,
}

struct CountingNetwork {
    runtime: SharedRuntime,
    network: SharedNetwork,
    site: SiteId,
    traffic: Rc<Traffic>,
}

pub fn count_traffic(process: &Process, site: SiteId, traffic: Rc<Traffic>) -> SharedNetwork {
    Rc::new(CountingNetwork { runtime: process.get_runtime(), network: process.get_network(), site, traffic })
}

impl Network for CountingNetwork {
    fn get_map_cache(&self) -> &pandofs_transport::MapCache {
        self.network.get_map_cache()
    }

    fn call(
        &self,
        destination: LoopAddress,
        service: Service,
        payload: Bytes,
        timeout: Duration,
    ) -> LocalBoxFuture<'static, Result<Bytes, CallError>> {
        let (traffic, is_remote) = (self.traffic.clone(), destination.node.site != self.site);
        traffic.call_count.update(|count| count + usize::from(service.get_plane() == Plane::Data));
        traffic.sent_bytes.update(|count| count + payload.len());
        let (reply, runtime) = (self.network.call(destination, service, payload, timeout), self.runtime.clone());
        Box::pin(async move {
            let payload = reply.await?;
            if payload.len() > MIB {
                runtime.sleep(traffic.large_reply_delay.get()).await;
            }
            let counter = if is_remote { &traffic.wan_received_bytes } else { &traffic.received_bytes };
            counter.update(|count| count + payload.len());
            Ok(payload)
        })
    }

    fn send_message(&self, destination: LoopAddress, service: Service, payload: Bytes) {
        self.network.send_message(destination, service, payload);
    }

    fn register_handler(&self, service: Service, handler: Handler) {
        self.network.register_handler(service, handler);
    }
}

pub struct Cluster {
    pub simulation: Simulation,
    pub layout: Rc<Layout>,
    pub client_traffic: Rc<Traffic>,
    pub server_traffic: Rc<Traffic>,
    /// What the metadata of a site would say.
    pub collection_epoch: Rc<Cell<u64>>,
    /// Likewise.
    pub absent_sites: Rc<RefCell<Vec<SiteId>>>,
    storage: BTreeMap<NodeId, (SimulatedDisk, Arc<MemoryEngine>)>,
    /// Used from the next start of each node on.
    pub further_disks: RefCell<BTreeMap<NodeId, Vec<SimulatedDisk>>>,
    /// Likewise.
    pub nodes_with_absent_disk: RefCell<Vec<NodeId>>,
    processes: RefCell<BTreeMap<NodeId, Process>>,
}

impl Cluster {
    pub async fn start(simulation: &Simulation, site_count: usize, node_count: u16) -> Self {
        let layout = Rc::new(Layout::create_uniform(&["a", "b", "c"][..site_count], node_count, 1));
        let nodes = layout.list_sites().flat_map(|site| layout.list_nodes(site));
        let cluster = Self {
            storage: nodes.map(|node| (node, (simulation.create_disk(), Arc::default()))).collect(),
            simulation: simulation.clone(),
            layout,
            client_traffic: Rc::default(),
            server_traffic: Rc::default(),
            collection_epoch: Rc::default(),
            absent_sites: Rc::default(),
            further_disks: RefCell::default(),
            nodes_with_absent_disk: RefCell::default(),
            processes: RefCell::default(),
        };
        for &node in cluster.storage.keys() {
            cluster.start_node(node).await.unwrap();
        }
        cluster
    }

    pub async fn start_node(&self, node: NodeId) -> io::Result<()> {
        self.start_with_engine(node, self.storage[&node].1.clone()).await
    }

    pub async fn wipe_and_start_node(&self, node: NodeId) {
        self.get_process(node).kill();
        self.get_disk(node).wipe();
        self.start_with_engine(node, Arc::default()).await.unwrap();
    }

    pub async fn start_with_engine(&self, node: NodeId, engine: Arc<MemoryEngine>) -> io::Result<()> {
        let process = self.simulation.start_node(node);
        let (runtime, traffic) = (process.get_runtime(), self.server_traffic.clone());
        let network = count_traffic(&process, node.site, traffic);
        self.processes.borrow_mut().insert(node, process);
        let (disk, database) = (self.get_disk(node).to_shared(), Database::new(runtime.clone(), engine));
        let mut disks = vec![disk];
        disks.extend(self.further_disks.borrow().get(&node).into_iter().flatten().map(SimulatedDisk::to_shared));
        let site_epoch = self.collection_epoch.clone();
        let epoch_source: EpochSource = Rc::new(move |_| Box::pin(std::future::ready(Some(site_epoch.get()))));
        let server =
            ChunkServer::start(runtime, network, self.layout.clone(), node, disks, database, epoch_source).await?;
        let absent_sites = self.absent_sites.clone();
        server.set_absent_site_source(Box::new(move || Box::pin(std::future::ready(absent_sites.borrow().clone()))));
        if self.nodes_with_absent_disk.borrow().contains(&node) {
            server.record_absent_disk();
        }
        Ok(())
    }

    pub fn get_process(&self, node: NodeId) -> Process {
        self.processes.borrow()[&node].clone()
    }

    pub fn get_disk(&self, node: NodeId) -> &SimulatedDisk {
        &self.storage[&node].0
    }

    pub fn get_stored_bytes(&self, node: NodeId) -> usize {
        let usage = self.get_disk(node).get_usage().unwrap();
        (usage.total_bytes - usage.available_bytes) as usize
    }

    pub async fn get_status(&self, node: NodeId) -> ChunkStatus {
        self.start_client(node.site, ChunkOptions::default()).get_node_status(node).await.unwrap()
    }

    pub fn start_client(&self, site: SiteId, options: ChunkOptions) -> Rc<ChunkClient> {
        let (process, traffic) = (self.simulation.start_client(site, false), self.client_traffic.clone());
        let network = count_traffic(&process, site, traffic);
        ChunkClient::new(process.get_runtime(), network, self.layout.clone(), site, options)
    }

    pub fn generate_bytes(&self, length: usize) -> Vec<u8> {
        let seed = self.simulation.generate_random_below(u64::MAX);
        let mut bytes = vec![0; length];
        blake3::Hasher::new().update(&seed.to_be_bytes()).finalize_xof().fill(&mut bytes);
        bytes
    }

    /// Lines of 64 bytes, of which 4 are random.
    pub fn generate_text(&self, length: usize) -> Vec<u8> {
        let mut text = b"NAND2_X1 gate (.A1(net_left), .A2(net_right), .ZN(net_out)); //\n".repeat(length.div_ceil(64));
        let numbers = self.generate_bytes(text.len() / 16);
        text.chunks_mut(64).zip(numbers.chunks(4)).for_each(|(line, number)| line[9..13].copy_from_slice(number));
        text.truncate(length);
        text
    }

    /// Like [`Self::write_file`], with compressible bytes.
    pub async fn write_text_file(&self, length: usize) -> (Manifest, Vec<u8>) {
        let content = self.generate_text(length);
        (self.start_client(HOME, ChunkOptions::default()).write_content(&content).await.unwrap(), content)
    }

    /// Writes a file of random bytes at the home site.
    pub async fn write_file(&self, length: usize, options: ChunkOptions) -> (Manifest, Vec<u8>) {
        let content = self.generate_bytes(length);
        (self.start_client(HOME, options).write_content(&content).await.unwrap(), content)
    }

    /// Reads a whole file from its encoded manifest, with an empty cache.
    pub async fn read_file(&self, site: SiteId, manifest: &Manifest) -> Result<Bytes, ChunkError> {
        let manifest = Manifest::decode(manifest.to_bytes())?;
        self.start_client(site, ChunkOptions::default()).read_range(&manifest, 0, usize::MAX).await
    }

    pub async fn assert_content(&self, site: SiteId, manifest: &Manifest, expected: &[u8]) {
        assert!(self.read_file(site, manifest).await.unwrap() == expected, "the content at {site:?} differs");
    }
}
