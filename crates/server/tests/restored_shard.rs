//! All replicas of one shard are restored, and lose a commit that no poll has spread.

use std::rc::Rc;
use std::time::Duration;

use pandofs_client::{AttributeChanges, Client, Credentials, Inode};
use pandofs_progress::get_site_position;
use pandofs_protocol::{Call, Request, Response, ShardMap};
use pandofs_runtime_sim::Simulation;
use pandofs_server::{NodeOptions, NodeStorage, SimulatedCluster};
use pandofs_store::RequestId;
use pandofs_transport::{Layout, NodeId, REPLICA_COUNT, Service, ShardId, SiteId};

const AUSTIN: SiteId = SiteId(0);
const RESULT_SHARD: ShardId = ShardId(1);
const MARKER_SHARD: ShardId = ShardId(2);
const SECOND: Duration = Duration::from_secs(1);
const CHANGED_MODE: u16 = 0o600;

struct Setup {
    cluster: Rc<SimulatedCluster>,
    result: Inode,
    marker: Inode,
    backups: [(NodeId, NodeStorage); REPLICA_COUNT],
}

impl Setup {
    /// Each shard has nodes of its own.
    async fn start(simulation: &Simulation) -> Self {
        let layout = Layout::create_uniform(&["austin", "munich"], 9, 2);
        let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
        let (client, mut files) = (create_client(&cluster, AUSTIN), Vec::new());
        for index in 0..8 {
            client.create_directories(format!("{index}").as_bytes(), 0o755).await.unwrap();
            client.write_file(format!("{index}/file").as_bytes(), b"content").await.unwrap();
            files.push(client.resolve_path(format!("{index}/file").as_bytes()).await.unwrap());
        }
        cluster.wait_for_replication().await;
        simulation.sleep(60 * SECOND).await;
        let shards = ShardMap::new(&cluster.layout);
        let find_file = |shard| files.iter().copied().find(|&file| shards.get_home_shard(file) == shard).unwrap();
        let [result, marker] = [RESULT_SHARD, MARKER_SHARD].map(find_file);
        let nodes = cluster.administrator.list_replicas(AUSTIN, RESULT_SHARD);
        nodes.iter().for_each(|&node| cluster.kill_node(node));
        let setup = Self {
            backups: nodes.map(|node| (node, cluster.get_storage(node).create_copy())),
            cluster,
            result,
            marker,
        };
        setup.restart_shard(false).await;
        setup
    }

    fn kill_shard(&self) {
        self.backups.iter().for_each(|&(node, _)| self.cluster.kill_node(node));
    }

    async fn restart_shard(&self, is_restored: bool) {
        for (node, backup) in &self.backups {
            let storage = if is_restored { backup.create_copy() } else { self.cluster.get_storage(*node) };
            self.cluster.restart_node_with_storage(*node, storage);
        }
        self.cluster.simulation.sleep(10 * SECOND).await;
    }

    /// Returns whether austin is refused, and whether munich has the change of the marker.
    async fn get_outcome(&self) -> (bool, bool) {
        self.cluster.simulation.sleep(10 * SECOND).await;
        let position = get_site_position(&self.cluster.administrator, AUSTIN, SECOND).await.unwrap();
        let marker = create_client(&self.cluster, SiteId(1)).get_attributes(self.marker).await.unwrap();
        (position.restored_sites == [AUSTIN], marker.mode == CHANGED_MODE)
    }
}

fn create_client(cluster: &SimulatedCluster, site: SiteId) -> Client {
    Client::new(cluster.create_client_router(site, true), site, Credentials::ROOT)
}

fn create_changes() -> AttributeChanges {
    AttributeChanges { mode: Some(CHANGED_MODE), ..Default::default() }
}

