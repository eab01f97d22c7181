//! Faults of several steps, whose order independent faults rarely produce.

use std::time::Duration;

use futures_util::future::join_all;
use pandofs_runtime::probe;
use pandofs_server::accept_loss;
use pandofs_store::import::is_awaiting_import;
use pandofs_transport::{NodeId, Placement, REPLICA_COUNT, ReplicaMove, Service, SiteId};

use super::FaultInjector;
use crate::random::Random;

/// Enough for a restarted node to be verified beside a silent peer, and for an election.
const RESTART_TIMEOUT: Duration = Duration::from_millis(3000);
const MAP_POLL_INTERVAL: Duration = Duration::from_millis(5);
const SLOW_DISK_DELAYS: [Duration; 2] = [Duration::from_millis(1500), Duration::from_millis(4000)];
/// The log writes that an election can wait for: two votes and an entry, each after a write that was in progress.
const ELECTION_WRITE_COUNT: u32 = 6;

impl FaultInjector<'_> {
    /// `node` and its peers commit while one of them is absent. Then the others stop, and `node` returns from a copy
    /// that lacks those commits, beside the stale peer.
    pub(super) async fn roll_back_beside_stale_peer(&mut self, node: NodeId) {
        let (cluster, simulation, site) = (self.cluster, self.simulation, node.site);
        let mut peers = Vec::from_iter(self.list_nodes(site).filter(|&peer| peer != node));
        let stale_peer = peers.swap_remove(simulation.generate_index(peers.len()));
        self.repair_nodes(site);
        simulation.sleep(simulation.generate_duration(RESTART_TIMEOUT / 4)).await;
        match simulation.generate_index(6) {
            0 => cluster.get_process(stale_peer).pause(),
            1 => simulation.isolate_node(stale_peer),
            2 => simulation.cut_link(node, stale_peer),
            3 => simulation.reject_connections(stale_peer),
            4 => cluster.stop_node(stale_peer).await,
            _ => cluster.kill_node(stale_peer),
        }
        // After a crash, `node` mostly waits for the stale peer, and so commits nothing.
        if simulation.generate_bool(75) {
            cluster.stop_node(node).await;
        }
        cluster.kill_node(node);
        let backup = cluster.get_storage(node).create_copy();
        self.repair_node(node);
        simulation.sleep(simulation.generate_duration(RESTART_TIMEOUT)).await;
        peers.into_iter().for_each(|peer| cluster.kill_node_with_power_loss(peer));
        cluster.kill_node(node);
        cluster.restart_node_with_storage(node, backup);
        self.repair_local_networks();
        self.repair_node(stale_peer);
        probe!("simulator.rolled_back_beside_stale_peer");
        simulation.sleep(simulation.generate_duration(RESTART_TIMEOUT / 2)).await;
    }

    /// The site loses power at the next promotion of a learner, and continues without `lost`. No saved write may be lost.
    pub(super) async fn accept_loss_during_move(&mut self, lost: NodeId) {
        let (cluster, simulation, site) = (self.cluster, self.simulation, lost.site);
        if self.scenario.replacing_site != Some(site) {
            return;
        }
        self.repair_local_networks();
        self.repair_nodes(site);
        let is_promoting =
            |placement: &Placement| matches!(placement.replica_move, Some(ReplicaMove::Promoting { .. }));
        let promotion = async {
            while !cluster.administrator.membership.refresh_map(site).await.placements.iter().any(is_promoting) {
                simulation.sleep(MAP_POLL_INTERVAL).await;
            }
        };
        if simulation.get_runtime().run_with_timeout(RESTART_TIMEOUT, promotion).await.is_err() {
            return;
        }
        self.list_nodes(site).for_each(|node| cluster.kill_node_with_power_loss(node));
        self.list_nodes(site).filter(|&node| node != lost).for_each(|node| self.repair_node(node));
        simulation.sleep(RESTART_TIMEOUT / 2).await;
        let accepted = accept_loss(&cluster.administrator, lost, RESTART_TIMEOUT).await;
        probe!("simulator.loss_accepted_during_move" if !accepted.shards.is_empty());
    }

    /// With `stopped` down, a restart of another node must not wait for it if either has announced its stop.
    pub(super) async fn check_restart_beside_running_peer(&mut self, stopped: NodeId) {
        let (cluster, simulation) = (self.cluster, self.simulation);
        if self.prepare_availability_check(stopped.site).await {
            let restarted =
                simulation.choose(&Vec::from_iter(self.list_nodes(stopped.site).filter(|&node| node != stopped)));
            let announcing_node = simulation.choose(&[stopped, restarted]);
            for node in [stopped, restarted] {
                if node == announcing_node {
                    cluster.stop_node(node).await;
                }
                cluster.kill_node_with_power_loss(node);
                simulation.sleep(simulation.generate_duration(RESTART_TIMEOUT / 3)).await;
            }
            self.repair_node(restarted);
            self.assert_leaders(stopped.site, RESTART_TIMEOUT).await;
            probe!("simulator.restarted_beside_running_peer");
        }
    }

    /// The shards that `node` leads must find new leaders, although all log writes exceed the election timeout.
    pub(super) async fn check_failover_on_slow_disks(&mut self, node: NodeId) {
        if self.prepare_availability_check(node.site).await {
            let delay = self.simulation.choose(&SLOW_DISK_DELAYS);
            self.list_nodes(node.site).for_each(|node| self.cluster.get_process(node).set_blocking_delay(delay));
            self.cluster.kill_node(node);
            self.assert_leaders(node.site, RESTART_TIMEOUT + delay * ELECTION_WRITE_COUNT).await;
            probe!("simulator.elected_on_slow_disks");
            self.longest_disk_delay.set(delay);
            self.repair_nodes(node.site);
        }
    }

    /// Repairs everything, unless `site` can lose a replica by itself, to a move or to latent corruption.
    async fn prepare_availability_check(&mut self, site: SiteId) -> bool {
        let storage = self.cluster.get_storage(self.backups[&site].0);
        let is_stable = self.list_nodes(site).count() == REPLICA_COUNT
            && self.scenario.replacing_site != Some(site)
            && !storage.list_disks().iter().any(|disk| disk.is_corrupted());
        if is_stable {
            self.repair_all();
            self.cluster.wait_for_voters().await;
            self.assert_leaders(site, 4 * RESTART_TIMEOUT).await;
            // Writes that started on a slow disk end, and each replica hears its leader.
            self.simulation.sleep(self.longest_disk_delay.take() + RESTART_TIMEOUT / 6).await;
            // Only now has each follower that the faults left behind its leader's log started to receive a snapshot.
            self.cluster.wait_for_voters().await;
        }
        is_stable
    }

    async fn assert_leaders(&self, site: SiteId, timeout: Duration) {
        let (router, deadline) = (&self.cluster.administrator, self.simulation.get_time() + timeout);
        let assert_leader = async |shard| {
            // Until its import, a leader answers no other request.
            if router.layout.is_added_site(site) && is_awaiting_import(router, site, shard, timeout).await {
                return;
            }
            let remaining = deadline.saturating_sub(self.simulation.get_time());
            let reply: Result<(), _> =
                router.call_with_retries(site, shard, Service::Leadership, &(), remaining, remaining).await;
            assert!(reply.is_ok(), "{shard} of {site:?} has no leader after {timeout:?}");
        };
        join_all(self.cluster.layout.list_shards().map(assert_leader)).await;
    }
}

