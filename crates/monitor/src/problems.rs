//! The diagnosis: each problem once, with the action to take. Their number grows with the sites, never with the nodes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use pandofs_server::{DiskRole, NodeStatus};
use pandofs_transport::{NodeState as Membership, ShardId};
use serde::Serialize;

use crate::Verdict::{self, Degraded, Healthy, Unavailable};
use crate::blocking_holders::describe_holders;
use crate::links::Links;
use crate::text::{escape_path, format_duration, format_names};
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
    #[serde(skip)]
    pub(crate) effect: Effect,
}

/// What the summary says about a problem that degrades the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effect {
    Redundancy,
    Links,
    Lag,
    ReadOnly,
    NoSpace,
    SlowNode,
}

impl Effect {
    pub const ALL: [Self; 6] =
        [Self::NoSpace, Self::Redundancy, Self::Links, Self::Lag, Self::ReadOnly, Self::SlowNode];

    pub fn get_description(self) -> &'static str {
        match self {
            Self::Redundancy => "redundancy is reduced",
            Self::Links => "links are down",
            Self::Lag => "replication lags",
            Self::ReadOnly => "writes are refused",
            Self::NoSpace => "full disks refuse writes",
            Self::SlowNode => "a node is slow",
        }
    }
}

/// A condition of single nodes.
struct NodeRule {
    severity: Verdict,
    description: &'static str,
    /// The second parameter is the time, in seconds since the Unix epoch.
    is_affected: fn(&NodeReport, f64) -> bool,
    action: &'static str,
}

const NODE_RULES: [NodeRule; 11] = [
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
        description: "answers this machine, but its site counts it as dead",
        is_affected: |node, _| node.state == NodeState::Up && node.membership == Membership::Dead,
        action: "If this lasts, check that the other nodes reach the addresses that `pandofs node add` has registered.",
    },
    NodeRule {
        severity: Degraded,
        description: "stopped by a disk error",
        is_affected: |node, _| node.state == NodeState::Failed,
        action: "Replace the disk, and start the node with an empty data directory, one node at a time.",
    },
    NodeRule {
        severity: Degraded,
        description: "catching up",
        is_affected: |node, _| node.state == NodeState::CatchingUp,
        action: "Wait, and stop no other node of the site meanwhile. If this lasts, check its disk and network.",
    },
    NodeRule {
        severity: Degraded,
        description: "cluster file lacks an added site",
        is_affected: |node, _| node.has_outdated_cluster_file,
        action: "Copy the current cluster file to the node, and restart it. Until then it gives up its leaderships.",
    },
    NodeRule {
        severity: Healthy,
        description: "no prompt answer about file data",
        is_affected: |node, _| node.state == NodeState::Up && node.data.is_none(),
        action: "If this lasts, check the load of the machine and the node's log.",
    },
    NodeRule {
        severity: Healthy,
        description: "disk more than 90% full",
        is_affected: |node, _| !node.has_full_disk() && node.get_disk_utilization() > Some(MAX_DISK_UTILIZATION),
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
        Self { severity, sites: vec![site_name.into()], description, action: action.into(), effect: Effect::Redundancy }
    }
}

