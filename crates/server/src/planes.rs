//! The assembly of the two planes.

use std::rc::Rc;
use std::sync::Arc;

use pandofs_chunks::{ChunkClient, ChunkOptions, ChunkServer, EpochSource};
use pandofs_consensus::{Consensus, ConsensusOptions};
use pandofs_namespace::NamespaceOptions;
use pandofs_namespace::rows::{HISTORY_TAGS, combine_deltas};
use pandofs_progress::list_absent_sites;
use pandofs_runtime::SharedRuntime;
use pandofs_runtime::disk::Disk;
use pandofs_storage::{Database, LsmEngine, LsmOptions, copy_rows_to_history};
use pandofs_store::{Store, StoreOptions, find_attachment_epoch};
use pandofs_transport::{Layout, LoopAddress, Plane, ShardId, ShardRouter, SharedNetwork};

use crate::balancer::{BalancerOptions, start_balancer};
use crate::founding::guard_founding;
use crate::protocol_upgrade::survey_protocol_versions;
use crate::scrub::{ScrubbedTables, run_scrub};
use crate::status::StatusService;
use crate::{DiskMonitor, ServerError};

const ABSENT_SITE_QUERY_TIMEOUT: std::time::Duration = std::time::Duration::from_millis(500);

/// The outside world of one event loop. Loops may share `runtime`, and those of different planes also `network`.
pub struct LoopResources {
    pub address: LoopAddress,
    pub layout: Rc<Layout>,
    pub runtime: SharedRuntime,
    /// Runs the checkpoints and background reads of `engine`.
    pub engine_runtime: SharedRuntime,
    pub network: SharedNetwork,
    pub disk: Arc<dyn Disk>,
    pub engine: Arc<LsmEngine>,
    /// Watches the disks of all event loops of the node.
    pub disk_monitor: Arc<DiskMonitor>,
}

#[derive(Clone, Debug, Default)]
pub struct NodeOptions {
    pub rack: Option<String>,
    pub consensus: ConsensusOptions,
    pub balancer: BalancerOptions,
    pub store: StoreOptions,
    pub namespace: NamespaceOptions,
}

/// The tables in the engine of one event loop.
fn list_tables(layout: &Layout, plane: Plane, loop_index: u8) -> Vec<ShardId> {
    match plane {
        Plane::Metadata => layout.list_shards().filter(|&shard| layout.get_loop_index(shard) == loop_index).collect(),
        Plane::Data => vec![ShardId::TOPOLOGY],
    }
}

/// The options of the engine of one event loop that are equal in production and in simulation.
pub(crate) fn create_engine_options(layout: &Layout, plane: Plane, loop_index: u8) -> LsmOptions {
    let history_combiner = (plane == Plane::Metadata).then_some(combine_deltas as _);
    LsmOptions { shards: list_tables(layout, plane, loop_index), history_combiner, ..LsmOptions::default() }
}

/// Recovers the shards of one event loop and serves them for as long as the runtime runs.
pub fn start_metadata_loop(resources: LoopResources, options: NodeOptions) -> Result<Rc<Consensus>, ServerError> {
    let LoopResources { address, layout, runtime, engine_runtime, network, disk, engine, disk_monitor } = resources;
    // The tables of formats 1 to 3 have no history.
    for shard in list_tables(&layout, Plane::Metadata, address.loop_index) {
        copy_rows_to_history(&*engine, shard, HISTORY_TAGS, options.consensus.checkpoint_dirty_bytes as usize)
            .map_err(|cause| ServerError::Io { path: format!("the table of {shard}").into(), cause })?;
    }
    let database = Database::new(engine_runtime, engine.clone());
    let site = address.node.site;
    let router = ShardRouter::new(runtime.clone(), network.clone(), layout.clone());
    let consensus = Consensus::open(router.clone(), address, disk.clone(), database.clone(), options.consensus)?;
    let store_options = StoreOptions { is_added_site: layout.is_added_site(site), ..options.store };
    let store = Store::new(router.clone(), site, &database, consensus.clone(), store_options);
    runtime.spawn(guard_founding(store.clone(), consensus.clone()));
    let chunks = ChunkClient::new(runtime, network, layout, site, ChunkOptions::default());
    let latencies = pandofs_namespace::start(&store, chunks.clone(), options.namespace);
    if address.loop_index == router.layout.get_loop_index(ShardId::TOPOLOGY) {
        router.runtime.spawn(survey_protocol_versions(router.clone(), address.node));
        start_balancer(router.clone(), site, consensus.clone(), options.balancer);
    }
    let tables = ScrubbedTables::Replicas { router: router.clone(), node: address.node };
    router.runtime.spawn(run_scrub(router.runtime.clone(), engine, tables));
    StatusService {
        router,
        address,
        rack: options.rack,
        consensus: consensus.clone(),
        chunks,
        disk,
        disk_monitor,
        latencies,
    }
    .register_handler();
    Ok(consensus)
}

/// Recovers the chunks of the node and serves them for as long as the runtime runs.
pub async fn start_data_plane(
    resources: LoopResources,
    further_disks: Vec<Arc<dyn Disk>>,
) -> Result<Rc<ChunkServer>, ServerError> {
    let LoopResources { address, layout, runtime, engine_runtime, network, disk, engine, .. } = resources;
    let database = Database::new(engine_runtime, engine.clone());
    runtime.spawn(run_scrub(runtime.clone(), engine, ScrubbedTables::ChunkIndex));
    let (router, site) = (ShardRouter::new(runtime.clone(), network.clone(), layout.clone()), address.node.site);
    let epoch_router = router.clone();
    let epoch_source: EpochSource =
        Rc::new(move |epoch| Box::pin(find_attachment_epoch(epoch_router.clone(), site, epoch)));
    let server = ChunkServer::start(
        runtime,
        network,
        layout,
        address.node,
        [vec![disk], further_disks].concat(),
        database,
        epoch_source,
    )
    .await
    .map_err(ServerError::DataPlane)?;
    server.set_absent_site_source(Box::new(move || {
        let (router, silence) = (router.clone(), ChunkOptions::default().read_timeout);
        Box::pin(async move { list_absent_sites(&router, site, silence, ABSENT_SITE_QUERY_TIMEOUT).await })
    }));
    Ok(server)
}
