//! `pandofs node`.

use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use pandofs_cluster_config::{ClusterDirectory, NodeConfig};
use pandofs_runtime_host::{Identity, run_with_router};
use pandofs_transport::{MapChange, NodeId, NodeState, ShardRouter, SiteId, SiteMap};

use super::accept_loss::AcceptLossCommand;
use super::ok_to_stop::OkToStopCommand;
use crate::arguments::{ClusterArgument, parse_seconds};
use crate::output::print_line;

const CHANGE_TIMEOUT: Duration = Duration::from_secs(30);

/// Add, restart or remove the nodes of a site while it serves calls
#[derive(Subcommand)]
#[command(after_help = "\
Examples:
  pandofs node ok-to-stop --cluster /etc/pandofs austin-1
  pandofs node remove --cluster /etc/pandofs austin-1")]
pub enum NodeCommand {
    Add(AddCommand),
    /// Move all replicas and file data off a node, and wait until it holds nothing
    #[command(after_help = "Example:\n  pandofs node drain --cluster /etc/pandofs austin-1")]
    Drain(DrainArguments),
    /// Drain a node, running or dead, and then remove it permanently
    #[command(after_help = "Example:\n  pandofs node remove --cluster /etc/pandofs austin-1")]
    Remove(DrainArguments),
    OkToStop(OkToStopCommand),
    AcceptLoss(AcceptLossCommand),
}

/// Append a node to the cluster file, issue its certificate, and register it with its site
///
/// The node receives its share of the site once `pandofs server` runs it. The command can be repeated.
#[derive(Args)]
#[command(after_help = "\
Example:
  pandofs node add --cluster authority --site austin austin-3 --address 10.0.0.13:7100 --data-address 10.0.0.13:7101")]
pub struct AddCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The site that the node joins
    #[arg(long)]
    site: String,
    /// A name that the cluster has never used
    name: String,
    /// Where the node listens for metadata
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// Where the node listens for file data
    #[arg(long, value_name = "HOST:PORT")]
    data_address: String,
    /// Absolute, or relative to the node's cluster directory [default: data/NAME]
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// A further directory for file data, on a disk of its own; can be repeated
    #[arg(long = "chunk-directory", value_name = "DIR")]
    chunk_directories: Vec<PathBuf>,
    /// Required if the other nodes of the site have racks
    #[arg(long, value_name = "NAME")]
    rack: Option<String>,
}

#[derive(Args)]
pub struct DrainArguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The name of the node in the cluster file
    name: String,
    /// Fail after this long; the site continues to drain the node
    #[arg(long, value_name = "SECONDS", default_value = "3600", value_parser = parse_seconds)]
    timeout: Duration,
}

impl NodeCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Add(command) => command.run(),
            Self::OkToStop(command) => command.run(),
            Self::AcceptLoss(command) => command.run(),
            Self::Drain(arguments) => {
                arguments.drain_node()?;
                print_line(format_args!("Drained {}. `pandofs node remove` removes it.", arguments.name))
            }
            Self::Remove(arguments) => {
                let (cluster, node, drain_epoch) = arguments.drain_node()?;
                let map = change_map(&cluster, node, &MapChange::RemoveNode { node_index: node.index })?;
                let name = &arguments.name;
                let advice = match map.nodes[usize::from(node.index)].chunk_epoch >= drain_epoch {
                    true => "It has handed over all its data. Stop its process, delete its data directory,",
                    false => {
                        "It did not answer, so its data was rebuilt from the other replicas. If another node \
                              failed at the same time, keep its data directory. Stop its process,"
                    }
                };
                print_line(format_args!(
                    "Removed {name}. {advice} and run `pandofs certificate revoke` for node-{name}."
                ))
            }
        }
    }
}

fn change_map(cluster: &ClusterDirectory, node: NodeId, change: &MapChange) -> Result<Rc<SiteMap>> {
    let send_change = async |router: Rc<ShardRouter>| router.change_map(node.site, change, CHANGE_TIMEOUT).await;
    Ok(run_with_router(cluster, Identity::Administrator, send_change)??)
}

