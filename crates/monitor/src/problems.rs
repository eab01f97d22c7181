//! The diagnosis: each problem once, with the action to take. Their number grows with the sites, never with the nodes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use pandofs_transport::{NodeState as Membership, ShardId};
use serde::Serialize;

use crate::Verdict::{self, Degraded, Healthy, Unavailable};
use crate::text::{format_duration, format_names};
use crate::{NodeReport, NodeState, SiteReport};

/// `pandofs-alerts.yml` has the same thresholds.
const MAX_LAG_SECONDS: f64 = 60.0;
const MAX_DISK_UTILIZATION: f64 = 0.9;
const CERTIFICATE_NOTICE_SECONDS: f64 = 30.0 * 86_400.0;

const FULL_DISK_ACTION: &str =
    "Free space, enlarge the file system or add a node. Delete nothing from a data directory.";

#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct Problem {
    /// The verdict that this problem alone would cause.
    pub severity: Verdict,
    pub sites: Vec<String>,
    pub description: String,
    pub action: String,
}

/// A condition of single nodes.
struct NodeRule {
    severity: Verdict,
    description: &'static str,
    /// The second parameter is the time, in seconds since the Unix epoch.
    is_affected: fn(&NodeReport, f64) -> bool,
    action: &'static str,
}

const NODE_RULES: [NodeRule; 10] = [
    NodeRule {
        severity: Degraded,
        description: "no answer",
        is_affected: |node, _| node.state == NodeState::Unreachable && node.membership != Membership::Dead,
        action: "Check the machine and its log, and start the node again.",
    },
    NodeRule {
        severity: Degraded,
        description: "dead or not started",
        is_affected: |node, _| node.state == NodeState::Unreachable && node.membership == Membership::Dead,
        action: "Start the node, or replace it with `pandofs node add` and `pandofs node remove`.",
    },
    NodeRule {
        severity: Degraded,
        description: "stopped by a disk error",
        is_affected: |node, _| node.state == NodeState::Failed,
        action: "Replace the disk, and start the node with an empty data directory, one node at a time.",
    },
    NodeRule {
        severity: Degraded,
        description: "metadata disk full",
        is_affected: |node, _| node.state == NodeState::DiskFull,
        action: FULL_DISK_ACTION,
    },
    NodeRule {
        severity: Degraded,
        description: "disk full, so file data is refused",
        is_affected: |node, _| node.data.is_some_and(|data| data.is_full),
        action: FULL_DISK_ACTION,
    },
    NodeRule {
        severity: Degraded,
        description: "catching up",
        is_affected: |node, _| node.state == NodeState::CatchingUp,
        action: "Wait, and stop no other node of the site meanwhile.",
    },
    NodeRule {
        severity: Healthy,
        description: "disk more than 90% full",
        is_affected: |node, _| {
            node.state != NodeState::DiskFull && node.get_disk_utilization() > Some(MAX_DISK_UTILIZATION)
        },
        action: FULL_DISK_ACTION,
    },
    NodeRule {
        severity: Healthy,
        description: "certificate expires within 30 days",
        is_affected: |node, now| {
            node.certificate_expires_at.is_some_and(|time| time as f64 - now < CERTIFICATE_NOTICE_SECONDS)
        },
        action: "Run `pandofs certificate renew`, and copy the new files to the node.",
    },
    NodeRule {
        severity: Healthy,
        description: "draining",
        is_affected: |node, _| node.membership == Membership::Draining,
        action: "`pandofs node remove` waits for the drain, and then removes the node.",
    },
    NodeRule {
        severity: Healthy,
        description: "copying file data to other nodes",
        is_affected: |node, _| node.data.is_some_and(|data| !data.is_balanced),
        action: "Wait, and replace no disk of the site meanwhile.",
    },
];

impl Problem {
    fn new(severity: Verdict, site_name: &str, description: String, action: &str) -> Self {
        Self { severity, sites: vec![site_name.into()], description, action: action.into() }
    }
}

/// The most severe first. `now` is in seconds since the Unix epoch.
pub(crate) fn list_problems(sites: &[SiteReport], unimported_sites: &[String], now: f64) -> Vec<Problem> {
    let cut_links = list_cut_links(sites);
    let mut problems = Vec::from_iter(sites.iter().flat_map(|site| list_site_problems(site, now)));
    problems.extend(sites.iter().filter_map(|site| find_high_lag(site, sites, &cut_links)));
    problems.extend(describe_cut_links(sites, cut_links));
    problems.extend(list_restored_sites(sites));
    problems.extend(list_blocked_cleanups(sites));
    problems.extend(unimported_sites.iter().map(|name| {
        let description = "added, but serves no calls and blocks cleanup".into();
        Problem::new(
            Healthy,
            name,
            description,
            &format!("Run `pandofs site import --cluster DIR {name} --from PEER`."),
        )
    }));
    problems.sort_by_key(|problem| Reverse(problem.severity));
    problems
}

