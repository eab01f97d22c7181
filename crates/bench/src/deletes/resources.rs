//! The memory and disk use of a local cluster over time.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Mutex;
use std::time::Instant;

use anyhow::Result;
use pandofs_dev::DevCluster;
use pandofs_transport::SiteId;
use serde::Serialize;

use crate::driver::Worker;

#[derive(Clone, Debug, Serialize)]
pub struct ResourceSample {
    pub stage: String,
    /// Since the start of the run.
    pub seconds: u64,
    /// The largest resident set of any node at the sites that stay connected.
    pub max_node_rss_mib: u64,
    /// The data directories of all nodes of all sites.
    pub disk_mib: u64,
}

pub struct ResourceLog<'a> {
    cluster: &'a DevCluster,
    connected_sites: &'a [SiteId],
    start: Instant,
    samples: Mutex<Vec<ResourceSample>>,
}

impl<'a> ResourceLog<'a> {
    pub fn new(cluster: &'a DevCluster, connected_sites: &'a [SiteId]) -> Self {
        Self { cluster, connected_sites, start: Instant::now(), samples: Mutex::default() }
    }

    /// Does nothing unless `worker` is the coordinator.
    pub async fn record_sample(&self, worker: &Worker, stage: impl Into<String>) -> Result<()> {
        if !worker.is_coordinator() {
            return Ok(());
        }
        let (sites, seconds) = (self.cluster.load_summary()?.sites, self.start.elapsed().as_secs());
        let connected_nodes = self.connected_sites.iter().flat_map(|site| &sites[site.to_index()].nodes);
        let max_node_rss_mib = connected_nodes.filter_map(|node| read_rss_kib(node.pid?)).max().unwrap_or(0) >> 10;
        let nodes = sites.into_iter().flat_map(|site| site.nodes);
        let measure = move || nodes.map(|node| measure_allocated_bytes(&node.data_directory)).sum::<u64>();
        let disk_mib = worker.runtime.run_blocking(measure).await >> 20;
        let sample = ResourceSample { stage: stage.into(), seconds, max_node_rss_mib, disk_mib };
        self.samples.lock().expect("no worker has panicked").push(sample);
        Ok(())
    }

    /// Records a sample at the start of each tenth of a loop of `step_count` steps.
    pub async fn record_progress(&self, worker: &Worker, stage: &str, index: u64, step_count: u64) -> Result<()> {
        let tenth = index * 10 / step_count;
        if index == (tenth * step_count).div_ceil(10) {
            self.record_sample(worker, format!("{stage} {}%", tenth * 10)).await?;
        }
        Ok(())
    }

    pub fn into_samples(self) -> Vec<ResourceSample> {
        self.samples.into_inner().expect("no worker has panicked")
    }
}

fn read_rss_kib(pid: i32) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    text.split_once("VmRSS:")?.1.split_whitespace().next()?.parse().ok()
}

/// Files that the node deletes meanwhile are left out.
fn measure_allocated_bytes(directory: &Path) -> u64 {
    let measure_entry = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => measure_allocated_bytes(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.blocks() * 512),
    };
    fs::read_dir(directory).into_iter().flatten().flatten().map(measure_entry).sum()
}
