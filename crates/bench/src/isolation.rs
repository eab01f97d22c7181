//! Cuts the last site off from the others: through the WAN emulator of a local cluster, or else through the operator.

use std::io;
use std::thread;

use anyhow::{Result, ensure};
use pandofs_dev::{DevCluster, UsageError};
use pandofs_transport::SiteId;
use tokio::sync::oneshot;

use crate::driver::Group;

/// Heals a local cluster when dropped, so that a failed run leaves no partition.
pub struct Isolation<'a> {
    /// `None` unless `dev up` created the cluster.
    pub cluster: Option<DevCluster>,
    pub connected_sites: &'a [SiteId],
    isolated_site_name: &'a str,
}

impl<'a> Isolation<'a> {
    /// Changes nothing yet.
    pub fn new(group: &'a Group) -> Result<Self> {
        let cluster = DevCluster::open(group.cluster.get_path()).ok();
        let (&isolated_site, connected_sites) = group.sites.split_last().expect("a cluster has a site");
        ensure!(!connected_sites.is_empty(), UsageError("this workload needs a cluster of two sites or more".into()));
        let isolated_site_name = group.cluster.get_layout().get_site_name(isolated_site);
        Ok(Self { cluster, connected_sites, isolated_site_name })
    }

    pub async fn isolate_site(&self) -> Result<()> {
        let name = self.isolated_site_name;
        match &self.cluster {
            Some(cluster) => cluster.partition_sites(&[vec![name]]),
            None => {
                prompt_operator(&format!("Cut the nodes of {name} off from the other sites, then press Enter.")).await
            }
        }
    }

    pub async fn heal_network(&self) -> Result<()> {
        match &self.cluster {
            Some(cluster) => cluster.heal_network(),
            None => prompt_operator("Press Enter, then end the partition at once.").await,
        }
    }
}

impl Drop for Isolation<'_> {
    fn drop(&mut self) {
        drop(self.cluster.as_ref().map(DevCluster::heal_network));
    }
}

/// Waits for a line on standard input, and ignores its content.
async fn prompt_operator(prompt: &str) -> Result<()> {
    eprintln!("{prompt}");
    let (sender, receiver) = oneshot::channel();
    thread::spawn(|| drop(sender.send(io::stdin().read_line(&mut String::new()))));
    let message = "the cluster is not local, so the operator makes the partition, but standard input has ended";
    ensure!(receiver.await?? > 0, UsageError(message.into()));
    Ok(())
}
