//! One node, assembled from the other crates.
//!
//! A node has one event loop for file data and one or more for metadata, which share neither storage nor memory.
//! [`start_data_plane`] and [`start_metadata_loop`] build them from injected interfaces,
//! so `run_node` and `SimulatedCluster` run the same code.

mod accepted_loss;
mod balancer;
#[cfg(feature = "production")]
mod chunk_directories;
#[cfg(feature = "production")]
mod data_directory;
mod disk_health;
mod founding;
mod planes;
#[cfg(feature = "production")]
mod production;
mod protocol_upgrade;
#[cfg(feature = "production")]
mod restart;
mod scrub;
#[cfg(feature = "production")]
mod shutdown;
#[cfg(feature = "simulation")]
mod simulation;
mod site_import;
mod status;

use std::io;
use std::path::PathBuf;

pub use accepted_loss::{AcceptedLoss, accept_loss};
pub use balancer::BalancerOptions;
#[cfg(feature = "production")]
pub use data_directory::adopt_data_directory;
pub use disk_health::{DiskHealth, DiskMonitor, DiskRole};
pub use founding::{Founding, SiteSurvey, create_site, survey_site};
pub use pandofs_chunks::ChunkStatus;
use pandofs_consensus::ConsensusError;
pub use pandofs_consensus::{ConsensusStatus, GroupStatus};
pub use pandofs_namespace::{CallLatencies, LatencyHistogram};
pub use planes::{LoopResources, NodeOptions, start_data_plane, start_metadata_loop};
#[cfg(feature = "production")]
pub use production::run_node;
#[cfg(feature = "simulation")]
pub use simulation::{LoopStorage, NodeStorage, SimulatedCluster};
pub use site_import::{SiteImportError, import_added_site};
pub use status::{NodeStatus, find_slow_nodes, get_node_status};

/// How long a planned stop waits for other nodes to take its leaderships.
#[cfg(any(feature = "production", feature = "simulation"))]
const HANDOVER_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error("{}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("cannot use the data directory {}: {reason}", path.display())]
    DataDirectory { path: PathBuf, reason: String },
    #[error(transparent)]
    Consensus(#[from] ConsensusError),
    #[error("cannot start the data plane: {0}")]
    DataPlane(io::Error),
    #[error("the node has stopped: {0}")]
    Stopped(String),
    #[cfg(feature = "production")]
    #[error(transparent)]
    Host(#[from] pandofs_runtime_host::HostError),
}
