//! The status of a cluster. The field names are the JSON output of `pandofs status`. A missing answer is `None`.

use pandofs_runtime::disk::DiskUsage;
use pandofs_server::{ChunkStatus, DiskHealth, NodeStatus};
use pandofs_transport::ShardId;
use serde::Serialize;

use crate::BlockingHolderReport;
use crate::problems::{Effect, Problem, list_problems};
use crate::text::{format_duration, format_names};

#[derive(Debug, Serialize)]
pub struct ClusterReport {
    /// The worst severity of `problems`.
    pub verdict: Verdict,
    /// The verdict's reason, in one sentence.
    pub summary: String,
    /// The most severe first.
    pub problems: Vec<Problem>,
    /// Seconds since the Unix epoch.
    pub collected_at: f64,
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
    /// Every shard serves calls, but redundancy or replication is impaired.
    Degraded,
    /// A shard has no reachable leader.
    Unavailable,
}

#[derive(Debug, Serialize)]
pub struct SiteReport {
    pub name: String,
    /// Every shard has a leader and every node is up.
    pub healthy: bool,
    pub tombstone_count: Option<u64>,
    pub file_count: Option<u64>,
    pub directory_count: Option<u64>,
    /// `None` if it is unknown, or if there is no other site.
    pub potential_loss: Option<LossReport>,
    pub lag: Vec<LagReport>,
    pub unavailable_shards: Vec<ShardId>,
    /// The nodes that restarted replicas of the unavailable shards must hear before they vote.
    pub awaited_nodes: Vec<String>,
    /// The shards that have a leader, but would lose it with one more replica.
    pub degraded_shards: Vec<ShardId>,
    /// The shards that have two replicas in one rack.
    pub rack_dependent_shard_count: usize,
    /// The sites from which no message has arrived directly for some seconds.
    pub silent_sites: Option<Vec<String>>,
    /// The sites whose acknowledgement garbage collection has awaited for some seconds.
    pub blocking_sites: Option<Vec<String>>,
    /// The sites that were found to have lost history. Nothing is exchanged with them.
    pub restored_sites: Option<Vec<String>>,
    /// The site has restarted, and sends no write until these sites have answered.
    pub awaited_sites: Option<Vec<String>>,
    /// Set, with the cause, if all merges or all maintenance jobs have failed for some seconds.
    pub job_failure: Option<String>,
    /// The file data that only snapshots keep, and that recovery windows keep.
    pub snapshot_bytes: Option<u64>,
    pub recovery_bytes: Option<u64>,
    /// The files with data of which the site has lost all replicas.
    pub damaged_file_count: Option<u64>,
    /// Whether that count can be too low.
    pub is_audit_due: bool,
    /// The added sites that have served calls, and have lost all their data since.
    pub emptied_sites: Vec<String>,
    /// The sites whose retirement has started, but is not finished at this site.
    pub unfinished_retirements: Option<Vec<String>>,
    /// The site was added, and does not yet hold all file data of its snapshot.
    pub is_importing: bool,
    /// The site knows an added site that the cluster file of this report lacks.
    pub has_unlisted_peer: bool,
    /// The clients that have kept a file from other writers for some seconds.
    pub blocking_holders: Option<Vec<BlockingHolderReport>>,
    pub nodes: Vec<NodeReport>,
}

/// An upper bound on the writes of a site that no other site holds completely.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct LossReport {
    /// The age of the oldest one.
    pub seconds: f64,
    /// `None` if the site does not answer. `seconds` then comes from the other sites, and includes clock skew.
    pub bytes: Option<u64>,
}

