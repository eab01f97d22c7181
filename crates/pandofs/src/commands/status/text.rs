//! The status of a cluster for a reader: the verdict, the lag, each site, then each problem.

use indicatif::HumanBytes;
use pandofs_server::ChunkStatus;
use pandofs_transport::NodeState as Membership;

use super::report::{ClusterReport, LagReport, NodeState, SiteReport, Verdict};
use crate::commands::add_site::describe_unimported_sites;
use crate::output::format_table;

pub fn format_report(report: &ClusterReport) -> String {
    let mut sections = vec![format_verdict(report)];
    if report.sites.len() > 1 {
        let rows = report.sites.iter().flat_map(|site| site.lag.iter().map(|lag| format_lag(&site.name, lag)));
        sections.push(format_table(["FROM", "TO", "METADATA LAG", "DATA LAG", "DATA PENDING"], rows));
    }
    sections.push(format_table(
        ["SITE", "NODES UP", "TOMBSTONES", "DATA RETAINED", "RECLAIMABLE"],
        report.sites.iter().map(format_site),
    ));
    let problems: Vec<String> = report.sites.iter().flat_map(list_problems).collect();
    if !problems.is_empty() {
        sections.push(problems.join("\n"));
    }
    if !report.retired_sites.is_empty() {
        sections.push(format!("Retired: {}", report.retired_sites.join(", ")));
    }
    sections.extend(describe_unimported_sites(&report.unimported_sites));
    sections.join("\n\n")
}

fn format_verdict(report: &ClusterReport) -> String {
    let affected_sites = report.sites.iter().filter(|site| site.get_verdict() == report.verdict);
    let names = affected_sites.map(|site| site.name.as_str()).collect::<Vec<_>>().join(", ");
    let health = match report.verdict {
        Verdict::Healthy => "HEALTHY: every node and link is up".into(),
        Verdict::Degraded => format!("DEGRADED: every site serves calls, but nodes or links are down at {names}"),
        Verdict::Unavailable => format!("UNAVAILABLE: shards have no leader at {names}"),
    };
    let mut lags = report.sites.iter().flat_map(|site| &site.lag);
    let largest_lag =
        lags.try_fold(0.0, |largest, lag| Some(lag.data_seconds?.max(lag.metadata_seconds?).max(largest)));
    format!("{health}; the largest lag is {}.", format_seconds(largest_lag))
}

fn format_lag(origin_name: &str, lag: &LagReport) -> [String; 5] {
    let byte_count = format_if_known(lag.data_bytes.map(HumanBytes));
    [
        origin_name.into(),
        lag.to.clone(),
        format_seconds(lag.metadata_seconds),
        format_seconds(lag.data_seconds),
        byte_count,
    ]
}

fn format_site(site: &SiteReport) -> [String; 5] {
    let up_count = site.nodes.iter().filter(|node| node.state == NodeState::Up).count();
    let sum_bytes = |get_bytes: fn(ChunkStatus) -> u64| {
        format_if_known(site.nodes.iter().map(|node| node.data.map(get_bytes)).sum::<Option<u64>>().map(HumanBytes))
    };
    [
        site.name.clone(),
        format!("{up_count} of {}", site.nodes.len()),
        format_if_known(site.tombstone_count),
        sum_bytes(|data| data.stored_bytes),
        sum_bytes(|data| data.reclaimable_bytes),
    ]
}

