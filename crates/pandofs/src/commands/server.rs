//! `pandofs server`.

use anyhow::{Context, Result};
use clap::Args;
use nix::sys::stat::{Mode, umask};
use pandofs_runtime_host::warn_about_socket_buffers;
use pandofs_server::run_node;

use crate::arguments::ClusterArgument;

/// Run one node, until it is stopped
///
/// After SIGTERM, the node hands over its leaderships and exits. Any other signal is safe too, because everything that
/// a node has acknowledged is durable, but delays calls until the next election.
#[derive(Args)]
#[command(after_help = "Example:\n  pandofs server --cluster /etc/pandofs --node austin-0")]
pub struct ServerCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The name of the node in the cluster file
    #[arg(long)]
    node: String,
}

impl ServerCommand {
    pub fn run(self) -> Result<()> {
        // The data directory holds the names and contents of all users' files.
        umask(Mode::S_IRWXG | Mode::S_IRWXO);
        let cluster = self.cluster.load()?;
        // Behind a gateway, the long connections are those of the gateway.
        if let sites @ [_, _, ..] = &cluster.get_config().sites[..]
            && sites.iter().any(|site| site.gateway.is_none())
        {
            warn_about_socket_buffers();
        }
        run_node(&cluster, cluster.find_node(&self.node)?).with_context(|| format!("node {}", self.node))
    }
}
