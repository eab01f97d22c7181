//! Transactions that one of their shards has lost, or whose outcome their coordinator has missed.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join3;
use pandofs_progress::get_site_position;
use pandofs_runtime_sim::{LinkConditions, Simulation, select_seeds};
use pandofs_store::{RequestId, StoreError};
use pandofs_transport::{NodeId, ShardId};
use tokio::sync::oneshot;

use crate::application::{Counter, Request, SHARD_COUNT, serve_request};
use crate::cluster::Cluster;
use crate::{Client, SECOND, SITES, check_snapshot};

const COUNTER: Counter = Counter::Transfers(0);

/// Returns a cluster whose first site is cut off and has one replica on each node, and the nodes that hold [`COUNTER`] there.
async fn start_isolated_site(simulation: &Simulation) -> (Rc<Cluster>, [NodeId; 3]) {
    let cluster = Cluster::start(simulation, 3 * (SHARD_COUNT + 1));
    SITES[1..].iter().flat_map(|&site| cluster.layout.list_nodes(site)).for_each(|node| cluster.crash_node(node));
    simulation.set_lan_conditions(LinkConditions::with_delay(Duration::from_millis(2), Duration::from_millis(1)));
    simulation.sleep(3 * SECOND).await;
    let nodes = cluster.administrator.list_replicas(SITES[0], COUNTER.get_shard());
    (cluster, nodes)
}

async fn sleep_randomly(simulation: &Simulation) {
    simulation.sleep(Duration::from_micros(simulation.generate_random_below(40_000))).await;
}

async fn is_refused(cluster: &Cluster) -> bool {
    cluster.simulation.sleep(8 * SECOND).await;
    get_site_position(&cluster.administrator, SITES[0], SECOND).await.unwrap().restored_sites == [SITES[0]]
}

#[test]
fn a_rollback_is_detected_after_a_new_commit_and_a_failover_without_polls() {
    Simulation::run(0, async |simulation| {
        let (cluster, nodes) = start_isolated_site(simulation).await;
        let (client, mut backup) = (Client::new(&cluster, 0), cluster.back_up_site(SITES[0]));
        backup.retain(|(node, _)| nodes.contains(node));
        client.transfer_amount().await;
        simulation.sleep(3 * SECOND).await;

        let topology_nodes = cluster.administrator.list_replicas(SITES[0], ShardId::TOPOLOGY);
        topology_nodes.into_iter().for_each(|node| cluster.crash_node(node));
        cluster.restore_nodes(backup);
        client.transfer_amount().await;
        nodes.into_iter().for_each(|node| cluster.crash_node(node));
        nodes.into_iter().chain(topology_nodes).for_each(|node| cluster.start_node(node));
        assert!(is_refused(&cluster).await);
    });
}

/// The copy can lack the `Prepare` or the `Resolve` of a transfer, and hold a commit with a greater timestamp.
#[test]
fn a_shard_that_is_restored_from_the_middle_of_its_last_transaction_is_refused_or_consistent() {
    for seed in select_seeds(0..60) {
        Simulation::run(seed, async |simulation| {
            let (cluster, _) = start_isolated_site(simulation).await;
            let (client, shard) = (Client::new(&cluster, 0), Counter::Serial(0).get_shard());
            let nodes = cluster.administrator.list_replicas(SITES[0], shard);
            let (store, (sender, receiver)) = (cluster.get_store(nodes[0]), oneshot::channel());
            let counter = (16..).map(Counter::Account).find(|counter| counter.get_shard() == shard).unwrap();
            let id = RequestId { shard, ..Client::new(&cluster, 3).create_request_id() };
            let increment = async {
                sleep_randomly(simulation).await;
                sender.send(()).unwrap();
                serve_request(&store, shard, Request::IncrementSlowly { id, counter }).await.unwrap();
            };
            let back_up = async {
                receiver.await.unwrap();
                simulation.sleep(Duration::from_micros(simulation.generate_random_below(4000))).await;
                cluster.back_up_site(SITES[0])
            };
            let (_, (), mut backup) = join3(client.transfer_amount(), increment, back_up).await;
            simulation.sleep(2 * SECOND * (seed % 4).min(1) as u32).await;
            backup.retain(|(node, _)| nodes.contains(node));
            cluster.restore_nodes(backup);
            if !is_refused(&cluster).await {
                check_snapshot(SITES[0], &cluster.read_site(SITES[0]).await.unwrap().0);
            }
        });
    }
}

#[test]
fn a_paused_coordinator_never_reports_a_committed_transaction_as_aborted() {
    let run_seed = |seed| {
        Simulation::run(seed, async |simulation| {
            let (cluster, [leader, ..]) = start_isolated_site(simulation).await;
            let (client, store, (sender, receiver)) =
                (Client::new(&cluster, 0), cluster.get_store(leader), oneshot::channel());
            let request =
                Request::Transfer { id: client.create_request_id(), client: 0, source: 0, target: 1, other_client: 1 };
            let process = cluster.get_process(leader);
            process
                .get_runtime()
                .spawn(async move { sender.send(serve_request(&store, COUNTER.get_shard(), request).await).unwrap() });
            sleep_randomly(simulation).await;
            process.pause();
            simulation.sleep(8 * SECOND).await;
            process.resume();
            let (result, is_committed) = (receiver.await.unwrap(), client.read_counter(COUNTER).await == 1);
            assert!(!is_committed || result != Err(StoreError::Aborted), "seed {seed}");
            is_committed && result.is_err()
        })
    };
    assert!(select_seeds(0..30).filter(|&seed| run_seed(seed)).count() > 0, "no coordinator has missed its commit");
}
