//! The topology leader's maintenance of the site map: [`Service::Membership`], failure detection and balancing.
//!
//! Each change derives the next version from the committed map, and the first entry with that version wins. The
//! balancer keeps no state but timers, so a new leader continues every move from the map alone.

mod changes;
mod planner;
mod slow_nodes;
#[cfg(test)]
mod tests;
mod utilization;

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use pandofs_consensus::Consensus;
use pandofs_transport::{
    MapChange, NodeId, NodeState, Role, RouteError, Service, ShardId, ShardRequest, ShardRouter, SiteId, SiteMap,
    register_shard_service,
};

use self::changes::apply_change;
use self::planner::{Observation, plan_map};
use self::slow_nodes::SlowNodes;
use crate::{find_slow_nodes, get_node_status};

const MOVE_INTERVAL: Duration = Duration::from_millis(200);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const COMMIT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a node counts as recently full.
const FULL_DISK_BACKOFF: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug)]
pub struct BalancerOptions {
    /// How long a node may be unreachable before its replicas and chunks are rebuilt elsewhere.
    pub dead_node_timeout: Duration,
    /// The limit on the shards of a site that move at one time. Those that may lack a quorum have a second one.
    pub max_move_count: usize,
}

impl Default for BalancerOptions {
    fn default() -> Self {
        Self { dead_node_timeout: Duration::from_secs(300), max_move_count: 2 }
    }
}

/// What the balancer remembers of a node.
#[derive(Clone, Default)]
struct NodeHistory {
    /// Only the time during which this node led and ran counts.
    silence: Duration,
    /// The last time at which the disk was full.
    full_time: Option<Duration>,
}

struct Balancer {
    router: Rc<ShardRouter>,
    site: SiteId,
    consensus: Rc<Consensus>,
    options: BalancerOptions,
}

pub(crate) fn start_balancer(
    router: Rc<ShardRouter>,
    site: SiteId,
    consensus: Rc<Consensus>,
    options: BalancerOptions,
) {
    let balancer = Rc::new(Balancer { router: router.clone(), site, consensus, options });
    router.runtime.spawn(balancer.clone().run_rounds());
    register_shard_service(&router, Service::Membership, move |ShardRequest { caller, body, .. }| {
        balancer.clone().serve_change(caller.role, body)
    });
}

impl Balancer {
    /// The committed map, if this node leads the topology shard.
    async fn read_map(&self) -> Result<Rc<SiteMap>, RouteError> {
        self.consensus.confirm_leadership(ShardId::TOPOLOGY).await?;
        Ok(self.router.membership.get_map(self.site))
    }

    /// Returns once `changed`, or a concurrent change of `base`, is committed.
    async fn commit_map(&self, base: &SiteMap, changed: SiteMap) -> Result<(), RouteError> {
        self.consensus.propose_map(&SiteMap { version: base.version + 1, ..changed })?;
        let committed = self.router.membership.wait_for_newer_map(self.site, base.version);
        let committed = self.router.runtime.run_with_timeout(COMMIT_TIMEOUT, committed).await;
        log_changes(base, &*committed.map_err(|_| RouteError::NoReply)?);
        Ok(())
    }

    async fn serve_change(
        self: Rc<Self>,
        role: Role,
        change: MapChange,
    ) -> Result<Result<SiteMap, String>, RouteError> {
        let caller_index = match (role, &change) {
            (Role::Node(node), MapChange::ReportChunkEpoch { .. }) if node.site == self.site => Some(node.index),
            (Role::Administrator, _) => None,
            _ => return Err(RouteError::Rejected),
        };
        loop {
            let base = self.read_map().await?;
            match apply_change(&base, &change, caller_index) {
                Ok(changed) if changed != *base => self.commit_map(&base, changed).await?,
                result => return Ok(result),
            }
        }
    }

    async fn run_rounds(self: Rc<Self>) {
        // By node index.
        let mut histories = Vec::new();
        let mut slow_nodes = SlowNodes::default();
        loop {
            let map = self.router.membership.get_map(self.site);
            let interval = if map.is_settled() { map.get_poll_interval() } else { MOVE_INTERVAL };
            self.router.runtime.sleep(interval).await;
            if self.run_round(&mut histories, &mut slow_nodes, interval).await.is_err() {
                histories.iter_mut().for_each(|history| history.silence = Duration::ZERO);
            }
        }
    }

    async fn run_round(
        &self,
        histories: &mut Vec<NodeHistory>,
        slow_nodes: &mut SlowNodes,
        interval: Duration,
    ) -> Result<(), RouteError> {
        let map = self.read_map().await?;
        let start = self.router.runtime.get_monotonic_time();
        let statuses = join_all((0..).zip(&map.nodes).map(async |(index, record)| {
            let node = Some(NodeId { site: self.site, index }).filter(|_| record.state != NodeState::Removed)?;
            get_node_status(&self.router, node, STATUS_TIMEOUT).await.ok()
        }))
        .await;
        let elapsed = interval + STATUS_TIMEOUT.min(self.router.runtime.get_monotonic_time() - start);
        histories.resize(map.nodes.len(), NodeHistory::default());
        for index in slow_nodes.record_verdicts(&find_slow_nodes(&statuses), map.list_members().count(), start) {
            let lateness = statuses[usize::from(index)].as_ref().map(|status| &status.consensus.lateness);
            tracing::warn!(?lateness, "node {} is slower than the others", map.nodes[usize::from(index)].name);
        }
        let observations = (0..).zip(statuses).zip(histories).map(|((index, status), history)| {
            let NodeHistory { silence, full_time } = history;
            if status.as_ref().is_some_and(|status| status.consensus.is_disk_full) {
                *full_time = Some(start);
            }
            *silence = if status.is_some() { Duration::ZERO } else { *silence + elapsed };
            Observation {
                is_disk_failing: status.as_ref().is_some_and(|status| !status.disk_health.failures.is_empty()),
                rack: status.as_ref().and_then(|status| status.rack.clone()),
                status: status.map(|status| status.consensus),
                has_timed_out: *silence >= self.options.dead_node_timeout,
                was_recently_full: full_time.is_some_and(|time| start < time + FULL_DISK_BACKOFF),
                is_slow: slow_nodes.contains(index),
            }
        });
        let planned = plan_map(&self.router.layout, &map, &Vec::from_iter(observations), self.options.max_move_count);
        if planned == *map { Ok(()) } else { self.commit_map(&map, planned).await }
    }
}

fn log_changes(before: &SiteMap, after: &SiteMap) {
    for (index, node) in (0..).zip(&after.nodes) {
        if before.find_node(index).is_none_or(|previous| previous.state != node.state) {
            tracing::info!("node {} is in state {:?}", node.name, node.state);
        }
    }
    for (shard, (before, after)) in (0..).map(ShardId).zip(before.placements.iter().zip(&after.placements)) {
        if before.leader_rank != after.leader_rank {
            tracing::info!("{shard} is to be led by node {}", after.list_voters()[0]);
        }
        if before.replica_move != after.replica_move {
            tracing::info!("{shard} is on nodes {:?}, with the move {:?}", after.list_voters(), after.replica_move);
        }
    }
}