fn list_site_problems(site: &SiteReport, now: f64) -> Vec<Problem> {
    let create_problem = |severity, description, action: &str| Problem::new(severity, &site.name, description, action);
    if site.is_unreachable() {
        let description = format!("none of its {} nodes answers from this machine", site.nodes.len());
        let action = format!(
            "Check that they run, the network, and this machine's certificate. \
             Only if {0} is lost for good, run `pandofs site retire --cluster DIR {0}`.",
            site.name
        );
        return vec![create_problem(Unavailable, description, &action)];
    }
    let mut problems = Vec::new();
    if let Some(shards) = format_shards(&site.unavailable_shards) {
        let description = format!("no leader, so calls fail and replication stops: {shards}");
        problems.push(create_problem(
            Unavailable,
            description,
            "Start the nodes that are down. A shard needs two of three, and a new site all of its nodes.",
        ));
    }
    if let Some(name) = site.awaited_nodes.first() {
        let names = format_names(&site.awaited_nodes);
        let description = format!("restarted nodes cannot rule out that their disks are old, so they wait for {names}");
        let action = format!(
            "Start {names}. Only for a node that will not return, run `pandofs node accept-loss --cluster DIR {name}`."
        );
        problems.push(create_problem(Unavailable, description, &action));
    }
    if let Some(shards) = format_shards(&site.degraded_shards) {
        // While a replica moves, its successor does not vote yet, although no node has a problem.
        let severity = if site.healthy { Healthy } else { Degraded };
        let description = format!("one failure from losing the leader: {shards}");
        problems.push(create_problem(severity, description, "Stop no other node of the site."));
    }
    for rule in &NODE_RULES {
        let names = format_names(site.nodes.iter().filter(|node| (rule.is_affected)(node, now)).map(|node| &node.name));
        if !names.is_empty() {
            problems.push(create_problem(rule.severity, format!("{}: {names}", rule.description), rule.action));
        }
    }
    problems
}

fn format_shards(shards: &[ShardId]) -> Option<String> {
    let noun = if shards.len() == 1 { "shard" } else { "shards" };
    let format_shard =
        |shard: &ShardId| if *shard == ShardId::TOPOLOGY { "topology".into() } else { shard.0.to_string() };
    (!shards.is_empty()).then(|| format!("{noun} {}", format_names(shards.iter().map(format_shard))))
}

/// The pairs of site names of which either does not hear the other, in both orders. A site that is down is in none.
type CutLinks<'a> = BTreeSet<(&'a str, &'a str)>;

fn list_cut_links(sites: &[SiteReport]) -> CutLinks<'_> {
    let is_silent = |listener: &SiteReport, peer: &SiteReport| {
        peer.silent_sites.is_some() && listener.silent_sites.iter().flatten().any(|name| *name == peer.name)
    };
    let pairs = sites.iter().flat_map(|first| sites.iter().map(move |second| (first, second)));
    let cut_pairs = pairs.filter(|(first, second)| is_silent(first, second) || is_silent(second, first));
    cut_pairs.map(|(first, second)| (first.name.as_str(), second.name.as_str())).collect()
}

/// Attributes the links to the sites that have the most of them, so that an isolated site is one problem.
fn describe_cut_links(sites: &[SiteReport], all_links: CutLinks) -> Vec<Problem> {
    let list_peers = |links: &CutLinks, name: &str| -> Vec<String> {
        links.iter().filter(|(first, _)| *first == name).map(|(_, second)| second.to_string()).collect()
    };
    let (mut links, mut problems) = (all_links.clone(), Vec::new());
    while let Some((name, _)) = links.iter().copied().min_by_key(|(name, _)| Reverse(list_peers(&links, name).len())) {
        let (description, action) = if list_peers(&all_links, name).len() + 1 == sites.len() {
            let action = "Repair the network. The site serves calls, and its writes merge when a link returns.";
            ("cut off from every other site".into(), action)
        } else {
            let action = "Repair the network. Meanwhile, any site that reaches both ends relays their writes.";
            (format!("no direct link with {}", format_names(list_peers(&links, name))), action)
        };
        problems.push(Problem::new(Degraded, name, description, action));
        links.retain(|&(first, second)| first != name && second != name);
    }
    problems
}

/// Omits the lag that a cut link or an unavailable site explains.
fn find_high_lag(site: &SiteReport, sites: &[SiteReport], cut_links: &CutLinks) -> Option<Problem> {
    let is_available = |name: &str| sites.iter().any(|peer| peer.name == name && peer.unavailable_shards.is_empty());
    let lags = site.lag.iter().filter(|lag| is_available(&lag.to) && !cut_links.contains(&(&site.name, &lag.to)));
    let high_lags = Vec::from_iter(lags.filter(|lag| lag.data_seconds > Some(MAX_LAG_SECONDS)));
    let seconds = high_lags.iter().filter_map(|lag| lag.data_seconds).reduce(f64::max)?;
    let names = format_names(high_lags.iter().map(|lag| &lag.to));
    let description = format!("writes of the last {} have not reached {names}", format_duration(seconds));
    let action = "If the lag does not fall, check the bandwidth between the sites and the load of the receivers.";
    Some(Problem::new(Degraded, &site.name, description, action))
}