/// The most severe first. `now` is in seconds since the Unix epoch.
pub(crate) fn list_problems(sites: &[SiteReport], unimported_sites: &[String], now: f64) -> Vec<Problem> {
    let links = Links::new(sites);
    let mut problems = Vec::from_iter(sites.iter().flat_map(|site| list_site_problems(site, now)));
    problems.extend(sites.iter().filter_map(|site| find_high_lag(site, sites, &links)));
    problems.extend(describe_partitions(sites, &links));
    problems.extend(describe_relayed_links(&links));
    problems.extend(list_restored_sites(sites));
    problems.extend(list_emptied_sites(sites));
    problems.extend(list_unfinished_retirements(sites));
    problems.extend(sites.iter().find(|site| site.has_unlisted_peer).map(|site| {
        let description = "knows a site that the cluster file lacks, so this report omits that site".into();
        let action = "Copy the current cluster file to this machine.";
        Problem { effect: Effect::Links, ..Problem::new(Degraded, &site.name, description, action) }
    }));
    problems.extend(sites.iter().filter_map(find_held_writes));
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
    if site.nodes.iter().all(|node| node.status.as_ref().is_some_and(NodeStatus::is_empty)) && !site.healthy {
        let action = format!(
            "If {0} is new, run `pandofs site create --cluster DIR {0}`. If it has lost its data, run \
             `pandofs site retire --cluster DIR {0}`, and add the site under a new name.",
            site.name
        );
        return vec![create_problem(Unavailable, "all its nodes are empty, so it serves no calls".into(), &action)];
    }
    let mut problems = Vec::new();
    if let Some(shards) = format_shards(&site.unavailable_shards) {
        let description =
            format!("no leader answers from this machine; without one, calls fail and replication stops: {shards}");
        let action = if !site.nodes.iter().all(NodeReport::is_running) {
            "Start the nodes that are down. A shard needs two of three, and a new site all of its nodes."
        } else if site.list_nodes_in_state(NodeState::DiskFull).next().is_some() {
            FULL_DISK_ACTION
        } else {
            "All nodes run. Check their disks, their logs, and the network between them."
        };
        problems.push(create_problem(Unavailable, description, action));
    }
    let is_recovering =
        |name: &String| site.nodes.iter().any(|node| node.name == *name && node.state == NodeState::CatchingUp);
    let (recovering_nodes, absent_nodes): (Vec<_>, Vec<_>) =
        site.awaited_nodes.iter().cloned().partition(is_recovering);
    if !recovering_nodes.is_empty() {
        let names = format_names(&recovering_nodes);
        let description = format!("replicas wait for running nodes that cannot confirm their own data: {names}");
        let action = "Start any node that is down, and repair the links between the nodes. If two disks were emptied or \
                      restored, retire the site, or stop one of those two and run `pandofs node accept-loss --cluster DIR NODE`.";
        problems.push(create_problem(Unavailable, description, action));
    }
    if let Some(name) = absent_nodes.first() {
        let names = format_names(&absent_nodes);
        let description = format!("restarted nodes cannot rule out that their disks are old, so they wait for {names}");
        let action = format!(
            "Start {names}. Only for a node that has run and will not return, run `pandofs node accept-loss --cluster DIR {name}`."
        );
        problems.push(create_problem(Unavailable, description, &action));
    }
    if let Some(shards) = format_shards(&site.degraded_shards) {
        // While a replica moves, its successor does not vote yet, although no node has a problem.
        let severity = if site.healthy { Healthy } else { Degraded };
        let description = format!("one failure from losing the leader: {shards}");
        problems.push(create_problem(severity, description, "Stop no other node of the site."));
    }
    if let shard_count @ 1.. = site.rack_dependent_shard_count {
        let description = format!("shards with two replicas in one rack: {shard_count}");
        let action =
            "Wait while they move. If this lasts, start or add nodes until three racks have one with free space.";
        problems.push(create_problem(Healthy, description, action));
    }
    let rackless_nodes = site.nodes.iter().filter(|node| node.membership == Membership::Active && node.rack.is_none());
    let rackless_names = format_names(rackless_nodes.map(|node| &node.name));
    if !rackless_names.is_empty() && site.nodes.iter().any(|node| node.rack.is_some()) {
        let description = format!("file data ignores all racks, because these nodes have none: {rackless_names}");
        let action = "Give each of them a rack in its cluster file, and restart it.";
        problems.push(create_problem(Degraded, description, action));
    }
    if site.is_importing {
        let description = "fetches the file data of its import, so it protects no other site yet".into();
        problems.push(create_problem(Healthy, description, "`pandofs sync --cluster DIR` waits for the data."));
    }
    problems.extend(describe_failing_disks(site));
    problems.extend(describe_broken_node_links(site));
    let slow_names = format_names(site.nodes.iter().filter(|node| node.is_slow).map(|node| &node.name));
    if !slow_names.is_empty() {
        let action = "Check the machine's processors, memory and network. Other nodes take its leaderships meanwhile.";
        let description = format!("slow, by the delay of its packets: {slow_names}");
        problems.push(Problem { effect: Effect::SlowNode, ..create_problem(Degraded, description, action) });
    }
    if let Some(description) = site.job_failure.clone() {
        let action = "Check the logs, disks and network of the site's nodes. The job is repeated until it succeeds.";
        problems.push(Problem { effect: Effect::Lag, ..create_problem(Degraded, description, action) });
    }
    if let Some(file_count @ 1..) = site.damaged_file_count {
        let action = "`pandofs incomplete list` names them. Unless another site supplies the data, start the nodes that held it, or overwrite or delete the files.";
        problems.push(create_problem(
            Degraded,
            format!("files with data that no running node holds: {file_count}"),
            action,
        ));
    }
    if site.is_audit_due && site.file_count != Some(0) {
        let description = "checking for lost file data, because three nodes have lost data or do not answer";
        problems.push(create_problem(
            Degraded,
            description.into(),
            "Keep the disks of those nodes until the check has ended.",
        ));
    }
    if let Some(description) = site.blocking_holders.as_deref().and_then(describe_holders) {
        let action = "Read the log of that mount. Remove what keeps it from saving, or end the process that has the file open there.";
        problems.push(create_problem(Healthy, description, action));
    }
    problems.extend(describe_full_disks(site));
    for rule in &NODE_RULES {
        let names = format_names(site.nodes.iter().filter(|node| (rule.is_affected)(node, now)).map(|node| &node.name));
        if !names.is_empty() {
            problems.push(create_problem(rule.severity, format!("{}: {names}", rule.description), rule.action));
        }
    }
    problems
}

