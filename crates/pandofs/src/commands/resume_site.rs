//! `pandofs site resume`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use pandofs_runtime_host::{Identity, run_with_router};
use pandofs_store::accept_history;

use crate::arguments::{ClusterArgument, parse_seconds};
use crate::output::print_line;

/// Let a restarted site send its writes although some sites have not answered
///
/// A site whose nodes were all stopped cannot tell whether it was restored from a backup, until every other site has answered.
/// Use this only if no node of SITE was emptied or restored. Otherwise the sites that merge its writes may have to be rebuilt.
#[derive(Args)]
#[command(after_help = "Example:\n  pandofs site resume --cluster /etc/pandofs austin")]
pub struct ResumeCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The site that waits, as `status` names it
    #[arg(value_name = "SITE")]
    site: String,
    /// Exit with status 1 if the site does not answer within this time
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = parse_seconds)]
    timeout: Duration,
}

impl ResumeCommand {
    pub fn run(self) -> Result<()> {
        let (cluster, name) = (self.cluster.load()?, &self.site);
        let site = cluster.find_site(name)?;
        let send_request = async |router| accept_history(&router, site, self.timeout).await;
        let result = run_with_router(&cluster, Identity::Administrator, send_request)?;
        let is_accepted = result.with_context(|| format!("the topology shard of {name} has no reachable leader"))?;
        ensure!(is_accepted, "{name} is retired, or is refused as restored from a backup");
        print_line(format!("{name} sends its writes."))
    }
}
