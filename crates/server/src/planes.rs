//! The assembly of the two planes.

use std::rc::Rc;
use std::sync::Arc;

use pandofs_chunks::{ChunkClient, ChunkOptions, ChunkServer};
use pandofs_consensus::{Consensus, ConsensusOptions};
use pandofs_engine::{Database, Engine};
use pandofs_namespace::NamespaceOptions;
use pandofs_runtime::SharedRuntime;
use pandofs_runtime::disk::Disk;
use pandofs_store::{Store, StoreOptions};
use pandofs_transport::{Layout, NodeId, ShardRouter, SharedNetwork};

use crate::ServerError;
use crate::balancer::{BalancerOptions, start_balancer};
use crate::status::register_status_service;

/// The outside world of one plane. The planes may share `runtime` and `network`, but not `disk` or `engine`.
pub struct PlaneResources {
    pub node: NodeId,
    pub layout: Rc<Layout>,
    pub runtime: SharedRuntime,
    pub network: SharedNetwork,
    pub disk: Arc<dyn Disk>,
    pub engine: Arc<dyn Engine>,
}

#[derive(Clone, Debug, Default)]
pub struct NodeOptions {
    pub consensus: ConsensusOptions,
    pub balancer: BalancerOptions,
    pub store: StoreOptions,
    pub namespace: NamespaceOptions,
}

/// Recovers the shards of the node and serves them for as long as the runtime runs.
pub fn start_metadata_plane(resources: PlaneResources, options: NodeOptions) -> Result<Rc<Consensus>, ServerError> {
    let PlaneResources { node, layout, runtime, network, disk, engine } = resources;
    let database = Database::new(runtime.clone(), engine);
    let router = ShardRouter::new(runtime.clone(), network.clone(), layout.clone());
    let consensus = Consensus::open(router.clone(), node, disk.clone(), database.clone(), options.consensus)?;
    let store_options = StoreOptions { is_added_site: layout.is_added_site(node.site), ..options.store };
    let store = Store::new(router.clone(), node.site, &database, consensus.clone(), store_options);
    let chunks = ChunkClient::new(runtime, network, layout, node.site, ChunkOptions::default());
    let latencies = pandofs_namespace::start(&store, chunks.clone(), options.namespace);
    start_balancer(router.clone(), node.site, consensus.clone(), options.balancer);
    register_status_service(&router, node, consensus.clone(), chunks, disk, latencies);
    Ok(consensus)
}

/// Recovers the chunks of the node and serves them for as long as the runtime runs.
pub async fn start_data_plane(resources: PlaneResources) -> Result<Rc<ChunkServer>, ServerError> {
    let PlaneResources { node, layout, runtime, network, disk, engine } = resources;
    let database = Database::new(runtime.clone(), engine);
    ChunkServer::start(runtime, network, layout, node, disk, database).await.map_err(ServerError::DataPlane)
}