fn list_restored_sites(sites: &[SiteReport]) -> impl Iterator<Item = Problem> {
    let names = BTreeSet::from_iter(sites.iter().flat_map(|site| site.restored_sites.iter().flatten()));
    names.into_iter().map(|name| {
        let action =
            format!("Copy what you need from its mounts, then run `pandofs site retire --cluster DIR {name}`.");
        Problem::new(Degraded, name, "refused as restored from a backup, and read-only".into(), &action)
    })
}

/// One problem for all sites that wait for the same ones.
fn list_blocked_cleanups(sites: &[SiteReport]) -> impl Iterator<Item = Problem> {
    let mut waiting_sites: BTreeMap<_, Vec<&SiteReport>> = BTreeMap::new();
    for site in sites {
        if let Some(blocking_sites) = site.blocking_sites.as_ref().filter(|names| !names.is_empty()) {
            waiting_sites.entry(blocking_sites).or_default().push(site);
        }
    }
    waiting_sites.into_iter().map(|(blocking_sites, sites)| {
        let count = sites.iter().filter_map(|site| site.tombstone_count).max().filter(|&count| count > 0);
        let retained = count.map_or("tombstones".into(), |count| format!("up to {count} tombstones"));
        Problem {
            severity: Healthy,
            sites: sites.iter().map(|site| site.name.clone()).collect(),
            description: format!("cleanup waits for {}, and retains {retained}", format_names(blocking_sites)),
            action: "Watch the disk space. Cleanup resumes once each such site has caught up or is retired.".into(),
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClusterReport;
    use crate::testing::{create_sites, isolate_sites, stop_site};

    fn list_lines(sites: &[SiteReport]) -> Vec<String> {
        let format_problem =
            |each: Problem| format!("{:?} {}: {}", each.severity, each.sites.join(","), each.description);
        list_problems(sites, &[], 0.0).into_iter().map(format_problem).collect()
    }

    #[test]
    fn a_partition_is_attributed_to_its_smaller_side() {
        let mut sites = create_sites(5, 3);
        isolate_sites(&mut sites, &["hsinchu", "sydney"]);
        let expected = [
            "Degraded hsinchu: no direct link with austin, bengaluru, munich",
            "Degraded sydney: no direct link with austin, bengaluru, munich",
            "Healthy hsinchu,sydney: cleanup waits for austin, munich, bengaluru, and retains up to 7 tombstones",
            "Healthy austin,munich,bengaluru: cleanup waits for hsinchu, sydney, and retains up to 7 tombstones",
        ];
        assert_eq!(list_lines(&sites), expected);
    }

    #[test]
    fn an_unreachable_site_is_named_in_the_summary() {
        let mut sites = create_sites(2, 3);
        isolate_sites(&mut sites, &["munich"]);
        stop_site(&mut sites[1]);
        sites[0].tombstone_count = Some(0);
        let expected = [
            "Unavailable munich: none of its 3 nodes answers from this machine",
            "Healthy austin: cleanup waits for munich, and retains tombstones",
        ];
        assert_eq!(list_lines(&sites), expected);
        let report = ClusterReport::new(0.0, sites, Vec::new(), Vec::new());
        assert_eq!(report.summary, "this machine reaches no node at munich; the largest lag is unknown.");
    }

    #[test]
    fn a_high_lag_over_a_working_link_is_a_problem() {
        let mut sites = create_sites(3, 3);
        sites[1].lag[1].data_seconds = Some(MAX_LAG_SECONDS);
        assert_eq!(list_lines(&sites), [""; 0]);
        sites[1].lag[1].data_seconds = Some(MAX_LAG_SECONDS + 1.0);
        assert_eq!(list_lines(&sites), ["Degraded munich: writes of the last 61 s have not reached bengaluru"]);
    }

    #[test]
    fn every_node_state_but_up_degrades_the_cluster() {
        for state in [NodeState::CatchingUp, NodeState::DiskFull, NodeState::Failed, NodeState::Unreachable] {
            for membership in [Membership::Active, Membership::Dead, Membership::Draining] {
                let mut sites = create_sites(1, 3);
                (sites[0].nodes[1].state, sites[0].nodes[1].membership) = (state, membership);
                assert_eq!(list_problems(&sites, &[], 0.0)[0].severity, Degraded, "{state:?} {membership:?}");
            }
        }
    }

    #[test]
    fn an_expiring_certificate_is_a_notice() {
        let mut sites = create_sites(1, 3);
        sites[0].nodes[0].certificate_expires_at = Some(29 * 86_400);
        sites[0].nodes[1].certificate_expires_at = Some(31 * 86_400);
        assert_eq!(list_lines(&sites), ["Healthy austin: certificate expires within 30 days: austin-0"]);
    }
}
