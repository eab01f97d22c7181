//! `pandofs site create`.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Args;
use pandofs_cluster_config::Authority;
use pandofs_runtime_host::{Identity, run_with_router};
use pandofs_server::{CreationError, create_site};

use crate::arguments::{ClusterArgument, parse_seconds};
use crate::output::print_line;

/// Let the empty nodes of a new cluster's site start to serve calls
///
/// Empty nodes cannot tell their first start from one after their disks were erased, so they wait for this command. It needs
/// certificates/authority.key and every node of SITE, and changes nothing if one of them has data. To rebuild a site that has
/// lost all its data, use `site retire` and `site add` instead.
#[derive(Args)]
#[command(after_help = "Example:\n  pandofs site create --cluster authority austin munich")]
pub struct CreateCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// Sites of the cluster file that `init` was given
    #[arg(value_name = "SITE", required = true)]
    sites: Vec<String>,
    /// Exit with status 1 if a site has not started within this time
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_seconds)]
    timeout: Duration,
}

impl CreateCommand {
    pub fn run(self) -> Result<()> {
        let cluster = self.cluster.load()?;
        // Only the master copy of the cluster file is certain to list every node.
        Authority::load(&cluster)?;
        for name in &self.sites {
            let site = cluster.find_site(name)?;
            ensure!(!cluster.get_layout().is_added_site(site), "{name} is an added site; run `pandofs site import`");
            run_with_router(&cluster, Identity::Administrator, async |router| {
                match create_site(&router, site, self.timeout).await {
                    Ok(true) => print_line(format_args!("Created {name}.")),
                    Ok(false) => print_line(format_args!("{name} exists already.")),
                    Err(CreationError::NoLeader) => bail!("{name} has not started; its nodes must reach each other"),
                    Err(CreationError::SilentNodes(nodes)) => {
                        let configs = nodes.iter().filter_map(|&node| cluster.get_config().find_node(node));
                        let names = Vec::from_iter(configs.map(|config| &*config.name));
                        bail!("cannot create {name}: no answer from {}", names.join(", "))
                    }
                }
            })??;
        }
        Ok(())
    }
}
