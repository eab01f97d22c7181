//! Cuts the last site of a local cluster off from the others.

use anyhow::{Context, Result, ensure};
use pandofs_dev::{DevCluster, UsageError};
use pandofs_transport::SiteId;

use crate::driver::Group;

/// Heals the network when dropped, so that a failed run leaves no partition.
pub struct Isolation<'a> {
    pub cluster: DevCluster,
    pub connected_sites: &'a [SiteId],
    isolated_site_name: &'a str,
}

impl<'a> Isolation<'a> {
    /// Changes nothing yet.
    pub fn new(group: &'a Group) -> Result<Self> {
        let cluster = DevCluster::open(group.cluster.get_path()).context("this workload partitions the cluster")?;
        let (&isolated_site, connected_sites) = group.sites.split_last().expect("a cluster has a site");
        ensure!(!connected_sites.is_empty(), UsageError("this workload needs a cluster of two sites or more".into()));
        let isolated_site_name = group.cluster.get_layout().get_site_name(isolated_site);
        Ok(Self { cluster, connected_sites, isolated_site_name })
    }

    pub fn isolate_site(&self) -> Result<()> {
        self.cluster.partition_sites(&[vec![self.isolated_site_name]])
    }
}

impl Drop for Isolation<'_> {
    fn drop(&mut self) {
        drop(self.cluster.heal_network());
    }
}
