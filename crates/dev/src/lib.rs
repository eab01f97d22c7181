//! The local cluster launcher and WAN emulator.
//!
//! A local cluster is a cluster directory with these additions:
//!
//! | Path | Content |
//! |---|---|
//! | `cluster.json` | Sites, mounts and nodes, for scripts |
//! | `dev.json`, `dev.lock` | The launcher's state, and the lock that serialises changes to it |
//! | `data/NODE/` | The data directory of each node |
//! | `logs/` | One log file per process |
//! | `mounts/SITE-INDEX/` | The mount points |
//! | `wan.sock` | The emulator's control socket |
//!
//! ```no_run
//! # fn main() -> anyhow::Result<()> {
//! let cluster = pandofs_dev::DevCluster::open("cluster".as_ref())?;
//! cluster.partition_sites(&[vec!["austin", "munich"], vec!["sydney"]])?;
//! cluster.heal_network()?;
//! # Ok(())
//! # }
//! ```

mod added_sites;
mod cluster;
mod launch;
mod mount;
mod poll;
mod ports;
mod process;
mod readiness;
mod settings;
mod state;
mod wan;

pub use cluster::{DevCluster, NodeAction};
pub use launch::start_cluster;
pub use mount::{MountProcess, remove_stale_mount};
pub use settings::{SITE_NAMES, SettingsRequest};
pub use state::{ClusterSummary, NodeSummary, SiteSummary};
pub use wan::run_emulator;

/// The cause of an error that lies in the arguments of a command.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(pub String);
