//! `pandofs node ok-to-stop`.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures_util::future::{join, join_all};
use pandofs_progress::{AuditState, SitePosition, get_site_position};
use pandofs_runtime_host::{Identity, run_with_router};
use pandofs_server::{GroupStatus, NodeStatus, get_node_status};
use pandofs_transport::{NodeId, Placement, ShardId, ShardRouter, SiteId, SiteMap};

use crate::arguments::{ClusterArgument, parse_seconds};
use crate::output::print_line;

const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// After the stop, each write waits for both remaining disks.
const MAX_ADDED_WRITE_DELAY: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Wait until a node can stop without failing a call
///
/// That is when the other nodes of its site are up, reach each other, and have caught up on their shards and file data.
/// The command reserves nothing, so stop one node of a site at a time.
#[derive(Args)]
#[command(after_help = "\
Example:
  pandofs node ok-to-stop --cluster /etc/pandofs austin-1 && ssh austin-1 systemctl restart pandofs-node@austin-1")]
pub struct OkToStopCommand {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The name of the node in the cluster file
    name: String,
    /// Exit with status 1 after this time, and name the reason
    #[arg(long, value_name = "SECONDS", default_value = "600", value_parser = parse_seconds)]
    timeout: Duration,
}

impl OkToStopCommand {
    pub fn run(self) -> Result<()> {
        let cluster = self.cluster.load()?;
        let node = cluster.find_node(&self.name)?;
        run_with_router(&cluster, Identity::Administrator, async |router| {
            let deadline = router.runtime.get_monotonic_time() + self.timeout;
            let (mut earlier, mut last_reason) = (SiteSample::collect(&router, node.site).await, String::new());
            let mut checked_from = router.runtime.get_monotonic_time();
            loop {
                router.runtime.sleep(POLL_INTERVAL).await;
                let sample = SiteSample::collect(&router, node.site).await;
                // A node that has just returned can have missed writes until now.
                if sample.statuses.keys().any(|index| !earlier.statuses.contains_key(index)) {
                    checked_from = router.runtime.get_monotonic_time();
                }
                let Err(reason) = sample.check_redundancy(node.index, &self.name, &earlier, checked_from) else {
                    return print_line(format_args!("{} can stop.", self.name));
                };
                ensure!(router.runtime.get_monotonic_time() < deadline, "{} must not stop: {reason}", self.name);
                if reason.to_string() != last_reason {
                    last_reason = reason.to_string();
                    eprintln!("waiting: {last_reason}");
                }
                earlier = sample;
            }
        })?
    }
}

struct SiteSample {
    started_at: Duration,
    map: SiteMap,
    position: Option<SitePosition>,
    /// Of the nodes that answered, by index.
    statuses: BTreeMap<u16, NodeStatus>,
}

impl SiteSample {
    async fn collect(router: &Rc<ShardRouter>, site: SiteId) -> Self {
        let started_at = router.runtime.get_monotonic_time();
        let map = SiteMap::clone(&*router.membership.refresh_map(site).await);
        let query_node =
            async |index| Some((index, get_node_status(router, NodeId { site, index }, QUERY_TIMEOUT).await.ok()?));
        let (statuses, position) =
            join(join_all(map.list_members().map(&query_node)), get_site_position(router, site, QUERY_TIMEOUT)).await;
        Self { started_at, position: position.ok(), statuses: statuses.into_iter().flatten().collect(), map }
    }

