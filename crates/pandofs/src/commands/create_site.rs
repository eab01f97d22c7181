//! `pandofs site create`.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Args;
use pandofs_cluster_config::{Authority, ClusterDirectory};
use pandofs_runtime_host::{Identity, run_with_router};
use pandofs_server::{Founding, SiteSurvey, create_site, survey_site};
use pandofs_transport::{ShardRouter, SiteId};

use crate::arguments::{ClusterArgument, parse_seconds};
use crate::output::print_line;

/// Let the empty nodes of a new cluster's site start to serve calls
///
/// Empty nodes cannot tell their first start from one after their disks were erased, so they wait for this command. It needs the
/// directory that `init` created and every node of SITE, and works once for each site. To rebuild a site that has lost all its
/// data, use `site retire` and `site add` instead.
#[derive(Args)]
#[command(after_help = "Example:\n  pandofs site create --cluster authority austin munich")]
pub struct CreateCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// Sites of the cluster file that `init` was given
    #[arg(value_name = "SITE", required = true)]
    sites: Vec<String>,
    /// How long to wait for the nodes of a site, and then for its start
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_seconds)]
    timeout: Duration,
}

impl CreateCommand {
    pub fn run(self) -> Result<()> {
        let cluster = self.cluster.load_exclusive()?;
        Authority::load(&cluster)?;
        let sites = self.sites.iter().map(|name| cluster.find_site(name)).collect::<Result<Vec<_>, _>>()?;
        run_with_router(&cluster, Identity::Administrator, async |router| {
            for site in sites {
                self.create_new_site(&cluster, &router, site).await?;
            }
            Ok(())
        })?
    }

    async fn create_new_site(&self, cluster: &ClusterDirectory, router: &ShardRouter, site: SiteId) -> Result<()> {
        let (name, permit_path) = (cluster.get_layout().get_site_name(site), cluster.get_creation_permit_path(site));
        ensure!(!cluster.get_layout().is_added_site(site), "{name} is an added site; run `pandofs site import`");
        ensure!(
            permit_path.exists(),
            "{name} was created before; if it has lost all its data, retire it and add a site under a new name"
        );
        let survey = survey_site(router, site, self.timeout).await;
        if let SiteSurvey::SilentNodes(nodes) = &survey {
            let configs = nodes.iter().filter_map(|&node| cluster.get_config().find_node(node));
            let names = Vec::from_iter(configs.map(|config| &*config.name));
            bail!("cannot create {name}: no answer from {}", names.join(", "));
        }
        let founding = if cluster.has_original_creation_permit(site) { Founding::First } else { Founding::Unproven };
        cluster.consume_creation_permit(site)?;
        ensure!(survey == SiteSurvey::Empty, "{name} was created before, and its nodes have data");
        ensure!(
            create_site(router, site, founding, self.timeout).await,
            "{name} has not started; it does once its nodes reach each other. If they restart before that, \
             create the empty file {permit_path:?} and repeat this command"
        );
        print_line(format_args!("Created {name}."))?;
        if founding == Founding::Unproven && cluster.get_layout().sites.len() > 1 {
            print_line(format_args!(
                "The cluster directory was copied or changed since `init`, or its machine has restarted, so {name} may have been created \
                 before. Its writes reach no other site until all sites have been created and have answered."
            ))?;
        }
        Ok(())
    }
}
