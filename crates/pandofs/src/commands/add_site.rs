//! `pandofs site add` and `pandofs site import`.

use std::cell::Cell;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use pandofs_runtime_host::{Identity, run_with_router};
use pandofs_server::import_added_site;

use crate::arguments::ClusterArgument;
use crate::output::print_line;

/// Append a site to the cluster file, and issue the certificates of its nodes
///
/// It needs certificates/authority.key, and contacts no node. `site import` is the second step.
#[derive(Args)]
#[command(after_help = r#"Example:
  pandofs site add --cluster authority haifa.toml

The file holds the keys of one site:
  name = "haifa"
  nodes = [
    { name = "haifa-0", address = "10.6.0.10:7100", data_address = "10.6.0.10:7101" },
    { name = "haifa-1", address = "10.6.0.11:7100", data_address = "10.6.0.11:7101" },
    { name = "haifa-2", address = "10.6.0.12:7100", data_address = "10.6.0.12:7101" },
  ]"#)]
pub struct AddCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The name and the nodes of the site, in TOML
    #[arg(value_name = "FILE")]
    site_file: PathBuf,
}

/// Copy a snapshot of a peer to an added site, which then serves calls
///
/// Every node of every site must be running with the new cluster file. The import ends when all sites have merged the writes in
/// the snapshot. The site fetches file data in the background, and `sync` waits for that. After a failure, run the same command again.
#[derive(Args)]
#[command(after_help = "Example:\n  pandofs site import --cluster /etc/pandofs haifa --from munich")]
pub struct ImportCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// A site that `site add` has appended
    site: String,
    /// The site to copy
    #[arg(long = "from", value_name = "PEER")]
    source: String,
}

impl AddCommand {
    pub fn run(self) -> Result<()> {
        let mut cluster = self.cluster.load_exclusive()?;
        let site = cluster.append_site_from_file(&self.site_file)?;
        let name = cluster.get_layout().get_site_name(site);
        print_line(format_args!(
            "Added {name} to the cluster file. Next:\n\
             1. Copy cluster.toml to every node, and restart the nodes of each site one at a time.\n\
             2. Run `pandofs certificate export` for each node of {name}, copy that to its machine, and start it.\n\
             3. Run `pandofs site import --cluster DIR {name} --from PEER`."
        ))
    }
}

impl ImportCommand {
    pub fn run(self) -> Result<()> {
        let cluster = self.cluster.load()?;
        let (site, source) = (cluster.find_site(&self.site)?, cluster.find_site(&self.source)?);
        let row_count = Cell::new(0);
        tracing::info!(target: "progress", "taking a snapshot of {}", self.source);
        let report_rows = |page_row_count| {
            row_count.update(|count| count + page_row_count);
            tracing::info!(target: "progress", "{} rows copied from {}", row_count.get(), self.source);
        };
        let result = run_with_router(&cluster, Identity::Administrator, async |router| {
            import_added_site(&router, site, source, &report_rows).await
        })?;
        result.with_context(|| format!("cannot import {}", self.site))?;
        print_line(format_args!(
            "{} serves calls. Rows copied: {}. `pandofs sync` waits until it holds all file data.",
            self.site,
            row_count.get()
        ))
    }
}

/// `None` if `names` is empty.
pub fn describe_unimported_sites(names: &[String]) -> Option<String> {
    let description = "serves no calls and blocks garbage collection until `pandofs site import` has finished";
    let lines: Vec<_> = names.iter().map(|name| format!("{name} {description}")).collect();
    (!lines.is_empty()).then(|| lines.join("\n"))
}
