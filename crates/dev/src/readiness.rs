//! Waiting until started nodes serve requests.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use pandofs_cluster_config::ClusterDirectory;
use pandofs_progress::get_site_progress;
use pandofs_runtime_host::{Identity, run_with_router};
use pandofs_server::{Founding, NodeStatus, SiteSurvey, create_site, get_node_status, survey_site};
use pandofs_store::wait_for_verification;
use pandofs_transport::{NodeId, SiteId};

use crate::process::Startup;

/// Of each step of a start. It covers the replay of a long log on a busy machine.
pub const STARTUP_TIMEOUT: Duration = Duration::from_secs(180);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
/// A site that was restored from a backup is never verified, which `status` reports.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(25);
const CONCURRENT_QUERY_COUNT: usize = 16;

/// Waits until the status of each node satisfies `is_ready`. Fails at once if one of them exits.
pub fn wait_for_nodes(
    cluster: &ClusterDirectory,
    startups: &[(NodeId, Startup)],
    is_ready: impl Fn(&NodeStatus) -> bool,
) -> Result<()> {
    let deadline = Instant::now() + STARTUP_TIMEOUT;
    run_with_router(cluster, Identity::Administrator, async |router| {
        let ready_count = Cell::new(0);
        let wait_for_node = async |(node, startup): &(NodeId, Startup)| {
            while !get_node_status(&router, *node, ATTEMPT_TIMEOUT).await.is_ok_and(|status| is_ready(&status)) {
                startups.iter().try_for_each(|(_, startup)| startup.check_running())?;
                ensure!(Instant::now() < deadline, startup.create_timeout_error(STARTUP_TIMEOUT));
                router.runtime.sleep(POLL_INTERVAL).await;
            }
            ready_count.update(|count| count + 1);
            tracing::info!(target: "progress", "{} of {} nodes are ready", ready_count.get(), startups.len());
            Ok(())
        };
        stream::iter(startups).map(&wait_for_node).buffer_unordered(CONCURRENT_QUERY_COUNT).try_collect().await
    })?
}

/// Creates the sites that have never been created. Returns all sites except those whose nodes were all wiped later.
pub fn create_new_sites(cluster: &ClusterDirectory, startups: &[(NodeId, Startup)]) -> Result<Vec<SiteId>> {
    wait_for_nodes(cluster, startups, |_| true)?;
    let layout = cluster.get_layout();
    run_with_router(cluster, Identity::Administrator, async |router| {
        let create_if_new = async |site| {
            let name = layout.get_site_name(site);
            if layout.is_added_site(site) {
                return Ok(Some(site));
            }
            if cluster.get_creation_permit_path(site).exists() {
                // In this order an interrupted start can be repeated. No mount uses the site in between.
                let is_created = create_site(&router, site, Founding::First, STARTUP_TIMEOUT).await;
                ensure!(is_created, "{name} has not started after {STARTUP_TIMEOUT:?}");
                cluster.consume_creation_permit(site)?;
                return Ok(Some(site));
            }
            let is_empty = survey_site(&router, site, Duration::ZERO).await == SiteSurvey::Empty;
            if is_empty {
                tracing::warn!("all nodes of {name} were wiped, so it serves no calls; retire it unless that is done");
            }
            Ok((!is_empty).then_some(site))
        };
        let results = join_all(layout.list_sites().map(create_if_new)).await;
        let sites: Vec<_> = results.into_iter().filter_map(Result::transpose).collect::<Result<_>>()?;
        ensure!(!sites.is_empty(), "all nodes were wiped, and a site is created only once; use another directory");
        Ok(sites)
    })?
}

/// Waits until the leader of every shard of `sites` answers, and until a partition would hold back no site's writes.
pub fn wait_for_leaders(cluster: &ClusterDirectory, sites: &[SiteId]) -> Result<()> {
    let layout = cluster.get_layout();
    let progresses = run_with_router(cluster, Identity::Administrator, async |router| {
        let progresses = join_all(sites.iter().map(|&site| get_site_progress(&router, site, STARTUP_TIMEOUT))).await;
        let verification = wait_for_verification(&router, sites.iter().copied());
        let _ = router.runtime.run_with_timeout(VERIFICATION_TIMEOUT, verification).await;
        progresses
    })?;
    for (&site, progress) in sites.iter().zip(progresses) {
        if let Some(shard) = progress.unavailable_shards.first() {
            let logs = cluster.get_path().join("logs");
            bail!(
                "{shard} of {} has no leader after {STARTUP_TIMEOUT:?}; the logs are in {logs:?}",
                layout.get_site_name(site)
            );
        }
    }
    Ok(())
}
