//! Leaders leave a slow node under load, stay away, and return when the load ends.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::{join, join_all};
use pandofs_client::{Client, Credentials};
use pandofs_runtime_sim::Simulation;
use pandofs_server::{NodeOptions, SimulatedCluster};
use pandofs_transport::{Layout, NodeId, ShardId, SiteId};

const SITE: SiteId = SiteId(0);
const SECOND: Duration = Duration::from_secs(1);
const MAX_MOVE_COUNT: u64 = 9;
const SLOW_NODE: NodeId = NodeId { site: SITE, index: 1 };

/// Returns the leaderships of [`SLOW_NODE`] before, during and after the load. Its requests cost twice `request_cost`.
fn count_leaderships(request_cost: Duration) -> [usize; 3] {
    Simulation::run(1, async |simulation| {
        let cluster =
            SimulatedCluster::start(simulation, Layout::create_uniform(&["austin"], 3, 12), NodeOptions::default())
                .await;
        let count_led_shards = || {
            let map = cluster.get_map(SITE);
            map.placements.iter().filter(|placement| placement.list_voters()[0] == SLOW_NODE.index).count()
        };
        cluster.list_nodes().into_iter().for_each(|node| cluster.get_process(node).set_request_cost(request_cost));
        cluster.get_process(SLOW_NODE).set_request_cost(2 * request_cost);
        let client = Client::new(cluster.create_client_router(SITE, true), SITE, Credentials::ROOT);
        let (initial_count, is_stopped) = (count_led_shards(), Cell::new(false));
        let create_files = async |index: u32| {
            let directory = client.create_directories(index.to_string().as_bytes(), 0o755).await.unwrap();
            for name in (0..).take_while(|_| !is_stopped.get()) {
                client.create_file(directory, format!("{name}").as_bytes(), 0o644, b"").await.unwrap();
                simulation.get_runtime().sleep_with_jitter(SECOND).await;
            }
        };
        let observe_map = async {
            let (mut previous, mut former_leaders) = (cluster.get_map(SITE), BTreeSet::new());
            // A site makes one move for each measurement of the load.
            for _ in 0..=MAX_MOVE_COUNT {
                simulation.sleep(30 * SECOND).await;
                let map = cluster.get_map(SITE);
                let has_moved = |&shard: &ShardId| map.get_placement(shard) != previous.get_placement(shard);
                for shard in cluster.layout.list_shards().filter(has_moved) {
                    let [source, target] = [&previous, &map].map(|map| map.get_placement(shard).list_voters()[0]);
                    assert!(
                        !former_leaders.contains(&target),
                        "{shard} moves to node {target}, which was relieved before"
                    );
                    former_leaders.insert(source);
                }
                previous = map;
            }
            let version = previous.version;
            assert!(version <= MAX_MOVE_COUNT, "leaders have moved {version} times");
            // More than two measurements of the load.
            simulation.sleep(70 * SECOND).await;
            assert_eq!(cluster.get_map(SITE).version, version, "leaders keep moving");
            is_stopped.set(true);
            count_led_shards()
        };
        let (_, loaded_count) = join(join_all((0..50).map(create_files)), observe_map).await;
        simulation.sleep(100 * SECOND).await;
        [initial_count, loaded_count, count_led_shards()]
    })
}

#[test]
fn a_slow_node_leads_fewer_shards_while_it_is_busy() {
    let [initial_count, loaded_count, final_count] = count_leaderships(Duration::from_micros(2500));
    assert!(loaded_count <= initial_count / 2, "{loaded_count} of {initial_count} leaders are left");
    assert!(final_count > initial_count / 2, "{final_count} of {initial_count} leaders have returned");
}

#[test]
fn a_slow_node_with_time_to_spare_keeps_its_leaders() {
    assert_eq!(count_leaderships(Duration::from_micros(300)), [5; 3]);
}
