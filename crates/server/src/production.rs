//! A node as a process: one thread per event loop, on sockets and files.
//!
//! Everything acknowledged is durable, so the process can be killed at any time. SIGTERM only spares the site an election.

use std::fs::File;
use std::future::pending;
use std::io::ErrorKind;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use futures_util::future::{Either, select};
use pandofs_cluster_config::{ClusterConfig, ClusterDirectory, NodeConfig};
use pandofs_runtime::SharedRuntime;
use pandofs_runtime::codec::encode;
use pandofs_runtime::counters::read_counters;
use pandofs_runtime_host::{HostDisk, HostError, HostNetwork, LoopQueues, run_on_runtime, serve_revocations};
use pandofs_storage::{LsmEngine, LsmOptions, SpaceLedger};
use pandofs_transport::{LoopAddress, NEWEST_PROTOCOL_VERSION, NodeId, Plane, ProtocolGate, Request, Role, Service};
use tokio::sync::{Barrier, SetOnce};

use crate::chunk_directories::{ChunkDirectory, open_chunk_directories};
use crate::data_directory::{DataDirectory, NodeIdentity, attach_path};
use crate::planes::create_engine_options;
use crate::restart::{restart_process, start_restart_thread};
use crate::shutdown::shut_down_on_sigterm;
use crate::{DiskMonitor, DiskRole, LoopResources, NodeOptions, ServerError, start_data_plane, start_metadata_loop};

/// That of a main thread.
const STACK_BYTES: usize = 8 << 20;

/// Runs `node` until one of its event loops fails. Succeeds after SIGTERM.
pub fn run_node(cluster: &ClusterDirectory, node: NodeId) -> Result<(), ServerError> {
    cluster.get_credential_files(Role::Node(node)).check_certificate().map_err(HostError::from)?;
    start_restart_thread().map_err(|error| ServerError::Stopped(format!("cannot start a thread: {error}")))?;
    let identity = NodeIdentity::load(cluster, node)?;
    let directory = DataDirectory::open(&cluster.get_data_directory(node), &identity)?;
    let (disk_monitor, paths) = (Arc::default(), cluster.list_chunk_directories(node));
    let chunk_directories = open_chunk_directories(&directory, &paths, &identity, &disk_monitor)?;
    cluster.load_revocation_file(&cluster.get_data_directory(node)).map_err(HostError::from)?;
    if directory.get_protocol_marker_path().exists() {
        cluster.load_protocol_gate().map_err(HostError::from)?.open();
    }
    let metadata_loop_count = cluster.get_layout().event_loop_count;
    let host = NodeHost {
        cluster,
        node,
        directory,
        chunk_directories,
        disk_monitor,
        space_ledger: Arc::default(),
        data_plane_started: Barrier::new(usize::from(metadata_loop_count) + 1),
        handover_ended: Barrier::new(metadata_loop_count.into()),
        result: SetOnce::new(),
    };
    thread::scope(|scope| {
        for (plane, loop_count) in [(Plane::Data, 1), (Plane::Metadata, metadata_loop_count)] {
            for queues in LoopQueues::create_connected(loop_count) {
                let name = format!("{plane:?}-{}", queues.loop_index).to_lowercase();
                let (host, builder) = (&host, thread::Builder::new().name(name).stack_size(STACK_BYTES));
                if let Err(error) = builder.spawn_scoped(scope, move || host.run_loop(plane, queues)) {
                    host.stop_node(Err(ServerError::Stopped(format!("cannot start a thread: {error}"))));
                }
            }
        }
    });
    host.result.into_inner().expect("an event loop ends only with a result")
}

struct NodeHost<'a> {
    cluster: &'a ClusterDirectory,
    node: NodeId,
    directory: DataDirectory,
    chunk_directories: Vec<ChunkDirectory>,
    disk_monitor: Arc<DiskMonitor>,
    /// For the engines of the metadata loops.
    space_ledger: Arc<SpaceLedger>,
    data_plane_started: Barrier,
    handover_ended: Barrier,
    /// That of the first event loop to end, which stops the others.
    result: SetOnce<Result<(), ServerError>>,
}

