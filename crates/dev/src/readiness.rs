//! Waiting until a cluster serves requests.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use pandofs_cluster::ClusterDirectory;
use pandofs_host::{Identity, run_with_router};
use pandofs_store::progress::get_site_progress;

const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(500);

/// Waits until every shard of every site has a leader. An error from `check_processes` ends the wait early.
pub fn wait_for_leaders(
    cluster: &ClusterDirectory,
    timeout: Duration,
    check_processes: impl Fn() -> Result<()>,
) -> Result<()> {
    let (layout, deadline) = (cluster.get_layout(), Instant::now() + timeout);
    run_with_router(cluster, Identity::Administrator, async |router| {
        loop {
            let sites =
                join_all(layout.list_sites().map(|site| get_site_progress(&router, site, ATTEMPT_TIMEOUT))).await;
            check_processes()?;
            let mut sites = layout.list_sites().zip(&sites);
            let Some((site, shard)) =
                sites.find_map(|(site, progress)| Some((site, progress.unavailable_shards.first()?)))
            else {
                return Ok(());
            };
            let (site_name, logs) = (layout.get_site_name(site), cluster.get_path().join("logs"));
            ensure!(Instant::now() < deadline, "{shard} of {site_name} has no leader after {timeout:?}; see {logs:?}");
        }
    })?
}