fn check_dependent_change(is_restored: bool) {
    for seed in 0..8 {
        let [is_read, is_marker_late, has_failover] = [1, 2, 4].map(|bit| seed & bit > 0);
        Simulation::run(seed, async |simulation| {
            let setup = Setup::start(simulation).await;
            let (cluster, mut client) = (&setup.cluster, create_client(&setup.cluster, AUSTIN));
            // No poll reaches the shard between its commit and its failure.
            for poller in cluster.administrator.list_replicas(AUSTIN, ShardId::TOPOLOGY) {
                simulation.isolate_node(poller);
            }
            client.set_attributes(setup.result, create_changes()).await.unwrap();
            if is_read {
                client = create_client(cluster, AUSTIN);
                assert_eq!(client.get_attributes(setup.result).await.unwrap().mode, CHANGED_MODE);
            }
            setup.kill_shard();
            simulation.heal_network();
            if is_marker_late {
                setup.restart_shard(is_restored).await;
            }
            let error = client.set_attributes(setup.marker, create_changes()).await.err();
            // The writer has passed on its receipt while it was idle.
            let is_refused = is_restored && is_marker_late && !is_read;
            assert_eq!(error, is_refused.then(|| pandofs_protocol::Error::SiteRefused.into()), "seed {seed}");
            if has_failover {
                cluster.restart_node(cluster.find_leader(AUSTIN, MARKER_SHARD).await.unwrap());
            }
            if !is_marker_late {
                setup.restart_shard(is_restored).await;
            }
            assert_eq!(setup.get_outcome().await, (is_restored, !is_restored));
        });
    }
}

#[test]
fn a_change_that_depends_on_a_lost_commit_never_leaves_its_site() {
    check_dependent_change(true);
}

#[test]
fn an_idle_client_reveals_the_loss_of_its_last_commit() {
    for is_restored in [false, true] {
        Simulation::run(1, async |simulation| {
            let setup = Setup::start(simulation).await;
            let client = create_client(&setup.cluster, AUSTIN);
            for poller in setup.cluster.administrator.list_replicas(AUSTIN, ShardId::TOPOLOGY) {
                simulation.isolate_node(poller);
            }
            client.set_attributes(setup.result, create_changes()).await.unwrap();
            setup.kill_shard();
            setup.restart_shard(is_restored).await;
            simulation.heal_network();
            assert_eq!(setup.get_outcome().await, (is_restored, false));
        });
    }
}

#[test]
fn a_new_topology_leader_reports_a_rollback_before_it_has_polled() {
    Simulation::run(1, async |simulation| {
        let setup = Setup::start(simulation).await;
        let cluster = &setup.cluster;
        create_client(cluster, AUSTIN).set_attributes(setup.result, create_changes()).await.unwrap();
        simulation.sleep(5 * SECOND).await;
        setup.kill_shard();
        setup.restart_shard(true).await;
        assert_eq!(setup.get_outcome().await, (true, false));
        // No poll completes without this shard.
        setup.kill_shard();
        cluster.kill_node(cluster.find_leader(AUSTIN, ShardId::TOPOLOGY).await.unwrap());
        assert_eq!(setup.get_outcome().await, (true, false));
    });
}

#[test]
fn a_change_that_depends_on_a_commit_of_a_restarted_shard_is_replicated() {
    check_dependent_change(false);
}

#[test]
fn an_altered_receipt_is_ignored() {
    Simulation::run(0, async |simulation| {
        let setup = Setup::start(simulation).await;
        let router = setup.cluster.create_client_router(AUSTIN, true);
        let send_call = async |shard, request_id, call, receipts| {
            let request = Request { receipts: Some(receipts), ..Request::new(Credentials::ROOT, request_id, call) };
            router.call_with_retries(AUSTIN, shard, Service::Namespace, &request, SECOND, 5 * SECOND).await.unwrap()
        };
        let call = Call::GetAttributes { inode: setup.result, combine_partitions: false };
        let Response::WithReceipt(_, mut receipt) = send_call(RESULT_SHARD, None, call, Vec::new()).await else {
            panic!("the response has no receipt");
        };
        // The shard has no commit at that timestamp.
        receipt.timestamp += 1;
        setup.kill_shard();
        setup.restart_shard(false).await;
        let started_at = router.runtime.get_wall_time();
        let request_id = RequestId { client: 1, slot: 0, sequence: 1, shard: MARKER_SHARD, started_at };
        let call = Call::SetAttributes { inode: setup.marker, changes: create_changes(), version: None };
        send_call(MARKER_SHARD, Some(request_id), call, vec![receipt]).await;
        assert_eq!(setup.get_outcome().await, (false, true));
    });
}
