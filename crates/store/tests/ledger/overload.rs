//! Sustained overload costs local latency rather than lag, and no other backlog delays a call.

use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_progress::wait_for_replication;
use pandofs_runtime_sim::Simulation;
use pandofs_transport::{NodeId, ShardId, SiteId};

use crate::application::{Counter, Request};
use crate::cluster::Cluster;
use crate::{Client, SECOND, SITES};

/// With this pause between calls, [`FLOOD`] clients offer about three times what a site can merge from each peer.
const CALL_INTERVAL: Duration = Duration::from_millis(20);
pub const FLOOD: usize = 16;
/// Calls that are not delayed are faster than this.
const NORMAL_LATENCY: Duration = Duration::from_millis(15);

pub fn create_clients(cluster: &Cluster, sites: &[SiteId], count: usize) -> Vec<Client> {
    let list_indexes = |&site: &SiteId| (0..count).map(move |index| (site, (site.to_index() * FLOOD + index) as u8));
    sites.iter().flat_map(list_indexes).map(|(site, index)| Client::create_at(cluster, index, site)).collect()
}

/// Returns the greatest latency.
pub async fn run_load<'a>(
    simulation: &Simulation,
    clients: impl IntoIterator<Item = &'a Client>,
    duration: Duration,
) -> Duration {
    let end = simulation.get_time() + duration;
    let run_client = async |client: &Client| {
        let mut max_latency = Duration::ZERO;
        while simulation.get_time() < end {
            let (start, counter) = (simulation.get_time(), Counter::Transfers(client.index));
            let request = Request::IncrementSlowly { id: client.create_request_id(), counter };
            client.send_request(counter, request).await.unwrap();
            max_latency = max_latency.max(simulation.get_time() - start);
            simulation.sleep(CALL_INTERVAL).await;
        }
        max_latency
    };
    join_all(clients.into_iter().map(run_client)).await.into_iter().max().unwrap()
}

#[test]
fn sustained_overload_costs_latency_instead_of_lag() {
    Simulation::run(0, async |simulation| {
        let cluster = Cluster::start(simulation, 3);
        let clients = create_clients(&cluster, &SITES, FLOOD);
        run_load(simulation, &clients, 5 * SECOND).await;
        let count_merged = || cluster.step_faults.values().map(|faults| faults.merged_padding_count.get()).sum::<u64>();
        let earlier_count = count_merged();
        let latency = run_load(simulation, &clients, 15 * SECOND).await;
        let rate_per_stream = (count_merged() - earlier_count) / 15 / (SITES.len() * (SITES.len() - 1)) as u64;
        wait_for_replication(&cluster.administrator, &SITES, &SITES, 4 * SECOND).await.unwrap();
        assert!((NORMAL_LATENCY..SECOND).contains(&latency), "{latency:?}");
        // Four shards that take 8 ms for a call merge at most 250 a second from each of two peers.
        assert!(rate_per_stream > 225, "{rate_per_stream} calls/s leave merge capacity unused");
    });
}

#[test]
fn sustained_overload_admits_calls_near_the_merge_capacity() {
    Simulation::run(0, async |simulation| {
        let cluster = Cluster::start(simulation, 3);
        let clients = create_clients(&cluster, &SITES, FLOOD);
        // Until then, a site admits less in order to merge the backlog of the first second.
        run_load(simulation, &clients, 20 * SECOND).await;
        let count_calls = || clients.iter().map(|client| client.transfer_count.get()).sum::<u64>();
        let earlier_count = count_calls();
        run_load(simulation, &clients, 15 * SECOND).await;
        wait_for_replication(&cluster.administrator, &SITES, &SITES, 4 * SECOND).await.unwrap();
        for rate in [earlier_count / 20, (count_calls() - earlier_count) / 15] {
            let rate_per_site = rate / SITES.len() as u64;
            assert!(rate_per_site > 200, "{rate_per_site} calls/s leave merge capacity unused");
        }
    });
}

