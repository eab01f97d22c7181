//! `pandofs status`.

mod text;

use anyhow::Result;
use clap::Args;
use pandofs_monitor::collect_report;
use pandofs_runtime_host::{Identity, run_with_router};

use crate::arguments::ClusterArgument;
use crate::output::{print_json, print_line};

/// Show the health of each site, the replication lag between sites, and what to do about each problem
///
/// The lag from one site to another is what the second would lack if the first were lost now. The exit status is 0
/// whenever a report is printed, whatever its verdict.
#[derive(Args)]
#[command(after_help = "\
Examples:
  pandofs status --cluster /etc/pandofs
  pandofs status --cluster /etc/pandofs --json")]
pub struct StatusCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// Print one JSON object, in which an unknown value is null
    #[arg(long)]
    json: bool,
}

impl StatusCommand {
    pub fn run(self) -> Result<()> {
        let cluster = self.cluster.load()?;
        let report = run_with_router(&cluster, Identity::Administrator, async |router| collect_report(&router).await)?;
        if self.json { print_json(&report) } else { print_line(text::format_report(&report)) }
    }
}