fn describe_full_disks(site: &SiteReport) -> impl Iterator<Item = Problem> {
    // A write needs two of its three replicas, and any two nodes share chunks.
    let is_unusable =
        |node: &&NodeReport| node.membership == Membership::Active && (node.has_full_disk() || !node.is_running());
    let effect = if site.nodes.iter().filter(is_unusable).count() >= 2 { Effect::NoSpace } else { Effect::Redundancy };
    let metadata_names = format_names(site.list_nodes_in_state(NodeState::DiskFull).map(|node| &node.name));
    let data_nodes = site.nodes.iter().filter(|node| node.data.is_some_and(|data| data.is_full));
    let data_names = format_names(data_nodes.map(|node| &node.name));
    [("metadata disk full", metadata_names), ("disk full, so file data is refused", data_names)]
        .into_iter()
        .filter(|(_, names)| !names.is_empty())
        .map(move |(description, names)| Problem {
            effect,
            ..Problem::new(Degraded, &site.name, format!("{description}: {names}"), FULL_DISK_ACTION)
        })
}

/// Gives the cause for the first node.
fn describe_failing_disks(site: &SiteReport) -> Option<Problem> {
    let nodes = || site.list_nodes_in_state(NodeState::DiskFailing);
    let first = nodes().next()?;
    let describe_failure = |(role, cause): (&DiskRole, &String)| {
        let subject = match role {
            DiskRole::Log => "log",
            DiskRole::Tables => "tables",
            DiskRole::Chunks => "file data",
            DiskRole::ChunkIndex => "chunk index",
        };
        format!("; {subject} of {}: {}", first.name, escape_path(cause.as_bytes()))
    };
    let causes: String = first.disk_health.iter().flat_map(|health| &health.failures).map(describe_failure).collect();
    let description = format!("disk failing: {}{causes}", format_names(nodes().map(|node| &node.name)));
    let action = "Check the kernel log of the machine, and replace the disk. Stop no other node of the site meanwhile.";
    Some(Problem::new(Degraded, &site.name, description, action))
}

fn describe_broken_node_links(site: &SiteReport) -> Option<Problem> {
    let list_links = |node: &NodeReport| {
        Vec::from_iter(node.unreachable_nodes.iter().map(|peer| format!("{} to {peer}", node.name)))
    };
    let links = format_names(site.nodes.iter().flat_map(list_links));
    let action = "Check the network and the firewalls of these nodes. Stop no other node of the site meanwhile.";
    let problem = Problem::new(Degraded, &site.name, format!("no working link between nodes: {links}"), action);
    (!links.is_empty()).then_some(Problem { effect: Effect::Links, ..problem })
}

fn format_shards(shards: &[ShardId]) -> Option<String> {
    let noun = if shards.len() == 1 { "shard" } else { "shards" };
    let format_shard =
        |shard: &ShardId| if *shard == ShardId::TOPOLOGY { "topology".into() } else { shard.0.to_string() };
    (!shards.is_empty()).then(|| format!("{noun} {}", format_names(shards.iter().map(format_shard))))
}

/// One problem for each group of sites but the largest.
fn describe_partitions(sites: &[SiteReport], links: &Links) -> Vec<Problem> {
    let describe_group = |group: &Vec<&str>| {
        let others = Vec::from_iter(links.groups.iter().flatten().filter(|name| !group.contains(name)));
        let description = match others.len() + 1 == sites.len() {
            true => "cut off from every other site".into(),
            false => format!("cut off from {}, and no site can relay", format_names(others)),
        };
        let action = "Repair the network. Each side serves calls, and their writes merge when a link returns.";
        let sites = group.iter().map(|name| name.to_string()).collect();
        Problem { severity: Degraded, sites, description, action: action.into(), effect: Effect::Links }
    };
    links.groups.iter().skip(1).map(describe_group).collect()
}