#[test]
fn a_site_that_loses_its_backlog_does_not_keep_the_others_behind() {
    Simulation::run(0, async |simulation| {
        let cluster = Cluster::start(simulation, 3);
        run_load(simulation, &create_clients(&cluster, &SITES, FLOOD), 60 * SECOND).await;
        wait_for_replication(&cluster.administrator, &SITES, &SITES, 12 * SECOND).await.unwrap();
    });
}

#[test]
fn a_light_load_keeps_its_latency_during_a_catch_up() {
    Simulation::run(0, async |simulation| {
        let cluster = Cluster::start(simulation, 3);
        let (remote, local) = (create_clients(&cluster, &SITES[..2], FLOOD), create_clients(&cluster, &SITES[2..], 1));
        simulation.partition_sites(&[&SITES[..2], &SITES[2..]]);
        join(run_load(simulation, &remote, 8 * SECOND), run_load(simulation, &local, 8 * SECOND)).await;
        simulation.heal_network();
        let latency = run_load(simulation, &local, 8 * SECOND).await;
        assert!(latency < NORMAL_LATENCY, "{latency:?}");
        let merged_count = local[0].read_counter(Counter::Transfers(0)).await as u64;
        assert!((1..remote[0].transfer_count.get()).contains(&merged_count), "the site was not catching up");
    });
}

#[test]
fn a_backlog_behind_a_shard_without_a_leader_delays_no_call() {
    for stopped_shard in [ShardId::TOPOLOGY, ShardId(2)] {
        Simulation::run(0, async |simulation| {
            let cluster = Cluster::start(simulation, 5);
            let clients = create_clients(&cluster, &SITES, FLOOD);
            assert!(run_load(simulation, &clients, 6 * SECOND).await > NORMAL_LATENCY);
            let list_replicas = |shard| cluster.administrator.list_replicas(SITES[0], shard);
            let stopped_nodes = &list_replicas(stopped_shard)[..2];
            stopped_nodes.iter().for_each(|&node| cluster.crash_node(node));
            let has_quorum = |client: &&Client| {
                let replicas = list_replicas(Counter::Transfers(client.index).get_shard());
                replicas.iter().filter(|node: &&NodeId| stopped_nodes.contains(node)).count() < 2
            };
            let clients = clients[..FLOOD].iter().filter(has_quorum);
            run_load(simulation, clients.clone(), 4 * SECOND).await;
            let latency = run_load(simulation, clients, SECOND).await;
            assert!(latency < NORMAL_LATENCY, "{latency:?}");
        });
    }
}

#[test]
fn a_catch_up_yields_slow_disks_to_local_calls() {
    Simulation::run(0, async |simulation| {
        let cluster = Cluster::start(simulation, 3);
        let checkpoints = simulation.start_administrator();
        // A checkpoint has 256 batches, as with the default options.
        cluster.checkpoint_settings.replace(Some((checkpoints.get_runtime(), 1 << 20)));
        for node in cluster.layout.list_nodes(SITES[2]) {
            cluster.crash_node(node);
            cluster.start_node(node);
            cluster.get_process(node).set_blocking_delay(CALL_INTERVAL);
        }
        simulation.sleep(3 * SECOND).await;
        simulation.partition_sites(&[&SITES[..2], &SITES[2..]]);
        run_load(simulation, &create_clients(&cluster, &SITES[..2], FLOOD), 2 * SECOND).await;
        checkpoints.set_blocking_delay(2 * SECOND);
        simulation.heal_network();
        let local = create_clients(&cluster, &SITES[2..], 1);
        for _ in 0..80 {
            let latency = run_load(simulation, &local, CALL_INTERVAL).await;
            assert!(latency < SECOND / 10, "{latency:?}");
            simulation.sleep(SECOND / 4).await;
        }
        wait_for_replication(&cluster.administrator, &SITES, &SITES, 300 * SECOND).await.unwrap();
    });
}
