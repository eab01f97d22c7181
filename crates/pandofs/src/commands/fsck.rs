//! `pandofs fsck`.

use std::rc::Rc;

use anyhow::{Result, anyhow, ensure};
use clap::Args;
use futures_util::future::try_join_all;
use pandofs_fsck::{ClusterReport, SiteReport, check_cluster};
use pandofs_progress::{SITE_QUERY_TIMEOUT, SyncError, get_site_position, list_active_sites};
use pandofs_runtime_host::{Identity, run_with_router};
use pandofs_transport::ShardRouter;

use super::add_site::describe_unimported_sites;
use crate::arguments::ClusterArgument;
use crate::output::{escape_path, format_table, print_json, print_line};

/// Check one snapshot of each site, without blocking writers
///
/// Exits with status 1 if a site has a violation or cannot be read. The digests of the sites are equal once writes have
/// stopped and `sync` has returned.
#[derive(Args)]
#[command(after_help = "Example:\n  pandofs fsck --cluster /etc/pandofs --json")]
pub struct FsckCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl FsckCommand {
    pub fn run(self) -> Result<()> {
        let cluster = self.cluster.load()?;
        let report = run_with_router(&cluster, Identity::Administrator, async |router| {
            check_site_list(&router).await.map_err(|error| anyhow!(error.describe_cause(&router.layout)))?;
            anyhow::Ok(check_cluster(&router).await)
        })??;
        if self.json { print_json(&report) } else { print_line(format_report(&report)) }?;
        let failed_sites = report.sites.iter().filter(|site| !site.violations.is_empty());
        let names: Vec<_> = failed_sites.map(|site| site.name.as_str()).collect();
        ensure!(names.is_empty(), "the check failed at {}", names.join(", "));
        Ok(())
    }
}

/// Fails if the report would omit a site that the cluster file lacks.
async fn check_site_list(router: &Rc<ShardRouter>) -> Result<(), SyncError> {
    let check_site = async |site| match get_site_position(router, site, SITE_QUERY_TIMEOUT).await {
        Ok(position) => position.check_layout(site, &router.layout),
        Err(_) => Ok(()),
    };
    try_join_all(list_active_sites(router, SITE_QUERY_TIMEOUT).await.into_iter().map(check_site)).await.map(drop)
}

fn format_report(report: &ClusterReport) -> String {
    let format_site = |site: &SiteReport| match (site.entry_count, &site.tree_digest) {
        (Some(entry_count), Some(digest)) => {
            [site.name.clone(), entry_count.to_string(), site.violation_count.to_string(), digest.clone()]
        }
        _ => [&site.name, "unknown", "unknown", "unknown"].map(String::from),
    };
    let mut sections =
        vec![format_table(["SITE", "ENTRIES", "VIOLATIONS", "TREE DIGEST"], report.sites.iter().map(format_site))];
    let mut splits = Vec::new();
    for site in &report.sites {
        splits.extend(site.split_directories.iter().map(|split| {
            let path = format!("/{}", escape_path(&split.path));
            [site.name.clone(), split.entry_count.to_string(), split.shard_count.to_string(), path]
        }));
    }
    if !splits.is_empty() {
        sections.push(format_table(["SITE", "ENTRIES", "SHARDS", "SPLIT DIRECTORY"], splits));
    }
    sections.push(match (report.is_clean(), report.are_digests_equal()) {
        (true, true) => "All sites hold the same valid tree.".into(),
        (true, false) => {
            "Each site holds a valid tree. The trees differ, as they do until all writes are replicated.".into()
        }
        (false, _) => Vec::from_iter(report.list_problems()).join("\n"),
    });
    sections.extend(describe_unimported_sites(&report.unimported_sites));
    sections.join("\n\n")
}
