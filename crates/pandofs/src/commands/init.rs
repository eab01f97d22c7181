//! `pandofs init`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use pandofs_cluster_config::ClusterDirectory;

use crate::output::print_line;

/// Create a cluster directory, with a certificate authority, from a cluster file
///
/// The directory holds every key of the cluster. Keep it private, and back it up.
#[derive(Args)]
#[command(after_help = r#"Example:
  pandofs init --cluster authority cluster.toml

A cluster file lists each site, and at least three nodes for each:
  format_version = 1

  [[sites]]
  name = "austin"
  nodes = [
    { name = "austin-0", address = "10.1.0.10:7100", data_address = "10.1.0.10:7101" },
    { name = "austin-1", address = "10.1.0.11:7100", data_address = "10.1.0.11:7101" },
    { name = "austin-2", address = "10.1.0.12:7100", data_address = "10.1.0.12:7101" },
  ]"#)]
pub struct InitCommand {
    /// The cluster directory to create
    #[arg(long, value_name = "DIR")]
    cluster: PathBuf,
    /// The cluster file, in TOML
    #[arg(value_name = "FILE")]
    cluster_file: PathBuf,
}

impl InitCommand {
    pub fn run(self) -> Result<()> {
        let cluster = ClusterDirectory::initialize_from_file(&self.cluster, &self.cluster_file)?;
        let node_count: usize = cluster.get_layout().sites.iter().map(|site| site.node_names.len()).sum();
        print_line(format_args!(
            "Created {:?}. Run `pandofs certificate export` for each of its {node_count} nodes, start them, and run `pandofs site create`.",
            self.cluster
        ))
    }
}