impl NodeHost<'_> {
    fn stop_node(&self, result: Result<(), ServerError>) {
        drop(self.result.set(result));
    }

    fn run_loop(&self, plane: Plane, queues: LoopQueues) {
        let run_until_stopped = async |runtime| {
            let serve_plane = async {
                self.stop_node(match plane {
                    Plane::Data => self.serve_data(runtime, queues).await,
                    Plane::Metadata => self.serve_metadata(runtime, queues).await,
                });
            };
            select(pin!(serve_plane), pin!(self.result.wait())).await;
        };
        if catch_unwind(AssertUnwindSafe(|| run_on_runtime(run_until_stopped))).is_err() {
            self.stop_node(Err(ServerError::Stopped("an event loop panicked".into())));
        }
    }

    async fn open_resources(
        &self,
        runtime: SharedRuntime,
        plane: Plane,
        queues: LoopQueues,
    ) -> Result<LoopResources, ServerError> {
        let [disk_path, engine_path] = self.directory.get_loop_paths(plane, queues.loop_index);
        let options = create_engine_options(self.cluster.get_layout(), plane, queues.loop_index);
        // A process writes less than one run in each microsecond.
        let min_run_id = runtime.get_wall_time() / 1000;
        let space_ledger = if plane == Plane::Metadata { self.space_ledger.clone() } else { Arc::default() };
        let options = LsmOptions { restart_process, min_run_id, space_ledger, ..options };
        let [disk_role, engine_role] = match plane {
            Plane::Metadata => [DiskRole::Log, DiskRole::Tables],
            Plane::Data => [DiskRole::Chunks, DiskRole::ChunkIndex],
        };
        let open_disk = |role, path| HostDisk::open(path).map(|disk| self.disk_monitor.watch_disk(role, disk));
        let engine = open_disk(engine_role, &engine_path)
            .and_then(|disk| LsmEngine::open(disk, &options))
            .map_err(attach_path(&engine_path))?;
        Ok(LoopResources {
            address: LoopAddress { node: self.node, loop_index: queues.loop_index },
            layout: Rc::new(self.cluster.get_layout().clone()),
            engine_runtime: runtime.clone(),
            runtime,
            disk_monitor: self.disk_monitor.clone(),
            disk: open_disk(disk_role, &disk_path).map_err(attach_path(&disk_path))?,
            engine: Arc::new(engine),
            network: HostNetwork::listen_on_loop(self.cluster, self.node, plane, queues).await?,
        })
    }

    async fn serve_data(&self, runtime: SharedRuntime, queues: LoopQueues) -> Result<(), ServerError> {
        let resources = self.open_resources(runtime, Plane::Data, queues).await?;
        let further_disks = self.chunk_directories.iter().map(|directory| directory.disk.clone()).collect();
        let (_network, server) = (resources.network.clone(), start_data_plane(resources, further_disks).await?);
        if self.chunk_directories.len() < self.cluster.list_chunk_directories(self.node).len() {
            server.record_absent_disk();
        }
        self.data_plane_started.wait().await;
        pending().await
    }

    async fn serve_metadata(&self, runtime: SharedRuntime, queues: LoopQueues) -> Result<(), ServerError> {
        self.data_plane_started.wait().await;
        let is_first_loop = queues.loop_index == 0;
        let resources = self.open_resources(runtime.clone(), Plane::Metadata, queues).await?;
        if is_first_loop {
            serve_revocations(runtime.clone(), resources.network.clone(), self.cluster, self.node);
            let gate = resources.network.get_protocol_gate().clone();
            runtime.spawn(store_protocol_marker(runtime.clone(), gate, self.directory.get_protocol_marker_path()));
            let report_counters = |Request { responder, .. }| responder(Ok(encode(&read_counters())));
            resources.network.register_handler(Service::Counters, Rc::new(report_counters));
        }
        let rack = self.cluster.get_config().find_node(self.node).and_then(NodeConfig::get_rack);
        let options = NodeOptions { rack, ..create_loop_options(self.cluster.get_config()) };
        let consensus = start_metadata_loop(resources, options)?;
        if is_first_loop {
            tracing::info!(node = self.cluster.get_node_name(self.node), "node started");
        }
        let shutdown = pin!(shut_down_on_sigterm(&runtime, &consensus, &self.handover_ended));
        match select(pin!(consensus.wait_for_failure()), shutdown).await {
            Either::Left((failure, _)) => Err(ServerError::Stopped(failure)),
            Either::Right((result, _)) => result,
        }
    }
}

/// Without the marker, a restarted node learns the state of the gate from its first connection.
async fn store_protocol_marker(runtime: SharedRuntime, gate: ProtocolGate, path: PathBuf) {
    gate.wait_until_open().await;
    match runtime.run_blocking(move || File::create_new(path)?.sync_all()).await {
        Ok(()) => tracing::info!("all nodes speak protocol version {NEWEST_PROTOCOL_VERSION}"),
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        Err(error) => tracing::warn!("cannot record protocol version {NEWEST_PROTOCOL_VERSION}: {error}"),
    }
}

/// The event loops divide the node's limits on memory and log size between them.
fn create_loop_options(config: &ClusterConfig) -> NodeOptions {
    let (mut options, loop_count) = (NodeOptions::default(), u64::from(config.event_loop_count));
    options.consensus.checkpoint_dirty_bytes = (u64::from(config.tuning.write_buffer_mib) << 20) / loop_count;
    options.consensus.checkpoint_log_bytes /= loop_count;
    options.consensus.retained_log_bytes /= loop_count;
    options.consensus.snapshot_bytes_per_second = u64::from(config.tuning.snapshot_mib_per_second) << 20;
    options.namespace.takes_scheduled_snapshots = config.tuning.scheduled_snapshots;
    options.balancer.dead_node_timeout = Duration::from_secs(config.tuning.dead_node_seconds.into());
    options
}
