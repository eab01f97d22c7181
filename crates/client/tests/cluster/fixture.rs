//! A simulated cluster, and the steps that the tests share.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use pandofs_chunks::ChunkClient;
use pandofs_client::{Client, Credentials, File, Inode, OpenOptions, Rename};
use pandofs_runtime::disk::Disk;
use pandofs_runtime::hash::mix_bits;
use pandofs_runtime_sim::Simulation;
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{Layout, SiteId};

pub const AUSTIN: SiteId = SiteId(0);
pub const MUNICH: SiteId = SiteId(1);
/// Several rounds, and the purge of a tombstone.
pub const COLLECTION_TIME: Duration = Duration::from_secs(70);
const DATA_SHARD_COUNT: u16 = 4;

pub struct Fixture {
    pub cluster: Rc<SimulatedCluster>,
}

/// Runs `test` on two sites of three nodes.
pub fn run_test(seed: u64, test: impl AsyncFnOnce(Fixture)) {
    run_test_with_options(seed, NodeOptions::default(), test);
}

pub fn run_test_with_options(seed: u64, options: NodeOptions, test: impl AsyncFnOnce(Fixture)) {
    run_test_with_sites(seed, &["austin", "munich"], options, test);
}

pub fn run_test_with_sites(seed: u64, site_names: &[&str], options: NodeOptions, test: impl AsyncFnOnce(Fixture)) {
    Simulation::run(seed, async |simulation| {
        let layout = Layout::create_uniform(site_names, 3, DATA_SHARD_COUNT);
        test(Fixture { cluster: SimulatedCluster::start(simulation, layout, options).await }).await;
    });
}

impl Fixture {
    pub fn generate_bytes(&self, length: usize) -> Vec<u8> {
        let generate_word = |_| self.cluster.simulation.generate_random_below(u64::MAX).to_be_bytes();
        (0..length / 8).flat_map(generate_word).collect()
    }

    /// The whole MiB on the chunk disk of each node of `site`, after several rounds.
    pub async fn measure_collected_mib(&self, site: SiteId) -> Vec<u64> {
        self.cluster.simulation.sleep(COLLECTION_TIME).await;
        let usages =
            self.cluster.layout.list_nodes(site).map(|node| self.cluster.get_storage(node).chunks.disk.get_usage());
        usages.map(Result::unwrap).map(|usage| (usage.total_bytes - usage.available_bytes) >> 20).collect()
    }

    pub fn create_client(&self, site: SiteId) -> Client {
        Client::new(self.cluster.create_client_router(site, true), site, Credentials::ROOT)
    }

    pub fn create_chunk_client(&self, site: SiteId) -> Rc<ChunkClient> {
        let router = &self.cluster.administrator;
        ChunkClient::new(
            router.runtime.clone(),
            router.network.clone(),
            router.layout.clone(),
            site,
            Default::default(),
        )
    }

    /// Waits for replication, and returns the names and contents in the directory at `path`, which both sites share.
    pub async fn read_converged_files(&self, path: &str) -> Vec<(String, Bytes)> {
        self.cluster.wait_for_replication().await;
        let files = read_files(&self.create_client(AUSTIN), path).await;
        assert_eq!(files, read_files(&self.create_client(MUNICH), path).await);
        files
    }
}

async fn read_files(client: &Client, path: &str) -> Vec<(String, Bytes)> {
    let mut files = Vec::new();
    for name in list_names(client, client.resolve_path(path.as_bytes()).await.unwrap()).await {
        let content = client.read_file(format!("{path}/{name}").as_bytes()).await.unwrap();
        files.push((name, content));
    }
    files
}

/// In ascending order.
pub async fn list_names(client: &Client, directory: Inode) -> Vec<String> {
    let entries = client.list_directory(directory).await.unwrap();
    let mut names: Vec<_> = entries.iter().map(|entry| String::from_utf8(entry.name.to_vec()).unwrap()).collect();
    names.sort();
    names
}

pub async fn open_path(client: &Client, path: &str, options: OpenOptions) -> File {
    client.open_file(client.resolve_path(path.as_bytes()).await.unwrap(), options).await.unwrap()
}

pub async fn read_whole_file(file: &File) -> Bytes {
    file.read_at(0, file.get_size() as usize + 1).await.unwrap()
}

pub async fn rename_path(client: &Client, source: &str, target: &str) {
    let source = client.resolve_parent(source.as_bytes()).await.unwrap();
    let rename = Rename::new(source, client.resolve_parent(target.as_bytes()).await.unwrap());
    client.rename_entry(rename).await.unwrap();
}

/// Bytes in which no two nearby blocks are equal.
pub fn generate_content(length: usize) -> Vec<u8> {
    (0..length as u64).map(|index| mix_bits(!index) as u8).collect()
}

/// The chunk bytes that one node of Munich has written.
pub async fn get_received_bytes(fixture: &Fixture) -> u64 {
    let node = fixture.cluster.layout.list_nodes(MUNICH).next().unwrap();
    fixture.create_chunk_client(MUNICH).get_node_status(node).await.unwrap().counters.written_bytes
}
