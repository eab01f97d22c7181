//! The visibility of remote writes, in virtual time, while a leadership is handed over at either end of a stream.

use std::time::Duration;

use futures_util::future::join_all;
use pandofs_client::{Client, Credentials, Inode};
use pandofs_protocol::ShardMap;
use pandofs_runtime_sim::{LinkConditions, Simulation, select_seeds};
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{Layout, SiteId};

const MILLISECOND: Duration = Duration::from_millis(1);
const ROUND_TRIP: Duration = Duration::from_millis(250);

/// Returns the longest visibility delay while the preferred leader of a shard at `site` returns.
fn measure_visibility(seed: u64, site: SiteId) -> Duration {
    Simulation::run(seed, async |simulation| {
        let layout = Layout::create_uniform(&["austin", "sydney"], 3, 1);
        let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
        simulation.set_wan_conditions(LinkConditions::with_delay(ROUND_TRIP / 2, Duration::ZERO));
        let [writer, reader] = [SiteId(0), SiteId(1)]
            .map(|site| Client::new(cluster.create_client_router(site, true), site, Credentials::ROOT));
        writer.create_file(Inode::ROOT, b"first", 0o644, b"").await.unwrap();
        cluster.wait_for_replication().await;
        let shard = ShardMap::new(&cluster.layout).get_home_shard(Inode::ROOT);
        let node = cluster.find_leader(site, shard).await.unwrap();
        cluster.kill_node(node);
        let measure_file = async |index: u32| {
            simulation.sleep(20 * index * MILLISECOND).await;
            if index == 150 {
                cluster.restart_node(node);
            }
            writer.create_file(Inode::ROOT, index.to_string().as_bytes(), 0o644, b"").await.unwrap();
            let start = simulation.get_time();
            while reader.lookup(Inode::ROOT, index.to_string().as_bytes()).await.is_err() {
                simulation.sleep(20 * MILLISECOND).await;
            }
            simulation.get_time() - start
        };
        let delays = join_all((0..300).map(measure_file)).await;
        assert_eq!(cluster.find_leader(site, shard).await, Some(node));
        delays.into_iter().skip(150).max().unwrap()
    })
}

#[test]
fn a_handover_delays_a_stream_by_about_one_round_trip() {
    for seed in select_seeds(0..4) {
        for site in [SiteId(0), SiteId(1)] {
            let delay = measure_visibility(seed, site);
            assert!(delay < 3 * ROUND_TRIP, "a file became visible after {delay:?}");
        }
    }
}

/// A merge is such a transaction too, and all later merges wait for its outcome.
#[test]
fn a_transaction_that_meets_a_handover_is_resolved_by_its_coordinator() {
    for seed in select_seeds(0..4) {
        Simulation::run(seed, async |simulation| {
            let layout = Layout::create_uniform(&["austin"], 3, 1);
            let cluster = SimulatedCluster::start(simulation, layout, NodeOptions::default()).await;
            let client = Client::new(cluster.create_client_router(SiteId(0), true), SiteId(0), Credentials::ROOT);
            let shard = ShardMap::new(&cluster.layout).get_home_shard(Inode::ROOT);
            let node = cluster.find_leader(SiteId(0), shard).await.unwrap();
            cluster.kill_node(node);
            client.create_directory(Inode::ROOT, b"first", 0o755).await.unwrap();
            cluster.restart_node(node);
            let measure_call = async |index: u32| {
                simulation.sleep(index * MILLISECOND).await;
                let start = simulation.get_time();
                client.create_directory(Inode::ROOT, index.to_string().as_bytes(), 0o755).await.unwrap();
                simulation.get_time() - start
            };
            let latency = join_all((0..2000).map(measure_call)).await.into_iter().max().unwrap();
            assert_eq!(cluster.find_leader(SiteId(0), shard).await, Some(node));
            assert!(latency < 200 * MILLISECOND, "mkdir took {latency:?}");
        });
    }
}
