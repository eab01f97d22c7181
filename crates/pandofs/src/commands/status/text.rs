//! The status of a cluster for a reader: the verdict, the lag, each site, then each problem with its action.

use indicatif::HumanBytes;
use pandofs_monitor::{ClusterReport, LossReport, Problem, SiteReport, Verdict, format_duration};
use pandofs_server::ChunkStatus;

use crate::output::{format_rows, format_table};

pub fn format_report(report: &ClusterReport) -> String {
    let verdict = match report.verdict {
        Verdict::Healthy => "HEALTHY",
        Verdict::Degraded => "DEGRADED",
        Verdict::Unavailable => "UNAVAILABLE",
    };
    let mut sections = vec![format!("{verdict}: {}", report.summary)];
    if report.sites.len() > 1 {
        sections.push(format_lag_matrix(&report.sites));
        sections.extend(format_busy_links(&report.sites));
    }
    let header = ["SITE", "NODES UP", "FULLEST DISK", "TOMBSTONES", "DATA RETAINED", "RECLAIMABLE"];
    sections.push(format_table(header, report.sites.iter().map(format_site)));
    if !report.problems.is_empty() {
        sections.push(Vec::from_iter(report.problems.iter().map(format_problem)).join("\n"));
    }
    if !report.retired_sites.is_empty() {
        sections.push(format!("Retired: {}", report.retired_sites.join(", ")));
    }
    sections.join("\n\n")
}

fn format_lag_matrix(sites: &[SiteReport]) -> String {
    let header = ["LAG FROM".into()].into_iter().chain(sites.iter().map(|site| format!("TO {}", site.name)));
    let mut rows = vec![header.chain(["LOST IF IT DIED NOW".into()]).collect()];
    for site in sites {
        let format_lag = |peer: &SiteReport| match site.lag.iter().find(|lag| lag.to == peer.name) {
            Some(lag) => format_if_known(lag.data_seconds.map(format_duration)),
            None => "-".into(),
        };
        let cells = [site.name.clone()].into_iter().chain(sites.iter().map(format_lag));
        rows.push(cells.chain([format_if_known(site.potential_loss.map(format_loss))]).collect());
    }
    format_rows(&rows)
}

/// The links that carry file data, or have a backlog of more than a moment's writes.
fn format_busy_links(sites: &[SiteReport]) -> Option<String> {
    let links = sites.iter().flat_map(|site| site.lag.iter().map(move |lag| (site, lag)));
    let busy_links = links.filter(|(_, lag)| lag.bytes_per_second > Some(0) || lag.data_bytes > Some(1 << 20));
    let rows = Vec::from_iter(busy_links.map(|(site, lag)| {
        [
            format!("{} -> {}", site.name, lag.to),
            format_if_known(lag.bytes_per_second.map(|rate| format!("{:.1} Mbit/s", rate as f64 * 8e-6))),
            format_if_known(lag.data_bytes.map(HumanBytes)),
            format_if_known(lag.drain_seconds.map(format_duration)),
        ]
    }));
    (!rows.is_empty()).then(|| format_table(["BUSY LINK", "THROUGHPUT", "BACKLOG", "DRAINS WITHIN"], rows))
}

fn format_loss(LossReport { seconds, bytes }: LossReport) -> String {
    match bytes {
        None => format!("last {} (estimated)", format_duration(seconds)),
        Some(_) if seconds == 0.0 => "nothing".into(),
        Some(bytes) => format!("last {}, {}", format_duration(seconds), HumanBytes(bytes)),
    }
}

/// The sums are over the nodes that answer.
fn format_site(site: &SiteReport) -> [String; 6] {
    let sum_bytes = |get_bytes: fn(ChunkStatus) -> u64| {
        let total = site.nodes.iter().filter_map(|node| node.data.map(get_bytes)).reduce(u64::saturating_add);
        format_if_known(total.map(HumanBytes))
    };
    let utilization = site.nodes.iter().filter_map(|node| node.get_disk_utilization()).reduce(f64::max);
    [
        site.name.clone(),
        format!("{} of {}", site.nodes.iter().filter(|node| node.is_running()).count(), site.nodes.len()),
        format_if_known(utilization.map(|share| format!("{}%", (100.0 * share).ceil()))),
        format_if_known(site.tombstone_count),
        sum_bytes(|data| data.stored_bytes),
        sum_bytes(|data| data.reclaimable_bytes),
    ]
}