#[cfg(test)]
mod tests {
    use pandofs_runtime_sim::Simulation;
    use pandofs_server::SimulatedCluster;
    use pandofs_transport::Layout;

    use super::*;
    use crate::recorder::Recorder;
    use crate::scenario::Scenario;

    fn check_unimported_site(stopped_count: usize) {
        Simulation::run(0, async |simulation| {
            let (mut layout, site) = (Layout::create_uniform(&["austin", "munich"], 3, 1), SiteId(1));
            layout.sites[site.to_index()].is_added = true;
            let scenario = Scenario { layout, ..Scenario::generate(simulation) };
            let recorder = Recorder::install([SiteId(0)].into_iter());
            let cluster = SimulatedCluster::start(simulation, scenario.layout.clone(), scenario.options.clone()).await;
            cluster.layout.list_nodes(site).take(stopped_count).for_each(|node| cluster.kill_node(node));
            FaultInjector::new(&cluster, &scenario, &recorder).assert_leaders(site, RESTART_TIMEOUT).await;
        });
    }

    #[test]
    fn the_leaders_of_an_unimported_site_are_found() {
        check_unimported_site(1);
    }

    #[test]
    #[should_panic(expected = "has no leader")]
    fn an_unimported_site_without_a_quorum_has_no_leaders() {
        check_unimported_site(2);
    }
}
