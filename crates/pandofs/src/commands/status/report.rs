//! The status of a cluster, as `--json` prints it. A missing answer is `None`.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, join3};
use futures_util::lock::Mutex;
use pandofs_client::{Client, Credentials};
use pandofs_server::{ChunkStatus, get_node_status};
use pandofs_store::import::list_unimported_sites;
use pandofs_store::progress::{Lag, SitePosition, get_site_progress};
use pandofs_store::retirement::{SITE_QUERY_TIMEOUT, list_active_sites};
use pandofs_transport::{NodeId, ShardId, ShardRouter, SiteId, SiteMap};
use serde::Serialize;

/// Long enough to pass over one paused replica. A report takes about three times this time at most.
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the query of one node delays that of the next node of its site.
const NODE_QUERY_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Serialize)]
pub struct ClusterReport {
    pub verdict: Verdict,
    /// Without the retired and the unimported sites.
    pub sites: Vec<SiteReport>,
    pub retired_sites: Vec<String>,
    /// The added sites that await their import.
    pub unimported_sites: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Healthy,
    /// Every shard serves calls, but a node or a link between sites does not work.
    Degraded,
    /// A shard has no leader.
    Unavailable,
}

#[derive(Serialize)]
pub struct SiteReport {
    pub name: String,
    /// Every shard has a leader and every node is up.
    pub healthy: bool,
    pub tombstone_count: Option<u64>,
    pub lag: Vec<LagReport>,
    pub unavailable_shards: Vec<ShardId>,
    /// The sites from which no message has arrived directly for some seconds.
    pub silent_sites: Option<Vec<String>>,
    /// The sites whose acknowledgement garbage collection has awaited for some seconds.
    pub blocking_sites: Option<Vec<String>>,
    /// The sites that were found to have lost history. Nothing is exchanged with them.
    pub restored_sites: Option<Vec<String>>,
    pub nodes: Vec<NodeReport>,
}

#[derive(Serialize)]
pub struct LagReport {
    pub to: String,
    pub metadata_seconds: Option<f64>,
    pub data_seconds: Option<f64>,
    pub data_bytes: Option<u64>,
}

#[derive(Serialize)]
pub struct NodeReport {
    pub name: String,
    pub state: NodeState,
    pub data: Option<ChunkStatus>,
    /// The state in the site's map.
    pub membership: pandofs_transport::NodeState,
    pub replica_count: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Up,
    /// It started with an empty or old disk, and does not vote yet.
    CatchingUp,
    DiskFull,
    /// A disk error has stopped it.
    Failed,
    Unreachable,
}

impl ClusterReport {
    pub fn new(sites: Vec<SiteReport>) -> Self {
        let verdict = sites.iter().map(SiteReport::get_verdict).max().unwrap_or(Verdict::Healthy);
        Self { verdict, sites, retired_sites: Vec::new(), unimported_sites: Vec::new() }
    }
}

impl SiteReport {
    pub fn get_verdict(&self) -> Verdict {
        if !self.unavailable_shards.is_empty() {
            Verdict::Unavailable
        } else if self.healthy
            && [&self.silent_sites, &self.restored_sites].iter().all(|sites| sites.as_ref().is_some_and(Vec::is_empty))
        {
            Verdict::Healthy
        } else {
            Verdict::Degraded
        }
    }
}

pub async fn collect_report(router: &Rc<ShardRouter>) -> ClusterReport {
    let (layout, active_sites) = (&router.layout, list_active_sites(router, SITE_QUERY_TIMEOUT).await);
    let unimported_sites = list_unimported_sites(router, &active_sites, SITE_QUERY_TIMEOUT).await;
    let serving_sites = Vec::from_iter(active_sites.iter().copied().filter(|site| !unimported_sites.contains(site)));
    let sites = join_all(serving_sites.iter().map(|&site| collect_site_report(router, site, &serving_sites))).await;
    let retired_sites = layout.list_sites().filter(|site| !active_sites.contains(site));
    ClusterReport {
        retired_sites: retired_sites.map(|site| layout.get_site_name(site).into()).collect(),
        unimported_sites: unimported_sites.into_iter().map(|site| layout.get_site_name(site).into()).collect(),
        ..ClusterReport::new(sites)
    }
}

