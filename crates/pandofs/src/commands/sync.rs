//! `pandofs sync`.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::{ArgGroup, Args};
use futures_util::future::join_all;
use indicatif::HumanBytes;
use pandofs_dev::UsageError;
use pandofs_fuse::ReplicationError;
use pandofs_monitor::format_duration;
use pandofs_progress::{SITE_QUERY_TIMEOUT, list_active_sites};
use pandofs_progress::{SyncedSite, get_site_progress, wait_for_all_origins};
use pandofs_runtime_host::{Identity, run_with_router};
use pandofs_store::import::list_unimported_sites;
use pandofs_transport::{ShardRouter, SiteId};
use serde::Serialize;

use super::add_site::describe_unimported_sites;
use crate::arguments::{load_cluster, parse_seconds};
use crate::mounted_path::{MountedPath, open_for_any_access};
use crate::output::print_json;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// Wait until everything saved so far, data included, is durable and visible at other sites
#[derive(Args)]
#[command(group(ArgGroup::new("source").required(true)), after_help = "\
Examples:
  pandofs sync results/run-7 --to munich && ssh farm.munich start-analysis
  pandofs sync --cluster /etc/pandofs --timeout 300")]
pub struct SyncCommand {
    /// A file or directory on a mount: wait for all that its site has saved. A file is saved first, as by fsync
    #[arg(group = "source")]
    path: Option<PathBuf>,
    /// Wait for all that any site has saved, with the administrator's credentials in this directory
    #[arg(long, value_name = "DIR", group = "source")]
    cluster: Option<PathBuf>,
    /// Wait only for these sites, separated by commas [default: every site]
    #[arg(long = "to", value_name = "SITE", value_delimiter = ',')]
    site_names: Vec<String>,
    /// Exit with status 1 after this time
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    timeout: Duration,
    /// Print the result for each site as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct SyncReport {
    sites: Vec<SiteReport>,
}

#[derive(Serialize)]
struct SiteReport {
    name: String,
    is_exact: bool,
}

impl SyncCommand {
    pub fn run(self) -> Result<()> {
        let sites = match (&self.path, &self.cluster) {
            (Some(path), _) => self.sync_mount(path),
            (_, Some(cluster_path)) => self.sync_cluster(cluster_path),
            (None, None) => unreachable!("the group `source` is required"),
        }?;
        let sites = sites.into_iter().map(|(name, is_exact)| SiteReport { name, is_exact }).collect();
        if self.json { print_json(&SyncReport { sites }) } else { Ok(()) }
    }

    /// Returns the name of each target, and whether its state is exact.
    fn sync_mount(&self, path: &Path) -> Result<Vec<(String, bool)>> {
        let mounted = MountedPath::open_mount(&path.canonicalize().unwrap_or_else(|_| path.into()))?;
        if mounted.path.is_file() {
            match open_for_any_access(path) {
                // The mount saves its earlier edits anyway. Only the errors of that file are not reported.
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
                file => file.and_then(|file| file.sync_all()).with_context(|| format!("cannot save {path:?}"))?,
            }
        }
        tracing::info!(target: "progress", "waiting for the other sites");
        let result = mounted.query_mount(|mount| mount.wait_for_replication(self.site_names.clone(), self.timeout))?;
        result.map_err(|error| match error {
            ReplicationError::TimedOut(cause) => self.create_timeout_error(&cause),
            ReplicationError::Refused(cause) => anyhow!(cause),
            ReplicationError::UnknownSite { .. } => UsageError(error.to_string()).into(),
        })
    }

    fn sync_cluster(&self, cluster_path: &Path) -> Result<Vec<(String, bool)>> {
        let cluster = load_cluster(cluster_path)?;
        let targets = self.site_names.iter().map(|name| cluster.find_site(name)).collect::<Result<Vec<_>, _>>()?;
        run_with_router(&cluster, Identity::Administrator, async |router| {
            let deadline = router.runtime.get_monotonic_time() + self.timeout;
            tracing::info!(target: "progress", "waiting for every site to report its writes");
            let mut sites = list_active_sites(&router, SITE_QUERY_TIMEOUT.min(self.timeout / 2)).await;
            ensure!(!sites.is_empty(), "the sites have retired each other; stop those that are not to continue");
            let targets = if targets.is_empty() { sites.clone() } else { targets };
            let unimported_sites =
                list_unimported_sites(&router, &sites, SITE_QUERY_TIMEOUT.min(self.timeout / 4)).await;
            let unimported_targets = unimported_sites.iter().filter(|site| targets.contains(site));
            let names = Vec::from_iter(unimported_targets.map(|&site| router.layout.get_site_name(site).into()));
            if let Some(description) = describe_unimported_sites(&names) {
                bail!(description);
            }
            sites.retain(|site| !unimported_sites.contains(site));
            let timeout = deadline.saturating_sub(router.runtime.get_monotonic_time());
            router.runtime.spawn(report_lag(router.clone(), sites.clone(), targets.clone()));
            let result = wait_for_all_origins(&router, &sites, &targets, timeout).await;
            let describe_site = |each: SyncedSite| (router.layout.get_site_name(each.site).into(), each.is_exact);
            result.map(|sites| sites.into_iter().map(describe_site).collect()).map_err(|error| {
                let cause = error.describe_cause(cluster.get_layout());
                if error.is_timeout() { self.create_timeout_error(&cause) } else { anyhow!(cause) }
            })
        })?
    }

    fn create_timeout_error(&self, cause: &str) -> anyhow::Error {
        anyhow!("timed out after {:?}: {cause}", self.timeout)
    }
}

/// Reports the largest lag from `origins` to `targets`, if anything shows or logs progress.
async fn report_lag(router: Rc<ShardRouter>, origins: Vec<SiteId>, targets: Vec<SiteId>) {
    while tracing::enabled!(target: "progress", tracing::Level::INFO) {
        router.runtime.sleep(PROGRESS_INTERVAL).await;
        let sites =
            join_all(origins.iter().map(|&origin| get_site_progress(&router, origin, SITE_QUERY_TIMEOUT))).await;
        let lags = origins
            .iter()
            .zip(&sites)
            .flat_map(|(origin, site)| site.lag.iter().flatten().map(move |lag| (origin, lag)));
        if let Some((&origin, lag)) =
            lags.filter(|(_, lag)| targets.contains(&lag.to)).max_by_key(|(_, lag)| lag.data_age)
        {
            let [origin, target] = [origin, lag.to].map(|site| router.layout.get_site_name(site));
            let (age, size) = (format_duration(lag.data_age.as_secs_f64()), HumanBytes(lag.data_bytes));
            tracing::info!(target: "progress", "{target} is {age} and {size} behind {origin}");
        }
    }
}