/// Attributes the links to the sites that have the most of them.
fn describe_relayed_links(links: &Links) -> Vec<Problem> {
    let list_peers = |pairs: &BTreeSet<(&str, &str)>, name: &str| -> Vec<String> {
        pairs.iter().filter(|(first, _)| *first == name).map(|(_, second)| second.to_string()).collect()
    };
    let (mut pairs, mut problems) = (links.cut_pairs.clone(), Vec::new());
    pairs.retain(|(first, second)| links.are_connected(first, second));
    while let Some((name, _)) = pairs.iter().copied().min_by_key(|(name, _)| Reverse(list_peers(&pairs, name).len())) {
        let description = format!("no direct link with {}", format_names(list_peers(&pairs, name)));
        let action = "Repair the network. Meanwhile, other sites relay their writes.";
        problems.push(Problem { effect: Effect::Links, ..Problem::new(Degraded, name, description, action) });
        pairs.retain(|&(first, second)| first != name && second != name);
    }
    problems
}

/// Omits the lag that a partition or an unavailable site explains.
fn find_high_lag(site: &SiteReport, sites: &[SiteReport], links: &Links) -> Option<Problem> {
    let is_available = |name: &str| sites.iter().any(|peer| peer.name == name && peer.unavailable_shards.is_empty());
    let lags = site.lag.iter().filter(|lag| is_available(&lag.to) && links.are_connected(&site.name, &lag.to));
    let lags = lags.filter(|_| site.awaited_sites.as_ref().is_none_or(Vec::is_empty));
    let high_lags = Vec::from_iter(lags.filter(|lag| lag.data_seconds > Some(MAX_LAG_SECONDS)));
    let seconds = high_lags.iter().filter_map(|lag| lag.data_seconds).reduce(f64::max)?;
    let names = format_names(high_lags.iter().map(|lag| &lag.to));
    let description = format!("writes of the last {} have not reached {names}", format_duration(seconds));
    let action = "If the lag does not fall, check the bandwidth between the sites and the load of the receivers. `pandofs incomplete list` there names the files that have not arrived.";
    Some(Problem { effect: Effect::Lag, ..Problem::new(Degraded, &site.name, description, action) })
}

fn list_restored_sites(sites: &[SiteReport]) -> impl Iterator<Item = Problem> {
    let names = BTreeSet::from_iter(sites.iter().flat_map(|site| site.restored_sites.iter().flatten()));
    names.into_iter().map(|name| {
        let action =
            format!("Copy what you need from its mounts, then run `pandofs site retire --cluster DIR {name}`.");
        let description = "refused as restored from a backup, and read-only".into();
        Problem { effect: Effect::ReadOnly, ..Problem::new(Degraded, name, description, &action) }
    })
}

fn list_emptied_sites(sites: &[SiteReport]) -> impl Iterator<Item = Problem> {
    BTreeSet::from_iter(sites.iter().flat_map(|site| &site.emptied_sites)).into_iter().map(|name| {
        let action = format!("Run `pandofs site retire --cluster DIR {name}`, and add the site under a new name.");
        Problem::new(Unavailable, name, "has lost all its data, and serves no calls".into(), &action)
    })
}

fn list_unfinished_retirements(sites: &[SiteReport]) -> impl Iterator<Item = Problem> {
    let mut waiting_sites: BTreeMap<_, Vec<String>> = BTreeMap::new();
    for site in sites {
        for name in site.unfinished_retirements.iter().flatten() {
            waiting_sites.entry(name).or_default().push(site.name.clone());
        }
    }
    waiting_sites.into_iter().map(|(name, sites)| Problem {
        severity: Degraded,
        sites,
        description: format!("the retirement of {name} is unfinished, so its last writes can be missing or unreadable"),
        action: format!("Run `pandofs site retire --cluster DIR {name}` again, unless it is still running."),
        effect: Effect::Lag,
    })
}

