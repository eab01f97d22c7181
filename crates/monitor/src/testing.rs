//! Sample reports.

use std::time::Duration;

use pandofs_runtime::disk::DiskUsage;
use pandofs_server::{CallLatencies, ChunkStatus, ConsensusStatus, DiskHealth, NodeStatus};
use pandofs_transport::{NodeState as Membership, ShardId};

use crate::collection::find_smallest_lag;
use crate::{LagReport, LossReport, NodeReport, NodeState, SiteReport};

const SITE_NAMES: [&str; 5] = ["austin", "munich", "bengaluru", "hsinchu", "sydney"];
const ISOLATION_SECONDS: f64 = 300.0;

/// Healthy sites that lag by 0.25 s and 2 KiB.
pub fn create_sites(site_count: usize, node_count: usize) -> Vec<SiteReport> {
    let names = &SITE_NAMES[..site_count];
    let create_lag = |to: &&str| LagReport {
        to: to.to_string(),
        metadata_seconds: Some(0.125),
        complete_seconds: Some(0.25),
        data_seconds: Some(0.25),
        data_bytes: Some(2048),
        bytes_per_second: Some(0),
        drain_seconds: None,
    };
    let create_site = |name: &&str| {
        let lag = Vec::from_iter(names.iter().filter(|to| *to != name).map(create_lag));
        SiteReport {
            name: name.to_string(),
            healthy: true,
            tombstone_count: Some(7),
            file_count: Some(1200),
            directory_count: Some(30),
            potential_loss: find_smallest_lag(&lag),
            lag,
            unavailable_shards: Vec::new(),
            awaited_nodes: Vec::new(),
            degraded_shards: Vec::new(),
            rack_dependent_shard_count: 0,
            silent_sites: Some(Vec::new()),
            blocking_sites: Some(Vec::new()),
            job_failure: None,
            snapshot_bytes: None,
            recovery_bytes: None,
            damaged_file_count: Some(0),
            is_audit_due: false,
            awaited_sites: Some(Vec::new()),
            restored_sites: Some(Vec::new()),
            emptied_sites: Vec::new(),
            unfinished_retirements: Some(Vec::new()),
            is_importing: false,
            has_unlisted_peer: false,
            blocking_holders: Some(Vec::new()),
            nodes: (0..node_count).map(|index| create_node(format!("{name}-{index}"))).collect(),
        }
    };
    names.iter().map(create_site).collect()
}

fn create_node(name: String) -> NodeReport {
    let data = Some(ChunkStatus { stored_bytes: 4096, is_balanced: true, ..ChunkStatus::default() });
    let disk = Some(DiskUsage { total_bytes: 1000, available_bytes: 750 });
    let certificate_expires_at = Some(u32::MAX.into());
    let status = Some(NodeStatus {
        program_version: "1.0.0".into(),
        uptime: Duration::from_secs(10),
        site_count: SITE_NAMES.len(),
        rack: None,
        consensus: ConsensusStatus::default(),
        unreachable_nodes: Default::default(),
        disk_usage: disk,
        disk_health: DiskHealth::default(),
        chunks: data,
        links: Vec::new(),
        latencies: CallLatencies::default(),
        certificate_expires_at,
    });
    let (state, membership) = (NodeState::Up, Membership::Active);
    NodeReport {
        name,
        state,
        membership,
        unreachable_nodes: Vec::new(),
        is_slow: false,
        has_outdated_cluster_file: false,
        rack: None,
        replica_count: 13,
        data,
        disk,
        disk_health: Some(DiskHealth::default()),
        certificate_expires_at,
        status,
    }
}

/// Cuts `isolated_names` off from the other sites, for five minutes.
pub fn isolate_sites(sites: &mut [SiteReport], isolated_names: &[&str]) {
    for site in sites {
        let is_isolated = |name: &str| isolated_names.contains(&name);
        let mut silent_sites = Vec::new();
        for lag in site.lag.iter_mut().filter(|lag| is_isolated(&lag.to) != is_isolated(&site.name)) {
            (lag.metadata_seconds, lag.data_seconds) = (Some(ISOLATION_SECONDS), Some(ISOLATION_SECONDS));
            silent_sites.push(lag.to.clone());
        }
        site.potential_loss = find_smallest_lag(&site.lag);
        (site.silent_sites, site.blocking_sites) = (Some(silent_sites.clone()), Some(silent_sites));
    }
}

pub fn stop_node(node: &mut NodeReport) {
    (node.state, node.data, node.disk) = (NodeState::Unreachable, None, None);
    (node.disk_health, node.certificate_expires_at, node.status) = (None, None, None);
}

/// Makes `site` unreachable since five minutes ago.
pub fn stop_site(site: &mut SiteReport) {
    site.nodes.iter_mut().for_each(stop_node);
    for lag in &mut site.lag {
        (lag.metadata_seconds, lag.data_seconds, lag.data_bytes) = (None, None, None);
    }
    (site.healthy, site.unavailable_shards) = (false, (0..13).map(ShardId).collect());
    (site.tombstone_count, site.file_count, site.directory_count) = (None, None, None);
    (site.silent_sites, site.blocking_sites, site.restored_sites, site.awaited_sites) = Default::default();
    site.potential_loss = Some(LossReport { seconds: ISOLATION_SECONDS, bytes: None });
}
