//! Random faults and repairs.
//!
//! Any number of nodes may crash, pause or be cut off at once. Only the loss of durable data is limited, to what three
//! replicas are documented to survive: one node of each site has empty, old or corrupted disks. It returns with a corrupted
//! log, or from a copy that was made while it ran, only while it can reach its peers.

mod sequences;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use pandofs_runtime::disk::Disk;
use pandofs_runtime::probe;
use pandofs_runtime_sim::{Endpoint, LinkConditions, SimulatedDisk, Simulation};
use pandofs_server::{NodeStorage, SimulatedCluster};
use pandofs_transport::{NodeId, ShardId, SiteId};

use crate::random::Random;
use crate::recorder::Recorder;
use crate::scenario::Scenario;

/// Enough for a node to greet its peers, and for each of them to log what it has learned.
const GREETING_TIME: Duration = Duration::from_millis(400);
/// Enough for an election and a write.
const DEPOSITION_TIME: Duration = Duration::from_millis(1500);
const DISK_CAPACITY_BYTES: u64 = 1 << 40;
const TRIGGER_TIMEOUT: Duration = Duration::from_millis(300);
const CLOCK_OFFSET_LIMITS: [Duration; 3] =
    [Duration::from_millis(20), Duration::from_secs(2), Duration::from_secs(3600)];

#[derive(Clone, Copy, Debug)]
enum Fault {
    CrashNode,
    StopNode,
    CutNodePower,
    CutSitePower,
    /// A power loss followed by a restart before the peers notice.
    RebootNode,
    PauseNode,
    IsolateNode,
    /// Clients still reach the node, which can believe for a while that it leads.
    CutNodeFromPeers,
    /// As above, after a pause in which the peers elect another leader.
    DeposeNode,
    BlockNodeLink,
    /// A firewall refuses the inbound or outbound connections of a node, or both.
    RejectConnections,
    CutClientLink,
    /// Between one node and one or all nodes of another site.
    CutNodeWanLink,
    IsolateSite,
    CutSiteLink,
    BlockSiteLink,
    DegradeLan,
    DegradeWan,
    SetClock,
    /// The clients of a site keep the maps that they have.
    FreezeClientMaps,
    SlowDisk,
    BlockCheckpoints,
    FillDisk,
    /// `fdatasync` fails for a moment on one node or on a whole site. The processes restart, and the page caches stay.
    FailSyncs,
    WipeDisks,
    RollBackDisks,
    RollBackBesideStalePeer,
    AcceptLossDuringMove,
    RestartBesideRunningPeer,
    FailOverOnSlowDisks,
    CorruptChunks,
    CorruptLog,
    CorruptTables,
}

const FAULT_WEIGHTS: &[(Fault, usize)] = &[
    (Fault::CrashNode, 2),
    (Fault::StopNode, 2),
    (Fault::CutNodePower, 3),
    (Fault::CutSitePower, 2),
    (Fault::RebootNode, 3),
    (Fault::PauseNode, 3),
    (Fault::IsolateNode, 2),
    (Fault::CutNodeFromPeers, 3),
    (Fault::DeposeNode, 1),
    (Fault::BlockNodeLink, 3),
    (Fault::RejectConnections, 2),
    (Fault::CutClientLink, 2),
    (Fault::CutNodeWanLink, 2),
    (Fault::IsolateSite, 2),
    (Fault::CutSiteLink, 3),
    (Fault::BlockSiteLink, 2),
    (Fault::DegradeLan, 2),
    (Fault::DegradeWan, 2),
    (Fault::SetClock, 3),
    (Fault::FreezeClientMaps, 2),
    (Fault::SlowDisk, 2),
    (Fault::BlockCheckpoints, 1),
    (Fault::FillDisk, 1),
    (Fault::FailSyncs, 2),
    (Fault::WipeDisks, 2),
    (Fault::RollBackDisks, 1),
    (Fault::RollBackBesideStalePeer, 2),
    (Fault::AcceptLossDuringMove, 3),
    (Fault::RestartBesideRunningPeer, 1),
    (Fault::FailOverOnSlowDisks, 1),
    (Fault::CorruptChunks, 2),
    (Fault::CorruptLog, 1),
    (Fault::CorruptTables, 2),
];

/// A node may refuse to start from a corrupted log. Its disks are then replaced, as the runbook says.
pub fn restart_node(cluster: &SimulatedCluster, node: NodeId) {
    match cluster.get_storage(node).has_corrupted_log() {
        true => cluster.wipe_and_restart_node(node),
        false => cluster.restart_node(node),
    }
}

