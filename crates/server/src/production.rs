//! A node as a process: one thread per plane, on sockets and files.
//!
//! Everything acknowledged is durable, so the process can be killed at any time. SIGTERM only spares the site an election.

use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use futures_util::future::{Either, select};
use pandofs_cluster::ClusterDirectory;
use pandofs_host::{HostDisk, HostError, HostNetwork, run_on_runtime, serve_revocations};
use pandofs_lsm::LsmEngine;
use pandofs_runtime::SharedRuntime;
use pandofs_transport::{NodeId, Plane, Role};
use tokio::sync::oneshot;

use crate::data_directory::{DataDirectory, NodeIdentity, attach_path};
use crate::shutdown::shut_down_on_sigterm;
use crate::{NodeOptions, PlaneResources, ServerError, start_data_plane, start_metadata_plane};

/// Runs `node` on the calling thread and one more. Succeeds after SIGTERM.
pub fn run_node(cluster: &ClusterDirectory, node: NodeId) -> Result<(), ServerError> {
    cluster.get_credential_files(Role::Node(node)).check_certificate().map_err(HostError::from)?;
    let identity = NodeIdentity {
        cluster_id: cluster.load_cluster_id().map_err(HostError::from)?,
        node_name: cluster.get_node_name(node).into(),
        layout: cluster.get_layout().clone(),
    };
    let directory = DataDirectory::open(&cluster.get_data_directory(node), &identity)?;
    cluster.load_revocation_file(&cluster.get_data_directory(node)).map_err(HostError::from)?;
    let host = &NodeHost { cluster, node, directory };
    // Each plane stops when the other has dropped its end of a channel.
    let (ready_sender, ready_receiver) = oneshot::channel();
    thread::scope(|scope| {
        let data_plane = move || run_on_runtime(async |runtime| host.run_data_plane(runtime, ready_sender).await);
        let builder = thread::Builder::new().name("data-plane".into());
        builder.spawn_scoped(scope, data_plane).map_err(ServerError::DataPlane)?;
        run_on_runtime(async |runtime| {
            let data_plane_stop = ready_receiver.await.map_err(|_| create_data_plane_error())??;
            host.run_metadata_plane(runtime, data_plane_stop).await
        })
    })
}

fn create_data_plane_error() -> ServerError {
    ServerError::Stopped("the data plane panicked".into())
}

/// Resolves when the data plane has stopped, and stops the data plane when it is dropped.
type StopReceiver = oneshot::Receiver<Infallible>;

struct NodeHost<'a> {
    cluster: &'a ClusterDirectory,
    node: NodeId,
    directory: DataDirectory,
}

impl NodeHost<'_> {
    async fn open_resources(&self, runtime: SharedRuntime, plane: Plane) -> Result<PlaneResources, ServerError> {
        let [disk_path, engine_path] = self.directory.get_plane_paths(plane);
        // `HostDisk::open` makes the engine's directory durable.
        let engine = HostDisk::open(&engine_path)
            .and_then(|_| LsmEngine::open(&engine_path))
            .map_err(attach_path(&engine_path))?;
        Ok(PlaneResources {
            node: self.node,
            layout: Rc::new(self.cluster.get_layout().clone()),
            runtime,
            disk: HostDisk::open(&disk_path).map_err(attach_path(&disk_path))?,
            engine: Arc::new(engine),
            network: HostNetwork::listen(self.cluster, self.node, plane).await?,
        })
    }

    async fn run_data_plane(&self, runtime: SharedRuntime, ready: oneshot::Sender<Result<StopReceiver, ServerError>>) {
        let started = async {
            let resources = self.open_resources(runtime, Plane::Data).await?;
            Ok((resources.network.clone(), start_data_plane(resources).await?))
        };
        let (mut stop_sender, stop_receiver) = oneshot::channel();
        match started.await {
            Ok(_running) => {
                drop(ready.send(Ok(stop_receiver)));
                stop_sender.closed().await;
            }
            Err(error) => drop(ready.send(Err(error))),
        }
    }

    async fn run_metadata_plane(
        &self,
        runtime: SharedRuntime,
        data_plane_stop: StopReceiver,
    ) -> Result<(), ServerError> {
        let mut options = NodeOptions::default();
        options.consensus.checkpoint_dirty_bytes = u64::from(self.cluster.get_config().tuning.write_buffer_mib) << 20;
        let tuning = &self.cluster.get_config().tuning;
        options.consensus.snapshot_bytes_per_second = u64::from(tuning.snapshot_mib_per_second) << 20;
        options.balancer.dead_node_timeout = Duration::from_secs(tuning.dead_node_seconds.into());
        let resources = self.open_resources(runtime.clone(), Plane::Metadata).await?;
        serve_revocations(runtime.clone(), resources.network.clone(), self.cluster, self.node);
        let consensus = start_metadata_plane(resources, options)?;
        let shutdown = pin!(shut_down_on_sigterm(&runtime, &consensus));
        tracing::info!(node = self.cluster.get_node_name(self.node), "node started");
        match select(select(pin!(consensus.wait_for_failure()), data_plane_stop), shutdown).await {
            Either::Left((Either::Left((failure, _)), _)) => Err(ServerError::Stopped(failure)),
            Either::Left(_) => Err(create_data_plane_error()),
            Either::Right((result, _)) => result,
        }
    }
}
