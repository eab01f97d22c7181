//! `pandofs sync`.

use std::time::Duration;

use anyhow::{Result, anyhow};
use clap::Args;
use pandofs_host::{Identity, run_with_router};
use pandofs_store::progress::{SyncError, wait_for_replication};

use crate::arguments::{ClusterArgument, parse_seconds};

/// Wait until everything saved so far, data included, is durable and visible at every site
#[derive(Args)]
#[command(after_help = "Example:\n  pandofs sync --cluster /etc/pandofs --timeout 300")]
pub struct SyncCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// Exit with status 1 after this time
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    timeout: Duration,
}

impl SyncCommand {
    pub fn run(self) -> Result<()> {
        let cluster = self.cluster.load()?;
        let layout = cluster.get_layout();
        let sites: Vec<_> = layout.list_sites().collect();
        let result = run_with_router(&cluster, Identity::Administrator, async |router| {
            wait_for_replication(&router, &sites, &sites, self.timeout).await
        })?;
        let get_name = |site| layout.get_site_name(site);
        let cause = match result {
            Ok(()) => return Ok(()),
            Err(SyncError::Unavailable { site, shard }) => {
                format!("{shard} of {} has no reachable leader", get_name(site))
            }
            Err(SyncError::Behind { site, origin }) => {
                format!("{} does not yet hold all writes of {}", get_name(site), get_name(origin))
            }
        };
        Err(anyhow!("timed out after {:?}: {cause}", self.timeout))
    }
}