    /// Fails with the first reason for which the site needs node `node_index`. The writes before `checked_from` count.
    fn check_redundancy(&self, node_index: u16, name: &str, earlier: &Self, checked_from: Duration) -> Result<()> {
        if let Some(record) = self.map.find_node(node_index) {
            ensure!(record.name == name, "the cluster file lists {name} where the site has {}", record.name);
        }
        if self.map.is_vacant(node_index) {
            // Without an answer, the map is the site's first one, in which every added node is vacant.
            let is_confirmed = [earlier, self].iter().all(|sample| sample.find_leader(ShardId::TOPOLOGY).is_some());
            ensure!(is_confirmed, "no leader of the topology shard answers");
            // A node that was declared dead has handed nothing over.
            let position = self.position.as_ref().context("no leader of the topology shard answers")?;
            let chunks = self.statuses.get(&node_index).and_then(|status| status.chunks);
            ensure!(
                position.damaged_file_count == 0 && position.audit_state == AuditState::Current
                    || chunks.is_some_and(|chunks| chunks.stored_bytes == 0),
                "it can hold file data that no other running node has"
            );
            return Ok(());
        }
        let others = || self.map.list_members().filter(|&index| index != node_index && !self.map.is_vacant(index));
        for index in others() {
            let name = self.get_name(index);
            let status = self.statuses.get(&index).with_context(|| format!("{name} does not answer"))?;
            let chunks = status.chunks.as_ref().with_context(|| format!("{name} does not serve file data"))?;
            ensure!(status.consensus.failure.is_none(), "the disk of {name} has failed");
            ensure!(status.disk_health.failures.is_empty(), "the disk of {name} is failing");
            ensure!(!status.consensus.is_disk_full && !chunks.is_full, "the disk of {name} is full");
        }
        for (shard, placement) in (0..).map(ShardId).zip(&self.map.placements) {
            if placement.find_rank(node_index).is_some() {
                self.check_shard(shard, placement, node_index, earlier)?;
            }
        }
        // While a node is down, no other can confirm its third replicas.
        for (&index, status) in self.statuses.iter().filter(|_| self.statuses.contains_key(&node_index)) {
            let is_balanced = status.chunks.is_none_or(|chunks| {
                (chunks.is_balanced || chunks.only_incomplete_peer == Some(node_index))
                    && Duration::from_millis(chunks.unchecked_milliseconds)
                        <= self.started_at.saturating_sub(checked_from)
            });
            ensure!(is_balanced, "{} is still checking or copying file data", self.get_name(index));
        }
        Ok(())
    }

    /// A replica has caught up if it has applied what was committed in the `earlier` sample.
    fn check_shard(&self, shard: ShardId, placement: &Placement, node_index: u16, earlier: &Self) -> Result<()> {
        ensure!(placement.replica_move.is_none(), "a replica of {shard} is moving");
        let leader = earlier.find_leader(shard).with_context(|| format!("{shard} has no leader"))?;
        let others = placement.list_nodes().filter(|&index| index != node_index);
        for index in others.clone() {
            let name = self.get_name(index);
            let silent_peers = &self.statuses[&index].consensus.silent_peers;
            if let Some(peer_index) = others.clone().find(|peer_index| silent_peers.contains(peer_index)) {
                bail!("{name} has no working link to {}", self.get_name(peer_index));
            }
            let is_current = |group: &GroupStatus| {
                group.is_voter && group.applied_index >= leader.commit_index && !leader.lagging_nodes.contains(&index)
            };
            ensure!(self.find_group(index, shard).is_some_and(is_current), "{name} is catching up");
            let write_delay = self.statuses[&index].consensus.write_delay;
            let is_much_faster = |own: &NodeStatus| own.consensus.write_delay + MAX_ADDED_WRITE_DELAY < write_delay;
            ensure!(!self.statuses.get(&node_index).is_some_and(is_much_faster), "the disk of {name} is slow");
        }
        let get_site_count = |index| self.statuses.get(&index).map(|status| status.site_count);
        ensure!(
            others.map(get_site_count).any(|site_count| site_count >= get_site_count(node_index)),
            "the cluster files of the other nodes of {shard} lack an added site"
        );
        Ok(())
    }

    fn find_leader(&self, shard: ShardId) -> Option<&GroupStatus> {
        let voters = self.map.get_placement(shard).list_voters();
        voters.into_iter().filter_map(|index| self.find_group(index, shard)).find(|group| group.is_leading)
    }

    fn find_group(&self, node_index: u16, shard: ShardId) -> Option<&GroupStatus> {
        self.statuses.get(&node_index)?.consensus.groups.iter().find(|group| group.shard == shard)
    }

    fn get_name(&self, node_index: u16) -> &str {
        &self.map.nodes[usize::from(node_index)].name
    }
}