fn format_problem(Problem { sites, description, action, .. }: &Problem) -> String {
    format!("{}: {description}\n  -> {action}", sites.join(", "))
}

fn format_if_known(value: Option<impl ToString>) -> String {
    value.map_or("unknown".into(), |value| value.to_string())
}

#[cfg(test)]
mod tests {
    use pandofs_monitor::testing::{create_sites, isolate_sites, stop_node, stop_site};
    use pandofs_transport::ShardId;

    use super::*;

    fn format_sites(sites: Vec<SiteReport>) -> String {
        format_report(&ClusterReport::new(0.0, sites, Vec::new(), Vec::new()))
    }

    #[test]
    fn a_small_lag_is_not_rounded_to_zero() {
        let mut sites = create_sites(2, 3);
        for (site, seconds) in sites.iter_mut().zip([0.001, 0.0]) {
            (site.lag[0].metadata_seconds, site.lag[0].data_seconds) = (Some(seconds), Some(seconds));
        }
        let expected = "HEALTHY: every node and link is up; the largest lag is 0.01 s.";
        assert_eq!(format_sites(sites).lines().next(), Some(expected));
    }

    #[test]
    fn a_thousand_nodes_with_an_unreachable_site_fit_on_one_screen() {
        let mut sites = create_sites(5, 200);
        isolate_sites(&mut sites, &["sydney"]);
        stop_site(&mut sites[4]);
        sites[1].nodes[..40].iter_mut().for_each(stop_node);
        (sites[1].healthy, sites[1].unavailable_shards) = (false, vec![ShardId::TOPOLOGY, ShardId(3)]);
        sites[1].degraded_shards = vec![ShardId(4)];
        let expected = "\
UNAVAILABLE: shards have no reachable leader at munich, sydney; the largest lag is unknown.

LAG FROM   TO austin  TO munich  TO bengaluru  TO hsinchu  TO sydney  LOST IF IT DIED NOW
austin     -          0.25 s     0.25 s        0.25 s      5 min      last 0.25 s, 2.00 KiB
munich     0.25 s     -          0.25 s        0.25 s      5 min      last 0.25 s, 2.00 KiB
bengaluru  0.25 s     0.25 s     -             0.25 s      5 min      last 0.25 s, 2.00 KiB
hsinchu    0.25 s     0.25 s     0.25 s        -           5 min      last 0.25 s, 2.00 KiB
sydney     unknown    unknown    unknown       unknown     -          last 5 min (estimated)

SITE       NODES UP    FULLEST DISK  TOMBSTONES  DATA RETAINED  RECLAIMABLE
austin     200 of 200  25%           7           800.00 KiB     0 B
munich     160 of 200  25%           7           640.00 KiB     0 B
bengaluru  200 of 200  25%           7           800.00 KiB     0 B
hsinchu    200 of 200  25%           7           800.00 KiB     0 B
sydney     0 of 200    unknown       unknown     unknown        unknown

munich: no leader answers from this machine; without one, calls fail and replication stops: shards topology, 3
  -> Start the nodes that are down. A shard needs two of three, and a new site all of its nodes.
sydney: none of its 200 nodes answers from this machine
  -> Check that they run, the network, and this machine's certificate. \
Only if sydney is lost for good, run `pandofs site retire --cluster DIR sydney`.
munich: one failure from losing the leader: shard 4
  -> Stop no other node of the site.
munich: no answer: munich-0, munich-1, munich-2, munich-3, munich-4 and 35 more
  -> Check the machine and its log, and start the node again.
austin, munich, bengaluru, hsinchu: cleanup waits for sydney, and retains up to 7 tombstones
  -> Watch the disk space. Cleanup resumes once each such site has caught up or is retired.";
        assert_eq!(format_sites(sites), expected);
    }
}