/// Fails if the site has registered a node that the cluster file lacks, because an index could then name the wrong node.
/// Returns the names of the nodes that only the cluster file has.
pub(super) fn check_cluster_file(cluster: &ClusterDirectory, site_name: &str) -> Result<Vec<String>> {
    let site = cluster.find_site(site_name)?;
    let map =
        run_with_router(cluster, Identity::Administrator, async |router| router.membership.refresh_map(site).await)?;
    for (index, record) in (0..).zip(&map.nodes) {
        let is_listed =
            cluster.get_config().find_node(NodeId { site, index }).is_some_and(|node| node.name == record.name);
        ensure!(
            is_listed,
            "the cluster file lacks node {}, or lists it out of order; use the copy to which that node was added",
            record.name
        );
    }
    Ok(cluster.get_config().list_site_nodes(site).skip(map.nodes.len()).map(|(_, node)| node.name.clone()).collect())
}

/// Whether other nodes than `name` have any of `addresses`, and all of those are removed nodes of `site`.
fn is_reusing_addresses(cluster: &ClusterDirectory, site: SiteId, name: &str, addresses: [&str; 2]) -> Result<bool> {
    let map =
        run_with_router(cluster, Identity::Administrator, async |router| router.membership.refresh_map(site).await)?;
    let is_removed = |node: NodeId| {
        node.site == site && map.find_node(node.index).is_some_and(|record| record.state == NodeState::Removed)
    };
    let is_holder = |config: &NodeConfig| config.name != name && config.has_any_address(addresses);
    let mut holders = cluster.get_config().list_nodes().filter(|(_, config)| is_holder(config)).peekable();
    Ok(holders.peek().is_some() && holders.all(|(node, _)| is_removed(node)))
}

impl AddCommand {
    fn run(self) -> Result<()> {
        let Self { cluster, site, name, address, data_address, data_directory, chunk_directories, rack } = self;
        let mut cluster = cluster.load_exclusive()?;
        // A client refuses a site that lacks several nodes of its cluster file.
        let unregistered_names = check_cluster_file(&cluster, &site)?;
        if let Some(previous) = unregistered_names.first().filter(|_| cluster.find_node(&name).is_err()) {
            bail!("no node of {site} that answers has registered {previous}; repeat `pandofs node add` for it first");
        }
        let reuses_addresses =
            is_reusing_addresses(&cluster, cluster.find_site(&site)?, &name, [&address, &data_address])?;
        let config = NodeConfig {
            name: name.clone(),
            address,
            data_address,
            data_directory,
            chunk_directories,
            rack,
            reuses_addresses,
        };
        let node =
            cluster.append_node(cluster.find_site(&site)?, &config).with_context(|| format!("cannot add {name}"))?;
        change_map(&cluster, node, &config.create_addition(node.index))
            .with_context(|| format!("{name} is in the cluster file, but is not registered; repeat the command"))?;
        print_line(format_args!(
            "Added {name}. Run `pandofs certificate export` for node-{name}, copy that to its machine, and start it."
        ))
    }
}

impl DrainArguments {
    /// Also returns the first epoch of the chunk nodes that is known not to include the node.
    fn drain_node(&self) -> Result<(ClusterDirectory, NodeId, u64)> {
        let cluster = self.cluster.load()?;
        let node = cluster.find_node(&self.name)?;
        check_cluster_file(&cluster, cluster.get_layout().get_site_name(node.site))?;
        let mut map = change_map(&cluster, node, &MapChange::DrainNode { node_index: node.index })?;
        let mut drain_epoch = None;
        let result = run_with_router(&cluster, Identity::Administrator, async |router| {
            let wait_until_vacant = async {
                loop {
                    let is_excluded = !map.chunk_nodes.current.contains(&node.index);
                    drain_epoch = drain_epoch.or(is_excluded.then_some(map.chunk_nodes.epoch));
                    if map.is_vacant(node.index) {
                        break;
                    }
                    let replica_count = map.count_replicas(node.index);
                    tracing::info!(target: "progress", "moving {replica_count} replicas and the file data off {}", self.name);
                    map = router.membership.wait_for_newer_map(node.site, map.version).await;
                }
            };
            router.runtime.run_with_timeout(self.timeout, wait_until_vacant).await
        })?;
        result.with_context(|| {
            let replica_count = map.count_replicas(node.index);
            format!("{} still holds file data or {replica_count} replicas after {:?}", self.name, self.timeout)
        })?;
        Ok((cluster, node, drain_epoch.expect("a vacant node is not among the chunk nodes")))
    }
}