pub struct FaultInjector<'a> {
    cluster: &'a SimulatedCluster,
    simulation: &'a Simulation,
    scenario: &'a Scenario,
    recorder: &'a Recorder,
    /// For each site, the only node that loses durable data, and its backup.
    backups: BTreeMap<SiteId, (NodeId, NodeStorage)>,
    /// The blocked directions between sites. They last longer than those within a site, so that relaying starts.
    blocked_site_links: Vec<(SiteId, SiteId)>,
    /// How long a disk operation that is in progress can still take.
    longest_disk_delay: Cell<Duration>,
}

impl<'a> FaultInjector<'a> {
    pub fn new(cluster: &'a SimulatedCluster, scenario: &'a Scenario, recorder: &'a Recorder) -> Self {
        let (simulation, backups, blocked_site_links) = (&cluster.simulation, BTreeMap::new(), Vec::new());
        Self {
            cluster,
            simulation,
            scenario,
            recorder,
            backups,
            blocked_site_links,
            longest_disk_delay: Cell::default(),
        }
    }

    /// Returns at about `end_time`, with everything repaired but the clocks.
    pub async fn inject_faults(mut self, end_time: Duration) {
        let (simulation, sites) = (self.simulation, Vec::from_iter(self.cluster.layout.list_sites()));
        for &site in &sites {
            let node = self.choose_node(site);
            self.backups.insert(site, (node, self.cluster.get_storage(node).create_copy()));
        }
        self.repair_all();
        let mix = simulation.generate_mix(FAULT_WEIGHTS);
        // Faults that overlap in one site find more than the same number spread over all sites.
        let target_sites = if simulation.generate_bool(50) { vec![simulation.choose(&sites)] } else { sites };
        // With rare repairs, a site can be without a majority until its clients' calls time out.
        let event_count = simulation.choose(&[20, 20, 20, 100]);
        while simulation.get_time() < end_time {
            let delay = simulation.generate_duration(self.scenario.fault_interval);
            simulation.sleep(delay.min(end_time - simulation.get_time())).await;
            let site = simulation.choose(&target_sites);
            match simulation.generate_index(event_count) {
                0 => self.repair_all(),
                1..=2 => self.repair_local_networks(),
                3..=6 => self.repair_nodes(site),
                _ => self.inject_fault(simulation.choose(&mix), site).await,
            }
        }
        self.repair_all();
    }