fn find_held_writes(site: &SiteReport) -> Option<Problem> {
    let (name, awaited) = (&site.name, format_names(site.awaited_sites.as_ref().filter(|names| !names.is_empty())?));
    let description = format!(
        "cannot rule out that it was restored from a backup or created before, so its writes wait for {awaited}"
    );
    let action = format!(
        "Reconnect or retire {awaited}. If no node of {name} was emptied or restored, you can instead run `pandofs site resume --cluster DIR {name}`."
    );
    Some(Problem { effect: Effect::Lag, ..Problem::new(Degraded, name, description, &action) })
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
            effect: Effect::Redundancy,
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
            "Degraded hsinchu,sydney: cut off from austin, munich, bengaluru, and no site can relay",
            "Healthy hsinchu,sydney: cleanup waits for austin, munich, bengaluru, and retains up to 7 tombstones",
            "Healthy austin,munich,bengaluru: cleanup waits for hsinchu, sydney, and retains up to 7 tombstones",
        ];
        assert_eq!(list_lines(&sites), expected);
    }

    #[test]
    fn a_relay_is_promised_only_while_a_third_site_connects_both_ends() {
        let mut sites = create_sites(3, 3);
        sites[0].silent_sites = Some(vec!["munich".into()]);
        assert_eq!(list_lines(&sites), ["Degraded austin: no direct link with munich"]);
        stop_site(&mut sites[2]);
        assert_eq!(list_lines(&sites)[1..], ["Degraded munich: cut off from austin, and no site can relay"]);
    }

    #[test]
    fn a_failing_merge_is_named_with_its_cause() {
        let mut sites = create_sites(2, 3);
        sites[1].job_failure = Some("merges keep failing: shard 2: cause".into());
        assert_eq!(list_lines(&sites), ["Degraded munich: merges keep failing: shard 2: cause"]);
    }

    #[test]
    fn files_without_replicas_are_a_problem() {
        let mut sites = create_sites(2, 3);
        sites[1].damaged_file_count = Some(2);
        assert_eq!(list_lines(&sites), ["Degraded munich: files with data that no running node holds: 2"]);
    }

    #[test]
    fn a_broken_link_between_nodes_is_named() {
        let mut sites = create_sites(2, 3);
        sites[0].nodes[1].unreachable_nodes = vec!["austin-2".into(), "munich-1".into()];
        let expected = "Degraded austin: no working link between nodes: austin-1 to austin-2, austin-1 to munich-1";
        assert_eq!(list_lines(&sites), [expected]);
    }

    #[test]
    fn one_full_disk_reduces_redundancy_and_two_refuse_writes() {
        for (full_count, expected) in [
            (1, "every site serves calls, but redundancy is reduced at austin;"),
            (2, "every site serves reads, but full disks refuse writes at austin;"),
        ] {
            let mut sites = create_sites(1, 3);
            sites[0].nodes[..full_count].iter_mut().for_each(|node| node.state = NodeState::DiskFull);
            let summary = ClusterReport::new(0.0, sites, Vec::new(), Vec::new()).summary;
            assert!(summary.starts_with(expected), "{summary}");
        }
    }

    #[test]
    fn advice_for_a_leaderless_shard_depends_on_the_nodes() {
        for (state, expected) in [
            (NodeState::Unreachable, "Start the nodes that are down."),
            (NodeState::DiskFull, "Free space"),
            (NodeState::Up, "All nodes run."),
        ] {
            let mut sites = create_sites(1, 3);
            (sites[0].nodes[0].state, sites[0].unavailable_shards) = (state, vec![ShardId(1)]);
            let action = &list_problems(&sites, &[], 0.0)[0].action;
            assert!(action.starts_with(expected), "{state:?}: {action}");
        }
    }

    #[test]
    fn a_failing_disk_is_named_with_its_cause() {
        let mut sites = create_sites(1, 3);
        let node = &mut sites[0].nodes[1];
        node.state = NodeState::DiskFailing;
        node.disk_health.as_mut().unwrap().failures.insert(DiskRole::Chunks, "Input/output error\n".into());
        assert_eq!(
            list_lines(&sites),
            [r"Degraded austin: disk failing: austin-1; file data of austin-1: Input/output error\n"]
        );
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
        let summary = ClusterReport::new(0.0, sites, Vec::new(), Vec::new()).summary;
        assert_eq!(summary, "every site serves calls, but replication lags at munich; the largest lag is 61 s.");
    }

    #[test]
    fn every_node_state_but_up_degrades_the_cluster() {
        for state in [
            NodeState::CatchingUp,
            NodeState::DiskFull,
            NodeState::DiskFailing,
            NodeState::Failed,
            NodeState::Unreachable,
        ] {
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
