//! `pandofs restore`.

use std::path::PathBuf;

use anyhow::{Result, bail};
use clap::Subcommand;
use pandofs_server::adopt_data_directory;

use crate::arguments::ClusterArgument;
use crate::output::print_line;

/// Continue from a backup of all data directories, as a new cluster
///
/// The new cluster has its own certificate authority, so it refuses every node and mount that has seen a later state. Both
/// steps work offline. To rebuild one of several sites, use `site retire` and `site add` instead.
#[derive(Subcommand)]
#[command(after_help = "\
Examples:
  pandofs restore cluster --cluster authority --to new-authority
  pandofs restore node --cluster /etc/pandofs austin-0")]
pub enum RestoreCommand {
    /// Create the cluster directory of the restored cluster, with a new id and new certificates
    #[command(after_help = "Example:\n  pandofs restore cluster --cluster authority --to new-authority")]
    Cluster {
        #[command(flatten)]
        cluster: ClusterArgument,
        /// The cluster directory to create
        #[arg(long = "to", value_name = "DIR")]
        target: PathBuf,
    },
    /// Make the restored data directories of stopped nodes belong to the restored cluster
    #[command(after_help = "Example:\n  pandofs restore node --cluster /etc/pandofs austin-0")]
    Node {
        #[command(flatten)]
        cluster: ClusterArgument,
        /// Nodes whose data directories are on this machine
        #[arg(value_name = "NODE", required = true)]
        names: Vec<String>,
    },
}

impl RestoreCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Cluster { cluster, target } => {
                cluster.load()?.create_restored_cluster(&target)?;
                print_line(format_args!(
                    "Created {target:?}. Run `pandofs certificate export` from it for each node and client, \
                     and then `pandofs restore node` on the machine of each restored node."
                ))
            }
            Self::Node { cluster, names } => {
                let cluster = cluster.load()?;
                let nodes = names.iter().map(|name| cluster.find_node(name)).collect::<Result<Vec<_>, _>>()?;
                if let Some(&node) = nodes.iter().find(|&&node| cluster.get_config().is_replaced(node)) {
                    let name = cluster.get_node_name(node);
                    bail!(
                        "the cluster file gives the addresses of {name} to a later node, so nothing would connect to {name}. If the \
                         backup precedes the removal of {name}, delete the `added_nodes` entries that are newer than the backup from \
                         the cluster file, and export the directories again. Otherwise do not restore {name}"
                    );
                }
                nodes.into_iter().try_for_each(|node| {
                    adopt_data_directory(&cluster, node)?;
                    print_line(format_args!("{} belongs to the restored cluster.", cluster.get_node_name(node)))
                })
            }
        }
    }
}