    async fn inject_fault(&mut self, fault: Fault, site: SiteId) {
        let (cluster, simulation) = (self.cluster, self.simulation);
        if simulation.generate_bool(50) {
            // Most of the time no transaction is in progress.
            let commit = self.recorder.wait_for_commit(site);
            let _ = simulation.get_runtime().run_with_timeout(TRIGGER_TIMEOUT, commit).await;
            simulation.sleep(simulation.generate_duration(self.scenario.disk_delay)).await;
        }
        let node = self.choose_node(site);
        let other_site = SiteId(simulation.generate_index(cluster.layout.sites.len()) as u16);
        tracing::info!("{:?}: {fault:?} at {node:?}, other site {other_site:?}", simulation.get_time());
        match fault {
            Fault::CrashNode => cluster.kill_node(node),
            Fault::StopNode => cluster.stop_node(node).await,
            Fault::CutNodePower => cluster.kill_node_with_power_loss(node),
            Fault::CutSitePower => {
                self.list_nodes(site).for_each(|node| cluster.kill_node_with_power_loss(node));
                self.repair_nodes(site);
            }
            Fault::RebootNode => {
                cluster.kill_node_with_power_loss(node);
                self.repair_node(node);
            }
            Fault::PauseNode => cluster.get_process(node).pause(),
            Fault::IsolateNode => simulation.isolate_node(node),
            Fault::CutNodeFromPeers => self.list_nodes(site).for_each(|peer| simulation.cut_link(node, peer)),
            Fault::DeposeNode => {
                let process = cluster.get_process(node);
                self.list_nodes(site).for_each(|peer| simulation.cut_link(node, peer));
                process.pause();
                simulation.sleep(DEPOSITION_TIME).await;
                process.resume();
            }
            Fault::BlockNodeLink if simulation.generate_bool(20) => simulation.block_link(node, Endpoint::Any),
            Fault::BlockNodeLink => simulation.block_link(node, self.choose_node(site)),
            Fault::RejectConnections => match simulation.generate_index(3) {
                0 => simulation.block_requests(node, Endpoint::Any),
                1 => simulation.block_requests(Endpoint::Any, node),
                _ => simulation.reject_connections(node),
            },
            Fault::CutClientLink => simulation.cut_link(Endpoint::Clients(site), node),
            Fault::CutNodeWanLink if simulation.generate_bool(50) => simulation.cut_link(node, other_site),
            Fault::CutNodeWanLink => simulation.cut_link(node, self.choose_node(other_site)),
            Fault::BlockCheckpoints => cluster.get_engine_runtime(node).hold_jobs(),
            Fault::IsolateSite => {
                self.block_site_links(cluster.layout.list_sites().flat_map(|other| [(site, other), (other, site)]));
            }
            Fault::CutSiteLink => self.block_site_links([(site, other_site), (other_site, site)]),
            Fault::BlockSiteLink => self.block_site_links([(site, other_site)]),
            Fault::DegradeLan => simulation.set_lan_conditions(self.degrade_link(self.scenario.lan)),
            Fault::DegradeWan => simulation.set_wan_conditions(self.degrade_link(self.scenario.wan)),
            Fault::SetClock => {
                let offset = simulation.generate_duration(simulation.choose(&CLOCK_OFFSET_LIMITS)).as_nanos() as i64;
                cluster.get_process(node).set_clock_offset(offset * simulation.choose(&[-1, 1]));
            }
            Fault::FreezeClientMaps => simulation.set_client_maps_frozen(site, true),
            Fault::SlowDisk => {
                let delay = Duration::from_millis(simulation.choose(&[100, 1000, 4000]));
                cluster.get_process(node).set_blocking_delay(delay);
                self.longest_disk_delay.update(|longest| longest.max(delay));
            }
            Fault::FillDisk => {
                let storage = cluster.get_storage(node);
                let disk = simulation.choose(&storage.list_disks());
                let usage = disk.get_usage().expect("a simulated disk reports its usage");
                disk.set_capacity(usage.total_bytes - usage.available_bytes);
            }
            Fault::FailSyncs if simulation.generate_bool(50) => self.fail_syncs(&[node]).await,
            Fault::FailSyncs => self.fail_syncs(&Vec::from_iter(self.list_nodes(site))).await,
            Fault::WipeDisks => cluster.wipe_and_restart_node(self.backups[&site].0),
            Fault::RollBackDisks => {
                let (node, backup) = self.backups[&site].clone();
                self.replace_storage(node, |_| backup).await;
            }
            Fault::RollBackBesideStalePeer => self.roll_back_beside_stale_peer(self.backups[&site].0).await,
            Fault::AcceptLossDuringMove => self.accept_loss_during_move(self.backups[&site].0).await,
            Fault::RestartBesideRunningPeer => self.check_restart_beside_running_peer(node).await,
            Fault::FailOverOnSlowDisks => self.check_failover_on_slow_disks(node).await,
            Fault::CorruptChunks => {
                let disk = cluster.get_storage(self.backups[&site].0).chunks.disk;
                (0..simulation.choose(&[1, 4, 16])).for_each(|_| corrupt_random_byte(simulation, &disk));
            }
            Fault::CorruptTables => {
                let NodeStorage { metadata, chunks } = cluster.get_storage(self.backups[&site].0);
                corrupt_random_byte(simulation, &simulation.choose(&[metadata, vec![chunks]].concat()).engine_disk);
            }
            Fault::CorruptLog => {
                let corrupt_log = |storage: NodeStorage| {
                    corrupt_random_byte(simulation, &simulation.choose(&storage.metadata).disk);
                    storage
                };
                self.replace_storage(self.backups[&site].0, corrupt_log).await;
            }
        }
    }

    async fn fail_syncs(&self, nodes: &[NodeId]) {
        let storages = Vec::from_iter(nodes.iter().map(|&node| self.cluster.get_storage(node)));
        let disks = Vec::from_iter(storages.iter().flat_map(|storage| storage.list_disks()));
        disks.iter().for_each(|disk| disk.set_syncs_failing(true));
        self.simulation.sleep(self.simulation.generate_duration(TRIGGER_TIMEOUT)).await;
        nodes.iter().for_each(|&node| self.cluster.kill_node(node));
        disks.iter().for_each(|disk| disk.set_syncs_failing(false));
        nodes.iter().for_each(|&node| self.repair_node(node));
    }

