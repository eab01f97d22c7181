//! `pandofs sync`.

use std::time::Duration;

use anyhow::{Result, anyhow};
use clap::Args;
use pandofs_host::{Identity, run_with_router};
use pandofs_store::progress::{SyncError, wait_for_replication};
use pandofs_store::retirement::{SITE_QUERY_TIMEOUT, list_active_sites};
use pandofs_transport::Layout;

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
        let result = run_with_router(&cluster, Identity::Administrator, async |router| {
            let deadline = router.runtime.get_monotonic_time() + self.timeout;
            let sites = list_active_sites(&router, SITE_QUERY_TIMEOUT.min(self.timeout / 2)).await;
            let timeout = deadline.saturating_sub(router.runtime.get_monotonic_time());
            wait_for_replication(&router, &sites, &sites, timeout).await
        })?;
        let describe_error = |error| describe_sync_error(cluster.get_layout(), error);
        result.map_err(|error| anyhow!("timed out after {:?}: {}", self.timeout, describe_error(error)))
    }
}

pub fn describe_sync_error(layout: &Layout, error: SyncError) -> String {
    let get_name = |site| layout.get_site_name(site);
    match error {
        SyncError::Unavailable { site, shard } => format!("{shard} of {} has no reachable leader", get_name(site)),
        SyncError::Behind { site, origin } => {
            format!("{} does not yet hold all writes of {}", get_name(site), get_name(origin))
        }
    }
}