#[derive(Debug, Serialize)]
pub struct LagReport {
    pub to: String,
    pub metadata_seconds: Option<f64>,
    /// From the newest complete recovery point of `to`.
    pub complete_seconds: Option<f64>,
    /// From its settled recovery point.
    pub data_seconds: Option<f64>,
    pub data_bytes: Option<u64>,
    /// The file data that `to` has received from this site in the last seconds.
    pub bytes_per_second: Option<u64>,
    /// The time that `data_bytes` needs at that rate.
    pub drain_seconds: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct NodeReport {
    pub name: String,
    pub state: NodeState,
    /// The state in the site's map.
    pub membership: pandofs_transport::NodeState,
    /// The nodes that answer this machine, but to which this node has no working link.
    pub unreachable_nodes: Vec<String>,
    /// Whether its cluster file lacks a site that its own site knows.
    pub has_outdated_cluster_file: bool,
    /// Whether its packets are late, and those of the other nodes of its site are not.
    pub is_slow: bool,
    /// That in the site's map.
    pub rack: Option<String>,
    pub replica_count: usize,
    pub data: Option<ChunkStatus>,
    pub disk: Option<DiskUsage>,
    pub disk_health: Option<DiskHealth>,
    /// Seconds since the Unix epoch.
    pub certificate_expires_at: Option<u64>,
    #[serde(skip)]
    pub(crate) status: Option<NodeStatus>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Up,
    /// It started with an empty or old disk, and does not vote yet; or its log is over 2 s behind a leader's.
    CatchingUp,
    DiskFull,
    /// It runs, but calls to one of its disks fail or are blocked.
    DiskFailing,
    /// A disk error has stopped it.
    Failed,
    Unreachable,
}

impl ClusterReport {
    pub fn new(
        collected_at: f64,
        sites: Vec<SiteReport>,
        retired_sites: Vec<String>,
        unimported_sites: Vec<String>,
    ) -> Self {
        let problems = list_problems(&sites, &unimported_sites, collected_at);
        let verdict = problems.first().map_or(Verdict::Healthy, |problem| problem.severity);
        let summary = format!("{}; {}.", describe_verdict(verdict, &sites, &problems), describe_lag(&sites));
        Self { verdict, summary, problems, collected_at, sites, retired_sites, unimported_sites }
    }

    pub(crate) fn list_nodes(&self) -> impl Iterator<Item = (&SiteReport, &NodeReport)> {
        self.sites.iter().flat_map(|site| site.nodes.iter().map(move |node| (site, node)))
    }
}

impl SiteReport {
    pub fn list_nodes_in_state(&self, state: NodeState) -> impl Iterator<Item = &NodeReport> {
        self.nodes.iter().filter(move |node| node.state == state)
    }

    pub(crate) fn is_unreachable(&self) -> bool {
        self.nodes.iter().all(|node| node.state == NodeState::Unreachable)
    }

    /// `None` if the lag to any site is unknown.
    pub fn get_largest_lag(&self) -> Option<f64> {
        self.lag.iter().try_fold(0.0, |largest, lag| Some(lag.data_seconds?.max(lag.metadata_seconds?).max(largest)))
    }
}

impl NodeReport {
    /// Whether the node answers, and no disk error has stopped it.
    pub fn is_running(&self) -> bool {
        !matches!(self.state, NodeState::Unreachable | NodeState::Failed)
    }

    pub(crate) fn has_full_disk(&self) -> bool {
        self.state == NodeState::DiskFull || self.data.is_some_and(|data| data.is_full)
    }

    /// The used share of the disk, from 0 to 1.
    pub fn get_disk_utilization(&self) -> Option<f64> {
        let disk = self.disk.filter(|disk| disk.total_bytes > 0)?;
        Some(1.0 - disk.available_bytes as f64 / disk.total_bytes as f64)
    }
}

fn describe_verdict(verdict: Verdict, sites: &[SiteReport], problems: &[Problem]) -> String {
    let is_affected =
        |site: &&SiteReport| problems.iter().any(|each| each.severity == verdict && each.sites.contains(&site.name));
    let mut affected_sites = sites.iter().filter(is_affected);
    let names = format_names(affected_sites.clone().map(|site| &site.name));
    match verdict {
        Verdict::Healthy => "every node and link is up".into(),
        Verdict::Degraded => {
            let describe_effect = |effect: Effect| {
                let has_effect = |each: &Problem| (each.severity, each.effect) == (verdict, effect);
                let is_named = |site: &&SiteReport| {
                    problems.iter().any(|each| has_effect(each) && each.sites.contains(&site.name))
                };
                let names = format_names(sites.iter().filter(is_named).map(|site| &site.name));
                (!names.is_empty()).then(|| format!("{} at {names}", effect.get_description()))
            };
            let is_out_of_space = problems.iter().any(|problem| problem.effect == Effect::NoSpace);
            format!(
                "every site serves {}, but {}",
                if is_out_of_space { "reads" } else { "calls" },
                Vec::from_iter(Effect::ALL.into_iter().filter_map(describe_effect)).join(", and ")
            )
        }
        Verdict::Unavailable if names.is_empty() => format!("{} serves no calls", format_names(&problems[0].sites)),
        Verdict::Unavailable if affected_sites.all(SiteReport::is_unreachable) => {
            format!("this machine reaches no node at {names}")
        }
        Verdict::Unavailable => format!("shards have no reachable leader at {names}"),
    }
}

fn describe_lag(sites: &[SiteReport]) -> String {
    let largest_lag = sites.iter().try_fold(0.0, |largest, site| Some(site.get_largest_lag()?.max(largest)));
    format!("the largest lag is {}", largest_lag.map_or("unknown".into(), format_duration))
}
