//! Adding a site to a local cluster. The emulator's ports depend on the number of sites, so all processes are restarted.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use pandofs_cluster_config::{ClusterDirectory, NodeConfig, SiteConfig};
use pandofs_progress::list_active_sites;
use pandofs_runtime_host::{Identity, run_with_router};
use pandofs_server::import_added_site;
use pandofs_store::import::list_unimported_sites;
use pandofs_transport::{SiteId, SiteLayout};

use crate::cluster::stop_cluster;
use crate::readiness::STARTUP_TIMEOUT;
use crate::state::{State, lock_directory};
use crate::{ClusterSummary, DevCluster, SettingsRequest, start_cluster};

/// Covers the first elections after a start. An unimported site does not answer, so the query takes all of it.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(4);

impl DevCluster {
    /// Appends the site `name`, and restarts the cluster from the `pandofs` binary `executable`, which imports the site.
    pub fn add_site(self, name: &str, executable: &Path) -> Result<ClusterSummary> {
        let lock = lock_directory(&self.directory)?;
        let mut state = State::load(&self.directory)?;
        // The start replaces these addresses.
        let create_node = |name| NodeConfig {
            address: format!("{name}.invalid:1"),
            data_address: format!("{name}.invalid:2"),
            data_directory: None,
            chunk_directories: Vec::new(),
            rack: None,
            reuses_addresses: false,
            name,
        };
        let SiteLayout { name, node_names, .. } = SiteLayout::create_uniform(name, state.settings.node_count);
        let nodes = node_names.into_iter().map(create_node).collect();
        let site = SiteConfig { name: name.clone(), gateway: None, is_added: true, nodes };
        let site = ClusterDirectory::load_exclusive(&self.directory)?.append_site(site)?;
        if site.to_index() == state.settings.get_total_site_count() {
            state.settings.added_site_names.push(name);
        }
        stop_cluster(&self.directory, &mut state)?;
        drop(lock);
        start_cluster(&self.directory, executable, &SettingsRequest::default())
    }
}

/// Imports each site that awaits it from the first site that is not retired.
pub fn import_added_sites(cluster: &ClusterDirectory, sites: &[SiteId]) -> Result<()> {
    let layout = cluster.get_layout();
    run_with_router(cluster, Identity::Administrator, async |router| {
        for site in list_unimported_sites(&router, sites, STARTUP_TIMEOUT).await {
            let source =
                *list_active_sites(&router, ELECTION_TIMEOUT).await.first().context("all sites are retired")?;
            let result = import_added_site(&router, site, source, &|_| {}).await;
            result.with_context(|| format!("cannot import {}", layout.get_site_name(site)))?;
        }
        Ok(())
    })?
}