fn list_problems(site: &SiteReport) -> Vec<String> {
    let list_nodes =
        |state| site.nodes.iter().filter(|node| node.state == state).map(|node| node.name.clone()).collect();
    let list_data_nodes = |is_affected: fn(ChunkStatus) -> bool| {
        site.nodes.iter().filter(|node| node.data.is_some_and(is_affected)).map(|node| node.name.clone()).collect()
    };
    let list_members = |membership| {
        let nodes = site.nodes.iter().filter(|node| node.membership == membership);
        nodes.map(|node| format!("{} ({} replicas)", node.name, node.replica_count)).collect()
    };
    let retained_count = format_if_known(site.tombstone_count);
    let blocked_collection = format!("{retained_count} tombstones and the pending data are retained for");
    let problems: [(&str, Vec<String>); 12] = [
        (
            "no leader, so calls fail and replication stops",
            site.unavailable_shards.iter().map(ToString::to_string).collect(),
        ),
        ("no answer", list_nodes(NodeState::Unreachable)),
        ("stopped by a disk error", list_nodes(NodeState::Failed)),
        ("metadata disk full", list_nodes(NodeState::DiskFull)),
        ("dead or not started", list_members(Membership::Dead)),
        ("draining", list_members(Membership::Draining)),
        ("catching up", list_nodes(NodeState::CatchingUp)),
        ("disk full, so file data is refused", list_data_nodes(|data| data.is_full)),
        ("copying file data to other nodes", list_data_nodes(|data| !data.is_balanced)),
        ("no direct link", site.silent_sites.clone().unwrap_or_default()),
        (&blocked_collection, site.blocking_sites.clone().unwrap_or_default()),
        ("refused as restored from a backup, and read-only", site.restored_sites.clone().unwrap_or_default()),
    ];
    let problems = problems.into_iter().filter(|(_, subjects)| !subjects.is_empty());
    problems.map(|(problem, subjects)| format!("{}: {problem}: {}", site.name, subjects.join(", "))).collect()
}

/// Rounds up, so that a lag is never shown as less than it is.
fn format_seconds(seconds: Option<f64>) -> String {
    format_if_known(seconds.map(|seconds| format!("{} s", (seconds * 100.0).ceil() / 100.0)))
}

fn format_if_known(value: Option<impl ToString>) -> String {
    value.map_or("unknown".into(), |value| value.to_string())
}

#[cfg(test)]
mod tests {
    use pandofs_transport::ShardId;

    use super::super::report::NodeReport;
    use super::*;

    fn create_site(name: &str, to: &str, seconds: Option<f64>) -> SiteReport {
        let data = seconds.map(|_| ChunkStatus { stored_bytes: 4096, is_balanced: true, ..ChunkStatus::default() });
        let data_bytes = seconds.map(|_| 2048);
        SiteReport {
            name: name.into(),
            healthy: true,
            tombstone_count: seconds.map(|_| 7),
            lag: vec![LagReport { to: to.into(), metadata_seconds: seconds, data_seconds: seconds, data_bytes }],
            unavailable_shards: Vec::new(),
            silent_sites: Some(Vec::new()),
            blocking_sites: Some(Vec::new()),
            restored_sites: Some(Vec::new()),
            nodes: vec![NodeReport {
                name: format!("{name}-0"),
                state: NodeState::Up,
                data,
                membership: Membership::Active,
                replica_count: 13,
            }],
        }
    }

    #[test]
    fn a_small_lag_is_not_rounded_to_zero() {
        let sites = vec![create_site("austin", "munich", Some(0.001)), create_site("munich", "austin", Some(0.0))];
        let text = format_report(&ClusterReport::new(sites));
        assert_eq!(text.lines().next(), Some("HEALTHY: every node and link is up; the largest lag is 0.01 s."));
    }

    #[test]
    fn the_lag_of_an_unavailable_site_is_unknown() {
        let mut sites = vec![create_site("austin", "munich", Some(1.5)), create_site("munich", "austin", None)];
        sites[0].silent_sites = Some(vec!["munich".into()]);
        sites[0].blocking_sites = Some(vec!["munich".into()]);
        sites[1].unavailable_shards = vec![ShardId::TOPOLOGY, ShardId(3)];
        sites[1].nodes[0].state = NodeState::Unreachable;
        let expected = "\
UNAVAILABLE: shards have no leader at munich; the largest lag is unknown.

FROM    TO      METADATA LAG  DATA LAG  DATA PENDING
austin  munich  1.5 s         1.5 s     2.00 KiB
munich  austin  unknown       unknown   unknown

SITE    NODES UP  TOMBSTONES  DATA RETAINED  RECLAIMABLE
austin  1 of 1    7           4.00 KiB       0 B
munich  0 of 1    unknown     unknown        unknown

austin: no direct link: munich
austin: 7 tombstones and the pending data are retained for: munich
munich: no leader, so calls fail and replication stops: topology shard, shard 3
munich: no answer: munich-0";
        assert_eq!(format_report(&ClusterReport::new(sites)), expected);
    }
}
