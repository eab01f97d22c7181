//! The production runtime, disk and network.
//!
//! ```no_run
//! # fn main() -> Result<(), pandofs_runtime_host::HostError> {
//! use pandofs_runtime_host::{Identity, run_with_router};
//!
//! let cluster = pandofs_cluster_config::ClusterDirectory::load("cluster".as_ref())?;
//! let site_count = run_with_router(&cluster, Identity::Administrator, async |router| router.layout.sites.len())?;
//! # Ok(())
//! # }
//! ```

mod bulk_connection;
mod busy_polling;
mod calls;
mod connect_limit;
mod connection;
mod cycles;
mod disk;
mod dispatch;
mod frame;
mod gateway;
mod handshake;
mod idle_cores;
mod listener;
mod load;
mod log_writer;
mod loopback;
mod network;
mod peer;
mod peer_certificate;
mod rejection_log;
mod reloading_key;
mod reserved_threads;
mod revocation;
mod runtime;
mod send_queue;
mod socket;
mod socket_buffers;
mod socket_writer;
mod turns;
mod uncached;

use std::rc::Rc;

pub use busy_polling::BusyPoller;
pub use disk::HostDisk;
pub use gateway::GatewayPreamble;
pub use loopback::LoopQueues;
pub use network::{HostNetwork, Identity};
use pandofs_cluster_config::{ClusterDirectory, ClusterError};
use pandofs_runtime::SharedRuntime;
use pandofs_transport::ShardRouter;
pub use reserved_threads::ReservedThreads;
pub use revocation::{exchange_revocations, follow_revocations, serve_revocations};
pub use runtime::{run_on_runtime, run_with_thread_limit};
pub use socket_buffers::warn_about_socket_buffers;

#[derive(Debug, thiserror::Error)]
pub enum HostError {
    #[error(transparent)]
    Cluster(#[from] ClusterError),
    #[error("invalid certificate or private key: {0}")]
    Credentials(rustls::Error),
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: String, cause: std::io::Error },
}

/// A router with its own connections and clock. Connections are opened on first use.
pub fn create_router(
    runtime: SharedRuntime,
    cluster: &ClusterDirectory,
    identity: Identity,
) -> Result<Rc<ShardRouter>, HostError> {
    cluster.select_credential_files(identity.get_role()).check_certificate()?;
    Ok(ShardRouter::new(runtime, HostNetwork::new(cluster, identity)?, Rc::new(cluster.get_layout().clone())))
}

/// [`run_on_runtime`] and [`create_router`] in one call.
pub fn run_with_router<T>(
    cluster: &ClusterDirectory,
    identity: Identity,
    main: impl AsyncFnOnce(Rc<ShardRouter>) -> T,
) -> Result<T, HostError> {
    run_with_thread_limit(runtime::CLIENT_BLOCKING_THREAD_LIMIT, async |runtime| {
        let router = create_router(runtime.clone(), cluster, identity)?;
        let output = main(router.clone()).await;
        // Files that `main` has dropped are saved and unlocked in the background.
        let _ = runtime.run_with_timeout(std::time::Duration::from_secs(15), router.wait_for_cleanups()).await;
        Ok(output)
    })
}