    /// Restarts `node`, while its peers are reachable, with what `replace` makes of its storage.
    async fn replace_storage(&mut self, node: NodeId, replace: impl FnOnce(NodeStorage) -> NodeStorage) {
        let (cluster, site) = (self.cluster, node.site);
        self.repair_local_networks();
        self.repair_nodes(site);
        self.simulation.sleep(GREETING_TIME).await;
        cluster.kill_node(node);
        self.backups.insert(site, (node, cluster.get_storage(node).create_copy()));
        cluster.restart_node_with_storage(node, replace(cluster.get_storage(node)));
        self.simulation.sleep(GREETING_TIME).await;
    }

    fn list_nodes(&self, site: SiteId) -> impl Iterator<Item = NodeId> + use<> {
        self.cluster.list_nodes().into_iter().filter(move |node| node.site == site)
    }

    /// Prefers the node that initially leads the topology shard.
    fn choose_node(&self, site: SiteId) -> NodeId {
        let mut nodes = Vec::from_iter(self.list_nodes(site));
        nodes.push(self.cluster.administrator.list_replicas(site, ShardId::TOPOLOGY)[0]);
        self.simulation.choose(&nodes)
    }

    fn degrade_link(&self, conditions: LinkConditions) -> LinkConditions {
        let choose_probability = || self.simulation.choose(&[0.0, 0.01, 0.05, 0.2]);
        LinkConditions {
            jitter: conditions.jitter * self.simulation.choose(&[1, 4, 16]),
            loss_probability: choose_probability(),
            duplication_probability: choose_probability(),
            reordering_probability: choose_probability(),
            ..conditions
        }
    }

    fn block_site_links(&mut self, links: impl IntoIterator<Item = (SiteId, SiteId)>) {
        for (source, destination) in links.into_iter().filter(|(source, destination)| source != destination) {
            self.simulation.block_link(source, destination);
            self.blocked_site_links.push((source, destination));
        }
    }

    fn repair_local_networks(&mut self) {
        tracing::info!("{:?}: repairing the local networks", self.simulation.get_time());
        self.simulation.heal_network();
        self.simulation.set_lan_conditions(self.scenario.lan);
        let links = std::mem::take(&mut self.blocked_site_links);
        self.block_site_links(links);
    }

    fn repair_node(&self, node: NodeId) {
        let storage = self.cluster.get_storage(node);
        if storage
            .metadata
            .iter()
            .flat_map(|each| each.disk.get_usage())
            .any(|usage| usage.total_bytes < DISK_CAPACITY_BYTES)
        {
            // The node exits when it learns of a failed write, which can be after the repair.
            self.cluster.kill_node(node);
        }
        storage.list_disks().iter().for_each(|disk| disk.set_capacity(DISK_CAPACITY_BYTES));
        if !self.cluster.get_process(node).is_alive() {
            restart_node(self.cluster, node);
        }
        let process = self.cluster.get_process(node);
        process.resume();
        process.set_blocking_delay(self.scenario.disk_delay);
        self.cluster.get_engine_runtime(node).release_jobs();
    }

    fn repair_nodes(&self, site: SiteId) {
        tracing::info!("{:?}: repairing the nodes of {site:?}", self.simulation.get_time());
        self.list_nodes(site).for_each(|node| self.repair_node(node));
    }

    fn repair_all(&mut self) {
        self.blocked_site_links.clear();
        self.cluster.layout.list_sites().for_each(|site| self.simulation.set_client_maps_frozen(site, false));
        self.simulation.set_wan_conditions(self.scenario.wan);
        self.repair_local_networks();
        self.cluster.layout.list_sites().for_each(|site| self.repair_nodes(site));
    }
}

fn corrupt_random_byte(random: &Simulation, disk: &SimulatedDisk) {
    let names = disk.list_files().unwrap_or_default();
    let get_length = |name: &String| disk.open_file(name).and_then(|file| file.get_length()).unwrap_or(0) as usize;
    let files = Vec::from_iter(names.iter().map(|name| (name, get_length(name))).filter(|&(_, length)| length > 0));
    if !files.is_empty() {
        let (name, length) = random.choose(&files);
        disk.corrupt_byte(name, random.generate_index(length) as u64).expect("the file has that offset");
        probe!("simulator.byte_corrupted");
    }
}