async fn collect_site_report(router: &Rc<ShardRouter>, site: SiteId, active_sites: &[SiteId]) -> SiteReport {
    let (layout, client) = (&router.layout, Client::new(router.clone(), site, Credentials::ROOT));
    let (progress, statistics, nodes) = join3(
        get_site_progress(router, site, QUERY_TIMEOUT),
        router.runtime.run_with_timeout(2 * QUERY_TIMEOUT, client.get_statistics()),
        collect_node_reports(router, site),
    )
    .await;
    let get_name = |site| layout.get_site_name(site).to_string();
    let create_lag_report = |to| {
        let lag: Option<&Lag> = progress.lag.iter().flatten().find(|lag| lag.to == to);
        LagReport {
            to: get_name(to),
            metadata_seconds: lag.map(|lag| lag.metadata_age.as_secs_f64()),
            data_seconds: lag.map(|lag| lag.data_age.as_secs_f64()),
            data_bytes: lag.map(|lag| lag.data_bytes),
        }
    };
    let list_names = |get_sites: fn(&SitePosition) -> &Vec<SiteId>| {
        let sites = get_sites(progress.position.as_ref()?).iter().filter(|site| active_sites.contains(site));
        Some(sites.copied().map(get_name).collect())
    };
    SiteReport {
        name: get_name(site),
        healthy: progress.unavailable_shards.is_empty() && nodes.iter().all(|node| node.state == NodeState::Up),
        tombstone_count: statistics.ok().and_then(Result::ok).map(|statistics| statistics.tombstone_count),
        lag: active_sites.iter().copied().filter(|&to| to != site).map(create_lag_report).collect(),
        silent_sites: list_names(|position| &position.silent_sites),
        blocking_sites: list_names(|position| &position.blocking_sites),
        restored_sites: list_names(|position| &position.restored_sites),
        unavailable_shards: progress.unavailable_shards,
        nodes,
    }
}

/// The queries start one after the other: a thousand simultaneous TLS handshakes would all exceed their timeout.
async fn collect_node_reports(router: &ShardRouter, site: SiteId) -> Vec<NodeReport> {
    let (start_lock, map) = (&Mutex::new(()), &router.membership.refresh_map(site).await);
    let query_node = |node| async move {
        let (guard, mut query) = (start_lock.lock().await, pin!(collect_node_report(router, map, node)));
        let early_result = router.runtime.run_with_timeout(NODE_QUERY_INTERVAL, &mut query).await;
        drop(guard);
        match early_result {
            Ok(report) => report,
            Err(_) => query.await,
        }
    };
    join_all(map.list_members().map(|index| query_node(NodeId { site, index }))).await
}

async fn collect_node_report(router: &ShardRouter, map: &SiteMap, node: NodeId) -> NodeReport {
    let has_rank = |shard| {
        map.placements
            .get(ShardId::to_index(shard))
            .is_some_and(|placement| placement.list_voters().contains(&node.index))
    };
    let status = get_node_status(router, node, QUERY_TIMEOUT).await;
    let data = status.as_ref().ok().and_then(|status| status.chunks);
    let state = match status.map(|status| status.consensus) {
        Err(_) => NodeState::Unreachable,
        Ok(consensus) if consensus.failure.is_some() => NodeState::Failed,
        Ok(consensus) if consensus.is_disk_full => NodeState::DiskFull,
        Ok(consensus) if consensus.groups.iter().all(|group| group.is_voter || !has_rank(group.shard)) => NodeState::Up,
        Ok(_) => NodeState::CatchingUp,
    };
    let record = &map.nodes[usize::from(node.index)];
    NodeReport {
        name: record.name.clone(),
        state,
        data,
        membership: record.state,
        replica_count: map.count_replicas(node.index),
    }
}
